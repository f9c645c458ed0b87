//! The numbers of P4.

use tilbury_types::ChainParameters;

/// The highest distance from a node's finalized block to its head.
pub const MAX_LAG: u64 = 3;
/// Time from a reconnection until the lag is bounded.
pub const GRACE_US: u64 = 3_000_000;
/// The longest wait of a starting validator.
pub const STARTUP_WAIT_US: u64 = 3_000_000;
/// Time within which a running node must catch up with a running quorum.
pub const CATCH_UP_TIMEOUT_US: u64 = 60_000_000;

/// The stall limit in slots, on a chain for which that exceeds [`GRACE_US`].
const STALL_SLOT_COUNT: u64 = 4;
/// Number of decisions that finality needs after split votes.
const DECISION_COUNT: u64 = 3;
/// Number of rounds per decision, besides those whose first seat is Byzantine.
const EXTRA_ROUND_COUNT: u64 = 4;

/// Returns the longest time without a new final block, while acks and votes are delayed by `vote_delay_us` and
/// `byzantine_count` seats of a governing set are Byzantine.
pub fn compute_stall_limit_us(parameters: &ChainParameters, vote_delay_us: u64, byzantine_count: u64) -> u64 {
    let base_us = GRACE_US.max(STALL_SLOT_COUNT * parameters.slot_duration_ms * 1000);
    // A round that its first seat disturbs takes 0.9 s at 750 ms slots.
    let round_us = base_us * 3 / 10;
    let byzantine_us = DECISION_COUNT * (byzantine_count + EXTRA_ROUND_COUNT) * round_us;
    // An ack and a vote are both delayed.
    2 * vote_delay_us + if byzantine_count == 0 { base_us } else { byzantine_us }
}
