//! The known issues of the README. Each needs something that neither the chain nor the journal records.

use super::cases::{INVOICES, PAID, build_refund};
use super::network::DAY_MS;
use super::world::{World, build_rows, parse_name};

#[test]
#[should_panic(expected = "known issue: the payment in flight is repeated")]
fn known_issue_unnamed_payment_in_flight_is_repeated_without_the_journal() {
    let mut world = World::new(0);
    let transaction = world.interrupt_run(parse_name(""), build_rows(&INVOICES[..1]));
    world.machine_index = 1;
    let _ = world.pay_batch("", &INVOICES[..1]);
    world.network.borrow_mut().append_block(0, vec![transaction]);
    assert_eq!(world.list_payments().len(), 1, "known issue: the payment in flight is repeated");
}

#[test]
#[should_panic(expected = "known issue: the renamed copy is paid too")]
fn known_issue_other_name_is_invisible_until_the_gateway_has_its_receipts() {
    let (mut world, build_name) = (World::new(0), |path: &str| crate::BatchName::Derived(path.into()));
    world.use_first_key();
    let transaction = world.interrupt_run(build_name("/payroll.csv"), build_rows(&INVOICES));
    world.machine_index = 1;
    let _ = world.execute_rows(build_name("/copy.csv"), build_rows(&INVOICES));
    world.network.borrow_mut().append_block(0, vec![transaction]);
    assert_eq!(world.list_payments().len(), 1 + INVOICES.len(), "known issue: the renamed copy is paid too");
}

#[test]
#[should_panic(expected = "known issue: the order is paid under both deadlines")]
fn known_issue_order_with_another_deadline_pays_again_after_every_gateway_has_pruned_it() {
    let mut world = World::new(0);
    for machine_index in [0, 1] {
        world.machine_index = machine_index;
        world.set_deadline(DAY_MS);
        let _ = world.pay_batch("order", &INVOICES[..1]);
        world.advance_time(30 * DAY_MS);
        world.network.borrow_mut().prune_receipts(21 * DAY_MS);
    }
    assert!(world.list_payments().len() < 2, "known issue: the order is paid under both deadlines");
}

#[test]
#[should_panic(expected = "known issue: the final failure is retried")]
fn known_issue_deadline_that_resembles_a_default_one_is_retried_by_a_run_without_it() {
    let mut world = World::new(0);
    world.set_deadline(7 * DAY_MS + 100_000);
    world.fail_first_invoice("order");
    (world.machine_index, world.config.deadline_s) = (1, None);
    let _ = world.pay_batch("order", &INVOICES);
    assert_eq!(world.list_payments().len(), 2, "known issue: the final failure is retried");
}

#[test]
#[should_panic(expected = "known issue: the batch of the former chain is paid again")]
fn known_issue_export_of_release_0_4_is_not_recognized_without_the_journal() {
    let mut former_world = World::new(0);
    former_world.assert_payment("january", &INVOICES, PAID);
    // The genesis document of that release has no mark from which a command sets `export_time_ms`.
    let mut world = former_world.start_next_chain(20, Vec::new());
    world.machine_index = 1;
    let _ = world.pay_batch("january", &INVOICES);
    assert!(world.list_payments().is_empty(), "known issue: the batch of the former chain is paid again");
}

#[test]
#[should_panic(expected = "known issue: the row is paid after never_executed")]
fn known_issue_never_executed_ignores_a_file_that_another_machine_has_signed() {
    let mut world = World::new(0);
    world.use_first_key();
    let file = world.build_file(parse_name("order"), build_rows(&INVOICES[..1])).unwrap();
    (world.machine_index, world.network.borrow_mut().signing_delay_ms) = (1, 120_000);
    let status = world.pay_batch("order", &INVOICES[..1]).unwrap()[0].get_status();
    world.send_raw_file(&file);
    world.run_until_idle();
    assert!(
        status != "never_executed" || world.list_payments().len() == 1,
        "known issue: the row is paid after never_executed"
    );
}

#[test]
#[should_panic(expected = "known issue: the rows are paid under both names")]
fn known_issue_unpaid_batch_repeats_its_replacement_without_the_journal() {
    let mut world = World::new(0);
    world.refuse_batch("january", &INVOICES);
    world.assert_payment("retry", &INVOICES, PAID);
    world.replace_journal(None);
    let _ = world.pay_batch("january", &INVOICES);
    assert_eq!(world.list_payments().len(), INVOICES.len(), "known issue: the rows are paid under both names");
}

impl World {
    /// Pays the first of [`INVOICES`] as release 0.1.0 does, whose salts are random and lack the prefix of a single-use one.
    fn pay_as_first_release(&self) {
        let mut network = self.network.borrow_mut();
        let (key, transfer) = (network.key.clone(), super::world::build_transfer(INVOICES[0]));
        network.execute_action(&key, tilbury_types::Action::Transfer(transfer));
    }
}

#[test]
#[should_panic(expected = "known issue: the row of 0.1.0 is repeated")]
fn known_issue_batch_that_the_first_release_pays_is_repeated_without_its_journal() {
    let mut world = World::new(0);
    world.pay_as_first_release();
    let _ = world.pay_batch("january", &INVOICES[..1]);
    assert_eq!(world.list_payments().len(), 1, "known issue: the row of 0.1.0 is repeated");
}

#[test]
#[should_panic(expected = "known issue: a payer of 0.1.0 repeats the row")]
fn known_issue_first_release_pays_after_the_first_key() {
    let mut world = World::new(0);
    world.assert_payment("january", &INVOICES[..1], "paid");
    world.pay_as_first_release();
    assert_eq!(world.list_payments().len(), 1, "known issue: a payer of 0.1.0 repeats the row");
}

#[test]
#[should_panic(expected = "known issue: the name is paid by both releases")]
fn known_issue_order_overlaps_a_payment_of_release_0_3() {
    use super::orders::{Kind, NAME};
    let mut world = World::new(0);
    let audit_index = world.network.borrow().audits.len() - 1;
    world.execute_old_row(NAME, &tilbury_types::Leg::Transfer(super::world::build_transfer((2, 100, ""))));
    world.network.borrow_mut().lagging_index = Some(audit_index);
    world.run_request(&world.build_request(Kind::Sponsored, 100));
    assert_eq!(world.list_payments().len(), 1, "known issue: the name is paid by both releases");
}

#[test]
#[should_panic(expected = "known issue: the refund row is paid after the cancellation")]
fn known_issue_cancellation_misses_a_refund_row_of_release_0_4() {
    use tilbury_types::{Action, Leg};
    let (mut world, id) = World::create_issuer();
    world.use_first_key();
    let mut transaction = world.interrupt_run(parse_name("returns"), build_refund(id, 30));
    // That release signs the row without `unless_key`.
    let Action::Compound(compound) = &mut transaction.body.action else { unreachable!() };
    assert!(compound.unless_key.take().is_some());
    world.machine_index = 1;
    let cancellation = Leg::Cancel { fee_asset: tilbury_ledger::fixture::PAYMENT_ASSET };
    world.execute_rows(parse_name("returns"), vec![cancellation.into()]).unwrap();
    world.network.borrow_mut().append_block(0, vec![transaction]);
    assert_eq!(world.list_payments().len(), 1, "known issue: the refund row is paid after the cancellation");
}

#[test]
#[should_panic(expected = "known issue: the final failure of the quote is retried")]
fn known_issue_journal_of_release_0_4_retries_a_failed_quote() {
    use super::orders::Kind;
    use super::world::get_address;
    let mut world = World::new(0);
    world.use_first_key();
    let transfer = world.build_request(Kind::Transfer, 100);
    world.network.borrow_mut().set_key_quota(0);
    assert_eq!(world.run_request(&transfer), "refused_by_ledger");
    // That release does not record the deadlines of the keys that it sends.
    world.load_machine().journal.database.execute("DELETE FROM sent_keys", []).unwrap();
    world.network.borrow_mut().set_key_quota(1000);
    world.network.borrow_mut().set_frozen(get_address(2), true);
    assert_eq!(world.run_request(&world.build_request(Kind::Sponsored, 100)), "failed");
    world.network.borrow_mut().set_frozen(get_address(2), false);
    let status = world.run_request(&transfer);
    assert_ne!(status, "executed", "known issue: the final failure of the quote is retried");
    assert_eq!(status, "possible_repeat");
}
