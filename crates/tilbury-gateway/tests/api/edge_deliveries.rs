//! An edge keeps what it has accepted until that is final or has expired, also while its gateways are overloaded.

use std::sync::atomic::Ordering;

use tilbury_api::{ErrorCode, RETRY_DELAY_HEADER, Refusal, paths};
use tilbury_types::{Transaction, decode, encode};

use crate::edge::wait_until;
use crate::scripted_chain::{ScriptedChain, send_request};

async fn submit_transactions(chain: &ScriptedChain, transactions: &[Transaction]) -> Result<Vec<Refusal>, ErrorCode> {
    let response = send_request(chain.build_binary_post(paths::TRANSACTIONS, encode(&transactions))).await;
    response.map(|body| decode(&body).unwrap()).map_err(|error| error.code)
}

fn count_copies(chain: &ScriptedChain, transaction: &Transaction) -> usize {
    chain.node.accepted_transactions.lock().iter().filter(|it| *it == transaction).count()
}

/// Kills the gateway of `victim` after it has accepted a transfer, while that of `survivor` is overloaded.
async fn check_repetition(is_victim_asked_first: bool) {
    let (mut victim, mut survivor) = (ScriptedChain::start(), ScriptedChain::start());
    survivor.node.is_overloaded.store(true, Ordering::Relaxed);
    let mut addresses = [victim.address.clone(), survivor.address.clone()];
    addresses.rotate_left(usize::from(!is_victim_asked_first));
    survivor.start_edge(&[&addresses[0], &addresses[1]]);
    let transactions = survivor.sign_payments(1);
    // The edge is ready as soon as one of its gateways has connected.
    while submit_transactions(&survivor, &transactions).await != Ok(Vec::new()) {}
    let refusal_count = survivor.node.overload_count.load(Ordering::Relaxed);
    victim.gateway.as_mut().unwrap().stop_serving();
    wait_until(|| survivor.node.overload_count.load(Ordering::Relaxed) >= refusal_count + 2).await;
    survivor.node.is_overloaded.store(false, Ordering::Relaxed);
    wait_until(|| count_copies(&survivor, &transactions[0]) > 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn repetition_continues_while_the_surviving_gateway_is_overloaded() {
    check_repetition(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn transaction_that_the_second_gateway_has_accepted_is_repeated_too() {
    check_repetition(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn transaction_that_an_overloaded_gateway_has_queued_is_repeated_later() {
    let mut chain = ScriptedChain::start();
    chain.start_edge(&[&chain.address.clone()]);
    chain.waits_for_edge = true;
    let transactions = chain.sign_payments(2);
    assert_eq!(submit_transactions(&chain, &transactions[..1]).await, Ok(Vec::new()));
    while count_copies(&chain, &transactions[0]) == 1 {
        chain.node.is_overloaded.store(true, Ordering::Relaxed);
        let request = chain.build_binary_post(paths::TRANSACTIONS, encode(&&transactions[1..]));
        assert!(request.send().await.unwrap().headers().contains_key(RETRY_DELAY_HEADER));
        chain.node.is_overloaded.store(false, Ordering::Relaxed);
        chain.produce_blocks(1, 0).await;
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    }
    assert!(chain.finalizations.len() >= 16, "repeated after {} blocks", chain.finalizations.len());
}

#[tokio::test(flavor = "multi_thread")]
async fn edge_refuses_what_it_cannot_retain_until_earlier_transactions_are_final_or_expired() {
    for is_executed in [true, false] {
        let mut chain = ScriptedChain::start();
        chain.config.max_buffered_bytes = 100_000.try_into().unwrap();
        chain.start_edge(&[&chain.address.clone()]);
        chain.waits_for_edge = true;
        let transactions = chain.sign_payments(200);
        assert_eq!(submit_transactions(&chain, &transactions).await, Ok(Vec::new()));
        let further_transactions = chain.sign_payments(10);
        assert_eq!(submit_transactions(&chain, &further_transactions).await, Err(ErrorCode::Overloaded));
        assert_eq!(submit_transactions(&chain, &further_transactions[..1]).await, Ok(Vec::new()));
        if is_executed {
            chain.execute_block(&transactions).await;
            chain.finalize_blocks(1).await;
        } else {
            chain.produce_blocks(60_000 / chain.genesis.parameters.slot_duration_ms + 1, 0).await;
        }
        let submit_until_accepted =
            async { while submit_transactions(&chain, &further_transactions).await == Err(ErrorCode::Overloaded) {} };
        tokio::time::timeout(crate::scripted_chain::TIMEOUT, submit_until_accepted).await.unwrap();
    }
}
