//! A gateway that loses files, or skips blocks, of which its archive may have a copy.

use std::time::{Duration, Instant};

use tempfile::TempDir;
use tilbury_api::{ErrorCode, paths};
use tilbury_gateway::ChainNode;
use tilbury_types::Height;

use crate::archive::{configure_directory, list_objects, wait_for_objects};
use crate::scripted_chain::{ScriptedChain, TIMEOUT, create_directory, send_request};

fn format_proof_path(chain: &ScriptedChain, height: usize) -> String {
    paths::fill_path(paths::PAYMENT_PROOF, chain.finalizations[height - 1].0[0].receipts[0].id)
}

/// Requests the proof of the payment at `height` until it succeeds, and returns the last error code after `timeout`.
async fn wait_for_proof(chain: &ScriptedChain, height: usize, timeout: Duration) -> Result<(), ErrorCode> {
    let deadline = Instant::now() + timeout;
    while let Err(error) = send_request(chain.build_get(&format_proof_path(chain, height))).await {
        if Instant::now() > deadline {
            return Err(error.code);
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    Ok(())
}

/// The heights of one payment in the first segment of the archive, and one in the third.
const PAYMENT_HEIGHTS: [usize; 2] = [1, 129];

/// Archives three segments, or all but the second if `has_gap`, and then deletes the headers below height 185.
async fn start_chain_without_old_headers(directory: &TempDir, has_gap: bool) -> ScriptedChain {
    let mut chain = ScriptedChain::start_with(configure_directory(directory, false));
    chain.produce_blocks(64, 1).await;
    wait_for_objects(directory.path(), "receipts/catalog", 1).await;
    chain.sends_events = !has_gap;
    chain.produce_blocks(64, 0).await;
    chain.sends_events = true;
    chain.produce_blocks(64, 1).await;
    wait_for_objects(directory.path(), "receipts/catalog", if has_gap { 2 } else { 3 }).await;
    for height in PAYMENT_HEIGHTS {
        wait_for_proof(&chain, height, TIMEOUT).await.unwrap();
    }
    chain.stop_gateway().await;
    chain.delete_old_headers(Height(185));
    chain.start_gateway();
    chain.produce_blocks(1, 0).await;
    chain
}

#[tokio::test]
async fn complete_archive_restores_lost_headers() {
    let directory = create_directory();
    let chain = start_chain_without_old_headers(&directory, false).await;
    for height in PAYMENT_HEIGHTS {
        wait_for_proof(&chain, height, TIMEOUT).await.unwrap();
    }
}

#[tokio::test]
#[should_panic(expected = "known issue: an archived payment has no proof")]
async fn known_issue_archive_with_a_gap_restores_no_lost_header() {
    let directory = create_directory();
    let chain = start_chain_without_old_headers(&directory, true).await;
    for height in PAYMENT_HEIGHTS {
        let result = wait_for_proof(&chain, height, Duration::from_secs(5)).await;
        assert!(result.is_ok(), "known issue: an archived payment has no proof at height {height}: {result:?}");
    }
}

#[tokio::test]
#[should_panic(expected = "known issue: the gateway is ready")]
async fn known_issue_gateway_with_a_damaged_receipt_file_stays_ready() {
    let directory = create_directory();
    let mut chain = ScriptedChain::start_with(configure_directory(&directory, true));
    chain.produce_blocks(80, 1).await;
    wait_for_proof(&chain, 1, TIMEOUT).await.unwrap();
    chain.stop_gateway().await;
    let receipt_directory = chain.directory.path().join("receipts");
    let numbers = tilbury_storage::list_file_numbers(&receipt_directory, "log").unwrap();
    assert!(numbers.len() > 1, "{numbers:?}");
    let path = tilbury_storage::get_numbered_path(&receipt_directory, numbers[0], "log");
    let (mut bytes, id) = (std::fs::read(&path).unwrap(), chain.finalizations[0].0[0].receipts[0].id);
    let offset = bytes.windows(32).position(|window| window == tilbury_types::encode(&id)).unwrap();
    bytes[offset] ^= 1;
    std::fs::write(&path, bytes).unwrap();
    chain.start_gateway();
    chain.produce_blocks(1, 0).await;
    let deadline = Instant::now() + TIMEOUT;
    while let Err(code) = wait_for_proof(&chain, 1, Duration::from_millis(500)).await {
        let is_ready = send_request(chain.build_get(paths::READINESS)).await.is_ok();
        assert!(
            code != ErrorCode::Internal || !is_ready,
            "known issue: the gateway is ready, and answers with status 500"
        );
        assert!(Instant::now() < deadline, "{code}");
    }
}

#[tokio::test]
#[should_panic(expected = "known issue: blocks 65 to 70 are deleted")]
async fn known_issue_snapshot_loses_the_blocks_of_an_incomplete_segment() {
    let directory = create_directory();
    let mut chain = ScriptedChain::start_with(configure_directory(&directory, true));
    chain.produce_blocks(70, 1).await;
    chain.stop_gateway().await;
    chain.load_snapshot(64).await;
    let blocks = chain.node.get_stores().blocks.clone();
    assert_eq!(blocks.list_copies().unwrap().len(), 1);
    chain.config = configure_directory(&directory, false);
    chain.start_gateway();
    chain.produce_blocks(1, 0).await;
    wait_for_objects(directory.path(), "blocks/catalog", 1).await;
    let deadline = Instant::now() + TIMEOUT;
    while !blocks.list_copies().unwrap().is_empty() && Instant::now() < deadline {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    let is_kept = !blocks.list_copies().unwrap().is_empty() || blocks.read_block(Height(70)).unwrap().is_some();
    let is_archived = list_objects(directory.path(), "blocks/catalog").len() > 1;
    assert!(is_kept || is_archived, "known issue: blocks 65 to 70 are deleted, and the archive lacks them");
}
