//! The termination of TLS.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use rustls::crypto::ring::{self, kx_group};
use rustls::crypto::{CryptoProvider, SupportedKxGroup};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::Acceptor;
use rustls::{NamedGroup, ServerConfig};
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;

use crate::ServerConfigError;
use crate::watched_files::WatchedFiles;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
/// Limit of a connection's encrypted bytes that its socket has not taken. No buffer pool counts them.
const MAX_UNSENT_SIZE: usize = 16 << 10;

/// A client's connection. With TLS, written bytes may be sent only by a flush.
pub(crate) type ClientStream = Either<TcpStream, Box<TlsStream<TcpStream>>>;

pub(crate) fn get_socket(stream: &ClientStream) -> &TcpStream {
    match stream {
        Either::Left(socket) => socket,
        Either::Right(stream) => stream.get_ref().0,
    }
}

/// The identity of a server that accepts only TLS. It reloads both files when they change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    /// A PEM file with the server's certificate, followed by any intermediate ones.
    pub certificate_file: PathBuf,
    /// A PEM file with the certificate's private key. It can be the same file.
    pub key_file: PathBuf,
}

impl TlsConfig {
    /// Makes its relative paths start at `directory`.
    pub fn resolve_paths(&mut self, directory: &Path) {
        self.certificate_file = directory.join(&self.certificate_file);
        self.key_file = directory.join(&self.key_file);
    }

    pub(crate) fn open_files(&self) -> Result<WatchedFiles<TlsAcceptor>, ServerConfigError> {
        let paths = vec![self.certificate_file.clone(), self.key_file.clone()];
        WatchedFiles::open(paths, |contents| build_acceptor(&contents[0], &contents[1]))
    }
}

fn build_acceptor(certificate_pem: &[u8], key_pem: &[u8]) -> Result<TlsAcceptor, String> {
    let certificates = (CertificateDer::pem_slice_iter(certificate_pem).collect::<Result<Vec<_>, _>>())
        .map_err(|error| format!("tls.certificate_file is malformed: {error}"))?;
    if certificates.is_empty() {
        return Err("tls.certificate_file has no PEM certificate".into());
    }
    let key = PrivateKeyDer::from_pem_slice(key_pem).map_err(|_| "tls.key_file has no unencrypted PEM private key")?;
    // Tickets need no memory, so every terminal can resume. That saves the signature and the certificate's bytes.
    let ticketer = ring::Ticketer::new().map_err(|error| format!("cannot create the key of TLS tickets: {error}"))?;
    let build_config = |group: &'static dyn SupportedKxGroup| {
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, as the clients do")]
        let provider = Arc::new(CryptoProvider { kx_groups: vec![group], ..ring::default_provider() });
        let mut config = (ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions())
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(certificates.clone(), key.clone_key()))
            .map_err(|error| format!("tls.key_file is not a usable key of the first certificate: {error}"))?;
        config.alpn_protocols = vec![b"http/1.1".into(), b"http/1.0".into()];
        config.ticketer = ticketer.clone();
        Ok((group.name(), Arc::new(config)))
    };
    let groups = [kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1];
    Ok(TlsAcceptor(groups.into_iter().map(build_config).collect::<Result<_, String>>()?))
}

/// The settings for each key exchange group.
///
/// Given several groups, rustls selects P-384, which is the slowest, even if that takes a second ClientHello. A client
/// sends a key share for the group that it lists first, so that group needs one round trip.
#[derive(Clone)]
pub(crate) struct TlsAcceptor(Arc<[(NamedGroup, Arc<ServerConfig>)]>);

impl TlsAcceptor {
    async fn accept_connection(&self, socket: TcpStream) -> io::Result<TlsStream<TcpStream>> {
        let handshake = LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
        let find_config = |group: &NamedGroup| self.0.iter().find(|(name, _)| name == group);
        let offered_config = handshake.client_hello().named_groups().unwrap_or_default().iter().find_map(find_config);
        // Without a common group, any of the settings sends the alert.
        let (_, config) = offered_config.unwrap_or(&self.0[0]);
        handshake.into_stream(config.clone()).await
    }
}

/// Returns the stream of a new `socket`, after the handshake if the server has `tls`.
pub(crate) async fn accept_stream(
    tls: Option<&WatchedFiles<TlsAcceptor>>,
    socket: TcpStream,
) -> io::Result<ClientStream> {
    socket.set_nodelay(true)?;
    let Some(acceptor) = tls.map(|files| files.get_value().clone()) else { return Ok(Either::Left(socket)) };
    // The box keeps the state of a handshake out of the task of every connection.
    let handshake = Box::pin(tokio::time::timeout(HANDSHAKE_TIMEOUT, acceptor.accept_connection(socket)));
    let mut stream = Box::new(handshake.await??);
    stream.get_mut().1.set_buffer_limit(Some(MAX_UNSENT_SIZE));
    Ok(Either::Right(stream))
}
