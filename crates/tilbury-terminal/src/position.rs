//! The position that a consumer leaves with its gateways. It reveals a rollback of the consumer's whole disk, and a clone.
//!
//! The consumer's storage has a random secret and its latest [`Position`]. Before it acts on payments, it stores the next
//! position durably, and then sends it to every gateway. At a start it sends the stored one again. A gateway replies with the
//! highest position that this secret has signed. Intact storage never lacks one, so a gateway can reveal a rollback, but cannot
//! invent one.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{Address, ChainId, Domain, Ed25519SecretKey, Ed25519Signature, Lane, encode};

/// How far a consumer may have come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Position {
    /// The recipient's account.
    pub address: Address,
    /// The recipient's lane.
    pub lane: Lane,
    /// It rises with each position of one consumer, and is below 2^63.
    pub counter: u64,
    /// A random number, which distinguishes the positions of two copies with an equal `counter`.
    pub nonce: u64,
    /// The consumer has processed no payment with this sequence number or a higher one.
    pub next_sequence: u64,
}

impl Position {
    fn to_message(self, chain_id: &ChainId) -> Vec<u8> {
        encode(&(Domain::ConsumerPosition as u8, chain_id, self))
    }

    /// Signs the position with the consumer's `secret`, which controls no funds.
    pub fn sign(self, chain_id: &ChainId, secret: [u8; 32]) -> SignedPosition {
        let key = Ed25519SecretKey::from_seed(secret);
        SignedPosition {
            position: self,
            consumer_key: key.get_address().0,
            signature: key.sign(&self.to_message(chain_id)),
        }
    }
}

/// The body of `POST /v1/positions`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedPosition {
    /// The signed content.
    pub position: Position,
    /// The Ed25519 public key of the consumer's secret.
    pub consumer_key: [u8; 32],
    /// Its signature of the domain, the chain ID and `position`.
    pub signature: Ed25519Signature,
}

impl SignedPosition {
    /// Returns whether `consumer_key` has signed `position` for the chain `chain_id`.
    pub fn is_valid(&self, chain_id: &ChainId) -> bool {
        self.signature.is_valid(&self.consumer_key, &self.position.to_message(chain_id))
    }

    /// Returns whether `other` proves that another copy of the consumer's storage has acted. `self` must be the latest stored
    /// position at the time of the call, because a delayed request can return a later position of the same copy.
    pub fn is_superseded_by(&self, other: &Self, chain_id: &ChainId) -> bool {
        other.consumer_key == self.consumer_key
            && other.position.counter >= self.position.counter
            && other.position != self.position
            && other.is_valid(chain_id)
    }
}

/// The response to `POST /v1/positions`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PositionReply {
    /// The first position with the highest `counter` that the gateway has received for the request's `consumer_key`.
    pub latest: SignedPosition,
    /// Whether the lane has a position with another `consumer_key`. Anyone who can read the lane can leave one, so this may
    /// refuse only a consumer's first start.
    pub has_other_consumer: bool,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_position_of_the_same_secret_and_chain_supersedes_another() {
        let (chain_id, secret) = (ChainId([1; 32]), [2; 32]);
        let position = Position { address: Address([3; 32]), lane: Lane(0), counter: 5, nonce: 0, next_sequence: 9 };
        let (own, later) = (position.sign(&chain_id, secret), Position { counter: 6, ..position });
        for (other, is_expected) in [
            (later.sign(&chain_id, secret), true),
            (Position { nonce: 1, ..position }.sign(&chain_id, secret), true),
            (own.clone(), false),
            (Position { counter: 4, ..position }.sign(&chain_id, secret), false),
            (later.sign(&chain_id, [4; 32]), false),
            (later.sign(&ChainId([4; 32]), secret), false),
            (SignedPosition { position: later, ..own.clone() }, false),
        ] {
            assert_eq!(own.is_superseded_by(&other, &chain_id), is_expected, "{other:?}");
        }
    }
}
