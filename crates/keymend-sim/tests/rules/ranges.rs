//! R11: a blank node repairs ranges of keys, and each key obeys R1 to R10.
//!
//! The lying helpers of `repair.rs` also falsify their answers for ranges.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::{Scheme, SecretScalar};
use keymend_protocol::api::{KeyState, Operation};
use keymend_protocol::message::Message;
use keymend_protocol::reconcile::ReconcileMessage;
use keymend_protocol::repair::{RangeBody, RepairMessage};
use keymend_protocol::{Alarm, AuditEvent, KeyId, Limits, NodeId};
use keymend_sim::{
    Cluster, ClusterOptions, FrameFaults, Verdict, edit_contributions, list_contribution_targets,
};

use crate::support::*;

const REQUESTER: NodeId = NodeId(1);
const HELPER: NodeId = NodeId(2);

/// A cluster, and the keys and shares of [`REQUESTER`] in ascending order.
struct Rebuild {
    cluster: Cluster,
    shares: Vec<(KeyId, Vec<[u8; 32]>)>,
}

impl Rebuild {
    fn from_options(options: ClusterOptions, key_count: usize) -> Self {
        let mut cluster = Cluster::start(options);
        for scheme in [Scheme::Ed25519, Scheme::Bip340].into_iter().cycle().take(key_count) {
            cluster.create_key(scheme);
        }
        Self { shares: list_all_shares(&cluster), cluster }
    }

    fn with_node_count(node_count: u32, key_count: usize) -> Self {
        Self::from_options(ClusterOptions { node_count, ..ClusterOptions::default() }, key_count)
    }

    fn list_key_ids(&self) -> Vec<KeyId> {
        self.shares.iter().map(|(key_id, _)| *key_id).collect()
    }

    /// Replaces [`REQUESTER`], and checks that it has recovered its exact shares after `timeout`.
    #[track_caller]
    fn assert_recovery(&mut self, timeout: Duration) {
        self.cluster.replace_node(REQUESTER);
        self.cluster.run_for(timeout);
        let recovery = get_recovery(&self.cluster, REQUESTER);
        assert_eq!(
            (recovery.is_complete, recovery.repaired, recovery.pending),
            (true, self.shares.len(), 0)
        );
        assert_eq!(list_all_shares(&self.cluster), self.shares);
    }

    /// Returns the keys in the range events of [`REQUESTER`], in ascending order.
    fn list_range_keys(&self) -> Vec<KeyId> {
        let mut key_ids = list_range_events(&self.cluster, REQUESTER).concat();
        key_ids.sort_unstable();
        key_ids
    }
}

fn list_all_shares(cluster: &Cluster) -> Vec<(KeyId, Vec<[u8; 32]>)> {
    let key_ids = cluster.get_disk(REQUESTER).entries.keys();
    let shares = key_ids.map(|key_id| (*key_id, list_shares(cluster, REQUESTER, *key_id)));
    shares.filter(|(_, shares)| !shares.is_empty()).collect()
}

/// Returns the keys of each range event in the audit log of `node_id`.
fn list_range_events(cluster: &Cluster, node_id: NodeId) -> Vec<Vec<KeyId>> {
    let events = cluster.get_audit_events(node_id).iter().filter_map(|event| match event {
        AuditEvent::RepairedRange { key_ids } | AuditEvent::ContributedRange { key_ids, .. } => {
            Some(key_ids.clone())
        }
        _ => None,
    });
    events.collect()
}

fn record_range_responses(cluster: &mut Cluster) -> Rc<RefCell<Vec<(NodeId, usize)>>> {
    record_messages(cluster, |_, recipient, message| {
        let is_range = matches!(message, Message::Repair(RepairMessage::RangeResponse(_)));
        is_range.then(|| (recipient, list_contribution_targets(message).len()))
    })
}

#[test]
fn ranges_carry_each_record_once_from_balanced_helpers_and_are_logged() {
    let mut rebuild = Rebuild::with_node_count(5, 800);
    let answers = record_messages(&mut rebuild.cluster, |sender, _, message| {
        let mut answers = Vec::new();
        edit_contributions(message, |_, answer| {
            answers.push((sender, answer.as_ref().unwrap().certified.is_some()))
        });
        is_repair_response(message).then_some(answers)
    });
    rebuild.assert_recovery(SECOND / 20);
    assert_eq!(rebuild.list_range_keys(), rebuild.list_key_ids());
    assert!(answers.borrow().len() <= 4 * 12, "{} responses", answers.borrow().len());
    let (answers, mut logged) = (answers.borrow().concat(), Vec::new());
    assert_eq!((answers.len(), answers.iter().filter(|answer| answer.1).count()), (2400, 800));
    for helper in (2..=5).map(NodeId) {
        let count_answers =
            |has_record| answers.iter().filter(|answer| **answer == (helper, has_record)).count();
        assert!(count_answers(true).abs_diff(200) < 50 && count_answers(false).abs_diff(400) < 60);
        logged.extend(list_range_events(&rebuild.cluster, helper).concat());
    }
    logged.sort_unstable();
    assert_eq!(
        logged,
        rebuild.list_key_ids().iter().flat_map(|key_id| [*key_id; 3]).collect::<Vec<_>>()
    );
}

#[test]
fn ranges_avoid_a_holder_that_is_down_or_blank() {
    for node_count in [5, 9] {
        for lose_holder in [Cluster::cut_power, Cluster::replace_node] {
            let mut rebuild = Rebuild::with_node_count(node_count, 200);
            lose_holder(&mut rebuild.cluster, HELPER);
            rebuild.assert_recovery(SECOND / 10);
            assert_eq!(rebuild.list_range_keys(), rebuild.list_key_ids());
        }
    }
}

/// R5: outside the creation layout, the job also verifies each certificate.
#[test]
fn ranges_repair_keys_that_have_moved() {
    let mut rebuild = Rebuild::with_node_count(6, 40);
    rebuild.cluster.change_layout(&[], &[HELPER]);
    rebuild.cluster.run_for(10 * SECOND);
    assert_ne!(
        std::mem::replace(&mut rebuild.shares, list_all_shares(&rebuild.cluster)),
        rebuild.shares
    );
    rebuild.assert_recovery(SECOND / 10);
    assert_eq!(rebuild.list_range_keys(), rebuild.list_key_ids());
}

#[test]
fn silent_helper_gets_no_further_request_and_its_keys_go_to_other_helpers() {
    for node_count in [5, 9] {
        let mut rebuild = Rebuild::with_node_count(node_count, 300);
        let range_starts = Rc::new(RefCell::new(Vec::new()));
        let requests = range_starts.clone();
        rebuild.cluster.set_frame_hook(move |sender, recipient, frame| match &frame.message {
            Message::Repair(RepairMessage::RangeRequest(request)) if recipient == HELPER => {
                requests.borrow_mut().push(request.keys.first);
                Verdict::Deliver
            }
            Message::Repair(_) if sender == HELPER && !requests.borrow().is_empty() => {
                Verdict::Drop
            }
            _ => Verdict::Deliver,
        });
        rebuild.assert_recovery(SECOND * 3 / 10);
        assert_eq!(rebuild.list_range_keys(), rebuild.list_key_ids());
        assert!(
            !range_starts.borrow().is_empty()
                && range_starts.borrow().is_sorted_by(|left, right| left < right)
        );
    }
}

/// Starts 12 nodes with 360 keys, and destroys the other 3 nodes of the zone of [`REQUESTER`].
fn start_without_zone(range_keys: usize) -> Rebuild {
    let limits = Limits { range_keys, ..Limits::default() };
    let options =
        ClusterOptions { node_count: 12, worker_count: 64, limits, ..ClusterOptions::default() };
    let mut rebuild = Rebuild::from_options(options, 360);
    [4, 7, 10].into_iter().for_each(|node_id| rebuild.cluster.destroy_node(NodeId(node_id)));
    rebuild
}

/// R11: most keys need each of their 3 other holders, so a retry would only return to that helper.
#[test]
fn lagging_helper_without_a_substitute_answers_for_each_key_once() {
    let mut rebuild = start_without_zone(16);
    rebuild.cluster.set_job_time(HELPER, SECOND * 3 / 10);
    let responses = record_range_responses(&mut rebuild.cluster);
    rebuild.cluster.replace_node(REQUESTER);
    let is_urgent = |key_id: &&KeyId| {
        let holders = rebuild.cluster.get_holders(**key_id);
        [4, 7, 10].into_iter().any(|node_id| holders.contains(&NodeId(node_id)))
    };
    let key_ids = rebuild.list_key_ids();
    let urgent_count = key_ids.iter().filter(is_urgent).count();
    rebuild.cluster.run_for(2 * SECOND);
    assert_eq!(list_all_shares(&rebuild.cluster), rebuild.shares);
    let contribution_count: usize = responses.borrow().iter().map(|(_, count)| count).sum();
    let max_count = 3 * urgent_count + 6 * (key_ids.len() - urgent_count);
    assert!(contribution_count <= max_count, "{contribution_count} against {max_count}");
}

/// R11: the requester asks for all ranges before the first has shown its density.
#[test]
fn keys_of_a_dismissed_helper_need_fewer_ranges_than_all_keys() {
    let limits = Limits { range_keys: 8, ..Limits::default() };
    let options = ClusterOptions { node_count: 24, limits, ..ClusterOptions::default() };
    let mut rebuild = Rebuild::from_options(options, 600);
    rebuild.cluster.set_job_time(HELPER, 10 * SECOND);
    let are_retries =
        record_messages(&mut rebuild.cluster, |_, recipient, message| match message {
            Message::Repair(RepairMessage::RangeRequest(request)) if recipient == NodeId(3) => {
                Some(request.keys.any_of == [HELPER])
            }
            _ => None,
        });
    rebuild.assert_recovery(SECOND);
    let (retries, others): (Vec<bool>, Vec<_>) =
        are_retries.take().into_iter().partition(|is_retry| *is_retry);
    assert!(
        (1..=others.len() / 3).contains(&retries.len()),
        "{} of {}",
        retries.len(),
        others.len()
    );
}

/// R6: no key has two other holders in the zone, so no report waits for their inventories.
#[test]
fn reports_wait_for_no_inventory_of_the_returning_zone() {
    let mut rebuild = start_without_zone(512);
    let zone = [4, 7, 10].map(NodeId);
    rebuild.cluster.set_frame_hook(move |sender, _, frame| match frame.message {
        Message::Reconcile(ReconcileMessage::Page(_)) if zone.contains(&sender) => Verdict::Drop,
        _ => Verdict::Deliver,
    });
    zone.into_iter().for_each(|node_id| rebuild.cluster.replace_node(node_id));
    rebuild.assert_recovery(SECOND / 5);
}

/// R7: the refresh's write includes the repaired share, and is in flight when the range's write has
/// failed and the inventories arrive.
#[test]
fn share_that_only_failing_writes_contain_is_not_reported_as_recovered() {
    for refresh_delay_ms in (0..80).step_by(10) {
        let mut rebuild = Rebuild::with_node_count(5, 1);
        let (key_id, cluster) = (rebuild.shares[0].0, &mut rebuild.cluster);
        let responses = record_range_responses(cluster);
        cluster.replace_node(REQUESTER);
        cluster.wait_until("a helper has answered", |_| !responses.borrow().is_empty());
        cluster.set_disk_step_time(REQUESTER, Duration::from_millis(20));
        cluster.set_disk_full(REQUESTER, true);
        cluster.run_for(Duration::from_millis(refresh_delay_ms));
        let request = cluster.create_request(Operation::RefreshKey(key_id));
        cluster.send_request(HELPER, request);
        let is_reported = |cluster: &Cluster| {
            get_key_state(cluster, REQUESTER, key_id) == KeyState::Recovered
                || get_recovery(cluster, REQUESTER).is_complete
        };
        assert!(!cluster.run_until(SECOND, is_reported), "refresh_delay_ms is {refresh_delay_ms}");

        cluster.set_disk_full(REQUESTER, false);
        cluster.wait_until("the key is recovered", is_reported);
        assert!(!list_shares(cluster, REQUESTER, key_id).is_empty());
    }
}

/// P6: the helpers answer each request for their count, so the pass always has helpers again.
#[test]
fn keys_of_ranges_that_are_never_answered_are_repaired_individually() {
    for node_count in [5, 9] {
        let mut rebuild = Rebuild::with_node_count(node_count, 300);
        drop_messages(&mut rebuild.cluster, |_, _, message| {
            matches!(message, Message::Repair(RepairMessage::RangeRequest(_)))
        });
        rebuild.assert_recovery(10 * SECOND);
    }
}

/// P6: a helper drops the requests that exceed `jobs_per_peer`, and each lost range has one retry per helper.
#[test]
fn retries_of_lost_ranges_do_not_multiply() {
    let limits = Limits { jobs_per_peer: 1, range_keys: 1, ..Limits::default() };
    let mut rebuild =
        Rebuild::from_options(ClusterOptions { limits, ..ClusterOptions::default() }, 6);
    rebuild.cluster.cut_power(HELPER);
    rebuild.assert_recovery(15 * SECOND);
}

/// By itself, the helper would need more than 2 s for its part.
#[test]
fn slow_helper_does_not_set_the_pace() {
    let mut rebuild = Rebuild::with_node_count(5, 2000);
    rebuild.cluster.set_bandwidth(HELPER, Some(2));
    rebuild.assert_recovery(SECOND / 2);
}

/// Each job of the slow helper takes longer than the others may lag behind.
#[test]
fn zone_is_rebuilt_by_ranges_although_needed_helpers_are_late_or_slow() {
    for (job_time, pause) in [(SECOND * 3 / 10, Duration::ZERO), (Duration::ZERO, SECOND / 2)] {
        let options =
            ClusterOptions { node_count: 12, worker_count: 64, ..ClusterOptions::default() };
        let mut rebuild = Rebuild::from_options(options, 1200);
        rebuild.cluster.set_job_time(HELPER, job_time);
        rebuild.cluster.pause_node(HELPER);
        let zone = [4, 7, 10, 1].map(NodeId);
        zone.into_iter().for_each(|node_id| rebuild.cluster.destroy_node(node_id));
        zone.into_iter().for_each(|node_id| rebuild.cluster.replace_node(node_id));
        rebuild.cluster.run_for(pause);
        rebuild.cluster.resume_node(HELPER);
        rebuild.cluster.run_for(3 * SECOND / 2);
        assert!(zone.iter().all(|node_id| get_recovery(&rebuild.cluster, *node_id).is_complete));
        assert_eq!(list_all_shares(&rebuild.cluster), rebuild.shares);
        assert_eq!(rebuild.list_range_keys().len(), rebuild.shares.len());
    }
}

/// Replaces [`REQUESTER`], and returns when it has stored `key_count` keys.
fn start_rebuild(rebuild: &mut Rebuild, key_count: usize) {
    rebuild.cluster.replace_node(REQUESTER);
    rebuild.cluster.wait_until("the pass has advanced", |cluster| {
        cluster.get_disk(REQUESTER).entries.len() >= key_count
    });
    assert!(rebuild.cluster.get_disk(REQUESTER).entries.len() < rebuild.shares.len() / 2);
}

#[track_caller]
fn assert_recovery_by_ranges(rebuild: &mut Rebuild, timeout: Duration) {
    let is_complete = |cluster: &Cluster| get_recovery(cluster, REQUESTER).is_complete;
    assert!(rebuild.cluster.run_until(timeout, is_complete));
    assert_eq!(list_all_shares(&rebuild.cluster), rebuild.shares);
    assert_eq!(rebuild.list_range_keys().len(), rebuild.shares.len());
}

/// With these limits, 1,000 keys need many round trips, and justify as long a wait as 500,000 do.
fn create_large_rebuild(node_count: u32, key_count: usize) -> Rebuild {
    let single_repair_time = Duration::from_millis(50);
    let limits = Limits { range_keys: 16, open_ranges: 4, single_repair_time, ..Limits::default() };
    let options = ClusterOptions { node_count, limits, ..ClusterOptions::default() };
    Rebuild::from_options(options, key_count)
}

/// The first cut leaves too few helpers, and the second leaves most keys without a third one.
#[test]
fn large_pass_continues_after_long_cuts_of_a_zone() {
    for zone in [[1, 4, 7], [2, 5, 8]].map(|zone| zone.map(NodeId)) {
        let mut rebuild = create_large_rebuild(9, 1800);
        start_rebuild(&mut rebuild, 100);
        rebuild.cluster.partition_nodes(&zone);
        rebuild.cluster.run_for(6 * SECOND);
        rebuild.cluster.heal_partitions();
        assert_recovery_by_ranges(&mut rebuild, 10 * SECOND);
    }
}

/// After a cut, TCP's backoff delays each link differently. Every helper scans the whole width of each
/// range, so the sum of the widths is the number of times that it reads its store.
#[test]
fn helpers_that_leave_and_return_in_turn_cause_few_further_ranges() {
    let mut rebuild = create_large_rebuild(24, 4800);
    for helper in rebuild.cluster.list_nodes() {
        rebuild.cluster.set_link_delay(REQUESTER, helper, SECOND / 2);
    }
    let (witness, mut late_helpers) = (NodeId(4), rebuild.cluster.list_nodes());
    late_helpers.retain(|node_id| node_id.0 % 3 == 2);
    let widths = record_messages(&mut rebuild.cluster, move |_, recipient, message| {
        let Message::Repair(RepairMessage::RangeRequest(request)) = message else { return None };
        (recipient == witness).then(|| f64::from(request.keys.last - request.keys.first))
    });
    start_rebuild(&mut rebuild, 1);
    for change_helper in [Cluster::pause_node, Cluster::resume_node] {
        for helper in &late_helpers {
            change_helper(&mut rebuild.cluster, *helper);
            rebuild.cluster.run_for(SECOND / 5);
        }
        rebuild.cluster.run_for(4 * SECOND);
    }
    assert_recovery_by_ranges(&mut rebuild, 60 * SECOND);
    let (range_count, min_count) = (widths.borrow().len(), rebuild.shares.len() / 16);
    let scan_count = widths.borrow().iter().sum::<f64>() / f64::from(u32::MAX);
    assert!(
        range_count < 2 * min_count && scan_count < 4.0,
        "{range_count} ranges, {scan_count} scans"
    );
}

/// The helper answers each request for its count, so it is asked again whenever it is no suspect.
#[test]
fn keys_of_a_helper_that_is_dismissed_repeatedly_stay_in_the_pass() {
    let mut rebuild = create_large_rebuild(6, 1200);
    for helper in rebuild.cluster.list_nodes() {
        rebuild.cluster.set_link_delay(REQUESTER, helper, SECOND / 4);
    }
    let lost_count = Rc::new(RefCell::new(0));
    let request_count = lost_count.clone();
    drop_messages(&mut rebuild.cluster, move |_, recipient, message| {
        let is_lost = recipient == HELPER
            && matches!(message, Message::Repair(RepairMessage::RangeRequest(_)));
        *request_count.borrow_mut() += usize::from(is_lost);
        is_lost
    });
    start_rebuild(&mut rebuild, 1);
    assert_recovery_by_ranges(&mut rebuild, 40 * SECOND);
    assert!(*lost_count.borrow() > 4, "the helper was dismissed only once");
}

/// With a holder down, its keys go first, so the first process leaves holes below its highest key.
#[test]
fn restarted_pass_repeats_its_first_part_only_if_that_has_many_holes() {
    for (down_node, max_repeated_count) in [(None, 100), (Some(HELPER), 600)] {
        let mut rebuild = create_large_rebuild(9, 1800);
        down_node.into_iter().for_each(|node_id| rebuild.cluster.cut_power(node_id));
        let responses = record_range_responses(&mut rebuild.cluster);
        start_rebuild(&mut rebuild, 350);
        rebuild.cluster.restart_node(REQUESTER);
        let stored_count = rebuild.cluster.get_disk(REQUESTER).entries.len();
        let is_complete = |cluster: &Cluster| get_recovery(cluster, REQUESTER).is_complete;
        assert!(rebuild.cluster.run_until(10 * SECOND, is_complete));
        assert_eq!(list_all_shares(&rebuild.cluster), rebuild.shares);
        let events = rebuild.cluster.get_audit_events(REQUESTER).iter();
        let single_count =
            events.filter(|event| matches!(event, AuditEvent::Repaired { .. })).count();
        let sent_count = responses.borrow().iter().map(|(_, count)| count).sum::<usize>() / 3;
        assert!(
            single_count < 64 && sent_count < rebuild.shares.len() + max_repeated_count,
            "{stored_count} stored, {single_count} single repairs, {sent_count} keys in ranges"
        );
    }
}

/// The queries would only wait behind the pages.
#[test]
fn repaired_keys_are_not_queried_before_any_page_has_arrived() {
    let mut rebuild = Rebuild::with_node_count(5, 100);
    let query_count = Rc::new(RefCell::new(0));
    let hook_count = query_count.clone();
    drop_messages(&mut rebuild.cluster, move |sender, recipient, message| match message {
        Message::Reconcile(ReconcileMessage::Query { .. }) if sender == REQUESTER => {
            *hook_count.borrow_mut() += 1;
            false
        }
        Message::Reconcile(ReconcileMessage::Page(_)) | Message::Catalog(_) => {
            recipient == REQUESTER
        }
        _ => false,
    });
    rebuild.cluster.replace_node(REQUESTER);
    rebuild.cluster.run_for(10 * SECOND);
    assert_eq!((list_all_shares(&rebuild.cluster), query_count.take()), (rebuild.shares, 0));
}

/// A bucket has about 12 keys here, and a part 1.
#[test]
fn pull_lists_only_the_differing_parts_of_large_buckets() {
    let limits = Limits { inventory_part_keys: 2, ..Limits::default() };
    let mut rebuild =
        Rebuild::from_options(ClusterOptions { limits, ..ClusterOptions::default() }, 3072);
    let mut lost_keys = rebuild.list_key_ids();
    lost_keys.dedup_by_key(|key_id| key_id.0[0]);
    let listed_counts = record_messages(&mut rebuild.cluster, |_, recipient, message| {
        let Message::Reconcile(ReconcileMessage::Page(page)) = message else { return None };
        (recipient == REQUESTER).then_some(page.keys.len())
    });
    let mut disk = rebuild.cluster.snapshot_disk(REQUESTER);
    disk.entries.retain(|key_id, _| !lost_keys.contains(key_id));
    rebuild.cluster.restore_disk(REQUESTER, &disk);
    rebuild.cluster.run_for(2 * SECOND);
    let recovery = get_recovery(&rebuild.cluster, REQUESTER);
    assert_eq!((recovery.is_complete, recovery.repaired), (true, lost_keys.len()));
    assert_eq!(list_all_shares(&rebuild.cluster), rebuild.shares);
    let listed_count = listed_counts.borrow().iter().sum::<usize>() / 4;
    // Without the lower bound, the rows of the catalog would make up for an omitted part.
    let expected_counts = lost_keys.len()..3 * lost_keys.len();
    assert!(expected_counts.contains(&listed_count), "each peer has listed {listed_count} keys");
}

/// R9: a loaded node holds back each background frame for up to 30 ms, whatever the window is.
#[test]
fn random_delays_do_not_keep_the_window_small() {
    let mut rebuild = Rebuild::with_node_count(9, 3600);
    let max_delay = Duration::from_millis(35);
    rebuild.cluster.set_frame_faults(FrameFaults {
        delay_probability: 1.0,
        max_delay,
        ..FrameFaults::default()
    });
    rebuild.assert_recovery(SECOND);
}

/// R5
#[test]
fn wrong_contributions_within_a_range_fail_only_their_keys_and_name_their_helper() {
    let mut rebuild = Rebuild::with_node_count(5, 200);
    let falsified = record_messages(&mut rebuild.cluster, |sender, _, message| {
        let mut key_ids = Vec::new();
        edit_contributions(message, |target, answer| {
            if sender == HELPER && target.key_id.0[20] % 8 == 0 {
                answer.as_mut().unwrap().value = SecretScalar::from_bytes([1; 32]);
                key_ids.push(target.key_id);
            }
        });
        Some(key_ids)
    });
    rebuild.assert_recovery(SECOND / 2);
    let (falsified, mut expected) = (falsified.borrow().concat(), rebuild.list_key_ids());
    expected.retain(|key_id| !falsified.contains(key_id));
    assert_eq!(rebuild.list_range_keys(), expected);
    let alarms = rebuild.cluster.list_alarms(REQUESTER);
    assert!(alarms.len() > 5 && alarms.len() == rebuild.shares.len() - expected.len());
    for alarm in alarms {
        assert!(
            matches!(alarm, Alarm::CommitmentCheckFailed { likeliest, .. } if *likeliest == [HELPER]),
            "{alarm}"
        );
    }
}

/// R5: three equal certificates prove nothing unless the key's own holders sent them.
#[test]
fn answers_of_three_nodes_that_do_not_hold_the_key_are_refused() {
    let (mut cluster, mut forged, key_id, holders @ [requester, ..]) = start_with_key(8);
    let original = record_messages(&mut cluster, |sender, _, message| match message {
        Message::Repair(RepairMessage::RangeResponse(response)) => {
            Some((sender, response.body.decode_items().pop()?))
        }
        _ => None,
    });
    cluster.replace_node(requester);
    cluster.wait_until_ready();
    let mut items = original.take();
    items.sort_by_key(|(sender, _)| *sender);
    assert_eq!(items.len(), 3);
    Arc::make_mut(&mut forged.certificate).endorsements[0].signature.0[0] ^= 1;
    let outsiders: Vec<_> =
        cluster.list_nodes().into_iter().filter(|node_id| !holders.contains(node_id)).collect();
    for (_, (_, contribution)) in &mut items {
        contribution.certificate_hash = forged.certificate.compute_hash();
        contribution.certified.iter_mut().for_each(|certified| *certified = forged.clone());
    }
    record_messages(&mut cluster, move |sender, _, message| -> Option<()> {
        let Message::Repair(RepairMessage::RangeResponse(response)) = message else { return None };
        let item =
            outsiders.iter().position(|outsider| *outsider == sender).map(|index| &items[index].1);
        response.body = RangeBody::from_items(item.map_or(&[], std::slice::from_ref));
        None
    });
    cluster.replace_node(requester);
    cluster.wait_until_ready();
    let stored =
        cluster.get_stored_entry(requester, key_id).unwrap().versions[0].to_certified().unwrap();
    assert_eq!(stored.verify(cluster.get_cluster_state()), Ok(()));
    assert_eq!(cluster.list_alarms(requester).len(), 1);
}

/// R2, R3, R4
#[test]
fn helper_contributes_only_for_another_holder_and_with_both_seeds() {
    let (mut cluster, _, _, holders @ [requester, helper, other, ..]) = start_with_key(6);
    let responses = record_range_responses(&mut cluster);
    let count_items = |cluster: &mut Cluster, sender, helpers: &[NodeId]| {
        assert!(cluster.inject_message(sender, helper, create_range_request(helpers.into())));
        cluster.run_for(SECOND / 10);
        let [(recipient, item_count)] = responses.take()[..] else {
            panic!("expected one response")
        };
        assert_eq!(recipient, sender);
        item_count
    };
    let outsider = find_outsider(&cluster, &holders);
    assert_eq!(count_items(&mut cluster, requester, &holders[1..4]), 1);
    assert_eq!(count_items(&mut cluster, outsider, &holders[1..4]), 0);
    assert_eq!(count_items(&mut cluster, requester, &holders[..3]), 0);
    assert_eq!(count_items(&mut cluster, requester, &holders[2..]), 0);
    cluster.crash_node(other);
    cluster.run_for(SECOND);
    assert_eq!(count_items(&mut cluster, requester, &holders[1..4]), 0);
}

/// R1, R3: the masks of the job name the incarnation that sent the request.
#[test]
fn answer_for_a_replaced_incarnation_is_not_sent() {
    let (mut cluster, _, _, holders @ [requester, helper, ..]) = start_with_key(5);
    cluster.set_job_time(helper, SECOND);
    assert!(cluster.inject_message(requester, helper, create_range_request(holders[1..4].into())));
    cluster.run_for(SECOND / 100);
    cluster.set_job_time(helper, Duration::ZERO);
    cluster.replace_node(requester);
    cluster.run_for(SECOND / 2);
    let responses = record_range_responses(&mut cluster);
    cluster.run_for(SECOND);
    assert_eq!(responses.take(), []);
}

/// R6: the contributions say nothing about the helpers' other versions at a later time.
#[test]
fn stored_keys_are_pending_until_three_holders_are_heard() {
    let mut rebuild = Rebuild::with_node_count(5, 20);
    drop_messages(&mut rebuild.cluster, |sender, _, message| {
        sender > NodeId(3) && matches!(message, Message::Reconcile(_))
    });
    rebuild.cluster.replace_node(REQUESTER);
    rebuild.cluster.run_for(SECOND / 2);
    let recovery = get_recovery(&rebuild.cluster, REQUESTER);
    assert_eq!(list_all_shares(&rebuild.cluster), rebuild.shares);
    assert_eq!((recovery.repaired, recovery.pending, recovery.is_complete), (0, 20, false));
    assert_eq!(get_key_state(&rebuild.cluster, REQUESTER, rebuild.shares[0].0), KeyState::Pending);
    rebuild.cluster.run_for(3 * SECOND);
    let recovery = get_recovery(&rebuild.cluster, REQUESTER);
    assert_eq!((recovery.repaired, recovery.blocked, recovery.is_complete), (0, 20, false));
    rebuild.cluster.clear_frame_hook();
    rebuild.cluster.run_for(3 * SECOND);
    assert_eq!(get_recovery(&rebuild.cluster, REQUESTER).repaired, 20);
}

#[test]
fn limited_pass_reports_its_progress_and_continues_after_a_crash() {
    let options = ClusterOptions { max_repair_rate: Some(200), ..ClusterOptions::default() };
    let mut rebuild = Rebuild::from_options(options, 400);
    rebuild.cluster.replace_node(REQUESTER);
    rebuild.cluster.run_for(SECOND);
    let recovery = get_recovery(&rebuild.cluster, REQUESTER);
    assert!((150..240).contains(&recovery.repaired), "{recovery:?}");
    assert_eq!(recovery.repaired + recovery.pending, 400);
    rebuild.cluster.restart_node(REQUESTER);
    rebuild.cluster.run_for(2 * SECOND);
    assert_eq!(list_all_shares(&rebuild.cluster), rebuild.shares);
    assert!(rebuild.list_range_keys().len() > 380);
}

/// R9: each request costs 1, and 200 keys with their contributions cost 25 more.
#[test]
fn helper_budget_counts_the_keys_of_a_range() {
    let limits = Limits { contributions_per_second: 260, ..Limits::default() };
    let Rebuild { mut cluster, .. } =
        Rebuild::from_options(ClusterOptions { limits, ..ClusterOptions::default() }, 200);
    let responses = record_range_responses(&mut cluster);
    for _ in 0..30 {
        cluster.inject_message(REQUESTER, HELPER, create_range_request(cluster.list_nodes()));
    }
    cluster.run_for(SECOND);
    assert!((10..=11).contains(&responses.borrow().len()), "{}", responses.borrow().len());
    cluster.run_for(3 * SECOND);
    assert_eq!(responses.borrow().len(), 30);
}

/// S6
#[test]
fn repeated_ranges_cannot_flood_the_audit_log_or_hide_a_further_key() {
    let Rebuild { mut cluster, .. } = Rebuild::with_node_count(5, 10);
    let request_range = |cluster: &mut Cluster| {
        cluster.inject_message(
            REQUESTER,
            HELPER,
            create_range_request([2, 3, 4].map(NodeId).into()),
        );
        cluster.run_for(SECOND / 500);
    };
    (0..500).for_each(|_| request_range(&mut cluster));
    let key_id = cluster.create_key(Scheme::Ed25519).record.key_id;
    request_range(&mut cluster);
    let events = list_range_events(&cluster, HELPER);
    assert_eq!((events.len(), events.concat().len()), (1 + 100 + 1, 11));
    assert_eq!(events.last(), Some(&vec![key_id]));
}

/// R11: the node runs for a quarter of the time, as under heavy steal time.
#[test]
fn rebuild_slows_only_in_proportion_to_the_pauses_of_its_node() {
    let mut rebuild = Rebuild::with_node_count(5, 3000);
    for helper in rebuild.cluster.list_nodes() {
        rebuild.cluster.set_link_delay(REQUESTER, helper, SECOND * 15 / 1000);
        rebuild.cluster.set_link_delay(helper, REQUESTER, SECOND * 15 / 1000);
    }
    let run_time = SECOND / 20;
    let [steady_count, paused_count] = [Duration::ZERO, 3 * run_time].map(|pause| {
        start_rebuild(&mut rebuild, 1);
        let (cluster, mut period_count) = (&mut rebuild.cluster, 0);
        while cluster.get_disk(REQUESTER).entries.len() < rebuild.shares.len() {
            cluster.run_for(run_time);
            cluster.pause_node(REQUESTER);
            cluster.run_for(pause);
            cluster.resume_node(REQUESTER);
            period_count += 1;
            assert!(period_count < 1000, "the rebuild does not finish");
        }
        period_count
    });
    assert!(
        paused_count <= 2 * steady_count,
        "the node ran for {paused_count} periods instead of {steady_count}"
    );
}

/// With large stores, the replacements of a zone load less than their helpers, and start first.
#[test]
fn pass_waits_for_helpers_that_start_after_the_replacements() {
    let Rebuild { mut cluster, shares } = Rebuild::with_node_count(6, 60);
    let (replaced, helpers): (Vec<_>, Vec<_>) =
        cluster.list_nodes().into_iter().partition(|node_id| node_id.0 % 3 == REQUESTER.0 % 3);
    drop_messages(&mut cluster, |_, _, message| is_repair_response(message));
    replaced.iter().for_each(|node_id| cluster.replace_node(*node_id));
    cluster.run_for(SECOND);
    helpers.iter().for_each(|node_id| cluster.crash_node(*node_id));
    cluster.clear_frame_hook();
    replaced.iter().for_each(|node_id| cluster.restart_node(*node_id));
    cluster.run_for(3 * SECOND);
    helpers.iter().for_each(|node_id| cluster.restart_node(*node_id));
    cluster.run_for(10 * SECOND);
    assert_eq!(list_all_shares(&cluster), shares);
    assert_eq!(list_range_events(&cluster, REQUESTER).concat().len(), shares.len());
}
