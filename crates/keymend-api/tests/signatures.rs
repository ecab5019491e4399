//! ECDSA response fields, and the test vectors of `docs/reference/api.md`.

use bytes::Bytes;
use keymend_api::{
    BatchBody, Hex, SignBody, SignatureBody, decode_json, format_authorization, parse_authorization,
};
use keymend_crypto::derivation::Tweak;
use keymend_crypto::identity::SigningKey;
use keymend_crypto::{PointBytes, Scheme};
use keymend_types::api::{Payload, SignArguments, SignatureOutput, sign_batch};
use keymend_types::cluster::{Cell, Layout, Member, Placement};
use keymend_types::key::KeyDescriptor;
use keymend_types::{ClusterId, NodeId, RequestId, Seed};

const DOCUMENT: &str = include_str!("../../../docs/reference/api.md");
const CLUSTER_ID: ClusterId = ClusterId([0x11; 16]);

/// Node `n` of 24 is in zone `z(n mod 3)`; cell 1 has the first 12 nodes.
fn build_placement() -> Placement {
    let build_cell = |cell_id: u32| {
        let node_ids = cell_id * 12 - 11..=cell_id * 12;
        let members =
            node_ids.map(|id| Member { node_id: NodeId(id), zone: format!("z{}", id % 3) });
        Cell { cell_id, members: members.collect(), weight: None }
    };
    Placement::new(Layout { number: 1, cells: vec![build_cell(1), build_cell(2)] })
        .expect("each cell has 3 zones of 4 nodes")
}

fn build_descriptor(scheme: Scheme, public_key: PointBytes) -> KeyDescriptor {
    KeyDescriptor {
        namespace: "wallets".parse().expect("the name is valid"),
        scheme,
        creation_layout: build_placement().get_id(),
        public_key,
        chain_code: [0x55; 32],
        attributes: None,
    }
}

#[test]
fn documented_vectors_are_current() {
    let client = SigningKey::from_seed(&[0x22; 32]);
    let seed = Seed::derive(&client.get_public_key(), RequestId([0x33; 16]));
    let descriptor = build_descriptor(Scheme::Ed25519, PointBytes::from_ed25519(&[0x44; 32]));
    let body =
        DOCUMENT.lines().find(|line| line.starts_with(r#"{"items":[{"request_id":"33"#)).unwrap();
    let placeholder = parse_authorization(&format!("Keymend {:064}.0.{:0128}", 0, 0)).unwrap();
    let batch: BatchBody<SignBody> = decode_json(body.as_bytes()).unwrap();
    let requests = batch.into_requests(placeholder).unwrap();
    let items: Vec<_> = requests.into_iter().map(|request| request.item).collect();
    let expected_lines = [
        format!("layout_digest = {}", build_placement().get_id().digest),
        format!("seed          = {seed}"),
        format!("holders       = {:?}", build_placement().select_holders(seed).map(|id| id.0)),
        format!("key_id        = {}", descriptor.compute_key_id(CLUSTER_ID, seed)),
        format!("item_hash[0]  = {}", Hex::from_slice(&items[0].compute_hash())),
        format!("item_hash[1]  = {}", Hex::from_slice(&items[1].compute_hash())),
        format!(
            "Authorization: {}",
            format_authorization(&sign_batch(&client, CLUSTER_ID, 1_800_000_000_000, &items))
        ),
    ];
    let missing: Vec<_> = expected_lines.iter().filter(|line| !DOCUMENT.contains(*line)).collect();
    assert!(missing.is_empty(), "docs/reference/api.md lacks {missing:#?}");
}

/// P1: libsecp256k1 supplies the expected recovery ID and DER encoding.
#[test]
fn ecdsa_fields_match_libsecp256k1_and_a_wrong_recovery_id_is_invalid() {
    let secret = secp256k1::SecretKey::from_secret_bytes([7; 32]).unwrap();
    let public_key = PointBytes(secret.public_key().serialize());
    let descriptor = build_descriptor(Scheme::EcdsaSecp256k1, public_key);
    for digest in (0..=255).map(|byte| [byte; 32]) {
        let message = secp256k1::Message::from_digest(digest);
        let expected =
            secp256k1::ecdsa::RecoverableSignature::sign_ecdsa_recoverable(message, &secret);
        let (recovery_id, signature) = expected.serialize_compact();
        let recovery_id = u8::from(recovery_id);
        let arguments = SignArguments {
            key_id: descriptor.compute_key_id(CLUSTER_ID, Seed([0; 16])),
            payload: Payload::Digest(digest),
            derivation_path: Vec::new(),
            tweak: Tweak::None,
        };
        let build_output = |recovery_id| SignatureOutput {
            signature,
            recovery_id,
            descriptor: descriptor.clone(),
        };
        assert!(build_output(Some(recovery_id)).is_valid_for(CLUSTER_ID, &arguments));
        for wrong_id in [None, Some(recovery_id ^ 1), Some(recovery_id + 2)] {
            assert!(!build_output(wrong_id).is_valid_for(CLUSTER_ID, &arguments));
        }
        let body = SignatureBody::new(&arguments, &build_output(Some(recovery_id))).unwrap();
        assert_eq!(
            body.der.unwrap().0,
            Bytes::copy_from_slice(&expected.to_standard().serialize_der())
        );
        assert_eq!([body.r.unwrap().0, body.s.unwrap().0].concat(), signature);
        assert_eq!(body.public_key.0, public_key.0[..]);
    }
}
