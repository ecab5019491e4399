//! T12: the delivery of the rotations, prohibitions and cancellations that follow a withheld entry.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use keymend_types::ChangeDigest;
use keymend_types::cluster::{Change, ExcerptKind, SignedChange};

use super::Session;
use super::delayed::{Intent, list_new_destructions};
use super::entries::{has_diverged, list_overridden_entries};
use super::withheld::FileChanges;
use crate::checks::{Predecessors, Route};

impl Session {
    /// Sends the nodes what they may take from the entries that `file_changes` withholds. Returns
    /// whether a node has stored that.
    pub(super) async fn deliver_excerpt(&self, file_changes: &FileChanges) -> bool {
        let nodes = file_changes.node_session.as_ref();
        let Some(nodes) = nodes.filter(|_| !file_changes.withheld.is_empty()) else { return false };
        let digests = self.check_excerpt(nodes).await;
        if digests.is_empty() {
            return false;
        }
        nodes.deliver_state(None).await;
        let statuses = nodes.cluster_status.iter().flat_map(|status| &status.statuses);
        let uploads = statuses.map(|(node_id, status)| {
            nodes.client.upload_excerpt(*node_id, &self.initial_state, &status.log_heads, &digests)
        });
        // The rest of the synchronization reports what a node still lacks.
        join_all(uploads).await.iter().any(Result::is_ok)
    }

    /// Returns the changes of the excerpt that pass the checks of a lost entry against `nodes`, or none
    /// unless one of them needs its certificate. Those that only some nodes have are included.
    pub(super) async fn check_excerpt(&self, nodes: &Self) -> Vec<ChangeDigest> {
        let (state, node_state) = (&self.initial_state, nodes.get_state());
        // The operators have abandoned an overridden entry, and a locked one has never taken effect.
        let entries = &list_overridden_entries(&node_state) | &nodes.list_locked_entries();
        let entries = entries.iter().filter_map(|digest| state.get_log_entry(digest));
        let abandoned: BTreeSet<_> =
            entries.flat_map(SignedChange::parse_entry).flat_map(|entry| entry.changes).collect();
        let mut candidates = Vec::new();
        for (digest, signed) in state.get_changes() {
            let Ok(change) = signed.parse_body() else { continue };
            if let Some(kind) = change.find_excerpt_kind()
                && !node_state.is_committed(digest)
                && ((state.is_committed(digest) && !abandoned.contains(digest))
                    || change.is_restriction())
            {
                let link_index = state.get_operator_chain().iter().position(|link| link == digest);
                candidates.push(((kind != ExcerptKind::Rotation, link_index), signed));
            }
        }
        // Each rotation decides which of the later changes are valid, so it is checked alone.
        candidates.sort_by_key(|(position, _)| *position);
        let route = Route::LostEntry { has_diverged: has_diverged(state, &node_state) };
        let mut predecessors = Predecessors::new(&node_state);
        for group in candidates.chunk_by(|(first, _), (second, _)| first == second) {
            let changes = Vec::from_iter(group.iter().map(|(_, signed)| (*signed).clone()));
            let select_route = |_: &ChangeDigest, _: &Change| route;
            let mut extended = predecessors.clone();
            nodes.check_delayed_changes(&mut extended, &changes, select_route, Intent::Other).await;
            // P10: a rotation can omit a cancellation.
            if list_new_destructions(&node_state, &extended.state).next().is_none() {
                predecessors = extended;
            }
        }
        let mut passed = Vec::from_iter(candidates.into_iter().map(|(_, signed)| signed));
        passed.retain(|signed| {
            predecessors.state.get_changes().contains_key(&signed.compute_digest())
        });
        let is_restriction = |signed: &&SignedChange| {
            signed.parse_body().is_ok_and(|change| change.is_restriction())
        };
        if passed.iter().all(is_restriction) {
            return Vec::new();
        }
        passed.into_iter().map(SignedChange::compute_digest).collect()
    }
}
