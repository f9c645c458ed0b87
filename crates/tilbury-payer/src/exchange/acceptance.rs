//! The customer's side of a quote: the checks, the second signature, and the proof of the result.

use tilbury_api::{ControlsView, paths};
use tilbury_client::{QueryClient, SearchScope};
use tilbury_types::{Height, KeyedReceiptId, ResultCode, TransactionId};

use super::{Quote, QuoteError, QuoteView, fetch_governance, list_requirements};
use crate::chain::Chain;
use crate::gateway_chain::GatewayChain;
use crate::history::History;
use crate::single_action::{fetch_history, send_transaction};
use crate::{PayError, Payer, PayerConfig, Progress, Signer};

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

/// The ID, block and result of each receipt that the key of an order has. There is at least one.
type OrderReceipts = Vec<(TransactionId, Height, ResultCode)>;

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
    quote.check_customer(*client.get_light_client().get_chain_id(), signer.get_address(), config.deadline_s)?;
    config.deadline_s.ok_or(QuoteError::InvalidQuote("without a journal, the order needs a deadline".into()))?;
    let (pool, light_client) = (client.get_pool().clone(), client.get_light_client().clone());
    let chain = &mut GatewayChain::new(pool, light_client, signer.get_address(), config);
    let result = async {
        let history = fetch_history(chain).await?;
        match fetch_order_receipts(quote, chain).await? {
            Some(receipts) => report_result(quote, chain, receipts, true).await,
            None => send_quote(quote, chain, &history, signer, |_| true, &mut |_| {}).await,
        }
    }
    .await;
    client.adopt_light_client(chain.get_light_client())?;
    result
}

async fn fetch_order_receipts(quote: &Quote, chain: &mut GatewayChain) -> Result<Option<OrderReceipts>, PayError> {
    let receipts = chain.fetch_key_receipts(&quote.get_terms().customer, &quote.derive_key().id).await?;
    Ok(receipts.map(|receipts| receipts.iter().map(|it| (it.receipt.id, it.height, it.receipt.code)).collect()))
}

async fn send_quote(
    quote: &Quote,
    chain: &mut GatewayChain,
    history: &History,
    signer: &Signer,
    confirm_quote: impl FnOnce(&QuoteView) -> bool,
    report_progress: &mut impl FnMut(Progress),
) -> Result<ExchangeResult, PayError> {
    quote.check_expiry(chain.get_time_ms() + history.clock_lag_ms)?;
    let client = chain.end_settlement();
    let (governance, pool) = (fetch_governance(client, quote.get_terms()).await?, client.get_pool().clone());
    let requirements = list_requirements(quote, &governance, true);
    let path = paths::fill_path(paths::ACCOUNT_CONTROLS, quote.get_dealer());
    let (controls, accounts) =
        tokio::join!(client.fetch_json::<ControlsView>(&path), requirements.check_accounts(&pool, &governance.assets));
    quote.check_dealer(&controls?)?;
    accounts?;
    if !confirm_quote(&quote.to_view(&governance.assets)) {
        return Err(QuoteError::NotConfirmed.into());
    }
    quote.check_expiry(chain.get_time_ms() + history.clock_lag_ms)?;
    let id = quote.compute_id();
    let transaction = quote.build_transaction(signer.sign_id(&id).map_err(PayError::Signer)?);
    let (receipt_ids, position) = (quote.list_receipt_ids(), usize::from(quote.get_terms().payout.is_some()));
    let awaited_ids = vec![receipt_ids[position], id.to_receipt_id(position)];
    let sent = send_transaction(chain, history, transaction, awaited_ids, report_progress).await;
    let result = async {
        let receipts = match sent?.map(|it| (it.receipt.id, it.height, it.receipt.code)) {
            Some(receipt @ (.., ResultCode::SUCCESS)) => vec![receipt],
            Some((id, _, code @ (ResultCode::INVALID_DEADLINE | ResultCode::QUOTA_EXCEEDED))) => {
                return Err(PayError::RefusedByLedger(id, code));
            }
            _ => fetch_order_receipts(quote, chain).await?.ok_or(PayError::KeyUsed)?,
        };
        report_result(quote, chain, receipts, false).await
    };
    result.await.map_err(|error| match error {
        PayError::NeverExecuted(_) => QuoteError::QuoteExpired(quote.get_terms().expiry_ms).into(),
        PayError::Client(_) => PayError::Unresolved(error.into(), id),
        error => error,
    })
}

/// Returns the result of this quote, given that the order's key has `receipts`.
async fn report_result(
    quote: &Quote,
    chain: &mut GatewayChain,
    receipts: OrderReceipts,
    is_from_earlier_run: bool,
) -> Result<ExchangeResult, PayError> {
    let ((receipt_id, height, code), body) = (receipts[0], quote.build_body());
    let deadline_s = u64::from(KeyedReceiptId::from_id(&receipt_id).deadline_s);
    if code == ResultCode::CANCELLED && deadline_s >= quote.get_terms().expiry_ms / 1000 {
        return Err(PayError::Cancelled(receipt_id));
    }
    let search =
        chain.end_settlement().find_leg_receipt(&body, quote.get_witness_position(), SearchScope::in_block(height));
    let witness = search.await?.into_result()?;
    let Some(witness) = witness.as_ref().map(|it| &it.get_receipts()[0]).filter(|it| !it.code.is_refusal()) else {
        return Err(QuoteError::OtherQuote(receipt_id, code).into());
    };
    let is_cause = |code| !matches!(code, ResultCode::SUCCESS | ResultCode::SPONSORED | ResultCode::ABORTED);
    match receipts.into_iter().chain([(witness.id, height, witness.code)]).find(|(.., code)| is_cause(*code)) {
        Some((id, _, code)) => Err(PayError::Failed(id, code)),
        None => Ok(ExchangeResult { id: quote.list_receipt_ids()[0], height, is_from_earlier_run }),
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
        let config = self.sender.config;
        quote.check_customer(self.sender.journal.chain_id, self.sender.journal.sender, config.deadline_s)?;
        let history = self.read_history().await?;
        let receipts = self.list_key_receipts(quote.derive_key().id, config.deadline_s.is_some()).await?;
        if !receipts.is_empty() {
            let receipts = receipts.iter().map(|it| (it.id, it.height, it.code)).collect();
            return report_result(quote, &mut self.chain, receipts, true).await;
        }
        history.check_gap(&self.sender, &quote.get_terms().order, 0).and_then(|()| self.check_refusal())?;
        send_quote(quote, &mut self.chain, &history, &self.sender.signer, confirm_quote, &mut report_progress).await
    }
}
