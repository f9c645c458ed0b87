//! One signer that receives every sequence of requests, whether or not their sources are justified.

use stateright::{Model, Property};
use tilbury_types::{CommitVote, Statement, Term, Vote};

use crate::block_tree::{BlockTree, format_statement};
use crate::signer_table::{SignerTable, StatementMask};

pub(crate) struct SignerModel {
    statements: Vec<Statement>,
    /// By statement: the statements that are slashable together with it.
    conflict_masks: Vec<StatementMask>,
    signer: SignerTable,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct SignerHistory {
    signer_state: u8,
    /// The statements that conflict with a signed one, without those that the signer can never accept again.
    forbidden: StatementMask,
    has_signed_conflict: bool,
}

impl SignerModel {
    /// Builds the model of two terms over `tree`.
    ///
    /// Commit votes are for the main branch only: a term justifies one block per height, which the finality model shows.
    pub(crate) fn new(tree: &BlockTree) -> Self {
        let mut statements = Vec::new();
        for term in [Term(0), Term(1)] {
            statements
                .extend(tree.iterate_links().map(|(source, target)| Statement::Vote(Vote { term, source, target })));
            let main_blocks = tree.blocks.iter().filter(|block| block.hash == tree.blocks[0].hash);
            statements.extend(main_blocks.map(|block| Statement::Commit(CommitVote { term, block: *block })));
        }
        let signer = SignerTable::new(&statements);
        let compute_conflict_mask = |statement: &Statement| {
            (0..).zip(&statements).filter(|(_, other)| statement.conflicts_with(other)).map(|(bit, _)| 1 << bit).sum()
        };
        Self { conflict_masks: statements.iter().map(compute_conflict_mask).collect(), signer, statements }
    }
}

impl Model for SignerModel {
    type State = SignerHistory;
    type Action = usize;

    fn init_states(&self) -> Vec<SignerHistory> {
        vec![SignerHistory::default()]
    }

    fn actions(&self, _: &SignerHistory, actions: &mut Vec<usize>) {
        actions.extend(0..self.statements.len());
    }

    fn next_state(&self, history: &SignerHistory, index: usize) -> Option<SignerHistory> {
        let signer_state = self.signer.transitions[usize::from(history.signer_state)][index]?;
        Some(SignerHistory {
            signer_state,
            forbidden: (history.forbidden | self.conflict_masks[index])
                & self.signer.signable_masks[usize::from(signer_state)],
            has_signed_conflict: history.forbidden >> index & 1 == 1,
        })
    }

    fn format_action(&self, index: &usize) -> String {
        format_statement(&self.statements[*index])
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(crate::SAFETY_PROPERTY, |_, history: &SignerHistory| !history.has_signed_conflict)]
    }
}
