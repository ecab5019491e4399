//! L4: the nodes' counts permit a retirement only when it can neither lose nor expose a key.

use keymend_crypto::Scheme;
use keymend_protocol::api::Response;
use keymend_protocol::cluster::{Cell, KeyStatus, Layout, Record};
use keymend_protocol::deal::{DealMessage, Purpose};
use keymend_protocol::key::Claim;
use keymend_protocol::key::Stage::{Committed, Prepared};
use keymend_protocol::message::Message;
use keymend_protocol::settle::{SettleMessage, Step};
use keymend_protocol::{KeyId, NodeId};
use keymend_sim::{Cluster, Verdict};

use crate::support::*;

/// Applies the rule of `keymend layout retire` to the statuses of the running nodes.
pub fn list_blockers(cluster: &Cluster) -> Vec<String> {
    list_blockers_without(cluster, &[])
}

pub fn list_blockers_without(cluster: &Cluster, lost_nodes: &[NodeId]) -> Vec<String> {
    let lost_nodes = lost_nodes.iter().copied().collect();
    let get_status = |node_id| (node_id, cluster.get_node(node_id).get_status());
    let statuses = cluster.list_running_nodes().into_iter().map(get_status).collect();
    let state = cluster.get_cluster_state();
    (state.get_active_layouts().skip(1))
        .flat_map(|layout| {
            state.list_retirement_blockers_without(layout.get_id(), &statuses, &lost_nodes)
        })
        .collect()
}

pub fn can_retire(cluster: &Cluster) -> bool {
    list_blockers(cluster).is_empty()
}

pub fn publish_layout(cluster: &mut Cluster, number: u32, node_ids: &[NodeId]) {
    let members = node_ids.iter().map(|node_id| cluster.create_member(*node_id)).collect();
    let cells = vec![Cell { cell_id: 0, members, weight: None }];
    cluster.publish_records(vec![Record::Layout(Layout { number, cells })]);
}

/// R8: the marker `inventory-complete` outlasts a restart.
#[test]
fn successive_replacements_permit_the_retirement_of_a_dead_fifth_holder() {
    let (mut cluster, _, _, holders @ [.., dead]) = start_with_key(5);
    for holder in &holders[..4] {
        cluster.replace_node(*holder);
        cluster.run_for(5 * SECOND);
    }
    cluster.destroy_node(dead);
    holders[..4].iter().for_each(|holder| cluster.restart_node(*holder));
    let added = cluster.add_node();
    cluster.change_layout(&[added], &[dead]);
    cluster.wait_until("nothing blocks the retirement", can_retire);
}

/// T7: the last shares can neither move nor be erased before the dead holder is removed.
#[test]
fn partly_erased_key_permits_the_retirement_of_a_dead_holder() {
    for remaining_count in 1..=3 {
        let (mut cluster, _, key_id, holders @ [.., dead]) = start_with_key(7);
        let backups = holders.map(|holder| (holder, cluster.snapshot_disk(holder)));
        cluster.schedule_destruction(key_id);
        cluster.set_key_status(key_id, KeyStatus::Destroyed);
        cluster.run_for(10 * SECOND);
        cluster.destroy_node(dead);
        for (holder, backup) in &backups[..remaining_count] {
            cluster.restore_disk(*holder, backup);
        }
        cluster.run_for(10 * SECOND);
        cluster.change_layout(&[], &[dead]);
        cluster.wait_until(&format!("{remaining_count} shares block no retirement"), can_retire);
        cluster.retire_old_layouts();
        cluster.wait_until("the key is erased", |cluster| {
            let mut node_ids = cluster.list_running_nodes().into_iter();
            node_ids.all(|node_id| list_shares(cluster, node_id, key_id).is_empty())
        });
    }
}

/// T8: every key that a running node knows has moved, whether or not the silent node has another.
#[test]
fn moved_keys_do_not_show_that_a_silent_holder_has_no_other_key() {
    let mut cluster = Cluster::with_node_count(12);
    // K1: the key's row would show it.
    drop_messages(&mut cluster, |_, _, message| matches!(message, Message::Catalog(_)));
    let record = cluster.create_key(Scheme::Ed25519).record;
    let (hidden_id, holders @ [.., silent]) = (record.key_id, record.holders);
    cluster.crash_node(silent);
    holders[..4].iter().for_each(|holder| cluster.replace_node(*holder));
    cluster.clear_frame_hook();
    cluster.change_layout(&[], &[silent]);
    cluster.run_for(30 * SECOND);
    for node_id in cluster.list_running_nodes() {
        assert_eq!(cluster.get_node(node_id).get_status().keys.awaiting_move, Some(0));
        assert_eq!(get_recovery(&cluster, node_id).unrecoverable, 0);
    }
    assert_eq!(list_shares(&cluster, silent, hidden_id).len(), 1);
    assert!(!can_retire(&cluster));
    assert_eq!(list_blockers_without(&cluster, &[silent]), [""; 0]);
}

/// Retires the old layouts and removes `drained` at the first instant at which that is permitted.
fn retire_when_permitted(cluster: &mut Cluster, drained: &[NodeId]) {
    cluster.wait_until("nothing blocks the retirement", can_retire);
    cluster.retire_old_layouts();
    drained.iter().for_each(|node_id| cluster.remove_node(*node_id));
}

fn add_nodes<const COUNT: usize>(cluster: &mut Cluster) -> [NodeId; COUNT] {
    let added = [(); COUNT].map(|()| cluster.add_node());
    cluster.run_for(SECOND);
    added
}

fn get_awaiting_count(cluster: &Cluster, node_id: NodeId) -> Option<usize> {
    cluster.get_node(node_id).get_status().keys.awaiting_move
}

fn is_confirmation(message: &Message) -> bool {
    matches!(get_step(message), Some(Step::Confirm(_)))
}

fn is_resharing_plan(message: &Message) -> bool {
    matches!(message, Message::Deal(DealMessage::Start(plan)) if matches!(plan.purpose, Purpose::Reshare(_)))
}

/// P7: the move is committed when the operators roll it back, and can settle afterwards.
#[test]
fn rollback_of_a_migration_loses_no_confirmed_key() {
    let (mut cluster, key, key_id, old_holders) = start_with_key(5);
    let added = add_nodes::<5>(&mut cluster);
    drop_messages(&mut cluster, move |sender, recipient, message| {
        [sender, recipient].contains(&added[4]) && is_confirmation(message)
    });
    publish_layout(&mut cluster, 2, &added);
    cluster.run_for(3 * SECOND);
    assert!(list_versions(&cluster, added[0], key_id).contains(&(2, Committed)));
    publish_layout(&mut cluster, 3, &old_holders);
    let _ = cluster.run_until(10 * SECOND, can_retire);
    cluster.clear_frame_hook();
    let _ = cluster.run_until(10 * SECOND, |cluster| {
        old_holders.iter().all(|holder| list_versions(cluster, *holder, key_id).is_empty())
    });
    retire_when_permitted(&mut cluster, &added);
    cluster.run_for(60 * SECOND);
    cluster.sign_with_key(old_holders[0], &key).unwrap();
}

/// P7: the client receives the key after the layout that drains 3 of its holders. The delays cover
/// one period of the sweep.
#[test]
fn creation_that_settles_just_before_a_retirement_is_not_lost() {
    for delay in (2..10).map(|count| count * SECOND / 4) {
        let mut cluster = Cluster::with_node_count(5);
        let added = add_nodes::<3>(&mut cluster);
        cluster.set_frame_hook(move |_, _, frame| match get_step(&frame.message) {
            Some(Step::Endorsed(Claim::Settle(_), _)) => Verdict::Delay(delay),
            _ => Verdict::Deliver,
        });
        let request = cluster.create_key_request(Scheme::Ed25519);
        let handle = cluster.send_request(NodeId(1), request);
        cluster.run_for(SECOND / 10);
        // The holders have confirmed the version, and would refuse a repeated request.
        drop_messages(&mut cluster, |_, _, message| is_confirmation(message));
        let drained = [3, 4, 5].map(NodeId);
        cluster.change_layout(&added, &drained);
        let Ok(Response::Key(key)) = cluster.wait_for_reply(handle).result else {
            panic!("the creation failed")
        };
        cluster.clear_frame_hook();
        retire_when_permitted(&mut cluster, &drained);
        cluster.run_for(10 * SECOND);
        cluster.sign_with_key(NodeId(1), &key).unwrap();
    }
}

/// P6: the creation stalls while it is only prepared, and a holder can finish it later (V3).
#[test]
fn stalled_creation_leaves_no_share_on_the_removed_nodes() {
    let mut cluster = Cluster::with_node_count(5);
    let added = add_nodes::<3>(&mut cluster);
    drop_messages(&mut cluster, |_, _, message| {
        matches!(message, Message::Deal(DealMessage::Prepared { .. }))
    });
    let request = cluster.create_key_request(Scheme::Ed25519);
    cluster.send_request(NodeId(1), request.clone());
    cluster.run_for(SECOND / 10);
    cluster.clear_frame_hook();
    let key_id = *cluster.get_disk(NodeId(1)).entries.keys().next().unwrap();
    let drained = [3, 4, 5].map(NodeId);
    assert_eq!(list_versions(&cluster, drained[0], key_id), [(1, Prepared)]);
    cluster.change_layout(&added, &drained);
    retire_when_permitted(&mut cluster, &drained);
    cluster.run_for(10 * SECOND);
    for node_id in drained {
        assert_eq!(list_versions(&cluster, node_id, key_id), []);
    }
    let key = cluster.execute_key_request(NodeId(1), request).unwrap();
    assert_eq!(key.record.key_id, key_id);
    cluster.sign_with_key(NodeId(1), &key).unwrap();
}

/// Publishes layout 2 with 5 new nodes, of which the last receives no dealing, and returns them.
fn prepare_partial_move(cluster: &mut Cluster, key_id: KeyId) -> [NodeId; 5] {
    let added = add_nodes::<5>(cluster);
    drop_messages(cluster, move |_, recipient, message| {
        recipient == added[4] && matches!(message, Message::Deal(_))
    });
    publish_layout(cluster, 2, &added);
    cluster.run_for(20 * SECOND);
    assert!(list_versions(cluster, added[0], key_id).contains(&(2, Prepared)));
    added
}

/// P3: any 3 prepared shares of the failed move interpolate to the private key.
#[test]
fn removed_nodes_keep_no_prepared_shares() {
    let (mut cluster, _, key_id, old_holders) = start_with_key(5);
    let added = prepare_partial_move(&mut cluster, key_id);
    publish_layout(&mut cluster, 3, &old_holders);
    retire_when_permitted(&mut cluster, &added);
    cluster.run_for(120 * SECOND);
    for node_id in added {
        assert_eq!(list_versions(&cluster, node_id, key_id), []);
    }
}

/// The move lacks the fifth share, and its layout is superseded, so it can never settle.
#[test]
fn partly_prepared_move_to_a_superseded_layout_does_not_delay_the_retirement() {
    let (mut cluster, key, key_id, old_holders) = start_with_key(5);
    let added = prepare_partial_move(&mut cluster, key_id);
    publish_layout(&mut cluster, 3, &old_holders);
    cluster.clear_frame_hook();
    assert!(cluster.run_until(15 * SECOND, can_retire), "the retirement is blocked after 15 s");
    for node_id in added {
        assert_eq!(list_versions(&cluster, node_id, key_id), []);
    }
    cluster.sign_with_key(old_holders[0], &key).unwrap();
}

/// L2: after a retirement, nobody asks the old holders whether the seed is unused.
#[test]
fn one_request_id_yields_one_key_across_a_retirement() {
    let mut cluster = Cluster::with_node_count(5);
    let request = cluster.create_key_request(Scheme::Ed25519);
    drop_messages(&mut cluster, |_, _, message| is_confirmation(message));
    cluster.execute_key_request(NodeId(1), request.clone()).unwrap_err();
    let key_id = *cluster.get_disk(NodeId(1)).entries.keys().next().unwrap();
    cluster.crash_node(NodeId(5));
    drop_messages(&mut cluster, |_, _, message| is_resharing_plan(message));
    let added = add_nodes::<5>(&mut cluster);
    publish_layout(&mut cluster, 2, &added);
    assert!(!cluster.run_until(30 * SECOND, can_retire));
    cluster.clear_frame_hook();
    retire_when_permitted(&mut cluster, &[]);
    let key = cluster.execute_key_request(added[0], request).unwrap();
    assert_eq!(key.record.key_id, key_id);
}

/// The sub-shares arrive after the recipients have reported that they hold nothing.
#[test]
fn no_version_is_stored_in_a_superseded_layout() {
    let (mut cluster, _, key_id, old_holders) = start_with_key(5);
    let added = add_nodes::<5>(&mut cluster);
    cluster.set_frame_hook(|_, _, frame| match frame.message {
        Message::Deal(DealMessage::SubShare { .. }) => Verdict::Hold,
        _ => Verdict::Deliver,
    });
    publish_layout(&mut cluster, 2, &added);
    cluster.wait_until("3 dealers have dealt", |cluster| cluster.count_held_frames() == 15);
    cluster.run_for(SECOND / 10);
    publish_layout(&mut cluster, 3, &old_holders);
    cluster.wait_until("nothing blocks the retirement", can_retire);
    cluster.release_held_frames();
    cluster.run_for(SECOND);
    for node_id in added {
        assert_eq!(list_versions(&cluster, node_id, key_id), []);
    }
}

/// A holder that lacked the version has reported a count of 0, and repairs it from holders that the
/// operators could not reach.
#[test]
fn version_of_a_superseded_layout_never_settles() {
    let (mut cluster, _, key_id, old_holders) = start_with_key(5);
    let added = add_nodes::<5>(&mut cluster);
    drop_messages(&mut cluster, |_, _, message| is_confirmation(message));
    publish_layout(&mut cluster, 2, &added);
    cluster.run_for(SECOND);
    let version = cluster.get_stored_entry(added[0], key_id).unwrap().versions[0].clone();
    assert_eq!(version.get_stage(), Committed);
    publish_layout(&mut cluster, 3, &old_holders);
    let answers = record_messages(&mut cluster, |_, _, message| get_step(message).cloned());
    let create_message = |step| SettleMessage { key_id, version: version.id, step };
    let certificate = version.certificate.clone().unwrap();
    cluster.inject_message(added[1], added[0], create_message(Step::Store(certificate)));
    cluster.run_for(SECOND / 100);
    let Some(Step::Stored(_, acknowledgement)) = answers.take().first().cloned() else {
        panic!("the holder did not acknowledge its commit")
    };
    cluster.inject_message(added[1], added[0], create_message(Step::Confirm([acknowledgement; 5])));
    cluster.run_for(SECOND / 100);
    assert!(matches!(answers.borrow()[..], [Step::Refused(_)]), "{answers:?}");
}

/// V3: the holders that know the stranded move also hold it, and could deal from it.
#[test]
fn holders_of_a_stranded_version_supersede_it_from_the_settled_one() {
    let (mut cluster, _, key_id, old_holders) = start_with_key(5);
    let (added, drained) = (cluster.add_node(), old_holders[4]);
    drop_messages(&mut cluster, |_, _, message| is_confirmation(message));
    cluster.change_layout(&[added], &[drained]);
    cluster.wait_until("the move is committed", |cluster| {
        list_versions(cluster, added, key_id) == [(2, Committed)]
    });
    cluster.change_layout(&[drained], &[added]);
    cluster.retire_old_layouts();
    drop_messages(&mut cluster, move |sender, _, message| {
        sender == drained && matches!(message, Message::Deal(DealMessage::Start(_)))
    });
    cluster.wait_until("the key has converged", |cluster| {
        crate::mixed_backups::has_converged(cluster, key_id)
    });
}

/// V3: the holders of the committed move were unreachable when its layout was retired.
#[test]
fn unsettled_version_in_a_retired_layout_is_superseded_from_the_settled_one() {
    let (mut cluster, key, key_id, old_holders) = start_with_key(5);
    let added = add_nodes::<5>(&mut cluster);
    drop_messages(&mut cluster, |_, _, message| is_confirmation(message));
    publish_layout(&mut cluster, 2, &added);
    cluster.run_for(SECOND);
    assert_eq!(list_versions(&cluster, added[0], key_id), [(2, Committed)]);
    publish_layout(&mut cluster, 3, &old_holders);
    cluster.retire_old_layouts();
    cluster.clear_frame_hook();
    cluster.wait_until("the move's shares are erased", |cluster| {
        added.iter().all(|node_id| list_versions(cluster, *node_id, key_id).is_empty())
    });
    cluster.sign_with_key(old_holders[0], &key).unwrap();
}

/// The write begins before the layout changes, and is durable only after the next sweep.
#[test]
fn count_includes_a_version_from_the_start_of_its_write() {
    let mut cluster = Cluster::with_node_count(5);
    let added = add_nodes::<5>(&mut cluster);
    cluster.set_disk_step_time(NodeId(5), SECOND);
    let request = cluster.create_key_request(Scheme::Ed25519);
    cluster.send_request(NodeId(1), request);
    cluster.run_for(SECOND / 10);
    publish_layout(&mut cluster, 2, &added);
    cluster.run_for(SECOND);
    assert!(cluster.get_disk(NodeId(5)).entries.is_empty());
    assert_eq!(get_awaiting_count(&cluster, NodeId(5)), Some(1));
    cluster.wait_until("the share is committed", |cluster| {
        assert_eq!(get_awaiting_count(cluster, NodeId(5)), Some(1));
        cluster.get_node(NodeId(5)).get_status().keys.held == 1
    });
}

/// Moves the key from the first 5 nodes to 5 new ones, of which 3 then lose their disks. `kept_count`
/// former holders have yet to erase their shares.
pub fn lose_new_holders(cluster: &mut Cluster, key_id: KeyId, kept_count: usize) {
    let (old_holders, added) = (cluster.get_holders(key_id), add_nodes::<5>(cluster));
    drop_messages(cluster, move |_, recipient, message| {
        old_holders[..kept_count].contains(&recipient) && matches!(message, Message::Reconcile(_))
    });
    cluster.change_layout(&added, &old_holders);
    cluster.run_for(8 * SECOND);
    added[..3].iter().for_each(|node_id| cluster.destroy_node(*node_id));
    cluster.clear_frame_hook();
    added[..3].iter().for_each(|node_id| cluster.replace_node(*node_id));
    cluster.run_for(60 * SECOND);
}

/// V1, L4: with one salvaged share, 2 old shares restore the key, so only the operators give them up.
#[test]
fn old_shares_of_a_key_that_is_lost_during_its_move_block_the_retirement_until_its_destruction() {
    for kept_count in 1..=3 {
        let (mut cluster, _, key_id, _) = start_with_key(5);
        lose_new_holders(&mut cluster, key_id, kept_count);
        let blockers = list_blockers(&cluster);
        assert_eq!(blockers.len(), kept_count % 3, "3 old shares must repeat the move");
        assert!(blockers.iter().all(|text| text.contains("unrecoverable")), "{blockers:?}");
        cluster.schedule_destruction(key_id);
        cluster.set_key_status(key_id, KeyStatus::Destroyed);
        cluster.wait_until("nothing blocks the retirement", can_retire);
    }
}

/// The drained node keeps its share, but the other holders confirm the move.
#[test]
fn drained_node_with_a_stalled_disk_permits_the_retirement() {
    let (mut cluster, _, key_id, [drained, ..]) = start_with_key(6);
    cluster.change_layout(&[], &[drained]);
    cluster.set_disk_step_time(drained, 3600 * SECOND);
    let has_retired = cluster.run_until(60 * SECOND, can_retire);
    let new_holders = cluster.get_holders(key_id);
    assert!(new_holders.iter().all(|holder| list_shares(&cluster, *holder, key_id).len() == 1));
    assert!(has_retired, "{:?}", list_blockers(&cluster));
}

#[test]
fn drained_node_with_a_cut_link_permits_the_retirement_only_after_the_move() {
    let (mut cluster, _, key_id, [drained, other, ..]) = start_with_key(6);
    cluster.publish_records(vec![cluster.get_cluster_state().propose_move_rate(0)]);
    cluster.change_layout(&[], &[drained]);
    cluster.block_direction(drained, other);
    cluster.block_direction(other, drained);
    assert!(!cluster.run_until(30 * SECOND, can_retire));
    cluster.publish_records(vec![cluster.get_cluster_state().propose_move_rate(50)]);
    let has_retired = cluster.run_until(60 * SECOND, can_retire);
    let new_holders = cluster.get_holders(key_id);
    assert!(new_holders.iter().all(|holder| list_shares(&cluster, *holder, key_id).len() == 1));
    assert_eq!(list_shares(&cluster, drained, key_id).len(), 1);
    assert!(has_retired, "{:?}", list_blockers(&cluster));
}

#[test]
fn blockers_name_the_cut_link_of_each_drained_node() {
    let (mut cluster, ..) = start_with_key(9);
    for _ in 0..30 {
        cluster.create_key(Scheme::Ed25519);
    }
    let drained_ids = [7, 8, 9].map(NodeId);
    cluster.publish_records(vec![cluster.get_cluster_state().propose_move_rate(0)]);
    cluster.change_layout(&[], &drained_ids);
    for node_id in drained_ids {
        cluster.block_direction(node_id, NodeId(1));
        cluster.block_direction(NodeId(1), node_id);
    }
    cluster.run_for(30 * SECOND);
    let blockers = list_blockers(&cluster);
    for node_id in drained_ids {
        let prefix = format!("node {node_id} holds");
        let blocker = blockers.iter().find(|blocker| blocker.starts_with(&prefix));
        assert!(blocker.is_some_and(|text| text.contains("no link to node 1")), "{blockers:?}");
    }
}

const WAITING_PERIOD: std::time::Duration = std::time::Duration::from_secs(200);

/// Moves and erases a key, restores `restored_count` former holders to before that, and drains them.
/// The certificate suspends their shares, which then await those nodes' own count of the period (T7).
fn drain_restored_holders_of_an_erased_key(restored_count: usize) -> (Cluster, KeyId) {
    let (mut cluster, key_id, restored) = restore_holders_of_an_erased_key(restored_count);
    cluster.change_layout(&[], &restored);
    assert_eq!(count_shares(&cluster, key_id), restored_count);
    (cluster, key_id)
}

fn restore_holders_of_an_erased_key(restored_count: usize) -> (Cluster, KeyId, Vec<NodeId>) {
    restore_holders_after_a_move(restored_count, |cluster, _| {
        let added = [(); 7].map(|()| cluster.add_node());
        cluster.change_layout(&added, &[]);
    })
}

/// `move_key` publishes the next layout, and gets the nodes that are restored afterwards.
fn restore_holders_after_a_move(
    restored_count: usize,
    move_key: impl FnOnce(&mut Cluster, &[NodeId]),
) -> (Cluster, KeyId, Vec<NodeId>) {
    let (mut cluster, key, key_id, former_holders) = start_with_key(5);
    cluster.wait_until_settled(&key);
    let restored = &former_holders[..restored_count];
    let backups = crate::mixed_backups::take_backups(&cluster, restored);
    move_key(&mut cluster, restored);
    cluster.wait_until("the key has moved", can_retire);
    cluster.retire_old_layouts();
    let schedule = cluster.propose_schedule(key_id, WAITING_PERIOD);
    assert!(cluster.publish_proposal(&schedule));
    cluster.run_for(WAITING_PERIOD + 20 * SECOND);
    cluster.set_key_status(key_id, KeyStatus::Destroyed);
    cluster.run_for(20 * SECOND);
    assert_eq!(count_shares(&cluster, key_id), 0);
    crate::mixed_backups::restore_disks(&mut cluster, &backups);
    (cluster, key_id, restored.to_vec())
}

fn count_shares(cluster: &Cluster, key_id: KeyId) -> usize {
    cluster.list_nodes().into_iter().map(|id| list_shares(cluster, id, key_id).len()).sum()
}

#[test]
fn retirement_removes_no_three_restored_shares_of_an_erased_key() {
    let (mut cluster, key_id) = drain_restored_holders_of_an_erased_key(3);
    assert!(cluster.run_until(WAITING_PERIOD + 60 * SECOND, can_retire));
    assert!(count_shares(&cluster, key_id) < 3, "the retirement removes 3 shares");
}

#[test]
fn successive_retirements_remove_no_three_restored_shares_of_an_erased_key() {
    let (mut cluster, key_id, restored) = restore_holders_of_an_erased_key(3);
    let mut removed_count = 0;
    for node_id in restored {
        cluster.change_layout(&[], &[node_id]);
        assert!(cluster.run_until(WAITING_PERIOD + 60 * SECOND, can_retire));
        removed_count += list_shares(&cluster, node_id, key_id).len();
        cluster.retire_old_layouts();
    }
    assert!(removed_count < 3, "the retirements remove 3 shares");
}

#[test]
fn restored_shares_of_an_erased_key_delay_no_retirement_of_another_node() {
    let (mut cluster, key_id, _) = restore_holders_of_an_erased_key(3);
    cluster.change_layout(&[], &[NodeId(12)]);
    assert!(cluster.run_until(20 * SECOND, can_retire), "{:?}", list_blockers(&cluster));
    assert_eq!(count_shares(&cluster, key_id), 3);
}

/// Restores 2 former holders of an erased key, and drains a third, which is dead and has no share.
fn drain_dead_holder_beside_two_restored_shares() -> (Cluster, NodeId) {
    let (mut cluster, key_id, restored) = restore_holders_of_an_erased_key(2);
    let dead = (1..=5).map(NodeId).find(|node_id| !restored.contains(node_id)).unwrap();
    cluster.run_for(10 * SECOND);
    cluster.destroy_node(dead);
    cluster.change_layout(&[], &[dead]);
    cluster.run_for(20 * SECOND);
    assert_eq!(count_shares(&cluster, key_id), 2);
    (cluster, dead)
}

#[test]
#[should_panic(expected = "known issue: two restored shares delay the removal of a dead node")]
fn two_restored_shares_of_an_erased_key_delay_no_retirement_of_a_dead_holder() {
    let (cluster, _) = drain_dead_holder_beside_two_restored_shares();
    assert!(
        can_retire(&cluster),
        "known issue: two restored shares delay the removal of a dead node"
    );
}

#[test]
fn refusal_beside_restored_shares_names_their_waiting_period() {
    let (mut cluster, dead) = drain_dead_holder_beside_two_restored_shares();
    let blockers = list_blockers(&cluster);
    assert!(blockers.iter().all(|text| text.contains("key's waiting period")), "{blockers:?}");
    assert_eq!(list_blockers_without(&cluster, &[dead]), [""; 0]);
    assert!(cluster.run_until(WAITING_PERIOD, can_retire), "{:?}", list_blockers(&cluster));
}

#[test]
#[should_panic(expected = "known issue: a retirement removes 3 shares in two cells")]
fn retirement_removes_no_three_restored_shares_in_two_cells() {
    let publish_cells = |cluster: &mut Cluster, added: [&[NodeId]; 2]| {
        let cells =
            (0..).zip([6..12, 12..18].into_iter().zip(added)).map(|(cell_id, (kept, added))| {
                let mut node_ids = Vec::from_iter(kept.map(NodeId).chain(added.iter().copied()));
                node_ids.sort();
                Cell::new(
                    cell_id,
                    node_ids.into_iter().map(|id| cluster.create_member(id)).collect(),
                )
            });
        let number = cluster.get_cluster_state().get_newest_layout().unwrap().get_id().number + 1;
        cluster.publish_records(vec![Record::Layout(Layout { number, cells: cells.collect() })]);
    };
    let (mut cluster, key_id, _) = restore_holders_after_a_move(3, |cluster, restored| {
        assert_eq!([(); 12].map(|()| cluster.add_node())[11], NodeId(17));
        publish_cells(cluster, [&restored[..2], &restored[2..]]);
    });
    cluster.run_for(10 * SECOND);
    assert_eq!(count_shares(&cluster, key_id), 3);
    publish_cells(&mut cluster, [&[], &[]]);
    assert!(cluster.run_until(WAITING_PERIOD + 60 * SECOND, can_retire));
    assert!(
        count_shares(&cluster, key_id) < 3,
        "known issue: a retirement removes 3 shares in two cells"
    );
}

#[test]
fn two_restored_shares_of_an_erased_key_delay_no_retirement() {
    let (mut cluster, key_id) = drain_restored_holders_of_an_erased_key(2);
    assert!(cluster.run_until(20 * SECOND, can_retire), "{:?}", list_blockers(&cluster));
    assert_eq!(count_shares(&cluster, key_id), 2);
}
