//! Sends the dealings of an import or a restore to the holders.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, bail, ensure};
use keymend_api::WriteMode;
use keymend_client::Client;
use keymend_crypto::{Scheme, THRESHOLD};
use keymend_types::api::{Payload, SignArguments};
use keymend_types::cluster::KeyStatus;
use keymend_types::encoding::hash_parts;
use keymend_types::transfer::{
    ImportArguments, ImportEntry, ImportKeys, SourceDealing, TransferError, build_key_tree,
};
use keymend_types::{KeyId, NodeId};
use rayon::prelude::*;
use serde::Serialize;

use super::plan::{DealingFile, KeyDealing, Plan, describe_entry, hash_recipients};
use super::progress::{find_silent_voters, update_progress};
use super::rounds::execute_in_rounds;
use super::session::{collect_import_keys, erase_import_keys, wait_for_lost_import_key};
use super::source::check_parity;
use crate::cluster_status::ClusterStatus;
use crate::{Error as AdminError, Observer, Outcome};

/// The keys whose requests are in memory at once.
const BATCH_SIZE: usize = 4096;

/// Why one key has failed.
#[derive(Serialize)]
pub struct KeyFailure {
    /// The key.
    pub key_id: KeyId,
    /// Its name and public key.
    pub key: String,
    /// The cause.
    pub problem: String,
}

impl KeyFailure {
    pub(crate) fn new(entry: &ImportEntry, problem: impl ToString) -> Self {
        Self { key_id: entry.key_id, key: describe_entry(entry), problem: problem.to_string() }
    }

    /// `problems` has offsets in `plan`.
    pub(crate) fn list_failures(plan: &Plan, problems: &BTreeMap<usize, String>) -> Vec<Self> {
        problems
            .iter()
            .map(|(offset, problem)| Self::new(&plan.entries[*offset], problem))
            .collect()
    }
}

/// The result of [`run_import`].
#[derive(Default, Serialize)]
pub struct RunReport {
    /// The keys of the plan.
    pub key_count: usize,
    /// The keys that this run has imported.
    pub imported_count: usize,
    /// The keys that have signed a challenge under the public key in the plan.
    pub signed_count: usize,
    /// The keys that the cluster has, and that the operators have yet to enable.
    pub disabled_count: usize,
    /// The keys that the cluster has, and that sign no challenge because they need co-signers.
    pub policy_count: usize,
    /// The keys of a restore that the operators have destroyed since its proposal.
    pub destroyed_count: usize,
    /// The keys that have not arrived, or have not signed.
    pub failures: Vec<KeyFailure>,
}

/// Imports the unfinished keys of the plan at `plan_path`, and signs a challenge with every enabled key.
///
/// Of two dealings by one dealer, the one in the later of `dealing_paths` is used. A second call resumes.
pub async fn run_import(
    client: &Client,
    plan_path: &Path,
    dealing_paths: &[PathBuf],
    observer: &dyn Observer,
) -> Result<Outcome<RunReport>> {
    let mut plan = Plan::load(plan_path)?;
    ClusterStatus::fetch_status(client).await;
    let mut problems = update_progress(observer, client, &mut plan).await?;
    let unfinished_offsets: Vec<_> =
        (0..plan.entries.len()).filter(|offset| !plan.details[*offset].is_finished).collect();
    let is_approved = plan.check_approval(&client.get_cluster_state()).is_ok();
    let (mut failures, mut failed_node_ids) = (Vec::new(), BTreeSet::new());
    let mut files = DealingFiles { paths: dealing_paths, contents: Vec::new() };
    while plan.list_unfinished_entries().count() > problems.len() {
        plan.check_approval(&client.get_cluster_state())?;
        let pass =
            import_keys(client, &mut plan, &mut files, &problems, &failed_node_ids, observer);
        let node_id = match pass.await? {
            PassResult::Finished(pass_failures) => {
                failures = pass_failures;
                break;
            }
            PassResult::LostImportKey(node_id) => node_id,
        };
        failed_node_ids.insert(node_id);
        observer.report_warning(&format!(
            "node_id {node_id} has lost its import key or does not answer this command. Its unfinished \
             keys need new dealings only if it has restarted"
        ));
        problems = update_progress(observer, client, &mut plan).await?;
    }
    failures.splice(..0, KeyFailure::list_failures(&plan, &problems));
    let imported_count =
        unfinished_offsets.into_iter().filter(|offset| plan.details[*offset].is_finished).count();
    let key_count = plan.entries.len();
    let mut report = RunReport { key_count, imported_count, failures, ..RunReport::default() };
    let mut saving = Ok(());
    if plan.import.is_restore {
        // `restore enable` reads which keys have arrived.
        saving = plan.save(plan_path, WriteMode::ReplacePublic);
    }
    let (mut erasure, mut advice) = (Ok(()), "");
    if is_approved && report.failures.is_empty() {
        erasure = erase_import_keys(client, &plan.import).await;
    } else if is_approved {
        advice = ", after `open` and `deal` if dealings are wrong or missing. The holders can \
                      decrypt the dealing files until the import succeeds or expires, or until \
                      `import close`";
    }
    sign_challenges(observer, client, &plan, &mut report).await;
    plan.remarks.report_warnings(observer);
    let check_report = || {
        let message =
            format!("{} keys have failed; repeat this command{advice}", report.failures.len());
        ensure!(report.failures.is_empty(), AdminError::Incomplete(message));
        erasure.and(saving).and(plan.remarks.require_completeness())?;
        let message = format!("{} keys have not signed a challenge", report.disabled_count);
        ensure!(
            plan.import.is_restore || report.disabled_count == 0,
            AdminError::Incomplete(message)
        );
        Ok(())
    };
    Ok(Outcome { result: check_report(), report })
}

/// How a pass over the unfinished keys has ended.
enum PassResult {
    Finished(Vec<KeyFailure>),
    /// The SDK would repeat this holder's requests until their timeouts, ahead of all other keys.
    LostImportKey(NodeId),
}

/// Imports each unfinished key without one of `problems` whose dealings fit its public key.
/// The nodes in `failed_node_ids` cannot end the pass again.
async fn import_keys(
    client: &Client,
    plan: &mut Plan,
    files: &mut DealingFiles<'_>,
    problems: &BTreeMap<usize, String>,
    failed_node_ids: &BTreeSet<NodeId>,
    observer: &dyn Observer,
) -> Result<PassResult> {
    let (import_keys, node_failures) = collect_import_keys(client, &plan.import).await?;
    let state = client.get_cluster_state();
    let recipients = ImportKeys::verify_keys(&state, &plan.import, &import_keys)?;
    let silent_voters = find_silent_voters(&state, plan, &import_keys);
    let dealings = read_dealings(files, plan, &recipients)?;
    let (import_id, tree) = (plan.import.compute_id(), build_key_tree(&plan.entries));
    let build_arguments = |offset: usize| -> Result<ImportArguments> {
        let entry = plan.entries[offset].clone();
        if let Some(problem) = silent_voters.get(&offset) {
            bail!("{problem}");
        }
        let selection = recipients.select_recipients(&entry.key_id);
        if let Err(TransferError::MissingImportKey(holder)) = &selection
            && let Some(failure) = node_failures.get(holder)
        {
            bail!("this command cannot get the import key of its holder {failure}");
        }
        selection?;
        let dealings = (dealings.get(&entry.key_id))
            .context("no file has a dealing for the present import keys of its holders")?;
        ensure!(
            !plan.import.is_restore || dealings.len() >= THRESHOLD,
            "a restore needs the dealing files of {THRESHOLD} custodians, but got {}",
            dealings.len()
        );
        let dealings = dealings.iter().copied().cloned().collect();
        let arguments =
            ImportArguments { import_id, entry, proof: tree.build_proof(offset), dealings };
        arguments.verify_public_key()?;
        check_parity(
            client.get_cluster_state().get_cluster_id(),
            &arguments,
            &plan.details[offset],
        )?;
        Ok(arguments)
    };
    let offsets: Vec<_> = (0..plan.entries.len())
        .filter(|offset| !plan.details[*offset].is_finished && !problems.contains_key(offset))
        .collect();
    let progress = observer.start_stage("importing", Some(offsets.len()));
    let send_dealings = async {
        let (mut imported_offsets, mut failures) = (Vec::new(), Vec::new());
        for chunk in offsets.chunks(BATCH_SIZE) {
            let (mut sent_offsets, mut batch) = (Vec::new(), Vec::new());
            for (&offset, result) in
                chunk.iter().zip(chunk.par_iter().copied().map(build_arguments).collect::<Vec<_>>())
            {
                match result {
                    Ok(arguments) => {
                        sent_offsets.push(offset);
                        batch.push(arguments);
                    }
                    Err(error) => failures.push(KeyFailure::new(&plan.entries[offset], error)),
                }
            }
            let results =
                execute_in_rounds(batch, async |batch| client.import_keys(batch).await).await;
            for (offset, result) in sent_offsets.into_iter().zip(results) {
                match result {
                    Ok(_) => imported_offsets.push(offset),
                    Err(error) => failures.push(KeyFailure::new(&plan.entries[offset], error)),
                }
            }
            progress(chunk.len());
        }
        (imported_offsets, failures)
    };
    let watched_keys = import_keys.iter().filter(|key| !failed_node_ids.contains(&key.node_id));
    let (imported_offsets, failures) = tokio::select! {
        biased;
        result = send_dealings => result,
        node_id = wait_for_lost_import_key(client, &plan.import, watched_keys.collect()) => {
            return Ok(PassResult::LostImportKey(node_id));
        }
    };
    imported_offsets.into_iter().for_each(|offset| plan.details[offset].is_finished = true);
    Ok(PassResult::Finished(failures))
}

/// Each file is read once, since it can be a pipe.
struct DealingFiles<'a> {
    paths: &'a [PathBuf],
    /// Those of the first `paths`, which a pass has read.
    contents: Vec<DealingFile>,
}

/// Skips the dealings for import keys that their holders no longer have.
fn read_dealings<'a>(
    files: &'a mut DealingFiles<'_>,
    plan: &Plan,
    current: &ImportKeys,
) -> Result<BTreeMap<KeyId, Vec<&'a SourceDealing>>> {
    let (import_id, mut dealings) =
        (plan.import.compute_id(), BTreeMap::<_, Vec<&SourceDealing>>::new());
    for path in &files.paths[files.contents.len()..] {
        let file = DealingFile::load(path)?;
        let actual = file.import_id;
        ensure!(actual == import_id, "{path:?} belongs to import_id {actual}, not {import_id}");
        files.contents.push(file);
    }
    for KeyDealing { key_id, recipients, dealing } in
        files.contents.iter().flat_map(|file| &file.dealings)
    {
        if current.select_recipients(key_id).map(hash_recipients) == Ok(*recipients) {
            let of_key = dealings.entry(*key_id).or_default();
            of_key.retain(|earlier| earlier.dealer != dealing.dealer);
            of_key.push(dealing);
        }
    }
    Ok(dealings)
}

/// The client verifies each signature under the key that the key ID proves, which is the plan's.
async fn sign_challenges(
    observer: &dyn Observer,
    client: &Client,
    plan: &Plan,
    report: &mut RunReport,
) {
    let state = client.get_cluster_state();
    let mut enabled = Vec::new();
    for (entry, details) in plan.entries.iter().zip(&plan.details) {
        let (key_id, namespace) = (entry.key_id, entry.descriptor.namespace);
        if !details.is_finished {
            continue;
        } else if state.get_key_status(&key_id) == KeyStatus::Destroyed {
            report.destroyed_count += 1;
        } else if !state.can_key_sign(&key_id, namespace) {
            report.disabled_count += 1;
        } else if state.list_key_policies(key_id, namespace).next().is_some() {
            report.policy_count += 1;
        } else {
            enabled.push((entry, details));
        }
    }
    let progress = observer.start_stage("signing", Some(enabled.len()));
    for chunk in enabled.chunks(BATCH_SIZE) {
        let list_paths = |child_path: &Vec<u32>| {
            [Vec::new()].into_iter().chain((!child_path.is_empty()).then(|| child_path.clone()))
        };
        let challenges = chunk.iter().flat_map(|(entry, details)| {
            list_paths(&details.child_path).map(|path| build_challenge(entry, path))
        });
        let sign_batch = async |batch| client.sign_batch(batch).await;
        let mut results = execute_in_rounds(challenges.collect(), sign_batch).await.into_iter();
        for (entry, details) in chunk {
            let of_key = results.by_ref().take(list_paths(&details.child_path).count());
            match of_key.filter_map(Result::err).last() {
                None => report.signed_count += 1,
                Some(error) => {
                    let problem = format!("it is imported, but has not signed: {error}");
                    report.failures.push(KeyFailure::new(entry, problem));
                }
            }
        }
        progress(chunk.len());
    }
}

/// Nobody knows a transaction whose bytes or hash equal a challenge.
fn build_challenge(entry: &ImportEntry, derivation_path: Vec<u32>) -> SignArguments {
    let challenge: [u8; 32] =
        hash_parts("keymend/4/import-challenge", &[&rand::random::<[u8; 32]>()]);
    let payload = match entry.descriptor.scheme {
        Scheme::Ed25519 => Payload::Message(challenge.to_vec().into()),
        Scheme::Bip340 | Scheme::EcdsaSecp256k1 => Payload::Digest(challenge),
    };
    SignArguments { key_id: entry.key_id, payload, derivation_path, tweak: Default::default() }
}
