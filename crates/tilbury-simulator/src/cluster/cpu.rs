//! The cores of one machine, which its ledger thread and its verifier threads share equally, as under a fair scheduler.

use std::collections::VecDeque;

/// A microsecond of one core. Any percentage of it divides evenly among up to 16 threads. Rounding would let frequent calls
/// stop all progress.
const TICKS_PER_US: u64 = 100 * 720_720;

/// The threads on which a job can run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ThreadKind {
    /// The one thread that owns the ledger, with as many of its workers as make this number of threads.
    Ledger(u64),
    /// One thread per core.
    Verifier,
}

/// A job that has ended.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct FinishedJob<T> {
    pub(super) output: T,
    pub(super) end_us: u64,
    /// The wall time since a thread took the job, which includes the wait for a core.
    pub(super) duration_us: u64,
}

struct CpuJob<T> {
    output: T,
    thread_kind: ThreadKind,
    /// The CPU time that the job still needs. See [`TICKS_PER_US`].
    remaining_ticks: u64,
    start_us: u64,
}

pub(super) struct Cpu<T> {
    core_count: u64,
    /// The CPU time that one thread gets at most, in percent of one core.
    core_percent: u64,
    /// The CPU time that all threads get together, in percent of one core.
    available_percent: u64,
    /// The time as of which `remaining_ticks` holds for every job.
    now_us: u64,
    running_jobs: Vec<CpuJob<T>>,
    /// The jobs that wait for a thread of their kind.
    queued_jobs: VecDeque<CpuJob<T>>,
    finished_jobs: Vec<FinishedJob<T>>,
}

impl<T> Cpu<T> {
    pub(super) fn new(core_count: usize) -> Self {
        Self {
            core_count: core_count as u64,
            core_percent: 100,
            available_percent: 100 * core_count as u64,
            now_us: 0,
            running_jobs: Vec::new(),
            queued_jobs: VecDeque::new(),
            finished_jobs: Vec::new(),
        }
    }

    /// From `time_us` on, gives a thread up to `core_percent` of one core, and all together up to `available_percent`.
    pub(super) fn set_limits(&mut self, time_us: u64, core_percent: u64, available_percent: u64) {
        self.advance_time(time_us);
        self.core_percent = core_percent;
        self.available_percent = available_percent;
    }

    /// Queues a job at `start_us` that needs `cpu_us` on each of its threads, and then yields `output`.
    pub(super) fn queue_job(&mut self, thread_kind: ThreadKind, start_us: u64, cpu_us: u64, output: T) {
        self.advance_time(start_us);
        let remaining_ticks = cpu_us * TICKS_PER_US;
        self.queued_jobs.push_back(CpuJob { output, thread_kind, remaining_ticks, start_us });
        self.start_queued_jobs();
    }

    /// Returns the time at which the next job ends, unless another one starts before.
    pub(super) fn find_next_end_us(&self) -> Option<u64> {
        let remaining_ticks = self.running_jobs.iter().map(|job| job.remaining_ticks).min()?;
        Some(self.now_us + remaining_ticks.div_ceil(self.get_ticks_per_us()))
    }

    /// Removes the jobs that have ended by `time_us`, or by the latest `start_us` of [`Self::queue_job`].
    pub(super) fn take_finished_jobs(&mut self, time_us: u64) -> Vec<FinishedJob<T>> {
        self.advance_time(time_us);
        std::mem::take(&mut self.finished_jobs)
    }

    /// Returns the progress of each running job.
    fn get_ticks_per_us(&self) -> u64 {
        let count_threads = |job: &CpuJob<T>| match job.thread_kind {
            ThreadKind::Ledger(thread_count) => thread_count,
            ThreadKind::Verifier => 1,
        };
        let thread_count = self.running_jobs.iter().map(count_threads).sum::<u64>().max(1);
        (TICKS_PER_US / 100 * self.available_percent / thread_count).min(TICKS_PER_US / 100 * self.core_percent)
    }

    fn advance_time(&mut self, time_us: u64) {
        while let Some(end_us) = self.find_next_end_us().filter(|end_us| *end_us <= time_us) {
            self.charge_jobs(end_us);
            for job in self.running_jobs.extract_if(.., |job| job.remaining_ticks == 0) {
                self.finished_jobs.push(FinishedJob { output: job.output, end_us, duration_us: end_us - job.start_us });
            }
            self.start_queued_jobs();
        }
        self.charge_jobs(time_us.max(self.now_us));
    }

    /// Gives each running job its share of the time until `time_us`.
    fn charge_jobs(&mut self, time_us: u64) {
        let tick_count = (time_us - self.now_us).saturating_mul(self.get_ticks_per_us());
        for job in &mut self.running_jobs {
            job.remaining_ticks = job.remaining_ticks.saturating_sub(tick_count);
        }
        self.now_us = time_us;
    }

    fn start_queued_jobs(&mut self) {
        while let Some(index) = self.queued_jobs.iter().position(|job| self.has_idle_thread(job.thread_kind))
            && let Some(job) = self.queued_jobs.remove(index)
        {
            self.running_jobs.push(CpuJob { start_us: self.now_us, ..job });
        }
    }

    fn has_idle_thread(&self, thread_kind: ThreadKind) -> bool {
        let is_verifier = thread_kind == ThreadKind::Verifier;
        let jobs = self.running_jobs.iter().filter(|job| (job.thread_kind == ThreadKind::Verifier) == is_verifier);
        (jobs.count() as u64) < if is_verifier { self.core_count } else { 1 }
    }
}

#[cfg(test)]
mod tests {
    use super::ThreadKind::{Ledger, Verifier};
    use super::*;

    /// Returns the index, the end and the duration of each of `jobs`, which are given by thread, start and CPU time.
    fn run_jobs(core_count: usize, jobs: &[(ThreadKind, u64, u64)]) -> Vec<(usize, u64, u64)> {
        let mut cpu = Cpu::new(core_count);
        for (index, &(thread_kind, start_us, cpu_us)) in jobs.iter().enumerate() {
            cpu.queue_job(thread_kind, start_us, cpu_us, index);
        }
        Vec::from_iter(cpu.take_finished_jobs(1000).into_iter().map(|job| (job.output, job.end_us, job.duration_us)))
    }

    #[test]
    fn jobs_on_cores_of_their_own_take_their_cpu_time() {
        assert_eq!(run_jobs(2, &[(Ledger(1), 0, 100), (Verifier, 10, 50)]), [(1, 60, 50), (0, 100, 100)]);
    }

    #[test]
    fn verifier_on_the_only_core_halves_the_speed_of_the_ledger() {
        assert_eq!(run_jobs(1, &[(Ledger(1), 0, 100), (Verifier, 10, 50)]), [(1, 110, 100), (0, 150, 150)]);
    }

    #[test]
    fn limit_slows_jobs_down_only_while_they_exceed_it_together() {
        let mut cpu = Cpu::new(4);
        cpu.set_limits(0, 100, 150);
        [(Ledger(1), 130), (Verifier, 30), (Verifier, 30)].into_iter().for_each(|it| cpu.queue_job(it.0, 0, it.1, ()));
        assert_eq!(Vec::from_iter(cpu.take_finished_jobs(1000).iter().map(|job| job.end_us)), [60, 60, 160]);
    }

    #[test]
    fn ledger_job_gets_a_share_for_each_of_its_threads() {
        let mut cpu = Cpu::new(2);
        [(Ledger(3), 100), (Verifier, 50)].into_iter().for_each(|it| cpu.queue_job(it.0, 0, it.1, ()));
        assert_eq!(Vec::from_iter(cpu.take_finished_jobs(1000).iter().map(|job| job.end_us)), [100, 175]);
    }

    #[test]
    fn withheld_time_slows_a_single_job_down() {
        let mut cpu = Cpu::new(4);
        cpu.set_limits(0, 50, 200);
        cpu.queue_job(Ledger(1), 0, 100, ());
        assert_eq!(cpu.find_next_end_us(), Some(200));
    }

    #[test]
    fn frequent_calls_do_not_slow_jobs_down() {
        let mut cpu = Cpu::new(1);
        [Ledger(1), Verifier].into_iter().for_each(|thread_kind| cpu.queue_job(thread_kind, 0, 100, ()));
        assert!((0..200).all(|time_us| cpu.take_finished_jobs(time_us).is_empty()));
        assert_eq!(cpu.take_finished_jobs(200).len(), 2);
    }

    #[test]
    fn wait_for_a_thread_is_no_part_of_the_duration() {
        assert_eq!(run_jobs(4, &[(Ledger(1), 0, 100), (Ledger(1), 0, 50)]), [(0, 100, 100), (1, 150, 50)]);
    }
}
