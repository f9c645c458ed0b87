//! A transaction that stays in its encoding.
//!
//! Nearly every transaction is a *plain transfer*: a transfer with one `Ed25519` signature that is not an offline one.
//! Its fields are read at fixed offsets. Any other transaction is decoded when its fields are needed.

use alloc::string::ToString;

use borsh::BorshDeserialize;
use bytes::Bytes;

use crate::transaction::{OFFLINE_TAG, check_validity_window};
use crate::{
    Address, Amount, AssetId, BatchError, ChainId, DecodeError, Domain, Ed25519Signature, Lane, MAX_LANE_COUNT,
    Transaction, TransactionError, TransactionId, decode, encode, hash_bytes, is_small_order_key,
};

const SENDER_OFFSET: usize = 4;
const SALT_OFFSET: usize = 36;
const EXPIRY_OFFSET: usize = 44;
/// The offset of the action's tag, or of [`OFFLINE_TAG`].
const TAG_OFFSET: usize = 52;
const RECIPIENT_OFFSET: usize = 53;
const LANE_OFFSET: usize = 85;
const ASSET_OFFSET: usize = 87;
const AMOUNT_OFFSET: usize = 89;
const REFERENCE_OFFSET: usize = 97;
/// The size of `Authorization::Ed25519`.
const SINGLE_AUTHORIZATION_SIZE: usize = 65;
/// The size of a key with its signature in `Authorization::Multisignature`, and of the tag and the count before them.
const KEYED_SIGNATURE_SIZE: usize = 96;
const MULTISIGNATURE_HEADER_SIZE: usize = 5;

/// The fields of a plain transfer that execution reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlainTransfer {
    /// See [`crate::Transfer::lane`].
    pub lane: Lane,
    /// See [`crate::Transfer::asset`].
    pub asset: AssetId,
    /// See [`crate::Transfer::amount`].
    pub amount: Amount,
}

/// The lengths of a well-formed transaction at the start of a byte string.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct EntryLayout {
    pub(crate) length: u16,
    pub(crate) body_length: u16,
    is_plain_transfer: bool,
}

impl EntryLayout {
    /// Parses the transaction at the start of `bytes`.
    #[inline]
    pub(crate) fn parse_bytes(chain_id: &ChainId, bytes: &[u8]) -> Result<Self, BatchError> {
        if let Some(layout) = Self::parse_plain_transfer(chain_id, bytes) {
            return Ok(layout);
        }
        let mut remainder = bytes;
        let transaction = Transaction::deserialize(&mut remainder);
        let transaction = transaction.map_err(|error| DecodeError(error.to_string()))?;
        transaction.check_structure(chain_id)?;
        let length = bytes.len() - remainder.len();
        let body_length = length - encode(&transaction.authorization).len();
        Ok(Self { length: length as u16, body_length: body_length as u16, is_plain_transfer: false })
    }

    #[inline]
    pub(crate) fn count_signatures(&self) -> usize {
        (usize::from(self.length - self.body_length) / KEYED_SIGNATURE_SIZE).max(1)
    }

    #[inline]
    fn parse_plain_transfer(chain_id: &ChainId, bytes: &[u8]) -> Option<Self> {
        let reference_length = match *bytes.get(REFERENCE_OFFSET..)?.first_chunk()? {
            [0, _] => 1,
            [1 | 2, length] if usize::from(length) <= crate::MAX_SHORT_BYTES_LENGTH => 2 + usize::from(length),
            [3, _] => 33,
            _ => return None,
        };
        let body_length = REFERENCE_OFFSET + reference_length;
        let length = body_length + SINGLE_AUTHORIZATION_SIZE;
        let is_plain_transfer = bytes.len() >= length
            && read_array(bytes, 0) == chain_id.get_prefix()
            && (bytes[TAG_OFFSET], bytes[body_length]) == (0, 0)
            && u16::from_le_bytes(read_array(bytes, LANE_OFFSET)) < MAX_LANE_COUNT;
        is_plain_transfer.then_some(Self { length: length as u16, body_length: body_length as u16, is_plain_transfer })
    }
}

#[inline]
fn read_array<const LENGTH: usize>(bytes: &[u8], offset: usize) -> [u8; LENGTH] {
    *bytes[offset..].first_chunk().expect("parsing has checked the length of the transaction")
}

/// A well-formed transaction with its ID. Its signatures are not necessarily verified.
///
/// An entry of a [`crate::Batch`] shares that batch's bytes, and so does a clone of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BatchEntry {
    pub(crate) id: TransactionId,
    pub(crate) bytes: Bytes,
    pub(crate) layout: EntryLayout,
}

impl BatchEntry {
    /// Checks the structure of `transaction` and computes its ID.
    ///
    /// # Errors
    /// Returns [`TransactionError`] for a foreign chain or a field out of range.
    pub fn new(chain_id: &ChainId, transaction: Transaction) -> Result<Self, TransactionError> {
        transaction.check_structure(chain_id)?;
        let bytes = encode(&transaction);
        let layout =
            EntryLayout::parse_bytes(chain_id, &bytes).expect("a well-formed transaction has a valid encoding");
        let id =
            TransactionId(hash_bytes(Domain::TransactionId, &[&chain_id.0, &bytes[..layout.body_length.into()]]).0);
        Ok(Self { id, bytes: bytes.into(), layout })
    }

    /// Returns the transaction's ID.
    #[inline]
    pub fn get_id(&self) -> &TransactionId {
        &self.id
    }

    /// Returns the canonical encoding of the transaction.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Decodes the transaction. The other methods read single fields without that.
    pub fn to_transaction(&self) -> Transaction {
        decode(&self.bytes).expect("an entry holds a well-formed transaction")
    }

    /// Returns [`crate::TransactionBody::sender`].
    #[inline]
    pub fn get_sender(&self) -> Address {
        Address(read_array(&self.bytes, SENDER_OFFSET))
    }

    /// Returns [`crate::TransactionBody::salt`].
    #[inline]
    pub fn get_salt(&self) -> u64 {
        u64::from_le_bytes(read_array(&self.bytes, SALT_OFFSET))
    }

    /// Returns [`crate::TransactionBody::valid_until_ms`].
    #[inline]
    pub fn get_valid_until_ms(&self) -> u64 {
        u64::from_le_bytes(read_array(&self.bytes, EXPIRY_OFFSET))
    }

    /// Returns whether the transaction has [`crate::TransactionBody::offline_max_fee`].
    #[inline]
    pub fn is_offline(&self) -> bool {
        self.bytes[TAG_OFFSET] == OFFLINE_TAG
    }

    /// Returns the encoding of [`crate::TransactionBody::action`].
    #[inline]
    pub fn get_action_bytes(&self) -> &[u8] {
        let offset = TAG_OFFSET + if self.is_offline() { 1 + size_of::<Amount>() } else { 0 };
        &self.bytes[offset..self.layout.body_length.into()]
    }

    /// Returns the recipient if the action is a transfer, plain or not.
    #[inline]
    pub fn get_recipient(&self) -> Option<Address> {
        let action = self.get_action_bytes();
        (action[0] == 0).then(|| Address(read_array(action, RECIPIENT_OFFSET - TAG_OFFSET)))
    }

    /// Returns the transfer if the transaction is a plain transfer.
    #[inline]
    pub fn get_plain_transfer(&self) -> Option<PlainTransfer> {
        self.layout.is_plain_transfer.then(|| PlainTransfer {
            lane: Lane(u16::from_le_bytes(read_array(&self.bytes, LANE_OFFSET))),
            asset: AssetId(u16::from_le_bytes(read_array(&self.bytes, ASSET_OFFSET))),
            amount: Amount(u64::from_le_bytes(read_array(&self.bytes, AMOUNT_OFFSET))),
        })
    }

    /// See [`crate::Action::get_fee_asset`].
    #[inline]
    pub fn get_fee_asset(&self) -> AssetId {
        self.get_plain_transfer().map_or_else(|| self.to_transaction().body.action.get_fee_asset(), |it| it.asset)
    }

    /// See [`Transaction::needs_version_2`].
    #[inline]
    pub fn needs_version_2(&self) -> bool {
        !self.layout.is_plain_transfer && self.to_transaction().needs_version_2()
    }

    /// See [`crate::TransactionBody::check_window`].
    ///
    /// # Errors
    /// Returns [`TransactionError`] if `time_ms` is after or before the validity window.
    #[inline]
    pub fn check_window(&self, time_ms: u64) -> Result<(), TransactionError> {
        check_validity_window(self.get_valid_until_ms(), self.is_offline(), time_ms)
    }

    /// See [`crate::TransactionBody::check_keys`].
    ///
    /// # Errors
    /// Returns [`TransactionError::SmallOrderKey`] with the name of the field.
    #[inline]
    pub fn check_keys(&self) -> Result<(), TransactionError> {
        let is_ordinary = |key: Address| !is_small_order_key(&key.0);
        if is_ordinary(self.get_sender()) && self.get_recipient().is_some_and(is_ordinary) {
            return Ok(());
        }
        self.to_transaction().body.check_keys()
    }

    /// Iterates over the signatures with their keys.
    #[inline]
    pub fn iterate_signatures(&self) -> impl Iterator<Item = (Address, Ed25519Signature)> {
        let authorization = &self.bytes[self.layout.body_length.into()..];
        let single =
            (authorization[0] == 0).then(|| (self.get_sender(), Ed25519Signature(read_array(authorization, 1))));
        let items = if single.is_some() { &[][..] } else { &authorization[MULTISIGNATURE_HEADER_SIZE..] };
        let read_item =
            |item: &[u8]| (Address(read_array(item, 0)), Ed25519Signature(read_array(item, size_of::<Address>())));
        single.into_iter().chain(items.chunks_exact(KEYED_SIGNATURE_SIZE).map(read_item))
    }

    /// Returns the number of signatures, which is what the limits of batches and blocks count.
    #[inline]
    pub fn count_signatures(&self) -> usize {
        self.layout.count_signatures()
    }

    /// Verifies every signature. The ledger checks that their keys authorize the sender's account.
    ///
    /// # Errors
    /// Returns [`TransactionError::InvalidSignature`].
    pub fn verify_signature(&self) -> Result<(), TransactionError> {
        let message = self.id.to_message();
        let is_valid = self.iterate_signatures().all(|(key, signature)| signature.is_valid(&key.0, &message));
        is_valid.then_some(()).ok_or(TransactionError::InvalidSignature)
    }
}
