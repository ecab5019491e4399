//! T8: which keys keep fewer than 3 shares when nodes are fenced.
//!
//! The statuses show which nodes may lack shares. Only if 3 of those can hold the same key are the
//! nodes inspected: first for the settled keys that this concerns, and then for their own shares.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::{join_all, try_join_all};
use futures_util::{StreamExt, TryStreamExt, stream};
use keymend_client::Client;
use keymend_crypto::identity::PublicKey;
use keymend_crypto::{HOLDER_COUNT, THRESHOLD};
use keymend_types::api::{InspectFilter, KeyReport, NodeStatus};
use keymend_types::cluster::{ClusterState, Holders, KeyRisk, Permission};
use keymend_types::key::{CertifiedRecord, Stage, VersionId};
use keymend_types::verdict::{Denial, HolderEvidence, KeyEvidence, Verdict, decide_verdict};
use keymend_types::{KeyId, NodeId};
use rayon::prelude::*;

use super::missing_keys::{Inspections, create_evidence, list_missing_keys};
use super::{can_be_inspected, count_placeable_holders};
use crate::cluster_status::{ClusterStatus, find_cell_members, inspect_selected_keys};
use crate::{Error, Result};

/// A request for one key costs about as much as this many keys of a page.
const KEY_REQUEST_COST: usize = 100;
/// The requests for single keys that are in flight per node.
const MAX_KEY_REQUEST_COUNT: usize = 16;
/// The certificates that one thread verifies together.
const VERIFICATION_BATCH_LENGTH: usize = 256;

/// The result of [`assess_share_risk`].
#[derive(Clone, Debug, Default)]
pub struct ShareRisk {
    /// What approvers must accept.
    pub summary: KeyRisk,
    /// The lost and the waiting keys.
    pub key_ids: BTreeSet<KeyId>,
}

/// The shares of one key.
#[derive(Default)]
struct KeyShares {
    settled_versions: BTreeMap<VersionId, Holders>,
    /// The committed versions of each node that is not fenced.
    live_versions: BTreeMap<NodeId, Vec<VersionId>>,
}

/// Returns the keys of which no version keeps 3 shares on live nodes without `fenced`.
///
/// Fails if an inspection is needed and no node allows it to `client_key`, the key of `client`.
pub async fn assess_share_risk(
    client: &Client,
    client_key: Option<PublicKey>,
    cluster_status: &ClusterStatus,
    fenced: &BTreeSet<NodeId>,
) -> Result<ShareRisk> {
    let state = client.get_cluster_state();
    let members = find_cell_members(&state, &Vec::from_iter(fenced.clone()));
    // The state can be newer than the statuses, and then fences a node that has answered.
    let unfenced = cluster_status.select_nodes(&members, |status| {
        let current = state.get_current_incarnation(status.node_id);
        status.incarnation == current.map(|(incarnation, _)| incarnation.number)
    });
    let intact = cluster_status.select_nodes(&unfenced, |status| {
        has_its_shares(status, &state) && status.recovery.unrecoverable == 0
    });
    let compared = cluster_status.select_nodes(&unfenced, |status| {
        has_its_shares(status, &state) || lacks_only_blocked_shares(status, &state, cluster_status)
    });
    let mut excluded = &(&members - &compared) | fenced;
    // A fenced disk can have the last share of a key that none of its other holders knows.
    let informed = cluster_status.select_nodes(&unfenced, |status| status.knows_keys_of(fenced));
    let uninformed = &(&members - &informed) | fenced;
    let may_have_last_shares = count_placeable_holders(&state, &uninformed) == HOLDER_COUNT;
    if may_have_last_shares {
        excluded.extend(&uninformed);
    }
    let doubtful = &excluded | &(&members - &intact);
    let mut risk = ShareRisk::default();
    risk.summary.node_ids = fenced.clone();
    if count_placeable_holders(&state, &doubtful) <= HOLDER_COUNT - THRESHOLD {
        return Ok(risk);
    }

    let is_affected =
        |key: &KeyReport| !list_possible_holders(&state, key.key_id).is_disjoint(fenced);
    let client_record = client_key.and_then(|key| state.get_clients().get(&key));
    let receives_records =
        client_record.is_some_and(|record| record.has_permission(Permission::Read, None));
    let collect_candidates = async |excluded: &BTreeSet<NodeId>| -> Result<_> {
        let filter = InspectFilter::FewSharesWithout(excluded.iter().copied().collect());
        let candidates =
            inspect_nodes(client, cluster_status, &members, &filter, is_affected).await?;
        let mut keys = collect_settled_keys(&state, &candidates, receives_records);
        for key_id in list_missing_keys(&state, &candidates) {
            keys.entry(key_id).or_default();
        }
        Ok((keys, candidates.into_keys().collect::<BTreeSet<_>>()))
    };
    let can_return = |answers: &Inspections, node_id: &NodeId| {
        !answers.contains_key(node_id) && !fenced.contains(node_id) && !state.is_removed(*node_id)
    };
    let count_shares = |risk: &mut ShareRisk, keys: &mut BTreeMap<_, KeyShares>, answers| {
        let answers: &Inspections = &answers;
        for (node_id, reports) in answers.iter().filter(|(node_id, _)| !fenced.contains(node_id)) {
            for report in reports {
                keys.entry(report.key_id).and_modify(|key| key.add_report(*node_id, report));
            }
        }
        for (key_id, shares) in keys {
            risk.add_key(&state, *key_id, shares, |node_id| can_return(answers, node_id));
        }
    };
    // These nodes can name the keys that they lack, so they count for all others. Their peers' view
    // of them can lag, so the holders are asked about each such key that is no candidate.
    let incomplete = &doubtful - &excluded;
    let (candidates, unrecovered_ids) = tokio::join!(
        collect_candidates(&excluded),
        list_unrecovered_keys(client, &incomplete, is_affected)
    );
    let (mut keys, mut inspected) = candidates?;
    let has_all_candidates = async {
        let mut other_ids = unrecovered_ids.ok().filter(|_| incomplete.is_subset(&inspected))?;
        other_ids.retain(|key_id| !keys.contains_key(key_id));
        let mut other_risk = ShareRisk::default();
        if !other_ids.is_empty() {
            let answers = inspect_holders(client, cluster_status, &other_ids, &inspected).await;
            let answers = answers.ok()?;
            count_shares(
                &mut other_risk,
                &mut collect_settled_keys(&state, &answers, false),
                answers,
            );
        }
        Some(other_risk.key_ids.is_empty())
    };
    if has_all_candidates.await != Some(true) {
        (keys, inspected) = collect_candidates(&doubtful).await?;
    }
    let mut unsynchronized = &members - &(&intact & &inspected);
    // K4: nodes that have lost keys name all of them, if the rest of the cell has told them its rows.
    let informed_by_catalog = cluster_status.select_nodes(&unfenced, |status| {
        has_its_shares(status, &state) && !status.recovery.is_catalog_unchecked
    });
    if inspected.is_subset(&(&intact | &informed_by_catalog))
        && !has_majority(&state, &unsynchronized)
    {
        unsynchronized = &members - &inspected;
    }
    risk.summary.may_have_undiscovered_keys =
        count_placeable_holders(&state, &unsynchronized) == HOLDER_COUNT;
    // Replacements that know one key of these holders have inherited the inventory of all such keys.
    let mut holder_sets = keys.values().flat_map(|key| key.settled_versions.values());
    risk.summary.may_have_undiscovered_keys |=
        may_have_last_shares && !holder_sets.any(|holders| BTreeSet::from(*holders) == uninformed);
    // A damaged store can have kept that key, and lost another.
    risk.summary.may_have_undiscovered_keys |= may_have_last_shares
        && !cluster_status
            .select_nodes(&(&uninformed - fenced), |status| status.has_lost_store)
            .is_empty();
    if keys.is_empty() {
        return Ok(risk);
    }

    let key_ids = keys.keys().copied().collect();
    let answers = inspect_holders(client, cluster_status, &key_ids, &inspected).await?;
    count_shares(&mut risk, &mut keys, answers);
    Ok(risk)
}

/// Returns whether the node has its share of every key that has 3 shares anywhere.
///
/// A node can have overlooked such a key only if 3 of its holders are among the unsynchronized peers. A
/// first incarnation with a complete recovery took part in every dealing, and has overlooked none.
fn has_its_shares(status: &NodeStatus, state: &ClusterState) -> bool {
    let unheard_peers = status.recovery.unheard_peers.iter().copied().collect();
    (status.recovery.is_complete && status.has_original_store())
        || (status.recovery.has_settled_shares
            && count_placeable_holders(state, &unheard_peers) < THRESHOLD)
}

/// Returns whether the node has compared its keys with every peer that answers, and has given up on
/// those that it lacks.
fn lacks_only_blocked_shares(
    status: &NodeStatus,
    state: &ClusterState,
    cluster_status: &ClusterStatus,
) -> bool {
    let unheard_peers = BTreeSet::from_iter(status.recovery.unheard_peers.iter().copied());
    let serving_peers = cluster_status.select_nodes(&unheard_peers, can_be_inspected);
    status.recovery.blocked > 0
        && status.recovery.pending == 0
        && serving_peers.is_empty()
        && count_placeable_holders(state, &unheard_peers) < THRESHOLD
}

/// Returns whether `node_ids` are a majority of a cell.
fn has_majority(state: &ClusterState, node_ids: &BTreeSet<NodeId>) -> bool {
    let mut cells = state.get_active_layouts().flat_map(|placement| &placement.get_layout().cells);
    cells.any(|cell| {
        let members = cell.members.iter().filter(|member| node_ids.contains(&member.node_id));
        2 * members.count() > cell.members.len()
    })
}

fn list_possible_holders(state: &ClusterState, key_id: KeyId) -> BTreeSet<NodeId> {
    state.get_active_layouts().flat_map(|layout| layout.select_holders(key_id.get_seed())).collect()
}

async fn inspect_nodes(
    client: &Client,
    cluster_status: &ClusterStatus,
    node_ids: &BTreeSet<NodeId>,
    filter: &InspectFilter,
    is_selected: impl Fn(&KeyReport) -> bool,
) -> Result<Inspections> {
    let inspect_node = |node_id| inspect_selected_keys(client, node_id, filter, None, &is_selected);
    collect_inspections(cluster_status, node_ids, inspect_node).await
}

/// Fails only if no node answers, so that one node cannot make the result unknown.
async fn collect_inspections<F: Future<Output = keymend_client::Result<Vec<KeyReport>>>>(
    cluster_status: &ClusterStatus,
    node_ids: &BTreeSet<NodeId>,
    inspect_node: impl Fn(NodeId) -> F,
) -> Result<Inspections> {
    let node_ids = cluster_status.select_nodes(node_ids, can_be_inspected);
    let results = join_all(node_ids.iter().copied().map(inspect_node)).await;
    let (mut inspections, mut last_error) =
        (Inspections::new(), Error::Unavailable("no node serves requests".into()));
    for (node_id, result) in node_ids.into_iter().zip(results) {
        match result {
            Ok(reports) => drop(inspections.insert(node_id, reports)),
            Err(error) => last_error = error.into(),
        }
    }
    if inspections.is_empty() { Err(last_error) } else { Ok(inspections) }
}

async fn list_unrecovered_keys(
    client: &Client,
    node_ids: &BTreeSet<NodeId>,
    is_selected: impl Fn(&KeyReport) -> bool,
) -> Result<BTreeSet<KeyId>> {
    let inspections = node_ids.iter().map(|node_id| {
        inspect_selected_keys(client, *node_id, &InspectFilter::Unrecovered, None, &is_selected)
    });
    Ok(try_join_all(inspections).await?.iter().flatten().map(|key| key.key_id).collect())
}

/// Returns the holders' own reports on `key_ids`. R7: only the `verified` nodes, which have answered an
/// inspection of all their shares, are asked for single keys.
async fn inspect_holders(
    client: &Client,
    cluster_status: &ClusterStatus,
    key_ids: &BTreeSet<KeyId>,
    verified: &BTreeSet<NodeId>,
) -> Result<Inspections> {
    let state = client.get_cluster_state();
    let holders =
        key_ids.iter().flat_map(|key_id| list_possible_holders(&state, *key_id)).collect();
    let inspect_node = async |node_id| {
        let inspect_filter = async |filter| {
            let is_candidate = |key: &KeyReport| key_ids.contains(&key.key_id);
            inspect_selected_keys(client, node_id, &filter, None, is_candidate).await
        };
        let held_count = cluster_status.statuses[&node_id].keys.held;
        if !verified.contains(&node_id) || key_ids.len() * KEY_REQUEST_COST > held_count {
            return inspect_filter(InspectFilter::All).await;
        }
        let requests =
            Vec::from_iter(key_ids.iter().map(|id| inspect_filter(InspectFilter::Key(*id))));
        stream::iter(requests).buffered(MAX_KEY_REQUEST_COUNT).try_concat().await
    };
    collect_inspections(cluster_status, &holders, inspect_node).await
}

/// Returns the keys that have a settled version. A client that may not read keys receives no
/// certificate, and so takes each node's word, which can only add keys.
fn collect_settled_keys(
    state: &ClusterState,
    inspections: &Inspections,
    receives_records: bool,
) -> BTreeMap<KeyId, KeyShares> {
    let mut claims = BTreeMap::<_, Vec<&CertifiedRecord>>::new();
    for KeyReport { key_id, versions, settled_record, .. } in inspections.values().flatten() {
        for version in versions.iter().filter(|version| version.stage == Stage::Settled) {
            let claim = (*key_id, version.id, version.holders);
            claims.entry(claim).or_default().extend(settled_record);
        }
    }
    let claims = Vec::from_iter(claims);
    let proved = claims.par_chunks(VERIFICATION_BATCH_LENGTH).flat_map_iter(|claims| {
        let first_records = claims.iter().filter_map(|(_, records)| records.first().copied());
        let are_first_valid =
            CertifiedRecord::confirm_batch(Vec::from_iter(first_records).into_iter(), state);
        claims.iter().filter(move |(claim, records)| {
            // T6: a key whose signer a rotation has omitted is real, although it does not verify.
            let is_proof = |(index, certified): (usize, &&CertifiedRecord)| {
                let record = &certified.record;
                (record.key_id, record.compute_version_id(), record.holders) == *claim
                    && certified.certificate.get_stage() == Stage::Settled
                    && ((index == 0 && are_first_valid)
                        || certified.verify(state).is_ok()
                        || certified.may_name_missing_change(state))
            };
            !receives_records || records.iter().enumerate().any(is_proof)
        })
    });
    let mut keys = BTreeMap::<_, KeyShares>::new();
    for ((key_id, version, holders), _) in proved.collect::<Vec<_>>() {
        keys.entry(*key_id).or_default().settled_versions.entry(*version).or_insert(*holders);
    }
    keys
}

impl KeyShares {
    fn add_report(&mut self, node_id: NodeId, report: &KeyReport) {
        for version in report.versions.iter().filter(|version| version.stage >= Stage::Committed) {
            let holders = self.settled_versions.get(&version.id).unwrap_or(&version.holders);
            if holders.contains(&node_id) {
                self.live_versions.entry(node_id).or_default().push(version.id);
            }
        }
    }
}

impl ShareRisk {
    /// Counts the key unless a version has 3 live shares. It waits if the holders that `can_return`
    /// would complete the highest settled version, for which they may have erased the others.
    fn add_key(
        &mut self,
        state: &ClusterState,
        key_id: KeyId,
        shares: &KeyShares,
        can_return: impl Fn(&NodeId) -> bool,
    ) {
        let settled = shares.settled_versions.last_key_value();
        let mut evidence = match settled {
            Some((_, holders)) => KeyEvidence::new([*holders]),
            None => create_evidence(state, key_id),
        };
        let decided = evidence.placements.iter().flatten().filter(|holder| !can_return(holder));
        evidence.holders.extend(decided.map(|holder| (*holder, Denial::Lost.into())));
        for (node_id, versions) in &shares.live_versions {
            let lacks_settled = settled.is_some_and(|(version, _)| !versions.contains(version));
            let denial = lacks_settled.then_some(Denial::Lost);
            let holder = HolderEvidence { versions: versions.clone(), floor: None, denial };
            evidence.holders.insert(*node_id, holder);
        }
        match decide_verdict(&evidence) {
            Verdict::Present { .. } => return,
            Verdict::Undetermined(awaited) => {
                self.summary.waiting_key_count += 1;
                self.summary.unreachable_nodes.extend(awaited);
            }
            Verdict::Lost | Verdict::Absent => self.summary.lost_key_count += 1,
        }
        self.key_ids.insert(key_id);
    }
}

#[cfg(test)]
mod tests;
