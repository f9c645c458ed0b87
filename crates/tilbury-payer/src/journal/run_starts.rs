//! The starts of the runs that have not recorded their due rows, because they were killed, found no gateway or are running.
//! The user can have paid those rows otherwise since then.

use rusqlite::params;
use tilbury_client::StorageError;
use tilbury_types::{decode, encode};

use super::Journal;
use crate::clock::ClockReading;
use crate::match_key::MatchKey;
use crate::row::BatchName;

/// Distinguishes the start of one run from those of the earlier runs of its batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunStartId(i64);

impl RunStartId {
    pub(crate) fn generate() -> Self {
        Self(rand::random())
    }
}

/// The start of one run of a batch.
pub(crate) struct RunStart {
    pub(crate) id: RunStartId,
    /// A lower bound of the sequence number of the first receipt after it.
    pub(crate) sequence: u64,
    pub(crate) clocks: ClockReading,
    /// The rows that the journal did not know to be paid.
    pub(crate) row_keys: Vec<MatchKey>,
}

impl Journal {
    /// Records that a run of `batch_name` starts now, for a caller that needs a gateway before it knows the rows. The run
    /// must have the result as its [`crate::PayerConfig::start_id`].
    ///
    /// # Errors
    /// Returns [`StorageError`] if the journal is not writable.
    pub fn record_start(&self, batch_name: &BatchName) -> Result<RunStartId, StorageError> {
        let (id, clocks) = (RunStartId::generate(), ClockReading::read_clocks());
        batch_name.to_key_name().map_or(Ok(()), |name| self.insert_run_start((&name, id), &clocks, &[])).map(|()| id)
    }

    /// Stores the start `id` of the batch `name`, or adds its `row_keys`. It skips one whose `row_keys` an earlier start has.
    pub(crate) fn insert_run_start(
        &self,
        (name, id): (&str, RunStartId),
        clocks: &ClockReading,
        row_keys: &[MatchKey],
    ) -> Result<(), StorageError> {
        let query = "INSERT INTO run_starts VALUES (?1, ?2, ?3, ?4, ?5) ON CONFLICT DO UPDATE SET row_keys = ?5";
        let row_keys = encode(&row_keys);
        self.run_transaction(|| {
            let earlier_query = "SELECT 1 FROM run_starts WHERE name = ? AND id != ? AND row_keys = ?";
            if self.database.prepare_cached(earlier_query)?.exists(params![name, id.0, row_keys])? {
                return self.delete_run_starts(name, Some(id));
            }
            let sequence = self.find_last_receipt()?.map_or(0, |receipt| receipt.sequence) + 1;
            let values = params![name, id.0, sequence, encode(clocks), row_keys];
            Ok(self.database.prepare_cached(query)?.execute(values).map(drop)?)
        })
    }

    pub(crate) fn list_run_starts(&self, name: &str) -> Result<Vec<RunStart>, StorageError> {
        if !self.has_table("run_starts")? {
            return Ok(Vec::new());
        }
        let read_start = |row: &rusqlite::Row| {
            let (id, sequence, clocks, row_keys): (_, _, Vec<u8>, Vec<u8>) = row.try_into()?;
            Ok(RunStart { id: RunStartId(id), sequence, clocks: decode(&clocks)?, row_keys: decode(&row_keys)? })
        };
        let query = "SELECT id, sequence, clocks, row_keys FROM run_starts WHERE name = ?";
        self.database.prepare_cached(query)?.query_and_then([name], read_start)?.collect()
    }

    /// Deletes the start `id` of the batch `name`, or all of its starts without an `id`.
    pub(crate) fn delete_run_starts(&self, name: &str, id: Option<RunStartId>) -> Result<(), StorageError> {
        let query = "DELETE FROM run_starts WHERE name = ? AND coalesce(id = ?, TRUE)";
        Ok(self.database.prepare_cached(query)?.execute(params![name, id.map(|id| id.0)]).map(drop)?)
    }

    /// Raises `min_sequence` above the stored receipts whose blocks precede `time_ms`.
    pub(crate) fn find_sequence_at(&self, time_ms: u64, min_sequence: u64) -> Result<u64, StorageError> {
        let source = "history WHERE sequence >= ? AND timestamp_ms < ? ORDER BY sequence DESC LIMIT 1";
        Ok(self.select_receipts(source, [min_sequence, time_ms])?.pop().map_or(min_sequence, |it| it.sequence + 1))
    }
}
