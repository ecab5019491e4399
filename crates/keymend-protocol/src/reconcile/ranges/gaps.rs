//! The keys that a pass has left out because two of their holders could not help.
//!
//! When a zone returns, most keys need all 3 of their other holders. If one of those is late or slow,
//! a few further ranges cost it far less than a listing, a query and a request for each key.

use std::time::Duration;

use keymend_crypto::THRESHOLD;

use super::plan::RangeAttempt;
use crate::cluster::count_placeable;
use crate::reconcile::ANSWER_TIMEOUT;
use crate::repair::{KeyRange, MAX_REPAIR_TIMEOUT};
use crate::{Context, Instant, NodeId};

#[derive(Default)]
pub(super) struct Gaps(Vec<Gap>);

/// The keys of `range` that have two of its `any_of` as holders.
struct Gap {
    range: RangeAttempt,
    /// Those of `any_of` that may yet help. Each can hold a key together with another of `any_of`.
    awaited: Vec<NodeId>,
    opened_at: Instant,
}

impl Gaps {
    /// Notes that the `absent` nodes do not help with `range`. Only those that `may_help` can later.
    pub(super) fn add_range(
        &mut self,
        context: &Context,
        range: &RangeAttempt,
        mut absent: Vec<NodeId>,
        may_help: impl Fn(NodeId) -> bool,
    ) {
        absent.retain(|holder| !range.keys.none_of.contains(holder));
        let awaited = absent.iter().copied().filter(|holder| may_help(*holder)).collect();
        let keys = KeyRange { any_of: absent, ..range.keys.clone() };
        self.add_gap(context, RangeAttempt { keys, ..*range }, awaited);
    }

    /// Returns the keys of `range` to their gap, since its required holder has not answered.
    pub(super) fn reopen_range(&mut self, context: &Context, mut range: RangeAttempt) {
        let holder = range.keys.required.take();
        range.keys.any_of.extend(holder);
        self.add_gap(context, range, Vec::from_iter(holder));
    }

    fn add_gap(&mut self, context: &Context, range: RangeAttempt, awaited: Vec<NodeId>) {
        if self.0.iter_mut().rev().any(|gap| gap.range.append_range(&range)) {
            return;
        }
        let mut gap = Gap { range, awaited, opened_at: context.get_now() };
        gap.remove_needless_holders(context);
        self.0.extend((!gap.awaited.is_empty()).then_some(gap));
    }

    /// Stops waiting for `holder`, which cannot help with ranges.
    pub(super) fn remove_holder(&mut self, holder: NodeId) {
        self.0.retain_mut(|gap| {
            gap.awaited.retain(|other| *other != holder);
            !gap.awaited.is_empty()
        });
    }

    /// Removes and returns the keys of each awaited holder that `can_help`. No key is returned twice.
    pub(super) fn take_ranges(
        &mut self,
        context: &Context,
        can_help: impl Fn(NodeId) -> bool,
    ) -> Vec<RangeAttempt> {
        let mut ranges = Vec::new();
        self.0.retain_mut(|gap| {
            while let Some(index) = gap.awaited.iter().position(|holder| can_help(*holder)) {
                let holder = gap.awaited.remove(index);
                gap.range.keys.any_of.retain(|other| *other != holder);
                let keys = KeyRange { required: Some(holder), ..gap.range.keys.clone() };
                ranges.push(RangeAttempt { keys, ..gap.range });
                gap.remove_needless_holders(context);
            }
            !gap.awaited.is_empty()
        });
        ranges
    }

    /// Returns the gaps for which the pulls still wait. They wait at least `min_timeout`.
    pub(super) fn list_awaited(
        &self,
        context: &Context,
        min_timeout: Duration,
    ) -> impl Iterator<Item = &KeyRange> {
        self.0.iter().filter_map(move |gap| {
            let is_responsive = gap.awaited.iter().any(|holder| context.is_responsive(*holder));
            let timeout = if is_responsive { MAX_REPAIR_TIMEOUT } else { ANSWER_TIMEOUT };
            (context.get_now() - gap.opened_at < timeout.max(min_timeout))
                .then_some(&gap.range.keys)
        })
    }
}

impl Gap {
    fn remove_needless_holders(&mut self, context: &Context) {
        let absent = &self.range.keys.any_of;
        self.awaited.retain(|holder| {
            absent.iter().any(|other| can_hold_together(context, [*holder, *other]))
        });
    }
}
/// Returns whether some key could have this node and both `peers` among its holders.
fn can_hold_together(context: &Context, peers: [NodeId; 2]) -> bool {
    let layouts = context.cluster.get_active_layouts();
    layouts.filter_map(|placement| placement.find_cell(context.id)).any(|cell| {
        let members = (cell.members.iter())
            .filter(|member| member.node_id == context.id || peers.contains(&member.node_id));
        count_placeable(members.map(|member| member.zone.as_str())) == THRESHOLD
    })
}
