//! The main job through edges. `run_bench` asserts that the report has no violation.

use serde_json::json;

use crate::workspace::{Workspace, assert_all_verified};

#[test]
fn terminals_behind_edges_survive_the_death_of_a_gateway_and_of_an_edge() {
    let workspace = Workspace::create();
    let faults = json!([
        {"at_ms": 1000, "action": "kill", "nodes": ["gateway-0"]},
        {"at_ms": 4000, "action": "kill", "nodes": ["edge-1"], "duration_ms": 1000},
    ]);
    workspace.write_file("faults.json", faults);
    let report = workspace.run_bench("--edges 2 --idle-terminals 40 --duration-s 8 --faults faults.json");
    assert_all_verified(&report);
    assert!(report["harness"]["terminal_disconnection_count"].as_u64().unwrap() >= 20, "{report}");
    assert!(report["failover_ms"]["p50"].as_f64().unwrap() < f64::MAX, "{report}");
}

#[test]
fn acquirer_gets_every_payment_once_across_the_death_of_each_edge() {
    let workspace = Workspace::create();
    let kill_at = |at_ms, name| json!({"at_ms": at_ms, "action": "kill", "nodes": [name], "duration_ms": 1000});
    workspace.write_file("faults.json", json!([kill_at(1000, "edge-0"), kill_at(3000, "edge-1")]));
    let report = workspace.run_bench("--edges 2 --multiplexed --duration-s 6 --faults faults.json");
    assert_all_verified(&report);
    assert_ne!(report["harness"]["terminal_disconnection_count"], 0);
}
