//! Which pending transactions are replaced, with which fees, and how an unknown outcome is reported.

use std::time::Duration;

use alloy::primitives::{Address as EvmAddress, U256};
use alloy::providers::Provider;
use alloy::rpc::types::TransactionRequest;
use serde_json::{Value, json};
use tilbury_client::GatewayPool;
use tilbury_relay::contract::TilburyBridge::freezeClientCall;
use tilbury_relay::{BridgeConfig, Partner, PartnerConfig, RelayError, Relayer, deploy_bridge, start_bridge};

use crate::mock_gateway::{LaneChain, MockGateway};
use crate::node_proxy::connect_through_proxy;
use crate::support::*;

const GWEI: u128 = 1_000_000_000;

fn connect_with_short_timeouts(fixture: &Fixture, key_index: usize, confirmation_timeout: Duration) -> Partner {
    Partner::new(PartnerConfig {
        max_fee_per_gas: 500 * GWEI,
        replacement_timeout: Duration::from_millis(1),
        confirmation_timeout,
        ..build_partner_config(&fixture.node.url, &fixture.node.keys[key_index])
    })
}

/// Returns a relayer with the key at `key_index`, whose gateway has one payment.
async fn create_busy_relayer(fixture: &Fixture, key_index: usize) -> Relayer {
    let (gateway, mut lane) =
        (MockGateway::start_server().await, LaneChain { chain: fixture.chain.clone(), positions: Vec::new() });
    lane.append_receipts(vec![build_payment(1, 0, 1, "no address")]);
    gateway.serve_chain(&mut lane, 3);
    let partner = connect_with_short_timeouts(fixture, key_index, Duration::ZERO);
    Relayer::new(partner, *fixture.bridge.address(), GatewayPool::without_proxy([&gateway.url]).unwrap())
}

fn build_transfer() -> TransactionRequest {
    TransactionRequest::default().to(EvmAddress::repeat_byte(7)).input(vec![1].into())
}

/// Returns the fee called `name` of the only pending transaction.
async fn fetch_pending_fee(fixture: &Fixture, name: &str) -> Option<u128> {
    let pool: Value = fixture.admin.get_provider().raw_request("txpool_content".into(), json!([])).await.unwrap();
    let transaction = pool["pending"].as_object()?.values().next()?.as_object()?.values().next()?;
    Some(transaction[name].as_str()?.parse::<U256>().ok()?.to())
}

/// Sends `freezeClient` as the administrator's wallet would, with the first unmined nonce.
async fn send_freeze(fixture: &Fixture, max_fee_per_gas: u128, priority_fee: u128) {
    let provider = fixture.admin.get_provider();
    let nonce = provider.get_transaction_count(fixture.admin.get_sender()).latest().await.unwrap();
    let request = fixture.build_request(&freezeClientCall).nonce(nonce).gas_limit(100_000);
    let request = request.max_fee_per_gas(max_fee_per_gas).max_priority_fee_per_gas(priority_fee);
    drop(provider.send_transaction(request).await.unwrap());
}

async fn stop_mining(fixture: &Fixture, base_fee: u128) {
    fixture.call_node("anvil_setNextBlockBaseFeePerGas", json!([U256::from(base_fee)])).await;
    fixture.call_node("evm_mine", json!([])).await;
    fixture.call_node("evm_setAutomine", json!([false])).await;
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_neither_a_command_nor_a_relayer_replaces_the_pending_freeze_of_a_wallet() {
    let fixture = Fixture::create().await;
    stop_mining(&fixture, GWEI).await;
    send_freeze(&fixture, GWEI, 0).await;
    let result = connect_with_short_timeouts(&fixture, 0, Duration::ZERO).send_transaction(build_transfer()).await;
    assert!(matches!(result, Err(RelayError::ForeignTransaction { nonce: 2 })), "{result:?}");
    let mut partner = connect_partner(&fixture.node, 0);
    let result =
        tilbury_relay::trust_header(&mut partner, *fixture.bridge.address(), &fixture.chain.create_client()).await;
    assert_eq!(get_error_name(result), "ClientUsable");
    let result = create_busy_relayer(&fixture, 0).await.run_step().await;
    assert!(matches!(result, Err(RelayError::ForeignTransaction { nonce: 2 })), "{result:?}");
    fixture.call_node("evm_setIntervalMining", json!([1])).await;
    partner.send_transaction(build_transfer()).await.unwrap();
    assert!(fixture.fetch_state().await.is_frozen);
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_freeze_that_has_replaced_a_transaction_is_not_outbid() {
    let fixture = Fixture::create().await;
    stop_mining(&fixture, GWEI).await;
    let mut relayer = create_busy_relayer(&fixture, 0).await;
    assert!(matches!(relayer.run_step().await, Err(RelayError::NotMined { .. })));
    let fee = fetch_pending_fee(&fixture, "maxFeePerGas").await.unwrap() * 9 / 8;
    send_freeze(&fixture, fee, fee).await;
    assert!(matches!(relayer.run_step().await, Err(RelayError::ForeignTransaction { .. })));
    fixture.call_node("evm_mine", json!([])).await;
    assert!(fixture.fetch_state().await.is_frozen);
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_priority_fee_does_not_rise_while_the_fee_limit_prevents_a_replacement() {
    let fixture = Fixture::create().await;
    stop_mining(&fixture, 300 * GWEI).await;
    let mut relayers = [create_busy_relayer(&fixture, 1).await, create_busy_relayer(&fixture, 1).await];
    relayers[0].run_step().await.unwrap_err();
    let first_fee = fetch_pending_fee(&fixture, "maxPriorityFeePerGas").await.unwrap();
    // The second relayer is a successor, which does not know the pending transaction.
    for relayer in &mut relayers {
        for _ in 0..5 {
            assert!(matches!(relayer.run_step().await, Err(RelayError::NotMined { .. })));
        }
        fixture.call_node("anvil_dropAllTransactions", json!([])).await;
        relayer.run_step().await.unwrap_err();
        assert_eq!(fetch_pending_fee(&fixture, "maxPriorityFeePerGas").await, Some(first_fee));
    }
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_transaction_with_an_unknown_outcome_is_resumed_replaced_and_mined_once() {
    let fixture = Fixture::create().await;
    stop_mining(&fixture, GWEI).await;
    let result = connect_with_short_timeouts(&fixture, 1, Duration::ZERO).send_transaction(build_transfer()).await;
    let Err(RelayError::UnknownOutcome { nonce: 0, hashes }) = result else { panic!("{result:?}") };
    let first_fee = fetch_pending_fee(&fixture, "maxFeePerGas").await;

    let mut partner = connect_with_short_timeouts(&fixture, 1, Duration::from_secs(60));
    partner.resume_transaction(hashes[0]);
    let result = partner.send_transaction(build_transfer().input(vec![2].into())).await;
    assert!(matches!(result, Err(RelayError::NotResumable { .. })), "{result:?}");
    partner.resume_transaction(hashes[0]);
    let mine_replacement = async {
        while fetch_pending_fee(&fixture, "maxFeePerGas").await <= first_fee {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        fixture.call_node("evm_mine", json!([])).await;
        std::future::pending().await
    };
    let receipt = tokio::select! {
        result = partner.send_transaction(build_transfer()) => result.unwrap(),
        receipt = mine_replacement => receipt,
    };
    assert_ne!(receipt.transaction_hash, hashes[0]);
    partner.resume_transaction(receipt.transaction_hash);
    assert_eq!(partner.send_transaction(build_transfer()).await.unwrap(), receipt);
    assert_eq!(partner.get_provider().get_transaction_count(partner.get_sender()).pending().await.unwrap(), 1);
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_deployment_resumes_from_either_transaction_and_undoes_no_freeze() {
    let mut fixture = Fixture::create().await;
    fixture.send_as_admin(&freezeClientCall).await.unwrap();
    let (client, state) = (fixture.chain.create_client(), fixture.fetch_state().await);
    let config = BridgeConfig { account: state.account, lane: state.lane, first_sequence: 1, period_s: PERIOD_S };
    for block_number in [1, 2] {
        let mut partner = connect_partner(&fixture.node, 0);
        let block = partner.get_provider().get_block_by_number(block_number.into()).await.unwrap().unwrap();
        partner.resume_transaction(block.transactions.hashes().next().unwrap());
        let contract =
            deploy_bridge(&mut partner, &state.chain_id, client.get_parameters(), config, Default::default())
                .await
                .unwrap();
        start_bridge(&mut partner, contract, &client).await.unwrap();
        assert_eq!((contract, fixture.fetch_state().await.is_frozen), (*fixture.bridge.address(), true));
    }
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_unrecognized_error_of_a_submission_is_no_failure() {
    let fixture = Fixture::create().await;
    let provider = fixture.admin.get_provider().clone();
    let mut partner = connect_through_proxy(&fixture.node, move |request| {
        let (provider, parameters) = (provider.clone(), request["params"].clone());
        let is_submission = request["method"] == "eth_sendRawTransaction";
        if is_submission {
            tokio::spawn(
                async move { provider.raw_request::<_, Value>("eth_sendRawTransaction".into(), parameters).await },
            );
        }
        !is_submission
    })
    .await;
    partner.send_transaction(build_transfer()).await.unwrap();
}

#[tokio::test]
#[ignore = "needs anvil"]
#[should_panic(expected = "known issue: the command has used the nonce of the wallet's freeze")]
async fn known_issue_evm_command_displaces_a_transaction_in_a_private_mempool() {
    let mut fixture = Fixture::create().await;
    let private_nonce = fixture.admin.get_provider().get_transaction_count(fixture.admin.get_sender()).await.unwrap();
    fixture.admin.send_transaction(build_transfer()).await.unwrap();
    let freeze = fixture.build_request(&freezeClientCall).nonce(private_nonce).gas_limit(100_000);
    let error = fixture.admin.get_provider().send_transaction(freeze).await.err().map(|error| error.to_string());
    assert!(
        !error.is_some_and(|it| it.contains("nonce too low")),
        "known issue: the command has used the nonce of the wallet's freeze"
    );
}
