//! A node's real block log, in a temporary directory. A power loss tears its files, and the log's own recovery decides what survives.

use std::fs;

use rand::RngExt;
use tempfile::TempDir;
use tilbury_storage::{BlockLog, RecoveredLog};
use tilbury_types::ChainId;

use crate::Random;

/// A segment of this size holds a few blocks.
const SEGMENT_SIZE: u64 = 32 << 10;
const SECTOR_SIZE: usize = 512;
/// The offset of `synced_length` in a record file.
const SYNCED_LENGTH_OFFSET: usize = 12;

pub(super) struct LogFiles {
    pub(super) log: BlockLog,
    chain_id: ChainId,
    directory: TempDir,
}

impl LogFiles {
    pub(super) fn new(chain_id: ChainId) -> Self {
        Self::open_directory(tempfile::tempdir().expect("the temporary directory is writable"), chain_id).0
    }

    fn open_directory(directory: TempDir, chain_id: ChainId) -> (Self, RecoveredLog) {
        let (log, recovered) = BlockLog::open(directory.path(), chain_id, SEGMENT_SIZE).expect("the block log opens");
        (Self { log, chain_id, directory }, recovered)
    }

    /// Truncates the unsynced part of each segment, zeroes some of its sectors, and opens the log again.
    pub(super) fn cut_power(self, random: &mut Random) -> (Self, RecoveredLog) {
        drop(self.log);
        let entries = fs::read_dir(&self.directory).expect("the directory exists");
        let mut paths = Vec::from_iter(entries.map(|entry| entry.expect("the directory is readable").path()));
        paths.sort();
        for path in paths.iter().filter(|path| path.extension().is_some_and(|extension| extension == "log")) {
            let mut bytes = fs::read(path).expect("the segment is readable");
            let field = bytes[SYNCED_LENGTH_OFFSET..].first_chunk().expect("the segment has a header");
            let synced_length = u64::from_le_bytes(*field) as usize;
            bytes.truncate(random.random_range(synced_length..=bytes.len()));
            for (index, sector) in bytes.chunks_mut(SECTOR_SIZE).enumerate().skip(synced_length / SECTOR_SIZE) {
                if random.random_ratio(1, 8) {
                    sector[synced_length.saturating_sub(index * SECTOR_SIZE)..].fill(0);
                }
            }
            fs::write(path, bytes).expect("the segment is writable");
        }
        Self::open_directory(self.directory, self.chain_id)
    }
}
