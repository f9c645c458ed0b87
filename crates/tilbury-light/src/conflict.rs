//! Detection of final headers that cannot be on one chain.

use alloc::boxed::Box;
use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{ChainId, ChainParameters, Evidence, Hash, Header, Height, Proof, SignedStatement, Statement};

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
    /// Returns the evidence against the keys that signed both statements, whichever chain continues.
    ///
    /// The result is empty if the two statements break no slashing rule by themselves, as with votes at different heights.
    pub fn to_evidence(&self) -> Vec<Evidence> {
        let pair = <[_; 2]>::try_from(self.list_statements().collect::<Vec<_>>()).ok();
        let evidence = pair.map(|pair| Evidence::Conflict(Box::new(pair)));
        evidence.into_iter().filter(|evidence| !evidence.get_offenders().is_empty()).collect()
    }

    /// Returns each checkpoint among the statements as a false one. A chain ignores its own, and slashes all signers of
    /// another. That suits a checkpoint that retired keys forged. After a fork, those signers include honest validators.
    pub fn to_checkpoint_evidence(&self) -> Vec<Evidence> {
        let checkpoints = self.list_statements().filter(|signed| matches!(signed.statement, Statement::Checkpoint(_)));
        checkpoints.map(|signed| Evidence::FalseCheckpoint(Box::new(signed))).collect()
    }

    fn list_statements(&self) -> impl Iterator<Item = SignedStatement> {
        [&self.trusted, &self.conflicting].into_iter().filter_map(|claim| claim.signed_statement.clone())
    }
}

/// A final header with the signature that a client has verified for it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedClaim {
    pub(crate) chain_id: ChainId,
    pub(crate) claim: FinalityClaim,
}

impl VerifiedClaim {
    /// Returns the final header.
    pub fn get_header(&self) -> &Header {
        &self.claim.header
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
