//! The refund rows of a file. Each is a batch of its own, so an edit of a row can move it from one batch to another.

use std::collections::HashSet;

use tilbury_client::StorageError;
use tilbury_types::{Leg, TransactionId};

use super::{ActiveBatch, Run};
use crate::error::PayError;
use crate::row::{BatchName, format_refund_name};

impl Run<'_> {
    /// Returns whether `active` is a refund row of a file.
    pub(super) fn is_refund_row(&self, active: &ActiveBatch) -> bool {
        self.batches[0].batch.name.is_chosen() && matches!(active.batch.name, BatchName::Refund { .. })
    }

    /// Records that the row of `active` has the receipt `id`, if it is a refund row of a file.
    pub(super) fn record_refund_row(&self, active: &ActiveBatch, id: &TransactionId) -> Result<(), StorageError> {
        match (&self.batches[0].batch, &active.batch.name) {
            (file, BatchName::Refund { original_id, .. }) if file.name.is_chosen() => {
                self.sender.journal.insert_file_refund(&file.record.name, original_id, id)
            }
            _ => Ok(()),
        }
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
        for (original_id, id) in journal.list_file_refunds(&self.batches[0].batch.record.name)? {
            let name = format_refund_name(&original_id);
            if names.contains(&name) {
                continue;
            }
            let paid_leg = journal.find_receipt(&id)?.filter(|it| it.is_success()).and_then(|it| it.leg);
            let attempt =
                journal.load_attempts(&name)?.into_iter().find(|it| it.is_pending() && it.first_receipt_id == id);
            if let Some(leg) = paid_leg.or(attempt.and_then(|mut attempt| attempt.legs.pop())) {
                return Ok(Some((id, Some(leg))));
            }
        }
        Ok(None)
    }
}
