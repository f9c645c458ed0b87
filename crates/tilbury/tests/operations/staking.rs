//! Leaving, key rotation and slashing, on a running chain.

use tilbury_node::ChainWriter;
use tilbury_types::{Evidence, Hash, SignedStatement, Slot, Statement, encode};

use crate::network::Network;
use crate::node::{Node, send_request};
use crate::workspace::{Workspace, wait_until};

fn assert_action_fails(network: &Network, node: &Node, action: &str, expected_code: &str) {
    let error = network.workspace.run_failing_command(&network.format_staking_command(node, action));
    assert_eq!(error.rsplit_once(": ").unwrap().1, expected_code, "{error}");
}

#[test]
fn leaving_validator_withdraws_its_stake_after_the_unbonding_period() {
    let workspace = Workspace::create();
    let ceremony = "parameters = { trusting_period_ms = 30000, unbonding_period_ms = 30001 }
                    assets = [{ code = 'TIL', decimals = 2, fee = '0' }, { code = 'USD', decimals = 2, fee = '0' }]";
    let network = Network::start_traced(&workspace, ceremony, "");
    let leaver = &network.validators[0];
    workspace.run_command("light init --state light.state --genesis genesis.json");
    assert_action_fails(&network, leaver, "unbond --amount 1000.01 --state light.state", "insufficient_stake");
    network.run_staking_command(leaver, "unbond --amount 1000 --state light.state");
    assert_action_fails(&network, leaver, "withdraw --state light.state", "nothing_to_withdraw");
    leaver.wait_for_status("has left its seat", |status| status.seat.is_none());
    let candidate = network.fetch_candidate(leaver);
    assert_eq!([&candidate["bonded_stake"], &candidate["unbonding_stake"]], ["0.00", "1000.00"]);

    let owner = leaver.show_key("owner.key");
    let sync_state = format!("light sync --state light.state --gateway {}", network.gateway.get_gateway_url());
    wait_until("the unbonding period has passed", || {
        workspace.run_command(&sync_state);
        let (_, body) = leaver.fetch_admin_page("/staking").unwrap();
        let view: tilbury_ledger::StakingView = serde_json::from_str(&body).unwrap();
        let release_time_ms = view.find_candidate(&owner.parse().unwrap()).unwrap().unbonding[0].release_time_ms;
        release_time_ms.is_some_and(|time_ms| time_ms + 250 < tilbury_client::get_unix_time_ms())
    });
    network.gateway.wait_for_blocks(4);
    network.run_staking_command(leaver, "withdraw --state light.state");
    network.wait_for_balance(&owner, "TIL", "3000.00", "--state light.state");
    assert_eq!(network.fetch_candidate(leaver)["unbonding_stake"], "0.00");
}

#[test]
fn unbonding_below_the_minimum_stake_needs_a_confirmation() {
    let workspace = Workspace::create();
    let network = Network::start_traced(&workspace, "parameters = { minimum_stake = '900' }", "");
    let owner = &network.validators[0];
    let error = workspace.run_failing_command(&network.format_staking_command(owner, "unbond --amount 100.01"));
    assert!(error.starts_with("the remaining stake of 899.99 TIL would be below minimum_stake 900.00"), "{error}");
    let (chain, account) = (network.format_chain_arguments(), owner.show_key("owner.key"));
    workspace.run_command(&format!("staking unbond {chain} --account {account} --amount 50 --unsigned unbond.json"));
    let key_path = owner.get_path("owner.key");
    workspace.run_command(&format!("transaction sign unbond.json --genesis genesis.json --key {}", key_path.display()));
    for _ in 0..2 {
        network.run_staking_command(owner, "unbond --amount 100 --batch once");
        wait_until("the stake is reduced", || network.fetch_candidate(owner)["bonded_stake"] == "900.00");
    }
    let error = workspace.run_failing_command(&format!("transaction submit unbond.json {chain}"));
    assert!(error.starts_with("the remaining stake of 850.00 TIL"), "{error}");
    network.run_staking_command(owner, "unbond --amount 0.01 --allow-below-minimum");
    wait_until("the stake is reduced", || network.fetch_candidate(owner)["bonded_stake"] == "899.99");
}

#[test]
fn second_node_takes_over_the_seat_after_a_key_rotation() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    let retired_directory = network.spare.get_path("retired-vote-keys");
    std::fs::create_dir(&retired_directory).unwrap();
    std::fs::copy(network.validators[0].get_path("vote.key"), retired_directory.join("old.key")).unwrap();
    network.spare.run_command("node --init");
    network.spare.start_process();
    let (old_node, new_node) = (&network.validators[0], &network.spare);
    new_node.wait_for_blocks(2);
    let seat = old_node.fetch_status().seat;
    assert_action_fails(&network, old_node, "rotate-key --vote-key validator-1/vote.key", "vote_key_used");
    network.run_staking_command(old_node, "rotate-key --vote-key spare/vote.key");
    let address = new_node.get_peer_address();
    network.run_staking_command(old_node, &format!("set-endpoint --network-key spare/network.key --address {address}"));
    assert_eq!(new_node.wait_for_status("is seated", |status| status.seat.is_some()).seat, seat);
    old_node.wait_for_status("has left its seat", |status| status.seat.is_none());
    let candidate = network.fetch_candidate(old_node);
    let expected_node = [new_node.show_key("vote.key"), new_node.show_key("network.key"), address];
    assert_eq!(["vote_key", "network_key", "address"].map(|name| candidate[name].clone()), expected_node);

    // Without a second genesis validator, the quorum needs the new key.
    network.validators[0].stop_process();
    network.validators[1].stop_process();
    network.spare.wait_for_vote();
    network.assert_nobody_is_slashed();

    // The seat's old key signs the checkpoints of later terms, although its node has stopped.
    let term = network.spare.fetch_status().term.next();
    network.gateway.wait_for_status("has closed the next term", |status| status.term > term);
    network.gateway.stop_process();
    let genesis = tilbury_node::read_genesis_file(&network.gateway.get_path("../genesis.json")).unwrap();
    let (writer, _) = ChainWriter::open(&network.gateway.get_path("data"), &genesis, 1 << 20).unwrap();
    let (signatures, old_key) = (writer.stores.terms.read_signatures(term), network.validators[0].show_key("vote.key"));
    assert!(signatures.unwrap().iter().any(|(vote_key, _)| vote_key.to_string() == old_key));
}

#[test]
fn status_shows_the_seat_that_a_replaced_key_still_holds() {
    let workspace = Workspace::create();
    let network = Network::start_traced(&workspace, "", "");
    let (node, new_key) = (&network.validators[0], network.spare.show_key("vote.key"));
    // No node runs with the new key, so it never takes over.
    network.run_staking_command(node, "rotate-key --vote-key spare/vote.key");
    wait_until("the new key is recorded", || network.fetch_candidate(node)["vote_key"] == new_key);
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_tilbury"));
    let output = command.args(["staking", "status", "--gateway", &network.gateway.get_gateway_url()]).output().unwrap();
    let (text, owner) = (String::from_utf8(output.stdout).unwrap(), node.show_key("owner.key"));
    assert!(text.lines().any(|line| line.starts_with(&owner) && line.contains(" seated elected")), "{text}");
}

#[test]
fn slashed_validator_returns_with_a_new_key() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    let offender = &network.validators[0];
    assert_action_fails(&network, offender, "unjail", "not_jailed");
    let (chain_id, key) = (offender.fetch_status().chain_id, offender.get_path("vote.key"));
    let key = tilbury_keys::read_vote_key(&key).unwrap();
    let proposals = [1, 2].map(|byte| {
        let statement = Statement::Proposal { slot: Slot(7), block_hash: Hash([byte; 32]) };
        SignedStatement::new(statement, key.get_public_key(), key.sign(&statement.to_message(&chain_id)))
    });
    let url = format!("{}/v1/evidence", network.gateway.get_gateway_url());
    let response = send_request(&url, Some(encode(&Evidence::Conflict(Box::new(proposals)))));
    assert_eq!(response, Some((200, Vec::new())));
    offender.wait_for_status("has lost its seat", |status| status.seat.is_none());
    assert_eq!(offender.fetch_metric("tilbury_candidate_jailed"), 1.0);
    assert_eq!(network.fetch_candidate(offender)["bonded_stake"], "900.00");
    assert_action_fails(&network, offender, "unjail", "vote_key_slashed");

    // The node's state ends before the rotation, so it still records the old key at the next start.
    network.validators[0].stop_process();
    network.validators[0].generate_key("vote", "new-vote.key");
    let offender = &network.validators[0];
    network.run_staking_command(offender, "rotate-key --vote-key validator-0/new-vote.key");
    offender.set_config("vote_key_file = 'new-vote.key'");
    std::fs::remove_dir_all(offender.get_path("data/signer")).unwrap();
    offender.run_command("node --init");
    network.run_staking_command(offender, "unjail");
    network.run_staking_command(offender, "bond --amount 100");
    network.validators[0].start_process();
    network.validators[0].wait_for_vote();
    network.assert_nobody_is_slashed();
}
