//! The journal's attempts, and the rules that end them.
//!
//! An attempt is deleted once the receipts of its key, or of its own transaction, are stored. An audit proves how many
//! receipts precede its block. If the journal has all of them since an attempt was signed, and the attempt expired
//! before that block, it never executed.

use std::collections::{HashMap, HashSet};

use rusqlite::params;
use tilbury_client::StorageError;
use tilbury_types::{Height, IdempotencyKey, KeyedReceiptId, TransactionId, decode, encode};

use super::{Attempt, Journal, RunRecord};
use crate::guard::Guard;
use crate::history::History;
use crate::match_key::find_payee_key;
use crate::migrations::is_revoked_by_upgrade;
use crate::transaction_file::find_revocation_key;

fn read_attempt(row: &rusqlite::Row) -> Result<Attempt, StorageError> {
    Ok(Attempt {
        id: TransactionId(row.get("id")?),
        first_receipt_id: TransactionId(row.get("first_receipt_id")?),
        part_index: row.get("part_index")?,
        legs: decode(&row.get::<_, Vec<u8>>("legs")?)?,
        valid_until_ms: row.get("valid_until_ms")?,
        first_sequence: row.get("first_sequence")?,
        expiry_height: row.get::<_, Option<u64>>("expiry_height")?.map(Height),
        body: row.get::<_, Option<Vec<u8>>>("body")?.as_deref().map(decode).transpose()?,
    })
}

impl Journal {
    /// Stores `attempt` of `run`, which then counts as unreported and due. Returns whether the attempt is new.
    pub(crate) fn insert_attempt(&self, run: &RunRecord, attempt: &Attempt) -> Result<bool, StorageError> {
        let run_id = self.insert_run(run)?;
        self.mark_due(run, attempt.first_sequence, &[])?;
        self.database.prepare_cached("UPDATE runs SET has_sent = TRUE WHERE run_id = ?")?.execute([run_id])?;
        if attempt.part_index.is_some() {
            let KeyedReceiptId { prefix, deadline_s, .. } = KeyedReceiptId::from_id(&attempt.first_receipt_id);
            let mut statement = self.database.prepare_cached("INSERT OR IGNORE INTO receipt_prefixes VALUES (?, ?)")?;
            statement.execute(params![prefix.0, run_id])?;
            let mut statement = self.database.prepare_cached("INSERT OR IGNORE INTO sent_keys VALUES (?, ?)")?;
            statement.execute(params![prefix.0, deadline_s])?;
        }
        self.insert_order_attempt(run, attempt)
    }

    /// Returns whether batches have sent the key of the receipt `id`, but none with its deadline. Release 0.4.0 records none.
    pub(crate) fn has_only_other_deadlines(&self, id: &TransactionId) -> Result<bool, StorageError> {
        let KeyedReceiptId { prefix, deadline_s, .. } = KeyedReceiptId::from_id(id);
        let query = "SELECT coalesce(min(deadline_s != ?), FALSE) FROM sent_keys WHERE prefix = ?";
        Ok(self.has_table("sent_keys")?
            && self.database.query_row(query, params![deadline_s, prefix.0], |row| row.get(0))?)
    }

    /// As [`Self::insert_attempt`], for a hold or a quote. A failure of `attempt` does not become one that a batch may retry.
    pub(crate) fn insert_order_attempt(&self, run: &RunRecord, attempt: &Attempt) -> Result<bool, StorageError> {
        let Attempt { id, first_receipt_id, part_index, valid_until_ms, first_sequence, .. } = attempt;
        let (run_id, legs, body) = (self.insert_run(run)?, encode(&attempt.legs), attempt.body.as_ref().map(encode));
        self.database.prepare_cached("UPDATE runs SET is_reported = FALSE WHERE run_id = ?")?.execute([run_id])?;
        let query = "INSERT OR IGNORE INTO pending_parts VALUES (?, ?, ?, ?, ?, ?, NULL, ?, ?)";
        let values = params![run_id, id.0, first_receipt_id.0, part_index, valid_until_ms, first_sequence, legs, body];
        Ok(self.database.prepare_cached(query)?.execute(values)? > 0)
    }

    /// Returns the attempts of the batch `name`, oldest first.
    pub(crate) fn load_attempts(&self, name: &str) -> Result<Vec<Attempt>, StorageError> {
        let query = "SELECT pending_parts.* FROM runs JOIN pending_parts USING (run_id) WHERE name = ? \
                     ORDER BY pending_parts.rowid";
        self.database.prepare_cached(query)?.query_and_then([name], read_attempt)?.collect()
    }

    pub(crate) fn delete_attempt(&self, name: &str, id: &TransactionId) -> Result<(), StorageError> {
        let query = "DELETE FROM pending_parts WHERE run_id = (SELECT run_id FROM runs WHERE name = ?) AND id = ?";
        Ok(self.database.prepare_cached(query)?.execute(params![name, id.0]).map(drop)?)
    }

    /// Ends the attempts of the batch `name` that the stored receipts and `history` decide. Returns the pending ones.
    pub(crate) fn resolve_attempts(&self, name: &str, history: &History) -> Result<Vec<Attempt>, StorageError> {
        self.run_transaction(|| {
            let mut attempts = self.load_attempts(name)?;
            attempts.retain(Attempt::is_pending);
            let (is_upgraded, mut pending_attempts) = (history.is_upgraded(self)?, Vec::new());
            let mut gaps = HashMap::new();
            for first_sequence in attempts.iter().map(|attempt| attempt.first_sequence).collect::<HashSet<_>>() {
                gaps.insert(first_sequence, self.has_missing_receipt(first_sequence..=history.next_sequence - 1)?);
            }
            for attempt in attempts {
                let has_ended = !attempt.is_open(history.audit.timestamp_ms)
                    || (is_upgraded && is_revoked_by_upgrade(&attempt))
                    || self.is_revoked(&attempt, history)?;
                let has_gap = gaps[&attempt.first_sequence] && Guard::CompleteReceipts.is_enabled();
                if self.claim_receipts(name, &attempt)? {
                    self.delete_attempt(name, &attempt.id)?;
                } else if has_ended && !has_gap {
                    let query = "UPDATE pending_parts SET expiry_height = ?, body = NULL \
                                 WHERE run_id = (SELECT run_id FROM runs WHERE name = ?) AND id = ?";
                    self.database.prepare_cached(query)?.execute(params![
                        history.audit.height.0,
                        name,
                        attempt.id.0
                    ])?;
                } else {
                    pending_attempts.push(attempt);
                }
            }
            Ok(pending_attempts)
        })
    }

    /// Returns whether a receipt of `history` has used the revocation key of `attempt` until after its expiry.
    fn is_revoked(&self, attempt: &Attempt, history: &History) -> Result<bool, StorageError> {
        let Some(key_id) = attempt.body.as_ref().and_then(find_revocation_key) else { return Ok(false) };
        Ok(self.find_key_receipt(key_id)?.is_some_and(|receipt| {
            let deadline_s = KeyedReceiptId::from_id(&receipt.id).deadline_s;
            receipt.sequence < history.next_sequence && attempt.valid_until_ms / 1000 <= deadline_s.into()
        }))
    }

    /// Returns whether the journal has the last receipt of `attempt`, or of another transaction with its key.
    pub(crate) fn has_receipts(&self, attempt: &Attempt) -> Result<bool, StorageError> {
        if attempt.part_index.is_none() {
            return Ok(self.find_receipt(&attempt.get_last_receipt_id())?.is_some());
        }
        let last_receipt =
            self.list_keyed_receipts(&KeyedReceiptId::from_id(&attempt.first_receipt_id).prefix, 1)?.pop();
        Ok(last_receipt.map(|it| KeyedReceiptId::from_id(&it.id)).is_some_and(|id| id.leg_index + 1 == id.leg_count))
    }

    /// Returns the ID of the first receipt of the sender's instruction with `key` and `leg_count` legs.
    pub(crate) fn compute_first_receipt_id(&self, key: IdempotencyKey, leg_count: usize) -> TransactionId {
        let prefix = self.compute_receipt_prefix(key.id);
        KeyedReceiptId { prefix, deadline_s: key.deadline_s, leg_count: leg_count as u16, leg_index: 0 }.to_id()
    }

    /// Returns whether stored receipts replace `attempt` of the batch `name`, and adds to them what only it knows.
    fn claim_receipts(&self, name: &str, attempt: &Attempt) -> Result<bool, StorageError> {
        if attempt.part_index.is_some() {
            // Another transaction with the same key and deadline has the same receipt ID, whatever its action is.
            let is_refused = self.find_receipt(&attempt.id)?.is_some();
            let query = "UPDATE history SET leg = ? WHERE id = ? AND leg IS NULL AND sequence >= ? AND NOT ?";
            let values =
                params![encode(&attempt.legs[0]), attempt.first_receipt_id.0, attempt.first_sequence, is_refused];
            self.database.prepare_cached(query)?.execute(values)?;
            return Ok(is_refused || self.has_receipts(attempt)?);
        }
        if !self.has_receipts(attempt)? {
            return Ok(false);
        }
        let is_named = self.find_run(name)?.is_some_and(|run| run.is_named);
        for (id, leg) in attempt.iterate_legs() {
            self.attribute_receipt(&id, name, leg)?;
            // A file that only shares a payee with a single payment is no copy of it.
            if let Some(key) = find_payee_key(leg).filter(|_| !is_named) {
                let query = "DELETE FROM match_keys WHERE match_key = ? AND sequence = (SELECT sequence FROM history WHERE id = ?)";
                self.database.prepare_cached(query)?.execute(params![key.0, id.0])?;
            }
        }
        Ok(true)
    }
}
