//! Adds the keys that an archive lacks.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::path::Path;
use std::time::Duration;

use crate::get_unix_time_ms;
use crate::text::format_timestamp;
use anyhow::{Result, anyhow, bail, ensure};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use keymend_api::KeyBody;
use keymend_client::Client;
use keymend_crypto::ShareIndex;
use keymend_crypto::identity::PublicKey;
use keymend_types::api::ErrorCode;
use keymend_types::cluster::{ClusterState, Permission};
use keymend_types::key::KeyDetails;
use keymend_types::transfer::{BackupDealing, RecoveryTimestamp, TransferOutput, TransferStep};
use keymend_types::{KeyId, Namespace, NodeId, RecoverySetId};
use rayon::prelude::*;
use serde::Serialize;

use super::archive::{Archive, ArchivedKey, Index};
use super::coverage::Coverage;
use super::node_state::fetch_node_state;
use crate::import::session::ask_all_nodes;
use crate::key_listing::KeyListing;
use crate::text::format_list;
use crate::{DEFAULT_NAMESPACE, Progress, list_granted_scopes};
use crate::{Error as AdminError, Observer, Outcome, Refusal};

/// An interruption loses at most the keys of the segments in progress.
const SEGMENT_KEY_COUNT: usize = 1024;
/// The listed keys that wait for their export, at about 1 KB each.
const CHUNK_KEY_COUNT: usize = 32 * SEGMENT_KEY_COUNT;
/// Keeps a request small enough for a node to decode it between two signatures.
const STEPS_PER_REQUEST: usize = 32;
/// A refresh or a move can replace a version between its listing and its export.
const MAX_ATTEMPT_COUNT: u32 = 8;
/// Lets the other holders store a settle certificate that one of them has. Each retry doubles it.
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(50);
/// A larger difference between the nodes' waiting times causes a second exchange of timestamps.
const MAX_LAG_MS: u64 = 500;

/// The result of [`export_archive`].
#[derive(Serialize)]
pub struct ExportReport {
    /// The keys that this run has added.
    pub exported_count: usize,
    /// Those of `key_count` that the archive has.
    pub archived_count: usize,
    /// The keys that the client may export.
    pub key_count: usize,
    /// Why each of the others is not archived.
    pub failures: BTreeMap<KeyId, String>,
}

/// The state of one run. Of an archived key, it keeps only the ID.
struct Export<'a> {
    client: &'a Client,
    archive: &'a Archive,
    progress: Progress,
    /// The new segments.
    index: Index,
    failures: BTreeMap<KeyId, String>,
    key_count: usize,
    /// The keys that the archive lacked.
    missing_count: usize,
}

type Answers = BTreeMap<(KeyId, NodeId), keymend_client::Result<TransferOutput>>;

/// Adds the keys that `client`, whose key is `client_key`, may export to the archive in `directory`.
/// Creates the archive if necessary. A second call resumes.
pub async fn export_archive(
    client: &Client,
    client_key: PublicKey,
    directory: &Path,
    observer: &dyn Observer,
) -> Result<Outcome<ExportReport>> {
    let state = fetch_node_state(client).await?;
    let Some(set) = state.get_recovery_set() else {
        bail!(Refusal::Job("backup is off; see `keymend backup enable`".into()));
    };
    let mut scopes =
        list_granted_scopes(&client.get_cluster_state(), client_key, Permission::Export);
    let is_unrestricted = scopes.contains(&None)
        || (set.namespaces.as_ref())
            .is_some_and(|names| names.iter().all(|name| scopes.contains(&Some(*name))));
    if let Some(namespaces) = &set.namespaces {
        let covered = namespaces.iter().copied().map(Some);
        scopes = covered.filter(|scope| scopes.contains(&None) || scopes.contains(scope)).collect();
    }
    let Some(scope) = scopes.first() else {
        let message = "the client has the permission export in no namespace of the recovery set";
        bail!(Refusal::Job(message.into()));
    };
    let (archive, _lock) = Archive::prepare_export(directory, &state, set)?;
    let namespace = scope.map_or_else(|| DEFAULT_NAMESPACE.parse(), Ok)?;
    exchange_timestamps(client, &archive, namespace).await?;
    let coverage = Coverage::read_archive(&archive, &archive.load_state()?, observer)?;
    let progress = observer.start_stage("exporting", None);
    let mut export = Export {
        client,
        archive: &archive,
        progress,
        index: Index::new(),
        failures: BTreeMap::new(),
        key_count: 0,
        missing_count: 0,
    };
    for scope in scopes {
        export.export_scope(scope, &coverage).await?;
    }
    let Export { mut index, failures, key_count, missing_count, progress, .. } = export;
    drop(progress);
    if is_unrestricted && failures.is_empty() {
        for segment_id in &coverage.unknown_segments {
            observer.report_warning(&format!(
                "the keys of segment {segment_id} are unknown. The archive again has \
                     all that the cluster lists; keep a copy of that segment for any lost ones"
            ));
            index.insert(segment_id.clone(), Vec::new());
        }
    }
    // A new index would hide what the archive has lost, unless this run has added all of that again.
    if !coverage.lacks_index() || (is_unrestricted && failures.is_empty()) {
        index.extend(coverage.into_index());
        archive.save_index(&index)?;
    }
    archive.merge_state(&fetch_node_state(client).await?)?;
    let (exported_count, archived_count) =
        (missing_count - failures.len(), key_count - failures.len());
    let message = format!(
        "{} keys are not archived; repeat this command. The causes: {}",
        failures.len(),
        format_list(BTreeSet::from_iter(failures.values()))
    );
    let result = failures.is_empty().then_some(()).ok_or(AdminError::Incomplete(message).into());
    Ok(Outcome {
        report: ExportReport { exported_count, archived_count, key_count, failures },
        result,
    })
}

/// X1: shows the nodes how long they have waited, and keeps their answers for the next run.
async fn exchange_timestamps(
    client: &Client,
    archive: &Archive,
    namespace: Namespace,
) -> Result<()> {
    let (state, set_id) = (client.get_cluster_state(), archive.header.recovery_set_id);
    let mut timestamps = archive.load_timestamps();
    let now_ms = get_unix_time_ms();
    let get_elapsed_ms = |timestamp: &RecoveryTimestamp| timestamp.compute_elapsed_ms(now_ms);
    // In a second round, a restarted node catches up with what its peers have just signed.
    for _ in 0..2 {
        let step = TransferStep::OpenBackup(set_id, timestamps.clone());
        let mut waits_ms = BTreeSet::new();
        for output in ask_all_nodes(client, namespace, step).await.outputs {
            if let TransferOutput::Timestamp(timestamp) = output {
                waits_ms.insert(get_elapsed_ms(&timestamp));
                timestamps.push(timestamp);
            }
        }
        timestamps.retain(|timestamp| timestamp.is_valid(&state, set_id));
        timestamps.sort_by_key(|timestamp| (timestamp.node_id, Reverse(get_elapsed_ms(timestamp))));
        timestamps.dedup_by_key(|timestamp| timestamp.node_id);
        if waits_ms.first().zip(waits_ms.last()).is_none_or(|(min, max)| max - min < MAX_LAG_MS) {
            break;
        }
    }
    archive.save_timestamps(&timestamps)?;
    let period_ms = archive.header.recovery_set.waiting_period_ms;
    let elapsed_ms = timestamps.iter().map(get_elapsed_ms).max();
    let remaining_ms = elapsed_ms.map_or(0, |elapsed_ms| period_ms.saturating_sub(elapsed_ms));
    let end = format_timestamp(get_unix_time_ms().saturating_add(remaining_ms));
    let message = format!("the recovery set's waiting period ends at {end}");
    ensure!(remaining_ms == 0, AdminError::Unavailable(message));
    Ok(())
}

impl Export<'_> {
    /// Exports the keys of `scope` that the archive lacks, while it lists them.
    async fn export_scope(&mut self, scope: Option<Namespace>, coverage: &Coverage) -> Result<()> {
        let (mut listing, mut missing) =
            (KeyListing::new(self.client.scan_keys(scope)?), Vec::new());
        while let Some(keys) = listing.fetch_page().await? {
            self.key_count += keys.len();
            missing
                .extend(keys.into_iter().filter(|key| !coverage.is_verifiable(&key.record.key_id)));
            if missing.len() >= CHUNK_KEY_COUNT {
                self.export_chunk(take(&mut missing)).await?;
            }
        }
        let unresolved_ids = listing.unresolved_ids;
        self.key_count += unresolved_ids.len();
        for key_id in unresolved_ids.into_iter().filter(|key_id| !coverage.is_verifiable(key_id)) {
            self.missing_count += 1;
            self.failures.insert(key_id, "no holder shows a verifiable certificate".into());
        }
        self.export_chunk(missing).await
    }

    async fn export_chunk(&mut self, keys: Vec<KeyDetails>) -> Result<()> {
        self.missing_count += keys.len();
        let failures =
            export_keys(&self.progress, self.client, self.archive, &mut self.index, keys);
        self.failures.extend(failures.await?);
        Ok(())
    }
}

/// Adds the new segments to `index`. Returns why each of `keys` that is still not archived has failed.
async fn export_keys(
    progress: &Progress,
    client: &Client,
    archive: &Archive,
    index: &mut Index,
    mut keys: Vec<KeyDetails>,
) -> Result<BTreeMap<KeyId, String>> {
    let (mut failures, mut outdated) = (BTreeMap::new(), Vec::new());
    for attempt in 0..MAX_ATTEMPT_COUNT {
        if !outdated.is_empty() {
            tokio::time::sleep(FIRST_RETRY_DELAY * 2u32.pow(attempt - 1)).await;
            let read_key = async |old: KeyDetails| (client.get_key(old.record.key_id).await, old);
            let mut reads =
                stream::iter(take(&mut outdated)).map(read_key).buffered(STEPS_PER_REQUEST);
            while let Some((result, old)) = reads.next().await {
                match result {
                    Ok(key) if key.record == old.record => outdated.push(old),
                    result => keys.extend(result),
                }
            }
        }
        if keys.is_empty() {
            continue;
        }
        // A listing or a read can have taught the client a layout or an incarnation.
        archive.merge_state(&fetch_node_state(client).await?)?;
        let mut errors = export_versions(progress, client, archive, index, &keys).await?;
        for key in take(&mut keys) {
            let key_id = key.record.key_id;
            failures.remove(&key_id);
            let Some(error) = errors.remove(&key_id) else { continue };
            let code = error.downcast_ref().and_then(keymend_client::Error::get_code);
            outdated.extend((code == Some(ErrorCode::VersionConflict)).then_some(key));
            failures.insert(key_id, error.to_string());
        }
    }
    Ok(failures)
}

/// Exports exactly the versions in `keys`, and returns the error of each that has failed.
async fn export_versions(
    progress: &Progress,
    client: &Client,
    archive: &Archive,
    index: &mut Index,
    keys: &[KeyDetails],
) -> Result<BTreeMap<KeyId, anyhow::Error>> {
    let (state, set_id) = (client.get_cluster_state(), archive.header.recovery_set_id);
    // The nodes deal the next segment while this process verifies and writes one.
    let start_requests =
        |keys: &[KeyDetails]| tokio::spawn(request_dealings(client.clone(), set_id, keys.to_vec()));
    let mut requests = stream::iter(keys.chunks(SEGMENT_KEY_COUNT)).map(start_requests).buffered(2);
    let mut failures = BTreeMap::new();
    while let Some(result) = requests.next().await {
        let (keys, answers) = result?;
        let verify_key = |key| verify_answers(&state, set_id, key, &answers);
        let (mut segment, mut key_ids) = (Vec::new(), Vec::new());
        for (key, result) in keys.iter().zip(keys.par_iter().map(verify_key).collect::<Vec<_>>()) {
            match result {
                Ok(archived) => {
                    segment.push(archived);
                    key_ids.push(key.record.key_id);
                }
                Err(error) => drop(failures.insert(key.record.key_id, error)),
            }
        }
        if !segment.is_empty() {
            index.insert(archive.write_segment(&segment)?, key_ids);
        }
        progress(keys.len());
    }
    Ok(failures)
}

/// Asks each holder of `keys` for its dealings, one request at a time.
async fn request_dealings(
    client: Client,
    set_id: RecoverySetId,
    keys: Vec<KeyDetails>,
) -> (Vec<KeyDetails>, Answers) {
    let mut steps = BTreeMap::<NodeId, Vec<_>>::new();
    for record in keys.iter().map(|key| &key.record) {
        let step =
            TransferStep::ExportKey(set_id, record.key_id, record.compute_version_id().digest);
        for holder in record.holders {
            let scoped_step = (record.descriptor.namespace, step.clone());
            steps.entry(holder).or_default().push((record.key_id, scoped_step));
        }
    }
    let requests = steps.into_iter().map(|(holder, steps)| ask_holder(&client, holder, steps));
    (keys, join_all(requests.collect::<Vec<_>>()).await.into_iter().flatten().collect())
}

async fn ask_holder(
    client: &Client,
    holder: NodeId,
    steps: Vec<(KeyId, (Namespace, TransferStep))>,
) -> Answers {
    let (key_ids, steps): (Vec<_>, Vec<_>) = steps.into_iter().unzip();
    let mut results = Vec::new();
    for chunk in steps.chunks(STEPS_PER_REQUEST) {
        match client.execute_transfer_steps(holder, chunk.to_vec()).await {
            Ok(outputs) => results.extend(outputs),
            Err(error) => {
                results.resize(steps.len(), Err(error));
                break;
            }
        }
    }
    key_ids.into_iter().map(|key_id| (key_id, holder)).zip(results).collect()
}

/// X2: a key is archived only with a signed dealing of each holder's share.
fn verify_answers(
    state: &ClusterState,
    set_id: RecoverySetId,
    key: &KeyDetails,
    answers: &Answers,
) -> Result<ArchivedKey<KeyBody>> {
    let verify_answer = |index: ShareIndex| -> Result<BackupDealing> {
        let holder = key.record.get_holder(index);
        let TransferOutput::Dealing(dealing) = answers[&(key.record.key_id, holder)].clone()?
        else {
            bail!("node_id {holder} returned the result of another operation");
        };
        (dealing.verify_dealing(state, &key.record, set_id, index))
            .map_err(|error| anyhow!("the dealing of node_id {holder} is invalid: {error}"))?;
        Ok(dealing)
    };
    let [first, second, third, fourth, fifth] = ShareIndex::ALL.map(verify_answer);
    let dealings = [first?, second?, third?, fourth?, fifth?];
    Ok(ArchivedKey { key: KeyBody::new(key, &[], &Default::default())?, dealings })
}
