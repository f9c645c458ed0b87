//! The payer's durable record of every signed transfer and of its proven fate.

use std::path::Path;

use rusqlite::{OptionalExtension, params};
use tilbury_files::FileLock;
use tilbury_types::{
    Action, Address, ChainId, Height, ResultCode, Transaction, TransactionId, Transfer, decode, encode,
};

use super::Fate;
use crate::StorageError;
use crate::database::{self, Database, DatabaseFormat};
use crate::storage::try_lock_file;

/// An attempt without a `height` is pending. One with a `height` has executed only if it has a `result_code`.
const SCHEMA: &str = "
    CREATE TABLE sender (chain_id BLOB NOT NULL, address BLOB NOT NULL) STRICT;
    CREATE TABLE batches (id INTEGER PRIMARY KEY, name TEXT NOT NULL UNIQUE, next_sequence INTEGER NOT NULL) STRICT;
    CREATE TABLE attempts (
        batch_id INTEGER NOT NULL, attempt_index INTEGER NOT NULL, transfer BLOB NOT NULL, occurrence INTEGER NOT NULL,
        signed_transaction BLOB NOT NULL, height INTEGER, result_code INTEGER, PRIMARY KEY (batch_id, attempt_index)
    ) STRICT;
    CREATE INDEX attempts_by_transfer ON attempts (transfer);";

const FORMAT: DatabaseFormat =
    DatabaseFormat { application_id: 0x5449_4c4a, migrations: &[|database| Ok(database.execute_batch(SCHEMA)?)] };

/// One signed transaction for one row.
#[derive(Clone, Debug)]
pub(super) struct Attempt {
    pub(super) id: TransactionId,
    pub(super) transaction: Transaction,
    /// Number of earlier rows of the file with the same transfer.
    pub(super) occurrence: usize,
    pub(super) fate: Option<Fate>,
}

impl Attempt {
    pub(super) fn get_transfer(&self) -> &Transfer {
        match &self.transaction.body.action {
            Action::Transfer(transfer) => transfer,
            Action::Staking(_) => unreachable!("the journal stores and loads transfers only"),
        }
    }

    /// Returns whether the attempt has paid or can still pay.
    pub(super) fn is_live(&self) -> bool {
        self.fate.is_none_or(Fate::is_paid)
    }
}

/// The attempts that belong to one list of payments.
pub(super) struct Batch {
    pub(super) name: String,
    pub(super) attempts: Vec<Attempt>,
    /// No outgoing receipt below this sequence number belongs to a pending attempt.
    pub(super) next_sequence: u64,
}

/// The SQLite database in which a sender records each transaction before it is sent.
pub struct Journal {
    connection: Database,
    chain_id: ChainId,
    _lock: Option<FileLock>,
}

impl Journal {
    /// Opens or creates the journal at `path` for the account `sender` on the chain `chain_id`.
    ///
    /// # Errors
    /// Returns [`StorageError`] if another process uses the journal, or it belongs to another chain or sender.
    pub fn open(path: &Path, chain_id: &ChainId, sender: &Address) -> Result<Self, StorageError> {
        let lock = try_lock_file(path)?;
        let connection = Database::open_or_create(path, &FORMAT, |database| {
            Ok(database.execute("INSERT INTO sender VALUES (?, ?)", [chain_id.0, sender.0]).map(drop)?)
        })?;
        let (stored_chain_id, stored_sender) =
            connection.query_row("SELECT chain_id, address FROM sender", [], |row| <(_, _)>::try_from(row))?;
        database::check_field("chain ID", &ChainId(stored_chain_id), chain_id)?;
        database::check_field("sender", &Address(stored_sender), sender)?;
        Ok(Self { connection, chain_id: *chain_id, _lock: Some(lock) })
    }

    /// Creates a journal that is lost when it is dropped, so that a rerun pays again.
    ///
    /// # Errors
    /// Returns [`StorageError`] if SQLite fails.
    pub fn open_in_memory(chain_id: &ChainId) -> Result<Self, StorageError> {
        let connection = Database::open_in_memory(&FORMAT)?;
        Ok(Self { connection, chain_id: *chain_id, _lock: None })
    }

    pub(super) fn load_batch(&self, name: &str) -> Result<Batch, StorageError> {
        let query = "SELECT id, next_sequence FROM batches WHERE name = ?";
        let stored = self.connection.query_row(query, [name], |row| <(i64, u64)>::try_from(row)).optional()?;
        let Some((batch_id, next_sequence)) = stored else {
            return Ok(Batch { name: name.into(), attempts: Vec::new(), next_sequence: 1 });
        };
        let query = "SELECT signed_transaction, occurrence, height, result_code FROM attempts \
                     WHERE batch_id = ? ORDER BY attempt_index";
        let mut statement = self.connection.prepare(query)?;
        let attempts = statement.query_and_then([batch_id], |row| {
            let (bytes, occurrence, height, code): (Vec<u8>, _, Option<u64>, Option<u16>) = row.try_into()?;
            let transaction: Transaction = decode(&bytes)?;
            if !matches!(transaction.body.action, Action::Transfer(_)) {
                return Err(StorageError::Corrupt("an attempt is not a transfer"));
            }
            let fate = height.map(Height).map(|height| match code {
                Some(code) => Fate::Executed { height, code: ResultCode(code) },
                None => Fate::NeverExecuted { height },
            });
            Ok(Attempt { id: transaction.body.compute_id(&self.chain_id), transaction, occurrence, fate })
        })?;
        Ok(Batch { name: name.into(), attempts: attempts.collect::<Result<_, _>>()?, next_sequence })
    }

    /// Stores the attempts of `batch` at `changed_indices` together with its `next_sequence`, durably.
    pub(super) fn save_batch(
        &self,
        batch: &Batch,
        changed_indices: impl IntoIterator<Item = usize>,
    ) -> Result<(), StorageError> {
        let database = database::begin_write(&self.connection)?;
        let query = "INSERT INTO batches (name, next_sequence) VALUES (?1, ?2) \
                     ON CONFLICT (name) DO UPDATE SET next_sequence = ?2 RETURNING id";
        let batch_id: i64 = database.query_row(query, params![batch.name, batch.next_sequence], |row| row.get(0))?;
        let query = "INSERT INTO attempts VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7) \
                     ON CONFLICT DO UPDATE SET height = ?6, result_code = ?7";
        let mut statement = database.prepare(query)?;
        for index in changed_indices {
            let attempt = &batch.attempts[index];
            let (transfer, transaction) = (encode(attempt.get_transfer()), encode(&attempt.transaction));
            let height = attempt.fate.map(|fate| fate.get_height().0);
            let code = attempt.fate.and_then(Fate::get_code).map(|code| code.0);
            statement.execute(params![batch_id, index, transfer, attempt.occurrence, transaction, height, code])?;
        }
        drop(statement);
        Ok(database.commit()?)
    }

    /// Returns the name of a batch other than `batch` in which `transfer` has been paid or can still be paid.
    pub(super) fn find_other_batch(&self, batch: &Batch, transfer: &Transfer) -> Result<Option<String>, StorageError> {
        let query = "SELECT name FROM attempts JOIN batches ON id = batch_id \
                     WHERE transfer = ? AND name != ? AND (height IS NULL OR result_code = ?) ORDER BY id DESC";
        let values = params![encode(transfer), batch.name, ResultCode::SUCCESS.0];
        Ok(self.connection.prepare_cached(query)?.query_row(values, |row| row.get(0)).optional()?)
    }
}
