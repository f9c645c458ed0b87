//! Chain parameters, and the mapping from heights to terms and from slots to time.
//!
//! Nodes and verifiers derive terms through these functions only. Arithmetic saturates, because heights, terms and
//! slots come from untrusted input.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Height, MAX_BLOCK_LIMIT, MAX_SEAT_COUNT, MIN_BLOCK_LIMIT, Slot, Stake, Term};

/// The block limit that a ceremony or a devnet gives a new chain: one million transfers per second at the default slot duration.
pub const DEFAULT_BLOCK_LIMIT: u32 = 750_000;
/// Number of terms after its last seat in which a vote key must sign the checkpoints, or its owner ranks last in the
/// election: 6 hours with the default parameters. A catch-up takes at most four steps per this many terms.
pub const CHECKPOINT_DUTY_TERM_COUNT: u64 = 144;

const DAY_MS: u64 = 24 * 60 * 60 * 1000;
const MIN_SLOT_DURATION_MS: u64 = 10;
const MIN_SWITCH_DELAY: u64 = 2;

/// Consensus parameters that are fixed at genesis.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChainParameters {
    /// Unix time at which slot 0 starts.
    pub genesis_time_ms: u64,
    /// Length of a slot.
    pub slot_duration_ms: u64,
    /// Number of blocks between elections.
    pub epoch_length: u64,
    /// Number of blocks from the first block of an epoch to the root of its term.
    pub switch_delay: u64,
    /// The initial [`crate::ElectionLimits::seat_count`].
    pub seat_count: u16,
    /// The initial [`crate::ElectionLimits::max_swap_count`].
    pub max_swap_count: u16,
    /// Time for which stake stays slashable after its last term.
    #[serde(deserialize_with = "crate::json_integer::deserialize_integer")]
    pub unbonding_period_ms: u64,
    /// Maximum age of a light client's trusted state.
    #[serde(deserialize_with = "crate::json_integer::deserialize_integer")]
    pub trusting_period_ms: u64,
    /// The initial [`crate::ElectionLimits::minimum_stake`].
    #[serde(deserialize_with = "crate::json_integer::deserialize_integer")]
    pub minimum_stake: Stake,
    /// The initial block limit. Read the current one from the ledger: the authority can change it.
    pub max_block_transaction_count: u32,
}

/// The parameters cannot produce a working chain.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{name} is {value}, but must be from {minimum} to {maximum}: {reason}")]
pub struct ParameterError {
    /// Name of the parameter.
    pub name: &'static str,
    /// Its value.
    pub value: u64,
    /// Lowest valid value, given the other parameters.
    pub minimum: u64,
    /// Highest valid value, given the other parameters.
    pub maximum: u64,
    /// Why the bounds exist.
    pub reason: &'static str,
}

impl ChainParameters {
    /// Returns the default parameters for a chain with `seat_count` seats that starts at `genesis_time_ms`.
    ///
    /// The block limit is the first release's, which test vectors and fixtures hash. See [`DEFAULT_BLOCK_LIMIT`].
    pub fn new(genesis_time_ms: u64, seat_count: u16) -> Self {
        Self {
            genesis_time_ms,
            slot_duration_ms: 750,
            epoch_length: 200,
            switch_delay: 22,
            seat_count,
            max_swap_count: seat_count / 3,
            unbonding_period_ms: 21 * DAY_MS,
            trusting_period_ms: 14 * DAY_MS,
            minimum_stake: Stake(1),
            max_block_transaction_count: 150_000,
        }
    }

    /// Checks that the parameters can work together.
    ///
    /// # Errors
    /// Returns the first parameter that is out of range.
    pub fn validate(&self) -> Result<(), ParameterError> {
        let check_range = |name, value, minimum, maximum, reason| match (minimum..=maximum).contains(&value) {
            true => Ok(()),
            false => Err(ParameterError { name, value, minimum, maximum, reason }),
        };
        let reason = "a slot must cover a network round trip and be shorter than a transaction's validity";
        check_range("slot_duration_ms", self.slot_duration_ms, MIN_SLOT_DURATION_MS, 60_000, reason)?;
        let reason = "an epoch must contain the switch delay and the checkpoint signatures that follow it";
        check_range("epoch_length", self.epoch_length, MIN_SWITCH_DELAY + 4, u32::MAX.into(), reason)?;
        let reason = "an election must be final before its term starts, and the term's root before the next election";
        check_range("switch_delay", self.switch_delay, MIN_SWITCH_DELAY, self.epoch_length - 4, reason)?;
        let reason = "every seat sends its vote to every other seat";
        check_range("seat_count", self.seat_count.into(), 1, MAX_SEAT_COUNT.into(), reason)?;
        let reason = "an election swaps at most a third of the seats";
        check_range("max_swap_count", self.max_swap_count.into(), 0, (self.seat_count / 3).into(), reason)?;
        let reason = "a light client must trust a set for at least two epochs, and only while its stake is slashable";
        let minimum_ms = 2 * self.epoch_length * self.slot_duration_ms;
        let maximum_ms = self.unbonding_period_ms.saturating_sub(1);
        check_range("trusting_period_ms", self.trusting_period_ms, minimum_ms, maximum_ms, reason)?;
        check_range("minimum_stake", self.minimum_stake.0, 1, u64::MAX, "a seat must have voting weight")?;
        let reason = "a block must hold the largest batch and fit in memory";
        check_range(
            "max_block_transaction_count",
            self.max_block_transaction_count.into(),
            MIN_BLOCK_LIMIT.into(),
            MAX_BLOCK_LIMIT.into(),
            reason,
        )
    }

    /// Returns the term whose set proposes the block at `height`.
    pub fn get_term(&self, height: Height) -> Term {
        Term(height.0.saturating_sub(self.switch_delay + 1) / self.epoch_length)
    }

    /// Returns the term whose set the `elected_set_hash` of the header at `height` names.
    pub fn get_elected_term(&self, height: Height) -> Term {
        Term(height.0 / self.epoch_length)
    }

    /// Returns the lowest height whose `elected_set_hash` names the set of `term`.
    pub fn get_election_height(&self, term: Term) -> Height {
        Height(term.0.saturating_mul(self.epoch_length))
    }

    /// Returns the height of the root of `term`: the last block of the previous term, or the genesis block.
    pub fn get_root_height(&self, term: Term) -> Height {
        match term.previous() {
            Some(previous_term) => self.get_last_height(previous_term),
            None => Height(0),
        }
    }

    /// Returns the highest height that an attestation of `term` can finalize.
    pub fn get_last_height(&self, term: Term) -> Height {
        Height(self.get_election_height(term.next()).0.saturating_add(self.switch_delay))
    }

    /// Returns the term that votes on new blocks when `finalized_height` is the highest final height.
    pub fn get_open_term(&self, finalized_height: Height) -> Term {
        self.get_term(finalized_height.next())
    }

    /// Returns the Unix time at which `slot` starts, which is the timestamp of its block.
    pub fn get_slot_start_ms(&self, slot: Slot) -> u64 {
        self.genesis_time_ms.saturating_add(slot.0.saturating_mul(self.slot_duration_ms))
    }

    /// Returns the slot that contains Unix time `time_ms`, or slot 0 before the genesis time.
    pub fn get_slot(&self, time_ms: u64) -> Slot {
        Slot(time_ms.saturating_sub(self.genesis_time_ms) / self.slot_duration_ms)
    }
}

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

impl ChainParameters {
    /// Returns the limits that apply until the authority changes them.
    pub fn get_initial_limits(&self) -> ElectionLimits {
        let Self { seat_count, max_swap_count, minimum_stake, .. } = *self;
        ElectionLimits { seat_count, max_swap_count, minimum_stake }
    }
}
