//! The worker threads for large blocks. A process that executes only small blocks never starts them.

use std::sync::LazyLock;

use parking_lot::Mutex;
use tilbury_parallel::ThreadPool;

/// Number of transactions or accounts for which one more thread pays. They take about 20 times as long as waking it.
const WORK_COUNT_PER_THREAD: usize = 1024;
/// Number of transactions or accounts from which a job runs on several threads.
const MIN_PARALLEL_WORK_COUNT: usize = 2 * WORK_COUNT_PER_THREAD;
/// Number of accounts or entries from which [`map_reading_tasks`] starts threads.
const MIN_READING_WORK_COUNT: usize = 8192;
/// Number of accounts or entries from which [`map_reading_tasks`] uses two threads per core.
const MIN_DOUBLE_READING_WORK_COUNT: usize = 1 << 22;
/// Number of items that are prefetched in one loop, so that their cache misses overlap.
pub(crate) const PREFETCH_GROUP_LENGTH: usize = 64;
/// Number of iterations by which each stage of prefetching precedes the next one in a loop that also computes.
pub(crate) const PREFETCH_DISTANCE: usize = 8;

/// Number of times that [`sort_by_key`] halves its items for the threads.
const SORT_SPLIT_COUNT: usize = 5;

/// Work that can run in one job with work of other types. A job costs a wakeup per thread, and a wait for the last task.
pub(crate) type Task<'a> = Box<dyn FnOnce() + Send + 'a>;

static THREAD_POOL: LazyLock<ThreadPool> = LazyLock::new(|| build_pool("ledger", 1));

/// Returns a pool that has `threads_per_core` together with the calling thread.
fn build_pool(name: &'static str, threads_per_core: usize) -> ThreadPool {
    ThreadPool::start(name, threads_per_core * std::thread::available_parallelism().map_or(1, usize::from) - 1)
}

/// Returns the worker threads if they pay for `work_count` transactions or accounts.
pub(crate) fn find_pool(work_count: usize) -> Option<&'static ThreadPool> {
    (work_count >= MIN_PARALLEL_WORK_COUNT).then(|| &*THREAD_POOL).filter(|pool| pool.has_threads())
}

/// Sorts `items`, on the worker threads if they are many. It may reorder items with equal keys.
pub(crate) fn sort_by_key<T: Send, K: Ord>(items: &mut [T], get_key: impl Fn(&T) -> K + Send + Sync) {
    let item_count = items.len();
    let mut parts = vec![items];
    for _ in 0..SORT_SPLIT_COUNT.min((item_count / WORK_COUNT_PER_THREAD).checked_ilog2().unwrap_or(0) as usize) {
        let halves = map_tasks(parts, item_count, |part| {
            let (lower, _, upper) = part.select_nth_unstable_by_key(part.len() / 2, &get_key);
            [lower, upper]
        });
        parts = halves.into_flattened();
    }
    map_tasks(parts, item_count, |part| part.sort_unstable_by_key(&get_key));
}

/// Runs `tasks` as [`map_tasks`] does. The longest ones should come first.
pub(crate) fn run_tasks<'a>(tasks: impl IntoIterator<Item = Task<'a>>, work_count: usize) {
    map_tasks(tasks, work_count, |task| task());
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
    let pool = (work_count >= MIN_READING_WORK_COUNT).then(|| build_pool("ledger-load", threads_per_core));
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
    let thread_count = tasks.len().min(work_count / WORK_COUNT_PER_THREAD);
    fill_results(tasks.len(), |results| {
        let queue = Mutex::new(tasks.into_iter().zip(results));
        let drain_queue = || {
            for (task, result) in std::iter::from_fn(|| queue.lock().next()) {
                *result = Some(run_task(task));
            }
        };
        pool.run_with_helpers(&drain_queue, |helpers| {
            helpers.request_calls(thread_count.saturating_sub(1));
            drain_queue();
        });
    })
}

/// Returns the `task_count` results that `run_tasks` stores.
pub(crate) fn fill_results<U>(task_count: usize, run_tasks: impl FnOnce(&mut [Option<U>])) -> Vec<U> {
    let mut results = Vec::from_iter((0..task_count).map(|_| None));
    run_tasks(&mut results);
    results.into_iter().map(|result| result.expect("every task has run")).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_job_keeps_the_order_of_its_tasks() {
        assert_eq!(map_tasks(0..4, MIN_PARALLEL_WORK_COUNT, |task| 2 * task), [0, 2, 4, 6]);
    }

    #[test]
    fn items_are_sorted_with_every_number_of_splits() {
        for item_count in [0, 1, 2047, 2048, 5000, 70_000] {
            let mut items = Vec::from_iter((0..item_count).map(|index: u32| index.wrapping_mul(0x9e37_79b9) >> 20));
            let mut expected = items.clone();
            expected.sort_unstable();
            sort_by_key(&mut items, |item| *item);
            assert!(items == expected, "item_count {item_count}");
        }
    }

    #[test]
    fn reading_tasks_occupy_no_worker_thread() {
        assert!(std::thread::available_parallelism().unwrap().get() > 1, "the test needs two cores");
        // Each of two tasks waits for the other, so the calling thread runs exactly one.
        let barrier = std::sync::Barrier::new(2);
        let count_workers = |()| {
            barrier.wait();
            let suffix = std::thread::current().name().and_then(|name| name.strip_prefix("ledger-")).map(String::from);
            usize::from(suffix.is_some_and(|suffix| suffix.parse::<usize>().is_ok()))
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
