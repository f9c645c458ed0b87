//! Whether transactions can pay for the work that they cause, as far as final states show that.

use std::sync::Arc;

use hashbrown::{HashMap, HashSet};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tilbury_ledger::FinalizedState;
use tilbury_types::mutation::{self, Mutation};
use tilbury_types::{Address, AssetId, Batch, BatchEntry, Genesis, SkipReason, TransactionError};

/// Number of transactions of a large batch whose accounts are read first. Each costs a cache miss.
const SAMPLE_SIZE: usize = 16;
const MAX_SAMPLE_FAILURE_COUNT: usize = 2;

/// An account's holding of one asset.
pub(crate) type Holding = (Address, AssetId);

/// Returns the holding from which `entry` pays its fee.
pub(crate) fn get_fee_holding(entry: &BatchEntry) -> Holding {
    (entry.get_sender(), entry.get_fee_asset())
}

/// A transaction's fee, and the balance from which it is paid. The balance covers the fee.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Quote {
    pub(crate) fee: u64,
    pub(crate) balance: u64,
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

    /// Returns the terms of `entry`, or `None` if a block on this state would skip it.
    pub(crate) fn quote_fee(&self, entry: &BatchEntry) -> Option<Quote> {
        self.check_entry(entry).ok().flatten()
    }

    /// Returns the terms of `entry`, or `None` if it only lacks funds and can wait for them.
    ///
    /// # Errors
    /// Returns the reason to refuse it. An offline transaction does not wait, because it could do so for days.
    pub(crate) fn check_entry(&self, entry: &BatchEntry) -> Result<Option<Quote>, TransactionError> {
        match self.state.quote_fee(entry) {
            Ok((fee, balance)) => Ok(Some(Quote { fee: fee.0, balance: balance.0 })),
            Err(SkipReason::BalanceBelowFee { .. } | SkipReason::UnknownAsset(_)) if !entry.is_offline() => Ok(None),
            Err(reason) => Err(reason.into()),
        }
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
    /// Selects the samples. Peers cannot predict it.
    pub(crate) random_seed: u64,
}

impl FeeCheck {
    /// Returns whether at least half of the transactions of `batch` can pay a fee, and none names a small-order key.
    ///
    /// A sample decides the usual case. It accepts one in 500 batches of which exactly half pay, and one in 3 million of
    /// which a quarter does.
    pub(crate) fn accepts_batch(&self, batch: &Batch) -> bool {
        let entries = batch.get_entries();
        entries.iter().all(|entry| entry.check_keys().is_ok())
            && (self.passes_sample(batch) || self.is_half_paying(entries))
    }

    /// Returns the fee of `entry` if a block can execute it, and its sender can pay that beyond `compute_prior_fees`.
    fn find_payable_fee(&self, entry: &BatchEntry, compute_prior_fees: impl Fn(u64) -> u64) -> Option<u64> {
        let next_block_ms = self.now_ms + self.latest.genesis.parameters.slot_duration_ms;
        let is_new = entry.get_valid_until_ms() >= self.earlier.get_time_ms()
            && entry.check_window(next_block_ms.min(entry.get_valid_until_ms())).is_ok()
            && (mutation::is_enabled(Mutation::SettleByDigestOnly) || !self.latest.state.is_executed(entry));
        let mut quotes = [&self.latest, &self.earlier].into_iter().filter_map(|view| view.quote_fee(entry));
        quotes.find(|quote| is_new && quote.balance - quote.fee >= compute_prior_fees(quote.fee)).map(|quote| quote.fee)
    }

    fn passes_sample(&self, batch: &Batch) -> bool {
        let entries = batch.get_entries();
        let seed = self.random_seed ^ u64::from_le_bytes(*batch.get_digest().0.first_chunk().expect("it has 32 bytes"));
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let fails = |_: &usize| {
            let index = random.random_range(0..entries.len());
            let (entry, sender, mut sibling_count) = (&entries[index], entries[index].get_sender(), 0);
            let mut siblings = entries[..index].iter().filter(|other| other.get_sender() == sender);
            let is_copy = siblings.any(|other| {
                sibling_count += 1;
                other.get_id() == entry.get_id()
            });
            is_copy || self.find_payable_fee(entry, |fee| fee.saturating_mul(sibling_count)).is_none()
        };
        entries.len() >= 4 * SAMPLE_SIZE && (0..SAMPLE_SIZE).filter(fails).nth(MAX_SAMPLE_FAILURE_COUNT).is_none()
    }

    fn is_half_paying(&self, entries: &[BatchEntry]) -> bool {
        let (mut paying_ids, mut fee_totals) = (HashSet::new(), HashMap::<Holding, u64>::new());
        let can_pay = |entry: &&BatchEntry| {
            let fee_total = fee_totals.entry(get_fee_holding(entry)).or_default();
            let fee = self.find_payable_fee(entry, |_| *fee_total).filter(|_| paying_ids.insert(*entry.get_id()));
            fee.inspect(|fee| *fee_total += fee).is_some()
        };
        entries.iter().filter(can_pay).nth(entries.len().div_ceil(2) - 1).is_some()
    }
}
