//! The product's signer as a transition table over a fixed list of statements.

use std::collections::HashMap;

use tilbury_consensus::SignerState;
use tilbury_types::Statement;

/// A set of indices into a list of at most 128 statements.
pub(crate) type StatementMask = u128;

/// Iterates over the indices in `mask`.
pub(crate) fn iterate_indices(mut mask: StatementMask) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = mask.trailing_zeros() as usize;
        mask &= mask.checked_sub(1)?;
        Some(index)
    })
}

/// Every state that a new signer can reach. State 0 is the new signer.
pub(crate) struct SignerTable {
    /// By state and statement: the state after signing, or `None` if the signer refuses.
    pub(crate) transitions: Vec<Vec<Option<u8>>>,
    /// By state: the statements that the signer accepts in that state or in any state reachable from it.
    pub(crate) signable_masks: Vec<StatementMask>,
}

impl SignerTable {
    /// Explores [`SignerState`] with every sequence of `statements`.
    pub(crate) fn new(statements: &[Statement]) -> Self {
        assert!(statements.len() <= StatementMask::BITS as usize, "{} statements exceed the mask", statements.len());
        let mut states = vec![SignerState::default()];
        let mut indices = HashMap::from([(states[0], 0)]);
        let mut transitions: Vec<Vec<Option<u8>>> = Vec::new();
        while let Some(state) = states.get(transitions.len()).copied() {
            let get_next_index = |statement| {
                let next_state = sign_statement(state, statement)?;
                Some(*indices.entry(next_state).or_insert_with(|| {
                    states.push(next_state);
                    u8::try_from(states.len() - 1).expect("the signer has at most 256 states")
                }))
            };
            transitions.push(statements.iter().map(get_next_index).collect());
        }
        let mut signable_masks = vec![0; states.len()];
        for _ in 0..states.len() {
            for (state, row) in transitions.iter().enumerate() {
                let accepted = row.iter().enumerate().filter_map(|(index, next)| Some((index, usize::from((*next)?))));
                signable_masks[state] =
                    accepted.fold(0, |mask, (index, next)| mask | 1 << index | signable_masks[next]);
            }
        }
        Self { transitions, signable_masks }
    }
}

fn sign_statement(mut state: SignerState, statement: &Statement) -> Option<SignerState> {
    match statement {
        Statement::Vote(vote) => state.record_vote(vote).ok()?,
        Statement::Commit(commit) => state.record_commit(commit).ok()?,
        _ => return None,
    }
    Some(state)
}
