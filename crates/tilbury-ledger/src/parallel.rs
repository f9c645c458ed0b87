//! The worker threads for large blocks. A process that executes only small blocks never starts them.

use std::sync::LazyLock;

use rayon::slice::ParallelSliceMut;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// Number of transactions or accounts from which a job runs on the worker threads.
const MIN_PARALLEL_WORK_COUNT: usize = 8192;
/// Number of accounts or entries from which [`map_reading_tasks`] starts two threads per core.
const MIN_READING_POOL_WORK_COUNT: usize = 1 << 22;
/// Number of items whose cache misses [`warm_cache`] should overlap.
pub(crate) const WARM_GROUP_LENGTH: usize = 64;

/// `None` if the operating system refuses the threads.
static THREAD_POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| build_pool("ledger", 1));

fn build_pool(name: &'static str, threads_per_core: usize) -> Option<ThreadPool> {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let builder = ThreadPoolBuilder::new().num_threads(threads_per_core * core_count);
    builder.thread_name(move |index| format!("{name}-{index}")).build().ok()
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
    map_on_pool(find_pool(work_count), tasks, run_task)
}

/// As [`map_tasks`], for tasks that read chunks. They get threads of their own, because a read can wait for a download
/// whose verification needs the worker threads. A large job gets more than cores, so that some compute while others wait.
pub(crate) fn map_reading_tasks<T: Send, U: Send>(
    tasks: impl IntoIterator<Item = T>,
    work_count: usize,
    run_task: impl Fn(T) -> U + Send + Sync,
) -> Vec<U> {
    let threads_per_core = if work_count >= MIN_READING_POOL_WORK_COUNT { 2 } else { 1 };
    let pool = (work_count >= MIN_PARALLEL_WORK_COUNT).then(|| build_pool("ledger-load", threads_per_core)).flatten();
    map_on_pool(pool.as_ref(), tasks, run_task)
}

fn map_on_pool<T: Send, U: Send>(
    pool: Option<&ThreadPool>,
    tasks: impl IntoIterator<Item = T>,
    run_task: impl Fn(T) -> U + Send + Sync,
) -> Vec<U> {
    match pool {
        Some(pool) => spawn_tasks(pool, Vec::from_iter(tasks).into_iter(), run_task),
        None => tasks.into_iter().map(run_task).collect(),
    }
}

fn spawn_tasks<T: Send, U: Send>(
    pool: &ThreadPool,
    tasks: impl ExactSizeIterator<Item = T>,
    run_task: impl Fn(T) -> U + Send + Sync,
) -> Vec<U> {
    let run_task = &run_task;
    let mut results = Vec::from_iter((0..tasks.len()).map(|_| None));
    // In a parallel iterator, workers wait for each other with `sched_yield`, which takes long on a saturated core.
    pool.in_place_scope_fifo(|scope| {
        for (task, result) in tasks.zip(&mut results) {
            scope.spawn_fifo(move |_| *result = Some(run_task(task)));
        }
    });
    results.into_iter().map(|result| result.expect("the scope has run every task")).collect()
}

/// Maps `tasks` in order, like [`map_tasks`], but starts each as soon as the iterator has produced it. So the work that
/// the iterator does on the calling thread overlaps the earlier tasks.
pub(crate) fn map_produced_tasks<T: Send, U: Send>(
    tasks: impl ExactSizeIterator<Item = T>,
    work_count: usize,
    run_task: impl Fn(T) -> U + Send + Sync,
) -> Vec<U> {
    match find_pool(work_count) {
        Some(pool) => spawn_tasks(pool, tasks, run_task),
        None => tasks.map(run_task).collect(),
    }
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
    fn reading_tasks_occupy_no_worker_thread() {
        let is_worker_thread = |()| THREAD_POOL.as_ref().unwrap().current_thread_index().is_some();
        assert_eq!(map_tasks([()], MIN_PARALLEL_WORK_COUNT, is_worker_thread), [true]);
        assert_eq!(map_reading_tasks([()], MIN_PARALLEL_WORK_COUNT, is_worker_thread), [false]);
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
