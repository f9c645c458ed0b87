//! Applies the limits of P4 to a sequence of states of the nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tilbury_types::{ChainParameters, Height};

use crate::limits::{CATCH_UP_TIMEOUT_US, GRACE_US, MAX_LAG, compute_stall_limit_us};
use crate::quorum::{Members, find_quorum_start_us, list_governing_sets};

/// How P4 treats a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Condition {
    /// It is not running, or paused, or cut off from every other node in some direction.
    #[default]
    Down,
    /// It is running and not caught up.
    Syncing,
    /// It is caught up and has a gray failure. Its stake does not count, and only the lag limit applies to it.
    Impaired,
    /// It is caught up and fenced. Its stake does not count.
    Fenced,
    /// It is honest, caught up and able to sign.
    Up,
}

/// One node at one time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NodeState {
    /// Its condition.
    pub condition: Condition,
    /// Whether it is running without a gray failure, and has not reported that it is caught up.
    pub is_catch_up_due: bool,
    /// Nodes are connected if and only if they have the same side.
    pub side: u32,
    /// Its head.
    pub head_height: Height,
    /// Its highest final block.
    pub finalized_height: Height,
}

/// A limit of P4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// The head is too far above the finalized block.
    Lag,
    /// The node's finalized height did not rise, and no other node had a higher one.
    Stall,
    /// The node lacked a block that was final on another node, or its height did not rise while it did.
    Trailing,
    /// The node did not report that it was caught up.
    CatchUp,
}

/// The worst excess of one limit on one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Violation {
    /// When the stall, or the state with this lag, began.
    pub start_us: u64,
    /// The lag in blocks, or the duration in microseconds.
    pub value: u64,
    /// The highest permitted value.
    pub limit: u64,
}

/// The result of a check.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Verdict {
    /// By node index and rule.
    pub violations: BTreeMap<(usize, Rule), Violation>,
    /// The highest lag of any node.
    pub max_lag: u64,
    /// The longest stall to which the limit applied.
    pub max_stall_us: u64,
    /// The time for which a node had been caught up and had a quorum for [`GRACE_US`], summed over the nodes.
    pub checked_us: u64,
    /// The periods in which no side had a quorum.
    pub quorum_losses: Vec<Range<u64>>,
}

#[derive(Clone, Copy, Default)]
struct NodeRecord {
    state: NodeState,
    /// Since when its side has had a quorum, while it was caught up, subject to the time limits, and up.
    caught_up_since_us: Option<u64>,
    timed_since_us: Option<u64>,
    up_since_us: Option<u64>,
    /// Since when the same validators have been the quorum of its side.
    quorum_since_us: u64,
    catch_up_due_since_us: Option<u64>,
    last_rise_us: u64,
}

/// Checks P4 while a run proceeds.
pub struct Monitor {
    parameters: ChainParameters,
    /// Limits that are exceeded only before this time are ignored.
    start_us: u64,
    time_us: u64,
    nodes: Vec<NodeRecord>,
    /// When the highest finalized height of a caught-up node with a quorum rose, and to which height.
    rises: Vec<(u64, Height)>,
    /// Whether any side has a quorum.
    has_quorum: bool,
    vote_delay_us: u64,
    /// The last time at which each vote delay was in force.
    vote_delay_ends_us: BTreeMap<u64, u64>,
    verdict: Verdict,
}

/// Keeps `since_us` while `holds` is true.
fn track_period(since_us: &mut Option<u64>, holds: bool, time_us: u64) {
    *since_us = holds.then(|| since_us.unwrap_or(time_us));
}

impl Monitor {
    /// Creates a monitor of `node_count` nodes that are down. It checks the time after `start_us`.
    pub fn new(parameters: ChainParameters, node_count: usize, start_us: u64) -> Self {
        Self {
            parameters,
            start_us,
            time_us: 0,
            nodes: vec![NodeRecord::default(); node_count],
            rises: Vec::new(),
            has_quorum: false,
            vote_delay_us: 0,
            vote_delay_ends_us: BTreeMap::new(),
            verdict: Verdict::default(),
        }
    }

    /// Returns the result up to the last update.
    pub fn get_verdict(&self) -> &Verdict {
        &self.verdict
    }

    /// Removes the violations from the verdict, and returns them.
    pub fn take_violations(&mut self) -> BTreeMap<(usize, Rule), Violation> {
        std::mem::take(&mut self.verdict.violations)
    }

    /// Checks the previous states up to `time_us`, which must not decrease, and then replaces them with `states`.
    ///
    /// `sets` has the known sets by term, and `vote_delay_us` is the longest injected delay of any node's votes.
    pub fn update_states(&mut self, time_us: u64, states: &[NodeState], sets: &[Members], vote_delay_us: u64) {
        assert!(time_us >= self.time_us && states.len() == self.nodes.len(), "invalid update at {time_us}");
        self.vote_delay_ends_us.insert(std::mem::replace(&mut self.vote_delay_us, vote_delay_us), time_us);
        if time_us > self.start_us.max(self.time_us) {
            self.check_period(self.start_us.max(self.time_us)..time_us);
        }
        self.time_us = time_us;
        for (node, state) in self.nodes.iter_mut().zip(states) {
            if state.finalized_height > std::mem::replace(&mut node.state, *state).finalized_height {
                node.last_rise_us = time_us;
            }
        }
        self.has_quorum = false;
        for side in BTreeSet::from_iter(states.iter().map(|state| state.side)) {
            self.update_side(side, sets);
        }
    }

    fn update_side(&mut self, side: u32, sets: &[Members]) {
        use Condition::{Down, Fenced, Impaired, Up};
        let time_us = self.time_us.max(self.parameters.genesis_time_ms * 1000);
        let states = || self.nodes.iter().map(|node| node.state).filter(|state| state.side == side);
        // A side cannot use what only another side, or a node that is down, knows to be final.
        let heights = states().filter(|it| it.condition != Down).map(|it| it.finalized_height);
        let sets = list_governing_sets(&self.parameters, sets, heights.max().unwrap_or_default());
        let find_start_us = |is_counted: fn(Condition) -> bool| {
            find_quorum_start_us(sets?, |index| {
                let NodeRecord { state, up_since_us, .. } = self.nodes[index];
                (state.side == side && is_counted(state.condition)).then(|| up_since_us.unwrap_or(time_us))
            })
        };
        let quorum_since_us = find_start_us(|condition| condition == Up);
        let is_quorum_running = find_start_us(|condition| condition != Down).is_some();
        let has_quorum = quorum_since_us.is_some();
        self.has_quorum |= has_quorum;
        for node in self.nodes.iter_mut().filter(|node| node.state.side == side) {
            let NodeState { condition, is_catch_up_due, finalized_height, .. } = node.state;
            node.quorum_since_us = quorum_since_us.unwrap_or_default();
            track_period(
                &mut node.caught_up_since_us,
                has_quorum && matches!(condition, Up | Fenced | Impaired),
                time_us,
            );
            track_period(&mut node.timed_since_us, has_quorum && matches!(condition, Up | Fenced), time_us);
            track_period(&mut node.up_since_us, has_quorum && condition == Up, time_us);
            track_period(&mut node.catch_up_due_since_us, is_quorum_running && is_catch_up_due, time_us);
            if node.caught_up_since_us.is_some() && self.rises.last().is_none_or(|rise| rise.1 < finalized_height) {
                self.rises.push((time_us, finalized_height));
            }
        }
    }

    /// Returns the limit of a stall that began at `start_us`.
    fn compute_limit_us(&self, start_us: u64) -> u64 {
        let delay_us = self.vote_delay_ends_us.iter().rev().find(|(_, end_us)| **end_us > start_us).map(|it| *it.0);
        compute_stall_limit_us(&self.parameters, delay_us.unwrap_or(0))
    }

    /// Checks `period`, in which no state changed.
    fn check_period(&mut self, period: Range<u64>) {
        if !self.has_quorum {
            match self.verdict.quorum_losses.last_mut().filter(|loss| loss.end == period.start) {
                Some(loss) => loss.end = period.end,
                None => self.verdict.quorum_losses.push(period.clone()),
            }
        }
        let shortest_limit_us = compute_stall_limit_us(&self.parameters, 0);
        for index in 0..self.nodes.len() {
            let node = self.nodes[index];
            if let Some(start_us) = node.catch_up_due_since_us {
                let value = period.end.saturating_sub(start_us);
                self.check_value(index, Rule::CatchUp, Violation { start_us, value, limit: CATCH_UP_TIMEOUT_US });
            }
            let value = node.state.head_height.0.saturating_sub(node.state.finalized_height.0);
            self.verdict.max_lag = self.verdict.max_lag.max(value);
            self.check_value(index, Rule::Lag, Violation { start_us: period.start, value, limit: MAX_LAG });
            if let Some(since_us) = node.caught_up_since_us {
                let start_us = period.start.max(since_us.max(node.quorum_since_us) + GRACE_US);
                self.verdict.checked_us += period.end.saturating_sub(start_us);
            }
            let Some(bound_since_us) = node.timed_since_us.map(|it| it.max(node.quorum_since_us)) else { continue };
            let stall_us = period.end.saturating_sub(bound_since_us.max(node.last_rise_us));
            self.verdict.max_stall_us = self.verdict.max_stall_us.max(stall_us);
            let missing_rise = self.rises.get(self.rises.partition_point(|rise| rise.1 <= node.state.finalized_height));
            // The end of a long stall reaches the nodes one by one, which is no second violation.
            let stall = self.verdict.violations.get(&(index, Rule::Stall));
            let is_known_stall = stall.is_some_and(|stall| stall.start_us + stall_us == period.end);
            let (rule, value) = match missing_rise.filter(|_| !is_known_stall) {
                Some(rise) => (Rule::Trailing, stall_us.max(period.end.saturating_sub(bound_since_us.max(rise.0)))),
                None => (Rule::Stall, stall_us),
            };
            if value > shortest_limit_us {
                let start_us = period.end - value;
                self.check_value(index, rule, Violation { start_us, value, limit: self.compute_limit_us(start_us) });
            }
        }
    }

    fn check_value(&mut self, index: usize, rule: Rule, candidate: Violation) {
        if candidate.value > candidate.limit {
            let worst = self.verdict.violations.entry((index, rule)).or_insert(candidate);
            *worst = if candidate.value > worst.value { candidate } else { *worst };
        }
    }
}
