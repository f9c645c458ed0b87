//! Every validator, seated or not, signs the checkpoint of every term that it follows.
//!
//! An offline client catches up in one step only while a quorum of its old set does so.

use std::collections::HashMap;

use tilbury_types::{Statement, Term};

use super::Safety;
use super::violation::{CheckResult, Violation};
use crate::cluster::{Cluster, ProcessId};
use crate::keys::FaultyValidators;

/// Time within which a signature leaves, in addition to its random delay of up to a tenth of a term.
const SIGNATURE_TIMEOUT_MS: u64 = 1000;

#[derive(Default)]
pub(crate) struct CheckpointCheck {
    /// By validator: its process and open term, and since when it is honest, caught up and without a fault in those.
    start_times_ms: HashMap<usize, ((ProcessId, Term), u64)>,
    last_check_ms: u64,
}

impl CheckpointCheck {
    /// Runs periodically.
    pub(crate) fn check_signatures(
        &mut self,
        cluster: &Cluster<'_>,
        safety: &Safety,
        faulty: &FaultyValidators,
    ) -> CheckResult {
        let (now_ms, parameters) = (cluster.get_now_ms(), &safety.chain.store.parameters);
        let timeout_ms = parameters.epoch_length / 10 * parameters.slot_duration_ms + SIGNATURE_TIMEOUT_MS;
        let previous_check_ms = std::mem::replace(&mut self.last_check_ms, now_ms);
        for (node, machine) in cluster.get_machines().iter().enumerate() {
            let Some(validator) = machine.validator else { continue };
            let previous = self.start_times_ms.remove(&validator);
            let process = cluster.find_process(node).filter(|process| {
                faulty.is_honest(Some(validator))
                    && process.status.is_caught_up
                    && process.get_slowed_until_ms() <= now_ms
                    && !cluster.get_faults().is_affected(node)
            });
            let Some(process) = process else { continue };
            let term = parameters.get_open_term(process.status.finalized.height);
            let start_ms =
                previous.filter(|(key, _)| *key == (process.id, term)).map_or(now_ms, |(_, time_ms)| time_ms);
            self.start_times_ms.insert(validator, ((process.id, term), start_ms));
            if (previous_check_ms..now_ms).contains(&(start_ms + timeout_ms))
                && let checkpoint = safety.chain.build_checkpoint(term)
                && !safety.statements.has_sent(validator, &Statement::Checkpoint(checkpoint))
                && safety.chain.accepts_checkpoint_signature(checkpoint, validator)
            {
                return Err(Violation::CheckpointUnsigned(node, term));
            }
        }
        Ok(())
    }
}
