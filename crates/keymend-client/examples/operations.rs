//! Times each operation of the Rust SDK for `benchmarks/interfaces.py`, which defines the cases.
//!
//! The arguments are the directory of a local cluster and the batch size. Each input line names a
//! case, and each output line has its duration in seconds and its number of results.

use std::error::Error;
use std::path::Path;
use std::time::Instant;

use futures_util::future::try_join_all;
use keymend_client::{Client, KeyId, NodeId, Payload, Scheme, SignArguments, Tweak};
use rand::seq::IndexedRandom;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const NAMESPACE: &str = "benchmark";

#[tokio::main]
async fn main() -> Result<()> {
    let [_, directory, batch_size] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("expected the arguments DIRECTORY and BATCH_SIZE".into());
    };
    let directory = Path::new(directory);
    let client = Client::from_files(directory.join("cluster.json"), directory.join("client.key"))?;
    let key_ids = create_keys(&client, batch_size.parse()?).await?;
    for case in std::io::stdin().lines() {
        let (case, start) = (case?, Instant::now());
        let result_count = run_case(&client, &key_ids, &case).await?;
        println!("{} {result_count}", start.elapsed().as_secs_f64());
    }
    Ok(())
}

async fn run_case(client: &Client, key_ids: &[KeyId], case: &str) -> Result<usize> {
    let key_id = *key_ids.choose(&mut rand::rng()).ok_or("BATCH_SIZE is 0")?;
    Ok(match case {
        "status" => client.get_node_status(NodeId(1)).await.map(|_| 1)?,
        "sign" => client.sign(build_arguments(key_id, 32)).await.map(|_| 1)?,
        "sign-64k" => client.sign(build_arguments(key_id, 1 << 16)).await.map(|_| 1)?,
        "sign-batch" => {
            let batch = key_ids.iter().map(|key_id| build_arguments(*key_id, 32)).collect();
            count_results(client.sign_batch(batch).await)?
        }
        "create" => create_keys(client, 1).await?.len(),
        "create-batch" => create_keys(client, key_ids.len()).await?.len(),
        "refresh" => client.refresh_key(key_id).await.map(|_| 1)?,
        "refresh-concurrent" => {
            try_join_all((0..16).map(|_| client.refresh_key(key_id))).await?.len()
        }
        "refresh-batch" => count_results(client.refresh_keys(key_ids).await)?,
        "list" => count_keys(client).await?,
        _ => return Err(format!("case {case:?} is unknown").into()),
    })
}

async fn create_keys(client: &Client, count: usize) -> Result<Vec<KeyId>> {
    let results = client.create_keys(NAMESPACE.parse()?, Scheme::Ed25519, count).await;
    results.into_iter().map(|result| Ok(result?.record.key_id)).collect()
}

async fn count_keys(client: &Client) -> Result<usize> {
    let (mut key_count, mut scan) = (0, client.scan_keys(Some("default".parse()?))?);
    while let Some(keys) = scan.fetch_page().await? {
        key_count += keys.len();
    }
    Ok(key_count)
}

fn build_arguments(key_id: KeyId, byte_count: usize) -> SignArguments {
    let mut message = vec![0; byte_count];
    rand::fill(&mut message[..]);
    let payload = Payload::Message(message.into());
    SignArguments { key_id, payload, derivation_path: Vec::new(), tweak: Tweak::None }
}

fn count_results<T>(results: Vec<keymend_client::Result<T>>) -> Result<usize> {
    results.into_iter().map(|result| Ok(result.map(|_| 1)?)).sum()
}
