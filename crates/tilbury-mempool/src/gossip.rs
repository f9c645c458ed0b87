//! The messages that mempools exchange.

use std::borrow::Cow;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tilbury_ledger::{FinalizedState, ShortPath};
use tilbury_signatures::Hint;
use tilbury_types::{
    Address, Batch, BatchError, ChainId, DecodeError, Hash, MAX_BLOCK_BATCH_COUNT, MAX_SEAT_COUNT, NetworkKey,
    Operation, decode, encode,
};

use crate::compact_batch::{ExpansionError, compact_batch, expand_batch};

/// Maximum number of vote keys in an operation: evidence with two statements of a whole set.
const MAX_KEY_COUNT: usize = 2 * MAX_SEAT_COUNT as usize;

/// A well-formed message whose signatures are not verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Gossip {
    /// A batch for the next blocks. The sender has verified it.
    Batch(Arc<Batch>),
    /// Asks for the batches with these digests.
    BatchRequest(Vec<Hash>),
    /// An operation for the next blocks.
    Operation(Box<Operation>),
    /// A batch that the recipient verifies and then sends to all its peers, the sender included.
    RelayRequest(Arc<Batch>),
    /// One requested batch. The sender may not have verified it.
    BatchResponse(Arc<Batch>),
    /// Ends the response to a request, which has this many [`Gossip::BatchResponse`] messages.
    ResponseEnd(u32),
    /// Asks for a [`Gossip::ProbeReply`] with the same value.
    Probe(u64),
    /// Answers a [`Gossip::Probe`].
    ProbeReply(u64),
    /// The number of transactions per block that the sender can verify and execute in time.
    Capacity(u32),
    /// Voters lacked batches that the sender had from the peer with this key.
    OriginReport(NetworkKey),
    /// A [`Gossip::Batch`] in fewer bytes, with a hint for each of its signatures or with none. Neither the encoding nor
    /// the hints are in any digest, block or file.
    ///
    /// Only peers from protocol version 6 on decode this and the following messages.
    CompactBatch(Arc<Batch>, Vec<Hint>),
    /// The sender has verified the batch with this digest. A [`Gossip::CompactBatch`] decodes as this if the recipient's
    /// accounts do not expand it to its digest, which is no fault of the sender.
    BatchOffer(Hash),
    /// Asks for the [`Gossip::Batch`] of a [`Gossip::BatchOffer`].
    CanonicalRequest(Hash),
    /// The next proposer asks which of the batches with these digests the recipient has verified.
    ConfirmationRequest(Vec<Hash>),
    /// The sender has verified the signatures and the fees of the batches with these digests.
    Confirmation(Vec<Hash>),
    /// A message whose batch has only transactions that may wait behind newer ones in an overload. The mark can only delay
    /// the batch, which its sender could do anyway.
    Deferrable(Box<Gossip>),
}

/// The encoding of [`Gossip`]. Variants are kind tags: append new ones and never reorder them.
#[derive(BorshSerialize, BorshDeserialize)]
enum WireMessage<'a> {
    Batch(Cow<'a, [u8]>),
    BatchRequest(Cow<'a, [Hash]>),
    Operation(Box<Operation>),
    RelayRequest(Cow<'a, [u8]>),
    BatchResponse(Cow<'a, [u8]>),
    ResponseEnd(u32),
    Probe(u64),
    ProbeReply(u64),
    Capacity(u32),
    OriginReport(NetworkKey),
    CompactBatch(BatchEncoding<'a>, Vec<[u8; 32]>),
    BatchOffer(Hash),
    CanonicalRequest(Hash),
    ConfirmationRequest(Cow<'a, [Hash]>),
    Confirmation(Cow<'a, [Hash]>),
}

/// The kind tag of [`WireMessage::CompactBatch`].
const COMPACT_BATCH_TAG: u8 = 10;
/// The byte that precedes the inner message of [`Gossip::Deferrable`]. It is no tag of [`WireMessage`].
const DEFERRABLE_PREFIX: u8 = 0xff;

/// Returns the encoding of [`Gossip::Deferrable`] with the encoded `message`.
pub(crate) fn mark_deferrable(message: &[u8]) -> Bytes {
    [&[DEFERRABLE_PREFIX], message].concat().into()
}

/// The bytes of a batch in a message. Variants are tags: append new ones and never reorder them.
#[derive(BorshSerialize, BorshDeserialize)]
enum BatchEncoding<'a> {
    Canonical(Cow<'a, [u8]>),
    /// The batch's digest, and the result of [`compact_batch`].
    Compact(Hash, Vec<u8>),
}

/// Encodes the [`Gossip::CompactBatch`] messages of one batch, which it compacts only once.
pub(crate) struct CompactEncoder<'a>(BatchEncoding<'a>);

impl<'a> CompactEncoder<'a> {
    /// See [`compact_batch`].
    pub(crate) fn new(
        batch: &'a Batch,
        abbreviate_addresses: impl FnOnce(&[Address]) -> Vec<Option<ShortPath>>,
    ) -> Self {
        Self(match compact_batch(batch, abbreviate_addresses) {
            Some(bytes) => BatchEncoding::Compact(batch.get_digest(), bytes),
            None => BatchEncoding::Canonical(batch.as_bytes().into()),
        })
    }

    pub(crate) fn encode_message(&self, hints: &[Hint]) -> Bytes {
        encode(&(COMPACT_BATCH_TAG, &self.0, Vec::from_iter(hints.iter().map(|hint| hint.0)))).into()
    }
}

/// Bytes are not a [`Gossip`] message.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GossipError {
    /// The encoding is malformed.
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// The batch is malformed.
    #[error(transparent)]
    Batch(#[from] BatchError),
    /// A request names more batches than a block can.
    #[error("request for {0} batches, above the limit of {MAX_BLOCK_BATCH_COUNT}")]
    TooManyDigests(usize),
    /// An operation names more keys than a valid one can.
    #[error("operation names {0} vote keys, above the limit of {MAX_KEY_COUNT}")]
    TooManyKeys(usize),
    /// The compact encoding of a batch is malformed.
    #[error("the compact encoding of a batch is malformed")]
    CompactEncoding,
    /// A batch has hints, but not one per signature.
    #[error("batch has {hint_count} hints for {signature_count} signatures")]
    HintCount {
        /// The number of hints.
        hint_count: usize,
        /// The number of signatures.
        signature_count: usize,
    },
}

impl Gossip {
    /// Returns whether [`Self::decode`] may read accounts for `bytes`.
    pub fn reads_accounts(bytes: &[u8]) -> bool {
        matches!(bytes, [COMPACT_BATCH_TAG, ..] | [DEFERRABLE_PREFIX, COMPACT_BATCH_TAG, ..])
    }

    /// Decodes `bytes`, with the accounts of a recent `state` if the node has one. This hashes every transaction, so a
    /// driver calls it outside the replica's thread.
    ///
    /// # Errors
    /// Returns [`GossipError`] if the message is malformed or exceeds a limit.
    pub fn decode(chain_id: &ChainId, state: Option<&FinalizedState>, bytes: &[u8]) -> Result<Self, GossipError> {
        match bytes {
            [DEFERRABLE_PREFIX, bytes @ ..] => {
                Ok(Self::Deferrable(Self::decode_unmarked(chain_id, state, bytes)?.into()))
            }
            _ => Self::decode_unmarked(chain_id, state, bytes),
        }
    }

    fn decode_unmarked(chain_id: &ChainId, state: Option<&FinalizedState>, bytes: &[u8]) -> Result<Self, GossipError> {
        let decode_batch = |bytes: Cow<[u8]>| Batch::decode(chain_id, bytes.into_owned()).map(Arc::new);
        let check_digests = |digests: Cow<[Hash]>| match digests.len() {
            0..=MAX_BLOCK_BATCH_COUNT => Ok(digests.into_owned()),
            digest_count => Err(GossipError::TooManyDigests(digest_count)),
        };
        Ok(match decode(bytes)? {
            WireMessage::Batch(bytes) => Self::Batch(decode_batch(bytes)?),
            WireMessage::RelayRequest(bytes) => Self::RelayRequest(decode_batch(bytes)?),
            WireMessage::BatchResponse(bytes) => Self::BatchResponse(decode_batch(bytes)?),
            WireMessage::BatchRequest(digests) => Self::BatchRequest(check_digests(digests)?),
            WireMessage::ConfirmationRequest(digests) => Self::ConfirmationRequest(check_digests(digests)?),
            WireMessage::Confirmation(digests) => Self::Confirmation(check_digests(digests)?),
            WireMessage::Operation(operation) => match operation.iterate_vote_keys().count() {
                0..=MAX_KEY_COUNT => Self::Operation(operation),
                key_count => return Err(GossipError::TooManyKeys(key_count)),
            },
            WireMessage::ResponseEnd(count) => Self::ResponseEnd(count),
            WireMessage::Probe(id) => Self::Probe(id),
            WireMessage::ProbeReply(id) => Self::ProbeReply(id),
            WireMessage::Capacity(count) => Self::Capacity(count),
            WireMessage::OriginReport(origin) => Self::OriginReport(origin),
            WireMessage::BatchOffer(digest) => Self::BatchOffer(digest),
            WireMessage::CanonicalRequest(digest) => Self::CanonicalRequest(digest),
            WireMessage::CompactBatch(encoding, hints) => {
                let batch = match encoding {
                    BatchEncoding::Canonical(bytes) => decode_batch(bytes)?,
                    BatchEncoding::Compact(digest, bytes) => match expand_batch(&bytes, state) {
                        Err(ExpansionError::Malformed) => return Err(GossipError::CompactEncoding),
                        Err(ExpansionError::UnknownAccount) => return Ok(Self::BatchOffer(digest)),
                        // A wrong address can also make a transaction malformed.
                        Ok(bytes) => match decode_batch(bytes.into()) {
                            Ok(batch) if batch.get_digest() == digest => batch,
                            _ => return Ok(Self::BatchOffer(digest)),
                        },
                    },
                };
                let signature_count = batch.count_signatures();
                if !hints.is_empty() && hints.len() != signature_count {
                    return Err(GossipError::HintCount { hint_count: hints.len(), signature_count });
                }
                Self::CompactBatch(batch, hints.into_iter().map(Hint).collect())
            }
        })
    }

    /// Returns the encoding, which abbreviates no address.
    pub fn encode(&self) -> Bytes {
        let message = match self {
            Self::Batch(batch) => WireMessage::Batch(batch.as_bytes().into()),
            Self::BatchRequest(digests) => WireMessage::BatchRequest(digests.into()),
            Self::ConfirmationRequest(digests) => WireMessage::ConfirmationRequest(digests.into()),
            Self::Confirmation(digests) => WireMessage::Confirmation(digests.into()),
            Self::Operation(operation) => WireMessage::Operation(operation.clone()),
            Self::RelayRequest(batch) => WireMessage::RelayRequest(batch.as_bytes().into()),
            Self::BatchResponse(batch) => WireMessage::BatchResponse(batch.as_bytes().into()),
            Self::ResponseEnd(count) => WireMessage::ResponseEnd(*count),
            Self::Probe(id) => WireMessage::Probe(*id),
            Self::ProbeReply(id) => WireMessage::ProbeReply(*id),
            Self::Capacity(count) => WireMessage::Capacity(*count),
            Self::OriginReport(origin) => WireMessage::OriginReport(*origin),
            Self::BatchOffer(digest) => WireMessage::BatchOffer(*digest),
            Self::CanonicalRequest(digest) => WireMessage::CanonicalRequest(*digest),
            Self::Deferrable(message) => return mark_deferrable(&message.encode()),
            Self::CompactBatch(batch, hints) => {
                return CompactEncoder::new(batch, |addresses| vec![None; addresses.len()]).encode_message(hints);
            }
        };
        encode(&message).into()
    }
}
