//! A gateway whose disk, node or chain is behind its clients.

use std::cell::Cell;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::future::join_all;
use tilbury_api::{ErrorCode, FinalityMode, IDLE_HEARTBEAT_MS, SubscriptionQuery};
use tilbury_types::{Height, Lane, Term};

use crate::scripted_chain::{EPOCH_LENGTH, NOW_MS, ScriptedChain, TIMEOUT, get_address, get_lane_stream};
use crate::subscriber::{Subscriber, open_socket};

const TERMINAL_COUNT: usize = 400;

fn build_query(heartbeat_ms: u64) -> SubscriptionQuery {
    let (address, lane, finality, heartbeat_ms) =
        (get_address(1), Some(Lane(0)), FinalityMode::DirectChild, Some(heartbeat_ms));
    SubscriptionQuery { address, lane, from_sequence: 1, term: Term(0), height: Height(0), finality, heartbeat_ms }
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

/// Terminals of 0.1.0 reconnect after each stale audit, and the scripted blocks are decades old.
#[tokio::test]
async fn payment_reaches_every_terminal_while_all_reconnect_after_each_audit() {
    let mut chain = ScriptedChain::start();
    chain.produce_blocks(2, 0).await;
    let mut steady_subscriber = Subscriber::connect(&chain, get_lane_stream(1), 1).await;
    for sequence in 1..=3 {
        let connections = (0..TERMINAL_COUNT).map(|_| Subscriber::connect(&chain, get_lane_stream(1), sequence));
        let mut subscribers = join_all(connections).await;
        join_all(subscribers.iter_mut().map(Subscriber::request_audit)).await;
        chain.produce_blocks(1, 1).await;
        steady_subscriber.verify_through(sequence).await;
        join_all(subscribers.iter_mut().map(|subscriber| subscriber.verify_through(sequence))).await;
    }
}

#[tokio::test]
async fn terminals_that_retry_at_once_all_connect_after_a_sync() {
    let chain = ScriptedChain::start();
    chain.node.is_caught_up.store(false, Ordering::Relaxed);
    let (path, refusal_count) = (build_query(1000).to_path_and_query(), Cell::new(0));
    let connect_terminal = async |_| {
        while let Err(error) = open_socket(&chain, &path).await {
            assert_eq!(error.code, ErrorCode::NotCaughtUp);
            refusal_count.set(refusal_count.get() + 1);
        }
    };
    let end_sync = async {
        while refusal_count.get() < 2 * TERMINAL_COUNT {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        chain.node.is_caught_up.store(true, Ordering::Relaxed);
    };
    let tasks = futures_util::future::join(join_all((0..50).map(connect_terminal)), end_sync);
    tokio::time::timeout(TIMEOUT, tasks).await.unwrap();
}
