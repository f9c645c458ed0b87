//! Released payers, and the released consumers that they pay. None is restarted for the upgrade.

use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::Value;

use crate::cluster::Version::{First, Released};
use crate::cluster::{Devnet, Process, read_lines, wait_until};

const ROW_COUNT: u64 = 25;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Consumer {
    Terminal,
    Bridge,
    /// The example terminal of the npm package.
    Npm,
    /// The terminal of [`First`].
    FirstTerminal,
}

impl Consumer {
    pub(crate) fn build_command(self, devnet: &Devnet, address: &str, gateway_urls: &[&str]) -> Command {
        let build_released_command = |version, subcommand| {
            let options = format!("--state {self:?}.db --address {address} {}", format_chain_options(gateway_urls));
            devnet.build_command(version, &format!("{subcommand} {options}"))
        };
        match self {
            Self::Terminal => build_released_command(Released, "terminal --accept-any-invoice"),
            Self::FirstTerminal => build_released_command(First, "terminal --accept-any-invoice"),
            Self::Bridge => build_released_command(Released, "bridge"),
            Self::Npm => {
                let source = std::env::var("RELEASED_SOURCE").expect("scripts/check-upgrade sets RELEASED_SOURCE");
                let mut command = Command::new("node");
                command.arg(format!("{source}/packages/verifier/examples/terminal.js"));
                command.args(["net/genesis.json", "Npm.json"].map(|name| devnet.get_path(name)));
                command.arg(address).args(gateway_urls);
                command
            }
        }
    }

    /// Returns the sequence number of the payment that the output `line` reports.
    pub(crate) fn parse_sequence(self, line: &str) -> Option<u64> {
        let expected_event = match self {
            Self::Terminal | Self::FirstTerminal => "released",
            Self::Bridge => "paid",
            Self::Npm => return line.strip_prefix("payment ")?.split_once(':')?.0.parse().ok(),
        };
        let event: Value = serde_json::from_str(line).unwrap();
        event["sequence"].as_u64().filter(|_| event["event"] == expected_event)
    }
}

fn format_chain_options(gateway_urls: &[&str]) -> String {
    format!("--genesis net/genesis.json --gateway {}", gateway_urls.join(","))
}

/// Pays files of transfers until `is_stopped`. Then checks that `consumer` has acted on each exactly once, and returns
/// their number.
fn run_payments(devnet: &Devnet, status: &Value, consumer: Consumer, is_stopped: &AtomicBool) -> u64 {
    let payer_index = 2 * consumer as usize;
    let column = if matches!(consumer, Consumer::Bridge) { "partner_address" } else { "reference" };
    let urls: Vec<_> = status["gateway_urls"].as_array().unwrap().iter().map(|url| url.as_str().unwrap()).collect();
    let recipient = status["accounts"][payer_index + 1]["address"].as_str().unwrap();
    let output_path = devnet.get_path(&format!("{consumer:?}"));
    let mut process = Process::spawn(&mut consumer.build_command(devnet, recipient, &urls), &output_path);

    let mut payment_count = 0;
    while !is_stopped.load(Ordering::Relaxed) {
        let file_name = format!("{consumer:?}-{payment_count}.csv");
        let format_row = |index| format!("{recipient},{},row-{index}\n", index + 1);
        let rows: String = (payment_count..payment_count + ROW_COUNT).map(format_row).collect();
        std::fs::write(devnet.get_path(&file_name), format!("recipient,amount,{column}\n{rows}")).unwrap();
        let options = format!("--key net/keys/account-{payer_index}.key --asset USD --file {file_name}");
        devnet.run_command(Released, &format!("transfer {} {options}", format_chain_options(&urls)));
        payment_count += ROW_COUNT;
    }
    let read_sequences = || -> Vec<u64> {
        let lines = read_lines(&output_path.with_added_extension("out"));
        lines.iter().filter_map(|line| consumer.parse_sequence(line)).collect()
    };
    wait_until(&format!("the consumer {consumer:?} has {payment_count} payments"), || {
        assert!(process.is_running(), "the consumer {consumer:?} has exited");
        read_sequences().len() as u64 >= payment_count
    });
    assert_eq!(read_sequences(), (1..=payment_count).collect::<Vec<_>>());
    payment_count
}

/// Sets its flag when it is dropped, so that the payers also stop after a failure.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Runs `task` while every kind of consumer is paid. Returns its output and the number of payments.
pub(crate) fn run_under_load<T>(devnet: &Devnet, task: impl FnOnce() -> T) -> (T, u64) {
    run_with_consumers(devnet, &[], task)
}

/// As [`run_under_load`], and also pays `extra_consumers`.
pub(crate) fn run_with_consumers<T>(
    devnet: &Devnet,
    extra_consumers: &[Consumer],
    task: impl FnOnce() -> T,
) -> (T, u64) {
    let (status, is_stopped) = (&devnet.read_status(), &AtomicBool::new(false));
    std::thread::scope(|scope| {
        let stop_guard = StopGuard(is_stopped);
        let consumers = [Consumer::Terminal, Consumer::Bridge, Consumer::Npm].iter().chain(extra_consumers);
        let payers =
            Vec::from_iter(consumers.map(|it| scope.spawn(move || run_payments(devnet, status, *it, is_stopped))));
        let output = task();
        drop(stop_guard);
        (output, payers.into_iter().map(|payer| payer.join().unwrap()).sum())
    })
}
