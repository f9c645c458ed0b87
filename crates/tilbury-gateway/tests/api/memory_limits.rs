//! Large submissions stay within the limits of memory and of request bodies.

use futures_util::future::join_all;
use tilbury_api::*;
use tilbury_types::*;

use crate::access::{build_transfer, sign_legs};
use crate::edge::wait_until;
use crate::scripted_chain::{ScriptedChain, send_request};

async fn submit_transactions(chain: &ScriptedChain, transactions: &[Transaction]) -> Result<Vec<Refusal>, ErrorCode> {
    let response = send_request(chain.build_binary_post(paths::TRANSACTIONS, encode(&transactions))).await;
    response.map(|body| decode(&body).unwrap()).map_err(|error| error.code)
}

#[tokio::test]
async fn submission_that_decodes_to_many_times_its_size_is_refused() {
    let (mut chain, _) = crate::keys::start_chain();
    let transaction = sign_legs(&mut chain, None, vec![Leg::Staking(StakingAction::Withdraw); MAX_LEG_COUNT]);
    let result = submit_transactions(&chain, &vec![transaction.clone(); 40]).await;
    assert_eq!(result.map(|refusals| refusals.len()), Err(ErrorCode::RequestTooLarge));
    let request = SubmitRequest { transactions: vec![hex::encode(encode(&transaction)); 40] };
    let result = send_request(chain.build_post(paths::TRANSACTIONS, serde_json::to_vec(&request).unwrap())).await;
    assert_eq!(result.unwrap_err().code, ErrorCode::RequestTooLarge);
}

/// Sends six concurrent requests to an edge, each with `transaction_count` transactions of the most copies of `leg`.
async fn check_concurrent_submissions(leg: Leg, transaction_count: usize) {
    let (mut chain, _) = crate::keys::start_chain();
    let proxy = crate::lying_proxy::LyingProxy::start(&chain.address, |_, answer| vec![answer]);
    chain.start_edge(&[&proxy.address]);
    let (small, large) = (chain.sign_payments(32), sign_legs(&mut chain, None, vec![leg; MAX_LEG_COUNT]));
    // The small submissions occupy all batches, so the large ones wait together.
    proxy.set_paused(true);
    let mut requests = Vec::new();
    for (count, transaction) in (1..).zip(small) {
        requests
            .push(tokio::spawn(send_request(chain.build_binary_post(paths::TRANSACTIONS, encode(&vec![transaction])))));
        wait_until(|| chain.node.accepted_transactions.lock().len() >= count).await;
    }
    let resumption = async {
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        proxy.set_paused(false);
    };
    let transactions = vec![large; transaction_count];
    let submissions = join_all((0..6).map(|_| async { submit_transactions(&chain, &transactions).await.err() }));
    assert_eq!(tokio::join!(submissions, resumption).0, [None; 6]);
}

#[tokio::test(flavor = "multi_thread")]
async fn edge_merges_no_submissions_beyond_the_limit_of_a_body() {
    check_concurrent_submissions(Leg::Transfer(build_transfer()), 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn edge_merges_no_submissions_beyond_the_limit_of_decoded_legs() {
    check_concurrent_submissions(Leg::Staking(StakingAction::Withdraw), 5).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn edge_retains_and_repeats_one_copy_of_a_resubmitted_transaction() {
    let mut chain = ScriptedChain::start();
    chain.start_edge(&[&chain.address.clone()]);
    chain.waits_for_edge = true;
    let transactions = chain.sign_payments(2);
    let count_copies = |chain: &ScriptedChain, index: usize| {
        chain.node.accepted_transactions.lock().iter().filter(|it| **it == transactions[index]).count()
    };
    // The repetition of the second transaction follows all of the first.
    for (index, submission_count) in [(0, 5), (1, 1)] {
        for _ in 0..submission_count {
            assert_eq!(submit_transactions(&chain, &transactions[index..=index]).await, Ok(Vec::new()));
        }
        chain.produce_blocks(4, 0).await;
        wait_until(|| count_copies(&chain, index) > submission_count).await;
    }
    assert_eq!(count_copies(&chain, 0), 6);
}
