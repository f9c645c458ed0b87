//! Writes to a consumer's database by other programs than the consumer.

use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use rusqlite::Connection;
use tilbury_files::FileLock;
use tilbury_light::LightClient;

use super::operator_keys::{find_replaced_key, record_replaced_key};
use super::position::identity::{record_identity, record_successors};
use super::position::marker::MarkerFiles;
use super::recovery::record_recovery;
use super::schema::{read_light_client, write_light_client};
use crate::migrations::{FORMAT, has_old_format, is_unbound_copy, upgrade_database};
use tilbury_client::database::{Database, begin_write};
use tilbury_client::internal::try_lock_file;
use tilbury_client::{InvoiceError, StateStore, StorageError, get_unix_time_ms};

/// Commits `write` to `database`, whose file is `path` and whose consumer can be running, after the checks that the
/// consumer makes too. It migrates an older format, whose consumer must then be stopped.
pub(crate) fn commit_shared_write<T>(
    database: &Database,
    path: &Path,
    default_marker_directory: Option<&Path>,
    write: impl FnOnce(&Connection) -> Result<T, StorageError>,
) -> Result<T, StorageError> {
    commit_write(database, path, default_marker_directory, true, write)
}

/// As [`commit_shared_write`], for a `write` that is harmless if a database at another path is further.
pub(crate) fn commit_repeatable_write(
    database: &Database,
    path: &Path,
    write: impl FnOnce(&Connection) -> Result<(), StorageError>,
) -> Result<(), StorageError> {
    commit_write(database, path, None, false, write)
}

fn commit_write<T>(
    database: &Database,
    path: &Path,
    default_marker_directory: Option<&Path>,
    checks_other_databases: bool,
    write: impl FnOnce(&Connection) -> Result<T, StorageError>,
) -> Result<T, StorageError> {
    if has_old_format(database)? {
        let _lock = try_lock_file(path)?;
        upgrade_database(database, path)?;
    }
    let transaction = begin_write(database)?;
    let update = "UPDATE consumer SET marker_directory = ? WHERE marker_directory IS NULL";
    transaction.execute(update, [default_marker_directory.map(|directory| directory.as_os_str().as_bytes())])?;
    let markers = MarkerFiles::locate_files(&transaction, path)?;
    let evidence = markers.collect_evidence(&transaction)?;
    evidence.check_own_markers()?;
    if checks_other_databases {
        let first_sequence =
            transaction.query_row("SELECT pending_first_sequence FROM consumer", [], |row| row.get(0))?;
        evidence.check_other_paths(first_sequence, evidence.stored.revision)?;
        record_successors(&transaction, &evidence)?;
    }
    record_identity(&transaction, path)?;
    let result = write(&transaction)?;
    transaction.commit()?;
    match markers.write_progress(database) {
        // That directory belongs to the consumer, which can have another user or container.
        Err(StorageError::MarkerDirectory { directory, cause }) => {
            let directory = directory.display();
            tracing::warn!(%directory, %cause, "the second marker lacks this change until the consumer's next commit");
        }
        other => other?,
    }
    Ok(result)
}

/// The trusted state in the database of a consumer that is stopped. The database keeps its format if it can.
pub(crate) struct ConsumerState {
    database: Database,
    path: Box<Path>,
    _lock: FileLock,
}

impl ConsumerState {
    pub(crate) fn open(path: &Path) -> Result<Self, StorageError> {
        let lock = try_lock_file(path)?;
        let database = Database::open_existing(path, &FORMAT)?;
        database.check_pages()?;
        Ok(Self { database, path: path.into(), _lock: lock })
    }
}

impl StateStore for ConsumerState {
    fn load_light_client(&self) -> Result<LightClient, StorageError> {
        read_light_client(&self.database)
    }

    fn save_light_client(&self, light_client: &LightClient) -> Result<(), StorageError> {
        let stored_client = self.load_light_client()?;
        let is_recovered = light_client.get_conflict().is_none() && stored_client.get_conflict().is_some();
        let is_renewed =
            [&stored_client, light_client].map(|it| it.check_usable(get_unix_time_ms()).is_ok()) == [false, true];
        let replaced_key = find_replaced_key(&stored_client, light_client);
        // With a newer header, a copy without a file identity would look like its original.
        if is_recovered || replaced_key.is_some() || is_unbound_copy(&self.database, &self.path)? {
            upgrade_database(&self.database, &self.path)?;
            let transaction = begin_write(&self.database)?;
            record_identity(&transaction, &self.path)?;
            if is_recovered {
                record_recovery(&transaction)?;
            }
            replaced_key.map_or(Ok(()), |key| record_replaced_key(&transaction, key))?;
            transaction.commit()?;
        }
        if (is_recovered || is_renewed) && !has_old_format(&self.database)? {
            self.database.execute("UPDATE consumer SET needs_fork_check = TRUE", [])?;
        }
        write_light_client(&self.database, light_client)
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
