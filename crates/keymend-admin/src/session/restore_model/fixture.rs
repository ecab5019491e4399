//! Real cluster states, logs and checks, with statuses and votes that need no running node.

use std::collections::BTreeSet;

use keymend_client::{Client, ClientOptions};
use keymend_crypto::THRESHOLD;
use keymend_crypto::identity::SigningKey;
use keymend_types::cluster::{
    Admission, Change, ClusterState, Grant, KeyRisk, KeyStatus, LogEntry, NodeRecord, OperatorSet,
    Permission, PolicyScope, Record, SignedChange, VotePhase,
};
use keymend_types::{KeyId, NodeId, Version};

use super::Action;
use crate::checks::preconditions::check_against_state;
use crate::cluster_status::ClusterStatus;
use crate::risk::ShareRisk;
use crate::session::delayed::Intent;
use crate::test_support::build_cluster_status;
use crate::{Session, SessionOptions, get_unix_time_ms};

pub(super) const NODE_IDS: [NodeId; 5] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4), NodeId(5)];
const CLIENT_SEED: u8 = 10;
const COSIGNER_SEED: u8 = 11;
const FIRST_OPERATOR_SEED: u8 = 20;
const FIRST_REPLACEMENT_SEED: u8 = 100;
/// The time between two actions, and the lifetime of a schedule.
const STEP_MS: u64 = 60_000;

fn derive_key(seed: u8) -> SigningKey {
    SigningKey::from_seed(&[seed; 32])
}

fn build_operator_set(seed: u8) -> OperatorSet {
    OperatorSet::new(1, [derive_key(seed).get_public_key()]).unwrap()
}

fn get_operator_seed(state: &ClusterState) -> u8 {
    FIRST_OPERATOR_SEED + state.get_operator_chain().len() as u8 - 1
}

pub(super) fn get_key_id(index: usize) -> KeyId {
    format!("{index:080x}").parse().unwrap()
}

fn propose_client(state: &ClusterState, permissions: &[Permission]) -> Record {
    let grants = permissions.iter().map(|&permission| Grant { namespace: None, permission });
    state.propose_client(
        derive_key(CLIENT_SEED).get_public_key(),
        "client".into(),
        grants.collect(),
    )
}

pub(super) fn list_permissions(state: &ClusterState) -> BTreeSet<Permission> {
    let client = &state.get_clients()[&derive_key(CLIENT_SEED).get_public_key()];
    client.grants.iter().map(|grant| grant.permission).collect()
}

/// Returns the nodes whose first incarnation is not the current one.
pub(super) fn list_replaced_nodes(state: &ClusterState) -> BTreeSet<NodeId> {
    let is_replaced = |node_id: &NodeId| {
        state.get_current_incarnation(*node_id).is_none_or(|(current, _)| current.number > 1)
    };
    NODE_IDS.into_iter().filter(is_replaced).collect()
}

/// Adds an entry with the uncommitted changes of `state` and with `changes`.
fn commit_changes(state: &mut ClusterState, changes: &[SignedChange], unix_ms: u64) {
    let uncommitted = state.list_uncommitted_changes().map(|(digest, _)| digest);
    let mut digests = Vec::from_iter(uncommitted);
    let new_digests = changes.iter().map(SignedChange::compute_digest);
    digests.extend(new_digests.filter(|digest| !state.get_changes().contains_key(digest)));
    if digests.is_empty() {
        return;
    }
    let entry = LogEntry {
        index: state.get_next_log_index(),
        parents: state.get_log_heads().clone(),
        layout: state.get_voters().unwrap().layout,
        changes: digests,
    };
    let mut entry = entry.encode_entry();
    entry.add_submission(&derive_key(get_operator_seed(state)), unix_ms);
    let votes = (3..=5).map(|seed| entry.sign_vote(VotePhase::Commit, &derive_key(seed)));
    entry.approvals = votes.collect();
    let refused = state.merge_history(&[changes, &[entry]].concat(), Admission::Pending).refused;
    assert!(refused.is_empty(), "{refused:?}");
}

/// Returns a cluster of 5 nodes with a log, and with a client that may read and sign.
pub(super) fn build_initial_state() -> ClusterState {
    let mut state = ClusterState::create_cluster([0; 16], build_operator_set(FIRST_OPERATOR_SEED));
    let nodes = NODE_IDS.map(|node_id| NodeRecord {
        node_id,
        sequence: 1,
        removed: false,
        zone: node_id.to_string(),
        peer_address: String::new(),
        api_address: String::new(),
    });
    let mut records = vec![state.propose_layout(&nodes, &[]).unwrap()];
    for node in nodes {
        let public_key = derive_key(node.node_id.0 as u8).get_public_key();
        records
            .extend([state.propose_incarnation(node.node_id, public_key, 0), Record::Node(node)]);
    }
    records.push(propose_client(&state, &[Permission::Read, Permission::Sign]));
    let change = state.propose_records(records);
    state.merge_changes(&[state.sign_change(&change, [&derive_key(FIRST_OPERATOR_SEED)], 0)]);
    commit_changes(&mut state, &[], 0);
    state
}

/// Applies `action` at `unix_ms`, and advances that. Returns false if its command would be refused.
pub(super) fn apply_action(
    state: &mut ClusterState,
    action: Action,
    is_offline: bool,
    unix_ms: &mut u64,
) -> bool {
    let propose_status = |index, status| state.propose_key_status(get_key_id(index), status);
    let propose_replacements = |count: usize| {
        let replaced = list_replaced_nodes(state);
        let node_ids = NODE_IDS[..3].iter().filter(|node_id| !replaced.contains(node_id));
        Vec::from_iter(node_ids.take(count).flat_map(|&node_id| {
            let public_key = derive_key(FIRST_REPLACEMENT_SEED + node_id.0 as u8).get_public_key();
            [Record::AcceptKeyLoss(node_id), state.propose_incarnation(node_id, public_key, 1)]
        }))
    };
    let (next_ms, operator_seed) = (*unix_ms + STEP_MS, get_operator_seed(state));
    let records = match action {
        Action::Disable(index) => vec![propose_status(index, KeyStatus::Disabled)],
        Action::Enable => vec![propose_status(0, KeyStatus::Enabled)],
        Action::EnableBoth => [0, 1].map(|index| propose_status(index, KeyStatus::Enabled)).into(),
        Action::Schedule => {
            vec![propose_status(0, KeyStatus::PendingDestruction { not_before_ms: next_ms })]
        }
        Action::Destroy => vec![propose_status(0, KeyStatus::Destroyed)],
        Action::SetPermissions(permissions) => vec![propose_client(state, permissions)],
        Action::SetPolicy => {
            let scope = PolicyScope::Key(get_key_id(0));
            vec![state.propose_policy(scope, Some(build_operator_set(COSIGNER_SEED)))]
        }
        Action::Replace => propose_replacements(1).into_iter().skip(1).collect(),
        Action::ReplaceWithKeyLoss => propose_replacements(3),
        Action::Rotate => Vec::new(),
    };
    let change = match action {
        Action::Rotate => state.propose_rotation(build_operator_set(operator_seed + 1)),
        _ if records.is_empty() => return false,
        _ => state.propose_records(records),
    };
    if check_against_state(&change, state, *unix_ms).is_err() {
        return false;
    }
    let lifetime_ms = if action == Action::Schedule { STEP_MS } else { super::LIFETIME_MS };
    let mut signed = state.create_proposal(&change, *unix_ms + lifetime_ms);
    signed.add_approval(&derive_key(operator_seed));
    if action == Action::Rotate {
        signed.add_approval(&derive_key(operator_seed + 1));
    }
    signed.add_submission(&derive_key(operator_seed), *unix_ms);
    match is_offline {
        true => drop(state.merge_changes(&[signed])),
        false => commit_changes(state, &[signed], *unix_ms),
    }
    *unix_ms = next_ms;
    true
}

/// Returns the change of a repeated `key destroy`.
pub(super) fn build_destruction(state: &ClusterState) -> Change {
    state.propose_records(vec![state.propose_key_status(get_key_id(0), KeyStatus::Destroyed)])
}

/// Every node that is neither `stopped` nor replaced answers, and has a share of every key.
fn open_session(state: &ClusterState, stopped: &BTreeSet<NodeId>) -> Session {
    let (mut status, absent): (ClusterStatus, _) =
        (build_cluster_status(state), stopped | &list_replaced_nodes(state));
    status.statuses.retain(|node_id, _| !absent.contains(node_id));
    // Nodes of this release get no announcement of a fencing, which would need a network.
    let version = Version::parse("0.2.0-alpha.2").unwrap();
    status.statuses.values_mut().for_each(|status| status.version = Some(version.clone()));
    let options = SessionOptions { handle_note: std::sync::Arc::new(|_| {}), ..Default::default() };
    let client = Client::new(state.clone(), None, ClientOptions::default());
    let session = Session::new(client, options, Some(status));
    for mask in 1..8_u32 {
        let fenced = NODE_IDS.into_iter().filter(|node_id| mask >> (node_id.0 - 1) & 1 == 1);
        let fenced = BTreeSet::from_iter(fenced);
        let lost_key_count = u64::from((&fenced | &absent).len() >= THRESHOLD);
        let summary = KeyRisk { lost_key_count, ..KeyRisk::default() };
        session.share_risks.lock().insert(fenced, Ok(ShareRisk { summary, ..Default::default() }));
    }
    session
}

/// Delivers `file` to `nodes` in the steps of [`Session::sync_nodes`]. With `has_key`, the command has
/// the key of the file's operator. Returns its error message if it fails.
pub(super) async fn sync_file(
    file: &ClusterState,
    nodes: &mut ClusterState,
    stopped: &BTreeSet<NodeId>,
    has_key: bool,
    intent: Intent<'_>,
) -> Result<(), String> {
    let (mut merged, now_ms) = (file.clone(), get_unix_time_ms());
    merged.merge_history(&nodes.list_portable_changes(), Admission::Pending);
    let session = open_session(&merged, stopped);
    let checked = session.select_deliverable_changes(open_session(nodes, stopped), intent).await;
    let node_session = checked.node_session.as_ref().unwrap();
    let mut deliver_state = |state: &ClusterState| {
        nodes.merge_submission_at(&state.list_portable_changes(), now_ms, Admission::Pending);
    };
    let mut state = (*node_session.get_state()).clone();
    if has_key && state.get_operator_link() == merged.get_operator_link() {
        commit_changes(&mut state, &checked.undelivered, now_ms);
        for session in [node_session, &session] {
            session.client.merge_changes(&state.list_portable_changes());
        }
        deliver_state(&state);
    }
    let deliverable = session.build_deliverable_state(&checked);
    deliver_state(&deliverable);
    // The command also fails if a rotation omits a change of the file that no node enforces.
    let is_file_merged = file.get_changes().keys().all(|digest| nodes.is_omission_known(digest));
    checked.require_deliverable().map_err(|error| error.to_string())?;
    let is_complete = is_file_merged && nodes.get_digest() == deliverable.get_digest();
    is_complete.then_some(()).ok_or_else(|| "the nodes lack changes of the file".into())
}
