//! The payer's database: an indexed copy of the sender's proven receipts, and the transactions that have none yet.

mod attempts;
mod discovery;
mod lock;
mod receipts;
mod records;
mod run_starts;
mod runs;
pub(crate) mod schema;
mod sent_actions;

use std::path::{Path, PathBuf};

pub use discovery::JournalLocation;
pub(crate) use lock::BatchLock;
pub(crate) use receipts::{convert_detail, insert_match_keys};
pub(crate) use records::{Attempt, RunRecord, StoredReceipt};
pub use run_starts::RunStartId;
use rusqlite::Connection;
use tilbury_client::StorageError;
use tilbury_client::database::{Database, begin_write, check_field};
use tilbury_types::{Address, ChainId, KeyId, ReceiptPrefix};

use crate::migrations::{self, FORMAT};

/// Upper bound of SQLite's page cache. The indices of one part's receipts fit in it, so a commit writes each page once.
const CACHE_SIZE_KIB: i64 = 32 * 1024;

/// The SQLite database of one sender on one chain. Several processes can share it.
pub struct Journal {
    pub(crate) database: Database,
    pub(crate) chain_id: ChainId,
    pub(crate) sender: Address,
    /// The file, or `None` in memory.
    pub(crate) path: Option<PathBuf>,
    /// Journals of other chains or signers, with whose payments rows are compared too.
    pub(crate) other_journals: Vec<Self>,
    /// Whether this is one of another's `other_journals`.
    is_attached: bool,
}

fn insert_sender(database: &Connection, chain_id: &ChainId, sender: &Address) -> Result<(), StorageError> {
    Ok(database.execute("INSERT INTO sender VALUES (?, ?, 0, 0)", [chain_id.0, sender.0]).map(drop)?)
}

impl Journal {
    /// Opens or creates the journal at `path` for the account `sender` on the chain `chain_id`.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the journal is damaged, or belongs to another chain or sender.
    pub fn open(path: &Path, chain_id: &ChainId, sender: &Address) -> Result<Self, StorageError> {
        let database = migrations::open_or_create(path, |database| insert_sender(database, chain_id, sender))?;
        Self::from_database(database, Some(path))?.check_owner(chain_id, sender)
    }

    /// As [`Self::open`], for a dry run. A journal that does not exist or has an earlier format is held in memory, so
    /// the release that wrote the file can still open it.
    ///
    /// # Errors
    /// As [`Self::open`].
    pub fn open_unchanged(path: &Path, chain_id: &ChainId, sender: &Address) -> Result<Self, StorageError> {
        if !path.exists() {
            return Self::open_in_memory(chain_id, sender);
        }
        let journal = Self::open_existing(path)?.check_owner(chain_id, sender)?;
        schema::create_tables(&journal.database).map(|()| journal)
    }

    /// Creates a journal that is lost when it is dropped. The next run then relies on the chain alone.
    ///
    /// # Errors
    /// Returns [`StorageError`] if SQLite fails.
    pub fn open_in_memory(chain_id: &ChainId, sender: &Address) -> Result<Self, StorageError> {
        let database = Database::open_in_memory(&FORMAT)?;
        insert_sender(&database, chain_id, sender)?;
        Self::from_database(database, None)
    }

    /// Makes runs compare their rows with the journal at `path`, of any chain and sender. Its format does not change.
    ///
    /// # Errors
    /// Returns [`StorageError`] if `path` is no journal.
    pub fn attach_journal(&mut self, path: &Path) -> Result<(), StorageError> {
        self.other_journals.push(Self { is_attached: true, ..Self::open_existing(path)? });
        Ok(())
    }

    pub(crate) fn open_existing(path: &Path) -> Result<Self, StorageError> {
        Self::from_database(migrations::open_without_migration(path)?, Some(path))
    }

    pub(crate) fn from_database(database: Database, path: Option<&Path>) -> Result<Self, StorageError> {
        database.pragma_update(None, "cache_size", -CACHE_SIZE_KIB)?;
        database.set_prepared_statement_cache_capacity(64);
        let (chain_id, sender) = read_owner(&database)?;
        let path = path.map(|path| path.canonicalize().map_err(StorageError::from_io(path))).transpose()?;
        Ok(Self { database, chain_id, sender, path, other_journals: Vec::new(), is_attached: false })
    }

    fn check_owner(self, chain_id: &ChainId, sender: &Address) -> Result<Self, StorageError> {
        check_field("chain ID", &self.chain_id, chain_id)?;
        check_field("sender", &self.sender, sender).map(|()| self)
    }

    /// Returns whether the table `name` exists. An attached journal of release 0.4.0 lacks the later ones.
    fn has_table(&self, name: &str) -> Result<bool, StorageError> {
        Ok(self.database.table_exists(None, name)?)
    }

    /// Returns what the IDs of the receipts of the sender's key `key_id` start with.
    pub(crate) fn compute_receipt_prefix(&self, key_id: KeyId) -> ReceiptPrefix {
        key_id.compute_receipt_prefix(&self.chain_id, &self.sender)
    }

    /// Runs `update` in one durable transaction, or in the open one. No other process writes between its statements.
    pub(crate) fn run_transaction<T, E: From<StorageError>>(
        &self,
        update: impl FnOnce() -> Result<T, E>,
    ) -> Result<T, E> {
        if !self.database.is_autocommit() {
            return update();
        }
        // Two processes that each held one journal's write lock and waited for the other's would deadlock.
        let transaction =
            if self.is_attached { self.database.unchecked_transaction() } else { begin_write(&self.database) };
        let transaction = transaction.map_err(StorageError::from)?;
        let value = update()?;
        transaction.commit().map_err(StorageError::from)?;
        Ok(value)
    }
}

fn read_owner(database: &Connection) -> Result<(ChainId, Address), StorageError> {
    let (chain_id, sender) = database.query_row("SELECT chain_id, address FROM sender", [], |row| row.try_into())?;
    Ok((ChainId(chain_id), Address(sender)))
}
