//! Verified queries of holds.

use std::time::Duration;

use futures_util::future::select_ok;
use tilbury_api::paths;
use tilbury_light::{Verified, VerifiedAccount, VerifiedHeader};
use tilbury_types::{
    Address, Amount, AssetId, Height, HoldId, HoldTerms, HoldingKey, HoldingProof, HoldingValue, Proof,
};
use tokio::time::{Instant, sleep};

use super::{POLL_INTERVAL, QueryClient};
use crate::{ClientError, GatewayError, HoldRequest, HoldState};

/// Time between two requests to one gateway for the receipt of a requested hold.
const RECEIPT_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Time between two state proofs, which show a hold whose receipt is withheld, and the request's expiry.
const STATE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Number of times that an account and its holds are requested together. A block can become final between the answers.
const MAX_BALANCE_ATTEMPT_COUNT: usize = 16;

impl QueryClient {
    /// Returns the non-zero sums of the open holds of `address`, and the last block that they include. That is the
    /// parent of a current final block, which must have protocol version 4 or later.
    ///
    /// # Errors
    /// As [`QueryClient::catch_up`].
    pub async fn fetch_held_amounts(
        &mut self,
        address: &Address,
    ) -> Result<(Vec<(AssetId, Amount)>, Height), ClientError> {
        let path = paths::fill_path(paths::HOLDER_PROOF, address);
        let (value, block) = self.fetch_holding(&path, HoldingKey::Holder(*address)).await?;
        let amounts = if let Some(HoldingValue::HeldAmounts(amounts)) = value { amounts } else { Vec::new() };
        Ok((amounts, get_parent_height(&block)))
    }

    /// Returns the results of [`Self::fetch_settled_account`] and [`Self::fetch_held_amounts`] for one block.
    ///
    /// # Errors
    /// As [`QueryClient::catch_up`].
    pub async fn fetch_balances(
        &mut self,
        address: &Address,
    ) -> Result<(VerifiedAccount, Proof, Vec<(AssetId, Amount)>), ClientError> {
        let (mut account, mut proof) = self.fetch_settled_account(address).await?;
        // Each change of the held amounts has an outgoing receipt.
        let get_counter = |account: &VerifiedAccount| account.get_record().map_or(0, |record| record.outgoing_sequence);
        if !account.get_block().get_header().get_rules().has_compound_transactions || get_counter(&account) == 0 {
            return Ok((account, proof, Vec::new()));
        }
        for _ in 0..MAX_BALANCE_ATTEMPT_COUNT {
            let (mut copy, old_counter, old_height) =
                (self.clone_without_store(), get_counter(&account), get_parent_height(account.get_block()));
            let (amounts, height);
            ((amounts, height), (account, proof)) =
                tokio::try_join!(copy.fetch_held_amounts(address), self.fetch_account(address))?;
            let new_height = get_parent_height(account.get_block());
            if height == new_height
                || ((old_height..new_height).contains(&height) && get_counter(&account) == old_counter)
            {
                return Ok((account, proof, amounts));
            }
        }
        let error = GatewayError::Malformed("its proofs of an account and of its holds are never of one block".into());
        Err(ClientError::Unavailable(vec![(self.get_pool().get_gateway(self.get_gateway_index()).to_string(), error)]))
    }

    /// Returns the state of the hold `id`, or `None` if it is not open and no gateway serves its end receipt.
    ///
    /// # Errors
    /// As [`QueryClient::catch_up`].
    pub async fn fetch_hold(&mut self, id: HoldId) -> Result<Option<HoldState>, ClientError> {
        loop {
            let (open_state, block) = self.fetch_open_hold(id).await?;
            if let Some(end) = self.find_receipt(&id.to_end_id()).await? {
                let state = HoldState::from_end_receipt(&end.get_receipts()[0], end.get_block().get_height());
                let terms = self.find_receipt(&id.to_terms_id()).await?;
                let terms = terms.as_ref().and_then(|it| HoldTerms::from_receipt(&it.get_receipts()[0]));
                let placement = terms.map(|(transfer, terms)| (transfer.amount, terms));
                return Ok(state.map(|state| HoldState { placement, ..state }));
            }
            if open_state.is_some() {
                return Ok(open_state);
            }
            // A header commits to the state after its parent, which lacks a hold that has just become final.
            match self.find_receipt(&id.to_terms_id()).await? {
                Some(terms) if terms.get_block().get_height() >= block.get_height() => sleep(POLL_INTERVAL).await,
                _ => return Ok(None),
            }
        }
    }

    /// Waits until an account has placed the hold of `request`. Returns `None` once a block after the request's expiry
    /// proves that the hold is not open. Restricted gateways prove no such absence, so it is then their claim.
    ///
    /// # Errors
    /// As [`QueryClient::catch_up`]. The hold can still be placed, so call it again.
    pub async fn wait_for_hold(&mut self, request: &HoldRequest) -> Result<Option<HoldState>, ClientError> {
        // The copies below need not catch up each.
        self.catch_up().await?;
        let polls = (0..self.get_pool().get_gateways().len()).map(|index| {
            let mut copy = self.clone_for_gateway(index).with_default_retries();
            Box::pin(async move { copy.poll_hold(request).await.map(|state| (state, copy.light_client)) })
        });
        let (state, light_client) = select_ok(polls.collect::<Vec<_>>()).await?.0;
        self.adopt_light_client(&light_client)?;
        self.check_usable().map(|()| state)
    }

    /// Waits until `min_gateway_count` gateways have proven the finalized block, and each other one has been asked for it.
    ///
    /// # Errors
    /// Returns [`ClientError::Unusable`], with the state frozen, if a gateway proves another block.
    pub async fn confirm_finalized_block(&mut self, min_gateway_count: usize) -> Result<(), ClientError> {
        let claim = self.light_client.get_finalized_claim();
        let light_client = self.clone_without_store().confirm_claim(claim, None, min_gateway_count).await;
        self.adopt_light_client(&light_client)?;
        self.check_usable()
    }

    async fn poll_hold(&mut self, request: &HoldRequest) -> Result<Option<HoldState>, ClientError> {
        let (id, hold, mut state_time) = (request.compute_hold_id(), request.get_hold(), Instant::now());
        if let Some(state) = self.fetch_hold(id).await? {
            return Ok(Some(state));
        }
        loop {
            // The ID is a hash of all terms, so the receipt needs no comparison with them.
            if let Some(terms) = self.find_receipt(&id.to_terms_id()).await? {
                let (holder, height) = (terms.get_receipts()[0].sender, terms.get_block().get_height());
                return Ok(Some(HoldState::from_open_hold(id, holder, hold, height)));
            }
            if state_time.elapsed() >= STATE_POLL_INTERVAL {
                let (state, block) = self.fetch_open_hold(id).await?;
                if state.is_some() || hold.has_request_expired(block.get_timestamp_ms()) {
                    return Ok(state);
                }
                state_time = Instant::now();
            }
            sleep(RECEIPT_POLL_INTERVAL).await;
        }
    }

    async fn fetch_open_hold(&mut self, id: HoldId) -> Result<(Option<HoldState>, VerifiedHeader), ClientError> {
        let (path, mut earlier_block) = (paths::fill_path(paths::HOLD_PROOF, id), None);
        let has_tokens = self.get_pool().get_gateways().iter().all(|gateway| gateway.has_credentials());
        let (value, block) = loop {
            match self.fetch_holding(&path, HoldingKey::Hold(id)).await {
                // A restricted gateway withholds a proof of absence. Its refusal counts for a block that preceded it.
                Err(error) if has_tokens && error.is_forbidden() => match earlier_block {
                    Some(block) => break (None, block),
                    None => {
                        self.catch_up().await?;
                        earlier_block = Some(self.light_client.get_finalized().clone());
                    }
                },
                result => break result?,
            }
        };
        let Some(HoldingValue::Hold(open)) = value else { return Ok((None, block)) };
        Ok((Some(HoldState::from_open_hold(id, open.holder, &open.hold, get_parent_height(&block))), block))
    }

    /// Returns the value of `key`, whose proof is at `path`, in the state before the returned block, which is current.
    async fn fetch_holding(
        &mut self,
        path: &str,
        key: HoldingKey,
    ) -> Result<(Option<HoldingValue>, VerifiedHeader), ClientError> {
        let mut attempts = self.start_attempts().await?;
        let split_response = |proof: HoldingProof| {
            let value = proof.verify_path(&key).map(|value| value.cloned());
            (Proof::Governance(proof.governance), value)
        };
        loop {
            let gateway = self.selector.start_attempt().await;
            let result =
                self.verify_nested_proof(&gateway, path, split_response).await.and_then(|(verified, _, value)| {
                    let Verified::Governance(state) = verified else { unreachable!("the proof is a governance proof") };
                    self.check_timestamp(state.get_block().get_timestamp_ms())?;
                    Ok((value.map_err(|error| GatewayError::Malformed(error.to_string()))?, state.get_block().clone()))
                });
            if let Some(result) = self.finish_attempt(&mut attempts, &gateway, result).await? {
                return Ok(result);
            }
        }
    }
}

fn get_parent_height(block: &VerifiedHeader) -> Height {
    block.get_height().previous().unwrap_or_default()
}
