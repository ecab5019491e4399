//! The keys that a pass has left out because two of their holders could not help.
//!
//! When a zone returns, most keys need all 3 of their other holders. If one of those is late or slow,
//! a few further ranges cost it far less than a listing, a query and a request for each key.

use std::collections::BTreeMap;

use keymend_crypto::THRESHOLD;

use crate::cluster::count_placeable;
use crate::reconcile::ANSWER_TIMEOUT;
use crate::repair::{KeyRange, MAX_REPAIR_TIMEOUT};
use crate::{Context, Instant, NodeId};

/// For each absent holder: the keys that wait for it, and since when.
#[derive(Default)]
pub(super) struct Gaps(BTreeMap<NodeId, (KeyRange, Instant)>);

impl Gaps {
    /// Notes that `holder` has not helped with `keys`, and neither have the `absent` nodes.
    pub(super) fn add_range(
        &mut self,
        context: &Context,
        holder: NodeId,
        keys: &KeyRange,
        absent: &[NodeId],
    ) {
        let known = self.0.get(&holder).map_or(&[][..], |(gap, _)| &gap.any_of);
        let is_new =
            |other: &NodeId| !known.contains(other) && can_hold_together(context, [holder, *other]);
        let others: Vec<_> = absent.iter().copied().filter(is_new).collect();
        if known.is_empty() && others.is_empty() {
            return;
        }
        let empty = KeyRange { first: keys.first, required: Some(holder), ..KeyRange::default() };
        let (gap, _) = self.0.entry(holder).or_insert((empty, context.get_now()));
        (gap.first, gap.last) = (gap.first.min(keys.first), gap.last.max(keys.last));
        gap.any_of.extend(others);
    }

    /// Removes and returns the gaps whose holder `can_help`.
    pub(super) fn take_gaps(&mut self, can_help: impl Fn(NodeId) -> bool) -> Vec<KeyRange> {
        self.0.extract_if(.., |holder, _| can_help(*holder)).map(|(_, (keys, _))| keys).collect()
    }

    /// Returns the gaps for which the pulls still wait.
    pub(super) fn list_awaited(&self, context: &Context) -> impl Iterator<Item = &KeyRange> {
        self.0.iter().filter_map(|(holder, (keys, opened_at))| {
            let timeout =
                if context.is_responsive(*holder) { MAX_REPAIR_TIMEOUT } else { ANSWER_TIMEOUT };
            (context.get_now() - *opened_at < timeout).then_some(keys)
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
