//! The status in each read of a key.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use keymend_types::NodeId;
use keymend_types::api::{ErrorCode, Operation, Response};
use keymend_types::cluster::{KeyStatus, Record};
use keymend_types::key::{Claim, KeyAttributes, KeyDescriptor, KeyName};

use super::fixture::*;
use super::mock::{MockCluster, Reply};
use crate::{EffectiveStatus, Key, Scheme};

/// Makes the node of the arrival `lying_index` report `status` for every key.
fn script_status(cluster: &MockCluster, lying_index: usize, status: EffectiveStatus) {
    cluster.set_script(move |index, _, mut response| {
        match &mut response {
            _ if index != lying_index => {}
            Response::Key(key) => key.status = status,
            Response::KeyPage(page) => page.keys.iter_mut().for_each(|key| key.status = status),
            _ => {}
        }
        Reply::Answer(response)
    });
}

#[tokio::test(start_paused = true)]
async fn takes_the_status_of_the_operators_from_their_signed_changes() {
    let cluster = MockCluster::start().await;
    let client = cluster.create_client();
    let create_key = async || {
        client.create_key_with_token(get_namespace(), Scheme::Ed25519, [1; 32]).await.unwrap()
    };
    script_status(&cluster, 0, EffectiveStatus::Destroyed);
    let key = create_key().await;
    assert_eq!(key.status, EffectiveStatus::Disabled);

    let (state, key_id) = (cluster.get_state(), key.record.key_id);
    let record =
        state.propose_key_status(key_id, KeyStatus::PendingDestruction { not_before_ms: 0 });
    let change = approve_records(state.get_cluster_id(), vec![record]);
    cluster.shared.state.lock().merge_changes(&[change]);
    script_status(&cluster, 0, EffectiveStatus::Destroyed);
    assert_eq!(create_key().await.status, EffectiveStatus::PendingDestruction);
    script_status(&cluster, 0, EffectiveStatus::Enabled);
    assert_eq!(client.get_key(key_id).await.unwrap().status, EffectiveStatus::PendingDestruction);
}

#[tokio::test(start_paused = true)]
async fn one_node_cannot_mark_a_new_key_as_unrecoverable() {
    let cluster = MockCluster::start().await;
    script_status(&cluster, 0, EffectiveStatus::Unrecoverable);
    let key = cluster.create_client().create_key(get_namespace(), Scheme::Ed25519).await.unwrap();
    assert_eq!(key.status, EffectiveStatus::Enabled);
}

/// T7: the client learns of the destruction while the nodes' answers are in transit.
#[tokio::test(start_paused = true)]
async fn read_of_a_destroyed_key_fails_although_nodes_return_it() {
    let cluster = MockCluster::start().await;
    let client = cluster.create_client();
    let key = client.create_key(get_namespace(), Scheme::Ed25519).await.unwrap();
    let (state, key_id) = (cluster.get_state(), key.record.key_id);
    let record = state.propose_key_status(key_id, KeyStatus::Destroyed);
    client.merge_changes(&[approve_records(state.get_cluster_id(), vec![record])]);
    let error = client.get_key(key_id).await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::KeyDisabled));
}

#[tokio::test(start_paused = true)]
async fn two_nodes_cannot_list_a_key_that_cannot_sign_as_enabled() {
    let cluster = MockCluster::start().await;
    for status in [EffectiveStatus::Unrecoverable, EffectiveStatus::Disabled] {
        for index in 0..3 {
            script_status(&cluster, index, status);
            let page = cluster.create_client().list_keys(None, Bytes::new(), 1).await.unwrap();
            assert_eq!(page.keys[0].status, status, "index {index}");
        }
    }
}

/// The client's cluster state does not confirm `destroyed`.
#[tokio::test(start_paused = true)]
async fn false_status_in_a_later_page_does_not_enable_a_disabled_key() {
    let cluster = MockCluster::start().await;
    for honest_index in 0..3 {
        cluster.set_script(move |index, _, mut response| {
            if let Response::KeyPage(page) = &mut response {
                page.keys[0].status = match index % 3 == honest_index {
                    true => EffectiveStatus::Disabled,
                    false => EffectiveStatus::Destroyed,
                };
            }
            Reply::Answer(response)
        });
        let page = cluster.create_client().list_keys(None, Bytes::new(), 1).await.unwrap();
        assert_eq!(page.keys[0].status, EffectiveStatus::Disabled, "honest_index {honest_index}");
    }
}

/// S7: the first 2 holders give a false status.
#[tokio::test(start_paused = true)]
async fn two_nodes_cannot_decide_the_status_of_a_read() {
    use EffectiveStatus::{Disabled, Enabled, Unrecoverable};
    let cluster = MockCluster::start().await;
    let key_id = cluster.build_arguments(1, b"").0.key_id;
    for (false_status, expected) in
        [(Enabled, Unrecoverable), (Enabled, Disabled), (Unrecoverable, Enabled)]
    {
        cluster.set_script(move |index, _, mut response| {
            if let Response::Key(key) = &mut response {
                key.status = if index < 2 { false_status } else { expected };
            }
            Reply::Answer(response)
        });
        assert_eq!(cluster.create_client().get_key(key_id).await.unwrap().status, expected);
    }
}

/// I4: no signer of the certificate is current, so the holders must vouch for the key themselves.
async fn start_with_replaced_holders() -> (MockCluster, KeyName, Key) {
    let mut cluster = MockCluster::start().await;
    let (state, name) = (cluster.get_state(), "customer".parse::<KeyName>().unwrap());
    let attributes = KeyAttributes { name: Some(name.clone()), ..Default::default() };
    let descriptor = KeyDescriptor {
        attributes: Some(attributes.into()),
        ..build_descriptor(&state, &derive_key("group", 1))
    };
    let record = build_record(&state, descriptor, name.derive_seed(get_namespace()));
    let key = certify_record(&state, record, Claim::Settle([0; 16]));
    let approvals = key.record.holders.map(|id| Record::Incarnation(build_incarnation(id, 2)));
    let change = approve_records(state.get_cluster_id(), approvals.into());
    cluster.shared.state.lock().merge_changes(&[change]);
    for holder in key.record.holders {
        cluster.restart_node(holder, 2).await;
    }
    (cluster, name, key)
}

/// S7: the holders vouch for another status than the first read has returned.
#[tokio::test(start_paused = true)]
async fn last_vouching_holder_does_not_decide_the_status_of_a_named_key() {
    let (cluster, name, key) = start_with_replaced_holders().await;
    let shared = Arc::downgrade(&cluster.shared);
    cluster.set_script(move |index, request, _| {
        let log = shared.upgrade().unwrap().log.lock().clone();
        let is_repeated = log[..index].iter().any(|(node_id, _)| *node_id == log[index].0);
        let status = match request.item.operation {
            Operation::GetKey(_) => EffectiveStatus::Disabled,
            _ if is_repeated => EffectiveStatus::Enabled,
            _ => EffectiveStatus::Unrecoverable,
        };
        Reply::Answer(Response::Key(Key { status, ..key.clone() }))
    });
    let key = cluster.create_client().get_key_by_name(get_namespace(), &name).await.unwrap();
    assert_eq!(key.status, EffectiveStatus::Disabled);
}

#[tokio::test(start_paused = true)]
async fn read_by_name_asks_replaced_holders_again_until_its_timeout() {
    let (cluster, name, key) = start_with_replaced_holders().await;
    let expected = key.clone();
    cluster.set_script(move |index, _, _| match index {
        3..13 => super::signing::refuse(ErrorCode::Unavailable),
        _ => Reply::Answer(Response::Key(key.clone())),
    });
    let client = cluster.create_client();
    assert_eq!(client.get_key_by_name(get_namespace(), &name).await.as_ref(), Ok(&expected));

    // The first step takes most of the timeout, and no holder answers in the second.
    let (started, timeout) = (Instant::now(), Duration::from_secs(6));
    let answer_count = AtomicUsize::new(0);
    cluster.set_script(move |_, _, _| {
        if started.elapsed() < timeout * 2 / 3 {
            super::signing::refuse(ErrorCode::Unavailable)
        } else if answer_count.fetch_add(1, Ordering::Relaxed) < 4 {
            Reply::Answer(Response::Key(expected.clone()))
        } else {
            Reply::Stall
        }
    });
    let result = client.with_timeout(timeout).get_key_by_name(get_namespace(), &name).await;
    assert!(result.unwrap_err().is_retryable());
    assert!(started.elapsed() < timeout * 5 / 3);
}

/// The answering node and one other hide the disabling, which the client has not seen.
#[tokio::test(start_paused = true)]
async fn two_nodes_cannot_hide_a_restriction_in_the_result_of_a_dealing() {
    let cluster = MockCluster::start().await;
    let clients = [(); 2].map(|()| cluster.create_client());
    let (state, token) = (cluster.get_state(), [7; 32]);
    let create_key = async |client: &crate::Client| {
        client.create_key_with_token(get_namespace(), Scheme::Ed25519, token).await.unwrap()
    };
    let key = create_key(&cluster.create_client()).await;
    let record = state.propose_key_status(key.record.key_id, KeyStatus::Disabled);
    let change = approve_records(state.get_cluster_id(), vec![record]);
    cluster.shared.state.lock().merge_changes(&[change]);
    let outdated_states = key.record.holders[..2].iter().map(|holder| (*holder, state.clone()));
    cluster.shared.outdated_states.lock().extend(outdated_states);
    cluster.set_script(|_, _, mut response| {
        if let Response::Key(key) = &mut response {
            key.status = EffectiveStatus::Enabled;
        }
        Reply::Answer(response)
    });
    assert_eq!(create_key(&clients[0]).await.status, EffectiveStatus::Disabled);
    let refreshed = clients[1].refresh_key(key.record.key_id).await.unwrap();
    assert_eq!(refreshed.status, EffectiveStatus::Disabled);
}

/// T6: the disabling is in no cluster state, and every answer has the status `enabled`.
#[tokio::test(start_paused = true)]
async fn two_nodes_cannot_hide_an_omitted_restriction_in_the_result_of_a_dealing() {
    let cluster = MockCluster::start().await;
    let (state, (arguments, holders)) = (cluster.get_state(), cluster.build_arguments(1, b""));
    let record = state.propose_key_status(arguments.key_id, KeyStatus::Disabled);
    let disabling = approve_records(state.get_cluster_id(), vec![record]);
    cluster.shared.omitted_changes.lock().push(disabling);
    let mut rotation = approve_change(&state.propose_rotation(build_operators(2)), 1);
    rotation.add_approval(&derive_key("operator", 2));
    assert_eq!(cluster.shared.state.lock().merge_changes(&[rotation]).refused, []);
    let outdated_states = holders[..2].iter().map(|holder| (*holder, state.clone()));
    cluster.shared.outdated_states.lock().extend(outdated_states);
    let key = cluster.create_client().refresh_key(arguments.key_id).await.unwrap();
    assert_eq!(key.status, EffectiveStatus::Disabled);
}

#[tokio::test(start_paused = true)]
async fn one_zone_confirms_no_cluster_state() {
    let mut cluster = MockCluster::start().await;
    cluster.create_client().confirm_cluster_state().await.unwrap();
    for node_id in (1..=NODE_COUNT).map(NodeId).filter(|id| get_zone(*id) != get_zone(NodeId(1))) {
        cluster.stop_node(node_id).await;
    }
    let client = cluster.create_client().with_timeout(Duration::from_secs(1));
    assert!(client.confirm_cluster_state().await.is_err_and(|error| error.is_retryable()));
}
