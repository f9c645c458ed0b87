//! [`crate::Strategy::AnnounceFalsely`]: announcements that the proposal does not continue.

use std::collections::VecDeque;

use rand::RngExt;
use rand::seq::SliceRandom;
use tilbury_consensus::{AnnouncementPart, DigestPrefix, Message};
use tilbury_types::{SeatIndex, Slot, encode};

use crate::Random;
use crate::cluster::Cluster;
use crate::message::{Content, SentMessage};

/// Number of announced batches that the adversary remembers. Nodes still hold most of them, so they execute them again.
const MAX_KNOWN_BATCH_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct FalseAnnouncements {
    known_prefixes: VecDeque<DigestPrefix>,
}

impl FalseAnnouncements {
    /// Remembers the batches that any node's `message` announces.
    pub(super) fn observe_message(&mut self, message: &SentMessage) {
        if let Content::Consensus(Message::AnnouncementPart(part)) = &message.content {
            self.known_prefixes.extend(&part.content.batch_prefixes);
            self.known_prefixes.drain(..self.known_prefixes.len().saturating_sub(MAX_KNOWN_BATCH_COUNT));
        }
    }

    /// Sends to each recipient of `message` its own falsification of `part`, at once or up to `max_delay_us` later.
    pub(super) fn send_false_parts(
        &self,
        cluster: &mut Cluster<'_>,
        (message, part): (&SentMessage, &AnnouncementPart),
        max_delay_us: u64,
        random: &mut Random,
    ) {
        for recipient in message.recipients.iter().copied() {
            let payload = encode(&Message::AnnouncementPart(Box::new(self.falsify_part(part.clone(), random)))).into();
            let delay_us = if random.random_ratio(1, 3) { random.random_range(0..=max_delay_us) } else { 0 };
            message.transmit_payload(cluster, recipient, &payload, delay_us);
        }
    }

    fn falsify_part(&self, mut part: AnnouncementPart, random: &mut Random) -> AnnouncementPart {
        let content = &mut part.content;
        match random.random_range(0..12) {
            0 => content.batch_prefixes.shuffle(random),
            // The most expensive lie: many batches that the recipient holds.
            1..=3 => content.batch_prefixes.extend(self.known_prefixes.iter().rev()),
            4 => content.batch_prefixes.insert(0, random.random()),
            5 => content.batch_prefixes.clear(),
            6 => content.slot = Slot([content.slot.0 - 1, content.slot.0 + 1, u64::MAX][random.random_range(0..3)]),
            7 => content.proposer = SeatIndex(random.random()),
            8 => content.operations.clear(),
            9 => part.first_index = random.random_range(0..=part.first_index + 1),
            10 => part.is_last = !part.is_last,
            _ => part.round = part.round.next(),
        }
        part
    }
}
