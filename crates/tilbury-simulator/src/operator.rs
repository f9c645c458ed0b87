//! The operator who runs `signer recover` when fenced validators halt the chain.

use tilbury_consensus::{RecoveryRequest, SigningStatus};

use crate::checks::Safety;
use crate::cluster::{Cluster, ProcessId};
use crate::keys::FaultyValidators;

/// Number of blocks from the final block within which a set must have a quorum.
const HANDOFF_DISTANCE: u64 = 3;
/// Time after which `signer recover` has failed, and is repeated with the last final block of the highest node.
const RECOVERY_TIMEOUT_MS: u64 = 12_000;

#[derive(Default)]
pub(crate) struct Operator {
    /// The processes that were started to recover their signer, each with its start time.
    recovering_processes: Vec<(ProcessId, u64)>,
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
        let now_ms = cluster.get_now_ms();
        let honest_machines = cluster.get_machines().iter().filter(|machine| faulty.is_honest(machine.validator));
        let highest_block =
            honest_machines.filter_map(|machine| Some(machine.process.as_ref()?.status.finalized)).max();
        fenced_nodes.retain(|&node| {
            let id = cluster.find_process(node).map(|process| process.id);
            let attempt = self.recovering_processes.iter().find(|(process, _)| Some(*process) == id);
            if attempt.is_some_and(|(_, start_ms)| now_ms < start_ms + RECOVERY_TIMEOUT_MS) {
                return false;
            }
            let request = RecoveryRequest { connection_time_us: 0, final_block: attempt.and(highest_block) };
            safety.statements.forget_history(node);
            self.recovering_processes.push((cluster.restart_for_recovery(node, request), now_ms));
            true
        });
        fenced_nodes
    }
}
