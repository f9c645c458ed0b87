//! The comparison of a final block with the chains of gateways, at the highest height that both have finalized.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{FutureExt, StreamExt};
use tilbury_api::{ApiError, ErrorCode, paths};
use tilbury_light::{LightClient, VerifiedClaim, VerifiedHeader, VerifiedReceipts, VerifyError};
use tilbury_types::{HeaderProof, Height, Proof};
use tokio::time::{Instant, sleep, timeout};

use super::checkpoint::{fetch_initial_states, fetch_trusted_state};
use super::{QueryClient, QueryConfig};
use crate::error::Failure;
use crate::gateway::{FeedVerdict, create_backoff, is_ahead};
use crate::timeouts::{
    BLOCK_POLL_INTERVAL, COMPARISON_TIMEOUT, COMPARISON_WARNING_INTERVAL, MAX_COMPARISON_RETRY_DELAY,
    MIN_COMPARISON_RETRY_DELAY,
};
use crate::{ClientError, Gateway, GatewayError, GatewayPool, get_unix_time_ms, limit_response_time};

/// Maximum number of blocks that a subscription or a search compares at the same time.
pub const MAX_CROSS_CHECK_COUNT: usize = 32;

/// Why a gateway has not confirmed a block.
enum ComparisonError {
    Unproven(GatewayError),
    /// Its commit feed shows that it is behind on the same chain, or is down. So it has not been asked.
    Late,
    /// It has proven a conflict, which has frozen this copy of the state.
    Conflict(Box<LightClient>, VerifyError),
}

impl From<GatewayError> for ComparisonError {
    fn from(error: GatewayError) -> Self {
        Self::Unproven(error)
    }
}

/// The purpose of one round of comparisons.
#[derive(Clone, Copy)]
enum Round {
    /// Each gateway gets one request, whatever its feed shows.
    Request,
    /// Nothing waits for the result.
    Periodic,
    /// The caller acts on the result.
    Confirmation,
}

type ComparisonResult<T> = Result<T, ComparisonError>;

impl QueryClient {
    /// Asks every gateway for its block at the finalized height, and returns those that could not prove one.
    ///
    /// # Errors
    /// Returns [`ClientError::Unusable`], with the state frozen, if a gateway proves another block.
    pub async fn cross_check_gateways(&mut self) -> Result<Vec<(String, GatewayError)>, ClientError> {
        self.check_usable()?;
        let failures = self.run_comparisons(&self.light_client.get_finalized_claim(), |_| true, Round::Request).await?;
        let name_gateway =
            |(index, error): (usize, Option<_>)| Some((self.get_pool().get_gateway(index).to_string(), error?));
        Ok(failures.into_iter().filter_map(name_gateway).collect())
    }

    /// Compares `claim` with the gateways whose index `is_selected`, and returns whether all have that block. The first
    /// conflict freezes the state, and ends the call.
    pub(crate) async fn cross_check_claim(
        &mut self,
        claim: &VerifiedClaim,
        is_selected: impl Fn(usize) -> bool,
    ) -> bool {
        let Ok(failures) = self.run_comparisons(claim, is_selected, Round::Periodic).await else { return false };
        for (index, error) in &failures {
            if let Some(error) = error {
                tracing::warn!(gateway = %self.get_pool().get_gateway(*index), %error, "cross-check failed");
            }
        }
        failures.is_empty()
    }

    /// Returns the index of each selected gateway that has not confirmed the block of `claim`, and its error if it was asked.
    async fn run_comparisons(
        &mut self,
        claim: &VerifiedClaim,
        is_selected: impl Fn(usize) -> bool,
        round: Round,
    ) -> Result<Vec<(usize, Option<GatewayError>)>, ClientError> {
        let (client, mut failures) = (&self.create_comparison(), Vec::new());
        let mut comparisons = client.pool.query_gateways(is_selected, |index, gateway| async move {
            let verdict = match round {
                Round::Request => FeedVerdict::Unknown,
                _ => client.consult_feed(index, claim).await,
            };
            match (verdict, round) {
                (FeedVerdict::Confirmed, _) => {
                    // It is timely again, so it must be asked if its feed ever shows another chain.
                    *gateway.comparison_time.lock() = Duration::ZERO;
                    Ok(())
                }
                (FeedVerdict::Behind(_), Round::Periodic | Round::Confirmation) => Err(ComparisonError::Late),
                // A cross-check gives a gateway more time than the probe of its feed does.
                (_, Round::Confirmation) => client.confirm_at_gateway(gateway, claim).await,
                _ => client.compare_gateway(gateway, claim).await,
            }
        });
        while let Some((index, result)) = comparisons.next().await {
            match result {
                Ok(()) => {}
                Err(ComparisonError::Unproven(error)) => failures.push((index, Some(error))),
                Err(ComparisonError::Late) => failures.push((index, None)),
                Err(ComparisonError::Conflict(frozen_client, error)) => {
                    self.adopt_light_client(&frozen_client)?;
                    return Err(ClientError::Unusable(error));
                }
            }
        }
        failures.sort_by_key(|(index, _)| *index);
        Ok(failures)
    }

    /// Compares `claim` with every gateway except `source_index`, which has proven it, before the caller acts on
    /// it. Returns the state, which a conflict has frozen. After one [`Comparison::confirm_at_gateway`] at each, it waits
    /// without a timeout until `min_gateway_count` gateways have proven the block, the source included.
    #[doc(hidden)]
    pub async fn confirm_claim(
        mut self,
        claim: VerifiedClaim,
        source_index: Option<usize>,
        min_gateway_count: usize,
    ) -> LightClient {
        let (pool, mut delays) =
            (self.get_pool().clone(), create_backoff(MIN_COMPARISON_RETRY_DELAY, MAX_COMPARISON_RETRY_DELAY));
        let mut result = self.run_comparisons(&claim, |index| Some(index) != source_index, Round::Confirmation).await;
        let mut next_warning_time = Instant::now() + MAX_COMPARISON_RETRY_DELAY;
        while let Ok(failures) = result
            && let Some((index, error)) = failures.first()
            && pool.get_gateways().len() - failures.len() < min_gateway_count
        {
            if Instant::now() >= next_warning_time {
                let (gateway, height) = (pool.get_gateway(*index), claim.get_header().height);
                let error = error.as_ref().map(tracing::field::display);
                tracing::warn!(%gateway, error, %height, "waiting until {min_gateway_count} gateways prove this block");
                next_warning_time = Instant::now() + COMPARISON_WARNING_INTERVAL;
            }
            // A gateway that was skipped as late is needed after all, and has had no request yet.
            if failures.iter().all(|(_, error)| error.is_some()) {
                sleep(delays.next().unwrap_or_default()).await;
            }
            let has_failed = |index| failures.iter().any(|(failed_index, _)| *failed_index == index);
            result = self.run_comparisons(&claim, has_failed, Round::Request).await;
        }
        self.light_client
    }

    /// Compares the finalized block with each gateway that answers within half a second.
    ///
    /// # Errors
    /// Returns [`ClientError::Unusable`], with the state frozen, if a gateway proves another block.
    pub async fn compare_finalized_block(&mut self) -> Result<(), ClientError> {
        self.compare_claim(self.light_client.get_finalized_claim(), None).await
    }

    /// As [`Self::compare_finalized_block`], for the `block` of a result that the selected gateway has proven. Consecutive
    /// results of one block share a comparison, among all clients of the pool.
    pub(super) async fn compare_result_block(&mut self, block: &VerifiedHeader) -> Result<(), ClientError> {
        let pool = self.get_pool().clone();
        if pool.get_gateways().len() > 1 && pool.compared_block.lock().as_ref() != Some(block) {
            self.compare_claim(self.light_client.create_claim(block), Some(self.get_gateway_index())).await?;
            *pool.compared_block.lock() = Some(block.clone());
        }
        Ok(())
    }

    /// As [`Self::compare_result_block`], for the latest block of `page`.
    pub(super) async fn compare_page(&mut self, page: &[VerifiedReceipts]) -> Result<(), ClientError> {
        match page.last() {
            Some(receipts) => self.compare_result_block(receipts.get_block()).await,
            None => Ok(()),
        }
    }

    async fn compare_claim(&mut self, claim: VerifiedClaim, source_index: Option<usize>) -> Result<(), ClientError> {
        self.measure_slow_gateways(&claim);
        let client = self.clone_without_store();
        let comparison = client.compare_responsive_gateways(claim, source_index, COMPARISON_TIMEOUT).boxed();
        self.adopt_light_client(&comparison.await)?;
        self.check_usable()
    }

    /// Compares `claim` in the background with each gateway that results skip, so that they await it once it is fast again.
    fn measure_slow_gateways(&self, claim: &VerifiedClaim) {
        let is_slow = |gateway: &&Arc<Gateway>| *gateway.comparison_time.lock() >= COMPARISON_TIMEOUT;
        for gateway in self.get_pool().get_gateways().iter().filter(is_slow) {
            let client = Comparison { finality_timeout: Duration::ZERO, ..self.create_comparison() };
            let (gateway, claim) = (gateway.clone(), claim.clone());
            tokio::spawn(async move {
                if let Ok(_guard) = gateway.measurement_lock.try_lock() {
                    let _ = client.compare_gateway(&gateway, &claim).await;
                }
            });
        }
    }

    /// As [`Self::confirm_claim`], but it needs no second gateway, and ends after `limit`. It asks only the gateways whose
    /// commit feed leaves the question open, and of those none whose latest comparison has exceeded `limit`.
    pub(crate) async fn compare_responsive_gateways(
        self,
        claim: VerifiedClaim,
        source_index: Option<usize>,
        limit: Duration,
    ) -> LightClient {
        let (client, claim) = (&Comparison { finality_timeout: Duration::ZERO, ..self.create_comparison() }, &claim);
        let get_comparison_time = |index| &client.pool.get_gateway(index).comparison_time;
        let compare_gateway = async |index, gateway| {
            if client.consult_feed(index, claim).await != FeedVerdict::Unknown
                || *get_comparison_time(index).lock() >= limit
            {
                return Ok(());
            }
            client.compare_gateway(gateway, claim).await
        };
        let mut comparisons = client.pool.query_gateways(
            |index| Some(index) != source_index,
            |index, gateway| timeout(limit, compare_gateway(index, gateway)),
        );
        while let Some((index, result)) = comparisons.next().await {
            match result {
                Ok(Err(ComparisonError::Conflict(frozen_client, _))) => return *frozen_client,
                Ok(_) => {}
                Err(_) => *get_comparison_time(index).lock() = limit,
            }
        }
        self.light_client
    }

    fn create_comparison(&self) -> Comparison {
        Comparison {
            pool: self.get_pool().clone(),
            light_client: self.light_client.clone(),
            earlier_client: self.earlier_client.clone(),
            config: QueryConfig { max_staleness: Duration::MAX, retry_timeout: Duration::ZERO, ..self.config },
            finality_timeout: self.config.response_timeout,
        }
    }
}

/// Returns the ancestor at `height` of the finalized block of `verifier`, if `gateway` proves it within `timeout`.
pub(super) async fn fetch_ancestor(
    gateway: &Gateway,
    verifier: &mut LightClient,
    height: Height,
    timeout: Duration,
) -> Option<VerifiedHeader> {
    let anchor_height = verifier.get_finalized_height();
    let path = format!("{}?anchor_height={anchor_height}", paths::fill_path(paths::ANCESTRY_PROOF, height));
    let proof = limit_response_time(timeout, gateway.fetch_binary(&path)).await.ok()?;
    // An ancestry path has no signature, so it does not expire.
    let time_ms = verifier.get_finalized().get_timestamp_ms();
    verifier.verify_header(&HeaderProof::Ancestry(proof), time_ms).ok().filter(|it| it.get_height() == height)
}

/// The inputs of concurrent comparisons, which change no state.
struct Comparison {
    pool: GatewayPool,
    light_client: LightClient,
    earlier_client: Box<LightClient>,
    config: QueryConfig,
    /// Time for which a gateway that is about to finalize a block can do so, before its lower block is compared.
    finality_timeout: Duration,
}

impl Comparison {
    async fn consult_feed(&self, index: usize, claim: &VerifiedClaim) -> FeedVerdict {
        self.pool.consult_feed(index, claim.get_header(), self.light_client.get_parameters()).await
    }

    /// Compares `claim` with the chain of `gateway` once.
    async fn compare_gateway(&self, gateway: &Gateway, claim: &VerifiedClaim) -> ComparisonResult<()> {
        let start_time = Instant::now();
        let result = match self.fetch_highest_claim(gateway, claim).await {
            Ok((lower_claim, Some(error))) => {
                self.compare_lower_claim(gateway, claim, &lower_claim).await.and(Err(error.into()))
            }
            result => result.map(drop),
        };
        *gateway.comparison_time.lock() = start_time.elapsed();
        result
    }

    /// As [`Self::compare_gateway`], but `gateway` has only two response timeouts for its block: one for `claim` to become
    /// final there, and one for a lower block. A lower block that it proves must be an ancestor of `claim`. The gateway of a
    /// longer fork can withhold the proof of the opposite, so the call waits for a proof, until `gateway` has caught up, or until
    /// it has failed for those two timeouts.
    async fn confirm_at_gateway(&self, gateway: &Gateway, claim: &VerifiedClaim) -> ComparisonResult<()> {
        let (limit, mut delays) = (
            self.config.response_timeout.saturating_mul(2),
            create_backoff(MIN_COMPARISON_RETRY_DELAY, MAX_COMPARISON_RETRY_DELAY),
        );
        let mut has_lower_claim = false;
        loop {
            let fetch_claim = async {
                loop {
                    match self.fetch_highest_claim(gateway, claim).await {
                        Err(ComparisonError::Unproven(_)) if has_lower_claim => sleep(MIN_COMPARISON_RETRY_DELAY).await,
                        result => return result,
                    }
                }
            };
            let result = timeout(limit, fetch_claim).await;
            let (lower_claim, Some(refusal)) = result.map_err(|_| GatewayError::Timeout(limit))?? else {
                return Ok(());
            };
            has_lower_claim = true;
            if timeout(limit, self.compare_lower_claim(gateway, claim, &lower_claim)).await.unwrap_or(Ok(false))? {
                return Err(refusal.into());
            }
            let (height, lower_height) = (claim.get_header().height, lower_claim.get_header().height);
            tracing::warn!(%gateway, %height, %lower_height, "waiting: no gateway proves that this one's lower block is an ancestor");
            sleep(delays.next().unwrap_or_default()).await;
        }
    }

    /// Returns the block of `gateway` at the height of `claim`, for which it waits if the gateway is about to finalize it, or
    /// else its lower finalized block and its refusal. The two headers do not contradict each other.
    async fn fetch_highest_claim(
        &self,
        gateway: &Gateway,
        claim: &VerifiedClaim,
    ) -> ComparisonResult<(VerifiedClaim, Option<GatewayError>)> {
        let (height, deadline) = (claim.get_header().height, Instant::now() + self.finality_timeout);
        let (other_claim, refusal) = loop {
            let error = match self.fetch_claim(gateway, height).await {
                Err(ComparisonError::Unproven(
                    error @ GatewayError::Refused(ApiError { code: ErrorCode::NotFinal, .. }),
                )) => error,
                result => break (result?, None),
            };
            let status = limit_response_time(self.config.response_timeout, gateway.fetch_status()).await?;
            if is_ahead(height, status.finalized_height) || deadline <= Instant::now() {
                let other_claim = self.fetch_claim(gateway, status.finalized_height.min(height)).await?;
                break (other_claim, (status.finalized_height < height).then_some(error));
            }
            sleep(BLOCK_POLL_INTERVAL).await;
        };
        self.compare_claims(claim, &other_claim).map(|()| (other_claim, refusal))
    }

    /// Compares `lower_claim` of `gateway` with the blocks of the other gateways at its height, and returns whether one
    /// proves that it is an ancestor of `claim`.
    async fn compare_lower_claim(
        &self,
        gateway: &Gateway,
        claim: &VerifiedClaim,
        lower_claim: &VerifiedClaim,
    ) -> ComparisonResult<bool> {
        let height = lower_claim.get_header().height;
        let mut answers = self.pool.query_gateways(self.exclude_gateway(gateway), |_, other| async move {
            match self.fetch_ancestor_claim(other, claim, height).await {
                Some(ancestor) => (Ok(ancestor), true),
                None => (self.fetch_claim(other, height).await, false),
            }
        });
        while let Some((_, (result, is_ancestor))) = answers.next().await {
            match result {
                Err(ComparisonError::Unproven(_)) => {}
                result => self.compare_claims(&result?, lower_claim)?,
            }
            if is_ancestor {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the ancestor of `claim` at `height`, if `gateway` proves it.
    async fn fetch_ancestor_claim(
        &self,
        gateway: &Gateway,
        claim: &VerifiedClaim,
        height: Height,
    ) -> Option<VerifiedClaim> {
        let (header, mut verifier) = (claim.get_header(), self.light_client.clone());
        if verifier.get_finalized().get_header() != header {
            verifier = limit_response_time(
                self.config.response_timeout,
                fetch_trusted_state(gateway, &verifier, header.clone()),
            )
            .await
            .ok()?;
        }
        let ancestor = fetch_ancestor(gateway, &mut verifier, height, self.config.response_timeout).await?;
        Some(verifier.create_claim(&ancestor))
    }

    fn compare_claims(&self, first: &VerifiedClaim, second: &VerifiedClaim) -> ComparisonResult<()> {
        let mut copy = Box::new(self.light_client.clone());
        copy.cross_check_claims(first, second).map_err(|error| ComparisonError::Conflict(copy, error))
    }

    /// Returns the selection of every gateway but `gateway`.
    fn exclude_gateway(&self, gateway: &Gateway) -> impl Fn(usize) -> bool {
        move |index| !std::ptr::eq(self.pool.get_gateway(index).as_ref(), gateway)
    }

    /// Returns the block of `gateway` at `height`. If that gateway is in an earlier term, or its fork has elected other
    /// sets, only a state from before the fork verifies it. The earlier state needs no gateway's help, so it comes first.
    async fn fetch_claim(&self, gateway: &Gateway, height: Height) -> ComparisonResult<VerifiedClaim> {
        let is_invalid = |result: &_| matches!(result, Err(ComparisonError::Unproven(GatewayError::InvalidProof(_))));
        let mut result = self.verify_block(&self.light_client, gateway, height).await;
        if is_invalid(&result) && self.earlier_client.check_usable(get_unix_time_ms()).is_ok() {
            result = self.verify_block(&self.earlier_client, gateway, height).await;
        }
        let (first_height, mut distance) = (height.min(self.light_client.get_finalized_height()).0, 0);
        let mut has_ancestor = first_height > 0;
        while is_invalid(&result) && has_ancestor {
            let ancestor_height = Height(first_height.saturating_sub(distance).max(1));
            let Some(verifier) = self.fetch_ancestor_state(gateway, ancestor_height).await else { break };
            result = self.verify_block(&verifier, gateway, height).await;
            distance = distance.saturating_mul(2).max(self.light_client.get_parameters().epoch_length);
            has_ancestor = ancestor_height > Height(1);
        }
        // The gateways of this client's fork can withhold its ancestors.
        if is_invalid(&result) {
            for verifier in fetch_initial_states(gateway, &self.light_client, self.config.response_timeout).await {
                if is_invalid(&result) {
                    result = self.verify_block(&verifier, gateway, height).await;
                }
            }
        }
        result
    }

    /// Returns an unexpired state that trusts the client's own block at `height`, from any gateway but `gateway`.
    async fn fetch_ancestor_state(&self, gateway: &Gateway, height: Height) -> Option<LightClient> {
        let answers = self.pool.query_gateways(self.exclude_gateway(gateway), |_, other| {
            self.verify_block(&self.light_client, other, height).boxed()
        });
        let (_, claim) = answers.find_first_success().await.ok()?;
        let state = self.create_client(&self.light_client).fetch_state_at(claim.get_header()).await.ok()?;
        state.check_usable(get_unix_time_ms()).is_ok().then_some(state)
    }

    fn create_client(&self, light_client: &LightClient) -> QueryClient {
        QueryClient::new(self.pool.clone(), light_client.clone(), self.config)
    }

    /// Returns the block of `gateway` at `expected_height`. A copy of `verifier` follows that gateway's sets for it.
    async fn verify_block(
        &self,
        verifier: &LightClient,
        gateway: &Gateway,
        expected_height: Height,
    ) -> ComparisonResult<VerifiedClaim> {
        let (mut copy, path) =
            (self.create_client(verifier), format!("{}?height={expected_height}", paths::FINALITY_PROOF));
        let proof = match Box::pin(copy.verify_response(gateway, &path)).await {
            Ok((_, Proof::Finality(proof))) => proof,
            Ok(_) => return Err(GatewayError::Malformed("the proof is not a finality proof".into()).into()),
            Err(Failure::Gateway(error)) => return Err(error.into()),
            Err(Failure::Client(ClientError::Unusable(error))) if copy.light_client.get_conflict().is_some() => {
                return Err(ComparisonError::Conflict(copy.light_client.into(), error));
            }
            Err(Failure::Client(error)) => return Err(GatewayError::Malformed(error.to_string()).into()),
        };
        match proof.get_proven_header().height {
            height if height == expected_height => {
                Ok(copy.light_client.verify_claim(&proof, get_unix_time_ms()).map_err(GatewayError::InvalidProof)?)
            }
            height => Err(GatewayError::ForeignHeight { height, expected_height }.into()),
        }
    }
}
