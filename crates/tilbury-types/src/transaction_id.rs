//! The identifier of a transaction, which its signatures cover.

use crate::Domain;

define_bytes! {
    /// The hash of the chain ID and a [`crate::TransactionBody`]. It executes at most once.
    TransactionId[32]
}

impl TransactionId {
    /// Returns the bytes that the sender signs.
    pub fn to_message(&self) -> [u8; 33] {
        let mut message = [Domain::Authorization as u8; 33];
        message[1..].copy_from_slice(&self.0);
        message
    }
}
