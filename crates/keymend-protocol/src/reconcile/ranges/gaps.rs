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
use crate::{Context, NodeId};

#[derive(Default)]
pub(super) struct Gaps(Vec<Gap>);

/// The keys of `range`, which have two holders among its needed helpers.
struct Gap {
    range: RangeAttempt,
    /// Those of the needed helpers that may yet help. Each can hold a key together with another one.
    awaited: Vec<NodeId>,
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
        let is_superset = |set: &[NodeId]| absent.iter().all(|holder| set.contains(holder));
        let needed = range.get_needed_helpers();
        // P6: a gap that has not become smaller uses up a retry.
        let has_progressed = is_superset(needed) && absent.len() < needed.len();
        let is_repeated = range.gap_opened_at.is_some() && !has_progressed;
        let range = if is_repeated { range.create_retry() } else { Some(range.clone()) };
        let Some(mut range) = range else { return };
        range.keys.two_of_each.retain(|set| !is_superset(set));
        range.keys.two_of_each.push(absent.clone());
        range.gap_opened_at.get_or_insert(context.get_now());
        if self.0.iter_mut().rev().any(|gap| gap.range.append_range(&range)) {
            return;
        }
        let has_partner = |holder: NodeId| {
            absent.iter().any(|other| can_hold_together(context, [holder, *other]))
        };
        let awaited: Vec<_> = (absent.iter().copied())
            .filter(|holder| may_help(*holder) && has_partner(*holder))
            .collect();
        self.0.extend((!awaited.is_empty()).then_some(Gap { range, awaited }));
    }

    /// Stops waiting for `holder`, which cannot help with ranges.
    pub(super) fn remove_holder(&mut self, holder: NodeId) {
        self.0.retain_mut(|gap| {
            gap.awaited.retain(|other| *other != holder);
            !gap.awaited.is_empty()
        });
    }

    /// Removes and returns each gap with an awaited holder that `can_help`. Its ranges ask all holders
    /// that have returned by then, and leave a smaller gap for the others.
    pub(super) fn take_ranges(&mut self, can_help: impl Fn(NodeId) -> bool) -> Vec<RangeAttempt> {
        let has_helper = |gap: &mut Gap| gap.awaited.iter().any(|holder| can_help(*holder));
        self.0.extract_if(.., has_helper).map(|gap| gap.range).collect()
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
            (context.get_now() - gap.range.gap_opened_at? < timeout.max(min_timeout))
                .then_some(&gap.range.keys)
        })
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
