//! The CPU time of a full mesh of processes that exchange small datagrams over QUIC or over encrypted UDP.

use std::any::Any;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use cpu_time::ProcessTime;
use quinn::congestion::{Controller, ControllerFactory};
use quinn::rustls::RootCertStore;
use quinn::rustls::pki_types::PrivateKeyDer;
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use tokio::time::{Instant, interval, sleep};

static RECEIVED_COUNT: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Transport {
    /// QUIC datagrams with a fixed congestion window.
    Quic,
    /// The same, with acknowledgements delayed by up to 300 ms.
    QuicRareAcks,
    /// UDP under AES-128-GCM, with a fixed key and nonce.
    Udp,
}

#[derive(clap::Args)]
pub struct Arguments {
    transport: Transport,
    #[arg(long, default_value_t = 45)]
    node_count: u16,
    #[arg(long, default_value_t = 1000)]
    message_rate: u32,
    #[arg(long, default_value_t = 0)]
    index: u16,
}

#[derive(Clone)]
struct FixedWindow;

impl Controller for FixedWindow {
    fn on_congestion_event(&mut self, _: std::time::Instant, _: std::time::Instant, _: bool, _: u64) {}
    fn on_mtu_update(&mut self, _: u16) {}
    fn window(&self) -> u64 {
        1 << 20
    }
    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self)
    }
    fn initial_window(&self) -> u64 {
        1 << 20
    }
    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for FixedWindow {
    fn build(self: Arc<Self>, _: std::time::Instant, _: u16) -> Box<dyn Controller> {
        Box::new(Self)
    }
}

fn get_address(index: u16) -> SocketAddr {
    ([127, 0, 0, 1], 9000 + index).into()
}

async fn start_quic(arguments: &Arguments) -> Result<Box<dyn Fn() + Send>> {
    let mut transport = quinn::TransportConfig::default();
    transport.congestion_controller_factory(Arc::new(FixedWindow)).mtu_discovery_config(None);
    if arguments.transport == Transport::QuicRareAcks {
        let mut acks = quinn::AckFrequencyConfig::default();
        acks.ack_eliciting_threshold(64u32.into()).max_ack_delay(Some(Duration::from_millis(300)));
        transport.ack_frequency_config(Some(acks));
    }
    let transport = Arc::new(transport);
    let key_der = [&b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20"[..], &[7; 32]].concat();
    let key = rcgen::KeyPair::try_from(key_der.as_slice())?;
    let certificate = rcgen::CertificateParams::new(["node".into()])?.self_signed(&key)?.der().clone();
    let mut server =
        quinn::ServerConfig::with_single_cert(vec![certificate.clone()], PrivateKeyDer::Pkcs8(key_der.into()))?;
    server.transport_config(transport.clone());
    let mut roots = RootCertStore::empty();
    roots.add(certificate)?;
    let mut client = quinn::ClientConfig::with_root_certificates(Arc::new(roots))?;
    client.transport_config(transport);
    let endpoint = quinn::Endpoint::server(server, get_address(arguments.index))?;
    sleep(Duration::from_secs(1)).await;
    let mut pending = Vec::new();
    for peer in 0..arguments.index {
        pending.push(endpoint.connect_with(client.clone(), get_address(peer), "node")?);
    }
    for _ in arguments.index + 1..arguments.node_count {
        pending.push(endpoint.accept().await.unwrap().accept()?);
    }
    let mut connections = Vec::new();
    for connecting in pending {
        let connection = connecting.await?;
        connections.push(connection.clone());
        tokio::spawn(async move {
            while connection.read_datagram().await.is_ok() {
                RECEIVED_COUNT.fetch_add(1, Relaxed);
            }
        });
    }
    Ok(Box::new(move || connections.iter().for_each(|it| drop(it.send_datagram((&[0; 200][..]).into())))))
}

async fn start_udp(arguments: &Arguments) -> Result<Box<dyn Fn() + Send>> {
    let socket = Arc::new(tokio::net::UdpSocket::bind(get_address(arguments.index)).await?);
    let build_key = |_| LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &[7; 16]).unwrap());
    let keys: Arc<Vec<_>> = Arc::new((0..arguments.node_count).map(build_key).collect());
    let (receiver, receive_keys, index) = (socket.clone(), keys.clone(), arguments.index);
    let get_nonce = || Nonce::assume_unique_for_key([0; 12]);
    tokio::spawn(async move {
        let mut buffer = [0; 1500];
        while let Ok((size, address)) = receiver.recv_from(&mut buffer).await {
            let key = &receive_keys[usize::from(address.port() - 9000)];
            key.open_in_place(get_nonce(), Aad::empty(), &mut buffer[..size]).unwrap();
            RECEIVED_COUNT.fetch_add(1, Relaxed);
        }
    });
    sleep(Duration::from_secs(1)).await;
    Ok(Box::new(move || {
        for (peer, key) in (0..).zip(keys.iter()).filter(|(peer, _)| *peer != index) {
            let mut bytes = vec![0; 200];
            key.seal_in_place_append_tag(get_nonce(), Aad::empty(), &mut bytes).unwrap();
            let _ = socket.try_send_to(&bytes, get_address(peer));
        }
    }))
}

pub async fn run_mesh(arguments: Arguments) -> Result<()> {
    let mut children = Vec::new();
    for index in (1..arguments.node_count).filter(|_| arguments.index == 0) {
        let mut command = tokio::process::Command::new(std::env::current_exe()?);
        children
            .push(command.args(std::env::args().skip(1)).arg(format!("--index={index}")).kill_on_drop(true).spawn()?);
    }
    let broadcast = match arguments.transport {
        Transport::Udp => start_udp(&arguments).await?,
        _ => start_quic(&arguments).await?,
    };
    let period = Duration::from_secs(u64::from(arguments.node_count) - 1) / arguments.message_rate;
    sleep(period * u32::from(arguments.index) / u32::from(arguments.node_count)).await;
    tokio::spawn(async move {
        let mut ticks = interval(period);
        loop {
            ticks.tick().await;
            broadcast();
        }
    });
    sleep(Duration::from_secs(1)).await;
    let (start_time, start_cpu_time, start_count) = (Instant::now(), ProcessTime::now(), RECEIVED_COUNT.load(Relaxed));
    sleep(Duration::from_secs(4)).await;
    let rate = (RECEIVED_COUNT.load(Relaxed) - start_count) / 4;
    println!("{:.4} cores, {rate} messages/s", start_cpu_time.elapsed().div_duration_f64(start_time.elapsed()));
    sleep(Duration::from_millis(500)).await;
    for mut child in children {
        child.wait().await?;
    }
    Ok(())
}
