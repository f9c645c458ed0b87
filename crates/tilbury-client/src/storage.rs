//! Durable storage of a light client's state, and the file and SQLite operations that all stores share.

use std::fmt::Display;
use std::fs::{File, Permissions, TryLockError};
use std::io::{self, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use rusqlite::types::Type;
use rusqlite::{Connection, ErrorCode, OpenFlags, Row, Transaction, TransactionBehavior};
use tilbury_light::LightClient;
use tilbury_types::Amount;

use crate::{ConsumerDatabase, StorageError, consumer};

/// The `user_version` of the databases that this code reads and writes.
const DATABASE_FORMAT_VERSION: i32 = 1;
/// Upper bound of the size of a state, proof, checkpoint or genesis file.
const MAX_SMALL_FILE_SIZE: u64 = 16 << 20;

/// Holds the trusted state of a light client, and excludes other writers while it exists.
pub trait StateStore: Send {
    /// Returns the stored state.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the state is missing, unreadable or damaged.
    fn load_light_client(&self) -> Result<LightClient, StorageError>;

    /// Replaces the stored state atomically. It is durable when the call returns.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the state cannot be written.
    fn save_light_client(&self, light_client: &LightClient) -> Result<(), StorageError>;
}

/// Opens `path`, which is a [`StateFile`] or the database of a terminal or a bridge that is not running.
///
/// # Errors
/// Returns [`StorageError`] if `path` cannot be opened, or a running consumer holds it.
pub fn open_state_store(path: &Path) -> Result<Box<dyn StateStore>, StorageError> {
    if is_database(path)? {
        return Ok(Box::new(ConsumerDatabase::open_existing(path)?));
    }
    Ok(Box::new(StateFile { path: path.into(), _lock: FileLock::acquire(path)? }))
}

/// Returns the state in `path`, which is a [`StateFile`] or the database of a terminal or a bridge. It takes no lock.
///
/// # Errors
/// Returns [`StorageError`] if the state is missing, unreadable or damaged.
pub fn read_light_client(path: &Path) -> Result<LightClient, StorageError> {
    if is_database(path)? {
        return consumer::read_stored_client(&open_database(path, DatabaseKind::Consumer)?);
    }
    Ok(LightClient::from_bytes(&read_small_file(path)?)?)
}

/// SQLite reads the header itself: closing another descriptor of a database would release this process's locks on it.
fn is_database(path: &Path) -> Result<bool, StorageError> {
    match connect_existing(path)?.pragma_query(None, "schema_version", |_| Ok(())) {
        Err(error) if error.sqlite_error_code() == Some(ErrorCode::NotADatabase) => Ok(false),
        result => Ok(result.map(|()| true)?),
    }
}

/// A file that holds only [`LightClient::to_bytes`]. A process that opens it waits for the one that has it open.
pub struct StateFile {
    path: PathBuf,
    _lock: FileLock,
}

impl StateFile {
    /// Creates the file `path` with the state `light_client`.
    ///
    /// # Errors
    /// Returns [`StorageError`] if `path` exists, because replacing a state could lower its height, or is not writable.
    pub fn create(path: &Path, light_client: &LightClient) -> Result<Self, StorageError> {
        let file = Self { path: path.into(), _lock: FileLock::acquire(path)? };
        if path.exists() {
            return Err(to_io_error(path)(io::Error::new(io::ErrorKind::AlreadyExists, "the file already exists")));
        }
        file.save_light_client(light_client)?;
        Ok(file)
    }
}

impl StateStore for StateFile {
    fn load_light_client(&self) -> Result<LightClient, StorageError> {
        read_light_client(&self.path)
    }

    fn save_light_client(&self, light_client: &LightClient) -> Result<(), StorageError> {
        write_file_atomically(&self.path, &light_client.to_bytes())
    }
}

/// Returns the content of the state, proof, checkpoint or genesis file `path`.
///
/// # Errors
/// Returns [`StorageError::Io`] if the file is unreadable, or larger than any valid file of those kinds.
pub fn read_small_file(path: &Path) -> Result<Vec<u8>, StorageError> {
    let read_bytes = || {
        let mut bytes = Vec::new();
        match File::open(path)?.take(MAX_SMALL_FILE_SIZE + 1).read_to_end(&mut bytes)? as u64 {
            0..=MAX_SMALL_FILE_SIZE => Ok(bytes),
            _ => Err(io::Error::other(format!("the file exceeds the limit of {MAX_SMALL_FILE_SIZE} bytes"))),
        }
    };
    read_bytes().map_err(to_io_error(path))
}

/// Replaces `path` with `bytes`, so that a crash or a power loss leaves either the old or the new content.
///
/// # Errors
/// Returns [`StorageError::Io`] if `path` exists and is not a regular file, or if a write, a sync or the rename fails.
pub fn write_file_atomically(path: &Path, bytes: &[u8]) -> Result<(), StorageError> {
    let write_bytes = || {
        // The rename would replace a symbolic link or a device instead of writing to it.
        let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
        let is_replaceable = path.is_file() || path.symlink_metadata().is_err();
        let directory = path.parent().filter(|_| is_replaceable).ok_or(io::Error::other("not a regular file"))?;
        let mut file = tempfile::Builder::new().permissions(Permissions::from_mode(0o666)).tempfile_in(directory)?;
        file.write_all(bytes)?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        File::open(directory)?.sync_all()
    };
    write_bytes().map_err(to_io_error(path))
}

fn to_io_error(path: &Path) -> impl FnOnce(io::Error) -> StorageError {
    |cause| StorageError::Io { path: path.into(), cause }
}

/// An exclusive lock for a file, held on a sibling with the suffix `.lock`. The system releases it after a crash.
pub(crate) struct FileLock(File);

impl FileLock {
    fn open_unlocked(path: &Path) -> Result<Self, StorageError> {
        // Resolving symbolic links gives every name of a file the same lock.
        let lock_path = path.canonicalize().unwrap_or_else(|_| path.into()).with_added_extension("lock");
        File::options().create(true).append(true).open(lock_path).map(Self).map_err(to_io_error(path))
    }

    fn acquire(path: &Path) -> Result<Self, StorageError> {
        let lock = Self::open_unlocked(path)?;
        lock.0.lock().map_err(to_io_error(path))?;
        Ok(lock)
    }

    pub(crate) fn try_acquire(path: &Path) -> Result<Self, StorageError> {
        let lock = Self::open_unlocked(path)?;
        match lock.0.try_lock() {
            Ok(()) => Ok(lock),
            Err(TryLockError::WouldBlock) => Err(StorageError::Locked(path.into())),
            Err(TryLockError::Error(cause)) => Err(to_io_error(path)(cause)),
        }
    }
}

/// The `application_id` in the header of a database.
#[derive(Clone, Copy)]
pub(crate) enum DatabaseKind {
    Consumer = 0x5449_4c43,
    PaymentJournal = 0x5449_4c4a,
}

fn connect_existing(path: &Path) -> Result<Connection, StorageError> {
    Ok(Connection::open_with_flags(path.canonicalize().map_err(to_io_error(path))?, OpenFlags::SQLITE_OPEN_READ_WRITE)?)
}

pub(crate) fn open_database(path: &Path, kind: DatabaseKind) -> Result<Connection, StorageError> {
    configure_database(connect_existing(path)?, kind)
}

/// Opens the database at `path`. If it is empty, `initialize` fills it in one transaction.
pub(crate) fn open_or_create_database(
    path: &Path,
    kind: DatabaseKind,
    initialize: impl FnOnce(&Connection) -> rusqlite::Result<()>,
) -> Result<Connection, StorageError> {
    // In an absolute path, SQLite gives no special meaning to a name such as `:memory:` or `file:name`.
    let absolute_path = std::path::absolute(path).map_err(to_io_error(path))?;
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_CREATE;
    let connection = Connection::open_with_flags(absolute_path, flags)?;
    let transaction = begin_write(&connection)?;
    if transaction.query_row("SELECT count(*) = 0 FROM sqlite_schema", [], |row| row.get(0))? {
        transaction.pragma_update(None, "application_id", kind as i32)?;
        transaction.pragma_update(None, "user_version", DATABASE_FORMAT_VERSION)?;
        initialize(&transaction)?;
    }
    transaction.commit()?;
    configure_database(connection, kind)
}

fn configure_database(connection: Connection, kind: DatabaseKind) -> Result<Connection, StorageError> {
    let read_pragma = |name| connection.pragma_query_value(None, name, |row| row.get::<_, i32>(0));
    check_field("application_id", read_pragma("application_id")?, kind as i32)?;
    check_field("format version", read_pragma("user_version")?, DATABASE_FORMAT_VERSION)?;
    // FULL syncs the write-ahead log in every commit, so that a commit survives a power loss.
    connection.execute_batch("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;")?;
    Ok(connection)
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
