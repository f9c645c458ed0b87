//! What a node refuses at start, how it reports a stall, and how it stops.

use std::os::unix::fs::PermissionsExt;

use tilbury_node::TraceEvent;

use crate::host_conditions::create_pipe;
use crate::network::Network;
use crate::workspace::{Workspace, wait_until};

#[test]
fn start_fails_with_the_cause_of_a_bad_configuration() {
    let workspace = Workspace::create();
    let network = Network::prepare_ceremony(&workspace, 4, "genesis_time = 2100-01-01T00:00:00Z");
    network.assemble_genesis();
    let node = &network.validators[0];
    let (registered, other) = (node.show_key("vote.key"), network.spare.show_key("vote.key"));
    let original_config = std::fs::read(node.get_path("node.toml")).unwrap();
    let wrong_key_error = format!("vote key {other} differs from {registered}, which the chain records");
    let foreign_signer_error = format!("validator-0/data/signer/state has vote_key {registered}, expected {other}");
    let future_block = format!("sync.trusted_block = {{ height = 5, hash = '{}' }}", "0".repeat(64));
    for (overrides, expected_error) in [
        ("vote_key_file = 'absent.key'", "key file validator-0/absent.key: No such file or directory"),
        ("vote_key_file = 'owner.key'", "key file validator-0/owner.key: kind is Account, expected Vote"),
        ("vote_key_file = '../spare/vote.key'", &foreign_signer_error),
        ("vote_key_file = '../spare/vote.key'\ndata_directory = 'empty'", &wrong_key_error),
        ("testing = {}", "the [testing] section requires a genesis with is_test_network = true"),
        ("storage.retention = 1", "unknown field `retention`"),
        ("storage.segment_bytes = 0", "snapshot_interval_blocks and segment_bytes must be positive"),
        (&future_block, "this chain cannot have reached height 5 of the trusted block"),
        ("data_directory = ''", "data_directory is empty"),
        (
            "network.advertised_address = 'http://node:7400'",
            "advertised_address: \"http://node:7400\" is not of the form",
        ),
        ("gateway.port = 1", "invalid [gateway] section: unknown field `port`"),
    ] {
        node.set_config(overrides);
        let error = node.run_failing_command("node");
        assert!(error.contains(expected_error), "{overrides}: {error}");
        std::fs::write(node.get_path("node.toml"), &original_config).unwrap();
    }
    assert_eq!(node.run_failing_command("node --init"), "validator-0/data/signer/state already exists");
    std::fs::set_permissions(node.get_path("vote.key"), PermissionsExt::from_mode(0o640)).unwrap();
    assert!(node.run_failing_command("node").contains("set it with chmod 600"));
    node.remove_config_key("vote_key_file");
    let expected_error =
        format!("vote_key_file is not set, but the chain records vote key {registered} for this node's network key");
    assert_eq!(node.run_failing_command("node"), expected_error);
}

#[test]
fn key_file_that_is_given_as_the_configuration_is_not_printed() {
    let workspace = Workspace::create();
    workspace.run_command("key generate --kind vote --output vote.key");
    let error = workspace.run_failing_command("node --config vote.key");
    let longest_digit_count = error.split(|character: char| !character.is_ascii_hexdigit()).map(str::len).max();
    assert!(error.starts_with("vote.key: line 1: ") && longest_digit_count < Some(8), "{error}");
}

#[test]
fn candidate_that_names_the_network_key_of_a_gateway_does_not_stop_it() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    let action = "set-endpoint --network-key gateway/network.key --address 127.0.0.1:1";
    network.run_staking_command(&network.validators[0], action);
    network.gateway.stop_process();
    network.gateway.start_process();
    network.gateway.wait_for_blocks(1);
    network.gateway.wait_for_blocks(12);
    assert_ne!(network.gateway.find_log_entries("a candidate names this node's network key").len(), 0);
}

#[test]
fn loading_node_discards_consensus_messages() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "storage.snapshot_interval_blocks = 1000000000");
    let node = &mut network.spare;
    node.remove_config_key("allocations_file");
    node.start_process();
    node.wait_for_status("has peers", |status| status.peer_count >= 4);
    network.gateway.wait_for_blocks(4);
    wait_until("the receive queue is empty", || {
        node.fetch_metric("tilbury_network_receive_queue_bytes{channel=\"consensus\"}") == 0.0
    });
    assert_eq!(node.fetch_status().finalized.height.0, 0);
}

#[test]
fn wrong_vote_key_stops_a_node_of_a_running_chain() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    let (node, other) = (&mut network.validators[0], network.spare.show_key("vote.key"));
    node.stop_process();
    node.set_config("vote_key_file = '../spare/vote.key'");
    std::fs::remove_file(node.get_path("data/signer/state")).unwrap();
    node.start_process();
    let registered = node.show_key("vote.key");
    let expected_error =
        format!("vote key {other} differs from {registered}, which the chain records for this node's network key");
    assert_eq!(node.wait_for_failure(), expected_error);
}

#[test]
fn health_shows_a_stall_until_a_quorum_returns() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    network.validators[..2].iter_mut().for_each(|node| node.stop_process());
    for node in [&network.validators[2], &network.gateway] {
        wait_until("the node reports the stall", || {
            let (status_code, body) = node.fetch_admin_page("/health").unwrap();
            status_code == 503 && body.ends_with("ms old; no quorum is reachable\n")
        });
    }
    wait_until("the validator reports its suspension, and the gateway is ready", || {
        let [validator, gateway] =
            [&network.validators[2], &network.gateway].map(|it| it.fetch_admin_page("/ready").unwrap().1);
        validator.starts_with("suspended") && gateway == "ready\n"
    });
    network.validators[0].start_process();
    network.validators[0].wait_for_vote();
    wait_until("the gateway is healthy", || {
        network.gateway.fetch_admin_page("/health") == Some((200, "healthy\n".into()))
    });
    assert!(network.gateway.fetch_metric("tilbury_finality_lag_blocks") <= 3.0);
    assert_eq!(network.validators[0].find_log_entries("fenced").len(), 0);
}

#[test]
fn failed_write_stops_the_node_and_a_restart_needs_no_repair() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    let node = &mut network.validators[0];
    node.stop_process();
    // The trace file would reach the limit before the block log does.
    node.remove_config_key("testing");
    let segment = node.list_data_files("blocks", "log").remove(0);
    node.start_with_file_size_limit(segment.metadata().unwrap().len() + (64 << 10));
    let error = node.wait_for_failure();
    let expected_prefix = "storage failure, so the node has stopped signing: cannot write validator-0/data/blocks/";
    assert!(error.starts_with(expected_prefix) && error.contains("File too large"), "{error}");

    // The node would be fenced if it had released a signature that its signer file does not cover.
    node.set_config("testing.trace_file = 'trace.jsonl'");
    node.start_process();
    node.wait_for_vote();
    assert_eq!(node.find_log_entries("fenced").len(), 0);
    network.assert_nobody_is_slashed();
}

#[test]
fn node_that_must_sync_onto_a_full_disk_exits_with_an_error() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    network.validators[0].stop_process();
    network.gateway.wait_for_blocks(24);
    let node = &mut network.validators[0];
    node.remove_config_key("testing");
    // The failure races with the other work of a sync.
    for _ in 0..5 {
        let segment = node.list_data_files("blocks", "log").remove(0);
        node.start_with_file_size_limit(segment.metadata().unwrap().len() + 512);
        let error = node.wait_for_failure();
        assert!(error.starts_with("storage failure") && error.contains("File too large"), "{error}");
    }
}

#[test]
fn sigterm_ends_a_node_that_waits_for_a_snapshot() {
    let workspace = Workspace::create();
    let mut network = Network::assemble_traced(&workspace, "", "");
    for node in [&mut network.validators[0], &mut network.gateway] {
        node.remove_config_key("allocations_file");
        node.start_process();
        wait_until("the node waits", || !node.find_log_entries("waiting for a peer's snapshot").is_empty());
        assert_eq!(node.fetch_admin_page("/ready"), Some((503, "not caught up\n".into())));
        node.stop_process();
    }
}

#[test]
fn sigterm_ends_the_load_of_a_snapshot_or_of_the_genesis_state_and_removes_no_file() {
    let workspace = Workspace::create();
    let mut network = Network::prepare_ceremony(&workspace, 1, "");
    network.assemble_genesis();
    let node = &mut network.validators[0];
    node.start_process();
    node.wait_for_blocks(2);
    node.stop_process();
    node.set_config("allocations_file = 'pipe'");
    node.list_data_files("snapshots", "snapshot").iter().for_each(|path| std::fs::remove_file(path).unwrap());
    for path in ["pipe", "data/snapshots/000000000001.snapshot"].map(|name| node.get_path(name)) {
        // Opening it outlasts the test, as the load of a large state would.
        create_pipe(&path);
        node.start_process();
        node.fetch_status();
        node.stop_process();
        assert!(path.exists());
    }
}

#[test]
fn rolling_restart_under_load_keeps_the_lag_within_three_blocks() {
    const ROUND_ROW_COUNT: usize = 2000;
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    let transfer = format!("transfer {} --key payer.key --file payroll.csv", network.format_chain_arguments());
    let row = format!("{},1,USD\n", network.merchant);
    workspace.write_file("payroll.csv", format!("recipient,amount,asset\n{}", row.repeat(ROUND_ROW_COUNT)));
    for node in &mut network.validators {
        let mut payer = workspace.spawn_command(&format!("{transfer} --batch {}", node.name), "payer.out");
        node.stop_process();
        network.gateway.wait_for_blocks(4);
        node.start_process();
        node.wait_for_vote();
        assert_eq!(node.find_log_entries("fenced").len(), 0);
        wait_until("the payer has finished", || payer.poll_success().is_some());
        assert_eq!(payer.poll_success(), Some(true));
    }
    for event in network.gateway.read_trace() {
        if let TraceEvent::Status { head_height, finalized_height, .. } = event {
            assert!(head_height.0 <= finalized_height.0 + 3, "{event:?}");
        }
    }
    network.wait_for_balance(&network.merchant, "USD", "8000.00", "");
    network.assert_nobody_is_slashed();
}
