//! `keymend import open` and `keymend import close`: the lifetime of the holders' import keys (I2).

use anyhow::{Context as _, Result, ensure};
use futures_util::future::join_all;
use keymend_admin::cluster_status::ClusterStatus;
use keymend_api::WriteMode;
use keymend_client::Client;
use keymend_types::transfer::{Import, ImportKeys, SignedImportKey, TransferOutput, TransferStep};
use keymend_types::{Namespace, NodeId};
use serde_json::json;

use super::plan::{Plan, PlanArguments};
use super::progress::{find_silent_voters, update_progress};
use super::run::{KeyFailure, format_failures};
use crate::context::Context;
use crate::failure::Failure;
use crate::output::{format_fields, format_list};

/// The answers of all nodes to one step.
#[derive(Default)]
pub struct StepAnswers {
    pub outputs: Vec<TransferOutput>,
    /// One line for each node that has failed.
    pub failures: Vec<String>,
}

/// Returns a client that has merged the cluster state of the reachable nodes.
pub async fn connect_client(context: &Context) -> Result<Client> {
    let client = context.create_client()?;
    ClusterStatus::fetch_status(&client).await;
    Ok(client)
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
            Err(error) => answers.failures.push(format!("node_id {node_id} ({error})")),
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
) -> Result<(Vec<SignedImportKey>, Vec<String>)> {
    let step = TransferStep::OpenImport(import.compute_id());
    let answers = ask_all_nodes(client, get_first_namespace(import)?, step).await;
    let keys = answers.outputs.into_iter().filter_map(|output| match output {
        TransferOutput::ImportKey(key) => Some(key),
        _ => None,
    });
    Ok((keys.collect(), answers.failures))
}

/// Fails unless every node confirms that it has no import key.
pub async fn erase_import_keys(client: &Client, import: &Import) -> Result<()> {
    let step = TransferStep::CloseImport(import.compute_id());
    let failures = ask_all_nodes(client, get_first_namespace(import)?, step).await.failures;
    let message = format!(
        "these nodes may keep their import keys until they restart, the import expires or \
         `import close` succeeds: {}",
        format_list(&failures)
    );
    ensure!(failures.is_empty(), Failure::Incomplete(message));
    Ok(())
}

/// Saves `plan` in `file`, with everything that the dealers need for its unfinished keys.
pub async fn open_import(
    context: &Context,
    client: &Client,
    file: &PlanArguments,
    mut plan: Plan,
) -> Result<()> {
    let state = client.get_cluster_state();
    plan.check_approval(&state)?;
    let problems = update_progress(context, client, &mut plan).await?;
    let (import_keys, node_failures) = collect_import_keys(client, &plan.import).await?;
    let mut all_problems = find_silent_voters(&state, &plan, &import_keys);
    all_problems.extend(problems);
    let failures = KeyFailure::list_failures(&plan, &all_problems);
    let recipients = ImportKeys::verify_keys(&state, &plan.import, &import_keys)?;
    (plan.cluster, plan.import_keys) =
        (Some(super::plan::PlanCluster::from_state(&state)), import_keys);
    file.save_plan(&plan, WriteMode::ReplacePublic)?;
    let import_id = plan.import.compute_id();
    let unfinished_count = plan.list_unfinished_entries().count();
    context.output.print_result(
        &json!({ "import_id": import_id, "unfinished_count": unfinished_count, "failures": failures }),
        format_failures(&failures)
            + &format_fields([
                ("import_id", import_id.to_string()),
                ("keys to deal", format!("{unfinished_count} of {}", plan.entries.len())),
            ]),
    )?;
    let blocked_count = (plan.list_unfinished_entries())
        .filter(|(entry, _)| recipients.select_recipients(&entry.key_id).is_err())
        .count();
    let message = format!(
        "{blocked_count} keys cannot be dealt until their holders answer: {}",
        format_list(&node_failures)
    );
    ensure!(blocked_count == 0, Failure::Incomplete(message));
    let message = format!("{} keys cannot arrive at present; the others can", failures.len());
    ensure!(failures.is_empty(), Failure::Incomplete(message));
    Ok(())
}

pub async fn close_import(context: &Context, file: &PlanArguments) -> Result<()> {
    let import = file.load_plan()?.import;
    erase_import_keys(&connect_client(context).await?, &import).await?;
    context.output.print_result(
        &json!({ "import_id": import.compute_id() }),
        "Every node has erased its import key. No existing dealing file can be decrypted.",
    )
}
