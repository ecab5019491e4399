//! L4: when the operators may retire a layout.

use std::collections::{BTreeMap, BTreeSet};

use keymend_crypto::{HOLDER_COUNT, THRESHOLD};

use super::{
    Cell, ClusterState, LayoutId, Member, Placement, Record, RetirementTarget, count_placeable,
};
use crate::api::{NodeState, NodeStatus, PeerStatus, WaitReason};
use crate::{KeyId, NodeId};

impl ClusterState {
    /// S7: returns the holders that could still have 3 shares of `key_id` in a retired layout, since
    /// they are neither removed nor `absent`.
    pub fn list_possible_former_holders(
        &self,
        key_id: &KeyId,
        absent: &BTreeSet<NodeId>,
    ) -> BTreeSet<NodeId> {
        let may_hold = |holder: &NodeId| !absent.contains(holder) && !self.is_removed(*holder);
        self.get_retired_layouts()
            .map(|placement| placement.select_holders(key_id.get_seed()))
            .map(|holders| holders.into_iter().filter(may_hold).collect::<Vec<_>>())
            .filter(|holders| holders.len() >= THRESHOLD)
            .flatten()
            .collect()
    }

    /// L2: returns, for each retirement of `layout_id` or a later layout, the layouts against which the
    /// nodes may have counted their keys for it. That is one layout, unless two share a number.
    ///
    /// A retirement names every active layout but the newest, so it implies which one that was.
    pub fn list_retirement_targets(
        &self,
        layout_id: LayoutId,
    ) -> impl Iterator<Item = Vec<&Placement>> {
        let list_targets = |bound: &LayoutId| {
            (self.records.layouts.range(bound..))
                .take_while(|(id, _)| id.number - bound.number <= 1)
                .filter_map(|(id, placement)| (id != bound).then_some(placement.as_ref()))
                .collect::<Vec<_>>()
        };
        let bounds = self.records.retirement_bounds.range(layout_id..);
        bounds.map(list_targets).filter(|targets| !targets.is_empty())
    }

    /// Returns the records that retire every layout but the newest.
    pub fn propose_retirement(&self) -> Vec<Record> {
        let mut active_ids = self.get_active_layouts().map(|layout| layout.get_id());
        let (newest_id, mut layout_ids) = (active_ids.next(), Vec::from_iter(active_ids));
        let Some((target, &highest)) = newest_id.zip(layout_ids.first()) else { return Vec::new() };
        // L2: the counts also cover the retired layouts above one that has arrived late.
        let retired =
            self.get_retired_layouts().map(|layout| layout.get_id()).fold(highest, Ord::max);
        layout_ids.extend((retired > highest).then_some(retired));
        let target = Record::RetirementTarget(RetirementTarget { retired, target });
        layout_ids.into_iter().map(Record::RetireLayout).chain([target]).collect()
    }

    /// L2: returns the records of the change that adds `layout`. A node can receive that change
    /// without the earlier ones, so it repeats the targets of their retirements.
    pub fn attach_retirements(&self, layout: Record) -> Vec<Record> {
        let targets = self.get_retirement_targets().iter().copied().map(Record::RetirementTarget);
        [layout].into_iter().chain(targets).collect()
    }

    /// Returns the targets that retirements have named. This state may lack their layouts.
    pub fn get_retirement_targets(&self) -> &BTreeSet<RetirementTarget> {
        &self.records.retirement_targets
    }

    /// V1: returns whether the drained node `node_id` counts keys whether or not they have moved, because
    /// it can erase no share: its writes fail, or it has no link to a new holder that answers.
    /// Its count is then no evidence, like that of a stopped node, unless a key is known to be lost.
    pub fn is_count_stuck(&self, node_id: NodeId, statuses: &BTreeMap<NodeId, NodeStatus>) -> bool {
        let (Some(status), Some(newest)) = (statuses.get(&node_id), self.get_newest_layout())
        else {
            return false;
        };
        let is_cut_off = |peer: &PeerStatus| {
            !peer.is_responsive
                && newest.find_cell(peer.node_id).is_some()
                && statuses.contains_key(&peer.node_id)
        };
        newest.find_cell(node_id).is_none()
            && status.keys.awaiting_move.is_some_and(|count| count > 0)
            && status.state == NodeState::Serving
            && status.recovery.is_complete
            && (status.faults.iter().any(|fault| fault.prevents_storing())
                || status.peers.iter().any(is_cut_off))
            && statuses.values().all(|other| other.recovery.unrecoverable == 0)
    }

    /// Returns the reasons why keys may remain in the layout `layout_id`.
    ///
    /// A node's count of 0 is evidence only if the node knows the newest layout and all its own keys.
    /// Every key must have 3 holders that give such evidence, so that one of them is honest.
    pub fn list_retirement_blockers(
        &self,
        layout_id: LayoutId,
        statuses: &BTreeMap<NodeId, NodeStatus>,
    ) -> Vec<String> {
        self.list_retirement_blockers_without(layout_id, statuses, &BTreeSet::new())
    }

    /// Like [`Self::list_retirement_blockers`], if the operators give up the disks of `lost_nodes`.
    /// Their silence then blocks nothing, but every key that another node counts still does.
    pub fn list_retirement_blockers_without(
        &self,
        layout_id: LayoutId,
        statuses: &BTreeMap<NodeId, NodeStatus>,
        lost_nodes: &BTreeSet<NodeId>,
    ) -> Vec<String> {
        let get_remaining_count = |node_id: NodeId| {
            let status =
                statuses.get(&node_id).filter(|_| !self.is_count_stuck(node_id, statuses))?;
            let unsynchronized = &status.recovery.unheard_peers;
            let awaits_only_lost_nodes = !unsynchronized.is_empty()
                && unsynchronized.iter().all(|peer| lost_nodes.contains(peer));
            let is_current = status.stored_state_digest == self.get_digest()
                && status.state == NodeState::Serving
                && ((status.recovery.is_complete && !status.recovery.is_catalog_unchecked)
                    || awaits_only_lost_nodes);
            status.keys.awaiting_move.filter(|count| *count > 0 || is_current)
        };
        // V1: a former holder keeps its share of a lost key, since a salvage can need it.
        let loss_hint = match statuses.values().any(|status| status.recovery.unrecoverable > 0) {
            true => "; an unrecoverable key stays until it is salvaged, restored or destroyed",
            false => "",
        };
        let list_cell_blockers = |cell: &Cell| {
            let mut blockers = Vec::new();
            let mut unconfirmed = Vec::new();
            for member in &cell.members {
                match get_remaining_count(member.node_id) {
                    Some(0) => {}
                    Some(count) => blockers.push(
                        describe_remaining_keys(self, &statuses[&member.node_id], count)
                            + loss_hint
                            + describe_erasure_wait(member.node_id, statuses),
                    ),
                    None if lost_nodes.contains(&member.node_id)
                        && !statuses.contains_key(&member.node_id) => {}
                    None => unconfirmed.push(member),
                }
            }
            let node_ids: Vec<_> =
                unconfirmed.iter().map(|member| member.node_id.to_string()).collect();
            let node_ids = node_ids.join(", ");
            let stuck_descriptions: Vec<_> = (unconfirmed.iter())
                .filter(|member| self.is_count_stuck(member.node_id, statuses))
                .map(|member| &statuses[&member.node_id])
                .filter_map(|status| {
                    Some(describe_remaining_keys(self, status, status.keys.awaiting_move?))
                })
                .collect();
            if count_placeable(unconfirmed.iter().map(|member| member.zone.as_str())) >= THRESHOLD {
                let is_drained_and_silent = |member: &&Member| {
                    !statuses.contains_key(&member.node_id)
                        && (self.get_newest_layout())
                            .is_some_and(|newest| newest.find_cell(member.node_id).is_none())
                };
                let remedy = match unconfirmed.iter().any(is_drained_and_silent) {
                    true => {
                        "; if drained nodes never started, name them in `layout retire --accept-key-loss`"
                    }
                    false => "",
                };
                let cause = match stuck_descriptions.len() {
                    0 => "are unreachable or have not counted their keys yet",
                    count if count == unconfirmed.len() => {
                        "cannot confirm that their keys have moved"
                    }
                    _ => {
                        "are unreachable, cannot erase moved shares, or have not counted their keys yet"
                    }
                };
                let is_recovered_without_count = |member: &&Member| {
                    statuses.get(&member.node_id).is_some_and(|status| {
                        status.recovery.is_complete && status.keys.awaiting_move.is_none()
                    })
                };
                let restore_hint = match unconfirmed.iter().any(is_recovered_without_count) {
                    true => {
                        "; a node that was restored with a share of a destroyed key reports no count \
                         for up to that key's waiting period"
                    }
                    false => "",
                };
                blockers.push(format!("nodes {node_ids} {cause}{restore_hint}{remedy}"));
            }
            // A replacement has no share of an unrecoverable key, and so does not count it.
            // Without the inventories of its other holders, it does not even know the key.
            let silent_ids = unconfirmed.iter().map(|member| member.node_id).collect();
            let knows_lost_keys = |member: &&Member| {
                statuses.get(&member.node_id).is_some_and(|status| {
                    status.recovery.unrecoverable > 0 || !status.knows_keys_of(&silent_ids)
                }) && !unconfirmed.contains(member)
            };
            let doubtful =
                cell.members.iter().filter(knows_lost_keys).chain(unconfirmed.iter().copied());
            if blockers.is_empty()
                && !unconfirmed.is_empty()
                && count_placeable(doubtful.map(|member| member.zone.as_str())) >= HOLDER_COUNT
            {
                blockers.push(format!(
                    "nodes {node_ids} have not answered with a count, and may have the last shares of \
                     unrecoverable keys; start them, restore or destroy those keys, or name drained \
                     nodes in `layout retire --accept-key-loss`"
                ));
            }
            // A stuck count alone blocks nothing, but its cause can also prevent the moves.
            if !blockers.is_empty() {
                blockers.extend(stuck_descriptions);
            }
            blockers
        };
        let newest_id = self.get_newest_layout().map(|newest| newest.get_id());
        match self.get_layout(layout_id) {
            // No key awaits a move out of the newest layout, so every count is 0.
            Some(_) if Some(layout_id) == newest_id => {
                vec!["the nodes have no later layout".into()]
            }
            Some(layout) => layout.get_layout().cells.iter().flat_map(list_cell_blockers).collect(),
            None => vec!["the layout is unknown".into()],
        }
    }
}

/// T7: returns the suffix of a refusal for `node_id`, which is empty unless an erasure waits for that node.
///
/// It counts a key whose withheld cancellation it has verified, or whose remaining shares cannot move.
fn describe_erasure_wait(node_id: NodeId, statuses: &BTreeMap<NodeId, NodeStatus>) -> &'static str {
    // A node's own wait names no node if only its withheld cancellation delays the erasure.
    let is_awaited = statuses.values().any(|status| {
        status.waits.iter().filter(|wait| wait.reason == WaitReason::Erasure).any(|wait| {
            wait.node_ids.contains(&node_id)
                || (status.node_id == node_id && wait.node_ids.is_empty())
        })
    });
    match is_awaited {
        true => {
            "; the erasure of a destroyed key waits for that node: if its log names a withheld \
             cancellation, put that in force with `key disable`, or else wait for up to the key's \
             waiting period; if nobody needs that key, stop the node instead"
        }
        false => "",
    }
}

/// V2: a status needs no permission, so it cannot name the unsettled keys themselves.
fn describe_remaining_keys(state: &ClusterState, status: &NodeStatus, count: usize) -> String {
    let node_id = status.node_id;
    let mut description = format!("node {node_id} holds {count} keys that await a move");
    for holder in &status.keys.deciding_holders {
        description += &format!(
            "; node {holder} may have the third share of an interrupted creation, so start or replace it"
        );
    }
    // V1: a former holder erases a share only after a write, and a confirmation by each new holder.
    let is_member =
        |id| state.get_newest_layout().is_some_and(|newest| newest.find_cell(id).is_some());
    let unlinked = status.peers.iter().find(|peer| !peer.is_responsive && is_member(peer.node_id));
    let fault = status.faults.iter().find(|fault| fault.prevents_storing());
    let cause = (fault.map(ToString::to_string))
        .or_else(|| unlinked.map(|peer| format!("it has no link to node {}", peer.node_id)));
    if let Some(cause) = cause.filter(|_| !is_member(node_id)) {
        description += &format!(
            "; it cannot erase moved shares, because {cause}: correct that, or stop node {node_id} if no other node holds such keys"
        );
    }
    description
}
