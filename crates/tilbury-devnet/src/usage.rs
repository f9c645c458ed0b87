//! Samples of what the processes and the machines of a run spend their time on.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

/// The job of a node's thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ThreadGroup {
    Signatures,
    Ledger,
    /// The transport, and the driver that runs consensus and the mempool.
    Network,
    Storage,
    /// A gateway's API and pushes.
    Clients,
    Other,
}

const THREAD_GROUP_COUNT: usize = ThreadGroup::Other as usize + 1;

/// The start of the names of each group's threads, in this release and in 0.5.0.
const THREAD_NAME_PREFIXES: [(ThreadGroup, &[&str]); 5] = [
    (ThreadGroup::Signatures, &["verifier"]),
    (ThreadGroup::Ledger, &["ledger"]),
    (ThreadGroup::Network, &["network", "decoder", "driver"]),
    (ThreadGroup::Storage, &["storage", "snapshot", "delta", "archive", "receipt"]),
    (ThreadGroup::Clients, &["gateway", "edge"]),
];

impl ThreadGroup {
    pub(crate) fn from_thread_name(name: &str) -> Self {
        let mut groups = THREAD_NAME_PREFIXES.into_iter();
        let entry = groups.find(|(_, prefixes)| prefixes.iter().any(|prefix| name.starts_with(prefix)));
        entry.map_or(Self::Other, |(group, _)| group)
    }
}

/// The scheduler's counters of one or more threads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ThreadTime {
    pub(crate) run_us: u64,
    /// The time in which a thread was runnable, and waited for a core.
    pub(crate) wait_us: u64,
}

/// One interval of a process, together with that of its cores and its machine.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct UsageSample {
    /// The interval, in Unix microseconds.
    pub(crate) period: Range<u64>,
    /// By [`ThreadGroup`].
    pub(crate) thread_times: [ThreadTime; THREAD_GROUP_COUNT],
    pub(crate) rss_bytes: u64,
    /// Number of cores on which the process can run.
    pub(crate) core_count: u32,
    /// The time in which those cores ran any process.
    pub(crate) busy_us: u64,
    /// The time for which the hypervisor withheld those cores, which Linux calls steal time.
    pub(crate) withheld_us: u64,
    /// Of the machine's busiest network interface.
    pub(crate) received_bytes: u64,
    pub(crate) sent_bytes: u64,
    /// Of the machine's busiest disk.
    pub(crate) disk_busy_us: u64,
    pub(crate) written_bytes: u64,
}

/// The samples of one process or machine that overlap a period. There is at least one.
pub(crate) struct Usage<'a>(Vec<&'a UsageSample>);

impl<'a> Usage<'a> {
    /// Returns those of `samples` that overlap `period`, or `None` if there are none.
    pub(crate) fn select_samples(samples: &'a [UsageSample], period: &Range<u64>) -> Option<Self> {
        let is_overlapping =
            |sample: &&UsageSample| sample.period.start < period.end && period.start < sample.period.end;
        let samples = Vec::from_iter(samples.iter().filter(is_overlapping));
        (!samples.is_empty()).then_some(Self(samples))
    }

    /// Returns the sum of the counter that `get_counter` reads.
    pub(crate) fn sum_counter(&self, get_counter: impl Fn(&UsageSample) -> u64) -> u64 {
        self.0.iter().map(|sample| get_counter(sample)).sum()
    }

    pub(crate) fn get_duration_us(&self) -> u64 {
        self.sum_counter(|sample| sample.period.end.saturating_sub(sample.period.start))
    }

    /// Returns a counter's increase per microsecond. For a counter of CPU time, that is a number of cores.
    pub(crate) fn compute_rate(&self, get_counter: impl Fn(&UsageSample) -> u64) -> f64 {
        self.sum_counter(get_counter) as f64 / self.get_duration_us().max(1) as f64
    }

    /// Returns the cores that all threads used.
    pub(crate) fn compute_cpu_cores(&self) -> f64 {
        self.compute_rate(|sample| sample.thread_times.iter().map(|time| time.run_us).sum())
    }

    /// Returns the mean number of threads that waited for a core.
    pub(crate) fn compute_waiting_cores(&self) -> f64 {
        self.compute_rate(|sample| sample.thread_times.iter().map(|time| time.wait_us).sum())
    }

    pub(crate) fn compute_withheld_cores(&self) -> f64 {
        self.compute_rate(|sample| sample.withheld_us)
    }

    pub(crate) fn get_last_sample(&self) -> &UsageSample {
        self.0[self.0.len() - 1]
    }
}
