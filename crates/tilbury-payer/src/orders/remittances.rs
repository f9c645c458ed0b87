//! Holds and exchanges of an [`OrderClient`].

use std::sync::Arc;

use tilbury_client::{HoldState, QueryClient, get_unix_time_ms};
use tilbury_types::{Amount, Hold, HoldId, IdempotencyKey, KeyId, Leg, MAX_HOLD_LIFETIME_S, ResultCode};

use super::{Order, OrderClient, OrderError, Shared};
use crate::controls::Requirements;
use crate::{
    ExchangeResult, FinalReceipt, HoldEnd, HoldError, HoldResult, PayError, PayerConfig, Quote, QuoteTerms, QuoteView,
    accept_quote, create_quote,
};

/// Lifetime of the random key of a capture or release. The ledger ends a hold once, so the key only identifies the order.
const END_KEY_LIFETIME_S: u64 = 120;

impl OrderClient {
    /// Places `hold` as the order `name`, and returns the key's receipt, whose code is `held` if it has succeeded.
    ///
    /// # Errors
    /// As [`Self::execute_order`].
    pub async fn place_hold(&self, name: &str, deadline_s: u32, hold: &Hold) -> Result<Arc<FinalReceipt>, OrderError> {
        let lifetime_s = u64::from(hold.expiry_s).checked_sub(get_unix_time_ms() / 1000);
        let receipt = if lifetime_s.is_some_and(|it| it <= MAX_HOLD_LIFETIME_S.into()) {
            self.execute_named_order(name, deadline_s, hold.clone().into()).await?
        } else {
            self.find_named_receipt(name).await?.ok_or(PayError::from(HoldError::InvalidExpiry))?
        };
        // Only the terms receipt has the expiry and the hash lock.
        if receipt.receipt.code == ResultCode::HELD {
            let terms_id = hold.compute_id(&receipt.receipt.id).to_terms_id();
            let terms = self.fetch_receipt(&terms_id).await.map_err(PayError::from)?;
            if terms.receipt.detail != Leg::Transfer(hold.to_terms_transfer()).to_receipt_detail(&self.0.account, 0) {
                return Err(OrderError::Conflict(receipt));
            }
        } else if receipt.receipt.code.is_effective() {
            return Err(OrderError::Conflict(receipt));
        }
        Ok(receipt)
    }

    /// Returns the state of any hold.
    ///
    /// # Errors
    /// Returns [`PayError`] if no gateway proves it.
    pub async fn fetch_hold(&self, id: HoldId) -> Result<HoldState, PayError> {
        let query = |mut client: QueryClient| async move { (client.fetch_hold(id).await, client) };
        Ok(self.run_query(query).await?.into_result()?.ok_or(HoldError::UnknownHold(id))?)
    }

    /// Captures or releases the hold in `state`, a result of [`Self::fetch_hold`], unless it has ended in that way.
    ///
    /// # Errors
    /// As [`crate::Payer::end_hold`].
    pub async fn end_hold(&self, state: HoldState, end: &HoldEnd) -> Result<HoldResult, OrderError> {
        let build_leg = |state: &HoldState| end.to_leg(state, &self.0.account).map_err(PayError::from);
        let Some(leg) = build_leg(&state)? else { return Ok(HoldResult { state, is_from_earlier_run: true }) };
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
        let receipt = self.execute_order(&order).await.map_err(|error| match error {
            OrderError::DeadlinePassed => OrderError::NotSent("the transaction has expired".into()),
            error => error,
        })?;
        let FinalReceipt { receipt, height, .. } = &*receipt;
        if receipt.code.is_effective() {
            return Ok(HoldResult::from_own_end(state, &order.leg, *height));
        }
        let state = self.fetch_hold(state.id).await?;
        match build_leg(&state)? {
            None => Ok(HoldResult { state, is_from_earlier_run: true }),
            Some(_) => Err(PayError::Failed(receipt.id, receipt.code).into()),
        }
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
        self.run_query(query).await?
    }

    /// Calls [`accept_quote`] with this account as the customer, whose order has `deadline_s`.
    ///
    /// # Errors
    /// As [`accept_quote`].
    pub async fn accept_quote(&self, quote: &Quote, deadline_s: u32) -> Result<ExchangeResult, PayError> {
        let (signer, config) = (&self.0.signer, PayerConfig { deadline_s: Some(deadline_s), ..self.0.config });
        let query = |mut client: QueryClient| async move {
            (Ok(accept_quote(quote, &mut client, signer, config).await), client)
        };
        self.run_query(query).await?
    }
}
