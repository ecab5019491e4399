//! The leak scan: collects everything that the nodes store, log, send and hold in memory.

mod children;
mod maintenance;
mod patterns;
mod search;
mod secrets;
mod sources;
mod tap;
mod tap_build;

use std::ffi::OsStr;
use std::fs::{self, OpenOptions};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use keymend_crypto::Scheme;
use keymend_crypto::identity::SigningKey;
use keymend_protocol::NodeId;
use keymend_store::{DataDirectory, SealingKey, ShareStore, WriteOperation};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use walkdir::WalkDir;

pub use search::ScanSummary;
pub use tap_build::build_tap_binary;

use self::secrets::{Canaries, LinkSecretKind, Secret, WrittenShares};
use self::sources::{Owner, Source, SourceKind, decompress_file, dump_memory, unseal_directory};
use self::tap::{LinkSecrets, read_setup_seeds, read_vole_secrets, read_written_shares};
use crate::check::{Rule, RunRecord, Violations};
use crate::events::EventKind;
use crate::history::{Key, Outcome};
use crate::load::{build_sign_arguments, get_namespace};
use crate::run::RunContext;

const SAMPLE_INTERVAL_S: f64 = 0.5;
/// The most memory images during the load, and after it.
const MAX_IMAGE_COUNT: usize = 16;

/// The evidence of one run.
pub struct Scan {
    binary: PathBuf,
    work_directory: PathBuf,
    log_directory: PathBuf,
    /// The keys whose child has signed.
    derived_keys: Mutex<Vec<Key>>,
    memory_images: Mutex<Vec<Source>>,
    canaries: Mutex<Canaries>,
    canary_sealing_key: SealingKey,
}

impl Scan {
    /// Creates the directories for the evidence in `work_directory`.
    pub fn new(binary: &Path, work_directory: &Path, log_directory: &Path) -> Result<Self> {
        for name in ["tap", "links", "memory", "decompressed", "unsealed"] {
            fs::create_dir(work_directory.join(name))?;
        }
        Ok(Self {
            binary: std::path::absolute(binary)?,
            derived_keys: Mutex::default(),
            work_directory: work_directory.to_owned(),
            log_directory: log_directory.to_owned(),
            memory_images: Mutex::default(),
            canaries: Mutex::default(),
            canary_sealing_key: SealingKey::generate(),
        })
    }

    /// Returns the environment variable that turns the nodes' tap on.
    pub fn get_tap_variable(&self) -> (String, String) {
        ("KEYMEND_TAP_DIRECTORY".into(), self.work_directory.join("tap").display().to_string())
    }

    /// Takes memory images during the load, alternately of nodes that faults have hit and of any node.
    pub async fn sample_memory(&self, context: &RunContext, duration_s: f64) -> Result<()> {
        let interval_s = (duration_s / MAX_IMAGE_COUNT as f64).max(SAMPLE_INTERVAL_S);
        for number in 1..(duration_s / interval_s) as usize {
            context.clock.sleep_until(number as f64 * interval_s).await;
            let mut nodes = context.list_running_nodes();
            let hit: Vec<_> = context
                .list_copies()
                .iter()
                .map(|copy| copy.node)
                .filter(|node| nodes.contains(node))
                .collect();
            if number % 2 == 0 && !hit.is_empty() {
                nodes = hit;
            }
            if let Some(node) = nodes.get(number / 2 % nodes.len().max(1)) {
                // A fault may kill the process meanwhile. The canaries prove that the final images work.
                let _ = self.take_memory_image(context, *node).await;
            }
        }
        Ok(())
    }

    /// Takes an image of this process, which runs the SDK. It must not have unsealed a store yet.
    pub async fn take_client_image(&self) -> Result<()> {
        let kind = SourceKind::ClientMemory;
        let _planted = std::hint::black_box(self.generate_planted_bytes(kind));
        let path = self.work_directory.join("memory/client");
        self.add_memory_image(std::process::id(), Source { kind, path, owner: None })
            .await
            .context("read the memory of the client")
    }

    async fn take_memory_image(&self, context: &RunContext, node: NodeId) -> Result<()> {
        let pid =
            context.cluster.get_pid(node).with_context(|| format!("node {node} is not running"))?;
        let path = self
            .work_directory
            .join(format!("memory/node-{node}-at-{:.0}-ms", context.clock.read_ms()));
        let owner = Some(Owner::Node(node));
        self.add_memory_image(pid, Source { kind: SourceKind::Memory, path, owner })
            .await
            .with_context(|| format!("read the memory of node {node}"))
    }

    async fn add_memory_image(&self, pid: u32, source: Source) -> Result<()> {
        let path = source.path.clone();
        spawn_blocking(move || dump_memory(pid, &path)).await??;
        self.memory_images.lock().push(source);
        Ok(())
    }

    /// Plants canaries in every kind of source, and takes the final memory images.
    ///
    /// The canaries for messages, responses and memory pass through the running nodes: as a message to
    /// sign, and as the names of clients in the cluster state.
    pub async fn plant_secrets(&self, context: &RunContext, run: &RunRecord) -> Result<()> {
        let mut nodes = context.list_running_nodes();
        nodes.sort_by_key(|node| !run.events.nodes.contains_key(node));
        let first_node = *nodes.first().context("no node is running")?;

        let state = context.cluster.get_cluster_state();
        let names = [SourceKind::ApiResponses, SourceKind::Memory]
            .map(|kind| self.generate_planted_bytes(kind));
        let enrol_client = |name: &Vec<u8>| {
            let public_key = SigningKey::generate(&mut rand::rng()).get_public_key();
            state.propose_client(public_key, String::from_utf8_lossy(name).into_owned(), Vec::new())
        };
        let change = context
            .cluster
            .sign_records(names.iter().flatten().map(enrol_client).collect())
            .await?;
        context.client.submit_changes_to(first_node, vec![change]).await?;
        context.client.fetch_cluster_state(first_node).await?;

        let key = context
            .client
            .create_key(get_namespace(), Scheme::Ed25519)
            .await
            .map(|key| key.record.key_id);
        let existing = run
            .history
            .keys
            .iter()
            .filter(|key| key.scheme != Scheme::EcdsaSecp256k1)
            .map(|key| key.id);
        let message = self.generate_planted_bytes(SourceKind::PeerMessages).join(&b'\n');
        for key_id in key.into_iter().chain(existing).take(MAX_IMAGE_COUNT) {
            if context
                .client
                .sign(build_sign_arguments(key_id, Scheme::Ed25519, message.clone()))
                .await
                .is_ok()
            {
                break;
            }
        }
        if run.scenario.keys.scan_maintenance {
            self.run_maintenance(context, run).await?;
        }
        for node in nodes.into_iter().take(MAX_IMAGE_COUNT) {
            self.take_memory_image(context, node).await?;
        }

        let data_directory = context.cluster.get_node_files(first_node)?.get_data_directory();
        let bytes = self.generate_planted_bytes(SourceKind::DecompressedFile).join(&b'\n');
        fs::write(data_directory.join("planted.zst"), zstd::encode_all(&*bytes, 0)?)?;
        let log_path = self.log_directory.join(format!("node-{first_node}.log"));
        let file_path = data_directory.join("planted");
        for (kind, path) in [(SourceKind::Log, log_path), (SourceKind::File, file_path)] {
            let bytes = self.generate_planted_bytes(kind).join(&b'\n');
            OpenOptions::new().create(true).append(true).open(path)?.write_all(&bytes)?;
        }
        let path = self.get_canary_directory();
        let directory = DataDirectory::initialize(
            &path,
            [0; 16],
            0,
            &self.canary_sealing_key,
            &rand::random(),
        )?;
        let value = self.generate_planted_bytes(SourceKind::UnsealedStore).join(&b'\n');
        Ok(ShareStore::open(&directory, |_, _| {})?
            .0
            .write_batch(&[WriteOperation::Put { key: [1; 40], value: &value }])?)
    }

    fn generate_planted_bytes(&self, kind: SourceKind) -> Vec<Vec<u8>> {
        self.canaries.lock().generate_canaries(kind)
    }

    fn get_canary_directory(&self) -> PathBuf {
        self.work_directory.join("images/planted")
    }

    /// Searches all sources. The nodes must have stopped.
    pub fn search_sources(
        self,
        context: &RunContext,
        run: &RunRecord,
        violations: &mut Violations,
    ) -> Result<ScanSummary> {
        let mut sources = std::mem::take(&mut *self.memory_images.lock());
        if run.scenario.keys.scan_maintenance {
            sources.push(self.reseal_copy(context)?);
        }
        let (mut written, mut link_secrets) = (WrittenShares::default(), LinkSecrets::default());
        let (state, mut vole_secrets) = (context.cluster.get_cluster_state(), Vec::new());
        for path in list_files(&self.work_directory.join("tap"))? {
            match path.extension().and_then(OsStr::to_str) {
                Some("shares") => read_written_shares(&path, &mut written)?,
                Some("voles") => vole_secrets.extend(read_vole_secrets(&path)?),
                Some("seeds") => vole_secrets.extend(read_setup_seeds(&path)?),
                Some("http") => {
                    sources.push(Source { kind: SourceKind::ApiResponses, path, owner: None })
                }
                Some("frames") => sources.extend(
                    link_secrets
                        .read_frames(&path, &state, &self.work_directory.join("links"))
                        .with_context(|| path.display().to_string())?,
                ),
                _ => {}
            }
        }
        for (kind, directory) in [
            (SourceKind::Log, self.log_directory.clone()),
            (SourceKind::File, self.work_directory.join("cluster")),
            (SourceKind::File, self.work_directory.join("images")),
            (SourceKind::File, self.work_directory.join("durable")),
            (SourceKind::File, self.work_directory.join("runtime")),
        ] {
            sources.extend(list_files(&directory)?.into_iter().map(|path| Source {
                kind,
                path,
                owner: None,
            }));
        }
        sources.extend(self.decompress_files(&sources)?);
        sources.extend(self.unseal_stores(context, run)?);

        check_tap(run, &written, &link_secrets, violations);
        if link_secrets.has_vole_response && vole_secrets.is_empty() {
            let message = format_args!("the tap has VOLE responses, and no VOLE secret");
            violations.add_violation(Rule::ScanIncomplete, message);
        }
        let mut canaries = std::mem::take(&mut *self.canaries.lock());
        for (kind, value) in &canaries.link_values {
            if link_secrets.has_kind(*kind) {
                link_secrets.add_canary(*kind, value)?;
            } else {
                canaries.targets.remove(value);
            }
        }
        let stored_secrets = written.list_secrets();
        let derived_secrets = children::derive_secrets(&self.derived_keys.lock(), &stored_secrets)?;
        let derived_secret_count = derived_secrets.len();
        let secrets: Vec<Secret> = (stored_secrets.into_iter())
            .chain(derived_secrets)
            .chain(link_secrets.list_secrets())
            .chain(vole_secrets)
            .chain(canaries.shares)
            .collect();
        let summary = search::search_sources(&secrets, &canaries.targets, &sources, violations)?;
        Ok(ScanSummary { derived_secret_count, ..summary })
    }

    fn decompress_files(&self, sources: &[Source]) -> Result<Vec<Source>> {
        let decompress_source = |(index, source): (usize, &Source)| {
            let name = source.path.file_stem().unwrap_or_default().display();
            let path = self.work_directory.join(format!("decompressed/{index}-{name}"));
            decompress_file(&source.path, &path)?;
            Ok(Source { kind: SourceKind::DecompressedFile, path, owner: None })
        };
        let is_compressed = |source: &&Source| source.path.extension() == Some("zst".as_ref());
        sources.iter().filter(is_compressed).enumerate().map(decompress_source).collect()
    }

    fn unseal_stores(&self, context: &RunContext, run: &RunRecord) -> Result<Vec<Source>> {
        let mut stores = vec![(None, self.get_canary_directory())];
        stores.extend(context.list_copies().into_iter().map(|copy| (Some(copy.node), copy.path)));
        for node in run.final_state.images.keys() {
            stores.push((Some(*node), context.cluster.get_node_files(*node)?.get_data_directory()));
        }
        let unseal_store = |(index, (owner, directory)): (usize, (Option<NodeId>, PathBuf))| {
            let sealing_key = match owner {
                Some(node) => context.cluster.get_node_files(node)?.read_sealing_key()?,
                None => self.canary_sealing_key.clone(),
            };
            let path = self
                .work_directory
                .join(format!("unsealed/node-{}-store-{index}", owner.map_or(0, |node| node.0)));
            unseal_directory(&directory, &sealing_key, &path)?;
            Ok(Source { kind: SourceKind::UnsealedStore, path, owner: owner.map(Owner::Node) })
        };
        stores.into_iter().enumerate().map(unseal_store).collect()
    }
}

/// Checks that the tap has the secrets of every version and every repair that the run observed.
fn check_tap(
    run: &RunRecord,
    written: &WrittenShares,
    link_secrets: &LinkSecrets,
    violations: &mut Violations,
) {
    let items = run.history.requests.iter().flat_map(|request| &request.items);
    let returned = items.filter_map(|item| match &item.outcome {
        Outcome::Key(key) => Some(&**key),
        _ => None,
    });
    let keys = run.history.keys.iter().chain(returned);
    for key in keys.filter(|key| !written.knows_version(key.id, key.version)) {
        violations.add_violation(
            Rule::ScanIncomplete,
            format_args!(
                "the tap lacks the shares of version {} of key {}",
                key.version.number, key.id
            ),
        );
    }
    let has_repairs = (run.events.nodes.values().flatten())
        .any(|event| matches!(&event.kind, EventKind::Repaired(keys) if !keys.is_empty()));
    for (kind, is_expected) in [
        (LinkSecretKind::SubShare, !run.history.keys.is_empty()),
        (
            LinkSecretKind::Contribution,
            has_repairs && !link_secrets.has_kind(LinkSecretKind::RangeContribution),
        ),
    ] {
        if is_expected && !link_secrets.has_kind(kind) {
            let message = format_args!("no frame of the tap has a {kind:?}");
            violations.add_violation(Rule::ScanIncomplete, message);
        }
    }
}

fn list_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let entries = WalkDir::new(directory).into_iter().collect::<Result<Vec<_>, _>>()?;
    Ok(entries
        .into_iter()
        .filter(|entry| entry.file_type().is_file())
        .map(|entry| entry.into_path())
        .collect())
}
