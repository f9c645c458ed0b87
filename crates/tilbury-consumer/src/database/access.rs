//! Access to a consumer's database by other programs than the consumer.

use std::path::Path;

use rusqlite::Connection;
use tilbury_client::{StateFile, StateStore, get_unix_time_ms, read_small_file};
use tilbury_files::FileLock;
use tilbury_light::LightClient;
use tilbury_types::Address;

use crate::error::{InvoiceError, StorageError};
use crate::payment::PaymentHandler;
use crate::sqlite::{Database, begin_write, check_current_format, is_database, try_lock_file};
use crate::tables::consumer_row::{self, check_role, write_light_client};
use crate::tables::recovery::record_recovery;

/// As [`open_shared_database`], for any application.
pub(crate) fn open_any_database(path: &Path) -> Result<Database, StorageError> {
    Database::open_existing(path)
}

/// Opens the existing database of the application `H` without its lock, for access to the application's own tables.
pub(crate) fn open_shared_database<H: PaymentHandler>(path: &Path) -> Result<Database, StorageError> {
    let database = open_any_database(path)?;
    check_role::<H>(&database)?;
    Ok(database)
}

/// Commits `write` to `database`, whose consumer can be running.
pub(crate) fn commit_shared_write<T>(
    database: &Connection,
    write: impl FnOnce(&Connection) -> Result<T, StorageError>,
) -> Result<T, StorageError> {
    let transaction = begin_write(database)?;
    check_current_format(&transaction)?;
    let result = write(&transaction)?;
    transaction.commit()?;
    Ok(result)
}

/// Opens `path`, which is a [`StateFile`] or the database of a terminal or a bridge that is not running.
///
/// # Errors
/// Returns [`StorageError`] if `path` cannot be opened, or a running consumer holds it.
pub fn open_state_store(path: &Path) -> Result<Box<dyn StateStore>, StorageError> {
    if is_database(path)? {
        return Ok(Box::new(ConsumerState::open(path)?));
    }
    Ok(Box::new(StateFile::open(path)?))
}

/// Returns the state in `path`, which is a [`StateFile`] or the database of a terminal or a bridge. It takes no lock.
///
/// # Errors
/// Returns [`StorageError`] if the state is missing, unreadable or damaged.
pub fn read_light_client(path: &Path) -> Result<LightClient, StorageError> {
    if is_database(path)? {
        return consumer_row::read_light_client(&*open_any_database(path)?);
    }
    Ok(LightClient::from_bytes(&read_small_file(path)?)?)
}

/// Returns whether another operator key has ever replaced `key` in the database at `path`.
///
/// # Errors
/// Returns [`StorageError`] if the database is unreadable.
pub fn is_operator_key_replaced(path: &Path, key: Address) -> Result<bool, StorageError> {
    let database = open_any_database(path)?;
    // The earliest formats lack the table.
    Ok(database.table_exists(None, "replaced_operator_keys")? && consumer_row::is_key_replaced(&database, key)?)
}

/// The trusted state in the database of a consumer that is stopped.
struct ConsumerState {
    database: Database,
    _lock: FileLock,
}

impl ConsumerState {
    fn open(path: &Path) -> Result<Self, StorageError> {
        let lock = try_lock_file(path)?;
        let database = open_any_database(path)?;
        database.check_pages()?;
        Ok(Self { database, _lock: lock })
    }
}

impl StateStore for ConsumerState {
    fn load_light_client(&self) -> Result<LightClient, tilbury_client::StorageError> {
        Ok(consumer_row::read_light_client(&self.database)?)
    }

    fn save_light_client(&self, light_client: &LightClient) -> Result<(), tilbury_client::StorageError> {
        // Every format stores a frozen state, and no release acts on one.
        if light_client.get_conflict().is_some() {
            return Ok(write_light_client(&self.database, light_client)?);
        }
        Ok(commit_shared_write(&self.database, |transaction| {
            let stored_client = consumer_row::read_light_client(transaction)?;
            if stored_client.get_conflict().is_some() {
                record_recovery(transaction)?;
            }
            // The checkpoint that replaces a frozen or an expired state can be of another fork.
            let is_usable = |client: &LightClient| client.check_usable(get_unix_time_ms()).is_ok();
            if stored_client.get_conflict().is_some() || (!is_usable(&stored_client) && is_usable(light_client)) {
                transaction.execute("UPDATE consumer SET needs_fork_check = TRUE", [])?;
            }
            consumer_row::record_replaced_key(transaction, &stored_client, light_client)?;
            write_light_client(transaction, light_client)
        })?)
    }
}

/// Fails if `copy` of the trusted state is frozen, and then freezes the database `path` unless its consumer owns that state.
pub(crate) fn store_conflict(path: &Path, copy: &LightClient) -> Result<(), StorageError> {
    if copy.get_conflict().is_none() {
        return Ok(());
    }
    match ConsumerState::open(path) {
        Err(StorageError::Locked(_)) => {}
        result => {
            let store = result?;
            let mut stored_client = store.load_light_client()?;
            if stored_client.cross_check(copy).is_err() {
                store.save_light_client(&stored_client)?;
            }
        }
    }
    Err(InvoiceError::Frozen.into())
}
