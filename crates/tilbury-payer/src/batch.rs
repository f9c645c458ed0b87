//! The attempts of one batch in memory, and the rules that give them fates.
//!
//! An attempt whose ID is among the sender's receipts has executed. An audit proves how many receipts precede its
//! block. If the journal has all of them since an attempt was signed, and the attempt expired before that block, the
//! attempt can never execute.

use std::collections::HashMap;

use tilbury_types::TransactionId;

use super::chain::{Audit, FinalReceipt};
use super::error::PayError;
use super::journal::{Attempt, BatchRecord, Changes, Journal, ReceiptSummary};
use super::outcome::Fate;
use crate::guard::Guard;
use tilbury_client::StorageError;

pub(super) struct Batch<'a> {
    journal: &'a Journal,
    record: BatchRecord,
    attempts: Vec<Attempt>,
    /// The index of each attempt without a fate.
    pending_attempts: HashMap<TransactionId, usize>,
    changes: Changes,
}

impl<'a> Batch<'a> {
    pub(super) fn load(journal: &'a Journal, record: BatchRecord) -> Result<Self, StorageError> {
        let attempts = journal.load_attempts(&record.name)?;
        let changes = Changes { stored_attempt_count: attempts.len(), ..Changes::default() };
        let mut batch = Self { journal, record, attempts: Vec::new(), pending_attempts: HashMap::new(), changes };
        batch.append_attempts(attempts);
        Ok(batch)
    }

    pub(super) fn get_record(&self) -> &BatchRecord {
        &self.record
    }

    pub(super) fn get_attempts(&self) -> &[Attempt] {
        &self.attempts
    }

    pub(super) fn get_next_round(&self) -> u64 {
        self.attempts.iter().map(|attempt| attempt.round + 1).max().unwrap_or(0)
    }

    fn iterate_pending_attempts(&self) -> impl Iterator<Item = &Attempt> {
        self.pending_attempts.values().map(|index| &self.attempts[*index])
    }

    /// Returns the lowest sequence number that a pending attempt's receipt can have.
    pub(super) fn get_first_pending_sequence(&self) -> Option<u64> {
        self.iterate_pending_attempts().map(|attempt| attempt.first_sequence).min()
    }

    fn append_attempts(&mut self, attempts: Vec<Attempt>) {
        let indexed_attempts = attempts.iter().zip(self.attempts.len()..);
        self.pending_attempts.extend(
            indexed_attempts.filter_map(|(attempt, index)| attempt.fate.is_none().then_some((attempt.id, index))),
        );
        self.attempts.extend(attempts);
    }

    /// Stores `attempts`, which are signed now, if `check_journal` passes in the same transaction. They may then be sent.
    pub(super) fn commit_signed_attempts(
        &mut self,
        attempts: Vec<Attempt>,
        check_journal: impl FnOnce(&Self) -> Result<(), PayError>,
    ) -> Result<(), PayError> {
        self.journal.run_transaction(|database| {
            check_journal(self)?;
            self.append_attempts(attempts);
            self.changes.is_unreported = true;
            Ok(self.write_changes(database)?)
        })
    }

    /// Stores `marker` if this batch is named, and has none since its last transaction.
    pub(super) fn commit_start_marker(&mut self, marker: Attempt) -> Result<(), StorageError> {
        if self.record.has_chosen_name() && !self.attempts.last().is_some_and(Attempt::is_start_marker) {
            self.attempts.push(marker);
        }
        self.commit_changes()
    }

    /// Adds attempts that another run signed, and whose receipts have their `first_sequence`.
    pub(super) fn adopt_attempts(&mut self, attempts: Vec<Attempt>) {
        (self.record.is_adopted, self.changes.is_adopted) = (true, true);
        self.append_attempts(attempts);
    }

    /// Records that every receipt up to `complete_sequence` is stored, and that none up to `accepted_sequence` is needed.
    pub(super) fn set_history_bounds(&mut self, complete_sequence: u64, accepted_sequence: u64) {
        (self.changes.complete_sequence, self.changes.accepted_sequence) = (complete_sequence, accepted_sequence);
    }

    fn set_fate(&mut self, id: &TransactionId, fate: Fate) -> bool {
        let Some(index) = self.pending_attempts.remove(id) else { return false };
        self.attempts[index].fate = Some(fate);
        self.changes.resolved_attempts.push(index);
        true
    }

    fn apply_receipt(&mut self, ReceiptSummary { id, height, code, .. }: ReceiptSummary) -> bool {
        self.set_fate(&id, Fate::Executed { height, code })
    }

    /// Stores `receipts` at the next commit, and resolves the attempts among them.
    pub(super) fn record_receipts(&mut self, receipts: Vec<FinalReceipt>) {
        for receipt in receipts {
            let is_own = self.apply_receipt((&receipt).into());
            self.changes.receipts.push((receipt, is_own));
        }
    }

    /// Resolves the pending attempts that the stored receipts and `audit` decide. It commits recorded receipts first.
    pub(super) fn resolve_attempts(&mut self, audit: &Audit) -> Result<(), StorageError> {
        let expiries_ms = self.iterate_pending_attempts().map(|attempt| attempt.transaction.body.valid_until_ms);
        let Some((first_sequence, last_expiry_ms)) = self.get_first_pending_sequence().zip(expiries_ms.max()) else {
            return Ok(());
        };
        self.commit_changes()?;
        // The receipts are read after the gaps, because another process can fill a gap in between.
        let missing_ranges = self.journal.list_missing_ranges(first_sequence..=audit.record.outgoing_sequence)?;
        for receipt in self.journal.list_receipts(first_sequence, last_expiry_ms)? {
            self.apply_receipt(receipt);
        }
        let last_missing_sequence = missing_ranges.last().map_or(0, |range| *range.end());
        let is_never_executed = |attempt: &&Attempt| {
            attempt.transaction.body.valid_until_ms < audit.timestamp_ms
                && (attempt.first_sequence > last_missing_sequence || !Guard::CompleteReceipts.is_enabled())
        };
        let ids: Vec<_> = self.iterate_pending_attempts().filter(is_never_executed).map(|attempt| attempt.id).collect();
        for id in ids {
            self.set_fate(&id, Fate::NeverExecuted { height: audit.height });
        }
        Ok(())
    }

    /// Makes all changes durable. SQLite does not write a transaction that changes nothing.
    pub(super) fn commit_changes(&mut self) -> Result<(), StorageError> {
        self.journal.run_transaction(|database| self.write_changes(database))
    }

    fn write_changes(&mut self, database: &rusqlite::Connection) -> Result<(), StorageError> {
        Journal::write_changes(database, &self.record, &self.attempts, &self.changes)?;
        self.changes = Changes { stored_attempt_count: self.attempts.len(), ..Changes::default() };
        Ok(())
    }
}
