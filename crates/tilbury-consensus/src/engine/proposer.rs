//! Decides whose proposal counts in a slot, and proposes in this node's slots.

use std::collections::BTreeMap;
use std::sync::Arc;

use tilbury_types::{
    Block, BlockId, BlockTemplate, BlsPublicKey, NetworkKey, PROTOCOL_VERSION_1, SeatIndex, Slot, Statement,
    ValidatorSet,
};

use super::{Consensus, Sender};
use crate::block_tree::{Entry, Stage};
use crate::peers::Peer;
use crate::{Effect, Message, PersistId, rank_proposers};

/// A request for new acks on an existing block.
#[derive(Clone, Copy, Debug)]
pub(super) struct Announcement {
    slot: Slot,
    pub(super) block: BlockId,
    pub(super) peer: NetworkKey,
}

#[derive(Debug, Default)]
pub(super) struct ProposerState {
    /// The latest announcement of each seat, while its slot is open for acks.
    pub(super) announcements: BTreeMap<BlsPublicKey, Announcement>,
    /// The slot that the signer reserved and no block has used, with the write that stores the reservation.
    reservation: Option<(Slot, PersistId)>,
    /// The last slot in which this node requested a block, sent an announcement, or declined to be the backup.
    used_slot: Option<Slot>,
    /// The block that the driver is building, with the write that stores the reservation of its slot.
    pending_build: Option<(BlockTemplate, PersistId)>,
    /// The built block that waits for that write.
    unsigned_block: Option<(Block, PersistId)>,
}

impl Consensus {
    /// Returns whether no active node with `vote_key` was heard for `silence_ms`. An equivocator counts as silent.
    pub(super) fn is_silent(&self, vote_key: &BlsPublicKey, silence_ms: u64) -> bool {
        let is_speaking = |peer: &Peer| peer.is_active() && self.clock.get_elapsed_ms(peer.heard_at) < silence_ms;
        let own_key = self.own_key.filter(|_| self.is_active());
        self.equivocating_keys.contains(vote_key)
            || !self.peers.select_vote_keys(is_speaking).chain(own_key).any(|key| key == *vote_key)
    }

    /// Returns whether `seat` may propose in `slot`: every earlier rank has been silent for `silence_ms`.
    fn is_rightful_proposer(&self, set: &ValidatorSet, slot: Slot, seat: SeatIndex, silence_ms: u64) -> bool {
        let get_key = |seat: SeatIndex| &set.get_seats()[usize::from(seat.0)].vote_key;
        let mut earlier_ranks = rank_proposers(slot, set.get_seats().len()).take_while(|other| *other != seat);
        set.get_seat(seat).is_some_and(|seat| !self.equivocating_keys.contains(&seat.vote_key))
            && earlier_ranks.all(|other| self.is_silent(get_key(other), silence_ms))
    }

    /// Returns the seat of `vote_key` if it may extend or announce `block` in `slot`.
    fn find_proposer_seat(
        &self,
        block: BlockId,
        slot: Slot,
        vote_key: &BlsPublicKey,
        silence_ms: u64,
    ) -> Option<SeatIndex> {
        let set = self.find_set(&self.get_child_set_hash(self.tree.get_header(block)?))?;
        set.find_seat(vote_key).filter(|seat| self.is_rightful_proposer(set, slot, *seat, silence_ms))
    }

    /// Iterates by rank over the vote keys of the seats that may extend `block` in `slot`.
    pub(super) fn iterate_proposer_keys(&self, block: BlockId, slot: Slot) -> impl Iterator<Item = BlsPublicKey> {
        let set = self.tree.get_header(block).and_then(|header| self.find_set(&self.get_child_set_hash(header)));
        set.into_iter().flat_map(move |set| {
            rank_proposers(slot, set.get_seats().len()).filter_map(|seat| Some(set.get_seat(seat)?.vote_key))
        })
    }

    pub(super) fn receive_announcement(&mut self, sender: Sender, slot: Slot, block: BlockId) {
        let is_elected = |vote_key: &BlsPublicKey| {
            let mut elected_sets = self.tree.iter().filter_map(|entry| entry.child_elected_set.as_ref());
            self.is_seated(sender.vote_key) || elected_sets.any(|set| set.find_seat(vote_key).is_some())
        };
        if let Some(vote_key) = sender.vote_key.filter(is_elected)
            && !self.is_future_slot(slot)
            && self.proposer.announcements.get(&vote_key).is_none_or(|previous| previous.slot < slot)
        {
            self.proposer.announcements.insert(vote_key, Announcement { slot, block, peer: sender.peer });
            self.is_dirty = true;
        }
    }

    /// Marks the blocks that a rightful proposer proposed or announced, or that an honest seat acked, in a slot that
    /// has started.
    pub(super) fn accept_proposals(&mut self) {
        let (current_slot, silence_ms) = (self.clock.get_slot(), self.timeouts.backup_acceptance_ms);
        let (clock, ack_window_ms) = (&self.clock, self.timeouts.ack_window_ms);
        (self.proposer.announcements)
            .retain(|_, announcement| clock.get_elapsed_ms(clock.get_slot_start(announcement.slot)) < ack_window_ms);
        let proposed = self.tree.iter().filter(|entry| entry.proposed_slot.is_none()).filter_map(|entry| {
            let header = &entry.block.header;
            let set = self.find_set(&header.validator_set_hash)?;
            self.is_rightful_proposer(set, header.slot, header.proposer, silence_ms).then_some((header.slot, entry.id))
        });
        let announced =
            self.proposer.announcements.iter().filter_map(|(vote_key, &Announcement { slot, block, .. })| {
                self.find_proposer_seat(block, slot, vote_key, silence_ms).map(|_| (slot, block))
            });
        let acked = self.iterate_supported_acks();
        for (slot, block) in proposed.chain(announced).chain(acked).collect::<Vec<_>>() {
            if let Some(entry) = self.tree.get_entry_mut(block)
                && (entry.block.header.slot..=current_slot).contains(&slot)
            {
                entry.proposed_slot = entry.proposed_slot.max(Some(slot));
            }
        }
        // A backup's block becomes acceptable without any message, when the earlier ranks have been silent long enough.
        if self.iterate_unaccepted_proposals().any(|(slot, _)| slot == current_slot) {
            self.clock.poll_deadline(self.clock.get_now() + self.timeouts.fetch_delay_ms.max(1));
        }
    }

    pub(super) fn iterate_unaccepted_proposals(&self) -> impl Iterator<Item = (Slot, BlockId)> {
        self.tree.iter().filter(|entry| entry.proposed_slot.is_none()).map(|entry| (entry.block.header.slot, entry.id))
    }

    /// Iterates over the slots and blocks whose acks include an honest one.
    pub(super) fn iterate_supported_acks(&self) -> impl Iterator<Item = (Slot, BlockId)> {
        self.iterate_live_terms().flat_map(|(_, state)| {
            state.acks.iter().filter_map(|(statement, tally)| match statement {
                Statement::Ack(ack) if state.is_blocking_stake(tally.stake) => Some((ack.slot, ack.block)),
                _ => None,
            })
        })
    }

    /// Extends or announces `branch` if this node is the proposer of the current slot.
    pub(super) fn propose_block(&mut self, branch: BlockId) {
        self.release_proposal();
        let Some(own_key) = self.own_key.filter(|_| self.is_active() && self.is_quorum_reachable()) else { return };
        let (slot, silence_ms) = (self.clock.get_slot(), self.timeouts.reachability_ms);
        let slot_start = self.clock.get_slot_start(slot);
        let is_slot_open = self.proposer.used_slot != Some(slot)
            && !self.clock.poll_deadline(slot_start + self.timeouts.proposal_window_ms)
            && self.tree.get_entry(branch).is_none_or(|entry| entry.proposed_slot != Some(slot));
        match self.find_proposer_seat(branch, slot, &own_key, silence_ms).filter(|_| is_slot_open) {
            Some(seat) if self.tree.has_reached(branch, Stage::Executed) => self.use_slot(slot, seat, branch),
            Some(_) => {}
            // The reservation is stored ahead of the slot, so that the proposal does not wait for the disk.
            None => {
                if self.find_proposer_seat(branch, slot.next(), &own_key, silence_ms).is_some()
                    && self.clock.poll_deadline(slot_start + self.parameters.slot_duration_ms * 4 / 5)
                {
                    self.reserve_slot(slot.next());
                }
            }
        }
    }

    /// Forgets `peer`. If that makes this node the current slot's backup, it declines: the peer has probably proposed.
    pub(super) fn remove_peer(&mut self, peer: NetworkKey) {
        let (slot, silence_ms) = (self.clock.get_slot(), self.timeouts.reachability_ms);
        let is_proposer = |node: &Self| {
            node.own_key.is_some_and(|own_key| node.find_proposer_seat(node.head, slot, &own_key, silence_ms).is_some())
        };
        let was_proposer = is_proposer(self);
        self.peers.remove(&peer);
        if !was_proposer && is_proposer(self) {
            self.proposer.used_slot = Some(slot);
        }
    }

    fn reserve_slot(&mut self, slot: Slot) {
        if self.is_signing() && self.signer.reserve_proposal_slot(slot).is_ok() {
            self.proposer.reservation = Some((slot, self.persistence.get_next_id()));
            self.add_late_signers();
        }
    }

    fn use_slot(&mut self, slot: Slot, seat: SeatIndex, parent: BlockId) {
        let is_recovery = self.is_recovery_needed(parent);
        let may_extend = is_recovery || self.is_within_lag_limit(parent);
        let parent_slot = self.tree.get_header(parent).expect("the parent is an executed block").slot;
        let should_wait =
            self.is_better_parent_possible(slot, parent) || (!may_extend && self.may_lag_limit_rise(slot, parent_slot));
        let wait_end = self.clock.get_slot_start(slot) + self.timeouts.proposer_wait_ms;
        if parent_slot >= slot || (should_wait && !self.clock.poll_deadline(wait_end)) {
            return;
        }
        // A starting validator can only announce, which is of no use for the justified block.
        if !self.is_signing() && parent == self.get_justified() {
            return;
        }
        self.proposer.used_slot = Some(slot);
        self.reserve_slot(slot);
        let reservation = self.proposer.reservation.take_if(|(reserved_slot, _)| *reserved_slot == slot);
        if let Some((_, write_id)) = reservation.filter(|_| may_extend) {
            let first_proposer = self.iterate_proposer_keys(parent, slot).next();
            self.counters.backup_proposal_count += u64::from(first_proposer != self.own_key);
            let source = if is_recovery { self.get_justified() } else { parent };
            let attestations = self.select_block_attestations(parent);
            let template = BlockTemplate {
                protocol_version: PROTOCOL_VERSION_1,
                parent,
                slot,
                source,
                proposer: seat,
                attestations,
            };
            self.proposer.pending_build = Some((template.clone(), write_id));
            self.effects.push(Effect::BuildBlock(template));
        } else if let Some(entry) = self.tree.get_entry_mut(parent) {
            entry.proposed_slot = Some(slot);
            self.broadcast_message(Message::Announcement { slot, block: parent });
            self.is_dirty = true;
        }
    }

    pub(super) fn receive_built_block(&mut self, block: Block) {
        let header = &block.header;
        let is_requested = |(template, _): &mut (BlockTemplate, _)| {
            template.slot == header.slot && template.parent.hash == header.parent_hash
        };
        let unused = match self.proposer.pending_build.take_if(is_requested) {
            Some((_, write_id)) => self.proposer.unsigned_block.replace((block, write_id)).map(|(block, _)| block),
            None => Some(block),
        };
        unused.iter().for_each(|block| self.discard_built_block(block));
        self.release_proposal();
    }

    /// A second process with the same key can have sent the identical block, which the driver must then keep.
    fn discard_built_block(&mut self, block: &Block) {
        let id = block.header.compute_id();
        if self.tree.get_stage(id).is_none() {
            self.discard_blocks(vec![id.hash]);
        }
    }

    /// Signs and sends the built block once the reservation of its slot is on disk.
    fn release_proposal(&mut self) {
        let built = self.proposer.unsigned_block.take_if(|(_, write_id)| self.persistence.is_complete(*write_id));
        let Some((mut block, write_id)) = built else { return };
        let (id, slot) = (block.header.compute_id(), block.header.slot);
        if !self.is_signing()
            || id.height <= self.tree.get_finalized().height
            || !self.clock.is_within(slot, self.timeouts.ack_window_ms)
        {
            return self.discard_built_block(&block);
        }
        // If a better parent arrived meanwhile, the block would only be a rival. Nothing is signed, so the slot is unused.
        if self.select_branch().hash != block.header.parent_hash && self.signer.proposal_slot == slot {
            (self.proposer.reservation, self.proposer.used_slot) = (Some((slot, write_id)), None);
            self.is_dirty = true;
            return self.discard_built_block(&block);
        }
        block.proposer_signature = self.sign_statement(&block.to_proposal());
        let block = Arc::new(block);
        self.broadcast_message(Message::Proposal(block.clone()));
        self.pool_proposal(id, &block);
        let entry = Entry::new(id, block, None, self.clock.get_now());
        self.counters.proposal_count += 1;
        self.counters.recovery_proposal_count += u64::from(entry.is_recovery());
        self.tree.insert(Entry { has_batches: true, proposed_slot: Some(slot), ..entry });
        self.is_dirty = true;
    }
}
