//! Submission of transactions, and the look-up of their states.
//!
//! "Accepted" means that the gateway verified the transaction and will pass it to its peers. Only a receipt's proof shows
//! that it executed. Resubmitting the same signed bytes, to any gateway, is accepted and executes at most once.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tilbury_types::{DecodeError, Height, ResultCode, Transaction, TransactionId, decode};
use utoipa::ToSchema;

use crate::ApiError;

/// The header in which the answer to a submission over HTTP has [`crate::Status::delivery_delay_ms`].
pub const DELIVERY_DELAY_HEADER: &str = "tilbury-delivery-delay-ms";

/// The header in which such an answer has the time after which to retry the transactions that are refused as `overloaded`.
pub const RETRY_DELAY_HEADER: &str = "tilbury-retry-after-ms";

/// The header and the value with which a look-up accepts the state `queued` (RFC 7240). Other look-ups get `unknown`.
pub const QUEUED_PREFERENCE: (&str, &str) = ("prefer", "queued");

/// The refusal of one transaction of a binary submission. Transactions without a refusal are accepted.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Refusal {
    /// The transaction's index in the submission.
    pub index: u32,
    /// The reason.
    pub error: ApiError,
}

/// A client's message on the submission stream.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SubmitMessage {
    /// Chosen by the client, and repeated in the reply.
    pub request_id: u64,
    /// At most [`crate::MAX_SUBMIT_TRANSACTION_COUNT`] transactions.
    pub transactions: Vec<Transaction>,
}

/// A gateway's answer to a [`SubmitMessage`]. Replies can arrive in any order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SubmitReply {
    /// The message's `request_id`, or zero if the message is too short to have one.
    pub request_id: u64,
    /// The refused transactions in ascending order of index, or the refusal of the whole message.
    pub result: Result<Vec<Refusal>, ApiError>,
}

impl SubmitReply {
    /// Decodes a reply on [`crate::paths::SUBMISSION_STREAM_WITH_DELAY`], and the [`crate::Status::delivery_delay_ms`]
    /// that follows it if the gateway has one.
    ///
    /// # Errors
    /// Returns [`DecodeError`] if `bytes` is neither.
    pub fn decode_with_delay(bytes: &[u8]) -> Result<(Self, Option<u32>), DecodeError> {
        decode(bytes).map(|(reply, delay_ms)| (reply, Some(delay_ms))).or_else(|_| Ok((decode(bytes)?, None)))
    }
}

/// A submission in JSON.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SubmitRequest {
    /// The canonical encoding of each signed transaction, in hexadecimal.
    pub transactions: Vec<String>,
}

/// The answer to a submission in JSON.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SubmitResponse {
    /// One result per transaction, in the order of the request.
    pub results: Vec<SubmitResult>,
}

/// The result of submitting one transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SubmitResult {
    /// The transaction's ID, unless it cannot be decoded.
    #[schema(value_type = Option<String>)]
    pub id: Option<TransactionId>,
    /// The ID of the first receipt, if the first instruction has an idempotency key. If a block refuses that key, the
    /// receipt has `id` instead.
    #[schema(value_type = Option<String>)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub receipt_id: Option<TransactionId>,
    /// Whether the gateway passed the transaction to its peers.
    pub is_accepted: bool,
    /// The reason, if it is not accepted.
    pub error: Option<ApiError>,
}

/// A request for the states of many transactions.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LookupRequest {
    /// The gateway may skip blocks below this height. A finalized height from before the first submission makes the
    /// look-up faster.
    pub from_height: Height,
    /// At most [`crate::MAX_LOOKUP_ID_COUNT`] receipt IDs. See [`SubmitResult::receipt_id`].
    pub ids: Vec<TransactionId>,
}

/// What a gateway knows about a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum TransactionState {
    /// No retained block has a receipt for it. It may still be waiting for a block.
    Unknown,
    /// It executed in a block that is not final yet.
    Pending,
    /// It executed in a final block.
    Final {
        /// The block's height.
        height: Height,
        /// The receipt's result.
        code: ResultCode,
    },
    /// This gateway has accepted it, and offers it to the validators until it expires. See [`QUEUED_PREFERENCE`].
    Queued,
}
