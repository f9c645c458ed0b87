//! Names the processes that hold a file's locks.

use std::collections::BTreeSet;
use std::fmt;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

/// A path that is displayed with the other processes that lock its file, where the system lists them.
pub struct LockedFile(pub PathBuf);

impl LockedFile {
    /// Parses lines of proc_locks(5), such as `1: POSIX ADVISORY READ 5433 08:01:7864448 128 128`.
    fn find_holders(&self) -> Option<BTreeSet<u32>> {
        // On overlayfs and Btrfs, the device in that list differs from the one in the file's metadata.
        let inode_suffix = format!(":{}", self.0.metadata().ok()?.ino());
        let parse_holder = |line: &str| match line.split_whitespace().collect::<Vec<_>>()[..] {
            [_, _, _, _, process_id, file_id, _, _] if file_id.ends_with(&inode_suffix) => process_id.parse().ok(),
            _ => None,
        };
        let text = std::fs::read_to_string("/proc/locks").ok()?;
        Some(text.lines().filter_map(parse_holder).filter(|process_id| *process_id != std::process::id()).collect())
    }
}

impl fmt::Display for LockedFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.0.display())?;
        self.find_holders()
            .iter()
            .flatten()
            .try_for_each(|process_id| write!(formatter, ", locked by process {process_id}"))
    }
}
