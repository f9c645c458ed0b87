//! Shares the driver's time, so that peers starve nothing, however many of them send.
//!
//! The events of *reserved* peers (seeds, seats and candidates) come first, up to a share of the time for each and for
//! all. The other lanes share the remaining time equally, and the peers of a lane take turns.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use tilbury_types::NetworkKey;

/// Longest time that one input costs its lane. More may be the fault of the host.
const MAX_COST: Duration = Duration::from_millis(20);

/// A reserved peer's events come first for at most this fraction of the time, after a burst of [`PRIORITY_BURST`].
const PRIORITY_SHARE_DIVISOR: u32 = 40;
const PRIORITY_BURST: Duration = Duration::from_millis(50);
/// While a lane waits, all such events get this many times the time of the lanes, after the same burst.
const PRIORITY_WEIGHT: u32 = 3;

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

/// An input with the number of selections before its arrival.
type Numbered<T> = (u64, T);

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
    selection_count: u64,
    /// The events that are in no lane yet, each with its sender and whether that is reserved.
    new_events: VecDeque<(NetworkKey, bool, Numbered<T>)>,
    /// The time by which reserved peers' events have exceeded their common share.
    priority_excess: Duration,
    /// The time at which each reserved peer's share has covered the cost of its events.
    priority_end_times: HashMap<NetworkKey, Instant>,
    selected_reserved_peer: Option<NetworkKey>,
    lanes: [RoundRobinQueue<Numbered<T>>; PEER_LANE_COUNT],
    /// The time that each lane has used. An idle lane saves none for later.
    used_times: [Duration; PEER_LANE_COUNT + 1],
    selected_lane: Option<usize>,
}

impl<T> Scheduler<T> {
    pub(super) fn new() -> Self {
        let lanes = std::array::from_fn(|_| RoundRobinQueue { queues: HashMap::new(), order: VecDeque::new() });
        Self {
            selection_count: 0,
            new_events: VecDeque::new(),
            priority_excess: Duration::ZERO,
            priority_end_times: HashMap::new(),
            selected_reserved_peer: None,
            lanes,
            used_times: Default::default(),
            selected_lane: None,
        }
    }

    pub(super) fn push_input(&mut self, peer: NetworkKey, is_reserved: bool, kind: InputKind, input: T) {
        let input = (self.selection_count, input);
        match kind {
            InputKind::Event => self.new_events.push_back((peer, is_reserved, input)),
            _ => self.lanes[kind as usize + 2 * usize::from(is_reserved)].push_input(peer, input),
        }
    }

    /// Returns the next input. The caller reports its cost to [`Self::record_cost`].
    pub(super) fn select_input(&mut self, has_client_request: bool) -> Option<Selection<T>> {
        self.selection_count += 1;
        if self.priority_excess > PRIORITY_BURST {
            match self.select_lane_input(has_client_request) {
                None => self.priority_excess = Duration::ZERO,
                selection => return selection,
            }
        }
        self.select_priority_event().or_else(|| {
            self.priority_excess = Duration::ZERO;
            self.select_lane_input(has_client_request)
        })
    }

    /// Returns the first event that has priority, and moves those before it to their lane.
    fn select_priority_event(&mut self) -> Option<Selection<T>> {
        let max_end_time = Instant::now() + PRIORITY_BURST * PRIORITY_SHARE_DIVISOR;
        while let Some((peer, is_reserved, event)) = self.new_events.pop_front() {
            let has_share = is_reserved && self.priority_end_times.get(&peer).is_none_or(|time| *time <= max_end_time);
            // A peer's events keep their order.
            if has_share && !self.lanes[EVENT_LANE].queues.contains_key(&peer) {
                self.selected_reserved_peer = Some(peer);
                return Some(Selection::Peer(event.1));
            }
            self.lanes[EVENT_LANE].push_input(peer, event);
        }
        None
    }

    fn select_lane_input(&mut self, has_client_request: bool) -> Option<Selection<T>> {
        let is_ready = |index: &usize| self.lanes.get(*index).map_or(has_client_request, |lane| !lane.order.is_empty());
        let index = (0..=CLIENT_LANE).filter(is_ready).min_by_key(|index| self.used_times[*index])?;
        self.used_times = self.used_times.map(|time| time.max(self.used_times[index]));
        self.selected_lane = Some(index);
        let Some(lane) = self.lanes.get_mut(index) else { return Some(Selection::Client) };
        let peer = lane.order[0];
        let (number, _) = lane.queues[&peer][0];
        lane.order.rotate_left(1);
        let event = self.lanes[EVENT_LANE].pop_input(peer).or_else(|| self.take_earlier_event(peer, number));
        event.or_else(|| self.lanes[index].pop_input(peer)).map(|(_, input)| Selection::Peer(input))
    }

    /// Removes the first new event of `peer`, unless it arrived after the input with `number`.
    fn take_earlier_event(&mut self, peer: NetworkKey, number: u64) -> Option<Numbered<T>> {
        let mut earlier_events = self.new_events.iter().take_while(|(_, _, event)| event.0 <= number);
        let index = earlier_events.position(|(sender, ..)| *sender == peer)?;
        self.new_events.remove(index).map(|(_, _, event)| event)
    }

    pub(super) fn record_cost(&mut self, cost: Duration) {
        if let Some(peer) = self.selected_reserved_peer.take() {
            let now = Instant::now();
            if !self.priority_end_times.contains_key(&peer) {
                self.priority_end_times.retain(|_, end_time| *end_time > now);
            }
            let end_time = self.priority_end_times.entry(peer).or_insert(now);
            *end_time = now.max(*end_time) + cost.min(MAX_COST) * PRIORITY_SHARE_DIVISOR;
            self.priority_excess += cost.min(MAX_COST);
        }
        if let Some(index) = self.selected_lane.take() {
            self.used_times[index] += cost.min(MAX_COST);
            self.priority_excess = self.priority_excess.saturating_sub(cost.min(MAX_COST) * PRIORITY_WEIGHT);
        }
    }
}
