//! Locks, durable renames and numbered files.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};

use crate::StorageError;
use crate::error::{IoContext, Result};

const TEMPORARY_EXTENSION: &str = "tmp";

/// An exclusive advisory lock. The operating system releases it when the value is dropped or the process ends.
#[derive(Debug)]
pub struct FileLock {
    _file: File,
}

impl FileLock {
    /// Locks the file at `path`, creating it and its directory if necessary.
    ///
    /// # Errors
    /// Returns [`StorageError::Locked`] if the lock is held.
    pub fn acquire(path: &Path) -> Result<Self> {
        create_directory(get_parent(path))?;
        let file = File::options().create(true).append(true).open(path).add_context("open", path)?;
        match file.try_lock() {
            Ok(()) => Ok(Self { _file: file }),
            Err(TryLockError::WouldBlock) => Err(StorageError::Locked(path.into())),
            Err(TryLockError::Error(cause)) => Err(cause).add_context("lock", path),
        }
    }
}

/// Creates and locks a store's `directory`, and removes the temporary files of an earlier process.
pub fn lock_directory(directory: &Path) -> Result<FileLock> {
    let lock = FileLock::acquire(&directory.join("lock"))?;
    list_files(directory, TEMPORARY_EXTENSION)?.iter().try_for_each(|path| remove_file(path))?;
    Ok(lock)
}

/// Creates `directory` and its missing ancestors durably.
fn create_directory(directory: &Path) -> Result<()> {
    let missing_directories: Vec<_> =
        directory.ancestors().take_while(|path| !path.as_os_str().is_empty() && !path.exists()).collect();
    fs::create_dir_all(directory).add_context("create", directory)?;
    missing_directories.into_iter().try_for_each(sync_parent)
}

fn get_parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Makes the directory entry of `path`, or its removal, durable.
pub(crate) fn sync_parent(path: &Path) -> Result<()> {
    let directory = get_parent(path);
    File::open(directory).and_then(|file| file.sync_all()).add_context("fsync", directory)
}

/// Returns the path at which the file `path` is written before [`publish_file`].
pub(crate) fn get_temporary_path(path: &Path) -> PathBuf {
    path.with_added_extension(TEMPORARY_EXTENSION)
}

/// Syncs `file`, which is at the temporary path of `path`, and renames it to `path` durably.
pub(crate) fn publish_file(file: &File, path: &Path) -> Result<()> {
    let temporary_path = get_temporary_path(path);
    file.sync_data().add_context("fsync", &temporary_path)?;
    fs::rename(&temporary_path, path).add_context("rename", &temporary_path)?;
    sync_parent(path)
}

/// Removes the file at `path` durably.
pub fn remove_file(path: &Path) -> Result<()> {
    // Freeing a large file's blocks takes tens of milliseconds and happens when its last descriptor closes.
    let file = File::open(path).add_context("open", path)?;
    fs::remove_file(path).add_context("remove", path)?;
    sync_parent(path)?;
    std::thread::Builder::new().spawn(move || drop(file)).add_context("start a thread to remove", path)?;
    Ok(())
}

fn list_files(directory: &Path, extension: &str) -> Result<Vec<PathBuf>> {
    let entries = fs::read_dir(directory).add_context("list", directory)?;
    let paths: std::io::Result<Vec<_>> = entries.map(|entry| Ok(entry?.path())).collect();
    let mut paths = paths.add_context("list", directory)?;
    paths.retain(|path| path.extension().is_some_and(|found| found == extension));
    Ok(paths)
}

/// Returns the path of file `number` in `directory`.
pub fn get_numbered_path(directory: &Path, number: u64, extension: &str) -> PathBuf {
    directory.join(format!("{number:012}.{extension}"))
}

/// Returns the numbers of the files that [`get_numbered_path`] names, in ascending order.
pub fn list_file_numbers(directory: &Path, extension: &str) -> Result<Vec<u64>> {
    let paths = list_files(directory, extension)?;
    let mut numbers: Vec<u64> = paths.iter().filter_map(|path| path.file_stem()?.to_str()?.parse().ok()).collect();
    numbers.sort_unstable();
    Ok(numbers)
}
