//! Disables one rule of the code under test, to show that a model-based test can fail.

use std::any::Any;
use std::cell::RefCell;
use std::fmt::Debug;

thread_local! {
    static DISABLED_GUARD: RefCell<Option<Box<dyn Any>>> = const { RefCell::new(None) };
}

/// Returns whether this thread applies the rule `guard`.
pub fn is_guard_enabled<G: Any + PartialEq>(guard: G) -> bool {
    DISABLED_GUARD
        .with_borrow(|disabled| disabled.as_ref().and_then(|disabled| disabled.downcast_ref()) != Some(&guard))
}

/// Asserts that `find_violation` reports one of the seeds below `seed_count` while each of `guards` is disabled.
pub fn assert_guards_are_needed<G: Any + Copy + Debug + Send + Sync>(
    guards: &[G],
    seed_count: u64,
    find_violation: fn(u64) -> Option<String>,
) {
    for &guard in guards {
        // The code under test can use rayon, so each guard gets a pool in whose only thread it is disabled.
        let pool = rayon::ThreadPoolBuilder::new()
            .num_threads(1)
            .start_handler(move |_| DISABLED_GUARD.set(Some(Box::new(guard))));
        let violation =
            pool.build().unwrap().install(|| (0..seed_count).find_map(|seed| Some((seed, find_violation(seed)?))));
        let (seed, violation) = violation.unwrap_or_else(|| panic!("no seed fails without {guard:?}"));
        assert_eq!(find_violation(seed), None, "seed {seed} fails with every guard too");
        println!("without {guard:?}, {}", violation.lines().next().unwrap());
    }
}
