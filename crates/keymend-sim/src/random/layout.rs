//! What the operators do during a run: layout changes, and the spread of changes.

use keymend_crypto::HOLDER_COUNT;
use keymend_protocol::NodeId;
use keymend_protocol::cluster::{Layout, Placement, Record, SignedChange};
use rand::RngExt;

use super::profile::choose;
use super::{Simulation, note};
use crate::RareState;
use crate::node_set::NodeSet;

/// Keeps a seed cheap.
const MAX_NODE_COUNT: usize = 12;
const MAX_ACTIVE_LAYOUT_COUNT: usize = 4;

impl Simulation {
    /// Signs `records`, and submits the operators' state to all running nodes or to a few.
    pub(super) fn publish_records(&mut self, records: Vec<Record>) -> SignedChange {
        let change = self.cluster.sign_records(records);
        let probability = choose(&mut self.rng, &[0.0, 0.3, 1.0, 1.0]);
        let first = self.draw_node(self.checker.list_live_nodes(&self.cluster));
        let recipients = self.draw_nodes(probability) | first.into_iter().collect();
        note!(self, "submit change {} to nodes {recipients:?}", change.compute_digest());
        let changes = self.cluster.list_changes();
        recipients.iter().for_each(|node_id| self.cluster.submit_changes(node_id, &changes));
        change
    }

    /// Adds or drains a node, replaces one that is dead for good, renumbers the cells, or rolls back.
    pub(super) fn change_layout(&mut self) {
        let state = self.cluster.get_cluster_state();
        if state.get_active_layouts().count() >= MAX_ACTIVE_LAYOUT_COUNT {
            return;
        }
        let Some(newest) =
            state.get_newest_layout().map(|placement| placement.get_layout().clone())
        else {
            return;
        };
        let previous = state.get_active_layouts().nth(1).map(|placement| placement.get_layout());
        if let Some(previous) = previous.filter(|_| self.rng.random_bool(0.3)) {
            // A rollback, while keys may be on their way to the newest layout.
            return self.publish_layout(Layout { number: newest.number + 1, ..previous.clone() });
        }
        let next = Layout { number: newest.number + 1, ..newest };
        let target_node =
            self.rng.random_bool(0.25).then(|| self.draw_target_node(NodeSet::ALL)).flatten();
        let Some(layout) = self.edit_layout(next.clone(), target_node) else { return };
        if let Some(node_id) = target_node {
            note!(self, "node {node_id} is dead for good");
            self.checker.record_loss(&self.cluster, node_id, None);
            self.cluster.destroy_node(node_id);
            self.dead_nodes.insert(node_id);
        }
        let competitor =
            self.rng.random_bool(0.25).then(|| self.edit_layout(next, target_node)).flatten();
        self.checker.coverage.mark_if(
            RareState::LayoutsCompeted,
            competitor.as_ref().is_some_and(|other| *other != layout),
        );
        self.publish_layout(layout);
        if let Some(competitor) = competitor {
            // Without the target node, like the first, since either can win the tie.
            let delay = self.draw_duration(self.profile.max_gap);
            self.schedule(delay, |simulation| simulation.publish_layout(competitor));
        }
    }

    /// Publishes a layout in which a new node replaces `node_id`, which keeps running.
    pub(super) fn drain_node(&mut self, node_id: NodeId) {
        let state = self.cluster.get_cluster_state();
        let mut layout = state.get_newest_layout().expect("keys exist").get_layout().clone();
        layout.number += 1;
        let added = self.cluster.add_node();
        note!(self, "drain node {node_id}, and add node {added}");
        for cell in &mut layout.cells {
            let drained = cell.members.iter_mut().filter(|member| member.node_id == node_id);
            drained.for_each(|member| member.node_id = added);
            cell.members.sort_by_key(|member| member.node_id);
        }
        self.publish_layout(layout);
    }

    fn publish_layout(&mut self, layout: Layout) {
        let cells: Vec<NodeSet> = layout
            .cells
            .iter()
            .map(|cell| cell.members.iter().map(|member| member.node_id).collect())
            .collect();
        if cells.iter().all(|members| (*members - self.list_members()).is_empty()) {
            note!(self, "sign layout {} with the cells {cells:?}", layout.number);
            let state = self.cluster.get_cluster_state();
            self.publish_records(state.attach_retirements(Record::Layout(layout)));
        }
    }

    /// Returns a valid, random variation of `layout` without `target_node`. It may start a new node.
    fn edit_layout(&mut self, mut layout: Layout, target_node: Option<NodeId>) -> Option<Layout> {
        if layout.cells.len() > 1 && self.rng.random() {
            layout.cells.iter_mut().for_each(|cell| cell.cell_id += 2);
        }
        let drained = target_node.or(self
            .rng
            .random_bool(0.6)
            .then(|| self.draw_node(self.list_members()))
            .flatten());
        let contains_drained = |offset: &usize| {
            layout.cells[*offset].members.iter().any(|member| Some(member.node_id) == drained)
        };
        let offset = (0..layout.cells.len()).find(contains_drained).unwrap_or(0);
        layout.cells[offset].members.retain(|member| Some(member.node_id) != drained);
        let mut needs_node = drained.is_none() || layout.cells[offset].members.len() < HOLDER_COUNT;
        while (needs_node || Placement::new(layout.clone()).is_err())
            && self.cluster.list_nodes().len() < MAX_NODE_COUNT
        {
            let node_id = self.cluster.add_node();
            note!(self, "add node {node_id}");
            layout.cells[offset].members.push(self.cluster.create_member(node_id));
            // Several blank nodes must not wait for each other (R8).
            needs_node = self.rng.random_bool(0.3);
        }
        Placement::new(layout.clone()).is_ok().then_some(layout)
    }
}
