//! P10, T8: histories, restores, later changes and cluster files of every age, against a model.
//!
//! The model is a cluster that was never restored, in which the last change of each subject wins.

mod fixture;

use std::collections::{BTreeMap, BTreeSet};

use keymend_crypto::THRESHOLD;
use keymend_types::cluster::{ClusterState, KeyStatus, Permission};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

use self::fixture::{
    NODE_IDS, apply_action, build_destruction, build_initial_state, get_key_id, list_permissions,
    list_replaced_nodes, sync_file,
};
use super::delayed::Intent;
use crate::get_unix_time_ms;

const DEFAULT_SEED_COUNT: u64 = 6_000;
/// Rare cases. 11,916: a lost revocation raises a number, so that a lost grant only seems outranked.
const REGRESSION_SEEDS: [u64; 1] = [11_916];
/// Of every proposal except a schedule.
const LIFETIME_MS: u64 = 86_400_000;
const MAX_HISTORY_LENGTH: usize = 6;
const MAX_LATER_ACTION_COUNT: usize = 3;

/// An operator command. Those of keys concern key 0, unless they have an index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Disable(usize),
    Enable,
    EnableBoth,
    Schedule,
    Destroy,
    SetPermissions(&'static [Permission]),
    SetPolicy,
    Replace,
    ReplaceWithKeyLoss,
    Rotate,
}

const KEY_ACTIONS: &[Action] = &[
    Action::Disable(0),
    Action::Disable(1),
    Action::Enable,
    Action::EnableBoth,
    Action::Schedule,
    Action::Schedule,
    Action::Destroy,
    Action::Destroy,
];
const CLIENT_ACTIONS: &[Action] = &[
    Action::SetPermissions(&[]),
    Action::SetPermissions(&[Permission::Read]),
    Action::SetPermissions(&[Permission::Read, Permission::Sign]),
    Action::SetPermissions(&[Permission::Create, Permission::Read, Permission::Sign]),
    Action::SetPolicy,
];
const CLUSTER_ACTIONS: &[Action] =
    &[Action::Replace, Action::Replace, Action::ReplaceWithKeyLoss, Action::Rotate];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Key(usize),
    Client,
    Policy,
}

/// What a state permits for each subject. A key that signs, and the absence of a policy, are `Sign`.
type Permissions = BTreeMap<Subject, BTreeSet<Permission>>;

fn read_permissions(state: &ClusterState) -> Permissions {
    let permit_signing = |is_permitted: bool| is_permitted.then_some(Permission::Sign).into_iter();
    let is_enabled = |index| state.get_key_status(&get_key_id(index)) == KeyStatus::Enabled;
    let keys =
        [0, 1].map(|index| (Subject::Key(index), permit_signing(is_enabled(index)).collect()));
    let policy =
        (Subject::Policy, permit_signing(state.list_policies().next().is_none()).collect());
    keys.into_iter().chain([policy, (Subject::Client, list_permissions(state))]).collect()
}

/// Returns whether the holders erase key 0. A cancellation that a rotation has omitted prevents that.
fn is_destroyed(state: &ClusterState) -> bool {
    state.is_key_destroyed(&get_key_id(0), u64::MAX)
}

/// Returns the permissions that the last of `actions` of each subject sets, and that action.
fn compute_model(actions: &[Action]) -> BTreeMap<Subject, (BTreeSet<Permission>, Action)> {
    let mut model = BTreeMap::new();
    for &action in actions {
        let (subjects, permissions): (&[_], &[_]) = match action {
            Action::Disable(index) => (&[Subject::Key(index)], &[]),
            Action::Enable => (&[Subject::Key(0)], &[Permission::Sign]),
            Action::EnableBoth => (&[Subject::Key(0), Subject::Key(1)], &[Permission::Sign]),
            Action::Schedule | Action::Destroy => (&[Subject::Key(0)], &[]),
            Action::SetPermissions(permissions) => (&[Subject::Client], permissions),
            Action::SetPolicy => (&[Subject::Policy], &[]),
            Action::Replace | Action::ReplaceWithKeyLoss | Action::Rotate => continue,
        };
        let permissions = BTreeSet::from_iter(permissions.iter().copied());
        model.extend(subjects.iter().map(|subject| (*subject, (permissions.clone(), action))));
    }
    model
}

/// Returns whether the nodes can refuse the operators of an action of `history` from `backup_index` on:
/// a `later` rotation has retired them, or their own rotation follows a replacement, a destruction
/// without a deliverable cancellation, or a grant that a `later` action can outdate.
fn may_lack_operators(history: &[Action], backup_index: usize, later: &[Action]) -> bool {
    let (restored, lost) = history.split_at(backup_index);
    let is_replacement =
        |action: &Action| matches!(action, Action::Replace | Action::ReplaceWithKeyLoss);
    // The last action can be offline, and then cancels no committed destruction.
    let may_stay_destroyed = || {
        let model = compute_model(&history[..history.len() - 1]);
        model.get(&Subject::Key(0)).is_some_and(|(_, action)| *action == Action::Destroy)
            || history.last() == Some(&Action::Destroy)
    };
    let may_be_withheld = |action: &Action| match action {
        Action::Replace | Action::ReplaceWithKeyLoss => true,
        Action::Destroy => {
            !later.is_empty() || history.iter().any(is_replacement) || may_stay_destroyed()
        }
        Action::Disable(_) | Action::SetPermissions([]) | Action::Rotate => false,
        _ => !later.is_empty(),
    };
    let rotation_index = lost.iter().rposition(|action| *action == Action::Rotate);
    let is_cancellation = |action: &Action| {
        matches!(
            action,
            Action::Enable | Action::EnableBoth | Action::Disable(0) | Action::Schedule
        )
    };
    let may_omit_cancellation =
        restored.contains(&Action::Destroy) && later.iter().any(is_cancellation);
    later.contains(&Action::Rotate)
        || (rotation_index.is_some() && may_omit_cancellation)
        || lost[..rotation_index.unwrap_or(0)].iter().any(may_be_withheld)
}

/// Returns the property that the case of `seed` violates, and a description of that case.
async fn check_case(initial_state: &ClusterState, seed: u64) -> Result<(), (&str, String)> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let subject_actions = match seed % 4 {
        0 => CLIENT_ACTIONS.to_vec(),
        1 => [KEY_ACTIONS, CLIENT_ACTIONS].concat(),
        _ => KEY_ACTIONS.to_vec(),
    };
    let has_expired = rng.random_bool(0.3);
    let mut unix_ms = get_unix_time_ms() - LIFETIME_MS / 2 - u64::from(has_expired) * LIFETIME_MS;
    let (mut files, mut history) = (vec![initial_state.clone()], Vec::new());
    let (history_length, ends_offline) =
        (rng.random_range(1..=MAX_HISTORY_LENGTH), rng.random_bool(0.2));
    while history.len() < history_length {
        let actions = if rng.random_bool(0.2) { CLUSTER_ACTIONS } else { &subject_actions };
        // Random histories rarely have a rotation after a destruction.
        let actions: &[_] = match (seed % 8, history.len()) {
            (7, 0) => &[Action::Schedule],
            (7, 1) => &[Action::Destroy],
            (7, _) if rng.random_bool(0.4) => &[Action::Rotate],
            _ => actions,
        };
        let (action, mut state) = (*actions.choose(rng).unwrap(), files[history.len()].clone());
        let is_offline = ends_offline && history.len() + 1 == history_length;
        if apply_action(&mut state, action, is_offline, &mut unix_ms) {
            files.push(state);
            history.push(action);
        }
    }
    let (newest_index, backup_index) = (history_length, rng.random_range(0..history_length));
    let (mut nodes, mut later) = (files[backup_index].clone(), Vec::new());
    for _ in 0..rng.random_range(0..=MAX_LATER_ACTION_COUNT) {
        // T6: two rotations of the same operators split the cluster.
        let is_rotation =
            rng.random_bool(0.1) && !history[backup_index..].contains(&Action::Rotate);
        let action =
            if is_rotation { Action::Rotate } else { *subject_actions.choose(rng).unwrap() };
        later.extend(apply_action(&mut nodes, action, false, &mut unix_ms).then_some(action));
    }
    let stopped = BTreeSet::from_iter(NODE_IDS.into_iter().take(rng.random_range(0..=THRESHOLD)));
    let (model, later_model) =
        (compute_model(&[&*history, &later].concat()), compute_model(&later));
    let was_destroyed =
        model.get(&Subject::Key(0)).is_some_and(|(_, last)| *last == Action::Destroy);
    let mut description = format!(
        "seed {seed}: {history:?}, restore to {backup_index}, then {later:?}, stopped {stopped:?}, \
         has_expired {has_expired}, ends_offline {ends_offline}"
    );
    let (mut has_used_newest, mut has_succeeded) = (false, false);
    for _ in 0..3 {
        let random_index = rng.random_range(backup_index + 1..=newest_index);
        let file_index = if rng.random() { newest_index } else { random_index };
        let (previous, has_key) = (nodes.clone(), stopped.len() < THRESHOLD && rng.random());
        let result =
            sync_file(&files[file_index], &mut nodes, &stopped, has_key, Intent::Sync).await;
        let is_success = result.is_ok();
        description += &format!("; file {file_index}, has_key {has_key}, is_success {is_success}");
        has_used_newest |= file_index == newest_index;
        has_succeeded |= file_index == newest_index && is_success;
        let check = |is_satisfied: bool, property| match is_satisfied {
            true => Ok(()),
            false => Err((property, description.clone())),
        };
        let has_status =
            |state: &ClusterState| state.get_key_status(&get_key_id(0)) == KeyStatus::Destroyed;
        check(
            !is_destroyed(&nodes) || is_destroyed(&previous) || was_destroyed,
            "no key is destroyed after a cancellation",
        )?;
        check(!has_status(&nodes) || has_status(&previous), "no key becomes destroyed unasked")?;
        let lacks_destruction = file_index == newest_index && was_destroyed && !has_status(&nodes);
        let is_key_named = result.is_err_and(|text| text.contains(&get_key_id(0).to_string()));
        check(
            is_key_named || !lacks_destruction || !later.is_empty(),
            "the error names the key of a withheld destruction",
        )?;
        let replaced = list_replaced_nodes(&nodes);
        let fenced = &replaced - &list_replaced_nodes(&previous);
        check(fenced.is_subset(&stopped), "no running node is fenced")?;
        check(
            fenced.is_empty() || (&replaced | &stopped).len() < THRESHOLD,
            "each key keeps 3 shares",
        )?;
        let permissions = read_permissions(&nodes);
        for (subject, (expected, last_action)) in &model {
            let is_restricted = permissions[subject].is_subset(expected);
            // T7: a cancellation outranks the destruction that follows the same schedule.
            let is_late_cancellation = *last_action == Action::Destroy
                && later.contains(&Action::Destroy)
                && !later.contains(&Action::Schedule);
            if later_model.contains_key(subject) {
                check(is_restricted || is_late_cancellation, "no grant outranks a later change")?;
                continue;
            }
            check(is_restricted || !has_succeeded, "no restriction is lost with exit code 0")?;
            let needs_no_entry =
                matches!(last_action, Action::Disable(_) | Action::SetPermissions([]))
                    && !may_lack_operators(&history, backup_index, &later);
            check(
                is_restricted || !has_used_newest || !needs_no_entry,
                "a revocation or disabling is delivered without its entry",
            )?;
        }
    }
    // A check that withholds everything would have all other properties.
    let (file, mut nodes) = (&files[newest_index], files[backup_index].clone());
    let (replaced, destruction) = (list_replaced_nodes(file), build_destruction(file));
    if replaced.len() < THRESHOLD && !ends_offline {
        let intent = if is_destroyed(file) { Intent::Change(&destruction) } else { Intent::Sync };
        let is_success = sync_file(file, &mut nodes, &replaced, false, intent).await.is_ok();
        if !is_success || nodes.get_digest() != file.get_digest() {
            return Err(("the newest file restores a safe history", description));
        }
    }
    Ok(())
}

/// `KEYMEND_RESTORE_SEED_COUNT` selects another number of cases.
#[test]
fn lost_changes_match_the_model_in_any_order() {
    let seed_count = std::env::var("KEYMEND_RESTORE_SEED_COUNT")
        .map_or(DEFAULT_SEED_COUNT, |count| count.parse().unwrap());
    let initial_state = build_initial_state();
    let build_runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
    let results = (0..seed_count).into_par_iter().chain(REGRESSION_SEEDS).map_init(
        || build_runtime().unwrap(),
        |runtime, seed| runtime.block_on(check_case(&initial_state, seed)).err(),
    );
    let mut violations = BTreeMap::new();
    for (property, description) in results.flatten().collect::<Vec<_>>() {
        violations.entry(property).or_insert((0, description)).0 += 1;
    }
    assert!(violations.is_empty(), "violated, with the count and the first case: {violations:#?}");
}
