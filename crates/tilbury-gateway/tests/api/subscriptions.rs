use std::num::NonZeroUsize;
use std::sync::atomic::Ordering;

use futures_util::SinkExt;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tilbury_api::{ErrorCode, FinalityMode, ReceiptStream, paths};
use tilbury_gateway::GatewayConfig;
use tokio_tungstenite::tungstenite::Message;

use super::expose_chain;
use crate::scripted_chain::{EPOCH_LENGTH, ScriptedChain, get_address, get_lane_stream};
use crate::subscriber::Subscriber;

async fn connect_for_commits(chain: &ScriptedChain, from_sequence: u64) -> Subscriber {
    let light_client = chain.create_light_client();
    Subscriber::connect_with(chain, get_lane_stream(1), from_sequence, light_client, FinalityMode::Commit).await
}

async fn execute_payments(chain: &mut ScriptedChain, count: usize) {
    let transactions = chain.sign_payments(count);
    chain.execute_block(&transactions).await;
}

#[tokio::test]
async fn backlog_needs_one_certificate_and_live_blocks_carry_their_own() {
    let mut chain = expose_chain(ScriptedChain::start());
    chain.produce_blocks(3, 2).await;
    let mut subscriber = Subscriber::connect(&chain, get_lane_stream(1), 2).await;
    let backlog = [
        "finality of 3",
        "receipts 2..=2 at 1 by ancestry",
        "receipts 3..=4 at 2 by ancestry",
        "receipts 5..=6 at 3 by ancestry",
    ];
    subscriber.assert_backlog(&backlog).await;
    chain.produce_blocks(1, 65).await;
    subscriber.assert_messages(&["receipts 7..=70 at 4 by certificate", "receipts 71..=71 at 4 by ancestry"]).await;
}

#[tokio::test]
async fn outgoing_stream_includes_failures_and_the_lane_does_not() {
    let mut chain = expose_chain(ScriptedChain::start());
    let mut payer = Subscriber::connect(&chain, ReceiptStream::Outgoing { address: get_address(0) }, 1).await;
    let mut terminal = Subscriber::connect(&chain, get_lane_stream(1), 1).await;
    payer.assert_backlog(&[]).await;
    terminal.assert_backlog(&[]).await;
    let transactions = [chain.sign_transfer(0, 1, u64::MAX / 2, ""), chain.sign_transfer(0, 1, 5, "")];
    chain.execute_block(&transactions).await;
    chain.finalize_blocks(1).await;
    payer.assert_messages(&["receipts 1..=2 at 1 by certificate"]).await;
    terminal.assert_messages(&["receipts 1..=1 at 1 by certificate"]).await;
}

#[tokio::test]
async fn subscriber_that_joins_between_execution_and_finalization_gets_the_block_from_its_sequence() {
    let mut chain = expose_chain(ScriptedChain::start());
    execute_payments(&mut chain, 70).await;
    let mut subscriber = Subscriber::connect(&chain, get_lane_stream(1), 67).await;
    subscriber.assert_backlog(&[]).await;
    chain.finalize_blocks(1).await;
    subscriber.assert_messages(&["receipts 67..=70 at 1 by certificate"]).await;
}

#[tokio::test]
async fn blocks_that_become_final_together_share_one_certificate() {
    let mut chain = expose_chain(ScriptedChain::start());
    let mut subscriber = Subscriber::connect(&chain, get_lane_stream(1), 1).await;
    subscriber.assert_backlog(&[]).await;
    for count in [1, 1, 0] {
        execute_payments(&mut chain, count).await;
    }
    chain.finalize_blocks(3).await;
    subscriber
        .assert_messages(&["finality of 3", "receipts 1..=1 at 1 by ancestry", "receipts 2..=2 at 2 by ancestry"])
        .await;
}

#[tokio::test]
async fn commit_certificate_reaches_only_subscribers_that_accept_it_and_only_once() {
    let mut chain = expose_chain(ScriptedChain::start());
    let mut early = connect_for_commits(&chain, 1).await;
    let mut regular = Subscriber::connect(&chain, get_lane_stream(1), 1).await;
    early.assert_backlog(&[]).await;
    regular.assert_backlog(&[]).await;
    execute_payments(&mut chain, 1).await;
    chain.commit_head().await;
    early.assert_messages(&["receipts 1..=1 at 1 by certificate"]).await;
    // The commit of block 2 overtakes the finalization of block 1, and block 3 has no commit certificate.
    execute_payments(&mut chain, 1).await;
    chain.commit_head().await;
    chain.finalize_blocks(1).await;
    early.assert_messages(&["receipts 2..=2 at 2 by certificate"]).await;
    regular.assert_messages(&["receipts 1..=1 at 1 by certificate"]).await;
    chain.finalize_blocks(1).await;
    chain.produce_blocks(1, 1).await;
    early.assert_messages(&["receipts 3..=3 at 3 by certificate"]).await;
    regular.verify_through(3).await;
}

#[tokio::test]
async fn idle_subscriber_gets_each_handoff_by_the_root_of_its_term() {
    let mut chain = expose_chain(ScriptedChain::start());
    let mut subscriber = Subscriber::connect(&chain, get_lane_stream(2), 1).await;
    chain.produce_blocks(2, 1).await;
    for term in 1..=3 {
        chain.produce_blocks(EPOCH_LENGTH, 1).await;
        subscriber.assert_messages(&[&format!("handoff to {term}")]).await;
    }
}

#[tokio::test]
async fn client_that_is_many_terms_behind_catches_up_in_band() {
    let mut chain = expose_chain(ScriptedChain::start());
    chain.produce_blocks(1, 1).await;
    chain.produce_blocks(5 * EPOCH_LENGTH + 4, 0).await;
    let mut subscriber = Subscriber::connect(&chain, get_lane_stream(1), 1).await;
    subscriber.assert_backlog(&["catch-up to 5", "receipts 1..=1 at 1 by ancestry"]).await;
}

#[tokio::test]
async fn audit_follows_every_receipt_that_it_counts() {
    let mut chain = expose_chain(ScriptedChain::start());
    chain.produce_blocks(2, 1).await;
    let mut subscriber = Subscriber::connect(&chain, get_lane_stream(1), 2).await;
    subscriber.request_audit().await;
    subscriber.assert_messages(&["finality of 2", "receipts 2..=2 at 2 by ancestry", "counter 1 at 2"]).await;
    chain.produce_blocks(1, 0).await;
    subscriber.request_audit().await;
    subscriber.assert_messages(&["counter 2 at 3"]).await;
}

#[tokio::test]
async fn audit_before_the_first_final_block_keeps_the_subscription_open() {
    let mut chain = expose_chain(ScriptedChain::start());
    let mut subscriber = Subscriber::connect(&chain, get_lane_stream(1), 1).await;
    subscriber.request_audit().await;
    for _ in 0..4 {
        assert_eq!(subscriber.verify_message().await, "heartbeat");
    }
    chain.produce_blocks(1, 1).await;
    subscriber.verify_through(1).await;
}

#[tokio::test]
async fn subscriber_that_does_not_read_delays_no_other_and_loses_nothing() {
    let mut chain = expose_chain(ScriptedChain::start());
    let mut stalled = Subscriber::connect(&chain, get_lane_stream(1), 1).await;
    let mut reading = Subscriber::connect(&chain, get_lane_stream(1), 1).await;
    stalled.assert_backlog(&[]).await;
    // The first block fills the socket's buffers, and the others overflow the queue.
    chain.produce_blocks(1, 4000).await;
    reading.verify_through(4000).await;
    for block_count in 1..=20 {
        chain.produce_blocks(1, 1).await;
        reading.verify_through(4000 + block_count).await;
    }
    stalled.verify_through(4020).await;
}

#[tokio::test]
async fn random_schedule_delivers_every_receipt_once_in_order() {
    for seed in 0..4 {
        let (mut chain, mut random) = (expose_chain(ScriptedChain::start()), StdRng::seed_from_u64(seed));
        let (mut subscribers, mut payment_count) = (Vec::new(), 0);
        for height in 1..=4 * EPOCH_LENGTH {
            let count = random.random_range(0..4);
            payment_count += count as u64;
            execute_payments(&mut chain, count).await;
            if random.random() {
                chain.commit_head().await;
            }
            let from_sequence = random.random_range(1..=payment_count + 2);
            subscribers.push(match random.random() {
                true => connect_for_commits(&chain, from_sequence).await,
                false => Subscriber::connect(&chain, get_lane_stream(1), from_sequence).await,
            });
            if height % 2 == 0 {
                let counts = if random.random() { &[2][..] } else { &[1, 1] };
                for count in counts {
                    chain.finalize_blocks(*count).await;
                }
            }
        }
        for subscriber in &mut subscribers {
            subscriber.verify_through(payment_count).await;
        }
    }
}

#[tokio::test]
async fn client_that_is_ahead_of_the_gateway_gets_ancestry_proofs_to_its_own_header() {
    let (mut ahead, mut behind) = (expose_chain(ScriptedChain::start()), expose_chain(ScriptedChain::start()));
    ahead.produce_blocks(4, 1).await;
    behind.produce_blocks(1, 1).await;
    let mut subscriber = Subscriber::connect(&ahead, get_lane_stream(1), 4).await;
    subscriber.verify_through(4).await;
    let mode = FinalityMode::DirectChild;
    let mut subscriber = Subscriber::connect_with(&behind, get_lane_stream(1), 1, subscriber.light_client, mode).await;
    behind.produce_blocks(2, 1).await;
    subscriber.verify_through(3).await;
}

#[tokio::test]
async fn receipts_in_a_gap_are_reported_as_pruned() {
    let mut chain = expose_chain(ScriptedChain::start());
    let mut connected = Subscriber::connect(&chain, get_lane_stream(1), 1).await;
    connected.assert_backlog(&[]).await;
    chain.skip_blocks(2, 1).await;
    chain.produce_blocks(1, 1).await;
    connected.assert_messages(&["error pruned"]).await;
    Subscriber::connect(&chain, get_lane_stream(1), 2).await.assert_messages(&["error pruned"]).await;
    Subscriber::connect(&chain, get_lane_stream(1), 3).await.verify_through(3).await;
    Subscriber::connect(&chain, get_lane_stream(1), 4).await.assert_backlog(&[]).await;
}

#[tokio::test]
async fn gateway_that_falls_behind_ends_its_subscriptions() {
    let chain = expose_chain(ScriptedChain::start());
    let mut subscriber = Subscriber::connect(&chain, get_lane_stream(1), 1).await;
    subscriber.assert_backlog(&[]).await;
    chain.node.is_caught_up.store(false, Ordering::Relaxed);
    subscriber.assert_messages(&["error not_caught_up"]).await;
    chain.wait_for_subscriber_count(0).await;
}

#[tokio::test]
async fn malformed_client_message_ends_the_subscription() {
    let chain = expose_chain(ScriptedChain::start());
    for message in [Message::text("audit"), Message::binary(vec![9])] {
        let mut subscriber = Subscriber::connect(&chain, get_lane_stream(1), 1).await;
        subscriber.socket.send(message).await.unwrap();
        subscriber.assert_messages(&["error malformed_request"]).await;
    }
}

#[tokio::test]
async fn connection_above_the_limit_is_refused_until_another_closes() {
    let max_connections = NonZeroUsize::new(2).unwrap();
    let chain = ScriptedChain::start_with(GatewayConfig { max_connections, ..GatewayConfig::default() });
    let first = Subscriber::connect(&chain, get_lane_stream(1), 1).await;
    let _second = Subscriber::connect(&chain, get_lane_stream(2), 1).await;
    assert_eq!(chain.get_error_code(paths::STATUS).await, ErrorCode::Overloaded);
    drop(first);
    let deadline = std::time::Instant::now() + crate::scripted_chain::TIMEOUT;
    while crate::scripted_chain::send_request(chain.build_get(paths::STATUS)).await.is_err() {
        assert!(std::time::Instant::now() < deadline, "the closed connection still counts");
    }
}
