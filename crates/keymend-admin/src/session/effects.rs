//! Success means in force: the effect of a submitted change in the state that the nodes then have,
//! and the changes of the cluster file that a rotation has left without effect (P10, T6).

use keymend_api::ClusterFile;
use keymend_types::ChangeDigest;
use keymend_types::cluster::{Change, Record};

use super::Session;
use super::delivery::Delivery;
use crate::checks::rotation::is_adoption;
use crate::cluster_status::ClusterStatus;
use crate::description::{describe_record, quote_change};
use crate::{Refusal, Result};

impl Session {
    /// Merges the states of the nodes that took the `delivery` of `change`, which has `digest`, and
    /// fails unless each of its records is in force there.
    pub(super) async fn check_effects(
        &self,
        digest: ChangeDigest,
        change: &Change,
        delivery: &Delivery,
    ) -> Result<()> {
        let has_stored = |node_id| delivery.stored.contains(&node_id);
        let downloads = ClusterStatus::fetch_selected(&self.client, has_stored).await.downloads;
        let state = self.get_state();
        ensure!(
            state.get_changes().contains_key(&digest),
            Refusal::OmittedByRotation { digest, rotation: state.get_operator_link() }
        );
        let Change::Records { records, .. } = change else { return downloads.check_complete() };
        // Some nodes may enforce an omitted change, and others not.
        let states = [state.replace_omissions([]), downloads.add_omissions(&state)];
        let ineffective = records
            .iter()
            .filter(|record| !states.iter().all(|state| state.is_record_in_force(record)));
        let effects: Vec<_> =
            ineffective.map(|record| describe_record(record, &state).join(" ")).collect();
        if !effects.is_empty() {
            let refusal = Refusal::OverriddenChange { digest, effects };
            // An adoption restores a change to its rank in the history, so later ones may replace it.
            ensure!(is_adoption(change), refusal);
            self.report_warning(refusal);
        }
        downloads.check_complete()
    }

    /// Fails if a rotation has omitted changes of the cluster file that no reachable node enforces,
    /// except those that `decision` adopts or lifts.
    pub fn check_dropped_changes(&self, decision: Option<&Change>) -> Result<()> {
        let (Some(path), Some(_)) = (&self.options.cluster_file, &self.cluster_status) else {
            return Ok(());
        };
        let (state, enforced) = (self.get_state(), self.get_restricted_state());
        let mut changes = ClusterFile::load_omitted_changes(path)?;
        changes.extend(state.list_omitted_changes().map(|(_, signed)| signed.clone()));
        let records = decision.map(Change::get_records).unwrap_or_default();
        let mut descriptions = Vec::new();
        for (digest, signed) in state.replace_omissions(&changes).list_omitted_changes() {
            if !enforced.list_omitted_changes().any(|(other, _)| other == digest)
                && !records.contains(&Record::Adopt(digest))
                && !records.contains(&signed.propose_lift())
            {
                let effects = quote_change(signed, &state).join("\n");
                descriptions.push(format!("Change {digest}\n{effects}\n"));
            }
        }
        if descriptions.is_empty() {
            return Ok(());
        }
        Err(Refusal::DroppedChanges { descriptions, path: path.clone() }.into())
    }
}
