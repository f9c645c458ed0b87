//! An edge whose gateways fail or lie.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use parking_lot::Mutex;
use tilbury_api::*;
use tilbury_gateway::EdgeError;
use tilbury_light::{CatchUpPage, VerifyError};
use tilbury_types::*;

use crate::lying_proxy::{GatewayPair, LyingProxy, forge_fee};
use crate::scripted_chain::{EPOCH_LENGTH, NOW_MS, ScriptedChain, TIMEOUT, get_address, get_lane_stream, send_request};
use crate::subscriber::Subscriber;

/// Starts an edge, and returns the proxy to its gateway, and a function that counts its answers by path prefix.
fn start_observed_edge(chain: &mut ScriptedChain) -> (LyingProxy, impl Fn(&str) -> usize + use<>) {
    let paths = Arc::new(Mutex::new(Vec::new()));
    let recorded_paths = paths.clone();
    let proxy = LyingProxy::start(&chain.address, move |path, answer| {
        recorded_paths.lock().push(path.to_owned());
        vec![answer]
    });
    chain.start_edge(&[&proxy.address]);
    (proxy, move |prefix: &str| paths.lock().iter().filter(|path| path.starts_with(prefix)).count())
}

pub(crate) async fn wait_until(condition: impl Fn() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "the condition is false after {TIMEOUT:?}");
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

pub(crate) async fn wait_for_height(chain: &ScriptedChain, height: u64) {
    chain.wait_for_status(|status| status.finalized_height == Height(height)).await;
}

#[tokio::test]
async fn edge_answers_every_read_as_its_gateway_does() {
    let mut chain = ScriptedChain::start();
    let transaction = chain.sign_transfer(0, 1, 5, "");
    chain.execute_block(std::slice::from_ref(&transaction)).await;
    chain.finalize_blocks(1).await;
    chain.produce_blocks(2 * EPOCH_LENGTH + 3, 1).await;
    let gateway_address = chain.address.clone();
    chain.start_edge(&[&gateway_address]);
    let (address, id) = (get_address(1).to_string(), chain.get_id(&transaction).to_string());
    let hash = chain.get_json::<Status>(paths::STATUS).await.finalized_hash.to_string();
    let document: serde_json::Value = chain.get_json(paths::OPENAPI).await;
    let mut paths = Vec::new();
    for template in document["paths"].as_object().unwrap().keys().filter(|path| *path != paths::STATUS) {
        paths.extend(["0", "1", "99", &address, &id, &id[..48], &hash].map(|value| paths::fill_path(template, value)));
    }
    paths.dedup();
    paths.extend(
        ["catch-up?term=0", "catch-up?term=9", "finality?height=3", "ancestry/3?anchor_height=7"]
            .map(|it| format!("/v1/proofs/{it}")),
    );
    paths.extend(
        ["proofs/receipts?from_sequence=2&", "stream-range?"].map(|it| format!("/v1/{it}address={address}&lane=0")),
    );
    let (http, mut success_count) = (reqwest::Client::builder().no_proxy().build().unwrap(), 0);
    for path in paths {
        let fetch_answer = async |server: &str| {
            let response = http.get(format!("http://{server}{path}")).send().await.unwrap();
            let headers = ["content-type", "cache-control"].map(|name| response.headers().get(name).cloned());
            (response.status(), headers, response.bytes().await.unwrap())
        };
        let expected = fetch_answer(&gateway_address).await;
        assert_eq!(fetch_answer(&chain.address).await, expected, "{path}");
        success_count += usize::from(expected.0.is_success());
    }
    assert!(success_count >= 25, "{success_count}");
}

#[tokio::test(flavor = "multi_thread")]
async fn pause_and_death_of_either_gateway_interrupt_no_client() {
    let mut chain = ScriptedChain::start();
    let mut proxies = Vec::from(GatewayPair::start_edge(&mut chain, |_, answer| vec![answer]).await.proxies);
    let mut subscriber = Subscriber::connect(&chain, get_lane_stream(1), 1).await;
    subscriber.assert_backlog(&[]).await;
    for height in 1..=3 {
        (1..).zip(&proxies).for_each(|(number, proxy)| proxy.set_paused(number == height));
        if height == 3 {
            proxies.remove(0);
        }
        let body = encode(&chain.sign_payments(1));
        assert_eq!(send_request(chain.build_binary_post(paths::TRANSACTIONS, body)).await, Ok(vec![0; 4]));
        chain.produce_blocks(1, 1).await;
        subscriber.verify_through(height).await;
        subscriber.request_audit().await;
        subscriber.assert_messages(&[&format!("counter {} at {height}", height - 1)]).await;
        let path = paths::fill_path(paths::PAYMENT_PROOF, TransactionId::ZERO);
        assert_eq!(chain.get_error_code(&path).await, ErrorCode::NotFound);
    }
    proxies.clear();
    subscriber.assert_messages(&["error not_caught_up"]).await;
    assert_eq!(chain.get_error_code(paths::READINESS).await, ErrorCode::NotCaughtUp);
    wait_for_height(&chain, 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn submission_is_repeated_if_its_gateway_dies_after_accepting_it() {
    let (mut first, mut second) = (ScriptedChain::start(), ScriptedChain::start());
    second.node.is_seat_reachable.store(false, Ordering::Relaxed);
    second.start_edge(&[&first.address, &second.address.clone()]);
    let transactions = second.sign_payments(2);
    send_request(second.build_binary_post(paths::TRANSACTIONS, encode(&transactions))).await.unwrap();
    second.node.is_seat_reachable.store(true, Ordering::Relaxed);
    first.gateway.as_mut().unwrap().stop_serving();
    // A late answer of the first gateway makes the edge send a further copy.
    wait_until(|| second.node.accepted_transactions.lock().starts_with(&transactions)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn submission_is_repeated_if_its_gateway_dies_after_a_pause_during_which_no_other_was_ready() {
    static IS_FEED_SILENT: AtomicBool = AtomicBool::new(false);
    let (first, mut second) = (ScriptedChain::start(), ScriptedChain::start());
    let proxy = LyingProxy::start(&first.address, |path, answer| match (path, decode(&answer)) {
        (paths::BLOCK_FEED, Ok(BlockFeedMessage::Status(_))) if IS_FEED_SILENT.load(Ordering::Relaxed) => Vec::new(),
        _ => vec![answer],
    });
    second.node.is_seat_reachable.store(false, Ordering::Relaxed);
    second.start_edge(&[&proxy.address, &second.address.clone()]);
    let transactions = second.sign_payments(1);
    send_request(second.build_binary_post(paths::TRANSACTIONS, encode(&transactions))).await.unwrap();
    IS_FEED_SILENT.store(true, Ordering::Relaxed);
    wait_until(|| first.node.accepted_transactions.lock().len() > 1).await;
    // The proxy must pass the answer to that repetition before it closes.
    tokio::time::sleep(Duration::from_millis(100)).await;
    drop(proxy);
    second.node.is_seat_reachable.store(true, Ordering::Relaxed);
    wait_until(|| second.node.accepted_transactions.lock().starts_with(&transactions)).await;
}

/// Corrupts each answer at a path that starts with `prefix`, so that it still decodes.
fn corrupt_answer(prefix: &str, path: &str, mut answer: Vec<u8>) -> Vec<Vec<u8>> {
    if !path.starts_with(prefix) {
    } else if path == paths::BLOCK_FEED {
        if let Ok(BlockFeedMessage::Certificate(mut proof)) = decode(&answer) {
            proof.header.receipts_root = Hash::ZERO;
            answer = encode(&BlockFeedMessage::Certificate(proof));
        }
    } else if path == paths::RECEIPT_PROOFS {
        let page: ReceiptPage = decode(&answer).unwrap();
        answer = encode(&ReceiptPage { proofs: page.proofs.into_iter().flat_map(forge_fee).collect(), ..page });
    } else {
        *answer.last_mut().unwrap() ^= 1;
    }
    vec![answer]
}

#[tokio::test(flavor = "multi_thread")]
async fn one_lying_gateway_interrupts_no_subscriber() {
    for prefix in
        [paths::BLOCK_FEED, "/v1/recent-blocks", paths::ACCOUNT_PROOFS, paths::RECEIPT_PROOFS, "/v1/proofs/ancestry"]
    {
        let mut chain = ScriptedChain::start();
        chain.produce_blocks(20, 1).await;
        let liar = LyingProxy::start(&chain.address, move |path, answer| corrupt_answer(prefix, path, answer));
        let delay_answer = |_: &str, answer| {
            std::thread::sleep(Duration::from_millis(5));
            vec![answer]
        };
        let slower_gateway = LyingProxy::start(&chain.address, delay_answer);
        chain.start_edge(&[&liar.address, &slower_gateway.address]);
        chain.produce_blocks(3, 1).await;
        wait_for_height(&chain, 23).await;
        for from_sequence in [1, 21] {
            let mut subscriber = Subscriber::connect(&chain, get_lane_stream(1), from_sequence).await;
            subscriber.verify_through(23).await;
            subscriber.request_audit().await;
            subscriber.assert_messages(&["counter 22 at 23"]).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn submission_is_repeated_if_its_gateway_discards_it() {
    static IS_BATCH_ACCEPTED: AtomicBool = AtomicBool::new(false);
    let mut chain = ScriptedChain::start();
    // An edge repeats the whole batch if its gateway is silent while another is not, as can happen on a busy machine. So one
    // gateway is always silent, and does not answer the first submission.
    let pair = GatewayPair::start_edge(&mut chain, |path, answer| match (path, decode(&answer)) {
        (paths::BLOCK_FEED, Ok(BlockFeedMessage::Status(_))) => Vec::new(),
        (paths::TRANSACTIONS, _) if !IS_BATCH_ACCEPTED.load(Ordering::Relaxed) => Vec::new(),
        _ => vec![answer],
    })
    .await;
    wait_until(|| pair.has_lied()).await;
    tokio::time::sleep(Duration::from_millis(4 * BLOCK_FEED_HEARTBEAT_MS)).await;
    chain.waits_for_edge = true;
    let transactions = chain.sign_payments(2);
    send_request(chain.build_binary_post(paths::TRANSACTIONS, encode(&transactions))).await.unwrap();
    IS_BATCH_ACCEPTED.store(true, Ordering::Relaxed);
    chain.execute_block(&transactions[..1]).await;
    chain.finalize_blocks(1).await;
    chain.produce_blocks(3, 0).await;
    // A late answer makes the edge send the whole batch twice, so the counts are compared with each other.
    let is_only_second_repeated = || {
        let accepted = chain.node.accepted_transactions.lock();
        let [executed_count, discarded_count] =
            [0, 1].map(|index| accepted.iter().filter(|it| **it == transactions[index]).count());
        discarded_count == executed_count + 1
    };
    wait_until(is_only_second_repeated).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn request_that_waits_for_a_paused_gateway_uses_another_that_has_connected() {
    let mut chain = ScriptedChain::start();
    let paused = LyingProxy::start(&chain.address, |path, answer| match path {
        paths::TRANSACTIONS => Vec::new(),
        _ => vec![answer],
    });
    let returning = LyingProxy::start(&chain.address, |_, answer| vec![answer]);
    returning.set_paused(true);
    chain.start_edge(&[&paused.address, &returning.address]);
    let body = encode(&chain.sign_payments(1));
    let submit_payment = || send_request(chain.build_binary_post(paths::TRANSACTIONS, body.clone()));
    let submission = tokio::spawn(submit_payment());
    wait_until(|| paused.count_hanging_requests() > 0).await;
    returning.set_paused(false);
    let result = submission.await.unwrap().map_err(|error| error.code);
    assert_eq!(submit_payment().await, Ok(vec![0; 4]));
    assert_eq!(result, Ok(vec![0; 4]));
}

#[tokio::test(flavor = "multi_thread")]
async fn subscriber_gets_the_blocks_that_the_edge_missed() {
    let mut chain = ScriptedChain::start();
    let proxy = LyingProxy::start(&chain.address, |path, answer| match decode(&answer) {
        Ok(BlockFeedMessage::Certificate(proof)) if path == paths::BLOCK_FEED && proof.header.height < Height(30) => {
            Vec::new()
        }
        Ok(BlockFeedMessage::Status(text))
            if (1..30).contains(&serde_json::from_str::<Status>(&text).unwrap().finalized_height.0) =>
        {
            Vec::new()
        }
        _ => vec![answer],
    });
    chain.start_edge(&[&proxy.address]);
    let mut subscriber = Subscriber::connect(&chain, get_lane_stream(1), 1).await;
    subscriber.assert_backlog(&[]).await;
    chain.produce_blocks(10, 1).await;
    chain.produce_blocks(20, 0).await;
    subscriber.verify_through(10).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn terminals_share_the_requests_of_their_edge() {
    let mut chain = ScriptedChain::start();
    chain.produce_blocks(3 * EPOCH_LENGTH + 3, 1).await;
    let (proxy, count_answers) = start_observed_edge(&mut chain);
    let own_page_count = count_answers(paths::CATCH_UP);
    for height in 28..=30 {
        chain.produce_blocks(1, 1).await;
        wait_for_height(&chain, height).await;
        let (page, mut client): (CatchUpPage, _) =
            (chain.get_binary("/v1/proofs/catch-up?term=0").await, chain.create_light_client());
        client.verify_page(&page, NOW_MS).unwrap();
        assert_eq!(client.get_finalized_height(), Height(height));
    }
    proxy.set_paused(true);
    let mut subscribers = join_all((0..200).map(|index| Subscriber::connect(&chain, get_lane_stream(index), 28))).await;
    let reads = join_all((0..50).map(|_| chain.get_json::<ValidatorsView>(paths::VALIDATORS)));
    let resumption = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        proxy.set_paused(false);
    };
    tokio::join!(reads, resumption);
    subscribers.remove(1).verify_through(30).await;
    join_all(subscribers.iter_mut().map(|subscriber| subscriber.assert_backlog(&["catch-up to 3"]))).await;
    assert_eq!([paths::CATCH_UP, paths::RECEIPT_PROOFS].map(&count_answers), [own_page_count + 1, 0]);
    assert!(count_answers(paths::ACCOUNT_PROOFS) <= 40 && count_answers(paths::VALIDATORS) <= 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn edge_stops_when_its_gateways_prove_different_forks() {
    let (mut first, mut second) = (ScriptedChain::start(), ScriptedChain::start());
    first.produce_blocks(1, 1).await;
    first.start_edge(&[&first.address.clone(), &second.address]);
    wait_for_height(&first, 1).await;
    second.produce_blocks(2, 0).await;
    let error = tokio::time::timeout(TIMEOUT, first.edge.as_mut().unwrap().wait_for_failure()).await.unwrap();
    assert!(matches!(error, EdgeError::Fork(VerifyError::ConflictDetected { .. })), "{error}");
}

/// A node reports a final block before it publishes the state of that block.
#[tokio::test(flavor = "multi_thread")]
async fn audit_succeeds_while_the_state_of_the_gateway_trails_its_tip() {
    let mut chain = ScriptedChain::start();
    chain.produce_blocks(20, 1).await;
    let earlier_state = chain.node.state.lock().clone();
    chain.produce_blocks(1, 0).await;
    *chain.node.state.lock() = earlier_state;
    chain.start_edge(&[&chain.address.clone()]);
    let mut subscriber = Subscriber::connect(&chain, get_lane_stream(1), 20).await;
    subscriber.assert_backlog(&["catch-up to 2", "receipts 20..=20 at 20 by ancestry"]).await;
    subscriber.request_audit().await;
    subscriber.assert_messages(&["counter 19 at 20"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn edge_has_every_receipt_that_either_gateway_retains() {
    let (mut first, mut second) = (ScriptedChain::start(), ScriptedChain::start());
    for (chain, skipped_heights) in [(&mut first, [1, 2, 3, 4, 5]), (&mut second, [1, 4, 6, 7, 8])] {
        for height in 1..=10 {
            chain.sends_events = !skipped_heights.contains(&height);
            chain.produce_blocks(1, 1).await;
        }
    }
    // Readiness then shows that the second gateway is connected.
    first.node.is_seat_reachable.store(false, Ordering::Relaxed);
    first.produce_blocks(1, 0).await;
    first.start_edge(&[&first.address.clone(), &second.address]);
    wait_for_height(&first, 11).await;
    first.wait_for_status(|status| status.first_receipt_height == Height(5)).await;
    second.produce_blocks(1, 0).await;
    let range: StreamRange =
        first.get_json(&format!("{}?address={}&lane=0", paths::STREAM_RANGE, get_address(1))).await;
    let earlier_ranges = vec![SequenceRange { first_sequence: 2, last_sequence: 3 }];
    assert_eq!(range, StreamRange { first_sequence: 5, last_sequence: 10, earlier_ranges });
    let ids = vec![second.finalizations[1].0[0].receipts[0].id];
    let status = first.get_json(&paths::fill_path(paths::TRANSACTION, ids[0])).await;
    assert!(matches!(status, TransactionStatus::Final { height: Height(2), .. }), "{status:?}");
    let request =
        first.build_binary_post(paths::TRANSACTION_LOOKUP, encode(&LookupRequest { from_height: Height(1), ids }));
    let expected = vec![TransactionState::Final { height: Height(2), code: ResultCode::SUCCESS }];
    assert_eq!(send_request(request).await.unwrap(), encode(&expected));
    Subscriber::connect(&first, get_lane_stream(1), 2).await.verify_through(3).await;
    Subscriber::connect(&first, get_lane_stream(1), 5).await.verify_through(10).await;
}

/// Clears `is_caught_up`, and keeps `is_ready`, if `answer` is a status of the block feed.
fn clear_caught_up_flag(path: &str, answer: Vec<u8>) -> Vec<Vec<u8>> {
    let (paths::BLOCK_FEED, Ok(BlockFeedMessage::Status(text))) = (path, decode(&answer)) else { return vec![answer] };
    let status = Status { is_caught_up: false, ..serde_json::from_str(&text).unwrap() };
    vec![encode(&BlockFeedMessage::Status(serde_json::to_string(&status).unwrap()))]
}

#[tokio::test(flavor = "multi_thread")]
async fn edge_is_not_ready_before_it_follows_a_gateway_that_is_caught_up() {
    let mut chain = ScriptedChain::start();
    chain.produce_blocks(2, 1).await;
    let honest = LyingProxy::start(&chain.address, |_, answer| vec![answer]);
    let faulty = LyingProxy::start(&chain.address, clear_caught_up_flag);
    honest.set_paused(true);
    chain.spawn_edge(&[&honest.address, &faulty.address]);
    wait_for_height(&chain, 2).await;
    let status: Status = chain.get_json(paths::STATUS).await;
    assert_eq!((status.is_ready, status.is_caught_up), (false, false));
    honest.set_paused(false);
    chain.wait_for_status(|status| status.is_ready && status.is_caught_up).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn edge_completes_the_lookup_of_a_gateway_that_is_behind() {
    let (mut behind, mut current) = (ScriptedChain::start(), ScriptedChain::start());
    behind.produce_blocks(1, 1).await;
    current.produce_blocks(2, 1).await;
    // With this status, the current gateway is asked second.
    let proxy = LyingProxy::start(&current.address, clear_caught_up_flag);
    behind.start_edge(&[&behind.address.clone(), &proxy.address]);
    wait_for_height(&behind, 2).await;
    let path = paths::fill_path(paths::TRANSACTION, current.finalizations[1].0[0].receipts[0].id);
    for _ in 0..5 {
        assert!(matches!(behind.get_json(&path).await, TransactionStatus::Final { .. }));
    }
}
