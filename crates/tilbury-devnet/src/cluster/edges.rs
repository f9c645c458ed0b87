//! The configuration files and the statuses of edges.

use std::time::Duration;

use anyhow::Result;
use tilbury_api::{Status, paths};

use super::node_files::select_listen_ip;
use super::{Cluster, GENESIS_FILE_NAME, build_http_client};
use crate::files::write_file;
use crate::plan::{EdgePlan, NodePlan};

const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

impl Cluster {
    pub(crate) fn list_edges(&self) -> impl Iterator<Item = &EdgePlan> {
        self.plan.edges.iter().filter(|edge| self.has_process(edge.name))
    }

    pub(super) fn write_edge_config(&self, edge: &EdgePlan) -> Result<()> {
        let (index, genesis_file) = (edge.name.get_index(), format!("../{GENESIS_FILE_NAME}"));
        let describe_gateway = |gateway: &NodePlan| {
            (
                gateway.get_api_url(),
                (self.plan.regions.get_injected_delay_ms(index, gateway.name.get_index()) * 1000.0) as i64,
            )
        };
        let (gateways, delays_us): (Vec<_>, Vec<_>) =
            self.plan.list_source_gateways(index).map(describe_gateway).unzip();
        let [listen_address, metrics_address] =
            [edge.api_port, edge.metrics_port].map(|port| format!("{}:{port}", select_listen_ip(&edge.host)));
        // All clients of a benchmark share a few IP addresses.
        let mut config = toml::toml! {
            genesis_file = genesis_file
            gateways = gateways
            listen_address = listen_address
            access = "open"
            metrics_address = metrics_address
            max_requests_per_second = 1_000_000
            simulated_delays_us = delays_us
        };
        self.insert_failure_domain(edge.name, &mut config);
        write_file(&self.get_config_file(edge.name), toml::to_string(&config)?.as_bytes())
    }

    /// Returns the status of each of [`Self::list_edges`] that answers.
    pub(crate) async fn fetch_edge_statuses(&self) -> Vec<Option<Status>> {
        let fetch_status = async |edge: &EdgePlan| {
            build_http_client(STATUS_TIMEOUT)
                .get(edge.get_api_url() + paths::STATUS)
                .send()
                .await
                .ok()?
                .json()
                .await
                .ok()
        };
        futures_util::future::join_all(self.list_edges().map(fetch_status)).await
    }
}
