//! Gives a running edge or gateway the traffic of 250,000 terminals, of which 2% have an open invoice, on 18,000 sockets.
//!
//! `cargo bench -p tilbury-gateway --bench terminal_traffic -- SERVER PID OTHER_SERVER` (Linux), beside a `tilbury bench
//! --multiplexed --terminals 104000`. It subscribes to every eighth of those accounts at `SERVER`, a loopback `IP:PORT` whose
//! process is `PID`, and verifies nothing. Some are subscribed at `OTHER_SERVER` too, to compare their payments' arrival.

use std::collections::HashMap;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use parking_lot::Mutex;
use tilbury_api::{ClientMessage, ServerMessage, paths};
use tilbury_ledger::fixture::derive_account_key;
use tilbury_types::{Address, Height, decode, encode};
use tokio::net::TcpSocket;
use tokio::time::{Instant, interval_at, sleep, timeout};
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;

const TERMINAL_COUNT: u32 = 250_000;
/// Each has the heartbeats and audits of 19 standing connections.
const STANDING_SOCKET_COUNT: u32 = 13_000;
const INVOICE_COUNT: u32 = TERMINAL_COUNT / 50;
const INVOICE_DURATION: Duration = Duration::from_secs(10);
/// One account in this many is subscribed at both servers.
const PROBE_DIVISOR: u32 = 32;
const MEASURED_DURATION: Duration = Duration::from_secs(40);

static CONNECTION_COUNT: AtomicU64 = AtomicU64::new(0);
static HEARTBEAT_COUNT: AtomicU64 = AtomicU64::new(0);
static AUDIT_COUNT: AtomicU64 = AtomicU64::new(0);
static RECEIPT_COUNT: AtomicU64 = AtomicU64::new(0);
/// When each server first delivered a block's payments to an account.
type Arrivals = HashMap<(Address, Height), [Option<Instant>; 2]>;
static ARRIVALS: LazyLock<Mutex<Arrivals>> = LazyLock::new(Mutex::default);

struct Terminal {
    address: Address,
    next_sequence: AtomicU64,
}

impl Terminal {
    /// Runs one connection to `server`. With a `probe_index`, it records arrivals under that index.
    async fn run_connection(
        &self,
        server: &str,
        [heartbeat_interval, audit_interval]: [Duration; 2],
        probe_index: Option<usize>,
    ) {
        let (address, sequence, heartbeat_ms) =
            (self.address, self.next_sequence.load(Ordering::Relaxed), heartbeat_interval.as_millis());
        let query =
            format!("address={address}&lane=0&from_sequence={sequence}&term=0&height=0&heartbeat_ms={heartbeat_ms}");
        let (url, config) = (
            format!("ws://{server}{}?{query}", paths::SUBSCRIPTION),
            WebSocketConfig::default().read_buffer_size(2048),
        );
        // With one source address, the kernel's search for a free port would take most of this process's time.
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, rand::random_range(2..250)], 0).into()).unwrap();
        let stream = socket.connect(server.parse().unwrap()).await.unwrap();
        let (mut socket, _) = tokio_tungstenite::client_async_with_config(url, stream, Some(config)).await.unwrap();
        CONNECTION_COUNT.fetch_add(1, Ordering::Relaxed);
        let audit = Message::binary(encode(&ClientMessage::Audit));
        socket.send(audit.clone()).await.unwrap();
        let mut audits = interval_at(Instant::now() + audit_interval.mul_f64(rand::random()), audit_interval);
        loop {
            tokio::select! {
                _ = audits.tick() => socket.send(audit.clone()).await.unwrap(),
                message = socket.next() => self.count_message(decode(&message.unwrap().unwrap().into_data()).unwrap(), probe_index),
            }
        }
    }

    fn count_message(&self, message: ServerMessage, probe_index: Option<usize>) {
        match message {
            ServerMessage::Heartbeat { .. } => _ = HEARTBEAT_COUNT.fetch_add(1, Ordering::Relaxed),
            ServerMessage::Account(_) => _ = AUDIT_COUNT.fetch_add(1, Ordering::Relaxed),
            ServerMessage::Payment(proof) => {
                RECEIPT_COUNT.fetch_add(proof.receipts.len() as u64, Ordering::Relaxed);
                let (_, last_sequence) = proof.receipts.last().unwrap().receipt.get_payment().unwrap();
                self.next_sequence.fetch_max(last_sequence + 1, Ordering::Relaxed);
                if let Some(index) = probe_index {
                    let key = (self.address, proof.header.get_proven_header().height);
                    ARRIVALS.lock().entry(key).or_default()[index].get_or_insert_with(Instant::now);
                }
            }
            ServerMessage::Error(error) => panic!("{error}"),
            _ => {}
        }
    }
}

/// Returns the CPU time in seconds and the resident size in MiB of the process `pid`.
fn sample_process(pid: &str) -> (f64, f64) {
    let text = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    let get_field = |number: usize| text.split(' ').nth(number - 1).unwrap().parse::<f64>().unwrap();
    ((get_field(14) + get_field(15)) / 100.0, get_field(24) / 256.0)
}

#[tokio::main(worker_threads = 1)]
async fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1).filter(|argument| argument != "--bench")).leak();
    let [server, pid, other_server] = &*arguments else { return println!("arguments: SERVER PID OTHER_SERVER") };
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let create_terminal = |index: u32| Terminal {
        address: derive_account_key(8 * index as usize + 7).get_address(),
        next_sequence: 1.into(),
    };
    let terminals = &*Vec::from_iter((0..STANDING_SOCKET_COUNT).map(create_terminal)).leak();
    // Probes have their own thread, so that they do not queue behind the other sockets of this process.
    let probe_runtime = Box::leak(Box::new(
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap(),
    ));

    let ((start_cpu_s, start_mib), start_time) = (sample_process(pid), Instant::now());
    let intervals = [40, 45 * 60].map(|seconds| Duration::from_secs(seconds) * STANDING_SOCKET_COUNT / TERMINAL_COUNT);
    for (index, terminal) in (0..).zip(terminals) {
        if index % PROBE_DIVISOR == PROBE_DIVISOR - 1 {
            probe_runtime.spawn(terminal.run_connection(server, intervals, Some(0)));
            probe_runtime.spawn(terminal.run_connection(other_server, intervals, Some(1)));
        } else {
            tokio::spawn(terminal.run_connection(server, intervals, None));
        }
        while u64::from(index) > AUDIT_COUNT.load(Ordering::Relaxed) + 1000 {
            sleep(Duration::from_millis(1)).await;
        }
    }
    let connection_us = (sample_process(pid).0 - start_cpu_s) * 1e6 / f64::from(STANDING_SOCKET_COUNT);
    println!("connected and audited in {:.2?}, {connection_us:.0} us of CPU each", start_time.elapsed());
    for _ in 0..INVOICE_COUNT {
        tokio::spawn(async move {
            sleep(INVOICE_DURATION.mul_f64(rand::random())).await;
            loop {
                let terminal = &terminals[rand::random_range(..terminals.len())];
                let _ =
                    timeout(INVOICE_DURATION, terminal.run_connection(server, [1, 6].map(Duration::from_secs), None))
                        .await;
            }
        });
    }
    sleep(INVOICE_DURATION).await;

    let sample_counts =
        || [&CONNECTION_COUNT, &HEARTBEAT_COUNT, &AUDIT_COUNT, &RECEIPT_COUNT].map(|it| it.swap(0, Ordering::Relaxed));
    let (start_cpu_s, _) = (sample_process(pid).0, sample_counts());
    ARRIVALS.lock().clear();
    sleep(MEASURED_DURATION).await;
    let ((cpu_s, mib), rates) = (sample_process(pid), sample_counts().map(|count| count / MEASURED_DURATION.as_secs()));
    println!("connections, heartbeats, audits and receipts per second: {rates:?}");
    println!(
        "{:.3} cores; {start_mib:.0} MiB before, {mib:.0} MiB after",
        (cpu_s - start_cpu_s) / MEASURED_DURATION.as_secs_f64()
    );
    let to_ms = |time: Option<Instant>| Some((time? - start_time).as_secs_f64() * 1000.0);
    let mut delays_ms =
        Vec::from_iter(ARRIVALS.lock().values().filter_map(|[own, other]| Some(to_ms(*own)? - to_ms(*other)?)));
    delays_ms.sort_by(f64::total_cmp);
    let quantiles = [1, 10, 50, 90, 99].map(|percent| delays_ms[delays_ms.len() * percent / 100]);
    println!("ms after OTHER_SERVER, p1, p10, p50, p90 and p99 of {} pushes: {quantiles:.1?}", delays_ms.len());
}
