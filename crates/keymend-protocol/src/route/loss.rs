//! Detects that a forwarded request or its answer was lost, and repeats the request (P6).
//!
//! A replaced link and every full queue lose frames without notice. Batch items and dealings can
//! wait for long at their holder, so no timeout can tell a loss from that wait.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{RouteMessage, Routes};
use crate::attempts::Cause;
use crate::{Context, NodeId};

/// A younger attempt is neither checked nor repeated, which bounds the rate of repetitions.
const MIN_CHECKED_AGE: Duration = Duration::from_millis(500);
/// Keeps a check far below the size limit of a frame.
const MAX_CHECKED_COUNT: usize = 4096;

pub(super) fn answer_check(context: &mut Context, entry_node: NodeId, mut route_ids: Vec<u64>) {
    route_ids.truncate(MAX_CHECKED_COUNT);
    route_ids.retain(|route_id| !context.served_routes.contains(&(entry_node, *route_id)));
    if !route_ids.is_empty() {
        context.send_message(entry_node, RouteMessage::Closed(route_ids));
    }
}

impl Routes {
    /// Asks each holder whether it still serves the requests that await it.
    pub(super) fn check_awaited_holders(&self, context: &mut Context) {
        let mut checks = BTreeMap::<_, Vec<_>>::new();
        for (route_id, route) in &self.forwarded {
            for (holder, attempt) in &route.awaited {
                if context.get_now() - attempt.sent_at >= MIN_CHECKED_AGE {
                    checks.entry(*holder).or_default().push(*route_id);
                }
            }
        }
        for (holder, route_ids) in checks {
            for chunk in route_ids.chunks(MAX_CHECKED_COUNT) {
                context.send_message(holder, RouteMessage::Check(chunk.into()));
            }
        }
    }

    /// Forwards the requests again that still await `holder`, although it does not serve them.
    pub(super) fn repeat_requests(
        &mut self,
        context: &mut Context,
        holder: NodeId,
        route_ids: Vec<u64>,
    ) {
        for route_id in route_ids.into_iter().take(MAX_CHECKED_COUNT) {
            if let Some(route) = self.forwarded.get_mut(&route_id)
                && let Some(attempt) = route.awaited.get(&holder)
                && context.get_now() - attempt.sent_at >= MIN_CHECKED_AGE
            {
                route.awaited.remove(&holder);
                route.untried.push_back(holder);
                self.ask_holder(context, route_id, Cause::Failure);
            }
        }
    }
}
