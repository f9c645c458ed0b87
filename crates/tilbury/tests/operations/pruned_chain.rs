//! Edges, and the runbook's repairs of a gateway, on a chain whose first terms, blocks and receipts are pruned.

use tilbury_node::NodeStatus;
use tilbury_storage::{get_numbered_path, list_file_numbers};

use crate::compressed_year::{PERIODS, publish_checkpoint};
use crate::expired_nodes::{create_memory_workspace, set_trusted_block};
use crate::network::{Network, select_ports};
use crate::node::{Node, send_request};
use crate::workspace::wait_until;

const STORAGE: &str = "storage = { block_retention_s = 21, snapshot_interval_blocks = 8, segment_bytes = 4096 }";

fn wait_for_status(url: &str, expected_status: u16) {
    let has_status = || send_request(url, None).is_some_and(|(status, _)| status == expected_status);
    wait_until(&format!("{url} has status {expected_status}"), has_status);
}

fn delete_directories(gateway: &Node, names: &[&str]) {
    names.iter().for_each(|name| std::fs::remove_dir_all(gateway.get_path(&format!("data/{name}"))).unwrap());
}

fn list_history_numbers(node: &Node) -> Vec<u64> {
    list_file_numbers(&node.get_path("data/history"), "log").unwrap()
}

/// Restarts the gateway after `apply_repair`, and waits until it serves `proof_path`.
fn repair_and_prove(network: &mut Network, apply_repair: fn(&Node), proof_path: &str) {
    network.gateway.stop_process();
    apply_repair(&network.gateway);
    set_trusted_block(&network.gateway, network.validators[0].wait_for_blocks(1).finalized);
    network.gateway.start_process();
    wait_for_status(&format!("{}{proof_path}", network.gateway.get_gateway_url()), 200);
}

#[test]
fn oldest_receipt_is_proven_by_a_new_edge_and_after_each_repair() {
    let workspace = create_memory_workspace();
    let mut network = Network::start_traced(&workspace, PERIODS, STORAGE);
    // The genesis state must not expire during the payment.
    network.gateway.wait_for_status("is older than the trusting period", |status| status.finalized_slot.0 > 14 * 4);
    publish_checkpoint(&network, &network.gateway);
    let (url, payment) = (network.gateway.get_gateway_url(), network.pay_merchant("7"));
    let proof_path = format!("/v1/proofs/payment/{}", payment["id"].as_str().unwrap());
    let repair_gateway =
        |network: &mut Network, apply_repair: fn(&Node)| repair_and_prove(network, apply_repair, &proof_path);
    // The limits of "Full or failing disk" keep the default archive.
    repair_gateway(&mut network, |gateway| {
        gateway.set_config("gateway = { max_receipt_bytes = 1000000, receipt_retention_s = 1 }")
    });
    let first_segment = network.gateway.get_path("data/receipts/000000000000.log");
    wait_until("the payment is pruned", || !first_segment.exists());
    wait_for_status(&format!("{url}/v1/validator-sets/1"), 410);
    wait_for_status(&format!("{url}/v1/blocks/{}/contents", payment["height"]), 410);

    let address = format!("127.0.0.1:{}", select_ports(&network.port_lease, 6)[0]);
    workspace.write_file("edge.toml", format!("gateways = ['{url}']\nlisten_address = '{address}'"));
    for _ in 0..2 {
        publish_checkpoint(&network, &network.gateway);
        let _edge = workspace.spawn_command("edge --config edge.toml", "edge.jsonl");
        wait_for_status(&format!("http://{address}{proof_path}"), 200);
    }

    repair_gateway(&mut network, |gateway| delete_directories(gateway, &["receipts/index", "checkpoints"]));
    // The validators keep 84 headers, so the archive must have all earlier ones. The last repair leaves a gap in it.
    let NodeStatus { chain_id, finalized, .. } = network.gateway.fetch_status();
    let segment_number = finalized.height.0 / 64;
    let marker_name = format!("{:x}/{:x}.complete", segment_number / 16, segment_number % 16);
    let marker_path =
        network.gateway.get_path(&format!("data/archive/{chain_id}/v1/receipts/catalog/0000/0/0/{marker_name}"));
    wait_until("the current segment is archived", || marker_path.exists());
    // Only the archive remains after a lost disk, and it can move.
    repair_gateway(&mut network, |gateway| {
        delete_directories(gateway, &["blocks", "snapshots", "history", "terms", "receipts", "checkpoints"]);
        std::fs::rename(gateway.get_path("data/archive"), gateway.get_path("records")).unwrap();
        gateway.set_config("gateway.archive_store.url = 'records'");
    });
    repair_gateway(&mut network, |gateway| delete_directories(gateway, &["blocks", "snapshots", "terms"]));
    repair_gateway(&mut network, |gateway| {
        gateway.set_config("storage.max_block_log_bytes = 4096");
        let paths =
            [gateway.list_data_files("receipts", "log").remove(0), gateway.get_path("data/receipts/archived-spans")];
        paths.iter().for_each(|path| std::fs::remove_file(path).unwrap());
    });
}

#[test]
fn repairs_keep_the_only_copy_of_old_headers() {
    let workspace = create_memory_workspace();
    let mut network = Network::assemble_traced(&workspace, PERIODS, STORAGE);
    network.gateway.set_config("gateway.archive = true");
    network.start_nodes();
    network.gateway.wait_for_status("is older than the trusting period", |status| status.finalized_slot.0 > 14 * 4);
    publish_checkpoint(&network, &network.gateway);
    let payment = network.pay_merchant("7");
    let proof_path = format!("/v1/proofs/payment/{}", payment["id"].as_str().unwrap());
    let lacks_header = |node: &Node| {
        !node.get_path("data/history/headers.log").exists()
            && list_history_numbers(node).first().copied() > payment["height"].as_u64()
    };
    wait_until("the validators have pruned the payment's header", || network.validators.iter().all(lacks_header));
    repair_and_prove(
        &mut network,
        |gateway| delete_directories(gateway, &["blocks", "snapshots", "terms"]),
        &proof_path,
    );
    // After a fork, the files of `history/` that have an abandoned block are deleted too.
    let delete_recent_headers = |gateway: &Node| {
        delete_directories(gateway, &["blocks", "snapshots", "terms"]);
        let number = list_history_numbers(gateway).pop().unwrap();
        std::fs::remove_file(get_numbered_path(&gateway.get_path("data/history"), number, "log")).unwrap();
    };
    repair_and_prove(&mut network, delete_recent_headers, &proof_path);
}

#[test]
fn gateway_that_loads_a_snapshot_keeps_the_blocks_that_its_archive_lacks() {
    check_upload_after_snapshot_sync(|_| {});
}

#[test]
fn gateway_that_starts_without_a_ledger_keeps_the_blocks_that_its_archive_lacks() {
    check_upload_after_snapshot_sync(|gateway| {
        delete_directories(gateway, &["snapshots"]);
        gateway.remove_config_key("allocations_file");
    });
}

/// Applies `change_gateway` while the gateway is stopped.
fn check_upload_after_snapshot_sync(change_gateway: fn(&Node)) {
    let workspace = create_memory_workspace();
    let storage = "storage = { block_retention_s = 5, snapshot_interval_blocks = 8, segment_bytes = 4096 }";
    let mut network = Network::assemble_traced(&workspace, "", storage);
    let [directory, unmounted_directory] = ["records", "volume"].map(|name| network.gateway.get_path(name));
    std::fs::create_dir(&directory).unwrap();
    network.gateway.set_config("gateway.archive_store.url = 'records'");
    network.start_nodes();
    let gateway = &mut network.gateway;
    wait_until("the archive has an identity", || gateway.get_path("data/receipts/archive-id").exists());
    std::fs::rename(&directory, &unmounted_directory).unwrap();
    let chain_id = gateway.wait_for_status("has a segment", |status| status.finalized.height.0 > 64).chain_id;
    gateway.stop_process();
    change_gateway(gateway);
    let height = network.validators[0].wait_for_blocks(1).finalized.height.0 as f64;
    let has_pruned = |node: &Node| node.fetch_metric("tilbury_first_block_height") > height + 1.0;
    wait_until("the validators have pruned the gateway's next block", || network.validators.iter().all(has_pruned));
    gateway.start_process();
    gateway.wait_for_blocks(1);
    wait_until("the gateway has loaded a snapshot", || has_pruned(gateway));
    std::fs::rename(&unmounted_directory, &directory).unwrap();
    let marker_path = directory.join(format!("{chain_id}/v1/blocks/catalog/0000/0/0/0/0.complete"));
    wait_until("the first segment is archived", || marker_path.exists());
    wait_until("its local copy is removed", || gateway.list_data_files("blocks", "unarchived").is_empty());
}
