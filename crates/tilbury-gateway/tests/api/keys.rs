//! Keyed transactions and their receipts, through the SDK.

use std::time::Duration;

use tilbury_api::{SubmitRequest, SubmitResponse, TransactionState, TransactionStatus, paths};
use tilbury_client::{
    ClientError, GatewayError, GatewayPool, QueryClient, QueryConfig, SearchScope, Submitter, SubmitterConfig,
    get_unix_time_ms,
};
use tilbury_gateway::GatewayConfig;
use tilbury_ledger::fixture::{PAYMENT_ASSET, derive_account_key};
use tilbury_types::*;

use crate::scripted_chain::{ScriptedChain, TIMEOUT, get_address, send_request};

const SLOT_S: u32 = 20;

/// Starts a version 4 chain an hour ago, and returns it with its genesis time in seconds.
pub(crate) fn start_chain() -> (ScriptedChain, u32) {
    let start_s = get_unix_time_ms() / 1000 - 3600;
    let mut chain = ScriptedChain::start_with_genesis(GatewayConfig::default(), |genesis| {
        genesis.parameters.genesis_time_ms = 1000 * start_s;
        genesis.parameters.slot_duration_ms = (1000 * SLOT_S).into();
        genesis.allocations_hash =
            convert_allocations_hash(&genesis.allocations_hash, PROTOCOL_VERSION_1, PROTOCOL_VERSION_4);
    });
    chain.protocol_version = PROTOCOL_VERSION_4;
    (chain, start_s as u32)
}

/// Signs one instruction of account 0 with the key `name`, whose legs pay 1 to `leg_count`.
pub(crate) fn sign_keyed(chain: &mut ScriptedChain, name: &str, deadline_s: u32, leg_count: u64) -> Transaction {
    let (recipient, reference) = (get_address(1), Reference::Invoice(ShortBytes::new(&[0; 32]).unwrap()));
    let transfer = Transfer { recipient, lane: Lane(0), asset: PAYMENT_ASSET, amount: Amount(0), reference };
    let legs = (1..=leg_count).map(|amount| Leg::Transfer(Transfer { amount: Amount(amount), ..transfer.clone() }));
    let key = IdempotencyKey { id: KeyId::derive(name.as_bytes(), 0), deadline_s };
    chain.sign_action(derive_account_key(0), Compound::new(Some(key), legs.collect()).into())
}

pub(crate) async fn execute_keyed(chain: &mut ScriptedChain, name: &str, deadline_s: u32, leg_count: u64) {
    let transaction = sign_keyed(chain, name, deadline_s, leg_count);
    chain.execute_block(&[transaction]).await;
    chain.finalize_blocks(1).await;
}

/// Returns the deadline and the amounts of the receipts of the key `name` that the gateways at `addresses` serve.
async fn fetch_amounts(
    chain: &ScriptedChain,
    addresses: &[&str],
    name: &str,
) -> Result<Option<(u32, Vec<u64>)>, ClientError> {
    let pool = GatewayPool::without_proxy(addresses.iter().map(|address| format!("http://{address}"))).unwrap();
    let config = QueryConfig { response_timeout: TIMEOUT, retry_timeout: Duration::ZERO, ..QueryConfig::default() };
    let mut client = QueryClient::new(pool, chain.create_light_client(), config);
    let (key_id, scope) = (KeyId::derive(name.as_bytes(), 0), SearchScope::in_block(Height(1)));
    let receipts = client.fetch_key_receipts(&get_address(0), &key_id, scope).await?.into_result()?;
    let get_amount = |receipt: &Receipt| receipt.get_payment().unwrap().0.amount.0;
    Ok(receipts.map(|it| (it.get_deadline_s(), it.iterate_receipts().map(get_amount).collect())))
}

/// Starts a server that answers every request with `status` and `body`, and returns its address.
async fn start_fixed_server(status: axum::http::StatusCode, body: Vec<u8>) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, respond) = (listener.local_addr().unwrap(), move || std::future::ready((status, body.clone())));
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(respond)).into_future());
    address.to_string()
}

#[tokio::test]
async fn latest_execution_of_a_key_is_found_in_recent_blocks_in_the_memory_index_and_in_a_run() {
    let (mut chain, start_s) = start_chain();
    execute_keyed(&mut chain, "reused", start_s + SLOT_S, 2).await;
    execute_keyed(&mut chain, "payroll", start_s + 3600, 600).await;
    execute_keyed(&mut chain, "payroll", start_s + 3601, 5).await;
    chain.produce_blocks(2, 1).await;
    execute_keyed(&mut chain, "reused", start_s + 600, 1).await;
    for block_count in [0, 12, 64, 12] {
        chain.produce_blocks(block_count, 0).await;
        let fetch_key = async |name| fetch_amounts(&chain, &[&chain.address], name).await.unwrap();
        assert_eq!(fetch_key("payroll").await, Some((start_s + 3600, (1..=600).collect())));
        assert_eq!(fetch_key("reused").await, Some((start_s + 600, vec![1])));
        assert_eq!(fetch_key("unused").await, None);
        let to_prefix = |name: &str| {
            KeyId::derive(name.as_bytes(), 0).compute_receipt_prefix(&chain.genesis.compute_chain_id(), &get_address(0))
        };
        let request = chain.build_binary_post(paths::KEY_LOOKUP, encode(&["reused", "unused"].map(to_prefix).to_vec()));
        let expected =
            vec![TransactionState::Final { height: Height(6), code: ResultCode::SUCCESS }, TransactionState::Unknown];
        assert_eq!(send_request(request).await.unwrap(), encode(&expected));
        chain.restart_gateway().await;
        chain.repeat_finalizations().await;
    }
}

#[tokio::test]
async fn client_accepts_no_denial_before_asking_every_gateway_and_no_foreign_or_partial_answer() {
    let (mut chain, start_s) = start_chain();
    execute_keyed(&mut chain, "payroll", start_s + 600, 2).await;
    let prefix =
        KeyId::derive(b"payroll", 0).compute_receipt_prefix(&chain.genesis.compute_chain_id(), &get_address(0));
    let denial = br#"{"code":"not_found","message":""}"#.to_vec();
    let denying = start_fixed_server(axum::http::StatusCode::NOT_FOUND, denial).await;
    assert_eq!(fetch_amounts(&chain, &[&denying, &chain.address], "payroll").await.unwrap().unwrap().1, [1, 2]);

    let proof = send_request(chain.build_get(&paths::fill_path(paths::KEY_PROOF, prefix))).await.unwrap();
    let repeating = start_fixed_server(axum::http::StatusCode::OK, proof).await;
    let Err(ClientError::Unavailable(errors)) = fetch_amounts(&chain, &[&repeating], "other").await else { panic!() };
    assert!(matches!(errors[0].1, GatewayError::ForeignReceipt(_)), "{errors:?}");
    assert!(matches!(fetch_amounts(&chain, &[&repeating], "payroll").await, Err(ClientError::Unavailable(_))));
}

#[tokio::test]
async fn largest_transaction_fits_a_json_submission_whose_receipt_id_finds_its_status() {
    let (mut chain, start_s) = start_chain();
    let transaction = sign_keyed(&mut chain, "payroll", start_s + 600, MAX_LEG_COUNT as u64);
    let request = SubmitRequest { transactions: vec![hex::encode(encode(&transaction))] };
    assert!(request.transactions[0].len() > 2 * MAX_COMPOUND_SIZE * 99 / 100);
    let body =
        send_request(chain.build_post(paths::TRANSACTIONS, serde_json::to_vec(&request).unwrap())).await.unwrap();
    let receipt_id = serde_json::from_slice::<SubmitResponse>(&body).unwrap().results[0].receipt_id.unwrap();
    let path = paths::fill_path(paths::TRANSACTION, receipt_id);
    chain.execute_block(&[transaction]).await;
    assert_eq!(chain.get_json::<TransactionStatus>(&path).await, TransactionStatus::Pending);
    chain.finalize_blocks(1).await;
    assert!(matches!(chain.get_json(&path).await, TransactionStatus::Final { height: Height(1), .. }));
}

#[tokio::test]
async fn submitter_divides_large_transactions_among_requests() {
    let (mut chain, start_s) = start_chain();
    let pool = GatewayPool::without_proxy([format!("http://{}", chain.address)]).unwrap();
    let config = SubmitterConfig { response_timeout: TIMEOUT, ..SubmitterConfig::default() };
    let submitter = Submitter::start(&pool, chain.genesis.parameters, config, |_| {});
    let action = sign_keyed(&mut chain, "payroll", start_s, MAX_LEG_COUNT as u64).body.action;
    let (chain_id, valid_until_ms) = (chain.genesis.compute_chain_id(), get_unix_time_ms() + 120_000);
    for salt in 0..4 {
        let transaction = Transaction::sign(&chain_id, &derive_account_key(0), salt, valid_until_ms, action.clone());
        submitter.submit_transaction(&transaction, 0, salt).unwrap();
    }
    chain.wait_for_status(|_| chain.node.accepted_transactions.lock().len() == 4).await;
}
