//! What one node observes of each seat, so that an operator can name a sick machine. None of it is verifiable.

use std::fmt;

use serde::{Deserialize, Serialize};
use tilbury_types::{Address, Height, SeatIndex};
use utoipa::ToSchema;

/// A sign that a seat's machine needs attention.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SeatProblem {
    /// The node has no connection to it.
    Disconnected,
    /// It is connected, but does not say that it signs: it is stopped, syncing or fenced.
    Silent,
    /// A quorum finds it late, or its download is starved, so it leaves its turns to other seats.
    Yielding,
    /// This node found it late within the last 10 s.
    Late,
    /// Final blocks have not recorded its vote for more than 8 blocks.
    MissingVotes,
    /// Its clock differs from the seats' median by more than 100 ms plus half the round trip.
    WrongClock,
}

impl SeatProblem {
    /// Every problem.
    pub const ALL: [Self; 6] =
        [Self::Disconnected, Self::Silent, Self::Yielding, Self::Late, Self::MissingVotes, Self::WrongClock];
}

impl fmt::Display for SeatProblem {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Serialize::serialize(self, formatter)
    }
}

/// One seat of the term that votes on new blocks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SeatHealth {
    /// The seat's index.
    #[schema(value_type = u16)]
    pub seat: SeatIndex,
    /// The candidate that holds it.
    #[schema(value_type = String)]
    pub owner: Address,
    /// The `host:port` that the candidate has registered.
    pub address: String,
    /// The release that it claims to run, if it is connected.
    pub version: Option<String>,
    /// The round trip from this node.
    pub round_trip_ms: Option<u64>,
    /// How far its clock is ahead of the seats' median.
    pub clock_offset_ms: Option<i64>,
    /// The target of its latest vote that a final block records, among the blocks that this process has followed.
    #[schema(value_type = Option<u64>)]
    pub last_recorded_vote_height: Option<Height>,
    /// It is empty for a healthy seat.
    pub problems: Vec<SeatProblem>,
}
