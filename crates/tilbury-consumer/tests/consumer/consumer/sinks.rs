//! Consumers of a sink in memory, which loses answers and is restored from backups.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tilbury_client::{ClientError, EventKind, GatewayPool, PositionError, StateFile, SubscriptionConfig};
use tilbury_consumer::{
    Bridge, Consumer, ConsumerDatabase, ConsumerSetup, LaneId, Outcome, Payment, PaymentSink, SinkConsumer, SinkCursor,
    SinkError, SinkSetup,
};
use tilbury_test_support::mock_chain::{MockChain, get_address};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};
use tilbury_test_support::token_proxy::start_token_proxy;
use tilbury_test_support::{TEST_TIMEOUT, limit_time};
use tilbury_types::{Height, Lane};

use super::links::{ProxyAction, start_proxy};
use super::published_positions::{start_balancer, start_position_store};
use super::{build_payout, process_until_audit};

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
        expected_sequence: u64,
        cursor: SinkCursor,
        payments: &[Payment],
    ) -> Result<Option<Vec<Outcome>>, SinkError> {
        tokio::time::sleep(Duration::from_millis(2)).await;
        let mut ledger = self.0.lock().unwrap();
        if ledger.cursor.unwrap().next_sequence != expected_sequence {
            return Ok(None);
        }
        ledger.attempt_count += 1;
        if ledger.attempt_count % 3 != 1 {
            ledger.cursor = Some(cursor);
            ledger.paid_sequences.extend(payments.iter().map(|payment| payment.sequence));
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
            sink: FaultySink::default(),
            directory: tempfile::tempdir().unwrap(),
        };
        scenario.send_payments(payment_count);
        scenario
    }

    fn send_payments(&self, payment_count: usize) {
        self.chain.execute_transfers(vec![build_payout(1, b"A"); payment_count]);
    }

    /// Returns a consumer with an empty disk.
    fn create_consumer(
        &self,
        first_sequence: Option<u64>,
        skipped_gap_sequence: Option<u64>,
    ) -> SinkConsumer<FaultySink> {
        let path = self.directory.path().join(format!("{}.state", rand::random::<u64>()));
        let store = Box::new(StateFile::create(&path, &super::build_setup(&self.chain).light_client).unwrap());
        let setup = SinkSetup { address: get_address(1), lane: Lane(0), first_sequence, skipped_gap_sequence };
        let audit_interval = Some(Duration::from_millis(200));
        let config = SubscriptionConfig {
            is_cross_checked: true,
            max_staleness: TEST_TIMEOUT,
            audit_interval,
            ..Default::default()
        };
        SinkConsumer::new(self.sink.clone(), setup, store, self.pool.clone(), config).unwrap()
    }
}

/// Runs `consumer` until it is current or meets a gap, and returns that event.
async fn wait_for_verdict(consumer: &mut SinkConsumer<FaultySink>) -> Result<EventKind, SinkError> {
    loop {
        if let kind @ (EventKind::Audited(_) | EventKind::Gap(_)) = limit_time(consumer.process_event()).await?.0.kind {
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

#[tokio::test]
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

#[tokio::test]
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

#[tokio::test]
async fn empty_sink_needs_a_proven_first_sequence_unless_its_lane_is_unused() {
    let unused_lane = Scenario::start(0);
    wait_for_verdict(&mut unused_lane.create_consumer(None, None)).await.unwrap();

    let scenario = Scenario::start(3);
    let result = wait_for_verdict(&mut scenario.create_consumer(None, None)).await;
    assert!(matches!(result, Err(SinkError::MissingCursor { payment_count: 3 })), "{result:?}");
    let result = wait_for_verdict(&mut scenario.create_consumer(Some(5), None)).await;
    assert!(matches!(result, Err(SinkError::UnprovenFirstSequence(5))), "{result:?}");
    for first_sequence in [Some(3), Some(3), Some(1), None] {
        wait_for_verdict(&mut scenario.create_consumer(first_sequence, None)).await.unwrap();
        assert_eq!(scenario.sink.read_ledger().paid_sequences, [3]);
    }
}

#[tokio::test]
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
    wait_for_cursor(&mut consumer, &scenario.sink, 5).await;
    assert_eq!(scenario.sink.read_ledger().paid_sequences, [3, 4]);
}

#[tokio::test]
async fn cursor_above_the_counter_stops_a_consumer_unless_its_block_is_later() {
    let scenario = Scenario::start(1);
    for (height, is_refuted) in [(Height(1 << 40), false), (Height(1), true)] {
        scenario.sink.0.lock().unwrap().cursor = Some(SinkCursor { next_sequence: 3, height });
        let result = wait_for_verdict(&mut scenario.create_consumer(None, None)).await;
        assert_eq!(
            matches!(result, Err(SinkError::Position(PositionError::CounterAhead { .. }))),
            is_refuted,
            "{result:?}"
        );
    }
}

#[tokio::test]
async fn fork_freezes_the_state_file_before_any_commit() {
    let chain = MockChain::new();
    let fork = chain.create_fork();
    fork.execute_transfers([build_payout(1000, b"B")]);
    let gateways: Vec<_> = [&fork, &chain].map(|chain| MockGateway::start(chain, Fault::None)).into();
    let scenario = Scenario {
        chain,
        pool: create_pool(&gateways),
        gateways,
        sink: FaultySink::default(),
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

#[tokio::test]
async fn operator_cannot_skip_a_payment_that_a_gateway_serves() {
    for (fault, expected_text) in [(Fault::None, "serves payment #1"), (Fault::PrunedBelow(3), "serves payment #3")] {
        let scenario = Scenario::start(4);
        let cursor = Some(SinkCursor { next_sequence: 1, height: Height(0) });
        scenario.sink.0.lock().unwrap().cursor = cursor;
        scenario.gateways[0].set_fault(fault);
        let error = wait_for_verdict(&mut scenario.create_consumer(Some(4), Some(1))).await.unwrap_err();
        assert!(error.to_string().contains(expected_text), "{error}");
        assert_eq!(scenario.sink.read_ledger().cursor, cursor);
    }
}

#[tokio::test]
async fn new_consumer_of_an_old_chain_waits_for_a_gateway() {
    let mut scenario = Scenario::start(0);
    scenario.pool = GatewayPool::new(["http://127.0.0.1:0"]).unwrap();
    tilbury_client::internal::SIMULATED_TIMES_MS.set(Some((scenario.chain.create_client().get_expiry_ms() + 1, 0)));
    let mut consumer = scenario.create_consumer(None, None);
    tokio::select! {
        result = consumer.process_event() => panic!("the consumer has returned {result:?}"),
        () = tilbury_test_support::wait_until(|| scenario.sink.read_ledger().read_count > 1) => {}
    }
    tilbury_client::internal::SIMULATED_TIMES_MS.set(None);
}

#[tokio::test]
async fn claim_of_its_predecessor_at_a_gateway_that_missed_the_takeover_refuses_no_sink() {
    // Without a payment between their starts, only the other gateway shows which of them is later.
    for (payment_count, gateway_count) in [(0, 2), (1, 1)] {
        let mut scenario = Scenario::start(payment_count);
        let urls = [(); 2].map(|()| {
            let store_url = start_position_store(0, |_| {});
            start_token_proxy(start_balancer(&scenario.gateways[0], move || store_url.clone()))
        });
        let setup = ConsumerSetup { first_sequence: Some(1), ..super::build_setup(&scenario.chain) };
        let database = ConsumerDatabase::open_or_create::<Bridge>(&scenario.directory.path().join("bridge.db"), &setup);
        let config = SubscriptionConfig { max_staleness: TEST_TIMEOUT, ..Default::default() };
        let mut bridge = Consumer::new(database.unwrap(), Bridge, GatewayPool::new(&urls).unwrap(), config).unwrap();
        process_until_audit(&mut bridge).await.unwrap();
        for urls in [&urls[1..], &urls[..gateway_count]] {
            scenario.pool = GatewayPool::new(urls).unwrap();
            let mut consumer = scenario.create_consumer(Some(payment_count as u64 + 1), None);
            limit_time(consumer.process_event()).await.unwrap();
        }
    }
}
