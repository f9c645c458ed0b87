//! Remembers the archive's identity and spans across restarts. An unmounted directory or a mistyped prefix lists as another
//! archive. Uploads to that one would allow pruning, and the next mount would hide them.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use borsh::BorshDeserialize;
use parking_lot::Mutex;
use tilbury_api::HeightRange;
use tilbury_archive::{ArchiveId, Coverage, Span};
use tilbury_storage::{FileFormat, StorageError, read_atomic_file, write_atomic_file};
use tilbury_types::{decode, encode};

use super::segment_upload::UploadError;

const FORMAT: FileFormat = FileFormat { magic: *b"TLBYRSPN", version: 1 };
const ID_FORMAT: FileFormat = FileFormat { magic: *b"TLBYRAID", version: 1 };

pub(super) struct SeenSpans {
    path: PathBuf,
    id_path: PathBuf,
    state: Mutex<(Option<ArchiveId>, Coverage)>,
    /// The listings of this process create at most one.
    generated_id: OnceLock<ArchiveId>,
}

fn read_value<T: BorshDeserialize>(path: &Path, format: FileFormat) -> Result<Option<T>, StorageError> {
    let decode_value = |bytes: Vec<u8>| decode(&bytes).map_err(|cause| StorageError::new_corrupt(path, 0, cause));
    read_atomic_file(path, format)?.map(decode_value).transpose()
}

/// Returns the heights of `seen` that `listed` lacks.
fn list_lost_ranges(seen: &Coverage, listed: &Coverage) -> Vec<HeightRange> {
    seen.list_ranges().into_iter().flat_map(|range| listed.list_gaps(range)).collect()
}

impl SeenSpans {
    pub(super) fn open(receipt_directory: &Path) -> Result<Self, StorageError> {
        let [path, id_path] = ["archived-spans", "archive-id"].map(|name| receipt_directory.join(name));
        let pairs: Vec<(u32, u64)> = read_value(&path, FORMAT)?.unwrap_or_default();
        let coverage = pairs.into_iter().map(|(level, number)| Span { level, number }).collect();
        let state = Mutex::new((read_value(&id_path, ID_FORMAT)?, coverage));
        Ok(Self { state, path, id_path, generated_id: OnceLock::new() })
    }

    pub(super) fn get_id(&self) -> Option<ArchiveId> {
        self.state.lock().0
    }

    /// Returns the ID for an accepted store that has none.
    pub(super) fn choose_new_id(&self) -> ArchiveId {
        let (id, seen) = &*self.state.lock();
        id.filter(|_| !seen.get_spans().is_empty())
            .unwrap_or_else(|| *self.generated_id.get_or_init(ArchiveId::generate))
    }

    /// Returns all spans that were ever listed.
    pub(super) fn get_coverage(&self) -> Coverage {
        self.state.lock().1.clone()
    }

    /// Durably adds the spans `listed` of the store with `listed_ids`, unless that is another store than the archive.
    ///
    /// A gateway whose first start finds an empty mount point creates an archive there. So an older archive replaces a newer
    /// one, once it has all its spans. The oldest ID is recorded, so that the mount point's is not accepted again.
    pub(super) fn add_listing(&self, listed_ids: &BTreeSet<ArchiveId>, listed: &Coverage) -> Result<(), UploadError> {
        let (id, seen) = &mut *self.state.lock();
        let (lost_ranges, listed_id) = (list_lost_ranges(seen, listed), listed_ids.first().copied());
        let is_archive = match *id {
            _ if seen.get_spans().is_empty() => true,
            // Release 0.4.0 recorded only spans.
            None => lost_ranges != seen.list_ranges(),
            Some(id) => listed_ids.contains(&id) || (listed_id < Some(id) && lost_ranges.is_empty()),
        };
        if !is_archive {
            return Err(UploadError::OtherArchive(self.path.clone()));
        }
        if let Some(new_id) = listed_id.filter(|_| listed_id != *id) {
            write_atomic_file(&self.id_path, ID_FORMAT, &encode(&new_id))?;
            *id = listed_id;
        }
        let joined = seen.join_spans(listed);
        if joined != *seen {
            let pairs = Vec::from_iter(joined.get_spans().iter().map(|span| (span.level, span.number)));
            write_atomic_file(&self.path, FORMAT, &encode(&pairs))?;
            *seen = joined;
        }
        Ok(())
    }

    /// Describes the first heights of `seen` that `listed`, which is a later listing, lacks.
    pub(super) fn describe_loss(&self, seen: &Coverage, listed: &Coverage) -> Option<String> {
        let HeightRange { first_height, last_height } = *list_lost_ranges(seen, listed).first()?;
        let path = self.path.display();
        Some(format!(
            "the archive has lost heights {first_height} to {last_height}; restore them, or stop the gateway and delete {path}"
        ))
    }
}
