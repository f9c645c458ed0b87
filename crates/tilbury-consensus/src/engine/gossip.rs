//! Statuses, reachability, and the repetitions that repair lost messages and restarts.

use tilbury_types::{BlsPublicKey, NetworkKey};

use super::attestations::HeldAttestation;
use super::fetch::MAX_RELAYED_BLOCK_COUNT;
use super::{Consensus, Sender};
use crate::peers::Peer;
use crate::timing::{InstantMs, RetryTimer};
use crate::{Message, PeerStatus};

/// Maximum number of responses to one peer per status interval.
const MAX_RESPONSE_COUNT: usize = 32;

#[derive(Debug, Default)]
pub(super) struct GossipState {
    status_timer: RetryTimer,
    /// The `is_active` of the last status.
    was_active: bool,
    /// When the reachable stake last fell.
    pub(super) stake_lost_at: InstantMs,
    /// Number of failed verifications that peers without a seat caused in the current status interval.
    pub(super) unseated_failure_count: usize,
}

impl Consensus {
    pub(super) fn is_heard(&self, peer: &Peer) -> bool {
        self.clock.get_elapsed_ms(peer.heard_at) < self.timeouts.reachability_ms
    }

    /// Iterates over the vote keys of this node and of the peers that were heard recently.
    pub(super) fn iterate_heard_keys(&self) -> impl Iterator<Item = BlsPublicKey> {
        self.peers.select_vote_keys(|peer| self.is_heard(peer)).chain(self.own_key)
    }

    pub(super) fn update_reachable_stake(&mut self) {
        let peer_keys = self.peers.select_vote_keys(|peer| peer.is_active() && self.is_heard(peer));
        let own_key = self.own_key.filter(|_| self.is_active());
        let stake = self.get_open_term_state().sum_stake(peer_keys.chain(own_key));
        if std::mem::replace(&mut self.reachable_stake, stake) > stake {
            self.gossip.stake_lost_at = self.clock.get_now();
        }
    }

    pub(super) fn add_peer(&mut self, peer: NetworkKey, vote_key: Option<BlsPublicKey>) {
        self.peers.insert(peer, vote_key, self.clock.get_now());
        self.send_current_state(Sender { peer, vote_key });
        self.query_new_peer(peer);
        self.collect_repetitions(0).into_iter().for_each(|message| self.send_message(peer, message));
    }

    /// Sends the status to a peer that has become reachable. A seat also gets the blocks above the justified block, so
    /// that the first proposer after a partition knows the branches of both sides.
    pub(super) fn send_current_state(&mut self, recipient: Sender) {
        self.send_message(recipient.peer, self.build_status_message());
        if self.is_seated(self.own_key) && self.is_seated(recipient.vote_key) {
            let justified_height = self.get_justified().height;
            let entries = self.tree.iterate_branch(self.head).take_while(|entry| entry.id.height > justified_height);
            let blocks: Vec<_> = entries.take(MAX_RELAYED_BLOCK_COUNT).map(|entry| entry.block.clone()).collect();
            blocks.into_iter().for_each(|block| self.send_message(recipient.peer, Message::Block(block)));
        }
    }

    pub(super) fn send_response(&mut self, sender: Sender, message: Message) {
        if let Some(peer) =
            self.peers.get_peer_mut(&sender.peer).filter(|peer| peer.response_count < MAX_RESPONSE_COUNT)
        {
            peer.response_count += 1;
            self.send_message(sender.peer, message);
        }
    }

    fn build_status_message(&self) -> Message {
        Message::Status(Box::new(PeerStatus {
            is_active: self.is_active(),
            slot: self.clock.get_slot(),
            finalized_height: self.tree.get_finalized().height,
            justified_height: self.get_justified().height,
            vote_watermark: self.signer.vote_watermark,
        }))
    }

    pub(super) fn send_periodic_messages(&mut self) {
        let is_due = self.gossip.status_timer.poll_attempt(&mut self.clock, self.timeouts.status_interval_ms);
        if is_due || self.gossip.was_active != self.is_active() {
            self.gossip.was_active = self.is_active();
            self.broadcast_message(self.build_status_message());
        }
        if is_due {
            self.gossip.unseated_failure_count = 0;
            self.peers.iter_mut().for_each(|peer| peer.response_count = 0);
            let messages = self.collect_repetitions(self.timeouts.reachability_ms);
            messages.into_iter().for_each(|message| self.broadcast_message(message));
        }
    }

    /// Returns this node's latest vote and certificates, if they are `minimum_age_ms` old and have justified nothing.
    fn collect_repetitions(&self, minimum_age_ms: u64) -> Vec<Message> {
        let is_old = |instant: InstantMs| self.clock.get_elapsed_ms(instant) >= minimum_age_ms;
        let vote = self.voter.sent_vote.filter(|(signed, sent_at)| {
            is_old(*sent_at)
                && signed.vote.term >= self.get_open_term()
                && signed.vote.target.height > self.get_justified().height
        });
        let certificates =
            self.iterate_live_terms().filter(|(_, state)| state.own_seat.is_some()).filter_map(|(_, state)| {
                let (held, _) = state.ack_state.find_latest_certificate(self.get_ack_context())?;
                is_old(held.received_at).then_some(held)
            });
        vote.map(|(signed, _)| Message::Vote(signed))
            .into_iter()
            .chain(certificates.map(|held| held.to_message()))
            .collect()
    }

    pub(super) fn receive_status(&mut self, sender: Sender, mut status: PeerStatus) {
        self.check_peer_key(sender, &status);
        self.send_missing_attestations(sender, &status);
        status.is_active &= status.slot.0.abs_diff(self.clock.get_slot().0) <= self.timeouts.clock_tolerance_slots;
        let is_sync_relevant = !self.sync.is_caught_up || status.finalized_height > self.get_caught_up_limit();
        let Some(peer) = self.peers.get_peer_mut(&sender.peer) else { return };
        let has_changed = peer.is_active() != status.is_active
            || (is_sync_relevant && peer.get_claimed_height() != Some(status.finalized_height));
        peer.status = Some(status);
        self.is_dirty |= has_changed && self.is_seated(sender.vote_key);
    }

    /// Sends the attestations that `status` shows to be missing, unless the votes may still be in transit to the peer.
    fn send_missing_attestations(&mut self, sender: Sender, status: &PeerStatus) {
        let (open_term, justified) = (self.get_open_term(), self.get_justified());
        let peer_term = self.parameters.get_open_term(status.finalized_height);
        let mut missing: Vec<&HeldAttestation> = Vec::new();
        if peer_term.next() == open_term {
            missing.extend(&self.finality.root_attestation);
        }
        if peer_term == open_term && status.finalized_height < self.tree.get_finalized().height {
            missing.extend(&self.finality.finalizing_attestation);
        }
        if peer_term == open_term && status.justified_height < justified.height {
            missing.extend(self.attestations.get_held(open_term, justified.height));
        }
        missing.retain(|held| self.clock.get_elapsed_ms(held.received_at) >= self.timeouts.status_interval_ms);
        missing.dedup_by_key(|held| held.attestation.vote);
        let messages: Vec<_> = missing.into_iter().map(|held| Message::Attestation(held.attestation.clone())).collect();
        messages.into_iter().for_each(|message| self.send_response(sender, message));
    }
}
