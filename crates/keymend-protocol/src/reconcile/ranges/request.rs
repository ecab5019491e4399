//! The requests of a pass: their windows, their helpers and their timeouts (R9, R11).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use super::helpers::are_enough;
use super::{OpenRange, RangePass};
use crate::reconcile::traffic::MIN_WINDOW_KEYS;
use crate::reconcile::{ANSWER_TIMEOUT, Reconciler};
use crate::repair::{
    MAX_REPAIR_TIMEOUT, MIN_REPAIR_TIMEOUT, RangeRequest, RangeResponse, RepairMessage,
};
use crate::{Context, NodeId};

/// Under `max_repair_rate`, this many ranges share the keys of one second.
const RANGES_PER_SECOND: u32 = 50;

impl Reconciler {
    /// Requests the next range from some of the `ready` peers, unless a window or the rate forbids it.
    pub(super) fn request_range(&mut self, context: &mut Context, ready: &[NodeId]) -> Option<()> {
        let (now, window) = (context.get_now(), self.traffic.get_window(context));
        let rate_limit =
            self.max_repair_rate.map_or(u32::MAX, |rate| rate.div_ceil(RANGES_PER_SECOND).max(1));
        let key_count = (window / 2)
            .max(MIN_WINDOW_KEYS)
            .min(context.limits.range_keys)
            .min(rate_limit as usize);
        let open = &self.range_pass.as_ref()?.open;
        // R11: a slow helper occupies only its own part of the window.
        let count_awaited_keys = |range: &OpenRange| {
            let helper_count = range.awaited.len() + range.responses.len();
            (range.expected_count * range.awaited.len()).div_ceil(helper_count.max(1))
        };
        let answered_count = open.values().filter(|range| range.awaited.is_empty()).count();
        if open.len() >= context.limits.open_ranges
            || answered_count >= context.limits.open_ranges.div_ceil(4)
            || open.values().map(count_awaited_keys).sum::<usize>() + key_count > window
        {
            return None;
        }
        let helpers = self.select_range_helpers(context, ready)?;
        if let Some(rate) = self.max_repair_rate {
            self.queue.rate_limiter.try_acquire(now, rate).ok()?;
        }
        let pass = self.range_pass.as_mut()?;
        let total_count = pass.helpers.estimate_key_count(context);
        let (attempt, expected_count) = pass.plan.take_range(
            key_count,
            context.limits.inventory_scanned_keys,
            total_count,
            context.links.get_cell_peers().len(),
        )?;
        if let Some(rate) = self.max_repair_rate {
            self.queue.rate_limiter.consume_units(expected_count - 1, rate);
        }
        let absent = context.links.get_cell_peers().iter().filter(|peer| !helpers.contains(peer));
        let may_help = |holder| !pass.helpers.has_declined(holder);
        pass.gaps.add_range(context, &attempt, absent.copied().collect(), may_help);
        let keys = attempt.keys.clone();
        self.round_count += 1;
        let range = OpenRange {
            attempt,
            expected_count,
            stamp: self.traffic.stamp_request(context),
            answered_at: None,
            awaited: helpers.iter().copied().collect(),
            dismissed: Vec::new(),
            responses: Vec::new(),
        };
        pass.open.insert(self.round_count, range);
        let request = Arc::new(RangeRequest { range_id: self.round_count, keys, helpers });
        for helper in &request.helpers {
            context.send_message(*helper, RepairMessage::RangeRequest(request.clone()));
        }
        Some(())
    }

    /// Orders the plan by the peers that can help now, and returns the helpers of its next range.
    fn select_range_helpers(&mut self, context: &Context, ready: &[NodeId]) -> Option<Vec<NodeId>> {
        let RangePass { plan, helpers, .. } = self.range_pass.as_mut()?;
        let is_trusted = |peer: &NodeId| !self.repairs.is_suspect(*peer, context.get_now());
        // A slow helper still holds its keys, so they are in no more danger than the others.
        let peers = context.links.get_cell_peers();
        let is_live = |peer: &NodeId| helpers.has_keys(*peer) && context.is_responsive(*peer);
        let live: BTreeSet<_> = peers.iter().copied().filter(is_live).collect();
        let absent: Vec<_> = peers.difference(&live).copied().collect();
        let mut layouts = context.cluster.get_active_layouts();
        let has_full_sets = !absent.is_empty()
            && layouts.any(|placement| placement.can_place_together(context.id, &live));
        plan.prioritize_holders(absent, has_full_sets);
        let needed = plan.find_next_span()?.get_needed_helpers();
        let helpers: Vec<_> = ready
            .iter()
            .copied()
            .filter(|peer| is_trusted(peer) || needed.contains(peer))
            .collect();
        Some(if are_enough(context, helpers.len()) { helpers } else { ready.to_vec() })
    }

    pub(crate) fn handle_range_response(
        &mut self,
        context: &mut Context,
        helper: NodeId,
        response: RangeResponse,
    ) {
        self.traffic.record_arrival(context, helper);
        let Some(pass) = &mut self.range_pass else { return };
        let Some(range) = pass.open.get_mut(&response.range_id) else { return };
        if !range.awaited.remove(&helper) {
            return;
        }
        let service_time = Duration::from_micros(response.service_us);
        self.traffic.record_answer(context, (helper, range.stamp), &response, service_time);
        pass.progressed_at = context.get_now();
        range.responses.push((helper, response.body));
        if range.answered_at.is_none() && are_enough(context, range.responses.len()) {
            range.answered_at = Some(context.get_now());
            pass.majority_delay = context.get_now() - range.stamp.sent_at;
            pass.is_stalled = false;
        }
        if range.awaited.is_empty() {
            pass.close_range(context, response.range_id);
            self.advance_range_pass(context);
        }
    }

    /// Stops waiting for the helpers that are silent, or much slower than the others. The second
    /// consecutive timeout without a majority ends the pass, since the pulls wait for it (P6).
    pub(in crate::reconcile) fn expire_range_requests(&mut self, context: &mut Context) {
        let Some(pass) = &mut self.range_pass else { return };
        // R11: if no helper is heard at all, this node's link is the cause, and a retry would join the
        // same queue. The timeout of the links bounds this wait.
        if !pass.open.is_empty() && pass.helpers.list_ready(context).next().is_none() {
            pass.progressed_at = context.get_now();
        }
        let (mut overdue, mut is_stalled) = (BTreeSet::new(), false);
        let unanswered = pass
            .open
            .values()
            .find(|range| range.answered_at.is_none() && !range.awaited.is_empty());
        let majority_delay = unanswered
            .map_or(Duration::ZERO, |range| context.get_now() - range.stamp.sent_at)
            .max(pass.majority_delay);
        let cell_peers = context.links.get_cell_peers().iter();
        let linked: Vec<_> =
            cell_peers.filter(|peer| context.links.get_boot_id(**peer).is_some()).collect();
        // R11: the keys of a dismissed helper would return to it, behind its discarded answers.
        let has_no_substitute = |range: &OpenRange| {
            !range.awaited.is_empty() && pass.plan.needs_all_helpers(&range.attempt)
        };
        let max_lag = match pass.open.values().any(has_no_substitute) {
            true => ANSWER_TIMEOUT,
            false => MIN_REPAIR_TIMEOUT,
        };
        for range in pass.open.values() {
            // Without a majority, this node's own link is the likeliest cause.
            let stalled_at = pass.progressed_at.max(range.stamp.sent_at) + MAX_REPAIR_TIMEOUT;
            let late_at =
                range.answered_at.map_or(stalled_at, |time| time + max_lag.max(majority_delay));
            let is_overdue = |helper: &&NodeId| {
                let is_needed = range.attempt.get_needed_helpers().contains(helper);
                let deadline = if is_needed { stalled_at } else { late_at };
                context.get_now() > deadline || linked.binary_search(helper).is_err()
            };
            overdue.extend(range.awaited.iter().filter(is_overdue));
            is_stalled |= range.answered_at.is_none()
                && !range.awaited.is_empty()
                && context.get_now() > stalled_at;
        }
        for helper in overdue {
            self.repairs.add_suspect(helper, context.get_now());
            self.dismiss_range_helper(context, helper);
        }
        if let Some(pass) = &mut self.range_pass
            && is_stalled
            && std::mem::replace(&mut pass.is_stalled, true)
        {
            (pass.plan, pass.gaps) = Default::default();
        }
    }

    /// Gives the keys for which `helper` is awaited to other helpers. It gets no further request
    /// before it has answered a new one for its count, which follows those in its queue.
    pub(in crate::reconcile) fn dismiss_range_helper(
        &mut self,
        context: &mut Context,
        helper: NodeId,
    ) {
        let Some(pass) = &mut self.range_pass else { return };
        let mut range_ids = Vec::new();
        for (range_id, range) in pass.open.iter_mut().rev() {
            if range.awaited.remove(&helper) {
                range_ids.push(*range_id);
                range.dismissed.push(helper);
            }
        }
        if !range_ids.is_empty() {
            pass.helpers.mark_overdue(context, helper);
            pass.progressed_at = context.get_now();
        }
        range_ids.retain(|range_id| pass.open[range_id].awaited.is_empty());
        range_ids.into_iter().rev().for_each(|range_id| pass.close_range(context, range_id));
    }
}
