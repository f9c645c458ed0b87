//! The boundaries of the shared rules. The drivers' tests cover whole scenarios.

use std::collections::BTreeSet;

use tilbury_terminal::audit::{AuditRecord, Backlog, BacklogStatus};
use tilbury_terminal::clock::{AuditAge, ChainClock, ClockSettings, TimeSample};
use tilbury_terminal::gaps::Position;
use tilbury_terminal::invoice::{AssetAmount, IncomingPayment, Lifetime, NamedInvoice, Phase};
use tilbury_terminal::start::{PreviousPayment, StartAudit, StartCheck, StartVerdict};

const START_TIME_MS: u64 = 1_800_000_000_000;

fn create_time(elapsed_ms: u64) -> TimeSample {
    TimeSample { unix_ms: START_TIME_MS + elapsed_ms, monotonic_ms: elapsed_ms }
}

#[test]
fn any_three_pages_leave_each_payment_processed_once_or_missing() {
    let pages: Vec<(u64, u64)> = (1..=6).flat_map(|first| (first..=6).map(move |last| (first, last))).collect();
    for case_index in 0..pages.len().pow(3) {
        let (mut position, mut processed) = (Position { next_sequence: 1, gaps: Vec::new() }, BTreeSet::new());
        for (first, last) in (0..3).map(|digit| pages[case_index / pages.len().pow(digit) % pages.len()]) {
            let is_new = processed.range(first..=last).next().is_none();
            assert_eq!(position.record_payments((first, last)), is_new);
            processed.extend((first..=last).filter(|_| is_new));
            let missing = (1..position.next_sequence).filter(|sequence| !processed.contains(sequence));
            assert!(position.gaps.iter().flat_map(|gap| gap.0..=gap.1).eq(missing), "case {case_index}");
            assert_eq!(processed.last(), Some(&(position.next_sequence - 1)));
        }
    }
}

#[test]
fn block_at_the_expiry_pays_an_invoice_and_only_a_later_one_expires_it() {
    let (price, lifetime) =
        (AssetAmount { asset: 0, base_units: 5 }, Lifetime { first_sequence: 3, expiry_ms: Some(1000) });
    let invoice = NamedInvoice { price, phase: Phase::Open, lifetime };
    for (timestamp_ms, expected_reason) in [(1000, None), (1001, Some("invoice_expired"))] {
        let payment = IncomingPayment { value: price, timestamp_ms, has_invoice_reference: true, is_capture: false };
        assert_eq!(payment.find_parked_reason(Some(&invoice)), expected_reason);
        assert_eq!(lifetime.has_expired(3, timestamp_ms), expected_reason.is_some());
        assert!(!lifetime.has_expired(4, timestamp_ms), "payment 3 is missing");
    }
}

#[test]
fn backlog_allows_one_short_page_before_its_deadline() {
    let mut backlog = Backlog { payment_count: 100, deadline_ms: 10, has_short_page: false };
    assert_eq!({ backlog }.record_page(0, 1, 0), BacklogStatus::Withheld);
    assert_eq!({ backlog }.record_page(16, 17, 11), BacklogStatus::Withheld);
    assert_eq!(backlog.record_page(15, 16, 10), BacklogStatus::Incomplete);
    assert_eq!({ backlog }.record_page(84, 100, 10), BacklogStatus::Withheld);
    assert_eq!(backlog.record_page(85, 101, 11), BacklogStatus::Complete);
}

#[test]
fn payment_one_short_slot_after_the_start_refutes_the_position_after_every_gateway() {
    let mut check = StartCheck::new(2, 2, 250, 0, 0);
    let verdicts = [0, 1, 2].map(|turn_index| {
        let now = create_time(1000 * (turn_index + 1));
        let block_time_ms = now.unix_ms - 300;
        let audit = StartAudit {
            payment_count: 1,
            block_time_ms,
            is_new_block: true,
            finalized_time_ms: block_time_ms,
            turn_index,
        };
        check.check_audit(audit, PreviousPayment::Verified(START_TIME_MS + 250), now)
    });
    assert_eq!(verdicts, [StartVerdict::Unconfirmed, StartVerdict::Unconfirmed, StartVerdict::Refuted]);
}

#[test]
fn old_blocks_overrule_the_local_clock_only_after_every_gateway_was_asked() {
    for (age, expected_offset_ms) in [(AuditAge::OldAtOneGateway, 0), (AuditAge::Old, 59_250)] {
        let mut clock = ChainClock::new(
            ClockSettings { slot_duration_ms: 750, polling_delay_ms: 0, stops_in_suspension: false },
            0,
        );
        for now in [0, 4000].map(create_time) {
            clock.record_audit(now.unix_ms - 60_000, age, now);
        }
        assert_eq!(clock.compute_offset_ms(create_time(4000)), expected_offset_ms);
    }
}

#[test]
fn acceptance_has_a_margin_above_the_later_of_both_clocks() {
    for (clock_offset_ms, expected_delay_ms) in [(-40_000, 41_000), (0, 1000), (40_000, 1000)] {
        let record = AuditRecord { clock_offset_ms, ..AuditRecord::default() };
        assert_eq!(record.compute_later_block_time_ms(START_TIME_MS), START_TIME_MS + expected_delay_ms);
    }
}

#[test]
fn capture_and_payment_for_a_restored_invoice_are_parked() {
    let price = AssetAmount { asset: 0, base_units: 5 };
    for (is_capture, first_sequence, expected_reason) in
        [(true, 1, "capture_names_invoice"), (false, 0, "invoice_possibly_paid")]
    {
        let invoice =
            NamedInvoice { price, phase: Phase::Open, lifetime: Lifetime { first_sequence, expiry_ms: None } };
        let payment = IncomingPayment { value: price, timestamp_ms: 0, has_invoice_reference: true, is_capture };
        assert_eq!(payment.find_parked_reason(Some(&invoice)), Some(expected_reason));
    }
}

/// Returns the error of the estimate after a minute of audits, on a clock that is ahead by `offset_ms`.
fn compute_estimate_error_ms(offset_ms: u64, reported_error_ms: i64) -> u64 {
    let mut clock =
        ChainClock::new(ClockSettings { slot_duration_ms: 750, polling_delay_ms: 0, stops_in_suspension: false }, 0);
    let read_local_time =
        |chain_time_ms| TimeSample { unix_ms: chain_time_ms + offset_ms, monotonic_ms: chain_time_ms };
    for chain_time_ms in (6000..=60_000).step_by(6000) {
        clock.set_clock_error(reported_error_ms, read_local_time(chain_time_ms));
        assert!(clock.record_audit(chain_time_ms - 1500, AuditAge::Recent, read_local_time(chain_time_ms)));
    }
    clock.estimate_time_ms(read_local_time(60_000)).abs_diff(60_000)
}

#[test]
fn clocks_of_the_gateways_correct_a_clock_that_starts_seconds_ahead_but_not_below_the_final_blocks() {
    assert_eq!(compute_estimate_error_ms(5000, 5000), 0);
    assert_eq!(compute_estimate_error_ms(0, 30_000), 750);
}

/// A driver reports no error of up to 3 s, because a header has whole seconds and an unknown delay.
#[test]
#[should_panic(expected = "known issue: invoices last longer")]
fn known_issue_clock_that_starts_seconds_ahead_extends_invoices() {
    assert!(compute_estimate_error_ms(2900, 0) <= 2000, "known issue: invoices last longer");
}
