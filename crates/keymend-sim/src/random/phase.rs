//! The phases of a seed, and the liveness checks between them.

use std::time::Duration;

use keymend_protocol::{KeyId, Limits};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::{Simulation, note};
use crate::FrameFaults;
use crate::check::{CheckResult, is_approved, require};
use crate::node_set::NodeSet;

/// Covers the timeouts of links, forwarded dealings and prepared shares, one after another.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(150);
/// P4, P6: with a healthy network, signing and repair work within this time of the last fault.
const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(25);

impl Simulation {
    pub(super) fn run_phases(&mut self) -> CheckResult {
        note!(self, "{:?}", self.profile);
        self.create_initial_keys()?;
        self.run_faults()?;
        self.check_degraded_cluster()?;
        self.check_healed_cluster()?;
        self.checker.check_transcript(self.cluster.get_transcript())
    }

    fn create_initial_keys(&mut self) -> CheckResult {
        // A full queue may refuse a creation, so with tiny limits they run one at a time.
        let key_count = self.profile.initial_key_count;
        let is_concurrent = self.profile.options.limits == Limits::default();
        for sent_count in 1..=key_count {
            self.send_creation();
            if is_concurrent && sent_count < key_count {
                continue;
            }
            self.wait_until(RESUMPTION_TIMEOUT, |simulation| {
                let confirmed_count = simulation.list_confirmed_keys().len();
                require!(confirmed_count == sent_count, "P6", "a creation failed without a fault");
                Ok(())
            })?;
        }
        Ok(())
    }

    fn run_faults(&mut self) -> CheckResult {
        self.is_faulty = true;
        let byzantine_nodes = self
            .cluster
            .list_nodes()
            .into_iter()
            .sample(&mut self.rng, self.profile.byzantine_count);
        self.checker.byzantine = byzantine_nodes.into_iter().collect();
        self.interceptor.borrow_mut().byzantine_nodes.nodes = self.checker.byzantine;
        self.select_rushing_dealer();
        note!(self, "Byzantine nodes: {:?}", self.checker.byzantine);
        self.cluster.set_frame_faults(self.profile.frame_faults);
        self.take_backups(NodeSet::ALL);
        if self.profile.retires_eagerly {
            self.poll_retirement();
        }
        for _ in 0..self.profile.activity_count {
            let choice = self.profile.weights.choose_weighted(&mut self.rng, |(_, weight)| *weight);
            let (activity, _) = *choice.expect("a weight is positive");
            self.start_activity(activity);
            let gap = self.draw_duration(self.profile.max_gap);
            self.run_for(gap)?;
        }
        let tail = self.rng.random_range(Duration::ZERO..=self.profile.max_gap);
        self.run_for(tail)
    }

    /// P4, P6: the network and the disks work again. Nodes stay down, and Byzantine ones still lie.
    fn check_degraded_cluster(&mut self) -> CheckResult {
        note!(self, "the network and the disks work again");
        self.is_faulty = false;
        self.agenda.clear();
        self.finish_rotation();
        self.cluster.heal_partitions();
        self.cluster.set_frame_faults(FrameFaults::default());
        self.interceptor.borrow_mut().filters.clear();
        self.interceptor.borrow_mut().trigger = None;
        for node_id in self.cluster.list_nodes() {
            self.cluster.set_disk_full(node_id, false);
            self.cluster.set_disk_step_time(node_id, self.profile.options.disk_step_time);
            self.cluster.set_clock_skew(node_id, 0);
        }
        self.wait_until(RESUMPTION_TIMEOUT, |simulation| {
            simulation.checker.check_nodes_serve(&simulation.cluster)?;
            simulation.checker.check_repairs_finished(&simulation.cluster)
        })?;
        self.list_confirmed_keys().into_iter().try_for_each(|key_id| self.check_signing(key_id))
    }

    /// P6: every node is up and honest, and the cluster converges by itself.
    fn check_healed_cluster(&mut self) -> CheckResult {
        note!(self, "every node returns");
        self.interceptor.borrow_mut().byzantine_nodes.nodes = NodeSet::default();
        self.interceptor.borrow_mut().rushing_dealer = None;
        self.cluster.resume_all_machines();
        self.run_for(Duration::ZERO)?;
        for node_id in self.list_members().iter() {
            if self.cluster.is_destroyed(node_id) || !is_approved(&self.cluster, node_id) {
                self.cluster.replace_node(node_id);
            } else if !self.cluster.is_running(node_id) {
                self.cluster.restart_node(node_id);
            }
        }
        self.schedule(RESUMPTION_TIMEOUT, Self::replace_dead_nodes);
        self.schedule(RESUMPTION_TIMEOUT, Self::raise_version_limit);
        let needs_cleanup = self.profile.needs_cleanup;
        // A frame that is still delayed is a fault that has not ended: it can open a session.
        let timeout = self.cluster.get_remaining_frame_delay() + CONVERGENCE_TIMEOUT;
        self.wait_until(timeout, |simulation| {
            simulation.retire_layouts();
            simulation.checker.check_convergence(&simulation.cluster, needs_cleanup)
        })?;
        self.check_listing(RESUMPTION_TIMEOUT)?;
        self.list_confirmed_keys().into_iter().try_for_each(|key_id| self.check_signing(key_id))
    }

    /// R8: two silent nodes can hide a key from blank nodes, and so delay the retirement of a layout
    /// until the operators replace them. So can one that may have the third share of a creation.
    fn replace_dead_nodes(&mut self) {
        let nodes = self.cluster.get_cluster_state().get_nodes();
        let remaining: NodeSet =
            self.dead_nodes.iter().filter(|node_id| !nodes[node_id].removed).collect();
        if remaining.len() >= 2 || self.checker.has_undecided_creation(&self.cluster, remaining) {
            note!(self, "replace the dead nodes {remaining:?}");
            self.dead_nodes = self.dead_nodes - remaining;
            remaining.iter().for_each(|node_id| self.cluster.replace_node(node_id));
        }
    }

    /// Each interrupted dealing can leave a version behind, so no limit on them suffices for all
    /// faults. Where a tiny one is used up, the nodes restart with the limit of production.
    fn raise_version_limit(&mut self) {
        let limits = self.profile.options.limits;
        let committed_versions_per_key = Limits::default().committed_versions_per_key;
        let disks = self
            .cluster
            .list_running_nodes()
            .into_iter()
            .map(|node_id| self.cluster.get_disk(node_id));
        let is_used_up = disks
            .flat_map(|disk| disk.entries.values())
            .any(|entry| entry.get_committed().count() > limits.committed_versions_per_key / 2);
        if is_used_up && limits.committed_versions_per_key < committed_versions_per_key {
            note!(self, "restart with the production limit on versions");
            self.cluster.restart_with_limits(Limits { committed_versions_per_key, ..limits });
        }
    }

    /// Unless a live node has the operators' state, submits it to one. The others must get it by gossip.
    fn spread_changes(&mut self) {
        if self.profile.makes_mistakes {
            self.cluster.sync_operators();
            self.cluster.lift_reported_omissions();
        }
        let live =
            Some(self.checker.list_live_nodes(&self.cluster)).filter(|live| !live.is_empty());
        // T3: the nodes may need one of these changes to reach a majority.
        let live = live.unwrap_or_else(|| self.list_running_nodes() - self.checker.byzantine);
        let digest = self.cluster.get_cluster_state().get_digest();
        let is_current =
            |node_id| self.cluster.get_node(node_id).get_cluster_state().get_digest() == digest;
        if !live.iter().any(is_current)
            && let Some(node_id) = self.draw_node(live)
        {
            self.cluster.submit_changes(node_id, &self.cluster.list_changes());
        }
    }

    /// P4: a key with 3 live, honest holders signs.
    fn check_signing(&mut self, key_id: KeyId) -> CheckResult {
        let mut handle = None;
        self.wait_until(RESUMPTION_TIMEOUT, |simulation| {
            let Some(signers) = simulation.checker.find_signing_quorum(&simulation.cluster, key_id)
            else {
                return Ok(());
            };
            let result = handle.map(|handle| {
                simulation.cluster.find_reply(handle).map(|reply| reply.result.clone())
            });
            if let None | Some(Some(Err(_))) = result {
                handle = simulation.send_signing(signers, key_id);
            }
            require!(
                matches!(result, Some(Some(Ok(_)))),
                "P4",
                "key_id {key_id} does not sign although nodes {signers:?} hold it: {:?}",
                result.flatten()
            );
            Ok(())
        })
    }

    /// Runs until `check` passes, and returns its violation after `timeout`.
    fn wait_until(
        &mut self,
        timeout: Duration,
        mut check: impl FnMut(&mut Self) -> CheckResult,
    ) -> CheckResult {
        let started_at = self.cluster.get_time();
        loop {
            self.spread_changes();
            let elapsed = self.cluster.get_time() - started_at;
            match check(self) {
                Err(_) if elapsed < timeout => {
                    self.run_for(Duration::from_millis(30) + elapsed / 8)?
                }
                result => return result,
            }
        }
    }
}
