//! What operators do while faults occur, and what must hold afterwards.

use std::collections::HashSet;

use rand::seq::SliceRandom;
use tilbury_ledger::fixture::{PAYMENT_ASSET, derive_account_key};
use tilbury_types::{Action, Amount, Leg, Reference, ResultCode, Transaction, Transfer};

use super::network::DAY_MS;
use super::world::{Payment, Slot, World, build_rows, build_transfer, get_address, parse_name};
use crate::migrations::SaltSearch;
use crate::{BatchName, PayError, Row, RowResult, TransactionFile};

/// Seeds that differ by this number have the same scenario.
pub(super) const SCENARIO_PERIOD: u64 = 10;
const RETENTION_MS: u64 = 21 * DAY_MS;
const INVOICES: [Payment; 3] = [(2, 100, "INV-1"), (3, 200, "INV-2"), (4, 300, "INV-3")];

type Verdict = Result<(), String>;
type Builds = Vec<Slot<Result<TransactionFile, PayError>>>;

fn check_condition(condition: bool, violation: &str) -> Verdict {
    if condition { Ok(()) } else { Err(violation.into()) }
}

pub(super) fn run_scenario(world: &mut World, seed: u64) -> Verdict {
    world.network.borrow_mut().has_faults = true;
    match seed % SCENARIO_PERIOD {
        0 | 1 => run_payroll(world),
        2 => run_sparse_journal(world),
        3 | 4 => run_payroll_with_deadline(world),
        5 => run_refunds(world),
        6 => run_upgrade(world),
        7 => run_single_payment(world),
        8 => run_copied_file(world),
        _ => run_other_name(world),
    }
}

/// Selects any machine and signer.
fn draw_machine(world: &mut World) {
    (world.machine_index, world.has_token) = (world.draw_index(3), world.draw_index(3) == 0);
}

/// Starts a payer of `rows`, or a build whose file is appended to `builds`.
fn start_any_run(world: &mut World, name: BatchName, rows: Vec<Row>, builds: &mut Builds) {
    match world.draw_index(3) {
        0 => builds.push(world.start_build(name, rows)),
        _ => drop(world.start_payer(name, rows, None)),
    }
}

/// Submits any signed file of `builds`, with a payer or without one.
fn submit_any_file(world: &mut World, builds: &Builds) {
    let Some(build) = builds.get(world.draw_index(builds.len().max(1))) else { return };
    match (&*build.borrow(), world.draw_index(2)) {
        (Some(Ok(file)), 0) => world.send_raw_file(file),
        (Some(Ok(file)), _) => drop(world.start_payer(file.batch.clone(), file.list_rows(), Some(file.clone()))),
        _ => {}
    }
}

fn advance_days(world: &World, day_counts: &[u64]) {
    let delay_ms = day_counts[world.draw_index(day_counts.len())] * DAY_MS;
    let mut network = world.network.borrow_mut();
    network.append_block(delay_ms, Vec::new());
    network.prune_receipts(RETENTION_MS);
}

fn end_faults(world: &mut World) {
    world.network.borrow_mut().has_faults = false;
    world.run_until_idle();
    (2..6).for_each(|index| world.network.borrow_mut().set_frozen(get_address(index), false));
}

fn contains_payments(file: &[Payment], payments: &[Transfer]) -> bool {
    let mut rows: Vec<_> = file.iter().copied().map(build_transfer).collect();
    payments.iter().all(|paid| rows.iter().position(|row| row == paid).map(|index| rows.swap_remove(index)).is_some())
}

/// Returns the paid and failed transfers that equal the one of receipt `id`.
fn list_equal_transfers(world: &World, id: &tilbury_types::TransactionId) -> Vec<Transfer> {
    let network = world.network.borrow();
    let transfers = network.receipts.iter().filter_map(|it| match &it.receipt.detail {
        tilbury_types::ReceiptDetail::Transfer { transfer, .. } => Some((it.receipt.id, transfer)),
        _ => None,
    });
    let sent_transfer = transfers.clone().find(|it| it.0 == *id).map(|it| it.1);
    transfers.filter(|it| Some(it.1) == sent_transfer).map(|it| it.1.clone()).collect()
}

/// Three machines run sorted, edited, extended and restored versions of a file, online and offline.
fn run_payroll(world: &mut World) -> Verdict {
    let draw_row = |world: &World| (2 + world.draw_index(4), 10 + 10 * world.draw_index(3) as u64, "");
    let mut versions = vec![Vec::from_iter((0..5).map(|_| draw_row(world)))];
    let (mut builds, mut backup, has_other_deadline) =
        (Builds::new(), None, !world.network.borrow().receipts.is_empty());
    for _ in 0..5 + world.draw_index(25) {
        let mut rows = versions.last().unwrap().clone();
        rows.shuffle(&mut world.network.borrow_mut().random);
        draw_machine(world);
        match world.draw_index(100) {
            0..42 => start_any_run(world, parse_name("january"), build_rows(&rows), &mut builds),
            42..56 => submit_any_file(world, &builds),
            56..63 => versions.push([&rows[1..], &[draw_row(world)]].concat()),
            63..68 => versions.push([rows, vec![draw_row(world)]].concat()),
            68..72 => versions.push(versions[world.draw_index(versions.len())].clone()),
            72..75 => backup = Some(world.copy_journal()),
            75..81 => world.replace_journal(backup.take()),
            81..91 => advance_days(world, &[1, 1, 2, 2, 3, 8, 22]),
            91..99 => {
                let (holder, is_frozen) = (get_address(2 + world.draw_index(4)), world.draw_index(2) == 0);
                world.network.borrow_mut().set_frozen(holder, is_frozen);
            }
            _ => drop(world.start_payer(
                parse_name("january"),
                vec![Leg::Cancel { fee_asset: PAYMENT_ASSET }.into()],
                None,
            )),
        }
        world.run_steps();
    }
    end_faults(world);
    let find_version = |world: &World| {
        let version = versions.iter().rfind(|rows| contains_payments(rows, &world.list_payments()));
        version.ok_or("the paid rows exceed every version of the file")
    };
    let rows = find_version(world)?;
    world.replace_journal(None);
    let outcome = world.pay_batch("january", rows);
    let has_deadline_passed =
        world.config.deadline_s.is_some_and(|it| u64::from(it) * 1000 < world.network.borrow().time_ms);
    let is_excused = has_other_deadline
        || has_deadline_passed
        || world.network.borrow().pruned_count > 0
        || matches!(outcome, Err(PayError::Cancelled(_)));
    // Under a deadline, a failure is final. `World::check_reports` compares each with the ledger.
    let is_final_failure = |it: &&RowResult| it.get_status() == "failed" && world.config.deadline_s.is_some();
    let failure_count = outcome.iter().flatten().filter(is_final_failure).count();
    let removes_failure = matches!(&outcome, Err(PayError::EditedRow { sent_id, .. }) if world.config.deadline_s.is_some()
        && world.network.borrow().find_receipt(sent_id).is_some_and(|it| !it.receipt.code.is_effective())
        && !contains_payments(rows, &list_equal_transfers(world, sent_id)));
    check_condition(
        is_excused || removes_failure || (outcome.is_ok() && world.list_payments().len() + failure_count == rows.len()),
        "a rerun left a row unpaid",
    )?;
    advance_days(world, &[16, 100]);
    for machine_index in 0..3 {
        world.machine_index = machine_index;
        let _ = world.pay_batch("january", rows);
    }
    let fates = world.reports.borrow().iter().filter_map(|(_, result)| result.fate).collect::<Vec<_>>();
    for cancellation in fates.into_iter().filter(|fate| fate.get_code() == Some(ResultCode::CANCELLED)) {
        let network = world.network.borrow();
        let mut later_receipts = network.receipts.iter().filter(|it| it.height > cancellation.get_height());
        check_condition(later_receipts.all(|it| it.receipt.get_payment().is_none()), "a cancelled batch has paid")?;
    }
    Ok(find_version(world).map(drop)?)
}

/// The same with a caller's deadline. In some seeds, the name has failed under an earlier one.
fn run_payroll_with_deadline(world: &mut World) -> Verdict {
    let get_deadline =
        |world: &World, lifetime_ms| Some(((world.network.borrow().time_ms + lifetime_ms) / 1000) as u32);
    if world.draw_index(3) == 0 {
        (world.config.deadline_s, world.config.is_balance_checked) = (get_deadline(world, 600_000), false);
        world.pay_batch("january", &[(2, u64::MAX / 2, "")]).unwrap();
        world.replace_journal(None);
        advance_days(world, &[1]);
        world.network.borrow_mut().has_faults = true;
    }
    world.config.deadline_s = get_deadline(world, 14 * DAY_MS);
    run_payroll(world)
}

/// A machine that waits for another batch stores only some parts of a file with a deadline, and then runs that file.
fn run_sparse_journal(world: &mut World) -> Verdict {
    let payments = [INVOICES; 2].concat();
    world.config.deadline_s = Some(((world.network.borrow().time_ms + DAY_MS) / 1000) as u32);
    world.start_payer(parse_name("january"), build_rows(&payments), None);
    world.run_steps();
    world.machine_index = 1;
    for (name, rows) in
        [("other", vec![Leg::Cancel { fee_asset: PAYMENT_ASSET }.into()]), ("january", build_rows(&payments))]
    {
        world.start_payer(parse_name(name), rows, None);
        world.run_until_idle();
    }
    check_condition(contains_payments(&payments, &world.list_payments()), "a row is paid twice")
}

/// Clerks send and repeat up to three partial refunds of a payment of 100. The last digit of an amount is its number.
fn run_refunds(world: &mut World) -> Verdict {
    let original = Action::Transfer(build_transfer((0, 100, "order")));
    let (original_id, mut builds) =
        (world.network.borrow_mut().execute_action(&derive_account_key(1), original), Builds::new());
    for _ in 0..16 {
        let number = 1 + world.draw_index(3);
        let amount = Amount([20, 40, 70][world.draw_index(3)] + number as u64);
        let refund = Transfer { amount, reference: Reference::Refund(original_id), ..build_transfer((1, 0, "")) };
        draw_machine(world);
        match world.draw_index(8) {
            0 => advance_days(world, &[4, 8]),
            1 | 2 => submit_any_file(world, &builds),
            _ => start_any_run(
                world,
                BatchName::Refund { original_id, number },
                vec![Leg::Transfer(refund).into()],
                &mut builds,
            ),
        }
        world.run_steps();
    }
    end_faults(world);
    let amounts: Vec<_> = world.list_payments().iter().map(|refund| refund.amount.0).collect();
    check_condition(amounts.iter().sum::<u64>() <= 100, "the refunds exceed the original")?;
    check_condition(
        amounts.iter().map(|it| it % 10).eq(1..=amounts.len() as u64),
        "a refund's number is repeated or skipped",
    )
}

/// A payer of release 0.3.0 has signed every row of a file, and its transactions arrive while this release runs it.
fn run_upgrade(world: &mut World) -> Verdict {
    let mut old_transactions = Vec::from(INVOICES.map(|payment| {
        let (network, action) = (world.network.borrow(), Action::Transfer(build_transfer(payment)));
        let (chain_id, sender) = (&network.chain_id, network.key.get_address());
        let salt = SaltSearch { chain_id, sender, secret: None, batch_name: "january" }.derive_salt(
            network.key.to_seed(),
            &action,
            0,
        );
        Transaction::sign(chain_id, &network.key, salt, network.time_ms + 240_000, action)
    }));
    for _ in 0..8 {
        draw_machine(world);
        match world.draw_index(2) {
            0 => world.network.borrow_mut().in_flight.extend(old_transactions.pop()),
            _ => drop(world.start_payer(parse_name("january"), build_rows(&INVOICES), None)),
        }
        world.run_steps();
    }
    end_faults(world);
    world.has_token = false;
    let is_reported = world.pay_batch("january", &INVOICES).is_ok();
    let payments = world.list_payments();
    check_condition(
        is_reported && payments.len() == 3 && contains_payments(&INVOICES, &payments),
        "a row is not paid once",
    )
}

/// A payment without a name is run again until it reports a result, while its receipt can be pruned.
fn run_single_payment(world: &mut World) -> Verdict {
    for _ in 0..5 {
        let slot = world.start_payer(BatchName::Unnamed, build_rows(&INVOICES[..1]), None);
        world.run_steps();
        world.kill_processes();
        if slot.take().is_some_and(|outcome| outcome.is_ok_and(|results| results[0].get_status() == "paid")) {
            end_faults(world);
            return check_condition(world.list_payments().len() == 1, "an interrupted payment is repeated");
        }
        world.run_steps();
        advance_days(world, &[0, 0, 1, 22]);
    }
    end_faults(world);
    let is_reported = world.pay_batch("", &INVOICES[..1]).is_ok();
    check_condition(
        is_reported && world.list_payments().len() <= 1,
        "an interrupted payment is repeated or has no result",
    )
}

/// Returns `payment`, perhaps with one corrected field. The hundreds of its amount identify its debt.
fn draw_correction<'a>(world: &World, (index, amount, invoice): Payment<'a>) -> Payment<'a> {
    [(index, amount, invoice), (index + 4, amount, invoice), (index, amount + 5, invoice), (index, amount, "")]
        [world.draw_index(4)]
}

fn check_debts(world: &mut World) -> Verdict {
    end_faults(world);
    let mut debts = HashSet::new();
    check_condition(world.list_payments().iter().all(|it| debts.insert(it.amount.0 / 100)), "a debt is paid twice")
}

/// A corrected copy of a file runs beside it with the same journal, or after it with any.
fn run_copied_file(world: &mut World) -> Verdict {
    world.start_payer(parse_name("payroll.csv"), build_rows(&INVOICES), None);
    if world.draw_index(2) == 0 {
        world.run_until_idle();
        advance_days(world, &[0, 30]);
        draw_machine(world);
        world.network.borrow_mut().has_faults = false;
    }
    let copy = INVOICES.map(|payment| draw_correction(world, payment));
    world.start_payer(parse_name("copy.csv"), build_rows(&copy), None);
    world.run_until_idle();
    check_debts(world)
}

/// A batch stops. Its operator pays what the batch has not reported as paid under another name, and then runs it again.
fn run_other_name(world: &mut World) -> Verdict {
    let frozen_address = get_address(2 + world.draw_index(4));
    world.network.borrow_mut().set_frozen(frozen_address, true);
    let slot = world.start_payer(parse_name("january"), build_rows(&INVOICES), None);
    (0..2).for_each(|_| world.run_steps());
    world.kill_processes();
    end_faults(world);
    let (results, index) = (slot.take().and_then(Result::ok), world.draw_index(3));
    if results.is_none_or(|results| results[index].get_status() != "paid") {
        // A run that has not even read the chain leaves no trace, so its rerun is a new order.
        let has_started = world.copy_journal().find_run("january").unwrap().is_some();
        let _ = world.pay_batch(["", "urgent"][world.draw_index(2)], &[draw_correction(world, INVOICES[index])]);
        if has_started {
            let _ = world.pay_batch("january", &INVOICES);
        }
    }
    check_debts(world)
}

/// A row fails under one deadline, and its key pays the extended file under a second. A gateway can serve either execution.
pub(super) fn find_repetition_under_two_deadlines(seed: u64) -> Option<String> {
    let mut world = World::new(seed);
    world.set_deadline(600_000);
    world.network.borrow_mut().set_frozen(get_address(2), true);
    world.pay_batch("january", &INVOICES[..1]).unwrap();
    world.advance_time(DAY_MS);
    world.set_deadline(DAY_MS);
    world.network.borrow_mut().has_faults = true;
    for _ in 0..4 {
        world.replace_journal(None);
        world.start_payer(parse_name("january"), build_rows(&INVOICES[..2]), None);
        world.run_until_idle();
    }
    (!contains_payments(&INVOICES, &world.list_payments())).then(|| format!("seed {seed}: a row is paid twice"))
}
