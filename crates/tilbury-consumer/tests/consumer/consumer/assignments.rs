//! Takeovers of a bridge's lane. It is lane 0 of account 0, the only one that can send.

use std::path::{Path, PathBuf};

use tempfile::TempDir;
use tilbury_client::{EventKind, GatewayPool, SubscriptionConfig};
use tilbury_consumer::{
    Bridge, Consumer, ConsumerDatabase, ConsumerError, ConsumerSetup, PaymentHandler, PositionError, StorageError,
    read_skipped_ranges,
};
use tilbury_test_support::mock_chain::{MockChain, get_address};
use tilbury_test_support::mock_gateway::{Fault, MockGateway};
use tilbury_test_support::{TEST_TIMEOUT, limit_time};
use tilbury_types::{StoreId, Transfer};

use super::links::{ProxyAction, start_proxy};
use super::{build_payout, build_setup, create_consumer, list_outcomes, process_until_audit};

/// Runs `consumer` until it reports that it has no assignment, and returns its ID. It must process no payment.
pub(super) async fn wait_until_unassigned<H: PaymentHandler>(consumer: &mut Consumer<H>) -> StoreId {
    loop {
        let (event, records) = limit_time(consumer.process_event()).await.unwrap();
        assert_eq!(records, []);
        match event.kind {
            EventKind::Unassigned(store_id) => return store_id,
            EventKind::Subscribed | EventKind::Audited(_) => {
                panic!("a store without an assignment has {:?}", event.kind)
            }
            _ => {}
        }
    }
}

pub(super) fn build_own_payout(amount: u64) -> Transfer {
    Transfer { recipient: get_address(0), ..build_payout(amount, b"A") }
}

pub(super) fn build_assignment(store_id: StoreId) -> Transfer {
    Transfer { reference: store_id.to_reference(), ..build_own_payout(1) }
}

fn read_balance(path: &Path) -> u64 {
    Bridge::read_balances(path).unwrap().iter().map(|balance| balance.amount.0).sum()
}

struct Lane {
    chain: MockChain,
    gateway: MockGateway,
    directory: TempDir,
}

impl Lane {
    fn create() -> Self {
        let chain = MockChain::start();
        let gateway = MockGateway::start(&chain, Fault::None);
        Self { chain, gateway, directory: tempfile::tempdir().unwrap() }
    }

    fn open_database(&self, path: &Path, first_sequence: Option<u64>) -> Result<ConsumerDatabase, StorageError> {
        let setup = ConsumerSetup { address: get_address(0), first_sequence, ..build_setup(&self.chain) };
        ConsumerDatabase::open_or_create::<Bridge>(path, &setup)
    }

    fn start_bridge(&self, path: &Path, first_sequence: Option<u64>) -> Consumer<Bridge> {
        create_consumer(self.open_database(path, first_sequence).unwrap(), &self.gateway)
    }

    async fn create_store(&self, name: &str, first_sequence: Option<u64>) -> (PathBuf, StoreId) {
        let path = self.directory.path().join(name);
        let store_id = wait_until_unassigned(&mut self.start_bridge(&path, first_sequence)).await;
        (path, store_id)
    }

    async fn run_bridge(&self, path: &Path) -> Result<(), ConsumerError> {
        process_until_audit(&mut self.start_bridge(path, None)).await.map(drop)
    }
}

#[track_caller]
fn assert_replaced<T: std::fmt::Debug>(result: Result<T, ConsumerError>, store_id: StoreId, assignment_sequence: u64) {
    let expected_error = PositionError::Replaced { store_id, assignment_sequence };
    assert_eq!(result.unwrap_err().to_string(), expected_error.to_string());
}

#[tokio::test(start_paused = true)]
async fn replaced_bridge_pays_up_to_the_assignment_whether_it_runs_restarts_or_is_rolled_back() {
    let lane = Lane::create();
    let (path, store_id) = lane.create_store("first.db", None).await;
    let snapshot = std::fs::read(&path).unwrap();
    lane.chain.execute_transfers([build_assignment(store_id), build_own_payout(1)]);
    let mut bridge = lane.start_bridge(&path, None);
    assert_eq!(
        list_outcomes(&process_until_audit(&mut bridge).await.unwrap()),
        [(1, "lane_assignment"), (2, "fulfilled")]
    );

    let (successor_path, successor_id) = lane.create_store("second.db", None).await;
    let assignment = build_assignment(successor_id);
    lane.chain.execute_transfers([build_own_payout(2), assignment.clone(), build_own_payout(4), assignment]);
    let run_bridge = async {
        loop {
            process_until_audit(&mut bridge).await?;
        }
    };
    assert_replaced::<()>(run_bridge.await, store_id, 4);
    drop(bridge);
    assert_replaced(lane.run_bridge(&path).await, store_id, 4);
    std::fs::write(&path, snapshot).unwrap();
    assert_replaced(lane.run_bridge(&path).await, store_id, 4);
    lane.run_bridge(&successor_path).await.unwrap();
    assert_eq!([read_balance(&path), read_balance(&successor_path)], [1 + 2, 4]);

    lane.chain.execute_transfers([build_own_payout(8), build_assignment(store_id), build_own_payout(16)]);
    lane.run_bridge(&path).await.unwrap();
    assert_replaced(lane.run_bridge(&successor_path).await, successor_id, 8);
    assert_eq!([read_balance(&path), read_balance(&successor_path)], [1 + 2 + 16, 4 + 8]);
}

#[tokio::test(start_paused = true)]
async fn assignment_of_a_stranger_neither_starts_nor_stops_a_bridge() {
    let (chain, directory) = (MockChain::start(), tempfile::tempdir().unwrap());
    let gateway = MockGateway::start(&chain, Fault::None);
    // This lane is of account 1, so account 0 is a stranger.
    let setup = build_setup(&chain);
    let [path, new_path] = ["partner.db", "new.db"].map(|name| directory.path().join(name));
    let start_new_bridge =
        || create_consumer::<Bridge>(ConsumerDatabase::open_or_create::<Bridge>(&new_path, &setup).unwrap(), &gateway);
    let store_id = wait_until_unassigned(&mut start_new_bridge()).await;
    let payout = build_payout(1, b"A");
    chain.execute_transfers([Transfer { reference: store_id.to_reference(), ..payout.clone() }, payout]);
    wait_until_unassigned(&mut start_new_bridge()).await;
    let mut bridge = create_consumer::<Bridge>(super::open_database::<Bridge>(&path, &setup), &gateway);
    let records = process_until_audit(&mut bridge).await.unwrap();
    assert_eq!(list_outcomes(&records), [(1, "no_partner_address"), (2, "fulfilled")]);
}

#[tokio::test(start_paused = true)]
async fn new_store_adopts_the_payments_of_a_lost_one_only_if_it_is_told_to() {
    for (first_sequence, expected_balance, last_skipped_sequence) in [(None, 8, 4), (Some(2), 2 + 4 + 8, 1)] {
        let lane = Lane::create();
        // The assignment names a store that is lost, or a mistyped ID.
        lane.chain.execute_transfers([build_own_payout(1), build_own_payout(2), build_assignment(StoreId::ZERO)]);
        let (path, store_id) = lane.create_store("partner.db", first_sequence).await;
        lane.chain.execute_transfers([build_own_payout(4), build_assignment(store_id), build_own_payout(8)]);
        lane.run_bridge(&path).await.unwrap();
        assert_eq!(read_balance(&path), expected_balance);
        assert!(read_skipped_ranges(&path).unwrap().into_iter().flatten().eq(1..=last_skipped_sequence));
        let error = lane.open_database(&path, Some(1)).err().unwrap();
        assert!(matches!(error, StorageError::Position(PositionError::FirstSequenceConflict { .. })), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn bridge_waits_at_a_gap_and_needs_a_new_assignment_once_it_is_skipped() {
    let lane = Lane::create();
    let (path, store_id) = lane.create_store("partner.db", None).await;
    lane.chain.execute_transfers([build_assignment(store_id)]);
    lane.run_bridge(&path).await.unwrap();
    lane.chain.execute_transfers([build_assignment(StoreId::ZERO), build_own_payout(1)]);
    // The mock prunes only its HTTP answers, and this proxy passes no WebSocket.
    let pool = GatewayPool::new([start_proxy(&lane.gateway, |_| ProxyAction::Forward).await]).unwrap();
    let start_bridge = |skipped_gap: Option<(u64, u64)>| {
        let database = lane.open_database(&path, None).unwrap();
        skipped_gap.into_iter().for_each(|(gap, first)| database.skip_gap_until::<Bridge>(gap, first).unwrap());
        let config = SubscriptionConfig { max_staleness: TEST_TIMEOUT, ..Default::default() };
        Consumer::new(database, Bridge, pool.clone(), config).unwrap()
    };
    lane.gateway.set_fault(Fault::PrunedBelow(3));
    let mut bridge = start_bridge(None);
    for _ in 0..2 {
        limit_time(async { while bridge.process_event().await.unwrap().0.kind != EventKind::Gap(2..=2) {} }).await;
    }
    drop(bridge);
    let error = process_until_audit(&mut start_bridge(Some((2, 4)))).await.unwrap_err();
    assert_eq!(error.to_string(), PositionError::RetainedPayment(3).to_string());
    assert_eq!(wait_until_unassigned(&mut start_bridge(Some((2, 3)))).await, store_id);
    assert_eq!(read_balance(&path), 0);
    lane.chain.execute_transfers([build_assignment(store_id)]);
    process_until_audit(&mut start_bridge(None)).await.unwrap();
    assert_eq!(read_balance(&path), 1);
}
