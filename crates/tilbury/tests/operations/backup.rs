//! The runbook's backup and restore of a data directory.

use std::process::Command;

use crate::network::Network;
use crate::node::Node;
use crate::workspace::Workspace;

const RUNBOOK: &str = include_str!("../../../../docs/operate/runbook.md");

/// Runs the runbook's line that starts with `prefix` on the data directory of `node`.
fn run_documented_command(node: &Node, prefix: &str) {
    let line = RUNBOOK.lines().find(|line| line.starts_with(prefix)).unwrap().replace("/var/lib/tilbury", "data");
    assert!(Command::new("sh").args(["-c", &line]).current_dir(node.get_path("")).status().unwrap().success());
}

#[test]
fn restored_validator_is_fenced_and_restored_gateway_proves_later_payments() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    network.pay_merchant("1");
    for node in [&mut network.validators[0], &mut network.gateway] {
        node.stop_process();
        run_documented_command(node, "tar --create");
        node.start_process();
        node.wait_for_blocks(2);
    }
    network.pay_merchant("2");
    for node in [&mut network.validators[0], &mut network.gateway] {
        node.wipe_disk();
        std::fs::create_dir(node.get_path("data")).unwrap();
        run_documented_command(node, "tar --extract");
        assert!(!node.get_path("data/signer").exists());
        node.start_process();
        node.wait_for_blocks(2);
        assert_ne!(node.find_log_entries("loaded the ledger")[0]["height"], "0");
    }
    network.validators[0].wait_for_vote();
    assert!(!network.validators[0].find_log_entries("fenced until a later term").is_empty());
    let (chain, merchant) = (network.format_chain_arguments(), &network.merchant);
    let terminal =
        format!("terminal {chain} --state till.db --address {merchant} --first-sequence 1 --until-sequence 2");
    assert!(workspace.run_command(&terminal).iter().any(|line| line["sequence"] == 2));
    network.assert_nobody_is_slashed();
}
