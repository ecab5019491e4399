//! Which subsystem serves a request, and the authorization of those that have none of their own.

use super::{Requester, Routes, RoutingResult, find_key_by_seed, find_used_key};
use crate::api::{ErrorCode, InspectFilter, Operation, Request, RequestError};
use crate::deal::get_key_range;
use crate::event::Event;
use crate::health::is_key_unrecoverable;
use crate::key::{CertifiedRecord, HeldVersion};
use crate::reconcile::Reconciler;
use crate::{Context, KeyId, Namespace, Priority, Seed};

/// What serves a request.
pub(crate) enum Handler {
    Signing,
    Listing,
    /// A service that starts once [`Routes::verify_request`] has accepted the request.
    Authorized(Service),
    OtherHolder,
}

/// What a node does for an authorized request.
pub(crate) enum Service {
    /// It creates or refreshes a key of this namespace.
    Dealing(Namespace),
    /// It takes a step of an import or a backup in this namespace.
    Transfer(Namespace),
    /// It returns this settled version, with the status that the holders confirm.
    KeyDetails(CertifiedRecord),
    /// I4: it names both keys of a name that was created again before its lost key was restored.
    NameConflict(Namespace, [KeyId; 2]),
    /// It reports its state per key.
    Inspection,
    /// It signs a part of a recovery report.
    Report { cursor: bytes::Bytes, challenge: [u8; 16] },
}

pub(crate) struct AuthorizedRequest {
    pub(crate) requester: Requester,
    pub(crate) request: Request,
    pub(crate) service: Service,
}

pub(crate) fn select_handler(
    context: &Context,
    reconciler: &Reconciler,
    request: &Request,
) -> Handler {
    let operation = &request.item.operation;
    // The holders that lost their shares must confirm it.
    if find_used_key(context, reconciler, request)
        .is_some_and(|key_id| is_key_unrecoverable(context, reconciler, &key_id))
    {
        return Handler::OtherHolder;
    }
    let service = match operation {
        Operation::Sign(arguments) if context.find_signable(&arguments.key_id).is_some() => {
            return Handler::Signing;
        }
        Operation::Sign(_) => None,
        Operation::ListKeys { .. } => return Handler::Listing,
        Operation::CreateKey { namespace, .. } | Operation::CreateNamedKey { namespace, .. } => {
            (can_coordinate_creation(context, reconciler, request)
                && !has_forwarding_record(context, request)
                && !is_reserved_in_older_layout(context, request))
            .then_some(Service::Dealing(*namespace))
        }
        Operation::ImportKey(arguments) => can_coordinate_creation(context, reconciler, request)
            .then_some(Service::Dealing(arguments.entry.descriptor.namespace)),
        Operation::Transfer { namespace, .. } => Some(Service::Transfer(*namespace)),
        Operation::RefreshKey(key_id) => (context.find_settled(key_id))
            .map(|version| Service::Dealing(version.record.descriptor.namespace)),
        Operation::GetKey(key_id) => {
            find_record(context, reconciler, key_id).map(Service::KeyDetails)
        }
        Operation::GetNamedKey { namespace, name } => {
            select_named_key(context, reconciler, name.derive_seed(*namespace))
        }
        Operation::InspectKeys { filter: InspectFilter::Report, cursor, salt, .. } => {
            Some(Service::Report { cursor: cursor.clone(), challenge: salt.unwrap_or_default() })
        }
        Operation::InspectKeys { .. } => Some(Service::Inspection),
    };
    service.map_or(Handler::OtherHolder, Handler::Authorized)
}

/// Returns this node's settled version of `key_id`, or else the one that it has failed to repair.
fn find_record(
    context: &Context,
    reconciler: &Reconciler,
    key_id: &KeyId,
) -> Option<CertifiedRecord> {
    (context.find_settled(key_id).and_then(HeldVersion::to_certified))
        .or_else(|| reconciler.find_lost_record(key_id).cloned())
}

fn select_named_key(context: &Context, reconciler: &Reconciler, seed: Seed) -> Option<Service> {
    let key_id = find_key_by_seed(context, reconciler, seed)?;
    let key = find_record(context, reconciler, &key_id)?;
    let other = context.keys.find_by_seed(seed, Some(key_id));
    Some(match other.filter(|other| context.find_settled(other).is_some()) {
        Some(other) => Service::NameConflict(key.record.descriptor.namespace, [key_id, other]),
        None => Service::KeyDetails(key),
    })
}

/// A node that is still repairing the key of this seed would turn a retry into a conflict.
fn can_coordinate_creation(context: &Context, reconciler: &Reconciler, request: &Request) -> bool {
    let Some(seed) = request.get_placement_seed() else { return false };
    // X3: every holder can be repairing a lost key in vain.
    let is_replaced = |key_id: &KeyId| match &request.item.operation {
        Operation::ImportKey(arguments) => {
            arguments.entry.original.is_some()
                || (arguments.entry.key_id == *key_id && reconciler.is_unrecoverable(key_id))
        }
        _ => false,
    };
    let awaits_share = |key_id| !is_replaced(&key_id) && context.keys.get_entry(&key_id).is_none();
    let is_repairing = reconciler.list_seed_tasks(seed).next().is_some_and(awaits_share);
    let newest = context.cluster.get_newest_layout();
    !is_repairing
        && newest.is_some_and(|placement| placement.select_holders(seed).contains(&context.id))
}

/// L4: a node with only a forwarding record cannot tell whether the key of `request` is lost.
fn has_forwarding_record(context: &Context, request: &Request) -> bool {
    let seed = request.get_placement_seed();
    let key_id = seed.and_then(|seed| context.keys.find_by_seed(seed, None));
    let entry = key_id.and_then(|key_id| context.keys.get_entry(&key_id));
    entry.is_some_and(|entry| entry.successor.is_some() && entry.versions.is_empty())
}

/// L2: returns whether only a status tells this node of the key of `request`, which permits its use.
/// The holders in an older layout know whether that key is lost.
fn is_reserved_in_older_layout(context: &Context, request: &Request) -> bool {
    let Some(seed) = request.get_placement_seed() else { return false };
    let mut key_ids = context.cluster.list_reserved_keys(get_key_range(seed));
    key_ids.next().is_some_and(|key_id| {
        context.keys.get_latest(&key_id).is_none()
            && context.check_key_status(&Operation::GetKey(key_id)).is_ok()
            && !context
                .cluster
                .get_active_layouts()
                .all(|layout| layout.is_holder(seed, context.id))
    })
}

impl Routes {
    /// Emits [`Event::RequestAuthorized`] after a job, or answers `requester` with the refusal.
    pub(crate) fn verify_request(
        &mut self,
        context: &mut Context,
        requester: Requester,
        request: Request,
        service: Service,
    ) {
        let (priority, namespace) = match &service {
            Service::Dealing(namespace)
            | Service::Transfer(namespace)
            | Service::NameConflict(namespace, _) => (Priority::Background, Some(*namespace)),
            Service::KeyDetails(key) => (Priority::Signing, Some(key.record.descriptor.namespace)),
            Service::Inspection | Service::Report { .. } => (Priority::Signing, None),
        };
        let check = match context.authorize_request(&request, namespace) {
            Ok(_) if self.unverified_count >= context.limits.unverified_requests => {
                let message =
                    format!("node_id {} has {} requests queued", context.id, self.unverified_count);
                return context.send_response(
                    requester,
                    Err(RequestError::new(ErrorCode::Overloaded, message)),
                );
            }
            Ok(check) => check,
            Err(error) => return context.refuse_request(requester, &request, error),
        };
        self.unverified_count += 1;
        context.start_job(priority, move || {
            let result = check.verify_request(&request);
            RoutingResult::Request(AuthorizedRequest { requester, request, service }.into(), result)
        });
    }

    pub(super) fn handle_checked_request(
        &mut self,
        context: &mut Context,
        checked: Box<AuthorizedRequest>,
        result: Result<(), RequestError>,
    ) {
        self.unverified_count -= 1;
        match result {
            Ok(()) => context.emit_event(Event::RequestAuthorized(checked)),
            Err(error) => context.refuse_request(checked.requester, &checked.request, error),
        }
    }
}
