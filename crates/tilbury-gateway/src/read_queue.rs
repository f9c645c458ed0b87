//! Threads that run blocking reads for the request handlers.
//!
//! Each thread takes its next read straight from the queue. With a semaphore around `spawn_blocking`, a permit passes
//! through three thread wake-ups per read, so on a busy machine scheduling delay limits the throughput.

use std::time::{Duration, Instant};

use flume::Sender;
use tilbury_api::ErrorCode;
use tokio::sync::oneshot;

use crate::failure::{Failure, Result};

/// Maximum number of waiting reads.
const READ_QUEUE_CAPACITY: usize = 32_768;
/// Time in the queue after which a read is refused in favour of later ones.
const READ_QUEUE_TIMEOUT: Duration = Duration::from_secs(3);

/// Its argument is whether other jobs wait.
type Job = Box<dyn FnOnce(bool) + Send>;

/// Runs reads in the order of their arrival. Dropping it ends its threads.
pub(crate) struct ReadQueue(Sender<Job>);

impl ReadQueue {
    /// Starts `thread_count` threads, each of which first calls `initialize_thread`.
    pub(crate) fn start(thread_name: &str, thread_count: usize, initialize_thread: fn()) -> std::io::Result<Self> {
        let (sender, receiver) = flume::bounded::<Job>(READ_QUEUE_CAPACITY);
        for jobs in std::iter::repeat_n(receiver, thread_count) {
            std::thread::Builder::new().name(thread_name.into()).spawn(move || {
                initialize_thread();
                jobs.iter().for_each(|job| job(!jobs.is_empty()));
            })?;
        }
        Ok(Self(sender))
    }

    pub(crate) async fn run_read<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let ((reply, result), queue_time) = (oneshot::channel(), Instant::now());
        // A job that is refused or dropped closes its reply channel.
        let _ = self.0.try_send(Box::new(move |has_backlog| {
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
