//! A ledger that switches between rival branches, against ledgers that have only ever executed one branch.

use std::sync::mpsc;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tilbury_ledger::fixture::{derive_account_key, derive_keyless_address};
use tilbury_ledger::{FinalizedState, Ledger, LedgerError, Snapshot};
use tilbury_types::StakingAction::{Bond, Unbond};
use tilbury_types::{
    Action, Address, Authorization, Ed25519Signature, Hash, Lane, Stake, Transaction, TransactionBody, Transfer,
    to_single_use_salt,
};

use crate::test_chain::{StoredBlock, TestChain, build_transfer, describe_network, get_owner};
use crate::version_4::generator::Generator;

const ACCOUNT_COUNT: usize = 8;

struct Workload {
    random: StdRng,
    /// Funded accounts, and then as many that are not.
    addresses: Vec<Address>,
    max_block_length: usize,
    /// Every transaction of any branch. Rival blocks and descendants repeat some.
    sent: Vec<Transaction>,
}

impl Workload {
    fn add_block(&mut self, chain: &mut TestChain) {
        let random = &mut self.random;
        chain.next_slot += [0, 0, 1, 9].choose(random).unwrap();
        let length = random.random_range(0..=self.max_block_length) * usize::from(random.random_ratio(5, 6));
        let (transfer, owners) = (build_transfer(0, 0, 150), Vec::from_iter((0..9).map(get_owner)));
        let mut transactions: Vec<_> = self.sent.sample(random, length / 3).cloned().collect();
        for _ in 0..length {
            let [sender, recipient] = [(); 2].map(|()| *self.addresses.choose(random).unwrap());
            let (owner, stake) = (*owners.choose(random).unwrap(), Stake(random.random_range(1..5000)));
            let (sender, action) = match random.random_range(0..20) {
                0 => (owner, Action::Staking([Bond(stake), Unbond(stake)].choose(random).unwrap().clone())),
                _ => (
                    sender,
                    Action::Transfer(Transfer { recipient, lane: Lane(random.random_range(0..2)), ..transfer.clone() }),
                ),
            };
            let salt =
                if random.random_ratio(1, 5) { to_single_use_salt(random.random_range(0..3)) } else { random.random() };
            let expiry_ms = chain.get_next_time_ms() + random.random_range(0..8000);
            let body = TransactionBody::new(&chain.chain_id, sender, salt, expiry_ms, action);
            transactions.push(Transaction { body, authorization: Authorization::Ed25519(Ed25519Signature::ZERO) });
        }
        for _ in 0..if chain.get_governance().protocol_version == 4 { length } else { 0 } {
            let mut generator = Generator { random, chain, addresses: &self.addresses };
            transactions.push(generator.generate_transaction(&self.sent));
        }
        let mut operations = chain.sign_due_checkpoints();
        operations.extend(random.random_ratio(1, 15).then(|| chain.sign_double_proposal(random.random_range(0..3))));
        chain.add_block(&transactions, &operations);
        self.sent.extend(transactions);
    }
}

/// A view of the tested ledger, and the chain whose ledger has never executed a later or a rival block.
struct RetainedView {
    state: FinalizedState,
    snapshot: Snapshot,
    reference: TestChain,
}

impl RetainedView {
    fn assert_matches_reference(&self, addresses: &[Address]) {
        let expected = self.reference.ledger.get_finalized_state();
        let mut bytes = Vec::new();
        self.snapshot.write_to(&mut bytes).unwrap();
        assert!(bytes == self.reference.write_snapshot(), "the snapshot differs");
        for address in addresses.iter().step_by(addresses.len().div_ceil(40)) {
            let (header, path) = self.state.prove_account(address).unwrap();
            assert_eq!(path.compute_state_root(address), Some(header.state_root));
            assert_eq!(Some((header, path)), expected.prove_account(address));
            assert_eq!(self.state.get_account(address), expected.get_account(address));
        }
    }
}

fn get_tip(chain: &TestChain) -> Hash {
    chain.get_id(chain.get_height()).hash
}

fn execute_tip(ledger: &mut Ledger, chain: &TestChain, random: &mut StdRng) {
    let StoredBlock { block, batches, executed } = chain.get_block(chain.get_height());
    if random.random_ratio(1, 3) {
        let mut forged = block.clone();
        forged.header.receipts_root = Hash::ZERO;
        assert_eq!(ledger.execute_block(&forged, batches), Err(LedgerError::HeaderMismatch("receipts_root")));
    }
    assert_eq!(ledger.execute_block(block, batches).as_ref(), Ok(executed));
    if random.random() {
        ledger.prepare_state_root(&executed.id.hash);
    }
}

fn check_forks(version: u16, seed: u64, keyless_account_count: usize, max_block_length: usize, step_count: usize) {
    let mut builder = describe_network(6, 3);
    (builder.account_count, builder.keyless_account_count) = (ACCOUNT_COUNT, keyless_account_count);
    let base = match version {
        1 => TestChain::from_builder(&builder),
        2 => TestChain::from_version_2_builder(&builder),
        _ => TestChain::from_version_4_builder(&builder),
    };
    let keyed = (0..ACCOUNT_COUNT).map(|index| derive_account_key(index).get_address());
    let addresses: Vec<_> =
        keyed.chain((0..2 * keyless_account_count + ACCOUNT_COUNT).map(derive_keyless_address)).collect();
    let mut workload = Workload {
        random: StdRng::seed_from_u64(seed),
        addresses: addresses.clone(),
        max_block_length,
        sent: Vec::new(),
    };
    let (random, mut ledger) = (&mut StdRng::seed_from_u64(!seed), base.ledger.clone());
    // The finalized block, and then each of its executed descendants.
    let mut chains = vec![base];
    let (view_sender, view_receiver) = mpsc::channel::<RetainedView>();
    let reader = std::thread::spawn(move || {
        let views: Vec<_> = view_receiver.iter().inspect(|view| view.assert_matches_reference(&addresses)).collect();
        views.iter().for_each(|view| view.assert_matches_reference(&addresses));
        views.len()
    });
    for _ in 0..step_count {
        let index = chains.len().saturating_sub(random.random_range(1..4));
        let (hash, height) = (get_tip(&chains[index]), chains[index].get_height());
        let descends = |chain: &TestChain| chain.get_height() >= height && chain.get_id(height).hash == hash;
        match random.random_range(0..10) {
            0 if index > 0 => {
                ledger.discard_blocks(&[hash]);
                chains.retain(|chain| !descends(chain));
            }
            1..=3 if index > 0 => {
                ledger.finalize(&hash).unwrap();
                chains.retain(descends);
                let (state, expected) = (ledger.get_finalized_state(), chains[0].ledger.get_finalized_state());
                for batch in chains[0].build_batches(&workload.sent) {
                    assert!(
                        batch.get_entries().iter().all(|entry| state.is_executed(entry) == expected.is_executed(entry))
                    );
                }
                let snapshot = ledger.take_snapshot().unwrap();
                view_sender.send(RetainedView { state, snapshot, reference: chains[0].clone() }).unwrap();
            }
            4 if seed.is_multiple_of(3) => ledger = ledger.clone(),
            _ => {
                let mut child = chains[index].clone();
                workload.add_block(&mut child);
                execute_tip(&mut ledger, &child, random);
                if chains.iter().all(|chain| get_tip(chain) != get_tip(&child)) {
                    chains.push(child);
                }
            }
        }
        assert!(chains[1..].iter().all(|chain| ledger.get_executed_block(&get_tip(chain)).is_some()));
    }
    drop(view_sender);
    assert!(reader.join().unwrap() > 0, "seed {seed} finalizes no block");
}

#[test]
fn small_forks_give_the_results_of_single_branches() {
    for seed in 0..6 {
        check_forks(2 - seed as u16 % 2, seed, [0, 30, 1500][seed as usize % 3], 40, 90);
    }
}

#[test]
fn forks_of_blocks_that_execute_in_parallel_give_the_results_of_single_branches() {
    check_forks(2, 8, 17_000, 14_000, 14);
}

#[test]
fn forks_with_keys_and_invoices_give_the_results_of_single_branches() {
    for seed in 0..4 {
        check_forks(4, seed, [0, 30][seed as usize % 2], 40, 60);
    }
}
