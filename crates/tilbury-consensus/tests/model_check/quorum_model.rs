//! Validators that sign in any order that their signers and the existing quorums allow.
//!
//! Every set has equal stakes and one Byzantine seat, which signs everything. Each handoff swaps one honest seat.
//! Before each signature a validator may know any subset of the existing quorums, which covers every delay, loss and
//! partition.

use std::hash::Hash;

use stateright::{Model, Property};
use tilbury_types::{Stake, Statement, Term, is_quorum};

use crate::block_tree::format_statement;
use crate::transition_table::TransitionTable;

const MAX_HONEST_COUNT: usize = 4;

/// A set of indices into the model's statements.
type StatementMask = u64;

/// One step of an honest validator.
pub(crate) struct Step<Event> {
    /// The input of its signer.
    pub(crate) event: Event,
    /// The term in which it needs a seat, and what it signs. `None` is a restart.
    pub(crate) signature: Option<(Term, Statement)>,
    /// It needs a quorum of one of these statements. `None` if it needs no quorum.
    pub(crate) premises: Option<Vec<Statement>>,
}

/// The rules of one layer of the protocol.
pub(crate) trait Layer {
    type Signer: Copy + Eq + Hash;
    type Event;

    fn create_signer(&self) -> Self::Signer;
    fn list_steps(&self) -> Vec<Step<Self::Event>>;
    fn apply_event(&self, signer: Self::Signer, event: &Self::Event) -> Option<Self::Signer>;
    /// Returns whether quorums of both statements violate safety. One order of the arguments suffices.
    fn are_conflicting(&self, first: &Statement, second: &Statement) -> bool;
    /// Returns a statement whose quorum must be reachable, which shows that the steps are not all refused.
    fn get_goal(&self) -> Statement;
}

struct CompiledStep {
    /// One bit, or none for a restart.
    statement_mask: StatementMask,
    premise_mask: Option<StatementMask>,
}

pub(crate) struct QuorumModel {
    statements: Vec<Statement>,
    steps: Vec<CompiledStep>,
    /// By statement: those whose quorum conflicts with its quorum.
    conflict_masks: Vec<StatementMask>,
    goal_mask: StatementMask,
    /// By honest validator: the statements of the terms in which it has a seat.
    seated_masks: [StatementMask; MAX_HONEST_COUNT],
    /// Number of honest signers that form a quorum with the Byzantine seat.
    honest_quorum: usize,
    /// By signer state and step.
    transitions: Vec<Vec<Option<u32>>>,
    /// By signer state: the statements that it accepts in that state or in any later one.
    signable_masks: Vec<StatementMask>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct QuorumState {
    /// By honest validator: its signer state, and its signatures that can still become part of a new quorum.
    validators: [(u32, StatementMask); MAX_HONEST_COUNT],
    certified: StatementMask,
}

fn iterate_indices(mask: StatementMask) -> impl Iterator<Item = usize> {
    (0..StatementMask::BITS as usize).filter(move |index| mask >> index & 1 == 1)
}

/// Returns the statements that are in at least `count` of `masks`.
fn select_by_count(masks: [StatementMask; MAX_HONEST_COUNT], count: usize) -> StatementMask {
    let mut by_minimum_count = [0; MAX_HONEST_COUNT + 1];
    by_minimum_count[0] = StatementMask::MAX;
    for mask in masks {
        for minimum_count in (1..=count).rev() {
            by_minimum_count[minimum_count] |= by_minimum_count[minimum_count - 1] & mask;
        }
    }
    by_minimum_count[count]
}

fn compute_signable_masks(transitions: &[Vec<Option<u32>>], steps: &[CompiledStep]) -> Vec<StatementMask> {
    let mut masks = vec![0; transitions.len()];
    loop {
        let compute_mask = |row: &Vec<Option<u32>>| {
            let accepted =
                row.iter().zip(steps).filter_map(|(next, step)| Some(step.statement_mask | masks[(*next)? as usize]));
            accepted.fold(0, |first, second| first | second)
        };
        let next_masks: Vec<StatementMask> = transitions.iter().map(compute_mask).collect();
        if std::mem::replace(&mut masks, next_masks) == masks {
            return masks;
        }
    }
}

impl QuorumModel {
    pub(crate) fn new(layer: &impl Layer, seat_count: usize) -> Self {
        let steps = layer.list_steps();
        let mut signatures: Vec<(Term, Statement)> = steps.iter().filter_map(|step| step.signature).collect();
        signatures.sort_unstable();
        signatures.dedup();
        assert!(signatures.len() <= StatementMask::BITS as usize, "{} statements exceed the mask", signatures.len());
        let select_mask = |is_selected: &dyn Fn(Term, &Statement) -> bool| -> StatementMask {
            (0..).zip(&signatures).filter(|(_, (term, it))| is_selected(*term, it)).map(|(bit, _)| 1 << bit).sum()
        };
        let compile_step = |step: &Step<_>| CompiledStep {
            statement_mask: select_mask(&|term, statement| step.signature == Some((term, *statement))),
            premise_mask: step.premises.as_ref().map(|premises| select_mask(&|_, it| premises.contains(it))),
        };
        let compiled_steps: Vec<_> = steps.iter().map(compile_step).collect();
        let apply_step = |signer, step: &Step<_>| layer.apply_event(signer, &step.event);
        let transitions = TransitionTable::new(vec![layer.create_signer()], &steps, apply_step).transitions;
        let compute_conflict_mask =
            |(_, first): &(_, _)| select_mask(&|_, second| layer.are_conflicting(first, second));
        // There are `seat_count` honest validators, and each term leaves out the next one.
        let compute_seated_mask =
            |validator| select_mask(&|term, _| validator < seat_count && validator != term.0 as usize % seat_count);
        Self {
            conflict_masks: signatures.iter().map(compute_conflict_mask).collect(),
            goal_mask: select_mask(&|_, statement| *statement == layer.get_goal()),
            seated_masks: std::array::from_fn(compute_seated_mask),
            honest_quorum: (0..).find(|count| is_quorum(Stake(*count as u64 + 1), Stake(seat_count as u64))).unwrap(),
            signable_masks: compute_signable_masks(&transitions, &compiled_steps),
            statements: signatures.iter().map(|(_, statement)| *statement).collect(),
            steps: compiled_steps,
            transitions,
        }
    }

    /// Returns whether the model has one term, whose seated validators are interchangeable and have no names.
    fn is_symmetric(&self) -> bool {
        self.seated_masks[1..].iter().all(|mask| *mask == self.seated_masks[1])
    }

    fn is_safe(&self, state: &QuorumState) -> bool {
        iterate_indices(state.certified).all(|index| self.conflict_masks[index] & state.certified == 0)
    }
}

impl Model for QuorumModel {
    type State = QuorumState;
    /// The indices of the honest validator and of its step.
    type Action = (usize, usize);

    fn init_states(&self) -> Vec<QuorumState> {
        vec![QuorumState::default()]
    }

    fn actions(&self, state: &QuorumState, actions: &mut Vec<(usize, usize)>) {
        for (index, step) in self.steps.iter().enumerate() {
            if step.premise_mask.is_none_or(|mask| mask & state.certified != 0) {
                let is_seated = |validator: &usize| step.statement_mask & !self.seated_masks[*validator] == 0;
                actions.extend((0..MAX_HONEST_COUNT).filter(is_seated).map(|validator| (validator, index)));
            }
        }
    }

    fn next_state(&self, state: &QuorumState, (validator, step_index): (usize, usize)) -> Option<QuorumState> {
        let (mut state, (signer, pending)) = (*state, state.validators[validator]);
        let signer = self.transitions[signer as usize][step_index]?;
        state.validators[validator] = (signer, pending | self.steps[step_index].statement_mask);
        state.certified |= select_by_count(state.validators.map(|(_, pending)| pending), self.honest_quorum);
        // Dropping the signatures that cannot complete a new quorum merges states with the same future.
        let potential = std::array::from_fn(|index| {
            let (signer, pending) = state.validators[index];
            pending | self.signable_masks[signer as usize] & self.seated_masks[index]
        });
        let open_mask = select_by_count(potential, self.honest_quorum) & !state.certified;
        state.validators.iter_mut().for_each(|(_, pending)| *pending &= open_mask);
        if self.is_symmetric() {
            state.validators[1..].sort_unstable();
        }
        Some(state)
    }

    fn format_action(&self, (validator, step_index): &(usize, usize)) -> String {
        let index = iterate_indices(self.steps[*step_index].statement_mask).next();
        let text = index.map_or("restart".into(), |index| format_statement(&self.statements[index]));
        if self.is_symmetric() { text } else { format!("{}: {text}", char::from(b'a' + *validator as u8)) }
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(crate::SAFETY_PROPERTY, Self::is_safe),
            Property::sometimes("the goal is reached", |model, state: &QuorumState| {
                state.certified & model.goal_mask != 0
            }),
        ]
    }
}
