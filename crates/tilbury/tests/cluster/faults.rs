//! The main job under faults. `run_bench` asserts that the report has no violation.

use serde_json::{Value, json};

use crate::workspace::{Workspace, assert_all_verified, list_values};

fn run_with_faults(duration_s: u64, faults: Value) -> Value {
    run_in_workspace(&Workspace::create(), duration_s, faults)
}

fn run_in_workspace(workspace: &Workspace, duration_s: u64, faults: Value) -> Value {
    workspace.write_file("faults.json", faults);
    workspace.run_bench(&format!("--duration-s {duration_s} --faults faults.json"))
}

#[track_caller]
fn assert_all_caught_up(report: &Value) {
    let catch_up_times_ms = list_values(&report["restarts"], "catch_up_ms");
    assert!(catch_up_times_ms.iter().all(|time_ms| time_ms.as_f64().unwrap() < f64::MAX), "{}", report["restarts"]);
}

#[test]
fn killed_and_wiped_nodes_catch_up() {
    let report = run_with_faults(
        22,
        json!([
            {"at_ms": 1000, "action": "kill", "nodes": ["seat-2"]},
            {"at_ms": 9000, "action": "restart", "nodes": ["seat-2"]},
            {"at_ms": 12000, "action": "wipe", "nodes": ["gateway-1"]},
            {"at_ms": 15000, "action": "wipe", "nodes": ["validator-3"]},
        ]),
    );
    assert_all_verified(&report);
    assert_all_caught_up(&report);
    assert_eq!(list_values(&report["restarts"], "name"), ["validator-2", "gateway-1", "validator-3"]);
}

#[test]
fn terminals_and_bridge_act_once_across_their_own_and_their_gateways_deaths() {
    let kill_at = |at_ms, nodes| json!({"at_ms": at_ms, "action": "kill", "nodes": nodes, "duration_ms": 700});
    let mut faults: Vec<_> = (1..6).map(|index| kill_at(index * 1900, json!(["bridge", "terminal-0"]))).collect();
    faults.push(json!({"at_ms": 5000, "action": "kill", "nodes": ["gateway-0"]}));
    let report = run_with_faults(12, json!(faults));
    assert_all_verified(&report);
    assert_eq!(report["faults"].as_array().unwrap().len(), 11);
}

#[test]
fn final_transfers_survive_restart_of_everyone_at_a_handoff() {
    let report = run_with_faults(18, json!([{"at_height": 29, "action": "restart_all"}]));
    assert_all_verified(&report);
    assert_all_caught_up(&report);
    assert_eq!(report["restarts"].as_array().unwrap().len(), 7);
}

#[test]
fn nothing_is_final_without_a_quorum() {
    let report = run_with_faults(
        20,
        json!([
            {"at_ms": 1000, "action": "kill", "nodes": ["seat-1", "seat-2"]},
            {"at_ms": 6000, "action": "restart", "nodes": ["seat-1", "seat-2"]},
            {"at_height": 40, "action": "partition", "nodes": ["seat-0", "seat-3", "gateway-0"], "duration_ms": 4000},
        ]),
    );
    assert_all_verified(&report);
    let losses = report["quorum_losses"].as_array().unwrap();
    assert_eq!(losses.len(), 2, "{losses:?}");
    for loss in losses {
        assert!(loss["finalized_block_count"].as_u64().unwrap() <= 1, "{loss}");
        assert!(loss["resume_ms"].as_f64().unwrap() < f64::MAX, "{loss}");
    }
}

fn run_with_late_votes(delay_ms: u64) -> Value {
    let report = run_with_faults(10, json!([{"at_ms": 0, "action": "delay_votes", "delay_ms": delay_ms}]));
    assert_all_verified(&report);
    report
}

#[test]
fn finality_continues_with_votes_that_are_half_a_slot_late() {
    let report = run_with_late_votes(140);
    assert!(report["stages_ms"]["proposed_to_justified"]["p50"].as_f64().unwrap() >= 140.0, "{report}");
}

/// A vote leaves together with the ack, so it misses the next header only if it is late by most of a slot.
#[test]
fn finality_continues_with_votes_that_miss_the_next_header() {
    let report = run_with_late_votes(200);
    assert!(report["late_attestation_ratio"].as_f64().unwrap() > 0.5, "{}", report["late_attestation_ratio"]);
}

#[test]
fn gray_failures_of_one_seat_lose_no_transfer_and_end_one_by_one() {
    let actions = [
        json!({"action": "withhold_proposals"}),
        json!({"action": "delay_proposals", "delay_ms": 300}),
        json!({"action": "delay_fsync", "delay_ms": 500}),
        json!({"action": "delay_messages", "delay_ms": 400}),
        json!({"action": "limit_upload", "mbit_per_second": 0.05}),
        json!({"action": "limit_download", "mbit_per_second": 0.05}),
        json!({"action": "drop_datagrams"}),
        json!({"action": "limit_cpu", "core_count": 0.01}),
    ];
    let mut faults = vec![
        json!({"at_height": 0, "action": "shift_clock", "nodes": ["seat-3"], "offset_ms": -40, "duration_ms": 1000}),
    ];
    for (index, mut fault) in actions.into_iter().enumerate() {
        (fault["at_ms"], fault["duration_ms"]) = ((1000 * index).into(), 2500.into());
        fault["nodes"] = json!(["validator-3"]);
        faults.push(fault);
    }
    let report = run_in_workspace(&Workspace::create_in_memory(), 16, json!(faults));
    assert_all_verified(&report);
    let events = report["faults"].as_array().unwrap();
    assert_eq!(events.iter().filter(|event| event["action"] == "recover").count(), faults.len());
    assert!(events[0]["at_ms"].as_i64().unwrap() < 0, "the clock was shifted after the start: {}", events[0]);
    assert!(events.last().unwrap()["catch_up_ms"].as_f64().unwrap() < f64::MAX);
}
