//! The webhook's files of formats 2 and 3.
//!
//! Their ID of a payment was its sequence number, plus an offset for each chain in format 3. A delivery can be repeated after
//! the upgrade, so every payment that those releases can have delivered keeps that ID. If the files do not show which those
//! are, the user must.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use rusqlite::Connection;
use tilbury_client::get_unix_time_ms;

use super::side_files::read_marker_directory;
use crate::error::StorageError;
use crate::payment::LaneId;
use crate::tables::consumer_row::read_lane_id;
use crate::tables::ranges::read_first_unprocessed_sequence;

#[derive(serde::Deserialize)]
struct OffsetRecord {
    /// `None` if the lane has run without a webhook since before its first payment.
    id_offset: Option<u64>,
}

/// Every name of a database has the same position file, unless a symbolic link has its own.
fn find_position_path(database_path: &Path) -> PathBuf {
    Some(database_path.with_added_extension("webhook"))
        .filter(|path| path.exists())
        .unwrap_or_else(|| tilbury_files::get_lock_path(database_path).with_extension("webhook"))
}

/// Returns the result of `parse_text` for the file `path`, if that exists.
fn read_optional_file<T>(
    path: &Path,
    parse_text: impl FnOnce(&str) -> io::Result<T>,
) -> Result<Option<T>, StorageError> {
    match std::fs::read_to_string(path) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(None),
        result => result.and_then(|text| parse_text(text.trim())).map(Some).map_err(StorageError::from_io(path)),
    }
}

/// Copies the position and the IDs of the webhook into `database`, whose file `path` had the format `previous_version`.
pub(super) fn import_files(
    database: &Connection,
    path: &Path,
    previous_version: usize,
    is_copied_file: bool,
) -> Result<(), StorageError> {
    let LaneId { chain_id, address, lane } = read_lane_id(database)?;
    let (lane_name, first_unprocessed) =
        (format!("{chain_id} {address} {lane}"), read_first_unprocessed_sequence(database)?);
    let next_sequence = read_optional_file(&find_position_path(path), |text| {
        // Format 2 stored the number alone.
        let (number, stored_name) = text.split_once(' ').unwrap_or((text, &lane_name));
        let sequence: u64 = number.parse().map_err(io::Error::other)?;
        Ok(if stored_name == lane_name && sequence <= first_unprocessed { sequence } else { 1 })
    })?;
    let record = match previous_version {
        1 => return Ok(()),
        2 => None,
        _ => read_offset_record(database, path, &format!("{chain_id}.{address}.{lane}.webhook-ids"))?,
    };
    let id_offset = record.as_ref().and_then(|record| record.id_offset);
    let has_webhook = next_sequence.is_some() || id_offset.is_some();
    let unknown_id_end_ms = if is_copied_file && (has_webhook || record.is_none()) {
        // The original can have delivered later payments with either release, and a copy can lack the webhook's files.
        get_unix_time_ms()
    } else if previous_version == 2 && !has_webhook {
        // Format 2 does not show whether a webhook's position was deleted.
        database.query_row("SELECT coalesce(max(timestamp_ms) + 1, 1) FROM payments", [], |row| row.get(0))?
    } else {
        0
    };
    let update = "UPDATE webhook SET next_sequence = ?, numeric_id_offset = coalesce(?, 0), unknown_id_end_ms = ?, \
                  numeric_id_end_sequence = iif(?, (SELECT next_sequence FROM consumer), 0)";
    Ok(database.execute(update, (next_sequence, id_offset, unknown_id_end_ms, has_webhook)).map(drop)?)
}

/// Reads the two copies of `file_name`. They are not deleted, because the lane's backups in format 3 need them too.
fn read_offset_record(
    database: &Connection,
    path: &Path,
    file_name: &str,
) -> Result<Option<OffsetRecord>, StorageError> {
    let read_record = |path: PathBuf| read_optional_file(&path, |text| Ok(serde_json::from_str::<OffsetRecord>(text)?));
    let first_record = read_record(tilbury_files::get_lock_path(path).with_file_name(file_name))?;
    let second_record = match read_marker_directory(database)?.map(|directory| read_record(directory.join(file_name))) {
        // That directory belongs to the consumer's user, and another user can convert the database.
        Some(Err(StorageError::Io { cause, .. })) if cause.kind() == ErrorKind::PermissionDenied => None,
        result => result.transpose()?.flatten(),
    };
    Ok(first_record.into_iter().chain(second_record).max_by_key(|record| record.id_offset))
}

/// Deletes the imported position of the database `path`. A file that remains is ignored.
pub(super) fn delete_position_file(path: &Path) {
    let _ = std::fs::remove_file(find_position_path(path));
}
