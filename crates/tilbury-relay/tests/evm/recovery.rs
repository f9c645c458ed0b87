//! Recoveries from forks, and moves of a lane to a new contract.

use alloy::primitives::Address as EvmAddress;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tilbury_api::ReceiptStream;
use tilbury_client::{GatewayPool, QueryClient, QueryConfig};
use tilbury_light::LightClient;
use tilbury_light::test_chain::{Churn, TestChain};
use tilbury_relay::contract::TilburyBridge::{
    BYTECODE, freezeClientCall, payOutCall, retryPaymentCall, trustHeaderCall,
};
use tilbury_relay::*;
use tilbury_types::*;

use crate::mock_gateway::{LaneChain, MockGateway};
use crate::relayer::{create_relayer, run_steps};
use crate::support::*;

pub(crate) fn get_recipient(index: u64) -> EvmAddress {
    EvmAddress::left_padding_from(&(1000 + index).to_be_bytes())
}

/// Appends a final payment of `amount` to `recipient`, and returns the call that pays it.
pub(crate) fn append_payment(lane: &mut LaneChain, amount: u64, recipient: EvmAddress) -> payOutCall {
    lane.append_receipts(vec![build_payment(lane.positions.len() as u64 + 1, 0, amount, &recipient.to_string())]);
    let height = lane.chain.get_head().height;
    lane.chain.append_block(Vec::new());
    build_payout(&lane.chain, lane.chain.prove_finality(height), &[0])
}

/// Extends `lane` beyond `min_height`, and returns a client that trusts its finalized block.
pub(crate) fn create_client_above(lane: &mut LaneChain, min_height: Height) -> LightClient {
    let (genesis, chain) = (lane.chain.get_genesis().clone(), &mut lane.chain);
    let height = min_height.max(chain.get_head().height);
    chain.extend_to(height.next());
    let set = chain.get_set(genesis.parameters.get_term(height)).clone();
    LightClient::from_trusted_header(
        genesis.compute_chain_id(),
        genesis.parameters,
        chain.get_header(height).clone(),
        set,
    )
    .unwrap()
}

/// Replaces the fixture's frozen contract as `relay deploy --previous-contract` does.
pub(crate) async fn move_lane(fixture: &mut Fixture, client: &LightClient, fork_sequence: Option<u64>) {
    let (previous, admin, chain_id) = (*fixture.bridge.address(), &mut fixture.admin, client.get_chain_id());
    let sequences = fetch_first_sequence(admin, previous, (*chain_id, BRIDGE_ACCOUNT, Lane(1))).await.unwrap();
    let payouts = fetch_earlier_payouts(admin, previous).await.unwrap();
    retire_bridge(admin, previous).await.unwrap();
    let config = BridgeConfig {
        account: BRIDGE_ACCOUNT,
        lane: Lane(1),
        first_sequence: fork_sequence.unwrap_or(sequences.start),
        period_s: PERIOD_S,
    };
    let history = LaneHistory { review_end_sequence: sequences.end, payouts };
    let contract = deploy_bridge(admin, chain_id, client.get_parameters(), config, history).await.unwrap();
    start_bridge(admin, contract, client).await.unwrap();
    assert!(matches!(trust_header(admin, previous, client).await, Err(RelayError::Retired)));
    fixture.bridge.set_address(contract);
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_each_payment_of_the_continuing_chain_is_paid_or_parked_once_across_forks_and_moves() {
    for seed in 0..4 {
        println!("seed {seed}");
        let (mut random, mut fixture) = (StdRng::seed_from_u64(seed), Fixture::create().await);
        let parameters = ChainParameters::new(fixture.chain.get_genesis().parameters.genesis_time_ms, 4);
        let mut lane = LaneChain { chain: TestChain::new(parameters, Churn::Pool), positions: Vec::new() };
        fixture.replace_bridge(&BYTECODE, 1, &lane.chain.create_client()).await;
        let (mut tokens, gateways) = (vec![fixture.add_token(0, 2).await], [MockGateway::start_server().await]);
        let (mut fork_calls, mut unpaid_fork_recipients) = (Vec::new(), Vec::new());
        let extend_lane = |lane: &mut LaneChain, count| {
            (0..count).for_each(|_| drop(append_payment(lane, 1, get_recipient(lane.positions.len() as u64 + 1))));
        };
        for _ in 0..3 {
            let (mut fork, fork_height) = (lane.clone(), lane.chain.get_head().height);
            let processed_count = random.random_range(0..=3);
            for index in 0..4 {
                let (recipient, is_parked) = (get_recipient(1000 + fork_calls.len() as u64), random.random());
                let build_blocking =
                    |value| tokens.last().unwrap().setBlocked(recipient, value).into_transaction_request();
                fork_calls.push(append_payment(&mut fork, 1, recipient));
                if index < processed_count {
                    fixture.admin.send_transaction(build_blocking(is_parked)).await.unwrap();
                    fixture.send_call(fork_calls.last().unwrap()).await.unwrap();
                    fixture.admin.send_transaction(build_blocking(false)).await.unwrap();
                }
                unpaid_fork_recipients.extend((is_parked || index >= processed_count).then_some(recipient));
            }
            extend_lane(&mut lane, random.random_range(0..=3));
            fixture.send_as_admin(&freezeClientCall).await.unwrap();

            let client = create_client_above(&mut lane, fork.chain.get_head().height);
            gateways[0].serve_chain(&mut lane, client.get_finalized_height().0);
            let pool = GatewayPool::without_proxy([&gateways[0].url]).unwrap();
            let config =
                QueryConfig { max_staleness: std::time::Duration::from_secs(PERIOD_S), ..QueryConfig::default() };
            let (mut query, stream) =
                (QueryClient::new(pool, client.clone(), config), ReceiptStream::new(BRIDGE_ACCOUNT, Some(Lane(1))));
            let next_sequence = fixture.fetch_state().await.next_sequence;
            let fork_sequence = Some(find_fork_sequence(&mut query, stream, fork_height, next_sequence).await.unwrap());
            let (is_recovered, is_moved) = [(true, false), (false, true), (true, true)][random.random_range(0..3)];
            if is_recovered {
                recover_bridge(&mut fixture.admin, *fixture.bridge.address(), &client, fork_sequence).await.unwrap();
            }
            if is_moved {
                fixture.send_as_admin(&freezeClientCall).await.unwrap();
                move_lane(&mut fixture, &client, fork_sequence.filter(|_| !is_recovered)).await;
                tokens.push(fixture.add_token(0, 2).await);
            }
            for call in &fork_calls {
                assert_eq!(get_error_name(fixture.send_call(call).await), "PrecedesTrustedHeader");
            }
            for sequence in 1..next_sequence {
                fixture.send_call(&retryPaymentCall { sequence }).await.unwrap_err();
            }
            extend_lane(&mut lane, 4);
            let height = create_client_above(&mut lane, Height(0)).get_finalized_height();
            gateways[0].serve_chain(&mut lane, height.0);
            run_steps(&mut create_relayer(&fixture, &gateways), 3).await;

            let next_sequence = lane.positions.len() as u64 + 1;
            assert_eq!(fixture.fetch_state().await.next_sequence, next_sequence);
            let parked_payments =
                fixture.admin.fetch_parked_payments(*fixture.bridge.address(), next_sequence).await.unwrap();
            let fetch_total = async |recipient| -> u128 {
                futures_util::future::join_all(tokens.iter().map(|token| fetch_balance(token, recipient)))
                    .await
                    .iter()
                    .sum()
            };
            for (sequence, (height, _)) in (1..).zip(&lane.positions) {
                let parked_count = parked_payments.iter().filter(|it| it.recipient == get_recipient(sequence)).count();
                let outcome_count = fetch_total(get_recipient(sequence)).await + parked_count as u128;
                // A payment of an earlier round can be parked in an earlier contract.
                assert!(outcome_count == 1 || (outcome_count == 0 && *height <= fork_height), "payment {sequence}");
            }
            for recipient in &unpaid_fork_recipients {
                assert_eq!(fetch_total(*recipient).await, 0);
            }
        }
    }
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_payment_that_was_parked_before_a_freeze_needs_the_administrator() {
    let mut fixture = Fixture::create().await;
    let mut lane = LaneChain { chain: fixture.chain.clone(), positions: Vec::new() };
    fixture.send_call(&append_payment(&mut lane.clone(), 1, get_recipient(1))).await.unwrap();
    fixture.send_as_admin(&freezeClientCall).await.unwrap();
    fixture.add_token(0, 2).await;
    trust_header(&mut fixture.admin, *fixture.bridge.address(), &create_client_above(&mut lane, Height(3)))
        .await
        .unwrap();
    assert_eq!(get_error_name(fixture.send_call(&retryPaymentCall { sequence: 1 }).await), "NeedsReview");
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_relayer_pays_although_the_handoff_precedes_the_recovery() {
    let (mut fixture, gateways) = (Fixture::create().await, [MockGateway::start_server().await]);
    let (token, mut lane) =
        (fixture.add_token(0, 2).await, LaneChain { chain: fixture.chain.clone(), positions: Vec::new() });
    append_payment(&mut lane, 1, get_recipient(1));
    fixture.send_as_admin(&freezeClientCall).await.unwrap();
    // The election is at height 12, and the term ends at 14.
    trust_header(&mut fixture.admin, *fixture.bridge.address(), &create_client_above(&mut lane, Height(13)))
        .await
        .unwrap();
    gateways[0].serve_chain(&mut lane, 20);
    assert_eq!(run_steps(&mut create_relayer(&fixture, &gateways), 3).await, ["set_change", "payout"]);
    assert_eq!(fetch_balance(&token, get_recipient(1)).await, 1);
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_moved_lane_keeps_its_limit_and_retires_the_contract_of_every_release() {
    let decode_fixture = |text: &str| hex::decode(text.trim()).unwrap();
    let released_bytecodes = [
        decode_fixture(include_str!("../fixtures/bridge-7d4f95d.hex")),
        read_released_bytecode(),
        decode_fixture(include_str!("../fixtures/bridge-adb43b4a.hex")),
    ];
    for bytecode in released_bytecodes.into_iter().chain([BYTECODE.to_vec()]) {
        let mut fixture = Fixture::create().await;
        let mut lane = LaneChain { chain: fixture.chain.clone(), positions: Vec::new() };
        fixture.replace_bridge(&bytecode, 1, &lane.chain.create_client()).await;
        fixture.add_token(0, 2).await;
        fixture.send_call(&append_payment(&mut lane, LIMIT * 7 / 10, get_recipient(1))).await.unwrap();
        fixture.send_as_admin(&freezeClientCall).await.unwrap();
        let (client, is_released) = (create_client_above(&mut lane, Height(0)), bytecode != BYTECODE[..]);
        let direct_recovery = fixture.build_request(&trustHeaderCall::default());
        if is_released {
            let result = recover_bridge(&mut fixture.admin, *fixture.bridge.address(), &client, Some(1)).await;
            assert!(matches!(result, Err(RelayError::NoForkRecovery)), "{result:?}");
        }
        move_lane(&mut fixture, &client, None).await;
        if !is_released {
            assert_eq!(get_error_name(fixture.admin.send_transaction(direct_recovery).await), "ClientRetired");
        }
        let token = fixture.add_token(0, 2).await;
        for (index, amount, expected_balance) in [(2, LIMIT * 7 / 10, 0), (3, LIMIT / 20, LIMIT / 20)] {
            fixture.send_call(&append_payment(&mut lane, amount, get_recipient(index))).await.unwrap();
            assert_eq!(fetch_balance(&token, get_recipient(index)).await, u128::from(expected_balance));
        }
        fixture.advance_time(PERIOD_S * 17 / 15).await;
        fixture.send_call(&retryPaymentCall { sequence: 2 }).await.unwrap();
    }
}
