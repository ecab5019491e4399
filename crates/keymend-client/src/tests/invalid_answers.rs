//! Forged secp256k1 signatures and malformed batch responses (P1, P8), and avoidance of their senders.

use keymend_crypto::{PointBytes, Scheme};
use keymend_types::Seed;
use keymend_types::api::Response;
use keymend_types::key::KeyDescriptor;
use secp256k1::ecdsa::RecoverableSignature;
use secp256k1::{Keypair, Message, PublicKey, SecretKey};
use serde_json::json;
use tokio::time::Instant;

use super::fixture::*;
use super::mock::{BodyEdit, MockCluster, Reply};
use crate::routing::Query;
use crate::{Payload, SignArguments, SignatureOutput, Tweak};

const DIGEST: [u8; 32] = [9; 32];

/// Signs with libsecp256k1 and the secret key that consists of `secret_byte`.
fn sign_digest(
    cluster: &MockCluster,
    scheme: Scheme,
    secret_byte: u8,
    digest: [u8; 32],
) -> SignatureOutput {
    let secret = SecretKey::from_secret_bytes([secret_byte; 32]).unwrap();
    let descriptor = KeyDescriptor {
        scheme,
        public_key: PointBytes(PublicKey::from_secret_key(&secret).serialize()),
        ..build_descriptor(&cluster.get_state(), &derive_key("group", 1))
    };
    if scheme == Scheme::Bip340 {
        let signature =
            secp256k1::schnorr::sign_no_aux_rand(&digest, &Keypair::from_secret_key(&secret));
        return SignatureOutput {
            signature: signature.to_byte_array(),
            recovery_id: None,
            descriptor,
        };
    }
    let signature =
        RecoverableSignature::sign_ecdsa_recoverable(Message::from_digest(digest), &secret);
    let (recovery_id, signature) = signature.serialize_compact();
    SignatureOutput { signature, recovery_id: Some(recovery_id.to_u8()), descriptor }
}

/// Returns `(r, -s)` with the matching recovery ID. For ECDSA, only the rule of low S excludes it.
fn negate_response(mut output: SignatureOutput) -> SignatureOutput {
    let response =
        SecretKey::from_secret_bytes(output.signature[32..].try_into().unwrap()).unwrap();
    output.signature[32..].copy_from_slice(&response.negate().to_secret_bytes());
    SignatureOutput { recovery_id: output.recovery_id.map(|id| id ^ 1), ..output }
}

#[tokio::test(start_paused = true)]
async fn never_returns_a_forged_secp256k1_signature() {
    for scheme in [Scheme::Bip340, Scheme::EcdsaSecp256k1] {
        let cluster = MockCluster::start().await;
        let honest = sign_digest(&cluster, scheme, 1, DIGEST);
        let foreign = sign_digest(&cluster, scheme, 2, DIGEST);
        let key_id =
            honest.descriptor.compute_key_id(cluster.get_state().get_cluster_id(), Seed([1; 16]));
        let (payload, derivation_path) = (Payload::Digest(DIGEST), Vec::new());
        let arguments = SignArguments { key_id, payload, derivation_path, tweak: Tweak::None };
        let mut forgeries = vec![
            sign_digest(&cluster, scheme, 1, [8; 32]),
            SignatureOutput { descriptor: honest.descriptor.clone(), ..foreign.clone() },
            foreign,
            negate_response(honest.clone()),
        ];
        let wrong_ids = [None, Some(0), Some(1)].into_iter().filter(|id| *id != honest.recovery_id);
        forgeries
            .extend(wrong_ids.map(|recovery_id| SignatureOutput { recovery_id, ..honest.clone() }));
        for forgery in forgeries {
            let outputs = [forgery, honest.clone()];
            cluster.set_script(move |index, _, _| {
                Reply::Answer(Response::Signature(Box::new(
                    outputs[usize::from(index >= 4)].clone(),
                )))
            });
            assert_eq!(cluster.create_client().sign(arguments.clone()).await.unwrap(), honest);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn batch_repeats_the_items_of_a_malformed_response() {
    let edits: [BodyEdit; 8] = [
        |body| *body = json!([]),
        |body| body["results"][1] = json!(null),
        |body| body["results"][1] = json!({}),
        |body| body["results"][1] = json!({"error": 7}),
        |body| body["results"][1]["result"]["signature"] = json!("00"),
        |body| body["results"].as_array_mut().unwrap().truncate(2),
        |body| body["results"].as_array_mut().unwrap().extend_from_within(..1),
        |body| body["results"].as_array_mut().unwrap().reverse(),
    ];
    let cluster = MockCluster::start().await;
    let messages = [b"a", b"b", b"c"];
    for edit in edits {
        cluster.shared.body_edits.lock().push(edit);
        let batch = messages.map(|message| cluster.build_arguments(1, message).0);
        let results = cluster.create_client().sign_batch(batch.into()).await;
        let signatures =
            Vec::from_iter(results.into_iter().map(|result| result.unwrap().signature));
        assert_eq!(
            signatures,
            messages.map(|message| derive_key("group", 1).sign_message(message).0)
        );
        assert!(cluster.shared.body_edits.lock().is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn avoids_a_node_after_its_invalid_answer() {
    let cluster = MockCluster::start().await;
    let client = cluster.create_client().with_latency_target(std::time::Duration::from_secs(20));
    assert_eq!(client.connect_all().await, []);
    let (arguments, _) = cluster.build_arguments(1, b"message");
    cluster.set_script(|index, _, response| match response {
        Response::Signature(mut output) if index == 0 => {
            output.signature[40] ^= 1;
            Reply::Answer(Response::Signature(output))
        }
        _ => Reply::Answer(response),
    });
    // A selection at this instant sees the penalty, however long the call takes.
    let (seed, started) = (Some(arguments.key_id.get_seed()), Instant::now());
    client.sign(arguments).await.unwrap();
    let view = client.shared.cluster.get_view();
    for _ in 0..200 {
        let query = Query { seed, ..Query::default() };
        let endpoint = client.select_route(&view, query, started).unwrap().endpoint;
        assert_ne!(endpoint.node_id, cluster.get_log()[0].0);
    }
}
