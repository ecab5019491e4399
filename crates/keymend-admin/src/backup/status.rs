//! Which keys an archive covers. Only the archive can tell, so no node reports this.

use anyhow::{Result, ensure};
use keymend_types::cluster::{ClusterState, FreezeTarget, KeyStatus, PolicyScope};
use keymend_types::key::KeyDetails;
use keymend_types::transfer::RecoverySet;
use keymend_types::{KeyId, Namespace};
use serde::Serialize;

use super::archive::Archive;
use super::coverage::Coverage;
use super::node_state::fetch_node_state;
use super::restore::load_old_state;
use super::target::Restrictions;
use crate::key_listing::list_keys;
use crate::text::format_list;
use crate::{Observer, Outcome, Refusal};
use keymend_client::Client;

/// The result of [`check_coverage`].
#[derive(Default, Serialize)]
pub struct CoverageReport {
    /// The cluster's keys.
    pub key_count: usize,
    /// The keys that lack the receipts of all 5 custodians. It includes those that are not archived.
    pub unverified_count: usize,
    /// The keys that the archive lacks.
    pub unarchived_key_ids: Vec<KeyId>,
    /// The unreadable segments.
    pub damaged_segment_count: usize,
    /// What a restore would lack, besides the keys that were never exported.
    pub gaps: Vec<String>,
    /// Whether the archive's recovery set has ended, so that its keys may have been destroyed.
    pub is_replaced: bool,
}

/// Compares `archive` with the cluster's keys in `namespace`, or in all namespaces.
pub async fn check_coverage(
    client: &Client,
    archive: &Archive,
    namespace: Option<Namespace>,
    observer: &dyn Observer,
) -> Result<Outcome<CoverageReport>> {
    let state = fetch_node_state(client).await?;
    let (archived_state, archived_id) = (archive.load_state()?, archive.header.cluster_id);
    let message = format!("the archive belongs to another cluster, cluster_id {archived_id}");
    ensure!(archived_id == state.get_cluster_id(), Refusal::Job(message));
    let current_id = state.get_recovery_set().map(RecoverySet::compute_id);
    let is_replaced = current_id != Some(archive.header.recovery_set_id);
    let coverage = Coverage::read_archive(archive, &archived_state, observer)?;
    let mut gaps = coverage.list_gaps();
    gaps.extend(load_old_state(archive, &state).err().map(|error| error.to_string()));
    gaps.extend(describe_missing_restrictions(&coverage, &archived_state, &state));
    let mut report = CoverageReport {
        is_replaced,
        gaps,
        damaged_segment_count: coverage.damaged_segment_count,
        ..CoverageReport::default()
    };
    let mut count_key = |key_id: KeyId| {
        report.key_count += 1;
        report.unverified_count += usize::from(!coverage.is_verified(&key_id));
        report.unarchived_key_ids.extend((!coverage.is_archived(&key_id)).then_some(key_id));
    };
    let count_page = |keys: Vec<KeyDetails>| {
        keys.iter().for_each(|key| count_key(key.record.key_id));
        Ok(true)
    };
    list_keys(client, namespace, count_page).await?.into_iter().for_each(count_key);
    Ok(Outcome { result: require_coverage(&report), report })
}

fn require_coverage(report: &CoverageReport) -> Result<()> {
    let unarchived = &report.unarchived_key_ids;
    let message = format!("no backup covers the key IDs {}", format_list(unarchived));
    ensure!(unarchived.is_empty(), Refusal::Job(message));
    let message = "the archive's recovery set is no longer the cluster's";
    ensure!(!report.is_replaced, Refusal::Job(message.into()));
    let message = format!("the archive has gaps: {}", format_list(&report.gaps));
    ensure!(report.gaps.is_empty(), Refusal::Job(message));
    Ok(())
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
            (state.get_key_status(key_id) == KeyStatus::Destroyed, restrictions)
        });
        let [archived_policies, policies] = [archived_state, state]
            .map(|state| state.get_policies(PolicyScope::Namespace(namespace)));
        // A freeze of the new cluster replaces a wide one, so that cannot stand for another restriction.
        let lacks_freeze = |target| {
            state.find_freeze(target).is_some() && archived_state.find_freeze(target).is_none()
        };
        let needs_stop = current.1.is_stopped
            || lacks_freeze(FreezeTarget::Cluster)
            || lacks_freeze(FreezeTarget::Namespace(namespace));
        archived.0 != current.0
            || policies.iter().any(|policy| !archived_policies.contains(policy))
            || (needs_stop && !archived.1.is_stopped)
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
