//! A quorum loses its disks at once. Every run checks that no block conflicts with one that any node has held.

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tilbury_simulator::DamagedFiles::{All, Log, Signer};
use tilbury_simulator::DiskDamage::{UnboundedRollback, UnboundedWipe};
use tilbury_simulator::FaultKind::{Crash, DelayMessages, DropMessages, Pause};
use tilbury_simulator::{
    DamagedFiles, Direction, DiskDamage, Fault, FaultKind, MessageKind, Scenario, Violation, run_seeds,
};

use crate::{SEAT_COUNT, build_fault, build_height_trigger, run_variants};

const BLOCKED_SYNC: FaultKind = DropMessages(MessageKind::Sync, Direction::Both);

/// Halts the chain at a height that the seed selects, by a crash of three seats. Three seconds later all other nodes
/// lose power. The first `wiped_count` validators lose `files`, and the gateway keeps its disk.
fn add_lost_disks(scenario: &mut Scenario, files: DamagedFiles, wiped_count: usize) {
    (scenario.swap_count, scenario.handoff_count) = (0, 1);
    scenario.stakes.truncate(SEAT_COUNT);
    let trigger = build_height_trigger(6 + scenario.seed);
    let add_delay = |delay_ms: u64, fault| Fault { delay_ms: delay_ms + 61 * scenario.seed, ..fault };
    scenario.faults = vec![
        add_delay(0, build_fault(trigger, 4000, 0..3, Crash(DiskDamage::None))),
        add_delay(3000, build_fault(trigger, 1000, scenario.list_nodes(), Crash(DiskDamage::None))),
        add_delay(3500, build_fault(trigger, 500, 0..wiped_count, Crash(UnboundedWipe(files)))),
    ];
}

#[test]
fn resumes_without_an_operator_after_every_validator_has_lost_its_log() {
    let report = run_variants(12, |scenario| add_lost_disks(scenario, DamagedFiles::Log, SEAT_COUNT));
    assert_eq!((report.fence_count, report.operator_recovery_count), (0, 0));
}

#[test]
fn resumes_from_the_gateway_after_every_validator_has_lost_its_disk() {
    let report = run_variants(12, |scenario| add_lost_disks(scenario, DamagedFiles::All, SEAT_COUNT));
    assert!(report.operator_recovery_count >= 12 * 5, "{report}");
}

/// Halts the chain after up to three handoffs that swap seats, and gives each validator one of `damages`. After the restart
/// of all nodes, the gateway has `gateway_fault` for up to 30 s. It can be the only node that has the last blocks.
fn add_damaged_disks(scenario: &mut Scenario, damages: &[DiskDamage], gateway_fault: Option<FaultKind>) {
    let random = &mut rand::rngs::StdRng::seed_from_u64(scenario.seed);
    let (trigger, halt_ms) = (build_height_trigger(random.random_range(6..44)), random.random_range(0..750));
    let add_delay = |delay_ms: u64, fault| Fault { delay_ms: halt_ms + delay_ms, ..fault };
    let gateway = scenario.stakes.len();
    scenario.handoff_count = 4;
    // No time limit applies while the only holder of a block is impaired.
    scenario.checks_liveness_bounds = gateway_fault.is_none();
    scenario.faults = vec![
        add_delay(0, build_fault(trigger, 4000, 0..5, Crash(DiskDamage::None))),
        add_delay(3000, build_fault(trigger, 1000, scenario.list_nodes(), Crash(DiskDamage::None))),
    ];
    let duration_ms = random.random_range(1000..30_000);
    scenario
        .faults
        .extend(gateway_fault.map(|kind| add_delay(3900, build_fault(trigger, duration_ms, [gateway], kind))));
    for node in 0..gateway {
        let damage = *damages.choose(random).unwrap();
        scenario.faults.push(add_delay(3500, build_fault(trigger, 500, [node], Crash(damage))));
    }
}

#[test]
fn resumes_after_any_mix_of_lost_and_old_files() {
    let damages = [All, Log, Signer].map(|files| [UnboundedWipe(files), UnboundedRollback(files)]);
    let report = run_variants(16, |scenario| add_damaged_disks(scenario, damages.as_flattened(), None));
    assert!(report.operator_recovery_count > 0 && report.swap_count > 0, "{report}");
}

/// A node that opens its files is connected and silent too.
#[test]
fn recovery_waits_for_a_silent_gateway() {
    run_variants(8, |scenario| add_damaged_disks(scenario, &[UnboundedWipe(All)], Some(Pause)));
}

#[test]
fn recovery_waits_for_a_slow_or_blocked_sync() {
    for fault in [DelayMessages(1200), BLOCKED_SYNC] {
        run_variants(8, |scenario| add_damaged_disks(scenario, &[UnboundedWipe(All)], Some(fault)));
    }
}

#[test]
fn quorum_with_old_logs_waits_for_the_gateway() {
    for fault in [Pause, BLOCKED_SYNC] {
        let damages = [UnboundedWipe(Log), UnboundedRollback(Log)];
        let report = run_variants(8, |scenario| add_damaged_disks(scenario, &damages, Some(fault)));
        assert_eq!(report.operator_recovery_count, 0);
    }
}

#[test]
fn restored_quorum_follows_a_gateway_whose_sync_is_slow_or_blocked() {
    for fault in [DelayMessages(1200), BLOCKED_SYNC] {
        run_variants(8, |scenario| add_damaged_disks(scenario, &[UnboundedRollback(All)], Some(fault)));
    }
}

/// To the only seat, its backup and a paused gateway are the same as a restart and a gateway that has nothing newer.
#[test]
#[should_panic(expected = "known issue: the chain forks")]
fn known_issue_recent_volume_snapshots_fork_the_chain_of_one_seat() {
    let build_scenario = |seed| {
        let mut scenario = Scenario { swap_count: 0, checks_liveness_bounds: false, ..Scenario::new(seed, 1) };
        let trigger = build_height_trigger(8);
        scenario.faults = vec![
            build_fault(trigger, 1000, [0], Crash(UnboundedRollback(All))),
            build_fault(trigger, 20_000, [1], Pause),
        ];
        scenario
    };
    let (_, failures) = run_seeds(0..8, 0, build_scenario, |_| {}).unwrap();
    let has_fork = failures.iter().any(|failure| matches!(failure.violation, Violation::ConflictingDecisions(..)));
    assert!(!has_fork, "known issue: the chain forks");
}
