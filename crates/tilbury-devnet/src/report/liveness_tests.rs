//! The cases of `test-vectors/p4.json`, which the history checker judges too.

use std::collections::BTreeMap;

use serde::Deserialize;
use tilbury_types::{BlockId, Hash, Height, Seat, Stake};

use super::liveness::{check_liveness, describe_exemption, describe_violations};
use super::measurements::Measurements;
use crate::faults::FaultEvent;
use crate::plan::{Plan, ProcessName, build_test_plan};
use crate::results::{NodeSummary, StartRecord, StatusRecord, Violations};
use crate::usage::UsageSample;

const GENESIS_TIME_MS: u64 = 1_800_000_000_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Case {
    name: String,
    duration_ms: u64,
    sets: Vec<Vec<usize>>,
    steps: Vec<Step>,
    violations: BTreeMap<String, Vec<usize>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Step {
    at_ms: u64,
    action: String,
    nodes: Vec<u32>,
    until_ms: Option<u64>,
    height: Option<u64>,
    lag: Option<u64>,
    delay_ms: Option<u64>,
    ended_action: Option<crate::FaultAction>,
    is_caught_up: Option<bool>,
    is_fenced: Option<bool>,
}

fn apply_step(step: &Step, measurements: &mut Measurements) {
    let to_time_us = |offset_ms| (GENESIS_TIME_MS + offset_ms) * 1000;
    let nodes: Vec<_> = step.nodes.iter().copied().map(ProcessName::Validator).collect();
    if !["start", "report"].contains(&step.action.as_str()) {
        let action = serde_json::from_value(step.action.clone().into()).unwrap();
        let fault = FaultEvent {
            delay_ms: step.delay_ms,
            ended_action: step.ended_action,
            ..FaultEvent::new(to_time_us(step.at_ms), action, nodes)
        };
        return measurements.faults.push(fault);
    }
    for name in nodes {
        let summary: &mut NodeSummary = measurements.nodes.entry(name).or_default();
        let times_ms = (step.at_ms..=step.until_ms.unwrap_or(step.at_ms)).step_by(1000);
        for (time_us, height) in times_ms.map(to_time_us).zip((step.height.unwrap()..).map(Height)) {
            if step.action == "start" {
                let previous_record_us = summary.statuses.last().map_or(0, |status| status.time_us);
                let finalized = BlockId { height, hash: Hash::ZERO };
                summary.starts.push(StartRecord { time_us, previous_record_us, finalized, first_vote_us: None });
            }
            summary.statuses.push(StatusRecord {
                time_us,
                head_height: Height(height.0 + step.lag.unwrap_or(2)),
                justified_height: height,
                finalized_height: height,
                is_caught_up: step.is_caught_up.unwrap_or(true),
                is_fenced: step.is_fenced.unwrap_or(false),
            });
        }
    }
}

fn build_run(case: &Case) -> (Plan, Measurements) {
    let plan = build_test_plan(&["--standby", "4", "--epoch-length", "100", "--switch-delay", "10"]);
    let mut measurements = Measurements::new(&plan, GENESIS_TIME_MS * 1000);
    measurements.parameters.genesis_time_ms = GENESIS_TIME_MS;
    measurements.period.end = (GENESIS_TIME_MS + case.duration_ms) * 1000;
    let validators = &plan.cluster.genesis.validators;
    let to_seat = |index: &usize| Seat { vote_key: validators[*index].registration.key.vote_key, stake: Stake(1) };
    measurements.validator_sets = case.sets.iter().map(|set| set.iter().map(to_seat).collect()).collect();
    case.steps.iter().for_each(|step| apply_step(step, &mut measurements));
    (plan, measurements)
}

#[test]
fn judges_the_shared_cases() {
    let cases: Vec<Case> = serde_json::from_str(include_str!("../../../../test-vectors/p4.json")).unwrap();
    for case in &cases {
        let (plan, measurements) = build_run(case);
        let (verdict, mut violations) = (check_liveness(&plan.cluster, &measurements), Violations::default());
        let mut nodes_by_rule: BTreeMap<String, Vec<usize>> = BTreeMap::new();
        for (index, rule) in verdict.violations.keys() {
            nodes_by_rule.entry(format!("{rule:?}")).or_default().push(*index);
        }
        assert_eq!(nodes_by_rule, case.violations, "{}", case.name);
        describe_violations(&plan.cluster, &measurements, &verdict, &mut violations);
        assert_eq!(violations.0.is_empty(), case.violations.is_empty(), "{}", case.name);
    }
    let (plan, measurements) = build_run(&cases[0]);
    let verdict = check_liveness(&plan.cluster, &measurements);
    assert_eq!((verdict.max_lag, verdict.max_stall_us, verdict.checked_us), (2, 1_000_000, 4 * 37_000_000));
}

#[test]
fn stall_is_unjudged_only_if_every_quorum_has_a_gray_failure() {
    for (limited_nodes, is_judged) in [(&[0, 1, 2, 3][..], false), (&[0], true)] {
        let case = serde_json::json!({
            "name": "stall", "duration_ms": 40_000, "sets": [[0, 1, 2, 3]], "violations": {},
            "steps": [
                {"at_ms": 0, "action": "start", "nodes": [0, 1, 2, 3], "height": 0},
                {"at_ms": 1000, "until_ms": 10_000, "action": "report", "nodes": [0, 1, 2, 3], "height": 1},
                {"at_ms": 5500, "action": "limit_upload", "nodes": limited_nodes},
                {"at_ms": 31_000, "until_ms": 40_000, "action": "report", "nodes": [0, 1, 2, 3], "height": 11},
            ],
        });
        let (plan, measurements) = build_run(&serde_json::from_value(case).unwrap());
        let (verdict, mut unjudged) = (check_liveness(&plan.cluster, &measurements), Violations::default());
        describe_exemption(&plan.cluster, &measurements, &verdict, &mut unjudged);
        assert_eq!((!verdict.violations.is_empty(), unjudged.0.is_empty()), (is_judged, is_judged));
        assert!(unjudged.0.iter().all(|it| it.message.contains("34500 ms") && it.message.ends_with("21000 ms")));
    }
}

#[test]
fn stall_on_a_starved_host_is_a_violation_that_names_the_withheld_time() {
    let case = serde_json::json!({
        "name": "stall", "duration_ms": 20_000, "sets": [[0, 1, 2, 3]], "violations": {},
        "steps": [
            {"at_ms": 0, "action": "start", "nodes": [0, 1, 2, 3], "height": 0},
            {"at_ms": 1000, "until_ms": 10_000, "action": "report", "nodes": [0, 1, 2, 3], "height": 1},
            {"at_ms": 15_000, "until_ms": 20_000, "action": "report", "nodes": [0, 1, 2, 3], "height": 11},
        ],
    });
    let (plan, mut measurements) = build_run(&serde_json::from_value(case).unwrap());
    let build_sample = |second: u64| {
        let start_us = measurements.period.start + second * 1_000_000;
        UsageSample {
            period: start_us..start_us + 1_000_000,
            core_count: 4,
            withheld_us: second * 100_000,
            ..Default::default()
        }
    };
    measurements.node_samples = [(ProcessName::Validator(0), (0..20).map(build_sample).collect())].into();
    let (verdict, mut violations) = (check_liveness(&plan.cluster, &measurements), Violations::default());
    describe_violations(&plan.cluster, &measurements, &verdict, &mut violations);
    let endings =
        Vec::from_iter(violations.0.iter().filter_map(|it| Some(it.message.split_once("with a quorum up")?.1)));
    assert_eq!(endings, ["; in those 5000 ms, its host withheld 6000 ms of CPU time from its 4 cores", "", "", ""]);
}
