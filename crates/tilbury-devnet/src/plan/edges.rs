//! The edges of a cluster, and the servers that its clients use.

use serde::{Deserialize, Serialize};

use super::{ClusterPlan, NodePlan, Plan, ProcessName};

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

impl Plan {
    /// Returns the indices of the servers in the order in which the fleet's terminal `terminal_index` tries them.
    ///
    /// Client hosts and servers are both assigned in turn, which alone could give all terminals of a host one server, and
    /// exhaust its ephemeral ports. So the assignment of servers shifts by one with each round of the hosts.
    pub(crate) fn rank_terminal_servers(&self, terminal_index: usize) -> Vec<usize> {
        let (regions, region_count) = (&self.cluster.regions, self.cluster.regions.get_count());
        let round_length = region_count * self.client_hosts.len().max(1);
        let client_index = terminal_index % round_length + terminal_index / round_length * region_count;
        regions.rank_gateways(client_index, self.cluster.get_server_count())
    }
}

#[cfg(test)]
mod tests {
    use crate::plan::build_test_plan;

    #[test]
    fn each_client_host_spreads_its_terminals_over_all_edges() {
        let mut plan = build_test_plan(&["--edges", "4"]);
        plan.client_hosts = vec!["a".into(), "b".into()];
        let mut connection_counts = [[0; 4]; 2];
        (0..80).for_each(|index| connection_counts[index % 2][plan.rank_terminal_servers(index)[0]] += 1);
        assert_eq!(connection_counts, [[10; 4]; 2]);
    }
}
