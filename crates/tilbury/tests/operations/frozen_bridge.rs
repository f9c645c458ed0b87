//! The runbook's "Frozen bridge", on a chain that two of four validators fork by running twice.

use serde_json::{Value, json};

use crate::network::{Network, generate_account, select_ports};
use crate::node::{GATEWAY_CONFIG, Node, VALIDATOR_CONFIG, send_request};
use crate::store_id::read_store_id;
use crate::workspace::{Workspace, wait_until};

/// Starts validators 0 to 2 with the gateway, and separately validator 3 with twins of validators 0 and 1 and another
/// gateway. Returns the twins and that gateway.
pub(crate) fn start_fork<'a>(network: &mut Network<'a>) -> [Node<'a>; 3] {
    let create_node = |name, template, index| {
        let node = Node::create(network.workspace, name, template, select_ports(&network.port_lease, index));
        node.generate_key("network", "network.key");
        node
    };
    let mut fork_nodes = [
        create_node("twin-0", VALIDATOR_CONFIG, 4),
        create_node("twin-1", VALIDATOR_CONFIG, 6),
        create_node("fork-gateway", GATEWAY_CONFIG, 7),
    ];
    for (index, twin) in fork_nodes[..2].iter().enumerate() {
        twin.set_config(&format!("vote_key_file = '../validator-{index}/vote.key'"));
        twin.run_command("node --init");
    }
    let main_nodes = network.validators[..3].iter().chain([&network.gateway]);
    let main_keys: Vec<_> = main_nodes.map(|node| node.show_key("network.key")).collect();
    for node in fork_nodes.iter().chain([&network.validators[3]]) {
        node.set_config(&format!("testing.conditions.blocked_peers = {main_keys:?}"));
    }
    fork_nodes.iter_mut().for_each(Node::start_process);
    network.start_nodes();
    fork_nodes[2].wait_for_blocks(2);
    fork_nodes
}

fn select_events(lines: &[Value], event: &str) -> Vec<Value> {
    lines.iter().filter(|line| line["event"] == event).map(|line| json!([line["sequence"], line["amount"]])).collect()
}

#[test]
fn bridge_that_paid_on_an_abandoned_chain_resumes_and_skips_no_later_payment() {
    let workspace = Workspace::create();
    // Without a handoff, both chains keep the same validator set.
    let mut network = Network::assemble_traced(&workspace, "parameters.epoch_length = 10000", "");
    let fork_nodes = start_fork(&mut network);
    let (url, fork_url) = (network.gateway.get_gateway_url(), fork_nodes[2].get_gateway_url());
    let [address, operator] = ["bridge.key", "operator.key"].map(|name| generate_account(&workspace, name));
    let run_payer = |url: &str, key_name: &str, arguments: &str| {
        // A payer that saw both chains would freeze too.
        let name = if url == fork_url { "fork" } else { "main" };
        let chain = format!("--genesis genesis.json --gateway {url} --state {name}.state");
        workspace.run_command(&format!("{arguments} {chain} --key {key_name}.key --asset USD"));
    };
    let pay_bridge = |url, arguments| run_payer(url, "payer", &format!("transfer --to {address} {arguments}"));
    let assign_lane = |url, bridge: &str| {
        let store_id =
            read_store_id(workspace.build_command(&format!("{bridge} --gateway {url} --adopt --first-sequence 1")));
        run_payer(url, "bridge", &format!("lane assign --store {store_id}"));
    };
    for name in ["main", "fork"] {
        workspace.run_command(&format!("light init --state {name}.state --genesis genesis.json"));
    }
    pay_bridge(&url, "--amount 1 --partner-address DE-1");
    (0..2).for_each(|_| pay_bridge(&fork_url, "--amount 500 --partner-address DE-2"));
    let bridge = format!("bridge --genesis genesis.json --state partner.db --address {address} --operator {operator}");
    assign_lane(&fork_url, &bridge);
    workspace.run_command(&format!("{bridge} --gateway {fork_url} --until-sequence 2"));
    let error = workspace.run_failing_command(&format!("{bridge} --gateway {fork_url},{url} --cross-check"));
    // The cross-check or the bridge's second connection sees the conflict first.
    assert!(error.contains("client is frozen") && error.contains("export-evidence"), "{error}");

    // Step 2: the two validators that signed both blocks are slashed.
    let mut offenders = [0, 1].map(|index| network.validators[index].show_key("vote.key"));
    offenders.sort();
    let export = "light export-evidence --state partner.db --output conflict.evidence";
    let evidence = workspace.run_command(&format!("{export} --gateway {url}")).remove(0);
    assert_eq!(evidence["offenders"], json!(offenders));
    for node in &network.validators[..2] {
        wait_until("the offender is jailed", || network.fetch_candidate(node)["is_jailed"] == true);
    }

    // Step 4: both payouts are from the abandoned chain.
    let records = workspace.run_command("payments --genesis genesis.json --state partner.db");
    assert_eq!(select_events(&records, "paid"), [json!([1, "500.00"]), json!([2, "500.00"])]);
    let frozen_height =
        workspace.run_command("light status --state partner.db")[0]["finalized_height"].as_u64().unwrap();
    network.gateway.wait_for_status("is above the bridge", |status| status.finalized.height.0 > frozen_height + 8);
    for record in &records {
        let (_, body) = send_request(&format!("{url}/v1/blocks/{}", record["height"]), None).unwrap();
        assert_ne!(serde_json::from_slice::<Value>(&body).unwrap()["hash"].as_str().unwrap(), record["block_hash"]);
    }

    // Step 5.
    workspace.run_command("light init --state recovery.state --genesis genesis.json");
    workspace.run_command(&format!("light sync --state recovery.state --gateway {url}"));
    workspace
        .run_command("light create-checkpoint --state recovery.state --key operator.key --output today.checkpoint");
    workspace.run_command(&format!("governance --genesis genesis.json --gateway {url} --state main.state"));
    let chain_id = workspace.run_command("light status --state main.state")[0]["chain_id"].take();
    let asset_path = workspace.get_path(&format!("state/tilbury/{}.assets", chain_id.as_str().unwrap()));
    assert!(asset_path.exists());
    workspace.run_command("light import-checkpoint --state partner.db today.checkpoint");
    assert!(!asset_path.exists(), "the cached assets can be those of the abandoned chain");

    // Step 6: the assignment is the continuing chain's payment 2.
    read_store_id(workspace.build_command(&format!("{bridge} --gateway {url}")));
    assign_lane(&url, &bridge);
    let lines = workspace.run_command(&format!("{bridge} --gateway {url} --until-current"));
    assert_eq!(select_events(&lines, "paid"), [json!([1, "1.00"])]);
    pay_bridge(&url, "--amount 3 --partner-address DE-3");
    let lines = workspace.run_command(&format!("{bridge} --gateway {url} --until-sequence 3"));
    assert_eq!(select_events(&lines, "paid"), [json!([3, "3.00"])]);

    // Step 8.
    let lines = workspace.run_command("payments --genesis genesis.json --state partner.db");
    let abandoned_records = lines.iter().filter(|line| line["event"] == "abandoned").map(|line| &line["record"]);
    assert!(abandoned_records.eq(&records), "{lines:?}");
}
