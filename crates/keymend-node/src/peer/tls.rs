//! Mutual TLS 1.3 with raw Ed25519 public keys (RFC 7250).
//!
//! The handshake proves possession of a key. The protocol then checks that key against the cluster
//! state (T2), because a link from an unapproved key may still exchange cluster state (T3).

use std::ops::RangeInclusive;
use std::sync::Arc;

use keymend_crypto::identity::{PublicKey, SigningKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
};

/// What precedes an Ed25519 seed in a DER PKCS #8 document (RFC 8410, section 7).
const SEED_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// An ALPN protocol is this prefix and a peer format.
const PROTOCOL_PREFIX: &str = "keymend/";

/// Returns the peer format that an ALPN protocol names.
pub(super) fn decode_format(protocol: &[u8]) -> Option<u8> {
    str::from_utf8(protocol).ok()?.strip_prefix(PROTOCOL_PREFIX)?.parse().ok()
}

/// Encodes `key` for rustls, which zeroizes the document when it loads the key.
pub(crate) fn encode_private_key(key: &SigningKey) -> PrivatePkcs8KeyDer<'static> {
    [SEED_PREFIX, key.expose_seed()].concat().into()
}

/// Extracts the key from a DER `SubjectPublicKeyInfo`.
pub(super) fn decode_public_key(encoded_key: &[u8]) -> Result<PublicKey, Error> {
    PublicKey::from_der(encoded_key).ok_or(CertificateError::BadEncoding.into())
}

/// Returns the configurations of both directions. They present `public_key` and sign with `key`.
pub(super) fn create_configs(
    public_key: PublicKey,
    key: &SigningKey,
    formats: RangeInclusive<u8>,
) -> Result<(ClientConfig, ServerConfig), Error> {
    // rustls selects the server's first protocol that the client offers.
    let protocols: Vec<_> =
        formats.rev().map(|format| format!("{PROTOCOL_PREFIX}{format}").into_bytes()).collect();
    let mut provider = aws_lc_rs::default_provider();
    // The keys that these links protect have 128-bit security themselves.
    provider.cipher_suites = vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256];
    // The second key share is then part of the hybrid one, and costs nothing.
    provider.kx_groups.sort_by_key(|group| group.name() == rustls::NamedGroup::secp384r1);
    let provider = Arc::new(provider);
    let verifier = Arc::new(PossessionVerifier(provider.signature_verification_algorithms));
    let certified_key = Arc::new(CertifiedKey::new(
        vec![public_key.to_der().into()],
        provider.key_provider.load_private_key(encode_private_key(key).into())?,
    ));

    let resolver = AlwaysResolvesClientRawPublicKeys::new(Arc::clone(&certified_key));
    let mut client = ClientConfig::builder_with_provider(Arc::clone(&provider))
        .with_protocol_versions(&[&TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(verifier.clone())
        .with_client_cert_resolver(Arc::new(resolver));
    client.resumption = Resumption::disabled();
    client.alpn_protocols = protocols.clone();

    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(certified_key)));
    server.session_storage = Arc::new(NoServerSessionStorage {});
    server.send_tls13_tickets = 0;
    server.alpn_protocols = protocols;
    Ok((client, server))
}

/// Accepts any Ed25519 key that signs the handshake.
#[derive(Debug)]
struct PossessionVerifier(WebPkiSupportedAlgorithms);

/// The methods that the two verifier traits have in common.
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

        /// T2: the peer proves that it has the private key.
        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature_with_raw_key(message, &key.as_ref().into(), signature, &self.0)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for PossessionVerifier {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        decode_public_key(key).map(|_| ServerCertVerified::assertion())
    }

    implement_signature_methods!();
}

impl ClientCertVerifier for PossessionVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        decode_public_key(key).map(|_| ClientCertVerified::assertion())
    }

    implement_signature_methods!();
}
