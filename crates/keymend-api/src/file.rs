//! The cluster file and the private key files of clients and operators.

use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use ed25519::pkcs8::{DecodePrivateKey, KeypairBytes};
use keymend_crypto::identity::SigningKey;
use keymend_types::cluster::{Change, ChangeError, ClusterState, KeyStatus, Record, SignedChange};
use keymend_types::encoding::parse_hex_array;
use keymend_types::{ChangeDigest, ClusterId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tempfile::Builder;
use utoipa::ToSchema;
use zeroize::Zeroizing;

use crate::locked_file::{LockedFile, select_version, wait_for_lock};
use crate::{extract_pem_block, quote_path};

/// The start of every private key file that keymend writes.
pub const KEY_FILE_HEADER: &str = "# keymend private key";

/// A cluster's ID and operator-signed changes. It is public and authenticates itself.
///
/// This is the content of `cluster.json` and the body of `GET` and `POST /v1/cluster`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClusterFile {
    /// The digest of the genesis change.
    pub cluster_id: ClusterId,
    /// The changes, in any order.
    pub changes: Vec<SignedChange>,
    /// The entries of the log, and the omitted changes that they list. Earlier releases delete this
    /// field, and the nodes supply it again.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub log: Vec<SignedChange>,
}

/// T6: the field of a cluster file with its changes that a rotation has omitted, until the operators
/// adopt or lift them. The file may have the only copy.
#[derive(Default, Serialize, Deserialize)]
struct OmittedChanges {
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    omitted_changes: Vec<SignedChange>,
}

#[derive(Serialize)]
struct FileContent<'a> {
    #[serde(flatten)]
    file: &'a ClusterFile,
    #[serde(flatten)]
    omitted: OmittedChanges,
}

impl ClusterFile {
    /// Copies every change of `state`.
    pub fn from_state(state: &ClusterState) -> Self {
        Self {
            cluster_id: state.get_cluster_id(),
            changes: state.get_changes().values().cloned().collect(),
            log: state.list_log_changes().cloned().collect(),
        }
    }

    /// Verifies every change and returns the merged state.
    pub fn to_state(&self) -> Result<ClusterState, ChangeError> {
        SignedChange::precompute_verification(&self.changes);
        SignedChange::precompute_verification(&self.log);
        let mut state = ClusterState::from_changes(self.cluster_id, &self.changes)?;
        state.merge_changes(&self.log);
        Ok(state)
    }

    /// Reads the file at `path`. [`Self::to_state`] verifies it.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, FileError> {
        load_json(path.as_ref())
    }

    /// T6: reads the changes of the file at `path` that a rotation has omitted. Nothing verifies them.
    pub fn load_omitted_changes(path: impl AsRef<Path>) -> Result<Vec<SignedChange>, FileError> {
        Ok(load_json::<OmittedChanges>(path.as_ref())?.omitted_changes)
    }

    fn verify_loaded(&self, path: &Path) -> Result<ClusterState, FileError> {
        self.to_state().map_err(|source| FileError::InvalidCluster { path: path.into(), source })
    }

    fn encode_text(&self, omitted_changes: Vec<SignedChange>) -> String {
        let content = FileContent { file: self, omitted: OmittedChanges { omitted_changes } };
        serde_json::to_string_pretty(&content).expect("the file has only string keys") + "\n"
    }

    /// Reads and verifies the file at `path`.
    pub fn load_state(path: impl AsRef<Path>) -> Result<ClusterState, FileError> {
        Self::load(&path)?.verify_loaded(path.as_ref())
    }

    /// Replaces the file at `path` atomically and durably.
    pub fn save(&self, path: impl AsRef<Path>) -> Result<(), FileError> {
        write_file(
            path.as_ref(),
            &[self.encode_text(Vec::new()).as_bytes()],
            WriteMode::ReplacePublic,
        )
    }

    /// Deletes the changes `digests` and all omitted changes from the file at `path`, and gives it
    /// the log of `kept`.
    pub fn discard_changes(
        path: impl AsRef<Path>,
        digests: &BTreeSet<ChangeDigest>,
        kept: &ClusterState,
    ) -> Result<(), FileError> {
        edit_file(path.as_ref(), |file, path| {
            let mut content: Self = load_unlocked(path)?;
            content.changes.retain(|change| !digests.contains(&change.compute_digest()));
            // The file has no certificate of an entry with a child, so it needs that of `kept`.
            content.log = kept.list_log_changes().cloned().collect();
            content.verify_loaded(path)?;
            file.write_json(&content.encode_text(Vec::new()))
        })
    }

    /// Adds the changes of `state` to the file at `path`, and keeps those of concurrent writers (T6).
    pub fn merge_into(path: impl AsRef<Path>, state: &ClusterState) -> Result<(), FileError> {
        edit_file(path.as_ref(), |file, path| Self::merge_locked(file, path, state, |_| false))
    }

    /// Like [`Self::merge_into`], for a file that has had all of `saved_state`. What it has lost
    /// since, such as a discarded destruction, returns only if a newer change needs it, or if
    /// the file has lost a restriction, a cancellation or a rotation (T10).
    pub fn merge_additions_into(
        path: impl AsRef<Path>,
        state: &ClusterState,
        saved_state: &ClusterState,
    ) -> Result<(), FileError> {
        let is_saved = |digest: &ChangeDigest| saved_state.get_portable_change(digest).is_some();
        edit_file(path.as_ref(), |file, path| Self::merge_locked(file, path, state, is_saved))
    }

    fn merge_locked(
        file: LockedFile<'_>,
        path: &Path,
        state: &ClusterState,
        is_saved: impl Fn(&ChangeDigest) -> bool,
    ) -> Result<(), FileError> {
        let mut previous: Self = load_unlocked(path)?;
        let (stored, has_new_changes, mut refused) = match previous.list_missing_changes(state) {
            Some(missing) if !missing.iter().any(&is_saved) => {
                previous.changes.clear();
                (state.replace_omissions([]), !missing.is_empty(), Vec::new())
            }
            _ => {
                let mut stored = previous.verify_loaded(path)?;
                // C3: a later release may share the file, and accept changes that this one skips.
                previous
                    .changes
                    .retain(|change| !stored.get_changes().contains_key(&change.compute_digest()));
                let (mut additions, mut extended) = (state.list_portable_changes(), stored.clone());
                additions.retain(|change| !is_saved(&change.compute_digest()));
                let mut outcome = extended.merge_changes(&additions);
                if !outcome.refused.is_empty() {
                    // The nodes may have regained one of several discarded destructions.
                    let mut completed = stored.clone();
                    let retried =
                        completed.merge_changes(&add_ancestors(additions, &stored, state));
                    let lost = list_lost_changes(&completed, state);
                    if lost.iter().any(|change| has_key_status(change, KeyStatus::Destroyed)) {
                        (extended, outcome) = (completed, retried);
                    }
                }
                if outcome.refused.is_empty() && !has_lost_restriction(&extended, state) {
                    stored = extended;
                } else {
                    // An older copy has replaced the file.
                    outcome = stored.merge_changes(&state.list_portable_changes());
                }
                (stored, !outcome.accepted.is_empty(), outcome.refused)
            }
        };
        if has_new_changes {
            let mut merged = Self::from_state(&stored);
            merged.changes.extend(previous.changes);
            let earlier = load_unlocked::<OmittedChanges>(path)?.omitted_changes;
            let candidates =
                stored.list_omitted_changes().map(|(_, change)| change).chain(&earlier);
            let restricted = stored.replace_omissions(candidates);
            let omitted = restricted.list_omitted_changes().map(|(_, change)| change.clone());
            file.write_json(&merged.encode_text(omitted.collect()))?;
        }
        refused.pop().map_or(Ok(()), |(_, source)| {
            Err(FileError::ConflictingCluster { path: path.into(), source })
        })
    }

    /// Returns the changes and entries of `state` that this file lacks, if it has no others. Their
    /// merge is then `state` itself, and needs no verification.
    fn list_missing_changes(&self, state: &ClusterState) -> Option<Vec<ChangeDigest>> {
        let [changes, log] = [&self.changes, &self.log]
            .map(|changes| BTreeSet::from_iter(changes.iter().map(SignedChange::compute_digest)));
        let state_log =
            BTreeSet::from_iter(state.list_log_changes().map(SignedChange::compute_digest));
        let is_contained = self.cluster_id == state.get_cluster_id()
            && changes.iter().all(|digest| state.get_changes().contains_key(digest))
            && log.is_subset(&state_log);
        let missing = state.get_changes().keys().filter(|digest| !changes.contains(digest));
        is_contained.then(|| missing.chain(state_log.difference(&log)).copied().collect())
    }
}

/// T6: returns whether `stored` lacks a restriction, a cancellation or a rotation of `state`.
/// Every record of a client or a policy counts, since it can restrict.
/// A discard keeps those that can be delivered, so an older copy has then replaced the file.
fn has_lost_restriction(stored: &ClusterState, state: &ClusterState) -> bool {
    list_lost_changes(stored, state).iter().any(|change| {
        change.is_restriction()
            || matches!(change, Change::Rotation { .. })
            || has_key_status(change, KeyStatus::Enabled)
            || (change.get_records().iter())
                .any(|record| matches!(record, Record::Client(_) | Record::Policy(_)))
    })
}

/// Returns the changes of `state` that `stored` lacks.
fn list_lost_changes(stored: &ClusterState, state: &ClusterState) -> Vec<Change> {
    let missing =
        state.get_changes().iter().filter(|(digest, _)| !stored.get_changes().contains_key(digest));
    missing.flat_map(|(_, signed)| signed.parse_body()).collect()
}

fn has_key_status(change: &Change, status: KeyStatus) -> bool {
    (change.get_records().iter())
        .any(|record| matches!(record, Record::KeyStatus(key) if key.status == status))
}

/// Returns `additions` with the ancestors of their entries and the changes that all these entries
/// list, as far as `stored` lacks them.
fn add_ancestors(
    additions: Vec<SignedChange>,
    stored: &ClusterState,
    state: &ClusterState,
) -> Vec<SignedChange> {
    let mut pending = Vec::from_iter(additions.iter().map(SignedChange::compute_digest));
    let mut required = BTreeSet::from_iter(pending.iter().copied());
    while let Some(digest) = pending.pop() {
        let entry = state.get_log_entry(&digest).and_then(|signed| signed.parse_entry().ok());
        let references =
            entry.into_iter().flat_map(|entry| entry.parents.into_iter().chain(entry.changes));
        pending.extend(references.filter(|digest| {
            stored.get_portable_change(digest).is_none() && required.insert(*digest)
        }));
    }
    let mut changes = state.list_portable_changes();
    changes.retain(|change| required.contains(&change.compute_digest()));
    changes
}

/// Locks the file to which `path` leads, and calls `edit` with it and with its own path.
fn edit_file(
    path: &Path,
    edit: impl FnOnce(LockedFile<'_>, &Path) -> Result<(), FileError>,
) -> Result<(), FileError> {
    let describe_error = |source| FileError::Write { path: path.into(), source };
    let target = fs::canonicalize(path).map_err(describe_error)?;
    edit(LockedFile::open(&target).map_err(describe_error)?, &target)
}

fn load_json<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    load_unlocked(path).or_else(|_| {
        // A writer that cannot replace the file may be overwriting it.
        let _lock = fs::File::open(path)
            .and_then(|file| wait_for_lock(|| file.try_lock_shared()).map(|()| file));
        load_unlocked(path)
    })
}

fn load_unlocked<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    let content = fs::read(path).map_err(|source| FileError::Read { path: path.into(), source })?;
    parse_json(select_version(&content, |version| parse_json::<ClusterFile>(version).is_ok()))
        .map_err(|source| FileError::MalformedCluster { path: path.into(), source })
}

fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> serde_json::Result<T> {
    serde_json::from_slice(bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes))
}

/// Reads a private key: an Ed25519 seed as 64 hex digits, or PKCS #8 in PEM. Blank lines and `#` comments are ignored.
pub fn read_key_file(path: impl AsRef<Path>) -> Result<SigningKey, FileError> {
    parse_key_file(path.as_ref(), &Zeroizing::new(read_text(path.as_ref())?))
}

/// Parses `text`, which is the content of the private key file at `path`.
pub fn parse_key_file(path: &Path, text: &str) -> Result<SigningKey, FileError> {
    if let Some(block) = extract_pem_block(text, "PRIVATE KEY") {
        let pair = KeypairBytes::from_pkcs8_pem(&block);
        let key = pair.map(|pair| SigningKey::from_seed(&pair.secret_key));
        return key.map_err(|_| FileError::MalformedKey { path: path.into() });
    }
    let mut lines = strip_byte_order_mark(text)
        .split(['\r', '\n'])
        .map(str::trim)
        .filter(|line| !line.is_empty() && !line.starts_with('#'));
    // The error omits the content, which may be a secret.
    match (lines.next().map(parse_hex_array), lines.next()) {
        (Some(Ok(seed)), None) => Ok(SigningKey::from_seed(&Zeroizing::new(seed))),
        _ => Err(FileError::MalformedKey { path: path.into() }),
    }
}

/// Writes `key` durably to a new file that only its owner can read. An existing file is an error.
pub fn write_key_file(path: impl AsRef<Path>, key: &SigningKey) -> Result<(), FileError> {
    let public_key = const_hex::encode(key.get_public_key().0);
    let comment = format!("{KEY_FILE_HEADER}; its public key is {public_key}\n");
    let seed = Zeroizing::new(const_hex::encode(key.expose_seed()));
    let parts = [comment.as_bytes(), seed.as_bytes(), b"\n"];
    write_file(path.as_ref(), &parts, WriteMode::CreatePrivate)
}

fn read_text(path: &Path) -> Result<String, FileError> {
    fs::read_to_string(path).map_err(|source| FileError::Read { path: path.into(), source })
}

fn strip_byte_order_mark(text: &str) -> &str {
    text.trim_start_matches('\u{feff}')
}

/// Who can read a written file, and whether it may already exist.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteMode {
    /// Only the owner can read it. An existing file is an error.
    CreatePrivate,
    /// Anyone whom the umask allows can read it. An existing file is an error.
    CreatePublic,
    /// Likewise, but an existing file is replaced, and keeps its permissions.
    ReplacePublic,
}

/// Writes the concatenation of `parts` to `path`, atomically and durably.
pub fn write_file(path: &Path, parts: &[&[u8]], mode: WriteMode) -> Result<(), FileError> {
    write_file_with(path, mode, |file| parts.iter().try_for_each(|part| file.write_all(part)))
}

/// Like [`write_file`], with the content that `write_content` writes.
pub fn write_file_with(
    path: &Path,
    mode: WriteMode,
    write_content: impl FnOnce(&mut fs::File) -> io::Result<()>,
) -> Result<(), FileError> {
    let write = || -> io::Result<()> {
        let path = std::path::absolute(path)?;
        let directory = path.parent().unwrap_or(&path);
        let permissions = if mode == WriteMode::CreatePrivate { 0o600 } else { 0o644 };
        let mut file = Builder::new()
            .permissions(Permissions::from_mode(permissions))
            .tempfile_in(directory)?;
        if let (WriteMode::ReplacePublic, Ok(replaced)) = (mode, fs::metadata(&path)) {
            // A member of the group can keep that. Only root can also keep another user's ownership.
            let _ = fchown(file.as_file(), None, Some(replaced.gid()));
            let _ = fchown(file.as_file(), Some(replaced.uid()), None);
            file.as_file().set_permissions(replaced.permissions())?;
        }
        write_content(file.as_file_mut())?;
        file.as_file().sync_all()?;
        match mode {
            WriteMode::ReplacePublic => file.persist(&path)?,
            WriteMode::CreatePrivate | WriteMode::CreatePublic => file.persist_noclobber(&path)?,
        };
        fs::File::open(directory)?.sync_all()
    };
    write().map_err(|source| FileError::Write { path: path.into(), source })
}

/// Why a cluster file or a key file cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum FileError {
    #[error("cannot read {}", quote_path(path))]
    Read { path: PathBuf, source: io::Error },
    #[error("cannot write {path:?}")]
    Write { path: PathBuf, source: io::Error },
    #[error("{path:?} is not a cluster file")]
    MalformedCluster { path: PathBuf, source: serde_json::Error },
    #[error("cluster file {path:?} fails verification")]
    InvalidCluster { path: PathBuf, source: ChangeError },
    #[error("cluster file {path:?} conflicts with the state of this process")]
    ConflictingCluster { path: PathBuf, source: ChangeError },
    #[error(
        "{path:?} is not a private key file; expected one line of 64 hex digits, or an unencrypted Ed25519 key in PEM"
    )]
    MalformedKey { path: PathBuf },
}
