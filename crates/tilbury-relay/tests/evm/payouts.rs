//! Paying each sequence number once, parking, and the rate limit.

use alloy::primitives::Address as EvmAddress;
use alloy::providers::Provider;
use tilbury_relay::calldata::encode_receipts;
use tilbury_relay::contract::TilburyBridge::{
    Parked, cancelPaymentCall, freezeClientCall, redirectPaymentCall, retryPaymentCall,
};
use tilbury_types::*;

use crate::support::*;

const RECIPIENT: EvmAddress = EvmAddress::repeat_byte(0xab);

fn build_valid_payment(sequence: u64, amount: u64) -> Receipt {
    build_payment(sequence, 0, amount, &RECIPIENT.to_string())
}

/// Returns a payment of a new sender's whole quota.
fn build_quota_payment(sequence: u64) -> Receipt {
    let receipt = build_valid_payment(sequence, LIMIT / 100);
    Receipt { sender: Address(receipt.id.0), ..receipt }
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_forged_replayed_and_out_of_order_payments_revert() {
    let mut fixture = Fixture::create().await;
    let token = fixture.add_token(0, 6).await;
    let edit_transfer = |edit: fn(&mut Transfer)| {
        let mut receipt = build_valid_payment(1, 100);
        let ReceiptDetail::Transfer { transfer, .. } = &mut receipt.detail else { unreachable!() };
        edit(transfer);
        receipt
    };
    let mut receipts: Vec<_> = (1..=3).map(|sequence| build_valid_payment(sequence, sequence)).collect();
    receipts.extend([
        edit_transfer(|transfer| transfer.lane = Lane(0)),
        edit_transfer(|transfer| transfer.recipient = Address([3; 32])),
        Receipt { code: ResultCode::INSUFFICIENT_FUNDS, ..build_valid_payment(1, 100) },
        Receipt { detail: ReceiptDetail::Staking, ..build_valid_payment(1, 100) },
    ]);
    let mut forged = fixture.append_payments(receipts, &[0]);
    let (chain, finality) = (fixture.chain.clone(), fixture.chain.prove_finality(Height(1)));
    let build_call = |indices: &[u32]| build_payout(&chain, finality.clone(), indices);
    let mut entries = forged.blocks[0].receipts.to_vec();
    entries[5 + 120] = 1;
    forged.blocks[0].receipts = entries.into();
    assert_eq!(get_error_name(fixture.send_call(&forged).await), "ReceiptMismatch");
    for (indices, expected) in [
        (&[1][..], "OutOfOrder"),
        (&[0, 2], "OutOfOrder"),
        (&[0, 0], "MalformedMerkleProof"),
        (&[3], "NotAPayment"),
        (&[4], "NotAPayment"),
        (&[5], "NotAPayment"),
        (&[6], "NotAPayment"),
    ] {
        assert_eq!(get_error_name(fixture.send_call(&build_call(indices)).await), expected, "{indices:?}");
    }
    assert_eq!(fetch_balance(&token, RECIPIENT).await, 0);
    fixture.send_call(&build_call(&[0, 1])).await.unwrap();
    assert_eq!(get_error_name(fixture.send_call(&build_call(&[0, 1])).await), "AlreadyProcessed");
    fixture.send_call(&build_call(&[1, 2])).await.unwrap();
    assert_eq!((fetch_balance(&token, RECIPIENT).await, fixture.fetch_state().await.next_sequence), (60_000, 4));
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_pays_ancestors_of_the_proven_block_and_nothing_of_a_fork() {
    let mut fixture = Fixture::create().await;
    let token = fixture.add_token(0, 2).await;
    let mut fork = fixture.chain.clone();
    fork.append_block(vec![build_valid_payment(1, 500)]);
    fork.extend_to(Height(6));
    fixture.append_payments(vec![build_valid_payment(1, 1)], &[0]);
    fixture.append_payments(vec![build_valid_payment(2, 2)], &[0]);
    let mut call = fixture.append_payments(vec![build_valid_payment(3, 4)], &[0]);
    let prove_block = |chain: &tilbury_light::test_chain::TestChain, height| {
        encode_receipts(
            &chain.prove_payment(HeaderProof::Ancestry(chain.prove_ancestry(Height(height), Height(5))), &[0]),
            chain.prove_finality(Height(5)).get_proven_header(),
        )
    };
    call.blocks.insert(0, prove_block(&fork, 1));
    assert_eq!(get_error_name(fixture.send_call(&call).await), "AncestryMismatch");
    call.blocks.splice(..1, [1, 3].map(|height| prove_block(&fixture.chain, height)));
    fixture.send_call(&call).await.unwrap();

    fork.append_block(vec![build_valid_payment(4, 500)]);
    fork.append_block(Vec::new());
    fixture.chain.extend_to(Height(8));
    fixture
        .send_call(&build_update(&fixture.chain, &Proof::Finality(fixture.chain.prove_finality(Height(7)))))
        .await
        .unwrap();
    fixture.send_call(&build_payout(&fork, fork.prove_finality(Height(7)), &[0])).await.unwrap();
    assert_eq!((fetch_balance(&token, RECIPIENT).await, fixture.fetch_state().await.is_frozen), (7, true));
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_parks_what_it_cannot_pay_and_resolves_each_once() {
    let mut fixture = Fixture::create().await;
    let (token, coarse_token) = (fixture.add_token(0, 2).await, fixture.add_token(1, 0).await);
    let (text, blocked) = (RECIPIENT.to_string(), EvmAddress::repeat_byte(7));
    fixture.admin.send_transaction(token.setBlocked(blocked, true).into_transaction_request()).await.unwrap();
    let call = fixture.append_payments(
        vec![
            build_payment(1, 9, 1, &text),
            build_payment(2, 0, 2, "acct-123456789012345"),
            build_payment(3, 1, 150, &text),
            build_valid_payment(4, LIMIT + 1),
            build_payment(5, 0, 16, &blocked.to_string()),
            build_payment(6, 1, 300, &text),
        ],
        &[0, 1, 2, 3, 4, 5],
    );
    let receipt = fixture.send_call(&call).await.unwrap();
    let parked = receipt.logs().iter().filter_map(|log| log.log_decode::<Parked>().ok());
    let causes: Vec<_> = parked.map(|log| (log.data().sequence.to::<u8>(), log.data().cause)).collect();
    assert_eq!(causes, [(1, 1), (2, 2), (3, 3), (4, 4), (5, 5)]);
    assert_eq!(fetch_balance(&coarse_token, RECIPIENT).await, 3);

    let retry = retryPaymentCall { sequence: 5 };
    assert_eq!(get_error_name(fixture.send_call(&retry).await), "TransferFailed");
    fixture.admin.send_transaction(token.setBlocked(blocked, false).into_transaction_request()).await.unwrap();
    fixture.send_call(&retry).await.unwrap();
    let (redirect, cancel) =
        (redirectPaymentCall { sequence: 2, recipient: RECIPIENT }, cancelPaymentCall { sequence: 1 });
    assert_eq!(get_error_name(fixture.send_call(&redirect).await), "AccessControlUnauthorizedAccount");
    assert_eq!(get_error_name(fixture.send_call(&cancel).await), "AccessControlUnauthorizedAccount");
    fixture.send_as_admin(&redirect).await.unwrap();
    fixture.send_as_admin(&cancel).await.unwrap();
    for sequence in [1, 2, 5, 6, 7] {
        assert_eq!(get_error_name(fixture.send_call(&retryPaymentCall { sequence }).await), "NotParked");
    }
    assert_eq!((fetch_balance(&token, blocked).await, fetch_balance(&token, RECIPIENT).await), (16, 2));
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_rate_limit_delays_a_payment_and_little_gas_does_not_park_it() {
    let mut fixture = Fixture::create().await;
    let token = fixture.add_token(0, 2).await;
    let now_s = tilbury_client::get_unix_time_ms() / 1000;
    fixture.advance_time(PERIOD_S - now_s % PERIOD_S + PERIOD_S / 2).await;
    let mut receipts = vec![build_valid_payment(1, LIMIT * 3 / 4)];
    receipts.extend((2..=26).map(build_quota_payment).chain([build_valid_payment(27, 1)]));
    let call = fixture.append_payments(receipts, &Vec::from_iter(0..27));
    let error = fixture.relayer.get_provider().call(fixture.build_request(&call).gas_limit(500_000)).await.unwrap_err();
    let cause = error.as_error_resp().unwrap().as_decoded_error();
    assert_eq!(cause, Some(tilbury_relay::contract::TilburyBridge::InsufficientGas));
    fixture.send_call(&call).await.unwrap();
    assert_eq!(get_error_name(fixture.send_call(&call).await), "RateLimited");
    assert_eq!(fetch_balance(&token, RECIPIENT).await, LIMIT.into());
    // The limit also holds across the boundary between two multiples of the period.
    fixture.advance_time(PERIOD_S * 9 / 10).await;
    assert_eq!(get_error_name(fixture.send_call(&call).await), "RateLimited");
    fixture.advance_time(PERIOD_S / 10 + PERIOD_S / 15).await;
    fixture.send_call(&call).await.unwrap();
    assert_eq!(fetch_balance(&token, RECIPIENT).await, u128::from(LIMIT) + 1);
}

/// Quotas restart at each multiple of the period, so 13 senders can take the reserve's 25 quotas within one window.
#[tokio::test]
#[ignore = "needs anvil"]
#[should_panic(expected = "known issue: the lane waits")]
async fn known_issue_evm_13_accounts_delay_the_lane() {
    let mut fixture = Fixture::create().await;
    fixture.add_token(0, 2).await;
    let now_s = tilbury_client::get_unix_time_ms() / 1000;
    fixture.advance_time(PERIOD_S - now_s % PERIOD_S + PERIOD_S * 3 / 4).await;
    let set_sender = |receipt, index: u64| Receipt { sender: Address([100 + (index % 13) as u8; 32]), ..receipt };
    let mut receipts = vec![set_sender(build_valid_payment(1, LIMIT * 3 / 4), 0)];
    receipts.extend((2..=26).map(|sequence| set_sender(build_valid_payment(sequence, LIMIT / 100), sequence)));
    receipts.push(build_valid_payment(27, 1));
    let first_call = fixture.append_payments(receipts, &Vec::from_iter(0..14));
    fixture.send_call(&first_call).await.unwrap();
    fixture.advance_time(PERIOD_S / 2).await;
    let call = build_payout(&fixture.chain, fixture.chain.prove_finality(Height(1)), &Vec::from_iter(14..27));
    fixture.send_call(&call).await.unwrap();
    let next_sequence = fixture.fetch_state().await.next_sequence;
    assert!(next_sequence >= 27, "next_sequence is {next_sequence}, within the payments of the 13 accounts");
    assert_eq!(next_sequence, 28, "known issue: the lane waits");
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_each_payout_leaves_the_window_of_the_rate_limit_at_its_own_time() {
    let mut fixture = Fixture::create().await;
    fixture.add_token(0, 2).await;
    let receipts = (1..=400).map(build_quota_payment).collect();
    let first_call = fixture.append_payments(receipts, &Vec::from_iter(0..50));
    fixture.send_call(&first_call).await.unwrap();
    let call = build_payout(&fixture.chain, fixture.chain.prove_finality(Height(1)), &Vec::from_iter(0..400));
    // The last pause is a multiple of the window's length.
    for (period_tenths, next_sequence) in [(6, 101), (6, 151), (6, 201), (6, 251), (160, 351)] {
        fixture.advance_time(PERIOD_S * period_tenths / 10).await;
        fixture.send_call(&call).await.unwrap();
        assert_eq!(fixture.fetch_state().await.next_sequence, next_sequence);
    }
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_full_batch_of_recipients_that_consume_all_gas_does_not_stop_the_lane() {
    let mut fixture = Fixture::create().await;
    let token = fixture.add_token(0, 2).await;
    let greedy_recipient = EvmAddress::repeat_byte(0xff).to_string();
    let mut receipts: Vec<_> = (1..32).map(|sequence| build_payment(sequence, 0, 1, &greedy_recipient)).collect();
    receipts.push(build_valid_payment(32, 5));
    let call = fixture.append_payments(receipts, &Vec::from_iter(0..32));
    assert!(fixture.send_call(&call).await.unwrap().gas_used < (1 << 24) * 8 / 9);
    assert_eq!((fetch_balance(&token, RECIPIENT).await, fixture.fetch_state().await.next_sequence), (5, 33));
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_retry_pays_a_transfer_that_needs_more_gas_than_a_batch_gives_it() {
    let mut fixture = Fixture::create().await;
    let (token, mut costly_recipient) = (fixture.add_token(0, 2).await, EvmAddress::repeat_byte(0xff));
    costly_recipient[19] = 0xfe;
    let call = fixture.append_payments(vec![build_payment(1, 0, 5, &costly_recipient.to_string())], &[0]);
    fixture.send_call(&call).await.unwrap();
    assert_eq!(fetch_balance(&token, costly_recipient).await, 0);
    fixture.send_call(&retryPaymentCall { sequence: 1 }).await.unwrap();
    assert_eq!(fetch_balance(&token, costly_recipient).await, 5);
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_one_sender_cannot_exhaust_the_rate_limit() {
    let mut fixture = Fixture::create().await;
    let token = fixture.add_token(0, 2).await;
    let own_payment = build_payment(1, 0, LIMIT, &EvmAddress::repeat_byte(7).to_string());
    let other_payment = Receipt { sender: Address([9; 32]), ..build_valid_payment(2, 1) };
    let call = fixture.append_payments(vec![own_payment, other_payment], &[0, 1]);
    fixture.send_call(&call).await.unwrap();
    assert_eq!(fetch_balance(&token, RECIPIENT).await, 1);
    fixture.advance_time(2 * PERIOD_S).await;
    assert_eq!(get_error_name(fixture.send_call(&retryPaymentCall { sequence: 1 }).await), "AboveLimit");
    fixture.send_as_admin(&redirectPaymentCall { sequence: 1, recipient: RECIPIENT }).await.unwrap();
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_sender_takes_only_its_quota_from_the_reserve_by_split_payments_and_retries() {
    let mut fixture = Fixture::create().await;
    let token = fixture.add_token(0, 2).await;
    let amounts = [LIMIT * 3 / 4, LIMIT / 200, LIMIT / 200, 1, 2];
    let mut receipts: Vec<_> =
        (1..).zip(amounts).map(|(sequence, amount)| build_valid_payment(sequence, amount)).collect();
    receipts.push(build_quota_payment(6));
    let call = fixture.append_payments(receipts, &Vec::from_iter(0..6));
    fixture.send_call(&call).await.unwrap();
    let paid_amount = u128::from(LIMIT) * 77 / 100;
    assert_eq!((fetch_balance(&token, RECIPIENT).await, fixture.fetch_state().await.next_sequence), (paid_amount, 7));
    let retry = retryPaymentCall { sequence: 4 };
    assert_eq!(get_error_name(fixture.send_call(&retry).await), "AboveSenderQuota");
    fixture.send_as_admin(&redirectPaymentCall { sequence: 5, recipient: RECIPIENT }).await.unwrap();
    fixture.advance_time(PERIOD_S * 16 / 15).await;
    fixture.send_call(&retry).await.unwrap();
    assert_eq!(fetch_balance(&token, RECIPIENT).await, paid_amount + 3);

    let receipts = vec![build_valid_payment(7, LIMIT * 3 / 4 - 1), build_valid_payment(8, LIMIT / 100)];
    let call = fixture.append_payments(receipts, &[0, 1]);
    fixture.send_call(&call).await.unwrap();
    assert_eq!(fetch_balance(&token, RECIPIENT).await, paid_amount + 2 + u128::from(LIMIT) * 76 / 100);
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_dropped_set_pays_only_from_the_finalized_header_of_a_usable_contract() {
    let mut fixture = Fixture::create().await;
    let token = fixture.add_token(0, 2).await;
    let root_height = fixture.chain.get_genesis().parameters.get_root_height(Term(3));
    fixture.chain.extend_to(Height(root_height.0 - 1));
    let mut fork = fixture.chain.clone();
    fork.append_block(vec![build_valid_payment(1, 100)]);
    fork.append_block(Vec::new());
    let payout = fixture.append_payments(vec![build_valid_payment(1, 1), build_valid_payment(2, 2)], &[0]);
    let checkpoint = Proof::Checkpoint(fixture.chain.prove_checkpoint(Term(0), Term(3)));
    fixture.send_call(&build_update(&fixture.chain, &checkpoint)).await.unwrap();

    let forged_payout = build_payout(&fork, fork.prove_finality(root_height), &[0]);
    assert_eq!(get_error_name(fixture.send_call(&forged_payout).await), "SetDropped");
    fixture.send_call(&payout).await.unwrap();
    assert_eq!(get_error_name(fixture.send_call(&payout).await), "AlreadyProcessed");
    let next_payout = build_payout(&fixture.chain, fixture.chain.prove_finality(root_height), &[1]);
    fixture.advance_time(fixture.chain.get_genesis().parameters.trusting_period_ms / 1000 + 3600).await;
    assert_eq!(get_error_name(fixture.send_call(&next_payout).await), "ClientExpired");
    fixture.send_as_admin(&freezeClientCall).await.unwrap();
    assert_eq!(get_error_name(fixture.send_call(&next_payout).await), "ClientFrozen");
    assert_eq!(fetch_balance(&token, RECIPIENT).await, 1);
}
