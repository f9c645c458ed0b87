//! Errors with stable codes.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tilbury_types::{SkipReason, TransactionError};
use utoipa::ToSchema;

use crate::HeightRange;

/// The stable reason of a refusal. JSON carries the name in snake case, and Borsh the index: append new codes only.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// The path, query, body or message cannot be parsed, or a value is out of range.
    MalformedRequest,
    /// The body or a list exceeds its limit.
    RequestTooLarge,
    /// No such path or item exists.
    NotFound,
    /// The requested height or term, or a transaction's `previous` or its sender's account, is not final on this gateway yet.
    NotFinal,
    /// The item is older than the history that this gateway retains.
    Pruned,
    /// The gateway is behind the chain, and does not answer as current.
    NotCaughtUp,
    /// A queue or the connection limit is full.
    Overloaded,
    /// The client exceeds its request rate.
    RateLimited,
    /// The gateway failed, or is shutting down.
    Internal,
    /// The transaction is for another chain.
    ForeignChain,
    /// The transaction cannot be decoded, a field is out of range, or a block would skip it for the cause in the message.
    InvalidTransaction,
    /// The signature is not the sender's signature of the transaction ID.
    InvalidSignature,
    /// The transaction's `valid_until_ms` has passed.
    Expired,
    /// The transaction's `valid_until_ms` is too far ahead.
    ValidityTooLong,
    /// The evidence does not slash any validator.
    InvalidEvidence,
    /// Another transaction has used the idempotency key.
    KeyUsed,
    /// The deadline of the idempotency key has passed, or is too far ahead.
    InvalidDeadline,
    /// The asset's quota of idempotency keys is used up.
    QuotaExceeded,
    /// The gateway is restricted, and the request has no valid access token.
    Unauthorized,
    /// The access token does not permit the request.
    Forbidden,
}

impl ErrorCode {
    /// Returns the HTTP status of a response with this code.
    pub fn get_http_status(self) -> u16 {
        match self {
            Self::MalformedRequest => 400,
            Self::Unauthorized => 401,
            Self::Forbidden => 403,
            Self::NotFound | Self::NotFinal => 404,
            Self::Pruned => 410,
            Self::RequestTooLarge => 413,
            Self::ForeignChain
            | Self::InvalidTransaction
            | Self::InvalidSignature
            | Self::Expired
            | Self::ValidityTooLong
            | Self::InvalidEvidence
            | Self::KeyUsed
            | Self::InvalidDeadline
            | Self::QuotaExceeded => 422,
            Self::RateLimited => 429,
            Self::Internal => 500,
            Self::NotCaughtUp | Self::Overloaded => 503,
        }
    }

    /// Returns whether the refusal is due to this gateway's condition, so that a retry or another gateway can succeed.
    pub fn is_retryable(self) -> bool {
        matches!(self, Self::NotFinal | Self::NotCaughtUp | Self::Overloaded | Self::RateLimited | Self::Internal)
    }
}

impl fmt::Display for ErrorCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Serialize::serialize(self, formatter)
    }
}

/// A refusal by a gateway.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema, thiserror::Error,
)]
#[error("{code}: {message}")]
pub struct ApiError {
    /// The stable reason.
    pub code: ErrorCode,
    /// The cause with its values. The wording is not stable.
    pub message: String,
    /// With `not_found` for a receipt, the final blocks that were all searched. The refusal says nothing about others.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub searched_heights: Option<HeightRange>,
}

impl ApiError {
    /// Returns the error with `code` and `message`.
    pub fn new(code: ErrorCode, message: impl fmt::Display) -> Self {
        Self { code, message: message.to_string(), searched_heights: None }
    }

    /// Sets [`Self::searched_heights`], unless `heights` has no block.
    #[must_use]
    pub fn with_searched_heights(self, heights: HeightRange) -> Self {
        Self { searched_heights: (heights.first_height <= heights.last_height).then_some(heights), ..self }
    }
}

impl From<TransactionError> for ApiError {
    fn from(error: TransactionError) -> Self {
        let code = match error {
            TransactionError::ForeignChain(_) => ErrorCode::ForeignChain,
            TransactionError::Skipped(SkipReason::PreviousNotExecuted(_)) => ErrorCode::NotFinal,
            TransactionError::InvalidLane(_)
            | TransactionError::AddressTooLong(_)
            | TransactionError::InvalidKeyList(_)
            | TransactionError::InvalidThreshold { .. }
            | TransactionError::InvalidBlockLimit(_)
            | TransactionError::InvalidElectionLimits(_)
            | TransactionError::InvalidAssetDefinition
            | TransactionError::InvalidAssetLimits
            | TransactionError::InvalidCompound(_)
            | TransactionError::Skipped(_)
            | TransactionError::SmallOrderKey(_) => ErrorCode::InvalidTransaction,
            TransactionError::InvalidSignature => ErrorCode::InvalidSignature,
            TransactionError::Expired { .. } => ErrorCode::Expired,
            TransactionError::ValidityTooLong { .. } | TransactionError::OfflineValidityTooLong { .. } => {
                ErrorCode::ValidityTooLong
            }
        };
        Self::new(code, error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn code_names_and_indices_are_stable() {
        let names: Vec<String> = (0..=u8::MAX)
            .map_while(|index| tilbury_types::decode::<ErrorCode>(&[index]).ok())
            .map(|code| code.to_string())
            .collect();
        assert_eq!(
            names.join(" "),
            "malformed_request request_too_large not_found not_final pruned not_caught_up overloaded rate_limited \
             internal foreign_chain invalid_transaction invalid_signature expired validity_too_long invalid_evidence \
             key_used invalid_deadline quota_exceeded unauthorized forbidden"
        );
        let json = serde_json::to_string(&ApiError::new(ErrorCode::NotCaughtUp, "syncing")).unwrap();
        assert_eq!(json, r#"{"code":"not_caught_up","message":"syncing"}"#);
    }
}
