//! What a participant checks before it deals, and before it prepares a version.

use std::sync::Arc;

use keymend_crypto::dealing::{Dealing, deal_random_secret, deal_share};
use keymend_crypto::{Curve, ShareIndex, VerifiedShare};

use super::admission::{Candidate, Lineage};
use super::import::check_unfinished;
use super::plan::{get_creation_arguments, get_creation_seed};
use super::seed::{
    check_parent_active, check_seed_uncatalogued, check_seed_unreserved, get_key_range,
};
use super::{Plan, Purpose, Reason, Resharing, has_competing_creation};
use crate::api::{ErrorCode, Operation, Request, RequestError};
use crate::authorize::SignatureCheck;
use crate::cluster::{Holders, LayoutId, Placement};
use crate::conclusion::Conclusion;
use crate::key::{CertificateCheck, HeldVersion, KeyEntry, Stage};
use crate::lifecycle::Lifecycle;
use crate::reconcile::Reconciler;
use crate::settle::Waiters;
use crate::transfer::{ImportArguments, ImportEntry, find_import};
use crate::{Context, DealingId, KeyId, NodeId, Seed, entropy};

/// The expensive checks of a plan, and what this node deals if they pass.
#[derive(Default)]
pub(super) struct Preparation {
    request: Option<(SignatureCheck, Request)>,
    certificates: Vec<CertificateCheck>,
    secret: Option<DealtSecret>,
}

enum DealtSecret {
    Random(Curve, ShareIndex),
    Share(Arc<VerifiedShare>),
}

impl Preparation {
    /// Returns this node's dealing, if it is a dealer.
    pub(super) fn verify_and_deal(
        self,
        dealing_id: DealingId,
        entropy: &entropy::EntropySource,
    ) -> Result<Option<Dealing>, RequestError> {
        if let Some((check, request)) = self.request {
            check.verify_request(&request)?;
            if let Operation::ImportKey(arguments) = &request.item.operation {
                arguments.verify_signatures().map_err(create_version_conflict)?;
            }
        }
        self.certificates
            .into_iter()
            .try_for_each(CertificateCheck::verify_signatures)
            .map_err(create_version_conflict)?;
        if let Some(DealtSecret::Share(share)) = &self.secret {
            crate::scrub::check_loaded_share(share)?;
        }
        let mut rng = entropy.create_generator(entropy::Purpose::Dealing);
        Ok(self.secret.map(|secret| match secret {
            DealtSecret::Random(curve, index) => {
                deal_random_secret(curve, &dealing_id.0, index, &mut rng)
            }
            DealtSecret::Share(share) => deal_share(&share, &mut rng),
        }))
    }
}

impl Lifecycle {
    pub(super) fn check_creation(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        request: &Request,
        index: ShareIndex,
    ) -> Result<Preparation, RequestError> {
        if let Operation::ImportKey(arguments) = &request.item.operation {
            return self.check_import(context, reconciler, request, arguments);
        }
        let (namespace, scheme) = get_creation_arguments(request)
            .ok_or_else(|| create_version_conflict("the plan's request is not a creation"))?;
        let check = context.authorize_request(request, Some(namespace))?;
        self.check_seed_of_request(context, reconciler, request)?;
        Ok(Preparation {
            request: Some((check, request.clone())),
            certificates: Vec::new(),
            secret: Some(DealtSecret::Random(scheme.get_curve(), index)),
        })
    }

    fn check_import(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        request: &Request,
        arguments: &ImportArguments,
    ) -> Result<Preparation, RequestError> {
        let check =
            context.authorize_request(request, Some(arguments.entry.descriptor.namespace))?;
        self.check_seed_of_request(context, reconciler, request)?;
        self.transfers.get_import_key(context, arguments.import_id)?;
        let original = arguments.entry.original.iter();
        let certificates = original.map(|original| context.prepare_certificate_check(original));
        Ok(Preparation {
            request: Some((check, request.clone())),
            certificates: certificates
                .collect::<Result<_, _>>()
                .map_err(create_version_conflict)?,
            secret: None,
        })
    }

    /// Checks that this node may still prepare the key that `request` creates or imports.
    pub(super) fn check_seed_of_request(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        request: &Request,
    ) -> Result<(), RequestError> {
        let Operation::ImportKey(arguments) = &request.item.operation else {
            let seed = get_creation_seed(request);
            self.check_seed_unused(context, reconciler, seed, None)?;
            let is_named = matches!(request.item.operation, Operation::CreateNamedKey { .. });
            return check_seed_uncatalogued(context, reconciler, (seed, is_named), None);
        };
        check_unfinished(context, request, arguments)?;
        let ImportEntry { key_id, descriptor, original } = &arguments.entry;
        // X3: the settle certificate shows that this key has won its seed.
        if original.is_some() {
            return Ok(());
        }
        // I3: a name must not bring back a key that was imported without one and then disabled.
        // X3: a restored key arrives unable to sign.
        if !find_import(context, request, arguments.import_id)?.is_restore {
            check_seed_unreserved(descriptor.hash_public_key(), Some(*key_id), &context.cluster)?;
        }
        self.check_seed_unused(context, reconciler, key_id.get_seed(), Some(*key_id))?;
        check_seed_uncatalogued(context, reconciler, (key_id.get_seed(), true), Some(*key_id))
    }

    /// L2: a holder holds one creation per seed. Earlier attempts to import `retried` do not count.
    pub(super) fn check_seed_unused(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        seed: Seed,
        retried: Option<KeyId>,
    ) -> Result<(), RequestError> {
        check_seed_history(context, seed)?;
        if self.dealings.combining_creations.contains_seed(seed) {
            return Err(create_concurrency_error(context));
        }
        let Some(key_id) = context.keys.find_by_seed(seed, retried) else {
            return check_seed_unreserved(seed, retried, &context.cluster);
        };
        self.release_creation(context, reconciler, key_id)?;
        // Before the client's next retry, that creation has then settled or been dropped.
        let held = context.keys.get_entry(&key_id).and_then(|entry| entry.versions.first());
        if let Some(held) = held.filter(|held| held.certificate.is_none())
            && self.has_spare_dealing_capacity(context)
        {
            self.settle_version(context, reconciler, held.record.clone(), None, Waiters::default());
        }
        Err(RequestError::new(
            ErrorCode::CreationConflict,
            format!(
                "node_id {} has another creation for this request_id, name or public key",
                context.id
            ),
        ))
    }

    pub(super) fn check_resharing(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        plan: &Plan,
        resharing: &Resharing,
        recipients: &Holders,
    ) -> Result<Preparation, RequestError> {
        let parent = &resharing.parent.record;
        let row = reconciler.find_row(&parent.key_id);
        if recipients.contains(&context.id)
            && resharing.row_number > row.map_or(0, |row| row.rank.1)
        {
            let number = resharing.row_number;
            return Err(create_version_conflict(format!("no row has version {number}")));
        }
        let mut preparation = Preparation::default();
        for certified in [&resharing.parent].into_iter().chain(&resharing.highest) {
            let record = &certified.record;
            if record.key_id != parent.key_id
                || record.layout > plan.layout
                || record.descriptor != parent.descriptor
            {
                return Err(create_version_conflict("the plan's versions do not fit together"));
            }
            let entry = context.keys.get_entry(&record.key_id);
            if entry
                .and_then(|entry| entry.find_committed(&record.compute_version_id().digest))
                // L2: a recipient acts on the stage that the plan claims.
                .is_none_or(|held| {
                    held.record != *record || held.get_stage() < certified.certificate.get_stage()
                })
            {
                preparation.certificates.push(
                    context
                        .prepare_certificate_check(certified)
                        .map_err(create_version_conflict)?,
                );
            }
        }
        if !parent.get_members(resharing.dealers).contains(&context.id) {
            return Ok(preparation);
        }
        let entry = context.keys.get_entry(&parent.key_id).cloned().unwrap_or_default();
        let held = entry.find_committed(&parent.compute_version_id().digest).ok_or_else(|| {
            create_version_conflict(format!(
                "node_id {} does not hold version {}",
                context.id, parent.number
            ))
        })?;
        if !context.is_audit_available {
            let message = format!("node_id {} cannot write to its audit log", context.id);
            return Err(RequestError::new(ErrorCode::Unavailable, message));
        }
        if reconciler.awaits_intermediate_holders(context, parent) {
            let message = format!("node_id {} first asks the holders in later layouts", context.id);
            return Err(RequestError::new(ErrorCode::Unavailable, message));
        }
        // T4: a dealer needs a client's request, an unsettled or rolled-back version, or a newer layout.
        let is_authorized = match &resharing.reason {
            Reason::Refresh(request) => {
                let check =
                    context.authorize_request(request, Some(held.record.descriptor.namespace))?;
                preparation.request = Some((check, Request::clone(request)));
                let settled = entry.get_settled().map(|version| version.record.as_ref());
                request.item.operation == Operation::RefreshKey(parent.key_id)
                    && !self.has_refreshed(settled, request.derive_seed())
            }
            Reason::Supersede => {
                entry.can_supersede(resharing.get_highest().compute_version_id())
                    // K6: this dealer's own row shows that restores have undone a later version.
                    || row.is_some_and(|row| entry.get_committed().all(|held| row.is_above(held.id)))
                    // V7: the settled version has rolled back a later dealing in an earlier layout.
                    || (entry.get_floor() == Some(held.id)
                        && resharing.highest.as_ref().is_some_and(|later| {
                            later.certificate.get_stage() == Stage::Settled
                                && later.record.compute_version_id().is_rolled_back_by(held.id)
                        }))
            }
            Reason::Move => {
                parent.holders != *recipients
                    && entry.get_committed().all(|version| version.id.layout < plan.layout)
            }
        };
        if !is_authorized {
            return Err(create_version_conflict(format!(
                "node_id {} sees no reason for a dealing of key_id {}",
                context.id, parent.key_id
            )));
        }
        preparation.secret = Some(DealtSecret::Share(held.share.clone()));
        Ok(preparation)
    }

    /// Returns how many prepared versions the key may have, `version` included.
    pub(super) fn check_new_version(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        coordinator: NodeId,
        plan: &Plan,
        version: &HeldVersion,
    ) -> Result<usize, RequestError> {
        let key_id = version.record.key_id;
        // The layout can have changed since the plan was verified. This node may then have told a
        // newer creation that the seed is unused (L2), or the operators that no key remains (L4).
        get_target_layout(context, version.id.layout)?;
        let (candidate, known_refreshes) = match &plan.purpose {
            Purpose::Create(request) => {
                self.check_seed_of_request(context, reconciler, request)?;
                // Only an import can already have an entry.
                (Candidate::from_import(version.id), &[][..])
            }
            Purpose::Reshare(resharing) => {
                check_parent_active(context, reconciler, resharing)?;
                if reconciler.is_record_unattested(context, &resharing.parent.record) {
                    context.emit_event(crate::event::Event::DealingUnattested(key_id));
                    let problem = format!("only a retired layout has the named key_id {key_id}");
                    return Err(create_version_conflict(problem));
                }
                // L2: the dealers can have released an unsettled creation since they dealt.
                let mut versions = [&resharing.parent].into_iter().chain(&resharing.highest);
                let has_settled = versions
                    .any(|known| known.certificate.get_stage() == Stage::Settled)
                    || context.keys.get_latest(&key_id).and_then(KeyEntry::get_floor).is_some()
                    || reconciler.has_seen_settlement(&key_id);
                if !has_settled && has_competing_creation(context, &version.record) {
                    return Err(create_concurrency_error(context));
                }
                let lineage = Lineage {
                    parent: resharing.parent.record.compute_version_id(),
                    highest: resharing.get_highest().compute_version_id(),
                };
                self.dealings.lineages.insert((key_id, version.id), lineage);
                let candidate = Candidate {
                    id: version.id,
                    lineage,
                    can_use_reserve: !version.record.is_refresh()
                        && version.record.holders.contains(&coordinator),
                };
                (candidate, &resharing.known_refreshes[..])
            }
        };
        let Some(entry) = context.keys.get_latest(&key_id) else { return Ok(1) };
        let needs_replacement = |id| self.dealings.may_predate_floor(context, key_id, id);
        candidate
            .check_admission(entry, known_refreshes, needs_replacement, &context.limits)
            .map_err(|refusal| {
                create_version_conflict(format!(
                    "node_id {} refuses a version of key_id {key_id}: {refusal}",
                    context.id
                ))
            })
    }
}

/// Returns the layout `layout_id` if it is the newest, the only one that receives new versions.
pub(super) fn get_target_layout(
    context: &Context,
    layout_id: LayoutId,
) -> Result<&Arc<Placement>, RequestError> {
    (context.cluster.get_newest_layout())
        .filter(|placement| placement.get_id() == layout_id)
        .ok_or_else(|| {
            create_version_conflict(format!("layout {} is not the newest", layout_id.number))
        })
}

/// L2: refuses `seed` if it can have a key although no holder in an active layout has an entry.
pub(super) fn check_seed_history(context: &Context, seed: Seed) -> Result<(), RequestError> {
    // Destruction erases the entry that reserves the seed, but not the key's status.
    for (key_id, _) in context.cluster.get_key_statuses().range(get_key_range(seed)) {
        context.check_key_status(&Operation::GetKey(*key_id))?;
    }
    // T6: the holders in an omitted layout cannot be asked.
    if !context.can_conclude(Conclusion::NoOtherVersion) {
        let message = format!(
            "node_id {} creates no key until the operators adopt or lift its omitted layout",
            context.id
        );
        return Err(RequestError::new(ErrorCode::Unavailable, message));
    }
    Ok(())
}

pub(super) fn create_concurrency_error(context: &Context) -> RequestError {
    let message = format!(
        "node_id {} prepares another creation for this request_id, name or public key",
        context.id
    );
    RequestError::new(ErrorCode::Unavailable, message)
}

pub(super) fn create_version_conflict(problem: impl ToString) -> RequestError {
    RequestError::new(ErrorCode::VersionConflict, problem.to_string())
}
