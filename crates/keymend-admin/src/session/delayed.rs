//! T10: the check of the changes that an earlier command has left in a lock or in the cluster file.
//!
//! They get the checks of a submission, since other changes and faults may have passed them.

use std::collections::{BTreeMap, BTreeSet};

use keymend_types::cluster::{Change, ClusterState, KeyStatus, Record, SignedChange};
use keymend_types::{ChangeDigest, KeyId};

use super::Session;
use crate::checks::fencing::list_fenced_nodes;
use crate::checks::outranked::exclude_outranked_records;
use crate::checks::schedule::{exclude_cancelled_destructions, list_schedules};
use crate::checks::{Predecessors, Route, plan_routed_change};
use crate::{Error, Overrides, Refusal, Result, get_unix_time_ms};

/// What the present command was asked to do.
#[derive(Clone, Copy)]
pub(super) enum Intent<'a> {
    /// To deliver the cluster file.
    Sync,
    /// T12: to deliver the cluster file without a commit, while no quorum of nodes serves.
    ForcedSync,
    /// To submit this change.
    Change(&'a Change),
    /// Neither of these.
    Other,
}

impl<'a> Intent<'a> {
    fn get_change(self) -> Option<&'a Change> {
        if let Self::Change(own) = self { Some(own) } else { None }
    }

    /// P10: fails if this command was not asked to destroy all of `key_ids`. An erasure cannot be
    /// undone, and neither a lock nor a cluster file shows whether a cancellation has followed it.
    fn check_destructions(self, key_ids: impl Iterator<Item = KeyId>) -> Result<(), Refusal> {
        let key_ids = self.list_unrequested_keys(key_ids);
        ensure!(key_ids.is_empty(), Refusal::UnrequestedDestruction { key_ids });
        Ok(())
    }

    /// Returns those of `key_ids` that this command was not asked to destroy.
    pub(super) fn list_unrequested_keys(self, key_ids: impl Iterator<Item = KeyId>) -> Vec<KeyId> {
        let requested =
            BTreeSet::from_iter(self.get_change().into_iter().flat_map(list_destroyed_keys));
        key_ids.filter(|key_id| !requested.contains(key_id)).collect()
    }
}

/// Returns the keys that are destroyed in `next`, and not in `state`.
pub(super) fn list_new_destructions(
    state: &ClusterState,
    next: &ClusterState,
) -> impl Iterator<Item = KeyId> {
    next.get_key_statuses().keys().copied().filter(|key_id| {
        next.get_key_status(key_id) == KeyStatus::Destroyed
            && state.get_key_status(key_id) != KeyStatus::Destroyed
    })
}

pub(super) fn list_destroyed_keys(change: &Change) -> impl Iterator<Item = KeyId> {
    change.get_records().iter().filter_map(|record| match record {
        Record::KeyStatus(key) if key.status == KeyStatus::Destroyed => Some(key.key_id),
        _ => None,
    })
}

impl Session {
    /// Checks those of `changes` that `predecessors` lack, and adds the ones that pass to those.
    /// Returns the error of each other one.
    ///
    /// T13: restrictions come first, so that each outdates the grants that were made without it.
    pub(super) async fn check_delayed_changes(
        &self,
        predecessors: &mut Predecessors,
        changes: &[SignedChange],
        select_route: impl Fn(&ChangeDigest, &Change) -> Route,
        intent: Intent<'_>,
    ) -> BTreeMap<ChangeDigest, Error> {
        let (mut pending, mut errors) = (Vec::new(), BTreeMap::new());
        for signed in changes {
            let digest = signed.compute_digest();
            match signed.parse_body() {
                _ if predecessors.state.get_changes().contains_key(&digest) => {}
                Ok(change) => pending.push((signed, change)),
                Err(error) => drop(errors.insert(digest, error.into())),
            }
        }
        pending.sort_by_key(|(signed, change)| {
            (!change.is_restriction(), signed.submission.map(|signature| signature.submitted_at_ms))
        });
        // The times only save passes: a change that precedes its predecessor is checked again.
        loop {
            let (pending_count, mut failed) = (pending.len(), Vec::new());
            for (signed, change) in pending {
                let digest = signed.compute_digest();
                let route = select_route(&digest, &change);
                match self.add_delayed_change(predecessors, signed, &change, route, intent).await {
                    Ok(()) => drop(errors.remove(&digest)),
                    Err(error) => {
                        errors.insert(digest, error);
                        failed.push((signed, change));
                    }
                }
            }
            if failed.len() == pending_count {
                return errors;
            }
            pending = failed;
        }
    }

    /// Checks `signed`, whose body is `change`, and adds it to `predecessors`.
    async fn add_delayed_change(
        &self,
        predecessors: &mut Predecessors,
        signed: &SignedChange,
        change: &Change,
        route: Route,
        intent: Intent<'_>,
    ) -> Result<()> {
        // A lost entry's destruction can be cancelled by a later entry of the same delivery.
        // T12: a node with a log takes a forced one only from its own cluster file.
        let is_forced = matches!(intent, Intent::ForcedSync)
            && route == (Route::ClusterFile { was_committed: false })
            && !predecessors.state.get_log_heads().is_empty();
        if route == Route::Lock {
            let effective = exclude_cancelled_destructions(change, &predecessors.state);
            intent.check_destructions(list_destroyed_keys(&effective))?;
        } else if !matches!(route, Route::LostEntry { .. }) && !is_forced {
            intent.check_destructions(list_destroyed_keys(change))?;
        }
        let mut snapshot = self.create_snapshot();
        self.add_share_risk(&mut snapshot, predecessors.fencings.iter().chain([change])).await;
        if list_schedules(change).next().is_some() {
            snapshot.node_time_ms = self.fetch_node_time_ms().await;
        }
        let fence_running = self.may_fence_running(change, intent);
        let overrides = Overrides { fence_running, skip_host_check: true, ..Overrides::default() };
        let plan_change = |snapshot: &_| {
            let (own_change, now_ms) = (intent.get_change(), get_unix_time_ms());
            plan_routed_change(snapshot, predecessors, signed, route, own_change, overrides, now_ms)
        };
        let mut checked = plan_change(&snapshot)?;
        self.check_ancestry(signed, change, route, &predecessors.state)?;
        let is_fencing = !list_fenced_nodes(change.get_records(), &snapshot.state).is_empty();
        if is_fencing {
            self.announce_fencing(&mut snapshot, signed, change).await?;
            checked = plan_change(&snapshot)?;
        }
        let mut state = predecessors.state.clone();
        let refusal = state.merge_changes(std::slice::from_ref(signed)).refused.pop();
        // T6: a rotation can omit a cancellation.
        if matches!(change, Change::Rotation { .. }) && !matches!(route, Route::LostEntry { .. }) {
            intent.check_destructions(list_new_destructions(&predecessors.state, &state))?;
        }
        // The voters have verified the changes of an entry, which can list omitted ones (T14).
        if matches!(route, Route::ClusterFile { .. }) {
            refusal.map_or(Ok(()), |(_, error)| Err(error))?;
            // T13: entry 0 orders none of its changes, so such a restriction would never be in force.
            let is_outranked = change.is_restriction()
                && state.get_log_heads().is_empty()
                && !change.get_records().iter().all(|record| state.is_record_in_force(record));
            ensure!(!is_outranked, Refusal::OutrankedRestriction);
        }
        checked.accepted_risks.iter().for_each(|risk| self.report_warning(risk));
        predecessors.state = state;
        predecessors.fencings.extend(is_fencing.then(|| change.clone()));
        Ok(())
    }

    /// Returns the route of the change `digest` of the cluster file, if it needs a new entry.
    pub(super) fn select_file_route(&self, digest: &ChangeDigest) -> Route {
        let was_committed = self.ancestry.as_ref().is_some_and(|file| file.is_committed(digest));
        Route::ClusterFile { was_committed }
    }

    /// P10: fails if `signed`, whose body is `change`, would replace a record of `state` that its
    /// approvers did not know.
    fn check_ancestry(
        &self,
        signed: &SignedChange,
        change: &Change,
        route: Route,
        state: &ClusterState,
    ) -> Result<(), Refusal> {
        let follows_state = matches!(route, Route::Lock | Route::LostEntry { has_diverged: false });
        let ancestry =
            self.ancestry.as_ref().filter(|_| !follows_state && !change.is_restriction());
        let Some(ancestry) = ancestry else { return Ok(()) };
        let effective = match route {
            Route::ClusterFile { was_committed: false } => change.clone(),
            _ => exclude_outranked_records(change, state),
        };
        let unknown = ancestry.find_unknown_change(signed, effective.get_records(), state);
        unknown.map_or(Ok(()), |digest| Err(Refusal::ConcurrentChange { digest }))
    }

    /// T8: returns whether this command has `--fence-running` for each node that `change` fences.
    fn may_fence_running(&self, change: &Change, intent: Intent<'_>) -> bool {
        let (records, state) = (change.get_records(), self.get_state());
        let is_waived = |node_id| match intent {
            Intent::Change(own) => list_fenced_nodes(own.get_records(), &state).contains(node_id),
            _ => true,
        };
        let node_ids = list_fenced_nodes(records, &state);
        node_ids.iter().all(|node_id| self.overrides.fence_running && is_waived(node_id))
    }
}
