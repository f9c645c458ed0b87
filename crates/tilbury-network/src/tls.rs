//! Mutual TLS 1.3 with raw Ed25519 public keys (RFC 7250). A peer's identity is its key.

use std::io;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, ring, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible, ServerConfig,
    SignatureScheme,
};
use tilbury_types::{Ed25519SecretKey, NetworkKey};
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

/// The ALPN identifier, which versions the handshake and the frames.
const PROTOCOL_NAME: &[u8] = b"tilbury/2";
/// The DER encodings of RFC 8410 keys, up to the 32 key bytes.
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const PRIVATE_KEY_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
/// rustls reads 4 KiB at a time, so a buffer below it saves system calls on large frames.
const READ_BUFFER_SIZE: usize = 64 << 10;
/// Bytes that may wait in the kernel. The rest waits in the send queue, where priority and expiry apply.
#[cfg(target_os = "linux")]
const MAX_UNSENT_SIZE: u32 = 128 << 10;

pub(crate) type Stream = TlsStream<BufReader<TcpStream>>;

/// Both ends of the TLS handshake.
pub(crate) struct Tls {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Tls {
    pub(crate) fn new(secret_key: &Ed25519SecretKey) -> Result<Self, Error> {
        let cipher_suites = vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256];
        // The provider's first choice is P-384, whose key exchange was most of the CPU time of reconnecting a mesh.
        let kx_groups = vec![ring::kx_group::X25519];
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but peers exchange only public data")]
        let provider = Arc::new(CryptoProvider { cipher_suites, kx_groups, ..ring::default_provider() });
        let private_key = PrivateKeyDer::Pkcs8([PRIVATE_KEY_PREFIX, &secret_key.to_seed()].concat().into());
        let public_key = CertificateDer::from([PUBLIC_KEY_PREFIX, &secret_key.get_network_key().0].concat());
        let key = Arc::new(CertifiedKey::new(vec![public_key], provider.key_provider.load_private_key(private_key)?));
        let verifier = Arc::new(RawKeyVerifier(provider.signature_verification_algorithms));

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key.clone())));
        client.alpn_protocols = vec![PROTOCOL_NAME.into()];
        client.resumption = Resumption::disabled();

        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
        server.alpn_protocols = vec![PROTOCOL_NAME.into()];
        server.send_tls13_tickets = 0;
        Ok(Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() })
    }

    /// Runs the client's handshake, and returns the key that the server proved.
    pub(crate) async fn connect(&self, socket: TcpStream) -> io::Result<(Stream, NetworkKey)> {
        let server_name = ServerName::from(socket.peer_addr()?.ip());
        identify_peer(self.connector.connect(server_name, configure_socket(socket)?).await?.into())
    }

    /// Runs the server's handshake, and returns the key that the client proved.
    pub(crate) async fn accept(&self, socket: TcpStream) -> io::Result<(Stream, NetworkKey)> {
        identify_peer(self.acceptor.accept(configure_socket(socket)?).await?.into())
    }
}

fn configure_socket(socket: TcpStream) -> io::Result<BufReader<TcpStream>> {
    socket.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_SIZE)?;
    Ok(BufReader::with_capacity(READ_BUFFER_SIZE, socket))
}

/// Returns bytes that both ends of `stream`, and nobody else, can derive (RFC 8446, section 7.5).
pub(crate) fn export_secret<const N: usize>(stream: &Stream, label: &[u8], sender: &NetworkKey) -> io::Result<[u8; N]> {
    let result = match stream {
        TlsStream::Client(stream) => stream.get_ref().1.export_keying_material([0; N], label, Some(&sender.0)),
        TlsStream::Server(stream) => stream.get_ref().1.export_keying_material([0; N], label, Some(&sender.0)),
    };
    result.map_err(io::Error::other)
}

fn identify_peer(stream: Stream) -> io::Result<(Stream, NetworkKey)> {
    let public_key = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    let key = public_key.ok_or(Error::NoCertificatesPresented).and_then(parse_public_key).map_err(io::Error::other)?;
    Ok((stream, key))
}

fn parse_public_key(public_key: &CertificateDer<'_>) -> Result<NetworkKey, Error> {
    let key = public_key.strip_prefix(PUBLIC_KEY_PREFIX).and_then(|key| key.try_into().ok());
    key.map(NetworkKey).ok_or(CertificateError::BadEncoding.into())
}

/// Accepts any Ed25519 key whose owner signs the handshake. The caller decides what the key may do.
#[derive(Debug)]
struct RawKeyVerifier(WebPkiSupportedAlgorithms);

/// Implements the methods that the client's and the server's verifier traits have in common.
macro_rules! implement_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            public_key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let public_key = SubjectPublicKeyInfoDer::from(public_key.as_ref());
            verify_tls13_signature_with_raw_key(message, &public_key, signature, &self.0)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for RawKeyVerifier {
    implement_signature_methods!();

    fn verify_server_cert(
        &self,
        public_key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        parse_public_key(public_key).map(|_| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for RawKeyVerifier {
    implement_signature_methods!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        public_key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_public_key(public_key).map(|_| ClientCertVerified::assertion())
    }
}

#[cfg(test)]
mod tests {
    use rustls::NamedGroup;
    use tilbury_types::fixtures::derive_account_key;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn key_exchange_is_x25519() {
        let tls = Tls::new(&derive_account_key(0)).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (accepted_socket, _) = listener.accept().await.unwrap();
        let ((stream, _), _) = tokio::try_join!(tls.connect(socket), tls.accept(accepted_socket)).unwrap();
        assert_eq!(stream.get_ref().1.negotiated_key_exchange_group().unwrap().name(), NamedGroup::X25519);
    }
}
