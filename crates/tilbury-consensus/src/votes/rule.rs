//! What a validator of the open term tries to sign. The signer refuses a second vote from one height.

use tilbury_types::mutation::{self, Mutation};
use tilbury_types::{BlockId, CommitVote, Height, Statement, Vote};

use super::state::Votes;
use crate::blocks::BlockTree;

/// The source is at most this far above the finalized block. After a commit vote for the highest block that the lag
/// rule allows, a restarted validator could not repeat its lost vote for that block, and the chain would halt.
const MAX_SOURCE_DISTANCE: u64 = 2;

/// Returns whether `source` is above the term's root. A vote from the root could differ from the validator's early
/// vote in the old set.
fn is_above_root(tree: &BlockTree, source: BlockId) -> bool {
    let root_height = tree.get_root().height;
    source.height > root_height || (source.height == root_height && mutation::is_enabled(Mutation::NewSetVotesFromRoot))
}

/// Returns the highest decided block whose parent is committed, within the limit. It is never the term's root.
pub(crate) fn find_source(votes: &Votes, tree: &BlockTree) -> Option<BlockId> {
    let max_distance = MAX_SOURCE_DISTANCE + u64::from(mutation::is_enabled(Mutation::NoSourceLimit));
    let limit = Height(tree.get_finalized().height.0 + max_distance).min(votes.get_committed().height.next());
    let height = votes.get_decided().height.min(limit);
    tree.find_ancestor(votes.get_decided(), height).filter(|source| is_above_root(tree, *source))
}

/// Returns the vote for the executed block `target` from its parent, unless that is the root or below it.
fn build_parent_vote(tree: &BlockTree, target: BlockId) -> Option<Statement> {
    let header = tree.find_header(target).filter(|_| tree.is_executed(target))?;
    let source = BlockId { height: target.height.previous()?, hash: header.parent_hash };
    is_above_root(tree, source).then_some(Statement::Vote(Vote { term: tree.get_open_term(), source, target }))
}

/// Returns the statements to try, in order. An early vote is for an ancestor of the first suitable of `early_blocks`.
pub(crate) fn list_votes(
    votes: &Votes,
    tree: &BlockTree,
    early_blocks: impl IntoIterator<Item = BlockId>,
) -> Vec<Statement> {
    if tree.is_transition_root(tree.get_root()) {
        return build_parent_vote(tree, votes.get_decided()).into_iter().collect();
    }
    let Some(source) = find_source(votes, tree).filter(|source| tree.is_executed(*source)) else { return Vec::new() };
    let (term, finalized_height) = (tree.get_open_term(), tree.get_finalized().height);
    let is_committable = source.height > finalized_height && tree.parameters.get_term(source.height) == term;
    let commit = is_committable.then_some(Statement::Commit(CommitVote { term, block: source }));

    // If early votes split, the next link must not: so they need the previous link to have succeeded.
    let is_parent_final =
        source.height <= finalized_height.next() || mutation::is_enabled(Mutation::EarlyVoteWithoutFinalParent);
    let tips = [votes.get_decided()].into_iter().chain(early_blocks.into_iter().filter(|_| is_parent_final));
    let mut children = tips.filter_map(|tip| tree.find_ancestor(tip, source.height.next()));
    let child = children.find(|child| tree.extends(*child, source));
    let child_vote = child.and_then(|child| build_parent_vote(tree, child));
    [build_parent_vote(tree, source), commit, child_vote].into_iter().flatten().collect()
}
