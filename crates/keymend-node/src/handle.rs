//! The interface through which HTTP handlers reach the event loop.

use std::path::Path;
use std::sync::Arc;

use keymend_protocol::api::{
    AttemptHint, ErrorCode, KeyPresence, NodeStatus, Request, RequestError, Response,
};
use keymend_protocol::cluster::{
    CancelledDestruction, CheckedRequest, ClusterState, MergeOutcome, SignedChange, VoteResponse,
};
use keymend_protocol::link::{CheckedPage, FinishedMerge, MergeStep, PageChecker};
use keymend_protocol::{ClientRequest, ClientVerifier, ClusterId, KeyId};
use tokio::sync::{oneshot, watch};

use crate::driver::{Event, EventSender};
use crate::server::Reservation;

/// The result of each request of a batch, in order.
pub(crate) type BatchResults = Vec<Result<Response, RequestError>>;
/// Receives the outcome of a merge once it is durable.
pub(crate) type MergeReply = oneshot::Sender<Result<MergeStep, RequestError>>;

/// A cheaply cloneable reference to a running node.
///
/// Once the node stops, every call fails with [`ErrorCode::Unavailable`].
#[derive(Clone, Debug)]
pub struct NodeHandle {
    cluster_id: ClusterId,
    cluster_file: Arc<Path>,
    events: EventSender,
    verifier: watch::Receiver<Arc<ClientVerifier>>,
}

/// A call of a [`NodeHandle`] method, with the channel for its result.
pub(crate) enum Command {
    SubmitRequests(
        Vec<ClientRequest>,
        AttemptHint,
        Option<Arc<Reservation>>,
        oneshot::Sender<BatchResults>,
    ),
    RefuseRequest(Box<Request>, oneshot::Sender<RequestError>),
    GetStatus(oneshot::Sender<NodeStatus>),
    AnnounceStop,
    GetKeyPresence(KeyId, oneshot::Sender<KeyPresence>),
    GetClusterSnapshot(oneshot::Sender<Arc<ClusterState>>),
    GetOmittedChanges(oneshot::Sender<Vec<SignedChange>>),
    GetUploadChecker(Option<u64>, oneshot::Sender<Result<Box<PageChecker>, RequestError>>),
    StagePage(
        Option<u64>,
        Box<CheckedPage>,
        oneshot::Sender<Result<(u64, MergeOutcome), RequestError>>,
    ),
    FinishMerge(Box<FinishedMerge>, MergeReply),
    SubmitChanges(Vec<SignedChange>, MergeReply),
    SubmitStagedChanges(u64, MergeReply),
    ForceChanges(Vec<SignedChange>, MergeReply),
    RecordCancelledDestructions(Vec<CancelledDestruction>, MergeReply),
    GetVotingSnapshot(oneshot::Sender<(Arc<ClusterState>, u64)>),
    RecordVote(Box<CheckedRequest>, oneshot::Sender<VoteResponse>),
}

impl NodeHandle {
    pub(crate) fn new(
        cluster_id: ClusterId,
        cluster_file: &Path,
        events: EventSender,
        verifier: watch::Receiver<Arc<ClientVerifier>>,
    ) -> Self {
        Self { cluster_id, cluster_file: cluster_file.into(), events, verifier }
    }

    /// Returns the path of the node's cluster file.
    pub(crate) fn get_cluster_file(&self) -> &Path {
        &self.cluster_file
    }

    /// Returns the ID of the node's cluster.
    pub fn get_cluster_id(&self) -> ClusterId {
        self.cluster_id
    }

    /// Executes `requests` concurrently, and returns exactly one result for each, in order.
    pub async fn submit_requests(&self, requests: Vec<Request>) -> BatchResults {
        let requests = requests.into_iter().map(Into::into).collect();
        self.submit_hinted_requests(requests, AttemptHint::default(), None).await
    }

    /// Like [`Self::submit_requests`], with what the client knows about its call. The node keeps
    /// `reservation` until the last result, even if the caller stops waiting.
    pub(crate) async fn submit_hinted_requests(
        &self,
        requests: Vec<ClientRequest>,
        hint: AttemptHint,
        reservation: Option<Arc<Reservation>>,
    ) -> BatchResults {
        let request_count = requests.len();
        self.call_node(|reply| Command::SubmitRequests(requests, hint, reservation, reply))
            .await
            .unwrap_or_else(|error| vec![Err(error); request_count])
    }

    /// Returns the verifier of the node's present cluster state.
    pub(crate) fn get_client_verifier(&self) -> Arc<ClientVerifier> {
        self.verifier.borrow().clone()
    }

    /// Returns the error for a request that the verifier has rejected, and counts and audits it.
    pub(crate) async fn refuse_request(&self, request: Box<Request>) -> RequestError {
        let (Ok(error) | Err(error)) =
            self.call_node(|reply| Command::RefuseRequest(request, reply)).await;
        error
    }

    /// Returns the node's status.
    pub async fn get_status(&self) -> Result<NodeStatus, RequestError> {
        self.call_node(Command::GetStatus).await
    }

    /// Makes every later status and heartbeat say that the node is stopping.
    pub(crate) fn announce_stop(&self) {
        self.events.send_event(Event::Command(Command::AnnounceStop));
    }

    /// Returns whether `key_id` exists, as this node sees it.
    pub async fn get_key_presence(&self, key_id: KeyId) -> Result<KeyPresence, RequestError> {
        self.call_node(|reply| Command::GetKeyPresence(key_id, reply)).await
    }

    /// Returns every change and entry in the node's cluster state.
    pub async fn get_cluster_changes(&self) -> Result<Vec<SignedChange>, RequestError> {
        let state = self.get_cluster_snapshot().await?;
        Ok(state.list_portable_changes())
    }

    /// Returns the changes that a rotation omitted on this node (T6).
    pub(crate) async fn get_omitted_changes(&self) -> Result<Vec<SignedChange>, RequestError> {
        self.call_node(Command::GetOmittedChanges).await
    }

    /// Returns the node's cluster state, for use on another thread.
    pub(crate) async fn get_cluster_snapshot(&self) -> Result<Arc<ClusterState>, RequestError> {
        self.call_node(Command::GetClusterSnapshot).await
    }

    /// Returns what another thread needs to verify the next page of an upload.
    pub(crate) async fn get_upload_checker(
        &self,
        upload_id: Option<u64>,
    ) -> Result<Box<PageChecker>, RequestError> {
        self.call_node(|reply| Command::GetUploadChecker(upload_id, reply)).await?
    }

    /// Keeps one page of an upload, and returns the `upload_id` of the next.
    pub(crate) async fn stage_page(
        &self,
        upload_id: Option<u64>,
        page: CheckedPage,
    ) -> Result<(u64, MergeOutcome), RequestError> {
        self.call_node(|reply| Command::StagePage(upload_id, page.into(), reply)).await?
    }

    /// Sends the command that starts a merge, and runs the jobs that the node returns.
    async fn run_merge(
        &self,
        create_command: impl FnOnce(MergeReply) -> Command,
    ) -> Result<MergeOutcome, RequestError> {
        let mut step = self.call_node(create_command).await??;
        loop {
            let job = match step {
                MergeStep::Done(report) => return Ok(report.outcome),
                MergeStep::Run(job) => tokio::task::spawn_blocking(|| job.run_merge()),
            };
            let merge = job
                .await
                .map_err(|error| RequestError::new(ErrorCode::Unavailable, error.to_string()))?;
            step = self.call_node(|reply| Command::FinishMerge(merge, reply)).await??;
        }
    }

    /// Like [`Self::submit_changes`], for all pages of an upload.
    pub(crate) async fn submit_staged_changes(
        &self,
        upload_id: u64,
    ) -> Result<MergeOutcome, RequestError> {
        self.run_merge(|reply| Command::SubmitStagedChanges(upload_id, reply)).await
    }

    /// Merges `changes` into the cluster state, and returns once that state is durable.
    pub async fn submit_changes(
        &self,
        changes: Vec<SignedChange>,
    ) -> Result<MergeOutcome, RequestError> {
        self.run_merge(|reply| Command::SubmitChanges(changes, reply)).await
    }

    /// Like [`Self::submit_changes`], for changes that the node's cluster file contains (T12).
    pub(crate) async fn force_changes(
        &self,
        changes: Vec<SignedChange>,
    ) -> Result<MergeOutcome, RequestError> {
        self.run_merge(|reply| Command::ForceChanges(changes, reply)).await
    }

    /// T7: prevents the erasures of `destructions`. Returns once that is durable, if the cluster version allows it.
    pub(crate) async fn record_cancelled_destructions(
        &self,
        destructions: Vec<CancelledDestruction>,
    ) -> Result<(), RequestError> {
        self.run_merge(|reply| Command::RecordCancelledDestructions(destructions, reply))
            .await
            .map(drop)
    }

    /// Returns the state and the Unix time with which another thread checks a request for a vote.
    pub(crate) async fn get_voting_snapshot(
        &self,
    ) -> Result<(Arc<ClusterState>, u64), RequestError> {
        self.call_node(Command::GetVotingSnapshot).await
    }

    /// Returns the node's vote once it is durable, or its refusal.
    pub(crate) async fn record_vote(
        &self,
        checked: CheckedRequest,
    ) -> Result<VoteResponse, RequestError> {
        self.call_node(|reply| Command::RecordVote(checked.into(), reply)).await
    }

    async fn call_node<T>(
        &self,
        build_command: impl FnOnce(oneshot::Sender<T>) -> Command,
    ) -> Result<T, RequestError> {
        let (reply, result) = oneshot::channel();
        // A refused command drops `reply`, which the receiver reports.
        self.events.send_event(Event::Command(build_command(reply)));
        result.await.map_err(|_| RequestError::new(ErrorCode::Unavailable, "the node is stopping"))
    }
}
