//! The SQLite connection of a consumer.
//!
//! A database uses a rollback journal, not a write-ahead log. When a commit returns, the database file alone holds it,
//! so a copy of that one file is complete. A commit whose fsync fails, or that a crash interrupts, leaves its journal,
//! and SQLite then writes the old pages again. No process can therefore read a commit that only the page cache holds.

use std::cell::Cell;
use std::fmt::Display;
use std::ops::Deref;
use std::path::Path;
use std::time::Duration;

use rusqlite::types::Type;
use rusqlite::{Connection, ErrorCode, OpenFlags, Row, Transaction, TransactionBehavior};
use tilbury_files::{FileLock, get_lock_path};
use tilbury_types::Amount;

use crate::error::StorageError;

thread_local! {
    /// It is false during [`Database::run_without_waiting`]. Replacing the busy handler would need a mutable connection.
    static WAITS_FOR_LOCKS: Cell<bool> = const { Cell::new(true) };
}

/// Changes a database from one format version to the next, inside an open transaction.
pub(crate) type Migration = fn(&Connection) -> Result<(), StorageError>;

/// The identity and the history of one kind of database.
pub(crate) struct DatabaseFormat {
    /// The `application_id` in the file's header.
    pub(crate) application_id: i32,
    /// The migration at index `i` changes format version `i` to `i + 1`. Version 0 is the empty database.
    pub(crate) migrations: &'static [Migration],
}

/// A connection to a database of a known kind.
pub(crate) struct Database(Connection);

impl Deref for Database {
    type Target = Connection;

    fn deref(&self) -> &Connection {
        &self.0
    }
}

impl Database {
    /// Opens or creates the database at `path`, and migrates it to the latest version of `format`.
    /// `initialize` fills a new database, in the transaction of the migrations.
    pub(crate) fn open_or_create(
        path: &Path,
        format: &DatabaseFormat,
        initialize: impl FnOnce(&Connection) -> Result<(), StorageError>,
    ) -> Result<Self, StorageError> {
        // In an absolute path, SQLite gives no special meaning to a name such as `:memory:` or `file:name`.
        let absolute_path = std::path::absolute(path).map_err(StorageError::from_io(path))?;
        let database = Self::connect(&absolute_path, OpenFlags::SQLITE_OPEN_CREATE)?;
        database.migrate_file(&absolute_path, format, initialize).map(|()| database)
    }

    /// Migrates this database, whose file is `path`, as [`Self::open_or_create`] does.
    pub(crate) fn migrate_file(
        &self,
        path: &Path,
        format: &DatabaseFormat,
        initialize: impl FnOnce(&Connection) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        self.migrate_file_with(
            path,
            format,
            |database, version| if version == 0 { initialize(database) } else { Ok(()) },
        )
    }

    /// As [`Self::migrate_file`], and passes the previous format version to `finish`, in the transaction of the migrations.
    pub(crate) fn migrate_file_with(
        &self,
        path: &Path,
        format: &DatabaseFormat,
        finish: impl FnOnce(&Connection, usize) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        read_format_version(self, format)?;
        // Leaving write-ahead mode writes every page of the log to the database file, and syncs that file.
        let mode: String = self.pragma_update_and_check(None, "journal_mode", "delete", |row| row.get(0))?;
        check_field("journal_mode", mode.as_str(), "delete")?;
        // The removal of the last commit's journal may not be durable yet.
        tilbury_files::sync_parent(path).map_err(StorageError::from_io(path))?;
        self.commit_migrations(format, finish)
    }

    /// Opens the existing database at `path` in any known version of `format`, and does not migrate it.
    pub(crate) fn open_existing(path: &Path, format: &DatabaseFormat) -> Result<Self, StorageError> {
        let database = Self::connect_existing(path)?;
        match read_format_version(&database, format)? {
            0 => Err(StorageError::Corrupt("it has no tables")),
            _ => Ok(database),
        }
    }

    /// Returns a copy in memory in the latest version of `format`. The original stays in its own version.
    pub(crate) fn migrate_in_memory(&self, format: &DatabaseFormat) -> Result<Self, StorageError> {
        let mut copy = Connection::open_in_memory()?;
        rusqlite::backup::Backup::new(self, &mut copy)?.run_to_completion(i32::MAX, Duration::from_millis(10), None)?;
        Self(copy).apply_migrations(format)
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
        let mut connection = Connection::open_with_flags(path, flags | OpenFlags::SQLITE_OPEN_READ_WRITE)?;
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

    fn apply_migrations(self, format: &DatabaseFormat) -> Result<Self, StorageError> {
        self.commit_migrations(format, |_, _| Ok(())).map(|()| self)
    }

    fn commit_migrations(
        &self,
        format: &DatabaseFormat,
        finish: impl FnOnce(&Connection, usize) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let transaction = begin_write(self)?;
        let version = read_format_version(&transaction, format)?;
        for (next_version, apply_migration) in (1..).zip(format.migrations).skip(version) {
            apply_migration(&transaction)?;
            transaction.pragma_update(None, "user_version", next_version)?;
        }
        if version == 0 {
            transaction.pragma_update(None, "application_id", format.application_id)?;
        }
        finish(&transaction, version)?;
        Ok(transaction.commit()?)
    }
}

/// Returns the format version of `database`, which must be empty or of the kind that `format` describes.
fn read_format_version(database: &Connection, format: &DatabaseFormat) -> Result<usize, StorageError> {
    let query = "SELECT (SELECT count(*) = 0 FROM sqlite_schema), application_id, user_version \
                 FROM pragma_application_id, pragma_user_version";
    let (is_empty, application_id, version): (bool, i32, i64) = database.query_row(query, [], |row| row.try_into())?;
    if is_empty {
        return Ok(0);
    }
    check_field("application_id", application_id, format.application_id)?;
    let latest_version = format.migrations.len();
    usize::try_from(version).ok().filter(|version| (1..=latest_version).contains(version)).ok_or_else(|| {
        let (stored, expected) = (version.to_string(), format!("1 to {latest_version}"));
        StorageError::Mismatch { name: "format version", stored, expected }
    })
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
