//! Payers whose compound transactions compete for the same idempotency keys, invoices and holds, through different gateways.

use std::collections::BTreeMap;

use rand::RngExt;
use tilbury_types::{
    Action, Address, Amount, Authorization, BatchEntry, Capture, ChainId, Compound, Ed25519Signature, Hold,
    IdempotencyKey, Instruction, KeyId, Leg, MAX_BATCH_TRANSACTION_COUNT, STAKING_ASSET, ScheduledLimits, Setting,
    ShortBytes, Transaction, TransactionBody, compute_hash_lock, fixtures, to_single_use_salt,
};

use crate::Random;
use crate::workload::{VALIDITY_MS, build_entry, draw_account, draw_payment};

/// Longest delay of a competing transaction, in slots. A later one usually finds its key used at the gateway.
const MAX_DELAY_SLOTS: u64 = 5;
/// Times from the creation of a key or an invoice to its deadline. The first passes while transactions are in flight.
const LIFETIMES_S: [u32; 4] = [2, 600, 86_400, 7 * 86_400];

/// How a transaction reaches the validators.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Route {
    Gateway,
    /// In a peer's batch, so that no gateway can refuse it.
    Gossip,
}

pub(crate) struct KeyedPayers {
    chain_id: ChainId,
    random: Random,
    now_ms: u64,
    slot_count: u64,
    /// By the `slot_count` at which they are due.
    scheduled_entries: BTreeMap<u64, Vec<(Route, BatchEntry)>>,
}

impl KeyedPayers {
    pub(crate) fn new(chain_id: ChainId, random: Random) -> Self {
        Self { chain_id, random, now_ms: 0, slot_count: 0, scheduled_entries: BTreeMap::new() }
    }

    /// Schedules one more group of related transactions, and returns the transactions that are due in this slot.
    pub(crate) fn start_slot(&mut self, now_ms: u64) -> Vec<(Route, BatchEntry)> {
        (self.now_ms, self.slot_count) = (now_ms, self.slot_count + 1);
        match self.random.random_range(0..16) {
            0..4 => self.schedule_retries(),
            4..8 => self.schedule_exchanges(),
            8..11 => self.schedule_invoice_payments(),
            11..14 => self.schedule_offline_parts(),
            14 => self.schedule_salted_transfer(),
            _ => self.schedule_quota_change(),
        }
        match self.random.random_range(0..16) {
            0..3 => self.schedule_holds(),
            3 => self.schedule_restriction(),
            4 => self.schedule_revocation(),
            _ => {}
        }
        self.scheduled_entries.remove(&self.slot_count).unwrap_or_default()
    }

    fn schedule_entry(&mut self, delay_slots: u64, route: Route, entry: BatchEntry) {
        self.scheduled_entries.entry(self.slot_count + delay_slots).or_default().push((route, entry));
    }

    /// Schedules `compound`, signed by all its parties, with a random delay and route.
    fn schedule_compound(&mut self, sender: Address, compound: Compound) {
        let entry = self.sign_compound(&compound.list_parties(&sender), compound);
        let is_gossiped = entry.get_weight() < MAX_BATCH_TRANSACTION_COUNT / 2 && self.random.random_ratio(1, 4);
        let delay_slots = self.random.random_range(0..=MAX_DELAY_SLOTS);
        self.schedule_entry(delay_slots, if is_gossiped { Route::Gossip } else { Route::Gateway }, entry);
    }

    /// The first of `signers` is the sender.
    fn sign_compound(&mut self, signers: &[Address], compound: Compound) -> BatchEntry {
        let (salt, valid_until_ms) = (self.random.random(), self.now_ms + VALIDITY_MS);
        let body = TransactionBody::new(&self.chain_id, signers[0], salt, valid_until_ms, compound.into());
        let authorization = match signers {
            [_] => Authorization::Ed25519(Ed25519Signature::ZERO),
            _ => Authorization::combine_signatures(signers.iter().map(|key| (*key, Ed25519Signature::ZERO)).collect()),
        };
        BatchEntry::new(&self.chain_id, Transaction { body, authorization }).expect("it is well-formed")
    }

    fn draw_key(&mut self) -> IdempotencyKey {
        let lifetime_s = LIFETIMES_S[self.random.random_range(0..LIFETIMES_S.len())];
        IdempotencyKey { id: KeyId(self.random.random()), deadline_s: (self.now_ms / 1000) as u32 + lifetime_s }
    }

    /// Returns transfers of which some are overdrafts. Rarely they exceed an ordinary batch.
    fn draw_legs(&mut self) -> Vec<Leg> {
        let leg_count = match self.random.random_range(0..200) {
            0 => MAX_BATCH_TRANSACTION_COUNT + 1,
            1..100 => 1,
            _ => 3,
        };
        (0..leg_count).map(|_| Leg::Transfer(draw_payment(&mut self.random))).collect()
    }

    /// Three versions of one payment with one key. A version can be a cancellation, or have another deadline.
    fn schedule_retries(&mut self) {
        let (sender, key) = (draw_account(&mut self.random), self.draw_key());
        for _ in 0..3 {
            let (key, legs) = match self.random.random_range(0..5) {
                0 => (key, vec![Leg::Cancel { fee_asset: STAKING_ASSET }]),
                1 => (IdempotencyKey { id: key.id, ..self.draw_key() }, self.draw_legs()),
                _ => (key, self.draw_legs()),
            };
            self.schedule_compound(sender, Compound::new(Some(key), legs));
        }
    }

    /// Two dealers each sponsor an instruction with the same key of a customer. A third lacks the customer's signature.
    fn schedule_exchanges(&mut self) {
        let (owner, key) = (Some(draw_account(&mut self.random)), Some(self.draw_key()));
        for is_signed_by_owner in [true, true, false] {
            let (dealer, is_atomic) = (draw_account(&mut self.random), self.random.random_ratio(3, 4));
            let mut compound = Compound { is_atomic, ..Compound::new(Some(self.draw_key()), self.draw_legs()) };
            compound.instructions.push(Instruction { owner, key, legs: self.draw_legs() });
            if is_signed_by_owner {
                self.schedule_compound(dealer, compound);
            } else {
                compound.instructions.iter_mut().for_each(|instruction| instruction.legs.truncate(1));
                let entry = self.sign_compound(&[dealer], compound);
                self.schedule_entry(0, Route::Gossip, entry);
            }
        }
    }

    /// Three customers pay one invoice. A payment can be atomic with legs that fail.
    fn schedule_invoice_payments(&mut self) {
        let leg = Leg::PayInvoice { transfer: draw_payment(&mut self.random), expiry_s: self.draw_key().deadline_s };
        for _ in 0..3 {
            let (sender, is_atomic) = (draw_account(&mut self.random), self.random.random());
            let legs = [vec![leg.clone()], self.draw_legs()].concat();
            self.schedule_compound(sender, Compound { is_atomic, ..Compound::new(None, legs) });
        }
    }

    /// Three linked parts, each also sent too early. Another transaction can use a part's key.
    fn schedule_offline_parts(&mut self) {
        let (sender, mut previous) = (draw_account(&mut self.random), None);
        for part_index in 0..3 {
            let part = Compound::new(Some(self.draw_key()), vec![Leg::Transfer(draw_payment(&mut self.random))]);
            if self.random.random_ratio(1, 3) {
                self.schedule_compound(sender, part.clone());
            }
            let max_fees = vec![(STAKING_ASSET, Amount(1000))];
            let entry = self.sign_compound(&[sender], Compound { is_offline: true, previous, max_fees, ..part });
            if previous.replace(*entry.get_id()).is_some() {
                self.schedule_entry(0, Route::Gossip, entry.clone());
            }
            for attempt_index in 0..=2 * part_index {
                self.schedule_entry(1 + 3 * attempt_index, Route::Gateway, entry.clone());
            }
        }
    }

    /// Two holds of one account, which can exceed its balance together. Captures, releases and the expiry compete for each.
    fn schedule_holds(&mut self) {
        let (holder, is_large) = (draw_account(&mut self.random), self.random.random_ratio(1, 3));
        for _ in 0..2 {
            let (mut transfer, expiry_s) =
                (draw_payment(&mut self.random), (self.now_ms / 1000) as u32 + self.random.random_range(2..12));
            let (recipient, asset, amount) = (transfer.recipient, transfer.asset, transfer.amount);
            transfer.amount.0 += if is_large { fixtures::INITIAL_BALANCE.0 * 2 / 3 } else { 0 };
            let hold =
                Hold { transfer, expiry_s, hash_lock: Some(compute_hash_lock(&[1])), request_expiry_s: Some(expiry_s) };
            let hold_id = hold.compute_requested_id().expect("the hold has a request");
            let [wrong_capture, capture] = [[0], [1]].map(|bytes| {
                Leg::Capture(Capture {
                    hold_id,
                    asset,
                    amount,
                    preimage: ShortBytes::new(&bytes).expect("it has one byte"),
                })
            });
            let release = Leg::Release { hold_id, asset };
            self.schedule_compound(holder, Compound::new(None, vec![hold.into(), release.clone()]));
            let atomic_legs = [vec![capture.clone()], self.draw_legs()].concat();
            self.schedule_compound(recipient, Compound { is_atomic: true, ..Compound::new(None, atomic_legs) });
            let last_leg = if self.random.random() { capture } else { release };
            self.schedule_compound(recipient, Compound::new(None, vec![wrong_capture, last_leg]));
        }
    }

    /// The issuer restricts its asset for the duration of one transaction, in which an admitted holder pays.
    fn schedule_restriction(&mut self) {
        let (asset, holder) = (STAKING_ASSET, draw_account(&mut self.random));
        let [start, end] = [true, false].map(|is_set| {
            let legs = vec![
                Leg::SetRestriction { asset, is_restricted: is_set },
                Leg::SetAdmission { asset, holder, is_admitted: is_set },
            ];
            Instruction { owner: None, key: None, legs }
        });
        let instructions = vec![start, Instruction { owner: Some(holder), key: None, legs: self.draw_legs() }, end];
        self.schedule_compound(
            fixtures::derive_authority_key().get_address(),
            Compound { instructions, ..Compound::default() },
        );
    }

    /// An offline transaction competes with the cancellation that revokes it.
    fn schedule_revocation(&mut self) {
        let (sender, key) = (draw_account(&mut self.random), self.draw_key());
        let payment = Compound::new(None, vec![Leg::Transfer(draw_payment(&mut self.random))]);
        let (unless_key, max_fees) = (Some(key.id), vec![(STAKING_ASSET, Amount(1000))]);
        let entry = self.sign_compound(&[sender], Compound { is_offline: true, unless_key, max_fees, ..payment });
        // A revoked transaction gets no receipt, so no gateway's client could settle it.
        self.schedule_entry(MAX_DELAY_SLOTS / 2, Route::Gossip, entry);
        self.schedule_compound(sender, Compound::new(Some(key), vec![Leg::Cancel { fee_asset: STAKING_ASSET }]));
    }

    /// A payer that predates idempotency keys.
    fn schedule_salted_transfer(&mut self) {
        let (sender, action) = (draw_account(&mut self.random), Action::Transfer(draw_payment(&mut self.random)));
        let entry = build_entry(&self.chain_id, self.now_ms, to_single_use_salt(self.random.random()), sender, action);
        self.schedule_entry(0, Route::Gateway, entry);
    }

    /// The authority changes the limits of elections.
    pub(crate) fn schedule_limits(&mut self, schedule: ScheduledLimits) {
        let leg = Leg::Configure { fee_asset: STAKING_ASSET, setting: Setting::ScheduleLimits(schedule) };
        self.schedule_authority_leg(1, Route::Gateway, leg);
    }

    fn schedule_authority_leg(&mut self, delay_slots: u64, route: Route, leg: Leg) {
        let entry =
            self.sign_compound(&[fixtures::derive_authority_key().get_address()], Compound::new(None, vec![leg]));
        self.schedule_entry(delay_slots, route, entry);
    }

    /// The authority sets a quota that is about full, and then clears it.
    fn schedule_quota_change(&mut self) {
        for (delay_slots, quota) in [(0, Some(self.random.random_range(0..10))), (3, None)] {
            let leg = Leg::SetKeyQuota { fee_asset: STAKING_ASSET, asset: STAKING_ASSET, quota };
            self.schedule_authority_leg(delay_slots, Route::Gossip, leg);
        }
    }
}
