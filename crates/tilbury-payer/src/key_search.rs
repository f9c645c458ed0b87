//! The gateways' claims about idempotency keys, and the number of denials that a search needs.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tilbury_api::{BINARY_MEDIA_TYPE, HeightRange, SEARCHED_HEIGHTS_HEADER, TransactionState, paths};
use tilbury_client::{Gateway, GatewayError, GatewayPool, QueryClient, SearchScope, limit_response_time};
use tilbury_types::{ReceiptPrefix, decode, encode};

/// Longest time by which a silent gateway delays [`is_key_claimed`].
const CLAIM_TIMEOUT: Duration = Duration::from_millis(500);

/// Returns the scope of a search in all retained blocks. Without `needs_all_gateways`, one complete denial ends it.
pub(crate) fn choose_scope(client: &QueryClient, needs_all_gateways: bool) -> SearchScope {
    match client.get_retained_scope() {
        SearchScope::Retained { last_height } if needs_all_gateways => SearchScope::RetainedByAll { last_height },
        scope => scope,
    }
}

/// Returns whether each of `prefixes` has a final receipt at `gateway`, and the heights that it has searched if it says so.
pub(crate) async fn fetch_key_claims(
    gateway: &Gateway,
    prefixes: &[ReceiptPrefix],
) -> Result<(Vec<bool>, Option<HeightRange>), GatewayError> {
    let body = encode(&prefixes.to_vec());
    let headers =
        [(http::header::CONTENT_TYPE, http::HeaderValue::from_static(BINARY_MEDIA_TYPE))].into_iter().collect();
    let (headers, body) =
        gateway.relay_request(http::Method::POST, paths::KEY_LOOKUP, headers, body.into(), 1 << 20).await?;
    let states = Some(decode::<Vec<TransactionState>>(&body)?).filter(|states| states.len() == prefixes.len());
    let states = states.ok_or_else(|| GatewayError::Malformed("the look-up has not one state per key".into()))?;
    let heights = headers.get(SEARCHED_HEIGHTS_HEADER).and_then(|value| value.to_str().ok()?.parse().ok());
    Ok((states.iter().map(|state| matches!(state, TransactionState::Final { .. })).collect(), heights))
}

/// Returns whether `pool` has several gateways, of which one claims a final receipt with `prefix`.
pub(crate) async fn is_key_claimed(pool: &GatewayPool, prefix: ReceiptPrefix) -> bool {
    let (prefixes, mut answers) = ([prefix], FuturesUnordered::new());
    if pool.get_gateways().len() > 1 {
        for gateway in pool.get_gateways() {
            answers.push(limit_response_time(CLAIM_TIMEOUT, fetch_key_claims(gateway, &prefixes)));
        }
    }
    while let Some(answer) = answers.next().await {
        if answer.is_ok_and(|(claims, _)| claims[0]) {
            return true;
        }
    }
    false
}
