//! The conditions under which a change has its intended effect. Nothing here reads a clock or a socket.
//!
//! They are checked when a change is proposed, approved and submitted, because a proposal can wait
//! for days while other changes pass it.

mod control;
pub(crate) mod fencing;
pub(crate) mod hosts;
pub(crate) mod outdated_state;
pub(crate) mod outranked;
pub(crate) mod preconditions;
pub(crate) mod retirement;
pub(crate) mod rotation;
pub(crate) mod schedule;
mod transfer;
mod versions;

use keymend_types::cluster::{Change, ClusterState, Record, SignedChange};

pub use self::control::find_replaced_client;
use self::fencing::{check_concurrent_fencings, check_fencing};
use self::preconditions::{check_against_state, check_expiry};
pub use self::schedule::compute_schedule_times;
pub use self::versions::check_own_version;
use crate::{ClusterSnapshot, FencingRisk, Refusal};

/// The checks that the submitter waives. Key loss is not among them: approvers sign its acceptance.
#[derive(Clone, Copy, Debug, Default)]
pub struct Overrides {
    /// Replace a node although its current incarnation still answers.
    pub fence_running: bool,
    /// Replace a node although no waiting host presents its node ID and the new public key.
    pub skip_host_check: bool,
    /// T6: let a rotation omit changes. Voters refuse that, so it concerns only an offline session.
    pub allow_omissions: bool,
    /// T12: without a quorum of nodes, save the change in the cluster file. A node takes it from there.
    pub force: bool,
}

/// A change that has passed its checks against one snapshot.
#[derive(Debug)]
#[non_exhaustive]
pub struct CheckedChange {
    /// The body.
    pub change: Change,
    /// T8: the risks that the change accepts, alone and together with concurrent fencings.
    pub accepted_risks: Vec<FencingRisk>,
}

/// The way on which a change reaches the nodes, none of which has it yet.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Route {
    /// This command submits it.
    Submission,
    /// The cluster file has it, and it needs a new entry. `was_committed` says that the file has an
    /// entry for it, which is withheld or still locked.
    ClusterFile { was_committed: bool },
    /// An interrupted command has left it in an entry that voters have locked.
    Lock,
    /// The cluster file has its certified entry, which the nodes have lost, as in a restore. It was
    /// checked against their state unless that `has_diverged` since.
    LostEntry { has_diverged: bool },
}

impl Route {
    /// Returns the part of `change` that must follow from `state`.
    pub(crate) fn select_checked_records(self, change: &Change, state: &ClusterState) -> Change {
        match self {
            Self::Submission => change.clone(),
            Self::Lock => {
                let effective = schedule::exclude_cancelled_destructions(change, state);
                schedule::exclude_late_cancellations(&effective, state)
            }
            Self::ClusterFile { was_committed: false } => {
                schedule::exclude_late_cancellations(change, state)
            }
            Self::ClusterFile { was_committed: true } | Self::LostEntry { .. } => {
                let effective = outranked::exclude_outranked_records(change, state);
                schedule::exclude_late_cancellations(&effective, state)
            }
        }
    }
}

/// What takes effect before a change, in the same delivery.
#[derive(Clone)]
pub(crate) struct Predecessors {
    /// The nodes' state with those changes.
    pub(crate) state: ClusterState,
    /// T8: those of them that approve nodes.
    pub(crate) fencings: Vec<Change>,
}

impl Predecessors {
    /// Returns the predecessors of a change that directly follows `state`.
    pub(crate) fn new(state: &ClusterState) -> Self {
        Self { state: state.clone(), fencings: Vec::new() }
    }
}

/// Checks every precondition of the submission of `signed` at `now_ms`. The nodes check its
/// signatures, and whether it needs a commit.
pub fn plan_change(
    snapshot: &ClusterSnapshot,
    signed: &SignedChange,
    overrides: Overrides,
    now_ms: u64,
) -> Result<CheckedChange, Refusal> {
    let predecessors = Predecessors::new(&snapshot.state);
    let (route, own_change) = (Route::Submission, signed.parse_body()?);
    plan_routed_change(snapshot, &predecessors, signed, route, Some(&own_change), overrides, now_ms)
}

/// Like [`plan_change`], for a change on any `route` that follows `predecessors`.
///
/// T8: only the acceptances of key loss in `own_change`, which the running command submits, count.
/// Those of a delayed change were given for nodes and shares that may have returned since.
pub(crate) fn plan_routed_change(
    snapshot: &ClusterSnapshot,
    predecessors: &Predecessors,
    signed: &SignedChange,
    route: Route,
    own_change: Option<&Change>,
    overrides: Overrides,
    now_ms: u64,
) -> Result<CheckedChange, Refusal> {
    let (change, state) = (signed.parse_body()?, &predecessors.state);
    let cluster_status = snapshot.cluster_status.as_deref();
    check_own_version(signed)?;
    let host_result = hosts::check_hosts(snapshot, change.get_records(), overrides);
    // For any other change, the loss of keys is the more useful reason.
    let host_result = if route == Route::Submission { Ok(host_result?) } else { host_result };
    versions::check_node_versions(signed, cluster_status)?;
    versions::check_cluster_version(signed, &change, state, cluster_status)?;
    // T13: a restriction that has been submitted holds whatever has passed it.
    if route != Route::Submission && change.is_restriction() {
        return Ok(CheckedChange { change, accepted_risks: Vec::new() });
    }
    let is_lost = matches!(route, Route::LostEntry { .. });
    let submitted_at_ms = signed.submission.map(|submission| submission.submitted_at_ms);
    let now_ms = submitted_at_ms.filter(|_| is_lost).unwrap_or(now_ms);
    match (route, &change) {
        (Route::LostEntry { has_diverged: false }, _) => {}
        // T6: the operators have accepted its omissions with `--allow-omissions`.
        (Route::ClusterFile { .. }, Change::Rotation { .. }) => {}
        (Route::Lock | Route::LostEntry { .. }, Change::Rotation { .. }) => {
            rotation::check_omitted_nodes(&change, state)?
        }
        _ => {
            let checked = route.select_checked_records(&change, state);
            check_records(snapshot, state, &checked, overrides, now_ms)?
        }
    }
    let consented = replace_acceptances(&change, own_change);
    // T3: the process of a lost confirmation has ended, so that has no effect.
    let is_confirmation = |record: &Record| matches!(record, Record::ConfirmState(_));
    if !is_lost || !change.get_records().iter().all(is_confirmation) {
        check_node_evidence(snapshot, &consented)?;
    }
    let mut accepted_risks =
        Vec::from_iter(check_fencing(snapshot, &consented, &predecessors.fencings)?);
    host_result?;
    match cluster_status {
        // These concern what the submitter could know.
        _ if route != Route::Submission => {}
        Some(cluster_status) => {
            // T11: a commit follows every earlier one, and the restrictions that it lacks outrank it.
            if !snapshot.can_commit {
                outdated_state::check_permission_change(&change, state, cluster_status)?;
            }
            outdated_state::check_node_id_reuse(&change, state, cluster_status)?;
        }
        None if state.get_nodes().is_empty() => {}
        None => outdated_state::check_offline_submission(&change, state)?,
    }
    if !is_lost {
        if cluster_status.is_some() {
            schedule::check_node_clocks(signed, snapshot.node_time_ms)?;
        }
        check_expiry(signed, now_ms)?;
    }
    accepted_risks.extend(check_concurrent_fencings(snapshot, &consented)?);
    Ok(CheckedChange { change, accepted_risks })
}

/// Returns `change` with the acceptances of key loss of `own_change` instead of its own.
fn replace_acceptances(change: &Change, own_change: Option<&Change>) -> Change {
    let mut consented = change.clone();
    if let Change::Records { records, .. } = &mut consented {
        let own_records = own_change.map(Change::get_records).unwrap_or_default();
        records.retain(|record| !record.is_risk_acceptance());
        records.extend(own_records.iter().filter(|record| record.is_risk_acceptance()).cloned());
    }
    consented
}

/// Checks those preconditions of `signed` that a later submission is unlikely to meet otherwise.
pub fn plan_proposal(
    snapshot: &ClusterSnapshot,
    signed: &SignedChange,
    overrides: Overrides,
    now_ms: u64,
) -> Result<CheckedChange, Refusal> {
    let change = signed.parse_body()?;
    check_records(snapshot, &snapshot.state, &change, overrides, now_ms)?;
    check_node_evidence(snapshot, &change)?;
    // T8: an offline proposal defers this to its submission, which an accepted loss would not guard.
    let accepted_risk = match snapshot.cluster_status {
        Some(_) => check_fencing(snapshot, &change, [])?,
        None => None,
    };
    Ok(CheckedChange { change, accepted_risks: Vec::from_iter(accepted_risk) })
}

/// Checks what an approver can know of `signed` without a network.
pub fn check_approval(
    state: &ClusterState,
    signed: &SignedChange,
    overrides: Overrides,
    now_ms: u64,
) -> Result<(), Refusal> {
    let change = signed.parse_body()?;
    check_expiry(signed, now_ms)?;
    // T7: only the nodes know whether a destruction in `state` was delivered.
    check_against_state(&schedule::exclude_late_cancellations(&change, state), state, now_ms)?;
    if overrides.allow_omissions { Ok(()) } else { rotation::check_omissions(&change, state) }
}

/// Checks that `change` follows directly from `state`, and from the nodes' omitted changes.
fn check_records(
    snapshot: &ClusterSnapshot,
    state: &ClusterState,
    change: &Change,
    overrides: Overrides,
    now_ms: u64,
) -> Result<(), Refusal> {
    check_against_state(change, state, now_ms)?;
    let restricted_state =
        snapshot.cluster_status.as_ref().map(|status| status.downloads.add_omissions(state));
    let restricted_state = restricted_state.as_ref().unwrap_or(state);
    control::check_frozen_clients(change, restricted_state, now_ms)?;
    control::check_expected_restrictions(change, restricted_state)?;
    if overrides.allow_omissions { Ok(()) } else { rotation::check_omissions(change, state) }
}

/// Checks `change` against the nodes' statuses, except for its fencings (T8).
fn check_node_evidence(snapshot: &ClusterSnapshot, change: &Change) -> Result<(), Refusal> {
    let state = &snapshot.state;
    // The nodes that an applied retirement removed can no longer confirm that they are empty.
    let cluster_status = snapshot.cluster_status.as_deref();
    if !rotation::is_reported_adoption(change, cluster_status) {
        schedule::check_unreported_adoption(change)?;
        rotation::check_reported_omissions(change, cluster_status)?;
        retirement::check_against_nodes(change, state, cluster_status)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests;
