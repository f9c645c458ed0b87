//! Whether transactions can pay for the work that they cause, as far as final states show that.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use tilbury_ledger::FinalizedState;
use tilbury_types::mutation::{self, Mutation};
use tilbury_types::{Address, AssetId, Batch, BatchEntry, Genesis, MAX_VALIDITY_MS};

/// An account's holding of one asset.
pub(crate) type Holding = (Address, AssetId);

/// Returns the holding from which `entry` pays its fee.
pub(crate) fn get_fee_holding(entry: &BatchEntry) -> Holding {
    let body = &entry.get_transaction().body;
    (body.sender, body.action.get_fee_asset())
}

/// A final state with the parameters that are needed to read it.
#[derive(Clone, Debug)]
pub(crate) struct FinalView {
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) state: FinalizedState,
}

impl FinalView {
    /// Returns the timestamp of the final block.
    pub(crate) fn get_time_ms(&self) -> u64 {
        self.genesis.parameters.get_slot_start_ms(self.state.get_header().slot)
    }

    /// Returns the fee in `asset`, or `None` if the chain has no such asset.
    pub(crate) fn get_fee(&self, asset: AssetId) -> Option<u64> {
        self.genesis.assets.get(usize::from(asset.0)).map(|record| record.fee.0)
    }

    pub(crate) fn get_balance(&self, (address, asset): Holding) -> u64 {
        self.state.get_account(&address).map_or(0, |account| account.get_balance(asset).0)
    }

    /// Returns whether no later block can execute `entry`, because it is executed or expired.
    pub(crate) fn is_settled(&self, entry: &BatchEntry) -> bool {
        entry.get_transaction().body.valid_until_ms < self.get_time_ms() || self.state.is_executed(entry)
    }

    /// Returns the index of the first transaction of `batch` from `start_index` on that is not settled, or the length.
    pub(crate) fn skip_settled(&self, batch: &Batch, start_index: usize) -> usize {
        start_index + batch.get_entries()[start_index..].iter().take_while(|entry| self.is_settled(entry)).count()
    }
}

/// The test that a peer's batch must pass before a validator verifies it ahead of a block, relays it or proposes it.
#[derive(Clone, Debug)]
pub(crate) struct FeeCheck {
    pub(crate) latest: FinalView,
    /// A view from a few blocks earlier. A gateway may have judged by it, and a sender who has spent its balance since
    /// must not be able to fail a batch that also holds other senders' transactions.
    pub(crate) earlier: FinalView,
    pub(crate) now_ms: u64,
}

impl FeeCheck {
    /// Returns whether at least half of the transactions of `batch` can pay a fee, and none names a small-order key.
    pub(crate) fn accepts_batch(&self, batch: &Batch) -> bool {
        let entries = batch.get_entries();
        let max_time_ms = self.now_ms + MAX_VALIDITY_MS + self.latest.genesis.parameters.slot_duration_ms;
        let valid_times_ms = self.earlier.get_time_ms()..=max_time_ms;
        let (mut paying_ids, mut fee_totals) = (HashSet::new(), HashMap::<Holding, u64>::new());
        let can_pay = |entry: &&BatchEntry| {
            let holding = get_fee_holding(entry);
            let Some(fee) = self.latest.get_fee(holding.1) else { return false };
            let is_new = valid_times_ms.contains(&entry.get_transaction().body.valid_until_ms)
                && (mutation::is_enabled(Mutation::SettleByDigestOnly) || !self.latest.state.is_executed(entry))
                && paying_ids.insert(*entry.get_id());
            let fee_total = fee_totals.entry(holding).or_default();
            *fee_total = fee_total.saturating_add(if is_new { fee } else { 0 });
            is_new && [&self.latest, &self.earlier].iter().any(|view| view.get_balance(holding) >= *fee_total)
        };
        entries.iter().all(|entry| entry.get_transaction().body.check_keys().is_ok())
            && entries.iter().filter(can_pay).nth(entries.len().div_ceil(2) - 1).is_some()
    }
}
