//! P4, and recovery after the last fault.
//!
//! A node is *up* while it is honest, running, unaffected by any fault, caught up and not fenced. The condition of P4
//! holds while the validators that have been up for 3 s hold a quorum. Then no such node may have a lag above 3, and
//! its finalized height must rise every 3 s. That time excludes the slots of proposers that are audible and not up,
//! because no protocol with a fixed rotation can make a Byzantine proposer propose.

use std::rc::Rc;

use tilbury_consensus::{SigningStatus, Status, rank_proposers};
use tilbury_types::{Height, Term};

use super::{CheckResult, Violation};
use crate::keys::{IndexedSet, ValidatorMask};
use crate::simulation::{Simulation, TICK_INTERVAL_MS};

const MAX_LAG: u64 = 3;
/// Time from reconnection until P4 applies, and the longest time without a new final block.
const RECOVERY_MS: u64 = 3000;
/// Time in which a node that is connected to a quorum must be up. A starting validator waits for 3 s of it.
const STARTUP_TIMEOUT_MS: u64 = 3000 + RECOVERY_MS;
/// Time after the last fault and the last new final block at which a run counts as deadlocked.
const DEADLOCK_TIMEOUT_MS: u64 = 60_000;
/// Number of terms after the last fault in which every fence must end.
const MAX_FENCE_TERM_COUNT: u64 = 4;

/// A time on the true clock, and on the clock that runs in honest slots only.
#[derive(Clone, Copy, Debug, Default)]
struct Instant {
    true_ms: u64,
    honest_ms: u64,
}

#[derive(Clone, Debug, Default)]
struct NodeRecord {
    excluded_until_ms: u64,
    /// Since when the node is honest, running, unaffected by faults and not fenced.
    connected_since_ms: Option<u64>,
    up_since: Option<Instant>,
    /// When its finalized height last rose.
    progress: Instant,
}

pub(crate) struct Liveness {
    nodes: Vec<NodeRecord>,
    honest_ms: u64,
    is_condition_met: bool,
    /// The last time at which a governing set had no quorum of validators that are up.
    last_outage: Instant,
    /// The last time at which a fault was in progress, and the final height at that time.
    last_fault: (u64, Height),
}

impl Liveness {
    pub(crate) fn new(node_count: usize) -> Self {
        let last_fault = (crate::GENESIS_TIME_MS, Height(0));
        let nodes = vec![NodeRecord::default(); node_count];
        Self { nodes, honest_ms: 0, is_condition_met: false, last_outage: Instant::default(), last_fault }
    }

    /// Records that a fault affects `node`. The next tick evaluates the condition again.
    pub(crate) fn reset_node(&mut self, node: usize) {
        (self.nodes[node].connected_since_ms, self.nodes[node].up_since) = (None, None);
        self.is_condition_met = false;
    }

    pub(crate) fn exclude_node_until(&mut self, node: usize, time_ms: u64) {
        self.nodes[node].excluded_until_ms = time_ms.max(self.nodes[node].excluded_until_ms);
    }
}

impl NodeRecord {
    fn is_stable(&self, now_ms: u64) -> bool {
        self.up_since.is_some_and(|since| since.true_ms + RECOVERY_MS <= now_ms)
    }
}

impl Simulation<'_, '_> {
    fn get_instant(&self) -> Instant {
        Instant { true_ms: self.get_now_ms(), honest_ms: self.liveness.honest_ms }
    }

    fn find_status(&self, node: usize) -> Option<&Status> {
        self.nodes[node].process.as_ref().map(|process| &process.status)
    }

    /// Returns the sets that propose or finalize the blocks within [`MAX_LAG`] of the final block.
    pub(crate) fn list_governing_sets(&self) -> [&Rc<IndexedSet>; 2] {
        let height = self.final_chain.get_tip().height.0;
        [height.saturating_sub(MAX_LAG), height + MAX_LAG]
            .map(|height| self.get_final_set(self.store.parameters.get_open_term(Height(height))))
    }

    fn has_quorum(&self, is_selected: impl Fn(&NodeRecord) -> bool) -> bool {
        let validators = 0..self.scenario.stakes.len();
        let selected: ValidatorMask = validators.filter(|node| is_selected(&self.liveness.nodes[*node])).collect();
        self.list_governing_sets().iter().all(|set| set.is_quorum(selected))
    }

    /// Checks the status of `node` after an input.
    pub(crate) fn check_status(&mut self, node: usize, previous: &Status) -> CheckResult {
        let &Status { head, finalized, signing, .. } = self.find_status(node).expect("the node is running");
        if finalized != previous.finalized {
            let previous_height = previous.finalized.height;
            if finalized.height <= previous_height || !self.final_chain.contains(finalized) {
                return Err(Violation::FinalityRegression { node, previous_height, block: finalized });
            }
            self.liveness.nodes[node].progress = self.get_instant();
        }
        if signing != previous.signing && !self.was_node_controlled(node) {
            let is_unjustified_fence =
                signing == SigningStatus::Fenced && !self.faults.damaged_validators.contains(node);
            if is_unjustified_fence || signing == SigningStatus::DuplicateKey {
                return Err(Violation::SigningStopped(node, signing));
            }
            self.report.fence_count += u64::from(previous.signing == SigningStatus::Fenced);
            if signing == SigningStatus::Fenced {
                self.liveness.reset_node(node);
            }
        }
        self.check_lag(node, head.height)
    }

    /// Checks the distance from the finalized block of `node` to `head_height`.
    pub(super) fn check_lag(&mut self, node: usize, head_height: Height) -> CheckResult {
        if self.liveness.is_condition_met && self.liveness.nodes[node].is_stable(self.get_now_ms()) {
            let finalized_height = self.nodes[node].get_process().status.finalized.height;
            let lag = head_height.0.saturating_sub(finalized_height.0);
            self.report.max_finality_lag = self.report.max_finality_lag.max(lag);
            if lag > MAX_LAG && self.scenario.checks_liveness_bounds {
                return Err(Violation::LagExceeded { node, lag, finalized_height });
            }
        }
        Ok(())
    }

    /// Runs once per tick.
    pub(crate) fn check_liveness(&mut self) -> CheckResult {
        if self.is_honest_slot() {
            self.liveness.honest_ms += TICK_INTERVAL_MS;
        }
        (0..self.nodes.len()).for_each(|node| self.update_node_record(node));
        if !self.has_quorum(|record| record.up_since.is_some()) {
            self.liveness.last_outage = self.get_instant();
        }
        let now_ms = self.get_now_ms();
        let is_condition_met = self.has_quorum(|record| record.is_stable(now_ms));
        if std::mem::replace(&mut self.liveness.is_condition_met, is_condition_met) != is_condition_met {
            self.log_event(format_args!("condition of P4 is {is_condition_met}"));
        }
        if self.scenario.checks_liveness_bounds {
            self.report.liveness_checked_ms += u64::from(is_condition_met) * TICK_INTERVAL_MS;
            self.check_progress()?;
            self.check_startup()?;
        } else {
            let is_lagging = |node: usize| {
                self.liveness.nodes[node].is_stable(now_ms)
                    && self.find_status(node).is_some_and(|status| status.get_lag() > MAX_LAG)
            };
            let is_exceeded =
                (is_condition_met && (0..self.nodes.len()).any(is_lagging)) || self.check_progress().is_err();
            self.report.liveness_exceeded_ms += u64::from(is_exceeded) * TICK_INTERVAL_MS;
        }
        self.check_recovery_timeout()
    }

    fn update_node_record(&mut self, node: usize) {
        let now = self.get_instant();
        let is_unaffected = !self.was_node_controlled(node)
            && !self.faults.is_affected(node)
            && self.liveness.nodes[node].excluded_until_ms <= now.true_ms;
        let Some(status) = self.find_status(node).filter(|_| is_unaffected) else { return };
        let is_up = status.is_caught_up && matches!(status.signing, SigningStatus::Active | SigningStatus::NoVoteKey);
        let is_fenced = status.signing == SigningStatus::Fenced;
        let record = &mut self.liveness.nodes[node];
        record.connected_since_ms = record.connected_since_ms.or(Some(now.true_ms)).filter(|_| !is_fenced);
        record.up_since = record.up_since.or(is_up.then_some(now));
    }

    /// Returns whether the first proposer of the current slot that is not silent is up, in both governing sets.
    fn is_honest_slot(&self) -> bool {
        let slot = self.store.parameters.get_slot(self.get_now_ms());
        let is_silent = |node: usize| {
            let is_inactive = self.find_status(node).is_none_or(|status| status.signing != SigningStatus::Active);
            self.faults.is_silent(node) || (is_inactive && !self.was_node_controlled(node))
        };
        let height = self.final_chain.get_tip().height.0;
        slot.0 > 0
            && [height, height + 2].iter().all(|height| {
                let set = self.get_final_set(self.store.parameters.get_open_term(Height(*height)));
                let mut proposers =
                    rank_proposers(slot, set.validators.len()).map(|seat| set.validators[usize::from(seat.0)]);
                proposers
                    .find(|node| !is_silent(*node))
                    .is_some_and(|node| self.liveness.nodes[node].up_since.is_some())
            })
    }

    fn check_progress(&mut self) -> CheckResult {
        let honest_ms = self.liveness.honest_ms;
        let is_expired = |instant: Instant| instant.honest_ms + RECOVERY_MS < honest_ms;
        let is_due = |record: &NodeRecord| record.up_since.is_some_and(is_expired);
        match self.liveness.nodes.iter().position(|record| is_due(record) && is_expired(record.progress)) {
            Some(node) if self.has_quorum(is_due) && is_expired(self.liveness.last_outage) => {
                let finalized_height = self.nodes[node].get_process().status.finalized.height;
                Err(Violation::FinalityStalled { node, finalized_height })
            }
            _ => Ok(()),
        }
    }

    fn check_startup(&self) -> CheckResult {
        let now_ms = self.get_now_ms();
        let is_due = |record: &NodeRecord| {
            record.connected_since_ms.is_some_and(|since_ms| since_ms + STARTUP_TIMEOUT_MS < now_ms)
        };
        match self.liveness.nodes.iter().position(|record| is_due(record) && record.up_since.is_none()) {
            Some(node) if self.has_quorum(is_due) => Err(Violation::StartupStalled(node)),
            _ => Ok(()),
        }
    }

    fn check_recovery_timeout(&mut self) -> CheckResult {
        let (now_ms, final_height) = (self.get_now_ms(), self.final_chain.get_tip().height);
        if !self.faults.is_settled() {
            self.liveness.last_fault = (now_ms, final_height);
        }
        let parameters = &self.store.parameters;
        let (fault_ms, fault_height) = self.liveness.last_fault;
        let progress_ms = self.liveness.nodes.iter().map(|record| record.progress.true_ms).fold(fault_ms, u64::max);
        let last_term =
            parameters.get_open_term(fault_height).0.max(self.scenario.handoff_count) + MAX_FENCE_TERM_COUNT;
        match progress_ms + DEADLOCK_TIMEOUT_MS < now_ms || final_height > parameters.get_last_height(Term(last_term)) {
            true => Err(Violation::NoRecovery(final_height)),
            false => Ok(()),
        }
    }

    /// Returns whether every running honest node has been up for 3 s, and has finalized a block above the last handoff
    /// and above everything that was final at the end of the last fault.
    pub(crate) fn is_recovered(&self) -> bool {
        let root_height = self.store.parameters.get_root_height(Term(self.scenario.handoff_count));
        let required_height = root_height.max(self.liveness.last_fault.1).next();
        let mut honest_nodes =
            (0..self.nodes.len()).filter(|node| !self.was_node_controlled(*node) && !self.faults.is_affected(*node));
        self.faults.is_settled()
            && honest_nodes.all(|node| {
                self.liveness.nodes[node].is_stable(self.get_now_ms())
                    && self.find_status(node).is_some_and(|status| status.finalized.height >= required_height)
            })
    }
}
