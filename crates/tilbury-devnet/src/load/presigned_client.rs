//! Posts the presigned requests on time, and looks up their receipts.
//!
//! It uses its own connections, without the SDK's backoff. That backoff would drop the offered rate in an overload, and
//! would also apply to the regular payers of this process.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use parking_lot::Mutex;
use reqwest::header::CONTENT_TYPE;
use tilbury_api::{ApiError, BINARY_MEDIA_TYPE, ErrorCode, LookupRequest, Refusal, TransactionState, paths};
use tilbury_client::{Gateway, GatewayPool, limit_response_time};
use tilbury_types::{ChainId, Height, decode};
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;

use super::payers::{PayerRoutes, Route};
use super::presigned::Request;
use super::receipts::{ExpectedReceipt, LOOKUP_INTERVAL, LOOKUP_TIMEOUT, look_up_receipts};
use crate::clock::{get_time_us, sleep_until};
use crate::cluster::build_cluster_client;
use crate::plan::{Customer, Plan};
use crate::results::LoadResult;

const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(10);
/// Each request in flight needs a connection, so these two bound the open files of the shard and of the gateways. The
/// wait for a submission counts as send lateness.
const MAX_SUBMISSION_COUNT: usize = 2048;
const MAX_LOOKUP_COUNT: usize = 256;
/// The interval between the look-ups of a request doubles this often, so that a backlog does not become a flood of reads.
const MAX_LOOKUP_DOUBLING_COUNT: usize = 5;

/// The height and the timestamp in microseconds of the highest final block.
type FinalizedTip = (Height, u64);

pub(super) struct PresignedClient {
    pub(super) plan: Arc<Plan>,
    pub(super) routes: Arc<PayerRoutes>,
    pub(super) start_us: u64,
    pub(super) result: Arc<Mutex<LoadResult>>,
}

/// What the tasks of all requests share.
struct Session {
    client: PresignedClient,
    http_client: reqwest::Client,
    /// By the index of the region, and of the gateway in the cluster.
    submission_urls: Vec<Vec<String>>,
    /// The gateways in the cluster's order, without injected delays.
    lookup_pool: GatewayPool,
    tip: watch::Receiver<FinalizedTip>,
    submission_permits: Semaphore,
    lookup_permits: Semaphore,
}

impl PresignedClient {
    /// Sends each of `requests` on time, and returns when `result` has the outcome of every transfer.
    pub(super) async fn send_requests(self, requests: Vec<Request>) -> Result<()> {
        if requests.is_empty() {
            return Ok(());
        }
        let (cluster, start_us) = (&self.plan.cluster, self.start_us);
        let lookup_pool = cluster.build_peer_pool()?;
        let (tip_sender, tip) = watch::channel(FinalizedTip::default());
        let mut followers = JoinSet::new();
        for gateway in lookup_pool.get_gateways() {
            followers.spawn(follow_tip(gateway.clone(), cluster.genesis.compute_chain_id(), tip_sender.clone()));
        }
        let list_urls = |region_index| {
            let urls = (0..cluster.get_server_count()).map(|index| cluster.get_server_url(index) + paths::TRANSACTIONS);
            urls.map(cluster.create_url_authorizer(Customer::Payers(region_index))).collect()
        };
        let session = Arc::new(Session {
            http_client: build_cluster_client(cluster, SUBMISSION_TIMEOUT)?,
            submission_urls: (0..cluster.regions.get_count()).map(list_urls).collect(),
            lookup_pool,
            tip,
            submission_permits: Semaphore::new(MAX_SUBMISSION_COUNT),
            lookup_permits: Semaphore::new(MAX_LOOKUP_COUNT),
            client: self,
        });
        let mut tasks = JoinSet::new();
        for request in requests {
            sleep_until(start_us + request.at_us).await;
            tasks.spawn(session.clone().resolve_request(request));
        }
        tasks.join_all().await;
        Ok(())
    }
}

/// Raises the value of `tip_sender` to the finalized block of `gateway`. It never returns.
async fn follow_tip(gateway: Arc<Gateway>, chain_id: ChainId, tip_sender: watch::Sender<FinalizedTip>) {
    loop {
        let status = limit_response_time(LOOKUP_TIMEOUT, gateway.fetch_status()).await;
        // Before the start, a gateway of the previous run can still have the address.
        if let Some(status) = status.ok().filter(|status| status.chain_id == chain_id) {
            let new_tip = (status.finalized_height, status.finalized_timestamp_ms * 1000);
            tip_sender.send_if_modified(|tip| std::mem::replace(tip, new_tip.max(*tip)) < new_tip);
        }
        tokio::time::sleep(LOOKUP_INTERVAL).await;
    }
}

/// Returns the code of each refused transaction by its index, given a gateway's answer to `transaction_count` of them.
///
/// # Errors
/// Fails unless the answer is a list of refusals, or refuses the whole request because of the load.
fn parse_refusals(is_success: bool, body: &[u8], transaction_count: usize) -> Result<BTreeMap<usize, ErrorCode>> {
    if is_success {
        let refusals: Vec<Refusal> = decode(body)?;
        return Ok(refusals.into_iter().map(|refusal| (refusal.index as usize, refusal.error.code)).collect());
    }
    match serde_json::from_slice::<ApiError>(body)?.code {
        code @ (ErrorCode::Overloaded | ErrorCode::RateLimited) => {
            Ok((0..transaction_count).map(|index| (index, code)).collect())
        }
        code => bail!("the gateway answered {code}"),
    }
}

impl Session {
    async fn resolve_request(self: Arc<Self>, request: Request) {
        let (mut tip, sender) = (self.tip.clone(), request.sender);
        let from_height = tip.borrow().0;
        let mut receipts = self.submit_request(request).await;
        let mut lookup_us = get_time_us();
        for attempt_index in 0.. {
            // A block that starts just after the acceptance was proposed before the request's batch arrived.
            lookup_us += (LOOKUP_INTERVAL.as_micros() as u64) << attempt_index.min(MAX_LOOKUP_DOUBLING_COUNT);
            if receipts.is_empty() || tip.wait_for(|(_, time_us)| *time_us >= lookup_us).await.is_err() {
                return;
            }
            // The other gateways finalize the block meanwhile.
            tokio::time::sleep(LOOKUP_INTERVAL).await;
            let _permit = self.lookup_permits.acquire().await;
            lookup_us = tip.borrow().1;
            let route = self.client.routes.find_route(sender, attempt_index);
            let gateway = self.lookup_pool.get_gateway(self.client.routes.get_gateway_index(route));
            let lookup = LookupRequest { from_height, ids: receipts.iter().map(|receipt| receipt.id).collect() };
            let mut states = look_up_receipts(gateway, &lookup).await.unwrap_or_default().into_iter();
            let result = &mut self.client.result.lock();
            receipts.retain(|receipt| {
                let Some(TransactionState::Final { height, code }) = states.next() else { return true };
                receipt.count_outcome(height, code, result);
                false
            });
        }
    }

    /// Sends `request` to each gateway in turn until one answers. Returns the receipts of the transactions that were not
    /// refused.
    async fn submit_request(&self, request: Request) -> Vec<ExpectedReceipt> {
        let PresignedClient { plan, routes, start_us, result } = &self.client;
        let _permit = self.submission_permits.acquire().await;
        let transfer_count = request.receipts.len() as u64;
        result.lock().send_lateness.record_intervals(start_us + request.at_us, get_time_us(), transfer_count);
        let mut refusals = BTreeMap::new();
        for attempt_index in 0..plan.cluster.get_server_count() {
            if let Ok(answer) = self.post_request(&request, routes.find_route(request.sender, attempt_index)).await {
                refusals = answer;
                break;
            }
        }
        if refusals.is_empty() {
            return request.receipts;
        }
        let leg_counts = request.leg_counts.into_iter().enumerate();
        let codes = leg_counts.flat_map(|(index, count)| std::iter::repeat_n(refusals.get(&index), count.into()));
        let (result, mut accepted_receipts) = (&mut result.lock(), Vec::new());
        for (receipt, code) in request.receipts.into_iter().zip(codes) {
            match code {
                Some(code) => receipt.count_refusal(&code.to_string(), result),
                None => accepted_receipts.push(receipt),
            }
        }
        accepted_receipts
    }

    /// Posts `request` once, with the injected delay of `route` in each direction.
    async fn post_request(&self, request: &Request, route: Route) -> Result<BTreeMap<usize, ErrorCode>> {
        let gateway_index = self.client.routes.get_gateway_index(route);
        let delay = self.client.plan.cluster.regions.get_injected_delay(route.region_index, gateway_index);
        let post = self.http_client.post(&self.submission_urls[route.region_index][gateway_index]);
        tokio::time::sleep(delay).await;
        let response = post.header(CONTENT_TYPE, BINARY_MEDIA_TYPE).body(request.body.clone()).send().await?;
        let is_success = response.status().is_success();
        let body = response.bytes().await?;
        tokio::time::sleep(delay).await;
        parse_refusals(is_success, &body, request.leg_counts.len())
    }
}

#[cfg(test)]
mod tests {
    use tilbury_types::encode;

    use super::*;

    #[test]
    fn only_a_refusal_because_of_the_load_applies_to_the_whole_request() {
        let encode_error = |code| serde_json::to_vec(&ApiError::new(code, "")).unwrap();
        let code = ErrorCode::Overloaded;
        let one_refusal = encode(&vec![Refusal { index: 1, error: ApiError::new(code, "") }]);
        assert_eq!(parse_refusals(true, &one_refusal, 2).unwrap(), [(1, code)].into());
        assert_eq!(parse_refusals(false, &encode_error(code), 2).unwrap(), [(0, code), (1, code)].into());
        assert!(parse_refusals(false, &encode_error(ErrorCode::NotCaughtUp), 2).is_err());
    }
}
