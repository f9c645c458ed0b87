//! Threads that run blocking reads for the request handlers.
//!
//! Each thread takes its next read straight from the queue. With a semaphore around `spawn_blocking`, a permit passes
//! through three thread wake-ups per read, so on a busy machine scheduling delay limits the throughput.
//!
//! The reads of each [`Flow`] get an equal share of the threads' time.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tilbury_api::ErrorCode;
use tokio::sync::oneshot;

use crate::failure::{Failure, Result};
use crate::fair_queue::FairQueue;
use crate::limits::RateKey;

/// Number of waiting reads from which only a flow without any can add one.
const READ_QUEUE_CAPACITY: usize = 32_768;
/// Time in the queue after which a read is refused in favour of later ones.
const READ_QUEUE_TIMEOUT: Duration = Duration::from_secs(3);
/// The factor between the item counts of two size classes. The largest look-up is in the fourth class.
const SIZE_CLASS_FACTOR: usize = 16;

/// The requests of one client that have a similar size. Many users can share an address, and one user's bulk requests
/// must not delay the others' small ones.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(crate) struct Flow {
    /// It is `None` for the reads of subscriptions and of the gateway itself.
    client: Option<RateKey>,
    size_class: u32,
}

tokio::task_local! {
    /// The flow of the request that the current task serves. Most reads start in code that is shared with subscriptions
    /// and caches, and that has no client.
    static CURRENT_FLOW: Flow;
}

impl Flow {
    /// Returns the flow of a request of `client` for `item_count` items.
    pub(crate) fn new(client: RateKey, item_count: usize) -> Self {
        Self { client: Some(client), size_class: item_count.max(1).ilog(SIZE_CLASS_FACTOR) }
    }

    /// Awaits `request`, and charges its reads to this flow.
    pub(crate) fn charge_reads<F: Future>(self, request: F) -> impl Future<Output = F::Output> {
        CURRENT_FLOW.scope(self, request)
    }
}

/// Its argument is whether other jobs wait.
type Job = Box<dyn FnOnce(bool) + Send>;

#[derive(Default)]
struct SharedState {
    /// It is `None` once the [`ReadQueue`] is dropped.
    jobs: Mutex<Option<FairQueue<Flow, Job>>>,
    wakeup: Condvar,
}

impl SharedState {
    fn run_jobs(&self) {
        let mut guard = self.jobs.lock();
        while let Some(jobs) = guard.as_mut() {
            let Some((flow, job)) = jobs.pop_item() else {
                self.wakeup.wait(&mut guard);
                continue;
            };
            let has_backlog = jobs.get_length() > 0;
            let start_time = Instant::now();
            parking_lot::MutexGuard::unlocked(&mut guard, || job(has_backlog));
            guard.iter_mut().for_each(|jobs| jobs.charge_flow(&flow, start_time.elapsed()));
        }
    }
}

/// Dropping it ends its threads.
pub(crate) struct ReadQueue(Arc<SharedState>);

impl ReadQueue {
    /// Starts `thread_count` threads, each of which first calls `initialize_thread`.
    pub(crate) fn start(thread_name: &str, thread_count: usize, initialize_thread: fn()) -> std::io::Result<Self> {
        let queue = Self(Arc::new(SharedState { jobs: Mutex::new(Some(FairQueue::default())), ..Default::default() }));
        for state in std::iter::repeat_n(queue.0.clone(), thread_count) {
            std::thread::Builder::new().name(thread_name.into()).spawn(move || {
                initialize_thread();
                state.run_jobs();
            })?;
        }
        Ok(queue)
    }

    fn push_job(&self, job: Job) {
        let flow = CURRENT_FLOW.try_with(Flow::clone).unwrap_or_default();
        if let Some(jobs) = self.0.jobs.lock().as_mut()
            && (jobs.get_length() < READ_QUEUE_CAPACITY || !jobs.has_items(&flow))
        {
            jobs.push_item(flow, job);
        }
        self.0.wakeup.notify_one();
    }

    pub(crate) async fn run_read<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let ((reply, result), queue_time) = (oneshot::channel(), Instant::now());
        // A job that is refused or dropped closes its reply channel.
        self.push_job(Box::new(move |has_backlog| {
            if !reply.is_closed() && (!has_backlog || queue_time.elapsed() <= READ_QUEUE_TIMEOUT) {
                let _ = reply.send(read());
            }
        }));
        result.await.map_err(|_| {
            let timeout_s = READ_QUEUE_TIMEOUT.as_secs();
            Failure::new(
                ErrorCode::Overloaded,
                format!("read queue exceeds {READ_QUEUE_CAPACITY} reads or {timeout_s} s"),
            )
        })?
    }
}

impl Drop for ReadQueue {
    fn drop(&mut self) {
        // A job can own another queue, so the jobs are dropped outside the lock.
        let jobs = self.0.jobs.lock().take();
        self.0.wakeup.notify_all();
        drop(jobs);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    #[tokio::test]
    async fn small_request_passes_the_bulk_requests_of_its_address_and_so_does_another_address() {
        let queue = ReadQueue::start("test-read", 1, || {}).unwrap();
        let (release_sender, release) = std::sync::mpsc::channel::<()>();
        let (start_sender, start) = std::sync::mpsc::channel();
        queue.push_job(Box::new(move |_| _ = start_sender.send(()).map(|()| release.recv())));
        start.recv().unwrap();
        let order = Arc::new(Mutex::new(Vec::new()));
        let run_read = |(host_number, item_count): (u8, usize)| {
            let order = order.clone();
            let record_read = move || {
                order.lock().push((host_number, item_count));
                Ok(())
            };
            let flow = Flow::new(RateKey::Address([127, 0, 0, host_number].into()), item_count);
            flow.charge_reads(queue.run_read(record_read))
        };
        let requests = [[(1, 8192); 20].as_slice(), &[(1, 1), (2, 8192)]].concat();
        let mut reads = std::pin::pin!(join_all(requests.into_iter().map(run_read)));
        assert!(futures_util::poll!(&mut reads).is_pending());
        drop(release_sender);
        assert!(reads.await.iter().all(Result::is_ok));
        assert_eq!(order.lock()[..3], [(1, 8192), (1, 1), (2, 8192)]);
    }
}
