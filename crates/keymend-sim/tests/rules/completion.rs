//! R8: a recovery completes unless a key could be undiscovered, whichever nodes are blank or restored.

use std::cell::Cell;
use std::rc::Rc;

use keymend_crypto::Scheme;
use keymend_protocol::api::KeyState;
use keymend_protocol::api::Operation;
use keymend_protocol::cluster::Record;
use keymend_protocol::deal::DealMessage;
use keymend_protocol::key::{Claim, Stage};
use keymend_protocol::message::Message;
use keymend_protocol::reconcile::{InventoryPage, ReconcileMessage};
use keymend_protocol::repair::RepairMessage;
use keymend_protocol::settle::Step;
use keymend_protocol::{KeyId, NodeId};
use keymend_sim::{Cluster, ClusterOptions, Disk, Verdict};

use crate::moves::set_move_rate;
use crate::retirement::{can_retire, list_blockers_without};
use crate::support::*;

/// The 3 other holders of a key that is newer than both backups are down.
#[test]
fn restored_nodes_do_not_complete_each_others_recovery() {
    let mut cluster = Cluster::with_node_count(7);
    (0..10).for_each(|_| drop(cluster.create_key(Scheme::Ed25519)));
    let backups: Vec<_> =
        cluster.list_nodes().into_iter().map(|id| (id, cluster.snapshot_disk(id))).collect();
    let key = cluster.create_key(Scheme::Ed25519);
    let (restored, stopped) = key.record.holders.split_at(2);
    stopped.iter().for_each(|node_id| cluster.crash_node(*node_id));
    for (node_id, backup) in backups.iter().filter(|(node_id, _)| restored.contains(node_id)) {
        cluster.restore_disk(*node_id, backup);
    }
    for _ in 0..50 {
        cluster.run_for(SECOND / 10);
        assert!(restored.iter().all(|node_id| !get_recovery(&cluster, *node_id).is_complete));
    }
    stopped.iter().for_each(|node_id| cluster.restart_node(*node_id));
    cluster.wait_until_settled(&key);
    cluster.wait_until_ready();
}

/// The only peer that is heard was blank when it sent its inventory, and completes afterwards.
#[test]
fn inventory_of_a_blank_peer_does_not_count_once_that_peer_completes() {
    let (mut cluster, _, key_id, [node, peer, ..]) = start_with_key(5);
    let drop_pages = |cluster: &mut Cluster, recipients: Vec<NodeId>| {
        drop_messages(cluster, move |sender, recipient, message| {
            // A row of the catalog would show the key too.
            matches!(message, Message::Catalog(_))
                || (matches!(
                    message,
                    Message::Reconcile(ReconcileMessage::Page(_)) | Message::Repair(_)
                ) && recipients.contains(&recipient)
                    && ![node, peer].contains(&sender))
        })
    };
    drop_pages(&mut cluster, vec![node, peer]);
    [node, peer].into_iter().for_each(|node_id| cluster.replace_node(node_id));
    cluster.wait_until("the peer is heard", |cluster| {
        get_recovery(cluster, node).unheard_peers.len() == 3
    });
    // Three responsive holders would delay the completion by themselves.
    let isolate_nodes = |cluster: &mut Cluster, is_peer_blank: bool| {
        drop_messages(cluster, move |sender, recipient, message| {
            let is_key_data = matches!(
                message,
                Message::Reconcile(ReconcileMessage::Page(_)) | Message::Repair(_)
            );
            matches!(message, Message::Catalog(_))
                || (sender != peer && recipient == node)
                || (sender != node && recipient == peer && is_peer_blank && is_key_data)
        })
    };
    isolate_nodes(&mut cluster, true);
    cluster.run_for(5 * SECOND);
    isolate_nodes(&mut cluster, false);
    assert!(!cluster.run_until(10 * SECOND, |cluster| get_recovery(cluster, node).is_complete));
    assert!(get_recovery(&cluster, peer).is_complete);
    assert_eq!(list_versions(&cluster, node, key_id), []);
}

/// Two silent nodes cannot have 3 shares of a key.
#[test]
fn restarted_nodes_complete_their_recovery_with_two_nodes_down() {
    let (mut cluster, _, _, [running @ .., first, second]) = start_with_key(5);
    [first, second].into_iter().for_each(|node_id| cluster.crash_node(node_id));
    running.into_iter().for_each(|node_id| cluster.restart_node(node_id));
    cluster.wait_until("the recoveries are complete", |cluster| {
        running.iter().all(|node_id| get_recovery(cluster, *node_id).is_complete)
    });
}

/// The peers that kept running would list any key that the 3 silent nodes hold with the restarted one.
#[test]
fn restarted_node_completes_its_recovery_with_three_nodes_down() {
    let (mut cluster, _, _, [node, _, stopped @ ..]) = start_with_key(7);
    cluster.run_for(2 * SECOND);
    stopped.into_iter().for_each(|node_id| cluster.crash_node(node_id));
    cluster.restart_node(node);
    cluster
        .wait_until("the recovery is complete", |cluster| get_recovery(cluster, node).is_complete);
}

#[test]
fn added_nodes_complete_their_recovery_with_two_nodes_down() {
    let mut cluster = Cluster::with_node_count(6);
    let keys: Vec<_> = (0..10).map(|_| cluster.create_key(Scheme::Ed25519)).collect();
    let dead = [NodeId(1), NodeId(2)];
    dead.into_iter().for_each(|node_id| cluster.destroy_node(node_id));
    let added = [(); 3].map(|()| cluster.add_node());
    cluster.change_layout(&added, &[]);
    cluster.run_for(2 * SECOND);
    cluster.change_layout(&[], &dead);
    cluster.wait_until("nothing blocks the retirement", can_retire);
    for key in &keys {
        cluster.sign_with_key(added[0], key).unwrap();
    }
    assert!(added.iter().all(|node_id| cluster.get_node(*node_id).get_status().is_ready));
}

/// The blank nodes keep their incarnations, and the only shares of the key are on the silent holders.
#[test]
fn nodes_that_lost_their_stores_do_not_complete_each_others_recovery() {
    let (mut cluster, _, key_id, [blank @ .., first, second]) = start_with_key(5);
    cluster.list_nodes().into_iter().for_each(|node_id| cluster.crash_node(node_id));
    for node_id in blank {
        cluster.corrupt_entry(node_id, key_id);
        cluster.restart_node(node_id);
    }
    cluster.run_for(5 * SECOND);
    for node_id in blank {
        let recovery = get_recovery(&cluster, node_id);
        assert_eq!((recovery.is_complete, recovery.unheard_peers), (false, vec![first, second]));
    }
}

/// Each delay leaves the creations in another round.
#[test]
fn layout_is_retired_after_two_nodes_die_during_creations() {
    for delay_ms in (2..20).step_by(2) {
        let mut cluster = Cluster::with_node_count(7);
        let dead = [NodeId(1), NodeId(2)];
        for node_id in cluster.list_nodes() {
            let request = cluster.create_key_request(Scheme::Ed25519);
            cluster.send_request(node_id, request);
        }
        cluster.run_for(SECOND * delay_ms / 1000);
        dead.into_iter().for_each(|node_id| cluster.destroy_node(node_id));
        cluster.run_for(65 * SECOND);
        let added = [(); 2].map(|()| cluster.add_node());
        cluster.change_layout(&added, &dead);
        assert!(cluster.run_until(20 * SECOND, can_retire), "delay_ms {delay_ms}");
    }
}

/// The zone has 3 nodes, and at most 2 holders of each creation.
#[test]
fn layout_is_retired_after_a_zone_dies_during_creations() {
    for delay_us in (1000..9000).step_by(1000) {
        let options = ClusterOptions { node_count: 12, zone_count: 4, ..Default::default() };
        let mut cluster = Cluster::start(options);
        let dead = [NodeId(1), NodeId(5), NodeId(9)];
        for node_id in cluster.list_nodes().repeat(3) {
            cluster.set_disk_step_time(node_id, SECOND * node_id.0 / 10_000);
            let request = cluster.create_key_request(Scheme::Ed25519);
            cluster.send_request(node_id, request);
            cluster.run_for(SECOND / 5000);
        }
        cluster.run_for(SECOND * delay_us / 1_000_000);
        dead.into_iter().for_each(|node_id| cluster.destroy_node(node_id));
        cluster.run_for(70 * SECOND);
        cluster.change_layout(&[], &dead);
        assert!(cluster.run_until(30 * SECOND, can_retire), "delay_us {delay_us}");
    }
}

#[test]
fn layout_is_retired_after_two_added_nodes_that_never_started_are_drained() {
    let (mut cluster, ..) = start_with_key(6);
    let added = [(); 6].map(|()| cluster.add_node());
    added[..2].iter().for_each(|node_id| cluster.destroy_node(*node_id));
    cluster.change_layout(&added, &[]);
    cluster.run_for(2 * SECOND);
    cluster.change_layout(&[], &added[..2]);
    cluster.wait_until("nothing blocks the retirement", can_retire);
}

/// L4: beside 6 silent nodes, no recovery is complete. A key that awaits its move still blocks.
#[test]
fn layout_is_retired_without_added_nodes_that_never_started() {
    for added_count in [3, 6] {
        let (mut cluster, key, _, holders) = start_with_key(7);
        let added: Vec<_> = (0..added_count).map(|_| cluster.add_node()).collect();
        added.iter().for_each(|node_id| cluster.destroy_node(*node_id));
        set_move_rate(&mut cluster, 1, 0);
        cluster.change_layout(&added, &[]);
        cluster.change_layout(&[], &[&added, &holders[..1]].concat());
        let can_retire_without_added =
            |cluster: &Cluster| list_blockers_without(cluster, &added).is_empty();
        assert!(!cluster.run_until(5 * SECOND, can_retire_without_added));
        set_move_rate(&mut cluster, 2, 50);
        cluster.wait_until("only the added nodes block", can_retire_without_added);
        assert!(!can_retire(&cluster));
        cluster.retire_old_layouts();
        cluster.sign_with_key(holders[1], &key).unwrap();
        assert!(get_recovery(&cluster, holders[1]).is_complete);
    }
}

/// The restored holder completes in its former cell, which lacks the layout that has its key.
#[test]
fn completion_in_an_outdated_layout_does_not_count() {
    let options = ClusterOptions { node_count: 16, cell_count: 2, ..Default::default() };
    let mut cluster = Cluster::start(options);
    let mut layout = cluster.get_cluster_state().get_newest_layout().unwrap().get_layout().clone();
    let member = layout.cells[0].members.pop().unwrap();
    let restored = member.node_id;
    let mut former_cell =
        Vec::from_iter(layout.cells[0].members.iter().map(|member| member.node_id));
    layout.cells[1].members.push(member);
    layout.cells[1].members.sort_by_key(|member| member.node_id);
    layout.number += 1;
    let backup = cluster.snapshot_disk(restored);
    cluster.partition_nodes(&former_cell);
    let change = cluster.sign_records(vec![Record::Layout(layout)]);
    cluster.submit_changes(restored, std::slice::from_ref(&change));
    cluster.submit_changes(NodeId(16), &[change]);
    cluster.run_for(10 * SECOND);
    let (request, mut holders) = loop {
        let (request, holders) = crate::two_corrupt_dealers::create_request(&mut cluster);
        if holders.contains(&restored) {
            break (request, holders.to_vec());
        }
    };
    holders.retain(|holder| *holder != restored);
    let second_backup = cluster.snapshot_disk(holders[0]);
    let key = cluster.execute_key_request(restored, request).unwrap();
    cluster.wait_until_settled(&key);

    holders.iter().for_each(|holder| cluster.crash_node(*holder));
    cluster.restore_disk(restored, &backup);
    former_cell.push(restored);
    cluster.heal_partitions();
    cluster.partition_nodes(&former_cell);
    cluster.run_for(10 * SECOND);
    assert!(get_recovery(&cluster, restored).is_complete);
    cluster.heal_partitions();
    cluster.restore_disk(holders[0], &second_backup);
    let is_complete = |cluster: &Cluster| get_recovery(cluster, holders[0]).is_complete;
    assert!(!cluster.run_until(20 * SECOND, is_complete));
    holders[1..].iter().for_each(|holder| cluster.restart_node(*holder));
    cluster.wait_until("the recovery is complete", is_complete);
    cluster.wait_until_settled(&key);
}

/// L4: a holder compares its key while the layout in between has too few live holders for R6.
#[test]
fn comparison_beside_added_nodes_that_never_started_does_not_block_the_retirement() {
    let (mut cluster, _, key_id, holders) = start_with_key(6);
    let mut added = Vec::new();
    while cluster.get_holders(key_id).iter().filter(|holder| added.contains(*holder)).count() < 2 {
        let node_id = cluster.add_node();
        cluster.destroy_node(node_id);
        cluster.change_layout(&[node_id], &[]);
        added.push(node_id);
    }
    let outsider = find_outsider(&cluster, &holders);
    for holder in holders {
        assert!(cluster.inject_message(outsider, holder, ReconcileMessage::Changed(key_id)));
    }
    cluster.run_for(5 * SECOND);
    cluster.change_layout(&[], &added);
    cluster.wait_until("only the added nodes block", |cluster| {
        list_blockers_without(cluster, &added).is_empty()
    });
    cluster.retire_old_layouts();
    cluster.run_for(5 * SECOND);
    for holder in holders {
        assert_eq!(get_key_state(&cluster, holder, key_id), KeyState::Recovered);
    }
}

/// An adopted layout can have keys from before the start, and only its 3 silent nodes could show them.
#[test]
fn completion_before_the_adoption_of_a_layout_does_not_count() {
    let mut cluster = Cluster::with_node_count(7);
    let added = [(); 3].map(|()| cluster.add_node());
    let rotation = cluster.propose_rotation();
    cluster.change_layout(&added, &[]);
    cluster.run_for(SECOND);
    added.into_iter().for_each(|node_id| cluster.crash_node(node_id));
    cluster.publish_rotation(rotation);
    let (_, layout) = cluster.get_cluster_state().list_omitted_changes().next().unwrap();
    let adoption = layout.propose_adoption().unwrap();
    cluster.lift_omitted_changes();
    cluster.run_for(SECOND);
    [1, 2].into_iter().for_each(|id| cluster.restart_node(NodeId(id)));
    cluster.run_for(10 * SECOND);
    assert!(get_recovery(&cluster, NodeId(1)).is_complete);
    cluster.publish_records(adoption);
    cluster.run_for(10 * SECOND);
    assert!(!get_recovery(&cluster, NodeId(1)).is_complete);
    added.into_iter().for_each(|node_id| cluster.restart_node(node_id));
    cluster
        .wait_until("node 1 is complete", |cluster| get_recovery(cluster, NodeId(1)).is_complete);
}

/// The adopted drain adds no peer. With a delay, the peers repeat their claims before they have the adoption.
#[test]
fn completion_before_the_adoption_of_a_drain_does_not_count() {
    for delay in [std::time::Duration::ZERO, SECOND * 3 / 2, 5 * SECOND] {
        let mut cluster = Cluster::with_node_count(10);
        let silent = [3, 4, 5].map(NodeId);
        let rotation = cluster.propose_rotation();
        cluster.change_layout(&[], &[NodeId(10)]);
        cluster.run_for(SECOND);
        silent.into_iter().for_each(|node_id| cluster.crash_node(node_id));
        cluster.publish_rotation(rotation);
        let (_, layout) = cluster.get_cluster_state().list_omitted_changes().next().unwrap();
        let adoption = layout.propose_adoption().unwrap();
        cluster.lift_omitted_changes();
        cluster.run_for(SECOND);
        for node_id in [NodeId(1), NodeId(2)] {
            cluster.restart_node(node_id);
            cluster.run_for(10 * SECOND);
            assert!(get_recovery(&cluster, node_id).is_complete);
        }
        drop_messages(&mut cluster, |_, recipient, message| {
            recipient != NodeId(1) && matches!(message, Message::Link(_))
        });
        let change = cluster.sign_records(adoption);
        cluster.submit_changes(NodeId(1), &[change]);
        let is_complete = |cluster: &Cluster| get_recovery(cluster, NodeId(1)).is_complete;
        assert!(!cluster.run_until(delay, is_complete), "delay {delay:?}");
        cluster.clear_frame_hook();
        cluster.run_for(10 * SECOND);
        assert!(!is_complete(&cluster), "delay {delay:?}");
        silent.into_iter().for_each(|node_id| cluster.restart_node(node_id));
        cluster.wait_until("node 1 is complete", is_complete);
    }
}

/// L4: the dead holder never answers whether it has prepared the creation, and no process runs for 60 s.
#[test]
fn restarts_do_not_keep_a_prepared_creation_with_a_drained_holder() {
    let mut cluster = Cluster::with_node_count(7);
    let (request, holders) = crate::two_corrupt_dealers::create_request(&mut cluster);
    drop_messages(&mut cluster, |_, _, message| {
        matches!(message, Message::Deal(DealMessage::Prepared { .. }))
    });
    cluster.send_request(holders[0], request);
    cluster.run_for(SECOND / 2);
    cluster.destroy_node(holders[0]);
    cluster.clear_frame_hook();
    cluster.change_layout(&[], &holders[..1]);
    assert!(!cluster.run_until(2 * SECOND, can_retire));
    assert!((0..5).any(|_| {
        holders[1..].iter().for_each(|holder| cluster.restart_node(*holder));
        cluster.run_until(20 * SECOND, can_retire)
    }));
}

/// D3: the moves cannot reach the 2 silent nodes, so their holders query them.
#[test]
fn node_that_is_added_after_a_restart_without_two_nodes_completes() {
    let options = ClusterOptions { node_count: 8, zone_count: 4, ..Default::default() };
    let mut cluster = Cluster::start(options);
    (0..30).for_each(|_| drop(cluster.create_key(Scheme::Ed25519)));
    cluster.run_for(SECOND);
    cluster.list_nodes().into_iter().for_each(|node_id| cluster.crash_node(node_id));
    (3..=8).for_each(|id| cluster.restart_node(NodeId(id)));
    cluster.run_for(6 * SECOND);
    let added = cluster.add_node();
    cluster.change_layout(&[added], &[]);
    cluster.run_for(40 * SECOND);
    let status = cluster.get_node(added).get_status();
    assert!(status.recovery.is_complete && status.is_ready, "{:?}", status.recovery);
}

/// D3: a request makes the added node query a key whose new holders include both silent nodes.
#[test]
fn added_node_that_queries_unmoved_keys_completes_without_two_nodes() {
    let mut cluster = Cluster::with_node_count(6);
    let key_ids = [(); 30].map(|()| cluster.create_key(Scheme::Ed25519).record.key_id);
    cluster.run_for(5 * SECOND);
    [1, 2].into_iter().for_each(|id| cluster.crash_node(NodeId(id)));
    let added = cluster.add_node();
    drop_messages(&mut cluster, move |_, recipient, message| {
        recipient == added && matches!(message, Message::Reconcile(ReconcileMessage::Page(_)))
    });
    cluster.change_layout(&[added], &[]);
    cluster.run_for(5 * SECOND);
    for key_id in key_ids {
        assert!(cluster.inject_message(NodeId(3), added, ReconcileMessage::Changed(key_id)));
    }
    cluster.run_for(5 * SECOND);
    cluster.clear_frame_hook();
    cluster.run_for(30 * SECOND);
    let status = cluster.get_node(added).get_status();
    assert!(status.recovery.is_complete && status.is_ready, "{:?}", status.recovery);
}

/// D3: each survivor has unsettled versions, which it cannot compare with 3 other holders.
#[test]
fn first_replacement_completes_after_a_zone_is_lost_during_refreshes() {
    let options = ClusterOptions { node_count: 9, zone_count: 3, ..Default::default() };
    let mut cluster = Cluster::start(options);
    let keys = Vec::from_iter((0..30).map(|_| cluster.create_key(Scheme::Ed25519).record));
    drop_messages(&mut cluster, |_, _, message| {
        matches!(get_step(message), Some(Step::Confirm(_)))
    });
    for key in keys {
        let request = cluster.create_request(Operation::RefreshKey(key.key_id));
        cluster.send_request(key.holders[0], request);
    }
    cluster.run_for(SECOND);
    let lost = [1, 4, 7].map(NodeId);
    cluster.list_nodes().into_iter().for_each(|node_id| cluster.crash_node(node_id));
    lost.into_iter().for_each(|node_id| cluster.destroy_node(node_id));
    cluster.clear_frame_hook();
    [2, 3, 5, 6, 8, 9].into_iter().for_each(|id| cluster.restart_node(NodeId(id)));
    cluster.run_for(10 * SECOND);
    cluster.replace_node(lost[0]);
    cluster.wait_until("the replacement is complete", |cluster| {
        get_recovery(cluster, lost[0]).is_complete
    });
}

/// The adopted change has no layout, and the drain follows every start.
#[test]
fn drain_after_an_unrelated_adoption_leaves_the_cell_complete() {
    let mut cluster = Cluster::with_node_count(10);
    let rotation = cluster.propose_rotation();
    set_move_rate(&mut cluster, 1, 60);
    cluster.run_for(SECOND);
    cluster.publish_rotation(rotation);
    let (_, change) = cluster.get_cluster_state().list_omitted_changes().next().unwrap();
    let adoption = change.propose_adoption().unwrap();
    cluster.lift_omitted_changes();
    cluster.run_for(5 * SECOND);
    let silent = [3, 4, 5].map(NodeId);
    silent.into_iter().for_each(|node_id| cluster.crash_node(node_id));
    for node_id in [NodeId(1), NodeId(2)] {
        cluster.restart_node(node_id);
        cluster.run_for(10 * SECOND);
    }
    cluster.publish_records(adoption);
    cluster.run_for(10 * SECOND);
    assert!(get_recovery(&cluster, NodeId(1)).is_complete);
    cluster.change_layout(&[], &silent);
    cluster.run_for(10 * SECOND);
    assert!(get_recovery(&cluster, NodeId(1)).is_complete, "the drain has reopened the recovery");
}

/// Node 4 has heard of the creation before it settled, and has yet to repair it. Node 1 hears only node 4.
#[test]
fn peer_that_lacks_a_listed_creation_claims_no_completion() {
    let mut cluster = Cluster::with_node_count(5);
    let [first, second] = [NodeId(4), NodeId(1)];
    let backups = [first, second].map(|node_id| cluster.snapshot_disk(node_id));
    cluster.set_frame_hook(move |sender, recipient, frame| match &frame.message {
        Message::Repair(_) | Message::Reconcile(ReconcileMessage::View(_))
            if recipient == first =>
        {
            let is_count = matches!(frame.message, Message::Repair(RepairMessage::Count(_)));
            RepairPath::PerKey.edit_message(&mut frame.message);
            if is_count { Verdict::Deliver } else { Verdict::Drop }
        }
        Message::Reconcile(_) if recipient == second && sender != first => Verdict::Drop,
        Message::Reconcile(_) if (sender, recipient) == (NodeId(2), first) => Verdict::Drop,
        message if matches!(get_step(message), Some(Step::Store(certificate)) if certificate.claim != Claim::Prepare) => Verdict::Delay(SECOND / 2),
        _ => {
            RepairPath::PerKey.edit_message(&mut frame.message);
            Verdict::Deliver
        }
    });
    let request = cluster.create_key_request(Scheme::Ed25519);
    let handle = cluster.send_request(NodeId(2), request);
    cluster.run_for(SECOND / 10);
    cluster.restore_disk(first, &backups[0]);
    cluster.wait_for_reply(handle).result.unwrap();
    cluster.run_for(2 * SECOND);
    cluster.restore_disk(second, &backups[1]);
    let is_complete = |cluster: &Cluster| get_recovery(cluster, second).is_complete;
    assert!(!cluster.run_until(10 * SECOND, is_complete));
    cluster.clear_frame_hook();
    cluster.wait_until("node 1 is complete", is_complete);
}

/// Returns 5 nodes, of which node 4 has completed a recovery without its share of a settled key.
///
/// `edit_page` changes each page that node 4 receives. No node receives a row, and node 1 receives
/// inventories only from node 4.
fn start_with_uninformed_peer(edit_page: fn(&mut InventoryPage)) -> Cluster {
    let mut cluster = Cluster::with_node_count(5);
    let backup = cluster.snapshot_disk(NodeId(4));
    let key = cluster.create_key(Scheme::Ed25519);
    cluster.wait_until_settled(&key);
    let set_hook = |cluster: &mut Cluster, edit_page: fn(&mut InventoryPage)| {
        cluster.set_frame_hook(move |sender, recipient, frame| {
            RepairPath::PerKey.edit_message(&mut frame.message);
            match (&mut frame.message, recipient.0) {
                (Message::Reconcile(ReconcileMessage::Page(page)), 4) => edit_page(page),
                (Message::Reconcile(_), 1) if sender != NodeId(4) => return Verdict::Drop,
                (Message::Catalog(_), _)
                | (Message::Reconcile(ReconcileMessage::View(_)), 4)
                | (Message::Repair(RepairMessage::Response { .. }), 4) => return Verdict::Drop,
                _ => {}
            }
            Verdict::Deliver
        })
    };
    set_hook(&mut cluster, |page| page.keys.clear());
    cluster.restore_disk(NodeId(4), &backup);
    cluster.wait_until("node 4 is serving and has heard all peers", |cluster| {
        get_recovery(cluster, NodeId(4)).unheard_peers.is_empty()
    });
    cluster.run_for(SECOND);
    set_hook(&mut cluster, edit_page);
    cluster.run_for(5 * SECOND);
    assert!(get_recovery(&cluster, NodeId(4)).is_complete);
    cluster
}

/// The listings that reach node 4 after its completion predate the settlement.
#[test]
fn completed_peer_withdraws_its_claim_while_it_lacks_a_listed_creation() {
    let mut cluster = start_with_uninformed_peer(|page| {
        let versions = page.keys.iter_mut().flat_map(|(_, versions)| versions);
        versions.for_each(|(_, stage)| *stage = Stage::Committed)
    });
    cluster.replace_node(NodeId(1));
    cluster.run_for(SECOND / 2);
    [2, 3, 5].into_iter().for_each(|id| cluster.crash_node(NodeId(id)));
    assert!(
        !cluster.run_until(10 * SECOND, |cluster| get_recovery(cluster, NodeId(1)).is_complete)
    );
}

/// Node 4 knows nothing of the key, so only the inventories of the 3 other holders can show it.
#[test]
fn claim_of_a_peer_does_not_replace_the_inventories_of_three_responsive_holders() {
    let mut cluster = start_with_uninformed_peer(|page| page.keys.clear());
    cluster.replace_node(NodeId(1));
    let is_complete = |cluster: &Cluster| get_recovery(cluster, NodeId(1)).is_complete;
    assert!(!cluster.run_until(10 * SECOND, is_complete));
    cluster.clear_frame_hook();
    cluster.wait_until("node 1 is complete", is_complete);
    assert_eq!(cluster.get_node(NodeId(1)).get_status().keys.held, 1);
}

/// R8: only 2 holders list the creation to node 2, but the silent third has settled it.
#[test]
fn recovery_is_incomplete_while_a_silent_coordinator_can_settle_a_creation() {
    let mut cluster = Cluster::with_node_count(5);
    let [coordinator, peer, replacement, survivors @ ..] = [1, 2, 3, 4, 5].map(NodeId);
    let created = Rc::new(Cell::new(None));
    let recorded = created.clone();
    drop_messages(&mut cluster, move |_, _, message| match message {
        Message::Settle(message) => {
            recorded.set(Some(message.key_id));
            matches!(&message.step, Step::Store(proof) if proof.get_stage() == Stage::Settled)
        }
        _ => false,
    });
    let request = cluster.create_key_request(Scheme::Ed25519);
    cluster.send_request(coordinator, request);
    cluster.wait_until("the settlement has started", |_| created.get().is_some());
    let key_id = created.get().unwrap();
    let is_settled = |cluster: &Cluster, node_id| {
        list_versions(cluster, node_id, key_id) == [(1, Stage::Settled)]
    };
    cluster.wait_until("the coordinator has settled", |cluster| is_settled(cluster, coordinator));
    cluster.replace_node(peer);
    cluster.replace_node(replacement);
    cluster.partition_nodes(&[coordinator]);
    cluster.run_for(10 * SECOND);

    drop_messages(&mut cluster, move |sender, recipient, message| {
        recipient == replacement && sender != peer && matches!(message, Message::Reconcile(_))
    });
    cluster.replace_node(replacement);
    cluster.partition_nodes(&[coordinator]);
    cluster.run_for(10 * SECOND);
    cluster.heal_partitions();
    for node_id in [peer, replacement] {
        cluster.block_direction(coordinator, node_id);
        cluster.block_direction(node_id, coordinator);
    }
    cluster.wait_until("3 holders have settled", |cluster| {
        survivors.iter().all(|node_id| is_settled(cluster, *node_id))
    });
    let is_undiscovered = |cluster: &Cluster| {
        get_recovery(cluster, replacement).is_complete
            && cluster.get_stored_entry(replacement, key_id).is_none()
            && cluster.get_node(replacement).report_key(key_id, None).waits.is_empty()
    };
    let was_undiscovered = is_undiscovered(&cluster);

    cluster.clear_frame_hook();
    cluster.heal_partitions();
    cluster.wait_until("the share is repaired", |cluster| is_settled(cluster, replacement));
    assert!(!was_undiscovered, "a complete recovery has not discovered a late creation");
}

/// Restores `node_id` to `backup`, which lacks the settled version of `key_id`. The inventories omit
/// the key, as those of restored peers do. One holder then shows that version in a running round.
fn assert_certificate_ends_completion(
    mut cluster: Cluster,
    (node_id, backup): (NodeId, &Disk),
    key_id: KeyId,
    expected_state: KeyState,
) {
    let is_running_peer = |holder: &NodeId| *holder != node_id && cluster.is_running(*holder);
    let peer = cluster.get_holders(key_id).into_iter().find(is_running_peer).unwrap();
    let has_answered = Rc::new(Cell::new(false));
    let set_hook = |cluster: &mut Cluster, answering_peer: Option<NodeId>| {
        let has_answered = has_answered.clone();
        cluster.set_frame_hook(move |sender, recipient, frame| {
            match &mut frame.message {
                _ if recipient != node_id => {}
                Message::Reconcile(ReconcileMessage::Page(page)) => page.keys.clear(),
                Message::Reconcile(ReconcileMessage::View(_)) if answering_peer == Some(sender) => {
                    has_answered.set(true)
                }
                Message::Reconcile(ReconcileMessage::View(_)) | Message::Catalog(_) => {
                    return Verdict::Drop;
                }
                _ => {}
            }
            Verdict::Deliver
        })
    };
    set_hook(&mut cluster, None);
    cluster.restore_disk(node_id, backup);
    cluster.run_for(10 * SECOND);
    assert!(cluster.inject_message(peer, node_id, ReconcileMessage::Changed(key_id)));
    cluster.run_for(10 * SECOND);
    assert!(get_recovery(&cluster, node_id).is_complete);
    assert_eq!(get_key_state(&cluster, node_id, key_id), expected_state);
    set_hook(&mut cluster, Some(peer));
    assert!(cluster.inject_message(peer, node_id, ReconcileMessage::Changed(key_id)));
    cluster.wait_until("the holder answers", |_| has_answered.get());
    cluster.run_for(SECOND / 20);
    assert_eq!(get_key_state(&cluster, node_id, key_id), KeyState::Pending);
    assert!(!get_recovery(&cluster, node_id).is_complete);
    cluster.clear_frame_hook();
    for stopped in cluster.list_nodes() {
        if !cluster.is_running(stopped) {
            cluster.restart_node(stopped);
        }
    }
    cluster
        .wait_until("the key is repaired", |cluster| get_recovery(cluster, node_id).repaired == 1);
}

#[test]
fn certificate_of_a_missing_version_makes_a_recovered_key_pending_at_once() {
    let (mut cluster, _, key_id, [node_id, ..]) = start_with_key(5);
    let backup = cluster.snapshot_disk(node_id);
    refresh_and_settle(&mut cluster, key_id);
    assert_certificate_ends_completion(cluster, (node_id, &backup), key_id, KeyState::Recovered);
}

/// The backup has only a forwarding record, and the key has since moved back.
#[test]
fn certificate_of_a_missing_version_makes_an_uncompared_key_pending_at_once() {
    let (mut cluster, _, key_id, [node_id, ..]) = start_with_key(6);
    cluster.change_layout(&[], &[node_id]);
    cluster.run_for(10 * SECOND);
    assert!(list_versions(&cluster, node_id, key_id).is_empty());
    let backup = cluster.snapshot_disk(node_id);
    cluster.change_layout(&[node_id], &[]);
    cluster.run_for(10 * SECOND);
    assert_eq!(list_versions(&cluster, node_id, key_id), [(3, Stage::Settled)]);
    let peers = cluster.get_holders(key_id).into_iter().filter(|holder| *holder != node_id);
    peers.take(2).for_each(|peer| cluster.crash_node(peer));
    assert_certificate_ends_completion(cluster, (node_id, &backup), key_id, KeyState::Uncompared);
}
