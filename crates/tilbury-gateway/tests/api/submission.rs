use futures_util::SinkExt;
use serde_json::json;
use tilbury_api::{
    DELIVERY_DELAY_HEADER, ErrorCode, LookupRequest, MAX_SUBMIT_TRANSACTION_COUNT, Refusal, SubmitMessage, SubmitReply,
    SubmitResponse, TransactionState, paths,
};
use tilbury_types::{Height, ResultCode, Transaction, TransactionId, decode, encode};
use tokio_tungstenite::tungstenite::Message;

use super::expose_chain;
use crate::scripted_chain::{DELIVERY_DELAY_MS, ScriptedChain, send_request};
use crate::subscriber::{open_socket, receive_bytes};

/// Returns a valid transaction, one with a wrong signature and one for another chain.
fn build_transactions(chain: &mut ScriptedChain) -> Vec<Transaction> {
    let mut transactions = chain.sign_payments(3);
    transactions[1].body.salt += 100;
    transactions[2].body.chain_prefix = [0; 4];
    transactions
}

fn list_codes(refusals: &[Refusal]) -> Vec<(u32, ErrorCode)> {
    refusals.iter().map(|refusal| (refusal.index, refusal.error.code)).collect()
}

const EXPECTED_CODES: [(u32, ErrorCode); 2] = [(1, ErrorCode::InvalidSignature), (2, ErrorCode::ForeignChain)];

#[tokio::test]
async fn json_submission_has_a_result_per_transaction() {
    let mut chain = expose_chain(ScriptedChain::start());
    let transactions = build_transactions(&mut chain);
    let encoded = transactions.iter().map(|transaction| hex::encode(encode(transaction)));
    let texts: Vec<String> = ["zz".into(), "00".into()].into_iter().chain(encoded).collect();
    let body = send_request(chain.build_post(paths::TRANSACTIONS, json!({ "transactions": texts }).to_string())).await;
    let response: SubmitResponse = serde_json::from_slice(&body.unwrap()).unwrap();
    let results = response
        .results
        .into_iter()
        .map(|result| (result.id, result.is_accepted, result.error.map(|error| error.code)));
    let get_id = |index: usize| Some(chain.get_id(&transactions[index]));
    let expected = [
        (None, false, Some(ErrorCode::InvalidTransaction)),
        (None, false, Some(ErrorCode::InvalidTransaction)),
        (get_id(0), true, None),
        (get_id(1), false, Some(ErrorCode::InvalidSignature)),
        (get_id(2), false, Some(ErrorCode::ForeignChain)),
    ];
    assert_eq!(Vec::from_iter(results), expected);
    assert_eq!(*chain.node.accepted_transactions.lock(), transactions[..1]);
}

#[tokio::test]
async fn binary_submission_lists_only_the_refusals() {
    let mut chain = expose_chain(ScriptedChain::start());
    let body = encode(&build_transactions(&mut chain));
    let response = send_request(chain.build_binary_post(paths::TRANSACTIONS, body)).await.unwrap();
    assert_eq!(list_codes(&decode::<Vec<Refusal>>(&response).unwrap()), EXPECTED_CODES);
}

#[tokio::test]
async fn invalid_signatures_of_an_address_reach_the_node_once_and_exclude_none_of_its_other_users() {
    let mut chain = expose_chain(ScriptedChain::start());
    let mut forged = chain.sign_payments(100);
    forged.iter_mut().for_each(|transaction| transaction.body.salt += 1000);
    let valid = chain.sign_payments(100);
    let submit_transactions = async |transactions: &[Transaction]| {
        let request = chain.build_binary_post(paths::TRANSACTIONS, encode(&transactions)).header("connection", "close");
        list_codes(&decode::<Vec<Refusal>>(&send_request(request).await.unwrap()).unwrap())
    };
    assert_eq!(submit_transactions(&forged[..1]).await, [(0, ErrorCode::InvalidSignature)]);
    let get_code = |index| (index, if index < 8 { ErrorCode::InvalidSignature } else { ErrorCode::Overloaded });
    assert_eq!(submit_transactions(&forged).await, Vec::from_iter((0..100).map(get_code)));
    assert_eq!(chain.node.verified_count.load(std::sync::atomic::Ordering::Relaxed), 1);
    assert_eq!(submit_transactions(&[&forged[..1], &valid].concat()).await, [(0, ErrorCode::InvalidSignature)]);
    assert!(chain.node.accepted_transactions.lock().starts_with(&valid));
}

#[tokio::test]
async fn submission_stream_answers_every_message_and_survives_bad_ones() {
    let mut chain = expose_chain(ScriptedChain::start());
    let mut socket = open_socket(&chain, paths::SUBMISSION_STREAM).await.unwrap();
    let transactions = build_transactions(&mut chain);
    let too_many = vec![transactions[0].clone(); MAX_SUBMIT_TRANSACTION_COUNT + 1];
    let mut messages = vec![vec![1, 2, 3], encode(&SubmitMessage { request_id: 1, transactions: too_many })];
    messages
        .extend((2..50).map(|request_id| encode(&SubmitMessage { request_id, transactions: transactions.clone() })));
    for message in messages {
        socket.send(Message::binary(message)).await.unwrap();
    }
    let mut replies = Vec::new();
    for _ in 0..50 {
        let SubmitReply { request_id, result } = decode(&receive_bytes(&mut socket).await).unwrap();
        replies.push((request_id, result.map(|refusals| list_codes(&refusals)).map_err(|error| error.code)));
    }
    replies.sort_by_key(|reply| reply.0);
    let mut expected = vec![(0, Err(ErrorCode::MalformedRequest)), (1, Err(ErrorCode::RequestTooLarge))];
    expected.extend((2..50).map(|request_id| (request_id, Ok(EXPECTED_CODES.to_vec()))));
    assert_eq!(replies, expected);
}

#[tokio::test]
async fn answers_report_the_delivery_delay_to_clients_that_can_decode_it() {
    let chain = expose_chain(ScriptedChain::start());
    let response = chain.build_binary_post(paths::TRANSACTIONS, vec![0; 4]).send().await.unwrap();
    assert_eq!(response.headers()[DELIVERY_DELAY_HEADER], DELIVERY_DELAY_MS.to_string());
    for (path, expected) in
        [(paths::SUBMISSION_STREAM, None), (paths::SUBMISSION_STREAM_WITH_DELAY, Some(DELIVERY_DELAY_MS))]
    {
        let mut socket = open_socket(&chain, path).await.unwrap();
        socket.send(Message::binary(encode(&SubmitMessage { request_id: 7, transactions: Vec::new() }))).await.unwrap();
        let reply = SubmitReply::decode_with_delay(&receive_bytes(&mut socket).await).unwrap();
        assert_eq!(reply, (SubmitReply { request_id: 7, result: Ok(Vec::new()) }, expected));
    }
}

#[tokio::test]
async fn lookup_distinguishes_final_pending_and_unknown() {
    let mut chain = expose_chain(ScriptedChain::start());
    let transactions = [chain.sign_transfer(0, 1, u64::MAX / 2, ""), chain.sign_transfer(0, 1, 1, "")];
    chain.execute_block(&transactions[..1]).await;
    chain.execute_block(&transactions[1..]).await;
    chain.finalize_blocks(1).await;
    let ids = [chain.get_id(&transactions[0]), chain.get_id(&transactions[1]), TransactionId::ZERO].repeat(100);
    let request =
        chain.build_binary_post(paths::TRANSACTION_LOOKUP, encode(&LookupRequest { from_height: Height(1), ids }));
    let states: Vec<TransactionState> = decode(&send_request(request).await.unwrap()).unwrap();
    let failed = TransactionState::Final { height: Height(1), code: ResultCode::INSUFFICIENT_FUNDS };
    assert_eq!(states, [failed, TransactionState::Pending, TransactionState::Unknown].repeat(100));
}

#[tokio::test]
async fn accepted_transaction_is_queued_only_for_a_client_that_prefers_that_state() {
    let mut chain = ScriptedChain::start();
    let transactions = chain.sign_payments(2);
    chain.execute_block(&transactions[..1]).await;
    chain.node.accepted_transactions.lock().extend(transactions.clone());
    let ids = vec![chain.get_id(&transactions[0]), TransactionId::ZERO, chain.get_id(&transactions[1])];
    for (preference, expected_state, expected_name) in
        [("wait=5, Queued", TransactionState::Queued, "queued"), ("wait=5", TransactionState::Unknown, "unknown")]
    {
        let body = encode(&LookupRequest { from_height: Height(0), ids: ids.clone() });
        let request = chain.build_binary_post(paths::TRANSACTION_LOOKUP, body).header("Prefer", preference);
        let states: Vec<TransactionState> = decode(&send_request(request).await.unwrap()).unwrap();
        assert_eq!(states, [TransactionState::Pending, TransactionState::Unknown, expected_state]);
        let request = chain.build_get(&format!("{}/{}", paths::TRANSACTIONS, ids[2])).header("Prefer", preference);
        let status: serde_json::Value = serde_json::from_slice(&send_request(request).await.unwrap()).unwrap();
        assert_eq!(status, json!({ "state": expected_name }));
    }
}
