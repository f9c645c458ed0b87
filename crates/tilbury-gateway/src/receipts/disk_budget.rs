//! The default of `max_receipt_bytes`, which keeps receipts from filling the disk.

use std::io;
use std::path::Path;

/// The log's share of the space that receipts can use. The index adds about a third of the log, which leaves a quarter
/// of that space for index merges, blocks, snapshots and a local archive.
const LOG_SHARE_PERCENT: u64 = 55;

/// Returns the size limit of the log in `receipt_directory`, which need not exist yet.
pub(crate) fn measure_log_budget(receipt_directory: &Path) -> io::Result<u64> {
    let (mut log_size, mut total_size) = (0, 0);
    for entry in walkdir::WalkDir::new(receipt_directory).into_iter().filter(|_| receipt_directory.exists()) {
        let entry = entry?;
        let size = entry.metadata()?.len();
        total_size += size;
        log_size += if entry.path().extension().is_some_and(|extension| extension == "log") { size } else { 0 };
    }
    let existing_directory = receipt_directory.ancestors().find(|path| path.exists()).unwrap_or(Path::new("."));
    Ok(compute_log_budget(log_size, total_size, measure_free_size(existing_directory)?))
}

/// Returns the bytes that this user can still write to the file system of `directory`.
pub(crate) fn measure_free_size(directory: &Path) -> io::Result<u64> {
    let statistics = rustix::fs::statvfs(directory)?;
    Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
}

/// The result is at least `log_size`, so that no restart or upgrade deletes receipts. It does not grow when receipts
/// replace free space, so restarts do not raise it either.
fn compute_log_budget(log_size: u64, total_size: u64, free_size: u64) -> u64 {
    (total_size.saturating_add(free_size) / 100 * LOG_SHARE_PERCENT).max(log_size)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn budget_is_stable_across_restarts_and_covers_the_stored_log() {
        assert_eq!(compute_log_budget(0, 0, 1000), 550);
        assert_eq!(compute_log_budget(550, 730, 270), 550);
        assert_eq!(compute_log_budget(700, 930, 70), 700);
    }

    #[test]
    fn log_that_exceeds_its_share_is_kept() {
        let directory = tempfile::tempdir().unwrap();
        let receipt_directory = directory.path().join("receipts");
        let log_size = 3 * measure_log_budget(&receipt_directory).unwrap();
        std::fs::create_dir(&receipt_directory).unwrap();
        std::fs::File::create(receipt_directory.join("0.log")).unwrap().set_len(log_size).unwrap();
        assert_eq!(measure_log_budget(&receipt_directory).unwrap(), log_size);
    }
}
