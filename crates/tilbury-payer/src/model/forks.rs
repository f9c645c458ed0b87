//! Journals with the results of an abandoned fork. Two worlds with one seed are forks of one chain.

use super::cases::{INVOICES, PAID};
use super::network::DAY_MS;
use super::world::World;

/// Gives `world` the journal of `abandoned_world`, after the keys of both have expired.
fn import_journal(world: &mut World, abandoned_world: &mut World) {
    world.network.borrow_mut().append_block(20 * DAY_MS, Vec::new());
    world.replace_journal(Some(abandoned_world.copy_journal()));
}

#[test]
fn batch_whose_sequence_numbers_the_journal_has_from_another_fork_is_not_paid_again() {
    let (mut abandoned_world, mut world) = (World::new(0), World::new(0));
    abandoned_world.assert_payment("abandoned", &INVOICES[..1], "paid");
    world.assert_payment("continuing", &INVOICES[1..2], "paid");
    import_journal(&mut world, &mut abandoned_world);
    world.assert_payment("continuing", &INVOICES[1..2], "other_fork");
    world.assert_payment("abandoned", &INVOICES[..1], "other_fork");
    assert_eq!(world.list_payments().len(), 1);
}

#[test]
fn every_retained_receipt_of_a_batch_is_compared() {
    let payments = [2, 3, 4, 5, 6, 7, 8].map(|index| (index, 100, "salary"));
    // The receipt at index 0 is that of the account's upgrade.
    for index in 1..=payments.len() {
        let mut world = World::new(0);
        world.pay_batch("january", &payments).unwrap();
        world.assert_payment("later", &[(9, 1, "")], "paid");
        let mut network = world.network.borrow_mut();
        network.append_block(0, Vec::new());
        (network.receipts[index].receipt.id.0, network.pruned_count) = ([0; 32], index / 2);
        drop(network);
        world.assert_payment("january", &payments, "other_fork");
    }
}

#[test]
fn row_that_expired_only_on_the_abandoned_fork_is_not_paid_again() {
    let (mut abandoned_world, mut world) = (World::new(0), World::new(0));
    abandoned_world.assert_payment("common", &INVOICES[2..], "paid");
    world.assert_payment("common", &INVOICES[2..], "paid");
    abandoned_world.network.borrow_mut().signing_delay_ms = 120_000;
    abandoned_world.assert_payment("january", &INVOICES[..1], "never_executed");
    world.assert_payment("january", &INVOICES[..1], "paid");
    import_journal(&mut world, &mut abandoned_world);
    world.assert_payment("january", &INVOICES[..1], "paid");
    assert_eq!(world.list_payments().len(), 2);
}

#[test]
fn pruned_receipts_are_not_reported_as_a_fork() {
    let mut world = World::new(0);
    world.assert_payment("january", &INVOICES, PAID);
    world.network.borrow_mut().append_block(20 * DAY_MS, Vec::new());
    world.network.borrow_mut().prune_receipts(DAY_MS);
    world.assert_payment("january", &INVOICES, PAID);
    assert_eq!(world.list_payments().len(), INVOICES.len());
}

#[test]
fn journal_of_an_abandoned_fork_is_refused_after_the_receipts_are_pruned() {
    let (mut abandoned_world, mut world) = (World::new(0), World::new(0));
    abandoned_world.assert_payment("abandoned", &INVOICES[..1], "paid");
    world.assert_payment("continuing", &INVOICES[1..2], "paid");
    import_journal(&mut world, &mut abandoned_world);
    world.network.borrow_mut().prune_receipts(DAY_MS);
    world.assert_payment("abandoned", &INVOICES[..1], "other_fork");
    world.assert_payment("continuing", &INVOICES[1..2], "other_fork");
}
