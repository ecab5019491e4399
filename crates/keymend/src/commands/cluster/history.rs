//! `keymend cluster history`.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anyhow::Result;
use keymend_admin::copy_genesis;
use keymend_admin::description::describe_change;
use keymend_admin::text::format_timestamp;
use keymend_crypto::identity::PublicKey;
use keymend_protocol::ChangeDigest;
use keymend_protocol::cluster::{Change, ClusterState, SignedChange};
use serde::Serialize;

use super::history_order::sort_changes;
use crate::context::Context;

#[derive(Serialize)]
struct Entry {
    digest: ChangeDigest,
    /// T11: the index of its entry, unless it is uncommitted.
    log_index: Option<u64>,
    /// The claim of the submitter, or of a freeze's operator. Absent in the genesis, and in changes of earlier releases.
    submitted_at_ms: Option<u64>,
    submitted_by: Option<Operator>,
    approved_by: Vec<Operator>,
    effects: Vec<String>,
}

#[derive(Serialize)]
struct Operator {
    public_key: String,
    name: Option<String>,
}

/// Prints each valid change, oldest first, with its effects on the changes before it.
pub async fn print_history(context: &Context, is_offline: bool) -> Result<()> {
    let session = context.open_session(is_offline).await?;
    let state = session.get_state();
    let operator_keys = list_operator_keys(&state);
    let describe_operator = |key: PublicKey| {
        let name = state.get_operator_name(&key).map(String::from);
        operator_keys
            .contains(&key)
            .then(|| Operator { public_key: const_hex::encode(key.0), name })
    };
    let get_submission = |signed: &SignedChange| {
        signed.get_verified_submission().filter(|other| operator_keys.contains(&other.operator))
    };
    let get_time_ms = |signed: &SignedChange| match signed.parse_freeze() {
        Some(freeze) => Some(freeze.frozen_at_ms),
        None => get_submission(signed).map(|submission| submission.submitted_at_ms),
    };
    let is_undated = |(digest, signed): (&ChangeDigest, &SignedChange)| {
        *digest != state.get_operator_chain()[0] && get_time_ms(signed).is_none()
    };
    if state.get_changes().iter().any(is_undated) {
        context.output.print_note(
            "Some changes have no time. Only those of one node, client, key or layout are in order.",
        );
    }
    let mut earlier_state = copy_genesis(&state);
    let (mut digests, positions) = (sort_changes(&state, get_time_ms)?, index_positions(&state));
    digests.sort_by_key(|digest| positions.get(digest).copied().unwrap_or((u64::MAX, 0)));
    for digest in digests {
        let signed = &state.get_changes()[&digest];
        let approvers: BTreeSet<_> = signed.list_approvers().collect();
        context.output.print_report(&Entry {
            digest,
            log_index: positions.get(&digest).map(|(index, _)| *index),
            submitted_at_ms: get_time_ms(signed),
            submitted_by: get_submission(signed)
                .and_then(|submission| describe_operator(submission.operator)),
            approved_by: approvers.into_iter().filter_map(describe_operator).collect(),
            effects: describe_change(&signed.parse_body()?, &earlier_state),
        })?;
        earlier_state.merge_changes(std::slice::from_ref(signed));
    }
    Ok(session.check_state_complete()?)
}

/// Returns the index of each committed change's entry, and its offset there. Entry 0 orders none.
fn index_positions(state: &ClusterState) -> BTreeMap<ChangeDigest, (u64, usize)> {
    let mut positions = BTreeMap::new();
    for entry in state
        .list_log_changes()
        .filter(|signed| signed.is_entry())
        .flat_map(SignedChange::parse_entry)
    {
        for (offset, digest) in entry.changes.into_iter().enumerate() {
            positions
                .entry(digest)
                .or_insert((entry.index, if entry.index == 0 { 0 } else { offset }));
        }
    }
    positions
}

/// Returns the present and the retired operators. Anyone can add another signature to a change.
fn list_operator_keys(state: &ClusterState) -> BTreeSet<PublicKey> {
    let list_keys = |link| match state.get_changes()[link].parse_body() {
        Ok(Change::Genesis { operators, .. } | Change::Rotation { operators, .. }) => {
            operators.get_keys().clone()
        }
        _ => BTreeSet::new(),
    };
    state.get_operator_chain().iter().flat_map(list_keys).collect()
}

impl fmt::Display for Entry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = self.submitted_at_ms.map(|time_ms| format!(" at {}", format_timestamp(time_ms)));
        let position =
            self.log_index.map_or("uncommitted".into(), |index| format!("entry {index}"));
        writeln!(formatter, "Change {}{} ({position})", self.digest, time.unwrap_or_default())?;
        self.effects.iter().try_for_each(|effect| writeln!(formatter, "  {effect}"))?;
        let approvers = self.approved_by.iter().map(|operator| ("approved", operator));
        let submitter = self.submitted_by.iter().map(|operator| ("submitted", operator));
        approvers.chain(submitter).try_for_each(|(verb, Operator { public_key, name })| {
            let name = name.as_ref().map(|name| format!(" ({name:?})")).unwrap_or_default();
            writeln!(formatter, "    {verb} by {public_key}{name}")
        })
    }
}
