//! Signers that exchange their messages at each step. No block becomes final unless a test says so.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tilbury_types::{ChainParameters, Domain, NetworkKey, Operation, Time, decode, encode, hash_value};

use super::*;
use crate::SignatureScheme;
use crate::signer::*;
use crate::terms::Terms;

pub(super) const STEP_MS: u64 = 50;

/// Receives the sender and a message about a grant, which it may edit. Returns whether that is delivered.
type GrantFilter = Box<dyn FnMut(usize, &mut GrantMessage) -> bool>;

/// Process `i` has seat `i`, except for those of [`Self::add_process`]. All are in round 10 of term 0.
pub(super) struct Network {
    pub(super) signers: Vec<Signer>,
    pub(super) witnesses: Vec<Witness>,
    pub(super) finalized_height: Height,
    pub(super) operations: Vec<Operation>,
    /// Every message about a grant that was sent.
    pub(super) grant_messages: Vec<GrantMessage>,
    pub(super) filter_grant_message: GrantFilter,
    /// The pairs of a sender and a recipient between which no status arrives.
    pub(super) silent_links: BTreeSet<(usize, usize)>,
    pub(super) paused_process: Option<usize>,
    /// The time by which the slot clocks have stepped back.
    pub(super) clock_step_ms: u64,
    /// The delay of all messages to a process.
    pub(super) inbound_delays_ms: BTreeMap<usize, u64>,
    /// The delayed messages and those to the paused process, each with its arrival time, sender and recipient.
    queued_messages: Vec<(u64, usize, usize, SignerMessage)>,
    seat_indices: Vec<usize>,
    links: BTreeSet<(usize, usize)>,
    terms: Terms,
    scheme: Arc<dyn SignatureScheme>,
    now_ms: u64,
}

pub(super) fn to_peer(index: usize) -> NetworkKey {
    NetworkKey([index as u8; 32])
}

impl Network {
    pub(super) fn connect_seats(seat_count: usize, scheme: Arc<dyn SignatureScheme>) -> Self {
        let mut network = Self {
            signers: Vec::new(),
            witnesses: Vec::new(),
            finalized_height: Height(5),
            operations: Vec::new(),
            grant_messages: Vec::new(),
            filter_grant_message: Box::new(|_, _| true),
            silent_links: BTreeSet::new(),
            paused_process: None,
            clock_step_ms: 0,
            inbound_delays_ms: BTreeMap::new(),
            queued_messages: Vec::new(),
            seat_indices: Vec::new(),
            links: BTreeSet::new(),
            terms: Terms::new(None),
            scheme,
            now_ms: 0,
        };
        network.terms.insert(Term(0), &Arc::new(build_equal_set(seat_count)));
        for index in 0..seat_count {
            network.add_process(index);
            network.set_links(index, 0..index, true);
        }
        network
    }

    fn build_signer(&self, index: usize, state: Option<SignerState>) -> Signer {
        let config = SignerConfig {
            chain_id: CHAIN_ID,
            is_test_network: true,
            parameters: ChainParameters::new(0, 4),
            vote_key: Some(derive_vote_key(self.seat_indices[index])),
            random_seed: hash_value(Domain::Statement, &(index, self.now_ms)).0,
            signature_scheme: self.scheme.clone(),
        };
        let mut signer = Signer::new(config, state, self.get_time().monotonic_us);
        signer.enter_round(Term(0), Round(10));
        signer
    }

    /// Starts a process without links that has the key of `seat_index`, and returns its index.
    pub(super) fn add_process(&mut self, seat_index: usize) -> usize {
        let index = self.signers.len();
        self.seat_indices.push(seat_index);
        self.signers.push(self.build_signer(index, Some(SignerState::default())));
        self.witnesses.push(Witness::new(CHAIN_ID, self.scheme.clone()));
        index
    }

    pub(super) fn read_signer_file(&self, index: usize) -> SignerState {
        decode(&encode(&self.signers[index].get_state())).unwrap()
    }

    /// Replaces process `index` by one that has loaded `state`, and has the same links.
    pub(super) fn restart_process(&mut self, index: usize, state: Option<SignerState>) {
        let peers: Vec<_> = self.links.iter().filter(|(from, _)| *from == index).map(|(_, to)| *to).collect();
        self.set_links(index, peers.clone(), false);
        self.signers[index] = self.build_signer(index, state);
        self.set_links(index, peers, true);
    }

    pub(super) fn set_links(&mut self, index: usize, others: impl IntoIterator<Item = usize>, is_connected: bool) {
        for (first, second) in others.into_iter().flat_map(|other| [(index, other), (other, index)]) {
            self.set_session(first, second, is_connected);
        }
    }

    /// Changes only the end of a link that process `index` sees.
    pub(super) fn set_session(&mut self, index: usize, peer: usize, is_connected: bool) {
        let now_us = self.get_time().monotonic_us;
        if is_connected && self.links.insert((index, peer)) {
            let vote_key = self.signers[peer].get_vote_key();
            self.signers[index].connect_peer(now_us, to_peer(peer), vote_key);
        } else if !is_connected && self.links.remove(&(index, peer)) {
            self.signers[index].disconnect_peer(now_us, to_peer(peer));
        }
    }

    pub(super) fn get_time(&self) -> Time {
        Time { monotonic_us: 1000 * self.now_ms, slot_clock_ms: self.now_ms - self.clock_step_ms }
    }

    pub(super) fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / STEP_MS {
            self.now_ms += STEP_MS;
            for &(from, to) in self.links.difference(&self.silent_links) {
                let is_signing = self.signers[from].is_signing(Term(0));
                self.signers[to].observe_status(to_peer(from), is_signing);
            }
            let paused_process = self.paused_process;
            (0..self.signers.len())
                .filter(|index| Some(*index) != paused_process)
                .for_each(|index| self.poll_signer(index));
            let now_ms = self.now_ms;
            let due_messages = self
                .queued_messages
                .extract_if(.., |(arrival_ms, _, to, _)| *arrival_ms <= now_ms && Some(*to) != paused_process);
            for (_, from, to, message) in due_messages.collect::<Vec<_>>() {
                self.deliver_message(from, to, message);
            }
        }
    }

    pub(super) fn can_sign(&self, index: usize) -> bool {
        self.signers[index].can_sign(Term(0))
    }

    /// Runs for `duration_ms`, and asserts `predicate` after each step.
    #[track_caller]
    pub(super) fn assert_during(&mut self, duration_ms: u64, predicate: impl Fn(&Self) -> bool) {
        for step in 1..=duration_ms / STEP_MS {
            self.run_for(STEP_MS);
            assert!(predicate(self), "after {} ms", step * STEP_MS);
        }
    }

    fn send_message(&mut self, from: usize, to: usize, message: SignerMessage) {
        match self.inbound_delays_ms.get(&to).copied().or((self.paused_process == Some(to)).then_some(0)) {
            Some(delay_ms) => self.queued_messages.push((self.now_ms + delay_ms, from, to, message)),
            None => self.deliver_message(from, to, message),
        }
    }

    pub(super) fn deliver_message(&mut self, from: usize, to: usize, message: SignerMessage) {
        let time = self.get_time();
        self.signers[to].receive_message(time, to_peer(from), message, &self.terms, &self.witnesses[to]);
    }

    fn poll_signer(&mut self, index: usize) {
        let view = ChainView {
            validator_set: &self.terms.get_set(Term(0)).set,
            finalized_height: self.finalized_height,
            is_caught_up: true,
            is_trusted: true,
            may_start: true,
            is_seated: self.terms.is_seated(self.signers[index].get_vote_key()),
            stored_extension: self.signers[index].get_state().lease_extension,
        };
        let time = self.get_time();
        for effect in self.signers[index].poll(time, view) {
            match effect {
                SignerEffect::Send { to, message: SignerMessage::Grant(mut message) } => {
                    self.grant_messages.push(GrantMessage::clone(&message));
                    if (self.filter_grant_message)(index, &mut message) {
                        self.deliver_message(index, to.0[0].into(), SignerMessage::Grant(message));
                    }
                }
                SignerEffect::Send { to, message } => self.send_message(index, to.0[0].into(), message),
                SignerEffect::SubmitOperation(operation) => self.operations.push(operation),
            }
        }
        if self.signers[index].is_recovery_due() {
            self.signers[index].recover(self.finalized_height, None);
        }
        assert!(self.signers[index].get_next_deadline_us().is_none_or(|deadline_us| deadline_us > time.monotonic_us));
    }
}
