//! The model of a bridge's lane with several stores: takeovers, repeated and forged assignments, crashes, restores, lost stores,
//! and gateways that lag or deny a payment. Half of the seeds start with two conversions of one database of release 0.5.0.
//!
//! No two stores pay one payment, and each payment is paid by the store that it belongs to.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rusqlite::params;
use tilbury_client::internal::SIMULATED_TIMES_MS;
use tilbury_test_support::guard::assert_guards_are_needed;
use tilbury_types::{Reference, ShortBytes, StoreId, TransactionId};

use super::chain::Chain;
use super::process::Process;
use super::seeds::{DEFAULT_SEED_COUNT, assert_no_violation, create_directory};
use crate::error::{PositionError, StorageError};
use crate::guard::Guard;
use crate::migrations::MIGRATIONS;
use crate::sqlite::Database;
use crate::{Bridge, Outcome, PaymentHandler, read_payment_records, upgrade_database};

const STEP_COUNT: usize = 60;
const MAX_STORE_COUNT: usize = 5;

type CheckResult = Result<(), String>;

struct Store {
    id: StoreId,
    path: PathBuf,
    /// It is `None` once the store is lost.
    process: Option<Process<Bridge>>,
    backup: Option<Vec<u8>>,
    is_converted: bool,
}

struct Lane {
    random: StdRng,
    chain: Chain,
    directory: PathBuf,
    stores: Vec<Store>,
    /// The store of the latest assignment.
    owner_index: Option<usize>,
    /// The store to which each payout belongs, by its sequence number.
    expected_payers: BTreeMap<u64, Option<usize>>,
    /// The store that has ever paid each, also if a restore has undone that.
    payers: BTreeMap<u64, usize>,
    log: Vec<String>,
}

/// Creates the database that a bridge of release 0.5.0 has at `path` before its first payment.
fn create_old_database(chain: &Chain, path: &Path) {
    let initialize = |database: &rusqlite::Connection| {
        MIGRATIONS[..5].iter().try_for_each(|apply_migration| apply_migration(database))?;
        database.pragma_update(None, "user_version", 5)?;
        database.execute_batch(Bridge::SCHEMA)?;
        let insert = "INSERT INTO consumer (role, address, lane, next_sequence, light_client, file_id) VALUES (?, ?, 0, 1, ?, ?)";
        let file_id = tilbury_files::read_file_id(path).unwrap();
        database.execute(
            insert,
            params![Bridge::ROLE, chain.address.0, chain.blocks.create_client().to_bytes(), file_id],
        )?;
        Ok(())
    };
    Database::open_or_create(path, initialize).unwrap();
}

impl Lane {
    fn run_steps(&mut self, has_old_bridge: bool) -> CheckResult {
        self.chain.set_clock(0);
        // The second conversion is that of a snapshot of the whole machine, which looks like the original.
        (0..2).for_each(|_| self.create_store(has_old_bridge, None));
        for _ in 0..STEP_COUNT {
            let index = self.random.random_range(0..self.stores.len());
            let step = self.random.random_range(0..100);
            self.log.push(format!("store {index}: step {step}"));
            self.chain.set_clock([0, 0, -50_000, 3_600_000][self.random.random_range(0..4)]);
            match step {
                0..25 => self.send_payout(),
                25..28 if self.stores.len() < MAX_STORE_COUNT => self.create_store(false, None),
                28..30 if self.stores.len() < MAX_STORE_COUNT => self.replace_lost_stores(),
                _ if self.stores[index].process.is_none() => {}
                30..40 => self.send_assignment(index),
                40..45 => self.chain.append_payment(self.chain.build_transfer(1, self.stores[index].id.to_reference())),
                45..75 => {
                    let last_sequence = self.chain.get_payment_count().saturating_sub(self.random.random_range(0..3));
                    self.follow_gateway(index, last_sequence)?;
                }
                75..83 => self.stores[index].process.as_mut().unwrap().deliver_gap(&self.chain),
                83..90 => self.stores[index].backup = Some(fs::read(&self.stores[index].path).unwrap()),
                90..96 => self.restart_store(index, true),
                _ => self.restart_store(index, false),
            }
        }
        (0..self.stores.len()).try_for_each(|index| self.check_completion(index))
    }

    fn create_store(&mut self, is_converted: bool, first_sequence: Option<u64>) {
        let path = self.directory.join(format!("{}.db", self.stores.len()));
        if is_converted {
            create_old_database(&self.chain, &path);
            upgrade_database::<Bridge>(&path, None, None).unwrap();
        }
        let mut process = Process::start(&self.chain, &path, first_sequence, Bridge).unwrap();
        // A lagging gateway proves any earlier count.
        let min_count = first_sequence.map_or(0, |sequence| sequence - 1);
        assert!(process.prove_start(&self.chain, self.random.random_range(min_count..=self.chain.get_payment_count())));
        let id = process.recorder.database.read_ownership().unwrap().unwrap().store_id;
        self.stores.push(Store { id, path, process: Some(process), backup: None, is_converted });
    }

    /// Loses every store. The operator adopts the payments after the last one that any has paid.
    fn replace_lost_stores(&mut self) {
        self.stores.iter_mut().for_each(|store| store.process = None);
        let first_sequence = self.payers.last_key_value().map_or(1, |(sequence, _)| sequence + 1);
        let index = self.stores.len();
        self.create_store(false, Some(first_sequence));
        self.send_assignment(index);
        self.expected_payers.range_mut(first_sequence..).for_each(|(_, payer)| *payer = Some(index));
    }

    fn restart_store(&mut self, index: usize, is_restored: bool) {
        let store = &mut self.stores[index];
        store.process = None;
        if let Some(bytes) = store.backup.as_ref().filter(|_| is_restored) {
            fs::write(&store.path, bytes).unwrap();
        }
        store.process = Some(Process::start(&self.chain, &store.path, None, Bridge).unwrap());
    }

    fn send_payout(&mut self) {
        self.chain
            .append_payment(self.chain.build_transfer(1, Reference::PartnerAddress(ShortBytes::new(b"A").unwrap())));
        self.expected_payers.insert(self.chain.get_payment_count(), self.owner_index);
    }

    fn send_assignment(&mut self, index: usize) {
        if self.owner_index.is_none() && self.stores[index].is_converted {
            self.expected_payers.values_mut().for_each(|payer| *payer = Some(index));
        }
        let transfer = self.chain.build_transfer(1, self.stores[index].id.to_reference());
        self.chain.append_receipt_from(self.chain.address, TransactionId(self.random.random()), transfer);
        self.owner_index = Some(index);
        self.log.push(format!("payment {} assigns the lane to store {index}", self.chain.get_payment_count()));
    }

    /// Delivers the payments up to `last_sequence`. The store can return to its cursor, and read some twice.
    fn follow_gateway(&mut self, index: usize, last_sequence: u64) -> CheckResult {
        let store = &mut self.stores[index];
        self.chain.set_clock(0);
        while let Some(process) = store.process.as_mut().filter(|it| it.cursor.next_sequence <= last_sequence) {
            let message = self.chain.prove_payment(process.cursor.next_sequence).unwrap();
            let result = process.deliver_message(message);
            // The operator states that the other store pays the backlog.
            if let Err(StorageError::Position(PositionError::DisputedBacklog { assignment_sequence, .. })) = result {
                store.process = None;
                let process = Process::start(&self.chain, &store.path, Some(assignment_sequence), Bridge).unwrap();
                assert!(store.process.insert(process).prove_start(&self.chain, self.chain.get_payment_count()));
                continue;
            }
            for record in result.map_err(|error| error.to_string())? {
                let sequence = record.payment.sequence;
                self.log.push(format!("store {index}: payment {sequence} is {:?}", record.outcome));
                if record.outcome == Outcome::Fulfilled && *self.payers.entry(sequence).or_insert(index) != index {
                    return Err(format!("stores {} and {index} pay payment {sequence}", self.payers[&sequence]));
                }
            }
        }
        Ok(())
    }

    /// Checks that the store has paid exactly its own payments, once each, after it has read the whole lane.
    fn check_completion(&mut self, index: usize) -> CheckResult {
        if self.stores[index].process.is_none() {
            return Ok(());
        }
        self.follow_gateway(index, self.chain.get_payment_count())?;
        let path = &self.stores[index].path;
        let mut records = read_payment_records::<Bridge>(path, 1, u32::MAX).unwrap();
        records.retain(|record| record.outcome == Outcome::Fulfilled);
        let sequences: Vec<_> = records.iter().map(|record| record.payment.sequence).collect();
        let own_entries = self.expected_payers.iter().filter(|(_, payer)| **payer == Some(index));
        let expected_sequences: Vec<_> = own_entries.map(|(sequence, _)| *sequence).collect();
        let balance: u64 = Bridge::read_balances(path).unwrap().iter().map(|balance| balance.amount.0).sum();
        if sequences != expected_sequences || balance != sequences.len() as u64 {
            return Err(format!("store {index} has paid {balance} for {sequences:?}, expected {expected_sequences:?}"));
        }
        Ok(())
    }
}

fn find_violation(seed: u64) -> Option<String> {
    let directory = create_directory();
    let mut lane = Lane {
        random: StdRng::seed_from_u64(seed),
        chain: Chain::new(),
        directory: directory.path().into(),
        stores: Vec::new(),
        owner_index: None,
        expected_payers: BTreeMap::new(),
        payers: BTreeMap::new(),
        log: Vec::new(),
    };
    let result = lane.run_steps(seed.is_multiple_of(2));
    SIMULATED_TIMES_MS.set(None);
    Some(format!("seed {seed}: {}\n{}", result.err()?, lane.log.join("\n")))
}

#[test]
fn each_payment_is_paid_by_its_own_store_alone() {
    assert_no_violation(find_violation);
}

#[test]
fn disabling_any_guard_causes_a_violation() {
    use Guard::*;
    assert_guards_are_needed(
        &[Assignment, Successor, AssignmentSender, BridgeGap, Inheritance],
        DEFAULT_SEED_COUNT,
        find_violation,
    );
}
