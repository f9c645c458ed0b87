//! Locks, durable renames and numbered files.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use tilbury_files::{FileLock, TEMPORARY_EXTENSION};

use crate::StorageError;
use crate::error::{IoContext, Result};

/// Creates and locks a store's `directory`, and removes the temporary files of an earlier process.
///
/// The directory's entries are durable on return, even if that process ended between a rename and its fsync.
///
/// # Errors
/// Returns [`StorageError::Locked`] if the lock is held.
pub fn lock_directory(directory: &Path) -> Result<FileLock> {
    lock_parent_directory(&directory.join("lock"))
}

/// As [`lock_directory`], for the directory of the lock file `lock_path`.
pub(crate) fn lock_parent_directory(lock_path: &Path) -> Result<FileLock> {
    let directory = lock_path.parent().expect("lock_path names a file in a directory");
    tilbury_files::create_directory(directory).add_context("create", directory)?;
    let lock = FileLock::try_acquire(lock_path).add_context("lock", lock_path)?;
    let lock = lock.ok_or_else(|| StorageError::Locked(lock_path.into()))?;
    list_files(directory, TEMPORARY_EXTENSION)?.iter().try_for_each(|path| remove_file(path))?;
    [lock_path, directory].into_iter().try_for_each(sync_parent)?;
    Ok(lock)
}

/// Makes the directory entry of `path`, or its removal, durable.
pub(crate) fn sync_parent(path: &Path) -> Result<()> {
    tilbury_files::sync_parent(path).add_context("fsync the directory of", path)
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
