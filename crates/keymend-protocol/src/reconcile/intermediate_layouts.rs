//! L2: a layout can be proposed concurrently with a retirement. The holders in the layout before it
//! can then have reused the seed of a creation whose own holders lack that retirement.

use keymend_crypto::THRESHOLD;

use super::follow_up::is_drained;
use super::task::Task;
use super::{Reconciler, compute_layout_tag};
use crate::key::{KeyEntry, KeyRecord};
use crate::{Context, NodeId};

impl Task {
    /// Notes a round that enough holders in the intermediate layouts have answered in the present
    /// cluster state. T3: they have no retirement that this node lacks, and create no more in those layouts.
    pub(super) fn record_intermediate_answers(&mut self, context: &Context) {
        let has_answered =
            |holder: NodeId| self.views.get(&holder).is_some_and(|view| view.is_fresh);
        if !self.has_settled_record()
            && self.queried_state_tag == context.gossip.get_tag()
            && self
                .records
                .values()
                .all(|known| has_intermediate_answers(context, &known.record, has_answered))
            && !self.records.is_empty()
        {
            self.answered_layout_tag = Some(compute_layout_tag(context));
        }
    }
}

impl Reconciler {
    /// Returns whether `record`, of a key that is not known to have settled, must wait for such a
    /// round before this node confirms it or deals from it.
    pub(crate) fn awaits_intermediate_holders(
        &self,
        context: &Context,
        record: &KeyRecord,
    ) -> bool {
        !has_intermediate_answers(context, record, |_| false)
            && context.keys.get_latest(&record.key_id).and_then(KeyEntry::get_floor).is_none()
            && self.tasks.get(&record.key_id).is_none_or(|task| {
                !task.has_settled_record()
                    && task.answered_layout_tag != Some(compute_layout_tag(context))
            })
    }
}

/// Returns whether at most 2 holders are silent in each layout between that of `record` and the newest.
fn has_intermediate_answers(
    context: &Context,
    record: &KeyRecord,
    has_answered: impl Fn(NodeId) -> bool,
) -> bool {
    // L4: a version that awaits a move blocks the retirement, which alone removes a drained node.
    let is_awaited = |holder: &NodeId| {
        *holder != context.id
            && !has_answered(*holder)
            && !(is_drained(context, *holder)
                && context.needs_move(record)
                && !has_forced_layout(context))
    };
    let layouts = context.cluster.get_active_layouts().skip(1);
    layouts.filter(|placement| placement.get_id() > record.layout).all(|placement| {
        let holders = placement.select_holders(record.key_id.get_seed());
        holders.into_iter().filter(is_awaited).count() < THRESHOLD
    })
}

/// T12: a committed layout brings the retirements before it. Only the drained holders can show one
/// that precedes a forced layout.
fn has_forced_layout(context: &Context) -> bool {
    !context.cluster.get_log_heads().is_empty()
        && context.cluster.list_uncommitted_changes().any(|(_, change)| change.has_layout())
}
