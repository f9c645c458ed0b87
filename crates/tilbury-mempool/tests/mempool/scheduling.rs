//! How many of a validator's two cores verification takes while the ledger works.

use std::sync::Arc;

use tilbury_ledger::fixture::GenesisBuilder;
use tilbury_mempool::{Gossip, LedgerLoad, MempoolInput};
use tilbury_types::Batch;

use crate::node::*;

/// Returns a validator with `load` that has received four batches, each of which fills a job, and those batches.
fn start_loaded_validator(load: LedgerLoad) -> (Node, Vec<Arc<Batch>>) {
    let mut node = Node::start_validator();
    node.held_jobs = Some(Vec::new());
    node.submit_input(MempoolInput::LedgerLoad(load));
    let batches = Vec::from_iter((0..4).map(|index| build_batch(index * 512..(index + 1) * 512)));
    batches.iter().for_each(|batch| node.receive_batch(4, batch));
    (node, batches)
}

fn count_running_jobs(node: &Node) -> usize {
    node.held_jobs.as_ref().unwrap().len()
}

#[test]
fn verification_ahead_leaves_cores_to_the_ledger() {
    let loads = [LedgerLoad::Idle, LedgerLoad::Preparing, LedgerLoad::Awaited, LedgerLoad::CatchingUp];
    assert_eq!(loads.map(|load| count_running_jobs(&start_loaded_validator(load).0)), [2, 1, 0, 0]);
}

#[test]
fn verification_ahead_resumes_when_the_ledger_is_idle() {
    let (mut node, _) = start_loaded_validator(LedgerLoad::Awaited);
    node.submit_input(MempoolInput::LedgerLoad(LedgerLoad::Idle));
    assert_eq!(count_running_jobs(&node), 1, "one job takes all 2,048 signatures");
}

#[test]
fn waiting_batch_is_verified_beside_the_ledger_once_a_block_names_it() {
    let (mut node, batches) = start_loaded_validator(LedgerLoad::Awaited);
    let (block, _) = node.build_block(&batches, &[]);
    node.pin_block(&block, &[]);
    assert_eq!(count_running_jobs(&node), 1);
}

#[test]
fn job_for_a_block_takes_half_of_a_threads_share() {
    // The block limit of the other tests' chain is too low for this block.
    let genesis = GenesisBuilder::new(4, 0, FUNDED_COUNT).build();
    let chain_id = genesis.0.compute_chain_id();
    let entries = Vec::from_iter((0..4096).map(|salt| sign_chain_transfer(&chain_id, 1, salt, get_address(0), 1)));
    let batches = Vec::from_iter(entries.chunks(512).map(to_batch));
    for (load, expected_sizes) in [(LedgerLoad::Awaited, vec![1024]), (LedgerLoad::Idle, vec![1024, 1024])] {
        let mut node = Node::start_with_genesis(&genesis, true);
        node.held_jobs = Some(Vec::new());
        node.submit_input(MempoolInput::LedgerLoad(load));
        let (block, _) = node.build_block(&batches, &[]);
        node.pin_block(&block, &batches);
        let sizes = Vec::from_iter(node.held_jobs.iter().flatten().map(|job| job.count_signatures()));
        assert_eq!(sizes, expected_sizes);
    }
}

#[test]
fn nothing_is_verified_while_the_ledger_works_towards_a_block_with_skipped_signatures() {
    for (load, expected_count) in [(LedgerLoad::Preparing, 0), (LedgerLoad::Awaited, 0), (LedgerLoad::Idle, 2)] {
        let (mut node, batches) = start_loaded_validator(LedgerLoad::CatchingUp);
        node.extend_head(&batches[..1]);
        node.submit_input(MempoolInput::SkipSignatures(node.head.hash));
        node.extend_head(&batches[1..3]);
        node.submit_input(MempoolInput::LedgerLoad(load));
        assert_eq!(count_running_jobs(&node), expected_count, "{load:?}");
    }
}

#[test]
fn relay_request_does_not_wait_for_the_signatures_of_a_block() {
    let (mut node, batches) = start_loaded_validator(LedgerLoad::Awaited);
    node.extend_head(&batches);
    let batch = build_batch(4000..4001);
    node.receive_message(5, Gossip::RelayRequest(batch.clone()));
    let last_job = node.held_jobs.as_mut().unwrap().pop().unwrap();
    node.run_job(last_job);
    assert_eq!(node.take_sent_batches(), [batch]);
}

#[test]
fn relay_request_does_not_wait_for_the_ledger() {
    let (mut node, _) = start_loaded_validator(LedgerLoad::Awaited);
    let batch = build_batch(4000..4001);
    node.receive_message(5, Gossip::RelayRequest(batch.clone()));
    node.release_jobs();
    assert_eq!((node.job_count, node.take_sent_batches()), (1, vec![batch]));
}
