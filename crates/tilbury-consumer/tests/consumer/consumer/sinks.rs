//! Consumers of a sink in memory, which loses answers and is restored from backups.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tilbury_client::{ClientError, EventKind, GatewayPool, StateFile, SubscriptionConfig};
use tilbury_consumer::{
    LaneId, LaneStatus, Outcome, Ownership, Payment, PaymentSink, PositionError, SinkConsumer, SinkCursor, SinkError,
    SinkSetup, upgrade_sink,
};
use tilbury_test_support::mock_chain::{MockChain, get_address};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};
use tilbury_test_support::{TEST_TIMEOUT, limit_time};
use tilbury_types::{Height, Lane, StoreId};

use super::assignments::{build_assignment, build_own_payout};
use super::links::{ProxyAction, start_proxy};

/// The ownership of a sink that has had the lane since the genesis, so that its payments are numbered from 1.
const GENESIS_OWNERSHIP: Option<Ownership> = Some(Ownership {
    store_id: StoreId::ZERO,
    status: LaneStatus::Active { first_sequence: 1, assignment_sequence: 0 },
});
const GENESIS_CURSOR: SinkCursor = SinkCursor { next_sequence: 1, height: Height(0), ownership: GENESIS_OWNERSHIP };

#[derive(Clone, Default)]
struct Ledger {
    cursor: Option<SinkCursor>,
    paid_sequences: Vec<u64>,
    attempt_count: usize,
    read_count: usize,
}

/// Of three commits, the first fails before it takes effect, and the second afterwards.
#[derive(Clone, Default)]
struct FaultySink(Arc<Mutex<Ledger>>);

impl FaultySink {
    fn with_cursor(cursor: SinkCursor) -> Self {
        Self(Arc::new(Mutex::new(Ledger { cursor: Some(cursor), ..Ledger::default() })))
    }

    fn read_ledger(&self) -> Ledger {
        self.0.lock().unwrap().clone()
    }
}

impl PaymentSink for FaultySink {
    async fn read_cursor(&mut self, _: LaneId) -> Result<Option<SinkCursor>, SinkError> {
        self.0.lock().unwrap().read_count += 1;
        Ok(self.read_ledger().cursor)
    }

    async fn create_cursor(&mut self, _: LaneId, cursor: SinkCursor) -> Result<(), SinkError> {
        self.0.lock().unwrap().cursor.get_or_insert(cursor);
        Ok(())
    }

    async fn commit_payments(
        &mut self,
        _: LaneId,
        expected_cursor: SinkCursor,
        cursor: SinkCursor,
        payments: &[Payment],
    ) -> Result<Option<Vec<Outcome>>, SinkError> {
        tokio::time::sleep(Duration::from_millis(2)).await;
        let mut ledger = self.0.lock().unwrap();
        if ledger.cursor != Some(expected_cursor) {
            return Ok(None);
        }
        ledger.attempt_count += 1;
        if ledger.attempt_count % 3 != 1 {
            ledger.cursor = Some(cursor);
            let payouts = payments.iter().filter(|payment| payment.get_assigned_store().is_none());
            ledger.paid_sequences.extend(payouts.map(|payment| payment.sequence));
        }
        match ledger.attempt_count % 3 {
            0 => Ok(Some(vec![Outcome::Fulfilled; payments.len()])),
            _ => Err(SinkError::Unavailable("connection reset".into())),
        }
    }
}

struct Scenario {
    chain: MockChain,
    gateways: Vec<MockGateway>,
    pool: GatewayPool,
    sink: FaultySink,
    directory: tempfile::TempDir,
}

impl Scenario {
    fn start(payment_count: usize) -> Self {
        let chain = MockChain::start();
        let gateways = vec![MockGateway::start(&chain, Fault::None)];
        let scenario = Self {
            chain,
            pool: create_pool(&gateways),
            gateways,
            sink: FaultySink::with_cursor(GENESIS_CURSOR),
            directory: tempfile::tempdir().unwrap(),
        };
        scenario.send_payments(payment_count);
        scenario
    }

    fn send_payments(&self, payment_count: usize) {
        self.chain.execute_transfers(vec![build_own_payout(1); payment_count]);
    }

    /// Returns a consumer with an empty disk.
    fn create_consumer(
        &self,
        first_sequence: Option<u64>,
        skipped_gap_sequence: Option<u64>,
    ) -> SinkConsumer<FaultySink> {
        let setup = SinkSetup { first_sequence, skipped_gap_sequence, ..build_sink_setup() };
        self.create_consumer_of(&self.sink, setup)
    }

    fn create_consumer_of(&self, sink: &FaultySink, setup: SinkSetup) -> SinkConsumer<FaultySink> {
        let path = self.directory.path().join(format!("{}.state", rand::random::<u64>()));
        let store = Box::new(StateFile::create(&path, &super::build_setup(&self.chain).light_client).unwrap());
        let audit_interval = Some(Duration::from_millis(200));
        let config = SubscriptionConfig {
            is_cross_checked: true,
            max_staleness: TEST_TIMEOUT,
            audit_interval,
            ..Default::default()
        };
        SinkConsumer::new(sink.clone(), setup, store, self.pool.clone(), config).unwrap()
    }
}

fn build_sink_setup() -> SinkSetup {
    SinkSetup {
        address: get_address(0),
        lane: Lane(0),
        is_new: false,
        first_sequence: None,
        skipped_gap_sequence: None,
    }
}

/// Runs `consumer` until it is current, unassigned or at a gap, and returns that event.
async fn wait_for_verdict(consumer: &mut SinkConsumer<FaultySink>) -> Result<EventKind, SinkError> {
    loop {
        if let kind @ (EventKind::Audited(_) | EventKind::Gap(_) | EventKind::Unassigned(_)) =
            limit_time(consumer.process_event()).await?.0.kind
        {
            return Ok(kind);
        }
    }
}

/// Runs `consumer`, and cancels many of its calls, until the cursor is at `next_sequence`. Returns the payments that it reports.
async fn wait_for_cursor(consumer: &mut SinkConsumer<FaultySink>, sink: &FaultySink, next_sequence: u64) -> Vec<u64> {
    let (mut sequences, mut timeouts_ms) = (Vec::new(), [0, 1, 5, 1500].into_iter().cycle());
    limit_time(async {
        while sink.read_ledger().cursor.is_none_or(|cursor| cursor.next_sequence < next_sequence) {
            let result =
                tokio::time::timeout(Duration::from_millis(timeouts_ms.next().unwrap()), consumer.process_event())
                    .await;
            sequences
                .extend(result.into_iter().flat_map(|result| result.unwrap().1).map(|record| record.payment.sequence));
        }
    })
    .await;
    sequences
}

#[tokio::test(start_paused = true)]
async fn concurrent_consumers_commit_each_payment_once_despite_lost_answers_and_cancellations() {
    let scenario = Scenario::start(5);
    let (sink, [mut first, mut second, mut third]) =
        (&scenario.sink, [(); 3].map(|()| scenario.create_consumer(Some(1), None)));
    // These subscribe at payment 1, so the third consumer leaves the cursor within their first block.
    for consumer in [&mut first, &mut second] {
        consumer.process_event().await.unwrap();
    }
    third.set_last_sequence(2);
    let mut sequences = wait_for_cursor(&mut third, sink, 3).await;
    assert_eq!(sink.read_ledger().paid_sequences, [1, 2]);
    for next_sequence in [106, 206, 306] {
        scenario.send_payments(100);
        let reports = tokio::join!(
            wait_for_cursor(&mut first, sink, next_sequence),
            wait_for_cursor(&mut second, sink, next_sequence)
        );
        sequences.extend([reports.0, reports.1].concat());
    }
    assert_eq!(sink.read_ledger().paid_sequences, Vec::from_iter(1..=305));
    sequences.sort_unstable();
    assert!(!sequences.is_empty() && sequences.is_sorted_by(|earlier, later| earlier < later), "{sequences:?}");
}

#[tokio::test(start_paused = true)]
async fn running_consumer_completes_a_sink_that_was_restored_from_a_backup() {
    let scenario = Scenario::start(1);
    let (mut consumer, sink) = (scenario.create_consumer(Some(1), None), &scenario.sink);
    wait_for_cursor(&mut consumer, sink, 2).await;
    let backup = sink.read_ledger();
    scenario.send_payments(2);
    wait_for_cursor(&mut consumer, sink, 4).await;
    wait_for_verdict(&mut consumer).await.unwrap();
    *sink.0.lock().unwrap() = backup;
    wait_for_cursor(&mut consumer, sink, 4).await;
    assert_eq!(sink.read_ledger().paid_sequences, [1, 2, 3]);
}

#[tokio::test(start_paused = true)]
async fn cursor_waits_at_a_gap_until_a_gateway_serves_it_or_the_operator_skips_it() {
    let mut scenario = Scenario::start(4);
    // The mock prunes only its HTTP answers, and this proxy passes no WebSocket.
    scenario.pool = GatewayPool::new([start_proxy(&scenario.gateways[0], |_| ProxyAction::Forward).await]).unwrap();
    scenario.gateways[0].set_fault(Fault::PrunedBelow(4));
    assert_eq!(wait_for_verdict(&mut scenario.create_consumer(Some(1), None)).await.unwrap(), EventKind::Gap(1..=3));
    let result = wait_for_verdict(&mut scenario.create_consumer(Some(3), None)).await;
    assert!(matches!(result, Err(SinkError::Position(PositionError::FirstSequenceConflict { .. }))), "{result:?}");
    let mut consumer = scenario.create_consumer(Some(3), Some(1));
    assert_eq!(wait_for_verdict(&mut consumer).await.unwrap(), EventKind::Gap(3..=3));
    assert_eq!(scenario.sink.read_ledger().paid_sequences, [0; 0]);
    scenario.gateways[0].set_fault(Fault::None);
    // The skipped payments can have been an assignment to another store.
    limit_time(async {
        while wait_for_verdict(&mut consumer).await.unwrap() != EventKind::Unassigned(StoreId::ZERO) {}
    })
    .await;
    scenario.chain.execute_transfers([build_assignment(StoreId::ZERO)]);
    wait_for_cursor(&mut consumer, &scenario.sink, 5).await;
    assert_eq!(scenario.sink.read_ledger().paid_sequences, [3, 4]);
}

#[tokio::test(start_paused = true)]
async fn cursor_above_the_counter_stops_a_consumer_unless_its_block_is_later() {
    let scenario = Scenario::start(1);
    for (height, is_refuted) in [(Height(1 << 40), false), (Height(1), true)] {
        scenario.sink.0.lock().unwrap().cursor = Some(SinkCursor { next_sequence: 3, height, ..GENESIS_CURSOR });
        let result = wait_for_verdict(&mut scenario.create_consumer(None, None)).await;
        assert_eq!(
            matches!(result, Err(SinkError::Position(PositionError::CounterAhead { .. }))),
            is_refuted,
            "{result:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn fork_freezes_the_state_file_before_any_commit() {
    let chain = MockChain::new();
    let fork = chain.create_fork();
    fork.execute_transfers([build_own_payout(1000)]);
    let gateways: Vec<_> = [&fork, &chain].map(|chain| MockGateway::start(chain, Fault::None)).into();
    let scenario = Scenario {
        chain,
        pool: create_pool(&gateways),
        gateways,
        sink: FaultySink::with_cursor(GENESIS_CURSOR),
        directory: tempfile::tempdir().unwrap(),
    };
    scenario.send_payments(1);
    let result = wait_for_verdict(&mut scenario.create_consumer(Some(1), None)).await;
    assert!(matches!(result, Err(SinkError::Client(ClientError::Unusable(_)))), "{result:?}");
    assert_eq!(scenario.sink.read_ledger().attempt_count, 0);
    let mut paths = std::fs::read_dir(scenario.directory.path()).unwrap().map(|entry| entry.unwrap().path());
    let path = paths.find(|path| path.extension().unwrap() == "state").unwrap();
    assert!(tilbury_consumer::read_light_client(&path).unwrap().get_conflict().is_some());
}

#[tokio::test(start_paused = true)]
async fn operator_cannot_skip_a_payment_that_a_gateway_serves() {
    for (fault, expected_text) in [(Fault::None, "serves payment #1"), (Fault::PrunedBelow(3), "serves payment #3")] {
        let scenario = Scenario::start(4);
        scenario.gateways[0].set_fault(fault);
        let error = wait_for_verdict(&mut scenario.create_consumer(Some(4), Some(1))).await.unwrap_err();
        assert!(error.to_string().contains(expected_text), "{error}");
        assert_eq!(scenario.sink.read_ledger().cursor, Some(GENESIS_CURSOR));
    }
}

#[tokio::test(start_paused = true)]
async fn new_consumer_of_an_old_chain_waits_for_a_gateway() {
    let mut scenario = Scenario::start(0);
    scenario.pool = GatewayPool::new(["http://127.0.0.1:0"]).unwrap();
    tilbury_client::internal::SIMULATED_TIMES_MS.set(Some((scenario.chain.create_client().get_expiry_ms() + 1, 0)));
    scenario.sink = FaultySink::default();
    let mut consumer = scenario.create_consumer_of(&scenario.sink, SinkSetup { is_new: true, ..build_sink_setup() });
    tokio::select! {
        result = consumer.process_event() => panic!("the consumer has returned {result:?}"),
        () = tilbury_test_support::wait_until(|| scenario.sink.read_ledger().read_count > 1) => {}
    }
    tilbury_client::internal::SIMULATED_TIMES_MS.set(None);
}

/// Creates the cursor of the empty `sink`, and returns its ID.
async fn create_sink(
    scenario: &Scenario,
    sink: &FaultySink,
    first_sequence: Option<u64>,
) -> Result<StoreId, SinkError> {
    let setup = SinkSetup { is_new: true, first_sequence, ..build_sink_setup() };
    match wait_for_verdict(&mut scenario.create_consumer_of(sink, setup)).await? {
        EventKind::Unassigned(store_id) => Ok(store_id),
        kind => panic!("a new sink has {kind:?}"),
    }
}

#[tokio::test(start_paused = true)]
async fn empty_sink_starts_only_on_request_and_adopts_only_proven_payments() {
    let scenario = Scenario::start(3);
    let sink = FaultySink::default();
    let result = wait_for_verdict(&mut scenario.create_consumer_of(&sink, build_sink_setup())).await;
    assert!(matches!(result, Err(SinkError::MissingCursor)), "{result:?}");
    let result = create_sink(&scenario, &sink, Some(5)).await;
    assert!(matches!(result, Err(SinkError::Position(PositionError::UnprovenFirstSequence(5)))), "{result:?}");
    let store_id = create_sink(&scenario, &sink, Some(3)).await.unwrap();
    scenario.chain.execute_transfers([build_assignment(store_id)]);
    for first_sequence in [Some(3), Some(3), None] {
        let setup = SinkSetup { first_sequence, ..build_sink_setup() };
        wait_for_verdict(&mut scenario.create_consumer_of(&sink, setup)).await.unwrap();
        assert_eq!(sink.read_ledger().paid_sequences, [3]);
    }
}

/// Runs `consumer` until it reports its successor, and returns the number of that assignment.
async fn wait_for_replacement(consumer: &mut SinkConsumer<FaultySink>) -> u64 {
    let wait = async {
        loop {
            match consumer.process_event().await {
                Err(SinkError::Position(PositionError::Replaced { assignment_sequence, .. })) => {
                    return assignment_sequence;
                }
                result => drop(result.unwrap()),
            }
        }
    };
    limit_time(wait).await
}

#[tokio::test(start_paused = true)]
async fn replaced_sink_pays_up_to_the_assignment_whether_it_runs_restarts_or_is_restored() {
    let scenario = Scenario::start(1);
    let [mut first, mut second] = [(); 2].map(|()| scenario.create_consumer(None, None));
    wait_for_cursor(&mut first, &scenario.sink, 2).await;
    let backup = scenario.sink.read_ledger();
    let successor = FaultySink::default();
    let store_id = create_sink(&scenario, &successor, None).await.unwrap();
    scenario.chain.execute_transfers([build_own_payout(1), build_assignment(store_id), build_own_payout(1)]);
    assert_eq!(tokio::join!(wait_for_replacement(&mut first), wait_for_replacement(&mut second)), (3, 3));
    *scenario.sink.0.lock().unwrap() = backup;
    assert_eq!(wait_for_replacement(&mut scenario.create_consumer(None, None)).await, 3);
    wait_for_cursor(&mut scenario.create_consumer_of(&successor, build_sink_setup()), &successor, 5).await;
    assert_eq!(scenario.sink.read_ledger().paid_sequences, [1, 2]);
    assert_eq!(successor.read_ledger().paid_sequences, [4]);
}

/// The second sink is a backup from before the upgrade.
#[tokio::test(start_paused = true)]
async fn only_the_first_assigned_conversion_of_a_sink_inherits_its_payments() {
    let scenario = Scenario::start(2);
    let sinks =
        [(); 2].map(|()| FaultySink::with_cursor(SinkCursor { next_sequence: 2, height: Height(0), ownership: None }));
    let lane_id =
        LaneId { chain_id: *scenario.chain.create_client().get_chain_id(), address: get_address(0), lane: Lane(0) };
    for sink in &sinks {
        let result = wait_for_verdict(&mut scenario.create_consumer_of(sink, build_sink_setup())).await;
        assert!(matches!(result, Err(SinkError::NeedsUpgrade)), "{result:?}");
        // The sink fails most commits.
        while upgrade_sink(&mut sink.clone(), lane_id).await.is_err() {}
        let store_id = sink.read_ledger().cursor.unwrap().ownership.unwrap().store_id;
        scenario.chain.execute_transfers([build_assignment(store_id), build_own_payout(1)]);
    }
    let [mut first, mut second] = sinks.each_ref().map(|sink| scenario.create_consumer_of(sink, build_sink_setup()));
    let error = limit_time(async {
        loop {
            if let Err(error) = second.process_event().await {
                break error.to_string();
            }
        }
    })
    .await;
    assert!(error.contains("`--adopt --first-sequence 2`. Otherwise pass 5"), "{error}");
    second = scenario.create_consumer_of(&sinks[1], SinkSetup { first_sequence: Some(5), ..build_sink_setup() });
    tokio::join!(wait_for_replacement(&mut first), wait_for_cursor(&mut second, &sinks[1], 7));
    assert_eq!(sinks.map(|sink| sink.read_ledger().paid_sequences), [vec![2, 4], vec![6]]);
}
