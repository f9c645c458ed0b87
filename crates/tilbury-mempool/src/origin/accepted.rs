//! The transactions that this gateway has accepted and that are not settled, with the funds that they will spend.
//!
//! A block skips a transaction whose sender cannot pay the fee, so that transaction would take block space for free.
//! It therefore waits here until the sender's final balance covers it, after the sender's earlier transactions.
//!
//! An ID does not cover the signatures, and a change of the account's signers can invalidate only some copies. So a copy
//! with other signers waits too, until the first has executed or is invalid.

use std::hash::{DefaultHasher, Hasher};

use tilbury_types::{
    AssetId, BatchEntry, Leg, STAKING_ASSET, SkipReason, StakingAction, TransactionError, TransactionId,
};

use super::probe_table::ProbeTable;
use super::waiting::{WaitingEntry, WaitingTransactions};
use crate::fees::{AssetList, AssetQuote, FinalView, Quote};
use crate::interface::SubmitError;

/// The funded transactions that pay from one holding.
#[derive(Clone, Copy, Debug, Default)]
struct Commitment {
    reserved_total: u64,
    weight: usize,
}

/// The amount that a transaction spends of each of its sender's assets.
type Costs = AssetList<(AssetId, u64)>;

#[derive(Debug)]
struct Reservation {
    costs: Costs,
    /// Identifies the copy that holds the reservation.
    signers_hash: u64,
}

/// The first 128 bits of an ID or of a sender's address, which nobody can match for another's. The replay window and the
/// key table keep as many.
type ShortKey = (u64, u64);

fn to_short_key(bytes: &[u8; 32]) -> ShortKey {
    let (words, _) = bytes.as_chunks();
    (u64::from_le_bytes(words[0]), u64::from_le_bytes(words[1]))
}

fn to_reservation_key(entry: &BatchEntry) -> ShortKey {
    to_short_key(&entry.get_id().0)
}

fn to_commitment_key(entry: &BatchEntry, asset: AssetId) -> (ShortKey, AssetId) {
    (to_short_key(&entry.get_sender().0), asset)
}

#[derive(Debug, Default)]
pub(super) struct AcceptedTransactions {
    reservations: ProbeTable<ShortKey, Reservation>,
    commitments: ProbeTable<(ShortKey, AssetId), Commitment>,
    waiting: WaitingTransactions,
}

pub(super) fn hash_signers(entry: &BatchEntry) -> u64 {
    // Nearly every transaction has only its sender's signature, and the ID determines the sender.
    if entry.iterate_signatures().map(|(key, _)| key).eq([entry.get_sender()]) {
        return 0;
    }
    let mut hasher = DefaultHasher::new();
    entry.iterate_signatures().for_each(|(key, _)| hasher.write(&key.0));
    hasher.finish()
}

/// Returns the asset and the amount of each payment by the sender of `entry`, in execution order.
fn list_payments(entry: &BatchEntry) -> Costs {
    if let Some(transfer) = entry.get_plain_transfer() {
        return [(transfer.asset, transfer.amount.0)].into();
    }
    let to_payment = |leg: &Leg| match leg {
        Leg::Staking(StakingAction::Bond(stake)) => Some((STAKING_ASSET, stake.0)),
        _ => leg.get_transfer().map(|transfer| (transfer.asset, transfer.amount.0)),
    };
    let sender = entry.get_sender();
    match Leg::try_from(entry.to_transaction().body.action) {
        Ok(leg) => to_payment(&leg).into_iter().collect(),
        Err(compound) => {
            let own_legs = compound.iterate_legs().filter(|(instruction, _)| instruction.get_owner(&sender) == sender);
            own_legs.filter_map(|(_, leg)| to_payment(leg)).collect()
        }
    }
}

impl AcceptedTransactions {
    /// Returns whether `entry` is accepted with the same signers.
    pub(super) fn contains(&self, entry: &BatchEntry) -> bool {
        self.reservations.get_value(&to_reservation_key(entry)).is_some_and(|it| it.signers_hash == hash_signers(entry))
            || self.waiting.contains(entry)
    }

    /// Overlaps the cache misses of [`Self::contains`] for `entries`.
    pub(super) fn warm_ids<'a>(&self, entries: impl Iterator<Item = &'a BatchEntry>) {
        self.reservations.warm_keys(entries.map(to_reservation_key));
    }

    /// Overlaps the cache misses of adding or removing `entries`.
    pub(super) fn warm_entries<'a>(&self, entries: impl Iterator<Item = &'a BatchEntry> + Clone) {
        self.warm_ids(entries.clone());
        self.commitments.warm_keys(entries.map(|entry| to_commitment_key(entry, entry.get_fee_asset())));
    }

    pub(super) fn contains_id(&self, id: &TransactionId) -> bool {
        self.has_reservation(id) || self.waiting.contains_id(id)
    }

    fn has_reservation(&self, id: &TransactionId) -> bool {
        self.reservations.get_value(&to_short_key(&id.0)).is_some()
    }

    fn get_commitment(&self, entry: &BatchEntry, asset: AssetId) -> Commitment {
        self.commitments.get_value(&to_commitment_key(entry, asset)).copied().unwrap_or_default()
    }

    /// Returns the amounts that `entry` would reserve, or `None` if it must wait.
    fn find_costs(&self, entry: &BatchEntry, quote: Option<Quote>) -> Option<Costs> {
        let quote = quote.filter(|_| !self.has_reservation(entry.get_id()))?;
        let payments = list_payments(entry);
        let compute_cost = |AssetQuote { asset, fee, balance }| {
            let free_balance = balance.saturating_sub(self.get_commitment(entry, asset).reserved_total);
            // An overdraft pays only its fee.
            let add_amount = |cost, &(_, amount): &_| if amount <= free_balance - cost { cost + amount } else { cost };
            (fee <= free_balance).then(|| (asset, payments.iter().filter(|it| it.0 == asset).fold(fee, add_amount)))
        };
        quote.into_iter().map(compute_cost).collect()
    }

    /// Returns whether `entry` is funded or may wait. An offline transaction could wait for funds for days.
    pub(super) fn has_capacity(&self, view: &FinalView, entry: &BatchEntry) -> bool {
        let may_wait = !entry.is_offline() || self.has_reservation(entry.get_id());
        // The verification job reports why the state refuses a transaction.
        (may_wait && self.waiting.has_capacity(entry))
            || view.check_entry(entry).map_or(true, |quote| self.find_costs(entry, quote).is_some())
    }

    /// Adds `entry`, which is not accepted yet. Returns it if it is funded, and otherwise keeps it waiting.
    pub(super) fn reserve_funds(&mut self, entry: BatchEntry, quote: Option<Quote>) -> Option<BatchEntry> {
        self.reserve_or_wait(WaitingEntry { entry, was_funded: false }, quote)
    }

    fn reserve_or_wait(&mut self, waiting: WaitingEntry, quote: Option<Quote>) -> Option<BatchEntry> {
        let Some(costs) = self.find_costs(&waiting.entry, quote) else {
            self.waiting.push_entry(waiting);
            return None;
        };
        let entry = waiting.entry;
        for (asset, cost) in &costs {
            let commitment = self.commitments.get_or_insert(to_commitment_key(&entry, *asset), Commitment::default);
            commitment.reserved_total += cost;
            commitment.weight += entry.get_weight();
        }
        self.reservations
            .get_or_insert(to_reservation_key(&entry), || Reservation { costs, signers_hash: hash_signers(&entry) });
        Some(entry)
    }

    /// Forgets the funded `entry` and its reservation.
    pub(super) fn remove_entry(&mut self, entry: &BatchEntry) {
        let Some(reservation) = self.reservations.remove_if(&to_reservation_key(entry), |_| true) else { return };
        for &(asset, cost) in &reservation.costs {
            self.commitments.remove_if(&to_commitment_key(entry, asset), |commitment| {
                commitment.reserved_total -= cost;
                commitment.weight -= entry.get_weight();
                commitment.weight == 0
            });
        }
    }

    /// Reserves funds for the funded `entries` again, and returns those that are still funded.
    pub(super) fn renew_reservations(&mut self, view: &FinalView, entries: &[BatchEntry]) -> Vec<BatchEntry> {
        entries.iter().for_each(|entry| self.remove_entry(entry));
        let entries = entries.iter().map(|entry| WaitingEntry { entry: entry.clone(), was_funded: true });
        entries.filter_map(|entry| self.readmit_entry(view, entry)).collect()
    }

    /// Checks the waiting transactions whose turn it is, and removes and returns those that `view` funds.
    pub(super) fn take_funded(&mut self, view: &FinalView) -> Vec<BatchEntry> {
        self.waiting.take_entries().into_iter().filter_map(|entry| self.readmit_entry(view, entry)).collect()
    }

    /// As [`Self::reserve_funds`], but forgets `waiting` if it is settled or its signers are revoked. It waits for the end
    /// of a freeze or of a high fee as it does for funds.
    fn readmit_entry(&mut self, view: &FinalView, waiting: WaitingEntry) -> Option<BatchEntry> {
        match view.check_entry(&waiting.entry) {
            _ if view.is_settled(&waiting.entry) => None,
            Err(SubmitError::Invalid(TransactionError::Skipped(
                SkipReason::UnknownSigner(_) | SkipReason::TooFewSignatures { .. },
            ))) => None,
            result => self.reserve_or_wait(waiting, result.ok().flatten()),
        }
    }
}
