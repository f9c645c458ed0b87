//! A quorum loses its disks at once. Every run checks that no block conflicts with one that any node has held.

use tilbury_simulator::DiskDamage::UnboundedWipe;
use tilbury_simulator::FaultKind::Crash;
use tilbury_simulator::{DamagedFiles, DiskDamage, Fault, Scenario};

use crate::{SEAT_COUNT, build_fault, build_height_trigger, run_variants};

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
