//! The requests that leave a position with one URL.

use std::sync::Arc;
use std::time::Duration;

use backon::{ConstantBuilder, Retryable};
use tilbury_api::{ErrorCode, paths};
use tilbury_client::internal::{CONCURRENT_SAMPLE_COUNT, SAMPLE_COUNT};
use tilbury_client::{Gateway, GatewayError, limit_response_time};
use tilbury_terminal::position::PositionReply;
use tokio::sync::Semaphore;

const RETRY_POLICY: ConstantBuilder = ConstantBuilder::new().with_delay(Duration::from_millis(200)).with_max_times(2);

/// Returns whether `error` shows a gateway without a usable store of positions, or a proxy that does not pass them.
pub(super) fn is_permanent_refusal(error: &GatewayError) -> bool {
    match error {
        // The gateway can have a position, and serves this consumer no payments either.
        GatewayError::Refused(refusal) if matches!(refusal.code, ErrorCode::Unauthorized | ErrorCode::Forbidden) => {
            false
        }
        GatewayError::Refused(refusal) => !refusal.code.is_retryable() || refusal.code == ErrorCode::Internal,
        GatewayError::HttpStatus(408 | 429 | 500) => false,
        error => matches!(error, GatewayError::HttpStatus(400..=501) | GatewayError::Malformed(_)),
    }
}

/// Sends the signed position `body`. With `first_reply`, an edge waits for only one of its gateways.
pub(super) async fn send_position(
    gateway: Arc<Gateway>,
    first_reply: bool,
    body: Vec<u8>,
    timeout: Duration,
) -> Result<PositionReply, GatewayError> {
    let path = format!("{}?first_reply={first_reply}", paths::POSITIONS);
    let send_request = || gateway.post_binary(&path, body.clone());
    limit_response_time(
        timeout,
        send_request.retry(RETRY_POLICY).sleep(tokio::time::sleep).when(|error| !is_permanent_refusal(error)),
    )
    .await
}

/// Returns whether `gateway` refuses the signed position `body` without a token, so that no stranger can have left one there.
pub(super) async fn is_restricted(gateway: &Gateway, body: Vec<u8>, timeout: Duration) -> Result<bool, GatewayError> {
    limit_response_time(timeout, gateway.requires_credentials(paths::POSITIONS, body)).await
}

/// Returns the requests that send the signed position `body` to the other backends of a load balancer, all within `timeout`.
pub(super) fn sample_backends(
    gateway: &Arc<Gateway>,
    body: Vec<u8>,
    timeout: Duration,
) -> Vec<impl Future<Output = Result<PositionReply, GatewayError>> + use<>> {
    let permits = Arc::new(Semaphore::new(CONCURRENT_SAMPLE_COUNT));
    let sample_backend = |_| {
        let (gateway, body, permits) = (gateway.clone(), body.clone(), permits.clone());
        limit_response_time(timeout, async move {
            let _permit = permits.acquire().await;
            gateway.probe_binary(paths::POSITIONS, body).await
        })
    };
    (1..SAMPLE_COUNT).map(sample_backend).collect()
}
