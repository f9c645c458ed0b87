//! Starts a node's threads and tasks, and stops all of them when one fails.

use std::sync::Arc;
use std::thread::JoinHandle;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::NodeError;

/// Clones supervise the same node.
#[derive(Clone)]
pub(crate) struct Supervisor {
    pub(crate) runtime: tokio::runtime::Handle,
    pub(crate) stop_token: CancellationToken,
    failure: Arc<Mutex<Option<NodeError>>>,
}

impl Supervisor {
    /// Tasks run on the current Tokio runtime.
    pub(crate) fn new() -> Self {
        Self {
            runtime: tokio::runtime::Handle::current(),
            stop_token: CancellationToken::new(),
            failure: Arc::default(),
        }
    }

    /// Stops the node, and keeps `error` if it is the first.
    pub(crate) fn record_failure(&self, error: NodeError) {
        // `Stopped` is the consequence of an error that another thread is about to record.
        if !self.stop_token.is_cancelled() && !matches!(error, NodeError::Stopped) {
            tracing::error!(%error, "node failed");
            self.failure.lock().get_or_insert(error);
            self.stop_token.cancel();
        }
    }

    /// Waits until the node has stopped, and returns the cause.
    pub(crate) async fn wait_for_failure(&self) -> NodeError {
        self.stop_token.cancelled().await;
        self.failure.lock().take().unwrap_or(NodeError::Stopped)
    }

    /// Runs `work` on a new thread. Its failure stops the node.
    pub(crate) fn spawn_thread(
        &self,
        name: &str,
        work: impl FnOnce() -> Result<(), NodeError> + Send + 'static,
    ) -> Result<JoinHandle<()>, NodeError> {
        let supervisor = self.clone();
        let run_work = move || work().unwrap_or_else(|error| supervisor.record_failure(error));
        std::thread::Builder::new().name(name.into()).spawn(run_work).map_err(NodeError::Thread)
    }

    /// Runs `task` on the Tokio runtime until it ends or the node stops.
    pub(crate) fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(self.stop_token.clone().run_until_cancelled_owned(task));
    }
}
