//! A cheating signer that needs access to its own private state.

use super::{test_support::*, *};
use crate::{ShareIndex, tests::support::run_on_real_backends};

/// Check 3: signer 3 runs one attempt per peer, with two nonce points and one session identifier.
/// It can be the coordinator, so check 8 would come too late.
#[test]
fn honest_signers_release_no_fragments_for_different_nonce_points() {
    run_on_real_backends(|rng| {
        let (key, request) = create_request(rng);
        let [pair_12, pair_13, pair_23] = [(); 3].map(|()| DealtPair::new(VoleKind::Binary, rng));
        let [
            [end_12, end_21],
            [end_13, end_31],
            [end_23, end_32],
            [spare_13, spare_31],
            [spare_23, spare_32],
        ] = [&pair_12, &pair_13, &pair_23, &pair_13, &pair_23].map(|pair| pair.create_voles(rng));
        let mut start_signer = |offset: usize, voles| {
            start_signing(&request, &key.shares[offset], voles, rng).unwrap()
        };
        let (first, from_first) = start_signer(0, [end_12.0, end_13.0]);
        let (second, from_second) = start_signer(1, [end_21.0, end_23.0]);
        let (third, [to_first, _]) = start_signer(2, [end_31.0, spare_32.0]);
        let (mut duplicate, [_, mut to_second]) = start_signer(2, [spare_31.0, end_32.0]);
        (duplicate.session_nonce, to_second.session_nonce) =
            (third.session_nonce, third.session_nonce);

        let rename_vole = |message: &Round1Message, vole: ReceiverVole| Round1Message {
            vole_number: vole.get_number(),
            ..message.clone()
        };
        let incoming = [&from_first[1], &rename_vole(&from_second[1], spare_23.0)];
        let (_, from_third) = third.run_round2(incoming, [end_31.1, spare_32.1]).unwrap();
        let incoming = [&rename_vole(&from_first[1], spare_13.0), &from_second[1]];
        let (_, from_duplicate) = duplicate.run_round2(incoming, [spare_31.1, end_32.1]).unwrap();
        let (first, first_replies) =
            first.run_round2([&from_second[0], &to_first], [end_12.1, end_13.1]).unwrap();
        let (second, second_replies) =
            second.run_round2([&from_first[0], &to_second], [end_21.1, end_23.1]).unwrap();

        assert!(first.run_round3([&second_replies[0], &from_third[0]]).is_ok());
        assert_eq!(
            second.run_round3([&first_replies[0], &from_duplicate[1]]),
            Err(SigningError::PeerCheckFailed {
                peer: ShareIndex::ALL[2],
                check: Check::Commitment
            })
        );
    });
}

/// Signer 2 shifts both of its inputs so that the errors cancel under the `ρ` that it expects. Each
/// change of a value that determines an error must change `ρ`.
#[test]
fn input_errors_do_not_cancel_in_the_combined_check() {
    run_on_real_backends(|rng| {
        let (key, request) = create_request(rng);
        let [[end_12, end_21], [end_13, end_31], [end_23, end_32]] =
            [(); 3].map(|()| DealtPair::new(VoleKind::Base16, rng).create_voles(rng));
        let [(first, from_first), (second, from_second), (third, from_third)] =
            [(0, [end_12.0, end_13.0]), (1, [end_21.0, end_23.0]), (2, [end_31.0, end_32.0])].map(
                |(offset, voles)| start_signing(&request, &key.shares[offset], voles, rng).unwrap(),
            );
        let (first, _) =
            first.run_round2([&from_second[0], &from_third[0]], [end_12.1, end_13.1]).unwrap();
        let (_, [mut message, _]) =
            second.run_round2([&from_first[0], &from_third[1]], [end_21.1, end_23.1]).unwrap();
        let (_, [honest, _]) =
            third.run_round2([&from_first[1], &from_second[1]], [end_31.1, end_32.1]).unwrap();
        let route = [ShareIndex::ALL[1], ShareIndex::ALL[0]];
        let weight = input_check::derive_weight(route, &message);
        let edits: [fn(&mut Round2Message); 5] = [
            |message| message.session[0] ^= 1,
            |message| message.nonce_point.0[32] ^= 1,
            |message| message.key_point.0[32] ^= 1,
            |message| message.input_offsets[0][0] ^= 1,
            |message| message.input_offsets[1][31] ^= 1,
        ];
        for edit in edits {
            let mut changed = message.clone();
            edit(&mut changed);
            assert_ne!(input_check::derive_weight(route, &changed), weight);
        }
        for (offset, error) in message.input_offsets.iter_mut().zip([-weight, k256::Scalar::ONE]) {
            *offset = (hash::reduce_bytes(offset) + error).to_bytes().into();
        }
        assert_eq!(
            first.run_round3([&message, &honest]),
            Err(SigningError::PeerCheckFailed { peer: route[0], check: Check::NonceInput })
        );
    });
}
