//! Holds: amounts that stay in the holder's balance, and that only their recipient can take or free before an expiry.
//!
//! Besides the receipts of its legs, a hold has two in the holder's outgoing stream, whose IDs follow from its own.
//! The *terms receipt* proves that it was placed, and the *end receipt* how it ended.

use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest, Sha256};

use crate::hash::Hash;
use crate::{
    Amount, AssetId, Domain, Receipt, ReceiptDetail, Reference, ResultCode, ShortBytes, TransactionId, Transfer,
    decode, encode, hash_value,
};

/// Maximum distance from a block's timestamp to the expiry of a hold that it places.
pub const MAX_HOLD_LIFETIME_S: u32 = 92 * 24 * 60 * 60;

const TERMS_SUFFIX: [u8; 16] = *b"terms of a hold.";
const END_SUFFIX: [u8; 16] = *b"end of the hold.";

define_bytes! {
    /// Identifies a hold. See [`Hold::compute_id`].
    HoldId[16]
}

impl HoldId {
    /// Returns the ID of the hold without a request whose leg has the receipt `receipt_id`.
    pub fn derive(receipt_id: &TransactionId) -> Self {
        Self(hash_value(Domain::HoldId, receipt_id).to_prefix())
    }

    /// Returns the ID of the hold's terms receipt.
    pub fn to_terms_id(self) -> TransactionId {
        self.append_suffix(TERMS_SUFFIX)
    }

    /// Returns the ID of the hold's end receipt.
    pub fn to_end_id(self) -> TransactionId {
        self.append_suffix(END_SUFFIX)
    }

    /// Returns the hold whose terms receipt, end receipt or notice has `receipt_id`. A payment with such an ID is a capture.
    pub fn from_receipt_id(receipt_id: &TransactionId) -> Option<Self> {
        let id = Self(Hash(receipt_id.0).to_prefix());
        ([id.to_terms_id(), id.to_end_id()].contains(receipt_id)
            || receipt_id.0.ends_with(&crate::hold_notice::ID_SUFFIX))
        .then_some(id)
    }

    /// Returns the reference in the receipt of a leg that captures or releases this hold.
    pub fn to_reference(self) -> Reference {
        encode_reference(&self)
    }

    /// The inverse of [`Self::to_reference`].
    pub fn from_reference(reference: &Reference) -> Option<Self> {
        decode_reference(reference)
    }

    fn append_suffix(self, suffix: [u8; 16]) -> TransactionId {
        TransactionId([self.0, suffix].as_flattened().try_into().expect("two halves have 32 bytes"))
    }
}

/// The content of [`crate::Leg::Hold`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hold {
    /// The payment that a capture of the whole amount makes.
    pub transfer: Transfer,
    /// The last Unix second in which the recipient can capture or release the hold.
    pub expiry_s: u32,
    /// The result of [`compute_hash_lock`] for the preimage that a capture must have.
    pub hash_lock: Option<Hash>,
    /// Set if the recipient has requested the hold: the last Unix second in which it can be placed, by one account only.
    pub request_expiry_s: Option<u32>,
}

impl Hold {
    /// Returns the hash that identifies the request of this hold, whichever account places it.
    pub fn compute_request_digest(&self) -> Hash {
        hash_value(Domain::HoldRequest, self)
    }

    /// Returns the ID of a requested hold. The recipient knows it before the hold is placed.
    pub fn compute_requested_id(&self) -> Option<HoldId> {
        self.request_expiry_s.map(|_| HoldId(self.compute_request_digest().to_prefix()))
    }

    /// Returns whether no block with the timestamp `time_ms` or a later one can place this requested hold.
    pub fn has_request_expired(&self, time_ms: u64) -> bool {
        self.request_expiry_s.is_some_and(|expiry_s| time_ms / 1000 > expiry_s.into())
    }

    /// Returns the ID of this hold, whose leg has the receipt `receipt_id`.
    pub fn compute_id(&self, receipt_id: &TransactionId) -> HoldId {
        self.compute_requested_id().unwrap_or_else(|| HoldId::derive(receipt_id))
    }

    /// Returns what the reference of the terms receipt encodes.
    pub fn to_terms(&self) -> HoldTerms {
        let reference_hash = HoldTerms::hash_reference(&self.transfer.reference);
        HoldTerms { expiry_s: self.expiry_s, hash_lock: self.hash_lock, reference_hash }
    }

    /// Returns the transfer that the terms receipt shows.
    pub fn to_terms_transfer(&self) -> Transfer {
        Transfer { reference: encode_reference(&self.to_terms()), ..self.transfer }
    }
}

/// The fields of a hold that replace its reference in the terms receipt, because receipts cannot gain fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HoldTerms {
    /// See [`Hold::expiry_s`].
    pub expiry_s: u32,
    /// See [`Hold::hash_lock`].
    pub hash_lock: Option<Hash>,
    /// The result of [`Self::hash_reference`].
    pub reference_hash: [u8; 24],
}

impl HoldTerms {
    /// Returns the commitment to a hold's `reference`.
    pub fn hash_reference(reference: &Reference) -> [u8; 24] {
        hash_value(Domain::HoldReference, reference).to_prefix()
    }

    /// Returns the transfer that `receipt` shows and the terms in its reference, if it is a terms receipt.
    pub fn from_receipt(receipt: &Receipt) -> Option<(&Transfer, Self)> {
        match &receipt.detail {
            ReceiptDetail::Transfer { transfer, .. } if receipt.code == ResultCode::HOLD_TERMS => {
                Some((transfer, decode_reference(&transfer.reference)?))
            }
            _ => None,
        }
    }
}

/// The content of [`crate::Leg::Capture`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Capture {
    /// The hold, whose recipient must be the leg's owner.
    pub hold_id: HoldId,
    /// The asset of the hold, and of the fee.
    pub asset: AssetId,
    /// The amount to pay, up to that of the hold. The remainder is freed.
    pub amount: Amount,
    /// The preimage of the hash lock. It is ignored if the hold has none.
    pub preimage: ShortBytes,
}

/// Returns the SHA-256 of `preimage`. It has no domain tag, so that another ledger can use the same lock.
pub fn compute_hash_lock(preimage: &[u8]) -> Hash {
    Hash(Sha256::digest(preimage).into())
}

fn encode_reference(value: &impl BorshSerialize) -> Reference {
    Reference::Invoice(ShortBytes::new(&encode(value)).expect("an ID or terms have at most 61 bytes"))
}

fn decode_reference<T: BorshDeserialize>(reference: &Reference) -> Option<T> {
    if let Reference::Invoice(bytes) = reference { decode(bytes.as_slice()).ok() } else { None }
}
