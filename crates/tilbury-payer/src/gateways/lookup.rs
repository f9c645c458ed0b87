//! The gateways' claims that keys have receipts. The keys of the orders that arrive together share one request.
//!
//! The ledger refuses a used key, but charges its fee and price. So an order asks before it signs.

use std::convert::Infallible;
use std::time::Duration;

use futures_util::StreamExt;
use tilbury_api::{TransactionState, paths};
use tilbury_client::{Gateway, GatewayError, limit_response_time};
use tilbury_orders::EarlierOrders;
use tilbury_types::{ReceiptPrefix, encode};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use super::Payer;
use super::queues::QueuedLookup;

/// Number of keys in one request. Gateways accept no more.
const MAX_KEY_COUNT: usize = 1024;
/// Minimum time between two partly filled requests. A key after a longer gap is sent at once.
const GROUPING_INTERVAL: Duration = Duration::from_millis(5);
/// Number of gateways that get a request at the same time, so that a silent one delays no order.
const CONCURRENT_GATEWAY_COUNT: usize = 2;
/// Longest time by which a silent gateway delays a look-up that waits for all answers.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(500);

/// Returns whether each of `prefixes` has a final receipt at `gateway`.
async fn fetch_key_claims(gateway: &Gateway, prefixes: &Vec<ReceiptPrefix>) -> Result<Vec<bool>, GatewayError> {
    let states: Vec<TransactionState> = gateway.post_binary(paths::KEY_LOOKUP, encode(prefixes)).await?;
    if states.len() != prefixes.len() {
        return Err(GatewayError::Malformed("the look-up has not one state per key".into()));
    }
    Ok(states.iter().map(|state| matches!(state, TransactionState::Final { .. })).collect())
}

impl Payer {
    /// Returns whether a gateway claims a final receipt with `prefix`, or `None` if none answers.
    pub(super) async fn is_key_claimed(&self, prefix: ReceiptPrefix) -> Option<bool> {
        let (answer, receiver) = oneshot::channel();
        let _ = self.0.lookups.send(QueuedLookup { prefix, answer });
        receiver.await.ok()
    }

    pub(super) async fn group_lookups(&self, mut queue: mpsc::UnboundedReceiver<QueuedLookup>) -> Infallible {
        let mut tasks = JoinSet::new();
        loop {
            let mut entries = Vec::new();
            let is_full = queue.recv_many(&mut entries, MAX_KEY_COUNT).await == MAX_KEY_COUNT;
            let payer = self.clone();
            tasks.spawn(async move {
                let claims = payer.look_up_keys(entries.iter().map(|entry| entry.prefix).collect()).await;
                for (entry, is_claimed) in entries.into_iter().zip(claims.unwrap_or_default()) {
                    let _ = entry.answer.send(is_claimed);
                }
            });
            while tasks.try_join_next().is_some() {}
            if !is_full {
                sleep(GROUPING_INTERVAL).await;
            }
        }
    }

    /// Returns for each of `prefixes` whether a gateway claims a final receipt with it, or `None` if none answers.
    pub(super) async fn look_up_keys(&self, prefixes: Vec<ReceiptPrefix>) -> Option<Vec<bool>> {
        let pool = &self.0.pool;
        // Before the changeover, a receipt can be the only trace of a request that an earlier release has paid. And a
        // command's one look-up can precede a large fee.
        let needs_all = self.0.account.earlier_orders == EarlierOrders::Unknown || self.0.config.timeout.is_some();
        let mut indices = Vec::from_iter(0..pool.get_gateways().len());
        indices.sort_by_key(|index| !pool.is_available(*index));
        let concurrent_count = if needs_all { indices.len() } else { CONCURRENT_GATEWAY_COUNT };
        let prefixes = &prefixes;
        let ask_gateway = |index: usize| async move {
            let request = fetch_key_claims(pool.get_gateway(index), prefixes);
            limit_response_time(self.0.config.query.response_timeout, request).await
        };
        let mut answers = futures_util::stream::iter(indices).map(ask_gateway).buffer_unordered(concurrent_count);
        let mut claims = loop {
            if let Ok(claims) = answers.next().await? {
                break claims;
            }
        };
        let end_time = Instant::now() + CONFIRMATION_TIMEOUT;
        while needs_all && let Ok(Some(answer)) = timeout_at(end_time, answers.next()).await {
            claims.iter_mut().zip(answer.unwrap_or_default()).for_each(|(claim, other_claim)| *claim |= other_claim);
        }
        Some(claims)
    }
}
