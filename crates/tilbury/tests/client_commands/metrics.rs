//! The metrics of the probe and of consumers.

use std::sync::LazyLock;

use tilbury_devnet::{FaultAction, PortLease};
use tokio::runtime::Runtime;

use crate::assignments::wait_for_store_id;
use crate::cluster::Cluster;
use crate::webhook_receiver::{WEBHOOK_SECRET, WebhookReceiver};
use crate::workspace::wait_until;

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().unwrap());

/// The `--metrics-address` of one process.
pub(crate) struct MetricsListener(PortLease);

impl MetricsListener {
    pub(crate) fn reserve() -> Self {
        Self(PortLease::acquire(1).unwrap())
    }

    pub(crate) fn format_option(&self) -> String {
        format!("--metrics-address 127.0.0.1:{}", self.0.get_ports()[0])
    }

    /// Returns an empty page while the process does not listen.
    fn fetch_page(&self) -> String {
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let request = client.get(format!("http://127.0.0.1:{}/metrics", self.0.get_ports()[0]));
        RUNTIME.block_on(async { request.send().await?.text().await }).unwrap_or_default()
    }

    fn fetch_value(&self, series: &str) -> Option<f64> {
        self.fetch_page().lines().find_map(|line| line.strip_prefix(series)?.trim().parse().ok())
    }

    pub(crate) fn fetch_complete_time_s(&self, role: &str) -> Option<f64> {
        self.fetch_value(&format!("tilbury_lane_complete_timestamp_seconds{{role=\"{role}\"}}"))
    }

    /// Waits until the program with `role` has processed the payments of a block after the present time.
    pub(crate) fn wait_for_present(&self, role: &str) {
        let start_time_s = tilbury_client::get_unix_time_ms() as f64 / 1000.0;
        wait_until(&format!("the {role} is current"), || self.fetch_complete_time_s(role) > Some(start_time_s));
    }
}

#[test]
fn probe_counts_the_failures_of_a_killed_gateway_and_exports_no_credentials() {
    let (cluster, listener) = (Cluster::start(100_000), MetricsListener::reserve());
    let urls = cluster.devnet.list_gateway_urls();
    cluster.workspace.write_secret_file("gateway.url", urls[0].replace("://", "://user:password@"));
    let command = format!(
        "probe --genesis genesis.json --gateway @gateway.url,{} --key payer.key --asset USD --interval-ms 200 {}",
        urls[1],
        listener.format_option()
    );
    let _probe = cluster.workspace.spawn_command(&command, "probe.out");
    let count_results = |index: usize, result: &str| {
        let series = format!("tilbury_probe_payments_total{{gateway=\"{}\",result=\"{result}\"}}", urls[index]);
        listener.fetch_value(&series).unwrap_or(0.0)
    };
    wait_until("both gateways have verified payments", || (0..2).all(|index| count_results(index, "verified") >= 3.0));
    // The account pays itself, and this chain has no fee.
    assert_eq!(listener.fetch_value("tilbury_probe_balance{asset=\"USD\"}"), Some(1_000_000.0));
    assert_eq!(cluster.workspace.read_output("probe.out")[0]["daily_payment_count"], 2 * 5 * 86_400);
    assert!(!listener.fetch_page().contains("password"));
    assert!(cluster.workspace.run_failing_command(&command).contains("cannot listen on --metrics-address"));

    cluster.inject_fault(FaultAction::Kill, "gateway-0");
    let (timeout_count, verified_count) = (count_results(0, "timeout"), count_results(1, "verified"));
    wait_until("payments through the killed gateway time out, and the others are verified", || {
        count_results(0, "timeout") >= timeout_count + 3.0 && count_results(1, "verified") >= verified_count + 20.0
    });
}

/// A new bridge would not show this: it audits often while the refund of its parked assignment is expected.
#[test]
fn terminal_that_expects_no_payment_keeps_reporting_progress() {
    let (cluster, listener) = (Cluster::start(100_000), MetricsListener::reserve());
    let (chain, address) = (cluster.format_chain_arguments(), cluster.get_address(2));
    let command = format!("terminal {chain} --state till.db --address {address} {}", listener.format_option());
    let _terminal = cluster.workspace.spawn_command(&command, "till.out");
    // The first audit can be that of the new connection. Only --metrics-address causes the second.
    listener.wait_for_present("terminal");
    listener.wait_for_present("terminal");
}

#[test]
fn bridge_reports_progress_only_once_it_is_assigned_and_answers_while_its_database_is_locked() {
    let (cluster, listener) = (Cluster::start(100_000), MetricsListener::reserve());
    let (workspace, chain, address) = (&cluster.workspace, cluster.format_chain_arguments(), cluster.get_address(2));
    let command = format!("bridge {chain} --state bridge.db --address {address} {}", listener.format_option());
    let _bridge = workspace.spawn_command(&command, "bridge.out");
    let store_id = wait_for_store_id(workspace, "bridge.out");
    assert_eq!(listener.fetch_complete_time_s("bridge"), Some(0.0));

    cluster.assign_lane(2, &store_id);
    listener.wait_for_present("bridge");
    assert!(!listener.fetch_page().contains(&address.to_string()));

    let database = tilbury_consumer::rusqlite::Connection::open(workspace.get_path("bridge.db")).unwrap();
    database.execute_batch("PRAGMA busy_timeout = 60000; BEGIN IMMEDIATE").unwrap();
    let lock_time_s = tilbury_client::get_unix_time_ms() as f64 / 1000.0;
    // The bridge's thread blocks in the commit of this payment.
    workspace.run_command(&format!("transfer {chain} --key payer.key --to {address} --asset USD --amount 1"));
    cluster.wait_for_gateways();
    assert!(listener.fetch_complete_time_s("bridge").unwrap() <= lock_time_s);
    drop(database);
    listener.wait_for_present("bridge");
}

#[test]
fn webhook_reports_the_block_time_of_a_payment_until_it_is_delivered() {
    const SERIES: &str = "tilbury_webhook_pending_timestamp_seconds";
    let (cluster, listener, receiver) = (Cluster::start(100_000), MetricsListener::reserve(), WebhookReceiver::start());
    let (workspace, chain, address) = (&cluster.workspace, cluster.format_chain_arguments(), cluster.get_address(2));
    workspace.write_secret_file("secret", WEBHOOK_SECRET);
    let start_terminal = |url: &str| {
        let options = format!("--webhook {url} --webhook-secret secret {}", listener.format_option());
        workspace.spawn_command(&format!("terminal {chain} --state till.db --address {address} {options}"), "till.out")
    };
    let terminal = start_terminal(&format!("{}unknown-path", receiver.url));
    workspace.wait_for_consumer("till.out");
    assert_eq!(listener.fetch_value(SERIES), Some(0.0));
    workspace.run_command(&format!("transfer {chain} --key payer.key --to {address} --asset USD --amount 1"));
    wait_until("a payment is pending", || listener.fetch_value(SERIES) > Some(0.0));
    let pending_time_s = listener.fetch_value(SERIES);

    drop(terminal);
    let _terminal = start_terminal(&receiver.url);
    wait_until("the payment is delivered", || {
        receiver.read_state().1.len() == 1 && listener.fetch_value(SERIES) == Some(0.0)
    });
    assert_eq!(pending_time_s, receiver.read_state().1[0]["timestamp_ms"].as_f64().map(|it| it / 1000.0));
}
