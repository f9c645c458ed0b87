//! The errors of an order.

use std::sync::Arc;

use crate::{FinalReceipt, PayError, RefundProblem};

/// An order has no result. Another attempt, earlier or at another client, can still have executed it.
#[derive(Debug, thiserror::Error)]
pub enum OrderError {
    /// The key has this receipt.
    #[error("the key has executed with other content or another deadline, as receipt {}", .0.receipt.id)]
    Conflict(Arc<FinalReceipt>),
    /// No attempt can execute any more.
    #[error(
        "the deadline has passed, and no gateway serves a receipt of the key. Only the account's outgoing receipts prove that it has none"
    )]
    DeadlinePassed,
    /// The signer or the gateways did not take the order's transaction.
    #[error("the outcome is unknown: {0}")]
    NotSent(String),
    /// The access token does not permit the order.
    #[error("{0}")]
    Forbidden(String),
    /// The account's receipts from this sequence number on can include one of the order, or an earlier refund of its payment.
    #[error(
        "cannot tell what is already paid: no gateway has the account's receipt {0}, which can belong to this order. Add a \
         gateway that retains it, or use `tilbury transfer` with a journal"
    )]
    HistoryGap(u64),
    /// The refund does not fit its payment.
    #[error("the payment cannot be refunded: {0}")]
    InvalidRefund(RefundProblem),
    /// An error that batches have too.
    #[error(transparent)]
    Payer(#[from] PayError),
}

impl From<tilbury_client::ClientError> for OrderError {
    fn from(error: tilbury_client::ClientError) -> Self {
        Self::Payer(error.into())
    }
}

impl OrderError {
    /// Returns the error's stable name.
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::Conflict(_) => "conflict",
            Self::DeadlinePassed => "deadline_passed",
            Self::NotSent(_) => "unknown",
            Self::Forbidden(_) => "forbidden",
            Self::HistoryGap(_) => "history_gap",
            Self::InvalidRefund(_) => "invalid_refund",
            Self::Payer(error) => error.get_code(),
        }
    }
}
