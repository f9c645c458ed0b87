//! A gateway that loses files, or skips blocks, of which its archive may have a copy.

use std::time::{Duration, Instant};

use tempfile::TempDir;
use tilbury_api::{ErrorCode, paths};
use tilbury_archive::{Archive, ArchiveLocation};
use tilbury_gateway::ChainNode;
use tilbury_types::Height;

use crate::archive::{configure_directory, list_objects, wait_for_objects};
use crate::edge::wait_until;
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
    wait_for_objects(directory.path(), "headers/catalog", has_gap.into()).await;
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
async fn archive_with_a_gap_restores_lost_headers() {
    let directory = create_directory();
    let chain = start_chain_without_old_headers(&directory, true).await;
    for height in PAYMENT_HEIGHTS {
        wait_for_proof(&chain, height, TIMEOUT).await.unwrap();
    }
}

#[tokio::test]
async fn gateway_with_a_damaged_receipt_file_is_not_ready_until_its_repair() {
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
    std::fs::write(&path, &bytes).unwrap();
    chain.start_gateway();
    chain.produce_blocks(1, 0).await;
    assert_eq!(wait_for_proof(&chain, 1, Duration::ZERO).await, Err(ErrorCode::Internal));
    let error = send_request(chain.build_get(paths::READINESS)).await.unwrap_err();
    assert!(error.message.contains("corrupt"), "{error:?}");
    // Clients that are connected to it still get their new payments.
    wait_for_proof(&chain, 80, TIMEOUT).await.unwrap();

    chain.stop_gateway().await;
    bytes[offset] ^= 1;
    std::fs::write(&path, bytes).unwrap();
    chain.start_gateway();
    chain.produce_blocks(1, 0).await;
    wait_for_proof(&chain, 1, TIMEOUT).await.unwrap();
    send_request(chain.build_get(paths::READINESS)).await.unwrap();
}

#[tokio::test]
async fn blocks_of_the_incomplete_segments_beside_a_snapshot_are_archived() {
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
    // The snapshot's block is at height 134, and its segment ends at height 192.
    chain.produce_blocks(57, 0).await;
    let expected_heights = Vec::from_iter((65..=70).chain(134..=192).map(Height));
    wait_for_objects(directory.path(), "blocks/single", expected_heights.len()).await;
    wait_until(|| blocks.list_copies().unwrap().is_empty()).await;
    assert_eq!(list_objects(directory.path(), "blocks/single").len(), expected_heights.len());
    let url = directory.path().to_str().unwrap().into();
    let location = ArchiveLocation { url, endpoint: None, region: None, credentials_file: None };
    let chain_id = chain.genesis.compute_chain_id();
    let archive = Archive::open(&location, &chain_id).unwrap();
    for height in expected_heights {
        let header = chain.node.get_stores().history.read_header(height).unwrap().unwrap();
        let (_, batches) = archive.read_single_block(&chain_id, &header).await.unwrap();
        assert_eq!(batches.is_empty(), height > Height(70));
    }
}
