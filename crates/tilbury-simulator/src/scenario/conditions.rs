//! Scenarios under the usual load, with a lossy network, sick machines or too many transfers.
//!
//! The counts in the comments are those of 45 seats. The load, the capacities and the number of affected seats are
//! proportional to the seat count, so a smaller chain has the same condition at a fraction of the cost.

use tilbury_types::Height;

use super::FaultKind::{
    BlockUdp, ClockOffset, Crash, DelayFsync, DelayMessages, LimitDownload, LimitUpload, PacketLoss, Partition,
    SendBatchesToProposerOnly, SlowCpu,
};
use super::{Burst, ClientLink, Direction, DiskDamage, Fault, FaultKind, NamedScenario, Scenario, Trigger};

pub(super) const REFERENCE_SEAT_COUNT: u64 = 45;
const SICK_COUNT: u64 = 5;
/// Number of transfers in a submission, from which every batch goes through a relay.
const RELAYED_SUBMISSION_SIZE: usize = 200;

pub(super) const CONDITIONS: &[NamedScenario] = &[
    NamedScenario::new("clean", set_usual_load),
    NamedScenario::new("loss-1", |scenario| add_loss(scenario, 1)),
    NamedScenario::new("loss-3", |scenario| add_loss(scenario, 3)),
    NamedScenario::new("loss-1-dead", |scenario| {
        add_loss(scenario, 1);
        let dead_count = (u64::from(scenario.parameters.seat_count) - 1) / 3;
        impair_seats(scenario, dead_count, Crash(DiskDamage::None));
    }),
    NamedScenario::new("cellular-clients", |scenario| {
        set_usual_load(scenario);
        scenario.clients.link = ClientLink { round_trip_ms: 60, jitter_ms: 10, loss_percentage: 1 };
    }),
    NamedScenario::new("slow-disks", |scenario| add_sick_seats(scenario, DelayFsync(1000))),
    NamedScenario::new("slow-links", |scenario| add_sick_seats(scenario, DelayMessages(400))),
    NamedScenario::new("wrong-clocks", |scenario| add_sick_seats(scenario, ClockOffset(-1000))),
    NamedScenario::new("slow-cpus", |scenario| add_sick_seats(scenario, SlowCpu(20))),
    NamedScenario::new("capped-links", |scenario| {
        let mbit_per_second = scale_count(scenario, 5);
        add_sick_seats(scenario, LimitUpload(mbit_per_second));
        scenario.faults[0].duration_ms = Some(30_000);
        scenario.faults.push(Fault { kind: LimitDownload(mbit_per_second), ..scenario.faults[0].clone() });
    }),
    NamedScenario::new("slow-gateway-disk", |scenario| impair_gateway(scenario, DelayFsync(1000))),
    NamedScenario::new("slow-gateway-link", |scenario| impair_gateway(scenario, DelayMessages(1000))),
    NamedScenario::new("capped-relay", |scenario| {
        set_usual_load(scenario);
        scenario.submission_interval_us *= (RELAYED_SUBMISSION_SIZE / scenario.submission_size) as u64;
        scenario.submission_size = RELAYED_SUBMISSION_SIZE;
        impair_seats(scenario, 1, LimitUpload(scale_count(scenario, 5)));
    }),
    NamedScenario::new("private-batches", |scenario| impair_gateway(scenario, SendBatchesToProposerOnly)),
    NamedScenario::new("region-cut", |scenario| {
        set_usual_load(scenario);
        scenario.clients.empty_region_count = 1;
        let region_count = scenario.timing.round_trips_ms.len();
        let nodes = scenario.list_nodes().into_iter().skip(region_count - 1).step_by(region_count).collect();
        scenario
            .faults
            .push(Fault { duration_ms: Some(15_000), ..build_fault(scenario, nodes, Partition(Direction::Both)) });
    }),
    NamedScenario::new("all-at-once", |scenario| {
        add_loss(scenario, 1);
        impair_seats(scenario, 7 * u64::from(scenario.parameters.seat_count) / 45, Crash(DiskDamage::None));
        add_sick_seats(scenario, DelayFsync(1000));
        impair_gateway(scenario, DelayMessages(1000));
    }),
    NamedScenario::new("blocked-udp", |scenario| {
        add_loss(scenario, 1);
        add_sick_seats(scenario, BlockUdp);
    }),
    NamedScenario::new("burst", |scenario| {
        set_usual_load(scenario);
        scenario.clients.burst = Some(Burst { start_ms: 6000, ramp_ms: 0, duration_ms: 10_000, factor: 10.0 });
    }),
    // With 45 seats, 90,000 transfers/s from three regions, whose relays' uploads are nearly full.
    NamedScenario::new("narrow-links", |scenario| {
        set_usual_load(scenario);
        scenario.set_rate(scale_count(scenario, 90_000));
        scenario.timing.link_mbit_per_second = scale_count(scenario, 450);
        (scenario.clients.empty_region_count, scenario.parameters.epoch_length) = (2, 16);
    }),
    // Execution is so slow that the chain carries about 7,500 transfers/s, and twice that is offered.
    NamedScenario::new("overload", |scenario| {
        set_usual_load(scenario);
        scenario.set_rate(1875);
        (scenario.timing.execution_ms, scenario.timing.transaction_execution_ns) = (10..=30, 50_000);
        scenario.clients.burst = Some(Burst { start_ms: 6000, ramp_ms: 0, duration_ms: 30_000, factor: 8.0 });
    }),
];

/// Scales `count`, which suits 45 seats, to the seats of `scenario`.
pub(super) fn scale_count(scenario: &Scenario, count: u64) -> u64 {
    (count * u64::from(scenario.parameters.seat_count)).div_ceil(REFERENCE_SEAT_COUNT)
}

/// Sets 3,000 transfers/s from clients that behave as the SDK does.
fn set_usual_load(scenario: &mut Scenario) {
    scenario.set_rate(scale_count(scenario, 3000));
    let clients = &mut scenario.clients;
    (clients.is_hedging, clients.drops_refusals, clients.max_repetition_delay_ms) = (true, true, 3000);
}

/// Returns a permanent fault that starts just before the turn of seat 5.
fn build_fault(scenario: &Scenario, nodes: Vec<usize>, kind: FaultKind) -> Fault {
    Fault { trigger: Trigger::Proposal(Height(4)), delay_ms: scenario.seed * 97 % 750, duration_ms: None, nodes, kind }
}

fn add_loss(scenario: &mut Scenario, percentage: u32) {
    set_usual_load(scenario);
    scenario.faults.push(build_fault(scenario, scenario.list_nodes(), PacketLoss(percentage)));
}

/// Gives a fault to the next `count` seats from seat 5 on that have none.
pub(super) fn impair_seats(scenario: &mut Scenario, count: u64, kind: FaultKind) {
    let nodes: Vec<usize> = (5 + scenario.permanent_validators.len()..).take(count as usize).collect();
    scenario.permanent_validators.extend(&nodes);
    scenario.faults.push(build_fault(scenario, nodes, kind));
}

fn add_sick_seats(scenario: &mut Scenario, kind: FaultKind) {
    set_usual_load(scenario);
    impair_seats(scenario, scale_count(scenario, SICK_COUNT), kind);
}

fn impair_gateway(scenario: &mut Scenario, kind: FaultKind) {
    set_usual_load(scenario);
    let gateway = scenario.stakes.len() + scenario.seed as usize % scenario.gateway_count;
    scenario.faults.push(build_fault(scenario, vec![gateway], kind));
}
