//! Deals keys straight into the data directories of stopped nodes.
//!
//! A store of a million shares takes seconds this way. Each key has its own random sharing, and a
//! settle certificate with the signatures of its 5 holders, like a key that the nodes have created.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use keymend_client::Client;
use keymend_crypto::identity::SigningKey;
use keymend_crypto::{Scheme, SecretScalar, ShareIndex};
use keymend_protocol::catalog::Row;
use keymend_protocol::cluster::{ClusterState, Placement};
use keymend_protocol::key::{
    Certificate, Claim, Endorsement, KeyDescriptor, KeyRecord, StoredEntry, StoredVersion,
};
use keymend_protocol::{IncarnationDigest, NodeId, Seed};
use keymend_store::{DataDirectory, ShareStore, WriteOperation};
use keymend_testbed::LocalCluster;
use rand::RngExt;
use rayon::prelude::*;
use tokio::task::block_in_place;

use crate::algebra::{Sharing, get_algebra};
use crate::history::Key;
use crate::load::get_namespace;

/// The keys of one write to each store.
const BATCH_KEY_COUNT: usize = 1 << 16;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The open data directory of a stopped node.
struct Holder {
    directory: DataDirectory,
    key: SigningKey,
    incarnation: IncarnationDigest,
}

struct DealtKey {
    record: Arc<KeyRecord>,
    certificate: Arc<Certificate>,
    sharing: Sharing,
}

/// Stops all nodes, stores `counts` keys of each scheme and their rows, and starts the nodes again.
pub async fn deal_keys_offline(
    cluster: &LocalCluster,
    counts: &[(Scheme, usize)],
) -> Result<Vec<Key>> {
    for node in cluster.get_node_ids() {
        cluster.kill_node(node).await?;
    }
    let keys = block_in_place(|| store_keys(cluster, counts))?;
    for node in cluster.get_node_ids() {
        cluster.restart_node(node).await?;
    }
    Ok(keys)
}

/// Waits until each of `nodes` has finished the round of its catalog.
pub async fn wait_for_catalogs(client: &Client, nodes: &[NodeId], timeout: Duration) -> Result<()> {
    let deadline = Instant::now() + timeout;
    for node in nodes {
        while client.get_node_status(*node).await?.recovery.is_catalog_unchecked {
            ensure!(Instant::now() < deadline, "node {node} has not checked its catalog");
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
}

fn store_keys(cluster: &LocalCluster, counts: &[(Scheme, usize)]) -> Result<Vec<Key>> {
    let state = cluster.get_cluster_state();
    let layout = state.get_newest_layout().context("the cluster has no layout")?;
    let open_node = |node| Ok((node, open_holder(cluster, &state, node)?));
    let holders: BTreeMap<_, _> =
        cluster.get_node_ids().into_iter().map(open_node).collect::<Result<_>>()?;
    let open_store = |(node, holder): (&NodeId, &Holder)| {
        Ok((*node, ShareStore::open(&holder.directory, |_, _| {})?.0))
    };
    let mut stores: Vec<_> = holders.iter().map(open_store).collect::<Result<_>>()?;
    let schemes = counts.iter().flat_map(|(scheme, count)| std::iter::repeat_n(*scheme, *count));
    let (mut keys, mut rows) = (Vec::new(), Vec::new());
    for schemes in Vec::from_iter(schemes).chunks(BATCH_KEY_COUNT) {
        let batch: Vec<_> =
            schemes.par_iter().map(|scheme| deal_key(&state, layout, &holders, *scheme)).collect();
        stores.par_iter_mut().try_for_each(|(node, store)| write_shares(*node, store, &batch))?;
        keys.extend(batch.iter().map(|key| Key::from(&*key.record)));
        rows.extend(batch.iter().map(|key| Row::from_record(&key.record)));
    }
    rows.par_sort_unstable();
    holders.par_iter().try_for_each(|(node, holder)| {
        let is_in_cell = |row: &Row| {
            let members = &layout.select_cell(row.key_id.get_seed()).members;
            members.iter().any(|member| member.node_id == *node)
        };
        let rows = rows.iter().copied().filter(is_in_cell);
        let is_stored = keymend_node::store_catalog_rows(holder.directory.get_path(), rows);
        ensure!(is_stored, "cannot write the catalog of node {node}");
        Ok(())
    })?;
    Ok(keys)
}

fn open_holder(cluster: &LocalCluster, state: &ClusterState, node: NodeId) -> Result<Holder> {
    let files = cluster.get_node_files(node)?;
    let (path, sealing_key) = (files.get_data_directory(), files.read_sealing_key()?);
    let directory = DataDirectory::open(path, state.get_cluster_id().0, node.0, &sealing_key)?;
    let (_, incarnation) = (state.get_current_incarnation(node))
        .with_context(|| format!("node {node} has no incarnation"))?;
    let key = SigningKey::from_seed(directory.get_incarnation_seed());
    Ok(Holder { directory, key, incarnation })
}

fn deal_key(
    state: &ClusterState,
    layout: &Placement,
    holders: &BTreeMap<NodeId, Holder>,
    scheme: Scheme,
) -> DealtKey {
    let mut rng = rand::rng();
    let (seed, layout_id) = (Seed(rng.random()), layout.get_id());
    let (commitments, sharing) = get_algebra(scheme.get_curve()).deal_sharing(rng.random());
    let descriptor = KeyDescriptor {
        namespace: get_namespace(),
        scheme,
        creation_layout: layout_id,
        public_key: commitments.get_public_key(),
        chain_code: rng.random(),
        attributes: None,
    };
    let record = KeyRecord {
        key_id: descriptor.compute_key_id(state.get_cluster_id(), seed),
        descriptor,
        layout: layout_id,
        number: 1,
        origin: seed,
        holders: layout.select_holders(seed),
        commitments,
    };
    let claim = Claim::Settle(rng.random());
    let message = claim.get_signed_message(&record.compute_version_id().digest);
    let endorsements = record.holders.map(|node| Endorsement {
        incarnation: holders[&node].incarnation,
        signature: holders[&node].key.sign_message(&message),
    });
    let certificate = Arc::new(Certificate { claim, endorsements });
    DealtKey { record: Arc::new(record), certificate, sharing }
}

fn write_shares(node: NodeId, store: &mut ShareStore, keys: &[DealtKey]) -> Result<()> {
    let encode_entry = |key: &DealtKey, index: ShareIndex| {
        let version = StoredVersion {
            record: key.record.clone(),
            certificate: Some(key.certificate.clone()),
            index,
            share: SecretScalar::from_bytes(key.sharing[usize::from(index.get())]),
        };
        (key.record.key_id.0, StoredEntry { versions: vec![version], successor: None }.encode())
    };
    let values: Vec<_> = (keys.iter())
        .filter_map(|key| Some(encode_entry(key, key.record.find_index(node)?)))
        .collect();
    let operations: Vec<_> =
        values.iter().map(|(key, value)| WriteOperation::Put { key: *key, value }).collect();
    Ok(store.write_batch(&operations)?)
}
