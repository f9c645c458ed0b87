//! The refund rows of a file. Each is a batch of its own, so an edit of a row can move it from one batch to another.

use std::collections::{HashMap, HashSet};

use tilbury_client::StorageError;
use tilbury_types::{KeyedReceiptId, Leg, MAX_OFFLINE_VALIDITY_MS, MAX_VALIDITY_MS, TransactionId};

use super::comparisons::has_key_fields;
use super::sending::WaitResult;
use super::{ActiveBatch, Run};
use crate::chain::{Chain, Submission};
use crate::comparison::iterate_signer_journals;
use crate::error::PayError;
use crate::history::History;
use crate::journal::StoredReceipt;
use crate::match_key::list_match_keys;
use crate::outcome::Progress;
use crate::repeats::Repeats;
use crate::row::{BatchName, Row, format_refund_name, get_refunded_id};
use crate::sender::Sender;

impl Run<'_> {
    /// Returns whether `active` is a refund row of a file.
    pub(super) fn is_refund_row(&self, active: &ActiveBatch) -> bool {
        self.batches[0].batch.name.is_chosen() && matches!(active.batch.name, BatchName::Refund { .. })
    }

    /// Records that the row of `active` has the receipt `id`, if it is a refund.
    pub(super) fn record_refund_row(&self, active: &ActiveBatch, id: &TransactionId) -> Result<(), StorageError> {
        let BatchName::Refund { original_id, .. } = &active.batch.name else { return Ok(()) };
        let name = if self.is_refund_row(active) { &self.batches[0].batch.record.name } else { "" };
        self.sender.journal.insert_file_refund(name, original_id, id)
    }

    /// Returns the receipt IDs of the refunds whose file, if any, a journal of the account knows.
    fn load_attributed_refunds(&self) -> Result<HashSet<TransactionId>, StorageError> {
        let mut ids = HashSet::new();
        for journal in iterate_signer_journals(&self.sender.journal) {
            ids.extend(journal.list_attributed_refunds()?);
        }
        Ok(ids)
    }

    /// Adds the due rows to `repeats` that can be the edit of a refund row which this file has paid with another journal, or
    /// with release 0.4.0. Nothing on the chain connects that refund with the file.
    pub(super) fn check_unattributed_refunds(&self, repeats: &mut Repeats) -> Result<(), StorageError> {
        let (Sender { journal, config, .. }, name) = (self.sender, &self.batches[0].batch.name);
        if config.allows_repeats || self.is_independent_order() || !name.is_chosen() {
            return Ok(());
        }
        let (mut known_ids, mut refunds) = (self.load_attributed_refunds()?, HashMap::new());
        known_ids.extend(self.batches.iter().flat_map(|active| &active.state.receipts).map(|receipt| receipt.id));
        // Only the service, which has no files, gives the key of a refund less than the default lifetime.
        let is_of_service = |refund: &StoredReceipt| {
            let deadline_ms = u64::from(KeyedReceiptId::from_id(&refund.id).deadline_s) * 1000;
            has_key_fields(refund) && deadline_ms < refund.timestamp_ms + MAX_OFFLINE_VALIDITY_MS
        };
        for refund in journal.list_refunds()?.into_iter().filter(|it| !known_ids.contains(&it.id) && !is_of_service(it))
        {
            refunds
                .extend(refund.leg.iter().flat_map(list_match_keys).map(|key| (key, (refund.id, refund.timestamp_ms))));
        }
        for (active, rows) in self.iterate_due_batches().filter(|_| !refunds.is_empty()) {
            // A corrected cell names a payment that the account had received at the time of the refund.
            let min_time_ms = active.original.as_ref().map_or(0, |original| original.timestamp_ms);
            for &Row { line_number, ref leg } in rows {
                let mut matches = list_match_keys(leg).into_iter().filter_map(|key| refunds.get(&key));
                if let Some(&(id, _)) = matches.find(|(_, time_ms)| *time_ms >= min_time_ms) {
                    repeats.add_row(line_number, id, PayError::UnattributedRefund { line_number, id });
                }
            }
        }
        Ok(())
    }

    /// Waits for the online refunds that release 0.4.0 has in flight. Any of them can be a row of the cancelled file, and no
    /// key revokes it.
    pub(super) async fn await_irrevocable_refunds(
        &mut self,
        chain: &mut impl Chain,
        history: &mut History,
        report_progress: &mut impl FnMut(Progress),
    ) -> Result<(), PayError> {
        let (journal, known_ids, mut attempts) = (&self.sender.journal, self.load_attributed_refunds()?, Vec::new());
        for source in iterate_signer_journals(journal) {
            for (run, _) in source.list_unreported_runs()? {
                attempts.extend(source.load_attempts(&run.name)?);
            }
        }
        let max_expiry_ms = chain.get_time_ms() + history.clock_lag_ms + MAX_VALIDITY_MS;
        attempts.retain(|it| {
            let is_online_refund = get_refunded_id(&it.legs[0]).is_some() && it.valid_until_ms <= max_expiry_ms;
            is_online_refund && !known_ids.contains(&it.first_receipt_id)
        });
        for attempt in attempts {
            let is_resolved = |_: &Self, history: &History| {
                Ok(!attempt.is_open(history.audit.timestamp_ms) || journal.has_receipts(&attempt)?)
            };
            let awaited_ids = vec![attempt.get_last_receipt_id()];
            let submission = Submission { transaction: None, awaited_ids, has_successor: false };
            let result = self.follow_receipts(chain, history, submission, is_resolved, report_progress).await;
            if result.map_err(|error| self.mark_unresolved(error))? == WaitResult::TimedOut {
                return Err(PayError::UnknownFate(attempt.first_receipt_id));
            }
        }
        Ok(())
    }

    /// Fails if a due row can be the edit of a row that the file has sent in another of its batches.
    pub(super) fn check_removed_rows(&self) -> Result<(), PayError> {
        let (file, due_batch) = (&self.batches[0], self.iterate_due_batches().next());
        let Some((_, rows)) = due_batch.filter(|_| file.batch.name.is_chosen() && !self.is_cancellation()) else {
            return Ok(());
        };
        let removed_row = file.decision.removed_row.clone().filter(|_| file.decision.due_rows.is_empty());
        match removed_row.or(self.find_removed_refund()?) {
            Some(row) => Err(file.describe_edit(self.sender, row, rows[0].line_number)),
            None => Ok(()),
        }
    }

    /// Returns a refund that the file has paid or still can, and no longer contains.
    fn find_removed_refund(&self) -> Result<Option<(TransactionId, Option<Leg>)>, StorageError> {
        let journal = &self.sender.journal;
        let names: HashSet<_> = self.batches.iter().map(|active| &active.batch.record.name).collect();
        for source in iterate_signer_journals(journal) {
            for (original_id, id) in source.list_file_refunds(&self.batches[0].batch.record.name)? {
                let name = format_refund_name(&original_id);
                if names.contains(&name) {
                    continue;
                }
                let leg = match journal.find_receipt(&id)?.or(source.find_receipt(&id)?) {
                    Some(receipt) => receipt.is_success().then_some(receipt.leg).flatten(),
                    None => (source.load_attempts(&name)?.into_iter())
                        .find(|it| it.is_pending() && it.first_receipt_id == id)
                        .and_then(|mut attempt| attempt.legs.pop()),
                };
                if leg.is_some() {
                    return Ok(Some((id, leg)));
                }
            }
        }
        Ok(None)
    }
}
