//! Large writes that bypass the page cache.
//!
//! A buffered write allocates a page, copies into it, and frees it after the fsync. That costs twice the CPU time of
//! a copy into a reused buffer, from which the disk reads directly. See `journal/direct-log.md`.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

/// A multiple of every disk's sector size and of the page size, so that no page is written both ways.
const ALIGNMENT: usize = 64 << 10;
/// Maximum size of one write.
const BUFFER_SIZE: usize = 4 << 20;

/// Writes the aligned part of an append with `O_DIRECT`, and its two ends through the page cache.
pub(crate) struct DirectWriter {
    file: File,
    /// Empty until the first write. It has room for the alignment.
    buffer: Vec<u8>,
}

impl std::fmt::Debug for DirectWriter {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.file.fmt(formatter)
    }
}

impl DirectWriter {
    /// Size from which an append costs no more CPU time this way, and leaves less to the next fsync.
    pub(crate) const MIN_WRITE_SIZE: u64 = 1 << 20;

    /// Opens the existing file at `path`. Returns `None` if its file system has no direct I/O.
    #[cfg(target_os = "linux")]
    pub(crate) fn open(path: &Path) -> Option<Self> {
        use rustix::fs::{Mode, OFlags};
        let file = rustix::fs::open(path, OFlags::WRONLY | OFlags::DIRECT | OFlags::CLOEXEC, Mode::empty());
        Some(Self { file: file.ok()?.into(), buffer: Vec::new() })
    }

    #[cfg(not(target_os = "linux"))]
    pub(crate) fn open(_: &Path) -> Option<Self> {
        None
    }

    /// Writes the concatenation of `parts` at `offset`. `buffered_file` is the same file, whose fsync covers all of it.
    pub(crate) fn write_parts<'a>(
        &mut self,
        buffered_file: &File,
        mut offset: u64,
        parts: impl Iterator<Item = &'a [u8]>,
    ) -> io::Result<()> {
        self.buffer.resize(BUFFER_SIZE + ALIGNMENT, 0);
        let aligned_start = self.buffer.as_ptr().addr().wrapping_neg() % ALIGNMENT;
        let buffer = &mut self.buffer[aligned_start..][..BUFFER_SIZE];
        // A byte has the same alignment in the buffer as in the file.
        let mut start = offset as usize % ALIGNMENT;
        let mut write_range = |buffer: &[u8], start: usize| {
            let first = start.next_multiple_of(ALIGNMENT).min(buffer.len());
            let last = (buffer.len() - buffer.len() % ALIGNMENT).max(first);
            for (file, range) in
                [(buffered_file, start..first), (&self.file, first..last), (buffered_file, last..buffer.len())]
            {
                file.write_all_at(&buffer[range.clone()], offset)?;
                offset += range.len() as u64;
            }
            io::Result::Ok(())
        };
        let mut end = start;
        for mut part in parts {
            while let Some(bytes) =
                part.split_off(..part.len().min(BUFFER_SIZE - end)).filter(|bytes| !bytes.is_empty())
            {
                buffer[end..][..bytes.len()].copy_from_slice(bytes);
                end += bytes.len();
                if end == BUFFER_SIZE {
                    write_range(buffer, start)?;
                    (start, end) = (0, 0);
                }
            }
        }
        write_range(&buffer[..end], start)
    }
}
