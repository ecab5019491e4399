//! Signers that send wrong values. The fixture verifies every signature that a request returns (S4).

use std::collections::BTreeSet;

use std::time::Duration;

use keymend_crypto::ecdsa::{Fragment, Round2Message, VoleResponse};
use keymend_crypto::{PointBytes, Scheme};
use keymend_protocol::key::{HeldVersion, KeyEntry};
use keymend_protocol::sign::{Refusal, SignMessage, VoleMessage};
use keymend_protocol::{EcdsaMode, EntropySource, Limits, Node, NodeConfig, NodeId, Time};
use keymend_sim::ClusterOptions;

use crate::fixture::{DEADLINE, Fixture, WIDE_AREA_DELAY};

/// A change to one kind of ECDSA message.
#[derive(Clone, Copy)]
enum Cheat {
    VoleRequest(fn(&mut bytes::Bytes)),
    VoleResponse(fn(&mut VoleResponse)),
    Round2(fn(&mut Round2Message)),
    Fragment(fn(&mut Fragment)),
}

impl Cheat {
    fn apply_to(self, message: &mut SignMessage) {
        match (self, message) {
            (Self::VoleRequest(change), SignMessage::Vole(VoleMessage::Request(refill))) => {
                refill.requests.iter_mut().for_each(change)
            }
            (
                Self::VoleResponse(change),
                SignMessage::Vole(VoleMessage::Response { response, .. }),
            ) => change(response),
            (Self::Round2(change), SignMessage::EcdsaRound2 { message, .. }) => change(message),
            (Self::Fragment(change), SignMessage::EcdsaFragment { fragment, .. }) => {
                change(fragment)
            }
            _ => {}
        }
    }
}

fn flip_last_bit(bytes: &mut bytes::Bytes) {
    let mut changed = bytes.to_vec();
    *changed.last_mut().unwrap() ^= 1;
    *bytes = changed.into();
}

/// The checks that destroy the setup, with the text of their alarms.
const DESTRUCTIVE_CHEATS: [(Cheat, &str); 4] = [
    (Cheat::VoleRequest(flip_last_bit), "check 1"),
    (Cheat::VoleResponse(|response| flip_last_bit(&mut response.message)), "check 2"),
    (Cheat::Round2(|message| message.output_points[0] = message.nonce_point), "check 4"),
    (Cheat::Round2(|message| message.output_points[1] = message.nonce_point), "check 5"),
];

/// S4, S5
#[test]
fn identifies_invalid_signature_shares() {
    for scheme in [Scheme::Ed25519, Scheme::Bip340] {
        for is_out_of_range in [false, true] {
            let mut fixture = Fixture::with_delay(scheme, WIDE_AREA_DELAY);
            let byzantine_nodes = fixture.corrupt_chosen_holders(move |message| {
                if let SignMessage::FrostShare { share, .. } = message {
                    share.0[16] ^= 1;
                    share.0 = if is_out_of_range { [0xff; 32] } else { share.0 };
                }
                true
            });
            assert!(fixture.sign_payload() < DEADLINE);
            let accused: Vec<_> =
                fixture.list_alarms().into_iter().map(|(accused, _)| accused).collect();
            assert_eq!(accused, *byzantine_nodes.borrow());
            assert_eq!(fixture.count_attempts(), 3);

            for _ in 0..20 {
                fixture.sign_payload();
            }
            assert_eq!(fixture.count_attempts(), 3 + 20, "the culprits are avoided");
            // S1: every attempt has new nonces from all 3 signers.
            let commitments =
                fixture.take_messages().into_iter().flat_map(|(.., message)| match message {
                    SignMessage::FrostStart(start) => start.commitments.to_vec(),
                    _ => Vec::new(),
                });
            assert_eq!(commitments.collect::<BTreeSet<_>>().len(), 3 * (3 + 20));
        }
    }
}

#[test]
fn signs_despite_invalid_nonce_commitments() {
    let mut fixture = Fixture::with_delay(Scheme::Ed25519, WIDE_AREA_DELAY);
    let [first, second, ..] = fixture.peers;
    fixture.set_interceptor(move |from, _, message| {
        if let SignMessage::Nonces { commitments, .. } = message
            && [first, second].contains(&from)
        {
            commitments.iter_mut().for_each(|commitment| commitment.0[0] = PointBytes([0; 33]));
        }
        true
    });
    (0..40).for_each(|_| assert!(fixture.sign_payload() < DEADLINE));
    assert!(fixture.count_attempts() > 40, "no invalid commitment was used");
}

/// S3, S5
#[test]
fn names_signers_that_fail_ecdsa_checks() {
    let harmless_cheats = [
        (Cheat::Round2(|message| message.opening[0] ^= 1), "check 3"),
        (Cheat::Round2(|message| message.input_offsets[0] = [0xff; 32]), "invalid encoding"),
        (Cheat::VoleResponse(|response| response.message.truncate(100)), "invalid encoding"),
        (Cheat::Fragment(|fragment| fragment.numerator = [0xff; 32]), "invalid encoding"),
    ];
    for (cheat, expected) in DESTRUCTIVE_CHEATS.into_iter().chain(harmless_cheats) {
        let mut options = ClusterOptions {
            link_delay: WIDE_AREA_DELAY,
            ecdsa_mode: EcdsaMode::Baseline,
            ..Default::default()
        };
        if matches!(cheat, Cheat::VoleRequest(_) | Cheat::VoleResponse(_)) {
            // The worst case: the pools are empty, so the request waits for the refill that fails.
            options.limits.min_vole_demand = 0;
        }
        let mut fixture = Fixture::with_options(Scheme::EcdsaSecp256k1, options);
        let byzantine_nodes = fixture.corrupt_chosen_holders(move |message| {
            cheat.apply_to(message);
            true
        });
        assert!(fixture.sign_payload() < DEADLINE, "{expected}");
        let alarms = fixture.list_alarms();
        assert!(alarms.iter().all(|(_, problem)| problem.contains(expected)), "{alarms:?}");
        let accused: BTreeSet<_> = alarms.into_iter().map(|(accused, _)| accused).collect();
        assert_eq!(accused, byzantine_nodes.borrow().iter().copied().collect(), "{expected}");
        assert_eq!(accused.len(), 2);
        fixture.assert_no_open_session();
    }
}

/// S4, S5: checks 8 and 9 identify nobody, and neither does a signer's report of a failed check.
#[test]
fn signs_despite_unattributed_failures() {
    let cheats: [fn(&mut SignMessage); 3] = [
        |message| Cheat::Fragment(|fragment| fragment.nonce_point.0[0] ^= 1).apply_to(message),
        // Two flipped bits can cancel in the sum, and the signature is then valid.
        |message| {
            Cheat::Fragment(|fragment| {
                fragment.numerator[31] = fragment.numerator[31].wrapping_add(1)
            })
            .apply_to(message)
        },
        |message| {
            if let SignMessage::EcdsaFragment { attempt_id, .. } = *message {
                *message = SignMessage::Refusal { attempt_id, reason: Refusal::CheckFailed };
            }
        },
    ];
    for cheat in cheats {
        for delay in [Duration::from_millis(1), WIDE_AREA_DELAY] {
            let mut fixture = Fixture::with_delay(Scheme::EcdsaSecp256k1, delay);
            fixture.corrupt_chosen_holders(move |message| {
                cheat(message);
                true
            });
            assert!(fixture.sign_payload() < 13 * delay, "the remaining quorums run concurrently");
            assert_eq!((fixture.count_attempts(), fixture.list_alarms()), (6, Vec::new()));
            fixture.sign_payload();
            assert_eq!(fixture.count_attempts(), 7, "the quorum that succeeded is preferred");
        }
    }
}

/// S3
#[test]
fn never_uses_destroyed_setup_and_readmits_after_quarantine() {
    for (cheat, check) in DESTRUCTIVE_CHEATS {
        let mut fixture = Fixture::new(Scheme::EcdsaSecp256k1);
        fixture.keep_three_holders();
        let (coordinator, cheater) = (fixture.coordinator, fixture.peers[0]);
        let take_setup_ids = |fixture: &mut Fixture| -> BTreeSet<_> {
            let find_id = |(from, to, message)| match message {
                SignMessage::EcdsaStart { round1: Some(round1), .. }
                | SignMessage::EcdsaRound1 { message: round1, .. }
                    if (from, to) == (coordinator, cheater) =>
                {
                    Some(round1.setup_id)
                }
                _ => None,
            };
            fixture.take_messages().into_iter().filter_map(find_id).collect()
        };
        fixture.set_interceptor(move |from, to, message| {
            if (from, to) == (cheater, coordinator) {
                cheat.apply_to(message);
            }
            true
        });
        for handle in fixture.start_requests(8) {
            let error = fixture.wait_for_result(handle).0.unwrap_err();
            assert!(
                error.message.contains(&format!("node_id {cheater} is quarantined")),
                "{error}"
            );
        }
        assert_eq!(
            fixture.list_alarms().len(),
            1,
            "{check}: no message is examined after the first failure"
        );
        let destroyed_ids = take_setup_ids(&mut fixture);
        assert_eq!(destroyed_ids.len(), 1);

        fixture.set_interceptor(|_, _, _| true);
        fixture.restart_node(cheater);
        let request = fixture.create_request();
        fixture.submit_request(request).expect_err("a restart does not end the quarantine");
        assert_eq!(take_setup_ids(&mut fixture), BTreeSet::new());

        fixture.cluster.run_for(Duration::from_secs(12));
        fixture.sign_payload();
        assert!(take_setup_ids(&mut fixture).is_disjoint(&destroyed_ids));
    }
}

/// S3: the cheater still has the destroyed setup, whether it is the initiator or the responder.
#[test]
fn readmits_cheater_that_keeps_running() {
    let mut fixture = Fixture::new(Scheme::EcdsaSecp256k1);
    fixture.keep_three_holders();
    let [first, second, ..] = fixture.peers;
    for route in [(first, second), (second, first)] {
        fixture.set_interceptor(move |from, to, message| {
            if (from, to) == route {
                DESTRUCTIVE_CHEATS[0].0.apply_to(message);
            }
            true
        });
        // The pools serve the first requests, whose refill then fails the check.
        let handles = fixture.start_requests(20);
        fixture.wait_for_result(handles[19]).0.unwrap_err();
        fixture.expect_failure();
        fixture.set_interceptor(|_, _, _| true);
        fixture.cluster.run_for(Duration::from_secs(10));
        fixture.sign_payload();
    }
    assert_eq!(fixture.list_alarms().len(), 2);
}

/// Restarts `node_id` with the share of `other` under the ID of the current version.
fn substitute_share(fixture: &mut Fixture, node_id: NodeId, other: HeldVersion) {
    let (cluster, key_id) = (&mut fixture.cluster, fixture.key.record.key_id);
    let mut entry = KeyEntry::clone(cluster.get_stored_entry(node_id, key_id).unwrap());
    // With the matching record, the node's scrubber does not notice and repair the share.
    (entry.versions[0].share, entry.versions[0].record) = (other.share, other.record);
    let node = Node::new(
        NodeConfig {
            start_quorum: Default::default(),
            node_id,
            max_repair_rate: None,
            limits: Limits::default(),
            ecdsa_mode: Default::default(),
            stall_policy: Default::default(),
        },
        cluster.get_incarnation_key(node_id).clone(),
        cluster.get_cluster_state().clone(),
        [(key_id, entry)],
        EntropySource::from_test_seed([node_id.0 as u8; 32]),
        Time { unix_ms: cluster.get_unix_ms(), ..Time::default() },
    );
    cluster.restart_node(node_id);
    cluster.with_node(node_id, |restarted| *restarted = node);
    cluster.run_for(Duration::from_secs(2));
}

/// S4: a share of the previous version fails check 6 of ECDSA, and the share check of FROST.
#[test]
fn signs_despite_holder_with_wrong_share() {
    for scheme in Scheme::ALL {
        let mut fixture = Fixture::new(scheme);
        let (cheater, key_id) = (fixture.peers[0], fixture.key.record.key_id);
        let old_version =
            fixture.cluster.get_stored_entry(cheater, key_id).unwrap().versions[0].clone();
        fixture.key = fixture.cluster.refresh_key(cheater, key_id).unwrap();
        fixture.cluster.wait_until_settled(&fixture.key);
        substitute_share(&mut fixture, cheater, old_version);
        for _ in 0..20 {
            assert!(fixture.sign_payload() < DEADLINE);
        }
        assert!(fixture.count_attempts() > 20, "{scheme}: the cheater was never chosen");
        let accused: Vec<_> =
            fixture.list_alarms().into_iter().map(|(accused, _)| accused).collect();
        if scheme == Scheme::EcdsaSecp256k1 {
            assert_eq!(accused, []);
            let signed_count = fixture.count_signed_events(fixture.coordinator);
            assert_eq!(signed_count, 20, "check 6 precedes the release of a fragment");
        } else {
            assert_eq!(accused, [cheater]);
        }
    }
}
