//! What an entry node concludes from the holders' answers. It trusts no single one.

use keymend_crypto::THRESHOLD;

use super::forward::{ForwardedAttempt, Route};
use super::{Answer, Routes, RoutingResult, is_dealing};
use crate::api::{ErrorCode, Operation, RequestError, Response};
use crate::attempts::Cause;
use crate::cluster::ClusterState;
use crate::conclusion::Conclusion;
use crate::event::Event;
use crate::key::{KeyDetails, Stage};
use crate::verdict::{Denial, Verdict, decide_verdict};
use crate::{Context, KeyId, NodeId, Priority, Seed};

/// The output of the job that verifies a holder's response.
pub(crate) struct CheckedResponse {
    route_id: u64,
    holder: NodeId,
    cause: Cause,
    /// Whether a correct holder's response could fail the verification here.
    is_unverifiable: bool,
    /// `None` if the response is invalid.
    response: Option<Response>,
}

impl Route {
    /// S7: adds the holders in the retired layouts to those that the route asks, once.
    fn add_former_holders(&mut self, context: &Context) {
        if let Some(seed) = self.request.get_placement_seed()
            && !self.request.item.operation.is_creation()
            && !std::mem::replace(&mut self.includes_retired_layouts, true)
        {
            let key_id = KeyId::new(seed, [0; 24]);
            let absent = self.evidence.list_deniers(Denial::Absent);
            let mut holders = context.cluster.list_possible_former_holders(&key_id, &absent);
            holders.retain(|holder| {
                *holder != context.id
                    && context.is_reachable(*holder)
                    && !self.awaited.contains_key(holder)
                    && !self.untried.contains(holder)
            });
            self.untried.extend(holders);
        }
    }

    fn create_loss_error(&self) -> RequestError {
        let node_ids = self.evidence.list_deniers(Denial::Lost);
        let node_ids = Vec::from_iter(node_ids.iter().map(NodeId::to_string)).join(", ");
        let key = (self.request.item.operation.get_key_id())
            .map_or("the key of this request_id or name".into(), |id| format!("key_id {id}"));
        let message = format!(
            "{key} is unrecoverable: holders {node_ids} have lost their shares, and fewer than {THRESHOLD} remain"
        );
        RequestError::new(ErrorCode::KeyUnrecoverable, message)
    }

    /// I4: records the verified `key` from `holder`, and returns whether it ends the search.
    fn admit_key(&mut self, cluster: &ClusterState, holder: NodeId, key: &KeyDetails) -> bool {
        let operation = &self.request.item.operation;
        !matches!(operation, Operation::GetNamedKey { .. } | Operation::CreateNamedKey { .. })
            || self.name_votes.admit_key(cluster, key, Some(holder))
    }
}

impl Routes {
    pub(super) fn handle_answer(
        &mut self,
        context: &mut Context,
        holder: NodeId,
        route_id: u64,
        answer: Answer,
    ) {
        let Some(route) = self.forwarded.get_mut(&route_id) else { return };
        let Some(ForwardedAttempt { cause, .. }) = route.awaited.remove(&holder) else {
            return;
        };
        let is_overloaded =
            matches!(&answer, Answer::Served(Err(error)) if error.code == ErrorCode::Overloaded);
        let is_dealing = is_dealing(&route.request.item.operation);
        route.evidence.holders.extend(answer.get_denial().map(|denial| (holder, denial.into())));
        match answer {
            Answer::Served(Ok(response)) => {
                return self.verify_response(context, holder, route_id, response, cause);
            }
            // S6: the holder would queue an attempt that is no hedge.
            Answer::Served(Err(_)) if is_overloaded && cause == Cause::Slowness => {
                route.untried.push_back(holder);
                if route.awaited.is_empty() {
                    return self.ask_holder(context, route_id, Cause::Failure);
                }
            }
            // S7: one holder's word never means that a key does not exist.
            Answer::Served(Err(error)) if error.code == ErrorCode::KeyNotFound => {}
            Answer::Served(Err(error)) if error.code == ErrorCode::KeyUnrecoverable => {}
            Answer::Served(Err(error)) => {
                let agreeing_count =
                    1 + route.errors.iter().filter(|other| other.code == error.code).count();
                // L2: a dealing is not repeated elsewhere, but one holder's word is never final.
                let can_succeed =
                    error.code.is_retryable() && route.awaited.len() + route.verifying_count > 0;
                if (is_dealing && error.code.is_retryable())
                    || (agreeing_count >= THRESHOLD && !can_succeed)
                {
                    return self.finish_route(context, route_id, Err(error));
                }
                route.errors.push(error);
            }
            Answer::Unable => {}
            Answer::Unmoved => route.add_former_holders(context),
            Answer::Unrecoverable | Answer::Absent => {
                let verdict = decide_verdict(&route.evidence);
                if verdict == Verdict::Lost {
                    let error = route.create_loss_error();
                    return self.finish_route(context, route_id, Err(error));
                }
                // S7: under another cluster state, the key can be with holders that were not asked.
                let tag = context.get_conclusive_tag(Conclusion::NoOtherVersion);
                let is_current = tag.is_some() && route.state_tag == tag;
                if let Some(seed) = route.request.get_placement_seed()
                    && !route.request.item.operation.is_creation()
                    && is_current
                    && verdict == Verdict::Absent
                {
                    return self.search_retired_layouts(context, route_id, seed);
                }
            }
        }
        self.ask_holder(
            context,
            route_id,
            if is_overloaded { Cause::Overload } else { Cause::Failure },
        );
    }

    /// S7: a restored disk can hold a key in a layout that was retired after its backup.
    fn search_retired_layouts(&mut self, context: &mut Context, route_id: u64, seed: Seed) {
        let Some(route) = self.forwarded.get(&route_id) else { return };
        let operation = &route.request.item.operation;
        let key_id = operation.get_key_id().copied().unwrap_or(KeyId::new(seed, [0; 24]));
        let mut absent = route.evidence.list_deniers(Denial::Absent);
        // K5: a creation asks no former holder, so a silent one must not block the read that precedes it.
        // This holder has taken part in every retirement, so it would have the row of the name.
        if matches!(operation, Operation::GetNamedKey { .. })
            && absent.contains(&context.id)
            && route.evidence.placements.iter().all(|holders| holders.contains(&context.id))
            && !context.has_missed_retirement()
        {
            let holders = context.cluster.list_possible_former_holders(&key_id, &absent);
            absent.extend(holders.into_iter().filter(|holder| !context.is_reachable(*holder)));
        }
        if context.cluster.list_possible_former_holders(&key_id, &absent).is_empty() {
            let error = create_absence_error(context, operation, key_id);
            return self.finish_route(context, route_id, Err(error));
        }
        let Some(route) = self.forwarded.get_mut(&route_id) else { return };
        route.add_former_holders(context);
        self.ask_all_holders(context, route_id);
    }

    /// P1, P8: a holder's result is passed on only if the key ID or the request proves it.
    fn verify_response(
        &mut self,
        context: &mut Context,
        holder: NodeId,
        route_id: u64,
        response: Response,
        cause: Cause,
    ) {
        let Some(route) = self.forwarded.get_mut(&route_id) else { return };
        route.verifying_count += 1;
        let (request, cluster_id) = (route.request.clone(), context.cluster.get_cluster_id());
        let priority = if is_dealing(&request.item.operation) {
            Priority::Background
        } else {
            Priority::Signing
        };
        let is_unverifiable = matches!(&response, Response::Key(key) if key.may_name_missing_change(&context.cluster));
        let check = match &response {
            Response::Key(certified) if certified.certificate.get_stage() == Stage::Settled => {
                context.prepare_certificate_check(certified).ok()
            }
            _ => None,
        };
        let verify = move || {
            let is_valid = match (&request.item.operation, &response) {
                (Operation::Sign(arguments), Response::Signature(output)) => {
                    output.is_valid_for(cluster_id, arguments)
                }
                (_, Response::Key(key)) => request.is_answered_by(&key.record),
                _ => false,
            };
            let is_certified = || check.is_some_and(|check| check.verify_signatures().is_ok());
            (is_valid && (matches!(response, Response::Signature(_)) || is_certified()))
                .then_some(response)
        };
        context.start_job(priority, move || {
            RoutingResult::Response(CheckedResponse {
                route_id,
                holder,
                cause,
                is_unverifiable,
                response: verify(),
            })
        });
    }

    pub(super) fn handle_checked_response(
        &mut self,
        context: &mut Context,
        result: CheckedResponse,
    ) {
        let CheckedResponse { route_id, holder, cause, is_unverifiable, response } = result;
        if response.is_none() && !is_unverifiable {
            context
                .report_misbehavior(holder, "its result for a forwarded request does not verify");
        }
        let Some(route) = self.forwarded.get_mut(&route_id) else { return };
        route.verifying_count -= 1;
        let is_read = route.request.item.operation.is_key_read();
        let Some(mut response) = response else {
            return self.ask_holder(context, route_id, Cause::Failure);
        };
        if let Response::Key(key) = &mut response {
            if route.outdated_version.is_some_and(|id| key.record.compute_version_id() <= id) {
                return self.ask_holder(context, route_id, Cause::Failure);
            }
            *key = key.resolve_status(&context.cluster);
            if !route.admit_key(&context.cluster, holder, key) {
                return self.ask_all_holders(context, route_id);
            }
        }
        self.budget.refund_token(cause);
        match response {
            Response::Key(key) if is_read => {
                if let Some(route) = self.remove_route(context, route_id) {
                    let (requester, request) = (route.requester, route.request.into());
                    context.emit_event(Event::KeyFound { requester, request, key });
                }
            }
            response => self.finish_route(context, route_id, Ok(response)),
        }
    }

    /// Returns a retryable error, because fewer than 3 holders agree.
    pub(super) fn fail_route(&mut self, context: &mut Context, route_id: u64) {
        let Some(route) = self.forwarded.get(&route_id) else { return };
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
        self.finish_route(context, route_id, Err(error));
    }
}

/// Returns the error for an `operation` whose key no holder has. For a name, `key_id` has its seed only.
fn create_absence_error(context: &Context, operation: &Operation, key_id: KeyId) -> RequestError {
    // T7, I4: holders erase a destroyed key whatever this node's clock shows, and it keeps its name.
    let statuses = context.cluster.get_key_statuses().range(key_id..).map(|(other, _)| other);
    let mut key_ids = statuses.take_while(|other| match operation {
        Operation::GetNamedKey { .. } => other.get_seed() == key_id.get_seed(),
        _ => **other == key_id,
    });
    if let Some(key_id) = key_ids.find(|other| context.cluster.is_key_destroyed(other, u64::MAX)) {
        let message = format!("key_id {key_id} has the status Destroyed");
        return RequestError::new(ErrorCode::KeyDisabled, message);
    }
    let Operation::GetNamedKey { namespace, name } = operation else {
        return RequestError::new(
            ErrorCode::KeyNotFound,
            format!("key_id {key_id} does not exist"),
        );
    };
    let message = format!("namespace {namespace} has no key with the name {name}");
    RequestError::new(ErrorCode::KeyNotFound, message)
}
