//! Runs with a slow signer, a lagging clock or a paused process.

use std::collections::BTreeSet;

use tilbury_ledger::fixture::{PAYMENT_ASSET, derive_account_key, derive_authority_key};
use tilbury_types::{Action, Amount, AssetFees, Compound, GovernanceAction, GovernanceRequest, STAKING_ASSET};

use super::cases::{INVOICES, PAID, describe_outcome};
use super::network::DAY_MS;
use super::world::{World, build_rows, parse_name};
use crate::funds::Fees;

#[test]
fn file_is_paid_by_a_signer_that_needs_many_validity_periods() {
    let mut world = World::new(0);
    world.network.borrow_mut().signing_delay_ms = world.config.validity.as_millis() as u64 / 2;
    let payments = Vec::from_iter((1..=40).map(|amount| (2, amount, "")));
    world.assert_payment("payroll.csv", &payments, &["paid"; 40].join(" "));
    assert_eq!(world.list_payments().len(), payments.len());
}

#[test]
fn file_is_paid_with_a_clock_that_is_behind_by_more_than_the_validity() {
    let mut world = World::new(0);
    world.network.borrow_mut().clock_lag_ms = 2 * world.config.validity.as_millis() as u64;
    world.assert_payment("payroll.csv", &INVOICES, PAID);
    assert_eq!(world.list_payments().len(), INVOICES.len());
}

fn raise_fee(world: &World, fee: u64) {
    let fees = AssetFees { fee: Amount(fee), account_price: Amount(0) };
    let request =
        GovernanceRequest { fee_asset: STAKING_ASSET, action: GovernanceAction::SetFees(PAYMENT_ASSET, fees) };
    world.network.borrow_mut().execute_action(&derive_authority_key(), Action::Governance(request.into()));
    world.network.borrow_mut().append_block(DAY_MS, Vec::new());
}

#[test]
fn order_that_was_checked_against_outdated_fees_pays_no_high_one() {
    let world = World::new(0);
    let fees = Fees::from_state(world.network.borrow().ledger.get_finalized_state().get_governance(), &world.config);
    let mut compound = Compound::new(None, vec![build_rows(&INVOICES).remove(0).leg]);
    fees.limit_fees(&mut compound);
    for _ in 0..2 {
        world.network.borrow_mut().execute_action(&derive_account_key(0), compound.clone().into());
        assert_eq!(world.network.borrow().receipts.len(), 1);
        raise_fee(&world, 40_000);
        // A rise applies after ten minutes without a stall.
        (0..12).for_each(|_| world.advance_time(55_000));
    }
}

#[test]
fn fee_that_rose_during_a_pause_at_any_step_stops_the_run() {
    let mut counts_at_refusal = BTreeSet::new();
    for step_count in 0.. {
        let mut world = World::new(0);
        let slot = world.start_payer(parse_name("january"), build_rows(&INVOICES), None);
        (0..step_count).for_each(|_| world.run_step());
        if slot.borrow().is_some() {
            break;
        }
        let payment_count = world.list_payments().len();
        raise_fee(&world, 1_000_000_000);
        let status = describe_outcome(world.await_process(&slot));
        assert_eq!(world.list_payments().len(), payment_count, "step_count {step_count}, status {status}");
        if status == "high_fee" {
            counts_at_refusal.insert(payment_count);
        }
    }
    assert_eq!(counts_at_refusal, BTreeSet::from([0, 2]), "expected high_fee before each of the two parts");
}

#[test]
fn upgrade_succeeds_if_a_concurrent_run_stores_its_receipt_first() {
    let mut world = World::new(0);
    let slot = world.start_payer(parse_name("january"), build_rows(&INVOICES[..1]), None);
    world.await_submission();
    let mut network = world.network.borrow_mut();
    let (upgrade, key) = (network.in_flight.remove(0), network.key.clone());
    // An equal transaction of the concurrent run uses the key, after a payment without one.
    let mut other_upgrade = upgrade.clone();
    other_upgrade.body.salt += 1;
    network.execute_action(&key, Action::Transfer(super::world::build_transfer(INVOICES[1])));
    network.append_block(0, vec![other_upgrade, upgrade]);
    network.max_update_length = 1;
    let receipts = network.receipts.clone();
    drop(network);
    world.load_machine().journal.insert_receipts(&receipts).unwrap();
    assert_eq!(describe_outcome(world.await_process(&slot)), "paid");
}
