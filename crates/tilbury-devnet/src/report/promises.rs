//! The checks of P1, P2 and P4 over the traces of all nodes and the blocks that clients accepted.

use std::ops::Range;

use tilbury_types::Height;

use super::availability::{ChainRises, GRACE_US, MAX_FINALITY_LAG, QuorumCondition, find_quorum_intervals};
use super::measurements::Measurements;
use crate::faults::FaultAction;
use crate::plan::{Plan, ProcessName};
use crate::results::{NodeSummary, Promise, StatusRecord, Violations};

/// The finalized height must rise within `GRACE_US`, and on slower chains within this many slots.
const MAX_STALL_SLOT_COUNT: u64 = 4;
/// Beyond the delay bound of P4, the finalized height must rise within this many slots and vote delays.
const MAX_DELAYED_STALL_SLOT_COUNT: u64 = 6;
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

/// Returns the longest permitted stall without a vote delay, which is also the time to resume after an outage.
fn get_stall_timeout_us(plan: &Plan) -> u64 {
    GRACE_US.max(MAX_STALL_SLOT_COUNT * plan.cluster.options.slot_ms * 1000)
}

/// Returns whether `stall` is longer than the vote delay at its end permits.
fn exceeds_stall_limit(plan: &Plan, measurements: &Measurements, stall: &Range<u64>) -> bool {
    let options = &plan.cluster.options;
    let earlier_faults = measurements.faults.iter().rev().filter(|event| event.time_us < stall.end);
    let fault_delays_ms = earlier_faults.take_while(|it| it.action != FaultAction::Heal).filter_map(|it| it.delay_ms);
    let delay_ms = options.vote_delay_ms + fault_delays_ms.max().unwrap_or(0);
    // An ack and a vote are both delayed.
    let mut limit_us = get_stall_timeout_us(plan) + 2 * delay_ms * 1000;
    if 4 * delay_ms > 3 * options.slot_ms {
        limit_us = limit_us.max(MAX_DELAYED_STALL_SLOT_COUNT * (options.slot_ms + delay_ms) * 1000);
    }
    stall.end.saturating_sub(stall.start) > limit_us
}

/// Returns the periods between the ascending `rise_times_us`, and from the last one to `end_us`.
fn list_gaps(rise_times_us: impl Iterator<Item = u64>, end_us: u64) -> Vec<Range<u64>> {
    let times_us: Vec<_> = rise_times_us.take_while(|time_us| *time_us < end_us).chain([end_us]).collect();
    times_us.windows(2).map(|pair| pair[0]..pair[1]).collect()
}

/// Checks P4 on every node, at every change of its state.
pub(super) fn check_liveness(plan: &Plan, measurements: &Measurements, violations: &mut Violations) -> Liveness {
    let (mut liveness, rises) = (Liveness::default(), ChainRises::new(measurements));
    let condition = QuorumCondition { grace_us: GRACE_US, ..QuorumCondition::CAUGHT_UP };
    for (name, intervals) in find_quorum_intervals(&plan.cluster, measurements, condition) {
        let all_statuses = &measurements.nodes[&name].statuses;
        let (mut worst_lag, mut gaps, mut delays) = ((0, 0), Vec::new(), Vec::new());
        for interval in intervals {
            liveness.checked_us += interval.end - interval.start;
            // The status that is in force when the interval starts counts too.
            let first_index = all_statuses.partition_point(|it| it.time_us <= interval.start).saturating_sub(1);
            let end_index = all_statuses.partition_point(|status| status.time_us < interval.end);
            let statuses = &all_statuses[first_index..end_index];
            let lags = statuses.iter().map(|status| (get_lag(status), status.time_us.max(interval.start)));
            worst_lag = lags.fold(worst_lag, Ord::max);
            let node_rises = statuses.windows(2).filter(|pair| pair[1].finalized_height > pair[0].finalized_height);
            let rise_times_us = [interval.start].into_iter().chain(node_rises.map(|pair| pair[1].time_us));
            gaps.extend(list_gaps(rise_times_us, interval.end));

            // These two count from before the interval, so that finality must resume within the grace period.
            let start_us = interval.start + get_stall_timeout_us(plan) - GRACE_US;
            if start_us < interval.end {
                gaps.extend(list_gaps(rises.0[rises.find_index(start_us)..].iter().map(|it| it.0), interval.end));
            }
            let end_times_us = statuses.iter().skip(1).map(|status| status.time_us).chain([interval.end]);
            for (status, end_us) in statuses.iter().zip(end_times_us).filter(|(_, end_us)| *end_us > start_us) {
                delays.extend(rises.find_time_above(status.finalized_height).map(|rise_us| rise_us..end_us));
            }
        }
        if worst_lag.0 > MAX_FINALITY_LAG {
            let (lag, offset_ms) = (worst_lag.0, measurements.get_offset_ms(worst_lag.1));
            violations
                .add_violation(Promise::P4, format!("{name} had a lag of {lag} at {offset_ms} ms with a quorum up"));
        }
        let describe_worst = |periods: &[Range<u64>], verb: &str| {
            let violating = periods.iter().filter(|period| exceeds_stall_limit(plan, measurements, period));
            let worst = violating.max_by_key(|period| period.end - period.start)?;
            let (duration_ms, offset_ms) = ((worst.end - worst.start) / 1000, measurements.get_offset_ms(worst.start));
            Some(format!("{name} {verb} for {duration_ms} ms from {offset_ms} ms with a quorum up"))
        };
        let stall = describe_worst(&gaps, "finalized nothing");
        if let Some(message) = stall.or_else(|| describe_worst(&delays, "lacked a block that was final elsewhere")) {
            violations.add_violation(Promise::P4, message);
        }
        liveness.max_lag = liveness.max_lag.max(worst_lag.0);
        liveness.max_gap_us = gaps.iter().map(|gap| gap.end - gap.start).fold(liveness.max_gap_us, Ord::max);
    }
    liveness
}

/// Checks that no node escapes P4 by never reporting that it has caught up.
pub(super) fn check_catch_up(plan: &Plan, measurements: &Measurements, violations: &mut Violations) {
    let is_observer = |status: Option<&StatusRecord>| status.is_none_or(|status| !status.is_caught_up);
    let condition =
        QuorumCondition { is_observer, is_voter: |_| true, grace_us: CATCH_UP_TIMEOUT_US, infers_catch_up: false };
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
    fn stall_of_more_than_three_seconds_is_a_violation() {
        assert_eq!(count_liveness_violations(build_run(11..13, 0, &[])), 0);
        assert_eq!(count_liveness_violations(build_run(11..14, 0, &[])), 4);
    }

    #[test]
    fn finality_must_resume_within_three_seconds_of_reconnection() {
        let faults = [(10, FaultAction::Partition, &[0, 1][..]), (20, FaultAction::Heal, &[][..])];
        assert_eq!(count_liveness_violations(build_run(11..23, 0, &faults)), 0);
        assert_eq!(count_liveness_violations(build_run(11..24, 0, &faults)), 4);
    }

    #[test]
    fn wait_at_start_counts_from_the_start_of_the_process() {
        for (resume_second, expected_count) in [(26, 0), (27, 4)] {
            let (plan, mut measurements) =
                build_run(11..resume_second, 0, &[(11, FaultAction::RestartAll, &[0, 1, 2, 3])]);
            for summary in measurements.nodes.values_mut() {
                summary.starts.push(build_start(20, 10));
                let status = StatusRecord { time_us: 20 * SECOND_US, is_caught_up: false, ..summary.statuses[9] };
                summary.statuses.insert(10, status);
            }
            assert_eq!(count_liveness_violations((plan, measurements)), expected_count);
        }
    }

    #[test]
    fn node_that_trails_by_more_than_three_seconds_is_a_violation() {
        for (block_count, expected_count) in [(2, 0), (3, 1)] {
            let (plan, mut measurements) = build_run(0..0, 0, &[]);
            for status in &mut measurements.nodes.get_mut(&ProcessName::Validator(0)).unwrap().statuses {
                status.time_us += block_count * SECOND_US + 1000;
            }
            assert_eq!(count_liveness_violations((plan, measurements)), expected_count);
        }
    }

    #[test]
    fn vote_delay_extends_the_stall_limit_only_while_it_lasts() {
        for (heal_second, stall, expected_count) in [(30, 11..14, 0), (30, 11..15, 4), (8, 11..14, 4)] {
            let faults = [(5, FaultAction::DelayVotes, &[][..]), (heal_second, FaultAction::Heal, &[][..])];
            let (plan, mut measurements) = build_run(stall, 0, &faults);
            measurements.faults[0].delay_ms = Some(500);
            assert_eq!(count_liveness_violations((plan, measurements)), expected_count);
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
    fn power_loss_does_not_excuse_an_exceeded_catch_up_timeout() {
        for (power_loss_second, expected_count) in [(100, 0), (102, 1)] {
            let (plan, mut measurements) = build_run(0..0, 0, &[]);
            let last_start = StartRecord { previous_record_us: power_loss_second * SECOND_US, ..build_start(110, 39) };
            let starts = &mut measurements.nodes.get_mut(&ProcessName::Validator(0)).unwrap().starts;
            starts.extend([build_start(41, 39), last_start]);
            measurements.period.end = 120 * SECOND_US;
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
