//! A chain of release 0.1.0 whose seats were killed while they held votes of protocol version 1 for unfinalized blocks.

use serde_json::{Value, json};
use tilbury_devnet::PortLease;
use tilbury_node::{ChainWriter, read_genesis_file};
use tilbury_types::{BlockId, Height, MAX_FINALITY_LAG};

use crate::network::{EPOCH_LENGTH, select_ports};
use crate::node::{GATEWAY_CONFIG, Node, PORTS_PER_NODE, VALIDATOR_CONFIG};
use crate::stored_formats::{STORAGE_CONFIG, copy_files, format_seed, get_fixture_directory, read_whole_chain};
use crate::workspace::Workspace;

/// The number of blocks after the upgrade within which the current binary finalizes a root of its own.
const MAX_WINDOW_LENGTH: u64 = EPOCH_LENGTH + 2 * MAX_FINALITY_LAG;

/// Returns the final blocks of a stopped `node`, from genesis to `last_height`.
fn read_final_blocks(workspace: &Workspace, node: &Node, last_height: Height) -> Vec<BlockId> {
    let genesis = read_genesis_file(&workspace.get_path("genesis.json")).unwrap();
    let (ChainWriter { stores, .. }, _) = ChainWriter::open(&node.get_path("data"), &genesis, 1 << 20).unwrap();
    let read_id = |height| stores.history.read_header(Height(height)).unwrap().unwrap().compute_id();
    (0..=last_height.0).map(read_id).collect()
}

/// Starts the gateway and the four seats. The last `absent_seat_count` start only after the others have finalized an epoch.
fn assert_chain_continues(absent_seat_count: usize) {
    let workspace = Workspace::create();
    copy_files(&get_fixture_directory("killed-0.1.0"), &workspace.get_path(""), |_| true);
    let expected: Value = serde_json::from_slice(&workspace.read_file("expected.json")).unwrap();
    let names = ["gateway", "validator-0", "validator-1", "validator-2", "validator-3"];
    let lease = PortLease::acquire(names.len() * PORTS_PER_NODE).unwrap();
    let mut nodes: Vec<Node> = Vec::new();
    let mut final_blocks = Vec::new();
    for (index, name) in names.into_iter().enumerate() {
        let template = if name == "gateway" { GATEWAY_CONFIG } else { VALIDATOR_CONFIG };
        let node = Node::create(&workspace, name, template, select_ports(&lease, index));
        let seeds = nodes.iter().map(format_seed).collect::<Vec<_>>().join(", ");
        node.set_config(&format!("network = {{ peers = 'any', seeds = [{seeds}] }}\n{STORAGE_CONFIG}"));
        let block = read_whole_chain(&workspace, &node)["finalized"].take();
        final_blocks.push(block);
        nodes.push(node);
    }

    // Each signer directory is a copy, so the operators confirm the chain's last final block.
    let block = final_blocks.iter().max_by_key(|block| block["height"].as_u64()).unwrap();
    for validator in &nodes[1..] {
        validator.run_command(&format!("node --trust-block {}:{}", block["height"], block["hash"].as_str().unwrap()));
    }

    let (first_nodes, absent_nodes) = nodes.split_at_mut(names.len() - absent_seat_count);
    first_nodes.iter_mut().for_each(Node::start_process);
    first_nodes[0].wait_for_blocks(EPOCH_LENGTH);
    absent_nodes.iter_mut().for_each(Node::start_process);
    nodes[4].wait_for_status("signs", |status| status.is_caught_up && status.seat.is_some() && !status.is_fenced);
    let window_end = Height(block["height"].as_u64().unwrap() + MAX_WINDOW_LENGTH);
    for node in &nodes {
        node.wait_for_status("has passed the upgrade's window", |status| status.finalized.height > window_end);
    }
    // The quorum now needs the last seat.
    nodes[1].stop_process();
    let last_height = Height(nodes[0].fetch_status().finalized.height.0 + 4);
    for node in nodes[2..].iter().chain([&nodes[0]]) {
        node.wait_for_status("finalizes without the first seat", |status| {
            assert!(status.head.height.0 - status.finalized.height.0 <= MAX_FINALITY_LAG, "{status:?}");
            status.is_caught_up && status.finalized.height >= last_height
        });
    }
    let chain = format!("--genesis genesis.json --gateway {}", nodes[0].get_gateway_url());
    let account =
        workspace.run_command(&format!("balance {chain} {}", expected["addresses"]["supplier"].as_str().unwrap()));
    assert_eq!(account[0]["balances"][0]["value"], "12.50");

    assert!(nodes.iter().all(|node| node.find_log_entries("fenced").is_empty()));

    let expected_blocks = read_final_blocks(&workspace, &nodes[1], window_end);
    for block in final_blocks {
        assert_eq!(json!(expected_blocks[block["height"].as_u64().unwrap() as usize]), block);
    }
    nodes.remove(1);
    for mut node in nodes {
        node.stop_process();
        assert_eq!(read_final_blocks(&workspace, &node, window_end), expected_blocks, "{}", node.name);
    }
}

#[test]
fn killed_chain_of_version_0_1_continues_with_three_of_four_seats() {
    assert_chain_continues(1);
}

#[test]
fn killed_chain_of_version_0_1_continues_with_all_seats() {
    assert_chain_continues(0);
}
