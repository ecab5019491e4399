//! Success means in force: the effect of a submitted change in the state that the nodes then have,
//! and the changes of the cluster file that a rotation has left without effect (P10, T6).

use std::collections::BTreeMap;

use keymend_api::ClusterFile;
use keymend_crypto::THRESHOLD;
use keymend_types::ChangeDigest;
use keymend_types::cluster::{Change, ClusterState, KeyStatus, Record, SignedChange};

use super::Session;
use super::delivery::Delivery;
use super::submission::names_node;
use crate::checks::rotation::is_adoption;
use crate::cluster_status::{ClusterStatus, get_live_node};
use crate::description::{describe_record, quote_change};
use crate::{Error, Refusal, Result};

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
        let ClusterStatus { statuses, downloads, .. } =
            ClusterStatus::fetch_selected(&self.client, has_stored).await;
        let state = self.get_state();
        // A node that the change replaces, moves or removes need not answer.
        let expected_count = (delivery.stored.iter())
            .filter(|id| !names_node(change, **id) && get_live_node(&state, **id).is_ok())
            .count();
        let check_complete = || {
            let answer_count = statuses.len();
            ensure!(
                answer_count >= expected_count.min(THRESHOLD),
                Error::Incomplete(format!(
                    "only {answer_count} nodes answered after the delivery, so a concurrent change may \
                     override this one; see `keymend cluster history`"
                ))
            );
            downloads.check_complete()
        };
        ensure!(
            state.get_changes().contains_key(&digest),
            Refusal::OmittedByRotation { digest, rotation: state.get_operator_link() }
        );
        let Change::Records { records, .. } = change else { return check_complete() };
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
        self.confirm_cancellations(change, &delivery.stored).await?;
        check_complete()
    }

    /// T13: entry 0 orders none of its changes. So this fails if `previous` has no log, and has a
    /// restriction that is not in force although it was submitted after every grant of its subject.
    pub(super) fn check_early_restrictions(&self, previous: &ClusterState) -> Result<()> {
        if !previous.get_log_heads().is_empty() || self.cluster_status.is_none() {
            return Ok(());
        }
        let (state, mut latest) = (self.get_state(), BTreeMap::new());
        let mut changes = Vec::from_iter(state.get_changes());
        let get_time_ms = |signed: &SignedChange| signed.submission.map(|own| own.submitted_at_ms);
        changes.retain(|(_, signed)| get_time_ms(signed).is_some());
        changes.sort_by_key(|(_, signed)| get_time_ms(signed));
        for (digest, signed) in changes {
            for record in signed.parse_body().iter().flat_map(Change::get_records) {
                let (subject, is_restriction) = match record {
                    Record::Client(client) => (Ok(client.public_key), client.grants.is_empty()),
                    Record::KeyStatus(key) => (Err(key.key_id), key.status == KeyStatus::Disabled),
                    _ => continue,
                };
                latest.insert(subject, is_restriction.then(|| (*digest, record.clone())));
            }
        }
        match latest.into_values().flatten().find(|(_, record)| !state.is_record_in_force(record)) {
            Some((digest, record)) => {
                let effects = vec![describe_record(&record, &state).join(" ")];
                Err(Refusal::OverriddenChange { digest, effects }.into())
            }
            None => Ok(()),
        }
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
