//! Files that are replaced as a whole: format prefix, payload, CRC-32 of both.

use std::fs;
use std::io::{self, BufWriter, Seek, Write};
use std::path::Path;

use crc32fast::Hasher;

use crate::error::{IoContext, Result, ignore_not_found};
use crate::format::FORMAT_PREFIX_SIZE;
use crate::{FileFormat, StorageError};

const WRITE_BUFFER_SIZE: usize = 128 << 10;

/// Converts the payload of one format version to that of the next, or returns the reason why it cannot.
pub type Migration<'a> = &'a dyn Fn(&[u8]) -> std::result::Result<Vec<u8>, String>;

/// Replaces the file at `path` with `payload` durably. After a crash the file has the old or the new payload.
///
/// The directory must exist.
///
/// # Errors
/// Returns [`StorageError::DiskFull`] or [`StorageError::Io`].
pub fn write_atomic_file(path: &Path, format: FileFormat, payload: &[u8]) -> Result<()> {
    tilbury_files::replace_file(path, &encode_file(format, payload)).add_context("write", path)
}

/// As [`write_atomic_file`] with the output of `write_payload`, but with one fsync if the file exists.
/// A crash can then leave it corrupt.
///
/// # Errors
/// Returns [`StorageError::DiskFull`] or [`StorageError::Io`].
pub fn overwrite_file(
    path: &Path,
    format: FileFormat,
    write_payload: impl Fn(&mut dyn Write) -> io::Result<()>,
) -> Result<()> {
    let write_content = |file: &fs::File| {
        let mut writer = BufWriter::with_capacity(WRITE_BUFFER_SIZE, ChecksumWriter { file, hasher: Hasher::new() });
        writer.write_all(&format.to_prefix())?;
        write_payload(&mut writer)?;
        let ChecksumWriter { mut file, hasher } = writer.into_inner()?;
        file.write_all(&hasher.finalize().to_le_bytes())?;
        file.stream_position()
    };
    let Some(file) = ignore_not_found(fs::File::options().write(true).open(path).add_context("open", path))? else {
        return tilbury_files::replace_file_with(path, write_content).map(drop).add_context("write", path);
    };
    let size = write_content(&file).add_context("write", path)?;
    if file.metadata().add_context("inspect", path)?.len() > size {
        file.set_len(size).add_context("truncate", path)?;
    }
    file.sync_data().add_context("sync", path)
}

struct ChecksumWriter<'a> {
    file: &'a fs::File,
    hasher: Hasher,
}

impl Write for ChecksumWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes).inspect(|size| self.hasher.update(&bytes[..*size]))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns the content of a file that holds `payload`.
pub(crate) fn encode_file(format: FileFormat, payload: &[u8]) -> Vec<u8> {
    let mut bytes = format.to_prefix();
    bytes.extend_from_slice(payload);
    bytes.extend_from_slice(&crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

/// Returns the payload that [`write_atomic_file`] stored at `path`, or `None` if the file does not exist.
///
/// # Errors
/// Returns [`StorageError::Corrupt`], [`StorageError::UnsupportedVersion`] or [`StorageError::Io`].
pub fn read_atomic_file(path: &Path, format: FileFormat) -> Result<Option<Vec<u8>>> {
    read_migrated_file(path, format, &[])
}

/// As [`read_atomic_file`], for a file that may have an earlier version. It does not modify the file.
///
/// `migrations` are in ascending order of version, and the last one yields `format.version`.
///
/// # Errors
/// Also returns [`StorageError::Migration`].
pub fn read_migrated_file(path: &Path, format: FileFormat, migrations: &[Migration<'_>]) -> Result<Option<Vec<u8>>> {
    let Some(bytes) = ignore_not_found(fs::read(path).add_context("read", path))? else { return Ok(None) };
    let (content, _) = (bytes.split_last_chunk())
        .filter(|(content, checksum)| crc32fast::hash(content).to_le_bytes() == **checksum)
        .ok_or_else(|| StorageError::new_corrupt(path, 0, "checksum mismatch"))?;
    let version = format.read_version(path, content, migrations.len() as u32)?;
    let pending_migrations = &migrations[migrations.len() - (format.version - version) as usize..];
    let mut payload = content[FORMAT_PREFIX_SIZE..].to_vec();
    for (version, migrate) in (version..).zip(pending_migrations) {
        payload = migrate(&payload).map_err(|reason| StorageError::Migration { path: path.into(), version, reason })?;
    }
    Ok(Some(payload))
}
