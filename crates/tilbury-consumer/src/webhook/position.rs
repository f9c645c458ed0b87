//! The file with the next sequence number that a webhook delivers, followed by the chain, account and lane of that number.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use rusqlite::Connection;

use crate::consumer::{read_first_unprocessed_sequence, read_lane_id};
use tilbury_client::{StorageError, write_file_atomically};

pub(crate) struct WebhookPosition {
    pub(super) path: PathBuf,
    lane_name: String,
}

/// Returns the file of the database `database_path`. Every name of a database has the same one, unless a symbolic link
/// already has its own.
fn find_path(database_path: &Path) -> PathBuf {
    Some(database_path.with_added_extension("webhook"))
        .filter(|path| path.exists())
        .unwrap_or_else(|| tilbury_files::get_lock_path(database_path).with_extension("webhook"))
}

impl WebhookPosition {
    /// Returns the position of `database`, whose file is `database_path`.
    pub(crate) fn locate(database: &Connection, database_path: &Path) -> Result<Self, StorageError> {
        let (chain_id, address, lane) = read_lane_id(database)?;
        Ok(Self { path: find_path(database_path), lane_name: format!("{chain_id} {address} {lane}") })
    }

    /// Keeps the new database `database_path` from inheriting a number without a lane, which format 2 stored.
    pub(crate) fn reset_unbound_position(database_path: &Path) -> Result<(), StorageError> {
        let path = find_path(database_path);
        let is_unbound = std::fs::read_to_string(&path).is_ok_and(|text| text.trim().parse::<u64>().is_ok());
        if is_unbound { write_file_atomically(&path, b"1\n") } else { Ok(()) }
    }

    /// Returns the first payment of `database` that may not have been delivered, or `None` if it has no webhook.
    pub(crate) fn read_sequence(&self, database: &Connection) -> Result<Option<u64>, StorageError> {
        let text = match std::fs::read_to_string(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result.map_err(StorageError::from_io(&self.path))?,
        };
        let (number, lane_name) = text.trim().split_once(' ').unwrap_or((text.trim(), &self.lane_name));
        let sequence: u64 = number.parse().map_err(std::io::Error::other).map_err(StorageError::from_io(&self.path))?;
        let is_own = lane_name == self.lane_name && sequence <= read_first_unprocessed_sequence(database)?;
        Ok(Some(if is_own { sequence } else { 1 }))
    }

    pub(crate) fn write_sequence(&self, sequence: u64) -> Result<(), StorageError> {
        write_file_atomically(&self.path, format!("{sequence} {}\n", self.lane_name).as_bytes())
    }
}
