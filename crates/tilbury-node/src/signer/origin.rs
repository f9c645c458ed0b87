//! Detects that the signer directory is a copy, such as a restored backup.
//!
//! The file `origin` stores the identity of the directory's lock file, which no process replaces. A block-level snapshot of
//! the volume keeps that identity, so it is not detected. Releases up to 0.4.0 wrote no such file. Their directory is a
//! copy if the lock file was created after the last final block.

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_storage::{FileFormat, StorageError, read_atomic_file, write_atomic_file};
use tilbury_types::{decode, encode};

use super::{get_signer_directory, get_signer_path};
use crate::{NodeConfig, NodeError, get_time_ms};

const FORMAT: FileFormat = FileFormat { magic: *b"TLBYORIG", version: 1 };

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Origin {
    file_id: String,
    copy_time_ms: Option<u64>,
}

/// Returns the Unix time at which the signer directory was first found to be a copy, and stores it if that is now.
pub(crate) fn detect_copy(config: &NodeConfig) -> Result<Option<u64>, NodeError> {
    record_origin(config, true)
}

/// As [`detect_copy`]. Without `may_have_signed`, a directory that has no `origin` yet is an original.
pub(super) fn record_origin(config: &NodeConfig, may_have_signed: bool) -> Result<Option<u64>, NodeError> {
    let (path, lock_path) =
        (get_signer_directory(config).join("origin"), get_signer_path(config).with_added_extension("lock"));
    let file_id = match tilbury_files::read_file_id(&lock_path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(None),
        result => result.map_err(|error| NodeError::from_file(&lock_path, error))?,
    };
    // A damaged file matches no identity.
    let stored: Option<Origin> = match read_atomic_file(&path, FORMAT) {
        Err(StorageError::Corrupt { .. }) => Some(Origin::default()),
        result => result?.map(|bytes| decode(&bytes).unwrap_or_default()),
    };
    let copy_time_ms = match stored {
        Some(origin) if origin.file_id == file_id => return Ok(origin.copy_time_ms),
        Some(_) => {
            tracing::warn!("the signer directory is a copy, so it can lack signatures of the original");
            Some(get_time_ms())
        }
        None => tilbury_files::read_creation_time(&lock_path)
            .map_err(|error| NodeError::from_file(&lock_path, error))?
            .filter(|_| may_have_signed)
            .map(|time| get_time_ms().min(time.as_millis().try_into().unwrap_or(u64::MAX))),
    };
    write_atomic_file(&path, FORMAT, &encode(&Origin { file_id, copy_time_ms }))?;
    Ok(copy_time_ms)
}
