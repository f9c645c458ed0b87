//! The signatures of a transaction, and the sets of keys that can authorize an account's transactions.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Address, Ed25519Signature, MAX_SIGNER_COUNT, TransactionError, is_small_order_key};

/// Consent to a transaction ID. Every signature is of [`crate::TransactionId::to_message`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Authorization {
    /// A signature by the key that is the sender's address.
    Ed25519(Ed25519Signature),
    /// Signatures by 1 to [`MAX_SIGNER_COUNT`] keys, in strictly ascending order of key. It needs protocol version 2.
    ///
    /// The parties of a compound transaction share one list, of up to [`crate::MAX_COMPOUND_SIGNATURE_COUNT`] keys.
    Multisignature(Vec<(Address, Ed25519Signature)>),
}

impl Authorization {
    /// Combines `signatures`, which can be in any order. It keeps one signature per key.
    pub fn combine_signatures(mut signatures: Vec<(Address, Ed25519Signature)>) -> Self {
        signatures.sort_unstable();
        signatures.dedup_by_key(|(key, _)| *key);
        Self::Multisignature(signatures)
    }

    pub(crate) fn check_structure(&self, max_count: usize) -> Result<(), TransactionError> {
        match self {
            Self::Multisignature(signatures) if !is_valid_key_list(signatures.iter().map(|it| &it.0), max_count) => {
                Err(TransactionError::InvalidKeyList("signatures"))
            }
            _ => Ok(()),
        }
    }
}

/// The keys that authorize an account's transactions. The key that is its address has no right unless it is listed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SignerSet {
    /// Number of keys that must sign, from 1 to the number of keys.
    pub threshold: u8,
    /// 1 to [`MAX_SIGNER_COUNT`] public keys, in strictly ascending order.
    pub keys: Vec<Address>,
}

impl SignerSet {
    /// Returns the set of `keys`, which can be in any order.
    ///
    /// # Errors
    /// Returns [`TransactionError`] if a key is repeated, or if `threshold` or the number of keys is out of range.
    pub fn new(threshold: u8, mut keys: Vec<Address>) -> Result<Self, TransactionError> {
        keys.sort_unstable();
        let signers = Self { threshold, keys };
        signers.check_structure().map(|()| signers)
    }

    pub(crate) fn check_structure(&self) -> Result<(), TransactionError> {
        if !is_valid_key_list(self.keys.iter(), MAX_SIGNER_COUNT) {
            return Err(TransactionError::InvalidKeyList("signers"));
        }
        if !(1..=self.keys.len()).contains(&self.threshold.into()) {
            return Err(TransactionError::InvalidThreshold { threshold: self.threshold, key_count: self.keys.len() });
        }
        Ok(())
    }
}

fn is_valid_key_list<'a>(keys: impl ExactSizeIterator<Item = &'a Address>, max_count: usize) -> bool {
    (1..=max_count).contains(&keys.len()) && keys.is_sorted_by(|first, second| first < second)
}

pub(crate) fn check_key(field_name: &'static str, key: &[u8; 32]) -> Result<(), TransactionError> {
    if is_small_order_key(key) { Err(TransactionError::SmallOrderKey(field_name)) } else { Ok(()) }
}
