//! The limits of P4. `docs/consensus.md` derives them.

use crate::keys::{IndexedSet, ValidatorMask};

/// The highest distance from a node's finalized block to its head.
pub(super) const MAX_LAG: u64 = 3;
/// Time in which a node that is connected to a quorum must be up. A starting validator waits for 3 s of it.
pub(super) const STARTUP_TIMEOUT_MS: u64 = 6000;

const REFERENCE_SEAT_COUNT: usize = 45;
/// The longest stall of 45 equal seats with crash faults.
const REFERENCE_CRASH_STALL_MS: u64 = 3000;
/// The duration of a round whose first seat prevents its decision.
const DISTURBED_ROUND_MS: u64 = 900;
/// Number of rounds per decision in addition to the run of disturbing first seats.
const EXTRA_ROUND_COUNT: u64 = 4;
/// Number of decisions that finality needs after split votes.
const DECISION_COUNT: u64 = 3;

/// Returns the longest time without a new final block under `set`, while a quorum of it is up.
///
/// `disturbing` are the validators that have been audible and not up, which includes the Byzantine ones.
pub(super) fn compute_stall_bound_ms(set: &IndexedSet, disturbing: ValidatorMask) -> u64 {
    let seats = set.set.get_seats();
    let is_reference = seats.len() == REFERENCE_SEAT_COUNT && seats.iter().all(|seat| seat.stake == seats[0].stake);
    match set.iterate_seats(disturbing).count() as u64 {
        0 if is_reference => REFERENCE_CRASH_STALL_MS,
        disturbing_count => DECISION_COUNT * (disturbing_count + EXTRA_ROUND_COUNT) * DISTURBED_ROUND_MS,
    }
}
