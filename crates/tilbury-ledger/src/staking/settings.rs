//! What the authority has changed with `Leg::Configure`.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{
    Address, ChainParameters, ElectionLimits, MAX_LISTED_GATEWAY_COUNT, NetworkKey, ResultCode, ScheduledLimits,
    Setting,
};

use super::Staking;
use super::records::{Candidate, Table};
use crate::error::check_condition;
use crate::governance::Governance;

/// A state before version 4 has the initial settings, and does not commit to them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Settings {
    /// The limits of the latest election.
    pub(super) limits: ElectionLimits,
    pub(super) scheduled_limits: Option<ScheduledLimits>,
    pub(super) listed_gateways: BTreeSet<NetworkKey>,
}

impl Settings {
    pub(super) fn from_genesis(parameters: &ChainParameters) -> Arc<Self> {
        Arc::new(Self {
            limits: parameters.get_initial_limits(),
            scheduled_limits: None,
            listed_gateways: BTreeSet::new(),
        })
    }

    /// Only a registered candidate can bond, and `minimum_stake` is positive, so an electable candidate is registered.
    pub(super) fn is_electable(&self, candidate: &Candidate) -> bool {
        !candidate.is_jailed && candidate.stake >= self.limits.minimum_stake
    }

    pub(super) fn find_electable_owners(&self, candidates: &Table<Candidate>) -> Arc<BTreeSet<Address>> {
        Arc::new(candidates.iter().filter(|it| self.is_electable(it)).map(|candidate| candidate.owner).collect())
    }
}

impl Staking {
    /// Executes `Leg::Configure` of the account `owner`.
    pub(crate) fn apply_setting(
        &mut self,
        governance: &Governance,
        owner: &Address,
        setting: Setting,
    ) -> Result<ResultCode, ResultCode> {
        check_condition(governance.state.authority == *owner, ResultCode::NOT_AUTHORITY)?;
        let mut settings = Settings::clone(&self.settings);
        let is_valid = match setting {
            Setting::ScheduleLimits(schedule) => settings.scheduled_limits.insert(schedule).term > self.elected_term,
            Setting::ListGateway(network_key) => {
                settings.listed_gateways.insert(network_key);
                settings.listed_gateways.len() <= MAX_LISTED_GATEWAY_COUNT
            }
            Setting::UnlistGateway(network_key) => settings.listed_gateways.remove(&network_key),
        };
        check_condition(is_valid, ResultCode::INVALID_SETTING)?;
        self.settings = Arc::new(settings);
        Ok(ResultCode::CONFIGURED)
    }

    /// Puts the limits into effect that are scheduled for the next election.
    pub(super) fn apply_scheduled_limits(&mut self) {
        if let Some(schedule) = self.settings.scheduled_limits.filter(|it| it.term == self.elected_term.next()) {
            let settings = Arc::make_mut(&mut self.settings);
            (settings.limits, settings.scheduled_limits) = (schedule.limits, None);
            self.electable_owners = settings.find_electable_owners(&self.candidates);
        }
    }
}
