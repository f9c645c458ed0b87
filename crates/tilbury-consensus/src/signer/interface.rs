//! The inputs, messages and effects of the [`super::Signer`].

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tilbury_types::{BlsSecretKey, ChainId, ChainParameters, Hash, Height, NetworkKey, Operation, ValidatorSet};

use super::GrantMessage;
use crate::{SignatureScheme, StatementSignature};

/// Settings that are fixed for the life of the process.
#[derive(Clone)]
pub struct SignerConfig {
    /// The chain ID.
    pub chain_id: ChainId,
    /// The genesis parameters.
    pub parameters: ChainParameters,
    /// The vote key, or `None` for a gateway.
    pub vote_key: Option<BlsSecretKey>,
    /// Random bytes that differ at every start. Request IDs and fence nonces derive from them.
    pub random_seed: [u8; 32],
    /// Signs and verifies.
    pub signature_scheme: Arc<dyn SignatureScheme>,
}

/// What the signer needs to know about the chain.
#[derive(Clone, Copy, Debug)]
pub struct ChainView<'a> {
    /// The set of the open term.
    pub validator_set: &'a ValidatorSet,
    /// The node's final height.
    pub finalized_height: Height,
    /// Whether nothing shows a higher final block. It must not depend on who signs.
    pub is_caught_up: bool,
    /// Whether the node's state is within the trusting period, and has reached the trusted block.
    pub is_trusted: bool,
    /// Whether the vote key has a seat in any known set. Other keys get no grants.
    pub is_seated: bool,
    /// Whether `has_open_grants` is set in the signer file on disk, and in all of its outstanding writes.
    pub are_open_grants_stored: bool,
}

/// Whether a node signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SigningStatus {
    /// The node has no vote key.
    NoVoteKey,
    /// The node waits until a quorum has shown its latest signatures, and has confirmed that it sees no duplicate.
    Starting,
    /// The node signs whenever it is seated.
    Active,
    /// The signer file was missing, corrupt or old. The node signs only checkpoints until the fence ends.
    Fenced,
    /// Another process has the same vote key. The node signs nothing while that process is connected.
    DuplicateKey,
}

/// A message between signers. Variants are kind tags: append new ones and never reorder them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SignerMessage {
    /// Asks for the latest statements that the sender's own vote key signed.
    SignatureRequest {
        /// A random value that the response repeats. Its first 16 bytes identify the sender's process.
        request_id: Hash,
    },
    /// Answers [`SignerMessage::SignatureRequest`].
    SignatureResponse {
        /// The request's ID, by which the sender vouches for the process. Zero while another one relies on it.
        request_id: Hash,
        /// The latest statement of each kind that the sender holds of the requester's vote key.
        statements: Vec<StatementSignature>,
        /// Whether another of the sender's peers has the requester's vote key.
        has_duplicate: bool,
    },
    /// The recipient and another of the sender's peers both sign with one vote key.
    DuplicateNotice,
    /// A message from, to or about a process that has no sessions with a quorum.
    Grant(Box<GrantMessage>),
}

/// An action for the engine.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SignerEffect {
    /// Send `message` to one peer.
    Send {
        /// The recipient.
        to: NetworkKey,
        /// The message.
        message: SignerMessage,
    },
    /// Add an operation to the pool. It is repeated until a final block holds it.
    SubmitOperation(Operation),
}
