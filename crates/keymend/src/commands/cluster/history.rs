//! `keymend cluster history`.

use std::collections::BTreeSet;
use std::fmt;

use anyhow::Result;
use keymend_crypto::identity::PublicKey;
use keymend_protocol::ChangeDigest;
use keymend_protocol::cluster::{Change, ClusterState, SignedChange};
use serde::Serialize;

use crate::approval::{Session, copy_genesis, describe_change, format_timestamp};
use crate::context::Context;

#[derive(Serialize)]
struct Entry {
    digest: ChangeDigest,
    /// The submitter's claim. Absent in the genesis, and in changes of earlier releases.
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
    let session = Session::open(context, is_offline).await?;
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
    let mut changes: Vec<_> = state.get_changes().iter().collect();
    changes.sort_by_cached_key(|(digest, signed)| {
        let link_index = state.get_operator_chain().iter().position(|link| link == *digest);
        let time_ms = get_submission(signed).map(|submission| submission.submitted_at_ms);
        (link_index != Some(0), time_ms, link_index)
    });
    let mut earlier_state = copy_genesis(&state);
    for (&digest, signed) in changes {
        let submission = get_submission(signed);
        let approvers: BTreeSet<_> = signed.list_approvers().collect();
        context.output.print_report(&Entry {
            digest,
            submitted_at_ms: submission.as_ref().map(|submission| submission.submitted_at_ms),
            submitted_by: submission.and_then(|submission| describe_operator(submission.operator)),
            approved_by: approvers.into_iter().filter_map(describe_operator).collect(),
            effects: describe_change(&signed.parse_body()?, &earlier_state),
        })?;
        earlier_state.merge_changes(std::slice::from_ref(signed));
    }
    session.check_downloads()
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
        writeln!(formatter, "Change {}{}", self.digest, time.unwrap_or_default())?;
        self.effects.iter().try_for_each(|effect| writeln!(formatter, "  {effect}"))?;
        let approvers = self.approved_by.iter().map(|operator| ("approved", operator));
        let submitter = self.submitted_by.iter().map(|operator| ("submitted", operator));
        approvers.chain(submitter).try_for_each(|(verb, Operator { public_key, name })| {
            let name = name.as_ref().map(|name| format!(" ({name:?})")).unwrap_or_default();
            writeln!(formatter, "    {verb} by {public_key}{name}")
        })
    }
}
