//! The transactions that this gateway has accepted and that are not settled, with the funds that they will spend.
//!
//! A block skips a transaction whose sender cannot pay the fee, so that transaction would take block space for free.
//! It therefore waits here until the sender's final balance covers it, after the sender's earlier transactions.

use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use tilbury_types::{Action, BatchEntry, StakingAction, TransactionId};

use crate::fees::{FinalView, Holding, Quote, get_fee_holding};

/// Number of transactions that wait for funds, from which further ones are refused.
const MAX_UNFUNDED_COUNT: usize = 4096;

/// The accepted transactions that pay from one holding.
#[derive(Clone, Copy, Debug, Default)]
struct Commitment {
    reserved_total: u64,
    transaction_count: usize,
}

#[derive(Debug, Default)]
pub(super) struct AcceptedTransactions {
    /// The amount that each transaction has reserved.
    reservations: HashMap<TransactionId, u64>,
    commitments: HashMap<Holding, Commitment>,
    unfunded: Vec<BatchEntry>,
}

/// Returns the amount that `entry` would spend, or `None` if the balance beyond `reserved_total` does not cover its fee.
fn compute_cost(entry: &BatchEntry, Quote { fee, balance }: Quote, reserved_total: u64) -> Option<u64> {
    let remaining_balance = balance.saturating_sub(reserved_total).checked_sub(fee)?;
    let decode_amount = || match entry.to_transaction().body.action {
        Action::Transfer(transfer) => transfer.amount.0,
        Action::Staking(StakingAction::Bond(stake)) => stake.0,
        Action::Staking(_) | Action::Governance(_) => 0,
    };
    let amount = entry.get_plain_transfer().map_or_else(decode_amount, |transfer| transfer.amount.0);
    // An overdraft pays only its fee.
    Some(fee + if amount <= remaining_balance { amount } else { 0 })
}

impl AcceptedTransactions {
    pub(super) fn contains(&self, id: &TransactionId) -> bool {
        self.reservations.contains_key(id)
    }

    fn get_commitment(&self, entry: &BatchEntry) -> Commitment {
        self.commitments.get(&get_fee_holding(entry)).copied().unwrap_or_default()
    }

    /// Returns the number of accepted transactions that pay from the same holding as `entry`.
    pub(super) fn count_siblings(&self, entry: &BatchEntry) -> usize {
        self.get_commitment(entry).transaction_count
    }

    /// Returns whether `entry` is funded or there is room for it to wait.
    pub(super) fn has_capacity(&self, view: &FinalView, entry: &BatchEntry) -> bool {
        let is_funded = |quote| compute_cost(entry, quote, self.get_commitment(entry).reserved_total).is_some();
        self.unfunded.len() < MAX_UNFUNDED_COUNT || view.quote_fee(entry).is_some_and(is_funded)
    }

    /// Adds `entry`, which has no reservation. Returns it if it is funded, and otherwise keeps it waiting.
    pub(super) fn reserve_funds(&mut self, entry: BatchEntry, quote: Option<Quote>) -> Option<BatchEntry> {
        let commitment = self.commitments.entry(get_fee_holding(&entry)).or_default();
        let cost = quote.and_then(|quote| compute_cost(&entry, quote, commitment.reserved_total));
        commitment.reserved_total += cost.unwrap_or(0);
        commitment.transaction_count += 1;
        self.reservations.insert(*entry.get_id(), cost.unwrap_or(0));
        if cost.is_none() {
            self.unfunded.push(entry);
            return None;
        }
        Some(entry)
    }

    /// Forgets `entry` and its reservation.
    pub(super) fn remove_entry(&mut self, entry: &BatchEntry) {
        if let Some(cost) = self.reservations.remove(entry.get_id())
            && let Entry::Occupied(mut commitment) = self.commitments.entry(get_fee_holding(entry))
        {
            commitment.get_mut().reserved_total -= cost;
            commitment.get_mut().transaction_count -= 1;
            if commitment.get().transaction_count == 0 {
                commitment.remove();
            }
        }
    }

    /// Reserves funds for `entries` again, and returns those that are funded. It forgets the settled ones, and those
    /// that `view` refuses, so that a copy with other signatures can be accepted.
    pub(super) fn renew_reservations(&mut self, view: &FinalView, entries: &[BatchEntry]) -> Vec<BatchEntry> {
        entries.iter().for_each(|entry| self.remove_entry(entry));
        let unsettled = entries.iter().filter(|entry| !view.is_settled(entry));
        unsettled.filter_map(|entry| self.reserve_funds(entry.clone(), view.check_entry(entry).ok()?)).collect()
    }

    /// Removes the waiting transactions that `view` funds, and returns them.
    pub(super) fn take_funded(&mut self, view: &FinalView) -> Vec<BatchEntry> {
        let unfunded = std::mem::take(&mut self.unfunded);
        self.renew_reservations(view, &unfunded)
    }
}
