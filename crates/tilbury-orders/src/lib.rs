//! The rules by which every payer executes an order once. They do no I/O, so the Rust payer and the npm package share them.
//!
//! An *order* is a list of legs, its *rows*, with an [`OrderId`]. It executes in *parts*: instructions whose idempotency
//! keys are derived from the ID and the numbers 0, 1, 2 and so on. A payer signs part N only after it has subtracted the
//! proven receipts of all lower parts, which [`OrderState`] does. The ledger executes each key once for as long as the ID
//! can execute. So a payer from which a gateway hides part N is refused, and needs no stored state.

#![forbid(unsafe_code)]

mod id;
mod migrations;
mod refund_record;
mod state;

pub use id::{MAX_TIME_LEAD_MS, OrderId, compute_checksum, has_opaque_receipt};
pub use migrations::{Changeover, ChangeoverError, EarlierOrders, KeyDigest};
pub use refund_record::{build_refund_record, is_refund_record};
pub use state::{Conflict, OrderState, RowReceipt};

/// The reason why no part of an order may be signed. An earlier attempt can still have executed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum IdError {
    /// The chain has this version, which lacks idempotency keys.
    #[error("an order ID needs protocol version 4, and the chain has version {0}; upgrade the chain first")]
    #[strum(serialize = "unsupported_version")]
    NeedsKeys(u16),
    /// The chain has this version, which lacks permanent keys.
    #[error(
        "an ID that is no UUIDv7 needs protocol version 6, and the chain has version {0}. Use a UUIDv7, or pay with \
         release 0.5.0 until the chain's authority has scheduled version 6"
    )]
    #[strum(serialize = "unsupported_version")]
    NeedsPermanentKeys(u16),
    /// The account has no [`Changeover`].
    #[error(
        "release 0.5.0 or an earlier one can have paid this ID, and the chain has forgotten its keys. Stop those payers \
         of the account, run `tilbury account change-over` once, and give its file to each payer"
    )]
    ChangeoverRequired,
    /// The order was sent before the account's changeover.
    #[error(
        "release 0.5.0 or an earlier one has used this ID, so the chain would not refuse a repetition. After the account's \
         changeover, check its statement, and send what is unpaid under a new ID"
    )]
    EarlierOrder,
    /// The time of the ID is this many milliseconds after the latest verified block.
    #[error("the time in the ID is {0} ms after the latest verified block, above the limit of {MAX_TIME_LEAD_MS} ms")]
    FutureId(u64),
    /// The receipt could not show which action a timed ID has executed.
    #[error("a UUIDv7 cannot identify a staking action or a setting; use another name, or none")]
    #[strum(serialize = "refused")]
    OpaqueAction,
}
