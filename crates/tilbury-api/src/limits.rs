//! Limits that every gateway applies.

use tilbury_types::{MAX_BATCH_TRANSACTION_COUNT, MAX_TRANSACTION_SIZE};

/// Maximum number of transactions in one submission.
pub const MAX_SUBMIT_TRANSACTION_COUNT: usize = MAX_BATCH_TRANSACTION_COUNT;
/// Maximum size of a binary submission.
pub const MAX_SUBMIT_MESSAGE_SIZE: usize = 16 + MAX_SUBMIT_TRANSACTION_COUNT * MAX_TRANSACTION_SIZE;
/// Maximum size of an HTTP request body. It fits the largest submission in JSON.
pub const MAX_REQUEST_BODY_SIZE: usize = 3 << 20;
/// Maximum number of unanswered messages that a gateway reads from one submission stream.
pub const MAX_SUBMIT_PIPELINE_DEPTH: usize = 16;
/// Maximum number of IDs in a [`crate::LookupRequest`].
pub const MAX_LOOKUP_ID_COUNT: usize = 8192;
/// Maximum number of receipts in a [`crate::ReceiptPage`].
pub const MAX_PAGE_RECEIPT_COUNT: usize = 256;
/// Maximum number of receipts in a [`crate::ServerMessage::Payment`].
pub const MAX_MESSAGE_RECEIPT_COUNT: usize = 64;
/// Maximum number of [`crate::ServerMessage::PendingReceipts`] that a client holds.
pub const MAX_PENDING_MESSAGE_COUNT: usize = 512;
/// Maximum size of their multiproofs. It fits the 75,000 payments per block of a payee that receives 100,000 per second.
pub const MAX_PENDING_SIZE: usize = 16 << 20;
/// Maximum number of additions or removals in a [`crate::MultiplexedRequest`].
pub const MAX_STREAM_CHANGE_COUNT: usize = 4096;
/// Maximum number of accounts in an [`crate::AccountsProof`]. Its size is at most [`MAX_RESPONSE_BODY_SIZE`].
pub const MAX_PROVEN_ACCOUNT_COUNT: usize = 256;
/// Maximum number of blocks plus receipts in one page of [`crate::ExportedBlock`]s.
pub const MAX_EXPORT_ITEM_COUNT: usize = 4096;
/// Upper bound of the size of a [`crate::ServerMessage`] and of a [`crate::SubmitReply`].
pub const MAX_SERVER_MESSAGE_SIZE: usize = 512 << 10;
/// Upper bound of the size of an HTTP response body, except [`crate::BlockContents`].
pub const MAX_RESPONSE_BODY_SIZE: usize = 2 << 20;
/// Default of [`crate::SubscriptionQuery::heartbeat_ms`].
pub const DEFAULT_HEARTBEAT_MS: u64 = 1000;
/// Minimum of [`crate::SubscriptionQuery::heartbeat_ms`].
pub const MIN_HEARTBEAT_MS: u64 = 100;
/// Maximum of [`crate::SubscriptionQuery::heartbeat_ms`].
pub const MAX_HEARTBEAT_MS: u64 = 60_000;
/// The `heartbeat_ms` from which a subscriber counts as idle, and gets handoffs only when a proof needs them.
pub const IDLE_HEARTBEAT_MS: u64 = 30_000;
/// Maximum time for which an idle subscriber's handoffs are deferred. It is also at most a quarter of the trusting period.
pub const MAX_HANDOFF_DEFERRAL_MS: u64 = 3_600_000;
/// Minimum time between the answers to two [`crate::ClientMessage::Audit`]s of one subscription.
pub const MIN_AUDIT_INTERVAL_MS: u64 = 100;
