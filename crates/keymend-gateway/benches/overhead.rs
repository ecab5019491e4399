//! Measures the throughput and the added latency of a gateway process under open-loop load.
//!
//! Each round sends all requests through the gateway, and then a random half, with the other half
//! through the SDK. Both halves meet the same cluster at the same time, so their latencies compare.
//!
//! `cargo bench -p keymend-gateway -- BINARY NODE_COUNT RATE SECONDS`, with the absolute path of
//! a release build of `keymend`. Every signature is verified after each run.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs};

use anyhow::{Context, Result, bail, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use keymend_client::{Client, ClientOptions, Payload, Scheme, SignArguments, Tweak};
use keymend_gateway::AccessKey;
use keymend_testbed::load::{KeySampler, LatencySummary, run_arrivals};
use keymend_testbed::{
    CLUSTER_FILE_NAME, ClusterOptions, LocalCluster, create_keys, verify_independently,
};
use keymend_types::key::CertifiedRecord;
use keymend_types::key::KeyDescriptor;
use rand::RngExt;
use serde_json::{Value, json};
use time::UtcDateTime;
use tokio::sync::mpsc;

const KEY_COUNTS: [(Scheme, usize); 2] = [(Scheme::EcdsaSecp256k1, 1000), (Scheme::Ed25519, 500)];
const ROUND_COUNT: u64 = 3;
const REGION: &str = "us-east-1";

struct Load {
    keys: Arc<[CertifiedRecord]>,
    rate: f64,
    duration: Duration,
}

/// A way to obtain a signature.
#[derive(Clone)]
enum Route {
    Sdk(Client),
    Gateway(Arc<GatewayProcess>),
}

struct GatewayProcess {
    child: Child,
    url: String,
    access_key: AccessKey,
    http_client: hyper_util::client::legacy::Client<HttpConnector, Full<Bytes>>,
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<_> = env::args().skip(1).filter(|argument| argument != "--bench").collect();
    let [binary, node_count, rate, seconds] = &arguments[..] else {
        bail!("expected the arguments BINARY NODE_COUNT RATE SECONDS");
    };
    let (rate, duration) = (rate.parse()?, Duration::from_secs(seconds.parse()?));
    let directory = tempfile::tempdir()?;
    let options =
        ClusterOptions::new(binary, directory.path().join("cluster"), node_count.parse()?);
    let cluster_path = options.directory.join(CLUSTER_FILE_NAME);
    let cluster = LocalCluster::start(options).await?;
    cluster.wait_until_ready(&cluster.get_node_ids(), Duration::from_secs(300)).await?;
    let client = cluster.create_client(ClientOptions::default());
    let mut keys = Vec::new();
    create_keys(&client, "bench".parse()?, &KEY_COUNTS, 1024, |key| keys.push(key)).await?;
    let keys: Arc<[CertifiedRecord]> = keys.into();

    let mut command = Command::new(binary);
    command.current_dir(directory.path()).arg("--cluster").arg(cluster_path);
    let gateway = Arc::new(GatewayProcess::start(command)?);
    let routes = [Route::Gateway(gateway.clone()), Route::Sdk(client)];
    let load = Load { keys, rate, duration };
    println!("warm-up");
    load.report_latency(&routes, 0).await?;
    for round in 1..=ROUND_COUNT {
        println!("round {round}, gateway alone");
        let cpu_time = gateway.read_cpu_time()?;
        let request_count = load.report_latency(&routes[..1], round).await?;
        let cpu_time = (gateway.read_cpu_time()? - cpu_time) / u32::try_from(request_count.max(1))?;
        println!("  gateway CPU time per request: {cpu_time:.0?}\nround {round}, interleaved");
        load.report_latency(&routes, round).await?;
    }
    Ok(())
}

impl Load {
    /// Spreads the requests over `routes`, prints each route's results, and returns their count.
    async fn report_latency(&self, routes: &[Route], seed: u64) -> Result<usize> {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let (choices, keys) = (routes.to_vec(), self.keys.clone());
        let sampler = KeySampler::zipf(keys.len(), 1.0, 0);
        let window = Duration::ZERO..self.duration;
        run_arrivals(Instant::now(), window, self.rate, seed, move |scheduled, rng| {
            let (key, payload) = (keys[sampler.sample_index(rng)].clone(), rng.random());
            let index = rng.random_range(..choices.len());
            let (route, sender) = (choices[index].clone(), sender.clone());
            tokio::spawn(async move {
                let result = route.sign_payload(&key, payload).await;
                let _ = sender.send((index, scheduled.elapsed(), key, payload, result));
            });
        })
        .await;
        let mut records = Vec::new();
        while receiver.recv_many(&mut records, usize::MAX).await > 0 {}
        for (index, route) in routes.iter().enumerate() {
            let (mut samples_ms, mut errors) = (Vec::new(), Vec::new());
            for (_, latency, key, payload, result) in records.iter().filter(|row| row.0 == index) {
                let Ok(signature) = result.as_ref().map_err(|error| errors.push(error)) else {
                    continue;
                };
                let KeyDescriptor { scheme, public_key, .. } = &key.record.descriptor;
                let public_key = public_key.as_slice(scheme.get_curve());
                let is_valid = verify_independently(*scheme, public_key, payload, signature);
                ensure!(is_valid, "invalid signature of key {}", key.record.key_id);
                samples_ms.push(latency.as_secs_f64() * 1000.0);
            }
            let name = if matches!(route, Route::Sdk(_)) { "SDK" } else { "gateway" };
            let (valid_count, failed_count) = (samples_ms.len(), errors.len());
            let LatencySummary { p50, p99, max, .. } = LatencySummary::from_samples(samples_ms);
            println!(
                "  {name:<7} {valid_count} valid, {failed_count} failed; p50 {p50:.2} ms, \
                 p99 {p99:.2} ms, maximum {max:.1} ms"
            );
            if let Some(error) = errors.first() {
                println!("  first error: {error}");
            }
        }
        Ok(records.len())
    }
}

impl Route {
    async fn sign_payload(&self, key: &CertifiedRecord, bytes: [u8; 32]) -> Result<[u8; 64]> {
        let key_id = key.record.key_id;
        let is_ecdsa = key.record.descriptor.scheme == Scheme::EcdsaSecp256k1;
        let (payload, algorithm, message_type) = if is_ecdsa {
            (Payload::Digest(bytes), "ECDSA_SHA_256", "DIGEST")
        } else {
            (Payload::Message(bytes.to_vec().into()), "ED25519_SHA_512", "RAW")
        };
        match self {
            Self::Sdk(client) => {
                let arguments =
                    SignArguments { key_id, payload, derivation_path: vec![], tweak: Tweak::None };
                Ok(client.sign(arguments).await?.signature)
            }
            Self::Gateway(gateway) => {
                let request = json!({
                    "KeyId": key_id, "Message": BASE64_STANDARD.encode(bytes),
                    "MessageType": message_type, "SigningAlgorithm": algorithm,
                });
                let signature = gateway.request_signature(request.to_string()).await?;
                if is_ecdsa {
                    return Ok(k256::ecdsa::Signature::from_der(&signature)?.to_bytes().into());
                }
                Ok(signature[..].try_into()?)
            }
        }
    }
}

impl GatewayProcess {
    fn start(mut command: Command) -> Result<Self> {
        let secret = const_hex::encode(rand::random::<[u8; 20]>());
        fs::write(command.get_current_dir().context("no directory")?.join("secret"), &secret)?;
        command.args(["gateway", "--json", "--namespace=bench", "--listen=127.0.0.1:0"]);
        command.args(["--access-key-id=bench", "--secret-file=secret"]);
        let mut child = command.stdout(Stdio::piped()).spawn()?;
        let line = BufReader::new(child.stdout.take().context("no pipe")?).lines().next();
        let report: Value = serde_json::from_str(&line.context("the gateway did not start")??)?;
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        Ok(Self {
            child,
            url: report["endpoint_url"].as_str().context("no endpoint_url")?.into(),
            access_key: AccessKey::new("bench", &secret)?,
            http_client: hyper_util::client::legacy::Client::builder(TokioExecutor::new())
                .build(connector),
        })
    }

    async fn request_signature(&self, body: String) -> Result<Vec<u8>> {
        let now = UtcDateTime::now();
        let day = now.date().to_string().replace('-', "");
        let date = format!("{day}T{:02}{:02}{:02}Z", now.hour(), now.minute(), now.second());
        let headers =
            [("host", "gateway"), ("x-amz-date", &date), ("x-amz-target", "TrentService.Sign")];
        let signature = (self.access_key)
            .compute_signature(REGION, now.into(), headers.into_iter(), body.as_bytes())
            .context("cannot sign the request")?;
        let authorization = format!(
            "AWS4-HMAC-SHA256 Credential=bench/{day}/{REGION}/kms/aws4_request, \
             SignedHeaders=host;x-amz-date;x-amz-target, Signature={signature}"
        );
        let mut request = http::Request::post(&self.url).header("authorization", authorization);
        for (name, value) in headers {
            request = request.header(name, value);
        }
        let response = self.http_client.request(request.body(body.into())?).await?;
        let response: Value = serde_json::from_slice(&response.collect().await?.to_bytes())?;
        let signature = response["Signature"].as_str().with_context(|| response.to_string())?;
        Ok(BASE64_STANDARD.decode(signature)?)
    }

    fn read_cpu_time(&self) -> Result<Duration> {
        let stat = procfs::process::Process::new(self.child.id().try_into()?)?.stat()?;
        Ok(Duration::from_secs(stat.utime + stat.stime)
            / u32::try_from(procfs::ticks_per_second())?)
    }
}

impl Drop for GatewayProcess {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}
