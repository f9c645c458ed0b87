//! The limits of P4. `docs/consensus.md` derives them.

use tilbury_consensus::build_fallback_order;
use tilbury_types::{Height, Term};

use super::final_chain::FinalChain;
use crate::Scenario;
use crate::keys::{IndexedSet, ValidatorMask};

/// The highest distance from a node's finalized block to its head.
pub(super) const MAX_LAG: u64 = 3;
/// Time in which a node that is connected to a quorum must be up. A starting validator waits for 3 s of it.
pub(super) const STARTUP_TIMEOUT_MS: u64 = 6000;

const REFERENCE_SEAT_COUNT: usize = 45;
const REFERENCE_NEIGHBOUR_COUNT: usize = 14;
/// The longest stall of 45 equal seats on the reference network: with crash faults, and with 14 Byzantine neighbours.
const REFERENCE_CRASH_STALL_MS: u64 = 3000;
const REFERENCE_NEIGHBOUR_STALL_MS: u64 = 8000;
/// Number of decisions that finality needs after split votes.
const DECISION_COUNT: u64 = 3;

/// Returns `Δ`: the longest time from a cause at one node to its effect at another.
fn compute_delay_ms(scenario: &Scenario) -> u64 {
    let timing = &scenario.timing;
    let link_ms = timing.round_trips_ms.iter().flatten().max().map_or(0, |round_trip_ms| round_trip_ms.div_ceil(2));
    let machine_ms = timing.execution_ms.end() + 2 * timing.sync_ms.end() + 2 * timing.clock_skew_ms.unsigned_abs();
    link_ms + timing.jitter_ms + timing.vote_delay_ms + machine_ms
}

/// Returns the bound that the requirements state for `set`, if there is one.
fn find_reference_bound_ms(scenario: &Scenario, set: &IndexedSet, disturbing: ValidatorMask) -> Option<u64> {
    let seats = set.set.get_seats();
    let is_reference = seats.len() == REFERENCE_SEAT_COUNT && seats.iter().all(|seat| seat.stake == seats[0].stake);
    let is_within_neighbours = |first_seat: usize| {
        let get_distance = |seat: usize| (seat + REFERENCE_SEAT_COUNT - first_seat) % REFERENCE_SEAT_COUNT;
        set.iterate_seats(disturbing).all(|seat| get_distance(seat.0.into()) < REFERENCE_NEIGHBOUR_COUNT)
    };
    match set.iterate_seats(disturbing).count() {
        _ if !is_reference || scenario.timing.vote_delay_ms > 0 => None,
        0 => Some(REFERENCE_CRASH_STALL_MS),
        _ => (0..REFERENCE_SEAT_COUNT).any(is_within_neighbours).then_some(REFERENCE_NEIGHBOUR_STALL_MS),
    }
}

/// Returns the longest time without a new final block, while the validators that are `up` hold a quorum.
///
/// `disturbing` are the validators that have been audible and not up, which includes the Byzantine ones.
pub(super) fn compute_stall_bound_ms(
    scenario: &Scenario,
    chain: &FinalChain,
    up: ValidatorMask,
    disturbing: ValidatorMask,
) -> u64 {
    let (parameters, height) = (&scenario.parameters, chain.get_tip().height.0);
    let mut terms =
        [height.saturating_sub(MAX_LAG), height + MAX_LAG].map(|it| parameters.get_open_term(Height(it))).to_vec();
    terms.dedup();
    let reference_bounds_ms =
        terms.iter().map(|term| find_reference_bound_ms(scenario, chain.get_set(*term), disturbing));
    if let Some(bounds_ms) = reference_bounds_ms.collect::<Option<Vec<_>>>() {
        return bounds_ms.into_iter().fold(0, u64::max);
    }
    // `b`: the longest run of fallback rounds whose first seat is not up, if any such seat is audible.
    let count_spoiled_rounds = |term: &Term| {
        let set = chain.get_set(*term);
        let order = build_fallback_order(&chain.chain_id, *term, set.validators.len()).repeat(2);
        let longest_run = order.split(|seat| up.contains(set.validators[usize::from(seat.0)])).map(<[_]>::len).max();
        set.iterate_seats(disturbing).next().and(longest_run).map_or(0, |run_length| run_length as u64 + 2)
    };
    let spoiled_round_count = terms.iter().map(count_spoiled_rounds).fold(0, u64::max);
    let (interval_ms, delay_ms) = ((parameters.slot_duration_ms / 3).max(80), compute_delay_ms(scenario));
    let rank_ms = interval_ms * 13 / 10;
    let repair_ms = interval_ms + 3 * rank_ms + 4 * delay_ms;
    let decision_ms =
        spoiled_round_count * (3 * rank_ms + 2 * delay_ms) + parameters.slot_duration_ms.max(2 * delay_ms);
    repair_ms + DECISION_COUNT * decision_ms + 2 * delay_ms
}
