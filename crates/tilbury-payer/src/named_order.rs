//! Executes a hold or a quote under a name: read the name's receipts, [decide](decide_order), send, and decide again.
//!
//! No error says that the order is unexecuted before the receipts up to a later block have been read.

use tilbury_types::{ChainId, KeyId, ResultCode, Transaction, TransactionBody, TransactionId};

use crate::chain::{Chain, FinalReceipt};
use crate::history::History;
use crate::journal::StoredReceipt;
use crate::order_outcome::{OrderContent, OrderOutcome, decide_order, is_retryable};
use crate::single_action::{fetch_history, send_transaction};
use crate::{PayError, Progress};

/// The receipts of an order's name.
#[derive(Default)]
pub(crate) struct NameState {
    /// In the order of execution.
    pub(crate) receipts: Vec<StoredReceipt>,
    /// The index of the key with which the order may be sent, if the receipts permit that.
    pub(crate) usable_key_index: Option<u32>,
}

/// Where an order finds the receipts of its name: in a journal, or only at the gateways.
pub(crate) trait ReceiptSource {
    /// Reads the receipts up to `history`. With `proves_absence`, it reads all of the account's receipts if it can.
    async fn read_state(
        &mut self,
        chain: &mut impl Chain,
        history: &mut History,
        proves_absence: bool,
    ) -> Result<NameState, PayError>;

    /// Fails if receipts outside the latest state can have executed the name.
    async fn check_unused(&self, _chain: &mut impl Chain, _history: &History) -> Result<(), PayError> {
        Ok(())
    }

    /// Is called before `body` is sent. Its last instruction is the order's.
    fn record_transaction(&mut self, _body: &TransactionBody, _history: &History) -> Result<(), PayError> {
        Ok(())
    }

    /// Keeps the `receipts` that a transaction has got.
    fn record_receipts(&mut self, receipts: &[FinalReceipt]) -> Result<(), PayError>;
}

/// A hold or a quote.
pub(crate) trait OrderAction {
    /// Checks that the action can execute after `history`, and signs it with the key `key_id`.
    async fn sign_transaction(
        &mut self,
        chain: &mut impl Chain,
        history: &History,
        key_id: KeyId,
    ) -> Result<Transaction, PayError>;
}

pub(crate) struct NamedOrder<'a> {
    pub(crate) chain_id: ChainId,
    pub(crate) name: &'a str,
    pub(crate) content: OrderContent<'a>,
    /// The last time at which a block can execute it.
    pub(crate) limit_ms: Option<u64>,
}

/// The result of [`decide_order`].
pub(crate) struct OrderResult {
    pub(crate) outcome: OrderOutcome,
    pub(crate) receipt: StoredReceipt,
    /// The transaction that this call has sent.
    pub(crate) sent_id: Option<TransactionId>,
}

impl NamedOrder<'_> {
    /// Sends `action` once, unless the receipts in `source` decide the order.
    pub(crate) async fn execute_action(
        &self,
        chain: &mut impl Chain,
        source: &mut impl ReceiptSource,
        action: &mut impl OrderAction,
        report_progress: &mut impl FnMut(Progress),
    ) -> Result<OrderResult, PayError> {
        let (mut history, mut refusal) = (fetch_history(chain).await?, None::<PayError>);
        let (transaction, known_count) = loop {
            let state =
                source.read_state(chain, &mut history, refusal.as_ref().is_some_and(PayError::is_expiry)).await?;
            let Some(key_index) = state.usable_key_index else {
                let result = self.decide_state(&state, None).ok_or(PayError::KeyUsed)?;
                if result.outcome != OrderOutcome::Failed || refusal.is_some() {
                    return Ok(result);
                }
                // A later block can have a retry.
                refusal = Some(PayError::Failed(result.receipt.id, result.receipt.code));
                history = History::fetch_audit(chain, true).await?;
                continue;
            };
            source.check_unused(chain, &history).await?;
            match action.sign_transaction(chain, &history, KeyId::derive(self.name.as_bytes(), key_index)).await {
                Ok(transaction) => break (transaction, state.receipts.len()),
                Err(error)
                    if error.depends_on_state() && refusal.is_none_or(|it| error.is_expiry() && !it.is_expiry()) =>
                {
                    (history, refusal) = (History::fetch_settled_audit(chain, self.limit_ms).await?, Some(error));
                }
                Err(error) => return Err(history.verify_expiry(error, self.limit_ms)),
            }
        };
        let (id, valid_until_ms) = (transaction.body.compute_id(&self.chain_id), transaction.body.valid_until_ms);
        source.record_transaction(&transaction.body, &history)?;
        let sent =
            send_transaction(chain, &history, (&self.chain_id, self.content.account), transaction, report_progress)
                .await;
        let result = async {
            let error = match sent {
                Ok(receipts) => {
                    source.record_receipts(&receipts)?;
                    match receipts.first().map(|it| (it.receipt.id, it.receipt.code)) {
                        None | Some((_, ResultCode::KEY_USED)) => Some(PayError::KeyUsed),
                        Some((id, code)) => code.is_refusal().then_some(PayError::RefusedByLedger(id, code)),
                    }
                }
                Err(error @ PayError::NeverExecuted(_)) => Some(error),
                Err(error) => return Err(error),
            };
            // Another transaction of the order can have executed before those receipts.
            let has_expired = matches!(error, Some(PayError::NeverExecuted(_)));
            if error.is_some() {
                history = History::fetch_settled_audit(chain, has_expired.then_some(valid_until_ms)).await?;
            }
            let state = source.read_state(chain, &mut history, has_expired).await?;
            match self.decide_state(&state, Some(id)).filter(|_| state.receipts.len() > known_count) {
                Some(result) => Ok(result),
                None => source.check_unused(chain, &history).await.and(Err(error.unwrap_or(PayError::KeyUsed))),
            }
        };
        result.await.map_err(|error| match error {
            PayError::NeverExecuted(_) | PayError::RefusedByLedger(..) => error,
            error => error.mark_unresolved(Some(id)),
        })
    }

    fn decide_state(&self, state: &NameState, sent_id: Option<TransactionId>) -> Option<OrderResult> {
        decide_order(self.content, &state.receipts).map(|(outcome, receipt)| OrderResult {
            outcome,
            receipt: receipt.clone(),
            sent_id,
        })
    }
}

/// The receipts that the gateways serve by the keys of an order. Their absence is only a claim.
pub(crate) struct GatewayReceipts<'a> {
    pub(crate) order: &'a NamedOrder<'a>,
    /// The execution of the order's key that its own settlement has proven.
    pub(crate) own_receipts: Vec<StoredReceipt>,
}

impl ReceiptSource for GatewayReceipts<'_> {
    async fn read_state(&mut self, chain: &mut impl Chain, _: &mut History, _: bool) -> Result<NameState, PayError> {
        let (NamedOrder { name, content, .. }, mut receipts) = (self.order, self.own_receipts.clone());
        let (mut key_index, mut has_next_key) = (0, receipts.is_empty());
        while has_next_key
            && let Some(legs) =
                chain.fetch_key_receipts(content.account, &KeyId::derive(name.as_bytes(), key_index)).await?
        {
            receipts.extend(legs.iter().map(StoredReceipt::from));
            (key_index, has_next_key) = (key_index + 1, is_retryable(legs.iter().map(|it| it.receipt.code)));
        }
        Ok(NameState { usable_key_index: receipts.is_empty().then_some(0), receipts })
    }

    fn record_receipts(&mut self, receipts: &[FinalReceipt]) -> Result<(), PayError> {
        self.own_receipts =
            receipts.iter().filter(|it| !it.receipt.code.is_refusal()).map(StoredReceipt::from).collect();
        Ok(())
    }
}
