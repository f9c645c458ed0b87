//! Selects the stall limit of P4 for a state of a run. `tilbury-promises` defines the limits.

use tilbury_consensus::{Timeouts, build_fallback_order};
pub(super) use tilbury_promises::MAX_LAG;
use tilbury_promises::{NEIGHBOUR_STALL_LIMIT_US, StallModel, compute_stall_limit_us};
use tilbury_types::{Height, Term};

use super::final_chain::FinalChain;
use crate::Scenario;
use crate::keys::{IndexedSet, ValidatorMask};

/// The wait of a starting validator.
const STARTUP_WAIT_MS: u64 = 3000;
/// Time in which a node must be up, apart from that wait or from the execution of the blocks that it has missed.
const CATCH_UP_LIMIT_MS: u64 = 3000;

const REFERENCE_SEAT_COUNT: usize = 45;
const NEIGHBOUR_COUNT: usize = 14;

/// Returns the time in which a node that is connected to a quorum must be up, if it must execute blocks for `execution_ms`.
pub(super) fn compute_startup_bound_ms(execution_ms: u64) -> u64 {
    CATCH_UP_LIMIT_MS + execution_ms.max(STARTUP_WAIT_MS)
}

/// Returns the stall limit of any set, without the rounds whose first audible seat is Byzantine or impaired.
///
/// Late votes can exceed it by their delays alone, so such runs have only the limit of [`compute_stall_bound_ms`].
pub(super) fn find_honest_stall_limit_ms(scenario: &Scenario) -> Option<u64> {
    (scenario.timing.vote_delay_ms == 0).then(|| compute_stall_limit_us(&scenario.parameters, 0) / 1000)
}

/// Returns `Δ`: the longest time from a cause at one node to its effect at another.
fn compute_delay_ms(scenario: &Scenario) -> u64 {
    let timing = &scenario.timing;
    let link_ms = timing.round_trips_ms.iter().flatten().max().map_or(0, |round_trip_ms| round_trip_ms.div_ceil(2));
    let machine_ms = timing.execution_ms.end() + 2 * timing.sync_ms.end() + 2 * timing.clock_skew_ms.unsigned_abs();
    link_ms + timing.jitter_ms + timing.vote_delay_ms + machine_ms
}

/// Returns the limit that the requirements state for `set`, if there is one.
fn find_required_limit_us(scenario: &Scenario, set: &IndexedSet, disturbing: ValidatorMask) -> Option<u64> {
    let seats = set.set.get_seats();
    let is_reference = seats.len() == REFERENCE_SEAT_COUNT && seats.iter().all(|seat| seat.stake == seats[0].stake);
    let is_within_neighbours = |first_seat: usize| {
        let get_distance = |seat: usize| (seat + REFERENCE_SEAT_COUNT - first_seat) % REFERENCE_SEAT_COUNT;
        set.iterate_seats(disturbing).all(|seat| get_distance(seat.0.into()) < NEIGHBOUR_COUNT)
    };
    match set.iterate_seats(disturbing).count() {
        _ if !is_reference => None,
        0 => Some(compute_stall_limit_us(&scenario.parameters, 1000 * scenario.timing.vote_delay_ms)),
        _ => (0..REFERENCE_SEAT_COUNT).any(is_within_neighbours).then_some(NEIGHBOUR_STALL_LIMIT_US),
    }
}

/// Returns the longest time without a new final block, while the validators that are `up` hold a quorum.
///
/// `disturbing` are the validators that have been audible while they were Byzantine or had a gray failure.
pub(super) fn compute_stall_bound_ms(
    scenario: &Scenario,
    chain: &FinalChain,
    up: ValidatorMask,
    disturbing: ValidatorMask,
) -> u64 {
    let (parameters, height) = (&scenario.parameters, chain.get_tip().height.0);
    let Timeouts { status_interval_us, rank_us } = Timeouts::new(parameters);
    let (slot_us, delay_us) = (1000 * parameters.slot_duration_ms, 1000 * compute_delay_ms(scenario));
    let ledger_wait_us = 1000 * scenario.timing.execution_ms.end();
    let compute_bound_us = |term: Term| {
        let set = chain.get_set(term);
        let order = build_fallback_order(&chain.chain_id, term, set.validators.len()).repeat(2);
        let run_lengths =
            order.split(|seat| up.contains(set.validators[usize::from(seat.0)])).map(|run| run.len() as u64);
        let faulty_run_length = set.iterate_seats(disturbing).next().and(run_lengths.max());
        let model = StallModel { slot_us, status_interval_us, rank_us, delay_us, ledger_wait_us, faulty_run_length };
        find_required_limit_us(scenario, set, disturbing).unwrap_or_else(|| model.compute_bound_us())
    };
    let heights = [height.saturating_sub(MAX_LAG), height + MAX_LAG];
    heights
        .into_iter()
        .map(|height| compute_bound_us(parameters.get_open_term(Height(height))) / 1000)
        .fold(0, u64::max)
}
