//! Gaps in the receipts: how a gateway reports them, and fills them from another.

use std::num::NonZeroU64;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::routing::{MethodRouter, get};
use futures_util::FutureExt;
use tilbury_api::{ErrorCode, ExportedBlock, ReceiptPage, Status, StreamRange, paths};
use tilbury_gateway::{ChainNode, Gateway, GatewayConfig, GatewayError};
use tilbury_types::merkle::{MerkleFrontier, hash_history_leaf};
use tilbury_types::{Amount, Genesis, Height, encode};

use crate::scripted_chain::{ScriptedChain, TIMEOUT, get_address, get_lane_stream, send_request};
use crate::subscriber::Subscriber;

fn list_missing_ranges(status: &Status) -> Vec<(u64, u64)> {
    status.missing_receipt_ranges.iter().map(|range| (range.first_height.0, range.last_height.0)).collect()
}

async fn wait_for_missing_ranges(chain: &ScriptedChain, expected: &[(u64, u64)]) {
    chain.wait_for_status(|status| list_missing_ranges(status) == expected).await;
}

async fn fetch_stream_range(chain: &ScriptedChain) -> StreamRange {
    chain.get_json(&format!("{}?address={}&lane=0", paths::STREAM_RANGE, get_address(1))).await
}

async fn fetch_lane_range(chain: &ScriptedChain) -> (u64, u64) {
    let range = fetch_stream_range(chain).await;
    (range.first_sequence, range.last_sequence)
}

fn configure_sources(addresses: &[&str]) -> GatewayConfig {
    let receipt_sources = addresses.iter().map(|address| format!("http://{address}")).collect();
    GatewayConfig { receipt_sources, listen_address: ([127, 0, 0, 1], 0).into(), ..GatewayConfig::default() }
}

/// Starts a server that answers export requests with `route`, and returns its address.
async fn start_source(route: MethodRouter) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(axum::serve(listener, axum::Router::new().route(paths::RECEIPT_EXPORT, route)).into_future());
    address
}

#[tokio::test]
async fn backlog_that_reaches_a_gap_ends_with_an_error() {
    let mut chain = ScriptedChain::start();
    chain.produce_blocks(1, 1).await;
    chain.skip_blocks(2, 1).await;
    chain.produce_blocks(1, 1).await;
    let mut subscriber = Subscriber::connect(&chain, get_lane_stream(1), 1).await;
    for expected in ["finality of 4", "receipts 1..=1 at 1 by ancestry", "error pruned"] {
        assert_eq!(subscriber.verify_message().await, expected);
    }
}

#[tokio::test]
async fn gateway_names_the_heights_and_the_receipts_that_it_lacks() {
    let mut chain = ScriptedChain::start();
    chain.skip_blocks(2, 3).await;
    chain.produce_blocks(2, 3).await;
    chain.skip_blocks(1, 3).await;
    chain.produce_blocks(1, 0).await;
    assert_eq!(fetch_lane_range(&chain).await, (16, 15));
    chain.produce_blocks(3, 3).await;
    chain.restart_gateway().await;
    chain.produce_blocks(1, 0).await;
    let status: Status = chain.get_json(paths::STATUS).await;
    assert_eq!((list_missing_ranges(&status), status.first_receipt_height), (vec![(1, 2), (5, 5)], Height(6)));
    assert_eq!(fetch_lane_range(&chain).await, (16, 24));
    let build_path = |from| format!("{}?address={}&lane=0&from_sequence={from}", paths::RECEIPT_PROOFS, get_address(1));
    assert_eq!(chain.get_binary::<ReceiptPage>(&build_path(7)).await.proofs.len(), 2);
    assert_eq!(chain.get_error_code(&build_path(13)).await, ErrorCode::Pruned);
}

#[tokio::test]
async fn missing_receipt_gets_no_empty_page_while_the_node_is_ahead_of_the_gateway() {
    let mut chain = ScriptedChain::start();
    chain.skip_blocks(2, 1).await;
    chain.produce_blocks(2, 0).await;
    chain.skip_blocks(3, 0).await;
    let build_path = |from| format!("{}?address={}&lane=0&from_sequence={from}", paths::RECEIPT_PROOFS, get_address(1));
    assert_eq!(chain.get_binary::<ReceiptPage>(&build_path(3)).await.proofs.len(), 0);
    assert_eq!(chain.get_error_code(&build_path(1)).await, ErrorCode::NotFinal);
    chain.produce_blocks(1, 0).await;
    assert_eq!(chain.get_error_code(&build_path(1)).await, ErrorCode::Pruned);
    // The node has dropped its ledger to load a snapshot.
    chain.node.state.lock().1 = None;
    assert_eq!(chain.get_error_code(&build_path(1)).await, ErrorCode::NotCaughtUp);
}

#[tokio::test]
async fn gateway_fills_its_gaps_from_sources_that_each_have_a_part() {
    let (mut newer, mut older, mut importer) = (ScriptedChain::start(), ScriptedChain::start(), ScriptedChain::start());
    // The blocks of 5,000 payments need two pages each.
    for (height, payment_count) in (1..).zip([2, 0, 5000, 2, 2, 5000, 2, 2]) {
        for (chain, is_stored) in
            [(&mut newer, height > 3), (&mut older, height <= 3), (&mut importer, height % 4 == 1)]
        {
            chain.sends_events = is_stored;
            chain.produce_blocks(1, payment_count).await;
        }
    }
    importer.sends_events = true;
    importer.config = configure_sources(&[&newer.address, &older.address]);
    importer.restart_gateway().await;
    importer.produce_blocks(1, 2).await;
    wait_for_missing_ranges(&importer, &[]).await;

    importer.config = configure_sources(&[]);
    importer.restart_gateway().await;
    importer.produce_blocks(1, 0).await;
    assert_eq!(fetch_lane_range(&importer).await, (1, 10_012));
    Subscriber::connect(&importer, get_lane_stream(1), 1).await.verify_through(10_012).await;
    let id = importer.finalizations[2].0[0].receipts[4999].id;
    assert_eq!(importer.get_json::<serde_json::Value>(&paths::fill_path(paths::TRANSACTION, id)).await["height"], 3);
}

#[tokio::test]
async fn altered_receipts_of_a_source_are_not_stored() {
    let mut honest = ScriptedChain::start();
    honest.produce_blocks(3, 2).await;
    let export_path = format!("{}?from_height=1", paths::RECEIPT_EXPORT);
    let expected: Vec<ExportedBlock> = honest.get_binary(&export_path).await;
    let mut altered = expected.clone();
    altered[0].receipts[1].fee = Amount(0);
    let address = start_source(get(encode(&altered))).await;

    let mut importer = ScriptedChain::start_with(configure_sources(&[&address, &honest.address]));
    importer.skip_blocks(3, 2).await;
    importer.produce_blocks(1, 0).await;
    wait_for_missing_ranges(&importer, &[]).await;
    assert_eq!(importer.get_binary::<Vec<ExportedBlock>>(&export_path).await, expected);
}

#[tokio::test]
async fn gateway_imports_only_what_it_retains_and_prunes_it_later() {
    let mut source = ScriptedChain::start();
    source.produce_blocks(10, 1).await;
    // Three seconds are four slots.
    let config = GatewayConfig { receipt_retention_s: NonZeroU64::new(3), ..configure_sources(&[&source.address]) };
    let mut importer = ScriptedChain::start_with(config);
    importer.skip_blocks(10, 1).await;
    importer.produce_blocks(1, 1).await;
    wait_for_missing_ranges(&importer, &[(1, 6)]).await;
    let imported_directory = importer.directory.path().join("receipts/000000000007.imported");
    assert!(imported_directory.exists());
    importer.produce_blocks(5, 1).await;
    wait_for_missing_ranges(&importer, &[(1, 11)]).await;
    importer.wait_for_status(|_| !imported_directory.exists()).await;
}

#[tokio::test]
async fn stream_range_lists_the_receipts_between_gaps() {
    let mut chain = ScriptedChain::start();
    for (block_count, payment_count, skipped_count) in [(1, 2, 300), (1, 1, 5), (1, 0, 200), (70, 2, 1)] {
        chain.produce_blocks(block_count, payment_count).await;
        chain.skip_blocks(1, skipped_count).await;
    }
    chain.produce_blocks(2, 1).await;
    let range = fetch_stream_range(&chain).await;
    let earlier_ranges = Vec::from_iter(range.earlier_ranges.iter().map(|it| (it.first_sequence, it.last_sequence)));
    assert_eq!((earlier_ranges, range.first_sequence), (vec![(1, 2), (303, 303), (509, 648)], 650));
    let retained_sequences = [2, 3, 304, 600, 649, 700].map(|sequence| range.find_retained_sequence(sequence));
    assert_eq!(retained_sequences, [2, 303, 509, 600, 650, 700]);
}

#[tokio::test]
async fn raised_size_limit_refills_the_pruned_start_of_an_imported_store() {
    let mut source = ScriptedChain::start();
    source.produce_blocks(20, 20).await;
    let config = configure_sources(&[&source.address]);
    let (segment_bytes, max_receipt_bytes) = (2000.try_into().unwrap(), Some(20_000));
    let mut importer = ScriptedChain::start_with(GatewayConfig { segment_bytes, max_receipt_bytes, ..config });
    importer.skip_blocks(20, 20).await;
    importer.produce_blocks(1, 0).await;
    let last_id = importer.finalizations[19].0[0].receipts[0].id;
    let last_path = paths::fill_path(paths::PAYMENT_PROOF, last_id);
    let wait_for_import = async { while send_request(importer.build_get(&last_path)).await.is_err() {} };
    tokio::time::timeout(TIMEOUT, wait_for_import).await.unwrap();
    importer.wait_for_status(|status| status.first_receipt_height > Height(2)).await;
    importer.config.max_receipt_bytes = None;
    importer.restart_gateway().await;
    importer.produce_blocks(1, 0).await;
    wait_for_missing_ranges(&importer, &[]).await;
}

#[tokio::test]
async fn full_gateway_deletes_its_oldest_receipts_for_a_newer_gap() {
    let mut source = ScriptedChain::start();
    source.produce_blocks(13, 20).await;
    // Each block has a segment of its own, and about six fit.
    let (segment_bytes, max_receipt_bytes) = (2000.try_into().unwrap(), Some(20_000));
    let config = GatewayConfig { segment_bytes, max_receipt_bytes, ..configure_sources(&[&source.address]) };
    let mut importer = ScriptedChain::start_with(config);
    importer.produce_blocks(10, 20).await;
    importer.skip_blocks(3, 20).await;
    let pruned_height = list_missing_ranges(&importer.get_json(paths::STATUS).await)[0].1;
    for added_count in 4..12 {
        importer.produce_blocks(1, 20).await;
        // The import starts after the first block, and the executed store makes room for it at the second.
        let is_expected = |height| added_count == 4 || height == pruned_height + added_count;
        importer.wait_for_status(|it| matches!(list_missing_ranges(it)[..], [(1, end)] if is_expected(end))).await;
    }
}

#[tokio::test]
async fn import_passes_the_blocks_that_its_source_cannot_read() {
    // Each segment of the source holds four blocks.
    let mut source =
        ScriptedChain::start_with(GatewayConfig { segment_bytes: 10_000.try_into().unwrap(), ..Default::default() });
    source.produce_blocks(16, 20).await;
    let path = source.directory.path().join("receipts/000000000001.log");
    let (mut bytes, id) = (std::fs::read(&path).unwrap(), source.finalizations[5].0[0].receipts[19].id);
    let offset = bytes.windows(id.0.len()).position(|window| window == id.0).unwrap();
    bytes[offset] ^= 1;
    std::fs::write(path, bytes).unwrap();
    let mut importer = ScriptedChain::start_with(configure_sources(&[&source.address]));
    importer.skip_blocks(16, 20).await;
    importer.produce_blocks(1, 0).await;
    wait_for_missing_ranges(&importer, &[(6, 8)]).await;
}

#[tokio::test]
async fn import_takes_more_ranges_of_a_source_than_there_are_stores() {
    let mut source = ScriptedChain::start();
    for _ in 0..40 {
        source.skip_blocks(1, 1).await;
        source.produce_blocks(1, 1).await;
    }
    let mut importer = ScriptedChain::start_with(configure_sources(&[&source.address]));
    importer.skip_blocks(80, 1).await;
    importer.produce_blocks(1, 0).await;
    wait_for_missing_ranges(&importer, &Vec::from_iter((1..80).step_by(2).map(|height| (height, height)))).await;

    let mut complete = ScriptedChain::start();
    complete.produce_blocks(80, 1).await;
    importer.config = configure_sources(&[&complete.address]);
    importer.restart_gateway().await;
    importer.produce_blocks(1, 0).await;
    wait_for_missing_ranges(&importer, &[]).await;
}

#[tokio::test]
async fn source_that_never_completes_a_block_yields_to_the_next() {
    let mut honest = ScriptedChain::start();
    honest.produce_blocks(2, 1).await;
    let receipts = vec![honest.finalizations[0].0[0].receipts[0].clone()];
    let page = encode(&vec![ExportedBlock { height: Height(1), receipt_count: 1 << 20, receipts }]);
    let address = start_source(get(move || tokio::time::sleep(Duration::from_secs(1)).map(|()| page))).await;
    let mut importer = ScriptedChain::start_with(configure_sources(&[&address, &honest.address]));
    importer.skip_blocks(2, 1).await;
    importer.produce_blocks(1, 0).await;
    wait_for_missing_ranges(&importer, &[]).await;
}

#[tokio::test]
async fn open_subscription_reports_the_receipts_that_a_snapshot_has_skipped() {
    let mut chain = ScriptedChain::start();
    let mut subscriber = Subscriber::connect(&chain, get_lane_stream(1), 1).await;
    subscriber.assert_backlog(&[]).await;
    chain.skip_blocks(2, 1).await;
    chain.produce_blocks(1, 0).await;
    tokio::time::timeout(TIMEOUT, subscriber.assert_messages(&["error pruned"])).await.unwrap();
}

#[tokio::test]
async fn receipts_of_another_chain_are_refused() {
    let mut chain = ScriptedChain::start();
    chain.produce_blocks(2, 1).await;
    chain.stop_gateway().await;
    let mut genesis = Genesis::clone(&chain.genesis);
    genesis.parameters.genesis_time_ms += 3000;
    let assert_refused = || {
        let result = Gateway::open(chain.config.clone(), genesis.clone().into(), chain.directory.path());
        assert!(matches!(result, Err(GatewayError::ForeignReceipts(_))));
    };
    assert_refused();
    // Earlier releases wrote no such file.
    std::fs::remove_file(chain.directory.path().join("receipts/chain-id")).unwrap();
    assert_refused();
    // Only the node can refuse this document, after the gateway has opened its store.
    let genesis = Genesis { network_name: "other".into(), ..Genesis::clone(&chain.genesis) };
    Gateway::open(chain.config.clone(), genesis.into(), chain.directory.path()).unwrap().shut_down().await.unwrap();
    chain.start_gateway();
}

#[tokio::test]
async fn import_waits_for_the_older_headers_of_its_range() {
    let (mut source, mut importer) = (ScriptedChain::start(), ScriptedChain::start());
    source.produce_blocks(40, 0).await;
    importer.skip_blocks(40, 0).await;
    importer.produce_blocks(1, 0).await;
    // This node has no header yet, and gets them newest first.
    let mut joining = ScriptedChain::start();
    joining.stop_gateway().await;
    (importer.node, importer.config) = (joining.node.clone(), configure_sources(&[&source.address]));
    importer.restart_gateway().await;
    let blocks = source.finalizations.iter().map(|(blocks, _)| blocks[0].header.clone());
    let headers = Vec::from_iter([source.genesis.build_header()].into_iter().chain(blocks));
    for height in (1..=40).rev() {
        let mut frontier = MerkleFrontier::default();
        headers[..height].iter().for_each(|header| frontier.append(hash_history_leaf(&header.compute_hash())));
        joining.node.get_stores().history.insert_headers(&frontier, &headers[height..=height]).unwrap();
        importer.produce_blocks(1, 0).await;
        // An importer that does not wait has this long to start another store.
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    wait_for_missing_ranges(&importer, &[]).await;
    let stores = tilbury_storage::list_file_numbers(&importer.directory.path().join("receipts"), "imported").unwrap();
    assert_eq!(stores, [1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn receipts_that_are_being_imported_are_not_reported_as_pruned() {
    let mut source = ScriptedChain::start();
    source.produce_blocks(3, 1).await;
    let proxy = crate::lying_proxy::LyingProxy::start(&source.address, |_, answer| vec![answer]);
    proxy.set_paused(true);
    let mut chain = ScriptedChain::start_with(configure_sources(&[&proxy.address]));
    chain.skip_blocks(2, 1).await;
    chain.produce_blocks(1, 1).await;
    let paths = [format!("{}?from_sequence=1&", paths::RECEIPT_PROOFS), format!("{}?", paths::STREAM_RANGE)]
        .map(|prefix| format!("{prefix}address={}&lane=0", get_address(1)));
    for path in &paths {
        assert_eq!(chain.get_error_code(path).await, ErrorCode::NotCaughtUp);
    }
    proxy.set_paused(false);
    chain.wait_for_status(|status| status.missing_receipt_ranges.is_empty()).await;
    send_request(chain.build_get(&paths[0])).await.unwrap();
}

#[tokio::test]
async fn size_limit_below_two_default_segments_permits_an_import() {
    let mut source = ScriptedChain::start();
    source.produce_blocks(3, 1).await;
    let config = GatewayConfig { max_receipt_bytes: Some(500_000_000), ..configure_sources(&[&source.address]) };
    let mut chain = ScriptedChain::start_with(config);
    chain.skip_blocks(2, 1).await;
    chain.produce_blocks(1, 1).await;
    chain.wait_for_status(|status| status.missing_receipt_ranges.is_empty()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn receipts_that_the_size_limit_has_deleted_are_not_imported_again() {
    static EXPORT_COUNT: AtomicUsize = AtomicUsize::new(0);
    let mut source = ScriptedChain::start();
    source.produce_blocks(3, 300).await;
    let proxy = crate::lying_proxy::LyingProxy::start(&source.address, |_, answer| {
        EXPORT_COUNT.fetch_add(1, Ordering::Relaxed);
        vec![answer]
    });
    // One block fits the limit with two segments to spare, and two do not.
    let config = GatewayConfig { max_receipt_bytes: Some(72_000), ..configure_sources(&[&proxy.address]) };
    let mut chain = ScriptedChain::start_with(config);
    chain.produce_blocks(3, 300).await;
    let path = format!("{}?address={}&lane=0&from_sequence=1", paths::RECEIPT_PROOFS, get_address(1));
    let deadline = std::time::Instant::now() + TIMEOUT;
    while send_request(chain.build_get(&path)).await.err().map(|error| error.code) != Some(ErrorCode::Pruned) {
        assert!(std::time::Instant::now() < deadline && EXPORT_COUNT.load(Ordering::Relaxed) == 0);
        chain.produce_blocks(1, 0).await;
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    assert_eq!(EXPORT_COUNT.load(Ordering::Relaxed), 0);
}
