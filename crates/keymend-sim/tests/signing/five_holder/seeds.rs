//! The distribution, replacement and erasure of triple seeds.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use keymend_crypto::ecdsa::five_holder::TripleSeed;
use keymend_protocol::message::Message;
use keymend_protocol::sign::SetupStep;
use keymend_protocol::sign::five_holder::{SeedCursor, SeedUpdate};
use keymend_protocol::{Limits, Priority};
use keymend_sim::{FrameFaults, Verdict};

use super::*;

const MINUTE: Duration = Duration::from_secs(60);

fn count_seeds(cluster: &Cluster, node_id: u32) -> usize {
    cluster.get_node(NodeId(node_id)).count_triple_seeds()
}

impl Fixture {
    fn take_updates(&mut self) -> Vec<(NodeId, NodeId, Box<SeedUpdate>)> {
        let select_update = |(sender, recipient, message)| match message {
            FiveHolderMessage::SeedUpdate(update) => Some((sender, recipient, update)),
            _ => None,
        };
        self.take_five_holder_messages().into_iter().filter_map(select_update).collect()
    }

    /// Returns each seed that was sent since the last call, with its triple.
    fn take_seeds(&mut self) -> BTreeMap<[u8; 32], [NodeId; 3]> {
        let mut seeds = BTreeMap::new();
        for (owner, recipient, update) in self.take_updates() {
            for delivered in update.seeds {
                let triple = [owner, delivered.members[0], delivered.members[1]];
                assert!(
                    triple.is_sorted() && triple.contains(&recipient),
                    "{recipient} got {triple:?}"
                );
                seeds.insert(*delivered.seed.expose_bytes(), triple);
            }
        }
        seeds
    }

    fn list_seed_counts(&self) -> [usize; 5] {
        [1, 2, 3, 4, 5].map(|node_id| count_seeds(&self.cluster, node_id))
    }

    fn lose_updates(&mut self) {
        self.intercept_five_holder_messages(|_, _, message| {
            !matches!(message, FiveHolderMessage::SeedUpdate(_))
        });
    }
}

#[test]
fn seeds_go_only_to_their_members_and_a_new_process_gets_new_ones() {
    let mut fixture = create_fixture();
    let mut known = fixture.take_seeds();
    assert_eq!((known.len(), fixture.list_seed_counts()), (10, [6; 5]));
    for node_id in fixture.cluster.list_nodes() {
        fixture.restart_node(node_id);
        fixture.cluster.run_for(DISTRIBUTION_TIME);
        let seeds = fixture.take_seeds();
        assert!(
            seeds
                .iter()
                .all(|(seed, triple)| triple.contains(&node_id) && !known.contains_key(seed))
        );
        assert_eq!((seeds.len(), fixture.list_seed_counts()), (6, [6; 5]));
        known.extend(seeds);
        fixture.assert_signer_count(5);
    }
}

/// Node 1 owns 3 of the triples of node 5, and first gets 3 or 4 setup jobs of `job_time`.
#[test]
fn seed_distribution_waits_neither_for_a_tick_nor_for_setups() {
    for job_time in [0, 100].map(Duration::from_millis) {
        let Fixture { mut cluster, .. } = create_fixture();
        cluster.restart_node(NodeId(5));
        cluster.wait_until("node 5 has its links", |cluster| {
            let peers = cluster.get_node(NodeId(5)).get_status().peers;
            peers.iter().filter(|peer| peer.is_responsive).count() == 4
        });
        cluster.run_for(Duration::from_millis(50));
        cluster.set_job_time(NodeId(1), job_time);
        for sender in 2..=5 {
            let step = Box::new(SetupStep::Request);
            let message = SignMessage::Setup { generation: 1 << 40, is_urgent: true, step };
            assert!(cluster.inject_message(NodeId(sender), NodeId(1), message));
        }
        cluster.run_for(Duration::from_millis(400) + job_time / 2);
        assert_eq!(count_seeds(&cluster, 5), 6, "job_time {job_time:?}");
    }
}

#[test]
fn refresh_replaces_the_triple_seeds_of_its_key() {
    let mut fixture = create_fixture();
    fixture.take_seeds();
    fixture.cluster.refresh_key(fixture.coordinator, fixture.key.record.key_id).unwrap();
    fixture.cluster.run_for(DISTRIBUTION_TIME);
    fixture.assert_signer_count(5);
    assert_eq!(fixture.take_seeds().len(), 10, "triple seeds outlive a refresh");
    fixture.cluster.run_for(Duration::from_secs(1));
    assert_eq!(fixture.list_seed_counts(), [6; 5]);
}

#[test]
fn refreshed_key_uses_no_earlier_seed() {
    let mut fixture = create_fixture();
    let take_starts = |fixture: &mut Fixture| {
        let select_start = |(_, _, message)| match message {
            FiveHolderMessage::Start(start) => Some(start),
            _ => None,
        };
        fixture.take_five_holder_messages().into_iter().filter_map(select_start).collect::<Vec<_>>()
    };
    fixture.assert_signer_count(5);
    let mut start = take_starts(&mut fixture).remove(0);
    let (old_ids, coordinator) = (start.seed_ids, fixture.coordinator);
    let key = fixture.cluster.refresh_key(coordinator, fixture.key.record.key_id).unwrap();
    // A corrupt coordinator proposes the retired seeds.
    (start.sequence, start.proposal.version) = (11, key.record.compute_version_id().digest);
    fixture.cluster.inject_message(coordinator, fixture.peers[0], FiveHolderMessage::Start(start));
    fixture.cluster.run_for(Duration::from_millis(10));
    let messages = fixture.take_five_holder_messages();
    assert!(
        messages.iter().any(|(.., message)| matches!(message, FiveHolderMessage::Abort { .. }))
    );
    for _ in 0..50 {
        fixture.sign_payload();
        fixture.cluster.run_for(Duration::from_millis(100));
    }
    let new_ids: Vec<_> =
        take_starts(&mut fixture).iter().flat_map(|start| start.seed_ids).collect();
    assert!(!new_ids.is_empty() && new_ids.iter().all(|seed_id| !old_ids.contains(seed_id)));
}

/// The first refresh starts a slow job for new seeds on their owner. The second commits during it.
#[test]
fn refresh_retires_seeds_that_are_not_yet_distributed() {
    for job_time in [2, 7].map(Duration::from_secs) {
        let mut cluster = Cluster::start(ClusterOptions { worker_count: 8, ..build_options() });
        let (key, owner) = (cluster.create_key(Scheme::EcdsaSecp256k1), NodeId(1));
        cluster.run_for(2 * DISTRIBUTION_TIME);
        cluster.refresh_key(owner, key.record.key_id).unwrap();
        cluster.set_job_time(owner, job_time);
        cluster.run_for(Duration::from_millis(1300));
        cluster.set_job_time(owner, Duration::ZERO);
        cluster.refresh_key(owner, key.record.key_id).unwrap();
        let observed = Rc::new(RefCell::new((BTreeSet::new(), BTreeSet::new())));
        let recorder = Rc::clone(&observed);
        cluster.set_frame_hook(move |sender, _, frame| {
            let (seeds, proposed_ids) = &mut *recorder.borrow_mut();
            match &frame.message {
                Message::Sign(SignMessage::FiveHolder(FiveHolderMessage::SeedUpdate(update)))
                    if sender == owner =>
                {
                    seeds.extend(update.seeds.iter().map(|sent| *sent.seed.expose_bytes()))
                }
                Message::Sign(SignMessage::FiveHolder(FiveHolderMessage::Start(start))) => {
                    proposed_ids.insert(format!("{:?}", start.seed_ids));
                }
                _ => {}
            }
            Verdict::Deliver
        });
        for _ in 0..120 {
            cluster.sign_with_key(owner, &key).unwrap();
            cluster.run_for(Duration::from_millis(100));
        }
        // The owner has 6 triples. Only the replacements of the job's seeds are ever proposed.
        let (seeds, proposed_ids) = observed.take();
        assert_eq!((seeds.len(), proposed_ids.len()), (12, 1), "job_time {job_time:?}");
        assert!(count_five_holder_signatures(&mut cluster, owner, &key) >= 9);
    }
}

#[test]
fn refresh_erases_seeds_whose_replacement_is_lost() {
    let mut fixture = create_fixture();
    fixture.intercept_five_holder_messages(|_, _, _| false);
    fixture.cluster.refresh_key(fixture.coordinator, fixture.key.record.key_id).unwrap();
    fixture.cluster.run_for(Duration::from_secs(5));
    assert_eq!(count_seeds(&fixture.cluster, 5), 0);
    fixture.assert_signer_count(3);
    fixture.intercept_five_holder_messages(|_, _, _| true);
    fixture.cluster.run_for(2 * DISTRIBUTION_TIME);
    fixture.assert_signer_count(5);
}

#[test]
fn repeated_refreshes_leave_other_keys_with_five_holders() {
    for interval_ms in [70, 450, 1300] {
        let link_delay = Duration::from_millis(5);
        let mut fixture = create_fixture_with(ClusterOptions { link_delay, ..build_options() });
        let other_key = fixture.cluster.create_key(Scheme::EcdsaSecp256k1);
        for _ in 0..25 {
            fixture.cluster.refresh_key(fixture.coordinator, other_key.record.key_id).unwrap();
            fixture.cluster.run_for(Duration::from_millis(interval_ms));
            fixture.assert_signer_count(5);
        }
        fixture.cluster.run_for(2 * DISTRIBUTION_TIME);
        fixture.take_messages();
        fixture.cluster.run_for(DISTRIBUTION_TIME);
        assert!(fixture.take_five_holder_messages().is_empty());
        assert_eq!(fixture.list_seed_counts(), [6; 5]);
        fixture.assert_signer_count(5);
    }
}

#[test]
fn cluster_without_an_ecdsa_key_has_no_seeds() {
    let mut fixture = Fixture::with_options(Scheme::Ed25519, build_options());
    assert!(fixture.take_five_holder_messages().is_empty());
}

#[test]
fn every_seed_is_replaced_within_ten_minutes_without_a_failed_attempt() {
    let mut fixture = create_fixture();
    let old_seeds = fixture.take_seeds();
    let (mut new_seeds, mut renewal_times) = (BTreeMap::new(), BTreeSet::new());
    // One member gets its seeds long after the coordinator.
    let (slow_member, end) = (NodeId(5), fixture.cluster.get_time() + 10 * MINUTE);
    fixture.coordinator = NodeId(4);
    while fixture.cluster.get_time() < end {
        fixture.intercept_five_holder_messages(move |_, recipient, message| {
            recipient != slow_member || !matches!(message, FiveHolderMessage::SeedUpdate(_))
        });
        fixture.cluster.run_for(Duration::from_secs(1));
        let seeds = fixture.take_seeds();
        if seeds.is_empty() {
            continue;
        }
        renewal_times.insert(fixture.cluster.get_time());
        new_seeds.extend(seeds);
        for step in 0..20 {
            if step == 5 {
                fixture.intercept_five_holder_messages(|_, _, _| true);
            }
            fixture.assert_signer_count(5);
            fixture.cluster.run_for(Duration::from_millis(150));
        }
        new_seeds.extend(fixture.take_seeds());
    }
    assert!(new_seeds.len() == 10 && new_seeds.keys().all(|seed| !old_seeds.contains_key(seed)));
    assert!(renewal_times.len() >= 2, "{renewal_times:?}");
    fixture.cluster.run_for(MINUTE);
    assert_eq!(fixture.list_seed_counts(), [6; 5]);
    fixture.assert_signer_count(5);
}

#[test]
fn seed_expires_without_a_replacement_and_no_duplicate_restores_it() {
    let mut fixture = create_fixture();
    let updates = fixture.take_updates();
    fixture.lose_updates();
    fixture.cluster.run_for(10 * MINUTE + MINUTE / 2);
    assert_eq!(count_seeds(&fixture.cluster, 5), 6);
    fixture.cluster.run_for(MINUTE / 2);
    assert_eq!(count_seeds(&fixture.cluster, 5), 0);
    for (owner, recipient, update) in updates {
        fixture.cluster.inject_message(owner, recipient, FiveHolderMessage::SeedUpdate(update));
    }
    fixture.assert_signer_count(3);
    assert_eq!(count_seeds(&fixture.cluster, 5), 0);
    fixture.intercept_five_holder_messages(|_, _, _| true);
    fixture.cluster.run_for(2 * DISTRIBUTION_TIME);
    fixture.assert_signer_count(5);
}

/// S9, T2
#[test]
fn seeds_are_erased_after_a_restart_a_fencing_or_a_suspension_but_not_a_reconnection() {
    type InjectEvent = fn(&mut Cluster, NodeId);
    let cases: [(InjectEvent, usize); 4] = [
        (|cluster, member| cluster.disconnect_nodes(member, NodeId(5)), 6),
        (Cluster::restart_node, 3),
        (
            |cluster, member| {
                cluster.replace_node(member);
                cluster.cut_power(member);
            },
            3,
        ),
        (|cluster, _| cluster.set_clock_skew(NodeId(5), 5000), 0),
    ];
    for (offset, (inject_event, expected_count)) in cases.into_iter().enumerate() {
        for member in [NodeId(1), NodeId(4)] {
            let mut fixture = create_fixture();
            fixture.lose_updates();
            inject_event(&mut fixture.cluster, member);
            fixture.cluster.run_for(Duration::from_secs(2));
            assert_eq!(
                count_seeds(&fixture.cluster, 5),
                expected_count,
                "case {offset}, node_id {member}"
            );
        }
    }
}

/// S9
#[test]
fn link_renewals_fail_no_attempt_and_replace_no_seed() {
    let limits = Limits { link_lifetime: Duration::from_secs(12), ..Default::default() };
    let link_delay = Duration::from_millis(5);
    let mut fixture = create_fixture_with(ClusterOptions { limits, link_delay, ..build_options() });
    fixture.take_messages();
    let end = fixture.cluster.get_time() + limits.link_lifetime;
    while fixture.cluster.get_time() < end {
        let latency = fixture.sign_payload();
        let message_count = fixture.take_five_holder_messages().len();
        let expected = [(24, 3 * link_delay), (0, 4 * link_delay)];
        assert!(expected.contains(&(message_count, latency)), "{message_count} in {latency:?}");
    }
    fixture.assert_signer_count(5);
}

#[test]
fn suspended_node_gets_new_seeds() {
    let mut fixture = create_fixture();
    let old_seeds = fixture.take_seeds();
    fixture.cluster.set_clock_skew(NodeId(2), 1500);
    fixture.cluster.run_for(DISTRIBUTION_TIME);
    let seeds = fixture.take_seeds();
    assert!(seeds.len() == 6 && seeds.keys().all(|seed| !old_seeds.contains_key(seed)));
    fixture.assert_signer_count(5);
}

#[test]
fn seeds_follow_a_layout_change() {
    let mut fixture = create_fixture();
    let added = fixture.cluster.add_node();
    fixture.cluster.change_layout(&[added], &[NodeId(3)]);
    fixture.cluster.run_for(5 * DISTRIBUTION_TIME);
    // No key is on both the added and the drained node.
    assert_eq!(count_seeds(&fixture.cluster, 5), 9);
    fixture.coordinator = added;
    fixture.assert_signer_count(5);
    fixture.cluster.retire_old_layouts();
    fixture.cluster.run_for(DISTRIBUTION_TIME);
    assert_eq!(fixture.list_seed_counts(), [6, 6, 0, 6, 6]);
    fixture.assert_signer_count(5);
}

/// Node 2 sends seeds and withdrawals for every ordered pair of nodes.
#[test]
fn node_cannot_change_the_triples_of_other_owners() {
    let mut fixture = create_fixture_with(ClusterOptions { node_count: 6, ..build_options() });
    let corrupt = NodeId(2);
    let keys: Vec<_> =
        (0..20).map(|_| fixture.cluster.create_key(Scheme::EcdsaSecp256k1)).collect();
    fixture.cluster.run_for(DISTRIBUTION_TIME);
    let updates = fixture.take_updates();
    let template = updates.iter().find_map(|(.., update)| update.seeds.first()).unwrap().clone();
    let pairs = (0..36).map(|number| [NodeId(1 + number / 6), NodeId(1 + number % 6)]);
    for (_, recipient, mut update) in updates.into_iter().filter(|(owner, ..)| *owner == corrupt) {
        update.base = SeedCursor { generation: update.generation, ..update.base };
        update.seed_ids = pairs.clone().map(|members| (members, None)).collect();
        for members in pairs.clone().chain(pairs.clone()) {
            let delivered = update.seeds.push_mut(template.clone());
            (delivered.members, delivered.seed) =
                (members, TripleSeed::generate(fixture.cluster.get_rng()).into());
        }
        fixture.cluster.inject_message(corrupt, recipient, FiveHolderMessage::SeedUpdate(update));
    }
    fixture.cluster.run_for(Duration::from_millis(10));
    assert!(count_seeds(&fixture.cluster, 6) > 10);
    let key = keys.iter().find(|key| !key.record.holders.contains(&corrupt)).unwrap();
    for coordinator in key.record.holders {
        assert!(count_five_holder_signatures(&mut fixture.cluster, coordinator, key) >= 9);
    }
}

#[test]
fn seeds_arrive_despite_lost_duplicated_and_reordered_frames() {
    for seed in 0..8 {
        let limits = Limits { triple_seed_lifetime: MINUTE, ..Default::default() };
        let mut fixture = create_fixture_with(ClusterOptions { seed, limits, ..build_options() });
        fixture.cluster.set_frame_faults(FrameFaults {
            loss_probability: 0.2,
            duplication_probability: 0.2,
            delay_probability: 0.3,
            max_delay: Duration::from_secs(2),
        });
        for node_id in fixture.cluster.list_nodes() {
            fixture.restart_node(node_id);
            fixture.cluster.run_for(MINUTE / 4);
        }
        fixture.cluster.set_frame_faults(FrameFaults::default());
        fixture.cluster.run_for(2 * DISTRIBUTION_TIME);
        for coordinator in fixture.key.record.holders {
            fixture.coordinator = coordinator;
            fixture.assert_signer_count(5);
        }
    }
}

/// R9
#[test]
fn returning_zone_causes_few_background_messages_and_only_within_its_cell() {
    let mut cluster =
        Cluster::start(ClusterOptions { node_count: 24, cell_count: 2, ..build_options() });
    let keys: Vec<_> = (0..40).map(|_| cluster.create_key(Scheme::EcdsaSecp256k1)).collect();
    cluster.run_for(DISTRIBUTION_TIME);
    let counts_by_link = Rc::new(RefCell::new(BTreeMap::<_, usize>::new()));
    let recorder = Rc::clone(&counts_by_link);
    cluster.set_frame_hook(move |sender, recipient, frame| {
        if let Message::Sign(SignMessage::FiveHolder(message)) = &frame.message {
            assert!(
                frame.get_priority() == Priority::Background && sender.max(recipient) <= NodeId(12)
            );
            *recorder.borrow_mut().entry((sender, recipient)).or_default() +=
                usize::from(matches!(message, FiveHolderMessage::SeedUpdate(_)));
        }
        Verdict::Deliver
    });
    [2, 5, 8, 11].into_iter().for_each(|node_id| cluster.replace_node(NodeId(node_id)));
    cluster.run_for(DISTRIBUTION_TIME);
    let highest_count = counts_by_link.take().into_values().max().unwrap();
    assert!(highest_count <= 5, "one link carried {highest_count} updates");
    cluster.run_for(MINUTE);
    assert_eq!(counts_by_link.take(), BTreeMap::new());
    cluster.clear_frame_hook();
    assert!((1..=24).all(|node_id| count_seeds(&cluster, node_id) == 55));
    for key in &keys {
        assert!(count_five_holder_signatures(&mut cluster, key.record.holders[2], key) >= 9);
    }
}

/// Two other nodes are down, so the repair of some keys is blocked (R8).
#[test]
fn rebuilt_node_gets_its_seeds_before_its_recovery_ends() {
    let mut fixture = create_fixture_with(ClusterOptions { node_count: 7, ..build_options() });
    (0..20).for_each(|_| drop(fixture.cluster.create_key(Scheme::Ed25519)));
    let (replaced, mut others) = (fixture.peers[0], fixture.cluster.list_nodes());
    others.retain(|node_id| !fixture.key.record.holders.contains(node_id));
    others.into_iter().for_each(|node_id| fixture.cluster.crash_node(node_id));
    fixture.cluster.replace_node(replaced);
    fixture.cluster.run_for(DISTRIBUTION_TIME);
    assert!(!fixture.cluster.get_node(replaced).get_status().recovery.is_complete);
    assert_eq!(count_seeds(&fixture.cluster, replaced.0), 6);
}
