//! Runs of the simulator that every build must pass.

mod failure_cases;
#[cfg(tilbury_mutations)]
mod mutations;
mod named_scenarios;
mod regressions;
mod seeds;

use tilbury_simulator::{Fault, FaultKind, Report, Scenario, Trigger, run_scenario};

#[track_caller]
fn run_passing_scenario(scenario: &Scenario) -> Report {
    run_scenario(scenario, None).unwrap_or_else(|failure| panic!("{failure}"))
}

fn build_fault(trigger: Trigger, duration_ms: u64, nodes: impl IntoIterator<Item = usize>, kind: FaultKind) -> Fault {
    Fault { trigger, delay_ms: 0, duration_ms: Some(duration_ms), nodes: nodes.into_iter().collect(), kind }
}
