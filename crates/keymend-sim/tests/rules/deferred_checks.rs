//! R7, D1: a node that has deferred the checks of its loaded shares.

use std::sync::Arc;

use keymend_crypto::{Scheme, SecretScalar, defer_share_check};
use keymend_protocol::api::{ErrorCode, InspectFilter, Operation, Response};
use keymend_protocol::key::{CertifiedRecord, HeldVersion};
use keymend_protocol::transfer::TransferStep;
use keymend_protocol::{KeyId, Limits, NodeId};
use keymend_sim::{Cluster, ClusterOptions, Disk};

use crate::support::*;

const NODE_ID: NodeId = NodeId(1);

/// Returns 5 nodes that check one key per job, their keys in ascending order, and node 1's disk.
fn start_with_keys() -> (Cluster, Vec<CertifiedRecord>, Disk) {
    let limits = Limits { swept_keys_per_slice: 1, ..Limits::default() };
    let mut cluster =
        Cluster::start(ClusterOptions { node_count: 5, limits, ..Default::default() });
    let mut keys = Vec::from_iter((0..200).map(|_| cluster.create_key(Scheme::Ed25519)));
    keys.sort_by_key(|key| key.record.key_id);
    cluster.run_for(5 * SECOND);
    let disk = Disk { defers_share_checks: true, ..cluster.snapshot_disk(NODE_ID) };
    (cluster, keys, disk)
}

/// Stores `secret` as an intact record whose check is pending.
fn replace_secret(disk: &mut Disk, key_id: KeyId, secret: SecretScalar) {
    let version = &mut Arc::make_mut(disk.entries.get_mut(&key_id).unwrap()).versions[0];
    let (curve, index) = (version.share.get_curve(), version.share.get_index());
    version.share = defer_share_check(curve, version.record.clone(), index, secret).into();
}

#[test]
fn node_signs_before_all_shares_are_checked_and_completes_afterwards() {
    let (mut cluster, keys, disk) = start_with_keys();
    cluster.restore_disk(NODE_ID, &disk);
    cluster.set_job_time(NODE_ID, SECOND / 10);
    cluster.run_for(4 * SECOND);
    [4, 5].into_iter().for_each(|id| cluster.crash_node(NodeId(id)));
    cluster.sign_with_key(NODE_ID, &keys[199]).unwrap();
    let recovery = get_recovery(&cluster, NODE_ID);
    assert!(!recovery.is_complete && !recovery.has_settled_shares);
    cluster.wait_until("node 1 is complete", |cluster| get_recovery(cluster, NODE_ID).is_complete);
}

#[test]
fn invalid_share_stops_the_node_before_it_completes_and_is_kept() {
    let (mut cluster, keys, mut disk) = start_with_keys();
    let key_id = keys[199].record.key_id;
    let secret = disk.entries[&keys[0].record.key_id].versions[0].share.expose_secret().clone();
    replace_secret(&mut disk, key_id, secret.clone());
    cluster.restore_disk(NODE_ID, &disk);
    cluster.set_job_time(NODE_ID, SECOND / 10);
    cluster.wait_until("node 1 has stopped", |cluster| {
        !cluster.is_running(NODE_ID) || {
            assert!(!get_recovery(cluster, NODE_ID).is_complete);
            false
        }
    });
    let stored = &cluster.get_disk(NODE_ID).entries[&key_id].versions[0];
    assert_eq!(*stored.share.expose_stored_secret(), secret);
}

/// V1: a key has moved from node 5 to node 6. After restores, the nodes 1, 2 and 5 have the old version.
/// Node 1 has also prepared the new one, whose only other valid share is on node 3.
#[test]
fn invalid_share_with_a_pending_check_authorizes_no_erasure() {
    let (mut cluster, keys, _) = start_with_keys();
    let key_id = keys[199].record.key_id;
    let restored_ids = [1, 2, 5].map(NodeId);
    let mut entries = restored_ids.map(|id| cluster.get_disk(id).entries[&key_id].clone());
    let old_digest = entries[0].versions[0].id.digest;
    let added_id = cluster.add_node();
    cluster.change_layout(&[added_id], &[NodeId(5)]);
    cluster.run_for(60 * SECOND);
    let moved = cluster.get_disk(NODE_ID).entries[&key_id].versions[0].clone();
    assert!(moved.record.holders.contains(&added_id));
    Arc::make_mut(&mut entries[0]).versions.push(HeldVersion { certificate: None, ..moved });

    [1, 2, 4, 5].into_iter().for_each(|id| cluster.crash_node(NodeId(id)));
    let mut disk = Disk { defers_share_checks: true, ..cluster.snapshot_disk(added_id) };
    replace_secret(&mut disk, key_id, SecretScalar::from_bytes([1; 32]));
    cluster.restore_disk(added_id, &disk);
    cluster.set_job_time(added_id, SECOND / 10);
    for (node_id, entry) in restored_ids.into_iter().zip(entries) {
        let mut disk = cluster.snapshot_disk(node_id);
        disk.entries.insert(key_id, entry);
        cluster.restore_disk(node_id, &disk);
    }
    cluster.wait_until("node 6 has stopped", |cluster| !cluster.is_running(added_id));
    for node_id in restored_ids {
        let entry = &cluster.get_disk(node_id).entries[&key_id];
        assert!(entry.find_version(&old_digest).is_some(), "node_id {node_id} erased its share");
    }
}

/// T8: the guard of a fencing counts each share that an inspection shows.
#[test]
fn guard_gets_no_inspection_before_all_shares_are_checked() {
    let (mut cluster, _, disk) = start_with_keys();
    cluster.restore_disk(NODE_ID, &disk);
    cluster.set_job_time(NODE_ID, SECOND / 10);
    cluster.run_for(4 * SECOND);
    let inspect_keys = |cluster: &mut Cluster| {
        [InspectFilter::All, InspectFilter::FewSharesWithout(vec![NodeId(2)])].map(|filter| {
            let cursor = Default::default();
            let operation = Operation::InspectKeys { filter, cursor, limit: 1000, salt: None };
            let request = cluster.create_request(operation);
            get_error_code(cluster.execute_request(NODE_ID, request))
        })
    };
    assert_eq!(inspect_keys(&mut cluster), [Some(ErrorCode::Unavailable); 2]);
    cluster.wait_until("node 1 is complete", |cluster| get_recovery(cluster, NODE_ID).is_complete);
    assert_eq!(inspect_keys(&mut cluster), [None; 2]);
}

/// The checks of 200 shares take 100 s here, like those of a million on starved cores.
#[test]
#[should_panic(expected = "known issue: a guard waits for the checks of all shares")]
fn guard_gets_an_inspection_within_ten_seconds_of_a_restart_on_starved_cores() {
    let (mut cluster, _, disk) = start_with_keys();
    cluster.restore_disk(NODE_ID, &disk);
    cluster.set_job_time(NODE_ID, SECOND / 2);
    let is_inspected = |cluster: &mut Cluster| {
        let (filter, cursor) =
            (InspectFilter::FewSharesWithout(vec![NodeId(2)]), Default::default());
        let request = cluster.create_request(Operation::InspectKeys {
            filter,
            cursor,
            limit: 1000,
            salt: None,
        });
        cluster.execute_request(NODE_ID, request).is_ok()
    };
    cluster.run_for(10 * SECOND);
    let is_timely = is_inspected(&mut cluster);
    cluster.run_for(120 * SECOND);
    assert!(is_inspected(&mut cluster));
    assert!(is_timely, "known issue: a guard waits for the checks of all shares");
}

/// The request precedes the check of the share.
#[test]
fn use_of_an_invalid_share_fails_and_the_node_stops_as_usual() {
    let (mut cluster, keys, mut disk) = start_with_keys();
    let (key_id, digest) = (keys[199].record.key_id, keys[199].record.compute_version_id().digest);
    replace_secret(&mut disk, key_id, SecretScalar::from_bytes([1; 32]));
    let proof = TransferStep::ProveShares([0; 16], vec![(key_id, digest)]);
    for operation in [
        Operation::RefreshKey(key_id),
        Operation::InspectKeys {
            filter: InspectFilter::Report,
            cursor: key_id.0.to_vec().into(),
            limit: 1,
            salt: None,
        },
        Operation::Transfer {
            namespace: keys[199].record.descriptor.namespace,
            step: proof.into(),
        },
    ] {
        cluster.restore_disk(NODE_ID, &disk);
        cluster.set_job_time(NODE_ID, SECOND / 10);
        cluster.run_for(3 * SECOND);
        let request = cluster.create_request(operation);
        match cluster.execute_request(NODE_ID, request) {
            Ok(Response::Inspection(page)) => {
                let body = page.report_part.unwrap().body;
                assert!(body.contains(r#""held_keys":[]"#) && body.contains("pending"), "{body}");
            }
            Ok(Response::Transfer(output)) => panic!("expected an error, got {output:?}"),
            // Another attempt of the refresh can have other dealers.
            Ok(_) => {}
            Err(error) => assert!(error.code.is_retryable(), "{error}"),
        }
        cluster.wait_until("node 1 has stopped", |cluster| !cluster.is_running(NODE_ID));
    }
}
