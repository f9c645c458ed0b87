//! The journal's records of batches: whether each is running, reported or due, and what the user has confirmed.

use std::collections::HashMap;

use rusqlite::{Params, params};
use tilbury_client::StorageError;
use tilbury_types::{AssetId, KeyedReceiptId, TransactionId};

use super::{BatchLock, Journal, RunRecord};
use crate::match_key::MatchKey;

fn read_run(row: &rusqlite::Row) -> rusqlite::Result<RunRecord> {
    let (name, is_named, is_reported, allows_repeats, due_sequence, finished_sequence) = row.try_into()?;
    Ok(RunRecord { name, is_named, is_reported, allows_repeats, due_sequence, finished_sequence })
}

impl Journal {
    /// Marks the batch `name` as running. Returns `None` if it is.
    pub(crate) fn lock_batch(&self, name: &str) -> Result<Option<BatchLock>, StorageError> {
        // The transaction keeps this call from meeting a lock that `list_unreported_runs` holds for a moment.
        self.run_transaction(|| BatchLock::try_acquire(self.path.as_deref(), name))
    }

    /// As [`Self::lock_batch`], for a hold or a quote. It does not exclude a run or the cancellation of the batch `name`.
    pub(crate) fn lock_order(&self, name: &str) -> Result<Option<BatchLock>, StorageError> {
        self.lock_batch(&format!("tilbury:order:{name}"))
    }

    fn select_runs(&self, condition: &str, values: impl Params) -> Result<Vec<RunRecord>, StorageError> {
        let query = format!(
            "SELECT name, is_named, is_reported, allows_repeats, due_sequence, finished_sequence \
             FROM runs WHERE {condition}"
        );
        Ok(self.database.prepare_cached(&query)?.query_map(values, read_run)?.collect::<Result<_, _>>()?)
    }

    pub(crate) fn find_run(&self, name: &str) -> Result<Option<RunRecord>, StorageError> {
        Ok(self.select_runs("name = ?", [name])?.pop())
    }

    /// Returns the newest batch that has sent a transaction.
    pub(crate) fn find_latest_run(&self) -> Result<Option<RunRecord>, StorageError> {
        Ok(self.select_runs("has_sent ORDER BY run_id DESC LIMIT 1", [])?.pop())
    }

    /// Returns the batch of the receipt `id`, if this journal knows it.
    pub(crate) fn find_receipt_run(&self, id: &TransactionId) -> Result<Option<RunRecord>, StorageError> {
        let condition = "run_id IN (SELECT run_id FROM history WHERE id = ? UNION SELECT run_id FROM receipt_prefixes WHERE prefix = ?)";
        Ok(self.select_runs(condition, params![id.0, KeyedReceiptId::from_id(id).prefix.0])?.pop())
    }

    /// Returns whether this journal has sent the transaction of the receipt `id`, or another with its key.
    pub(crate) fn has_sent(&self, id: &TransactionId) -> Result<bool, StorageError> {
        // A concurrent run replaces its attempt with the attribution, so they are read in that order.
        let is_pending = self.database.prepare_cached("SELECT 1 FROM pending_parts WHERE id = ?")?.exists([id.0])?;
        Ok(is_pending || self.find_receipt_run(id)?.is_some())
    }

    /// Records that the file `name` has a row which refunds `original_id` with the receipt `receipt_id`.
    pub(crate) fn insert_file_refund(
        &self,
        name: &str,
        original_id: &TransactionId,
        receipt_id: &TransactionId,
    ) -> Result<(), StorageError> {
        let mut statement = self.database.prepare_cached("INSERT OR IGNORE INTO file_refunds VALUES (?, ?, ?)")?;
        Ok(statement.execute(params![name, original_id.0, receipt_id.0]).map(drop)?)
    }

    /// Returns the `original_id` and `receipt_id` of each [`Self::insert_file_refund`] of `name`.
    pub(crate) fn list_file_refunds(&self, name: &str) -> Result<Vec<(TransactionId, TransactionId)>, StorageError> {
        if !self.has_table("file_refunds")? {
            return Ok(Vec::new());
        }
        let query = "SELECT original_id, receipt_id FROM file_refunds WHERE name = ?";
        let read_row = |row: &rusqlite::Row| Ok((TransactionId(row.get(0)?), TransactionId(row.get(1)?)));
        Ok(self.database.prepare_cached(query)?.query_map([name], read_row)?.collect::<Result<_, _>>()?)
    }

    /// Records that the refund `receipt_id` is a row only of files for which this journal has it.
    pub(crate) fn insert_attributed_refund(&self, receipt_id: &TransactionId) -> Result<(), StorageError> {
        let mut statement = self.database.prepare_cached("INSERT OR IGNORE INTO attributed_refunds VALUES (?)")?;
        Ok(statement.execute([receipt_id.0]).map(drop)?)
    }

    pub(crate) fn list_attributed_refunds(&self) -> Result<Vec<TransactionId>, StorageError> {
        if !self.has_table("attributed_refunds")? {
            return Ok(Vec::new());
        }
        let mut statement = self.database.prepare_cached("SELECT receipt_id FROM attributed_refunds")?;
        Ok(statement.query_map([], |row| row.get(0).map(TransactionId))?.collect::<Result<_, _>>()?)
    }

    /// Records that a key of the batch `name` has the caller's `deadline_s`, which its receipt may not show.
    pub(crate) fn insert_caller_deadline(&self, name: &str, deadline_s: u32) -> Result<(), StorageError> {
        let mut statement = self.database.prepare_cached("INSERT OR IGNORE INTO caller_deadlines VALUES (?, ?)")?;
        Ok(statement.execute(params![name, deadline_s]).map(drop)?)
    }

    pub(crate) fn list_caller_deadlines(&self, name: &str) -> Result<Vec<u32>, StorageError> {
        if !self.has_table("caller_deadlines")? {
            return Ok(Vec::new());
        }
        let mut statement = self.database.prepare_cached("SELECT deadline_s FROM caller_deadlines WHERE name = ?")?;
        Ok(statement.query_map([name], |row| row.get(0))?.collect::<Result<_, _>>()?)
    }

    /// Records that the missing receipts up to `last_sequence`, which precede `timestamp_ms`, have not paid the batch `name`.
    pub(crate) fn accept_gap(&self, name: &str, last_sequence: u64, timestamp_ms: u64) -> Result<(), StorageError> {
        let query = "INSERT INTO accepted_gaps VALUES (?1, ?2, ?3) \
                     ON CONFLICT DO UPDATE SET last_sequence = ?2, timestamp_ms = ?3 WHERE last_sequence < ?2";
        Ok(self.database.prepare_cached(query)?.execute(params![name, last_sequence, timestamp_ms]).map(drop)?)
    }

    /// Returns whether the receipts up to `last_sequence` are accepted for the batch `name`, or are known to precede
    /// `start_time_ms`.
    pub(crate) fn is_gap_harmless(
        &self,
        name: &str,
        last_sequence: u64,
        start_time_ms: u64,
    ) -> Result<bool, StorageError> {
        let query = "SELECT 1 FROM accepted_gaps WHERE last_sequence >= ?2 AND (name = ?1 OR timestamp_ms <= ?3) UNION ALL \
                     SELECT 1 WHERE (SELECT timestamp_ms FROM history WHERE sequence > ?2 ORDER BY sequence LIMIT 1) < ?3";
        Ok(self.database.prepare_cached(query)?.exists(params![name, last_sequence, start_time_ms])?)
    }

    /// Returns the batches whose results the user has not got, each with whether it is running.
    pub(crate) fn list_unreported_runs(&self) -> Result<Vec<(RunRecord, bool)>, StorageError> {
        let add_state = |run: RunRecord| {
            let is_running = self.lock_batch(&run.name)?.is_none() || self.lock_order(&run.name)?.is_none();
            Ok((run, is_running))
        };
        self.run_transaction(|| self.select_runs("NOT is_reported", [])?.into_iter().map(add_state).collect())
    }

    /// Stores `run` as reported, unless the journal has its name. Returns its `run_id`.
    pub(crate) fn insert_run(&self, run: &RunRecord) -> Result<i64, StorageError> {
        let query = "INSERT OR IGNORE INTO runs (name, is_named, allows_repeats, is_reported) VALUES (?, ?, ?, TRUE)";
        self.database.prepare_cached(query)?.execute(params![run.name, run.is_named, run.allows_repeats])?;
        let mut statement = self.database.prepare_cached("SELECT run_id FROM runs WHERE name = ?")?;
        Ok(statement.query_row([&run.name], |row| row.get(0))?)
    }

    /// Records that the user has the results of the batch `name`, or has confirmed its repetition.
    pub(crate) fn mark_reported(&self, name: &str) -> Result<(), StorageError> {
        let query = "UPDATE runs SET is_reported = TRUE WHERE name = ? AND NOT is_reported";
        Ok(self.database.prepare_cached(query)?.execute([name]).map(drop)?)
    }

    /// Records that `run` has unpaid rows at `sequence`, and that those with `row_keys` are not sent.
    pub(crate) fn mark_due(&self, run: &RunRecord, sequence: u64, row_keys: &[MatchKey]) -> Result<(), StorageError> {
        let run_id = self.insert_run(run)?;
        let query = "UPDATE runs SET due_sequence = ?1 WHERE run_id = ?2 AND coalesce(due_sequence > ?1, TRUE)";
        self.database.prepare_cached(query)?.execute(params![sequence, run_id])?;
        let mut statement = self.database.prepare_cached("INSERT OR IGNORE INTO due_rows VALUES (?, ?, ?)")?;
        Ok(row_keys.iter().try_for_each(|key| statement.execute(params![run_id, key.0, sequence]).map(drop))?)
    }

    /// Returns the earliest `sequence` of [`Self::mark_due`] for each row key of the batch `name`.
    pub(crate) fn load_due_rows(&self, name: &str) -> Result<HashMap<MatchKey, u64>, StorageError> {
        let query = "SELECT match_key, sequence FROM runs JOIN due_rows USING (run_id) WHERE name = ?";
        let read_row = |row: &rusqlite::Row| Ok((MatchKey(row.get(0)?), row.get(1)?));
        Ok(self.database.prepare_cached(query)?.query_map([name], read_row)?.collect::<Result<_, _>>()?)
    }

    /// Records that every row of the batch `name` is paid before `sequence`.
    pub(crate) fn mark_finished(&self, name: &str, sequence: u64) -> Result<(), StorageError> {
        let query = "UPDATE runs SET due_sequence = NULL, finished_sequence = ? WHERE name = ?";
        Ok(self.database.prepare_cached(query)?.execute(params![sequence, name]).map(drop)?)
    }

    /// Returns whether the user has accepted that deposits of the former issuers of `asset` can be pruned, since the
    /// sender last handed it over with the receipt `hand_over_sequence`.
    pub(crate) fn has_accepted_asset(&self, asset: AssetId, hand_over_sequence: u64) -> Result<bool, StorageError> {
        let query = "SELECT 1 FROM accepted_assets WHERE asset = ? AND hand_over_sequence = ?";
        Ok(self.database.prepare(query)?.exists(params![asset.0, hand_over_sequence])?)
    }

    /// Makes [`Self::has_accepted_asset`] true of `asset`.
    pub(crate) fn accept_asset(&self, asset: AssetId, hand_over_sequence: u64) -> Result<(), StorageError> {
        let query = "INSERT OR REPLACE INTO accepted_assets VALUES (?, ?)";
        Ok(self.database.execute(query, params![asset.0, hand_over_sequence]).map(drop)?)
    }
}
