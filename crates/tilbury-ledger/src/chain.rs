//! What never changes on a chain.

use std::sync::Arc;

use tilbury_types::{ChainId, ChainParameters, Genesis};

/// The part of the genesis document that execution reads.
#[derive(Debug)]
pub(crate) struct Chain {
    pub(crate) id: ChainId,
    pub(crate) parameters: ChainParameters,
}

impl Chain {
    pub(crate) fn from_genesis(genesis: &Genesis) -> Arc<Self> {
        Arc::new(Self { id: genesis.compute_chain_id(), parameters: genesis.parameters })
    }
}
