//! Requests of a caller that has no trusted state.

use serde::de::DeserializeOwned;

use super::QueryConfig;
use crate::gateway::GatewaySelector;
use crate::{ClientError, GatewayPool, limit_response_time};

/// Returns the JSON at `path_and_query` from the first gateway of `pool` that answers. It is not verified.
///
/// # Errors
/// Returns [`ClientError::Unavailable`] if every gateway fails once.
pub async fn fetch_claim<T: DeserializeOwned>(
    pool: GatewayPool,
    path_and_query: &str,
    config: QueryConfig,
) -> Result<T, ClientError> {
    let (gateway_count, mut failures) = (pool.get_gateways().len(), Vec::new());
    let mut selector = GatewaySelector::new(pool, 0);
    while failures.len() < gateway_count {
        let gateway = selector.start_attempt().await;
        match limit_response_time(config.response_timeout, gateway.fetch_json(path_and_query)).await {
            Ok(claim) => return Ok(claim),
            Err(error) => {
                selector.record_failure(&error);
                failures.push((gateway.to_string(), error));
            }
        }
    }
    Err(ClientError::Unavailable(failures))
}
