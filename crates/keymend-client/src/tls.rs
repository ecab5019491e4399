//! TLS that proves possession of an Ed25519 key. The caller compares it with the cluster state.

use std::sync::{Arc, LazyLock};

use keymend_crypto::identity::PublicKey;
use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, aws_lc_rs, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{ClientConfig, DigitallySignedStruct, PeerIncompatible, SignatureScheme};
use tokio_rustls::TlsConnector;

/// Negotiates TLS 1.3 and HTTP/2.
pub(crate) static CONNECTOR: LazyLock<TlsConnector> = LazyLock::new(|| {
    let mut provider = aws_lc_rs::default_provider();
    // The second key share is then part of the hybrid one, and costs nothing.
    provider.kx_groups.sort_by_key(|group| group.name() == rustls::NamedGroup::secp384r1);
    let provider = Arc::new(provider);
    let mut config = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider supports TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(PossessionVerifier(provider)))
        .with_no_client_auth();
    config.alpn_protocols = vec![b"h2".to_vec()];
    // All nodes share one server name, so a session ticket would be offered to the wrong node.
    config.resumption = Resumption::disabled();
    Arc::new(config).into()
});

/// Returns the Ed25519 key of `certificate`.
pub(crate) fn extract_public_key(certificate: &CertificateDer<'_>) -> Option<PublicKey> {
    let key_info = ParsedCertificate::try_from(certificate).ok()?.subject_public_key_info();
    PublicKey::from_der(&key_info)
}

#[derive(Debug)]
struct PossessionVerifier(Arc<CryptoProvider>);

impl ServerCertVerifier for PossessionVerifier {
    fn verify_server_cert(
        &self,
        _end_entity: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _message: &[u8],
        _certificate: &CertificateDer<'_>,
        _signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        let algorithms = &self.0.signature_verification_algorithms;
        verify_tls13_signature(message, certificate, signature, algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }
}
