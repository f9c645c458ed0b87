//! The work of concurrent calls that waits for a shared request.

use std::sync::Arc;

use futures_util::future::{BoxFuture, WeakShared};
use tilbury_client::ClientError;
use tilbury_orders::{Audit, Submission};
use tilbury_types::ReceiptPrefix;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// A part whose attempt has started.
pub(super) struct QueuedPart {
    pub(super) submission: Submission,
    pub(super) prefix: ReceiptPrefix,
    pub(super) gateway_index: usize,
}

pub(super) struct QueuedLookup {
    pub(super) prefix: ReceiptPrefix,
    pub(super) answer: oneshot::Sender<bool>,
}

pub(super) type PollResult = Result<Arc<Audit>, Arc<ClientError>>;

/// A poll that answers every call before its `start_time`.
pub(super) struct AuditPoll {
    pub(super) start_time: Instant,
    pub(super) result: WeakShared<BoxFuture<'static, PollResult>>,
}
