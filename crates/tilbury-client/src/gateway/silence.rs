//! When a request leaves a gateway before its response timeout.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::sleep;

use super::{Gateway, GatewayPool, limit_response_time};
use crate::GatewayError;

/// Time without any answer after which a gateway counts as silent.
pub(crate) const SILENCE_TIMEOUT: Duration = Duration::from_millis(1500);
/// The last part of that time, in which the gateways are asked for their status.
const PROBE_TIMEOUT: Duration = Duration::from_millis(750);

/// As [`limit_response_time`], but fails sooner if `gateway` is silent while another of `pool` answers. A gateway that is
/// busy with `request`, and a link that is slow for every gateway, keep the whole `timeout`.
pub(crate) async fn limit_silence<T>(
    pool: &GatewayPool,
    gateway: &Gateway,
    timeout: Duration,
    request: impl Future<Output = Result<T, GatewayError>>,
) -> Result<T, GatewayError> {
    tokio::select! {
        biased;
        result = limit_response_time(timeout, request) => result,
        () = Box::pin(async { while !is_silent(pool, gateway).await {} }) => Err(GatewayError::Timeout(SILENCE_TIMEOUT)),
    }
}

async fn is_silent(pool: &GatewayPool, gateway: &Gateway) -> bool {
    let received_size = gateway.get_received_size();
    sleep(SILENCE_TIMEOUT - PROBE_TIMEOUT).await;
    if gateway.get_received_size() > received_size || !pool.has_available_alternative(gateway) {
        return false;
    }
    let probes = FuturesUnordered::new();
    for (index, other) in pool.get_gateways().iter().enumerate() {
        if pool.is_available(index) || std::ptr::eq(other.as_ref(), gateway) {
            probes.push(limit_response_time(PROBE_TIMEOUT, other.probe_status()));
        }
    }
    probes.collect::<Vec<_>>().await.iter().any(Result::is_ok) && gateway.get_received_size() == received_size
}
