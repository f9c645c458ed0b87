//! When a connection sends an audit, and when the answer is overdue.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures_util::FutureExt;
use tokio::time::{Instant, Sleep, sleep_until};

use crate::GatewayError;

/// The rate in bytes per second of the slowest link on which a backlog causes no timeout.
const MIN_DOWNLOAD_RATE: u32 = 8000;

pub(super) struct AuditSchedule {
    /// The time of the next audit or, if one is pending, its deadline.
    timer: Option<Pin<Box<Sleep>>>,
    /// The timeout of the pending audit.
    pending_timeout: Option<Duration>,
    interval: Option<Duration>,
}

impl AuditSchedule {
    /// Creates a schedule with no audit due.
    pub(super) fn new(interval: Option<Duration>) -> Self {
        Self { timer: None, pending_timeout: None, interval }
    }

    /// Makes an audit due within `delay`, unless one is pending.
    pub(super) fn request_audit(&mut self, delay: Duration) {
        let due_time = Instant::now() + delay;
        if self.pending_timeout.is_none() && self.timer.as_ref().is_none_or(|timer| due_time < timer.deadline()) {
            self.timer = Some(Box::pin(sleep_until(due_time)));
        }
    }

    /// Makes an audit due within `fraction` of the interval, if there is an interval.
    pub(super) fn request_periodic_audit(&mut self, fraction: f64) {
        if let Some(interval) = self.interval {
            self.request_audit(interval.mul_f64(fraction));
        }
    }

    /// Is ready when an audit is due, which must then be answered within `timeout`. Fails if that answer is overdue.
    pub(super) fn poll_due(&mut self, context: &mut Context<'_>, timeout: Duration) -> Poll<Result<(), GatewayError>> {
        let Some(timer) = &mut self.timer else { return Poll::Pending };
        // The comparison keeps an endless stream of messages from postponing the timer.
        if timer.deadline() > Instant::now() {
            ready!(timer.poll_unpin(context));
        }
        if let Some(expired_timeout) = self.pending_timeout.replace(timeout) {
            return Poll::Ready(Err(GatewayError::Timeout(expired_timeout)));
        }
        timer.as_mut().reset(Instant::now() + timeout);
        Poll::Ready(Ok(()))
    }

    /// Extends a pending audit's deadline. Its answer follows the backlog, so the client's own time does not count.
    pub(super) fn exclude_time(&mut self, duration: Duration) {
        if let (Some(timer), Some(_)) = (&mut self.timer, self.pending_timeout) {
            let deadline = timer.deadline() + duration;
            timer.as_mut().reset(deadline);
        }
    }

    /// Extends a pending audit's deadline for `size` bytes of the backlog, to at most its timeout from now.
    pub(super) fn exclude_download(&mut self, size: usize) {
        if let (Some(timer), Some(timeout)) = (&self.timer, self.pending_timeout) {
            let max_duration = (Instant::now() + timeout).saturating_duration_since(timer.deadline());
            self.exclude_time(max_duration.min(Duration::from_secs(size as u64) / MIN_DOWNLOAD_RATE));
        }
    }

    /// Ends the pending audit, and schedules the next with jitter, so that clients which connected together drift apart.
    pub(super) fn record_answer(&mut self) -> Result<(), GatewayError> {
        self.pending_timeout.take().ok_or_else(|| GatewayError::Malformed("account proof answers no audit".into()))?;
        self.timer = None;
        self.request_periodic_audit(rand::random_range(0.75..1.25));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn audit_waits_behind_a_backlog_but_not_behind_a_trickle() {
        for (rate, expected_duration_s) in [(100_000, 60), (100, 5)] {
            let (mut audits, mut context) = (AuditSchedule::new(None), Context::from_waker(std::task::Waker::noop()));
            audits.request_audit(Duration::ZERO);
            let mut duration_s = 0;
            while duration_s < 60
                && !matches!(audits.poll_due(&mut context, Duration::from_millis(4500)), Poll::Ready(Err(_)))
            {
                tokio::time::advance(Duration::from_secs(1)).await;
                audits.exclude_download(rate);
                duration_s += 1;
            }
            assert_eq!(duration_s, expected_duration_s);
        }
    }
}
