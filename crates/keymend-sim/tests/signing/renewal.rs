//! S9: no secret of a pair of nodes lasts long, or outlives a suspension of the machine.

use std::collections::BTreeSet;
use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_protocol::sign::{SetupStep, SignMessage};

use crate::fixture::{DEADLINE, Fixture, WIDE_AREA_DELAY};

const HOUR: Duration = Duration::from_secs(3600);

fn is_confirmation(message: &SignMessage) -> bool {
    matches!(message, SignMessage::Setup { step, .. } if matches!(**step, SetupStep::Confirmation(_)))
}

#[test]
fn every_setup_is_replaced_within_an_hour_at_different_times() {
    let mut fixture = Fixture::new(Scheme::EcdsaSecp256k1);
    fixture.take_messages();
    let (mut pairs, mut minutes) = (BTreeSet::new(), BTreeSet::new());
    for minute in 0..59 {
        fixture.cluster.run_for(HOUR / 60);
        for (sender, recipient, message) in fixture.take_messages() {
            if is_confirmation(&message) {
                pairs.insert((sender, recipient));
                minutes.insert(minute);
            }
        }
    }
    assert_eq!(pairs.len(), 10);
    assert!(minutes.len() >= 4, "{minutes:?}");
    fixture.sign_payload();
    assert_eq!(fixture.list_alarms(), []);
}

#[test]
fn last_three_holders_sign_within_the_deadline_while_their_setups_are_replaced() {
    let mut fixture = Fixture::with_delay(Scheme::EcdsaSecp256k1, WIDE_AREA_DELAY);
    fixture.keep_three_holders();
    let mut started_count = 0;
    for _ in 0..HOUR.as_millis() / 10 {
        fixture.take_messages();
        fixture.cluster.run_for(Duration::from_millis(10));
        let is_offer = |(.., message): &(_, _, SignMessage)| matches!(message, SignMessage::Setup { step, .. } if matches!(**step, SetupStep::Offer(_)));
        if !fixture.take_messages().iter().any(is_offer) {
            continue;
        }
        started_count += 1;
        let mut handles = Vec::new();
        for _ in 0..12 {
            handles.extend(fixture.start_requests(1));
            fixture.cluster.run_for(Duration::from_millis(7));
        }
        let latencies: Vec<_> =
            handles.into_iter().map(|handle| fixture.wait_for_signature(handle)).collect();
        assert!(latencies.iter().all(|latency| *latency <= DEADLINE), "{latencies:?}");
        // The first request still uses the old setup, and waits for nothing.
        assert!(latencies[0] < 5 * WIDE_AREA_DELAY, "{latencies:?}");
    }
    assert!(started_count >= 3);
}

#[test]
fn setup_expires_although_the_peer_ignores_its_replacement() {
    let mut fixture = Fixture::new(Scheme::EcdsaSecp256k1);
    fixture.set_interceptor(|_, _, message| !matches!(message, SignMessage::Setup { .. }));
    let (first, second) = (fixture.coordinator, fixture.peers[0]);
    fixture.cluster.run_for(HOUR - Duration::from_secs(60));
    assert!(fixture.can_sign_with(first, second) && fixture.can_sign_with(second, first));
    fixture.cluster.run_for(Duration::from_secs(60));
    assert!(!fixture.can_sign_with(first, second) && !fixture.can_sign_with(second, first));
}

/// A machine that was restored from a snapshot has nonces that its first run may have used.
#[test]
fn nonces_and_sessions_do_not_outlive_a_jump_of_the_wall_clock() {
    for (scheme, skew_ms, expected_count) in [
        (Scheme::Ed25519, 200, 1),
        (Scheme::Ed25519, 5_000, 0),
        (Scheme::Bip340, -5_000, 0),
        (Scheme::EcdsaSecp256k1, 200, 1),
        (Scheme::EcdsaSecp256k1, 5_000, 0),
    ] {
        let mut fixture = Fixture::with_delay(scheme, WIDE_AREA_DELAY);
        fixture.keep_three_holders();
        let (signer, handle) = (fixture.peers[0], fixture.start_requests(1)[0]);
        // The FROST proposal is in transit, or the ECDSA session is open.
        let delay_count = if scheme == Scheme::EcdsaSecp256k1 { 3 } else { 1 };
        fixture.cluster.run_for(WIDE_AREA_DELAY * delay_count / 2);
        fixture.take_messages();
        fixture.cluster.set_clock_skew(signer, skew_ms);
        fixture.wait_for_signature(handle);
        let is_first_part = |(sender, _, message): &(_, _, SignMessage)| {
            *sender == signer
                && matches!(message, SignMessage::FrostShare { attempt_id, .. } | SignMessage::EcdsaFragment { attempt_id, .. } if attempt_id.number == 0)
        };
        let part_count = fixture.take_messages().into_iter().filter(is_first_part).count();
        assert_eq!(part_count, expected_count, "{scheme:?} with skew_ms {skew_ms}");
    }
}

/// Another run of a restored machine may have had a failed check on the same setup.
#[test]
fn setups_do_not_outlive_a_jump_of_the_wall_clock() {
    let mut fixture = Fixture::new(Scheme::EcdsaSecp256k1);
    fixture.keep_three_holders();
    let list_setup_ids = |fixture: &mut Fixture| {
        fixture.take_messages();
        assert!(fixture.sign_payload() < DEADLINE);
        let signer = fixture.peers[0];
        let get_setup_id = |(sender, _, message)| match message {
            SignMessage::EcdsaRound1 { message, .. } if sender == signer => Some(message.setup_id),
            _ => None,
        };
        fixture.take_messages().into_iter().filter_map(get_setup_id).collect::<Vec<_>>()
    };
    let old_ids = list_setup_ids(&mut fixture);
    fixture.cluster.set_clock_skew(fixture.peers[0], 5_000);
    let new_ids = list_setup_ids(&mut fixture);
    assert!(old_ids.len() == 2 && new_ids.len() >= 2);
    assert!(new_ids.iter().all(|setup_id| !old_ids.contains(setup_id)));
    assert_eq!(fixture.list_alarms(), []);
}

/// A limit in the threat model. Two simulations with one seed have the same memory, like two runs
/// from one snapshot.
#[test]
fn copy_of_a_process_repeats_pooled_nonces() {
    let [first, second] = [1, 2].map(|byte| {
        let mut fixture = Fixture::new(Scheme::Ed25519);
        fixture.sign_payload();
        fixture.take_messages();
        let arguments = keymend_sim::create_sign_arguments(&fixture.key, [byte; 32]);
        let request = fixture.authorize_batch(vec![arguments]).remove(0);
        fixture.submit_request(request).unwrap();
        match fixture.take_first_start() {
            (_, _, SignMessage::FrostStart(start)) => start.commitments,
            (_, _, message) => panic!("expected FrostStart, got {message:?}"),
        }
    });
    assert!(first.iter().any(|commitment| second.contains(commitment)));
}

#[test]
fn refreshes_replace_each_setup_within_three_minutes_and_not_twice_within_two() {
    let mut fixture = Fixture::new(Scheme::EcdsaSecp256k1);
    let (coordinator, key_id) = (fixture.coordinator, fixture.get_record().key_id);
    fixture.cluster.run_for(HOUR / 20);
    fixture.take_messages();
    for _ in 0..20 {
        fixture.cluster.refresh_key(coordinator, key_id).unwrap();
        fixture.cluster.run_for(Duration::from_secs(5));
    }
    let mut count_renewals = |duration| {
        fixture.cluster.run_for(duration);
        fixture.take_messages().iter().filter(|(.., message)| is_confirmation(message)).count()
    };
    let counts = [Duration::ZERO, HOUR / 20, HOUR / 6].map(&mut count_renewals);
    assert_eq!(counts, [10, 10, 0]);
}
