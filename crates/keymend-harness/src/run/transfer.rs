//! An import and a backup before the load, so that the leak scan sees their files and messages.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use k256::elliptic_curve::Field;
use k256::elliptic_curve::group::GroupEncoding;
use k256::{ProjectivePoint, Scalar};
use keymend_client::Client;
use keymend_protocol::api::MAX_PAGE_SIZE;
use keymend_testbed::LocalCluster;

use crate::history::Key;
use crate::load::get_namespace;

pub const APPROVAL: &str = "--operator-key operator-1.key --operator-key operator-2.key";

/// Runs `binary`, an absolute path, in `directory`, and returns its standard output.
pub fn execute_keymend(binary: &Path, directory: &Path, arguments: &str) -> Result<String> {
    let mut command = Command::new(binary);
    let output =
        command.args(arguments.split_whitespace()).current_dir(directory).env_clear().output()?;
    ensure!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

/// Imports `key_count` ECDSA keys into `cluster`, then exports and verifies all keys. Every file goes
/// into `directory`, which is the cluster's.
pub fn import_and_export_keys(
    binary: &Path,
    directory: &Path,
    cluster: &LocalCluster,
    key_count: usize,
) -> Result<()> {
    let binary = std::path::absolute(binary)?;
    let run_command = |arguments: &str| execute_keymend(&binary, directory, arguments);
    let generate_keys = |command: &str, role: &str, count: usize| -> Result<String> {
        let generate_key = |number| run_command(&format!("{command} keygen {role}-{number}.key"));
        (1..=count).map(|number| Ok(format!("--{role} {} ", generate_key(number)?))).collect()
    };
    write_additive_shares(directory, key_count)?;
    let (dealers, link) =
        (generate_keys("import", "dealer", 2)?, cluster.get_cluster_state().get_operator_link());
    run_command(&format!("import propose manifest.csv --plan plan {dealers} {APPROVAL}"))?;
    run_command("import open --plan plan")?;
    for number in 1..=2 {
        run_command(&format!(
            "import deal shares-{number}.csv --format additive --dealer-key dealer-{number}.key \
             --plan plan --operator-link {link} --output {number}.dealings"
        ))?;
    }
    run_command("import run --plan plan 1.dealings 2.dealings --timeout 60s")?;
    let custodians = generate_keys("backup", "custodian", 5)?;
    run_command(&format!("backup enable {custodians} --waiting-period 1ms {APPROVAL}"))?;
    run_command("backup export --archive archive --timeout 60s")?;
    run_command("backup verify --archive archive --recovery-key custodian-1.key").map(drop)
}

/// The scan searches this process too, so it adds only the public shares.
fn write_additive_shares(directory: &Path, key_count: usize) -> Result<()> {
    let mut manifest = "scheme,namespace,public_key\n".to_owned();
    let mut share_files = [(); 2].map(|()| "public_key,share\n".to_owned());
    for _ in 0..key_count {
        let shares = [(); 2].map(|()| Scalar::random(&mut rand::rng()));
        let point: ProjectivePoint =
            shares.iter().map(|share| ProjectivePoint::GENERATOR * share).sum();
        let public_key = const_hex::encode(point.to_bytes());
        manifest += &format!("ecdsa-secp256k1,{},{public_key}\n", get_namespace());
        for (text, share) in share_files.iter_mut().zip(shares) {
            *text += &format!("{public_key},{}\n", const_hex::encode(share.to_bytes()));
        }
    }
    for (number, text) in (1..).zip(share_files) {
        fs::write(directory.join(format!("shares-{number}.csv")), text)?;
    }
    Ok(fs::write(directory.join("manifest.csv"), manifest)?)
}

pub async fn list_keys(client: &Client) -> Result<Vec<Key>> {
    let (mut keys, mut next_cursor) = (Vec::new(), Some(Default::default()));
    while let Some(cursor) = next_cursor {
        let page = client.list_keys(None, cursor, MAX_PAGE_SIZE).await?;
        keys.extend(page.keys.iter().map(|key| Key::from(&*key.record)));
        next_cursor = page.next_cursor;
    }
    Ok(keys)
}
