//! The transactions that a relayer sends for scripted gateways.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use alloy::primitives::{Address as EvmAddress, U256};
use alloy::providers::Provider;
use serde_json::json;
use tilbury_api::paths;
use tilbury_client::{GatewayPool, get_unix_time_ms};
use tilbury_light::test_chain::{Churn, TestChain};
use tilbury_light::{CatchUpPage, CatchUpStep};
use tilbury_relay::contract::TilburyBridge::{
    BYTECODE, cancelPaymentCall, freezeClientCall, redirectPaymentCall, withdrawTokensCall,
};
use tilbury_relay::{Partner, RelayError, Relayer, set_asset, trust_header};
use tilbury_types::*;

use crate::mock_gateway::{BAD_GATEWAY, LaneChain, MockGateway, PRUNED};
use crate::node_proxy::connect_through_proxy;
use crate::support::*;

const RECIPIENT: EvmAddress = EvmAddress::repeat_byte(0xab);

/// A relayer with two gateways, which fail until they are given a chain.
struct Setup {
    fixture: Fixture,
    token: Token,
    lane: LaneChain,
    gateways: [MockGateway; 2],
    relayer: Relayer,
}

pub(crate) fn create_relayer(fixture: &Fixture, gateways: &[MockGateway]) -> Relayer {
    create_relayer_with_partner(connect_partner(&fixture.node, 1), fixture, gateways)
}

fn create_relayer_with_partner(partner: Partner, fixture: &Fixture, gateways: &[MockGateway]) -> Relayer {
    let pool = GatewayPool::without_proxy(gateways.iter().map(|gateway| &gateway.url)).unwrap();
    Relayer::new(partner, *fixture.bridge.address(), pool)
}

async fn create_setup() -> Setup {
    let mut fixture = Fixture::create().await;
    let gateways = [MockGateway::start_server().await, MockGateway::start_server().await];
    let lane = LaneChain { chain: fixture.chain.clone(), positions: Vec::new() };
    Setup {
        token: fixture.add_token(0, 2).await,
        relayer: create_relayer(&fixture, &gateways),
        fixture,
        lane,
        gateways,
    }
}

fn append_payment(lane: &mut LaneChain, amount: u64) {
    lane.append_receipts(vec![build_payment(lane.positions.len() as u64 + 1, 0, amount, &RECIPIENT.to_string())]);
}

fn append_block_at(chain: &mut TestChain, time_ms: u64) {
    let slot = Slot((time_ms - chain.get_genesis().parameters.genesis_time_ms) / 750);
    chain.append_edited_block(Vec::new(), |header| header.slot = slot);
}

/// Runs `step_count` steps, and returns the kinds of the mined transactions.
pub(crate) async fn run_steps(relayer: &mut Relayer, step_count: usize) -> Vec<&'static str> {
    let mut kinds = Vec::new();
    for _ in 0..step_count {
        let step = relayer.run_step().await.inspect_err(|cause| println!("{cause}"));
        kinds.extend(step.ok().flatten().map(|step| step.kind));
    }
    kinds
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_relayer_pays_on_an_idle_partner_chain() {
    let Setup { fixture, mut lane, gateways, mut relayer, .. } = create_setup().await;
    let now_ms = get_unix_time_ms();
    append_block_at(&mut lane.chain, now_ms);
    append_payment(&mut lane, 1);
    gateways[0].serve_chain(&mut lane, 6);
    fixture.call_node("evm_setTime", json!([now_ms / 1000 - 300])).await;
    fixture.call_node("evm_mine", json!([])).await;
    fixture.call_node("evm_setTime", json!([now_ms / 1000])).await;
    assert_eq!(run_steps(&mut relayer, 2).await, ["payout"]);
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_relayer_pays_the_last_final_block_of_a_halted_chain() {
    let Setup { fixture: _fixture, mut lane, gateways, mut relayer, .. } = create_setup().await;
    lane.chain.extend_to(Height(5));
    append_payment(&mut lane, 1);
    gateways[0].serve_chain(&mut lane, 6);
    assert_eq!(run_steps(&mut relayer, 2).await, ["payout"]);
}

/// The chain has a payment, and halts at the root of term 3, before that term's set has signed. It also returns that checkpoint.
async fn create_halted_setup() -> (Setup, CheckpointCertificate) {
    let mut setup = create_setup().await;
    let root_height = setup.lane.chain.get_genesis().parameters.get_root_height(Term(3));
    setup.lane.chain.extend_to(Height(root_height.0 - 1));
    append_payment(&mut setup.lane, 1);
    setup.gateways[1].serve_chain(&mut setup.lane, root_height.0);
    let checkpoint = setup.lane.chain.prove_checkpoint(Term(0), Term(3));
    (setup, checkpoint)
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_relayer_pays_in_a_halt_although_a_gateway_offers_the_checkpoint_of_the_next_term() {
    let (Setup { fixture: _fixture, token, lane, gateways, mut relayer }, checkpoint) = create_halted_setup().await;
    let steps = vec![CatchUpStep::Checkpoint(checkpoint)];
    let (page, is_verified) = (encode(&CatchUpPage { steps, head: None }), AtomicBool::new(false));
    gateways[0].set_handler(move |url| {
        let is_false = url.query() == Some("term=0") && is_verified.swap(true, Ordering::Relaxed);
        if is_false { Some(page.clone()) } else { lane.answer_request(url) }
    });
    let kinds = run_steps(&mut relayer, 4).await;
    assert_eq!(fetch_balance(&token, RECIPIENT).await, 1, "{kinds:?}");
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_relayer_pays_in_a_halt_after_an_early_checkpoint() {
    let (Setup { mut fixture, token, lane, gateways: _gateways, mut relayer }, checkpoint) =
        create_halted_setup().await;
    fixture.send_call(&build_update(&lane.chain, &Proof::Checkpoint(checkpoint))).await.unwrap();
    assert_eq!(run_steps(&mut relayer, 4).await, ["payout"]);
    assert_eq!(fetch_balance(&token, RECIPIENT).await, 1);
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_recovery_makes_a_released_contract_pay_in_a_halt_after_an_early_checkpoint() {
    let (Setup { mut fixture, lane, gateways, .. }, checkpoint) = create_halted_setup().await;
    let bytecode = alloy::hex::decode(include_str!("../fixtures/bridge-7d4f95d.hex").trim()).unwrap();
    let mut client = lane.chain.create_client();
    fixture.replace_bridge(&bytecode, 1, &client).await;
    let (token, mut relayer) = (fixture.add_token(0, 2).await, create_relayer(&fixture, &gateways));
    fixture.send_call(&build_update(&lane.chain, &Proof::Checkpoint(checkpoint))).await.unwrap();
    assert!(run_steps(&mut relayer, 2).await.is_empty());

    client.verify_checkpoint(&lane.chain.prove_checkpoint(Term(0), Term(2)), get_unix_time_ms()).unwrap();
    client.verify_finality(&lane.chain.prove_finality(lane.positions[0].0), get_unix_time_ms()).unwrap();
    fixture.send_as_admin(&freezeClientCall).await.unwrap();
    trust_header(&mut fixture.admin, *fixture.bridge.address(), &client).await.unwrap();
    run_steps(&mut relayer, 2).await;
    assert_eq!(fetch_balance(&token, RECIPIENT).await, 1);
}

/// Returns the number and the total gas of the retries of a payment that passes only their simulations.
async fn measure_failed_retries(consumes_all_gas: bool) -> (u64, u64) {
    let Setup { mut fixture, token, mut lane, gateways, mut relayer } = create_setup().await;
    let build_blocking = |is_blocked| token.setBlocked(RECIPIENT, is_blocked).into_transaction_request();
    fixture.admin.send_transaction(build_blocking(true)).await.unwrap();
    append_payment(&mut lane, 1);
    gateways[0].serve_chain(&mut lane, 6);
    assert_eq!(run_steps(&mut relayer, 1).await, ["parked"]);
    // Every simulation sees the only block in which the recipient accepts tokens.
    let block_number = fixture.admin.send_transaction(build_blocking(false)).await.unwrap().block_number.unwrap();
    fixture.admin.send_transaction(build_blocking(true)).await.unwrap();
    if consumes_all_gas {
        fixture.call_node("anvil_setCode", json!([token.address(), "0xfe"])).await;
    }
    let provider = fixture.admin.get_provider();
    let first_number = provider.get_block_number().await.unwrap() + 1;
    let partner = connect_through_proxy(&fixture.node, move |request| {
        if request["method"] == "eth_call" || request["method"] == "eth_estimateGas" {
            request["params"][1] = json!(U256::from(block_number));
        }
        true
    });
    assert_eq!(run_steps(&mut create_relayer_with_partner(partner.await, &fixture, &gateways), 6).await, [""; 0]);
    let (mut retry_count, mut total_gas) = (0, 0);
    while let Some(block) = provider.get_block_by_number((first_number + retry_count).into()).await.unwrap() {
        (retry_count, total_gas) = (retry_count + 1, total_gas + block.header.gas_used);
    }
    (retry_count, total_gas)
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_failed_retries_of_a_payment_cost_no_more_than_one_successful_retry_may() {
    assert_eq!(measure_failed_retries(false).await.0, 3);
    let (retry_count, total_gas) = measure_failed_retries(true).await;
    assert!(retry_count > 0 && total_gas <= 1_000_000, "{retry_count} retries have used {total_gas} gas");
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_relayer_pays_although_each_transaction_takes_two_terms() {
    let Setup { fixture: _fixture, mut lane, gateways, mut relayer, .. } = create_setup().await;
    lane.chain.extend_to(Height(16));
    append_payment(&mut lane, 1);
    let mut kinds = Vec::new();
    for height in [20, 44, 68] {
        gateways.iter().for_each(|gateway| gateway.serve_chain(&mut lane, height));
        kinds.extend(run_steps(&mut relayer, 1).await);
    }
    assert_eq!(kinds, ["set_change", "payout"]);
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_relayer_shrinks_a_batch_that_exceeds_the_block_gas_limit() {
    let Setup { fixture, token, mut lane, gateways, mut relayer } = create_setup().await;
    lane.append_receipts((1..=32).map(|sequence| build_payment(sequence, 0, 1, &RECIPIENT.to_string())).collect());
    gateways[0].serve_chain(&mut lane, 6);
    fixture.call_node("evm_setBlockGasLimit", json!([U256::from(1_000_000)])).await;
    fixture.call_node("evm_mine", json!([])).await;
    assert!(run_steps(&mut relayer, 10).await.len() > 1);
    assert_eq!(fetch_balance(&token, RECIPIENT).await, 32);
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_relayer_shrinks_a_batch_that_its_node_refuses() {
    let Setup { fixture, token, mut lane, gateways, .. } = create_setup().await;
    let partner = connect_through_proxy(&fixture.node, |request| {
        request["method"] != "eth_sendRawTransaction" || request["params"][0].as_str().unwrap().len() < 24_000
    });
    let mut relayer = create_relayer_with_partner(partner.await, &fixture, &gateways[..1]);
    lane.append_receipts((1..=200).map(|sequence| build_payment(sequence, 0, 1, &RECIPIENT.to_string())).collect());
    gateways[0].serve_chain(&mut lane, 6);
    run_steps(&mut relayer, 20).await;
    assert_eq!(fetch_balance(&token, RECIPIENT).await, 200);
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_relayer_fills_the_gas_that_its_operator_allows() {
    for max_gas in [3_000_000, tilbury_relay::DEFAULT_MAX_GAS] {
        let Setup { fixture, token, mut lane, gateways, relayer } = create_setup().await;
        let mut relayer = relayer.with_max_gas(max_gas);
        let get_recipient = |sequence: u64| EvmAddress::left_padding_from(&(1000 + sequence).to_be_bytes());
        lane.append_receipts((1..=1200).map(|it| build_payment(it, 0, 1, &get_recipient(it).to_string())).collect());
        gateways[0].serve_chain(&mut lane, 6);
        let mut gas_limits = Vec::new();
        for _ in 0..100 {
            let Ok(Some(step)) = relayer.run_step().await else { continue };
            let transaction = fixture.admin.get_provider().get_transaction_by_hash(step.transaction).await.unwrap();
            gas_limits.push(alloy::consensus::Transaction::gas_limit(&transaction.unwrap()));
            println!("max_gas {max_gas}: {} payments with the gas limit {:?}", step.paid.len(), gas_limits.last());
        }
        assert!((max_gas * 9 / 10..=max_gas).contains(gas_limits.iter().max().unwrap()), "{gas_limits:?}");
        assert_eq!(fetch_balance(&token, get_recipient(1200)).await, 1);
    }
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_refused_transactions_do_not_raise_the_fee() {
    let mut fixture = Fixture::create().await;
    fixture.chain.extend_to(Height(2));
    let update = build_update(&fixture.chain, &Proof::Finality(fixture.chain.prove_finality(Height(1))));
    let market_price = fixture.admin.get_provider().get_gas_price().await.unwrap();
    fixture.call_node("anvil_setBalance", json!([fixture.relayer.get_sender(), U256::ZERO])).await;
    for _ in 0..20 {
        assert!(matches!(fixture.send_call(&update).await, Err(RelayError::Partner(_))));
    }
    let balance = U256::from(3 * market_price * 400_000);
    fixture.call_node("anvil_setBalance", json!([fixture.relayer.get_sender(), balance])).await;
    assert!(fixture.send_call(&update).await.unwrap().effective_gas_price <= market_price);
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_relayer_survives_an_oversized_receipt() {
    let Setup { fixture: _fixture, mut lane, gateways, mut relayer, .. } = create_setup().await;
    let signers = SignerSet { threshold: 1, keys: (1..=8).map(|byte| Address([byte; 32])).collect() };
    let payment = build_payment(1, 0, 1, &RECIPIENT.to_string());
    let oversized = Receipt {
        detail: ReceiptDetail::Governance(Box::new(GovernanceRequest {
            fee_asset: AssetId(0),
            action: GovernanceAction::SetSigners(signers),
        })),
        ..payment.clone()
    };
    assert!(encode(&oversized).len() > 255);
    lane.append_receipts(vec![oversized, payment]);
    gateways[0].serve_chain(&mut lane, 6);
    lane.positions.remove(0);
    gateways[1].serve_chain(&mut lane, 6);
    assert!(matches!(relayer.run_step().await, Err(RelayError::UnexpectedAnswer(_))));
    assert_eq!(run_steps(&mut relayer, 1).await, ["payout"]);
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_relayer_sends_nothing_for_a_replayed_or_invented_payment() {
    let Setup { fixture: _fixture, mut lane, gateways, mut relayer, .. } = create_setup().await;
    append_payment(&mut lane, 1);
    let mut invented = lane.clone();
    gateways[1].serve_chain(&mut lane, 6);
    assert_eq!(run_steps(&mut relayer, 2).await, ["payout"]);
    gateways[1].serve_chain(&mut lane, 20);
    append_payment(&mut invented, 2);
    invented.chain.extend_to(Height(21));
    let replayed = LaneChain { positions: lane.positions.repeat(2), ..lane.clone() };
    for false_lane in [replayed, invented] {
        let lane = lane.clone();
        gateways[0].set_handler(move |url| match url.path() {
            paths::RECEIPT_PROOFS => false_lane.answer_request(url),
            paths::CATCH_UP => Some(encode(&CatchUpPage {
                steps: vec![CatchUpStep::Handoff(lane.chain.prove_handoff(Term(1)))],
                head: Some(lane.chain.prove_finality(Height(20))),
            })),
            _ => lane.answer_request(url),
        });
        assert_eq!(run_steps(&mut relayer, 4).await, [""; 0]);
    }
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_relayer_freezes_an_idle_contract_before_it_pays_from_a_fork() {
    // The term of heights 15 to 26 has its handoff at 24.
    for (fork_height, short_height, long_height, has_other_sets) in
        [(17, 20, 20, false), (17, 20, 45, false), (25, 25, 45, false), (17, 42, 45, true)]
    {
        let Setup { fixture, token, mut lane, gateways, mut relayer } = create_setup().await;
        lane.chain.extend_to(Height(fork_height - 1));
        let mut short_lane = lane.clone();
        append_payment(&mut lane, 1);
        if has_other_sets {
            lane.chain.set_next_members((0..40).map(|index| (index, Stake(7))).collect());
        }
        gateways[0].serve_chain(&mut lane, long_height);
        gateways[1].serve_chain(&mut short_lane, short_height);
        let mut kinds = run_steps(&mut relayer, 1).await;
        if !has_other_sets {
            gateways[1].set_handler(|_| None);
        }
        kinds.extend(run_steps(&mut relayer, 4).await);
        let outcome = (kinds.last(), fixture.fetch_state().await.is_frozen, fetch_balance(&token, RECIPIENT).await);
        assert_eq!(outcome, (Some(&"conflict"), true, 0), "short_height {short_height}: {kinds:?}");
    }
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_relayer_freezes_a_contract_whose_block_no_gateway_has() {
    let Setup { mut fixture, mut lane, gateways, mut relayer, .. } = create_setup().await;
    fixture.chain.extend_to(Height(14));
    let update = build_update(&fixture.chain, &Proof::Finality(fixture.chain.prove_finality(Height(5))));
    fixture.send_as_admin(&update).await.unwrap();
    append_payment(&mut lane, 1);
    gateways[0].serve_chain(&mut lane, 45);
    assert_eq!(run_steps(&mut relayer, 2).await, ["conflict"]);
    assert!(fixture.fetch_state().await.is_frozen);
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_relayer_repeats_a_freeze_that_a_reorganization_undoes_and_pays_after_the_recovery() {
    let Setup { mut fixture, mut lane, gateways, mut relayer, .. } = create_setup().await;
    gateways[1].serve_chain(&mut lane.clone(), 6);
    append_payment(&mut lane, 1);
    gateways[0].serve_chain(&mut lane, 6);
    fixture.call_node("evm_snapshot", json!([])).await;
    assert_eq!(run_steps(&mut relayer, 2).await, ["conflict"]);
    gateways[1].set_handler(|_| None);
    fixture.call_node("evm_revert", json!(["0x0"])).await;
    assert_eq!(run_steps(&mut relayer, 2).await, ["conflict"]);
    let mut client = lane.chain.create_client();
    client.verify_finality(&lane.chain.prove_finality(Height(5)), get_unix_time_ms()).unwrap();
    trust_header(&mut fixture.admin, *fixture.bridge.address(), &client).await.unwrap();
    assert_eq!(run_steps(&mut relayer, 2).await, ["payout"]);
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_relayer_pays_although_a_term_ends_while_it_waits_for_a_slow_gateway() {
    let Setup { fixture: _fixture, mut lane, gateways, mut relayer, .. } = create_setup().await;
    append_payment(&mut lane, 1);
    lane.chain.extend_to(Height(7));
    let earlier_lane = std::sync::Mutex::new(Some(lane.clone()));
    lane.chain.extend_to(Height(21));
    gateways[0].set_handler(move |url| {
        let earlier_lane = earlier_lane.lock().unwrap().take_if(|_| url.path() == paths::CATCH_UP);
        earlier_lane.as_ref().unwrap_or(&lane).answer_request(url)
    });
    assert_eq!(run_steps(&mut relayer, 1).await, ["payout"]);
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_relayer_refreshes_the_contract_once_although_payments_fail() {
    let Setup { mut fixture, mut lane, gateways, .. } = create_setup().await;
    let parameters = ChainParameters { trusting_period_ms: 2_000_000, ..lane.chain.get_genesis().parameters };
    lane.chain = TestChain::new(parameters, Churn::Pool);
    fixture.replace_bridge(&BYTECODE, 1, &lane.chain.create_client()).await;
    let mut relayer = create_relayer(&fixture, &gateways);
    gateways[0].serve_chain(&mut lane, 3);
    assert_eq!(run_steps(&mut relayer, 2).await, [""; 0]);
    lane.chain.append_edited_block(Vec::new(), |header| header.slot = Slot(700));
    lane.chain.extend_to(Height(9));
    gateways[0].set_handler(move |url| lane.answer_request(url).filter(|_| url.path() != paths::RECEIPT_PROOFS));
    assert_eq!(run_steps(&mut relayer, 4).await, ["refresh"]);
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_gateway_that_withholds_handoffs_causes_one_set_change_for_a_waiting_payment() {
    let Setup { fixture: _fixture, mut lane, gateways, mut relayer, .. } = create_setup().await;
    append_payment(&mut lane, 1);
    let mut kinds = Vec::new();
    for height in [32, 56, 80] {
        lane.chain.extend_to(Height(height));
        let lane = lane.clone();
        gateways[0].set_handler(move |url| lane.answer_request(url).filter(|_| !url.path().contains("handoff")));
        kinds.extend(run_steps(&mut relayer, 1).await);
    }
    assert_eq!(kinds, ["set_change"]);
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_relayer_refuses_a_padded_proof_that_the_rate_limit_hides_from_the_contract() {
    let Setup { mut fixture, mut lane, gateways, .. } = create_setup().await;
    // In this contract, one payment can use the whole limit.
    fixture.replace_bridge(&read_released_bytecode(), 1, &lane.chain.create_client()).await;
    fixture.add_token(0, 2).await;
    let mut relayer = create_relayer(&fixture, &gateways);
    (0..3).for_each(|_| append_payment(&mut lane, LIMIT));
    lane.chain.extend_to(Height(7));
    gateways[0].set_handler(move |url| {
        let body = lane.answer_request(url)?;
        if url.path() != paths::RECEIPT_PROOFS {
            return Some(body);
        }
        let mut page: tilbury_api::ReceiptPage = decode(&body).unwrap();
        page.proofs.iter_mut().skip(2).for_each(|proof| proof.receipts[0].path = vec![Hash([1; 32]); 100]);
        Some(encode(&page))
    });
    assert_eq!(run_steps(&mut relayer, 1).await, [""; 0]);
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_relayer_pays_nothing_from_a_gateway_that_evades_the_comparison() {
    let Setup { fixture: _fixture, mut lane, gateways, mut relayer, .. } = create_setup().await;
    gateways[1].serve_chain(&mut lane.clone(), 3);
    append_payment(&mut lane, 1);
    lane.chain.extend_to(Height(9));
    for refusal in [BAD_GATEWAY, PRUNED] {
        let lane = lane.clone();
        gateways[0].set_refusing_handler(refusal, move |url| {
            lane.answer_request(url).filter(|_| url.query() != Some("height=3"))
        });
        assert_eq!(run_steps(&mut relayer, 2).await, [""; 0]);
    }
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_relayer_freezes_the_contract_if_one_gateway_contradicts_its_own_head() {
    let Setup { fixture, token, mut lane, gateways, mut relayer } = create_setup().await;
    let mut rival_lane = lane.clone();
    rival_lane.chain.extend_to(Height(8));
    append_payment(&mut lane, 1);
    gateways[0].serve_chain(&mut lane, 6);
    gateways[1]
        .set_handler(move |url| if url.path() == paths::CATCH_UP { &rival_lane } else { &lane }.answer_request(url));
    assert_eq!(run_steps(&mut relayer, 2).await, ["conflict"]);
    assert_eq!((fixture.fetch_state().await.is_frozen, fetch_balance(&token, RECIPIENT).await), (true, 0));
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_relayer_freezes_the_contract_although_a_gateway_answers_with_the_blocks_of_the_other_fork() {
    let Setup { fixture, mut lane, gateways, mut relayer, .. } = create_setup().await;
    let mut true_lane = lane.clone();
    gateways[1].serve_chain(&mut true_lane, 3);
    append_payment(&mut lane, 1);
    lane.chain.extend_to(Height(9));
    let copied_lane = true_lane.clone();
    gateways[0]
        .set_handler(move |url| if url.query() == Some("height=3") { &copied_lane } else { &lane }.answer_request(url));
    run_steps(&mut relayer, 2).await;
    gateways[1].serve_chain(&mut true_lane, 12);
    run_steps(&mut relayer, 1).await;
    assert!(fixture.fetch_state().await.is_frozen);
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_relayer_finds_a_recovery_although_its_node_limits_the_range_of_logs() {
    let Setup { mut fixture, mut lane, gateways, .. } = create_setup().await;
    let partner = connect_through_proxy(&fixture.node, |request| {
        let get_number = |name: &str| request["params"][0][name].as_str().unwrap().parse::<U256>().unwrap();
        request["method"] != "eth_getLogs" || get_number("toBlock") - get_number("fromBlock") < U256::from(5)
    });
    let mut relayer = create_relayer_with_partner(partner.await, &fixture, &gateways);
    gateways[1].serve_chain(&mut lane.clone(), 3);
    append_payment(&mut lane, 1);
    gateways[0].serve_chain(&mut lane, 6);
    assert_eq!(run_steps(&mut relayer, 1).await, ["conflict"]);
    gateways[1].set_handler(|_| None);
    fixture.call_node("anvil_mine", json!([40])).await;
    trust_header(&mut fixture.admin, *fixture.bridge.address(), &lane.chain.create_client()).await.unwrap();
    assert_eq!(run_steps(&mut relayer, 2).await, ["payout"]);
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_simulations_follow_the_clock_of_the_chain_and_not_a_stale_latest_block() {
    let (mut fixture, now_ms) = (Fixture::create().await, get_unix_time_ms());
    append_block_at(&mut fixture.chain, now_ms);
    fixture.chain.extend_to(Height(3));
    let [first_update, second_update] = [1, 2].map(|height| {
        fixture.build_request(&build_update(
            &fixture.chain,
            &Proof::Finality(fixture.chain.prove_finality(Height(height))),
        ))
    });
    fixture.call_node("evm_setTime", json!([now_ms / 1000 - 500])).await;
    fixture.call_node("evm_mine", json!([])).await;
    let (provider, is_stale) = (fixture.admin.get_provider(), Arc::new(AtomicBool::new(false)));
    let (stale_number, is_proxy_stale) = (provider.get_block_number().await.unwrap(), is_stale.clone());
    let edit_request = move |request: &mut serde_json::Value| {
        for (method, block_index) in [("eth_getBlockByNumber", 0), ("eth_estimateGas", 1)] {
            if request["method"] == method && is_proxy_stale.load(Ordering::Relaxed) {
                request["params"][block_index] = json!(U256::from(stale_number));
            }
        }
        true
    };
    let mut partner = connect_through_proxy(&fixture.node, edit_request).await;

    // The chain's clock is behind. That costs one failed transaction.
    for _ in 0..3 {
        partner.send_transaction(first_update.clone()).await.unwrap_err();
    }
    assert_eq!(provider.get_transaction_count(partner.get_sender()).await.unwrap(), 1);
    fixture.call_node("evm_setTime", json!([now_ms / 1000])).await;
    partner.send_transaction(first_update).await.expect("the relayer notices the corrected clock");
    is_stale.store(true, Ordering::Relaxed);
    for _ in 0..2 {
        partner.send_transaction(second_update.clone()).await.expect("a stale block does not set its clock back");
    }
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_relayer_pays_after_a_recovery_between_two_of_its_steps() {
    let Setup { mut fixture, mut lane, gateways, mut relayer, .. } = create_setup().await;
    gateways[1].serve_chain(&mut lane.clone(), 3);
    append_payment(&mut lane, 1);
    gateways[0].serve_chain(&mut lane, 6);
    assert_eq!(run_steps(&mut relayer, 1).await, ["conflict"]);
    gateways[1].set_handler(|_| None);
    trust_header(&mut fixture.admin, *fixture.bridge.address(), &lane.chain.create_client()).await.unwrap();
    assert_eq!(run_steps(&mut relayer, 2).await, ["payout"]);
}

/// The steps of "Move a lane to a new contract" in docs/receive/evm-bridge.md.
#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_lane_moves_from_the_released_contract_without_a_repeated_or_skipped_payout() {
    let Setup { mut fixture, mut lane, gateways, .. } = create_setup().await;
    let released_bytecode = hex::decode(include_str!("../fixtures/bridge-7d4f95d.hex").trim()).unwrap();
    fixture.replace_bridge(&released_bytecode, 1, &lane.chain.create_client()).await;
    let (token, mut old_relayer) = (fixture.add_token(0, 2).await, create_relayer(&fixture, &gateways));
    lane.chain.extend_to(Height(16));
    append_payment(&mut lane, 1);
    lane.append_receipts(vec![build_payment(2, 0, 1_000, "no address"), build_payment(3, 0, 10_000, "no address")]);
    gateways[0].serve_chain(&mut lane, 20);
    assert_eq!(run_steps(&mut old_relayer, 3).await, ["set_change", "payout"]);
    fixture.send_as_admin(&redirectPaymentCall { sequence: 2, recipient: RECIPIENT }).await.unwrap();

    append_payment(&mut lane, 10);
    gateways[0].serve_chain(&mut lane, 30);
    fixture.send_as_admin(&freezeClientCall).await.unwrap();
    let late_redirection = redirectPaymentCall { sequence: 3, recipient: RECIPIENT };
    assert_eq!(get_error_name(fixture.send_as_admin(&late_redirection).await), "ClientFrozen");
    let (old_bridge, next_sequence) = (*fixture.bridge.address(), fixture.fetch_state().await.next_sequence);
    let mut client = lane.chain.create_client();
    client.verify_checkpoint(&lane.chain.prove_checkpoint(Term(0), Term(2)), get_unix_time_ms()).unwrap();
    client.verify_finality(&lane.chain.prove_finality(Height(30)), get_unix_time_ms()).unwrap();
    fixture.replace_bridge(&BYTECODE, next_sequence, &client).await;
    let new_bridge = *fixture.bridge.address();
    set_asset(&mut fixture.admin, new_bridge, (AssetId(0), 2), *token.address(), Amount(LIMIT)).await.unwrap();
    let cancellation = fixture.build_request(&cancelPaymentCall { sequence: 3 });
    fixture.admin.send_transaction(cancellation.to(old_bridge)).await.unwrap();
    let withdrawal = withdrawTokensCall { token: *token.address(), recipient: new_bridge, amount: U256::from(1000) };
    fixture.admin.send_transaction(fixture.build_request(&withdrawal).to(old_bridge)).await.unwrap();

    append_payment(&mut lane, 100);
    gateways[0].serve_chain(&mut lane, 34);
    assert_eq!(run_steps(&mut create_relayer(&fixture, &gateways), 2).await, ["payout"]);
    assert_eq!(run_steps(&mut old_relayer, 2).await, [""; 0]);
    assert_eq!(fetch_balance(&token, RECIPIENT).await, 1_111);
    assert_eq!(get_error_name(fixture.send_as_admin(&late_redirection).await), "NotParked");
}
