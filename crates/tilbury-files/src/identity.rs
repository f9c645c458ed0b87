//! Distinguishes a file from a copy of it.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

/// Returns the creation time of `path` since the Unix epoch, if its file system records one.
///
/// # Errors
/// Returns the failure to read the metadata.
pub fn read_creation_time(path: &Path) -> io::Result<Option<Duration>> {
    let time = path.metadata()?.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Ok(time.filter(|time| !time.is_zero()))
}

/// Returns a value that a rename of the file `path` keeps, and that a copy does not have. The creation time comes first,
/// because some file systems assign inode numbers anew at each mount.
///
/// # Errors
/// Returns the failure to read the metadata.
pub fn read_file_id(path: &Path) -> io::Result<String> {
    Ok(match read_creation_time(path)? {
        Some(time) => format!("created {}", time.as_nanos()),
        None => format!("inode {}", path.metadata()?.ino()),
    })
}
