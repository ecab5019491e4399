//! The TLS and HTTP/2 server of a simulated node.

use std::sync::Arc;

use axum::Router;
use hyper::server::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::service::TowerToHyperService;
use keymend_crypto::identity::SigningKey;
use rustls::pki_types::PrivatePkcs8KeyDer;
use tokio::io::DuplexStream;
use tokio_rustls::TlsAcceptor;

const ED25519_PKCS8_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
/// The SDK resets the stream of each hedge that loses, also many at once after a pause.
const MAX_RESET_STREAM_COUNT: usize = 4096;

/// Serves a router with the certificate of an incarnation key.
#[derive(Clone)]
pub struct HttpsServer {
    acceptor: TlsAcceptor,
    router: Router,
}

impl HttpsServer {
    /// Creates a server that proves possession of `key`.
    pub fn new(key: &SigningKey, router: Router) -> Self {
        let private_key =
            PrivatePkcs8KeyDer::from([ED25519_PKCS8_PREFIX, key.expose_seed()].concat());
        let certificate = rcgen::KeyPair::try_from(&private_key)
            .and_then(|key_pair| rcgen::CertificateParams::default().self_signed(&key_pair))
            .expect("every seed is an Ed25519 key");
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut config = rustls::ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .and_then(|builder| {
                builder
                    .with_no_client_auth()
                    .with_single_cert(vec![certificate.into()], private_key.into())
            })
            .expect("the provider supports Ed25519 and the default versions");
        config.alpn_protocols = vec![b"h2".to_vec()];
        Self { acceptor: Arc::new(config).into(), router }
    }

    /// Runs the TLS handshake on `socket`, and serves it until it closes or fails.
    pub async fn serve_connection(self, socket: DuplexStream) {
        let Ok(stream) = self.acceptor.accept(socket).await else { return };
        let _ = http2::Builder::new(TokioExecutor::new())
            .max_concurrent_streams(None)
            .max_pending_accept_reset_streams(MAX_RESET_STREAM_COUNT)
            // The real time would change the length of the compressed headers.
            .auto_date_header(false)
            .serve_connection(TokioIo::new(stream), TowerToHyperService::new(self.router))
            .await;
    }
}
