//! From protocol version 3, a rise of a fee is published at once and charged later. So a transaction never pays more
//! than its sender could read before it signed.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{AssetFees, AssetId, MAX_VALIDITY_MS};

use super::Governance;

/// The longest validity of a transaction, plus as much again for the age of the state that its sender has read.
const FEE_RISE_DELAY_MS: u64 = 2 * MAX_VALIDITY_MS;
/// The most that the time between two blocks counts towards that delay. A final header proves a rise at most 5 blocks
/// later, however long they take, and the longest validity must remain then.
const MAX_COUNTED_INTERVAL_MS: u64 = MAX_VALIDITY_MS / 5;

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
        if let Some(charged) = self.get_charged_fees(asset).filter(|_| self.get_rules().delays_fee_rises) {
            self.fee_caps.insert(asset, FeeCap { fees: charged, end_ms: time_ms.saturating_add(FEE_RISE_DELAY_MS) });
        }
        let (state, index) = (self.modify_state(), usize::from(asset.0));
        (state.assets[index].fee, state.account_prices[index]) = (fees.fee, fees.account_price);
    }

    /// Updates the caps for a block with the timestamp `time_ms`, whose parent has `parent_time_ms`.
    pub(crate) fn advance_caps(&mut self, parent_time_ms: u64, time_ms: u64) {
        let stall_ms = time_ms.saturating_sub(parent_time_ms).saturating_sub(MAX_COUNTED_INTERVAL_MS);
        self.fee_caps.values_mut().for_each(|cap| cap.end_ms = cap.end_ms.saturating_add(stall_ms));
        self.fee_caps.retain(|_, cap| time_ms <= cap.end_ms);
    }
}
