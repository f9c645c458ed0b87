//! Reporting, listing and retrying parked payments.

use alloy::primitives::{Address as EvmAddress, U256};
use serde_json::json;
use tilbury_relay::Parking;
use tilbury_relay::contract::TilburyBridge::BYTECODE;

use crate::mock_gateway::{LaneChain, MockGateway};
use crate::relayer::{create_relayer, run_steps};
use crate::support::*;

const RECIPIENT: EvmAddress = EvmAddress::repeat_byte(0xab);
const BLOCKED_RECIPIENT: EvmAddress = EvmAddress::repeat_byte(7);

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_relayer_reports_parked_payments_and_its_successor_pays_them_once_the_cause_has_ended() {
    for bytecode in [BYTECODE.to_vec(), read_released_bytecode()] {
        let (mut fixture, gateways) = (Fixture::create().await, [MockGateway::start_server().await]);
        let mut lane = LaneChain { chain: fixture.chain.clone(), positions: Vec::new() };
        fixture.replace_bridge(&bytecode, 1, &lane.chain.create_client()).await;
        let (token, mut relayer) = (fixture.add_token(0, 2).await, create_relayer(&fixture, &gateways));
        let build_blocking = |is_blocked| token.setBlocked(BLOCKED_RECIPIENT, is_blocked).into_transaction_request();
        fixture.admin.send_transaction(build_blocking(true)).await.unwrap();

        lane.append_receipts(vec![
            build_payment(1, 0, 1, "no address"),
            build_payment(2, 0, 2, &RECIPIENT.to_string()),
        ]);
        gateways[0].serve_chain(&mut lane, 3);
        let step = relayer.run_step().await.unwrap().unwrap();
        let expected = ("payout", vec![2], vec![Parking { sequence: 1, cause: "BadAddress" }]);
        assert_eq!((step.kind, step.paid, step.parked), expected);
        lane.append_receipts(vec![build_payment(3, 0, 4, &BLOCKED_RECIPIENT.to_string())]);
        gateways[0].serve_chain(&mut lane, 7);
        let step = relayer.run_step().await.unwrap().unwrap();
        let expected = ("parked", vec![], vec![Parking { sequence: 3, cause: "TransferFailed" }]);
        assert_eq!((step.kind, step.paid, step.parked), expected);
        assert_eq!(run_steps(&mut relayer, 2).await, [""; 0]);

        fixture.admin.send_transaction(build_blocking(false)).await.unwrap();
        let mut successor = create_relayer(&fixture, &gateways);
        let step = successor.run_step().await.unwrap().unwrap();
        assert_eq!((step.kind, step.paid), ("retry", vec![3]));
        assert_eq!(run_steps(&mut relayer, 2).await, [""; 0]);
        assert_eq!(fetch_balance(&token, BLOCKED_RECIPIENT).await, 4);
    }
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_parked_payments_are_listed_across_pages_and_at_a_low_gas_limit() {
    let mut fixture = Fixture::create().await;
    fixture.replace_bridge(&BYTECODE, 1990, &fixture.chain.create_client()).await;
    let receipts = (1990..2120).map(|sequence| build_payment(sequence, 0, 5, &RECIPIENT.to_string())).collect();
    let call = fixture.append_payments(receipts, &Vec::from_iter(0..130));
    fixture.send_call(&call).await.unwrap();
    let contract = *fixture.bridge.address();
    assert_eq!(fixture.relayer.fetch_parking_cause(contract, 2000).await.unwrap().as_deref(), Some("UnknownAsset"));
    fixture.add_token(0, 2).await;
    assert_eq!(fixture.relayer.fetch_parking_cause(contract, 2000).await.unwrap(), None);
    for gas_limit in [30_000_000, 1_000_000] {
        fixture.call_node("evm_setBlockGasLimit", json!([U256::from(gas_limit)])).await;
        fixture.call_node("evm_mine", json!([])).await;
        let payments = fixture.relayer.fetch_parked_payments(contract, 2120).await.unwrap();
        assert!(payments.iter().map(|payment| payment.sequence).eq(1990..2120), "{payments:?}");
    }
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_one_step_passes_many_unpayable_payments() {
    let (mut fixture, gateways) = (Fixture::create().await, [MockGateway::start_server().await]);
    let mut recipients = vec![*fixture.bridge.address(); 120];
    // The test token consumes all gas for the first of these.
    recipients.extend([EvmAddress::repeat_byte(0xff), RECIPIENT]);
    let mut lane = LaneChain { chain: fixture.chain.clone(), positions: Vec::new() };
    lane.append_receipts(
        (1..)
            .zip(recipients)
            .map(|(sequence, recipient)| build_payment(sequence, 0, 5, &recipient.to_string()))
            .collect(),
    );
    gateways[0].serve_chain(&mut lane, 3);
    let call = build_payout(&lane.chain, lane.chain.prove_finality(lane.positions[0].0), &Vec::from_iter(0..122));
    fixture.send_call(&call).await.unwrap();
    fixture.add_token(0, 2).await;
    assert_eq!(create_relayer(&fixture, &gateways).run_step().await.unwrap().unwrap().paid, [122]);
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_retries_and_payouts_take_turns() {
    let (mut fixture, gateways) = (Fixture::create().await, [MockGateway::start_server().await]);
    let (mut lane, mut relayer) =
        (LaneChain { chain: fixture.chain.clone(), positions: Vec::new() }, create_relayer(&fixture, &gateways));
    let build_receipt = |sequence| build_payment(sequence, 0, 1, &RECIPIENT.to_string());
    lane.append_receipts((1..=4).map(build_receipt).collect());
    gateways[0].serve_chain(&mut lane, 3);
    assert_eq!(run_steps(&mut relayer, 1).await, ["parked"]);
    fixture.add_token(0, 2).await;
    lane.append_receipts(vec![build_receipt(5)]);
    gateways[0].serve_chain(&mut lane, 7);
    assert_eq!(run_steps(&mut relayer, 5).await, ["retry", "payout", "retry", "retry", "retry"]);
}
