//! Whether transactions can pay for the work that they cause, as far as final states show that.

use std::sync::Arc;

use hashbrown::{HashMap, HashSet};
use tilbury_ledger::FinalizedState;
use tilbury_types::mutation::{self, Mutation};
use tilbury_types::{Address, AssetId, Batch, BatchEntry, Genesis, SkipReason};

/// An account's holding of one asset.
pub(crate) type Holding = (Address, AssetId);

/// Returns the holding from which `entry` pays its fee.
pub(crate) fn get_fee_holding(entry: &BatchEntry) -> Holding {
    (entry.get_sender(), entry.get_fee_asset())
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

    /// Returns the fee of `entry` and its sender's balance, or `None` if a block on this state would skip it.
    pub(crate) fn quote_fee(&self, entry: &BatchEntry) -> Option<(u64, u64)> {
        self.state.quote_fee(entry).ok().map(|(fee, balance)| (fee.0, balance.0))
    }

    /// Returns the reason to refuse `entry`, if there is one. A transaction that only lacks funds can wait for them,
    /// unless it is an offline one, which could wait for days.
    pub(crate) fn find_refusal(&self, entry: &BatchEntry) -> Option<SkipReason> {
        let is_offline = entry.is_offline();
        let can_wait = |reason: &SkipReason| {
            !is_offline && matches!(reason, SkipReason::BalanceBelowFee { .. } | SkipReason::UnknownAsset(_))
        };
        self.state.quote_fee(entry).err().filter(|reason| !can_wait(reason))
    }

    /// Returns whether no later block can execute `entry`, because it is executed or expired.
    pub(crate) fn is_settled(&self, entry: &BatchEntry) -> bool {
        entry.get_valid_until_ms() < self.get_time_ms() || self.state.is_executed(entry)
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
        let next_block_ms = self.now_ms + self.latest.genesis.parameters.slot_duration_ms;
        let (mut paying_ids, mut fee_totals) =
            (HashSet::with_capacity(entries.len()), HashMap::<Holding, u64>::with_capacity(entries.len()));
        let can_pay = |entry: &&BatchEntry| {
            let is_new = entry.get_valid_until_ms() >= self.earlier.get_time_ms()
                && entry.check_window(next_block_ms.min(entry.get_valid_until_ms())).is_ok()
                && (mutation::is_enabled(Mutation::SettleByDigestOnly) || !self.latest.state.is_executed(entry))
                && paying_ids.insert(*entry.get_id());
            let fee_total = fee_totals.entry(get_fee_holding(entry)).or_default();
            let mut quotes = [&self.latest, &self.earlier].into_iter().filter_map(|view| view.quote_fee(entry));
            let payable = quotes.find(|(fee, balance)| is_new && balance - fee >= *fee_total);
            payable.inspect(|(fee, _)| *fee_total += fee).is_some()
        };
        entries.iter().all(|entry| entry.check_keys().is_ok())
            && entries.iter().filter(can_pay).nth(entries.len().div_ceil(2) - 1).is_some()
    }
}
