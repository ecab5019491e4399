//! An operator's command that commits changes through the nodes' votes (T11).

use std::time::Duration;

use keymend_crypto::identity::SigningKey;
use keymend_protocol::NodeId;
use keymend_protocol::cluster::{
    ClusterState, CommitError, CommitStep, Committer, SignedChange, VoteRequest, VoteResponse,
};
use keymend_protocol::link::PendingVote;
use rand::RngExt;

use super::Cluster;
use super::machine::ProcessId;

/// How long a submitter waits for the votes of one phase.
const VOTE_TIMEOUT: Duration = Duration::from_secs(2);
/// The time between two operations of [`Cluster::run_submitter`].
const OPERATION_INTERVAL: Duration = Duration::from_millis(1);

/// Drives a [`Committer`], one request at a time. Dropping it is a crash of the command.
pub struct Submitter {
    /// The command's cluster file.
    pub state: ClusterState,
    /// The nodes that the command can reach.
    pub reachable: Vec<NodeId>,
    /// The nodes that sign every vote that this command requests.
    pub corrupt_voters: Vec<NodeId>,
    key: SigningKey,
    committer: Committer,
    /// `None` while the command waits until `deadline` to start an attempt.
    step: Option<CommitStep>,
    deadline: Duration,
    /// The votes of the present phase that are not durable yet.
    pending_votes: Vec<(NodeId, ProcessId, PendingVote)>,
}

impl Submitter {
    /// Returns the step that [`Self::advance`] executes next. `voters` has the remaining recipients.
    pub fn get_step(&self) -> Option<&CommitStep> {
        self.step.as_ref()
    }

    /// Executes one operation. Returns the result once there is one.
    pub fn advance(&mut self, cluster: &mut Cluster) -> Option<Result<(), CommitError>> {
        let next_step = match self.step.take() {
            None if cluster.get_time() < self.deadline => return None,
            None => {
                self.exchange_state(cluster);
                self.committer.start_attempt(&self.state, cluster.get_unix_ms())
            }
            Some(CommitStep::Sign { mut entry, round, .. }) => {
                entry.add_submission(&self.key, round);
                self.committer.send_attempt(entry)
            }
            Some(CommitStep::Send { mut voters, request }) => {
                let Some(step) = self.collect_votes(cluster, &mut voters, &request) else {
                    self.step = Some(CommitStep::Send { voters, request });
                    return None;
                };
                step
            }
            Some(CommitStep::Deliver(changes)) => {
                self.state.merge_changes(&changes);
                self.exchange_state(cluster);
                self.committer.start_attempt(&self.state, cluster.get_unix_ms())
            }
            Some(CommitStep::Retry(max_delay)) => {
                let delay = cluster.rng.random_range(Duration::ZERO..=max_delay);
                self.deadline = cluster.get_time() + delay;
                return None;
            }
            Some(CommitStep::Done) => return Some(Ok(())),
            Some(CommitStep::Failed(error)) => return Some(Err(error)),
        };
        self.pending_votes.clear();
        (self.step, self.deadline) = (Some(next_step), cluster.get_time() + VOTE_TIMEOUT);
        None
    }

    /// Sends `request` to one of `voters`, and passes on the answers that are ready.
    fn collect_votes(
        &mut self,
        cluster: &mut Cluster,
        voters: &mut Vec<NodeId>,
        request: &VoteRequest,
    ) -> Option<CommitStep> {
        let mut responses = Vec::new();
        voters.retain(|voter| self.reachable.contains(voter));
        if !voters.is_empty() {
            let voter = voters.swap_remove(cluster.rng.random_range(0..voters.len()));
            if self.corrupt_voters.contains(&voter) {
                let vote =
                    request.attempt.sign_vote(request.phase, cluster.get_incarnation_key(voter));
                responses.push((voter, VoteResponse::Vote(vote)));
            } else if let Some(process_id) =
                cluster.get_machine(voter).process_id.filter(|_| cluster.is_running(voter))
            {
                match cluster.request_vote(voter, request.clone()) {
                    Ok(vote) => self.pending_votes.push((voter, process_id, vote)),
                    Err(response) => responses.push((voter, response)),
                }
            }
        }
        self.pending_votes.retain(|(voter, process_id, vote)| {
            let Some(process) = &cluster.processes[process_id.0] else { return false };
            let response = process.node.release_vote(vote).filter(|_| !process.is_paused);
            response.map(|response| responses.push((*voter, response))).is_none()
        });
        for (voter, response) in responses {
            if let Some(step) = self.committer.add_response(&self.state, voter, response) {
                return Some(step);
            }
        }
        let has_ended = voters.is_empty() && self.pending_votes.is_empty();
        (has_ended || cluster.get_time() >= self.deadline)
            .then(|| self.committer.finish_phase(&self.state))
    }

    /// Merges the states of the reachable nodes, and sends each the result.
    fn exchange_state(&mut self, cluster: &mut Cluster) {
        let is_outdated = |cluster: &Cluster, state: &ClusterState, node_id| {
            cluster.is_running(node_id)
                && cluster.get_node(node_id).get_cluster_state().get_digest() != state.get_digest()
        };
        for &node_id in &self.reachable {
            if is_outdated(cluster, &self.state, node_id) {
                let changes = cluster.get_node(node_id).get_cluster_state().list_portable_changes();
                self.state.merge_changes(&changes);
            }
        }
        for &node_id in &self.reachable {
            if is_outdated(cluster, &self.state, node_id) {
                cluster.submit_changes(node_id, &self.state.list_portable_changes());
            }
        }
    }
}

impl Cluster {
    /// Returns a command of the first operator that commits `changes`, and reaches every node.
    pub fn create_submitter(&self, changes: Vec<SignedChange>) -> Submitter {
        self.create_submitter_with_key(changes, self.operators.keys[0].clone())
    }

    /// Like [`Self::create_submitter`], for the operator with `key`.
    pub fn create_submitter_with_key(
        &self,
        changes: Vec<SignedChange>,
        key: SigningKey,
    ) -> Submitter {
        Submitter {
            state: self.operators.state.clone(),
            reachable: self.list_nodes(),
            corrupt_voters: Vec::new(),
            key,
            committer: Committer::new(changes),
            step: None,
            deadline: Duration::ZERO,
            pending_votes: Vec::new(),
        }
    }

    /// Runs `submitter` until it has a result, or until `is_interrupted` holds for its next step.
    pub fn run_submitter(
        &mut self,
        submitter: &mut Submitter,
        is_interrupted: impl Fn(&CommitStep) -> bool,
    ) -> Option<Result<(), CommitError>> {
        while !submitter.get_step().is_some_and(&is_interrupted) {
            if let Some(result) = submitter.advance(self) {
                return Some(result);
            }
            self.run_for(OPERATION_INTERVAL);
        }
        None
    }

    /// Runs `submitter` to its end. The operators' state then has everything that it knows.
    pub fn finish_submitter(&mut self, mut submitter: Submitter) -> Result<(), CommitError> {
        let result = self.run_submitter(&mut submitter, |_| false);
        self.operators.state.merge_changes(&submitter.state.list_portable_changes());
        result.expect("nothing interrupts the submitter")
    }

    /// Commits `changes` through the votes of the running nodes.
    pub fn commit_changes(&mut self, changes: Vec<SignedChange>) -> Result<(), CommitError> {
        self.finish_submitter(self.create_submitter(changes))
    }

    /// Passes `request` to the running node `node_id`. Returns its vote, or else its refusal.
    pub fn request_vote(
        &mut self,
        node_id: NodeId,
        request: VoteRequest,
    ) -> Result<PendingVote, VoteResponse> {
        let vote = self.with_node(node_id, |node| {
            let unix_ms = node.get_peer_time_ms();
            node.record_vote(node.get_cluster_state().check_vote_request(request, unix_ms)?)
        });
        vote.map_err(VoteResponse::Refusal)
    }
}
