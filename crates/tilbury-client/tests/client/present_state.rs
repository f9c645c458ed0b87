//! Statements about the present, from gateways that are behind.

use tilbury_client::{
    GatewayPool, HoldRequest, HoldStatus, PaymentRequest, QueryClient, QueryConfig, get_unix_time_ms,
};
use tilbury_test_support::mock_chain::{MockChain, build_transfer, get_address};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};
use tilbury_test_support::{TEST_TIMEOUT, limit_time, wait_until};
use tilbury_types::{
    Amount, AssetId, HoldingKey, HoldingValue, Lane, OpenHold, Receipt, ReceiptDetail, ResultCode, ShortBytes,
    TransactionId, Transfer,
};

use crate::denials::create_client;

/// One second of blocks.
pub(crate) const LAG_BLOCK_COUNT: u64 = 40;

/// Returns a running chain whose latest [`LAG_BLOCK_COUNT`] blocks have followed the wall clock.
pub(crate) async fn start_chain() -> MockChain {
    let chain = MockChain::with_idempotency_keys().start_blocks();
    let first_height = chain.lock().get_finalized_height();
    wait_until(|| chain.lock().get_finalized_height().0 > first_height.0 + LAG_BLOCK_COUNT + 2).await;
    chain
}

/// The mock finalizes blocks before their slots have begun, which no real chain does.
pub(crate) async fn wait_for_final_slot(chain: &MockChain) {
    let time_ms = chain.lock().get_finalized_time_ms();
    wait_until(|| get_unix_time_ms() > time_ms).await;
}

pub(crate) fn build_request() -> HoldRequest {
    build_request_until(get_unix_time_ms() / 1000 + 600)
}

/// Returns a request that expires at `expiry_s`, for a hold that expires 600 s later.
fn build_request_until(expiry_s: u64) -> HoldRequest {
    let payment = PaymentRequest {
        recipient: get_address(1),
        lane: Lane(0),
        asset: AssetId(0),
        amount: Amount(50),
        reference: ShortBytes::new(b"pump-1").unwrap(),
        expiry_ms: Some(expiry_s * 1000),
    };
    HoldRequest::new(payment, expiry_s as u32 + 600).unwrap()
}

fn build_receipt(id: TransactionId, outgoing_sequence: u64, code: ResultCode, transfer: Transfer) -> Receipt {
    let detail = ReceiptDetail::Transfer { transfer, incoming_sequence: 0 };
    Receipt { id, sender: get_address(2), outgoing_sequence, fee: Amount(0), code, detail }
}

pub(crate) fn place_hold(chain: &MockChain, request: &HoldRequest) {
    let (id, hold) = (request.compute_hold_id(), request.get_hold().clone());
    let receipt = build_receipt(id.to_terms_id(), 1, ResultCode::HOLD_TERMS, hold.to_terms_transfer());
    let value = HoldingValue::Hold(OpenHold { holder: receipt.sender, hold }.into());
    chain.execute_holding_change(Some(receipt), Some((HoldingKey::Hold(id), value)));
}

pub(crate) fn release_hold(chain: &MockChain, request: &HoldRequest) {
    let (id, transfer) = (request.compute_hold_id().to_end_id(), request.get_hold().transfer.clone());
    chain.execute_holding_change(Some(build_receipt(id, 2, ResultCode::HOLD_RELEASED, transfer)), None);
}

#[tokio::test(start_paused = true)]
async fn settled_account_has_a_payment_that_the_first_gateway_has_not_received() {
    let chain = start_chain().await;
    for gateway_count in [1, 2] {
        let gateways = [Fault::None; 2].map(|fault| MockGateway::start(&chain, fault));
        gateways[0].set_lag(LAG_BLOCK_COUNT);
        let mut client = create_client(&chain, create_pool(&gateways[..gateway_count]));
        client.catch_up().await.unwrap();
        chain.execute_transfers([build_transfer(1, "")]);
        wait_for_final_slot(&chain).await;
        let (account, _) = limit_time(client.fetch_settled_account(&get_address(0))).await.unwrap();
        assert_eq!(account.get_record().unwrap().outgoing_sequence, gateway_count as u64);
    }
}

#[tokio::test(start_paused = true)]
async fn hold_that_has_ended_is_not_open_at_a_trailing_gateway() {
    let (chain, request) = (start_chain().await, build_request());
    place_hold(&chain, &request);
    let placement_height = chain.lock().get_finalized_height();
    wait_until(|| chain.lock().get_finalized_height().0 > placement_height.0 + LAG_BLOCK_COUNT).await;
    let gateway = MockGateway::start(&chain, Fault::None);
    gateway.set_lag(LAG_BLOCK_COUNT);
    release_hold(&chain, &request);
    wait_for_final_slot(&chain).await;
    let state = limit_time(create_client(&chain, create_pool([&gateway])).wait_for_hold(&request)).await.unwrap();
    assert_eq!(state.unwrap().status, HoldStatus::Released);
}

#[tokio::test(start_paused = true)]
async fn hold_that_ends_while_its_recipient_is_suspended_is_not_open() {
    let (chain, request) = (start_chain().await, build_request());
    let gateway = MockGateway::start(&chain, Fault::None);
    let mut client = create_client(&chain, create_pool([&gateway]));
    client.catch_up().await.unwrap();
    let mut wait = std::pin::pin!(client.wait_for_hold(&request));
    let first_height = chain.lock().get_finalized_height();
    tokio::select! {
        state = &mut wait => panic!("no hold is placed, but the result is {state:?}"),
        () = wait_until(|| chain.lock().get_finalized_height().0 > first_height.0 + 20) => {}
    }
    place_hold(&chain, &request);
    release_hold(&chain, &request);
    wait_for_final_slot(&chain).await;
    assert_eq!(limit_time(wait).await.unwrap().unwrap().status, HoldStatus::Released);
}

#[tokio::test(start_paused = true)]
async fn open_hold_needs_no_archive() {
    let (chain, request) = (start_chain().await, build_request());
    let gateway = MockGateway::start(&chain, Fault::UnreachableArchive);
    place_hold(&chain, &request);
    let state = limit_time(create_client(&chain, create_pool([&gateway])).wait_for_hold(&request)).await.unwrap();
    assert!(matches!(state.unwrap().status, HoldStatus::Open { .. }));
}

#[tokio::test(start_paused = true)]
async fn balance_has_the_held_amounts_of_an_account_without_receipts() {
    let (chain, amounts) = (start_chain().await, vec![(AssetId(0), Amount(90))]);
    let holding = (HoldingKey::Holder(get_address(0)), HoldingValue::HeldAmounts(amounts.clone()));
    chain.execute_holding_change(None, Some(holding));
    let gateway = MockGateway::start(&chain, Fault::None);
    let balances = limit_time(create_client(&chain, create_pool([&gateway])).fetch_balances(&get_address(0))).await;
    assert_eq!(balances.unwrap().2, Some(amounts));
}

#[tokio::test(start_paused = true)]
async fn balance_accepts_only_the_claim_of_no_holds_in_place_of_a_withheld_proof() {
    let chain = start_chain().await;
    let amounts = HoldingValue::HeldAmounts(vec![(AssetId(0), Amount(90))]);
    chain.execute_holding_change(None, Some((HoldingKey::Holder(get_address(0)), amounts)));
    let gateway = MockGateway::start(&chain, Fault::RefusedHoldProofs);
    let mut client = create_client(&chain, create_pool([&gateway]));
    assert_eq!(limit_time(client.fetch_balances(&get_address(1))).await.unwrap().2, None);
    let error = limit_time(client.fetch_balances(&get_address(0))).await.unwrap_err();
    assert!(error.to_string().contains("no answer within"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn balance_is_not_older_than_the_question_after_a_change_to_a_lagging_backend() {
    let chain = start_chain().await;
    let gateway = MockGateway::start(&chain, Fault::LagFromHoldProof(12));
    let (mut client, address) = (create_client(&chain, create_pool([&gateway])).with_default_retries(), get_address(0));
    client.catch_up().await.unwrap();
    let time_ms = get_unix_time_ms();
    let (account, ..) = limit_time(client.fetch_balances(&address)).await.unwrap();
    assert!(account.get_block().get_timestamp_ms() > time_ms);
}

async fn assert_balance_has_new_hold(block_count: u64, is_restricted: bool) {
    let (chain, amounts) = (start_chain().await, vec![(AssetId(0), Amount(90))]);
    let holding = (HoldingKey::Holder(get_address(0)), HoldingValue::HeldAmounts(amounts.clone()));
    chain.execute_holding_change(None, Some(holding));
    let gateway = MockGateway::start(&chain, Fault::LaggingHolds { block_count, is_restricted });
    let pool = GatewayPool::without_proxy([format!("http://user:token@{}", gateway.address)]).unwrap();
    let config =
        QueryConfig { response_timeout: TEST_TIMEOUT, retry_timeout: TEST_TIMEOUT, max_staleness: TEST_TIMEOUT };
    let mut client = QueryClient::new(pool, chain.create_client(), config);
    assert_eq!(limit_time(client.fetch_balances(&get_address(0))).await.unwrap().2, Some(amounts));
}

#[tokio::test(start_paused = true)]
async fn balance_waits_for_a_backend_whose_proof_of_holds_lags() {
    assert_balance_has_new_hold(8, false).await;
}

#[tokio::test(start_paused = true)]
async fn balance_ignores_a_claim_of_no_holds_from_before_the_question() {
    // The backend must prove the hold in the end, and a client has dropped the signers of a block that is two terms old.
    assert_balance_has_new_hold(LAG_BLOCK_COUNT / 3, true).await;
}

#[tokio::test(start_paused = true)]
async fn hold_that_waits_to_be_freed_after_its_expiry_is_not_open() {
    let (chain, request) = (start_chain().await, build_request_until(get_unix_time_ms() / 1000 - 900));
    let gateway = MockGateway::start(&chain, Fault::None);
    place_hold(&chain, &request);
    let search = limit_time(create_client(&chain, create_pool([&gateway])).fetch_hold(request.compute_hold_id())).await;
    assert_eq!(search.unwrap().into_result().unwrap().unwrap().status, HoldStatus::Expired);
}

#[tokio::test(start_paused = true)]
async fn one_false_denial_does_not_hide_the_end_of_a_hold() {
    let (chain, request) = (start_chain().await, build_request());
    let gateways = [Fault::WithheldReceipts, Fault::None].map(|fault| MockGateway::start(&chain, fault));
    place_hold(&chain, &request);
    release_hold(&chain, &request);
    wait_for_final_slot(&chain).await;
    let mut client = create_client(&chain, create_pool(&gateways)).with_default_retries();
    let state = limit_time(client.fetch_hold(request.compute_hold_id())).await.unwrap().into_result().unwrap();
    assert_eq!(state.map(|state| (state.status, state.placement.is_some())), Some((HoldStatus::Released, true)));
}

#[tokio::test(start_paused = true)]
async fn hold_with_a_proven_placement_is_not_absent() {
    let (chain, request) = (start_chain().await, build_request());
    let gateway = MockGateway::start(&chain, Fault::RefusedHoldProofs);
    place_hold(&chain, &request);
    wait_for_final_slot(&chain).await;
    let pool = tilbury_client::GatewayPool::new([gateway.get_url().replace("://", "://customer:token@")]).unwrap();
    let search = limit_time(create_client(&chain, pool).fetch_hold(request.compute_hold_id())).await.unwrap();
    assert!(matches!(search, tilbury_client::Search::Unknown(_)), "{search:?}");
}

#[tokio::test(start_paused = true)]
async fn restricted_gateway_proves_the_end_of_a_hold_while_an_open_gateway_is_down() {
    let (chain, request) = (start_chain().await, build_request());
    let gateways = [Fault::RefusedHoldProofs, Fault::Unavailable].map(|fault| MockGateway::start(&chain, fault));
    place_hold(&chain, &request);
    release_hold(&chain, &request);
    let urls = [gateways[0].get_url().replace("://", "://customer:token@"), gateways[1].get_url()];
    let mut client = create_client(&chain, tilbury_client::GatewayPool::new(urls).unwrap());
    let state = limit_time(client.fetch_hold(request.compute_hold_id())).await.unwrap().into_result().unwrap();
    assert_eq!(state.unwrap().status, HoldStatus::Released);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: an open hold is absent")]
async fn known_issue_restricted_gateway_can_deny_an_open_hold() {
    let (chain, request) = (start_chain().await, build_request());
    let gateway = MockGateway::start(&chain, Fault::WithheldHolds);
    place_hold(&chain, &request);
    let pool = tilbury_client::GatewayPool::new([gateway.get_url().replace("://", "://customer:token@")]).unwrap();
    let mut client = create_client(&chain, pool).with_default_retries();
    let search = limit_time(client.fetch_hold(request.compute_hold_id())).await.unwrap();
    assert!(!matches!(search, tilbury_client::Search::Absent(_)), "known issue: an open hold is absent");
}

/// The npm package and the C library call this rule.
#[test]
fn holder_proof_shows_no_holder_after_the_expiry() {
    for (age_s, is_open) in [(0, true), (900, false)] {
        let chain = MockChain::with_idempotency_keys();
        let request = build_request_until(get_unix_time_ms() / 1000 - age_s);
        place_hold(&chain, &request);
        chain.append_blocks(2);
        let (mut client, state, now_ms) = (chain.create_client(), chain.lock(), get_unix_time_ms());
        while !client.verify_page(&state.build_page(client.get_known_term()), now_ms).unwrap().is_complete {}
        let proof = tilbury_types::encode(&state.prove_holding().unwrap());
        let result = tilbury_terminal::hold::verify_holder(&mut client, request.compute_hold_id(), &proof, now_ms);
        assert_eq!(result.unwrap().1.is_some(), is_open);
    }
}
