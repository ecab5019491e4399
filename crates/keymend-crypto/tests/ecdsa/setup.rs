//! The pairwise setup.

use bytes::Bytes;
use keymend_crypto::{
    SecretScalar,
    ecdsa::{
        PairSetup, SetupConfirmation, SetupError, SetupInitiator, SetupOffer, SetupReply,
        SetupResponder, VoleKind,
    },
};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::attempt::flip_bits;

const CONTEXT: [u8; 32] = [1; 32];

/// Changes to the three messages of a setup.
struct Edits {
    responder_context: [u8; 32],
    /// What the initiator and the responder allow.
    kinds: [VoleKind; 2],
    offer: fn(&mut SetupOffer),
    reply: fn(&mut SetupReply),
    confirmation: fn(&mut SetupConfirmation),
}

const NO_EDITS: Edits = Edits {
    responder_context: CONTEXT,
    kinds: [VoleKind::Base16; 2],
    offer: |_| (),
    reply: |_| (),
    confirmation: |_| (),
};

fn run_setup(seed: u64, edits: Edits) -> Result<[PairSetup; 2], SetupError> {
    let rng = &mut ChaCha20Rng::seed_from_u64(seed);
    let (initiator, mut offer) = SetupInitiator::start(&CONTEXT, edits.kinds[0], rng);
    (edits.offer)(&mut offer);
    let (responder, mut reply) =
        SetupResponder::start(&edits.responder_context, edits.kinds[1], &offer, rng)?;
    (edits.reply)(&mut reply);
    let (setup, mut confirmation) = initiator.finish(&reply, rng)?;
    (edits.confirmation)(&mut confirmation);
    Ok([setup, responder.finish(&confirmation)?])
}

fn assert_fails(edits: Edits, expected: SetupError) {
    for kind in VoleKind::ALL {
        assert_eq!(run_setup(1, Edits { kinds: [kind; 2], ..edits }).err(), Some(expected));
    }
}

fn replace_first_point(bytes: &mut Bytes, point: &[u8]) {
    *bytes = [point, &bytes[32..]].concat().into();
}

#[test]
fn both_nodes_get_the_same_new_identifier() {
    let [first, second] =
        [1, 2].map(|seed| run_setup(seed, NO_EDITS).unwrap().map(|setup| setup.get_id()));
    assert_eq!(first[0], first[1]);
    assert_ne!(first[0], second[0]);
}

/// S1: a setup is bound to the pair context, which holds the boot IDs.
#[test]
fn rejects_another_context_or_transcript() {
    for edits in [
        Edits { responder_context: [2; 32], ..NO_EDITS },
        Edits { offer: |offer| offer.seed_commitment[0] ^= 1, ..NO_EDITS },
        Edits {
            reply: |reply| reply.seed_contribution = SecretScalar::from_bytes([0; 32]),
            ..NO_EDITS
        },
        Edits { confirmation: |confirmation| confirmation.salt[0] ^= 1, ..NO_EDITS },
    ] {
        assert_fails(edits, SetupError::TranscriptMismatch);
    }
}

#[test]
fn rejects_a_seed_contribution_that_does_not_open_the_commitment() {
    let confirmation = |confirmation: &mut SetupConfirmation| {
        confirmation.seed_contribution = SecretScalar::from_bytes([0; 32]);
    };
    assert_fails(Edits { confirmation, ..NO_EDITS }, SetupError::InvalidOpening);
}

#[test]
fn rejects_inconsistent_base_ots_or_extension() {
    let edits: [fn(&mut SetupReply); 3] = [
        |reply| flip_bits(&mut reply.extension, 32, 1),
        |reply| reply.nonce[0] ^= 1,
        |reply| {
            let second_point = reply.base_ot_response.slice(32..64);
            replace_first_point(&mut reply.base_ot_response, &second_point);
        },
    ];
    for reply in edits {
        assert_fails(Edits { reply, ..NO_EDITS }, SetupError::InconsistentExtension);
    }
}

/// All zeros encodes a point of order 4, and all ones is not canonical.
#[test]
fn rejects_wrong_lengths_and_invalid_points() {
    let offer_edits: [fn(&mut SetupOffer); 2] = [
        |offer| offer.base_ot_request.truncate(8_160),
        |offer| replace_first_point(&mut offer.base_ot_request, &[0xff; 32]),
    ];
    for offer in offer_edits {
        assert_fails(Edits { offer, ..NO_EDITS }, SetupError::InvalidEncoding("base_ot_request"));
    }
    let reply_edits: [(fn(&mut SetupReply), _); 3] = [
        (|reply| reply.base_ot_response.clear(), "base_ot_response"),
        (|reply| replace_first_point(&mut reply.base_ot_response, &[0; 32]), "base_ot_response"),
        (|reply| reply.extension.truncate(31), "extension"),
    ];
    for (reply, field) in reply_edits {
        assert_fails(Edits { reply, ..NO_EDITS }, SetupError::InvalidEncoding(field));
    }
}

/// S10
#[test]
fn uses_the_base16_vole_only_if_both_nodes_allow_it() {
    use VoleKind::{Base16, Binary};
    for (kinds, expected) in
        [([Base16, Base16], Base16), ([Base16, Binary], Binary), ([Binary, Base16], Binary)]
    {
        let setups = run_setup(1, Edits { kinds, ..NO_EDITS }).unwrap();
        assert_eq!(setups.map(|setup| setup.get_kind()), [expected; 2]);
    }
    let unrequested_trees =
        Edits { kinds: [Binary, Base16], offer: |offer| offer.kind = Base16, ..NO_EDITS };
    assert_eq!(
        run_setup(1, unrequested_trees).err(),
        Some(SetupError::InvalidEncoding("seed_trees"))
    );
    let removed_trees = Edits { reply: |reply| reply.seed_trees = None, ..NO_EDITS };
    assert_eq!(run_setup(1, removed_trees).err(), Some(SetupError::TranscriptMismatch));
}

/// S10: the offsets are in both sums of the first and last level, the XOR of the tags and their hash.
#[test]
fn rejects_inconsistent_seed_trees() {
    fn assert_rejected<const FIRST: usize, const SECOND: usize>() {
        fn corrupt_trees<const FIRST: usize, const SECOND: usize>(trees: &mut Option<Bytes>) {
            for offset in [FIRST, SECOND] {
                flip_bits(trees.as_mut().unwrap(), offset, 1);
            }
        }
        for edits in [
            Edits {
                reply: |reply| corrupt_trees::<FIRST, SECOND>(&mut reply.seed_trees),
                ..NO_EDITS
            },
            Edits {
                confirmation: |message| corrupt_trees::<FIRST, SECOND>(&mut message.seed_trees),
                ..NO_EDITS
            },
        ] {
            assert_eq!(run_setup(1, edits).err(), Some(SetupError::InconsistentExtension));
        }
    }
    assert_rejected::<0, 16>();
    assert_rejected::<224, 240>();
    assert_rejected::<96, 97>();
    assert_rejected::<5_118, 5_119>();
}

#[test]
fn rejects_truncated_or_missing_seed_trees() {
    for edits in [
        Edits { reply: |reply| reply.seed_trees.as_mut().unwrap().truncate(4_960), ..NO_EDITS },
        Edits { confirmation: |confirmation| confirmation.seed_trees = None, ..NO_EDITS },
    ] {
        assert_eq!(run_setup(1, edits).err(), Some(SetupError::InvalidEncoding("seed_trees")));
    }
}
