use std::time::Duration;

use tilbury_api::ReceiptStream;
use tilbury_client::{
    ClientError, GatewayConfigError, GatewayError, GatewayPool, QueryClient, QueryConfig, ReceiptsResult, StateFile,
    StateStore, StorageError, write_file_atomically,
};
use tilbury_light::{StateError, VerifyError};
use tilbury_types::fixtures::{FEE, INITIAL_BALANCE};
use tilbury_types::{Amount, AssetId, Term};

use tilbury_test_support::limit_time;
use tilbury_test_support::mock_chain::{INITIAL_TERM_COUNT, MockChain, PAGE_STEP_COUNT, build_transfer, get_address};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};

const SINGLE_ATTEMPT: QueryConfig = QueryConfig {
    response_timeout: tilbury_test_support::TEST_TIMEOUT,
    retry_timeout: Duration::ZERO,
    max_staleness: tilbury_test_support::TEST_TIMEOUT,
};

fn get_only_error<T: std::fmt::Debug>(result: Result<T, ClientError>) -> GatewayError {
    match result {
        Err(ClientError::Unavailable(mut errors)) if errors.len() == 1 => errors.remove(0).1,
        result => panic!("expected one gateway's error, got {result:?}"),
    }
}

/// Catches up through a gateway whose second page has `fault`, and resumes from the state file through an honest one.
async fn find_page_error(fault: Fault) -> GatewayError {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    chain.append_blocks(2);
    let path = directory.path().join("light.state");
    drop(StateFile::create(&path, &chain.create_client()).unwrap());
    let [lying_gateway, honest_gateway] = [fault, Fault::None].map(|fault| MockGateway::start(&chain, fault));
    let open_client = |gateway| {
        QueryClient::with_store(create_pool([gateway]), Box::new(StateFile::open(&path).unwrap()), SINGLE_ATTEMPT)
    };

    let error = get_only_error(open_client(&lying_gateway).unwrap().catch_up().await);
    let mut expected_state = chain.create_client();
    expected_state.verify_page(&chain.lock().build_page(Term(0)), tilbury_client::get_unix_time_ms()).unwrap();
    let mut client = open_client(&honest_gateway).unwrap();
    assert_eq!(client.get_light_client().to_bytes(), expected_state.to_bytes());

    client.catch_up().await.unwrap();
    assert_eq!(client.get_light_client().get_finalized_height(), chain.lock().get_finalized_height());
    assert_eq!(client.get_statistics().signature_check_count, INITIAL_TERM_COUNT as usize - PAGE_STEP_COUNT + 1);
    assert_eq!(client.get_statistics().round_trip_count, 3);
    error
}

#[tokio::test(start_paused = true)]
async fn refuses_reordered_dropped_and_replayed_steps() {
    for (fault, signer_term, known_term) in
        [(Fault::ReorderedSteps, 5, 4), (Fault::DroppedStep, 5, 4), (Fault::ReplayedPage, 0, 3)]
    {
        let expected = VerifyError::StepOutOfOrder { signer_term: Term(signer_term), known_term: Term(known_term) };
        assert_eq!(find_page_error(fault).await, GatewayError::InvalidProof(expected), "{fault:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn refuses_truncated_and_endless_pages() {
    assert!(matches!(find_page_error(Fault::TruncatedPage).await, GatewayError::InvalidProof(VerifyError::Decode(_))));
    assert_eq!(find_page_error(Fault::EmptyPages).await, GatewayError::InvalidProof(VerifyError::EmptyPage));
    assert_eq!(find_page_error(Fault::EndlessPage).await, GatewayError::Transport("length limit exceeded".into()));
}

#[tokio::test(start_paused = true)]
async fn one_call_passes_foreign_stale_and_lying_gateways() {
    let chain = MockChain::new();
    let stale_gateway = MockGateway::start(&chain.create_fork(), Fault::None);
    let chain = chain.start_blocks();
    // Another genesis time gives another chain ID.
    tokio::time::sleep(Duration::from_millis(1)).await;
    let foreign_chain = MockChain::start();
    let foreign_gateway = MockGateway::start(&foreign_chain, Fault::None);
    let create_client = |gateways: &[&MockGateway]| {
        QueryClient::new(create_pool(gateways.iter().copied()), chain.create_client(), SINGLE_ATTEMPT)
    };
    assert!(matches!(
        get_only_error(create_client(&[&foreign_gateway]).catch_up().await),
        GatewayError::ForeignChain { .. }
    ));
    assert!(matches!(get_only_error(create_client(&[&stale_gateway]).catch_up().await), GatewayError::Stale { .. }));

    let [lying_gateway, honest_gateway] =
        [Fault::ReplayedPage, Fault::None].map(|fault| MockGateway::start(&chain, fault));
    let minimum_height = chain.lock().get_finalized_height();
    let mut client = create_client(&[&foreign_gateway, &lying_gateway, &stale_gateway, &honest_gateway]);
    client.catch_up().await.unwrap();
    assert!(client.get_light_client().get_finalized_height() >= minimum_height);
}

#[tokio::test(start_paused = true)]
async fn proves_the_requested_account_or_its_absence() {
    let chain = MockChain::start();
    chain.execute_transfers([build_transfer(500, "")]);
    let gateways = [Fault::ForeignAccount, Fault::None].map(|fault| MockGateway::start(&chain, fault));
    let mut client = QueryClient::new(create_pool(&gateways), chain.create_client(), QueryConfig::default());
    let (account, _) = limit_time(client.fetch_settled_account(&get_address(0))).await.unwrap();
    assert_eq!(account.get_record().unwrap().get_balance(AssetId(0)), Amount(INITIAL_BALANCE.0 - 500 - FEE.0));
    assert_eq!(client.fetch_account(&get_address(3)).await.unwrap().0.get_record(), None);
}

#[tokio::test(start_paused = true)]
async fn settled_account_includes_a_receipt_that_has_only_a_commit_certificate() {
    let (chain, address) = (MockChain::new(), get_address(0));
    let transaction = chain.sign_transfer(build_transfer(1, ""), 60_000);
    chain.lock().queued_transactions.push(transaction);
    chain.append_blocks(1);
    let gateway = MockGateway::start(&chain, Fault::BlockAfterEachAccountProof);
    let config = QueryConfig { max_staleness: std::time::Duration::MAX, ..SINGLE_ATTEMPT };
    let mut client = QueryClient::new(create_pool([&gateway]), chain.create_client(), config);
    client.catch_up().await.unwrap();
    let (account, _) = limit_time(client.fetch_settled_account(&address)).await.unwrap();
    assert_eq!(account.get_record().unwrap().outgoing_sequence, 1);
}

#[tokio::test(start_paused = true)]
async fn cross_check_freezes_the_stored_state_on_a_fork() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let fork = chain.create_fork();
    chain.execute_transfers([build_transfer(1, "")]);
    fork.execute_transfers([build_transfer(2, "")]);
    let gateways = [&chain, &fork].map(|chain| MockGateway::start(chain, Fault::None));
    let path = directory.path().join("light.state");
    let store = Box::new(StateFile::create(&path, &chain.create_client()).unwrap());
    let mut client = QueryClient::with_store(create_pool(&gateways), store, SINGLE_ATTEMPT).unwrap();
    client.catch_up().await.unwrap();
    let error = client.cross_check_gateways().await.unwrap_err();
    assert!(matches!(error, ClientError::Unusable(VerifyError::ConflictDetected { .. })), "{error}");
    drop(client);

    let stored_client = StateFile::open(&path).unwrap().load_light_client().unwrap();
    let (conflict, height) = (stored_client.get_conflict().unwrap(), chain.lock().get_finalized_height());
    assert_eq!(&conflict.trusted.header, chain.lock().blocks.get_header(height));
    assert_eq!(&conflict.conflicting.header, fork.lock().blocks.get_header(height));
}

#[test]
fn state_file_is_never_replaced_or_read_when_damaged() {
    let (light_client, directory) = (MockChain::new().create_client(), tempfile::tempdir().unwrap());
    let path = directory.path().join("light.state");
    drop(StateFile::create(&path, &light_client).unwrap());
    let result = StateFile::create(&path, &light_client);
    assert!(matches!(result, Err(StorageError::Io { cause, .. }) if cause.kind() == std::io::ErrorKind::AlreadyExists));
    std::fs::write(&path, &light_client.to_bytes()[..100]).unwrap();
    assert!(matches!(
        StateFile::open(&path).unwrap().load_light_client(),
        Err(StorageError::State(StateError::Corrupt))
    ));
}

#[test]
fn atomic_write_follows_a_symbolic_link_and_replaces_only_regular_files() {
    let directory = tempfile::tempdir().unwrap();
    let [file_path, link_path, socket_path] = ["file", "link", "socket"].map(|name| directory.path().join(name));
    write_file_atomically(&file_path, b"old").unwrap();
    std::os::unix::fs::symlink(&file_path, &link_path).unwrap();
    write_file_atomically(&link_path, b"new").unwrap();
    assert_eq!(std::fs::read(&file_path).unwrap(), b"new");
    let _listener = std::os::unix::net::UnixListener::bind(&socket_path).unwrap();
    let error = write_file_atomically(&socket_path, b"new").unwrap_err();
    assert_eq!(error.to_string(), format!("{}: not a regular file", socket_path.display()));
}

#[test]
fn refuses_invalid_gateway_urls() {
    for url in [
        "",
        "127.0.0.1:0",
        "ws://127.0.0.1:0",
        "http://",
        "http://a b",
        "http://127.0.0.1:0/?a",
        "http://u:1/p@127.0.0.1:0",
    ] {
        assert_eq!(GatewayPool::new([url]).err(), Some(GatewayConfigError::InvalidUrl { position: 1 }));
    }
    assert_eq!(GatewayPool::new(Vec::<String>::new()).err(), Some(GatewayConfigError::NoGateways));
}

/// The page of receipts needs validator sets that the client lacks.
#[tokio::test(start_paused = true)]
async fn stall_fails_a_current_query_and_no_page_of_receipts() {
    let chain = MockChain::new();
    chain.execute_transfers([build_transfer(1, "A")]);
    tilbury_test_support::wait_until(|| {
        tilbury_client::get_unix_time_ms() > chain.lock().get_finalized_time_ms() + 200
    })
    .await;
    let (gateway, config) =
        (MockGateway::start(&chain, Fault::None), QueryConfig { max_staleness: Duration::ZERO, ..SINGLE_ATTEMPT });
    let create_client = || QueryClient::new(create_pool([&gateway]), chain.create_client(), config);
    assert!(matches!(get_only_error(create_client().catch_up().await), GatewayError::Stale { .. }));
    assert!(matches!(get_only_error(create_client().fetch_account(&get_address(0)).await), GatewayError::Stale { .. }));
    let result = create_client().fetch_receipts(ReceiptStream::Outgoing { address: get_address(0) }, 1, None).await;
    assert!(matches!(&result, Ok(ReceiptsResult::Page(page)) if page.len() == 1), "{result:?}");
}
