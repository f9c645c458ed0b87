//! The SQLite connection of a consumer.
//!
//! A database uses a rollback journal, not a write-ahead log. When a commit returns, the database file alone holds it,
//! so a copy of that one file is complete. A commit whose fsync fails, or that a crash interrupts, leaves its journal,
//! and SQLite then writes the old pages again. No process can therefore read a commit that only the page cache holds.

use std::cell::Cell;
use std::fmt::Display;
use std::ops::Deref;
use std::path::Path;

use rusqlite::types::Type;
use rusqlite::{Connection, ErrorCode, OpenFlags, Row, Transaction, TransactionBehavior};
use tilbury_files::{FileLock, get_lock_path};
use tilbury_types::Amount;

use crate::error::StorageError;

thread_local! {
    /// It is false during [`Database::run_without_waiting`]. Replacing the busy handler would need a mutable connection.
    static WAITS_FOR_LOCKS: Cell<bool> = const { Cell::new(true) };
}

/// The `application_id` in the header of a consumer's database.
const APPLICATION_ID: i32 = 0x5449_4c43;
/// The `user_version` of the format in which this release writes. Version 0 is the empty database.
pub(crate) const FORMAT_VERSION: usize = 6;

/// A connection to a consumer's database.
pub(crate) struct Database(Connection);

impl Deref for Database {
    type Target = Connection;

    fn deref(&self) -> &Connection {
        &self.0
    }
}

impl Database {
    /// Opens the database at `path`, or creates it with `initialize`. One of an earlier release is refused, and stays unchanged.
    pub(crate) fn open_or_create(
        path: &Path,
        initialize: impl FnOnce(&Connection) -> Result<(), StorageError>,
    ) -> Result<Self, StorageError> {
        // In an absolute path, SQLite gives no special meaning to a name such as `:memory:` or `file:name`.
        let absolute_path = std::path::absolute(path).map_err(StorageError::from_io(path))?;
        let database = Self::connect(&absolute_path, OpenFlags::SQLITE_OPEN_CREATE)?;
        let is_empty = read_format_version(&database)? == 0;
        if !is_empty {
            check_current_format(&database)?;
        }
        database.make_file_durable(&absolute_path)?;
        if is_empty {
            let transaction = begin_write(&database)?;
            transaction.pragma_update(None, "application_id", APPLICATION_ID)?;
            transaction.pragma_update(None, "user_version", FORMAT_VERSION)?;
            initialize(&transaction)?;
            transaction.commit()?;
        }
        Ok(database)
    }

    /// Opens the existing database at `path`, in the format of any release.
    pub(crate) fn open_existing(path: &Path) -> Result<Self, StorageError> {
        let database = Self::connect_existing(path)?;
        match read_format_version(&database)? {
            0 => Err(StorageError::Corrupt("it has no tables")),
            _ => Ok(database),
        }
    }

    /// Ensures that the file `path` of this database alone has its last commit, and that this commit is durable.
    pub(crate) fn make_file_durable(&self, path: &Path) -> Result<(), StorageError> {
        // Leaving write-ahead mode writes every page of the log to the database file, and syncs that file.
        let mode: String = self.pragma_update_and_check(None, "journal_mode", "delete", |row| row.get(0))?;
        check_field("journal_mode", mode.as_str(), "delete")?;
        // The removal of the last commit's journal may not be durable yet.
        tilbury_files::sync_parent(path).map_err(StorageError::from_io(path))
    }

    /// Checks the structure of every page and the constraints of every row. It reads the whole file.
    pub(crate) fn check_pages(&self) -> Result<(), StorageError> {
        let verdict: String = self.query_row("PRAGMA quick_check(1)", [], |row| row.get(0))?;
        if verdict == "ok" { Ok(()) } else { Err(StorageError::Database(format!("the file is damaged: {verdict}"))) }
    }

    /// Runs `access`, which fails with [`StorageError::Busy`] where it would wait for another connection's lock.
    pub(crate) fn run_without_waiting<T>(
        &self,
        access: impl FnOnce() -> Result<T, StorageError>,
    ) -> Result<T, StorageError> {
        WAITS_FOR_LOCKS.set(false);
        let result = access();
        WAITS_FOR_LOCKS.set(true);
        result
    }

    fn connect_existing(path: &Path) -> Result<Self, StorageError> {
        Self::connect(&path.canonicalize().map_err(StorageError::from_io(path))?, OpenFlags::empty())
    }

    fn connect(path: &Path, flags: OpenFlags) -> Result<Self, StorageError> {
        // A `Connection` is not `Sync`, so SQLite need not lock a mutex in each call. This is also rusqlite's default.
        let flags = flags | OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        let mut connection = Connection::open_with_flags(path, flags)?;
        let file = tilbury_files::LockedFile(path.into());
        connection.busy_handler(Some(move |attempt_index: i32| {
            WAITS_FOR_LOCKS.get() && tilbury_files::wait_for_lock_retry(&file, attempt_index.unsigned_abs())
        }))?;
        // A container with a read-only root has no directory for temporary files.
        connection.pragma_update(None, "temp_store", "memory")?;
        // EXTRA also syncs the directory after the journal is removed, which is the moment of the commit.
        match connection.pragma_update(None, "synchronous", "extra") {
            Err(error) if error.sqlite_error_code() == Some(ErrorCode::NotADatabase) => {
                Err(StorageError::NotDatabase(path.into()))
            }
            result => Ok(result.map(|()| Self(connection))?),
        }
    }
}

/// Returns the format version of `database`, which must be empty or a consumer's.
pub(crate) fn read_format_version(database: &Connection) -> Result<usize, StorageError> {
    let query = "SELECT (SELECT count(*) = 0 FROM sqlite_schema), application_id, user_version \
                 FROM pragma_application_id, pragma_user_version";
    let (is_empty, application_id, version): (bool, i32, i64) = database.query_row(query, [], |row| row.try_into())?;
    if is_empty {
        return Ok(0);
    }
    check_field("application_id", application_id, APPLICATION_ID)?;
    usize::try_from(version).ok().filter(|version| (1..=FORMAT_VERSION).contains(version)).ok_or_else(|| {
        let (stored, expected) = (version.to_string(), format!("1 to {FORMAT_VERSION}"));
        StorageError::Mismatch { name: "format version", stored, expected }
    })
}

/// Returns whether an earlier release has written `database`.
pub(crate) fn has_old_format(database: &Connection) -> rusqlite::Result<bool> {
    let version: usize = database.pragma_query_value(None, "user_version", |row| row.get(0))?;
    Ok(version < FORMAT_VERSION)
}

/// Fails unless `database` has the format in which this release writes.
pub(crate) fn check_current_format(database: &Connection) -> Result<(), StorageError> {
    if has_old_format(database)? { Err(StorageError::NeedsUpgrade) } else { Ok(()) }
}

/// Returns whether `path` is a database. SQLite reads the header itself, because closing another descriptor of a
/// database would release this process's locks on it.
pub fn is_database(path: &Path) -> Result<bool, StorageError> {
    match Database::connect_existing(path) {
        Err(StorageError::NotDatabase(_)) => Ok(false),
        result => result.map(|_| true),
    }
}

/// Starts a transaction that holds the write lock from its start, so that a concurrent writer cannot abort it.
pub(crate) fn begin_write(connection: &Connection) -> rusqlite::Result<Transaction<'_>> {
    Transaction::new_unchecked(connection, TransactionBehavior::Immediate)
}

/// Reads an amount, which is stored as decimal text because SQLite's integers are signed.
pub(crate) fn read_amount(row: &Row, column_index: usize) -> rusqlite::Result<Amount> {
    (row.get::<_, String>(column_index)?.parse())
        .map_err(|error| rusqlite::Error::FromSqlConversionFailure(column_index, Type::Text, Box::new(error)))
}

pub(crate) fn check_field<T: PartialEq + Display>(
    name: &'static str,
    stored: T,
    expected: T,
) -> Result<(), StorageError> {
    if stored == expected {
        return Ok(());
    }
    Err(StorageError::Mismatch { name, stored: stored.to_string(), expected: expected.to_string() })
}

/// Takes the exclusive lock that guards `path`, or fails with [`StorageError::Locked`].
pub(crate) fn try_lock_file(path: &Path) -> Result<FileLock, StorageError> {
    let lock = FileLock::try_acquire(&get_lock_path(path)).map_err(StorageError::from_io(path))?;
    lock.ok_or_else(|| StorageError::Locked(path.into()))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn large_temporary_table_needs_no_temporary_directory() {
        let directory = tempfile::tempdir().unwrap();
        let database = Database::connect(&directory.path().join("test.db"), OpenFlags::SQLITE_OPEN_CREATE).unwrap();
        // SQLite's temporary files have no directory entry.
        let count_unlinked_files = || {
            let descriptors = std::fs::read_dir("/proc/self/fd").unwrap();
            let open_paths = descriptors.filter_map(|entry| entry.ok()?.path().read_link().ok());
            open_paths.filter(|path| path.to_string_lossy().ends_with(" (deleted)")).count()
        };
        let initial_count = count_unlinked_files();
        database.execute_batch("CREATE TEMP TABLE large AS SELECT randomblob(16000000)").unwrap();
        assert_eq!(count_unlinked_files(), initial_count);
    }
}
