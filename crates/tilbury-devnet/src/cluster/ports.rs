//! Allocation of loopback ports without races.
//!
//! Ports lie outside the ephemeral range, so outgoing connections never take one while its node is down. Concurrent
//! clusters exclude each other by blocks: a block is free only if nobody listens on any of its ports, and a lease
//! listens on the first one.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::RangeInclusive;

use anyhow::{Result, bail};

/// The ports that clusters prefer, and all that need no privilege.
const PORT_RANGES: [RangeInclusive<u16>; 2] = [16_384..=32_767, 1024..=u16::MAX];
/// Number of blocks that leaves room for several large clusters.
const MIN_BLOCK_COUNT: usize = 64;
const BLOCK_LENGTH: u16 = 64;

/// Ports that no other cluster takes until this value is dropped.
pub struct PortLease {
    locks: Vec<TcpListener>,
    ports: Vec<u16>,
}

fn bind_port(port: u16) -> std::io::Result<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port))
}

/// Returns the ports that the kernel assigns to outgoing connections. Other systems than Linux use IANA's range.
fn read_ephemeral_range() -> RangeInclusive<u16> {
    let text = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    match Vec::from_iter(text.split_whitespace().flat_map(str::parse))[..] {
        [first, last] => first..=last,
        _ => 49_152..=u16::MAX,
    }
}

/// Returns the first port of each usable block. If `ephemeral_range` leaves too few, they lie inside it.
fn list_block_starts(ephemeral_range: &RangeInclusive<u16>) -> Vec<u16> {
    let list_blocks = |range: RangeInclusive<u16>| range.step_by(BLOCK_LENGTH.into());
    let is_outside =
        |start: &u16| start + (BLOCK_LENGTH - 1) < *ephemeral_range.start() || start > ephemeral_range.end();
    let mut candidates = PORT_RANGES.into_iter().map(|range| Vec::from_iter(list_blocks(range).filter(is_outside)));
    let outside = candidates.find(|starts| starts.len() >= MIN_BLOCK_COUNT);
    outside.unwrap_or_else(|| list_blocks(PORT_RANGES[0].clone()).collect())
}

impl PortLease {
    /// Leases `port_count` free ports. Up to 63 are consecutive.
    ///
    /// # Errors
    /// Fails if too few ports are free.
    pub fn acquire(port_count: usize) -> Result<Self> {
        let mut lease = Self { locks: Vec::new(), ports: Vec::new() };
        let mut block_starts = list_block_starts(&read_ephemeral_range());
        // A random start keeps a new cluster off the ports that clients of a stopped one may still dial.
        let first_block_index = rand::random_range(..block_starts.len());
        block_starts.rotate_left(first_block_index);
        for block_start in block_starts {
            let Ok(lock) = bind_port(block_start) else { continue };
            let block_ports = block_start + 1..=block_start + (BLOCK_LENGTH - 1);
            if block_ports
                .clone()
                .any(|port| bind_port(port).is_err() || UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).is_err())
            {
                continue;
            }
            lease.locks.push(lock);
            lease.ports.extend(block_ports);
            if lease.ports.len() >= port_count {
                lease.ports.truncate(port_count);
                return Ok(lease);
            }
        }
        bail!("fewer than {port_count} loopback ports are free outside the ephemeral range")
    }

    /// Returns the leased ports.
    pub fn get_ports(&self) -> &[u16] {
        &self.ports
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_avoid_the_ephemeral_range() {
        for ephemeral_range in [32_768..=60_999, 16_384..=32_767, 10_000..=65_535, 1024..=60_000] {
            let starts = list_block_starts(&ephemeral_range);
            let mut ports = starts.iter().flat_map(|start| *start..=start + (BLOCK_LENGTH - 1));
            assert!(starts.len() >= MIN_BLOCK_COUNT && !ports.any(|port| ephemeral_range.contains(&port)));
        }
    }

    #[test]
    fn concurrent_leases_are_disjoint() {
        let leases: Vec<_> = (0..40).map(|_| PortLease::acquire(100).unwrap()).collect();
        let ports: std::collections::BTreeSet<_> = leases.iter().flat_map(PortLease::get_ports).collect();
        assert_eq!(ports.len(), 4000);
    }
}
