//! Tests of honest attempts and of each check. `attacks` has the attacks that the rules prevent.

mod attacks;
#[cfg(all(target_arch = "x86_64", target_os = "linux"))]
mod trace_tests;

use std::collections::BTreeSet;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use rand_core::SeedableRng;

use super::{window::WINDOW_SIZE, *};
use crate::{
    Curve, Error, Quorum, Scheme, ShareIndex,
    derivation::{SigningTarget, Tweak, derive_target},
    ecdsa::{Check, Fragment, SigningError},
    tests::support::*,
};

/// The shares and seeds of all holders, and a request that names those seeds.
struct Holders {
    key: SharedKey,
    seeds: [TripleSeed; TRIPLE_COUNT],
    request: SigningRequest,
}

impl Holders {
    fn create_random(rng: &mut ChaCha8Rng) -> Self {
        let key = SharedKey::create_random(Curve::Secp256k1, rng);
        let seeds = std::array::from_fn(|_| TripleSeed::generate(rng));
        let request = SigningRequest {
            coordinator: build_index(1),
            sequence: 7,
            holders: [2, 1, 30, 10, 20]
                .map(|node_id| Process { node_id, boot_id: generate_bytes(rng) }),
            record_digest: RECORD_DIGEST,
            target: derive_child(&key, &[]),
            digest: generate_bytes(rng),
            seed_ids: [SeedId([0; 32]); TRIPLE_COUNT],
        };
        let mut holders = Self { key, seeds, request };
        holders.update_seed_ids();
        holders
    }

    fn update_seed_ids(&mut self) {
        for (offset, triple) in Quorum::ALL.into_iter().enumerate() {
            let members = triple.get_indexes().map(|index| self.request.holders[index.to_offset()]);
            self.request.seed_ids[offset] = self.seeds[offset].compute_id(members);
        }
    }

    fn list_seeds(&self, index: ShareIndex) -> [&TripleSeed; OWN_TRIPLE_COUNT] {
        list_own_triples(index).map(|(offset, _)| &self.seeds[offset])
    }

    fn start_holder(&self, index: ShareIndex) -> Result<AwaitingPoints, RoundError> {
        start_signing(&self.request, self.key.get_share(index), self.list_seeds(index))
    }

    fn list_messages(&self) -> [NonceMessage; 5] {
        ShareIndex::ALL.map(|index| self.start_holder(index).unwrap().get_message())
    }

    fn run_holder(
        &self,
        index: ShareIndex,
        messages: &[NonceMessage; 5],
    ) -> Result<Fragment, RoundError> {
        self.start_holder(index)?.compute_fragment(&select_peer_values(messages, index))
    }

    fn compute_fragments(&self) -> [Fragment; 5] {
        let messages = self.list_messages();
        ShareIndex::ALL.map(|index| self.run_holder(index, &messages).unwrap())
    }
}

fn derive_child(key: &SharedKey, path: &[u32]) -> SigningTarget {
    let public_key = key.commitments.get_public_key();
    derive_target(Scheme::EcdsaSecp256k1, &public_key, &CHAIN_CODE, path, &Tweak::None).unwrap()
}

fn select_peer_values<T: Copy>(values: &[T; 5], index: ShareIndex) -> [T; 4] {
    std::array::from_fn(|offset| values[offset + usize::from(offset >= index.to_offset())])
}

/// Verifies with libsecp256k1, which also requires a low `s`.
fn is_valid_signature(target: &SigningTarget, digest: [u8; 32], signature: &[u8; 64]) -> bool {
    let public_key = secp256k1::PublicKey::from_slice(&target.get_public_key()).unwrap();
    let signature = secp256k1::ecdsa::Signature::from_compact(signature).unwrap();
    signature.verify(secp256k1::Message::from_digest(digest), &public_key).is_ok()
}

#[test]
fn signatures_verify_for_root_and_child_keys() {
    run_on_real_backends(|rng| {
        let mut holders = Holders::create_random(rng);
        for digest in [[0; 32], [0xff; 32], generate_bytes(rng), generate_bytes(rng)] {
            for path in [&[][..], &[7], &[0, (1 << 31) - 1]] {
                let target = derive_child(&holders.key, path);
                holders.request = SigningRequest { target, digest, ..holders.request };
                let signature = aggregate(&target, &digest, &holders.compute_fragments()).unwrap();
                assert!(is_valid_signature(&target, digest, &signature.bytes), "path {path:?}");
            }
        }
    });
}

/// S8
#[test]
fn every_field_of_the_request_changes_the_context() {
    let holders = Holders::create_random(&mut ChaCha8Rng::seed_from_u64(1));
    let original = holders.request;
    let mut requests = vec![
        original,
        SigningRequest { coordinator: build_index(2), ..original },
        SigningRequest { sequence: 8, ..original },
        SigningRequest { record_digest: [9; 32], ..original },
        SigningRequest { target: derive_child(&holders.key, &[1]), ..original },
        SigningRequest { digest: [9; 32], ..original },
    ];
    for offset in 0..TRIPLE_COUNT {
        let mut changed = [original; 2];
        changed[0].seed_ids[offset].0[31] ^= 1;
        match offset % 2 {
            0 => changed[1].holders[offset / 2].node_id += 100,
            _ => changed[1].holders[offset / 2].boot_id[15] ^= 1,
        }
        requests.extend(changed);
    }
    let contexts: BTreeSet<_> = requests.iter().map(SigningRequest::compute_context).collect();
    assert_eq!(contexts.len(), requests.len());
}

/// S8
#[test]
fn seed_is_refused_for_another_process_of_any_member() {
    let mut holders = Holders::create_random(&mut ChaCha8Rng::seed_from_u64(1));
    for restarted in ShareIndex::ALL {
        holders.request.holders[restarted.to_offset()].boot_id[0] ^= 1;
        for index in ShareIndex::ALL {
            let error = holders.start_holder(index).err();
            assert!(
                matches!(error, Some(RoundError::SeedMismatch(triple)) if triple.contains(restarted))
            );
        }
        holders.update_seed_ids();
    }
}

#[test]
fn share_of_another_curve_is_refused() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let key = SharedKey::create_random(Curve::Ed25519, rng);
    let error = Holders { key, ..Holders::create_random(rng) }.start_holder(build_index(1)).err();
    assert!(matches!(error, Some(RoundError::InvalidRequest(Error::CurveMismatch { .. }))));
}

/// S8
#[test]
fn each_holder_refuses_a_wrong_message_of_each_peer() {
    run_on_real_backends(|rng| {
        let holders = Holders::create_random(rng);
        let messages = holders.list_messages();
        for sender in ShareIndex::ALL {
            let original = messages[sender.to_offset()];
            let mut negated = original;
            negated.point.0[0] ^= 1;
            let other_context = NonceMessage { context: [0; 32], ..original };
            let invalid = list_invalid_points(Curve::Secp256k1).into_iter().map(|point| {
                (NonceMessage { point, ..original }, RoundError::InvalidPoint(sender))
            });
            for (message, expected) in invalid.chain([
                (negated, RoundError::WrongDegree),
                (other_context, RoundError::ContextMismatch(sender)),
            ]) {
                let mut changed = messages;
                changed[sender.to_offset()] = message;
                for recipient in select_peer_values(&ShareIndex::ALL, sender) {
                    assert_eq!(holders.run_holder(recipient, &changed), Err(expected.clone()));
                }
            }
        }
    });
}

#[test]
fn wrong_or_missing_y_coordinate_changes_no_fragment() {
    run_on_real_backends(|rng| {
        let holders = Holders::create_random(rng);
        let (messages, recipient) = (holders.list_messages(), ShareIndex::ALL[0]);
        let expected = holders.run_holder(recipient, &messages).unwrap();
        for y_coordinate in [None, Some([0; 32]), Some([0xff; 32]), messages[2].y_coordinate] {
            let mut changed = messages;
            changed[1].y_coordinate = y_coordinate;
            assert_eq!(holders.run_holder(recipient, &changed).as_ref(), Ok(&expected));
        }
        for NonceMessage { point, y_coordinate, .. } in messages {
            use crate::group::HintedGroup;
            let decode = |y| crate::group::library::Secp256k1::decode_point_with_y(&point, &y);
            assert!(y_coordinate.is_none_or(|y| decode(y).is_some()));
        }
    });
}

/// S4
#[test]
fn wrong_fragment_of_any_holder_yields_no_signature() {
    let holders = Holders::create_random(&mut ChaCha8Rng::seed_from_u64(1));
    let SigningRequest { target, digest, .. } = holders.request;
    for offset in 0..5 {
        let mut cases = [(); 3].map(|()| holders.compute_fragments());
        cases[0][offset].numerator[31] ^= 1;
        cases[1][offset].denominator[31] ^= 1;
        cases[2][offset].nonce_point.0[0] ^= 1;
        let expected = [Check::Signature, Check::Signature, Check::Fragments];
        assert_eq!(
            cases.map(|fragments| aggregate(&target, &digest, &fragments)),
            expected.map(|check| Err(SigningError::JointCheckFailed(check)))
        );
    }
}

/// S8
#[test]
fn window_accepts_no_sequence_twice() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let (mut window, mut accepted) = (SequenceWindow::default(), BTreeSet::new());
    for step in 0..20_000_u64 {
        let sequence = rng.random_range(step.saturating_sub(3 * WINDOW_SIZE as u64)..=step);
        let is_in_window = accepted.range(sequence..).count() <= WINDOW_SIZE;
        let expected = match is_in_window {
            false => Err(SequenceError::BelowWindow),
            true if accepted.insert(sequence) => Ok(()),
            true => Err(SequenceError::Repeated),
        };
        assert_eq!(window.accept_sequence(sequence), expected, "sequence {sequence}");
    }
    assert!(accepted.len() > 4 * WINDOW_SIZE);
    assert!(accepted.into_iter().all(|sequence| window.accept_sequence(sequence).is_err()));
}
