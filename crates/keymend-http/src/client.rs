//! A client that posts JSON to one HTTP or HTTPS server.

use std::error::Error;
use std::fmt;
use std::net::SocketAddr;
use std::pin::Pin;
use std::str::FromStr;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::{Request, StatusCode, Uri};
use http_body_util::Full;
use hyper_rustls::{ConfigBuilderExt, HttpsConnector};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::dns::Name;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use keymend_api::{LookupError, Resolver};
use rustix::process::{Resource, getrlimit};
use rustls::crypto::aws_lc_rs;
use rustls::{ClientConfig, RootCertStore};
use tokio::sync::Semaphore;

use crate::BodyBudget;
use crate::server::MAX_CONNECTION_COUNT;

/// An Ethereum node's answer to `eth_getLogs` can be this large.
const MAX_RESPONSE_BYTES: usize = 128 << 20;
/// Each request has its own connection. Further ones wait, so a stall cannot exhaust the server's.
pub(crate) const MAX_REQUEST_COUNT: usize = MAX_CONNECTION_COUNT / 8;
/// A host that has lost power sends no reset until it is probed.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
/// Is divided among the addresses of a host, so that a silent one does not hide the next.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// A server's URL and a pool of connections to it. Clones share the pool.
///
/// It is displayed as its host and port, because a path or a query can be an API key.
#[derive(Clone)]
pub struct Endpoint {
    uri: Uri,
    connector: Connector,
    /// The first request creates it, since a command raises its descriptor limit after it parses a URL.
    pool: Arc<OnceLock<ConnectionPool>>,
    budget: Arc<BodyBudget>,
}

type Connector = HttpsConnector<HttpConnector<HostResolver>>;

struct ConnectionPool {
    client: Client<Connector, Full<Bytes>>,
    permits: Semaphore,
}

impl ConnectionPool {
    /// Returns a pool for at most two fifths of `descriptor_count`.
    fn new(connector: Connector, descriptor_count: Option<u64>) -> Self {
        let descriptor_count = descriptor_count.unwrap_or(u64::MAX);
        let request_count = (descriptor_count / 5 * 2).min(MAX_REQUEST_COUNT as u64) as usize;
        // With fewer idle connections than requests, each batch would redial and use up ephemeral ports.
        let client = (Client::builder(TokioExecutor::new()).pool_timer(TokioTimer::new()))
            .pool_max_idle_per_host(request_count)
            .build(connector);
        Self { client, permits: Semaphore::new(request_count) }
    }
}

impl FromStr for Endpoint {
    type Err = String;

    /// Parses an `http` or `https` URL. The latter needs TLS 1.3 and uses the system's root certificates.
    fn from_str(url: &str) -> Result<Self, String> {
        Self::with_resolver(url, Resolver::default())
    }
}

impl Endpoint {
    pub(crate) fn with_resolver(url: &str, resolver: Resolver) -> Result<Self, String> {
        let expected = "expected a URL such as http://127.0.0.1:4600, without a user name";
        let uri: Uri = url.trim().parse().map_err(|error| format!("{error}; {expected}"))?;
        let config = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()
            .expect("the provider supports TLS 1.3");
        let has_host = uri.authority().is_some_and(|authority| !authority.as_str().contains('@'));
        let config = match uri.scheme_str().filter(|_| has_host) {
            Some("http") => config.with_root_certificates(RootCertStore::empty()),
            Some("https") => config.with_native_roots().map_err(|error| error.to_string())?,
            _ => return Err(expected.into()),
        };
        let mut connector = HttpConnector::new_with_resolver(HostResolver(resolver));
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        connector.set_nodelay(true);
        connector.set_keepalive(Some(KEEPALIVE_INTERVAL));
        connector.set_keepalive_interval(Some(KEEPALIVE_INTERVAL));
        connector.enforce_http(false);
        Ok(Self {
            uri,
            connector: (connector, config.with_no_client_auth()).into(),
            pool: Arc::default(),
            budget: Arc::new(BodyBudget::new(2 * MAX_RESPONSE_BYTES)),
        })
    }

    /// Posts `body` to the URL with the suffix `route`. An error means that the outcome is unknown.
    pub async fn post_json(
        &self,
        route: &str,
        authorization: Option<&str>,
        body: Bytes,
        timeout: Duration,
    ) -> Result<(StatusCode, Bytes), String> {
        let mut request = match route {
            "" => Request::post(&self.uri),
            _ => Request::post(format!("{}{route}", self.uri.to_string().trim_end_matches('/'))),
        };
        if let Some(authorization) = authorization {
            request = request.header(AUTHORIZATION, authorization);
        }
        let pool = self.pool.get_or_init(|| {
            ConnectionPool::new(self.connector.clone(), getrlimit(Resource::Nofile).current)
        });
        let exchange = async {
            let _permit = pool.permits.acquire().await?;
            let request = request.header(CONTENT_TYPE, "application/json").body(body.into())?;
            let (head, body) = pool.client.request(request).await?.into_parts();
            let (body, _) = self.budget.read_body(body, MAX_RESPONSE_BYTES).await?;
            Ok::<_, Box<dyn Error + Send + Sync>>((head.status, body))
        };
        match tokio::time::timeout(timeout, exchange).await {
            Ok(result) => result.map_err(|error| format!("{self}: {}", find_root_cause(&*error))),
            Err(_) => Err(format!("{self} did not answer within the timeout")),
        }
    }
}

/// Keeps a host's last addresses while its name server is slow or down.
#[derive(Clone)]
struct HostResolver(Resolver);

impl tower_service::Service<Name> for HostResolver {
    type Response = std::vec::IntoIter<SocketAddr>;
    type Error = LookupError;
    type Future = Pin<Box<dyn Future<Output = Result<Self::Response, LookupError>> + Send>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), LookupError>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        // The connector replaces the port.
        let (resolver, host_and_port) = (self.0.clone(), format!("{name}:0"));
        Box::pin(async move { Ok(resolver.resolve_address(&host_and_port).await?.into_iter()) })
    }
}

fn find_root_cause<'a>(error: &'a (dyn Error + 'static)) -> &'a dyn Error {
    error.source().map_or(error, find_root_cause)
}

impl fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.uri.authority().map_or("", |authority| authority.as_str()))
    }
}

impl fmt::Debug for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Endpoint({self})")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::TcpListener;
    use tokio::sync::Barrier;
    use tokio::task::{JoinSet, yield_now};

    use super::*;

    #[tokio::test]
    async fn second_batch_reuses_all_connections_of_the_first() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let endpoint: Endpoint = url.parse().unwrap();
        let create_pool = |count| ConnectionPool::new(endpoint.connector.clone(), Some(count));
        assert_eq!(create_pool(5).permits.available_permits(), 2);
        let pool = endpoint.pool.get_or_init(|| create_pool(10));
        let request_count = pool.permits.available_permits();
        let connection_count = Arc::new(AtomicUsize::new(0));
        // The server answers once the whole batch has arrived, so each request has its own connection.
        let (barrier, counter) = (Arc::new(Barrier::new(request_count)), connection_count.clone());
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                counter.fetch_add(1, Ordering::Relaxed);
                let (mut lines, barrier) = (BufReader::new(socket).lines(), barrier.clone());
                tokio::spawn(async move {
                    while let Ok(Some(line)) = lines.next_line().await {
                        if line.is_empty() {
                            barrier.wait().await;
                            let response = b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n";
                            lines.get_mut().write_all(response).await.unwrap();
                        }
                    }
                });
            }
        });
        for _ in 0..2 {
            let send_request = |endpoint: Endpoint| async move {
                endpoint.post_json("", None, Bytes::new(), Duration::from_secs(60)).await.unwrap();
            };
            let requests = (0..request_count).map(|_| send_request(endpoint.clone()));
            JoinSet::from_iter(requests).join_all().await;
            // Tasks of this single-threaded runtime return the connections to the pool.
            for _ in 0..100 {
                yield_now().await;
            }
        }
        assert_eq!(connection_count.load(Ordering::Relaxed), request_count);
    }
}
