//! The order in which a relayer serves the contract: conflicts, validator sets, payments, and the trusting period.

use alloy::primitives::{Address, TxHash};
use alloy::rpc::types::TransactionRequest;
use serde::Serialize;
use tilbury_client::GatewayPool;
use tilbury_types::{Height, Proof};

use crate::planner::{Planner, limit_request};
use crate::{Partner, RelayError};

/// Without payments, the contract is updated after this fraction of the trusting period.
const REFRESH_DIVISOR: u64 = 4;

/// A mined transaction of a relayer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Step {
    /// `conflict`, `set_change`, `payout` or `refresh`.
    pub kind: &'static str,
    /// The transaction.
    pub transaction: TxHash,
    /// The gas that it used.
    pub gas_used: u64,
}

/// A relayer of one contract.
pub struct Relayer {
    partner: Partner,
    contract: Address,
    pool: GatewayPool,
    step_count: usize,
}

impl Relayer {
    /// Creates a relayer. It performs no I/O.
    pub fn new(partner: Partner, contract: Address, pool: GatewayPool) -> Self {
        Self { partner, contract, pool, step_count: 0 }
    }

    /// Sends the most urgent transaction, if any. Each step uses the next gateway, so that none can withhold a payment.
    ///
    /// # Errors
    /// Returns the cause of a failure. The next step starts again from the contract's state.
    pub async fn run_step(&mut self) -> Result<Option<Step>, RelayError> {
        let gateways = self.pool.get_gateways().to_vec();
        let [gateway, other_gateway] = [0, 1].map(|offset| &*gateways[(self.step_count + offset) % gateways.len()]);
        self.step_count += 1;
        let state = &self.partner.fetch_state(self.contract).await?;
        if let Some(cause) = state.get_unusable_cause() {
            return Err(RelayError::Unusable(cause));
        }
        let planner = Planner { state, gateway };
        let finalized_height = limit_request(gateway.fetch_status()).await?.finalized_height;
        if finalized_height == Height(0) {
            return Ok(None);
        }
        let mut head = planner.fetch_head(finalized_height).await?;
        let head_height = head.get_proven_header().height;

        if let Some(step) = self.submit_fork_of_contract(&planner, finalized_height).await? {
            return Ok(Some(step));
        }
        if gateways.len() > 1 {
            match self.submit_fork_of_gateways(&planner, &Planner { state, gateway: other_gateway }, head_height).await
            {
                Ok(Some(step)) => return Ok(Some(step)),
                Ok(None) | Err(RelayError::Gateway(_)) => {}
                Err(cause) => tracing::warn!(%cause, height = %head_height, "two gateways have different blocks"),
            }
        }

        // A lane that cannot advance must not let the contract expire.
        let is_refresh_due =
            state.get_age_ms() > state.trusting_period_ms / REFRESH_DIVISOR && head_height > state.finalized.height;
        let page = match planner.fetch_payments(head_height).await {
            Err(cause) if !is_refresh_due => return Err(cause),
            result => result.ok().filter(|page| !page.proofs.is_empty()),
        };
        if page.is_none() && !is_refresh_due {
            return Ok(None);
        }
        if let Some(proof) = planner.fetch_set_change(&head).await? {
            return self.send_call("set_change", planner.encode_update(&proof).await?).await;
        }
        planner.add_late_signers(&mut head).await;
        if let Some(page) = page {
            match self.send_call("payout", planner.encode_payout(&head, &page).await?).await {
                Err(RelayError::Reverted(_)) if is_refresh_due => {}
                result => return result,
            }
        }
        self.send_call("refresh", planner.encode_update(&Proof::Finality(head)).await?).await
    }

    /// Submits the gateway's proof for the contract's finalized height, if it is for another block.
    async fn submit_fork_of_contract(
        &mut self,
        planner: &Planner<'_>,
        finalized_height: Height,
    ) -> Result<Option<Step>, RelayError> {
        let trusted = planner.state.finalized;
        // A gateway that no longer has the block shows no fork.
        if trusted.height > finalized_height
            || planner.fetch_block_hash(trusted.height).await.ok().is_none_or(|hash| hash == trusted.hash)
        {
            return Ok(None);
        }
        let proof = planner.fetch_finality(trusted.height).await?;
        let is_rival =
            proof.get_proven_header().height == trusted.height && proof.get_proven_header().compute_id() != trusted;
        match planner.encode_update(&Proof::Finality(proof)).await {
            Ok(calldata) if is_rival => self.send_call("conflict", calldata).await,
            _ => Err(RelayError::UnprovenFork(trusted.height)),
        }
    }

    /// Submits the proofs of two gateways for `height`, if they are for different blocks.
    async fn submit_fork_of_gateways(
        &mut self,
        first: &Planner<'_>,
        second: &Planner<'_>,
        height: Height,
    ) -> Result<Option<Step>, RelayError> {
        if first.fetch_block_hash(height).await? == second.fetch_block_hash(height).await? {
            return Ok(None);
        }
        let calldata =
            first.encode_conflict(first.fetch_finality(height).await?, second.fetch_finality(height).await?).await?;
        self.send_call("conflict", calldata).await
    }

    async fn send_call(&mut self, kind: &'static str, calldata: Vec<u8>) -> Result<Option<Step>, RelayError> {
        let request = TransactionRequest::default().to(self.contract).input(calldata.into());
        let receipt = self.partner.send_transaction(request).await?;
        Ok(Some(Step { kind, transaction: receipt.transaction_hash, gas_used: receipt.gas_used }))
    }
}
