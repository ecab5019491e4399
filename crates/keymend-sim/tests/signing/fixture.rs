//! Five nodes with one key, and access to their signing messages.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::{Quorum, Scheme};
use keymend_protocol::api::{
    AttemptHint, Operation, Request, RequestError, Response, SignArguments, SignatureOutput,
};
use keymend_protocol::key::{CertifiedRecord, KeyRecord};
use keymend_protocol::message::Message;
use keymend_protocol::sign::{Proposal, SignMessage};
use keymend_protocol::{Alarm, AuditEvent, EcdsaMode, NodeId, RequestHandle};
use keymend_sim::{Cluster, ClusterOptions, Verdict, create_sign_arguments};
use rand::RngExt;

/// The latency that a request on a key with 3 live, verified holders must not exceed.
pub const DEADLINE: Duration = Duration::from_millis(300);
/// The virtual CPU time of a job on a slow machine.
pub const JOB_TIME: Duration = Duration::from_micros(600);
/// Half of the round trip between zones.
pub const WIDE_AREA_DELAY: Duration = Duration::from_millis(20);

/// A signing message with its sender and its recipient.
pub type Envelope = (NodeId, NodeId, SignMessage);

/// A cluster in which every node holds `key`, and `coordinator` receives all requests.
pub struct Fixture {
    pub cluster: Cluster,
    pub key: CertifiedRecord,
    pub coordinator: NodeId,
    pub peers: [NodeId; 4],
    messages: Rc<RefCell<Vec<Envelope>>>,
    proposal_count: Rc<Cell<usize>>,
    pending_arguments: BTreeMap<RequestHandle, SignArguments>,
}

/// Returns the proposal of a coordinator's first message of an attempt.
pub fn get_proposal(message: &mut SignMessage) -> Option<&mut Proposal> {
    match message {
        SignMessage::FrostStart(start) => Some(&mut start.proposal),
        SignMessage::EcdsaStart { proposal, .. } => Some(proposal),
        _ => None,
    }
}

impl Fixture {
    pub fn new(scheme: Scheme) -> Self {
        Self::with_delay(scheme, Duration::from_micros(250))
    }

    pub fn with_job_time(scheme: Scheme, job_time: Duration) -> Self {
        let mut fixture = Self::new(scheme);
        for node_id in fixture.cluster.list_nodes() {
            fixture.cluster.set_job_time(node_id, job_time);
        }
        fixture
    }

    /// Every attempt has 3 signers. The tests in `five_holder` cover the other protocol.
    pub fn with_delay(scheme: Scheme, link_delay: Duration) -> Self {
        Self::with_options(
            scheme,
            ClusterOptions { link_delay, ecdsa_mode: EcdsaMode::Baseline, ..Default::default() },
        )
    }

    pub fn with_options(scheme: Scheme, options: ClusterOptions) -> Self {
        let mut cluster = Cluster::start(ClusterOptions { worker_count: 1, ..options });
        let (messages, proposal_count) = (Rc::default(), Rc::default());
        install_hook(&mut cluster, &messages, &proposal_count, |_, _, _| true);
        let key = cluster.create_key(scheme);
        cluster.wait_until_ready();
        cluster.run_for(Duration::from_secs(2));
        let [coordinator, peers @ ..] = key.record.holders;
        Self {
            cluster,
            key,
            coordinator,
            peers,
            messages,
            proposal_count,
            pending_arguments: BTreeMap::new(),
        }
    }

    /// Passes each signing message to `interceptor`, which may edit it, and returns false to lose it.
    pub fn set_interceptor(
        &mut self,
        interceptor: impl FnMut(NodeId, NodeId, &mut SignMessage) -> bool + 'static,
    ) {
        install_hook(&mut self.cluster, &self.messages, &self.proposal_count, interceptor);
    }

    /// The worst case for a request: one signer of its first attempt and one of its second turn
    /// faulty, and their messages pass through `interceptor`. Returns the list that they join.
    pub fn corrupt_chosen_holders(
        &mut self,
        mut interceptor: impl FnMut(&mut SignMessage) -> bool + 'static,
    ) -> Rc<RefCell<Vec<NodeId>>> {
        let shared = Rc::new(RefCell::new(Vec::new()));
        let faulty = Rc::clone(&shared);
        self.set_interceptor(move |sender, recipient, message| {
            let mut faulty = faulty.borrow_mut();
            let number = get_proposal(message).map(|proposal| proposal.attempt_id.number as usize);
            if faulty.len() < 2 && number == Some(faulty.len()) && !faulty.contains(&recipient) {
                faulty.push(recipient);
            }
            !faulty.contains(&sender) || interceptor(message)
        });
        shared
    }

    /// Returns the signing messages sent since the last call, lost ones included.
    pub fn take_messages(&mut self) -> Vec<Envelope> {
        self.messages.take()
    }

    /// Returns the first message with a proposal among those of [`Self::take_messages`].
    pub fn take_first_start(&mut self) -> Envelope {
        let mut messages = self.take_messages();
        let offset = messages.iter_mut().position(|(.., message)| get_proposal(message).is_some());
        messages.swap_remove(offset.unwrap())
    }

    /// Loses the next message that has a proposal.
    pub fn lose_next_start(&mut self) {
        let mut is_first = true;
        self.set_interceptor(move |_, _, message| {
            get_proposal(message).is_none() || !std::mem::take(&mut is_first)
        });
        self.take_messages();
    }

    pub fn count_attempts(&self) -> usize {
        self.proposal_count.get() / 2
    }

    pub fn create_arguments(&mut self) -> SignArguments {
        create_sign_arguments(&self.key, self.cluster.get_rng().random())
    }

    pub fn authorize_batch(&mut self, arguments: Vec<SignArguments>) -> Vec<Request> {
        let client = self.cluster.get_client_key().clone();
        self.cluster.create_batch(&client, arguments.into_iter().map(Operation::Sign).collect())
    }

    pub fn create_request(&mut self) -> Request {
        let arguments = self.create_arguments();
        self.cluster.create_request(Operation::Sign(arguments))
    }

    pub fn start_request(&mut self, request: Request) -> RequestHandle {
        self.start_hinted_request(request, AttemptHint::default())
    }

    pub fn start_hinted_request(&mut self, request: Request, hint: AttemptHint) -> RequestHandle {
        let Operation::Sign(arguments) = request.item.operation.clone() else {
            panic!("{request:?} does not sign")
        };
        let handle = self.cluster.send_hinted_request(self.coordinator, request, hint);
        self.pending_arguments.insert(handle, arguments);
        handle
    }

    /// Starts `count` single requests for random payloads.
    pub fn start_requests(&mut self, count: usize) -> Vec<RequestHandle> {
        let start = |_| {
            let request = self.create_request();
            self.start_request(request)
        };
        (0..count).map(start).collect()
    }

    /// Returns a request's result and its latency. S4: panics if the signature is invalid.
    pub fn wait_for_result(
        &mut self,
        handle: RequestHandle,
    ) -> (Result<SignatureOutput, RequestError>, Duration) {
        let reply = self.cluster.wait_for_reply(handle);
        let (cluster_id, arguments) =
            (self.cluster.get_cluster_state().get_cluster_id(), &self.pending_arguments[&handle]);
        let result = reply.result.map(|response| match response {
            Response::Signature(output) if output.is_valid_for(cluster_id, arguments) => *output,
            response => panic!("{response:?} is no valid signature"),
        });
        (result, reply.latency)
    }

    /// Returns the latency of a request that must succeed.
    #[track_caller]
    pub fn wait_for_signature(&mut self, handle: RequestHandle) -> Duration {
        let (result, latency) = self.wait_for_result(handle);
        result.unwrap();
        latency
    }

    pub fn submit_request(&mut self, request: Request) -> Result<SignatureOutput, RequestError> {
        let handle = self.start_request(request);
        self.wait_for_result(handle).0
    }

    /// Signs a random payload, and returns the latency.
    #[track_caller]
    pub fn sign_payload(&mut self) -> Duration {
        let handle = self.start_requests(1)[0];
        self.wait_for_signature(handle)
    }

    /// Returns the error of a request that must fail.
    #[track_caller]
    pub fn expect_failure(&mut self) -> RequestError {
        let request = self.create_request();
        self.submit_request(request).unwrap_err()
    }

    /// Leaves `coordinator` and the first two of `peers` running.
    pub fn keep_three_holders(&mut self) {
        self.peers[2..].iter().for_each(|peer| self.cluster.crash_node(*peer));
        self.cluster.run_for(Duration::from_millis(100));
    }

    /// Restarts a node, and runs for long enough that it reconnects.
    pub fn restart_node(&mut self, node_id: NodeId) {
        self.cluster.restart_node(node_id);
        self.cluster.run_for(Duration::from_secs(1));
    }

    pub fn get_record(&self) -> Arc<KeyRecord> {
        Arc::clone(&self.key.record)
    }

    pub fn get_members(&self, quorum: Quorum) -> [NodeId; 3] {
        self.key.record.get_members(quorum)
    }

    pub fn can_sign_with(&self, node_id: NodeId, peer: NodeId) -> bool {
        let status = self.cluster.get_node(node_id).get_status();
        status.peers.iter().any(|status| status.node_id == peer && status.can_sign)
    }

    pub fn count_signed_events(&self, node_id: NodeId) -> usize {
        let events = self.cluster.get_audit_events(node_id).iter();
        events.filter(|event| matches!(event, AuditEvent::Signed { .. })).count()
    }

    /// Returns the accused node and the problem of each alarm of any node.
    pub fn list_alarms(&self) -> Vec<(NodeId, String)> {
        let alarms =
            self.key.record.holders.into_iter().flat_map(|holder| self.cluster.list_alarms(holder));
        let describe = |alarm: &Alarm| match alarm {
            Alarm::PeerMisbehaved { node_id, problem } => (*node_id, problem.clone()),
            _ => panic!("unexpected alarm: {alarm}"),
        };
        alarms.map(describe).collect()
    }

    /// P6
    #[track_caller]
    pub fn assert_no_open_session(&mut self) {
        self.cluster.run_for(Duration::from_secs(4));
        for node_id in self.cluster.list_running_nodes() {
            assert_eq!(
                self.cluster.get_node(node_id).get_status().open_session_count,
                0,
                "node_id {node_id}"
            );
        }
    }
}

fn install_hook(
    cluster: &mut Cluster,
    messages: &Rc<RefCell<Vec<Envelope>>>,
    proposal_count: &Rc<Cell<usize>>,
    mut interceptor: impl FnMut(NodeId, NodeId, &mut SignMessage) -> bool + 'static,
) {
    let (messages, proposal_count) = (Rc::clone(messages), Rc::clone(proposal_count));
    cluster.set_frame_hook(move |sender, recipient, frame| {
        let Message::Sign(message) = &mut frame.message else { return Verdict::Deliver };
        let is_delivered = interceptor(sender, recipient, message);
        proposal_count.update(|count| count + usize::from(get_proposal(message).is_some()));
        messages.borrow_mut().push((sender, recipient, message.clone()));
        if is_delivered { Verdict::Deliver } else { Verdict::Drop }
    });
}
