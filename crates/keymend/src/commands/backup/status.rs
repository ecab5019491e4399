//! `keymend backup status`. Only the archive can tell what it covers, so no node reports this.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Args;
use keymend_admin::get_unix_time_ms;
use keymend_api::{WriteMode, write_file};
use keymend_types::cluster::{ClusterState, FreezeTarget, KeyStatus, PolicyScope};
use keymend_types::key::KeyDetails;
use keymend_types::transfer::RecoverySet;
use keymend_types::{KeyId, Namespace};
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use serde::Serialize;

use super::archive::ArchiveArguments;
use super::coverage::Coverage;
use super::node_state::fetch_node_state;
use super::restore::load_old_state;
use super::target::Restrictions;
use crate::context::Context;
use crate::failure::Failure;
use crate::key_listing::list_keys;
use crate::output::{format_fields, format_list};

#[derive(Debug, Args)]
pub struct Arguments {
    #[command(flatten)]
    archive: ArchiveArguments,
    /// Count only the keys of this namespace
    #[arg(long)]
    namespace: Option<Namespace>,
    /// Also write the counts as Prometheus metrics, for the node exporter's textfile collector
    #[arg(long, value_name = "FILE")]
    metrics_file: Option<PathBuf>,
}

#[derive(Default, Serialize)]
struct Report {
    key_count: usize,
    /// Includes the keys that are not archived.
    unverified_count: usize,
    unarchived_key_ids: Vec<KeyId>,
    damaged_segment_count: usize,
    /// What a restore would lack, besides the keys that were never exported.
    gaps: Vec<String>,
    /// Whether the archive's recovery set has ended, so that its keys may have been destroyed.
    is_replaced: bool,
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (archive, client) = (self.archive.open_archive()?, context.create_client()?);
        let state = fetch_node_state(&client).await?;
        let (archived_state, archived_id) = (archive.load_state()?, archive.header.cluster_id);
        let message = format!("the archive belongs to another cluster, cluster_id {archived_id}");
        ensure!(archived_id == state.get_cluster_id(), Failure::Refused(message));
        let current_id = state.get_recovery_set().map(RecoverySet::compute_id);
        let is_replaced = current_id != Some(archive.header.recovery_set_id);
        let coverage = Coverage::read_archive(&archive, &archived_state, context.output)?;
        let mut gaps = coverage.list_gaps();
        gaps.extend(load_old_state(&archive, &state).err().map(|error| error.to_string()));
        gaps.extend(describe_missing_restrictions(&coverage, &archived_state, &state));
        let mut report = Report {
            is_replaced,
            gaps,
            damaged_segment_count: coverage.damaged_segment_count,
            ..Report::default()
        };
        let count_page = |keys: Vec<KeyDetails>| {
            for key_id in keys.iter().map(|key| key.record.key_id) {
                report.key_count += 1;
                report.unverified_count += usize::from(!coverage.is_verified(&key_id));
                report
                    .unarchived_key_ids
                    .extend((!coverage.is_archived(&key_id)).then_some(key_id));
            }
            Ok(true)
        };
        list_keys(&client, self.namespace, count_page).await?;
        let unarchived = &report.unarchived_key_ids;
        let counts = [
            ("keys", "The cluster's keys", report.key_count),
            ("unarchived_keys", "The keys that the archive lacks", unarchived.len()),
            (
                "unverified_keys",
                "The keys that lack the receipts of all 5 custodians",
                report.unverified_count,
            ),
            ("damaged_segments", "The archive's unreadable files", report.damaged_segment_count),
            (
                "gaps",
                "The exported keys and restrictions that a restore would lack",
                report.gaps.len(),
            ),
            ("replaced", "1 if the archive's recovery set has ended", is_replaced.into()),
        ];
        if let Some(path) = &self.metrics_file {
            let time = (
                "checked_timestamp_seconds",
                "The time of this check",
                (get_unix_time_ms() / 1000) as usize,
            );
            let (mut registry, mut text) = (Registry::with_prefix("keymend_backup"), String::new());
            for (name, help, count) in counts.into_iter().chain([time]) {
                registry.register(name, help, ConstGauge::new(count as i64));
            }
            prometheus_client::encoding::text::encode(&mut text, &registry)?;
            write_file(path, &[text.as_bytes()], WriteMode::ReplacePublic)?;
        }
        let fields = counts.map(|(name, _, count)| (name, count.to_string()));
        context.output.print_result(&report, format_fields(fields))?;
        let message = format!("no backup covers the key IDs {}", format_list(unarchived));
        ensure!(unarchived.is_empty(), Failure::Refused(message));
        let message = "the archive's recovery set is no longer the cluster's";
        ensure!(!is_replaced, Failure::Refused(message.into()));
        let message = format!("the archive has gaps: {}", format_list(&report.gaps));
        ensure!(report.gaps.is_empty(), Failure::Refused(message));
        Ok(())
    }
}

/// P10: names the archived keys that a new cluster would restrict less than `state` does.
fn describe_missing_restrictions(
    coverage: &Coverage,
    archived_state: &ClusterState,
    state: &ClusterState,
) -> Option<String> {
    let states = [archived_state, state].map(|state| (state, state.list_restore_holds()));
    let is_outdated = |&(ref key_id, namespace): &(KeyId, Namespace)| {
        let [archived, current] = states.each_ref().map(|(state, holds)| {
            let mut restrictions = Restrictions::default();
            restrictions.add_keys(state, holds, [*key_id]);
            let targets = [FreezeTarget::Cluster, FreezeTarget::Namespace(namespace)];
            restrictions.is_stopped |=
                targets.iter().any(|target| state.find_freeze(*target).is_some());
            (state.get_key_status(key_id) == KeyStatus::Destroyed, restrictions)
        });
        let [archived_policies, policies] = [archived_state, state]
            .map(|state| state.get_policies(PolicyScope::Namespace(namespace)));
        archived.0 != current.0
            || policies.iter().any(|policy| !archived_policies.contains(policy))
            || (current.1.is_stopped && !archived.1.is_stopped)
            || current.1.policies.iter().any(|policy| !archived.1.policies.contains(policy))
    };
    let key_ids: Vec<_> =
        coverage.list_keys().filter(is_outdated).map(|(key_id, _)| key_id).collect();
    (!key_ids.is_empty()).then(|| {
        format!(
            "its cluster.json is outdated for the status, freeze or policy of the key IDs {}; run \
             `keymend backup export`",
            format_list(key_ids)
        )
    })
}
