//! Gateways that lose their peers, trail their node, or join a chain whose old blocks are pruned.

use std::sync::Arc;

use serde_json::Value;
use tilbury_gateway::Gateway;
use tilbury_node::{GatewayRole, NodeConfig};

use crate::network::{Network, SHORT_RETENTION, select_ports};
use crate::node::{GATEWAY_CONFIG, Node, parse_file_number, send_request};
use crate::workspace::{Workspace, wait_until};

pub(crate) fn fetch_json(node: &Node, path: &str) -> Value {
    let response = send_request(&format!("{}{path}", node.get_gateway_url()), None);
    response.map_or(Value::Null, |(_, body)| serde_json::from_slice(&body).unwrap())
}

#[test]
fn gateway_without_peers_is_not_ready_and_refuses_submissions() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    let submission_url = format!("{}/v1/transactions", network.gateway.get_gateway_url());
    let wait_for_status_code = |gateway: &Node, expected: u16| {
        wait_until(&format!("/ready answers {expected}"), || gateway.fetch_admin_page("/ready").unwrap().0 == expected);
        let body = br#"{"transactions": []}"#.to_vec();
        assert_eq!(send_request(&submission_url, Some(body)).unwrap().0 == 503, expected == 503);
    };
    network.validators.iter_mut().for_each(Node::kill_process);
    wait_for_status_code(&network.gateway, 503);
    network.validators.iter_mut().for_each(Node::start_process);
    network.gateway.wait_for_blocks(2);
    wait_for_status_code(&network.gateway, 200);
}

#[test]
fn isolated_gateway_is_not_caught_up_and_still_proves_its_payments() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    let payment = network.pay_merchant("1");
    let fetch_flags = |gateway: &Node| {
        let status = fetch_json(gateway, "/v1/status");
        [&status["is_caught_up"], &status["is_isolated"]].map(Value::as_bool)
    };
    assert_eq!(fetch_flags(&network.gateway), [Some(true), Some(false)]);
    network.validators.iter_mut().for_each(Node::kill_process);
    wait_until("the gateway is isolated", || fetch_flags(&network.gateway) == [Some(false), Some(true)]);
    assert!(!network.gateway.fetch_status().is_caught_up);
    let proof_url =
        format!("{}/v1/proofs/payment/{}", network.gateway.get_gateway_url(), payment["id"].as_str().unwrap());
    assert_eq!(send_request(&proof_url, None).unwrap().0, 200);
    network.validators.iter_mut().for_each(Node::start_process);
    wait_until("the gateway is caught up", || fetch_flags(&network.gateway) == [Some(true), Some(false)]);
}

#[test]
fn gateway_that_starts_from_a_snapshot_imports_the_earlier_receipts() {
    let workspace = Workspace::create();
    let network = Network::start_traced(&workspace, "", SHORT_RETENTION);
    let payment = network.pay_merchant("1");
    let list_segments = |node: &Node| node.list_data_files("blocks", "log");
    let nodes = || network.validators.iter().chain([&network.gateway]);
    let last_number = nodes().map(|node| parse_file_number(list_segments(node).last().unwrap())).max().unwrap();
    wait_until("the payment's block is pruned", || {
        nodes().all(|node| parse_file_number(&list_segments(node)[0]) > last_number)
    });

    let mut newcomer = Node::create(&workspace, "newcomer", GATEWAY_CONFIG, select_ports(&network.port_lease, 6));
    newcomer.generate_key("network", "network.key");
    // With a source, even an unreachable one, it asks no peer.
    newcomer.set_config("gateway.receipt_sources = ['http://127.0.0.1:1']");
    newcomer.start_process();
    newcomer.wait_for_blocks(2);
    let path = format!("/v1/transactions/{}", payment["id"].as_str().unwrap());
    wait_until("the gateway reports its gap", || {
        fetch_json(&newcomer, "/v1/status")["missing_receipt_ranges"][0]["first_height"] == 1
    });
    assert_eq!(fetch_json(&newcomer, &path)["state"], "unknown");

    newcomer.stop_process();
    newcomer.set_config(&format!("gateway.receipt_sources = ['{}']", network.gateway.get_gateway_url()));
    newcomer.start_process();
    wait_until("the gateway has the receipt", || fetch_json(&newcomer, &path)["state"] == "final");
    wait_until("the gap is closed", || fetch_json(&newcomer, "/v1/status")["first_receipt_height"] == 1);
}

#[test]
fn node_is_not_ready_while_its_gateway_has_not_processed_its_blocks() {
    let workspace = Workspace::create();
    let mut network = Network::assemble_traced(&workspace, "", "");
    network.validators.iter_mut().for_each(Node::start_process);
    let config = NodeConfig::read_file(&network.gateway.get_path("node.toml")).unwrap();
    let genesis = Arc::new(tilbury_node::read_genesis_file(&config.genesis_file).unwrap());
    let gateway_config = config.gateway.clone().unwrap().try_into().unwrap();
    let mut gateway = Gateway::open(gateway_config, genesis, &config.data_directory).unwrap();
    let (runtime, (events, mut held_events)) =
        (tokio::runtime::Runtime::new().unwrap(), tokio::sync::mpsc::channel(1 << 16));
    let role = GatewayRole { events, ..gateway.create_role() };
    let node = runtime.block_on(tilbury_node::start_node(config, Some(role))).unwrap();
    gateway.serve(Arc::new(node.clone())).unwrap();

    wait_until("the node has 10 final blocks", || node.get_status().finalized.height.0 >= 10);
    wait_until("only the gateway is not ready", || {
        let (status_code, text) = network.gateway.fetch_admin_page("/ready").unwrap();
        assert_eq!(status_code, 503, "the gateway refuses every request");
        text.contains("the gateway does not serve")
    });
    let events = gateway.get_event_sender();
    runtime.spawn(async move {
        while let Some(event) = held_events.recv().await
            && events.send(event).await.is_ok()
        {}
    });
    wait_until("the node is ready", || network.gateway.fetch_admin_page("/ready").unwrap().0 == 200);
    assert!(fetch_json(&network.gateway, "/v1/status")["finalized_height"].as_u64() >= Some(2));
    runtime.block_on(node.shut_down());
    runtime.block_on(gateway.shut_down()).unwrap();
}
