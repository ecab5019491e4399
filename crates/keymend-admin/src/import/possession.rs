//! X3: while a holder is silent, no repair tests the other holders' claims, so they prove their shares.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::join_all;
use keymend_client::Client;
use keymend_types::key::KeyRecord;
use keymend_types::transfer::{
    MAX_LISTED_SEED_COUNT, ShareStatement, TransferOutput, TransferStep,
};
use keymend_types::{KeyId, Namespace, NodeId};

/// Returns those of the `claims` that their nodes prove. One false claim fails all of its request.
pub async fn prove_claims(
    client: &Client,
    namespace: Namespace,
    claims: BTreeMap<NodeId, Vec<&KeyRecord>>,
) -> BTreeSet<(KeyId, NodeId)> {
    let query_node = async |(node_id, records): (NodeId, Vec<&KeyRecord>)| {
        let mut proved = Vec::new();
        for chunk in records.chunks(MAX_LISTED_SEED_COUNT) {
            let statement =
                ShareStatement { challenge: rand::random(), node_id, records: chunk.into() };
            let versions =
                chunk.iter().map(|record| (record.key_id, record.compute_version_id().digest));
            let step = TransferStep::ProveShares(statement.challenge, versions.collect());
            let results = client.execute_transfer_steps(node_id, vec![(namespace, step)]).await;
            match results.map(|mut results| results.swap_remove(0)) {
                Ok(Ok(TransferOutput::ShareProof(proof))) if statement.is_proved_by(&proof) => {
                    proved.extend(chunk.iter().map(|record| (record.key_id, node_id)));
                }
                Ok(_) => {}
                Err(_) => break,
            }
        }
        proved
    };
    join_all(claims.into_iter().map(query_node)).await.into_iter().flatten().collect()
}
