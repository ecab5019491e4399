//! R9: what a round and a bulk creation cost in a cell with many keys.

use std::time::Duration;

use keymend_protocol::Limits;
use keymend_protocol::catalog::{CatalogAnswer, CatalogQuery};

use super::replication::{invent_unassigned_rows, is_checked, plant_rows};
use super::*;

const COPYING_NODE: NodeId = NodeId(1);
/// A prefix of depth 3 has about 20 rows, so a small page has one and a large page about 12.
const ROW_COUNT: u32 = 80_000;
const PAGE_ROWS: usize = 32;

/// Starts 5 nodes that are 30 ms apart, with a key and [`ROW_COUNT`] further rows.
fn start_with_rows() -> (Cluster, CertifiedRecord, Vec<Row>) {
    let limits = Limits { catalog_page_rows: PAGE_ROWS, ..Limits::default() };
    let mut cluster =
        Cluster::start(ClusterOptions { node_count: 5, limits, ..Default::default() });
    let key = cluster.create_key(Scheme::Ed25519);
    cluster.run_for(SPREAD_TIME);
    let (rows, node_ids) = (invent_unassigned_rows(&mut cluster, ROW_COUNT), cluster.list_nodes());
    node_ids.iter().for_each(|node_id| cluster.crash_node(*node_id));
    for node_id in &node_ids {
        plant_rows(&mut cluster, *node_id, &rows);
        for peer in node_ids.iter().filter(|peer| *peer != node_id) {
            cluster.set_link_delay(*node_id, *peer, SECOND * 15 / 1000);
        }
    }
    cluster.run_for(SPREAD_TIME);
    (cluster, key, rows)
}

/// Restarts the node with only `rows`, and returns the duration of its round, while it signs and
/// waits for a core.
fn measure_round(cluster: &mut Cluster, key: &CertifiedRecord, rows: &[Row]) -> Duration {
    let mut disk = cluster.snapshot_disk(COPYING_NODE);
    disk.catalog.clear();
    CatalogTable(&mut disk.catalog).raise_rows(rows.iter().copied());
    cluster.restore_disk(COPYING_NODE, &disk);
    let start = cluster.get_time();
    while !is_checked(cluster, COPYING_NODE) && cluster.get_time() < start + 60 * SECOND {
        for _ in 0..8 {
            cluster.with_node(COPYING_NODE, |node| node.record_core_wait(SECOND / 1000));
        }
        cluster.send_sign_request(COPYING_NODE, key);
        cluster.run_for(SECOND / 4);
    }
    assert_eq!(cluster.get_disk(COPYING_NODE).list_rows().len(), ROW_COUNT as usize + 1);
    cluster.get_time() - start
}

#[test]
fn round_stays_concurrent_while_signing_waits_for_a_core() {
    let (mut cluster, key, rows) = start_with_rows();
    for missing_count in [rows.len(), 100] {
        let duration = measure_round(&mut cluster, &key, &rows[missing_count..]);
        assert!(duration < 4 * SECOND, "the round took {duration:?} for {missing_count} rows");
    }
}

/// C4: a node of the previous release neither sends nor decodes a large page.
#[test]
fn copy_has_large_pages_unless_a_peer_has_the_previous_release() {
    for has_previous_release in [false, true] {
        let (mut cluster, key, _) = start_with_rows();
        if has_previous_release {
            cluster.set_peer_format(NodeId(5), 7);
        }
        let row_counts = record_messages(&mut cluster, |_, recipient, message| match message {
            Message::Catalog(CatalogMessage::Response(_, CatalogAnswer::Rows(rows))) => {
                (recipient == COPYING_NODE).then_some(rows.len())
            }
            _ => None,
        });
        measure_round(&mut cluster, &key, &[]);
        let row_counts = row_counts.take();
        match has_previous_release {
            true => assert!(row_counts.iter().all(|row_count| *row_count <= PAGE_ROWS)),
            false => assert!(row_counts.len() < 1000, "{} pages", row_counts.len()),
        }
    }
}

/// A few missing rows must not make every peer read and hash a large page.
#[test]
fn round_requests_no_large_page_for_scattered_rows() {
    let (mut cluster, key, rows) = start_with_rows();
    let pages = record_messages(&mut cluster, |sender, _, message| match message {
        Message::Catalog(CatalogMessage::Request(_, CatalogQuery::Rows(page, _))) => {
            (sender == COPYING_NODE).then_some(*page)
        }
        _ => None,
    });
    measure_round(&mut cluster, &key, &rows[20..]);
    let count_rows = |page: &keymend_protocol::catalog::Page| {
        rows.iter().filter(|row| page.contains_key(&row.key_id)).count()
    };
    let max_count = pages.take().iter().map(count_rows).max().unwrap();
    assert!(max_count <= PAGE_ROWS, "a page has {max_count} rows");
}

#[test]
fn only_many_open_creations_have_a_long_batching_interval() {
    let mut cluster = Cluster::with_node_count(12);
    let layout = cluster.get_cluster_state().get_newest_layout().cloned().unwrap();
    for (creation_count, expected_us) in [(1, 0), (100, 5500)] {
        let requests = std::iter::repeat_with(|| cluster.create_key_request(Scheme::Ed25519));
        let requests =
            requests.filter(|request| layout.is_holder(request.derive_seed(), NodeId(1)));
        for request in Vec::from_iter(requests.take(creation_count)) {
            cluster.send_request(NodeId(1), request);
        }
        let mut max_interval = Duration::ZERO;
        for _ in 0..2000 {
            cluster.run_for(SECOND / 1000);
            max_interval = max_interval.max(cluster.get_node(NodeId(1)).get_batching_interval());
        }
        assert_eq!(max_interval.as_micros(), expected_us);
        assert_eq!(cluster.get_node(NodeId(1)).get_batching_interval(), Duration::ZERO);
    }
}
