//! The victim is the sender of a VOLE.

use std::{array, collections::BTreeSet};

use aes::{
    Aes128,
    cipher::{BlockCipherDecrypt, BlockCipherEncrypt, KeyInit},
};
use bytes::Bytes;
use k256::Scalar;
use rand::Rng;

use super::*;
use crate::ecdsa::{
    extension::{ReceiverOutput, derive_column_key, finish_request},
    hash::{Digest, sample_scalar},
    kernel::{
        self, BitColumn, DigitRows, DigitScalars, Digits, UNUSED_BYTES, Values, Zeroed, xor_into,
    },
    parameters::{BLOCK_COUNT, DIGIT_COUNT},
    test_support::{SETUP_ID, deal_leaves},
    vole::{
        SenderSecrets, answer_vole_request,
        base16::{self, TREE_CORRECTIONS_SIZE},
        check::{Message, derive_challenges, read_arrays},
        derive_pad_key,
    },
};

/// The receiver's randomness for one request.
#[derive(Clone, Copy)]
struct RequestInputs {
    nonce: [u8; 32],
    choices: BitColumn,
}

/// What a victim that breaks a rule uses in place of fresh values.
#[derive(Clone, Copy, Default)]
struct Reuse {
    /// Derives `K` from the hash of the request.
    derive_key: Option<fn(&Digest) -> Digest>,
    inputs: [Option<Scalar>; 3],
}

/// What the receiver knows of one VOLE.
struct Record {
    pad_key: Digest,
    rows: DigitRows,
    digits: Digits,
    message: Bytes,
}

impl Signers {
    fn sample_request_inputs(&mut self) -> RequestInputs {
        let mut choices: BitColumn = sample_bytes(&mut self.rng);
        choices[UNUSED_BYTES].fill(0);
        RequestInputs { nonce: sample_bytes(&mut self.rng), choices }
    }

    /// Returns a function that builds a request. With a guess `(b, x)`, that request passes check 1
    /// exactly if `Δ_b = x`.
    fn prepare_requests(
        &self,
    ) -> impl Fn(RequestInputs, Option<(usize, u8)>) -> (ReceiverOutput, Bytes) + use<> {
        // These are the receiver's own seeds. The test deals them from the victim's `Δ`.
        let (_, leaves) = deal_leaves(self.deltas[0]);
        move |RequestInputs { nonce, choices }, guess| {
            let (mut totals, mut columns) = (Zeroed::ZERO, Zeroed::ZERO);
            kernel::expand_blocks(
                &derive_column_key(&SETUP_ID.0, &nonce),
                &leaves.seeds,
                &mut totals,
                &mut columns,
            );
            totals.iter_mut().for_each(|total| xor_into(total, &choices));
            if let Some((block, value)) = guess {
                totals[block][0] ^= 1;
                (0..4).for_each(|bit| columns[4 * block + bit][0] ^= (value >> bit) & 1);
            }
            let matrix = totals
                .map(|total| [&total[..UNUSED_BYTES.start], &total[UNUSED_BYTES.end..]].concat());
            finish_request(&SETUP_ID.0, &nonce, &matrix.concat(), &choices, &columns)
        }
    }

    fn compute_vole(
        &mut self,
        request_inputs: RequestInputs,
        victim: Victim,
        reuse: Reuse,
    ) -> (Record, PreparedVole) {
        let (extension, request) = self.prepare_requests()(request_inputs, None);
        let (setup, rng) = (Arc::clone(&self.victim_setup), &mut self.rng);
        let (sender, message, pad_key) = if victim == Victim::Real {
            let (sender, response) = answer_vole_request(&setup, &request, rng).unwrap();
            let salt = Message::parse(&response.message).unwrap().salt;
            let pad_key = derive_pad_key(&extension.transcript, salt, response.number);
            (sender, response.message, pad_key)
        } else {
            let output = setup.accept_request(&request).unwrap().unwrap();
            let pad_key = reuse
                .derive_key
                .map_or(sample_bytes(rng), |derive_key| derive_key(&output.transcript));
            let inputs = reuse.inputs.map(|input| input.unwrap_or(sample_scalar(rng)));
            let (rows, message) = base16::send_inputs(output, &pad_key, [0; 32], &inputs);
            let secrets = Box::new(SenderSecrets {
                inputs: [inputs[0], inputs[1]],
                outputs: [Scalar::ZERO; 2],
                rows: Some(rows),
            });
            (SenderVole { setup, number: rng.next_u64(), secrets }, message.into(), pad_key)
        };
        let mut record = Record { pad_key, rows: Zeroed::ZERO, digits: Zeroed::ZERO, message };
        base16::select_rows(&extension.rows, &mut record.rows);
        base16::select_digits(&extension.choices, &mut record.digits);
        let secrets = base16::receive_outputs(extension, &pad_key, &record.parse_message(), rng)
            .ok()
            .unwrap();
        let receiver = ReceiverVole {
            setup: Arc::clone(&self.attacker_setup),
            number: sender.number,
            secrets,
        };
        (record, PreparedVole::VictimSends(receiver, sender))
    }

    /// Signs with an honest VOLE. Returns a function that derives the private key from that
    /// signature and a `Δ` that is learned later.
    fn record_signature(&mut self) -> impl Fn(u128) -> Scalar + use<> {
        let request_inputs = self.sample_request_inputs();
        let (record, vole) = self.compute_vole(request_inputs, Victim::Real, Reuse::default());
        let view = self.sign_digest(vole);
        move |delta| {
            let mut leaves = record.compute_leaves(0);
            leaves[record.get_digit(0)] ^= delta;
            let key = base16::derive_tree_key(&record.pad_key);
            let pads = leaves.iter().enumerate().map(|(index, leaf)| {
                let mut pad = hash_node(&key, *leaf, [0, 4, index]);
                pad.reverse();
                reduce_bytes(&pad)
            });
            view.solve_with_input(record.get_correction(0) - pads.sum::<Scalar>())
        }
    }

    /// Sends one request twice and signs with both VOLEs. `get_difference` estimates the difference
    /// of the victim's two `a'_1`.
    fn solve_two_signatures(
        &mut self,
        victim: Victim,
        reuse: Reuse,
        get_difference: fn(&Record, &Record) -> Scalar,
    ) -> Option<Scalar> {
        let request_inputs = self.sample_request_inputs();
        let [(first_record, first), (second_record, second)] = [(); 2].map(|()| {
            let (record, vole) = self.compute_vole(request_inputs, victim, reuse);
            (record, self.sign_digest(vole).get_input_equation())
        });
        let difference = get_difference(&first_record, &second_record);
        Some(divide_scalars(difference - first[0] + second[0], first[1] - second[1]))
    }
}

impl Record {
    fn parse_message(&self) -> Message<'_> {
        Message::parse(&self.message).unwrap()
    }

    fn get_digit(&self, digit_index: usize) -> usize {
        self.digits[digit_index][0].into()
    }

    fn get_tree_correction(&self, digit_index: usize, level: usize) -> u128 {
        let levels: &[Values<DIGIT_COUNT>; 3] =
            read_arrays(&self.message[..TREE_CORRECTIONS_SIZE]).unwrap();
        u128::from_le_bytes(kernel::read_value(&levels[level - 1], digit_index))
    }

    /// Returns the first scalar of `M`.
    fn get_correction(&self, digit_index: usize) -> Scalar {
        let columns: &DigitScalars =
            read_arrays(&self.parse_message().body[TREE_CORRECTIONS_SIZE..]).unwrap();
        read_scalar(&columns[0], digit_index)
    }

    /// Returns the receiver's leaves. The one at its digit is wrong by `Δ`.
    fn compute_leaves(&self, digit_index: usize) -> Vec<u128> {
        let key = base16::derive_tree_key(&self.pad_key);
        let get_row =
            |level: usize| u128::from_le_bytes(kernel::read_value(&self.rows[level], digit_index));
        let mut nodes = vec![get_row(0); 2];
        for level in 1..4 {
            let mut error = self.get_tree_correction(digit_index, level) ^ get_row(level);
            for parent in 0..1 << level {
                let hash = hash_node(&key, nodes[parent], [digit_index, level, parent]);
                let right = u128::from_le_bytes(hash.as_chunks().0[0]);
                nodes.push(right);
                nodes[parent] ^= right;
                error ^= right;
            }
            let parent = self.get_digit(digit_index) % (1 << level);
            nodes[parent] ^= error;
            nodes[parent + (1 << level)] ^= error;
        }
        nodes
    }
}

/// Returns the AES key and the offset `w ⊕ position` of a node.
fn derive_node_cipher(
    key: &Digest,
    [digit_index, level, node_index]: [usize; 3],
) -> (Aes128, u128) {
    let [key, offset] = [0, 1].map(|half| u128::from_le_bytes(key.as_chunks().0[half]));
    let cipher = Aes128::new(&(key ^ digit_index as u128).to_le_bytes().into());
    (cipher, offset ^ (level << 16 | node_index << 8) as u128)
}

fn encrypt_value(cipher: &Aes128, value: u128) -> u128 {
    let mut block = value.to_le_bytes().into();
    cipher.encrypt_block(&mut block);
    u128::from_le_bytes(block.into())
}

/// Returns `σ(node)`.
fn mix_halves(node: u128) -> u128 {
    node << 64 | (node ^ node >> 64) & u128::from(u64::MAX)
}

/// Returns the first two blocks of the hash.
fn hash_node(key: &Digest, node: u128, position: [usize; 3]) -> Digest {
    let (cipher, offset) = derive_node_cipher(key, position);
    let blocks = [0, 1].map(|counter| {
        let input = mix_halves(node) ^ offset ^ counter;
        (encrypt_value(&cipher, input) ^ input).to_le_bytes()
    });
    *blocks.as_flattened().as_array().unwrap()
}

/// The first tree correction contains the hash of the node that the receiver lacks, which is its row
/// XOR `Δ`. The next choice bit determines whether the correction also contains `Δ`. So the receiver
/// can decrypt it if the hash lacks `σ` or its final XOR, for one value of that bit each.
#[test]
fn invertible_tree_hash_reveals_the_key() {
    for lacks_mixing in [false, true] {
        assert_extracts_key(|signers, victim| {
            let solve_with_delta = signers.record_signature();
            let mut request_inputs = signers.sample_request_inputs();
            // The digit is 0 or 2, so the receiver lacks node 0 of level 1.
            request_inputs.choices[0] = u8::from(lacks_mixing) << 1;
            let (record, _) = signers.compute_vole(request_inputs, Victim::Real, Reuse::default());
            let key = base16::derive_tree_key(&record.pad_key);
            let [first_row, second_row] =
                [0, 1].map(|level| u128::from_le_bytes(kernel::read_value(&record.rows[level], 0)));
            let (cipher, offset) = derive_node_cipher(&key, [0, 1, 0]);
            let delta = u128::from_le_bytes(signers.deltas[0]);
            let known_hash =
                u128::from_le_bytes(hash_node(&key, first_row, [0, 1, 1]).as_chunks().0[0]);
            // The missing hash, XOR `Δ` if the second choice bit is set.
            let masked_hash = match (victim, lacks_mixing) {
                (Victim::Real, _) => record.get_tree_correction(0, 1) ^ second_row ^ known_hash,
                (Victim::BreaksRule, false) => {
                    encrypt_value(&cipher, mix_halves(first_row ^ delta) ^ offset)
                }
                (Victim::BreaksRule, true) => {
                    let input = first_row ^ delta ^ offset;
                    encrypt_value(&cipher, input) ^ input ^ delta
                }
            };
            let known_input = if lacks_mixing { first_row ^ offset } else { 0 };
            let mut block = (masked_hash ^ known_input).to_le_bytes().into();
            cipher.decrypt_block(&mut block);
            let input = u128::from_le_bytes(block.into()) ^ offset;
            // `σ` has order 3.
            let node = if lacks_mixing { input } else { mix_halves(mix_halves(input)) };
            Some(solve_with_delta(node ^ first_row))
        });
    }
}

/// Two requests differ in one choice bit, so their first tree corrections differ by `Δ`. This covers
/// a tree hash with a fixed key, and one `K` for a whole refill.
#[test]
fn shared_tree_key_reveals_the_key() {
    assert_extracts_key(|signers, victim| {
        let solve_with_delta = signers.record_signature();
        let reuse = Reuse { derive_key: Some(|_| [7; 32]), ..Reuse::default() };
        let mut request_inputs = signers.sample_request_inputs();
        let [first, second] = [(); 2].map(|()| {
            request_inputs.choices[0] ^= 2;
            signers.compute_vole(request_inputs, victim, reuse).0.get_tree_correction(0, 1)
        });
        Some(solve_with_delta(first ^ second))
    });
}

/// A replayed request repeats every `r_j`, so the two `M` differ by the difference of the inputs. This
/// covers a `K` without a salt, and one salt for a whole refill.
#[test]
fn shared_salt_reveals_the_key() {
    let reuse = Reuse {
        derive_key: Some(|transcript| derive_pad_key(transcript, &[0; 32], 0)),
        ..Reuse::default()
    };
    assert_extracts_key(|signers, victim| {
        signers.solve_two_signatures(victim, reuse, |first, second| {
            first.get_correction(0) - second.get_correction(0)
        })
    });
}

/// A sender that uses one VOLE twice sends two `δ` for the same `a'`.
#[test]
fn reused_sender_half_reveals_the_key() {
    assert_extracts_key(|signers, victim| {
        let reuse = Reuse {
            inputs: [Some(sample_scalar(&mut signers.rng)), None, None],
            ..Reuse::default()
        };
        signers.solve_two_signatures(victim, reuse, |_, _| Scalar::ZERO)
    });
}

/// `η = θ_1·a'_1 + θ_2·a'_2 + a'_3`, and both inputs are linear in the private key.
#[test]
fn reused_mask_reveals_the_key() {
    assert_extracts_key(|signers, victim| {
        let reuse = Reuse {
            inputs: [None, None, Some(sample_scalar(&mut signers.rng))],
            ..Reuse::default()
        };
        let [first, second] = [(); 2].map(|()| {
            let request_inputs = signers.sample_request_inputs();
            let (record, vole) = signers.compute_vole(request_inputs, victim, reuse);
            let (view, message) = (signers.sign_digest(vole), record.parse_message());
            let ([constant, slope], challenges) =
                (view.get_input_equation(), derive_challenges(&record.pad_key, message.body));
            let known_key_part = view.corrupt_inputs[1] + view.input_offsets[1];
            let remainder =
                message.combined_input - challenges[0] * constant + challenges[1] * known_key_part;
            [remainder, challenges[0] * slope + challenges[1]]
        });
        Some(divide_scalars(first[0] - second[0], first[1] - second[1]))
    });
}

/// If `r_j` is the leaf itself, `M_0 − M_i` yields `u − v` for two missing leaves whose XOR `e` the
/// receiver knows, and `u − v = 2·(u AND e) − e`.
#[test]
fn unhashed_leaves_reveal_the_key() {
    assert_extracts_key(|signers, victim| {
        let solve_with_delta = signers.record_signature();
        let request_inputs = signers.sample_request_inputs();
        let (record, _) = signers.compute_vole(request_inputs, Victim::Real, Reuse::default());
        let input = sample_scalar(&mut signers.rng);
        let sum_leaves =
            |leaves: &[u128]| leaves.iter().map(|leaf| Scalar::from(*leaf)).sum::<Scalar>();
        let get_correction = |digit_index| match victim {
            Victim::Real => record.get_correction(digit_index),
            Victim::BreaksRule => {
                let mut leaves = record.compute_leaves(digit_index);
                leaves[record.get_digit(digit_index)] ^= u128::from_le_bytes(signers.deltas[0]);
                input + sum_leaves(&leaves)
            }
        };
        let equations: [_; DIGIT_COUNT] = array::from_fn(|digit_index| {
            let mut leaves = record.compute_leaves(digit_index);
            let wrong_leaf = leaves.remove(record.get_digit(digit_index));
            (wrong_leaf, get_correction(digit_index) - sum_leaves(&leaves))
        });
        let (first_leaf, first_sum) = equations[0];
        let missing_leaf = equations.iter().fold(0, |known_bits, (leaf, sum)| {
            let bits = divide_scalars(
                first_sum - sum + Scalar::from(first_leaf ^ leaf),
                Scalar::from(2u64),
            );
            known_bits | u128::from_be_bytes(bits.to_bytes().as_chunks().0[1])
        });
        Some(solve_with_delta(missing_leaf ^ first_leaf))
    });
}

/// Each of 480 requests tests one value of one block of `Δ`, which opens an earlier signature.
#[test]
fn continuing_after_a_failed_check_1_reveals_the_key() {
    assert_extracts_key(|signers, victim| {
        let (solve_with_delta, create_request) =
            (signers.record_signature(), signers.prepare_requests());
        let (unguarded_leaves, _) = deal_leaves(signers.deltas[0]);
        let mut is_accepted = |guess| {
            let (_, request) = create_request(signers.sample_request_inputs(), Some(guess));
            match victim {
                Victim::Real => {
                    answer_vole_request(&signers.victim_setup, &request, &mut signers.rng).is_ok()
                }
                Victim::BreaksRule => {
                    unguarded_leaves.accept_request(&SETUP_ID.0, &request).is_ok()
                }
            }
        };
        let blocks = (0..BLOCK_COUNT).map(|block| {
            u128::from((0..15).find(|value| is_accepted((block, *value))).unwrap_or(15))
                << (4 * block)
        });
        Some(solve_with_delta(blocks.sum()))
    });
}

/// With equal rows and `Δ = 0`, only the indexes distinguish the hashes. A hash without the node's
/// index would cancel in its level's sum, and one without the digit's would repeat.
#[test]
fn tree_hashes_depend_on_their_position() {
    let (mut tree_corrections, [mut corrections, mut outputs]) =
        (Zeroed::ZERO, [DigitScalars::ZERO; 2]);
    kernel::build_trees(
        &base16::derive_tree_key(&[1; 32]),
        &DigitRows::ZERO,
        &[0; 16],
        &[Scalar::ZERO; 3],
        &mut tree_corrections,
        &mut corrections,
        &mut outputs,
    );
    let sums = tree_corrections
        .iter()
        .flat_map(|level| (0..DIGIT_COUNT).map(|index| kernel::read_value(level, index)));
    assert_eq!(sums.collect::<BTreeSet<_>>().len(), 3 * DIGIT_COUNT);
}

/// Two gadget vectors for one VOLE would need 512 bits of `χ` from 448 choice bits.
#[test]
fn later_gadget_seed_has_no_effect() {
    run_on_real_backends(|rng| {
        let [(receiver, _), (_, mut sender)] =
            DealtPair::new(VoleKind::Base16, rng).create_voles(rng);
        sender.apply_gadget(&receiver.get_gadget_seed());
        sender.apply_gadget(&[1; 32]);
        let inputs = [(); 2].map(|()| sample_scalar(rng));
        let result = sender.derandomize(&inputs, &[2; 32]);
        let outputs = receiver.derandomize(&result.input_offsets).unwrap();
        for index in 0..2 {
            assert_eq!(
                result.outputs[index] + outputs[index],
                inputs[index] * receiver.secrets.factor
            );
        }
    });
}
