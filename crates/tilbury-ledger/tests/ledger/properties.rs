//! Seeded random chains.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tilbury_ledger::fixture::{PAYMENT_ASSET, derive_keyless_address};
use tilbury_ledger::{Ledger, StakingView};
use tilbury_types::merkle::MerkleTree;
use tilbury_types::{Address, Amount, Operation, Receipt, Seat, Stake, StakingAction, Transaction, Transfer};

use crate::test_chain::{FEE, StoredBlock, TestChain, build_transfer, describe_network, get_address};

const SEED_COUNT: u64 = 8;
const BLOCK_COUNT: u64 = 80;

pub(crate) fn generate_transaction(chain: &mut TestChain, random_source: &mut StdRng) -> Transaction {
    let owner_index = random_source.random_range(..9usize);
    let stake = Stake(random_source.random_range(0..1_200_000));
    let action = match random_source.random_range(0..24) {
        0 | 1 => StakingAction::Bond(stake),
        2 | 3 => StakingAction::Unbond(stake),
        4 => StakingAction::Withdraw,
        5 => StakingAction::Unjail,
        6 => {
            let key_index = random_source.random_range(20..100);
            chain.ready_keys.push(key_index);
            chain.build_rotation(owner_index, key_index)
        }
        _ => {
            let [sender, recipient, lane] = [(); 3].map(|()| random_source.random_range(..8usize));
            return chain
                .sign_transfer(sender, build_transfer(recipient, lane as u16, random_source.random_range(0..300)));
        }
    };
    chain.sign_staking(owner_index, action)
}

/// Adds a block of new and repeated transactions, with occasional evidence and missed slots.
fn add_random_block(chain: &mut TestChain, random_source: &mut StdRng, earlier_transactions: &mut Vec<Transaction>) {
    chain.next_slot += [0, 0, 0, 1, 7].choose(random_source).unwrap();
    let mut transactions: Vec<_> = (0..4).map(|_| generate_transaction(chain, random_source)).collect();
    earlier_transactions.extend(transactions.clone());
    transactions.extend(
        earlier_transactions[earlier_transactions.len().saturating_sub(40)..].sample(random_source, 3).cloned(),
    );
    let mut operations = chain.sign_due_checkpoints();
    operations.retain(|_| random_source.random_bool(0.9));
    if random_source.random_bool(0.03) {
        operations.push(chain.sign_double_proposal(*chain.ready_keys.choose(random_source).unwrap()));
    }
    chain.add_block(&transactions, &operations);
}

/// Checks the swap limit, and that each seat's stake is slashable through its term unless it was slashed.
fn assert_staking_invariants(chain: &TestChain, view: &StakingView) {
    let is_new = |seat: &&Seat| view.validator_set.iter().all(|old| old.vote_key != seat.vote_key);
    assert!(view.elected_set.iter().filter(is_new).count() <= chain.genesis.parameters.max_swap_count.into());
    let has_slashed = chain
        .blocks
        .iter()
        .flat_map(|block| &block.executed.applied_operations)
        .any(|operation| matches!(operation, Operation::Evidence(_)));
    for candidate in view.candidates.iter().filter(|_| !has_slashed) {
        for (seat, set, term) in [
            (candidate.seat, &view.validator_set, view.term),
            (candidate.elected_seat, &view.elected_set, view.elected_term),
        ] {
            let locked_entries = candidate.unbonding.iter().filter(|entry| entry.last_term >= term);
            let locked_stake = candidate.stake.0 + locked_entries.map(|entry| entry.stake.0).sum::<u64>();
            assert!(seat.is_none_or(|seat| set[usize::from(seat.0)].stake.0 <= locked_stake));
        }
    }
}

/// Checks that each ID has one receipt, and that all sequence numbers are consecutive.
fn assert_receipt_invariants(chain: &TestChain) {
    let (mut ids, mut sequences) = (BTreeSet::new(), BTreeMap::new());
    let mut assert_next = |counter: (Address, Option<u16>), sequence: u64| {
        assert_eq!(sequences.insert(counter, sequence).unwrap_or(0) + 1, sequence);
    };
    for receipt in chain.blocks.iter().flat_map(|block| &block.executed.receipts) {
        assert!(ids.insert(receipt.id));
        assert_next((receipt.sender, None), receipt.outgoing_sequence);
        if let Some((transfer, incoming_sequence)) = receipt.get_payment() {
            assert_next((transfer.recipient, Some(transfer.lane.0)), incoming_sequence);
        }
    }
}

#[test]
fn random_chains_keep_invariants_and_replay_from_genesis_forks_and_snapshots() {
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let random_source = &mut StdRng::seed_from_u64(seed);
        let (mut chain, earlier_transactions) = (TestChain::new(), &mut Vec::new());
        let (mut follower, mut snapshots) = (chain.ledger.clone(), Vec::new());
        for height in 1..=BLOCK_COUNT {
            // The follower also executes a rival fork, and finalizes with a random lag.
            let mut fork = chain.clone();
            add_random_block(&mut fork, random_source, earlier_transactions);
            add_random_block(&mut chain, random_source, earlier_transactions);
            for StoredBlock { block, batches, executed } in [fork.get_block(height), chain.get_block(height)] {
                assert_eq!(follower.execute_block(block, batches).as_ref(), Ok(executed));
            }
            if random_source.random_bool(0.3) {
                let finalized_height = random_source.random_range(follower.get_finalized_header().height.0..=height);
                follower.finalize(&chain.get_id(finalized_height).hash).unwrap();
                snapshots.extend(follower.take_snapshot());
            }
            chain.assert_supplies();
            assert_staking_invariants(&chain, &chain.ledger.get_staking_view());
        }
        assert_receipt_invariants(&chain);
        for snapshot in snapshots {
            let (mut bytes, header) = (Vec::new(), snapshot.get_header());
            snapshot.write_to(&mut bytes).unwrap();
            chain.assert_replays(
                &mut Ledger::from_snapshot(&chain.genesis, &bytes[..], header).unwrap(),
                header.height.0,
            );
        }
    }
}

#[test]
fn large_block_matches_the_same_transfers_in_small_blocks() {
    let mut builder = describe_network(1, 0);
    (builder.keyless_account_count, builder.account_balance) = (5000, Amount(1_000_000));
    let mut chain = TestChain::from_builder(&builder);
    let sign_transfer = |index: usize| {
        let transfer = Transfer { recipient: derive_keyless_address(index % 9000), ..build_transfer(0, 0, 3) };
        chain.sign_transfer(index % 4, transfer)
    };
    let transactions: Vec<_> = (0..12_000).map(sign_transfer).collect();
    let mut serial_chain = chain.clone();
    let serial_receipts: Vec<Receipt> =
        transactions.chunks(2000).flat_map(|chunk| serial_chain.add_block(chunk, &[]).receipts.to_vec()).collect();
    let executed = chain.add_block(&transactions, &[]);
    assert_eq!(executed.receipts[..], serial_receipts);
    assert_eq!(executed.receipt_tree, MerkleTree::new(serial_receipts.iter().map(Receipt::compute_leaf).collect()));
    assert_eq!(chain.execute_transactions(&transactions), []);
    serial_chain.add_block(&[], &[]);
    let [path, serial_path] =
        [&chain, &serial_chain].map(|chain| chain.ledger.prove_account(&get_address(0)).unwrap().1);
    assert_eq!((path.leaf, path.siblings), (serial_path.leaf, serial_path.siblings));
    assert_eq!(chain.get_balance(&get_address(0), PAYMENT_ASSET), 1_000_000 - 3000 * (3 + FEE));
}
