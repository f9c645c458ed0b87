//! The constants and plain structures of the header.

use tilbury_light::{FinalityRule, Settings, VerifiedHeader};
use tilbury_types::{Address, Receipt, Reference};

/// Maximum size of any input. No answer of a gateway is larger.
pub const TILBURY_MAX_INPUT_SIZE: usize = 2_097_152;
/// Maximum size of a payment's reference.
pub const TILBURY_MAX_REFERENCE_SIZE: usize = 64;
/// The default of `max_clock_drift_ms`.
pub const TILBURY_DEFAULT_MAX_CLOCK_DRIFT_MS: u64 = 60_000;

// cbindgen reads only literals.
const _: () = assert!(TILBURY_MAX_INPUT_SIZE == tilbury_api::MAX_RESPONSE_BODY_SIZE);
const _: () = assert!(TILBURY_MAX_REFERENCE_SIZE == tilbury_types::MAX_SHORT_BYTES_LENGTH);
const _: () = assert!(TILBURY_DEFAULT_MAX_CLOCK_DRIFT_MS == tilbury_light::DEFAULT_MAX_CLOCK_DRIFT_MS);

/// An account.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TilburyAddress {
    /// Its Ed25519 public key.
    pub bytes: [u8; 32],
}

/// Choices that are made when a client is created, and stored with its state.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct TilburySettings {
    /// How far a block's timestamp may be ahead of the local clock.
    pub max_clock_drift_ms: u64,
    /// Whether commit certificates also make a block final, about one slot sooner.
    pub accepts_commit_certificates: bool,
    /// Whether `operator_key` is set. Without it, an expired or frozen client cannot recover.
    pub has_operator_key: bool,
    /// The account that signs checkpoint files.
    pub operator_key: TilburyAddress,
}

impl From<TilburySettings> for Settings {
    fn from(settings: TilburySettings) -> Self {
        let TilburySettings { max_clock_drift_ms, accepts_commit_certificates, has_operator_key, operator_key } =
            settings;
        Self {
            finality_rule: if accepts_commit_certificates { FinalityRule::Commit } else { FinalityRule::DirectChild },
            max_clock_drift_ms,
            operator_key: has_operator_key.then_some(Address(operator_key.bytes)),
        }
    }
}

/// A final block.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TilburyBlock {
    /// Its height.
    pub height: u64,
    /// Its Unix time.
    pub timestamp_ms: u64,
    /// Its hash.
    pub hash: [u8; 32],
}

impl From<&VerifiedHeader> for TilburyBlock {
    fn from(block: &VerifiedHeader) -> Self {
        Self { height: block.get_height().0, timestamp_ms: block.get_timestamp_ms(), hash: block.get_id().hash.0 }
    }
}

/// What a client trusts.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TilburyStatus {
    /// The chain.
    pub chain_id: [u8; 32],
    /// The highest final block.
    pub finalized: TilburyBlock,
    /// The term of the newest validator set, from which a catch-up starts.
    pub known_term: u64,
    /// The last Unix time at which the client is usable.
    pub expiry_ms: u64,
    /// Whether conflicting proofs have frozen the client.
    pub is_frozen: bool,
}

/// The lane that a terminal watches, and its progress.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TilburyLane {
    /// The merchant's account.
    pub address: TilburyAddress,
    /// The lane's number.
    pub lane: u16,
    /// The sequence number of the first payment on which the terminal has not acted, from 1.
    pub next_sequence: u64,
}

/// What a payment's reference is.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TilburyReferenceKind {
    /// The payment has none.
    None = 0,
    /// The merchant's invoice identifier.
    Invoice = 1,
    /// An address on the bridge's partner ledger.
    PartnerAddress = 2,
    /// The ID of the refunded transfer.
    Refund = 3,
}

/// A final, successful transfer to the watched lane.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TilburyPayment {
    /// Its position in the lane.
    pub sequence: u64,
    /// The amount, in base units of `asset`.
    pub amount: u64,
    /// The asset's index in the genesis document.
    pub asset: u16,
    /// The transaction's ID.
    pub id: [u8; 32],
    /// The payer.
    pub sender: TilburyAddress,
    /// The block that executed it.
    pub block: TilburyBlock,
    /// What `reference` is.
    pub reference_kind: TilburyReferenceKind,
    /// The number of bytes of `reference` that are used.
    pub reference_size: usize,
    /// Bytes that the payer chose. They are not terminated, and need not be text.
    pub reference: [u8; TILBURY_MAX_REFERENCE_SIZE],
}

impl TilburyPayment {
    /// Returns the payment of `receipt` if it is the next one of `lane`.
    pub(crate) fn from_receipt(receipt: &Receipt, block: &VerifiedHeader, lane: &TilburyLane) -> Option<Self> {
        let (transfer, sequence) = receipt.get_payment()?;
        if (transfer.recipient.0, transfer.lane.0, sequence) != (lane.address.bytes, lane.lane, lane.next_sequence) {
            return None;
        }
        let (reference_kind, reference_bytes) = match &transfer.reference {
            Reference::None => (TilburyReferenceKind::None, &[][..]),
            Reference::Invoice(bytes) => (TilburyReferenceKind::Invoice, bytes.as_slice()),
            Reference::PartnerAddress(bytes) => (TilburyReferenceKind::PartnerAddress, bytes.as_slice()),
            Reference::Refund(id) => (TilburyReferenceKind::Refund, &id.0[..]),
        };
        let mut reference = [0; TILBURY_MAX_REFERENCE_SIZE];
        reference[..reference_bytes.len()].copy_from_slice(reference_bytes);
        Some(Self {
            sequence,
            amount: transfer.amount.0,
            asset: transfer.asset.0,
            id: receipt.id.0,
            sender: TilburyAddress { bytes: receipt.sender.0 },
            block: block.into(),
            reference_kind,
            reference_size: reference_bytes.len(),
            reference,
        })
    }
}
