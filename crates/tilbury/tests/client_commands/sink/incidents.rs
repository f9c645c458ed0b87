//! Takeovers, restores, forks and server settings of a PostgreSQL sink.

use tilbury_test_support::token_proxy::start_token_proxy;

use super::*;

/// Runs a bridge with the sink `server` until it is current, and returns its standard error if it fails.
fn run_bridge(sender: &Sender, server: &PostgresServer, arguments: &str) -> Result<(), String> {
    run_bridge_through(&sender.get_gateway_url(), sender, server, arguments)
}

/// Returns the arguments of a bridge that has the gateway `url`, and ends when it is current.
fn format_bridge(url: &str, sender: &Sender, arguments: &str) -> String {
    sender.format_consumer(&format!("bridge --until-current {arguments}")).replace(&sender.get_gateway_url(), url)
}

fn run_bridge_through(url: &str, sender: &Sender, server: &PostgresServer, arguments: &str) -> Result<(), String> {
    sender.workspace.write_secret_file("sink.url", server.format_url());
    let arguments = format_bridge(url, sender, &format!("--state bridge.state {arguments}"));
    let output = build_sink_command(&sender.workspace, server, &arguments).output().unwrap();
    if output.status.success() { Ok(()) } else { Err(String::from_utf8(output.stderr).unwrap()) }
}

#[track_caller]
fn assert_refused(result: Result<(), String>, expected_text: &str) {
    assert!(result.as_ref().is_err_and(|error| error.contains(expected_text)), "{result:?}");
}

/// Waits until the running `bridge` has logged `expected_text`.
fn wait_for_warning(sender: &Sender, bridge: &mut Process, expected_text: &str) {
    wait_until(&format!("the bridge logs {expected_text:?}"), || {
        let log = String::from_utf8_lossy(&sender.workspace.read_file("bridge.err")).into_owned();
        assert_eq!(bridge.poll_success(), None, "{log}");
        log.lines().any(|line| line.contains("retrying") && line.contains(expected_text))
    });
}

#[test]
#[ignore = "needs PostgreSQL"]
fn postgres_takeover_needs_the_position_of_the_stopped_bridge_and_stops_it_for_good() {
    let (sender, server) = (Sender::create(), PostgresServer::start());
    sender.run_transfer("--to TO --amount 1 --partner-address A");
    let previous_bridge = sender.start_consumer("bridge --state partner.db --first-sequence 1", "previous.out");
    assert_refused(run_bridge(&sender, &server, "--first-sequence 2"), "is running on this machine");
    drop(previous_bridge);
    assert_refused(run_bridge(&sender, &server, "--first-sequence 1"), "Pass --first-sequence 2");
    run_bridge(&sender, &server, "--first-sequence 2").unwrap();
    let error =
        sender.workspace.run_failing_command(&sender.format_consumer("bridge --state partner.db --until-current"));
    assert!(error.contains("a sink has taken over"), "{error}");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn postgres_takeover_on_another_machine_is_refused_unless_the_previous_bridge_is_lost() {
    let (sender, server) = (Sender::create(), PostgresServer::start());
    sender.run_transfer("--to TO --amount 1 --partner-address A");
    assert_refused(run_bridge(&sender, &server, "--first-sequence 2"), "--previous-bridge-lost");
    run_bridge(&sender, &server, "--first-sequence 2 --previous-bridge-lost").unwrap();
}

#[test]
#[ignore = "needs PostgreSQL"]
fn postgres_commit_is_synchronous_and_has_a_timeout_whatever_the_role_sets() {
    let (sender, server) = (Sender::create(), PostgresServer::start());
    run_bridge(&sender, &server, "").unwrap();
    server
        .run_query("ALTER ROLE bridge SET synchronous_commit = off; CREATE TABLE settings (a text, b text, c bool)")
        .unwrap();
    // Only the simple query protocol has several statements in one message.
    let values =
        "current_setting('synchronous_commit'), current_setting('statement_timeout'), current_query() ~ 'set_config'";
    create_trigger(&server, &format!("INSERT INTO settings VALUES ({values})"));
    sender.run_transfer("--to TO --amount 1 --partner-address A");
    run_bridge(&sender, &server, "").unwrap();
    assert_eq!(server.run_query("TABLE settings").unwrap(), "on|30s|t");
}

/// Returns a sink that has lost all tables after one payout, and the dump from before that payout.
fn lose_tables() -> (Sender, PostgresServer, String) {
    let (sender, server) = (Sender::create(), PostgresServer::start());
    run_bridge(&sender, &server, "").unwrap();
    server.run_query("CREATE TABLE postings (sequence bigint)").unwrap();
    create_trigger(&server, "INSERT INTO postings VALUES (NEW.sequence)");
    let dump = server.dump_database();
    sender.run_transfer("--to TO --amount 1 --partner-address A");
    server.run_query("DROP SCHEMA public CASCADE; CREATE SCHEMA public").unwrap();
    (sender, server, dump[dump.find("CREATE FUNCTION").unwrap()..].into())
}

#[test]
#[ignore = "needs PostgreSQL"]
fn postgres_bridge_that_starts_before_a_restore_creates_no_tables() {
    let (sender, server, dump) = lose_tables();
    let mut bridge = start_bridge(&sender, &server, &server.format_url());
    wait_for_warning(&sender, &mut bridge, "tables are missing");
    server.run_query(&dump).unwrap();
    wait_for_payouts(&server, 1);
    assert_eq!(server.run_query("TABLE postings").unwrap(), "1");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn postgres_bridge_without_a_marker_starts_an_empty_sink_only_on_request() {
    let (sender, server, _) = lose_tables();
    std::fs::remove_dir_all(sender.workspace.get_path("state")).unwrap();
    assert_refused(run_bridge(&sender, &server, ""), "pass --first-sequence");
    assert_refused(run_bridge(&sender, &server, "--first-sequence 1"), "a sink has had one");
    assert!(server.run_query("TABLE tilbury_cursors").is_err());
    run_bridge(&sender, &server, "--first-sequence 1 --new-sink").unwrap();
    wait_for_payouts(&server, 1);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn postgres_sink_and_a_bridge_on_another_machine_refuse_to_restart_once_replaced() {
    let (sender, server) = (Sender::create(), PostgresServer::start());
    let url = start_token_proxy(sender.get_gateway_url());
    let run_remote_bridge = |arguments: &str| {
        let arguments = format_bridge(&url, &sender, &format!("--state partner.db {arguments}"));
        let mut command = sender.workspace.build_command(&arguments);
        let output = command.env("XDG_STATE_HOME", sender.workspace.get_path("remote")).output().unwrap();
        if output.status.success() { Ok(()) } else { Err(String::from_utf8(output.stderr).unwrap()) }
    };
    run_remote_bridge("").unwrap();
    run_bridge_through(&url, &sender, &server, "--first-sequence 1").unwrap();
    assert_refused(run_remote_bridge(""), "has taken over this lane");
    run_bridge_through(&url, &sender, &server, "").unwrap();
    run_remote_bridge("--first-sequence 1").unwrap();
    assert_refused(run_bridge_through(&url, &sender, &server, "--first-sequence 1"), "has taken over this lane");
    for arguments in ["--new-sink", ""] {
        run_bridge_through(&url, &sender, &server, arguments).unwrap();
    }
}

#[test]
#[ignore = "needs PostgreSQL"]
fn postgres_sink_refuses_to_restart_once_a_new_sink_has_continued_its_lane() {
    let (sender, [previous, successor]) = (Sender::create(), [(); 2].map(|()| PostgresServer::start()));
    let url = start_token_proxy(sender.get_gateway_url());
    sender.run_transfer("--to TO --amount 1 --partner-address A");
    run_bridge_through(&url, &sender, &previous, "--first-sequence 1").unwrap();
    wait_for_payouts(&previous, 1);
    for arguments in ["--first-sequence 2 --new-sink --previous-bridge-lost", ""] {
        run_bridge_through(&url, &sender, &successor, arguments).unwrap();
    }
    assert_refused(run_bridge_through(&url, &sender, &previous, ""), "has taken over this lane");
}

/// The previous test without a token. The successor is on another machine, so it has the inputs of the next test's stranger.
#[test]
#[ignore = "needs PostgreSQL"]
#[should_panic(expected = "known issue: both sinks have the payout")]
fn known_issue_postgres_replaced_sink_restarts_at_open_gateways() {
    let (sender, [previous, successor]) = (Sender::create(), [(); 2].map(|()| PostgresServer::start()));
    let run_successor = |arguments: &str| {
        sender.workspace.write_secret_file("sink.url", successor.format_url());
        let arguments = format_bridge(&sender.get_gateway_url(), &sender, &format!("--state remote.state {arguments}"));
        let mut command = build_sink_command(&sender.workspace, &successor, &arguments);
        let output = command.env("XDG_STATE_HOME", sender.workspace.get_path("remote")).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    };
    run_bridge(&sender, &previous, "--first-sequence 1").unwrap();
    run_successor("--first-sequence 1 --new-sink --previous-bridge-lost");
    sender.run_transfer("--to TO --amount 1 --partner-address A");
    run_successor("");
    wait_for_payouts(&successor, 1);
    let result = run_bridge(&sender, &previous, "");
    if result.is_ok() {
        wait_for_payouts(&previous, 1);
        panic!("known issue: both sinks have the payout");
    }
    assert_refused(result, "has taken over this lane");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn postgres_sink_restarts_after_the_claim_of_a_stranger() {
    let (sender, server) = (Sender::create(), PostgresServer::start());
    run_bridge(&sender, &server, "").unwrap();
    let arguments = format_bridge(&sender.get_gateway_url(), &sender, "--state stranger.db --first-sequence 1");
    let mut command = sender.workspace.build_command(&arguments);
    assert!(command.env("XDG_STATE_HOME", sender.workspace.get_path("remote")).output().unwrap().status.success());
    sender.run_transfer("--to TO --amount 1 --partner-address A");
    run_bridge(&sender, &server, "").unwrap();
    wait_for_payouts(&server, 1);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn postgres_takeover_stops_a_rolled_back_bridge_at_open_gateways() {
    let (sender, server) = (Sender::create(), PostgresServer::start());
    let arguments = format_bridge(&sender.get_gateway_url(), &sender, "--state partner.db");
    sender.workspace.run_command(&arguments);
    let list_markers = || {
        let entries = std::fs::read_dir(sender.workspace.get_path("state/tilbury")).unwrap();
        Vec::from_iter(entries.map(|entry| entry.unwrap().path()))
    };
    let snapshot_paths = list_markers();
    run_bridge(&sender, &server, "--first-sequence 1").unwrap();
    list_markers()
        .iter()
        .filter(|path| !snapshot_paths.contains(path))
        .for_each(|path| std::fs::remove_file(path).unwrap());
    let error = sender.workspace.run_failing_command(&arguments);
    assert!(error.contains("the gateways report that another database or sink"), "{error}");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn postgres_bridge_waits_for_a_missing_database_and_for_its_privileges() {
    let (sender, server) = (Sender::create(), PostgresServer::start());
    run_bridge(&sender, &server, "").unwrap();
    let privileges = "SELECT, INSERT, UPDATE ON ALL TABLES IN SCHEMA public";
    server
        .run_query(&format!("CREATE ROLE writer LOGIN PASSWORD 'correct-horse'; GRANT {privileges} TO writer"))
        .unwrap();
    let copy_database = |name: &str| server.run_query(&format!("CREATE DATABASE {name} TEMPLATE postgres")).unwrap();
    let drop_ledger = || server.run_query("DROP DATABASE ledger WITH (FORCE)").unwrap();
    copy_database("ledger");
    copy_database("complete");
    server.run_query(&format!("REVOKE {privileges} FROM writer")).unwrap();
    let mut bridge = start_bridge(
        &sender,
        &server,
        &server.format_url().replace("bridge", "writer").replace("/postgres?", "/ledger?"),
    );
    sender.workspace.wait_for_event("bridge.out", "current");
    drop_ledger();
    sender.run_transfer("--to TO --amount 1 --partner-address A");
    wait_for_warning(&sender, &mut bridge, "does not exist");
    copy_database("ledger");
    wait_for_warning(&sender, &mut bridge, "permission denied");
    drop_ledger();
    server.run_query("ALTER DATABASE complete RENAME TO ledger").unwrap();
    wait_until("the payout is printed", || {
        sender.workspace.read_output("bridge.out").iter().any(|it| it["event"] == "paid")
    });
}

#[test]
#[ignore = "needs PostgreSQL"]
fn postgres_bridge_stops_if_the_last_payout_is_from_another_fork() {
    let (sender, server) = (Sender::create(), PostgresServer::start());
    sender.run_transfer("--to TO --amount 1 --partner-address A");
    run_bridge(&sender, &server, "--first-sequence 1").unwrap();
    run_bridge(&sender, &server, "").unwrap();
    server.run_query("UPDATE tilbury_payments SET block_hash = reverse(block_hash)").unwrap();
    assert_refused(run_bridge(&sender, &server, ""), "payment #1 from another fork");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn postgres_bridge_replaces_its_operator_key_for_good() {
    let (sender, server) = (Sender::create(), PostgresServer::start());
    for key in [&sender.address, &sender.recipient, &sender.address] {
        run_bridge(&sender, &server, &format!("--operator {key}")).unwrap();
    }
    let light_client = tilbury_consumer::read_light_client(&sender.workspace.get_path("bridge.state")).unwrap();
    assert_eq!(light_client.get_settings().operator_key.unwrap().to_string(), sender.recipient);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn postgres_sink_and_a_bridge_on_another_machine_do_not_share_an_unused_lane() {
    let (server, [first, second]) = (PostgresServer::start(), [(); 2].map(|()| Sender::create()));
    let format_bridge = |sender: &Sender| sender.format_consumer("bridge --state partner.db --until-current");
    run_bridge(&first, &server, "").unwrap();
    second.workspace.run_command(&format_bridge(&second));
    for sender in [&first, &second] {
        std::fs::remove_dir_all(sender.workspace.get_path("state")).unwrap();
    }
    assert_refused(Err(first.workspace.run_failing_command(&format_bridge(&first))), "another consumer");
    assert_refused(run_bridge(&second, &server, ""), "another consumer");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn postgres_takeover_can_be_repeated_after_a_refused_creation_of_the_tables() {
    let (sender, server) = (Sender::create(), PostgresServer::start());
    sender.workspace.run_command(&sender.format_consumer("bridge --state partner.db --until-current"));
    server.run_query("DROP SCHEMA public").unwrap();
    assert_refused(run_bridge(&sender, &server, "--first-sequence 1"), "no schema");
    server.run_query("CREATE SCHEMA public").unwrap();
    let _bridge = start_bridge(&sender, &server, &server.format_url());
    wait_for_payouts(&server, 0);
}
