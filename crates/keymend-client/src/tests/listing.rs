//! The checks on listed keys (P8).

use bytes::Bytes;
use keymend_types::api::{ErrorCode, KeyPage, Operation, Response};
use keymend_types::cluster::{Cell, ClusterState, Layout, Member, Record};
use keymend_types::key::{Claim, KeyDescriptor, KeyRecord};
use keymend_types::list::{Cursor, Filter, Frontier};
use keymend_types::{NodeId, Seed};

use super::fixture::*;
use super::mock::{MockCluster, Reply};
use crate::Key;

const KEY_COUNT: u32 = 40;

/// Returns a replacement for a key, given the keys before it in the page.
type Forgery = fn(&ClusterState, &[Key], &Key) -> Key;

/// P8: the first entry node replaces the last key of its page, so the client must ask another.
#[tokio::test(start_paused = true)]
async fn rejects_a_page_with_a_key_that_is_not_certified_or_not_requested() {
    let forgeries: [Forgery; 4] = [
        |state, _, key| {
            let descriptor = build_descriptor(state, &derive_key("entry node", 1));
            let mut key = key.clone();
            key.certified.record = build_record(state, descriptor, key.record.origin).into();
            key
        },
        |state, _, key| certify_record(state, KeyRecord::clone(&key.record), Claim::Prepare),
        |state, _, key| {
            let namespace = "other".parse().unwrap();
            let descriptor = KeyDescriptor { namespace, ..key.record.descriptor.clone() };
            certify_record(
                state,
                build_record(state, descriptor, key.record.origin),
                key.certificate.claim,
            )
        },
        |_, earlier_keys, _| earlier_keys[0].clone(),
    ];
    let cluster = MockCluster::start().await;
    let list_keys = async || {
        cluster
            .create_client()
            .list_keys(Some(get_namespace()), Bytes::new(), KEY_COUNT)
            .await
            .unwrap()
    };
    let expected = list_keys().await;
    assert_eq!(expected.keys.len(), KEY_COUNT as usize);
    for forge_key in forgeries {
        let state = cluster.get_state();
        cluster.set_script(move |arrival_index, _, mut response| {
            if let (0, Response::KeyPage(page)) = (arrival_index, &mut response) {
                let (last_key, earlier_keys) = page.keys.split_last_mut().unwrap();
                *last_key = forge_key(&state, earlier_keys, last_key);
            }
            Reply::Answer(response)
        });
        assert_eq!(list_keys().await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn two_nodes_cannot_omit_a_key_or_stall_a_listing() {
    let cluster = MockCluster::start().await;
    let faults: [fn(Response) -> Reply; 2] =
        [|_| Reply::Answer(Response::KeyPage(KeyPage::default())), |_| Reply::Stall];
    for apply_fault in faults {
        cluster.set_script(move |arrival_index, _, response| match arrival_index {
            0 | 1 => apply_fault(response),
            _ => Reply::Answer(response),
        });
        let page = cluster.create_client().list_keys(None, Bytes::new(), KEY_COUNT).await.unwrap();
        assert_eq!((page.keys.len(), page.next_cursor), (KEY_COUNT as usize, None));
    }
}

/// The density of the key IDs and the length of the pages vary, so many predictions are wrong.
#[tokio::test(start_paused = true)]
async fn scan_returns_every_key_once_and_in_order_and_continues_after_an_error() {
    let cluster = MockCluster::start().await;
    let state = cluster.get_state();
    let build_key = |seed: u128| {
        let descriptor = build_descriptor(&state, &derive_key("group", 1));
        let record = build_record(&state, descriptor, Seed(seed.to_be_bytes()));
        certify_record(&state, record, Claim::Settle([0; 16]))
    };
    let list_seeds = |index| [index, (index + 1) << 100, (index + 1) << 122, u128::MAX - index];
    let mut expected: Vec<Key> = (0..40).flat_map(list_seeds).map(build_key).collect();
    expected.sort_by_key(|key| key.record.key_id);
    let keys = expected.clone();
    cluster.set_script(move |arrival_index, request, _| {
        let Operation::ListKeys { cursor, .. } = &request.item.operation else { unreachable!() };
        let filter = Filter::new(&state, None, Cursor::decode(&state, cursor).unwrap()).unwrap();
        let keys = keys.iter().filter(|key| filter.is_match(&key.record)).cloned();
        let page = filter.build_page(keys, [].into(), Frontier::End, 3 + arrival_index % 11);
        match arrival_index {
            60..160 => super::signing::refuse(ErrorCode::PermissionDenied),
            _ => Reply::Answer(Response::KeyPage(page)),
        }
    });
    let mut scan = cluster.create_client().scan_keys(None).unwrap();
    let (mut listed, mut error_count) = (Vec::new(), 0);
    while let Some(result) = scan.fetch_page().await.transpose() {
        error_count += usize::from(result.is_err());
        listed.extend(result.unwrap_or_default());
    }
    assert!(listed == expected && error_count > 0, "{} keys, {error_count} errors", listed.len());
}

/// P6
#[tokio::test(start_paused = true)]
async fn one_page_with_a_tiny_frontier_does_not_prolong_a_scan() {
    let cluster = MockCluster::start().await;
    let state = cluster.get_state();
    cluster.set_script(move |arrival_index, _, _| {
        let mut cursor = Cursor::decode(&state, &[]).unwrap();
        cursor.after = Some(crate::KeyId([0; _]));
        let next_cursor = (arrival_index == 0).then(|| cursor.encode());
        Reply::Answer(Response::KeyPage(KeyPage { next_cursor, ..KeyPage::default() }))
    });
    let (mut scan, mut page_count) = (cluster.create_client().scan_keys(None).unwrap(), 0);
    while scan.fetch_page().await.unwrap().is_some() {
        page_count += 1;
        assert!(page_count < 10);
    }
}

/// S7: a zone that has missed the client's enrolment refuses it.
#[tokio::test(start_paused = true)]
async fn refusals_of_one_zone_do_not_end_a_listing() {
    let cluster = MockCluster::start().await;
    let shared = std::sync::Arc::downgrade(&cluster.shared);
    cluster.set_script(move |arrival_index, _, response| {
        let log = shared.upgrade().unwrap().log.lock().clone();
        let is_outdated = |node_id| get_zone(node_id) == "zone-0";
        let refusal_count = log.iter().filter(|(node_id, _)| is_outdated(*node_id)).count();
        match is_outdated(log[arrival_index].0) {
            true => super::signing::refuse(ErrorCode::Unauthenticated),
            // The client then asks every node of the zone.
            false if refusal_count < 3 => super::signing::refuse(ErrorCode::Unavailable),
            false => Reply::Answer(response),
        }
    });
    let page = cluster.create_client().list_keys(None, Bytes::new(), 1).await;
    assert_eq!(page.map(|page| page.keys.len()), Ok(1));
}

/// S7: the third node to refuse has missed the client's enrolment.
#[tokio::test(start_paused = true)]
async fn final_error_of_a_listing_is_one_that_three_nodes_gave() {
    let cluster = MockCluster::start().await;
    cluster.set_script(|arrival_index, _, _| match arrival_index {
        0 | 1 => super::signing::refuse(ErrorCode::PermissionDenied),
        2 => super::signing::refuse(ErrorCode::Unavailable),
        3 => super::signing::refuse(ErrorCode::Unauthenticated),
        _ => super::signing::refuse(ErrorCode::PermissionDenied),
    });
    let error = cluster.create_client().list_keys(None, Bytes::new(), 1).await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::PermissionDenied));
}

#[tokio::test(start_paused = true)]
async fn listing_leaves_a_cell_of_entry_nodes_that_is_down() {
    let mut cluster = MockCluster::start().await;
    let build_member = |node_id| Member { node_id, zone: get_zone(node_id) };
    let cells = [(1, 1..=6), (2, 7..=NODE_COUNT)].map(|(cell_id, node_ids)| Cell {
        cell_id,
        members: node_ids.map(NodeId).map(build_member).collect(),
        weight: None,
    });
    let layout = Record::Layout(Layout { number: 2, cells: cells.into() });
    let change = approve_records(cluster.get_state().get_cluster_id(), vec![layout]);
    cluster.shared.state.lock().merge_changes(&[change]);
    cluster.set_script(|_, _, _| Reply::Answer(Response::KeyPage(KeyPage::default())));
    for node_id in 7..=NODE_COUNT {
        cluster.stop_node(NodeId(node_id)).await;
    }
    let client = cluster.create_client();
    let pages = (0..20).map(|_| client.list_keys(None, Bytes::new(), 1));
    futures_util::future::try_join_all(pages).await.unwrap();
}

/// S7: the first `node_count` answers withhold the verdict about one key, and name another.
#[tokio::test(start_paused = true)]
async fn key_is_undetermined_or_unresolved_only_on_the_word_of_three_nodes() {
    let unresolved_id = crate::KeyId([0xee; _]);
    for node_count in [2, usize::MAX] {
        let cluster = MockCluster::start().await;
        cluster.set_script(move |arrival_index, _, mut response| {
            if let (true, Response::KeyPage(page)) = (arrival_index < node_count, &mut response) {
                page.keys[0].status = crate::EffectiveStatus::Undetermined;
                page.unresolved_key_ids.push(unresolved_id);
            }
            Reply::Answer(response)
        });
        match cluster.create_client().list_keys(None, Bytes::new(), KEY_COUNT).await {
            Ok(page) => assert_eq!((node_count, page.check_determined()), (2, Ok(()))),
            Err(crate::Error::UnresolvedKeys(key_ids)) => {
                assert_eq!((node_count, key_ids), (usize::MAX, vec![unresolved_id]))
            }
            Err(error) => panic!("{error}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn scan_names_unresolved_keys_after_all_others_and_then_asks_for_them_again() {
    let cluster = MockCluster::start().await;
    let mut keys = cluster.create_client().list_keys(None, Bytes::new(), 3).await.unwrap().keys;
    keys[2].status = crate::EffectiveStatus::Undetermined;
    let key_id = keys[1].record.key_id;
    let set_keys = |keys: Vec<Key>| {
        let state = cluster.get_state();
        cluster.set_script(move |_, request, _| {
            let Operation::ListKeys { cursor, .. } = &request.item.operation else { panic!() };
            let filter =
                Filter::new(&state, None, Cursor::decode(&state, cursor).unwrap()).unwrap();
            let keys = keys.iter().filter(|key| filter.is_match(&key.record)).cloned();
            let page = filter.build_page(keys, [key_id].into(), Frontier::End, 10);
            Reply::Answer(Response::KeyPage(page))
        });
    };
    let resolved = vec![keys[0].clone(), keys[2].clone()];
    set_keys(resolved.clone());
    let mut scan = cluster.create_client().scan_keys(None).unwrap();
    assert_eq!(scan.fetch_page().await.unwrap(), Some(resolved));
    let result = scan.fetch_page().await;
    assert!(
        matches!(&result, Err(crate::Error::UnresolvedKeys(ids)) if *ids == [key_id]),
        "{result:?}"
    );
    set_keys(keys.clone());
    assert_eq!(scan.fetch_page().await.unwrap(), Some(vec![keys[1].clone()]));
    assert_eq!(scan.fetch_page().await.unwrap(), None);
}
