//! The lifetime of the holders' import keys (I2).

use crate::cluster_status::ClusterStatus;
use anyhow::{Context as _, Result, ensure};
use futures_util::future::join_all;
use keymend_api::WriteMode;
use keymend_client::Client;
use keymend_types::transfer::{Import, ImportKeys, SignedImportKey, TransferOutput, TransferStep};
use keymend_types::{ImportId, Namespace, NodeId};
use serde::Serialize;
use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use super::plan::Plan;
use super::progress::{find_silent_voters, update_progress};
use super::run::KeyFailure;
use crate::text::format_list;
use crate::{Error as AdminError, Observer, Outcome};

const IMPORT_KEY_POLL_INTERVAL: Duration = Duration::from_secs(2);
const MAX_MISSED_POLL_COUNT: usize = 3;

/// The answers of all nodes to one step.
#[derive(Default)]
pub struct StepAnswers {
    pub outputs: Vec<TransferOutput>,
    /// One line for each node that has failed.
    pub failures: BTreeMap<NodeId, String>,
}

/// Sends `step` to every approved node. The client needs the step's permission in `namespace`.
pub async fn ask_all_nodes(
    client: &Client,
    namespace: Namespace,
    step: TransferStep,
) -> StepAnswers {
    let state = client.get_cluster_state();
    let node_ids = state.get_nodes().keys().copied();
    let node_ids = node_ids.filter(|node_id| state.get_current_incarnation(*node_id).is_some());
    let ask_node = async |node_id: NodeId| {
        let results = client.execute_transfer_steps(node_id, vec![(namespace, step.clone())]).await;
        (node_id, results.and_then(|mut results| results.swap_remove(0)))
    };
    let mut answers = StepAnswers::default();
    for (node_id, result) in join_all(node_ids.map(ask_node)).await {
        match result {
            Ok(output) => answers.outputs.push(output),
            Err(error) => {
                answers.failures.insert(node_id, format!("node_id {node_id} ({error})"));
            }
        }
    }
    answers
}

pub fn get_first_namespace(import: &Import) -> Result<Namespace> {
    import.namespaces.first().copied().context("the import has no key")
}

/// Returns the nodes' present import keys, and the failures of the other nodes.
pub async fn collect_import_keys(
    client: &Client,
    import: &Import,
) -> Result<(Vec<SignedImportKey>, BTreeMap<NodeId, String>)> {
    let step = TransferStep::OpenImport(import.compute_id());
    let answers = ask_all_nodes(client, get_first_namespace(import)?, step).await;
    let keys = answers.outputs.into_iter().filter_map(|output| match output {
        TransferOutput::ImportKey(key) => Some(key),
        _ => None,
    });
    Ok((keys.collect(), answers.failures))
}

/// Returns the first node of `expected_keys` that shows another import key, as after its restart, or
/// none in [`MAX_MISSED_POLL_COUNT`] consecutive polls.
pub async fn wait_for_lost_import_key(
    client: &Client,
    import: &Import,
    expected_keys: Vec<&SignedImportKey>,
) -> NodeId {
    let mut missed_counts = vec![0; expected_keys.len()];
    loop {
        tokio::time::sleep(IMPORT_KEY_POLL_INTERVAL).await;
        let (keys, _) = collect_import_keys(client, import).await.unwrap_or_default();
        for (expected, missed_count) in expected_keys.iter().zip(&mut missed_counts) {
            let shown = keys.iter().find(|key| key.node_id == expected.node_id);
            *missed_count = if shown.is_some() { 0 } else { *missed_count + 1 };
            if *missed_count == MAX_MISSED_POLL_COUNT
                || shown.is_some_and(|key| key.public_key != expected.public_key)
            {
                return expected.node_id;
            }
        }
    }
}

/// Fails unless every node confirms that it has no import key.
pub async fn erase_import_keys(client: &Client, import: &Import) -> Result<()> {
    let import_id = import.compute_id();
    let step = TransferStep::CloseImport(import_id);
    let mut failures = ask_all_nodes(client, get_first_namespace(import)?, step).await.failures;
    // I2: a node of 0.2.0-alpha.4 erases its key at the cancellation, and then refuses this step.
    let cancellation = format!("import_id {import_id} is cancelled");
    failures.retain(|_, failure| !failure.contains(&cancellation));
    let message = format!(
        "these nodes may keep their import keys until they restart, the import expires or \
         `import close` succeeds: {}",
        format_list(failures.values())
    );
    ensure!(failures.is_empty(), AdminError::Incomplete(message));
    Ok(())
}

/// The result of [`open_import`].
#[derive(Serialize)]
pub struct OpenReport {
    /// The import.
    pub import_id: ImportId,
    /// The keys of the plan.
    #[serde(skip)]
    pub key_count: usize,
    /// The keys that the dealers must deal.
    pub unfinished_count: usize,
    /// The keys that cannot arrive at present.
    pub failures: Vec<KeyFailure>,
}

/// Saves `plan` at `plan_path`, with everything that the dealers need for its unfinished keys.
pub async fn open_import(
    client: &Client,
    mut plan: Plan,
    plan_path: &Path,
    observer: &dyn Observer,
) -> Result<Outcome<OpenReport>> {
    ClusterStatus::fetch_status(client).await;
    let state = client.get_cluster_state();
    plan.check_approval(&state)?;
    let problems = update_progress(observer, client, &mut plan).await?;
    let (import_keys, node_failures) = collect_import_keys(client, &plan.import).await?;
    let mut all_problems = find_silent_voters(&state, &plan, &import_keys);
    all_problems.extend(problems);
    let failures = KeyFailure::list_failures(&plan, &all_problems);
    let recipients = ImportKeys::verify_keys(&state, &plan.import, &import_keys)?;
    (plan.cluster, plan.import_keys) =
        (Some(super::plan::PlanCluster::from_state(&state)), import_keys);
    plan.save(plan_path, WriteMode::ReplacePublic)?;
    let import_id = plan.import.compute_id();
    let unfinished_count = plan.list_unfinished_entries().count();
    let blocked_count = (plan.list_unfinished_entries())
        .filter(|(entry, _)| recipients.select_recipients(&entry.key_id).is_err())
        .count();
    let check_keys = || {
        let message = format!(
            "{blocked_count} keys cannot be dealt until their holders answer: {}",
            format_list(node_failures.values())
        );
        ensure!(blocked_count == 0, AdminError::Incomplete(message));
        let message = format!("{} keys cannot arrive at present; the others can", failures.len());
        ensure!(failures.is_empty(), AdminError::Incomplete(message));
        Ok(())
    };
    let (result, key_count) = (check_keys(), plan.entries.len());
    Ok(Outcome { report: OpenReport { import_id, key_count, unfinished_count, failures }, result })
}

/// Makes the holders erase their import keys before `import` is complete.
pub async fn close_import(client: &Client, import: &Import) -> Result<()> {
    ClusterStatus::fetch_status(client).await;
    erase_import_keys(client, import).await
}
