//! Block validation and forks.

use tilbury_ledger::fixture::PAYMENT_ASSET;
use tilbury_ledger::{Ledger, LedgerError, MAX_UNFINALIZED_BLOCK_COUNT};
use tilbury_types::merkle::{MerkleTree, hash_history_leaf};
use tilbury_types::{
    Block, BlockId, BlockStructureError, BlockTemplate, Hash, Header, Height, PROTOCOL_VERSION_1, SeatIndex, Slot,
    Transaction,
};

use crate::test_chain::{StoredBlock, TestChain, build_transfer, describe_network, get_address};

/// Builds an unfinalized child of `parent`, and returns it with its receipt count.
fn build_child(chain: &mut TestChain, parent: BlockId, slot: u64, transactions: &[Transaction]) -> (BlockId, usize) {
    let batches = chain.build_batches(transactions);
    let (_, executed) = chain.ledger.build_block(build_template(parent, slot), Vec::new(), &batches).unwrap();
    (executed.id, executed.receipts.len())
}

fn build_template(parent: BlockId, slot: u64) -> BlockTemplate {
    BlockTemplate {
        protocol_version: PROTOCOL_VERSION_1,
        parent,
        slot: Slot(slot),
        source: parent,
        proposer: SeatIndex(0),
        attestations: Vec::new(),
    }
}

#[test]
fn rejects_each_wrong_header_field_and_keeps_no_trace() {
    let mut chain = TestChain::new();
    chain.advance_to(2);
    let mut ledger = chain.ledger.clone();
    let transaction = chain.sign_transfer(0, build_transfer(1, 0, 5));
    chain.add_block(&[transaction], &[]);
    let StoredBlock { block, batches, .. } = chain.get_block(3);
    let (header, other_hash) = (&block.header, Hash([1; 32]));
    let cases = [
        (Header { protocol_version: 3, ..*header }, LedgerError::HeaderMismatch("protocol_version")),
        (Header { height: Height(4), ..*header }, LedgerError::HeaderMismatch("height")),
        (Header { slot: Slot(2), ..*header }, LedgerError::SlotNotIncreasing { slot: Slot(2), parent_slot: Slot(2) }),
        (Header { parent_hash: other_hash, ..*header }, LedgerError::UnknownBlock(other_hash)),
        (Header { proposer: SeatIndex(6), ..*header }, LedgerError::UnknownProposer(SeatIndex(6))),
        (Header { body_root: other_hash, ..*header }, BlockStructureError::RootMismatch("body_root").into()),
        (Header { receipts_root: other_hash, ..*header }, LedgerError::HeaderMismatch("receipts_root")),
        (Header { state_root: other_hash, ..*header }, LedgerError::HeaderMismatch("state_root")),
        (Header { history_root: other_hash, ..*header }, LedgerError::HeaderMismatch("history_root")),
        (Header { validator_set_hash: other_hash, ..*header }, LedgerError::HeaderMismatch("validator_set_hash")),
        (Header { elected_set_hash: other_hash, ..*header }, LedgerError::HeaderMismatch("elected_set_hash")),
        (Header { extension_hash: other_hash, ..*header }, LedgerError::HeaderMismatch("extension_hash")),
    ];
    for (header, expected_error) in cases {
        let invalid_block = Block { header, ..block.clone() };
        assert_eq!(ledger.execute_block(&invalid_block, batches), Err(expected_error));
        assert_eq!(ledger.get_executed_block(&invalid_block.header.compute_hash()), None);
    }
    assert_eq!(ledger.execute_block(block, &[]), Err(LedgerError::BatchMismatch));
    chain.assert_replays(&mut ledger, 3);
    assert_eq!(ledger.execute_block(block, batches).as_ref(), Ok(&chain.get_block(3).executed));
}

#[test]
fn rejects_block_above_the_transaction_limit() {
    let mut builder = describe_network(1, 0);
    builder.parameters.max_block_transaction_count = 2048;
    let mut chain = TestChain::from_builder(&builder);
    let transactions = vec![chain.sign_transfer(0, build_transfer(1, 0, 5)); 2049];
    let result = chain.ledger.build_block(chain.build_template(), Vec::new(), &chain.build_batches(&transactions));
    assert_eq!(result, Err(LedgerError::TooManyTransactions { count: 2049, limit: 2048 }));
    assert_eq!(chain.add_block(&transactions[1..], &[]).receipts.len(), 1);
}

#[test]
fn history_root_covers_all_ancestors() {
    let mut chain = TestChain::new();
    chain.advance_to(7);
    let leaves = (0..7).map(|height| hash_history_leaf(&chain.get_id(height).hash)).collect();
    let expected_root = MerkleTree::new(leaves).compute_root();
    assert_eq!(chain.get_header(7).history_root, expected_root);
    assert_eq!(chain.ledger.get_finalized_state().get_history().compute_root(), expected_root);
}

#[test]
fn forks_have_separate_balances_and_replay_windows() {
    let mut chain = TestChain::new();
    let [first, second] = [100, 200].map(|amount| chain.sign_transfer(0, build_transfer(1, 0, amount)));
    let (both, genesis_id) = ([first, second], chain.get_id(0));
    let (left, _) = build_child(&mut chain, genesis_id, 1, &both[..1]);
    let (right, _) = build_child(&mut chain, genesis_id, 2, &both[1..]);
    let (left_child, left_receipt_count) = build_child(&mut chain, left, 3, &both);
    let (right_child, right_receipt_count) = build_child(&mut chain, right, 4, &both[1..]);
    assert_eq!((left_receipt_count, right_receipt_count), (1, 0));

    chain.ledger.finalize(&right.hash).unwrap();
    assert_eq!(chain.get_balance(&get_address(1), PAYMENT_ASSET), 1200);
    assert_eq!(chain.ledger.finalize(&left_child.hash), Err(LedgerError::UnknownBlock(left_child.hash)));
    assert_eq!(chain.ledger.finalize(&genesis_id.hash), Err(LedgerError::UnknownBlock(genesis_id.hash)));
    assert_eq!(chain.ledger.finalize(&right.hash), Ok(()));
    let (tip, receipt_count) = build_child(&mut chain, right_child, 5, &both);
    assert_eq!(receipt_count, 1);
    chain.ledger.finalize(&tip.hash).unwrap();
    assert_eq!(chain.get_balance(&get_address(1), PAYMENT_ASSET), 1300);
}

#[test]
fn discarding_a_block_drops_its_descendants() {
    let mut chain = TestChain::new();
    let mut ids = vec![chain.get_id(0)];
    for slot in 1..=3 {
        ids.push(build_child(&mut chain, ids[slot - 1], slot as u64, &[]).0);
    }
    chain.ledger.discard_blocks(&[ids[0].hash, ids[2].hash]);
    let is_known: Vec<_> = ids.iter().map(|id| chain.ledger.get_child_sets(&id.hash).is_some()).collect();
    assert_eq!(is_known, [true, true, false, false]);
}

#[test]
fn limits_the_number_of_unfinalized_blocks() {
    let (genesis, allocations) = describe_network(1, 0).build();
    let (mut ledger, parent) =
        (Ledger::from_genesis(&genesis, &allocations).unwrap(), genesis.build_header().compute_id());
    let mut build_fork = |slot| ledger.build_block(build_template(parent, slot), Vec::new(), &[]).map(drop);
    let limit = MAX_UNFINALIZED_BLOCK_COUNT as u64;
    assert_eq!((1..=limit).try_for_each(&mut build_fork), Ok(()));
    assert_eq!(build_fork(limit + 1), Err(LedgerError::TooManyUnfinalizedBlocks));
}
