//! T3: cluster state travels in pages.

use keymend_protocol::api::NodeState;
use keymend_protocol::cluster::{Change, KeyStatus, MoveRate, Record, SignedChange};
use keymend_protocol::link::{LinkMessage, PageHeader};
use keymend_protocol::message::{Frame, Message};
use keymend_protocol::{Limits, NodeId};
use keymend_sim::{Cluster, ClusterOptions, FrameFaults};

use crate::support::*;

const PAGE_BYTES: usize = 2048;

fn start_cluster(state_page_bytes: usize) -> Cluster {
    let limits = Limits { state_page_bytes, ..Limits::default() };
    Cluster::start(ClusterOptions { node_count: 7, limits, ..ClusterOptions::default() })
}

/// Publishes `change_count` changes, and returns the length of their bodies.
fn publish_changes(cluster: &mut Cluster, change_count: u64) -> usize {
    let sign_change = |sequence| {
        let record = Record::MoveRate(MoveRate { sequence, keys_per_second: 50 });
        cluster.sign_records(vec![record]).body.len()
    };
    let byte_count = (1..=change_count).map(sign_change).sum();
    cluster.publish_records(Vec::new());
    cluster.run_for(SECOND);
    byte_count
}

fn wait_until_stored(cluster: &mut Cluster, node_id: NodeId) {
    cluster.wait_until("the node has stored the state", |cluster| {
        cluster.get_node(node_id).get_stored_digest() == cluster.get_cluster_state().get_digest()
    });
}

#[test]
fn absent_node_receives_bounded_pages_and_each_change_about_once() {
    let (mut cluster, absent) = (start_cluster(PAGE_BYTES), NodeId(1));
    cluster.crash_node(absent);
    let state_bytes = publish_changes(&mut cluster, 400);
    // The transfer lasts long enough for the node to ask all its peers.
    for peer in cluster.list_nodes() {
        cluster.set_link_delay(peer, absent, SECOND / 50);
    }
    let lengths = record_messages(&mut cluster, move |sender, recipient, message| match message {
        Message::Link(LinkMessage::Changes { page: Some(_), changes }) if recipient == absent => {
            Some((changes.iter().map(|change| change.body.len()).sum::<usize>(), 0))
        }
        Message::Link(LinkMessage::SyncRequest(request)) if sender == absent => {
            Some((0, 16 * request.known.len()))
        }
        _ => None,
    });
    cluster.restart_node(absent);
    wait_until_stored(&mut cluster, absent);
    let lengths = lengths.take();
    assert!(lengths.iter().all(|(page, request)| page + request <= PAGE_BYTES));
    let received_bytes: usize = lengths.iter().map(|(page, _)| page).sum();
    assert!(received_bytes < state_bytes * 3 / 2, "{received_bytes} of {state_bytes} bytes");
    cluster.wait_until_ready();
}

#[test]
fn node_applies_no_change_before_the_last_page() {
    let (mut cluster, absent) = (start_cluster(1), NodeId(1));
    let key_id = cluster.create_key(keymend_crypto::Scheme::Ed25519).record.key_id;
    let old_digest = cluster.get_cluster_state().get_digest();
    cluster.partition_nodes(&[absent]);
    for status in [KeyStatus::Disabled, KeyStatus::Enabled, KeyStatus::Disabled] {
        cluster.sign_records(vec![cluster.get_cluster_state().propose_key_status(key_id, status)]);
    }
    cluster.submit_changes(NodeId(2), &cluster.list_changes());
    cluster.run_for(20 * SECOND);
    drop_messages(&mut cluster, |_, _, message| {
        matches!(
            message,
            Message::Link(LinkMessage::Changes { page: Some(PageHeader { next: None, .. }), .. })
        )
    });
    cluster.heal_partitions();
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.get_node(absent).get_cluster_state().get_digest(), old_digest);
    cluster.clear_frame_hook();
    wait_until_stored(&mut cluster, absent);
}

/// The node's own approval is in the pages, so its links stay unauthenticated until the last one.
#[test]
fn blank_node_with_an_old_file_joins_although_the_pages_take_a_minute() {
    let (mut cluster, blank) = (start_cluster(1), NodeId(1));
    let old_changes = cluster.list_changes();
    cluster.destroy_node(blank);
    cluster.start_blank_node(blank);
    let mut disk = cluster.snapshot_disk(blank);
    disk.changes = old_changes;
    cluster.crash_node(blank);
    cluster.approve_node(blank);
    publish_changes(&mut cluster, 150);
    for peer in cluster.list_nodes() {
        cluster.set_link_delay(peer, blank, SECOND * 2 / 5);
    }
    cluster.restore_disk(blank, &disk);
    wait_until_stored(&mut cluster, blank);
}

#[test]
fn pages_cross_a_rotation_and_a_network_that_loses_and_reorders_frames() {
    let (mut cluster, absent) = (start_cluster(1), NodeId(1));
    cluster.crash_node(absent);
    publish_changes(&mut cluster, 20);
    let operator = keymend_crypto::identity::SigningKey::from_seed(&[9; 32]);
    let operators = keymend_protocol::cluster::OperatorSet::new(1, [operator.get_public_key()]);
    let (mut state, now_ms) = (cluster.get_cluster_state().clone(), cluster.get_unix_ms());
    let signers = cluster.get_operator_keys().iter().chain([&operator]);
    let mut changes =
        vec![state.sign_change(&state.propose_rotation(operators.unwrap()), signers, now_ms)];
    state.merge_changes(&changes);
    changes.extend((100..120).map(|sequence| {
        let records = vec![Record::MoveRate(MoveRate { sequence, keys_per_second: 50 })];
        state.sign_change(&state.propose_records(records), [&operator], now_ms)
    }));
    cluster.submit_changes(NodeId(2), &changes);
    cluster.run_for(5 * SECOND);
    let expected = cluster.get_node(NodeId(2)).get_cluster_state().clone();
    assert_eq!(expected.get_move_rate().sequence, 119);

    cluster.set_frame_faults(FrameFaults {
        loss_probability: 0.1,
        duplication_probability: 0.1,
        delay_probability: 0.1,
        max_delay: 2 * SECOND,
    });
    cluster.restart_node(absent);
    cluster.wait_until("the node has stored the state", |cluster| {
        cluster.get_node(absent).get_stored_digest() == expected.get_digest()
    });
}

fn approve_move_rate(cluster: &Cluster, sequence: u64) -> SignedChange {
    cluster.approve_records(vec![Record::MoveRate(MoveRate { sequence, keys_per_second: 50 })])
}

/// Sends one page that is not the last of its upload, and returns the `upload_id`.
fn upload_page(cluster: &mut Cluster, upload_id: Option<u64>, change: &SignedChange) -> u64 {
    let changes = std::slice::from_ref(change);
    let (upload_id, outcome) =
        cluster.with_node(NodeId(1), |node| stage_changes(node, upload_id, changes));
    assert_eq!(outcome.refused, []);
    upload_id
}

/// The rotation would make the peers' status change invalid.
#[test]
fn rotation_in_an_unfinished_upload_hides_no_change_from_a_starting_node() {
    let (mut cluster, absent) = (start_cluster(1), NodeId(1));
    let key_id = cluster.create_key(keymend_crypto::Scheme::Ed25519).record.key_id;
    let rotation = cluster.propose_rotation().change;
    cluster.crash_node(absent);
    cluster.set_key_status(key_id, KeyStatus::Disabled);
    cluster.run_for(SECOND);
    cluster.restart_node(absent);
    upload_page(&mut cluster, None, &rotation);
    cluster.wait_until("the node serves", |cluster| {
        cluster.get_node(absent).get_state() == NodeState::Serving
    });
    let state = cluster.get_node(absent).get_cluster_state();
    assert_eq!(state.get_key_status(&key_id), KeyStatus::Disabled);
    assert_eq!(state.get_operator_chain().len(), 1);
}

#[test]
fn upload_neither_applies_nor_depends_on_the_pages_of_others() {
    let mut cluster = start_cluster(PAGE_BYTES);
    let expected = [1, 2, 3].map(|sequence| approve_move_rate(&cluster, sequence));
    let upload_id = upload_page(&mut cluster, None, &expected[0]);
    upload_page(&mut cluster, Some(upload_id), &expected[1]);
    let (other, rotation) = (approve_move_rate(&cluster, 4), cluster.propose_rotation().change);
    upload_page(&mut cluster, None, &rotation);
    for _ in 0..200 {
        upload_page(&mut cluster, None, &other);
    }
    upload_page(&mut cluster, Some(upload_id), &expected[2]);
    let staged = cluster.get_node(NodeId(1)).list_staged_changes(upload_id).unwrap();
    assert_eq!(staged.len(), expected.len());
    assert!(expected.iter().all(|change| staged.contains(change)));
}

#[test]
fn upload_fails_after_its_timeout_or_with_a_rotation_after_other_changes() {
    let mut cluster = start_cluster(PAGE_BYTES);
    let (change, rotation) = (approve_move_rate(&cluster, 1), cluster.propose_rotation().change);
    let upload_ids = [(); 2].map(|()| upload_page(&mut cluster, None, &change));
    upload_page(&mut cluster, Some(upload_ids[0]), &rotation);
    let list_errors = |cluster: &Cluster| {
        upload_ids.map(|id| cluster.get_node(NodeId(1)).list_staged_changes(id).is_err())
    };
    assert_eq!(list_errors(&cluster), [true, false]);
    cluster.run_for(62 * SECOND);
    assert_eq!(list_errors(&cluster), [true, true]);
}

/// S6: an empty change has 2 bytes in a frame, and needs far more once it is decoded and refused.
#[test]
fn frame_has_at_most_the_changes_of_a_page() {
    let decode_frame = |change: SignedChange, change_count| {
        let message = LinkMessage::Changes { page: None, changes: vec![change; change_count] };
        let mut bytes = Vec::new();
        Frame { state_tag: 0, load: Default::default(), message: Message::Link(message) }
            .encode_into(&mut bytes);
        Frame::decode(&bytes).is_ok()
    };
    let cluster_id = keymend_protocol::ClusterId([0; 16]);
    let smallest =
        SignedChange::encode_change(None, &Change::Records { cluster_id, records: Vec::new() });
    let change_count = Limits::default().state_page_bytes / smallest.body.len();
    assert!(decode_frame(smallest, change_count));
    assert!(!decode_frame(SignedChange::from_body("".into()), 10_000));
}

/// The node accepts an abandoned rotation, and then refuses its peers' rotation and status change.
#[test]
fn starting_node_counts_no_peer_whose_changes_it_refused() {
    for page_bytes in [1, Limits::default().state_page_bytes] {
        let (mut cluster, absent) = (start_cluster(page_bytes), NodeId(1));
        let key_id = cluster.create_key(keymend_crypto::Scheme::Ed25519).record.key_id;
        let [abandoned, rotation] = [(); 2].map(|()| cluster.propose_rotation());
        cluster.crash_node(absent);
        cluster.publish_rotation(rotation);
        cluster.set_key_status(key_id, KeyStatus::Disabled);
        cluster.run_for(SECOND);
        cluster.restart_node(absent);
        cluster.submit_changes(absent, &[abandoned.change]);
        cluster.run_for(30 * SECOND);
        let node = cluster.get_node(absent);
        assert_eq!(node.get_cluster_state().get_key_status(&key_id), KeyStatus::Enabled);
        assert_eq!(node.get_state(), NodeState::Merging, "page_bytes {page_bytes}");
    }
}
