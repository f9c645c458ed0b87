//! The TLS settings of `https` connections.

use std::sync::{Arc, LazyLock};

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::kx_group;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{
    ClientConfig, ConfigBuilder, DigitallySignedStruct, Error, RootCertStore, SignatureScheme, WantsVerifier,
};

use crate::GatewayConfigError;

/// The client sends a key share for the first group. ring's default, P-384, costs a server about 1 ms more than X25519.
#[allow(deprecated, reason = "ring lacks post-quantum key exchange, and the protocol does not rely on TLS")]
static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1];
    Arc::new(CryptoProvider { kx_groups, ..rustls::crypto::ring::default_provider() })
});

static SYSTEM_VERIFIER: LazyLock<Result<Arc<WebPkiServerVerifier>, GatewayConfigError>> = LazyLock::new(|| {
    let loaded = rustls_native_certs::load_native_certs();
    // One unreadable file among the system's is normal. One that the user named is not.
    let is_required = loaded.certs.is_empty() || std::env::var_os("SSL_CERT_FILE").is_some();
    if let Some(error) = loaded.errors.first().filter(|_| is_required) {
        return Err(GatewayConfigError::RootCertificates(error.to_string()));
    }
    WebPkiServerVerifier::builder_with_provider(Arc::new(build_root_store(loaded.certs)), PROVIDER.clone())
        .build()
        .map_err(|error| GatewayConfigError::RootCertificates(error.to_string()))
});

fn build_root_store(root_certificates: Vec<CertificateDer<'static>>) -> RootCertStore {
    let mut root_store = RootCertStore::empty();
    root_store.add_parsable_certificates(root_certificates);
    root_store
}

fn create_builder() -> ConfigBuilder<ClientConfig, WantsVerifier> {
    (ClientConfig::builder_with_provider(PROVIDER.clone()).with_safe_default_protocol_versions())
        .expect("the ring provider supports the default protocol versions")
}

/// Returns settings that trust only `root_certificates`.
pub(super) fn build_config(root_certificates: Vec<CertificateDer<'static>>) -> ClientConfig {
    create_builder().with_root_certificates(build_root_store(root_certificates)).with_no_client_auth()
}

/// Returns settings that trust the system's root certificates.
pub fn build_system_config() -> ClientConfig {
    create_builder().dangerous().with_custom_certificate_verifier(Arc::new(SystemVerifier)).with_no_client_auth()
}

/// Checks that the system's root certificates can be loaded.
pub(super) fn check_system_certificates() -> Result<(), GatewayConfigError> {
    SYSTEM_VERIFIER.clone().map(drop)
}

/// Delegates to rustls's own verifier, which it creates at the first handshake. A client with only `http` URLs then
/// reads no certificates unless it is redirected.
#[derive(Debug)]
struct SystemVerifier;

fn get_system_verifier() -> Result<&'static WebPkiServerVerifier, Error> {
    SYSTEM_VERIFIER.as_deref().map_err(|error| Error::General(error.to_string()))
}

impl ServerCertVerifier for SystemVerifier {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        server_name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        get_system_verifier()?.verify_server_cert(end_entity, intermediates, server_name, ocsp_response, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        get_system_verifier()?.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        get_system_verifier()?.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        PROVIDER.signature_verification_algorithms.supported_schemes()
    }
}
