//! Scenarios with 45 seats, 15 standby validators and 5 gateways on the reference network.

use tilbury_types::{ChainParameters, Height, Term};

use super::{Direction, DiskDamage, Fault, FaultKind, Scenario, Strategy, Trigger};

const SEAT_COUNT: usize = 45;
const MAX_FAULTY_COUNT: usize = 14;

/// A scenario that can be selected by name.
#[derive(Clone, Copy, Debug)]
pub struct NamedScenario {
    /// The name.
    pub name: &'static str,
    configure_scenario: fn(&mut Scenario),
}

/// All named scenarios.
pub const NAMED_SCENARIOS: &[NamedScenario] = &[
    NamedScenario::new("healthy", |_| {}),
    NamedScenario::new("votes-200", |scenario| scenario.timing.vote_delay_ms = 200),
    NamedScenario::new("votes-400", |scenario| scenario.timing.vote_delay_ms = 400),
    NamedScenario::new("votes-900", |scenario| {
        scenario.timing.vote_delay_ms = 900;
        scenario.checks_liveness_bounds = false;
    }),
    NamedScenario::new("dead-consecutive", |scenario| kill_seats(scenario, 1)),
    NamedScenario::new("dead-interleaved", |scenario| kill_seats(scenario, 3)),
    NamedScenario::new("equivocating-proposer", |scenario| corrupt_seats(scenario, 1, 1, Strategy::Equivocate)),
    NamedScenario::new("colluders-consecutive", |scenario| {
        corrupt_seats(scenario, MAX_FAULTY_COUNT, 1, Strategy::Collude);
    }),
    NamedScenario::new("colluders-interleaved", |scenario| {
        corrupt_seats(scenario, MAX_FAULTY_COUNT, 3, Strategy::Collude);
    }),
    NamedScenario::new("forging-colluders", |scenario| {
        corrupt_seats(scenario, MAX_FAULTY_COUNT, 1, Strategy::ColludeAndForge);
    }),
    NamedScenario::new("partition-at-handoff", |scenario| {
        let trigger = Trigger::Proposal(scenario.parameters.get_root_height(Term(1)));
        let nodes = scenario.list_nodes().into_iter().step_by(2).collect();
        let (delay_ms, kind) = (scenario.seed * 97 % 750, FaultKind::Partition(Direction::Both));
        scenario.faults.push(Fault { trigger, delay_ms, duration_ms: Some(5000), nodes, kind });
    }),
    NamedScenario::new("power-loss-at-handoff", |scenario| {
        let trigger = Trigger::Votes { term: Term(1), count: 1 + scenario.seed as usize % SEAT_COUNT };
        let (nodes, kind) = (scenario.list_nodes(), FaultKind::Crash(DiskDamage::None));
        scenario.faults.push(Fault { trigger, delay_ms: 0, duration_ms: Some(2000), nodes, kind });
    }),
];

impl NamedScenario {
    const fn new(name: &'static str, configure_scenario: fn(&mut Scenario)) -> Self {
        Self { name, configure_scenario }
    }

    /// Returns the scenario with `name`.
    pub fn find(name: &str) -> Option<Self> {
        NAMED_SCENARIOS.iter().copied().find(|scenario| scenario.name == name)
    }

    /// Builds the scenario. `seed` selects the clock offsets, the jitter, the traffic and the adversary's choices.
    pub fn build(self, seed: u64) -> Scenario {
        let base = Scenario::new(seed, SEAT_COUNT);
        let mut scenario = Scenario {
            parameters: ChainParameters { epoch_length: 45, switch_delay: 5, ..base.parameters },
            gateway_count: 5,
            batch_interval_ms: 100,
            certificate_sample_interval: 16,
            ..base
        };
        (self.configure_scenario)(&mut scenario);
        scenario
    }
}

/// Kills 14 validators for good, just before the first of them proposes.
fn kill_seats(scenario: &mut Scenario, stride: usize) {
    let nodes = select_seats(MAX_FAULTY_COUNT, stride).collect();
    let (trigger, kind) = (Trigger::Proposal(Height(4)), FaultKind::Crash(DiskDamage::None));
    scenario.faults.push(Fault { trigger, delay_ms: scenario.seed * 97 % 750, duration_ms: None, nodes, kind });
    scenario.permanent_validators = select_seats(MAX_FAULTY_COUNT, stride).collect();
}

fn corrupt_seats(scenario: &mut Scenario, count: usize, stride: usize, strategy: Strategy) {
    scenario.byzantine_validators = select_seats(count, stride).map(|validator| (validator, strategy)).collect();
    scenario.permanent_validators = select_seats(count, stride).collect();
}

fn select_seats(count: usize, stride: usize) -> impl Iterator<Item = usize> {
    (5..SEAT_COUNT).step_by(stride).take(count)
}
