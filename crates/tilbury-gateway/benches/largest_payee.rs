//! Measures the largest payee in a surge, from a gateway's final block to the line that `tilbury terminal` prints after its commit.
//!
//! ```sh
//! cargo build --release -p tilbury && cargo bench -p tilbury-gateway --bench largest_payee --no-run
//! unshare --net benchmarks/transport/run-with-delay 100 0 \
//!     cargo bench --offline -p tilbury-gateway --bench largest_payee -- "$PWD/target/release/tilbury" STATE_DIRECTORY 0
//! ```
//!
//! The last argument is the number of blocks that the largest payee misses before it starts.
//!
//! The blocks are executed in advance, and then reach the gateway with the timing of a real chain. A second terminal gets a few
//! payments of each block, and further subscribers get one each and verify nothing. Each terminal has both of its connections
//! to the one gateway, over the delayed link. The other subscribers have no delay.

#[path = "../tests/api/scripted_chain.rs"]
#[expect(dead_code, reason = "the tests use more of the module than this benchmark")]
mod scripted_chain;

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use scripted_chain::ScriptedChain;
use tilbury_api::{ServerMessage, paths};
use tilbury_gateway::{AccessConfig, GatewayConfig};
use tilbury_ledger::fixture::derive_keyless_address;
use tilbury_node::ChainEvent;
use tilbury_types::{Action, Reference, ShortBytes, Transaction};
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;

const SLOT_DURATION: Duration = Duration::from_millis(750);
/// A gateway has executed a block this long before its parent becomes final.
const EXECUTION_LEAD: Duration = Duration::from_millis(150);
/// The surge follows blocks of 40,000 transfers per second, and so finds TCP's windows as those have left them.
const BASE_BLOCK_COUNT: usize = 4;
const BASE_TRANSFER_COUNT: usize = 30_000;
const SURGE_BLOCK_COUNT: usize = 20;
const SURGE_TRANSFER_COUNT: usize = 187_500;
const SMALL_PAYMENT_COUNT: usize = 50;
/// The share of one of ten gateways in the two connections of 10,000 paid terminals.
const SUBSCRIBER_COUNT: usize = 2000;
/// The indices of the recipients. Those below [`SUBSCRIBER_COUNT`] are the subscribers.
const LARGEST_PAYEE: usize = SUBSCRIBER_COUNT;
const SMALL_PAYEE: usize = SUBSCRIBER_COUNT + 1;
const UNWATCHED_PAYEE: usize = SUBSCRIBER_COUNT + 2;

/// The times at which a recipient had each of its payments.
type Arrivals = Arc<Mutex<Vec<Instant>>>;

/// Returns the recipient of each transfer of a block.
fn draw_recipients(transfer_count: usize) -> Vec<usize> {
    let mut recipients = Vec::from_iter(0..SUBSCRIBER_COUNT);
    recipients.extend(std::iter::repeat_n(LARGEST_PAYEE, transfer_count * 2 / 5));
    recipients.extend(std::iter::repeat_n(SMALL_PAYEE, SMALL_PAYMENT_COUNT));
    recipients.resize(transfer_count, UNWATCHED_PAYEE);
    recipients.shuffle(&mut rand::rng());
    recipients
}

/// Returns a transfer to each of `recipients`. The ledger does not verify their signatures.
fn build_transfers(chain: &mut ScriptedChain, recipients: &[usize]) -> Vec<Transaction> {
    let template = chain.sign_transfer(0, 1, 1, "");
    let addresses = Vec::from_iter((0..=UNWATCHED_PAYEE).map(derive_keyless_address));
    let build_transfer = |recipient: &usize| {
        let mut transaction = template.clone();
        if let Action::Transfer(transfer) = &mut transaction.body.action {
            let invoice = format!("INV-{:020}", rand::random::<u64>());
            transfer.recipient = addresses[*recipient];
            transfer.reference = Reference::Invoice(ShortBytes::new(invoice.as_bytes()).unwrap());
        }
        transaction
    };
    recipients.iter().map(build_transfer).collect()
}

fn start_terminal(
    chain: &ScriptedChain,
    executable: &str,
    directory: &Path,
    recipient: usize,
    arrivals: Arrivals,
) -> Child {
    let mut command = Command::new(executable);
    command.args(["--json", "terminal", "--accept-any-invoice", "--genesis"]).arg(directory.join("genesis.json"));
    command.arg("--state").arg(directory.join(format!("{recipient}.db")));
    command.args(["--address", &derive_keyless_address(recipient).to_string()]);
    for address in ["192.0.2.2", "192.0.2.3"].map(|host| chain.address.replace("192.0.2.1", host)) {
        command.args(["--gateway", &format!("http://{address}")]);
    }
    let mut child = command.env("NO_PROXY", "*").stdout(Stdio::piped()).spawn().unwrap();
    let output = BufReader::with_capacity(1 << 20, child.stdout.take().unwrap());
    std::thread::spawn(move || {
        for line in output.lines().map_while(Result::ok) {
            if line.starts_with(r#"{"event":"recorded""#) {
                arrivals.lock().push(Instant::now());
            } else if line.contains("disconnected") {
                println!("{line}");
            }
        }
    });
    child
}

async fn run_subscriber(gateway_address: String, recipient: usize, arrivals: Arrivals) {
    let (path, address) = (paths::SUBSCRIPTION, derive_keyless_address(recipient));
    let url = format!("ws://{gateway_address}{path}?address={address}&lane=0&from_sequence=1&term=0&height=0");
    let config = WebSocketConfig::default().read_buffer_size(2048);
    let (mut socket, _) = tokio_tungstenite::connect_async_with_config(url, Some(config), true).await.unwrap();
    while let Some(Ok(message)) = socket.next().await {
        if message.into_data().first() == Some(&ServerMessage::PAYMENT_TAG) {
            arrivals.lock().push(Instant::now());
        }
    }
}

/// Prints the latencies of the surge's payments to the recipients that `is_selected`.
fn print_latencies(
    name: &str,
    blocks: &[(Vec<usize>, Instant)],
    arrivals: &[Arrivals],
    is_selected: fn(usize) -> bool,
) {
    let mut arrivals = Vec::from_iter(arrivals.iter().map(|times| times.lock().clone().into_iter()));
    let (mut delays, mut latencies) = (Vec::new(), Vec::new());
    for (block_index, (recipients, finalization_time)) in blocks.iter().enumerate() {
        for (index, recipient) in recipients.iter().enumerate().filter(|(_, recipient)| is_selected(**recipient)) {
            let delay = arrivals[*recipient].next().map_or(Duration::from_secs(3600), |time| time - *finalization_time);
            if block_index >= BASE_BLOCK_COUNT {
                // A proposer orders batches by their arrival, so a block's first transfer has waited a whole slot.
                latencies.push(delay + SLOT_DURATION.mul_f64(1.0 - index as f64 / recipients.len() as f64));
                delays.push(delay);
            }
        }
    }
    let [delays, latencies] = [delays, latencies].map(|mut values| {
        values.sort_unstable();
        [50, 99, 100].map(|percent| values[(values.len() - 1) * percent / 100].as_millis())
    });
    println!("{name}: p50, p99 and maximum in ms from finality {delays:?}, with the wait for the slot {latencies:?}");
}

/// Returns the CPU time of the main thread of `child`.
fn read_cpu_time(child: &Child) -> Duration {
    let text = std::fs::read_to_string(format!("/proc/{}/schedstat", child.id())).unwrap();
    Duration::from_nanos(text.split(' ').next().unwrap().parse().unwrap())
}

/// Returns the most bytes that any connection over the delayed link has received.
fn read_max_received_size() -> usize {
    let output = Command::new("ss").args(["--tcp", "--info", "dst", "192.0.2.2/31"]).output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    text.split_whitespace().filter_map(|field| field.strip_prefix("bytes_received:")?.parse().ok()).max().unwrap()
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1).filter(|argument| argument != "--bench"));
    let [executable, state_directory, offline_block_count] = &arguments[..] else {
        return println!("arguments: EXECUTABLE STATE_DIRECTORY OFFLINE_BLOCK_COUNT");
    };
    let offline_block_count: usize = offline_block_count.parse().unwrap();
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    // A terminal accepts headers that are up to a minute ahead, so the preparation may take any time below this.
    let genesis_time_ms = tilbury_client::get_unix_time_ms() + 55_000;
    let mut chain = ScriptedChain::start_with_genesis(GatewayConfig::default(), |genesis| {
        (genesis.parameters.genesis_time_ms, genesis.parameters.epoch_length) = (genesis_time_ms, 200);
        genesis.parameters.max_block_transaction_count = SURGE_TRANSFER_COUNT as u32;
    });
    chain.config.listen_address = ([192, 0, 2, 1], 0).into();
    chain.config.access = Some(AccessConfig::Open);
    chain.restart_gateway().await;
    let directory = tempfile::tempdir_in(state_directory).unwrap();
    std::fs::write(directory.path().join("genesis.json"), serde_json::to_vec(&*chain.genesis).unwrap()).unwrap();
    chain.produce_blocks(2, 0).await;
    let transfer_counts = [vec![BASE_TRANSFER_COUNT; BASE_BLOCK_COUNT], vec![SURGE_TRANSFER_COUNT; SURGE_BLOCK_COUNT]];
    let block_recipients = Vec::from_iter(transfer_counts.concat().into_iter().map(draw_recipients));
    chain.sends_events = false;
    for recipients in &block_recipients {
        let transfers = build_transfers(&mut chain, recipients);
        chain.execute_block(&transfers).await;
    }
    chain.sends_events = true;

    let arrivals = Vec::from_iter((0..UNWATCHED_PAYEE).map(|_| Arrivals::default()));
    for (recipient, arrivals) in arrivals[..SUBSCRIBER_COUNT].iter().enumerate() {
        tokio::spawn(run_subscriber(chain.address.clone(), recipient, arrivals.clone()));
    }
    let start_payee = |chain: &ScriptedChain, recipient: usize| {
        start_terminal(chain, executable, directory.path(), recipient, arrivals[recipient].clone())
    };
    let small_terminal = start_payee(&chain, SMALL_PAYEE);
    let mut large_terminal = (offline_block_count == 0).then(|| start_payee(&chain, LARGEST_PAYEE));
    tokio::time::sleep(Duration::from_secs(4)).await;

    chain.send_event(ChainEvent::Executed(chain.unfinalized_blocks[0].clone())).await;
    let (mut blocks, mut due_time) = (Vec::new(), tokio::time::Instant::now());
    let events = chain.gateway.as_ref().unwrap().get_event_sender();
    for recipients in block_recipients {
        let proof = chain.sign_direct_child_proof(&chain.unfinalized_blocks[0]);
        due_time += SLOT_DURATION;
        tokio::time::sleep_until(due_time - EXECUTION_LEAD).await;
        if let Some(child) = chain.unfinalized_blocks.get(1) {
            events.send(ChainEvent::Executed(child.clone())).await.unwrap();
        }
        tokio::time::sleep_until(due_time).await;
        chain.finalize_with_proof(proof).await;
        blocks.push((recipients, chain.last_finalization_time));
        if blocks.len() == offline_block_count {
            large_terminal = Some(start_payee(&chain, LARGEST_PAYEE));
        }
    }
    let terminals = [large_terminal.expect("OFFLINE_BLOCK_COUNT is at most the number of blocks"), small_terminal];
    let lateness = blocks.last().unwrap().1.saturating_duration_since(due_time.into_std());
    let payment_count = blocks.iter().flat_map(|(recipients, _)| recipients).filter(|it| **it == LARGEST_PAYEE).count();
    while arrivals[LARGEST_PAYEE].lock().len() < payment_count && due_time.elapsed() < Duration::from_secs(60) {
        tokio::time::sleep(SLOT_DURATION).await;
    }
    println!(
        "{} of {payment_count} payments, each with {:.2?} of the terminal's CPU and {} bytes on its busier connection; the last block was {lateness:.0?} late",
        arrivals[LARGEST_PAYEE].lock().len(),
        read_cpu_time(&terminals[0]) / payment_count as u32,
        read_max_received_size() / payment_count,
    );
    let last_delay = *arrivals[LARGEST_PAYEE].lock().last().unwrap() - blocks.last().unwrap().1;
    println!("the last payment was stored {last_delay:.0?} after its finality");
    for mut terminal in terminals {
        terminal.kill().unwrap();
        terminal.wait().unwrap();
    }
    print_latencies("subscribers", &blocks, &arrivals, |recipient| recipient < SUBSCRIBER_COUNT);
    print_latencies("small terminal", &blocks, &arrivals, |recipient| recipient == SMALL_PAYEE);
    print_latencies("largest payee", &blocks, &arrivals, |recipient| recipient == LARGEST_PAYEE);
}
