//! What an import adds to a creation: its approval, and the rules for its several attempts.
//!
//! All attempts have one key ID, and compete as its versions. See `journal/key-seeds.md`.

use super::Purpose;
use super::admission::{Candidate, Lineage};
use super::check::{check_seed_history, create_version_conflict};
use crate::Context;
use crate::api::{ErrorCode, Request, RequestError};
use crate::cluster::{KeyStatus, LayoutId};
use crate::key::{HeldVersion, VersionId};
use crate::lifecycle::Lifecycle;
use crate::reconcile::Reconciler;
use crate::route::Requester;
use crate::settle::Waiters;
use crate::transfer::{ImportArguments, ImportEntry, create_invalid_request_error, find_import};

/// I1, X3: checks the approval of `arguments`, which are those of `request`, except for signatures.
///
/// Returns the oldest layout in which a settled version shows that the key needs no import.
pub(super) fn check_approval(
    context: &Context,
    request: &Request,
    arguments: &ImportArguments,
) -> Result<LayoutId, RequestError> {
    let (import, cluster) = (find_import(context, request, arguments.import_id)?, &context.cluster);
    (arguments.check_approval(cluster.get_cluster_id(), import))
        .map_err(create_invalid_request_error)?;
    if cluster.get_layout(import.layout).is_none() {
        let problem = format!("node_id {} lacks layout {}", context.id, import.layout.number);
        return Err(create_version_conflict(problem));
    }
    let ImportEntry { key_id, descriptor, original } = &arguments.entry;
    if cluster.get_key_status(key_id) == KeyStatus::Destroyed {
        return Err(RequestError::new(
            ErrorCode::KeyDisabled,
            format!("key_id {key_id} is destroyed"),
        ));
    }
    if import.is_restore && cluster.can_key_sign(key_id, descriptor.namespace) {
        let message = format!("key_id {key_id} must be disabled or frozen while it is restored");
        return Err(RequestError::new(ErrorCode::PermissionDenied, message));
    }
    Ok(if original.is_some() { import.layout } else { descriptor.creation_layout })
}

/// V7: refuses to import a key again, so that old dealings never replace a later version.
pub(super) fn check_unfinished(
    context: &Context,
    request: &Request,
    arguments: &ImportArguments,
) -> Result<(), RequestError> {
    let min_layout = check_approval(context, request, arguments)?;
    let Some(entry) = context.keys.get_latest(&arguments.entry.key_id) else { return Ok(()) };
    // The settle certificate of a committed refresh can exist, and reach its client later.
    let refresh = entry.get_committed().find(|held| held.record.is_refresh()).map(|held| held.id);
    if entry.get_floor().max(refresh).is_some_and(|version| version.layout >= min_layout) {
        let message = format!("node_id {} already has this key", context.id);
        return Err(RequestError::new(ErrorCode::CreationConflict, message));
    }
    Ok(())
}

/// L2: returns the final errors. The recipients refuse more, but what they see can still be dropped.
fn check_seed_available(context: &Context, entry: &ImportEntry) -> Result<(), RequestError> {
    if entry.original.is_some() {
        return Ok(());
    }
    let seed = entry.key_id.get_seed();
    check_seed_history(context, seed)?;
    let other = context.keys.find_by_seed(seed, Some(entry.key_id));
    match other.filter(|other| context.find_settled(other).is_some()) {
        Some(other) => {
            let message = format!("key_id {other} already has this public key or name");
            Err(RequestError::new(ErrorCode::CreationConflict, message))
        }
        None => Ok(()),
    }
}

impl Candidate {
    /// V7: an imported version descends from no other, so it is admitted only above every refresh.
    pub(super) fn from_import(id: VersionId) -> Self {
        Self { id, lineage: Lineage { parent: id, highest: id }, can_use_reserve: false }
    }
}

impl Lifecycle {
    /// Confirms an earlier attempt if that has settled or still can, and otherwise starts a new one.
    pub(super) fn start_import(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        requester: Requester,
        (request, arguments): (&Request, &ImportArguments),
    ) -> Result<(), RequestError> {
        let (min_layout, key_id) =
            (check_approval(context, request, arguments)?, arguments.entry.key_id);
        let entry = context.keys.get_latest(&key_id).cloned().unwrap_or_default();
        let settled =
            entry.successor.clone().or(entry.get_settled().and_then(HeldVersion::to_certified));
        let committed = (entry.get_committed().next().and_then(HeldVersion::to_certified))
            .filter(|top| reconciler.can_settle(context, &key_id, top));
        match settled.into_iter().chain(committed).find(|known| known.record.layout >= min_layout) {
            Some(known) => {
                let waiters = Waiters::from_requester(Some(requester));
                self.settle_version(
                    context,
                    reconciler,
                    known.record,
                    Some(known.certificate),
                    waiters,
                );
                Ok(())
            }
            None => {
                check_seed_available(context, &arguments.entry)?;
                self.start_dealing(
                    context,
                    Purpose::Create(request.clone().into()),
                    Some(requester),
                )
            }
        }
    }
}
