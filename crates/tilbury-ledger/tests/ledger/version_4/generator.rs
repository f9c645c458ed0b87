//! Random compound transactions. Few keys, invoices and amounts make repetitions and failures frequent.

use std::collections::BTreeMap;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tilbury_types::{
    Address, Amount, Authorization, Capture, Ed25519Signature, Hold, HoldId, Lane, Reference, ShortBytes,
    TransactionBody, Transfer, compute_hash_lock,
};

use super::*;
use crate::governance::EURO;

pub(crate) struct Generator<'a> {
    pub(crate) random: &'a mut StdRng,
    pub(crate) chain: &'a TestChain,
    pub(crate) addresses: &'a [Address],
}

impl Generator<'_> {
    fn choose_item<T: Copy>(&mut self, items: &[T]) -> T {
        *items.choose(self.random).unwrap()
    }

    fn choose_deadline(&mut self) -> u32 {
        let start_s = (self.chain.get_next_time_ms() / 1000) as u32 / 50 * 50;
        start_s + self.choose_item(&[0, 50, 50, 50, 950, DAY_S, 3 * DAY_S, 16 * DAY_S])
    }

    fn generate_leg(&mut self) -> Leg {
        let asset = self.choose_item(&[PAYMENT_ASSET, PAYMENT_ASSET, PAYMENT_ASSET, EURO]);
        let (recipient, amount) =
            (self.choose_item(self.addresses), Amount(self.choose_item(&[0, 90, 90, 90, 90, 90, 40_000])));
        let transfer = Transfer { recipient, lane: Lane(0), asset, amount, reference: Reference::None };
        match self.random.random_range(0..14) {
            0 => build_governance_leg(asset, GovernanceAction::Mint(EURO, amount)),
            1 => build_governance_leg(asset, GovernanceAction::Burn(EURO, amount)),
            2..=6 => Leg::PayInvoice { transfer, expiry_s: self.choose_deadline() },
            _ => Leg::Transfer(transfer),
        }
    }

    fn generate_instruction(&mut self) -> Instruction {
        let owner = self.random.random_ratio(1, 3).then(|| self.choose_item(self.addresses));
        let key = build_key(self.random.random_range(0..12), self.choose_deadline())
            .filter(|_| self.random.random_ratio(2, 3));
        let legs = match self.choose_item(&[0, 1, 1, 1, 1, 2, 3]) {
            0 if key.is_some() => vec![CANCEL],
            leg_count => (0..leg_count.max(1)).map(|_| self.generate_leg()).collect(),
        };
        Instruction { owner, key, legs }
    }

    /// Returns a transaction whose signatures are zero. It can follow an offline one of `earlier`.
    pub(crate) fn generate_transaction(&mut self, earlier: &[Transaction]) -> Transaction {
        let instructions = Vec::from_iter((0..self.choose_item(&[1, 1, 2, 3])).map(|_| self.generate_instruction()));
        let mut compound = join_instructions(self.random.random_ratio(1, 3), instructions);
        let mut expiry_ms = self.chain.get_next_time_ms() + self.random.random_range(0..8000);
        if self.random.random_ratio(1, 4) {
            expiry_ms = expiry_ms.next_multiple_of(3_600_000);
            let previous = earlier.iter().rfind(|it| it.body.is_offline() && self.random.random());
            compound.previous =
                previous.filter(|_| self.random.random()).map(|it| it.body.compute_id(&self.chain.chain_id));
            let max_fee = Amount(self.choose_item(&[115, 150, 1000]));
            let max_fees = BTreeMap::from_iter(compound.iterate_legs().map(|(_, leg)| (leg.get_fee_asset(), max_fee)));
            (compound.is_offline, compound.max_fees) = (true, Vec::from_iter(max_fees));
        }
        self.sign_compound(compound, expiry_ms)
    }

    /// Returns a transaction that can place holds, end some of `holds`, and change the controls of [`EURO`].
    pub(crate) fn generate_hold_transaction(&mut self, holds: &[(HoldId, Transfer)]) -> Transaction {
        let instructions = Vec::from_iter((0..self.choose_item(&[1, 1, 2, 3])).map(|_| {
            let (owner, leg) = match (self.random.random_range(0..8), holds.choose(self.random)) {
                (0, _) => return self.generate_instruction(),
                (1, _) => (Some(self.addresses[0]), self.generate_issuer_leg()),
                (2..5, Some((id, held))) => (Some(held.recipient), self.generate_end(*id, held)),
                _ => (None, self.generate_hold().into()),
            };
            let key =
                build_key(self.random.random(), self.choose_deadline()).filter(|_| self.random.random_ratio(1, 5));
            Instruction { owner: owner.filter(|_| self.random.random_ratio(7, 8)), key, legs: vec![leg] }
        }));
        let compound = join_instructions(self.random.random_ratio(1, 3), instructions);
        self.sign_compound(compound, self.chain.get_next_time_ms())
    }

    fn generate_hold(&mut self) -> Hold {
        let (recipient, asset) = (self.choose_item(self.addresses), self.choose_item(&[PAYMENT_ASSET, EURO, EURO]));
        let amount = Amount(self.choose_item(&[0, 90, 90, 90, 90, 400, 40_000]));
        let transfer = Transfer { recipient, lane: Lane(0), asset, amount, reference: Reference::None };
        if self.random.random_ratio(1, 5) {
            return Hold { transfer, expiry_s: 20 * DAY_S, hash_lock: None, request_expiry_s: Some(2 * DAY_S) };
        }
        let hash_lock = self.random.random_ratio(1, 3).then(|| compute_hash_lock(&[1]));
        Hold { transfer, expiry_s: self.choose_deadline(), hash_lock, request_expiry_s: None }
    }

    fn generate_end(&mut self, hold_id: HoldId, held: &Transfer) -> Leg {
        let asset = self.choose_item(&[held.asset, held.asset, held.asset, EURO]);
        let amount = Amount(self.choose_item(&[0, 61, 61, held.amount.0, held.amount.0 + 1]));
        let preimage = ShortBytes::new(&[self.choose_item(&[0, 1, 1])]).unwrap();
        match self.random.random_ratio(1, 5) {
            true => Leg::Release { hold_id, asset },
            false => Leg::Capture(Capture { hold_id, asset, amount, preimage }),
        }
    }

    fn generate_issuer_leg(&mut self) -> Leg {
        let holder = self.choose_item(self.addresses);
        match self.random.random_range(0..8) {
            0 => build_governance_leg(EURO, GovernanceAction::Freeze(EURO, holder)),
            1..4 => build_governance_leg(EURO, GovernanceAction::Unfreeze(EURO, holder)),
            4..6 => Leg::SetRestriction { asset: EURO, is_restricted: self.random.random() },
            _ => Leg::SetAdmission { asset: EURO, holder, is_admitted: self.random.random() },
        }
    }

    /// Chooses a sender. The signature of another party can be missing.
    fn sign_compound(&mut self, compound: Compound, expiry_ms: u64) -> Transaction {
        let sender = self.choose_item(self.addresses);
        let authorization = match compound.list_parties(&sender) {
            parties if parties.len() == 1 || self.random.random_ratio(1, 20) => {
                Authorization::Ed25519(Ed25519Signature::ZERO)
            }
            parties => {
                Authorization::combine_signatures(parties.iter().map(|it| (*it, Ed25519Signature::ZERO)).collect())
            }
        };
        let body = TransactionBody::new(&self.chain.chain_id, sender, self.random.random(), expiry_ms, compound.into());
        Transaction { body, authorization }
    }
}
