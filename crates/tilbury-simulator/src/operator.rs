//! The operator who follows the runbook's procedure for a stalled chain.
//!
//! It runs `signer recover` once every node is running and fenced validators prevent a quorum, also while faults are in
//! progress. Only after the last fault does it know the last final block, with which the command must then succeed.

use std::collections::BTreeMap;

use tilbury_consensus::{RecoveryObstacle, RecoveryRequest, SigningStatus};
use tilbury_types::{BlockId, Term};

use crate::checks::{CheckResult, Safety};
use crate::cluster::{Cluster, ProcessId};
use crate::keys::FaultyValidators;
use crate::{Scenario, Violation};

/// Number of blocks from the final block within which a set must have a quorum.
const HANDOFF_DISTANCE: u64 = 3;
/// The default of the command's `--connection-time-s`.
const CONNECTION_TIME_US: u64 = 3_000_000;
/// Time after which `signer recover` has failed.
const RECOVERY_TIMEOUT_MS: u64 = 15_000;

/// A running `signer recover`.
struct Attempt {
    process: ProcessId,
    start_ms: u64,
    is_after_faults: bool,
    final_block: Option<BlockId>,
    is_completed: bool,
}

pub(crate) struct Operator {
    validator_count: usize,
    /// The runbook asks for one command at a time, but independent operators can run theirs together.
    max_attempt_count: usize,
    /// By node.
    attempts: BTreeMap<usize, Attempt>,
    /// Whether an attempt has failed although no fault was in progress.
    needs_final_block: bool,
    /// When the last fence was ended. Until then, no quorum was available.
    pub(crate) last_recovery_ms: u64,
}

impl Operator {
    pub(crate) fn new(scenario: &Scenario) -> Self {
        let validator_count = scenario.stakes.len();
        let max_attempt_count = if scenario.seed.is_multiple_of(2) { validator_count } else { 1 };
        Self {
            validator_count,
            max_attempt_count,
            attempts: BTreeMap::new(),
            needs_final_block: false,
            last_recovery_ms: 0,
        }
    }

    /// Returns whether the running `signer recover` of `node` has ended its fence since the last call.
    pub(crate) fn take_completion(&mut self, cluster: &Cluster<'_>, node: usize) -> bool {
        self.attempts.get_mut(&node).is_some_and(|attempt| {
            let outcome = cluster.find_process(node).and_then(|it| it.replica.get_engine().get_recovery_outcome());
            matches!(outcome, Some(Ok(_))) && !std::mem::replace(&mut attempt.is_completed, true)
        })
    }

    /// Restarts each node whose `signer recover` has ended.
    pub(crate) fn finish_attempts(&mut self, cluster: &mut Cluster<'_>) -> CheckResult {
        for (node, attempt) in std::mem::take(&mut self.attempts) {
            let Some(process) = cluster.find_process(node).filter(|it| it.id == attempt.process) else { continue };
            let stored_state = cluster.get_machines()[node].hardware.disk.read_signer_state();
            match process.replica.get_engine().get_recovery_outcome() {
                Some(Ok(_)) if stored_state.is_some_and(|state| state.fence.is_none()) => {
                    self.last_recovery_ms = cluster.get_now_ms();
                }
                Some(Err(RecoveryObstacle::NotFenced)) => {}
                _ if cluster.get_now_ms() < attempt.start_ms + RECOVERY_TIMEOUT_MS => {
                    self.attempts.insert(node, attempt);
                    continue;
                }
                Some(Err(obstacle)) if attempt.final_block >= Some(process.status.finalized) => {
                    return Err(Violation::RecoveryRefused(node, obstacle.to_string()));
                }
                _ => self.needs_final_block = attempt.is_after_faults,
            }
            cluster.restart_process(node, None);
        }
        Ok(())
    }

    /// Starts `signer recover` on fenced validators if the chain cannot continue without them. Returns those nodes.
    pub(crate) fn recover_fenced_signers(
        &mut self,
        cluster: &mut Cluster<'_>,
        safety: &Safety,
        faulty: &FaultyValidators,
        is_after_faults: bool,
    ) -> Vec<usize> {
        let is_fenced =
            |node: &usize| cluster.find_process(*node).is_some_and(|it| it.status.signing == SigningStatus::Fenced);
        let honest_validators = (0..self.validator_count).filter(|node| !faulty.controlled.contains(*node));
        let mut fenced_nodes = Vec::from_iter(honest_validators.clone().filter(is_fenced));
        // A fence that ends with the start of a term does not keep that term's set from having a quorum.
        let find_end_term = |node: usize| cluster.find_process(node)?.status.fence_end_term;
        let list_available = |term: Term| {
            let is_available = |node: &usize| !is_fenced(node) || find_end_term(*node).is_some_and(|it| it <= term);
            honest_validators.clone().filter(is_available).collect()
        };
        let terms = safety.chain.list_nearby_terms(HANDOFF_DISTANCE);
        let is_any_node_stopped = cluster.get_machines().iter().any(|machine| machine.process.is_none());
        let has_quorum = safety.is_quorum_beyond_lag(list_available(terms[0]))
            && terms.into_iter().all(|term| safety.chain.get_set(term).is_quorum(list_available(term)));
        if (is_any_node_stopped && !is_after_faults) || has_quorum {
            return Vec::new();
        }
        let honest_machines = cluster.get_machines().iter().filter(|machine| faulty.is_honest(machine.validator));
        let highest_block =
            honest_machines.filter_map(|machine| Some(machine.process.as_ref()?.status.finalized)).max();
        let (start_ms, final_block) = (cluster.get_now_ms(), highest_block.filter(|_| self.needs_final_block));
        fenced_nodes.retain(|node| !self.attempts.contains_key(node) && !cluster.get_faults().is_paused(*node));
        fenced_nodes.truncate(self.max_attempt_count - self.attempts.len());
        for &node in &fenced_nodes {
            let process = cluster
                .restart_process(node, Some(RecoveryRequest { connection_time_us: CONNECTION_TIME_US, final_block }));
            self.attempts
                .insert(node, Attempt { process, start_ms, is_after_faults, final_block, is_completed: false });
        }
        fenced_nodes
    }
}
