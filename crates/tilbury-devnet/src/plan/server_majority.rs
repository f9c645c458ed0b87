//! Whether the faults of a plan leave enough gateways and edges for a bridge's default cross-check.

use std::collections::BTreeSet;

use super::{FaultAction, FaultTarget, Plan, ProcessName};

impl Plan {
    /// Returns whether the kills, pauses and partitions without `duration_ms` spare a majority of the gateways, and of the
    /// edges.
    pub(crate) fn ends_with_server_majority(&self) -> bool {
        let lasting_faults = self.faults.iter().filter(|fault| {
            fault.duration_ms.is_none()
                && matches!(fault.action, FaultAction::Kill | FaultAction::Pause | FaultAction::Partition)
        });
        let (mut gateways, mut edges) = (BTreeSet::new(), BTreeSet::new());
        for target in lasting_faults.flat_map(|fault| &fault.nodes) {
            match target {
                FaultTarget::Process(ProcessName::Gateway(index)) => _ = gateways.insert(index),
                FaultTarget::Process(ProcessName::Edge(index)) => _ = edges.insert(index),
                _ => {}
            }
        }
        2 * gateways.len() < self.cluster.get_gateways().len() && 2 * edges.len() < self.cluster.edges.len().max(1)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use crate::plan::build_test_plan;

    #[test]
    fn only_lasting_faults_of_half_the_gateways_leave_no_majority() {
        for (gateway_count, duration_ms, expected) in [("2", None, false), ("2", Some(1000), true), ("3", None, true)] {
            let mut plan = build_test_plan(&["--gateways", gateway_count]);
            let fault = json!({"at_ms": 0, "action": "kill", "nodes": ["gateway-0"], "duration_ms": duration_ms});
            plan.faults.push(serde_json::from_value(fault).unwrap());
            assert_eq!(plan.ends_with_server_majority(), expected);
        }
    }
}
