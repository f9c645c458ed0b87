//! Follows each gateway's status, to release the transactions that it has settled and to notice that it is failing.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tilbury_api::Status;
use tilbury_types::Height;
use tokio::time::sleep;

use super::Shared;
use crate::gateway::{check_age, is_ahead, limit_response_time};
use crate::{GatewayError, get_unix_time_ms};

/// Time between status requests to a gateway that is in use, slow or unavailable.
const STATUS_INTERVAL: Duration = Duration::from_millis(200);
/// Number of status requests that measure every gateway's round trip. The first one includes the handshakes.
const INITIAL_PROBE_COUNT: u64 = 2;

impl Shared {
    pub(super) async fn monitor_gateway(self: Arc<Self>, index: usize) {
        let route = &self.routes[index];
        for tick_count in 0_u64.. {
            sleep(STATUS_INTERVAL).await;
            let is_used = route.timeliness.take_has_copies() || !route.unsettled.lock().is_empty();
            if tick_count >= INITIAL_PROBE_COUNT && !is_used && self.is_timely(index) {
                continue;
            }
            let request = limit_response_time(self.config.response_timeout, route.gateway.fetch_status());
            match route.timeliness.watch_response(&route.gateway, request, |_| ()).await {
                Ok(status) => {
                    self.check_delivery_delay(index);
                    // In a stall of the whole chain every gateway is late, and a failover would only add duplicates.
                    if let Err(cause) = self.settle_submissions(index, &status)
                        && self.is_other_gateway_ahead(index, status.finalized_height).await
                    {
                        self.fail_over(index, cause);
                    }
                }
                // A failover would send the unsettled transactions to the same gateway again.
                Err(GatewayError::Refused(error))
                    if super::is_overload(&error) && !self.pool.has_available_alternative(&route.gateway) => {}
                Err(cause) if self.is_busy_but_alive(index, &cause) => {}
                Err(cause) => self.fail_over(index, cause),
            }
        }
    }

    /// Returns whether a status request has failed with `cause` only because the gateway is busy.
    /// It then still has its queue, and a failover would repeat all of that. This holds until a transaction is overdue.
    fn is_busy_but_alive(&self, index: usize, cause: &GatewayError) -> bool {
        let unsettled = self.routes[index].unsettled.lock();
        let (Some((oldest_ms, _)), Some((newest_ms, _))) = (unsettled.front(), unsettled.back()) else { return false };
        let is_alive = match cause {
            GatewayError::Refused(error) => super::is_overload(error),
            // It has accepted a submission just now, while that request was waiting.
            GatewayError::Timeout(_) => *newest_ms + STATUS_INTERVAL.as_millis() as u64 >= get_unix_time_ms(),
            _ => false,
        };
        is_alive && self.check_age(*oldest_ms).is_ok()
    }

    /// Fails if a healthy gateway would have finalized a later block than `time_ms` by now.
    fn check_age(&self, time_ms: u64) -> Result<(), GatewayError> {
        check_age(&self.parameters, get_unix_time_ms().saturating_sub(time_ms), self.config.response_timeout)
    }

    /// Returns whether another gateway claims a finalized block that is several blocks above `finalized_height`.
    async fn is_other_gateway_ahead(&self, index: usize, finalized_height: Height) -> bool {
        let other_routes = self.routes.iter().enumerate().filter(|(other_index, _)| *other_index != index);
        let mut statuses: FuturesUnordered<_> = other_routes
            .map(|(_, route)| limit_response_time(self.config.response_timeout, route.gateway.fetch_status()))
            .collect();
        while let Some(status) = statuses.next().await {
            if status.is_ok_and(|status| is_ahead(status.finalized_height, finalized_height)) {
                // When a stall ends, the gateways learn of the first final block at slightly different times.
                sleep(STATUS_INTERVAL).await;
                let own = limit_response_time(self.config.response_timeout, self.routes[index].gateway.fetch_status());
                return !own.await.is_ok_and(|status| status.finalized_height > finalized_height);
            }
        }
        false
    }

    /// Releases the transactions that the gateway accepted at least one slot and its delivery delay before its latest
    /// finalized block. Fails if one of the others is overdue.
    fn settle_submissions(&self, index: usize, status: &Status) -> Result<(), GatewayError> {
        let (route, finalized_time_ms) = (&self.routes[index], status.finalized_timestamp_ms);
        let inclusion_ms = self.parameters.slot_duration_ms + u64::from(status.delivery_delay_ms.unwrap_or(0));
        let mut unsettled = route.unsettled.lock();
        while let Some((_, submissions)) =
            unsettled.pop_front_if(|(accepted_ms, _)| *accepted_ms + inclusion_ms <= finalized_time_ms)
        {
            self.pending_count.fetch_sub(submissions.len(), Ordering::Relaxed);
        }
        let oldest_accepted_ms = unsettled.front().map(|(accepted_ms, _)| *accepted_ms);
        drop(unsettled);
        oldest_accepted_ms.map_or(Ok(()), |time_ms| self.check_age(time_ms))?;
        if status.is_caught_up && self.check_age(finalized_time_ms).is_ok() {
            self.pool.set_available(index, true);
        }
        Ok(())
    }
}
