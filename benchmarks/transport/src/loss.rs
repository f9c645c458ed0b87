//! One validator receives the votes of 30 others and the batches of 5 gateways, with and without datagrams at once.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::Result;
use tilbury_network::{Event, LinkConditions, Network};
use tilbury_types::Priority;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::sample::{
    CONSENSUS_MESSAGE_SIZE, broadcast_message, build_message, format_percentiles, measure_message, start_node,
};

/// With 14 of 45 validators down, a quorum needs the message of each of the other 30.
const VALIDATOR_COUNT: usize = 30;
const GATEWAY_COUNT: usize = 5;
const SLOT_DURATION: Duration = Duration::from_millis(750);
/// Three statuses, an ack, a certificate, a lock, a vote and a commit.
const VOTE_OFFSETS_MS: [u64; 8] = [0, 100, 180, 200, 250, 300, 450, 500];
/// Together, the gateways send about 3,000 transfers per second.
const BATCH_SIZE: usize = 2500;
const BATCH_COUNT_PER_SLOT: u64 = 30;
const CONNECT_DURATION: Duration = Duration::from_secs(6);
/// Time for which the receiver waits for late messages.
const DRAIN_DURATION: Duration = Duration::from_secs(10);
/// The receiver's port, and the injected datagram loss, of each transport.
const TRANSPORTS: [(&str, u16, u32); 2] = [("TCP", 7001, 100), ("datagrams", 7002, 0)];

#[derive(clap::Args)]
pub struct Arguments {
    /// The receiver's IP address.
    #[arg(long)]
    receiver: IpAddr,
    /// Number of slots to send.
    #[arg(long, default_value_t = 60)]
    slot_count: u32,
}

/// Formats `latencies_us`, and counts the missing ones of `expected_count` as infinite.
fn format_latencies(mut latencies_us: Vec<u64>, expected_count: usize) -> String {
    let lost_count = expected_count - latencies_us.len();
    latencies_us.resize(expected_count, u64::MAX);
    format!("{} lost={lost_count}", format_percentiles(latencies_us))
}

async fn receive_transport(address: SocketAddr, slot_count: u32) -> Result<String> {
    let (_network, mut receivers) = start_node(0, address, address)?;
    let end_time = Instant::now() + CONNECT_DURATION + slot_count * SLOT_DURATION + DRAIN_DURATION;
    // For each send time: the latency on each link.
    let (mut rounds, mut batch_latencies_us) = (BTreeMap::<u64, Vec<u64>>::new(), Vec::new());
    loop {
        tokio::select! {
            () = sleep_until(end_time) => break,
            Some(message) = receivers.bulk.recv() => batch_latencies_us.push(measure_message(&message.payload).1),
            Some(event) = receivers.events.recv() => if let Event::Message(message) = event {
                let (send_time_us, latency_us) = measure_message(&message.payload);
                rounds.entry(send_time_us).or_default().push(latency_us);
            },
        }
    }
    let complete_rounds = rounds.iter().filter(|(_, round)| round.len() == VALIDATOR_COUNT);
    let (slowest_us, end_times_us): (Vec<u64>, Vec<u64>) = complete_rounds
        .filter_map(|(send_time_us, round)| {
            round.iter().max().map(|latency_us| (*latency_us, send_time_us + latency_us))
        })
        .unzip();
    let longest_gap_us = end_times_us.windows(2).map(|pair| pair[1].saturating_sub(pair[0])).max().unwrap_or(0);
    Ok(format!(
        "  all 30 votes: {}, longest gap {} ms\n  one batch:    {}",
        format_latencies(slowest_us, slot_count as usize * VOTE_OFFSETS_MS.len()),
        longest_gap_us / 1000,
        format_latencies(batch_latencies_us, slot_count as usize * BATCH_COUNT_PER_SLOT as usize * GATEWAY_COUNT),
    ))
}

pub async fn run_receiver(Arguments { receiver, slot_count }: Arguments) -> Result<()> {
    let tasks =
        TRANSPORTS.map(|(name, port, _)| (name, tokio::spawn(receive_transport((receiver, port).into(), slot_count))));
    for (name, task) in tasks {
        println!("{name}\n{}", task.await??);
    }
    Ok(())
}

async fn send_messages(networks: Vec<Network>, priority: Priority, size: usize, offsets_ms: Vec<u64>, slot_count: u32) {
    let start_time = Instant::now() + CONNECT_DURATION;
    for slot in 0..slot_count {
        for offset_ms in &offsets_ms {
            sleep_until(start_time + slot * SLOT_DURATION + Duration::from_millis(*offset_ms)).await;
            let message = build_message(size);
            networks.iter().for_each(|network| broadcast_message(network, priority, message.clone()));
        }
    }
    sleep(DRAIN_DURATION).await;
}

pub async fn run_sender(Arguments { receiver, slot_count }: Arguments) -> Result<()> {
    let mut tasks = JoinSet::new();
    for (_, port, datagram_loss_percent) in TRANSPORTS {
        // Senders cannot dial each other, because they advertise no address.
        let start_sender = |index| {
            let (network, _) = start_node(index, (Ipv4Addr::UNSPECIFIED, 0).into(), (receiver, port).into())?;
            network.set_link_conditions(LinkConditions { datagram_loss_percent, ..Default::default() });
            Ok(network)
        };
        let mut validators = (1..=VALIDATOR_COUNT + GATEWAY_COUNT).map(start_sender).collect::<Result<Vec<_>>>()?;
        let gateways = validators.split_off(VALIDATOR_COUNT);
        let batch_offsets_ms =
            (0..BATCH_COUNT_PER_SLOT).map(|index| index * SLOT_DURATION.as_millis() as u64 / BATCH_COUNT_PER_SLOT);
        tasks.spawn(send_messages(
            validators,
            Priority::Consensus,
            CONSENSUS_MESSAGE_SIZE,
            VOTE_OFFSETS_MS.into(),
            slot_count,
        ));
        tasks.spawn(send_messages(gateways, Priority::Gossip, BATCH_SIZE, batch_offsets_ms.collect(), slot_count));
    }
    tasks.join_all().await;
    Ok(())
}
