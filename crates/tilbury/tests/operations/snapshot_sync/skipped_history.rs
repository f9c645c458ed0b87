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
