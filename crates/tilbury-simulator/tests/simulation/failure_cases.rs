//! Failures that comparable chains have had. Every run also checks P1 to P4, and that all nodes recover.

use tilbury_simulator::DamagedFiles::{All, Signer};
use tilbury_simulator::Direction::{Both, Inbound, Outbound};
use tilbury_simulator::DiskDamage::{Rollback, Wipe};
use tilbury_simulator::FaultKind::{ClockOffset, Crash, Partition};
use tilbury_simulator::{DiskDamage, EventLog, Fault, Scenario, Strategy, Trigger, run_scenario};
use tilbury_types::Term;

use crate::{SEAT_COUNT, build_fault, build_height_trigger, run_passing_scenario, run_variants};

#[test]
fn stops_finalizing_with_15_of_45_down_and_resumes_when_one_returns() {
    let mut scenario = Scenario { handoff_count: 1, certificate_sample_interval: 16, ..Scenario::new(0, 45) };
    let fault = build_fault(build_height_trigger(4), 10_000, [0], Crash(DiskDamage::None));
    scenario.faults = vec![Fault { duration_ms: None, nodes: (1..15).collect(), ..fault.clone() }, fault];
    let mut finalization_times_s: Vec<f64> = Vec::new();
    let write_line = &mut |line: &str| {
        finalization_times_s.extend(line.contains("finalizes").then(|| line[..8].trim().parse::<f64>().unwrap()));
    };
    run_scenario(&scenario, Some(EventLog { traced_node: None, write_line })).unwrap();
    // The validators are down from 3 s to 13 s.
    assert!(!finalization_times_s.iter().any(|time_s| (3.5..13.0).contains(time_s)));
}

#[test]
fn keeps_the_lag_bound_for_1000_empty_blocks_with_late_votes() {
    let mut scenario = Scenario { handoff_count: 5, submission_interval_us: 60_000_000, ..Scenario::new(0, 4) };
    (scenario.parameters.epoch_length, scenario.parameters.switch_delay) = (200, 22);
    (scenario.timing.vote_delay_ms, scenario.certificate_sample_interval) = (200, 100);
    let report = run_passing_scenario(&scenario);
    assert!(report.block_count > 1000 && report.block_count == report.slot_count, "{report}");
}

#[test]
fn keeps_finalizing_when_slow_execution_makes_every_vote_miss_the_next_header() {
    let report = run_variants(4, |scenario| {
        (scenario.timing.execution_ms, scenario.timing.vote_delay_ms) = (200..=250, 400);
        scenario.checks_liveness_bounds = false;
    });
    assert_eq!(report.handoff_count, 8);
}

#[test]
fn resumes_after_the_proposer_and_its_backup_reach_different_halves() {
    run_variants(40, |scenario| {
        // The proposer of slot 7 or 8 is audible to half of the network only, so the other half accepts its backup.
        let nodes = scenario.list_nodes().into_iter().filter(|node| (node + scenario.seed as usize) % 7 < 3);
        let fault = build_fault(build_height_trigger(5), 3000, nodes, Partition(Outbound));
        scenario.faults.push(Fault { delay_ms: 37 * scenario.seed, ..fault });
    });
}

#[test]
fn proves_every_handoff_after_a_stall_as_long_as_two_epochs() {
    run_variants(6, |scenario| {
        let trigger = build_height_trigger(scenario.parameters.epoch_length + scenario.seed);
        scenario.faults.push(build_fault(trigger, 24 * 750, 0..5, Partition(Both)));
    });
}

#[test]
fn loses_no_sent_vote_in_a_power_loss_at_any_step_of_signing() {
    run_variants(75, |scenario| {
        scenario.timing.sync_ms = 20..=40;
        let fault = build_fault(build_height_trigger(5), 100, 0..4, Crash(DiskDamage::None));
        scenario.faults.push(Fault { delay_ms: 10 * scenario.seed, ..fault });
    });
}

#[test]
fn signs_no_conflict_after_a_restart_300_blocks_behind() {
    let report = run_variants(2, |scenario| {
        (scenario.parameters.epoch_length, scenario.parameters.switch_delay) = (200, 22);
        (scenario.swap_count, scenario.handoff_count) = (0, 1);
        scenario.stakes.truncate(SEAT_COUNT);
        scenario.byzantine_validators = vec![(1, Strategy::Withhold)];
        let trigger = Trigger::Votes { term: Term(0), count: 30 };
        scenario.faults.push(build_fault(trigger, 400 * 750, [0], Crash(DiskDamage::None)));
    });
    assert!(report.block_count > 2 * 300 && report.sync_count >= 2, "{report}");
}

#[test]
fn resumes_when_everyone_crashes_after_signing_and_before_delivery() {
    let report = run_variants(3 * SEAT_COUNT as u64, |scenario| {
        // The last votes of term 0, or the first of term 1, are signed and stored, and no other node receives them.
        let last_count = SEAT_COUNT * (scenario.parameters.get_root_height(Term(1)).0 as usize - 1);
        let trigger = match scenario.seed as usize + 1 {
            count if count <= SEAT_COUNT => Trigger::Votes { term: Term(1), count },
            count => Trigger::Votes { term: Term(0), count: last_count + count - SEAT_COUNT },
        };
        scenario.timing.vote_delay_ms = 200;
        scenario.faults.push(build_fault(trigger, 3000, scenario.list_nodes(), Crash(DiskDamage::None)));
    });
    assert!(report.fault_count >= 2 * SEAT_COUNT as u64, "{report}");
}

#[test]
fn fences_a_wiped_or_rolled_back_validator_until_a_later_term() {
    let report = run_variants(4, |scenario| {
        let damage = [Wipe(All), Wipe(Signer), Rollback(All), Rollback(Signer)][scenario.seed as usize];
        scenario.permanent_validators = vec![0];
        scenario.faults.push(build_fault(build_height_trigger(8), 1000, [0], Crash(damage)));
    });
    assert_eq!((report.fence_count, report.operator_recovery_count), (4, 0));
}

#[test]
fn resumes_after_the_operator_recovers_a_wiped_third() {
    let mut scenario = Scenario::new(0, 6);
    scenario.faults.push(build_fault(build_height_trigger(5), 1000, [0, 1], Crash(Wipe(All))));
    assert_eq!(run_passing_scenario(&scenario).operator_recovery_count, 2);
}

#[test]
fn keeps_finalizing_while_a_proposer_hears_nobody() {
    let report = run_variants(7, |scenario| {
        scenario.faults.push(build_fault(
            build_height_trigger(3),
            12_000,
            [scenario.seed as usize],
            Partition(Inbound),
        ));
    });
    assert!(report.max_stall_ms <= 3000, "{report}");
}

#[test]
fn clocks_that_are_briefly_4_hours_ahead_have_no_lasting_effect() {
    let report = run_variants(4, |scenario| {
        let (nodes, duration_ms) = if scenario.seed % 2 == 0 { (0..SEAT_COUNT, 3000) } else { (0..1, 800) };
        scenario.permanent_validators = vec![0];
        scenario.faults.push(build_fault(build_height_trigger(8), duration_ms, nodes, ClockOffset(4 * 3_600_000)));
    });
    assert_eq!((report.block_count, report.yield_count), (report.slot_count, 0), "{report}");
}

fn build_start_with_clocks_ahead(seat_count: usize) -> Scenario {
    let faults = vec![
        build_fault(build_height_trigger(4), 1000, 0..seat_count, Crash(DiskDamage::None)),
        build_fault(build_height_trigger(4), 10_000, 0..seat_count, ClockOffset(4 * 3_600_000)),
    ];
    Scenario { swap_count: 0, faults, ..Scenario::new(0, 4) }
}

#[test]
fn quorum_that_starts_with_clocks_ahead_waits_for_their_correction() {
    run_scenario(&build_start_with_clocks_ahead(3), None).unwrap();
}

/// To the restarted seats, this is an outage of 4 hours.
#[test]
#[should_panic(expected = "known issue: a final block is in the future")]
fn known_issue_start_with_clocks_ahead_finalizes_a_future_slot() {
    let failure = run_scenario(&build_start_with_clocks_ahead(4), None).err();
    assert!(failure.iter().all(|it| it.to_string().contains("more than 60000 ms after now_ms")), "{failure:?}");
    assert!(failure.is_none(), "known issue: a final block is in the future");
}

/// Version 1 watermarks forbid every vote until the chain has passed their targets.
#[test]
fn lag_exceeds_three_blocks_only_within_the_window_of_the_upgrade_from_version_1() {
    let report = run_variants(8, |scenario| scenario.version_1_slot_count = Some(4 * scenario.seed));
    // Every run checks the lag outside of that window.
    assert!(report.max_upgrade_lag > 3 && report.max_finality_lag <= 3, "{report}");
}
