//! Random compound transactions. Few keys, invoices and amounts make repetitions and failures frequent.

use std::collections::BTreeMap;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tilbury_types::{Address, Amount, Authorization, Ed25519Signature, Lane, Reference, TransactionBody, Transfer};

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
