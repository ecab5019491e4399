//! X3: a node's word on its shares and its proof of them, by which a restore tells intact keys from lost ones.

use std::collections::BTreeSet;

use super::{
    MAX_LISTED_SEED_COUNT, ShareStatement, StoredShares, TransferOutput, TransferResult, Transfers,
    create_invalid_request_error,
};
use crate::api::{BlockReason, ErrorCode, KeyState, Request, RequestError};
use crate::cluster::Permission;
use crate::entropy::Purpose;
use crate::key::{HeldVersion, Stage};
use crate::reconcile::Reconciler;
use crate::route::Requester;
use crate::scrub::check_loaded_share;
use crate::{Context, KeyId, RecordDigest, Seed};

/// Answers [`super::TransferStep::ListShares`].
pub(super) fn list_shares(
    context: &Context,
    reconciler: &Reconciler,
    request: &Request,
    seeds: &[(Seed, Option<RecordDigest>)],
) -> Result<TransferOutput, RequestError> {
    check_request(context, request, seeds.len())?;
    let mut keys = Vec::new();
    for (seed, omitted_digest) in seeds {
        let range = KeyId::new(*seed, [0; 24])..=KeyId::new(*seed, [0xff; 24]);
        let mut key_ids = BTreeSet::from_iter(reconciler.list_seed_tasks(*seed));
        key_ids.extend(context.keys.get_entries().range(range).map(|(key_id, _)| *key_id));
        for key_id in &key_ids {
            let entry = context.keys.get_entry(key_id).cloned().unwrap_or_default();
            // A former holder stores a successor only once all its holders have confirmed it (V1).
            let records = (entry.versions.iter().filter_map(HeldVersion::to_certified))
                .chain(entry.successor.clone())
                .chain(reconciler.list_task_records(key_id).cloned());
            let highest = records
                .map(|certified| (certified.record.compute_version_id(), certified))
                .max_by_key(|(id, known)| (known.certificate.get_stage() == Stage::Settled, *id));
            let highest = highest.filter(|(id, _)| Some(id.digest) != *omitted_digest);
            keys.push(StoredShares {
                key_id: *key_id,
                versions: entry.get_committed().map(|held| held.id).collect(),
                has_repair_failed: match reconciler.get_key_state(context, key_id) {
                    KeyState::Blocked(reason) => reason != BlockReason::WriteFailed,
                    state => state == KeyState::Unrecoverable,
                },
                certified: highest.map(|(_, certified)| certified),
            });
        }
    }
    Ok(TransferOutput::Shares(keys))
}

impl Transfers {
    /// Starts the job that answers [`super::TransferStep::ProveShares`].
    pub(super) fn prove_shares(
        &mut self,
        context: &mut Context,
        requester: Requester,
        request: &Request,
        challenge: [u8; 16],
        versions: &[(KeyId, RecordDigest)],
    ) -> Result<(), RequestError> {
        check_request(context, request, versions.len())?;
        let find_version = |(key_id, digest): &(KeyId, RecordDigest)| {
            let held =
                context.keys.get_entry(key_id).and_then(|entry| entry.find_committed(digest));
            held.cloned().ok_or_else(|| {
                let message =
                    format!("node_id {} lacks that version of key_id {key_id}", context.id);
                RequestError::new(ErrorCode::Unavailable, message)
            })
        };
        let versions: Vec<HeldVersion> =
            versions.iter().map(find_version).collect::<Result<_, _>>()?;
        let (node_id, entropy) = (context.id, context.entropy.clone());
        self.start_job(context, move || {
            let records = versions.iter().map(|held| &*held.record).collect();
            let shares = Vec::from_iter(versions.iter().map(|held| held.share.as_ref()));
            let mut rng = entropy.create_generator(Purpose::PossessionProof);
            let statement = ShareStatement { challenge, node_id, records };
            let proof = (shares.iter().copied().try_for_each(check_loaded_share))
                .map(|()| statement.prove_shares(&shares, &mut rng).into());
            TransferResult::ShareProof(requester, proof)
        })
    }
}

fn check_request(
    context: &Context,
    request: &Request,
    seed_count: usize,
) -> Result<(), RequestError> {
    // T5: a seed does not determine the namespace of its key.
    let client = context.cluster.get_clients().get(&request.authorization.client);
    if !client.is_some_and(|client| client.has_permission(Permission::Read, None)) {
        let message = "the client lacks the permission Read in all namespaces";
        return Err(RequestError::new(ErrorCode::PermissionDenied, message));
    }
    if seed_count > MAX_LISTED_SEED_COUNT {
        return Err(create_invalid_request_error(format!(
            "got {seed_count} seeds; the limit is {MAX_LISTED_SEED_COUNT}"
        )));
    }
    Ok(())
}
