//! Notices: the receipts from which a recipient learns of every hold in its favour.
//!
//! They form the outgoing stream of a *notice account*, which has no key. So they have the proofs, the counter and the
//! subscriptions of any stream, and a stranger's hold adds nothing to the history that the recipient's payer must read.

use crate::{
    Address, Amount, Domain, HoldId, OpenHold, Receipt, ReceiptDetail, ResultCode, TransactionId, Transfer, decode,
    encode, hash_value,
};

const ADDRESS_PREFIX: [u8; 8] = *b"hold log";
pub(crate) const ID_SUFFIX: [u8; 10] = *b"holdnotice";

/// Returns the notice account of `recipient`. A notice account has none, because it would be a free new account.
pub fn derive_notice_address(recipient: &Address) -> Option<Address> {
    let mut address = Address(hash_value(Domain::NoticeAccount, recipient).0);
    address.0[..ADDRESS_PREFIX.len()].copy_from_slice(&ADDRESS_PREFIX);
    (!is_notice_address(recipient)).then_some(address)
}

/// Returns whether `address` has the form of a notice account.
pub fn is_notice_address(address: &Address) -> bool {
    address.0.starts_with(&ADDRESS_PREFIX)
}

/// The step that a notice reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub enum HoldStep {
    /// The amount is reserved.
    Placed,
    /// The recipient was paid. Its lane has that payment.
    Captured,
    /// The recipient has freed the amount.
    Released,
    /// The expiry has freed the amount.
    Expired,
}

/// One step of a hold.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HoldNotice {
    /// The hold.
    pub hold_id: HoldId,
    /// What has happened to it.
    pub step: HoldStep,
    /// The authorized payment, with the holder in place of the recipient.
    pub transfer: Transfer,
    /// See [`crate::Hold::expiry_s`].
    pub expiry_s: u32,
    /// Whether a capture needs a preimage.
    pub has_hash_lock: bool,
}

impl HoldNotice {
    /// Returns the notice of `step` of the hold `hold_id`.
    pub fn new(hold_id: HoldId, OpenHold { holder, hold }: &OpenHold, step: HoldStep) -> Self {
        let transfer = Transfer { recipient: *holder, ..hold.transfer.clone() };
        Self { hold_id, step, transfer, expiry_s: hold.expiry_s, has_hash_lock: hold.hash_lock.is_some() }
    }

    /// Returns the ID of the notice's receipt. It has the fields for which a receipt has no room.
    pub fn to_id(&self) -> TransactionId {
        let bytes = encode(&(self.hold_id, self.expiry_s, self.has_hash_lock, self.step, ID_SUFFIX));
        TransactionId(bytes.try_into().expect("the fields have 32 bytes"))
    }

    /// Returns the receipt with `outgoing_sequence` of the notice account `sender`.
    pub fn into_receipt(self, sender: Address, outgoing_sequence: u64) -> Receipt {
        let (id, detail) = (self.to_id(), ReceiptDetail::Transfer { transfer: self.transfer, incoming_sequence: 0 });
        Receipt { id, sender, outgoing_sequence, fee: Amount(0), code: ResultCode::HOLD_NOTICE, detail }
    }

    /// The inverse of [`Self::into_receipt`].
    pub fn from_receipt(receipt: &Receipt) -> Option<Self> {
        let (ResultCode::HOLD_NOTICE, ReceiptDetail::Transfer { transfer, .. }) = (receipt.code, &receipt.detail)
        else {
            return None;
        };
        let (hold_id, expiry_s, has_hash_lock, step) = decode(receipt.id.0.strip_suffix(&ID_SUFFIX)?).ok()?;
        Some(Self { hold_id, step, transfer: transfer.clone(), expiry_s, has_hash_lock })
    }
}
