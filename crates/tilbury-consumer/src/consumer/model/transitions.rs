//! The model of a till that continues after restores, rollbacks of its whole disk, takeovers and forks, with partial payments,
//! cancellations and captures in between. Each sale ends at most once, and each payment is reported exactly once.

use std::collections::HashSet;
use std::fs;
use std::path::PathBuf;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use tilbury_client::internal::SIMULATED_TIMES_MS;
use tilbury_client::{PositionError, StateStore, StorageError};
use tilbury_terminal::position::{PositionReply, SignedPosition};
use tilbury_test_support::guard::assert_guards_are_needed;
use tilbury_types::{Amount, AssetId, HoldId, Reference, ShortBytes, TransactionId, Transfer};

use super::chain::{Chain, LANE};
use super::process::Process;
use crate::consumer::position::published;
use crate::consumer::position::succession::record_replacement;
use crate::consumer::recovery::rewind_database;
use crate::consumer::{open_any_database, read_first_unprocessed_sequence, read_lane_id};
use crate::guard::Guard;
use crate::{Checkout, Invoice, InvoiceStatus, Payment, PaymentRecord, Terminal, read_payment_records};

const STEP_COUNT: usize = 60;
const PRICE: u64 = 10;

type Verdict = Result<(), String>;

struct Shop {
    random: StdRng,
    chain: Chain,
    path: PathBuf,
    /// It has processed every payment after each step.
    process: Option<Process>,
    /// What the gateway stores.
    position: Option<SignedPosition>,
    /// Each file of the machine at the latest backup, the database first.
    backup: Vec<(PathBuf, Vec<u8>)>,
    sale_count: u64,
    ended_references: HashSet<Vec<u8>>,
    payment_ids: Vec<TransactionId>,
    reported_ids: HashSet<TransactionId>,
}

impl Shop {
    fn run_steps(&mut self) -> Verdict {
        self.restart_process(Some(1));
        for _ in 0..STEP_COUNT {
            let (checkout, reference) = (Checkout::open(&self.path).unwrap(), self.select_reference());
            match self.random.random_range(0..23) {
                0..4 => {
                    self.sale_count += 1;
                    self.open_latest_sale();
                }
                4..12 => self.send_payment(),
                12..14 if checkout.cancel_invoice(&reference).is_ok() => {
                    _ = self.ended_references.insert(reference.as_slice().into())
                }
                // The merchant decides about an invoice that a restore has reopened.
                14..16 if !self.ended_references.contains(reference.as_slice()) => checkout
                    .accept_audited_payments(&reference, &[])
                    .map_or(Ok(()), |_| self.record_release(&reference))?,
                16..19 => self.take_backup(),
                19..21 if !self.backup.is_empty() => self.restore_backup(),
                21 => self.follow_fork()?,
                22 => self.take_over_lane()?,
                _ => {}
            }
            self.process_payments()?;
        }
        let skipped_index = self.payment_ids.iter().position(|id| !self.reported_ids.contains(id));
        skipped_index.map_or(Ok(()), |index| Err(format!("payment {} was skipped", index + 1)))
    }

    /// Opens the invoice of the latest sale, unless that has ended.
    fn open_latest_sale(&self) {
        let reference = ShortBytes::new(&self.sale_count.to_le_bytes()).unwrap();
        if !self.ended_references.contains(reference.as_slice()) {
            let invoice = Invoice { reference, asset: AssetId(0), amount: Amount(PRICE) };
            Checkout::open(&self.path).unwrap().open_invoice(&invoice, None).unwrap();
        }
    }

    fn select_reference(&mut self) -> ShortBytes {
        ShortBytes::new(&self.sale_count.saturating_sub(self.random.random_range(0..2)).to_le_bytes()).unwrap()
    }

    fn send_payment(&mut self) {
        let id = TransactionId(self.random.random());
        let id = if self.random.random_bool(0.2) { HoldId::derive(&id).to_end_id() } else { id };
        let (amount, reference) =
            (Amount(PRICE / self.random.random_range(1..=2)), Reference::Invoice(self.select_reference()));
        self.chain.append_receipt(
            id,
            Transfer { recipient: self.chain.address, lane: LANE, asset: AssetId(0), amount, reference },
        );
        self.payment_ids.push(id);
    }

    fn advance_time(&mut self) {
        self.chain.advance_time(0);
        SIMULATED_TIMES_MS.set(Some((self.chain.get_time_ms(), self.chain.get_time_ms())));
    }

    /// Starts the till, as an operator who follows its error message.
    fn restart_process(&mut self, first_sequence: Option<u64>) {
        self.process = None;
        self.advance_time();
        let process = self.process.insert(Process::start(&self.chain, &self.path, first_sequence).unwrap());
        let (database, Some(latest)) = (&process.recorder.database.connection, self.position.clone()) else { return };
        let (lane_id, start_sequence) =
            (read_lane_id(database).unwrap(), read_first_unprocessed_sequence(database).unwrap());
        let reply = PositionReply { latest, has_other_consumer: false };
        match published::apply_reply(database, lane_id, start_sequence, &reply) {
            Err(StorageError::Position(PositionError::Superseded { next_sequence, .. })) => {
                self.restart_process(Some(next_sequence))
            }
            result => _ = result.unwrap(),
        }
    }

    fn process_payments(&mut self) -> Verdict {
        self.advance_time();
        let (process, payment_count) = (self.process.as_mut().unwrap(), self.chain.get_payment_count());
        let database = &process.recorder.database.connection;
        published::advance_position(database, payment_count + 1).unwrap();
        self.position = Some(published::read_position(database, read_lane_id(database).unwrap()).unwrap());
        deliver_payments(process, &self.chain).into_iter().try_for_each(|record| self.check_report(record.payment))
    }

    fn check_report(&mut self, payment: Payment) -> Verdict {
        if !self.reported_ids.insert(payment.id) {
            return Err(format!("payment {} is reported twice", payment.sequence));
        }
        self.check_release(&Checkout::open(&self.path).unwrap(), payment)
    }

    fn check_release(&mut self, checkout: &Checkout, Payment { id, sequence, transfer, .. }: Payment) -> Verdict {
        let Reference::Invoice(reference) = transfer.reference else { unreachable!("every payment names an invoice") };
        match checkout.read_invoice(&reference) {
            Ok(state) if state.status == (InvoiceStatus::Paid { sequence }) => match HoldId::from_receipt_id(&id) {
                Some(_) => Err(format!("the capture {sequence} has settled an invoice")),
                None => self.record_release(&reference),
            },
            _ => Ok(()),
        }
    }

    fn record_release(&mut self, reference: &ShortBytes) -> Verdict {
        let is_first = self.ended_references.insert(reference.as_slice().into());
        if is_first { Ok(()) } else { Err(format!("goods are released for the ended sale {reference:?}")) }
    }

    fn take_backup(&mut self) {
        let marker_paths = fs::read_dir(self.path.with_file_name("state")).unwrap().map(|entry| entry.unwrap().path());
        let paths = [self.path.clone(), self.path.with_added_extension("position")].into_iter().chain(marker_paths);
        self.backup = paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect();
    }

    /// Rolls back the whole disk, or restores only the database on a new machine whose gateway knows no position.
    fn restore_backup(&mut self) {
        self.process = None;
        self.backup.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        if self.random.random() {
            return self.restart_process(None);
        }
        self.backup[1..].iter().for_each(|(path, _)| fs::remove_file(path).unwrap());
        open_any_database(&self.path).unwrap().execute("UPDATE consumer SET file_id = 'another file'", []).unwrap();
        (self.position, self.backup) = (None, Vec::new());
        self.restart_process(Some(self.chain.get_payment_count() + 1));
    }

    /// Continues the latest sale with a new database on another machine. After two payments, the previous till is refused, and
    /// gets the lane back once.
    fn take_over_lane(&mut self) -> Verdict {
        let path = self.path.with_file_name("successor").join("till.db");
        fs::create_dir(path.with_file_name("")).unwrap();
        let previous_path = std::mem::replace(&mut self.path, path);
        (self.position, self.backup) = (None, Vec::new());
        self.restart_process(Some(self.chain.get_payment_count() + 1));
        self.open_latest_sale();
        (0..2).for_each(|_| self.send_payment());
        self.process_payments()?;
        let Ok(PositionError::Replaced { next_sequence }) =
            record_replacement(&open_any_database(&previous_path).unwrap())
        else {
            panic!("the previous till is not refused");
        };
        let mut previous_till = Process::start(&self.chain, &previous_path, Some(next_sequence)).unwrap();
        let checkout = Checkout::open(&previous_path).unwrap();
        for PaymentRecord { payment, .. } in deliver_payments(&mut previous_till, &self.chain) {
            self.check_release(&checkout, payment)?;
        }
        Ok(())
    }

    /// Processes two payments of a fork. The continuing chain has a new payment, and then the first of those.
    fn follow_fork(&mut self) -> Verdict {
        let (continuing_chain, common_count) = (self.chain.clone(), self.chain.get_payment_count());
        (0..2).for_each(|_| self.send_payment());
        self.process_payments()?;
        (self.chain, self.backup) = (continuing_chain, Vec::new());
        self.payment_ids.truncate(common_count as usize);
        self.chain.advance_time(10);
        self.send_payment();
        let records = read_payment_records::<Terminal>(&self.path, common_count + 1, u32::MAX).unwrap();
        let payments = Vec::from_iter(records.into_iter().rev().map(|record| record.payment));
        self.chain.append_receipt(payments[1].id, payments[1].transfer.clone());
        self.payment_ids.push(payments[1].id);
        let database = &mut self.process.as_mut().unwrap().recorder.database;
        database.save_light_client(&self.chain.blocks.create_client()).unwrap();
        rewind_database(database, Some(common_count + 1), self.chain.get_finalized_height()).unwrap();
        self.restart_process(None);
        Ok(())
    }
}

fn deliver_payments(process: &mut Process, chain: &Chain) -> Vec<PaymentRecord> {
    let mut records = Vec::new();
    for sequence in process.cursor.next_sequence..=chain.get_payment_count() {
        let kind = process.verify_message(chain.prove_payment(sequence).unwrap()).unwrap();
        records.extend(process.commit_event(kind).unwrap());
    }
    records
}

fn find_violation(seed: u64) -> Option<String> {
    let directory = super::create_directory();
    let (random, chain, path) = (StdRng::seed_from_u64(seed), Chain::new(), directory.path().join("till.db"));
    let (process, position, backup, sale_count, ended_references, payment_ids, reported_ids) = Default::default();
    let result = Shop {
        random,
        chain,
        path,
        process,
        position,
        backup,
        sale_count,
        ended_references,
        payment_ids,
        reported_ids,
    }
    .run_steps();
    SIMULATED_TIMES_MS.set(None);
    Some(format!("seed {seed}: {}", result.err()?))
}

#[test]
fn each_sale_ends_once_across_restores_rollbacks_takeovers_and_forks() {
    assert_eq!((0..super::get_seed_count()).into_par_iter().find_map_first(find_violation), None);
}

#[test]
fn disabling_any_guard_causes_a_violation() {
    let guards = [Guard::RestoredInvoice, Guard::Capture, Guard::PublishedPosition, Guard::Rewind, Guard::Succession];
    assert_guards_are_needed(&guards, super::DEFAULT_SEED_COUNT, find_violation);
}
