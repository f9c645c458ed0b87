//! The journal's copy of the sender's outgoing receipts.

use std::ops::RangeInclusive;

use rusqlite::{Connection, OptionalExtension, Params, params};
use tilbury_client::StorageError;
use tilbury_types::{
    Hash, Height, KeyId, KeyedReceiptId, Leg, MAX_KEY_LIFETIME_S, ReceiptDetail, ReceiptPrefix, ResultCode,
    TransactionId, decode, encode,
};

use super::schema::REFUND_CONDITION;
use super::{Journal, StoredReceipt};
use crate::chain::FinalReceipt;
use crate::error::PayError;
use crate::match_key::{MatchKey, list_index_keys};

const SELECT_RECEIPTS: &str = "SELECT max(sequence, 0), id, height, timestamp_ms, result_code, leg FROM";

/// Returns the action of a receipt with `detail`, or `None` if it omits that.
pub(crate) fn convert_detail(detail: &ReceiptDetail) -> Option<Leg> {
    match detail {
        // An action that pays nobody appears as a transfer of zero.
        ReceiptDetail::Transfer { transfer, .. } if transfer.amount.0 == 0 => Leg::from_issuer_detail(detail),
        ReceiptDetail::Transfer { transfer, .. } => Some(Leg::Transfer(transfer.clone())),
        ReceiptDetail::Staking => None,
        ReceiptDetail::Governance(request) => Some(Leg::Governance(request.clone())),
    }
}

/// Stores `entries`, each a key and a sequence number.
pub(crate) fn insert_match_keys(database: &Connection, mut entries: Vec<(MatchKey, i64)>) -> Result<(), StorageError> {
    entries.sort_unstable();
    let mut statement = database.prepare_cached("INSERT OR IGNORE INTO match_keys VALUES (?, ?)")?;
    Ok(entries.iter().try_for_each(|(key, sequence)| statement.execute(params![key.0, sequence]).map(drop))?)
}

fn read_receipt(row: &rusqlite::Row) -> Result<StoredReceipt, StorageError> {
    let (sequence, id, height, timestamp_ms, code, leg): (_, _, _, _, _, Option<Vec<u8>>) = row.try_into()?;
    let (id, height, code) = (TransactionId(id), Height(height), ResultCode(code));
    Ok(StoredReceipt { sequence, id, height, timestamp_ms, code, leg: leg.as_deref().map(decode).transpose()? })
}

impl Journal {
    /// Stores those of the consecutive `receipts` that no other run has stored.
    pub(crate) fn insert_receipts(&self, receipts: &[FinalReceipt]) -> Result<(), PayError> {
        if receipts.is_empty() {
            return Ok(());
        }
        self.run_transaction(|| {
            let mut entries = Vec::new();
            for current @ FinalReceipt { receipt, .. } in receipts {
                let (leg, sequence) = (convert_detail(&receipt.detail), receipt.outgoing_sequence);
                if self.insert_receipt(current, leg.as_ref(), self.ends_keyed_instruction(current)?)? {
                    let keys = list_index_keys(leg.as_ref(), receipt.code == ResultCode::SUCCESS);
                    entries.extend(
                        keys.into_iter().filter(|_| !receipt.code.is_refusal()).map(|key| (key, sequence as i64)),
                    );
                } else if self.find_receipt(&receipt.id)?.is_none_or(|stored| stored.sequence != sequence) {
                    return Err(PayError::OtherFork(receipt.id));
                }
            }
            receipts
                .chunk_by(|first, second| first.height == second.height)
                .try_for_each(|it| self.insert_block(&it[0]))?;
            Ok(insert_match_keys(&self.database, entries)?)
        })
    }

    fn insert_block(&self, FinalReceipt { height, block_hash, .. }: &FinalReceipt) -> Result<(), StorageError> {
        let mut statement = self.database.prepare_cached("INSERT OR IGNORE INTO blocks VALUES (?, ?)")?;
        Ok(statement.execute(params![height.0, block_hash.0]).map(drop)?)
    }

    /// Returns the hash of the block at `height`, unless only earlier releases have stored its receipts.
    pub(crate) fn find_block_hash(&self, height: Height) -> Result<Option<Hash>, StorageError> {
        let mut statement = self.database.prepare_cached("SELECT hash FROM blocks WHERE height = ?")?;
        Ok(statement.query_row([height.0], |row| row.get(0).map(Hash)).optional()?)
    }

    /// Returns whether `receipt` certainly is the last of an instruction with a key. A hash has the fields of a lone leg
    /// with a probability below 2^-43, and two hashes never share a prefix.
    fn ends_keyed_instruction(
        &self,
        FinalReceipt { receipt, timestamp_ms, .. }: &FinalReceipt,
    ) -> Result<bool, StorageError> {
        let (id, time_s) = (KeyedReceiptId::from_id(&receipt.id), timestamp_ms / 1000);
        let has_valid_deadline = (time_s..=time_s + u64::from(MAX_KEY_LIFETIME_S)).contains(&id.deadline_s.into());
        let find_previous_leg = || self.find_receipt(&KeyedReceiptId { leg_index: id.leg_index - 1, ..id }.to_id());
        let is_last_leg = id.leg_count.checked_sub(1) == Some(id.leg_index);
        Ok(has_valid_deadline && is_last_leg && (id.leg_index == 0 || find_previous_leg()?.is_some()))
    }

    /// Returns whether the receipt is new, or has got its sequence number.
    fn insert_receipt(
        &self,
        FinalReceipt { receipt, height, timestamp_ms, .. }: &FinalReceipt,
        leg: Option<&Leg>,
        has_key: bool,
    ) -> Result<bool, StorageError> {
        let query = "INSERT INTO history (sequence, id, height, timestamp_ms, result_code, leg, has_key) \
                     VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7) \
                     ON CONFLICT (id) DO UPDATE SET sequence = ?1, timestamp_ms = ?4 WHERE sequence < 0 \
                     ON CONFLICT DO NOTHING";
        let (sequence, leg) = (receipt.outgoing_sequence, leg.map(encode));
        let values = params![sequence, receipt.id.0, height.0, timestamp_ms, receipt.code.0, leg, has_key];
        Ok(self.database.prepare_cached(query)?.execute(values)? > 0)
    }

    /// Returns the receipts that `source`, the part of a query after `FROM`, selects with `values`.
    pub(crate) fn select_receipts(
        &self,
        source: &str,
        values: impl Params,
    ) -> Result<Vec<StoredReceipt>, StorageError> {
        let mut statement = self.database.prepare_cached(&format!("{SELECT_RECEIPTS} {source}"))?;
        statement.query_and_then(values, read_receipt)?.collect()
    }

    pub(crate) fn find_receipt(&self, id: &TransactionId) -> Result<Option<StoredReceipt>, StorageError> {
        Ok(self.select_receipts("history WHERE id = ?", [id.0])?.pop())
    }

    /// Returns the receipt with the highest sequence number.
    pub(crate) fn find_last_receipt(&self) -> Result<Option<StoredReceipt>, StorageError> {
        Ok(self.select_receipts("history WHERE sequence > 0 ORDER BY sequence DESC LIMIT 1", [])?.pop())
    }

    pub(crate) fn list_receipts_after(&self, sequence: u64) -> Result<Vec<StoredReceipt>, StorageError> {
        self.select_receipts("history WHERE sequence > ?", [sequence])
    }

    /// Returns the last `max_count` receipts with `prefix`, in descending order of ID.
    pub(crate) fn list_keyed_receipts(
        &self,
        prefix: &ReceiptPrefix,
        max_count: u32,
    ) -> Result<Vec<StoredReceipt>, StorageError> {
        let last_id = [&prefix.0[..], &[u8::MAX; 8]].concat();
        let source = "history WHERE id BETWEEN ? AND ? ORDER BY id DESC LIMIT ?";
        self.select_receipts(source, params![prefix.0, last_id, max_count])
    }

    /// Returns the last receipt of the sender's key `key_id`.
    pub(crate) fn find_key_receipt(&self, key_id: KeyId) -> Result<Option<StoredReceipt>, StorageError> {
        Ok(self.list_keyed_receipts(&self.compute_receipt_prefix(key_id), 1)?.pop())
    }

    /// Returns the receipts without a key that are attributed to the batch `name`.
    pub(crate) fn list_unkeyed_receipts(&self, name: &str) -> Result<Vec<StoredReceipt>, StorageError> {
        self.select_receipts("runs JOIN history USING (run_id) WHERE name = ?", [name])
    }

    /// Attributes the receipt `id`, which has no key, to the stored batch `name`.
    pub(crate) fn attribute_receipt(&self, id: &TransactionId, name: &str, leg: &Leg) -> Result<(), StorageError> {
        let query = "UPDATE history SET run_id = (SELECT run_id FROM runs WHERE name = ?), leg = ? WHERE id = ?";
        Ok(self.database.prepare_cached(query)?.execute(params![name, encode(leg), id.0]).map(drop)?)
    }

    /// Returns the latest receipt with `key` that satisfies `is_match`.
    pub(crate) fn find_latest_match(
        &self,
        key: MatchKey,
        mut is_match: impl FnMut(&StoredReceipt) -> bool,
    ) -> Result<Option<StoredReceipt>, StorageError> {
        let source = "match_keys CROSS JOIN history USING (sequence) WHERE match_key = ? ORDER BY sequence DESC";
        let mut statement = self.database.prepare_cached(&format!("{SELECT_RECEIPTS} {source}"))?;
        statement.query_and_then([key.0], read_receipt)?.find(|it| it.as_ref().map_or(true, &mut is_match)).transpose()
    }

    /// Returns the receipts with `key`.
    pub(crate) fn list_matches(&self, key: MatchKey) -> Result<Vec<StoredReceipt>, StorageError> {
        self.select_receipts("match_keys CROSS JOIN history USING (sequence) WHERE match_key = ?", [key.0])
    }

    /// Returns the successful refunds, except for those that an earlier release has attributed to their batch.
    pub(crate) fn list_refunds(&self) -> Result<Vec<StoredReceipt>, StorageError> {
        self.select_receipts(
            &format!("history INDEXED BY refund_history WHERE {REFUND_CONDITION} AND run_id IS NULL"),
            [],
        )
    }

    /// Returns the sequence number of the first stored receipt that has a key.
    pub(crate) fn find_upgrade_sequence(&self) -> Result<Option<u64>, StorageError> {
        let receipt =
            self.select_receipts("history INDEXED BY keyed_history WHERE has_key ORDER BY sequence LIMIT 1", [])?.pop();
        Ok(receipt.map(|last| last.sequence - u64::from(KeyedReceiptId::from_id(&last.id).leg_index)))
    }

    /// Returns the sequence number up to which each receipt was requested, and the one up to which pruned receipts
    /// stop no batch, because an earlier release has read or accepted them.
    pub(crate) fn read_history_bounds(&self) -> Result<(u64, u64), StorageError> {
        let query = "SELECT complete_sequence, accepted_sequence FROM sender";
        Ok(self.database.prepare_cached(query)?.query_row([], |row| row.try_into())?)
    }

    /// Raises the first result of [`Self::read_history_bounds`].
    pub(crate) fn raise_complete_sequence(&self, sequence: u64) -> Result<(), StorageError> {
        let query = "UPDATE sender SET complete_sequence = ?1 WHERE complete_sequence < ?1";
        Ok(self.database.prepare_cached(query)?.execute([sequence]).map(drop)?)
    }

    /// Returns the receipts that no gateway has served, up to the first of [`Self::read_history_bounds`].
    pub(crate) fn list_pruned_ranges(&self) -> Result<Vec<RangeInclusive<u64>>, StorageError> {
        let mut statement = self.database.prepare_cached("SELECT first_sequence, last_sequence FROM pruned_ranges")?;
        Ok(statement.query_map([], |row| Ok(row.get(0)?..=row.get(1)?))?.collect::<Result<_, _>>()?)
    }

    /// Replaces `old_ranges`, a result of [`Self::list_pruned_ranges`], and keeps those that another run has added.
    pub(crate) fn replace_pruned_ranges(
        &self,
        old_ranges: &[RangeInclusive<u64>],
        new_ranges: &[RangeInclusive<u64>],
    ) -> Result<(), StorageError> {
        for range in old_ranges.iter().filter(|range| !new_ranges.contains(range)) {
            let query = "DELETE FROM pruned_ranges WHERE first_sequence = ? AND last_sequence = ?";
            self.database.execute(query, [range.start(), range.end()])?;
        }
        for range in new_ranges {
            self.database.execute("INSERT OR IGNORE INTO pruned_ranges VALUES (?, ?)", [range.start(), range.end()])?;
        }
        Ok(())
    }

    /// Returns whether a sequence number in `range` has no stored receipt. It reads no receipt after the first such one.
    pub(crate) fn has_missing_receipt(&self, range: RangeInclusive<u64>) -> Result<bool, StorageError> {
        let mut statement =
            self.database.prepare_cached("SELECT sequence FROM history WHERE sequence >= ? ORDER BY sequence")?;
        let mut sequences = statement.query_map([range.start()], |row| row.get(0))?;
        for expected_sequence in range {
            if sequences.next().transpose()? != Some(expected_sequence) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the sequence numbers in `range` that have no stored receipt, in ascending order.
    pub(crate) fn list_missing_ranges(
        &self,
        range: RangeInclusive<u64>,
    ) -> Result<Vec<RangeInclusive<u64>>, StorageError> {
        let query = "SELECT sequence FROM history WHERE sequence BETWEEN ? AND ? ORDER BY sequence";
        let mut statement = self.database.prepare_cached(query)?;
        let sequences = statement.query_map([range.start(), range.end()], |row| row.get(0))?;
        let (mut missing_ranges, mut next_sequence) = (Vec::new(), *range.start());
        for sequence in sequences.chain([Ok(range.end() + 1)]) {
            let sequence: u64 = sequence?;
            if sequence > next_sequence {
                missing_ranges.push(next_sequence..=sequence - 1);
            }
            next_sequence = sequence + 1;
        }
        Ok(missing_ranges)
    }
}
