//! I4: one name, one key.

use std::sync::Arc;

use keymend_crypto::Scheme;
use keymend_protocol::api::{ErrorCode, Operation, RequestError, Response};
use keymend_protocol::cluster::Permission;
use keymend_protocol::key::{Certificate, CertifiedRecord, KeyName, KeyRecord};
use keymend_protocol::message::Message;
use keymend_protocol::route::{Answer, RouteMessage};
use keymend_protocol::{Namespace, NodeId};
use keymend_sim::{Cluster, ClusterOptions};

use crate::imports::{enroll_client, import_key, is_prepared, open_and_deal};
use crate::regressions::swap_cells;
use crate::support::*;

fn get_name() -> (Namespace, KeyName) {
    ("default".parse().unwrap(), "customer/42".parse().unwrap())
}

pub fn build_creation(scheme: Scheme) -> Operation {
    let (namespace, name) = get_name();
    Operation::CreateNamedKey { namespace, scheme, name }
}

pub fn build_read() -> Operation {
    let (namespace, name) = get_name();
    Operation::GetNamedKey { namespace, name }
}

pub fn execute_operation(
    cluster: &mut Cluster,
    node_id: NodeId,
    operation: Operation,
) -> Result<CertifiedRecord, RequestError> {
    let request = cluster.create_request(operation);
    cluster.execute_key_request(node_id, request)
}

pub fn create_named_key(cluster: &mut Cluster) -> CertifiedRecord {
    let key = execute_operation(cluster, NodeId(1), build_creation(Scheme::Ed25519)).unwrap();
    cluster.wait_until_settled(&key);
    key
}

#[test]
fn name_gives_one_key_across_clients_lost_holders_and_layouts() {
    let mut cluster = Cluster::with_node_count(7);
    let result = execute_operation(&mut cluster, NodeId(1), build_read());
    assert_eq!(get_error_code(result), Some(ErrorCode::KeyNotFound));
    let key = create_named_key(&mut cluster);
    let (key_id, holders) = (key.record.key_id, key.record.holders);
    let client = enroll_client(&mut cluster, "default", &[Permission::Create]);
    let request = cluster.create_batch(&client, vec![build_creation(Scheme::Ed25519)]).remove(0);
    assert_eq!(cluster.execute_key_request(NodeId(2), request).unwrap().record, key.record);
    let result = execute_operation(&mut cluster, NodeId(1), build_creation(Scheme::Bip340));
    assert_eq!(get_error_code(result), Some(ErrorCode::CreationConflict));
    let check_reads = |cluster: &mut Cluster| {
        for node_id in cluster.list_running_nodes() {
            assert_eq!(
                execute_operation(cluster, node_id, build_read()).unwrap().record.key_id,
                key_id
            );
        }
    };
    holders[..2].iter().for_each(|holder| cluster.destroy_node(*holder));
    check_reads(&mut cluster);
    holders[..2].iter().for_each(|holder| cluster.replace_node(*holder));
    cluster.wait_until_ready();
    cluster.change_layout(&[], &[holders[4]]);
    check_reads(&mut cluster);
    cluster.wait_until("the key has moved", |cluster| {
        list_shares(cluster, holders[4], key_id).is_empty()
    });
    check_reads(&mut cluster);
    assert_eq!(create_named_key(&mut cluster).record.key_id, key_id);
}

#[test]
fn existence_of_a_name_needs_the_permission_to_read() {
    let mut cluster = Cluster::with_node_count(6);
    let client = enroll_client(&mut cluster, "other", &[Permission::Read]);
    let request = cluster.create_batch(&client, vec![build_read()]).remove(0);
    assert_eq!(
        get_error_code(cluster.execute_request(NodeId(1), request)),
        Some(ErrorCode::PermissionDenied)
    );
}

#[test]
fn creation_returns_the_imported_key_of_its_name() {
    let mut cluster = Cluster::with_node_count(6);
    let source = cluster.create_key_source(Scheme::Ed25519, Some(get_name().1));
    cluster.approve_import(&source);
    let arguments = open_and_deal(&mut cluster, &source);
    let imported = import_key(&mut cluster, &arguments).unwrap();
    assert_eq!(create_named_key(&mut cluster).record, imported.record);
}

#[test]
fn import_cannot_take_the_name_of_a_key_that_has_not_moved_yet() {
    let mut cluster = Cluster::start(ClusterOptions {
        node_count: 12,
        cell_count: 2,
        ..ClusterOptions::default()
    });
    let key = create_named_key(&mut cluster);
    cluster.publish_records(vec![cluster.get_cluster_state().propose_move_rate(0)]);
    swap_cells(&mut cluster);
    cluster.run_for(10 * SECOND);
    let holders = cluster.get_holders(key.record.key_id);
    assert!(
        holders.iter().all(|holder| cluster.get_stored_entry(*holder, key.record.key_id).is_none())
    );
    let source = cluster.create_key_source(Scheme::Ed25519, Some(get_name().1));
    cluster.approve_import(&source);
    let arguments = open_and_deal(&mut cluster, &source);
    assert!(!is_prepared(&mut cluster, &arguments));
    assert_eq!(
        execute_operation(&mut cluster, holders[0], build_read()).unwrap().record,
        key.record
    );
}

/// P8: the stolen keys of 5 fenced incarnations certify a second key, which 2 corrupt holders return.
#[test]
fn entry_node_returns_only_the_key_for_which_three_current_holders_vouch() {
    let mut cluster = Cluster::with_node_count(6);
    let key = create_named_key(&mut cluster);
    let (mut record, mut certificate) =
        (KeyRecord::clone(&key.record), Certificate::clone(&key.certificate));
    record.descriptor.chain_code = [0; 32];
    record.key_id = record
        .descriptor
        .compute_key_id(cluster.get_cluster_state().get_cluster_id(), record.origin);
    let (message, holders) =
        (certificate.claim.get_signed_message(&record.compute_version_id().digest), record.holders);
    for (endorsement, holder) in certificate.endorsements.iter_mut().zip(holders) {
        endorsement.signature = cluster.get_incarnation_key(holder).sign_message(&message);
        cluster.replace_node(holder);
        cluster.wait_until_settled(&key);
        cluster.wait_until_ready();
    }
    let forged = CertifiedRecord { record: Arc::new(record), certificate: Arc::new(certificate) };
    forged.verify(cluster.get_cluster_state()).unwrap();
    let forgeries = record_messages(&mut cluster, move |sender, _, message| match message {
        Message::Route(RouteMessage::Answer {
            answer: Answer::Served(Ok(Response::Key(key))),
            ..
        }) if holders[..2].contains(&sender) => {
            key.certified = forged.clone();
            Some(())
        }
        _ => None,
    });
    let entry_node = find_outsider(&cluster, &holders);
    for _ in 0..20 {
        assert_eq!(
            execute_operation(&mut cluster, entry_node, build_read()).unwrap().record,
            key.record
        );
    }
    assert!(!forgeries.borrow().is_empty());
}
