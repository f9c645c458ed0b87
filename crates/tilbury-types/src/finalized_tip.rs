//! What consensus and sync need to know about the highest final block.

use alloc::sync::Arc;

use crate::merkle::MerkleFrontier;
use crate::{FinalityProof, Genesis, Header, LagState, ValidatorSet, ValidatorSetError};

/// The finalized block, which the node has verified, executed and stored.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FinalizedTip {
    /// Its header.
    pub header: Header,
    /// The proof that `header` is final, with a direct-child certificate. `None` for the genesis block.
    pub proof: Option<FinalityProof>,
    /// The history tree of its ancestors. Its root is `header.history_root`.
    pub history: MerkleFrontier,
    /// The set of the open term, which a child's `validator_set_hash` names.
    pub child_validator_set: Arc<ValidatorSet>,
    /// The set of the term before the open term. `None` in term 0.
    pub previous_validator_set: Option<Arc<ValidatorSet>>,
    /// The set that a child's `elected_set_hash` names.
    pub child_elected_set: Arc<ValidatorSet>,
    /// The root of the open term. If `None`, the node does not sign that term's checkpoint.
    pub root_header: Option<Header>,
    /// What the lag rule reads of the branch that ends in `header`.
    pub lag_state: LagState,
}

impl FinalizedTip {
    /// Returns the tip of a chain without blocks that starts with protocol version 1.
    ///
    /// # Errors
    /// Returns [`ValidatorSetError`] if the seated validators of `genesis` are not a valid set.
    pub fn from_genesis(genesis: &Genesis) -> Result<Self, ValidatorSetError> {
        let (header, validator_set) = (genesis.build_header(), Arc::new(genesis.build_validator_set()?));
        Ok(Self {
            root_header: Some(header.clone()),
            header,
            proof: None,
            lag_state: LagState::default(),
            history: MerkleFrontier::default(),
            child_validator_set: validator_set.clone(),
            previous_validator_set: None,
            child_elected_set: validator_set,
        })
    }
}
