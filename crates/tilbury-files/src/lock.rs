//! Exclusion between processes.

use std::fs::{File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

/// Returns the lock file that guards `path`: a sibling with the added extension `.lock`.
///
/// Symbolic links are resolved, so that every name of a file has the same lock.
pub fn get_lock_path(path: &Path) -> PathBuf {
    path.canonicalize().unwrap_or_else(|_| path.into()).with_added_extension("lock")
}

/// An exclusive advisory lock. The operating system releases it when the value is dropped or the process ends.
#[derive(Debug)]
pub struct FileLock {
    file: File,
}

impl FileLock {
    fn open_unlocked(lock_path: &Path) -> io::Result<Self> {
        Ok(Self { file: File::options().create(true).append(true).open(lock_path)? })
    }

    /// Locks the file `lock_path`, which is created if necessary, and waits while the lock is held.
    ///
    /// # Errors
    /// Returns the error of opening or locking `lock_path`, or [`io::ErrorKind::TimedOut`] after the timeout of
    /// [`crate::set_lock_timeout`].
    pub fn acquire(lock_path: &Path) -> io::Result<Self> {
        for attempt_index in 0.. {
            match Self::try_acquire(lock_path)? {
                Some(lock) => return Ok(lock),
                None if crate::wait_for_lock_retry(crate::LockedFile(lock_path.into()), attempt_index) => {}
                None => break,
            }
        }
        Err(io::Error::new(io::ErrorKind::TimedOut, "timed out while another process held the lock"))
    }

    /// As [`FileLock::acquire`], but returns `None` if the lock is held.
    ///
    /// # Errors
    /// Returns the error of opening or locking `lock_path`.
    pub fn try_acquire(lock_path: &Path) -> io::Result<Option<Self>> {
        let lock = Self::open_unlocked(lock_path)?;
        match lock.file.try_lock() {
            Ok(()) => Ok(Some(lock)),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }
}

impl Drop for FileLock {
    fn drop(&mut self) {
        // Closing does not unlock while a child of another thread has a copy of the descriptor, as it does until its `exec`.
        let _ = self.file.unlock();
    }
}

#[cfg(test)]
mod tests {
    use super::FileLock;

    #[test]
    fn drop_releases_a_lock_whose_descriptor_is_duplicated() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file.lock");
        let lock = FileLock::acquire(&path).unwrap();
        let _duplicate = lock.file.try_clone().unwrap();
        drop(lock);
        assert!(FileLock::try_acquire(&path).unwrap().is_some());
    }
}
