//! The checks of P1 and P2 over the traces of all nodes and the blocks that clients accepted.

use tilbury_api::FinalityMode;
use tilbury_types::Height;

use super::measurements::Measurements;
use crate::plan::FaultAction;
use crate::plan::ProcessName;
use crate::results::{NodeSummary, Promise, Violations};

/// Checks P1 and P2, and returns the violations together with those that the parts found.
pub(super) fn check_safety(measurements: &Measurements, finality: FinalityMode) -> Violations {
    let mut violations = measurements.violations.clone();
    let mut deliveries = measurements.deliveries.clone();
    let reported_height = deliveries.blocks.keys().next_back().copied().unwrap_or_default();
    let mut stored_height = Height(0);
    for (&name, summary) in &measurements.nodes {
        let started_blocks = summary.starts.iter().map(|start| start.finalized);
        let committed_blocks = summary.committed.iter().map(|(_, block)| *block);
        // A commit certificate reaches clients before the next block finalizes its block.
        let last_start_us = summary.starts.last().map_or(0, |start| start.time_us);
        let last_commit = summary
            .committed
            .last()
            .filter(|(time_us, _)| finality == FinalityMode::Commit && *time_us > last_start_us);
        stored_height = stored_height.max(last_commit.map_or(Height(0), |(_, block)| block.height));
        started_blocks
            .chain(committed_blocks)
            .chain(summary.finalized.iter().map(|it| it.block))
            .for_each(|it| deliveries.record_block(name, it));
        stored_height = stored_height.max(check_node_heights(name, summary, measurements, &mut violations));
    }
    if stored_height < reported_height {
        let message =
            format!("a client verified height {reported_height}, but the nodes end at height {stored_height}");
        violations.add_violation(Promise::P2, message);
    }
    violations.merge_from(&deliveries.violations);
    violations
}

/// Checks that the finalized height of `name` falls only through a wipe, and returns its last value.
fn check_node_heights(
    name: ProcessName,
    summary: &NodeSummary,
    measurements: &Measurements,
    violations: &mut Violations,
) -> Height {
    let wipes =
        measurements.faults.iter().filter(|event| event.action == FaultAction::Wipe && event.nodes.contains(&name));
    let wipe_times_us: Vec<u64> = wipes.map(|event| event.time_us).collect();
    let starts = summary.starts.iter().map(|start| (start.time_us, start.finalized.height, true));
    let mut records: Vec<_> =
        starts.chain(summary.finalized.iter().map(|it| (it.time_us, it.block.height, false))).collect();
    records.sort_by_key(|record| record.0);
    let (mut previous_height, mut previous_start_us) = (Height(0), 0);
    for (time_us, height, is_start) in records {
        // After a backward clock step, a start's time is only just above the previous record's, and orders no fault.
        let is_adjusted = summary.starts.iter().any(|it| it.time_us == time_us && it.previous_record_us + 1 == time_us);
        let precedes_start = |wipe_us| is_adjusted || (previous_start_us..time_us).contains(wipe_us);
        let is_wiped = is_start && wipe_times_us.iter().any(precedes_start);
        if height < previous_height && !is_wiped {
            let (promise, verb) = if is_start { (Promise::P2, "restarted at") } else { (Promise::P1, "finalized") };
            let offset_ms = measurements.get_offset_ms(time_us);
            violations.add_violation(
                promise,
                format!("{name} {verb} height {height} at {offset_ms} ms, after finalizing {previous_height}"),
            );
        }
        previous_height = height;
        previous_start_us = if is_start { time_us } else { previous_start_us };
    }
    previous_height
}

#[cfg(test)]
mod tests {
    use tilbury_types::{BlockId, Hash, Slot};

    use super::*;
    use crate::faults::FaultEvent;
    use crate::plan::build_test_plan;
    use crate::results::{FinalizedRecord, StartRecord};

    const SECOND_US: u64 = 1_000_000;

    fn build_block(height: u64, hash_byte: u8) -> BlockId {
        BlockId { height: Height(height), hash: Hash([hash_byte; 32]) }
    }

    fn build_start(second: u64, height: u64) -> StartRecord {
        let time_us = second * SECOND_US;
        StartRecord { time_us, previous_record_us: time_us, finalized: build_block(height, 0), first_vote_us: None }
    }

    /// Returns a run of four validators that finalize one block per second up to height 39.
    fn build_run() -> Measurements {
        let mut measurements = Measurements::new(&build_test_plan(&["--duration-s", "40"]), 0);
        let build_record = |second| FinalizedRecord {
            time_us: second * SECOND_US,
            receipt_count: 0,
            block: build_block(second, 0),
            slot: Slot(second),
            has_parent_attestation: true,
        };
        let (starts, finalized) = (vec![build_start(0, 0)], (1..40).map(build_record).collect());
        let summary = NodeSummary { starts, finalized, ..NodeSummary::default() };
        (0..4).for_each(|index| measurements.add_node(ProcessName::Validator(index), summary.clone()));
        measurements
    }

    fn list_safety_violations(measurements: &Measurements) -> Vec<Promise> {
        check_safety(measurements, FinalityMode::DirectChild).0.iter().map(|violation| violation.promise).collect()
    }

    #[test]
    fn finds_conflicting_and_lost_blocks() {
        let mut measurements = build_run();
        assert_eq!(list_safety_violations(&measurements), []);
        measurements.deliveries.record_block("a terminal", build_block(40, 0));
        assert_eq!(list_safety_violations(&measurements), [Promise::P2]);
        measurements.deliveries.blocks = [(Height(5), Hash([1; 32]))].into();
        assert_eq!(list_safety_violations(&measurements), [Promise::P1; 4]);
    }

    #[test]
    fn committed_block_is_final_and_its_hash_is_compared() {
        for (hash_byte, expected) in [(0, vec![]), (1, vec![Promise::P1])] {
            let mut measurements = build_run();
            measurements.deliveries.record_block("a terminal", build_block(40, 0));
            let summary = measurements.nodes.get_mut(&ProcessName::Validator(0)).unwrap();
            summary.committed.push((40 * SECOND_US, build_block(40, hash_byte)));
            let violations = check_safety(&measurements, FinalityMode::Commit).0;
            assert_eq!(Vec::from_iter(violations.iter().map(|violation| violation.promise)), expected);
            assert!(list_safety_violations(&measurements).contains(&Promise::P2));
        }
    }

    #[test]
    fn restart_below_the_finalized_height_needs_a_wipe() {
        for (action, expected) in [(FaultAction::Restart, vec![Promise::P2]), (FaultAction::Wipe, vec![])] {
            let (mut measurements, nodes) = (build_run(), vec![ProcessName::Validator(0)]);
            measurements.faults.push(FaultEvent {
                time_us: 41 * SECOND_US,
                action,
                nodes,
                delay_ms: None,
                ended_action: None,
                index: None,
            });
            measurements.nodes.get_mut(&ProcessName::Validator(0)).unwrap().starts.push(build_start(42, 38));
            assert_eq!(list_safety_violations(&measurements), expected);
        }
    }
}
