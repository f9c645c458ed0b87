//! The metrics listener of the long-running client commands.

use std::net::SocketAddr;

use anyhow::Context;

#[derive(clap::Args)]
pub(super) struct MetricsArguments {
    /// Serve Prometheus metrics at /metrics on this address, such as 127.0.0.1:7412. It has no authentication.
    #[arg(long, value_name = "ADDRESS")]
    metrics_address: Option<SocketAddr>,
}

impl MetricsArguments {
    pub(super) fn is_enabled(&self) -> bool {
        self.metrics_address.is_some()
    }

    /// Starts the listener, if the user has requested one. Metrics that are registered earlier are not exported.
    pub(super) fn start_exporter(&self) -> anyhow::Result<()> {
        self.metrics_address.map_or(Ok(()), start_exporter)
    }
}

pub(super) fn start_exporter(address: SocketAddr) -> anyhow::Result<()> {
    let address = tilbury_monitoring::start_exporter(address)
        .with_context(|| format!("cannot listen on --metrics-address {address}"))?;
    tracing::info!(%address, "serving metrics");
    Ok(())
}
