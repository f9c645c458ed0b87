//! Shares the driver's time, so that peers without a seat starve nothing, however many of them send.
//!
//! The events of *reserved* peers (seeds, seats and candidates) come first. The other lanes share the remaining time
//! equally, and the peers of a lane take turns.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use tilbury_types::NetworkKey;

/// Longest time that one input costs its lane. More may be a pause of the process.
const MAX_COST: Duration = Duration::from_millis(20);

/// The lanes of peers have the index `kind`, or `kind + 2` for a reserved peer's gossip and sync.
const PEER_LANE_COUNT: usize = 5;
const EVENT_LANE: usize = InputKind::Event as usize;
const CLIENT_LANE: usize = PEER_LANE_COUNT;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum InputKind {
    /// A session change or a consensus message. It precedes that peer's other inputs.
    Event,
    Gossip,
    Sync,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Selection<T> {
    Peer(T),
    Client,
}

struct RoundRobinQueue<T> {
    /// None is empty.
    queues: HashMap<NetworkKey, VecDeque<T>>,
    order: VecDeque<NetworkKey>,
}

impl<T> RoundRobinQueue<T> {
    fn push_input(&mut self, peer: NetworkKey, input: T) {
        let queue = self.queues.entry(peer).or_default();
        self.order.extend(queue.is_empty().then_some(peer));
        queue.push_back(input);
    }

    fn pop_input(&mut self, peer: NetworkKey) -> Option<T> {
        let queue = self.queues.get_mut(&peer)?;
        let input = queue.pop_front();
        if queue.is_empty() {
            self.queues.remove(&peer);
            self.order.retain(|other| *other != peer);
        }
        input
    }
}

/// Each peer's receive permits bound its inputs here.
pub(super) struct Scheduler<T> {
    reserved_events: VecDeque<T>,
    lanes: [RoundRobinQueue<T>; PEER_LANE_COUNT],
    /// The time that each lane has used. An idle lane saves none for later.
    used_times: [Duration; PEER_LANE_COUNT + 1],
    selected_lane: Option<usize>,
}

impl<T> Scheduler<T> {
    pub(super) fn new() -> Self {
        let lanes = std::array::from_fn(|_| RoundRobinQueue { queues: HashMap::new(), order: VecDeque::new() });
        Self { reserved_events: VecDeque::new(), lanes, used_times: Default::default(), selected_lane: None }
    }

    pub(super) fn push_input(&mut self, peer: NetworkKey, is_reserved: bool, kind: InputKind, input: T) {
        match kind {
            // A peer that has just become reserved keeps the order of its events.
            InputKind::Event if is_reserved && !self.lanes[EVENT_LANE].queues.contains_key(&peer) => {
                self.reserved_events.push_back(input);
            }
            InputKind::Event => self.lanes[EVENT_LANE].push_input(peer, input),
            _ => self.lanes[kind as usize + 2 * usize::from(is_reserved)].push_input(peer, input),
        }
    }

    /// Returns the next input. The caller reports its cost to [`Self::record_cost`].
    pub(super) fn select_input(&mut self, has_client_request: bool) -> Option<Selection<T>> {
        if let Some(event) = self.reserved_events.pop_front() {
            return Some(Selection::Peer(event));
        }
        let is_ready = |index: &usize| self.lanes.get(*index).map_or(has_client_request, |lane| !lane.order.is_empty());
        let index = (0..=CLIENT_LANE).filter(is_ready).min_by_key(|index| self.used_times[*index])?;
        self.used_times = self.used_times.map(|time| time.max(self.used_times[index]));
        self.selected_lane = Some(index);
        let Some(lane) = self.lanes.get_mut(index) else { return Some(Selection::Client) };
        let peer = lane.order[0];
        lane.order.rotate_left(1);
        self.lanes[EVENT_LANE].pop_input(peer).or_else(|| self.lanes[index].pop_input(peer)).map(Selection::Peer)
    }

    pub(super) fn record_cost(&mut self, cost: Duration) {
        if let Some(index) = self.selected_lane.take() {
            self.used_times[index] += cost.min(MAX_COST);
        }
    }
}
