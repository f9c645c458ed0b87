//! The worker threads for large blocks. A process that executes only small blocks never starts them.

use std::sync::LazyLock;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// Number of items from which a job runs on the worker threads.
pub(crate) const MIN_PARALLEL_ITEM_COUNT: usize = 8192;
/// Maximum number of worker threads.
const MAX_THREAD_COUNT: usize = 8;
/// Number of items that a worker takes at least.
const MIN_TASK_ITEM_COUNT: usize = 1024;

static THREAD_POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREAD_COUNT);
    let builder = ThreadPoolBuilder::new().num_threads(thread_count).thread_name(|index| format!("ledger-{index}"));
    builder.build().expect("the operating system starts the ledger's worker threads")
});

/// Runs `job`, whose parallel iterators use the worker threads.
pub(crate) fn run_on_workers<T: Send>(job: impl FnOnce() -> T + Send) -> T {
    THREAD_POOL.install(job)
}

/// Runs `job` on a worker thread without waiting for it.
pub(crate) fn spawn_on_worker(job: impl FnOnce() + Send + 'static) {
    THREAD_POOL.spawn(job);
}

/// Maps each chunk of `chunk_length` items with `map_chunk`, in parallel if there are many items.
pub(crate) fn map_chunks<T: Sync, U: Send>(
    items: &[T],
    chunk_length: usize,
    map_chunk: impl Fn(&[T]) -> U + Send + Sync,
) -> Vec<U> {
    if items.len() < MIN_PARALLEL_ITEM_COUNT {
        return items.chunks(chunk_length).map(map_chunk).collect();
    }
    run_on_workers(|| items.par_chunks(chunk_length).with_min_len(MIN_TASK_ITEM_COUNT).map(map_chunk).collect())
}

/// Calls `update_chunk` on chunks that cover `items`, in parallel if there are many items.
pub(crate) fn update_chunks<T: Send>(items: &mut [T], update_chunk: impl Fn(&mut [T]) + Send + Sync) {
    if items.len() < MIN_PARALLEL_ITEM_COUNT {
        return update_chunk(items);
    }
    run_on_workers(|| items.par_chunks_mut(MIN_TASK_ITEM_COUNT).for_each(update_chunk));
}
