//! An HTTP/2 client of a [`TestCluster`], without the SDK's retries.

use std::fs;
use std::sync::Arc;

use axum::body::Bytes;
use axum::http::Request as HttpRequest;
use h2::SendStream;
use h2::client::{ResponseFuture, SendRequest};
use keymend_api::format_authorization;
use keymend_crypto::derivation::Tweak;
use keymend_protocol::api::{Authorization, Item, Operation, Payload, SignArguments};
use keymend_protocol::{KeyId, RequestId};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use serde::Serialize;
use serde_json::{Value, json};
use tokio::net::TcpStream;
use tokio::task::JoinHandle;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::{TestCluster, exchange_bytes};

/// The header and the body of a `POST /v1/sign`.
pub struct SignedBatch {
    authorization: Authorization,
    body: Bytes,
}

pub struct ApiConnection {
    sender: SendRequest<Bytes>,
    task: JoinHandle<Result<(), h2::Error>>,
}

/// A request whose body has not been sent.
pub struct OpenStream(ResponseFuture, SendStream<Bytes>);

impl TestCluster {
    /// Gives a node that has not started a `tls_certificate` for `localhost`, saved with CRLF.
    pub fn configure_certificate(&mut self, node_id: u32) {
        let certified = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
        let pem_path = self.directory.path().join("api.pem");
        let pem_text = certified.cert.pem() + &certified.signing_key.serialize_pem();
        fs::write(&pem_path, pem_text.replace('\n', "\r\n")).unwrap();
        let config = self.configs.get_mut(&node_id).unwrap();
        (config.tls_certificate, config.tls_key) = (Some(pem_path.clone()), Some(pem_path));
    }

    pub async fn connect_tls(&self, node_id: u32, protocols: &[&str]) -> TlsStream<TcpStream> {
        let (config, mut roots) = (&self.configs[&node_id], RootCertStore::empty());
        let certificate = CertificateDer::from_pem_file(config.tls_certificate.as_ref().unwrap());
        roots.add(certificate.unwrap()).unwrap();
        let provider = rustls::crypto::aws_lc_rs::default_provider();
        let mut client = ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        client.alpn_protocols = protocols.iter().map(|name| name.as_bytes().to_vec()).collect();
        let socket = TcpStream::connect(config.api_listen).await.unwrap();
        socket.set_nodelay(true).unwrap();
        let connector = TlsConnector::from(Arc::new(client));
        connector.connect("localhost".try_into().unwrap(), socket).await.unwrap()
    }
}

impl SignedBatch {
    pub fn new(
        cluster: &TestCluster,
        key_id: KeyId,
        item_count: usize,
        message_bytes: usize,
    ) -> Self {
        let message = vec![7; message_bytes];
        let message_hex = const_hex::encode(&message);
        let payload = Payload::Message(message.into());
        let arguments =
            SignArguments { key_id, payload, derivation_path: Vec::new(), tweak: Tweak::None };
        let create_item = |_| Item {
            request_id: RequestId(rand::random()),
            operation: Operation::Sign(arguments.clone()),
        };
        let items: Vec<_> = (0..item_count).map(create_item).collect();
        let encode_item = |item: &Item| json!({ "request_id": item.request_id, "key_id": key_id, "message": message_hex });
        let body = json!({ "items": items.iter().map(encode_item).collect::<Value>() });
        Self { authorization: cluster.sign_items(&items), body: body.to_string().into() }
    }

    pub fn invalidate_signature(mut self) -> Self {
        self.authorization.expires_at_ms += 1;
        self
    }
}

impl ApiConnection {
    pub async fn open(cluster: &TestCluster, node_id: u32) -> Self {
        Self::open_with_window(cluster, node_id, 8 << 20).await
    }

    /// The node can send `window_bytes` of each response body before it is read.
    pub async fn open_with_window(cluster: &TestCluster, node_id: u32, window_bytes: u32) -> Self {
        let mut builder = h2::client::Builder::new();
        builder.initial_connection_window_size(8 << 20).initial_window_size(window_bytes);
        let stream = cluster.connect_tls(node_id, &["h2"]).await;
        let (sender, connection) = builder.handshake(stream).await.unwrap();
        Self { sender, task: tokio::spawn(connection) }
    }

    pub fn is_closed(&self) -> bool {
        self.task.is_finished()
    }

    pub async fn send_get(&self, path: &str) -> ResponseFuture {
        let request = HttpRequest::get(format!("https://localhost{path}")).body(()).unwrap();
        self.sender.clone().ready().await.unwrap().send_request(request, true).unwrap().0
    }

    pub async fn get_status_code(&self, path: &str) -> u16 {
        self.send_get(path).await.await.unwrap().status().as_u16()
    }

    pub async fn send_head(&self, batch: &SignedBatch) -> OpenStream {
        let request = HttpRequest::post("https://localhost/v1/sign")
            .header("authorization", format_authorization(&batch.authorization));
        let mut sender = self.sender.clone().ready().await.unwrap();
        let (response, body) = sender.send_request(request.body(()).unwrap(), false).unwrap();
        OpenStream(response, body)
    }

    pub async fn post_batch(&self, batch: &SignedBatch) -> Vec<String> {
        self.send_head(batch).await.send_body(batch).await
    }
}

impl OpenStream {
    /// Returns `ok` or the error code of each item, or the error of the whole request.
    pub async fn send_body(mut self, batch: &SignedBatch) -> Vec<String> {
        // A node that has already refused the request has reset the stream.
        let _ = self.1.send_data(batch.body.clone(), true);
        let (mut stream, mut bytes) = (self.0.await.unwrap().into_body(), Vec::new());
        while let Some(chunk) = stream.data().await.transpose().unwrap() {
            stream.flow_control().release_capacity(chunk.len()).unwrap();
            bytes.extend_from_slice(&chunk);
        }
        let body: Value = serde_json::from_slice(&bytes).unwrap();
        let Some(results) = body["results"].as_array() else { return vec![body.to_string()] };
        results.iter().map(|item| item["error"]["code"].as_str().unwrap_or("ok").into()).collect()
    }
}

/// Returns the status code and the body of the response.
pub async fn send_request(
    cluster: &TestCluster,
    node_id: u32,
    line: &str,
    body: &str,
) -> (u16, String) {
    let length = body.len();
    let request = format!(
        "{line} HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\ncontent-length: {length}\r\n\r\n{body}"
    );
    let stream = cluster.connect_tls(node_id, &["http/1.1"]).await;
    let response = exchange_bytes(stream, request.as_bytes()).await;
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (head.split(' ').nth(1).unwrap().parse().unwrap(), body.to_owned())
}

pub async fn post_json(
    cluster: &TestCluster,
    node_id: u32,
    path: &str,
    body: &impl Serialize,
) -> (u16, String) {
    send_request(cluster, node_id, &format!("POST {path}"), &serde_json::to_string(body).unwrap())
        .await
}
