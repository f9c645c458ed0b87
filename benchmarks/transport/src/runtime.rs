//! A Tokio runtime that coalesces wakeups. Nodes do not use it: see `journal/network-wakeups.md`.

use std::io;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};

/// Builds a runtime on which to call `Network::start`.
///
/// Waking a thread costs more than decrypting a small message. A worker that runs out of work therefore sleeps for
/// `coalescing_interval`, and then handles all that arrived in one pass. This delays every task and timer on the
/// runtime by up to that interval. One worker suffices for a validator; a gateway's broadcasts can need more.
///
/// # Errors
/// Returns the operating system's error if the runtime cannot be created.
pub(crate) fn build_runtime(worker_count: usize, coalescing_interval: Duration) -> io::Result<Runtime> {
    Builder::new_multi_thread()
        .worker_threads(worker_count)
        .thread_name("network")
        .on_thread_park(move || std::thread::sleep(coalescing_interval))
        .enable_all()
        .build()
}
