//! Whether a second ledger fits beside the node's own. A gateway that is killed for lack of memory is worse than a gap.

use sysinfo::{Process, ProcessRefreshKind, ProcessesToUpdate, System};

use crate::NodeError;

/// A ledger's memory, in percent of the size of its snapshot. It is about 230 with 100 million accounts.
const LEDGER_SIZE_PERCENT: u64 = 250;
/// The memory that a second ledger must leave to the node's own work, at least.
const MIN_RESERVE_SIZE: u64 = 256 << 20;
/// The reserve is also the ledger's size divided by this, because the node's own state grows during a replay.
const RESERVE_DIVISOR: u64 = 16;

/// Returns the bytes that this process can still obtain, on the machine and within its control group, or 0 if unknown.
///
/// With `prefault_bytes`, the heap of an earlier ledger stays mapped, and counts as used. The resident size cannot tell
/// it from the growth of the node's own state.
pub(super) fn measure_available_bytes() -> u64 {
    let measure_bytes = || {
        let (mut system, pid) = (System::new().ok()?, sysinfo::get_current_pid().ok()?);
        system.refresh_memory();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, ProcessRefreshKind::nothing());
        let limits = system.process(pid).and_then(Process::cgroup_limits);
        let cgroup_bytes = limits.map_or(u64::MAX, |limits| limits.total_memory.saturating_sub(limits.rss));
        Some(system.available_memory().min(cgroup_bytes))
    };
    measure_bytes().unwrap_or(0)
}

#[derive(Default)]
pub(super) struct MemoryBudget {
    /// The estimated size of the latest second ledger.
    ledger_bytes: u64,
}

impl MemoryBudget {
    /// Checks that a ledger whose snapshot has `snapshot_size` bytes can be loaded. No second ledger exists now.
    pub(super) fn admit_ledger(&mut self, snapshot_size: u64, available_bytes: u64) -> Result<(), NodeError> {
        let ledger_bytes = snapshot_size * LEDGER_SIZE_PERCENT / 100;
        check_size(available_bytes, ledger_bytes + compute_reserve(ledger_bytes))?;
        self.ledger_bytes = ledger_bytes;
        Ok(())
    }

    /// Checks that the loaded ledger still leaves the reserve.
    pub(super) fn check_reserve(&self, available_bytes: u64) -> Result<(), NodeError> {
        check_size(available_bytes, compute_reserve(self.ledger_bytes))
    }
}

fn compute_reserve(ledger_bytes: u64) -> u64 {
    MIN_RESERVE_SIZE.max(ledger_bytes / RESERVE_DIVISOR)
}

fn check_size(available_bytes: u64, needed_bytes: u64) -> Result<(), NodeError> {
    match available_bytes >= needed_bytes {
        true => Ok(()),
        false => Err(NodeError::InsufficientMemory { available_bytes, needed_bytes }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SNAPSHOT_SIZE: u64 = 6 << 30;

    #[test]
    fn ledger_needs_its_size_each_time_and_then_keeps_a_reserve() {
        let mut budget = MemoryBudget::default();
        let results = [15, 16, 12].map(|available_gib| budget.admit_ledger(SNAPSHOT_SIZE, available_gib << 30));
        assert_eq!(results.map(|result| result.is_ok()), [false, true, false]);
        let results = [1 << 30, 1 << 29].map(|available_bytes| budget.check_reserve(available_bytes));
        assert!(matches!(results, [Ok(()), Err(NodeError::InsufficientMemory { .. })]));
    }
}
