//! R11: a blank node repairs its keys in one pass over ranges of key IDs.
//!
//! The pass only stores verified shares. The ordinary pulls follow it through the key IDs: they decide
//! when a key is recovered (R6, R8), and open a task for each key that the pass has left out. So the
//! pass can skip any key, and can end at any time. `journal/range-repair.md` has the measurements.

mod gaps;
mod helpers;
mod plan;
mod request;
mod result;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use self::gaps::Gaps;
use self::helpers::{Helpers, are_enough};
use self::plan::{Plan, RangeAttempt};
pub(super) use self::result::RangeReview;
use super::{ANSWER_TIMEOUT, Reconciler};
use crate::api::{NodeState, WaitList, WaitReason};
use crate::flow::RequestStamp;
use crate::repair::{RangeBody, RangeChecker};
use crate::{Context, Instant, KeyId, NodeId};

/// A store is incomplete if this many keys would be expected above its highest one.
const MIN_MISSING_KEY_COUNT: u64 = 20;
/// A range repairs about this many keys in the time of one single repair.
const RANGE_KEYS_PER_SINGLE_REPAIR: usize = 8;
/// The pulls follow the pass in steps of at least this many buckets and this much time.
const PULL_STEP: (u8, Duration) = (16, Duration::from_millis(100));
/// P6: limits the wait for helpers that [`crate::Limits::single_repair_time`] permits, since
/// the first few counts can be false.
const MAX_HELPER_WAIT: Duration = Duration::from_secs(120);

pub(super) struct RangePass {
    plan: Plan,
    gaps: Gaps,
    helpers: Helpers,
    /// The ranges between their request and their fsync, by range ID.
    open: BTreeMap<u64, OpenRange>,
    /// When a helper last answered a range, or a range last timed out.
    progressed_at: Instant,
    /// How long a majority needed for the latest range. A few slow helpers do not affect it.
    majority_delay: Duration,
    /// Whether a range has timed out without a majority, and no range has had one since.
    is_stalled: bool,
    /// The pulls can cover the buckets below this one.
    finished_bucket: u8,
    pulled_at: Instant,
    checker: Option<Arc<RangeChecker>>,
    /// The prefix of the highest key of an earlier pass, until the counts show what it has left out.
    resumed_prefix: Option<u32>,
}

struct OpenRange {
    attempt: RangeAttempt,
    expected_count: usize,
    stamp: RequestStamp,
    /// When a majority of the peers had answered.
    answered_at: Option<Instant>,
    /// Empty once a job has the responses.
    awaited: BTreeSet<NodeId>,
    /// The helpers that are no longer awaited, and have not answered.
    dismissed: Vec<NodeId>,
    responses: Vec<(NodeId, RangeBody)>,
}

/// Returns the first 4 bytes of the highest stored key ID.
fn find_last_prefix(context: &Context) -> u32 {
    let last_slot = context.keys.get_entries().list_slots(..).last();
    let key_id = last_slot.map_or(KeyId::MIN, |slot| slot.key_id);
    u32::from_be_bytes(*key_id.0.first_chunk().expect("a key ID has 40 bytes"))
}

impl RangePass {
    fn new(context: &Context, first: u32) -> Self {
        Self {
            plan: Plan::new(first),
            gaps: Gaps::default(),
            helpers: Helpers::default(),
            open: BTreeMap::new(),
            progressed_at: context.get_now(),
            majority_delay: Duration::ZERO,
            is_stalled: false,
            finished_bucket: 0,
            pulled_at: context.get_now(),
            checker: None,
            resumed_prefix: None,
        }
    }

    /// Continues after an earlier pass, unless that has left out too many keys for single repairs.
    fn skip_filled_part(&mut self, context: &Context) {
        let Some(prefix) = self.resumed_prefix.take() else { return };
        let key_count = self.helpers.estimate_key_count(context) as u128;
        let expected_count = ((key_count * u128::from(prefix)) >> u32::BITS) as usize;
        let missing_count = expected_count.saturating_sub(context.keys.count_held());
        if missing_count * RANGE_KEYS_PER_SINGLE_REPAIR < expected_count {
            self.plan = Plan::new(prefix);
        }
    }

    pub(super) fn has_started(&self) -> bool {
        self.helpers.joined_at.is_some()
    }

    pub(super) fn list_awaited_helpers(&self) -> impl Iterator<Item = NodeId> {
        self.open.values().flat_map(|range| range.awaited.iter().copied())
    }

    pub(super) fn collect_waits(&self, waits: &mut WaitList) {
        for range in self.open.values() {
            waits.add_waiters(WaitReason::Contributions, 1, range.awaited.iter().copied());
        }
    }
}

impl Reconciler {
    /// Plans a pass if the store is blank, or if an earlier pass has filled only its first part.
    pub(crate) fn plan_range_pass(&mut self, context: &Context) {
        let (first, held_count) = (find_last_prefix(context), context.keys.count_held() as u64);
        if held_count * u64::from(u32::MAX - first) >= MIN_MISSING_KEY_COUNT * u64::from(first) {
            self.range_pass = Some(RangePass::new(context, first));
        }
    }

    /// Plans a pass over all keys for an unfinished replacement. Its earlier pass can have taken the
    /// keys of an absent holder first, so that the highest key says nothing about the others.
    pub(crate) fn plan_repeated_pass(&mut self, context: &Context) {
        if !self.has_had_all_shares(context)
            && context.keys.count_held() > context.limits.range_keys
        {
            let resumed_prefix = Some(find_last_prefix(context));
            self.range_pass = Some(RangePass { resumed_prefix, ..RangePass::new(context, 0) });
        }
    }

    /// Returns whether a pass over all keys repairs `missing_count` keys sooner than single repairs do.
    pub(super) fn is_pass_faster(&self, context: &Context, missing_count: usize) -> bool {
        missing_count > context.limits.range_keys
            && missing_count * RANGE_KEYS_PER_SINGLE_REPAIR >= context.keys.count_held()
    }

    /// Starts a pass over all keys on a running node. Returns `None` while another pass runs.
    pub(super) fn start_further_pass(&mut self, context: &mut Context) -> Option<()> {
        if self.range_pass.is_some() {
            return None;
        }
        self.range_pass = Some(RangePass::new(context, 0));
        for peer in context.links.get_cell_peers().clone() {
            if context.is_responsive(peer) {
                self.join_range_pass(context, peer);
            }
        }
        // No timer ends a pass that no peer has joined.
        self.range_pass.take_if(|pass| !pass.has_started());
        Some(())
    }

    /// Returns the bucket at which the pull of `peer` must wait for the pass, if there is one.
    pub(super) fn join_range_pass(&mut self, context: &mut Context, peer: NodeId) -> Option<u8> {
        let pass = self.range_pass.as_mut()?;
        pass.helpers.request_count(context, peer);
        let finished_bucket = pass.finished_bucket;
        self.schedule_task_slice(context);
        Some(finished_bucket)
    }

    /// Returns how many keys this node probably holds, while a pass runs.
    pub(super) fn estimate_key_count(&self, context: &Context) -> Option<usize> {
        self.range_pass.as_ref().map(|pass| pass.helpers.estimate_key_count(context))
    }

    /// R9: returns whether the pass has yet to request keys that lack a further holder.
    pub(super) fn has_urgent_ranges(&self) -> bool {
        self.range_pass.as_ref().is_some_and(|pass| pass.plan.has_urgent_span())
    }

    /// Returns whether a range has yet to be requested or stored. Otherwise a pass only has gaps.
    pub(super) fn has_unfinished_ranges(&self) -> bool {
        (self.range_pass.as_ref())
            .is_some_and(|pass| !pass.open.is_empty() || pass.plan.list_spans().next().is_some())
    }

    pub(crate) fn handle_key_count(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        count: Option<u32>,
    ) {
        if let Some(pass) = &mut self.range_pass {
            pass.helpers.record_count(peer, count, context.get_now());
            if pass.helpers.has_declined(peer) {
                pass.gaps.remove_holder(peer);
            }
            self.advance_range_pass(context);
            self.schedule_task_slice(context);
        }
    }

    /// Plans the gaps of the `ready` holders. Those of a suspect wait until no other key does.
    fn plan_gaps(&mut self, context: &Context, ready: &[NodeId]) {
        let Some(pass) = &mut self.range_pass else { return };
        let is_trusted =
            |holder| ready.contains(&holder) && !self.repairs.is_suspect(holder, context.get_now());
        let mut ranges = pass.gaps.take_ranges(is_trusted);
        if ranges.is_empty() && pass.plan.list_spans().next().is_none() {
            ranges = pass.gaps.take_ranges(|holder| ready.contains(&holder));
        }
        for mut range in ranges {
            // The pulls have already opened tasks for the keys below that bucket.
            let keys = &mut range.keys;
            keys.first = keys.first.max(u32::from_be_bytes([pass.finished_bucket, 0, 0, 0]));
            if keys.first <= keys.last {
                pass.plan.add_span(range);
            }
        }
    }

    /// Requests the ranges that the windows admit, lets the pulls follow, and ends the pass.
    pub(super) fn advance_range_pass(&mut self, context: &mut Context) {
        let Some(pass) = &mut self.range_pass else { return };
        let Some(joined_at) = pass.helpers.joined_at else { return };
        let (now, ready) = (context.get_now(), Vec::from_iter(pass.helpers.list_ready(context)));
        let has_helpers = are_enough(context, ready.len());
        let missing_count =
            pass.helpers.estimate_key_count(context).saturating_sub(context.keys.count_held());
        let fallback_time =
            context.limits.single_repair_time * u32::try_from(missing_count).unwrap_or(u32::MAX);
        let fallback_time = fallback_time.min(MAX_HELPER_WAIT);
        // After a restart of all nodes, the replacements load less than their helpers, and meet first.
        let awaits_first_helper = ready.is_empty() && context.state == NodeState::Merging;
        let can_gain_helpers = !pass.helpers.have_all_answered(context)
            && (awaits_first_helper
                || now - joined_at.max(pass.progressed_at) < ANSWER_TIMEOUT.max(fallback_time));
        if has_helpers && !pass.helpers.are_joining(context) {
            pass.skip_filled_part(context);
            self.plan_gaps(context, &ready);
            while self.request_range(context, &ready).is_some() {}
        }
        let Some(pass) = &mut self.range_pass else { return };
        let planned = pass
            .plan
            .list_spans()
            .chain(pass.gaps.list_awaited(context, fallback_time))
            .filter(|_| has_helpers || can_gain_helpers);
        let unfinished = planned.chain(pass.open.values().map(|range| &range.attempt.keys));
        match unfinished.map(|keys| keys.first.to_be_bytes()[0]).min() {
            None => self.range_pass = None,
            Some(bucket)
                if bucket.saturating_sub(pass.finished_bucket) >= PULL_STEP.0
                    && now - pass.pulled_at >= PULL_STEP.1 =>
            {
                (pass.finished_bucket, pass.pulled_at) = (bucket, now)
            }
            Some(_) => return,
        }
        for peer in context.links.get_cell_peers().clone() {
            if context.is_responsive(peer) {
                self.resume_pull(context, peer);
            }
        }
    }
}
