//! Copies of transactions for a second gateway while the first is slow (`journal/submission-hedging.md`).
//!
//! A slow gateway keeps getting its transactions, so a wrong judgment costs duplicates and never delays a payment. Only
//! a large sender, whose duplicates would load the network, sends its new transactions elsewhere instead.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tilbury_api::Refusal;
use tokio::time::timeout;

use super::{Shared, Submission, sum_window_sizes};
use crate::clock::get_monotonic_time_ms;
use crate::{Gateway, GatewayError, get_unix_time_ms};

/// Time beyond a gateway's round trip after which its response is late.
const MAX_RESPONSE_DELAY: Duration = Duration::from_millis(150);
/// The round trip that is assumed until a gateway has answered.
const DEFAULT_ROUND_TRIP: Duration = Duration::from_millis(300);
/// The delivery delay above which a gateway is slow.
const MAX_DELIVERY_DELAY: Duration = Duration::from_millis(350);
/// Time before a reported delivery delay began in which accepted transactions can be delayed too. The gateway's probes are
/// 250 ms apart, and a batch that has left it can still wait in a relay of its region.
const REPORT_AGE: Duration = Duration::from_millis(600);
/// Time for which a gateway counts as slow after the last sign of it.
const SLOW_DURATION_MS: u64 = 1000;
/// A full request above this size is part of an upload, which can exceed [`MAX_RESPONSE_DELAY`] on a healthy link.
const MAX_HEDGED_REQUEST_SIZE: usize = 32;
/// A sender with more pending transactions diverts its new ones from a slow gateway, and does not copy them.
const MAX_DUPLICATING_PENDING_COUNT: usize = 8192;

/// What has become of a transaction's copy.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CopyState {
    InFlight,
    /// It is in flight, and its original was refused, so its own answer decides.
    Promoted,
    Accepted,
    Failed,
}

/// A copy is sent once. Only its original is retained, retried and reported, unless that is refused first.
#[derive(Clone)]
pub(super) enum Role {
    Single,
    Original(Arc<Mutex<CopyState>>),
    Copy(Arc<Mutex<CopyState>>),
}

impl Submission {
    /// Records the end of an attempt, and returns whether the submitter is still responsible for this submission.
    pub(super) fn finish_attempt(&mut self, is_accepted: bool) -> bool {
        let Role::Copy(state) = self.role.clone() else { return true };
        let next_state = if is_accepted { CopyState::Accepted } else { CopyState::Failed };
        let is_promoted = std::mem::replace(&mut *state.lock(), next_state) == CopyState::Promoted;
        self.role = Role::Original(Arc::new(Mutex::new(CopyState::Failed)));
        is_promoted
    }

    /// Returns whether the copy of this refused submission is in flight, and takes its place.
    pub(super) fn defer_to_copy(&mut self) -> bool {
        let Role::Original(state) = &self.role else { return false };
        let mut state = state.lock();
        self.was_accepted |= *state == CopyState::Accepted;
        if *state == CopyState::InFlight {
            *state = CopyState::Promoted;
        }
        *state == CopyState::Promoted
    }

    fn is_single(&self) -> bool {
        matches!(self.role, Role::Single)
    }
}

/// Whether one gateway answers in time.
#[derive(Default)]
pub(super) struct Timeliness {
    /// The monotonic time until which the gateway is slow.
    slow_until_ms: AtomicU64,
    /// The monotonic time at which the newest submission that was answered in time was sent. A status does not count,
    /// because a gateway answers it without its node.
    timely_request_time_ms: AtomicU64,
    has_copies: AtomicBool,
}

impl Timeliness {
    pub(super) fn is_slow(&self) -> bool {
        self.slow_until_ms.load(Ordering::Relaxed) > get_monotonic_time_ms()
    }

    /// Returns whether the gateway has got copies since the previous call.
    pub(super) fn take_has_copies(&self) -> bool {
        self.has_copies.swap(false, Ordering::Relaxed)
    }

    fn mark_slow(&self) {
        self.slow_until_ms.store(get_monotonic_time_ms() + SLOW_DURATION_MS, Ordering::Relaxed);
    }

    /// Awaits `request` to `gateway`. When its response becomes late, it calls `handle_delay` with whether the whole
    /// gateway is slow. It is not if a later submission was answered in time: then this one has lost a packet.
    pub(super) async fn watch_response<T>(
        &self,
        gateway: &Gateway,
        request: impl Future<Output = Result<T, GatewayError>>,
        handle_delay: impl FnOnce(bool),
    ) -> Result<T, GatewayError> {
        let (start_time_ms, mut request) = (get_monotonic_time_ms(), pin!(request));
        let round_trip = gateway.get_round_trip().unwrap_or(DEFAULT_ROUND_TRIP);
        if let Ok(result) = timeout(round_trip + MAX_RESPONSE_DELAY, &mut request).await {
            return result;
        }
        let is_slow = self.timely_request_time_ms.load(Ordering::Relaxed) <= start_time_ms;
        if is_slow {
            self.mark_slow();
        }
        handle_delay(is_slow);
        let result = request.await;
        if is_slow && self.timely_request_time_ms.load(Ordering::Relaxed) <= start_time_ms {
            self.mark_slow();
        }
        result
    }
}

impl Shared {
    pub(super) fn is_timely(&self, index: usize) -> bool {
        self.pool.is_available(index) && !self.routes[index].timeliness.is_slow()
    }

    /// Posts `body`, which encodes `submissions`, to the gateway at `index`. If the response is late, it sends copies: to
    /// another gateway if this one is slow, and otherwise to this one, on another connection.
    pub(super) async fn post_with_hedge(
        &self,
        index: usize,
        body: Bytes,
        submissions: &mut [Submission],
        is_full: bool,
    ) -> Result<Vec<Refusal>, GatewayError> {
        let route = &self.routes[index];
        let request = route.gateway.post_submission(body);
        if is_full && sum_window_sizes(submissions) > MAX_HEDGED_REQUEST_SIZE {
            return request.await;
        }
        let mut timely_start_ms = get_monotonic_time_ms();
        let handle_delay = |is_slow| {
            timely_start_ms = 0;
            if is_slow { self.send_copies(index, submissions) } else { self.enqueue_copies(index, submissions) }
        };
        let result = route.timeliness.watch_response(&route.gateway, request, handle_delay).await;
        route.timeliness.timely_request_time_ms.fetch_max(timely_start_ms, Ordering::Relaxed);
        result
    }

    /// Marks the gateway at `index` as slow if it reports so, and copies the transactions that it has not delivered yet.
    pub(super) fn check_delivery_delay(&self, index: usize) {
        let (route, delivery_delay) = (&self.routes[index], self.routes[index].gateway.get_delivery_delay());
        if delivery_delay > MAX_DELIVERY_DELAY {
            route.timeliness.mark_slow();
            let since_ms = get_unix_time_ms().saturating_sub((delivery_delay + REPORT_AGE).as_millis() as u64);
            let mut unsettled = route.unsettled.lock();
            let recent = unsettled.iter_mut().rev().take_while(|(accepted_ms, _)| *accepted_ms >= since_ms);
            // A request's transactions get their copies from its last one backwards, or all at once.
            let uncopied = recent.map(|(_, submissions)| submissions).filter(|submissions| submissions[0].is_single());
            self.send_copies(index, uncopied.flatten());
        }
    }

    /// Iterates over the timely gateways other than the one at `index`, from the next one on.
    pub(super) fn iterate_timely_indices(&self, index: usize) -> impl Iterator<Item = usize> {
        let indices = (1..self.routes.len()).map(move |offset| (index + offset) % self.routes.len());
        indices.filter(|index| self.is_timely(*index))
    }

    /// Returns the timely gateways that are the least likely to share the fault of the one at `slow_index`, nearest first.
    /// Another gateway of its region shows the same delay only once it has been given transactions.
    fn list_alternatives(&self, slow_index: usize) -> Vec<usize> {
        let mut indices = self.pool.select_independent_indices(slow_index, self.iterate_timely_indices(slow_index));
        indices.sort_by_cached_key(|index| self.routes[*index].gateway.get_round_trip().unwrap_or(DEFAULT_ROUND_TRIP));
        indices
    }

    /// Queues the new `submission` of the slow gateway at `slow_index`.
    pub(super) fn hedge_submission(&self, slow_index: usize, mut submission: Submission) {
        if self.pending_count.load(Ordering::Relaxed) > MAX_DUPLICATING_PENDING_COUNT {
            return self.divert_submission(slow_index, submission);
        }
        self.send_copies(slow_index, [&mut submission]);
        self.enqueue_submission(slow_index, submission);
    }

    /// Queues the unsent `submission` for another gateway than the one at `slow_index`, if one is timely. The nearest one
    /// alone might not carry two gateways' load, and the farthest adds a detour, so it is a random one of the nearer half.
    pub(super) fn divert_submission(&self, slow_index: usize, submission: Submission) {
        let indices = self.list_alternatives(slow_index);
        let index = indices[..indices.len().div_ceil(2)].choose(&mut rand::rng());
        self.enqueue_submission(index.copied().unwrap_or(slow_index), submission);
    }

    /// Copies `submissions` of the gateway at `slow_index` to the nearest timely gateway, if there is one.
    fn send_copies<'a>(&self, slow_index: usize, submissions: impl IntoIterator<Item = &'a mut Submission>) {
        if let Some(&index) = self.list_alternatives(slow_index).first() {
            self.enqueue_copies(index, submissions);
        }
    }

    fn enqueue_copies<'a>(&self, index: usize, submissions: impl IntoIterator<Item = &'a mut Submission>) {
        for submission in submissions.into_iter().filter(|submission| submission.is_single()) {
            let state = Arc::new(Mutex::new(CopyState::InFlight));
            submission.role = Role::Original(state.clone());
            self.routes[index].timeliness.has_copies.store(true, Ordering::Relaxed);
            self.enqueue_submission(index, Submission { role: Role::Copy(state), ..submission.clone() });
        }
    }
}
