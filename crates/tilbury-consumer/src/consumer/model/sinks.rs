//! The model of a lane with several sinks, each fed by two real consumers through mock gateways that fail, lag, lie and prune.
//! Processes crash, commits lose their answers or take effect late, and sinks are restored and replaced. Half of the seeds start
//! with two conversions of one sink of release 0.5.0.
//!
//! A seed decides the faults. The SDK's jitter varies their interleaving between runs.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tilbury_client::{StateFile, SubscriptionConfig};
use tilbury_test_support::guard::assert_guards_are_needed;
use tilbury_test_support::mock_chain::{MockChain, build_transfer, get_address};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};
use tilbury_types::{Height, Lane, Reference, ShortBytes, Transfer};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::seeds::{assert_no_violation_in, create_directory};
use crate::guard::Guard;
use crate::{
    LaneId, Outcome, Payment, PaymentSink, PositionError, SinkConsumer, SinkCursor, SinkError, SinkSetup, upgrade_sink,
};

/// A seed takes about two seconds of CPU time, because its chain signs a block in every slot.
const SEED_COUNT: u64 = 24;
const STEP_COUNT: usize = 60;
const MAX_SINK_COUNT: usize = 3;
const MAX_STEP_DELAY_MS: u64 = 500;
/// The virtual time in which every sink must complete its payments once the faults have ended.
const COMPLETION_TIMEOUT_S: u64 = 30;

/// What a backup of a sink contains.
#[derive(Clone, Default)]
struct Tables {
    cursor: Option<SinkCursor>,
    /// The sequence number and the amount of each payout.
    payouts: Vec<(u64, u64)>,
}

struct Database {
    tables: Tables,
    /// Every payout, also those that a restore has undone.
    all_payouts: Vec<(u64, u64)>,
    random: StdRng,
    failure_probability: f64,
}

#[derive(Clone)]
struct MemorySink(Arc<Mutex<Database>>);

impl MemorySink {
    fn read_tables(&self) -> Tables {
        self.0.lock().unwrap().tables.clone()
    }

    fn draw_failure(&self) -> bool {
        let database = &mut *self.0.lock().unwrap();
        database.random.random_bool(database.failure_probability)
    }

    fn apply_commit(&self, expected_cursor: SinkCursor, cursor: SinkCursor, payouts: &[(u64, u64)]) -> bool {
        let mut database = self.0.lock().unwrap();
        let get_position = |cursor: SinkCursor| (cursor.next_sequence, cursor.ownership);
        if database.tables.cursor.map(get_position) != Some(get_position(expected_cursor)) {
            return false;
        }
        database.tables.cursor = Some(cursor);
        database.tables.payouts.extend(payouts);
        database.all_payouts.extend(payouts);
        true
    }
}

impl PaymentSink for MemorySink {
    async fn read_cursor(&mut self, _: LaneId) -> Result<Option<SinkCursor>, SinkError> {
        let cursor = self.read_tables().cursor;
        // The answer can be outdated when it arrives.
        sleep(Duration::from_millis(5)).await;
        Ok(cursor)
    }

    async fn create_cursor(&mut self, _: LaneId, cursor: SinkCursor) -> Result<(), SinkError> {
        self.0.lock().unwrap().tables.cursor.get_or_insert(cursor);
        Ok(())
    }

    async fn commit_payments(
        &mut self,
        _: LaneId,
        expected_cursor: SinkCursor,
        cursor: SinkCursor,
        payments: &[Payment],
    ) -> Result<Option<Vec<Outcome>>, SinkError> {
        if self.draw_failure() {
            return Err(SinkError::Unavailable("the request is lost".into()));
        }
        let payouts = payments.iter().filter(|payment| payment.get_assigned_store().is_none());
        let payouts: Vec<_> = payouts.map(|payment| (payment.sequence, payment.transfer.amount.0)).collect();
        let is_late = self.draw_failure();
        let sink = self.clone();
        // A database completes a commit even if its client has crashed or timed out.
        let commit = tokio::spawn(async move {
            sleep(Duration::from_millis(if is_late { 1500 } else { 5 })).await;
            sink.apply_commit(expected_cursor, cursor, &payouts)
        });
        if is_late {
            return Err(SinkError::Timeout("the answer is lost".into()));
        }
        Ok(commit.await.unwrap().then(|| vec![Outcome::Fulfilled; payments.len()]))
    }
}

struct Store {
    sink: MemorySink,
    processes: [Option<JoinHandle<SinkError>>; 2],
    backup: Tables,
    is_converted: bool,
    /// The `--adopt --first-sequence` of its processes.
    first_sequence: Option<u64>,
}

struct Model {
    random: StdRng,
    chain: MockChain,
    gateways: [MockGateway; 2],
    directory: PathBuf,
    stores: Vec<Store>,
    payment_count: u64,
    /// The store of the latest assignment.
    owner_index: Option<usize>,
    /// The store to which each payout belongs, by its sequence number. That number is also its amount.
    expected_payers: BTreeMap<u64, Option<usize>>,
    log: Vec<String>,
}

impl Model {
    fn new(seed: u64, directory: &Path) -> Self {
        let chain = MockChain::start();
        Self {
            random: StdRng::seed_from_u64(seed),
            gateways: [(); 2].map(|()| MockGateway::start(&chain, Fault::None)),
            chain,
            directory: directory.into(),
            stores: Vec::new(),
            payment_count: 0,
            owner_index: None,
            expected_payers: BTreeMap::new(),
            log: Vec::new(),
        }
    }

    async fn run_steps(&mut self, has_old_sink: bool) -> Result<(), String> {
        for _ in 0..2 {
            self.create_store(has_old_sink).await;
        }
        for _ in 0..STEP_COUNT {
            let index = self.random.random_range(0..self.stores.len());
            let step = self.random.random_range(0..100);
            self.log.push(format!("store {index}: step {step}"));
            match step {
                0..30 => self.send_payout(),
                30..33 if self.stores.len() < MAX_SINK_COUNT => self.create_store(false).await,
                33..45 => self.send_assignment(index),
                45..55 => self.set_gateway_fault(),
                55..60 => self.set_all_gateways(Fault::PrunedHistory(self.payment_count + 1)),
                60..68 => self.set_all_gateways(Fault::None),
                68..75 => self.stores[index].backup = self.stores[index].sink.read_tables(),
                75..82 => self.restore_backup(index),
                _ => self.restart_process(index, step % 2).await?,
            }
            sleep(Duration::from_millis(self.random.random_range(0..MAX_STEP_DELAY_MS))).await;
        }
        self.check_completion().await
    }

    async fn create_store(&mut self, is_converted: bool) {
        let cursor = is_converted.then_some(SinkCursor { next_sequence: 1, height: Height(0), ownership: None });
        let database = Database {
            tables: Tables { cursor, payouts: Vec::new() },
            all_payouts: Vec::new(),
            random: StdRng::seed_from_u64(self.random.random()),
            failure_probability: 0.0,
        };
        let mut sink = MemorySink(Arc::new(Mutex::new(database)));
        if is_converted {
            let chain_id = *self.chain.create_client().get_chain_id();
            upgrade_sink(&mut sink, LaneId { chain_id, address: get_address(0), lane: Lane(0) }).await.unwrap();
        }
        sink.0.lock().unwrap().failure_probability = 0.15;
        let backup = sink.read_tables();
        self.stores.push(Store { sink, processes: [None, None], backup, is_converted, first_sequence: None });
        self.start_process(self.stores.len() - 1, 0);
    }

    /// Starts a consumer with an empty disk.
    fn start_process(&mut self, index: usize, process_index: usize) {
        let store = &mut self.stores[index];
        let setup = SinkSetup {
            address: get_address(0),
            lane: Lane(0),
            is_new: true,
            first_sequence: store.first_sequence,
            skipped_gap_sequence: None,
        };
        let path = self.directory.join(format!("{}.state", self.random.random::<u64>()));
        let state_file = Box::new(StateFile::create(&path, &self.chain.create_client()).unwrap());
        let config = SubscriptionConfig { audit_interval: Some(Duration::from_secs(1)), ..Default::default() };
        let pool = create_pool([&self.gateways[process_index], &self.gateways[1 - process_index]]);
        let mut consumer = SinkConsumer::new(store.sink.clone(), setup, state_file, pool, config).unwrap();
        store.processes[process_index] = Some(tokio::spawn(async move {
            loop {
                if let Err(error) = consumer.process_event().await {
                    return error;
                }
            }
        }));
    }

    /// Kills the process, or handles the error with which it has exited as the manual says. Then starts it again.
    async fn restart_process(&mut self, index: usize, process_index: usize) -> Result<(), String> {
        if let Some(process) = self.stores[index].processes[process_index].take() {
            process.abort();
            match process.await {
                // The operator states that the other store pays the backlog.
                Ok(SinkError::Position(PositionError::DisputedBacklog { assignment_sequence, .. })) => {
                    self.stores[index].first_sequence = Some(assignment_sequence);
                }
                // The message tells the operator to remove the flag, which a later assignment has outdated.
                Ok(SinkError::Position(PositionError::FirstSequenceConflict { .. })) => {
                    self.stores[index].first_sequence = None
                }
                // Gateways that withhold the previous payment make a start with that flag fail, and the operator repeats it.
                Ok(SinkError::Position(PositionError::Replaced { .. } | PositionError::UnprovenFirstSequence(_))) => {}
                Ok(error) => return Err(format!("store {index} has stopped: {error}")),
                Err(error) => assert!(error.is_cancelled(), "{error}"),
            }
        }
        self.start_process(index, process_index);
        Ok(())
    }

    /// Restores the sink while its consumers run. The manual treats a backup without a cursor as a lost store.
    fn restore_backup(&mut self, index: usize) {
        let store = &self.stores[index];
        if store.backup.cursor.is_some() {
            store.sink.0.lock().unwrap().tables = store.backup.clone();
        }
    }

    fn set_gateway_fault(&mut self) {
        use Fault::*;
        let faults = [Unavailable, Hung, Silent, SkippedReceipt, RepeatedReceipt, WithheldReceipts, ForgedAmount, None];
        let gateway = self.gateways.choose(&mut self.random).unwrap();
        gateway.set_fault(*faults.choose(&mut self.random).unwrap());
        gateway.set_lag(self.random.random_range(0..3));
    }

    fn set_all_gateways(&self, fault: Fault) {
        for gateway in &self.gateways {
            gateway.set_fault(fault);
            gateway.set_lag(0);
        }
    }

    fn send_payment(&mut self, reference: Reference) {
        self.payment_count += 1;
        let transfer =
            Transfer { recipient: get_address(0), reference, ..build_transfer(self.payment_count, "unused") };
        self.chain.execute_transfers([transfer]);
    }

    fn send_payout(&mut self) {
        self.send_payment(Reference::PartnerAddress(ShortBytes::new(b"A").unwrap()));
        self.expected_payers.insert(self.payment_count, self.owner_index);
    }

    /// Assigns the lane to the store, once that has an ID.
    fn send_assignment(&mut self, index: usize) {
        let Some(ownership) = self.stores[index].sink.read_tables().cursor.and_then(|cursor| cursor.ownership) else {
            return;
        };
        if self.owner_index.is_none() && self.stores[index].is_converted {
            self.expected_payers.values_mut().for_each(|payer| *payer = Some(index));
        }
        self.send_payment(ownership.store_id.to_reference());
        self.owner_index = Some(index);
        self.log.push(format!("payment {} assigns the lane to store {index}", self.payment_count));
    }

    fn list_expected_payouts(&self, index: usize) -> Vec<(u64, u64)> {
        let own_entries = self.expected_payers.iter().filter(|(_, payer)| **payer == Some(index));
        own_entries.map(|(sequence, _)| (*sequence, *sequence)).collect()
    }

    /// Ends the faults, and checks that each sink then has exactly its own payouts, and has never had another's.
    async fn check_completion(&mut self) -> Result<(), String> {
        self.set_all_gateways(Fault::None);
        for index in 0..self.stores.len() {
            self.stores[index].sink.0.lock().unwrap().failure_probability = 0.0;
            self.restart_process(index, 0).await?;
        }
        for index in 0..self.stores.len() {
            let expected_payouts = self.list_expected_payouts(index);
            for _ in 0..COMPLETION_TIMEOUT_S {
                sleep(Duration::from_secs(1)).await;
                if self.stores[index].sink.read_tables().payouts == expected_payouts {
                    break;
                }
                if self.stores[index].processes[0].as_ref().is_some_and(JoinHandle::is_finished) {
                    self.restart_process(index, 0).await?;
                }
            }
        }
        for (index, store) in self.stores.iter().enumerate() {
            let expected_payouts = self.list_expected_payouts(index);
            let database = store.sink.0.lock().unwrap();
            if let Some(payout) = database.all_payouts.iter().find(|payout| !expected_payouts.contains(payout)) {
                return Err(format!("store {index} has paid {payout:?}, which is not its own"));
            }
            if database.tables.payouts != expected_payouts {
                return Err(format!("store {index} has {:?}, expected {expected_payouts:?}", database.tables.payouts));
            }
        }
        Ok(())
    }
}

fn find_violation(seed: u64) -> Option<String> {
    let directory = create_directory();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().start_paused(true).build().unwrap();
    runtime.block_on(async {
        let mut model = Model::new(seed, directory.path());
        let violation = model.run_steps(seed.is_multiple_of(2)).await.err()?;
        Some(format!("seed {seed}: {violation}\n{}", model.log.join("\n")))
    })
}

#[test]
fn each_payment_is_paid_once_by_its_own_sink() {
    assert_no_violation_in(SEED_COUNT, find_violation);
}

#[test]
fn disabling_any_guard_causes_a_violation() {
    use Guard::*;
    assert_guards_are_needed(&[Assignment, Successor, BridgeGap, Inheritance], SEED_COUNT, find_violation);
}
