//! A seeded model of the queries, with gateways that lag, prune, restart, hang, lie and share a URL.
//!
//! No definite answer may be false, and a current, honest gateway that has the item must eventually give it.
//! `QUERY_MODEL_SEEDS` sets the number of seeds.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tilbury_api::{HeightRange, ReceiptStream};
use tilbury_client::{GatewayPool, HoldStatus, QueryClient, QueryConfig, ReceiptsResult, Search, SearchScope};
use tilbury_test_support::TEST_TIMEOUT;
use tilbury_test_support::mock_chain::{MockChain, build_transfer, get_address};
use tilbury_test_support::mock_gateway::{Fault, MockGateway};
use tilbury_test_support::network::Listener;
use tilbury_types::{Height, TransactionId};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::load_balancers::run_balancer;
use crate::present_state::{
    LAG_BLOCK_COUNT, build_request, place_hold, release_hold, start_chain, wait_for_final_slot,
};

const DEFAULT_SEED_COUNT: u64 = 48;
/// The blocks of a model of the present are signed in every slot, so it runs for only one in this many seeds.
const PRESENT_SEED_DIVISOR: u64 = 4;
const CONCURRENT_SEED_COUNT: usize = 4;
const RECEIPT_COUNT: u64 = 4;

struct Backend {
    gateway: MockGateway,
    fault: Fault,
    lag_block_count: u64,
}

impl Backend {
    fn retains_receipt(&self, sequence: u64) -> bool {
        !matches!(self.fault, Fault::PrunedBelow(first_sequence) if sequence < first_sequence)
    }

    fn is_healthy(&self) -> bool {
        self.lag_block_count == 0 && matches!(self.fault, Fault::None | Fault::PrunedBelow(_))
    }
}

struct Network {
    seed: u64,
    /// The backends of each URL.
    urls: Vec<Vec<Backend>>,
    client: QueryClient,
    _balancers: JoinSet<()>,
}

impl Network {
    fn start(chain: &MockChain, seed: u64, lag_block_count: u64) -> Self {
        let (mut random, mut balancers) = (StdRng::seed_from_u64(seed), JoinSet::new());
        let (mut urls, mut addresses) = (Vec::new(), Vec::new());
        for _ in 0..random.random_range(1..=3) {
            let backends = Vec::from_iter((0..random.random_range(1..=2)).map(|_| {
                let pruned = Fault::PrunedBelow(random.random_range(2..=RECEIPT_COUNT));
                let faults = [
                    Fault::None,
                    Fault::None,
                    pruned,
                    pruned,
                    Fault::Unavailable,
                    Fault::Hung,
                    Fault::WithheldReceipts,
                ];
                let fault = *faults.choose(&mut random).unwrap();
                let lag_block_count = if random.random_ratio(1, 3) { lag_block_count } else { 0 };
                let gateway = MockGateway::start(chain, fault);
                gateway.set_lag(lag_block_count);
                Backend { gateway, fault, lag_block_count }
            }));
            let listener = Listener::bind();
            addresses.push(listener.get_url());
            balancers.spawn(run_balancer(listener, backends.iter().map(|it| it.gateway.address).collect()));
            urls.push(backends);
        }
        let config = QueryConfig {
            response_timeout: Duration::from_millis(400),
            retry_timeout: Duration::ZERO,
            max_staleness: TEST_TIMEOUT,
        };
        let client = QueryClient::new(GatewayPool::without_proxy(addresses).unwrap(), chain.create_client(), config);
        Self { seed, urls, client, _balancers: balancers }
    }

    /// Returns whether a URL with only healthy backends has one that satisfies `condition`.
    fn has_healthy_url(&self, condition: impl Fn(&Backend) -> bool) -> bool {
        self.urls.iter().any(|url| url.iter().all(Backend::is_healthy) && url.iter().any(&condition))
    }

    /// Runs `query`, which returns whether it got a definite answer. It repeats until that, if `must_answer`.
    async fn run_query(&mut self, must_answer: bool, mut query: impl AsyncFnMut(&mut QueryClient) -> bool) {
        let deadline = Instant::now() + TEST_TIMEOUT;
        while !query(&mut self.client).await && must_answer {
            assert!(Instant::now() < deadline, "seed {}: a healthy gateway's answer is never used", self.seed);
        }
    }
}

fn has_liar(url: &[Backend]) -> bool {
    url.iter().any(|backend| backend.fault == Fault::WithheldReceipts)
}

async fn run_seeds(divisor: u64, check_seed: impl AsyncFn(u64)) {
    let seed_count = std::env::var("QUERY_MODEL_SEEDS").map_or(DEFAULT_SEED_COUNT, |text| text.parse().unwrap());
    stream::iter(0..seed_count / divisor).for_each_concurrent(CONCURRENT_SEED_COUNT, |seed| check_seed(seed)).await;
}

async fn check_receipt_searches(chain: &MockChain, seed: u64) {
    let (mut network, sequence) = (Network::start(chain, seed, 6), seed % RECEIPT_COUNT + 1);
    let ((height, _, receipt), last_height) = {
        let state = chain.lock();
        (state.receipts[sequence as usize - 1].clone(), state.get_finalized_height())
    };
    let is_served = network.has_healthy_url(|backend| backend.retains_receipt(sequence));
    let retains_receipt = |url: &Vec<Backend>| url.iter().any(|backend| backend.retains_receipt(sequence));
    let is_retained = network.urls.iter().any(retains_receipt);
    let is_honest = !network.urls.iter().any(|url| has_liar(url));
    // A denial is a claim. Only a gateway that retains the receipt can refute a lie, and a submission waits for none.
    let can_refute_lie = network.urls.iter().any(|url| !has_liar(url) && retains_receipt(url));
    let complete_scope = SearchScope::Complete(HeightRange { first_height: Height(1), last_height });
    for (scope, must_be_true) in [
        (complete_scope, is_honest || can_refute_lie),
        (SearchScope::in_block(height), is_honest || can_refute_lie),
        (SearchScope::Retained { last_height }, is_honest),
    ] {
        let find_receipt = async |client: &mut QueryClient| match client.find_receipt(&receipt.id, scope).await.unwrap()
        {
            Search::Found(verified) => verified.get_receipts()[0] == receipt,
            Search::Absent(heights) => {
                let is_false = (heights.first_height..=heights.last_height).contains(&height) || is_retained;
                assert!(!(must_be_true && is_false), "seed {seed}: {scope:?} denies {heights:?}, expected {height}");
                false
            }
            Search::Unknown(_) => false,
        };
        network.run_query(is_served && must_be_true, find_receipt).await;
    }
    let can_deny =
        network.urls.iter().flatten().all(Backend::is_healthy) && network.has_healthy_url(|it| it.retains_receipt(1));
    let deny_receipt = async |client: &mut QueryClient| {
        matches!(client.find_receipt(&TransactionId::ZERO, complete_scope).await.unwrap(), Search::Absent(_))
    };
    network.run_query(can_deny, deny_receipt).await;
    let stream = ReceiptStream::Outgoing { address: get_address(0) };
    let fetch_page = async |client: &mut QueryClient| {
        let result = client.fetch_receipts(stream, sequence, None).await;
        let is_pruned = matches!(result, Ok(ReceiptsResult::Pruned { .. }));
        assert!(!(is_pruned && is_retained), "seed {seed}: receipt {sequence} is retained, but reported as pruned");
        matches!(result, Ok(ReceiptsResult::Page(page)) if !page.is_empty())
    };
    network.run_query(is_served, fetch_page).await;
}

#[tokio::test(start_paused = true)]
async fn no_search_denies_a_receipt_that_a_gateway_may_have() {
    run_seeds(1, async |seed| {
        let chain = MockChain::new();
        (1..=RECEIPT_COUNT).for_each(|amount| chain.execute_transfers([build_transfer(amount, "")]));
        check_receipt_searches(&chain, seed).await;
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn no_query_reports_an_old_state_as_the_present_one() {
    run_seeds(PRESENT_SEED_DIVISOR, async |seed| {
        let (chain, request) = (start_chain().await, build_request());
        let mut network = Network::start(&chain, seed, LAG_BLOCK_COUNT);
        let must_answer = network.has_healthy_url(|_| true);
        place_hold(&chain, &request);
        chain.execute_transfers([build_transfer(1, "")]);
        wait_for_final_slot(&chain).await;
        let fetch_account = async |client: &mut QueryClient| {
            let Ok((account, _)) = client.fetch_settled_account(&get_address(0)).await else { return false };
            assert_eq!(account.get_record().unwrap().outgoing_sequence, 1, "seed {seed}");
            true
        };
        network.run_query(must_answer, fetch_account).await;
        for is_open in [true, false] {
            let fetch_hold = async |client: &mut QueryClient| {
                let Ok(Ok(state)) = client.fetch_hold(request.compute_hold_id()).await.map(Search::into_result) else {
                    return false;
                };
                assert_eq!(
                    state.is_some_and(|it| matches!(it.status, HoldStatus::Open { .. })),
                    is_open,
                    "seed {seed}"
                );
                true
            };
            network.run_query(must_answer && is_open, fetch_hold).await;
            release_hold(&chain, &request);
            wait_for_final_slot(&chain).await;
        }
    })
    .await;
}
