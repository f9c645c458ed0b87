//! Reruns that must pay nothing twice, and report nothing false, after an edit, an outage or a change of options.

use tilbury_ledger::fixture::{PAYMENT_ASSET, derive_account_key, derive_owner_key};
use tilbury_types::{
    Action, Compound, GovernanceAction, IdempotencyKey, KeyId, Leg, Stake, StakingAction, Transaction, Transfer,
};

use super::cases::{INVOICES, PAID, build_refund, describe_outcome};
use super::network::DAY_MS;
use super::world::{World, build_rows, build_transfer, get_address, parse_name};
use crate::row::build_issuer_leg;
use crate::{BatchName, Row, build_deposit_rows};

impl World {
    pub(super) fn set_deadline(&mut self, lifetime_ms: u64) {
        self.config.deadline_s = Some(((self.network.borrow().time_ms + lifetime_ms) / 1000) as u32);
    }

    pub(super) fn advance_time(&self, delay_ms: u64) {
        self.network.borrow_mut().append_block(delay_ms, Vec::new());
    }

    pub(super) fn await_submission(&mut self) {
        while self.network.borrow().in_flight.is_empty() {
            self.run_step();
        }
    }

    /// Kills the running process once it has submitted a transaction, and returns that undelivered.
    pub(super) fn intercept_transaction(&mut self) -> Transaction {
        self.await_submission();
        self.kill_processes();
        self.network.borrow_mut().in_flight.remove(0)
    }

    pub(super) fn interrupt_run(&mut self, name: BatchName, rows: Vec<Row>) -> Transaction {
        self.start_payer(name, rows, None);
        self.intercept_transaction()
    }

    pub(super) fn use_first_key(&mut self) {
        self.assert_payment("first key", &[(9, 1, "")], "paid");
    }
}

#[test]
fn edit_of_a_paid_refund_cell_is_a_conflict() {
    for (old_index, new_index) in [(0, 1), (1, 0), (1, 2)] {
        let (mut world, id) = World::create_issuer();
        let other_id = world.network.borrow().other_receipts[0].receipt.id;
        let versions = [build_rows(&[(1, 30, "")]), build_refund(id, 30), build_refund(other_id, 30)];
        world.assert_rows(parse_name("returns"), versions[old_index].clone(), "paid");
        world.assert_rows(parse_name("returns"), versions[new_index].clone(), "conflict");
        let both_rows = [&versions[old_index][..], &versions[new_index]].concat();
        world.assert_rows(parse_name("returns"), both_rows, "paid paid");
    }
}

#[test]
fn edit_of_a_refund_cell_in_flight_is_a_conflict() {
    for old_index in [0, 1] {
        let (mut world, id) = World::create_issuer();
        let versions = [build_rows(&[(1, 30, "")]), build_refund(id, 30)];
        world.use_first_key();
        world.interrupt_run(parse_name("returns"), versions[old_index].clone());
        world.assert_rows(parse_name("returns"), versions[1 - old_index].clone(), "conflict");
        world.advance_time(DAY_MS);
        world.assert_rows(parse_name("returns"), versions[1 - old_index].clone(), "paid");
    }
}

#[test]
fn row_that_was_paid_by_hand_during_an_outage_is_not_paid_again() {
    let mut world = World::new(0);
    world.assert_payment("december", &INVOICES, PAID);
    world.network.borrow_mut().is_unreachable = true;
    world.assert_payment("january", &INVOICES, "chain_unavailable");
    world.network.borrow_mut().is_unreachable = false;
    world.assert_payment("", &INVOICES[..1], "paid");
    world.assert_payment("january", &INVOICES, "possible_repeat");
    world.assert_payment("january", &INVOICES[1..], "paid paid");
}

#[test]
fn cancellation_revokes_a_refund_row_in_flight() {
    let (mut world, id) = World::create_issuer();
    world.use_first_key();
    let transaction = world.interrupt_run(parse_name("returns"), build_refund(id, 30));
    world.execute_rows(parse_name("returns"), vec![Leg::Cancel { fee_asset: PAYMENT_ASSET }.into()]).unwrap();
    world.network.borrow_mut().append_block(0, vec![transaction]);
    assert_eq!(world.list_payments().len(), 1);
}

#[test]
fn run_with_a_deadline_skips_no_key() {
    let mut world = World::new(0);
    world.set_deadline(30_000);
    world.interrupt_run(parse_name("payouts"), build_rows(&INVOICES[..1]));
    world.set_deadline(DAY_MS);
    world.machine_index = 2;
    ["a", "b", "c"].into_iter().for_each(|name| world.assert_payment(name, &[(9, 1, "")], "paid"));
    for machine_index in [0, 1] {
        world.machine_index = machine_index;
        world.assert_payment("payouts", &INVOICES[..2], "paid paid");
    }
    assert_eq!(world.list_payments().len(), 5);
}

#[test]
fn corrected_deposit_mints_if_the_first_one_fails_during_its_run() {
    let ((mut world, _), name) = (World::create_issuer(), BatchName::Deposit("W1".into()));
    let build_rows = |index| build_deposit_rows(build_transfer((index, 500, "W1")));
    world.use_first_key();
    world.network.borrow_mut().set_frozen(get_address(2), true);
    let transaction = world.interrupt_run(name.clone(), build_rows(2));
    let slot = world.start_payer(name, build_rows(3), None);
    world.await_submission();
    world.network.borrow_mut().append_block(0, vec![transaction]);
    assert_eq!(describe_outcome(world.await_process(&slot)), "paid paid");
}

#[test]
fn renamed_file_with_a_deadline_is_refused() {
    let mut world = World::new(0);
    world.set_deadline(DAY_MS);
    world.assert_payment("inbox.csv", &INVOICES, PAID);
    for machine_index in [0, 1] {
        world.machine_index = machine_index;
        world.assert_payment("processed.csv", &INVOICES, "possible_repeat");
    }
}

#[test]
fn unnamed_payment_does_not_repeat_a_recent_one_of_another_journal() {
    let mut world = World::new(0);
    world.assert_payment("order", &INVOICES[1..2], "paid");
    (0..2).for_each(|_| world.assert_payment("", &INVOICES[..1], "paid"));
    world.machine_index = 1;
    world.assert_payment("", &INVOICES[..1], "possible_repeat");
    world.assert_payment("", &INVOICES[1..2], "paid");
    world.assert_payment("", &INVOICES[..1], "possible_repeat");
    world.advance_time(2 * DAY_MS);
    world.assert_payment("", &INVOICES[..1], "paid");
}

#[test]
fn accepted_gap_covers_only_its_batch() {
    let mut world = World::new(0);
    world.assert_payment("january", &INVOICES, PAID);
    world.advance_time(20 * DAY_MS);
    world.network.borrow_mut().prune_receipts(DAY_MS);
    (world.machine_index, world.config.accepts_history_gap) = (1, true);
    world.assert_payment("february", &INVOICES[..1], "paid");
    world.config.accepts_history_gap = false;
    world.assert_payment("february", &INVOICES, PAID);
    world.assert_payment("january", &INVOICES, "history_gap");
}

#[test]
fn possible_repeat_names_every_row_that_a_confirmation_would_pay() {
    let mut world = World::new(0);
    world.refuse_batch("january", &INVOICES);
    world.assert_payment("urgent", &[INVOICES[0], INVOICES[2]], "paid paid");
    let message = world.pay_batch("january", &INVOICES).unwrap_err().to_string();
    assert_eq!([2, 3, 4].map(|number| message.contains(&format!("line {number}"))), [true, false, true], "{message}");
}

#[test]
fn failure_under_a_deadline_is_final_with_any_options() {
    for lifetime_ms in [3_600_000, 10 * DAY_MS] {
        let mut world = World::new(0);
        world.set_deadline(lifetime_ms);
        world.fail_first_invoice("order");
        for (machine_index, deadline_s) in [(0, world.config.deadline_s), (0, None), (1, None)] {
            (world.machine_index, world.config.deadline_s) = (machine_index, deadline_s);
            world.assert_payment("order", &INVOICES, "failed paid paid");
            world.assert_payment("order", &[(2, 101, "INV-1"), INVOICES[1], INVOICES[2]], "conflict");
        }
    }
}

#[test]
fn staking_receipt_with_a_deadline_is_not_taken_for_another_action() {
    let mut world = World::new(0);
    world.network.borrow_mut().key = derive_owner_key(0);
    world.advance_time(0);
    world.set_deadline(DAY_MS);
    let (bond, unbond) = (StakingAction::Bond(Stake(5)), StakingAction::Unbond(Stake(3)));
    for (machine_index, action, expected) in
        [(0, &bond, "paid"), (0, &bond, "paid"), (1, &unbond, "conflict"), (1, &bond, "paid")]
    {
        world.machine_index = machine_index;
        world.assert_rows(parse_name("rebalance"), vec![Leg::Staking(action.clone()).into()], expected);
    }
}

#[test]
fn run_with_a_deadline_reads_the_journal_of_the_former_chain() {
    let mut former_world = World::new(0);
    former_world.set_deadline(3_600_000);
    former_world.assert_payment("order", &INVOICES, PAID);
    let deadline_s = former_world.config.deadline_s;
    let mut world = former_world.start_next_chain(1, Vec::new());
    world.config.deadline_s = deadline_s;
    world.assert_payment("order", &INVOICES, "possible_repeat");
    world.set_deadline(DAY_MS);
    world.assert_payment("order", &INVOICES, "possible_repeat");
    world.assert_payment("next order", &INVOICES, PAID);
}

#[test]
fn unnamed_file_of_several_transactions_can_be_submitted_again() {
    let (mut world, _) = World::create_issuer();
    let build_row =
        |index| build_issuer_leg(PAYMENT_ASSET, GovernanceAction::Freeze(PAYMENT_ASSET, get_address(index)));
    let file = world.build_file(BatchName::Unnamed, Vec::from([2, 3, 4].map(|it| build_row(it).into()))).unwrap();
    assert!(file.transactions.len() > 1);
    for machine_index in [0, 0, 1] {
        world.machine_index = machine_index;
        assert_eq!(describe_outcome(world.submit_file(&file)), PAID);
    }
}

/// Returns the signed transaction that joins `INVOICES[..row_count]` of the batch `name` with another batch.
fn build_joined_file(world: &mut World, name: &str, row_count: usize) -> crate::TransactionFile {
    let mut files = [(name, &INVOICES[..row_count]), ("other", &INVOICES[2..])]
        .map(|(name, payments)| world.build_file(parse_name(name), build_rows(payments)).unwrap());
    files.iter_mut().flat_map(|file| &mut file.transactions).for_each(|transaction| transaction.signatures.clear());
    let ([mut file, other_file], key) = (files, world.network.borrow().key.clone());
    file.join_file(&other_file).unwrap();
    file.sign_transactions(key.get_address(), |message| Ok(key.sign(message))).unwrap();
    file
}

#[test]
fn joined_transaction_is_reported_as_paid_after_an_earlier_row_of_its_batch() {
    let mut world = World::new(0);
    world.assert_payment("payouts", &INVOICES[..1], "paid");
    let file = build_joined_file(&mut world, "payouts", 2);
    assert_eq!(describe_outcome(world.submit_file(&file)), "paid paid");
}

#[test]
fn joined_transaction_is_not_reported_as_paid_during_an_outage_if_its_row_was_paid_alone() {
    let mut world = World::new(0);
    let file = build_joined_file(&mut world, "payouts", 1);
    world.assert_payment("payouts", &INVOICES[..1], "paid");
    world.network.borrow_mut().is_unreachable = true;
    assert_eq!(describe_outcome(world.submit_file(&file)), "chain_unavailable");
}

#[test]
fn unnamed_joined_transaction_is_sent_again() {
    let mut world = World::new(0);
    world.use_first_key();
    let file = build_joined_file(&mut world, "", 1);
    world.start_payer(BatchName::Unnamed, file.list_rows(), Some(file.clone()));
    world.intercept_transaction();
    assert_eq!(describe_outcome(world.submit_file(&file)), "paid");
}

#[test]
fn failure_of_the_journal_after_a_submission_is_no_refusal() {
    let mut world = World::new(0);
    world.use_first_key();
    let slot = world.start_payer(parse_name("order"), build_rows(&INVOICES[..1]), None);
    world.await_submission();
    world.load_machine().journal.database.pragma_update(None, "query_only", true).unwrap();
    let error = world.await_process(&slot).unwrap_err();
    assert_eq!((error.get_code(), error.is_unresolved()), ("storage_failed", true));
}

#[test]
fn interrupted_freeze_is_sent_again_after_a_later_action() {
    let (mut world, _) = World::create_issuer();
    let [freeze, unfreeze] = [GovernanceAction::Freeze, GovernanceAction::Unfreeze].map(|build_action| {
        vec![Row::from(build_issuer_leg(PAYMENT_ASSET, build_action(PAYMENT_ASSET, get_address(2))))]
    });
    let transaction = world.interrupt_run(BatchName::Unnamed, freeze.clone());
    world.network.borrow_mut().append_block(0, vec![transaction]);
    for (machine_index, rows) in [(1, unfreeze), (0, freeze)] {
        world.machine_index = machine_index;
        world.assert_rows(BatchName::Unnamed, rows, "paid");
    }
    world.assert_payment("", &INVOICES[..1], "failed");
}

#[test]
fn run_whose_key_has_pruned_receipts_ends_at_its_timeout() {
    let mut world = World::new(0);
    world.set_deadline(10 * DAY_MS);
    world.assert_payment("order", &INVOICES[..1], "paid");
    world.advance_time(2 * DAY_MS);
    world.network.borrow_mut().prune_receipts(DAY_MS);
    (world.machine_index, world.config.timeout) = (1, std::time::Duration::from_secs(5));
    let expiry_ms = world.network.borrow().time_ms + world.config.validity.as_millis() as u64;
    world.assert_payment("order", &INVOICES[..1], "unknown");
    assert!(world.network.borrow().time_ms < expiry_ms);
}

#[test]
fn file_continues_after_a_part_has_expired_behind_its_own_quota() {
    let mut world = World::new(0);
    world.use_first_key();
    let slot = world.start_payer(parse_name("payroll"), build_rows(&INVOICES), None);
    world.await_submission();
    let time_ms = world.network.borrow().time_ms;
    world.network.borrow_mut().rate_limit_end_ms = time_ms + 200_000;
    assert_eq!(describe_outcome(world.await_process(&slot)), PAID);
}

#[test]
fn file_with_a_deadline_can_be_built_again_after_a_refusal_on_another_machine() {
    let mut world = World::new(0);
    world.set_deadline(3_600_000);
    for (quota, expected) in [(0, "refused_by_ledger"), (1000, "paid")] {
        world.network.borrow_mut().set_key_quota(quota);
        world.machine_index = 0;
        let file = world.build_file(parse_name("order"), build_rows(&INVOICES[..1])).unwrap();
        world.machine_index = 1;
        assert_eq!(describe_outcome(world.submit_file(&file)), expected);
    }
}

#[test]
fn file_with_a_deadline_pays_a_new_row_after_a_failed_one_is_removed() {
    let mut world = World::new(0);
    world.set_deadline(DAY_MS);
    world.fail_first_invoice("payroll");
    world.assert_payment("payroll", &[INVOICES[1], INVOICES[2], (INVOICES[0].0, 77, "new")], "conflict");
    world.assert_payment("payroll", &[INVOICES[1], INVOICES[2], (8, 77, "new")], PAID);
}

#[test]
fn failure_under_a_distant_deadline_at_midnight_is_final() {
    let mut world = World::new(0);
    let time_ms = world.network.borrow().time_ms;
    world.set_deadline(10 * DAY_MS - time_ms % DAY_MS);
    world.fail_first_invoice("order");
    world.config.deadline_s = None;
    let _ = world.pay_batch("order", &INVOICES);
    assert_eq!(world.list_payments().len(), 2);
}

#[test]
fn order_with_a_deadline_hides_no_recent_payment_of_another_journal() {
    let mut world = World::new(0);
    world.use_first_key();
    world.assert_payment("", &INVOICES[..1], "paid");
    world.machine_index = 1;
    world.set_deadline(DAY_MS);
    world.assert_payment("order", &INVOICES[1..2], "paid");
    world.config.deadline_s = None;
    world.assert_payment("", &INVOICES[..1], "possible_repeat");
}

#[test]
fn outage_does_not_make_last_month_a_repetition() {
    for (manual_count, expected) in [(0, PAID), (1, "possible_repeat")] {
        let mut world = World::new(0);
        world.assert_payment("january", &INVOICES, PAID);
        world.advance_time(30 * DAY_MS);
        (world.machine_index, world.network.borrow_mut().is_unreachable) = (1, true);
        world.assert_payment("february", &INVOICES, "chain_unavailable");
        world.network.borrow_mut().is_unreachable = false;
        (0..manual_count).for_each(|_| world.assert_payment("", &INVOICES[..1], "paid"));
        world.advance_time(DAY_MS);
        world.assert_payment("february", &INVOICES, expected);
    }
}

#[test]
fn renamed_file_does_not_repeat_a_row_as_a_refund() {
    let (mut world, id) = World::create_issuer();
    world.assert_payment("first.csv", &[(1, 30, "")], "paid");
    world.assert_rows(parse_name("second.csv"), build_refund(id, 30), "possible_repeat");
}

#[test]
fn pruned_history_does_not_stop_a_file_with_a_deadline() {
    let mut world = World::new(0);
    world.use_first_key();
    world.advance_time(30 * DAY_MS);
    world.network.borrow_mut().prune_receipts(21 * DAY_MS);
    world.machine_index = 1;
    world.set_deadline(DAY_MS);
    world.assert_payment("payroll.csv", &INVOICES, PAID);
}

#[test]
fn outage_does_not_make_a_recent_batch_of_another_machine_a_repetition() {
    let mut world = World::new(0);
    world.assert_payment("january", &INVOICES, PAID);
    world.advance_time(5000);
    (world.machine_index, world.network.borrow_mut().is_unreachable) = (1, true);
    world.assert_payment("february", &INVOICES, "chain_unavailable");
    world.network.borrow_mut().is_unreachable = false;
    world.assert_payment("february", &INVOICES, PAID);
}

#[test]
fn clock_that_is_set_back_hides_no_payment_since_an_outage() {
    for (boot_count, correction_ms) in [(0, 3 * DAY_MS), (1, 1_800_000)] {
        let mut world = World::new(0);
        world.network.borrow_mut().is_unreachable = true;
        world.assert_payment("january", &INVOICES, "chain_unavailable");
        (world.machine_index, world.network.borrow_mut().is_unreachable) = (1, false);
        world.assert_payment("", &INVOICES[..1], "paid");
        world.advance_time(4 * DAY_MS);
        (world.machine_index, world.network.borrow_mut().boot_count) = (0, boot_count);
        world.network.borrow_mut().clock_lag_ms = correction_ms;
        world.assert_payment("january", &INVOICES, "possible_repeat");
    }
}

#[test]
fn row_that_was_paid_by_hand_after_a_kill_at_any_step_is_not_paid_again() {
    for step_count in 1.. {
        let mut world = World::new(0);
        world.start_payer(parse_name("january"), build_rows(&INVOICES), None);
        (0..step_count).for_each(|_| world.run_step());
        if !world.list_payments().is_empty() {
            break;
        }
        world.kill_processes();
        world.network.borrow_mut().in_flight.clear();
        world.machine_index = 1;
        world.assert_payment("", &INVOICES[..1], "paid");
        world.advance_time(DAY_MS);
        world.machine_index = 0;
        world.assert_payment("january", &INVOICES, "possible_repeat");
        world.assert_payment("january", &INVOICES[1..], "paid paid");
        world.assert_payment("january", &INVOICES, "possible_repeat");
    }
}

impl World {
    /// Removes from the journal what release 0.4.0 does not record of its refunds.
    fn clear_file_refunds(&mut self) {
        self.load_machine()
            .journal
            .database
            .execute_batch("DELETE FROM file_refunds; DELETE FROM attributed_refunds")
            .unwrap();
    }
}

#[test]
fn edit_of_a_refund_cell_that_another_journal_or_release_0_4_has_paid_is_refused() {
    for (version_index, machine_index) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let (mut world, id) = World::create_issuer();
        let other_id = world.network.borrow().other_receipts[0].receipt.id;
        let edited_rows = [build_rows(&[(1, 30, "")]), build_refund(other_id, 30)][version_index].clone();
        world.assert_rows(parse_name("returns"), build_refund(id, 30), "paid");
        world.clear_file_refunds();
        world.machine_index = machine_index;
        world.assert_rows(parse_name("returns"), edited_rows.clone(), "possible_repeat");
        world.assert_rows(parse_name("returns"), [build_refund(id, 30), edited_rows].concat(), "paid paid");
    }
}

#[test]
fn refund_stops_no_row_that_cannot_be_its_edit() {
    let (mut world, id) = World::create_issuer();
    world.assert_rows(BatchName::Refund { original_id: id, number: 1 }, build_refund(id, 30), "paid");
    world.assert_payment("bonus", &[(1, 30, "")], "paid");
    let transfer = Transfer { recipient: world.network.borrow().key.get_address(), ..build_transfer((0, 30, "")) };
    let later_id = world.network.borrow_mut().execute_action(&derive_account_key(1), Action::Transfer(transfer));
    world.machine_index = 1;
    world.assert_rows(parse_name("returns"), build_refund(later_id, 30), "paid");
}

#[test]
fn cancellation_waits_for_a_refund_row_that_release_0_4_has_in_flight() {
    let (mut world, id) = World::create_issuer();
    world.use_first_key();
    let mut transaction = world.interrupt_run(parse_name("returns"), build_refund(id, 30));
    let Action::Compound(compound) = &mut transaction.body.action else { unreachable!() };
    assert!(compound.unless_key.take().is_some());
    world.clear_file_refunds();
    world.execute_rows(parse_name("returns"), vec![Leg::Cancel { fee_asset: PAYMENT_ASSET }.into()]).unwrap();
    world.network.borrow_mut().append_block(0, vec![transaction]);
    assert_eq!(world.list_payments().len(), 1);
}

#[test]
fn file_is_revocable_only_if_it_continues_the_expected_key() {
    let (mut world, id) = World::create_issuer();
    world.assert_payment("order", &[(9, 1, "")], "paid");
    let rows = [build_rows(&[(9, 1, "")]), build_rows(&INVOICES), build_refund(id, 30)].concat();
    let file = world.build_file(parse_name("order"), rows).unwrap();
    assert_eq!([0, 1, 2].map(|key_index| file.is_revocable(&file.account, "order", key_index)), [false, true, false]);
    for index in 1..file.transactions.len() {
        let mut changed_file = file.clone();
        let Action::Compound(compound) = &mut changed_file.transactions[index].body.action else { unreachable!() };
        compound.previous = None;
        assert!(!changed_file.is_revocable(&file.account, "order", 1), "transaction {index}");
    }
}

#[test]
fn action_that_loses_a_race_for_its_name_and_deadline_is_a_conflict() {
    let (mut world, name) = (World::new(0), parse_name("rebalance"));
    world.network.borrow_mut().key = derive_owner_key(0);
    world.advance_time(0);
    world.set_deadline(DAY_MS);
    let build_rows = |action| vec![Leg::Staking(action).into()];
    let transaction = world.interrupt_run(name.clone(), build_rows(StakingAction::Bond(Stake(5))));
    world.machine_index = 1;
    let slot = world.start_payer(name.clone(), build_rows(StakingAction::Unbond(Stake(3))), None);
    world.await_submission();
    world.network.borrow_mut().in_flight.clear();
    world.network.borrow_mut().append_block(0, vec![transaction]);
    assert_eq!(describe_outcome(world.await_process(&slot)), "conflict");
    let results =
        world.execute_rows(name, vec![Leg::Cancel { fee_asset: tilbury_types::STAKING_ASSET }.into()]).unwrap();
    assert_eq!(results[0].fate.and_then(crate::Fate::get_code), Some(tilbury_types::ResultCode::CANCELLED));
}

#[test]
fn action_that_release_0_4_has_sent_with_a_deadline_is_not_taken_for_another() {
    let (mut world, name) = (World::new(0), parse_name("rebalance"));
    world.network.borrow_mut().key = derive_owner_key(0);
    world.set_deadline(DAY_MS);
    let key = IdempotencyKey { id: KeyId::derive(b"rebalance", 0), deadline_s: world.config.deadline_s.unwrap() };
    let leg = Leg::Staking(StakingAction::Bond(Stake(5)));
    world.network.borrow_mut().execute_action(&derive_owner_key(0), Compound::new(Some(key), vec![leg.clone()]).into());
    world.assert_rows(name, vec![leg.into()], "unknown");
}

#[test]
fn journal_keeps_a_failure_final_whose_deadline_resembles_a_default_one() {
    let mut world = World::new(0);
    world.set_deadline(7 * DAY_MS + 100_000);
    world.fail_first_invoice("order");
    world.config.deadline_s = None;
    world.assert_payment("order", &INVOICES, "failed paid paid");
}

#[test]
fn journal_of_the_chain_before_an_export_is_complete_only_after_a_confirmation() {
    let mut former_world = World::new(0);
    former_world.use_first_key();
    former_world.machine_index = 1;
    former_world.assert_payment("january", &INVOICES, PAID);
    former_world.machine_index = 0;
    let mut world = former_world.start_next_chain(20, Vec::new());
    world.config.export_time_ms = Some(world.network.borrow().time_ms);
    world.assert_payment("january", &INVOICES, "history_gap");
    for (name, accepts_history_gap) in [("february", true), ("march", false)] {
        world.config.accepts_history_gap = accepts_history_gap;
        world.assert_payment(name, &INVOICES, PAID);
    }
}

#[test]
fn edit_of_a_refund_cell_that_another_signer_of_the_machine_has_paid_is_a_conflict() {
    let (mut world, id) = World::create_issuer();
    world.assert_rows(parse_name("returns"), build_refund(id, 30), "paid");
    let other_journal = world.copy_journal();
    world.machine_index = 1;
    let mut journal = world.copy_journal();
    journal.other_journals.push(other_journal);
    world.replace_journal(Some(journal));
    world.assert_payment("returns", &[(1, 30, "")], "conflict");
}

#[test]
fn offline_refund_row_of_release_0_4_is_not_taken_for_a_refund_of_the_service() {
    for (day_count, expected) in [(10, "possible_repeat"), (1, "paid")] {
        let (mut world, id) = World::create_issuer();
        let deadline_s = ((world.network.borrow().time_ms / DAY_MS + day_count) * DAY_MS / 1000) as u32;
        let key = IdempotencyKey { id: KeyId::derive(crate::row::format_refund_name(&id).as_bytes(), 0), deadline_s };
        let (signer, legs) = (world.network.borrow().key.clone(), vec![build_refund(id, 30).remove(0).leg]);
        world.network.borrow_mut().execute_action(&signer, Compound::new(Some(key), legs).into());
        world.assert_payment("returns", &[(1, 30, "")], expected);
    }
}

#[test]
fn start_of_a_file_without_its_rows_covers_its_refund_rows() {
    let (mut world, id) = World::create_issuer();
    let clocks = crate::chain::Chain::read_clocks(&super::gateway::Gateway::new(world.network.clone()));
    world.load_machine().journal.insert_run_start(("returns", crate::RunStartId::generate()), &clocks, &[]).unwrap();
    world.assert_payment("", &[(1, 30, "")], "paid");
    world.assert_rows(parse_name("returns"), build_refund(id, 30), "possible_repeat");
}

#[test]
fn refund_of_another_journal_stops_equal_rows_until_one_is_confirmed() {
    let (mut world, id) = World::create_issuer();
    world.assert_rows(parse_name("returns"), build_refund(id, 30), "paid");
    world.machine_index = 1;
    world.assert_rows(parse_name("other name"), build_refund(id, 30), "paid");
    world.assert_payment("returns", &[(1, 30, "")], "possible_repeat");
    for (name, allows_repeats) in [("january", true), ("february", false)] {
        world.config.allows_repeats = allows_repeats;
        world.assert_payment(name, &[(1, 30, "")], "paid");
    }
}
