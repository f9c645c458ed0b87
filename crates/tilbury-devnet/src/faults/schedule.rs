//! The format of fault files.

use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::files::read_json;
use crate::plan::{MAX_VOTE_DELAY_MS, NameError, Plan, ProcessName};

/// What a fault does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
    /// Ends the partition and the delays of `delay_votes`.
    Heal,
    /// Sends SIGKILL to every process, and then starts all of them.
    RestartAll,
}

impl FaultAction {
    /// Returns the action that ends a fault with a `duration_ms`.
    pub(crate) fn get_inverse(self) -> Option<Self> {
        match self {
            Self::Kill => Some(Self::Restart),
            Self::Pause => Some(Self::Resume),
            Self::Partition | Self::DelayVotes => Some(Self::Heal),
            Self::Restart | Self::Resume | Self::Wipe | Self::Heal | Self::RestartAll => None,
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
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Fault {
    /// Time since the start of the measurement.
    pub(crate) at_ms: Option<u64>,
    /// Height of the head.
    pub(crate) at_height: Option<u64>,
    pub(crate) action: FaultAction,
    #[serde(default)]
    pub(crate) nodes: Vec<FaultTarget>,
    pub(crate) delay_ms: Option<u64>,
    /// Time after which the inverse action applies to the same processes.
    pub(crate) duration_ms: Option<u64>,
}

impl Fault {
    /// Checks that the cluster of `plan` can execute this fault.
    pub(crate) fn validate(&self, plan: &Plan) -> Result<()> {
        use FaultAction::{DelayVotes, Heal, Partition, RestartAll, Wipe};
        ensure!(self.at_ms.is_some() != self.at_height.is_some(), "exactly one of at_ms and at_height is required");
        ensure!(!self.nodes.is_empty() || matches!(self.action, DelayVotes | Heal | RestartAll), "nodes is empty");
        ensure!(self.action != DelayVotes || self.delay_ms.is_some(), "delay_votes requires delay_ms");
        ensure!(self.delay_ms <= Some(MAX_VOTE_DELAY_MS), "delay_ms exceeds {MAX_VOTE_DELAY_MS}");
        ensure!(
            self.duration_ms.is_none() || self.action.get_inverse().is_some(),
            "duration_ms applies only to kill, pause, partition and delay_votes"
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
                    if !name.is_node() && matches!(self.action, Wipe | Partition | DelayVotes) =>
                {
                    bail!("wipe, partition and delay_votes apply only to validators and gateways, not to {name}")
                }
                _ => {}
            }
        }
        Ok(())
    }
}

/// Reads the fault file `path` for the cluster of `plan`.
pub(crate) fn read_fault_file(path: &Path, plan: &Plan) -> Result<Vec<Fault>> {
    let faults: Vec<Fault> = read_json(path)?;
    for (index, fault) in faults.iter().enumerate() {
        fault.validate(plan).with_context(|| format!("{}: fault at index {index}", path.display()))?;
    }
    Ok(faults)
}

/// A fault as it was executed: one line of a fault log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FaultEvent {
    /// Unix time just before the action took effect.
    pub(crate) time_us: u64,
    /// The action.
    pub(crate) action: FaultAction,
    /// The affected processes. For `partition`, one of the two sides.
    #[serde(default)]
    pub(crate) nodes: Vec<ProcessName>,
    /// The delay of `delay_votes`.
    pub(crate) delay_ms: Option<u64>,
    /// The fault's index in the plan, or `None` for a fault that was injected by other means.
    pub(crate) index: Option<usize>,
}

impl FaultEvent {
    /// Returns whether this fault ended the process `name`.
    pub(crate) fn is_kill_of(&self, name: ProcessName) -> bool {
        use FaultAction::{Kill, Restart, RestartAll, Wipe};
        matches!(self.action, Kill | Restart | RestartAll | Wipe) && self.nodes.contains(&name)
    }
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
            (r#"{"at_ms": 1, "action": "delay_votes"}"#, "delay_votes requires delay_ms"),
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
