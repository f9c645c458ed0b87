//! The customer's side of a quote: the checks, the second signature, and the proof of the result.

use tilbury_api::{ControlsView, paths};
use tilbury_client::QueryClient;
use tilbury_types::{Address, Authorization, ChainId, Height, KeyedReceiptId, ResultCode, Transaction, TransactionId};

use super::{Quote, QuoteError, QuoteView, check_condition, fetch_governance};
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

impl Quote {
    /// As [`Payer::accept_quote`], without a journal or a confirmation. It needs [`PayerConfig::deadline_s`].
    ///
    /// # Errors
    /// As [`Payer::accept_quote`]. Only [`PayError::Failed`] proves that the order is unpaid.
    pub async fn accept(
        &self,
        client: &mut QueryClient,
        signer: &Signer,
        config: PayerConfig,
    ) -> Result<ExchangeResult, PayError> {
        self.check_customer(*client.get_light_client().get_chain_id(), signer.get_address(), &config)?;
        check_condition(config.deadline_s.is_some(), "without a journal, the order needs a deadline")?;
        let (pool, light_client) = (client.get_pool().clone(), client.get_light_client().clone());
        let chain = &mut GatewayChain::new(pool, light_client, signer.get_address(), config);
        let result = async {
            let history = fetch_history(chain).await?;
            match self.fetch_order_receipts(chain).await? {
                Some(receipts) => self.report_result(chain, receipts, true).await,
                None => self.send_quote(chain, &history, signer, |_| true, &mut |_| {}).await,
            }
        }
        .await;
        client.adopt_light_client(chain.get_light_client())?;
        result
    }

    /// Returns the ID that the receipt of each of [`Self::iterate_legs`] has, unless the customer's key is refused.
    pub(super) fn list_receipt_ids(&self) -> Vec<TransactionId> {
        let (terms, key) = (self.get_terms(), self.derive_key());
        let prefix = key.id.compute_receipt_prefix(&self.chain_id, &terms.customer);
        let leg_count = 1 + u16::from(terms.commission.is_some());
        let to_id = |leg_index| KeyedReceiptId { prefix, deadline_s: key.deadline_s, leg_count, leg_index }.to_id();
        terms.payout.iter().map(|_| self.compute_id()).chain((0..leg_count).map(to_id)).collect()
    }

    fn check_customer(&self, chain_id: ChainId, account: Address, config: &PayerConfig) -> Result<(), QuoteError> {
        self.verify(chain_id)?;
        let terms = self.get_terms();
        check_condition(terms.customer == account, format!("its customer is {}, not {account}", terms.customer))?;
        if terms.deadline_s == config.deadline_s { Ok(()) } else { Err(QuoteError::OtherDeadline) }
    }

    async fn fetch_order_receipts(&self, chain: &mut GatewayChain) -> Result<Option<OrderReceipts>, PayError> {
        let receipts = chain.fetch_key_receipts(&self.get_terms().customer, &self.derive_key().id).await?;
        Ok(receipts.map(|receipts| receipts.iter().map(|it| (it.receipt.id, it.height, it.receipt.code)).collect()))
    }

    /// Checks that the quote's own signatures authorize the dealer. A key signs for every party whose signer it is, so
    /// the customer's could otherwise complete the authorization of a shared account.
    async fn check_dealer(&self, client: &mut QueryClient) -> Result<(), PayError> {
        let path = paths::fill_path(paths::ACCOUNT_CONTROLS, self.offer.dealer);
        let ControlsView { threshold, signers, .. } = client.fetch_json(&path).await?;
        let is_authorized =
            self.signatures.len() >= threshold.into() && self.signatures.keys().all(|key| signers.contains(key));
        Ok(check_condition(is_authorized, "its signatures do not authorize the dealer's account")?)
    }

    async fn send_quote(
        &self,
        chain: &mut GatewayChain,
        history: &History,
        signer: &Signer,
        confirm_quote: impl FnOnce(&QuoteView) -> bool,
        report_progress: &mut impl FnMut(Progress),
    ) -> Result<ExchangeResult, PayError> {
        self.check_expiry(chain.get_time_ms() + history.clock_lag_ms)?;
        let client = chain.end_settlement();
        let (governance, pool) = (fetch_governance(client, self.get_terms()).await?, client.get_pool().clone());
        let requirements = self.list_requirements(&governance, true);
        let (dealer, accounts) =
            tokio::join!(self.check_dealer(client), requirements.check_accounts(&pool, &governance.assets));
        dealer.and(accounts.map_err(PayError::from))?;
        if !confirm_quote(&self.to_view(&governance.assets)) {
            return Err(QuoteError::NotConfirmed.into());
        }
        self.check_expiry(chain.get_time_ms() + history.clock_lag_ms)?;
        let authorization = Authorization::combine_signatures(self.add_signatures(signer)?.into_iter().collect());
        let (transaction, id) = (Transaction { body: self.build_body(), authorization }, self.compute_id());
        let (receipt_ids, position) = (self.list_receipt_ids(), usize::from(self.get_terms().payout.is_some()));
        let awaited_ids = vec![receipt_ids[position], id.to_receipt_id(position)];
        let sent = send_transaction(chain, history, transaction, awaited_ids, report_progress).await;
        let result = async {
            let receipts = match sent?.map(|it| (it.receipt.id, it.height, it.receipt.code)) {
                Some(receipt @ (.., ResultCode::SUCCESS)) => vec![receipt],
                Some((id, _, code @ (ResultCode::INVALID_DEADLINE | ResultCode::QUOTA_EXCEEDED))) => {
                    return Err(PayError::RefusedByLedger(id, code));
                }
                _ => self.fetch_order_receipts(chain).await?.ok_or(PayError::KeyUsed)?,
            };
            self.report_result(chain, receipts, false).await
        };
        result.await.map_err(|error| match error {
            PayError::NeverExecuted(_) => QuoteError::QuoteExpired(self.get_terms().expiry_ms).into(),
            PayError::Client(_) => PayError::Unresolved(error.into(), id),
            error => error,
        })
    }

    /// Returns the result of this quote, given that the order's key has `receipts`.
    async fn report_result(
        &self,
        chain: &mut GatewayChain,
        receipts: OrderReceipts,
        is_from_earlier_run: bool,
    ) -> Result<ExchangeResult, PayError> {
        // Another quote can give the customer the same receipts. The dealer's first has an ID that only this one yields.
        let position = if self.get_terms().payout.is_some() { 0 } else { self.iterate_legs().count() };
        let witness = chain.end_settlement().find_leg_receipt(&self.build_body(), position).await?;
        let (receipt_id, height, code) = receipts[0];
        let deadline_s = u64::from(KeyedReceiptId::from_id(&receipt_id).deadline_s);
        if code == ResultCode::CANCELLED && deadline_s >= self.get_terms().expiry_ms / 1000 {
            return Err(PayError::Cancelled(receipt_id));
        }
        let Some(witness) = witness.as_ref().map(|it| &it.get_receipts()[0]).filter(|it| !it.code.is_refusal()) else {
            return Err(QuoteError::OtherQuote(receipt_id, code).into());
        };
        let is_cause = |code| !matches!(code, ResultCode::SUCCESS | ResultCode::SPONSORED | ResultCode::ABORTED);
        match receipts.into_iter().chain([(witness.id, height, witness.code)]).find(|(.., code)| is_cause(*code)) {
            Some((id, _, code)) => Err(PayError::Failed(id, code)),
            None => Ok(ExchangeResult { id: self.list_receipt_ids()[0], height, is_from_earlier_run }),
        }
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
        quote.check_customer(self.sender.journal.chain_id, self.sender.journal.sender, &config)?;
        let history = self.read_history().await?;
        let receipts = self.list_key_receipts(quote.derive_key().id, config.deadline_s.is_some()).await?;
        if !receipts.is_empty() {
            let receipts = receipts.iter().map(|it| (it.id, it.height, it.code)).collect();
            return quote.report_result(&mut self.chain, receipts, true).await;
        }
        self.check_batch_cancellation(&quote.get_terms().order).await?;
        history.check_gap().and_then(|()| self.check_refusal())?;
        quote.send_quote(&mut self.chain, &history, &self.sender.signer, confirm_quote, &mut report_progress).await
    }
}
