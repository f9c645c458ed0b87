//! A state machine as a table. It is evaluated once, on the thread that builds the model and selects the mutation.

use std::collections::HashMap;
use std::hash::Hash;

use tilbury_consensus::{RoundWatermark, SignerRule};
use tilbury_types::Statement;

pub(crate) struct TransitionTable<State> {
    /// Every reachable state, starting with the initial ones.
    pub(crate) states: Vec<State>,
    /// By state and event: the next state, or `None` if the event is refused.
    pub(crate) transitions: Vec<Vec<Option<u32>>>,
}

impl<State: Copy + Eq + Hash> TransitionTable<State> {
    /// Applies every sequence of `events` to the distinct `initial_states`.
    pub(crate) fn new<Event>(
        initial_states: Vec<State>,
        events: &[Event],
        apply_event: impl Fn(State, &Event) -> Option<State>,
    ) -> Self {
        let mut states = initial_states;
        let mut indices: HashMap<State, u32> = states.iter().copied().zip(0..).collect();
        let mut transitions = Vec::new();
        while let Some(state) = states.get(transitions.len()).copied() {
            let get_next_index = |event| {
                let next_state = apply_event(state, event)?;
                Some(*indices.entry(next_state).or_insert_with(|| {
                    states.push(next_state);
                    states.len() as u32 - 1
                }))
            };
            transitions.push(events.iter().map(get_next_index).collect());
        }
        Self { states, transitions }
    }
}

/// Returns the rule after it has approved `statement`. A proposal or an ack first enters its round.
pub(crate) fn sign_statement(mut rule: SignerRule, statement: &Statement) -> Option<SignerRule> {
    if let Statement::RoundProposal(subject) | Statement::RoundAck(subject) = statement {
        rule.enter_round(RoundWatermark::from_round_block(subject));
    }
    rule.authorize(statement).ok().map(|()| rule)
}
