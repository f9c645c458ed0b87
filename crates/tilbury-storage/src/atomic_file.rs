//! Files that are replaced as a whole: format prefix, payload, CRC-32 of both.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use crate::directory::{get_temporary_path, publish_file};
use crate::error::{IoContext, Result, ignore_not_found};
use crate::format::FORMAT_PREFIX_SIZE;
use crate::{FileFormat, StorageError};

/// Replaces the file at `path` with `payload` durably. After a crash the file has the old or the new payload.
///
/// The directory must exist, and the caller must exclude concurrent writers of `path`.
///
/// # Errors
/// Returns [`StorageError::DiskFull`] or [`StorageError::Io`].
pub fn write_atomic_file(path: &Path, format: FileFormat, payload: &[u8]) -> Result<()> {
    let mut bytes = format.to_prefix();
    bytes.extend_from_slice(payload);
    bytes.extend_from_slice(&crc32fast::hash(&bytes).to_le_bytes());
    let temporary_path = get_temporary_path(path);
    let mut file = File::create(&temporary_path).add_context("create", &temporary_path)?;
    file.write_all(&bytes).add_context("write", &temporary_path)?;
    publish_file(&file, path)
}

/// Returns the payload that [`write_atomic_file`] stored at `path`, or `None` if the file does not exist.
///
/// # Errors
/// Returns [`StorageError::Corrupt`], [`StorageError::UnsupportedVersion`] or [`StorageError::Io`].
pub fn read_atomic_file(path: &Path, format: FileFormat) -> Result<Option<Vec<u8>>> {
    let Some(bytes) = ignore_not_found(fs::read(path).add_context("read", path))? else { return Ok(None) };
    let (content, _) = (bytes.split_last_chunk())
        .filter(|(content, checksum)| crc32fast::hash(content).to_le_bytes() == **checksum)
        .ok_or_else(|| StorageError::new_corrupt(path, 0, "checksum mismatch"))?;
    format.check_prefix(path, content)?;
    Ok(Some(content[FORMAT_PREFIX_SIZE..].to_vec()))
}
