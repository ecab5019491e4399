//! `keymend node status`.

use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Args;
use keymend_admin::cluster_status::{ClusterStatus, get_live_node, inspect_keys};
use keymend_client::Client;
use keymend_protocol::NodeId;
use keymend_protocol::api::{
    BlockReason, InspectFilter, KeyState, NodeState, NodeStatus, RecoveryStatus, Wait,
};
use serde::Serialize;

use crate::context::Context;
use crate::failure::Failure;
use crate::output::{Output, format_fields, format_list, format_variant, set_progress_detail};
use crate::parsers::parse_node_id;

/// Short, because the demo measures the rebuild time by polling.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const POLL_TIMEOUT: Duration = Duration::from_secs(2);
/// The interval between progress lines where no terminal shows a progress bar.
const NOTE_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Debug, Args)]
pub struct Arguments {
    /// The node
    #[arg(value_parser = parse_node_id)]
    node_id: NodeId,
    /// Show the progress of the recovery until it is complete
    #[arg(long)]
    watch: bool,
    /// List the keys that are not recovered, with reasons; needs the permission inspect
    #[arg(long, conflicts_with = "watch")]
    unrecovered: bool,
}

/// A node's status.
#[derive(Serialize)]
pub struct NodeReport(NodeStatus);

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = if self.unrecovered {
            context.create_client()
        } else {
            context.create_anonymous_client()
        }?;
        // The cluster file can be older than the node's record or incarnation.
        let status = match client.with_timeout(POLL_TIMEOUT).get_node_status(self.node_id).await {
            Ok(status) => Ok(status),
            Err(_) => {
                ClusterStatus::fetch_status(&client).await;
                get_live_node(&client.get_cluster_state(), self.node_id)?;
                client.with_timeout(POLL_TIMEOUT).get_node_status(self.node_id).await
            }
        };
        if self.watch {
            return context
                .output
                .print_report(&watch_recovery(&client, self.node_id, context.output).await?);
        }
        if !self.unrecovered {
            return context.output.print_report(&NodeReport(status?));
        }
        for key in inspect_keys(&client, self.node_id, &InspectFilter::Unrecovered, None).await? {
            let state = describe_key_state(key.state);
            context.output.print_result(&key, format_args!("{} {state}", key.key_id))?;
        }
        Ok(())
    }
}

/// Shows the progress of a node's recovery, and returns its status once the recovery is complete.
pub async fn watch_recovery(
    client: &Client,
    node_id: NodeId,
    output: Output,
) -> Result<NodeReport> {
    let client = client.with_timeout(POLL_TIMEOUT);
    let progress = output.start_progress("recovering", 0);
    progress.unset_length();
    let mut last_note_at = Instant::now();
    loop {
        match client.get_node_status(node_id).await {
            Ok(status) if status.state == NodeState::Serving && is_conclusive(&status.recovery) => {
                let lost_count = status.recovery.unrecoverable;
                ensure!(
                    lost_count == 0,
                    Failure::Incomplete(format!(
                        "node {node_id} repaired {} keys, but {lost_count} are unrecoverable; \
                         `keymend node status {node_id} --unrecovered` lists them",
                        status.recovery.repaired
                    ))
                );
                return Ok(NodeReport(status));
            }
            Ok(NodeStatus { state, recovery, .. }) => {
                progress
                    .set_length((recovery.repaired + recovery.pending + recovery.blocked) as u64);
                progress.set_position(recovery.repaired as u64);
                set_progress_detail(
                    &progress,
                    match state {
                        NodeState::Serving => format!(
                            "{:.0} keys/s; {}",
                            progress.per_sec(),
                            describe_remaining_work(&recovery)
                        ),
                        state => format_variant(state),
                    },
                );
            }
            Err(error) => set_progress_detail(&progress, error),
        }
        if progress.is_hidden() && last_note_at.elapsed() >= NOTE_INTERVAL {
            last_note_at = Instant::now();
            let (count, detail) = (progress.position(), progress.message());
            output.print_note(format_args!("node {node_id}: {count} repaired; {}", detail.trim()));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns the status of a recovered node once it is ready. Fails if a fault keeps it from signing.
pub(super) async fn wait_until_ready(
    client: &Client,
    node_id: NodeId,
    output: Output,
) -> Result<NodeReport> {
    let (client, mut last_note_at) = (client.with_timeout(POLL_TIMEOUT), Instant::now());
    loop {
        let problem = match client.get_node_status(node_id).await {
            Ok(status) => {
                let Some(reason) = status.describe_unreadiness() else {
                    return Ok(NodeReport(status));
                };
                ensure!(
                    !status.faults.iter().any(|fault| fault.prevents_signing()),
                    Failure::Incomplete(format!(
                        "node {node_id} has recovered, but is not ready: {reason}"
                    ))
                );
                reason
            }
            Err(error) => error.to_string(),
        };
        if last_note_at.elapsed() >= NOTE_INTERVAL {
            last_note_at = Instant::now();
            output.print_note(format_args!("node {node_id} is not ready: {problem}"));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Names `state`, with its reason.
pub fn describe_key_state(state: KeyState) -> String {
    match state {
        KeyState::Blocked(reason) => format!("blocked: {}", describe_block_reason(reason)),
        state => format_variant(state),
    }
}

/// Explains `reason`.
pub fn describe_block_reason(reason: BlockReason) -> String {
    match reason {
        BlockReason::HolderUnreachable(node_id) => format!("holder {node_id} is unreachable"),
        BlockReason::VersionLacksHelpers => "fewer than 3 holders have the version".into(),
        BlockReason::KeyUnattested => {
            "only a retired layout has this named key; if it is yours, run `keymend key enable`"
                .into()
        }
        BlockReason::HelperRefused(node_id) => format!("helper {node_id} refused"),
        BlockReason::CommitmentCheckFailed => "the commitment check failed".into(),
        BlockReason::Unknown => "a reason that is unknown to this release".into(),
        BlockReason::WriteFailed => "the share could not be stored".into(),
    }
}

fn describe_wait(Wait { reason, node_ids, .. }: &Wait) -> String {
    match node_ids.is_empty() {
        true => reason.to_string(),
        false => format!("{reason}: nodes {}", format_list(node_ids)),
    }
}

fn describe_wait_counts(waits: &[Wait]) -> String {
    let parts: Vec<_> =
        waits.iter().map(|wait| format!("{} for {}", wait.count, describe_wait(wait))).collect();
    if parts.is_empty() { "none".into() } else { parts.join("; ") }
}

fn describe_remaining_work(recovery: &RecoveryStatus) -> String {
    let mut parts = vec![format!("{} pending", recovery.pending)];
    parts.extend(recovery.block_reasons.iter().map(|(reason, count)| {
        format!("{count} blocked because {}", describe_block_reason(*reason))
    }));
    if !recovery.unheard_peers.is_empty() {
        parts.push(format!("no key list yet from nodes {}", format_list(&recovery.unheard_peers)));
    }
    if recovery.is_catalog_unchecked {
        parts.push("its catalog is unchecked".into());
    }
    parts.join("; ")
}

/// K3: returns whether `recovery` is complete, and the catalog can show no further lost key.
fn is_conclusive(recovery: &RecoveryStatus) -> bool {
    recovery.is_complete && !recovery.is_catalog_unchecked
}

impl fmt::Display for NodeReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let NodeStatus { node_id, incarnation, state, keys, recovery, peers, alarm_count, .. } =
            &self.0;
        let silent_peers = peers.iter().filter(|peer| !peer.is_responsive).map(|peer| peer.node_id);
        let completion = if is_conclusive(recovery) { "complete" } else { "incomplete" };
        formatter.write_str(&format_fields([
            ("node", node_id.to_string()),
            ("version", self.0.version.as_ref().map_or("0.1".into(), ToString::to_string)),
            ("incarnation", incarnation.map_or("not approved".into(), |number| number.to_string())),
            (
                "state",
                format!(
                    "{}, {}",
                    format_variant(state),
                    self.0.describe_problems().unwrap_or("ready".into())
                ),
            ),
            ("keys", format!("{} held, {} unsettled", keys.held, keys.unsettled)),
            (
                "recovery",
                format!(
                    "{completion}; {} repaired; {}",
                    recovery.repaired,
                    describe_remaining_work(recovery)
                ),
            ),
            ("waiting", describe_wait_counts(&self.0.waits)),
            ("unrecoverable keys", recovery.unrecoverable.to_string()),
            (
                "unresponsive peers",
                format!("{} (of {} peers)", format_list(silent_peers), peers.len()),
            ),
            (
                "audit volume",
                self.0
                    .audit_remaining_days
                    .map_or("unknown".into(), |days| format!("{days} days remain")),
            ),
            (
                "retained damage",
                match self.0.retained_damage {
                    0 => "none".into(),
                    item_count => format!("{item_count} items; see `keymend node erase-damage`"),
                },
            ),
            ("alarms", alarm_count.to_string()),
            ("omitted changes", format_list(&self.0.omitted_changes)),
        ]))
    }
}

#[cfg(test)]
mod tests {
    use keymend_protocol::api::WaitReason;

    use super::*;

    #[test]
    fn describes_each_wait_with_its_count_and_nodes() {
        let waits = [
            Wait {
                reason: WaitReason::Contributions,
                count: 7,
                node_ids: [2, 9].map(NodeId).into(),
            },
            Wait { reason: WaitReason::Write, count: 1, node_ids: [].into() },
        ];
        let expected = "7 for helpers' contributions: nodes 2, 9; 1 for a write to the store";
        assert_eq!(describe_wait_counts(&waits), expected);
        assert_eq!(describe_wait_counts(&[]), "none");
    }
}
