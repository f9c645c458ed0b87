//! The admin list of terminals.

use std::time::Duration;

use serde_json::{Value, json};
use tilbury_api::ReceiptStream;

use crate::scripted_chain::{ScriptedChain, get_address, get_lane_stream};
use crate::subscriber::Subscriber;

#[tokio::test]
async fn list_starts_with_the_longest_silent_lane_and_keeps_disconnected_ones() {
    let mut chain = ScriptedChain::start();
    chain.produce_blocks(2, 0).await;
    let list_terminals = chain.gateway.as_ref().unwrap().create_role().list_terminals;
    let summarize_list = || {
        let views: Vec<Value> = serde_json::from_str(&list_terminals()).unwrap();
        Value::from_iter(views.iter().map(|view| json!([view["address"], view["subscription_count"]])))
    };
    let mut subscribers = Vec::new();
    for stream in [
        get_lane_stream(1),
        get_lane_stream(2),
        get_lane_stream(2),
        ReceiptStream::Outgoing { address: get_address(0) },
    ] {
        subscribers.push(Subscriber::connect(&chain, stream, 1).await);
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    assert_eq!(summarize_list(), json!([[get_address(1), 1], [get_address(2), 2]]));

    subscribers.truncate(1);
    subscribers[0].request_audit().await;
    while !subscribers[0].verify_message().await.starts_with("counter") {}
    chain.wait_for_subscriber_count(1).await;
    assert_eq!(summarize_list(), json!([[get_address(2), 0], [get_address(1), 1]]));
}
