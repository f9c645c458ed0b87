//! Samples the threads, the cores, the links and the disks of one host once per second.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::Duration;

use super::kernel_counters::{DeviceCounters, MachineCounters, ThreadCounters, read_thread_counters};
use crate::clock::get_time_us;
use crate::cluster::{Cluster, CoreSet};
use crate::plan::ProcessName;
use crate::results::HostUsage;
use crate::usage::UsageSample;

const SAMPLE_INTERVAL_US: u64 = 1_000_000;
const LOOPBACK_INTERFACE: &str = "lo";

/// It has its own thread, because the files of 65 nodes take longer to read than a fault may be late.
pub(super) struct UsageSampler {
    /// Dropping it ends the thread.
    stop_sender: Sender<()>,
    thread: JoinHandle<HostUsage>,
}

impl UsageSampler {
    /// Samples the nodes of `cluster` and the machine `host_name`, at each whole second from `start_us` on.
    pub(super) fn start(cluster: Cluster, host_name: &str, start_us: u64) -> Self {
        let is_loopback = host_name == "localhost" || host_name.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
        let (stop_sender, stop_receiver) = channel();
        let thread = std::thread::spawn(move || sample_until_stopped(&cluster, is_loopback, start_us, &stop_receiver));
        Self { stop_sender, thread }
    }

    pub(super) fn finish_sampling(self) -> HostUsage {
        drop(self.stop_sender);
        self.thread.join().unwrap_or_default()
    }
}

/// The cumulative counters at one time.
struct Snapshot {
    time_us: u64,
    machine: MachineCounters,
    /// The resident memory and the threads of each running node.
    nodes: BTreeMap<ProcessName, (u64, ThreadCounters)>,
}

impl Snapshot {
    fn read_counters(cluster: &Cluster, is_loopback: bool) -> Self {
        let time_us = get_time_us();
        let mut machine = MachineCounters::read_counters();
        machine.interfaces.retain(|name, _| (name == LOOPBACK_INTERFACE) == is_loopback);
        let read_node = |name| {
            let process = cluster.get_handle(name).sample_process()?;
            Some((name, (process.rss_bytes, read_thread_counters(process.pid))))
        };
        Self { time_us, machine, nodes: cluster.list_nodes().iter().filter_map(|node| read_node(node.name)).collect() }
    }
}

fn sample_until_stopped(
    cluster: &Cluster,
    is_loopback: bool,
    start_us: u64,
    stop_receiver: &Receiver<()>,
) -> HostUsage {
    let (mut usage, mut previous) = (HostUsage::default(), None::<Snapshot>);
    loop {
        let now_us = get_time_us();
        let next_us = start_us + (now_us + 1).saturating_sub(start_us).next_multiple_of(SAMPLE_INTERVAL_US);
        if stop_receiver.recv_timeout(Duration::from_micros(next_us - now_us)) != Err(RecvTimeoutError::Timeout) {
            return usage;
        }
        let current = Snapshot::read_counters(cluster, is_loopback);
        if let Some(previous) = previous.filter(|_| !current.machine.cores.is_empty()) {
            add_samples(cluster, &previous, &current, &mut usage);
        }
        previous = Some(current);
    }
}

/// Adds the interval from `previous` to `current` to `usage`.
fn add_samples(cluster: &Cluster, previous: &Snapshot, current: &Snapshot, usage: &mut HostUsage) {
    let increase = current.machine.subtract_counters(&previous.machine);
    // A tunnel and its physical interface count the same bytes, as do a partition and its disk.
    let find_busiest =
        |devices: &DeviceCounters| [0, 1].map(|index| devices.values().map(|it| it[index]).max().unwrap_or(0));
    let [received_bytes, sent_bytes] = find_busiest(&increase.interfaces);
    let [disk_busy_us, written_bytes] = find_busiest(&increase.disks);
    let sample_cores = |cores: &CoreSet| {
        let mut sample = UsageSample {
            period: previous.time_us..current.time_us,
            received_bytes,
            sent_bytes,
            disk_busy_us,
            written_bytes,
            ..UsageSample::default()
        };
        let counters = cores.list_cores().into_iter().filter_map(|index| increase.cores.get(&format!("cpu{index}")));
        for [busy_us, withheld_us] in counters {
            sample.core_count += 1;
            sample.busy_us += busy_us;
            sample.withheld_us += withheld_us;
        }
        sample
    };
    usage.machine.push(sample_cores(&CoreSet::default()));
    for (name, (rss_bytes, threads)) in &current.nodes {
        let mut sample = UsageSample { rss_bytes: *rss_bytes, ..sample_cores(cluster.core_layout.get_cores(*name)) };
        let previous_threads = previous.nodes.get(name).map(|(_, threads)| threads);
        for (thread_id, (group, time)) in threads {
            // A new thread, also that of a restarted node, has spent all its time in this interval.
            let earlier = previous_threads.and_then(|it| it.get(thread_id)).map(|(_, time)| *time).unwrap_or_default();
            let total = &mut sample.thread_times[*group as usize];
            total.run_us += time.run_us.saturating_sub(earlier.run_us);
            total.wait_us += time.wait_us.saturating_sub(earlier.wait_us);
        }
        usage.nodes.entry(*name).or_default().push(sample);
    }
}
