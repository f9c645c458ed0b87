//! `signer recover`, and halts after several validators have lost their data.

use sysinfo::Signal;
use tilbury_node::{ChainWriter, TraceEvent, read_genesis_file};
use tilbury_types::BlockId;

use crate::host_conditions::create_pipe;
use crate::network::{EPOCH_LENGTH, Network};
use crate::node::{Node, send_request};
use crate::workspace::{Workspace, wait_until};

#[test]
fn node_that_is_behind_catches_up_before_it_is_recovered() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    let node = &mut network.validators[0];
    node.stop_process();
    std::fs::remove_file(node.get_path("data/signer/state")).unwrap();
    let term = network.gateway.fetch_status().term.0 + 3;
    network.gateway.wait_for_status("has passed three handoffs", |status| status.term.0 >= term);
    network.validators[1].stop_process();
    let node = &mut network.validators[0];
    let error = node.run_failing_command("signer recover");
    assert!(error.contains("and the connected nodes [] have not answered"), "{error}");
    let BlockId { height, hash } = network.gateway.fetch_status().finalized;
    assert!(!error.contains(&hash.to_string()), "{error}");
    let report = node.run_command(&format!("signer recover --final-block {height}:{hash}"));
    assert!(report["state"]["fence"].is_null() && report["silent_seats"].as_array().unwrap().len() == 1, "{report}");
    node.start_process();
    assert!(node.wait_for_vote().term.0 >= term);
    network.assert_nobody_is_slashed();
}

#[test]
fn key_of_a_running_process_is_not_recovered() {
    let workspace = Workspace::create();
    let network = Network::start_traced(&workspace, "", "");
    let twin = &network.spare;
    twin.set_config("vote_key_file = '../validator-0/vote.key'");
    let error = twin.run_failing_command("signer recover");
    assert!(error.ends_with("stop every other process with this vote key"), "{error}");
}

#[test]
fn chain_continues_from_the_disk_of_its_gateway_alone() {
    let workspace = Workspace::create();
    let mut network = Network::prepare_ceremony(&workspace, 1, "");
    network.assemble_genesis();
    network.start_nodes();
    network.pay_merchant("7");
    network.gateway.stop_process();
    let validator = &mut network.validators[0];
    validator.wipe_disk();
    let error = validator.run_failing_command("signer recover --connection-time-s 0");
    assert!(error.starts_with("no other node has answered"), "{error}");
    network.gateway.start_process();
    validator.run_command("signer recover");
    validator.start_process();
    network.gateway.wait_for_blocks(4);
    network.wait_for_balance(&network.merchant, "USD", "7.00", "");
}

#[test]
fn chain_continues_after_every_validator_has_moved_or_has_kept_only_its_signer_directory() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    for is_moved in [true, false] {
        // The gateway receives everything that the validators have sent before it stops.
        network.validators[..2].iter_mut().for_each(Node::stop_process);
        wait_until("the chain has halted", || network.gateway.fetch_admin_page("/health").unwrap().0 == 503);
        network.validators[2..].iter_mut().chain([&mut network.gateway]).for_each(Node::stop_process);
        for node in &network.validators {
            if is_moved {
                node.run_command(&format!("signer export --output {}.export", node.name));
                std::fs::remove_dir_all(node.get_path("data")).unwrap();
                node.run_command(&format!("signer import --input {}.export", node.name));
            } else {
                keep_only_signer_directory(node);
            }
        }
        erase_state_record(&workspace, &network.gateway);
        network.start_nodes();
        network.assert_nobody_is_slashed();
        assert!(network.validators[0].get_path("data/signer/record-import").exists());
    }
    let node = &mut network.validators[0];
    node.stop_process();
    node.start_process();
    node.wait_for_blocks(1);
    assert!(!node.get_path("data/signer/record-import").exists());
}

fn keep_only_signer_directory(node: &Node) {
    for name in ["blocks", "history", "terms", "snapshots"] {
        std::fs::remove_dir_all(node.get_path("data").join(name)).unwrap();
    }
}

#[test]
fn chain_continues_from_a_certified_block_that_only_a_lost_log_held() {
    let workspace = Workspace::create();
    let mut network = Network::prepare_ceremony(&workspace, 1, "");
    network.assemble_genesis();
    let (validator, gateway) = (&mut network.validators[0], &mut network.gateway);
    validator.start_process();
    validator.wait_for_blocks(8);
    validator.stop_process();
    // A loading node supplies only its final blocks.
    block_ledger_load(validator);
    [&mut *gateway, &mut *validator].into_iter().for_each(Node::start_process);
    let finalized = validator.fetch_status().finalized;
    gateway.wait_for_status("has the final blocks", |status| status.finalized == finalized);
    validator.kill_process();
    keep_only_signer_directory(validator);
    validator.set_config("allocations_file = '../allocations.bin'");
    validator.start_process();
    gateway.wait_for_blocks(4);
}

/// Leaves the log of a stopped gateway as release 0.2.0 wrote it, so that only the validators can supply a certificate.
pub(crate) fn erase_state_record(workspace: &Workspace, node: &Node) {
    let genesis = read_genesis_file(&workspace.get_path("genesis.json")).unwrap();
    let (mut writer, _) = ChainWriter::open(&node.get_path("data"), &genesis, 1 << 30).unwrap();
    writer.log.append_state(b"STR2\0\0\0\0").unwrap();
    writer.log.sync().unwrap();
}

#[test]
fn export_includes_the_last_block_whose_commit_certificate_the_gateway_has_served() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    let find_block = |event| if let TraceEvent::Committed { block } = event { Some(block) } else { None };
    let count_commits = || network.gateway.read_trace().filter_map(find_block).count();
    let commit_count = count_commits();
    wait_until("a further block is committed", || count_commits() > commit_count);
    network.gateway.kill_process();
    let committed = network.gateway.read_trace().filter_map(find_block).max().unwrap();
    let command = "genesis export --output state.bin";
    let result = network.gateway.run_command(&format!("{command} --height {}", committed.height));
    assert_eq!(result["block"]["hash"], committed.hash.to_string());
    assert!(network.gateway.run_command(command)["block"]["height"].as_u64() >= Some(committed.height.0));
}

#[test]
fn export_passes_over_a_damaged_snapshot() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "storage.snapshot_interval_blocks = 4");
    let node = &mut network.gateway;
    wait_until("the node has two snapshots", || node.find_log_entries("wrote a snapshot").len() >= 2);
    node.stop_process();
    node.remove_config_key("allocations_file");
    let expected = node.run_command("genesis export --output state.bin");
    std::fs::write(node.list_data_files("snapshots", "snapshot").pop().unwrap(), b"damaged").unwrap();
    assert_eq!(node.run_command("genesis export --output state.bin"), expected);
}

/// Nothing writes to the pipe, so the next load of a node without a snapshot never ends.
fn block_ledger_load(node: &Node) {
    create_pipe(&node.get_path("pipe"));
    node.set_config("allocations_file = 'pipe'");
    std::fs::remove_dir_all(node.get_path("data/snapshots")).unwrap();
}

#[test]
fn final_block_does_not_override_the_later_certificate_of_a_loading_node() {
    let workspace = Workspace::create();
    let mut network = Network::prepare_ceremony(&workspace, 1, "is_test_network = true");
    network.assemble_genesis();
    network.gateway.set_config("testing.trace_file = 'trace.jsonl'");
    network.start_nodes();
    let (validator, gateway) = (&mut network.validators[0], &mut network.gateway);
    // Only for a moment in each round has the gateway no commit certificate above its final block.
    let find_block = |event| if let TraceEvent::Committed { block } = event { Some(block) } else { None };
    wait_until("the chain is paused at a committed block", || {
        validator.send_signal(Signal::Continue);
        gateway.wait_for_blocks(1);
        validator.send_signal(Signal::Stop);
        let status = gateway.wait_for_status("hears no seat", |status| !status.is_seat_reachable);
        gateway.read_trace().filter_map(find_block).any(|block| block > status.finalized)
    });
    validator.wipe_disk();
    gateway.stop_process();
    block_ledger_load(gateway);
    gateway.start_process();
    let BlockId { height, hash } = gateway.fetch_status().finalized;
    let error =
        validator.run_failing_command(&format!("signer recover --connection-time-s 0 --final-block {height}:{hash}"));
    assert!(error.contains("is proven final or decided"), "{error}");
}

#[test]
fn node_that_is_loading_its_ledger_supplies_its_blocks_and_prevents_a_recovery() {
    let workspace = Workspace::create();
    let mut network = Network::prepare_ceremony(&workspace, 1, "");
    network.assemble_genesis();
    network.start_nodes();
    let (validator, gateway) = (&mut network.validators[0], &mut network.gateway);
    let finalized = gateway.wait_for_blocks(4).finalized;
    gateway.stop_process();
    validator.wipe_disk();
    erase_state_record(&workspace, gateway);
    block_ledger_load(gateway);
    [&mut *gateway, &mut *validator].into_iter().for_each(Node::start_process);
    validator.wait_for_status("has the gateway's blocks", |status| status.finalized >= finalized);
    validator.stop_process();
    let error = validator.run_failing_command("signer recover --connection-time-s 0");
    assert!(error.contains(&format!("nodes [{}] have not answered", gateway.show_key("network.key"))), "{error}");
}

#[test]
fn recovery_of_a_validator_that_is_a_gateway_stores_its_receipts() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "storage.snapshot_interval_blocks = 4");
    network.validators[0].wipe_disk();
    let id = network.pay_merchant("7")["id"].as_str().unwrap().to_owned();
    network.gateway.wait_for_blocks(2 * EPOCH_LENGTH);
    let node = &mut network.validators[0];
    let url = node.get_gateway_url();
    node.set_config(&format!("gateway.listen_address = '{}'", url.trim_start_matches("http://")));
    node.run_command("signer recover");
    node.start_process();
    node.wait_for_blocks(2);
    assert_eq!(send_request(&format!("{url}/v1/proofs/payment/{id}"), None).unwrap().0, 200);
}

#[test]
fn runbook_keeps_the_steps_that_later_procedures_depend_on() {
    let sections: Vec<_> = include_str!("../../../../docs/operate/runbook.md").split("\n## ").collect();
    for (title, step) in [
        ("Move a machine", "`retired-vote-keys/`"),
        ("Lost disk", "`retired-vote-keys/`"),
        ("Lost disk", "`network.seeds`"),
        ("Frozen bridge", "keep the rest of `signer/`"),
        ("Jailed validator", "has no `seat`"),
    ] {
        assert!(sections.iter().any(|section| section.starts_with(title) && section.contains(step)), "{title}: {step}");
    }
}

#[test]
fn recovery_fails_if_no_peer_has_a_snapshot() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "storage.snapshot_interval_blocks = 1000000000");
    let node = &mut network.validators[0];
    node.wipe_disk();
    node.remove_config_key("allocations_file");
    node.start_command("signer recover --connection-time-s 0");
    let error = node.wait_for_failure();
    assert!(error.starts_with("no connected node has supplied a snapshot"), "{error}");
}
