//! R2, R5, R7: the checks that turn 3 contributions into a verified share, for one key or a range.

use std::sync::Arc;

use keymend_crypto::identity::{PreparedPublicKey, PublicKey};
use keymend_crypto::repair::combine_contribution_batch;
use keymend_crypto::{Curve, SecretScalar, ShareIndex, THRESHOLD};

use super::{Contribution, RepairTarget, select_record_sender};
use crate::NodeId;
use crate::api::BlockReason::{self, CommitmentCheckFailed, HelperRefused};
use crate::backlog::is_misplaced;
use crate::cluster::ClusterState;
use crate::key::{CertificateCheck, CertifiedRecord, HeldVersion, VersionId};

/// What 3 nodes have answered for one target.
pub(super) struct Answers {
    pub(super) target: RepairTarget,
    /// In ascending order.
    pub(super) senders: [NodeId; THRESHOLD],
    pub(super) contributions: [Contribution; THRESHOLD],
}

/// Answers that have passed every check without curve arithmetic.
pub(super) struct UncheckedShare {
    pub(super) id: VersionId,
    certified: CertifiedRecord,
    check: Option<CertificateCheck>,
    index: ShareIndex,
    values: [SecretScalar; THRESHOLD],
}

impl Answers {
    /// R5: finds the record whose digest all 3 helpers hold, if it satisfies L3 and the key ID.
    ///
    /// `known` is that record, if this node has already verified its certificate.
    pub(super) fn authenticate_record(
        self,
        (cluster, own_id): (&ClusterState, NodeId),
        known: Option<&CertifiedRecord>,
        prepare_key: impl FnMut(&PublicKey) -> Option<Arc<PreparedPublicKey>>,
    ) -> Result<UncheckedShare, BlockReason> {
        let Self { target, senders, mut contributions } = self;
        let [first, second, third] = contributions.each_ref().map(|answer| answer.seed_ids);
        // R2: helpers that reconnected between their answers used different masks.
        if first != [second[0], third[0]] || second[1] != third[1] {
            return Err(HelperRefused(senders[usize::from(second[1] != third[1])]));
        }
        // Helpers keep no session, so this can be a late answer to a request that needed no record.
        let position = select_record_sender(&target.key_id);
        let received = contributions[position].certified.take();
        let received = received.filter(|certified| !certified.may_name_missing_change(cluster));
        let certified = known.cloned().or(received).ok_or(HelperRefused(senders[position]))?;
        let (record, id) = (&certified.record, certified.record.compute_version_id());
        if (record.key_id, id.digest) != (target.key_id, target.digest)
            || record.get_members(target.helpers) != senders
        {
            return Err(CommitmentCheckFailed);
        }
        let index = record.find_index(own_id).ok_or(CommitmentCheckFailed)?;
        // Three equal certificates need no check if they name the creation layout. The key may never
        // have been in another layout, whose holders could then include 3 corrupt nodes (V1).
        // I4: an invented record chooses its creation layout, so its holders must also be the newest.
        let hash = certified.certificate.compute_hash();
        let is_unanimous = contributions.iter().all(|answer| answer.certificate_hash == hash);
        // I3: an imported key may never have been in its creation layout either.
        let is_first_layout =
            record.layout == record.descriptor.creation_layout && !record.descriptor.is_imported();
        let has_newest_holders =
            || cluster.get_newest_layout().is_some_and(|newest| !is_misplaced(record, newest));
        let check = match known {
            Some(_) => Ok(None),
            None if is_unanimous && is_first_layout && has_newest_holders() => {
                record.validate(cluster).map(|()| None)
            }
            None => certified.prepare_check(cluster, prepare_key).map(Some),
        };
        let (check, values) =
            (check.or(Err(CommitmentCheckFailed))?, contributions.map(|answer| answer.value));
        Ok(UncheckedShare { id, certified, check, index, values })
    }
}

/// Runs the remaining checks of each of `shares`. The result is `None` where one has failed.
pub(super) fn verify_shares(shares: Vec<UncheckedShare>) -> Vec<Option<HeldVersion>> {
    let get_curve = |share: &UncheckedShare| share.certified.record.descriptor.scheme.get_curve();
    let mut sums = Curve::ALL.map(|curve| {
        let inputs: Vec<_> = (shares.iter().filter(|share| get_curve(share) == curve))
            .map(|share| (&share.certified.record.commitments, share.index, &share.values))
            .collect();
        (curve, combine_contribution_batch(curve, &inputs).into_iter())
    });
    let finish_share = |unchecked: UncheckedShare| {
        let (_, sums) = sums.iter_mut().find(|(curve, _)| *curve == get_curve(&unchecked))?;
        let share = sums.next()?.ok()?.into();
        unchecked.check.map_or(Ok(()), CertificateCheck::verify_signatures).ok()?;
        let CertifiedRecord { record, certificate } = unchecked.certified;
        Some(HeldVersion { id: unchecked.id, record, certificate: Some(certificate), share })
    };
    shares.into_iter().map(finish_share).collect()
}
