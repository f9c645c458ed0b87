//! A node that has loaded a snapshot while the only holder of the earlier history was silent obtains that history later.

use serde_json::{Value, json};
use sysinfo::Signal;

use super::wait_for_pruning;
use crate::gateways::fetch_json;
use crate::network::{Network, SHORT_RETENTION, select_ports};
use crate::node::{GATEWAY_CONFIG, Node};
use crate::workspace::{Workspace, wait_until};

fn fetch_missing_ranges(node: &Node) -> Value {
    fetch_json(node, "/v1/status")["missing_receipt_ranges"].clone()
}

#[test]
fn gateway_imports_the_receipts_that_it_skipped_while_their_holder_was_paused() {
    let workspace = Workspace::create();
    let network = Network::start_traced(&workspace, "", SHORT_RETENTION);
    let payment_path = format!("/v1/transactions/{}", network.pay_merchant("7")["id"].as_str().unwrap());
    wait_for_pruning(&network.validators);
    network.gateway.send_signal(Signal::Stop);
    let mut node = Node::create(&workspace, "newcomer", GATEWAY_CONFIG, select_ports(&network.port_lease, 6));
    node.generate_key("network", "network.key");
    node.start_process();
    wait_until("the gateway reports its gap", || fetch_missing_ranges(&node)[0]["first_height"] == 1);
    wait_until("the gateway answers without the receipt", || fetch_json(&node, &payment_path)["state"] == "unknown");
    network.gateway.send_signal(Signal::Continue);
    wait_until("the gateway has the receipt", || fetch_json(&node, &payment_path)["state"] == "final");
}

/// Starts a network whose only holder of old blocks is its first validator, which has no gateway.
fn start_with_archive(workspace: &Workspace) -> Network<'_> {
    let mut network = Network::assemble_traced(workspace, "", SHORT_RETENTION);
    network.validators[0].set_config("storage.archive = true");
    network.start_archives_first(0);
    network
}

/// Starts the stopped gateway while the holder is paused, and expects the receipt of `payment_path` once that continues.
fn assert_recovers_receipt(network: &mut Network, payment_path: &str) {
    wait_for_pruning(&network.validators[1..]);
    let archive = &network.validators[0];
    let held_height = archive.fetch_status().finalized.height.0;
    archive.send_signal(Signal::Stop);
    let gateway = &mut network.gateway;
    gateway.start_process();
    wait_until("the gateway reports its gap", || fetch_missing_ranges(gateway)[0].is_object());
    // Its later snapshots make the one from before the gap due for deletion.
    gateway.wait_for_blocks(32);
    assert_eq!(fetch_json(gateway, payment_path)["state"], "unknown");
    archive.send_signal(Signal::Continue);
    wait_until("the gateway has the receipt", || fetch_json(gateway, payment_path)["state"] == "final");
    // The others can prune the blocks of the pause before the holder gets them, and then no node has those.
    wait_until("the gateway lacks no block that the holder has", || {
        fetch_missing_ranges(gateway)[0]["first_height"].as_u64().is_none_or(|height| height > held_height)
    });
}

#[test]
fn only_gateway_executes_the_blocks_that_it_skipped_while_their_holder_was_paused() {
    let workspace = Workspace::create();
    let mut network = start_with_archive(&workspace);
    wait_until("the gateway has a snapshot", || !network.gateway.list_data_files("snapshots", "snapshot").is_empty());
    network.gateway.stop_process();
    let (data_path, copy_path) = (network.gateway.get_path("data"), network.gateway.get_path("data-copy"));
    assert!(std::process::Command::new("cp").arg("-a").args([&data_path, &copy_path]).status().unwrap().success());
    // A payment needs a gateway, so this one forgets it afterwards.
    network.gateway.start_process();
    network.gateway.wait_for_blocks(4);
    let payment_path = format!("/v1/transactions/{}", network.pay_merchant("7")["id"].as_str().unwrap());
    network.gateway.wipe_disk();
    std::fs::rename(copy_path, data_path).unwrap();
    network.gateway.remove_config_key("allocations_file");
    assert_recovers_receipt(&mut network, &payment_path);
}

#[test]
fn only_gateway_executes_the_skipped_blocks_from_genesis_after_it_lost_its_disk() {
    let workspace = Workspace::create();
    let mut network = start_with_archive(&workspace);
    let payment_path = format!("/v1/transactions/{}", network.pay_merchant("7")["id"].as_str().unwrap());
    network.gateway.wipe_disk();
    assert_recovers_receipt(&mut network, &payment_path);
}

#[test]
fn empty_archive_reports_and_downloads_the_blocks_below_its_snapshot() {
    let workspace = Workspace::create();
    let mut network = Network::assemble_traced(&workspace, "", SHORT_RETENTION);
    for node in [&network.validators[0], &network.gateway] {
        node.set_config("storage.archive = true");
    }
    network.start_nodes();
    let payment_path = format!("/v1/transactions/{}", network.pay_merchant("7")["id"].as_str().unwrap());
    network.gateway.wait_for_status("is in term 2", |status| status.term.0 >= 2);
    wait_for_pruning(&network.validators[1..]);
    let (holder_key, archive) = (network.validators[0].show_key("network.key"), &mut network.gateway);
    archive.wipe_disk();
    archive.set_config(&format!("testing.conditions.blocked_peers = ['{holder_key}']"));
    archive.start_process();
    let wait_for_readiness = |archive: &Node, expected_code: u16, expected_prefix: &str| {
        wait_until(&format!("/ready answers {expected_prefix:?}"), || {
            archive
                .fetch_admin_page("/ready")
                .is_some_and(|(code, text)| code == expected_code && text.starts_with(expected_prefix))
        });
    };
    wait_for_readiness(archive, 503, "the archive lacks blocks 1 to ");
    assert!(archive.fetch_metric("tilbury_archive_missing_blocks") > 0.0);

    archive.kill_process();
    archive.set_config("testing.conditions.blocked_peers = []");
    archive.start_process();
    wait_for_readiness(archive, 200, "ready");
    assert_eq!(archive.fetch_metric("tilbury_first_block_height"), 1.0);

    // The blocks alone reproduce the state, the terms and the receipts.
    archive.stop_process();
    for directory_name in ["data/snapshots", "data/receipts", "data/terms"] {
        std::fs::remove_dir_all(archive.get_path(directory_name)).unwrap();
    }
    archive.start_process();
    wait_for_readiness(archive, 200, "ready");
    wait_until("the archive has the receipt", || fetch_json(archive, &payment_path)["state"] == "final");
    assert_eq!(fetch_missing_ranges(archive), json!([]));
    super::assert_serves_all_handoffs(&network);
}
