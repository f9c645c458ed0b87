//! Exactly-once payment, release and payout while every client process is killed at random times.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use tilbury_devnet::FaultAction;

use crate::cluster::Cluster;
use crate::workspace::{Workspace, wait_until};

const EPOCH_LENGTH: u64 = 20;
const ROUND_COUNT: usize = 6;
/// Number of payments per round to the terminal, and to the bridge.
const ROUND_PAYMENT_COUNT: usize = 500;
const PAYMENT_COUNT: usize = ROUND_COUNT * ROUND_PAYMENT_COUNT;

/// Returns a file with `payment_count` rows of 1.25 USD for the terminal, and as many of 2.50 USD for the bridge.
fn format_payroll(cluster: &Cluster, payment_count: usize) -> String {
    let (merchant, bridge) = (cluster.get_address(2), cluster.get_address(3));
    // The newest rows come first, so that every round changes the line of every earlier row.
    (0..payment_count).rev().fold("recipient,amount,asset,reference,partner_address\n".into(), |mut text, index| {
        writeln!(text, "{merchant},1.25,USD,INV-{index},\n{bridge},2.50,USD,,P-{}", index % 2).unwrap();
        text
    })
}

/// Sets a flag when it is dropped, so that a failed assertion ends the threads that read the flag.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::SeqCst);
    }
}

fn restart_until_stopped(
    workspace: &Workspace,
    arguments: &str,
    output_name: &str,
    seed: u64,
    is_stopped: &AtomicBool,
) {
    let mut random = StdRng::seed_from_u64(seed);
    while !is_stopped.load(Ordering::SeqCst) {
        let mut process = workspace.spawn_command(arguments, output_name);
        std::thread::sleep(Duration::from_millis(random.random_range(0..150)));
        assert_eq!(process.poll_success(), None, "`{arguments}` exited by itself");
    }
}

/// Runs `arguments` until it succeeds. Each run is killed after a random time, whose upper bound grows.
fn rerun_until_success(workspace: &Workspace, arguments: &str, random: &mut StdRng) {
    let mut max_lifetime_ms = 20;
    wait_until("the payer has finished", || {
        let mut process = workspace.spawn_command(arguments, "payer.out");
        std::thread::sleep(Duration::from_millis(random.random_range(0..max_lifetime_ms)));
        max_lifetime_ms += max_lifetime_ms / 3;
        process.poll_success().inspect(|is_success| assert!(is_success, "the payer failed")).is_some()
    });
}

/// Checks that the payments have records with `expected_events`, and that no process printed one twice.
fn check_records(workspace: &Workspace, database_name: &str, output_name: &str, expected_events: &[&str]) {
    let records = workspace.run_command(&format!("payments --genesis genesis.json --state {database_name}"));
    let outcomes: Vec<_> = records.iter().map(|record| json!([record["sequence"], record["event"]])).collect();
    assert_eq!(outcomes, (1..).zip(expected_events).map(|outcome| json!(outcome)).collect::<Vec<_>>());
    let mut printed_sequences = BTreeSet::new();
    for line in workspace.read_output(output_name) {
        if let Some(sequence) = line["sequence"].as_u64() {
            assert!(printed_sequences.insert(sequence), "payment {sequence} was printed twice");
            assert_eq!(line, records[sequence as usize - 1]);
        }
    }
}

#[test]
fn each_row_is_paid_and_fulfilled_once_while_clients_and_gateways_are_killed() {
    let seed: u64 = rand::random();
    println!("seed of the kill times: {seed}");
    let cluster = Cluster::start(EPOCH_LENGTH);
    let (workspace, chain) = (&cluster.workspace, cluster.format_chain_arguments());
    workspace.write_file("invoices.csv", format_payroll(&cluster, PAYMENT_COUNT));
    let terminal = format!(
        "terminal {chain} --state till.db --address {} --invoices invoices.csv --first-sequence 1",
        cluster.get_address(2)
    );
    let bridge = format!("bridge {chain} --state partner.db --address {}", cluster.get_address(3));
    cluster.create_bridge(3, &bridge);
    let payer = format!("transfer {chain} --key payer.key --file payroll.csv --batch payroll");

    let is_stopped = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let _stop_guard = StopGuard(&is_stopped);
        scope.spawn(|| restart_until_stopped(workspace, &terminal, "terminal.out", seed ^ 1, &is_stopped));
        scope.spawn(|| restart_until_stopped(workspace, &bridge, "bridge.out", seed ^ 2, &is_stopped));
        let mut random = StdRng::seed_from_u64(seed);
        for round in 1..=ROUND_COUNT {
            workspace.write_file("payroll.csv", format_payroll(&cluster, round * ROUND_PAYMENT_COUNT));
            std::thread::scope(|scope| {
                scope.spawn(|| rerun_until_success(workspace, &payer, &mut random));
                if let 2 | 4 = round {
                    std::thread::sleep(Duration::from_millis(seed % 500));
                    cluster
                        .inject_fault(if round == 2 { FaultAction::Kill } else { FaultAction::Restart }, "gateway-0");
                }
            });
        }
    });

    assert_eq!([1, 2, 3].map(|index| cluster.fetch_balance(index)), ["988750.00", "1003750.00", "1007500.00"]);
    let results = String::from_utf8(workspace.read_file("payroll.results.csv")).unwrap();
    assert_eq!(results.lines().filter(|line| line.contains(",paid,success,")).count(), 2 * PAYMENT_COUNT);
    for (arguments, output_name) in [(&terminal, "terminal.out"), (&bridge, "bridge.out")] {
        let mut process = workspace.spawn_command(&format!("{arguments} --until-current"), output_name);
        wait_until("the consumer is current", || process.poll_success() == Some(true));
    }
    check_records(workspace, "till.db", "terminal.out", &["recorded"; PAYMENT_COUNT]);
    // The bridge's first payment is its assignment.
    check_records(workspace, "partner.db", "bridge.out", &[&["parked"][..], &["paid"; PAYMENT_COUNT]].concat());
    let balances = workspace.run_command("payments --genesis genesis.json --state partner.db --partner-balances");
    assert_eq!(
        balances,
        ["P-0", "P-1"].map(|name| json!({ "partner_address": name, "asset": "USD", "amount": "3750.00" }))
    );
}
