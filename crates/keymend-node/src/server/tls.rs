//! The certificates of the HTTPS API.

use std::error::Error;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use keymend_api::INCARNATION_SERVER_NAME;
use keymend_crypto::identity::SigningKey;
use rcgen::{CertificateParams, DnType, KeyPair, PKCS_ED25519};
use rustls::ServerConfig;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, NoServerSessionStorage, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use tokio_rustls::TlsAcceptor;
use zeroize::Zeroizing;

use crate::peer::encode_private_key;
use crate::{Config, NodeError};

/// Serves `tls_certificate` if it is set, except to clients that request the incarnation key.
#[derive(Debug)]
struct CertificateResolver {
    incarnation: Arc<CertifiedKey>,
    configured: Option<Arc<CertifiedKey>>,
}

impl ResolvesServerCert for CertificateResolver {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let is_sdk = hello.server_name() == Some(INCARNATION_SERVER_NAME);
        Some(Arc::clone(self.configured.as_ref().filter(|_| !is_sdk).unwrap_or(&self.incarnation)))
    }
}

/// Returns the TLS acceptor of `api_listen`.
pub(crate) fn create_acceptor(config: &Config, key: &SigningKey) -> Result<TlsAcceptor, NodeError> {
    let provider = aws_lc_rs::default_provider();
    let configured = load_configured_certificate(config, &provider)?.map(Arc::new);
    let incarnation = create_self_signed_certificate(config, key, &provider)
        .expect("aws-lc-rs accepts every Ed25519 seed");
    let resolver = CertificateResolver { incarnation: Arc::new(incarnation), configured };
    let mut server = ServerConfig::builder_with_provider(Arc::new(provider))
        .with_protocol_versions(&[&TLS13])
        .expect("aws-lc-rs supports TLS 1.3")
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(resolver));
    // A resumed session would skip the client's check that the incarnation is still current.
    server.session_storage = Arc::new(NoServerSessionStorage {});
    server.send_tls13_tickets = 0;
    server.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Ok(Arc::new(server).into())
}

/// Checks that `tls_certificate` and `tls_key`, if they are set, load and belong together.
pub fn check_certificate(config: &Config) -> Result<(), NodeError> {
    load_configured_certificate(config, &aws_lc_rs::default_provider()).map(drop)
}

fn load_configured_certificate(
    config: &Config,
    provider: &CryptoProvider,
) -> Result<Option<CertifiedKey>, NodeError> {
    match (&config.tls_certificate, &config.tls_key) {
        (Some(chain), Some(key)) => load_certificate(chain, key, provider).map(Some),
        (None, None) => Ok(None),
        _ => {
            Err(NodeError::InvalidConfig("tls_certificate and tls_key must be set together".into()))
        }
    }
}

fn create_self_signed_certificate(
    config: &Config,
    key: &SigningKey,
    provider: &CryptoProvider,
) -> Result<CertifiedKey, Box<dyn Error>> {
    let private_key = encode_private_key(key);
    let key_pair =
        Zeroizing::new(KeyPair::from_pkcs8_der_and_sign_algo(&private_key, &PKCS_ED25519)?);
    let mut parameters = CertificateParams::new([INCARNATION_SERVER_NAME.to_owned()])?;
    parameters
        .distinguished_name
        .push(DnType::CommonName, format!("keymend node {}", config.node_id));
    let chain = vec![parameters.self_signed(&*key_pair)?.into()];
    Ok(CertifiedKey::from_der(chain, private_key.into(), provider)?)
}

fn load_certificate(
    chain_path: &Path,
    key_path: &Path,
    provider: &CryptoProvider,
) -> Result<CertifiedKey, NodeError> {
    let chain: Vec<_> = read_pem_file("tls_certificate", chain_path, |text| {
        CertificateDer::pem_slice_iter(text).collect()
    })?;
    if chain.is_empty() {
        let message = format!("tls_certificate {chain_path:?} has no PEM certificate");
        return Err(NodeError::InvalidConfig(message));
    }
    let key = read_pem_file("tls_key", key_path, PrivateKeyDer::from_pem_slice)?;
    CertifiedKey::from_der(chain, key, provider)
        .map_err(|cause| NodeError::from_file("tls_certificate", chain_path, cause))
}

/// The error omits that of `parse`, which quotes lines of the file.
fn read_pem_file<T>(
    parameter: &'static str,
    path: &Path,
    parse: impl FnOnce(&[u8]) -> Result<T, pem::Error>,
) -> Result<T, NodeError> {
    let bytes = fs::read(path).map_err(|cause| NodeError::from_file(parameter, path, cause))?;
    let bytes = Zeroizing::new(bytes);
    parse(bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes)).map_err(|_| {
        let cause =
            "expected unencrypted PEM of that kind, with BEGIN and END on lines of their own";
        NodeError::from_file(parameter, path, cause)
    })
}
