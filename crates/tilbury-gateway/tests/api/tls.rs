//! The termination of TLS, and the reload of its certificate.

use std::time::{Duration, Instant};

use rcgen::{CertifiedKey, KeyPair};
use tempfile::TempDir;
use tilbury_api::{ServerMessage, paths};
use tilbury_client::GatewayPool;
use tilbury_gateway::{Gateway, GatewayConfig, TlsConfig};
use tilbury_types::decode;
use tokio::net::TcpSocket;

use crate::scripted_chain::{ScriptedChain, TIMEOUT, get_address};

fn generate_identity() -> CertifiedKey<KeyPair> {
    rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap()
}

fn start_chain(identity: &CertifiedKey<KeyPair>) -> (ScriptedChain, TlsConfig, TempDir) {
    let directory = TempDir::new().unwrap();
    let mut tls = TlsConfig { certificate_file: "certificate.pem".into(), key_file: "key.pem".into() };
    tls.resolve_paths(directory.path());
    std::fs::write(&tls.certificate_file, identity.cert.pem()).unwrap();
    std::fs::write(&tls.key_file, identity.signing_key.serialize_pem()).unwrap();
    (ScriptedChain::start_with(GatewayConfig { tls: Some(tls.clone()), ..GatewayConfig::default() }), tls, directory)
}

fn create_pool(chain: &ScriptedChain, identity: &CertifiedKey<KeyPair>) -> GatewayPool {
    GatewayPool::with_root_certificates([format!("https://{}", chain.address)], vec![identity.cert.der().clone()])
        .unwrap()
}

async fn is_served(pool: &GatewayPool) -> bool {
    pool.get_gateway(0).fetch_status().await.is_ok()
}

#[tokio::test]
async fn certificate_is_reloaded_once_its_key_matches_and_connections_stay_open() {
    let (old_identity, new_identity) = (generate_identity(), generate_identity());
    let (chain, tls, directory) = start_chain(&old_identity);
    assert!(chain.build_get(paths::STATUS).send().await.is_err(), "plain HTTP is served");

    std::fs::write(&tls.certificate_file, new_identity.cert.pem()).unwrap();
    let error = Gateway::open(chain.config.clone(), chain.genesis.clone(), directory.path()).err().unwrap();
    assert!(error.to_string().contains("is not a usable key of the first certificate"), "{error}");
    tokio::time::sleep(Duration::from_millis(1500)).await;
    let connected_pool = create_pool(&chain, &old_identity);
    assert!(is_served(&connected_pool).await);

    std::fs::write(&tls.key_file, new_identity.signing_key.serialize_pem()).unwrap();
    let deadline = Instant::now() + TIMEOUT;
    while !is_served(&create_pool(&chain, &new_identity)).await {
        assert!(Instant::now() < deadline, "the new certificate is not served");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    assert!(is_served(&connected_pool).await);
    assert!(!is_served(&create_pool(&chain, &old_identity)).await);
}

#[tokio::test]
async fn subscriber_with_a_full_socket_gets_its_whole_backlog() {
    let identity = generate_identity();
    let (mut chain, _, _directory) = start_chain(&identity);
    chain.produce_blocks(2, 2000).await;
    let mut roots = rustls::RootCertStore::empty();
    roots.add(identity.cert.der().clone()).unwrap();
    #[allow(deprecated, reason = "the gateway uses the same provider")]
    let builder = rustls::ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
    let config = builder.with_protocol_versions(&[&rustls::version::TLS12]).unwrap().with_root_certificates(roots);
    let connector = tokio_rustls::TlsConnector::from(std::sync::Arc::new(config.with_no_client_auth()));
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(16 << 10).unwrap();
    let stream = socket.connect(chain.address.parse().unwrap()).await.unwrap();
    let stream = connector.connect("127.0.0.1".try_into().unwrap(), stream).await.unwrap();
    let query = format!("address={}&lane=0&from_sequence=1&term=0&height=0&heartbeat_ms=60000", get_address(1));
    let url = format!("ws://{}{}?{query}", chain.address, paths::SUBSCRIPTION);
    let ((mut socket, _), mut receipt_count) = (tokio_tungstenite::client_async(url, stream).await.unwrap(), 0);
    loop {
        tokio::time::sleep(Duration::from_millis(10)).await;
        // The next heartbeat would flush bytes that the gateway has left in its TLS buffer.
        let message = tokio::time::timeout(TIMEOUT / 2, futures_util::StreamExt::next(&mut socket)).await;
        match decode(&message.unwrap().unwrap().unwrap().into_data()).unwrap() {
            ServerMessage::Payment(proof) => receipt_count += proof.receipts.len(),
            ServerMessage::Heartbeat { .. } => break,
            _ => {}
        }
    }
    assert_eq!(receipt_count, 4000);
}
