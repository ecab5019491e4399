//! The victim is the receiver of a VOLE.

use k256::{Scalar, elliptic_curve::Field};

use super::*;
use crate::ecdsa::{
    VoleResponse, answer_vole_request,
    extension::derive_column_key,
    hash::{Digest, hash_parts, hash_to_seed},
    kernel::{self, DigitRows, DigitScalars, Digits, Zeroed, xor_into},
    pair::ExtensionSeeds,
    parameters::{BLOCK_COUNT, DIGIT_COUNT},
    request_vole,
    seed_tree::{self, Direction},
    test_support::{EXCHANGE_ID, SETUP_ID, create_setup, deal_base_ots, deal_leaves},
    vole::{
        base16,
        check::{Message, append_trailer, derive_challenges},
        derive_pad_key,
    },
};

/// A response with the inputs 0, which a corrupt sender can change before it appends the trailer.
#[derive(Clone)]
struct Draft {
    pad_key: Digest,
    tree_corrections: [kernel::Values<DIGIT_COUNT>; 3],
    corrections: DigitScalars,
    rows: DigitScalars,
}

impl Draft {
    fn new(setup: &PairSetup, request: &[u8]) -> Self {
        let (extension, mut rows) =
            (setup.accept_request(request).unwrap().unwrap(), DigitRows::ZERO);
        base16::select_rows(&extension.rows, &mut rows);
        let pad_key = derive_pad_key(&extension.transcript, &[0; 32], 0);
        let mut draft = Self {
            pad_key,
            tree_corrections: Zeroed::ZERO,
            corrections: Zeroed::ZERO,
            rows: Zeroed::ZERO,
        };
        let key = base16::derive_tree_key(&pad_key);
        kernel::build_trees(
            &key,
            &rows,
            &extension.delta,
            &[Scalar::ZERO; 3],
            &mut draft.tree_corrections,
            &mut draft.corrections,
            &mut draft.rows,
        );
        draft
    }

    /// Returns a response that passes check 2 exactly if the digit at `digit_index` is `value`.
    fn guess_digit(mut self, digit_index: usize, value: u8) -> VoleResponse {
        add_scalar(&mut self.corrections[2], digit_index, Scalar::ONE);
        add_scalar(&mut self.rows[2], digit_index, Scalar::from(u64::from(value)));
        self.encode_response()
    }

    fn encode_response(&self) -> VoleResponse {
        let words =
            [self.tree_corrections.as_flattened(), self.corrections.as_flattened()].concat();
        let mut message = words.into_flattened().into_flattened();
        append_trailer(&mut message, &self.pad_key, [0; 32], &[Scalar::ZERO; 3], &self.rows);
        VoleResponse { number: 0, message: message.into() }
    }
}

impl View {
    /// Returns the private key, given the digits of the victim's `χ`.
    fn solve_with_digits(&self, digits: &Digits) -> Scalar {
        self.solve_with_factor(base16::expand_gadget(&self.gadget_seed).multiply_digits(digits))
    }
}

impl Signers {
    /// Signs with an honest VOLE, in which the victim uses `setup` and the generator `victim_rng`.
    /// Returns the victim's request too.
    fn sign_as_sender(
        &mut self,
        setup: &Arc<PairSetup>,
        mut victim_rng: ChaCha8Rng,
    ) -> Option<(View, bytes::Bytes)> {
        let (pending, request) = request_vole(setup, &mut victim_rng).ok()?;
        let (sender, response) =
            answer_vole_request(&self.attacker_setup, &request, &mut self.rng).unwrap();
        let receiver = pending.finish(&response, &mut victim_rng).unwrap();
        Some((self.sign_digest(PreparedVole::VictimReceives(receiver, sender)), request))
    }
}

fn create_rng(seed: u64) -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(seed)
}

/// The sender tests one digit per response to the same request. A check per digit would tell it the
/// same. The real victim repeats its request too, so only the destruction of the setup protects it.
#[test]
fn keeping_the_digits_after_a_failed_check_2_reveals_the_key() {
    assert_extracts_key(|signers, victim| {
        let setup = Arc::clone(&signers.victim_setup);
        let repeat_request = || request_vole(&setup, &mut create_rng(1)).ok();
        let draft = Draft::new(&signers.attacker_setup, &repeat_request()?.1);
        let is_accepted = |response: VoleResponse| {
            repeat_request().is_some_and(|(pending, _)| match victim {
                Victim::Real => pending.finish(&response, &mut create_rng(2)).is_ok(),
                Victim::BreaksRule => {
                    let message = Message::parse(&response.message).unwrap();
                    base16::receive_outputs(
                        pending.extension,
                        &draft.pad_key,
                        &message,
                        &mut create_rng(2),
                    )
                    .is_ok()
                }
            })
        };
        let digits: Digits = array::from_fn(|index| {
            let digit = (0..15).find(|value| is_accepted(draft.clone().guess_digit(index, *value)));
            [digit.unwrap_or(15), 0, 0, 0]
        });
        let (view, _) = signers.sign_as_sender(&setup, create_rng(1))?;
        Some(view.solve_with_digits(&digits))
    });
}

/// The joint mask is `u·s / (h + r·x)`. With one `χ`, the two `ψ` reveal the difference of two such
/// masks, which is a quadratic equation in `x`.
#[test]
fn reused_receiver_half_reveals_the_key() {
    assert_extracts_key(|signers, victim| {
        let setup = Arc::clone(&signers.victim_setup);
        let seeds = if victim == Victim::Real { [1, 2] } else { [1, 1] };
        let [first, second] =
            seeds.map(|seed| signers.sign_as_sender(&setup, create_rng(seed)).unwrap().0);
        let difference =
            first.mask_offset + first.corrupt_mask - second.mask_offset - second.corrupt_mask;
        let [first_product, second_product] =
            [&first, &second].map(|view| view.denominator * view.s);
        let quadratic = difference * first.r * second.r;
        let linear = difference * (first.digest * second.r + second.digest * first.r)
            - first_product * second.r
            + second_product * first.r;
        let constant = difference * first.digest * second.digest - first_product * second.digest
            + second_product * first.digest;
        let root =
            (linear.square() - (quadratic * constant).double().double()).sqrt().into_option()?;
        let candidates =
            [root, -root].map(|root| divide_scalars(root - linear, quadratic.double()));
        candidates.into_iter().find(|candidate| signers.is_private_key(*candidate))
    });
}

/// The sender derives the tag of its missing leaf. If that is the leaf's seed, `U` reveals `β`.
#[test]
fn seed_that_equals_its_tag_reveals_the_key() {
    assert_extracts_key(|signers, victim| {
        let delta = signers.deltas[1];
        let ((_, base_seeds), (mut attacker_leaves, mut victim_leaves)) =
            (deal_base_ots(delta), deal_leaves(delta));
        let context = hash_parts("seed tree", &[&EXCHANGE_ID, &[0, 0]]);
        let compute_tag = |leaf: u8| {
            let node =
                (1..4).fold(*base_seeds.get_seed(0, usize::from(1 - leaf % 2)), |parent, level| {
                    hash_to_seed(
                        "seed tree node",
                        &[&context, &[level, leaf % (2 << level)], &parent],
                    )
                });
            hash_parts("seed tree tag", &[&context, &[leaf], &node])
        };
        let write_tag = |seeds: &mut kernel::LeafSeeds, leaf: u8, tag: Digest| {
            kernel::write_value(seeds, BLOCK_COUNT * usize::from(leaf), &tag.as_chunks().0[0]);
        };
        if victim == Victim::BreaksRule {
            (0..16).for_each(|leaf| write_tag(&mut victim_leaves.seeds, leaf, compute_tag(leaf)));
            for leaf in (0..16).filter(|leaf| *leaf != delta[0] % 16) {
                write_tag(&mut attacker_leaves.seeds, leaf, compute_tag(leaf));
            }
        }
        let (mut sender_leaves, _) = deal_leaves(delta);
        **sender_leaves.seeds = **attacker_leaves.seeds;
        signers.attacker_setup =
            create_setup(ExtensionSeeds::Base16(sender_leaves, deal_leaves(signers.deltas[0]).1));
        let setup =
            create_setup(ExtensionSeeds::Base16(deal_leaves(signers.deltas[0]).0, victim_leaves));
        let (view, request) = signers.sign_as_sender(&setup, create_rng(1))?;

        let (missing_leaf, (_, trees)) =
            (delta[0] % 16, seed_tree::build_trees(&EXCHANGE_ID, Direction::Forward, &base_seeds));
        let mut missing_tag: Digest = trees.as_chunks().0[3];
        (0..16)
            .filter(|leaf| *leaf != missing_leaf)
            .for_each(|leaf| xor_into(&mut missing_tag, &compute_tag(leaf)));
        write_tag(&mut attacker_leaves.seeds, missing_leaf, missing_tag);
        let (mut totals, mut columns, mut digits) = (Zeroed::ZERO, Zeroed::ZERO, Digits::ZERO);
        let column_key = derive_column_key(&SETUP_ID.0, request.first_chunk()?);
        kernel::expand_blocks(&column_key, &attacker_leaves.seeds, &mut totals, &mut columns);
        xor_into(&mut totals[0], request[32..].first_chunk()?);
        base16::select_digits(&kernel::expand_choices(&totals[0]), &mut digits);
        Some(view.solve_with_digits(&digits))
    });
}

/// A sender that knows `θ` before it fixes `M` adds an error with `F(error) = 0` to some digits. It
/// passes check 2 with inputs that differ between the digits.
#[test]
fn challenge_without_the_corrections_accepts_inconsistent_inputs() {
    assert_needs_rule(|signers, victim| {
        let (pending, request) = request_vole(&signers.victim_setup, &mut signers.rng).unwrap();
        let mut draft = Draft::new(&signers.attacker_setup, &request);
        let original = draft.encode_response().message;
        let original = Message::parse(&original).unwrap();
        let [challenge, _] = derive_challenges(&draft.pad_key, original.body);
        for digit_index in 0..DIGIT_COUNT / 2 {
            add_scalar(&mut draft.corrections[0], digit_index, Scalar::ONE);
            add_scalar(&mut draft.corrections[2], digit_index, -challenge);
        }
        if victim == Victim::Real {
            return pending.finish(&draft.encode_response(), &mut signers.rng).is_ok();
        }
        let (mut rows, mut digits, mut outputs) =
            (DigitRows::ZERO, Digits::ZERO, DigitScalars::ZERO);
        base16::select_rows(&pending.extension.rows, &mut rows);
        base16::select_digits(&pending.extension.choices, &mut digits);
        let key = base16::derive_tree_key(&draft.pad_key);
        kernel::evaluate_trees(
            &key,
            &rows,
            &digits,
            &draft.tree_corrections,
            &draft.corrections,
            &mut outputs,
        );
        original.check_rows(&draft.pad_key, &outputs, &digits).is_ok()
    });
}

#[test]
fn challenge_covers_the_key_and_both_ends_of_the_body() {
    let challenges = [(0, 0, 0), (1, 0, 0), (0, 1, 0), (0, 0, 1)].map(|(key, first, last)| {
        derive_challenges(&[key; 32], &[&[first][..], &[0; 16_126], &[last]].concat())
    });
    assert!(challenges[1..].iter().all(|changed| *changed != challenges[0]));
}

/// The known attack on a predictable gadget vector needs an unbounded sender. So this checks the rule
/// itself: nothing that the sender knows or selects determines the seed.
#[test]
fn gadget_seed_is_sampled_after_the_response() {
    let DealtPair([receiver, sender]) = DealtPair::new(VoleKind::Base16, &mut create_rng(1));
    let repeat_request = || request_vole(&receiver, &mut create_rng(2)).unwrap();
    let (_, response) =
        answer_vole_request(&sender, &repeat_request().1, &mut create_rng(3)).unwrap();
    let [first, second] = [4, 5]
        .map(|seed| repeat_request().0.finish(&response, &mut create_rng(seed)).unwrap().secrets);
    assert!(first.gadget_seed != second.gadget_seed && first.factor != second.factor);
}

/// A sender whose tree is inconsistent passes check 2 for a fixed set of digits, with a correct output.
#[test]
fn inconsistent_tree_causes_only_a_selective_failure() {
    let rng = &mut create_rng(1);
    let mut pass_count = 0;
    for _ in 0..100 {
        let DealtPair([receiver, sender]) = DealtPair::new(VoleKind::Base16, rng);
        let (pending, request) = request_vole(&receiver, rng).unwrap();
        let mut draft = Draft::new(&sender, &request);
        draft.tree_corrections[2][0][0][0] ^= 1;
        // The sender takes as its rows those of a receiver whose digits are all 0.
        let (mut rows, mut digits) = (DigitRows::ZERO, Digits::ZERO);
        base16::select_rows(&sender.accept_request(&request).unwrap().unwrap().rows, &mut rows);
        let key = base16::derive_tree_key(&draft.pad_key);
        kernel::evaluate_trees(
            &key,
            &rows,
            &digits,
            &draft.tree_corrections,
            &draft.corrections,
            &mut draft.rows,
        );
        base16::select_digits(&pending.extension.choices, &mut digits);
        let result = pending.finish(&draft.encode_response(), rng);
        assert_eq!(result.is_ok(), digits[0][0] == 0);
        if let Ok(ReceiverVole { secrets, .. }) = result {
            let gadget = base16::expand_gadget(&secrets.gadget_seed);
            assert_eq!(
                secrets.outputs,
                [0, 1].map(|index| gadget.multiply_column(&draft.rows[index]))
            );
            pass_count += 1;
        }
    }
    assert!(pass_count > 0);
}
