//! One engine with a driver that answers at once, and peers that only send statuses unless a test scripts more.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tilbury_consensus::*;
use tilbury_types::fixtures::derive_vote_key;
use tilbury_types::*;

use crate::chain::*;

/// The wait at start lasts 3 s.
const STARTUP_MS: u64 = 4000;
const STATUS_INTERVAL_MS: u64 = 250;

pub(crate) fn get_peer(seat: usize) -> NetworkKey {
    NetworkKey([seat as u8 + 1; 32])
}

type StatusEditor = Box<dyn Fn(usize, &mut PeerStatus)>;

pub(crate) struct TestNode {
    pub(crate) engine: Consensus,
    /// `None` for a gateway.
    seat: Option<usize>,
    unix_time_ms: u64,
    /// What a restart finds. Its tip follows [`Self::restart_node`]'s argument.
    pub(crate) disk: RestoredState,
    /// Every effect, with its time since genesis.
    pub(crate) effects: Vec<(u64, Effect)>,
    /// The blocks that the peers serve.
    served_blocks: BTreeMap<Hash, TestBlock>,
    pub(crate) invalid_blocks: BTreeSet<Hash>,
    pub(crate) silent_seats: BTreeSet<usize>,
    /// The seats whose grants seat 1 relays.
    pub(crate) granting_seats: Vec<usize>,
    pub(crate) edit_status: StatusEditor,
    /// The driver's answers that match this wait in `held_inputs`.
    pub(crate) is_held: fn(&Input) -> bool,
    held_inputs: Vec<Input>,
}

impl TestNode {
    /// Returns the validator of `seat` on a new chain, at the genesis time.
    pub(crate) fn new(seat: usize) -> Self {
        Self::start(Some(seat), Self::build_disk(LagState::NEW_CHAIN), 0)
    }

    pub(crate) fn build_disk(lag_state: LagState) -> RestoredState {
        let tip = build_tip(&build_chain(0), 0, None, lag_state);
        RestoredState { tip, blocks: vec![], state: StateRecord::default(), signer_state: Some(SignerState::default()) }
    }

    /// Returns a node whose wait at start has ended at `ready_ms` after genesis.
    pub(crate) fn start(seat: Option<usize>, disk: RestoredState, ready_ms: u64) -> Self {
        let mut node = Self::load(seat, disk, GENESIS_TIME_MS + ready_ms - STARTUP_MS);
        node.wait_until(ready_ms);
        node
    }

    /// Returns a node that has connected to its peers at `unix_time_ms`.
    pub(crate) fn load(seat: Option<usize>, disk: RestoredState, unix_time_ms: u64) -> Self {
        Self::load_with_evidence(seat, disk, unix_time_ms, RestartEvidence::default())
    }

    pub(crate) fn load_with_evidence(
        seat: Option<usize>,
        disk: RestoredState,
        unix_time_ms: u64,
        restart_evidence: RestartEvidence,
    ) -> Self {
        let config = Config { restart_evidence, ..Config::new(&GENESIS, seat.map(derive_vote_key), [0; 32]) };
        let time = Time { monotonic_us: 1000 * unix_time_ms, slot_clock_ms: unix_time_ms };
        let mut node = Self {
            engine: Consensus::new(config, disk.clone(), time),
            seat,
            unix_time_ms,
            disk,
            effects: Vec::new(),
            served_blocks: BTreeMap::new(),
            invalid_blocks: BTreeSet::new(),
            silent_seats: BTreeSet::new(),
            granting_seats: Vec::new(),
            edit_status: Box::new(|_, _| ()),
            is_held: |_| false,
            held_inputs: Vec::new(),
        };
        for peer in (0..SEAT_COUNT).filter(|peer| Some(*peer) != seat) {
            node.submit_input(Input::PeerConnected {
                peer: get_peer(peer),
                vote_key: Some(derive_vote_key(peer).get_public_key()),
            });
        }
        node
    }

    /// Restarts from the disk, on which `chain` has the final blocks, and waits until the node signs.
    pub(crate) fn restart_node(&mut self, chain: &[TestBlock]) {
        let proof = self.list_finality_proofs().pop();
        let height = proof.as_ref().map_or(0, |proof| proof.get_proven_header().height.0 as usize);
        let mut disk = self.disk.clone();
        if proof.is_some() {
            disk.tip = build_tip(chain, height, proof, self.disk.tip.lag_state);
        }
        *self = Self::start(self.seat, disk, self.get_now_ms() + STARTUP_MS);
    }

    pub(crate) fn get_now_ms(&self) -> u64 {
        self.unix_time_ms.saturating_sub(GENESIS_TIME_MS)
    }

    pub(crate) fn get_status(&self) -> Status {
        self.engine.get_status()
    }

    /// Submits `input`, and then the answers to the effects.
    pub(crate) fn submit_input(&mut self, input: Input) {
        let mut inputs = VecDeque::from([input]);
        while let Some(input) = inputs.pop_front() {
            let time = Time { monotonic_us: 1000 * self.unix_time_ms, slot_clock_ms: self.unix_time_ms };
            for effect in self.engine.handle(time, input) {
                match self.answer_effect(&effect) {
                    Some(answer) if (self.is_held)(&answer) => self.held_inputs.push(answer),
                    answer => inputs.extend(answer),
                }
                inputs.extend(self.relay_grants(&effect));
                self.effects.push((self.get_now_ms(), effect));
            }
        }
    }

    fn relay_grants(&self, effect: &Effect) -> Vec<Input> {
        let Effect::Send { to, message: Message::Signer(SignerMessage::Grant(message)) } = effect else {
            return vec![];
        };
        let GrantMessage::Request { request, .. } = **message else { return vec![] };
        let build_input = |seat: &usize| {
            let (key, finalized_height) = (derive_vote_key(*seat), self.get_status().finalized.height);
            let grant = Grant { request, grantor: key.get_public_key(), finalized_height, statements: vec![] };
            let signature = key.sign(&grant.to_message(&CHAIN_ID));
            let message = SignerMessage::Grant(Box::new(GrantMessage::ForwardedGrant(grant, signature)));
            Input::Message { from: *to, message: Message::Signer(message) }
        };
        self.granting_seats.iter().filter(|_| *to == get_peer(1)).map(build_input).collect()
    }

    fn answer_effect(&mut self, effect: &Effect) -> Option<Input> {
        Some(match effect.clone() {
            Effect::ExecuteBlock { hash, .. } if self.invalid_blocks.contains(&hash) => Input::BlockInvalid(hash),
            Effect::ExecuteBlock { hash, .. } => {
                Input::BlockExecuted { hash, child_elected_set: SET.clone(), has_skipped_signatures: false }
            }
            Effect::BuildBlock { template, .. } => {
                let BlockTemplate { parent, slot, proposer, attestations, .. } = template;
                let block =
                    TestBlock::from_genesis().build_child(proposer.0.into(), &attestations).edit_block(|block| {
                        let (height, parent_hash) = (parent.height.next(), parent.hash);
                        block.header = Header { height, slot, parent_hash, source: parent, ..block.header.clone() };
                    });
                Input::BlockBuilt(Box::new(Block::clone(&block.0)))
            }
            Effect::Persist { id, blocks, state, signer_state } => {
                self.disk.blocks.extend(blocks);
                self.disk.state =
                    state.map_or(self.disk.state.clone(), |state| StateRecord::decode(&state.encode()).unwrap());
                self.disk.signer_state = signer_state.or(self.disk.signer_state);
                Input::Persisted(id)
            }
            Effect::FetchBlock { hash, peers } => Input::Message {
                from: peers.first().copied().unwrap_or(get_peer(1)),
                message: Message::Block(self.served_blocks.get(&hash)?.0.clone()),
            },
            Effect::Send { to, message: Message::Signer(SignerMessage::LeaseRequest(request)) } => {
                let response = SignerMessage::LeaseResponse(LeaseResponse {
                    request,
                    granted: Some(LeaseExtension::NONE),
                    statements: vec![],
                    has_duplicate: false,
                });
                Input::Message { from: to, message: Message::Signer(response) }
            }
            _ => return None,
        })
    }

    pub(crate) fn release_held_inputs(&mut self) {
        self.is_held = |_| false;
        std::mem::take(&mut self.held_inputs).into_iter().for_each(|input| self.submit_input(input));
    }

    /// Runs the timers and the peers' statuses until `time_ms` after genesis.
    pub(crate) fn wait_until(&mut self, time_ms: u64) {
        while self.unix_time_ms < GENESIS_TIME_MS + time_ms {
            let status_ms = (self.unix_time_ms + 1).next_multiple_of(STATUS_INTERVAL_MS);
            self.unix_time_ms =
                status_ms.min(self.engine.get_next_deadline_us().div_ceil(1000)).min(GENESIS_TIME_MS + time_ms);
            for seat in (0..SEAT_COUNT)
                .filter(|seat| self.unix_time_ms == status_ms && Some(*seat) != self.seat)
                .collect::<Vec<_>>()
            {
                self.send_status(seat);
            }
            self.submit_input(Input::Timer);
        }
    }

    /// Lets `duration_ms` pass without any input, as for a paused process.
    pub(crate) fn pause_process(&mut self, duration_ms: u64) {
        self.unix_time_ms += duration_ms;
        self.submit_input(Input::Timer);
    }

    /// Sends a timely status of a peer that is as far as the node, unless a test has changed that.
    fn send_status(&mut self, seat: usize) {
        let Status { round, decided, finalized, .. } = self.get_status();
        let (decided_height, finalized_height) = (decided.height, finalized.height);
        let mut status = PeerStatus {
            is_signing: true,
            is_caught_up: true,
            is_yielding: false,
            clock_ms: self.unix_time_ms,
            execution_ms: 0,
            stored_round: Some(round),
            late_seats: SignerBitmap::from_signers(SEAT_COUNT, []),
            progress: Progress {
                round,
                decided_height,
                committed_height: decided_height,
                finalized_height,
                needs_root_attestation: false,
                base_height: None,
            },
        };
        (self.edit_status)(seat, &mut status);
        if !self.silent_seats.contains(&seat) {
            self.send_message(seat, Message::Status(Box::new(status)));
        }
    }

    pub(crate) fn send_message(&mut self, seat: usize, message: Message) {
        self.submit_input(Input::Message { from: get_peer(seat), message });
    }

    /// Sends `proposal` from its proposer.
    pub(crate) fn send_proposal(&mut self, proposal: Proposal) {
        self.send_message(proposal.proposer.0.into(), Message::Proposal(Box::new(proposal)));
    }

    pub(crate) fn send_signatures(&mut self, seats: &[usize], statement: Statement) {
        seats.iter().for_each(|seat| self.send_message(*seat, Message::Signature(sign_statement(*seat, statement))));
    }

    pub(crate) fn send_quorum(&mut self, quorum: impl Into<Quorum>) {
        self.send_message(SIGNERS[1], Message::Quorum(quorum.into()));
    }

    pub(crate) fn serve_blocks(&mut self, blocks: &[TestBlock]) {
        self.served_blocks.extend(blocks.iter().map(|block| (block.get_id().hash, block.clone())));
    }

    /// Certifies and decides `block` at the start of its slot, in the round of that number.
    pub(crate) fn decide_block(&mut self, block: &TestBlock) {
        let slot = block.0.header.slot.0;
        self.wait_until(slot * SLOT_MS - 1);
        self.serve_blocks(std::slice::from_ref(block));
        self.send_quorum(block.to_certificate(slot));
        self.send_quorum(block.to_decision(slot));
    }

    /// Decides every block of `chain`, and finalizes all but the last.
    pub(crate) fn follow_chain(&mut self, chain: &[TestBlock]) {
        for block in &chain[1..] {
            self.decide_block(block);
            self.send_quorum(block.to_attestation());
        }
    }

    /// Iterates over the broadcasts, each with its time.
    pub(crate) fn iterate_broadcasts(&self) -> impl DoubleEndedIterator<Item = (u64, &Message)> {
        self.effects.iter().filter_map(|(time_ms, effect)| match effect {
            Effect::Broadcast(message) => Some((*time_ms, message)),
            _ => None,
        })
    }

    /// Returns the time at which the node sent its signature of `statement`.
    pub(crate) fn find_signing_time_ms(&self, statement: Statement) -> Option<u64> {
        let is_match =
            |message: &Message| message.get_own_signature().is_some_and(|signed| signed.statement == statement);
        self.iterate_broadcasts().find(|(_, message)| is_match(message)).map(|(time_ms, _)| time_ms)
    }

    pub(crate) fn has_signed(&self, statement: Statement) -> bool {
        self.find_signing_time_ms(statement).is_some()
    }

    pub(crate) fn find_ack_time_ms(&self, block: &TestBlock, round: u64) -> Option<u64> {
        self.find_signing_time_ms(Statement::RoundAck(block.in_round(round)))
    }

    /// Returns the node's proposal in `round`, with its time.
    pub(crate) fn find_proposal(&self, round: u64) -> Option<(u64, &Proposal)> {
        self.iterate_broadcasts().find_map(|(time_ms, message)| match message {
            Message::Proposal(proposal) if proposal.content.round == Round(round) => Some((time_ms, &**proposal)),
            _ => None,
        })
    }

    pub(crate) fn find_proposal_time_ms(&self, round: u64) -> Option<u64> {
        self.find_proposal(round).map(|(time_ms, _)| time_ms)
    }

    pub(crate) fn get_last_status(&self) -> &PeerStatus {
        let mut statuses = self.iterate_broadcasts().filter_map(|(_, message)| match message {
            Message::Status(status) => Some(status),
            _ => None,
        });
        statuses.next_back().unwrap()
    }

    /// Returns what `select` finds in the effects.
    pub(crate) fn select_effects<T>(&self, select: impl Fn(&Effect) -> Option<T>) -> Vec<T> {
        self.effects.iter().filter_map(|(_, effect)| select(effect)).collect()
    }

    pub(crate) fn has_effect(&self, is_match: impl Fn(&Effect) -> bool) -> bool {
        self.effects.iter().any(|(_, effect)| is_match(effect))
    }

    pub(crate) fn list_finality_proofs(&self) -> Vec<FinalityProof> {
        self.select_effects(
            |effect| if let Effect::Finalize { proof, .. } = effect { Some(proof.clone()) } else { None },
        )
    }

    pub(crate) fn list_messages_to(&self, seat: usize) -> Vec<Message> {
        self.select_effects(|effect| match effect {
            Effect::Send { to, message } if *to == get_peer(seat) => Some(message.clone()),
            _ => None,
        })
    }
}
