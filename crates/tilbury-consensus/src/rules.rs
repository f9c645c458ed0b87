//! The finality and handoff rules, as pure functions. The engine and the model check both call them.

use tilbury_types::mutation::{self, Mutation};
use tilbury_types::{BlockId, ChainParameters, Height, Term, Vote};

/// Returns the term in which a node votes on, and counts attestations for, a block at `target_height`.
///
/// `finalized_height` is the node's highest final height, and `justified_height` its highest justified height. A term
/// opens only when its root is final; until then the old set keeps voting above that root.
pub fn get_voting_term(
    parameters: &ChainParameters,
    finalized_height: Height,
    justified_height: Height,
    target_height: Height,
) -> Term {
    if mutation::is_enabled(Mutation::CarryOverJustification) {
        return parameters.get_term(target_height);
    }
    if mutation::is_enabled(Mutation::StartTermFromJustifiedRoot) {
        return parameters.get_open_term(justified_height.max(finalized_height));
    }
    parameters.get_open_term(finalized_height)
}

/// Returns whether `source` may be the source of a vote in `term`, given that the root of `term` is final and is
/// `source` or one of its ancestors.
///
/// `has_attestation(term)` tells whether the node holds an attestation of that term whose target is `source`.
pub fn is_source_justified(
    parameters: &ChainParameters,
    term: Term,
    source: BlockId,
    has_attestation: impl Fn(Term) -> bool,
) -> bool {
    source.height == parameters.get_root_height(term)
        || has_attestation(term)
        || (mutation::is_enabled(Mutation::CarryOverJustification) && term.previous().is_some_and(&has_attestation))
}

/// Returns the height up to which an attestation of `vote` finalizes the chain that ends in its source.
///
/// Only a direct link finalizes, and never above the last height of its term.
pub fn get_finalized_height(parameters: &ChainParameters, vote: &Vote) -> Option<Height> {
    let is_unbounded =
        mutation::is_enabled(Mutation::FinalizeAboveTerm) || mutation::is_enabled(Mutation::CarryOverJustification);
    let last_height = if is_unbounded { vote.source.height } else { parameters.get_last_height(vote.term) };
    vote.is_direct_link().then(|| vote.source.height.min(last_height))
}

/// Returns whether the target of an attestation of `vote` may receive commit votes: it must lie within the term.
pub fn is_committable(parameters: &ChainParameters, vote: &Vote) -> bool {
    parameters.get_term(vote.target.height) == vote.term
}
