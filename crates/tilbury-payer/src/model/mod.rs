//! Drives the real payer and the real ledger in virtual time, through kills, pauses, lost and restored journals,
//! concurrent versions of a file, changed signers, and gateways that lag, hide, prune, delay and repeat.
//!
//! `PAYER_SEED_COUNT=10000 cargo test -p tilbury-payer nothing_is_paid_twice` runs more seeds.

mod cases;
mod forks;
mod gateway;
mod known_issues;
mod network;
mod options;
mod orders;
mod reruns;
mod scenarios;
mod timing;
pub(crate) mod world;

use rayon::prelude::*;
use tilbury_test_support::guard::assert_guards_are_needed;
use world::World;

use crate::guard::Guard;

const DEFAULT_SEED_COUNT: u64 = 300;
/// Number of seeds among which one must fail without a guard. The search ends at the first.
const MAX_GUARD_SEED_COUNT: u64 = 1000;

/// Returns the first violation of `seed`, with the events that led to it.
fn find_violation(seed: u64) -> Option<String> {
    let mut world = World::new(seed);
    let violation = scenarios::run_scenario(&mut world, seed).and_then(|()| world.check_reports()).err()?;
    Some(format!("seed {seed}: {violation}\n{}", world.network.borrow().log.join("\n")))
}

/// As [`find_violation`], for seed number `index` from `FIRST_SEED` on of that seed's scenario.
fn search_scenario<const FIRST_SEED: u64>(index: u64) -> Option<String> {
    find_violation(FIRST_SEED + index * scenarios::SCENARIO_PERIOD)
}

fn assert_no_violation(find_violation: fn(u64) -> Option<String>) {
    let seed_count = std::env::var("PAYER_SEED_COUNT").map_or(DEFAULT_SEED_COUNT, |count| count.parse().unwrap());
    if let Some(violation) = (0..seed_count).into_par_iter().find_map_first(find_violation) {
        panic!("{violation}");
    }
}

#[test]
fn nothing_is_paid_twice_or_skipped_silently() {
    assert_no_violation(find_violation);
}

#[test]
fn key_that_has_executed_under_two_deadlines_repeats_no_row() {
    assert_no_violation(scenarios::find_repetition_under_two_deadlines);
}

#[test]
fn every_reported_outcome_of_an_order_agrees_with_the_ledger() {
    assert_no_violation(orders::find_violation);
}

#[test]
fn no_refusal_or_earlier_release_causes_a_false_outcome() {
    assert_no_violation(orders::find_violation_with_refusals);
}

#[test]
fn disabling_any_guard_causes_a_violation() {
    <Guard as strum::VariantArray>::VARIANTS.par_iter().for_each(|guard| {
        // Each search starts near a seed that is known to need the guard.
        let find_violation = match guard {
            Guard::CompletePart => search_scenario::<190>,
            Guard::ConsecutiveParts => search_scenario::<2>,
            Guard::PaidRowsRemain | Guard::Cancellation | Guard::HistoryGap => search_scenario::<0>,
            Guard::LongDeadline => search_scenario::<71>,
            Guard::ValidityFromProof => search_scenario::<3181>,
            Guard::SameDeadline => scenarios::find_repetition_under_two_deadlines,
            Guard::RefundSum | Guard::RefundNumber => search_scenario::<15>,
            Guard::SaltSearch => search_scenario::<16>,
            Guard::CompleteReceipts | Guard::UnnamedResumption => search_scenario::<27>,
            Guard::CopiedFile | Guard::AtomicComparison => search_scenario::<18>,
            Guard::LaterPayment | Guard::UnreportedPayment => search_scenario::<39>,
        };
        assert_guards_are_needed(&[*guard], MAX_GUARD_SEED_COUNT, find_violation);
    });
}
