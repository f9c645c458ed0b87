//! The number that a webhook adds to each sequence number to form its ID.
//!
//! Sequence numbers start at 1 on every chain, so a receiver that has served the lane on another chain would drop new
//! payments as repeats. A file for each chain and lane names the offset and the receivers. An offset never changes,
//! because a repeated delivery must keep its ID.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use rusqlite::Connection;

use crate::consumer::{read_first_unprocessed_sequence, read_lane_id, read_version};
use tilbury_client::{StorageError, write_file_atomically};

/// The distance between the offsets of two chains. IDs keep rising, and stay exact in a JavaScript number.
const OFFSET_STEP: u64 = 1_000_000_000_000;

#[derive(serde::Serialize, serde::Deserialize)]
struct OffsetRecord {
    /// `None` if the lane has run without a webhook since before its first payment.
    id_offset: Option<u64>,
    /// A digest of each URL and each secret with which the webhook has run.
    receiver_digests: BTreeSet<String>,
}

/// Returns the records in `directory` whose file names end with `lane_suffix`.
fn read_offset_records(directory: &Path, lane_suffix: &str) -> Result<Vec<(PathBuf, OffsetRecord)>, StorageError> {
    let entries = match std::fs::read_dir(directory).and_then(Iterator::collect::<io::Result<Vec<_>>>) {
        Err(error)
            if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory | ErrorKind::PermissionDenied) =>
        {
            Vec::new()
        }
        result => result.map_err(StorageError::from_io(directory))?,
    };
    let read_record = |path: PathBuf| {
        let record = std::fs::read(&path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?));
        Ok((path.clone(), record.map_err(StorageError::from_io(&path))?))
    };
    let paths = entries.iter().map(std::fs::DirEntry::path);
    paths.filter(|path| path.to_string_lossy().ends_with(lane_suffix)).map(read_record).collect()
}

/// Returns the offset for `database`, whose file is `database_path`. It first stores that offset with
/// `receiver_digests`, beside the database and in the directory of its second marker. Without digests, it decides
/// no offset, and only records that a lane with a webhook on another chain has delivered nothing on this one.
pub(super) fn assign_id_offset(
    database: &Connection,
    database_path: &Path,
    receiver_digests: BTreeSet<String>,
) -> Result<u64, StorageError> {
    if read_version(database)? < 3 {
        return Ok(0);
    }
    let (chain_id, address, lane) = read_lane_id(database)?;
    let lane_suffix = format!(".{address}.{lane}.webhook-ids");
    let file_name = format!("{chain_id}{lane_suffix}");
    let database_directory = tilbury_files::get_lock_path(database_path).with_file_name("");
    let marker_directory: Option<Vec<u8>> =
        database.query_row("SELECT marker_directory FROM consumer", [], |row| row.get(0))?;
    let marker_directory = marker_directory.map(|bytes| PathBuf::from(OsString::from_vec(bytes)));

    let mut records = Vec::new();
    for directory in marker_directory.iter().chain([&database_directory]) {
        records.append(&mut read_offset_records(directory, &lane_suffix)?);
    }
    let is_receiver_reused = records.iter().any(|(_, it)| !it.receiver_digests.is_disjoint(&receiver_digests));
    let max_offset = records.iter().filter_map(|(_, it)| it.id_offset).max();
    records.retain(|(path, _)| path.ends_with(&file_name));
    // Version 0.2.0 stored no record, and can have delivered any processed payment without an offset.
    let is_history_known = !records.is_empty() || read_first_unprocessed_sequence(database)? == 1;
    let id_offset = if receiver_digests.is_empty() {
        if max_offset.is_none() || !records.is_empty() || !is_history_known {
            return Ok(0);
        }
        None
    } else {
        let new_offset = max_offset.filter(|_| is_receiver_reused && is_history_known).map_or(0, |it| it + OFFSET_STEP);
        records.iter().filter_map(|(_, it)| it.id_offset).max().or(Some(new_offset))
    };
    let stored_digests = records.into_iter().flat_map(|(_, it)| it.receiver_digests);
    let record = OffsetRecord { id_offset, receiver_digests: stored_digests.chain(receiver_digests).collect() };
    let bytes = serde_json::to_vec(&record).expect("every key is a string");
    write_file_atomically(&database_directory.join(&file_name), &bytes)?;
    if let Some(directory) = marker_directory {
        // The consumer reports a directory that is not writable.
        let _ = write_file_atomically(&directory.join(&file_name), &bytes);
    }
    Ok(id_offset.unwrap_or(0))
}
