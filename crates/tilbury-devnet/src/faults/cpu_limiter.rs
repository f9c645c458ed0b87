//! A limit on the CPU time of a process, by SIGSTOP and SIGCONT. Unlike a cgroup, it needs no privilege.

use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use sysinfo::Signal;

use crate::cluster::ProcessHandle;

const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// A process can save its allowance for this long, which is also the default period of a cgroup's quota.
const PERIOD_MS: f64 = 100.0;

/// The CPU time that a process may still use. It starts at zero.
#[derive(Default)]
struct Allowance {
    remaining_ms: f64,
    previous_sample: Option<(Instant, u64)>,
}

impl Allowance {
    /// Records that the process has used `cpu_ms` in total at `time`, and returns whether it exceeds `core_count` cores.
    fn record_sample(&mut self, core_count: f64, time: Instant, cpu_ms: u64) -> bool {
        if let Some((previous_time, previous_cpu_ms)) = self.previous_sample.replace((time, cpu_ms)) {
            let saved_ms = self.remaining_ms + core_count * (time - previous_time).as_secs_f64() * 1000.0;
            self.remaining_ms = saved_ms.min(core_count * PERIOD_MS) - cpu_ms.saturating_sub(previous_cpu_ms) as f64;
        }
        self.remaining_ms < 0.0
    }
}

/// Limits a process, across its restarts, until this value is dropped. The process then runs.
pub(super) struct CpuLimiter(Option<(Sender<()>, JoinHandle<()>)>);

impl CpuLimiter {
    pub(super) fn start(process: ProcessHandle, core_count: f64) -> Self {
        let (sender, receiver) = channel();
        let thread = std::thread::spawn(move || {
            let mut allowance = Allowance::default();
            while receiver.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let Some(sample) = process.sample_process() else { continue };
                if sample.is_paused != allowance.record_sample(core_count, Instant::now(), sample.cpu_ms) {
                    process.send_signal(if sample.is_paused { Signal::Continue } else { Signal::Stop });
                }
            }
            process.send_signal(Signal::Continue);
        });
        Self(Some((sender, thread)))
    }
}

impl Drop for CpuLimiter {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.0.take() {
            drop(sender);
            thread.join().expect("the limiter does not panic");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;
    use crate::cluster::ProcessGroup;

    #[test]
    fn allowance_starts_at_zero_and_is_saved_for_one_period() {
        let (mut allowance, start_time) = (Allowance::default(), Instant::now());
        for (time_ms, cpu_ms, is_exceeded) in
            [(0, 500, false), (10, 502, true), (19, 502, true), (21, 502, false), (5000, 511, false), (5000, 513, true)]
        {
            let time = start_time + Duration::from_millis(time_ms);
            assert_eq!(allowance.record_sample(0.1, time, cpu_ms), is_exceeded, "time_ms {time_ms}, cpu_ms {cpu_ms}");
        }
    }

    #[test]
    fn busy_process_gets_at_most_its_share_and_runs_afterwards() {
        let (directory, group) = (tempfile::TempDir::new().unwrap(), ProcessGroup::create().unwrap());
        let (process, mut command) = (ProcessHandle::in_directory(directory.path()), Command::new("sh"));
        command.args(["-c", "while :; do :; done"]);
        process.spawn_process(command, group.get_id()).unwrap();
        let (limiter, deadline) = (CpuLimiter::start(process.clone(), 0.1), Instant::now() + Duration::from_secs(60));
        let wait_for_sample = |min_cpu_ms: u64, must_be_paused: bool| loop {
            let (time, sample) = (Instant::now(), process.sample_process().unwrap());
            if sample.cpu_ms >= min_cpu_ms && (sample.is_paused || !must_be_paused) {
                return (time, sample.cpu_ms);
            }
            assert!(time < deadline, "timed out with min_cpu_ms {min_cpu_ms} and must_be_paused {must_be_paused}");
            std::thread::sleep(POLL_INTERVAL);
        };
        // The process runs freely while the limiter's thread waits for a core, and the next pause compensates for that.
        // So the share holds from a pause to a resumption.
        let (start_time, start_cpu_ms) = wait_for_sample(0, true);
        let (_, end_cpu_ms) = wait_for_sample(start_cpu_ms + 200, true);
        wait_for_sample(end_cpu_ms + 1, false);
        assert!(start_time.elapsed() > Duration::from_millis(800), "{:?}", start_time.elapsed());
        drop(limiter);
        assert!(!process.sample_process().unwrap().is_paused);
    }
}
