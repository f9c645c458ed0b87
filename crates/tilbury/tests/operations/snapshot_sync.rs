//! Pruning, and nodes that come back from beyond their peers' retention.

mod memory;
mod own_files;
mod repair;
mod restored_copy;
mod skipped_history;
mod slow_download;

use std::path::Path;

use tilbury_light::LightClient;
use tilbury_types::decode;

use crate::network::{EPOCH_LENGTH, Network, SHORT_RETENTION};
use crate::node::{Node, parse_file_number, send_request};
use crate::stored_formats::copy_files;
use crate::workspace::{Workspace, wait_until};

/// Waits until every node of `peers` has deleted the segments that it holds now.
fn wait_for_pruning<'a>(peers: impl IntoIterator<Item = &'a Node<'a>>) {
    let get_newest_segment = |node: &'a Node<'a>| (node, node.list_data_files("blocks", "log").pop().unwrap());
    let segments: Vec<_> = peers.into_iter().map(get_newest_segment).collect();
    // Consensus serves its last 32 final blocks from memory, also after the log has pruned them.
    segments[0].0.wait_for_blocks(36);
    for (node, segment) in segments {
        let successor_number = parse_file_number(&segment) + 1;
        wait_until(&format!("{} has pruned {}", node.name, segment.display()), || {
            parse_file_number(&node.list_data_files("blocks", "log")[0]) > successor_number
        });
    }
}

/// Starts a network with a payment of 7 USD that is older than every node's retention, and two handoffs.
fn start_pruned_network(workspace: &Workspace) -> Network<'_> {
    let network = Network::start_traced(workspace, "", SHORT_RETENTION);
    network.pay_merchant("7");
    network.gateway.wait_for_status("is in term 2", |status| status.term.0 >= 2);
    wait_for_pruning(network.validators.iter().chain([&network.gateway]));
    network
}

fn assert_loads_peer_snapshot(node: &mut Node) {
    node.start_process();
    node.wait_for_status("is caught up", |status| status.is_caught_up);
    node.wait_for_blocks(2);
    assert_ne!(node.find_log_entries("downloaded a snapshot").len(), 0);
    assert_eq!(node.fetch_metric("tilbury_needs_trusted_block"), 0.0);
}

/// Verifies every handoff from genesis, one by one.
fn assert_serves_all_handoffs(network: &Network) {
    let genesis = serde_json::from_slice(&network.workspace.read_file("genesis.json")).unwrap();
    let mut client = LightClient::from_genesis(&genesis).unwrap();
    for term in 1..=network.gateway.fetch_status().term.0 {
        let url = format!("{}/v1/proofs/handoff/{term}", network.gateway.get_gateway_url());
        // The terms between its own blocks and the snapshot arrive in the background.
        wait_until(&format!("the gateway has downloaded term {term}"), || {
            let error = serde_json::from_slice::<tilbury_api::ApiError>(&send_request(&url, None).unwrap().1);
            !error.is_ok_and(|error| error.code.is_retryable())
        });
        let (status_code, body) = send_request(&url, None).unwrap();
        assert_eq!(status_code, 200, "handoff {term}: {}", String::from_utf8_lossy(&body));
        let tilbury_types::Proof::Handoff(handoff) = decode(&body).unwrap() else { panic!("another kind of proof") };
        let block = client.verify_handoff(&handoff, tilbury_client::get_unix_time_ms()).unwrap();
        assert_eq!(block.get_height().0 / EPOCH_LENGTH, term);
    }
}

fn check_recovery_from_wipes(has_allocations_file: bool) {
    let workspace = Workspace::create();
    let mut network = start_pruned_network(&workspace);
    let Network { validators, gateway, .. } = &mut network;
    for node in [&mut validators[0], gateway] {
        node.wipe_disk();
        if !has_allocations_file {
            node.remove_config_key("allocations_file");
        }
        assert_loads_peer_snapshot(node);
        // The downloaded state must survive a crash.
        node.kill_process();
        node.start_process();
        node.wait_for_blocks(2);
    }
    assert_serves_all_handoffs(&network);
    network.validators[0].wait_for_vote();
    // From here on, every block needs the vote of the wiped validator.
    network.validators[1].stop_process();
    network.pay_merchant("0.50");
    network.wait_for_balance(&network.merchant, "USD", "7.50", "");
    network.assert_nobody_is_slashed();
}

#[test]
fn wiped_nodes_with_allocations_file_load_a_snapshot() {
    check_recovery_from_wipes(true);
}

#[test]
fn wiped_nodes_without_allocations_file_load_a_snapshot() {
    check_recovery_from_wipes(false);
}

#[test]
fn stopped_nodes_catch_up_from_beyond_the_retention() {
    let workspace = Workspace::create();
    let mut network = start_pruned_network(&workspace);
    network.validators[0].kill_process();
    network.gateway.kill_process();
    network.validators[1].wait_for_blocks(2 * EPOCH_LENGTH);
    wait_for_pruning(&network.validators[1..]);
    assert_loads_peer_snapshot(&mut network.validators[0]);
    assert_loads_peer_snapshot(&mut network.gateway);
    network.validators[0].wait_for_vote();
    assert_eq!(network.validators[0].find_log_entries("fenced").len(), 0);
    assert_serves_all_handoffs(&network);
    network.pay_merchant("0.50");
    network.wait_for_balance(&network.merchant, "USD", "7.50", "");
    network.assert_nobody_is_slashed();
}

#[test]
fn pruning_bounds_the_files_unless_the_node_is_an_archive() {
    let workspace = Workspace::create();
    let mut network = Network::assemble_traced(&workspace, "", SHORT_RETENTION);
    network.validators[1].set_config("storage.archive = true");
    network.start_nodes();
    let first_segment = network.validators[1].list_data_files("blocks", "log").remove(0);
    network.validators[1].wait_for_blocks(120);
    network.validators[..2].iter_mut().for_each(Node::stop_process);
    let measure_log = |node: &Node| -> u64 {
        node.list_data_files("blocks", "log").iter().map(|path| path.metadata().unwrap().len()).sum()
    };
    let (pruned_size, archived_size) = (measure_log(&network.validators[0]), measure_log(&network.validators[1]));
    // The log holds at most three snapshot intervals and two partial segments, of the 120 blocks.
    assert!(pruned_size <= archived_size * 3 * 8 / 120 + 2 * 8192, "{pruned_size} of {archived_size} bytes remain");
    assert!(first_segment.exists());
    // A third snapshot exists between its publication and the removal of the oldest.
    assert!((2..=3).contains(&network.validators[0].list_data_files("snapshots", "snapshot").len()));
}

#[test]
fn gateway_takes_blocks_from_the_only_peer_that_retains_them() {
    let workspace = Workspace::create();
    let mut network = Network::assemble_traced(&workspace, "", SHORT_RETENTION);
    network.validators[3].set_config("storage.archive = true");
    network.start_archives_first(3);
    let payment = network.pay_merchant("7");
    wait_for_pruning(&network.validators[..3]);
    network.gateway.wipe_disk();
    network.gateway.start_process();
    network.gateway.wait_for_status("is caught up", |status| status.is_caught_up);
    network.gateway.wait_for_blocks(2);
    assert_eq!(network.gateway.find_log_entries("downloaded a snapshot").len(), 0);
    workspace.run_command("light init --state light.state --genesis genesis.json");
    let (url, id) = (network.gateway.get_gateway_url(), payment["id"].as_str().unwrap());
    workspace.run_command(&format!("light fetch-proof --state light.state --gateway {url} --output old.proof {id}"));
}

#[test]
fn archive_does_not_replace_its_blocks_with_a_snapshot() {
    let workspace = Workspace::create();
    let mut network = Network::assemble_traced(&workspace, "", SHORT_RETENTION);
    network.validators[0].set_config("storage.archive = true");
    network.start_nodes();
    let (archive, peers) = network.validators.split_first_mut().unwrap();
    archive.stop_process();
    let segments = archive.list_data_files("blocks", "log");
    wait_for_pruning(peers.iter().chain([&network.gateway]));
    archive.start_process();
    wait_until("the archive has refused", || !archive.find_log_entries("would delete this archive").is_empty());
    archive.stop_process();
    // It has appended consensus state meanwhile, which can start another segment.
    assert!(archive.list_data_files("blocks", "log").starts_with(&segments));
    assert_eq!(archive.find_log_entries("downloading a snapshot").len(), 0);
    archive.set_config("storage.archive = false");
    assert_loads_peer_snapshot(archive);
}

fn damage_file(path: &Path) {
    let mut bytes = std::fs::read(path).unwrap();
    let index = bytes.len() / 2;
    bytes[index] ^= 1;
    std::fs::write(path, bytes).unwrap();
}

#[test]
fn damaged_snapshots_are_replaced_by_an_older_one_or_a_peers() {
    let workspace = Workspace::create();
    let mut network = start_pruned_network(&workspace);
    let node = &mut network.validators[0];
    node.stop_process();
    let mut snapshots = node.list_data_files("snapshots", "snapshot");
    damage_file(&snapshots.pop().unwrap());
    node.start_process();
    node.wait_for_vote();
    let expected_height = parse_file_number(snapshots.last().unwrap()).to_string();
    assert_eq!(node.find_log_entries("loaded the ledger")[0]["snapshot_height"], expected_height);
    assert_eq!(node.find_log_entries("removing an unusable snapshot").len(), 1);

    node.stop_process();
    node.list_data_files("snapshots", "snapshot").iter().for_each(|path| damage_file(path));
    assert_loads_peer_snapshot(node);
    node.wait_for_vote();
    assert_eq!(node.find_log_entries("fenced").len(), 0);
    network.assert_nobody_is_slashed();
}

#[test]
fn validator_with_a_corrupt_log_keeps_its_signer_file_and_is_not_fenced() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    let node = &mut network.validators[0];
    node.wait_for_vote();
    node.stop_process();
    damage_file(&node.list_data_files("blocks", "log")[0]);
    let error = node.run_failing_command("node");
    assert!(error.contains(".log is corrupt at offset "), "{error}");
    for directory_name in ["blocks", "history", "snapshots", "terms"] {
        std::fs::remove_dir_all(node.get_path("data").join(directory_name)).unwrap();
    }
    node.start_process();
    node.wait_for_vote();
    assert_eq!(node.find_log_entries("fenced").len(), 0);
    network.assert_nobody_is_slashed();
}

#[test]
fn node_starts_from_stores_of_different_ages() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", SHORT_RETENTION);
    let (node, old_directory) = (&mut network.validators[0], workspace.get_path("old-data"));
    node.wait_for_blocks(EPOCH_LENGTH);
    node.stop_process();
    copy_files(&node.get_path("data"), &old_directory, |_| true);
    node.start_process();
    node.wait_for_blocks(2 * EPOCH_LENGTH);
    for directory_name in ["history", "terms", "snapshots", "blocks"] {
        let (node, peer) = (&mut network.validators[0], &network.gateway);
        node.kill_process();
        let directory = node.get_path("data").join(directory_name);
        std::fs::remove_dir_all(&directory).unwrap();
        copy_files(&old_directory.join(directory_name), &directory, |_| true);
        node.start_process();
        let height = peer.wait_for_blocks(2).finalized.height;
        node.wait_for_status("has caught up", |status| status.is_caught_up && status.finalized.height >= height);
        node.wait_for_vote();
    }
    network.assert_nobody_is_slashed();
}
