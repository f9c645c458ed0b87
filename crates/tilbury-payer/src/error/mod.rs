//! The reasons for which an order stops.

mod control;
mod hold;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use tilbury_client::ClientError;
use tilbury_offer::QuoteError;
use tilbury_orders::IdError;
use tilbury_types::{Address, Height, ResultCode, TransactionId};

pub use self::control::ControlError;
pub use self::hold::HoldError;
use crate::signer::SignError;

/// An order has stopped. Only [`Self::Failed`], [`Self::Cancelled`] and [`Self::Expired`] prove that it is unpaid. Unless
/// the error [is unresolved](Self::is_unresolved), this call has left no transaction in flight.
#[derive(Debug, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum PayError {
    /// The order has this receipt with this code.
    #[error("transaction {0} failed with {1}, so only its fees were paid")]
    Failed(TransactionId, ResultCode),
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
    /// This account has used its key of a joined transaction for this receipt.
    #[error(
        "the joined transaction has not executed: account {0} has used its idempotency key for transaction {1}, so that \
         account's batch is paid, failed or cancelled without the others"
    )]
    #[strum(serialize = "conflict")]
    BrokenExchange(Address, TransactionId),
    /// As [`Self::BrokenExchange`], at gateways that do not serve the receipt.
    #[error("the joined transaction cannot execute: the gateways report that account {0} has used its idempotency key")]
    #[strum(serialize = "conflict")]
    RevokedExchange(Address),
    /// The account has since paid the recipient and amount of the failed rows at these lines, with these receipts.
    #[error(
        "{}. Each has failed, and that transaction has since paid its amount to its recipient. Remove those rows, or pass \
         --allow-repeat to pay them in addition",
        Vec::from_iter(.0.iter().map(|(line, id)| format!("line {line} may already be paid by {id}"))).join(", ")
    )]
    PossibleRepeat(BTreeMap<u64, TransactionId>),
    /// The ID may not be signed.
    #[error(transparent)]
    Id(#[from] IdError),
    /// The order needs a permanent key with this price.
    #[error(
        "an ID that is no UUIDv7 is remembered for ever, which costs {0} in addition to the fee; use a UUIDv7, or pass \
         --accept-key-price"
    )]
    KeyPrice(String),
    /// The fee of the row at `line_number` is out of proportion to it.
    #[error(
        "line {line_number}: the issuer charges up to {fee} as the fee and account price, above the limit of {limit}; \
         pass --accept-high-fee to pay that"
    )]
    HighFee {
        /// The row.
        line_number: u64,
        /// The fee and the account price.
        fee: String,
        /// The highest value that needs no confirmation.
        limit: String,
    },
    /// The row at this line has no fee that can be paid.
    #[error("line {0}: its asset does not exist, or its fee is above 10^19 base units")]
    UnknownFee(u64),
    /// The proven balance does not cover the due rows.
    #[error(
        "insufficient_funds: the unpaid amounts and fees exceed the balance of {balance} {asset_code} by {shortfall}"
    )]
    InsufficientFunds {
        /// The asset.
        asset_code: String,
        /// The proven balance.
        balance: String,
        /// The missing amount.
        shortfall: String,
    },
    /// A refund or redemption does not fit its payment.
    #[error("line {line_number} cannot refund or redeem transaction {original_id}: {problem}")]
    InvalidRefund {
        /// The row.
        line_number: u64,
        /// The payment.
        original_id: TransactionId,
        /// The cause.
        problem: RefundProblem,
    },
    /// The row at this line gives funds or a right to this address.
    #[error("line {0}: {1} is a small-order key, for which anyone can sign")]
    SmallOrderKey(u64, Address),
    /// The chain has an asset with this code, which the rows were read without.
    #[error("the rows were read without the chain's asset {0}, which they may name; run the command again")]
    OutdatedAssets(String),
    /// This release cannot submit the row at this line of a signed file.
    #[error(
        "no gateway serves a receipt of line {0}, and this release cannot submit its transaction: the file has expired, \
         another run has used its idempotency key, or an earlier release has built it and the account has changed \
         over. That does not prove that the line is unpaid. Build it again with --unsigned, under the same ID"
    )]
    OutdatedFile(u64),
    /// The chain has this protocol version, under which only release 0.5.0 can pay a name.
    #[error(
        "a changeover needs protocol version 6, and the chain has version {0}. Pay with release 0.5.0 until `tilbury \
         governance` shows version 6, then stop those payers, and run this command again"
    )]
    #[strum(serialize = "unsupported_version")]
    EarlyChangeover(u16),
    /// The input or the caller forbids sending, for this reason.
    #[error("{0}")]
    Refused(String),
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
        "cannot prove that release 0.5.0 has not paid this ID: {0}. Add a gateway that has the account's latest receipts, or \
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
    /// Receipts or journals that a check needs are missing, as this message describes.
    #[error("{0}")]
    HistoryGap(String),
    /// The signer or the gateways did not take the transaction, for this reason.
    #[error("the outcome is unknown: {0}")]
    #[strum(serialize = "unknown")]
    NotSent(String),
    /// [`crate::PayerConfig::timeout`] has passed.
    #[error("the order has no proven outcome, and may have executed; retry it under the same ID")]
    #[strum(serialize = "unknown")]
    TimedOut,
    /// The access token does not permit the order, according to this message.
    #[error("{0}")]
    Forbidden(String),
    /// The signer has failed.
    #[error("cannot sign: {0}")]
    #[strum(serialize = "signer_failed")]
    Signer(SignError),
    /// The journal or the changeover file at this path cannot be read, for this reason.
    #[error("cannot read {}: {}", .0.display(), .1)]
    #[strum(serialize = "storage_failed")]
    Storage(PathBuf, String),
    /// No gateway answers, or the trusted state is unusable. Concurrent orders can share the failed request.
    #[error(transparent)]
    #[strum(serialize = "chain_unavailable")]
    Client(#[from] Arc<ClientError>),
    /// An account cannot take its part.
    #[error(transparent)]
    Control(#[from] ControlError),
    /// A hold cannot be placed or ended.
    #[error(transparent)]
    Hold(#[from] HoldError),
    /// A quote cannot be created or accepted.
    #[error(transparent)]
    Quote(#[from] QuoteError),
    /// This error has occurred while the transaction with this receipt ID was in flight.
    #[error("{0}. Transaction {1} has no proven outcome, and may be paid")]
    Unresolved(Box<Self>, TransactionId),
}

impl From<ClientError> for PayError {
    fn from(error: ClientError) -> Self {
        Self::Client(error.into())
    }
}

impl PayError {
    /// Returns the error's stable name.
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::Unresolved(cause, _) => cause.get_code(),
            Self::Client(cause) if cause.is_forbidden() => "forbidden",
            Self::Id(cause) => cause.into(),
            Self::Control(cause) => cause.into(),
            Self::Hold(cause) => cause.into(),
            Self::Quote(cause) => cause.into(),
            _ => self.into(),
        }
    }

    /// Returns whether a transaction can be in flight, or there is a sign that the order has executed.
    pub fn is_unresolved(&self) -> bool {
        matches!(
            self,
            Self::Unresolved(..)
                | Self::TimedOut
                | Self::NotSent(_)
                | Self::KeyUsed
                | Self::UnprovenExpiry(_)
                | Self::UnprovenKey(_)
                | Self::DeadlinePassed
        )
    }

    /// Returns this error as one that leaves the result open, if the transaction with the receipt `sent_id` has none.
    pub(crate) fn mark_unresolved(self, sent_id: Option<TransactionId>) -> Self {
        match sent_id {
            Some(id) if !self.is_unresolved() => Self::Unresolved(self.into(), id),
            _ => self,
        }
    }

    /// Returns whether neither a later block nor another gateway can remove the cause.
    pub(crate) fn is_conclusive(&self) -> bool {
        matches!(
            self,
            Self::Cancelled(_)
                | Self::OtherContent(_)
                | Self::Signer(_)
                | Self::Client(_)
                | Self::SmallOrderKey(..)
                | Self::OutdatedAssets(_)
                | Self::Quote(QuoteError::NotConfirmed)
        )
    }
}

/// Why a refund or redemption is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RefundProblem {
    /// No gateway proves the payment, for this reason.
    #[error("its receipt is not proven: {0}")]
    Unproven(String),
    /// The payment has failed, or went to another account.
    #[error("it is not a successful payment to this account")]
    NotReceived,
    /// The payment came from this account.
    #[error("its sender is {0}, not the row's recipient")]
    WrongRecipient(Address),
    /// The payment had this amount.
    #[error("it paid {0}, and a refund must be in that asset and at most that amount")]
    WrongAmount(String),
    /// This amount of the payment is left.
    #[error("its earlier refunds leave only {0}")]
    AboveRemainder(String),
    /// The refund with this number has no receipt.
    #[error("refund {0} comes first, and no gateway serves its receipt")]
    MissingNumber(u32),
    /// This receipt has used the number.
    #[error("transaction {0} has used this refund number. A further refund needs the next --refund-number")]
    NumberUsed(TransactionId),
    /// The row at this line refunds the same payment.
    #[error("line {0} refunds it too")]
    RepeatedInInput(u64),
}
