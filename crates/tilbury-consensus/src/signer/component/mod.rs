//! The signer of a running node.

mod leases;
mod messages;

use std::collections::BTreeSet;

use tilbury_types::{
    BlsPublicKey, BlsSignature, Domain, Hash, Height, NetworkKey, Operation, Round, RoundBlock, Statement, Term, Time,
    Vote, hash_value,
};

use super::interface::{ChainView, SignerConfig, SignerEffect, SigningStatus};
use super::lease::grants::{Grantor, Relay, Requester};
use super::lease::{LeaseExtension, LeaseTable};
use super::processes::{Answer, Precedence, ProcessId, Processes};
use super::protection::{Fence, Recovery, RoundWatermark, SignerError, SignerRule, SignerState, get_statement_term};
use super::startup::StartupWait;
use super::timeouts::{MAX_RENEWAL_CHECK_INTERVAL_US, SignerTimeouts};

/// A fence nonce that no final block holds yet.
#[derive(Clone, Copy, Debug)]
struct PendingNonce {
    nonce: Hash,
    next_submission_us: u64,
}

/// Decides whether the node may sign a statement, and signs it. It is the only holder of the vote key.
///
/// Call [`Signer::poll`] after every input of the engine, at [`Signer::get_next_deadline_us`], and once per status
/// interval.
pub struct Signer {
    config: SignerConfig,
    own_key: Option<BlsPublicKey>,
    process_id: ProcessId,
    timeouts: SignerTimeouts,
    rule: SignerRule,
    /// The statements that this process has authorized at the current watermarks.
    authorized_statements: BTreeSet<Statement>,
    /// The node's round. The watermark follows it, except during the wait.
    round: Option<RoundWatermark>,
    /// The round watermark at the latest start of the wait, and the round that the process loaded or recovered.
    restored_rounds: [Option<RoundWatermark>; 2],
    wait: Option<StartupWait>,
    has_ever_started: bool,
    /// Whether only [`ChainView::may_start`] keeps `wait` from ending.
    needs_confirmation: bool,
    /// The time by which the previous process had ended.
    start_us: u64,
    processes: Processes,
    /// The time of the latest check for due lease requests.
    request_check_us: u64,
    leases: LeaseTable,
    /// Whether the quorum needs seats whose round trips outlast an ordinary lease.
    needs_slow_seats: bool,
    /// The latest time at which the round trips to a quorum were within an ordinary lease.
    timely_quorum_us: u64,
    /// The least `lease_extension` that a restart could find.
    stored_extension: LeaseExtension,
    requester: Requester,
    relay: Relay,
    grantor: Grantor,
    has_duplicate: bool,
    /// The term for whose set the leases of the connected seats are known to be a quorum, and until when.
    direct_quorum: Option<(Term, u64)>,
    is_recovery_requested: bool,
    /// Whether only the requested recovery keeps `wait` from ending.
    is_recovery_due: bool,
    pending_nonce: Option<PendingNonce>,
    random_count: u64,
    /// The time, the final height and the open term of the latest poll.
    now_us: u64,
    finalized_height: Height,
    open_term: Term,
    effects: Vec<SignerEffect>,
}

impl Signer {
    /// Returns a signer that starts its wait. `state` is `None` if the signer file is missing or corrupt.
    pub fn new(config: SignerConfig, state: Option<SignerState>, now_us: u64) -> Self {
        let own_key = config.vote_key.as_ref().map(|key| key.get_public_key());
        let timeouts = SignerTimeouts::new(config.parameters.slot_duration_ms);
        // A lost file can have recorded any extension. The wait for it prolongs the fence, so a test network, whose
        // terms can last a few seconds, waits for at most half a term.
        let term_us = (1000 * config.parameters.slot_duration_ms).saturating_mul(config.parameters.epoch_length);
        let lease_extension = match config.is_test_network {
            true => LeaseExtension::for_duration(timeouts.lease_us, term_us / 2),
            false => LeaseExtension::MAX,
        };
        let lost_state = SignerState { lease_extension, ..SignerState::new_fenced() };
        let state = own_key.map_or_else(SignerState::default, |_| state.unwrap_or(lost_state));
        let leases = match own_key {
            Some(_) => LeaseTable::new_after_restart(timeouts.lease_us, now_us, state.lease_extension),
            None => LeaseTable::new(timeouts.lease_us),
        };
        let random_id = ProcessId::from_request_id(&hash_value(Domain::Statement, &config.random_seed));
        // An exported signer never signs, so its successor must precede it.
        let process_id =
            if state.fence == Some(Fence::Exported) { random_id.with_lowest_precedence() } else { random_id };
        let mut signer = Self {
            own_key,
            process_id,
            timeouts,
            config,
            rule: SignerRule::new(state),
            authorized_statements: BTreeSet::new(),
            round: None,
            restored_rounds: [state.round_watermark, None],
            wait: None,
            has_ever_started: false,
            needs_confirmation: false,
            start_us: now_us,
            processes: Processes::default(),
            request_check_us: now_us,
            leases,
            needs_slow_seats: false,
            timely_quorum_us: now_us,
            stored_extension: LeaseExtension::NONE,
            requester: Requester::new(timeouts),
            relay: Relay::new(timeouts),
            grantor: Grantor::new(timeouts),
            has_duplicate: false,
            direct_quorum: None,
            is_recovery_requested: false,
            is_recovery_due: false,
            pending_nonce: None,
            random_count: 0,
            now_us,
            finalized_height: Height(0),
            open_term: Term(0),
            effects: Vec::new(),
        };
        if own_key.is_some() {
            signer.start_wait();
        }
        signer
    }

    /// Returns the public vote key, unless the node is a gateway.
    pub fn get_vote_key(&self) -> Option<BlsPublicKey> {
        self.own_key
    }

    /// Returns the content of the signer file. It must be on disk before [`Signer::sign`] follows an authorization.
    pub fn get_state(&self) -> SignerState {
        *self.rule.get_state()
    }

    /// Returns whether the node signs. It is fenced until the term in which its fence ends is open, although it
    /// takes part in that term's rounds earlier: the old set can need its vote to finalize the root.
    pub fn get_status(&self) -> SigningStatus {
        // The chain of a starting node can be older than its signer file.
        let state = self.get_state();
        let open_term = state.find_open_term().filter(|_| !self.has_started()).unwrap_or_default().max(self.open_term);
        match self.own_key {
            None => SigningStatus::NoVoteKey,
            Some(_) if self.has_duplicate => SigningStatus::DuplicateKey,
            Some(_) if state.fence.is_some_and(|fence| fence.forbids(open_term)) => SigningStatus::Fenced,
            Some(_) if !self.has_started() => SigningStatus::Starting,
            Some(_) => SigningStatus::Active,
        }
    }

    /// Returns the first term in which a fenced node signs again. `None` without a fence, or until its nonce is final.
    pub fn get_fence_end_term(&self) -> Option<Term> {
        match self.get_state().fence {
            Some(Fence::UntilTerm(term)) if self.get_status() == SigningStatus::Fenced => Some(term),
            _ => None,
        }
    }

    /// Returns whether the wait at start has ended and no fence forbids `term`. Peers are told this during a suspension
    /// too, so that a gateway still passes transactions to the seats that it hears.
    pub fn is_signing(&self, term: Term) -> bool {
        self.has_started() && self.rule.check_term(term).is_ok()
    }

    /// As [`Signer::is_signing`], but `false` during a suspension.
    pub fn can_sign(&self, term: Term) -> bool {
        self.is_signing(term) && !self.is_suspended()
    }

    /// Returns whether the process has lost the leases of a quorum, or its trusted state, after its wait at start.
    pub fn is_suspended(&self) -> bool {
        self.wait.as_ref().is_some_and(|wait| wait.is_resumption)
    }

    /// Returns whether the wait at start lacks answers.
    pub fn is_starting(&self) -> bool {
        self.own_key.is_some() && !self.has_started() && !self.has_duplicate && !self.is_recovery_due
    }

    /// Returns whether this process has ended any wait.
    pub(crate) fn has_ever_started(&self) -> bool {
        self.has_ever_started
    }

    pub(crate) fn needs_confirmation(&self) -> bool {
        self.needs_confirmation
    }

    /// Returns whether `peer` has answered the requests of the wait, and sees no duplicate.
    pub fn has_answer(&self, peer: &NetworkKey) -> bool {
        self.processes.0.get(peer).is_some_and(|process| process.answer == Some(Answer::Confirmed))
    }

    fn has_started(&self) -> bool {
        self.is_active() || self.is_suspended()
    }

    fn is_active(&self) -> bool {
        self.own_key.is_some() && self.wait.is_none()
    }

    /// Returns whether the process loaded this round or this round watermark, so that it times out at once.
    pub fn is_restored_round(&self, term: Term, round: Round) -> bool {
        self.restored_rounds.contains(&Some(RoundWatermark { term, round }))
    }

    /// Records the node's round, starting with the one that it loaded. Authorize the previous round's lock first.
    pub fn enter_round(&mut self, term: Term, round: Round) {
        let round = RoundWatermark { term, round };
        if self.round.replace(round).is_none() && self.restored_rounds[0].is_some() {
            self.restored_rounds[1] = Some(round);
        }
        if self.is_active() {
            self.rule.enter_round(round);
        }
    }

    /// Applies the signer rule to `statement`, and raises its watermark.
    ///
    /// # Errors
    /// Returns [`SignerError`] if the rule or the wait forbids the statement, or if it was already authorized.
    pub fn authorize(&mut self, statement: &Statement) -> Result<(), SignerError> {
        if !self.is_active() {
            return Err(SignerError::Inactive);
        }
        if self.authorized_statements.contains(statement) {
            return Err(SignerError::Repeated);
        }
        self.rule.authorize(statement)?;
        let rule = self.rule;
        self.authorized_statements.retain(|earlier| rule.clone().authorize(earlier).is_ok());
        self.authorized_statements.insert(*statement);
        Ok(())
    }

    /// As [`Signer::authorize`], for the ack of a base in the first round of a term whose root is a version 1 block.
    ///
    /// # Errors
    /// Also as [`SignerRule::check_base`].
    pub fn authorize_base_ack(&mut self, subject: RoundBlock, base_height: Height) -> Result<(), SignerError> {
        self.rule.check_base(subject.term, base_height)?;
        self.authorize(&Statement::RoundAck(subject))
    }

    /// Signs an authorized `statement` or a checkpoint. Returns `None` if the node has stopped signing meanwhile.
    ///
    /// A term has one final root, so a checkpoint needs no watermark, and a fenced node signs it too.
    pub fn sign(&self, statement: &Statement) -> Option<BlsSignature> {
        let is_allowed = match get_statement_term(statement) {
            Some(term) => self.can_sign(term) && self.get_state().covers(statement),
            None => !self.has_duplicate && matches!(statement, Statement::Checkpoint(_) | Statement::FenceNonce(_)),
        };
        let secret_key = self.config.vote_key.as_ref().filter(|_| is_allowed)?;
        Some(self.config.signature_scheme.sign(secret_key, &statement.to_message(&self.config.chain_id)))
    }

    /// Handles `statement`, on which the node's key has a verified signature, alone or in a quorum.
    pub fn observe_own(&mut self, statement: &Statement) {
        let state = self.get_state();
        let Some(term) = get_statement_term(statement).filter(|_| !state.covers(statement)) else { return };
        self.rule.raise_to(statement);
        if state.fence.is_none_or(|fence| !fence.forbids(term)) {
            tracing::error!(?statement, "signer is fenced: its key signed a statement above its watermarks");
            self.rule.set_fence(Fence::AwaitingNonce);
        }
        if self.has_started() {
            self.start_wait();
        }
    }

    /// Handles an operation of the final block at `height`.
    pub fn observe_final_operation(&mut self, operation: &Operation, height: Height) {
        if let Operation::FenceNonce { nonce, .. } = operation
            && self.pending_nonce.take_if(|pending| pending.nonce == *nonce).is_some()
        {
            let end_term = self.config.parameters.get_term(height).next();
            tracing::info!(%end_term, "fence nonce is final");
            self.rule.set_fence(Fence::UntilTerm(end_term));
        }
    }

    /// Handles a sync. It may have skipped the block that holds the nonce, so the nonce is replaced.
    pub fn observe_sync(&mut self) {
        self.pending_nonce = None;
    }

    /// Requests the end of the fence, for `signer recover`. Without a new final block, peers are asked for the key's
    /// statements no earlier than `connection_time_us` from now.
    pub fn request_recovery(&mut self, connection_time_us: u64) {
        self.is_recovery_requested = true;
        self.wait.iter_mut().for_each(|wait| wait.postpone_requests(self.now_us + connection_time_us));
    }

    /// Returns whether a recovery is requested, and the wait can end. Until [`Signer::recover`], the requests continue.
    pub fn is_recovery_due(&self) -> bool {
        self.is_recovery_due
    }

    /// Performs the recovery that is due, if the node is fenced. The arguments are as in [`Recovery`].
    pub fn recover(&mut self, finalized_height: Height, transition_votes: Option<&[Vote]>) {
        assert!(self.is_recovery_due(), "a recovery needs a request and the answers of a quorum");
        (self.is_recovery_requested, self.is_recovery_due) = (false, false);
        self.end_wait();
        if let Some(round) = self.round.filter(|_| self.get_status() == SigningStatus::Fenced) {
            let mut state = self.get_state();
            state.recover(&Recovery { round, finalized_height, transition_votes });
            (self.rule, self.pending_nonce) = (SignerRule::new(state), None);
            self.restored_rounds[1] = Some(round);
        }
    }

    /// Advances the wait, the leases and the fence, and returns the effects of all calls since the last poll.
    pub fn poll(&mut self, time: Time, view: ChainView<'_>) -> Vec<SignerEffect> {
        (self.now_us, self.finalized_height) = (time.monotonic_us, view.finalized_height);
        self.open_term = self.config.parameters.get_open_term(view.finalized_height);
        if let Some(own_key) = self.own_key {
            self.requester.expire_grants(self.now_us);
            self.grantor.prune_grants(self.now_us);
            self.detect_duplicate(&view, &own_key);
            self.check_quorum(&view);
            self.request_leases(&view);
            self.advance_wait(&view);
            self.request_grants(time, &view);
            self.store_extension(&view);
            self.submit_nonce(&view, own_key);
        }
        self.take_effects()
    }

    /// Takes the effects of all calls since the last poll.
    pub(crate) fn take_effects(&mut self) -> Vec<SignerEffect> {
        std::mem::take(&mut self.effects)
    }

    /// Returns the time of the next poll that no input causes. It is later than the latest poll.
    pub fn get_next_deadline_us(&self) -> Option<u64> {
        let nonce_deadline_us = self.pending_nonce.map(|pending| pending.next_submission_us);
        let renewal_deadline_us = self.is_active().then_some(self.request_check_us + MAX_RENEWAL_CHECK_INTERVAL_US);
        self.wait
            .iter()
            .map(StartupWait::get_next_deadline_us)
            .chain(nonce_deadline_us)
            .chain(renewal_deadline_us)
            .min()
    }

    fn generate_random_hash(&mut self) -> Hash {
        self.random_count += 1;
        hash_value(Domain::Statement, &(self.config.random_seed, self.random_count))
    }

    fn generate_request_id(&mut self) -> Hash {
        self.process_id.to_request_id(self.generate_random_hash())
    }

    /// Starts the wait as after a restart, because another process may sign until it ends.
    fn start_wait(&mut self) {
        self.wait = Some(StartupWait::new(self.timeouts, self.generate_request_id(), self.now_us));
        self.rule = SignerRule::new(self.get_state());
        self.restored_rounds[0] = self.get_state().round_watermark;
        self.authorized_statements.clear();
        self.processes.forget_answers(Answer::Confirmed);
    }

    fn get_precedence(&self) -> Precedence {
        Precedence { is_signing: self.is_signing(self.open_term), id: Some(self.process_id) }
    }

    /// A process that waits is blocked by any duplicate that it does not precede. One that has started stops only for a
    /// duplicate that signs.
    fn detect_duplicate(&mut self, view: &ChainView<'_>, own_key: &BlsPublicKey) {
        let has_duplicate = self.processes.is_duplicate_attested(view.validator_set)
            || self.processes.iterate_with_key(own_key).any(|other| {
                other.is_signing || !(self.has_started() || self.get_precedence().precedes(other.get_precedence()))
            });
        let had_duplicate = std::mem::replace(&mut self.has_duplicate, has_duplicate);
        if has_duplicate && !had_duplicate {
            tracing::error!(
                "another process has this vote key: this process signs nothing until the other has stopped"
            );
        }
        // The wait also restarts when the duplicate has gone, so that its last signatures are found.
        if has_duplicate != had_duplicate {
            self.start_wait();
        }
    }

    fn advance_wait(&mut self, view: &ChainView<'_>) {
        let Some(wait) = &self.wait else { return };
        // A seat that signs must also grant leases, because suspended seats can need it for their quorum.
        let is_complete = !self.has_duplicate
            && self.now_us >= self.start_us + self.timeouts.lease_us
            && wait.is_complete(self.now_us, view, &self.processes, self.sum_leased_stake(view.validator_set));
        self.is_recovery_due = is_complete && self.is_recovery_requested;
        // A fence ends only with a new final block, or with a recovery, which has stricter checks.
        let may_start = view.may_start || self.get_state().fence >= Some(Fence::AwaitingNonce);
        self.needs_confirmation = is_complete && !self.is_recovery_requested && !may_start;
        if is_complete && !self.is_recovery_requested && may_start {
            self.end_wait();
        }
    }

    fn end_wait(&mut self) {
        (self.wait, self.has_ever_started) = (None, true);
        self.processes.forget_answers(Answer::Duplicate);
        self.round.into_iter().for_each(|round| self.rule.enter_round(round));
    }

    fn submit_nonce(&mut self, view: &ChainView<'_>, vote_key: BlsPublicKey) {
        let is_due = match self.pending_nonce {
            Some(pending) => pending.next_submission_us <= self.now_us,
            // A seat counts as up after its fence, so it must grant leases by then.
            None => {
                view.is_caught_up
                    && !self.leases.has_inherited_extension(self.now_us)
                    && self.get_state().fence == Some(Fence::AwaitingNonce)
            }
        };
        if is_due {
            let nonce = self.pending_nonce.map(|pending| pending.nonce).unwrap_or_else(|| self.generate_random_hash());
            let next_submission_us = self.now_us + self.timeouts.final_block_us;
            self.pending_nonce = Some(PendingNonce { nonce, next_submission_us });
            if let Some(signature) = self.sign(&Statement::FenceNonce(nonce)) {
                self.effects.push(SignerEffect::SubmitOperation(Operation::FenceNonce { nonce, vote_key, signature }));
            }
        }
    }
}
