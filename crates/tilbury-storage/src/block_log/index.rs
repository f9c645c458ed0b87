//! The index file of a sealed segment. It is derived from that segment, so a lost one is written again.

use std::path::Path;

use super::segment::{ActiveSegment, INDEX_FORMAT, IndexRow, SegmentHeader, get_index_path};
use crate::error::Result;
use crate::row_file::append_rows;
use crate::{RecordFile, StorageError};

/// Durably writes the index of segment `number`, and returns its size.
pub(super) fn write_index(directory: &Path, number: u64, rows: &[IndexRow]) -> Result<u64> {
    let mut index = RecordFile::create_unpublished(&get_index_path(directory, number), INDEX_FORMAT)?;
    append_rows(&mut index, rows)?;
    index.publish()?;
    Ok(index.get_reader().get_length())
}

/// Writes the lost index of the sealed segment `number`, whose successor starts with `next_header`.
/// Returns `false` if the segment is damaged, or is an older copy that lacks some of its records.
pub(super) fn rebuild_index(directory: &Path, number: u64, next_header: &SegmentHeader) -> Result<bool> {
    let segment = match ActiveSegment::recover(directory, number) {
        Err(StorageError::Corrupt { .. }) => return Ok(false),
        result => result?,
    };
    // Sealing copies the state after the segment's last record to its successor.
    if segment.next_header != *next_header {
        return Ok(false);
    }
    write_index(directory, number, &segment.new_rows)?;
    Ok(true)
}
