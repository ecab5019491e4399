//! T10: abandoned proposals and outdated cluster files. C1: the changes of a later release.

use keymend_crypto::Scheme;
use keymend_crypto::identity::SigningKey;
use keymend_protocol::api::{ErrorCode, NodeState};
use keymend_protocol::cluster::{KeyStatus, SignedChange};
use keymend_protocol::link::LinkMessage;
use keymend_protocol::message::Message;
use keymend_protocol::{Limits, NodeId};
use keymend_sim::{Cluster, ClusterOptions, Disk, Verdict};

use crate::support::*;

/// Returns the disk of a spare host, and the approval of its key as `node_id`.
fn approve_spare_host(
    cluster: &mut Cluster,
    node_id: NodeId,
    unix_ms: u64,
) -> (Disk, SignedChange) {
    let identity = SigningKey::generate(cluster.get_rng());
    let state = cluster.get_cluster_state();
    let record = state.propose_incarnation(node_id, identity.get_public_key(), unix_ms);
    let disk = Disk {
        has_stored_state: false,
        defers_share_checks: false,
        identity,
        changes: cluster.list_changes(),
        entries: Default::default(),
        catalog: Default::default(),
        has_complete_inventory: false,
        has_lost_store: false,
    };
    (disk, cluster.approve_records(vec![record]))
}

#[track_caller]
fn assert_all_nodes_have_the_operators_state(cluster: &Cluster) {
    assert_eq!(cluster.list_running_nodes(), cluster.list_nodes());
    for node_id in cluster.list_nodes() {
        let digest = cluster.get_node(node_id).get_stored_digest();
        assert_eq!(digest, cluster.get_cluster_state().get_digest(), "node {node_id}");
    }
}

/// T10
#[test]
fn abandoned_proposal_files_have_no_effect_even_from_a_corrupt_node() {
    let (mut cluster, key, ..) = start_with_key(5);
    let proposals =
        [approve_spare_host(&mut cluster, NodeId(1), 0).1, cluster.propose_rotation().change]
            .map(|change| SignedChange { submission: None, ..change });
    for proposal in proposals {
        cluster.submit_changes(NodeId(5), std::slice::from_ref(&proposal));
        let sent = record_messages(&mut cluster, move |sender, _, message| {
            let changes = vec![proposal.clone()];
            let push = LinkMessage::Changes { page: None, changes };
            (sender == NodeId(5)).then(|| *message = Message::Link(push))
        });
        cluster.run_for(2 * SECOND);
        assert!(!sent.borrow().is_empty());
        drop_messages(&mut cluster, |_, _, _| false);
        cluster.run_for(10 * SECOND);
        assert_all_nodes_have_the_operators_state(&cluster);
    }
    cluster.sign_with_key(NodeId(1), &key).unwrap();
}

/// T10: an outdated file has approved a spare host as node 1, which the cluster refuses (T7).
#[test]
fn replacement_takes_no_history_from_a_host_that_its_state_does_not_approve() {
    let (mut cluster, key, ..) = start_with_key(5);
    let later_ms = cluster.get_unix_ms() + 3_600_000;
    let (mut spare_disk, abandoned) = approve_spare_host(&mut cluster, NodeId(1), later_ms);
    spare_disk.changes.push(abandoned);
    cluster.replace_node(NodeId(1));
    cluster.wait_until_ready();

    cluster.start_blank_node(NodeId(5));
    cluster.start_copy(NodeId(1), &spare_disk);
    cluster.run_for(30 * SECOND);
    cluster.approve_node(NodeId(5));
    cluster.run_for(30 * SECOND);
    assert_all_nodes_have_the_operators_state(&cluster);
    cluster.sign_with_key(NodeId(1), &key).unwrap();
}

/// T3, T10: until a heartbeat identifies node 3, its approval is a submission that ties (T7).
#[test]
fn change_that_was_refused_before_the_authentication_of_its_link_is_pulled_again() {
    let mut cluster = Cluster::with_node_count(5);
    let (source, unix_ms) = (NodeId(3), cluster.get_unix_ms());
    let [earlier, later] =
        [1, 2].map(|offset_ms| approve_spare_host(&mut cluster, NodeId(1), unix_ms + offset_ms).1);
    [1, 2, 4, 5].into_iter().for_each(|node_id| cluster.crash_node(NodeId(node_id)));
    cluster.submit_changes(source, &[later]);
    cluster.submit_changes(source, std::slice::from_ref(&earlier));
    cluster.run_for(SECOND);
    cluster.crash_node(source);
    let peers = [2, 4, 5].map(NodeId);
    peers.into_iter().for_each(|peer| cluster.restart_node(peer));
    cluster.submit_changes(peers[0], &[earlier]);
    cluster.run_for(5 * SECOND);

    cluster.set_frame_hook(move |sender, recipient, frame| match frame.message {
        // Any further link would start a pull of its own.
        _ if sender == source && recipient != peers[0] => Verdict::Drop,
        Message::Link(LinkMessage::Heartbeat(_)) if sender == source => {
            Verdict::Delay(SECOND / 100)
        }
        _ => Verdict::Deliver,
    });
    cluster.restart_node(source);
    cluster.run_for(10 * SECOND);
    let expected = cluster.get_node(source).get_stored_digest();
    assert_eq!(peers.map(|peer| cluster.get_node(peer).get_stored_digest()), [expected; 3]);
}

#[test]
fn key_with_three_removed_holders_is_unrecoverable() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    for (removed_count, holder) in (1..).zip(&holders[..3]) {
        cluster.remove_node(*holder);
        cluster.run_for(5 * SECOND);
        assert_eq!(cluster.get_node(holders[4]).is_key_unrecoverable(&key_id), removed_count == 3);
    }
}

/// C1
#[test]
fn node_stores_and_spreads_a_change_of_a_later_release_and_stops_serving() {
    let (mut cluster, key, ..) = start_with_key(5);
    let rotation = cluster.propose_rotation();
    let mut later = approve_change_of_later_release(&mut cluster);
    cluster.submit_changes(NodeId(1), std::slice::from_ref(&later));
    cluster.sign_with_key(NodeId(1), &key).expect("a change without a submission has no effect");

    cluster.crash_node(NodeId(5));
    later.add_submission(&cluster.get_operator_keys()[0], 0);
    cluster.submit_changes(NodeId(1), &[later]);
    cluster.run_for(SECOND);
    [1, 5].into_iter().for_each(|node_id| cluster.restart_node(NodeId(node_id)));
    cluster.publish_records(vec![cluster.get_cluster_state().propose_move_rate(7)]);
    cluster.run_for(10 * SECOND);
    cluster.sync_operators();
    assert_all_nodes_have_the_operators_state(&cluster);
    for node_id in cluster.list_nodes() {
        let status = cluster.get_node(node_id).get_status();
        assert_eq!((status.state, status.is_ready), (NodeState::UpgradeRequired, false));
        assert_eq!(status.required_version.unwrap().major, 99);
        let result = cluster.sign_with_key(node_id, &key);
        assert_eq!(get_error_code(result), Some(ErrorCode::Unavailable));
    }

    // The operators can take the change back without the later release.
    cluster.publish_rotation(rotation);
    cluster.lift_omitted_changes();
    cluster.wait_until_ready();
    cluster.sign_with_key(NodeId(1), &key).unwrap();
    let ecdsa_key = cluster.create_key(Scheme::EcdsaSecp256k1);
    cluster.sign_with_key(NodeId(5), &ecdsa_key).unwrap();
}

/// S8, S9
#[test]
fn node_that_needs_an_upgrade_keeps_no_seed_or_setup_past_its_lifetime() {
    let lifetime = 60 * SECOND;
    let limits = Limits {
        triple_seed_lifetime: lifetime,
        ecdsa_setup_lifetime: lifetime,
        ..Default::default()
    };
    let mut cluster =
        Cluster::start(ClusterOptions { node_count: 5, limits, ..Default::default() });
    let key = cluster.create_key(Scheme::EcdsaSecp256k1);
    let list_secret_counts = |cluster: &Cluster| {
        let nodes = cluster.list_nodes().into_iter().map(|node_id| cluster.get_node(node_id));
        let counts = nodes.map(|node| {
            (
                node.count_triple_seeds(),
                node.get_status().peers.iter().filter(|peer| peer.can_sign).count(),
            )
        });
        counts.collect::<Vec<_>>()
    };
    cluster.run_for(5 * SECOND);
    assert_eq!(list_secret_counts(&cluster), [(6, 4); 5]);

    let rotation = cluster.propose_rotation();
    let mut later = approve_change_of_later_release(&mut cluster);
    later.add_submission(&cluster.get_operator_keys()[0], 0);
    cluster.submit_changes(NodeId(1), &[later]);
    cluster.run_for(lifetime);
    assert_eq!(list_secret_counts(&cluster), [(0, 0); 5]);

    cluster.sync_operators();
    cluster.publish_rotation(rotation);
    cluster.lift_omitted_changes();
    cluster.run_for(10 * SECOND);
    assert_eq!(list_secret_counts(&cluster), [(6, 4); 5]);
    cluster.sign_with_key(NodeId(1), &key).unwrap();
}

fn approve_change_of_later_release(cluster: &mut Cluster) -> SignedChange {
    let body = cluster.approve_records(Vec::new()).body;
    let body = body.replace(r#""node":"0."#, r#""node":"99."#).replace("[]", r#"["fence_all"]"#);
    let mut later = SignedChange::from_body(body.into());
    cluster.get_operator_keys().iter().for_each(|operator| later.add_approval(operator));
    later
}

/// T10: the submission signature precedes the expiry, because it was abandoned or is backdated.
#[test]
fn serving_node_takes_no_expired_submission_except_a_restriction() {
    let (mut cluster, _, key_id, [node_id, ..]) = start_with_key(5);
    let (state, now_ms) = (cluster.get_cluster_state(), cluster.get_unix_ms());
    let sign_record = |record, expires_at_ms| {
        let mut signed = state.create_proposal(&state.propose_records(vec![record]), expires_at_ms);
        cluster.get_operator_keys().iter().for_each(|key| signed.add_approval(key));
        signed.add_submission(&cluster.get_operator_keys()[0], 0);
        signed
    };
    let changes = [
        sign_record(state.propose_move_rate(1), now_ms - 60_000),
        sign_record(state.propose_key_status(key_id, KeyStatus::Disabled), now_ms - 60_000),
        sign_record(state.propose_move_rate(2), now_ms + 60_000),
    ];
    cluster.submit_changes(node_id, &changes);
    let stored = cluster.get_node(node_id).get_cluster_state().get_changes();
    let are_stored = changes.map(|change| stored.contains_key(&change.compute_digest()));
    assert_eq!(are_stored, [false, true, true]);
}

pub fn sign_expired_submission(cluster: &Cluster) -> SignedChange {
    let state = cluster.get_cluster_state();
    let change = state.propose_records(vec![state.propose_move_rate(1)]);
    state.sign_change(&change, cluster.get_operator_keys(), 0)
}

#[test]
fn starting_node_takes_no_expired_submission() {
    let (mut cluster, node_id) = (Cluster::with_node_count(5), NodeId(1));
    let expired = [sign_expired_submission(&cluster)];
    cluster.partition_nodes(&[node_id]);
    for start_node in [Cluster::restart_node, Cluster::start_blank_node] {
        start_node(&mut cluster, node_id);
        cluster.submit_changes(node_id, &expired);
        assert_eq!(cluster.get_node(node_id).get_cluster_state().get_move_rate().sequence, 0);
    }
}

/// By the restored node's clock, the approvals of all its peers have expired.
#[test]
fn starting_node_takes_expired_history_from_the_peers_that_it_approves() {
    let (mut cluster, node_id) = (Cluster::with_node_count(5), NodeId(1));
    let backup = cluster.snapshot_disk(node_id);
    for peer in (2..=5).map(NodeId) {
        cluster.replace_node(peer);
        cluster.wait_until_ready();
    }
    cluster.restore_disk(node_id, &backup);
    cluster.set_clock_skew(node_id, 30 * 86_400_000);
    cluster.run_for(5 * SECOND);
    let digest = cluster.get_node(node_id).get_cluster_state().get_digest();
    assert_eq!(digest, cluster.get_cluster_state().get_digest());
}
