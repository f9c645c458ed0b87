//! What load balancers and caching proxies rely on.

use std::sync::atomic::Ordering;

use futures_util::SinkExt;
use reqwest::Method;
use tilbury_api::{ErrorCode, Status, SubmitMessage, SubmitReply, paths};
use tilbury_gateway::GatewayConfig;
use tilbury_types::{decode, encode};
use tokio_tungstenite::tungstenite::Message;

use crate::scripted_chain::{EPOCH_LENGTH, ScriptedChain, get_address, get_lane_stream, send_request};
use crate::subscriber::{Subscriber, open_socket, receive_bytes};
use crate::websocket::receive_close_code;

#[tokio::test]
async fn gateway_that_reaches_no_seat_refuses_submissions_and_keeps_its_subscribers() {
    let mut chain = ScriptedChain::start();
    let mut subscriber = Subscriber::connect(&chain, get_lane_stream(1), 1).await;
    let mut stream = open_socket(&chain, paths::SUBMISSION_STREAM).await.unwrap();
    send_request(chain.build_get(paths::READINESS)).await.unwrap();
    chain.node.is_seat_reachable.store(false, Ordering::Relaxed);

    assert_eq!(chain.get_error_code(paths::READINESS).await, ErrorCode::NotCaughtUp);
    assert!(!chain.get_json::<Status>(paths::STATUS).await.is_ready);
    let transactions = chain.sign_payments(1);
    let response = chain.build_binary_post(paths::TRANSACTIONS, encode(&transactions)).send().await.unwrap();
    assert_eq!((response.status().as_u16(), response.headers()["connection"].to_str().unwrap()), (503, "close"));
    stream.send(Message::binary(encode(&SubmitMessage { request_id: 7, transactions }))).await.unwrap();
    let reply: SubmitReply = decode(&receive_bytes(&mut stream).await).unwrap();
    assert_eq!(reply.result.unwrap_err().code, ErrorCode::NotCaughtUp);
    assert_eq!(receive_close_code(&mut stream).await, 1013);
    assert_eq!(chain.node.accepted_transactions.lock().len(), 0);

    chain.produce_blocks(1, 1).await;
    subscriber.verify_through(1).await;
}

#[tokio::test]
async fn only_answers_that_never_change_may_be_cached() {
    let mut chain = ScriptedChain::start();
    chain.produce_blocks(EPOCH_LENGTH, 1).await;
    let [account, account_proof] =
        [paths::ACCOUNT, paths::ACCOUNT_PROOF].map(|it| paths::fill_path(it, get_address(1)));
    let start_time_s = tilbury_client::get_unix_time_ms() / 1000;
    let changing = [paths::STATUS, paths::FINALITY_PROOF, &account, &account_proof, "/v1/proofs/catch-up?term=0"];
    for (expected, paths) in [
        ("no-store", &changing[..]),
        ("no-store", &["/v1/blocks/99", "/v1/proofs/handoff/9", "/v1/blocks/x", "/absent", paths::TRANSACTIONS]),
        ("no-cache", &["/", "/verifier/verifier.wasm"]),
        ("max-age=3600", &["/v1/blocks/1", "/v1/blocks/1/contents", "/v1/proofs/handoff/1"]),
    ] {
        for path in paths {
            let response = chain.build_get(path).send().await.unwrap();
            assert_eq!(
                response.headers().get("cache-control").map(|it| it.to_str().unwrap()),
                Some(expected),
                "{path}"
            );
            let time_s =
                response.headers().get(tilbury_api::TIME_HEADER).map(|it| it.to_str().unwrap().parse::<u64>().unwrap());
            let is_present_time = |time_s| (start_time_s..=tilbury_client::get_unix_time_ms() / 1000).contains(&time_s);
            assert_eq!(time_s.map(is_present_time), (expected == "no-store").then_some(true), "{path}");
        }
    }
}

#[tokio::test]
async fn no_middleware_answers_a_health_check() {
    let config = GatewayConfig { max_requests_per_second: 1.try_into().unwrap(), ..GatewayConfig::default() };
    let (chain, client) = (ScriptedChain::start_with(config), reqwest::Client::builder().no_proxy().build().unwrap());
    for (is_ready, expected_status) in [(true, 200), (false, 503)] {
        chain.node.is_seat_reachable.store(is_ready, Ordering::Relaxed);
        for method in [Method::GET, Method::HEAD, Method::OPTIONS] {
            let response = client.request(method.clone(), format!("http://{}/ready", chain.address)).send().await;
            assert_eq!(response.unwrap().status(), expected_status, "{method}");
        }
    }
}

#[tokio::test]
async fn handshake_of_a_subscription_names_the_chain() {
    let chain = ScriptedChain::start();
    let query = format!("address={}&lane=0&from_sequence=1&term=0&height=0", get_address(1));
    let url = format!("ws://{}{}?{query}", chain.address, paths::SUBSCRIPTION);
    let (_, response) = tokio_tungstenite::connect_async(url).await.unwrap();
    assert_eq!(response.headers()[tilbury_api::CHAIN_ID_HEADER], chain.genesis.compute_chain_id().to_string());
}

#[tokio::test]
async fn answers_and_handshakes_state_the_failure_domain() {
    let failure_domain = Some("London".parse().unwrap());
    let chain = ScriptedChain::start_with(GatewayConfig { failure_domain, ..GatewayConfig::default() });
    let response = chain.build_get(paths::STATUS).send().await.unwrap();
    assert_eq!(response.headers()[tilbury_api::FAILURE_DOMAIN_HEADER], "london");
    let url = format!("ws://{}{}", chain.address, paths::COMMIT_FEED);
    let (_, response) = tokio_tungstenite::connect_async(url).await.unwrap();
    assert_eq!(response.headers()[tilbury_api::FAILURE_DOMAIN_HEADER], "london");
}

#[tokio::test]
async fn gateway_with_a_wrong_clock_is_not_ready() {
    let chain = ScriptedChain::start();
    for (offset_ms, expected_status) in [(20_001, 503), (-20_001, 503), (20_000, 200)] {
        *chain.node.clock_offset_ms.lock() = Some(offset_ms);
        assert_eq!(chain.build_get(paths::READINESS).send().await.unwrap().status(), expected_status);
    }
}
