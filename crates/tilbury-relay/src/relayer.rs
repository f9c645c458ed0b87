//! The order in which a relayer serves the contract: conflicts, parked and new payments, validator sets, and the trusting period.

use std::sync::Arc;

use alloy::primitives::Address;
use alloy::rpc::types::TransactionRequest;
use alloy::sol_types::SolCall;
use tilbury_client::{Gateway, GatewayError, GatewayPool, get_unix_time_ms};
use tilbury_types::{BlockId, FinalityProof, Height, Proof};

use crate::batch_size::{BatchSize, DEFAULT_MAX_GAS, compute_capacity};
use crate::contract::TilburyBridge::submitProofCall;
use crate::fork::{Claim, Fork, ForkCall};
use crate::partner::{RecoverySearch, add_gas_margin};
use crate::planner::{ATTESTATION_DISTANCE, Payout, Planner};
use crate::progress::LaneProgress;
use crate::retries::Retries;
use crate::views::{Source, Views};
use crate::{BridgeState, Partner, RelayError, Step};

/// Without payments, the contract is updated after this fraction of the trusting period.
const REFRESH_DIVISOR: u64 = 4;
/// An update must gain this fraction of the trusting period, so that a gateway cannot cause one for each block.
const MIN_REFRESH_GAIN_DIVISOR: u64 = 64;
/// Age of a gateway's head, in slots, above which the relayer no longer waits for a block to record its attestation.
const HALT_SLOT_COUNT: u64 = 8;

/// A relayer of one contract.
pub struct Relayer {
    partner: Partner,
    contract: Address,
    pool: GatewayPool,
    views: Views,
    /// The contract's finalized block, if the latest step found it frozen or expired.
    unusable_block: Option<BlockId>,
    /// While a fork is known, the search for a recovery that no step has observed.
    recovery_search: RecoverySearch,
    /// One for each gateway.
    batch_sizes: Vec<BatchSize>,
    max_gas: u64,
    retries: Retries,
    /// Whether a retry was mined since the last attempt of a payout.
    has_retried: bool,
    step_count: usize,
    progress: LaneProgress,
}

impl Relayer {
    /// Creates a relayer. It performs no I/O.
    pub fn new(partner: Partner, contract: Address, pool: GatewayPool) -> Self {
        let batch_sizes = vec![BatchSize::default(); pool.get_gateways().len()];
        Self {
            partner,
            contract,
            views: Views::new(&pool),
            unusable_block: None,
            recovery_search: RecoverySearch::default(),
            pool,
            batch_sizes,
            retries: Retries::default(),
            has_retried: false,
            step_count: 0,
            progress: LaneProgress::default(),
            max_gas: DEFAULT_MAX_GAS,
        }
    }

    /// Sets the gas limit that a payout of several payments may have. The default is [`DEFAULT_MAX_GAS`].
    #[must_use]
    pub fn with_max_gas(self, max_gas: u64) -> Self {
        Self { max_gas, ..self }
    }

    /// Returns the Unix time of a final block before which the contract has paid or parked every payment, once a step has
    /// found one.
    pub fn get_complete_time_ms(&self) -> Option<u64> {
        self.progress.get_complete_time_ms()
    }

    /// Sends the most urgent transaction, if any. Each step uses the next gateway, so that none can withhold a payment.
    ///
    /// # Errors
    /// Returns the cause of a failure. The next step starts again from the contract's state.
    pub async fn run_step(&mut self) -> Result<Option<Step>, RelayError> {
        let gateways = self.pool.get_gateways().to_vec();
        let first_index = self.step_count % gateways.len();
        self.step_count += 1;
        let state = &self.partner.fetch_state(self.contract).await?;
        if let Some(cause) = state.get_unusable_cause() {
            self.unusable_block = Some(state.finalized);
            return Err(RelayError::Unusable(cause));
        }
        // The administrator has decided which chain continues. A reorganization that undoes a freeze decides nothing.
        if self.unusable_block.take().is_some_and(|block| block != state.finalized) {
            self.views = Views::new(&self.pool);
        }
        let mut sources = Vec::new();
        if self.views.fork.is_none() {
            self.recovery_search = RecoverySearch::default();
            let trusted = match self.views.load_trusted_state(state).await {
                Ok(trusted) => trusted,
                Err(cause) => return self.submit_rival_block(state, &gateways[first_index], cause).await,
            };
            sources.extend(self.views.update_sources(state, &trusted).await.into_iter().enumerate());
        }
        if let Some(fork) = self.views.fork.clone() {
            match self.partner.find_recovery(self.contract, &mut self.recovery_search).await {
                Ok(true) => {
                    self.views = Views::new(&self.pool);
                    return Ok(None);
                }
                Ok(false) => {}
                Err(cause) => tracing::warn!(%cause, "cannot search for a recovery; after one, restart the relayer"),
            }
            return self.submit_fork(state, &fork).await;
        }

        sources.rotate_left(first_index);
        let (index, source) = sources.remove(sources.iter().position(|(_, source)| source.is_ok()).unwrap_or(0));
        for (index, cause) in sources.into_iter().filter_map(|(index, source)| Some((index, source.err()?))) {
            tracing::warn!(gateway = %gateways[index], %cause, "gateway failed");
        }
        let planner = Planner { state, gateway: &gateways[index] };
        // After a checkpoint, no gateway can prove its head until the new set signs. The root itself is trusted.
        if source.is_err() && state.finalized.height == state.parameters.get_root_height(state.get_oldest_term()) {
            let result = self.send_payout(&planner, None, index).await;
            self.adjust_batch_size(index, &result);
            return result;
        }
        let source = source?;
        // The chain of a gateway that is behind the contract was not compared with the contract's.
        if source.head.get_proven_header().height < state.finalized.height {
            return Ok(None);
        }
        // Parked payments are older than the next ones, but one sender can park any number, so the two take turns.
        let has_retried = std::mem::take(&mut self.has_retried);
        if !has_retried && let Some(step) = self.retry_parked_payment(state, &source).await? {
            return Ok(Some(step));
        }
        let result = self.relay_payments(&planner, &source, index).await;
        self.adjust_batch_size(index, &result);
        let result = match result {
            Ok(Some(_)) | Err(RelayError::NotMined { .. }) => result,
            // A lane that cannot advance must not let the contract expire.
            _ if source.fork.get().is_none() && is_refresh_due(state, &source.head) => {
                self.refresh_contract(&planner, &source).await
            }
            _ if has_retried && source.fork.get().is_none() => match self.retry_parked_payment(state, &source).await {
                Ok(None) => result,
                retry_result => retry_result,
            },
            _ => result,
        };
        self.views.fork = source.fork.into_inner();
        result
    }

    async fn retry_parked_payment(&mut self, state: &BridgeState, source: &Source) -> Result<Option<Step>, RelayError> {
        // A retry does not refresh the contract.
        if is_refresh_due(state, &source.head) {
            return Ok(None);
        }
        match self.retries.retry_next_payment(&mut self.partner, self.contract, state.next_sequence).await {
            Ok(receipt) => {
                self.has_retried = receipt.is_some();
                Ok(receipt.map(|receipt| Step::from_receipt("retry", self.contract, &receipt)))
            }
            Err(cause @ RelayError::NotMined { .. }) => Err(cause),
            Err(cause) => {
                tracing::warn!(%cause, "retry of a parked payment failed");
                Ok(None)
            }
        }
    }

    fn adjust_batch_size(&mut self, index: usize, result: &Result<Option<Step>, RelayError>) {
        match result {
            // A node can refuse the size or the total fee of a transaction, and each words that differently.
            Err(
                RelayError::Partner(_)
                | RelayError::SimulationFailed(_)
                | RelayError::Gateway(GatewayError::Timeout(_)),
            ) => {
                self.batch_sizes[index].record_failure();
            }
            Ok(Some(step)) if step.paid.len() + step.parked.len() > 0 => {}
            _ => self.batch_sizes[index].record_other_step(),
        }
    }

    /// Pays the next payments if a held set proves them, and otherwise relays the next set that they need.
    async fn relay_payments(
        &mut self,
        planner: &Planner<'_>,
        source: &Source,
        gateway_index: usize,
    ) -> Result<Option<Step>, RelayError> {
        let (head, next_sequence) = (source.client.get_finalized(), planner.state.next_sequence);
        let Some(payment) = planner.fetch_payments(1, head.get_height()).await?.pop() else {
            self.progress.record_absent_payment(next_sequence, head.get_timestamp_ms());
            return Ok(None);
        };
        let payment = source.client.clone().verify_payment(&payment, get_unix_time_ms());
        let payment = payment.map_err(GatewayError::InvalidProof)?;
        let payment_height = payment.get_block().get_height();
        self.progress.record_pending_payment(next_sequence, payment.get_block().get_timestamp_ms());
        let (mut anchor, known_term) = (fetch_recent_proof(planner, source).await?, planner.state.get_known_term());
        let parameters = &planner.state.parameters;
        if anchor.get_signer_term(parameters) > known_term {
            let trusted_slot = self.partner.fetch_trusted_slot(self.contract).await?;
            // A gateway's claim of an early handoff causes a set change only if the contract's block is after the election.
            let is_elected = parameters.get_elected_term(planner.state.finalized.height) > known_term;
            anchor = match planner.fetch_handoff(known_term).await {
                // A handoff from before the contract's start or recovery proves no payment.
                Ok(handoff) if is_elected && handoff.finality.header.slot <= trusted_slot => {
                    return self.relay_set(planner, source).await;
                }
                Ok(handoff) if handoff.finality.get_proven_header().height >= payment_height => handoff.finality,
                // An older payment needs no further set, so a gateway cannot charge for one in each term that it waits.
                _ if parameters.get_term(payment_height) >= known_term => return self.relay_set(planner, source).await,
                result => return result.and(Err(RelayError::UnexpectedAnswer("handoff after the payment"))),
            };
        }
        let anchor_height = anchor.get_proven_header().height;
        if payment_height > anchor_height {
            return Ok(None);
        }
        planner.add_late_signers(&mut anchor).await;
        self.send_payout(planner, Some(&anchor), gateway_index).await
    }

    /// Pays as many of the payments up to `anchor`, or else up to the contract's finalized block, as the
    /// gateway's batch size and the gas allow.
    async fn send_payout(
        &mut self,
        planner: &Planner<'_>,
        anchor: Option<&FinalityProof>,
        gateway_index: usize,
    ) -> Result<Option<Step>, RelayError> {
        let mut capacity = self.batch_sizes[gateway_index].payment_count;
        loop {
            let payout = match anchor {
                Some(anchor) => Some(planner.fetch_payout(capacity, anchor).await?),
                None => planner.fetch_trusted_payout(capacity).await?,
            };
            let Some(Payout { payment_count, calldata }) = payout else { return Ok(None) };
            let (gas, block_gas_limit) = self.partner.estimate_gas(&self.build_request(calldata.clone())).await?;
            capacity =
                compute_capacity(payment_count, calldata.len(), add_gas_margin(gas), self.max_gas.min(block_gas_limit));
            if payment_count <= capacity {
                let step = self.send_call("payout", calldata).await?;
                let processed_count = step.iter().map(|step| (step.paid.len() + step.parked.len()) as u64).sum();
                self.batch_sizes[gateway_index].record_payout(processed_count, capacity);
                return Ok(step);
            }
        }
    }

    async fn refresh_contract(&mut self, planner: &Planner<'_>, source: &Source) -> Result<Option<Step>, RelayError> {
        let (mut proof, known_term) = (fetch_recent_proof(planner, source).await?, planner.state.get_known_term());
        if proof.get_signer_term(&planner.state.parameters) > known_term {
            return self.relay_set(planner, source).await;
        }
        if proof.get_proven_header().height <= planner.state.finalized.height {
            return Ok(None);
        }
        planner.add_late_signers(&mut proof).await;
        self.send_call("refresh", planner.encode_update(&Proof::Finality(proof)).await?).await
    }

    async fn relay_set(&mut self, planner: &Planner<'_>, source: &Source) -> Result<Option<Step>, RelayError> {
        // A checkpoint leaves only its own set. If that has not signed yet, a halt would leave final payments unprovable.
        let step = planner.fetch_set_change(source.fetch_signing_term(planner).await?).await?;
        self.send_call("set_change", planner.encode_update(&step).await?).await
    }

    /// Submits the block that `gateway` has in place of the contract's, or returns `cause` if it has none.
    ///
    /// No gateway has the contract's header, so only the contract can verify that proof.
    async fn submit_rival_block(
        &mut self,
        state: &BridgeState,
        gateway: &Arc<Gateway>,
        cause: RelayError,
    ) -> Result<Option<Step>, RelayError> {
        let height = state.finalized.height;
        let proof = Planner { state, gateway }.fetch_finality(height).await?;
        if proof.get_proven_header().compute_id() == state.finalized {
            return Err(cause);
        }
        let rival = Claim { gateway: gateway.clone(), proof: Proof::Finality(proof) };
        self.submit_fork(state, &Fork { height, known: None, rival }).await
    }

    async fn submit_fork(&mut self, state: &BridgeState, fork: &Fork) -> Result<Option<Step>, RelayError> {
        let send_next_call = async {
            match fork.plan_call(state).await? {
                ForkCall::SetChange(calldata) => self.send_call("set_change", calldata).await,
                ForkCall::Conflict(calldata) => self.send_call("conflict", calldata).await,
                ForkCall::Proof(calldata) => {
                    let output = self.partner.call_contract(self.build_request(calldata.clone())).await?;
                    if !submitProofCall::abi_decode_returns(&output).is_ok_and(|output| output.isFrozen) {
                        return Err(RelayError::UnexpectedAnswer("proof that freezes the contract"));
                    }
                    self.send_call("conflict", calldata).await
                }
            }
        };
        send_next_call.await.map_err(|cause| RelayError::UnprovenFork { height: fork.height, cause: cause.into() })
    }

    fn build_request(&self, calldata: Vec<u8>) -> TransactionRequest {
        TransactionRequest::default().to(self.contract).input(calldata.into())
    }

    async fn send_call(&mut self, kind: &'static str, calldata: Vec<u8>) -> Result<Option<Step>, RelayError> {
        let receipt = self.partner.send_relayer_transaction(self.contract, self.build_request(calldata)).await?;
        Ok(Some(Step::from_receipt(kind, self.contract, &receipt)))
    }
}

fn is_refresh_due(state: &BridgeState, head: &FinalityProof) -> bool {
    let period_ms = state.parameters.trusting_period_ms;
    let head_time_ms = state.parameters.get_slot_start_ms(head.get_proven_header().slot);
    state.get_age_ms() > period_ms / REFRESH_DIVISOR
        && head_time_ms > state.finalized_timestamp_ms + period_ms / MIN_REFRESH_GAIN_DIVISOR
}

/// Returns the verified proof of the newest block whose attestation is recorded or, in a halt, of the head.
async fn fetch_recent_proof(planner: &Planner<'_>, source: &Source) -> Result<FinalityProof, RelayError> {
    let (parameters, header, now_ms) = (&planner.state.parameters, source.head.get_proven_header(), get_unix_time_ms());
    if now_ms > parameters.get_slot_start_ms(header.slot) + HALT_SLOT_COUNT * parameters.slot_duration_ms {
        return Ok(source.head.clone());
    }
    source.prove_block(planner.state, Height(header.height.0.saturating_sub(ATTESTATION_DISTANCE).max(1))).await
}
