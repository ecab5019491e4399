//! The CSV file that lists nodes.

use std::collections::{BTreeSet, HashSet};
use std::path::Path;

use anyhow::{Result, bail, ensure};
use keymend_admin::cluster_status::get_live_nodes;
use keymend_admin::get_unix_time_ms;
use keymend_crypto::identity::PublicKey;
use keymend_protocol::cluster::{ClusterState, NodeRecord, Record};

use crate::parsers::{parse_address, parse_label, parse_node_id, parse_public_key};
use keymend_admin::table_file::{Row, Schema, read_table};

const SCHEMA: Schema = Schema {
    required: &["node_id", "zone", "peer_address", "api_address", "public_key"],
    optional: &[],
};

/// Nodes with the public keys that `node init` printed.
pub struct NodeList(Vec<(NodeRecord, PublicKey)>);

/// Reads the list, and rejects a repeated node ID or public key.
pub fn read_node_list(path: &Path) -> Result<NodeList> {
    let mut nodes = read_table(path, &SCHEMA, parse_row)?;
    nodes.sort();
    let (mut node_ids, mut public_keys) = (HashSet::new(), HashSet::new());
    for (NodeRecord { node_id, .. }, public_key) in &nodes {
        ensure!(node_ids.insert(*node_id), "{path:?} repeats node_id {node_id}");
        // One host with two node IDs could hold several shares of a key.
        ensure!(
            public_keys.insert(*public_key),
            "{path:?}: node_id {node_id} repeats the public_key of another node"
        );
    }
    Ok(NodeList(nodes))
}

fn parse_row(row: &Row) -> Result<(NodeRecord, PublicKey)> {
    let node = NodeRecord {
        node_id: row.parse_required("node_id", parse_node_id)?,
        sequence: 1,
        removed: false,
        zone: row.parse_required("zone", parse_label)?,
        peer_address: row.parse_required("peer_address", parse_address)?,
        api_address: row.parse_required("api_address", parse_address)?,
    };
    Ok((node, row.parse_required("public_key", parse_public_key)?))
}

impl NodeList {
    /// Returns the records of the nodes that the newest layout lacks, and then the next layout.
    ///
    /// The list may repeat current members unchanged, so one file can describe the whole cluster.
    pub fn propose_addition(
        self,
        state: &ClusterState,
        accepts_key_loss: bool,
    ) -> Result<Vec<Record>> {
        let (mut records, mut added) = (Vec::new(), Vec::new());
        for (node, public_key) in self.0 {
            let node_id = node.node_id;
            match state.get_nodes().get(&node_id) {
                None => {
                    records.push(state.propose_node(node.clone()));
                    records.push(state.propose_incarnation(
                        node_id,
                        public_key,
                        get_unix_time_ms(),
                    ));
                    records.extend(accepts_key_loss.then_some(Record::AcceptKeyLoss(node_id)));
                }
                Some(known) => {
                    ensure!(
                        !known.removed,
                        "node_id {node_id} was removed; delete its row, or readmit the ID with `keymend node approve`"
                    );
                    // A list that predates a replacement still has the node's earlier key.
                    let has_same_key = state
                        .get_incarnations()
                        .values()
                        .any(|other| (other.node_id, other.public_key) == (node_id, public_key));
                    ensure!(
                        has_same_key
                            && *known == NodeRecord { sequence: known.sequence, ..node.clone() },
                        "node_id {node_id} is in the cluster with another zone, address or public_key; correct or delete its row"
                    );
                }
            }
            if !super::is_in_newest_layout(state, node_id) {
                added.push(node);
            }
        }
        ensure!(!added.is_empty(), "every listed node is already in the newest layout");
        // A list of the whole cluster keeps the row of a drained node until the retirement.
        let is_drained = |node: &&NodeRecord| {
            state.get_active_layouts().any(|layout| layout.find_cell(node.node_id).is_some())
        };
        if let Some(node) = added.iter().find(is_drained).filter(|_| !records.is_empty()) {
            bail!(
                "node_id {} was drained; delete its row, or add it again with a list that has no new node",
                node.node_id
            );
        }
        let mut addresses = HashSet::new();
        for node in get_live_nodes(state)
            .chain(added.iter().filter(|node| !state.get_nodes().contains_key(&node.node_id)))
        {
            for address in [&node.peer_address, &node.api_address] {
                ensure!(
                    addresses.insert(address),
                    "node_id {} repeats the address {address:?}",
                    node.node_id
                );
            }
        }
        check_zone_spellings(state, &added)?;
        records.extend(state.attach_retirements(state.propose_layout(&added, &[])?));
        Ok(records)
    }
}

/// Two spellings of one zone would let 4 holders of a key fail together.
fn check_zone_spellings(state: &ClusterState, added: &[NodeRecord]) -> Result<()> {
    let normalize_zone =
        |zone: &str| zone.replace(|character: char| !character.is_alphanumeric(), "");
    let mut zones: BTreeSet<_> = get_live_nodes(state).map(|node| &node.zone).collect();
    for NodeRecord { node_id, zone, .. } in added {
        if !zones.contains(zone)
            && let Some(other) =
                zones.iter().find(|other| normalize_zone(other) == normalize_zone(zone))
        {
            bail!("node_id {node_id}: the zones {other:?} and {zone:?} differ only in punctuation");
        }
        zones.insert(zone);
    }
    Ok(())
}
