//! One faulty gateway neither stops an edge nor exhausts its memory.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use parking_lot::Mutex;
use tilbury_api::*;
use tilbury_types::merkle::MerkleTree;
use tilbury_types::*;

use crate::edge::{wait_for_height, wait_until};
use crate::lying_proxy::{GatewayPair, LyingProxy};
use crate::scripted_chain::{ScriptedChain, get_address, get_lane_stream, send_request};
use crate::subscriber::Subscriber;

/// The messages that a proxy inserts before the next message of its block feed.
type Insertions = Arc<Mutex<Vec<BlockFeedMessage>>>;

/// Starts a proxy of the gateway of `chain`, which applies `edit_answer` to its HTTP answers.
fn start_inserting_proxy(
    chain: &ScriptedChain,
    edit_answer: impl Fn(&str, Vec<u8>) -> Vec<Vec<u8>> + Send + Sync + 'static,
) -> (LyingProxy, Insertions) {
    let insertions = Insertions::default();
    let pending = insertions.clone();
    let proxy = LyingProxy::start(&chain.address, move |path, answer| match path {
        paths::BLOCK_FEED => pending.lock().drain(..).map(|message| encode(&message)).chain([answer]).collect(),
        _ => edit_answer(path, answer),
    });
    (proxy, insertions)
}

/// Makes `proxy` serve a block at `height` with `receipts`, and returns its ID.
fn invent_block(chain: &ScriptedChain, proxy: &LyingProxy, height: u64, receipts: Vec<Receipt>) -> BlockId {
    let receipts_root = MerkleTree::new(receipts.iter().map(Receipt::compute_leaf).collect()).compute_root();
    let header = Header { height: Height(height), receipts_root, ..chain.finalizations[0].1.header.clone() };
    let id = header.compute_id();
    proxy.set_answer(paths::fill_path(paths::RECENT_BLOCK, id.hash), encode(&RecentBlock { header, receipts }));
    id
}

async fn has_block(chain: &ScriptedChain, id: BlockId) -> bool {
    chain.build_get(&paths::fill_path(paths::RECENT_BLOCK, id.hash)).send().await.unwrap().status().is_success()
}

async fn wait_for_block(chain: &ScriptedChain, id: BlockId) {
    let poll = async { while !has_block(chain, id).await {} };
    tokio::time::timeout(crate::scripted_chain::TIMEOUT, poll).await.expect("the edge has not downloaded the block");
}

#[tokio::test(flavor = "multi_thread")]
async fn announced_blocks_of_one_gateway_share_a_memory_budget() {
    let mut chain = ScriptedChain::start();
    chain.produce_blocks(1, 1).await;
    let (proxy, insertions) = start_inserting_proxy(&chain, |_, answer| vec![answer]);
    chain.start_current_edge(&[&proxy.address]).await;
    let receipt = chain.finalizations[0].0[0].receipts[0].clone();
    let large_id = invent_block(&chain, &proxy, 100, vec![receipt.clone(); (33 << 20) / encode(&receipt).len()]);
    // The edge needs longer for these two than for the large block.
    let ids = [101, 102]
        .map(|height| invent_block(&chain, &proxy, height, vec![receipt.clone(); (24 << 20) / encode(&receipt).len()]));
    insertions.lock().push(BlockFeedMessage::Executed(large_id));
    for id in ids {
        insertions.lock().push(BlockFeedMessage::Executed(id));
        wait_for_block(&chain, id).await;
    }
    assert!(!has_block(&chain, large_id).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn forged_certificate_of_a_later_term_delays_no_block() {
    let mut chain = ScriptedChain::start();
    chain.produce_blocks(1, 1).await;
    let is_asked = Arc::new(AtomicBool::new(false));
    let flag = is_asked.clone();
    let (proxy, insertions) = start_inserting_proxy(&chain, move |path, answer| {
        flag.fetch_or(path == paths::CATCH_UP, Ordering::Relaxed);
        Vec::from_iter((path != paths::CATCH_UP).then_some(answer))
    });
    chain.start_current_edge(&[&chain.address.clone(), &proxy.address]).await;
    let mut proof = FinalityProof::clone(&chain.finalizations[0].1);
    let FinalityCertificate::DirectChild { term, .. } = &mut proof.certificate else { panic!("{proof:?}") };
    (*term, proof.header.height) = (Term(u64::MAX), Height(u64::MAX));
    insertions.lock().push(BlockFeedMessage::Certificate(proof.into()));
    wait_until(|| is_asked.load(Ordering::Relaxed)).await;
    let body = encode(&chain.sign_payments(1));
    send_request(chain.build_binary_post(paths::TRANSACTIONS, body)).await.unwrap();
    chain.produce_blocks(1, 1).await;
    wait_for_height(&chain, 2).await;
    assert_eq!(proxy.count_hanging_requests(), 1, "the block has waited for the end of the catch-up request");
    Subscriber::connect(&chain, get_lane_stream(1), 1).await.verify_through(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn invalid_ranges_of_a_status_are_refused() {
    let build_range = |first, last| HeightRange { first_height: Height(first), last_height: Height(last) };
    for ranges in [vec![build_range(1, 2); 100], vec![build_range(1, u64::MAX)], vec![build_range(2, 1)]] {
        let (mut chain, status_count) = (ScriptedChain::start(), Arc::new(AtomicUsize::new(0)));
        let counter = status_count.clone();
        let proxy = LyingProxy::start(&chain.address, move |path, answer| {
            let (paths::BLOCK_FEED, Ok(BlockFeedMessage::Status(text))) = (path, decode(&answer)) else {
                return vec![answer];
            };
            counter.fetch_add(1, Ordering::Relaxed);
            let status = Status { missing_receipt_ranges: ranges.clone(), ..serde_json::from_str(&text).unwrap() };
            vec![encode(&BlockFeedMessage::Status(serde_json::to_string(&status).unwrap()))]
        });
        chain.spawn_edge(&[&proxy.address]);
        wait_until(|| status_count.load(Ordering::Relaxed) >= 3).await;
        let status: Status = chain.get_json(paths::STATUS).await;
        assert_eq!((status.is_ready, status.missing_receipt_ranges.len()), (false, 0));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn edge_hides_false_proofs_of_governance_and_holds() {
    let (mut chain, _) = crate::keys::start_chain();
    chain.produce_blocks(2, 1).await;
    let (gateway_address, hold_id) = (chain.address.clone(), HoldId::derive(&TransactionId::ZERO));
    let corrupt_answer = |path: &str, mut answer: Vec<u8>| {
        if path == paths::GOVERNANCE_PROOF || path.starts_with("/v1/proofs/hold") {
            *answer.last_mut().unwrap() ^= 1;
        }
        vec![answer]
    };
    let holder_path = paths::fill_path(paths::HOLDER_PROOF, get_address(0));
    for path in [paths::GOVERNANCE_PROOF, &holder_path, &paths::fill_path(paths::HOLD_PROOF, hold_id)] {
        chain.address.clone_from(&gateway_address);
        let expected = send_request(chain.build_get(path)).await.unwrap();
        let pair = GatewayPair::start_edge(&mut chain, corrupt_answer).await;
        assert!(send_request(chain.build_get(path)).await.unwrap() == expected && pair.has_lied(), "{path}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn waiting_lookups_delay_no_other_request_of_an_edge() {
    let mut chain = ScriptedChain::start();
    let hold_lookups = |path: &str, answer| Vec::from_iter((!path.starts_with("/v1/transactions/")).then_some(answer));
    let proxy = LyingProxy::start(&chain.address, hold_lookups);
    chain.start_edge(&[&proxy.address]);
    let lookups = Vec::from_iter((0..300).map(|number| {
        tokio::spawn(chain.build_get(&paths::fill_path(paths::TRANSACTION, format!("{number:064}"))).send())
    }));
    wait_until(|| proxy.count_hanging_requests() >= 128).await;
    for _ in 0..10 {
        chain.get_json::<GovernanceView>(paths::GOVERNANCE).await;
    }
    assert!(!lookups.iter().any(|lookup| lookup.is_finished()), "the requests have waited for the look-ups' timeout");
}
