//! The digest of a node's trace, and the check for conflicting signatures in it.

use std::collections::{BTreeMap, BTreeSet};

use tilbury_node::{TraceEvent, TraceRecord};
use tilbury_types::{Statement, decode};

use crate::plan::ProcessName;
use crate::results::{ExecutionRecord, FinalizedRecord, NodeSummary, Promise, StartRecord, StatusRecord};

/// Statements can conflict only within one of these groups.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum ConflictGroup {
    Term(u64),
    Slot(u64),
    Round(u64, u64),
}

fn get_conflict_group(statement: &Statement) -> Option<ConflictGroup> {
    match statement {
        Statement::Vote(vote) => Some(ConflictGroup::Term(vote.term.0)),
        Statement::Commit(commit) => Some(ConflictGroup::Term(commit.term.0)),
        Statement::Checkpoint(checkpoint) => Some(ConflictGroup::Term(checkpoint.term.0)),
        Statement::Proposal { slot, .. } => Some(ConflictGroup::Slot(slot.0)),
        Statement::RoundProposal(proposal) => Some(ConflictGroup::Round(proposal.term.0, proposal.round.0)),
        _ => None,
    }
}

/// Summarizes the `records` of the node `name`, which span all its restarts and wipes.
///
/// The times of the result rise strictly, so they keep the order of the records after a backward step of the clock.
pub(super) fn summarize_trace(name: ProcessName, records: Vec<TraceRecord>) -> NodeSummary {
    let mut summary = NodeSummary::default();
    let mut signed: BTreeMap<ConflictGroup, BTreeSet<Statement>> = BTreeMap::new();
    let mut previous_record_us = 0;
    for TraceRecord { time_us, event } in records {
        let time_us = time_us.max(previous_record_us + 1);
        match event {
            TraceEvent::Started { finalized } => {
                summary.starts.push(StartRecord { time_us, previous_record_us, finalized, first_vote_us: None });
            }
            TraceEvent::Signed { statement, .. } => {
                let Ok(statement) = decode::<Statement>(&statement) else { continue };
                if let (Statement::Vote(_), Some(start)) = (statement, summary.starts.last_mut()) {
                    start.first_vote_us.get_or_insert(time_us);
                }
                if let Statement::RoundAck(ack) = statement {
                    summary.acked.push((time_us, ack.block));
                }
                let Some(group) = get_conflict_group(&statement) else { continue };
                let group = signed.entry(group).or_default();
                if let Some(earlier) = group.iter().find(|earlier| earlier.conflicts_in_version_2(&statement)) {
                    let message = format!("{name} signed {earlier:?} and then {statement:?}");
                    summary.violations.add_violation(Promise::ConflictingVotes, message);
                }
                summary.signed_count += u64::from(group.insert(statement));
            }
            TraceEvent::Status { head_height, justified, finalized_height, is_caught_up, is_fenced, .. } => {
                let justified_height = justified.height;
                let status =
                    StatusRecord { time_us, head_height, justified_height, finalized_height, is_caught_up, is_fenced };
                summary.statuses.push(status);
            }
            TraceEvent::Built { block } => summary.built.push((time_us, block)),
            TraceEvent::Executed { block, duration_us } => {
                summary.executed.push(ExecutionRecord { time_us, block, duration_us })
            }
            TraceEvent::Committed { block } => summary.committed.push((time_us, block)),
            TraceEvent::Finalized { block, slot, has_parent_attestation, receipt_count, .. } => {
                let receipt_count = receipt_count as u64;
                summary.finalized.push(FinalizedRecord { time_us, block, slot, has_parent_attestation, receipt_count });
            }
        }
        previous_record_us = time_us;
    }
    summary
}

#[cfg(test)]
mod tests {
    use tilbury_types::{BlockId, BlsPublicKey, BlsSignature, Hash, Height, Round, RoundBlock, Term, Vote, encode};

    use super::*;

    fn count_conflicts(votes: &[(u64, u64, u64, u8)]) -> usize {
        let build_record = |&(term, source_height, target_height, hash_byte): &(u64, u64, u64, u8)| {
            let build_id = |height| BlockId { height: Height(height), hash: Hash([hash_byte; 32]) };
            let vote = Vote { term: Term(term), source: build_id(source_height), target: build_id(target_height) };
            let statement = encode(&Statement::Vote(vote));
            let event = TraceEvent::Signed { vote_key: BlsPublicKey::ZERO, statement, signature: BlsSignature::ZERO };
            TraceRecord { time_us: 1, event }
        };
        summarize_trace(ProcessName::Validator(0), votes.iter().map(build_record).collect()).violations.0.len()
    }

    #[test]
    fn finds_two_proposals_of_one_round() {
        let build_record = |(round, hash_byte)| {
            let block = BlockId { height: Height(1), hash: Hash([hash_byte; 32]) };
            let statement = encode(&Statement::RoundProposal(RoundBlock { term: Term(0), round: Round(round), block }));
            let event = TraceEvent::Signed { vote_key: BlsPublicKey::ZERO, statement, signature: BlsSignature::ZERO };
            TraceRecord { time_us: 1, event }
        };
        let records = [(1, 1), (2, 2), (2, 2), (1, 3)].map(build_record).into();
        assert_eq!(summarize_trace(ProcessName::Validator(0), records).violations.0.len(), 1);
    }

    #[test]
    fn times_keep_the_order_of_the_trace_after_a_backward_clock_step() {
        let build_record = |(height, time_us)| {
            let block = BlockId { height: Height(height), hash: Hash::ZERO };
            TraceRecord { time_us, event: TraceEvent::Committed { block } }
        };
        let records = (1..).zip([100, 200, 50, 150, 250]).map(build_record).collect();
        let summary = summarize_trace(ProcessName::Validator(0), records);
        assert!(summary.committed.iter().map(|(time_us, _)| *time_us).eq([100, 200, 201, 202, 250]));
    }

    #[test]
    fn finds_double_votes_and_surround_votes_within_a_term() {
        assert_eq!(count_conflicts(&[(0, 1, 2, 0), (0, 1, 2, 0), (0, 2, 3, 0), (1, 2, 3, 1)]), 0);
        assert_eq!(count_conflicts(&[(0, 1, 2, 0), (0, 1, 2, 1)]), 1);
        assert_eq!(count_conflicts(&[(0, 2, 3, 0), (0, 1, 4, 0)]), 1);
    }
}
