//! The adversary that loses disks: as many as P7 covers, and at the worst moments.

use std::time::Duration;

use keymend_protocol::NodeId;
use keymend_protocol::key::HeldVersion;
use rand::RngExt;

use super::interceptor::{Filter, FrameKind, Trigger};
use super::profile::choose;
use super::{Simulation, note};
use crate::check::is_approved;
use crate::node_set::NodeSet;
use crate::{Disk, Verdict};

/// Just below the time after which a silent peer or a stalled round is given up.
const MAX_STALL: Duration = Duration::from_millis(2900);

#[derive(Clone, Copy, Debug)]
enum Loss {
    /// A blank node replaces the destroyed one.
    Replacement,
    /// A blank node replaces one that keeps running.
    Zombie,
    Restoration,
    /// The store is unreadable, and the incarnation key survives.
    Database,
    Record,
}

impl Simulation {
    pub(super) fn take_backups(&mut self, node_ids: NodeSet) {
        note!(self, "back up nodes {node_ids:?}");
        for node_id in (node_ids & self.list_running_nodes()).iter() {
            self.backups.insert(node_id, self.cluster.snapshot_disk(node_id));
        }
    }

    /// Returns an honest node among `candidates` whose loss P7 covers, given the nodes' reports.
    pub(super) fn draw_target_node(&mut self, candidates: NodeSet) -> Option<NodeId> {
        let is_covered = |node_id: &NodeId| {
            !self.cluster.is_destroyed(*node_id)
                && self.checker.is_loss_covered(&self.cluster, (*node_id).into())
        };
        let candidates = (candidates & self.list_members()) - self.checker.byzantine;
        self.draw_node(candidates.iter().filter(is_covered).collect())
    }

    pub(super) fn lose_disk(&mut self, candidates: NodeSet) {
        let target_node = self
            .draw_target_node(candidates)
            .filter(|_| self.loss_count < self.profile.max_loss_count);
        let Some(node_id) = target_node else { return };
        self.loss_count += 1;
        self.damaged_nodes.insert(node_id);
        let kinds = [
            Loss::Replacement,
            Loss::Zombie,
            Loss::Restoration,
            Loss::Restoration,
            Loss::Database,
            Loss::Record,
        ];
        // A node that still has the old version can wait longest for the new one.
        let is_long = self.profile.starves_repairs
            && self.list_unrecovered_nodes().is_empty()
            && self.rng.random_bool(0.7);
        let loss = if is_long { Loss::Restoration } else { choose(&mut self.rng, &kinds) };
        let downtime = if self.rng.random_bool(0.7) {
            Duration::ZERO
        } else {
            self.draw_duration(self.profile.max_fault_duration)
        };
        let key_id = matches!(loss, Loss::Record).then(|| self.draw_key());
        note!(self, "lose the disk of node {node_id} for {downtime:?}: {loss:?} {key_id:?}");
        self.checker.record_loss(&self.cluster, node_id, key_id);
        if !matches!(loss, Loss::Zombie) {
            if self.rng.random_bool(0.7) {
                self.cluster.cut_power(node_id)
            } else {
                self.cluster.crash_node(node_id)
            }
        }
        match loss {
            Loss::Replacement => {
                self.cluster.destroy_node(node_id);
                self.schedule_for_machine(downtime, node_id, Self::replace_node);
            }
            Loss::Zombie => self.replace_node(node_id),
            Loss::Restoration => {
                self.cluster.destroy_node(node_id);
                self.schedule_for_machine(downtime, node_id, Self::restore_node);
            }
            Loss::Database | Loss::Record => {
                let stored = self.cluster.get_disk(node_id).entries.keys().copied();
                for lost in stored
                    .filter(|stored| key_id.is_none_or(|key_id| key_id == *stored))
                    .collect::<Vec<_>>()
                {
                    self.cluster.corrupt_entry(node_id, lost);
                }
                self.schedule(downtime, move |simulation| simulation.start_node(node_id));
            }
        }
        self.impair_node(node_id);
        if self.profile.starves_repairs {
            let max_duration = if is_long { 3 * MAX_STALL } else { MAX_STALL / 2 };
            let duration = self.rng.random_range(max_duration / 4..max_duration);
            let kinds = choose(
                &mut self.rng,
                &[&[FrameKind::Repair][..], &[FrameKind::Repair, FrameKind::Inventory]],
            )
            .to_vec();
            self.add_filter(
                Filter {
                    senders: NodeSet::ALL,
                    recipients: node_id.into(),
                    kinds,
                    verdict: Verdict::Drop,
                },
                duration,
            );
        }
    }

    /// Loses the next disk at the moment when a report allows it.
    pub(super) fn react_to_recovery(&mut self, node_id: NodeId) {
        if self.profile.starves_repairs && self.rng.random_bool(0.7) {
            // What the other recovering node has heard from this one becomes stale.
            let recipients = self.list_unrecovered_nodes();
            let kinds = vec![FrameKind::Inventory, FrameKind::View];
            self.add_filter(
                Filter { senders: node_id.into(), recipients, kinds, verdict: Verdict::Drop },
                2 * MAX_STALL,
            );
        }
        if self.rng.random_bool(self.profile.next_loss_probability) {
            self.lose_disk(NodeSet::ALL - node_id.into());
        }
        self.impair_node(node_id);
    }

    /// Starts a creation or a refresh, and waits for one of its steps.
    pub(super) fn arm_trigger(&mut self) {
        use FrameKind::*;
        let kind = choose(
            &mut self.rng,
            &[Dealing, Prepared, Commit, Commit, Commit, Confirm, Settle, Settle],
        );
        let kind = if self.profile.starves_repairs && self.rng.random() { Settle } else { kind };
        let probability = choose(&mut self.rng, &[0.0, 0.0, 0.3, 0.6]);
        let exempt = self.draw_nodes(probability);
        // A settle certificate stays valid however late it arrives.
        let max_delay = if kind == Settle { 3 * MAX_STALL } else { MAX_STALL };
        let delay = self.rng.random_range(max_delay / 10..max_delay);
        self.interceptor.borrow_mut().trigger = Some(Trigger { kind, exempt, delay });
        if self.profile.stalls_creations { self.send_creation() } else { self.send_refresh() }
    }

    /// Keeps what `sender` knows from the others while its frames are delayed, and starts faults.
    pub(super) fn fire_trigger(&mut self, sender: NodeId) {
        let Some(trigger) = self.interceptor.borrow_mut().trigger.take() else { return };
        note!(self, "node {sender} fires {trigger:?}");
        let Trigger { kind, exempt, delay } = trigger;
        let (senders, verdict) = (NodeSet::from(sender), Verdict::Delay(delay));
        self.add_filter(
            Filter { senders, recipients: NodeSet::ALL - exempt, kinds: vec![kind], verdict },
            delay,
        );
        if self.profile.stalls_creations && self.rng.random_bool(0.4) {
            return self.schedule(delay / 8, move |simulation| {
                simulation.drop_prepared_creations(NodeSet::ALL - exempt - senders)
            });
        }
        match self.rng.random_range(0..8) {
            0 => self.pause_node(sender, delay),
            1 => self.stop_node(sender, delay),
            2 => self.add_random_filter(senders, NodeSet::ALL, delay),
            3 => {}
            _ => self.slow_disk(sender, delay),
        }
        for _ in 0..choose(&mut self.rng, &[1, 2]) {
            let wait = self.draw_duration(MAX_STALL / 8);
            let candidates = choose(&mut self.rng, &[exempt, NodeSet::ALL - senders, NodeSet::ALL]);
            self.schedule(wait, move |simulation| match simulation.rng.random_range(0..12) {
                0 => simulation.restart_cluster(),
                _ => simulation.lose_disk(candidates),
            });
        }
    }

    /// Restarts `node_ids` without the creations that they have only prepared, as after their timeout.
    /// The client repeats its request while the other holders find the creation abandoned.
    pub(super) fn drop_prepared_creations(&mut self, node_ids: NodeSet) {
        note!(self, "nodes {node_ids:?} drop their prepared creations");
        for node_id in (node_ids & self.list_running_nodes()).iter() {
            self.cluster.cut_power(node_id);
            let entries = self.cluster.get_disk(node_id).entries.iter();
            let prepared = entries.filter(|(_, entry)| {
                let is_prepared =
                    |held: &HeldVersion| held.id.number == 1 && held.certificate.is_none();
                entry.successor.is_none() && entry.versions.iter().all(is_prepared)
            });
            for key_id in prepared.map(|(key_id, _)| *key_id).collect::<Vec<_>>() {
                self.cluster.corrupt_entry(node_id, key_id);
            }
            self.start_node(node_id);
        }
        let Some(request) = self.dealing_requests.last().cloned() else { return };
        for _ in 0..8 {
            let (request, delay) =
                (request.clone(), self.rng.random_range(MAX_STALL..3 * MAX_STALL));
            self.schedule(delay, move |simulation| {
                simulation.send_request(NodeSet::ALL, request);
            });
        }
    }

    fn list_unrecovered_nodes(&self) -> NodeSet {
        self.checker.keys.values().fold(NodeSet::default(), |all, key| all | key.unrecovered)
    }

    /// Sometimes keeps `node_id` from hearing some of its peers.
    fn impair_node(&mut self, node_id: NodeId) {
        if self.rng.random_bool(self.profile.impairment_probability) {
            let probability = choose(&mut self.rng, &[0.3, 0.3, 1.0]);
            let senders = self.draw_nodes(probability);
            let duration = self.rng.random_range(Duration::ZERO..MAX_STALL);
            self.add_random_filter(senders, node_id.into(), duration);
        }
    }

    fn replace_node(&mut self, node_id: NodeId) {
        note!(self, "start a blank node {node_id}");
        self.cluster.start_blank_node(node_id);
        self.approve_replacement(node_id);
    }

    /// A backup of an earlier incarnation is fenced, so a blank node then replaces it.
    fn restore_node(&mut self, node_id: NodeId) {
        let Some(backup) = self.backups.get(&node_id) else { return self.replace_node(node_id) };
        note!(self, "restore node {node_id}");
        self.cluster.restore_disk(node_id, backup);
        if !is_approved(&self.cluster, node_id) {
            self.checker.duplicated.insert(node_id);
            let delay = self.draw_duration(MAX_STALL);
            self.schedule_for_machine(delay, node_id, Self::replace_fenced_backup);
        }
    }

    /// T8: the backup can have helped to create keys, so the operators salvage it unless P7 covers its loss.
    fn replace_fenced_backup(&mut self, node_id: NodeId) {
        let is_covered = self.checker.is_loss_covered(&self.cluster, node_id.into());
        let entries = self.cluster.snapshot_disk(node_id).entries;
        if is_covered {
            self.checker.record_loss(&self.cluster, node_id, None);
        }
        self.replace_node(node_id);
        if !is_covered {
            note!(self, "salvage the fenced disk of node {node_id}");
            let disk = Disk { entries, ..self.cluster.snapshot_disk(node_id) };
            self.cluster.restore_disk(node_id, &disk);
        }
    }

    /// Runs `task` after `delay`, unless the node has another machine by then or is gone for good.
    fn schedule_for_machine(
        &mut self,
        delay: Duration,
        node_id: NodeId,
        task: fn(&mut Self, NodeId),
    ) {
        let machine_id = self.cluster.get_machine_id(node_id);
        self.schedule(delay, move |simulation| {
            if simulation.cluster.get_machine_id(node_id) == machine_id
                && simulation.list_members().contains(node_id)
            {
                task(simulation, node_id);
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use keymend_crypto::identity::SigningKey;

    use super::*;
    use crate::{ClusterOptions, TraceLevel};

    /// P7, T8: no node has the approval that fences node 1 when the key is created.
    #[test]
    fn key_of_a_fenced_backup_must_survive_two_further_losses() {
        let mut rng = rand::SeedableRng::seed_from_u64(0);
        let mut profile = super::super::profile::Profile::generate(&mut rng);
        profile.options = ClusterOptions { node_count: 5, ..ClusterOptions::default() };
        let public_key = SigningKey::generate(&mut rng).get_public_key();
        let mut simulation = Simulation::from_profile(profile, rng, TraceLevel::Off);
        let state = simulation.cluster.get_cluster_state();
        let approval = state.propose_incarnation(NodeId(1), public_key, 0);
        simulation.cluster.sign_records(vec![approval]);
        let request = simulation.cluster.create_key_request(keymend_crypto::Scheme::Ed25519);
        simulation.send_request(NodeId(4).into(), request);
        simulation.run_for(Duration::from_secs(1)).unwrap();
        assert_eq!(simulation.list_protected_keys().len(), 1);
        for node_id in [NodeId(2), NodeId(3)] {
            assert!(simulation.checker.is_loss_covered(&simulation.cluster, node_id.into()));
            simulation.checker.record_loss(&simulation.cluster, node_id, None);
            simulation.cluster.destroy_node(node_id);
        }
        simulation.replace_fenced_backup(NodeId(1));
        [2, 3].into_iter().for_each(|id| simulation.replace_node(NodeId(id)));
        simulation.checker.check_keys_survive(&simulation.cluster).unwrap();
        simulation.check_healed_cluster().unwrap();
    }
}
