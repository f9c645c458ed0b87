//! The free space of a gateway's disks: its reports, and how much of it archived receipts may take.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use super::store::ReceiptRetention;

/// The ratio of the logs' size to the free space above which archived receipts are deleted. The index adds about a third of
/// the logs, which leaves a quarter of their common space free for index merges, blocks, snapshots and a local archive.
const MAX_LOG_RATIO: u64 = 2;
const WARNING_FREE_PERCENT: u64 = 10;

/// Reports the free space of one directory.
pub(crate) struct SpaceMonitor {
    label: &'static str,
    has_warned: AtomicBool,
}

impl SpaceMonitor {
    pub(crate) fn new(label: &'static str) -> Self {
        Self { label, has_warned: AtomicBool::new(false) }
    }

    /// Reports and returns the bytes that this user can still write to the file system of `directory`, if that exists.
    pub(crate) fn measure_free_size(&self, directory: &Path) -> Option<u64> {
        let statistics = rustix::fs::statvfs(directory).ok()?;
        let free_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
        metrics::gauge!("tilbury_gateway_free_disk_bytes", "directory" => self.label).set(free_bytes as f64);
        let threshold = statistics.f_blocks / 100 * WARNING_FREE_PERCENT;
        if statistics.f_bavail > 2 * threshold {
            self.has_warned.store(false, Ordering::Relaxed);
        } else if statistics.f_bavail < threshold && !self.has_warned.swap(true, Ordering::Relaxed) {
            let directory = directory.display();
            tracing::warn!(%directory, free_bytes, "the disk is almost full; enlarge it, or move the archive");
        }
        Some(free_bytes)
    }
}

/// The space of the receipt logs. It never requires the deletion of a receipt that the archive lacks.
pub(crate) struct DiskBudget {
    directory: PathBuf,
    /// The settings `archive` and `max_receipt_bytes` replace it.
    is_enabled: bool,
    monitor: SpaceMonitor,
}

impl DiskBudget {
    pub(crate) fn new(receipt_directory: &Path, retention: ReceiptRetention) -> Self {
        let is_enabled = retention.max_age_ms.is_some() && retention.max_total_size.is_none();
        Self { directory: receipt_directory.into(), is_enabled, monitor: SpaceMonitor::new("receipts") }
    }

    /// Returns the size of the logs above which archived receipts are deleted.
    pub(crate) fn measure_log_budget(&self) -> u64 {
        let free_size = self.monitor.measure_free_size(&self.directory).filter(|_| self.is_enabled);
        free_size.map_or(u64::MAX, |size| size.saturating_mul(MAX_LOG_RATIO))
    }
}
