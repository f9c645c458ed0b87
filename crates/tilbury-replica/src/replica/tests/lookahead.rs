//! Writes on arrival, and announcements whose batches are still on their way.

use std::sync::Arc;

use tilbury_consensus::{Announcement, AnnouncementPart, Effect, Message, RoundId};
use tilbury_mempool::Gossip;
use tilbury_types::fixtures::derive_account_key;
use tilbury_types::{
    Action, Batch, BatchEntry, BlockTemplate, ChainId, Hash, NetworkKey, PeerVersion, Priority, Round, StakingAction,
    Term, Transaction, decode,
};

use super::harness::Harness;
use crate::{BlockContent, JobResult, LedgerJob, LedgerResult, NetworkEvent, ReplicaInput};

/// Returns a batch of about 240 kB, with a weight of 2,048.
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
    let block = harness.get_block(1).stored.block.clone();
    harness.replica.lookahead.record_block(0, Hash::ZERO, &block, &Vec::from_iter((0..16).map(build_batch)));
    assert_eq!(receive_batches(&mut harness, 0..10), [""; 0]);
    assert_eq!(receive_batches(&mut harness, 100..150), ["9 batches"; 2]);
}

const ROUND: RoundId = RoundId { term: Term(0), round: Round(1) };

/// Returns the template of the block at height 1.
fn build_template(harness: &Harness) -> BlockTemplate {
    let header = &harness.get_block(1).executed.header;
    BlockTemplate {
        protocol_version: header.protocol_version,
        parent: header.source,
        slot: header.slot,
        source: header.source,
        proposer: header.proposer,
        attestations: Vec::new(),
    }
}

/// Announces the batches with `salts` as a part of the block at height 1.
fn announce_part(harness: &mut Harness, first_index: u16, salts: impl IntoIterator<Item = u64>) {
    let content = Announcement::new(&build_template(harness), &Vec::from_iter(salts.into_iter().map(build_batch)), &[]);
    harness.emit_effect(Effect::ExecuteAhead(
        AnnouncementPart { round: ROUND, first_index, is_last: false, content }.into(),
    ));
}

/// Completes the only started ledger job after 1 ms, if there is one. Returns the batches of its prefix.
fn complete_part(harness: &mut Harness, is_executed: bool) -> Option<Vec<Arc<Batch>>> {
    let LedgerJob::ExecutePart(content) = harness.ledger_jobs.pop_front()? else { panic!("the job is not a part") };
    let result = LedgerResult::PartExecuted { is_executed };
    harness.submit_input(ReplicaInput::Done(JobResult::Ledger { result, duration_us: 1000 }));
    Some(content.batches)
}

/// Completes all parts, and returns the number of batches in the prefix of each.
fn complete_parts(harness: &mut Harness) -> Vec<usize> {
    std::iter::from_fn(|| complete_part(harness, true)).map(|batches| batches.len()).collect()
}

#[test]
fn announcement_is_executed_and_written_once_its_last_batch_arrives() {
    let mut harness = Harness::new(100);
    announce_part(&mut harness, 0, [2, 1]);
    assert_eq!((receive_batches(&mut harness, 2..4).len(), harness.ledger_jobs.len()), (0, 0));
    assert_eq!(receive_batches(&mut harness, 1..2), ["2 batches"]);
    assert_eq!(complete_part(&mut harness, true), Some([2, 1].map(build_batch).into()));
    announce_part(&mut harness, 2, [3]);
    assert_eq!(complete_part(&mut harness, true), Some([2, 1, 3].map(build_batch).into()));
}

#[test]
fn large_announcement_runs_in_short_jobs_up_to_a_missing_batch_and_up_to_the_capacity() {
    let mut harness = Harness::new(100);
    receive_batches(&mut harness, 0..15);
    announce_part(&mut harness, 0, 0..60);
    assert_eq!(harness.ledger_jobs.len(), 1);
    assert_eq!(complete_parts(&mut harness), [12, 15]);
    receive_batches(&mut harness, 16..60);
    assert_eq!(complete_parts(&mut harness), [0; 0]);
    receive_batches(&mut harness, 15..16);
    let max_count = harness.replica.mempool.get_max_announced_weight() / 2048;
    assert_eq!((complete_parts(&mut harness), max_count), (vec![27, 39, 51, 54], 54));
}

#[test]
fn no_part_follows_one_that_the_ledger_has_refused() {
    let mut harness = Harness::new(100);
    receive_batches(&mut harness, 0..15);
    announce_part(&mut harness, 0, 0..15);
    assert!(complete_part(&mut harness, false).is_some());
    assert_eq!(complete_parts(&mut harness), [0; 0]);
}

#[test]
fn proposal_waits_for_one_part_whose_time_counts_only_if_it_continues_that_part() {
    // The proposed block names no batch.
    for (batch_count, expected_us) in [(0, 1001), (15, 1)] {
        let mut harness = Harness::new(100);
        receive_batches(&mut harness, 0..15);
        announce_part(&mut harness, 0, 0..batch_count);
        harness.request_execution(1);
        assert!(complete_part(&mut harness, true).is_some());
        harness.run_ledger_jobs();
        assert_eq!(harness.take_engine_inputs(), ["executed 1"]);
        assert_eq!(harness.replica.router.ledger_time.get_last_execution_us(), expected_us);
        assert!(harness.ledger_jobs.is_empty());
    }
}

#[test]
fn no_part_follows_the_execution_of_a_rival_of_the_parent() {
    for (is_parent, expected_counts) in [(true, &[12, 15][..]), (false, &[12])] {
        let mut harness = Harness::new(100);
        receive_batches(&mut harness, 0..15);
        announce_part(&mut harness, 0, 0..15);
        let parent = build_template(&harness).parent;
        let mut block = harness.get_block(1).stored.block.clone();
        block.header.height = parent.height;
        harness.replica.lookahead.record_block(0, if is_parent { parent.hash } else { Hash::ZERO }, &block, &[]);
        assert_eq!(complete_parts(&mut harness), expected_counts);
    }
}

#[test]
fn peer_of_release_0_5_0_gets_one_whole_announcement_and_any_other_peer_each_batch_once() {
    let mut harness = Harness::new(100);
    for (index, version) in [PeerVersion(5), PeerVersion::LATEST].into_iter().enumerate() {
        let event = NetworkEvent::Connected(NetworkKey([index as u8 + 1; 32]), None, version);
        harness.submit_input(ReplicaInput::Network(event));
    }
    let template = build_template(&harness);
    harness.emit_effect(Effect::PrepareBlock { round: ROUND, template: template.clone(), start_us: 500_000 });
    for (batch_count, is_last) in [(2, false), (2, false), (3, false), (7, true)] {
        let batches = (0..batch_count).map(build_batch).collect();
        let content = Box::new(BlockContent { template: template.clone(), batches, operations: Vec::new() });
        let result = LedgerResult::Announced { content, is_last };
        harness.submit_input(ReplicaInput::Done(JobResult::Ledger { result, duration_us: 1 }));
    }
    let messages = harness.sent.iter().filter(|outbound| outbound.priority == Priority::Consensus);
    let texts = Vec::from_iter(messages.map(|outbound| {
        let recipients = Vec::from_iter(outbound.to.iter().map(|key| key.0[0]));
        match decode(&outbound.payload).unwrap() {
            Message::Announcement(whole) => format!("all {} to {recipients:?}", whole.batch_prefixes.len()),
            Message::AnnouncementPart(part) => {
                format!("{} from {} to {recipients:?}", part.content.batch_prefixes.len(), part.first_index)
            }
            message => panic!("unexpected message {message:?}"),
        }
    }));
    assert_eq!(texts, ["2 from 0 to [2]", "1 from 2 to [2]", "4 from 3 to [2]", "all 7 to [1]"]);
    // The job that builds the block executes the last part.
    assert_eq!(complete_parts(&mut harness), [2, 3]);
}
