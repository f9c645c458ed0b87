//! When a request leaves a gateway before its response timeout.

use std::time::Duration;

use tokio::time::sleep;

use super::{Gateway, GatewayPool, limit_response_time};
use crate::GatewayError;
use crate::timeouts::{SILENCE_PROBE_TIMEOUT, SILENCE_TIMEOUT};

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
    sleep(SILENCE_TIMEOUT - SILENCE_PROBE_TIMEOUT).await;
    if gateway.get_received_size() > received_size || !pool.has_available_alternative(gateway) {
        return false;
    }
    let is_probed = |index| pool.is_available(index) || std::ptr::eq(pool.get_gateway(index).as_ref(), gateway);
    let probes =
        pool.query_gateways(is_probed, |_, other| limit_response_time(SILENCE_PROBE_TIMEOUT, other.probe_status()));
    probes.collect_all().await.iter().any(|(_, result)| result.is_ok()) && gateway.get_received_size() == received_size
}
