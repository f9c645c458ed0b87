//! Released payers, and the released consumers that they pay. None is restarted for the upgrade.

use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::Value;

use crate::cluster::Version::Released;
use crate::cluster::{Devnet, Process, read_lines, wait_until};

const ROW_COUNT: u64 = 25;

#[derive(Clone, Copy, Debug)]
enum Consumer {
    Terminal,
    Bridge,
    /// The example terminal of the npm package.
    Npm,
}

impl Consumer {
    /// Starts the consumer with a new state, and returns once it accepts payments. A new database refuses a lane with a
    /// payment that is older than itself, because another database may have processed that payment.
    fn start_process(self, devnet: &Devnet, address: &str, gateway_urls: &[&str]) -> Process {
        let output_path = devnet.get_path(&format!("{self:?}"));
        let mut process = Process::spawn(&mut self.build_command(devnet, address, gateway_urls), &output_path);
        if !matches!(self, Self::Npm) {
            let is_current = |line: &String| serde_json::from_str::<Value>(line).unwrap()["event"] == "current";
            wait_until(&format!("the consumer {self:?} is current"), || {
                self.assert_running(devnet, &mut process);
                self.read_output(devnet, "out").iter().any(is_current)
            });
        }
        process
    }

    /// Returns the sequence numbers of the payments that the consumer has reported.
    fn read_sequences(self, devnet: &Devnet) -> Vec<u64> {
        self.read_output(devnet, "out").iter().filter_map(|line| self.parse_sequence(line)).collect()
    }

    /// Returns the index of the account that pays this consumer, and the consumer's address.
    fn get_accounts(self, status: &Value) -> (usize, &str) {
        let payer_index = 2 * self as usize;
        (payer_index, status["accounts"][payer_index + 1]["address"].as_str().unwrap())
    }

    fn assert_running(self, devnet: &Devnet, process: &mut Process) {
        assert!(process.is_running(), "the consumer {self:?} has exited: {}", self.read_output(devnet, "err").concat());
    }

    fn read_output(self, devnet: &Devnet, extension: &str) -> Vec<String> {
        read_lines(&devnet.get_path(&format!("{self:?}.{extension}")))
    }

    fn build_command(self, devnet: &Devnet, address: &str, gateway_urls: &[&str]) -> Command {
        let build_released_command = |subcommand| {
            let options = format!("--state {self:?}.db --address {address} {}", format_chain_options(gateway_urls));
            devnet.build_command(Released, &format!("{subcommand} {options}"))
        };
        match self {
            Self::Terminal => build_released_command("terminal --accept-any-invoice"),
            Self::Bridge => build_released_command("bridge"),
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
    fn parse_sequence(self, line: &str) -> Option<u64> {
        let expected_event = match self {
            Self::Terminal => "released",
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

fn get_gateway_urls(status: &Value) -> Vec<&str> {
    status["gateway_urls"].as_array().unwrap().iter().map(|url| url.as_str().unwrap()).collect()
}

/// Pays files of transfers until `is_stopped`. Then checks that `consumer` has acted on each exactly once, and returns
/// their number.
fn run_payments(
    devnet: &Devnet,
    status: &Value,
    consumer: Consumer,
    mut process: Process,
    is_stopped: &AtomicBool,
) -> u64 {
    let (payer_index, recipient) = consumer.get_accounts(status);
    let column = if matches!(consumer, Consumer::Bridge) { "partner_address" } else { "reference" };
    let urls = get_gateway_urls(status);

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
    wait_until(&format!("the consumer {consumer:?} has {payment_count} payments"), || {
        consumer.assert_running(devnet, &mut process);
        consumer.read_sequences(devnet).len() as u64 >= payment_count
    });
    assert_eq!(consumer.read_sequences(devnet), (1..=payment_count).collect::<Vec<_>>());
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
    let (status, is_stopped) = (&devnet.read_status(), &AtomicBool::new(false));
    std::thread::scope(|scope| {
        let stop_guard = StopGuard(is_stopped);
        let consumers = [Consumer::Terminal, Consumer::Bridge, Consumer::Npm].iter();
        let starts = Vec::from_iter(consumers.map(|&consumer| {
            let (_, address) = consumer.get_accounts(status);
            scope.spawn(move || (consumer, consumer.start_process(devnet, address, &get_gateway_urls(status))))
        }));
        let payers = Vec::from_iter(starts.into_iter().map(|start| {
            let (consumer, process) = start.join().unwrap();
            scope.spawn(move || run_payments(devnet, status, consumer, process, is_stopped))
        }));
        let output = task();
        drop(stop_guard);
        (output, payers.into_iter().map(|payer| payer.join().unwrap()).sum())
    })
}
