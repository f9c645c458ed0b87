//! The settings that the authority changes from protocol version 4: the limits of elections, and the listed gateways.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::transaction::check_key;
use crate::{ChainParameters, MAX_SEAT_COUNT, NetworkKey, Stake, Term, TransactionError};

/// Maximum number of gateways that the authority lists.
pub const MAX_LISTED_GATEWAY_COUNT: usize = 256;

/// The parameters of an election.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ElectionLimits {
    /// The size towards which elections move the validator set.
    pub seat_count: u16,
    /// Maximum number of new vote keys per election.
    pub max_swap_count: u16,
    /// Minimum bonded stake of an electable candidate.
    pub minimum_stake: Stake,
}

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

impl ChainParameters {
    /// Returns the limits that apply until the authority changes them.
    pub fn get_initial_limits(&self) -> ElectionLimits {
        let Self { seat_count, max_swap_count, minimum_stake, .. } = *self;
        ElectionLimits { seat_count, max_swap_count, minimum_stake }
    }
}
