//! Options that spare a run some work do not make it repeat a payment, or hide a cause.

use tilbury_ledger::fixture::PAYMENT_ASSET;
use tilbury_types::Leg;

use super::cases::{INVOICES, build_refund};
use super::world::{World, build_rows, build_transfer, get_address, parse_name};

#[test]
fn deadline_continues_a_batch_of_release_0_3_without_its_journal() {
    for has_used_key in [false, true] {
        let mut world = World::new(0);
        (1..20).for_each(|amount| world.execute_old_row("december", &Leg::Transfer(build_transfer((4, amount, "")))));
        world.execute_old_row("january", &Leg::Transfer(build_transfer(INVOICES[0])));
        world.config.deadline_s = Some((world.network.borrow().time_ms / 1000) as u32 + 3600);
        if has_used_key {
            world.assert_payment("order", &[(4, 100, "")], "paid");
            world.replace_journal(None);
        }
        let payment_count = world.list_payments().len();
        world.has_token = true;
        world.assert_payment("january", &INVOICES[..2], "possible_repeat");
        world.replace_journal(None);
        world.has_token = false;
        world.pay_batch("january", &INVOICES[..2]).unwrap();
        assert_eq!(world.list_payments()[payment_count..], [build_transfer(INVOICES[1])]);
    }
}

#[test]
fn deadline_reads_three_receipts_of_an_account_that_started_with_a_key() {
    let mut world = World::new(0);
    world.config.deadline_s = Some((world.network.borrow().time_ms / 1000) as u32 + 3600);
    world.config.max_part_length = 50;
    world.pay_batch("payroll", &Vec::from_iter((1..=100).map(|amount| (1, amount, "")))).unwrap();
    world.network.borrow_mut().append_block(0, Vec::new());
    world.replace_journal(None);
    world.assert_payment("order", &INVOICES[..1], "paid");
    let receipts = world.copy_journal().list_receipts_after(0).unwrap();
    assert_eq!(Vec::from_iter(receipts.iter().map(|receipt| receipt.sequence)), [1, 49, 50, 101]);
}

#[test]
fn unpayable_fees_are_reported_without_the_balance_check() {
    for fee_count in [0, 1] {
        let mut world = World::new(0);
        let get_account = |world: &World| world.network.borrow().ledger.get_account(&get_address(0)).unwrap();
        world.assert_payment("first", &[(1, 5, "")], "paid");
        let amount = get_account(&world).get_balance(PAYMENT_ASSET).0 - 1 - fee_count;
        world.assert_payment("withdrawal", &[(1, amount, "")], "paid");
        let receipt_count = world.network.borrow().receipts.len();
        world.config.is_balance_checked = false;
        world.assert_payment("january", &INVOICES[..2], "insufficient_funds");
        assert_eq!(world.network.borrow().receipts.len(), receipt_count + fee_count as usize);
    }
}

#[test]
fn ledger_skips_the_refunds_of_a_cancelled_file_that_no_payer_submits() {
    for (row_count, executed_count, is_cancelled) in
        [(0, 0, true), (1, 0, true), (1, 1, true), (0, 0, false), (1, 1, false)]
    {
        let (mut world, original_id) = World::create_issuer();
        let rows = [build_rows(&INVOICES[..row_count]), build_refund(original_id, 30)].concat();
        let file = world.build_file(parse_name("returns"), rows).unwrap();
        let mut first_transactions = file.clone();
        first_transactions.transactions.truncate(file.transactions.len() - 1 - row_count + executed_count);
        world.send_raw_file(&first_transactions);
        world.run_until_idle();
        if is_cancelled {
            world.execute_rows(parse_name("returns"), vec![Leg::Cancel { fee_asset: PAYMENT_ASSET }.into()]).unwrap();
        }
        world.send_raw_file(&file);
        world.run_until_idle();
        assert_eq!(world.list_payments().len(), executed_count + usize::from(!is_cancelled));
    }
}

#[test]
fn join_refuses_refund_rows_that_their_cancellation_could_not_revoke() {
    let (mut world, original_id) = World::create_issuer();
    let refunds = world.build_file(parse_name("returns"), build_refund(original_id, 30)).unwrap();
    let mut files = [world.build_file(parse_name("order"), build_rows(&INVOICES[..1])).unwrap(), refunds];
    files.iter_mut().flat_map(|file| &mut file.transactions).for_each(|transaction| transaction.signatures.clear());
    let [mut first, second] = files;
    assert!(matches!(first.join_file(&second), Err(crate::TransactionFileError::JoinedRefunds)));
}

#[test]
fn asset_is_not_handed_over_to_a_small_order_key() {
    let action = tilbury_types::GovernanceAction::SetIssuer(PAYMENT_ASSET, tilbury_types::Address([0; 32]));
    let rows = vec![crate::row::build_issuer_leg(PAYMENT_ASSET, action).into()];
    World::create_issuer().0.assert_rows(parse_name(""), rows, "small_order_key");
}

#[test]
fn cancellation_revokes_a_signed_file_without_a_batch() {
    // The file is unsent, in flight or executed at the time of the cancellation.
    for (is_sent, is_executed) in [(false, false), (true, false), (true, true)] {
        let mut world = World::new(0);
        let file = world.build_file(parse_name(""), build_rows(&INVOICES[..1])).unwrap();
        if is_sent {
            world.start_payer(parse_name(""), file.list_rows(), Some(file.clone()));
            let transaction = world.intercept_transaction();
            world.network.borrow_mut().append_block(0, Vec::from_iter(is_executed.then_some(transaction)));
        }
        world.machine_index = 1;
        let name = parse_name(&file.find_revocation_name().unwrap());
        world.execute_rows(name, vec![Leg::Cancel { fee_asset: PAYMENT_ASSET }.into()]).unwrap();
        world.send_raw_file(&file);
        world.run_until_idle();
        assert_eq!(world.list_payments().len(), usize::from(is_executed));
        for machine_index in [0, 2] {
            world.machine_index = machine_index;
            let outcome = world.submit_file(&file);
            assert!(!outcome.as_ref().is_err_and(crate::PayError::is_unresolved), "{outcome:?}");
            assert_eq!(super::cases::describe_outcome(outcome), if is_executed { "paid" } else { "cancelled" });
        }
    }
}
