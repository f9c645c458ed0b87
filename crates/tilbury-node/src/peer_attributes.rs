//! What a node reports about its state in each handshake, and the rule that separates the nodes of two forks.
//!
//! The proofs of one fork stop the other: its validators take them for a later state, or for signatures of a second process.
//! That is intended, because it ends the fork of a restored validator. But a node without a vote key may stop only a shorter
//! chain than its own, and no node may stop the fork that the operators have chosen.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_network::AttributeCheck;
use tilbury_types::{BlockId, encode};

use crate::ChainStores;
use crate::view::NodeView;

/// Later releases can append fields.
#[derive(BorshSerialize, BorshDeserialize)]
struct PeerAttributes {
    finalized: BlockId,
    /// The highest block that the operator has named.
    trusted_block: Option<BlockId>,
    has_vote_key: bool,
    /// Validators of 0.5.0 without `network.peers` close their meshes once enough peers report this.
    is_mesh_closed: bool,
}

impl PeerAttributes {
    fn decode(attributes: &str) -> Option<Self> {
        Self::deserialize(&mut &hex::decode(attributes).ok()?[..]).ok()
    }
}

pub(crate) struct ForkCheck {
    pub(crate) view: Arc<NodeView>,
    pub(crate) stores: ChainStores,
    pub(crate) trusted_block: Option<BlockId>,
    pub(crate) is_mesh_closed: bool,
}

impl ForkCheck {
    /// Returns whether this node holds another final block at the height of `block`.
    fn has_conflict(&self, block: BlockId) -> bool {
        let header = self.stores.history.read_header(block.height);
        matches!(header, Ok(Some(header)) if header.compute_hash() != block.hash)
    }
}

impl AttributeCheck for ForkCheck {
    fn encode_attributes(&self) -> String {
        let (status, Self { trusted_block, is_mesh_closed, .. }) = (self.view.get_status(), self);
        hex::encode(encode(&PeerAttributes {
            finalized: status.finalized,
            trusted_block: *trusted_block,
            has_vote_key: status.vote_key.is_some(),
            is_mesh_closed: *is_mesh_closed,
        }))
    }

    fn is_other_fork(&self, attributes: &str) -> bool {
        PeerAttributes::decode(attributes).is_some_and(|peer| {
            let finalized = Some(peer.finalized).filter(|_| !peer.has_vote_key);
            finalized.into_iter().chain(peer.trusted_block).any(|block| self.has_conflict(block))
        })
    }
}
