//! The two files that travel during an import. Neither is trusted or contains a share, but a plan has
//! the keys' names and chain codes.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use crate::get_unix_time_ms;
use crate::text::format_timestamp;
use anyhow::{Context as _, Result, anyhow, ensure};
use keymend_api::{WriteMode, derive_public_key, write_file};
use keymend_crypto::HOLDER_COUNT;
use keymend_crypto::encryption::EncryptionKey;
use keymend_types::cluster::{ChangeError, ClusterState, SignedChange};
use keymend_types::encoding::{decode_value, encode_value, hash_parts};
use keymend_types::transfer::{
    Import, ImportEntry, SignedImportKey, SourceDealing, build_key_tree,
};
use keymend_types::{ClusterId, ImportId, KeyId, Namespace, VERSION, Version};
use serde::{Deserialize, Serialize};

use crate::backup::ArchivedDealings;
use crate::{Error as AdminError, Observer, Refusal};

/// The first release that wrote these files. Those of all later ones have the present encoding.
const FIRST_RELEASE: &str = "0.2.0-alpha.2";

/// What the dealers need to know.
#[derive(Serialize, Deserialize)]
pub struct Plan {
    /// What the operators approve.
    pub import: Import,
    /// The keys.
    pub entries: Vec<ImportEntry>,
    /// One for each of `entries`.
    pub(crate) details: Vec<EntryDetails>,
    /// The cluster state when the import was last opened.
    pub(crate) cluster: Option<PlanCluster>,
    pub(crate) import_keys: Vec<SignedImportKey>,
    /// Follows the other fields in the file, unless that is of [`FIRST_RELEASE`].
    #[serde(skip)]
    pub(crate) remarks: Remarks,
}

/// A cluster state in the binary encoding of a plan. The log is among its changes.
#[derive(Serialize, Deserialize)]
pub struct PlanCluster {
    cluster_id: ClusterId,
    changes: Vec<SignedChange>,
}

impl PlanCluster {
    pub fn from_state(state: &ClusterState) -> Self {
        let changes = state.list_portable_changes();
        Self { cluster_id: state.get_cluster_id(), changes }
    }

    /// Verifies every change and returns the merged state.
    pub fn to_state(&self) -> Result<ClusterState, ChangeError> {
        ClusterState::from_changes(self.cluster_id, &self.changes)
    }
}

/// What the proposal of a restore has found, and each of its runs repeats.
#[derive(Default, Serialize, Deserialize)]
pub struct Remarks {
    /// The archived keys that are neither in the plan, intact nor destroyed, each with the reason.
    pub omissions: Vec<String>,
    /// How keys differ from those in the archive.
    pub warnings: Vec<String>,
    /// I3: for each key of the plan, the cluster's other keys with its public key.
    pub duplicates: BTreeMap<KeyId, BTreeMap<KeyId, Namespace>>,
}

impl Remarks {
    pub fn report_warnings(&self, observer: &dyn Observer) {
        let omissions =
            self.omissions.iter().map(|omission| format!("this needs a new plan: {omission}"));
        (self.warnings.iter().cloned().chain(omissions))
            .for_each(|warning| observer.report_warning(&warning));
    }

    /// Fails if there is an omission.
    pub fn require_completeness(&self) -> Result<()> {
        let message = format!(
            "the plan does not restore the whole archive, as {} warnings show. Restore the rest with \
             a new plan",
            self.omissions.len()
        );
        ensure!(self.omissions.is_empty(), AdminError::Incomplete(message));
        Ok(())
    }
}

/// What the commands remember about a key. The operators have not approved it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EntryDetails {
    /// Whether the key had arrived when the import was last opened, or the restore last run.
    pub is_finished: bool,
    /// The path of a child whose public key the old system has supplied.
    pub child_path: Vec<u32>,
    /// The dealings from which all custodians compute their shares.
    pub archived: Option<ArchivedDealings>,
    /// Whether only the restore has disabled the key.
    pub awaits_enabling: bool,
}

impl Plan {
    /// Reads a plan file, and checks that its keys are those of its import.
    pub fn load(path: &Path) -> Result<Self> {
        let plan = read_binary_file(path, "plan", |release, body| match release {
            FIRST_RELEASE => decode_value(body),
            _ => decode_value(body).map(|(plan, remarks)| Plan { remarks, ..plan }),
        })?;
        ensure!(
            plan.entries.len() == plan.details.len()
                && build_key_tree(&plan.entries).get_root() == plan.import.key_root,
            "the keys in {path:?} are not those of its import"
        );
        Ok(plan)
    }

    /// Writes a plan file atomically and durably.
    pub fn save(&self, path: &Path, mode: WriteMode) -> Result<()> {
        write_binary_file(path, "plan", &(self, &self.remarks), mode)
    }

    /// I1: checks that the operators of `state` have approved the import, and that it has not expired.
    pub fn check_approval(&self, state: &ClusterState) -> Result<()> {
        let (import_id, expires_at_ms) = (self.import.compute_id(), self.import.expires_at_ms);
        let problem = if !state.get_imports().contains_key(&import_id) {
            "is not approved; submit its proposal first".into()
        } else if get_unix_time_ms() >= expires_at_ms {
            format!("expired at {}; propose it again", format_timestamp(expires_at_ms))
        } else {
            return Ok(());
        };
        Err(Refusal::Job(format!("import_id {import_id} {problem}")).into())
    }

    /// Returns the keys that the dealers must deal.
    pub(crate) fn list_unfinished_entries(
        &self,
    ) -> impl Iterator<Item = (&ImportEntry, &EntryDetails)> {
        self.entries.iter().zip(&self.details).filter(|(_, details)| !details.is_finished)
    }
}

/// Names the key of `entry` as its source knows it.
pub fn describe_entry(entry: &ImportEntry) -> String {
    let public_key = derive_public_key(&entry.descriptor, &[], &Default::default())
        .expect("every scheme accepts an empty path without a tweak");
    match entry.descriptor.get_name() {
        Some(name) => format!("{name} (public key {public_key})"),
        None => format!("public key {public_key}"),
    }
}

/// The output of one dealer.
#[derive(Serialize, Deserialize)]
pub struct DealingFile {
    pub import_id: ImportId,
    pub dealings: Vec<KeyDealing>,
}

#[derive(Serialize, Deserialize)]
pub struct KeyDealing {
    pub key_id: KeyId,
    /// The result of [`hash_recipients`], which shows whether the holders still have their keys.
    pub recipients: [u8; 16],
    pub dealing: SourceDealing,
}

impl DealingFile {
    pub fn load(path: &Path) -> Result<Self> {
        read_binary_file(path, "dealing", |_, body| decode_value(body))
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        write_binary_file(path, "dealing", self, WriteMode::CreatePublic)
    }
}

pub fn hash_recipients(recipients: [EncryptionKey; HOLDER_COUNT]) -> [u8; 16] {
    hash_parts("keymend/4/recipients", &[recipients.map(|key| key.0).as_flattened()])
}

fn format_header(release: &str, kind: &str) -> String {
    format!("keymend {release} import {kind}\n")
}

fn compute_checksum(body: &[u8]) -> [u8; 32] {
    hash_parts("keymend/4/import-file", &[body])
}

fn write_binary_file(
    path: &Path,
    kind: &str,
    value: &impl Serialize,
    mode: WriteMode,
) -> Result<()> {
    let (header, body) = (format_header(&VERSION.to_string(), kind), encode_value(value));
    Ok(write_file(path, &[header.as_bytes(), &compute_checksum(&body), &body], mode)?)
}

/// `decode_body` gets the release that has written the file.
fn read_binary_file<T>(
    path: &Path,
    kind: &str,
    decode_body: impl FnOnce(&str, &[u8]) -> Option<T>,
) -> Result<T> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
    let releases = FIRST_RELEASE.parse::<Version>()?..=VERSION.clone();
    let strip_header = || {
        let release = str::from_utf8(bytes.split(|byte| *byte == b' ').nth(1)?).ok()?;
        let content = bytes.strip_prefix(format_header(release, kind).as_bytes())?;
        releases.contains(&release.parse().ok()?).then_some((release, content))
    };
    let (release, content) = strip_header().ok_or_else(|| {
        anyhow!("{path:?} is not a {kind} file of keymend {FIRST_RELEASE} to {}", *VERSION)
    })?;
    (content.split_first_chunk())
        .filter(|(checksum, body)| **checksum == compute_checksum(body))
        .and_then(|(_, body)| decode_body(release, body))
        .ok_or_else(|| anyhow!("{path:?} is damaged or incomplete; copy it again"))
}
