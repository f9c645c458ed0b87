//! The time limits of P4, and recovery after the last fault.
//!
//! A node is *up* while it is honest, running, unaffected by any fault, caught up and not fenced. The condition of P4
//! holds while the validators that are up hold a quorum, of both sets at a handoff. Then the finalized height of every
//! node that is up must rise within the bound of [`compute_stall_bound_ms`], and within that of
//! [`find_honest_stall_limit_ms`] on the [`HonestClock`].
//!
//! The [`Monitor`] that judges real processes applies the same bound to each node that says that it is caught up, and to
//! the time for which it trails another.

use tilbury_consensus::SigningStatus;
use tilbury_consensus::Status;
use tilbury_promises::{Condition, Members, Monitor, NodeState, Rule};
use tilbury_types::{Height, Term};

use super::Safety;
use super::bounds::{MAX_LAG, compute_stall_bound_ms, compute_startup_bound_ms, find_honest_stall_limit_ms};
use super::final_chain::FinalChain;
use super::honest_clock::HonestClock;
use super::violation::{CheckResult, Violation};
use crate::cluster::{Cluster, ProcessId};
use crate::keys::{FaultyValidators, ValidatorMask};
use crate::{Direction, FaultKind, GENESIS_TIME_MS, Scenario};

/// Time after the last fault and the last new final block at which a run counts as deadlocked.
const DEADLOCK_TIMEOUT_MS: u64 = 60_000;
/// Number of terms after the last fault in which every fence must end.
const MAX_FENCE_TERM_COUNT: u64 = 4;
/// The longest time for which the effects of a fault outlast it: the slot clock needs 60 s to follow a correction.
const MAX_LINGERING_MS: u64 = 61_000;
/// Time for which every honest node must have been up at the end of a run.
const FINAL_UPTIME_MS: u64 = 3000;
/// Clock error, beyond the scenario's skew, at which a node counts as affected by a fault.
const MAX_CLOCK_ERROR_MS: u64 = 2;

#[derive(Clone, Default)]
struct NodeRecord {
    process: Option<ProcessId>,
    /// The time until which a write, a job or a message that a fault has delayed can block later ones.
    impaired_until_ms: u64,
    /// Whether a fault that has ended still delays the node, or its slot clock still shows the fault's offset.
    is_fault_lingering: bool,
    /// Since when the node is honest, running, unaffected by faults and not fenced.
    connected_since_ms: Option<u64>,
    /// Time that it needs to execute the blocks that it lacked at `connected_since_ms`.
    catch_up_ms: u64,
    up_since_ms: Option<u64>,
    /// When its finalized height last rose.
    progress_ms: u64,
    /// The last time at which the node was audible, and Byzantine or affected by a fault.
    disturbance_ms: u64,
    monitored_state: NodeState,
}

/// Returns the longest delay that a fault of `kind` adds to the operation that is in progress when the fault ends.
fn get_blocking_delay_ms(kind: FaultKind) -> u64 {
    match kind {
        // A write syncs the log and the signer file.
        FaultKind::SlowDisk(delay_ms) | FaultKind::DelayFsync(delay_ms) => 2 * delay_ms,
        FaultKind::DelayMessages(delay_ms) => delay_ms,
        _ => 0,
    }
}

pub(crate) struct Liveness<'a> {
    scenario: &'a Scenario,
    nodes: Vec<NodeRecord>,
    monitor: Monitor,
    honest_clock: HonestClock,
    /// The sets that the monitor knows, by term.
    sets: Vec<Members>,
    /// The last time at which the condition of P4 did not hold.
    outage_ms: u64,
    /// The last time at which a fault was in progress, and the final height at that time.
    last_fault: (u64, Height),
    /// The same time, without the effects that outlast a fault.
    last_scheduled_fault_ms: u64,
    last_check_ms: u64,
    pub(crate) checked_ms: u64,
    pub(crate) max_stall_ms: u64,
    pub(crate) max_honest_stall_ms: u64,
}

impl<'a> Liveness<'a> {
    pub(crate) fn new(scenario: &'a Scenario, node_count: usize) -> Self {
        Self {
            scenario,
            nodes: vec![NodeRecord::default(); node_count],
            monitor: Monitor::new(scenario.parameters, node_count, 1000 * GENESIS_TIME_MS),
            honest_clock: HonestClock::default(),
            sets: Vec::new(),
            outage_ms: GENESIS_TIME_MS,
            last_fault: (GENESIS_TIME_MS, Height(0)),
            last_scheduled_fault_ms: 0,
            last_check_ms: 0,
            checked_ms: 0,
            max_stall_ms: 0,
            max_honest_stall_ms: 0,
        }
    }

    /// Checks a change of the status of the honest `node`.
    pub(crate) fn check_status(
        &mut self,
        now_ms: u64,
        faulty: &FaultyValidators,
        node: usize,
        previous: &Status,
        status: &Status,
    ) -> CheckResult {
        if status.finalized != previous.finalized {
            self.nodes[node].progress_ms = now_ms;
        }
        self.honest_clock.record_status(previous, status);
        match status.signing {
            SigningStatus::Fenced if faulty.damaged.contains(node) => Ok(()),
            signing @ (SigningStatus::Fenced | SigningStatus::DuplicateKey) => {
                Err(Violation::SigningStopped(node, format!("{signing:?}")))
            }
            _ => Ok(()),
        }
    }

    /// Runs periodically. `are_faults_settled` tells whether every triggered fault has ended or is permanent.
    pub(crate) fn check_time_limits(
        &mut self,
        cluster: &Cluster<'_>,
        safety: &Safety,
        faulty: &FaultyValidators,
        are_faults_settled: bool,
    ) -> CheckResult {
        let (now_ms, chain) = (cluster.get_now_ms(), &safety.chain);
        let elapsed_ms = now_ms - std::mem::replace(&mut self.last_check_ms, now_ms);
        (0..self.nodes.len()).for_each(|node| self.update_record(cluster, chain, faulty, node));
        let up = self.select_validators(|record| record.up_since_ms.is_some());
        let can_vote = safety.can_vote_after_upgrade(up);
        let disturbing = self.select_validators(|record| record.disturbance_ms == now_ms);
        self.honest_clock.advance_time(cluster, chain, up, disturbing);
        if now_ms < GENESIS_TIME_MS || !can_vote || !self.has_quorum(chain, |record| record.up_since_ms.is_some()) {
            self.outage_ms = self.outage_ms.max(now_ms);
        } else {
            self.checked_ms += elapsed_ms * u64::from(self.scenario.checks_liveness_bounds);
            self.check_progress(cluster, chain)?;
        }
        self.check_monitor(now_ms, chain, can_vote)?;
        if !are_faults_settled {
            self.last_scheduled_fault_ms = now_ms;
        }
        let is_lingering = now_ms < self.last_scheduled_fault_ms + MAX_LINGERING_MS
            && self.nodes.iter().any(|record| record.is_fault_lingering);
        if !are_faults_settled || is_lingering {
            self.last_fault = (now_ms, chain.get_tip().height);
        }
        self.check_startup(now_ms, chain)?;
        self.check_deadlock(now_ms, chain)
    }

    fn update_record(&mut self, cluster: &Cluster<'_>, chain: &FinalChain, faulty: &FaultyValidators, node: usize) {
        let (now_ms, machine, faults) = (cluster.get_now_ms(), &cluster.get_machines()[node], cluster.get_faults());
        let (record, process) = (&mut self.nodes[node], cluster.find_process(node));
        let max_error_ms = self.scenario.timing.clock_skew_ms.unsigned_abs() + MAX_CLOCK_ERROR_MS;
        // A clock that was ahead has used up the slots until the time that it showed.
        let is_clock_correct = process.is_some_and(|process| process.clock_error_ms.unsigned_abs() <= max_error_ms)
            && machine.hardware.max_slot_clock_ms <= now_ms + max_error_ms + self.scenario.parameters.slot_duration_ms;
        let blocked_ms: u64 = faults.iterate_kinds(node).map(get_blocking_delay_ms).sum();
        record.impaired_until_ms = record.impaired_until_ms.max(now_ms + blocked_ms);
        record.impaired_until_ms =
            record.impaired_until_ms.max(process.map_or(0, |process| process.get_slowed_until_ms()));
        record.is_fault_lingering =
            !faults.is_affected(node) && process.is_some() && (!is_clock_correct || record.impaired_until_ms > now_ms);
        let status = process.map(|process| &process.status).filter(|status| {
            faulty.is_honest(machine.validator)
                && is_clock_correct
                && !faults.is_affected(node)
                && record.impaired_until_ms <= now_ms
                && status.signing != SigningStatus::Fenced
        });
        let id = process.map(|process| process.id);
        if std::mem::replace(&mut record.process, id) != id || status.is_none() {
            (record.connected_since_ms, record.up_since_ms) = (None, None);
        }
        record.monitored_state = NodeState::default();
        if let Some(status) = status {
            // A node that was cut off says that it is caught up until it hears its peers. During an upgrade, Byzantine
            // keys can prove a height that is any distance above that of every honest node.
            let missing_count = chain.get_tip().height.0 - status.finalized.height.0;
            let claims_up =
                status.is_caught_up && matches!(status.signing, SigningStatus::Active | SigningStatus::NoVoteKey);
            let is_up = claims_up && (missing_count <= MAX_LAG || !status.is_lag_rule_active);
            if record.connected_since_ms.is_none() {
                record.catch_up_ms = missing_count * self.scenario.timing.execution_ms.end();
                record.connected_since_ms = Some(now_ms);
            }
            record.up_since_ms = record.up_since_ms.or(is_up.then_some(now_ms));
            let condition = if claims_up || record.up_since_ms.is_some() { Condition::Up } else { Condition::Syncing };
            record.monitored_state =
                NodeState { condition, finalized_height: status.finalized.height, ..NodeState::default() };
        }
        let is_silencing = |kind| {
            use FaultKind::{BufferedPartition, Partition, Pause};
            matches!(kind, Pause | BufferedPartition | Partition(Direction::Both | Direction::Outbound))
        };
        let is_signing = process.is_some_and(|process| {
            process.status.signing == SigningStatus::Active || !faulty.is_honest(machine.validator)
        });
        if status.is_none() && is_signing && !faults.iterate_kinds(node).any(is_silencing) {
            record.disturbance_ms = now_ms;
        }
    }

    fn select_validators(&self, is_selected: impl Fn(&NodeRecord) -> bool) -> ValidatorMask {
        (0..self.scenario.stakes.len()).filter(|node| is_selected(&self.nodes[*node])).collect()
    }

    fn has_quorum(&self, chain: &FinalChain, is_selected: impl Fn(&NodeRecord) -> bool) -> bool {
        let selected = self.select_validators(is_selected);
        chain.list_nearby_sets(MAX_LAG).iter().all(|set| set.is_quorum(selected))
    }

    fn check_progress(&mut self, cluster: &Cluster<'_>, chain: &FinalChain) -> CheckResult {
        let get_start_ms = |record: &NodeRecord| Some(record.up_since_ms?.max(record.progress_ms).max(self.outage_ms));
        let starts_ms = self.nodes.iter().enumerate().filter_map(|(node, record)| Some((get_start_ms(record)?, node)));
        let Some((mut start_ms, node)) = starts_ms.min() else { return Ok(()) };
        // The stall counts from the time since which the same validators have been a quorum.
        while !self.has_quorum(chain, |record| record.up_since_ms.is_some_and(|since_ms| since_ms <= start_ms)) {
            let later_times_ms = self.nodes.iter().filter_map(|record| record.up_since_ms).filter(|it| *it > start_ms);
            start_ms = later_times_ms.min().expect("the validators that are up hold a quorum");
        }
        let stall_ms = cluster.get_now_ms() - start_ms;
        self.max_stall_ms = self.max_stall_ms.max(stall_ms);
        let honest_stall_ms = self.honest_clock.get_elapsed_ms(start_ms);
        self.max_honest_stall_ms = self.max_honest_stall_ms.max(honest_stall_ms);
        // No bound is shorter than a slot, so most checks need not compute one.
        if stall_ms <= self.scenario.parameters.slot_duration_ms {
            return Ok(());
        }
        let limits_ms = [
            (stall_ms, self.compute_bound_ms(chain, start_ms)),
            (honest_stall_ms, find_honest_stall_limit_ms(self.scenario).unwrap_or(u64::MAX)),
        ];
        let exceeded_limit_ms = limits_ms.into_iter().find(|(elapsed_ms, bound_ms)| elapsed_ms > bound_ms);
        match cluster.find_process(node).zip(exceeded_limit_ms) {
            Some((process, (_, bound_ms))) if self.scenario.checks_liveness_bounds => {
                Err(Violation::FinalityStalled { node, finalized_height: process.status.finalized.height, bound_ms })
            }
            _ => Ok(()),
        }
    }

    /// Returns the bound of a stall that began at `start_ms`.
    fn compute_bound_ms(&self, chain: &FinalChain, start_ms: u64) -> u64 {
        let disturbing = self.select_validators(|record| record.disturbance_ms >= start_ms);
        let up = self.select_validators(|record| record.up_since_ms.is_some_and(|since_ms| since_ms <= start_ms));
        compute_stall_bound_ms(self.scenario, chain, up, disturbing)
    }

    fn check_monitor(&mut self, now_ms: u64, chain: &FinalChain, can_vote: bool) -> CheckResult {
        let elected_term = self.scenario.parameters.get_elected_term(chain.get_tip().height);
        for set in (self.sets.len() as u64..=elected_term.0).map(|term| chain.get_set(Term(term))) {
            let stakes = set.set.get_seats().iter().map(|seat| seat.stake);
            self.sets.push(set.validators.iter().copied().zip(stakes).collect());
        }
        let get_state = |record: &NodeRecord| if can_vote { record.monitored_state } else { NodeState::default() };
        let states: Vec<_> = self.nodes.iter().map(get_state).collect();
        self.monitor.update_states(1000 * now_ms, &states, &self.sets, 1000 * self.scenario.timing.vote_delay_ms);
        for ((node, rule), violation) in self.monitor.take_violations() {
            let (finalized_height, bound_ms) =
                (states[node].finalized_height, self.compute_bound_ms(chain, violation.start_us / 1000));
            if violation.value > 1000 * bound_ms && self.scenario.checks_liveness_bounds {
                return Err(match rule {
                    Rule::Trailing => Violation::Trailing { node, finalized_height, bound_ms },
                    _ => Violation::FinalityStalled { node, finalized_height, bound_ms },
                });
            }
        }
        Ok(())
    }

    fn check_startup(&self, now_ms: u64, chain: &FinalChain) -> CheckResult {
        let is_due = |record: &NodeRecord| {
            record.connected_since_ms.is_some_and(|it| it + compute_startup_bound_ms(record.catch_up_ms) < now_ms)
        };
        match self.nodes.iter().position(|record| is_due(record) && record.up_since_ms.is_none()) {
            Some(node) if self.scenario.checks_liveness_bounds && self.has_quorum(chain, is_due) => {
                Err(Violation::StartupStalled(node))
            }
            _ => Ok(()),
        }
    }

    fn check_deadlock(&self, now_ms: u64, chain: &FinalChain) -> CheckResult {
        let (parameters, final_height) = (&self.scenario.parameters, chain.get_tip().height);
        let (fault_ms, fault_height) = self.last_fault;
        let progress_ms = self.nodes.iter().map(|record| record.progress_ms).fold(fault_ms, u64::max);
        let last_term =
            parameters.get_open_term(fault_height).0.max(self.scenario.handoff_count) + MAX_FENCE_TERM_COUNT;
        match progress_ms + DEADLOCK_TIMEOUT_MS < now_ms || final_height > parameters.get_last_height(Term(last_term)) {
            true => Err(Violation::NoRecovery(final_height)),
            false => Ok(()),
        }
    }

    /// Records a restart that is no scheduled fault.
    pub(crate) fn record_restart(&mut self, now_ms: u64, chain: &FinalChain) {
        self.last_fault = (now_ms, chain.get_tip().height);
    }

    /// Returns the last time at which a fault was in progress.
    pub(crate) fn get_last_fault_ms(&self) -> u64 {
        self.last_fault.0
    }

    /// Returns whether every honest node without a permanent fault is up, and has finalized a block above the last
    /// handoff and above everything that was final at the end of the last fault.
    pub(crate) fn is_recovered(&self, cluster: &Cluster<'_>, faulty: &FaultyValidators) -> bool {
        let root_height = self.scenario.parameters.get_root_height(Term(self.scenario.handoff_count));
        let required_height = root_height.max(self.last_fault.1).next();
        let machines = cluster.get_machines().iter().enumerate();
        machines.filter(|(_, machine)| faulty.is_honest(machine.validator)).all(|(node, machine)| {
            let is_final = machine.process.as_ref().map(|it| it.status.finalized.height >= required_height);
            let is_up = self.nodes[node].up_since_ms.is_some_and(|it| it + FINAL_UPTIME_MS <= cluster.get_now_ms());
            match cluster.get_faults().iterate_kinds(node).next() {
                None => is_up && is_final == Some(true),
                // With loss on every link, no node is ever up.
                Some(FaultKind::PacketLoss(_)) => is_final != Some(false),
                Some(_) => true,
            }
        })
    }
}
