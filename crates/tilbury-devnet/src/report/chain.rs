//! Figures about blocks, handoffs and recovery.

use std::ops::Range;

use serde::Serialize;
use tilbury_promises::{GRACE_US, MAX_LAG};
use tilbury_types::{Height, Seat, Term};

use super::measurements::Measurements;
use crate::histogram::INFINITE_MS;
use crate::plan::FaultAction;
use crate::plan::ProcessName;
use crate::results::FinalizedRecord;

/// One change of term within the measurement.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct HandoffFigures {
    /// The new term.
    pub term: Term,
    /// The height of its root.
    pub root_height: Height,
    /// The start of the root's slot, from the start of the measurement.
    pub at_ms: i64,
    /// Number of vote keys in its verified set that the previous set did not have.
    pub swap_count: Option<usize>,
    /// Number of slots without a block from the root's parent to the fourth block of the term.
    pub lost_slot_count: u64,
}

/// The recovery of one restarted node. Times count from the logged fault, or else from when the data was loaded.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct RestartFigures {
    /// The node.
    pub name: ProcessName,
    /// When it was restarted, from the start of the measurement.
    pub at_ms: i64,
    /// Number of finalized blocks that it lacked.
    pub behind_block_count: u64,
    /// Time until it was caught up. It is `None` if another kill or a power loss ended the process first, and
    /// [`INFINITE_MS`] if the run ended first.
    pub catch_up_ms: Option<f64>,
    /// Time until it signed a vote, if it did.
    pub first_vote_ms: Option<f64>,
}

/// One period in which no node was connected to a quorum that was up.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct QuorumLossFigures {
    /// Its start, from the start of the measurement.
    pub at_ms: i64,
    /// Its length.
    pub duration_ms: u64,
    /// Number of blocks that became final in it. Votes that are in flight at its start can still finalize one.
    pub finalized_block_count: usize,
    /// Time from its end until a new block was final, or `None` if the measurement ended first or the quorum was lost
    /// again within 3 s and before that block.
    pub resume_ms: Option<f64>,
}

fn get_duration_ms(start_us: u64, end_us: u64) -> f64 {
    (end_us.saturating_sub(start_us) / 1000) as f64
}

/// Returns the share of the measurement's slots that have a finalized block, and the share of those blocks that do not
/// record their parent's attestation.
pub(super) fn compute_block_ratios(measurements: &Measurements) -> (f64, f64) {
    let slot_count = measurements.count_slots(&measurements.period);
    let block_count = measurements.list_measured_blocks().count();
    let late_count = measurements.list_measured_blocks().filter(|block| !block.has_parent_attestation).count();
    (block_count as f64 / slot_count.max(1) as f64, late_count as f64 / block_count.max(1) as f64)
}

pub(super) fn list_handoffs(measurements: &Measurements) -> Vec<HandoffFigures> {
    let (parameters, chain) = (&measurements.parameters, &measurements.chain);
    let count_swaps = |term: Term| {
        let [previous, current] = measurements.validator_sets.get(term.0 as usize - 1..=term.0 as usize)? else {
            return None;
        };
        let is_new = |seat: &&Seat| previous.iter().all(|previous_seat| previous_seat.vote_key != seat.vote_key);
        Some(current.iter().filter(is_new).count())
    };
    let describe_handoff = |root: &FinalizedRecord| {
        let root_height = root.block.height;
        let term = parameters.get_term(root_height.next());
        if term == parameters.get_term(root_height) || !chain.contains_key(&root_height.next()) {
            return None;
        }
        let mut blocks = chain.range(Height(root_height.0 - 1)..=Height(root_height.0 + MAX_LAG + 1));
        let (first, last) = (blocks.next()?.1, blocks.next_back()?.1);
        Some(HandoffFigures {
            term,
            root_height,
            at_ms: measurements.get_offset_ms(measurements.get_slot_start_us(root)),
            swap_count: count_swaps(term),
            lost_slot_count: (last.slot.0 - first.slot.0).saturating_sub(last.block.height.0 - first.block.height.0),
        })
    };
    measurements.list_measured_blocks().filter_map(describe_handoff).collect()
}

pub(super) fn list_restarts(measurements: &Measurements) -> Vec<RestartFigures> {
    let mut restarts = Vec::new();
    for (&name, summary) in &measurements.nodes {
        for (index, start) in summary.starts.iter().enumerate().skip(1) {
            let mut faults = measurements.faults.iter().filter(|event| event.is_kill_of(name));
            let fault =
                faults.rfind(|event| (summary.starts[index - 1].time_us..start.time_us).contains(&event.time_us));
            let restart_us =
                fault.filter(|event| event.action != FaultAction::Kill).map_or(start.time_us, |it| it.time_us);
            let lifetime = start.time_us..summary.starts.get(index + 1).map_or(u64::MAX, |next| next.time_us);
            let caught_up =
                summary.statuses.iter().find(|status| status.is_caught_up && lifetime.contains(&status.time_us));
            // A power loss is not logged, so only the next start shows that it ended the process.
            let has_ended = index + 1 < summary.starts.len()
                || measurements.faults.iter().any(|event| event.is_kill_of(name) && lifetime.contains(&event.time_us));
            let chain_tip = measurements.chain.values().rfind(|record| record.time_us <= restart_us);
            restarts.push(RestartFigures {
                name,
                at_ms: measurements.get_offset_ms(restart_us),
                behind_block_count: chain_tip
                    .map_or(0, |tip| tip.block.height.0.saturating_sub(start.finalized.height.0)),
                catch_up_ms: caught_up
                    .map(|status| get_duration_ms(restart_us, status.time_us))
                    .or((!has_ended).then_some(INFINITE_MS)),
                first_vote_ms: start.first_vote_us.map(|vote_us| get_duration_ms(restart_us, vote_us)),
            });
        }
    }
    restarts.sort_by_key(|restart| restart.at_ms);
    restarts
}

pub(super) fn list_quorum_losses(losses: &[Range<u64>], measurements: &Measurements) -> Vec<QuorumLossFigures> {
    let describe_loss = |loss: &Range<u64>| {
        let next_block = measurements.chain.values().find(|record| record.time_us >= loss.end);
        let deadline_us = next_block.map_or(u64::MAX, |record| record.time_us).min(loss.end + GRACE_US);
        let is_interrupted = losses.iter().any(|next_loss| (loss.end..deadline_us).contains(&next_loss.start));
        let resume_ms = next_block.map_or(INFINITE_MS, |record| get_duration_ms(loss.end, record.time_us));
        QuorumLossFigures {
            at_ms: measurements.get_offset_ms(loss.start),
            duration_ms: (loss.end - loss.start) / 1000,
            finalized_block_count: measurements.chain.values().filter(|record| loss.contains(&record.time_us)).count(),
            resume_ms: (loss.end < measurements.period.end && !is_interrupted).then_some(resume_ms),
        }
    };
    losses.iter().map(describe_loss).collect()
}

#[cfg(test)]
mod tests {
    use tilbury_types::{BlockId, Hash};

    use super::*;
    use crate::faults::FaultEvent;
    use crate::plan::build_test_plan;
    use crate::results::{NodeSummary, StartRecord, StatusRecord};

    const SECOND_US: u64 = 1_000_000;

    /// Returns `catch_up_ms` of each restart of a node that starts at 0 s, 10 s and 20 s. No fault is logged before the
    /// restarts, as after a power loss. The node reports once per second, and is caught up only in `caught_up_seconds`.
    fn list_catch_up_times_ms(caught_up_seconds: &[u64], kill_second: Option<u64>) -> Vec<Option<f64>> {
        let (name, height) = (ProcessName::Validator(0), Height(0));
        let starts = [0, 10, 20].map(|second: u64| StartRecord {
            time_us: second * SECOND_US,
            previous_record_us: second.saturating_sub(1) * SECOND_US,
            finalized: BlockId { height, hash: Hash::ZERO },
            first_vote_us: None,
        });
        let statuses = (0..30).map(|second| StatusRecord {
            time_us: second * SECOND_US,
            head_height: height,
            justified_height: height,
            finalized_height: height,
            is_caught_up: caught_up_seconds.contains(&second),
            is_fenced: false,
        });
        let mut measurements = Measurements::new(&build_test_plan(&["--duration-s", "40"]), 0);
        let summary = NodeSummary { starts: starts.into(), statuses: statuses.collect(), ..NodeSummary::default() };
        measurements.add_node(name, summary);
        measurements.faults.extend(kill_second.map(|second| FaultEvent {
            time_us: second * SECOND_US,
            action: FaultAction::Kill,
            nodes: vec![name],
            delay_ms: None,
            ended_action: None,
            index: None,
        }));
        list_restarts(&measurements).iter().map(|restart| restart.catch_up_ms).collect()
    }

    #[test]
    fn catch_up_time_is_none_only_if_a_power_loss_precedes_the_catch_up() {
        assert_eq!(list_catch_up_times_ms(&[23], None), [None, Some(3000.0)]);
        assert_eq!(list_catch_up_times_ms(&[12, 23], None), [Some(2000.0), Some(3000.0)]);
    }

    #[test]
    fn catch_up_time_is_infinite_if_the_last_process_never_catches_up_and_is_not_killed() {
        assert_eq!(list_catch_up_times_ms(&[12], None), [Some(2000.0), Some(INFINITE_MS)]);
        assert_eq!(list_catch_up_times_ms(&[12], Some(30)), [Some(2000.0), None]);
        assert_eq!(list_catch_up_times_ms(&[], None).last(), Some(&Some(INFINITE_MS)));
    }
}
