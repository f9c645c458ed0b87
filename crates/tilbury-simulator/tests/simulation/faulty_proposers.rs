//! Proposers that are slow or faulty while the ledgers are busy for much of each slot.

use tilbury_simulator::{DiskDamage, Fault, FaultKind, NamedScenario, Scenario, Strategy};

use crate::{assert_p99_within, build_fault, build_height_trigger, run_passing_scenario, run_variants};

/// Returns a chain of `seat_count` seats whose CPUs are as busy as at `transfers_per_second` of the national mix. One
/// simulated transfer has the costs of `scale` real ones.
fn build_scenario(seed: u64, seat_count: usize, transfers_per_second: u64, scale: u64) -> Scenario {
    let mut scenario = NamedScenario::find("national").unwrap().build_with_seats(seed, seat_count);
    scenario.set_rate(transfers_per_second / scale);
    scenario.submission_size *= 4;
    scenario.submission_interval_us *= 4;
    scenario.gateway_count = 2;
    scenario.swap_count = 1;
    scenario.stakes.truncate(seat_count + 1);
    scenario.clients.measured_range_ms = Some(3000..33_000);
    scenario.timing.link_mbit_per_second = 1000;
    scenario.timing.transaction_execution_ns = 1500 * scale;
    scenario.timing.transaction_state_root_ns = 500 * scale;
    scenario.timing.transaction_signature_us = 4 * scale;
    scenario
}

/// The seat needs 1.5 cores on average, and more in bursts. It is often healthy when its turn comes, and slow during it.
#[test]
fn seat_whose_host_withholds_cores_in_bursts_does_not_delay_a_surge() {
    let report = run_variants(4, |scenario| {
        let seed = scenario.seed;
        let node = (7 + seed as usize) % 10;
        *scenario = build_scenario(seed, 10, 250_000, 40);
        scenario.permanent_validators = vec![node];
        for index in 0..14 {
            let fault = build_fault(build_height_trigger(2), 1400, [node], FaultKind::LimitCpu(150));
            scenario.faults.push(Fault { delay_ms: index * 2500 + (seed * 7919 + index * 104_729) % 1000, ..fault });
        }
    });
    assert_eq!(report.refused_count, 0, "{report}");
    assert_p99_within(&report, 1950);
}

#[test]
fn four_faulty_proposers_of_fifteen_keep_the_p99_within_2500_ms() {
    let nodes = vec![1, 7, 10, 13];
    for kind in [Some(FaultKind::Crash(DiskDamage::None)), Some(FaultKind::WithholdProposals), None] {
        let mut scenario = Scenario { permanent_validators: nodes.clone(), ..build_scenario(0, 15, 100_000, 100) };
        if let Some(kind) = kind {
            let fault = build_fault(build_height_trigger(2), 0, nodes.clone(), kind);
            scenario.faults.push(Fault { duration_ms: None, ..fault });
        } else {
            scenario.byzantine_validators = nodes.iter().map(|node| (*node, Strategy::AnnounceFalsely)).collect();
        }
        let report = run_passing_scenario(&scenario);
        assert_eq!(report.refused_count, 0, "{report}");
        assert_p99_within(&report, 2500);
    }
}

/// Returns the p99 of a surge in which the host of seat 6 withholds most of its time from shortly before the block at
/// height 5. That block is a backup's if `is_seat_5_crashed` is set.
fn measure_p99_with_starved_proposer(is_seat_5_crashed: bool) -> u64 {
    let mut scenario = Scenario { handoff_count: 0, ..build_scenario(0, 10, 250_000, 40) };
    scenario.clients.measured_range_ms = Some(1500..7500);
    let fault = build_fault(build_height_trigger(4), 2000, [6], FaultKind::WithholdCores(65));
    scenario.faults.push(Fault { delay_ms: 300, ..fault });
    if is_seat_5_crashed {
        scenario.faults.push(build_fault(build_height_trigger(1), 6000, [5], FaultKind::Crash(DiskDamage::None)));
    }
    run_passing_scenario(&scenario).latency_ms.compute_percentile(99)
}

#[test]
fn starved_seat_yields_its_turn_after_the_block_of_a_first_seat_or_of_its_backup() {
    let p99s_ms = [false, true].map(measure_p99_with_starved_proposer);
    assert!(p99s_ms.iter().all(|p99_ms| *p99_ms <= 2200), "{p99s_ms:?}");
}
