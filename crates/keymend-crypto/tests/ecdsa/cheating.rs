//! Holder 3 cheats against holder 1, once for each of the checks 3 to 9.

use k256::{Scalar, elliptic_curve::PrimeField};
use keymend_crypto::{
    ShareIndex,
    ecdsa::{Check, FailureClass, Fragment, Round2Message, SigningError, VoleKind, aggregate},
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::{
    attempt::{Fixture, run_round3},
    support::{TestKey, assert_valid},
};

pub const HONEST_SIGNER: ShareIndex = ShareIndex::ALL[0];
pub const CHEATER: ShareIndex = ShareIndex::ALL[2];

/// S3: the failure destroys exactly one setup, which no attempt can use afterwards. That includes
/// the attempts that were already running. A new setup restores signing.
pub fn assert_destroys_setup(kind: VoleKind, cheat: impl FnOnce(&mut Fixture)) {
    let mut fixture = Fixture::with_kind(1, kind);
    let pooled_voles = fixture.setups.create_voles(fixture.request.quorum, &mut fixture.rng);
    let awaiting_round1 = fixture.run_round1().unwrap();
    let awaiting_round2 = fixture.reach_round3();

    cheat(&mut fixture);
    assert_eq!(fixture.list_destroyed_setups(), [(1, 3)]);

    let expected = Some(SigningError::SetupDestroyed(CHEATER));
    fixture.voles = Some(pooled_voles);
    assert_eq!(fixture.run_round1().err(), expected);
    assert_eq!(fixture.run_round2(awaiting_round1).err(), expected);
    assert_eq!(run_round3(awaiting_round2).err(), expected);

    fixture.setups.connect_pair(CHEATER, HONEST_SIGNER, &mut fixture.rng);
    let signature = fixture.sign_request().unwrap();
    assert_valid(&fixture.request, &signature);
}

fn assert_round2_destroys_setup(check: Check, edit: fn(&mut Round2Message)) {
    for kind in VoleKind::ALL {
        let check = if kind == VoleKind::Base16 { Check::NonceInput } else { check };
        assert_destroys_setup(kind, |fixture| {
            let error = edit_round2(fixture, edit);
            assert_eq!(error, SigningError::PeerCheckFailed { peer: CHEATER, check });
            assert_eq!(error.get_class(), FailureClass::Cheating(CHEATER));
        });
    }
}

fn edit_round2(fixture: &mut Fixture, edit: impl FnOnce(&mut Round2Message)) -> SigningError {
    fixture.sign_with_edits(|_| (), edit).unwrap_err()
}

fn edit_fragments(edit: impl FnOnce(&mut [Fragment; 3])) -> SigningError {
    let mut fixture = Fixture::new(20);
    let mut fragments = run_round3(fixture.reach_round3()).unwrap();
    edit(&mut fragments);
    aggregate(&fixture.request, &fragments).unwrap_err()
}

fn decode_scalar(bytes: [u8; 32]) -> Scalar {
    Scalar::from_repr(bytes.into()).expect("honest signers send canonical scalars")
}

#[test]
fn check_3_detects_a_changed_opening() {
    let mut fixture = Fixture::new(3);
    let edits: [fn(&mut Round2Message); 3] = [
        |message| message.opening[0] ^= 1,
        |message| message.mask_offset[31] ^= 1,
        |message| message.nonce_point = message.key_point,
    ];
    for edit in edits {
        let error = edit_round2(&mut fixture, edit);
        assert_eq!(
            error,
            SigningError::PeerCheckFailed { peer: CHEATER, check: Check::Commitment }
        );
        assert_eq!(error.get_class(), FailureClass::InvalidMessage(CHEATER));
    }
    assert_eq!(fixture.list_destroyed_setups(), []);
}

#[test]
fn check_4_detects_a_wrong_nonce_output() {
    assert_round2_destroys_setup(Check::NonceInput, |message| {
        message.output_points[0] = message.nonce_point
    });
    assert_round2_destroys_setup(Check::NonceInput, |message| message.input_offsets[0][31] ^= 1);
}

#[test]
fn check_5_detects_a_key_point_that_is_not_the_vole_input() {
    let edits: [fn(&mut Round2Message); 4] = [
        |message| message.input_offsets[1][31] ^= 1,
        |message| *message.output_points.last_mut().unwrap() = message.nonce_point,
        |message| message.key_point = message.nonce_point,
        |message| message.key_point.0[0] ^= 1,
    ];
    for edit in edits {
        assert_round2_destroys_setup(Check::KeyInput, edit);
    }
}

#[test]
fn check_6_detects_a_share_of_another_version() {
    let mut fixture = Fixture::new(6);
    let mut refreshed_key = TestKey::generate_random(&mut fixture.rng);
    refreshed_key.coefficients[0] = fixture.key.coefficients[0];
    fixture.shares[2] = refreshed_key.compute_share(CHEATER);
    let error = fixture.sign_request().unwrap_err();
    assert_eq!(error, SigningError::JointCheckFailed(Check::PublicKey));
    assert_eq!(error.get_class(), FailureClass::Unattributed);
    assert_eq!(fixture.list_destroyed_setups(), []);
}

#[test]
fn check_7_detects_a_nonce_that_cancels_the_others() {
    let mut fixture = Fixture::new(7);
    fixture.nonces = Some([Scalar::from(5u64), Scalar::from(6u64), -Scalar::from(11u64)]);
    let error = run_round3(fixture.reach_round3()).unwrap_err();
    assert_eq!(error, SigningError::JointCheckFailed(Check::NoncePoint));
}

#[test]
fn check_8_detects_different_nonce_points_and_zero_sums() {
    let cancel = |first, second| (-decode_scalar(first) - decode_scalar(second)).to_bytes().into();
    let errors = [
        edit_fragments(|[.., third]| third.nonce_point.0[0] ^= 1),
        edit_fragments(|[first, second, third]| {
            third.numerator = cancel(first.numerator, second.numerator)
        }),
        edit_fragments(|[first, second, third]| {
            third.denominator = cancel(first.denominator, second.denominator)
        }),
    ];
    assert_eq!(errors, [const { SigningError::JointCheckFailed(Check::Fragments) }; 3]);
}

#[test]
fn check_9_detects_a_wrong_or_negated_s() {
    let errors = [
        edit_fragments(|[.., third]| third.numerator[31] ^= 1),
        // A negated `s` passes ordinary verification, but would invert the recovery ID.
        edit_fragments(|fragments| {
            let sum: Scalar =
                fragments.iter().map(|fragment| decode_scalar(fragment.numerator)).sum();
            fragments[2].numerator =
                (decode_scalar(fragments[2].numerator) - sum - sum).to_bytes().into();
        }),
    ];
    assert_eq!(errors, [const { SigningError::JointCheckFailed(Check::Signature) }; 2]);
}

#[test]
fn destroys_the_setups_with_both_cheating_peers() {
    let mut fixture = Fixture::new(10);
    let (states, mut sent) = fixture.reach_round3();
    for [message, _] in &mut sent[1..] {
        message.output_points[0] = message.key_point;
    }
    assert!(run_round3((states, sent)).is_err());
    assert_eq!(fixture.list_destroyed_setups(), [(1, 2), (1, 3)]);
}

#[test]
fn malformed_fields_name_the_sender_and_keep_the_setup() {
    let mut fixture = Fixture::new(12);
    let mut errors =
        vec![edit_round2(&mut fixture, |message| message.input_offsets[1] = [0xff; 32])];
    for point in
        [[0; 33], [0xff; 33], std::array::from_fn(|offset| if offset == 0 { 2 } else { 0xff })]
    {
        errors.push(edit_round2(&mut fixture, |message| message.key_point.0 = point));
        errors.push(edit_round2(&mut fixture, |message| message.output_points[0].0 = point));
    }
    errors.push(edit_round2(&mut fixture, |message| message.output_points.clear()));
    errors.push(edit_round2(&mut fixture, |message| message.output_points.push(message.key_point)));
    errors.push(edit_fragments(|[.., third]| third.numerator = [0xff; 32]));
    errors.push(edit_fragments(|[.., third]| third.denominator = [0xff; 32]));
    for error in errors {
        assert!(matches!(error, SigningError::InvalidEncoding { peer: CHEATER, .. }), "{error}");
    }
    assert_eq!(fixture.list_destroyed_setups(), []);
}

/// Flips one random bit of the serialized message.
#[test]
fn no_corrupted_round_2_message_yields_a_signature() {
    let mut fixture = Fixture::new(13);
    let mut rng = ChaCha20Rng::seed_from_u64(14);
    for _ in 0..50 {
        edit_round2(&mut fixture, |message| {
            let mut encoding = postcard::to_vec(message).unwrap();
            let offset = rng.random_range(0..encoding.len());
            encoding[offset] ^= 1 << rng.random_range(0..8);
            match postcard::from_bytes(&encoding) {
                Ok(corrupted) => *message = corrupted,
                Err(_) => message.input_offsets[0] = [0xff; 32],
            }
        });
        if !fixture.list_destroyed_setups().is_empty() {
            fixture.setups.connect_pair(HONEST_SIGNER, CHEATER, &mut fixture.rng);
        }
    }
}
