//! The capacities that validators report to all their peers.
//!
//! A gateway's own hardware says nothing about the validators', and a proposer may be faster than a quorum.

use std::collections::BTreeMap;

use tilbury_fetch::PeerInfo;
use tilbury_types::NetworkKey;

/// Number of blocks after which an unchanged report is repeated, for new peers and in case it was lost.
const REPEAT_BLOCK_COUNT: u32 = 4;
/// A change by more than this fraction of the last report is reported at once.
const CHANGE_DIVISOR: usize = 8;

#[derive(Debug, Default)]
pub(super) struct CapacityReports {
    received: BTreeMap<NetworkKey, usize>,
    /// The capacity that two thirds of the reporting stake have, so that a third can neither raise nor lower it at will.
    pub(super) quorum_count: Option<usize>,
    sent_count: usize,
    unreported_block_count: u32,
}

impl CapacityReports {
    pub(super) fn record_report(&mut self, peers: &[PeerInfo], peer: NetworkKey, transaction_count: usize) {
        if self.received.insert(peer, transaction_count) != Some(transaction_count) {
            self.set_peers(peers);
        }
    }

    pub(super) fn set_peers(&mut self, peers: &[PeerInfo]) {
        let reporters = peers.iter().filter_map(|peer| Some((*self.received.get(&peer.key)?, peer.stake, peer.key)));
        let mut reports: Vec<_> = reporters.collect();
        self.received = reports.iter().map(|(count, _, key)| (*key, *count)).collect();
        reports.sort_unstable();
        let (total_stake, mut slower_stake): (u128, u128) =
            (peers.iter().map(|peer| u128::from(peer.stake.0)).sum(), 0);
        // A seat without a report counts as the fastest, so that the first few reports decide nothing.
        let mut exceeds_third = |stake: u64| {
            slower_stake += u128::from(stake);
            3 * slower_stake > total_stake
        };
        self.quorum_count = reports.iter().find(|(_, stake, _)| exceeds_third(stake.0)).map(|(count, ..)| *count);
    }

    /// Must be called once per executed block, with this node's capacity. Returns the capacity to report, if one is due.
    pub(super) fn take_report(&mut self, count: usize) -> Option<usize> {
        self.unreported_block_count += 1;
        let is_due = self.unreported_block_count >= REPEAT_BLOCK_COUNT
            || count.abs_diff(self.sent_count) > self.sent_count / CHANGE_DIVISOR;
        if is_due {
            (self.sent_count, self.unreported_block_count) = (count, 0);
        }
        is_due.then_some(count)
    }
}

#[cfg(test)]
mod tests {
    use tilbury_types::{PeerVersion, Stake};

    use super::*;

    #[test]
    fn a_third_of_the_stake_cannot_move_the_result_outside_the_other_reports() {
        let build_peer = |(index, stake)| PeerInfo {
            key: NetworkKey([index; 32]),
            stake: Stake(stake),
            round_trip_us: None,
            version: PeerVersion::LATEST,
        };
        let peers: Vec<_> = (0..).zip([1, 1, 2, 2, 0]).map(build_peer).collect();
        let compute_quorum_count = |counts: &[usize]| {
            let mut reports = CapacityReports::default();
            peers.iter().zip(counts).for_each(|(peer, count)| reports.record_report(&peers, peer.key, *count));
            reports.quorum_count
        };
        assert_eq!(compute_quorum_count(&[0, 0]), None);
        assert_eq!(compute_quorum_count(&[0, 0, 70, 80, 0]), Some(70));
        assert_eq!(compute_quorum_count(&[999, 999, 70, 80, 999]), Some(80));
    }

    #[test]
    fn large_change_is_reported_at_once_and_a_small_one_with_the_fourth_block() {
        let mut reports = CapacityReports::default();
        let are_due = [800, 900, 700, 800, 800, 1000].map(|count| reports.take_report(count).is_some());
        assert_eq!(are_due, [true, false, false, false, true, true]);
    }
}
