//! I3: two imports that run at once must not give one public key two names.
//!
//! The names have different holders, so each import first reserves the public key with the holders
//! that it would have without a name.

use std::collections::BTreeMap;

use anyhow::Result;
use futures_util::future::join_all;
use keymend_client::Client;
use keymend_crypto::THRESHOLD;
use keymend_types::transfer::{MAX_LISTED_SEED_COUNT, TransferOutput, TransferStep};
use keymend_types::{ImportId, NodeId};

use super::inventory::list_possible_holders;
use super::plan::Plan;
use super::session::get_first_namespace;
use crate::output::format_list;

/// Reserves the public keys at `offsets` in `plan`. Returns the problem of each that is not reserved.
pub async fn reserve_public_keys(
    client: &Client,
    plan: &Plan,
    offsets: &[usize],
) -> Result<BTreeMap<usize, String>> {
    let (state, import_id) = (client.get_cluster_state(), plan.import.compute_id());
    let namespace = get_first_namespace(&plan.import)?;
    let get_hash = |offset: usize| plan.entries[offset].descriptor.hash_public_key();
    let mut node_offsets = BTreeMap::<NodeId, Vec<usize>>::new();
    for offset in offsets {
        for node_id in list_possible_holders(&state, get_hash(*offset)) {
            node_offsets.entry(node_id).or_default().push(*offset);
        }
    }
    let ask_node = async |(node_id, offsets): (NodeId, Vec<usize>)| {
        let mut answers = Vec::new();
        for chunk in offsets.chunks(MAX_LISTED_SEED_COUNT) {
            let keys = chunk.iter().map(|offset| (get_hash(*offset), plan.entries[*offset].key_id));
            let step = (namespace, TransferStep::ReserveKeys(import_id, keys.collect()));
            let results = client.execute_transfer_steps(node_id, vec![step]).await;
            let Ok([Ok(TransferOutput::Reservations(others))]) = results.as_deref() else { break };
            answers.extend(chunk.iter().map(|offset| (*offset, node_id)).zip(others.clone()));
        }
        answers
    };
    let answers: BTreeMap<_, Option<ImportId>> =
        join_all(node_offsets.into_iter().map(ask_node)).await.into_iter().flatten().collect();
    let find_problem = |offset: usize| {
        state.get_active_layouts().enumerate().find_map(|(age, layout)| {
            let holders = layout.select_holders(get_hash(offset));
            let answers = holders.iter().filter_map(|holder| answers.get(&(offset, *holder)));
            if answers.clone().filter(|other| other.is_none()).count() >= THRESHOLD {
                return None;
            }
            match answers.flatten().next() {
                Some(other) => Some(format!(
                    "import_id {other} has reserved this public key for another key ID; to abandon \
                     that import, run `keymend import close` with its plan"
                )),
                // The nodes of an older layout can be drained and down.
                None => (age == 0).then(|| {
                    format!(
                        "fewer than 3 of the nodes {} have reserved its public key",
                        format_list(holders)
                    )
                }),
            }
        })
    };
    Ok(offsets.iter().filter_map(|offset| Some((*offset, find_problem(*offset)?))).collect())
}
