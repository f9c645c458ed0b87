//! The names by which faults, files and reports refer to processes.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// A process that faults can target.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(try_from = "String", into = "String")]
pub enum ProcessName {
    /// `validator-N`, with or without a seat.
    Validator(u32),
    /// `gateway-N`.
    Gateway(u32),
    /// `terminal-N`.
    Terminal(u32),
    /// `bridge`.
    Bridge,
    /// `edge-N`.
    Edge(u32),
}

/// The text is not the name of a process.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{0:?} is not a name of the form validator-N, gateway-N, edge-N, terminal-N, bridge or, in a fault file, seat-N"
)]
pub struct NameError(pub String);

impl ProcessName {
    /// Returns whether this is a validator or a gateway.
    pub(crate) fn is_node(self) -> bool {
        matches!(self, Self::Validator(_) | Self::Gateway(_))
    }

    /// Returns whether this is a terminal or the bridge.
    pub(crate) fn is_consumer(self) -> bool {
        matches!(self, Self::Terminal(_) | Self::Bridge)
    }

    /// Returns the index within the role, which determines the region.
    pub(crate) fn get_index(self) -> usize {
        match self {
            Self::Validator(index) | Self::Gateway(index) | Self::Edge(index) | Self::Terminal(index) => index as usize,
            Self::Bridge => 0,
        }
    }

    pub(crate) fn get_role(self) -> &'static str {
        match self {
            Self::Validator(_) => "validator",
            Self::Gateway(_) => "gateway",
            Self::Edge(_) => "edge",
            Self::Terminal(_) => "terminal",
            Self::Bridge => "bridge",
        }
    }
}

impl fmt::Display for ProcessName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Bridge => formatter.pad(self.get_role()),
            _ => formatter.pad(&format!("{}-{}", self.get_role(), self.get_index())),
        }
    }
}

impl FromStr for ProcessName {
    type Err = NameError;

    fn from_str(text: &str) -> Result<Self, NameError> {
        match text.split_once('-').map(|(role, index)| (role, index.parse())) {
            Some(("validator", Ok(index))) => Ok(Self::Validator(index)),
            Some(("gateway", Ok(index))) => Ok(Self::Gateway(index)),
            Some(("edge", Ok(index))) => Ok(Self::Edge(index)),
            Some(("terminal", Ok(index))) => Ok(Self::Terminal(index)),
            None if text == "bridge" => Ok(Self::Bridge),
            _ => Err(NameError(text.into())),
        }
    }
}

impl TryFrom<String> for ProcessName {
    type Error = NameError;

    fn try_from(text: String) -> Result<Self, NameError> {
        text.parse()
    }
}

impl From<ProcessName> for String {
    fn from(name: ProcessName) -> Self {
        name.to_string()
    }
}
