//! `seeded-chains.json`: the hashes of the headers and snapshots of random version 1 chains.
//!
//! Release 904d789 wrote the file by running this module, so the module uses nothing that the release lacks.

use serde_json::{Value, json};
use tilbury_ledger::fixture::{derive_account_key, derive_keyless_address, derive_owner_key};
use tilbury_types::StakingAction::{Bond, Unbond, Unjail, Withdraw};
use tilbury_types::{
    Action, Amount, AssetId, Domain, Ed25519SecretKey, Lane, Reference, ShortBytes, Stake, Transaction, TransactionId,
    Transfer, hash_bytes, hash_value,
};

use crate::test_chain::{TestChain, describe_network};

const BLOCK_COUNT: u64 = 40;
const KEYED_ACCOUNT_COUNT: usize = 24;
const OWNER_COUNT: usize = 9;

/// Random values that depend on no library's algorithm.
struct Generator {
    seed: u64,
    counter: u64,
    keyless_account_count: usize,
    /// The funded accounts, then some without funds, then the owners.
    keys: Vec<Ed25519SecretKey>,
}

impl Generator {
    fn draw_below(&mut self, limit: usize) -> usize {
        self.counter += 1;
        let hash = hash_value(Domain::Ceremony, &(self.seed, self.counter));
        (u64::from_le_bytes(*hash.0.first_chunk().unwrap()) % limit as u64) as usize
    }

    fn draw_action(&mut self, is_owner: bool) -> Action {
        if is_owner && self.draw_below(4) == 0 {
            let stake = Stake(self.draw_below(20_000) as u64);
            return Action::Staking([Bond(stake), Unbond(stake), Withdraw, Unjail][self.draw_below(4)].clone());
        }
        let key_index = self.draw_below(self.keys.len());
        let recipient = match self.draw_below(3) {
            0 => self.keys[key_index].get_address(),
            _ => derive_keyless_address(self.draw_below(self.keyless_account_count * 5 / 4 + 50)),
        };
        let text = ShortBytes::new(&[7; 64][..self.draw_below(65)]).unwrap();
        let reference = match self.draw_below(8) {
            0 => Reference::Invoice(text),
            1 => Reference::PartnerAddress(text),
            2 => Reference::Refund(TransactionId([self.draw_below(256) as u8; 32])),
            _ => Reference::None,
        };
        let asset = AssetId(if self.draw_below(20) == 0 { self.draw_below(3) as u16 } else { (!is_owner).into() });
        let amount = Amount([0, u64::MAX, 1, 40, 700][self.draw_below(40).min(4)]);
        let lane = Lane([255, 1, 0][self.draw_below(10).min(2)]);
        Action::Transfer(Transfer { recipient, lane, asset, amount, reference })
    }

    fn draw_transaction(&mut self, chain: &TestChain) -> Transaction {
        let key_index = self.draw_below(self.keys.len());
        let action = self.draw_action(key_index >= self.keys.len() - OWNER_COUNT);
        let validity_ms = [302_000, 8000][self.draw_below(10).min(1)];
        let valid_until_ms = chain.get_next_time_ms() + self.draw_below(validity_ms) as u64 - 500;
        Transaction::sign(&chain.chain_id, &self.keys[key_index], self.counter, valid_until_ms, action)
    }
}

/// Runs a chain whose every 13th block has `large_block_length` new transactions.
fn run_chain(seed: u64, keyless_account_count: usize, large_block_length: usize) -> Value {
    let mut builder = describe_network(6, 3);
    (builder.account_count, builder.keyless_account_count) = (KEYED_ACCOUNT_COUNT - 4, keyless_account_count);
    (builder.account_balance, builder.fee) = (Amount(50 * large_block_length as u64), Amount(seed % 3 * 5));
    let mut chain = TestChain::from_builder(&builder);
    let keys = (0..KEYED_ACCOUNT_COUNT).map(derive_account_key).chain((0..OWNER_COUNT).map(derive_owner_key)).collect();
    let mut generator = Generator { seed, counter: 0, keyless_account_count, keys };
    let (mut sent, mut blocks) = (Vec::<Transaction>::new(), Vec::new());
    for height in 1..=BLOCK_COUNT {
        chain.next_slot += (generator.draw_below(6) / 5 * generator.draw_below(40)) as u64;
        let length = if height % 13 == 2 { large_block_length } else { generator.draw_below(30) };
        let mut transactions: Vec<_> = (0..length).map(|_| generator.draw_transaction(&chain)).collect();
        sent.extend_from_slice(&transactions);
        transactions.extend((0..length / 8).map(|_| sent[generator.draw_below(sent.len())].clone()));
        let mut operations = chain.sign_due_checkpoints();
        operations.extend((height == 5 || height == 29).then(|| chain.sign_double_proposal(generator.draw_below(6))));
        let executed = chain.add_block(&transactions, &operations);
        let snapshot_hash = hash_bytes(Domain::Ceremony, &[&chain.write_snapshot()]);
        blocks.push(format!("{} {snapshot_hash} {}", executed.id.hash, executed.receipts.len()));
    }
    assert_ne!(chain.get_elected_keys(), [0, 1, 2, 3, 4, 5]);
    json!({ "seed": seed, "keyless_account_count": keyless_account_count, "blocks": blocks })
}

pub(super) fn build_vectors() -> Value {
    json!([run_chain(1, 0, 100), run_chain(3, 300, 500), run_chain(5, 34_000, 9000)])
}
