//! Answers the calls of a [`crate::NodeHandle`].

use std::sync::Arc;
use std::time::Duration;

use keymend_protocol::api::{ErrorCode, NodeStatus, RequestError};
use keymend_protocol::cluster::{ClusterState, VoteRefusal, VoteResponse};
use keymend_protocol::link::MergeStep;

use super::Driver;
use crate::handle::{Command, MergeReply};
use crate::server::TimeBudget;

impl Driver {
    /// S6: only client requests need a credential, so all other commands use the anonymous budget.
    pub(super) fn handle_command(&mut self, command: Command) {
        if matches!(command, Command::SubmitRequests(..)) {
            return self.execute_command(command);
        }
        let digest = self.node.get_cluster_state().get_digest();
        let ((), cpu_time) = TimeBudget::measure_work(|| self.execute_command(command));
        // The operators have signed a command that changes the state.
        if digest == self.node.get_cluster_state().get_digest() {
            self.services.anonymous_budget.charge_time(cpu_time);
        }
    }

    /// Gives the HTTP handlers the clients of a changed cluster state.
    pub(super) fn publish_clients(&mut self) {
        let state = self.node.get_cluster_state();
        if self.published_digest.replace(state.get_digest()) != Some(state.get_digest()) {
            self.services.audit.update_approval(state);
            self.services.verifier.send_replace(self.node.create_client_verifier().into());
        }
    }

    fn get_cluster_snapshot(&self) -> Arc<ClusterState> {
        self.node.get_cluster_state().clone().into()
    }

    fn execute_command(&mut self, command: Command) {
        match command {
            Command::SubmitRequests(requests, hint, reservation, reply) => {
                for (handle, request) in
                    self.requests.register_batch(requests, hint, reservation, reply)
                {
                    self.node.handle_request(handle, request, hint);
                }
            }
            Command::RefuseRequest(request, reply) => {
                let error = self.node.refuse_unverified_request(&request);
                let operation = (&request.item.operation).into();
                self.services.metrics.count_request(operation, Some(error.code), Duration::ZERO);
                drop(reply.send(error));
            }
            Command::GetStatus(reply) => {
                *self.services.metrics.signing_counters.lock() = self.node.list_counters();
                self.services.metrics.triple_seeds.set(self.node.count_triple_seeds() as i64);
                let audit_remaining_days =
                    self.services.metrics.audit_remaining_days.get().try_into().ok();
                let retained_damage = self.services.metrics.retained_damage.get() as usize;
                drop(reply.send(NodeStatus {
                    audit_remaining_days,
                    retained_damage,
                    ..self.node.get_status()
                }));
            }
            Command::AnnounceStop => self.node.announce_stop(),
            Command::GetKeyPresence(key_id, reply) => {
                let _ = reply.send(self.node.get_key_presence(&key_id));
            }
            Command::GetClusterSnapshot(reply) => drop(reply.send(self.get_cluster_snapshot())),
            Command::GetOmittedChanges(reply) => {
                let omitted = self.node.get_cluster_state().list_omitted_changes();
                drop(reply.send(omitted.map(|(_, change)| change.clone()).collect()));
            }
            Command::GetUploadChecker(upload_id, reply) => {
                drop(reply.send(self.node.create_upload_checker(upload_id).map(Box::new)));
            }
            Command::StagePage(upload_id, page, reply) => {
                drop(reply.send(self.node.stage_page(upload_id, *page)));
            }
            Command::SubmitChanges(changes, reply) => {
                let step = self.node.start_merge(changes, false);
                self.queue_merge_reply(step, reply);
            }
            Command::ForceChanges(changes, reply) => {
                let step = self.node.start_merge(changes, true);
                self.queue_merge_reply(step, reply);
            }
            Command::RecordCancelledDestructions(destructions, reply) => {
                self.node.record_cancelled_destructions(destructions);
                self.queue_merge_reply(MergeStep::Done(Default::default()), reply);
            }
            Command::FinishMerge(merge, reply) => {
                let step = self.node.finish_merge(*merge);
                self.queue_merge_reply(step, reply);
            }
            Command::GetVotingSnapshot(reply) => {
                drop(reply.send((self.get_cluster_snapshot(), self.node.get_peer_time_ms())));
            }
            Command::RecordVote(checked, reply) => match self.node.record_vote(*checked) {
                Ok(vote) => {
                    self.pending_votes.push((vote, reply));
                    self.answer_merges(true);
                }
                Err(refusal) => drop(reply.send(VoteResponse::Refusal(refusal))),
            },
            Command::SubmitStagedChanges(upload_id, reply) => {
                match self.node.list_staged_changes(upload_id) {
                    Ok(changes) => {
                        let step = self.node.start_merge(changes, false);
                        self.queue_merge_reply(step, reply);
                    }
                    Err(error) => drop(reply.send(Err(error))),
                }
            }
        }
    }

    fn queue_merge_reply(&mut self, step: MergeStep, reply: MergeReply) {
        if let MergeStep::Run(_) = step {
            return drop(reply.send(Ok(step)));
        }
        self.pending_merges.retain(|(_, reply)| !reply.is_closed());
        self.pending_merges.push((step, reply));
        self.answer_merges(true);
    }

    /// T3, T11: a merge or a vote succeeds only when its result is durable.
    pub(super) fn answer_merges(&mut self, has_write_succeeded: bool) {
        for (vote, reply) in std::mem::take(&mut self.pending_votes) {
            match self.node.release_vote(&vote) {
                Some(response) => drop(reply.send(response)),
                None if reply.is_closed() => {}
                None if has_write_succeeded => self.pending_votes.push((vote, reply)),
                None => drop(reply.send(VoteResponse::Refusal(VoteRefusal::Unavailable))),
            }
        }
        let is_stored = self.node.get_stored_digest() == self.node.get_cluster_state().get_digest()
            && !self.node.is_storing_cancellations();
        if is_stored || !has_write_succeeded {
            for (step, reply) in self.pending_merges.drain(..) {
                let message = "the node cannot store the cluster state";
                let error = || RequestError::new(ErrorCode::Unavailable, message);
                let _ = reply.send(is_stored.then_some(step).ok_or_else(error));
            }
        }
    }
}
