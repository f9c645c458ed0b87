//! The CPU time, run queues, links and disks of one role.

use serde::Serialize;

use super::find_percentile;
use crate::usage::{ThreadGroup, Usage};

/// One figure of several processes or machines.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Spread {
    /// That of the median one.
    pub median: f64,
    /// The highest.
    pub max: f64,
}

/// The mean use of each resource. The links and the disks are those of a process's whole machine.
#[derive(Clone, Debug, Serialize)]
pub struct ResourceFigures {
    /// The cores on which the process can run. Other processes may share them.
    pub core_count: Spread,
    /// The cores that it used. The next five figures are parts of it.
    pub cpu_cores: Spread,
    /// The threads that verify the signatures of transactions.
    pub signature_cores: Spread,
    /// The threads that execute blocks.
    pub ledger_cores: Spread,
    /// The transport, and the driver that runs consensus and the mempool.
    pub network_cores: Spread,
    /// The threads that write blocks, snapshots and receipts.
    pub storage_cores: Spread,
    /// A gateway's API and pushes.
    pub client_cores: Spread,
    /// The mean number of runnable threads that waited for a core.
    pub waiting_cores: Spread,
    /// The same for the ledger's threads only.
    pub ledger_waiting_cores: Spread,
    /// The use of `core_count` by all processes.
    pub busy_cores: Spread,
    /// The part of `core_count` that the hypervisor withheld.
    pub withheld_cores: Spread,
    /// Of the busiest interface. On one machine, that is the loopback interface.
    pub received_mbit_per_second: Spread,
    /// Of the busiest interface.
    pub sent_mbit_per_second: Spread,
    /// The share of the time in which the busiest disk had a request.
    pub disk_busy_percent: Spread,
    /// Of the busiest disk.
    pub written_mb_per_second: Spread,
    /// The resident memory at the end.
    pub rss_mib: Spread,
}

impl ResourceFigures {
    /// Returns the figures of the processes or machines with `usages`, or `None` if there are none.
    pub(super) fn from_usages<'a>(usages: impl Iterator<Item = Usage<'a>>) -> Option<Self> {
        let usages = Vec::from_iter(usages);
        let spread_figure = |get_figure: &dyn Fn(&Usage) -> f64| {
            let find_figure = |percent| find_percentile(usages.iter().map(get_figure), percent);
            Some(Spread { median: find_figure(50)?, max: find_figure(100)? })
        };
        let spread_group = |group: ThreadGroup| {
            spread_figure(&|usage| usage.compute_rate(|sample| sample.thread_times[group as usize].run_us))
        };
        // Bits per microsecond are Mbit/s, and bytes per microsecond MB/s.
        Some(Self {
            core_count: spread_figure(&|usage| usage.get_last_sample().core_count.into())?,
            cpu_cores: spread_figure(&|usage| usage.compute_cpu_cores())?,
            signature_cores: spread_group(ThreadGroup::Signatures)?,
            ledger_cores: spread_group(ThreadGroup::Ledger)?,
            network_cores: spread_group(ThreadGroup::Network)?,
            storage_cores: spread_group(ThreadGroup::Storage)?,
            client_cores: spread_group(ThreadGroup::Clients)?,
            waiting_cores: spread_figure(&|usage| usage.compute_waiting_cores())?,
            ledger_waiting_cores: spread_figure(&|usage| {
                usage.compute_rate(|sample| sample.thread_times[ThreadGroup::Ledger as usize].wait_us)
            })?,
            busy_cores: spread_figure(&|usage| usage.compute_rate(|sample| sample.busy_us))?,
            withheld_cores: spread_figure(&|usage| usage.compute_withheld_cores())?,
            received_mbit_per_second: spread_figure(&|usage| usage.compute_rate(|sample| sample.received_bytes * 8))?,
            sent_mbit_per_second: spread_figure(&|usage| usage.compute_rate(|sample| sample.sent_bytes * 8))?,
            disk_busy_percent: spread_figure(&|usage| usage.compute_rate(|sample| sample.disk_busy_us * 100))?,
            written_mb_per_second: spread_figure(&|usage| usage.compute_rate(|sample| sample.written_bytes))?,
            rss_mib: spread_figure(&|usage| (usage.get_last_sample().rss_bytes >> 20) as f64)?,
        })
    }
}
