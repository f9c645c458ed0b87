//! Keeps an archive in a local directory from filling its disk.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use tilbury_archive::{ArchiveError, SpaceLimit};

use crate::receipts::disk_budget::measure_free_size;

/// The archive's share of the sum of its size and the free space: on the disk of the data directory, and on another.
const SHARED_DISK_PERCENT: u64 = 10;
const SEPARATE_DISK_PERCENT: u64 = 90;
/// The unit in which common file systems allocate. Most objects of an idle chain are smaller.
const ALLOCATION_SIZE: u64 = 4096;

pub(super) struct DiskShare {
    directory: PathBuf,
    data_directory: PathBuf,
    /// It is measured at the first upload, so that a start does not wait for that.
    size: Mutex<Option<u64>>,
}

impl DiskShare {
    pub(super) fn new(directory: &Path, data_directory: &Path) -> Self {
        Self { directory: directory.into(), data_directory: data_directory.into(), size: Mutex::default() }
    }

    /// It omits the files that another uploader renames meanwhile.
    fn measure_size(&self) -> u64 {
        let files = walkdir::WalkDir::new(&self.directory).into_iter().filter_map(|entry| entry.ok()?.metadata().ok());
        files.map(|metadata| metadata.len().next_multiple_of(ALLOCATION_SIZE)).sum()
    }

    fn measure_limit(&self, size: u64) -> io::Result<u64> {
        let is_shared = self.directory.metadata()?.dev() == self.data_directory.metadata()?.dev();
        let percent = if is_shared { SHARED_DISK_PERCENT } else { SEPARATE_DISK_PERCENT };
        Ok(measure_free_size(&self.directory)?.saturating_add(size) / 100 * percent)
    }
}

impl SpaceLimit for DiskShare {
    fn check_space(&self) -> Result<(), ArchiveError> {
        let size = *self.size.lock().get_or_insert_with(|| self.measure_size());
        let limit = self.measure_limit(size).map_err(|_| ArchiveError::MissingDirectory(self.directory.clone()))?;
        if size < limit { Ok(()) } else { Err(ArchiveError::Full { size, limit }) }
    }

    fn count_object(&self, object_size: u64) {
        self.size.lock().iter_mut().for_each(|size| *size += object_size.next_multiple_of(ALLOCATION_SIZE));
    }
}
