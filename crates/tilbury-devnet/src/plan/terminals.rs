//! How often each terminal is paid, where it runs, and which servers it lists.

use anyhow::{Result, ensure};

use super::{BRIDGE_ACCOUNT, MEAN_RATE_FACTOR, Plan, ProcessName, SigningTime};
use crate::label::RecipientGroup;

/// The exponent of the popularity of senders and assets, and by default of terminals.
pub(crate) const ZIPF_EXPONENT: f64 = 1.0;
/// With this exponent, the first ten ranks get all but 0.4% of the payments.
const MAX_ZIPF_EXPONENT: f64 = 3.0;
const BISECTION_STEP_COUNT: usize = 12;
/// The popularity rank of terminal 0. The terminal processes get steady traffic, but not the hottest lanes.
const FIRST_TERMINAL_RANK: u32 = 10;

impl Plan {
    /// Returns the account of the generated terminal whose popularity has `rank`, from 1.
    pub(crate) fn get_ranked_account(&self, rank: u32) -> u32 {
        let first_rank = if self.workload.largest_payee_process { 1 } else { FIRST_TERMINAL_RANK };
        let index = (i64::from(rank) - i64::from(first_rank)).rem_euclid(self.workload.terminals.max(1).into());
        self.get_terminal_account(index as u32)
    }

    pub(crate) fn get_recipient_group(&self, account: u32) -> RecipientGroup {
        // The accounts of the terminals ascend with their indices.
        let last_process_index = self.workload.terminal_processes.checked_sub(1);
        if account == BRIDGE_ACCOUNT {
            RecipientGroup::Bridge
        } else if account == self.replay_largest_payee.unwrap_or_else(|| self.get_ranked_account(1)) {
            RecipientGroup::LargestPayee
        } else if last_process_index.is_some_and(|index| account <= self.get_terminal_account(index)) {
            RecipientGroup::TerminalProcess
        } else {
            RecipientGroup::Other
        }
    }

    /// Returns the exponent of the terminals' popularity while the offered rate is `rate`.
    pub(crate) fn get_terminal_exponent(&self, rate: u32) -> f64 {
        self.terminal_exponents.get(&rate).copied().unwrap_or(ZIPF_EXPONENT)
    }

    /// Returns the expected number of distinct terminals that are paid within `duration_ms` at the offered `rate`, if
    /// their popularity has `exponent`. It leaves out the bursts, which most blocks lack.
    pub(super) fn estimate_paid_count(&self, rate: u32, exponent: f64, duration_ms: u64) -> f64 {
        let shares = self.workload.get_shares(SigningTime::Live);
        let transfer_count =
            f64::from(self.workload.select_rate(rate, SigningTime::Live)) * duration_ms as f64 / 1000.0;
        let zipf_share = (1.0 - shares.without_terminal) * (1.0 - shares.bridge) - shares.largest_terminal;
        let payment_count = transfer_count / MEAN_RATE_FACTOR * zipf_share.max(0.0) * (1.0 - shares.overdraft);
        // A largest payee with a share of its own is paid in every block.
        let fixed_count = u32::from(shares.largest_terminal > 0.0);
        let weights = (fixed_count + 1..=self.workload.terminals).map(|rank| f64::from(rank).powf(-exponent));
        let total_weight: f64 = weights.clone().sum();
        // The number of a terminal's payments has a Poisson distribution.
        let probabilities = weights.map(|weight| 1.0 - (-payment_count * weight / total_weight).exp());
        f64::from(fixed_count) + probabilities.sum::<f64>()
    }

    /// Sets the exponents for `--terminals-per-block`. A rate with too few payments gets a uniform distribution.
    ///
    /// # Errors
    /// Fails if even the highest rate has too few.
    pub(super) fn choose_terminal_exponents(&mut self) -> Result<()> {
        let Some(expected_count) = self.workload.terminals_per_block.map(f64::from) else { return Ok(()) };
        let slot_ms = self.cluster.options.slot_ms;
        let max_count = self.estimate_paid_count(self.workload.get_peak_rate(), 0.0, slot_ms);
        ensure!(
            expected_count <= max_count,
            "--terminals-per-block {expected_count} is above the {max_count:.0} terminals that a block can pay; raise \
             --terminals or --rate, or lower --no-terminal-percent"
        );
        for (_, rate) in self.workload.list_rate_phases(self.duration_ms / 1000) {
            // The count falls as the exponent rises.
            let mut exponents = 0.0..MAX_ZIPF_EXPONENT;
            for _ in 0..BISECTION_STEP_COUNT {
                let middle = exponents.start.midpoint(exponents.end);
                let is_enough = self.estimate_paid_count(rate, middle, slot_ms) >= expected_count;
                exponents = if is_enough { middle..exponents.end } else { exponents.start..middle };
            }
            self.terminal_exponents.insert(rate, exponents.start);
        }
        Ok(())
    }

    /// Returns the host of the bridge or of a terminal process. With `--external-delays`, it is in the consumer's region.
    pub(crate) fn get_consumer_host(&self, name: ProcessName) -> &str {
        let client_host = if let ProcessName::Terminal(index) = name { self.get_client_host(index) } else { None };
        client_host.map_or(self.cluster.get_lead_host(), String::as_str)
    }

    /// Returns the indices of the servers that the bridge or the terminal `name` lists, in its order of preference.
    ///
    /// The bridge lists all, because it waits for their majority. So does a terminal that is never paid: it compares
    /// nothing, and its failover then spreads over all servers.
    pub(crate) fn list_consumer_servers(&self, name: ProcessName) -> Vec<usize> {
        let mut servers = self.rank_terminal_servers(name.get_index());
        if matches!(name, ProcessName::Terminal(index) if index < self.workload.terminals) {
            let max_count = self.workload.terminal_gateways.into();
            self.cluster.regions.retain_nearest_gateways(name.get_index(), &mut servers, max_count);
        }
        servers
    }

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
    use super::*;
    use crate::plan::build_test_plan;

    #[test]
    fn largest_payee_is_of_the_fleet_unless_a_process_is_requested() {
        use RecipientGroup::{Bridge, LargestPayee, Other, TerminalProcess};
        let list_groups =
            |arguments| [0, 1, 2, 3, 42].map(|account| build_test_plan(arguments).get_recipient_group(account));
        assert_eq!(list_groups(&[]), [Bridge, TerminalProcess, TerminalProcess, Other, LargestPayee]);
        assert_eq!(list_groups(&["--largest-payee-process"]), [Bridge, LargestPayee, TerminalProcess, Other, Other]);
    }

    #[test]
    fn each_client_host_spreads_its_terminals_over_all_edges() {
        let mut plan = build_test_plan(&["--edges", "4"]);
        plan.client_hosts = vec!["a".into(), "b".into()];
        let mut connection_counts = [[0; 4]; 2];
        (0..80).for_each(|index| connection_counts[index % 2][plan.rank_terminal_servers(index)[0]] += 1);
        assert_eq!(connection_counts, [[10; 4]; 2]);
    }
}
