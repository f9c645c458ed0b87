//! Runs of the simulator that every build must pass.

mod failure_cases;
#[cfg(tilbury_mutations)]
mod mutations;
mod named_scenarios;
mod regressions;
mod seeds;

use tilbury_simulator::{AckPolicy, Fault, FaultKind, Report, Scenario, Strategy, Trigger, run_scenario};
use tilbury_types::Height;

#[track_caller]
fn run_passing_scenario(scenario: &Scenario) -> Report {
    run_scenario(scenario, None).unwrap_or_else(|failure| panic!("{failure}"))
}

fn build_fault(trigger: Trigger, duration_ms: u64, nodes: impl IntoIterator<Item = usize>, kind: FaultKind) -> Fault {
    Fault { trigger, delay_ms: 0, duration_ms: Some(duration_ms), nodes: nodes.into_iter().collect(), kind }
}

/// Returns a scenario in which votes split often and attestations arrive late.
fn build_split_scenario(seed: u64) -> Scenario {
    let mut scenario = Scenario::new(seed, 4 + seed as usize % 3);
    (scenario.ack_policy, scenario.checks_liveness_bounds) = (AckPolicy::NoRound, false);
    (scenario.byzantine_validators, scenario.permanent_validators) = (vec![(0, Strategy::Collude)], vec![0]);
    (scenario.timing.vote_delay_ms, scenario.certificate_sample_interval) = (400, 32);
    let (trigger, kind) = (Trigger::Proposal(Height(1)), FaultKind::SelectiveLoss(30));
    scenario.faults.push(build_fault(trigger, 60_000, scenario.list_nodes(), kind));
    scenario
}
