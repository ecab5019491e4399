//! V3: settles or supersedes a version that has stalled.

use super::Waiters;
use crate::Context;
use crate::deal::Reason;
use crate::event::{ResharingSource, Stall};
use crate::lifecycle::Lifecycle;
use crate::reconcile::Reconciler;

impl Lifecycle {
    /// The reconciler reports `stall` again until it is resolved.
    pub(crate) fn advance_stalled_version(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        stall: Stall,
    ) {
        match stall {
            _ if !self.has_spare_dealing_capacity(context) => {}
            Stall::Prepared(record) => {
                self.settle_version(context, reconciler, record, None, Waiters::default())
            }
            Stall::Committed(source) | Stall::Unsettleable(source)
                if self.is_advancing_key(&source.highest.record.key_id) => {}
            Stall::Committed(ResharingSource { highest: top, .. })
                if !self.dealings.may_predate_floor(
                    context,
                    top.record.key_id,
                    top.record.compute_version_id(),
                ) =>
            {
                self.settle_version(
                    context,
                    reconciler,
                    top.record,
                    Some(top.certificate),
                    Waiters::default(),
                )
            }
            Stall::Committed(source) | Stall::Unsettleable(source) => {
                // An unreachable recipient is retried in the next round (V4).
                let _ = self.start_resharing(context, reconciler, source, Reason::Supersede);
            }
        }
    }
}
