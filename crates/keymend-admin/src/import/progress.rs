//! Which keys of a plan have arrived, and what keeps the others from arriving.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use keymend_client::Client;
use keymend_types::cluster::{ClusterState, KeyStatus};
use keymend_types::transfer::{ImportEntry, SignedImportKey};
use keymend_types::{KeyId, NodeId};

use super::inventory::{Condition, Inventory, InventoryScope, list_possible_holders};
use super::plan::Plan;
use crate::Observer;
use crate::backup::carryover::RestrictionIndex;
use crate::text::format_list;

/// Marks the keys for which `plan` has nothing left to do. Returns the problem of each other key
/// that no dealing can solve, by its offset.
pub async fn update_progress(
    observer: &dyn Observer,
    client: &Client,
    plan: &mut Plan,
) -> Result<BTreeMap<usize, String>> {
    let scope = InventoryScope::from_entries(&plan.entries);
    let inventory =
        Inventory::collect_keys(observer, client, scope, plan.import.is_restore).await?;
    let (state, mut problems) = (client.get_cluster_state(), BTreeMap::new());
    for offset in 0..plan.entries.len() {
        let result = check_arrival(&state, &inventory, plan, &plan.entries[offset]);
        plan.details[offset].is_finished = result == Ok(true);
        problems.extend(result.err().map(|problem| (offset, problem)));
    }
    if plan.import.is_restore {
        for (offset, problem) in find_unreviewed_duplicates(&state, &inventory, plan) {
            problems.entry(offset).or_insert(problem);
        }
    }
    Ok(problems)
}

/// I3, P10: a key is restored beside another one with its public key only if the proposal has seen
/// that key and its restrictions. Returns the problem of each other unfinished key, by its offset.
fn find_unreviewed_duplicates(
    state: &ClusterState,
    inventory: &Inventory,
    plan: &Plan,
) -> BTreeMap<usize, String> {
    let index = RestrictionIndex::new(state);
    let planned_ids: BTreeSet<_> = plan.entries.iter().map(|entry| entry.key_id).collect();
    find_problems(plan, |entry| {
        let seen = plan.remarks.duplicates.get(&entry.key_id);
        let is_new = |other: &KeyId| {
            !planned_ids.contains(other) && seen.is_none_or(|seen| !seen.contains_key(other))
        };
        let other = (inventory.list_duplicates(&entry.descriptor).find(is_new))
            .or_else(|| index.find_restricted_duplicate(state, plan, entry))?;
        Some(format!(
            "key_id {other} has this public key, and has arrived or been restricted since the \
             proposal; propose it with a new plan"
        ))
    })
}

/// Returns whether `entry` is finished, or why it cannot be.
fn check_arrival(
    state: &ClusterState,
    inventory: &Inventory,
    Plan { import, .. }: &Plan,
    entry: &ImportEntry,
) -> Result<bool, String> {
    let ImportEntry { key_id, descriptor, original } = entry;
    if state.get_key_status(key_id) == KeyStatus::Destroyed {
        return import.is_restore.then_some(true).ok_or(format!("key_id {key_id} is destroyed"));
    }
    let settled = inventory.find_settled_version(key_id);
    if settled.is_some_and(|version| original.is_none() || version.layout >= import.layout) {
        return match inventory.get_condition(state, key_id) {
            Condition::Intact => Ok(true),
            Condition::Unknown(reason) => Err(reason),
            Condition::Missing => {
                Err("it has arrived, but was lost since; propose it with a new plan".into())
            }
        };
    }
    if let Some(other) = inventory.find_conflict(entry, import.is_restore) {
        return Err(format!("key_id {other} already has this public key or name"));
    }
    if import.is_restore && state.can_key_sign(key_id, descriptor.namespace) {
        return Err("it is no longer disabled or frozen; propose it with a new plan".into());
    }
    Ok(false)
}

/// L2: the former holders of a new key's seed must vote. Returns the problem of each unfinished key
/// with such a node that has sent none of `import_keys`, by its offset.
pub fn find_silent_voters(
    state: &ClusterState,
    plan: &Plan,
    import_keys: &[SignedImportKey],
) -> BTreeMap<usize, String> {
    let answered: BTreeSet<NodeId> = import_keys.iter().map(|key| key.node_id).collect();
    let find_problem = |entry: &ImportEntry| {
        let seed = entry.original.is_none().then_some(entry.key_id.get_seed())?;
        let holders = state.get_newest_layout()?.select_holders(seed);
        let mut voters = &list_possible_holders(state, seed) - &answered;
        voters.retain(|voter| !holders.contains(voter));
        (!voters.is_empty()).then(|| {
            format!(
                "its holders in an older layout must vote, and the nodes {} are silent; start \
                 them, or run `keymend layout retire`",
                format_list(voters)
            )
        })
    };
    find_problems(plan, find_problem)
}

fn find_problems(
    plan: &Plan,
    find_problem: impl Fn(&ImportEntry) -> Option<String>,
) -> BTreeMap<usize, String> {
    let keys = plan.entries.iter().zip(&plan.details).enumerate();
    let unfinished = keys.filter(|(_, (_, details))| !details.is_finished);
    unfinished.filter_map(|(offset, (entry, _))| Some((offset, find_problem(entry)?))).collect()
}
