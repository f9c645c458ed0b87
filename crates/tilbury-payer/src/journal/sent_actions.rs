//! The transactions without a key that place or end a hold, and that can still execute or whose receipts were not read. They
//! prevent no rerun, and only keep its error from looking like a refusal.

use rusqlite::{OptionalExtension, params};
use tilbury_client::StorageError;
use tilbury_types::TransactionId;

use super::Journal;

impl Journal {
    pub(crate) fn insert_sent_action(
        &self,
        name: &str,
        id: &TransactionId,
        valid_until_ms: u64,
    ) -> Result<(), StorageError> {
        let query = "INSERT OR IGNORE INTO sent_actions VALUES (?, ?, ?)";
        self.run_transaction(|| Ok(self.database.execute(query, params![name, id.0, valid_until_ms]).map(drop)?))
    }

    /// Deletes the transactions of `name` that expire before `time_ms`, or all without one.
    pub(crate) fn delete_sent_actions(&self, name: &str, time_ms: Option<u64>) -> Result<(), StorageError> {
        let query = "DELETE FROM sent_actions WHERE name = ? AND coalesce(valid_until_ms < ?, TRUE)";
        self.run_transaction(|| Ok(self.database.execute(query, params![name, time_ms]).map(drop)?))
    }

    /// Returns a transaction of `name` whose own receipt the journal lacks, including the pending attempts of a batch.
    pub(crate) fn find_sent_action(&self, name: &str) -> Result<Option<TransactionId>, StorageError> {
        // The receipts of a transaction's legs differ from its ID in the last four bytes.
        let query = "SELECT id FROM sent_actions AS sent WHERE name = ? AND NOT EXISTS (SELECT 1 FROM history \
                     WHERE id BETWEEN substr(sent.id, 1, 28) AND unhex(hex(substr(sent.id, 1, 28)) || 'ffffffff'))";
        let id = match self.has_table("sent_actions")? {
            true => self.database.query_row(query, [name], |row| row.get(0)).optional()?.map(TransactionId),
            false => None,
        };
        Ok(id.or(self.load_attempts(name)?.iter().find(|it| it.is_pending()).map(|it| it.first_receipt_id)))
    }
}
