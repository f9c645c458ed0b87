//! Late votes in a set of 6 seats, whose quorum needs every honest seat. A Byzantine seat splits the acks of its rounds.

use std::collections::{BTreeMap, BTreeSet};

use tilbury_simulator::{Scenario, Strategy};

use crate::{record_events, run_variants};

const SEED_COUNT: u64 = 14;

fn build_scenario(seed: u64, vote_delay_ms: u64) -> Scenario {
    let mut scenario = Scenario { certificate_sample_interval: 32, ..Scenario::new(seed, 6) };
    (scenario.timing.round_trips_ms, scenario.timing.jitter_ms) = (vec![vec![290]], 30);
    scenario.timing.vote_delay_ms = vote_delay_ms;
    (scenario.byzantine_validators, scenario.permanent_validators) = (vec![(0, Strategy::Prolong)], vec![0]);
    scenario.parameters.epoch_length = 8 + seed % 7;
    scenario
}

#[test]
fn votes_that_are_200_ms_late_stall_honest_rounds_for_at_most_3_s() {
    let report = run_variants(3 * SEED_COUNT, |scenario| *scenario = build_scenario(scenario.seed, 200));
    assert!(report.max_honest_stall_ms <= 3000, "{report}");
}

/// A round in which a seat acks two blocks decides nothing. Without any such round, the message delays alone take 3.8 s.
#[test]
fn votes_that_are_400_ms_late_split_no_round_between_honest_proposals() {
    for seed in 0..SEED_COUNT {
        let events = record_events(&build_scenario(seed, 400));
        let (mut honest_proposals, mut acked_blocks) = (BTreeSet::new(), BTreeMap::new());
        for (_, text) in &events {
            match text.split(' ').collect::<Vec<_>>()[..] {
                // A relayed proposal names its recipient, and the adversary's own messages are not logged.
                [_, "sends", "proposal", term, round, block, ..] if !text.contains(" to n") => {
                    honest_proposals.insert((term, round, block));
                }
                [node, "sends", "ack", term, round, block] if honest_proposals.contains(&(term, round, block)) => {
                    let earlier_block = acked_blocks.insert((node, term, round), block);
                    assert_eq!(earlier_block, None, "seed {seed}: {text}");
                }
                _ => {}
            }
        }
        assert!(acked_blocks.len() >= 5 * 16, "seed {seed} has only {} acks", acked_blocks.len());
    }
}

#[test]
fn votes_that_are_400_ms_late_stall_honest_rounds_of_the_first_seeds_for_at_most_3800_ms() {
    let report = run_variants(SEED_COUNT, |scenario| *scenario = build_scenario(scenario.seed, 400));
    assert!(report.max_honest_stall_ms <= 3800, "{report}");
}

/// These seeds stalled for 3,825 ms on version 2 with release 0.5.0.
#[test]
fn seeds_that_once_exceeded_3800_ms_stay_within_it() {
    let seeds = [334, 831, 929, 964];
    let report = run_variants(seeds.len() as u64, |scenario| {
        *scenario = Scenario { protocol_version: 2, ..build_scenario(seeds[scenario.seed as usize], 400) };
    });
    assert!(report.max_honest_stall_ms <= 3800, "{report}");
}

/// After a Byzantine round at a root, finality needs six sequential vote delays. About one seed in 200 then stalls for
/// 3,825 ms, and many do with the slowest executions, fsyncs and uniform round trips that random scenarios have.
#[test]
#[should_panic(expected = "known issue: honest rounds stalled")]
fn known_issue_late_votes_prolong_the_honest_rounds_of_a_small_set() {
    let report = run_variants(SEED_COUNT, |scenario| {
        *scenario = build_scenario(scenario.seed, 400);
        scenario.timing.round_trips_ms = vec![vec![300]];
        scenario.timing.execution_ms = 60..=60;
        scenario.timing.sync_ms = 8..=8;
    });
    let stall_ms = report.max_honest_stall_ms;
    assert!(stall_ms <= 3800, "known issue: honest rounds stalled for {stall_ms} ms");
}
