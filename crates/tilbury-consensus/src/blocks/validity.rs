//! The rules of block validity that consensus checks. The ledger checks the others when it executes the block.
//!
//! A verdict depends only on the block and its ancestors.

use tilbury_types::{
    Attestation, Block, BlockId, BlockStructureError, BlsSignature, Header, LagRuleError, LagState, Term, ValidatorSet,
};

use super::tree::{BlockTree, Entry};
use crate::quorum::Quorum;
use crate::terms::Terms;
use crate::verification::{SignatureError, Verified};

/// A message does not carry the block that its header's hash names. That says nothing about the block itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum EncodingError {
    #[error(transparent)]
    Structure(#[from] BlockStructureError),
    #[error("proposer_signature of a version 2 block is not zero")]
    ProposerSignature,
}

/// A block is invalid on every node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum BlockError {
    #[error("attestations do not ascend by term and source height")]
    AttestationOrder,
    #[error("a block of term {block_term} cannot record an attestation of term {attestation_term}")]
    AttestationTerm { block_term: Term, attestation_term: Term },
    #[error("the attestation's target is not one above its source {0:?}")]
    IndirectLink(BlockId),
    #[error("the attestation's source {0:?} is not an ancestor")]
    UnknownSource(BlockId),
    #[error("an attestation is invalid: {0}")]
    Signature(#[from] SignatureError),
    #[error(transparent)]
    LagRule(#[from] LagRuleError),
}

/// Checks the parts of `block` that its hash does not cover directly.
pub(crate) fn check_encoding(block: &Block) -> Result<(), EncodingError> {
    if block.header.get_rules().has_rounds && block.proposer_signature != BlsSignature::ZERO {
        return Err(EncodingError::ProposerSignature);
    }
    Ok(block.check_structure()?)
}

/// Returns whether a block of `block_term`, whose root is `root`, may record an attestation of `attestation_term`.
///
/// Version 1 can have finalized its root from a source that no later block extends. Nodes that have finalized that
/// height could not tell, so the attestations of a version 1 root are never recorded.
pub(crate) fn is_recordable_term(root: &Header, block_term: Term, attestation_term: Term) -> bool {
    attestation_term == block_term || (attestation_term.next() == block_term && root.get_rules().has_rounds)
}

/// Checks the attestations of `entry`, whose parent is executed. Returns them with the lag state after the block.
///
/// A version 1 block is executed only because a quorum names it or a descendant, so it is not checked again.
pub(crate) fn check_attestations(
    tree: &BlockTree,
    terms: &Terms,
    entry: &Entry,
    verify: impl Fn(&ValidatorSet, Quorum) -> Result<Verified<Quorum>, SignatureError>,
) -> Result<(LagState, Vec<Verified<Quorum>>), BlockError> {
    let (Block { header, attestations, .. }, parent) = (&*entry.block, entry.get_parent());
    let parent_lag_state = tree.find_lag_state(parent).expect("the parent is executed");
    if !header.get_rules().has_rounds {
        return Ok((parent_lag_state, Vec::new()));
    }
    let block_term = tree.parameters.get_term(header.height);
    let root = tree.find_root(parent, block_term).expect("an executed block's ancestors are held");
    let positions = attestations.iter().map(|Attestation { vote, .. }| (vote.term, vote.source.height));
    if !positions.is_sorted_by(|first, second| first < second) {
        return Err(BlockError::AttestationOrder);
    }
    for Attestation { vote, .. } in attestations {
        if !is_recordable_term(root, block_term, vote.term) {
            return Err(BlockError::AttestationTerm { block_term, attestation_term: vote.term });
        } else if !vote.is_direct_link() {
            return Err(BlockError::IndirectLink(vote.source));
        } else if !tree.is_attested_ancestor(parent, vote.source) {
            return Err(BlockError::UnknownSource(vote.source));
        }
    }
    let lag_state = parent_lag_state.apply_block(&tree.parameters, root, header.height, attestations)?;
    let verify_attestation = |attestation: &Attestation| {
        let term = attestation.vote.term;
        let unfinalized_root = tree.find_ancestor(parent, tree.parameters.get_root_height(term));
        let set = unfinalized_root.and_then(|root| tree.find_elected_set(root));
        verify(set.unwrap_or_else(|| &terms.get_set(term).set), attestation.clone().into())
    };
    Ok((lag_state, attestations.iter().map(verify_attestation).collect::<Result<_, _>>()?))
}
