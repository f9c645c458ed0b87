//! The marker of a sink. While it exists, no bridge of this machine pays the lane into a database of its own.

use std::io;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use tilbury_client::StorageError;
use tilbury_types::encode;

use super::Progress;
use super::marker::{
    MarkerRecord, compute_lane_prefix, compute_location, get_sink_marker_path, lock_lane, read_other_markers,
    update_file,
};
use super::succession::compute_claim_tag;
use crate::{Bridge, LaneId, PaymentHandler, SinkError};

/// The marker of one lane's sink, in the [marker directory](crate::ConsumerDatabase::open_with_marker_directory) of a machine.
#[derive(Clone, Debug)]
pub struct SinkMarker {
    directory: PathBuf,
    lane_id: LaneId,
    lane_prefix: String,
}

impl SinkMarker {
    /// Returns the marker of `lane_id` in `directory`. It accesses no file.
    pub fn new(directory: &Path, lane_id: LaneId) -> Self {
        Self { directory: directory.into(), lane_id, lane_prefix: compute_lane_prefix(lane_id, Bridge::ROLE) }
    }

    /// Returns the marker's file, which exists once this machine has used a sink for the lane.
    pub fn get_path(&self) -> PathBuf {
        get_sink_marker_path(&self.directory, &self.lane_prefix)
    }

    /// Returns the tag that stops a bridge database of this machine after a rollback has deleted the marker, if there is one.
    pub(crate) fn compute_claim_tag(&self, generation: u64) -> Option<NonZeroU32> {
        let markers = read_other_markers(&self.get_path(), &self.lane_prefix, self.lane_id);
        compute_claim_tag(&self.directory, self.lane_id, generation).filter(|_| !markers.is_empty())
    }

    /// Stores that the sink has every payment below `next_sequence`.
    pub(crate) fn write_position(&self, next_sequence: u64) -> io::Result<()> {
        let path = self.get_path();
        // Release 0.4.0 refuses only a marker that is ahead of its database, so this one counts a further payment.
        let progress = Progress { next_sequence, settled_count: next_sequence, revision: 0, gaps: None };
        if !path.exists() {
            tilbury_files::create_directory(&self.directory)?;
        }
        let record =
            MarkerRecord { lane_id: self.lane_id, progress, location: compute_location(&path)?, start_sequence: 1 };
        update_file(&path, &encode(&record)).map(drop)
    }

    /// Stops this machine's bridge databases for good, for a new sink that starts at `first_sequence`. One of them must have
    /// settled exactly the earlier payments, unless the operator states that the previous bridge `is_lost`. Returns whether
    /// it has created the marker.
    pub(crate) fn take_over_lane(&self, first_sequence: u64, is_lost: bool) -> Result<bool, SinkError> {
        let read_markers = || read_other_markers(&self.get_path(), &self.lane_prefix, self.lane_id);
        // The lock keeps the previous bridge from advancing. A machine without one needs no writable directory.
        let lock = (!read_markers().is_empty()).then(|| lock_lane(&self.directory, &self.lane_prefix)).transpose()?;
        let (mut next_sequence, mut missing_count) = (1, 0);
        if let Some(marker) = read_markers().into_iter().max() {
            next_sequence = marker.progress.next_sequence;
            missing_count = next_sequence.saturating_sub(1 + marker.progress.settled_count);
            if first_sequence < next_sequence {
                return Err(SinkError::RepeatedPayment { marker_path: marker.path, next_sequence });
            }
        }
        if !is_lost && first_sequence > next_sequence {
            return Err(SinkError::UnknownPredecessor { first_sequence, next_sequence });
        }
        if !is_lost && missing_count > 0 {
            return Err(SinkError::PredecessorGap { missing_count });
        }
        let to_error = |cause| StorageError::MarkerDirectory { directory: self.directory.clone(), cause };
        let is_new = lock.is_some() && !self.get_path().exists();
        if is_new {
            self.write_position(first_sequence).map_err(to_error)?;
        }
        Ok(is_new)
    }
}
