//! One validator receives the consensus traffic of 30 others, over all transports at the same time.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use quinn::rustls::RootCertStore;
use quinn::rustls::pki_types::PrivateKeyDer;
use tilbury_network::{Bytes, Channel, Event};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::sample::{CONSENSUS_MESSAGE_SIZE, build_message, format_percentiles, measure_message, start_node};

/// With 14 of 45 validators down, a quorum needs the message of each of the other 30.
const LINK_COUNT: usize = 30;
const SLOT_DURATION: Duration = Duration::from_millis(750);
/// Three status messages, an ack, a vote and a commit vote.
const SEND_OFFSETS_MS: [u64; 6] = [0, 100, 250, 300, 450, 500];
const CONNECT_DURATION: Duration = Duration::from_secs(5);
/// The receiver stops after this time without a message.
const IDLE_TIMEOUT: Duration = Duration::from_secs(12);
const WILDCARD_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0);

#[derive(clap::Args)]
pub struct Arguments {
    /// The receiver's IP address.
    #[arg(long)]
    receiver: IpAddr,
    /// The file through which the receiver passes its QUIC certificate to the sender.
    #[arg(long)]
    certificate_file: PathBuf,
    /// Number of slots to send.
    #[arg(long, default_value_t = 60)]
    slot_count: u32,
}

/// The discriminant is the receiver's port.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Transport {
    Tcp = 7001,
    TcpDuplicated,
    QuicSingleStream,
    QuicStreamPerMessage,
}

const TRANSPORTS: [Transport; 4] =
    [Transport::Tcp, Transport::TcpDuplicated, Transport::QuicSingleStream, Transport::QuicStreamPerMessage];

type SampleSender = UnboundedSender<(Transport, (u64, u64))>;

async fn receive_quic(incoming: quinn::Incoming, transport: Transport, samples: SampleSender) -> Result<()> {
    let connection = incoming.await?;
    loop {
        let (mut stream, samples) = (connection.accept_uni().await?, samples.clone());
        tokio::spawn(async move {
            let mut message = [0; CONSENSUS_MESSAGE_SIZE];
            while stream.read_exact(&mut message).await.is_ok() {
                let _ = samples.send((transport, measure_message(&message)));
            }
        });
    }
}

async fn receive_transport(
    transport: Transport,
    address: SocketAddr,
    config: quinn::ServerConfig,
    samples: SampleSender,
) -> Result<()> {
    if transport <= Transport::TcpDuplicated {
        let (_network, mut receivers) = start_node(0, address, address)?;
        while let Some(event) = receivers.events.recv().await {
            if let Event::Message(message) = event {
                samples.send((transport, measure_message(&message.payload)))?;
            }
        }
    } else {
        let endpoint = quinn::Endpoint::server(config, address)?;
        while let Some(incoming) = endpoint.accept().await {
            tokio::spawn(receive_quic(incoming, transport, samples.clone()));
        }
    }
    Ok(())
}

pub async fn run_receiver(arguments: Arguments) -> Result<()> {
    let identity = rcgen::generate_simple_self_signed(["receiver".into()])?;
    std::fs::write(&arguments.certificate_file, identity.cert.der())?;
    let key = PrivateKeyDer::Pkcs8(identity.signing_key.serialize_der().into());
    let config = quinn::ServerConfig::with_single_cert(vec![identity.cert.der().clone()], key)?;
    let (sender, mut receiver) = unbounded_channel();
    for transport in TRANSPORTS {
        let address = SocketAddr::new(arguments.receiver, transport as u16);
        tokio::spawn(receive_transport(transport, address, config.clone(), sender.clone()));
    }
    // For each transport and send time: the latency on each link.
    let mut latencies = BTreeMap::<Transport, BTreeMap<u64, Vec<u64>>>::new();
    while let Ok(Some((transport, (send_time_us, latency_us)))) = timeout(IDLE_TIMEOUT, receiver.recv()).await {
        latencies.entry(transport).or_default().entry(send_time_us).or_default().push(latency_us);
    }
    for (transport, rounds) in latencies {
        println!("{transport:?}\n  one link:  {}", format_percentiles(rounds.values().flatten().copied().collect()));
        let complete_rounds = rounds.iter().filter(|(_, round)| round.len() == LINK_COUNT);
        let (slowest, end_times): (Vec<u64>, Vec<u64>) = complete_rounds
            .filter_map(|(send_time_us, round)| round.iter().max().map(|latency| (*latency, send_time_us + latency)))
            .unzip();
        println!("  all links: {}", format_percentiles(slowest));
        let longest_gap_us = end_times.windows(2).map(|pair| pair[1].saturating_sub(pair[0])).max().unwrap_or(0);
        println!("  longest gap between rounds that arrived on all links: {} ms", longest_gap_us / 1000);
    }
    Ok(())
}

async fn send_link(
    transport: Transport,
    index: usize,
    address: SocketAddr,
    config: quinn::ClientConfig,
    mut messages: tokio::sync::broadcast::Receiver<Bytes>,
) -> Result<()> {
    if transport <= Transport::TcpDuplicated {
        let (network, _receivers) = start_node(index + 1, WILDCARD_ADDRESS, address)?;
        network.set_consensus_duplication(transport == Transport::TcpDuplicated);
        loop {
            network.broadcast(Channel::Consensus, messages.recv().await?);
        }
    }
    let connection = quinn::Endpoint::client(WILDCARD_ADDRESS)?.connect_with(config, address, "receiver")?.await?;
    let mut stream = connection.open_uni().await?;
    loop {
        stream.write_chunk(messages.recv().await?).await?;
        if transport == Transport::QuicStreamPerMessage {
            stream = connection.open_uni().await?;
        }
    }
}

pub async fn run_sender(arguments: Arguments) -> Result<()> {
    let mut roots = RootCertStore::empty();
    roots.add(std::fs::read(&arguments.certificate_file)?.into())?;
    let config = quinn::ClientConfig::with_root_certificates(Arc::new(roots))?;
    let messages = tokio::sync::broadcast::Sender::new(1024);
    for transport in TRANSPORTS {
        let address = SocketAddr::new(arguments.receiver, transport as u16);
        for index in 0..LINK_COUNT {
            tokio::spawn(send_link(transport, index, address, config.clone(), messages.subscribe()));
        }
    }
    let start_time = Instant::now() + CONNECT_DURATION;
    for slot in 0..arguments.slot_count {
        for offset_ms in SEND_OFFSETS_MS {
            sleep_until(start_time + slot * SLOT_DURATION + Duration::from_millis(offset_ms)).await;
            messages.send(build_message(CONSENSUS_MESSAGE_SIZE))?;
        }
    }
    sleep(Duration::from_secs(3)).await;
    Ok(())
}
