//! Measures what subscribers cost a gateway: connecting, heartbeats, and the push of 2,250 payments to as many of them.
//!
//! `cargo bench -p tilbury-gateway --bench push -- SUBSCRIBER_COUNT` (Linux). The subscribers run in a child process and
//! verify nothing.

#[path = "../tests/api/scripted_chain.rs"]
#[expect(dead_code, reason = "the tests use more of the module than this benchmark")]
mod scripted_chain;

use std::process::Stdio;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use cpu_time::ProcessTime;
use futures_util::StreamExt;
use scripted_chain::{EPOCH_LENGTH, ScriptedChain};
use tilbury_api::{ServerMessage, paths};
use tilbury_ledger::fixture::derive_keyless_address;
use tilbury_types::{Action, Transaction, decode};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;

const BLOCK_TRANSFER_COUNT: usize = 2250;
const BLOCK_COUNT: usize = 20;
const IDLE_DURATION: Duration = Duration::from_secs(5);
const GATEWAY_VARIABLE: &str = "PUSH_BENCHMARK_GATEWAY";

/// Prints a line when all subscribers are connected, and one whenever a block's payments have all arrived.
async fn run_subscribers(gateway_address: &str, subscriber_count: usize) {
    static CONNECTED_COUNT: AtomicUsize = AtomicUsize::new(0);
    static PAYMENT_COUNT: AtomicUsize = AtomicUsize::new(0);
    for index in 0..subscriber_count {
        let (path, address) = (paths::SUBSCRIPTION, derive_keyless_address(index));
        let url = format!("ws://{gateway_address}{path}?address={address}&lane=0&from_sequence=1&term=0&height=0");
        tokio::spawn(async move {
            let config = WebSocketConfig::default().read_buffer_size(2048);
            let (mut socket, _) = tokio_tungstenite::connect_async_with_config(url, Some(config), true).await.unwrap();
            socket.next().await;
            if CONNECTED_COUNT.fetch_add(1, Ordering::Relaxed) + 1 == subscriber_count {
                println!("connected");
            }
            while let Some(Ok(message)) = socket.next().await {
                let is_payment = matches!(decode(&message.into_data()), Ok(ServerMessage::Payment(_)));
                if is_payment
                    && (PAYMENT_COUNT.fetch_add(1, Ordering::Relaxed) + 1).is_multiple_of(BLOCK_TRANSFER_COUNT)
                {
                    println!("received");
                }
            }
        });
        if index % 16 == 15 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
    std::future::pending().await
}

fn read_resident_size() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("VmRSS:")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<usize>().unwrap() << 10
}

/// Returns transfers to distinct subscribers. The ledger does not verify their signatures.
fn build_transfers(chain: &mut ScriptedChain, subscriber_count: usize) -> Vec<Transaction> {
    let template = chain.sign_transfer(0, 1, 1, "INV-00000001");
    let address_transfer = |index| {
        let mut transaction = template.clone();
        if let Action::Transfer(transfer) = &mut transaction.body.action {
            transfer.recipient = derive_keyless_address(index);
        }
        transaction
    };
    rand::seq::index::sample(&mut rand::rng(), subscriber_count, BLOCK_TRANSFER_COUNT)
        .iter()
        .map(address_transfer)
        .collect()
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let Some(subscriber_count) = std::env::args().find_map(|argument| argument.parse::<usize>().ok()) else {
        return println!("argument: SUBSCRIBER_COUNT, at least {BLOCK_TRANSFER_COUNT}");
    };
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    if let Ok(gateway_address) = std::env::var(GATEWAY_VARIABLE) {
        return run_subscribers(&gateway_address, subscriber_count).await;
    }
    let mut chain = ScriptedChain::start();
    chain.produce_blocks(EPOCH_LENGTH / 2, 0).await;
    let (start_size, start_cpu_time, start_time) = (read_resident_size(), ProcessTime::now(), Instant::now());
    let mut command = tokio::process::Command::new(std::env::current_exe().unwrap());
    command.arg(subscriber_count.to_string()).env(GATEWAY_VARIABLE, &chain.address);
    let mut subscribers = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(subscribers.stdout.take().unwrap()).lines();
    lines.next_line().await.unwrap().unwrap();
    let cpu_time = start_cpu_time.elapsed() / subscriber_count as u32;
    println!("connected in {:.2?}, {cpu_time:.0?} of CPU each", start_time.elapsed());

    let start_cpu_time = ProcessTime::now();
    tokio::time::sleep(IDLE_DURATION).await;
    let cpu_time = start_cpu_time.elapsed() / subscriber_count as u32 / IDLE_DURATION.as_secs() as u32;
    let size = (read_resident_size() - start_size) / subscriber_count;
    println!("idle: {cpu_time:.1?} of CPU per subscriber and second, {size} B of memory each");

    let mut push_times = Vec::new();
    for _ in 0..BLOCK_COUNT {
        let transactions = build_transfers(&mut chain, subscriber_count);
        chain.execute_block(&transactions).await;
        tokio::time::sleep(Duration::from_millis(700)).await;
        let (_, arrival_time) =
            tokio::join!(chain.finalize_blocks(1), async { (lines.next_line().await, Instant::now()).1 });
        push_times.push(arrival_time - chain.last_finalization_time);
    }
    push_times.sort_unstable();
    let [minimum, median, maximum] = [0, BLOCK_COUNT / 2, BLOCK_COUNT - 1].map(|index| push_times[index]);
    println!("finalization to the last payment's arrival: min {minimum:.1?}, median {median:.1?}, max {maximum:.1?}");
}
