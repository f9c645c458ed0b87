//! The HTTP listener that Prometheus scrapes.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::time::Duration;

use axum::Router;
use axum::routing::get;
use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle, PrometheusRecorder};

/// The buckets are narrow around the p99's targets of 2.0, 2.2 and 2.5 s. The last one is the probe's timeout.
const PAYMENT_BUCKETS_S: [f64; 17] =
    [0.5, 1.0, 1.2, 1.4, 1.6, 1.7, 1.8, 1.9, 2.0, 2.2, 2.5, 3.0, 3.5, 4.0, 5.0, 7.0, 10.0];
/// Time after which the recorder's samples are counted into their buckets, if nobody has read them.
const UPKEEP_INTERVAL: Duration = Duration::from_secs(5);

/// Returns the recorder that [`start_exporter`] installs.
pub fn build_recorder() -> PrometheusRecorder {
    PrometheusBuilder::new().set_buckets(&PAYMENT_BUCKETS_S).expect("the list is not empty").build_recorder()
}

/// Installs the process-wide recorder, and serves `GET /metrics` on `address` until the process ends. Returns the bound
/// address.
///
/// The listener has its own thread, so a program that waits for a lock or a full pipe still reports its growing lag.
///
/// # Errors
/// Returns the cause if `address` cannot be bound, or the process already has a recorder.
pub fn start_exporter(address: SocketAddr) -> io::Result<SocketAddr> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = TcpListener::bind(address)?;
    let bound_address = listener.local_addr()?;
    listener.set_nonblocking(true)?;
    let recorder = build_recorder();
    let handle = recorder.handle();
    metrics::set_global_recorder(recorder).map_err(|error| io::Error::other(error.to_string()))?;
    std::thread::Builder::new()
        .name("metrics".into())
        .spawn(move || runtime.block_on(serve_metrics(listener, handle)))?;
    Ok(bound_address)
}

async fn serve_metrics(listener: TcpListener, handle: PrometheusHandle) -> io::Result<()> {
    let upkeep_handle = handle.clone();
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(UPKEEP_INTERVAL).await;
            upkeep_handle.run_upkeep();
        }
    });
    let router = Router::new().route("/metrics", get(async move || handle.render()));
    axum::serve(tokio::net::TcpListener::from_std(listener)?, router).await
}
