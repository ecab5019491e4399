//! The official vectors of RFC 9591, BIP 340, BIP 341 and BIP 445, from `KEYMEND_VECTORS_DIR`.

use std::{cell::Cell, fs, path::Path};

use serde_json::Value;

use super::support::*;
use crate::{
    Curve, Error, PointBytes, Result, Scheme, SecretScalar, ShareIndex,
    derivation::{SigningTarget, Tweak, TweakedKey, derive_target, verify_signature},
    frost::{
        Nonce, NonceCommitment, SignatureShare,
        session::{GroupSession, Session, Transcript},
    },
    group::{Scalar, dispatch},
    polynomial::compute_lagrange_coefficient,
};

thread_local! {
    static USES_BIP445_DRAFT_0_6: Cell<bool> = const { Cell::new(false) };
}

/// Empties `fields` while vectors of draft 0.6 run, whose nonce coefficient does not hash them.
pub(crate) fn omit_from_bip445_draft_0_6(fields: [&[u8]; 2]) -> [&[u8]; 2] {
    if USES_BIP445_DRAFT_0_6.get() { [&[]; 2] } else { fields }
}

/// Runs `test` with the content of `file_name` on each real back end.
fn run_with_file(file_name: &str, test: impl Fn(&str)) {
    let directory =
        std::env::var_os("KEYMEND_VECTORS_DIR").expect("KEYMEND_VECTORS_DIR is not set");
    let path = Path::new(&directory).join(file_name);
    let content = fs::read_to_string(&path)
        .unwrap_or_else(|error| panic!("cannot read {}: {error}", path.display()));
    // Later drafts call this field `signer_id`. The aggregation file has neither.
    let previous = USES_BIP445_DRAFT_0_6.get();
    USES_BIP445_DRAFT_0_6.set(previous || content.contains("\"my_id\""));
    run_on_real_backends(|_| test(&content));
    USES_BIP445_DRAFT_0_6.set(previous);
}

fn run_with_json(file_name: &str, test: impl Fn(&Value)) {
    run_with_file(file_name, |content| test(&serde_json::from_str(content).unwrap()));
}

fn list_items(value: &Value) -> &[Value] {
    let items = value.as_array().unwrap();
    assert!(!items.is_empty());
    items
}

fn parse_bytes(value: &Value) -> Vec<u8> {
    const_hex::decode(value.as_str().unwrap()).unwrap()
}

fn parse_array<const N: usize>(value: &Value) -> [u8; N] {
    parse_bytes(value).try_into().unwrap()
}

fn parse_integer(value: &Value) -> usize {
    value.as_u64().unwrap() as usize
}

fn build_target(scheme: Scheme, point: PointBytes, tweak: Tweak) -> SigningTarget {
    derive_target(scheme, &point, &[0; 32], &[], &tweak).unwrap()
}

fn start_session(
    target: &SigningTarget,
    entries: impl Iterator<Item = (ShareIndex, NonceCommitment)>,
    message: &[u8],
) -> Result<Box<dyn Session>> {
    let entries: std::collections::BTreeMap<_, _> = entries.collect();
    let (signers, commitments): (Vec<_>, Vec<_>) = entries.into_iter().unzip();
    let transcript = Transcript { target, signers: &signers, message, binding_suffix: &[] };
    dispatch!(target.get_scheme().get_curve(), G => {
        Ok(Box::new(GroupSession::<G>::new(&transcript, &commitments)?))
    })
}

fn commit_nonce(curve: Curve, pair: [[u8; 32]; 2]) -> Nonce {
    dispatch!(curve, G => {
        Nonce::commit_pairs::<G>(&[pair.map(|bytes| Scalar::decode_bytes(&bytes).unwrap())]).remove(0)
    })
}

#[test]
#[ignore = "needs KEYMEND_VECTORS_DIR; run .ci/cryptography"]
fn reproduce_rfc9591_signature() {
    run_with_json("rfc9591-frost-ed25519-sha512.json", |vectors| {
        let (inputs, curve) = (&vectors["inputs"], Curve::Ed25519);
        let key = PointBytes::from_ed25519(&parse_array(&inputs["group_public_key"]));
        let nonces: Vec<_> = (list_items(&vectors["round_one_outputs"]["outputs"]).iter())
            .map(|output| {
                let pair = ["hiding_nonce", "binding_nonce"].map(|name| parse_array(&output[name]));
                (
                    ShareIndex::ALL[parse_integer(&output["identifier"]) - 1],
                    commit_nonce(curve, pair),
                )
            })
            .collect();
        let entries = nonces.iter().map(|(signer, nonce)| (*signer, nonce.get_commitment()));
        let target = build_target(Scheme::Ed25519, key, Tweak::None);
        let session = start_session(&target, entries, &parse_bytes(&inputs["message"])).unwrap();
        let shares: Vec<_> = (nonces
            .into_iter()
            .zip(list_items(&vectors["round_two_outputs"]["outputs"])))
        .map(|((signer, nonce), output)| {
            let secret = &inputs["participant_shares"][signer.to_offset()]["participant_share"];
            let secret = SecretScalar::from_bytes(parse_array(secret));
            let share = session.sign_share(signer, curve, &secret, nonce).unwrap();
            assert_eq!(share.0, parse_array(&output["sig_share"]));
            share
        })
        .collect();
        assert_eq!(
            session.aggregate_shares(&shares),
            Ok(parse_array(&vectors["final_output"]["sig"]))
        );
    });
}

/// No standard has repair vectors, but the 3 shares of the RFC lie on one line.
#[test]
#[ignore = "needs KEYMEND_VECTORS_DIR; run .ci/cryptography"]
fn interpolate_rfc9591_share_at_nonzero_index() {
    run_with_json("rfc9591-frost-ed25519-sha512.json", |vectors| {
        let get_share = |index: ShareIndex| {
            let share = &vectors["inputs"]["participant_shares"][index.to_offset()];
            curve25519_dalek::Scalar::decode_bytes(&parse_array(&share["participant_share"]))
                .unwrap()
        };
        let helpers = [1, 3].map(build_index);
        let terms = helpers.map(|helper| {
            get_share(helper)
                * compute_lagrange_coefficient::<curve25519_dalek::Scalar>(&helpers, helper, 2)
        });
        assert_eq!(terms[0] + terms[1], get_share(build_index(2)));
    });
}

#[test]
#[ignore = "needs KEYMEND_VECTORS_DIR; run .ci/cryptography"]
fn verify_bip340_vectors() {
    run_with_file("bip340-test-vectors.csv", |content| {
        assert!(content.lines().count() > 15);
        for line in content.lines().skip(1) {
            let fields: Vec<_> = line.split(',').map(Value::from).collect();
            let key = PointBytes::from_x_coordinate(&parse_array(&fields[2]), false);
            let target = build_target(Scheme::Bip340, key, Tweak::None);
            let result =
                verify_signature(&target, &parse_bytes(&fields[4]), &parse_array(&fields[5]));
            assert_eq!(result.is_ok(), fields[6] == "TRUE", "{line}");
        }
    });
}

#[test]
#[ignore = "needs KEYMEND_VECTORS_DIR; run .ci/cryptography"]
fn reproduce_bip341_output_keys() {
    run_with_json("bip341-wallet-test-vectors.json", |vectors| {
        for case in list_items(&vectors["scriptPubKey"]) {
            let tweak = match &case["intermediary"]["merkleRoot"] {
                Value::Null => Tweak::TaprootKeyPath,
                root => Tweak::TaprootMerkleRoot(parse_array(root)),
            };
            for has_odd_y in [false, true] {
                let key = PointBytes::from_x_coordinate(
                    &parse_array(&case["given"]["internalPubkey"]),
                    has_odd_y,
                );
                let target = build_target(Scheme::Bip340, key, tweak);
                assert_eq!(
                    target.get_public_key(),
                    parse_bytes(&case["intermediary"]["tweakedPubkey"])
                );
                assert_eq!(
                    target.get_additive_tweak(),
                    parse_array(&case["intermediary"]["tweak"])
                );
            }
        }
    });
}

/// One case of a BIP 445 file, with the group whose arrays it indexes.
struct Bip445Case<'a> {
    group: &'a Value,
    case: &'a Value,
}

impl Bip445Case<'_> {
    /// Runs `test` on each case of `section` in every group of the file.
    fn run_section(file_name: &str, section: &str, test: impl Fn(Bip445Case)) {
        run_with_json(&format!("bip445/{file_name}_vectors.json"), |vectors| {
            let groups = list_items(&vectors["test_groups"]).iter();
            for group in groups.filter(|group| parse_integer(&group["n"]) <= crate::HOLDER_COUNT) {
                for case in list_items(&group[section]) {
                    println!("case {}: {}", case["tc_id"], case["comment"]);
                    test(Bip445Case { group, case });
                }
            }
        });
    }

    fn list_signers(&self) -> impl Iterator<Item = ShareIndex> {
        list_items(&self.case["ids"]).iter().map(|id| ShareIndex::ALL[parse_integer(id)])
    }

    fn derive_target(&self) -> Result<SigningTarget> {
        let tweak_indexes = self.case["tweak_indices"].as_array().into_iter().flatten();
        dispatch!(const Secp256k1, G => {
            let mut key = TweakedKey::<G>::new(&PointBytes(parse_array(&self.group["thresh_pk"])))?;
            for (position, index) in tweak_indexes.enumerate() {
                let tweak = parse_array(&self.group["tweaks"][parse_integer(index)]);
                key.apply_tweak(&tweak, self.case["is_xonly"][position] == true)?;
            }
            Ok(key.into_target(Scheme::Bip340))
        })
    }

    fn start_session(&self) -> Result<Box<dyn Session>> {
        let commitments = list_items(&self.case["pubnonce_indices"]).iter().map(|index| {
            let bytes: [u8; 66] = parse_array(&self.group["pubnonces"][parse_integer(index)]);
            NonceCommitment([0, 1].map(|half| PointBytes(bytes.as_chunks().0[half])))
        });
        let entries = self.list_signers().zip(commitments);
        start_session(&self.derive_target()?, entries, &parse_bytes(&self.case["msg"]))
    }

    fn assert_signature_share(self) {
        let select = |array, index| &self.group[array][parse_integer(&self.case[index])];
        let nonce: [u8; 64] = parse_array(select("secnonces", "secnonce_index"));
        let nonce = commit_nonce(Curve::Secp256k1, [0, 1].map(|half| nonce.as_chunks().0[half]));
        let secret = SecretScalar::from_bytes(parse_array(select("secshares", "secshare_index")));
        let signer_id = self.case.get("signer_id").unwrap_or(&self.case["my_id"]);
        let signer = ShareIndex::ALL[parse_integer(signer_id)];
        let share =
            self.start_session().unwrap().sign_share(signer, Curve::Secp256k1, &secret, nonce);
        assert_eq!(share, Ok(SignatureShare(parse_array(&self.case["expected"]))));
    }
}

#[test]
#[ignore = "needs KEYMEND_VECTORS_DIR; run .ci/cryptography"]
fn reproduce_bip445_signature_shares() {
    Bip445Case::run_section("sign_verify", "valid_tests", |case| case.assert_signature_share());
    Bip445Case::run_section("tweak", "valid_tests", |case| case.assert_signature_share());
}

#[test]
#[ignore = "needs KEYMEND_VECTORS_DIR; run .ci/cryptography"]
fn reject_bip445_invalid_signature_shares() {
    Bip445Case::run_section("sign_verify", "verify_fail_tests", |vector| {
        let position = parse_integer(&vector.case["signer_index"]);
        let signer = vector.list_signers().nth(position).unwrap();
        // A constant polynomial has the signer's public share at every index.
        let index = parse_integer(&vector.case["pubshare_indices"][position]);
        let commitments = [PointBytes(parse_array(&vector.group["pubshares"][index]))];
        let share = SignatureShare(parse_array(&vector.case["psig"]));
        let result =
            vector.start_session().unwrap().verify_signature_share(&commitments, signer, &share);
        assert_eq!(result, Err(Error::InvalidSignatureShare(signer)));
    });
}

/// The aggregation file lists only sums of nonces. The signing file has the addends.
#[test]
#[ignore = "needs KEYMEND_VECTORS_DIR; run .ci/cryptography"]
fn reproduce_bip445_signatures() {
    run_with_json("bip445/sign_verify_vectors.json", |signing_vectors| {
        Bip445Case::run_section("sig_agg", "valid_tests", |vector| {
            let groups = list_items(&signing_vectors["test_groups"]);
            let signing_group = groups.iter().find(|group| group["tg_id"] == vector.group["tg_id"]);
            let (mut group, mut case) = (vector.group.clone(), vector.case.clone());
            group["pubnonces"] = signing_group.unwrap()["pubnonces"].clone();
            case["pubnonce_indices"] = case["ids"].clone();
            let session = Bip445Case { group: &group, case: &case }.start_session().unwrap();
            let shares: Vec<_> = list_items(&case["psigs"])
                .iter()
                .map(|share| SignatureShare(parse_array(share)))
                .collect();
            assert_eq!(session.aggregate_shares(&shares), Ok(parse_array(&case["expected"])));
        });
    });
}
