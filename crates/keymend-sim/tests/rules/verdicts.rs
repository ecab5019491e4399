//! S7: a key without a verdict is named in a listing, and a read returns no superseded version.

use keymend_crypto::Scheme;
use keymend_protocol::api::{ErrorCode, KeyPage, NodeState, Operation, Request, Response};
use keymend_protocol::key::EffectiveStatus::{self, Enabled, Undetermined};
use keymend_protocol::key::Stage;
use keymend_protocol::list::ListMessage;
use keymend_protocol::message::Message;
use keymend_protocol::settle::Step;
use keymend_protocol::transfer::{ShareStatement, TransferOutput, TransferStep};
use keymend_protocol::{KeyId, Namespace, NodeId};
use keymend_sim::{Cluster, Verdict};

use crate::key_statuses::{replace_nodes, start_with_lifted_key, start_with_lost_key};
use crate::support::*;

fn read_page(cluster: &mut Cluster, node_id: NodeId, namespace: Option<Namespace>) -> KeyPage {
    let operation = Operation::ListKeys { namespace, cursor: Default::default(), limit: 100 };
    let request = cluster.create_request(operation);
    match cluster.execute_request(node_id, request) {
        Ok(Response::KeyPage(page)) => page,
        result => panic!("expected a page from node_id {node_id}, got {result:?}"),
    }
}

fn list_statuses(page: &KeyPage) -> Vec<EffectiveStatus> {
    page.keys.iter().map(|key| key.status).collect()
}

/// Asserts that each running node lists `key_id` as undetermined, and fails a read of it.
#[track_caller]
fn assert_undetermined(cluster: &mut Cluster, key_id: KeyId) {
    cluster.run_for(60 * SECOND);
    for node_id in cluster.list_running_nodes() {
        let page = read_page(cluster, node_id, None);
        assert_eq!(list_statuses(&page), [Undetermined], "node_id {node_id}");
        assert_eq!((page.keys[0].record.key_id, &page.unresolved_key_ids[..]), (key_id, &[][..]));
        assert_eq!(page.check_determined().unwrap_err().code, ErrorCode::Unavailable);
        assert_eq!(cluster.get_key(node_id, key_id).unwrap_err().code, ErrorCode::Unavailable);
    }
}

/// Neither a node nor a client can verify the key's record.
#[test]
fn listing_succeeds_beside_a_key_of_a_lifted_layout() {
    let (mut cluster, key_id) = start_with_lifted_key();
    let page = read_page(&mut cluster, NodeId(1), None);
    assert_eq!((list_statuses(&page), page.unresolved_key_ids), (vec![Enabled], vec![key_id]));
    let other_namespace = Some("other".parse().unwrap());
    assert_eq!(read_page(&mut cluster, NodeId(1), other_namespace), KeyPage::default());
}

/// The silent replacement may have salvaged the third share.
#[test]
fn listing_succeeds_while_a_replacement_of_a_lost_key_is_down() {
    let (mut cluster, key_id, holders) = start_with_lost_key();
    cluster.crash_node(holders[0]);
    assert_undetermined(&mut cluster, key_id);
}

/// R6: a holder's first finding of a loss needs the answers of all holders.
#[test]
fn listing_succeeds_if_a_survivor_was_down_before_the_loss() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    cluster.crash_node(holders[4]);
    replace_nodes(&mut cluster, &holders[..3]);
    assert_undetermined(&mut cluster, key_id);
}

/// R6: a process does not store its finding.
#[test]
fn listing_succeeds_after_a_replacement_restarts_while_a_survivor_is_down() {
    let (mut cluster, key_id, holders) = start_with_lost_key();
    cluster.crash_node(holders[4]);
    cluster.restart_node(holders[0]);
    assert_undetermined(&mut cluster, key_id);
}

/// T5: the replacements' scans must not disclose the key to a listing of another namespace.
#[test]
fn unresolved_key_is_named_only_in_its_namespace() {
    let (mut cluster, _, _, holders) = start_with_key(5);
    cluster.crash_node(holders[4]);
    replace_nodes(&mut cluster, &holders[..3]);
    cluster.run_for(10 * SECOND);
    let other_namespace = Some("other".parse().unwrap());
    assert_eq!(read_page(&mut cluster, holders[3], other_namespace), KeyPage::default());
}

#[test]
fn two_corrupt_nodes_add_no_unresolved_key() {
    let (mut cluster, ..) = start_with_key(5);
    cluster.set_frame_hook(|sender, _, frame| {
        if let Message::List(ListMessage::ScanResponse { scan: Some(scan), .. }) =
            &mut frame.message
            && sender.0 >= 4
        {
            scan.unresolved_key_ids.push(KeyId([7; _]));
        }
        Verdict::Deliver
    });
    let page = read_page(&mut cluster, NodeId(1), None);
    assert_eq!((list_statuses(&page), page.unresolved_key_ids), (vec![Enabled], vec![]));
}

/// R8: each restored holder lacks one of 2 keys, and only the silent node has the third.
#[test]
fn restored_holders_with_blocked_repairs_do_not_vouch_for_a_silent_node() {
    let (mut cluster, _, first_id, [restored @ .., _]) = start_with_key(5);
    let second_id = cluster.create_key(Scheme::Ed25519).record.key_id;
    cluster.run_for(SECOND);
    let mut backups = restored.map(|node_id| (node_id, cluster.snapshot_disk(node_id)));
    for ((_, backup), key_id) in backups.iter_mut().zip([first_id, second_id].repeat(2)) {
        backup.entries.remove(&key_id);
    }
    cluster.create_key(Scheme::Ed25519);
    cluster.list_nodes().into_iter().for_each(|node_id| cluster.crash_node(node_id));
    backups.iter().for_each(|(node_id, backup)| cluster.restore_disk(*node_id, backup));
    cluster.run_for(20 * SECOND);
    assert_eq!(get_recovery(&cluster, restored[0]).blocked, 1);
    let operation = Operation::ListKeys { namespace: None, cursor: Default::default(), limit: 100 };
    let request = cluster.create_request(operation);
    let result = cluster.execute_request(restored[0], request);
    assert_eq!(result.map_err(|error| error.code), Err(ErrorCode::Unavailable));
}

#[test]
fn read_at_a_restored_node_returns_no_outdated_version() {
    let (mut cluster, key, key_id, [restored, ..]) = start_with_key(6);
    cluster.wait_until_settled(&key);
    let backup = cluster.snapshot_disk(restored);
    let refreshed = cluster.refresh_key(restored, key_id).unwrap();
    cluster.wait_until_settled(&refreshed);
    drop_messages(&mut cluster, |_, _, message| is_repair_response(message));
    cluster.restore_disk(restored, &backup);
    cluster.run_for(2 * SECOND);
    // The node that holds no share forwards some of its reads to the restored one.
    for node_id in cluster.list_nodes().repeat(20) {
        assert_eq!(cluster.get_key(node_id, key_id).unwrap().record, refreshed.record);
    }
}

/// V2: the refresh is confirmed, but one of its 3 certificates is on a node that is down.
#[test]
fn read_at_a_restored_node_returns_a_version_that_one_helper_has_only_committed() {
    let (mut cluster, key, key_id, [restored, lagging, silent, coordinator, _]) = start_with_key(5);
    cluster.wait_until_settled(&key);
    let backup = cluster.snapshot_disk(restored);
    drop_messages(&mut cluster, move |_, recipient, message| match get_step(message) {
        Some(Step::Store(certificate)) => {
            certificate.get_stage() == Stage::Settled && recipient == lagging
        }
        _ => matches!(message, Message::Reconcile(_)) || is_repair_response(message),
    });
    let refreshed = cluster.refresh_key(coordinator, key_id).unwrap();
    cluster.restore_disk(restored, &backup);
    cluster.wait_until("the node serves", |cluster| {
        cluster.get_node(restored).get_state() == NodeState::Serving
    });
    cluster.crash_node(silent);
    assert_eq!(list_versions(&cluster, lagging, key_id).len(), 2);
    assert_eq!(cluster.get_key(restored, key_id).unwrap().record, refreshed.record);
}

/// R8: 3 restored holders lack the first key, and the fourth only the second, like the other 3.
/// One of the 3 is evidence enough, so the other 2 can be replacements.
#[test]
fn restored_holder_without_a_missing_share_completes_no_listing() {
    for (node_count, replaced_count) in [(5, 0), (5, 2), (12, 0)] {
        let mut cluster = Cluster::with_node_count(node_count);
        let layout = cluster.get_cluster_state().get_newest_layout().unwrap().clone();
        let first_request = cluster.create_key_request(Scheme::Ed25519);
        let holders = layout.select_holders(first_request.derive_seed());
        let has_same_holders = |request: &Request| {
            layout.select_holders(request.derive_seed()).iter().all(|id| holders.contains(id))
        };
        let second_request = (0..100_000)
            .map(|_| cluster.create_key_request(Scheme::Ed25519))
            .find(has_same_holders);
        let [outdated @ .., fourth, _] = holders;
        let mut backups =
            outdated.map(|node_id| (node_id, cluster.snapshot_disk(node_id))).to_vec();
        cluster.execute_request(fourth, first_request).unwrap();
        cluster.run_for(5 * SECOND);
        backups.push((fourth, cluster.snapshot_disk(fourth)));
        cluster.execute_request(fourth, second_request.unwrap()).unwrap();
        cluster.run_for(5 * SECOND);
        holders.into_iter().for_each(|node_id| cluster.crash_node(node_id));
        backups.iter().for_each(|(node_id, backup)| cluster.restore_disk(*node_id, backup));
        replace_nodes(&mut cluster, &outdated[..replaced_count]);
        cluster.run_for(20 * SECOND);
        // Among 5 nodes, the restored ones are a majority, and deny the second key's row.
        for namespace in [None, Some("other".parse().unwrap())] {
            let cursor = Default::default();
            let request =
                cluster.create_request(Operation::ListKeys { namespace, cursor, limit: 100 });
            let result = cluster.execute_request(fourth, request).map_err(|error| error.code);
            assert_eq!(result, Err(ErrorCode::Unavailable), "{node_count} {replaced_count}");
        }
    }
}

/// L4: the node counts its obsolete shares, although their keys have moved. That blocks the
/// retirement only while the new holder that it cannot reach is silent for the operators too.
#[test]
fn blocker_names_the_remedy_for_a_drained_node_that_cannot_erase() {
    let (mut cluster, ..) = start_with_key(5);
    let (drained, added) = (NodeId(5), cluster.add_node());
    cluster.run_for(5 * SECOND);
    cluster.block_direction(drained, NodeId(2));
    cluster.block_direction(NodeId(2), drained);
    cluster.change_layout(&[added], &[drained]);
    cluster.run_for(60 * SECOND);
    assert!(crate::retirement::can_retire(&cluster));
    cluster.crash_node(NodeId(2));
    let blockers = crate::retirement::list_blockers(&cluster);
    let [blocker] = &blockers[..] else { panic!("expected one blocker, got {blockers:?}") };
    assert!(blocker.contains("no link to node 2") && blocker.contains("stop node 5"), "{blocker}");
    cluster.crash_node(drained);
    assert!(cluster.run_until(10 * SECOND, crate::retirement::can_retire));
}

/// L4: that count is no evidence, so it blocks the retirement beside 2 silent holders.
#[test]
fn blocker_names_the_remedy_for_a_drained_node_with_a_stalled_disk() {
    let (mut cluster, ..) = start_with_key(5);
    let (drained, added) = (NodeId(5), cluster.add_node());
    cluster.run_for(5 * SECOND);
    cluster.change_layout(&[added], &[drained]);
    cluster.set_disk_step_time(drained, 1000 * SECOND);
    cluster.run_for(60 * SECOND);
    assert!(crate::retirement::can_retire(&cluster));
    [1, 2].into_iter().for_each(|id| cluster.crash_node(NodeId(id)));
    let blockers = crate::retirement::list_blockers(&cluster);
    let [_, remedy] = &blockers[..] else { panic!("expected two blockers, got {blockers:?}") };
    assert!(remedy.contains("are stalled") && remedy.contains("stop node 5"), "{remedy}");
    cluster.crash_node(drained);
    cluster.restart_node(NodeId(1));
    assert!(cluster.run_until(10 * SECOND, crate::retirement::can_retire));
}

/// X3
#[test]
fn share_proof_holds_only_for_its_holder_challenge_and_versions() {
    let (mut cluster, first, _, [holder, other, ..]) = start_with_key(5);
    let second = cluster.create_key(Scheme::Bip340);
    let records = vec![&*first.record, &*second.record];
    let versions = records.iter().map(|record| (record.key_id, record.compute_version_id().digest));
    let step = TransferStep::ProveShares([1; 16], versions.collect());
    let Ok(TransferOutput::ShareProof(proof)) = cluster.execute_transfer_step(holder, step.clone())
    else {
        panic!("expected a proof from node_id {holder}")
    };
    let is_proved = |challenge, node_id, count| {
        ShareStatement { challenge, node_id, records: records[..count].into() }.is_proved_by(&proof)
    };
    assert!(is_proved([1; 16], holder, 2));
    assert!(!is_proved([2; 16], holder, 2) && !is_proved([1; 16], other, 2));
    assert!(!is_proved([1; 16], holder, 1));
    // The other holder's shares do not prove the statement about `holder`.
    let entries = &cluster.get_disk(other).entries;
    let shares = Vec::from_iter(
        records.iter().map(|record| entries[&record.key_id].versions[0].share.clone()),
    );
    let statement = ShareStatement { challenge: [1; 16], node_id: holder, records };
    let shares = Vec::from_iter(shares.iter().map(AsRef::as_ref));
    assert!(!statement.is_proved_by(&statement.prove_shares(&shares, cluster.get_rng())));
    cluster.refresh_key(holder, first.record.key_id).unwrap();
    cluster.run_for(SECOND);
    assert_eq!(
        cluster.execute_transfer_step(holder, step).unwrap_err().code,
        ErrorCode::Unavailable
    );
}

/// R10: one side of a partition is a majority, and the other still reports its counts.
#[test]
fn counts_outside_a_minority_add_up_during_a_partition() {
    for minority_count in [1, 2] {
        let (mut cluster, _, _, holders) = start_with_key(5);
        cluster.partition_nodes(&holders[..minority_count]);
        cluster.run_for(10 * SECOND);
        for (is_in_minority, holder_count) in [(false, 5 - minority_count), (true, minority_count)]
        {
            let statuses = holders.map(|holder| cluster.get_node(holder).get_status());
            let side = statuses.iter().filter(|status| status.is_in_minority() == is_in_minority);
            let count_keys = |index: usize| {
                side.clone().map(|status| status.keys.by_holder_count[index]).sum::<usize>()
            };
            let expected = std::array::from_fn(|index| usize::from(index == holder_count));
            assert_eq!(std::array::from_fn::<_, 6, _>(count_keys), expected);
        }
    }
}
