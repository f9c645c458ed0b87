//! The seeded model-based test. It runs the payer's own logic and journal against a ledger in virtual time.
//!
//! `PAYER_SEED_COUNT` selects another number of seeds.

mod ledger;
mod operator;
mod process;
mod scenarios;

use std::sync::atomic::Ordering;

use ledger::Faults;
use operator::{Operator, build_payroll, get_key};
use rayon::prelude::*;
use tilbury_types::{Authorization, TransactionId};

use super::{BatchName, Signer};
use crate::guard::{Guard, assert_guards_are_needed};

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
        SinglePayment,
        AtomicComparison,
        RecentHistory,
        InterruptedRepeat,
    ];
    assert_guards_are_needed(&guards, DEFAULT_SEED_COUNT, find_violation);
}

#[test]
fn file_is_paid_by_a_signer_that_needs_many_validity_periods() {
    let mut operator = Operator::new(0);
    let block_count = operator.ledger.signing_block_count.clone();
    let sign_id = Box::new(move |id: &TransactionId| {
        block_count.fetch_add(1, Ordering::Relaxed);
        Ok(Authorization::Ed25519(get_key().sign(&id.to_message())))
    });
    operator.senders[0].signer = Signer::External { account: get_key().get_address(), sign_id };
    let actions: Vec<_> = (0..25).flat_map(|_| build_payroll("salary", u64::from)).collect();
    let results = operator.run_payer(&BatchName::Derived("payroll.csv".into()), &actions, Faults::default());
    assert_eq!((results, operator.ledger.reports.signing_months.len()), (Ok(Some(vec![true; 100])), 100));
}

#[test]
fn file_is_paid_with_a_clock_that_is_behind_by_more_than_the_validity() {
    let (name, faults) =
        (BatchName::Derived("payroll.csv".into()), Faults { clock_lag_ms: 20_000, ..Faults::default() });
    assert_eq!(Operator::new(0).run_payer(&name, &build_payroll("salary", u64::from), faults), Ok(Some(vec![true; 4])));
}

#[test]
fn receipts_of_an_accepted_gap_are_requested_again() {
    let (mut operator, name) = (Operator::new(0), BatchName::Explicit("january".into()));
    let run_payroll = |it: &mut Operator| it.run_payer(&name, &build_payroll("salary", u64::from), Faults::default());
    operator.ledger.is_version_2 = true;
    let empty_journal = operator.senders[0].journal.create_copy();
    run_payroll(&mut operator).unwrap();
    operator.ledger.append_blocks(10);
    (operator.ledger.pruned_count, operator.senders[0].journal) = (4, empty_journal);
    operator.senders[0].config.accepts_history_gap = true;
    assert_eq!(run_payroll(&mut operator), Ok(Some(vec![false; 4])));
    operator.ledger.append_blocks(2000);
    assert_eq!(run_payroll(&mut operator), Ok(None));
    operator.ledger.pruned_count = 0;
    assert_eq!((run_payroll(&mut operator), operator.ledger.check_payments()), (Ok(Some(vec![true; 4])), Ok(())));
}
