//! The format of fault files.

use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use super::options::MAX_VOTE_DELAY_MS;
use super::{NameError, Plan, ProcessName};
use crate::files::read_json;

/// Minimum of `mbit_per_second` and of `core_count`.
const MIN_LIMIT: f64 = 0.01;

/// What a fault does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultAction {
    /// Sends SIGKILL.
    Kill,
    /// Starts the process, after SIGKILL if it is running.
    Restart,
    /// Sends SIGSTOP.
    Pause,
    /// Sends SIGCONT.
    Resume,
    /// Deletes the node's data directory. A running node is killed first and started again.
    Wipe,
    /// Separates the nodes from all others. It replaces an earlier partition.
    Partition,
    /// Delays the acks and votes of the nodes, or of all nodes if none is named.
    DelayVotes,
    /// Ends the partition, the delays of `delay_votes` and all gray failures.
    Heal,
    /// Sends SIGKILL to every process, and then starts all of them.
    RestartAll,
    /// Makes the nodes send no proposal.
    WithholdProposals,
    /// Delays the proposals of the nodes by `delay_ms`.
    DelayProposals,
    /// Adds `delay_ms` to each fsync of the nodes' block log and signer file.
    DelayFsync,
    /// Adds `offset_ms` to the wall clock of the nodes.
    ShiftClock,
    /// Delays what the nodes send to their peers by `delay_ms`. A gateway also receives that much later.
    DelayMessages,
    /// Limits what each of the nodes sends to its peers to `mbit_per_second`.
    LimitUpload,
    /// Limits what each of the nodes receives from its peers to `mbit_per_second`.
    LimitDownload,
    /// Drops every datagram that the nodes send, as a firewall does.
    DropDatagrams,
    /// Limits each of the nodes to `core_count` cores.
    LimitCpu,
    /// Does nothing. It declares a gray failure that is injected by other means, such as the kernel's traffic control.
    External,
    /// Ends one gray failure of the nodes after its `duration_ms`. It appears only in fault logs.
    Recover,
}

impl FaultAction {
    /// Returns whether the node keeps running and sending statuses, but is slow or withholds something.
    pub(crate) fn is_gray(self) -> bool {
        self.get_inverse() == Some(Self::Recover)
    }

    /// Returns the field of a fault that holds the action's value.
    fn get_value_name(self) -> Option<&'static str> {
        match self {
            Self::DelayVotes | Self::DelayProposals | Self::DelayMessages | Self::DelayFsync => Some("delay_ms"),
            Self::ShiftClock => Some("offset_ms"),
            Self::LimitUpload | Self::LimitDownload => Some("mbit_per_second"),
            Self::LimitCpu => Some("core_count"),
            _ => None,
        }
    }

    /// Returns the action that ends a fault with a `duration_ms`.
    pub(crate) fn get_inverse(self) -> Option<Self> {
        match self {
            Self::Kill => Some(Self::Restart),
            Self::Pause => Some(Self::Resume),
            Self::Partition | Self::DelayVotes => Some(Self::Heal),
            Self::Restart | Self::Resume | Self::Wipe | Self::Heal | Self::RestartAll | Self::Recover => None,
            _ => Some(Self::Recover),
        }
    }
}

/// A process, named directly or through the seat that it holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub(crate) enum FaultTarget {
    /// The named process.
    Process(ProcessName),
    /// `seat-N`.
    Seat(u16),
}

impl FromStr for FaultTarget {
    type Err = NameError;

    fn from_str(text: &str) -> Result<Self, NameError> {
        match text.strip_prefix("seat-").map(str::parse) {
            Some(Ok(seat)) => Ok(Self::Seat(seat)),
            _ => text.parse().map(Self::Process),
        }
    }
}

impl TryFrom<String> for FaultTarget {
    type Error = NameError;

    fn try_from(text: String) -> Result<Self, NameError> {
        text.parse()
    }
}

impl From<FaultTarget> for String {
    fn from(target: FaultTarget) -> Self {
        match target {
            FaultTarget::Process(name) => name.to_string(),
            FaultTarget::Seat(seat) => format!("seat-{seat}"),
        }
    }
}

/// One entry of a fault file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Fault {
    /// Time since the start of the measurement.
    pub(crate) at_ms: Option<u64>,
    /// Height of the head. A gray failure at height 0 is in force when its node first starts.
    pub(crate) at_height: Option<u64>,
    pub(crate) action: FaultAction,
    #[serde(default)]
    pub(crate) nodes: Vec<FaultTarget>,
    /// The name of a region, whose validators and gateways join `nodes` when the file is read.
    #[serde(skip_serializing)]
    pub(crate) region: Option<String>,
    pub(crate) delay_ms: Option<u64>,
    pub(crate) offset_ms: Option<i32>,
    pub(crate) mbit_per_second: Option<f64>,
    pub(crate) core_count: Option<f64>,
    /// Time after which the inverse action applies to the same processes.
    pub(crate) duration_ms: Option<u64>,
}

impl Fault {
    /// Returns a fault without a time and without values.
    pub(crate) fn new(action: FaultAction, nodes: Vec<FaultTarget>) -> Self {
        let (delay_ms, offset_ms, mbit_per_second, core_count) = Default::default();
        Self {
            at_ms: None,
            at_height: None,
            action,
            nodes,
            region: None,
            delay_ms,
            offset_ms,
            mbit_per_second,
            core_count,
            duration_ms: None,
        }
    }

    fn expand_region(&mut self, plan: &Plan) -> Result<()> {
        let (Some(region), regions) = (self.region.take(), &plan.cluster.regions) else { return Ok(()) };
        let region_index =
            regions.find_region(&region).with_context(|| format!("--network has no region {region:?}"))?;
        let applies_to_edges =
            matches!(self.action, FaultAction::Kill | FaultAction::Restart | FaultAction::Pause | FaultAction::Resume);
        let edges = plan.cluster.edges.iter().map(|edge| edge.name).filter(|_| applies_to_edges);
        let names = plan.cluster.nodes.iter().map(|node| node.name).chain(edges);
        let names = names.filter(|name| name.get_index() % regions.get_count() == region_index);
        self.nodes.extend(names.map(FaultTarget::Process));
        Ok(())
    }

    fn validate_value(&self) -> Result<()> {
        let action = serde_json::to_string(&self.action)?.replace('"', "");
        for (name, is_present) in [
            ("delay_ms", self.delay_ms.is_some()),
            ("offset_ms", self.offset_ms.is_some()),
            ("mbit_per_second", self.mbit_per_second.is_some()),
            ("core_count", self.core_count.is_some()),
        ] {
            let is_required = self.action.get_value_name() == Some(name);
            ensure!(is_present || !is_required, "{action} requires {name}");
            ensure!(!is_present || !self.action.is_gray() || is_required, "{action} takes no {name}");
        }
        ensure!(self.delay_ms <= Some(MAX_VOTE_DELAY_MS), "delay_ms exceeds {MAX_VOTE_DELAY_MS}");
        let limit = self.mbit_per_second.or(self.core_count);
        ensure!(limit.is_none_or(|limit| limit >= MIN_LIMIT), "the limit of {action} is below {MIN_LIMIT}");
        Ok(())
    }

    /// Checks that the cluster of `plan` can execute this fault.
    pub(crate) fn validate(&self, plan: &Plan) -> Result<()> {
        use FaultAction::{DelayVotes, Heal, Partition, RestartAll, Wipe};
        ensure!(self.at_ms.is_some() != self.at_height.is_some(), "exactly one of at_ms and at_height is required");
        ensure!(!self.nodes.is_empty() || matches!(self.action, DelayVotes | Heal | RestartAll), "nodes is empty");
        ensure!(self.action != FaultAction::Recover, "a gray failure ends by heal or duration_ms, not by recover");
        self.validate_value()?;
        ensure!(
            self.duration_ms.is_none() || self.action.get_inverse().is_some(),
            "duration_ms applies only to kill, pause, partition, delay_votes and gray failures"
        );
        for target in &self.nodes {
            match *target {
                FaultTarget::Seat(seat) if seat >= plan.cluster.options.validators => {
                    bail!("seat-{seat} does not exist among {} seats", plan.cluster.options.validators)
                }
                FaultTarget::Process(name) if !plan.list_processes().contains(&name) => {
                    bail!("the cluster has no process {name}")
                }
                FaultTarget::Process(name)
                    if !name.is_node()
                        && (self.action.is_gray() || matches!(self.action, Wipe | Partition | DelayVotes)) =>
                {
                    bail!("wipe, partition and delay_votes apply only to nodes, as do gray failures, not to {name}")
                }
                _ => {}
            }
        }
        Ok(())
    }
}

/// Reads the fault file `path` for the cluster of `plan`.
pub(crate) fn read_fault_file(path: &Path, plan: &Plan) -> Result<Vec<Fault>> {
    let mut faults: Vec<Fault> = read_json(path)?;
    for (index, fault) in faults.iter_mut().enumerate() {
        let outcome = fault.expand_region(plan).and_then(|()| fault.validate(plan));
        outcome.with_context(|| format!("{}: fault at index {index}", path.display()))?;
    }
    Ok(faults)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::build_test_plan;

    fn read_faults(text: &str) -> Result<Vec<Fault>, String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        read_fault_file(file.path(), &build_test_plan(&[])).map_err(|error| error.root_cause().to_string())
    }

    #[test]
    fn reads_process_and_seat_names() {
        let faults = read_faults(r#"[{"at_height": 9, "action": "kill", "nodes": ["seat-3", "gateway-1", "bridge"]}]"#);
        let processes = [ProcessName::Gateway(1), ProcessName::Bridge].map(FaultTarget::Process);
        assert_eq!(faults.unwrap()[0].nodes, [FaultTarget::Seat(3), processes[0], processes[1]]);
    }

    #[test]
    fn rejects_faults_that_cannot_run() {
        for (fault, expected_message) in [
            (r#"{"action": "heal"}"#, "exactly one of at_ms and at_height is required"),
            (r#"{"at_ms": 1, "action": "kill"}"#, "nodes is empty"),
            (r#"{"at_ms": 1, "action": "kill", "region": "mars"}"#, "--network has no region \"mars\""),
            (r#"{"at_ms": 1, "action": "delay_votes"}"#, "delay_votes requires delay_ms"),
            (r#"{"at_ms": 1, "action": "limit_cpu", "nodes": ["seat-0"]}"#, "limit_cpu requires core_count"),
            (r#"{"at_ms": 1, "action": "limit_cpu", "nodes": ["seat-0"], "core_count": 0}"#, "the limit of limit_cpu"),
            (r#"{"at_ms": 1, "action": "external", "nodes": ["seat-0"], "delay_ms": 1}"#, "external takes no delay_ms"),
            (r#"{"at_ms": 1, "action": "kill", "nodes": ["seat-4"]}"#, "seat-4 does not exist among 4 seats"),
            (r#"{"at_ms": 1, "action": "kill", "nodes": ["validator-5"]}"#, "the cluster has no process validator-5"),
            (r#"{"at_ms": 1, "action": "kill", "nodes": ["node-1"]}"#, "\"node-1\" is not a name of the form"),
            (r#"{"at_ms": 1, "action": "wipe", "nodes": ["bridge"]}"#, "wipe, partition and delay_votes apply only"),
        ] {
            let message = read_faults(&format!("[{fault}]")).unwrap_err();
            assert!(message.starts_with(expected_message), "{message}");
        }
    }
}
