//! A data directory that was restored with a snapshot above the end of its block log.

use std::fs;
use std::sync::Arc;

use serde_json::{Value, json};
use tilbury_node::{ChainWriter, GatewayRole, NodeConfig};
use tokio::runtime::Builder;

use crate::network::{Network, select_ports};
use crate::node::{parse_file_number, send_request};
use crate::stored_formats::copy_files;
use crate::workspace::{Workspace, wait_until};

/// Runs the gateway's node until its block log reaches `height`. No event is stored and no flush is acknowledged, which
/// leaves the files of a power loss that discards every unsynced receipt.
fn run_without_flush(network: &Network, height: u64) {
    let mut config = NodeConfig::read_file(&network.gateway.get_path("node.toml")).unwrap();
    let [peer_port, admin_port, _] = select_ports(&network.port_lease, 6);
    config.network.listen_address.set_port(peer_port);
    config.admin.listen_address.set_port(admin_port);
    let (events, receiver) = tokio::sync::mpsc::channel(1 << 20);
    let role = GatewayRole {
        events,
        receipt_retention_ms: 86_400_000,
        next_receipt_height: None,
        uploads_blocks: false,
        export_receipts: Arc::new(|_, _| Ok(Vec::new())),
        is_serving: Arc::new(|_| false),
        list_terminals: Arc::new(String::new),
    };
    let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let node = runtime.block_on(tilbury_node::start_node(config, Some(role))).unwrap();
    wait_until(&format!("the block log reaches height {height}"), || {
        node.get_stores().blocks.get_retained_range().is_some_and(|range| range.end().0 >= height)
    });
    runtime.block_on(node.shut_down());
    let genesis = node.get_genesis().clone();
    drop((receiver, node, runtime));
    wait_until("the node has unlocked its data directory", || {
        ChainWriter::open(&network.gateway.get_path("data"), &genesis, u64::MAX).is_ok()
    });
}

#[test]
fn restored_snapshot_skips_no_unflushed_receipts() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "storage.snapshot_interval_blocks = 8");
    let (data_directory, backup_directory) = (network.gateway.get_path("data"), workspace.get_path("backup"));
    network.gateway.stop_process();
    copy_files(&data_directory, &backup_directory, |_| true);
    network.gateway.start_process();
    network.gateway.wait_for_blocks(2);
    network.pay_merchant("7");
    let paid_height = network.gateway.wait_for_blocks(2).finalized.height.0;
    let get_snapshot_height = |network: &Network| {
        network.gateway.list_data_files("snapshots", "snapshot").last().map_or(0, |path| parse_file_number(path))
    };
    wait_until("a snapshot follows the payment", || get_snapshot_height(&network) > paid_height);
    network.gateway.stop_process();
    let snapshot_height = get_snapshot_height(&network);

    // The backup has read `snapshots/` later than the other directories.
    copy_files(&data_directory, &backup_directory, |name| name.starts_with("snapshots/"));
    fs::remove_dir_all(&data_directory).unwrap();
    fs::rename(&backup_directory, &data_directory).unwrap();
    run_without_flush(&network, snapshot_height);

    network.gateway.start_process();
    network.gateway.wait_for_blocks(2);
    // The receipt of this payment follows those of all repeated blocks.
    network.pay_merchant("2");
    let (_, body) = send_request(&format!("{}/v1/status", network.gateway.get_gateway_url()), None).unwrap();
    let status: Value = serde_json::from_slice(&body).unwrap();
    assert_eq!(status.get("missing_receipt_ranges").unwrap(), &json!([]),);
}
