//! The requests with which a node downloads the finalized chain, and their responses.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_consensus::StatementSignature;
use tilbury_network::Network;
use tilbury_storage::{StorageError, TermRecord};
use tilbury_types::{
    Attestation, Block, BlsPublicKey, FinalityProof, HandoffProof, Height, NetworkKey, Term, decode, encode,
};

use crate::NodeError;

/// Time in which a peer must answer one request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(4);
/// Size from which a response takes no further item.
pub(super) const RESPONSE_SIZE_TARGET: usize = 4 << 20;
/// Maximum number of blocks that a node asks for at once.
pub(super) const MAX_REQUESTED_BLOCK_COUNT: u64 = 64;
/// Maximum number of blocks in a [`BlockRange`], which extends to the next stored proof.
pub(super) const MAX_RANGE_BLOCK_COUNT: u64 = 4096;
/// Maximum number of headers in a response.
pub(super) const MAX_HEADER_COUNT: u64 = 8192;
/// Maximum number of term records in a response.
pub(super) const MAX_TERM_COUNT: u64 = 64;

/// Each response is the encoding of an `Option` of the named type. It is `None` if the peer lacks the data.
///
/// Variants are kind tags: append new ones and never reorder them.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum SyncRequest {
    /// A [`BlockRange`] from `first_height` to the first stored proof at or above `last_height`, or to the peer's tip.
    Blocks { first_height: Height, last_height: Height },
    /// A `Vec<Vec<u8>>`: consecutive batches of the final block at `height`.
    Batches { height: Height, first_index: u32 },
    /// A `Vec<Header>` of consecutive final headers.
    Headers { first_height: Height },
    /// A `Vec<TermRecord>` of consecutive terms.
    Terms { first_term: Term },
    /// The [`SnapshotOffer`] of the peer's newest snapshot.
    Snapshot,
    /// A `Vec<u8>`: one chunk of the snapshot at `height`.
    SnapshotChunk { height: Height, index: u64 },
    /// The [`SignatureReport`] for a vote key.
    Signatures(BlsPublicKey),
}

/// What a node holds that bounds the lost watermarks of a vote key.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct SignatureReport {
    pub(crate) statements: Vec<StatementSignature>,
    pub(crate) highest_attestation: Option<Attestation>,
}

/// Consecutive final blocks of one term, and the proof of the last.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct BlockRange {
    pub(super) blocks: Vec<Block>,
    pub(super) proof: FinalityProof,
}

/// A snapshot of the state that the header of `block` commits to.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct SnapshotOffer {
    pub(super) block: Block,
    pub(super) proof: FinalityProof,
    pub(super) chunk_count: u64,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum SyncError {
    /// The peer lacks the data.
    #[error("the peer does not hold the requested data")]
    Unavailable,
    /// The peer did not answer, or its answer is invalid.
    #[error("{0}")]
    Peer(String),
    /// This node cannot continue.
    #[error(transparent)]
    Local(#[from] NodeError),
}

impl SyncError {
    pub(super) fn from_peer(reason: impl ToString) -> Self {
        Self::Peer(reason.to_string())
    }
}

impl From<StorageError> for SyncError {
    fn from(error: StorageError) -> Self {
        Self::Local(error.into())
    }
}

pub(crate) async fn request_signatures(
    network: &Network,
    peer: NetworkKey,
    vote_key: BlsPublicKey,
) -> Result<SignatureReport, SyncError> {
    send_request(network, peer, SyncRequest::Signatures(vote_key)).await
}

/// Returns the unverified proof of the set of `term` that `peer` holds.
pub(crate) async fn request_handoff(
    network: &Network,
    peer: NetworkKey,
    term: Term,
) -> Result<HandoffProof, SyncError> {
    let records: Vec<TermRecord> = send_request(network, peer, SyncRequest::Terms { first_term: term }).await?;
    records.into_iter().next().and_then(|record| record.election.handoff).ok_or(SyncError::Unavailable)
}

pub(super) async fn send_request<T: BorshDeserialize>(
    network: &Network,
    peer: NetworkKey,
    request: SyncRequest,
) -> Result<T, SyncError> {
    let response = network.request(peer, encode(&request).into(), REQUEST_TIMEOUT).await;
    let bytes = response.map_err(|error| SyncError::Peer(format!("{request:?} failed: {error}")))?;
    decode::<Option<T>>(&bytes).map_err(SyncError::from_peer)?.ok_or(SyncError::Unavailable)
}
