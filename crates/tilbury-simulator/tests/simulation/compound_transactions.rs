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
        report.captured_hold_count,
        report.expired_hold_count,
        report.unadmitted_count,
    ] {
        assert!(count >= 10, "{report}");
    }
}

#[cfg(tilbury_mutations)]
mod mutations {
    use tilbury_simulator::{Scenario, Violation};
    use tilbury_types::mutation::Mutation;

    fn assert_detected(mutation: Mutation, is_expected: fn(&Violation) -> bool) {
        crate::assert_detected(mutation, Scenario::enable_compound_transactions, is_expected);
    }

    #[test]
    fn detects_key_that_executes_twice() {
        assert_detected(Mutation::SkipKeyCheck, |violation| matches!(violation, Violation::KeyExecutedAgain(..)));
    }

    #[test]
    fn detects_key_above_the_quota() {
        assert_detected(Mutation::SkipKeyQuota, |violation| matches!(violation, Violation::KeyQuotaExceeded(..)));
    }

    #[test]
    fn detects_invoice_that_is_paid_twice() {
        assert_detected(Mutation::SkipInvoiceEntry, |violation| matches!(violation, Violation::InvoicePaidAgain(..)));
    }

    #[test]
    fn detects_partly_successful_atomic_transaction() {
        assert_detected(Mutation::IgnoreAtomicFlag, |violation| matches!(violation, Violation::PartlyAtomic(..)));
    }

    #[test]
    fn detects_aborted_leg_that_moves_funds() {
        assert_detected(Mutation::KeepAbortedPayments, |violation| {
            matches!(violation, Violation::UnexplainedBalance(..))
        });
    }

    #[test]
    fn detects_part_that_executes_out_of_order() {
        assert_detected(Mutation::IgnorePrevious, |violation| matches!(violation, Violation::ExecutedOutOfOrder(..)));
    }

    #[test]
    fn detects_instruction_without_its_owners_signature() {
        assert_detected(Mutation::IgnoreOwnerSignatures, |violation| {
            matches!(violation, Violation::UnsignedInstruction(..))
        });
    }

    #[test]
    fn detects_spent_hold() {
        assert_detected(Mutation::SpendHeldAmounts, |violation| matches!(violation, Violation::UncoveredHold(..)));
    }

    #[test]
    fn detects_release_by_another_account() {
        assert_detected(Mutation::IgnoreHoldRecipient, |violation| {
            matches!(violation, Violation::UnauthorizedHoldEnd(..))
        });
    }

    #[test]
    fn detects_hold_that_ends_twice() {
        assert_detected(Mutation::KeepCapturedHold, |violation| matches!(violation, Violation::HoldEndedAgain(..)));
    }

    #[test]
    fn detects_single_use_salt_after_a_key() {
        assert_detected(Mutation::AllowSaltAfterKey, |violation| {
            matches!(violation, Violation::WrongUpgradeResult(..))
        });
    }
}
