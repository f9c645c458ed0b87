//! Puts the parts of the seats' announcements in order, and follows one announcement per round.
//!
//! A part can overtake an earlier one, and can arrive while this node still executes the parent in the previous round.
//! So each seat's parts for its highest round are buffered. Nothing here affects what a node signs.

use std::collections::BTreeMap;

use tilbury_types::{BlsPublicKey, MAX_BLOCK_BATCH_COUNT};

use crate::message::{Announcement, AnnouncementPart};
use crate::quorum::RoundId;

/// Maximum number of parts of one announcement. Each can cost the ledger a job. A proposer sends about ten.
pub const MAX_ANNOUNCEMENT_PART_COUNT: usize = 32;

/// The parts of one seat for one round.
#[derive(Debug)]
struct PartBuffer {
    round: RoundId,
    /// The parts that [`Announcements::take_next_part`] has not returned yet, by `first_index`.
    parts: BTreeMap<usize, Box<AnnouncementPart>>,
    /// The `first_index` of the next part to return.
    next_index: usize,
    /// The numbers of all accepted parts and of their batches.
    part_count: usize,
    batch_count: usize,
    has_last_part: bool,
}

impl PartBuffer {
    fn new(round: RoundId) -> Self {
        Self { round, parts: BTreeMap::new(), next_index: 0, part_count: 0, batch_count: 0, has_last_part: false }
    }

    fn insert_part(&mut self, mut part: Box<AnnouncementPart>) {
        let first_index = usize::from(part.first_index);
        let batch_count = self.batch_count + part.content.batch_prefixes.len();
        let is_new = first_index >= self.next_index && !self.parts.contains_key(&first_index);
        // Only the last part may be empty, so that no later part has the same `first_index`.
        let is_well_formed = if part.is_last { !self.has_last_part } else { batch_count > self.batch_count };
        let is_within_limits = self.part_count < MAX_ANNOUNCEMENT_PART_COUNT && batch_count <= MAX_BLOCK_BATCH_COUNT;
        if !(is_new && is_well_formed && is_within_limits) {
            return;
        }
        // With these lists in one part each, a seat's buffer is no larger than its two proposals may be.
        if first_index > 0 {
            part.content.operations = Vec::new();
        }
        if !part.is_last {
            part.content.attestations = Vec::new();
        }
        self.part_count += 1;
        self.batch_count = batch_count;
        self.has_last_part |= part.is_last;
        self.parts.insert(first_index, part);
    }

    fn take_next_part(&mut self) -> Option<Box<AnnouncementPart>> {
        let part = self.parts.remove(&self.next_index)?;
        self.next_index = if part.is_last { usize::MAX } else { self.next_index + part.content.batch_prefixes.len() };
        Some(part)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Announcements {
    /// By the vote key of the seat.
    buffers: BTreeMap<BlsPublicKey, PartBuffer>,
    /// The latest round in which this node has followed an announcement, and the vote key of its seat.
    followed: Option<(RoundId, BlsPublicKey)>,
}

impl Announcements {
    /// Buffers `part` of the seat with `vote_key`. It replaces that seat's parts of an earlier round.
    pub(crate) fn insert_part(&mut self, vote_key: BlsPublicKey, part: Box<AnnouncementPart>) {
        let buffer = self.buffers.entry(vote_key).or_insert_with(|| PartBuffer::new(part.round));
        if buffer.round < part.round {
            *buffer = PartBuffer::new(part.round);
        }
        if buffer.round == part.round {
            buffer.insert_part(part);
        }
    }

    /// Drops the parts of the rounds before `round`. Returns whether `round` has parts, and no followed announcement yet.
    pub(crate) fn enter_round(&mut self, round: RoundId) -> bool {
        self.buffers.retain(|_, buffer| buffer.round >= round);
        self.followed.take_if(|(followed_round, _)| *followed_round != round);
        self.followed.is_none() && self.buffers.values().any(|buffer| buffer.round == round)
    }

    /// Returns the content of the first part that the seat with `vote_key` has sent for `round`.
    pub(crate) fn find_first_part(&self, round: RoundId, vote_key: &BlsPublicKey) -> Option<&Announcement> {
        let buffer = self.buffers.get(vote_key).filter(|buffer| buffer.round == round)?;
        buffer.parts.get(&0).map(|part| &part.content)
    }

    /// Follows the seat with `vote_key` for the rest of `round`.
    pub(crate) fn follow_seat(&mut self, round: RoundId, vote_key: BlsPublicKey) {
        self.followed = Some((round, vote_key));
    }

    /// Returns the part that continues the followed announcement, once it has arrived.
    pub(crate) fn take_next_part(&mut self) -> Option<Box<AnnouncementPart>> {
        let (round, vote_key) = self.followed.as_ref()?;
        self.buffers.get_mut(vote_key).filter(|buffer| buffer.round == *round)?.take_next_part()
    }
}
