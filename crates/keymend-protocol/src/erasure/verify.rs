//! The jobs that sign and verify erasure votes.

use std::sync::Arc;

use keymend_crypto::identity::{PreparedPublicKey, Signature};

use super::{ErasureResult, Vote};
use crate::key::{Destruction, Endorsement, ErasureCertificate};
use crate::{Context, NodeId, Priority};

/// A signature by an approved incarnation, which has yet to be verified.
struct VoteCheck(Arc<PreparedPublicKey>, Destruction, Signature);

impl VoteCheck {
    /// Fenced incarnations count as signers, as in a settle certificate.
    fn prepare_vote_check(
        context: &mut Context,
        destruction: Destruction,
        (signer, endorsement): (NodeId, Endorsement),
    ) -> Option<Self> {
        let approved = context.cluster.get_incarnations().get(&endorsement.incarnation);
        let public_key = approved.filter(|approved| approved.node_id == signer)?.public_key;
        Some(Self(context.verifiers.prepare_key(&public_key)?, destruction, endorsement.signature))
    }

    fn is_valid(&self) -> bool {
        let Self(key, destruction, signature) = self;
        key.verify_signature(&destruction.get_signed_message(), signature).is_ok()
    }
}

/// Signs `destructions`, for all holders or in answer to `requester`.
pub(super) fn sign_votes(
    context: &mut Context,
    destructions: Vec<Destruction>,
    requester: Option<NodeId>,
) {
    let Some(incarnation) = context.incarnation else { return };
    let (own_id, identity) = (context.id, context.identity.clone());
    let sign_all = move || {
        let sign_vote = |destruction: Destruction| {
            let signature = identity.sign_message(&destruction.get_signed_message());
            (destruction, Endorsement { incarnation, signature })
        };
        destructions.into_iter().map(sign_vote).collect()
    };
    match requester {
        Some(peer) => context.start_peer_job(peer, move || ErasureResult::Answer(peer, sign_all())),
        None => context
            .start_job(Priority::Background, move || ErasureResult::Votes(own_id, sign_all())),
    }
}

pub(super) fn verify_votes(context: &mut Context, sender: NodeId, votes: Vec<Vote>) {
    let prepare_check = |vote: Vote| {
        Some((VoteCheck::prepare_vote_check(context, vote.0, (sender, vote.1))?, vote))
    };
    let checks: Vec<_> = votes.into_iter().filter_map(prepare_check).collect();
    if !checks.is_empty() {
        context.start_peer_job(sender, move || {
            match checks.iter().all(|(check, _)| check.is_valid()) {
                true => {
                    ErasureResult::Votes(sender, checks.into_iter().map(|(_, vote)| vote).collect())
                }
                false => ErasureResult::InvalidSignature(sender),
            }
        });
    }
}

/// T6: a certificate with an unknown layout or signer accuses nobody, since a rotation can have omitted those.
pub(super) fn verify_certificates(
    context: &mut Context,
    sender: NodeId,
    mut certificates: Vec<Arc<ErasureCertificate>>,
) {
    let mut checks = Vec::new();
    certificates.retain(|certificate| {
        certificate.has_valid_signers(&context.cluster)
            && (certificate.votes.iter())
                .map(|vote| VoteCheck::prepare_vote_check(context, certificate.destruction, *vote))
                .collect::<Option<Vec<_>>>()
                .map(|own_checks| checks.extend(own_checks))
                .is_some()
    });
    if !checks.is_empty() {
        context.start_peer_job(sender, move || match checks.iter().all(VoteCheck::is_valid) {
            true => ErasureResult::Certificates(certificates),
            false => ErasureResult::InvalidSignature(sender),
        });
    }
}
