//! Measures each API call over loopback, after N blocks of 2,250 transfers and after 10 N.
//!
//! `cargo bench -p tilbury-gateway --bench api_latency -- N`

#[path = "../tests/api/scripted_chain.rs"]
#[expect(dead_code, reason = "the tests use more of the module than this benchmark")]
mod scripted_chain;

use std::time::Instant;

use rand::seq::IndexedRandom;
use reqwest::RequestBuilder;
use scripted_chain::{EPOCH_LENGTH, ScriptedChain, get_address, send_request};
use tilbury_api::{LookupRequest, MAX_LOOKUP_ID_COUNT, paths};
use tilbury_types::{Height, Transaction, TransactionId, encode};

const BLOCK_TRANSFER_COUNT: u64 = 2250;
const REQUEST_COUNT: usize = 200;

/// Produces a block with one transfer to account 2 and the others to account 1. Returns the ID of one transfer.
async fn produce_block(chain: &mut ScriptedChain) -> TransactionId {
    // The ledger does not verify signatures, so copies with other salts need none.
    let template = chain.sign_transfer(0, 1, 1, "INV-00000001");
    let copy_template = |index| {
        let mut transaction = template.clone();
        transaction.body.salt += index << 32;
        transaction
    };
    let mut transactions: Vec<Transaction> = (1..BLOCK_TRANSFER_COUNT).map(copy_template).collect();
    transactions.push(chain.sign_transfer(0, 2, 1, ""));
    chain.execute_block(&transactions).await;
    chain.finalize_blocks(1).await;
    chain.finalizations.clear();
    chain.get_id(transactions.choose(&mut rand::rng()).unwrap())
}

async fn print_request_times(name: &str, build_request: impl Fn() -> RequestBuilder) {
    let (mut times, mut response_size) = (Vec::new(), 0);
    for _ in 0..REQUEST_COUNT {
        let (request, start_time) = (build_request(), Instant::now());
        response_size = send_request(request).await.unwrap().len();
        times.push(start_time.elapsed());
    }
    times.sort_unstable();
    println!(
        "  {name}: p50 {:.2?}, p99 {:.2?}, {response_size} B",
        times[times.len() / 2],
        times[times.len() * 99 / 100]
    );
}

async fn measure_calls(chain: &ScriptedChain, ids: &[TransactionId]) {
    let height = ids.len() as u64;
    let draw_id = || ids.choose(&mut rand::rng()).unwrap();
    let draw_height = || rand::random_range(1..=height);
    let build_receipts_path = |account_index, last_sequence: u64| {
        let (address, from_sequence) =
            (get_address(account_index), rand::random_range(1..=last_sequence.saturating_sub(256).max(1)));
        format!(
            "{}?address={address}&lane=0&from_sequence={from_sequence}&anchor_height={height}",
            paths::RECEIPT_PROOFS
        )
    };
    let calls: [(&str, &dyn Fn() -> String); 14] = [
        ("status", &|| paths::STATUS.into()),
        ("validators", &|| paths::VALIDATORS.into()),
        ("account", &|| paths::fill_path(paths::ACCOUNT, get_address(1))),
        ("account proof", &|| paths::fill_path(paths::ACCOUNT_PROOF, get_address(1))),
        ("block", &|| paths::fill_path(paths::BLOCK, draw_height())),
        ("block contents", &|| paths::fill_path(paths::BLOCK_CONTENTS, draw_height())),
        ("transaction", &|| paths::fill_path(paths::TRANSACTION, draw_id())),
        ("absent transaction", &|| paths::fill_path(paths::TRANSACTION, TransactionId(rand::random()))),
        ("finality proof", &|| format!("{}?height={}", paths::FINALITY_PROOF, draw_height())),
        ("handoff proof", &|| paths::fill_path(paths::HANDOFF_PROOF, (draw_height() / EPOCH_LENGTH).max(1))),
        ("catch-up page", &|| format!("{}?term={}", paths::CATCH_UP, draw_height() / EPOCH_LENGTH)),
        ("payment proof", &|| paths::fill_path(paths::PAYMENT_PROOF, draw_id())),
        ("256 receipts of 1 or 2 blocks", &|| build_receipts_path(1, height * (BLOCK_TRANSFER_COUNT - 1))),
        ("256 receipts of 256 blocks", &|| build_receipts_path(2, height)),
    ];
    for (name, build_path) in calls {
        print_request_times(name, || chain.build_get(&build_path())).await;
    }
    let build_lookup = || {
        let ids = (0..MAX_LOOKUP_ID_COUNT).map(|_| TransactionId(rand::random())).collect();
        chain.build_binary_post(
            paths::TRANSACTION_LOOKUP,
            encode(&LookupRequest { from_height: Height(height - 8), ids }),
        )
    };
    print_request_times("8,192 absent IDs in the last 8 blocks", build_lookup).await;
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let Some(block_count) = std::env::args().find_map(|argument| argument.parse::<usize>().ok()) else {
        return println!("argument: N");
    };
    let (mut chain, mut ids) = (ScriptedChain::start(), Vec::new());
    for block_count in [block_count, 10 * block_count] {
        while ids.len() < block_count {
            ids.push(produce_block(&mut chain).await);
        }
        println!("{block_count} blocks:");
        measure_calls(&chain, &ids).await;
    }
}
