//! The gateways' recent claims about the controls of accounts.

use std::sync::Arc;
use std::time::Duration;

use tilbury_api::{ControlsView, paths};
use tilbury_client::{GatewayPool, limit_response_time};
use tilbury_types::Address;
use tokio::time::Instant;

/// Time for which a claim can let further orders pass. It is below the time in which a transaction becomes final.
const CLAIM_LIFETIME: Duration = Duration::from_millis(500);
/// Number of accounts whose claims are kept. Only those that take part in many orders, such as dealers, gain from it.
const CACHED_CLAIM_COUNT: usize = 1024;
/// Time after which a gateway counts as having no answer.
pub(crate) const CLAIM_TIMEOUT: Duration = Duration::from_secs(1);

/// Recent claims about accounts. They can only spare a request, because a refusal needs fresh ones.
pub(crate) struct ControlCache(quick_cache::sync::Cache<Address, (Instant, Arc<ControlsView>)>);

impl ControlCache {
    pub(crate) fn new() -> Self {
        Self(quick_cache::sync::Cache::new(CACHED_CLAIM_COUNT))
    }

    /// Returns one gateway's recent claim about `account`, or `None` if it does not answer.
    pub(crate) async fn fetch_claim(&self, pool: &GatewayPool, account: Address) -> Option<Arc<ControlsView>> {
        if let Some((_, claim)) = self.0.get(&account).filter(|(time, _)| time.elapsed() < CLAIM_LIFETIME) {
            return Some(claim);
        }
        let request_time = Instant::now();
        let gateway = pool.get_gateway(pool.find_available_index(0)?);
        let path = paths::fill_path(paths::ACCOUNT_CONTROLS, account);
        let claim: Arc<ControlsView> =
            Arc::new(limit_response_time(CLAIM_TIMEOUT, gateway.fetch_json(&path)).await.ok()?);
        self.0.insert(account, (request_time, claim.clone()));
        Some(claim)
    }
}
