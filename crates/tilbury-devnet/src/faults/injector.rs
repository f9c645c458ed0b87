//! Execution of a plan's faults. Every host runs the whole schedule, and acts on its own processes only.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use sysinfo::Signal;
use tilbury_node::TestConditions;

use super::FaultEvent;
use super::cpu_limiter::CpuLimiter;
use super::network_state::NetworkState;
use crate::clock::get_time_us;
use crate::cluster::{AdminClient, ChainView, Cluster};
use crate::files::{append_json_line, read_json_lines};
use crate::plan::{Fault, FaultAction, FaultTarget, NodePlan, ProcessName};

pub(crate) struct FaultInjector {
    cluster: Cluster,
    admin: AdminClient,
    log_file: PathBuf,
    faults: Vec<Fault>,
    /// The faults that have not started, each with its index in the plan.
    pending: Vec<(usize, Fault)>,
    /// The process that a `kill` or `pause` of each seat hit, until a `restart` or `resume` of that seat.
    stopped_seats: BTreeMap<u16, ProcessName>,
    killed: BTreeSet<ProcessName>,
    paused: BTreeSet<ProcessName>,
    network: NetworkState,
    cpu_limiters: Vec<CpuLimiter>,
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
            faults: faults.into(),
            pending: faults.iter().cloned().enumerate().filter(is_pending).collect(),
            stopped_seats: BTreeMap::new(),
            killed: BTreeSet::new(),
            paused: BTreeSet::new(),
            network: NetworkState::default(),
            cpu_limiters: Vec::new(),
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

    /// Executes the gray failures of height 0. Call it before the nodes start.
    pub(crate) async fn execute_initial_faults(&mut self) -> Result<()> {
        let is_initial = |(_, fault): &mut (_, Fault)| fault.action.is_gray() && fault.at_height == Some(0);
        for (index, fault) in Vec::from_iter(self.pending.extract_if(.., is_initial)) {
            let resolve_target = |target: &FaultTarget| match *target {
                FaultTarget::Process(name) => name,
                FaultTarget::Seat(seat) => ProcessName::Validator(seat.into()),
            };
            self.execute_fault(index, &fault, &Vec::from_iter(fault.nodes.iter().map(resolve_target)), 0).await?;
        }
        Ok(())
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
            self.execute_fault(index, &fault, &names, elapsed_ms).await?;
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

    async fn execute_fault(
        &mut self,
        index: usize,
        fault: &Fault,
        names: &[ProcessName],
        elapsed_ms: u64,
    ) -> Result<()> {
        let Fault { action, delay_ms, .. } = *fault;
        let all_names = Vec::from_iter(self.cluster.plan.nodes.iter().map(|node| node.name));
        let mut local_names = self.cluster.list_processes();
        if !(names.is_empty() || action == FaultAction::RestartAll) {
            local_names.retain(|name| names.contains(name));
        }
        let nodes = if action == FaultAction::Partition { names.to_vec() } else { local_names.clone() };
        let ended_action = (action == FaultAction::Recover).then(|| self.faults[index].action);
        let event = FaultEvent::new(get_time_us(), action, nodes);
        append_json_line(&self.log_file, &FaultEvent { delay_ms, ended_action, index: Some(index), ..event })?;
        self.cpu_limiters.clear();
        self.control_processes(action, &local_names).await?;
        if self.network.apply_fault(fault, ended_action, if names.is_empty() { &all_names } else { names }) {
            for node in self.cluster.list_nodes() {
                self.cluster.write_node_config(node, self.build_conditions(node))?;
                self.outdated.insert(node.name);
            }
        }
        for name in self.cluster.list_processes().into_iter().filter(|name| !self.paused.contains(name)) {
            let core_count = self.network.get_fault(name, FaultAction::LimitCpu).and_then(|it| it.core_count);
            self.cpu_limiters.extend(core_count.map(|count| CpuLimiter::start(self.cluster.get_handle(name), count)));
        }
        if let (Some(duration_ms), Some(action)) = (fault.duration_ms, action.get_inverse()) {
            let inverse = Fault::new(action, names.iter().copied().map(FaultTarget::Process).collect());
            self.pending.push((index, Fault { at_ms: Some(elapsed_ms.saturating_add(duration_ms)), ..inverse }));
        }
        Ok(())
    }

    /// Executes `action` if it stops, starts or signals the processes `names`.
    async fn control_processes(&mut self, action: FaultAction, names: &[ProcessName]) -> Result<()> {
        match action {
            FaultAction::Kill => {
                self.cluster.kill_processes(names).await?;
                self.killed.extend(names);
            }
            FaultAction::Restart | FaultAction::RestartAll => {
                self.cluster.restart_processes(names).await?;
                self.killed.retain(|name| !names.contains(name));
            }
            FaultAction::Pause => {
                self.paused.extend(self.cluster.signal_processes(names, Signal::Stop));
                return Ok(());
            }
            FaultAction::Resume => drop(self.cluster.signal_processes(names, Signal::Continue)),
            FaultAction::Wipe => self.cluster.wipe_nodes(names).await?,
            _ => return Ok(()),
        }
        self.paused.retain(|name| !names.contains(name));
        Ok(())
    }

    fn build_conditions(&self, node: &NodePlan) -> TestConditions {
        self.network.add_faults(&self.cluster.plan, node, self.cluster.build_base_conditions(node))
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
