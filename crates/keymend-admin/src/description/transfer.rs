//! What approvers are told about an import or a recovery set.

use std::time::Duration;

use keymend_types::transfer::{CarriedRestriction, Import, RecoverySet};

use super::describe_scope;
use crate::text::format_timestamp;

fn join_all(items: impl IntoIterator<Item = impl ToString>) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(", ")
}

pub(super) fn describe_import(import: &Import) -> Vec<String> {
    let title = format!(
        "{} {} keys into the namespaces {}, until {}. Whoever has their source can sign with them.",
        if import.is_restore { "Restore" } else { "Import" },
        import.key_count,
        join_all(&import.namespaces),
        format_timestamp(import.expires_at_ms),
    );
    let fields = [
        ("import ID", import.compute_id().to_string()),
        ("root of the key IDs", const_hex::encode(import.key_root)),
        ("relaying client", const_hex::encode(import.client.0)),
    ];
    let dealers = import.dealers.iter().map(|dealer| ("dealer", const_hex::encode(dealer.0.0)));
    let lines = fields.into_iter().chain(dealers).map(|(name, value)| format!("  {name} {value}"));
    [title].into_iter().chain(lines).collect()
}

pub(super) fn describe_carried_restriction(record: &CarriedRestriction) -> Vec<String> {
    let change = record.change;
    let title = match record.is_destruction {
        true => format!("Disable these keys, which change {change} has destroyed under other IDs:"),
        false => format!("Let no later restore repeat the restrictions of change {change} for:"),
    };
    let scopes = record.scopes.iter().map(|scope| format!("  {}", describe_scope(*scope)));
    [title].into_iter().chain(scopes).collect()
}

pub(super) fn describe_recovery_set(set: &RecoverySet) -> Vec<String> {
    if set.custodians.is_empty() {
        return vec!["Turn backup off. Existing archives stay usable.".into()];
    }
    let scope = (set.namespaces.as_ref())
        .map_or("all namespaces".into(), |names| format!("the namespaces {}", join_all(names)));
    let title = format!(
        "Let the keys of {scope} be exported to recovery set {}, after a waiting period of {}. An \
         archive with any 3 of these recovery keys IS every exported key. Its use leaves no audit \
         trace and cannot be revoked:",
        set.compute_id(),
        humantime::format_duration(Duration::from_millis(set.waiting_period_ms)),
    );
    [title].into_iter().chain(set.custodians.iter().map(|key| format!("  {key}"))).collect()
}
