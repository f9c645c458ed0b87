//! The markers of formats 2 and 3.

use std::path::{Path, PathBuf};

use tilbury_types::decode;

use crate::LaneId;
use crate::consumer::{MarkerRecord, Progress};

/// Format 3 kept [`MarkerRecord::start_sequence`] in this file, unless it was 1.
fn get_start_path(marker_path: &Path) -> PathBuf {
    marker_path.with_extension("start")
}

/// Returns the record of the marker `path` with the content `bytes`, if an earlier release wrote it.
pub(crate) fn decode_old_marker(bytes: &[u8], path: &Path) -> Option<MarkerRecord> {
    let (lane_id, progress, location) = match decode::<(LaneId, u64, u64)>(bytes) {
        Ok((lane_id, next_sequence, settled_count)) => {
            (lane_id, Progress { next_sequence, settled_count, revision: 0, gaps: None }, [0; 32])
        }
        Err(_) => decode(bytes).ok()?,
    };
    let start_sequence = std::fs::read(get_start_path(path)).ok().and_then(|bytes| decode(&bytes).ok()).unwrap_or(1);
    Some(MarkerRecord { lane_id, progress, location, start_sequence })
}

/// Deletes the file that the rewritten second marker `marker_path` has absorbed. One that remains is ignored.
pub(crate) fn delete_start_file(marker_path: &Path) {
    let _ = std::fs::remove_file(get_start_path(marker_path));
}
