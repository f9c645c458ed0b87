//! Finds the blocks that a log has lost: with a whole segment, or with the end of one that an older copy has replaced.
//!
//! A segment does not show that it is complete, and finding its last block reads all of it. So the lengths of the
//! complete ones are stored.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use itertools::Itertools;
use tilbury_storage::{FileFormat, read_atomic_file, write_atomic_file};
use tilbury_types::{Height, decode, encode};

use super::segment::{LogView, Result, get_segment_path, is_damage, read_first_block};

const FORMAT: FileFormat = FileFormat { magic: *b"TLBYRLEN", version: 1 };

pub(super) struct CompleteSegments {
    path: PathBuf,
    /// By segment number.
    lengths: BTreeMap<u64, u64>,
}

/// Converts damage to `None`.
pub(crate) fn ignore_damage<T>(result: Result<Option<T>>) -> Result<Option<T>> {
    result.or_else(|error| if is_damage(&error) { Ok(None) } else { Err(error) })
}

impl CompleteSegments {
    /// Checks the sealed segments of `log`, and also returns the first height after each loss.
    pub(super) fn open(log: &LogView) -> Result<(Self, Vec<Height>)> {
        let path = get_lengths_path(&log.directory);
        let stored: Option<BTreeMap<u64, u64>> =
            ignore_damage(read_atomic_file(&path, FORMAT))?.and_then(|bytes| decode(&bytes).ok());
        let (mut segments, mut resumed_heights) = (Self { path, lengths: BTreeMap::new() }, Vec::new());
        for (&number, &next_number) in log.numbers.iter().tuple_windows() {
            let file = ignore_damage(log.open_segment(number))?.filter(|_| number + 1 == next_number);
            let is_known = |length| stored.as_ref().is_some_and(|it| it.get(&number) == Some(&length));
            let length = file.map(|file| file.get_length());
            let resumed_height = if length.is_some_and(is_known) { None } else { find_loss(log, next_number)? };
            match resumed_height {
                Some(height) => resumed_heights.push(height),
                None => segments.lengths.extend(length.map(|length| (number, length))),
            }
        }
        if stored.as_ref() != Some(&segments.lengths) {
            write_lengths(&segments.path, &segments.lengths)?;
        }
        Ok((segments, resumed_heights))
    }

    /// Records that segment `number` is sealed at `length`, and forgets the segments below `first_number`.
    pub(super) fn add_segment(&mut self, number: u64, length: u64, first_number: u64) -> Result<()> {
        self.lengths = self.lengths.split_off(&first_number);
        self.lengths.insert(number, length);
        write_lengths(&self.path, &self.lengths)
    }
}

pub(crate) fn get_lengths_path(directory: &Path) -> PathBuf {
    directory.join("segment-lengths")
}

pub(crate) fn write_lengths(path: &Path, lengths: &BTreeMap<u64, u64>) -> Result<()> {
    write_atomic_file(path, FORMAT, &encode(lengths))
}

/// Returns the first height of segment `number` if `log` has lost the block that was written before it.
fn find_loss(log: &LogView, number: u64) -> Result<Option<Height>> {
    let read_height = || -> Result<Option<Height>> {
        let first_block = log.open_segment(number)?.map_or(Ok(None), |file| read_first_block(&file))?;
        Ok(first_block.filter(|block| block.contiguous_height < block.height).map(|block| block.height))
    };
    let find_gap = || {
        let Some(height) = read_height()? else { return Ok(None) };
        Ok(log.find_previous_block(height)?.is_none_or(|block| block.height.next() != height).then_some(height))
    };
    // A damaged record fails the reads that reach it, so it denies no receipt.
    let is_lost = log.numbers.binary_search(&(number - 1)).is_err();
    let height = if is_lost { read_height()? } else { ignore_damage(find_gap())? };
    if let Some(Height(height)) = height {
        let path = get_segment_path(&log.directory, number - 1);
        tracing::warn!(path = %path.display(), height, "a receipt segment is lost or incomplete, so its heights count as missing");
    }
    Ok(height)
}
