//! The conditions under which a change has its intended effect. Nothing here reads a clock or a socket.
//!
//! They are checked when a change is proposed, approved and submitted, because a proposal can wait
//! for days while other changes pass it.

mod control;
pub(crate) mod fencing;
pub(crate) mod hosts;
pub(crate) mod outdated_state;
pub(crate) mod preconditions;
pub(crate) mod retirement;
pub(crate) mod rotation;
pub(crate) mod schedule;
mod transfer;
mod versions;

use keymend_types::cluster::{Change, ClusterState, SignedChange};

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

/// Checks every precondition of the submission of `signed` at `now_ms`. The nodes check its
/// signatures, and whether it needs a commit.
pub fn plan_change(
    snapshot: &ClusterSnapshot,
    signed: &SignedChange,
    overrides: Overrides,
    now_ms: u64,
) -> Result<CheckedChange, Refusal> {
    let (change, state) = (signed.parse_body()?, &snapshot.state);
    check_own_version(signed)?;
    hosts::check_hosts(snapshot, change.get_records(), overrides)?;
    versions::check_node_versions(signed, snapshot.cluster_status.as_deref())?;
    versions::check_cluster_version(signed, &change, state, snapshot.cluster_status.as_deref())?;
    check_records(snapshot, &change, overrides, now_ms)?;
    let mut accepted_risks = Vec::from_iter(check_fencing(snapshot, &change, [])?);
    match &snapshot.cluster_status {
        Some(cluster_status) => {
            // T11: a commit follows every earlier one, and the restrictions that it lacks outrank it.
            if !snapshot.can_commit {
                outdated_state::check_permission_change(&change, state, cluster_status)?;
            }
            outdated_state::check_node_id_reuse(&change, state, cluster_status)?;
            schedule::check_node_clocks(signed, snapshot.node_time_ms)?;
        }
        None if state.get_nodes().is_empty() => {}
        None => outdated_state::check_offline_submission(&change, state)?,
    }
    check_expiry(signed, now_ms)?;
    accepted_risks.extend(check_concurrent_fencings(snapshot, &change)?);
    Ok(CheckedChange { change, accepted_risks })
}

/// Checks those preconditions of `signed` that a later submission is unlikely to meet otherwise.
pub fn plan_proposal(
    snapshot: &ClusterSnapshot,
    signed: &SignedChange,
    overrides: Overrides,
    now_ms: u64,
) -> Result<CheckedChange, Refusal> {
    let change = signed.parse_body()?;
    check_records(snapshot, &change, overrides, now_ms)?;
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
    check_against_state(&change, state, now_ms)?;
    if overrides.allow_omissions { Ok(()) } else { rotation::check_omissions(&change, state) }
}

/// Checks the preconditions of `change`, except those of fencings (T8).
fn check_records(
    snapshot: &ClusterSnapshot,
    change: &Change,
    overrides: Overrides,
    now_ms: u64,
) -> Result<(), Refusal> {
    let state = &snapshot.state;
    check_against_state(change, state, now_ms)?;
    let restricted_state = snapshot.get_restricted_state();
    control::check_frozen_clients(change, &restricted_state, now_ms)?;
    control::check_expected_restrictions(change, &restricted_state)?;
    if !overrides.allow_omissions {
        rotation::check_omissions(change, state)?;
    }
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
