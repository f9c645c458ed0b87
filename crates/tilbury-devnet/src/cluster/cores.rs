//! The assignment of a machine's cores to the processes of a run.

use std::collections::BTreeMap;
use std::process::Command;

use anyhow::{Result, ensure};

use crate::plan::{Plan, ProcessName};

/// The indices of the cores on which a process runs. An empty set leaves it those of its parent.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct CoreSet(Vec<usize>);

impl CoreSet {
    /// Returns a command that runs `executable` on these cores. `taskset` replaces itself, so the process ID is the same.
    pub(crate) fn build_command(&self, executable: &std::path::Path) -> Command {
        if self.0.is_empty() {
            return Command::new(executable);
        }
        let mut command = Command::new("taskset");
        command.arg("--cpu-list").arg(Vec::from_iter(self.0.iter().map(usize::to_string)).join(",")).arg(executable);
        command
    }

    /// Returns the cores on which a child of this process with this set runs.
    pub(crate) fn list_cores(&self) -> Vec<usize> {
        if self.0.is_empty() { list_own_cores().unwrap_or_default() } else { self.0.clone() }
    }
}

/// The cores of each process of one host.
#[derive(Clone, Debug, Default)]
pub(crate) struct CoreLayout {
    nodes: BTreeMap<ProcessName, CoreSet>,
    pub(crate) fleet: CoreSet,
    /// The cores of every process that has no reserved ones.
    pub(crate) shared: CoreSet,
}

#[cfg(target_os = "linux")]
fn list_own_cores() -> Result<Vec<usize>> {
    let cores = rustix::thread::sched_getaffinity(None)?;
    Ok((0..rustix::thread::CpuSet::MAX_CPU).filter(|index| cores.is_set(*index)).collect())
}

#[cfg(not(target_os = "linux"))]
fn list_own_cores() -> Result<Vec<usize>> {
    anyhow::bail!("--validator-cores, --gateway-cores and --fleet-cores need Linux")
}

impl CoreLayout {
    /// Divides the cores of this process among the processes that `plan` runs on `host`.
    pub(crate) fn create(plan: &Plan, host: &str) -> Result<Self> {
        let workload = &plan.workload;
        if workload.validator_cores.or(workload.gateway_cores).or(workload.fleet_cores).is_none() {
            return Ok(Self::default());
        }
        Self::divide_cores(plan, host, list_own_cores()?)
    }

    fn divide_cores(plan: &Plan, host: &str, mut cores: Vec<usize>) -> Result<Self> {
        let (workload, core_count) = (&plan.workload, cores.len());
        let mut reserve_cores = |count: u16| {
            ensure!(
                usize::from(count) < cores.len(),
                "--validator-cores, --gateway-cores and --fleet-cores must leave one of the {core_count} cores of {host}"
            );
            Ok(CoreSet(cores.drain(..usize::from(count)).collect()))
        };
        let mut nodes = BTreeMap::new();
        for node in plan.cluster.nodes.iter().filter(|node| node.host == host) {
            let is_validator = matches!(node.name, ProcessName::Validator(_));
            if let Some(count) = if is_validator { workload.validator_cores } else { workload.gateway_cores } {
                nodes.insert(node.name, reserve_cores(count)?);
            }
        }
        let fleet = workload.fleet_cores.map(reserve_cores).transpose()?;
        let shared = CoreSet(cores);
        Ok(Self { nodes, fleet: fleet.unwrap_or_else(|| shared.clone()), shared })
    }

    pub(crate) fn get_cores(&self, name: ProcessName) -> &CoreSet {
        self.nodes.get(&name).unwrap_or(&self.shared)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::{LOCAL_HOST, build_test_plan};

    #[test]
    fn reserved_cores_are_disjoint_and_leave_one_for_the_other_processes() {
        let plan = build_test_plan(&["--validator-cores", "2", "--fleet-cores", "1"]);
        let layout = CoreLayout::divide_cores(&plan, LOCAL_HOST, (4..16).collect()).unwrap();
        let sets = [ProcessName::Validator(4), ProcessName::Gateway(0)].map(|name| &layout.get_cores(name).0);
        assert_eq!((sets, &layout.fleet.0), ([&vec![12, 13], &vec![15]], &vec![14]));
        let error = CoreLayout::divide_cores(&plan, LOCAL_HOST, (0..11).collect()).unwrap_err();
        assert!(error.to_string().contains("must leave one of the 11 cores"), "{error}");
    }
}
