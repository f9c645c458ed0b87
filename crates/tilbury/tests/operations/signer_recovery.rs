//! `signer recover` on a node that is behind, and beside a running process with its key.

use crate::network::Network;
use crate::workspace::Workspace;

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
    let state = &node.run_command("signer recover")["state"];
    assert!(state["fence"].is_null(), "{state}");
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
