//! The main job without faults.

use std::process::Stdio;

use serde_json::{Value, json};
use tilbury_client::get_unix_time_ms;
use tilbury_devnet::PortLease;

use crate::workspace::{SMALL_CLUSTER, Workspace, assert_all_verified, list_values, wait_until};

#[test]
fn verifies_every_transfer_across_handoffs() {
    let workspace = Workspace::create();
    workspace.write_file("network.json", json!({"regions": ["east", "west"], "round_trip_ms": [[2, 40], [40, 2]]}));
    // The run ends by time, and a term by height, so it needs a margin for the slots that a loaded machine misses.
    let report = workspace.run_bench("--duration-s 40 --network network.json --history history --plot latency.svg");
    assert_all_verified(&report);
    assert_eq!(list_values(&report["handoffs"], "swap_count")[..2], [1, 1]);
    assert_eq!(report["handoff_count"], report["handoffs"].as_array().unwrap().len());
    // A quorum of 3 seats spans both regions, and needs the proposal, the acks and the votes.
    assert!(report["stages_ms"]["proposed_to_justified"]["p50"].as_f64().unwrap() >= 40.0);
    let recipients = report["recipients"].as_object().unwrap();
    let verified_counts = recipients.values().map(|figures| figures["verified_count"].as_u64().unwrap());
    assert!(verified_counts.clone().all(|count| count > 0), "{recipients:?}");
    assert_eq!(report["verified_count"], verified_counts.sum::<u64>());
    let column = &report["time_table"]["columns"][0];
    assert!(column["block_phases"]["justified"]["last"].as_f64().unwrap() >= 20.0, "{column}");
    for figure in ["signature_cores", "ledger_cores", "network_cores", "storage_cores", "sent_mbit_per_second"] {
        assert!(column["validators"][figure]["median"].as_f64().unwrap() > 0.0, "{figure}: {column}");
    }
    for path in ["latency.svg", "history/manifest.json", "history/fleet-0.records", "history/consumers/bridge.json"] {
        assert!(workspace.get_path().join(path).metadata().unwrap().len() > 100, "{path}");
    }
    assert_eq!(workspace.count_processes(), 0);
}

/// A gateway announces a commit certificate when it pushes that proof, so the terminals of at least one region wait a one-way
/// delay for the other region's announcement.
#[test]
fn latency_includes_the_comparison_of_gateways() {
    let workspace = Workspace::create();
    workspace.write_file("network.json", json!({"regions": ["east", "west"], "round_trip_ms": [[2, 200], [200, 2]]}));
    let report = workspace.run_bench("--duration-s 14 --network network.json --finality commit");
    assert_all_verified(&report);
    let comparison_ms = &report["stages_ms"]["received_to_verified"];
    assert!(comparison_ms["p99"].as_f64().unwrap() >= 40.0, "{comparison_ms}");
}

#[test]
fn national_mix_and_presigned_load_get_the_expected_answers() {
    let report = Workspace::create().run_json_command(&format!(
        "bench {SMALL_CLUSTER} --terminals 20 --mix national --rate 1500 --presign-above 500 --duration-s 6 --seed 1"
    ));
    assert_eq!([&report["unresolved_count"], &report["without_terminal"]["unresolved_count"]], [0, 0]);
    let causes = Vec::from_iter(report["rejection_counts"].as_object().unwrap().keys());
    assert_eq!(causes, ["insufficient_funds", "invalid_expiry"]);
    assert!((1900..2300).contains(&report["verified_count"].as_u64().unwrap()), "{}", report["verified_count"]);
    assert!((6500..7200).contains(&report["without_terminal"]["paid_count"].as_u64().unwrap()));
    assert!(report["without_terminal"]["finality_ms"]["max"].as_f64().unwrap() < f64::MAX);
    assert_ne!(report["status_queries"]["verified_count"], 0);
    assert_eq!(report["status_queries"]["failed_count"], 0);
}

#[test]
fn replays_retries_and_overdrafts_from_file() {
    let workspace = Workspace::create();
    let rows = [
        "0,1,2,60,a",
        "100,1,2,60,a",
        "200,3,0,100,b",
        "300,4,7,101,c",
        "3000,1,5,60,d",
        "6000,2,5,160,e",
        "6500,3,0,100,b",
    ];
    workspace.write_file("transfers.csv", format!("at_ms,from,to,amount,memo\n{}", rows.join("\n")));
    let report = workspace.run_bench("--transfers transfers.csv --initial-balance 100");
    let counts = ["submitted_count", "verified_count", "rejected_count", "unresolved_count"].map(|key| &report[key]);
    assert_eq!(counts, [5, 3, 2, 0]);
    assert_eq!(report["rejection_counts"], json!({"insufficient_funds": 2}));
    assert_eq!(report["harness"]["retry_count"], 2);
}

#[test]
fn reports_burst_and_reconnection_with_commit_certificates_and_zipf_stakes() {
    let report = Workspace::create().run_bench(
        "--duration-s 14 --finality commit --stakes zipf --burst-transfers 500 --burst-at-ms 2000 \
         --reconnect-terminals 10 --reconnect-at-ms 11000",
    );
    assert_all_verified(&report);
    assert_eq!([&report["burst"]["submitted_count"], &report["burst"]["verified_count"]], [500, 500]);
    assert!(report["reconnect_ms"]["max"].as_f64().unwrap() < f64::MAX);
    assert_eq!(report["handoffs"][0]["swap_count"], 1);
}

#[test]
fn parts_run_one_by_one_and_a_killed_host_rejoins() {
    let workspace = Workspace::create();
    let port_lease = PortLease::acquire(21).unwrap();
    let plan = workspace.run_json_command(&format!(
        "bench plan --plan plan.json {SMALL_CLUSTER} --terminals 20 --rate 50 --duration-s 12 --drain-timeout-s 10 \
         --load-shards 2 --validator-hosts 127.0.0.1,localhost --gateway-hosts localhost --base-port {} \
         --genesis-delay-s 0 --start-delay-s 8",
        port_lease.get_ports()[0]
    ));
    assert_eq!([&plan["load_shard_count"], &plan["fleet_shard_count"]], [2, 1]);
    let parts = [
        "nodes --host 127.0.0.1 --dir first",
        "nodes --host localhost --dir second",
        "load --shard 0",
        "load --shard 1",
        "fleet",
    ];
    let start_part = |(index, part)| {
        let arguments = format!("bench {part} --plan plan.json --output results/{index}");
        workspace.build_command(&arguments).stdout(Stdio::null()).spawn().unwrap()
    };
    let mut children: Vec<_> = parts.into_iter().enumerate().map(start_part).collect();
    wait_until(|| get_unix_time_ms() > plan["start_time_ms"].as_u64().unwrap() + 2000);
    children[1].kill().unwrap();
    children[1].wait().unwrap();
    children[1] = start_part((1, parts[1]));
    children.into_iter().for_each(|mut child| assert!(child.wait().unwrap().success()));
    let report = workspace.run_json_command("bench report --plan plan.json results");
    assert_all_verified(&report);
    assert_eq!(report["restarts"].as_array().unwrap().len(), 4);
    let message =
        workspace.run_failing_command("bench report --plan plan.json results/0 results/1 results/2 results/4");
    assert_eq!(message, "error: 1 of 2 load shards have a result file\n");
    let message = workspace.run_failing_command(
        "bench report --plan plan.json --allow-missing-shards results/0 results/1 results/2 results/4",
    );
    assert!(message.starts_with("error: the run is inconclusive: 1 of 2 load shards have a result file"), "{message}");
}

#[test]
fn each_host_runs_its_parts_with_the_payers_of_its_region() {
    let (workspace, port_lease) = (Workspace::create(), PortLease::acquire(21).unwrap());
    workspace.write_file("network.json", json!({"regions": ["a", "b"], "round_trip_ms": [[0, 60000], [60000, 0]]}));
    let plan = workspace.run_json_command(&format!(
        "bench plan --plan plan.json {SMALL_CLUSTER} --terminals 20 --rate 200 --duration-s 5 --drain-timeout-s 6 \
         --validator-hosts 127.0.0.1,localhost --gateway-hosts 127.0.0.1,localhost --client-hosts 127.0.0.1,other \
         --network network.json --external-delays --base-port {} --genesis-delay-s 0 --start-delay-s 8",
        port_lease.get_ports()[0]
    ));
    assert_eq!([&plan["load_shard_count"], &plan["fleet_shard_count"]], [2, 2]);
    let children = ["127.0.0.1", "localhost", "other"].map(|host| {
        let arguments = format!("bench host --plan plan.json --host {host} --dir {host} --output results");
        workspace.build_command(&arguments).stdout(Stdio::null()).spawn().unwrap()
    });
    children.into_iter().for_each(|mut child| assert!(child.wait().unwrap().success()));
    let report = workspace.run_json_command("bench report --plan plan.json results");
    assert_all_verified(&report);
    assert_ne!(report["recipients"]["terminal_processes"]["verified_count"], 0);
    assert!(workspace.get_path().join("other/terminal-1").is_dir());
    assert!(report["time_table"]["columns"][0]["client_machines"].is_object());
    assert!((800..1200).contains(&report["submitted_count"].as_u64().unwrap()), "{}", report["submitted_count"]);
}

#[test]
fn names_the_cause_of_invalid_input() {
    let workspace = Workspace::create();
    workspace.write_file("faults.json", json!([{"at_ms": 0, "action": "kill", "nodes": ["gateway-2"]}]));
    workspace.write_file("transfers.csv", "at_ms,from,to,amount,memo\n0,1,2,1.50,a");
    for (arguments, expected_message) in [
        ("--swaps 2", "--swaps 2 exceeds a third of --validators 4 or --standby 1"),
        ("--faults faults.json", "faults.json: fault at index 0: the cluster has no process gateway-2"),
        ("--transfers transfers.csv", "transfers.csv: line 2: amount is \"1.50\", expected an integer"),
        ("--terminals-per-block 21", "--terminals-per-block 21 is above the 20 terminals that a block can pay"),
        ("--idle-terminals 2000 --open-file-limit 1024", "a gateway or an edge needs about"),
        ("--idle-terminals 600 --open-file-limit 1024 --fleet-shards 1", "a fleet shard needs up to 1192 open files"),
        ("--node-executable missing", "cannot find --node-executable missing"),
        ("--network missing.json", "cannot read missing.json"),
        ("--report missing/report.json", "the directory of missing/report.json does not exist"),
        ("--history .", "the directory . is not empty"),
    ] {
        let message = workspace.run_failing_command(&format!("bench {SMALL_CLUSTER} --terminals 20 {arguments}"));
        assert!(message.starts_with(&format!("error: {expected_message}")), "{message}");
    }
}

#[test]
fn overload_loses_no_accepted_transfer_and_latency_recovers() {
    let workspace = Workspace::create();
    // Blocks carry at most 2,730 transfers per second.
    workspace.run_command(
        "bench --validators 4 --standby 0 --gateways 2 --accounts 1000 --max-block-transactions 2048 --terminals 20 \
         --rate 8000 --rate-schedule 8:50 --duration-s 23 --recovered-p99-ms 4000 --seed 1 --report report.json",
    );
    let report: Value =
        serde_json::from_slice(&std::fs::read(workspace.get_path().join("report.json")).unwrap()).unwrap();
    assert_ne!(report["rejection_counts"]["overloaded"].as_u64().unwrap(), 0);
    assert_eq!([&report["unresolved_count"], &report["harness"]["timeout_resubmission_count"]], [0, 0]);
    assert!(report["verified_latency_ms"]["p99"].as_f64().unwrap() <= 7000.0);
    assert!(report["phases"][1]["recovery_ms"].as_f64().unwrap() <= 10_000.0);
}

#[test]
fn terminals_that_missed_many_elections_return_under_load() {
    let arguments = "--past-epochs 50 --duration-s 6 --reconnect-terminals 10 --reconnect-at-ms 1000";
    let report = Workspace::create().run_bench(arguments);
    assert_all_verified(&report);
    assert!(report["reconnect_ms"]["max"].as_f64().unwrap() < f64::MAX, "{}", report["reconnect_ms"]);
    assert!(report["liveness_checked_ratio"].as_f64().unwrap() > 0.0);
}
