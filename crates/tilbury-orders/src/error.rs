//! The reasons for which the engine stops.

use tilbury_types::{Height, ResultCode, TransactionId};

use crate::MAX_TIME_LEAD_MS;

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
    /// The account has no [`Changeover`](crate::Changeover).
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

/// A run has stopped. Only [`Self::Cancelled`] and [`Self::Expired`] prove that the order pays nothing more.
#[derive(Clone, Debug, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum OrderError {
    /// This receipt has used the order's next key.
    #[error("transaction {0} has cancelled the order, so it pays no further row")]
    Cancelled(TransactionId),
    /// The account's receipts up to this block show that the order has not executed, and it no longer can.
    #[error("the order has expired without executing, as the account's receipts up to height {0} prove")]
    Expired(Height),
    /// The ID has this receipt, whose action no row has.
    #[error(
        "the ID has already executed transaction {0}, whose content the input does not have, so an unpaid row can be its \
         edit. Restore that content. Only if every row is a new payment, use a new ID"
    )]
    #[strum(serialize = "conflict")]
    OtherContent(TransactionId),
    /// The caller expects a final result, and the ID has this failure of a run that can be repeated.
    #[error(
        "the order has failed in transaction {0}, and `tilbury transfer` without --deadline or --no-retry would retry it. \
         Run that again, or cancel the order"
    )]
    #[strum(serialize = "conflict")]
    RetryableFailure(TransactionId),
    /// The ID may not be signed.
    #[error(transparent)]
    Id(#[from] IdError),
    /// The ledger has refused the transaction with this receipt and code.
    #[error("the ledger has refused transaction {0} with {1}, so its rows are not paid and its key is not used")]
    RefusedByLedger(TransactionId, ResultCode),
    /// The caller's deadline, or the expiry of its hold, has passed. An earlier attempt can have executed.
    #[error(
        "the outcome is unknown: the deadline or expiry has passed, so nothing more is sent, and no gateway serves a \
         receipt of the order. Cancel the order to get a final result"
    )]
    #[strum(serialize = "unknown")]
    DeadlinePassed,
    /// The order's signed transaction has expired, and the account's receipts up to this block show that it has not executed.
    #[error("the signed transaction has expired without executing, as the account's receipts up to height {0} prove")]
    TransactionExpired(Height),
    /// The account has not changed over, and this prevents the proof that release 0.5.0 has not paid the ID.
    #[error(
        "cannot prove that release 0.5.0 has not paid this ID: {0}. Add a gateway that has the account's receipts, or \
         run `tilbury account change-over`"
    )]
    #[strum(serialize = "missing_receipts")]
    UnprovenKey(String),
    /// The key is used, and its receipts are unavailable.
    #[error(
        "cannot tell what is already paid: the order's idempotency key was refused as used, but no gateway serves its \
         receipts. They are pruned, or belong to the chain from which this one was exported"
    )]
    #[strum(serialize = "missing_receipts")]
    KeyUsed,
    /// The order cannot execute any more, and this prevents the proof that it never has.
    #[error("this release cannot execute the order any more, and cannot prove that it is unpaid: {0}")]
    #[strum(serialize = "missing_receipts")]
    UnprovenExpiry(String),
    /// The signer or the gateways did not take the transaction, for this reason.
    #[error("the outcome is unknown: {0}")]
    #[strum(serialize = "unknown")]
    NotSent(String),
    /// The caller's timeout has passed.
    #[error("the order has no proven outcome, and may have executed; retry it under the same ID")]
    #[strum(serialize = "unknown")]
    TimedOut,
    /// The access token does not permit the order, according to this message.
    #[error("{0}")]
    Forbidden(String),
}

impl OrderError {
    /// Returns the error's stable name.
    pub fn get_code(&self) -> &'static str {
        if let Self::Id(cause) = self { cause.into() } else { self.into() }
    }

    /// Returns whether a transaction can be in flight, or there is a sign that the order has executed.
    pub fn is_unresolved(&self) -> bool {
        matches!(self.get_code(), "unknown" | "missing_receipts")
    }
}

/// The error of a [`crate::Chain`], and of the [`crate::PartBuilder`]s that run on it.
pub trait RunError: From<OrderError> + Send {
    /// Returns the engine's error, if this is one.
    fn get_order_error(&self) -> Option<&OrderError>;

    /// Returns this error as one that leaves the result open, if the transaction with the receipt `sent_id` has none.
    #[must_use]
    fn mark_unresolved(self, sent_id: Option<TransactionId>) -> Self;

    /// Returns whether neither a later block nor another gateway can remove the cause.
    fn is_conclusive(&self) -> bool;
}

impl RunError for OrderError {
    fn get_order_error(&self) -> Option<&OrderError> {
        Some(self)
    }

    fn mark_unresolved(self, sent_id: Option<TransactionId>) -> Self {
        if sent_id.is_some() && !self.is_unresolved() { Self::NotSent(self.to_string()) } else { self }
    }

    fn is_conclusive(&self) -> bool {
        matches!(self, Self::Cancelled(_) | Self::OtherContent(_))
    }
}
