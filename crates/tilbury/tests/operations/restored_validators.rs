//! Nodes that start with an old copy of their data, with the data of another fork, or with an exported signer file.

use std::process::Command;
use std::time::{Duration, SystemTime};

use crate::closed_mesh::start_closed_network;
use crate::frozen_bridge::start_fork;
use crate::network::{EPOCH_LENGTH, Network};
use crate::node::Node;
use crate::workspace::{Workspace, wait_until};

fn back_up_data(node: &mut Node) {
    node.stop_process();
    copy_data(node);
}

fn copy_data(node: &Node) {
    let paths = ["data", "backup"].map(|name| node.get_path(name));
    assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
}

fn restore_data(node: &mut Node) {
    node.wipe_disk();
    std::fs::rename(node.get_path("backup"), node.get_path("data")).unwrap();
}

fn wait_for_unconfirmed_state(node: &Node) {
    wait_until(&format!("{} reports an unconfirmed state", node.name), || {
        assert_eq!(node.read_votes(), []);
        node.fetch_admin_page("/ready").is_some_and(|(_, body)| body.starts_with("unconfirmed state"))
    });
}

#[test]
fn restored_quorum_signs_nothing_until_the_newer_seat_fences_it() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    network.validators[..3].iter_mut().for_each(back_up_data);
    network.validators[..3].iter_mut().for_each(Node::start_process);
    let finalized = network.validators[3].wait_for_blocks(8).finalized;
    network.gateway.kill_process();
    network.validators[3].kill_process();
    network.validators[..3].iter_mut().for_each(restore_data);
    network.validators[..3].iter_mut().for_each(Node::start_process);
    network.validators[..3].iter().for_each(wait_for_unconfirmed_state);

    network.validators[3].start_process();
    for node in &network.validators[..3] {
        node.wait_for_status("has the later blocks", |status| status.finalized >= finalized);
        let votes = node.read_votes();
        assert!(votes.iter().all(|vote| vote.source.height >= finalized.height), "{finalized:?}: {votes:?}");
    }
}

/// Releases up to 0.4.0 wrote no `signer/origin`.
#[test]
fn quorum_that_is_restored_from_backups_without_an_origin_file_signs_nothing() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    network.validators[3].kill_process();
    let nodes = &mut network.validators[..3];
    nodes.iter().for_each(|node| _ = node.wait_for_vote());
    nodes.iter_mut().for_each(Node::stop_process);
    for node in nodes.iter_mut() {
        std::fs::remove_file(node.get_path("data/signer/origin")).unwrap();
        copy_data(node);
        node.set_config("data_directory = 'backup'");
        node.start_process();
    }
    nodes.iter().for_each(wait_for_unconfirmed_state);
}

#[test]
fn quorum_on_copied_disks_resumes_after_a_confirmation() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    network.validators[3].kill_process();
    let nodes = &mut network.validators[..3];
    nodes.iter_mut().for_each(back_up_data);
    for node in nodes.iter_mut() {
        node.set_config("data_directory = 'backup'");
        node.start_process();
    }
    nodes.iter().for_each(wait_for_unconfirmed_state);
    let block = nodes.iter().map(|node| node.fetch_status().finalized).max().unwrap();
    // These two are over a third of the stake, which the third node follows.
    for node in &mut nodes[..2] {
        node.stop_process();
        node.run_command(&format!("node --trust-block {}:{}", block.height, block.hash));
        node.start_process();
    }
    network.gateway.wait_for_blocks(4);
}

/// Returns a network whose first three validators are stopped and have copied data directories. The chain's time is
/// `offset_ms` ahead of the wall clock.
fn copy_quorum_with_clock_offset(workspace: &Workspace, offset_ms: i64) -> Network<'_> {
    let genesis_time = humantime::format_rfc3339_seconds(SystemTime::now() - Duration::from_secs(60));
    let config = format!("testing.conditions = {{ clock_offset_ms = {offset_ms} }}");
    let mut network = Network::start_traced(workspace, &format!("genesis_time = {genesis_time}"), &config);
    network.validators.iter().for_each(|node| _ = node.wait_for_vote());
    network.validators.iter().for_each(|node| _ = node.wait_for_blocks(1));
    network.validators[3].stop_process();
    for node in &mut network.validators[..3] {
        back_up_data(node);
        node.set_config("data_directory = 'backup'");
    }
    network
}

#[test]
fn copied_quorum_signs_nothing_although_its_wall_clocks_precede_the_last_block() {
    let workspace = Workspace::create();
    let mut network = copy_quorum_with_clock_offset(&workspace, 50_000);
    network.validators[..3].iter_mut().for_each(Node::start_process);
    network.validators[..3].iter().for_each(wait_for_unconfirmed_state);
}

#[test]
fn copies_that_have_continued_the_chain_are_originals_although_their_wall_clocks_were_ahead() {
    let workspace = Workspace::create();
    let mut network = copy_quorum_with_clock_offset(&workspace, -50_000);
    // The two copies need two signing originals. The second start has only one.
    network.validators[2].set_config("data_directory = 'data'");
    network.validators.iter_mut().for_each(Node::start_process);
    network.validators.iter().for_each(|node| _ = node.wait_for_vote());
    network.validators.iter().for_each(|node| _ = node.wait_for_blocks(2));
    network.validators.iter_mut().for_each(Node::stop_process);
    network.validators[..3].iter_mut().for_each(Node::start_process);
    network.validators[0].wait_for_blocks(4);
}

#[test]
fn restored_founder_of_a_closed_mesh_catches_up_from_a_peer_that_its_state_does_not_list() {
    let workspace = Workspace::create();
    let mut network = start_closed_network(&workspace, 1);
    back_up_data(&mut network.validators[0]);
    network.validators[0].start_process();
    network.gateway.wait_for_blocks(2);
    let (peer, key) = network.start_unlisted_gateway(&[]);
    network.run_authority_command(&format!("list-gateway --network-key {key}"));
    network.gateway.kill_process();
    let height = network.validators[0].wait_for_blocks(16).finalized.height;
    let finalized = peer.wait_for_status("follows the founder", |status| status.finalized.height >= height).finalized;

    let founder = &mut network.validators[0];
    restore_data(founder);
    founder.start_process();
    founder.wait_for_status("is fenced", |status| status.is_fenced && status.finalized >= finalized);
}

/// Returns stopped validators, the stopped gateway of the last one's longer fork, and the others' final block.
fn create_longer_fork(workspace: &Workspace) -> (Network<'_>, Node<'_>, String) {
    let mut network = Network::assemble_traced(workspace, "parameters.epoch_length = 10000", "network.peers = 'any'");
    let [mut first_twin, mut second_twin, mut fork_gateway] = start_fork(&mut network);
    let block = network.validators[0].fetch_status().finalized;
    network.validators[..3].iter_mut().for_each(Node::stop_process);
    let height = network.gateway.fetch_status().finalized.height.0 + 40;
    fork_gateway.wait_for_status("is ahead", |status| status.finalized.height.0 > height);
    for node in [&mut first_twin, &mut second_twin, &mut fork_gateway, &mut network.validators[3]] {
        node.stop_process();
        node.set_config("testing.conditions = {}");
    }
    (network, fork_gateway, format!("{}:{}", block.height, block.hash))
}

/// Without `--trust-block`, the validators cannot tell that gateway from the survivor of a chain that they have forked.
#[test]
#[should_panic(expected = "known issue: the validators stop")]
fn known_issue_gateway_of_a_longer_fork_stops_an_unconfirmed_chain() {
    let workspace = Workspace::create();
    let (mut network, mut fork_gateway, _) = create_longer_fork(&workspace);
    network.validators[..3].iter_mut().for_each(Node::start_process);
    network.validators[0].wait_for_blocks(1);
    fork_gateway.start_process();
    let is_always_caught_up = (0..300).all(|_| {
        std::thread::sleep(Duration::from_millis(100));
        network.validators[..3].iter().all(|node| node.fetch_status().is_caught_up)
    });
    assert!(is_always_caught_up, "known issue: the validators stop");
}

#[test]
fn nodes_of_a_longer_abandoned_fork_stop_no_validator_of_the_confirmed_chain() {
    let workspace = Workspace::create();
    let (mut network, mut fork_gateway, block) = create_longer_fork(&workspace);
    let wait_for_refusal = |node: &Node| {
        wait_until("a session is refused", || {
            let entries = node.find_log_entries("cannot connect to peer");
            entries.iter().any(|entry| entry["cause"].as_str().unwrap().contains("the chain has forked"))
        });
    };
    for node in &mut network.validators[..3] {
        node.run_command(&format!("node --trust-block {block}"));
    }
    fork_gateway.start_process();
    network.validators.iter_mut().rev().for_each(Node::start_process);
    wait_for_refusal(&fork_gateway);
    wait_for_refusal(&network.validators[3]);
    network.validators[0].wait_for_blocks(4);
}

#[test]
fn exported_signer_votes_again_only_after_an_import() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    let node = &mut network.validators[0];
    node.stop_process();
    node.run_command("signer export --output signer.json");
    node.start_process();
    node.wait_for_blocks(1);
    assert!(node.wait_for_blocks(3 * EPOCH_LENGTH).is_fenced);
    assert_eq!(node.read_votes(), []);
    node.stop_process();
    node.run_command("signer import --input signer.json");
    node.start_process();
    node.wait_for_vote();
}

#[test]
fn cancelled_move_of_half_of_the_stake_resumes_the_chain_but_an_older_export_fences() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    network.validators.iter().for_each(|node| _ = node.wait_for_vote());
    network.validators[..2].iter_mut().for_each(Node::stop_process);
    for node in &mut network.validators[..2] {
        node.run_command(&format!("signer export --output {}.export", node.name));
        assert!(node.run_command(&format!("signer import --input {}.export", node.name))["fence"].is_null());
        node.start_process();
    }
    let node = &mut network.validators[0];
    node.wait_for_blocks(4);
    node.stop_process();
    node.run_command("signer export --output later.export");
    assert_eq!(node.run_command("signer import --input validator-0.export")["fence"], "awaiting_nonce");
}

/// Moves the stopped `node` to the data directory `name`, with the export file `NODE.name`.
fn move_signer(node: &Node, name: &str) {
    node.run_command(&format!("signer export --output {}.{name}", node.name));
    node.set_config(&format!("data_directory = '{name}'"));
    node.run_command(&format!("signer import --input {}.{name}", node.name));
}

/// Moves the stopped `node` to a directory that has its blocks, and starts it.
fn start_on_new_directory(node: &mut Node) {
    copy_data(node);
    std::fs::remove_dir_all(node.get_path("backup/signer")).unwrap();
    move_signer(node, "backup");
    node.start_process();
}

#[test]
fn quorum_that_cancels_a_completed_move_signs_nothing_although_every_seat_answers() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    network.gateway.kill_process();
    network.validators[3].kill_process();
    let nodes = &mut network.validators[..3];
    nodes.iter().for_each(|node| _ = node.wait_for_vote());
    nodes.iter_mut().for_each(Node::stop_process);
    nodes.iter_mut().for_each(start_on_new_directory);
    nodes[0].wait_for_blocks(8);
    nodes.iter_mut().for_each(Node::stop_process);
    for node in nodes {
        node.set_config("data_directory = 'data'");
        node.run_command(&format!("signer import --input {}.backup", node.name));
    }
    network.validators.iter_mut().for_each(Node::start_process);
    network.validators[3].wait_for_status("has ended its wait at start", |status| status.is_caught_up);
    // The others would end theirs at about the same time.
    std::thread::sleep(Duration::from_secs(3));
    network.validators[..3].iter().for_each(wait_for_unconfirmed_state);
}

#[test]
fn directory_that_imports_the_export_of_its_successor_is_a_copy_and_follows_the_signing_seats() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    let node = &mut network.validators[0];
    node.stop_process();
    start_on_new_directory(node);
    node.wait_for_vote();
    node.stop_process();
    move_signer(node, "data");
    let config = tilbury_node::NodeConfig::read_file(&node.get_path("node.toml")).unwrap();
    assert!(tilbury_node::is_signer_origin_unproven(&config).unwrap());
    node.start_process();
    node.wait_for_vote();
}

#[test]
fn exported_node_that_runs_again_leaves_its_network_key_to_its_successor() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    let (old_node, successor) = (&mut network.validators[0], &mut network.spare);
    old_node.stop_process();
    old_node.run_command("signer export --output signer.json");
    old_node.start_process();
    assert_ne!(old_node.wait_for_blocks(2).network_key.to_string(), old_node.show_key("network.key"));
    successor.set_config("vote_key_file = '../validator-0/vote.key'\nnetwork_key_file = '../validator-0/network.key'");
    successor.run_command("signer import --input signer.json");
    successor.start_process();
    successor.wait_for_vote();
}

#[test]
fn directory_that_imports_the_export_of_a_copy_is_a_copy() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    let node = &mut network.validators[0];
    node.wait_for_vote();
    back_up_data(node);
    let is_copy = || {
        let config = tilbury_node::NodeConfig::read_file(&node.get_path("node.toml")).unwrap();
        tilbury_node::is_signer_origin_unproven(&config).unwrap()
    };
    move_signer(node, "first");
    assert!(!is_copy());
    node.set_config("data_directory = 'data'");
    node.run_command("signer import --input validator-0.first");
    move_signer(node, "after-cancellation");
    assert!(is_copy());
    node.set_config("data_directory = 'backup'");
    move_signer(node, "after-restore");
    assert!(is_copy());
}
