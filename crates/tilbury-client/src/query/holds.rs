//! Verified queries of holds.

use futures_util::FutureExt;
use tilbury_api::paths;
use tilbury_light::{Verified, VerifiedHeader};
use tilbury_types::{
    Address, Amount, AssetId, Height, HoldId, HoldTerms, HoldingKey, HoldingProof, HoldingValue, Proof,
};
use tokio::time::sleep;

use super::{QueryClient, Search, SearchScope};
use crate::timeouts::{HOLD_RECEIPT_POLL_INTERVAL, HOLD_STATE_POLL_INTERVAL};
use crate::{ClientError, GatewayError, HoldRequest, HoldState, HoldStatus, get_unix_time_ms};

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

    /// Returns the state of the hold `id` at the time of the call or later. It is absent if it is not open, and the gateways
    /// deny its end receipt.
    ///
    /// # Errors
    /// As [`QueryClient::catch_up`].
    pub async fn fetch_hold(&mut self, id: HoldId) -> Result<Search<HoldState>, ClientError> {
        self.search_hold(id, false).await
    }

    /// As [`Self::fetch_hold`], but a hold that a recent block shows as open is returned at once, although it can have ended
    /// since. It is for a capture or a release, which the ledger refuses in that case.
    ///
    /// # Errors
    /// As [`QueryClient::catch_up`].
    pub async fn fetch_recent_hold(&mut self, id: HoldId) -> Result<Search<HoldState>, ClientError> {
        self.search_hold(id, true).await
    }

    async fn search_hold(&mut self, id: HoldId, accepts_recent: bool) -> Result<Search<HoldState>, ClientError> {
        let (mut present, mut end_search) = (self.start_present_query(), None);
        let scope = loop {
            let (open_state, block) = self.fetch_open_hold(id).await?;
            let scope = SearchScope::RetainedByAll { last_height: get_parent_height(&block) };
            match open_state {
                Some(state) if accepts_recent || present.accept_block(self, &block).await? => {
                    return Ok(Search::Found(state));
                }
                Some(_) => continue,
                None => {}
            }
            // An end is final, so its receipt needs no later block. That search must not delay a hold that is just placed.
            let search = end_search.get_or_insert_with(|| {
                let mut copy = self.clone_without_store();
                Box::pin(async move { (copy.find_ended_hold(id, scope).await, copy.light_client) }.fuse())
            });
            tokio::select! {
                (Ok(Search::Found(state)), light_client) = search => {
                    self.adopt_light_client(&light_client)?;
                    return self.check_usable().map(|()| Search::Found(state));
                }
                is_present = present.accept_block(self, &block) => if is_present? {
                    break scope;
                }
            }
        };
        let search = self.find_ended_hold(id, scope).await?;
        // A restricted gateway refuses another customer's open hold as it refuses an absent one, but not its terms receipt.
        let Search::Absent(heights) = search else { return Ok(search) };
        Ok(match self.find_receipt(&id.to_terms_id(), scope).await? {
            Search::Unknown(failures) => Search::Unknown(failures),
            Search::Found(terms) if terms.get_block().get_height() <= heights.last_height => {
                let message = format!("it proves that hold {id} was placed, but neither that it is open nor its end");
                let gateway = self.get_pool().get_gateway(self.get_gateway_index());
                Search::Unknown(vec![(gateway.to_string(), GatewayError::Malformed(message))])
            }
            Search::Found(_) | Search::Absent(_) => search,
        })
    }

    async fn find_ended_hold(&mut self, id: HoldId, scope: SearchScope) -> Result<Search<HoldState>, ClientError> {
        let end = match self.find_receipt(&id.to_end_id(), scope).await?.take_item() {
            Ok(end) => end,
            Err(search) => return Ok(search),
        };
        let last_height = end.get_block().get_height();
        let Some(mut state) = HoldState::from_end_receipt(&end.get_receipts()[0], last_height) else {
            let error = GatewayError::ForeignReceipt(id.to_end_id());
            return Ok(Search::Unknown(vec![(
                self.get_pool().get_gateway(self.get_gateway_index()).to_string(),
                error,
            )]));
        };
        if let Search::Found(terms) =
            self.find_receipt(&id.to_terms_id(), SearchScope::RetainedByAll { last_height }).await?
        {
            let terms = HoldTerms::from_receipt(&terms.get_receipts()[0]);
            state.placement = terms.map(|(transfer, terms)| (transfer.amount, terms));
        }
        Ok(Search::Found(state))
    }

    /// Waits until an account has placed the hold of `request`, or the request has expired, and then returns the hold's present
    /// state as [`Self::fetch_hold`] does. Restricted gateways do not prove that a hold is not open, so it is then their claim.
    ///
    /// # Errors
    /// As [`QueryClient::catch_up`]. The hold can still be placed, so call it again.
    pub async fn wait_for_hold(&mut self, request: &HoldRequest) -> Result<Option<HoldState>, ClientError> {
        // The copies below need not catch up each.
        self.catch_up().await?;
        let (id, hold) = (request.compute_hold_id(), request.get_hold());
        let polls = self.get_pool().query_gateways(
            |_| true,
            |index, _| {
                let mut copy = self.clone_for_gateway(index).with_default_retries();
                let mut receipt_copy = self.clone_for_gateway(index);
                async move {
                    tokio::select! {
                        result = copy.poll_hold_state(request) => result.map(|()| copy.light_client),
                        () = receipt_copy.poll_terms_receipt(id) => Ok(receipt_copy.light_client),
                    }
                }
            },
        );
        let (index, light_client) =
            polls.find_first_success().await.map_err(|mut errors| errors.pop().expect("a pool has a gateway"))?;
        self.adopt_light_client(&light_client)?;
        self.select_gateway(index);
        loop {
            let state = self.fetch_hold(id).await?.into_result()?;
            // The hold can have expired since that block, as during a suspension of this process.
            let time_s = get_unix_time_ms() / 1000;
            if time_s <= hold.expiry_s.into()
                || !matches!(state, Some(HoldState { status: HoldStatus::Open { .. }, .. }))
            {
                return Ok(state);
            }
        }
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

    /// Returns once the hold `id` is proven to have been placed, or the trusted state is unusable.
    async fn poll_terms_receipt(&mut self, id: HoldId) {
        let scope = SearchScope::in_block(self.light_client.get_finalized_height());
        while let Ok(Search::Absent(_) | Search::Unknown(_)) = self.find_receipt(&id.to_terms_id(), scope).await {
            sleep(HOLD_RECEIPT_POLL_INTERVAL).await;
        }
    }

    /// Returns once the hold of `request` is proven to have been open, or a block has followed the request's expiry.
    async fn poll_hold_state(&mut self, request: &HoldRequest) -> Result<(), ClientError> {
        loop {
            let (state, block) = self.fetch_open_hold(request.compute_hold_id()).await?;
            if state.is_some() || request.get_hold().has_request_expired(block.get_timestamp_ms()) {
                return Ok(());
            }
            sleep(HOLD_STATE_POLL_INTERVAL).await;
        }
    }

    async fn fetch_open_hold(&mut self, id: HoldId) -> Result<(Option<HoldState>, VerifiedHeader), ClientError> {
        let (path, mut earlier_block) = (paths::fill_path(paths::HOLD_PROOF, id), None);
        let has_tokens = self.get_pool().get_gateways().iter().any(|gateway| gateway.has_credentials());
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
        let mut state = HoldState::from_open_hold(id, open.holder, &open.hold, get_parent_height(&block));
        // No capture succeeds after the expiry, although the ledger can need some blocks to free the hold.
        if block.get_timestamp_ms() / 1000 > open.hold.expiry_s.into() {
            (state.status, state.height) = (HoldStatus::Expired, block.get_height());
        }
        Ok((Some(state), block))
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
            if let Some((value, block)) = self.finish_attempt(&mut attempts, &gateway, result).await? {
                return self.compare_result_block(&block).await.map(|()| (value, block));
            }
        }
    }
}

pub(super) fn get_parent_height(block: &VerifiedHeader) -> Height {
    block.get_height().previous().unwrap_or_default()
}
