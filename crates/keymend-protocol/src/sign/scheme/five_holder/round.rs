//! What the coordinator and the other holders have in common: the inputs of round 1.

use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::HOLDER_COUNT;
use keymend_crypto::derivation::SigningTarget;
use keymend_crypto::ecdsa::five_holder::{
    AwaitingPoints, RoundError, SeedId, SigningRequest, TRIPLE_COUNT, list_own_triples,
    start_signing,
};

use super::FiveHolderState;
use super::seed::{build_process, find_boot_id};
use crate::api::Request;
use crate::key::HeldVersion;
use crate::sign::signer::get_arguments;
use crate::{Context, NodeId};

pub(super) const PEER_COUNT: usize = HOLDER_COUNT - 1;
/// The estimated CPU time of one round.
pub(super) const ROUND_COST: Duration = Duration::from_micros(30);

impl FiveHolderState {
    /// Returns this node's round 1 as a function of the authorized key and digest. Returns `None`
    /// if it lacks one of its 6 seeds, or a responsive link with another holder, or
    /// has just committed a refresh of the key.
    pub(super) fn prepare_round1(
        &self,
        context: &Context,
        version: &HeldVersion,
        (coordinator, sequence): (NodeId, u64),
        seed_ids: [SeedId; TRIPLE_COUNT],
    ) -> Option<impl FnOnce(SigningTarget, [u8; 32]) -> Result<AwaitingPoints, RoundError> + use<>>
    {
        let HeldVersion { record, share, .. } = version;
        if self.seeds.refreshed_keys.contains_key(&record.key_id) {
            return None;
        }
        // S8: `start_signing` computes the seed IDs from these, which no message has supplied.
        let holders = collect_array(record.holders.map(|holder| {
            let boot_id =
                find_boot_id(context, holder).filter(|_| context.is_responsive(holder))?;
            Some(build_process(holder, boot_id))
        }))?;
        let seeds = collect_array(list_own_triples(share.get_index()).map(|(offset, triple)| {
            self.seeds.table.find_seed(record.get_members(triple), seed_ids[offset]).cloned()
        }))?;
        let coordinator = record.find_index(coordinator)?;
        let (record_digest, share) = (version.id.digest.0, share.clone());
        Some(move |target, digest| {
            let request = SigningRequest {
                coordinator,
                sequence,
                holders,
                record_digest,
                target,
                digest,
                seed_ids,
            };
            start_signing(&request, &share, seeds.each_ref().map(Arc::as_ref))
        })
    }
}

/// Returns the holders other than this node, in the order of their share indexes.
pub(super) fn list_peers(version: &HeldVersion) -> [NodeId; PEER_COUNT] {
    let own_offset = version.share.get_index().to_offset();
    std::array::from_fn(|offset| version.record.holders[offset + usize::from(offset >= own_offset)])
}

/// Returns the digest of a request from which an ECDSA target has been derived.
pub(super) fn get_digest(request: &Request) -> [u8; 32] {
    let payload = get_arguments(request).ok().map(|arguments| arguments.payload.as_bytes());
    let digest = payload.and_then(|bytes| bytes.try_into().ok());
    digest.expect("an ECDSA target derives only from a request with a digest")
}

/// Returns the values if all are present.
pub(super) fn collect_array<T, const N: usize>(values: [Option<T>; N]) -> Option<[T; N]> {
    let is_complete = values.iter().all(Option::is_some);
    is_complete.then(|| values.map(|value| value.expect("every value is present")))
}
