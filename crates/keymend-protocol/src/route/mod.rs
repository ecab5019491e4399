//! The entry point of client requests. A holder serves a request; any other node forwards it.

mod answer;
mod forward;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::api::{AttemptHint, Call, ErrorCode, Operation, Request, RequestError, Response};
use crate::attempts::AttemptBudget;
use crate::invariant::{InvariantResult, require_at_most};
use crate::key::{CertifiedRecord, HeldVersion, KeyDetails};
use crate::{Action, Context, KeyId, Limits, Namespace, Node, NodeId, Priority, RequestHandle};

pub(crate) use self::answer::RoutingResult;
pub(crate) use self::forward::RoutingTimer;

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
}

impl RouteMessage {
    pub(crate) fn get_priority(&self) -> Priority {
        match self {
            Self::Forward { request, .. } if is_dealing(&request.item.operation) => {
                Priority::Background
            }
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

#[derive(Default)]
pub(crate) struct Routes {
    forwarded: BTreeMap<u64, forward::Route>,
    /// The holders that are being probed because forwarded requests await them.
    watched_holders: BTreeSet<NodeId>,
    budget: AttemptBudget,
    /// Client requests of which this node has not yet checked the signature.
    unverified_count: usize,
}

impl Routes {
    pub(crate) fn count_sessions(&self) -> usize {
        self.forwarded.len()
    }

    pub(crate) fn check_invariants(&self, limits: &Limits, has_jobs: bool) -> InvariantResult {
        let max_unverified_count = if has_jobs { limits.unverified_requests } else { 0 };
        require_at_most("unverified_count", self.unverified_count, max_unverified_count)?;
        require_at_most(
            "the forwarded request count",
            self.forwarded.len(),
            limits.forwarded_requests,
        )
    }
}

impl Node {
    /// Handles a client's request. Exactly one [`Action::Respond`] follows.
    pub fn handle_request(&mut self, handle: RequestHandle, request: Request, hint: AttemptHint) {
        let call = Call { hint, received_at: self.get_now() };
        self.serve_request(Requester { origin: Origin::Client(handle), call }, request);
    }

    pub(crate) fn handle_route_message(&mut self, sender: NodeId, message: RouteMessage) {
        match message {
            RouteMessage::Forward { request, .. }
                if matches!(
                    request.item.operation,
                    Operation::ListKeys { .. } | Operation::InspectKeys { .. }
                ) =>
            {
                self.report_misbehavior(sender, "a listing cannot be forwarded");
            }
            RouteMessage::Forward { route_id, hint, request } => {
                let call = Call { hint, received_at: self.get_now() };
                let requester =
                    Requester { origin: Origin::Peer { node_id: sender, route_id }, call };
                // S6: the signing queue accounts for the payload only.
                match crate::authorize::check_limits(&request) {
                    Ok(()) => self.serve_request(requester, *request),
                    Err(error) => self.respond(requester, Err(error)),
                }
            }
            RouteMessage::Answer { route_id, answer } => {
                self.routes.handle_answer(&mut self.context, sender, route_id, answer)
            }
        }
    }

    fn serve_request(&mut self, requester: Requester, request: Request) {
        let operation = &request.item.operation;
        let settled = operation.get_key_id().and_then(|key_id| self.find_settled(key_id));
        match (operation, settled) {
            // The holders that lost their shares must confirm it.
            _ if find_used_key(operation)
                .is_some_and(|key_id| self.is_key_unrecoverable(key_id)) =>
            {
                self.reroute_request(requester, request)
            }
            (Operation::Sign(arguments), _) if self.find_signable(&arguments.key_id).is_some() => {
                self.signing.coordinate_signature(&mut self.context, requester, request)
            }
            (Operation::RefreshKey(_), Some(_)) => self.coordinate_dealing(requester, request),
            (Operation::CreateKey { .. }, _) if self.can_coordinate_creation(&request) => {
                self.coordinate_dealing(requester, request)
            }
            (Operation::GetKey(_), Some(version)) => {
                let (namespace, certified) =
                    (version.record.descriptor.namespace, version.to_certified());
                let certified = certified.expect("a settled version has a certificate");
                self.authorize_then(
                    Priority::Signing,
                    requester,
                    request,
                    Some(namespace),
                    move |node, _| {
                        let key = node.describe_key(certified);
                        node.respond(requester, Ok(Response::Key(key)))
                    },
                );
            }
            (Operation::ListKeys { .. }, _) => self.list_keys(requester, request),
            (Operation::InspectKeys { .. }, _) => self.authorize_then(
                Priority::Signing,
                requester,
                request,
                None,
                move |node, request| {
                    if let Operation::InspectKeys { filter, cursor, limit, salt } =
                        &request.item.operation
                    {
                        let result = node
                            .inspect_keys(
                                &request.authorization.client,
                                filter,
                                cursor,
                                *limit as usize,
                                *salt,
                            )
                            .map(Response::Inspection);
                        node.respond(requester, result);
                    }
                },
            ),
            _ => self.reroute_request(requester, request),
        }
    }

    /// A node that is still repairing the key of this seed would turn a retry into a conflict.
    fn can_coordinate_creation(&self, request: &Request) -> bool {
        let seed = request.derive_seed();
        let is_repairing =
            self.reconciler.list_task_keys(KeyId::new(seed, [0; 24])).next().is_some_and(
                |key_id| key_id.get_seed() == seed && self.keys.get_entry(&key_id).is_none(),
            );
        !is_repairing
            && self
                .cluster
                .get_newest_layout()
                .is_some_and(|placement| placement.select_holders(seed).contains(&self.id))
    }

    /// Adds the key's status, as this node sees it, to `certified`.
    pub(crate) fn describe_key(&self, certified: CertifiedRecord) -> KeyDetails {
        let is_unrecoverable = self.is_key_unrecoverable(&certified.record.key_id);
        KeyDetails::new(certified, &self.cluster, is_unrecoverable)
    }

    /// Authorizes `request` fully, then continues with it, or answers `requester` with the refusal.
    pub(crate) fn authorize_then(
        &mut self,
        priority: Priority,
        requester: Requester,
        request: Request,
        namespace: Option<Namespace>,
        continuation: impl FnOnce(&mut Self, Request) + Send + 'static,
    ) {
        let check = match self.authorize_request(&request, namespace) {
            Ok(_) if self.routes.unverified_count >= self.limits.unverified_requests => {
                let message = format!(
                    "node_id {} has {} requests queued",
                    self.id, self.routes.unverified_count
                );
                return self
                    .respond(requester, Err(RequestError::new(ErrorCode::Overloaded, message)));
            }
            Ok(check) => check,
            Err(error) => return self.refuse_request(requester, &request, error),
        };
        self.routes.unverified_count += 1;
        self.compute(
            priority,
            move || (check.verify_request(&request), request),
            move |node, (result, request)| {
                node.routes.unverified_count -= 1;
                match result {
                    Ok(()) => continuation(node, request),
                    Err(error) => node.refuse_request(requester, &request, error),
                }
            },
        );
    }

    /// Lets another holder serve `request`, because this node's versions cannot.
    pub(crate) fn reroute_request(&mut self, requester: Requester, request: Request) {
        let key_id = request.item.operation.get_key_id();
        let used_key_id = find_used_key(&request.item.operation);
        let answer = if key_id.is_some_and(|key_id| self.is_certainly_absent(key_id)) {
            Answer::Absent
        } else if used_key_id.is_some_and(|key_id| self.reconciler.is_unrecoverable(key_id)) {
            Answer::Unrecoverable
        } else {
            Answer::Unable
        };
        if let Some(key_id) = key_id.filter(|key_id| self.reconciler.may_repair_key(self, key_id)) {
            let own_id = self.id;
            self.reconciler.prioritize_key(&mut self.context, own_id, *key_id);
        }
        match requester.origin {
            Origin::Client(_) => {
                self.routes.forward_request(&mut self.context, requester, request, &answer)
            }
            Origin::Peer { node_id, route_id } => {
                self.send(node_id, RouteMessage::Answer { route_id, answer })
            }
        }
    }

    /// S7. The holders in an omitted layout cannot be asked (T6).
    pub(crate) fn is_certainly_absent(&self, key_id: &KeyId) -> bool {
        self.keys.get_latest(key_id).is_none()
            && !self.reconciler.has_task(key_id)
            && self.reconciler.has_heard_holders(&self.context, key_id)
            && !self.cluster.has_omitted_layout()
    }
}

/// Returns the key of which `operation` needs 3 shares. A read needs one holder's record only.
fn find_used_key(operation: &Operation) -> Option<&KeyId> {
    operation.get_key_id().filter(|_| !matches!(operation, Operation::GetKey(_)))
}

fn is_dealing(operation: &Operation) -> bool {
    matches!(operation, Operation::CreateKey { .. } | Operation::RefreshKey(_))
}

impl Context {
    /// V2: only a key with a settled version is served.
    pub(crate) fn find_settled(&self, key_id: &KeyId) -> Option<&HeldVersion> {
        self.keys.get_entry(key_id)?.get_settled()
    }

    /// P4: a holder to which a key is moving signs before the move settles, because the old holders may be down.
    pub(crate) fn find_signable(&self, key_id: &KeyId) -> Option<&HeldVersion> {
        let entry = self.keys.get_entry(key_id)?;
        entry.get_settled().or_else(|| entry.get_committed().find(|version| version.id.number > 1))
    }

    pub(crate) fn respond(&mut self, requester: Requester, result: Result<Response, RequestError>) {
        match requester.origin {
            Origin::Client(handle) => self.actions.push_back(Action::Respond { handle, result }),
            Origin::Peer { node_id, route_id } => self
                .send(node_id, RouteMessage::Answer { route_id, answer: Answer::Served(result) }),
        }
    }

    /// Answers with `error`, and writes a final one to the audit log.
    pub(crate) fn refuse_request(
        &mut self,
        requester: Requester,
        request: &Request,
        error: RequestError,
    ) {
        self.record_refusal(request, &error);
        self.respond(requester, Err(error));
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
