//! The log files in which a request has found a corrupt record. Only an operator can repair those, so until then the
//! gateway fails the check of its load balancer, which sends such requests to a gateway that can answer them.
//!
//! Like the metrics, the list belongs to the process, because an error's conversion has no other context.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use tilbury_api::ErrorCode;

use crate::failure::{Failure, Result};

static DAMAGED_PATHS: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());

/// Records that a read of `path` has failed its checksum.
pub(crate) fn record_damage(path: &Path) {
    // The other files are indexes, which the gateway rebuilds by itself.
    if path.extension().is_some_and(|extension| extension == "log") {
        DAMAGED_PATHS.lock().insert(path.into());
    }
}

/// The damaged files in one data directory.
pub(crate) struct DamagedFiles {
    data_directory: PathBuf,
}

impl DamagedFiles {
    /// Starts without any, because a repair ends with a start of the gateway.
    pub(crate) fn new(data_directory: &Path) -> Self {
        DAMAGED_PATHS.lock().retain(|path| !path.starts_with(data_directory));
        Self { data_directory: data_directory.into() }
    }

    /// Refuses until every damaged file is pruned or removed.
    pub(crate) fn check_none(&self) -> Result<()> {
        if DAMAGED_PATHS.lock().iter().any(|path| path.starts_with(&self.data_directory) && path.exists()) {
            return Err(Failure::new(ErrorCode::NotCaughtUp, "a file of the gateway is corrupt; its log names it"));
        }
        Ok(())
    }
}
