//! Durable directory entries.

use std::fs::{self, File};
use std::io;
use std::path::Path;

/// Returns the directory of `path`, which is `.` for a bare file name.
pub(crate) fn get_parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Makes the directory entry of `path`, or its removal, durable.
///
/// # Errors
/// Returns the error of opening or syncing the parent directory.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(get_parent(path))?.sync_all()
}

/// Creates `directory` and its missing ancestors durably. It may exist.
///
/// # Errors
/// Returns the error of creating or syncing a directory.
pub fn create_directory(directory: &Path) -> io::Result<()> {
    let missing_directories: Vec<_> =
        directory.ancestors().take_while(|path| !path.as_os_str().is_empty() && !path.exists()).collect();
    fs::create_dir_all(directory)?;
    missing_directories.into_iter().try_for_each(sync_parent)
}
