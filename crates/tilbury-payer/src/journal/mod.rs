//! The payer's durable record of every signed transaction, and of the sender's proven receipts.

mod lock;
mod other_chains;
mod receipts;
mod records;
mod schema;
#[cfg(test)]
mod tests;

use std::path::{Path, PathBuf};

pub(super) use lock::BatchLock;
pub(super) use receipts::{ForeignReceipt, ReceiptSummary};
pub(super) use records::{Attempt, BatchRecord, Changes};
use rusqlite::{Connection, OptionalExtension, params};
use tilbury_types::{
    Action, Address, AssetId, ChainId, GovernanceAction, GovernanceRequest, Height, ResultCode, Transaction,
    TransactionId, Transfer, decode, encode, is_single_use_salt,
};

use super::identity::EXPIRY_STEP_MS;
use super::outcome::Fate;
use super::row::get_transfer;
use tilbury_client::StorageError;
use tilbury_client::database::{Database, begin_write, check_field};

const ATTEMPT_COLUMNS: &str = "signed_transaction, occurrence, round, first_sequence, height, result_code";
const BATCH_COLUMNS: &str = "name, is_named, is_reported, is_adopted, allows_repeats";

/// Returns the bytes by which attempts are indexed. Those of a transfer start with its recipient.
pub(super) fn encode_action_key(action: &Action) -> Vec<u8> {
    get_transfer(action).map_or_else(|| encode(action), encode)
}

/// The SQLite database in which a sender records each transaction before it is sent. Several processes can share it.
pub struct Journal {
    database: Database,
    chain_id: ChainId,
    path: Option<PathBuf>,
    pub(super) other_chains: Vec<Self>,
    /// The directory with links to further journals, and their sender.
    link_directory: Option<(PathBuf, Address)>,
}

impl Journal {
    /// Opens or creates the journal at `path` for the account `sender` on the chain `chain_id`.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the journal is damaged, or belongs to another chain or sender.
    pub fn open(path: &Path, chain_id: &ChainId, sender: &Address) -> Result<Self, StorageError> {
        let database = Database::open_or_create(path, &schema::FORMAT, |database| {
            Ok(database.execute("INSERT INTO sender VALUES (?, ?, 0, 0)", [chain_id.0, sender.0]).map(drop)?)
        })?;
        Self::from_database(database, path, chain_id, sender)
    }

    /// As [`Self::open`], for a dry run. A journal that does not exist or has an earlier format is held in memory, so
    /// the release that wrote the file can still open it.
    ///
    /// # Errors
    /// As [`Self::open`].
    pub fn open_unchanged(path: &Path, chain_id: &ChainId, sender: &Address) -> Result<Self, StorageError> {
        if !path.exists() {
            return Self::open_in_memory(chain_id);
        }
        Self::from_database(open_without_migration(path)?, path, chain_id, sender)
    }

    fn from_database(
        database: Database,
        path: &Path,
        chain_id: &ChainId,
        sender: &Address,
    ) -> Result<Self, StorageError> {
        let (stored_chain_id, stored_sender) =
            database.query_row("SELECT chain_id, address FROM sender", [], |row| <(_, _)>::try_from(row))?;
        check_field("chain ID", &ChainId(stored_chain_id), chain_id)?;
        check_field("sender", &Address(stored_sender), sender)?;
        let path = path.canonicalize().map_err(|cause| StorageError::Io { path: path.into(), cause })?;
        Ok(Self { database, chain_id: *chain_id, path: Some(path), other_chains: Vec::new(), link_directory: None })
    }

    /// Creates a journal that is lost when it is dropped. The next run then relies on the chain alone.
    ///
    /// # Errors
    /// Returns [`StorageError`] if SQLite fails.
    pub fn open_in_memory(chain_id: &ChainId) -> Result<Self, StorageError> {
        let database = Database::open_in_memory(&schema::FORMAT)?;
        database.execute("INSERT INTO sender VALUES (?, x'', 0, 0)", [chain_id.0])?;
        Ok(Self { database, chain_id: *chain_id, path: None, other_chains: Vec::new(), link_directory: None })
    }

    /// Returns a value that changes whenever an attempt or a foreign receipt is added.
    pub(super) fn read_revision(&self) -> Result<(u64, u64), StorageError> {
        let query = "SELECT (SELECT coalesce(max(rowid), 0) FROM attempts), \
                     (SELECT count(*) FROM receipts INDEXED BY foreign_receipts WHERE detail IS NOT NULL)";
        Ok(self.database.query_row(query, [], |row| row.try_into())?)
    }

    /// Marks the batch `name` as running.
    pub(super) fn lock_batch(&self, name: &str) -> Result<BatchLock, StorageError> {
        // The write lock keeps this call from meeting a lock that `list_stopped_batches` holds for a moment.
        let _transaction = begin_write(&self.database)?;
        let lock = BatchLock::try_acquire(self.path.as_deref(), name)?;
        lock.ok_or_else(|| StorageError::Locked(format!("batch {name:?}").into()))
    }

    /// Returns the unreported batches that are not running, oldest first.
    pub(super) fn list_stopped_batches(&self) -> Result<Vec<BatchRecord>, StorageError> {
        let transaction = begin_write(&self.database)?;
        let query = format!("SELECT {BATCH_COLUMNS} FROM batches WHERE NOT is_reported ORDER BY id");
        let mut stopped_batches = Vec::new();
        for batch in transaction.prepare(&query)?.query_map([], |row| read_batch(row, 0))? {
            let batch = batch?;
            stopped_batches.extend(BatchLock::try_acquire(self.path.as_deref(), &batch.name)?.map(|_| batch));
        }
        Ok(stopped_batches)
    }

    /// Returns the batch `name`, or without a `name` the newest one that has more than a start marker.
    pub(super) fn find_batch(&self, name: Option<&str>) -> Result<Option<BatchRecord>, StorageError> {
        let query = format!(
            "SELECT {BATCH_COLUMNS} FROM batches \
                     WHERE name = coalesce(?, (SELECT name FROM batches WHERE EXISTS (SELECT 1 FROM attempts \
                     WHERE batch_id = id AND substr(action_key, 1, 32) != zeroblob(32)) ORDER BY id DESC LIMIT 1))"
        );
        Ok(self.database.query_row(&query, [name], |row| read_batch(row, 0)).optional()?)
    }

    /// Records that the user has the results of the batch `name`, or has confirmed its repetition.
    pub(super) fn mark_reported(&self, name: &str) -> Result<(), StorageError> {
        Ok(self
            .database
            .execute("UPDATE batches SET is_reported = TRUE WHERE name = ? AND NOT is_reported", [name])
            .map(drop)?)
    }

    /// Returns whether an attempt of the batch `name` has no fate.
    pub(super) fn has_pending_attempt(&self, name: &str) -> Result<bool, StorageError> {
        let query = "SELECT 1 FROM batches JOIN attempts ON id = batch_id WHERE name = ? AND height IS NULL";
        Ok(self.database.prepare_cached(query)?.exists([name])?)
    }

    /// Returns the names of the batches that have an attempt without a fate, or with a receipt from `first_sequence` on.
    pub(super) fn list_recent_batches(&self, first_sequence: u64) -> Result<Vec<String>, StorageError> {
        let query = "SELECT name FROM batches WHERE id IN (SELECT batch_id FROM attempts WHERE height IS NULL \
                     UNION SELECT batch_id FROM receipts CROSS JOIN attempts ON transaction_id = id WHERE sequence >= ?)";
        Ok(self.database.prepare(query)?.query_map([first_sequence], |row| row.get(0))?.collect::<Result<_, _>>()?)
    }

    /// Returns the ID of each attempt of a reported batch that has executed, with the batch's name.
    pub(super) fn list_reported_ids(&self) -> Result<Vec<(TransactionId, String)>, StorageError> {
        let query = "SELECT transaction_id, name FROM batches JOIN attempts ON id = batch_id \
                     WHERE is_reported AND result_code IS NOT NULL";
        let read_row = |row: &rusqlite::Row| Ok((TransactionId(row.get(0)?), row.get(1)?));
        Ok(self.database.prepare(query)?.query_map([], read_row)?.collect::<Result<_, _>>()?)
    }

    pub(super) fn load_attempts(&self, batch_name: &str) -> Result<Vec<Attempt>, StorageError> {
        let query = format!(
            "SELECT {ATTEMPT_COLUMNS} FROM batches JOIN attempts ON id = batch_id WHERE name = ? ORDER BY attempt_index"
        );
        self.database.prepare_cached(&query)?.query_and_then([batch_name], |row| self.read_attempt(row))?.collect()
    }

    /// Returns the attempts of batches other than `batch_name` whose action key starts with `key_prefix`, newest first.
    pub(super) fn list_other_attempts(
        &self,
        batch_name: Option<&str>,
        key_prefix: &[u8],
    ) -> Result<Vec<(BatchRecord, Attempt)>, StorageError> {
        let query = format!(
            "SELECT {ATTEMPT_COLUMNS}, {BATCH_COLUMNS} FROM attempts JOIN batches ON id = batch_id \
             WHERE action_key BETWEEN ? AND ? AND name IS NOT ? ORDER BY id DESC"
        );
        let last_key = [key_prefix, &[u8::MAX; 4]].concat();
        let read_row = |row: &rusqlite::Row| Ok((read_batch(row, 6)?, self.read_attempt(row)?));
        let mut statement = self.database.prepare_cached(&query)?;
        statement.query_and_then(params![key_prefix, last_key, batch_name], read_row)?.collect()
    }

    /// Passes each transfer among the attempts to `visit_transfer`. It reads only their index.
    pub(super) fn visit_transfers(&self, mut visit_transfer: impl FnMut(&Transfer)) -> Result<(), StorageError> {
        let mut statement = self.database.prepare_cached("SELECT DISTINCT action_key FROM attempts")?;
        for key in statement.query_map([], |row| row.get::<_, Vec<u8>>(0))? {
            decode(&key?).iter().for_each(&mut visit_transfer);
        }
        Ok(())
    }

    /// Returns whether the user has accepted that deposits of the former issuers of `asset` can be pruned, since the
    /// sender last handed it over with the receipt `hand_over_sequence`.
    pub(super) fn has_accepted_asset(&self, asset: AssetId, hand_over_sequence: u64) -> Result<bool, StorageError> {
        let query = "SELECT 1 FROM accepted_assets WHERE asset = ? AND hand_over_sequence = ?";
        Ok(self.database.prepare(query)?.exists(params![asset.0, hand_over_sequence])?)
    }

    /// Makes [`Self::has_accepted_asset`] true of `asset`.
    pub(super) fn accept_asset(&self, asset: AssetId, hand_over_sequence: u64) -> Result<(), StorageError> {
        let query = "INSERT OR REPLACE INTO accepted_assets VALUES (?, ?)";
        Ok(self.database.execute(query, params![asset.0, hand_over_sequence]).map(drop)?)
    }

    /// Returns the successful governance actions among the attempts, each with its receipt's sequence number.
    pub(super) fn list_governance_actions(&self) -> Result<Vec<(u64, Action)>, StorageError> {
        // The first byte of an action key is the action's variant, or part of a transfer's recipient.
        let query = "SELECT sequence, signed_transaction FROM receipts JOIN attempts ON transaction_id = id \
                     WHERE receipts.result_code = ? AND substr(action_key, 1, 1) = ?";
        let request = GovernanceRequest { fee_asset: AssetId(0), action: GovernanceAction::SetBlockLimit(0) };
        let variant = encode(&Action::Governance(Box::new(request)))[0];
        let (mut statement, mut actions) = (self.database.prepare_cached(query)?, Vec::new());
        for row in
            statement.query_map(params![ResultCode::SUCCESS.0, [variant]], |row| <(u64, Vec<u8>)>::try_from(row))?
        {
            let (sequence, bytes) = row?;
            let action = decode::<Transaction>(&bytes)?.body.action;
            actions.extend(matches!(action, Action::Governance(_)).then_some((sequence, action)));
        }
        Ok(actions)
    }

    /// Returns whether the first attempt is from release 0.1.0. Later ones have single-use salts and rounded expiries.
    pub(super) fn is_from_first_release(&self) -> Result<bool, StorageError> {
        let query = "SELECT signed_transaction FROM attempts ORDER BY rowid LIMIT 1";
        let bytes: Option<Vec<u8>> = self.database.query_row(query, [], |row| row.get(0)).optional()?;
        let body = bytes.map(|bytes| decode::<Transaction>(&bytes)).transpose()?.map(|transaction| transaction.body);
        Ok(body.is_some_and(|body| body.valid_until_ms % EXPIRY_STEP_MS != 0 || !is_single_use_salt(body.salt)))
    }

    /// Returns the number of different live actions in the batch `name`, or `None` if it can have rows without an
    /// attempt: it has also run without this journal, or has not signed its last chunk.
    pub(super) fn count_actions(&self, name: &str) -> Result<Option<usize>, StorageError> {
        let query = "SELECT nullif(count(DISTINCT action_key), 0) FROM batches JOIN attempts ON id = batch_id \
                     WHERE name = ? AND NOT is_adopted AND (is_reported OR NOT is_named) \
                     AND (height IS NULL OR result_code = ?)";
        Ok(self.database.query_row(query, params![name, ResultCode::SUCCESS.0], |row| row.get(0))?)
    }

    /// Returns whether all live attempts of the batch `name` have one action.
    pub(super) fn has_single_action(&self, name: &str) -> Result<bool, StorageError> {
        let query = "SELECT count(DISTINCT action_key) = 1 FROM batches JOIN attempts ON id = batch_id \
                     WHERE name = ? AND (height IS NULL OR result_code = ?)";
        Ok(self.database.query_row(query, params![name, ResultCode::SUCCESS.0], |row| row.get(0))?)
    }

    fn read_attempt(&self, row: &rusqlite::Row) -> Result<Attempt, StorageError> {
        let (bytes, occurrence, round, first_sequence, height, code): (Vec<u8>, _, _, _, Option<u64>, Option<u16>) =
            row.try_into()?;
        let transaction: Transaction = decode(&bytes)?;
        let fate = height.map(Height).map(|height| match code {
            Some(code) => Fate::Executed { height, code: ResultCode(code) },
            None => Fate::NeverExecuted { height },
        });
        let id = transaction.body.compute_id(&self.chain_id);
        Ok(Attempt { id, transaction, occurrence, round, first_sequence, fate })
    }

    /// Runs `update` in one durable transaction. No other process writes between its reads and its writes.
    pub(super) fn run_transaction<E: From<StorageError>>(
        &self,
        update: impl FnOnce(&Connection) -> Result<(), E>,
    ) -> Result<(), E> {
        let transaction = begin_write(&self.database).map_err(StorageError::from)?;
        update(&transaction)?;
        Ok(transaction.commit().map_err(StorageError::from)?)
    }

    /// Writes `changes` to `batch`, whose attempts are `attempts`. A batch without attempts is not stored.
    pub(super) fn write_changes(
        database: &Connection,
        batch: &BatchRecord,
        attempts: &[Attempt],
        changes: &Changes,
    ) -> Result<(), StorageError> {
        for (receipt, is_own) in &changes.receipts {
            receipts::insert_receipt(database, receipt, *is_own)?;
        }
        let query = "UPDATE sender SET complete_sequence = ?1 WHERE complete_sequence < ?1";
        database.execute(query, [changes.complete_sequence])?;
        let query = "UPDATE sender SET accepted_sequence = ?1 WHERE accepted_sequence < ?1";
        database.execute(query, [changes.accepted_sequence])?;
        if !attempts.is_empty() {
            let query =
                "INSERT OR IGNORE INTO batches (name, is_named, allows_repeats, is_reported) VALUES (?, ?, ?, TRUE)";
            database.execute(query, params![batch.name, batch.is_named, batch.allows_repeats])?;
            let batch_id: i64 =
                database.query_row("SELECT id FROM batches WHERE name = ?", [&batch.name], |row| row.get(0))?;
            let query = "UPDATE batches SET is_reported = FALSE WHERE id = ? AND ?";
            database.execute(query, params![batch_id, changes.is_unreported])?;
            let query = "UPDATE batches SET is_adopted = TRUE WHERE id = ? AND ?";
            database.execute(query, params![batch_id, changes.is_adopted])?;
            let encode_fate = |fate: Option<Fate>| {
                (fate.map(|fate| fate.get_height().0), fate.and_then(|fate| Some(fate.get_code()?.0)))
            };
            let mut statement =
                database.prepare_cached("INSERT INTO attempts VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)")?;
            for (index, attempt) in attempts.iter().enumerate().skip(changes.stored_attempt_count) {
                let Attempt { id, transaction, occurrence, round, first_sequence, fate } = attempt;
                let (key, bytes, (height, code)) =
                    (encode_action_key(attempt.get_action()), encode(transaction), encode_fate(*fate));
                statement.execute(params![
                    batch_id,
                    index,
                    key,
                    occurrence,
                    bytes,
                    height,
                    code,
                    round,
                    first_sequence,
                    id.0
                ])?;
            }
            let query = "UPDATE attempts SET height = ?, result_code = ? WHERE batch_id = ? AND attempt_index = ?";
            let mut statement = database.prepare_cached(query)?;
            for index in &changes.resolved_attempts {
                let (height, code) = encode_fate(attempts[*index].fate);
                statement.execute(params![height, code, batch_id, index])?;
            }
        }
        Ok(())
    }
}

/// Returns the existing journal at `path` in the latest format, which is a copy if the file has an earlier one.
fn open_without_migration(path: &Path) -> Result<Database, StorageError> {
    let database = Database::open_existing(path, &schema::FORMAT)?;
    let version: usize = database.pragma_query_value(None, "user_version", |row| row.get(0))?;
    if version < schema::FORMAT.migrations.len() { database.migrate_in_memory(&schema::FORMAT) } else { Ok(database) }
}

fn read_batch(row: &rusqlite::Row, first_column: usize) -> rusqlite::Result<BatchRecord> {
    Ok(BatchRecord {
        name: row.get(first_column)?,
        is_named: row.get(first_column + 1)?,
        is_reported: row.get(first_column + 2)?,
        is_adopted: row.get(first_column + 3)?,
        allows_repeats: row.get(first_column + 4)?,
    })
}

#[cfg(test)]
impl Journal {
    /// Returns an independent copy in memory.
    pub(super) fn create_copy(&self) -> Self {
        Self {
            database: self.database.migrate_in_memory(&schema::FORMAT).unwrap(),
            chain_id: self.chain_id,
            path: None,
            other_chains: Vec::new(),
            link_directory: None,
        }
    }
}
