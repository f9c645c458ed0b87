//! Measures the time from a transfer's submission to its finality at a terminal in each region.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use tilbury_ledger::ExecutedBlock;
use tilbury_replica::ChainUpdate;
use tilbury_types::{Hash, Height};

use crate::cluster::Cluster;
use crate::workload::Workload;
use crate::{Distribution, Random, Scenario};

/// The direct-child rule, and that rule together with commit certificates.
const RULE_COUNT: usize = 2;

pub(crate) struct LatencyMeter<'a> {
    scenario: &'a Scenario,
    executed_blocks: HashMap<Hash, Arc<ExecutedBlock>>,
    /// By gateway and rule: the highest height that it has reported.
    reported_heights: BTreeMap<(usize, usize), Height>,
    /// By block, the terminal's own gateway and rule: the time at which each subscription's gateway sent the block,
    /// plus the delay to that terminal's region.
    arrivals_us: BTreeMap<(Hash, usize, usize), Vec<u64>>,
}

impl<'a> LatencyMeter<'a> {
    pub(crate) fn new(scenario: &'a Scenario) -> Self {
        let (executed_blocks, reported_heights, arrivals_us) = Default::default();
        Self { scenario, executed_blocks, reported_heights, arrivals_us }
    }

    /// Records an `update` that `gateway` published at `time_us`.
    pub(crate) fn record_update(&mut self, cluster: &Cluster<'_>, gateway: usize, update: &ChainUpdate, time_us: u64) {
        let (proof, first_rule) = match update {
            ChainUpdate::Executed(executed) => {
                return drop(self.executed_blocks.insert(executed.id.hash, executed.clone()));
            }
            ChainUpdate::State(..) | ChainUpdate::Stored(_) | ChainUpdate::ReplacingState => return,
            ChainUpdate::Committed(proof) => (proof, 1),
            ChainUpdate::Finalized(finalization) => {
                self.executed_blocks
                    .extend(finalization.blocks.iter().map(|it| (it.executed.id.hash, it.executed.clone())));
                (&finalization.proof, 0)
            }
        };
        let (id, scenario) = (proof.get_proven_header().compute_id(), self.scenario);
        let send_us = time_us + cluster.get_faults().get_message_delay_us(gateway);
        let is_subscribed = |home: &usize| {
            *home == gateway || (scenario.clients.is_hedging && scenario.list_other_gateways(*home)[0] == gateway)
        };
        for rule in first_rule..RULE_COUNT {
            let reported_height = self.reported_heights.entry((gateway, rule)).or_default();
            let get_parent = |block: &&Arc<ExecutedBlock>| self.executed_blocks.get(&block.header.parent_hash);
            let branch = std::iter::successors(self.executed_blocks.get(&id.hash), get_parent);
            for block in branch.take_while(|block| block.id.height > *reported_height) {
                for home in scenario.list_client_gateways().filter(is_subscribed) {
                    let arrival_us = send_us + scenario.get_detour_us(home, gateway);
                    self.arrivals_us.entry((block.id.hash, home, rule)).or_default().push(arrival_us);
                }
            }
            *reported_height = id.height.max(*reported_height);
        }
    }

    /// Returns the latencies in milliseconds by each rule.
    pub(crate) fn compute_latencies_ms(
        &self,
        workload: &Workload<'_>,
        random: &mut Random,
    ) -> [Distribution; RULE_COUNT] {
        let mut latencies_ms: [Distribution; RULE_COUNT] = Default::default();
        for ((hash, _, rule), arrivals_us) in &self.arrivals_us {
            let receipts = self.executed_blocks[hash].receipts.iter();
            for submitted_us in receipts.filter_map(|receipt| workload.find_submission_time_us(&receipt.id)) {
                let times_us =
                    arrivals_us.iter().map(|time_us| time_us + self.scenario.clients.link.draw_delay_us(random));
                latencies_ms[*rule].record_value((times_us.fold(u64::MAX, u64::min) - submitted_us) / 1000);
            }
        }
        latencies_ms
    }
}
