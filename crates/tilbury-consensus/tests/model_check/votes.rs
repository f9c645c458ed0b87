//! Final blocks lie on one branch, whatever the rounds decide: a validator may take any source whose parent is committed.

use tilbury_consensus::{SignerRule, SignerState};
use tilbury_types::{BlockId, ChainParameters, CommitVote, Statement, Term, Vote};

use crate::block_tree::BlockTree;
use crate::quorum_model::{Layer, QuorumModel, Step};
use crate::transition_table::sign_statement;

/// A rule outside the signer that a model can leave out, to show that safety needs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OmittedRule {
    CommittedParent,
    FinalRoot,
    FinalityWithinTerm,
}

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
    pub(crate) omitted_rule: Option<OmittedRule>,
}

pub(crate) fn build_parameters(term_length: u64) -> ChainParameters {
    ChainParameters { epoch_length: term_length, switch_delay: 0, ..ChainParameters::new(0, 4) }
}

/// Returns the highest block that a quorum of `statement` makes final, for some verifier.
pub(crate) fn find_final_block(
    parameters: &ChainParameters,
    tree: &BlockTree,
    statement: &Statement,
) -> Option<BlockId> {
    match statement {
        Statement::Vote(vote) => Some(tree.get_ancestor(vote.source, vote.get_finalized_height(parameters)?)),
        Statement::Commit(commit) => Some(commit.block),
        _ => None,
    }
}

struct VoteLayer {
    parameters: ChainParameters,
    tree: BlockTree,
    omitted_rule: Option<OmittedRule>,
}

pub(crate) fn build_model(bounds: &Bounds) -> QuorumModel {
    let (parameters, tree) =
        (build_parameters(bounds.term_length), BlockTree::new(bounds.max_height, bounds.fork_heights));
    QuorumModel::new(&VoteLayer { parameters, tree, omitted_rule: bounds.omitted_rule }, bounds.seat_count)
}

impl VoteLayer {
    /// Returns each statement with its term and the parent of its source. The old set also votes from a root's child.
    fn list_statements(&self) -> Vec<(Term, Statement, BlockId)> {
        let mut statements = Vec::new();
        for (parent, source) in self.tree.blocks.iter().filter_map(|it| Some((self.tree.find_parent(*it)?, *it))) {
            let term = self.parameters.get_term(source.height);
            statements.push((term, Statement::Commit(CommitVote { term, block: source }), parent));
            for target in self.tree.blocks.iter().copied().filter(|it| self.tree.find_parent(*it) == Some(source)) {
                for term in [self.parameters.get_term(parent.height), term] {
                    statements.push((term, Statement::Vote(Vote { term, source, target }), parent));
                }
            }
        }
        statements.dedup();
        statements
    }
}

impl Layer for VoteLayer {
    type Signer = SignerRule;
    type Event = Statement;

    fn create_signer(&self) -> SignerRule {
        SignerRule::new(SignerState::default())
    }

    fn list_steps(&self) -> Vec<Step<Statement>> {
        let statements = self.list_statements();
        let build_step = |&(term, statement, parent): &(Term, Statement, BlockId)| {
            let is_root = parent.height == self.parameters.get_root_height(term);
            // Only an attestation of the old set makes a root final. A commit certificate does not.
            let is_premise = |(other_term, other, _): &&(Term, Statement, BlockId)| {
                let is_valid = if is_root {
                    other_term.next() == term && matches!(other, Statement::Vote(_))
                } else {
                    *other_term == term
                };
                is_valid
                    && find_final_block(&self.parameters, &self.tree, other)
                        .is_some_and(|it| self.tree.extends(it, parent))
            };
            let rule = if is_root { OmittedRule::FinalRoot } else { OmittedRule::CommittedParent };
            let premises = statements.iter().filter(is_premise).map(|(_, other, _)| *other).collect();
            let has_premise = parent != self.tree.blocks[0] && self.omitted_rule != Some(rule);
            Step { event: statement, signature: Some((term, statement)), premises: has_premise.then_some(premises) }
        };
        statements.iter().map(build_step).collect()
    }

    fn apply_event(&self, signer: SignerRule, statement: &Statement) -> Option<SignerRule> {
        sign_statement(signer, statement)
    }

    fn are_conflicting(&self, first: &Statement, second: &Statement) -> bool {
        let find_block = |statement: &Statement| match statement {
            Statement::Vote(vote) if self.omitted_rule == Some(OmittedRule::FinalityWithinTerm) => Some(vote.source),
            _ => find_final_block(&self.parameters, &self.tree, statement),
        };
        self.tree.are_rivals(find_block(first), find_block(second))
    }

    /// The last vote of the last fork.
    fn get_goal(&self) -> Statement {
        self.list_statements().into_iter().map(|(_, it, _)| it).rfind(|it| matches!(it, Statement::Vote(_))).unwrap()
    }
}
