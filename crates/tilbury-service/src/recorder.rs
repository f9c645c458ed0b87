//! The metrics that `GET /metrics` reports.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusRecorder};

const DURATION_BUCKETS_S: [f64; 12] = [0.01, 0.1, 0.5, 1.0, 1.5, 1.8, 2.0, 2.2, 2.5, 3.0, 5.0, 10.0];
/// Time after which the recorder's samples are counted into their buckets, if nobody has read them.
const UPKEEP_INTERVAL: Duration = Duration::from_secs(5);

/// The metrics of one service. Clones share them.
#[derive(Clone)]
pub struct ServiceRecorder(Arc<PrometheusRecorder>);

impl Default for ServiceRecorder {
    fn default() -> Self {
        let builder = PrometheusBuilder::new().set_buckets(&DURATION_BUCKETS_S).expect("the list is not empty");
        Self(builder.build_recorder().into())
    }
}

impl ServiceRecorder {
    /// Calls `update_metrics`, in which the macros of [`metrics`] write to this recorder.
    pub fn record_metrics(&self, update_metrics: impl FnOnce()) {
        metrics::with_local_recorder(&*self.0, update_metrics);
    }

    pub(crate) fn render_metrics(&self) -> String {
        self.0.handle().render()
    }

    pub(crate) async fn maintain_metrics(&self) -> Infallible {
        loop {
            tokio::time::sleep(UPKEEP_INTERVAL).await;
            self.0.handle().run_upkeep();
        }
    }
}
