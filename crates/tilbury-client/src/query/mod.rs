//! Verified requests with gateway failover: catch-up, accounts, receipts, checkpoint files and cross-checks.

mod accounts;
mod balances;
mod checkpoint;
mod claim;
mod cross_check;
mod evidence;
mod holds;
mod keys;
mod known_block;
mod later_account;
mod portable_proof;
mod present;
mod receipts;
mod search;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

pub use accounts::check_account_paths;
pub(crate) use checkpoint::can_start_from_checkpoint;
pub use claim::fetch_claim;
pub use cross_check::MAX_CROSS_CHECK_COUNT;
pub use keys::KeyReceipts;
pub(crate) use known_block::{KnownBlock, compare_known_block};
pub use portable_proof::PortableGovernanceProof;
pub use receipts::ReceiptsResult;
pub(crate) use receipts::check_sequences;
pub use search::{Search, SearchScope};
use serde::de::DeserializeOwned;
use tilbury_api::paths;
use tilbury_light::{
    CatchUpPage, LightClient, Recovery, Verified, VerifiedAccount, VerifiedGovernance, VerifiedReceipts,
};
use tilbury_types::{Address, AssetId, Proof, TransactionId};
use tokio::time::Instant;

use crate::error::Failure;
use crate::gateway::{GatewaySelector, check_age, limit_silence};
use crate::timeouts::{DEFAULT_MAX_STALENESS, RESPONSE_TIMEOUT, RETRY_TIMEOUT};
use crate::{ClientError, Gateway, GatewayError, GatewayPool, StateStore, get_unix_time_ms};

/// Number of catch-ups for one proof. The set can change again between a catch-up and the next request.
const MAX_CATCH_UP_COUNT: usize = 8;
/// Number of attempts per gateway that a slow link can add to a call. Each shortens the pages and extends the timeout.
const MAX_SLOW_ATTEMPT_COUNT: usize = 4;

/// Settings of a [`QueryClient`].
#[derive(Clone, Copy, Debug)]
pub struct QueryConfig {
    /// Time in which a gateway must answer one request.
    pub response_timeout: Duration,
    /// Time for which a call retries after every gateway has failed once.
    pub retry_timeout: Duration,
    /// Age of a gateway's finalized header, beyond the normal finality lag, at which the gateway counts as stale.
    pub max_staleness: Duration,
}

impl Default for QueryConfig {
    fn default() -> Self {
        Self { response_timeout: RESPONSE_TIMEOUT, retry_timeout: RETRY_TIMEOUT, max_staleness: DEFAULT_MAX_STALENESS }
    }
}

/// What a [`QueryClient`] has downloaded and verified to catch up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct CatchUpStatistics {
    /// Size of the pages.
    pub downloaded_bytes: usize,
    /// Number of quorum signatures in the accepted pages.
    pub signature_check_count: usize,
    /// Number of pages.
    pub round_trip_count: usize,
}

/// A light client that requests proofs from a pool of gateways. If it has an operator key and trusts only an expired
/// genesis block, its first call starts it from the checkpoint file that the gateways serve.
pub struct QueryClient {
    light_client: LightClient,
    /// An earlier version of `light_client`. A cross-check verifies with it what the present sets do not.
    earlier_client: Box<LightClient>,
    /// The store, and the state that it holds.
    store: Option<(Box<dyn StateStore>, LightClient)>,
    selector: GatewaySelector,
    config: QueryConfig,
    statistics: CatchUpStatistics,
}

/// The failures of one call.
struct Attempts {
    deadline: Instant,
    last_errors: BTreeMap<usize, (String, GatewayError)>,
    /// Each gateway's [`Gateway::get_received_size`] before its next attempt.
    received_sizes: Vec<u64>,
    /// Number of attempts that timed out while an answer was arriving.
    slow_attempt_count: usize,
    /// The state from which the next attempt starts.
    earlier_client: Box<LightClient>,
}

impl QueryClient {
    /// Creates a client whose state is in memory only.
    pub fn new(pool: GatewayPool, light_client: LightClient, config: QueryConfig) -> Self {
        let (selector, statistics) = (GatewaySelector::new(pool, 0), CatchUpStatistics::default());
        Self { earlier_client: light_client.clone().into(), light_client, store: None, selector, config, statistics }
    }

    /// Creates a client that saves its state to `store` after every page and before it returns a result.
    ///
    /// # Errors
    /// Returns [`ClientError::Storage`] if the state cannot be loaded.
    pub fn with_store(pool: GatewayPool, store: Box<dyn StateStore>, config: QueryConfig) -> Result<Self, ClientError> {
        let light_client = store.load_light_client()?;
        Ok(Self { store: Some((store, light_client.clone())), ..Self::new(pool, light_client, config) })
    }

    /// Returns a client for concurrent requests. [`Self::adopt_light_client`] takes its state back.
    pub fn clone_without_store(&self) -> Self {
        let selector = GatewaySelector::new(self.get_pool().clone(), self.get_gateway_index());
        let earlier_client = self.earlier_client.clone();
        Self { selector, earlier_client, ..Self::new(self.get_pool().clone(), self.light_client.clone(), self.config) }
    }

    /// Returns a client without a store that asks only the gateway at `index`, and does not retry.
    pub fn clone_for_gateway(&self, index: usize) -> Self {
        let config = QueryConfig { retry_timeout: Duration::ZERO, ..self.config };
        Self::new(self.get_pool().create_single_pool(index), self.light_client.clone(), config)
    }

    /// Sets the earlier version of the state for cross-checks. The default is the initial one.
    pub(crate) fn with_earlier_client(self, earlier_client: Box<LightClient>) -> Self {
        Self { earlier_client, ..self }
    }

    /// Sets the default [`QueryConfig::retry_timeout`].
    pub fn with_default_retries(self) -> Self {
        Self { config: QueryConfig { retry_timeout: QueryConfig::default().retry_timeout, ..self.config }, ..self }
    }

    /// Returns the trusted state.
    pub fn get_light_client(&self) -> &LightClient {
        &self.light_client
    }

    /// Continues from `light_client`, a copy of the trusted state that a [`crate::Subscription`] has advanced or frozen,
    /// and saves it. A copy that is not ahead changes nothing.
    ///
    /// # Errors
    /// Returns [`ClientError::Storage`] if the state is not writable.
    pub fn adopt_light_client(&mut self, light_client: &LightClient) -> Result<(), ClientError> {
        let is_usable = self.light_client.cross_check(light_client).is_ok();
        if is_usable
            && light_client.get_chain_id() == self.light_client.get_chain_id()
            && light_client.get_finalized_height() > self.light_client.get_finalized_height()
        {
            self.light_client = light_client.clone().with_settings(*self.light_client.get_settings());
        }
        self.save_state()
    }

    /// Returns the gateways.
    pub fn get_pool(&self) -> &GatewayPool {
        self.selector.get_pool()
    }

    /// Returns the index of the gateway that gave the last answer, and gets the next request.
    pub fn get_gateway_index(&self) -> usize {
        self.selector.get_gateway_index()
    }

    /// Sends the next request to the gateway at `index`.
    pub fn select_gateway(&mut self, index: usize) {
        self.selector.select_gateway(index);
    }

    /// Returns the cost of all catch-up so far.
    pub fn get_statistics(&self) -> CatchUpStatistics {
        self.statistics
    }

    /// Advances to a current finalized header. After a failure or a crash, a later call resumes at the last valid page.
    ///
    /// # Errors
    /// Returns [`ClientError`] if the state is expired, frozen or not writable, or no gateway is honest and current.
    pub async fn catch_up(&mut self) -> Result<(), ClientError> {
        let mut attempts = self.start_attempts().await?;
        loop {
            let gateway = self.selector.start_attempt().await;
            let result = self.apply_pages(&gateway).await;
            let result =
                result.and_then(|()| Ok(self.check_timestamp(self.light_client.get_finalized().get_timestamp_ms())?));
            if let Some(()) = self.finish_attempt(&mut attempts, &gateway, result).await? {
                return Ok(());
            }
        }
    }

    /// Returns the record of `address`, or its absence, before a current final block. That block's own receipts are
    /// not in the record; see [`QueryClient::fetch_settled_account`].
    ///
    /// # Errors
    /// As [`QueryClient::catch_up`].
    pub async fn fetch_account(&mut self, address: &Address) -> Result<(VerifiedAccount, Proof), ClientError> {
        let select_account = |verified, client: &Self| match verified {
            Verified::Account(account) if account.get_address() == *address => {
                client.check_timestamp(account.get_block().get_timestamp_ms()).map(|()| account)
            }
            _ => Err(GatewayError::Malformed(format!("the proof is not an account proof for {address}"))),
        };
        self.fetch_proof(&paths::fill_path(paths::ACCOUNT_PROOF, address), select_account).await
    }

    /// Returns the record of `address` with every receipt that is final at the time of the call, under either finality rule.
    /// It waits for a final block from after the call.
    ///
    /// # Errors
    /// As [`QueryClient::catch_up`].
    pub async fn fetch_settled_account(&mut self, address: &Address) -> Result<(VerifiedAccount, Proof), ClientError> {
        let mut present = self.start_present_query();
        loop {
            let (account, proof) = self.fetch_account(address).await?;
            if present.accept_block(self, account.get_block()).await? {
                return Ok((account, proof));
            }
        }
    }

    /// Returns the roles and the assets, with their supplies, before a current final block. With `is_settled`, that
    /// includes every receipt that is final at the time of the call, as in [`QueryClient::fetch_settled_account`].
    ///
    /// # Errors
    /// As [`QueryClient::catch_up`].
    pub async fn fetch_governance(&mut self, is_settled: bool) -> Result<(VerifiedGovernance, Proof), ClientError> {
        let select_state = |verified, client: &Self| match verified {
            Verified::Governance(state) => client.check_timestamp(state.get_block().get_timestamp_ms()).map(|()| state),
            _ => Err(GatewayError::Malformed("the proof is not a governance proof".into())),
        };
        let mut present = self.start_present_query();
        loop {
            let (state, proof) = self.fetch_proof(paths::GOVERNANCE_PROOF, select_state).await?;
            if !is_settled || present.accept_block(self, state.get_block()).await? {
                return Ok((state, proof));
            }
        }
    }

    /// Returns a list of assets that has `asset`. It can be of any age, because an asset's code and precision never change.
    ///
    /// # Errors
    /// As [`QueryClient::catch_up`].
    pub async fn fetch_asset_definition(&mut self, asset: AssetId) -> Result<VerifiedGovernance, ClientError> {
        let select_state = |verified, _: &Self| match verified {
            Verified::Governance(state) if usize::from(asset.0) < state.get_state().assets.len() => Ok(state),
            _ => Err(GatewayError::Malformed(format!("the proof does not define asset {}", asset.0))),
        };
        Ok(self.fetch_proof(paths::GOVERNANCE_PROOF, select_state).await?.0)
    }

    /// Returns the final receipt of transaction `id`. A failure does not prove that the transaction has no receipt.
    ///
    /// # Errors
    /// As [`QueryClient::catch_up`].
    pub async fn fetch_receipt(&mut self, id: &TransactionId) -> Result<(VerifiedReceipts, Proof), ClientError> {
        let select_receipt = |verified, _: &Self| keys::select_receipts(verified, |other| other == id);
        self.fetch_proof(&paths::fill_path(paths::PAYMENT_PROOF, id), select_receipt).await
    }

    /// Returns the first answer of a gateway to a `GET` request for `path_and_query`. It is not verified.
    ///
    /// # Errors
    /// Returns [`ClientError::Unavailable`] if every gateway fails.
    pub async fn fetch_json<T: DeserializeOwned>(&mut self, path_and_query: &str) -> Result<T, ClientError> {
        self.send_request(|gateway| async move { gateway.fetch_json(path_and_query).await }).await
    }

    /// Runs `request` with one gateway after another until it succeeds. Its result is not verified.
    ///
    /// # Errors
    /// Returns [`ClientError::Unavailable`] if every gateway fails.
    pub async fn send_request<T, F: Future<Output = Result<T, GatewayError>>>(
        &mut self,
        mut request: impl FnMut(Arc<Gateway>) -> F,
    ) -> Result<T, ClientError> {
        let mut attempts = self.create_attempts();
        loop {
            let gateway = self.selector.start_attempt().await;
            let result =
                limit_silence(self.get_pool(), &gateway, self.get_response_timeout(), request(gateway.clone())).await;
            if let Some(value) = self.finish_attempt(&mut attempts, &gateway, result.map_err(Failure::from)).await? {
                return Ok(value);
            }
        }
    }

    /// Requests the proof at `path`. `select_result` checks that the verified value answers the request.
    async fn fetch_proof<T>(
        &mut self,
        path: &str,
        select_result: impl Fn(Verified, &Self) -> Result<T, GatewayError>,
    ) -> Result<(T, Proof), ClientError> {
        let mut attempts = self.start_attempts().await?;
        loop {
            let gateway = self.selector.start_attempt().await;
            let result = self.verify_response(&gateway, path).await;
            let result = result.and_then(|(verified, proof)| {
                Ok((verified.get_block().clone(), select_result(verified, self)?, proof))
            });
            if let Some((block, value, proof)) = self.finish_attempt(&mut attempts, &gateway, result).await? {
                return self.compare_result_block(&block).await.map(|()| (value, proof));
            }
        }
    }

    async fn verify_response(&mut self, gateway: &Gateway, path: &str) -> Result<(Verified, Proof), Failure> {
        let (verified, proof, ()) = self.verify_nested_proof(gateway, path, |proof| (proof, ())).await?;
        Ok((verified, proof))
    }

    /// Verifies the proof that `split_response` takes from the response at `path`, and returns the other part unchanged.
    async fn verify_nested_proof<R: borsh::BorshDeserialize, T>(
        &mut self,
        gateway: &Gateway,
        path: &str,
        split_response: impl Fn(R) -> (Proof, T),
    ) -> Result<(Verified, Proof, T), Failure> {
        let response_timeout = self.get_response_timeout();
        let mut catch_up_count = 0;
        loop {
            let (proof, remainder) = split_response(
                limit_silence(self.get_pool(), gateway, response_timeout, gateway.fetch_binary(path)).await?,
            );
            match self.light_client.verify_proof(&proof, get_unix_time_ms()) {
                Err(error) if error.get_recovery() == Recovery::CatchUp && catch_up_count < MAX_CATCH_UP_COUNT => {
                    self.catch_up_for_proof(gateway, &mut catch_up_count).await?;
                }
                result => return Ok((result?, proof, remainder)),
            }
        }
    }

    /// Catches up, and raises `catch_up_count`. A catch-up that yields no set is the last. Its head can be of any age,
    /// because a caller that needs a current proof checks the block of that proof.
    async fn catch_up_for_proof(&mut self, gateway: &Gateway, catch_up_count: &mut usize) -> Result<(), Failure> {
        let known_term = self.light_client.get_known_term();
        self.apply_pages(gateway).await?;
        *catch_up_count =
            if self.light_client.get_known_term() > known_term { *catch_up_count + 1 } else { MAX_CATCH_UP_COUNT };
        Ok(())
    }

    /// Applies pages until one has a head. Each other page raises the known term, which the local clock bounds. A gateway
    /// can make its pages short and slow, so it has one timeout for all of them while another gateway is available.
    async fn apply_pages(&mut self, gateway: &Gateway) -> Result<(), Failure> {
        let (response_timeout, start_time) = (self.get_response_timeout(), Instant::now());
        loop {
            let (term, height) = (self.light_client.get_known_term(), self.light_client.get_finalized_height());
            let bytes =
                limit_silence(self.get_pool(), gateway, response_timeout, gateway.fetch_page(term, height)).await?;
            self.statistics.round_trip_count += 1;
            self.statistics.downloaded_bytes += bytes.len();
            let page = CatchUpPage::from_bytes(&bytes)?;
            drop(bytes);
            let progress = self.light_client.verify_page(&page, get_unix_time_ms())?;
            self.statistics.signature_check_count += progress.signature_count;
            if progress.is_complete {
                return Ok(());
            }
            self.save_state().map_err(Failure::Client)?;
            if start_time.elapsed() > response_timeout && self.get_pool().has_available_alternative(gateway) {
                return Err(GatewayError::Timeout(response_timeout).into());
            }
        }
    }

    fn check_timestamp(&self, timestamp_ms: u64) -> Result<(), GatewayError> {
        let age_ms = get_unix_time_ms().saturating_sub(timestamp_ms);
        check_age(self.light_client.get_parameters(), age_ms, self.config.max_staleness)
    }

    fn save_state(&mut self) -> Result<(), ClientError> {
        if let Some((store, stored_client)) = self.store.as_mut().filter(|(_, stored)| *stored != self.light_client) {
            store.save_light_client(&self.light_client)?;
            stored_client.clone_from(&self.light_client);
        }
        Ok(())
    }

    /// Returns the current timeout of one response.
    pub fn get_response_timeout(&self) -> Duration {
        self.selector.scale_timeout(self.config.response_timeout)
    }

    /// Starts a call that verifies proofs.
    async fn start_attempts(&mut self) -> Result<Attempts, ClientError> {
        if can_start_from_checkpoint(&self.light_client) {
            self.import_checkpoint().await?;
        }
        self.check_usable().map(|()| self.create_attempts())
    }

    fn check_usable(&self) -> Result<(), ClientError> {
        self.light_client.check_usable(get_unix_time_ms()).map_err(ClientError::Unusable)
    }

    fn create_attempts(&self) -> Attempts {
        Attempts {
            deadline: Instant::now() + self.config.retry_timeout,
            last_errors: BTreeMap::new(),
            received_sizes: self.get_pool().get_gateways().iter().map(|gateway| gateway.get_received_size()).collect(),
            slow_attempt_count: 0,
            earlier_client: self.light_client.clone().into(),
        }
    }

    /// Saves the state, and returns the value of `result`, or `None` if the caller should try the next gateway.
    async fn finish_attempt<T>(
        &mut self,
        attempts: &mut Attempts,
        gateway: &Gateway,
        result: Result<T, Failure>,
    ) -> Result<Option<T>, ClientError> {
        let gateway_index = self.selector.get_gateway_index();
        match result {
            // The next gateway that answers is asked instead.
            Err(Failure::Client(_) | Failure::Gateway(GatewayError::Timeout(_) | GatewayError::Transport(_))) => {
                self.save_state()?;
            }
            _ => self.save_advanced_state(&mut attempts.earlier_client, gateway_index).await?,
        }
        let previous_size = std::mem::replace(&mut attempts.received_sizes[gateway_index], gateway.get_received_size());
        let mut error = match result {
            Ok(value) => {
                self.selector.record_success();
                return Ok(Some(value));
            }
            Err(Failure::Client(error)) => return Err(error),
            Err(Failure::Gateway(error)) => error,
        };
        if matches!(error, GatewayError::InvalidProof(_)) {
            let chain_id = *self.light_client.get_chain_id();
            error = gateway.check_chain(chain_id, self.config.response_timeout).await.err().unwrap_or(error);
        }
        self.selector.record_failure(&error);
        if matches!(error, GatewayError::Timeout(_))
            && gateway.get_received_size() > previous_size
            && attempts.slow_attempt_count < MAX_SLOW_ATTEMPT_COUNT * attempts.received_sizes.len()
        {
            attempts.slow_attempt_count += 1;
            attempts.last_errors.remove(&gateway_index);
            attempts.deadline = Instant::now() + self.config.retry_timeout;
            return Ok(None);
        }
        let is_first_failure = attempts.last_errors.insert(gateway_index, (gateway.to_string(), error)).is_none();
        let has_tried_all = attempts.last_errors.len() == self.selector.get_pool().get_gateways().len();
        if has_tried_all && is_first_failure {
            attempts.deadline = Instant::now() + self.config.retry_timeout;
        }
        // Without a token, this answer is a fault like any other, and must not end the retries of other gateways.
        let is_forbidden = attempts.last_errors.iter().any(|(index, (_, error))| {
            error.is_forbidden() && self.selector.get_pool().get_gateway(*index).has_credentials()
        });
        if has_tried_all && (is_forbidden || attempts.deadline <= Instant::now()) {
            return Err(ClientError::Unavailable(std::mem::take(&mut attempts.last_errors).into_values().collect()));
        }
        Ok(None)
    }
}
