//! P10: the records of a lost change that have no effect, because the nodes have later ones.

use keymend_types::cluster::{Change, ClusterState, KeyStatus, KeyStatusRecord, Record};

/// Returns `change` without the records that `state` outranks, if all others cancel destructions.
///
/// Any other record can depend on an outranked one, like a client's new key on the record of its old key.
pub(crate) fn exclude_outranked_records(change: &Change, state: &ClusterState) -> Change {
    let is_independent = |record: &Record| match record {
        Record::KeyStatus(key) => {
            key.status <= KeyStatus::Disabled
                && state.get_key_status(&key.key_id) > KeyStatus::Disabled
        }
        Record::OverrideLock(_) | Record::Annotation(_) => true,
        _ => false,
    };
    let mut effective = change.clone();
    if let Change::Records { records, .. } = &mut effective {
        records.retain(|record| !is_outranked(record, state));
    }
    if effective.get_records().iter().all(is_independent) { effective } else { change.clone() }
}

/// Returns whether a signed record of `state` outranks `record`, whatever the order of the log.
fn is_outranked(record: &Record, state: &ClusterState) -> bool {
    let Some(sequence) = state.find_signed_sequence(record) else { return false };
    match record {
        Record::Client(client) => client.sequence < sequence,
        Record::KeyStatus(key) => {
            // T7: a destruction loses every tie. Otherwise the more restrictive status wins it.
            let loses_tie = |current: KeyStatusRecord| {
                current.sequence == sequence
                    && (key.status == KeyStatus::Destroyed
                        || (key.status <= current.status && current.status != KeyStatus::Destroyed))
            };
            key.sequence < sequence
                || (key.sequence == sequence
                    && state.find_status_record(&key.key_id).is_some_and(loses_tie))
        }
        _ => false,
    }
}
