//! Outages of the whole network at each step of a handoff, and overload. Every run also checks P1 to P4.

use std::collections::HashMap;

use tilbury_simulator::Direction::Both;
use tilbury_simulator::FaultKind::{Crash, Delay, DelayExecution, DelayFsync, DelayMessages, Partition, Pause};
use tilbury_simulator::{DiskDamage, Fault, Report, Scenario, Trigger};
use tilbury_types::{Stake, Term};

use crate::{build_fault, build_height_trigger, record_events, run_passing_scenario, run_variants};

/// Returns the trigger `block_count` blocks below the first root.
fn build_root_trigger(scenario: &Scenario, block_count: u64) -> Trigger {
    build_height_trigger(scenario.parameters.get_root_height(Term(1)).0 - block_count)
}

fn list_even_nodes(scenario: &Scenario) -> Vec<usize> {
    scenario.list_nodes().into_iter().step_by(2).collect()
}

#[track_caller]
fn assert_resumes_within_3_s(report: &Report) {
    assert!(report.max_stall_ms <= 3000 && report.fault_count >= report.run_count, "{report}");
}

#[test]
fn resumes_after_a_power_loss_of_every_node_at_any_time_of_a_handoff() {
    assert_resumes_within_3_s(&run_variants(150, |scenario| {
        // The reference network needs 400 ms for the acks, locks and votes of a slot.
        let (slot_index, offset_ms) = (scenario.seed / 50, 8 * (scenario.seed % 50));
        let trigger = build_root_trigger(scenario, 1);
        let fault = build_fault(trigger, 1, scenario.list_nodes(), Crash(DiskDamage::None));
        scenario.faults.push(Fault { delay_ms: 750 * slot_index + offset_ms, ..fault });
        scenario.handoff_count = 1;
    }));
}

#[test]
fn resumes_after_a_partition_at_any_time_of_a_handoff() {
    assert_resumes_within_3_s(&run_variants(43, |scenario| {
        let fault = build_fault(build_root_trigger(scenario, 2), 6000, list_even_nodes(scenario), Partition(Both));
        scenario.faults.push(Fault { delay_ms: 70 * scenario.seed, ..fault });
        scenario.handoff_count = 1;
    }));
}

#[test]
fn resumes_after_a_partition_during_which_every_node_restarted() {
    assert_resumes_within_3_s(&run_variants(30, |scenario| {
        (scenario.timing.round_trips_ms, scenario.handoff_count) = (vec![vec![320]], 1);
        let (trigger, duration_ms) = (build_height_trigger(5), 5000 + 50 * (scenario.seed / 2));
        // In every second run, node 0 never returns, so that the others wait for its answer.
        let first_running_node = scenario.seed as usize % 2;
        let running_nodes = scenario.list_nodes().split_off(first_running_node);
        let crash = build_fault(trigger, 1, running_nodes, Crash(DiskDamage::None));
        scenario.faults = vec![
            build_fault(trigger, duration_ms, list_even_nodes(scenario), Partition(Both)),
            Fault { duration_ms: None, nodes: (0..first_running_node).collect(), ..crash.clone() },
            crash,
        ];
    }));
}

/// The paused seat reads the old process's last requests and the end of its session only when it resumes.
#[test]
fn resumes_within_3_s_after_a_pause_during_which_a_peer_restarted() {
    let mut scenario = Scenario { swap_count: 0, handoff_count: 1, ..Scenario::new(0, 4) };
    let crash = build_fault(build_height_trigger(5), 1, [0], Crash(DiskDamage::None));
    scenario.faults = vec![
        build_fault(crash.trigger, 7000, [1], Pause),
        Fault { duration_ms: None, nodes: vec![3], ..crash.clone() },
        Fault { delay_ms: 200, ..crash },
    ];
    let events = record_events(&scenario);
    let end_s = events.iter().find(|(_, text)| text.contains("Pause ends on")).unwrap().0;
    let (final_s, _) = events.iter().find(|(time_s, text)| *time_s > end_s && text.contains("n2 finalizes")).unwrap();
    let delay_s = final_s - end_s;
    assert!(delay_s <= 3.0, "finality resumes {delay_s} s after the pause");
}

#[test]
fn resumes_after_45_s_of_slow_disks_or_links_on_every_node() {
    let overloads = [
        vec![DelayFsync(2000)],
        vec![DelayMessages(1000)],
        vec![DelayFsync(1200), DelayMessages(1200)],
        vec![DelayFsync(500), DelayMessages(2500)],
    ];
    run_variants(overloads.len() as u64, |scenario| {
        let build_overload = |&kind| build_fault(build_height_trigger(5), 45_000, scenario.list_nodes(), kind);
        scenario.faults = overloads[scenario.seed as usize].iter().map(build_overload).collect();
        scenario.handoff_count = 5;
    });
}

/// Each seat then answers some lease requests in time, but a quorum never does at once.
#[test]
fn rounds_end_while_each_message_is_delayed_by_up_to_7_s() {
    let mut scenario = Scenario { swap_count: 0, handoff_count: 1, ..Scenario::new(0, 15) };
    scenario.faults = vec![build_fault(build_height_trigger(5), 70_000, scenario.list_nodes(), Delay(7000))];
    let events = record_events(&Scenario { checks_liveness_bounds: false, ..scenario });
    let is_round_end = |(time_s, text): &&(f64, String)| {
        (30.0..70.0).contains(time_s) && text.starts_with("n0 sends quorum of ack") && !text.contains(" to n")
    };
    assert!(events.iter().filter(is_round_end).count() >= 3);
}

/// The time of an execution, of an fsync and of a message.
const OVERLOADS_MS: [[u64; 3]; 5] = [[2000, 3, 40], [5, 2000, 40], [5, 3, 1000], [1200, 1200, 1200], [1500, 500, 2500]];

/// Overloads every node for 45 s from height 5, and returns the run's events.
fn record_overload([execution_ms, fsync_ms, delay_ms]: [u64; 3]) -> Vec<(f64, String)> {
    let mut scenario = crate::build_variant(0, |scenario| scenario.handoff_count = 8);
    (scenario.timing.round_trips_ms, scenario.timing.execution_ms) = (vec![vec![80]], 5..=5);
    let kinds = [DelayExecution(execution_ms - 5), DelayFsync(fsync_ms - 3), DelayMessages(delay_ms - 40)];
    scenario.faults =
        kinds.map(|kind| build_fault(build_height_trigger(5), 45_000, scenario.list_nodes(), kind)).into();
    record_events(&scenario)
}

/// Returns the finalized height at the end of an overload, 8 slots later, and 28 slots later.
fn run_overload(overload_ms: [u64; 3]) -> [u64; 3] {
    let events = record_overload(overload_ms);
    let end_s = events.iter().find(|(_, text)| text.contains(" ends on ")).unwrap().0;
    [0.0, 8.0, 28.0].map(|slot_count| {
        let earlier_events = events.iter().rev().skip_while(|(time_s, _)| *time_s > end_s + 0.75 * slot_count);
        let mut blocks = earlier_events.filter_map(|(_, text)| text.strip_prefix("n0 finalizes "));
        blocks.next().unwrap().split(':').next().unwrap().parse().unwrap()
    })
}

#[test]
fn overload_leaves_no_lasting_effect() {
    for overload_ms in OVERLOADS_MS {
        let heights = run_overload(overload_ms);
        assert!(heights[2] >= heights[1] + 20, "{overload_ms:?}: heights {heights:?}");
    }
}

/// Returns the longest time in s between two final blocks of one node.
fn measure_longest_stall_s(events: &[(f64, String)]) -> f64 {
    let mut last_times_s = HashMap::new();
    let finalizations = events.iter().filter_map(|(time_s, text)| Some((text.split_once(" finalizes ")?.0, *time_s)));
    let stalls_s = finalizations.filter_map(|(node, time_s)| Some(time_s - last_times_s.insert(node, time_s)?));
    stalls_s.reduce(f64::max).unwrap()
}

/// The simulator's own check exempts every slowed node, but P4 holds up to its delay bound of 300 ms. A write has two fsyncs.
#[test]
fn stall_limit_holds_while_every_node_is_slowed_within_the_delay_bound() {
    for overload_ms in [[254, 3, 40], [5, 127, 40], [5, 3, 289], [100, 50, 100]] {
        let stall_s = measure_longest_stall_s(&record_overload(overload_ms));
        assert!(stall_s <= 3.0, "{overload_ms:?}: a stall of {stall_s} s");
    }
    assert!(measure_longest_stall_s(&record_overload([1500, 500, 2500])) > 3.0);
}

#[test]
fn overload_only_slows_finality() {
    let heights = OVERLOADS_MS.map(|overload_ms| run_overload(overload_ms)[0]);
    assert!(heights.iter().all(|height| *height > 5), "nothing becomes final: heights {heights:?}");
}

#[test]
fn fills_every_slot_with_skewed_stakes_and_short_slots() {
    for weights in [&[100, 1, 1, 1][..], &[5, 4, 3, 2, 1, 1]] {
        let mut scenario = Scenario { swap_count: 0, handoff_count: 4, ..Scenario::new(0, weights.len()) };
        scenario.stakes = weights.iter().map(|weight| Stake(1000 * weight)).collect();
        (scenario.parameters.slot_duration_ms, scenario.parameters.epoch_length) = (50, 8);
        (scenario.timing.round_trips_ms, scenario.timing.jitter_ms) = (vec![vec![4]], 0);
        (scenario.timing.execution_ms, scenario.timing.sync_ms) = (5..=5, 3..=3);
        let report = run_passing_scenario(&scenario);
        assert_eq!(report.block_count, report.slot_count, "{report}");
    }
}
