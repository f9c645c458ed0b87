//! Remembers the archived spans across restarts. An unmounted directory or a mistyped prefix lists as an empty archive, whose
//! receipts would otherwise count as pruned.

use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use tilbury_api::HeightRange;
use tilbury_archive::{Coverage, Span};
use tilbury_storage::{FileFormat, StorageError, read_atomic_file, write_atomic_file};
use tilbury_types::{decode, encode};

const FORMAT: FileFormat = FileFormat { magic: *b"TLBYRSPN", version: 1 };

pub(super) struct SeenSpans {
    path: PathBuf,
    coverage: Mutex<Coverage>,
}

impl SeenSpans {
    pub(super) fn open(receipt_directory: &Path) -> Result<Self, StorageError> {
        let path = receipt_directory.join("archived-spans");
        let pairs: Vec<(u32, u64)> = match read_atomic_file(&path, FORMAT)? {
            Some(bytes) => decode(&bytes).map_err(|cause| StorageError::new_corrupt(&path, 0, cause))?,
            None => Vec::new(),
        };
        let coverage = Mutex::new(pairs.into_iter().map(|(level, number)| Span { level, number }).collect());
        Ok(Self { path, coverage })
    }

    /// Durably adds `listed`, and returns all spans that were ever listed.
    pub(super) fn add_spans(&self, listed: &Coverage) -> Result<Coverage, StorageError> {
        let mut coverage = self.coverage.lock();
        let joined = coverage.join_spans(listed);
        if joined != *coverage {
            let pairs = Vec::from_iter(joined.get_spans().iter().map(|span| (span.level, span.number)));
            write_atomic_file(&self.path, FORMAT, &encode(&pairs))?;
            coverage.clone_from(&joined);
        }
        Ok(joined)
    }

    /// Returns whether spans were seen and `listed` has none of their heights, so that it is the listing of another store.
    pub(super) fn is_other_store(&self, listed: &Coverage) -> bool {
        let ranges = self.coverage.lock().list_ranges();
        !ranges.is_empty() && ranges.into_iter().all(|range| listed.list_gaps(range).into_iter().eq([range]))
    }

    /// Describes the first heights that were seen and that `listed` lacks.
    pub(super) fn describe_loss(&self, listed: &Coverage) -> Option<String> {
        let HeightRange { first_height, last_height } =
            self.coverage.lock().list_ranges().into_iter().flat_map(|range| listed.list_gaps(range)).next()?;
        let path = self.path.display();
        Some(format!(
            "the archive has lost heights {first_height} to {last_height}; restore them, or stop the gateway and delete {path}"
        ))
    }
}
