//! Sealed segments that an older copy has replaced, as when a backup is copied over the directory.
//!
//! Such a segment lacks records that its index and the next segment refer to. It is still a valid end of the log, so the node
//! continues from there and downloads only the later blocks. The later segments are kept in a directory of their own.

use std::path::Path;

use super::segment::{INDEX_FORMAT, SegmentHeader, get_index_path, get_segment_path};
use crate::directory::sync_parent;
use crate::error::{IoContext, Result, ignore_not_found};
use crate::row_file::{get_row_count, read_row};
use crate::{RecordReader, StorageError};

const SUPERSEDED_DIRECTORY_NAME: &str = "superseded";

/// Returns whether the sealed segment `number`, of `length` bytes, lacks a record that its index or `next_header` refers to.
pub(super) fn is_outdated(directory: &Path, number: u64, length: u64, next_header: &SegmentHeader) -> bool {
    let read_last_row = |index: RecordReader| read_row::<3>(&index, get_row_count::<3>(&index).saturating_sub(1));
    // The reader of a damaged index reports it.
    let last_row = RecordReader::open(&get_index_path(directory, number), INDEX_FORMAT).and_then(read_last_row);
    matches!(last_row, Ok(Some([_, _, finalized_offset])) if finalized_offset >= length)
        || next_header.unfinalized_blocks.values().any(|block| block.segment_number == number && block.offset >= length)
}

/// Makes the segment `number` the newest one, by moving those up to `last_number`. An interrupted call is repeated at the next start.
///
/// # Errors
/// Returns [`StorageError::Corrupt`] for an archive, whose later blocks may have no other holder.
pub(super) fn supersede_later_segments(directory: &Path, number: u64, last_number: u64) -> Result<()> {
    let segment_path = get_segment_path(directory, number);
    if directory.join(super::archive::FILE_NAME).exists() {
        let reason = "the file is an older copy, which lacks records that later files refer to";
        return Err(StorageError::new_corrupt(&segment_path, super::read_metadata(&segment_path)?.len(), reason));
    }
    let target_directory = directory.join(SUPERSEDED_DIRECTORY_NAME);
    std::fs::create_dir_all(&target_directory).add_context("create", &target_directory)?;
    for later_number in (number + 1..=last_number).rev() {
        for get_path in [get_index_path, get_segment_path] {
            let (path, target_path) = (get_path(directory, later_number), get_path(&target_directory, later_number));
            ignore_not_found(std::fs::rename(&path, &target_path).add_context("rename", &path))?;
            sync_parent(&target_path)?;
            sync_parent(&path)?;
        }
    }
    Ok(())
}
