//! I4: a named key of a retired layout needs a row, an entry or the operators' approval.

use keymend_crypto::identity::Signature;
use keymend_crypto::{Quorum, Scheme, SecretScalar};
use keymend_protocol::api::{BlockReason, ErrorCode, KeyState, Operation, Response};
use keymend_protocol::cluster::KeyStatus;
use keymend_protocol::key::{
    Certificate, CertifiedRecord, Endorsement, KeyAttributes, KeyEntry, KeyName, KeyRecord,
};
use keymend_protocol::message::Message;
use keymend_protocol::reconcile::ReconcileMessage;
use keymend_protocol::repair::{Contribution, RangeBody, RepairMessage, RepairTarget};
use keymend_protocol::{KeyId, NodeId};
use keymend_sim::{Cluster, ClusterOptions, Verdict};

use crate::mixed_backups::{has_converged, restore_disks, take_backups};
use crate::names::{build_creation, build_read, create_named_key, execute_operation};
use crate::regressions::swap_cells;
use crate::retirement::can_retire;
use crate::support::*;

/// The adversary has 3 of a name's holders in a retired layout, and the incarnation keys of all 5.
/// It certifies a key of its own under that name. Returns the ID of that key.
fn forge_named_key(cluster: &mut Cluster) -> KeyId {
    forge_before_change(cluster, swap_cells)
}

fn forge_before_change(cluster: &mut Cluster, change_layout: impl FnOnce(&mut Cluster)) -> KeyId {
    let foreign = cluster.create_key(Scheme::Ed25519);
    cluster.wait_until_settled(&foreign);
    let state = cluster.get_cluster_state().clone();
    let mut record = KeyRecord::clone(&foreign.record);
    let Operation::GetNamedKey { name, .. } = build_read() else { unreachable!() };
    record.descriptor.attributes = Some(KeyAttributes::from_name(name).into());
    record.origin = record.descriptor.derive_seed().unwrap();
    record.key_id = record.descriptor.compute_key_id(state.get_cluster_id(), record.origin);
    record.holders = cluster.get_holders(record.key_id);
    let (id, claim) = (record.compute_version_id(), foreign.certificate.claim);
    let endorsements = record.holders.map(|holder| Endorsement {
        incarnation: state.get_current_incarnation(holder).unwrap().1,
        signature: (cluster.snapshot_disk(holder).identity)
            .sign_message(&claim.get_signed_message(&id.digest)),
    });
    for holder in &record.holders[3..] {
        cluster.replace_node(*holder);
        cluster.wait_until_ready();
    }
    let sources = foreign.record.holders.map(|holder| cluster.snapshot_disk(holder));
    change_layout(cluster);
    cluster.run_for(10 * SECOND);
    cluster.retire_old_layouts();
    for (holder, source) in record.holders.iter().zip(sources).take(3) {
        let mut entry = KeyEntry::clone(&source.entries[&foreign.record.key_id]);
        let held = &mut entry.versions[0];
        (held.id, held.record) = (id, record.clone().into());
        held.certificate = Some(Certificate { claim, endorsements }.into());
        let mut disk = cluster.snapshot_disk(*holder);
        disk.entries.insert(record.key_id, entry.into());
        cluster.restore_disk(*holder, &disk);
    }
    record.key_id
}

fn start_two_cells(node_count: u32) -> Cluster {
    Cluster::start(ClusterOptions { node_count, cell_count: 2, ..Default::default() })
}

#[track_caller]
fn assert_key_is_not_stored(cluster: &Cluster, key_id: KeyId) {
    for holder in cluster.get_holders(key_id) {
        assert!(!cluster.get_disk(holder).entries.contains_key(&key_id), "node_id {holder}");
        assert_eq!(cluster.find_row(holder, key_id), None, "node_id {holder}");
    }
}

fn list_unresolved_keys(cluster: &mut Cluster) -> Vec<KeyId> {
    let (mut key_ids, mut next_cursor) = (Vec::new(), Some(Default::default()));
    while let Some(cursor) = next_cursor {
        let request =
            cluster.create_request(Operation::ListKeys { namespace: None, cursor, limit: 10 });
        let Ok(Response::KeyPage(page)) = cluster.execute_request(NodeId(1), request) else {
            panic!("expected a page")
        };
        assert!(page.keys.iter().all(|key| key.record.descriptor.get_name().is_none()));
        key_ids.extend(page.unresolved_key_ids);
        next_cursor = page.next_cursor;
    }
    key_ids
}

#[test]
fn former_holders_attach_no_foreign_key_to_a_name() {
    let mut cluster = start_two_cells(10);
    let key_id = forge_named_key(&mut cluster);
    cluster.run_for(30 * SECOND);
    assert_key_is_not_stored(&cluster, key_id);
    for node_id in cluster.get_holders(key_id) {
        let result = execute_operation(&mut cluster, node_id, build_read());
        assert_eq!(get_error_code(result), Some(ErrorCode::Unavailable));
    }
    // A restriction is no approval.
    cluster.set_key_status(key_id, KeyStatus::Disabled);
    cluster.run_for(30 * SECOND);
    assert_key_is_not_stored(&cluster, key_id);
}

/// The new holders get only the dealing, so none has a task for the key.
#[test]
fn recipients_refuse_the_move_of_a_foreign_key() {
    let mut cluster = start_two_cells(10);
    let key_id = forge_named_key(&mut cluster);
    drop_messages(&mut cluster, |sender, recipient, message| {
        (sender.0 <= 5) != (recipient.0 <= 5) && matches!(message, Message::Reconcile(_))
    });
    cluster.run_for(60 * SECOND);
    assert_key_is_not_stored(&cluster, key_id);
}

/// The adversary withdraws a share, so that the key could pass for a lost one.
#[test]
fn foreign_key_with_two_shares_gets_no_row() {
    let mut cluster = start_two_cells(10);
    let key_id = forge_named_key(&mut cluster);
    cluster.run_for(10 * SECOND);
    let has_entry = |node_id: &NodeId| cluster.get_disk(*node_id).entries.contains_key(&key_id);
    let corrupt = cluster.list_nodes().into_iter().find(has_entry).unwrap();
    let mut disk = cluster.snapshot_disk(corrupt);
    disk.entries.remove(&key_id);
    cluster.restore_disk(corrupt, &disk);
    cluster.run_for(30 * SECOND);
    assert_key_is_not_stored(&cluster, key_id);
    let holder = cluster.get_holders(key_id)[0];
    let result = execute_operation(&mut cluster, holder, build_read());
    assert_eq!(get_error_code(result), Some(ErrorCode::Unavailable));
}

/// The 2 honest holders of the forged record still hold its name, and find the key unrecoverable.
#[test]
fn unrecoverable_foreign_key_gets_no_row() {
    let mut cluster = Cluster::with_node_count(5);
    let key_id = forge_before_change(&mut cluster, |cluster| {
        let added = [(); 3].map(|()| cluster.add_node());
        cluster.change_layout(&added, &[1, 2, 3].map(NodeId));
    });
    cluster.run_for(10 * SECOND);
    let mut disk = cluster.snapshot_disk(NodeId(1));
    disk.entries.remove(&key_id);
    cluster.restore_disk(NodeId(1), &disk);
    cluster.run_for(30 * SECOND);
    for holder in [4, 5].map(NodeId) {
        assert_eq!(get_key_state(&cluster, holder, key_id), KeyState::Unrecoverable);
    }
    assert_key_is_not_stored(&cluster, key_id);
}

/// Moves a named key to the other cell, retires its layout, and restores the nodes that `is_restored`
/// selects, given the key's former and present holders, to before the move.
fn restore_named_key(
    cluster: &mut Cluster,
    is_restored: impl Fn(&[NodeId], NodeId) -> bool,
) -> CertifiedRecord {
    let key = create_named_key(cluster);
    cluster.run_for(5 * SECOND);
    let mut backups = take_backups(cluster, &cluster.list_nodes());
    swap_cells(cluster);
    cluster.wait_until("nothing blocks the retirement", can_retire);
    cluster.retire_old_layouts();
    cluster.run_for(5 * SECOND);
    let holders = [key.record.holders, cluster.get_holders(key.record.key_id)].concat();
    backups.retain(|(node_id, _)| is_restored(&holders, *node_id));
    backups.iter_mut().for_each(|(_, backup)| backup.changes = cluster.list_changes());
    restore_disks(cluster, &backups);
    key
}

#[track_caller]
fn assert_name_is_resolved(cluster: &mut Cluster, key_id: KeyId) {
    cluster.wait_until("the key has converged", |cluster| has_converged(cluster, key_id));
    cluster.run_for(5 * SECOND);
    let key = execute_operation(cluster, NodeId(1), build_read()).unwrap();
    assert_eq!(key.record.key_id, key_id);
}

#[test]
fn restored_key_with_a_row_moves_again() {
    let mut cluster = start_two_cells(24);
    let key = restore_named_key(&mut cluster, |holders, node_id| holders.contains(&node_id));
    assert_name_is_resolved(&mut cluster, key.record.key_id);
}

/// The row of a retired layout opens a task only on the holders in the oldest active one.
#[test]
fn restored_key_with_a_row_moves_to_a_holder_that_only_the_newest_layout_has() {
    restore_key_beside_a_later_layout(true);
}

#[test]
fn restored_key_with_a_row_moves_to_a_holder_without_a_round() {
    restore_key_beside_a_later_layout(false);
}

fn restore_key_beside_a_later_layout(can_query: bool) {
    let mut cluster = Cluster::with_node_count(9);
    let key = create_named_key(&mut cluster);
    let (key_id, former_holders) = (key.record.key_id, key.record.holders);
    cluster.run_for(5 * SECOND);
    let mut backups = take_backups(&cluster, &cluster.list_nodes());
    cluster.change_layout(&[], &former_holders[..1]);
    cluster.wait_until("nothing blocks the retirement", can_retire);
    cluster.retire_old_layouts();
    cluster.run_for(5 * SECOND);
    let oldest_holders = cluster.get_holders(key_id);
    cluster.change_layout(&[], &former_holders[1..2]);
    let mut holders = cluster.get_holders(key_id).into_iter();
    let new_holder = holders.find(|holder| !oldest_holders.contains(holder)).unwrap();
    // That holder then answers queries, and learns of the key only from the dealing.
    drop_messages(&mut cluster, move |_, recipient, message| {
        let is_query = matches!(message, Message::Reconcile(ReconcileMessage::Query { .. }));
        !can_query
            && recipient == new_holder
            && matches!(message, Message::Reconcile(_))
            && !is_query
    });
    backups.retain(|(node_id, _)| *node_id != former_holders[0]);
    backups.iter_mut().for_each(|(_, backup)| backup.changes = cluster.list_changes());
    restore_disks(&mut cluster, &backups);
    cluster.wait_until("the new holder has a share", |cluster| {
        !list_shares(cluster, new_holder, key_id).is_empty()
    });
    cluster.clear_frame_hook();
    cluster.wait_until("the key has converged", |cluster| has_converged(cluster, key_id));
    let key = execute_operation(&mut cluster, former_holders[2], build_read()).unwrap();
    assert_eq!(key.record.key_id, key_id);
}

/// The nodes of the key's new cell have the same disks as beside a forgery.
#[test]
fn restored_key_without_a_row_signs_and_keeps_its_name_until_the_operators_enable_it() {
    let mut cluster = start_two_cells(10);
    let key = restore_named_key(&mut cluster, |_, _| true);
    let key_id = key.record.key_id;
    cluster.run_for(30 * SECOND);
    for node_id in cluster.list_nodes() {
        cluster.sign_with_key(node_id, &key).unwrap();
        assert_eq!(cluster.get_key(node_id, key_id).unwrap().record, key.record);
    }
    for holder in cluster.get_holders(key_id) {
        let expected = KeyState::Blocked(BlockReason::KeyUnattested);
        assert_eq!(get_key_state(&cluster, holder, key_id), expected);
        let result = execute_operation(&mut cluster, holder, build_creation(Scheme::Ed25519));
        assert_eq!(get_error_code(result), Some(ErrorCode::Unavailable));
    }
    assert_eq!(list_unresolved_keys(&mut cluster), [key_id]);
    cluster.set_key_status(key_id, KeyStatus::Enabled);
    assert_name_is_resolved(&mut cluster, key_id);
}

/// R5: 3 holders of a name in the first layout, which never had its key, answer the range requests of
/// a replacement with a key of their own. Returns whether the replacement stores that.
fn offer_invented_key(is_retired: bool, has_valid_signatures: bool) -> bool {
    let mut cluster = Cluster::with_node_count(5);
    let old = cluster.get_cluster_state().get_newest_layout().unwrap().clone();
    let added = [(); 7].map(|()| cluster.add_node());
    cluster.change_layout(&added, &[]);
    cluster.run_for(10 * SECOND);
    if is_retired {
        cluster.retire_old_layouts();
        cluster.run_for(10 * SECOND);
    }
    let namespace = "default".parse().unwrap();
    let mut names = (0..).map(|number| format!("customer/{number}").parse::<KeyName>().unwrap());
    let has_one_old_holder = |name: &KeyName| {
        let holders = cluster.get_holders(KeyId::new(name.derive_seed(namespace), [0; 24]));
        holders.iter().filter(|holder| !added.contains(holder)).count() == 1
    };
    let name = names.find(has_one_old_holder).unwrap();
    let creation =
        Operation::CreateNamedKey { namespace, scheme: Scheme::Ed25519, name: name.clone() };
    let request = cluster.create_request(creation);
    let key = cluster.execute_key_request(NodeId(1), request).unwrap();
    cluster.wait_until_settled(&key);
    cluster.run_for(5 * SECOND);
    let victim = *key.record.holders.iter().find(|holder| !added.contains(holder)).unwrap();

    let mut other = Cluster::start(ClusterOptions { seed: 7, ..Default::default() });
    let foreign = other.create_key(Scheme::Ed25519);
    other.wait_until_settled(&foreign);
    let (state, mut record) = (cluster.get_cluster_state(), KeyRecord::clone(&foreign.record));
    record.descriptor.attributes = Some(KeyAttributes::from_name(name).into());
    (record.descriptor.creation_layout, record.layout) = (old.get_id(), old.get_id());
    record.origin = record.descriptor.derive_seed().unwrap();
    record.key_id = record.descriptor.compute_key_id(state.get_cluster_id(), record.origin);
    record.holders = old.select_holders(record.origin);
    let (key_id, digest) = (record.key_id, record.compute_version_id().digest);
    let index = record.find_index(victim).unwrap();
    let share = list_shares(&other, foreign.record.get_holder(index), foreign.record.key_id)[0];
    let helpers = Quorum::ALL.into_iter().find(|set| !set.contains(index)).unwrap();
    let (corrupt, claim) = (record.get_members(helpers), foreign.certificate.claim);
    let endorsements = record.holders.map(|holder| Endorsement {
        incarnation: state.get_current_incarnation(holder).unwrap().1,
        signature: match has_valid_signatures {
            true => {
                cluster.get_incarnation_key(holder).sign_message(&claim.get_signed_message(&digest))
            }
            false => Signature([0; 64]),
        },
    });
    let certificate = Certificate { claim, endorsements }.into();
    let certified = CertifiedRecord { record: record.into(), certificate };
    let offer_count = std::rc::Rc::new(std::cell::Cell::new(0));
    let counter = offer_count.clone();
    cluster.set_frame_hook(move |sender, recipient, frame| {
        match &mut frame.message {
            _ if recipient != victim || !corrupt.contains(&sender) => {}
            Message::Repair(RepairMessage::Count(count)) => *count = Some(1),
            Message::Repair(RepairMessage::RangeResponse(response)) => {
                let value = if sender == corrupt[0] { share } else { [0; 32] };
                let contribution = Contribution {
                    value: SecretScalar::from_bytes(value),
                    seed_ids: [0; 2],
                    certificate_hash: certified.certificate.compute_hash(),
                    certified: Some(certified.clone()),
                };
                let target = RepairTarget { key_id, digest, helpers };
                response.body = RangeBody::from_items(&[(target, contribution)]);
                counter.set(counter.get() + 1);
            }
            _ => {}
        }
        Verdict::Deliver
    });
    cluster.replace_node(victim);
    cluster.run_for(3 * SECOND);
    cluster.clear_frame_hook();
    cluster.run_for(60 * SECOND);
    assert!(offer_count.get() >= 3);
    assert_eq!(list_shares(&cluster, victim, key.record.key_id).len(), 1);
    cluster.get_disk(victim).entries.contains_key(&key_id)
}

#[test]
fn range_repair_installs_no_unsigned_key_of_an_earlier_layout() {
    assert_eq!([true, false].map(|is_retired| offer_invented_key(is_retired, false)), [false; 2]);
}

#[test]
fn range_repair_installs_no_key_that_only_a_retired_layout_certifies() {
    assert!(!offer_invented_key(true, true));
}
