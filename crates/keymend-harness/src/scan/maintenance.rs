//! What `keys.scan_maintenance` adds to a scan: derived keys, operator commands and a reseal.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keymend_crypto::Scheme;
use keymend_protocol::NodeId;
use keymend_protocol::api::SignArguments;
use keymend_store::SealingKey;
use keymend_testbed::NodeFiles;
use tokio::task::block_in_place;

use super::children::{CHILD_INDEX, derive_child_public_key};
use super::sources::{CanaryTarget, Owner, Source, SourceKind, unseal_directory};
use super::{Scan, list_files};
use crate::algebra::is_valid_signature;
use crate::check::RunRecord;
use crate::load::build_sign_arguments;
use crate::run::{APPROVAL, RunContext, execute_keymend, replace_directory};

const DERIVED_KEY_COUNT_PER_SCHEME: usize = 20;
const RESEALED_NODE: NodeId = NodeId(1);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);

impl Scan {
    /// Each canary passes through the nodes: as a namespace into the catalog, as a message into the
    /// audit ring, and as a client's name into a published proposal and into the certified log.
    pub(super) async fn run_maintenance(
        &self,
        context: &RunContext,
        run: &RunRecord,
    ) -> Result<()> {
        let generate_letters = |kind, file_name_prefix| {
            self.canaries.lock().generate_letters(CanaryTarget { kind, file_name_prefix })
        };
        let namespace = generate_letters(SourceKind::File, "catalog");
        let key_id =
            self.run_command(&format!("key create --scheme ed25519 --namespace {namespace}"))?;
        self.wait_for_file("catalog", namespace.as_bytes()).await?;

        let proposed = generate_letters(SourceKind::ApiResponses, "");
        let enrolled = generate_letters(SourceKind::File, "cluster-state");
        for (index, name, option) in [(1, proposed, "--publish"), (2, enrolled, "")] {
            let public_key = self.run_command(&format!("client keygen canary-{index}.key"))?;
            self.run_command(&format!(
                "client enroll --name {name} --public-key {public_key} --allow read {APPROVAL} {option}"
            ))?;
        }
        self.run_command("proposal list")?;

        let message = const_hex::encode(generate_letters(SourceKind::File, ".ring"));
        self.run_command(&format!("sign {key_id} --message {message}"))?;
        self.wait_for_file(".ring", message.as_bytes()).await?;

        self.run_command(&format!(
            "key schedule-destruction {key_id} --waiting-period 1s {APPROVAL}"
        ))?;
        tokio::time::sleep(Duration::from_secs(1)).await;
        self.run_command(&format!("key destroy {key_id} {APPROVAL}"))?;
        self.wait_for_file("audit-", format!(r#""erased","key_id":"{key_id}""#).as_bytes()).await?;

        self.sign_with_children(context, run).await
    }

    async fn sign_with_children(&self, context: &RunContext, run: &RunRecord) -> Result<()> {
        for scheme in [Scheme::Ed25519, Scheme::Bip340, Scheme::EcdsaSecp256k1] {
            let keys = run.history.keys.iter().filter(|key| key.scheme == scheme);
            for key in keys.take(DERIVED_KEY_COUNT_PER_SCHEME) {
                let message: [u8; 32] = rand::random();
                let arguments = SignArguments {
                    derivation_path: vec![CHILD_INDEX],
                    ..build_sign_arguments(key.id, scheme, message.into())
                };
                let signature = context.client.sign(arguments).await?.signature;
                let public_key = derive_child_public_key(key).context("derive a public key")?;
                ensure!(
                    is_valid_signature(scheme, &public_key, &message, &signature),
                    "the signature of child {CHILD_INDEX} of key {} is invalid",
                    key.id
                );
                self.derived_keys.lock().push(key.clone());
            }
        }
        Ok(())
    }

    /// Reseals a copy of a stopped node's directory among the images, and returns its unsealed store.
    pub(super) fn reseal_copy(&self, context: &RunContext) -> Result<Source> {
        let config_path = context.cluster.get_node_files(RESEALED_NODE)?.get_config_path();
        let directory = self.work_directory.join("images/resealed");
        replace_directory(config_path.parent().context("the node has no directory")?, &directory)?;
        let (files, sealing_key) = (NodeFiles::new(&directory), SealingKey::generate());
        let (old_path, new_path) = (files.get_config_path(), directory.join("new.toml"));
        fs::write(&new_path, fs::read_to_string(&old_path)?.replace("sealing.key", "new.key"))?;
        // The copy has the private file mode that a node requires.
        fs::copy(directory.join("sealing.key"), directory.join("new.key"))?;
        fs::write(directory.join("new.key"), sealing_key.encode_hex().as_bytes())?;
        self.run_command(
            "node reseal --config ../images/resealed/new.toml --old-config ../images/resealed/node.toml",
        )?;
        let path = self.work_directory.join("unsealed/resealed");
        unseal_directory(&files.get_data_directory(), &sealing_key, &path)?;
        Ok(Source {
            kind: SourceKind::UnsealedStore,
            path,
            owner: Some(Owner::Node(RESEALED_NODE)),
        })
    }

    /// Runs `keymend` in the cluster's directory, and returns its standard output.
    fn run_command(&self, arguments: &str) -> Result<String> {
        let directory = self.work_directory.join("cluster");
        Ok(block_in_place(|| execute_keymend(&self.binary, &directory, arguments))?
            .trim()
            .to_owned())
    }

    /// Waits until a node's file whose name starts with `prefix` contains `bytes`.
    async fn wait_for_file(&self, prefix: &str, bytes: &[u8]) -> Result<()> {
        let has_bytes = |path: &std::path::PathBuf| {
            path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(prefix))
                && fs::read(path)
                    .is_ok_and(|data| data.windows(bytes.len()).any(|part| part == bytes))
        };
        let poll_files = async {
            // A node can remove a file during the listing.
            let directory = self.work_directory.join("cluster");
            while !list_files(&directory).is_ok_and(|paths| paths.iter().any(has_bytes)) {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        let result = tokio::time::timeout(WRITE_TIMEOUT, poll_files).await;
        result.with_context(|| format!("no file {prefix}* has {}", String::from_utf8_lossy(bytes)))
    }
}
