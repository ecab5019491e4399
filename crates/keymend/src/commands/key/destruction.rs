//! P10: what the cluster state must keep of a key that is destroyed.

use std::collections::BTreeSet;

use futures_util::{StreamExt, stream};
use keymend_types::KeyId;
use keymend_types::cluster::{Annotation, ClusterState, Record};

use super::CONCURRENT_CHECK_COUNT;
use crate::context::Context;
use crate::output::format_list;

/// Returns a record with the public key's hash for each named, imported key among `key_ids` that has
/// none. Warns of the keys that cannot be read, since those must still be destroyable.
pub async fn propose_public_key_hashes(
    context: &Context,
    state: &ClusterState,
    key_ids: impl IntoIterator<Item = KeyId>,
) -> Vec<Record> {
    let recorded: BTreeSet<_> = state.list_public_key_hashes().map(|(_, key_id)| key_id).collect();
    let has_imports = !state.get_imports().is_empty();
    let key_ids = key_ids.into_iter().filter(|key_id| has_imports && !recorded.contains(key_id));
    let client = context.create_client();
    let read_key = async |key_id| match &client {
        Ok(client) => (key_id, client.get_key(key_id).await.map_err(|error| error.to_string())),
        Err(error) => (key_id, Err(format!("{error:#}"))),
    };
    let results: Vec<_> =
        stream::iter(key_ids).map(read_key).buffered(CONCURRENT_CHECK_COUNT).collect().await;
    let (mut records, mut unread_ids, mut last_error) = (Vec::new(), Vec::new(), None);
    for (key_id, result) in results {
        match result.as_ref().map(|key| &key.record.descriptor) {
            Ok(descriptor) if descriptor.is_imported() && descriptor.get_name().is_some() => {
                let hash = descriptor.hash_public_key().0;
                records.push(Record::Annotation(Annotation::PublicKeyHash { key_id, hash }));
            }
            Ok(_) => {}
            Err(error) => {
                unread_ids.push(key_id);
                last_error = Some(error.clone());
            }
        }
    }
    if let Some(error) = last_error {
        context.output.print_note(format_args!(
            "warning: the keys {} cannot be read ({error}). If they were imported with a name, \
             nothing will warn of their import under another one",
            format_list(unread_ids)
        ));
    }
    records
}
