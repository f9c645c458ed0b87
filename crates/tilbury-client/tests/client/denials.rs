//! What a client concludes from gateways that lack receipts.

use std::time::Duration;

use tilbury_api::{ApiError, ErrorCode, HeightRange, ReceiptStream};
use tilbury_client::{
    ClientError, EventKind, GatewayPool, QueryClient, QueryConfig, ReceiptsResult, Search, SearchScope,
    SubscriptionConfig,
};
use tilbury_test_support::mock_chain::{MockChain, build_transfer, get_address};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};
use tilbury_test_support::network::Server;
use tilbury_test_support::{TEST_TIMEOUT, limit_time};
use tilbury_types::{Height, KeyId, Lane, MAX_KEY_LIFETIME_S, TransactionId};

use crate::subscription::subscribe_lane;

/// Returns a client that asks each gateway once, and accepts a block that is a minute old.
pub(crate) fn create_client(chain: &MockChain, pool: GatewayPool) -> QueryClient {
    let config =
        QueryConfig { response_timeout: 2 * TEST_TIMEOUT, retry_timeout: Duration::ZERO, max_staleness: TEST_TIMEOUT };
    QueryClient::new(pool, chain.create_client(), config)
}

fn get_stream() -> ReceiptStream {
    ReceiptStream::Incoming { address: get_address(1), lane: Lane(0) }
}

/// Returns a chain that has one block with three payments, and does not advance.
fn create_chain() -> MockChain {
    let chain = MockChain::new();
    chain.execute_transfers((1..=3).map(|amount| build_transfer(amount, "")));
    chain.append_blocks(6);
    chain
}

#[tokio::test(start_paused = true)]
async fn receipts_are_not_pruned_while_a_gateway_has_not_answered() {
    let chain = create_chain();
    let gateways = [Fault::PrunedBelow(3), Fault::Unavailable].map(|fault| MockGateway::start(&chain, fault));
    let mut client = create_client(&chain, create_pool(&gateways));
    let result = client.fetch_receipts(get_stream(), 1, None).await;
    assert!(matches!(result, Err(ClientError::Unavailable(_))), "{result:?}");
    assert!(result.unwrap_err().to_string().contains(&gateways[1].get_url()));
    gateways[1].set_fault(Fault::PrunedBelow(2));
    let result = client.fetch_receipts(get_stream(), 1, None).await.unwrap();
    assert_eq!(result, ReceiptsResult::Pruned { first_retained_sequence: 2 });
}

#[tokio::test(start_paused = true)]
async fn empty_page_does_not_confirm_that_a_receipt_is_pruned() {
    let earlier_chain = create_chain();
    let chain = earlier_chain.create_fork();
    chain.execute_transfers([build_transfer(4, "")]);
    let gateways = [MockGateway::start(&chain, Fault::PrunedBelow(5)), MockGateway::start(&earlier_chain, Fault::None)];
    let result = create_client(&chain, create_pool(&gateways)).fetch_receipts(get_stream(), 4, None).await;
    assert!(matches!(result, Err(ClientError::Unavailable(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn trailing_gateway_serves_the_receipts_that_it_retains() {
    let chain = create_chain();
    let gateways = [Fault::PrunedBelow(3), Fault::None].map(|fault| MockGateway::start(&chain, fault));
    gateways[1].set_lag(5);
    let mut client = create_client(&chain, create_pool(&gateways));
    client.catch_up().await.unwrap();
    let result = client.fetch_receipts(get_stream(), 1, None).await.unwrap();
    assert!(matches!(&result, ReceiptsResult::Page(page) if page[0].get_receipts().len() == 3), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn subscription_skips_no_receipt_while_its_only_gateway_restarts() {
    let chain = create_chain();
    let gateways = [Fault::PrunedHistory(3), Fault::Unavailable].map(|fault| MockGateway::start(&chain, fault));
    let config = SubscriptionConfig { skips_gaps: true, max_staleness: TEST_TIMEOUT, ..Default::default() };
    let mut subscription = subscribe_lane(create_pool(&gateways), chain.create_client(), 1, config);
    let mut failure_count = 0;
    loop {
        match limit_time(subscription.receive_event()).await.unwrap().kind {
            EventKind::Gap(range) => panic!("receipts {range:?} are skipped"),
            EventKind::Receipts(verified) => return assert_eq!(verified.get_receipts().len(), 3),
            EventKind::Disconnected(_) if failure_count == 3 => gateways[1].set_fault(Fault::None),
            EventKind::Disconnected(_) => failure_count += 1,
            _ => {}
        }
    }
}

/// The client's response timeout exceeds the limit of the test.
#[tokio::test(start_paused = true)]
async fn silent_gateway_holds_no_query_and_no_check_before_a_submission() {
    let chain = MockChain::start();
    for faults in [[Fault::Hung, Fault::None], [Fault::None, Fault::Hung]] {
        let gateways = faults.map(|fault| MockGateway::start(&chain, fault));
        limit_time(create_client(&chain, create_pool(&gateways)).fetch_account(&get_address(0))).await.unwrap();
        let mut client = create_client(&chain, create_pool(&gateways));
        let search = limit_time(client.find_receipt(&TransactionId::ZERO, client.get_retained_scope())).await;
        assert!(matches!(search, Ok(Search::Absent(_))), "{search:?}");
    }
}

/// A probe of the second gateway outlasts the test.
#[tokio::test(start_paused = true)]
async fn stalled_subscription_probes_each_gateway_without_waiting_for_another() {
    let stalled_chain = MockChain::new();
    let chain = stalled_chain.create_fork();
    chain.execute_transfers([build_transfer(1, "")]);
    let gateways = [(&stalled_chain, Fault::None), (&stalled_chain, Fault::Hung), (&chain, Fault::None)]
        .map(|(chain, fault)| MockGateway::start(chain, fault));
    let config =
        SubscriptionConfig { response_timeout: 2 * TEST_TIMEOUT, silence_timeout: TEST_TIMEOUT, ..Default::default() };
    let mut subscription = subscribe_lane(create_pool(&gateways), chain.create_client(), 1, config);
    limit_time(async { while !matches!(subscription.receive_event().await.unwrap().kind, EventKind::Receipts(_)) {} })
        .await;
}

/// A gateway searches a key's lifetime below its own finalized block, which can be above the client's.
#[tokio::test(start_paused = true)]
async fn denial_of_a_whole_key_lifetime_needs_no_spare_gateway_on_an_old_chain() {
    let chain = MockChain::new();
    let block_count = u64::from(MAX_KEY_LIFETIME_S) * 1000 / chain.create_client().get_parameters().slot_duration_ms;
    let heights = HeightRange { first_height: Height(110), last_height: Height(110 + block_count) };
    let denial = (
        axum::http::StatusCode::NOT_FOUND,
        axum::Json(ApiError::new(ErrorCode::NotFound, "").with_searched_heights(heights)),
    );
    let server = Server::start(axum::Router::new().fallback(denial));
    let spare = MockGateway::start(&chain, Fault::Unavailable);
    let pool = GatewayPool::without_proxy([server.get_url(), spare.get_url()]);
    let (mut client, scope) =
        (create_client(&chain, pool.unwrap()), SearchScope::Retained { last_height: Height(100 + block_count) });
    let search = client.fetch_key_receipts(&get_address(0), &KeyId::derive(b"order", 0), scope).await;
    assert!(matches!(search, Ok(Search::Absent(_))), "{search:?}");
}
