//! Copies of the log that outlast [`BlockLog::reset`], for the blocks that a gateway has yet to upload.

use std::fs;
use std::path::PathBuf;

use super::segment::{get_index_path, get_segment_path};
use super::{BlockLog, BlockLogReader};
use crate::directory::{get_numbered_path, list_file_numbers, sync_parent};
use crate::error::{IoContext, Result, ignore_not_found};

const COPY_EXTENSION: &str = "unarchived";
/// The directory of a copy that is being created or removed. Each has its own, because different threads do that.
const NEW_COPY_NAME: &str = "new-copy";
const REMOVED_COPY_NAME: &str = "removed-copy";

/// A directory that [`BlockLog::create_copy`] has created.
#[derive(Debug)]
pub struct BlockLogCopy(BlockLog);

impl BlockLog {
    /// Atomically and durably copies the log to a directory within its own. The sealed segments are hard links. An archive node's
    /// log needs no copy, because it refuses a reset.
    ///
    /// # Errors
    /// Returns the write failure.
    pub fn create_copy(&mut self) -> Result<()> {
        if self.reader.catalog.read().archive_start_height.is_some() {
            return Ok(());
        }
        self.sync_and_seal(0)?;
        let (directory, copy_directory) = (&self.reader.directory, self.reader.directory.join(NEW_COPY_NAME));
        ignore_not_found(fs::remove_dir_all(&copy_directory).add_context("remove", &copy_directory))?;
        fs::create_dir(&copy_directory).add_context("create", &copy_directory)?;
        let first_number = self.reader.catalog.read().get_first_segment().number;
        for number in first_number..self.active.number {
            for get_path in [get_segment_path, get_index_path] {
                let path = get_path(&copy_directory, number);
                fs::hard_link(get_path(directory, number), &path).add_context("link", &path)?;
            }
        }
        // Opening a log writes to its active segment, so that one is not shared.
        let path = get_segment_path(&copy_directory, self.active.number);
        fs::copy(get_segment_path(directory, self.active.number), &path).add_context("create", &path)?;
        fs::File::open(&path).and_then(|file| file.sync_all()).add_context("fsync", &path)?;
        sync_parent(&path)?;
        let numbers = list_file_numbers(directory, COPY_EXTENSION)?;
        let path = get_numbered_path(directory, numbers.last().map_or(0, |number| number + 1), COPY_EXTENSION);
        fs::rename(&copy_directory, &path).add_context("rename", &copy_directory)?;
        sync_parent(&path)
    }
}

impl BlockLogReader {
    /// Returns the numbers of the log's copies, in ascending order.
    ///
    /// # Errors
    /// Returns [`crate::StorageError::Io`] if the directory is unreadable.
    pub fn list_copies(&self) -> Result<Vec<u64>> {
        list_file_numbers(&self.directory, COPY_EXTENSION)
    }

    /// Opens the copy `number`, which is one of [`Self::list_copies`].
    ///
    /// # Errors
    /// As [`BlockLog::open`].
    pub fn open_copy(&self, number: u64) -> Result<BlockLogCopy> {
        let directory = get_numbered_path(&self.directory, number, COPY_EXTENSION);
        Ok(BlockLogCopy(BlockLog::open(&directory, self.chain_id, u64::MAX)?.0))
    }
}

impl BlockLogCopy {
    /// Returns the reader of its blocks.
    pub fn get_reader(&self) -> &BlockLogReader {
        self.0.get_reader()
    }

    /// Removes the copy atomically.
    ///
    /// # Errors
    /// Returns [`crate::StorageError::Io`] if its directory cannot be removed.
    pub fn remove_directory(self) -> Result<()> {
        let directory = PathBuf::from(&*self.0.reader.directory);
        let removed_directory = directory.with_file_name(REMOVED_COPY_NAME);
        drop(self);
        let remove_files = || fs::remove_dir_all(&removed_directory).add_context("remove", &removed_directory);
        ignore_not_found(remove_files())?;
        fs::rename(&directory, &removed_directory).add_context("rename", &directory)?;
        remove_files()
    }
}
