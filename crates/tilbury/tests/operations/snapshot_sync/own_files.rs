//! A node that cannot use one of its files deletes none of the others.

use std::fs;

use tilbury_node::ChainWriter;
use tilbury_types::Height;

use super::{start_pruned_network, wait_for_pruning};
use crate::network::{Network, SHORT_RETENTION};
use crate::workspace::{Workspace, wait_until};

#[test]
fn unreadable_snapshot_stops_the_node_and_is_kept() {
    let workspace = Workspace::create();
    let mut network = start_pruned_network(&workspace);
    let node = &mut network.validators[0];
    node.stop_process();
    let snapshots = node.list_data_files("snapshots", "snapshot");
    let (path, moved_path) = (snapshots.last().unwrap(), workspace.get_path("moved.snapshot"));
    // A link to a directory can be opened and removed, and each read of it fails with EISDIR.
    fs::rename(path, &moved_path).unwrap();
    std::os::unix::fs::symlink(node.get_path("data"), path).unwrap();
    node.start_process();
    let error = node.wait_for_failure();
    assert!(error.contains("cannot read") && error.contains(".snapshot"), "{error}");
    assert_eq!(node.list_data_files("snapshots", "snapshot"), snapshots);

    fs::rename(&moved_path, path).unwrap();
    node.start_process();
    node.wait_for_vote();
}

#[test]
fn lost_segment_above_every_snapshot_stops_the_node_and_a_lost_index_is_rebuilt() {
    let workspace = Workspace::create();
    let mut network = Network::assemble_traced(&workspace, "", "storage = { segment_bytes = 8192 }");
    network.start_nodes();
    let node = &mut network.validators[0];
    node.wait_for_blocks(1);
    wait_until("three segments are sealed", || node.list_data_files("blocks", "index").len() >= 3);
    node.stop_process();
    let index_path = node.list_data_files("blocks", "index").remove(1);
    let path = index_path.with_extension("log");
    let moved_path = workspace.get_path("moved.log");
    fs::rename(&path, &moved_path).unwrap();
    node.start_process();
    let error = node.wait_for_failure();
    assert!(error.contains("cannot open") && error.contains("1.log"), "{error}");

    fs::rename(&moved_path, &path).unwrap();
    fs::remove_file(&index_path).unwrap();
    node.start_process();
    node.wait_for_vote();
    assert!(index_path.exists());
}

#[test]
fn snapshots_are_kept_while_their_blocks_are_missing() {
    let workspace = Workspace::create();
    let mut network = start_pruned_network(&workspace);
    network.validators.iter_mut().chain([&mut network.gateway]).for_each(|node| node.stop_process());
    let node = &mut network.validators[0];
    let snapshots = node.list_data_files("snapshots", "snapshot");
    fs::remove_dir_all(node.get_path("data/blocks")).unwrap();
    node.remove_config_key("allocations_file");
    node.start_process();
    wait_until("the node waits", || !node.find_log_entries("waiting for a peer's snapshot").is_empty());
    assert_eq!(node.list_data_files("snapshots", "snapshot"), snapshots);
}

#[test]
fn archive_restores_its_headers_and_terms_without_a_peer() {
    let workspace = Workspace::create();
    let mut network = Network::assemble_traced(&workspace, "", SHORT_RETENTION);
    network.gateway.set_config("storage.archive = true");
    network.start_archives_first(0);
    let finalized = network.gateway.wait_for_status("is in term 2", |status| status.term.0 >= 2).finalized;
    network.validators.iter_mut().chain([&mut network.gateway]).for_each(|node| node.stop_process());
    let archive = &mut network.gateway;
    archive.remove_config_key("allocations_file");
    for directory_name in ["data/history", "data/terms"] {
        fs::remove_dir_all(archive.get_path(directory_name)).unwrap();
    }
    archive.start_process();
    wait_until("the archive has loaded its ledger", || !archive.find_log_entries("loaded the ledger").is_empty());
    archive.stop_process();
    let genesis = serde_json::from_slice(&workspace.read_file("genesis.json")).unwrap();
    let (writer, _) = ChainWriter::open(&archive.get_path("data"), &genesis, u64::MAX).unwrap();
    let (_, headers) = writer.stores.history.read_headers(Height(0)..=finalized.height).unwrap().unwrap();
    assert_eq!(headers.last().unwrap().compute_id(), finalized);
    drop(writer);

    network.validators.iter_mut().chain([&mut network.gateway]).for_each(|node| node.start_process());
    network.gateway.wait_for_blocks(4);
    super::assert_serves_all_handoffs(&network);
    assert_eq!(network.gateway.find_log_entries("downloading a snapshot").len(), 0);
}

#[test]
fn archive_without_snapshots_keeps_its_blocks() {
    let workspace = Workspace::create();
    let mut network = Network::assemble_traced(&workspace, "", SHORT_RETENTION);
    network.gateway.set_config("storage.archive = true");
    network.start_nodes();
    let archive = &mut network.gateway;
    archive.stop_process();
    archive.remove_config_key("allocations_file");
    fs::remove_dir_all(archive.get_path("data/snapshots")).unwrap();
    let segments = archive.list_data_files("blocks", "log");
    wait_for_pruning(&network.validators);
    archive.start_process();
    wait_until("the archive has refused", || !archive.find_log_entries("would delete this archive").is_empty());
    archive.stop_process();
    assert!(archive.list_data_files("blocks", "log").starts_with(&segments));
}
