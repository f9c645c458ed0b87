//! The customer's side of a quote: the checks, the second signature, and the proof of the result.

use std::time::Duration;

use tilbury_client::{QueryClient, Search};
use tilbury_types::{
    Address, ChainId, Height, KeyId, Leg, MAX_OFFLINE_VALIDITY_MS, ResultCode, Transaction, TransactionId,
};

use super::{Quote, QuoteError, QuoteView, check_governance, list_requirements};
use crate::chain::Chain;
use crate::controls::fetch_signer_claims;
use crate::gateway_chain::GatewayChain;
use crate::history::History;
use crate::named_order::{GatewayReceipts, NamedOrder, OrderAction, OrderResult};
use crate::order_outcome::{OrderContent, OrderOutcome};
use crate::sender::Sender;
use crate::{PayError, Payer, PayerConfig, Progress, Signer};

/// Time without a result after which an acceptance asks whether the ledger has refused the quote before.
const REFUSAL_SEARCH_DELAY: Duration = Duration::from_secs(5);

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

/// The customer's signature of a quote.
struct Acceptance<'a, F> {
    quote: &'a Quote,
    signer: &'a Signer,
    /// Fails unless the customer agrees. It is `None` once it has been called.
    confirm_quote: Option<F>,
}

impl<F: FnOnce(&QuoteView) -> Result<(), PayError>> OrderAction for Acceptance<'_, F> {
    async fn sign_transaction(
        &mut self,
        chain: &mut impl Chain,
        history: &History,
        _: KeyId,
    ) -> Result<Transaction, PayError> {
        let quote = self.quote;
        quote.check_expiry(chain.get_time_ms() + history.clock_lag_ms)?;
        // A key that was used after the audit must outlive the quote.
        let (terms, proof_time_ms) = (quote.get_terms(), history.audit.timestamp_ms);
        if terms.deadline_s.is_none() && terms.expiry_ms > proof_time_ms + MAX_OFFLINE_VALIDITY_MS {
            return Err(PayError::StaleHistory(chain.get_time_ms().saturating_sub(proof_time_ms)));
        }
        let governance =
            chain.fetch_governance().await?.ok_or(PayError::UnsupportedVersion(history.audit.protocol_version))?;
        check_governance(&governance, quote.get_terms())?;
        if let Some(pool) = chain.get_pool() {
            let requirements = list_requirements(quote, &governance, true);
            let min_count = if quote.is_signed_by_own_key() { 1 } else { pool.get_gateways().len() / 2 + 1 };
            let dealer = quote.get_dealer();
            let (claims, accounts) = tokio::join!(
                fetch_signer_claims(pool, &dealer, min_count),
                requirements.check_accounts(pool, &governance.assets)
            );
            claims?.iter().try_for_each(|claim| quote.check_dealer(claim))?;
            accounts?;
        }
        self.confirm_quote.take().map_or(Ok(()), |confirm_quote| confirm_quote(&quote.to_view(&governance.assets)))?;
        quote.check_expiry(chain.get_time_ms() + history.clock_lag_ms)?;
        Ok(quote.build_transaction(self.signer.sign_id(&quote.compute_id()).map_err(PayError::Signer)?))
    }
}

fn list_customer_legs(quote: &Quote) -> Vec<Leg> {
    let terms = quote.get_terms();
    [&terms.payment].into_iter().chain(&terms.commission).cloned().map(Leg::Transfer).collect()
}

/// Returns the order of `quote`, whose customer pays `legs`, if it is for `account` with the caller's `deadline_s`.
fn build_order<'a>(
    (quote, legs): (&'a Quote, &'a [Leg]),
    chain_id: ChainId,
    account: Address,
    deadline_s: Option<u32>,
) -> Result<NamedOrder<'a>, QuoteError> {
    quote.check_customer(chain_id, account, deadline_s)?;
    let terms = quote.get_terms();
    let content = OrderContent {
        account: &terms.customer,
        legs: Some(legs),
        deadline_s: Some(quote.derive_key().deadline_s),
        expiry_s: (terms.expiry_ms / 1000) as u32,
    };
    Ok(NamedOrder { chain_id, name: &terms.order, content, limit_ms: Some(terms.expiry_ms) })
}

/// Returns the result of `quote`, given the `result` of the customer's legs.
async fn report_result(
    quote: &Quote,
    chain: &mut impl Chain,
    result: Result<OrderResult, PayError>,
) -> Result<ExchangeResult, PayError> {
    let OrderResult { outcome, receipt, sent_id } = result.map_err(|error| match error {
        PayError::NeverExecuted(_) => QuoteError::QuoteExpired(quote.get_terms().expiry_ms).into(),
        error => error,
    })?;
    let (other_quote, mut cause) = (QuoteError::OtherQuote(receipt.id, receipt.code), (receipt.id, receipt.code));
    match outcome {
        OrderOutcome::Cancelled => return Err(PayError::Cancelled(receipt.id)),
        OrderOutcome::OtherDeadline | OrderOutcome::OtherContent => return Err(other_quote.into()),
        OrderOutcome::Executed | OrderOutcome::Failed => {}
    }
    // Without a payout, the customer's legs are all of the quote's transfers.
    if quote.get_terms().payout.is_some() {
        let payout = chain.find_leg_receipt(&quote.build_body(), 0, receipt.height).await;
        let payout = payout.map_err(|error| PayError::from(error).mark_unresolved(Some(receipt.id)))?;
        let payout =
            payout.filter(|it| it.height == receipt.height && !it.receipt.code.is_refusal()).ok_or(other_quote)?;
        if receipt.code == ResultCode::ABORTED {
            cause = (payout.receipt.id, payout.receipt.code);
        }
    }
    match outcome {
        OrderOutcome::Failed => Err(PayError::Failed(cause.0, cause.1)),
        _ => Ok(ExchangeResult {
            id: quote.list_receipt_ids()[0],
            height: receipt.height,
            is_from_earlier_run: sent_id.is_none(),
        }),
    }
}

/// Returns the result of `acceptance`, or fails once `client` proves that the ledger has refused `quote` and left its order
/// unused. No block executes its transaction again, so the acceptance would wait for its expiry.
async fn limit_to_unrefused_quote<T>(
    quote: &Quote,
    mut client: QueryClient,
    acceptance: impl Future<Output = Result<T, PayError>>,
) -> Result<T, PayError> {
    let find_refusal = async {
        tokio::time::sleep(REFUSAL_SEARCH_DELAY).await;
        let (body, position) = (quote.build_body(), usize::from(quote.get_terms().payout.is_some()));
        let search = client.find_leg_receipt(&body, position, client.get_retained_scope()).await;
        if let Ok(Search::Found(receipts)) = search { Some(receipts.get_receipts()[0].code) } else { None }
    };
    tokio::select! {
        biased;
        result = acceptance => result,
        Some(code @ ResultCode::QUOTA_EXCEEDED) = Box::pin(find_refusal) => Err(QuoteError::QuoteRefused(code).into()),
    }
}

/// As [`Payer::accept_quote`], without a journal or a confirmation. It needs [`PayerConfig::deadline_s`].
///
/// # Errors
/// As [`Payer::accept_quote`]. Only [`PayError::Failed`] proves that the order is unpaid.
pub async fn accept_quote(
    quote: &Quote,
    client: &mut QueryClient,
    signer: &Signer,
    config: PayerConfig,
) -> Result<ExchangeResult, PayError> {
    let (legs, chain_id) = (list_customer_legs(quote), *client.get_light_client().get_chain_id());
    let order = build_order((quote, &legs), chain_id, signer.get_address(), config.deadline_s)?;
    config.deadline_s.ok_or(QuoteError::InvalidQuote("without a journal, the order needs a deadline".into()))?;
    let (pool, light_client) = (client.get_pool().clone(), client.get_light_client().clone());
    let chain = &mut GatewayChain::new(pool, light_client, signer.get_address(), config);
    let acceptance = Box::pin(async {
        let mut source = GatewayReceipts { order: &order, own_receipts: Vec::new() };
        let mut action = Acceptance { quote, signer, confirm_quote: None::<fn(&QuoteView) -> Result<(), PayError>> };
        let result = order.execute_action(chain, &mut source, &mut action, &mut drop).await;
        report_result(quote, chain, result).await
    });
    let result = limit_to_unrefused_quote(quote, client.clone_without_store(), acceptance).await;
    client.adopt_light_client(chain.get_light_client())?;
    result
}

impl Sender {
    /// Implements [`Payer::accept_quote`].
    pub(crate) async fn accept_quote(
        &self,
        chain: &mut impl Chain,
        quote: &Quote,
        confirm_quote: impl FnOnce(&QuoteView) -> bool,
        report_progress: &mut impl FnMut(Progress),
    ) -> Result<ExchangeResult, PayError> {
        let legs = list_customer_legs(quote);
        let order = build_order((quote, &legs), self.journal.chain_id, self.journal.sender, self.config.deadline_s)?;
        let confirm_quote = |view: &QuoteView| {
            self.check_refusal()?;
            if confirm_quote(view) { Ok(()) } else { Err(QuoteError::NotConfirmed.into()) }
        };
        let mut action = Acceptance { quote, signer: &self.signer, confirm_quote: Some(confirm_quote) };
        let result = self.execute_order(chain, &order, &mut action, report_progress).await;
        report_result(quote, chain, result).await
    }
}

impl Payer {
    /// Executes `quote` with this account as its customer, unless its order has executed. Before signing, it passes every
    /// leg and the current fees to `confirm_quote`, which returns whether to continue.
    ///
    /// # Errors
    /// Returns [`PayError::Failed`] if a leg has failed, so that no transfer has executed and the order is used up.
    /// Other errors name why the quote was not signed, or has no proven result.
    pub async fn accept_quote(
        &mut self,
        quote: &Quote,
        confirm_quote: impl FnOnce(&QuoteView) -> bool,
        mut report_progress: impl FnMut(Progress),
    ) -> Result<ExchangeResult, PayError> {
        let client = self.chain.end_settlement().clone_without_store();
        let acceptance =
            Box::pin(self.sender.accept_quote(&mut self.chain, quote, confirm_quote, &mut report_progress));
        let acceptance = self.sender.track_order(&quote.get_terms().order, acceptance);
        let result = limit_to_unrefused_quote(quote, client, acceptance).await;
        self.finish_order(result)
    }
}
