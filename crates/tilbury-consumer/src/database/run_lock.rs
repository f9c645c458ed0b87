//! Shows other processes that the run which a database names has not ended.
//!
//! A consumer takes this lock after it has committed its run ID. So if the lock is held, a later read of the database returns the
//! ID of a process that has run on this very file, and never one that a backup has brought along.

use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use tilbury_files::FileLock;

fn get_run_lock_path(database_path: &Path) -> PathBuf {
    tilbury_files::get_lock_path(database_path).with_extension("run")
}

/// Takes the lock of the database `database_path`. It waits only for concurrent calls of [`is_consumer_running`].
pub(super) fn acquire_run_lock(database_path: &Path) -> io::Result<FileLock> {
    FileLock::acquire(&get_run_lock_path(database_path))
}

/// Returns whether a consumer holds the lock of the database `database_path`.
pub(crate) fn is_consumer_running(database_path: &Path) -> io::Result<bool> {
    let file = match File::open(get_run_lock_path(database_path)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
        result => result?,
    };
    // The lock is shared, so that two callers do not take each other for a consumer.
    match file.try_lock_shared() {
        Ok(()) => file.unlock().map(|()| false),
        Err(TryLockError::WouldBlock) => Ok(true),
        Err(TryLockError::Error(error)) => Err(error),
    }
}
