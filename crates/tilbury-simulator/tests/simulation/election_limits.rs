//! The authority changes the number of seats and the minimum stake.

use tilbury_simulator::{BASE_STAKE, Scenario};
use tilbury_types::{ElectionLimits, ScheduledLimits, Stake, Term};

use crate::run_variants;

/// Doubles the seats from term 1. From term 3, either their number or the minimum stake reverts that.
fn grow_and_shrink(scenario: &mut Scenario) {
    let build_schedule = |term, seat_count, minimum_stake| ScheduledLimits {
        term: Term(term),
        limits: ElectionLimits { seat_count, max_swap_count: seat_count / 3, minimum_stake },
    };
    let seat_count = scenario.parameters.seat_count;
    let reversals = [build_schedule(3, seat_count, Stake(1)), build_schedule(3, 2 * seat_count, BASE_STAKE)];
    scenario.limit_schedules = vec![build_schedule(1, 2 * seat_count, Stake(1)), reversals[scenario.seed as usize % 2]];
    scenario.enable_compound_transactions();
    scenario.handoff_count = 4;
}

#[test]
fn set_grows_and_shrinks_without_a_stall() {
    let report = run_variants(4, |scenario| {
        scenario.stakes.resize(14, BASE_STAKE);
        grow_and_shrink(scenario);
    });
    // In term 4, standbys that bond the new minimum can replace all who leave.
    assert!(report.resize_count >= 4 * 4 - 2, "{report}");
    assert!(report.max_stall_ms <= 3000 && report.compute_slot_fill_ratio() >= 0.97, "{report}");
}

#[test]
fn random_scenarios_with_changing_limits_keep_every_promise() {
    let report = run_variants(24, |scenario| {
        *scenario = Scenario::generate(scenario.seed);
        grow_and_shrink(scenario);
    });
    assert!(report.resize_count >= 24, "{report}");
}
