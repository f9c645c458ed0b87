//! Which receipts a gateway has, and their transfer to another gateway.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tilbury_types::{Address, Height, Lane, Receipt};
use utoipa::{IntoParams, ToSchema};

/// The header in which the answer to a look-up has a [`HeightRange`]. Each unknown item was searched in all those final blocks.
pub const SEARCHED_HEIGHTS_HEADER: &str = "tilbury-searched-heights";

/// One or more consecutive blocks. Its text is `FIRST-LAST`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct HeightRange {
    /// The lowest block.
    #[schema(value_type = u64)]
    pub first_height: Height,
    /// The highest block.
    #[schema(value_type = u64)]
    pub last_height: Height,
}

impl fmt::Display for HeightRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.first_height.0, self.last_height.0)
    }
}

impl FromStr for HeightRange {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        let (first, last) = text.split_once('-').unwrap_or((text, ""));
        Ok(Self { first_height: Height(first.parse()?), last_height: Height(last.parse()?) })
    }
}

/// Selects a stream of receipts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct StreamQuery {
    /// The account.
    #[param(value_type = String)]
    pub address: Address,
    /// The lane whose incoming payments are selected. Without it, the account's outgoing receipts are selected.
    #[param(value_type = Option<u16>)]
    pub lane: Option<Lane>,
}

/// One or more consecutive receipts of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SequenceRange {
    /// The lowest sequence number.
    pub first_sequence: u64,
    /// The highest sequence number.
    pub last_sequence: u64,
}

/// The header and the value with which a request selects [`RetentionScope::ReachableGateways`] (RFC 7240).
pub const REACHABLE_PREFERENCE: (&str, &str) = ("prefer", "reachable");

/// The gateways of an edge for which its `pruned` and its [`StreamRange`] hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RetentionScope {
    /// The edge refuses with `not_caught_up` while one that can have the receipts does not answer.
    AllGateways,
    /// Only for a client that skips no receipt on that answer, or requests it again later.
    ReachableGateways,
}

/// The parts of a stream that a gateway can serve.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StreamRange {
    /// The gateway has every final receipt from this one on. It is `last_sequence + 1` if it lacks that receipt.
    pub first_sequence: u64,
    /// The stream's counter in the state that the finalized header commits to.
    pub last_sequence: u64,
    /// The receipts below `first_sequence` that the gateway has too, in ascending order.
    pub earlier_ranges: Vec<SequenceRange>,
}

impl StreamRange {
    /// Returns the lowest sequence number from `from_sequence` on that the gateway has, or will have once it is final.
    pub fn find_retained_sequence(&self, from_sequence: u64) -> u64 {
        let ranges = self.earlier_ranges.iter().filter(|range| range.last_sequence >= from_sequence);
        ranges.map(|range| range.first_sequence).fold(self.first_sequence, u64::min).max(from_sequence)
    }
}

/// Selects where a page of exported receipts starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ExportQuery {
    /// The first block. If the gateway lacks it, the page starts with the next block that the gateway has.
    #[param(value_type = u64)]
    pub from_height: Height,
    /// The number of receipts of that block that earlier pages held.
    #[serde(default)]
    pub from_index: u32,
}

/// Consecutive receipts of a final block. All of a block's receipts hash to the `receipts_root` of its header.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExportedBlock {
    /// The block's height.
    pub height: Height,
    /// Number of receipts in the block.
    pub receipt_count: u32,
    /// The receipts in execution order. Only the first and the last block of a page can be incomplete.
    pub receipts: Vec<Receipt>,
}
