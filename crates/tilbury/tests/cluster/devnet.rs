//! A cluster that stays up, with manually injected faults.

use serde_json::Value;

use crate::workspace::{SMALL_CLUSTER, Workspace, list_values, wait_until};

fn fetch_node(workspace: &Workspace, name: &str) -> Value {
    let status = workspace.run_json_command("devnet status --dir net");
    status["nodes"].as_array().unwrap().iter().find(|node| node["name"] == name).unwrap().clone()
}

/// Waits until `name` has finalized a block that `gateway-0` has not finalized now.
fn wait_for_progress(workspace: &Workspace, name: &str) {
    let height = fetch_node(workspace, "gateway-0")["finalized_height"].as_u64().unwrap();
    wait_until(|| fetch_node(workspace, name)["finalized_height"].as_u64() > Some(height));
}

#[test]
fn printed_commands_work_and_payment_survives_down_and_up() {
    let workspace = Workspace::create();
    let text = workspace.run_command(&format!("devnet up --dir net {SMALL_CLUSTER}"));
    let commands: Vec<_> = text.lines().filter_map(|line| line.strip_prefix("  tilbury ")).collect();
    let [transfer, terminal, light_init, light_sync, down] = commands[..] else { panic!("{text}") };
    workspace.run_command(transfer);
    workspace.run_command(down);
    assert_eq!(workspace.count_processes(), 0);
    workspace.run_command("devnet up --dir net");
    let lines = workspace.run_command(&format!("{terminal} --until-sequence 1"));
    assert!(lines.contains("recorded #1: 12.50 USD"), "{lines}");
    workspace.run_command(light_init);
    workspace.run_command(light_sync);
    wait_until(|| fetch_node(&workspace, "validator-4")["seat"].is_u64());
}

#[test]
fn copy_of_a_stopped_devnet_continues_its_chain() {
    let workspace = Workspace::create();
    workspace.run_command(&format!("devnet up --dir net {SMALL_CLUSTER} --swaps 0"));
    workspace.run_command("devnet down --dir net");
    let [directory, original] = ["net", "original"].map(|name| workspace.get_path().join(name));
    std::fs::rename(&directory, &original).unwrap();
    assert!(std::process::Command::new("cp").arg("-a").args([original, directory]).status().unwrap().success());
    workspace.run_command("devnet up --dir net");
    // A restart can finalize the blocks that were already justified.
    (0..4).for_each(|_| wait_for_progress(&workspace, "gateway-0"));
}

#[test]
fn printed_commands_work_with_restricted_access() {
    let workspace = Workspace::create();
    let text = workspace.run_command(&format!("devnet up --dir net {SMALL_CLUSTER} --restricted"));
    let certificate_file = text.lines().find_map(|line| line.strip_prefix("  export SSL_CERT_FILE="));
    let commands: Vec<_> = text.lines().filter_map(|line| line.strip_prefix("  tilbury ")).collect();
    let [transfer, terminal, light_init, light_sync, down] = commands[..] else { panic!("{text}") };
    for arguments in [transfer, &format!("{terminal} --until-sequence 1"), light_init, light_sync, down] {
        let mut command = workspace.build_command(arguments);
        let output = command.env("SSL_CERT_FILE", certificate_file.expect(&text)).output().unwrap();
        assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
    }
}

#[test]
fn nodes_recover_from_each_fault() {
    let workspace = Workspace::create();
    let status = workspace.run_json_command(&format!("devnet up --dir net {SMALL_CLUSTER} --swaps 0"));
    assert_eq!(list_values(&status["nodes"], "role"), [["validator"; 5].as_slice(), &["gateway"; 2]].concat());
    let run_fault = |action: &str| workspace.run_command(&format!("devnet {action} validator-1 --dir net"));
    for (fault, expected_state, inverse) in [("pause", "paused", "resume"), ("kill", "down", "restart")] {
        run_fault(fault);
        wait_until(|| fetch_node(&workspace, "validator-1")["state"] == expected_state);
        wait_for_progress(&workspace, "gateway-0");
        run_fault(inverse);
        wait_for_progress(&workspace, "validator-1");
    }
    run_fault("wipe");
    wait_until(|| fetch_node(&workspace, "validator-1")["is_fenced"] == true);
    wait_until(|| fetch_node(&workspace, "validator-1")["is_fenced"] == false);
    let message = workspace.run_failing_command("devnet kill validator-5 --dir net");
    assert_eq!(message, "error: the devnet has no node validator-5\n");
}

#[test]
fn seats_command_names_the_killed_validator() {
    let workspace = Workspace::create();
    workspace.run_command("devnet up --dir net --validators 4 --standby 0 --gateways 1 --slot-ms 250");
    let status = workspace.run_json_command("devnet status --dir net");
    let command = format!("seats --node {}", status["nodes"][4]["api_url"].as_str().unwrap());
    let list_problems = || crate::workspace::list_values(&workspace.run_json_command(&command)["seats"], "problems");
    wait_until(|| list_problems() == vec![serde_json::json!([]); 4]);
    workspace.run_command("devnet kill validator-2 --dir net");
    wait_until(|| {
        serde_json::json!(list_problems()) == serde_json::json!([[], [], ["disconnected", "missing_votes"], []])
    });
    let table = workspace.run_command(&command);
    assert!(table.lines().nth(3).unwrap().ends_with("disconnected, missing_votes"), "{table}");
    workspace.run_command("devnet down --dir net");
}
