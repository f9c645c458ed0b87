//! The event loop of one run. It passes what the nodes do to the checks, the adversary and the workload.

use std::sync::Arc;

use rand::SeedableRng;
use tilbury_consensus::SigningStatus;
use tilbury_consensus::Status;
use tilbury_ledger::{Ledger, LedgerError};
use tilbury_mempool::Gossip;
use tilbury_replica::ChainUpdate;
use tilbury_types::{
    Genesis, MAX_FINALITY_LAG, PROTOCOL_VERSION_1, Slot, Statement, VersionSchedule, convert_allocations_hash, fixtures,
};

use crate::adversary::{Adversary, Colluders, Stimulus};
use crate::checks::{CheckResult, CheckpointCheck, Liveness, Safety, StatementNews};
use crate::cluster::{Cluster, Disk, Observation};
use crate::event_log::Logger;
use crate::fault_schedule::FaultSchedule;
use crate::keys::{FaultyValidators, get_registration};
use crate::latency::LatencyMeter;
use crate::message::{Content, SentMessage};
use crate::old_chain::OldChain;
use crate::operator::Operator;
use crate::workload::{ACCOUNT_COUNT, STANDBY_STAKE, Workload};
use crate::{EventLog, GENESIS_TIME_MS, Random, Report, STARTUP_MS, Scenario, Trigger, Violation};

/// Time between the periodic checks.
const CHECK_INTERVAL_US: u64 = 25_000;

pub(crate) struct Simulation<'scenario, 'log> {
    scenario: &'scenario Scenario,
    cluster: Cluster<'scenario>,
    faults: FaultSchedule<'scenario>,
    faulty: FaultyValidators,
    adversary: Adversary<'scenario>,
    colluders: Option<Colluders<'scenario>>,
    workload: Workload<'scenario>,
    operator: Operator,
    safety: Safety,
    checkpoints: CheckpointCheck,
    liveness: Liveness<'scenario>,
    latency: LatencyMeter<'scenario>,
    logger: Logger<'log>,
    report: Report,
}

/// Returns the genesis of `scenario`, and its ledger.
fn build_genesis(scenario: &Scenario) -> (Genesis, Ledger) {
    let seat_count = usize::from(scenario.parameters.seat_count);
    let registrations = (scenario.stakes.iter().enumerate()).map(|(validator, stake)| {
        get_registration(validator, if validator < seat_count { *stake } else { STANDBY_STAKE })
    });
    let (mut genesis, allocations) =
        fixtures::build_genesis_with_validators(scenario.parameters, registrations.collect(), ACCOUNT_COUNT);
    if scenario.version_1_slot_count.is_none() {
        genesis.allocations_hash =
            convert_allocations_hash(&genesis.allocations_hash, PROTOCOL_VERSION_1, scenario.protocol_version);
    }
    let mut ledger = Ledger::from_genesis(&genesis, &allocations).expect("the scenario has a valid genesis");
    ledger.set_max_protocol_version(scenario.get_last_protocol_version());
    (genesis, ledger)
}

impl<'scenario, 'log> Simulation<'scenario, 'log> {
    pub(crate) fn new(scenario: &'scenario Scenario, log: Option<EventLog<'log>>) -> Self {
        let (genesis, ledger) = build_genesis(scenario);
        let (genesis, mut random) = (Arc::new(genesis), Random::seed_from_u64(scenario.seed));
        let mut fork_random = || Random::from_rng(&mut random);
        let [cluster_random, adversary_random, workload_random, safety_random] = [(); 4].map(|()| fork_random());
        let (start_us, traced_node) =
            (1000 * (scenario.get_first_slot_ms() - STARTUP_MS), log.as_ref().and_then(|it| it.traced_node));
        let controlled = scenario.byzantine_validators.iter().map(|(validator, _)| *validator).collect();
        let faulty = FaultyValidators { controlled, ever_controlled: controlled, ..FaultyValidators::default() };
        let mut safety = Safety::new(scenario, &genesis, ledger.clone(), safety_random);
        let old_chain = scenario.version_1_slot_count.map(|_| {
            OldChain::generate(scenario, &mut safety, &faulty, &mut fork_random()).expect("version 1's rules are safe")
        });
        let write_files = |node, disk: &mut Disk| {
            old_chain.iter().for_each(|it| it.write_files(&safety.chain, node, disk).expect("the disk has power"));
        };
        let cluster =
            Cluster::start(scenario, genesis.clone(), ledger, start_us, cluster_random, traced_node, write_files);
        Self {
            scenario,
            faults: FaultSchedule::new(&scenario.faults),
            faulty,
            adversary: Adversary::new(scenario, adversary_random),
            workload: Workload::new(scenario, &genesis, workload_random),
            operator: Operator::new(scenario),
            safety,
            colluders: Colluders::new(scenario, fork_random()),
            checkpoints: CheckpointCheck::default(),
            liveness: Liveness::new(scenario, cluster.get_machines().len()),
            latency: LatencyMeter::new(scenario),
            logger: Logger(log),
            report: Report::default(),
            cluster,
        }
    }

    pub(crate) fn get_now_ms(&self) -> u64 {
        self.cluster.get_now_ms()
    }

    /// Runs until all faults have ended, every honest node has recovered and enough handoffs are final.
    pub(crate) fn run_to_completion(&mut self) -> CheckResult<Report> {
        // Upgraded nodes with short slots end their wait, and can hold an election, before the workload's first slot.
        let first_slot = Slot(self.scenario.version_1_slot_count.map_or(0, |count| count + 1));
        let first_slot_ms = self.scenario.parameters.get_slot_start_ms(first_slot).max(self.cluster.get_now_ms());
        let (mut check_us, mut slot_us) = (self.cluster.get_now_us(), 1000 * first_slot_ms);
        let mut observations = Vec::new();
        loop {
            let fault_us = self.faults.get_next_time_us().unwrap_or(u64::MAX);
            let limit_us = check_us.min(slot_us).min(fault_us).min(self.workload.get_next_time_us());
            if self.cluster.handle_next_event(limit_us) {
                self.cluster.take_observations(&mut observations);
                // A failure can replace the process that the other observations refer to.
                observations.sort_by_key(|(_, observation)| matches!(observation, Observation::Failed(_)));
                observations.drain(..).try_for_each(|(node, observation)| self.route_observation(node, observation))?;
                continue;
            }
            self.faults.apply_due_changes(&mut self.cluster, &mut self.safety, &mut self.faulty, &mut self.logger);
            self.workload.submit_due_transfers(&mut self.cluster);
            if slot_us == limit_us {
                slot_us += 1000 * self.scenario.parameters.slot_duration_ms;
                self.start_slot()?;
            }
            if check_us == limit_us {
                check_us += CHECK_INTERVAL_US;
                self.workload.fail_over_submissions(&mut self.cluster);
                self.workload.hedge_submissions(&mut self.cluster);
                let is_settled = self.faults.get_next_time_us().is_none();
                self.liveness.check_time_limits(&self.cluster, &self.safety, &self.faulty, is_settled)?;
                self.checkpoints.check_signatures(&self.cluster, &self.safety, &self.faulty)?;
                if is_settled
                    && self.liveness.is_recovered(&self.cluster, &self.faulty)
                    && self.workload.is_settled_until(self.get_now_ms(), self.liveness.get_last_fault_ms())
                {
                    return self.finish_run();
                }
            }
        }
    }

    fn start_slot(&mut self) -> CheckResult {
        let tip = self.safety.chain.get_tip();
        self.adversary.start_slot(&mut self.cluster, &self.safety, &mut self.faulty, &mut self.logger);
        self.notify_colluders(Stimulus::SlotStart)?;
        self.workload.retry_submissions(&mut self.cluster);
        self.workload.submit_governance_action(&mut self.cluster);
        self.workload.submit_compound_transactions(&mut self.cluster);
        self.workload.submit_staking_transactions(&mut self.cluster, tip.height);
        self.operator.finish_attempts(&mut self.cluster)?;
        let is_settled = self.faults.get_next_time_us().is_none();
        for node in self.operator.recover_fenced_signers(&mut self.cluster, &self.safety, &self.faulty, is_settled) {
            self.logger.log_event(self.cluster.get_now_us(), format_args!("n{node} is recovered by its operator"));
            self.report.operator_recovery_count += 1;
        }
        let final_block_ms =
            self.scenario.parameters.get_slot_start_ms(self.safety.chain.store.get_header(&tip.hash).slot);
        let repair_ms = self.liveness.get_last_fault_ms().max(self.operator.last_recovery_ms);
        self.workload.check_settlement(repair_ms, final_block_ms)
    }

    fn route_observation(&mut self, node: usize, observation: Observation) -> CheckResult {
        self.logger.log_observation(&self.cluster, node, &observation);
        let (now_us, validator) = (self.cluster.get_now_us(), self.cluster.get_machines()[node].validator);
        let is_honest = self.faulty.is_honest(validator);
        if self.operator.take_completion(&self.cluster, node) {
            self.safety.statements.forget_history(node);
        }
        match observation {
            Observation::Sent(outbound, send_us) => {
                self.route_message(&SentMessage::decode(&self.safety.chain.chain_id, node, outbound, send_us))?;
            }
            Observation::Executed { block, batches, executed, is_built } => {
                self.safety.observe_block(&block, &batches, &executed, (is_built && is_honest).then_some(node))?;
                self.report.built_block_count += u64::from(is_built && is_honest);
                self.faults.fire_trigger(now_us, Trigger::Proposal(executed.id.height));
            }
            Observation::Published(update, time_us) if is_honest => {
                self.safety.check_update(&self.cluster, node, &update)?;
                if let (ChainUpdate::Executed(executed), Some(_)) = (&update, validator) {
                    let is_skipped = self.safety.check_accepted_block(&self.cluster, node, executed.id)?;
                    self.report.unverified_block_count += u64::from(is_skipped);
                }
                if let ChainUpdate::Finalized(finalization) = &update {
                    let tip = finalization.proof.get_proven_header().compute_id();
                    self.workload.record_final_blocks(&self.safety.chain, tip)?;
                }
                if validator.is_none() {
                    self.latency.record_update(&self.cluster, node, &update, time_us);
                }
            }
            Observation::SnapshotImported => self.report.snapshot_import_count += 1,
            Observation::Replied(id, results) => self.workload.record_reply(id, &results),
            Observation::StatusChanged(previous) if is_honest => self.observe_status(node, &previous)?,
            Observation::Warned(warning) if is_honest => self.safety.check_warning(node, &warning)?,
            Observation::Failed(reason) if self.is_unsupported_version(&reason) => self.upgrade_node(node, &reason)?,
            Observation::Failed(reason) => return Err(Violation::NodeFailed { node, reason }),
            Observation::Published(..)
            | Observation::StatusChanged(_)
            | Observation::Warned(_)
            | Observation::Traced(_) => {}
        }
        Ok(())
    }

    /// Returns whether `reason` is the error with which an outdated node stops.
    fn is_unsupported_version(&self, reason: &str) -> bool {
        self.scenario.version_schedule.is_some_and(|VersionSchedule { version, .. }| {
            reason.ends_with(&LedgerError::UnsupportedVersion { version, max_version: version - 1 }.to_string())
        })
    }

    /// Upgrades a `node` that has stopped at the scheduled version. The chain must not depend on that.
    fn upgrade_node(&mut self, node: usize, reason: &str) -> CheckResult {
        // The adversary's blocks signal the version whatever their seat runs, and no rule can detect that.
        let is_forging = |index| self.scenario.byzantine_validators.iter().any(|it| it.0 == index && it.1.is_forging());
        let has_forged_signal = |index| is_forging(index) && self.safety.chain.store.has_signalled(index);
        let can_signal = |index: &usize| !self.cluster.is_outdated(*index) || has_forged_signal(*index);
        let upgraded_validators = (0..self.scenario.stakes.len()).filter(can_signal).collect();
        if !self
            .safety
            .chain
            .list_nearby_sets(MAX_FINALITY_LAG + 1)
            .iter()
            .all(|set| set.is_quorum(upgraded_validators))
        {
            return Err(Violation::NodeFailed { node, reason: format!("{reason}; no quorum has that version") });
        }
        self.logger
            .log_event(self.cluster.get_now_us(), format_args!("n{node} is upgraded after it stopped: {reason}"));
        self.cluster.restart_process(node, None);
        self.liveness.record_restart(self.cluster.get_now_ms(), &self.safety.chain);
        Ok(())
    }

    fn route_message(&mut self, message: &SentMessage) -> CheckResult {
        let (now_us, node) = (self.cluster.get_now_us(), message.sender);
        if self.colluders.as_mut().is_some_and(|it| it.replace_message(&mut self.cluster, &self.faulty, message)) {
            return Ok(());
        }
        self.logger.log_message(now_us, message);
        if let Content::Gossip(gossip) = &message.content {
            self.report.gossip_bytes += (message.payload.len() * message.recipients.len()) as u64;
            if let Gossip::BatchRequest(digests) = gossip {
                self.report.requested_batch_count += digests.len() as u64;
            }
        }
        if let Some(validator) = self.cluster.get_machines()[node].validator {
            for statement in message.list_own_statements(&self.safety.chain.chain_id, validator) {
                let news = self.safety.observe_statement(&self.cluster, &self.faulty, node, statement)?;
                if news == StatementNews::Repeated || !self.faulty.is_honest(Some(validator)) {
                    continue;
                }
                if let Statement::Vote(vote) = statement {
                    self.faults.count_vote(now_us, vote.term);
                }
                self.notify_colluders(Stimulus::Statement(statement, message))?;
            }
        }
        self.adversary.route_message(&mut self.cluster, &self.safety, &self.faulty, message);
        Ok(())
    }

    fn notify_colluders(&mut self, stimulus: Stimulus<'_>) -> CheckResult {
        let Some(colluders) = &mut self.colluders else { return Ok(()) };
        colluders.handle_stimulus(&mut self.cluster, &mut self.safety, &self.faulty, stimulus)
    }

    fn observe_status(&mut self, node: usize, previous: &Status) -> CheckResult {
        self.notify_colluders(Stimulus::StatusChange(node, previous))?;
        let status = &self.cluster.find_process(node).expect("the node has just handled an input").status;
        self.safety.check_status(node, previous, status)?;
        self.liveness.check_status(self.cluster.get_now_ms(), &self.faulty, node, previous, status)?;
        let report = &mut self.report;
        let max_lag =
            if status.is_lag_rule_active { &mut report.max_finality_lag } else { &mut report.max_upgrade_lag };
        *max_lag = status.get_lag().max(*max_lag);
        report.fallback_round_count += status.counters.fallback_round_count - previous.counters.fallback_round_count;
        report.yield_count += u64::from(status.is_yielding && !previous.is_yielding);
        report.sync_count += u64::from(status.is_syncing && !previous.is_syncing);
        report.fence_count +=
            u64::from(previous.signing == SigningStatus::Fenced && status.signing != previous.signing);
        Ok(())
    }

    fn finish_run(&mut self) -> CheckResult<Report> {
        let random = &mut Random::seed_from_u64(self.scenario.seed);
        let [latency_ms, commit_latency_ms] = self.latency.compute_latencies_ms(&self.workload, random);
        let mut report = Report {
            run_count: 1,
            virtual_ms: self.get_now_ms() - GENESIS_TIME_MS,
            liveness_checked_ms: self.liveness.checked_ms,
            max_stall_ms: self.liveness.max_stall_ms,
            max_honest_stall_ms: self.liveness.max_honest_stall_ms,
            input_count: self.cluster.get_input_count(),
            transfer_count: self.workload.final_transfer_count,
            governance_count: self.workload.governor.final_count,
            refused_count: self.workload.refused_ids.len() as u64,
            skipped_count: self.workload.skipped_count,
            fault_count: self.faults.started_count,
            latency_ms,
            commit_latency_ms,
            ..std::mem::take(&mut self.report)
        };
        self.safety.finish_checks(self.cluster.get_now_ms(), &self.faulty, &mut report)?;
        Ok(report)
    }
}
