//! Multiproofs, and receipts that are sent before their block is final.

use tilbury_api::{FinalityMode, MULTIPROOF_PREFERENCE, PENDING_RECEIPTS_PREFERENCE, ServerMessage};
use tilbury_client::{EventKind, GatewayPool, Subscription, SubscriptionConfig};

use super::expose_chain;
use crate::lying_proxy::LyingProxy;
use crate::scripted_chain::{ScriptedChain, TIMEOUT, get_lane_stream};
use crate::subscriber::Subscriber;

const MULTIPROOFS: &[(&str, &str)] = &[MULTIPROOF_PREFERENCE];
const PENDING_RECEIPTS: &[(&str, &str)] = &[MULTIPROOF_PREFERENCE, PENDING_RECEIPTS_PREFERENCE];

async fn connect_subscriber(
    chain: &ScriptedChain,
    from_sequence: u64,
    headers: &[(&'static str, &'static str)],
) -> Subscriber {
    let (stream, light_client) = (get_lane_stream(1), chain.create_light_client());
    Subscriber::connect_with_headers(chain, stream, from_sequence, light_client, FinalityMode::DirectChild, headers)
        .await
}

async fn execute_payments(chain: &mut ScriptedChain, count: usize) {
    let transactions = chain.sign_payments(count);
    chain.execute_block(&transactions).await;
}

#[tokio::test]
async fn each_subscriber_of_a_stream_gets_the_messages_that_it_has_requested() {
    let mut chain = expose_chain(ScriptedChain::start());
    let mut single = connect_subscriber(&chain, 1, &[PENDING_RECEIPTS_PREFERENCE]).await;
    let mut multiproof = connect_subscriber(&chain, 1, MULTIPROOFS).await;
    let mut pending = connect_subscriber(&chain, 1, PENDING_RECEIPTS).await;
    for subscriber in [&mut single, &mut multiproof, &mut pending] {
        subscriber.assert_backlog(&[]).await;
    }
    execute_payments(&mut chain, 300).await;
    pending.assert_messages(&["256 pending", "44 pending"]).await;
    chain.finalize_blocks(1).await;
    pending.assert_messages(&["header of 1..=300 at 1 by certificate"]).await;
    let expected = ["multiproof 1..=256 at 1 by certificate", "multiproof 257..=300 at 1 by ancestry"];
    multiproof.assert_messages(&expected).await;
    single.assert_messages(&["receipts 1..=64 at 1 by certificate", "receipts 65..=128 at 1 by ancestry"]).await;

    // A delivery of one part is not sent early.
    drop(single);
    chain.produce_blocks(1, 256).await;
    pending.assert_messages(&["multiproof 301..=556 at 2 by certificate"]).await;
}

#[tokio::test]
async fn backlog_and_the_remainder_of_a_part_are_multiproofs() {
    let mut chain = expose_chain(ScriptedChain::start());
    chain.produce_blocks(1, 70).await;
    let mut late = connect_subscriber(&chain, 3, PENDING_RECEIPTS).await;
    late.assert_backlog(&["finality of 1", "multiproof 3..=70 at 1 by ancestry"]).await;

    let mut ahead = connect_subscriber(&chain, 80, PENDING_RECEIPTS).await;
    ahead.assert_backlog(&[]).await;
    execute_payments(&mut chain, 300).await;
    late.assert_messages(&["256 pending", "44 pending"]).await;
    chain.finalize_blocks(1).await;
    ahead.assert_messages(&["multiproof 80..=326 at 2 by certificate", "multiproof 327..=370 at 2 by ancestry"]).await;
}

#[tokio::test]
async fn pending_receipts_of_a_block_follow_the_proof_of_its_parent() {
    let mut chain = expose_chain(ScriptedChain::start());
    let mut subscriber = connect_subscriber(&chain, 1, PENDING_RECEIPTS).await;
    subscriber.assert_backlog(&[]).await;
    execute_payments(&mut chain, 257).await;
    execute_payments(&mut chain, 258).await;
    subscriber.assert_messages(&["256 pending", "1 pending"]).await;
    chain.finalize_blocks(1).await;
    subscriber.assert_messages(&["header of 1..=257 at 1 by certificate", "256 pending", "2 pending"]).await;
    chain.finalize_blocks(1).await;
    subscriber.assert_messages(&["header of 258..=515 at 2 by certificate"]).await;
}

#[tokio::test]
async fn pending_receipts_of_a_replaced_block_get_no_header() {
    let mut chain = expose_chain(ScriptedChain::start());
    let mut subscriber = connect_subscriber(&chain, 1, PENDING_RECEIPTS).await;
    subscriber.assert_backlog(&[]).await;
    execute_payments(&mut chain, 300).await;
    subscriber.assert_messages(&["256 pending", "44 pending"]).await;
    chain.abandon_head();
    chain.produce_blocks(1, 2).await;
    subscriber.assert_messages(&["multiproof 1..=2 at 1 by certificate"]).await;
    execute_payments(&mut chain, 257).await;
    subscriber.assert_messages(&["256 pending", "1 pending"]).await;
    chain.finalize_blocks(1).await;
    subscriber.assert_messages(&["header of 3..=259 at 2 by certificate"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn sdk_refuses_a_forged_pending_receipt_and_gets_the_block_elsewhere() {
    let mut chain = expose_chain(ScriptedChain::start_recent());
    let (pending_sender, mut pending_counts) = tokio::sync::watch::channel(0);
    let proxy = LyingProxy::start(&chain.address, move |_, mut answer| {
        if let [ServerMessage::PENDING_RECEIPTS_TAG, is_first, ..] = answer[..] {
            // The byte is in the ID of the first receipt of the second message.
            answer[20] ^= 1 - is_first;
            pending_sender.send_modify(|count| *count += 1);
        }
        vec![answer]
    });
    let pool = GatewayPool::without_proxy([&proxy.address, &chain.address].map(|address| format!("http://{address}")))
        .unwrap();
    let config = SubscriptionConfig {
        audit_interval: None,
        comparison_timeout: None,
        silence_timeout: TIMEOUT,
        max_staleness: std::time::Duration::MAX,
        ..SubscriptionConfig::default()
    };
    let mut subscription = Subscription::new(pool, chain.create_light_client(), get_lane_stream(1), 1, config);
    while subscription.receive_event().await.unwrap().kind != EventKind::Subscribed {}
    execute_payments(&mut chain, 300).await;
    tokio::time::timeout(TIMEOUT, pending_counts.wait_for(|count| *count == 2)).await.unwrap().unwrap();
    chain.finalize_blocks(1).await;

    let mut descriptions = Vec::new();
    while subscription.get_next_sequence() <= 300 {
        let event = tokio::time::timeout(TIMEOUT, subscription.receive_event()).await.unwrap().unwrap();
        match event.kind {
            EventKind::Receipts(verified) => {
                descriptions.push(format!("{} from {}", verified.get_receipts().len(), event.gateway_index));
            }
            EventKind::Disconnected(error) => {
                assert!(error.to_string().contains("multiproof does not match"), "{error}");
                descriptions.push(format!("refused {}", event.gateway_index));
            }
            _ => {}
        }
    }
    assert_eq!(descriptions, ["256 from 0", "refused 0", "44 from 1"]);
}
