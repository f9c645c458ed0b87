//! Single scenarios in which a process cannot trust its first audits or its clock.

use std::time::Duration;

use tilbury_types::{Amount, AssetId, Reference, Transfer};

use super::chain::{Chain, LANE};
use super::process::Process;
use super::seeds::create_directory;
use crate::error::{InvoiceError, StorageError};
use crate::tables::audit_record::request_later_audit;
use crate::{Checkout, Invoice, PaymentRecord, Terminal, generate_reference};

fn append_payment(chain: &mut Chain) {
    let (recipient, asset, amount) = (chain.address, AssetId(0), Amount(1));
    chain.append_payment(Transfer { recipient, lane: LANE, asset, amount, reference: Reference::None });
}

fn deliver_first_payment(process: &mut Process<Terminal>, chain: &Chain) -> Result<Vec<PaymentRecord>, StorageError> {
    let kind = process.verify_message(chain.prove_payment(1).unwrap()).unwrap();
    process.commit_event(kind)
}

fn audit_later_block(process: &mut Process<Terminal>, chain: &mut Chain, clock_offset_ms: i64) {
    chain.advance_time(6);
    chain.set_clock(clock_offset_ms);
    let kind = process.verify_message(chain.prove_account(chain.get_finalized_height())).unwrap();
    process.commit_event(kind).unwrap();
}

fn create_invoice() -> Invoice {
    Invoice { reference: generate_reference(), asset: AssetId(0), amount: Amount(1) }
}

/// Starts a new till whose audits advance, and are five minutes old by its clock. Returns it with the expiry of a new
/// invoice whose validity is zero.
fn start_with_old_audits(chain: &mut Chain, path: &std::path::Path) -> (Process<Terminal>, u64) {
    chain.set_clock(300_000);
    let mut process = Process::start_terminal(chain, path, None).unwrap();
    (0..2).for_each(|_| audit_later_block(&mut process, chain, 300_000));
    let request = Checkout::open(path).unwrap().open_invoice(&create_invoice(), Some(Duration::ZERO)).unwrap();
    (process, request.expiry_ms.unwrap())
}

#[test]
fn new_till_whose_clock_is_ahead_takes_its_first_payment() {
    let (mut chain, directory) = (Chain::new(), create_directory());
    let (mut process, expiry_ms) = start_with_old_audits(&mut chain, &directory.path().join("till.db"));
    assert!(expiry_ms.abs_diff(chain.get_time_ms()) < 2000);
    append_payment(&mut chain);
    assert_eq!(deliver_first_payment(&mut process, &chain).unwrap().len(), 1);
}

#[test]
fn lagging_gateway_shortens_no_invoice_while_another_has_not_answered() {
    let (mut chain, directory) = (Chain::new(), create_directory());
    let path = directory.path().join("till.db");
    chain.set_clock(300_000);
    let mut process = Process::start_terminal(&chain, &path, None).unwrap();
    process.recorder.is_lag_possible = true;
    (0..3).for_each(|_| audit_later_block(&mut process, &mut chain, 300_000));
    let request = Checkout::open(&path).unwrap().open_invoice(&create_invoice(), Some(Duration::ZERO)).unwrap();
    assert!(request.expiry_ms.unwrap() >= tilbury_client::get_unix_time_ms());
}

/// The till has the same inputs as one whose clock is ahead.
#[test]
#[should_panic(expected = "known issue: the invoice expires early")]
fn known_issue_gateways_that_all_lag_from_the_start_shorten_invoices() {
    let (mut chain, directory) = (Chain::new(), create_directory());
    let (_, expiry_ms) = start_with_old_audits(&mut chain, &directory.path().join("till.db"));
    assert!(expiry_ms >= tilbury_client::get_unix_time_ms(), "known issue: the invoice expires early");
}

#[test]
fn proxy_with_a_fast_clock_stops_no_new_consumer() {
    let (mut chain, directory) = (Chain::new(), create_directory());
    chain.set_clock(0);
    let mut process = Process::start_terminal(&chain, &directory.path().join("till.db"), None).unwrap();
    process.recorder.clock_error_ms = -300_000;
    (0..3).for_each(|_| audit_later_block(&mut process, &mut chain, 0));
    append_payment(&mut chain);
    chain.set_clock(0);
    assert_eq!(deliver_first_payment(&mut process, &chain).unwrap().len(), 1);
}

/// Parks a payment, stops the terminal, refunds that payment, and accepts it `delay_ms` later.
fn accept_refunded_payment(delay_ms: i64) -> Result<(), StorageError> {
    let (mut chain, directory) = (Chain::new(), create_directory());
    let (path, invoice) = (directory.path().join("till.db"), create_invoice());
    append_payment(&mut chain);
    chain.set_clock(0);
    deliver_first_payment(&mut Process::start_terminal(&chain, &path, Some(1)).unwrap(), &chain).unwrap();
    chain.append_refund(1);
    chain.set_clock(delay_ms);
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
    let (mut chain, directory) = (Chain::new(), create_directory());
    chain.set_clock(-900);
    let mut process = Process::start_terminal(&chain, &directory.path().join("till.db"), Some(1)).unwrap();
    audit_later_block(&mut process, &mut chain, -900);
    let time_ms = request_later_audit(&process.recorder.database.connection).unwrap();
    assert!(time_ms >= chain.get_time_ms());
}

#[test]
fn audit_for_an_acceptance_is_later_than_the_request_although_all_gateways_lag() {
    let (mut chain, directory) = (Chain::new(), create_directory());
    let (process, _) = start_with_old_audits(&mut chain, &directory.path().join("till.db"));
    let time_ms = request_later_audit(&process.recorder.database.connection).unwrap();
    assert!(time_ms > tilbury_client::get_unix_time_ms());
}

#[test]
fn small_step_of_the_clock_extends_no_invoice() {
    let (mut chain, directory) = (Chain::new(), create_directory());
    let path = directory.path().join("till.db");
    chain.set_clock(0);
    let mut process = Process::start_terminal(&chain, &path, Some(1)).unwrap();
    [0, 4000].into_iter().for_each(|offset_ms| audit_later_block(&mut process, &mut chain, offset_ms));
    let request = Checkout::open(&path).unwrap().open_invoice(&create_invoice(), Some(Duration::ZERO)).unwrap();
    assert!(request.expiry_ms.unwrap().abs_diff(chain.get_time_ms()) < 2000);
}

#[test]
fn clock_that_starts_seconds_ahead_extends_no_invoice() {
    let (mut chain, directory) = (Chain::new(), create_directory());
    let path = directory.path().join("till.db");
    chain.set_clock(5000);
    let mut process = Process::start_terminal(&chain, &path, Some(1)).unwrap();
    process.recorder.clock_error_ms = 5000;
    audit_later_block(&mut process, &mut chain, 5000);
    let request = Checkout::open(&path).unwrap().open_invoice(&create_invoice(), Some(Duration::ZERO)).unwrap();
    assert!(request.expiry_ms.unwrap().abs_diff(chain.get_time_ms()) < 2000);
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
        let (mut chain, directory) = (Chain::new(), create_directory());
        let path = directory.path().join("till.db");
        chain.set_clock(offsets_ms[0]);
        let mut process = Process::start_terminal(&chain, &path, None).unwrap();
        (0..3).for_each(|_| audit_later_block(&mut process, &mut chain, offsets_ms[0]));
        drop(process);
        append_payment(&mut chain);
        chain.advance_time(stopped_slot_count);
        chain.set_clock(offsets_ms[1]);
        let process = Process::start_terminal(&chain, &path, None).unwrap();
        chain.set_clock(offsets_ms[2]);
        let result = deliver_dated_payment(process, &chain);
        assert!(result.as_ref().is_ok_and(|records| records.len() == 1), "{result:?} with {offsets_ms:?}");
    }
}

#[test]
fn restart_with_an_open_invoice_and_a_corrected_clock_makes_no_new_payment_old() {
    let (mut chain, directory) = (Chain::new(), create_directory());
    let path = directory.path().join("till.db");
    drop(start_with_old_audits(&mut chain, &path));
    append_payment(&mut chain);
    chain.advance_time(20);
    chain.set_clock(0);
    assert_eq!(restart_and_deliver_payment(&chain, &path).unwrap().len(), 1);
}

/// Starts a process on the database at `path`, whose gateway is current, and delivers payment 1.
fn restart_and_deliver_payment(chain: &Chain, path: &std::path::Path) -> Result<Vec<PaymentRecord>, StorageError> {
    deliver_dated_payment(Process::start_terminal(chain, path, None).unwrap(), chain)
}

fn deliver_dated_payment(mut process: Process<Terminal>, chain: &Chain) -> Result<Vec<PaymentRecord>, StorageError> {
    let messages = [chain.prove_payment(1).unwrap(), chain.prove_account(chain.get_finalized_height())];
    let [kind, audit] = messages.map(|message| process.verify_message(message).unwrap());
    process.recorder.record_final_block(audit.get_audit().unwrap().get_block());
    process.commit_event(kind)
}
