//! The seeded model-based test. It runs the payer's own logic and journal against a ledger in virtual time.
//!
//! `PAYER_SEED_COUNT` selects another number of seeds.

mod advice;
mod cases;
mod forks;
mod interim_payments;
mod ledger;
mod operator;
mod process;
mod redemptions;
mod scenarios;
mod signers;
mod supply_edits;

use operator::Operator;
use rayon::prelude::*;

use crate::guard::Guard;
use tilbury_test_support::guard::assert_guards_are_needed;

const DEFAULT_SEED_COUNT: u64 = 300;

/// Returns the first violation of `seed`, with the events that led to it.
fn find_violation(seed: u64) -> Option<String> {
    let mut operator = Operator::new(seed);
    let violation = operator.run_months().err()?;
    Some(format!("seed {seed}: {violation}\n{}", operator.ledger.reports.log.join("\n")))
}

#[test]
fn nothing_is_paid_twice_or_skipped_silently() {
    let seed_count = std::env::var("PAYER_SEED_COUNT").map_or(DEFAULT_SEED_COUNT, |count| count.parse().unwrap());
    if let Some(violation) = (0..seed_count).into_par_iter().find_map_first(find_violation) {
        panic!("{violation}");
    }
}

#[test]
fn disabling_any_guard_causes_a_violation() {
    use Guard::*;
    let guards = [
        Adoption,
        SingleUseSalt,
        HistoryGap,
        CompleteReceipts,
        RevertedEdit,
        LaterPayment,
        UnreportedPayment,
        SimilarBatch,
        ForeignPayment,
        UnnamedResumption,
        SingleRefund,
        SecretSalt,
        EditedReceipt,
        EditedPayment,
        SinglePayment,
        AtomicComparison,
        RecentHistory,
        InterruptedRepeat,
    ];
    assert_guards_are_needed(&guards, DEFAULT_SEED_COUNT, find_violation);
}
