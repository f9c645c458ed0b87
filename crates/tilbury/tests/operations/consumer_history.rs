//! Terminals on a chain that is older than its trusting period and than a gateway's retention.

use serde_json::{Value, json};
use tilbury_api::paths;
use tilbury_client::get_unix_time_ms;
use tilbury_types::{BlockId, Hash};

use crate::network::{Network, select_ports};
use crate::node::{GATEWAY_CONFIG, Node, send_request};
use crate::workspace::{Workspace, wait_until};

fn format_terminal(network: &Network, arguments: &str) -> String {
    let (chain, merchant) = (network.format_chain_arguments(), &network.merchant);
    format!("terminal {chain} --address {merchant} --accept-any-invoice {arguments}")
}

fn list_recorded_sequences(lines: &[Value]) -> Vec<u64> {
    lines.iter().filter(|line| line["event"] == "recorded").map(|line| line["sequence"].as_u64().unwrap()).collect()
}

#[test]
fn pruned_payment_is_a_reported_gap_that_another_gateway_fills_once() {
    let workspace = Workspace::create();
    let mut network = Network::assemble_traced(&workspace, "", "");
    network.gateway.set_config("gateway = { receipt_retention_s = 10, segment_bytes = 1024 }");
    network.start_nodes();
    let mut archive = Node::create(&workspace, "archive", GATEWAY_CONFIG, select_ports(&network.port_lease, 6));
    archive.generate_key("network", "network.key");
    archive.start_process();
    archive.wait_for_blocks(2);
    let terminal = format_terminal(&network, "--state till.db");
    workspace.run_command(&format!("{terminal} --until-current"));
    network.pay_merchant("1");
    let (gateway_url, merchant) = (network.gateway.get_gateway_url(), &network.merchant);
    let url = format!("{gateway_url}{}?address={merchant}&lane=0&from_sequence=1", paths::RECEIPT_PROOFS);
    wait_until("the receipt is pruned", || send_request(&url, None).unwrap().0 == 410);

    let process = workspace.spawn_command(&terminal, "terminal.out");
    network.pay_merchant("2");
    wait_until("the later payment is recorded", || {
        list_recorded_sequences(&workspace.read_output("terminal.out")) == [2]
    });
    drop(process);
    let lines = workspace.read_output("terminal.out");
    assert!(lines.contains(&json!({ "event": "gap", "first_sequence": 1, "last_sequence": 1 })), "{lines:?}");
    assert!(lines.iter().all(|line| line["event"] != "current"), "{lines:?}");
    let error = workspace.run_failing_command(&format!("{terminal} --until-current"));
    assert!(error.starts_with("payments #1 to #1 are missing"), "{error}");

    let command = format!("{terminal} --gateway {} --until-current", archive.get_gateway_url());
    assert_eq!(list_recorded_sequences(&workspace.run_command(&command)), [1]);
    assert_eq!(list_recorded_sequences(&workspace.run_command(&command)), [0; 0]);
}

/// Returns the command that signs and publishes a checkpoint of `block`.
fn format_publication(network: &Network, BlockId { height, hash }: BlockId) -> String {
    let chain = network.format_chain_arguments();
    format!("light create-checkpoint --key authority.key {chain} --height {height} --hash {hash} --publish")
}

/// Publishes a checkpoint of the latest block, runs `commands`, and returns their output.
fn run_after_checkpoint(network: &Network, commands: &[&str]) -> Vec<Value> {
    network.workspace.run_command(&format_publication(network, network.gateway.wait_for_blocks(1).finalized));
    commands.iter().flat_map(|command| network.workspace.run_command(command)).collect()
}

#[test]
fn old_and_new_terminals_work_after_a_halt_that_outlasts_the_trusting_period() {
    const TRUSTING_PERIOD_MS: u64 = 20_000;
    let workspace = Workspace::create();
    let mut network =
        Network::start_traced(&workspace, &format!("parameters.trusting_period_ms = {TRUSTING_PERIOD_MS}"), "");
    let (chain, url) = (network.format_chain_arguments(), network.gateway.get_gateway_url());
    let transfer = format!("transfer {chain} --key payer.key --to {} --asset USD --amount 1 --batch", network.merchant);
    let old_terminal = format_terminal(&network, "--state old.db --until-current");
    let import = format!("light import-checkpoint --gateway {url} --state");
    run_after_checkpoint(&network, &[&old_terminal]);
    run_after_checkpoint(&network, &[&format!("{transfer} first")]);
    network.validators.iter_mut().for_each(Node::kill_process);
    let expiry_ms = get_unix_time_ms() + TRUSTING_PERIOD_MS + 1000;
    wait_until("every trusted state has expired", || get_unix_time_ms() > expiry_ms);
    network.validators.iter_mut().for_each(Node::start_process);
    crate::expired_nodes::resume_expired_chain(&mut network);
    let block = network.gateway.wait_for_blocks(4).finalized;
    assert!(workspace.run_failing_command(&old_terminal).contains("light import-checkpoint --state old.db"));
    let error = workspace.run_failing_command(&format_publication(&network, BlockId { hash: Hash::ZERO, ..block }));
    assert!(error.contains(&format!("the block at height {} has hash {}", block.height, block.hash)), "{error}");

    let lines = run_after_checkpoint(&network, &[&format!("{import} old.db"), &old_terminal]);
    assert_eq!(list_recorded_sequences(&lines), [1]);
    run_after_checkpoint(&network, &[&format!("{transfer} second")]);
    let new_terminal = format_terminal(&network, "--state new.db --first-sequence 2 --until-sequence 2");
    let lines = run_after_checkpoint(&network, &[&new_terminal]);
    assert_eq!(list_recorded_sequences(&lines), [2]);
}
