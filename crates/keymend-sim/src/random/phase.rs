//! The phases of a seed, and the liveness checks between them.

use std::time::Duration;

use keymend_protocol::{KeyId, Limits};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::{Simulation, note};
use crate::check::{CheckResult, check_key_convergence, is_approved, require};
use crate::node_set::NodeSet;
use crate::{FrameFaults, RareState, Violation};

/// Covers the timeouts of links, forwarded dealings and prepared shares, one after another.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(150);
/// P4, P6: with a healthy network, signing and repair work within this time of the last fault.
const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(25);
/// V7: the unsettled versions of one key that every layout must admit.
const MIN_LAYOUT_ALLOWANCE: usize = 4;

impl Simulation {
    pub(super) fn run_phases(&mut self) -> CheckResult {
        note!(self, "{:?}", self.profile);
        self.create_initial_keys()?;
        self.run_faults()?;
        self.check_degraded_cluster()?;
        self.check_healed_cluster()?;
        self.finish_sdk_calls(RESUMPTION_TIMEOUT)?;
        self.sdk = None;
        self.check_layout_changes_without_faults()?;
        self.checker
            .check_transcript(self.cluster.get_transcript(), self.cluster.get_vole_secrets())?;
        self.check_rows_genuine()?;
        self.check_restored_minority()
    }

    /// Sends the creations at once. Only a tiny limit may refuse one, which must then succeed alone.
    pub(super) fn create_initial_keys(&mut self) -> CheckResult {
        (0..self.profile.initial_key_count).for_each(|_| self.send_creation());
        let has_tiny_limits = self.profile.options.limits != Limits::default();
        let check_answers =
            |simulation: &mut Self| simulation.checker.check_requests_answered(&simulation.cluster);
        self.wait_until(RESUMPTION_TIMEOUT, check_answers)?;
        for request in self.dealing_requests.clone() {
            let seed = request.derive_seed();
            self.wait_until(RESUMPTION_TIMEOUT, |simulation| {
                check_answers(simulation)?;
                let key_ids = simulation.list_confirmed_keys();
                let is_created = key_ids.iter().any(|key_id| key_id.get_seed() == seed);
                if !is_created && has_tiny_limits {
                    simulation.send_request(NodeSet::ALL, request.clone());
                }
                require!(is_created, "P6", "a creation failed without a fault");
                Ok(())
            })?;
        }
        Ok(())
    }

    fn run_faults(&mut self) -> CheckResult {
        self.is_faulty = true;
        self.checker.faults_end_at = Duration::MAX;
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
        self.start_commits();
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
        self.scheduled_tasks.clear();
        self.finish_rotation();
        self.cluster.heal_partitions();
        self.restore_client_links();
        self.cluster.set_frame_faults(FrameFaults::default());
        self.interceptor.borrow_mut().filters.clear();
        self.interceptor.borrow_mut().trigger = None;
        for node_id in self.cluster.list_nodes() {
            self.cluster.set_disk_full(node_id, false);
            self.cluster.set_disk_step_time(node_id, self.profile.options.disk_step_time);
            self.cluster.set_clock_skew(node_id, 0);
            self.restore_speed(node_id);
        }
        self.wait_until(RESUMPTION_TIMEOUT, |simulation| {
            simulation.checker.check_nodes_serve(&simulation.cluster)?;
            simulation.checker.check_repairs_finished(&simulation.cluster)
        })?;
        self.list_protected_keys().into_iter().try_for_each(|key_id| self.check_signing(key_id))
    }

    /// P6: every node is up and honest, and the cluster converges by itself.
    pub(super) fn check_healed_cluster(&mut self) -> CheckResult {
        note!(self, "every node returns");
        self.checker.faults_end_at =
            self.cluster.get_time() + self.cluster.get_remaining_frame_delay();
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
        self.finish_commits()?;
        self.schedule(RESUMPTION_TIMEOUT, Self::replace_dead_nodes);
        self.schedule(RESUMPTION_TIMEOUT, Self::destroy_erased_keys);
        if let Err(violation) = self.wait_for_convergence()? {
            self.drain_exhausted_key(violation)?;
        }
        self.check_listing(RESUMPTION_TIMEOUT)?;
        self.list_protected_keys().into_iter().try_for_each(|key_id| self.check_signing(key_id))
    }

    /// Returns the last result of the convergence check, unless another check fails first.
    pub(super) fn wait_for_convergence(&mut self) -> CheckResult<CheckResult> {
        let needs_cleanup = self.profile.needs_cleanup;
        // A frame that is still delayed is a fault that has not ended: it can open a session.
        let timeout = self.cluster.get_remaining_frame_delay() + CONVERGENCE_TIMEOUT;
        self.poll_check(timeout, |simulation| {
            simulation.retire_layouts();
            simulation.checker.check_convergence(&simulation.cluster, needs_cleanup)
        })
    }

    /// R8: two silent nodes can hide a key from blank nodes, and so delay the retirement of a layout
    /// until the operators replace them. V3: so can one that may have the third share of a creation,
    /// but the operators replace it only if a status names it.
    fn replace_dead_nodes(&mut self) {
        let nodes = self.cluster.get_cluster_state().get_nodes();
        let mut replaced: NodeSet =
            self.dead_nodes.iter().filter(|node_id| !nodes[node_id].removed).collect();
        if replaced.len() == 1 {
            let dead_nodes = replaced;
            let list_named =
                |node_id| self.cluster.get_node(node_id).get_status().keys.deciding_holders;
            let named: NodeSet = self.list_running_nodes().iter().flat_map(list_named).collect();
            replaced = named & self.checker.list_deciding_holders(&self.cluster, replaced);
            self.checker
                .coverage
                .mark_if(RareState::UndecidedCreationResolved, !replaced.is_empty());
            (dead_nodes - replaced).iter().for_each(|node_id| self.accept_unknown_keys(node_id));
            self.schedule(RESUMPTION_TIMEOUT, Self::replace_dead_nodes);
        }
        note!(self, "replace the dead nodes {replaced:?}");
        self.dead_nodes = self.dead_nodes - replaced;
        replaced.iter().for_each(|node_id| self.cluster.replace_node(node_id));
    }

    /// V7: each interrupted dealing can leave a version behind, so no limit on them suffices for all
    /// faults. A key that has used it up must still sign, and must converge after a drain. Without
    /// such a key, returns `violation`.
    fn drain_exhausted_key(&mut self, violation: Violation) -> CheckResult {
        let limit = self.profile.options.limits.committed_versions_per_key;
        let allowance = (limit / 2).max(MIN_LAYOUT_ALLOWANCE);
        let exhausted = self.checker.list_exhausted_keys(&self.cluster, allowance);
        let holder = *exhausted.values().next().ok_or(violation)?;
        for key_id in self.list_protected_keys() {
            match exhausted.contains_key(&key_id) {
                true => self.check_signing(key_id)?,
                false => check_key_convergence(&self.cluster, key_id, self.profile.needs_cleanup)?,
            }
        }
        self.checker.coverage.mark(RareState::VersionLimitDrained);
        self.drain_node(holder);
        self.wait_for_convergence()?
    }

    /// Unless a live node has the operators' state, submits it to one. The others must get it by gossip.
    pub(super) fn spread_changes(&mut self) {
        if self.commits.is_active {
            self.cluster.sync_operators();
            self.force_replacements();
        }
        if self.profile.makes_mistakes {
            self.cluster.sync_operators();
            self.cluster.lift_reported_omissions();
            self.repeat_refused_approvals();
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
        })?;
        self.finish_sdk_calls(RESUMPTION_TIMEOUT)?;
        self.check_sdk_signing(key_id, RESUMPTION_TIMEOUT)
    }

    /// Runs until `check` passes, and returns its violation after `timeout`.
    pub(super) fn wait_until(
        &mut self,
        timeout: Duration,
        check: impl FnMut(&mut Self) -> CheckResult,
    ) -> CheckResult {
        self.poll_check(timeout, check)?
    }

    /// Like [`Self::wait_until`], but the result of `check` is the inner one.
    fn poll_check(
        &mut self,
        timeout: Duration,
        mut check: impl FnMut(&mut Self) -> CheckResult,
    ) -> CheckResult<CheckResult> {
        let started_at = self.cluster.get_time();
        loop {
            self.spread_changes();
            let elapsed = self.cluster.get_time() - started_at;
            match check(self) {
                Err(_) if elapsed < timeout => {
                    self.run_for(Duration::from_millis(30) + elapsed / 8)?
                }
                result => return Ok(result),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use keymend_protocol::api::Operation;
    use keymend_protocol::message::Message;
    use keymend_protocol::reconcile::ReconcileMessage;
    use keymend_protocol::settle::{SettleMessage, Step};

    use super::*;
    use crate::{ClusterOptions, TraceLevel, Verdict};

    /// V7: one holder commits 4 versions in turn, of which no other holder keeps a share.
    #[test]
    fn healed_cluster_drains_a_holder_at_the_version_limit() {
        let mut rng = rand::SeedableRng::seed_from_u64(0);
        let mut profile = super::super::profile::Profile::generate(&mut rng);
        let limits = Limits { committed_versions_per_key: 4, ..Limits::default() };
        profile.options = ClusterOptions { node_count: 7, limits, ..ClusterOptions::default() };
        profile.initial_key_count = 1;
        let mut simulation = Simulation::from_profile(profile, rng, TraceLevel::Off);
        simulation.create_initial_keys().unwrap();
        let key_id = simulation.list_confirmed_keys()[0];
        let holder = simulation.cluster.get_holders(key_id)[0];
        // Only `holder` receives each certificate, and the others drop their prepared shares.
        simulation.cluster.set_frame_hook(move |sender, _, frame| match &frame.message {
            Message::Settle(SettleMessage { step: Step::Store(_) | Step::Prepare, .. }) => {
                Verdict::Drop
            }
            Message::Reconcile(ReconcileMessage::View(_)) if sender == holder => Verdict::Drop,
            _ => Verdict::Deliver,
        });
        let request = simulation.cluster.create_request(Operation::RefreshKey(key_id));
        simulation.send_request([holder].into_iter().collect(), request);
        simulation.run_for(Duration::from_secs(400)).unwrap();
        simulation.cluster.clear_frame_hook();
        simulation.check_healed_cluster().unwrap();
        assert_eq!(simulation.checker.coverage.get_count(RareState::VersionLimitDrained), 1);
    }
}
