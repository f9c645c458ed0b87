//! Runs a model with many seeds.

use rayon::prelude::*;

pub(super) const DEFAULT_SEED_COUNT: u64 = 100;

/// The models interrupt writes themselves, so they need no disk.
pub(super) fn create_directory() -> tempfile::TempDir {
    tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap()
}

/// Panics with the first result of `find_violation`.
pub(super) fn assert_no_violation(find_violation: fn(u64) -> Option<String>) {
    assert_no_violation_in(DEFAULT_SEED_COUNT, find_violation);
}

/// As [`assert_no_violation`], with `default_seed_count` seeds unless the environment selects another number.
pub(super) fn assert_no_violation_in(default_seed_count: u64, find_violation: fn(u64) -> Option<String>) {
    let seed_count = std::env::var("CONSUMER_SEED_COUNT").map_or(default_seed_count, |count| count.parse().unwrap());
    if let Some(violation) = (0..seed_count).into_par_iter().find_map_first(find_violation) {
        panic!("{violation}");
    }
}
