//! Measures the throughput of a co-signer process, and the latency that it adds to a signature.
//!
//! The co-signer answers RATE open-loop requests per second, each a new ERC-20 transfer. Meanwhile 5
//! nodes sign further transfers, a random half of them through the co-signer and the rest without it.
//!
//! `cargo bench -p keymend-cosigner -- BINARY RATE SECONDS`, with the absolute path of a build of
//! `keymend`. The ledger is in `TMPDIR`. Every co-signature and signature is verified.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs};

use anyhow::{Context, Result, bail};
use keymend_api::write_key_file;
use keymend_client::{Client, ClientOptions, KeyId, Scheme, SigningKey};
use keymend_testbed::load::{KeySampler, LatencySummary, run_arrivals};
use keymend_testbed::{ClusterOptions, LocalCluster, create_keys};
use keymend_wallet::cosigning::CosignRequest;
use keymend_wallet::{Endpoint, SigningPlan, Transaction, TransactionFormat, Wallet};
use rand::RngExt;
use serde_json::{Value, json};
use tokio::sync::mpsc;

const KEY_COUNT: usize = 1000;
const ROUND_COUNT: u64 = 3;
/// The rate of each kind of signature, which a small machine must carry beside the co-signer.
const SIGNATURE_RATE: f64 = 20.0;
const TOKEN: &str = "0x1111111111111111111111111111111111111111";
const RECIPIENT: &str = "2222222222222222222222222222222222222222";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Route {
    CosignatureOnly,
    SignatureWithCosigner,
    SignatureWithoutCosigner,
}

struct Load {
    key_ids: Vec<KeyId>,
    cosigned_wallet: Wallet,
    plain_wallet: Wallet,
}

struct CosignerProcess(Child);

impl Drop for CosignerProcess {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<_> = env::args().skip(1).filter(|argument| argument != "--bench").collect();
    let [binary, rate, seconds] = &arguments[..] else {
        bail!("expected the arguments BINARY RATE SECONDS");
    };
    let (rate, duration) = (rate.parse()?, Duration::from_secs(seconds.parse()?));
    let directory = tempfile::tempdir()?;
    let cluster =
        LocalCluster::start(ClusterOptions::new(binary, directory.path().join("cluster"), 5))
            .await?;
    cluster.wait_until_ready(&cluster.get_node_ids(), Duration::from_secs(300)).await?;
    let (client, mut key_ids) = (cluster.create_client(ClientOptions::default()), Vec::new());
    let counts = [(Scheme::EcdsaSecp256k1, KEY_COUNT)];
    create_keys(&client, "bench".parse()?, &counts, 256, |key| key_ids.push(key.record.key_id))
        .await?;
    let (process, endpoint) = start_cosigner(binary, directory.path(), &client)?;
    let (cosigned_wallet, plain_wallet) =
        (Wallet::new(client.clone(), vec![endpoint]), Wallet::new(client, Vec::new()));
    for wallet in [&cosigned_wallet, &plain_wallet] {
        wallet
            .fetch_account_keys(&Vec::from_iter(key_ids.iter().map(|key_id| (*key_id).into())))
            .await?;
    }
    let load = Arc::new(Load { key_ids, cosigned_wallet, plain_wallet });
    let read_cpu_time_s = || {
        let stat = procfs::process::Process::new(process.0.id() as i32)?.stat()?;
        anyhow::Ok((stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64)
    };
    for round in 0..ROUND_COUNT {
        let start_s = read_cpu_time_s()?;
        let request_count = run_round(load.clone(), rate, duration, round).await?;
        let cpu_ms = (read_cpu_time_s()? - start_s) * 1000.0 / request_count as f64;
        println!("round {round}: the co-signer used {cpu_ms:.3} ms of CPU time per request");
    }
    println!(
        "the ledger has {} bytes",
        fs::metadata(directory.path().join("ledger.sqlite"))?.len()
    );
    Ok(())
}

fn start_cosigner(
    binary: &str,
    directory: &Path,
    client: &Client,
) -> Result<(CosignerProcess, Endpoint)> {
    let client = const_hex::encode(client.get_public_key().context("the client has no key")?.0);
    let rules = format!(
        r#"clients = ["{client}"]
        [[rule]]
        name = "token"
        namespace = "bench"
        chain = "eip155:1"
        asset = "erc20:{TOKEN}"
        decimals = 6
        recipients = ["{RECIPIENT}"]
        max_amount_per_day = "1000000000"
        max_fee = "0.01"
        max_fee_per_day = "1000000""#
    );
    fs::write(directory.join("rules.toml"), rules)?;
    write_key_file(directory.join("cosigner.key"), &SigningKey::from_seed(&rand::random()))?;
    let arguments = "cosigner serve --json --rules rules.toml --create-ledger --listen 127.0.0.1:0";
    let mut command = Command::new(binary);
    let mut process = CosignerProcess(
        command.args(arguments.split(' ')).current_dir(directory).stdout(Stdio::piped()).spawn()?,
    );
    let mut line = String::new();
    BufReader::new(process.0.stdout.take().context("it has no output")?).read_line(&mut line)?;
    let url = &serde_json::from_str::<Value>(&line)?["cosigner_url"];
    Ok((process, url.as_str().unwrap_or_default().parse().map_err(anyhow::Error::msg)?))
}

/// Prints the latencies of each route, and returns the number of requests to the co-signer.
async fn run_round(load: Arc<Load>, rate: f64, duration: Duration, seed: u64) -> Result<usize> {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let (sampler, total_rate) =
        (KeySampler::zipf(KEY_COUNT, 1.0, seed), rate + 2.0 * SIGNATURE_RATE);
    run_arrivals(
        Instant::now(),
        Duration::ZERO..duration,
        total_rate,
        seed,
        move |scheduled, rng| {
            let route = match rng.random_range(0.0..total_rate) / SIGNATURE_RATE {
                ..1.0 => Route::SignatureWithCosigner,
                ..2.0 => Route::SignatureWithoutCosigner,
                _ => Route::CosignatureOnly,
            };
            let (key_id, nonce) = (load.key_ids[sampler.sample_index(rng)], rng.random::<u32>());
            let (load, sender) = (load.clone(), sender.clone());
            tokio::spawn(async move {
                let result = load.request_transfer(route, key_id, nonce).await;
                drop(
                    sender
                        .send(result.map(|()| (route, scheduled.elapsed().as_secs_f64() * 1000.0))),
                );
            });
        },
    )
    .await;
    let mut samples = Vec::new();
    while let Some(result) = receiver.recv().await {
        samples.push(result?);
    }
    for route in
        [Route::CosignatureOnly, Route::SignatureWithCosigner, Route::SignatureWithoutCosigner]
    {
        let latencies: Vec<_> =
            samples.iter().filter(|sample| sample.0 == route).map(|sample| sample.1).collect();
        println!(
            "{route:?}: {} requests, {}",
            latencies.len(),
            LatencySummary::from_samples(latencies.clone())
        );
    }
    Ok(samples.iter().filter(|sample| sample.0 != Route::SignatureWithoutCosigner).count())
}

impl Load {
    async fn request_transfer(&self, route: Route, key_id: KeyId, nonce: u32) -> Result<()> {
        let data = format!("0xa9059cbb{RECIPIENT:0>64}{:064x}", 1_000_000);
        let fields = json!({ "chainId": 1, "nonce": nonce, "to": TOKEN, "data": data, "gas": 60_000, "gasPrice": 1_000_000_000 });
        let transaction = Transaction::from_json(TransactionFormat::EthereumTransaction, fields)?;
        let wallet = if route == Route::SignatureWithoutCosigner {
            &self.plain_wallet
        } else {
            &self.cosigned_wallet
        };
        if route != Route::CosignatureOnly {
            return Ok(wallet.sign_transaction(&[key_id.into()], &transaction).await.map(drop)?);
        }
        let keys = [wallet.fetch_account_key(key_id.into()).await?];
        let batch =
            wallet.get_client().prepare_batch(SigningPlan::new(&keys, &transaction)?.arguments)?;
        let request = CosignRequest::new(batch, &keys, transaction);
        let [cosignature] = wallet.request_cosignatures(&request).await?[..] else {
            bail!("expected one co-signature");
        };
        Ok(request.batch.verify_cosignature(&cosignature)?)
    }
}
