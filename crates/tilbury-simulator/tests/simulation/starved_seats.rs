//! Seats whose ledgers are overloaded, so that an execution takes longer than the delay of the first backups.

use tilbury_simulator::{DiskDamage, Fault, FaultKind, NamedScenario, Report, Scenario};

use crate::{build_fault, build_height_trigger, run_passing_scenario};

fn build_scenario(seed: u64) -> Scenario {
    Scenario { handoff_count: 1, ..NamedScenario::find("starved-seats").unwrap().build_with_seats(seed, 15) }
}

/// Gives 4 of the 15 seats a permanent fault of `kind`. The run itself checks P4.
fn run_with_faulty_seats(kind: FaultKind) -> Report {
    let mut scenario = build_scenario(0);
    scenario.permanent_validators = (8..12).collect();
    scenario.faults.push(Fault { duration_ms: None, ..build_fault(build_height_trigger(2), 0, 8..12, kind) });
    run_passing_scenario(&scenario)
}

#[test]
fn overloaded_ledgers_build_few_rivals() {
    let report = run_passing_scenario(&build_scenario(0));
    assert!(report.refused_count > 0 && report.max_stall_ms <= 3000, "{report}");
    // The blocks above the last final one are built too.
    assert!(report.built_block_count <= report.block_count * 115 / 100 + 2, "{report}");
}

#[test]
fn overloaded_ledgers_keep_p4_with_crashed_seats() {
    let report = run_with_faulty_seats(FaultKind::Crash(DiskDamage::None));
    assert!(report.refused_count > 0 && report.max_stall_ms <= 3000, "{report}");
}

#[test]
fn overloaded_ledgers_keep_p4_with_withheld_proposals() {
    let report = run_with_faulty_seats(FaultKind::WithholdProposals);
    assert!(report.refused_count > 0 && report.max_stall_ms <= 8000, "{report}");
}

/// The signatures of a block take almost as long as its execution, on the same core.
fn build_scenario_with_costly_signatures(seed: u64) -> Scenario {
    let mut scenario = build_scenario(seed);
    scenario.timing.transaction_execution_ns = 120_000;
    scenario.timing.transaction_signature_us = 100;
    scenario
}

#[test]
fn overloaded_ledgers_keep_p4_beside_overloaded_verifiers() {
    let report = run_passing_scenario(&build_scenario_with_costly_signatures(0));
    assert!(report.refused_count > 0 && report.max_stall_ms <= 3000, "{report}");
}

#[cfg(tilbury_mutations)]
mod mutations {
    use tilbury_simulator::Violation;
    use tilbury_types::mutation::Mutation;

    use super::*;
    use crate::assert_detected;

    #[test]
    fn detects_stall_by_rival_proposals() {
        let is_stall = |violation: &Violation| matches!(violation, Violation::FinalityStalled { .. });
        let configure_scenario =
            |scenario: &mut Scenario| *scenario = build_scenario_with_costly_signatures(scenario.seed);
        assert_detected(Mutation::RestoreRivalProposals, configure_scenario, is_stall);
    }
}
