//! Records since when the rows of a batch are due. A matching payment after that can be one that the user has made instead.

use tilbury_client::StorageError;

use super::{ActiveBatch, Run};
use crate::batch::Batch;
use crate::clock::ClockReading;
use crate::comparison::iterate_signer_journals;
use crate::history::History;
use crate::match_key::{Fields, MatchKey};

impl ActiveBatch {
    fn list_due_row_keys(&self) -> Vec<MatchKey> {
        let transfers = self.list_due_rows().into_iter().filter(|row| row.leg.get_transfer().is_some());
        transfers.map(|row| Fields::All(&row.leg).compute_key()).collect()
    }
}

impl Run<'_> {
    /// Records the rows that are due according to the journal alone, at the time of `clocks`.
    pub(super) fn record_start(&mut self, clocks: &ClockReading) -> Result<(), StorageError> {
        self.decide_without_chain()?;
        let journal = &self.sender.journal;
        journal.run_transaction(|| {
            for active in self.batches.iter().filter(|active| active.batch.record.is_named) {
                let (name, row_keys) = (&active.batch.record.name, active.list_due_row_keys());
                match row_keys.is_empty() {
                    true => journal.delete_run_starts(name, Some(self.start_id))?,
                    false => journal.insert_run_start((name, self.start_id), clocks, &row_keys)?,
                }
            }
            Ok(())
        })
    }

    /// Marks the batches as due since the starts of their earlier runs. `clocks` were read after the audit of `history`, up to
    /// which the journal is complete.
    pub(super) fn resolve_earlier_starts(&self, history: &History, clocks: &ClockReading) -> Result<(), StorageError> {
        let journal = &self.sender.journal;
        for (index, ActiveBatch { batch: Batch { record, .. }, .. }) in self.batches.iter().enumerate() {
            for source in iterate_signer_journals(journal) {
                for start in source.list_run_starts(&record.name)?.iter().filter(|start| start.id != self.start_id) {
                    let time_ms =
                        history.audit.timestamp_ms.saturating_sub(clocks.compute_max_elapsed_ms(&start.clocks));
                    let sequence = journal.find_sequence_at(time_ms, start.sequence)?;
                    journal.run_transaction(|| {
                        // Another signer's journal keeps its start after this one has finished the batch.
                        if sequence >= record.finished_sequence {
                            journal.mark_due(record, sequence, &start.row_keys)?;
                            // The start of a file covers its refund rows, which that run may not have read.
                            for (active, _) in
                                self.iterate_due_batches().filter(|_| index == 0 && start.row_keys.is_empty())
                            {
                                journal.mark_due(&active.batch.record, sequence, &active.list_due_row_keys())?;
                            }
                        }
                        journal.delete_run_starts(&record.name, Some(start.id))
                    })?;
                }
            }
        }
        Ok(())
    }

    /// Records which rows are paid, and which are due since `sequence`, because the user can now pay those otherwise.
    pub(super) fn record_due_rows(&self, sequence: u64) -> Result<(), StorageError> {
        let journal = &self.sender.journal;
        journal.run_transaction(|| {
            for active in self.batches.iter().filter(|active| active.batch.record.is_named) {
                let (record, row_keys) = (&active.batch.record, active.list_due_row_keys());
                journal.delete_run_starts(&record.name, (!active.is_paid()).then_some(self.start_id))?;
                if active.is_paid() {
                    journal.mark_finished(&record.name, sequence)?;
                    let id = active.decision.results.first().and_then(|result| result.id);
                    id.map_or(Ok(()), |id| self.record_refund_row(active, &id))?;
                } else if !row_keys.is_empty() {
                    journal.mark_due(record, sequence, &row_keys)?;
                }
            }
            Ok(())
        })
    }
}
