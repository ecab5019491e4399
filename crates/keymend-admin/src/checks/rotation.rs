//! T6: the preconditions of a rotation, and of the adoption of a change that a rotation omitted.

use std::collections::BTreeSet;

use keymend_crypto::THRESHOLD;
use keymend_types::api::NodeStatus;
use keymend_types::cluster::{Change, ClusterState, NodeRecord, Record, SignedChange};
use keymend_types::{ChangeDigest, ClusterId};

use crate::Refusal;
use crate::cluster_status::ClusterStatus;

/// Returns the changes of `state` that would lose their validity if `change` is a rotation.
pub(crate) fn list_omissions(change: &Change, state: &ClusterState) -> Vec<ChangeDigest> {
    let Change::Rotation { previous, carried, .. } = change else { return Vec::new() };
    let is_omitted = |digest: &ChangeDigest| {
        *previous == state.get_operator_link()
            && !carried.contains(digest)
            && !state.get_operator_chain().contains(digest)
    };
    state.get_changes().keys().copied().filter(is_omitted).collect()
}

/// Refuses a rotation that omits changes of `state`.
pub(super) fn check_omissions(change: &Change, state: &ClusterState) -> Result<(), Refusal> {
    let mut omissions = list_omissions(change, state);
    // T14: a stolen key can freeze at any time. Such a freeze stays in force.
    omissions.retain(|digest| state.get_changes()[digest].parse_freeze().is_none());
    ensure!(omissions.is_empty(), Refusal::OmittedChanges { digests: omissions });
    Ok(())
}

/// Refuses a rotation that omits changes of nodes or layouts, which would stop keys from signing.
/// Other omitted changes keep their restrictions, and must not hold back a rotation with votes.
pub(super) fn check_omitted_nodes(change: &Change, state: &ClusterState) -> Result<(), Refusal> {
    let names_nodes = |record: &Record| {
        matches!(record, Record::Node(_) | Record::Incarnation(_) | Record::Layout(_))
    };
    let mut omissions = list_omissions(change, state);
    omissions.retain(|digest| {
        let omitted = state.get_changes()[digest].parse_body();
        omitted.is_ok_and(|omitted| omitted.get_records().iter().any(names_nodes))
    });
    ensure!(omissions.is_empty(), Refusal::OmittedChanges { digests: omissions });
    Ok(())
}

/// Returns why the rotation that follows `previous` and carries `carried` does not fit `state`.
pub(super) fn find_rotation_problem<'a>(
    previous: &'a ChangeDigest,
    carried: impl IntoIterator<Item = &'a ChangeDigest>,
    state: &ClusterState,
) -> Option<Refusal> {
    let current = state.get_operator_link();
    if *previous != current && state.get_operator_chain().contains(previous) {
        return Some(Refusal::ReplacedOperators { current });
    }
    let mut digests = carried.into_iter().chain([previous]);
    let unknown = digests.find(|digest| !state.get_changes().contains_key(digest))?;
    Some(Refusal::UnknownCarriedChange { digest: *unknown })
}

/// Returns a problem unless `records` are exactly those of the omitted change `digest`.
pub(super) fn find_adoption_problem(
    cluster_id: ClusterId,
    digest: ChangeDigest,
    records: &[Record],
) -> Option<Refusal> {
    let (header, records) = match records {
        [Record::AdoptedHeader(header), records @ ..] => (Some(header), records.to_vec()),
        records => (None, records.to_vec()),
    };
    let adopted = SignedChange::encode_change(header, &Change::Records { cluster_id, records });
    (adopted.compute_digest() != digest).then_some(Refusal::AlteredAdoption { digest })
}

fn list_statuses(cluster_status: Option<&ClusterStatus>) -> impl Iterator<Item = &NodeStatus> {
    cluster_status.into_iter().flat_map(|cluster_status| cluster_status.statuses.values())
}

/// Returns whether `change` adopts an omitted change.
pub(crate) fn is_adoption(change: &Change) -> bool {
    let Change::Records { records, .. } = change else { return false };
    records.iter().any(|record| matches!(record, Record::Adopt(_)))
}

/// Returns whether `change` adopts a change that 3 nodes, and so an honest one, report as omitted.
pub(super) fn is_reported_adoption(
    change: &Change,
    cluster_status: Option<&ClusterStatus>,
) -> bool {
    let Change::Records { records, .. } = change else { return false };
    let first = records.iter().find(|record| !record.is_risk_acceptance());
    let Some(Record::Adopt(digest)) = first else { return false };
    let reports =
        list_statuses(cluster_status).filter(|status| status.omitted_changes.contains(digest));
    reports.count() >= THRESHOLD
}

/// Refuses to retire a layout or remove a node while an omitted layout may have placed keys there.
pub(super) fn check_reported_omissions(
    change: &Change,
    cluster_status: Option<&ClusterStatus>,
) -> Result<(), Refusal> {
    let Change::Records { records, .. } = change else { return Ok(()) };
    let is_removal = |record: &Record| {
        matches!(record, Record::RetireLayout(_) | Record::Node(NodeRecord { removed: true, .. }))
    };
    let digests: BTreeSet<_> =
        list_statuses(cluster_status).flat_map(|status| &status.omitted_changes).copied().collect();
    ensure!(
        digests.is_empty() || !records.iter().any(is_removal),
        Refusal::UnresolvedOmissions { digests }
    );
    Ok(())
}
