//! T10: a change that only the cluster file has may have waited there while others passed it.

use std::collections::BTreeMap;

use keymend_client::Client;
use keymend_types::ChangeDigest;
use keymend_types::cluster::{Change, ClusterState, SignedChange};

use super::Session;
use crate::checks::fencing::{check_concurrent_fencings, check_fencing};
use crate::checks::preconditions::check_expiry;
use crate::checks::retirement::check_against_nodes;
use crate::cluster_status::ClusterStatus;
use crate::text::format_error;
use crate::{Refusal, Result, get_unix_time_ms};

/// The changes of the cluster file that must not be delivered, each with the reason.
#[derive(Default)]
pub struct WithheldChanges(BTreeMap<ChangeDigest, String>);

impl WithheldChanges {
    /// Fails if there is any.
    pub fn require_none(&self) -> Result<()> {
        if self.0.is_empty() {
            return Ok(());
        }
        Err(Refusal::WithheldChanges { reasons: self.describe_reasons() }.into())
    }

    /// Names each change with its reason.
    pub fn describe_reasons(&self) -> String {
        let reasons = self.0.iter().map(|(digest, reason)| format!("Change {digest}: {reason}"));
        reasons.collect::<Vec<_>>().join(". ")
    }

    /// Returns `state` without these changes and those that need them, unless there are none.
    pub fn exclude_from(&self, state: &ClusterState) -> Option<ClusterState> {
        (!self.0.is_empty()).then(|| {
            let changes = state.get_changes().iter();
            let kept = changes.filter(|(digest, _)| !self.0.contains_key(digest));
            let mut reduced = copy_genesis(state);
            reduced.merge_changes(&Vec::from_iter(kept.map(|(_, signed)| signed.clone())));
            reduced
        })
    }
}

/// Returns the state of the new cluster.
pub fn copy_genesis(state: &ClusterState) -> ClusterState {
    let genesis = state.get_changes()[&state.get_operator_chain()[0]].clone();
    ClusterState::from_changes(state.get_cluster_id(), &[genesis]).expect("it was verified before")
}

impl Session {
    /// Repeats the checks of expiry, L4 and T8 for each change that no reachable node has.
    pub async fn find_withheld_changes(&self) -> WithheldChanges {
        let mut withheld = WithheldChanges::default();
        let Some(nodes) = self.open_node_session().await else { return withheld };
        let mut delivered = Vec::new();
        for (digest, signed) in self.initial_state.get_changes() {
            if !nodes.get_state().get_changes().contains_key(digest) {
                match nodes.check_undelivered_change(signed, &delivered).await {
                    Ok(()) => delivered.extend(signed.parse_body()),
                    Err(error) => drop(withheld.0.insert(*digest, format_error(&error))),
                }
            }
        }
        withheld
    }

    /// Returns a session with only the nodes' changes, unless they have all of the cluster file's.
    async fn open_node_session(&self) -> Option<Self> {
        let ClusterStatus { statuses, downloads, .. } = self.get_cluster_status()?;
        let own_digest = self.initial_state.get_digest();
        if statuses.values().any(|status| status.stored_state_digest == own_digest) {
            return None;
        }
        let mut state = copy_genesis(&self.initial_state);
        state.merge_changes(&downloads.changes);
        if state.get_digest() == own_digest {
            return None;
        }
        let client = Client::new(state, None, self.options.client_options.clone());
        let cluster_status = ClusterStatus::fetch_status(&client).await;
        Some(Self::new(client, self.options.clone(), Some(cluster_status)))
    }

    /// Checks `signed`, which would reach the nodes together with `delivered`.
    async fn check_undelivered_change(
        &self,
        signed: &SignedChange,
        delivered: &[Change],
    ) -> Result<()> {
        let change = signed.parse_body()?;
        if change.is_restriction() {
            return Ok(());
        }
        check_expiry(signed, get_unix_time_ms())?;
        let mut snapshot = self.create_snapshot();
        check_against_nodes(&change, &snapshot.state, self.get_cluster_status())?;
        self.add_share_risk(&mut snapshot, delivered.iter().chain([&change])).await;
        let risk = check_fencing(&snapshot, &change, delivered)?;
        self.announce_fencing(&mut snapshot, signed, &change).await?;
        let risks = risk.into_iter().chain(check_concurrent_fencings(&snapshot, &change)?);
        risks.for_each(|risk| self.report_warning(risk));
        Ok(())
    }
}
