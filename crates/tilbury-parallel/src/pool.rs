//! Threads that help a caller with work that borrows from its stack.
//!
//! The caller can do all of the work alone, so it waits only for the helpers that have started. A helper that gets no core
//! in time delays nothing. Idle threads sleep at once: on a saturated machine, `sched_yield` gives the core away for a
//! whole time slice.

use std::any::Any;
use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError, RwLock};

type Work<'a> = &'a (dyn Fn() + Sync);

/// One call of [`ThreadPool::run_with_helpers`].
struct Job {
    /// A helper holds the read lock while it uses the work. [`Helpers`] removes the work before its real lifetime ends.
    work: RwLock<Option<Work<'static>>>,
    panic_payload: Mutex<Option<Box<dyn Any + Send>>>,
}

impl Job {
    fn run_work(&self) {
        let work = self.work.read().unwrap_or_else(PoisonError::into_inner);
        if let Some(Err(payload)) = work.map(|work| catch_unwind(AssertUnwindSafe(work))) {
            *lock_mutex(&self.panic_payload) = Some(payload);
        }
    }
}

#[derive(Default)]
struct Queue {
    /// One item for each requested helper that has not started. A job has at most one per thread.
    requests: VecDeque<Arc<Job>>,
    is_closed: bool,
}

#[derive(Default)]
struct SharedState {
    queue: Mutex<Queue>,
    wakeup: Condvar,
}

impl SharedState {
    /// Returns the next request, or `None` once the pool is dropped.
    fn wait_for_request(&self) -> Option<Arc<Job>> {
        let is_idle = |queue: &mut Queue| queue.requests.is_empty() && !queue.is_closed;
        let queue = self.wakeup.wait_while(lock_mutex(&self.queue), is_idle);
        queue.unwrap_or_else(PoisonError::into_inner).requests.pop_front()
    }
}

/// No code that can panic runs under a mutex of this file, so poisoning means nothing.
fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Helper threads, which several callers can share. They exit when the pool is dropped.
pub struct ThreadPool {
    state: Arc<SharedState>,
    thread_count: usize,
}

impl ThreadPool {
    /// Starts up to `thread_count` threads, which are called `name-0`, `name-1` and so on. The pool has fewer if the
    /// operating system refuses some.
    pub fn start(name: &str, thread_count: usize) -> Self {
        let state = Arc::<SharedState>::default();
        let start_thread = |index: &usize| {
            let state = Arc::clone(&state);
            let serve_requests = move || std::iter::from_fn(|| state.wait_for_request()).for_each(|job| job.run_work());
            std::thread::Builder::new().name(format!("{name}-{index}")).spawn(serve_requests).is_ok()
        };
        let thread_count = (0..thread_count).take_while(start_thread).count();
        Self { state, thread_count }
    }

    /// Returns whether any thread has started.
    pub fn has_threads(&self) -> bool {
        self.thread_count > 0
    }

    /// Calls `run_caller`, which can request that other threads call `work`. It then cancels the requests that no thread
    /// has taken, and waits for the other calls of `work`. So `run_caller` must finish whatever no helper has begun.
    ///
    /// # Panics
    /// Propagates a panic of `work` or of `run_caller`.
    pub fn run_with_helpers<T>(&self, work: Work<'_>, run_caller: impl FnOnce(&Helpers) -> T) -> T {
        // SAFETY: only the lifetime changes. The reference is stored only in `job.work`, and is used only under that read
        // lock. Dropping `helpers` removes it under the write lock, before this function returns or unwinds. `run_caller`
        // only borrows `helpers`, so it cannot leak them.
        #[allow(unsafe_code, reason = "the standard library lends borrowed data only to new threads")]
        let work = unsafe { std::mem::transmute::<Work<'_>, Work<'static>>(work) };
        let job = Arc::new(Job { work: RwLock::new(Some(work)), panic_payload: Mutex::new(None) });
        let helpers = Helpers { pool: self, job: &job };
        let result = run_caller(&helpers);
        drop(helpers);
        let panic_payload = lock_mutex(&job.panic_payload).take();
        panic_payload.map_or(result, |payload| resume_unwind(payload))
    }
}

impl Drop for ThreadPool {
    fn drop(&mut self) {
        lock_mutex(&self.state.queue).is_closed = true;
        self.state.wakeup.notify_all();
    }
}

/// The helpers of one call of [`ThreadPool::run_with_helpers`].
pub struct Helpers<'a> {
    pool: &'a ThreadPool,
    job: &'a Arc<Job>,
}

impl Helpers<'_> {
    /// Requests `call_count` more calls of the work. No more requests than the pool has threads are pending at once.
    pub fn request_calls(&self, call_count: usize) {
        let mut queue = lock_mutex(&self.pool.state.queue);
        let pending_count = queue.requests.iter().filter(|job| Arc::ptr_eq(job, self.job)).count();
        let new_count = call_count.min(self.pool.thread_count - pending_count);
        queue.requests.extend(std::iter::repeat_n(self.job, new_count).cloned());
        drop(queue);
        (0..new_count).for_each(|_| self.pool.state.wakeup.notify_one());
    }
}

impl Drop for Helpers<'_> {
    fn drop(&mut self) {
        lock_mutex(&self.pool.state.queue).requests.retain(|job| !Arc::ptr_eq(job, self.job));
        *self.job.work.write().unwrap_or_else(PoisonError::into_inner) = None;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::sync::atomic::Ordering::SeqCst;
    use std::sync::atomic::{AtomicBool, AtomicUsize};

    use super::*;

    #[test]
    fn every_thread_helps_at_once() {
        let (pool, barrier, call_count) = (ThreadPool::start("test", 3), Barrier::new(4), AtomicUsize::new(0));
        let work = || {
            barrier.wait();
            call_count.fetch_add(1, SeqCst);
        };
        pool.run_with_helpers(&work, |helpers| {
            helpers.request_calls(100);
            work();
        });
        assert_eq!(call_count.into_inner(), 4);
    }

    #[test]
    fn caller_cancels_the_request_that_a_busy_thread_has_not_taken() {
        let (pool, barrier, has_run) = (ThreadPool::start("test", 1), Barrier::new(2), AtomicBool::new(false));
        let occupy_thread = || (0..2).for_each(|_| _ = barrier.wait());
        pool.run_with_helpers(&occupy_thread, |helpers| {
            helpers.request_calls(1);
            barrier.wait();
            pool.run_with_helpers(&|| has_run.store(true, SeqCst), |helpers| helpers.request_calls(1));
            let request_count = lock_mutex(&pool.state.queue).requests.len();
            barrier.wait();
            assert_eq!(request_count, 0);
        });
        assert!(!has_run.into_inner());
    }

    #[test]
    fn caller_that_panics_waits_for_a_started_helper() {
        let (pool, barrier, has_finished) = (ThreadPool::start("test", 1), Barrier::new(2), AtomicBool::new(false));
        let work = || {
            barrier.wait();
            // The delay only gives a caller that does not wait the time to fail the test.
            std::thread::sleep(std::time::Duration::from_millis(100));
            has_finished.store(true, SeqCst);
        };
        let run_caller = |helpers: &Helpers| {
            helpers.request_calls(1);
            barrier.wait();
            resume_unwind(Box::new(()))
        };
        assert!(catch_unwind(AssertUnwindSafe(|| pool.run_with_helpers::<()>(&work, run_caller))).is_err());
        assert!(has_finished.into_inner());
    }

    #[test]
    fn panic_of_a_helper_reaches_the_caller_and_keeps_the_thread() {
        let (pool, barrier) = (ThreadPool::start("test", 1), Barrier::new(2));
        let work = || {
            barrier.wait();
            resume_unwind(Box::new(7u8))
        };
        for _ in 0..2 {
            let run_caller = |helpers: &Helpers| {
                helpers.request_calls(1);
                barrier.wait();
            };
            let payload = catch_unwind(AssertUnwindSafe(|| pool.run_with_helpers(&work, run_caller))).unwrap_err();
            assert_eq!(payload.downcast_ref(), Some(&7u8));
        }
    }
}
