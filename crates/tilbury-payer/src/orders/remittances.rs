//! Holds and exchanges of an [`OrderClient`].

use std::sync::Arc;

use tilbury_client::{ClientError, HoldState, HoldStatus, QueryClient, get_unix_time_ms};
use tilbury_types::{Amount, Hold, HoldId, IdempotencyKey, KeyId, Leg, MAX_HOLD_LIFETIME_S, ResultCode};

use super::names::build_order;
use super::{Order, OrderClient, OrderError, Shared};
use crate::controls::Requirements;
use crate::hold::{fetch_hold_for_end, has_terms};
use crate::{
    ExchangeResult, FinalReceipt, HoldEnd, HoldError, HoldResult, PayError, PayerConfig, Quote, QuoteTerms, QuoteView,
    accept_quote, create_quote,
};

/// Time for which a capture or release is sent. The ledger ends a hold once, so it gets no key, and needs no quota.
const END_KEY_LIFETIME_S: u64 = 120;

/// Number of ended holds that a client remembers. They must cover the seconds by which a state proof can be old.
const MAX_ENDED_HOLD_COUNT: usize = 4096;

impl OrderClient {
    /// Places `hold` as the order `name`, and returns the key's receipt. If its code is `held`, it also returns
    /// the hold's present status.
    ///
    /// # Errors
    /// As [`Self::execute_order`].
    pub async fn place_hold(
        &self,
        name: &str,
        deadline_s: u32,
        hold: &Hold,
    ) -> Result<(Arc<FinalReceipt>, Option<HoldStatus>), OrderError> {
        let start = self.get_position();
        let lifetime_s = u64::from(hold.expiry_s).checked_sub(get_unix_time_ms() / 1000);
        let receipt = if lifetime_s.is_some_and(|it| it <= MAX_HOLD_LIFETIME_S.into()) {
            self.execute_named_order(name, deadline_s, hold.clone().into()).await?
        } else {
            let order = build_order(name, 0, deadline_s, hold.clone().into());
            let mut receipt = self.find_named_order(name, Some(&order)).await?;
            // A hold that has expired can have been placed and captured.
            if receipt.is_none() && lifetime_s.is_none() {
                let execution = self.find_key_execution(&order.key).await?;
                receipt = execution.map(|receipt| self.check_content(Some(&order), &[receipt])).transpose()?;
            }
            receipt.ok_or(PayError::from(HoldError::InvalidExpiry))?
        };
        if receipt.receipt.code != ResultCode::HELD {
            return Ok((receipt, None));
        }
        // That receipt omits the expiry and the hash lock.
        let id = hold.compute_id(&receipt.receipt.id);
        let (status, is_same_hold) = if self.is_recent(&receipt, start) {
            let status = HoldStatus::Open { expiry_s: hold.expiry_s, hash_lock: hold.hash_lock };
            (status, has_terms(hold, &self.fetch_receipt(&id.to_terms_id()).await?))
        } else {
            let state = self.fetch_placed_hold(id).await?;
            (state.status, state.placement.is_none_or(|(_, terms)| terms == hold.to_terms()))
        };
        if is_same_hold { Ok((receipt, Some(status))) } else { Err(OrderError::Conflict(receipt)) }
    }

    /// As [`Self::fetch_hold`], for a hold that is known to have been placed.
    ///
    /// # Errors
    /// Returns [`HoldError::HoldEnded`] if no gateway serves the receipt of its end.
    pub async fn fetch_placed_hold(&self, id: HoldId) -> Result<HoldState, PayError> {
        match self.fetch_hold(id).await {
            Err(PayError::Hold(HoldError::UnknownHold(_))) => Err(HoldError::HoldEnded(id, "not open").into()),
            result => result,
        }
    }

    /// As [`Self::fetch_hold`], but an open hold can have ended since. That suffices for [`Self::end_hold`].
    ///
    /// # Errors
    /// As [`Self::fetch_hold`].
    pub async fn fetch_recent_hold(&self, id: HoldId) -> Result<HoldState, PayError> {
        // The gateway that answers can lag behind the one that has proven this client's capture or release.
        if self.0.ended_holds.lock().contains(&id) {
            return self.fetch_hold(id).await;
        }
        let query = |mut client: QueryClient| async move { (fetch_hold_for_end(&mut client, id).await, client) };
        Ok(self.run_order_query(query).await?.into_result()?.ok_or(HoldError::UnknownHold(id))?)
    }

    /// Returns the present state of any hold.
    ///
    /// # Errors
    /// Returns [`PayError`] if no gateway proves it.
    pub async fn fetch_hold(&self, id: HoldId) -> Result<HoldState, PayError> {
        Ok(self.find_hold(id).await?.ok_or(HoldError::UnknownHold(id))?)
    }

    async fn find_hold(&self, id: HoldId) -> Result<Option<HoldState>, ClientError> {
        let find_recent_hold = async || {
            let query = |mut client: QueryClient| async move { (client.fetch_recent_hold(id).await, client) };
            Box::pin(self.run_limited_query(Some(&self.0.hold_permits), query)).await?.into_result()
        };
        let is_open = |state: &HoldState| matches!(state.status, HoldStatus::Open { .. });
        let state = find_recent_hold().await?;
        if !state.as_ref().is_some_and(is_open) {
            return Ok(state);
        }
        if let Some(height) = self.await_present_height().await
            && let Some(state) = find_recent_hold().await?.filter(|state| !is_open(state) || state.height >= height)
        {
            return Ok(Some(state));
        }
        let query = |mut client: QueryClient| async move { (client.fetch_hold(id).await, client) };
        Box::pin(self.run_limited_query(Some(&self.0.hold_permits), query)).await?.into_result()
    }

    /// Captures or releases the hold in `state`, a result of [`Self::fetch_hold`], unless it has ended in that way.
    ///
    /// # Errors
    /// As [`crate::Payer::end_hold`].
    pub async fn end_hold(&self, state: HoldState, end: &HoldEnd) -> Result<HoldResult, OrderError> {
        let Some(leg) = end.to_leg(&state, &self.0.account).map_err(PayError::from)? else {
            return Ok(HoldResult { state, is_from_earlier_run: true });
        };
        if let Leg::Capture(capture) = &leg {
            let mut requirements = Requirements::default();
            requirements.add_debit(state.holder, capture.asset, Amount(0));
            requirements.check_accounts(&self.0.pool, &self.get_governance().assets).await.map_err(PayError::from)?;
        }
        let key = IdempotencyKey {
            id: KeyId(rand::random()),
            deadline_s: (get_unix_time_ms() / 1000 + END_KEY_LIFETIME_S) as u32,
        };
        let order = Order { key, leg };
        self.check_present_order(&order).await?;
        let receipt = self.send_order(&order, false).await.map_err(|error| match error {
            OrderError::DeadlinePassed => OrderError::NotSent("the transaction has expired".into()),
            error => error,
        })?;
        let FinalReceipt { receipt, height, .. } = &*receipt;
        if receipt.code.is_effective() {
            let mut ended_holds = self.0.ended_holds.lock();
            ended_holds.truncate(MAX_ENDED_HOLD_COUNT - 1);
            ended_holds.push_front(state.id);
            return Ok(HoldResult::from_own_end(state, &order.leg, *height));
        }
        Ok(end.explain_failure(
            &self.0.account,
            PayError::Failed(receipt.id, receipt.code),
            self.find_hold(state.id).await,
        )?)
    }

    /// Calls [`create_quote`] with this account as the dealer.
    ///
    /// # Errors
    /// As [`create_quote`].
    pub async fn create_quote(&self, terms: QuoteTerms) -> Result<(Quote, QuoteView), PayError> {
        let Shared { signer, config, .. } = &*self.0;
        let query = |mut client: QueryClient| async move {
            (Ok(create_quote(&mut client, signer, terms, config).await), client)
        };
        self.run_order_query(query).await?
    }

    /// Calls [`accept_quote`] with this account as the customer, whose order has `deadline_s`.
    ///
    /// # Errors
    /// As [`accept_quote`], and [`OrderError::HistoryGap`] instead of an expiry if `deadline_s` has passed and
    /// receipts of the order can be pruned.
    pub async fn accept_quote(&self, quote: &Quote, deadline_s: u32) -> Result<ExchangeResult, OrderError> {
        let (signer, config) = (&self.0.signer, PayerConfig { deadline_s: Some(deadline_s), ..self.0.config });
        let query = |mut client: QueryClient| async move {
            (Ok(accept_quote(quote, &mut client, signer, config).await), client)
        };
        // It waits for finality, as a payout does.
        let result = Box::pin(self.run_limited_query(None, query)).await?;
        // Until the deadline, the ledger refuses a new quote of an order that has executed.
        if result.as_ref().is_err_and(PayError::is_expiry)
            && get_unix_time_ms() / 1000 >= deadline_s.into()
            && let Some(receipt) = self.find_key_execution(&quote.derive_key()).await?
        {
            return Err(PayError::IncompleteBatch(receipt.receipt.id).into());
        }
        Ok(result?)
    }
}
