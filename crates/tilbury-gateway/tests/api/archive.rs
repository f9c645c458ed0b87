//! Receipts that only the archive has, and archives that fail.

use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use futures_util::SinkExt;
use serde_json::Value;
use tempfile::TempDir;
use tilbury_api::{
    ErrorCode, LookupRequest, MultiplexedRequest, ServerMessage, Status, StreamRange, StreamStart, TransactionState,
    paths,
};
use tilbury_gateway::{ArchiveStoreConfig, GatewayConfig};
use tilbury_types::{Height, ResultCode, TransactionId, decode, encode};
use tokio_tungstenite::tungstenite::Message;

use crate::scripted_chain::{ScriptedChain, TIMEOUT, create_directory, get_address, get_lane_stream, send_request};
use crate::subscriber::{Subscriber, open_socket, receive_bytes};

/// Returns a configuration that retains only the last few blocks.
fn configure_archive(archive_store: ArchiveStoreConfig) -> GatewayConfig {
    let (archive_store, listen_address) = (Some(archive_store), ([127, 0, 0, 1], 0).into());
    GatewayConfig { archive_store, listen_address, receipt_retention_s: NonZeroU64::new(12), ..Default::default() }
}

pub(crate) fn configure_directory(directory: &TempDir, is_read_only: bool) -> GatewayConfig {
    let url = directory.path().to_str().unwrap().into();
    configure_archive(ArchiveStoreConfig { url, is_read_only, ..Default::default() })
}

pub(crate) fn list_objects(directory: &Path, name_part: &str) -> Vec<PathBuf> {
    let paths = walkdir::WalkDir::new(directory).into_iter().filter_map(|entry| Some(entry.ok()?.into_path()));
    paths
        .filter(|path| path.is_file() && path.to_str().is_some_and(|it| it.contains(name_part) && !it.contains('#')))
        .collect()
}

pub(crate) async fn wait_for_objects(directory: &Path, name_part: &str, count: usize) {
    let deadline = Instant::now() + TIMEOUT;
    while list_objects(directory, name_part).len() < count {
        assert!(Instant::now() < deadline, "{:?}", list_objects(directory, ""));
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

/// Returns the first height whose receipts are on the gateway's own disk.
pub(crate) async fn fetch_first_stored_height(chain: &ScriptedChain) -> u64 {
    let path = format!("{}?from_height=1", paths::RECEIPT_EXPORT);
    chain.get_binary::<Vec<tilbury_api::ExportedBlock>>(&path).await[0].height.0
}

/// Starts a gateway that has archived and pruned 128 blocks of three payments.
async fn start_pruned_chain(directory: &TempDir) -> ScriptedChain {
    let mut chain = ScriptedChain::start_with(configure_directory(directory, false));
    chain.produce_blocks(128, 3).await;
    wait_for_objects(directory.path(), "receipts/catalog", 2).await;
    wait_for_pruning(&mut chain, 120).await;
    chain
}

/// Produces empty blocks until the gateway has deleted its receipts of `height`.
pub(crate) async fn wait_for_pruning(chain: &mut ScriptedChain, height: u64) {
    let (deadline, path) = (Instant::now() + TIMEOUT, format!("{}?from_height={height}", paths::RECEIPT_EXPORT));
    // Without the rising delay, the blocks would outrun the uploader, whose thread has a low priority.
    let mut delay = Duration::ZERO;
    while height > chain.finalizations.len() as u64
        || chain.get_binary::<Vec<tilbury_api::ExportedBlock>>(&path).await[0].height.0 == height
    {
        assert!(Instant::now() < deadline, "the receipts of height {height} are not pruned");
        chain.produce_blocks(1, 0).await;
        delay += Duration::from_millis(1);
        tokio::time::sleep(delay).await;
    }
}

pub(crate) async fn assert_first_receipt_is_served(chain: &ScriptedChain) {
    for path in list_first_receipt_paths(chain) {
        complete_request(chain, &path).await.expect(&path);
    }
}

async fn assert_archive_is_unreadable(chain: &ScriptedChain) {
    let paths = list_first_receipt_paths(chain);
    let results = futures_util::future::join_all(paths.iter().map(|path| complete_request(chain, path))).await;
    assert_eq!(Vec::from_iter(results.into_iter().map(Result::err)), [Some(ErrorCode::Internal); 4]);
}

/// Returns the first answer at `path` other than `overloaded`, which reports a search that has exceeded its 3 s.
async fn complete_request(chain: &ScriptedChain, path: &str) -> Result<Vec<u8>, ErrorCode> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match send_request(chain.build_get(path)).await.map_err(|error| error.code) {
            Err(ErrorCode::Overloaded) if Instant::now() < deadline => {}
            result => return result,
        }
    }
}

fn get_receipt_id(chain: &ScriptedChain, height: usize) -> TransactionId {
    chain.finalizations[height - 1].0[0].receipts[0].id
}

fn format_range_path() -> String {
    format!("{}?address={}&lane=0", paths::STREAM_RANGE, get_address(1))
}

/// Returns the requests that need the first receipt of `chain`.
fn list_first_receipt_paths(chain: &ScriptedChain) -> [String; 4] {
    let [status, proof] =
        [paths::TRANSACTION, paths::PAYMENT_PROOF].map(|it| paths::fill_path(it, get_receipt_id(chain, 1)));
    let page = format!("{}?address={}&lane=0&from_sequence=1", paths::RECEIPT_PROOFS, get_address(1));
    [status, proof, page, format_range_path()]
}

async fn fetch_error_codes(chain: &ScriptedChain) -> Vec<ErrorCode> {
    futures_util::future::join_all(list_first_receipt_paths(chain).iter().map(|path| chain.get_error_code(path))).await
}

#[tokio::test]
async fn pruned_receipts_are_served_from_the_archive() {
    let directory = create_directory();
    let mut chain = start_pruned_chain(&directory).await;
    chain.produce_blocks(2, 3).await;
    chain.produce_blocks(1, 0).await;
    assert_eq!(chain.get_json::<Status>(paths::STATUS).await.missing_receipt_ranges, []);
    Subscriber::connect(&chain, get_lane_stream(1), 1).await.verify_through(390).await;
    let range: StreamRange = chain.get_json(&format_range_path()).await;
    assert_eq!((range.first_sequence, range.last_sequence, range.earlier_ranges.len()), (1, 390, 0));
    let id = get_receipt_id(&chain, 70);
    assert_eq!(chain.get_json::<Value>(&paths::fill_path(paths::TRANSACTION, id)).await["height"], 70);
    let absent_path = paths::fill_path(paths::PAYMENT_PROOF, TransactionId::ZERO);
    assert_eq!(chain.get_error_code(&absent_path).await, ErrorCode::NotFound);

    let look_up = async |from_height, ids| {
        let body = encode(&LookupRequest { from_height: Height(from_height), ids });
        let response = send_request(chain.build_binary_post(paths::TRANSACTION_LOOKUP, body)).await;
        response.map(|bytes| decode::<Vec<TransactionState>>(&bytes).unwrap()).map_err(|error| error.code)
    };
    let expected =
        vec![TransactionState::Unknown, TransactionState::Final { height: Height(70), code: ResultCode::SUCCESS }];
    assert_eq!(look_up(0, vec![TransactionId::ZERO, id]).await, Ok(expected));
    assert_eq!(look_up(0, vec![id; 33]).await, Err(ErrorCode::RequestTooLarge));
    assert_eq!(look_up(129, vec![TransactionId::ZERO; 33]).await, Ok(vec![TransactionState::Unknown; 33]));
}

/// A replaced index gives the same miss as an absent receipt.
#[tokio::test]
async fn denial_names_no_height_that_only_the_archive_has() {
    let directory = create_directory();
    let chain = start_pruned_chain(&directory).await;
    let [proof_path, status_path] =
        [paths::PAYMENT_PROOF, paths::TRANSACTION].map(|path| paths::fill_path(path, TransactionId::ZERO));
    let denial = send_request(chain.build_get(&proof_path)).await.unwrap_err();
    assert!(denial.searched_heights.is_some_and(|heights| heights.first_height > Height(120)), "{denial:?}");

    let response = chain.build_get(&status_path).send().await.unwrap();
    let heights = response.headers()[tilbury_api::SEARCHED_HEIGHTS_HEADER].to_str().unwrap();
    let first_height: u64 = heights.split_once('-').unwrap().0.parse().unwrap();
    assert!(first_height > 120, "{heights}");
}

#[tokio::test]
async fn new_gateway_imports_the_archived_receipts_whose_keys_can_be_in_force() {
    let directory = create_directory();
    let mut source =
        ScriptedChain::start_with(GatewayConfig { archive: true, ..configure_directory(&directory, false) });
    source.produce_blocks(70, 1).await;
    wait_for_objects(directory.path(), "receipts/catalog", 1).await;
    let mut chain = ScriptedChain::start();
    chain.skip_blocks(70, 1).await;
    let receipt_sources = vec![format!("http://{}", source.address)];
    chain.config = GatewayConfig { archive: true, receipt_sources, ..configure_directory(&directory, true) };
    chain.restart_gateway().await;
    chain.produce_blocks(2, 1).await;
    chain.wait_for_status(|status| status.missing_receipt_ranges.is_empty()).await;
    assert_eq!(fetch_first_stored_height(&chain).await, 1);
    Subscriber::connect(&chain, get_lane_stream(1), 1).await.verify_through(72).await;
}

#[tokio::test]
async fn uploader_with_a_short_retention_imports_and_uploads_what_the_archive_lacks() {
    let (directory, mut source) = (create_directory(), ScriptedChain::start());
    source.produce_blocks(128, 1).await;
    let receipt_sources = vec![format!("http://{}", source.address)];
    let mut chain =
        ScriptedChain::start_with(GatewayConfig { receipt_sources, ..configure_directory(&directory, false) });
    chain.skip_blocks(128, 1).await;
    chain.produce_blocks(64, 1).await;
    let deadline = Instant::now() + TIMEOUT;
    while list_objects(directory.path(), "receipts/catalog/0000/0/0/0/0.complete").is_empty() {
        assert!(Instant::now() < deadline, "{:?}", list_objects(directory.path(), "receipts/catalog"));
        chain.produce_blocks(1, 0).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert_first_receipt_is_served(&chain).await;
}

#[test]
fn uploader_with_a_short_retention_prefers_as_many_blocks_to_a_snapshot_as_by_default() {
    let (directory, genesis) = (create_directory(), ScriptedChain::start().genesis.clone());
    let get_window_ms = |config| {
        let data_directory = create_directory();
        let gateway = tilbury_gateway::Gateway::open(config, genesis.clone(), data_directory.path()).unwrap();
        gateway.create_role().receipt_retention_ms
    };
    let default_ms = get_window_ms(GatewayConfig { listen_address: ([127, 0, 0, 1], 0).into(), ..Default::default() });
    assert_eq!([false, true].map(|it| get_window_ms(configure_directory(&directory, it))), [default_ms, 12_000]);
}

/// Follows the runbook's "Full or failing disk" for each file of `receipts/` that has no receipts.
#[tokio::test]
async fn oldest_receipt_is_served_after_the_deletion_of_any_derived_file() {
    let directory = create_directory();
    let mut chain = start_pruned_chain(&directory).await;
    for name in ["chain-id", "block-hashes", "segment-lengths", "archived-spans", "archive-id", "index/secret"] {
        chain.stop_gateway().await;
        std::fs::remove_file(chain.directory.path().join("receipts").join(name)).expect(name);
        chain.start_gateway();
        chain.produce_blocks(1, 0).await;
        let path = paths::fill_path(paths::PAYMENT_PROOF, get_receipt_id(&chain, 1));
        let deadline = Instant::now() + TIMEOUT;
        // The index is rebuilt in the background.
        while let Err(code) = complete_request(&chain, &path).await {
            assert!(code == ErrorCode::NotCaughtUp && Instant::now() < deadline, "{name}: {code}");
        }
    }
}

#[tokio::test]
async fn damaged_or_lost_archive_denies_no_receipt() {
    let directory = create_directory();
    let mut chain = start_pruned_chain(&directory).await;
    for path in list_objects(directory.path(), "receipts/index") {
        std::fs::write(&path, vec![0; path.metadata().unwrap().len() as usize]).unwrap();
    }
    assert_archive_is_unreadable(&chain).await;
    std::fs::remove_file(list_objects(directory.path(), "receipts/catalog").iter().min().unwrap()).unwrap();
    // The upload of the next segment follows a listing.
    chain.produce_blocks(64, 0).await;
    wait_for_objects(directory.path(), "receipts/catalog", 2).await;
    assert_archive_is_unreadable(&chain).await;
    chain.restart_gateway().await;
    chain.produce_blocks(1, 0).await;
    assert_archive_is_unreadable(&chain).await;
}

#[tokio::test]
async fn unmounted_archive_gets_no_uploads_and_denies_no_receipt() {
    let (directory, volume) = (create_directory(), create_directory());
    let mut chain = start_pruned_chain(&directory).await;
    wait_for_objects(directory.path(), "blocks/catalog", 2).await;
    let (chain_directory, hidden_directory) =
        (directory.path().read_dir().unwrap().next().unwrap().unwrap().path(), volume.path().join("chain"));
    std::fs::rename(&chain_directory, &hidden_directory).unwrap();
    for _ in 0..2 {
        chain.produce_blocks(96, 1).await;
        assert_archive_is_unreadable(&chain).await;
        chain.restart_gateway().await;
    }
    assert_eq!(list_objects(directory.path(), "").len(), 0);
    std::fs::rename(&hidden_directory, &chain_directory).unwrap();
    chain.produce_blocks(32, 0).await;
    wait_for_objects(directory.path(), "receipts/catalog", 5).await;
}

#[tokio::test]
async fn silent_archive_delays_no_payment_and_loses_no_receipt() {
    let (listener, credentials) =
        (std::net::TcpListener::bind("127.0.0.1:0").unwrap(), tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&credentials, "id:secret").unwrap();
    let mut chain = ScriptedChain::start_with(configure_archive(ArchiveStoreConfig {
        url: "s3://records".into(),
        endpoint: Some(format!("http://{}", listener.local_addr().unwrap())),
        credentials_file: Some(credentials.path().into()),
        ..Default::default()
    }));
    chain.skip_blocks(2, 1).await;
    chain.produce_blocks(70, 1).await;
    assert_eq!(fetch_first_stored_height(&chain).await, 3);
    assert_eq!(fetch_error_codes(&chain).await, [ErrorCode::Overloaded; 4]);

    let (transactions, mut subscriber) =
        (chain.sign_payments(1), Subscriber::connect(&chain, get_lane_stream(1), 3).await);
    let path = paths::fill_path(paths::PAYMENT_PROOF, chain.get_id(&transactions[0]));
    let mut poll = tokio::spawn(send_request(chain.build_get(&path)));
    assert!(tokio::time::timeout(Duration::from_millis(100), &mut poll).await.is_err());
    chain.execute_block(&transactions).await;
    chain.finalize_blocks(1).await;
    assert_eq!(poll.await.unwrap().unwrap(), send_request(chain.build_get(&path)).await.unwrap());
    subscriber.verify_through(73).await;
}

#[tokio::test]
async fn default_archive_is_a_directory_whose_indexes_are_merged() {
    let mut chain = ScriptedChain::start();
    chain.produce_blocks(1024, 0).await;
    wait_for_objects(&chain.directory.path().join("archive"), "/catalog/0000/0/0/0.complete", 2).await;
}

#[tokio::test]
async fn large_directory_keeps_growing_while_its_disk_has_space() {
    let directory = create_directory();
    let statistics = rustix::fs::statvfs(directory.path()).unwrap();
    let sparse_file = std::fs::File::create(directory.path().join("earlier-objects")).unwrap();
    sparse_file.set_len(statistics.f_blocks * statistics.f_frsize / 8).unwrap();
    assert_first_receipt_is_served(&start_pruned_chain(&directory).await).await;
}

#[tokio::test]
async fn retention_limit_keeps_an_existing_default_archive() {
    let mut chain = ScriptedChain::start();
    let directory = chain.directory.path().join("archive");
    chain.produce_blocks(64, 1).await;
    wait_for_objects(&directory, "receipts/catalog", 1).await;
    (chain.config.max_receipt_bytes, chain.config.receipt_retention_s) = (Some(1 << 30), NonZeroU64::new(12));
    chain.restart_gateway().await;
    chain.produce_blocks(64, 1).await;
    wait_for_pruning(&mut chain, 64).await;
    assert_first_receipt_is_served(&chain).await;
    wait_for_objects(&directory, "receipts/catalog", 2).await;
}

#[tokio::test]
async fn uploads_of_a_new_gateway_do_not_turn_a_mount_point_into_the_archive() {
    let (directory, volume) = (create_directory(), create_directory());
    let mut chain = start_pruned_chain(&directory).await;
    let outage_height = chain.finalizations.len() as u64 + 1;
    chain.stop_gateway().await;
    let chain_directory = directory.path().read_dir().unwrap().next().unwrap().unwrap().path();
    std::fs::rename(&chain_directory, volume.path().join("archive")).unwrap();
    let mut new_chain = ScriptedChain::start_with(configure_directory(&directory, false));
    new_chain.produce_blocks(96, 3).await;
    wait_for_objects(directory.path(), "receipts/catalog", 1).await;
    new_chain.stop_gateway().await;

    chain.start_gateway();
    chain.produce_blocks(128, 1).await;
    assert!(fetch_first_stored_height(&chain).await <= outage_height);
    assert_eq!(list_objects(directory.path(), "receipts/catalog").len(), 1);
    std::fs::rename(&chain_directory, volume.path().join("hidden")).unwrap();
    std::fs::rename(volume.path().join("archive"), &chain_directory).unwrap();
    wait_for_pruning(&mut chain, outage_height + 64).await;
    Subscriber::connect(&chain, get_lane_stream(1), 1).await.verify_through(512).await;
    // The new gateway adopts the older archive, and so prunes its second segment.
    new_chain.start_gateway();
    new_chain.produce_blocks(32, 3).await;
    wait_for_pruning(&mut new_chain, 100).await;
}

#[tokio::test]
async fn both_gateways_upload_after_their_default_archives_are_merged() {
    for order in [[0, 1], [1, 0]] {
        let (directory, mut chains) = (create_directory(), Vec::new());
        for _ in order {
            let mut chain = ScriptedChain::start();
            chain.produce_blocks(64, 1).await;
            wait_for_objects(&chain.directory.path().join("archive"), "/catalog/", 2).await;
            wait_for_objects(&chain.directory.path().join("receipts"), "archived-spans", 1).await;
            chain.stop_gateway().await;
            chains.push(chain);
        }
        for source in order.map(|index| chains[index].directory.path().join("archive")) {
            for path in list_objects(&source, "") {
                let destination = directory.path().join(path.strip_prefix(&source).unwrap());
                std::fs::create_dir_all(destination.parent().unwrap()).unwrap();
                std::fs::copy(&path, destination).unwrap();
            }
        }
        for mut chain in chains {
            let segment_count = list_objects(directory.path(), "receipts/catalog").len();
            chain.config = configure_directory(&directory, false);
            chain.start_gateway();
            chain.produce_blocks(64 * (segment_count as u64 + 1) - chain.finalizations.len() as u64, 0).await;
            wait_for_objects(directory.path(), "receipts/catalog", segment_count + 1).await;
            assert_first_receipt_is_served(&chain).await;
        }
    }
}

#[tokio::test]
async fn gateway_starts_without_the_directory_of_a_known_archive() {
    let (directory, volume) = (create_directory(), create_directory());
    let mut chain = start_pruned_chain(&directory).await;
    chain.stop_gateway().await;
    std::fs::rename(directory.path(), volume.path().join("archive")).unwrap();
    chain.start_gateway();
    chain.produce_blocks(1, 1).await;
    assert_archive_is_unreadable(&chain).await;
    assert!(!directory.path().exists());
    std::fs::rename(volume.path().join("archive"), directory.path()).unwrap();
    assert_first_receipt_is_served(&chain).await;
}

#[tokio::test]
async fn read_only_gateway_retains_what_the_archive_lacks() {
    let directory = create_directory();
    let mut chain = ScriptedChain::start_with(configure_directory(&directory, true));
    chain.produce_blocks(80, 1).await;
    assert_first_receipt_is_served(&chain).await;
}

#[tokio::test]
async fn heights_that_are_lost_during_an_outage_of_the_archive_are_not_denied() {
    let directory = create_directory();
    let mut chain = ScriptedChain::start_with(configure_directory(&directory, true));
    chain.skip_blocks(1, 0).await;
    chain.produce_blocks(1, 0).await;
    // This denial follows a listing.
    let absent_path = paths::fill_path(paths::PAYMENT_PROOF, TransactionId::ZERO);
    assert_eq!(chain.get_error_code(&absent_path).await, ErrorCode::NotFound);
    // No listing can pass through a file.
    std::fs::write(directory.path().join(chain.genesis.compute_chain_id().to_string()), "").unwrap();
    chain.skip_blocks(2, 1).await;
    chain.produce_blocks(1, 1).await;
    chain.finalizations.drain(..2);
    let codes = fetch_error_codes(&chain).await;
    assert!(codes.iter().all(|code| code.is_retryable()), "{codes:?}");
}

#[tokio::test]
async fn unreadable_backlog_stops_no_other_stream() {
    let directory = create_directory();
    let mut chain = start_pruned_chain(&directory).await;
    list_objects(directory.path(), "receipts/data").iter().for_each(|path| std::fs::write(path, "").unwrap());
    assert_other_stream_is_delivered(&mut chain).await;
}

/// Subscribes to account 1, whose backlog is unavailable, and to account 2, and awaits a new payment to the latter.
pub(crate) async fn assert_other_stream_is_delivered(chain: &mut ScriptedChain) {
    let path = format!("{}?term=0&height=0&heartbeat_ms=100", paths::MULTIPLEXED_SUBSCRIPTION);
    let mut socket = open_socket(chain, &path).await.unwrap();
    let request = MultiplexedRequest::Add([1, 2].map(get_address).map(StreamStart::AllLanes).into());
    socket.send(Message::binary(encode(&request))).await.unwrap();
    let mut heartbeat_count = 0;
    loop {
        match decode(&receive_bytes(&mut socket).await).unwrap() {
            ServerMessage::Error(error) => panic!("{error}"),
            ServerMessage::Payment(_) => break,
            ServerMessage::Heartbeat { .. } => heartbeat_count += 1,
            _ => continue,
        }
        assert!(heartbeat_count < 600, "the new payment has not arrived");
        if heartbeat_count == 10 {
            let transaction = chain.sign_transfer(0, 2, 1, "");
            chain.execute_block(&[transaction]).await;
            chain.finalize_blocks(1).await;
        }
    }
}

/// Starts a gateway that has pruned 189 payments, of whose three segments only the last is complete.
async fn start_chain_with_gaps(directory: &TempDir) -> ScriptedChain {
    let mut chain = ScriptedChain::start_with(configure_directory(directory, false));
    chain.skip_blocks(1, 0).await;
    chain.produce_blocks(69, 1).await;
    chain.skip_blocks(2, 0).await;
    chain.produce_blocks(120, 1).await;
    wait_for_pruning(&mut chain, 160).await;
    chain
}

/// Follows the runbook's "Back up and restore", for a gateway that has lost `receipts/` and has an unarchived store again.
#[tokio::test]
async fn unarchived_receipts_are_restored_under_an_unused_number() {
    let (directory, backup) = (create_directory(), create_directory());
    let mut chain = start_chain_with_gaps(&directory).await;
    let receipt_directory = chain.directory.path().join("receipts");
    let get_store_path = |number| tilbury_storage::get_numbered_path(&receipt_directory, number, "unarchived");
    chain.stop_gateway().await;
    std::fs::rename(get_store_path(0), backup.path().join("store")).unwrap();
    std::fs::remove_dir_all(&receipt_directory).unwrap();
    chain.start_gateway();
    // The new payment is the last block of an incomplete segment, and the next segment is archived.
    let height = (chain.finalizations.len() + 2).next_multiple_of(64);
    chain.skip_blocks((height - 1 - chain.finalizations.len()) as u64, 0).await;
    chain.produce_blocks(1, 1).await;
    chain.produce_blocks(64, 0).await;
    wait_for_pruning(&mut chain, height as u64 + 32).await;
    let [first_path, new_path] =
        [2, height].map(|it| paths::fill_path(paths::PAYMENT_PROOF, get_receipt_id(&chain, it)));
    assert_eq!(complete_request(&chain, &first_path).await, Err(ErrorCode::NotFound));

    chain.stop_gateway().await;
    assert!(get_store_path(0).exists());
    std::fs::rename(backup.path().join("store"), get_store_path(1)).unwrap();
    chain.start_gateway();
    chain.produce_blocks(1, 0).await;
    for path in [first_path, new_path] {
        complete_request(&chain, &path).await.unwrap();
    }
    Subscriber::connect(&chain, get_lane_stream(1), 1).await.verify_through(190).await;
}

#[tokio::test]
async fn receipts_of_incomplete_segments_outlast_the_pruning_of_later_ones() {
    let directory = create_directory();
    let mut chain = start_chain_with_gaps(&directory).await;
    for _ in 0..2 {
        for height in [2, 70, 73, 128, 129] {
            let path = paths::fill_path(paths::PAYMENT_PROOF, get_receipt_id(&chain, height));
            complete_request(&chain, &path).await.unwrap_or_else(|code| panic!("height {height}: {code}"));
        }
        Subscriber::connect(&chain, get_lane_stream(1), 1).await.verify_through(189).await;
        let range: StreamRange = chain.get_json(&format_range_path()).await;
        assert_eq!((range.first_sequence, range.last_sequence), (1, 189));
        chain.restart_gateway().await;
        chain.produce_blocks(1, 0).await;
    }
}

#[tokio::test]
async fn only_a_configured_size_limit_deletes_an_incomplete_segment() {
    let directory = create_directory();
    let config = GatewayConfig { max_receipt_bytes: Some(1 << 18), ..configure_directory(&directory, false) };
    let mut chain = ScriptedChain::start_with(config);
    chain.skip_blocks(1, 0).await;
    chain.produce_blocks(127, 1).await;
    wait_for_objects(directory.path(), "receipts/catalog", 1).await;
    chain.produce_blocks(32, 0).await;
    assert_eq!(fetch_first_stored_height(&chain).await, 2);
    chain.produce_blocks(32, 100).await;
    wait_for_pruning(&mut chain, 128).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn listing_that_lags_behind_the_uploads_causes_no_loop_of_requests() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (credentials, endpoint) =
        (tempfile::NamedTempFile::new().unwrap(), format!("http://{}", listener.local_addr().unwrap()));
    std::fs::write(&credentials, "id:secret").unwrap();
    // Every object exists, and no listing has it.
    let (counter, mut head_count) = tokio::sync::watch::channel(0);
    let answer_request = async move |method: axum::http::Method, uri: axum::http::Uri| {
        counter.send_modify(|count| *count += usize::from(method == "HEAD"));
        let body = if uri.query().is_some() { b"<ListBucketResult/>".to_vec() } else { vec![0; 24] };
        ([("etag", "1"), ("last-modified", "Fri, 01 Jan 2027 00:00:00 GMT")], body)
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer_request)).into_future());
    let mut chain = ScriptedChain::start_with(configure_archive(ArchiveStoreConfig {
        url: "s3://records".into(),
        endpoint: Some(endpoint),
        credentials_file: Some(credentials.path().into()),
        ..Default::default()
    }));
    chain.produce_blocks(64, 0).await;
    tokio::time::timeout(TIMEOUT, head_count.wait_for(|count| *count > 0)).await.unwrap().unwrap();
    assert!(tokio::time::timeout(Duration::from_secs(2), head_count.wait_for(|count| *count > 20)).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn upload_that_hangs_delays_no_denial() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (credentials, endpoint) =
        (tempfile::NamedTempFile::new().unwrap(), format!("http://{}", listener.local_addr().unwrap()));
    std::fs::write(&credentials, "id:secret").unwrap();
    // The archive is empty, and answers no request for a segment of receipts.
    let (reporter, mut is_uploading) = tokio::sync::watch::channel(false);
    let answer_request = async move |uri: axum::http::Uri| {
        if uri.path().contains("/receipts/") {
            reporter.send_replace(true);
            std::future::pending::<()>().await;
        }
        let body = if uri.query().is_some() { b"<ListBucketResult/>".to_vec() } else { vec![0; 24] };
        ([("etag", "1"), ("last-modified", "Fri, 01 Jan 2027 00:00:00 GMT")], body)
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer_request)).into_future());
    let mut chain = ScriptedChain::start_with(configure_archive(ArchiveStoreConfig {
        url: "s3://records".into(),
        endpoint: Some(endpoint),
        credentials_file: Some(credentials.path().into()),
        ..Default::default()
    }));
    chain.produce_blocks(64, 0).await;
    tokio::time::timeout(TIMEOUT, is_uploading.wait_for(|it| *it)).await.unwrap().unwrap();
    chain.skip_blocks(1, 0).await;
    chain.produce_blocks(1, 0).await;
    let absent_path = paths::fill_path(paths::PAYMENT_PROOF, TransactionId::ZERO);
    assert_eq!(chain.get_error_code(&absent_path).await, ErrorCode::NotFound);
}
