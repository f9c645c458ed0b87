//! Detects a signer file that is lost or old, and a second process with the same vote key.
//!
//! At start a node asks a quorum for its own latest signatures, waits for one new final block or a timeout, and asks
//! again. The timeout ends 3 s after the start. If a quorum first connects later than that, the node also gives the
//! other seats one reachability interval to answer. At any time, a signature of its key that its watermarks do not cover
//! fences it. If that signature is on a block from after the node's start, another process made it.
//!
//! An answer counts only if its sender sees no other process with the key. Two quorums share an honest seat, so of two
//! processes that start together, at most one ends its wait.

use tilbury_types::{
    Attestation, BlsPublicKey, Domain, Hash, Height, NetworkKey, Operation, Slot, Stake, Statement, Term, hash_value,
};

use super::{Consensus, Sender};
use crate::timing::{InstantMs, RetryTimer};
use crate::{Effect, Fence, Message, PeerStatus, SigningStatus, StatementSignature, VerificationKey, VoteWatermark};

/// A response holds a vote, a commit vote and a proposal for each of three terms.
const MAX_RESPONSE_STATEMENT_COUNT: usize = 9;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum StartupPhase {
    FirstQuery,
    /// Messages that were in transit arrive, and a second process signs something new.
    Waiting {
        finalized_height: Height,
    },
    SecondQuery {
        has_timed_out: bool,
    },
    Complete,
}

#[derive(Debug)]
pub(super) struct FencingState {
    random_seed: [u8; 32],
    random_count: u64,
    started_at: InstantMs,
    /// Since when a quorum has been heard. It is updated until the start is complete.
    connected_since: Option<InstantMs>,
    phase: StartupPhase,
    request_id: Option<Hash>,
    request_timer: RetryTimer,
    nonce: Option<Hash>,
    nonce_timer: RetryTimer,
    /// The last slot in which an earlier run of this node can have signed. Known once a quorum confirms the clock.
    last_earlier_slot: Option<Slot>,
    is_duplicate: bool,
    /// Whether the seats that see another process with this key prevent the end of the wait.
    is_duplicate_reported: bool,
    is_recovery_requested: bool,
}

impl FencingState {
    pub(super) fn new(random_seed: [u8; 32], started_at: InstantMs) -> Self {
        Self {
            random_seed,
            random_count: 0,
            started_at,
            connected_since: None,
            phase: StartupPhase::FirstQuery,
            request_id: None,
            request_timer: RetryTimer::default(),
            nonce: None,
            nonce_timer: RetryTimer::default(),
            last_earlier_slot: None,
            is_duplicate: false,
            is_duplicate_reported: false,
            is_recovery_requested: false,
        }
    }

    fn generate_random_hash(&mut self) -> Hash {
        self.random_count += 1;
        hash_value(Domain::Statement, &(self.random_seed, self.random_count))
    }

    /// Replaces the nonce, because the block that holds it may have been skipped.
    pub(super) fn forget_nonce(&mut self) {
        (self.nonce, self.nonce_timer) = (None, RetryTimer::default());
    }
}

impl Consensus {
    /// Returns the latest statements of `vote_key` that this node holds. Their signatures are not verified.
    pub fn get_latest_signatures(&self, vote_key: &BlsPublicKey) -> Vec<StatementSignature> {
        let seats = self.terms.values().filter_map(|state| Some((state, state.find_seat(vote_key)?)));
        seats.flat_map(|(state, seat)| state.find_slashable(seat, |_| true)).collect()
    }

    /// Requests the end of the fence once the wait at start has ended, for `signer recover`. Without a new final block,
    /// that wait lasts at least `connection_time_ms`.
    pub fn request_recovery(&mut self, connection_time_ms: u64) {
        self.fencing.is_recovery_requested = true;
        self.timeouts.startup_wait_ms = self.timeouts.startup_wait_ms.max(connection_time_ms);
    }

    pub(super) fn get_signing_status(&self) -> SigningStatus {
        match self.own_key {
            None => SigningStatus::NoVoteKey,
            Some(_) if self.fencing.is_duplicate || self.fencing.is_duplicate_reported => SigningStatus::DuplicateKey,
            Some(_) if self.signer.fence.is_some() => SigningStatus::Fenced,
            Some(_) if self.fencing.phase != StartupPhase::Complete => SigningStatus::Starting,
            Some(_) => SigningStatus::Active,
        }
    }

    /// Returns whether the wait at start ended without a final block, and only the last query remains.
    pub(super) fn has_startup_wait_timed_out(&self) -> bool {
        self.get_signing_status() == SigningStatus::Starting
            && self.fencing.phase == StartupPhase::SecondQuery { has_timed_out: true }
    }

    pub(super) fn get_fence_end_term(&self) -> Option<Term> {
        match self.signer.fence? {
            Fence::UntilTerm(term) => Some(term),
            Fence::AwaitingNonce => None,
        }
    }

    pub(super) fn start_fence(&mut self, reason: &str) {
        if self.signer.fence != Some(Fence::AwaitingNonce) {
            tracing::error!(reason, "signer is fenced: no vote or proposal until a term starts after its nonce");
            self.signer.fence = Some(Fence::AwaitingNonce);
            self.fencing.forget_nonce();
        }
    }

    fn stop_duplicate(&mut self) {
        if !std::mem::replace(&mut self.fencing.is_duplicate, true) {
            tracing::error!("another process signs with this vote key: this process signs nothing until it restarts");
            self.is_dirty = true;
        }
    }

    /// Handles `statement`, on which this node's key has a verified signature.
    pub(super) fn check_own_statement(&mut self, statement: &Statement) {
        if self.signer.covers(statement) {
            return;
        }
        let get_slot = |block| self.tree.get_header(block).map(|header| header.slot);
        let (term, slot) = match statement {
            Statement::Vote(vote) => (Some(vote.term), get_slot(vote.target)),
            Statement::Commit(commit) => (Some(commit.term), get_slot(commit.block)),
            Statement::Proposal { slot, .. } => (None, Some(*slot)),
            _ => return,
        };
        let is_recent = self.fencing.last_earlier_slot.is_some_and(|last_earlier_slot| slot > Some(last_earlier_slot));
        if is_recent {
            self.stop_duplicate();
        }
        self.signer.raise_to(statement);
        if is_recent || self.get_fence_end_term().is_none_or(|end_term| term >= Some(end_term)) {
            self.start_fence("the vote key signed a statement above the watermarks of the signer file");
        }
        self.is_dirty = true;
    }

    pub(super) fn check_attestation_signers(&mut self, Attestation { vote, signature }: &Attestation) {
        let own_seat = self.terms.get(&vote.term).and_then(|state| state.own_seat);
        if own_seat.is_some_and(|seat| signature.signers.contains(seat)) {
            self.check_own_statement(&Statement::Vote(*vote));
        }
    }

    /// Yields to a connected process that already signs with this node's key.
    pub(super) fn check_peer_key(&mut self, sender: Sender, status: &PeerStatus) {
        if status.is_active && sender.vote_key.is_some() && sender.vote_key == self.own_key {
            self.stop_duplicate();
        }
    }

    /// Sends the current query to a new peer, without waiting for the next repetition.
    pub(super) fn query_new_peer(&mut self, peer: NetworkKey) {
        if let Some(request_id) = self.fencing.request_id {
            self.send_message(peer, Message::SignatureRequest { request_id });
        }
    }

    pub(super) fn serve_signatures(&mut self, sender: Sender, request_id: Hash) {
        if let Some(vote_key) = sender.vote_key {
            let statements = self.get_latest_signatures(&vote_key);
            let has_duplicate = self.peers.select_vote_keys(|_| true).filter(|key| *key == vote_key).count() > 1;
            self.send_response(sender, Message::SignatureResponse { request_id, statements, has_duplicate });
        }
    }

    pub(super) fn receive_own_signatures(
        &mut self,
        sender: Sender,
        request_id: Hash,
        statements: &[StatementSignature],
        has_duplicate: bool,
    ) {
        let Some(vote_key) = self.own_key.filter(|_| self.fencing.request_id == Some(request_id)) else { return };
        let Ok(point) = vote_key.decompress() else { return };
        for StatementSignature { statement, signature } in statements.iter().take(MAX_RESPONSE_STATEMENT_COUNT) {
            if self.signer.covers(statement) {
                continue;
            }
            let (message, key) =
                (statement.to_message(&self.config.chain_id), VerificationKey { vote_key: &vote_key, point: &point });
            if !self.verify_from(sender, |node| node.config.signature_scheme.verify(&message, signature, &[key])) {
                return;
            }
            self.check_own_statement(statement);
        }
        if let Some(peer) = self.peers.get_peer_mut(&sender.peer) {
            self.is_dirty |= (peer.has_sent_signatures, peer.has_reported_duplicate) != (!has_duplicate, has_duplicate);
            (peer.has_sent_signatures, peer.has_reported_duplicate) = (!has_duplicate, has_duplicate);
        }
    }

    pub(super) fn update_fencing(&mut self) {
        let Some(vote_key) = self.own_key.filter(|_| !self.fencing.is_duplicate) else { return };
        if self.fencing.last_earlier_slot.is_none() && self.is_quorum_reachable() {
            self.fencing.last_earlier_slot =
                Some(Slot(self.clock.get_slot().0 + 2 * self.timeouts.clock_tolerance_slots));
        }
        if self.fencing.phase != StartupPhase::Complete {
            self.update_connected_since();
            self.update_duplicate_report();
        }
        while let Some(phase) = self.poll_startup_phase() {
            (self.fencing.phase, self.fencing.request_id) = (phase, None);
        }
        if self.fencing.phase == StartupPhase::Complete && std::mem::take(&mut self.fencing.is_recovery_requested) {
            let attested = self.get_highest_attestation().map(|attestation| Statement::Vote(attestation.vote));
            self.signer.recover(&attested, self.clock.get_slot());
            self.fencing.forget_nonce();
        }
        match self.signer.fence {
            Some(Fence::AwaitingNonce) if self.sync.is_caught_up => self.submit_nonce(vote_key),
            Some(Fence::UntilTerm(term)) if term <= self.get_open_term() && self.sync.is_caught_up => {
                self.end_fence(term)
            }
            _ => {}
        }
    }

    /// Returns the next phase if the current one is complete.
    fn poll_startup_phase(&mut self) -> Option<StartupPhase> {
        let current_height = self.tree.get_finalized().height;
        let wait_end = self.fencing.started_at + self.timeouts.startup_wait_ms;
        match self.fencing.phase {
            StartupPhase::FirstQuery | StartupPhase::Waiting { .. } if self.clock.poll_deadline(wait_end) => {
                Some(StartupPhase::SecondQuery { has_timed_out: true })
            }
            StartupPhase::FirstQuery => {
                self.poll_signature_query().then_some(StartupPhase::Waiting { finalized_height: current_height })
            }
            StartupPhase::Waiting { finalized_height } => {
                (current_height > finalized_height).then_some(StartupPhase::SecondQuery { has_timed_out: false })
            }
            StartupPhase::SecondQuery { has_timed_out } => {
                let connected_since = self.poll_signature_query().then_some(self.fencing.connected_since).flatten()?;
                let is_complete = !has_timed_out
                    || self.sum_answered_stake() == self.get_open_term_state().set.get_total_stake()
                    || self.clock.poll_deadline(connected_since + self.timeouts.reachability_ms);
                is_complete.then_some(StartupPhase::Complete)
            }
            StartupPhase::Complete => None,
        }
    }

    fn sum_answered_stake(&self) -> Stake {
        let peer_keys = self.peers.select_vote_keys(|peer| peer.has_sent_signatures);
        self.get_open_term_state().sum_stake(peer_keys.chain(self.own_key))
    }

    /// Asks the peers that have not answered. Returns whether a quorum of the latest set has answered.
    fn poll_signature_query(&mut self) -> bool {
        let request_id = self.fencing.request_id.unwrap_or_else(|| {
            self.peers.iter_mut().for_each(|peer| peer.has_sent_signatures = false);
            self.fencing.request_timer = RetryTimer::default();
            self.fencing.generate_random_hash()
        });
        self.fencing.request_id = Some(request_id);
        if self.fencing.request_timer.poll_attempt(&mut self.clock, self.timeouts.fetch_retry_ms) {
            let pending_peers = self.peers.iter().filter(|(_, peer)| !peer.has_sent_signatures);
            let to_request = |(to, _)| Effect::Send { to, message: Message::SignatureRequest { request_id } };
            self.effects.extend(pending_peers.map(to_request));
        }
        self.sync.is_caught_up && self.get_open_term_state().set.is_quorum(self.sum_answered_stake())
    }

    fn update_duplicate_report(&mut self) {
        let state = self.get_open_term_state();
        let stake = state.sum_stake(self.peers.select_vote_keys(|peer| peer.has_reported_duplicate));
        let is_reported = state.is_blocking_stake(stake);
        if !std::mem::replace(&mut self.fencing.is_duplicate_reported, is_reported) && is_reported {
            tracing::error!(
                "another process has this vote key: this process signs nothing until the other has stopped"
            );
        }
    }

    fn update_connected_since(&mut self) {
        let state = self.get_open_term_state();
        let is_connected = state.set.is_quorum(state.sum_stake(self.iterate_heard_keys()));
        self.fencing.connected_since =
            self.fencing.connected_since.or(Some(self.clock.get_now())).filter(|_| is_connected);
    }

    fn submit_nonce(&mut self, vote_key: BlsPublicKey) {
        if self.fencing.nonce_timer.poll_attempt(&mut self.clock, self.timeouts.operation_retry_ms) {
            let nonce = self.fencing.nonce.unwrap_or_else(|| self.fencing.generate_random_hash());
            self.fencing.nonce = Some(nonce);
            let signature = self.sign_statement(&Statement::FenceNonce(nonce));
            self.effects.push(Effect::SubmitOperation(Operation::FenceNonce { nonce, vote_key, signature }));
        }
    }

    /// Handles an operation of the final block at `height`.
    pub(super) fn record_final_nonce(&mut self, operation: &Operation, height: Height) {
        if let Operation::FenceNonce { nonce, .. } = operation
            && self.fencing.nonce == Some(*nonce)
        {
            let end_term = self.parameters.get_term(height).next();
            tracing::info!(%end_term, "fence nonce is final");
            self.signer.fence = Some(Fence::UntilTerm(end_term));
            self.fencing.forget_nonce();
        }
    }

    /// The root of `term` descends from the nonce, so no earlier run of this node signed in `term`.
    fn end_fence(&mut self, term: Term) {
        tracing::info!(%term, "fence ended");
        let watermark =
            VoteWatermark { term, source_height: Height(0), target_height: Height(0), message_hash: Hash::ZERO };
        let floor =
            crate::SignerState { vote_watermark: Some(watermark), proposal_slot: self.clock.get_slot(), fence: None };
        self.signer.import(&floor);
        self.signer.fence = None;
    }
}
