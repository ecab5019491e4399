//! Turns a page of an inspection into a part of a report.

pub use keymend_types::recovery_report::*;

use crate::KeyId;
use crate::api::{ErrorCode, InspectionPage, KeyReport, KeyState, Request, RequestError};
use crate::cluster::Permission;
use crate::entropy::Purpose;
use crate::report::NodeView;

/// Returns the job that answers `request`, an authorized inspection with `cursor` and the salt `challenge`.
pub(crate) fn prepare_part(
    view: &NodeView<'_>,
    request: &Request,
    cursor: &[u8],
    challenge: [u8; 16],
) -> Result<impl FnOnce() -> InspectionPage + Send + use<>, RequestError> {
    let context = view.context;
    // T5: a record has the public key and the chain code.
    let client = context.cluster.get_clients().get(&request.authorization.client);
    if !client.is_some_and(|client| client.has_permission(Permission::Read, None)) {
        let message = "the client lacks the permission Read in all namespaces";
        return Err(RequestError::new(ErrorCode::PermissionDenied, message));
    }
    let incarnation = (context.incarnation)
        .ok_or_else(|| RequestError::new(ErrorCode::Unavailable, "the node is not approved"))?;
    let mut page = view.inspect_keys(request)?;
    let (cluster_id, boot_id) = (context.cluster.get_cluster_id(), context.boot_id);
    let mut body = PartBody {
        subject: ReportSubject { cluster_id, incarnation, boot_id, challenge },
        claims: collect_claims(view),
        start: parse_cursor(cursor).unwrap_or(KeyId::MIN),
        end: parse_cursor(&page.next_cursor),
        held_keys: Vec::new(),
        missing_keys: Vec::new(),
    };
    let mut versions = Vec::new();
    for KeyReport { key_id, state, .. } in std::mem::take(&mut page.keys) {
        match (state, context.find_settled(&key_id)) {
            (KeyState::Recovered, Some(version)) => versions.push(version.clone()),
            // V2: no client has seen a key without a settled version.
            (KeyState::Recovered | KeyState::Abandoned, None) | (KeyState::Moved, _) => {}
            _ => body.missing_keys.push((key_id, state)),
        }
    }
    let (identity, entropy) = (context.identity.clone(), context.entropy.clone());
    Ok(move || {
        let mut shares = Vec::new();
        for version in &versions {
            // R7: the check of a loaded share can still be deferred.
            if version.share.finish_check().is_ok() {
                body.held_keys.push(version.to_certified().expect("the version is settled"));
                shares.push(version.share.as_ref());
            } else {
                body.missing_keys.push((version.record.key_id, KeyState::Pending));
            }
        }
        body.missing_keys.sort_by_key(|(key_id, _)| *key_id);
        let mut rng = entropy.create_generator(Purpose::PossessionProof);
        let part = body.sign_part(&shares, &identity, &mut rng);
        InspectionPage { report_part: Some(Box::new(part)), ..page }
    })
}

fn collect_claims(view: &NodeView<'_>) -> RecoveryClaims {
    let (recovery, reported_at_ms) = (view.get_recovery_status(), view.context.time.unix_ms);
    let started_at_ms = reported_at_ms.saturating_sub(recovery.uptime_ms);
    RecoveryClaims {
        started_at_ms,
        last_repair_at_ms: recovery.last_repair_ms.map(|offset_ms| started_at_ms + offset_ms),
        reported_at_ms,
        repaired_key_count: recovery.repaired,
        // K3: the round can still show a key that every holder has lost.
        is_complete: recovery.is_complete && !recovery.is_catalog_unchecked,
        unheard_peers: recovery.unheard_peers,
    }
}

/// Returns `None` for the empty cursor, which precedes the first page and follows the last.
fn parse_cursor(cursor: &[u8]) -> Option<KeyId> {
    cursor.try_into().ok().map(KeyId)
}
