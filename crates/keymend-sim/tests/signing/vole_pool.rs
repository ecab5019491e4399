//! S10: the pools of VOLEs from which three holders sign.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_crypto::ecdsa::{Round1Message, VoleKind};
use keymend_protocol::sign::{RefillRequest, SetupStep, SignMessage, Urgency, VoleMessage};
use keymend_protocol::{EcdsaMode, Limits, NodeId};
use keymend_sim::{ClusterOptions, FrameFaults};

use crate::fixture::{DEADLINE, Envelope, Fixture, WIDE_AREA_DELAY};

const SECOND: Duration = Duration::from_secs(1);
const LOCAL_DELAY: Duration = Duration::from_micros(250);

/// Starts three holders with `modes`: the coordinator, and the first two of `peers`.
fn start_three_holders(modes: [EcdsaMode; 3], link_delay: Duration) -> Fixture {
    let mut fixture = Fixture::with_delay(Scheme::EcdsaSecp256k1, link_delay);
    for (node_id, mode) in fixture.key.record.holders.into_iter().zip(modes) {
        fixture.cluster.set_ecdsa_mode(node_id, mode);
        fixture.restart_node(node_id);
    }
    fixture.cluster.run_for(3 * SECOND);
    fixture.keep_three_holders();
    fixture.take_messages();
    fixture
}

fn start_compact_holders() -> Fixture {
    let mut fixture = start_five_holders(LOCAL_DELAY, Limits::default());
    fixture.keep_three_holders();
    fixture.take_messages();
    fixture
}

fn start_five_holders(link_delay: Duration, limits: Limits) -> Fixture {
    let options =
        ClusterOptions { link_delay, limits, ecdsa_mode: EcdsaMode::Compact, ..Default::default() };
    Fixture::with_options(Scheme::EcdsaSecp256k1, options)
}

/// Signs `count` payloads, one per `interval`, and returns the highest latency.
fn sign_steadily(fixture: &mut Fixture, count: usize, interval: Duration) -> Duration {
    let mut handles = Vec::new();
    for _ in 0..count {
        handles.extend(fixture.start_requests(1));
        fixture.cluster.run_for(interval);
    }
    handles.into_iter().map(|handle| fixture.wait_for_signature(handle)).max().unwrap()
}

fn get_refill((.., message): &Envelope) -> Option<&RefillRequest> {
    match message {
        SignMessage::Vole(VoleMessage::Request(request)) => Some(request),
        _ => None,
    }
}

fn get_round1((.., message): &Envelope) -> Option<&Round1Message> {
    match message {
        SignMessage::EcdsaStart { round1, .. } => round1.as_deref(),
        SignMessage::EcdsaRound1 { message, .. } => Some(message),
        _ => None,
    }
}

fn is_response(message: &SignMessage) -> bool {
    matches!(message, SignMessage::Vole(VoleMessage::Response { .. }))
}

fn count_awaited_refills(messages: &[Envelope]) -> usize {
    messages
        .iter()
        .filter_map(get_refill)
        .filter(|refill| refill.urgency == Urgency::Awaited)
        .count()
}

/// Signs, and returns a refill request that the coordinator sent to the first of `peers`.
fn record_refill(fixture: &mut Fixture) -> RefillRequest {
    sign_steadily(fixture, 20, SECOND / 100);
    let (route, messages) = ((fixture.coordinator, fixture.peers[0]), fixture.take_messages());
    messages
        .iter()
        .rev()
        .filter(|(from, to, _)| (*from, *to) == route)
        .find_map(get_refill)
        .unwrap()
        .clone()
}

/// Delivers the round 1 `messages` for `recipient` again, and returns whether it sends a round 2.
fn replay_round1(fixture: &mut Fixture, messages: &[Envelope], recipient: NodeId) -> bool {
    let replayed: Vec<_> = messages
        .iter()
        .filter(|envelope| envelope.1 == recipient && get_round1(envelope).is_some())
        .take(2)
        .collect();
    assert_eq!(replayed.len(), 2);
    fixture.take_messages();
    for (from, to, message) in replayed {
        fixture.cluster.inject_message(*from, *to, message.clone());
    }
    fixture.cluster.run_for(SECOND / 10);
    let is_round2 = |(from, _, message): &Envelope| {
        *from == recipient && matches!(message, SignMessage::EcdsaRound2 { .. })
    };
    fixture.take_messages().iter().any(is_round2)
}

/// Starts an attempt of which `victim` receives nothing, and returns its messages.
fn withhold_attempt(fixture: &mut Fixture, victim: NodeId) -> Vec<Envelope> {
    fixture.set_interceptor(move |_, to, _| to != victim);
    let handle = fixture.start_requests(1)[0];
    fixture.cluster.run_for(SECOND / 200);
    let messages = fixture.take_messages();
    fixture.set_interceptor(|_, _, _| true);
    fixture.wait_for_signature(handle);
    messages
}

/// Two `δ` for one VOLE would reveal the key to the other two signers.
#[test]
fn refuses_a_vole_that_is_named_again() {
    let mut fixture = start_compact_holders();
    let victim = fixture.peers[0];
    let messages = withhold_attempt(&mut fixture, victim);
    assert!(replay_round1(&mut fixture, &messages, victim), "the first use is refused");
    fixture.assert_no_open_session();
    assert!(!replay_round1(&mut fixture, &messages, victim));
    assert!(fixture.sign_payload() < DEADLINE);
}

#[test]
fn never_names_a_vole_twice_although_messages_are_lost_and_repeated() {
    let mut fixture = start_compact_holders();
    let mut message_count = 0;
    fixture.set_interceptor(move |_, _, _| {
        message_count += 1;
        message_count % 97 != 0
    });
    let (mut names, mut seeds) = (BTreeSet::new(), BTreeSet::new());
    for _ in 0..60 {
        fixture.sign_payload();
        for envelope in fixture.take_messages() {
            if let Some(message) = get_round1(&envelope) {
                assert!(names.insert((envelope.0, message.setup_id, message.vole_number)));
                assert!(seeds.insert(message.gadget_seed));
            } else if matches!(envelope.2, SignMessage::Vole(_)) {
                fixture.cluster.inject_message(envelope.0, envelope.1, envelope.2);
            }
        }
    }
    assert!(fixture.count_attempts() > 60 && names.len() > 360);
    assert_eq!(fixture.list_alarms(), []);
}

#[test]
fn erases_the_pools_after_a_suspension() {
    let mut fixture = start_compact_holders();
    let victim = fixture.peers[0];
    let messages = withhold_attempt(&mut fixture, victim);
    fixture.cluster.run_for(SECOND / 10);
    fixture.take_messages();
    fixture.cluster.set_clock_skew(victim, 5_000);
    fixture.cluster.run_for(SECOND);
    assert!(fixture.sign_payload() < DEADLINE);
    let mut new_numbers = BTreeSet::new();
    for envelope in
        fixture.take_messages().iter().filter(|(from, to, _)| [*from, *to].contains(&victim))
    {
        if let SignMessage::Vole(VoleMessage::Response { response, .. }) = &envelope.2 {
            new_numbers.insert((envelope.1, envelope.0, response.number));
        } else if let Some(message) = get_round1(envelope) {
            assert!(new_numbers.contains(&(envelope.0, envelope.1, message.vole_number)));
        }
    }
    assert!(!replay_round1(&mut fixture, &messages, victim));
}

/// S9: a node announces only halves that it has. Its next tick would erase them too.
#[test]
fn erases_the_pools_at_a_suspension_and_not_only_at_the_next_tick() {
    let mut fixture = start_compact_holders();
    let victim = fixture.peers[0];
    for skew_ms in [5_000, 10_000] {
        fixture.cluster.set_clock_skew(victim, skew_ms);
        // An input advances the node's clock.
        fixture.cluster.with_node(victim, |_| ());
    }
    fixture.cluster.run_for(SECOND / 10);
    let messages = fixture.take_messages();
    let is_announcement = |(sender, recipient, message): &Envelope| {
        (*sender, *recipient) == (victim, fixture.coordinator)
            && matches!(message, SignMessage::Vole(VoleMessage::Erased))
    };
    assert_eq!(messages.into_iter().filter(is_announcement).count(), 1);
}

/// Repeats `refill` until `victim` has answered 2,000 more VOLEs. With `sends_seeds`, those become compact.
fn request_unused_voles(
    fixture: &mut Fixture,
    mut refill: RefillRequest,
    victim: NodeId,
    sends_seeds: bool,
) {
    let limit = Limits::default().voles_per_peer;
    fixture.take_messages();
    for _ in 0..8 {
        for _ in 0..limit {
            let message = SignMessage::Vole(VoleMessage::Request(refill.clone()));
            fixture.cluster.inject_message(fixture.coordinator, victim, message);
            refill.gadget_seeds.clear();
        }
        fixture.cluster.run_for(SECOND / 10);
        let get_seed = |(.., message): Envelope| match message {
            SignMessage::Vole(VoleMessage::Response { response, .. }) => {
                Some((response.number, [0; 32]))
            }
            _ => None,
        };
        let seeds: Vec<_> = fixture.take_messages().into_iter().filter_map(get_seed).collect();
        assert!((limit..2 * limit).contains(&seeds.len()), "{} responses", seeds.len());
        refill.gadget_seeds = if sends_seeds { seeds } else { Vec::new() };
    }
}

/// Starts three holders whose pools have no surplus.
fn start_holders_without_surplus() -> Fixture {
    let limits = Limits { surplus_voles_per_peer: 0, min_vole_demand: 300, ..Limits::default() };
    let mut fixture = start_five_holders(LOCAL_DELAY, limits);
    fixture.keep_three_holders();
    fixture.take_messages();
    fixture
}

/// A peer that requests VOLEs and never uses them loses its oldest ones, large or compact.
#[test]
fn bounds_the_halves_that_a_peer_can_request() {
    for sends_seeds in [false, true] {
        let mut fixture = start_holders_without_surplus();
        fixture.set_interceptor(move |_, _, message| {
            if let SignMessage::Vole(VoleMessage::Request(request)) = message {
                request.gadget_seeds.retain(|_| sends_seeds);
            }
            true
        });
        sign_steadily(&mut fixture, 40, SECOND / 100);
        let (refill, victim) = (record_refill(&mut fixture), fixture.peers[0]);
        let messages = withhold_attempt(&mut fixture, victim);
        request_unused_voles(&mut fixture, refill, victim, sends_seeds);
        assert!(!replay_round1(&mut fixture, &messages, victim));
        assert!(fixture.sign_payload() < DEADLINE);
    }
}

/// S3: one batch could otherwise test many guesses of `Δ`.
#[test]
fn answers_nothing_of_a_batch_that_fails_check_1() {
    for index in [0, 7] {
        let mut fixture = start_compact_holders();
        let (valid, victim) = (record_refill(&mut fixture), fixture.peers[0]);
        let mut invalid = valid.clone();
        invalid.requests[index] = vec![1; valid.requests[index].len()].into();
        for refill in [invalid, valid] {
            fixture.cluster.inject_message(
                fixture.coordinator,
                victim,
                SignMessage::Vole(VoleMessage::Request(refill)),
            );
        }
        fixture.cluster.run_for(SECOND);
        assert!(!fixture.take_messages().iter().any(|(.., message)| is_response(message)));
        assert_eq!(fixture.list_alarms().len(), 1);
    }
}

#[test]
fn pair_uses_the_base16_vole_only_if_both_nodes_are_compact() {
    use EcdsaMode::{Baseline, Compact};
    for modes in
        [[Baseline, Compact, Compact], [Compact, Baseline, Compact], [Compact, Compact, Baseline]]
    {
        let mut fixture = start_three_holders(modes, LOCAL_DELAY);
        let modes: BTreeMap<_, _> = fixture.key.record.holders.into_iter().zip(modes).collect();
        sign_steadily(&mut fixture, 10, SECOND / 100);
        let mut routes = BTreeSet::new();
        for (from, to, message) in fixture.take_messages() {
            if let SignMessage::Vole(VoleMessage::Response { response, .. }) = message {
                let kind = if [modes[&from], modes[&to]] == [Compact; 2] {
                    VoleKind::Base16
                } else {
                    VoleKind::Binary
                };
                assert_eq!(response.message.len(), kind.get_response_size());
                routes.insert((from, to));
            }
        }
        assert_eq!(routes.len(), 6);
    }
}

/// Returns the bytes of a signature by 3 holders, with its refills.
fn measure_signature_bytes(mut fixture: Fixture) -> usize {
    let count_bytes = |fixture: &Fixture| -> usize {
        fixture
            .cluster
            .list_running_nodes()
            .into_iter()
            .map(|node_id| fixture.cluster.count_received_bytes(node_id))
            .sum()
    };
    sign_steadily(&mut fixture, 100, SECOND / 100);
    let initial_count = count_bytes(&fixture);
    sign_steadily(&mut fixture, 200, SECOND / 100);
    (count_bytes(&fixture) - initial_count) / 200
}

#[test]
fn signature_takes_at_most_125_kilobytes_with_its_refills() {
    let byte_count = measure_signature_bytes(start_holders_without_surplus());
    assert!((100_000..=125_000).contains(&byte_count), "{byte_count} bytes");
}

#[test]
fn signature_takes_at_most_180_kilobytes_while_the_surplus_grows() {
    let byte_count = measure_signature_bytes(start_compact_holders());
    assert!(byte_count <= 180_000, "{byte_count} bytes");
}

#[test]
fn empty_pools_add_one_round_trip_and_cause_no_hedge() {
    let mut fixture =
        start_five_holders(WIDE_AREA_DELAY, Limits { min_vole_demand: 0, ..Limits::default() });
    fixture.keep_three_holders();
    let latency = sign_steadily(&mut fixture, 16, Duration::ZERO);
    assert!(count_awaited_refills(&fixture.take_messages()) > 0);
    assert!(latency < 7 * WIDE_AREA_DELAY, "{latency:?}");
    assert_eq!(fixture.count_attempts(), 16);
}

/// Before the loss, the five-holder protocol or other quorums carry most of the requests.
#[test]
fn no_request_waits_for_a_refill_when_two_holders_are_lost() {
    let mut fixture = start_five_holders(Duration::from_millis(30), Limits::default());
    sign_steadily(&mut fixture, 800, SECOND / 400);
    fixture.take_messages();
    fixture.cluster.partition_nodes(&fixture.peers[..2]);
    let latency = sign_steadily(&mut fixture, 300, SECOND / 400);
    assert_eq!(count_awaited_refills(&fixture.take_messages()), 0);
    assert!(latency < DEADLINE, "{latency:?}");
}

/// S9
#[test]
fn no_attempt_fails_or_waits_while_the_setups_are_replaced() {
    let limits = Limits { ecdsa_setup_lifetime: 12 * SECOND, ..Limits::default() };
    let mut fixture = start_five_holders(WIDE_AREA_DELAY, limits);
    fixture.keep_three_holders();
    fixture.take_messages();
    let latency = sign_steadily(&mut fixture, 300, SECOND / 20);
    let messages = fixture.take_messages();
    let setup_ids: BTreeSet<_> =
        messages.iter().filter_map(get_round1).map(|message| message.setup_id).collect();
    assert!(setup_ids.len() >= 6 && latency < 5 * WIDE_AREA_DELAY, "{latency:?}");
    assert_eq!((fixture.count_attempts(), count_awaited_refills(&messages)), (300, 0));
}

/// R9: the node with the highest ID gets the offers of all its peers at once, while its cores are busy.
#[test]
fn paces_the_setups_that_no_request_needs() {
    let mut fixture = Fixture::new(Scheme::EcdsaSecp256k1);
    fixture.take_messages();
    fixture.cluster.restart_node(NodeId(5));
    for _ in 0..8 {
        fixture.cluster.with_node(NodeId(5), |node| node.record_core_wait(SECOND / 1000));
    }
    let is_reply = |(.., message): &Envelope| matches!(message, SignMessage::Setup { step, .. } if matches!(**step, SetupStep::Reply(_)));
    let mut times_ms = Vec::new();
    for time_ms in 0..3000 {
        fixture.cluster.run_for(SECOND / 1000);
        times_ms.extend(fixture.take_messages().into_iter().filter(is_reply).map(|_| time_ms));
    }
    assert_eq!(times_ms.len(), 4);
    assert!(times_ms.array_windows().all(|[first, second]| second - first >= 30), "{times_ms:?}");
}

/// S9: a round 1 message that precedes its proposal holds a sender's half outside the pool.
#[test]
fn erases_the_halves_of_early_messages_after_a_suspension() {
    for is_suspended in [false, true] {
        let mut fixture = start_compact_holders();
        let (coordinator, victim) = (fixture.coordinator, fixture.peers[0]);
        let mut proposals = Vec::new();
        let messages = withhold_attempt(&mut fixture, victim).into_iter();
        let is_round1 =
            |envelope: &Envelope| envelope.1 == victim && get_round1(envelope).is_some();
        for (sender, _, mut message) in messages.filter(is_round1).take(2) {
            if let SignMessage::EcdsaStart { proposal, round1: Some(round1) } = message {
                let attempt_id = proposal.attempt_id;
                let session_id = keymend_protocol::sign::SessionId { coordinator, attempt_id };
                proposals.push(SignMessage::EcdsaStart { proposal, round1: None });
                message = SignMessage::EcdsaRound1 { session_id, message: round1 };
            }
            fixture.cluster.inject_message(sender, victim, message);
        }
        fixture.cluster.run_for(SECOND / 10);
        fixture.cluster.set_clock_skew(victim, if is_suspended { 5_000 } else { 0 });
        fixture.cluster.run_for(SECOND / 2);
        fixture.take_messages();
        fixture.cluster.inject_message(coordinator, victim, proposals.remove(0));
        fixture.cluster.run_for(SECOND / 10);
        let has_round2 = fixture.take_messages().iter().any(|(sender, _, message)| {
            *sender == victim && matches!(message, SignMessage::EcdsaRound2 { .. })
        });
        assert_eq!(has_round2, !is_suspended, "is_suspended {is_suspended}");
    }
}

/// S6: on a saturated link, background frames wait behind the others for any length of time.
#[test]
fn pools_recover_although_background_refills_starve() {
    let mut fixture = start_compact_holders();
    fixture.set_interceptor(|_, _, message| {
        !matches!(message, SignMessage::Vole(VoleMessage::Request(request)) if request.urgency != Urgency::Awaited)
    });
    assert!(sign_steadily(&mut fixture, 300, SECOND / 500) < DEADLINE);
    let is_waiting =
        |(.., message): &Envelope| matches!(message, SignMessage::EcdsaStart { round1: None, .. });
    let waiting_count = fixture.take_messages().into_iter().filter(is_waiting).count() / 2;
    assert!(waiting_count <= 20, "{waiting_count} of 300 attempts waited");
}

fn count_requested_voles(messages: &[Envelope], urgency: Urgency) -> usize {
    let refills = messages.iter().filter_map(get_refill).filter(|refill| refill.urgency == urgency);
    refills.map(|refill| refill.requests.len()).sum()
}

/// R9: for 25 s, heartbeats wait in queues.
#[test]
fn congestion_does_not_enlarge_idle_pools() {
    let mut fixture = start_five_holders(LOCAL_DELAY, Limits::default());
    fixture.take_messages();
    let faults =
        FrameFaults { delay_probability: 1.0, max_delay: SECOND / 2, ..Default::default() };
    fixture.cluster.set_frame_faults(faults);
    fixture.cluster.run_for(25 * SECOND);
    let count = count_requested_voles(&fixture.take_messages(), Urgency::Reserve);
    assert!(count <= 40, "{count}");
}

/// R9: the demand enlarges the 6 pools, but unpaced refills exceed the use by one batch at most.
#[test]
fn replaces_only_the_voles_that_were_used() {
    let mut fixture = start_compact_holders();
    fixture.set_interceptor(|_, _, message| {
        !matches!(message, SignMessage::Vole(VoleMessage::Request(request)) if request.urgency == Urgency::Reserve)
    });
    sign_steadily(&mut fixture, 300, SECOND / 1000);
    let count = count_requested_voles(&fixture.take_messages(), Urgency::Replacement);
    assert!((1..=6 * (300 + 8)).contains(&count), "{count}");
}

/// Loses every refill from now on, and returns how many requests then sign in time, one by one.
fn count_pooled_signatures(fixture: &mut Fixture) -> usize {
    fixture.set_interceptor(|_, _, message| !matches!(message, SignMessage::Vole(_)));
    let is_timely = |fixture: &mut Fixture| {
        let handle = fixture.start_requests(1)[0];
        let (result, latency) = fixture.wait_for_result(handle);
        result.is_ok() && latency < DEADLINE
    };
    (0..).take_while(|_| is_timely(fixture)).count()
}

/// One replayed round 1 names a half that its recipient lacks.
#[test]
fn missing_half_discards_no_other_vole() {
    let mut fixture = start_compact_holders();
    sign_steadily(&mut fixture, 20, SECOND / 100);
    fixture.cluster.run_for(SECOND);
    fixture.take_messages();
    fixture.sign_payload();
    let (victim, messages) = (fixture.peers[0], fixture.take_messages());
    fixture.set_interceptor(|_, _, message| !is_response(message));
    assert!(!replay_round1(&mut fixture, &messages, victim));
    assert!(count_pooled_signatures(&mut fixture) >= 4);
}

/// The victim evicts the 30 halves that the coordinator has pooled: the last batch with its seeds.
#[test]
fn refusal_discards_the_range_of_voles_that_the_sender_lacks() {
    let mut fixture = start_holders_without_surplus();
    let (refill, victim) = (record_refill(&mut fixture), fixture.peers[0]);
    fixture.cluster.run_for(SECOND);
    request_unused_voles(&mut fixture, refill, victim, true);
    sign_steadily(&mut fixture, 20, SECOND / 10);
    let is_refusal = |(.., message): &Envelope| matches!(message, SignMessage::Refusal { .. });
    let count = fixture.take_messages().into_iter().filter(is_refusal).count();
    assert!((1..=2).contains(&count), "{count}");
}

/// While 3 holders sign, each pool grows by half of its use, beyond the limit of large halves.
#[test]
fn pools_grow_during_an_outage() {
    let mut fixture = start_compact_holders();
    sign_steadily(&mut fixture, 1700, SECOND / 200);
    let count = count_pooled_signatures(&mut fixture);
    assert!((800..=1000).contains(&count), "{count}");
}

/// S6: the slower growth of a hot key's pools makes no request wait for a refill.
#[test]
fn pools_of_a_hot_key_grow_during_an_outage_and_delay_no_request() {
    let mut fixture = start_compact_holders();
    let latency = sign_steadily(&mut fixture, 1700, SECOND / 500);
    let awaited_count = count_awaited_refills(&fixture.take_messages());
    let count = count_pooled_signatures(&mut fixture);
    assert!(
        awaited_count == 0 && latency < SECOND / 100 && (250..=400).contains(&count),
        "{awaited_count} awaited refills, a latency of {latency:?} and {count} pooled signatures"
    );
}

/// R9: at 500 signatures/s, each holder uses 1,000 VOLEs/s.
#[test]
fn pools_of_a_hot_key_stop_growing_at_one_second_of_their_use() {
    check_final_pool_size(500, 4000);
}

/// R9: an outage begins with a backlog, to which faster growth would add.
#[test]
fn pools_of_a_hot_key_grow_by_a_tenth_of_their_use() {
    let mut fixture = start_compact_holders();
    sign_steadily(&mut fixture, 300, SECOND / 500);
    let vole_count = count_voles_of_1000_signatures(&mut fixture, 500);
    assert!((6300..=6900).contains(&vole_count), "{vole_count} VOLEs for 1,000 signatures");
}

fn count_voles_of_1000_signatures(fixture: &mut Fixture, rate: u32) -> usize {
    fixture.take_messages();
    sign_steadily(fixture, 1000, SECOND / rate);
    let messages = fixture.take_messages();
    messages.iter().filter_map(get_refill).map(|refill| refill.requests.len()).sum()
}

#[test]
fn other_pools_stop_growing_at_five_seconds_of_their_use() {
    check_final_pool_size(100, 1500);
}

/// Requires that 3 holders who sign `rate` times per second keep their pools at about 500 VOLEs.
fn check_final_pool_size(rate: u32, initial_signature_count: usize) {
    let mut fixture = start_compact_holders();
    sign_steadily(&mut fixture, initial_signature_count, SECOND / rate);
    let vole_count = count_voles_of_1000_signatures(&mut fixture, rate);
    assert!((5800..=6200).contains(&vole_count), "{vole_count} VOLEs for 1,000 signatures");
    let count = count_pooled_signatures(&mut fixture);
    assert!((450..=600).contains(&count), "{count} pooled signatures");
}

/// 3,400 signatures by five holders earn each of the 20 pools 16 VOLEs beyond its reserve.
#[test]
fn healthy_holders_fill_their_pools_with_a_tenth_of_a_vole_per_signature() {
    let mut fixture = start_five_holders(LOCAL_DELAY, Limits::default());
    fixture.cluster.run_for(4 * SECOND);
    sign_steadily(&mut fixture, 200, SECOND / 100);
    fixture.take_messages();
    sign_steadily(&mut fixture, 3400, SECOND / 100);
    let refills = fixture.take_messages();
    let vole_count: usize =
        refills.iter().filter_map(get_refill).map(|refill| refill.requests.len()).sum();
    assert!(vole_count <= 450, "{vole_count}");
    fixture.keep_three_holders();
    let count = count_pooled_signatures(&mut fixture);
    assert!(count >= 19, "{count}");
}

/// R9: the replacement cannot store its share, so it keeps recovering.
#[test]
fn surplus_is_consumed_without_refills_while_a_peer_recovers() {
    let mut fixture = start_compact_holders();
    sign_steadily(&mut fixture, 1000, SECOND / 200);
    let replaced = fixture.peers[2];
    fixture.cluster.replace_node(replaced);
    fixture.cluster.set_disk_step_time(replaced, 10 * SECOND);
    fixture.cluster.run_for(SECOND / 10);
    fixture.take_messages();
    assert!(sign_steadily(&mut fixture, 400, SECOND / 200) < DEADLINE);
    assert_eq!(fixture.take_messages().iter().filter_map(get_refill).count(), 0);
}
