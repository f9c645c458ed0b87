//! The height from which an archive keeps every block. Without it, a log that has lost its start equals a pruned one.

use tilbury_types::{Height, decode, encode};

use super::segment::{SEGMENT_EXTENSION, get_segment_path};
use super::{BlockLog, EarlierBlockWriter, check_not_lost, list_segment_paths};
use crate::error::Result;
use crate::{FileFormat, StorageError, ignore_not_found, read_atomic_file, remove_file, write_atomic_file};

const FORMAT: FileFormat = FileFormat { magic: *b"TLBYARCH", version: 1 };
pub(super) const FILE_NAME: &str = "archive-start";

impl BlockLog {
    /// Makes [`Self::reset`] refuse to delete a final block. The archive must hold every block from the height that
    /// [`Self::set_archive_start`] has recorded, or else from 1. See [`super::BlockLogReader::get_missing_range`].
    ///
    /// # Errors
    /// As [`Self::check_complete`]. An archive prunes nothing, so an index before the retained range shows a lost file
    /// too, and so does a first segment that starts above the recorded height and continues another.
    pub fn mark_as_archive(&mut self) -> Result<()> {
        self.check_complete()?;
        let (directory, first_segment) = (&self.reader.directory, *self.reader.catalog.read().get_first_segment());
        let paths = list_segment_paths(directory, first_segment.number)?;
        check_not_lost(paths.last().map(|index_path| index_path.with_extension(SEGMENT_EXTENSION)).as_deref())?;
        let first_height = self.reader.get_retained_range().map_or(Height(1), |range| *range.start());
        let path = directory.join(FILE_NAME);
        let start_height = match read_atomic_file(&path, FORMAT)? {
            Some(bytes) => decode(&bytes).map_err(|cause| StorageError::new_corrupt(&path, 0, cause))?,
            None => self.set_archive_start(Height(1)).map(|()| Height(1))?,
        };
        if start_height < first_height && !first_segment.is_first {
            check_not_lost(Some(&get_segment_path(directory, first_segment.number.saturating_sub(1))))?;
        }
        let mut catalog = self.reader.catalog.write();
        catalog.archive_start_height = Some(start_height);
        check_not_lost(catalog.earlier.lost_path.as_deref().filter(|_| start_height < first_height))
    }

    /// Records that the archive needs no block below `start_height`. It must precede [`Self::mark_as_archive`].
    ///
    /// # Errors
    /// Returns [`StorageError::Io`] if the file cannot be written.
    pub fn set_archive_start(&self, start_height: Height) -> Result<()> {
        write_atomic_file(&self.reader.directory.join(FILE_NAME), FORMAT, &encode(&start_height.max(Height(1))))
    }

    /// Forgets the height that [`Self::set_archive_start`] has recorded in an earlier process. It must precede pruning.
    ///
    /// # Errors
    /// Returns [`StorageError::Io`] if the file cannot be removed.
    pub fn unmark_as_archive(&mut self) -> Result<()> {
        ignore_not_found(remove_file(&self.reader.directory.join(FILE_NAME))).map(drop)
    }

    /// Returns the writer of the blocks in [`super::BlockLogReader::get_missing_range`].
    pub fn create_earlier_writer(&self) -> EarlierBlockWriter {
        EarlierBlockWriter { reader: self.reader.clone(), span_size: self.segment_size, files: None }
    }
}
