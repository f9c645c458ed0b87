//! The seeded model-based test. It runs the consumer's own verification, recorder and database files against a chain
//! with real proofs, in virtual time.
//!
//! `CONSUMER_SEED_COUNT` selects another number of seeds.

mod chain;
mod clocks;
mod operator;
mod process;
mod till;
mod transitions;

use operator::Operator;
use rayon::prelude::*;

use crate::guard::Guard;
use tilbury_client::internal::SIMULATED_TIMES_MS;
use tilbury_test_support::guard::assert_guards_are_needed;

const DEFAULT_SEED_COUNT: u64 = 100;

fn get_seed_count() -> u64 {
    std::env::var("CONSUMER_SEED_COUNT").map_or(DEFAULT_SEED_COUNT, |count| count.parse().unwrap())
}

/// The models interrupt writes themselves, so they need no disk.
fn create_directory() -> tempfile::TempDir {
    tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap()
}

/// Returns the first violation of `seed`, with the events that led to it.
fn find_violation(seed: u64) -> Option<String> {
    let mut operator = Operator::new(seed);
    let result = operator.run_steps();
    SIMULATED_TIMES_MS.set(None);
    Some(format!("seed {seed}: {}\n{}", result.err()?, operator.log.join("\n")))
}

#[test]
fn nothing_is_processed_twice_or_skipped_silently() {
    if let Some(violation) = (0..get_seed_count()).into_par_iter().find_map_first(find_violation) {
        panic!("{violation}");
    }
}

#[test]
fn disabling_any_guard_causes_a_violation() {
    use Guard::*;
    let guards = [
        OldPayment,
        ChainTime,
        FileIdentity,
        Marker,
        CopiedGap,
        CounterAhead,
        Coverage,
        OpenGap,
        SecondMarker,
        MarkedGap,
        CopiedMarker,
        SkippedPayment,
    ];
    assert_guards_are_needed(&guards, DEFAULT_SEED_COUNT, find_violation);
}
