//! Timestamped messages, percentiles and node setup. All processes share the machine's clock.

use std::net::SocketAddr;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tilbury_network::{Bytes, Network, NetworkConfig, Receivers};
use tilbury_types::fixtures::derive_network_key;
use tilbury_types::{ChainId, Endpoint, Outbound, Priority};

pub const CONSENSUS_MESSAGE_SIZE: usize = 200;

fn get_time_us() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).expect("the clock is after 1970").as_micros() as u64
}

/// Returns a message of `size` bytes that holds the current time.
pub fn build_message(size: usize) -> Bytes {
    let mut bytes = vec![0; size];
    bytes[..8].copy_from_slice(&get_time_us().to_le_bytes());
    bytes.into()
}

/// Returns the time at which `message` was built, and the time since then, in microseconds.
pub fn measure_message(message: &[u8]) -> (u64, u64) {
    let send_time_us = u64::from_le_bytes(*message.first_chunk().expect("a message starts with its time"));
    (send_time_us, get_time_us().saturating_sub(send_time_us))
}

pub fn format_percentiles(mut samples_us: Vec<u64>) -> String {
    samples_us.sort_unstable();
    let get_ms = |fraction: f64| {
        let index = (samples_us.len().saturating_sub(1) as f64 * fraction) as usize;
        samples_us
            .get(index)
            .filter(|sample| **sample < u64::MAX)
            .map_or(f64::INFINITY, |sample| *sample as f64 / 1000.0)
    };
    let [p50, p90, p99, p999, max] = [0.5, 0.9, 0.99, 0.999, 1.0].map(get_ms);
    format!("n={} p50={p50:.1} p90={p90:.1} p99={p99:.1} p99.9={p999:.1} max={max:.1} ms", samples_us.len())
}

pub fn broadcast_message(network: &Network, priority: Priority, payload: Bytes) {
    let message = Outbound { to: network.get_peers(), priority, expiry_us: u64::MAX, payload };
    network.send_messages(0, [(message, Duration::ZERO)]);
}

/// Starts node `index`. Its seed is node 0 at `seed_address`.
pub fn start_node(
    index: usize,
    listen_address: SocketAddr,
    seed_address: SocketAddr,
) -> anyhow::Result<(Network, Receivers)> {
    Ok(Network::start(NetworkConfig {
        listen_address,
        advertised_address: None,
        secret_key: derive_network_key(index),
        process_key: derive_network_key(index),
        chain_id: ChainId::ZERO,
        hello: Vec::new(),
        seeds: vec![Endpoint {
            network_key: derive_network_key(0).get_network_key(),
            address: seed_address.to_string(),
        }],
    })?)
}
