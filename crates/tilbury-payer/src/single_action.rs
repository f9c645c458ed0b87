//! The steps of a hold or an exchange: one transaction, which the ledger executes once without the journal's attempts.

use tilbury_types::{
    Compound, IdempotencyKey, KeyId, Leg, PROTOCOL_VERSION_4, Transaction, TransactionBody, TransactionId,
};

use crate::chain::{Chain, FinalReceipt, Submission};
use crate::controls::Requirements;
use crate::forks::check_stored_receipts;
use crate::funds::Fees;
use crate::gateway_chain::GatewayChain;
use crate::history::History;
use crate::journal::StoredReceipt;
use crate::validity::{choose_deadline, limit_expiry};
use crate::{BatchName, PayError, Payer, PayerConfig, Progress};

/// Proves the account of `chain`, and fails unless the chain executes compound transactions.
pub(crate) async fn fetch_history(chain: &mut GatewayChain) -> Result<History, PayError> {
    let history = History::fetch_audit(chain, false).await?;
    let version = history.audit.protocol_version;
    if version < PROTOCOL_VERSION_4 { Err(PayError::UnsupportedVersion(version)) } else { Ok(history) }
}

/// Sends `transaction`, and returns the first receipt after `history` with one of `awaited_ids`. Returns `None` if the
/// gateways claim that the transaction's key is used.
pub(crate) async fn send_transaction(
    chain: &mut GatewayChain,
    history: &History,
    transaction: Transaction,
    awaited_ids: Vec<TransactionId>,
    report_progress: &mut impl FnMut(Progress),
) -> Result<Option<FinalReceipt>, PayError> {
    let (id, valid_until_ms) =
        (transaction.body.compute_id(chain.get_light_client().get_chain_id()), transaction.body.valid_until_ms);
    let submission =
        Submission { transaction: Some(transaction), awaited_ids: awaited_ids.clone(), has_successor: false };
    report_progress(Progress::Signed(vec![id]));
    chain.start_settlement(history.audit.record.outgoing_sequence + 1, submission);
    let result = loop {
        let update = match chain.receive_update().await {
            Ok(Some(update)) => update,
            Ok(None) => break Err(PayError::UnknownFate(id)),
            Err(error) => break Err(PayError::Unresolved(Box::new(error.into()), id)),
        };
        let receipt = update.receipts.into_iter().find(|it| awaited_ids.contains(&it.receipt.id));
        if receipt.is_some() || update.is_key_used {
            break Ok(receipt);
        }
        update.warnings.into_iter().map(Progress::Warning).for_each(&mut *report_progress);
        if update.audit.is_some_and(|audit| audit.timestamp_ms > valid_until_ms) {
            break Err(PayError::NeverExecuted(id));
        }
    };
    chain.end_settlement();
    result
}

impl Payer {
    /// As [`fetch_history`]. Without a caller's deadline, it also completes the journal, so that no key is hidden from it.
    pub(crate) async fn read_history(&mut self) -> Result<History, PayError> {
        let (mut history, sender) = (fetch_history(&mut self.chain).await?, &self.sender);
        sender.journal.complete_migration()?;
        check_stored_receipts(&mut self.chain, &sender.journal, Vec::new(), &history.audit).await?;
        if sender.config.deadline_s.is_none() {
            history.complete_journal(&mut self.chain, &sender.journal).await?;
        }
        Ok(history)
    }

    /// Returns the receipts of `key_id` in the journal. With `asks_gateways`, it first stores those that a gateway serves.
    pub(crate) async fn list_key_receipts(
        &mut self,
        key_id: KeyId,
        asks_gateways: bool,
    ) -> Result<Vec<StoredReceipt>, PayError> {
        let journal = &self.sender.journal;
        if asks_gateways {
            journal
                .insert_receipts(&self.chain.fetch_key_receipts(&journal.sender, &key_id).await?.unwrap_or_default())?;
        }
        Ok(journal.list_keyed_receipts(&journal.compute_receipt_prefix(key_id), u32::MAX)?)
    }

    /// Fails with the argument of [`Self::refuse_signing`].
    pub(crate) fn check_refusal(&self) -> Result<(), PayError> {
        self.sender.refusal.clone().map_or(Ok(()), |reason| Err(PayError::Refused(reason)))
    }

    /// Checks the fee and `requirements`, signs `leg`, and returns the result of [`send_transaction`].
    pub(crate) async fn send_leg(
        &mut self,
        history: &History,
        key_id: Option<KeyId>,
        leg: Leg,
        mut requirements: Requirements,
        report_progress: &mut impl FnMut(Progress),
    ) -> Result<Option<FinalReceipt>, PayError> {
        self.check_refusal()?;
        let (sender, chain, journal) = (&self.sender, &mut self.chain, &self.sender.journal);
        let request_expiry_s = if let Leg::Hold(hold) = &leg { hold.request_expiry_s } else { None };
        let config = PayerConfig { expiry_ms: request_expiry_s.map(|it| u64::from(it) * 1000 + 999), ..sender.config };
        let (limits, now_ms) = ((&BatchName::Unnamed, &config), chain.get_time_ms() + history.clock_lag_ms);
        let preferred_ms = now_ms + config.validity.as_millis() as u64;
        let valid_until_ms = limit_expiry(limits, preferred_ms, now_ms, history.audit.timestamp_ms)?;
        let fees = Fees::fetch(chain, sender).await?;
        requirements.add_debit(journal.sender, leg.get_fee_asset(), fees.approve_fee(&leg, &config)?.fee);
        requirements.check_accounts(chain.end_settlement().get_pool(), fees.get_assets()).await?;

        let key = key_id.map(|id| IdempotencyKey { id, deadline_s: choose_deadline(limits, &leg, valid_until_ms) });
        let action = Compound::new(key, vec![leg]).into();
        let body = TransactionBody::new(&journal.chain_id, journal.sender, rand::random(), valid_until_ms, action);
        body.check_structure(&journal.chain_id)
            .and(body.check_keys())
            .map_err(|it| PayError::Refused(it.to_string()))?;
        let id = body.compute_id(&journal.chain_id);
        let awaited_ids = key.map(|key| journal.compute_first_receipt_id(key, 1)).into_iter().chain([id]).collect();
        let authorization = sender.signer.sign_id(&id).map_err(PayError::Signer)?;
        send_transaction(chain, history, Transaction { body, authorization }, awaited_ids, report_progress).await
    }
}
