//! Whole files that appear atomically.

use std::fs::Permissions;
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tempfile::NamedTempFile;

use crate::directory::{get_parent, sync_parent};

/// The mode of an ordinary file, before the umask applies.
pub const DEFAULT_MODE: u32 = 0o666;
/// The mode of a file that only its owner can access.
pub const PRIVATE_MODE: u32 = 0o600;
/// The extension of a file that is being written. A crash can leave one behind.
pub const TEMPORARY_EXTENSION: &str = "tmp";

fn create_temporary_file(path: &Path, mode: u32) -> io::Result<NamedTempFile> {
    let suffix = format!(".{TEMPORARY_EXTENSION}");
    tempfile::Builder::new().suffix(&suffix).permissions(Permissions::from_mode(mode)).tempfile_in(get_parent(path))
}

fn write_and_sync(mut file: &std::fs::File, bytes: &[u8]) -> io::Result<()> {
    file.write_all(bytes)?;
    file.sync_all()
}

/// Creates the file `path` with `bytes` and `mode`. After a crash, `path` is complete or does not exist.
///
/// # Errors
/// Returns [`io::ErrorKind::AlreadyExists`] if `path` exists, or the error of a write, an fsync or the rename.
pub fn create_file(path: &Path, bytes: &[u8], mode: u32) -> io::Result<()> {
    let file = create_temporary_file(path, mode)?;
    write_and_sync(file.as_file(), bytes)?;
    file.persist_noclobber(path)?;
    sync_parent(path)
}

/// Creates or replaces the file `path` with `bytes`. After a crash, it has the old or the new content.
///
/// An existing file keeps its mode, and a symbolic link is followed.
///
/// # Errors
/// Returns an error if `path` exists and is not a regular file, or if a write, an fsync or the rename fails.
pub fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    replace_file_with(path, |mut file| file.write_all(bytes))
}

/// As [`replace_file`], with the content that `write_content` writes. Returns its result.
///
/// # Errors
/// As [`replace_file`]. An error of `write_content` leaves `path` unchanged.
pub fn replace_file_with<T, E: From<io::Error>>(
    path: &Path,
    write_content: impl FnOnce(&std::fs::File) -> Result<T, E>,
) -> Result<T, E> {
    let path = path.canonicalize().unwrap_or_else(|_| path.into());
    let file = match path.symlink_metadata() {
        Ok(metadata) if metadata.is_file() => {
            let file = create_temporary_file(&path, PRIVATE_MODE)?;
            // Unlike the mode at creation, this one is not reduced by the umask.
            file.as_file().set_permissions(metadata.permissions())?;
            file
        }
        // The rename would replace a device or a dangling link instead of writing to it.
        Ok(_) => return Err(io::Error::other("not a regular file").into()),
        Err(error) if error.kind() == io::ErrorKind::NotFound => create_temporary_file(&path, DEFAULT_MODE)?,
        Err(error) => return Err(error.into()),
    };
    let result = write_content(file.as_file())?;
    file.as_file().sync_all()?;
    file.persist(&path).map_err(io::Error::from)?;
    sync_parent(&path)?;
    Ok(result)
}
