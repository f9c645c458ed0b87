//! Submission of signed transactions, with idempotent retry and gateway failover.
//!
//! A transaction ID executes at most once, so resubmitting the same bytes is always safe. A gateway's acceptance is
//! not durable: the gateway can stop before its peers have the transaction. The submitter therefore retains an accepted
//! transaction until that gateway has finalized a later block, and resubmits it to another gateway if the first one
//! fails or falls behind. This is a liveness mechanism. Only a proof tells what happened to a transaction.

mod hedging;
mod monitor;
pub(crate) mod retries;
mod send_window;

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;
use tilbury_api::{ApiError, ErrorCode};
use tilbury_types::{ChainParameters, MAX_TRANSACTION_SIZE, Transaction, encode};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use self::hedging::{Role, Timeliness};
use self::retries::{RetryBudget, compute_retry_delay};
use self::send_window::SendWindow;
use crate::error::describe_refusal;
use crate::gateway::{Gateway, GatewayPool, encode_submission};
use crate::{GatewayError, get_unix_time_ms};

/// Minimum time between two partly filled requests to one gateway. A transaction after a longer gap is sent at once.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_millis(1);
/// Time between two checks whether a gateway with a full window has become slow.
const DIVERSION_INTERVAL: Duration = Duration::from_millis(20);

/// Settings of a [`Submitter`].
#[derive(Clone, Debug)]
pub struct SubmitterConfig {
    /// Maximum number of transactions that are queued, in flight or retained.
    pub max_pending_count: usize,
    /// Number of retries of a transaction that gateways refuse because of overload, before it is reported as refused.
    pub max_overload_retry_count: u32,
    /// Time without any answer after which a gateway counts as unavailable.
    pub response_timeout: Duration,
}

impl Default for SubmitterConfig {
    fn default() -> Self {
        Self {
            max_pending_count: 1_000_000,
            max_overload_retry_count: u32::MAX,
            response_timeout: Duration::from_millis(1500),
        }
    }
}

/// Why the submitter stopped sending a transaction. This is no proof that the transaction will not execute.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RefusalReason {
    /// Every gateway refused the transaction, or the overload retries are exhausted.
    #[error("the gateway refused the transaction: {}", describe_refusal(.0))]
    Gateway(ApiError),
    /// The transaction's validity ended before a gateway that follows the chain accepted it.
    #[error("valid_until_ms passed before a gateway that follows the chain accepted the transaction")]
    Expired,
}

/// A transaction that the submitter has stopped sending.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    /// The `tag` that was passed to [`Submitter::submit_transaction`].
    pub tag: u64,
    /// Whether a gateway had accepted an earlier attempt or a copy, so that the transaction has probably executed.
    pub was_accepted: bool,
    /// The cause.
    pub reason: RefusalReason,
}

/// The submitter holds `max_pending_count` transactions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the submitter already holds max_pending_count {0} transactions")]
pub struct QueueFullError(pub usize);

/// Sends transactions to gateways. Clones share the queues, and dropping the last clone stops all retries.
#[derive(Clone)]
pub struct Submitter {
    shared: Arc<Shared>,
    _drop_guard: Arc<DropGuard>,
}

#[derive(Clone)]
struct Submission {
    bytes: Vec<u8>,
    tag: u64,
    valid_until_ms: u64,
    was_accepted: bool,
    /// Number of gateways that have refused it before its first delayed retry.
    attempt_count: usize,
    delayed_retry_count: u32,
    overload_count: u32,
    refusal_count: usize,
    role: Role,
}

impl Submission {
    /// Returns the number of transactions as which it counts in a [`SendWindow`]. One with many legs counts by its size.
    fn compute_window_size(&self) -> usize {
        self.bytes.len().div_ceil(MAX_TRANSACTION_SIZE)
    }
}

fn sum_window_sizes(submissions: &[Submission]) -> usize {
    submissions.iter().map(Submission::compute_window_size).sum()
}

/// The submitter's state for one gateway. `Shared::pending_count` bounds both queues.
struct Route {
    gateway: Arc<Gateway>,
    queue: mpsc::UnboundedSender<Submission>,
    /// Accepted transactions with their time of acceptance, oldest first.
    unsettled: Mutex<VecDeque<(u64, Vec<Submission>)>>,
    window: SendWindow,
    timeliness: Timeliness,
}

struct Shared {
    pool: GatewayPool,
    routes: Vec<Route>,
    parameters: ChainParameters,
    config: SubmitterConfig,
    pending_count: AtomicUsize,
    retry_budget: RetryBudget,
    report_refusal: Box<dyn Fn(Refusal) + Send + Sync>,
    cancellation: CancellationToken,
}

impl Submitter {
    /// Starts the submitter's tasks on the current Tokio runtime. They call `report_refusal`, which must not block.
    pub fn start(
        pool: &GatewayPool,
        parameters: ChainParameters,
        config: SubmitterConfig,
        report_refusal: impl Fn(Refusal) + Send + Sync + 'static,
    ) -> Self {
        let create_route = |gateway: &Arc<Gateway>| {
            let (queue, receiver) = mpsc::unbounded_channel();
            let window = SendWindow::new(config.response_timeout);
            (
                Route {
                    gateway: gateway.clone(),
                    queue,
                    unsettled: Mutex::default(),
                    window,
                    timeliness: Timeliness::default(),
                },
                receiver,
            )
        };
        let (routes, receivers): (_, Vec<_>) = pool.get_gateways().iter().map(create_route).unzip();
        let cancellation = CancellationToken::new();
        let drop_guard = Arc::new(cancellation.clone().drop_guard());
        let report_refusal = Box::new(report_refusal);
        let pending_count = AtomicUsize::new(0);
        let shared = Arc::new(Shared {
            pool: pool.clone(),
            routes,
            parameters,
            config,
            pending_count,
            retry_budget: RetryBudget::default(),
            report_refusal,
            cancellation,
        });
        for (index, receiver) in receivers.into_iter().enumerate() {
            shared.spawn_task(shared.clone().dispatch_requests(index, receiver));
            shared.spawn_task(shared.clone().monitor_gateway(index));
        }
        Self { shared, _drop_guard: drop_guard }
    }

    /// Queues `transaction` for the first available gateway from `gateway_index` on, modulo the number of gateways.
    /// It does not block, and any thread can call it. `tag` identifies the transaction in a [`Refusal`].
    ///
    /// # Errors
    /// Returns [`QueueFullError`] if the submitter holds `max_pending_count` transactions.
    pub fn submit_transaction(
        &self,
        transaction: &Transaction,
        gateway_index: usize,
        tag: u64,
    ) -> Result<(), QueueFullError> {
        let shared = &self.shared;
        if shared.pending_count.fetch_add(1, Ordering::Relaxed) >= shared.config.max_pending_count {
            shared.pending_count.fetch_sub(1, Ordering::Relaxed);
            return Err(QueueFullError(shared.config.max_pending_count));
        }
        let submission = Submission {
            bytes: encode(transaction),
            tag,
            valid_until_ms: transaction.body.valid_until_ms,
            was_accepted: false,
            attempt_count: 0,
            delayed_retry_count: 0,
            overload_count: 0,
            refusal_count: 0,
            role: Role::Single,
        };
        let gateway_index = gateway_index % shared.routes.len();
        let gateway_index = shared.pool.find_available_index(gateway_index).unwrap_or(gateway_index);
        match shared.routes[gateway_index].timeliness.is_slow() {
            true => shared.hedge_submission(gateway_index, submission),
            false => shared.enqueue_submission(gateway_index, submission),
        }
        Ok(())
    }

    /// Returns the number of transactions that are queued, in flight or retained for resubmission.
    pub fn get_pending_count(&self) -> usize {
        self.shared.pending_count.load(Ordering::Relaxed)
    }
}

fn is_overload(error: &ApiError) -> bool {
    matches!(error.code, ErrorCode::Overloaded | ErrorCode::RateLimited)
}

impl Shared {
    fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.cancellation.clone().run_until_cancelled_owned(task));
    }

    fn enqueue_submission(&self, index: usize, submission: Submission) {
        // The receiver is closed only after cancellation, which discards all submissions.
        let _ = self.routes[index].queue.send(submission);
    }

    fn refuse_submission(&self, mut submission: Submission, reason: RefusalReason) {
        if !submission.finish_attempt(false) || submission.defer_to_copy() {
            return;
        }
        (self.report_refusal)(Refusal { tag: submission.tag, was_accepted: submission.was_accepted, reason });
        self.pending_count.fetch_sub(1, Ordering::Relaxed);
    }

    /// Queues `submissions` for the next gateway after `failed_index`, after at least `delay`.
    fn resubmit_transactions(self: &Arc<Self>, failed_index: usize, mut submissions: Vec<Submission>, delay: Duration) {
        submissions.retain_mut(|submission| submission.finish_attempt(false));
        if submissions.is_empty() {
            return;
        }
        let shared = self.clone();
        self.spawn_task(async move {
            let next_index = (failed_index + 1) % shared.routes.len();
            let is_any_available = shared.pool.find_available_index(next_index).is_some();
            sleep(if is_any_available { delay } else { compute_retry_delay(1, delay) }).await;
            let index = shared.pool.find_available_index(next_index).unwrap_or(next_index);
            submissions.into_iter().for_each(|submission| shared.enqueue_submission(index, submission));
        });
    }

    /// Returns those of `submissions` that can still execute.
    fn refuse_expired_submissions(&self, mut submissions: Vec<Submission>) -> Vec<Submission> {
        let now_ms = get_unix_time_ms();
        for submission in submissions.extract_if(.., |submission| submission.valid_until_ms < now_ms) {
            self.refuse_submission(submission, RefusalReason::Expired);
        }
        submissions
    }

    fn mark_unavailable(&self, index: usize, cause: GatewayError) {
        let route = &self.routes[index];
        if self.pool.set_available(index, false) {
            tracing::warn!(gateway = %route.gateway, %cause, "gateway is unavailable for submission");
        }
    }

    /// Marks the gateway at `index` as unavailable, and resubmits the transactions that it has not settled.
    fn fail_over(self: &Arc<Self>, index: usize, cause: GatewayError) {
        self.mark_unavailable(index, cause);
        let unsettled = std::mem::take(&mut *self.routes[index].unsettled.lock());
        // The newest transactions are the least likely to have reached another node.
        let submissions = unsettled.into_iter().rev().flat_map(|(_, submissions)| submissions).collect();
        self.resubmit_transactions(index, submissions, Duration::ZERO);
    }

    /// As [`SendWindow::wait_for_capacity`]. Meanwhile, the queue of a slow or unavailable gateway moves to timely ones.
    async fn wait_for_capacity(&self, index: usize, receiver: &mut mpsc::UnboundedReceiver<Submission>) -> usize {
        loop {
            if let Ok(capacity) = timeout(DIVERSION_INTERVAL, self.routes[index].window.wait_for_capacity()).await {
                return capacity;
            }
            if !self.is_timely(index) && self.iterate_timely_indices(index).next().is_some() {
                let queued = (0..receiver.len()).map_while(|_| receiver.try_recv().ok());
                queued.for_each(|submission| self.divert_submission(index, submission));
            }
        }
    }

    async fn dispatch_requests(self: Arc<Self>, index: usize, mut receiver: mpsc::UnboundedReceiver<Submission>) {
        let window = &self.routes[index].window;
        loop {
            let (capacity, mut submissions) = (self.wait_for_capacity(index, &mut receiver).await, Vec::new());
            let (mut next, mut request_size) = (receiver.recv().await, 0);
            while let Some(submission) = next {
                request_size += submission.compute_window_size();
                submissions.push(submission);
                next = if request_size < capacity { receiver.try_recv().ok() } else { None };
            }
            if self.pool.find_available_index(index).is_some_and(|available_index| available_index != index) {
                self.resubmit_transactions(index, submissions, Duration::ZERO);
                continue;
            }
            let (is_full, next_request_time) = (request_size >= capacity, Instant::now() + MIN_REQUEST_INTERVAL);
            // On a slow link, a transaction can expire in the queue.
            let submissions = self.refuse_expired_submissions(submissions);
            if submissions.is_empty() {
                continue;
            }
            window.reserve_capacity(sum_window_sizes(&submissions));
            let shared = self.clone();
            self.spawn_task(async move { shared.send_request(index, submissions, is_full).await });
            if !is_full {
                sleep_until(next_request_time).await;
            }
        }
    }

    async fn send_request(self: &Arc<Self>, index: usize, mut submissions: Vec<Submission>, is_full: bool) {
        let route = &self.routes[index];
        let body = encode_submission(submissions.iter().map(|submission| submission.bytes.as_slice()));
        let (transaction_count, request) =
            (sum_window_sizes(&submissions), self.post_with_hedge(index, body, &mut submissions, is_full));
        let mut refusals: HashMap<_, _> = match route.window.await_response(transaction_count, request).await {
            Ok(refusals) => refusals.into_iter().map(|refusal| (refusal.index as usize, refusal.error)).collect(),
            Err(GatewayError::Refused(error)) if is_overload(&error) => {
                (0..submissions.len()).map(|submission_index| (submission_index, error.clone())).collect()
            }
            Err(cause) => {
                match cause {
                    // A slow gateway still has what it accepted, and repeating all of it would add to an overload.
                    GatewayError::Timeout(_) => self.mark_unavailable(index, cause),
                    _ => self.fail_over(index, cause),
                }
                return self.resubmit_transactions(index, submissions, Duration::ZERO);
            }
        };
        let (mut accepted, mut retried) = (Vec::with_capacity(submissions.len()), Vec::new());
        let mut failed_retry_count = 0;
        for (submission_index, mut submission) in submissions.into_iter().enumerate() {
            if !submission.finish_attempt(!refusals.contains_key(&submission_index)) {
                continue;
            }
            let Some(error) = refusals.remove(&submission_index) else {
                submission.was_accepted = true;
                accepted.push(submission);
                continue;
            };
            if submission.delayed_retry_count == 0 {
                failed_retry_count += usize::from(submission.attempt_count > 0);
                submission.attempt_count += 1;
            }
            // One gateway's refusal can be false, so every gateway gets an attempt.
            let is_exhausted = if is_overload(&error) {
                submission.overload_count = submission.overload_count.saturating_add(1);
                submission.overload_count > self.config.max_overload_retry_count
            } else {
                submission.refusal_count += usize::from(!error.code.is_retryable());
                submission.refusal_count >= self.routes.len()
            };
            if is_exhausted {
                self.refuse_submission(submission, RefusalReason::Gateway(error));
            } else {
                retried.push(submission);
            }
        }
        self.retry_budget.record_response(accepted.len(), failed_retry_count);
        if !accepted.is_empty() {
            route.unsettled.lock().push_back((get_unix_time_ms(), accepted));
        }
        self.check_delivery_delay(index);
        self.retry_transactions(index, retried);
    }

    /// Submits again what the gateway at `index` has refused: at once while there is a gateway that has not refused it and
    /// the budget allows that, and otherwise with exponential backoff.
    fn retry_transactions(self: &Arc<Self>, index: usize, submissions: Vec<Submission>) {
        let has_budget = self.retry_budget.allows_retry(submissions.len());
        let is_immediate =
            |it: &Submission| has_budget && it.delayed_retry_count == 0 && it.attempt_count < self.routes.len();
        let (immediate, mut delayed): (_, Vec<_>) = submissions.into_iter().partition(is_immediate);
        self.resubmit_transactions(index, immediate, Duration::ZERO);
        delayed.iter_mut().for_each(|it| it.delayed_retry_count = it.delayed_retry_count.saturating_add(1));
        // A new transaction must not inherit the backoff of an old one.
        for (retry_count, group) in delayed.into_iter().into_group_map_by(|it| it.delayed_retry_count) {
            let delay = compute_retry_delay(retry_count, self.routes[index].gateway.get_retry_delay());
            self.resubmit_transactions(index, group, delay);
        }
    }
}
