//! Detection of final headers that cannot be on one chain.

use alloc::boxed::Box;
use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{ChainParameters, Evidence, Hash, Height, Proof, Statement};

use crate::VerifiedHeader;
use crate::trusted_state::{FinalityClaim, get_named_sets};

/// Two final headers that cannot be on one chain. At least a third of some set's stake was Byzantine.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Conflict {
    /// The client's finalized header.
    pub trusted: FinalityClaim,
    /// The header that contradicts it.
    pub conflicting: FinalityClaim,
    /// The proof of `conflicting`. `None` if [`crate::LightClient::cross_check`] found the conflict.
    pub conflicting_proof: Option<Proof>,
}

impl Conflict {
    /// Returns the evidence to submit to the chain.
    ///
    /// Each checkpoint is offered as false, and the chain ignores a true one. The result is empty if the two statements
    /// break no slashing rule by themselves, as with votes at different heights.
    pub fn to_evidence(&self) -> Vec<Evidence> {
        let statements: Vec<_> =
            [&self.trusted, &self.conflicting].into_iter().filter_map(|claim| claim.signed_statement.clone()).collect();
        let conflict = <[_; 2]>::try_from(statements.clone()).ok().map(|pair| Evidence::Conflict(Box::new(pair)));
        let checkpoints = statements.into_iter().filter(|signed| matches!(signed.statement, Statement::Checkpoint(_)));
        (conflict.into_iter().chain(checkpoints.map(|signed| Evidence::FalseCheckpoint(Box::new(signed)))))
            .filter(|evidence| !evidence.get_offenders().is_empty())
            .collect()
    }
}

/// Returns whether `first` and `second` name different blocks at one height, or different sets for one term.
pub(crate) fn are_conflicting(parameters: &ChainParameters, first: &VerifiedHeader, second: &VerifiedHeader) -> bool {
    let [first_sets, second_sets] = [first, second].map(|block| get_named_sets(parameters, block.get_header()));
    has_disagreement(&get_named_blocks(first), &get_named_blocks(second)) || has_disagreement(&first_sets, &second_sets)
}

/// Returns the block, its parent and its source. The genesis block has neither, and repeats itself.
fn get_named_blocks(block: &VerifiedHeader) -> [(Height, Hash); 3] {
    let (header, own) = (block.get_header(), (block.get_height(), block.get_id().hash));
    match header.height.previous() {
        Some(parent_height) => [own, (parent_height, header.parent_hash), (header.source.height, header.source.hash)],
        None => [own; 3],
    }
}

fn has_disagreement<Key: PartialEq>(first: &[(Key, Hash)], second: &[(Key, Hash)]) -> bool {
    first.iter().any(|(key, hash)| second.iter().any(|(other_key, other_hash)| key == other_key && hash != other_hash))
}
