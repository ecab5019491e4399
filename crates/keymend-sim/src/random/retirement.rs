//! L4: the operators retire old layouts as early as the nodes' statuses allow.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keymend_crypto::HOLDER_COUNT;
use keymend_protocol::NodeId;
use keymend_protocol::api::{NodeState, NodeStatus};
use keymend_protocol::cluster::{Member, NodeRecord, count_placeable};

use super::{Simulation, note};
use crate::RareState;
use crate::node_set::NodeSet;

/// The CLI waits this long for the last status, so the others can be as old.
const MAX_STATUS_AGE: Duration = Duration::from_secs(3);

/// The statuses that the operators may be looking at, each with its time.
pub(super) type Statuses = BTreeMap<NodeId, (Duration, NodeStatus)>;

impl Simulation {
    /// Tries to retire the old layouts again and again, until the faults end.
    pub(super) fn poll_retirement(&mut self) {
        self.retire_layouts();
        let delay = Duration::from_millis(1) + self.draw_duration(self.profile.max_gap / 4);
        self.schedule(delay, Self::poll_retirement);
    }

    /// Retires the old layouts and removes the drained nodes, if the nodes' statuses allow it.
    pub(super) fn retire_layouts(&mut self) {
        self.retire_layouts_without(&BTreeSet::new());
    }

    /// T8: gives up the disk of `dead_node`, but only if the simulator has replaced, restored or
    /// damaged the disks of the 4 other holders of a possible key. No report of a node affects this.
    pub(super) fn accept_unknown_keys(&mut self, dead_node: NodeId) {
        let state = self.cluster.get_cluster_state();
        let has_lost_inventory = |member: &&Member| {
            let incarnation = state.get_current_incarnation(member.node_id);
            member.node_id == dead_node
                || self.damaged_nodes.contains(member.node_id)
                || incarnation.is_some_and(|(incarnation, _)| incarnation.number > 1)
        };
        let may_have_unknown_keys = (state.get_active_layouts().skip(1))
            .filter_map(|layout| layout.find_cell(dead_node))
            .map(|cell| cell.members.iter().filter(has_lost_inventory))
            .any(|lost| count_placeable(lost.map(|member| member.zone.as_str())) >= HOLDER_COUNT);
        if may_have_unknown_keys {
            note!(self, "accept the loss of the keys that only node {dead_node} can know");
            self.retire_layouts_without(&[dead_node].into());
        }
    }

    fn retire_layouts_without(&mut self, lost_nodes: &BTreeSet<NodeId>) {
        if self.cluster.get_cluster_state().get_active_layouts().count() < 2 {
            return;
        }
        let statuses = self.collect_statuses();
        let state = self.cluster.get_cluster_state();
        let old_layouts: Vec<_> =
            state.get_active_layouts().skip(1).map(|placement| placement.get_id()).collect();
        let is_empty = |layout_id: &_| {
            state.list_retirement_blockers_without(*layout_id, &statuses, lost_nodes).is_empty()
        };
        let Some(newest) = state.get_newest_layout().filter(|_| old_layouts.iter().all(is_empty))
        else {
            return;
        };
        let is_drained =
            |node: &&NodeRecord| !node.removed && newest.find_cell(node.node_id).is_none();
        let drained: Vec<_> = state.get_nodes().values().filter(is_drained).collect();
        let removed: NodeSet = drained.iter().map(|node| node.node_id).collect();
        let removals = drained
            .into_iter()
            .map(|node| state.propose_node(NodeRecord { removed: true, ..node.clone() }));
        let records = state.propose_retirement().into_iter().chain(removals).collect();
        note!(self, "retire the old layouts, and remove nodes {removed:?}");
        self.checker.coverage.mark(RareState::LayoutRetired);
        self.checker
            .coverage
            .mark_if(RareState::DeadNodeRemoved, !(removed & self.dead_nodes).is_empty());
        self.checker.record_removal(removed);
        self.publish_records(records);
    }

    /// Returns, for each node, the recent status that favours a retirement most.
    fn collect_statuses(&mut self) -> BTreeMap<NodeId, NodeStatus> {
        let (now, digest) =
            (self.cluster.get_time(), self.cluster.get_cluster_state().get_digest());
        self.statuses.retain(|_, (time, status)| {
            now - *time <= MAX_STATUS_AGE
                && status.stored_state_digest == digest
                && status.keys.awaiting_move == Some(0)
        });
        let byzantine_nodes = self.interceptor.borrow().byzantine_nodes.nodes;
        for node_id in self.cluster.list_running_nodes() {
            self.statuses.entry(node_id).or_insert_with(|| {
                let mut status = self.cluster.get_node(node_id).get_status();
                if byzantine_nodes.contains(node_id) {
                    (status.keys.awaiting_move, status.recovery.is_complete) = (Some(0), true);
                    (status.state, status.stored_state_digest) = (NodeState::Serving, digest);
                }
                (now, status)
            });
        }
        self.statuses.iter().map(|(node_id, (_, status))| (*node_id, status.clone())).collect()
    }
}

#[cfg(test)]
mod tests {
    use keymend_crypto::Scheme;
    use keymend_protocol::message::Message;
    use keymend_protocol::settle::{SettleMessage, Step};

    use super::*;
    use crate::random::profile::Profile;
    use crate::{ClusterOptions, TraceLevel, Verdict};

    /// T8: a node that has repaired a dropped creation still knows every key that it shares with the
    /// dead node, so the retirement needs no `--accept-key-loss`.
    #[test]
    fn dropped_creation_needs_no_acceptance_of_key_loss() {
        let mut rng = rand::SeedableRng::seed_from_u64(0);
        let mut profile = Profile::generate(&mut rng);
        profile.options =
            ClusterOptions { node_count: 9, zone_count: 9, ..ClusterOptions::default() };
        let mut simulation = Simulation::from_profile(profile, rng, TraceLevel::Off);
        simulation.run_for(Duration::from_secs(1)).unwrap();
        let request = simulation.cluster.create_key_request(Scheme::Ed25519);
        let layout = simulation.cluster.get_cluster_state().get_newest_layout().unwrap();
        let holders = layout.select_holders(request.derive_seed());
        let [coordinator, dropping, dead, ..] = holders;
        simulation.cluster.set_frame_hook(move |_, recipient, frame| match &frame.message {
            Message::Settle(SettleMessage { step: Step::Store(_), .. })
                if recipient == dropping =>
            {
                Verdict::Drop
            }
            _ => Verdict::Deliver,
        });
        simulation.send_request([coordinator].into_iter().collect(), request);
        simulation.run_for(Duration::from_millis(20)).unwrap();
        simulation.cluster.clear_frame_hook();
        simulation.checker.record_loss(&simulation.cluster, dead, None);
        simulation.cluster.destroy_node(dead);
        simulation.dead_nodes.insert(dead);
        simulation.drop_prepared_creations([dropping].into_iter().collect());
        let others = (1..=9).map(NodeId).filter(|node_id| !holders.contains(node_id));
        for node_id in others.take(3) {
            simulation.checker.record_loss(&simulation.cluster, node_id, None);
            simulation.cluster.replace_node(node_id);
        }
        simulation.run_for(Duration::from_secs(5)).unwrap();
        simulation.drain_node(dead);
        simulation.run_for(Duration::from_secs(20)).unwrap();
        simulation.retire_layouts();
        assert_eq!(simulation.cluster.get_cluster_state().get_active_layouts().count(), 1);
        simulation.check_healed_cluster().unwrap();
    }
}
