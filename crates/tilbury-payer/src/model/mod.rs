//! A seeded test of the engine and the changeover on the real ledger.
//!
//! Runs without state execute the same orders on several machines, and are interleaved and killed at every request.
//! Gateways lose answers, lag, hide and prune receipts, and claim falsely that a key is used. Clocks are wrong, files are
//! sorted, edited and cancelled, a payer of release 0.5.0 precedes the changeover, and the chain is exported.
//!
//! No row may be paid twice, and no reported outcome may differ from the ledger's, then or later.

mod cases;
mod machine;
mod network;
mod scenario;

use std::collections::BTreeSet;

use strum::VariantArray;
use tilbury_orders::Guard;
use tilbury_test_support::guard::assert_guards_are_needed;

use self::scenario::{Scenario, Violation};

/// Returns the seeds of `PAYER_MODEL_SEEDS=FIRST..END`, or else `default_seeds`.
fn list_seeds(default_seeds: std::ops::Range<u64>) -> std::ops::Range<u64> {
    let Ok(text) = std::env::var("PAYER_MODEL_SEEDS") else { return default_seeds };
    let (first, end) = text.split_once("..").expect("PAYER_MODEL_SEEDS is FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn no_row_is_paid_twice_and_every_report_is_true() {
    let mut events = BTreeSet::new();
    for seed in list_seeds(0..600) {
        let mut scenario = Scenario::new(seed);
        assert_eq!(scenario.run_steps(), Ok(()), "seed {seed}:\n{}", scenario.format_log());
        events.append(&mut scenario.events);
    }
    // A model in which every run is refused would pass too.
    let expected_events = [
        "paid",
        "failed",
        "expired",
        "cancelled",
        "conflict",
        "missing_receipts",
        "changeover_required",
        "earlier_order",
        "unsupported_version",
        "future_id",
        "history_gap",
        "changeover",
        "export",
    ];
    assert_eq!(Vec::from_iter(expected_events.into_iter().filter(|it| !events.contains(it))), [] as [&str; 0]);
}

#[test]
fn model_finds_both_faults_of_a_payer_that_skips_the_changeover() {
    let mut violations = (0..300).filter_map(|seed| {
        let mut scenario = Scenario::new(seed);
        scenario.skips_changeover = true;
        scenario.run_steps().err()
    });
    assert!(violations.clone().any(|violation| matches!(violation, Violation::PaidTwice(_))));
    assert!(violations.any(|violation| matches!(violation, Violation::PaidAfterFinalReport(_))));
}

#[test]
fn disabling_any_guard_causes_a_violation() {
    let find_violation =
        |seed| Scenario::new(seed).run_steps().err().map(|violation| format!("seed {seed}: {violation:?}"));
    assert_guards_are_needed(Guard::VARIANTS, 600, find_violation);
}
