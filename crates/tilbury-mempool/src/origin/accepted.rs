//! The transactions that this gateway has accepted and that are not settled, with the funds that they will spend.
//!
//! A block skips a transaction whose sender cannot pay the fee, so that transaction would take block space for free.
//! It therefore waits here until the sender's final balance covers it, after the sender's earlier transactions.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use tilbury_types::{Action, BatchEntry, StakingAction, TransactionId};

use crate::fees::{FinalView, Holding, get_fee_holding};

/// Number of transactions that wait for funds, from which further ones are refused.
const MAX_UNFUNDED_COUNT: usize = 4096;

#[derive(Debug, Default)]
pub(super) struct AcceptedTransactions {
    /// The amount that each transaction has reserved.
    reservations: HashMap<TransactionId, u64>,
    reserved_totals: HashMap<Holding, u64>,
    unfunded: Vec<BatchEntry>,
}

impl AcceptedTransactions {
    pub(super) fn contains(&self, id: &TransactionId) -> bool {
        self.reservations.contains_key(id)
    }

    /// Returns the amount that `entry` would spend, or `None` if the unreserved balance does not cover its fee.
    fn compute_cost(&self, view: &FinalView, entry: &BatchEntry) -> Option<u64> {
        let holding = get_fee_holding(entry);
        let (fee, balance) = view.quote_fee(entry)?;
        let reserved_total = self.reserved_totals.get(&holding).copied().unwrap_or(0);
        let remaining_balance = balance.saturating_sub(reserved_total).checked_sub(fee)?;
        let amount = match &entry.get_transaction().body.action {
            Action::Transfer(transfer) => transfer.amount.0,
            Action::Staking(StakingAction::Bond(stake)) => stake.0,
            Action::Staking(_) | Action::Governance(_) => 0,
        };
        // An overdraft pays only its fee.
        Some(fee + if amount <= remaining_balance { amount } else { 0 })
    }

    /// Returns whether `entry` is funded or there is room for it to wait.
    pub(super) fn has_capacity(&self, view: &FinalView, entry: &BatchEntry) -> bool {
        self.unfunded.len() < MAX_UNFUNDED_COUNT || self.compute_cost(view, entry).is_some()
    }

    /// Adds `entry`, which has no reservation. Returns it if it is funded, and otherwise keeps it waiting.
    ///
    /// It forgets an entry that `view` refuses, so that a copy with other signatures can be accepted.
    pub(super) fn reserve_funds(&mut self, view: &FinalView, entry: BatchEntry) -> Option<BatchEntry> {
        let cost = self.compute_cost(view, &entry);
        if cost.is_none() && view.find_refusal(&entry).is_some() {
            return None;
        }
        self.reservations.insert(*entry.get_id(), cost.unwrap_or(0));
        let Some(cost) = cost else {
            self.unfunded.push(entry);
            return None;
        };
        *self.reserved_totals.entry(get_fee_holding(&entry)).or_default() += cost;
        Some(entry)
    }

    /// Forgets `entry` and its reservation.
    pub(super) fn remove_entry(&mut self, entry: &BatchEntry) {
        let cost = self.reservations.remove(entry.get_id()).unwrap_or(0);
        if let Entry::Occupied(mut total) = self.reserved_totals.entry(get_fee_holding(entry)) {
            *total.get_mut() -= cost;
            if *total.get() == 0 {
                total.remove();
            }
        }
    }

    /// Reserves funds for `entries` again, and returns those that are funded. It forgets the settled ones.
    pub(super) fn renew_reservations(&mut self, view: &FinalView, entries: &[BatchEntry]) -> Vec<BatchEntry> {
        entries.iter().for_each(|entry| self.remove_entry(entry));
        let unsettled = entries.iter().filter(|entry| !view.is_settled(entry));
        unsettled.filter_map(|entry| self.reserve_funds(view, entry.clone())).collect()
    }

    /// Removes the waiting transactions that `view` funds, and returns them.
    pub(super) fn take_funded(&mut self, view: &FinalView) -> Vec<BatchEntry> {
        let unfunded = std::mem::take(&mut self.unfunded);
        self.renew_reservations(view, &unfunded)
    }
}
