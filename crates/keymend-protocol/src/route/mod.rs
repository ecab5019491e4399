//! The entry point of client requests. A holder serves a request; any other node forwards it.

mod answer;
mod forward;
mod handler;
mod loss;

use std::collections::BTreeMap;

use keymend_crypto::identity::PublicKey;
use serde::{Deserialize, Serialize};

use crate::api::{
    AttemptHint, Call, ErrorCode, Operation, Request, RequestError, Response, WaitList, WaitReason,
};
use crate::delegation::DelegationBudget;
use crate::event::Event;
use crate::invariant::{InvariantResult, require_at_most, require_equal};
use crate::key::HeldVersion;
use crate::reconcile::Reconciler;
use crate::schedule::JobResult;
use crate::verdict::Denial;
use crate::{Action, Context, KeyId, Limits, NodeId, Priority, RequestHandle, Seed, health};

pub(crate) use self::forward::RoutingTimer;
pub(crate) use self::handler::{AuthorizedRequest, Handler, Service, select_handler};

/// A forwarded request or its answer.
#[derive(Debug, Serialize, Deserialize)]
pub enum RouteMessage {
    /// Asks a holder to serve a request. It does not forward it again.
    Forward {
        /// Identifies the request at the entry node.
        route_id: u64,
        /// What the entry node knows about the call.
        hint: AttemptHint,
        /// The client's request.
        request: Box<Request>,
    },
    /// The holder's answer.
    Answer {
        /// Echoes the request.
        route_id: u64,
        /// The answer.
        answer: Answer,
    },
    /// Asks whether the holder still serves the requests with these route IDs.
    Check(Vec<u64>),
    /// Those that it does not serve. Any answer to them has preceded this message.
    Closed(Vec<u64>),
}

/// A holder's answer to a forwarded request.
#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    /// The holder served the request.
    Served(Result<Response, RequestError>),
    /// The holder cannot serve this key at present.
    Unable,
    /// The holder has compared its inventory with 3 other holders, and none has the key (S7).
    Absent,
    /// The holder lacks its share, and has found the key unrecoverable (R6).
    Unrecoverable,
    /// The holder knows the key only in a retired layout (S7).
    Unmoved,
}

impl Answer {
    fn get_denial(&self) -> Option<Denial> {
        match self {
            Self::Absent => Some(Denial::Absent),
            Self::Unrecoverable => Some(Denial::Lost),
            _ => None,
        }
    }
}

impl RouteMessage {
    pub(crate) fn get_priority(&self) -> Priority {
        match self {
            Self::Forward { request, .. } if is_dealing(&request.item.operation) => {
                Priority::Background
            }
            // These must overtake no request and no answer.
            Self::Check(_) | Self::Closed(_) => Priority::Background,
            _ => Priority::Signing,
        }
    }
}

/// Who waits for the answer to a request.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Requester {
    pub(crate) origin: Origin,
    pub(crate) call: Call,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Origin {
    Client(RequestHandle),
    Peer { node_id: NodeId, route_id: u64 },
}

pub(crate) enum RoutingResult {
    /// A request, which is authorized only if the check of its signature is `Ok`.
    Request(Box<AuthorizedRequest>, Result<(), RequestError>),
    Response(answer::CheckedResponse),
}

impl From<RoutingResult> for JobResult {
    fn from(result: RoutingResult) -> Self {
        Self::Routing(result)
    }
}

#[derive(Default)]
pub(crate) struct Routes {
    forwarded: BTreeMap<u64, forward::Route>,
    /// The entries of `forwarded` per client.
    client_counts: BTreeMap<PublicKey, usize>,
    /// The holders that are being probed because forwarded requests await them, each with the time
    /// since which it has answered none.
    watched_holders: BTreeMap<NodeId, crate::Instant>,
    budget: DelegationBudget,
    /// Client requests of which this node has not yet checked the signature.
    unverified_count: usize,
}

impl Routes {
    pub(crate) fn count_sessions(&self) -> usize {
        self.forwarded.len()
    }

    pub(crate) fn collect_waits(&self, waits: &mut WaitList) {
        let holders = self.forwarded.values().flat_map(|route| route.awaited.keys().copied());
        waits.add_waiters(WaitReason::ForwardedAnswer, self.forwarded.len(), holders);
        waits.add_waiters(WaitReason::Computation, self.unverified_count, []);
    }

    pub(crate) fn check_invariants(&self, limits: &Limits, has_jobs: bool) -> InvariantResult {
        let max_unverified_count = if has_jobs { limits.unverified_requests } else { 0 };
        require_at_most("unverified_count", self.unverified_count, max_unverified_count)?;
        require_equal("client_counts", self.client_counts.values().sum(), self.forwarded.len())?;
        require_at_most(
            "the forwarded request count",
            self.forwarded.len(),
            limits.forwarded_requests,
        )
    }

    /// Returns the request that `message` forwards, which this node must serve.
    pub(crate) fn handle_message(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        message: RouteMessage,
    ) -> Option<(Requester, Box<Request>)> {
        match message {
            RouteMessage::Forward { request, .. }
                if matches!(
                    request.item.operation,
                    Operation::ListKeys { .. }
                        | Operation::InspectKeys { .. }
                        | Operation::Transfer { .. }
                ) =>
            {
                context.report_misbehavior(sender, "a request for one node cannot be forwarded");
            }
            RouteMessage::Forward { route_id, hint, request } => {
                let call = Call { hint, received_at: context.get_now(), is_verified: false };
                let requester =
                    Requester { origin: Origin::Peer { node_id: sender, route_id }, call };
                context.served_routes.insert((sender, route_id));
                // S6: the signing queue accounts for the payload only.
                match crate::authorize::check_limits(&request) {
                    Ok(()) => return Some((requester, request)),
                    Err(error) => context.send_response(requester, Err(error)),
                }
            }
            RouteMessage::Answer { route_id, answer } => {
                self.watched_holders.entry(sender).and_modify(|time| *time = context.get_now());
                self.handle_answer(context, sender, route_id, answer)
            }
            RouteMessage::Check(route_ids) => loss::answer_check(context, sender, route_ids),
            RouteMessage::Closed(route_ids) => self.repeat_requests(context, sender, route_ids),
        }
        None
    }

    pub(crate) fn handle_result(&mut self, context: &mut Context, result: RoutingResult) {
        match result {
            RoutingResult::Request(request, result) => {
                self.handle_checked_request(context, request, result)
            }
            RoutingResult::Response(checked) => self.handle_checked_response(context, checked),
        }
    }
}

impl Routes {
    /// Lets another holder serve `request`, because this node's versions cannot.
    pub(crate) fn reroute_request(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        requester: Requester,
        request: Request,
    ) {
        let key_id = request.item.operation.get_key_id();
        let used_key_id = find_used_key(context, reconciler, &request);
        let is_absent = match &request.item.operation {
            Operation::GetNamedKey { namespace, name } => {
                is_seed_absent(context, reconciler, name.derive_seed(*namespace))
            }
            _ => key_id
                .is_some_and(|key_id| health::is_certainly_absent(context, reconciler, key_id)),
        };
        let answer = if is_absent {
            Answer::Absent
        } else if used_key_id.is_some_and(|key_id| reconciler.is_unrecoverable(&key_id)) {
            Answer::Unrecoverable
        } else if is_key_unmoved(context, reconciler, &request) {
            Answer::Unmoved
        } else if is_creation_blocked(reconciler, &request) {
            // L2: at most 2 holders have an abandoned creation, and its conflict needs 3 votes.
            let message = "an abandoned creation reserves this request_id or name";
            Answer::Served(Err(RequestError::new(ErrorCode::CreationConflict, message)))
        } else {
            Answer::Unable
        };
        if let Some(key_id) = key_id.filter(|key_id| reconciler.may_repair_key(context, key_id)) {
            context.emit_event(Event::KeyRequested { sender: context.id, key_id: *key_id });
        }
        match requester.origin {
            Origin::Client(_) => {
                self.forward_request(context, requester, request, answer.get_denial(), None)
            }
            Origin::Peer { node_id, route_id } => context.send_answer(node_id, route_id, answer),
        }
    }
}

/// S7: returns whether this node knows that no key with `seed` exists among its holders.
fn is_seed_absent(context: &Context, reconciler: &Reconciler, seed: Seed) -> bool {
    let lowest_key_id = KeyId::new(seed, [0; 24]);
    context.keys.find_by_seed(seed, None).is_none()
        && reconciler.list_seed_tasks(seed).next().is_none()
        && health::is_certainly_absent(context, reconciler, &lowest_key_id)
}

/// S7: returns whether this node forwards the key of `request` to a retired layout.
fn is_key_unmoved(context: &Context, reconciler: &Reconciler, request: &Request) -> bool {
    let key_id = match &request.item.operation {
        Operation::GetNamedKey { namespace, name } => {
            context.keys.find_by_seed(name.derive_seed(*namespace), None)
        }
        operation => operation.get_key_id().copied(),
    };
    if key_id.is_some_and(|key_id| reconciler.awaits_attestation(&key_id)) {
        return true;
    }
    let successor = key_id.and_then(|key_id| context.keys.get_entry(&key_id)?.successor.as_ref());
    successor.is_some_and(|successor| {
        context
            .cluster
            .get_retired_layouts()
            .any(|layout| layout.get_id() == successor.record.layout)
    })
}

/// Returns whether `request` is a creation whose seed has an abandoned one that can be a lost key.
fn is_creation_blocked(reconciler: &Reconciler, request: &Request) -> bool {
    let seeds = request.get_placement_seed().into_iter();
    matches!(request.item.operation, Operation::CreateKey { .. } | Operation::CreateNamedKey { .. })
        && (seeds.flat_map(|seed| reconciler.list_seed_tasks(seed)))
            .any(|key_id| reconciler.is_creation_final(&key_id))
}

/// Returns the key of which `request` needs 3 shares. A repeated creation confirms its key again.
fn find_used_key(context: &Context, reconciler: &Reconciler, request: &Request) -> Option<KeyId> {
    let has_only_row = |key_id: &KeyId| {
        reconciler.is_unrecoverable(key_id) && reconciler.find_lost_record(key_id).is_none()
    };
    match &request.item.operation {
        Operation::CreateKey { .. } | Operation::CreateNamedKey { .. } => {
            find_key_by_seed(context, reconciler, request.get_placement_seed()?)
        }
        // K4: a read needs no share, unless only a row is left and no certificate to show.
        Operation::GetKey(key_id) => Some(*key_id).filter(has_only_row),
        Operation::GetNamedKey { .. } => {
            reconciler.find_lost_key(request.get_placement_seed()?).filter(has_only_row)
        }
        operation => operation.get_key_id().copied(),
    }
}

/// Returns the key with `seed` that has settled on this node, or else one that it has found lost.
fn find_key_by_seed(context: &Context, reconciler: &Reconciler, seed: Seed) -> Option<KeyId> {
    let stored = context.keys.find_by_seed(seed, None);
    (stored.filter(|key_id| context.find_settled(key_id).is_some()))
        .or_else(|| reconciler.find_lost_key(seed))
}

fn is_dealing(operation: &Operation) -> bool {
    operation.is_creation() || matches!(operation, Operation::RefreshKey(_))
}

impl Context {
    /// V2: only a key with a settled version is served.
    pub(crate) fn find_settled(&self, key_id: &KeyId) -> Option<&HeldVersion> {
        self.keys.get_entry(key_id)?.get_settled()
    }

    pub(crate) fn find_signable(&self, key_id: &KeyId) -> Option<&HeldVersion> {
        self.keys.get_entry(key_id)?.find_signable()
    }

    pub(crate) fn send_response(
        &mut self,
        requester: Requester,
        mut result: Result<Response, RequestError>,
    ) {
        let is_signature = matches!(result, Ok(Response::Signature(_)));
        if is_signature {
            self.record_signature_duration(requester.call.get_age(self.get_now()));
        }
        // After a pause, an input can precede the timer of the deadline.
        if is_signature && self.get_now() > requester.call.get_deadline() {
            let message =
                format!("remaining_ms elapsed before node_id {} had the signature", self.id);
            result = Err(RequestError::new(ErrorCode::Unavailable, message));
        }
        // T7: a request with a name or a request ID shows its key ID only here.
        if let Ok(Response::Key(key)) = &result
            && let Err(error) = self.check_key_status(&Operation::GetKey(key.record.key_id))
        {
            result = Err(error);
        }
        match requester.origin {
            Origin::Client(handle) => self.actions.push_back(Action::Respond { handle, result }),
            Origin::Peer { node_id, route_id } => {
                self.send_answer(node_id, route_id, Answer::Served(result))
            }
        }
    }

    fn send_answer(&mut self, entry_node: NodeId, route_id: u64, answer: Answer) {
        self.served_routes.remove(&(entry_node, route_id));
        self.send_message(entry_node, RouteMessage::Answer { route_id, answer });
    }

    /// Answers with `error`, and writes a final one to the audit log.
    pub(crate) fn refuse_request(
        &mut self,
        requester: Requester,
        request: &Request,
        error: RequestError,
    ) {
        self.record_refusal(request, &error);
        self.send_response(requester, Err(error));
    }

    /// V4: returns the error for the first of `node_ids` that is unreachable.
    pub(crate) fn check_reachable(
        &self,
        node_ids: impl IntoIterator<Item = NodeId>,
    ) -> Result<(), RequestError> {
        match node_ids.into_iter().find(|node_id| !self.is_reachable(*node_id)) {
            Some(node_id) => Err(RequestError::new(
                ErrorCode::Unavailable,
                format!("holder node_id {node_id} is unreachable from node_id {}", self.id),
            )),
            None => Ok(()),
        }
    }
}
