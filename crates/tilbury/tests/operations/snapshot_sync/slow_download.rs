//! A download that outlasts its holder's retention of the snapshot.

use std::path::PathBuf;

use serde_json::json;
use tilbury_types::Address;

use crate::monitoring::set_conditions;
use crate::network::Network;
use crate::node::{Node, parse_file_number};
use crate::workspace::{Workspace, wait_until};

/// The snapshot has 12 MB, which take over 3 minutes at `download_mbit_per_second`.
const ACCOUNT_COUNT: usize = 200_000;

/// Returns a network whose gateway is downloading a snapshot that the only validator has pruned, and that snapshot's height.
fn start_slow_download(workspace: &Workspace) -> (Network<'_>, u64) {
    let mut network = Network::prepare_ceremony(workspace, 1, "is_test_network = true");
    let rows: String = (0..ACCOUNT_COUNT).map(|_| format!("{},USD,1\n", Address(rand::random()))).collect();
    workspace.write_file("balances.csv", [workspace.read_file("balances.csv"), rows.into_bytes()].concat());
    network.assemble_genesis();
    let (holder, gateway) = (&mut network.validators[0], &mut network.gateway);
    holder.set_config("storage.snapshot_interval_blocks = 16");
    holder.start_process();
    holder.wait_for_blocks(1);
    wait_until("the holder has a snapshot", || !holder.list_data_files("snapshots", "snapshot").is_empty());
    gateway.remove_config_key("allocations_file");
    gateway.set_config("testing.conditions.download_mbit_per_second = 0.5");
    gateway.start_process();
    gateway.fetch_status();
    let has_chunk = |path: &PathBuf| path.metadata().is_ok_and(|metadata| metadata.len() > 100_000);
    wait_until("a chunk is stored", || gateway.list_data_files("snapshots", "download").iter().any(has_chunk));
    let height = parse_file_number(&gateway.list_data_files("snapshots", "download")[0]);
    wait_until("the holder has pruned that snapshot", || has_only_later_snapshots(holder, height));
    (network, height)
}

fn has_only_later_snapshots(node: &Node, height: u64) -> bool {
    node.list_data_files("snapshots", "snapshot").first().is_some_and(|path| parse_file_number(path) > height)
}

/// Removes the limit of the link of `node`.
fn assert_completes_download(node: &Node, expected_height: u64) {
    set_conditions(node, &json!({}));
    node.wait_for_status("is caught up", |status| status.is_caught_up);
    assert_eq!(node.find_log_entries("downloaded a snapshot")[0]["height"], expected_height.to_string());
}

#[test]
fn download_of_a_pruned_snapshot_continues_after_its_only_holder_restarts() {
    let workspace = Workspace::create();
    let (mut network, height) = start_slow_download(&workspace);
    network.validators[0].kill_process();
    network.validators[0].start_process();
    assert_completes_download(&network.gateway, height);
}

#[test]
fn node_without_seeds_does_not_leave_a_genesis_validator_for_another_peers_snapshot() {
    let workspace = Workspace::create();
    let (mut network, height) = start_slow_download(&workspace);
    let (peer, gateway) = (&mut network.spare, &network.gateway);
    let (network_key, address) = (gateway.show_key("network.key"), gateway.get_peer_address());
    peer.set_config(&format!("network.seeds = [{{ network_key = '{network_key}', address = '{address}' }}]"));
    peer.set_config("storage.snapshot_interval_blocks = 16");
    peer.start_process();
    peer.wait_for_blocks(1);
    wait_until("the other peer offers only later snapshots", || has_only_later_snapshots(peer, height));
    wait_until("the gateway has both peers", || gateway.fetch_status().peer_count == 2);
    // The gateway asks for the catalogs again meanwhile.
    peer.wait_for_blocks(40);
    assert_completes_download(gateway, height);
}
