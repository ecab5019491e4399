//! Two processes with one incarnation key, and the renewal of links (S9).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_protocol::link::LinkMessage;
use keymend_protocol::message::{Message, PEER_FORMATS};
use keymend_protocol::{
    Action, Alarm, AuditEvent, EcdsaMode, EntropySource, Limits, LinkId, LinkInfo, Node,
    NodeConfig, NodeId, Time,
};
use keymend_sim::{Cluster, ClusterOptions};

use crate::support::*;

const LINK_LIFETIME: Duration = Duration::from_secs(12);

fn count_duplicate_alarms(cluster: &Cluster, observer: NodeId, node_id: NodeId) -> usize {
    let expected = AuditEvent::Alarm { alarm: Alarm::DuplicateIncarnation { node_id } };
    cluster.get_audit_events(observer).iter().filter(|event| **event == expected).count()
}

fn start_with_short_links(node_count: u32) -> Cluster {
    let limits = Limits { link_lifetime: LINK_LIFETIME, ..Limits::default() };
    let link_delay = Duration::from_millis(5);
    Cluster::start(ClusterOptions {
        ecdsa_mode: EcdsaMode::Baseline,
        node_count,
        limits,
        link_delay,
        ..ClusterOptions::default()
    })
}

/// A stale DNS record of node 2 leads to node 3, which would drop its working link after a heartbeat.
#[test]
fn dial_that_reaches_another_node_is_closed_without_a_frame() {
    let cluster = Cluster::with_node_count(5);
    for (reached_id, is_misdirected) in [(NodeId(2), false), (NodeId(3), true)] {
        let config = NodeConfig {
            start_quorum: Default::default(),
            node_id: NodeId(1),
            max_repair_rate: None,
            limits: Limits::default(),
            ecdsa_mode: Default::default(),
            stall_policy: Default::default(),
        };
        let mut node = Node::new(
            config,
            cluster.get_incarnation_key(NodeId(1)).clone(),
            cluster.get_cluster_state().clone(),
            std::iter::empty::<(_, keymend_protocol::key::KeyEntry)>(),
            EntropySource::from_test_seed([1; 32]),
            Time::default(),
        );
        let info = LinkInfo {
            public_key: cluster.get_incarnation_key(reached_id).get_public_key(),
            secret: [3; 32].into(),
            dialed: Some(NodeId(2)),
            format: *PEER_FORMATS.end(),
        };
        node.handle_link_opened(LinkId(1), info);
        let actions: Vec<_> = std::iter::from_fn(|| node.poll_action()).collect();
        let has_sent = actions.iter().any(|action| matches!(action, Action::Send { .. }));
        let has_closed = actions.iter().any(|action| matches!(action, Action::Close(LinkId(1))));
        assert_eq!((has_sent, has_closed), (!is_misdirected, is_misdirected), "node {reached_id}");
    }
}

/// The copy replays what the original process sent on another link.
#[test]
fn copy_that_claims_the_boot_id_of_the_original_gets_no_share() {
    let (mut cluster, _, key_id, [copied, ..]) = start_with_key(5);
    let mut disk = cluster.snapshot_disk(copied);
    disk.entries.clear();
    let introductions = record_messages(&mut cluster, move |sender, _, message| match message {
        Message::Link(LinkMessage::Heartbeat(heartbeat)) if sender == copied => {
            heartbeat.introduction.clone()
        }
        _ => None,
    });
    cluster.restart_node(copied);
    cluster.wait_until_ready();
    let replayed = introductions.take().pop().unwrap();

    let received = record_messages(&mut cluster, move |sender, recipient, message| {
        if let Message::Link(LinkMessage::Heartbeat(heartbeat)) = message
            && let Some(introduction) = heartbeat.introduction.as_mut().filter(|_| sender == copied)
        {
            *introduction = replayed.clone();
        }
        (recipient == copied && matches!(message, Message::Repair(_))).then_some(())
    });
    let copy = cluster.start_copy(copied, &disk);
    cluster.run_for(10 * SECOND);
    assert!(cluster.find_machine_node(copy).unwrap().report_key(key_id, None).versions.is_empty());
    assert_eq!(received.take().len(), 0);
}

#[test]
fn copies_raise_an_alarm_although_two_of_them_come_before_the_original_returns() {
    let (mut cluster, _, _, [copied, observer, ..]) = start_with_key(5);
    let (disk, original) = (cluster.snapshot_disk(copied), cluster.get_machine_id(copied));
    cluster.set_machine_paused(original, true);
    for _ in 0..2 {
        let copy = cluster.start_copy(copied, &disk);
        cluster.run_for(SECOND);
        cluster.set_machine_paused(copy, true);
    }
    assert_eq!(count_duplicate_alarms(&cluster, observer, copied), 0);
    cluster.set_machine_paused(original, false);
    cluster.run_for(3 * SECOND);
    assert_eq!(count_duplicate_alarms(&cluster, observer, copied), 1);
}

#[test]
fn running_copy_neither_makes_peers_unready_nor_delays_creation() {
    run_beside_copy(Scheme::Ed25519);
}

#[test]
fn running_copy_leaves_the_ecdsa_setups_with_the_original_intact() {
    run_beside_copy(Scheme::EcdsaSecp256k1);
}

fn run_beside_copy(scheme: Scheme) {
    let mut cluster = Cluster::with_node_count(5);
    let key = cluster.create_key(scheme);
    cluster.wait_until_ready();
    let [copied, observer] = [1, 2].map(NodeId);
    let copy = cluster.start_copy(copied, &cluster.snapshot_disk(copied));
    cluster.run_for(5 * SECOND);
    assert!(count_duplicate_alarms(&cluster, observer, copied) > 0);
    for _ in 0..40 {
        let request = cluster.create_key_request(Scheme::Ed25519);
        let handle = cluster.send_request(observer, request);
        let reply = cluster.wait_for_reply(handle);
        reply.result.unwrap();
        assert!(reply.latency < SECOND / 10, "latency is {:?}", reply.latency);
        cluster.sign_with_key(copied, &key).unwrap();
        for node_id in cluster.list_nodes() {
            let status = cluster.get_node(node_id).get_status();
            assert!(status.is_ready && status.peers.iter().all(|peer| peer.can_sign), "{status:?}");
        }
        cluster.run_for(SECOND);
    }

    // The copy takes over when the original ends.
    cluster.crash_node(copied);
    cluster.wait_until("the copy is ready", |cluster| {
        let status = cluster.find_machine_node(copy).unwrap().get_status();
        status.is_ready && status.keys.held == 41
    });
}

/// S9
#[test]
fn links_are_renewed_at_different_times_and_delay_no_signature() {
    let mut cluster = start_with_short_links(5);
    let keys = [Scheme::Ed25519, Scheme::EcdsaSecp256k1].map(|scheme| cluster.create_key(scheme));
    cluster.wait_until_ready();
    let measure_latencies = |cluster: &mut Cluster| {
        keys.each_ref().map(|key| {
            let start = cluster.get_time();
            cluster.sign_with_key(NodeId(1), key).unwrap();
            cluster.get_time() - start
        })
    };
    measure_latencies(&mut cluster);
    let expected = measure_latencies(&mut cluster);
    let renewals = record_messages(&mut cluster, |sender, recipient, message| match message {
        Message::Link(LinkMessage::Heartbeat(heartbeat)) if sender < recipient => {
            Some(((sender, recipient), heartbeat.introduction.as_ref()?.renewed_seed_id?))
        }
        _ => None,
    });
    let (end, mut renewed) = (cluster.get_time() + 3 * LINK_LIFETIME, BTreeMap::new());
    while cluster.get_time() < end {
        assert_eq!(measure_latencies(&mut cluster), expected);
        for renewal in renewals.take() {
            renewed.entry(renewal).or_insert(cluster.get_time().as_secs());
        }
    }
    for first in 1..=5 {
        for second in first + 1..=5 {
            let pair = (NodeId(first), NodeId(second));
            assert!(renewed.keys().filter(|(other, _)| *other == pair).count() >= 3, "{pair:?}");
        }
    }
    let seconds: BTreeSet<_> = renewed.values().collect();
    assert!(seconds.len() > 10, "renewals in the seconds {seconds:?}");
}

/// S9
#[test]
fn link_that_cannot_be_renewed_keeps_signing_and_is_reported() {
    check_links_without_renewal(Cluster::set_dials_blocked);
    check_links_without_renewal(Cluster::set_new_connections_silent);
}

fn check_links_without_renewal(set_fault: fn(&mut Cluster, bool)) {
    let mut cluster = start_with_short_links(5);
    let keys = [Scheme::Ed25519, Scheme::EcdsaSecp256k1].map(|scheme| cluster.create_key(scheme));
    set_fault(&mut cluster, true);
    let sessions = record_messages(&mut cluster, |sender, recipient, message| match message {
        Message::Link(LinkMessage::Heartbeat(heartbeat)) if sender == NodeId(1) => {
            heartbeat.introduction.as_ref().map(|_| recipient)
        }
        _ => None,
    });
    let count_overdue_links = |cluster: &Cluster| {
        let peers = cluster.get_node(NodeId(1)).get_status().peers;
        peers.iter().filter(|peer| peer.is_renewal_overdue).count()
    };
    cluster.run_for(LINK_LIFETIME / 2 - cluster.get_time());
    assert_eq!(count_overdue_links(&cluster), 0);
    let mut session_starts = BTreeMap::from([2, 3, 4, 5].map(|id| (NodeId(id), Duration::ZERO)));
    for _ in 0..66 {
        let now = cluster.get_time();
        session_starts.extend(sessions.take().into_iter().map(|peer| (peer, now)));
        let status = cluster.get_node(NodeId(1)).get_status();
        assert!(status.is_ready);
        for peer in status.peers {
            let age = now - session_starts[&peer.node_id];
            assert!(age <= LINK_LIFETIME, "a session has lasted {age:?}");
            assert!(peer.is_renewal_overdue || age < LINK_LIFETIME * 7 / 8, "{age:?}");
        }
        for key in &keys {
            cluster.sign_with_key(NodeId(1), key).unwrap();
        }
        cluster.run_for(SECOND);
    }
    cluster.create_key(Scheme::Ed25519);
    cluster.wait_until("the renewals are overdue", |cluster| count_overdue_links(cluster) == 4);
    set_fault(&mut cluster, false);
    cluster.wait_until("the links are renewed", |cluster| count_overdue_links(cluster) == 0);
}

/// R2, S9: a renewal replaces the mask seed, which only makes a repair retry.
#[test]
fn repair_across_renewals_raises_no_alarm() {
    let limits = Limits { link_lifetime: LINK_LIFETIME, ..Limits::default() };
    let mut cluster = Cluster::start(ClusterOptions {
        limits,
        link_delay: SECOND / 20,
        max_repair_rate: Some(10),
        ..ClusterOptions::default()
    });
    let key_ids: Vec<_> =
        (0..300).map(|_| cluster.create_key(Scheme::Ed25519).record.key_id).collect();
    let list_all = |cluster: &Cluster| -> Vec<_> {
        key_ids.iter().map(|key_id| list_shares(cluster, NodeId(1), *key_id)).collect()
    };
    let expected = list_all(&cluster);
    let renewals = record_messages(&mut cluster, |_, _, message| {
        let Message::Link(LinkMessage::Heartbeat(heartbeat)) = message else { return None };
        heartbeat.introduction.as_ref()?.renewed_seed_id
    });
    cluster.replace_node(NodeId(1));
    cluster.wait_until_ready();
    assert_eq!(list_all(&cluster), expected);
    assert!(renewals.take().len() >= 20);
    for node_id in cluster.list_nodes() {
        assert_eq!(cluster.get_node(node_id).get_status().alarm_count, 0);
    }
}

#[test]
fn copy_that_connects_once_raises_an_alarm_within_a_second() {
    let (mut cluster, _, _, [copied, observer, ..]) = start_with_key(5);
    let copy = cluster.start_copy(copied, &cluster.snapshot_disk(copied));
    cluster.run_for(SECOND / 100);
    cluster.set_machine_paused(copy, true);
    cluster.run_for(SECOND);
    assert_eq!(count_duplicate_alarms(&cluster, observer, copied), 1);
}

/// The pause stands for the original's dial delay. A copy can open its links in advance.
#[test]
fn copy_with_more_boot_ids_than_a_peer_remembers_raises_an_alarm() {
    let (mut cluster, _, _, [copied, observer, ..]) = start_with_key(5);
    let (disk, original) = (cluster.snapshot_disk(copied), cluster.get_machine_id(copied));
    cluster.set_machine_paused(original, true);
    for _ in 0..64 {
        let copy = cluster.start_copy(copied, &disk);
        cluster.run_for(SECOND / 100);
        cluster.set_machine_paused(copy, true);
    }
    cluster.set_machine_paused(original, false);
    cluster.run_for(3 * SECOND);
    assert!(count_duplicate_alarms(&cluster, observer, copied) > 0);
}

#[test]
fn node_that_restarts_ten_times_a_second_raises_no_alarm() {
    let (mut cluster, _, _, [restarted, observer, ..]) = start_with_key(5);
    for _ in 0..100 {
        cluster.restart_node(restarted);
        cluster.run_for(SECOND / 10);
    }
    assert_eq!(count_duplicate_alarms(&cluster, observer, restarted), 0);
}

/// T3: node N has its link to the other cell with node N + 5, so each of those links has a stopped end.
#[test]
fn change_reaches_another_cell_whose_gossip_peers_are_down() {
    let options = ClusterOptions { node_count: 10, cell_count: 2, ..ClusterOptions::default() };
    let mut cluster = Cluster::start(options);
    [1, 2, 8, 9, 10].into_iter().for_each(|node_id| cluster.cut_power(NodeId(node_id)));
    let change = cluster.sign_records(vec![cluster.get_cluster_state().propose_move_rate(7)]);
    cluster.submit_changes(NodeId(6), &[change]);
    let has_spread = |cluster: &Cluster| {
        cluster.get_node(NodeId(3)).get_cluster_state().get_move_rate().keys_per_second == 7
    };
    assert!(cluster.run_until(10 * SECOND, has_spread));
}

/// D3: its peers close the links that they have dialed, if those of the replacement are preferred.
#[test]
fn replacement_with_a_host_name_becomes_ready_although_it_learns_of_its_approval_last() {
    for seed in 0..4 {
        let limits = Limits { resolves_host_names: true, ..Default::default() };
        let mut cluster =
            Cluster::start(ClusterOptions { seed, node_count: 12, limits, ..Default::default() });
        let node_id = NodeId(1);
        drop_messages(&mut cluster, move |_, recipient, message| {
            recipient == node_id && matches!(message, Message::Link(LinkMessage::Changes { .. }))
        });
        cluster.crash_node(node_id);
        cluster.start_blank_node(node_id);
        cluster.sign_records(vec![cluster.propose_approval(node_id)]);
        let changes = cluster.list_changes();
        cluster.submit_changes(NodeId(2), &changes);
        cluster.run_for(SECOND * 9 / 10);
        cluster.clear_frame_hook();
        let is_ready = |cluster: &Cluster| cluster.get_node(node_id).get_status().is_ready;
        assert!(cluster.run_until(10 * SECOND, is_ready), "seed {seed}");
        // Each new link starts with an introduction.
        cluster.run_for(10 * SECOND);
        let introductions = record_messages(&mut cluster, |_, _, message| match message {
            Message::Link(LinkMessage::Heartbeat(heartbeat)) => heartbeat.introduction.clone(),
            _ => None,
        });
        cluster.run_for(10 * SECOND);
        assert_eq!(introductions.take().len(), 0, "seed {seed}: the nodes still dial");
    }
}

/// Restarts 2 nodes, which dial each other at once, and returns for how many milliseconds the first then
/// lacks its link. The second finishes the inbound handshake `accept_delay` later.
fn measure_link_outage_ms(seed: u64, accept_delay: Duration) -> usize {
    let mut cluster = Cluster::start(ClusterOptions { seed, ..ClusterOptions::default() });
    let (first, second) = (NodeId(1), NodeId(2));
    let has_link = |cluster: &Cluster| {
        let peers = cluster.get_node(first).get_status().peers;
        peers.iter().any(|peer| peer.node_id == second && peer.is_responsive)
    };
    cluster.set_accept_delay(second, accept_delay);
    cluster.restart_node(first);
    cluster.restart_node(second);
    cluster.wait_until("the restarted nodes have a link", has_link);
    cluster.set_accept_delay(second, Duration::ZERO);
    let mut outage_ms = 0;
    for _ in 0..3000 {
        cluster.run_for(Duration::from_millis(1));
        outage_ms += usize::from(!has_link(&cluster));
    }
    outage_ms
}

/// One end sees the links open together, and the other one after the other.
#[test]
fn both_ends_keep_the_same_link_after_a_slow_handshake() {
    let measure_outages = |delay_ms| -> [_; 8] {
        let accept_delay = Duration::from_millis(delay_ms);
        std::array::from_fn(|seed| measure_link_outage_ms(seed as u64, accept_delay))
    };
    assert_eq!(measure_outages(900), [0; 8], "a handshake of under 1 s interrupts the link");
    assert_eq!(measure_outages(1100), [0; 8], "each end closes the link that the other keeps");
}
