//! Large reads that bypass the page cache.
//!
//! A start reads each byte of its snapshot once. Caching them would fault in as many pages as half of the state has.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

/// A multiple of the usual sector sizes.
const ALIGNMENT: usize = 4096;

/// Reads a file with `O_DIRECT`.
#[derive(Debug)]
pub(crate) struct DirectReader(File);

impl DirectReader {
    /// Returns `None` if the file at `path` is missing, or if its file system has no direct I/O.
    #[cfg(target_os = "linux")]
    pub(crate) fn open(path: &Path) -> Option<Self> {
        use rustix::fs::{Mode, OFlags};
        let file = rustix::fs::open(path, OFlags::RDONLY | OFlags::DIRECT | OFlags::CLOEXEC, Mode::empty());
        Some(Self(file.ok()?.into()))
    }

    #[cfg(not(target_os = "linux"))]
    pub(crate) fn open(_: &Path) -> Option<Self> {
        None
    }

    /// Returns a buffer that ends with the bytes of `range`, and the index of the first of them.
    pub(crate) fn read_range(&self, range: Range<u64>) -> io::Result<(Vec<u8>, usize)> {
        let (skipped_size, size) = (range.start as usize % ALIGNMENT, (range.end - range.start) as usize);
        let aligned_size = (skipped_size + size).next_multiple_of(ALIGNMENT);
        let mut buffer = vec![0; aligned_size + ALIGNMENT];
        let padding_size = buffer.as_ptr().addr().wrapping_neg() % ALIGNMENT;
        let read_size =
            self.0.read_at(&mut buffer[padding_size..][..aligned_size], range.start - skipped_size as u64)?;
        if read_size < skipped_size + size {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        buffer.truncate(padding_size + skipped_size + size);
        Ok((buffer, padding_size + skipped_size))
    }
}
