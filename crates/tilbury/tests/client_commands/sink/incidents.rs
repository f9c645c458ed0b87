//! Takeovers, restores, forks and server settings of a PostgreSQL sink.

use super::*;

/// Runs a bridge with the sink `server` until it is current, and returns its standard error if it fails.
fn run_bridge(sender: &Sender, server: &PostgresServer, arguments: &str) -> Result<(), String> {
    sender.workspace.write_secret_file("sink.url", server.format_url());
    let arguments = sender.format_consumer(&format!("bridge --until-current --state bridge.state {arguments}"));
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
fn postgres_commit_is_synchronous_and_has_a_timeout_whatever_the_role_sets() {
    let (sender, server) = start_sink();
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
    let (sender, server) = start_sink();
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
    assert_eq!(server.run_query("TABLE postings").unwrap(), "2");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn postgres_sink_that_replaces_lost_tables_pays_nothing_without_an_assignment() {
    let (sender, server, _) = lose_tables();
    assert_refused(run_bridge(&sender, &server, "--adopt --first-sequence 1 --new-sink"), "tilbury lane assign");
    assert_eq!(server.run_query("TABLE tilbury_payments").unwrap(), "");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn postgres_replaced_sink_pays_no_payment_of_its_successor() {
    let ((sender, previous), successor) = (start_sink(), PostgresServer::start());
    sender.run_transfer("--to TO --amount 1 --partner-address A");
    create_sink(&sender, &successor, "");
    sender.run_transfer("--to TO --amount 2 --partner-address A");
    for _ in 0..2 {
        run_bridge(&sender, &successor, "").unwrap();
        assert_refused(run_bridge(&sender, &previous, ""), "has assigned this lane to another store");
    }
    let read_balance =
        |server: &PostgresServer| server.run_query("SELECT amount FROM tilbury_partner_balances").unwrap();
    assert_eq!([&previous, &successor].map(read_balance), ["100", "200"]);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn postgres_sink_can_be_created_after_a_refused_creation_of_the_tables() {
    let (sender, server) = (Sender::create(), PostgresServer::start());
    server.run_query("DROP SCHEMA public").unwrap();
    assert_refused(run_bridge(&sender, &server, "--new-sink"), "no schema");
    server.run_query("CREATE SCHEMA public").unwrap();
    create_sink(&sender, &server, "");
    run_bridge(&sender, &server, "").unwrap();
}

#[test]
#[ignore = "needs PostgreSQL"]
fn postgres_sink_of_release_0_5_continues_after_its_upgrade_and_refuses_that_release() {
    let (sender, server) = (Sender::create(), PostgresServer::start());
    create_store(&sender.workspace, &server, &sender.format_consumer("bridge"));
    for amount in [1, 2] {
        sender.run_transfer(&format!("--to TO --amount {amount} --partner-address A"));
    }
    // The tables of release 0.5.0, in which a bridge has started at payment 2.
    let script = "ALTER TABLE tilbury_cursors DROP COLUMN max_sequence, DROP COLUMN ownership;
        UPDATE tilbury_cursors SET next_sequence = 2";
    server.run_query(script).unwrap();
    assert_refused(run_bridge(&sender, &server, ""), "tilbury upgrade");
    let upgrade = format!("upgrade --genesis genesis.json --address {}", sender.recipient);
    let output = build_sink_command(&sender.workspace, &server, &upgrade).output().unwrap();
    let result: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    let commit_as_released = || server.run_query("UPDATE tilbury_cursors SET next_sequence = next_sequence + 1");
    assert!(commit_as_released().unwrap_err().contains("bridge_needs_release_0_6"));
    assert_refused(run_bridge(&sender, &server, ""), "tilbury lane assign");
    sender.assign_lane(result["store_id"].as_str().unwrap());
    run_bridge(&sender, &server, "").unwrap();
    assert_eq!(server.run_query("SELECT amount FROM tilbury_partner_balances").unwrap(), "200");
    commit_as_released().unwrap_err();

    // A backup from before the upgrade is restored, and gets another ID.
    server.run_query(&format!("{script}; DELETE FROM tilbury_payments; DELETE FROM tilbury_partner_balances")).unwrap();
    let output = build_sink_command(&sender.workspace, &server, &upgrade).output().unwrap();
    sender.assign_lane(
        serde_json::from_slice::<serde_json::Value>(&output.stdout).unwrap()["store_id"].as_str().unwrap(),
    );
    assert_refused(run_bridge(&sender, &server, ""), "--adopt --first-sequence 2");
    run_bridge(&sender, &server, "--adopt --first-sequence 2").unwrap();
    assert_eq!(server.run_query("SELECT amount FROM tilbury_partner_balances").unwrap(), "200");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn postgres_bridge_waits_for_a_missing_database_and_for_its_privileges() {
    let (sender, server) = start_sink();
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
    let (sender, server) = start_sink();
    sender.run_transfer("--to TO --amount 1 --partner-address A");
    run_bridge(&sender, &server, "").unwrap();
    run_bridge(&sender, &server, "").unwrap();
    server.run_query("UPDATE tilbury_payments SET block_hash = reverse(block_hash)").unwrap();
    assert_refused(run_bridge(&sender, &server, ""), "payment #2 from another fork");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn postgres_bridge_replaces_its_operator_key_for_good() {
    let (sender, server) = start_sink();
    for key in [&sender.address, &sender.recipient, &sender.address] {
        run_bridge(&sender, &server, &format!("--operator {key}")).unwrap();
    }
    let light_client = tilbury_consumer::read_light_client(&sender.workspace.get_path("bridge.state")).unwrap();
    assert_eq!(light_client.get_settings().operator_key.unwrap().to_string(), sender.recipient);
}
