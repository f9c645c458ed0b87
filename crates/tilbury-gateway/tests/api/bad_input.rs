use std::num::NonZeroU32;
use std::sync::atomic::Ordering;

use tilbury_api::{ErrorCode, LookupRequest, MAX_LOOKUP_ID_COUNT, MAX_REQUEST_BODY_SIZE, Status, paths};
use tilbury_gateway::GatewayConfig;
use tilbury_types::{Evidence, Height, SignedStatement, Statement, TransactionId, encode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::scripted_chain::{ScriptedChain, get_address, send_request};

#[tokio::test]
async fn bad_path_or_query_is_refused_with_its_cause() {
    let mut chain = ScriptedChain::start();
    chain.produce_blocks(2, 1).await;
    let address = get_address(1).to_string();
    let mistyped_address =
        format!("{}{}", &address[..address.len() - 1], if address.ends_with('q') { 'p' } else { 'q' });
    let receipts = format!("/v1/proofs/receipts?address={address}");
    let subscribe = format!("/v1/subscribe?address={address}&term=0&height=0&from_sequence=1");
    for (path, expected_cause) in [
        (format!("/v1/accounts/{mistyped_address}"), "Bech32m"),
        ("/v1/transactions/abc".into(), "TransactionId must be 64 hexadecimal digits"),
        ("/v1/blocks/-1".into(), "-1"),
        ("/v1/blocks/18446744073709551616".into(), "18446744073709551616"),
        ("/v1/proofs/finality?heigth=1".into(), "unknown field `heigth`"),
        (format!("/v1/accounts/{address}?at_height=1"), "unknown query parameter"),
        ("/v1/submit?delay".into(), "unknown query parameter"),
        ("/v1/proofs/catch-up".into(), "missing field `term`"),
        (format!("{receipts}&from_sequence=0"), "from_sequence must be at least 1"),
        (format!("{receipts}&from_sequence=1&lane=256"), "lane 256 is not below 256"),
        (format!("{receipts}&from_sequence=2&to_sequence=1"), "to_sequence 1 is below from_sequence 2"),
        (format!("{subscribe}&heartbeat_ms=1"), "heartbeat_ms is 1, expected 100 to 60000"),
        (format!("{subscribe}&finality=fast"), "expected `direct-child` or `commit`"),
        (subscribe, "upgrade"),
        ("/v1/transactions".into(), "/v1/transactions does not support GET"),
    ] {
        let error = send_request(chain.build_get(&path)).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::MalformedRequest, "{path}");
        assert!(error.message.contains(expected_cause), "{path}: {error}");
    }
    assert_eq!(chain.get_error_code("/v2/status").await, ErrorCode::NotFound);
    assert_eq!(chain.get_error_code("/v1/blocks/3").await, ErrorCode::NotFinal);
    assert_eq!(chain.get_error_code("/v1/blocks/0/contents").await, ErrorCode::Pruned);
    assert_eq!(
        chain.get_error_code(&format!("{receipts}&from_sequence=1&anchor_height={}", u64::MAX)).await,
        ErrorCode::NotFinal
    );
}

#[tokio::test]
async fn bad_body_is_refused_and_submits_nothing() {
    let mut chain = ScriptedChain::start();
    let valid_body = encode(&chain.sign_payments(2));
    let lookup = LookupRequest { from_height: Height(0), ids: vec![TransactionId::ZERO; MAX_LOOKUP_ID_COUNT + 1] };
    let key = tilbury_types::fixtures::derive_vote_key(0);
    let signed =
        SignedStatement::new(Statement::FenceNonce(tilbury_types::Hash::ZERO), key.get_public_key(), key.sign(b""));
    let long_list = SignedStatement { signers: vec![key.get_public_key(); 513], ..signed.clone() };
    let long_evidence = encode(&Evidence::FalseCheckpoint(Box::new(long_list)));
    let submit = |body: Vec<u8>| chain.build_binary_post(paths::TRANSACTIONS, body);
    for (request, expected_code) in [
        (chain.build_binary_post(paths::EVIDENCE, long_evidence), ErrorCode::RequestTooLarge),
        (submit(Vec::new()), ErrorCode::MalformedRequest),
        (submit(valid_body[..valid_body.len() - 1].to_vec()), ErrorCode::MalformedRequest),
        (submit([&valid_body[..], &[0]].concat()), ErrorCode::MalformedRequest),
        (submit(vec![255; 4]), ErrorCode::RequestTooLarge),
        (submit(vec![0; MAX_REQUEST_BODY_SIZE + 1]), ErrorCode::RequestTooLarge),
        (chain.build_post(paths::TRANSACTIONS, "{\"transfers\": []}"), ErrorCode::MalformedRequest),
        (chain.build_post(paths::TRANSACTIONS, "[".repeat(100_000)), ErrorCode::MalformedRequest),
        (chain.build_binary_post(paths::TRANSACTION_LOOKUP, encode(&lookup)), ErrorCode::RequestTooLarge),
        (chain.build_binary_post(paths::EVIDENCE, vec![7]), ErrorCode::MalformedRequest),
        (
            chain.build_binary_post(paths::EVIDENCE, encode(&Evidence::FalseCheckpoint(signed.into()))),
            ErrorCode::InvalidEvidence,
        ),
    ] {
        assert_eq!(send_request(request).await.unwrap_err().code, expected_code);
    }
    assert_eq!(*chain.node.accepted_transactions.lock(), []);
}

#[tokio::test]
async fn gateway_that_is_not_caught_up_refuses_to_answer_as_current() {
    let mut chain = ScriptedChain::start();
    chain.produce_blocks(2, 1).await;
    chain.node.is_caught_up.store(false, Ordering::Relaxed);
    assert!(!chain.get_json::<Status>(paths::STATUS).await.is_caught_up);
    let transaction_path = paths::fill_path(paths::TRANSACTION, TransactionId::ZERO);
    let ancestry_path = paths::fill_path(paths::ANCESTRY_PROOF, 1);
    for path in [paths::FINALITY_PROOF, paths::VALIDATORS, paths::SUBSCRIPTION, &transaction_path, &ancestry_path] {
        assert_eq!(chain.get_error_code(path).await, ErrorCode::NotCaughtUp, "{path}");
    }
    let refusal = send_request(chain.build_binary_post(paths::TRANSACTIONS, vec![0; 4])).await.unwrap_err();
    assert_eq!(refusal.code, ErrorCode::NotCaughtUp);
}

#[tokio::test]
async fn client_above_its_rate_is_refused() {
    let chain = ScriptedChain::start_with(GatewayConfig {
        max_requests_per_second: NonZeroU32::MIN,
        ..GatewayConfig::default()
    });
    let responses = futures_util::future::join_all((0..50).map(|_| send_request(chain.build_get(paths::STATUS)))).await;
    let error = responses.into_iter().find_map(Result::err).unwrap();
    assert_eq!(error.to_string(), "rate_limited: 127.0.0.1 exceeds 1 requests per second");
}

#[tokio::test]
async fn requests_that_declare_a_body_and_send_none_block_no_submission() {
    let mut chain = ScriptedChain::start();
    let mut connections = Vec::new();
    for body_size in [MAX_REQUEST_BODY_SIZE; 85].into_iter().chain([1 << 20]) {
        let mut connection = TcpStream::connect(&chain.address).await.unwrap();
        let path = paths::TRANSACTIONS;
        let head = format!("POST {path} HTTP/1.1\r\nexpect: 100-continue\r\ncontent-length: {body_size}\r\n\r\n");
        connection.write_all(head.as_bytes()).await.unwrap();
        // This response shows that the gateway waits for the body.
        let mut status_line = [0; 12];
        connection.read_exact(&mut status_line).await.unwrap();
        assert_eq!(&status_line, b"HTTP/1.1 100");
        connections.push(connection);
    }
    let payments = chain.sign_payments(1);
    send_request(chain.build_binary_post(paths::TRANSACTIONS, encode(&payments))).await.unwrap();
    assert_eq!(*chain.node.accepted_transactions.lock(), payments);
}
