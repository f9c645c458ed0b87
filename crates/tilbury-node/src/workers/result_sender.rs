//! The queue in which the worker threads return their results.

use tilbury_replica::JobResult;
use tokio::sync::mpsc;

/// The way back to the driver.
#[derive(Clone)]
pub(super) struct ResultSender(pub(super) mpsc::UnboundedSender<JobResult>);

impl ResultSender {
    pub(super) fn send_result(&self, result: JobResult) {
        // The driver has ended if the node is stopping.
        let _ = self.0.send(result);
    }
}
