//! The start and end of faults, and the operator who recovers fenced signers.

use tilbury_consensus::SigningStatus;
use tilbury_types::Statement;

use super::event::ProcessEvent;
use crate::checks::CheckResult;
use crate::cluster::event::Event;
use crate::keys::{ValidatorMask, get_vote_key};
use crate::simulation::Simulation;
use crate::{DamagedFiles, DiskDamage, FaultKind, Trigger};

pub(crate) struct ActiveFault {
    index: usize,
    pub(crate) kind: FaultKind,
    /// By node index: whether the fault affects the node.
    is_affected: Vec<bool>,
    pub(crate) end_ms: Option<u64>,
}

impl ActiveFault {
    pub(crate) fn contains(&self, node: usize) -> bool {
        self.is_affected[node]
    }
}

/// The progress of the scenario's faults.
#[derive(Default)]
pub(crate) struct FaultState {
    /// The indices of the faults whose trigger has occurred.
    triggered_faults: Vec<usize>,
    /// Number of triggered faults that have neither ended nor become permanent.
    unfinished_count: usize,
    active_faults: Vec<ActiveFault>,
    /// The validators whose disks were wiped or rolled back.
    pub(crate) damaged_validators: ValidatorMask,
}

impl FaultState {
    pub(crate) fn iterate_active(&self) -> impl Iterator<Item = &ActiveFault> {
        self.active_faults.iter()
    }

    /// Returns whether every triggered fault has ended or is permanent.
    pub(crate) fn is_settled(&self) -> bool {
        self.unfinished_count == 0
    }

    fn has_fault(&self, node: usize, is_selected: impl Fn(FaultKind) -> bool) -> bool {
        self.iterate_active().any(|active| active.contains(node) && is_selected(active.kind))
    }

    pub(crate) fn is_affected(&self, node: usize) -> bool {
        self.has_fault(node, |_| true)
    }

    /// Returns whether the unaffected nodes hear nothing from `node`.
    pub(crate) fn is_silent(&self, node: usize) -> bool {
        use crate::Direction::{Both, Outbound};
        use FaultKind::{BufferedPartition, Crash, Partition, Pause};
        self.has_fault(node, |kind| matches!(kind, Crash(_) | Pause | BufferedPartition | Partition(Both | Outbound)))
    }
}

impl Simulation<'_, '_> {
    /// Schedules the faults that wait for `trigger`.
    pub(crate) fn fire_trigger(&mut self, trigger: Trigger) {
        for (index, fault) in self.scenario.faults.iter().enumerate() {
            if fault.trigger == trigger && !self.faults.triggered_faults.contains(&index) {
                self.faults.triggered_faults.push(index);
                self.faults.unfinished_count += 1;
                self.queue.schedule_event(fault.delay_ms, Event::FaultStart(index));
            }
        }
    }

    pub(crate) fn start_fault(&mut self, index: usize) {
        let fault = &self.scenario.faults[index];
        self.log_event(format_args!("fault {:?} starts on {:?}", fault.kind, fault.nodes));
        self.report.fault_count += 1;
        let is_affected = (0..self.nodes.len()).map(|node| fault.nodes.contains(&node)).collect();
        let end_ms = fault.duration_ms.map(|duration_ms| self.get_now_ms() + duration_ms);
        self.faults.active_faults.push(ActiveFault { index, kind: fault.kind, is_affected, end_ms });
        match fault.duration_ms {
            Some(duration_ms) => self.queue.schedule_event(duration_ms, Event::FaultEnd(index)),
            None => self.faults.unfinished_count -= 1,
        }
        for node in fault.nodes.iter().copied() {
            self.liveness.reset_node(node);
            match (fault.kind, &mut self.nodes[node].process) {
                (FaultKind::Pause, Some(process)) => drop(process.deferred_events.get_or_insert_default()),
                (FaultKind::ClockOffset(offset_ms), _) => self.nodes[node].clock_offset_ms += offset_ms,
                (FaultKind::Crash(damage), _) => {
                    self.crash_process(node);
                    self.damage_disk(node, damage);
                }
                _ => {}
            }
        }
    }

    fn damage_disk(&mut self, node: usize, damage: DiskDamage) {
        let Some(validator) = self.nodes[node].validator.filter(|_| damage != DiskDamage::None) else { return };
        let faulty_validators = self.faults.damaged_validators.union(self.adversary.get_validators()).with(validator);
        let is_tolerated = self.elected_sets.iter().all(|set| {
            let ordering = set.compare_with_third(faulty_validators);
            ordering.is_lt() || (ordering.is_eq() && matches!(damage, DiskDamage::Wipe(_)))
        });
        if is_tolerated {
            self.log_event(format_args!("n{node} disk damage: {damage:?}"));
            self.nodes[node].disk.apply_damage(damage, &mut self.random);
            self.faults.damaged_validators = self.faults.damaged_validators.with(validator);
            if matches!(damage, DiskDamage::Rollback(DamagedFiles::All | DamagedFiles::Signer)) {
                self.statements.forget_history(validator);
            }
        }
    }

    pub(crate) fn end_fault(&mut self, index: usize) -> CheckResult {
        let fault = &self.scenario.faults[index];
        self.log_event(format_args!("fault {:?} ends on {:?}", fault.kind, fault.nodes));
        self.faults.active_faults.retain(|active| active.index != index);
        self.faults.unfinished_count -= 1;
        for node in fault.nodes.iter().copied() {
            match fault.kind {
                FaultKind::Pause if !self.faults.has_fault(node, |kind| kind == FaultKind::Pause) => {
                    self.resume_process(node)?;
                }
                FaultKind::ClockOffset(offset_ms) => {
                    // A clock that was ahead has used up the slots until the time that it showed.
                    self.liveness.exclude_node_until(node, self.read_clock(node));
                    self.nodes[node].clock_offset_ms -= offset_ms;
                }
                FaultKind::Crash(_) if !self.faults.has_fault(node, |kind| matches!(kind, FaultKind::Crash(_))) => {
                    self.start_process(node);
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn resume_process(&mut self, node: usize) -> CheckResult {
        let Some(process) = &mut self.nodes[node].process else { return Ok(()) };
        let (id, events): (_, Vec<ProcessEvent>) = (process.id, process.deferred_events.take().unwrap_or_default());
        events.into_iter().try_for_each(|event| self.handle_process_event(id, event))
    }

    /// Runs `signer recover` on the fenced validators if the chain cannot continue without them.
    pub(crate) fn recover_fenced_signers(&mut self) {
        let validator_count = self.scenario.stakes.len();
        let get_signing_status = |node: usize| self.nodes[node].process.as_ref().map(|process| process.status.signing);
        let fenced_nodes: Vec<usize> = (0..validator_count)
            .filter(|node| get_signing_status(*node) == Some(SigningStatus::Fenced) && !self.is_controlled(*node))
            .collect();
        let available_validators =
            (0..validator_count).filter(|node| !fenced_nodes.contains(node) && !self.is_controlled(*node)).collect();
        if !self.faults.is_settled() || self.list_governing_sets().iter().all(|set| set.is_quorum(available_validators))
        {
            return;
        }
        for node in fenced_nodes {
            let vote_key = get_vote_key(node).get_public_key();
            let mut statements = Vec::new();
            for consensus in self.nodes.iter().filter_map(|peer| Some(&peer.process.as_ref()?.consensus)) {
                statements.extend(consensus.get_latest_signatures(&vote_key).iter().map(|signed| signed.statement));
                statements
                    .extend(consensus.get_highest_attestation().map(|attestation| Statement::Vote(attestation.vote)));
            }
            let mut signer_state = self.nodes[node].disk.content.signer_state.unwrap_or_default();
            signer_state.recover(&statements, self.store.parameters.get_slot(self.read_clock(node)));
            self.log_event(format_args!("n{node} signer is recovered by the operator"));
            self.report.operator_recovery_count += 1;
            self.statements.forget_history(node);
            self.restart_with_signer(node, signer_state);
        }
    }
}
