//! Derives the states of the nodes from the faults and the traces of a run of real processes.
//!
//! A node's own flag cannot keep it out of P4. It also counts as caught up from the time at which it holds the highest
//! finalized height of any node, after its wait at start, until its next fault.

use std::ops::Range;

use tilbury_types::{ChainParameters, Height};

use crate::limits::STARTUP_WAIT_US;
use crate::monitor::{Condition, Monitor, NodeState, Verdict};
use crate::quorum::Members;

/// Something that happened to one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// Its process loaded its data, with this finalized height.
    Started(Height),
    /// Its process ended.
    Stopped,
    /// Its process was paused, or resumed.
    Paused(bool),
    /// It is now on this side of a partition. Without a partition, all nodes are on side 0.
    Side(u32),
    /// A gray failure began, or the last one ended.
    Impaired(bool),
    /// Its acks and votes are now delayed by this many microseconds.
    VoteDelay(u64),
    /// It reported its state.
    Status {
        /// Its head.
        head_height: Height,
        /// Its highest final block.
        finalized_height: Height,
        /// Its own claim.
        is_caught_up: bool,
        /// Whether it refuses to sign.
        is_fenced: bool,
    },
}

/// The record of a run.
#[derive(Clone, Debug)]
pub struct Run {
    /// The chain's parameters.
    pub parameters: ChainParameters,
    /// The time to check.
    pub period: Range<u64>,
    /// Number of nodes.
    pub node_count: usize,
    /// The known sets, by term.
    pub sets: Vec<Members>,
    /// Each event with its time and its node's index. Only those of one time need to be in order.
    pub events: Vec<(u64, usize, Event)>,
}

#[derive(Clone, Copy, Default)]
struct Process {
    state: NodeState,
    start_us: Option<u64>,
    is_paused: bool,
    is_impaired: bool,
    vote_delay_us: u64,
    claims_caught_up: bool,
    is_fenced: bool,
    has_caught_up: bool,
}

impl Process {
    fn apply_event(&mut self, time_us: u64, event: Event) {
        match event {
            Event::Started(height) => {
                (self.state.head_height, self.state.finalized_height) = (height, height);
                (self.start_us, self.is_paused) = (Some(time_us), false);
                (self.claims_caught_up, self.is_fenced) = (false, false);
            }
            Event::Stopped => self.start_us = None,
            Event::Paused(is_paused) => self.is_paused = is_paused,
            Event::Side(side) => self.state.side = side,
            Event::Impaired(is_impaired) => self.is_impaired = is_impaired,
            Event::VoteDelay(delay_us) => self.vote_delay_us = delay_us,
            Event::Status { head_height, finalized_height, is_caught_up, is_fenced } => {
                (self.state.head_height, self.state.finalized_height) = (head_height, finalized_height);
                (self.claims_caught_up, self.is_fenced) = (is_caught_up, is_fenced);
            }
        }
        self.has_caught_up &= matches!(event, Event::Status { .. } | Event::VoteDelay(_));
    }

    fn derive_state(&mut self, time_us: u64, chain_height: Height) -> NodeState {
        let Some(start_us) = self.start_us.filter(|_| !self.is_paused) else {
            return NodeState { condition: Condition::Down, ..self.state };
        };
        let is_started = self.claims_caught_up || time_us >= start_us + STARTUP_WAIT_US;
        self.has_caught_up |= is_started && self.state.finalized_height >= chain_height;
        let condition = if !(self.claims_caught_up || self.has_caught_up && !self.is_impaired) {
            Condition::Syncing
        } else if self.is_impaired {
            Condition::Impaired
        } else if self.is_fenced {
            Condition::Fenced
        } else {
            Condition::Up
        };
        NodeState { condition, is_catch_up_due: !self.claims_caught_up && !self.is_impaired, ..self.state }
    }
}

/// Checks P4 in `run`.
pub fn check_run(Run { parameters, period, node_count, sets, mut events }: Run) -> Verdict {
    events.sort_by_key(|(time_us, ..)| *time_us);
    let starts = events.iter().filter(|(.., event)| matches!(event, Event::Started(_)));
    let mut times_us: Vec<_> = starts.map(|(time_us, ..)| time_us + STARTUP_WAIT_US).collect();
    times_us.extend(events.iter().map(|(time_us, ..)| *time_us).chain([period.end]));
    times_us.sort_unstable();
    times_us.dedup();

    let (mut monitor, mut events) = (Monitor::new(parameters, node_count, period.start), events.into_iter().peekable());
    let (mut processes, mut chain_height) = (vec![Process::default(); node_count], Height(0));
    for time_us in times_us.into_iter().take_while(|time_us| *time_us <= period.end) {
        while let Some((_, index, event)) = events.next_if(|(event_us, ..)| *event_us == time_us) {
            processes[index].apply_event(time_us, event);
            chain_height = chain_height.max(processes[index].state.finalized_height);
        }
        let states: Vec<_> = processes.iter_mut().map(|process| process.derive_state(time_us, chain_height)).collect();
        let vote_delay_us = processes.iter().map(|process| process.vote_delay_us).max().unwrap_or(0);
        monitor.update_states(time_us, &states, &sets, vote_delay_us);
    }
    monitor.get_verdict().clone()
}
