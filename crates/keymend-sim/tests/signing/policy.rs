//! T9: co-signers, freezes and the expiry of clients.

use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_crypto::identity::SigningKey;
use keymend_protocol::api::{Cosignature, ErrorCode, Request, derive_cosigned_message, sign_batch};
use keymend_protocol::cluster::{
    ClientRecord, CosignerSet, Freeze, FreezeTarget, Permission, PolicyScope, SignedChange,
};
use keymend_protocol::sign::five_holder::FiveHolderMessage;
use keymend_protocol::sign::{Refusal, SignMessage};
use keymend_protocol::{AuditEvent, EcdsaMode, NodeId, RequestHandle};
use keymend_sim::{AuditTiming, ClusterOptions, create_sign_arguments};

use crate::fixture::{Fixture, get_proposal};

/// Returns a cluster for each signing protocol.
fn list_fixtures() -> impl Iterator<Item = Fixture> {
    let baseline = Scheme::ALL.map(|scheme| (scheme, EcdsaMode::Baseline));
    baseline.into_iter().chain([(Scheme::EcdsaSecp256k1, EcdsaMode::Compact)]).map(
        |(scheme, ecdsa_mode)| {
            let mut fixture =
                Fixture::with_options(scheme, ClusterOptions { ecdsa_mode, ..Default::default() });
            fixture.cluster.run_for(Duration::from_secs(4));
            fixture
        },
    )
}

fn create_key(seed: u8) -> SigningKey {
    SigningKey::from_seed(&[seed; 32])
}

fn get_request(message: &mut SignMessage) -> Option<&mut Request> {
    Some(Arc::make_mut(match message {
        SignMessage::FiveHolder(FiveHolderMessage::Start(start)) => &mut start.proposal.request,
        message => &mut get_proposal(message)?.request,
    }))
}

impl Fixture {
    fn set_policy(&mut self, scope: PolicyScope, threshold: usize, keys: &[SigningKey]) {
        let cosigners = CosignerSet::new(threshold, keys.iter().map(SigningKey::get_public_key));
        let record =
            self.cluster.get_cluster_state().propose_policy(scope, Some(cosigners.unwrap()));
        self.cluster.publish_records(vec![record]);
    }

    fn get_namespace_scope(&self) -> PolicyScope {
        PolicyScope::Namespace(self.key.record.descriptor.namespace)
    }

    fn publish_freeze(&mut self, target: FreezeTarget) -> SignedChange {
        let (key, frozen_at_ms) =
            (&self.cluster.get_operator_keys()[2], self.cluster.get_unix_ms());
        let freeze =
            Freeze { target, operator: key.get_public_key(), frozen_at_ms, reason: String::new() };
        let mut signed = self.cluster.get_cluster_state().create_freeze(freeze);
        signed.add_approval(key);
        assert!(self.cluster.publish_proposal(&signed));
        signed
    }

    /// Publishes a record that `edit_record` derives from that of the default client.
    fn publish_client(&mut self, edit_record: impl FnOnce(&mut ClientRecord)) {
        let state = self.cluster.get_cluster_state();
        let mut client =
            state.get_clients()[&self.cluster.get_client_key().get_public_key()].clone();
        edit_record(&mut client);
        self.cluster.publish_records(vec![state.propose_client_record(client)]);
    }

    fn create_cosignatures(&self, request: &Request, keys: &[SigningKey]) -> Vec<Cosignature> {
        let message = derive_cosigned_message(
            &request.get_signed_message(self.cluster.get_cluster_state().get_cluster_id()),
        );
        let sign_message = |key: &SigningKey| Cosignature {
            cosigner: key.get_public_key(),
            signature: key.sign_message(&message),
        };
        keys.iter().map(sign_message).collect()
    }

    fn create_cosigned_request(&mut self, seeds: &[u8]) -> Request {
        let (request, keys) =
            (self.create_request(), Vec::from_iter(seeds.iter().copied().map(create_key)));
        Request { cosignatures: self.create_cosignatures(&request, &keys), ..request }
    }

    /// Returns the item of `request`, signed by `client` with an expiry that is `extension_ms` later.
    fn sign_again(&self, request: &Request, client: &SigningKey, extension_ms: u64) -> Request {
        let cluster_id = self.cluster.get_cluster_state().get_cluster_id();
        let expires_at_ms = request.authorization.expires_at_ms + extension_ms;
        let items = std::slice::from_ref(&request.item);
        Request {
            authorization: sign_batch(client, cluster_id, expires_at_ms, items),
            ..request.clone()
        }
    }

    fn list_part_senders(&mut self) -> Vec<NodeId> {
        let is_part = |message: &SignMessage| {
            matches!(
                message,
                SignMessage::FrostShare { .. }
                    | SignMessage::EcdsaFragment { .. }
                    | SignMessage::FiveHolder(FiveHolderMessage::Fragment { .. })
            )
        };
        let parts = self.take_messages().into_iter().filter(|(.., message)| is_part(message));
        parts.map(|(sender, ..)| sender).collect()
    }

    /// The coordinator and the first peer are corrupt: they act on `valid`, as if they checked
    /// nothing, and show `forged` to the other three. Checks that each of those refuses with `expected`.
    #[track_caller]
    fn assert_forgery_fails(&mut self, valid: &Request, forged: Request, expected: ErrorCode) {
        let [_, honest @ ..] = self.peers;
        self.set_interceptor(move |_, recipient, message| {
            if let Some(request) = get_request(message).filter(|_| honest.contains(&recipient)) {
                request.clone_from(&forged);
            }
            true
        });
        // The coordinator avoids the holders that have refused it recently.
        self.cluster.run_for(Duration::from_secs(2));
        self.take_messages();
        let event_counts = honest.map(|holder| self.cluster.get_audit_events(holder).len());
        self.submit_request(valid.clone()).unwrap_err();
        assert!(!self.list_part_senders().iter().any(|sender| honest.contains(sender)));
        for (holder, event_count) in honest.into_iter().zip(event_counts) {
            let events = &self.cluster.get_audit_events(holder)[event_count..];
            let is_expected = |event: &AuditEvent| matches!(event, AuditEvent::Refused { code, .. } if *code == expected);
            assert!(!events.is_empty() && events.iter().all(is_expected), "{holder}: {events:?}");
        }
        self.set_interceptor(|_, _, _| true);
    }
}

#[test]
fn two_corrupt_holders_and_a_stolen_credential_cannot_sign_without_the_cosigners() {
    use ErrorCode::{CosignatureRequired, Unauthenticated};
    for mut fixture in list_fixtures() {
        // The adversary also has co-signer 1, and the policy wrongly lists the client's key.
        let client = fixture.cluster.get_client_key().clone();
        let keys = [create_key(1), create_key(2), create_key(3), client.clone()];
        fixture.set_policy(fixture.get_namespace_scope(), 2, &keys);
        fixture.publish_client(|record| record.public_key = create_key(8).get_public_key());
        let valid = fixture.create_cosigned_request(&[1, 2]);
        let other = fixture.create_cosigned_request(&[2]);
        let create_cosignature = |key| fixture.create_cosignatures(&valid, &[key])[0];
        let add_second =
            |second| Request { cosignatures: vec![valid.cosignatures[0], second], ..valid.clone() };
        let cosigner = keys[1].get_public_key();
        let client_message =
            valid.get_signed_message(fixture.cluster.get_cluster_state().get_cluster_id());
        for (forged, expected) in [
            (Request { cosignatures: Vec::new(), ..valid.clone() }, CosignatureRequired),
            (add_second(valid.cosignatures[0]), CosignatureRequired),
            (add_second(create_cosignature(client.clone())), CosignatureRequired),
            (add_second(create_cosignature(create_key(9))), CosignatureRequired),
            (add_second(Cosignature { cosigner, ..valid.cosignatures[0] }), Unauthenticated),
            (add_second(other.cosignatures[0]), Unauthenticated),
            (
                add_second(Cosignature {
                    cosigner,
                    signature: keys[1].sign_message(&client_message),
                }),
                Unauthenticated,
            ),
            (fixture.sign_again(&valid, &client, 1), Unauthenticated),
            (fixture.sign_again(&valid, &create_key(8), 0), Unauthenticated),
        ] {
            fixture.assert_forgery_fails(&valid, forged, expected);
        }
        fixture.submit_request(valid).unwrap();
        fixture.assert_no_open_session();
    }
}

#[test]
fn two_corrupt_holders_cannot_sign_for_a_frozen_or_expired_client() {
    for mut fixture in list_fixtures() {
        let [frozen, expiring] = [8, 9].map(create_key);
        fixture.publish_client(|record| record.public_key = frozen.get_public_key());
        let expires_at_ms = Some(fixture.cluster.get_unix_ms() + 1000);
        fixture.publish_client(|record| {
            (record.public_key, record.expires_at_ms) = (expiring.get_public_key(), expires_at_ms)
        });
        let valid = fixture.create_request();
        let stolen = [&frozen, &expiring].map(|client| fixture.sign_again(&valid, client, 0));
        for request in &stolen {
            fixture.submit_request(request.clone()).unwrap();
        }
        fixture.publish_freeze(FreezeTarget::Client(frozen.get_public_key()));
        for (forged, expected) in
            stolen.into_iter().zip([ErrorCode::Frozen, ErrorCode::Unauthenticated])
        {
            fixture.assert_forgery_fails(&valid, forged, expected);
        }
        fixture.submit_request(valid).unwrap();
    }
}

#[test]
fn key_needs_the_cosigners_of_its_own_policy_and_of_its_namespace() {
    let mut fixture = Fixture::new(Scheme::Ed25519);
    fixture.set_policy(PolicyScope::Namespace("other".parse().unwrap()), 1, &[create_key(3)]);
    fixture.sign_payload();
    fixture.set_policy(fixture.get_namespace_scope(), 1, &[create_key(1)]);
    fixture.set_policy(PolicyScope::Key(fixture.key.record.key_id), 1, &[create_key(2)]);
    for seeds in [[1, 3], [2, 3]] {
        let request = fixture.create_cosigned_request(&seeds);
        assert_eq!(
            fixture.submit_request(request).unwrap_err().code,
            ErrorCode::CosignatureRequired
        );
    }
    let request = fixture.create_cosigned_request(&Vec::from_iter(1..=17));
    assert_eq!(fixture.submit_request(request).unwrap_err().code, ErrorCode::InvalidRequest);
    let request = fixture.create_cosigned_request(&Vec::from_iter(1..=16));
    fixture.submit_request(request).unwrap();
}

#[test]
fn verified_item_does_not_vouch_for_other_cosignatures_of_its_batch() {
    let mut fixture = Fixture::new(Scheme::Ed25519);
    fixture.set_policy(PolicyScope::Key(fixture.key.record.key_id), 1, &[create_key(1)]);
    let unrestricted = create_sign_arguments(&fixture.cluster.create_key(Scheme::Ed25519), [0; 32]);
    fixture.keep_three_holders();
    let arguments = vec![unrestricted, fixture.create_arguments()];
    let [first, mut second] = fixture.authorize_batch(arguments).try_into().unwrap();
    fixture.submit_request(first).unwrap();
    let (cosigner, signature) = (create_key(1).get_public_key(), second.authorization.signature);
    second.cosignatures.push(Cosignature { cosigner, signature });
    assert_eq!(fixture.submit_request(second).unwrap_err().code, ErrorCode::Unauthenticated);
}

#[test]
fn freeze_stops_signing_but_not_repair_until_it_is_lifted() {
    let mut fixture = Fixture::new(Scheme::Ed25519);
    let (key_id, namespace) = (fixture.key.record.key_id, fixture.key.record.descriptor.namespace);
    let other_key = fixture.cluster.create_key(Scheme::Ed25519).record.key_id;
    fixture.publish_freeze(FreezeTarget::Key(other_key));
    fixture.publish_freeze(FreezeTarget::Namespace("other".parse().unwrap()));
    for target in
        [FreezeTarget::Key(key_id), FreezeTarget::Namespace(namespace), FreezeTarget::Cluster]
    {
        fixture.sign_payload();
        let freeze = fixture.publish_freeze(target);
        fixture.cluster.replace_node(fixture.coordinator);
        fixture.cluster.wait_until_ready();
        fixture.key = fixture.cluster.refresh_key(fixture.coordinator, key_id).unwrap();
        fixture.cluster.wait_until_settled(&fixture.key);
        assert_eq!(fixture.expect_failure().code, ErrorCode::Frozen);
        fixture.cluster.publish_records(vec![freeze.propose_lift()]);
    }
    fixture.sign_payload();
}

#[test]
fn signer_releases_nothing_after_a_restriction_that_arrives_during_its_job() {
    let restrictions: [fn(&mut Fixture); 4] = [
        |fixture| drop(fixture.publish_freeze(FreezeTarget::Cluster)),
        |fixture| {
            let client = fixture.cluster.get_client_key().get_public_key();
            fixture.publish_freeze(FreezeTarget::Client(client));
        },
        |fixture| fixture.set_policy(fixture.get_namespace_scope(), 1, &[create_key(1)]),
        |fixture| {
            fixture.publish_client(|record| {
                record.grants.retain(|grant| grant.permission != Permission::Sign)
            })
        },
    ];
    for publish_restriction in restrictions {
        for mut fixture in list_fixtures() {
            for peer in fixture.peers {
                fixture.cluster.set_job_time(peer, Duration::from_millis(10));
            }
            fixture.take_messages();
            let handle = fixture.start_requests(1)[0];
            fixture.cluster.run_for(Duration::from_millis(5));
            assert!(
                fixture
                    .take_messages()
                    .iter_mut()
                    .any(|(.., message)| get_request(message).is_some())
            );
            publish_restriction(&mut fixture);
            fixture.wait_for_result(handle).0.unwrap_err();
            fixture.assert_no_open_session();
            assert_eq!(fixture.list_part_senders(), []);
        }
    }
}

/// Starts a request whose outputs wait for syncs of 1 s on `slow_nodes`, and runs for 300 ms.
fn start_delayed_request(fixture: &mut Fixture, slow_nodes: &[NodeId]) -> RequestHandle {
    let timing = AuditTiming { write_time: Duration::ZERO, sync_time: Duration::from_secs(1) };
    slow_nodes.iter().for_each(|node_id| fixture.cluster.set_audit_timing(*node_id, timing));
    let handle = fixture.start_requests(1)[0];
    fixture.cluster.run_for(Duration::from_millis(300));
    fixture.take_messages();
    handle
}

#[test]
fn node_releases_nothing_after_a_restriction_that_arrives_during_its_audit_sync() {
    let restrictions: [fn(&mut Fixture); 4] = [
        |fixture| drop(fixture.publish_freeze(FreezeTarget::Cluster)),
        |fixture| fixture.set_policy(fixture.get_namespace_scope(), 1, &[create_key(1)]),
        |fixture| fixture.publish_client(|record| record.grants.clear()),
        |fixture| {
            let expires_at_ms = Some(fixture.cluster.get_unix_ms() + 200);
            fixture.publish_client(|record| record.expires_at_ms = expires_at_ms)
        },
    ];
    for (index, publish_restriction) in restrictions.into_iter().enumerate() {
        // With 2 fast peers, the coordinator has the signature, and only its response waits.
        for fast_count in [0, 2] {
            for mut fixture in list_fixtures() {
                let mut slow_nodes = fixture.cluster.list_nodes();
                slow_nodes.retain(|node_id| !fixture.peers[..fast_count].contains(node_id));
                let handle = start_delayed_request(&mut fixture, &slow_nodes);
                publish_restriction(&mut fixture);
                let result = fixture.wait_for_result(handle).0;
                assert!(result.is_err(), "restriction {index}, {fast_count} fast peers");
                fixture.cluster.run_for(Duration::from_secs(3));
                assert_eq!(fixture.list_part_senders(), [], "restriction {index}");
            }
        }
    }
}

#[test]
fn unrelated_change_during_an_audit_sync_refuses_no_output() {
    for mut fixture in list_fixtures() {
        let slow_nodes = fixture.cluster.list_nodes();
        let handle = start_delayed_request(&mut fixture, &slow_nodes);
        fixture.publish_freeze(FreezeTarget::Backup);
        fixture.wait_for_result(handle).0.unwrap();
        let is_rejection = |message: &SignMessage| {
            matches!(message, SignMessage::Refusal { reason: Refusal::Rejected(_), .. })
        };
        assert!(!fixture.take_messages().iter().any(|(.., message)| is_rejection(message)));
    }
}

#[test]
fn forwarded_signature_that_waits_is_refused_only_by_a_change_that_restricts_it() {
    for (target, is_signed) in [(FreezeTarget::Backup, true), (FreezeTarget::Cluster, false)] {
        let mut cluster = keymend_sim::Cluster::with_node_count(6);
        let keys = [(); 12].map(|()| cluster.create_key(Scheme::Ed25519));
        let mut nodes = cluster.list_nodes().into_iter();
        let entry_id = nodes.find(|id| !keys[0].record.holders.contains(id)).unwrap();
        let own_key = keys.iter().find(|key| key.record.holders.contains(&entry_id)).unwrap();
        cluster.run_for(Duration::from_secs(3));
        let timing = AuditTiming { write_time: Duration::ZERO, sync_time: Duration::from_secs(1) };
        cluster.set_audit_timing(entry_id, timing);
        cluster.send_sign_request(entry_id, own_key);
        cluster.run_for(Duration::from_millis(10));
        let handle = cluster.send_sign_request(entry_id, &keys[0]);
        cluster.run_for(Duration::from_millis(20));

        let (key, frozen_at_ms) = (&cluster.get_operator_keys()[2], cluster.get_unix_ms());
        let freeze =
            Freeze { target, operator: key.get_public_key(), frozen_at_ms, reason: String::new() };
        let mut signed = cluster.get_cluster_state().create_freeze(freeze);
        signed.add_approval(key);
        assert!(cluster.publish_proposal(&signed));
        let result = cluster.wait_for_reply(handle).result;
        assert_eq!(result.is_ok(), is_signed, "{:?}", result.err());
    }
}

#[test]
fn status_reports_the_expiry_of_a_client_without_a_later_key() {
    let mut fixture = Fixture::new(Scheme::Ed25519);
    let now_ms = fixture.cluster.get_unix_ms();
    for (seed, lifetime_ms, expected) in
        [(8, Some(5000), Some(5000)), (9, Some(9000), Some(9000)), (9, None, None)]
    {
        fixture.publish_client(|record| {
            (record.public_key, record.name) = (create_key(seed).get_public_key(), "wallet".into());
            record.expires_at_ms = lifetime_ms.map(|lifetime_ms| now_ms + lifetime_ms);
        });
        assert_eq!(
            fixture.cluster.get_node(fixture.coordinator).get_status().client_remaining_ms,
            expected
        );
    }
}
