//! A gateway whose disk, node or chain is behind its clients.

use std::sync::atomic::Ordering;

use futures_util::future::join_all;
use tilbury_api::{ErrorCode, FinalityMode, IDLE_HEARTBEAT_MS, SubscriptionQuery};
use tilbury_types::{Height, Lane, Term};

use crate::scripted_chain::{EPOCH_LENGTH, NOW_MS, ScriptedChain, get_address, get_lane_stream};
use crate::subscriber::{Subscriber, open_socket};

/// More than the burst of answers that are not deferred.
const STORM_SIZE: usize = 400;

fn build_query(heartbeat_ms: u64) -> SubscriptionQuery {
    let (address, lane, finality, heartbeat_ms) =
        (get_address(1), Some(Lane(0)), FinalityMode::DirectChild, Some(heartbeat_ms));
    SubscriptionQuery { address, lane, from_sequence: 1, term: Term(0), height: Height(0), finality, heartbeat_ms }
}

/// The scripted blocks are decades old, so the gateway always counts as stalled.
#[tokio::test]
async fn storm_of_stale_audits_is_deferred_while_payments_flow() {
    let mut chain = ScriptedChain::start();
    chain.produce_blocks(2, 0).await;
    let mut subscribers = join_all((0..STORM_SIZE).map(|_| Subscriber::connect(&chain, get_lane_stream(1), 1))).await;
    join_all(subscribers.iter_mut().map(Subscriber::request_audit)).await;
    chain.produce_blocks(1, 1).await;
    let count_heartbeats = async |subscriber: &mut Subscriber| {
        let mut heartbeat_count = 0;
        loop {
            match subscriber.verify_message().await {
                description if description.starts_with("counter") => return (description, heartbeat_count),
                description if description == "heartbeat" => heartbeat_count += 1,
                description => assert!(!description.starts_with("error"), "{description}"),
            }
        }
    };
    let answers = join_all(subscribers.iter_mut().map(count_heartbeats)).await;
    let is_deferred = |index: &usize| answers[*index].0 == "counter 0 at 3" && answers[*index].1 > 10;
    let deferred_indices = Vec::from_iter((0..STORM_SIZE).filter(is_deferred));
    assert!((1..=STORM_SIZE - 200).contains(&deferred_indices.len()), "{answers:?}");
    assert!(deferred_indices.iter().all(|index| subscribers[*index].next_sequence == 2));
}

#[tokio::test]
async fn storm_of_handshakes_waits_for_a_syncing_gateway() {
    let chain = ScriptedChain::start();
    chain.node.is_caught_up.store(false, Ordering::Relaxed);
    let (path, refusal_count) = (build_query(1000).to_path_and_query(), std::cell::Cell::new(0));
    // Every client retries at once, so only a deferred answer stops it.
    let connect = async |_| {
        while let Err(error) = open_socket(&chain, &path).await {
            assert_eq!(error.code, ErrorCode::NotCaughtUp);
            refusal_count.set(refusal_count.get() + 1);
        }
    };
    let catch_up = async {
        let mut previous_count = usize::MAX;
        while std::mem::replace(&mut previous_count, refusal_count.get()) != refusal_count.get() || previous_count == 0
        {
            tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        }
        chain.node.is_caught_up.store(true, Ordering::Relaxed);
    };
    let clients = tokio::time::timeout(crate::scripted_chain::TIMEOUT, join_all((0..50).map(connect)));
    tokio::select! {
        result = clients => assert!(result.is_ok(), "the refusals never paused"),
        () = async { catch_up.await; std::future::pending().await } => {}
    }
}

#[tokio::test]
async fn idle_subscriber_gets_one_page_when_a_payment_needs_the_sets() {
    let mut chain = ScriptedChain::start();
    chain.produce_blocks(2 * EPOCH_LENGTH, 0).await;
    let mut subscriber = Subscriber::connect(&chain, get_lane_stream(1), 1).await;
    subscriber.socket = open_socket(&chain, &build_query(IDLE_HEARTBEAT_MS).to_path_and_query()).await.unwrap();
    subscriber.assert_backlog(&[]).await;
    chain.produce_blocks(EPOCH_LENGTH + 4, 0).await;
    chain.produce_blocks(1, 1).await;
    subscriber.assert_messages(&["catch-up to 3", "receipts 1..=1 at 29 by ancestry"]).await;
}

#[tokio::test]
async fn subscriber_that_is_ahead_of_a_restarted_gateway_waits_for_it() {
    let (mut chain, mut chain_before_restart) = (ScriptedChain::start(), ScriptedChain::start());
    chain.produce_blocks(2, 1).await;
    chain_before_restart.produce_blocks(2, 1).await;
    chain_before_restart.produce_blocks(3, 0).await;
    let mut light_client = chain.create_light_client();
    light_client.verify_proof(&chain_before_restart.get_binary("/v1/proofs/finality").await, NOW_MS).unwrap();
    let mut subscriber =
        Subscriber::connect_with(&chain, get_lane_stream(1), 2, light_client, FinalityMode::DirectChild).await;
    // This is longer than the time for which a request waits for a height.
    for _ in 0..25 {
        assert_eq!(subscriber.verify_message().await, "heartbeat");
    }
    chain.produce_blocks(3, 0).await;
    subscriber.assert_messages(&["receipts 2..=2 at 2 by ancestry"]).await;
}

#[tokio::test]
async fn subscriber_that_is_far_ahead_gets_heartbeats_until_its_refusal() {
    let (mut behind, mut ahead) = (ScriptedChain::start(), ScriptedChain::start());
    behind.produce_blocks(1, 1).await;
    ahead.produce_blocks(20, 1).await;
    let mut subscriber = Subscriber::connect(&ahead, get_lane_stream(1), 20).await;
    subscriber.verify_through(20).await;
    let mode = FinalityMode::DirectChild;
    let mut subscriber = Subscriber::connect_with(&behind, get_lane_stream(1), 1, subscriber.light_client, mode).await;
    assert_eq!(subscriber.verify_message().await, "heartbeat");
    subscriber.assert_messages(&["error not_final"]).await;
}

#[tokio::test]
async fn threads_that_the_node_waits_for_have_the_priority_of_those_that_serve_clients() {
    let mut chain = ScriptedChain::start();
    chain.produce_blocks(1, 1).await;
    chain.wait_for_subscriber_count(0).await;
    let tasks = std::fs::read_dir("/proc/self/task").unwrap();
    let lines = Vec::from_iter(tasks.filter_map(|task| std::fs::read_to_string(task.ok()?.path().join("stat")).ok()));
    // The nice value is field 19, and the name is field 2.
    let find_nice_value =
        |name| lines.iter().find_map(|line| line.split_once(name)?.1.split_whitespace().nth(16)).unwrap();
    assert_eq!(["(gateway-push)", "(receipt-writer)"].map(find_nice_value), [find_nice_value("(gateway-http)"); 2]);
}
