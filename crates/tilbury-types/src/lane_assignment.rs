//! The payment with which an account assigns one of its lanes to a bridge's store.
//!
//! It is an ordinary transfer from the account to that lane, so it needs no rule of the ledger, and it has a sequence number
//! among the lane's payments. Only the account can be its sender.

use crate::{Address, Reference, TransactionId, Transfer};

/// The start of an assignment's reference. The ID of a real transaction has it with a probability of 2^-128.
const REFERENCE_PREFIX: [u8; 16] = *b"lane assignment.";

define_bytes! {
    /// The random ID of a bridge's database or of a sink's cursor.
    StoreId[16]
}

impl StoreId {
    /// Returns the reference of an assignment to this store. Earlier releases know its variant, and park the payment.
    pub fn to_reference(self) -> Reference {
        let mut id = TransactionId::ZERO;
        id.0[..16].copy_from_slice(&REFERENCE_PREFIX);
        id.0[16..].copy_from_slice(&self.0);
        Reference::Refund(id)
    }

    /// Returns the store that `reference` names, if it has the form of an assignment's.
    pub fn from_reference(reference: &Reference) -> Option<Self> {
        let Reference::Refund(id) = reference else { return None };
        id.0.strip_prefix(&REFERENCE_PREFIX)?.try_into().ok().map(Self)
    }

    /// Returns the store to which the payment `transfer` of `sender` assigns its lane, if it is an assignment.
    pub fn from_payment(sender: &Address, transfer: &Transfer) -> Option<Self> {
        Self::from_reference(&transfer.reference).filter(|_| *sender == transfer.recipient)
    }
}
