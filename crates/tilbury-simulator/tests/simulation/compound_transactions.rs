//! Idempotency keys, invoices, atomic transactions and linked parts under random faults.

use tilbury_simulator::{Scenario, run_seeds};

#[test]
fn keeps_every_promise_while_compound_transactions_compete() {
    let build_scenario = |seed| {
        let mut scenario = Scenario::generate(seed);
        scenario.enable_compound_transactions();
        scenario
    };
    let (report, failures) = run_seeds(0..40, 0, build_scenario, |_| {}).unwrap();
    assert_eq!(failures, []);
    // The seeds must keep reaching these situations, or they would pass without testing them.
    for count in [
        report.used_key_count,
        report.repeated_key_count,
        report.repeated_invoice_count,
        report.aborted_count,
        report.linked_count,
        report.quota_refusal_count,
        report.upgrade_refusal_count,
    ] {
        assert!(count >= 10, "{report}");
    }
}
