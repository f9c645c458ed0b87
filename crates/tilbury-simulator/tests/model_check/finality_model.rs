//! Validators that sign votes and commit votes in any order that the product's rules allow.
//!
//! Every set has equal stakes and one Byzantine seat, which signs everything. Each handoff swaps one honest seat.
//! Before each signature a validator may know any subset of the existing certificates, which covers every delay, loss,
//! partition and restart. Only its signer state persists.
//!
//! The rules are evaluated once, into tables, on the thread that builds the model and selects the mutation.

use stateright::{Model, Property};
use tilbury_consensus::rules;
use tilbury_types::{BlockId, ChainParameters, CommitVote, Stake, Statement, Term, Vote, is_quorum};

use crate::block_tree::{BlockTree, format_statement};
use crate::signer_table::{SignerTable, StatementMask, iterate_indices};

const MAX_HONEST_COUNT: usize = 4;

/// The bounds of a model.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Bounds {
    /// Number of seats per set, at most 4.
    pub(crate) seat_count: usize,
    /// Number of blocks per term.
    pub(crate) term_length: u64,
    /// Height of every branch.
    pub(crate) max_height: u64,
    /// The heights at which the forks leave the main branch.
    pub(crate) fork_heights: &'static [u64],
    /// Whether validators cast commit votes.
    pub(crate) has_commit_votes: bool,
}

pub(crate) struct FinalityModel {
    statements: Vec<Statement>,
    /// By statement: the alternative sets of certificates that allow an honest validator to sign it.
    preconditions: Vec<Vec<StatementMask>>,
    /// By statement: the blocks that its certificate finalizes.
    finalized_masks: Vec<u32>,
    /// By honest validator: the statements of the terms in which it has a seat.
    seated_masks: [StatementMask; MAX_HONEST_COUNT],
    /// Number of honest signers that form a quorum with the Byzantine seat.
    honest_quorum: usize,
    branch_masks: Vec<u32>,
    signer: SignerTable,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct FinalityState {
    signer_states: [u8; MAX_HONEST_COUNT],
    /// By honest validator: its signatures that can still become part of a new certificate.
    pending: [StatementMask; MAX_HONEST_COUNT],
    certified: StatementMask,
    finalized_blocks: u32,
}

/// Returns the block that a certificate of `statement` finalizes.
fn get_finalized_block(parameters: &ChainParameters, tree: &BlockTree, statement: &Statement) -> Option<BlockId> {
    match statement {
        Statement::Vote(vote) => Some(tree.get_ancestor(vote.source, rules::get_finalized_height(parameters, vote)?)),
        Statement::Commit(commit) => Some(commit.block),
        _ => None,
    }
}

/// Returns every statement that a validator may sign given certificates of `statements`, with those certificates.
fn list_allowed_statements(
    bounds: &Bounds,
    parameters: &ChainParameters,
    tree: &BlockTree,
    statements: &[Statement],
) -> Vec<(Statement, StatementMask)> {
    let mut allowed = Vec::new();
    let mut finalized_blocks = vec![(tree.blocks[0], 0)];
    let mut justified_blocks = Vec::new();
    for (index, statement) in statements.iter().enumerate() {
        let Statement::Vote(vote) = statement else { continue };
        finalized_blocks.extend(get_finalized_block(parameters, tree, statement).map(|block| (block, 1 << index)));
        justified_blocks.push((vote.target, Some(vote.term), 1 << index));
        if bounds.has_commit_votes && rules::is_committable(parameters, vote) {
            allowed.push((Statement::Commit(CommitVote { term: vote.term, block: vote.target }), 1 << index));
        }
    }
    for (finalized, finality_mask) in finalized_blocks {
        let sources = justified_blocks.iter().copied().filter(|(source, ..)| tree.is_on_chain(finalized, *source));
        for (source, attested_term, source_mask) in sources.chain([(finalized, None, 0)]) {
            for (_, target) in tree.iterate_links().filter(|link| link.0 == source) {
                let term = rules::get_voting_term(parameters, finalized.height, source.height, target.height);
                if rules::is_source_justified(parameters, term, source, |term| attested_term == Some(term)) {
                    allowed.push((Statement::Vote(Vote { term, source, target }), finality_mask | source_mask));
                }
            }
        }
    }
    allowed
}

fn get_term(statement: &Statement) -> Term {
    match statement {
        Statement::Vote(Vote { term, .. }) | Statement::Commit(CommitVote { term, .. }) => *term,
        other => unreachable!("the model has no statement {other:?}"),
    }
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

impl FinalityModel {
    pub(crate) fn new(bounds: &Bounds) -> Self {
        let parameters =
            ChainParameters { epoch_length: bounds.term_length, switch_delay: 0, ..ChainParameters::new(0, 4) };
        let tree = BlockTree::new(bounds.max_height, bounds.fork_heights);
        let (mut statements, mut preconditions) = (Vec::new(), Vec::<Vec<StatementMask>>::new());
        let mut explored_count = None;
        while explored_count.replace(statements.len()) != Some(statements.len()) {
            for (statement, mask) in list_allowed_statements(bounds, &parameters, &tree, &statements) {
                match statements.iter().position(|known| *known == statement) {
                    Some(index) if preconditions[index].iter().any(|known| known & !mask == 0) => {}
                    Some(index) => preconditions[index].push(mask),
                    None => {
                        statements.push(statement);
                        preconditions.push(vec![mask]);
                    }
                }
            }
        }
        // There are `seat_count` honest validators, and each term leaves out the next one.
        let compute_seated_mask = |validator| {
            let is_seated =
                |term: Term| validator < bounds.seat_count && validator != term.0 as usize % bounds.seat_count;
            (0..)
                .zip(&statements)
                .filter(|(_, statement)| is_seated(get_term(statement)))
                .map(|(bit, _)| 1 << bit)
                .sum()
        };
        let compute_finalized_mask = |statement| {
            get_finalized_block(&parameters, &tree, statement).map_or(0, |block| tree.compute_chain_mask(block))
        };
        let total_stake = Stake(bounds.seat_count as u64);
        Self {
            signer: SignerTable::new(&statements),
            preconditions,
            finalized_masks: statements.iter().map(compute_finalized_mask).collect(),
            seated_masks: std::array::from_fn(compute_seated_mask),
            honest_quorum: (0..).find(|count| is_quorum(Stake(*count as u64 + 1), total_stake)).unwrap(),
            branch_masks: tree.compute_branch_masks(),
            statements,
        }
    }

    fn get_signable_mask(&self, state: &FinalityState, validator: usize) -> StatementMask {
        self.signer.signable_masks[usize::from(state.signer_states[validator])] & self.seated_masks[validator]
    }

    fn is_safe(&self, state: &FinalityState) -> bool {
        self.branch_masks.iter().any(|branch_mask| state.finalized_blocks & !branch_mask == 0)
    }

    /// Returns whether a fork is final up to the highest block that a direct link can finalize.
    fn is_fork_final(&self, state: &FinalityState) -> bool {
        let fork_mask = self.branch_masks[1];
        (state.finalized_blocks & fork_mask).count_ones() + 1 >= fork_mask.count_ones()
    }
}

impl Model for FinalityModel {
    type State = FinalityState;
    /// The indices of the honest validator and of the statement that it signs.
    type Action = (usize, usize);

    fn init_states(&self) -> Vec<FinalityState> {
        vec![FinalityState::default()]
    }

    fn actions(&self, state: &FinalityState, actions: &mut Vec<(usize, usize)>) {
        for validator in 0..MAX_HONEST_COUNT {
            let is_allowed = |index: &usize| self.preconditions[*index].iter().any(|mask| mask & !state.certified == 0);
            let indices = iterate_indices(self.get_signable_mask(state, validator)).filter(is_allowed);
            actions.extend(indices.map(|index| (validator, index)));
        }
    }

    fn next_state(&self, state: &FinalityState, (validator, index): (usize, usize)) -> Option<FinalityState> {
        let mut state = *state;
        state.signer_states[validator] = self.signer.transitions[usize::from(state.signer_states[validator])][index]?;
        state.pending[validator] |= 1 << index;
        if select_by_count(state.pending, self.honest_quorum) >> index & 1 == 1 {
            state.certified |= 1 << index;
            state.finalized_blocks |= self.finalized_masks[index];
        }
        // Dropping the signatures that cannot complete a new certificate merges states with the same future.
        let potential = std::array::from_fn(|other| state.pending[other] | self.get_signable_mask(&state, other));
        let open_statements = select_by_count(potential, self.honest_quorum) & !state.certified;
        state.pending = state.pending.map(|mask| mask & open_statements);
        Some(state)
    }

    fn format_action(&self, (validator, index): &(usize, usize)) -> String {
        format!("{}: {}", char::from(b'a' + *validator as u8), format_statement(&self.statements[*index]))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(crate::SAFETY_PROPERTY, Self::is_safe),
            Property::sometimes("a fork becomes final", Self::is_fork_final),
        ]
    }
}
