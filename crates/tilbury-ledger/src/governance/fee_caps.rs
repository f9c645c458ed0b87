//! From protocol version 3, a rise of a fee is published at once and charged later. So a transaction never pays more
//! than its sender could read before it signed.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{AssetFees, AssetId, MAX_VALIDITY_MS, PROTOCOL_VERSION_3};

use super::Governance;

/// The longest validity of a transaction, plus as much again for the age of the state that its sender has read.
const FEE_RISE_DELAY_MS: u64 = 2 * MAX_VALIDITY_MS;

/// The most that blocks charge up to the timestamp `end_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct FeeCap {
    fees: AssetFees,
    end_ms: u64,
}

pub(crate) type FeeCaps = BTreeMap<AssetId, FeeCap>;

impl Governance {
    /// Returns what transactions pay in `asset`, or `None` if it does not exist.
    #[inline]
    pub(super) fn get_charged_fees(&self, asset: AssetId) -> Option<AssetFees> {
        let index = usize::from(asset.0);
        let (fee, account_price) = (self.state.assets.get(index)?.fee, self.state.account_prices[index]);
        let cap = self.fee_caps.get(&asset).map_or(AssetFees { fee, account_price }, |cap| cap.fees);
        Some(AssetFees { fee: fee.min(cap.fee), account_price: account_price.min(cap.account_price) })
    }

    /// Publishes `fees` for the existing `asset` in a block with the timestamp `time_ms`.
    pub(super) fn set_fees(&mut self, asset: AssetId, fees: AssetFees, time_ms: u64) {
        if let Some(charged) =
            self.get_charged_fees(asset).filter(|_| self.state.protocol_version >= PROTOCOL_VERSION_3)
        {
            self.fee_caps.insert(asset, FeeCap { fees: charged, end_ms: time_ms.saturating_add(FEE_RISE_DELAY_MS) });
        }
        let (state, index) = (self.modify_state(), usize::from(asset.0));
        (state.assets[index].fee, state.account_prices[index]) = (fees.fee, fees.account_price);
    }

    pub(crate) fn remove_expired_caps(&mut self, time_ms: u64) {
        self.fee_caps.retain(|_, cap| time_ms <= cap.end_ms);
    }
}
