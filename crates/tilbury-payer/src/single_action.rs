//! The steps of a hold or an exchange: one transaction, which the ledger executes once without the journal's attempts.

use tilbury_types::{
    Address, ChainId, Compound, IdempotencyKey, KeyId, KeyedReceiptId, Leg, PROTOCOL_VERSION_4, ProtocolRules,
    Transaction, TransactionBody,
};

use crate::chain::{Chain, FinalReceipt, Submission};
use crate::controls::Requirements;
use crate::funds::Fees;
use crate::history::History;
use crate::journal::Journal;
use crate::sender::Sender;
use crate::transaction_file::to_compound;
use crate::validity::{choose_deadline, limit_expiry};
use crate::{BatchName, PayError, PayerConfig, Progress};

/// Proves the account of `chain`, and fails unless the chain executes compound transactions.
pub(crate) async fn fetch_history(chain: &mut impl Chain) -> Result<History, PayError> {
    let history = History::fetch_audit(chain, false).await?;
    let version = history.audit.protocol_version;
    if version < PROTOCOL_VERSION_4 { Err(PayError::UnsupportedVersion(version)) } else { Ok(history) }
}

/// Sends `transaction`, whose last instruction is that of `account`. Returns the first receipts after `history` that
/// belong to that instruction, or to any execution of its key. There are none if the gateways claim that the key is used.
pub(crate) async fn send_transaction(
    chain: &mut impl Chain,
    history: &History,
    (chain_id, account): (&ChainId, &Address),
    transaction: Transaction,
    report_progress: &mut impl FnMut(Progress),
) -> Result<Vec<FinalReceipt>, PayError> {
    let (id, valid_until_ms) = (transaction.body.compute_id(chain_id), transaction.body.valid_until_ms);
    let compound = to_compound(&transaction.body);
    let instruction = compound.instructions.last().expect("a transaction has an instruction");
    let (unkeyed_id, leg_count) = (id.to_receipt_id(compound.count_legs() - 1), instruction.legs.len() as u16);
    let keyed_id = instruction.key.map(|IdempotencyKey { id, deadline_s }| KeyedReceiptId {
        prefix: id.compute_receipt_prefix(chain_id, account),
        deadline_s,
        leg_count,
        leg_index: leg_count - 1,
    });
    let awaited_ids = keyed_id.map(|id| id.to_id()).into_iter().chain([unkeyed_id]).collect();
    let submission = Submission { transaction: Some(transaction), awaited_ids, has_successor: false };
    report_progress(Progress::Signed(vec![id]));
    chain.start_settlement(history.audit.record.outgoing_sequence + 1, submission);
    let mut receipts = Vec::new();
    loop {
        let update = chain.receive_update().await.map_err(|error| PayError::Unresolved(Box::new(error.into()), id))?;
        let update = update.ok_or(PayError::UnknownFate(id))?;
        for receipt in update.receipts {
            let KeyedReceiptId { prefix, leg_count, leg_index, .. } = KeyedReceiptId::from_id(&receipt.receipt.id);
            if receipt.receipt.id == unkeyed_id {
                return Ok(vec![receipt]);
            }
            if keyed_id.is_some_and(|it| it.prefix == prefix) {
                receipts.push(receipt);
                if leg_index + 1 == leg_count {
                    return Ok(receipts);
                }
            }
        }
        if update.is_key_used && receipts.is_empty() {
            return Ok(receipts);
        }
        update.warnings.into_iter().map(Progress::Warning).for_each(&mut *report_progress);
        if update.audit.is_some_and(|audit| audit.timestamp_ms > valid_until_ms) {
            return Err(PayError::NeverExecuted(id));
        }
    }
}

impl Journal {
    /// Returns `error` as one that leaves the result open, if a transaction of `name` has none.
    pub(crate) fn mark_unresolved(&self, name: &str, error: PayError) -> PayError {
        match self.find_sent_action(name) {
            Ok(Some(id)) if !error.is_unresolved() => PayError::Unresolved(error.into(), id),
            _ => error,
        }
    }
}

impl Sender {
    /// Fails with the argument of [`crate::Payer::refuse_signing`].
    pub(crate) fn check_refusal(&self) -> Result<(), PayError> {
        self.refusal.clone().map_or(Ok(()), |reason| Err(PayError::Refused(reason)))
    }

    /// Checks the fee and `requirements`, and signs `leg`.
    pub(crate) async fn sign_leg(
        &self,
        chain: &mut impl Chain,
        history: &History,
        key_id: Option<KeyId>,
        leg: Leg,
        mut requirements: Requirements,
    ) -> Result<Transaction, PayError> {
        self.check_refusal()?;
        let journal = &self.journal;
        let config = PayerConfig { expiry_ms: get_request_expiry_ms(&leg), ..self.config };
        let (limits, now_ms) = ((&BatchName::Unnamed, &config), chain.get_time_ms() + history.clock_lag_ms);
        let preferred_ms = now_ms + config.validity.as_millis() as u64;
        let valid_until_ms = limit_expiry(limits, preferred_ms, now_ms, history.audit.timestamp_ms)?;
        let fees = Fees::fetch(chain, self).await?;
        requirements.add_debit(journal.sender, leg.get_fee_asset(), fees.approve_fee(&leg, &config)?.fee);
        if let Some(pool) = chain.get_pool() {
            let has_free_releases = ProtocolRules::for_version(history.audit.protocol_version).has_free_releases;
            match requirements.check_accounts(pool, fees.get_assets()).await {
                Err(error) if has_free_releases && error.permits_leg(&leg) => {}
                result => result?,
            }
        }

        let key = key_id.map(|id| IdempotencyKey { id, deadline_s: choose_deadline(limits, &leg, valid_until_ms) });
        let action = Compound::new(key, vec![leg]).into();
        let body = TransactionBody::new(&journal.chain_id, journal.sender, rand::random(), valid_until_ms, action);
        body.check_structure(&journal.chain_id)
            .and(body.check_keys())
            .map_err(|it| PayError::Refused(it.to_string()))?;
        let authorization = self.signer.sign_id(&body.compute_id(&journal.chain_id)).map_err(PayError::Signer)?;
        Ok(Transaction { body, authorization })
    }
}

/// Returns the last time at which a block can execute `leg`, if it is a requested hold.
pub(crate) fn get_request_expiry_ms(leg: &Leg) -> Option<u64> {
    let Leg::Hold(hold) = leg else { return None };
    hold.request_expiry_s.map(|expiry_s| u64::from(expiry_s) * 1000 + 999)
}
