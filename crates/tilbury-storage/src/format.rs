//! The prefix of every stored file.

use std::path::Path;

use crate::StorageError;
use crate::error::Result;

/// Size of an encoded [`FileFormat`].
pub(crate) const FORMAT_PREFIX_SIZE: usize = 12;

/// Identifies the kind and the version of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileFormat {
    /// The kind of file, in ASCII.
    pub magic: [u8; 8],
    /// The version of the content's encoding.
    pub version: u32,
}

impl FileFormat {
    pub(crate) fn to_prefix(self) -> Vec<u8> {
        [&self.magic[..], &self.version.to_le_bytes()].concat()
    }

    /// Returns the version of `bytes`, the start of the file at `path`. It may be up to `migration_count` below this
    /// format's version.
    pub(crate) fn read_version(self, path: &Path, bytes: &[u8], migration_count: u32) -> Result<u32> {
        let Some(version) = bytes.strip_prefix(&self.magic).and_then(<[u8]>::first_chunk) else {
            let reason = format!("file does not start with \"{}\" and a version", self.magic.escape_ascii());
            return Err(StorageError::new_corrupt(path, 0, reason));
        };
        match u32::from_le_bytes(*version) {
            found if self.version.checked_sub(found).is_some_and(|distance| distance <= migration_count) => Ok(found),
            found => Err(StorageError::UnsupportedVersion { path: path.into(), found, expected: self.version }),
        }
    }
}
