//! The format of fault logs.

use serde::{Deserialize, Serialize};

use crate::plan::{FaultAction, ProcessName};

/// The end of the name of every fault log.
pub(crate) const FAULT_LOG_SUFFIX: &str = "faults.jsonl";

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
    /// The fault's `delay_ms`.
    pub(crate) delay_ms: Option<u64>,
    /// The gray failure that `recover` ends.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) ended_action: Option<FaultAction>,
    /// The fault's index in the plan, or `None` for a fault that was injected by other means.
    pub(crate) index: Option<usize>,
}

impl FaultEvent {
    /// Describes a fault that is not of the plan.
    pub(crate) fn new(time_us: u64, action: FaultAction, nodes: Vec<ProcessName>) -> Self {
        Self { time_us, action, nodes, delay_ms: None, ended_action: None, index: None }
    }

    /// Returns whether this fault ended the process `name`.
    pub(crate) fn is_kill_of(&self, name: ProcessName) -> bool {
        use FaultAction::{Kill, Restart, RestartAll, Wipe};
        matches!(self.action, Kill | Restart | RestartAll | Wipe) && self.nodes.contains(&name)
    }
}
