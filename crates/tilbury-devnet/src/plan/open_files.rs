//! The open files that the processes of a plan need. A process that runs out of them spoils the whole run, so such a plan
//! is refused before it starts.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};

use super::{FaultAction, FaultTarget, Plan, ProcessName, WorkloadOptions};

/// The files of a process beside the connections of terminals.
const RESERVED_FILE_COUNT: u64 = 512;
/// The default size of a fleet shard. It stays below the common limit of 20,000 files on any machine.
const MAX_SHARD_CONNECTION_COUNT: u64 = 18_000;
/// The time from the opening of an invoice until its payment is verified.
const SALE_DURATION_MS: u64 = 5000;

/// Raises this process's limit of open files, which its children inherit, to the hard limit, and returns it.
pub(crate) fn raise_file_limit() -> Result<u64> {
    Ok(rlimit::increase_nofile_limit(u64::MAX)?)
}

impl WorkloadOptions {
    /// Returns the highest number of connections that all terminals can have to `server_count` servers.
    fn count_fleet_connections(&self, server_count: usize) -> u64 {
        if self.multiplexed {
            return 1;
        }
        // Beside its two subscriptions, a paid terminal can have a comparison or a probe at each server that it lists.
        let paid_connection_count = 2 + u64::from(self.terminal_gateways).min(server_count as u64);
        // A returning terminal fetches its handoffs beside its subscription.
        u64::from(self.terminals) * paid_connection_count
            + u64::from(self.reconnect_terminals) * 2
            + u64::from(self.idle_terminals)
    }

    /// Returns the number of fleet shards that the connections to `server_count` servers need with `file_limit`.
    pub(super) fn count_fleet_shards(&self, server_count: usize, file_limit: u64) -> u32 {
        let shard_size = MAX_SHARD_CONNECTION_COUNT.min(file_limit.saturating_sub(RESERVED_FILE_COUNT)).max(1);
        self.count_fleet_connections(server_count).div_ceil(shard_size) as u32
    }
}

impl Plan {
    fn count_shard_files(&self) -> u64 {
        let connection_count = self.workload.count_fleet_connections(self.cluster.get_server_count());
        connection_count.div_ceil(self.fleet_shard_count.into()) + RESERVED_FILE_COUNT
    }

    /// Returns the sets of servers that are down together: none, and those of each fault.
    fn list_server_outages(&self) -> BTreeSet<BTreeSet<usize>> {
        let to_server_index = |target: &FaultTarget| match *target {
            FaultTarget::Process(name @ ProcessName::Edge(_)) => Some(name.get_index()),
            FaultTarget::Process(name @ ProcessName::Gateway(_)) if self.cluster.edges.is_empty() => {
                Some(name.get_index())
            }
            _ => None,
        };
        let faults = self.faults.iter().filter(|fault| fault.action == FaultAction::Kill);
        faults.map(|fault| fault.nodes.iter().filter_map(to_server_index).collect()).chain([BTreeSet::new()]).collect()
    }

    /// Returns the expected number of open files of the busiest gateway or edge, also while faults kill others.
    pub(super) fn estimate_server_files(&self) -> u64 {
        if self.workload.multiplexed {
            return RESERVED_FILE_COUNT;
        }
        let (rate, paid_count) = (self.workload.get_peak_rate(), self.workload.terminals);
        let estimate_share = |duration_ms| {
            self.estimate_paid_count(rate, self.get_terminal_exponent(rate), duration_ms) / f64::from(paid_count.max(1))
        };
        let selling_share = if self.workload.single_subscription { 0.0 } else { estimate_share(SALE_DURATION_MS) };
        let comparing_share = estimate_share(self.cluster.options.slot_ms);
        let outages = self.list_server_outages();
        let mut counts_by_outage = vec![vec![0.0; self.cluster.get_server_count()]; outages.len()];
        for index in 0..self.workload.get_terminal_count() {
            let listed_servers = self.list_consumer_servers(ProcessName::Terminal(index));
            for (outage, counts) in outages.iter().zip(&mut counts_by_outage) {
                let mut servers = listed_servers.iter().filter(|server| !outage.contains(server));
                let Some(&first_server) = servers.next() else { continue };
                counts[first_server] += 1.0;
                if index < paid_count {
                    // The second subscription is at the nearest server of another region, if one is listed.
                    let regions = &self.cluster.regions;
                    let get_rank = |server: &usize| {
                        let is_in_same_region = regions.get_name(*server) == regions.get_name(first_server);
                        (is_in_same_region, regions.get_delay_ms(index as usize, *server) as u64)
                    };
                    counts[servers.clone().copied().min_by_key(get_rank).unwrap_or(first_server)] += selling_share;
                    servers.for_each(|server| counts[*server] += comparing_share);
                }
            }
        }
        counts_by_outage.into_iter().flatten().fold(0.0, f64::max) as u64 + RESERVED_FILE_COUNT
    }

    /// Fails if a fleet shard needs more than `file_limit` open files.
    pub(crate) fn check_shard_files(&self, file_limit: u64) -> Result<()> {
        let file_count = self.count_shard_files();
        ensure!(
            file_count <= file_limit,
            "a fleet shard needs up to {file_count} open files, above the limit of {file_limit}; raise --fleet-shards"
        );
        Ok(())
    }

    /// Fails if a gateway or an edge needs more than `file_limit` open files.
    pub(crate) fn check_server_files(&self, file_limit: u64) -> Result<()> {
        let file_count = self.server_file_count;
        ensure!(
            file_count <= file_limit,
            "a gateway or an edge needs about {file_count} connections and files, above the limit of {file_limit}; raise \
             --gateways or --edges, or lower --terminals"
        );
        Ok(())
    }

    /// Raises this process's limit, and fails if that is too low for the servers of `host`.
    pub(crate) fn check_own_file_limit(&self, host: &str) -> Result<()> {
        let file_limit = raise_file_limit()?;
        let has_server = match self.cluster.edges.is_empty() {
            true => self.cluster.get_gateways().iter().any(|gateway| gateway.host == host),
            false => self.cluster.edges.iter().any(|edge| edge.host == host),
        };
        if has_server { self.check_server_files(file_limit) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::{Fault, build_test_plan};

    #[test]
    fn shard_needs_two_subscriptions_and_a_request_per_listed_gateway_for_each_terminal() {
        let plan = build_test_plan(&["--gateways", "10", "--terminals", "12000", "--fleet-shards", "2"]);
        assert!(plan.check_shard_files(30_512).is_ok());
        let message = plan.check_shard_files(20_000).unwrap_err().to_string();
        assert!(
            message.starts_with("a fleet shard needs up to 30512 open files, above the limit of 20000"),
            "{message}"
        );
    }

    #[test]
    fn server_needs_the_connections_of_a_killed_one_too() {
        let mut plan = build_test_plan(&["--terminals", "10000", "--rate", "0"]);
        assert_eq!(plan.estimate_server_files(), 5000 + RESERVED_FILE_COUNT);
        plan.faults.push(Fault::new(FaultAction::Kill, vec![FaultTarget::Process(ProcessName::Gateway(0))]));
        assert_eq!(plan.estimate_server_files(), 10_000 + RESERVED_FILE_COUNT);
    }

    #[test]
    fn server_needs_the_second_subscriptions_and_the_comparisons_of_paid_terminals() {
        // Every terminal is paid in every block.
        let plan = build_test_plan(&["--terminals", "100", "--rate", "1000000"]);
        assert_eq!(plan.estimate_server_files(), 150 + RESERVED_FILE_COUNT);
    }
}
