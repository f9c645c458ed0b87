//! The batches and the validity of pinned blocks.

use std::sync::Arc;

use tilbury_fetch::{FetchInput, Item};
use tilbury_ledger::fixture::GenesisBuilder;
use tilbury_mempool::{Gossip, InvalidBlock, LedgerLoad, MempoolEffect, MempoolInput};
use tilbury_types::{Batch, Hash};

use tilbury_types::PROTOCOL_VERSION_2;

use crate::node::*;

/// Returns a batch of 2,048 transactions of a missing account. It fails the fee check, so it causes no penalty.
fn build_unfunded_batch(index: u64) -> Arc<Batch> {
    let entry = build_entries(FUNDED_COUNT, 0..1).remove(0);
    to_batch(&Vec::from_iter((index * 2048..(index + 1) * 2048).map(|salt| forge_entry(&entry, salt))))
}

#[test]
fn batch_of_a_pinned_block_is_served_after_a_second_copy_of_it_is_evicted() {
    let (mut node, batches) = (Node::start_validator(), [build_batch(0..1)]);
    let (block, _) = node.build_block(&batches, &[]);
    let hash = node.pin_block(&block, &[]);
    node.receive_message(1, Gossip::BatchResponse(batches[0].clone()));
    (0..5).for_each(|index| node.receive_batch(4, &build_unfunded_batch(index)));
    node.receive_batch(4, &batches[0]);
    node.receive_batch(3, &build_batch(1..2));
    assert_eq!(node.mempool.get_metrics().evicted_count, 2049);
    assert!(node.is_serving(&batches[0]));
    assert_eq!(node.mempool.list_block_batches(&hash), Some(batches.to_vec()));
    node.submit_input(MempoolInput::Unpin(hash));
    assert!(!node.is_serving(&batches[0]));
}

#[test]
fn batches_of_pinned_blocks_are_not_backlog() {
    let (mut node, batches) = (Node::start_validator(), [build_batch(0..4)]);
    node.receive_batch(4, &batches[0]);
    let (block, _) = node.build_block(&batches, &[]);
    let hash = node.pin_block(&block, &[]);
    assert_eq!(node.mempool.get_metrics().backlog_count, 0);
    node.submit_input(MempoolInput::Unpin(hash));
    assert_eq!(node.mempool.get_metrics().backlog_count, 4);
}

#[test]
fn settled_batch_that_a_block_names_is_fetched_verified_and_served() {
    let (mut node, batches) = (Node::start_validator(), [build_batch(0..2), build_batch(2..3)]);
    node.import_block(&batches);
    node.receive_batch(4, &batches[1]);
    let (block, executed) = node.build_block(&batches, &[]);
    let (hash, missing_digest) = (node.pin_block(&block, &[]), batches[0].get_digest());
    assert!(node.effects.is_empty());
    node.receive_message(1, Gossip::BatchResponse(batches[0].clone()));
    node.submit_input(MempoolInput::Executed { executed, busy_us: 1 });
    assert!(matches!(
        &node.fetch_inputs[..],
        [FetchInput::BatchesNeeded { digests, .. }, FetchInput::ResponseContinued(_), FetchInput::Received(Item::Batch(digest))]
            if *digests == [missing_digest] && *digest == missing_digest
    ));
    assert!(matches!(
        &node.effects[..],
        [MempoolEffect::Available(_, held), MempoolEffect::Valid(valid)] if *held == batches && valid.id.hash == hash
    ));
    assert!(node.is_serving(&batches[0]));
}

#[test]
fn block_is_valid_only_after_its_signatures_are_verified() {
    let (mut node, batches) = (Node::start_validator(), [build_batch(0..2)]);
    node.held_jobs = Some(Vec::new());
    let (block, executed) = node.build_block(&batches, &[]);
    node.pin_block(&block, &batches);
    node.submit_input(MempoolInput::Executed { executed, busy_us: 1 });
    assert!(matches!(node.effects[..], [MempoolEffect::Available(..)]));
    node.release_jobs();
    assert!(matches!(node.effects[1..], [MempoolEffect::Valid(_)]));
}

#[test]
fn block_is_verified_although_its_batch_was_in_a_job_that_only_failed_its_fee_check() {
    let (mut node, batches) = (Node::start_validator(), [build_unfunded_batch(1)]);
    node.held_jobs = Some(Vec::new());
    node.receive_batch(4, &batches[0]);
    let (block, _) = node.build_block(&batches, &[]);
    node.pin_block(&block, &[]);
    node.release_jobs();
    assert!(matches!(node.effects.last(), Some(MempoolEffect::Invalid(_, InvalidBlock::Batch(_)))));
}

#[test]
fn forged_batch_invalidates_its_block_and_does_not_penalize_the_peer_that_served_it() {
    for forged_index in 0..3 {
        let (mut node, mut entries) = (Node::start_validator(), build_entries(1, 0..3));
        entries[forged_index] = forge_entry(&entries[forged_index], 9);
        let batches: Vec<_> = entries.chunks(1).map(to_batch).collect();
        let (block, _) = node.build_block(&batches, &[]);
        let hash = node.pin_block(&block, &[]);
        batches.iter().for_each(|batch| node.receive_message(1, Gossip::BatchResponse(batch.clone())));
        let expected = InvalidBlock::Batch(batches[forged_index].get_digest());
        assert!(matches!(node.effects[1..], [MempoolEffect::Invalid(_, reason)] if reason == expected));
        assert_eq!(node.mempool.list_block_batches(&hash), None);
    }
}

/// Returns a validator whose ledger has executed a block with `batches`, whose signatures are skipped, and its hash.
fn skip_block(batches: &[Arc<Batch>]) -> (Node, Hash) {
    let mut node = Node::start_validator();
    node.held_jobs = Some(Vec::new());
    // Otherwise the batches would be verified on arrival.
    node.submit_input(MempoolInput::LedgerLoad(LedgerLoad::Awaited));
    let (block, executed) = node.build_block(batches, &[]);
    batches.iter().for_each(|batch| node.receive_batch(4, batch));
    let hash = node.pin_block(&block, &[]);
    node.submit_input(MempoolInput::SkipSignatures(hash));
    node.submit_input(MempoolInput::Executed { executed, busy_us: 1 });
    node.submit_input(MempoolInput::LedgerLoad(LedgerLoad::Idle));
    node.release_jobs();
    assert!(matches!(node.effects[1..], [MempoolEffect::Unverified(_)]));
    (node, hash)
}

/// Returns four batches, each of which fills a job for a block.
fn build_many_batches() -> Vec<Arc<Batch>> {
    Vec::from_iter((0..4).map(|index| build_batch(index * 512..(index + 1) * 512)))
}

#[test]
fn skipped_signatures_are_verified_only_on_request() {
    let (mut node, hash) = skip_block(&build_many_batches());
    assert_eq!(node.job_count, 1, "only the job that had started before the skip");
    node.submit_input(MempoolInput::VerifySignatures(hash));
    assert!(matches!((node.job_count, &node.effects[2..]), (4, [MempoolEffect::Valid(_)])));
}

#[test]
fn batches_of_a_skipped_block_that_loses_are_verified_before_they_are_proposed() {
    let (mut node, hash) = skip_block(&build_many_batches());
    node.submit_input(MempoolInput::Unpin(hash));
    assert_eq!((node.job_count, node.select_batches().len()), (2, 4));
}

#[test]
fn gateway_verifies_no_block() {
    let (mut node, batches) = (Node::start_gateway(), [build_batch(0..2)]);
    let (block, executed) = node.build_block(&batches, &[]);
    node.pin_block(&block, &batches);
    node.submit_input(MempoolInput::Executed { executed, busy_us: 1 });
    assert!(matches!((node.job_count, &node.effects[1..]), (0, [MempoolEffect::Valid(_)])));
}

#[test]
fn block_is_dropped_as_soon_as_its_batches_with_repetitions_exceed_the_limit() {
    let (mut node, batch) = (Node::start_validator(), build_batch(0..2));
    let (mut block, _) = node.build_block(&[build_batch(2..3)], &[]);
    block.body.batch_digests.extend([batch.get_digest(); 1025]);
    let hash = node.pin_block(&block, &[]);
    node.receive_message(1, Gossip::BatchResponse(batch.clone()));
    let expected = InvalidBlock::TooManyTransactions { count: 2050, limit: BLOCK_LIMIT };
    assert!(matches!(node.effects[..], [MempoolEffect::Invalid(_, reason)] if reason == expected));
    assert!(matches!(node.fetch_inputs.last(), Some(FetchInput::Cancelled(cancelled)) if *cancelled == hash));
    assert!(!node.is_serving(&batch));
}

#[test]
fn batch_of_a_final_block_is_served_for_32_blocks() {
    let (mut node, batch) = (Node::start_validator(), build_batch(0..2));
    node.extend_head(std::slice::from_ref(&batch));
    (0..31).for_each(|_| node.extend_head(&[]));
    node.finalize_head();
    assert!(node.is_serving(&batch));
    node.extend_head(&[]);
    node.finalize_head();
    assert!(!node.is_serving(&batch));
}

#[test]
fn full_blocks_without_their_parents_attestations_lower_the_capacity() {
    let genesis = GenesisBuilder::new(4, 0, FUNDED_COUNT).build();
    let chain_id = genesis.0.compute_chain_id();
    let mut node = Node::start_with_genesis(&genesis, false);
    node.protocol_version = PROTOCOL_VERSION_2;
    let peers = (0..3).map(get_peer);
    peers.for_each(|peer| node.submit_input(MempoolInput::Received(peer, Gossip::Capacity(8000))));
    let extend_chain = |block_index: u64| {
        let salts = 6000 * block_index..6000 * (block_index + 1);
        let entries = Vec::from_iter(salts.map(|salt| sign_chain_transfer(&chain_id, 1, salt, get_address(0), 1)));
        let batches = Vec::from_iter(entries.chunks(2000).map(to_batch));
        let (block, executed) = node.build_block(&batches, &[]);
        node.pin_block(&block, &batches);
        node.head = executed.id;
        node.submit_input(MempoolInput::Executed { executed, busy_us: 1 });
        node.finalize_head();
        node.mempool.get_metrics().block_limit
    };
    assert_eq!([0, 1, 2, 3].map(extend_chain), [8000, 8000, 8000, 5400]);
}
