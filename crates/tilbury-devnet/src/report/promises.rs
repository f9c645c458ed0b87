//! The checks of P1, P2 and P4 over the traces of all nodes and the blocks that clients accepted.

use tilbury_types::Height;

use super::availability::{GRACE_US, MAX_FINALITY_LAG, QuorumCondition, find_quorum_intervals};
use super::measurements::Measurements;
use crate::faults::FaultAction;
use crate::plan::{Plan, ProcessName};
use crate::results::{NodeSummary, Promise, StatusRecord, Violations};

/// The finalized height must rise within `GRACE_US`, and on slower chains within this many slots and vote delays.
const MAX_STALL_SLOT_COUNT: u64 = 6;
/// Time within which a running node must catch up with a running quorum.
const CATCH_UP_TIMEOUT_US: u64 = 60_000_000;

/// Checks P1 and P2, and returns the violations together with those that the parts found.
pub(super) fn check_safety(measurements: &Measurements) -> Violations {
    let mut violations = measurements.violations.clone();
    let mut deliveries = measurements.deliveries.clone();
    let reported_height = deliveries.blocks.keys().next_back().copied().unwrap_or_default();
    let mut stored_height = Height(0);
    for (&name, summary) in &measurements.nodes {
        let started_blocks = summary.starts.iter().map(|start| start.finalized);
        started_blocks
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
        let is_wiped = is_start && wipe_times_us.iter().any(|wipe_us| (previous_start_us..time_us).contains(wipe_us));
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

/// The figures of the periods in which P4 applied.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Liveness {
    pub(super) max_lag: u64,
    /// The longest time without a new finalized block.
    pub(super) max_gap_us: u64,
    /// The sum of these periods over all nodes.
    pub(super) checked_us: u64,
}

pub(super) fn get_lag(status: &StatusRecord) -> u64 {
    status.head_height.0.saturating_sub(status.finalized_height.0)
}

/// Checks P4 on every node, at every change of its state.
pub(super) fn check_liveness(plan: &Plan, measurements: &Measurements, violations: &mut Violations) -> Liveness {
    let options = &plan.cluster.options;
    let vote_delay_ms =
        options.vote_delay_ms + measurements.faults.iter().filter_map(|it| it.delay_ms).max().unwrap_or(0);
    let gap_limit_us = GRACE_US.max(MAX_STALL_SLOT_COUNT * (options.slot_ms + vote_delay_ms) * 1000);
    let mut liveness = Liveness::default();
    let condition = QuorumCondition { grace_us: GRACE_US, ..QuorumCondition::CAUGHT_UP };
    for (name, intervals) in find_quorum_intervals(&plan.cluster, measurements, condition) {
        let statuses = &measurements.nodes[&name].statuses;
        let (mut worst_lag, mut worst_gap) = ((0, 0), (0, 0));
        for interval in intervals {
            liveness.checked_us += interval.end - interval.start;
            // The status that is in force when the interval starts counts too.
            let first_index = statuses.partition_point(|status| status.time_us <= interval.start).saturating_sub(1);
            let (mut rise_us, mut finalized_height) = (interval.start, statuses[first_index].finalized_height);
            for status in statuses[first_index..].iter().take_while(|status| status.time_us < interval.end) {
                worst_lag = worst_lag.max((get_lag(status), status.time_us.max(interval.start)));
                if status.finalized_height > finalized_height {
                    worst_gap = worst_gap.max((status.time_us.saturating_sub(rise_us), rise_us));
                    (rise_us, finalized_height) = (status.time_us, status.finalized_height);
                }
            }
            worst_gap = worst_gap.max((interval.end - rise_us, rise_us));
        }
        if worst_lag.0 > MAX_FINALITY_LAG {
            let (lag, offset_ms) = (worst_lag.0, measurements.get_offset_ms(worst_lag.1));
            violations
                .add_violation(Promise::P4, format!("{name} had a lag of {lag} at {offset_ms} ms with a quorum up"));
        }
        if worst_gap.0 > gap_limit_us {
            let (gap_ms, offset_ms) = (worst_gap.0 / 1000, measurements.get_offset_ms(worst_gap.1));
            let message = format!("{name} finalized nothing for {gap_ms} ms from {offset_ms} ms with a quorum up");
            violations.add_violation(Promise::P4, message);
        }
        liveness.max_lag = liveness.max_lag.max(worst_lag.0);
        liveness.max_gap_us = liveness.max_gap_us.max(worst_gap.0);
    }
    liveness
}

/// Checks that no node escapes P4 by never reporting that it has caught up.
pub(super) fn check_catch_up(plan: &Plan, measurements: &Measurements, violations: &mut Violations) {
    let is_observer = |status: Option<&StatusRecord>| status.is_none_or(|status| !status.is_caught_up);
    let condition = QuorumCondition { is_observer, is_voter: |_| true, grace_us: CATCH_UP_TIMEOUT_US };
    for (name, intervals) in find_quorum_intervals(&plan.cluster, measurements, condition) {
        if let Some(interval) = intervals.first() {
            let (timeout_s, offset_ms) = (CATCH_UP_TIMEOUT_US / 1_000_000, measurements.get_offset_ms(interval.start));
            let message =
                format!("{name} was not caught up at {offset_ms} ms, after {timeout_s} s with a quorum running");
            violations.add_violation(Promise::P4, message);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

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

    /// Returns a 40 s run of four validators that finalize one block per second except during `stall`. Their lag is 2,
    /// and 4 in `lag_second`.
    fn build_run(stall: Range<u64>, lag_second: u64, faults: &[(u64, FaultAction, &[u32])]) -> (Plan, Measurements) {
        let plan = build_test_plan(&["--duration-s", "40"]);
        let mut measurements = Measurements::new(&plan, 0);
        measurements.validator_sets = vec![plan.cluster.genesis.build_validator_set().unwrap().get_seats().to_vec()];
        let mut summary = NodeSummary { starts: vec![build_start(0, 0)], ..NodeSummary::default() };
        for second in (1..40).filter(|second| !stall.contains(second)) {
            let (time_us, height) = (second * SECOND_US, Height(second));
            let head_height = Height(second + if second == lag_second { 4 } else { 2 });
            let (justified_height, finalized_height, is_caught_up, is_fenced) = (height, height, true, false);
            summary.statuses.push(StatusRecord {
                time_us,
                head_height,
                justified_height,
                finalized_height,
                is_caught_up,
                is_fenced,
            });
            let (block, slot) = (build_block(second, 0), Slot(second));
            summary.finalized.push(FinalizedRecord { time_us, block, slot, has_parent_attestation: true });
        }
        (0..4).for_each(|index| measurements.add_node(ProcessName::Validator(index), summary.clone()));
        for &(second, action, indices) in faults {
            let nodes = indices.iter().copied().map(ProcessName::Validator).collect();
            measurements.faults.push(FaultEvent {
                time_us: second * SECOND_US,
                action,
                nodes,
                delay_ms: None,
                index: None,
            });
        }
        (plan, measurements)
    }

    fn count_liveness_violations((plan, measurements): (Plan, Measurements)) -> usize {
        let mut violations = Violations::default();
        check_liveness(&plan, &measurements, &mut violations);
        violations.0.len()
    }

    fn list_safety_violations(measurements: &Measurements) -> Vec<Promise> {
        check_safety(measurements).0.iter().map(|violation| violation.promise).collect()
    }

    #[test]
    fn healthy_run_has_no_violation() {
        let (plan, measurements) = build_run(0..0, 0, &[]);
        let mut violations = check_safety(&measurements);
        assert_eq!(
            check_liveness(&plan, &measurements, &mut violations),
            Liveness { max_lag: 2, max_gap_us: SECOND_US, checked_us: 4 * 36 * SECOND_US }
        );
        assert_eq!(violations.0, []);
    }

    #[test]
    fn failure_that_leaves_a_quorum_excuses_neither_lag_nor_stall() {
        let faults = [(10, FaultAction::Kill, &[0][..])];
        assert_eq!(count_liveness_violations(build_run(0..0, 11, &faults)), 3);
        assert_eq!(count_liveness_violations(build_run(11..20, 0, &faults)), 3);
    }

    #[test]
    fn loss_of_quorum_excuses_lag_until_three_seconds_after_reconnection() {
        for (action, inverse) in
            [(FaultAction::Partition, FaultAction::Heal), (FaultAction::Pause, FaultAction::Resume)]
        {
            let faults = [(10, action, &[0, 1][..]), (20, inverse, &[0, 1][..])];
            assert_eq!(count_liveness_violations(build_run(11..22, 22, &faults)), 0);
            assert_eq!(count_liveness_violations(build_run(11..22, 23, &faults)), 4);
            assert_eq!(count_liveness_violations(build_run(11..40, 0, &faults)), 4);
        }
    }

    #[test]
    fn only_the_minority_of_a_partition_is_excused() {
        assert_eq!(count_liveness_violations(build_run(0..0, 15, &[(10, FaultAction::Partition, &[0])])), 3);
    }

    #[test]
    fn fenced_stake_counts_as_down() {
        let (plan, mut measurements) = build_run(11..40, 0, &[(10, FaultAction::Kill, &[0])]);
        measurements.nodes.get_mut(&ProcessName::Validator(1)).unwrap().statuses[9].is_fenced = true;
        assert_eq!(count_liveness_violations((plan, measurements)), 0);
    }

    #[test]
    fn node_must_catch_up_within_the_timeout() {
        for (end_second, expected_count) in [(100, 0), (102, 1)] {
            let (plan, mut measurements) = build_run(0..0, 0, &[(40, FaultAction::Restart, &[0])]);
            measurements.nodes.get_mut(&ProcessName::Validator(0)).unwrap().starts.push(build_start(41, 39));
            measurements.period.end = end_second * SECOND_US;
            let mut violations = Violations::default();
            check_catch_up(&plan, &measurements, &mut violations);
            assert_eq!(violations.0.len(), expected_count);
        }
    }

    #[test]
    fn finds_conflicting_and_lost_blocks() {
        let (_, mut measurements) = build_run(0..0, 0, &[]);
        measurements.deliveries.record_block("a terminal", build_block(40, 0));
        assert_eq!(list_safety_violations(&measurements), [Promise::P2]);
        measurements.deliveries.blocks = [(Height(5), Hash([1; 32]))].into();
        assert_eq!(list_safety_violations(&measurements), [Promise::P1; 4]);
    }

    #[test]
    fn restart_below_the_finalized_height_needs_a_wipe() {
        for (action, expected) in [(FaultAction::Restart, vec![Promise::P2]), (FaultAction::Wipe, vec![])] {
            let (_, mut measurements) = build_run(0..0, 0, &[(41, action, &[0])]);
            measurements.nodes.get_mut(&ProcessName::Validator(0)).unwrap().starts.push(build_start(42, 38));
            assert_eq!(list_safety_violations(&measurements), expected);
        }
    }
}
