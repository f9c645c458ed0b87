//! Puts the parts of the seats' announcements in order, and follows one announcement at a time.
//!
//! A part can overtake an earlier one, and can arrive while this node still executes the parent in the previous round.
//! So each seat's parts for its highest round are buffered. Nothing here affects what a node signs.

use std::collections::BTreeMap;

use tilbury_types::{BlockId, BlsPublicKey, MAX_BLOCK_BATCH_COUNT};

use crate::message::{Announcement, AnnouncementPart};
use crate::quorum::RoundId;

/// Maximum number of parts of one announcement. Each can cost the ledger a job. A proposer sends about twelve.
pub const MAX_ANNOUNCEMENT_PART_COUNT: usize = 32;

/// Maximum number of announcements that a node follows in one round: that of the first seat, and that of a seat that
/// replaces it. Each can keep the ledger busy, and so postpone the later backups.
pub const MAX_FOLLOWED_ANNOUNCEMENT_COUNT: usize = 2;

/// The parts of one seat for one round and parent.
#[derive(Debug)]
struct PartBuffer {
    round: RoundId,
    parent: BlockId,
    is_followed: bool,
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
    /// Returns an empty buffer for the announcement of `part`.
    fn new(part: &AnnouncementPart) -> Self {
        Self {
            round: part.round,
            parent: part.content.parent,
            is_followed: false,
            parts: BTreeMap::new(),
            next_index: 0,
            part_count: 0,
            batch_count: 0,
            has_last_part: false,
        }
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
    /// The round of each announcement that this node has followed, from its current round on.
    followed_rounds: Vec<RoundId>,
}

impl Announcements {
    /// Buffers `part` of the seat with `vote_key`. It replaces that seat's parts of an earlier round. A first part also
    /// replaces those for another parent, which the seat had expected to be certified.
    pub(crate) fn insert_part(&mut self, vote_key: BlsPublicKey, part: Box<AnnouncementPart>) {
        let buffer = self.buffers.entry(vote_key).or_insert_with(|| PartBuffer::new(&part));
        let has_new_parent = part.first_index == 0 && part.content.parent != buffer.parent;
        if buffer.round < part.round || (buffer.round == part.round && has_new_parent) {
            *buffer = PartBuffer::new(&part);
        }
        if buffer.round == part.round && buffer.parent == part.content.parent {
            buffer.insert_part(part);
        }
    }

    pub(crate) fn drop_earlier_rounds(&mut self, round: RoundId) {
        self.buffers.retain(|_, buffer| buffer.round >= round);
        self.followed_rounds.retain(|followed_round| *followed_round >= round);
    }

    /// Returns whether `round` has an announcement that was not followed, and this node may follow another one.
    pub(crate) fn has_candidate(&self, round: RoundId) -> bool {
        self.followed_rounds.iter().filter(|it| **it == round).count() < MAX_FOLLOWED_ANNOUNCEMENT_COUNT
            && self.buffers.values().any(|buffer| buffer.round == round && buffer.parts.contains_key(&0))
    }

    /// Returns the round for which the seat with `vote_key` has sent a part, unless this node has left that round.
    pub(crate) fn find_round(&self, vote_key: &BlsPublicKey) -> Option<RoundId> {
        self.buffers.get(vote_key).map(|buffer| buffer.round)
    }

    /// Returns the content of the first part that the seat with `vote_key` has sent for `round`, unless it was followed.
    pub(crate) fn find_first_part(&self, round: RoundId, vote_key: &BlsPublicKey) -> Option<&Announcement> {
        let buffer = self.buffers.get(vote_key).filter(|buffer| buffer.round == round)?;
        buffer.parts.get(&0).map(|part| &part.content)
    }

    /// Follows the announcement for `round` of the seat with `vote_key`, instead of any other.
    pub(crate) fn follow_seat(&mut self, round: RoundId, vote_key: BlsPublicKey) {
        self.followed_rounds.push(round);
        self.buffers.iter_mut().for_each(|(key, buffer)| buffer.is_followed = *key == vote_key);
    }

    /// Returns the part that continues the followed announcement for `round`, once it has arrived.
    pub(crate) fn take_next_part(&mut self, round: RoundId) -> Option<Box<AnnouncementPart>> {
        self.buffers.values_mut().find(|buffer| buffer.is_followed && buffer.round == round)?.take_next_part()
    }
}
