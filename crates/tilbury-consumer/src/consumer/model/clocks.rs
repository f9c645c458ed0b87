//! Single scenarios in which a process cannot trust its first audits or its clock.

use std::time::Duration;

use tilbury_api::ServerMessage;
use tilbury_types::{Amount, AssetId, Reference, Transfer};

use super::chain::{Chain, LANE};
use super::process::Process;
use crate::consumer::request_later_audit;
use crate::{Checkout, Invoice, PaymentRecord, generate_reference};
use tilbury_client::internal::SIMULATED_TIMES_MS;
use tilbury_client::{InvoiceError, PositionError, StorageError};

fn set_clock(chain: &Chain, offset_ms: i64) {
    SIMULATED_TIMES_MS.set(Some((chain.get_time_ms().saturating_add_signed(offset_ms), chain.get_time_ms())));
}

fn append_payment(chain: &mut Chain) {
    let (recipient, asset, amount) = (chain.address, AssetId(0), Amount(1));
    chain.append_payment(Transfer { recipient, lane: LANE, asset, amount, reference: Reference::None });
}

fn deliver_first_payment(process: &mut Process, chain: &Chain) -> Result<Vec<PaymentRecord>, StorageError> {
    let kind = process.verify_message(chain.prove_payment(1).unwrap()).unwrap();
    process.commit_event(kind)
}

fn audit_later_block(process: &mut Process, chain: &mut Chain, clock_offset_ms: i64) {
    chain.advance_time(6);
    set_clock(chain, clock_offset_ms);
    let kind = process.verify_message(chain.prove_account(chain.get_finalized_height())).unwrap();
    process.commit_event(kind).unwrap();
}

fn create_invoice() -> Invoice {
    Invoice { reference: generate_reference(), asset: AssetId(0), amount: Amount(1) }
}

/// Starts a new till whose audits advance, and are five minutes old by its clock. Returns it with the expiry of a new
/// invoice whose validity is zero.
fn start_with_old_audits(chain: &mut Chain, path: &std::path::Path) -> (Process, u64) {
    set_clock(chain, 300_000);
    let mut process = Process::start(chain, path, None).unwrap();
    (0..2).for_each(|_| audit_later_block(&mut process, chain, 300_000));
    let request = Checkout::open(path).unwrap().open_invoice(&create_invoice(), Some(Duration::ZERO)).unwrap();
    (process, request.expiry_ms.unwrap())
}

#[test]
fn new_till_whose_clock_is_ahead_takes_its_first_payment() {
    let (mut chain, directory) = (Chain::new(), super::create_directory());
    let (mut process, expiry_ms) = start_with_old_audits(&mut chain, &directory.path().join("till.db"));
    assert!(expiry_ms.abs_diff(chain.get_time_ms()) < 2000);
    append_payment(&mut chain);
    assert_eq!(deliver_first_payment(&mut process, &chain).unwrap().len(), 1);
}

#[test]
fn lagging_gateway_shortens_no_invoice_while_another_has_not_answered() {
    let (mut chain, directory) = (Chain::new(), super::create_directory());
    let path = directory.path().join("till.db");
    set_clock(&chain, 300_000);
    let mut process = Process::start(&chain, &path, None).unwrap();
    process.recorder.has_pending_heads = true;
    (0..3).for_each(|_| audit_later_block(&mut process, &mut chain, 300_000));
    let request = Checkout::open(&path).unwrap().open_invoice(&create_invoice(), Some(Duration::ZERO)).unwrap();
    assert!(request.expiry_ms.unwrap() >= tilbury_client::get_unix_time_ms());
}

/// The till has the same inputs as one whose clock is ahead.
#[test]
#[should_panic(expected = "known issue: the invoice expires early")]
fn known_issue_gateways_that_all_lag_from_the_start_shorten_invoices() {
    let (mut chain, directory) = (Chain::new(), super::create_directory());
    let (_, expiry_ms) = start_with_old_audits(&mut chain, &directory.path().join("till.db"));
    assert!(expiry_ms >= tilbury_client::get_unix_time_ms(), "known issue: the invoice expires early");
}

#[test]
fn block_after_a_stall_dates_the_start_of_a_database_whose_clock_is_behind() {
    for delay_ms in [5000, 52_000, 70_000] {
        let (mut chain, directory) = (Chain::new(), super::create_directory());
        append_payment(&mut chain);
        set_clock(&chain, -50_000);
        let mut process = Process::start(&chain, &directory.path().join("till.db"), None).unwrap();
        SIMULATED_TIMES_MS.set(Some((chain.get_time_ms() - 50_000 + delay_ms, chain.get_time_ms() + delay_ms)));
        let kind = process.verify_message(chain.prove_payment(1).unwrap()).unwrap();
        assert!(process.recorder.needs_later_block(&kind).unwrap());
        chain.advance_time(100);
        set_clock(&chain, -50_000);
        let audit = process.verify_message(chain.prove_account(chain.get_finalized_height())).unwrap();
        process.recorder.record_later_block(audit.get_audit().unwrap().get_block()).unwrap();
        assert!(matches!(process.commit_event(kind), Err(StorageError::Position(_))));
    }
}

#[test]
fn lagging_audit_on_a_slow_clock_does_not_make_an_old_payment_new() {
    [false, true].into_iter().for_each(check_payment_after_lagging_audit);
}

fn check_payment_after_lagging_audit(is_restarted: bool) {
    let (mut chain, directory) = (Chain::new(), super::create_directory());
    let path = directory.path().join("till.db");
    let old_audits = [(); 3].map(|()| {
        chain.advance_time(0);
        chain.prove_account(chain.get_finalized_height())
    });
    append_payment(&mut chain);
    let old_proof = chain.prove_payment(1).unwrap();
    chain.advance_time(20);
    set_clock(&chain, -30_000);
    let mut process = Process::start(&chain, &path, None).unwrap();
    for audit in old_audits {
        chain.advance_time(0);
        set_clock(&chain, -30_000);
        let kind = process.verify_message(audit).unwrap();
        process.commit_event(kind).unwrap();
    }
    assert!(process.recorder.is_position_proven());
    if is_restarted {
        drop(process);
        process = Process::start(&chain, &path, None).unwrap();
    }
    let kind = process.verify_message(old_proof).unwrap();
    assert!(process.recorder.needs_later_block(&kind).unwrap());
    let audit = process.verify_message(chain.prove_account(chain.get_finalized_height())).unwrap();
    process.recorder.record_later_block(audit.get_audit().unwrap().get_block()).unwrap();
    assert!(matches!(process.commit_event(kind), Err(StorageError::Position(_))));
    drop(process);
    let result = deliver_first_payment(&mut Process::start(&chain, &path, None).unwrap(), &chain);
    assert!(matches!(result, Err(StorageError::Position(_))));
}

/// Starts a database without records after payment 1, with a clock that is behind by the lag of all gateways. Returns it with
/// the messages that they then deliver: an audit before that payment, the payment, and a later audit.
fn start_behind_lagging_gateways(
    chain: &mut Chain,
    directory: &std::path::Path,
    first_sequence: Option<u64>,
) -> (Process, [ServerMessage; 3]) {
    let local_time_ms = chain.get_time_ms();
    chain.advance_time(6);
    let audit = chain.prove_account(chain.get_finalized_height());
    append_payment(chain);
    let payment = chain.prove_payment(1).unwrap();
    chain.advance_time(6);
    let (time_ms, lag_ms) = (chain.get_time_ms(), chain.get_time_ms() - local_time_ms);
    SIMULATED_TIMES_MS.set(Some((local_time_ms, time_ms)));
    let process = Process::start(chain, &directory.join("till.db"), first_sequence).unwrap();
    SIMULATED_TIMES_MS.set(Some((local_time_ms + lag_ms, time_ms + lag_ms)));
    (process, [audit, payment, chain.prove_account(chain.get_finalized_height())])
}

#[test]
#[should_panic(expected = "known issue: a correct first_sequence is refused")]
fn known_issue_clock_and_gateways_that_all_lag_refute_a_correct_first_sequence() {
    let (mut chain, directory) = (Chain::new(), super::create_directory());
    let (mut process, [audit, ..]) = start_behind_lagging_gateways(&mut chain, directory.path(), Some(2));
    let kind = process.verify_message(audit).unwrap();
    let is_refuted =
        matches!(process.commit_event(kind), Err(StorageError::Position(PositionError::CounterAhead { .. })));
    assert!(!is_refuted, "known issue: a correct first_sequence is refused");
}

#[test]
#[should_panic(expected = "known issue: a new database acts on an old payment")]
fn known_issue_clock_and_gateways_that_all_lag_make_an_old_payment_look_new() {
    let (mut chain, directory) = (Chain::new(), super::create_directory());
    let (mut process, [audit, payment, later_audit]) =
        start_behind_lagging_gateways(&mut chain, directory.path(), None);
    let kind = process.verify_message(audit).unwrap();
    process.commit_event(kind).unwrap();
    let [kind, later_audit] = [payment, later_audit].map(|message| process.verify_message(message).unwrap());
    process.recorder.record_later_block(later_audit.get_audit().unwrap().get_block()).unwrap();
    assert_eq!(
        process.commit_event(kind).map_or(0, |records| records.len()),
        0,
        "known issue: a new database acts on an old payment"
    );
}

#[test]
fn clocks_of_lagging_gateways_date_a_start_whose_own_clock_is_behind() {
    for first_sequence in [None, Some(2)] {
        let (mut chain, directory) = (Chain::new(), super::create_directory());
        let local_time_ms = chain.get_time_ms();
        let (mut process, [audit, payment, _]) =
            start_behind_lagging_gateways(&mut chain, directory.path(), first_sequence);
        process.recorder.clock_error_ms = local_time_ms.wrapping_sub(chain.get_time_ms()).cast_signed();
        let kind = process.verify_message(audit).unwrap();
        process.commit_event(kind).unwrap();
        let kind = process.verify_message(payment).unwrap();
        assert_eq!(process.commit_event(kind).ok(), first_sequence.map(|_| Vec::new()));
    }
}

#[test]
fn clocks_of_the_gateways_reveal_a_high_first_sequence_to_a_clock_that_is_ahead() {
    let (mut chain, directory) = (Chain::new(), super::create_directory());
    set_clock(&chain, 3_600_000);
    let mut process = Process::start(&chain, &directory.path().join("till.db"), Some(2)).unwrap();
    process.recorder.clock_error_ms = 3_600_000;
    chain.advance_time(6);
    append_payment(&mut chain);
    set_clock(&chain, 3_600_000);
    let result = deliver_first_payment(&mut process, &chain);
    assert!(matches!(result, Err(StorageError::Position(PositionError::LaterPayment { .. }))), "{result:?}");
}

/// Gateways of release 0.4.0 send only `Date`, so the process has the inputs of one whose clock is behind, and whose gateways lag by
/// as much.
#[test]
#[should_panic(expected = "known issue: the first payment is refused")]
fn known_issue_proxy_with_a_fast_clock_stops_a_new_consumer() {
    let (mut chain, directory) = (Chain::new(), super::create_directory());
    set_clock(&chain, 0);
    let mut process = Process::start(&chain, &directory.path().join("till.db"), None).unwrap();
    process.recorder.clock_error_ms = -300_000;
    (0..3).for_each(|_| audit_later_block(&mut process, &mut chain, 0));
    append_payment(&mut chain);
    set_clock(&chain, 0);
    assert!(deliver_first_payment(&mut process, &chain).is_ok(), "known issue: the first payment is refused");
}

/// Parks a payment, stops the terminal, refunds that payment, and accepts it `delay_ms` later.
fn accept_refunded_payment(delay_ms: i64) -> Result<(), StorageError> {
    let (mut chain, directory) = (Chain::new(), super::create_directory());
    let (path, invoice) = (directory.path().join("till.db"), create_invoice());
    append_payment(&mut chain);
    set_clock(&chain, 0);
    deliver_first_payment(&mut Process::start(&chain, &path, Some(1)).unwrap(), &chain).unwrap();
    chain.append_refund(1);
    set_clock(&chain, delay_ms);
    let checkout = Checkout::open(&path).unwrap();
    checkout.open_invoice(&invoice, None).unwrap();
    checkout.accept_audited_payments(&invoice.reference, &[1]).map(drop)
}

#[test]
fn payment_is_not_accepted_without_a_current_audit() {
    assert!(matches!(accept_refunded_payment(20_000), Err(StorageError::Invoice(InvoiceError::NoCurrentAudit(1)))));
}

#[test]
fn audit_for_an_acceptance_is_later_than_the_request_on_a_clock_that_is_slightly_behind() {
    let (mut chain, directory) = (Chain::new(), super::create_directory());
    set_clock(&chain, -900);
    let mut process = Process::start(&chain, &directory.path().join("till.db"), Some(1)).unwrap();
    audit_later_block(&mut process, &mut chain, -900);
    let time_ms = request_later_audit(&process.recorder.database.connection).unwrap();
    assert!(time_ms >= chain.get_time_ms());
}

#[test]
fn audit_for_an_acceptance_is_later_than_the_request_although_all_gateways_lag() {
    let (mut chain, directory) = (Chain::new(), super::create_directory());
    let (process, _) = start_with_old_audits(&mut chain, &directory.path().join("till.db"));
    let time_ms = request_later_audit(&process.recorder.database.connection).unwrap();
    assert!(time_ms > tilbury_client::get_unix_time_ms());
}

#[test]
fn small_step_of_the_clock_extends_no_invoice() {
    let (mut chain, directory) = (Chain::new(), super::create_directory());
    let path = directory.path().join("till.db");
    set_clock(&chain, 0);
    let mut process = Process::start(&chain, &path, Some(1)).unwrap();
    [0, 4000].into_iter().for_each(|offset_ms| audit_later_block(&mut process, &mut chain, offset_ms));
    let request = Checkout::open(&path).unwrap().open_invoice(&create_invoice(), Some(Duration::ZERO)).unwrap();
    assert!(request.expiry_ms.unwrap().abs_diff(chain.get_time_ms()) < 2000);
}

#[test]
fn clock_that_starts_seconds_ahead_extends_no_invoice() {
    let (mut chain, directory) = (Chain::new(), super::create_directory());
    let path = directory.path().join("till.db");
    set_clock(&chain, 5000);
    let mut process = Process::start(&chain, &path, Some(1)).unwrap();
    process.recorder.clock_error_ms = 5000;
    audit_later_block(&mut process, &mut chain, 5000);
    let request = Checkout::open(&path).unwrap().open_invoice(&create_invoice(), Some(Duration::ZERO)).unwrap();
    assert!(request.expiry_ms.unwrap().abs_diff(chain.get_time_ms()) < 2000);
}

#[test]
fn restart_with_a_corrected_clock_makes_no_old_payment_new() {
    let (mut chain, directory) = (Chain::new(), super::create_directory());
    let (mut process, [audit, ..]) = start_behind_lagging_gateways(&mut chain, directory.path(), None);
    let kind = process.verify_message(audit).unwrap();
    process.commit_event(kind).unwrap();
    drop(process);
    chain.advance_time(60);
    set_clock(&chain, 0);
    let result = restart_and_deliver_payment(&chain, &directory.path().join("till.db"));
    assert!(matches!(result, Err(StorageError::Position(PositionError::Unconfirmed { .. }))), "{result:?}");
}

#[test]
fn current_block_in_the_first_run_dates_it_for_a_restart_with_a_corrected_clock() {
    [1, 2].into_iter().for_each(check_current_block_after_lagging_audits);
}

#[test]
fn no_audit_confirms_a_first_start_before_every_gateway_has_answered() {
    let (mut chain, directory) = (Chain::new(), super::create_directory());
    set_clock(&chain, 0);
    let mut process = Process::start(&chain, &directory.path().join("till.db"), None).unwrap();
    for has_pending_heads in [true, false] {
        process.recorder.has_pending_heads = has_pending_heads;
        (0..3).for_each(|_| audit_later_block(&mut process, &mut chain, 0));
        assert_eq!(process.recorder.is_position_proven(), !has_pending_heads);
    }
}

/// The second audit confirms the position.
fn check_current_block_after_lagging_audits(audit_count: usize) {
    let (mut chain, directory) = (Chain::new(), super::create_directory());
    let path = directory.path().join("till.db");
    let audits = [(); 2].map(|()| {
        chain.advance_time(2);
        (chain.get_time_ms(), chain.prove_account(chain.get_finalized_height()))
    });
    chain.advance_time(20);
    append_payment(&mut chain);
    chain.advance_time(20);
    let (local_time_ms, lag_ms) = (audits[0].0, chain.get_time_ms() - audits[0].0);
    SIMULATED_TIMES_MS.set(Some((local_time_ms, chain.get_time_ms())));
    let mut process = Process::start(&chain, &path, None).unwrap();
    for (time_ms, audit) in audits.into_iter().take(audit_count) {
        SIMULATED_TIMES_MS.set(Some((time_ms, time_ms + lag_ms)));
        let kind = process.verify_message(audit).unwrap();
        process.commit_event(kind).unwrap();
    }
    assert_eq!(process.recorder.is_position_proven(), audit_count == 2);
    let proof = chain.blocks.prove_finality(chain.get_finalized_height());
    let block = chain.blocks.create_client().verify_finality(&proof, local_time_ms).unwrap();
    process.recorder.record_later_block(&block).unwrap();
    drop(process);
    chain.advance_time(60);
    set_clock(&chain, 0);
    let result = restart_and_deliver_payment(&chain, &path);
    assert!(matches!(result, Err(StorageError::Position(PositionError::Unconfirmed { .. }))), "{result:?}");
}

#[test]
fn restart_with_a_corrected_clock_makes_no_new_payment_old() {
    // The offsets of the clock in the first run, at the restart, and at the payment's delivery.
    let cases = [
        [0, 0, 0],
        [300_000, 0, 0],
        [300_000, 300_000, 300_000],
        [-30_000, 0, 0],
        [-30_000, -30_000, -30_000],
        [0, 300_000, 300_000],
        [0, -3_600_000, 0],
    ];
    for (offsets_ms, stopped_slot_count) in cases.into_iter().flat_map(|case| [(case, 20), (case, 10_000)]) {
        let (mut chain, directory) = (Chain::new(), super::create_directory());
        let path = directory.path().join("till.db");
        set_clock(&chain, offsets_ms[0]);
        let mut process = Process::start(&chain, &path, None).unwrap();
        (0..3).for_each(|_| audit_later_block(&mut process, &mut chain, offsets_ms[0]));
        drop(process);
        append_payment(&mut chain);
        chain.advance_time(stopped_slot_count);
        set_clock(&chain, offsets_ms[1]);
        let process = Process::start(&chain, &path, None).unwrap();
        set_clock(&chain, offsets_ms[2]);
        let result = deliver_dated_payment(process, &chain);
        assert!(result.as_ref().is_ok_and(|records| records.len() == 1), "{result:?} with {offsets_ms:?}");
    }
}

#[test]
fn restart_with_an_open_invoice_and_a_corrected_clock_makes_no_new_payment_old() {
    let (mut chain, directory) = (Chain::new(), super::create_directory());
    let path = directory.path().join("till.db");
    drop(start_with_old_audits(&mut chain, &path));
    append_payment(&mut chain);
    chain.advance_time(20);
    set_clock(&chain, 0);
    assert_eq!(restart_and_deliver_payment(&chain, &path).unwrap().len(), 1);
}

/// Starts a process on the database at `path`, whose gateway is current, and delivers payment 1.
fn restart_and_deliver_payment(chain: &Chain, path: &std::path::Path) -> Result<Vec<PaymentRecord>, StorageError> {
    deliver_dated_payment(Process::start(chain, path, None).unwrap(), chain)
}

fn deliver_dated_payment(mut process: Process, chain: &Chain) -> Result<Vec<PaymentRecord>, StorageError> {
    let messages = [chain.prove_payment(1).unwrap(), chain.prove_account(chain.get_finalized_height())];
    let [kind, audit] = messages.map(|message| process.verify_message(message).unwrap());
    process.recorder.record_later_block(audit.get_audit().unwrap().get_block()).unwrap();
    process.commit_event(kind)
}
