//! Whether a second ledger fits beside the node's own. A gateway that is killed for lack of memory is worse than a gap.

use sysinfo::{Process, ProcessRefreshKind, ProcessesToUpdate, System};

use crate::NodeError;

/// A ledger's memory, in percent of the size of its snapshot. It is about 230 with 100 million accounts.
const LEDGER_SIZE_PERCENT: u64 = 250;
/// The memory that a second ledger must leave to the node's own work, at least.
const MIN_RESERVE_SIZE: u64 = 256 << 20;
/// The reserve is also the ledger's size divided by this, because the node's own state grows during a replay.
const RESERVE_DIVISOR: u64 = 16;

#[derive(Clone, Copy, Default)]
pub(super) struct MemoryUsage {
    /// What this process can still obtain, on the machine and within its control group.
    available_bytes: u64,
    resident_bytes: u64,
}

impl MemoryUsage {
    /// Nothing is available if the system does not tell.
    pub(super) fn measure() -> Self {
        let measure_usage = || {
            let (mut system, pid) = (System::new().ok()?, sysinfo::get_current_pid().ok()?);
            system.refresh_memory();
            let refresh_kind = ProcessRefreshKind::nothing().with_memory();
            system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, refresh_kind);
            let process = system.process(pid);
            let limits = process.and_then(Process::cgroup_limits);
            let cgroup_bytes = limits.map_or(u64::MAX, |limits| limits.total_memory.saturating_sub(limits.rss));
            let available_bytes = system.available_memory().min(cgroup_bytes);
            Some(Self { available_bytes, resident_bytes: process.map_or(0, Process::memory) })
        };
        measure_usage().unwrap_or_default()
    }
}

#[derive(Default)]
pub(super) struct MemoryBudget {
    /// The estimated size of the latest second ledger.
    ledger_bytes: u64,
    /// The process's resident size before its first second ledger.
    initial_resident_bytes: Option<u64>,
}

impl MemoryBudget {
    /// Checks that a ledger whose snapshot has `snapshot_size` bytes can be loaded. No second ledger exists now.
    pub(super) fn admit_ledger(&mut self, snapshot_size: u64, usage: MemoryUsage) -> Result<(), NodeError> {
        // With `prefault_bytes`, the allocator keeps an earlier ledger's memory, and the kernel counts it as used.
        let growth_bytes = self.initial_resident_bytes.map_or(0, |bytes| usage.resident_bytes.saturating_sub(bytes));
        let reusable_bytes = growth_bytes.min(self.ledger_bytes);
        let ledger_bytes = snapshot_size * LEDGER_SIZE_PERCENT / 100;
        check_size(usage.available_bytes + reusable_bytes, ledger_bytes + compute_reserve(ledger_bytes))?;
        self.ledger_bytes = ledger_bytes;
        self.initial_resident_bytes.get_or_insert(usage.resident_bytes);
        Ok(())
    }

    /// Checks that the loaded ledger still leaves the reserve.
    pub(super) fn check_reserve(&self, usage: MemoryUsage) -> Result<(), NodeError> {
        check_size(usage.available_bytes, compute_reserve(self.ledger_bytes))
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

    fn build_usage(available_gib: u64, resident_gib: u64) -> MemoryUsage {
        MemoryUsage { available_bytes: available_gib << 30, resident_bytes: resident_gib << 30 }
    }

    #[test]
    fn ledger_needs_its_size_and_then_keeps_a_reserve() {
        let mut budget = MemoryBudget::default();
        let results = [15, 16].map(|available_gib| budget.admit_ledger(SNAPSHOT_SIZE, build_usage(available_gib, 15)));
        assert!(matches!(results, [Err(NodeError::InsufficientMemory { .. }), Ok(())]));
        let half_gib = MemoryUsage { available_bytes: 1 << 29, resident_bytes: 0 };
        let results = [build_usage(1, 30), half_gib].map(|usage| budget.check_reserve(usage));
        assert!(matches!(results, [Ok(()), Err(NodeError::InsufficientMemory { .. })]));
    }

    #[test]
    fn heap_that_an_earlier_ledger_has_freed_counts_as_available() {
        let mut budget = MemoryBudget::default();
        budget.admit_ledger(SNAPSHOT_SIZE, build_usage(17, 15)).unwrap();
        assert!(budget.admit_ledger(SNAPSHOT_SIZE, build_usage(3, 29)).is_ok());
        // Another process has taken the memory instead.
        assert!(budget.admit_ledger(SNAPSHOT_SIZE, build_usage(3, 15)).is_err());
    }
}
