//! Execution of a plan's faults. Every host runs the whole schedule, and acts on its own processes only.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use sysinfo::Signal;
use tilbury_node::TestConditions;

use super::{Fault, FaultAction, FaultEvent, FaultTarget};
use crate::clock::get_time_us;
use crate::cluster::{AdminClient, ChainView, Cluster};
use crate::files::{append_json_line, read_json_lines};
use crate::plan::{NodePlan, ProcessName};

/// The end of the name of every fault log.
pub(crate) const FAULT_LOG_SUFFIX: &str = "faults.jsonl";

pub(crate) struct FaultInjector {
    cluster: Cluster,
    admin: AdminClient,
    log_file: PathBuf,
    /// The faults that have not started, each with its index in the plan.
    pending: Vec<(usize, Fault)>,
    /// The process that a `kill` or `pause` of each seat hit, until a `restart` or `resume` of that seat.
    stopped_seats: BTreeMap<u16, ProcessName>,
    killed: BTreeSet<ProcessName>,
    partition_side: BTreeSet<ProcessName>,
    vote_delays_ms: BTreeMap<ProcessName, u64>,
    /// The nodes that are running with other conditions than the current ones.
    outdated: BTreeSet<ProcessName>,
}

impl FaultInjector {
    /// Schedules those of `faults` that `log_file` does not record, so that a restarted host repeats none.
    pub(crate) fn new(cluster: Cluster, faults: &[Fault], log_file: PathBuf) -> Result<Self> {
        let events: Vec<FaultEvent> = if log_file.exists() { read_json_lines(&log_file)? } else { Vec::new() };
        let is_pending = |(index, _): &(usize, Fault)| events.iter().all(|event| event.index != Some(*index));
        Ok(Self {
            cluster,
            admin: AdminClient::default(),
            log_file,
            pending: faults.iter().cloned().enumerate().filter(is_pending).collect(),
            stopped_seats: BTreeMap::new(),
            killed: BTreeSet::new(),
            partition_side: BTreeSet::new(),
            vote_delays_ms: BTreeMap::new(),
            outdated: BTreeSet::new(),
        })
    }

    /// Returns whether a fault has ended the process `name`.
    pub(crate) fn is_killed(&self, name: ProcessName) -> bool {
        self.killed.contains(&name)
    }

    /// Returns the number of faults that have not started.
    pub(crate) fn get_pending_count(&self) -> usize {
        self.pending.len()
    }

    /// Executes the faults that are due `elapsed_ms` after the start of the measurement.
    pub(crate) async fn execute_due_faults(&mut self, elapsed_ms: u64, chain: &ChainView) -> Result<()> {
        if chain.staking.is_none() {
            // A restarted host cannot resolve seats until a node has answered.
            return Ok(());
        }
        let is_due = |fault: &Fault| {
            fault.at_ms.is_some_and(|at_ms| at_ms <= elapsed_ms)
                || fault.at_height.is_some_and(|height| height <= chain.head_height.0)
        };
        let mut due_faults: Vec<_> = self.pending.extract_if(.., |(_, fault)| is_due(fault)).collect();
        due_faults.sort_by_key(|(_, fault)| (fault.at_ms, fault.at_height));
        for (index, fault) in due_faults {
            let names = fault.nodes.iter().map(|target| self.resolve_target(*target, fault.action, chain));
            let names = names.collect::<Result<Vec<_>>>()?;
            self.execute_fault(index, &fault, &names).await?;
            if let (Some(duration_ms), Some(action)) = (fault.duration_ms, fault.action.get_inverse()) {
                let (at_ms, nodes) = (
                    Some(elapsed_ms.saturating_add(duration_ms)),
                    names.into_iter().map(FaultTarget::Process).collect(),
                );
                let inverse = Fault { at_ms, at_height: None, action, nodes, delay_ms: None, duration_ms: None };
                self.pending.push((index, inverse));
            }
        }
        self.send_conditions().await;
        Ok(())
    }

    fn resolve_target(&mut self, target: FaultTarget, action: FaultAction, chain: &ChainView) -> Result<ProcessName> {
        let seat = match target {
            FaultTarget::Process(name) => return Ok(name),
            FaultTarget::Seat(seat) => seat,
        };
        let stopped_name = match action {
            FaultAction::Restart | FaultAction::Resume => self.stopped_seats.remove(&seat),
            FaultAction::Wipe => self.stopped_seats.get(&seat).copied().filter(|name| self.is_killed(*name)),
            _ => None,
        };
        let find_holder = || {
            let holder = chain.staking.as_ref()?.validator_set.get(usize::from(seat))?;
            Some(ProcessName::Validator(self.cluster.plan.find_validator(&holder.vote_key)? as u32))
        };
        let name = stopped_name.or_else(find_holder).with_context(|| format!("no known process holds seat-{seat}"))?;
        if matches!(action, FaultAction::Kill | FaultAction::Pause) {
            self.stopped_seats.insert(seat, name);
        }
        Ok(name)
    }

    async fn execute_fault(&mut self, index: usize, fault: &Fault, names: &[ProcessName]) -> Result<()> {
        let Fault { action, delay_ms, .. } = *fault;
        let mut local_names = self.cluster.list_processes();
        if !(names.is_empty() || action == FaultAction::RestartAll) {
            local_names.retain(|name| names.contains(name));
        }
        let nodes = if action == FaultAction::Partition { names.to_vec() } else { local_names.clone() };
        append_json_line(
            &self.log_file,
            &FaultEvent { time_us: get_time_us(), action, nodes, delay_ms, index: Some(index) },
        )?;
        match action {
            FaultAction::Kill => {
                self.cluster.kill_processes(&local_names).await?;
                self.killed.extend(local_names);
            }
            FaultAction::Restart | FaultAction::RestartAll => {
                self.cluster.restart_processes(&local_names).await?;
                self.killed.retain(|name| !local_names.contains(name));
            }
            FaultAction::Pause => drop(self.cluster.signal_processes(&local_names, Signal::Stop)),
            FaultAction::Resume => drop(self.cluster.signal_processes(&local_names, Signal::Continue)),
            FaultAction::Wipe => self.cluster.wipe_nodes(&local_names).await?,
            FaultAction::Partition => self.partition_side = names.iter().copied().collect(),
            FaultAction::DelayVotes => {
                self.vote_delays_ms.extend(local_names.iter().map(|name| (*name, delay_ms.unwrap_or_default())));
            }
            FaultAction::Heal => (self.partition_side, self.vote_delays_ms) = Default::default(),
        }
        if matches!(action, FaultAction::Partition | FaultAction::DelayVotes | FaultAction::Heal) {
            for node in self.cluster.list_nodes() {
                self.cluster.write_node_config(node, self.build_conditions(node))?;
                self.outdated.insert(node.name);
            }
        }
        Ok(())
    }

    fn build_conditions(&self, node: &NodePlan) -> TestConditions {
        let mut conditions = self.cluster.build_base_conditions(node);
        let is_blocked =
            |peer: &&NodePlan| self.partition_side.contains(&peer.name) != self.partition_side.contains(&node.name);
        conditions.blocked_peers =
            self.cluster.plan.nodes.iter().filter(is_blocked).map(|peer| peer.network_key).collect();
        conditions.vote_delay_ms += self.vote_delays_ms.get(&node.name).unwrap_or(&0);
        conditions
    }

    /// Sends the conditions to the outdated nodes. One that is paused or still starting stays outdated.
    async fn send_conditions(&mut self) {
        let mut requests = Vec::new();
        for node in self.cluster.plan.nodes.iter().filter(|node| self.outdated.contains(&node.name)) {
            if !self.is_killed(node.name)
                && self.cluster.get_handle(node.name).sample_process().is_some_and(|it| !it.is_paused)
            {
                let (admin, conditions) = (&self.admin, self.build_conditions(node));
                requests.push(async move { admin.put_conditions(node, &conditions).await.map(|()| node.name) });
            }
        }
        for name in join_all(requests).await.into_iter().flatten() {
            self.outdated.remove(&name);
        }
    }
}
