//! The numbers of P4.

use tilbury_types::ChainParameters;

/// The highest distance from a node's finalized block to its head.
pub const MAX_LAG: u64 = 3;
/// Time from a reconnection within which the finalized height must rise.
pub const GRACE_US: u64 = 3_000_000;
/// The longest wait of a starting validator.
pub const STARTUP_WAIT_US: u64 = 3_000_000;
/// The longest stall of 45 equal seats whose Byzantine ones are among 14 neighbours.
pub const NEIGHBOUR_STALL_LIMIT_US: u64 = 8_000_000;
/// Time within which a running node must catch up with a running quorum.
pub const CATCH_UP_TIMEOUT_US: u64 = 60_000_000;

/// The stall limit in slots, on a chain for which that exceeds [`GRACE_US`].
const STALL_SLOT_COUNT: u64 = 4;
/// Number of decisions that finality needs after split votes.
const DECISION_COUNT: u64 = 3;
/// Number of regular rounds that can fail before the fallback order applies.
const REGULAR_ROUND_COUNT: u64 = 2;

/// Returns the required limit of the time without a new final block under crash faults, while acks and votes are
/// delayed by `vote_delay_us`. It is promised for 45 equal seats. Runs of real processes apply it to every set.
pub fn compute_stall_limit_us(parameters: &ChainParameters, vote_delay_us: u64) -> u64 {
    // An ack and a vote are both delayed.
    2 * vote_delay_us + GRACE_US.max(STALL_SLOT_COUNT * parameters.slot_duration_ms * 1000)
}

/// The terms of the stall bound that `docs/specification/consensus.md` derives for any set and any faults.
#[derive(Clone, Copy, Debug)]
pub struct StallModel {
    /// `S`: the duration of a slot.
    pub slot_us: u64,
    /// `I`: the time between two statuses.
    pub status_interval_us: u64,
    /// `T`: the time that each earlier seat delays a proposal.
    pub rank_us: u64,
    /// `Δ`: the longest time of a message, an execution and a write together, plus the difference of two clocks.
    pub delay_us: u64,
    /// `E`: the longest time for which a ledger works in a round before its node's first ack.
    pub ledger_wait_us: u64,
    /// `b`: the longest run of seats in the fallback order that are not up. `None` if all such seats are silent.
    pub faulty_run_length: Option<u64>,
}

impl StallModel {
    /// Returns the longest time without a new final block.
    pub fn compute_bound_us(&self) -> u64 {
        let failed_round_us = 2 * self.rank_us + self.rank_us.max(self.ledger_wait_us) + 2 * self.delay_us;
        let failed_round_count = self.faulty_run_length.map_or(0, |length| length + REGULAR_ROUND_COUNT);
        let repair_us = self.status_interval_us + 2 * self.delay_us + failed_round_us;
        let decision_us = failed_round_count * failed_round_us + self.slot_us.max(2 * self.delay_us);
        repair_us + DECISION_COUNT * decision_us + 2 * self.delay_us
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REFERENCE_MODEL: StallModel = StallModel {
        slot_us: 750_000,
        status_interval_us: 250_000,
        rank_us: 325_000,
        delay_us: 250_000,
        ledger_wait_us: 60_000,
        faulty_run_length: None,
    };

    #[test]
    fn stall_bound_has_the_documented_values_on_the_reference_network() {
        let compute_bound_ms =
            |faulty_run_length| StallModel { faulty_run_length, ..REFERENCE_MODEL }.compute_bound_us() / 1000;
        assert_eq!([None, Some(1), Some(2), Some(14)].map(compute_bound_ms), [4975, 18_250, 22_675, 75_775]);
    }

    #[test]
    fn only_the_ledgers_work_beyond_the_rank_delay_prolongs_a_failed_round() {
        let compute_bound_ms =
            |ledger_wait_us| StallModel { ledger_wait_us, ..REFERENCE_MODEL }.compute_bound_us() / 1000;
        assert_eq!([0, 325_000, 425_000].map(compute_bound_ms), [4975, 4975, 5075]);
    }
}
