//! `keymend import run`.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

use anyhow::{Context as _, Result, bail, ensure};
use clap::Args;
use keymend_api::WriteMode;
use keymend_client::Client;
use keymend_crypto::Scheme;
use keymend_types::KeyId;
use keymend_types::api::{Payload, SignArguments};
use keymend_types::cluster::KeyStatus;
use keymend_types::encoding::hash_parts;
use keymend_types::transfer::{
    ImportArguments, ImportEntry, ImportKeys, SourceDealing, build_key_tree,
};
use rayon::prelude::*;
use serde::Serialize;

use super::plan::{DealingFile, KeyDealing, Plan, PlanArguments, describe_entry, hash_recipients};
use super::progress::{find_silent_voters, update_progress};
use super::rounds::execute_in_rounds;
use super::session::{collect_import_keys, connect_client, erase_import_keys};
use super::source::check_parity;
use crate::context::Context;
use crate::failure::Failure;

/// The keys between two updates of the progress bar.
const BATCH_SIZE: usize = 4096;

#[derive(Debug, Args)]
pub struct Arguments {
    #[command(flatten)]
    file: PlanArguments,
    /// The dealing files. Of two dealings by one dealer, the one in the later file is used
    dealings: Vec<PathBuf>,
}

/// Why one key has failed.
#[derive(Serialize)]
pub struct KeyFailure {
    key_id: KeyId,
    key: String,
    problem: String,
}

impl KeyFailure {
    pub fn new(entry: &ImportEntry, problem: impl ToString) -> Self {
        Self { key_id: entry.key_id, key: describe_entry(entry), problem: problem.to_string() }
    }

    /// `problems` has offsets in `plan`.
    pub fn list_failures(plan: &Plan, problems: &BTreeMap<usize, String>) -> Vec<Self> {
        problems
            .iter()
            .map(|(offset, problem)| Self::new(&plan.entries[*offset], problem))
            .collect()
    }
}

/// Returns one line for each of `failures`.
pub fn format_failures(failures: &[KeyFailure]) -> String {
    failures
        .iter()
        .map(|failure| format!("FAILED {}: {}\n", failure.key, failure.problem))
        .collect()
}

#[derive(Default, Serialize)]
struct Report {
    key_count: usize,
    /// The keys that this run has imported.
    imported_count: usize,
    /// The keys that have signed a challenge under the public key in the plan.
    signed_count: usize,
    /// The keys that the cluster has, and that the operators have yet to enable.
    disabled_count: usize,
    /// The keys that the cluster has, and that sign no challenge because they need co-signers.
    policy_count: usize,
    /// The keys of a restore that the operators have destroyed since its proposal.
    destroyed_count: usize,
    failures: Vec<KeyFailure>,
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (mut plan, client) = (self.file.load_plan()?, connect_client(context).await?);
        let problems = update_progress(context, &client, &mut plan).await?;
        let failures = KeyFailure::list_failures(&plan, &problems);
        let mut report = Report { key_count: plan.entries.len(), failures, ..Report::default() };
        let approval = plan.check_approval(&client.get_cluster_state());
        let is_approved = approval.is_ok();
        if plan.list_unfinished_entries().count() > problems.len() {
            approval?;
            let batch = self.build_batch(&client, &plan, &problems, &mut report).await?;
            import_keys(context, &client, &mut plan, batch, &mut report).await;
        }
        let mut saving = Ok(());
        if plan.import.is_restore {
            // `restore enable` reads which keys have arrived.
            saving = self.file.save_plan(&plan, WriteMode::ReplacePublic);
        }
        let (mut erasure, mut advice) = (Ok(()), "");
        if is_approved && report.failures.is_empty() {
            erasure = erase_import_keys(&client, &plan.import).await;
        } else if is_approved {
            advice = ", after `open` and `deal` if dealings are wrong or missing. The holders can \
                      decrypt the dealing files until the import succeeds or expires, or until \
                      `import close`";
        }
        sign_challenges(context, &client, &plan, &mut report).await;
        plan.remarks.print_warnings();
        context.output.print_report(&report)?;
        let message =
            format!("{} keys have failed; repeat this command{advice}", report.failures.len());
        ensure!(report.failures.is_empty(), Failure::Incomplete(message));
        erasure.and(saving).and(plan.remarks.require_completeness())?;
        let message = format!("{} keys have not signed a challenge", report.disabled_count);
        ensure!(plan.import.is_restore || report.disabled_count == 0, Failure::Incomplete(message));
        Ok(())
    }

    /// Returns the offset and the arguments of each unfinished key whose dealings fit its public key.
    async fn build_batch(
        &self,
        client: &Client,
        plan: &Plan,
        problems: &BTreeMap<usize, String>,
        report: &mut Report,
    ) -> Result<Vec<(usize, ImportArguments)>> {
        let (import_keys, _) = collect_import_keys(client, &plan.import).await?;
        let state = client.get_cluster_state();
        let recipients = ImportKeys::verify_keys(&state, &plan.import, &import_keys)?;
        let silent_voters = find_silent_voters(&state, plan, &import_keys);
        let dealings = self.read_dealings(plan, &recipients)?;
        let (import_id, tree) = (plan.import.compute_id(), build_key_tree(&plan.entries));
        let build_arguments = |offset: usize| -> Result<ImportArguments> {
            let entry = plan.entries[offset].clone();
            if let Some(problem) = silent_voters.get(&offset) {
                bail!("{problem}");
            }
            recipients.select_recipients(&entry.key_id)?;
            let dealings = (dealings.get(&entry.key_id).cloned())
                .context("no file has a dealing for the present import keys of its holders")?;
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
        let offsets = (0..plan.entries.len()).into_par_iter();
        let offsets = offsets
            .filter(|offset| !plan.details[*offset].is_finished && !problems.contains_key(offset));
        let mut batch = Vec::new();
        for (offset, result) in
            offsets.map(|offset| (offset, build_arguments(offset))).collect::<Vec<_>>()
        {
            match result {
                Ok(arguments) => batch.push((offset, arguments)),
                Err(error) => report.failures.push(KeyFailure::new(&plan.entries[offset], error)),
            }
        }
        Ok(batch)
    }

    /// Skips the dealings for import keys that their holders no longer have.
    fn read_dealings(
        &self,
        plan: &Plan,
        current: &ImportKeys,
    ) -> Result<BTreeMap<KeyId, Vec<SourceDealing>>> {
        let (import_id, mut dealings) =
            (plan.import.compute_id(), BTreeMap::<_, Vec<SourceDealing>>::new());
        for path in &self.dealings {
            let file = DealingFile::load(path)?;
            let actual = file.import_id;
            ensure!(actual == import_id, "{path:?} belongs to import_id {actual}, not {import_id}");
            for KeyDealing { key_id, recipients, dealing } in file.dealings {
                if current.select_recipients(&key_id).map(hash_recipients) == Ok(recipients) {
                    let of_key = dealings.entry(key_id).or_default();
                    of_key.retain(|earlier| earlier.dealer != dealing.dealer);
                    of_key.push(dealing);
                }
            }
        }
        Ok(dealings)
    }
}

async fn import_keys(
    context: &Context,
    client: &Client,
    plan: &mut Plan,
    batch: Vec<(usize, ImportArguments)>,
    report: &mut Report,
) {
    let progress = context.output.start_progress("importing", batch.len());
    for chunk in batch.chunks(BATCH_SIZE) {
        let (offsets, arguments): (Vec<_>, _) = chunk.iter().cloned().unzip();
        let results =
            execute_in_rounds(arguments, async |batch| client.import_keys(batch).await).await;
        for (offset, result) in offsets.into_iter().zip(results) {
            plan.details[offset].is_finished = result.is_ok();
            match result {
                Ok(_) => report.imported_count += 1,
                Err(error) => report.failures.push(KeyFailure::new(&plan.entries[offset], error)),
            }
        }
        progress.inc(chunk.len() as u64);
    }
}

/// The client verifies each signature under the key that the key ID proves, which is the plan's.
async fn sign_challenges(context: &Context, client: &Client, plan: &Plan, report: &mut Report) {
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
    let progress = context.output.start_progress("signing", enabled.len());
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
        progress.inc(chunk.len() as u64);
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

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { key_count, imported_count, signed_count, disabled_count, failures, .. } = self;
        writeln!(
            formatter,
            "{}This run has imported {imported_count} keys.",
            format_failures(failures)
        )?;
        if *disabled_count > 0 {
            writeln!(
                formatter,
                "{disabled_count} keys are disabled or frozen. Repeat this command once the operators \
                 have enabled them."
            )?;
        }
        if self.policy_count > 0 {
            writeln!(
                formatter,
                "{} keys need co-signers, and so sign no challenge. Their holders have verified their \
                 shares against the old public key.",
                self.policy_count
            )?;
        }
        if self.destroyed_count > 0 {
            writeln!(formatter, "{} keys are destroyed.", self.destroyed_count)?;
        }
        writeln!(
            formatter,
            "{signed_count} of {key_count} keys signed a challenge under their old public key."
        )
    }
}
