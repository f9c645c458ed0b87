//! Decides which blocks the node needs, and requests the missing ones from the peers that name them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tilbury_types::{Block, BlockId, Hash, Height, NetworkKey, SeatIndex, Statement, Term};

use super::{Consensus, Sender};
use crate::peers::Peer;
use crate::timing::RetryTimer;
use crate::{Effect, Message};

/// Number of blocks that a node fetches one by one on a single seat's word, or while a sync is running.
const MAX_FETCH_DEPTH: u64 = 8;
/// Number of peers that one attempt asks for a block.
const BLOCK_REQUEST_FANOUT: usize = 3;
/// Number of ancestors that follow a requested block.
const MAX_SERVED_ANCESTOR_COUNT: usize = 3;
/// Number of unfinalized blocks from one seat below which a block that it sends without a request is accepted.
pub(super) const MAX_RELAYED_BLOCK_COUNT: usize = 3;
/// Number of peers in one [`Effect::FetchBatches`].
const BATCH_PEER_COUNT: usize = 4;

/// The peers that claim to hold a block.
#[derive(Clone, Copy, Debug)]
pub(super) enum Holders {
    /// The peer that sent or announced a descendant.
    Peer(Option<NetworkKey>),
    /// The seats of a term that sent a pooled statement.
    Signers(Term, Statement),
    /// A quorum holds the block, so any seat is likely to.
    Quorum,
}

/// The blocks that something refers to, with their ancestors.
#[derive(Debug, Default)]
pub(super) struct NeededBlocks {
    pub(super) known: BTreeMap<BlockId, Holders>,
    /// The known blocks that an attestation, a certificate or an honest vote refers to.
    pub(super) agreed: BTreeSet<BlockId>,
    missing: BTreeMap<BlockId, Holders>,
}

#[derive(Debug)]
struct BlockRequest {
    timer: RetryTimer,
    attempt_count: usize,
}

#[derive(Debug, Default)]
pub(super) struct FetchState {
    requests: BTreeMap<BlockId, BlockRequest>,
}

impl Consensus {
    /// The best-supported references come first, so that their holders are the ones that are asked.
    pub(super) fn collect_needed_blocks(&self) -> NeededBlocks {
        let mut needed = NeededBlocks::default();
        let finalized_height = self.tree.get_finalized().height;
        for attestation in self.iterate_counted_attestations() {
            if attestation.vote.target.height.0 <= finalized_height.0 + MAX_FETCH_DEPTH || !self.sync.is_running {
                self.add_needed_branch(&mut needed, attestation.vote.target, Holders::Quorum);
            }
        }
        for (term, state) in self.iterate_live_terms() {
            let binding = state.ack_state.find_latest_certificate(self.get_ack_context()).map(|(_, block)| block);
            let certified = binding.into_iter().chain(state.ack_state.get_last_certified_block());
            for block in certified.chain(state.ack_state.iterate_decisions().take(2)) {
                self.add_needed_branch(&mut needed, block, Holders::Quorum);
            }
            for (statement, tally) in state.votes.iter() {
                if let (Statement::Vote(vote), true) = (statement, state.is_blocking_stake(tally.stake)) {
                    self.add_needed_branch(&mut needed, vote.target, Holders::Signers(term, *statement));
                }
            }
        }
        needed.agreed = needed.known.keys().copied().collect();
        // A certificate for an acked block may appear much later, and its signers must then serve the block.
        let own_acks = self.iterate_live_terms().flat_map(|(_, state)| state.ack_state.iterate_own_acks());
        for block in own_acks.filter(|block| self.tree.get_entry(*block).is_some()) {
            self.add_needed_branch(&mut needed, block, Holders::Quorum);
        }
        // One seat can make up the remaining references, so they must be close to a block that an honest seat names.
        let highest_height = needed.known.keys().chain(needed.missing.keys()).map(|id| id.height).max();
        let height_limit = Height(highest_height.unwrap_or(finalized_height).0.saturating_add(MAX_FETCH_DEPTH));
        let acked = self.iterate_live_terms().flat_map(|(term, state)| {
            state.acks.iter().filter_map(move |(statement, _)| match statement {
                Statement::Ack(ack) if self.clock.is_within(ack.slot, self.timeouts.ack_window_ms) => {
                    Some((ack.block, Holders::Signers(term, *statement)))
                }
                _ => None,
            })
        });
        let announcements = self.proposer.announcements.values();
        let announced = announcements.map(|announcement| (announcement.block, Holders::Peer(Some(announcement.peer))));
        for (id, holders) in acked.chain(announced).filter(|(id, _)| id.height <= height_limit) {
            // The ancestors and batches of such a block are needed only once it is accepted as a slot's proposal.
            if self.tree.get_entry(id).is_none_or(|entry| entry.proposed_slot.is_some()) {
                self.add_needed_branch(&mut needed, id, holders);
            }
        }
        for (id, peer) in self.iterate_reported_holds().filter(|(id, _)| id.height <= height_limit) {
            self.add_needed_branch(&mut needed, id, Holders::Peer(Some(peer)));
        }
        for entry in self.tree.iter().rev() {
            let is_recently_proposed = entry.id.height <= height_limit
                && entry.proposed_slot.is_some_and(|slot| self.clock.is_within(slot, self.timeouts.retention_ms));
            if is_recently_proposed || entry.is_restored || entry.has_own_vote {
                self.add_needed_branch(&mut needed, entry.id, Holders::Peer(entry.origin));
            }
        }
        needed
    }

    fn add_needed_branch(&self, needed: &mut NeededBlocks, id: BlockId, holders: Holders) {
        for entry in self.tree.iterate_branch(id) {
            if needed.known.contains_key(&entry.id) {
                return;
            }
            needed.known.insert(entry.id, holders);
        }
        if let Some(missing) = self.tree.find_missing_block(id) {
            needed.missing.entry(missing).or_insert(holders);
        }
    }

    /// Returns up to `count` peers to ask. A retry asks one of `holders`, which may all be faulty, and other seats.
    fn select_holders(&self, holders: &Holders, attempt_count: usize, count: usize) -> Vec<NetworkKey> {
        let is_signer = |term: &Term, statement: &Statement, seat: SeatIndex| {
            let state = &self.terms[term];
            [&state.votes, &state.acks].iter().any(|pool| pool.get_statements(seat).contains(statement))
        };
        let is_holder = |key, peer: &Peer| match holders {
            Holders::Peer(holder) => Some(key) == *holder,
            Holders::Signers(term, statement) => {
                self.find_live_seat(*term, peer.vote_key).is_some_and(|seat| is_signer(term, statement, seat))
            }
            Holders::Quorum => false,
        };
        let mut keys = self.select_peers(is_holder, attempt_count, if attempt_count == 0 { count } else { 1 });
        if attempt_count > 0 || keys.is_empty() {
            let is_other_seat =
                |key, peer: &Peer| !keys.contains(&key) && self.is_heard(peer) && self.is_seated(peer.vote_key);
            keys.extend(self.select_peers(is_other_seat, attempt_count, count - keys.len()));
        }
        if keys.is_empty() { self.select_peers(|_, _| true, attempt_count, count) } else { keys }
    }

    /// Returns up to `count` peers that satisfy `predicate`. Each attempt continues where the previous one ended, and
    /// nodes start at different peers.
    fn select_peers(
        &self,
        predicate: impl Fn(NetworkKey, &Peer) -> bool,
        attempt_count: usize,
        count: usize,
    ) -> Vec<NetworkKey> {
        let mut keys: Vec<_> =
            self.peers.iter().filter(|(key, peer)| predicate(*key, peer)).map(|(key, _)| key).collect();
        let offset = (usize::from(self.config.random_seed[0]) + attempt_count * count) % keys.len().max(1);
        keys.rotate_left(offset);
        keys.truncate(count);
        keys
    }

    pub(super) fn request_missing_blocks(&mut self, needed_blocks: &NeededBlocks) {
        let mut previous_requests = std::mem::take(&mut self.fetch.requests);
        for (&id, holders) in &needed_blocks.missing {
            if id.height <= self.tree.get_finalized().height {
                continue;
            }
            let mut request = previous_requests.remove(&id).unwrap_or_else(|| {
                let delay_ms = if matches!(holders, Holders::Signers(..)) { self.timeouts.fetch_delay_ms } else { 0 };
                BlockRequest { timer: RetryTimer::starting_at(self.clock.get_now() + delay_ms), attempt_count: 0 }
            });
            if request.timer.poll_attempt(&mut self.clock, self.timeouts.fetch_retry_ms) {
                for peer in self.select_holders(holders, request.attempt_count, BLOCK_REQUEST_FANOUT) {
                    self.send_message(peer, Message::BlockRequest(id.hash));
                }
                request.attempt_count += 1;
            }
            self.fetch.requests.insert(id, request);
        }
    }

    pub(super) fn request_batches(&mut self, id: BlockId, holders: &Holders) {
        let Some(entry) = self.tree.get_entry_mut(id) else { return };
        if entry.batch_timer.poll_attempt(&mut self.clock, self.timeouts.fetch_retry_ms) {
            let (block, origin, attempt_count) = (entry.block.clone(), entry.origin, entry.batch_attempt_count);
            entry.batch_attempt_count += 1;
            let mut peers = self.select_holders(holders, attempt_count, BATCH_PEER_COUNT);
            if let Some(origin) = origin {
                peers.retain(|peer| *peer != origin);
                peers.insert(if attempt_count == 0 { 0 } else { peers.len() }, origin);
            }
            self.effects.push(Effect::FetchBatches { hash: id.hash, block, peers });
        }
    }

    /// Accepts a requested block, or one that a seat relays.
    pub(super) fn receive_block(&mut self, sender: Sender, block: Arc<Block>) {
        let id = block.header.compute_id();
        let is_relayed = self.is_seated(sender.vote_key)
            && self.tree.iterate_from_origin(sender.peer).count() < MAX_RELAYED_BLOCK_COUNT;
        if is_relayed || self.fetch.requests.contains_key(&id) {
            self.insert_block(sender, id, block);
        }
    }

    fn find_servable_block(&self, hash: &Hash) -> Option<&Arc<Block>> {
        let unfinalized = self.tree.find_id(hash).and_then(|id| self.tree.get_entry(id)).map(|entry| &entry.block);
        unfinalized.or_else(|| self.finality.find_recent_block(hash))
    }

    /// Sends the block with `hash`, and then its ancestors that are not final for the sender. The sender requests each
    /// one that it lacks before the next message arrives, so a short branch takes one round trip.
    pub(super) fn serve_block(&mut self, sender: Sender, hash: &Hash) {
        let finalized_height = self.peers.get_peer_mut(&sender.peer).and_then(|peer| peer.get_claimed_height());
        let find_parent = |block: &&Arc<Block>| {
            let parent = self.find_servable_block(&block.header.parent_hash)?;
            (Some(parent.header.height) > finalized_height).then_some(parent)
        };
        let branch = std::iter::successors(self.find_servable_block(hash), find_parent);
        for block in branch.take(1 + MAX_SERVED_ANCESTOR_COUNT).cloned().collect::<Vec<_>>() {
            self.send_response(sender, Message::Block(block));
        }
    }
}
