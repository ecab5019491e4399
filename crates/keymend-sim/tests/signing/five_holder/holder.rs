//! What a holder requires before it sends a nonce point or a fragment.

use std::sync::Arc;

use keymend_protocol::Limits;
use keymend_protocol::api::{Operation, Payload};
use keymend_protocol::cluster::KeyStatus;
use keymend_protocol::sign::Refusal;
use keymend_protocol::sign::five_holder::FiveHolderStart;

use super::*;
use crate::fixture::WIDE_AREA_DELAY;

const SHORT_WAIT: Duration = Duration::from_millis(100);

fn create_wide_area_fixture(limits: Limits) -> Fixture {
    create_fixture_with(ClusterOptions { link_delay: WIDE_AREA_DELAY, limits, ..build_options() })
}

impl Fixture {
    /// Signs, and returns the coordinator's first message.
    fn record_start(&mut self) -> Box<FiveHolderStart> {
        self.assert_signer_count(5);
        let messages = self.take_five_holder_messages().into_iter();
        let mut starts = messages.filter_map(|(.., message)| match message {
            FiveHolderMessage::Start(start) => Some(start),
            _ => None,
        });
        starts.next_back().unwrap()
    }

    /// Sends `start` in the coordinator's name. Returns how many holders answer with a nonce point.
    fn count_accepting_holders(&mut self, start: &FiveHolderStart) -> usize {
        self.take_messages();
        for peer in self.peers {
            let message = FiveHolderMessage::Start(Box::new(start.clone()));
            assert!(self.cluster.inject_message(self.coordinator, peer, message));
        }
        self.cluster.run_for(SHORT_WAIT);
        let messages = self.take_five_holder_messages().into_iter();
        let points =
            messages.filter(|(.., message)| matches!(message, FiveHolderMessage::Point { .. }));
        points.map(|(sender, ..)| sender).collect::<std::collections::BTreeSet<_>>().len()
    }

    fn list_fragment_senders(&mut self) -> Vec<NodeId> {
        let messages = self.take_five_holder_messages().into_iter();
        let fragments =
            messages.filter(|(.., message)| matches!(message, FiveHolderMessage::Fragment { .. }));
        fragments.map(|(sender, ..)| sender).collect()
    }
}

#[test]
fn signature_takes_three_delays_and_less_than_6_kb() {
    let mut fixture = create_wide_area_fixture(Limits::default());
    let holders = fixture.key.record.holders;
    let count_bytes = |fixture: &Fixture| -> usize {
        holders.iter().map(|holder| fixture.cluster.count_received_bytes(*holder)).sum()
    };
    holders.iter().for_each(|holder| fixture.cluster.set_bandwidth(*holder, Some(100_000)));
    let cost_of_signature = |_| {
        let earlier_bytes = count_bytes(&fixture);
        fixture.take_messages();
        let latency = fixture.sign_payload();
        let delay_count = latency.as_millis() / WIDE_AREA_DELAY.as_millis();
        (count_bytes(&fixture) - earlier_bytes, fixture.take_messages().len(), delay_count)
    };
    // A heartbeat can coincide with one signature.
    let (bytes, message_count, delay_count) = (0..3).map(cost_of_signature).min().unwrap();
    assert!((3000..6000).contains(&bytes), "{bytes} bytes");
    assert_eq!((message_count, delay_count), (24, 3));
    assert_eq!(holders.map(|holder| fixture.count_signed_events(holder)), [3; 5]);
    assert_eq!(fixture.list_alarms(), []);
    fixture.assert_no_open_session();
}

#[test]
fn context_is_accepted_once_while_its_seeds_exist() {
    let mut fixture = create_fixture();
    let mut start = fixture.record_start();
    // Neither field is part of the context.
    start.proposal.attempt_id.number += 1;
    start.proposal.remaining_ms = 100;
    assert_eq!(fixture.count_accepting_holders(&start), 0);
    start.sequence += 1000;
    assert_eq!(fixture.count_accepting_holders(&start), 4);
    for peer in fixture.peers {
        fixture.cluster.disconnect_nodes(fixture.coordinator, peer);
    }
    // The seeds have been replaced, but not erased. The client asks for the same digest again.
    fixture.cluster.run_for(Duration::from_secs(630));
    let operation = start.proposal.request.item.operation.clone();
    start.proposal.request = fixture.cluster.create_request(operation).into();
    assert_eq!(fixture.count_accepting_holders(&start), 0);
    start.sequence += 1;
    assert_eq!(fixture.count_accepting_holders(&start), 4);
}

#[test]
fn sequence_stays_used_when_its_coordinator_returns_to_an_earlier_boot_id() {
    let mut fixture = create_fixture();
    let used = fixture.record_start();
    let disk = fixture.cluster.snapshot_disk(fixture.coordinator);
    fixture.cluster.pause_node(fixture.coordinator);
    let copy = fixture.cluster.start_copy(fixture.coordinator, &disk);
    fixture.cluster.run_for(DISTRIBUTION_TIME);
    fixture.cluster.set_machine_paused(copy, true);
    fixture.cluster.resume_node(fixture.coordinator);
    fixture.cluster.run_for(2 * DISTRIBUTION_TIME);
    let mut start = fixture.record_start();
    assert_ne!(start.seed_ids[0], used.seed_ids[0], "the holders saw no other boot ID");
    start.sequence = used.sequence;
    assert_eq!(fixture.count_accepting_holders(&start), 0);
    start.sequence += 1000;
    assert_eq!(fixture.count_accepting_holders(&start), 4);
}

/// T4
#[test]
fn holder_sends_no_point_for_a_digest_that_the_client_did_not_sign() {
    let mut fixture = create_fixture();
    let mut start = fixture.record_start();
    start.sequence += 1;
    let Operation::Sign(arguments) = &mut Arc::make_mut(&mut start.proposal.request).item.operation
    else {
        panic!("the proposal does not sign");
    };
    arguments.payload = Payload::Digest([7; 32]);
    assert_eq!(fixture.count_accepting_holders(&start), 0);
    fixture.assert_no_open_session();
}

/// T4, S8
#[test]
fn sequence_exempts_at_most_two_holders_from_their_sync_and_counts_once() {
    let mut fixture = create_fixture();
    let mut start = fixture.record_start();
    let count_authorizations = |fixture: &Fixture| {
        let events = fixture.peers.iter().flat_map(|peer| fixture.cluster.get_audit_events(*peer));
        events.filter(|event| matches!(event, AuditEvent::Authorized { .. })).count()
    };
    let offsets =
        fixture.peers.map(|peer| fixture.key.record.find_index(peer).unwrap().to_offset());
    for (exempt_count, expected_count) in [(2, 2), (3, 4), (4, 4)] {
        let mask: u64 = offsets[..exempt_count].iter().map(|offset| 1 << offset).sum();
        start.sequence = ((start.sequence + 1) % (1 << 56)) | mask << 56;
        let operation = start.proposal.request.item.operation.clone();
        start.proposal.request = fixture.cluster.create_request(operation).into();
        let earlier_count = count_authorizations(&fixture);
        assert_eq!(fixture.count_accepting_holders(&start), 4);
        assert_eq!(count_authorizations(&fixture) - earlier_count, expected_count);
    }
    start.sequence ^= 1 << 56;
    assert_eq!(fixture.count_accepting_holders(&start), 0);
}

#[test]
fn members_of_a_triple_refuse_a_false_seed_id() {
    let mut fixture = create_fixture();
    let mut start = fixture.record_start();
    start.sequence += 1;
    // The triple of the indexes 3, 4 and 5.
    start.seed_ids[9].0[0] ^= 1;
    assert_eq!(fixture.count_accepting_holders(&start), 1);
    fixture.assert_no_open_session();
}

/// Three holders send the missing point in its owner's stead.
#[test]
fn holder_releases_no_fragment_without_the_point_of_each_peer_on_its_own_link() {
    let mut fixture = create_wide_area_fixture(Limits::default());
    let (coordinator, [victim, owner, first, second]) = (fixture.coordinator, fixture.peers);
    fixture.intercept_five_holder_messages(move |sender, recipient, _| {
        (sender, recipient) != (owner, victim)
    });
    fixture.take_messages();
    fixture.sign_payload();
    let mut messages = fixture.take_five_holder_messages().into_iter();
    let (.., point) = messages.find(|(sender, ..)| *sender == owner).unwrap();
    let is_fragment = |message| matches!(message, FiveHolderMessage::Fragment { .. });
    assert!(!messages.any(|(sender, _, message)| sender == victim && is_fragment(message)));
    for sender in [coordinator, first, second] {
        fixture.cluster.inject_message(sender, victim, point.clone());
    }
    fixture.cluster.run_for(SHORT_WAIT);
    assert_eq!(fixture.list_fragment_senders(), []);
    fixture.cluster.inject_message(owner, victim, point);
    fixture.cluster.run_for(SHORT_WAIT);
    assert_eq!(fixture.list_fragment_senders(), [victim]);
}

#[test]
fn holder_releases_no_fragment_after_a_disabling_an_audit_failure_or_a_suspension() {
    let events: [fn(&mut Fixture, NodeId); 4] = [
        |_, _| {},
        |fixture, _| fixture.cluster.set_key_status(fixture.key.record.key_id, KeyStatus::Disabled),
        |fixture, holder| fixture.cluster.with_node(holder, |node| node.set_audit_available(false)),
        |fixture, holder| fixture.cluster.set_clock_skew(holder, 5000),
    ];
    for (offset, inject_event) in events.into_iter().enumerate() {
        let mut fixture = create_wide_area_fixture(Limits::default());
        let holder = fixture.peers[0];
        fixture.start_requests(1);
        fixture.cluster.run_for(WIDE_AREA_DELAY * 3 / 2);
        inject_event(&mut fixture, holder);
        fixture.cluster.run_for(SHORT_WAIT);
        assert_eq!(
            fixture.list_fragment_senders().contains(&holder),
            offset == 0,
            "event {offset}"
        );
    }
}

/// S6, P6
#[test]
fn sessions_of_one_coordinator_are_bounded_and_expire() {
    let mut fixture =
        create_wide_area_fixture(Limits { five_holder_sessions_per_peer: 8, ..Default::default() });
    let (mut start, holder) = (fixture.record_start(), fixture.peers[0]);
    for _ in 0..20 {
        start.sequence += 1;
        start.proposal.attempt_id.number += 1;
        fixture.cluster.inject_message(
            fixture.coordinator,
            holder,
            FiveHolderMessage::Start(start.clone()),
        );
    }
    fixture.cluster.run_for(SHORT_WAIT);
    assert_eq!(fixture.cluster.get_node(holder).get_status().open_session_count, 8);
    let messages = fixture.take_messages().into_iter();
    let refusals = messages.filter(|(.., message)| {
        matches!(message, SignMessage::Refusal { reason: Refusal::Busy, .. })
    });
    assert_eq!(refusals.count(), 12);
    fixture.assert_no_open_session();
}

#[test]
fn signature_takes_20_messages_on_short_links() {
    let mut fixture = create_fixture();
    fixture.take_messages();
    fixture.sign_payload();
    fixture.cluster.run_for(Duration::from_millis(100));
    assert_eq!(fixture.take_five_holder_messages().len(), 20);
}

/// S5: the other holders get no fragment out, so only their points tell the coordinator who is silent.
#[test]
fn coordinator_gets_the_deferred_points_beside_a_silent_holder() {
    let mut fixture = create_fixture();
    fixture.cluster.pause_node(fixture.peers[0]);
    fixture.take_messages();
    fixture.start_requests(1);
    fixture.cluster.run_for(Duration::from_millis(8));
    let coordinator = fixture.coordinator;
    let is_response = |(_, recipient, message): &(_, NodeId, _)| {
        *recipient == coordinator
            && matches!(message, SignMessage::FiveHolder(FiveHolderMessage::Point { .. }))
    };
    let messages = fixture.take_messages();
    assert_eq!(messages.iter().filter(|envelope| is_response(envelope)).count(), 3);
}

/// S5: no holder expects the first slow sync, during which its fragment waits with its point.
#[test]
fn coordinator_gets_the_deferred_points_during_a_slow_sync() {
    let mut fixture = create_fixture();
    let timing =
        keymend_sim::AuditTiming { sync_time: Duration::from_millis(50), ..Default::default() };
    fixture.peers.iter().for_each(|peer| fixture.cluster.set_audit_timing(*peer, timing));
    fixture.take_messages();
    fixture.start_requests(1);
    fixture.cluster.run_for(Duration::from_millis(8));
    let responders = fixture.take_five_holder_messages().into_iter();
    assert_eq!(responders.filter(|(_, recipient, _)| *recipient == fixture.coordinator).count(), 4);
}

/// S5: a fragment that carries the point answers the proposal, so its sender is not silent afterwards.
#[test]
fn request_after_an_idle_period_probes_no_holder() {
    let mut fixture = create_fixture();
    for _ in 0..3 {
        fixture.sign_payload();
        fixture.cluster.run_for(Duration::from_millis(200));
        fixture.take_messages();
        fixture.sign_payload();
        let messages = fixture.take_messages().into_iter();
        let probes = messages.filter(|(.., message)| matches!(message, SignMessage::Probe { .. }));
        assert_eq!(probes.count(), 0);
    }
}
