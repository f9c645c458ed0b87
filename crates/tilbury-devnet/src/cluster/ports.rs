//! Allocation of loopback ports without races.
//!
//! Ports lie below the ephemeral range, so outgoing connections never take one while its node is down. Concurrent
//! clusters exclude each other by blocks: a block is free only if nobody listens on any of its ports, and a lease
//! listens on the first one.

use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;

use anyhow::{Result, bail};

const PORT_RANGE: Range<u16> = 16_384..32_768;
const BLOCK_LENGTH: u16 = 64;

/// Ports that no other cluster takes until this value is dropped.
pub struct PortLease {
    locks: Vec<TcpListener>,
    ports: Vec<u16>,
}

fn bind_port(port: u16) -> std::io::Result<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port))
}

impl PortLease {
    /// Leases `port_count` free ports. Up to 63 are consecutive.
    ///
    /// # Errors
    /// Fails if too few ports are free.
    pub fn acquire(port_count: usize) -> Result<Self> {
        let mut lease = Self { locks: Vec::new(), ports: Vec::new() };
        let mut block_starts: Vec<u16> = PORT_RANGE.step_by(BLOCK_LENGTH.into()).collect();
        // A random start keeps a new cluster off the ports that clients of a stopped one may still dial.
        let first_block_index = rand::random_range(..block_starts.len());
        block_starts.rotate_left(first_block_index);
        for block_start in block_starts {
            let Ok(lock) = bind_port(block_start) else { continue };
            let block_ports = block_start + 1..block_start + BLOCK_LENGTH;
            if block_ports.clone().any(|port| bind_port(port).is_err()) {
                continue;
            }
            lease.locks.push(lock);
            lease.ports.extend(block_ports);
            if lease.ports.len() >= port_count {
                lease.ports.truncate(port_count);
                return Ok(lease);
            }
        }
        bail!("fewer than {port_count} loopback ports are free in {PORT_RANGE:?}")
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
    fn concurrent_leases_are_disjoint() {
        let leases: Vec<_> = (0..40).map(|_| PortLease::acquire(100).unwrap()).collect();
        let ports: std::collections::BTreeSet<_> = leases.iter().flat_map(PortLease::get_ports).collect();
        assert_eq!(ports.len(), 4000);
    }
}
