//! A seat that lacks the CPU time to verify every signature follows the chain, and votes only for what it has verified.

use tilbury_simulator::{Fault, FaultKind, Scenario, run_seeds};

use crate::{build_fault, build_height_trigger, record_events, run_variants};

const SLOW_NODE: usize = 3;

/// Signatures take 62% of a seat's one core and executions 5%. At half the speed, a seat has three quarters of that time.
fn slow_down_seat(scenario: &mut Scenario) {
    scenario.set_rate(1000);
    scenario.timing.core_count = 1;
    scenario.timing.execution_ms = 5..=10;
    scenario.timing.transaction_execution_ns = 40_000;
    scenario.timing.transaction_signature_us = 620;
    scenario.handoff_count = 3;
    scenario.permanent_validators = vec![SLOW_NODE];
    let fault = build_fault(build_height_trigger(2), 0, [SLOW_NODE], FaultKind::SlowCpu(2));
    scenario.faults.push(Fault { duration_ms: None, ..fault });
}

/// Returns the number of final blocks of the slow node, and the longest time by which it has trailed node 0.
fn measure_trailing_time_s(scenario: &Scenario) -> (usize, f64) {
    let events = record_events(scenario);
    // The time at which a node first had each height as final, by height.
    let list_final_times_s = |node: usize| {
        let mut times_s = Vec::new();
        for (time_s, text) in events.iter().filter(|(_, text)| text.starts_with(&format!("n{node} is in "))) {
            let height: usize = text.split_once(" final ").unwrap().1.split_once(':').unwrap().0.parse().unwrap();
            times_s.resize(height.max(times_s.len()), *time_s);
        }
        times_s
    };
    let (fast_times_s, slow_times_s) = (list_final_times_s(0), list_final_times_s(SLOW_NODE));
    let max_delay_s =
        fast_times_s.iter().zip(&slow_times_s).map(|(fast_s, slow_s)| slow_s - fast_s).fold(0.0, f64::max);
    (slow_times_s.len(), max_delay_s)
}

#[test]
fn seat_with_three_quarters_of_the_needed_cpu_time_trails_by_less_than_3_s() {
    let (block_count, delay_s) = measure_trailing_time_s(&crate::build_variant(0, slow_down_seat));
    assert!(block_count >= 24 && delay_s < 1.5, "{block_count} blocks, {delay_s} s late");
}

/// Returns the result of [`measure_trailing_time_s`] for a seat whose host withholds `percent` of each of its 4 cores. The
/// costs are those of 250,000 transfers/s.
fn measure_trailing_with_withheld_cores(percent: u64) -> (usize, f64) {
    measure_trailing_time_s(&crate::build_variant(0, |scenario| {
        slow_down_seat(scenario);
        let timing = &mut scenario.timing;
        timing.core_count = 4;
        timing.overhead_cpu_percent = 100;
        timing.transaction_execution_ns = 320_000;
        timing.transaction_state_root_ns = 70_000;
        timing.state_root_thread_count = 4;
        timing.transaction_signature_us = 1100;
        scenario.faults[0].kind = FaultKind::WithholdCores(percent);
    }))
}

/// The ledger alone needs 80% of the slow seat's time, so any verification beside it makes the seat fall further behind.
#[test]
fn seat_whose_host_withholds_almost_half_of_each_core_trails_by_less_than_3_s() {
    let (block_count, delay_s) = measure_trailing_with_withheld_cores(45);
    assert!(block_count >= 24 && delay_s < 3.0, "{block_count} blocks, {delay_s} s late");
}

#[test]
#[should_panic(expected = "known issue: the seat trails")]
fn known_issue_seat_whose_ledger_alone_is_too_slow_trails() {
    let (_, delay_s) = measure_trailing_with_withheld_cores(62);
    assert!(delay_s < 3.0, "known issue: the seat trails by {delay_s} s");
}

#[test]
fn slow_seat_skips_signatures_and_needs_no_sync() {
    let report = run_variants(4, slow_down_seat);
    assert!(report.unverified_block_count > 0 && report.sync_count == 0, "{report}");
}

/// The slow seat has verified few of the waiting batches, so most transfers would miss a block of its own.
#[test]
fn slow_seat_yields_its_turns_and_adds_little_latency() {
    let healthy = run_variants(4, |scenario| {
        slow_down_seat(scenario);
        scenario.faults.clear();
    });
    let report = run_variants(4, slow_down_seat);
    let [healthy_ms, slow_ms] = [&healthy, &report].map(|report| report.latency_ms.compute_percentile(99));
    assert!(report.yield_count > 0 && slow_ms <= healthy_ms + 300, "{healthy_ms} ms without the fault, and {report}");
}

/// Random scenarios verify too quickly to skip anything. Here signatures take about 70% of each node's only core, so a node that
/// a fault has delayed skips some. P4's time limits assume spare CPU time, but a halt still fails the run.
#[test]
fn skipping_keeps_the_promises_under_random_faults() {
    let build_scenario = |seed| {
        let mut scenario = Scenario { checks_liveness_bounds: false, ..Scenario::generate(seed) };
        scenario.timing.core_count = 1;
        scenario.set_rate(100);
        scenario.timing.transaction_signature_us = 6000;
        scenario
    };
    let (report, failures) = run_seeds(0..40, 0, build_scenario, |_| {}).unwrap();
    assert_eq!(failures, []);
    assert!(report.unverified_block_count >= 20, "{report}");
}

#[cfg(tilbury_mutations)]
mod mutations {
    use tilbury_simulator::Violation;
    use tilbury_types::mutation::Mutation;

    use super::*;
    use crate::assert_detected;

    #[test]
    fn detects_vote_for_a_block_with_skipped_signatures() {
        let is_expected = |violation: &Violation| matches!(violation, Violation::VoteWithoutSignatures { .. });
        assert_detected(Mutation::VoteWithoutSignatures, slow_down_seat, is_expected);
    }

    /// Four of the seven seats are slow for a while, so a fast seat proposes a child before a quorum has voted.
    #[test]
    fn detects_skip_of_a_block_that_is_only_certified() {
        let is_expected = |violation: &Violation| matches!(violation, Violation::UnattestedBlockSkipped { .. });
        let configure_scenario = |scenario: &mut Scenario| {
            slow_down_seat(scenario);
            scenario.faults = vec![build_fault(build_height_trigger(2), 3000, 0..4, FaultKind::SlowCpu(3))];
        };
        assert_detected(Mutation::SkipSignaturesAfterAcks, configure_scenario, is_expected);
    }
}
