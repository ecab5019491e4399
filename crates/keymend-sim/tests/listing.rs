//! A listing has every confirmed key exactly once, or it fails.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_protocol::api::{ErrorCode, KeyPage, Operation, RequestError, Response};
use keymend_protocol::cluster::{KeyStatus, KeyStatusRecord, Record};
use keymend_protocol::key::{KeyDetails, KeyRecord};
use keymend_protocol::list::{Cursor, ListMessage};
use keymend_protocol::message::Message;
use keymend_protocol::{KeyId, NodeId};
use keymend_sim::{Cluster, ClusterOptions, Verdict};

const ENTRY_NODE: NodeId = NodeId(1);

fn start_cluster(node_count: u32, cell_count: u32, key_count: usize) -> (Cluster, Vec<KeyId>) {
    let mut cluster =
        Cluster::start(ClusterOptions { node_count, cell_count, ..Default::default() });
    let create_key = |_| cluster.create_key(Scheme::Ed25519).record.key_id;
    let mut key_ids: Vec<_> = (0..key_count).map(create_key).collect();
    key_ids.sort_unstable();
    (cluster, key_ids)
}

fn read_page(cluster: &mut Cluster, cursor: &[u8], limit: u32) -> Result<KeyPage, RequestError> {
    let operation = Operation::ListKeys { namespace: None, cursor: cursor.to_vec().into(), limit };
    let request = cluster.create_request(operation);
    match cluster.execute_request(ENTRY_NODE, request)? {
        Response::KeyPage(page) => Ok(page),
        response => panic!("expected a page, got {response:?}"),
    }
}

/// Returns the sorted keys from `cursor` on, duplicates included, and the number of pages.
fn read_pages(
    cluster: &mut Cluster,
    cursor: &[u8],
    limit: u32,
) -> Result<(Vec<KeyId>, usize), RequestError> {
    let (mut key_ids, mut page_count, mut next_cursor) = (Vec::new(), 0, Some(cursor.to_vec()));
    while let Some(cursor) = next_cursor {
        let page = read_page(cluster, &cursor, limit)?;
        assert!(page.keys.len() <= limit as usize && page_count < 1000);
        key_ids.extend(page.keys.iter().map(|key| key.record.key_id));
        (page_count, next_cursor) = (page_count + 1, page.next_cursor.map(Vec::from));
    }
    key_ids.sort_unstable();
    Ok((key_ids, page_count))
}

fn list_keys(cluster: &mut Cluster, limit: u32) -> Result<Vec<KeyId>, ErrorCode> {
    read_pages(cluster, &[], limit).map(|(key_ids, _)| key_ids).map_err(|error| error.code)
}

/// Lets `alter` change each listing message that the entry node exchanges with `peers`.
fn alter_messages(
    cluster: &mut Cluster,
    peers: &'static [u32],
    mut alter: impl FnMut(&mut ListMessage) + 'static,
) {
    cluster.set_frame_hook(move |sender, recipient, frame| {
        if let Message::List(message) = &mut frame.message
            && (peers.contains(&sender.0) || peers.contains(&recipient.0))
        {
            alter(message);
        }
        Verdict::Deliver
    });
}

#[test]
fn lists_every_key_of_every_cell_once_and_asks_one_cell_per_page() {
    let (mut cluster, key_ids) = start_cluster(18, 3, 90);
    for limit in [1, 7, 10_000] {
        assert_eq!(list_keys(&mut cluster, limit), Ok(key_ids.clone()));
    }
    let (sender, recipients) = std::sync::mpsc::channel();
    cluster.set_frame_hook(move |_, recipient, frame| {
        if let Message::List(ListMessage::ScanRequest { .. }) = frame.message {
            sender.send(recipient).expect("the test holds the receiver");
        }
        Verdict::Deliver
    });
    read_page(&mut cluster, &[], 5).expect("the page is complete");
    let placement = cluster.get_cluster_state().get_newest_layout().expect("a layout exists");
    let find_cell_id = |node_id| placement.find_cell(node_id).map(|cell| cell.cell_id);
    assert_eq!(recipients.try_iter().map(find_cell_id).collect::<BTreeSet<_>>().len(), 1);
}

#[test]
fn tolerates_two_missing_holders_and_refuses_with_three() {
    let (mut cluster, key_ids) = start_cluster(6, 1, 30);
    cluster.pause_node(NodeId(2));
    cluster.crash_node(NodeId(3));
    assert_eq!(list_keys(&mut cluster, 8), Ok(key_ids));
    cluster.pause_node(NodeId(4));
    assert_eq!(list_keys(&mut cluster, 8), Err(ErrorCode::Unavailable));
}

#[test]
fn recovering_node_does_not_count_as_a_holder() {
    let (mut cluster, _) = start_cluster(6, 1, 30);
    // Without repair messages, the blank node's recovery cannot complete.
    cluster.set_frame_hook(|_, recipient, frame| match frame.message {
        Message::Repair(_) if recipient == NodeId(2) => Verdict::Drop,
        _ => Verdict::Deliver,
    });
    cluster.replace_node(NodeId(2));
    cluster.run_for(Duration::from_secs(2));
    cluster.pause_node(NodeId(3));
    assert!(list_keys(&mut cluster, 100).is_ok());
    cluster.pause_node(NodeId(4));
    assert_eq!(list_keys(&mut cluster, 100), Err(ErrorCode::Unavailable));
}

/// L4: the cursor stays valid while keys move to a new cell, and after the old layout is retired.
#[test]
fn listing_spans_a_layout_change() {
    let (mut cluster, key_ids) = start_cluster(6, 1, 60);
    let first = read_page(&mut cluster, &[], 10).expect("the page is complete");
    let cursor = first.next_cursor.expect("more keys follow");
    let mut layout = cluster
        .get_cluster_state()
        .get_newest_layout()
        .expect("a layout exists")
        .get_layout()
        .clone();
    let added: Vec<_> = (0..6).map(|_| cluster.add_node()).collect();
    let members = added.iter().map(|node_id| cluster.create_member(*node_id)).collect();
    layout.cells.push(keymend_protocol::cluster::Cell { cell_id: 99, members, weight: None });
    layout.number += 1;
    cluster.publish_records(vec![Record::Layout(layout)]);
    let has_moved = |cluster: &Cluster| {
        let is_settled = |key_id: &KeyId, holder| {
            cluster
                .get_stored_entry(holder, *key_id)
                .is_some_and(|entry| entry.get_settled().is_some())
        };
        key_ids.iter().all(|key_id| {
            cluster.get_holders(*key_id).iter().all(|holder| is_settled(key_id, *holder))
        })
    };
    cluster.wait_until_ready();
    let mut listing_count = 0;
    while !has_moved(&cluster) {
        assert!(cluster.get_time() < Duration::from_secs(120));
        assert_eq!(list_keys(&mut cluster, 25), Ok(key_ids.clone()));
        listing_count += 1;
        cluster.run_for(Duration::from_millis(5));
    }
    assert!(listing_count > 1);
    cluster.retire_old_layouts();
    cluster.wait_until_ready();
    let (rest, _) = read_pages(&mut cluster, &cursor, 10).expect("the pages are complete");
    assert_eq!(rest, key_ids[10..]);
}

/// L4: a change of weights moves keys between two cells that both layouts have.
#[test]
fn listing_has_the_keys_that_new_weights_have_yet_to_move() {
    let (mut cluster, key_ids) = start_cluster(12, 2, 40);
    let state = cluster.get_cluster_state().clone();
    let mut layout = state.get_newest_layout().expect("a layout exists").get_layout().clone();
    (layout.number, layout.cells[0].weight) = (2, 100.try_into().ok());
    cluster.publish_records(vec![state.propose_move_rate(0), Record::Layout(layout)]);
    assert_eq!(cluster.get_cluster_state().get_min_versions().client.to_string(), "0.2.0-alpha.4");
    let list_sorted_keys = |cluster: &mut Cluster| {
        cluster.run_for(Duration::from_secs(10));
        BTreeSet::from_iter(list_keys(cluster, 25).expect("the pages are complete"))
    };
    let expected = BTreeSet::from_iter(key_ids.iter().copied());
    assert_eq!(list_sorted_keys(&mut cluster), expected);
    cluster.publish_records(vec![cluster.get_cluster_state().propose_move_rate(50)]);
    assert_eq!(list_sorted_keys(&mut cluster), expected);
    for key_id in key_ids {
        let is_stored = |holder| cluster.get_stored_entry(holder, key_id).is_some();
        assert!(cluster.get_holders(key_id).into_iter().all(is_stored), "key_id {key_id}");
    }
}

/// V2
#[test]
fn omits_unsettled_and_destroyed_keys_and_other_namespaces() {
    let (mut cluster, key_ids) = start_cluster(5, 1, 3);
    let statuses =
        [(1, KeyStatus::PendingDestruction { not_before_ms: 0 }), (2, KeyStatus::Destroyed)];
    let records = statuses.map(|(sequence, status)| {
        Record::KeyStatus(KeyStatusRecord { key_id: key_ids[0], sequence, status })
    });
    cluster.publish_records(records.into());
    let request = cluster.create_key_request(Scheme::Ed25519);
    cluster.send_request(ENTRY_NODE, request);
    let count_unsettled =
        |cluster: &Cluster| cluster.get_node(ENTRY_NODE).get_status().keys.unsettled;
    cluster.wait_until("the entry node has committed the key", |cluster| {
        count_unsettled(cluster) == 1
    });
    cluster.set_frame_hook(|_, _, frame| match frame.message {
        Message::List(_) | Message::Link(_) => Verdict::Deliver,
        _ => Verdict::Hold,
    });
    assert_eq!(list_keys(&mut cluster, 10), Ok(key_ids[1..].to_vec()));

    let operation = Operation::ListKeys {
        namespace: "other".parse().ok(),
        cursor: Default::default(),
        limit: 10,
    };
    let request = cluster.create_request(operation);
    let empty = Response::KeyPage(KeyPage::default());
    assert_eq!(cluster.execute_request(ENTRY_NODE, request), Ok(empty));
}

/// T4: each scanned node verifies the client's signature itself.
#[test]
fn nodes_refuse_to_scan_for_an_altered_request() {
    let (mut cluster, _) = start_cluster(5, 1, 3);
    alter_messages(&mut cluster, &[2, 3, 4], |message| {
        if let ListMessage::ScanRequest { request, .. } = message {
            request.item.request_id.0[0] ^= 1;
        }
    });
    assert_eq!(list_keys(&mut cluster, 10), Err(ErrorCode::Unavailable));
}

#[test]
fn two_faulty_nodes_neither_slow_nor_corrupt_a_listing() {
    let (mut cluster, key_ids) = start_cluster(5, 1, 40);
    let expected = read_pages(&mut cluster, &[], 10);
    assert_eq!(expected, Ok((key_ids, 4)));
    alter_messages(&mut cluster, &[2, 3], |message| {
        if let ListMessage::ScanRequest { max_key_count, .. } = message {
            *max_key_count = 1;
        }
    });
    assert_eq!(read_pages(&mut cluster, &[], 10), expected);

    let mut first_cursor = None;
    alter_messages(&mut cluster, &[2, 3], move |message| {
        if let ListMessage::ScanRequest { cursor, .. } = message {
            *cursor = *first_cursor.get_or_insert(*cursor);
        }
    });
    assert_eq!(read_pages(&mut cluster, &[], 10), expected);
    assert!(!cluster.list_alarms(ENTRY_NODE).is_empty());
}

/// Makes `alter` change the keys of every scan that `sender` returns.
fn alter_scans(
    cluster: &mut Cluster,
    sender: NodeId,
    alter: impl Fn(&mut Vec<KeyDetails>) + 'static,
) {
    cluster.set_frame_hook(move |from, _, frame| {
        if let Message::List(ListMessage::ScanResponse { scan: Some(scan), .. }) =
            &mut frame.message
            && from == sender
        {
            alter(&mut scan.keys);
        }
        Verdict::Deliver
    });
}

/// P8: the forged keys have valid key IDs and placements, and only their certificates are wrong.
#[test]
fn keys_that_one_node_forges_are_not_listed_and_do_not_shorten_a_page() {
    for repetition_count in [1, 3] {
        let (mut cluster, key_ids) = start_cluster(5, 1, 40);
        let cluster_id = cluster.get_cluster_state().get_cluster_id();
        alter_scans(&mut cluster, NodeId(2), move |keys| {
            let forge_key = |key: &KeyDetails| {
                let mut record = KeyRecord::clone(&key.record);
                record.descriptor.chain_code[0] ^= 1;
                record.key_id =
                    record.descriptor.compute_key_id(cluster_id, record.key_id.get_seed());
                let mut forged = key.clone();
                forged.certified.record = Arc::new(record);
                vec![forged; repetition_count]
            };
            keys.extend(keys.iter().flat_map(forge_key).collect::<Vec<_>>());
            keys.sort_by_key(|key| key.record.key_id);
        });
        assert_eq!(read_pages(&mut cluster, &[], 10), Ok((key_ids, 4)));
        assert!(!cluster.list_alarms(ENTRY_NODE).is_empty());
    }
}

/// P8: with 2 holders down, no certificate is reported 3 times, so the entry node verifies each.
#[test]
fn invalid_certificate_from_one_holder_does_not_replace_a_valid_one() {
    let (mut cluster, _) = start_cluster(5, 1, 20);
    cluster.crash_node(NodeId(4));
    cluster.crash_node(NodeId(5));
    for sender in [NodeId(2), NodeId(3)] {
        alter_scans(&mut cluster, sender, |keys| {
            for key in keys {
                Arc::make_mut(&mut key.certified.certificate).endorsements[4].signature.0[40] ^= 1;
            }
        });
        let page = read_page(&mut cluster, &[], 100).expect("the page is complete");
        assert_eq!((page.keys.len(), page.next_cursor), (20, None));
        for key in page.keys {
            assert_eq!(key.verify(cluster.get_cluster_state()), Ok(()));
        }
    }
}

#[test]
fn refuses_a_malformed_cursor() {
    let (mut cluster, _) = start_cluster(5, 1, 2);
    let cursor = read_page(&mut cluster, &[], 1)
        .ok()
        .and_then(|page| page.next_cursor)
        .expect("a key follows");
    let mut unknown_cell = cursor.to_vec();
    unknown_cell[cursor.len() - size_of::<KeyId>() - 1] = 9;
    for cursor in [&cursor[1..], &unknown_cell] {
        let error = read_page(&mut cluster, cursor, 1).expect_err("the cursor is invalid");
        assert_eq!(error.code, ErrorCode::InvalidRequest);
        assert!(error.message.starts_with("cursor"));
    }
}

/// S7: the node can have missed the layout.
#[test]
fn cursor_of_an_unknown_layout_gets_a_retryable_error() {
    let (mut cluster, _) = start_cluster(6, 1, 2);
    cluster.partition_nodes(&[ENTRY_NODE]);
    let layout = cluster.get_cluster_state().propose_layout(&[], &[NodeId(6)]);
    let change = cluster.sign_records(vec![layout.expect("5 nodes remain")]);
    cluster.submit_changes(NodeId(2), &[change]);
    let state = cluster.get_node(NodeId(2)).get_cluster_state();
    let cursor = Cursor::decode(state, &[]).expect("a layout exists").encode();
    let error = read_page(&mut cluster, &cursor, 1).expect_err("the layout is unknown");
    assert_eq!(error.code, ErrorCode::Unavailable);
}

/// L4: the new cell has answered before the keys arrived, and the old one no longer counts.
#[test]
fn page_that_spans_a_retirement_omits_no_key() {
    let (mut cluster, key_ids) = start_cluster(5, 1, 2);
    let added: Vec<_> = (0..5).map(|_| cluster.add_node()).collect();
    let members = added.iter().map(|node_id| cluster.create_member(*node_id)).collect();
    let cells = vec![keymend_protocol::cluster::Cell { cell_id: 99, members, weight: None }];
    let layout = keymend_protocol::cluster::Layout { number: 2, cells };
    let is_moving = std::rc::Rc::new(std::cell::Cell::new(false));
    let may_move = is_moving.clone();
    cluster.set_frame_hook(move |sender, _, frame| match frame.message {
        Message::Deal(_) if !may_move.get() => Verdict::Hold,
        Message::List(ListMessage::ScanResponse { .. }) if sender.0 <= 5 => Verdict::Drop,
        _ => Verdict::Deliver,
    });
    cluster.publish_records(vec![Record::Layout(layout)]);
    cluster.run_for(Duration::from_millis(2500));
    let listing = Operation::ListKeys { namespace: None, cursor: Default::default(), limit: 10 };
    let request = cluster.create_request(listing);
    let handle = cluster.send_request(added[0], request);
    cluster.run_for(Duration::from_millis(50));
    is_moving.set(true);
    cluster.release_held_frames();
    cluster.wait_until("the keys have moved", |cluster| {
        let is_settled = |key_id: &KeyId| {
            cluster
                .get_stored_entry(added[0], *key_id)
                .is_some_and(|entry| entry.get_settled().is_some())
        };
        key_ids.iter().all(is_settled)
    });
    assert!(cluster.find_reply(handle).is_none());
    cluster.retire_old_layouts();
    let result = cluster.wait_for_reply(handle).result;
    assert_eq!(result.map_err(|error| error.code), Err(ErrorCode::Unavailable));
}
