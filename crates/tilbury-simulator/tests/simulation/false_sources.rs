//! Catch-ups among peers that make false claims and refuse slowly. Every run checks the catch-up limit.

use tilbury_simulator::FaultKind::Crash;
use tilbury_simulator::{DiskDamage, FalseClaim};

use crate::{SEAT_COUNT, build_fault, build_height_trigger, run_variants};

#[test]
fn validator_and_gateway_load_a_snapshot_despite_two_false_seats_and_eight_false_gateways() {
    for claim in FalseClaim::ALL {
        let report = run_variants(2, |scenario| {
            (scenario.swap_count, scenario.handoff_count, scenario.snapshot_interval_blocks) = (0, 1, 4);
            (scenario.gateway_count, scenario.clients.empty_region_count) = (9, 8);
            scenario.stakes.truncate(SEAT_COUNT);
            let false_nodes = [2, 3].into_iter().chain(SEAT_COUNT + 1..SEAT_COUNT + 9);
            scenario.false_sources = false_nodes.map(|node| (node, claim)).collect();
            scenario.faults.push(build_fault(
                build_height_trigger(5),
                12_000,
                [1, SEAT_COUNT],
                Crash(DiskDamage::None),
            ));
        });
        assert!(report.snapshot_import_count >= 2 * report.run_count, "{claim:?}: {report}");
    }
}
