//! Makes data durable that an earlier process wrote.
//!
//! After a failed fsync, Linux keeps the unwritten pages in the page cache and marks them clean. A later process reads
//! them, and its own fsync succeeds without writing them. Only a new write marks them dirty again.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::directory::sync_parent;

const BUFFER_SIZE: u64 = 1 << 20;

/// Writes the bytes of `file` in `range` over themselves, and syncs the file.
///
/// The caller must exclude other writers. Concurrent readers see no change.
///
/// # Errors
/// Returns the error of a read, a write or the fsync. `range` must be within the file.
pub fn rewrite_range(file: &File, range: Range<u64>) -> io::Result<()> {
    let mut buffer = Vec::new();
    for offset in range.clone().step_by(BUFFER_SIZE as usize) {
        buffer.resize((range.end - offset).min(BUFFER_SIZE) as usize, 0);
        file.read_exact_at(&mut buffer, offset)?;
        file.write_all_at(&buffer, offset)?;
    }
    file.sync_data()
}

/// Applies [`rewrite_range`] to the whole file `path`, and syncs its directory entry.
///
/// Closing the descriptor releases this process's POSIX locks on `path`, so call it before SQLite opens the file.
///
/// # Errors
/// As [`rewrite_range`], and [`io::ErrorKind::NotFound`] if `path` does not exist.
pub fn rewrite_file(path: &Path) -> io::Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    rewrite_range(&file, 0..file.metadata()?.len())?;
    sync_parent(path)
}
