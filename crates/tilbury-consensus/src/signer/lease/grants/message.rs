//! The encodings of grants and of their requests.

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{
    BlsPublicKey, BlsSignature, ChainId, Domain, Hash, Height, NetworkKey, SignerBitmap, Term, encode,
};

use crate::StatementSignature;
use crate::signer::{SignerEffect, SignerMessage};

/// Asks seats for their leases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GrantRequest {
    /// The key of the process, which signs the request.
    pub vote_key: BlsPublicKey,
    /// As in [`crate::LeaseRequest`].
    pub request_id: Hash,
    /// The slot clock of the process. It orders the requests of different processes, and limits replays.
    pub clock_ms: u64,
    /// The number of earlier requests of the process. It orders them, even if the clock steps back.
    pub sequence_number: u64,
}

impl GrantRequest {
    /// Returns the bytes that `vote_key` signs on the chain `chain_id`.
    pub fn to_message(&self, chain_id: &ChainId) -> Vec<u8> {
        encode(&(Domain::GrantRequest as u8, chain_id, self))
    }
}

/// The lease that `grantor` gives to the process of `request`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Grant {
    /// The request.
    pub request: GrantRequest,
    /// The key that signs the grant.
    pub grantor: BlsPublicKey,
    /// The grantor's final height.
    pub finalized_height: Height,
    /// As in [`crate::LeaseResponse`].
    pub statements: Vec<StatementSignature>,
}

impl Grant {
    /// Returns the bytes that `grantor` signs on the chain `chain_id`.
    pub fn to_message(&self, chain_id: &ChainId) -> Vec<u8> {
        encode(&(Domain::Grant as u8, chain_id, self))
    }
}

/// The four hops of a grant. Variants are kind tags: append new ones and never reorder them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum GrantMessage {
    /// From the requester to a few seats that it has sessions with.
    Request {
        /// The request.
        request: GrantRequest,
        /// Its signature.
        signature: BlsSignature,
        /// The requester's open term.
        term: Term,
        /// The seats of `term` to which the recipient forwards the request.
        seats: SignerBitmap,
    },
    /// From a relay, which has verified the signature, to a seat.
    ForwardedRequest(GrantRequest, BlsSignature),
    /// From the grantor to each relay of the request.
    Grant(Grant, BlsSignature),
    /// From a relay, which has not verified the signature, to the requester.
    ForwardedGrant(Grant, BlsSignature),
}

impl GrantMessage {
    pub(super) fn into_effect(self, to: NetworkKey) -> SignerEffect {
        SignerEffect::Send { to, message: SignerMessage::Grant(Box::new(self)) }
    }
}
