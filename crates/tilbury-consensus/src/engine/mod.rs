//! The state machine. Message handlers only record what arrived; [`Consensus::advance`] then derives every action from
//! the current state, so the order of arrival does not matter. Each submodule holds one part of the protocol.

mod acks;
mod attestations;
mod blocks;
mod checkpoint;
mod commits;
mod evidence;
mod fencing;
mod fetch;
mod finality;
mod fork_choice;
mod gossip;
mod hold_reports;
mod holds;
mod parent_wait;
mod persistence;
mod proposer;
mod recovery;
mod signatures;
mod sync;
mod votes;

use std::collections::{BTreeMap, BTreeSet};

use tilbury_types::{
    BlockId, BlsPublicKey, BlsSecretKey, ChainParameters, NetworkKey, SeatIndex, Stake, Statement, Term,
};

pub(crate) use self::hold_reports::HoldReports;
pub(crate) use self::holds::Hold;
use crate::block_tree::{BlockTree, Stage};
use crate::peers::Peers;
use crate::term_state::TermState;
use crate::timing::{Clock, Timeouts};
use crate::{Config, Counters, Effect, Input, Message, RestoredState, SignerState, SigningStatus, Status};

/// The authenticated sender of a message.
#[derive(Clone, Copy, Debug)]
struct Sender {
    peer: NetworkKey,
    vote_key: Option<BlsPublicKey>,
}

/// One node's consensus state.
pub struct Consensus {
    config: Config,
    parameters: ChainParameters,
    own_key: Option<BlsPublicKey>,
    timeouts: Timeouts,
    clock: Clock,
    effects: Vec<Effect>,
    /// Whether something changed that [`Self::advance`] must evaluate before the next timer.
    is_dirty: bool,
    counters: Counters,
    peers: Peers,
    tree: BlockTree,
    /// The previous term, the open term and, once its election is final, the next term.
    terms: BTreeMap<Term, TermState>,
    /// The state that the signer file has once all requested writes complete.
    signer: SignerState,
    /// Seated keys that sent an invalid signature. Their messages are ignored until the next term.
    excluded_keys: BTreeSet<BlsPublicKey>,
    /// Seated keys with conflicting statements. Their slots go to backups until the next term.
    equivocating_keys: BTreeSet<BlsPublicKey>,
    /// The result of the last fork choice.
    head: BlockId,
    /// Stake of the active seats of the open term that were heard recently, as of the last [`Self::advance`].
    reachable_stake: Stake,
    attestations: attestations::AttestationStore,
    checkpoint: checkpoint::CheckpointState,
    commits: commits::CommitState,
    fencing: fencing::FencingState,
    fetch: fetch::FetchState,
    finality: finality::FinalityState,
    gossip: gossip::GossipState,
    persistence: persistence::PersistenceState,
    proposer: proposer::ProposerState,
    sync: sync::SyncState,
    voter: votes::VoterState,
}

impl Consensus {
    /// Starts from `restored` at Unix time `now_ms`. The first deadline is `now_ms`.
    pub fn new(config: Config, restored: RestoredState, now_ms: u64) -> Self {
        let RestoredState { tip, blocks, state, signer_state } = restored;
        let parameters = config.parameters;
        let mut consensus = Self {
            parameters,
            own_key: config.vote_key.as_ref().map(BlsSecretKey::get_public_key),
            timeouts: Timeouts::new(parameters.slot_duration_ms),
            clock: Clock::new(parameters, now_ms),
            effects: Vec::new(),
            is_dirty: true,
            counters: Counters::default(),
            peers: Peers::default(),
            tree: BlockTree::new(tip.header.clone()),
            terms: BTreeMap::new(),
            signer: signer_state.unwrap_or_default(),
            excluded_keys: BTreeSet::new(),
            equivocating_keys: BTreeSet::new(),
            head: tip.header.compute_id(),
            reachable_stake: Stake(0),
            attestations: attestations::AttestationStore::default(),
            checkpoint: checkpoint::CheckpointState::default(),
            commits: commits::CommitState::default(),
            fencing: fencing::FencingState::new(config.random_seed, now_ms),
            fetch: fetch::FetchState::default(),
            finality: finality::FinalityState::default(),
            gossip: gossip::GossipState::default(),
            persistence: persistence::PersistenceState::new(signer_state),
            proposer: proposer::ProposerState::default(),
            sync: sync::SyncState::default(),
            voter: votes::VoterState::default(),
            config,
        };
        if signer_state.is_none() && consensus.own_key.is_some() {
            consensus.start_fence("the signer file is missing or corrupt");
        }
        consensus.adopt_tip(tip);
        blocks.into_iter().for_each(|block| consensus.restore_block(block));
        state.attestations.into_iter().for_each(|attestation| consensus.store_attestation(attestation));
        state.certificate.into_iter().for_each(|certificate| consensus.restore_certificate(certificate));
        consensus
    }

    /// Processes `input` at Unix time `now_ms`, which may jump in both directions.
    pub fn handle(&mut self, now_ms: u64, input: Input) -> Vec<Effect> {
        self.clock.set_wall_time(now_ms);
        self.is_dirty |= self.clock.is_timer_due() || !matches!(input, Input::Message { .. } | Input::Timer);
        match input {
            Input::Timer => {}
            Input::PeerConnected { peer, vote_key } => self.add_peer(peer, vote_key),
            Input::PeerDisconnected(peer) => self.remove_peer(peer),
            Input::Message { from, message } => self.receive_message(from, message),
            Input::BatchesAvailable(hash) => self.record_batches(&hash),
            Input::BlockExecuted { hash, child_elected_set } => self.record_execution(&hash, child_elected_set),
            Input::BlockInvalid(hash) => self.record_invalid_block(&hash),
            Input::BlockBuilt(block) => self.receive_built_block(*block),
            Input::BuildFailed(slot) => tracing::warn!(%slot, "the driver built no block for this node's slot"),
            Input::Persisted(id) => self.record_persisted(id),
            Input::Synced(tip) => self.apply_synced_tip(*tip),
            Input::SyncFinished { failed_peers } => self.finish_sync(&failed_peers),
        }
        while std::mem::take(&mut self.is_dirty) {
            self.advance();
        }
        std::mem::take(&mut self.effects)
    }

    /// Returns the Unix time at which [`Input::Timer`] is due. Every call of [`Self::handle`] may change it.
    pub fn get_next_deadline_ms(&self) -> u64 {
        self.clock.get_wall_deadline_ms()
    }

    /// Returns the state as of the last input.
    pub fn get_status(&self) -> Status {
        let (open_term, signing) = (self.get_open_term_state(), self.get_signing_status());
        Status {
            head: self.head,
            head_slot: self.tree.get_header(self.head).expect("the head is an executed block").slot,
            justified: self.get_justified(),
            finalized: self.tree.get_finalized(),
            term: self.get_open_term(),
            seat: open_term.own_seat,
            is_caught_up: self.sync.is_caught_up && signing != SigningStatus::Starting,
            is_syncing: self.sync.is_running,
            signing,
            fence_end_term: self.get_fence_end_term(),
            reachable_stake: self.reachable_stake,
            total_stake: open_term.set.get_total_stake(),
            is_quorum_reachable: self.is_quorum_reachable(),
            counters: self.counters,
        }
    }

    fn receive_message(&mut self, from: NetworkKey, message: Message) {
        let Some(peer) = self.peers.get_peer_mut(&from) else { return };
        if peer.vote_key.is_some_and(|vote_key| self.excluded_keys.contains(&vote_key)) {
            return;
        }
        let was_unreachable = self.clock.get_elapsed_ms(peer.heard_at) >= self.timeouts.reachability_ms;
        peer.heard_at = self.clock.get_now();
        let sender = Sender { peer: from, vote_key: peer.vote_key };
        if was_unreachable {
            self.is_dirty = true;
            self.send_current_state(sender);
        }
        match message {
            Message::Proposal(block) => self.receive_proposal(sender, block),
            Message::Announcement { slot, block } => self.receive_announcement(sender, slot, block),
            Message::Ack { ack, signature, is_held } => {
                if is_held {
                    self.record_held_ack(sender, ack);
                }
                self.receive_ack(sender.vote_key, ack, signature, is_held);
            }
            Message::Lock(certificate) => self.receive_lock(sender, certificate),
            Message::Certificate(certificate) => self.receive_certificate(sender, certificate),
            Message::SlotTimeout(timeout) => self.receive_slot_timeout(sender, timeout),
            Message::Vote(signed) => self.receive_vote(sender.vote_key, signed),
            Message::Commit { commit, signature } => self.receive_commit(sender.vote_key, commit, signature),
            Message::Status(status) => self.receive_status(sender, *status),
            Message::BlockRequest(hash) => self.serve_block(sender, &hash),
            Message::Block(block) => self.receive_block(sender, block),
            Message::Attestation(attestation) => self.receive_attestation(sender, attestation),
            Message::SignatureRequest { request_id } => self.serve_signatures(sender, request_id),
            Message::SignatureResponse { request_id, statements, has_duplicate } => {
                self.receive_own_signatures(sender, request_id, &statements, has_duplicate);
            }
        }
    }

    /// Takes every action that the state allows, and requests the timers of those that wait for time to pass.
    fn advance(&mut self) {
        self.clock.reset_deadline();
        self.accept_proposals();
        let needed_blocks = self.collect_needed_blocks();
        self.process_blocks(&needed_blocks);
        while self.finalize_blocks() {}
        self.report_commit();
        self.update_sync();
        self.update_fencing();
        self.update_reachable_stake();
        self.execute_blocks(&needed_blocks, self.select_branch());
        self.update_holds();
        self.send_acks();
        let branch = self.select_branch();
        self.head = self.find_head(branch, &needed_blocks);
        self.store_branch(self.head);
        self.cast_vote();
        self.cast_commit();
        self.propose_block(branch);
        self.flush_writes();
        self.request_missing_blocks(&needed_blocks);
        self.evict_blocks(&needed_blocks);
        self.submit_checkpoint_signature();
        self.send_periodic_messages();
        debug_assert!(self.tree.has_reached(self.head, Stage::Stored));
    }

    fn get_open_term(&self) -> Term {
        self.parameters.get_open_term(self.tree.get_finalized().height)
    }

    fn get_open_term_state(&self) -> &TermState {
        &self.terms[&self.get_open_term()]
    }

    /// Iterates over the open term and, if its set is known, the next term.
    fn iterate_live_terms(&self) -> impl Iterator<Item = (Term, &TermState)> {
        self.terms.range(self.get_open_term()..).map(|(term, state)| (*term, state))
    }

    /// Returns the live terms in which this node has a seat.
    fn list_seated_terms(&self) -> Vec<Term> {
        self.iterate_live_terms().filter(|(_, state)| state.own_seat.is_some()).map(|(term, _)| term).collect()
    }

    /// Returns the state of `term` if it is the open term or the next one.
    fn get_live_term(&self, term: Term) -> Option<&TermState> {
        self.terms.get(&term).filter(|_| term >= self.get_open_term())
    }

    fn get_term_mut(&mut self, term: Term) -> &mut TermState {
        self.terms.get_mut(&term).expect("the caller has checked that the term is tracked")
    }

    /// Returns the seat of `vote_key` in `term`, if that is a live term.
    fn find_live_seat(&self, term: Term, vote_key: Option<BlsPublicKey>) -> Option<SeatIndex> {
        self.get_live_term(term)?.find_seat(&vote_key?)
    }

    fn is_seated(&self, vote_key: Option<BlsPublicKey>) -> bool {
        vote_key.is_some_and(|key| self.iterate_live_terms().any(|(_, state)| state.find_seat(&key).is_some()))
    }

    /// Returns whether this node votes and proposes where it has a seat.
    fn is_signing(&self) -> bool {
        self.sync.is_caught_up && self.get_signing_status() == SigningStatus::Active
    }

    /// Returns whether this node acks, locks and announces where it has a seat. None of those uses the signer, so they
    /// overlap the last query of a start during which the chain has not moved.
    fn is_active(&self) -> bool {
        self.is_signing() || (self.sync.is_caught_up && self.has_startup_wait_timed_out())
    }

    fn is_quorum_reachable(&self) -> bool {
        self.get_open_term_state().set.is_quorum(self.reachable_stake)
    }

    fn sign_statement(&self, statement: &Statement) -> tilbury_types::BlsSignature {
        let vote_key = self.config.vote_key.as_ref().expect("only a node with a vote key signs");
        self.config.signature_scheme.sign(vote_key, &statement.to_message(&self.config.chain_id))
    }

    fn send_message(&mut self, to: NetworkKey, message: Message) {
        self.effects.push(Effect::Send { to, message });
    }

    fn broadcast_message(&mut self, message: Message) {
        self.effects.push(Effect::Broadcast(message));
    }
}
