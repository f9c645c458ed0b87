//! The faults that are in force in the whole cluster, and the conditions that they give each node.

use std::collections::{BTreeMap, BTreeSet};

use tilbury_node::TestConditions;

use crate::plan::{ClusterPlan, Fault, FaultAction, NodePlan, ProcessName};

#[derive(Default)]
pub(super) struct NetworkState {
    partition_side: BTreeSet<ProcessName>,
    /// The `delay_votes` and the gray failures of each node.
    impairments: BTreeMap<(ProcessName, FaultAction), Fault>,
}

impl NetworkState {
    /// Applies `fault` to the nodes `names`, and returns whether any node's conditions may have changed.
    pub(super) fn apply_fault(
        &mut self,
        fault: &Fault,
        ended_action: Option<FaultAction>,
        names: &[ProcessName],
    ) -> bool {
        match fault.action {
            FaultAction::Partition => self.partition_side = names.iter().copied().collect(),
            FaultAction::Heal => *self = Self::default(),
            FaultAction::Recover => {
                self.impairments.retain(|(name, action), _| Some(*action) != ended_action || !names.contains(name));
            }
            action if action.is_gray() || action == FaultAction::DelayVotes => {
                self.impairments.extend(names.iter().map(|name| ((*name, action), fault.clone())));
            }
            _ => return false,
        }
        true
    }

    pub(super) fn get_fault(&self, name: ProcessName, action: FaultAction) -> Option<&Fault> {
        self.impairments.get(&(name, action))
    }

    fn get_delay_ms(&self, name: ProcessName, action: FaultAction) -> u64 {
        self.get_fault(name, action).and_then(|fault| fault.delay_ms).unwrap_or(0)
    }

    /// Adds the faults to `conditions`, which are those of `node` without any.
    pub(super) fn add_faults(
        &self,
        plan: &ClusterPlan,
        node: &NodePlan,
        mut conditions: TestConditions,
    ) -> TestConditions {
        for peer in plan.nodes.iter().filter(|peer| peer.name != node.name) {
            if self.partition_side.contains(&peer.name) != self.partition_side.contains(&node.name) {
                conditions.blocked_peers.insert(peer.network_key);
            }
            // A gateway that receives late pushes late, as if its link to the clients had the delay too.
            let is_gateway = matches!(peer.name, ProcessName::Gateway(_));
            let delayed_names = [node.name].into_iter().chain(is_gateway.then_some(peer.name));
            let delay_ms: u64 = delayed_names.map(|name| self.get_delay_ms(name, FaultAction::DelayMessages)).sum();
            if delay_ms > 0 {
                *conditions.link_delays_ms.entry(peer.network_key).or_default() += delay_ms as f64;
            }
        }
        conditions.vote_delay_ms += self.get_delay_ms(node.name, FaultAction::DelayVotes);
        conditions.proposal_delay_ms = self.get_delay_ms(node.name, FaultAction::DelayProposals);
        conditions.fsync_delay_ms = self.get_delay_ms(node.name, FaultAction::DelayFsync);
        let get_fault = |action| self.get_fault(node.name, action);
        conditions.withholds_proposals = get_fault(FaultAction::WithholdProposals).is_some();
        conditions.clock_offset_ms = get_fault(FaultAction::ShiftClock).and_then(|it| it.offset_ms).unwrap_or(0).into();
        conditions.upload_mbit_per_second = get_fault(FaultAction::LimitUpload).and_then(|it| it.mbit_per_second);
        conditions.download_mbit_per_second = get_fault(FaultAction::LimitDownload).and_then(|it| it.mbit_per_second);
        conditions.datagram_loss_percent = get_fault(FaultAction::DropDatagrams).map_or(0, |_| 100);
        conditions
    }
}
