//! The transactions that this gateway has accepted and that are not settled, with the funds that they will spend.
//!
//! A block skips a transaction whose sender cannot pay the fee, so that transaction would take block space for free.
//! It therefore waits here until the sender's final balance covers it, after the sender's earlier transactions.
//!
//! An ID does not cover the signatures, and a change of the account's signers can invalidate only some copies. So a copy
//! with other signers waits too, until the first has executed or is invalid.

use std::hash::{DefaultHasher, Hasher};

use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use tilbury_types::{Action, BatchEntry, SkipReason, StakingAction, TransactionError, TransactionId};

use super::waiting::{WaitingEntry, WaitingTransactions};
use crate::fees::{FinalView, Holding, Quote, get_fee_holding};

/// The funded transactions that pay from one holding.
#[derive(Clone, Copy, Debug, Default)]
struct Commitment {
    reserved_total: u64,
    signature_count: usize,
}

#[derive(Clone, Copy, Debug)]
struct Reservation {
    cost: u64,
    /// Identifies the copy that holds the reservation.
    signers_hash: u64,
}

#[derive(Debug, Default)]
pub(super) struct AcceptedTransactions {
    reservations: HashMap<TransactionId, Reservation>,
    commitments: HashMap<Holding, Commitment>,
    waiting: WaitingTransactions,
}

pub(super) fn hash_signers(entry: &BatchEntry) -> u64 {
    let mut hasher = DefaultHasher::new();
    entry.iterate_signatures().for_each(|(key, _)| hasher.write(&key.0));
    hasher.finish()
}

/// Returns the amount that `entry` would spend, or `None` if the balance beyond `reserved_total` does not cover its fee.
fn compute_cost(entry: &BatchEntry, Quote { fee, balance }: Quote, reserved_total: u64) -> Option<u64> {
    let remaining_balance = balance.saturating_sub(reserved_total).checked_sub(fee)?;
    let decode_amount = || match entry.to_transaction().body.action {
        Action::Compound(_) => 0,
        Action::Transfer(transfer) => transfer.amount.0,
        Action::Staking(StakingAction::Bond(stake)) => stake.0,
        Action::Staking(_) | Action::Governance(_) => 0,
    };
    let amount = entry.get_plain_transfer().map_or_else(decode_amount, |transfer| transfer.amount.0);
    // An overdraft pays only its fee.
    Some(fee + if amount <= remaining_balance { amount } else { 0 })
}

impl AcceptedTransactions {
    /// Returns whether `entry` is accepted with the same signers.
    pub(super) fn contains(&self, entry: &BatchEntry) -> bool {
        self.reservations.get(entry.get_id()).is_some_and(|it| it.signers_hash == hash_signers(entry))
            || self.waiting.contains(entry)
    }

    fn get_commitment(&self, entry: &BatchEntry) -> Commitment {
        self.commitments.get(&get_fee_holding(entry)).copied().unwrap_or_default()
    }

    /// Returns the number of signatures of the funded transactions that pay from the same holding as `entry`.
    pub(super) fn count_siblings(&self, entry: &BatchEntry) -> usize {
        self.get_commitment(entry).signature_count
    }

    /// Returns the amount that `entry` would reserve, or `None` if it must wait.
    fn find_cost(&self, entry: &BatchEntry, quote: Option<Quote>) -> Option<u64> {
        let quote = quote.filter(|_| !self.reservations.contains_key(entry.get_id()))?;
        compute_cost(entry, quote, self.get_commitment(entry).reserved_total)
    }

    /// Returns whether `entry` is funded or may wait. An offline transaction could wait for funds for days.
    pub(super) fn has_capacity(&self, view: &FinalView, entry: &BatchEntry) -> bool {
        let may_wait = !entry.is_offline() || self.reservations.contains_key(entry.get_id());
        // The verification job reports why the state refuses a transaction.
        (may_wait && self.waiting.has_capacity(view, entry))
            || view.check_entry(entry).map_or(true, |quote| self.find_cost(entry, quote).is_some())
    }

    /// Adds `entry`, which is not accepted yet. Returns it if it is funded, and otherwise keeps it waiting.
    pub(super) fn reserve_funds(&mut self, entry: BatchEntry, quote: Option<Quote>) -> Option<BatchEntry> {
        self.reserve_or_wait(WaitingEntry { entry, was_funded: false }, quote)
    }

    fn reserve_or_wait(&mut self, waiting: WaitingEntry, quote: Option<Quote>) -> Option<BatchEntry> {
        let Some(cost) = self.find_cost(&waiting.entry, quote) else {
            self.waiting.push_entry(waiting);
            return None;
        };
        let entry = waiting.entry;
        let commitment = self.commitments.entry(get_fee_holding(&entry)).or_default();
        commitment.reserved_total += cost;
        commitment.signature_count += entry.count_signatures();
        self.reservations.insert(*entry.get_id(), Reservation { cost, signers_hash: hash_signers(&entry) });
        Some(entry)
    }

    /// Forgets the funded `entry` and its reservation.
    pub(super) fn remove_entry(&mut self, entry: &BatchEntry) {
        if let Some(Reservation { cost, .. }) = self.reservations.remove(entry.get_id())
            && let Entry::Occupied(mut commitment) = self.commitments.entry(get_fee_holding(entry))
        {
            commitment.get_mut().reserved_total -= cost;
            commitment.get_mut().signature_count -= entry.count_signatures();
            if commitment.get().signature_count == 0 {
                commitment.remove();
            }
        }
    }

    /// Reserves funds for the funded `entries` again, and returns those that are still funded.
    pub(super) fn renew_reservations(&mut self, view: &FinalView, entries: &[BatchEntry]) -> Vec<BatchEntry> {
        entries.iter().for_each(|entry| self.remove_entry(entry));
        let entries = entries.iter().map(|entry| WaitingEntry { entry: entry.clone(), was_funded: true });
        entries.filter_map(|entry| self.readmit_entry(view, entry)).collect()
    }

    /// Removes the waiting transactions that `view` funds, and returns them.
    pub(super) fn take_funded(&mut self, view: &FinalView) -> Vec<BatchEntry> {
        self.waiting.take_entries().into_iter().filter_map(|entry| self.readmit_entry(view, entry)).collect()
    }

    /// As [`Self::reserve_funds`], but forgets `waiting` if it is settled or its signers are revoked. It waits for the end
    /// of a freeze or of a high fee as it does for funds.
    fn readmit_entry(&mut self, view: &FinalView, waiting: WaitingEntry) -> Option<BatchEntry> {
        match view.check_entry(&waiting.entry) {
            _ if view.is_settled(&waiting.entry) => None,
            Err(TransactionError::Skipped(SkipReason::UnknownSigner(_) | SkipReason::TooFewSignatures { .. })) => None,
            result => self.reserve_or_wait(waiting, result.ok().flatten()),
        }
    }
}
