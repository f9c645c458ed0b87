//! Catch-ups that need a snapshot, which few generated scenarios contain. Every run checks the catch-up limit.

use tilbury_simulator::FaultKind::Crash;
use tilbury_simulator::{DiskDamage, FalseClaim, Scenario, run_seeds};

use crate::{SEAT_COUNT, build_fault, build_height_trigger, build_variant};

const SEEDS: std::ops::Range<u64> = 0..12;

/// A validator and a gateway miss 12 to 20 s, with the timing and the terms of a generated scenario and up to two false seats.
fn build_scenario(seed: u64) -> Scenario {
    let generated = Scenario::generate(seed);
    build_variant(seed, |scenario| {
        (scenario.swap_count, scenario.handoff_count, scenario.snapshot_interval_blocks) = (0, 1, 4);
        scenario.stakes.truncate(SEAT_COUNT);
        scenario.timing = generated.timing.clone();
        scenario.parameters.switch_delay = generated.parameters.switch_delay;
        scenario.parameters.epoch_length = generated.parameters.epoch_length;
        let select_claim = |(node, number): (usize, u64)| {
            Some((node, *FalseClaim::ALL.get(number as usize % (FalseClaim::ALL.len() + 1))?))
        };
        scenario.false_sources = [(2, seed), (3, seed / 5)].into_iter().filter_map(select_claim).collect();
        let downtime_ms = 12_000 + seed * 617 % 8000;
        scenario.faults.push(build_fault(
            build_height_trigger(5),
            downtime_ms,
            [1, SEAT_COUNT],
            Crash(DiskDamage::None),
        ));
    })
}

#[test]
fn nodes_load_a_snapshot_under_any_timing() {
    let (report, failures) = run_seeds(SEEDS, 0, build_scenario, |_| {}).unwrap();
    assert_eq!(failures, []);
    assert!(report.snapshot_import_count >= 2 * report.run_count, "{report}");
}
