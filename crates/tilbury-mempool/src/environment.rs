//! What the components of the mempool read about the node, and where they put their effects.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use tilbury_fetch::PeerInfo;
use tilbury_ledger::FinalizedState;
use tilbury_types::{ChainParameters, NetworkKey, Outbound, Priority, Slot, Time};

use crate::fees::{FeeCheck, FinalView};
use crate::gossip::Gossip;
use crate::interface::{MempoolConfig, MempoolEffect, MempoolMetrics};
use crate::verification::{Task, VerificationJob};

/// Age of the finalized block, in slots, above which finality counts as stalled. It is 2 or 3 in normal operation.
const MAX_NORMAL_AGE_SLOTS: u64 = 4;
/// Number of finalizations by which [`FeeCheck::earlier`] precedes the latest.
const EARLIER_VIEW_DISTANCE: usize = 2;
/// Time for which a node ignores the gossip of a peer that sent an invalid signature.
const PENALTY_DURATION_US: u64 = 60_000_000;
/// Time after which a queued message is useless, because its sender or its requester has tried again.
const MESSAGE_LIFETIME_US: u64 = 5_000_000;

#[derive(Debug)]
pub(crate) struct Environment {
    pub(crate) config: MempoolConfig,
    pub(crate) time: Time,
    pub(crate) peers: Arc<[PeerInfo]>,
    pub(crate) next_proposers: Vec<(Slot, NetworkKey)>,
    pub(crate) is_caught_up: bool,
    pub(crate) random: Xoshiro256PlusPlus,
    pub(crate) metrics: MempoolMetrics,
    pub(crate) effects: Vec<MempoolEffect>,
    /// The most recent final states, the latest first. It is never empty.
    views: VecDeque<FinalView>,
    penalty_end_times_us: BTreeMap<NetworkKey, u64>,
}

impl Environment {
    pub(crate) fn new(config: MempoolConfig, state: FinalizedState) -> Self {
        Self {
            time: Time::default(),
            peers: Arc::default(),
            next_proposers: Vec::new(),
            is_caught_up: false,
            random: Xoshiro256PlusPlus::seed_from_u64(config.random_seed),
            metrics: MempoolMetrics::default(),
            effects: Vec::new(),
            views: [FinalView { genesis: config.genesis.clone(), state }].into(),
            penalty_end_times_us: BTreeMap::new(),
            config,
        }
    }

    pub(crate) fn get_parameters(&self) -> &ChainParameters {
        &self.config.genesis.parameters
    }

    pub(crate) fn get_slot(&self) -> Slot {
        self.get_parameters().get_slot(self.time.slot_clock_ms)
    }

    pub(crate) fn get_view(&self) -> &FinalView {
        &self.views[0]
    }

    pub(crate) fn set_finalized_state(&mut self, state: FinalizedState) {
        self.views.truncate(EARLIER_VIEW_DISTANCE);
        self.views.push_front(FinalView { genesis: self.config.genesis.clone(), state });
    }

    pub(crate) fn build_fee_check(&self) -> FeeCheck {
        let (latest, earlier) = (self.views[0].clone(), self.views[self.views.len() - 1].clone());
        FeeCheck { latest, earlier, now_ms: self.time.slot_clock_ms }
    }

    pub(crate) fn is_stalled(&self) -> bool {
        self.get_slot().0.saturating_sub(self.get_view().state.get_header().slot.0) > MAX_NORMAL_AGE_SLOTS
    }

    pub(crate) fn find_peer(&self, key: &NetworkKey) -> Option<&PeerInfo> {
        self.peers.iter().find(|peer| peer.key == *key)
    }

    pub(crate) fn penalize_peer(&mut self, peer: NetworkKey) {
        let now_us = self.time.monotonic_us;
        self.penalty_end_times_us.retain(|_, end_us| *end_us > now_us);
        self.penalty_end_times_us.insert(peer, now_us + PENALTY_DURATION_US);
        self.effects.push(MempoolEffect::PeerPenalized(peer));
    }

    pub(crate) fn is_penalized(&self, peer: &NetworkKey) -> bool {
        self.penalty_end_times_us.get(peer).is_some_and(|end_us| *end_us > self.time.monotonic_us)
    }

    pub(crate) fn send_message(&mut self, to: Vec<NetworkKey>, message: &Gossip) {
        let priority = match message {
            Gossip::Batch(_) | Gossip::RelayRequest(_) | Gossip::Operation(_) => Priority::Gossip,
            Gossip::BatchRequest(_) | Gossip::BatchResponse(_) | Gossip::ResponseEnd => Priority::Fetch,
        };
        let expiry_us = self.time.monotonic_us + MESSAGE_LIFETIME_US;
        self.effects.push(MempoolEffect::Send(Outbound { to, priority, expiry_us, payload: message.encode() }));
    }

    pub(crate) fn broadcast_message(&mut self, message: &Gossip) {
        self.send_message(self.peers.iter().map(|peer| peer.key).collect(), message);
    }

    pub(crate) fn start_task(&mut self, task: Task) {
        self.effects.push(MempoolEffect::Verify(VerificationJob(task)));
    }
}
