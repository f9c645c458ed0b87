//! A dealer's quotes, and a customer's acceptance of one.

use tilbury_client::ClientError;
use tilbury_offer::{LegRole, Quote, QuoteError, QuoteTerms, QuoteView};
use tilbury_orders::{
    Chain, FinalReceipt, Order, OrderError, OrderId, PartBuilder, PartPlan, ReceiptSource, RunError, Submission,
    TimeRange,
};
use tilbury_types::{Address, Amount, Height, Leg, ProtocolRules, ResultCode, TransactionId, Transfer};

use super::OrderOptions;
use super::builder::count_key_prices;
use crate::controls::{Requirements, fetch_signer_claims};
use crate::error::PayError;
use crate::funds::{DueRow, Fees};
use crate::gateways::Payer;

/// A quote all of whose transfers are final.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExchangeResult {
    /// The receipt of the payout, or of the customer's payment if the quote has no payout.
    pub id: TransactionId,
    /// The block of the transfers.
    pub height: Height,
    /// Whether the quote had executed before this call.
    pub is_from_earlier_run: bool,
}

/// Fails unless `fees` has every asset of `terms`.
fn check_assets(fees: &Fees, terms: &QuoteTerms) -> Result<(), PayError> {
    let mut transfers = terms.payout.iter().chain(&terms.commission).chain([&terms.payment]);
    match transfers.find(|transfer| usize::from(transfer.asset.0) >= fees.get_assets().len()) {
        Some(transfer) => Err(QuoteError::InvalidQuote(format!("asset {} does not exist", transfer.asset)).into()),
        None => Ok(()),
    }
}

/// Returns what the accounts need. The customer's funds count only with `needs_customer_funds`.
fn list_requirements(quote: &Quote, fees: &Fees, needs_customer_funds: bool) -> Requirements {
    let mut requirements = Requirements::default();
    for (role, sender, transfer) in quote.iterate_legs() {
        let amount = if needs_customer_funds || role == LegRole::Payout { transfer.amount } else { Amount(0) };
        requirements.add_transfer(sender, &Transfer { amount, ..transfer.clone() });
        requirements.add_debit(
            quote.get_dealer(),
            transfer.asset,
            fees.get_assets()[usize::from(transfer.asset.0)].fee,
        );
        if role == LegRole::Payment && quote.derive_key().is_permanent() {
            requirements.add_debit(quote.get_dealer(), transfer.asset, fees.get_account_price(transfer.asset));
        }
    }
    requirements
}

impl Payer {
    /// Passes the gateways' claims about the signers of `account` to `check_claim`.
    ///
    /// Before protocol version 6, a key can sign for both parties, so `min_count` gateways must answer and none may object.
    /// Since then the ledger prevents that. One gateway's approval then suffices for a service, whereas a command would wait
    /// for its timeout after a false one.
    async fn check_signers(
        &self,
        account: Address,
        min_count: usize,
        check_claim: impl Fn(&tilbury_api::ControlsView) -> Result<(), QuoteError>,
    ) -> Result<(), PayError> {
        if ProtocolRules::for_version(self.get_protocol_version()).ignores_shared_signers
            && self.0.config.timeout.is_none()
            && self.0.controls.fetch_claim(&self.0.pool, account).await.is_some_and(|it| check_claim(&it).is_ok())
        {
            return Ok(());
        }
        let claims: Result<_, ClientError> = Box::pin(fetch_signer_claims(&self.0.pool, &account, min_count)).await;
        Ok(claims?.iter().try_for_each(check_claim)?)
    }

    /// Checks that `terms` can execute now, and signs them with this account as the dealer. It sends nothing. The order's ID
    /// determines the quote's `deadline_s`, and the one in `terms` only limits its expiry.
    ///
    /// # Errors
    /// Returns [`PayError`] if the terms are invalid, an account is excluded, or the dealer lacks funds.
    pub async fn create_quote(&self, mut terms: QuoteTerms) -> Result<(Quote, QuoteView), PayError> {
        let account = self.get_account();
        let audit = self.get_audit();
        let id = OrderId::parse(&terms.order);
        let payment = Leg::Transfer(terms.payment.clone());
        id.check_signing(&payment, audit.protocol_version, audit.timestamp_ms)?;
        self.check_sending()?;
        let key = id.build_key(0, &payment, true);
        let deadlines_s = terms.deadline_s.replace(key.deadline_s).into_iter().chain([key.deadline_s]);
        terms.expiry_ms = deadlines_s.map(|deadline_s| u64::from(deadline_s) * 1000).fold(terms.expiry_ms, u64::min);
        let build_quote = |fees: &Fees| {
            check_assets(fees, &terms)?;
            if count_key_prices(Some(key)) > 0 {
                fees.approve_key_price(&account, &payment)?;
            }
            let get_fees = |transfer: &Transfer| {
                let row = DueRow { line_number: 1, leg: &Leg::Transfer(transfer.clone()), price_count: 0 };
                fees.approve_fee(&account, row).map(|it| (it.fee, it.account_price))
            };
            Quote::new(self.0.account.chain_id, account, terms.clone(), self.get_local_time_ms(), get_fees)
        };
        let mut quote = self.check_present_fees(true, build_quote).await?;
        let fees = self.get_fees();
        list_requirements(&quote, &fees, false).check_accounts(self, true).await?;
        quote.add_signatures(account, self.sign_id(quote.compute_id()).await?);
        self.check_signers(terms.customer, 1, |claim| quote.check_customer_signers(claim)).await?;
        self.report_key_price(&id, &payment);
        let view = quote.to_view(fees.get_assets());
        Ok((quote, view))
    }

    /// Returns the receipt of the payout of `quote` in the block of the customer's `receipt`. `None` proves that there is none.
    async fn prove_payout(&self, quote: &Quote, receipt: &FinalReceipt) -> Result<Option<FinalReceipt>, PayError> {
        let body = quote.build_body();
        let range = TimeRange::from_body(&body);
        if !(range.start_ms..=range.end_ms).contains(&receipt.timestamp_ms) {
            return Ok(None);
        }
        if let Some(payout) = self.find_leg_receipt(&body, 0, receipt.height).await? {
            return Ok(Some(payout));
        }
        // A denial does not show that another quote has executed.
        let scan = Box::pin(self.scan_block(quote.get_dealer(), quote.compute_id(), receipt.timestamp_ms)).await;
        let payout = scan.map_err(|cause| PayError::UnprovenQuote(receipt.receipt.id, cause.to_string()))?;
        Ok(payout.filter(|it| !it.receipt.code.is_refusal()))
    }

    /// Executes `quote` with this account as its customer, unless its order has executed. Before signing, it passes every
    /// leg and the current fees to `confirm_quote`, if there is one, which returns whether to continue.
    ///
    /// # Errors
    /// Returns [`PayError::Failed`] if a leg has failed, so that no transfer has executed and the order is used up. Otherwise
    /// as [`Self::execute_order`].
    pub async fn accept_quote(
        &self,
        quote: &Quote,
        deadline_s: Option<u32>,
        confirm_quote: Option<&(dyn Fn(&QuoteView) -> bool + Sync)>,
    ) -> Result<ExchangeResult, PayError> {
        quote.check_customer(self.0.account.chain_id, self.get_account())?;
        let terms = quote.get_terms();
        let id = OrderId::parse(&terms.order);
        let legs = Vec::from_iter([&terms.payment].into_iter().chain(&terms.commission).cloned().map(Leg::Transfer));
        let order = Order {
            signed_range: Some(TimeRange::from_body(&quote.build_body())),
            ..OrderOptions { deadline_s, ..OrderOptions::default() }.build_order(&id, &legs)
        };
        let mut builder = Acceptance { payer: self, quote, limit_ms: order.limit_ms, confirm_quote };
        let (part, is_from_earlier_run) = self.run_order(order, &mut builder).await.map_err(|error| match error {
            PayError::Order(OrderError::RefusedByLedger(_, code)) => QuoteError::QuoteRefused(code).into(),
            PayError::Order(OrderError::TransactionExpired(_)) => QuoteError::QuoteExpired(terms.expiry_ms).into(),
            error => error,
        })?;
        let mut cause = part.iter().find(|it| it.receipt.code != ResultCode::ABORTED).unwrap_or(&part[0]).clone();
        let mut first_id = part[0].receipt.id;
        // Another quote can give the customer the same receipts. Without a payout, those are all of its transfers.
        if terms.payout.is_some() {
            let payout =
                self.prove_payout(quote, &cause).await.map_err(|error| error.mark_unresolved(Some(first_id)))?;
            let payout = payout.ok_or(QuoteError::OtherQuote(cause.receipt.id, cause.receipt.code))?;
            first_id = payout.receipt.id;
            if cause.receipt.code == ResultCode::ABORTED {
                cause = payout;
            }
        }
        match cause.receipt.code {
            ResultCode::SUCCESS => Ok(ExchangeResult { id: first_id, height: cause.height, is_from_earlier_run }),
            code => Err(PayError::Failed(cause.receipt.id, code)),
        }
    }
}

/// Checks that `quote` can execute at `time_ms`. Only the engine's proof may report that it has expired.
fn check_lifetime(quote: &Quote, time_ms: u64) -> Result<(), PayError> {
    quote.check_expiry(time_ms).map_err(|error| match error {
        QuoteError::QuoteExpired(_) => PayError::Order(OrderError::DeadlinePassed),
        error => error.into(),
    })
}

/// Adds the customer's signature to a quote.
struct Acceptance<'a> {
    payer: &'a Payer,
    quote: &'a Quote,
    /// The customer's own deadline.
    limit_ms: Option<u64>,
    /// It is `None` once the customer has agreed.
    confirm_quote: Option<&'a (dyn Fn(&QuoteView) -> bool + Sync)>,
}

impl PartBuilder<PayError> for Acceptance<'_> {
    async fn build_part(&mut self, plan: &PartPlan<'_>) -> Result<Option<(Submission, Vec<usize>)>, PayError> {
        let Self { payer, quote, .. } = *self;
        let terms = quote.get_terms();
        check_lifetime(quote, plan.time_ms)?;
        // The dealer has chosen the key. One that expires earlier than the ID would let a later quote execute too.
        if plan.key != Some(quote.derive_key()) {
            return Err(QuoteError::OtherKey.into());
        }
        if self.limit_ms.is_some_and(|limit_ms| terms.expiry_ms > limit_ms) {
            return Err(QuoteError::InvalidQuote("it expires after the order's deadline".into()).into());
        }
        payer.check_present_fees(plan.is_settled, |fees| check_assets(fees, terms)).await?;
        let fees = payer.get_fees();
        let requirements = list_requirements(quote, &fees, true);
        let min_count = if quote.is_signed_by_own_key() { 1 } else { payer.0.account.gateway_count / 2 + 1 };
        let (signers, accounts) = tokio::join!(
            payer.check_signers(quote.get_dealer(), min_count, |claim| quote.check_dealer(claim)),
            requirements.check_accounts(payer, false)
        );
        signers?;
        accounts?;
        if let Some(confirm_quote) = self.confirm_quote.take() {
            if !confirm_quote(&quote.to_view(fees.get_assets())) {
                return Err(QuoteError::NotConfirmed.into());
            }
            // A person can take longer than the quote lasts.
            check_lifetime(quote, plan.time_ms.max(payer.get_local_time_ms()))?;
        }
        let transaction = Box::new(quote.build_transaction(payer.sign_id(quote.compute_id()).await?));
        let position = usize::from(terms.payout.is_some());
        let leg_count = plan.legs.len();
        Ok(Some((Submission::Signed { transaction, key: plan.key, position, leg_count }, Vec::from_iter(0..leg_count))))
    }
}
