//! A queue that gives each flow an equal share of the time that its items take (start-time fair queuing).
//!
//! An item's cost is measured and not predicted, so it covers every cause: its size, a cold cache or a long index.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::hash::Hash;
use std::time::Duration;

/// Number of idle flows that are always remembered.
const MIN_PRUNED_FLOW_COUNT: usize = 1024;

/// A flow's virtual time, and a sequence number that orders equal times.
type Turn = (Duration, u64);

struct FlowState<Item> {
    items: VecDeque<Item>,
    /// The time that the flow has used. It starts at the queue's virtual time, so an idle flow saves nothing.
    virtual_time: Duration,
    /// The flow's key in [`FairQueue::turns`], while it has items.
    turn: Option<Turn>,
}

pub(crate) struct FairQueue<Flow, Item> {
    flows: HashMap<Flow, FlowState<Item>>,
    turns: BTreeMap<Turn, Flow>,
    /// That of the flow which was served last.
    virtual_time: Duration,
    turn_count: u64,
    length: usize,
    /// The number of flows at which the idle ones are forgotten.
    max_flow_count: usize,
}

impl<Flow, Item> Default for FairQueue<Flow, Item> {
    fn default() -> Self {
        Self {
            flows: HashMap::new(),
            turns: BTreeMap::new(),
            virtual_time: Duration::ZERO,
            turn_count: 0,
            length: 0,
            max_flow_count: MIN_PRUNED_FLOW_COUNT,
        }
    }
}

impl<Flow: Clone + Eq + Hash, Item> FairQueue<Flow, Item> {
    pub(crate) fn get_length(&self) -> usize {
        self.length
    }

    pub(crate) fn has_items(&self, flow: &Flow) -> bool {
        self.flows.get(flow).is_some_and(|state| !state.items.is_empty())
    }

    pub(crate) fn push_item(&mut self, flow: Flow, item: Item) {
        if self.flows.len() >= self.max_flow_count {
            self.flows.retain(|_, state| !state.items.is_empty());
            self.max_flow_count = 2 * self.flows.len() + MIN_PRUNED_FLOW_COUNT;
        }
        let create_state = || FlowState { items: VecDeque::new(), virtual_time: Duration::ZERO, turn: None };
        let state = self.flows.entry(flow.clone()).or_insert_with(create_state);
        state.items.push_back(item);
        self.length += 1;
        if state.turn.is_none() {
            state.virtual_time = state.virtual_time.max(self.virtual_time);
            self.schedule_flow(&flow);
        }
    }

    /// Removes the oldest item of the flow that has used the least time. The caller must then call [`Self::charge_flow`].
    pub(crate) fn pop_item(&mut self) -> Option<(Flow, Item)> {
        let ((virtual_time, _), flow) = self.turns.pop_first()?;
        self.virtual_time = self.virtual_time.max(virtual_time);
        let item = self.flows.get_mut(&flow)?.items.pop_front()?;
        self.length -= 1;
        self.schedule_flow(&flow);
        Some((flow, item))
    }

    /// Records that an item of `flow` has taken `cost`.
    pub(crate) fn charge_flow(&mut self, flow: &Flow, cost: Duration) {
        let Some(state) = self.flows.get_mut(flow) else { return };
        state.virtual_time += cost;
        // Time that no other flow has waited for is free.
        if self.length == state.items.len() {
            self.virtual_time = self.virtual_time.max(state.virtual_time);
        }
        self.schedule_flow(flow);
    }

    /// Replaces the turn of `flow` by one at its current virtual time, if it has items.
    fn schedule_flow(&mut self, flow: &Flow) {
        let Some(state) = self.flows.get_mut(flow) else { return };
        if let Some(turn) = state.turn.take() {
            self.turns.remove(&turn);
        }
        if !state.items.is_empty() {
            self.turn_count += 1;
            let turn = *state.turn.insert((state.virtual_time, self.turn_count));
            self.turns.insert(turn, flow.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The items are their costs in milliseconds.
    type Queue = FairQueue<char, u64>;

    fn serve_item(queue: &mut Queue) -> char {
        let (flow, cost_ms) = queue.pop_item().unwrap();
        queue.charge_flow(&flow, Duration::from_millis(cost_ms));
        flow
    }

    #[test]
    fn flows_share_the_time_and_not_the_number_of_items() {
        let mut queue = Queue::default();
        (0..100).for_each(|_| queue.push_item('a', 4));
        (0..100).for_each(|_| queue.push_item('b', 1));
        assert_eq!(String::from_iter((0..10).map(|_| serve_item(&mut queue))), "abbbbabbbb");
    }

    #[test]
    fn flow_with_one_item_at_a_time_is_charged_too() {
        let mut queue = Queue::default();
        (0..100).for_each(|_| queue.push_item('b', 1));
        let serve_next = |_| {
            if !queue.has_items(&'a') {
                queue.push_item('a', 4);
            }
            serve_item(&mut queue)
        };
        assert_eq!((0..50).map(serve_next).filter(|flow| *flow == 'a').count(), 10);
    }

    #[test]
    fn new_flow_waits_for_no_backlog_and_has_saved_no_time() {
        let mut queue = Queue::default();
        (0..100).for_each(|_| queue.push_item('a', 1));
        (0..50).for_each(|_| _ = serve_item(&mut queue));
        (0..10).for_each(|_| queue.push_item('b', 1));
        assert_eq!(String::from_iter((0..6).map(|_| serve_item(&mut queue))), "ababab");
    }

    #[test]
    fn idle_flows_are_forgotten() {
        let mut queue = FairQueue::default();
        for flow in 0..10 * MIN_PRUNED_FLOW_COUNT {
            queue.push_item(flow, ());
            assert_eq!(queue.pop_item(), Some((flow, ())));
        }
        assert!(queue.flows.len() <= MIN_PRUNED_FLOW_COUNT);
    }
}
