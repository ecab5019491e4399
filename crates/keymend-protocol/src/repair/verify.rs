//! R5: the checks that turn 3 contributions into a verified share.

use keymend_crypto::THRESHOLD;
use keymend_crypto::repair::combine_contributions;

use super::{Contribution, RepairOrder, RepairTarget};
use crate::api::BlockReason;
use crate::key::{CertificateCheck, CertifiedRecord, HeldVersion, VersionId};
use crate::reconcile::{Reconciler, RecoveryResult};
use crate::{Context, KeyId, Priority};

impl Reconciler {
    /// Adds the contributions and checks the sum in a job, then ends the repair or the attempt.
    pub(super) fn verify_contributions(
        &mut self,
        context: &mut Context,
        target: RepairTarget,
        contributions: [Contribution; THRESHOLD],
    ) {
        let Some((certified, check)) =
            self.authenticate_record(context, target.key_id, &contributions)
        else {
            return self.fail_helper_set(context, target, BlockReason::CommitmentCheckFailed);
        };
        let Some(repair) = self.repairs.running.get(&target.key_id) else { return };
        let RepairOrder { version: id, index, .. } = repair.order;
        let verify = move || {
            check.map_or(Ok(()), CertificateCheck::verify_signatures).ok()?;
            let CertifiedRecord { record, certificate } = certified;
            let values = contributions.map(|contribution| contribution.value);
            let share = combine_contributions(
                record.descriptor.scheme.get_curve(),
                &record.commitments,
                index,
                &values,
            )
            .ok()?;
            Some(HeldVersion { id, record, certificate: Some(certificate), share: share.into() })
        };
        context
            .start_job(Priority::Background, move || RecoveryResult::Share(target, id, verify()));
    }

    /// `version` is `None` if a check failed.
    pub(crate) fn handle_checked_share(
        &mut self,
        context: &mut Context,
        target: RepairTarget,
        id: VersionId,
        version: Option<HeldVersion>,
    ) {
        let Some(repair) = self
            .repairs
            .running
            .get_mut(&target.key_id)
            .filter(|repair| repair.order.version == id)
        else {
            return;
        };
        let Some(version) = version else {
            return self.fail_helper_set(context, target, BlockReason::CommitmentCheckFailed);
        };
        let correct_helpers = repair.order.get_members(target.helpers);
        if let Some(suspicion) = &mut repair.suspicion {
            suspicion.likeliest.retain(|suspect| !correct_helpers.contains(suspect));
        }
        self.finish_repair(context, target.key_id, Ok(version));
    }

    /// R5: returns the record whose digest all 3 helpers hold, if it satisfies L3 and the key ID.
    ///
    /// Three equal certificates need no check if they name the creation layout. The key may never
    /// have been in another layout, whose holders could then include 3 corrupt nodes (V1).
    fn authenticate_record(
        &mut self,
        context: &mut Context,
        key_id: KeyId,
        contributions: &[Contribution; THRESHOLD],
    ) -> Option<(CertifiedRecord, Option<CertificateCheck>)> {
        let order = &self.repairs.running.get(&key_id)?.order;
        if let Some(certified) = &order.certified {
            return Some((certified.clone(), None));
        }
        let certified = contributions[0].certified.clone()?;
        if certified.record.key_id != key_id
            || certified.record.compute_version_id() != order.version
        {
            return None;
        }
        certified.record.validate(&context.cluster).ok()?;
        let hash = certified.certificate.compute_hash();
        let is_unanimous =
            contributions.iter().all(|contribution| contribution.certificate_hash == hash);
        let record = &certified.record;
        let check = if is_unanimous && record.layout == record.descriptor.creation_layout {
            None
        } else {
            Some(context.prepare_certificate_check(&certified).ok()?)
        };
        Some((certified, check))
    }
}
