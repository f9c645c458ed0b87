//! The reasons for which an order stops.

mod control;
mod hold;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use tilbury_client::ClientError;
use tilbury_offer::QuoteError;
use tilbury_orders::{IdError, OrderError, RunError};
use tilbury_types::{Address, ResultCode, TransactionId};

pub use self::control::ControlError;
pub use self::hold::HoldError;
use crate::signer::SignError;

/// An order has stopped. Only [`Self::Failed`], [`OrderError::Cancelled`] and [`OrderError::Expired`] prove that it is unpaid. Unless
/// the error [is unresolved](Self::is_unresolved), this call has left no transaction in flight.
#[derive(Debug, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum PayError {
    /// The order has this receipt with this code.
    #[error("transaction {0} failed with {1}, so only its fees were paid")]
    Failed(TransactionId, ResultCode),
    /// The engine has stopped.
    #[error(transparent)]
    Order(#[from] OrderError),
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
    /// The customer has this receipt of the order, and this prevents the proof of which quote has yielded it.
    #[error(
        "the order has executed with the customer's transaction {0}, so no further quote can. No gateway proves whether that \
         was this quote: {1}"
    )]
    #[strum(serialize = "missing_receipts")]
    UnprovenQuote(TransactionId, String),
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
         over. That does not prove that the line is unpaid. Build it again with --unsigned under the same ID, or, if that \
         ID is of an earlier release, check the account's statement"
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
    /// Receipts or journals that a check needs are missing, as this message describes.
    #[error("{0}")]
    HistoryGap(String),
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
            Self::Order(cause) => cause.get_code(),
            Self::Control(cause) => cause.into(),
            Self::Hold(cause) => cause.into(),
            Self::Quote(cause) => cause.into(),
            _ => self.into(),
        }
    }

    /// Returns whether a transaction can be in flight, or there is a sign that the order has executed.
    pub fn is_unresolved(&self) -> bool {
        matches!(self, Self::Unresolved(..) | Self::UnprovenQuote(..))
            || self.get_order_error().is_some_and(OrderError::is_unresolved)
    }
}

impl From<IdError> for PayError {
    fn from(error: IdError) -> Self {
        Self::Order(error.into())
    }
}

impl RunError for PayError {
    fn get_order_error(&self) -> Option<&OrderError> {
        if let Self::Order(error) = self { Some(error) } else { None }
    }

    fn mark_unresolved(self, sent_id: Option<TransactionId>) -> Self {
        match sent_id {
            Some(id) if !self.is_unresolved() => Self::Unresolved(self.into(), id),
            _ => self,
        }
    }

    fn is_conclusive(&self) -> bool {
        match self {
            Self::Order(error) => error.is_conclusive(),
            Self::Signer(_) | Self::Client(_) | Self::SmallOrderKey(..) | Self::OutdatedAssets(_) => true,
            _ => matches!(self, Self::Quote(QuoteError::NotConfirmed)),
        }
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
