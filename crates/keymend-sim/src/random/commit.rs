//! T11, T14: concurrent and crashing submitters, whose entries only the nodes' votes certify.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keymend_crypto::identity::{PublicKey, SigningKey};
use keymend_protocol::cluster::{
    Change, CommitError, CommitStep, Freeze, FreezeTarget, Grant, Permission, Record, SignedChange,
};
use keymend_protocol::{ChangeDigest, NodeId};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::profile::{Activity, choose};
use super::{Simulation, note};
use crate::check::{CheckResult, require};
use crate::{RareState, Submitter};

/// Keeps a seed cheap.
const MAX_COMMAND_COUNT: usize = 12;
/// With all nodes up and honest, a commit succeeds within this time.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(60);

/// What the submitters of one seed have done.
#[derive(Default)]
pub(super) struct Commits {
    /// Whether submitters run, so that the simulator certifies no entry itself.
    pub(super) is_active: bool,
    command_count: usize,
    has_rotation: bool,
    clients: Vec<PublicKey>,
    /// Every entry that has got a commit certificate, delivered or not.
    certified_entries: BTreeMap<u64, BTreeSet<ChangeDigest>>,
    /// The changes that those entries list, except freezes and the changes that were already omitted.
    committed_changes: BTreeSet<ChangeDigest>,
}

fn is_replacement(change: Change) -> bool {
    let is_approval = |record: &Record| matches!(record, Record::Incarnation(_));
    change.is_pending_kind() && change.get_records().iter().any(is_approval)
}

impl Simulation {
    /// Starts submitters in some of the seeds whose other activities need no commit.
    pub(super) fn start_commits(&mut self) {
        let options = &self.profile.options;
        let changes_layout =
            |(activity, weight): &_| *activity == Activity::ChangeLayout && *weight > 0;
        self.commits.is_active = options.has_log
            && (options.seed >> 9).is_multiple_of(2)
            && !self.has_imports
            && !self.profile.makes_mistakes
            && !self.profile.weights.iter().any(changes_layout);
        if self.commits.is_active {
            self.cluster.set_automatic_commits(false);
            // An uncommitted replacement that a rotation omits needs an operator's decision.
            if self.rng.random() {
                self.profile.max_loss_count = 0;
            }
            self.start_commands();
        }
    }

    /// Starts up to 3 commands at once, and schedules more.
    fn start_commands(&mut self) {
        for _ in 0..self.rng.random_range(1..=3) {
            self.start_command();
        }
        if self.commits.command_count < MAX_COMMAND_COUNT {
            let delay = self.draw_duration(4 * self.profile.max_gap);
            self.schedule(delay, Self::start_commands);
        }
    }

    fn start_command(&mut self) {
        self.commits.command_count += 1;
        self.cluster.sync_operators();
        let key = self.cluster.get_operator_keys().choose(&mut self.rng).cloned();
        let key = key.expect("there are operators");
        let change = self.draw_change(&key);
        let probability = choose(&mut self.rng, &[0.7, 1.0, 1.0]);
        let reachable = self.draw_nodes(probability);
        note!(self, "commit {} through nodes {reachable:?}", change.compute_digest());
        if change.parse_body().is_ok_and(|change| change.is_restriction()) {
            let changes = std::slice::from_ref(&change);
            reachable.iter().for_each(|node_id| self.cluster.submit_changes(node_id, changes));
        }
        let mut submitter = self.cluster.create_submitter_with_key(vec![change], key);
        submitter.reachable = reachable.iter().collect();
        submitter.corrupt_voters = self.checker.byzantine.iter().collect();
        let crash_probability = choose(&mut self.rng, &[0.0, 0.03, 0.1]);
        self.advance_submitter(submitter, crash_probability);
    }

    fn draw_change(&mut self, key: &SigningKey) -> SignedChange {
        let (state, unix_ms) = (self.cluster.get_cluster_state(), self.cluster.get_unix_ms());
        // Two rotations in a fork split the cluster.
        let can_rotate = self.profile.max_loss_count == 0
            && (self.checker.byzantine.is_empty() || !self.commits.has_rotation);
        let record = match (self.rng.random_range(0..5), self.commits.clients.choose(&mut self.rng))
        {
            (0, _) if can_rotate => {
                self.commits.has_rotation = true;
                self.checker.mistakes.allow_omitted_changes();
                return self.cluster.propose_partial_rotation(3).change;
            }
            (1, _) => {
                let (target, operator) = (FreezeTarget::Backup, key.get_public_key());
                let reason = self.commits.command_count.to_string();
                let mut signed =
                    state.create_freeze(Freeze { target, operator, frozen_at_ms: unix_ms, reason });
                signed.add_approval(key);
                return signed;
            }
            (2, Some(client)) => state.propose_client(*client, "other".into(), Vec::new()),
            _ => {
                let client = PublicKey(self.rng.random());
                self.commits.clients.push(client);
                let grants = vec![Grant { namespace: None, permission: Permission::Read }];
                state.propose_client(client, "other".into(), grants)
            }
        };
        self.cluster.approve_records(vec![record])
    }

    fn advance_submitter(&mut self, mut submitter: Submitter, crash_probability: f64) {
        self.checker.mistakes.may_fork = self.may_fork();
        let result = submitter.advance(&mut self.cluster);
        self.record_step(&submitter);
        if let Some(result) = result {
            return note!(self, "a command ends with {result:?}");
        }
        if submitter.get_step().is_some() && self.rng.random_bool(crash_probability) {
            return note!(self, "a command crashes");
        }
        let delay = Duration::from_micros(100) + self.draw_duration(Duration::from_millis(10));
        self.schedule(delay, move |simulation| {
            simulation.advance_submitter(submitter, crash_probability)
        });
    }

    fn record_step(&mut self, submitter: &Submitter) {
        match submitter.get_step() {
            Some(CommitStep::Sign { is_own: false, .. }) => {
                self.checker.coverage.mark(RareState::LockFinished)
            }
            Some(CommitStep::Deliver(changes)) => {
                let signed = changes.last().expect("the entry comes last");
                let entry = signed.parse_entry().expect("the committer has encoded it");
                note!(self, "entry {} is certified at {}", signed.compute_digest(), entry.index);
                let entries = self.commits.certified_entries.entry(entry.index).or_default();
                entries.insert(signed.compute_digest());
                self.checker.coverage.mark_if(RareState::LogForked, entries.len() > 1);
                let mut state = submitter.state.clone();
                state.merge_changes(changes);
                for signed in entry.changes.iter().filter_map(|key| state.get_changes().get(key)) {
                    let is_rotation = matches!(signed.parse_body(), Ok(Change::Rotation { .. }));
                    self.checker.coverage.mark_if(RareState::RotationCommitted, is_rotation);
                    if signed.parse_freeze().is_none() {
                        self.commits.committed_changes.insert(signed.compute_digest());
                    }
                }
            }
            _ => {}
        }
    }

    /// T12: forces the replacements on each node that knows fewer than 2 of its honest, running cell
    /// peers. Every other node must take them from its peers, and every node all other changes.
    pub(super) fn force_replacements(&mut self) {
        let running = self.list_running_nodes();
        for node_id in running.iter() {
            let Some(node) = self.cluster.find_node(node_id) else { continue };
            let state = node.get_cluster_state();
            let cell = state.get_newest_layout().and_then(|layout| layout.find_cell(node_id));
            let peers =
                cell.into_iter().flat_map(|cell| &cell.members).map(|member| member.node_id);
            let is_known = |peer: &NodeId| {
                let public_key = self.cluster.get_incarnation_key(*peer).get_public_key();
                (running - self.checker.byzantine - node_id.into()).contains(*peer)
                    && (state.get_current_incarnation(*peer))
                        .is_some_and(|(current, _)| current.public_key == public_key)
            };
            if peers.filter(is_known).count() < 2 {
                let mut changes = self.cluster.list_changes();
                changes.retain(|signed| signed.parse_body().is_ok_and(is_replacement));
                self.cluster.with_node(node_id, |node| node.force_changes(&changes));
            }
        }
    }

    /// Returns whether as many voters are corrupt or have lost a disk as two quorums share.
    fn may_fork(&self) -> bool {
        let voters = self.cluster.get_cluster_state().get_voters().expect("a layout exists");
        self.checker.byzantine.len() + self.loss_count + voters.node_ids.len() >= 2 * voters.quorum
    }

    /// Commits a change that has no effect. The outer error is a violation.
    fn commit_move_rate(&mut self) -> CheckResult<Result<(), CommitError>> {
        self.spread_changes();
        let state = self.cluster.get_cluster_state();
        let record = state.propose_move_rate(state.get_move_rate().keys_per_second);
        let mut submitter =
            self.cluster.create_submitter(vec![self.cluster.approve_records(vec![record])]);
        loop {
            let result = submitter.advance(&mut self.cluster);
            self.record_step(&submitter);
            self.run_for(Duration::from_millis(1))?;
            if let Some(result) = result {
                return Ok(result);
            }
        }
    }

    /// With every node up, one more commit succeeds. Then each index has one entry, and each
    /// committed change is valid, unless there were enough faulty voters for a fork.
    pub(super) fn finish_commits(&mut self) -> CheckResult {
        if !self.commits.is_active {
            return Ok(());
        }
        self.checker.mistakes.may_fork = self.may_fork();
        let deadline = self.cluster.get_time() + COMMIT_TIMEOUT;
        while let Err(error) = self.commit_move_rate()? {
            let is_overdue = self.cluster.get_time() >= deadline;
            require!(!is_overdue, "T11", "a healed cluster commits nothing: {error}");
            self.run_for(Duration::from_millis(500))?;
        }
        self.cluster.sync_operators();
        self.cluster.set_automatic_commits(true);
        if self.may_fork() {
            return Ok(());
        }
        let state = self.cluster.get_cluster_state();
        for (index, entries) in &self.commits.certified_entries {
            require!(entries.len() == 1, "T11", "index {index} has the entries {entries:?}");
            let is_stored = entries.iter().all(|entry| state.get_log_entry(entry).is_some());
            require!(is_stored, "T11", "the log lacks the certified entry {entries:?}");
        }
        for digest in &self.commits.committed_changes {
            let is_valid = state.get_changes().contains_key(digest);
            require!(is_valid, "T14", "the committed change {digest} is no longer valid");
        }
        Ok(())
    }
}
