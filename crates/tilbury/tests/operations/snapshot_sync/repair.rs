//! A node whose own snapshots each have a damaged chunk.

use tilbury_types::Address;

use super::{damage_file, wait_for_pruning};
use crate::network::{Network, SHORT_RETENTION};
use crate::workspace::Workspace;

/// The snapshot then has four chunks of accounts.
const ACCOUNT_COUNT: usize = 40_000;

#[test]
fn node_downloads_only_the_damaged_chunk_of_its_snapshot() {
    let workspace = Workspace::create();
    let mut network = Network::prepare_ceremony(&workspace, 1, "");
    let rows: String = (0..ACCOUNT_COUNT).map(|_| format!("{},USD,1\n", Address(rand::random()))).collect();
    workspace.write_file("balances.csv", [workspace.read_file("balances.csv"), rows.into_bytes()].concat());
    network.assemble_genesis();
    for node in [&mut network.validators[0], &mut network.gateway] {
        node.set_config(SHORT_RETENTION);
        node.set_config("storage.snapshot_interval_blocks = 40");
        node.start_process();
    }
    let node = &mut network.gateway;
    node.wait_for_blocks(1);
    wait_for_pruning([&*node]);
    node.stop_process();
    node.list_data_files("snapshots", "snapshot").iter().for_each(|path| damage_file(path));
    node.start_process();
    node.wait_for_status("is caught up", |status| status.is_caught_up);
    let entry = &node.find_log_entries("downloaded a snapshot")[0];
    let [downloaded_size, reused_size] = ["downloaded_size", "reused_size"].map(|name| entry[name].as_u64().unwrap());
    assert!(downloaded_size > 0 && reused_size > 5 * downloaded_size / 2, "{entry}");
}
