//! Scenarios with 45 seats, 15 standby validators and 5 gateways on the reference network.

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use tilbury_types::{ChainParameters, Height, Term};

use super::conditions::CONDITIONS;
use super::national::NATIONAL_SCENARIOS;
use super::{Direction, DiskDamage, Fault, FaultKind, Scenario, Strategy, Trigger};
use crate::Random;

const SEAT_COUNT: usize = 45;
const MAX_FAULTY_COUNT: usize = 14;
const POWER_LOSS: FaultKind = FaultKind::Crash(DiskDamage::None);

/// A scenario that can be selected by name.
#[derive(Clone, Copy, Debug)]
pub struct NamedScenario {
    /// The name.
    pub name: &'static str,
    configure_scenario: fn(&mut Scenario),
}

/// The scenarios that test consensus, under a light load.
const CONSENSUS_SCENARIOS: &[NamedScenario] = &[
    NamedScenario::new("healthy", |_| {}),
    NamedScenario::new("votes-200", |scenario| scenario.timing.vote_delay_ms = 200),
    NamedScenario::new("votes-400", |scenario| scenario.timing.vote_delay_ms = 400),
    NamedScenario::new("votes-900", |scenario| {
        scenario.timing.vote_delay_ms = 900;
        scenario.checks_liveness_bounds = false;
    }),
    NamedScenario::new("dead-consecutive", |scenario| impair_seats(scenario, MAX_FAULTY_COUNT, 1, POWER_LOSS)),
    NamedScenario::new("dead-interleaved", |scenario| impair_seats(scenario, MAX_FAULTY_COUNT, 3, POWER_LOSS)),
    NamedScenario::new("withheld-proposals", |scenario| {
        impair_seats(scenario, MAX_FAULTY_COUNT, 1, FaultKind::WithholdProposals);
    }),
    NamedScenario::new("late-proposals", |scenario| {
        impair_seats(scenario, MAX_FAULTY_COUNT, 1, FaultKind::DelayProposals(600));
    }),
    NamedScenario::new("equivocating-proposer", |scenario| corrupt_seats(scenario, 1, 1, Strategy::Equivocate)),
    NamedScenario::new("colluders-consecutive", |scenario| {
        corrupt_seats(scenario, MAX_FAULTY_COUNT, 1, Strategy::Prolong);
    }),
    NamedScenario::new("colluders-interleaved", |scenario| {
        corrupt_seats(scenario, MAX_FAULTY_COUNT, 3, Strategy::Prolong);
    }),
    NamedScenario::new("false-announcements", |scenario| {
        corrupt_seats(scenario, MAX_FAULTY_COUNT, 3, Strategy::AnnounceFalsely);
    }),
    NamedScenario::new("forging-colluders", |scenario| corrupt_seats(scenario, MAX_FAULTY_COUNT, 1, Strategy::Forge)),
    NamedScenario::new("forging-neighbours", |scenario| {
        corrupt_neighbours(scenario, MAX_FAULTY_COUNT, Strategy::Forge)
    }),
    NamedScenario::new("prolonging-neighbours", |scenario| {
        corrupt_neighbours(scenario, MAX_FAULTY_COUNT, Strategy::Prolong)
    }),
    NamedScenario::new("splitting-neighbours", |scenario| {
        corrupt_neighbours(scenario, MAX_FAULTY_COUNT, Strategy::SplitVotes)
    }),
    NamedScenario::new("outages", add_outages),
    NamedScenario::new("partition-at-handoff", |scenario| {
        let trigger = Trigger::Proposal(scenario.parameters.get_root_height(Term(1)));
        let nodes = scenario.list_nodes().into_iter().step_by(2).collect();
        let (delay_ms, kind) = (scenario.seed * 97 % 750, FaultKind::Partition(Direction::Both));
        scenario.faults.push(Fault { trigger, delay_ms, duration_ms: Some(5000), nodes, kind });
    }),
    NamedScenario::new("power-loss-at-handoff", |scenario| {
        let trigger = Trigger::Votes { term: Term(1), count: 1 + scenario.seed as usize % SEAT_COUNT };
        let (nodes, kind) = (scenario.list_nodes(), POWER_LOSS);
        scenario.faults.push(Fault { trigger, delay_ms: 0, duration_ms: Some(2000), nodes, kind });
    }),
];

impl NamedScenario {
    pub(super) const fn new(name: &'static str, configure_scenario: fn(&mut Scenario)) -> Self {
        Self { name, configure_scenario }
    }

    /// Iterates over all named scenarios.
    pub fn iterate_all() -> impl Iterator<Item = Self> {
        CONSENSUS_SCENARIOS.iter().chain(CONDITIONS).chain(NATIONAL_SCENARIOS).copied()
    }

    /// Returns the scenario with `name`.
    pub fn find(name: &str) -> Option<Self> {
        Self::iterate_all().find(|scenario| scenario.name == name)
    }

    /// Builds the scenario. `seed` selects the clock offsets, the jitter, the traffic and the adversary's choices.
    pub fn build(self, seed: u64) -> Scenario {
        self.build_with_seats(seed, SEAT_COUNT)
    }

    /// Builds the scenario with `seat_count` seats, a multiple of 15. Only the scenarios under load adapt to it.
    pub fn build_with_seats(self, seed: u64, seat_count: usize) -> Scenario {
        let base = Scenario::new(seed, seat_count);
        let mut scenario = Scenario {
            parameters: ChainParameters { epoch_length: 45, switch_delay: 5, ..base.parameters },
            gateway_count: 5,
            submission_interval_us: 100_000,
            certificate_sample_interval: 16,
            ..base
        };
        (self.configure_scenario)(&mut scenario);
        scenario
    }
}

/// Adds three random crashes, pauses or partitions, and a vote delay. The first stall limit of P4 applies to them.
fn add_outages(scenario: &mut Scenario) {
    let random = &mut Random::seed_from_u64(!scenario.seed);
    (scenario.parameters.epoch_length, scenario.handoff_count) = (17, 1);
    scenario.timing.vote_delay_ms = 200 * (scenario.seed % 3);
    for _ in 0..3 {
        let mut nodes = scenario.list_nodes();
        nodes.shuffle(random);
        nodes.truncate(random.random_range(1..=nodes.len() / 2));
        let kind = [POWER_LOSS, FaultKind::Pause, FaultKind::Partition(Direction::Both)][random.random_range(0..3)];
        let trigger = Trigger::Proposal(Height(random.random_range(2..=24)));
        let (delay_ms, duration_ms) = (random.random_range(0..750), Some(random.random_range(500..6000)));
        scenario.faults.push(Fault { trigger, delay_ms, duration_ms, nodes, kind });
    }
}

/// Makes `count` consecutive seats Byzantine. The seed selects the first, and short terms make handoffs frequent.
fn corrupt_neighbours(scenario: &mut Scenario, count: usize, strategy: Strategy) {
    let seats = (0..count).map(|index| (scenario.seed as usize + index) % SEAT_COUNT).collect();
    set_byzantine(scenario, seats, strategy);
    (scenario.parameters.epoch_length, scenario.handoff_count) = (17, 3);
}

fn corrupt_seats(scenario: &mut Scenario, count: usize, stride: usize, strategy: Strategy) {
    set_byzantine(scenario, select_seats(count, stride), strategy);
}

fn set_byzantine(scenario: &mut Scenario, seats: Vec<usize>, strategy: Strategy) {
    scenario.byzantine_validators = seats.iter().map(|validator| (*validator, strategy)).collect();
    scenario.permanent_validators = seats;
}

fn select_seats(count: usize, stride: usize) -> Vec<usize> {
    (5..SEAT_COUNT).step_by(stride).take(count).collect()
}

/// Gives `count` seats a permanent fault, just before the first of them proposes.
fn impair_seats(scenario: &mut Scenario, count: usize, stride: usize, kind: FaultKind) {
    let nodes: Vec<usize> = select_seats(count, stride);
    scenario.permanent_validators = nodes.clone();
    let trigger = Trigger::Proposal(Height(4));
    scenario.faults.push(Fault { trigger, delay_ms: scenario.seed * 97 % 750, duration_ms: None, nodes, kind });
}
