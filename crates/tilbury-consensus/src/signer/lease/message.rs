//! The messages of a lease between connected nodes. The session authenticates them.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tilbury_types::Hash;

use crate::StatementSignature;

/// Asks for a lease of the sender's vote key, or for its renewal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LeaseRequest {
    /// Its first 16 bytes identify the sender's process. The others identify its wait, or are zero.
    pub request_id: Hash,
    /// The sender's monotonic clock. The lease counts from then.
    pub send_us: u64,
    /// Whether the response must show the statements of the sender's vote key.
    pub needs_statements: bool,
}

/// The number of thirds by which a lease outlasts an ordinary one, which lasts 3 s or four slots.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct LeaseExtension(pub u8);

impl LeaseExtension {
    /// That of an ordinary lease.
    pub const NONE: Self = Self(0);
    /// That of a lease of 12 s, the longest that a seat grants.
    pub const MAX: Self = Self(9);

    /// Returns the least extension with which a lease of `lease_us` lasts `duration_us`, up to [`Self::MAX`].
    pub(crate) fn for_duration(lease_us: u64, duration_us: u64) -> Self {
        let third_count = duration_us.saturating_sub(lease_us).div_ceil(lease_us / 3);
        u8::try_from(third_count).map_or(Self::MAX, Self).min(Self::MAX)
    }

    /// `lease_us` is the duration of an ordinary lease.
    pub(super) fn compute_duration_us(self, lease_us: u64) -> u64 {
        lease_us + u64::from(self.0) * (lease_us / 3)
    }

    pub(crate) fn is_none(&self) -> bool {
        *self == Self::NONE
    }
}

/// Answers a [`LeaseRequest`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LeaseResponse {
    /// The request.
    pub request: LeaseRequest,
    /// The extension of the lease, or `None` if the sender declines it.
    pub granted: Option<LeaseExtension>,
    /// The latest statement of each kind that the sender holds of the requester's vote key. The renewal of an
    /// ordinary lease omits them.
    pub statements: Vec<StatementSignature>,
    /// Whether the sender, or another of its peers, has the requester's vote key, and the requester does not precede it.
    pub has_duplicate: bool,
}
