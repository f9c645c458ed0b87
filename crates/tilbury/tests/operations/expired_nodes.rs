//! Nodes whose state is older than the trusting period.

use tilbury_types::{BlockId, Hash};

use crate::network::{Network, SHORT_RETENTION};
use crate::node::{Node, parse_file_number};
use crate::workspace::{Workspace, wait_until};

/// Returns a workspace on tmpfs, if there is one. A busy disk can stall all nodes for a trusting period of a few seconds.
pub(crate) fn create_memory_workspace() -> Workspace {
    tempfile::tempdir_in("/dev/shm").map_or_else(|_| Workspace::create(), Workspace)
}

pub(crate) fn set_trusted_block(node: &Node, block: BlockId) {
    node.set_config(&format!("sync.trusted_block = {{ height = {}, hash = '{}' }}", block.height, block.hash));
}

/// Restarts a halted chain whose state has expired, by the runbook. Every node is running.
pub(crate) fn resume_expired_chain(network: &mut Network) {
    let mut nodes: Vec<_> = network.validators.iter_mut().chain([&mut network.gateway]).collect();
    let statuses = nodes.iter().map(|node| node.wait_for_status("has expired", |status| status.needs_trusted_block));
    let BlockId { height, hash } = statuses.map(|status| status.finalized).max().unwrap();
    // A confirmation expires too, so all nodes stop before the first one.
    nodes.iter_mut().for_each(|node| node.stop_process());
    for node in &nodes {
        node.run_command(&format!("node --trust-block {height}:{hash}"));
    }
    nodes.into_iter().for_each(Node::start_process);
}

#[test]
fn wiped_validator_of_an_old_chain_follows_nothing_until_its_operator_names_a_block() {
    let workspace = create_memory_workspace();
    let mut network = Network::start_traced(&workspace, "parameters.trusting_period_ms = 10000", "");
    network.gateway.wait_for_status("is older than the trusting period", |status| status.finalized_slot.0 > 40);
    let node = &mut network.validators[0];
    node.wipe_disk();
    node.start_process();
    node.wait_for_status("has peers", |status| status.peer_count > 0);
    let trusted_block = network.gateway.wait_for_blocks(8).finalized;
    let status = node.fetch_status();
    assert_eq!((status.finalized.height.0, status.is_caught_up), (0, false));
    assert_eq!(node.fetch_metric("tilbury_needs_trusted_block"), 1.0);
    assert!(node.fetch_admin_page("/ready").unwrap().1.contains("sync.trusted_block"));

    node.stop_process();
    set_trusted_block(node, trusted_block);
    node.start_process();
    node.wait_for_vote();
    assert_eq!(node.fetch_metric("tilbury_needs_trusted_block"), 0.0);
    network.assert_nobody_is_slashed();

    let node = &mut network.validators[0];
    node.stop_process();
    set_trusted_block(node, BlockId { hash: Hash::ZERO, ..trusted_block });
    assert!(node.run_failing_command("node").contains(&format!("holds block {}", trusted_block.hash)));
}

#[test]
fn chain_that_has_halted_for_a_trusting_period_continues_only_from_a_confirmed_block() {
    let workspace = create_memory_workspace();
    let mut network = Network::prepare_ceremony(&workspace, 1, "parameters.trusting_period_ms = 20000");
    network.assemble_genesis();
    let node = &mut network.validators[0];
    node.start_process();
    set_trusted_block(node, node.wait_for_blocks(2).finalized);
    node.stop_process();
    std::thread::sleep(std::time::Duration::from_secs(21));
    node.start_process();
    let BlockId { height, hash } = node.wait_for_status("has expired", |status| status.needs_trusted_block).finalized;
    // Its own seat is a quorum, and its wait at start lasts 1 s.
    std::thread::sleep(std::time::Duration::from_secs(3));
    let status = node.fetch_status();
    assert_eq!((status.finalized.height, status.is_caught_up), (height, false));
    node.stop_process();
    assert!(node.run_failing_command("signer recover").contains("has expired"));
    assert!(node.run_failing_command(&format!("node --trust-block {height}:{}", Hash::ZERO)).contains("holds block"));
    node.run_command(&format!("node --trust-block {height}:{hash}"));
    node.start_process();
    node.wait_for_blocks(4);
}

#[test]
fn block_whose_header_is_pruned_is_not_confirmed() {
    let workspace = Workspace::create();
    let mut network = Network::prepare_ceremony(&workspace, 1, "parameters.slot_duration_ms = 100");
    network.assemble_genesis();
    let node = &mut network.validators[0];
    node.set_config(SHORT_RETENTION);
    node.start_process();
    node.wait_for_blocks(1);
    wait_until("block 1 is pruned", || parse_file_number(&node.list_data_files("blocks", "log")[0]) > 0);
    node.stop_process();
    std::fs::remove_dir_all(node.get_path("data/history")).unwrap();
    let error = node.run_failing_command(&format!("node --trust-block 1:{}", Hash::ZERO));
    assert!(error.contains("the header at height 1 is pruned"), "{error}");
}
