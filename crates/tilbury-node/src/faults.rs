//! The faults that a node of a test network injects. Without a `[testing]` section there are none.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use tilbury_consensus::Message;
use tilbury_network::{LinkConditions, Network};
use tilbury_types::decode;

use crate::TestConditions;

/// Clones share their conditions.
#[derive(Clone, Default)]
pub(crate) struct InjectedFaults(Arc<RwLock<TestConditions>>);

impl InjectedFaults {
    pub(crate) fn set_conditions(&self, network: &Network, conditions: TestConditions) {
        let to_duration = |delay_ms: f64| Duration::try_from_secs_f64(delay_ms / 1000.0).unwrap_or_default();
        let to_bytes_per_second = |mbit_per_second: f64| (mbit_per_second * 125_000.0) as u64;
        network.set_link_conditions(LinkConditions {
            delays: conditions.link_delays_ms.iter().map(|(peer, delay_ms)| (*peer, to_duration(*delay_ms))).collect(),
            blocked_peers: conditions.blocked_peers.iter().copied().collect(),
            clock_offset_ms: conditions.clock_offset_ms,
            upload_bytes_per_second: conditions.upload_mbit_per_second.map(to_bytes_per_second),
            download_bytes_per_second: conditions.download_mbit_per_second.map(to_bytes_per_second),
            datagram_loss_percent: conditions.datagram_loss_percent,
        });
        *self.0.write() = conditions;
    }

    /// Returns the delay of the consensus message that `payload` encodes, or `None` if it is withheld.
    pub(crate) fn get_message_delay(&self, payload: &[u8]) -> Option<Duration> {
        let TestConditions { vote_delay_ms, proposal_delay_ms, withholds_proposals, .. } = *self.0.read();
        if vote_delay_ms == 0 && proposal_delay_ms == 0 && !withholds_proposals {
            return Some(Duration::ZERO);
        }
        let delay_ms = match decode(payload) {
            Ok(Message::Proposal(_) | Message::Announcement(_) | Message::AnnouncementPart(_)) => {
                (!withholds_proposals).then_some(proposal_delay_ms)?
            }
            Ok(message) if message.is_vote_traffic() => vote_delay_ms,
            _ => 0,
        };
        Some(Duration::from_millis(delay_ms))
    }

    /// Blocks for the injected duration of one fsync.
    pub(crate) fn delay_fsync(&self) {
        let delay = Duration::from_millis(self.0.read().fsync_delay_ms);
        std::thread::sleep(delay);
    }

    pub(crate) fn get_clock_offset_ms(&self) -> i64 {
        self.0.read().clock_offset_ms
    }
}
