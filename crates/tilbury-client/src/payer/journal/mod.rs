//! The payer's durable record of every signed transaction, and of the sender's proven receipts.

mod lock;
mod receipts;
mod schema;

use std::path::{Path, PathBuf};

pub(super) use lock::BatchLock;
pub(super) use receipts::{ForeignReceipt, ReceiptSummary};
use rusqlite::{OptionalExtension, params};
use tilbury_types::{Action, Address, ChainId, Height, ResultCode, Transaction, TransactionId, decode, encode};

use super::chain::FinalReceipt;
use super::outcome::Fate;
use super::row::get_transfer;
use crate::StorageError;
use crate::database::{Database, begin_write, check_field};

const ATTEMPT_COLUMNS: &str = "signed_transaction, occurrence, round, first_sequence, height, result_code";

/// One signed transaction for one row.
#[derive(Clone, Debug)]
pub(super) struct Attempt {
    pub(super) id: TransactionId,
    pub(super) transaction: Transaction,
    /// Distinguishes the equal rows of a batch.
    pub(super) occurrence: usize,
    /// Equal for the attempts that a batch signed together, and higher for later ones.
    pub(super) round: u64,
    /// The lowest outgoing sequence number that the attempt's receipt can have.
    pub(super) first_sequence: u64,
    pub(super) fate: Option<Fate>,
}

impl Attempt {
    pub(super) fn get_action(&self) -> &Action {
        &self.transaction.body.action
    }

    /// Returns whether the attempt has paid, or is not proven not to.
    pub(super) fn is_live(&self) -> bool {
        self.fate.is_none_or(Fate::is_paid)
    }
}

/// A stored batch.
#[derive(Clone, Debug)]
pub(super) struct BatchRecord {
    pub(super) name: String,
    pub(super) is_named: bool,
    /// Whether a run has returned the fate of every row since the batch last signed.
    pub(super) is_reported: bool,
}

/// The changes to one batch that a commit stores.
#[derive(Default)]
pub(super) struct Changes {
    /// Number of attempts that were stored before.
    pub(super) stored_attempt_count: usize,
    /// The stored attempts that have got a fate.
    pub(super) resolved_attempts: Vec<usize>,
    /// New receipts, each with whether it belongs to an attempt.
    pub(super) receipts: Vec<(FinalReceipt, bool)>,
    /// The sequence numbers of the receipts that belong to an attempt.
    pub(super) attributed_sequences: Vec<u64>,
    /// A sequence number up to which every receipt is stored or accepted as pruned.
    pub(super) complete_sequence: u64,
    /// Whether one of the new attempts was signed without this journal.
    pub(super) is_adopted: bool,
    /// The batch's new [`BatchRecord::is_reported`].
    pub(super) is_reported: Option<bool>,
}

/// Returns the bytes by which attempts are indexed. Those of a transfer start with its recipient.
pub(super) fn encode_action_key(action: &Action) -> Vec<u8> {
    get_transfer(action).map_or_else(|| encode(action), encode)
}

/// The SQLite database in which a sender records each transaction before it is sent. Several processes can share it.
pub struct Journal {
    database: Database,
    chain_id: ChainId,
    path: Option<PathBuf>,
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
        let (stored_chain_id, stored_sender) =
            database.query_row("SELECT chain_id, address FROM sender", [], |row| <(_, _)>::try_from(row))?;
        check_field("chain ID", &ChainId(stored_chain_id), chain_id)?;
        check_field("sender", &Address(stored_sender), sender)?;
        let path = path.canonicalize().map_err(|cause| StorageError::Io { path: path.into(), cause })?;
        Ok(Self { database, chain_id: *chain_id, path: Some(path) })
    }

    /// Creates a journal that is lost when it is dropped. The next run then relies on the chain alone.
    ///
    /// # Errors
    /// Returns [`StorageError`] if SQLite fails.
    pub fn open_in_memory(chain_id: &ChainId) -> Result<Self, StorageError> {
        let database = Database::open_in_memory(&schema::FORMAT)?;
        database.execute("INSERT INTO sender VALUES (?, x'', 0, 0)", [chain_id.0])?;
        Ok(Self { database, chain_id: *chain_id, path: None })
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
        let query = "SELECT name, is_named, is_reported FROM batches WHERE NOT is_reported ORDER BY id";
        let mut stopped_batches = Vec::new();
        for batch in transaction.prepare(query)?.query_map([], |row| read_batch(row, 0))? {
            let batch = batch?;
            stopped_batches.extend(BatchLock::try_acquire(self.path.as_deref(), &batch.name)?.map(|_| batch));
        }
        Ok(stopped_batches)
    }

    /// Returns the batch `name`, or the newest one without a `name`.
    pub(super) fn find_batch(&self, name: Option<&str>) -> Result<Option<BatchRecord>, StorageError> {
        let query = "SELECT name, is_named, is_reported FROM batches \
                     WHERE name = coalesce(?, (SELECT name FROM batches ORDER BY id DESC LIMIT 1))";
        Ok(self.database.query_row(query, [name], |row| read_batch(row, 0)).optional()?)
    }

    /// Records that the user has confirmed a repetition of the stopped batch `name`, so that it stops no later run.
    pub(super) fn dismiss_batch(&self, name: &str) -> Result<(), StorageError> {
        Ok(self.database.execute("UPDATE batches SET is_reported = TRUE WHERE name = ?", [name]).map(drop)?)
    }

    /// Returns whether an attempt of the batch `name` has no fate.
    pub(super) fn has_pending_attempt(&self, name: &str) -> Result<bool, StorageError> {
        let query = "SELECT 1 FROM batches JOIN attempts ON id = batch_id WHERE name = ? AND height IS NULL";
        Ok(self.database.prepare_cached(query)?.exists([name])?)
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
        batch_name: &str,
        key_prefix: &[u8],
    ) -> Result<Vec<(BatchRecord, Attempt)>, StorageError> {
        let query = format!(
            "SELECT {ATTEMPT_COLUMNS}, name, is_named, is_reported FROM attempts JOIN batches ON id = batch_id \
             WHERE action_key BETWEEN ? AND ? AND name != ? ORDER BY id DESC"
        );
        let last_key = [key_prefix, &[u8::MAX; 4]].concat();
        let read_row = |row: &rusqlite::Row| Ok((read_batch(row, 6)?, self.read_attempt(row)?));
        let mut statement = self.database.prepare_cached(&query)?;
        statement.query_and_then(params![key_prefix, last_key, batch_name], read_row)?.collect()
    }

    /// Returns the number of different actions in the batch `name`, or `None` if it has also run without this journal.
    pub(super) fn count_actions(&self, name: &str) -> Result<Option<usize>, StorageError> {
        let query = "SELECT nullif(count(DISTINCT action_key), 0) FROM batches JOIN attempts ON id = batch_id \
                     WHERE name = ? AND NOT is_adopted";
        Ok(self.database.query_row(query, [name], |row| row.get(0))?)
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

    /// Stores `changes` to `batch`, whose attempts are `attempts`, in one durable transaction. A batch without attempts
    /// is not stored.
    pub(super) fn commit_changes(
        &self,
        batch: &BatchRecord,
        attempts: &[Attempt],
        changes: &Changes,
    ) -> Result<(), StorageError> {
        let database = begin_write(&self.database)?;
        for (receipt, is_own) in &changes.receipts {
            receipts::insert_receipt(&database, receipt, *is_own)?;
        }
        for sequence in &changes.attributed_sequences {
            receipts::attribute_receipt(&database, *sequence)?;
        }
        let query = "UPDATE sender SET complete_sequence = ?1 WHERE complete_sequence < ?1";
        database.execute(query, [changes.complete_sequence])?;
        if !attempts.is_empty() {
            let query = "INSERT OR IGNORE INTO batches (name, is_named, is_reported) VALUES (?, ?, TRUE)";
            database.execute(query, params![batch.name, batch.is_named])?;
            let batch_id: i64 =
                database.query_row("SELECT id FROM batches WHERE name = ?", [&batch.name], |row| row.get(0))?;
            let query = "UPDATE batches SET is_reported = ?1 WHERE id = ?2 AND is_reported != ?1";
            database.execute(query, params![changes.is_reported, batch_id])?;
            let query = "UPDATE batches SET is_adopted = TRUE WHERE id = ? AND ?";
            database.execute(query, params![batch_id, changes.is_adopted])?;
            let encode_fate = |fate: Option<Fate>| {
                (fate.map(|fate| fate.get_height().0), fate.and_then(|fate| Some(fate.get_code()?.0)))
            };
            let mut statement = database.prepare_cached("INSERT INTO attempts VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)")?;
            for (index, attempt) in attempts.iter().enumerate().skip(changes.stored_attempt_count) {
                let Attempt { transaction, occurrence, round, first_sequence, fate, .. } = attempt;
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
                    first_sequence
                ])?;
            }
            let query = "UPDATE attempts SET height = ?, result_code = ? WHERE batch_id = ? AND attempt_index = ?";
            let mut statement = database.prepare_cached(query)?;
            for index in &changes.resolved_attempts {
                let (height, code) = encode_fate(attempts[*index].fate);
                statement.execute(params![height, code, batch_id, index])?;
            }
        }
        Ok(database.commit()?)
    }
}

fn read_batch(row: &rusqlite::Row, first_column: usize) -> rusqlite::Result<BatchRecord> {
    let (name, is_named, is_reported) =
        (row.get(first_column)?, row.get(first_column + 1)?, row.get(first_column + 2)?);
    Ok(BatchRecord { name, is_named, is_reported })
}

#[cfg(test)]
impl Journal {
    /// Returns an independent copy in memory.
    pub(super) fn create_copy(&self) -> Self {
        let copy = Self::open_in_memory(&self.chain_id).unwrap();
        copy.database.execute("DELETE FROM sender", []).unwrap();
        for table in ["sender", "batches", "attempts", "receipts"] {
            let mut statement = self.database.prepare(&format!("SELECT * FROM {table}")).unwrap();
            let column_count = statement.column_count();
            let query = format!("INSERT INTO {table} VALUES ({})", vec!["?"; column_count].join(", "));
            let mut rows = statement.query([]).unwrap();
            while let Some(row) = rows.next().unwrap() {
                let values = (0..column_count).map(|index| row.get_unwrap::<_, rusqlite::types::Value>(index));
                copy.database.execute(&query, rusqlite::params_from_iter(values)).unwrap();
            }
        }
        copy
    }
}
