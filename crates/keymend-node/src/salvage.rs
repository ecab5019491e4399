//! T8: brings the shares of a fenced disk or a backup into the replacement of the same node.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;

use keymend_protocol::KeyId;
use keymend_protocol::cluster::{ClusterState, KeyStatus};
use keymend_protocol::key::{HeldVersion, KeyEntry, Stage, VersionId};
use keymend_store::inspect::read_share_files;
use keymend_store::{SealingKey, WriteOperation};
use serde::Serialize;

use crate::identity::open_directory;
use crate::storage::{ClusterStore, load_entries};
use crate::{Config, NodeError};

/// Bounds the memory of one write.
const BATCH_LENGTH: usize = 4096;
/// Peers ignore a node that shows more than 64 versions of a key, and dealings add some.
const MAX_SALVAGED_VERSION_COUNT: usize = 32;

/// The result of [`salvage_shares`].
#[derive(Debug, Default, Serialize)]
pub struct SalvageReport {
    /// The keys of which the source has an intact record.
    pub source_key_count: usize,
    /// The keys of which the node gained a share or a stronger certificate.
    pub salvaged_key_count: usize,
    /// The records of the source that are unreadable or fail authentication.
    pub damaged_record_count: usize,
    /// The blocks of the source that read as zeros, which can be misread records.
    pub zeroed_block_count: usize,
    /// The files of the source that have lost their end, or the record of their length.
    pub truncated_file_count: usize,
    /// The files of the source in which every record fails authentication with every sealing key.
    pub unopened_file_count: usize,
    /// Why each file of the source that is unreadable or foreign was skipped.
    pub file_errors: Vec<String>,
    /// Whether the node's own share file had damaged records or zeros, and was set aside with them.
    pub has_set_file_aside: bool,
    /// The keys whose record in the source does not verify, with the reason.
    pub invalid_keys: BTreeMap<KeyId, String>,
    /// The imported keys whose settled share the source would have erased.
    pub skipped_keys: BTreeSet<KeyId>,
    /// The keys of which a version of the source was left out, because the node has a newer one or too many.
    pub conflicting_keys: BTreeSet<KeyId>,
    /// The destroyed keys whose shares were left out, because the node has their erasure certificate.
    pub erased_keys: BTreeSet<KeyId>,
    /// The destroyed keys whose shares were taken, because the node has no certificate of their erasure.
    pub destroyed_keys: BTreeSet<KeyId>,
}

/// Merges the shares in `sources`, data directories or share files of the same node in any order,
/// into the data directory of `config`, whose node must be stopped. The sources are only read.
///
/// `sealing_keys` are the sealing keys of the sources that differ from that of `config`. The settled
/// share of an imported key is replaced only if the key is among `replaceable_keys`. For those
/// keys, the sources' settled version also replaces higher ones.
pub fn salvage_shares(
    config: &Config,
    sources: &[PathBuf],
    sealing_keys: &[SealingKey],
    replaceable_keys: &[KeyId],
) -> Result<SalvageReport, NodeError> {
    let (directory, file_state) = open_directory(config)?;
    let sealing_keys = [sealing_keys, &[config.load_sealing_key()?]].concat();
    let cluster_id = file_state.get_cluster_id().0;
    let mut source_files = Vec::new();
    for source in sources {
        source_files.extend(read_share_files(source, cluster_id, config.node_id.0, &sealing_keys)?);
    }
    let (mut store, entries) =
        load_entries(&directory, config.get_worker_thread_count(), usize::MAX)?;
    // The node's start stores the changes of the cluster file, because it also logs them.
    let cluster = ClusterStore::read_state(&directory, file_state)?.1;
    directory.raise_format(keymend_store::BASE_DIRECTORY_FORMAT)?;

    let entries = entries
        .into_iter()
        .map(|(key_id, entry)| (key_id, Arc::unwrap_or_clone(entry.unpack_entry())));
    let mut entries = BTreeMap::from_iter(entries);
    let (mut source_keys, mut salvaged_keys) = (BTreeSet::new(), BTreeSet::new());
    let (mut report, mut replaces_shares) = (SalvageReport::default(), false);
    let mut source_versions = BTreeMap::<KeyId, Vec<Vec<HeldVersion>>>::new();
    for file in source_files {
        let Ok(file) = file.map_err(|error| report.file_errors.push(error.to_string())) else {
            continue;
        };
        report.damaged_record_count += file.damaged_record_count;
        report.zeroed_block_count += file.zeroed_block_count;
        report.truncated_file_count += usize::from(file.may_be_truncated);
        report.unopened_file_count +=
            usize::from(file.values.is_empty() && file.damaged_record_count > 0);
        for (key, value) in file.values {
            let key_id = KeyId(key);
            source_keys.insert(key_id);
            match verify_versions(config, &cluster, key_id, &value) {
                Ok(versions) => source_versions.entry(key_id).or_default().push(versions),
                Err(error) => drop(report.invalid_keys.insert(key_id, error.to_string())),
            }
        }
    }
    for (key_id, mut sources) in source_versions {
        let (entry, is_replaceable) =
            (entries.entry(key_id).or_default(), replaceable_keys.contains(&key_id));
        if is_erased(entry, &cluster) {
            report
                .erased_keys
                .extend(lacks_share(entry, sources.iter().flatten()).then_some(key_id));
            continue;
        }
        if !is_replaceable && sources.iter().any(|versions| erases_imported_share(entry, versions))
        {
            report.skipped_keys.insert(key_id);
            continue;
        }
        sources.sort_by_key(|versions| find_settled_id(versions));
        let source_floor = sources.last().and_then(|versions| find_settled_id(versions));
        let merge_sources = |mut merged: KeyEntry| {
            let results =
                sources.iter().map(|versions| merged.merge_salvaged_versions(versions.clone()));
            let has_changed = results.filter(|has_changed| *has_changed).count() > 0;
            (merged, has_changed)
        };
        let (mut merged, mut has_changed) = merge_sources(entry.clone());
        if is_replaceable
            && source_floor.is_some()
            && (entry.get_floor() != source_floor || lacks_share(&merged, sources.iter().flatten()))
        {
            (merged, has_changed) = merge_sources(KeyEntry::default());
        }
        if merged.versions.len() > MAX_SALVAGED_VERSION_COUNT {
            (merged, has_changed) = (entry.clone(), false);
        }
        report
            .conflicting_keys
            .extend(lacks_share(&merged, sources.iter().flatten()).then_some(key_id));
        salvaged_keys.extend(has_changed.then_some(key_id));
        replaces_shares |= lacks_share(&merged, entry.versions.iter().chain(&entry.released));
        *entry = merged;
    }
    (report.source_key_count, report.salvaged_key_count) = (source_keys.len(), salvaged_keys.len());
    let is_destroyed = |key_id: &KeyId| cluster.get_key_status(key_id) == KeyStatus::Destroyed;
    report.destroyed_keys = salvaged_keys.iter().copied().filter(is_destroyed).collect();

    // D1: damage or zeros may hold a newer share than the salvaged one, and become readable again.
    report.has_set_file_aside = store.may_have_unloaded_records() && !salvaged_keys.is_empty();
    // V1: the version of a replaced share can be the only one that has 3.
    if report.has_set_file_aside || replaces_shares {
        let entries = (entries.iter())
            .filter(|(_, entry)| !entry.is_empty() || entry.erasure_certificate.is_some());
        store
            .rewrite_file(&directory, entries.map(|(key_id, entry)| (key_id.0, entry.encode())))?;
        return Ok(report);
    }
    for key_ids in Vec::from_iter(salvaged_keys).chunks(BATCH_LENGTH) {
        let values: Vec<_> = key_ids.iter().map(|key_id| entries[key_id].encode()).collect();
        let operations: Vec<_> = (key_ids.iter().zip(&values))
            .map(|(key_id, value)| WriteOperation::Put { key: key_id.0, value })
            .collect();
        store.write_batch(&operations)?;
    }
    store.sync_erasures()?;
    Ok(report)
}

/// T7: without a certificate, a cancellation can still keep a destroyed key. Otherwise the node erases it again.
fn is_erased(entry: &KeyEntry, cluster: &ClusterState) -> bool {
    entry.is_empty()
        && (entry.erasure_certificate.as_ref())
            .is_some_and(|certificate| certificate.destruction.is_winner(cluster))
}

fn find_settled_id(versions: &[HeldVersion]) -> Option<VersionId> {
    versions.iter().rfind(|version| version.get_stage() == Stage::Settled).map(|version| version.id)
}

fn lacks_share<'a>(entry: &KeyEntry, versions: impl IntoIterator<Item = &'a HeldVersion>) -> bool {
    let list_stored = || entry.versions.iter().chain(&entry.released);
    versions.into_iter().any(|version| list_stored().all(|held| held.id != version.id))
}

/// P7: a second import of a lost key starts at version 1 again, so a higher version can be the lost one.
fn erases_imported_share(entry: &KeyEntry, versions: &[HeldVersion]) -> bool {
    entry.get_settled().is_some_and(|held| {
        held.record.descriptor.is_imported()
            && versions.iter().any(|version| version.certificate.is_some() && version.id > held.id)
    })
}

/// R5, R7: returns the versions in `value`, after checking the shares, records and certificates.
fn verify_versions(
    config: &Config,
    cluster: &ClusterState,
    key_id: KeyId,
    value: &[u8],
) -> Result<Vec<HeldVersion>, Box<dyn std::error::Error>> {
    let KeyEntry { mut versions, released, .. } = KeyEntry::decode(value)?;
    versions.extend(released);
    for version in &versions {
        match version.to_certified() {
            Some(certified) => certified.verify(cluster)?,
            None => version.record.validate(cluster)?,
        }
        let holder = version.record.get_holder(version.share.get_index());
        if (version.record.key_id, holder) != (key_id, config.node_id) {
            let actual_key_id = version.record.key_id;
            return Err(
                format!("it is the share of node_id {holder} for key_id {actual_key_id}").into()
            );
        }
    }
    Ok(versions)
}
