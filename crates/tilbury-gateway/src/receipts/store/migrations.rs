//! Adds the files that a store of an earlier release lacks.

use std::collections::BTreeMap;
use std::path::Path;

use itertools::Itertools;
use tilbury_storage::{list_file_numbers, lock_directory};

use super::complete_segments::{get_lengths_path, ignore_damage, write_lengths};
use super::segment::{EXTENSION, Result, open_synced_segment};

/// Records each sealed segment of at least `segment_size` bytes as complete, unless the store in `directory` has stored
/// lengths. Opening would otherwise read the whole log.
pub(crate) fn add_segment_lengths(directory: &Path, segment_size: u64) -> Result<()> {
    let (_lock, path) = (lock_directory(directory)?, get_lengths_path(directory));
    if path.exists() {
        return Ok(());
    }
    let mut lengths = BTreeMap::new();
    for number in list_file_numbers(directory, EXTENSION)?.into_iter().dropping_back(1) {
        let length = ignore_damage(open_synced_segment(directory, number))?.map(|file| file.get_length());
        lengths.extend(length.filter(|length| *length >= segment_size).map(|length| (number, length)));
    }
    write_lengths(&path, &lengths)
}
