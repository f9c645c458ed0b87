//! The rate limit on the batches that one peer can request.

use std::collections::HashMap;

use tilbury_types::NetworkKey;

/// Rate at which a node serves one peer. Full blocks of 150,000 transfers are about 40 MB/s.
const BYTES_PER_US: u64 = 64;
/// Time for which unused rate accumulates.
const MAX_BURST_US: u64 = 1_000_000;

/// For each peer, the time at which its whole quota is available again.
#[derive(Default)]
pub(super) struct RequestQuota(HashMap<NetworkKey, u64>);

impl RequestQuota {
    /// Returns the number of bytes that `peer` may receive at `now_us`.
    pub(super) fn get_available_size(&self, peer: &NetworkKey, now_us: u64) -> usize {
        let used_us = self.0.get(peer).map_or(0, |refill_time_us| refill_time_us.saturating_sub(now_us));
        (MAX_BURST_US.saturating_sub(used_us) * BYTES_PER_US) as usize
    }

    /// Charges `size` bytes to `peer`, and forgets the peers whose whole quota is available.
    pub(super) fn charge_size(&mut self, peer: NetworkKey, size: usize, now_us: u64) {
        self.0.retain(|_, refill_time_us| *refill_time_us > now_us);
        *self.0.entry(peer).or_insert(now_us) += (size as u64).div_ceil(BYTES_PER_US);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quota_is_separate_for_each_peer_and_refills() {
        let (mut quota, peers) = (RequestQuota::default(), [NetworkKey([1; 32]), NetworkKey([2; 32])]);
        quota.charge_size(peers[0], 64_000_000, 0);
        assert_eq!(peers.map(|peer| quota.get_available_size(&peer, 0)), [0, 64_000_000]);
        assert_eq!(quota.get_available_size(&peers[0], 250_000), 16_000_000);
        quota.charge_size(peers[1], 1, 1_000_000);
        assert_eq!(quota.0.keys().collect::<Vec<_>>(), [&peers[1]]);
    }
}
