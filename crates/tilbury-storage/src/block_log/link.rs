//! Hard links that keep a stored block readable after the log's directory is deleted.

use std::path::{Path, PathBuf};

use tilbury_types::{BlockId, ChainId};

use super::reader::read_block_record;
use super::segment::{SEGMENT_FORMAT, get_segment_path};
use super::{BlockLog, StoredBlock};
use crate::RecordReader;
use crate::directory::sync_parent;
use crate::error::{IoContext, Result};

/// The position of a block in a segment of the log, or in a hard link to that segment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockPosition {
    /// The segment.
    pub path: PathBuf,
    /// The offset of the block's record.
    pub offset: u64,
}

impl BlockLog {
    /// Returns the position of the unfinalized block `id`, which is durable after the next [`Self::sync`].
    pub fn locate_block(&self, id: &BlockId) -> Option<BlockPosition> {
        let location = self.active.next_header.unfinalized_blocks.get(id)?;
        let path = get_segment_path(&self.reader.directory, location.segment_number);
        Some(BlockPosition { path, offset: location.offset })
    }
}

impl BlockPosition {
    /// Durably creates `link_path` as another name of the segment.
    ///
    /// # Errors
    /// Returns [`crate::StorageError::Io`], for example if `link_path` exists or is on another file system.
    pub fn create_link(&self, link_path: &Path) -> Result<()> {
        std::fs::hard_link(&self.path, link_path).add_context("link", link_path)?;
        sync_parent(link_path)
    }

    /// Reads the block with its batches. The checksums of those records are all that it trusts of the file.
    ///
    /// # Errors
    /// Returns [`crate::StorageError`] if the file is missing, or one of the records is damaged or was never synced.
    pub fn read_block(&self, chain_id: &ChainId) -> Result<StoredBlock> {
        read_block_record(chain_id, &RecordReader::open_with_unsynced(&self.path, SEGMENT_FORMAT)?, self.offset)
    }
}
