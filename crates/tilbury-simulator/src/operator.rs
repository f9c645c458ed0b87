//! The operator who runs `signer recover` when fenced validators halt the chain.

use tilbury_consensus::SigningStatus;

use crate::checks::Safety;
use crate::cluster::{Cluster, ProcessId};
use crate::keys::FaultyValidators;

/// Number of blocks from the final block within which a set must have a quorum.
const HANDOFF_DISTANCE: u64 = 3;

#[derive(Default)]
pub(crate) struct Operator {
    /// The processes that were started to recover their signer.
    recovering_processes: Vec<ProcessId>,
}

impl Operator {
    /// Recovers the signers of the fenced validators if the chain cannot continue without them. Returns those nodes.
    pub(crate) fn recover_fenced_signers(
        &mut self,
        cluster: &mut Cluster<'_>,
        safety: &mut Safety,
        faulty: &FaultyValidators,
        validator_count: usize,
    ) -> Vec<usize> {
        let is_fenced =
            |node: &usize| cluster.find_process(*node).is_some_and(|it| it.status.signing == SigningStatus::Fenced);
        let honest_validators = (0..validator_count).filter(|node| !faulty.controlled.contains(*node));
        let (mut fenced_nodes, other_nodes): (Vec<usize>, Vec<usize>) = honest_validators.partition(is_fenced);
        let available_validators = other_nodes.into_iter().collect();
        if safety.chain.list_nearby_sets(HANDOFF_DISTANCE).iter().all(|set| set.is_quorum(available_validators)) {
            return Vec::new();
        }
        fenced_nodes
            .retain(|node| cluster.find_process(*node).is_some_and(|it| !self.recovering_processes.contains(&it.id)));
        for node in fenced_nodes.iter().copied() {
            safety.statements.forget_history(node);
            self.recovering_processes.push(cluster.restart_for_recovery(node));
        }
        fenced_nodes
    }
}
