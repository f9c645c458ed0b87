//! Single accidents, each with the result that it must have.

use tilbury_ledger::fixture::{PAYMENT_ASSET, derive_account_key, derive_authority_key, derive_owner_key};
use tilbury_types::{
    Action, Amount, GovernanceAction, Leg, Reference, Stake, StakingAction, Transaction, TransactionId, Transfer,
};

use super::network::DAY_MS;
use super::world::{Outcome, Payment, World, build_rows, build_transfer, get_address, parse_name};
use crate::migrations::SaltSearch;
use crate::row::build_issuer_leg;
use crate::{BatchName, Row, build_deposit_rows};

pub(super) const INVOICES: [Payment; 3] = [(2, 100, "INV-1"), (3, 200, "INV-2"), (4, 300, "INV-3")];
pub(super) const PAID: &str = "paid paid paid";
const REPEAT: &str = "possible_repeat";
/// Single payments, each with the result of [`INVOICES`] if it was due before them.
const SINGLE_PAYMENTS: [(Payment, &str); 5] = [
    ((2, 100, "INV-1"), REPEAT),
    ((2, 100, ""), REPEAT),
    ((2, 90, "INV-1"), REPEAT),
    ((9, 100, "INV-1"), REPEAT),
    ((2, 90, "advance"), PAID),
];

/// Returns the statuses of the rows, or the error's code.
pub(super) fn describe_outcome(outcome: Outcome) -> String {
    outcome.map_or_else(
        |error| error.get_code().into(),
        |rows| Vec::from_iter(rows.iter().map(|it| it.get_status())).join(" "),
    )
}

impl World {
    #[track_caller]
    pub(super) fn assert_payment(&mut self, name: &str, payments: &[Payment], expected: &str) {
        self.assert_rows(parse_name(name), build_rows(payments), expected);
    }

    #[track_caller]
    pub(super) fn assert_rows(&mut self, name: BatchName, rows: Vec<Row>, expected: &str) {
        let outcome = self.execute_rows(name, rows.clone());
        let context = format!("{outcome:?} of {rows:?}");
        assert_eq!(describe_outcome(outcome), expected, "{context}");
    }

    /// Runs the batch `name` without a signer, so that it becomes due and sends nothing.
    pub(super) fn refuse_batch(&mut self, name: &str, payments: &[Payment]) {
        self.refusal = Some("a signer is absent".into());
        self.assert_payment(name, payments, "refused");
        self.refusal = None;
    }

    /// Runs [`INVOICES`] as the batch `name`, whose first row fails.
    pub(super) fn fail_first_invoice(&mut self, name: &str) {
        self.network.borrow_mut().set_frozen(get_address(2), true);
        self.assert_payment(name, &INVOICES, "failed paid paid");
        self.network.borrow_mut().set_frozen(get_address(2), false);
    }

    /// Executes `leg` as the key file of release 0.3.0 does for the batch `batch_name`.
    pub(super) fn execute_old_row(&self, batch_name: &str, leg: &Leg) {
        let (mut network, action) =
            (self.network.borrow_mut(), tilbury_types::decode(&tilbury_types::encode(leg)).unwrap());
        let (chain_id, key) = (&network.chain_id, &network.key);
        let salt = SaltSearch { chain_id, sender: key.get_address(), secret: None, batch_name }.derive_salt(
            key.to_seed(),
            &action,
            0,
        );
        let transaction = Transaction::sign(chain_id, key, salt, network.time_ms + 60_000, action);
        network.append_block(0, vec![transaction]);
    }

    /// Returns a world whose account issues the asset, and has received a payment of 100 with the returned ID.
    pub(super) fn create_issuer() -> (Self, TransactionId) {
        let world = Self::new(0);
        let mut network = world.network.borrow_mut();
        network.key = derive_authority_key();
        let [_, id] = [1000, 100].map(|amount| {
            let transfer = Transfer { recipient: network.key.get_address(), ..build_transfer((0, amount, "")) };
            network.execute_action(&derive_account_key(1), Action::Transfer(transfer))
        });
        drop(network);
        (world, id)
    }

    /// Returns a world on a later chain, whose journal is beside the ones of this world.
    pub(super) fn start_next_chain(mut self, seed: u64, older_journals: Vec<crate::Journal>) -> Self {
        let mut world = Self::new(seed);
        world.network.borrow_mut().append_block(seed * DAY_MS, Vec::new());
        let mut journal = world.copy_journal();
        journal.other_journals = [self.copy_journal()].into_iter().chain(older_journals).collect();
        world.replace_journal(Some(journal));
        world
    }
}

fn build_mint(amount: u64) -> Vec<Row> {
    vec![build_issuer_leg(PAYMENT_ASSET, GovernanceAction::Mint(PAYMENT_ASSET, Amount(amount))).into()]
}

fn build_redemption() -> Vec<Row> {
    vec![build_issuer_leg(PAYMENT_ASSET, GovernanceAction::Burn(PAYMENT_ASSET, Amount(100))).into()]
}

pub(super) fn build_refund(id: TransactionId, amount: u64) -> Vec<Row> {
    vec![Leg::Transfer(Transfer { reference: Reference::Refund(id), ..build_transfer((1, amount, "")) }).into()]
}

#[test]
fn waiting_batch_repeats_no_later_payment_of_any_name_or_machine() {
    for (name, other_name, machine_index) in
        [("january", "", 0), ("payroll.csv", "", 0), ("january", "urgent", 0), ("january", "urgent", 1)]
    {
        for (payment, expected) in SINGLE_PAYMENTS {
            let mut world = World::new(0);
            world.refuse_batch(name, &INVOICES);
            world.machine_index = machine_index;
            world.assert_payment(other_name, &[payment], "paid");
            world.machine_index = 0;
            world.assert_payment(name, &INVOICES, expected);
            world.assert_payment(name, &INVOICES[1..], "paid paid");
        }
    }
}

#[test]
fn waiting_file_repeats_no_row_of_another_named_file() {
    let mut world = World::new(0);
    world.refuse_batch("january", &INVOICES);
    world.assert_payment("urgent", &[(2, 100, ""), (3, 200, "")], "paid paid");
    world.assert_payment("january", &INVOICES, REPEAT);
    world.config.allows_repeats = true;
    world.assert_payment("january", &INVOICES, PAID);
}

#[test]
fn offline_file_repeats_no_payment_since_its_build_on_any_machine() {
    for (row_count, (payment, expected)) in [1, 3].into_iter().flat_map(|count| SINGLE_PAYMENTS.map(|it| (count, it))) {
        let mut world = World::new(0);
        let file = world.build_file(parse_name("january"), build_rows(&INVOICES[..row_count])).unwrap();
        world.assert_payment("urgent", &[payment], "paid");
        world.replace_journal(None);
        assert!(expected.starts_with(&describe_outcome(world.submit_file(&file))), "{payment:?}");
    }
}

#[test]
fn failed_row_is_not_paid_after_its_correction_with_or_without_the_journal() {
    for (machine_index, (payment, expected)) in
        [0, 1].into_iter().flat_map(|index| SINGLE_PAYMENTS.map(|it| (index, it)))
    {
        let mut world = World::new(0);
        world.fail_first_invoice("january");
        world.assert_payment("fix", &[payment], "paid");
        (world.machine_index, world.has_token) = (machine_index, machine_index == 1);
        world.assert_payment("january", &INVOICES[1..], "paid paid");
        world.assert_payment("january", &INVOICES, expected);
    }
}

#[test]
fn old_refusal_stops_a_restored_row_but_no_new_one() {
    for (refused_count, expected) in [(4, REPEAT), (3, "paid paid paid paid")] {
        let (mut world, payments) = (World::new(0), [&INVOICES[..], &[(7, 50, "February")]].concat());
        world.refuse_batch("expenses", &payments[..refused_count]);
        world.assert_payment("expenses", &INVOICES, PAID);
        world.assert_payment("", &[(7, 50, "January")], "paid");
        world.assert_payment("expenses", &payments, expected);
    }
}

#[test]
fn appended_row_repeats_no_equal_payment_since_the_first_run() {
    let mut world = World::new(0);
    world.assert_payment("expenses", &INVOICES[..2], "paid paid");
    world.assert_payment("", &INVOICES[2..], "paid");
    world.assert_payment("expenses", &INVOICES, REPEAT);
}

#[test]
fn renamed_copy_is_refused_after_any_one_correction_and_an_unrelated_file_is_paid() {
    let cases: [([Payment; 2], [Payment; 2], _); 4] = [
        ([(2, 100, "salary"), (3, 100, "salary")], [(4, 100, "salary"), (5, 100, "salary")], REPEAT),
        ([(2, 100, ""), (3, 200, "")], [(2, 110, ""), (3, 210, "")], REPEAT),
        ([(2, 100, "007"), (3, 200, "008")], [(2, 100, "7"), (3, 200, "8")], REPEAT),
        ([(2, 100, "INV-1"), (3, 200, "INV-2")], [(2, 150, "INV-3"), (3, 250, "INV-4")], "paid paid"),
    ];
    for ((original, copy, expected), machine_index) in cases.into_iter().flat_map(|case| [(case, 0), (case, 1)]) {
        let mut world = World::new(0);
        world.assert_payment("payroll.csv", &original, "paid paid");
        world.machine_index = machine_index;
        world.assert_payment("copy.csv", &copy, expected);
        world.assert_payment("february", &original, "paid paid");
    }
}

#[test]
fn file_is_no_copy_of_a_single_payment_with_only_its_recipient() {
    let mut world = World::new(0);
    world.assert_payment("", &[(2, 5, "")], "paid");
    world.assert_payment("payroll.csv", &[(2, 100, "")], "paid");
}

#[test]
fn failure_is_final_on_request_also_for_another_amount_and_machine() {
    let mut world = World::new(0);
    world.config.is_failure_final = true;
    world.fail_first_invoice("order");
    for machine_index in [0, 1] {
        world.machine_index = machine_index;
        world.assert_payment("order", &INVOICES, "failed paid paid");
        world.assert_payment("order", &[(2, 101, "INV-1"), INVOICES[1], INVOICES[2]], "conflict");
    }
    world.config.is_failure_final = false;
    world.assert_payment("order", &INVOICES, PAID);
}

#[test]
fn deadline_needs_no_history_and_must_not_change() {
    let mut world = World::new(0);
    world.assert_payment("old", &INVOICES, PAID);
    world.network.borrow_mut().append_block(30 * DAY_MS, Vec::new());
    world.network.borrow_mut().prune_receipts(DAY_MS);
    let deadline_s = (world.network.borrow().time_ms / 1000) as u32 + 3600;
    for (name, offset_s, expected) in
        [("order", 0, PAID), ("order", 0, PAID), ("order", 1, "conflict"), ("new", 16 * 86_400, "distant_deadline")]
    {
        world.config.deadline_s = Some(deadline_s + offset_s);
        world.replace_journal(None);
        world.assert_payment(name, &INVOICES, expected);
    }
    world.config.deadline_s = Some(deadline_s);
    world.network.borrow_mut().append_block(DAY_MS, Vec::new());
    world.assert_payment("order", &INVOICES, PAID);
    world.assert_payment("new", &INVOICES, "history_gap");
    world.config.accepts_history_gap = true;
    world.assert_payment("new", &INVOICES, "deadline_passed");
    assert_eq!(world.list_payments().len(), 6);
}

#[test]
fn receipts_of_an_accepted_gap_are_requested_again() {
    let mut world = World::new(0);
    world.assert_payment("january", &INVOICES, PAID);
    world.network.borrow_mut().append_block(20 * DAY_MS, Vec::new());
    world.network.borrow_mut().prune_receipts(DAY_MS);
    world.replace_journal(None);
    world.assert_payment("february", &INVOICES, "history_gap");
    world.config.accepts_history_gap = true;
    world.assert_payment("february", &INVOICES, PAID);
    (world.network.borrow_mut().pruned_count, world.config.accepts_history_gap) = (0, false);
    world.assert_payment("january", &INVOICES, PAID);
    assert_eq!(world.list_payments().len(), 6);
}

#[test]
fn cancellation_or_an_online_run_revokes_a_signed_file_for_its_whole_validity() {
    for is_cancelled in [true, false] {
        let mut world = World::new(0);
        let file = world.build_file(parse_name("january"), build_rows(&INVOICES)).unwrap();
        let rows = if is_cancelled {
            vec![Leg::Cancel { fee_asset: PAYMENT_ASSET }.into()]
        } else {
            build_rows(&INVOICES[2..])
        };
        world.execute_rows(parse_name("january"), rows).unwrap();
        let delay_ms = file.transactions[0].body.valid_until_ms - world.network.borrow().time_ms - 60_000;
        world.network.borrow_mut().append_block(delay_ms, Vec::new());
        assert_eq!(
            describe_outcome(world.submit_file(&file)),
            if is_cancelled { "cancelled" } else { "outdated_file" }
        );
        (0..3).for_each(|_| world.send_raw_file(&file));
        world.run_until_idle();
        assert_eq!(world.list_payments().len(), usize::from(!is_cancelled));
    }
}

#[test]
fn request_is_paid_once_also_after_its_renewal_or_an_equal_transfer() {
    let (mut world, name) = (World::new(0), |text: &str| BatchName::Request(text.into()));
    for machine_index in [0, 1] {
        world.network.borrow_mut().append_block(DAY_MS, Vec::new());
        (world.machine_index, world.config.expiry_ms) = (machine_index, Some(world.network.borrow().time_ms + 120_000));
        world.assert_rows(name("first"), build_rows(&INVOICES[..1]), "paid");
    }
    world.assert_payment("", &INVOICES[1..2], "paid");
    world.assert_rows(name("second"), build_rows(&INVOICES[1..2]), REPEAT);
    assert_eq!(world.network.borrow().receipts.len(), 2);
}

#[test]
fn lagging_gateway_hides_no_equal_payment_of_another_machine() {
    for name in [BatchName::Unnamed, BatchName::Request("request".into())] {
        let mut world = World::new(0);
        world.use_first_key();
        let audit_index = world.network.borrow().audits.len() - 1;
        world.assert_payment("", &INVOICES[..1], "paid");
        (world.machine_index, world.network.borrow_mut().lagging_index) = (1, Some(audit_index));
        world.assert_rows(name, build_rows(&INVOICES[..1]), REPEAT);
    }
}

#[test]
fn short_lag_hides_no_payment_of_a_renamed_file() {
    let mut world = World::new(0);
    world.use_first_key();
    let audit_index = world.network.borrow().audits.len() - 1;
    world.assert_rows(BatchName::Derived("/payroll.csv".into()), build_rows(&INVOICES), "paid paid paid");
    (world.machine_index, world.network.borrow_mut().lagging_index) = (1, Some(audit_index));
    world.network.borrow_mut().is_lag_short = true;
    let _ = world.execute_rows(BatchName::Derived("/copy.csv".into()), build_rows(&INVOICES));
    assert_eq!(world.list_payments().len(), 1 + INVOICES.len());
}

#[test]
fn staking_batch_does_not_execute_or_report_another_argument_on_any_machine() {
    let mut world = World::new(0);
    world.network.borrow_mut().key = derive_owner_key(0);
    world.network.borrow_mut().append_block(0, Vec::new());
    for (machine_index, stake, expected) in [(0, 5, "paid"), (0, 6, "conflict"), (1, 6, "conflict"), (1, 5, "paid")] {
        world.machine_index = machine_index;
        world.assert_rows(parse_name("top-up"), vec![Leg::Staking(StakingAction::Bond(Stake(stake))).into()], expected);
    }
    assert_eq!(world.network.borrow().receipts.len(), 2);
}

#[test]
fn mint_is_not_repeated_with_another_amount_and_other_mints_need_no_confirmation() {
    let (mut world, _) = World::create_issuer();
    world.assert_rows(parse_name("first"), build_mint(100), "paid");
    (world.machine_index, world.has_token) = (1, true);
    assert_eq!(world.build_file(parse_name("first"), build_mint(90)).unwrap_err().get_code(), "conflict");
    let files = ["", "second", "third"].map(|name| world.build_file(parse_name(name), build_mint(100)).unwrap());
    world.machine_index = 2;
    files.iter().for_each(|file| assert_eq!(describe_outcome(world.submit_file(file)), "paid"));
    world.machine_index = 1;
    world.assert_rows(parse_name("fourth"), build_mint(100), "paid");
}

#[test]
fn deposit_mints_only_with_its_transfer_online_and_offline() {
    let ((mut world, _), name) = (World::create_issuer(), BatchName::Deposit("W1".into()));
    let build_rows = |amount| build_deposit_rows(build_transfer((2, amount, "W1")));
    let get_supply =
        |world: &World| world.network.borrow().ledger.get_finalized_state().get_governance().assets[1].supply.0;
    let supply = get_supply(&world);
    world.network.borrow_mut().set_frozen(get_address(2), true);
    let file = world.build_file(name.clone(), build_rows(5000)).unwrap();
    assert_eq!(describe_outcome(world.submit_file(&file)), "failed failed");
    world.network.borrow_mut().set_frozen(get_address(2), false);
    for (machine_index, amount, expected) in [(1, 6000, "paid paid"), (2, 6000, "paid paid"), (0, 5000, "conflict")] {
        world.machine_index = machine_index;
        world.assert_rows(name.clone(), build_rows(amount), expected);
    }
    assert_eq!(get_supply(&world), supply + 6000);
}

#[test]
fn deposit_is_refused_after_a_transfer_with_its_reference() {
    for (payment, is_frozen, expected) in [
        ((2, 7, "W1"), false, REPEAT),
        ((3, 50, "W1"), false, REPEAT),
        ((3, 7, "W1"), true, REPEAT),
        ((2, 50, "W2"), false, "paid paid"),
    ] {
        let (mut world, _) = World::create_issuer();
        world.network.borrow_mut().set_frozen(get_address(payment.0), is_frozen);
        world.pay_batch("manual", &[payment]).unwrap();
        world.assert_rows(BatchName::Deposit("W1".into()), build_deposit_rows(build_transfer((2, 50, "W1"))), expected);
    }
}

#[test]
fn payment_is_either_refunded_or_redeemed_with_any_journal_and_release() {
    for (is_refunded, is_old) in [(true, false), (false, false), (true, true), (false, true)] {
        let (mut world, original_id) = World::create_issuer();
        let (name, mut rows) =
            (|number| BatchName::Refund { original_id, number }, [build_redemption(), build_refund(original_id, 30)]);
        rows.rotate_left(usize::from(is_refunded));
        if is_old {
            world.execute_old_row(&format!("redemption {original_id}"), &rows[0][0].leg);
        }
        world.assert_rows(name(1), rows[0].clone(), "paid");
        world.machine_index = 1;
        [1, 2].into_iter().for_each(|number| world.assert_rows(name(number), rows[1].clone(), "invalid_refund"));
        (world.machine_index, world.has_token) = (2, true);
        assert!(world.execute_rows(name(1), rows[1].clone()).is_err());
    }
}

#[test]
fn refund_rows_of_a_file_are_the_batches_of_single_refunds() {
    let (mut world, original_id) = World::create_issuer();
    let other_id = world.network.borrow().other_receipts[0].receipt.id;
    let rows = [build_refund(original_id, 30), build_rows(&[(1, 30, "")]), build_refund(other_id, 30)].concat();
    let file = world.build_file(parse_name("returns.csv"), rows.clone()).unwrap();
    assert_eq!(describe_outcome(world.submit_file(&file)), PAID);
    world.machine_index = 1;
    world.assert_rows(parse_name("returns.csv"), rows, PAID);
    for (number, amount, expected) in
        [(1, 30, "paid"), (3, 10, "invalid_refund"), (2, 71, "invalid_refund"), (2, 70, "paid")]
    {
        world.assert_rows(BatchName::Refund { original_id, number }, build_refund(original_id, amount), expected);
    }
    assert_eq!(world.list_payments().len(), 4);
}

#[test]
fn cancellation_of_a_file_covers_its_refunds() {
    let (mut world, original_id) = World::create_issuer();
    let file = world.build_file(parse_name("returns"), build_refund(original_id, 30)).unwrap();
    world.execute_rows(parse_name("returns"), vec![Leg::Cancel { fee_asset: PAYMENT_ASSET }.into()]).unwrap();
    assert_eq!(describe_outcome(world.submit_file(&file)), "cancelled");
}

#[test]
fn batch_of_release_0_3_continues_without_its_journal() {
    let mut world = World::new(0);
    build_rows(&INVOICES[..2]).iter().for_each(|row| world.execute_old_row("january", &row.leg));
    // These push the batch's receipts out of those that are always tested.
    (0..70).for_each(|amount| world.execute_old_row("other", &Leg::Transfer(build_transfer((9, 1000 + amount, "")))));
    world.assert_payment("january", &[INVOICES[0], (7, 201, "X"), INVOICES[2]], "conflict");
    world.assert_payment("january", &INVOICES, PAID);
    assert_eq!(world.list_payments().len(), 73);
}

#[test]
fn token_needs_one_confirmation_for_the_months_after_those_of_an_old_key_file() {
    let mut world = World::new(0);
    world.execute_old_row("january", &Leg::Transfer(build_transfer((2, 100, "January"))));
    world.has_token = true;
    for (name, invoice, allows_repeats, expected) in [
        ("february", "February", false, REPEAT),
        ("february", "February", true, "paid"),
        ("march", "March", false, "paid"),
        ("january", "January", false, REPEAT),
    ] {
        world.config.allows_repeats = allows_repeats;
        world.assert_payment(name, &[(2, 100, invoice)], expected);
    }
}

#[test]
fn deposit_that_release_0_3_has_minted_sends_only_its_transfer() {
    let ((mut world, _), rows) = (World::create_issuer(), build_deposit_rows(build_transfer((2, 5000, "W1"))));
    world.execute_old_row("mint for deposit W1", &rows[0].leg);
    let results = world.execute_rows(BatchName::Deposit("W1".into()), rows).unwrap();
    assert_eq!(
        Vec::from_iter(results.iter().map(|it| (it.get_status(), it.is_from_earlier_run))),
        [("paid", true), ("paid", false)]
    );
}

#[test]
fn later_chain_repeats_no_paid_or_edited_row_of_the_former_one() {
    let mut former_world = World::new(0);
    former_world.assert_payment("january", &INVOICES, PAID);
    let mut world = former_world.start_next_chain(1, Vec::new());
    world.assert_payment("january", &INVOICES, REPEAT);
    world.assert_payment("january", &[(7, 1, "edited")], REPEAT);
    world.assert_payment("copy.csv", &INVOICES, REPEAT);
    world.assert_payment("february", &INVOICES, PAID);
}

#[test]
fn due_row_of_a_former_chain_is_compared_only_with_later_payments() {
    for (payment, expected) in SINGLE_PAYMENTS {
        let mut first_world = World::new(0);
        first_world.assert_payment("january", &[(2, 100, "INV-0")], "paid");
        let first_journal = first_world.copy_journal();
        let mut second_world = first_world.start_next_chain(1, Vec::new());
        second_world.assert_payment("", &[(8, 1, "")], "paid");
        second_world.refuse_batch("february", &INVOICES);
        let mut world = second_world.start_next_chain(2, vec![first_journal]);
        world.assert_payment("", &[payment], "paid");
        world.assert_payment("february", &INVOICES, expected);
    }
}
