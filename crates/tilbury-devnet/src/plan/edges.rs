//! The edges of a cluster, and the servers that its clients use.

use serde::{Deserialize, Serialize};

use super::{ClusterPlan, NodePlan, ProcessName};

/// An edge listens for clients and for requests of its metrics.
pub(super) const PORTS_PER_EDGE: usize = 2;
const GATEWAYS_PER_EDGE: usize = 2;

/// One edge.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct EdgePlan {
    pub(crate) name: ProcessName,
    pub(crate) host: String,
    pub(crate) api_port: u16,
    pub(crate) metrics_port: u16,
}

impl EdgePlan {
    /// Returns as many edges as `ports` suffice for, on `hosts` in turn.
    pub(super) fn assign_edges(hosts: &[String], ports: &[u16]) -> Vec<Self> {
        let placements = (0..).zip(hosts.iter().cycle()).zip(ports.as_chunks::<PORTS_PER_EDGE>().0);
        let create_edge = |((index, host), &[api_port, metrics_port]): ((_, &String), &[_; _])| Self {
            name: ProcessName::Edge(index),
            host: host.clone(),
            api_port,
            metrics_port,
        };
        placements.map(create_edge).collect()
    }

    pub(crate) fn get_api_url(&self) -> String {
        format!("http://{}:{}", self.host, self.api_port)
    }
}

impl ClusterPlan {
    /// Returns the number of servers that clients use: the edges if there are any, and otherwise the gateways.
    pub(crate) fn get_server_count(&self) -> usize {
        if self.edges.is_empty() { self.get_gateways().len() } else { self.edges.len() }
    }

    pub(crate) fn get_server_url(&self, server_index: usize) -> String {
        self.edges
            .get(server_index)
            .map_or_else(|| self.get_gateways()[server_index].get_api_url(), EdgePlan::get_api_url)
    }

    /// Returns the gateways whose certificates the server at `server_index` pushes. An edge follows the nearest ones
    /// of two regions.
    pub(crate) fn list_source_gateways(&self, server_index: usize) -> impl Iterator<Item = &NodePlan> {
        let indices = match self.edges.is_empty() {
            true => vec![server_index],
            false => self.regions.rank_nearest_gateways(server_index, self.get_gateways().len()),
        };
        indices.into_iter().take(GATEWAYS_PER_EDGE).map(|index| &self.get_gateways()[index])
    }

    /// Returns whether a node or an edge runs on `host`.
    pub(crate) fn has_host(&self, host: &str) -> bool {
        self.nodes.iter().any(|node| node.host == host) || self.edges.iter().any(|edge| edge.host == host)
    }
}
