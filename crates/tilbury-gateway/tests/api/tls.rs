//! The termination of TLS, and the reload of its certificate.

use std::time::{Duration, Instant};

use rcgen::{CertifiedKey, KeyPair};
use rustls::HandshakeKind;
use rustls::crypto::ring::kx_group::{SECP256R1, SECP384R1, X25519};
use rustls::crypto::{CryptoProvider, SupportedKxGroup};
use tempfile::TempDir;
use tilbury_api::{ServerMessage, paths};
use tilbury_client::GatewayPool;
use tilbury_gateway::{Gateway, GatewayConfig, TlsConfig};
use tilbury_types::decode;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio_rustls::TlsConnector;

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

#[tokio::test]
async fn handshake_uses_the_first_group_of_the_client_and_resumes_after_many_other_clients() {
    // The default cache of rustls has 256 sessions.
    const OTHER_CLIENT_COUNT: usize = 300;
    let identity = generate_identity();
    let (chain, _, _directory) = start_chain(&identity);
    let create_connector = |kx_groups: &[&'static dyn SupportedKxGroup]| {
        let mut roots = rustls::RootCertStore::empty();
        roots.add(identity.cert.der().clone()).unwrap();
        #[allow(deprecated, reason = "the gateway uses the same provider")]
        let provider = CryptoProvider { kx_groups: kx_groups.into(), ..rustls::crypto::ring::default_provider() };
        let builder =
            rustls::ClientConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions();
        TlsConnector::from(std::sync::Arc::new(builder.unwrap().with_root_certificates(roots).with_no_client_auth()))
    };
    let run_handshake = async |connector: &TlsConnector| {
        let socket = TcpStream::connect(&chain.address).await.unwrap();
        socket.set_nodelay(true).unwrap();
        let mut stream = connector.connect("127.0.0.1".try_into().unwrap(), socket).await.unwrap();
        // The tickets precede the response.
        stream.write_all(b"GET /ready HTTP/1.0\r\n\r\n").await.unwrap();
        stream.read_u8().await.unwrap();
        let connection = stream.get_ref().1;
        (connection.negotiated_key_exchange_group().unwrap().name(), connection.handshake_kind().unwrap())
    };
    // Clients of release 0.5.0 list P-384 first.
    let group_lists = [[X25519, SECP384R1], [SECP384R1, X25519], [SECP256R1, SECP384R1]];
    let connectors = group_lists.map(|groups| (groups[0].name(), create_connector(&groups)));
    for (group, connector) in &connectors {
        assert_eq!(run_handshake(connector).await, (*group, HandshakeKind::Full));
    }
    for _ in 0..OTHER_CLIENT_COUNT {
        run_handshake(&create_connector(&[X25519])).await;
    }
    for (group, connector) in &connectors {
        assert_eq!(run_handshake(connector).await, (*group, HandshakeKind::Resumed));
    }
}
