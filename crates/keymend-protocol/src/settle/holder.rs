//! A holder's answers in the prepare, commit and confirm rounds.

use std::sync::Arc;

use keymend_crypto::HOLDER_COUNT;

use super::decide::{Confirmation, VersionState, decide_confirmation};
use super::{Acknowledgement, SettleMessage, Step};
use crate::api::{ErrorCode, RequestError};
use crate::conclusion::Conclusion;
use crate::deal::is_layout_outdated;
use crate::encoding::hash_parts;
use crate::event::Event;
use crate::key::{
    Certificate, CertificateCheck, CertifiedRecord, Claim, Endorsement, HeldVersion, KeyEntry,
    RecordError, Stage, VersionId,
};
use crate::lifecycle::{Lifecycle, LifecycleResult, LifecycleWrite};
use crate::reconcile::Reconciler;
use crate::signature_cache::SignedMessage;
use crate::{Context, KeyId, NodeId, RecordDigest};

#[derive(Clone, Copy)]
pub(crate) struct ReplyTo {
    pub(super) driver: NodeId,
    pub(super) key_id: KeyId,
    pub(super) version: VersionId,
}

/// What a holder does once a write is durable.
pub(crate) enum HolderWrite {
    /// It has dropped the rivals of the version, and checks these acknowledgements again.
    DroppedRivals([Acknowledgement; HOLDER_COUNT]),
    /// It has recorded that it confirms a creation, and checks these acknowledgements again.
    RecordedConfirmation([Acknowledgement; HOLDER_COUNT]),
    /// It acknowledges a certificate of this stage.
    Certificate(Stage),
    /// It has the settle certificate of a higher version.
    Superseded,
}

impl Lifecycle {
    /// Signs the settle claim on `acknowledgements` or, without them, the prepare claim.
    pub(super) fn endorse_version(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
        acknowledgements: Option<[Acknowledgement; HOLDER_COUNT]>,
    ) {
        let Some(held) = find_durable_version(context, reply_to) else {
            return self.refuse_missing_version(context, reply_to);
        };
        let digest = reply_to.version.digest;
        let Some(all) = acknowledgements else {
            return sign_claim(context, reply_to, Claim::Prepare);
        };
        let rivals = self.list_rivals(context, reply_to);
        let state = VersionState {
            stage: held.get_stage(),
            is_layout_outdated: held
                .to_certified()
                .is_some_and(|certified| is_layout_outdated(context, &certified))
                || !context.can_conclude(Conclusion::NoOtherVersion),
            rival_stage: rivals.iter().map(|rival| rival.get_stage()).max(),
            has_own_acknowledgement: all[held.share.get_index().to_offset()]
                == self.compute_acknowledgement(&digest),
        };
        match decide_confirmation(state) {
            Confirmation::Sign
                if self.dealings.may_predate_floor(context, reply_to.key_id, reply_to.version) =>
            {
                let problem = "needs a new dealing in place of the repaired";
                refuse_step(context, reply_to, ErrorCode::VersionConflict, problem)
            }
            // V3: after a restart, nothing else shows that the creation can be a confirmed key.
            Confirmation::Sign if is_unconfirmed_creation(context, reply_to) => context
                .write_entry(
                    reply_to.key_id,
                    |entry| entry.has_confirmed_creation = entry.get_floor().is_none(),
                    LifecycleWrite::Step(reply_to, HolderWrite::RecordedConfirmation(all)),
                ),
            Confirmation::Sign => {
                let confirmed = self.settlements.confirmed_versions.entry(reply_to.key_id);
                confirmed.or_default().insert(reply_to.version);
                let claim = get_settle_claim(&all);
                sign_claim(context, reply_to, claim);
            }
            Confirmation::DropRivals => {
                let rival_ids: Vec<_> = rivals.iter().map(|rival| rival.id).collect();
                self.dealings.forget_lineages(reply_to.key_id, &rival_ids);
                context.write_entry(
                    reply_to.key_id,
                    |entry| entry.versions.retain(|other| !rival_ids.contains(&other.id)),
                    LifecycleWrite::Step(reply_to, HolderWrite::DroppedRivals(all)),
                );
            }
            Confirmation::Refuse(refusal) => {
                refuse_step(context, reply_to, refusal.get_code(), &refusal.to_string())
            }
        }
    }

    /// V7: returns the rivals of the version that are durable or being written, possibly twice.
    fn list_rivals<'a>(&'a self, context: &'a Context, reply_to: ReplyTo) -> Vec<&'a HeldVersion> {
        let Some(held) = find_durable_version(context, reply_to) else { return Vec::new() };
        let entries =
            [context.keys.get_entry(&reply_to.key_id), context.keys.get_latest(&reply_to.key_id)];
        entries
            .into_iter()
            .flatten()
            .flat_map(|entry| self.dealings.list_rivals(entry, held))
            .collect()
    }

    pub(super) fn store_certificate(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
        certificate: Arc<Certificate>,
    ) {
        let stage = certificate.get_stage();
        let floor = context.keys.get_latest(&reply_to.key_id).and_then(KeyEntry::get_floor);
        if stage == Stage::Settled && reply_to.version.number > 1 && floor > Some(reply_to.version)
        {
            return self.acknowledge_superseded(context, reply_to);
        }
        let Some(held) = find_durable_version(context, reply_to) else {
            return self.refuse_missing_version(context, reply_to);
        };
        if held
            .certificate
            .as_ref()
            .is_some_and(|stored| stage == Stage::Committed || *stored == certificate)
        {
            return self.acknowledge_certificate(context, reply_to, stage);
        }
        if stage == Stage::Settled && self.may_erase_last_shares(context, reply_to) {
            let ReplyTo { driver, key_id, .. } = reply_to;
            context.emit_event(Event::KeySuspected { sender: driver, key_id });
            let problem = "asks the other holders before it settles";
            return refuse_step(context, reply_to, ErrorCode::Unavailable, problem);
        }
        let certified = CertifiedRecord { record: held.record.clone(), certificate };
        let check = context.prepare_certificate_check(&certified);
        context.start_peer_job(reply_to.driver, move || {
            let result = check.and_then(CertificateCheck::verify_signatures);
            LifecycleResult::Certificate(reply_to, result.map(|()| certified.certificate))
        });
    }

    /// V1: a process that has not confirmed the version may run from a backup, like other holders. A
    /// lower version can then be the only one with 3 shares, which only the reconciler can rule out.
    fn may_erase_last_shares(&self, context: &Context, reply_to: ReplyTo) -> bool {
        let ReplyTo { key_id, version, .. } = reply_to;
        let confirmed = self.settlements.confirmed_versions.get(&key_id);
        context.keys.get_latest_with_released(&key_id).has_share_erased_by(version)
            && !confirmed.is_some_and(|versions| versions.contains(&version))
    }

    pub(crate) fn handle_checked_certificate(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
        result: Result<Arc<Certificate>, RecordError>,
    ) {
        match (result, find_durable_version(context, reply_to).cloned()) {
            (Err(error), _) => {
                let problem = format!("found that {error} in the certificate of");
                refuse_step(context, reply_to, ErrorCode::Unavailable, &problem);
            }
            // The version was erased meanwhile, so this call starts no further job.
            (Ok(certificate), None) => self.store_certificate(context, reply_to, certificate),
            (Ok(certificate), Some(held)) => {
                let write = HolderWrite::Certificate(certificate.get_stage());
                let version = HeldVersion { certificate: Some(certificate), ..held };
                let change = |entry: &mut KeyEntry| entry.insert_version(version);
                context.write_entry(reply_to.key_id, change, LifecycleWrite::Step(reply_to, write));
            }
        }
    }

    /// V2: a durable settle certificate of a higher version has every effect that this one would.
    fn acknowledge_superseded(&mut self, context: &mut Context, reply_to: ReplyTo) {
        let write = HolderWrite::Superseded;
        match context.keys.is_writing(&reply_to.key_id) {
            true => {
                context.write_entry(reply_to.key_id, |_| {}, LifecycleWrite::Step(reply_to, write))
            }
            false => self.finish_step(context, reply_to, write, true),
        }
    }

    /// Answers the driver after `write`.
    pub(crate) fn finish_step(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
        write: HolderWrite,
        is_durable: bool,
    ) {
        match write {
            _ if !is_durable => {
                let error = context.create_write_error();
                reply_to_driver(context, reply_to, Step::Refused(error));
            }
            HolderWrite::DroppedRivals(acknowledgements)
            | HolderWrite::RecordedConfirmation(acknowledgements) => {
                self.endorse_version(context, reply_to, Some(acknowledgements))
            }
            HolderWrite::Certificate(stage) => {
                self.acknowledge_certificate(context, reply_to, stage)
            }
            // The holder lacks the version, so it releases no commit acknowledgement.
            HolderWrite::Superseded => {
                let step = Step::Stored(Stage::Settled, Acknowledgement::default());
                reply_to_driver(context, reply_to, step);
            }
        }
    }

    fn acknowledge_certificate(&mut self, context: &mut Context, reply_to: ReplyTo, stage: Stage) {
        let acknowledgement = self.compute_acknowledgement(&reply_to.version.digest);
        let rivals: Vec<_> =
            self.list_rivals(context, reply_to).iter().map(|rival| rival.id.digest).collect();
        let step = match stage == Stage::Committed && !rivals.is_empty() {
            true => Step::Contested(acknowledgement, rivals),
            false => Step::Stored(stage, acknowledgement),
        };
        reply_to_driver(context, reply_to, step);
    }

    fn compute_acknowledgement(&self, digest: &RecordDigest) -> Acknowledgement {
        *blake3::keyed_hash(&self.settlements.acknowledgement_key, &digest.0)
            .as_bytes()
            .first_chunk()
            .expect("a hash has 32 bytes")
    }

    fn refuse_missing_version(&mut self, context: &mut Context, reply_to: ReplyTo) {
        let ReplyTo { driver, key_id, version } = reply_to;
        let is_being_written = context
            .keys
            .get_latest(&key_id)
            .is_some_and(|entry| entry.find_version(&version.digest).is_some());
        if version.number == 1
            && (is_being_written || self.may_prepare_creation(key_id.get_seed(), driver))
        {
            return refuse_step(context, reply_to, ErrorCode::Unavailable, "is still preparing");
        }
        if context.keys.get_latest(&reply_to.key_id).and_then(|entry| entry.get_floor())
            < Some(reply_to.version)
        {
            context.emit_event(Event::KeySuspected { sender: driver, key_id });
        }
        refuse_step(context, reply_to, ErrorCode::VersionConflict, "does not hold");
    }
}

pub(super) fn get_settle_claim(acknowledgements: &[Acknowledgement; HOLDER_COUNT]) -> Claim {
    Claim::Settle(hash_parts("keymend/1/acknowledgements", &[acknowledgements.as_flattened()]))
}

impl Context {
    /// Returns a function, for a job, that signs a claim as this node's incarnation.
    pub(crate) fn create_endorser(
        &self,
    ) -> Option<impl FnOnce(Claim, &RecordDigest) -> Endorsement + Send + use<>> {
        let (incarnation, identity) = (self.incarnation?, self.identity.clone());
        let signatures = self.verifiers.signatures.clone();
        Some(move |claim: Claim, digest: &RecordDigest| {
            let message = claim.get_signed_message(digest);
            let signature = identity.sign_message(&message);
            signatures.insert_signature(SignedMessage(
                identity.get_public_key(),
                &message,
                signature,
            ));
            Endorsement { incarnation, signature }
        })
    }
}

/// Returns the version if it is durable and no write in flight erases it.
fn find_durable_version(
    context: &Context,
    ReplyTo { key_id, version, .. }: ReplyTo,
) -> Option<&HeldVersion> {
    context.keys.get_latest(&key_id)?.find_version(&version.digest)?;
    context.keys.get_entry(&key_id)?.find_version(&version.digest)
}

/// Returns whether the version is an unsettled creation whose confirmation is not durably recorded.
fn is_unconfirmed_creation(context: &Context, ReplyTo { key_id, version, .. }: ReplyTo) -> bool {
    let entries = [context.keys.get_entry(&key_id), context.keys.get_latest(&key_id)];
    version.number == 1
        && (entries.into_iter().flatten())
            .any(|entry| !entry.has_confirmed_creation && entry.get_floor().is_none())
}

/// L2: returns whether the version is a creation whose seed may have another key by now.
pub(super) fn awaits_intermediate_holders(
    context: &Context,
    reconciler: &Reconciler,
    reply_to: ReplyTo,
) -> bool {
    find_durable_version(context, reply_to)
        .is_some_and(|held| reconciler.awaits_intermediate_holders(context, &held.record))
}

pub(super) fn refuse_step(
    context: &mut Context,
    reply_to: ReplyTo,
    code: ErrorCode,
    problem: &str,
) {
    // V2: the message can reach a client, so it does not name a key that may be unsettled.
    let message = format!("node_id {} {problem} version {}", context.id, reply_to.version.number);
    reply_to_driver(context, reply_to, Step::Refused(RequestError::new(code, message)));
}

pub(crate) fn reply_to_driver(
    context: &mut Context,
    ReplyTo { driver, key_id, version }: ReplyTo,
    step: Step,
) {
    context.send_message(driver, SettleMessage { key_id, version, step });
}

fn sign_claim(context: &mut Context, reply_to: ReplyTo, claim: Claim) {
    let Some(endorser) = context.create_endorser() else { return };
    context.start_peer_job(reply_to.driver, move || {
        LifecycleResult::Endorsement(reply_to, claim, endorser(claim, &reply_to.version.digest))
    });
}
