//! A full mesh of processes in which every node broadcasts.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, ensure};
use cpu_time::ProcessTime;
use tilbury_network::{Event, LinkConditions};
use tilbury_types::Priority;
use tilbury_types::fixtures::derive_network_key;
use tokio::process::Command;
use tokio::time::{Instant, interval, sleep_until};

use crate::sample::{
    CONSENSUS_MESSAGE_SIZE, broadcast_message, build_message, format_percentiles, measure_message, start_node,
};

const WARMUP_DURATION: Duration = Duration::from_secs(3);
const MEASURED_DURATION: Duration = Duration::from_secs(5);
const BULK_MESSAGE_SIZE: usize = 256 << 10;

#[derive(clap::Args)]
pub struct Arguments {
    /// Number of processes.
    #[arg(long, default_value_t = 65)]
    node_count: usize,
    /// Consensus messages that each node receives, and sends, per second.
    #[arg(long, default_value_t = 1500)]
    message_rate: u32,
    /// Megabytes per second that node 0 broadcasts on the bulk channel.
    #[arg(long, default_value_t = 0)]
    bulk_rate: u32,
    /// The injected one-way delay of every link.
    #[arg(long, default_value_t = 0)]
    delay_ms: u64,
    /// Drops all datagrams, so that messages use TCP.
    #[arg(long)]
    without_udp: bool,
    #[arg(long, hide = true, default_value_t = 0)]
    index: usize,
    #[arg(long, hide = true, default_value = "127.0.0.1:0")]
    seed_address: SocketAddr,
}

pub async fn run_mesh(arguments: Arguments) -> Result<()> {
    let Arguments { node_count, index, .. } = arguments;
    let (network, mut receivers) = start_node(index, "127.0.0.1:0".parse()?, arguments.seed_address)?;
    let delay = Duration::from_millis(arguments.delay_ms);
    let delays = (0..node_count).map(|peer| (derive_network_key(peer).get_network_key(), delay)).collect();
    network.set_link_conditions(LinkConditions {
        delays,
        datagram_loss_percent: if arguments.without_udp { 100 } else { 0 },
        ..Default::default()
    });
    let mut children = Vec::new();
    for child_index in (1..node_count).filter(|_| index == 0) {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(std::env::args().skip(1)).arg(format!("--index={child_index}")).kill_on_drop(true);
        children.push(command.arg(format!("--seed-address={}", network.get_listen_address())).spawn()?);
    }
    sleep_until(Instant::now() + WARMUP_DURATION).await;
    ensure!(network.get_peers().len() == node_count - 1, "node {index} has {} peers", network.get_peers().len());

    let mut consensus_ticks = interval(Duration::from_secs(node_count as u64 - 1) / arguments.message_rate);
    let mut bulk_ticks = interval(Duration::from_micros(BULK_MESSAGE_SIZE as u64) / arguments.bulk_rate.max(1));
    let (end_time, start_cpu_time) = (Instant::now() + MEASURED_DURATION, ProcessTime::now());
    let (mut latencies_us, mut bulk_size) = (Vec::new(), 0);
    while Instant::now() < end_time {
        tokio::select! {
            _ = consensus_ticks.tick() => broadcast_message(&network, Priority::Consensus, build_message(CONSENSUS_MESSAGE_SIZE)),
            _ = bulk_ticks.tick(), if index == 0 && arguments.bulk_rate > 0 => {
                broadcast_message(&network, Priority::Gossip, build_message(BULK_MESSAGE_SIZE));
            }
            Some(message) = receivers.bulk.recv() => bulk_size += message.payload.len(),
            Some(event) = receivers.events.recv() => if let Event::Message(message) = event {
                latencies_us.push(measure_message(&message.payload).1);
            },
        }
    }
    if [0, node_count / 2].contains(&index) {
        println!(
            "node {index}: {:.4} cores, {} sessions, {:.1} MB/s bulk received, latency {}",
            start_cpu_time.elapsed().div_duration_f64(MEASURED_DURATION),
            network.get_metrics().session_count,
            bulk_size as f64 / MEASURED_DURATION.as_micros() as f64,
            format_percentiles(latencies_us)
        );
    }
    for mut child in children {
        child.wait().await?;
    }
    Ok(())
}
