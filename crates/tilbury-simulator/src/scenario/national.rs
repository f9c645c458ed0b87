//! Scenarios at the load of a national payment system: a surge, slow seats, a failing region, a stall and many gateways.
//!
//! The rates in the comments are those of 45 seats. A smaller chain has proportionally less load, on proportionally
//! slower machines and links.

use tilbury_types::{DEFAULT_BLOCK_LIMIT, Height};

use super::FaultKind::{Crash, LimitDownload, LimitUpload, Pause, SlowCpu};
use super::conditions::{REFERENCE_SEAT_COUNT, impair_seats, scale_count};
use super::{Burst, DiskDamage, Fault, FaultKind, NamedScenario, Scenario, Trigger};

/// Time from the first slot to the event of a scenario.
const WARM_UP_MS: u64 = 4500;
/// The length of an episode in which a region lacks bandwidth, and the time from one episode to the next.
const EPISODE_MS: u64 = 5000;
const EPISODE_INTERVAL_MS: u64 = 10_000;
const EPISODE_COUNT: u64 = 3;
const STALL_MS: u64 = 30_000;
/// Time from the end of a stall after which the latency must be normal.
const STALL_RECOVERY_MS: u64 = 5000;

pub(super) const NATIONAL_SCENARIOS: &[NamedScenario] = &[
    NamedScenario::new("national", |scenario| set_load(scenario, 20_000)),
    // To 250,000/s within a second, for 15 s.
    NamedScenario::new("national-surge", |scenario| {
        set_load(scenario, 20_000);
        let start_ms = compute_event_ms(scenario);
        scenario.clients.burst = Some(Burst { start_ms, ramp_ms: 1000, duration_ms: 15_000, factor: 12.5 });
        scenario.clients.measured_range_ms = Some(start_ms..start_ms + 15_000);
    }),
    NamedScenario::new("national-slow-seats", |scenario| {
        set_load(scenario, 20_000);
        let start_ms = compute_event_ms(scenario);
        scenario.clients.burst = Some(Burst { start_ms, ramp_ms: 1000, duration_ms: 15_000, factor: 5.0 });
        scenario.clients.measured_range_ms = Some(start_ms..start_ms + 15_000);
        impair_seats(scenario, (u64::from(scenario.parameters.seat_count) - 1) / 3, SlowCpu(10));
    }),
    NamedScenario::new("starved-seats", starve_seats),
    NamedScenario::new("national-region-failure", add_region_failure),
    NamedScenario::new("stall", |scenario| {
        set_load(scenario, 3000);
        // The limits after a stall are absolute, so a smaller chain gets the same backlog.
        scenario.set_rate(3000);
        let (start_ms, nodes) = (compute_event_ms(scenario), (0..scale_count(scenario, 18) as usize).collect());
        add_fault(scenario, nodes, Pause, start_ms, STALL_MS);
        let normal_ms = start_ms + STALL_MS + STALL_RECOVERY_MS;
        scenario.clients.measured_range_ms = Some(normal_ms..normal_ms + 5000);
    }),
    NamedScenario::new("many-gateways", |scenario| {
        set_load(scenario, 30_000);
        // Each transfer is a submission, so that a gateway has one for nearly every batch that it may send.
        (scenario.submission_size, scenario.submission_interval_us) = (1, 1_000_000 / 30_000);
        (scenario.handoff_count, scenario.clients.measured_range_ms) = (0, Some(0..7500));
        (scenario.gateway_count, scenario.timing.link_mbit_per_second) = (200, 1000);
        (scenario.timing.transaction_execution_ns, scenario.timing.transaction_signature_us) = (600, 5);
    }),
];

/// Returns the time from the first slot to the event of `scenario`. The seed selects its position within a slot.
fn compute_event_ms(scenario: &Scenario) -> u64 {
    WARM_UP_MS + scenario.seed * 97 % 750
}

/// Sets `transfers_per_second` from payers that behave as the SDK does, and the costs of a server with 4 cores.
fn set_load(scenario: &mut Scenario, transfers_per_second: u64) {
    scenario.set_rate(scale_count(scenario, transfers_per_second));
    (scenario.parameters.max_block_transaction_count, scenario.parameters.epoch_length) = (DEFAULT_BLOCK_LIMIT, 16);
    scenario.handoff_count = 1;
    scenario.timing.link_mbit_per_second = scale_count(scenario, 1000);
    let slowdown = REFERENCE_SEAT_COUNT / u64::from(scenario.parameters.seat_count);
    let (timing, clients) = (&mut scenario.timing, &mut scenario.clients);
    (timing.execution_ms, timing.transaction_execution_ns) = (5..=15, 600 * slowdown);
    timing.transaction_signature_us = 5 * slowdown;
    (clients.is_hedging, clients.has_failover, clients.drops_refusals) = (true, true, true);
    clients.max_repetition_delay_ms = 3000;
}

/// Gives every seat a fraction of one core, and offers more than its ledger can execute. An execution then takes longer
/// than the delay of the first backups.
fn starve_seats(scenario: &mut Scenario) {
    set_load(scenario, 20_000);
    scenario.set_rate(1500);
    let start_ms = compute_event_ms(scenario);
    scenario.clients.burst = Some(Burst { start_ms, ramp_ms: 0, duration_ms: 9000, factor: 6.0 });
    let timing = &mut scenario.timing;
    timing.core_count = 1;
    timing.execution_ms = 5..=200;
    timing.transaction_execution_ns = 60_000;
    timing.transaction_signature_us = 40;
}

/// Adds a fault that starts `start_ms` after the first slot.
fn add_fault(scenario: &mut Scenario, nodes: Vec<usize>, kind: FaultKind, start_ms: u64, duration_ms: u64) {
    let (trigger, delay_ms) = (Trigger::Proposal(Height(1)), start_ms - scenario.parameters.slot_duration_ms);
    scenario.faults.push(Fault { trigger, delay_ms, duration_ms: Some(duration_ms), nodes, kind });
}

/// Repeatedly limits the nodes of one region to 20 Mbit/s, which is below the load. They then die for 10 s.
fn add_region_failure(scenario: &mut Scenario) {
    set_load(scenario, 20_000);
    let (region_count, mbit_per_second) = (scenario.timing.round_trips_ms.len(), scale_count(scenario, 20));
    let nodes = scenario.list_nodes().into_iter().skip(scenario.seed as usize % region_count).step_by(region_count);
    let (nodes, first_ms) = (Vec::from_iter(nodes), compute_event_ms(scenario));
    for start_ms in (0..EPISODE_COUNT).map(|index| first_ms + index * EPISODE_INTERVAL_MS) {
        for kind in [LimitUpload(mbit_per_second), LimitDownload(mbit_per_second)] {
            add_fault(scenario, nodes.clone(), kind, start_ms, EPISODE_MS);
        }
    }
    let crash_ms = first_ms + EPISODE_COUNT * EPISODE_INTERVAL_MS;
    add_fault(scenario, nodes, Crash(DiskDamage::None), crash_ms, 10_000);
    scenario.clients.measured_range_ms = Some(0..crash_ms + 20_000);
    // An election could give the region a third of the seats.
    scenario.swap_count = 1;
}
