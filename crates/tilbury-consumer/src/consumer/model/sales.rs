//! The model of two machines with terminals on one lane: crashes, backups, restores, clones, new databases, forks, wrong clocks,
//! and gateways that lag or deny a payment. The merchant's counter of references is on the same disk, so a restore reuses names.
//!
//! No sale is released twice, no payment releases two sales, and each database records every payment from its start on.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rusqlite::{Connection, MAIN_DB};
use tilbury_client::StateStore;
use tilbury_client::internal::SIMULATED_TIMES_MS;
use tilbury_terminal::sale::DEFAULT_VALIDITY_MS;
use tilbury_test_support::guard::assert_guards_are_needed;
use tilbury_types::{Amount, AssetId, HoldId, Reference, ShortBytes, TransactionId, Transfer};

use super::chain::Chain;
use super::process::Process;
use super::seeds::{DEFAULT_SEED_COUNT, assert_no_violation, create_directory};
use crate::guard::Guard;
use crate::tables::recovery::rewind_database;
use crate::{
    Checkout, Invoice, InvoiceStatus, Outcome, PaymentRecord, Terminal, read_payment_records, read_skipped_ranges,
};

const STEP_COUNT: usize = 90;
const PRICE: u64 = 10;

type CheckResult = Result<(), String>;

/// The signal on which the merchant hands over goods.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Signal {
    /// The terminal's `released` line.
    Line,
    /// `invoice --amount ... --wait`, and a separate `--wait` if that command has not survived.
    OpeningCommand,
    /// A separate `invoice --wait`.
    LaterCommand,
}

struct Sale {
    name: ShortBytes,
    payment_reference: ShortBytes,
    /// The checkout that has opened it, until its machine crashes.
    opener: Option<Checkout>,
    machine_index: usize,
    /// Whether the terminal that ran at its opening still does.
    is_terminal_unchanged: bool,
    is_cancelled: bool,
    is_released: bool,
}

/// What the merchant's program stores beside the database.
#[derive(Clone, Default)]
struct Orders {
    next_name: u64,
    /// The sales for whose outcome it waits.
    pending_indices: Vec<usize>,
}

struct Machine {
    path: PathBuf,
    process: Option<Process<Terminal>>,
    orders: Orders,
    clock_offset_ms: i64,
}

struct SentPayment {
    id: TransactionId,
    transfer: Transfer,
    sale_index: usize,
}

struct Shop {
    random: StdRng,
    signal: Signal,
    chain: Chain,
    machines: [Machine; 2],
    backup_path: PathBuf,
    /// They exist once `backup_path` does.
    backup_orders: Option<Orders>,
    sales: Vec<Sale>,
    /// In sequence order.
    payments: Vec<SentPayment>,
    /// The payments that have released goods.
    used_ids: HashSet<TransactionId>,
    log: Vec<String>,
}

impl Shop {
    fn run_steps(&mut self) -> CheckResult {
        (0..2).for_each(|index| self.restart_terminal(index, None));
        for _ in 0..STEP_COUNT {
            // Most steps are on one machine, so that they follow each other often enough.
            let index = usize::from(self.random.random_bool(0.3));
            let step = self.random.random_range(0..100);
            self.log.push(format!("machine {index}: step {step}"));
            self.chain.set_clock(self.machines[index].clock_offset_ms);
            match step {
                0..15 => self.open_sale(index),
                15..33 => self.send_payment(),
                33..53 => {
                    let lag_count = self.random.random_range(0..4_u64).saturating_sub(2);
                    self.follow_gateway(index, self.chain.get_payment_count().saturating_sub(lag_count))?;
                }
                53..61 => self.wait_for_sales(index)?,
                61..68 => self.accept_payment(index)?,
                68..70 => self.cancel_sale(index),
                70..78 => self.take_backup(index),
                78..86 => self.restore_backup(index)?,
                86..89 => self.overwrite_running_database(index)?,
                89..92 => self.restart_terminal(index, None),
                92..94 => self.create_database(index),
                94..96 => self.deny_payment(index),
                96..98 => self.follow_fork(index)?,
                _ => self.machines[index].clock_offset_ms = [0, -50_000, 3_600_000][self.random.random_range(0..3)],
            }
        }
        (0..2).try_for_each(|index| self.check_completion(index))
    }

    fn open_checkout(&self, index: usize) -> Checkout {
        Checkout::open(&self.machines[index].path).unwrap()
    }

    fn list_sales(&mut self, index: usize) -> impl Iterator<Item = &mut Sale> {
        self.sales.iter_mut().filter(move |sale| sale.machine_index == index)
    }

    fn stop_terminal(&mut self, index: usize) {
        self.machines[index].process = None;
        self.list_sales(index).for_each(|sale| sale.is_terminal_unchanged = false);
    }

    fn crash_machine(&mut self, index: usize) {
        self.stop_terminal(index);
        self.list_sales(index).for_each(|sale| sale.opener = None);
    }

    fn restart_terminal(&mut self, index: usize, first_sequence: Option<u64>) {
        self.stop_terminal(index);
        let machine = &mut self.machines[index];
        self.chain.set_clock(machine.clock_offset_ms);
        machine.process = Some(Process::start_terminal(&self.chain, &machine.path, first_sequence).unwrap());
    }

    /// Replaces the disk. The operator's first sequence number can be too high.
    fn create_database(&mut self, index: usize) {
        self.crash_machine(index);
        fs::remove_file(&self.machines[index].path).unwrap();
        self.machines[index].orders = Orders::default();
        let first_sequence = [None, Some(self.chain.get_payment_count() + self.random.random_range(1..4))];
        let first_sequence = first_sequence[self.random.random_range(0..2)];
        self.restart_terminal(index, first_sequence);
    }

    fn take_backup(&mut self, index: usize) {
        fs::copy(&self.machines[index].path, &self.backup_path).unwrap();
        self.backup_orders = Some(self.machines[index].orders.clone());
    }

    /// Restores the backup of either machine. The merchant's program can run before the terminal does.
    fn restore_backup(&mut self, index: usize) -> CheckResult {
        let Some(orders) = self.backup_orders.clone() else { return Ok(()) };
        self.crash_machine(index);
        fs::copy(&self.backup_path, &self.machines[index].path).unwrap();
        self.machines[index].orders = orders;
        self.wait_for_sales(index)?;
        self.restart_terminal(index, None);
        Ok(())
    }

    /// Restores only the database, as `sqlite3 .restore` does, while the terminal runs. It is restarted if it fails.
    fn overwrite_running_database(&mut self, index: usize) -> CheckResult {
        if self.backup_orders.is_none() || !self.prove_start(index) {
            return Ok(());
        }
        self.follow_gateway(index, self.chain.get_payment_count())?;
        // A backup with an open gap has the same `next_sequence` as the database, which hides the restore best.
        if self.random.random() {
            self.open_sale(index);
            self.send_payment();
            self.deny_payment(index);
            self.take_backup(index);
            self.follow_gateway(index, self.chain.get_payment_count())?;
        }
        self.list_sales(index).for_each(|sale| sale.is_terminal_unchanged = false);
        let machine = &mut self.machines[index];
        Connection::open(&machine.path).unwrap().restore(MAIN_DB, &self.backup_path, None::<fn(_)>).unwrap();
        machine.orders.pending_indices.clear();
        let audit = self.chain.prove_account(self.chain.get_finalized_height());
        if machine.process.as_mut().unwrap().deliver_message(audit).is_err() {
            self.restart_terminal(index, None);
        }
        Ok(())
    }

    fn open_sale(&mut self, index: usize) {
        let checkout = self.open_checkout(index);
        let orders = &mut self.machines[index].orders;
        let name = ShortBytes::new(format!("INV-{}", orders.next_name).as_bytes()).unwrap();
        orders.next_name += 1;
        let invoice = Invoice { reference: name.clone(), asset: AssetId(0), amount: Amount(PRICE) };
        // A database from another machine can have the name already.
        if checkout.read_invoice(&name).is_ok() {
            return;
        }
        let Ok(request) = checkout.open_invoice(&invoice, None) else { return };
        orders.pending_indices.push(self.sales.len());
        self.sales.push(Sale {
            name,
            payment_reference: request.reference,
            opener: Some(checkout),
            machine_index: index,
            is_terminal_unchanged: true,
            is_cancelled: false,
            is_released: false,
        });
    }

    /// Pays a recent sale: as requested, too much, without its nonce, or by the capture of a hold.
    fn send_payment(&mut self) {
        let Some(sale_index) = self.sales.len().checked_sub(self.random.random_range(1..3)) else { return };
        let sale = &self.sales[sale_index];
        let mut id = TransactionId(self.random.random());
        let mut transfer = self.chain.build_transfer(PRICE, Reference::Invoice(sale.payment_reference.clone()));
        match self.random.random_range(0..10) {
            0 => transfer.amount = Amount(PRICE + 1),
            1 | 2 => transfer.reference = Reference::Invoice(sale.name.clone()),
            3 => id = HoldId::derive(&id).to_end_id(),
            _ => {}
        }
        self.append_payment(SentPayment { id, transfer, sale_index });
    }

    /// Pays the sale `sale_index` as requested.
    fn pay_sale(&mut self, sale_index: usize) {
        let reference = Reference::Invoice(self.sales[sale_index].payment_reference.clone());
        let transfer = self.chain.build_transfer(PRICE, reference);
        self.append_payment(SentPayment { id: TransactionId([1; 32]), transfer, sale_index });
    }

    fn append_payment(&mut self, payment: SentPayment) {
        self.chain.append_receipt(payment.id, payment.transfer.clone());
        self.log.push(format!("payment {} for sale {}", self.chain.get_payment_count(), payment.sale_index));
        self.payments.push(payment);
    }

    fn prove_start(&mut self, index: usize) -> bool {
        self.machines[index].process.as_mut().unwrap().prove_start(&self.chain, self.chain.get_payment_count())
    }

    fn deny_payment(&mut self, index: usize) {
        if self.prove_start(index) {
            self.machines[index].process.as_mut().unwrap().deliver_gap(&self.chain);
        }
    }

    /// Delivers the payments up to `last_sequence`, those of the gaps, and an audit.
    fn follow_gateway(&mut self, index: usize, last_sequence: u64) -> CheckResult {
        if !self.prove_start(index) {
            return Ok(());
        }
        self.chain.set_clock(self.machines[index].clock_offset_ms);
        let process = self.machines[index].process.as_mut().unwrap();
        let mut records = Vec::new();
        for sequence in process.cursor.next_sequence..=last_sequence {
            records.extend(process.deliver_message(self.chain.prove_payment(sequence).unwrap()).unwrap());
        }
        for sequence in process.recorder.read_gaps().unwrap().into_iter().flatten() {
            records.extend(process.fill_payment(&self.chain, sequence).unwrap());
        }
        let audit = self.chain.prove_account(self.chain.get_finalized_height());
        process.deliver_message(audit).map_err(|error| format!("machine {index} has stopped: {error}"))?;
        for PaymentRecord { payment, outcome, .. } in records {
            self.log.push(format!("machine {index}: payment {} is {outcome:?}", payment.sequence));
            if outcome == Outcome::Fulfilled && self.signal == Signal::Line {
                let Reference::Invoice(reference) = &payment.transfer.reference else {
                    unreachable!("it names a sale")
                };
                let is_named = |sale: &Sale| sale.payment_reference == *reference;
                let sale_index =
                    self.sales.iter().rposition(is_named).ok_or("a payment without a nonce is released")?;
                self.release_goods(sale_index, payment.sequence, false)?;
            }
        }
        Ok(())
    }

    /// Runs `invoice --wait` for each pending sale that has an outcome.
    fn wait_for_sales(&mut self, index: usize) -> CheckResult {
        let later_checkout = self.open_checkout(index);
        for sale_index in std::mem::take(&mut self.machines[index].orders.pending_indices) {
            let sale = &self.sales[sale_index];
            let opener =
                sale.opener.as_ref().filter(|_| self.signal == Signal::OpeningCommand && sale.machine_index == index);
            let checkout = opener.unwrap_or(&later_checkout);
            match checkout.read_invoice(&sale.name).unwrap().status {
                InvoiceStatus::Paid { sequence } | InvoiceStatus::Recorded { sequence, .. } => {
                    if self.signal != Signal::Line && checkout.confirm_release(&sale.name).unwrap() {
                        self.release_goods(sale_index, sequence, false)?;
                    }
                }
                _ => self.machines[index].orders.pending_indices.push(sale_index),
            }
        }
        Ok(())
    }

    /// Accepts a recent payment for the latest pending sale. The cashier does not remember an earlier acceptance.
    fn accept_payment(&mut self, index: usize) -> CheckResult {
        self.chain.advance_time(0);
        self.open_sale(index);
        self.follow_gateway(index, self.chain.get_payment_count())?;
        let Some(&sale_index) = self.machines[index].orders.pending_indices.last() else { return Ok(()) };
        let checkout = self.open_checkout(index);
        let name = self.sales[sale_index].name.clone();
        let accept_sequence =
            |sequence| Some((sequence, checkout.accept_audited_payments(&name, &[sequence]).ok()?.status));
        let Some((sequence, status)) = (1..=self.chain.get_payment_count()).rev().take(4).find_map(accept_sequence)
        else {
            return Ok(());
        };
        self.machines[index].orders.pending_indices.pop();
        self.log.push(format!("payment {sequence} is accepted for sale {sale_index}: {status:?}"));
        // The terminal does not owe this sale a release any more.
        self.sales[sale_index].is_terminal_unchanged = false;
        if matches!(status, InvoiceStatus::Paid { .. }) {
            self.release_goods(sale_index, sequence, true)
        } else {
            Ok(())
        }
    }

    fn cancel_sale(&mut self, index: usize) {
        let Some(&sale_index) = self.machines[index].orders.pending_indices.last() else { return };
        let checkout = self.open_checkout(index);
        let sale = &mut self.sales[sale_index];
        // A cancellation in a copy of the database does not reach the original.
        sale.is_cancelled |= checkout.cancel_invoice(&sale.name).is_ok() && sale.machine_index == index;
    }

    fn release_goods(&mut self, sale_index: usize, sequence: u64, is_accepted: bool) -> CheckResult {
        self.log.push(format!("sale {sale_index} is released for payment {sequence}"));
        let sale = &mut self.sales[sale_index];
        let payment = &self.payments[sequence as usize - 1];
        if std::mem::replace(&mut sale.is_released, true) {
            return Err(format!("sale {sale_index} is released twice"));
        }
        if !self.used_ids.insert(payment.id) {
            return Err(format!("payment {sequence} has released two sales"));
        }
        if sale.is_cancelled {
            return Err(format!("sale {sale_index} is released after its cancellation"));
        }
        if !is_accepted && (payment.sale_index != sale_index || HoldId::from_receipt_id(&payment.id).is_some()) {
            return Err(format!("sale {sale_index} is released for payment {sequence}, which is not for it"));
        }
        Ok(())
    }

    /// Processes the payments of a fork on one machine. The continuing chain has a new payment, and then the first of those.
    fn follow_fork(&mut self, index: usize) -> CheckResult {
        if !self.prove_start(index) {
            return Ok(());
        }
        let continuing_chain = self.chain.clone();
        let common_count = self.payments.len();
        (0..2).for_each(|_| self.send_payment());
        self.follow_gateway(index, self.chain.get_payment_count())?;
        self.wait_for_sales(index)?;
        let abandoned_payments = self.payments.split_off(common_count);
        self.chain = continuing_chain;
        self.chain.advance_time(10);
        self.send_payment();
        abandoned_payments.into_iter().take(1).for_each(|payment| self.append_payment(payment));
        let database = &self.machines[index].process.as_ref().unwrap().recorder.database;
        database.save_light_client(&self.chain.blocks.create_client()).unwrap();
        rewind_database(&database.connection, Some(common_count as u64 + 1), self.chain.get_finalized_height())
            .unwrap();
        self.restart_terminal(index, None);
        Ok(())
    }

    /// Checks that the machine records every payment from its start on, and releases the paid sales of its terminal's run.
    fn check_completion(&mut self, index: usize) -> CheckResult {
        if !self.prove_start(index) {
            return Ok(());
        }
        self.follow_gateway(index, self.chain.get_payment_count())?;
        self.wait_for_sales(index)?;
        let path = &self.machines[index].path;
        let skipped_count = read_skipped_ranges(path).unwrap().into_iter().flatten().count();
        let records = read_payment_records::<Terminal>(path, 1, u32::MAX).unwrap();
        if !records.iter().map(|record| record.payment.id).eq(self.payments[skipped_count..].iter().map(|it| it.id)) {
            return Err(format!("machine {index} has other payments than the chain"));
        }
        for SentPayment { id, transfer, sale_index } in &self.payments {
            let sale = &self.sales[*sale_index];
            let is_exact = transfer.amount == Amount(PRICE)
                && transfer.reference == Reference::Invoice(sale.payment_reference.clone())
                && HoldId::from_receipt_id(id).is_none();
            if is_exact
                && sale.machine_index == index
                && sale.is_terminal_unchanged
                && !sale.is_cancelled
                && !sale.is_released
            {
                return Err(format!("sale {sale_index} is paid, and not released"));
            }
        }
        Ok(())
    }
}

fn create_shop(seed: u64, directory_path: &Path) -> Shop {
    let create_machine = |name| Machine {
        path: directory_path.join(name),
        process: None,
        orders: Orders::default(),
        clock_offset_ms: 0,
    };
    Shop {
        random: StdRng::seed_from_u64(seed),
        signal: [Signal::Line, Signal::OpeningCommand, Signal::LaterCommand][seed as usize % 3],
        chain: Chain::new(),
        machines: ["first.db", "second.db"].map(create_machine),
        backup_path: directory_path.join("backup.db"),
        backup_orders: None,
        sales: Vec::new(),
        payments: Vec::new(),
        used_ids: HashSet::new(),
        log: Vec::new(),
    }
}

fn find_violation(seed: u64) -> Option<String> {
    let directory = create_directory();
    let mut shop = create_shop(seed, directory.path());
    let result = shop.run_steps();
    SIMULATED_TIMES_MS.set(None);
    Some(format!("seed {seed} with {:?}: {}\n{}", shop.signal, result.err()?, shop.log.join("\n")))
}

#[test]
fn no_sale_is_released_twice_and_every_payment_is_recorded() {
    assert_no_violation(find_violation);
}

#[test]
fn disabling_any_guard_causes_a_violation() {
    use Guard::*;
    let guards = [Nonce, Run, RunLock, Opener, AcceptedNonce, CommitCount, UnverifiedStart, Capture, Rewind];
    assert_guards_are_needed(&guards, DEFAULT_SEED_COUNT, find_violation);
}

/// The resumed process has the run's ID and counter, as its disk does, so nothing distinguishes it from the original.
#[test]
#[should_panic(expected = "known issue: the sale is released twice")]
fn known_issue_memory_snapshot_repeats_a_sale() {
    let directory = create_directory();
    let mut shop = create_shop(0, directory.path());
    shop.restart_terminal(0, None);
    shop.follow_gateway(0, 0).unwrap();
    shop.open_sale(0);
    shop.take_backup(0);
    shop.pay_sale(0);
    shop.follow_gateway(0, 1).unwrap();

    let machine = &mut shop.machines[0];
    let mut database = Connection::open(&machine.path).unwrap();
    let commit_count: u64 = database.query_row("SELECT commit_count FROM consumer", [], |row| row.get(0)).unwrap();
    database.restore(MAIN_DB, &shop.backup_path, None::<fn(_)>).unwrap();
    database.execute("UPDATE consumer SET commit_count = ?", [commit_count]).unwrap();
    machine.process.as_mut().unwrap().cursor.next_sequence = 1;
    assert_eq!(shop.follow_gateway(0, 1), Ok(()), "known issue: the sale is released twice");
}

/// Returns a shop whose first terminal has stored that its clock is an hour ahead, and has not audited for longer than a sale lasts.
fn create_shop_with_fast_clock(directory_path: &Path) -> Shop {
    let mut shop = create_shop(0, directory_path);
    shop.machines[0].clock_offset_ms = 3_600_000;
    shop.restart_terminal(0, None);
    for _ in 0..3 {
        shop.chain.advance_time(100);
        shop.follow_gateway(0, 0).unwrap();
    }
    // The last audited block bounds the time from below, so the stop must outlast the sale's validity.
    shop.chain.advance_time(2000);
    shop
}

#[test]
fn clock_that_is_corrected_before_the_next_audit_shortens_no_invoice() {
    for is_restarted in [true, false] {
        let directory = create_directory();
        let mut shop = create_shop_with_fast_clock(directory.path());
        shop.machines[0].clock_offset_ms = 0;
        shop.chain.set_clock(0);
        if is_restarted {
            shop.restart_terminal(0, None);
            shop.machines[0].process.as_ref().unwrap().recorder.update_clock_offset().unwrap();
        }
        shop.open_sale(0);
        shop.pay_sale(0);
        assert_eq!(shop.check_completion(0), Ok(()));
        assert!(shop.sales[0].is_released);
    }
}

#[test]
fn restart_with_the_same_fast_clock_extends_no_invoice() {
    let directory = create_directory();
    let mut shop = create_shop_with_fast_clock(directory.path());
    shop.restart_terminal(0, None);
    shop.machines[0].process.as_ref().unwrap().recorder.update_clock_offset().unwrap();
    shop.open_sale(0);
    let expiry_ms = shop.open_checkout(0).read_invoice(&shop.sales[0].name).unwrap().request.expiry_ms.unwrap();
    assert!(expiry_ms.abs_diff(shop.chain.get_time_ms() + DEFAULT_VALIDITY_MS) < 2000);
}

/// In this seed, a backup brings the clock error of the other machine.
#[test]
fn backup_of_a_machine_with_a_fast_clock_shortens_no_invoice() {
    const SEED: u64 = 1447;
    assert_eq!(find_violation(SEED), None);
    assert_guards_are_needed(&[Guard::ClockOrigin], 1, |_| find_violation(SEED));
}
