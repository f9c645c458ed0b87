//! The steps of a hold or an exchange: one transaction, which the ledger executes once without the journal's attempts.

use tilbury_types::{KeyId, PROTOCOL_VERSION_4, Transaction, TransactionId};

use crate::chain::{Chain, FinalReceipt, Submission};
use crate::forks::check_stored_receipts;
use crate::gateway_chain::GatewayChain;
use crate::history::History;
use crate::journal::StoredReceipt;
use crate::{PayError, Payer, Progress};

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
            history.complete_journal(&mut self.chain, &sender.journal, sender.config.accepts_history_gap).await?;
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
}
