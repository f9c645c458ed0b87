//! The worker threads for large blocks. A process that executes only small blocks never starts them.

use std::collections::VecDeque;
use std::sync::LazyLock;

use parking_lot::Mutex;
use rayon::slice::ParallelSliceMut;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// Number of transactions or accounts for which one more thread pays. They take about 20 times as long as waking it.
const WORK_COUNT_PER_THREAD: usize = 1024;
/// Number of transactions or accounts from which a job runs on several threads.
const MIN_PARALLEL_WORK_COUNT: usize = 2 * WORK_COUNT_PER_THREAD;
/// Number of accounts or entries from which [`map_reading_tasks`] starts threads.
const MIN_READING_WORK_COUNT: usize = 8192;
/// Number of accounts or entries from which [`map_reading_tasks`] uses two threads per core.
const MIN_DOUBLE_READING_WORK_COUNT: usize = 1 << 22;
/// Number of items whose cache misses [`warm_cache`] should overlap.
pub(crate) const WARM_GROUP_LENGTH: usize = 64;

static THREAD_POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| build_pool("ledger", 1));

/// Returns a pool that has `threads_per_core` together with the calling thread, or `None` if it needs no thread or the
/// operating system refuses them.
fn build_pool(name: &'static str, threads_per_core: usize) -> Option<ThreadPool> {
    let thread_count = threads_per_core * std::thread::available_parallelism().map_or(1, usize::from) - 1;
    let builder = ThreadPoolBuilder::new().num_threads(thread_count);
    (thread_count > 0).then(|| builder.thread_name(move |index| format!("{name}-{index}")).build().ok()).flatten()
}

fn find_pool(work_count: usize) -> Option<&'static ThreadPool> {
    (work_count >= MIN_PARALLEL_WORK_COUNT).then(|| THREAD_POOL.as_ref()).flatten()
}

/// Sorts `items`, on the worker threads if they are many. It may reorder items with equal keys.
pub(crate) fn sort_by_key<T: Send, K: Ord>(items: &mut [T], get_key: impl Fn(&T) -> K + Send + Sync) {
    match find_pool(items.len()) {
        Some(pool) => pool.install(|| items.par_sort_unstable_by_key(get_key)),
        None => items.sort_unstable_by_key(get_key),
    }
}

/// Maps `tasks` in order, on the worker threads if they cover a large `work_count` of transactions or accounts.
pub(crate) fn map_tasks<T: Send, U: Send>(
    tasks: impl IntoIterator<Item = T>,
    work_count: usize,
    run_task: impl Fn(T) -> U + Send + Sync,
) -> Vec<U> {
    map_on_pool(find_pool(work_count), tasks, work_count, run_task)
}

/// As [`map_tasks`], for tasks that read chunks. They get threads of their own, because a read can wait for a download
/// whose verification needs the worker threads. A large job gets more than cores, so that some compute while others wait.
pub(crate) fn map_reading_tasks<T: Send, U: Send>(
    tasks: impl IntoIterator<Item = T>,
    work_count: usize,
    run_task: impl Fn(T) -> U + Send + Sync,
) -> Vec<U> {
    let threads_per_core = if work_count >= MIN_DOUBLE_READING_WORK_COUNT { 2 } else { 1 };
    let pool = (work_count >= MIN_READING_WORK_COUNT).then(|| build_pool("ledger-load", threads_per_core)).flatten();
    map_on_pool(pool.as_ref(), tasks, work_count, run_task)
}

/// The calling thread and the workers each take the next task from one queue. So the job starts without waiting for a
/// wakeup, and a worker that gets no core delays at most the one task that it has taken.
fn map_on_pool<T: Send, U: Send>(
    pool: Option<&ThreadPool>,
    tasks: impl IntoIterator<Item = T>,
    work_count: usize,
    run_task: impl Fn(T) -> U + Send + Sync,
) -> Vec<U> {
    let Some(pool) = pool else { return tasks.into_iter().map(run_task).collect() };
    let tasks = Vec::from_iter(tasks);
    let thread_count = tasks.len().min(work_count / WORK_COUNT_PER_THREAD).min(pool.current_num_threads() + 1);
    fill_results(tasks.len(), |results| {
        let queue = Mutex::new(tasks.into_iter().zip(results));
        let drain_queue = || {
            for (task, result) in std::iter::from_fn(|| queue.lock().next()) {
                *result = Some(run_task(task));
            }
        };
        // In a parallel iterator, workers wait for each other with `sched_yield`, which takes long on a saturated core.
        pool.in_place_scope_fifo(|scope| {
            (1..thread_count).for_each(|_| scope.spawn_fifo(|_| drain_queue()));
            drain_queue();
        });
    })
}

/// Maps `tasks` in order, like [`map_tasks`], but starts each as soon as the iterator has produced it. So the work that
/// the iterator does on the calling thread overlaps the earlier tasks.
pub(crate) fn map_produced_tasks<T: Send, U: Send>(
    tasks: impl ExactSizeIterator<Item = T>,
    work_count: usize,
    run_task: impl Fn(T) -> U + Send + Sync,
) -> Vec<U> {
    let Some(pool) = find_pool(work_count) else { return tasks.map(run_task).collect() };
    let task_count = tasks.len();
    fill_results(task_count, |results| {
        let queue = Mutex::new(VecDeque::<(T, &mut Option<U>)>::new());
        let drain_queue = || {
            for (task, result) in std::iter::from_fn(|| queue.lock().pop_front()) {
                *result = Some(run_task(task));
            }
        };
        pool.in_place_scope_fifo(|scope| {
            for (index, item) in tasks.zip(results).enumerate() {
                queue.lock().push_back(item);
                // The calling thread is free for the last task, so it needs no worker.
                if index + 1 < task_count {
                    scope.spawn_fifo(|_| drain_queue());
                }
            }
            drain_queue();
        });
    })
}

/// Returns the `task_count` results that `run_tasks` stores.
fn fill_results<U>(task_count: usize, run_tasks: impl FnOnce(&mut [Option<U>])) -> Vec<U> {
    let mut results = Vec::from_iter((0..task_count).map(|_| None));
    run_tasks(&mut results);
    results.into_iter().map(|result| result.expect("every task has run")).collect()
}

/// Performs the independent `loads` in one short loop, so that their cache misses overlap. Unlike a prefetch
/// instruction, it needs no `unsafe`.
#[inline]
pub(crate) fn warm_cache(loads: impl Iterator<Item = u64>) {
    std::hint::black_box(loads.fold(0, u64::wrapping_add));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_job_keeps_the_order_of_its_tasks() {
        assert_eq!(map_tasks(0..4, MIN_PARALLEL_WORK_COUNT, |task| 2 * task), [0, 2, 4, 6]);
    }

    #[test]
    fn produced_tasks_keep_their_order() {
        let results = map_produced_tasks(0..100, MIN_PARALLEL_WORK_COUNT, |task| 2 * task);
        assert_eq!(results, Vec::from_iter((0..200).step_by(2)));
    }

    #[test]
    fn reading_tasks_occupy_no_worker_thread() {
        let pool = THREAD_POOL.as_ref().expect("the test needs two cores");
        // Each of two tasks waits for the other, so the calling thread runs exactly one.
        let barrier = std::sync::Barrier::new(2);
        let count_workers = |()| {
            barrier.wait();
            usize::from(pool.current_thread_index().is_some())
        };
        assert_eq!(map_tasks([(); 2], MIN_PARALLEL_WORK_COUNT, count_workers).iter().sum::<usize>(), 1);
        assert_eq!(map_reading_tasks([(); 2], MIN_READING_WORK_COUNT, count_workers), [0, 0]);
    }

    #[test]
    fn large_job_runs_in_a_process_that_cannot_start_threads() {
        let mut command = std::process::Command::new(std::env::current_exe().unwrap());
        // No thread can get a stack of this size.
        command.env("RUST_MIN_STACK", (1u64 << 60).to_string());
        let output = command.args(["--test-threads=1", "large_job_keeps_the_order"]).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"), "{output:?}");
    }
}
