//! X3: a restore into another cell sends no row to the key's former holders, so they ask more often.

use super::Reconciler;
use super::queue::Lane;
use super::task::Phase;
use crate::api::KeyState;
use crate::cluster::{KeyStatus, Placement};
use crate::transfer::Import;
use crate::{Context, KeyId};

/// Returns each restore that can still deliver keys, and its layout.
fn list_open_restores(context: &Context) -> impl Iterator<Item = (&Import, &Placement)> {
    let restores = context
        .cluster
        .get_imports()
        .iter()
        .filter(|(import_id, import)| import.is_restore && context.is_import_open(import_id));
    restores.filter_map(|(_, import)| Some((import, &**context.cluster.get_layout(import.layout)?)))
}

/// Returns whether an open restore can deliver `key_id` to a cell without this node. That key must be
/// disabled or frozen.
pub(super) fn may_be_restored_elsewhere(context: &Context, key_id: &KeyId) -> bool {
    let is_disabled = context.cluster.get_key_status(key_id) == KeyStatus::Disabled;
    let is_frozen = |namespace: &_| context.cluster.find_key_freeze(key_id, *namespace).is_some();
    list_open_restores(context).any(|(import, layout)| {
        let members = &layout.select_cell(key_id.get_seed()).members;
        (is_disabled || import.namespaces.iter().any(is_frozen))
            && members.iter().all(|member| member.node_id != context.id)
    })
}

impl Reconciler {
    /// Ends the backoff of each lost key that [`may_be_restored_elsewhere`].
    pub(crate) fn recheck_restorable_keys(&mut self, context: &mut Context) {
        if list_open_restores(context).next().is_none() {
            return;
        }
        let tasks = self.tasks.iter().filter(|(key_id, task)| {
            matches!((task.state, &task.phase), (KeyState::Unrecoverable, Phase::Backoff(_)))
                && may_be_restored_elsewhere(context, key_id)
        });
        for key_id in Vec::from_iter(tasks.map(|(key_id, _)| *key_id)) {
            self.enqueue_task(context, key_id, Lane::Recheck);
        }
    }
}
