//! Expected failures for the payer's defects in `docs/known-issues.md`.

use tilbury_ledger::fixture::PAYMENT_ASSET;
use tilbury_types::Leg;

use super::cases::build_refund;
use super::world::{World, parse_name};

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
