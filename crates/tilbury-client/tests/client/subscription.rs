use std::sync::Arc;
use std::time::Duration;

use tilbury_api::{FinalityMode, ReceiptStream};
use tilbury_client::{
    ClientError, EventKind, GatewayError, GatewayPool, QueryClient, Subscription, SubscriptionConfig,
};
use tilbury_light::{LightClient, VerifyError};
use tilbury_types::{Lane, Term, Transfer};

use tilbury_test_support::limit_time;
use tilbury_test_support::mock_chain::{MockChain, build_transfer, get_address};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};

pub(crate) fn subscribe_lane(
    pool: GatewayPool,
    client: LightClient,
    next_sequence: u64,
    config: SubscriptionConfig,
) -> Subscription {
    let stream = ReceiptStream::Incoming { address: get_address(1), lane: Lane(0) };
    Subscription::new(pool, client, stream, next_sequence, config)
}

/// Returns the amounts and the gateway errors up to the next successful audit.
pub(crate) async fn receive_until_audit(subscription: &mut Subscription) -> (Vec<u64>, Vec<GatewayError>) {
    let (mut amounts, mut errors) = (Vec::new(), Vec::new());
    limit_time(async {
        loop {
            match subscription.receive_event().await.unwrap().kind {
                EventKind::Receipts(verified) => {
                    amounts.extend(
                        verified.get_receipts().iter().map(|receipt| receipt.get_payment().unwrap().0.amount.0),
                    );
                }
                EventKind::Disconnected(error) => errors.push(error),
                EventKind::Audited(_) => return (amounts, errors),
                _ => {}
            }
        }
    })
    .await
}

/// Returns a chain on which account 1 has received the amounts 1 to 4, and account 2 has two payments.
fn start_chain_with_payments() -> MockChain {
    let chain = MockChain::start();
    let foreign_transfer = Transfer { recipient: get_address(2), ..build_transfer(9, "") };
    chain.execute_transfers([build_transfer(1, ""), foreign_transfer.clone(), build_transfer(2, ""), foreign_transfer]);
    chain.execute_transfers([build_transfer(3, ""), build_transfer(4, "")]);
    chain
}

/// Subscribes from sequence number 2 to `first_gateway`, and checks that an honest gateway completes the stream.
async fn find_first_error(chain: &MockChain, first_gateway: MockGateway) -> GatewayError {
    let honest_gateway = MockGateway::start(chain, Fault::None);
    let pool = create_pool([&first_gateway, &honest_gateway]);
    let (amounts, errors) =
        receive_until_audit(&mut subscribe_lane(pool, chain.create_client(), 2, Default::default())).await;
    assert_eq!(amounts, [2, 3, 4]);
    errors.into_iter().next().expect("the first gateway fails")
}

async fn find_error_for(fault: Fault) -> GatewayError {
    let chain = start_chain_with_payments();
    find_first_error(&chain, MockGateway::start(&chain, fault)).await
}

#[tokio::test(start_paused = true)]
async fn detects_skipped_repeated_and_withheld_payments() {
    let expected_sequence = 2;
    assert_eq!(
        find_error_for(Fault::SkippedReceipt).await,
        GatewayError::OutOfSequence { sequence: 3, expected_sequence }
    );
    assert_eq!(
        find_error_for(Fault::RepeatedReceipt).await,
        GatewayError::OutOfSequence { sequence: 1, expected_sequence }
    );
    assert_eq!(
        find_error_for(Fault::WithheldReceipts).await,
        GatewayError::Withheld { proven_sequence: 4, next_sequence: 2 }
    );
}

#[tokio::test(start_paused = true)]
async fn refuses_forged_and_foreign_receipts() {
    assert_eq!(
        find_error_for(Fault::ForgedAmount).await,
        GatewayError::InvalidProof(VerifyError::ReceiptMismatch { index: 2 })
    );
    assert!(matches!(find_error_for(Fault::ForeignAccount).await, GatewayError::ForeignReceipt(_)));
    assert!(matches!(find_error_for(Fault::MalformedMessages).await, GatewayError::Malformed(_)));
}

#[tokio::test(start_paused = true)]
async fn refuses_manipulated_catch_up_messages() {
    let step_error = |signer_term, known_term| {
        GatewayError::InvalidProof(VerifyError::StepOutOfOrder {
            signer_term: Term(signer_term),
            known_term: Term(known_term),
        })
    };
    assert_eq!(find_error_for(Fault::ReorderedSteps).await, step_error(5, 4));
    assert_eq!(find_error_for(Fault::ReplayedPage).await, step_error(0, 3));
    assert_eq!(find_error_for(Fault::EmptyPages).await, GatewayError::InvalidProof(VerifyError::EmptyPage));
}

#[tokio::test(start_paused = true)]
async fn leaves_a_silent_gateway() {
    assert!(matches!(find_error_for(Fault::Silent).await, GatewayError::Timeout(_)));
}

#[tokio::test(start_paused = true)]
async fn endless_heartbeats_do_not_postpone_the_audit_deadline() {
    assert_eq!(find_error_for(Fault::EndlessHeartbeats).await, GatewayError::Timeout(Duration::from_secs(5)));
}

#[tokio::test(start_paused = true)]
async fn slow_processing_of_a_backlog_is_not_a_gateway_failure() {
    let chain = start_chain_with_payments();
    let gateway = MockGateway::start(&chain, Fault::None);
    let config = SubscriptionConfig { max_staleness: tilbury_test_support::TEST_TIMEOUT, ..Default::default() };
    let mut subscription = subscribe_lane(create_pool([&gateway]), chain.create_client(), 1, config);
    while subscription.get_next_sequence() == 1 {
        limit_time(subscription.receive_event()).await.unwrap();
    }
    tokio::time::sleep(config.response_timeout + Duration::from_millis(100)).await;
    assert_eq!(receive_until_audit(&mut subscription).await, (vec![3, 4], vec![]));
}

#[tokio::test(start_paused = true)]
async fn leaves_a_gateway_whose_proofs_are_old() {
    let chain = MockChain::new();
    let stale_gateway = MockGateway::start(&chain.create_fork(), Fault::None);
    let chain = chain.start_blocks();
    chain.execute_transfers((1..=4).map(|amount| build_transfer(amount, "")));
    assert!(matches!(find_first_error(&chain, stale_gateway).await, GatewayError::Stale { age_ms: 3_000_000.., .. }));
}

#[tokio::test(start_paused = true)]
async fn heartbeats_without_progress_end_a_connection_that_has_no_audits() {
    let chain = MockChain::new();
    let gateways =
        [chain.create_fork(), chain.clone().start_blocks()].map(|chain| MockGateway::start(&chain, Fault::None));
    let config = SubscriptionConfig { audit_interval: None, max_staleness: Duration::ZERO, ..Default::default() };
    let mut subscription = subscribe_lane(create_pool(&gateways), chain.create_client(), 1, config);
    let error = loop {
        if let EventKind::Disconnected(error) = limit_time(subscription.receive_event()).await.unwrap().kind {
            break error;
        }
    };
    assert!(matches!(error, GatewayError::Stale { max_age_ms: 100, .. }), "{error}");
}

#[tokio::test(start_paused = true)]
async fn continues_at_the_next_gateway_after_a_gateway_dies() {
    let chain = start_chain_with_payments();
    let [first_gateway, second_gateway] = [(); 2].map(|()| MockGateway::start(&chain, Fault::None));
    let pool = create_pool([&first_gateway, &second_gateway]);
    let config = SubscriptionConfig { audit_interval: Some(Duration::from_secs(3600)), ..Default::default() };
    let mut subscription = subscribe_lane(pool, chain.create_client(), 1, config);
    assert_eq!(receive_until_audit(&mut subscription).await.0, [1, 2, 3, 4]);
    drop(first_gateway);
    chain.execute_transfers([build_transfer(5, "")]);
    let (amounts, errors) = receive_until_audit(&mut subscription).await;
    assert_eq!(amounts, [5]);
    assert!(matches!(errors[0], GatewayError::Transport(_)), "{errors:?}");
}

#[tokio::test(start_paused = true)]
async fn cancelled_calls_lose_no_payment() {
    let chain = MockChain::start();
    let gateway = MockGateway::start(&chain, Fault::None);
    let mut subscription = subscribe_lane(create_pool([&gateway]), chain.create_client(), 1, Default::default());
    receive_until_audit(&mut subscription).await;
    let mut received_count = 0;
    for amount in 1..=10 {
        chain.execute_transfers([build_transfer(amount, "")]);
        limit_time(async {
            while received_count < amount {
                let event = tokio::time::timeout(Duration::from_millis(1), subscription.receive_event()).await;
                if let Ok(EventKind::Receipts(verified)) = event.map(|event| event.unwrap().kind) {
                    received_count += 1;
                    assert_eq!(verified.get_receipts()[0].get_payment().unwrap().0.amount.0, received_count);
                }
            }
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn accepts_commit_certificates_only_after_opting_in() {
    let chain = MockChain::new();
    chain.execute_transfers((1..=4).map(|amount| build_transfer(amount, "")));
    let max_staleness = Duration::MAX;
    let [lying_gateway, honest_gateway] =
        [Fault::UnrequestedCommit, Fault::None].map(|fault| MockGateway::start(&chain, fault));
    let pool = create_pool([&lying_gateway, &honest_gateway]);
    for (finality, expected_errors) in [
        (FinalityMode::DirectChild, vec![GatewayError::InvalidProof(VerifyError::CommitCertificateDisabled)]),
        (FinalityMode::Commit, vec![]),
    ] {
        let config = SubscriptionConfig { finality, max_staleness, ..Default::default() };
        let mut subscription = subscribe_lane(pool.clone(), chain.create_client(), 1, config);
        assert_eq!(receive_until_audit(&mut subscription).await, (vec![1, 2, 3, 4], expected_errors));
    }
}

#[tokio::test(start_paused = true)]
async fn refuses_an_expired_state_without_connecting() {
    let mut genesis = MockChain::new().lock().blocks.get_genesis().clone();
    genesis.parameters.genesis_time_ms = 0;
    let (pool, client) =
        (GatewayPool::new(["http://127.0.0.1:0"]).unwrap(), LightClient::from_genesis(&genesis).unwrap());
    let error = subscribe_lane(pool, client, 1, Default::default()).receive_event().await.unwrap_err();
    assert!(matches!(error, ClientError::Unusable(VerifyError::Expired { expiry_ms: 1_209_600_000, .. })));
    assert!(error.to_string().contains("import a checkpoint file"));
}

#[tokio::test]
async fn uses_https_and_checks_the_certificate() {
    let chain = start_chain_with_payments();
    let gateway = MockGateway::start(&chain, Fault::None);
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let certificate = identity.cert.der().clone();
    let key = rustls::pki_types::PrivatePkcs8KeyDer::from(identity.signing_key.serialize_der());
    #[allow(deprecated, reason = "ring is the provider that the workspace builds")]
    let builder = rustls::ServerConfig::builder_with_provider(Arc::new(rustls::crypto::ring::default_provider()));
    let tls_config = builder
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![certificate.clone()], key.into());
    let acceptor = tokio_rustls::TlsAcceptor::from(Arc::new(tls_config.unwrap()));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (url, gateway_address) = (format!("https://{}/", listener.local_addr().unwrap()), gateway.address);
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let handshake = acceptor.accept(stream);
            tokio::spawn(async move {
                let mut upstream = tokio::net::TcpStream::connect(gateway_address).await?;
                tokio::io::copy_bidirectional(&mut handshake.await?, &mut upstream).await
            });
        }
    });

    let pool = GatewayPool::with_root_certificates([&url], vec![certificate]).unwrap();
    let mut subscription = subscribe_lane(pool.clone(), chain.create_client(), 1, Default::default());
    assert_eq!(receive_until_audit(&mut subscription).await.0, [1, 2, 3, 4]);
    QueryClient::new(pool, chain.create_client(), Default::default()).catch_up().await.unwrap();

    let untrusting_pool = GatewayPool::with_root_certificates([&url], Vec::new()).unwrap();
    let error = untrusting_pool.get_gateway(0).fetch_status().await.unwrap_err();
    assert_eq!(error, GatewayError::Transport("invalid peer certificate: UnknownIssuer".into()));
}

#[tokio::test(start_paused = true)]
async fn returns_to_the_preferred_gateway_after_a_failover() {
    let chain = start_chain_with_payments();
    let gateways = [MockGateway::start(&chain, Fault::Silent), MockGateway::start(&chain, Fault::None)];
    let config = SubscriptionConfig { response_timeout: Duration::from_secs(2), ..Default::default() };
    let mut subscription = subscribe_lane(create_pool(&gateways), chain.create_client(), 1, config);
    assert_eq!(receive_until_audit(&mut subscription).await.0, [1, 2, 3, 4]);
    // The silent gateway's status claims that it is caught up, so the subscription tries it again.
    let event = limit_time(async {
        loop {
            let event = subscription.receive_event().await.unwrap();
            if event.gateway_index == 0 {
                return event;
            }
            assert!(!matches!(event.kind, EventKind::Disconnected(_) | EventKind::Receipts(_)), "{event:?}");
        }
    });
    assert!(matches!(event.await.kind, EventKind::Disconnected(GatewayError::Timeout(_))));
}
