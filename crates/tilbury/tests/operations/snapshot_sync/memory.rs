//! The memory of a node that loads a peer's snapshot.

use tilbury_types::Address;

use super::{assert_loads_peer_snapshot, wait_for_pruning};
use crate::network::{Network, SHORT_RETENTION};
use crate::workspace::{Workspace, wait_until};

/// A fifth of the memory must exceed the buffers of the download, which take about 40 MB for any state.
const ACCOUNT_COUNT: usize = 1_200_000;

#[test]
fn snapshot_of_a_peer_is_not_loaded_beside_the_ledger() {
    let workspace = Workspace::create();
    let mut network = Network::prepare_ceremony(&workspace, 1, "");
    let rows: String = (0..ACCOUNT_COUNT).map(|_| format!("{},USD,1\n", Address(rand::random()))).collect();
    workspace.write_file("balances.csv", [workspace.read_file("balances.csv"), rows.into_bytes()].concat());
    network.assemble_genesis();
    network.validators[0].set_config(SHORT_RETENTION);
    network.gateway.start_process();
    wait_until("the gateway has a ledger", || !network.gateway.find_log_entries("loaded the ledger").is_empty());
    let usual_kib = network.gateway.read_peak_memory_kib();
    network.gateway.stop_process();
    network.validators[0].start_process();
    network.validators[0].wait_for_blocks(1);
    wait_for_pruning(&network.validators);
    assert_loads_peer_snapshot(&mut network.gateway);
    let peak_kib = network.gateway.read_peak_memory_kib();
    println!("peak_kib {peak_kib}, usual_kib {usual_kib}");
    assert!(peak_kib < usual_kib * 6 / 5, "the node held two ledgers: {peak_kib} KiB against {usual_kib}");
}
