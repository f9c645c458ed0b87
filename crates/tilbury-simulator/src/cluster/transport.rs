//! What packet loss does to a message: on TCP it is delayed, and as datagrams it is repeated, repaired or lost.
//!
//! The figures are those of `tilbury-network`. Congestion control is not modelled.

use rand::RngExt;
use tilbury_types::Priority;

use crate::{ClientLink, Random};

/// Payload bytes of a full packet.
pub(super) const PACKET_SIZE: usize = 1400;
/// Size of the largest message that is sent as datagrams.
const MAX_DATAGRAM_MESSAGE_SIZE: usize = 32 << 10;
/// Payload bytes of a datagram.
const SHARD_SIZE: usize = 1168;
/// Number of shards that share one parity shard.
const PARITY_GROUP_SIZE: usize = 4;
/// Time from a message's shards to their parity, and from that to their repetition.
const REPETITION_INTERVAL_US: u64 = 10_000;
/// Linux's minimum retransmission timeout, which it adds to the round trip.
const MIN_RETRANSMISSION_TIMEOUT_US: u64 = 200_000;

/// How one message crosses one link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Transport {
    /// In order with the other messages of its class, and with retransmission.
    Stream,
    /// Each shard is sent once.
    Shards,
    /// The shards, and their parity.
    Parity,
    /// The shards, their parity, and the shards again.
    Repeated,
}

impl Transport {
    /// Returns the transport of a message on a link that passes datagrams.
    pub(super) fn select(priority: Priority, size: usize, is_lossy: bool) -> Self {
        match priority {
            _ if size > MAX_DATAGRAM_MESSAGE_SIZE => Self::Stream,
            Priority::Consensus | Priority::Periodic | Priority::Fetch if is_lossy => Self::Repeated,
            Priority::Periodic => Self::Shards,
            Priority::Gossip if !is_lossy => Self::Shards,
            Priority::Consensus | Priority::Fetch | Priority::Gossip => Self::Parity,
            Priority::Sync => Self::Stream,
        }
    }

    /// Returns the number of bytes that a message of `size` bytes puts on the link, without headers.
    pub(super) fn compute_sent_size(self, size: usize) -> usize {
        let parity_size = size.div_ceil(PARITY_GROUP_SIZE * SHARD_SIZE) * size.min(SHARD_SIZE);
        match self {
            Self::Stream | Self::Shards => size,
            Self::Parity => size + parity_size,
            Self::Repeated => 2 * size + parity_size,
        }
    }

    /// Returns the delay that the loss of `percentage` percent of the packets adds, or `None` if the message is lost.
    pub(super) fn draw_loss_delay_us(
        self,
        random: &mut Random,
        size: usize,
        round_trip_us: u64,
        percentage: u32,
    ) -> Option<u64> {
        let (packet_count, mut is_lost) = (size.div_ceil(PACKET_SIZE), || random.random_ratio(percentage.min(50), 100));
        match self {
            // A later packet of the message reveals a loss after one round trip, and otherwise only the timeout does.
            Self::Stream => {
                let draw_packet_delay_us = |index: usize| {
                    let mut timeout_us =
                        round_trip_us + if index + 1 < packet_count { 0 } else { MIN_RETRANSMISSION_TIMEOUT_US };
                    let mut delay_us = 0;
                    while is_lost() {
                        delay_us += timeout_us;
                        timeout_us = (2 * timeout_us).max(round_trip_us + MIN_RETRANSMISSION_TIMEOUT_US);
                    }
                    delay_us
                };
                (0..packet_count).map(draw_packet_delay_us).max()
            }
            _ => {
                let shard_count = size.div_ceil(SHARD_SIZE);
                (0..shard_count).step_by(PARITY_GROUP_SIZE).try_fold(0, |delay_us: u64, start| {
                    let lost_count = (start..shard_count.min(start + PARITY_GROUP_SIZE)).filter(|_| is_lost()).count();
                    let repair_count = usize::from(self != Self::Shards && !is_lost());
                    let interval_count = match lost_count {
                        0 => 0,
                        _ if lost_count <= repair_count => 1,
                        _ if self == Self::Repeated
                            && (0..lost_count).filter(|_| is_lost()).count() <= repair_count =>
                        {
                            2
                        }
                        _ => return None,
                    };
                    Some(delay_us.max(interval_count * REPETITION_INTERVAL_US))
                })
            }
        }
    }
}

impl ClientLink {
    /// Returns the one-way delay of a message of one packet.
    pub(crate) fn draw_delay_us(&self, random: &mut Random) -> u64 {
        if *self == Self::default() {
            return 0;
        }
        let round_trip_us = 1000 * self.round_trip_ms;
        let loss_delay_us = Transport::Stream.draw_loss_delay_us(random, 1, round_trip_us, self.loss_percentage);
        round_trip_us / 2 + random.random_range(0..=1000 * self.jitter_ms) + loss_delay_us.unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn redundancy_lowers_the_share_of_lost_messages() {
        let random = &mut Random::seed_from_u64(0);
        let mut count_losses = |transport: Transport| {
            (0..10_000).filter(|_| transport.draw_loss_delay_us(random, 2 * SHARD_SIZE, 0, 10).is_none()).count()
        };
        // The expected shares are 19%, 2.8% and 0.2%.
        assert!((1700..2100).contains(&count_losses(Transport::Shards)));
        assert!((200..360).contains(&count_losses(Transport::Parity)));
        assert!((5..40).contains(&count_losses(Transport::Repeated)));
        assert_eq!(count_losses(Transport::Stream), 0);
    }
}
