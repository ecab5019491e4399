//! P4 and P6: what must work while nodes are down, and the state to which a healed cluster converges.

use std::collections::BTreeMap;

use keymend_crypto::THRESHOLD;
use keymend_protocol::api::{KeyState, NodeState};
use keymend_protocol::cluster::Cell;
use keymend_protocol::key::{HeldVersion, Stage};
use keymend_protocol::{KeyId, NodeId};

use super::storage::VersionHistory;
use super::{CheckResult, Checker, is_approved, require};
use crate::Cluster;
use crate::node_set::NodeSet;

impl Checker {
    /// Returns the honest nodes that are running, approved and serving.
    pub(crate) fn list_live_nodes(&self, cluster: &Cluster) -> NodeSet {
        let is_live = |node_id: &NodeId| {
            is_approved(cluster, *node_id)
                && cluster.get_node(*node_id).get_state() == NodeState::Serving
        };
        cluster.list_running_nodes().into_iter().filter(is_live).collect::<NodeSet>()
            - self.byzantine
    }

    /// T3: a node waits for no more than a majority of each of its cells.
    pub(crate) fn check_nodes_serve(&self, cluster: &Cluster) -> CheckResult {
        let running = cluster.list_running_nodes().into_iter();
        let honest = running.filter(|node_id| is_approved(cluster, *node_id)).collect::<NodeSet>()
            - self.byzantine;
        for node_id in (honest - self.list_live_nodes(cluster)).iter() {
            let layouts = cluster.get_cluster_state().get_active_layouts();
            let cells: Vec<_> =
                layouts.filter_map(|placement| placement.find_cell(node_id)).collect();
            let has_majority = |cell: &&Cell| {
                let members =
                    cell.members.iter().map(|member| member.node_id).collect::<NodeSet>() & honest;
                2 * members.len() > cell.members.len()
            };
            require!(
                cells.is_empty() || !cells.iter().all(has_majority),
                "T3",
                "node_id {node_id} does not serve although nodes {honest:?} are running"
            );
        }
        Ok(())
    }

    /// R8: a node that reports a complete recovery has discovered every key that it can repair.
    ///
    /// A Byzantine peer can claim that it has completed its own recovery.
    pub(super) fn check_completion(&self, cluster: &Cluster, node_id: NodeId) -> CheckResult {
        let Some(node) = cluster.find_node(node_id).filter(|_| self.byzantine.is_empty()) else {
            return Ok(());
        };
        let lost = self.keys.iter().filter(|(key_id, key)| {
            key.is_protected()
                && key.unrecovered.contains(node_id)
                && cluster.get_stored_entry(node_id, **key_id).is_none()
        });
        for (key_id, _) in lost {
            let copies = self.list_copies(cluster, *key_id);
            let can_repair = copies.last().is_some_and(|version| {
                version.holders.contains(node_id)
                    && version.settled.len() >= THRESHOLD
                    && node
                        .get_cluster_state()
                        .get_active_layouts()
                        .any(|placement| placement.get_id() == version.id.layout)
            });
            require!(
                !can_repair
                    || !node.report_key(*key_id, None).waits.is_empty()
                    || !node.get_status().recovery.is_complete,
                "R8",
                "node_id {node_id} reports a complete recovery, and has not discovered key_id {key_id}"
            );
        }
        Ok(())
    }

    /// P4: returns the live holders of a version that 3 live, honest holders can sign with.
    pub(crate) fn find_signing_quorum(&self, cluster: &Cluster, key_id: KeyId) -> Option<NodeSet> {
        let live = self.list_live_nodes(cluster);
        let copies = self.list_copies(cluster, key_id);
        let mut signers = copies.iter().rev().map(|version| version.committed & live);
        signers.find(|signers| signers.len() >= THRESHOLD)
    }

    /// V3: returns the `dead` holders that could have the third share of an unconfirmed key.
    pub(crate) fn list_deciding_holders(&self, cluster: &Cluster, dead: NodeSet) -> NodeSet {
        let unconfirmed = self.keys.iter().filter(|(_, key)| !key.is_protected());
        let is_undecided = |history: &&VersionHistory| {
            let has_share = |holder: &NodeId| {
                let entry = cluster.get_stored_entry(*holder, history.record.key_id);
                entry.is_some_and(|entry| entry.find_version(&history.id.digest).is_some())
            };
            (history.holders - dead).iter().filter(has_share).count() == THRESHOLD - 1
        };
        let versions = unconfirmed.flat_map(|(_, key)| key.versions.values()).filter(is_undecided);
        versions.fold(NodeSet::default(), |all, history| all | (history.holders & dead))
    }

    /// V7: returns each key and holder with `allowance` unsettled versions in the newest layout.
    pub(crate) fn list_exhausted_keys(
        &self,
        cluster: &Cluster,
        allowance: usize,
    ) -> BTreeMap<KeyId, NodeId> {
        let newest = cluster.get_cluster_state().get_newest_layout().map(|newest| newest.get_id());
        let is_counted = |held: &&HeldVersion| {
            held.get_stage() == Stage::Committed && Some(held.id.layout) == newest
        };
        let find_holder = |key_id: &KeyId| {
            let is_exhausted = |holder: &NodeId| {
                (cluster.get_stored_entry(*holder, *key_id)).is_some_and(|entry| {
                    entry.versions.iter().filter(is_counted).count() >= allowance
                })
            };
            Some((*key_id, cluster.get_holders(*key_id).into_iter().find(is_exhausted)?))
        };
        self.keys.keys().filter_map(find_holder).collect()
    }

    /// P6: each live holder has the newest settled version of every key with 3 live, honest helpers.
    pub(crate) fn check_repairs_finished(&self, cluster: &Cluster) -> CheckResult {
        let live = self.list_live_nodes(cluster);
        for (key_id, _) in self.keys.iter().filter(|(_, key)| key.is_protected()) {
            let copies = self.list_copies(cluster, *key_id);
            let Some(version) = copies.iter().rfind(|version| !version.settled.is_empty()) else {
                continue;
            };
            let lacking = (version.holders & live) - version.shares;
            let has_moved_on = |holder: NodeId| {
                let entry = cluster.get_stored_entry(holder, *key_id);
                entry.is_some_and(|entry| entry.get_floor() > Some(version.id))
            };
            require!(
                (version.committed & live).len() < THRESHOLD || lacking.iter().all(has_moved_on),
                "P6",
                "nodes {lacking:?} do not repair version {} of key_id {key_id}",
                version.id.number
            );
        }
        Ok(())
    }

    /// P6: nothing is left to do. With `needs_cleanup`, no prepared share remains either.
    pub(crate) fn check_convergence(&self, cluster: &Cluster, needs_cleanup: bool) -> CheckResult {
        for (key_id, _) in self.keys.iter().filter(|(_, key)| key.is_protected()) {
            check_key_convergence(cluster, *key_id, needs_cleanup)?;
        }
        self.check_requests_answered(cluster)?;
        for node_id in cluster.list_running_nodes() {
            let status = cluster.get_node(node_id).get_status();
            let recovery = &status.recovery;
            let is_stored = status.stored_state_digest == cluster.get_cluster_state().get_digest();
            require!(is_stored, "T3", "node_id {node_id} has not stored the newest cluster state");
            require!(
                status.open_session_count == 0,
                "P6",
                "node_id {node_id} has an open session: {:?}",
                status.waits
            );

            require!(
                recovery.is_complete && recovery.pending + recovery.blocked == 0,
                "P6",
                "node_id {node_id} has not completed its recovery: {recovery:?}"
            );
            require!(
                status.keys.awaiting_move == Some(0),
                "P6",
                "node_id {node_id} has keys that await a move"
            );
        }
        let layout_count = cluster.get_cluster_state().get_active_layouts().count();
        require!(
            layout_count == 1,
            "L4",
            "the operators cannot retire {} layouts",
            layout_count - 1
        );
        Ok(())
    }
}

/// The holders in the newest layout have one settled version and report it; nobody else has a share.
pub(crate) fn check_key_convergence(
    cluster: &Cluster,
    key_id: KeyId,
    needs_cleanup: bool,
) -> CheckResult {
    let holders = cluster.get_holders(key_id);
    let mut expected = None;
    for node_id in cluster.list_running_nodes() {
        let report = cluster.get_node(node_id).report_key(key_id, None);
        let versions = report
            .versions
            .iter()
            .filter(|version| needs_cleanup || version.stage > Stage::Prepared);
        let versions: Vec<_> = versions.collect();
        let is_converged = match versions[..] {
            [version] => {
                (version.stage, version.holders, report.state)
                    == (Stage::Settled, holders, KeyState::Recovered)
                    && *expected.get_or_insert(version.id) == version.id
            }
            [] => !holders.contains(&node_id),
            _ => false,
        };
        require!(
            is_converged,
            "P6",
            "key_id {key_id} has not converged on node_id {node_id}: {:?} with versions {:?}",
            report.state,
            versions
                .iter()
                .map(|version| (version.id.layout.number, version.id.number, version.stage))
                .collect::<Vec<_>>()
        );
    }
    Ok(())
}
