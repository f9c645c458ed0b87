//! Lost, old, moved and duplicated signer files.

mod failed_links;

use serde_json::{Value, json};
use tilbury_storage::{FileFormat, write_atomic_file};
use tilbury_types::{Hash, Height, Slot, Term, encode};

use crate::network::Network;
use crate::node::Node;
use crate::workspace::{Workspace, wait_until};

const SIGNER_FILE: &str = "data/signer/state";

/// Restarts `node` with the signer file `content`, and checks that it votes again only in a later term.
fn assert_fenced_for_a_term(node: &mut Node, content: Option<&[u8]>) {
    node.wait_for_vote();
    node.wait_for_blocks(2);
    node.kill_process();
    let last_term = node.read_votes().pop().unwrap().term;
    match content {
        Some(content) => std::fs::write(node.get_path(SIGNER_FILE), content).unwrap(),
        None => std::fs::remove_file(node.get_path(SIGNER_FILE)).unwrap(),
    }
    node.start_process();
    node.wait_for_vote();
    assert_ne!(node.find_log_entries("fenced until a later term").len(), 0);
    assert!(node.read_votes().iter().all(|vote| vote.term > last_term));
    assert_eq!(node.fetch_admin_page("/ready"), Some((200, "ready\n".into())));
}

#[test]
fn old_corrupt_or_missing_signer_file_fences_until_a_later_term() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    let node = &mut network.validators[0];
    node.wait_for_vote();
    let old_content = std::fs::read(node.get_path(SIGNER_FILE)).unwrap();
    let mut corrupt_content = old_content.clone();
    corrupt_content[14] ^= 1;
    for content in [Some(&old_content[..]), Some(&corrupt_content), None] {
        assert_fenced_for_a_term(node, content);
    }
    network.assert_nobody_is_slashed();
}

#[test]
fn signer_recover_restarts_a_chain_that_lost_a_third_of_its_disks() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    network.pay_merchant("7");
    network.gateway.wait_for_status("is in term 1", |status| status.term.0 >= 1);
    let (wiped_nodes, intact_nodes) = network.validators.split_at_mut(2);
    wiped_nodes.iter_mut().for_each(Node::wipe_disk);
    wiped_nodes.iter_mut().for_each(Node::start_process);
    for node in wiped_nodes.iter().chain(&*intact_nodes) {
        node.wait_for_status("is caught up", |status| status.is_caught_up);
        wait_until("the node reports the stall", || node.fetch_admin_page("/health").unwrap().0 == 503);
    }
    let halted_block = intact_nodes[0].fetch_status().finalized;
    for node in wiped_nodes.iter_mut() {
        node.wait_for_status("holds the last final block", |status| status.finalized == halted_block);
        assert_eq!(node.fetch_admin_page("/ready"), Some((503, "fenced\n".into())));
        assert_eq!(node.read_votes(), []);
        node.stop_process();
    }
    intact_nodes[1].stop_process();
    let error = wiped_nodes[0].run_failing_command("signer recover");
    assert!(error.starts_with("no quorum of term "), "{error}");
    intact_nodes[1].start_process();
    intact_nodes[1].wait_for_status("has loaded its ledger", |status| status.term.0 >= 1);
    assert_eq!(intact_nodes[0].fetch_status().finalized, halted_block);

    // The second wiped node is still stopped during the first recovery.
    let final_block = format!("--final-block {}:{}", halted_block.height, halted_block.hash);
    for (node, arguments) in wiped_nodes.iter_mut().zip([&final_block, ""]) {
        assert_eq!(node.run_command(&format!("signer recover {arguments}"))["state"]["fence"], Value::Null);
        node.start_process();
        node.wait_for_status("has loaded its ledger", |status| status.term.0 >= 1);
    }
    network.validators.iter().for_each(|node| _ = node.wait_for_vote());
    network.pay_merchant("0.50");
    network.wait_for_balance(&network.merchant, "USD", "7.50", "");
    network.assert_nobody_is_slashed();
}

#[test]
fn moved_validator_is_not_fenced_and_import_never_lowers_a_watermark() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    let node = &mut network.validators[0];
    node.wait_for_vote();
    assert!(node.run_failing_command("signer export --output first.json").ends_with("is locked by another process"));
    node.stop_process();
    for path in ["genesis.json", "missing/first.json"] {
        assert!(node.run_failing_command(&format!("signer export --output {path}")).starts_with(path));
    }
    let first_state = node.run_command("signer export --output first.json")["state"].clone();
    assert_eq!(first_state["fence"], Value::Null);
    assert_eq!(node.run_command("signer import --input first.json"), first_state);

    let node = &mut network.spare;
    let error = node.run_failing_command("signer import --input first.json");
    assert!(error.ends_with(&format!("vote_key {}", node.show_key("vote.key"))), "{error}");
    node.remove_config_key("vote_key_file");
    node.start_process();
    node.wait_for_blocks(2);
    node.stop_process();
    node.set_config("vote_key_file = '../validator-0/vote.key'\nnetwork_key_file = '../validator-0/network.key'");
    assert_eq!(node.run_command("signer import --input first.json"), first_state);
    for is_import_damaged in [false, true] {
        if is_import_damaged {
            std::fs::write(node.get_path("data/signer/record-import"), b"damaged").unwrap();
        }
        node.start_process();
        node.wait_for_vote();
        node.wait_for_vote();
        node.stop_process();
        assert_eq!(node.find_log_entries("fenced").len(), 0);
    }
    let signer_path = node.get_path(SIGNER_FILE);
    let newer_content = std::fs::read(&signer_path).unwrap();
    assert_ne!(node.run_command("signer import --input first.json")["vote_watermark"], first_state["vote_watermark"]);
    assert_eq!(std::fs::read(&signer_path).unwrap(), newer_content);
    std::fs::write(&signer_path, b"damaged").unwrap();
    assert_eq!(node.run_command("signer import --input first.json")["fence"], "awaiting_nonce");
    network.assert_nobody_is_slashed();
}

#[test]
fn second_process_with_the_same_directory_or_vote_key_signs_nothing() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    let error = network.validators[0].run_failing_command("node");
    assert!(error.starts_with("validator-0/data/") && error.ends_with(" is locked by another process"), "{error}");

    let twin = &mut network.spare;
    twin.set_config("vote_key_file = '../validator-0/vote.key'");
    twin.run_command("node --init");
    twin.start_process();
    wait_until("the twin has stopped signing", || !twin.find_log_entries("another process").is_empty());
    let term = twin.fetch_status().term;
    twin.wait_for_status("has passed two handoffs", |status| status.term.0 >= term.0 + 2);
    assert_eq!(twin.read_votes(), []);
    assert_eq!(twin.fetch_metric("tilbury_duplicate_vote_key"), 1.0);
    assert_eq!(twin.fetch_admin_page("/ready"), Some((503, "fenced\n".into())));
    network.validators[0].wait_for_vote();
    network.assert_nobody_is_slashed();
}

#[test]
fn second_process_with_the_same_network_key_is_reported() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    let twin = &mut network.spare;
    twin.set_config("vote_key_file = '../validator-0/vote.key'\nnetwork_key_file = '../validator-0/network.key'");
    twin.start_process();
    wait_until("one of the two processes reports the other", || {
        let pages = [&network.spare, &network.validators[0]].map(|node| node.fetch_admin_page("/metrics"));
        pages.iter().flatten().any(|(_, metrics)| metrics.contains("\ntilbury_duplicate_vote_key 1\n"))
    });
    network.assert_nobody_is_slashed();
}

#[test]
fn signer_file_of_another_chain_is_refused() {
    let workspaces = [Workspace::create(), Workspace::create()];
    let [rehearsal, network] = workspaces.each_ref().map(|workspace| Network::assemble_traced(workspace, "", ""));
    let node = &network.validators[0];
    let signer_path = node.get_path(SIGNER_FILE);
    std::fs::copy(rehearsal.validators[0].get_path(SIGNER_FILE), &signer_path).unwrap();
    for command in ["node", "signer export --output export.json", "signer recover"] {
        let error = node.run_failing_command(command);
        assert!(error.starts_with("validator-0/data/signer/state has chain_id "), "{error}");
    }

    // A version 1 file names no chain. This one has a vote for a height that the new chain cannot have reached.
    let watermark = (Term(6249), Height(99_999), Height(100_000), Hash::ZERO);
    let state = encode(&(Some(watermark), Slot(100_000), None::<u8>));
    write_atomic_file(&signer_path, FileFormat { magic: *b"TLBYSIGN", version: 1 }, &state).unwrap();
    let error = node.run_failing_command("node");
    assert!(error.contains("this chain cannot have reached its target_height 100000"), "{error}");
}

#[test]
fn exports_of_formats_1_and_2_are_imported() {
    let workspace = Workspace::create();
    let network = Network::assemble_traced(&workspace, "", "");
    let node = &network.validators[0];
    let mut export = node.run_command("signer export --output current.json");
    let watermark = json!({ "term": 0, "source_height": 6, "target_height": 8, "message_hash": Hash::ZERO });
    export["format_version"] = 1.into();
    export["state"] = json!({ "vote_watermark": watermark, "proposal_slot": 9, "fence": null });
    workspace.write_file("old.json", export.to_string());
    std::fs::remove_file(node.get_path(SIGNER_FILE)).unwrap();
    let state = node.run_command("signer import --input old.json");
    assert_eq!(state["version_1_watermark"], json!({ "term": 0, "source_height": 6, "target_height": 8 }));
    assert_eq!(state["fence"], Value::Null);

    (export["format_version"], export["state"]) = (2.into(), state.clone());
    workspace.write_file("old.json", export.to_string());
    std::fs::remove_file(node.get_path(SIGNER_FILE)).unwrap();
    assert_eq!(node.run_command("signer import --input old.json"), state);
}

#[test]
fn start_that_fails_on_its_udp_port_does_not_convert_the_signer_file() {
    let workspace = Workspace::create();
    let network = Network::assemble_traced(&workspace, "", "");
    let node = &network.validators[0];
    let (path, state) = (node.get_path(SIGNER_FILE), encode(&(None::<u8>, Slot(0), None::<u8>)));
    write_atomic_file(&path, FileFormat { magic: *b"TLBYSIGN", version: 1 }, &state).unwrap();
    let content = std::fs::read(&path).unwrap();
    let _socket = std::net::UdpSocket::bind(node.get_peer_address()).unwrap();
    let error = node.run_failing_command("node");
    assert_eq!(std::fs::read(&path).unwrap(), content);
    assert!(error.starts_with("cannot listen on") && error.contains("UDP"), "{error}");
}
