//! The random scenarios that run protocol version 4.

use tilbury_simulator::Scenario;

use crate::run_variants;

fn generate_scenario(seed: u64) -> Scenario {
    Scenario::generate_for_version(seed, 4)
}

#[test]
fn switch_from_version_3_keeps_every_promise() {
    let scenarios = (0..).map(generate_scenario).filter(|scenario| scenario.protocol_version == 3);
    let scenarios = Vec::from_iter(scenarios.take(24));
    let report = run_variants(scenarios.len() as u64, |scenario| *scenario = scenarios[scenario.seed as usize].clone());
    assert!(report.switched_block_count > 100 && report.block_count - report.switched_block_count > 100, "{report}");
    assert!(report.used_key_count > 0, "{report}");
}

/// In these seeds, all nodes restart just before the block whose signal completes the quorum.
#[test]
fn restart_of_all_nodes_does_not_make_upgraded_seats_look_outdated() {
    let seeds = [381, 599, 761, 1039, 1291];
    run_variants(seeds.len() as u64, |scenario| *scenario = generate_scenario(seeds[scenario.seed as usize]));
}
