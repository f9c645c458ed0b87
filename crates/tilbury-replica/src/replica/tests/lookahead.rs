//! Writes on arrival, and announcements whose batches are still on their way.

use std::sync::Arc;

use tilbury_consensus::{Announcement, Effect};
use tilbury_mempool::Gossip;
use tilbury_types::fixtures::derive_account_key;
use tilbury_types::{Action, Batch, BatchEntry, ChainId, Height, NetworkKey, StakingAction, Transaction};

use super::harness::Harness;
use crate::{LedgerJob, NetworkEvent, ReplicaInput};

/// Returns a batch of about 240 kB.
fn build_batch(salt: u64) -> Arc<Batch> {
    let action = Action::Staking(StakingAction::Withdraw);
    let transaction = Transaction::sign(&ChainId::ZERO, &derive_account_key(0), salt, 0, action);
    Arc::new(Batch::new(vec![BatchEntry::new(&ChainId::ZERO, transaction).unwrap(); 2048]).unwrap())
}

/// Delivers the batches with `salts`, and returns the calls of the storage that follow.
fn receive_batches(harness: &mut Harness, salts: std::ops::Range<u64>) -> Vec<String> {
    for batch in salts.map(build_batch) {
        harness.submit_input(ReplicaInput::Network(NetworkEvent::Gossip(NetworkKey([1; 32]), Gossip::Batch(batch))));
    }
    harness.run_storage_jobs();
    std::mem::take(&mut harness.storage.0)
}

#[test]
fn arrivals_are_written_without_a_sync_and_only_in_proportion_to_the_last_block() {
    let mut harness = Harness::new(100);
    assert_eq!(receive_batches(&mut harness, 0..10), [""; 0]);
    harness.replica.lookahead.record_block(Height(1), &Vec::from_iter((0..16).map(build_batch)));
    assert_eq!(receive_batches(&mut harness, 0..10), [""; 0]);
    assert_eq!(receive_batches(&mut harness, 100..150), ["9 batches"; 2]);
}

#[test]
fn announcement_is_executed_and_written_once_its_last_batch_arrives() {
    let mut harness = Harness::new(100);
    let header = harness.get_block(1).executed.header.clone();
    let batch_prefixes = [2, 1].map(|salt| build_batch(salt).get_digest().to_prefix()).into();
    let (parent, slot, proposer) = (header.source, header.slot, header.proposer);
    let announcement = Announcement {
        parent,
        slot,
        proposer,
        may_signal: true,
        attestations: Vec::new(),
        batch_prefixes,
        operations: Vec::new(),
    };
    harness.emit_effect(Effect::ExecuteAhead(announcement.into()));
    assert_eq!((receive_batches(&mut harness, 2..4).len(), harness.ledger_jobs.len()), (0, 0));
    assert_eq!(receive_batches(&mut harness, 1..2), ["2 batches"]);
    let Some(LedgerJob::ExecuteAhead(_, batches)) = harness.ledger_jobs.pop_front() else { panic!("no execution") };
    assert_eq!(batches, [2, 1].map(build_batch));
}
