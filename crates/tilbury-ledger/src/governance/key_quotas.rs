//! The division of the key table among the assets. An issuer that charges no fee can fill only its own share.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{Address, AssetId, ResultCode, TOTAL_KEY_QUOTA};

use super::Governance;
use crate::error::check_condition;

/// The quotas that the authority has assigned. The other assets have equal shares of the remainder.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct KeyQuotas {
    assigned: BTreeMap<AssetId, u32>,
    /// The sum of `assigned`, which each keyed instruction reads.
    assigned_total: u32,
}

impl Governance {
    /// Returns the quota of the existing `asset`.
    #[inline]
    pub(crate) fn get_key_quota(&self, asset: AssetId) -> u32 {
        let KeyQuotas { assigned, assigned_total } = &self.key_quotas;
        let share_count = self.state.assets.len().saturating_sub(assigned.len()).max(1) as u32;
        assigned.get(&asset).copied().unwrap_or_else(|| TOTAL_KEY_QUOTA.saturating_sub(*assigned_total) / share_count)
    }

    /// Executes `Leg::SetKeyQuota` of the account `owner`.
    pub(crate) fn set_key_quota(
        &mut self,
        owner: &Address,
        asset: AssetId,
        quota: Option<u32>,
    ) -> Result<(), ResultCode> {
        check_condition(self.state.authority == *owner, ResultCode::NOT_AUTHORITY)?;
        let KeyQuotas { assigned, assigned_total } = &mut self.key_quotas;
        let other_quotas = assigned.iter().filter(|(other, _)| **other != asset).map(|(_, quota)| *quota);
        let total = other_quotas.chain(quota).fold(0, u32::saturating_add);
        let is_valid = usize::from(asset.0) < self.state.assets.len() && total <= TOTAL_KEY_QUOTA;
        check_condition(is_valid, ResultCode::INVALID_QUOTA)?;
        match quota {
            Some(quota) => assigned.insert(asset, quota),
            None => assigned.remove(&asset),
        };
        *assigned_total = total;
        Ok(())
    }
}
