//! Expected failures for the payer's defects in `docs/known-issues.md`.

use tilbury_ledger::fixture::PAYMENT_ASSET;
use tilbury_types::Leg;

use super::cases::{INVOICES, build_refund, describe_outcome};
use super::world::{World, build_transfer, get_address, parse_name};

/// A run with `deadline_s` reads no history, and a receipt of release 0.3.0 has no key.
#[test]
#[should_panic(expected = "known issue: deadline_s repeats a payment of release 0.3.0")]
fn known_issue_deadline_repeats_a_batch_of_release_0_3_without_its_journal() {
    let mut world = World::new(0);
    world.execute_old_row("january", &Leg::Transfer(build_transfer(INVOICES[0])));
    world.config.deadline_s = Some((world.network.borrow().time_ms / 1000) as u32 + 3600);
    let outcome = world.pay_batch("january", &INVOICES[..1]);
    let payment_count = world.list_payments().len();
    assert!(payment_count <= 1, "known issue: deadline_s repeats a payment of release 0.3.0: {outcome:?}");
}

/// Each refund row has its own key, which the cancellation does not use.
#[test]
#[should_panic(expected = "known issue: the ledger executes a refund row of a cancelled file")]
fn known_issue_refund_rows_of_a_cancelled_file_execute() {
    let (mut world, original_id) = World::create_issuer();
    let file = world.build_file(parse_name("returns"), build_refund(original_id, 30)).unwrap();
    world.execute_rows(parse_name("returns"), vec![Leg::Cancel { fee_asset: PAYMENT_ASSET }.into()]).unwrap();
    world.send_raw_file(&file);
    world.run_until_idle();
    assert!(world.list_payments().is_empty(), "known issue: the ledger executes a refund row of a cancelled file");
}

/// A transaction whose fees exceed the balance has no receipt, so it expires.
#[test]
#[should_panic(expected = "known issue: a row with an unpayable fee ends as never_executed")]
fn known_issue_unpayable_fees_are_not_reported_without_the_balance_check() {
    let mut world = World::new(0);
    let get_balance = |world: &World| {
        world.network.borrow().ledger.get_account(&get_address(0)).unwrap().get_balance(PAYMENT_ASSET).0
    };
    world.assert_payment("first", &[(1, 5, "")], "paid");
    world.assert_payment("withdrawal", &[(1, get_balance(&world) - 1, "")], "paid");
    assert_eq!(get_balance(&world), 0);
    world.config.is_balance_checked = false;
    let status = describe_outcome(world.pay_batch("january", &INVOICES[..1]));
    assert_eq!(status, "insufficient_funds", "known issue: a row with an unpayable fee ends as {status}");
}
