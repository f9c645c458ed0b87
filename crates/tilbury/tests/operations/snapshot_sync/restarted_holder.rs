//! A download that outlasts its holder's retention of the snapshot, and the holder's process.

use serde_json::json;
use tilbury_types::Address;

use crate::monitoring::set_conditions;
use crate::network::Network;
use crate::node::parse_file_number;
use crate::workspace::{Workspace, wait_until};

/// The snapshot has 12 MB, which take over 3 minutes at `download_mbit_per_second`.
const ACCOUNT_COUNT: usize = 200_000;

#[test]
fn download_of_a_pruned_snapshot_continues_after_its_only_holder_restarts() {
    let workspace = Workspace::create();
    let mut network = Network::prepare_ceremony(&workspace, 1, "is_test_network = true");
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
    let has_chunk = |path: &std::path::PathBuf| path.metadata().is_ok_and(|metadata| metadata.len() > 100_000);
    gateway.fetch_status();
    wait_until("a chunk is stored", || gateway.list_data_files("snapshots", "download").iter().any(has_chunk));
    let height = parse_file_number(&gateway.list_data_files("snapshots", "download")[0]);
    wait_until("the holder has pruned that snapshot", || {
        holder.list_data_files("snapshots", "snapshot").iter().all(|path| parse_file_number(path) > height)
    });
    holder.kill_process();
    holder.start_process();
    set_conditions(gateway, &json!({}));
    gateway.wait_for_status("is caught up", |status| status.is_caught_up);
    assert_eq!(gateway.find_log_entries("downloaded a snapshot")[0]["height"], height.to_string());
}
