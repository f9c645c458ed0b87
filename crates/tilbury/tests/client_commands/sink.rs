//! `tilbury bridge --sink` with a real PostgreSQL server.

mod incidents;

use std::collections::BTreeSet;
use std::process::Command;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::cluster::Cluster;
use crate::postgres_server::PostgresServer;
use crate::sender::Sender;
use crate::store_id::read_store_id;
use crate::workspace::{Process, Workspace, wait_until};

const ROUND_COUNT: u64 = 16;
const ROUND_PAYMENT_COUNT: u64 = 1500;
const PAYMENT_COUNT: u64 = ROUND_COUNT * ROUND_PAYMENT_COUNT;

/// Returns the command `arguments` with the sink `server`, whose URL is in `sink.url`.
fn build_sink_command(workspace: &Workspace, server: &PostgresServer, arguments: &str) -> Command {
    let mut command = workspace.build_command(&format!("{arguments} --sink @sink.url"));
    command.env("SSL_CERT_FILE", server.workspace.get_path("server.crt"));
    command
}

/// Creates the sink `server` with the command `bridge`, and returns the ID of its store.
fn create_store(workspace: &Workspace, server: &PostgresServer, bridge: &str) -> String {
    workspace.write_secret_file("sink.url", server.format_url());
    read_store_id(build_sink_command(workspace, server, &format!("{bridge} --state setup.state --new-sink")))
}

/// Creates the sink `server` for the recipient, and assigns lane 0 to it.
fn create_sink(sender: &Sender, server: &PostgresServer, arguments: &str) {
    sender.assign_lane(&create_store(
        &sender.workspace,
        server,
        &sender.format_consumer(&format!("bridge {arguments}")),
    ));
}

/// Returns a sink whose assignment is payment 1 of the recipient's lane.
fn start_sink() -> (Sender, PostgresServer) {
    let (sender, server) = (Sender::create(), PostgresServer::start());
    create_sink(&sender, &server, "");
    (sender, server)
}

/// One bridge, whose whole disk is the directory `disk` of its workspace.
struct Machine {
    workspace: Workspace,
    process: Option<Process>,
}

impl Machine {
    fn start(cluster: &Cluster, server: &PostgresServer) -> Self {
        let mut machine = Self { workspace: Workspace::create(), process: None };
        machine.workspace.write_file("genesis.json", cluster.workspace.read_file("genesis.json"));
        machine.workspace.write_secret_file("sink.url", server.format_url() + "\n");
        machine.restart_bridge(cluster, server, "mkdir disk snapshot");
        machine
    }

    /// Kills the bridge, runs `script`, and starts the bridge.
    fn restart_bridge(&mut self, cluster: &Cluster, server: &PostgresServer, script: &str) {
        assert_eq!(self.process.take().and_then(|mut process| process.poll_success()), None, "a bridge has exited");
        assert!(
            Command::new("sh")
                .args(["-c", script])
                .current_dir(self.workspace.get_path(""))
                .status()
                .unwrap()
                .success()
        );
        let (chain, address) = (cluster.format_chain_arguments(), cluster.get_address(3));
        let mut command = build_sink_command(
            &self.workspace,
            server,
            &format!("bridge {chain} --address {address} --state disk/bridge.state"),
        );
        command.env("XDG_STATE_HOME", self.workspace.get_path("disk"));
        self.process = Some(self.workspace.spawn_built_command(command, "bridge.out"));
    }

    fn send_signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.process.as_ref().unwrap().0.id().cast_signed()), signal).unwrap();
    }

    fn list_printed_payouts(&self) -> Vec<u64> {
        self.workspace.read_output("bridge.out").iter().filter_map(get_payout_sequence).collect()
    }
}

fn get_payout_sequence(line: &serde_json::Value) -> Option<u64> {
    line["sequence"].as_u64().filter(|_| line["event"] == "paid")
}

/// Pays `round` cents to each of [`ROUND_PAYMENT_COUNT`] partner addresses.
fn send_round(cluster: &Cluster, round: u64) {
    let rows = (0..ROUND_PAYMENT_COUNT).map(|index| format!("{},0.{round:02},USD,P-{index}\n", cluster.get_address(3)));
    cluster
        .workspace
        .write_file("rows.csv", format!("recipient,amount,asset,partner_address\n{}", rows.collect::<String>()));
    let chain = cluster.format_chain_arguments();
    cluster.workspace.run_command(&format!("transfer {chain} --key payer.key --file rows.csv --batch round-{round}"));
}

/// Waits until `payment_count` payments follow the assignment, which is the lane's first payment.
fn wait_for_payouts(server: &PostgresServer, payment_count: u64) {
    let is_complete =
        || server.run_query("SELECT next_sequence - 2 FROM tilbury_cursors") == Ok(payment_count.to_string());
    wait_until(&format!("the sink has {payment_count} payments"), is_complete);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn postgres_sink_of_two_bridges_pays_once_through_kills_pauses_and_disk_rollbacks() {
    let seed: u64 = rand::random();
    println!("seed of the faults: {seed}");
    let (cluster, mut server, mut random) = (Cluster::start(20), PostgresServer::start(), StdRng::seed_from_u64(seed));
    let bridge = format!("bridge {} --address {}", cluster.format_chain_arguments(), cluster.get_address(3));
    cluster.assign_lane(3, &create_store(&cluster.workspace, &server, &bridge));
    let mut machines = [(); 2].map(|()| Machine::start(&cluster, &server));
    wait_for_payouts(&server, 0);
    // Only the cursor may prevent a second payout.
    server.run_query("ALTER TABLE tilbury_payments DROP CONSTRAINT tilbury_payments_pkey").unwrap();

    // Each bridge pays alone while the other is paused, and then gets the snapshot to which it is rolled back.
    for (round, machine) in (1..).zip(&mut machines) {
        machine.send_signal(Signal::SIGSTOP);
        send_round(&cluster, round);
        wait_for_payouts(&server, round * ROUND_PAYMENT_COUNT);
        machine.restart_bridge(&cluster, &server, "cp -a disk/. snapshot");
    }
    std::thread::scope(|scope| {
        let payer = scope.spawn(|| (3..=ROUND_COUNT).for_each(|round| send_round(&cluster, round)));
        for fault_index in (0..).take_while(|index| *index <= 12 || !payer.is_finished()) {
            let machine = &mut machines[random.random_range(0..2)];
            match fault_index % 3 {
                _ if fault_index == 12 => server.restart_process(),
                0 => machine.restart_bridge(&cluster, &server, "true"),
                1 => machine.restart_bridge(&cluster, &server, "cp -a snapshot/. disk"),
                _ => machine.send_signal(Signal::SIGSTOP),
            }
            std::thread::sleep(Duration::from_millis(random.random_range(0..600)));
            machine.send_signal(Signal::SIGCONT);
        }
    });
    wait_for_payouts(&server, PAYMENT_COUNT);

    let summary = server.run_query(
        "SELECT count(*), count(DISTINCT receipt_id), max(sequence) - 1 FROM tilbury_payments WHERE sequence > 1",
    );
    assert_eq!(summary, Ok(format!("{PAYMENT_COUNT}|{PAYMENT_COUNT}|{PAYMENT_COUNT}")));
    let expected_cents: u64 = (1..=ROUND_COUNT).sum();
    let balances = server.run_query("SELECT amount, count(*) FROM tilbury_partner_balances GROUP BY amount");
    assert_eq!(balances, Ok(format!("{expected_cents}|{ROUND_PAYMENT_COUNT}")));
    assert_eq!(cluster.fetch_balance(3), format!("{}.00", 1_000_000 + expected_cents * ROUND_PAYMENT_COUNT / 100));
    let payouts = machines.each_ref().map(Machine::list_printed_payouts).concat();
    assert_eq!(BTreeSet::from_iter(&payouts).len(), payouts.len(), "a payout was printed twice");
    assert!(machines.iter_mut().all(|machine| machine.process.as_mut().unwrap().poll_success().is_none()));
}

#[test]
#[ignore = "needs PostgreSQL"]
fn postgres_sink_takes_over_from_a_database_and_refuses_a_wrong_password_or_certificate() {
    let (sender, server) = (Sender::create(), PostgresServer::start());
    let workspace = &sender.workspace;
    let run_bridge = |arguments: &str| {
        let arguments = sender.format_consumer(&format!("bridge --until-sequence 5 {arguments}"));
        let output = build_sink_command(workspace, &server, &arguments).output().unwrap();
        if output.status.success() { Ok(()) } else { Err(String::from_utf8(output.stderr).unwrap()) }
    };
    let send_payment = |arguments| sender.run_transfer(&format!("--to TO --amount 2.50 {arguments}"));
    sender.create_bridge("--state partner.db");
    send_payment("--partner-address A");

    workspace.write_secret_file("sink.url", server.format_url().replace("horse", "mule"));
    let error = run_bridge("--state bridge.state").unwrap_err();
    assert!(error.contains("password authentication failed") && !error.contains("mule"), "{error}");
    workspace.write_secret_file("sink.url", server.format_url());
    let mut command = workspace.build_command(&sender.format_consumer("bridge --state bridge.state --sink @sink.url"));
    command.stderr(std::fs::File::create(workspace.get_path("bridge.err")).unwrap());
    let process = workspace.spawn_built_command(command, "bridge.out");
    wait_until("the certificate is refused", || {
        String::from_utf8_lossy(&workspace.read_file("bridge.err")).contains("certificate")
    });
    drop(process);
    let error = run_bridge("--state partner.db").unwrap_err();
    assert!(error.contains("needs a file of its own"), "{error}");

    create_sink(&sender, &server, "");
    for arguments in ["--partner-address x'\\\");--", "--reference B", "--partner-address C"] {
        send_payment(arguments);
    }
    // The tables exist, so a role that cannot create any suffices.
    let grant = "CREATE ROLE writer LOGIN PASSWORD 'correct-horse'; GRANT SELECT, INSERT, UPDATE ON ALL TABLES IN SCHEMA public TO writer";
    server.run_query(grant).unwrap();
    workspace.write_secret_file("sink.url", server.format_url().replace("bridge", "writer"));
    for _ in 0..2 {
        run_bridge("--state bridge.state").unwrap();
        let rows = server
            .run_query("SELECT sequence, amount, partner_address, parked_reason FROM tilbury_payments ORDER BY 1");
        assert_eq!(rows.unwrap(), "3|1||lane_assignment\n4|250|x'\\\");--|\n5|250||no_partner_address");
    }
    let error = workspace.run_failing_command(&sender.format_consumer("bridge --state partner.db --until-sequence 5"));
    assert!(error.contains("has assigned this lane to another store"), "{error}");
    let balances = workspace.run_command("payments --genesis genesis.json --state partner.db --partner-balances");
    assert_eq!(balances, [serde_json::json!({ "partner_address": "A", "asset": "USD", "amount": "2.50" })]);
}

/// Starts a bridge with the sink `url`, which logs to `bridge.err`.
fn start_bridge(sender: &Sender, server: &PostgresServer, url: &str) -> Process {
    let (workspace, arguments) = (&sender.workspace, sender.format_consumer("bridge --state bridge.state"));
    workspace.write_secret_file("sink.url", url);
    let mut command = build_sink_command(workspace, server, &arguments);
    command.stderr(std::fs::File::create(workspace.get_path("bridge.err")).unwrap());
    workspace.spawn_built_command(command, "bridge.out")
}

/// Adds a trigger that runs `statement` for each payment.
fn create_trigger(server: &PostgresServer, statement: &str) {
    let script = format!(
        "CREATE FUNCTION post_payout() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {statement}; RETURN NEW; END $$;
        CREATE TRIGGER post_payout AFTER INSERT ON tilbury_payments FOR EACH ROW
        WHEN (NEW.parked_reason IS NULL) EXECUTE FUNCTION post_payout()"
    );
    server.run_query(&script).unwrap();
}

#[test]
#[ignore = "needs PostgreSQL"]
fn postgres_sink_commits_nothing_until_a_restore_has_created_the_triggers() {
    let (sender, server) = start_sink();
    let mut bridge = start_bridge(&sender, &server, &server.format_url());
    wait_for_payouts(&server, 0);
    server.run_query("CREATE TABLE postings (sequence bigint)").unwrap();
    create_trigger(&server, "INSERT INTO postings VALUES (NEW.sequence)");
    let script = server.dump_database();
    let (script_head, script_tail) = script.split_at(script.find("CREATE TRIGGER").unwrap());
    server.run_query(script_head).unwrap();
    sender.run_transfer("--to TO --amount 1 --partner-address A");
    let count_warnings =
        || String::from_utf8_lossy(&sender.workspace.read_file("bridge.err")).matches("foreign key").count();
    let (initial_count, is_paid) =
        (count_warnings(), || server.run_query("SELECT count(*) FROM tilbury_payments") != Ok("1".into()));
    wait_until("the bridge has tried to commit", || count_warnings() > initial_count + 1 || is_paid());
    server.run_query(script_tail).unwrap();
    wait_for_payouts(&server, 1);
    assert_eq!(server.run_query("TABLE postings").unwrap(), "2");
    assert_eq!(bridge.poll_success(), None);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn postgres_sink_splits_a_commit_that_exceeds_the_statement_timeout() {
    let (sender, server) = start_sink();
    server.run_query("ALTER ROLE bridge SET statement_timeout = '1s'").unwrap();
    let _bridge = start_bridge(&sender, &server, &server.format_url());
    wait_for_payouts(&server, 0);
    create_trigger(&server, "PERFORM pg_sleep(0.03)");
    let rows: String = (0..40).map(|index| format!("{},0.01,USD,P-{index}\n", sender.recipient)).collect();
    sender.workspace.write_file("rows.csv", format!("recipient,amount,asset,partner_address\n{rows}"));
    sender.run_transfer("--file rows.csv");
    let list_payouts =
        || Vec::from_iter(sender.workspace.read_output("bridge.out").iter().filter_map(get_payout_sequence));
    wait_until("the last payout is printed", || list_payouts().contains(&41));
    assert_eq!(list_payouts(), Vec::from_iter(2..=41));
}

#[test]
#[ignore = "needs PostgreSQL"]
fn postgres_sink_passes_a_host_that_accepts_connections_and_never_answers() {
    let (sender, server) = start_sink();
    let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = server.format_url().replace('@', &format!("@{},", silent_listener.local_addr().unwrap()));
    let _bridge = start_bridge(&sender, &server, &format!("{url}&connect_timeout=1"));
    sender.run_transfer("--to TO --amount 1 --partner-address A");
    wait_for_payouts(&server, 1);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn postgres_trigger_parks_one_payment_without_stopping_the_lane() {
    let (sender, server) = start_sink();
    let script = "CREATE FUNCTION check_payout() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        IF NEW.partner_address = 'closed' THEN NEW.parked_reason = 'account_closed'; END IF; RETURN NEW; END $$;
        CREATE TRIGGER check_payout BEFORE INSERT ON tilbury_payments FOR EACH ROW EXECUTE FUNCTION check_payout()";
    server.run_query(script).unwrap();
    for partner_address in ["A", "closed", "A"] {
        sender.run_transfer(&format!("--to TO --amount 1 --partner-address {partner_address}"));
    }
    let _bridge = start_bridge(&sender, &server, &server.format_url());
    let read_lines = || sender.workspace.read_output("bridge.out");
    wait_until("the last payout is printed", || read_lines().iter().any(|line| line["sequence"] == 4));
    assert_eq!(Vec::from_iter(read_lines().iter().filter_map(get_payout_sequence)), [2, 4]);
    assert!(read_lines().iter().any(|line| line["sequence"] == 3 && line["reason"] == "account_closed"));
    assert_eq!(server.run_query("SELECT partner_address, amount FROM tilbury_partner_balances").unwrap(), "A|200");
}
