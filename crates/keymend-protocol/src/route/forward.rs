//! An entry node's search for a holder that serves a request. It trusts no single answer.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use keymend_crypto::{HOLDER_COUNT, THRESHOLD};
use rand::RngExt;

use super::{Answer, Requester, RouteMessage, find_used_key, is_dealing};
use crate::api::{ErrorCode, Operation, Request, RequestError, Response};
use crate::cluster::Holders;
use crate::key::{KeyDetails, Stage};
use crate::schedule::TimerId;
use crate::sign::SignMessage;
use crate::{Instant, KeyId, Node, NodeId, Priority, RequestHandle, StateDigest};

/// With 3 round trips, the time after which a holder counts as silent.
const HEDGE_DELAY: Duration = Duration::from_millis(40);
const READ_TIMEOUT: Duration = Duration::from_secs(4);
/// Covers a holder's queue of dealings or batch items.
const QUEUED_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct Route {
    handle: RequestHandle,
    request: Request,
    /// The holders in each active layout.
    placements: Vec<Holders>,
    /// The cluster state from which `placements` stems.
    state_digest: StateDigest,
    untried: VecDeque<NodeId>,
    awaited: BTreeSet<NodeId>,
    verifying_count: usize,
    absent: BTreeSet<NodeId>,
    /// Whether the holders in retired layouts have been added to `untried`.
    includes_retired_layouts: bool,
    unrecoverable: BTreeSet<NodeId>,
    /// A holder's answer to a read with the status `unrecoverable`. It stands unless 3 refute it.
    loss_report: Option<KeyDetails>,
    /// The holders that served the key with another status after `loss_report`.
    refuting_holders: BTreeSet<NodeId>,
    errors: Vec<RequestError>,
    started_at: Instant,
    hedge_timer: Option<TimerId>,
}

impl Route {
    /// S7: once 3 holders of one layout have lost their shares, the other 2 cannot sign.
    fn find_loss_error(&self) -> Option<RequestError> {
        let key_id = find_used_key(&self.request.item.operation)?;
        let node_ids = self.placements.iter().find_map(|holders| {
            let lost = self.unrecoverable.iter().filter(|node_id| holders.contains(node_id));
            let node_ids: Vec<_> = lost.map(NodeId::to_string).collect();
            (node_ids.len() >= THRESHOLD).then(|| node_ids.join(", "))
        })?;
        let message = format!(
            "key_id {key_id} is unrecoverable: holders {node_ids} have lost their shares, and fewer than {THRESHOLD} remain"
        );
        Some(RequestError::new(ErrorCode::KeyUnrecoverable, message))
    }

    /// S7: records the verified `key` from `holder`, and returns whether it ends the request.
    fn admit_key(&mut self, holder: NodeId, key: &KeyDetails) -> bool {
        let is_read = matches!(self.request.item.operation, Operation::GetKey(_));
        if is_read && key.is_unrecoverable() {
            self.loss_report = Some(key.clone());
            return false;
        }
        self.refuting_holders.insert(holder);
        self.loss_report.is_none() || self.refuting_holders.len() >= THRESHOLD
    }

    fn may_queue(&self) -> bool {
        is_dealing(&self.request.item.operation) || !self.request.proof.is_empty()
    }
}

impl Node {
    /// `own_answer` counts like that of another holder.
    pub(super) fn forward_request(
        &mut self,
        handle: RequestHandle,
        request: Request,
        own_answer: &Answer,
    ) {
        let operation = &request.item.operation;
        let admission = self
            .admit_request(&request)
            .and_then(|_| self.check_key_status(operation))
            .and_then(|()| match self.routes.forwarded.len() {
                count if count >= self.limits.forwarded_requests => Err(RequestError::new(
                    ErrorCode::Overloaded,
                    format!("node_id {} is forwarding {count} requests", self.id),
                )),
                _ => Ok(()),
            });
        if let Err(error) = admission {
            return self.refuse_request(Requester::Client(handle), &request, error);
        }
        let (seed, layout_count) = operation
            .get_key_id()
            .map_or((request.derive_seed(), 1), |key_id| (key_id.get_seed(), usize::MAX));
        let placements: Vec<_> = self
            .cluster
            .get_active_layouts()
            .take(layout_count)
            .map(|placement| placement.select_holders(seed))
            .collect();
        let rotation = self.rng.random_range(0..HOLDER_COUNT);
        let mut untried = VecDeque::new();
        for mut holders in placements.iter().copied() {
            holders.rotate_left(rotation);
            // An open link is cheaper than a new one.
            holders.sort_by_key(|holder| (!self.is_responsive(*holder), self.is_degraded(*holder)));
            for holder in holders {
                if holder != self.id && self.is_reachable(holder) && !untried.contains(&holder) {
                    untried.push_back(holder);
                }
            }
        }
        // Random, so that an answer to an earlier process of this node matches nothing.
        let route_id = self.rng.random();
        let select_own_id =
            |is_selected: bool| is_selected.then_some(self.id).into_iter().collect();
        let route = Route {
            handle,
            request,
            placements,
            state_digest: self.cluster.get_digest(),
            untried,
            awaited: BTreeSet::new(),
            verifying_count: 0,
            absent: select_own_id(matches!(own_answer, Answer::Absent)),
            includes_retired_layouts: false,
            unrecoverable: select_own_id(matches!(own_answer, Answer::Unrecoverable)),
            loss_report: None,
            refuting_holders: BTreeSet::new(),
            errors: Vec::new(),
            started_at: self.get_now(),
            hedge_timer: None,
        };
        self.routes.forwarded.insert(route_id, route);
        self.ask_holders(route_id, 1);
    }

    /// Forwards to `count` more holders, or fails the request if nobody is left to answer.
    fn ask_holders(&mut self, route_id: u64, count: usize) {
        let Some(route) = self.routes.forwarded.get_mut(&route_id) else { return };
        let holders: Vec<_> = route.untried.drain(..count.min(route.untried.len())).collect();
        route.awaited.extend(&holders);
        if route.awaited.is_empty() && route.verifying_count == 0 {
            return self.fail_route(route_id);
        }
        // L2: a dealing is never hedged. For a batch item, a delay does not mean silence.
        let is_hedged = !route.may_queue() && !route.untried.is_empty();
        let is_watched = route.may_queue() && !is_dealing(&route.request.item.operation);
        let (request, previous_timer) = (route.request.clone(), route.hedge_timer.take());
        previous_timer.into_iter().for_each(|timer| self.cancel_timer(timer));
        let round_trip = holders
            .iter()
            .filter_map(|holder| self.links.get_round_trip(*holder))
            .max()
            .unwrap_or_default();
        for holder in holders {
            self.send(
                holder,
                RouteMessage::Forward { route_id, request: Box::new(request.clone()) },
            );
            if is_watched && self.routes.watched_holders.insert(holder) {
                self.watch_holder(holder);
            }
        }
        if is_hedged {
            // S5: the hedge goes to 2 holders, so that it survives a second silent one.
            let timer = self
                .schedule(HEDGE_DELAY + 3 * round_trip, move |node| node.ask_holders(route_id, 2));
            self.routes
                .forwarded
                .entry(route_id)
                .and_modify(|route| route.hedge_timer = Some(timer));
        }
    }

    /// S5: probes `holder` while batch items await it, and hedges them once it sends nothing at all.
    fn watch_holder(&mut self, holder: NodeId) {
        let probed_at = self.get_now();
        self.send(holder, SignMessage::Probe);
        let round_trip = self.links.get_round_trip(holder).unwrap_or_default();
        self.schedule(HEDGE_DELAY + 3 * round_trip, move |node| {
            let mut waiting = node.routes.forwarded.iter().filter(|(_, route)| {
                route.awaited.contains(&holder) && !is_dealing(&route.request.item.operation)
            });
            let has_answered = node.links.get_last_received(holder) > Some(probed_at);
            if has_answered && waiting.next().is_some() {
                return node.watch_holder(holder);
            }
            let route_ids: Vec<_> = waiting.map(|(route_id, _)| *route_id).collect();
            node.routes.watched_holders.remove(&holder);
            route_ids.into_iter().for_each(|route_id| node.ask_holders(route_id, 1));
        });
    }

    pub(super) fn handle_answer(&mut self, holder: NodeId, route_id: u64, answer: Answer) {
        let Some(route) = self
            .routes
            .forwarded
            .get_mut(&route_id)
            .filter(|route| route.awaited.contains(&holder))
        else {
            return;
        };
        route.awaited.remove(&holder);
        let is_dealing = is_dealing(&route.request.item.operation);
        match answer {
            Answer::Served(Ok(response)) => {
                return self.verify_response(holder, route_id, response);
            }
            // S7: one holder's word never means that a key does not exist.
            Answer::Served(Err(error)) if error.code == ErrorCode::KeyNotFound => {}
            Answer::Served(Err(error)) if error.code == ErrorCode::KeyUnrecoverable => {}
            Answer::Served(Err(error)) => {
                let agreeing_count =
                    1 + route.errors.iter().filter(|other| other.code == error.code).count();
                // L2: a dealing is not repeated elsewhere, but one holder's word is never final.
                let ends_dealing = error.code.is_retryable()
                    || (error.code == ErrorCode::CreationConflict
                        && route.request.item.operation.get_key_id().is_none());
                if (is_dealing && ends_dealing) || agreeing_count >= THRESHOLD {
                    return self.finish_route(route_id, Err(error));
                }
                route.errors.push(error);
            }
            Answer::Unable => {}
            Answer::Unrecoverable => {
                route.unrecoverable.insert(holder);
                if let Some(error) = route.find_loss_error() {
                    return self.finish_route(route_id, Err(error));
                }
            }
            Answer::Absent => {
                route.absent.insert(holder);
                let is_absent = |holders: &Holders| {
                    holders.iter().filter(|holder| route.absent.contains(holder)).count()
                        >= THRESHOLD
                };
                // S7: under another cluster state, the key can be with holders that were not asked.
                let is_current = route.state_digest == self.context.cluster.get_digest();
                if let Some(key_id) = route
                    .request
                    .item
                    .operation
                    .get_key_id()
                    .filter(|_| is_current && route.placements.iter().all(is_absent))
                {
                    let key_id = *key_id;
                    return self.search_retired_layouts(route_id, key_id);
                }
            }
        }
        self.ask_holders(route_id, 1);
    }

    /// S7: a restored disk can hold a key in a layout that was retired after its backup.
    fn search_retired_layouts(&mut self, route_id: u64, key_id: KeyId) {
        let Some(route) = self.routes.forwarded.get(&route_id) else { return };
        let mut holders = self.cluster.list_possible_former_holders(&key_id, &route.absent);
        if holders.is_empty() {
            let message = format!("key_id {key_id} does not exist");
            return self
                .finish_route(route_id, Err(RequestError::new(ErrorCode::KeyNotFound, message)));
        }
        holders.retain(|holder| {
            *holder != self.id && self.is_reachable(*holder) && !route.awaited.contains(holder)
        });
        let Some(route) = self.routes.forwarded.get_mut(&route_id) else { return };
        if !std::mem::replace(&mut route.includes_retired_layouts, true) {
            route.untried = holders.into_iter().collect();
        }
        self.ask_holders(route_id, usize::MAX);
    }

    /// P1, P8: a holder's result is passed on only if the key ID or the request proves it.
    fn verify_response(&mut self, holder: NodeId, route_id: u64, response: Response) {
        let Some(route) = self.routes.forwarded.get_mut(&route_id) else { return };
        route.verifying_count += 1;
        let (request, cluster_id) = (route.request.clone(), self.cluster.get_cluster_id());
        let priority = if is_dealing(&request.item.operation) {
            Priority::Background
        } else {
            Priority::Signing
        };
        let is_unverifiable =
            matches!(&response, Response::Key(key) if key.may_name_omitted_change(&self.cluster));
        let check = match &response {
            Response::Key(certified) if certified.certificate.get_stage() == Stage::Settled => {
                self.prepare_certificate_check(certified).ok()
            }
            _ => None,
        };
        let verify = move || {
            let is_valid = match (&request.item.operation, &response) {
                (Operation::Sign(arguments), Response::Signature(output)) => {
                    output.is_valid_for(cluster_id, arguments)
                }
                (Operation::GetKey(key_id) | Operation::RefreshKey(key_id), Response::Key(key)) => {
                    key.record.key_id == *key_id
                }
                (Operation::CreateKey { namespace, scheme }, Response::Key(key)) => {
                    let descriptor = &key.record.descriptor;
                    (key.record.key_id.get_seed(), descriptor.namespace, descriptor.scheme)
                        == (request.derive_seed(), *namespace, *scheme)
                }
                _ => false,
            };
            let is_certified = || check.is_some_and(|check| check.verify_signatures().is_ok());
            (is_valid && (matches!(response, Response::Signature(_)) || is_certified()))
                .then_some(response)
        };
        self.compute(priority, verify, move |node, response| {
            if let Some(mut response) = response {
                if let Response::Key(key) = &mut response {
                    *key = key.resolve_status(&node.cluster);
                    if let Some(route) = node.routes.forwarded.get_mut(&route_id)
                        && !route.admit_key(holder, key)
                    {
                        route.verifying_count -= 1;
                        return node.ask_holders(route_id, usize::MAX);
                    }
                }
                return node.finish_route(route_id, Ok(response));
            }
            if !is_unverifiable {
                node.report_misbehavior(
                    holder,
                    "its result for a forwarded request does not verify",
                );
            }
            node.routes.forwarded.entry(route_id).and_modify(|route| route.verifying_count -= 1);
            node.ask_holders(route_id, 1);
        });
    }

    /// P6: stops waiting for unreachable holders, and ends the requests that have timed out.
    pub(crate) fn expire_routes(&mut self) {
        let now = self.get_now();
        for route_id in self.routes.forwarded.keys().copied().collect::<Vec<_>>() {
            let Some(route) = self.routes.forwarded.get(&route_id) else { continue };
            if now - route.started_at
                > if is_dealing(&route.request.item.operation) {
                    QUEUED_TIMEOUT
                } else {
                    READ_TIMEOUT
                }
            {
                self.fail_route(route_id);
                continue;
            }
            for holder in route
                .awaited
                .iter()
                .copied()
                .filter(|holder| !self.is_reachable(*holder))
                .collect::<Vec<_>>()
            {
                self.handle_answer(holder, route_id, Answer::Unable);
            }
        }
    }

    /// Stops waiting for `holder`, whose link has closed.
    pub(crate) fn reroute_from_peer(&mut self, holder: NodeId) {
        let waiting: Vec<_> = self
            .routes
            .forwarded
            .iter()
            .filter(|(_, route)| route.awaited.contains(&holder))
            .map(|(route_id, _)| *route_id)
            .collect();
        for route_id in waiting {
            self.handle_answer(holder, route_id, Answer::Unable);
        }
    }

    /// Returns an unrefuted `loss_report`, or a retryable error, because fewer than 3 holders agree.
    fn fail_route(&mut self, route_id: u64) {
        let Some(route) = self.routes.forwarded.get(&route_id) else { return };
        if let Some(key) = route.loss_report.clone() {
            return self.finish_route(route_id, Ok(Response::Key(key)));
        }
        let message = route
            .errors
            .last()
            .map_or("no holder of the key can serve the request at present", |error| {
                &error.message
            });
        let is_overloaded = route.errors.iter().any(|error| error.code == ErrorCode::Overloaded);
        let error = RequestError::new(
            if is_overloaded { ErrorCode::Overloaded } else { ErrorCode::Unavailable },
            message,
        );
        self.finish_route(route_id, Err(error));
    }

    fn finish_route(&mut self, route_id: u64, result: Result<Response, RequestError>) {
        let Some(route) = self.routes.forwarded.remove(&route_id) else { return };
        route.hedge_timer.into_iter().for_each(|timer| self.cancel_timer(timer));
        self.respond(Requester::Client(route.handle), result);
    }
}
