//! S7: restored disks can have a key in a retired layout, whose new holders compare no inventories
//! with them. Those store a forwarding record until it has moved again, so that listings show it.

use keymend_crypto::THRESHOLD;

use super::task::Task;
use super::{ReconcileMessage, Reconciler};
use crate::api::{BlockReason, KeyState};
use crate::backlog::is_misplaced;
use crate::catalog::{Row, look_up_row};
use crate::cluster::KeyStatus;
use crate::key::{HeldVersion, KeyEntry, KeyRecord};
use crate::{Context, KeyId, NodeId};

/// S6: bounds [`Reconciler::dealing_lookups`]. A later dealing repeats a lookup that was dropped.
const MAX_DEALING_LOOKUPS: usize = 4096;

/// I4: returns whether `record` has a name and holders that no active layout has, and neither an
/// entry of this node nor the operators confirm its key. Retired nodes can certify such a record.
fn lacks_local_attestation(context: &Context, record: &KeyRecord) -> bool {
    let status = context.cluster.get_key_statuses().get(&record.key_id);
    record.descriptor.get_name().is_some()
        && context.cluster.get_active_layouts().all(|layout| is_misplaced(record, layout))
        && context.keys.get_latest(&record.key_id).is_none()
        && status.is_none_or(|record| record.status != KeyStatus::Enabled)
}

/// The state of a task's search for its key in this node's catalog.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RowLookup {
    NotFound,
    Running,
    Found,
}

impl Task {
    fn has_row(&self) -> bool {
        self.row.is_some() || self.row_lookup == RowLookup::Found
    }

    /// I4: returns whether this node must store no share, forwarding record or row of the task's key.
    pub(super) fn is_unattested(&self, context: &Context) -> bool {
        !self.has_row()
            && !self.records.is_empty()
            && self.records.values().all(|known| lacks_local_attestation(context, &known.record))
    }

    /// Suggests a key in a retired layout to the holders that have only a lower version, which they
    /// then supersede, and, if it has 3 shares, to those that lack it.
    pub(super) fn announce_retired_version(&self, context: &mut Context, entry: &KeyEntry) {
        let Some(held) = entry.get_committed().next() else { return };
        let is_retired = |held: &HeldVersion| {
            context.needs_move(&held.record)
                && context
                    .cluster
                    .get_retired_layouts()
                    .any(|layout| layout.get_id() == held.id.layout)
        };
        let has_retired_quorum = entry.get_settled().is_some_and(|held| {
            is_retired(held)
                && self.records.last().is_some_and(|(version, known)| {
                    *version == held.id && self.count_shares(held.id, known, entry) >= THRESHOLD
                })
        });
        let is_retired = is_retired(held);
        for (holder, view) in self.views.iter().filter(|(_, view)| view.is_fresh) {
            let needs_suggestion = match view.get_floor() {
                Some(floor) => is_retired && floor < held.id && view.get_stage(held.id).is_none(),
                None => has_retired_quorum,
            };
            if needs_suggestion {
                context.send_message(*holder, ReconcileMessage::Changed(held.record.key_id));
            }
        }
    }
}

impl Reconciler {
    /// I4: returns whether only the certificate of `record` shows that its key is this cluster's.
    pub(crate) fn is_record_unattested(&self, context: &Context, record: &KeyRecord) -> bool {
        lacks_local_attestation(context, record)
            && self.dealing_lookups.get(&record.key_id) != Some(&RowLookup::Found)
            && self.tasks.get(&record.key_id).is_none_or(|task| {
                !task.has_row() && (task.records.is_empty() || task.is_unattested(context))
            })
    }

    /// I4: asks the catalog for the row of `key_id`. K4 gives the row of a retired layout only to the
    /// tasks of the holders in the oldest active one, but those in the newest need it for the move.
    pub(super) fn start_row_lookup(&mut self, context: &mut Context, key_id: KeyId) {
        if let Some(task) = self.tasks.get_mut(&key_id)
            && task.row_lookup == RowLookup::NotFound
        {
            task.row_lookup = RowLookup::Running;
            look_up_row(context, key_id);
        }
    }

    /// I4: like [`Self::start_row_lookup`], for the recipient of a dealing, which need not have a task.
    pub(crate) fn start_dealing_lookup(&mut self, context: &mut Context, key_id: KeyId) {
        let lookups = &mut self.dealing_lookups;
        if lookups.len() == MAX_DEALING_LOOKUPS {
            lookups.retain(|_, lookup| *lookup == RowLookup::Running);
        }
        if lookups.len() < MAX_DEALING_LOOKUPS && !lookups.contains_key(&key_id) {
            lookups.insert(key_id, RowLookup::Running);
            look_up_row(context, key_id);
        }
    }

    /// Records the result of a lookup, which the next round or dealing uses.
    pub(crate) fn finish_row_lookup(&mut self, context: &Context, key_id: KeyId, row: Option<Row>) {
        // T6: the row of an omitted layout attests nothing.
        let is_found = row.is_some_and(|row| context.cluster.get_layout(row.rank.0).is_some());
        if self.dealing_lookups.remove(&key_id).is_some() && is_found {
            self.dealing_lookups.insert(key_id, RowLookup::Found);
        }
        if let Some(task) = self.tasks.get_mut(&key_id) {
            task.row_lookup = if is_found { RowLookup::Found } else { RowLookup::NotFound };
        }
    }

    /// Returns whether the task of `key_id` waits for a row, or for the operators to enable the key.
    pub(crate) fn awaits_attestation(&self, key_id: &KeyId) -> bool {
        let blocked = KeyState::Blocked(BlockReason::KeyUnattested);
        self.tasks.get(key_id).is_some_and(|task| task.state == blocked)
    }

    /// Lets the task of `key_id` query `sender`, if a retired layout places the key there.
    pub(super) fn add_former_holder(&mut self, context: &Context, sender: NodeId, key_id: KeyId) {
        if let Some(task) = self.tasks.get_mut(&key_id)
            && !task.former_holders.contains(&sender)
            && (context.cluster.get_retired_layouts())
                .any(|layout| layout.select_holders(key_id.get_seed()).contains(&sender))
        {
            task.former_holders.push(sender);
        }
    }
}
