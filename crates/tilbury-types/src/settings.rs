//! The settings that the authority changes from protocol version 4: the limits of elections, and the listed gateways.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::authorization::check_key;
use crate::{ElectionLimits, MAX_SEAT_COUNT, NetworkKey, Stake, Term, TransactionError};

/// Maximum number of gateways that the authority lists.
pub const MAX_LISTED_GATEWAY_COUNT: usize = 256;

/// Limits with the first term whose set is elected under them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ScheduledLimits {
    /// The term.
    pub term: Term,
    /// The limits.
    pub limits: ElectionLimits,
}

/// The change that a [`crate::Leg::Configure`] makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Setting {
    /// Replaces the scheduled limits.
    ScheduleLimits(ScheduledLimits),
    /// Makes every validator admit the node with this key as a peer.
    ListGateway(NetworkKey),
    /// Reverts [`Self::ListGateway`].
    UnlistGateway(NetworkKey),
}

impl Setting {
    /// Checks the limits that do not depend on the state.
    ///
    /// # Errors
    /// Returns [`TransactionError::InvalidElectionLimits`] for values that a genesis document could not have.
    pub fn check_structure(&self) -> Result<(), TransactionError> {
        let Self::ScheduleLimits(ScheduledLimits { limits, .. }) = *self else { return Ok(()) };
        let is_valid = (1..=MAX_SEAT_COUNT).contains(&limits.seat_count)
            && limits.max_swap_count <= limits.seat_count / 3
            && limits.minimum_stake > Stake(0);
        if is_valid { Ok(()) } else { Err(TransactionError::InvalidElectionLimits(limits)) }
    }

    pub(crate) fn check_keys(&self) -> Result<(), TransactionError> {
        if let Self::ListGateway(network_key) = self { check_key("network key", &network_key.0) } else { Ok(()) }
    }
}
