//! S10: the attacks that the rules of `docs/internals/ecdsa-vole.md` prevent.
//!
//! Signer 1 is the victim. Signers 2 and 3 are corrupt, and one of them is the coordinator, which sees
//! the fragments. Each attack runs twice: on a victim that is assembled from the same parts but breaks
//! one rule, and on the real functions. It must succeed in the first run only.

mod corrupt_receiver;
mod corrupt_sender;
mod leaks;

use std::{array, sync::Arc};

use k256::Scalar;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::{ReceiverVole, SenderVole, VoleKind};
use crate::{
    ecdsa::{
        PairSetup, SigningRequest, aggregate,
        extension::Seed,
        hash::{reduce_bytes, sample_bytes},
        kernel::ScalarColumn,
        signer::compute_points,
        start_signing,
        test_support::{DealtPair, create_request},
    },
    tests::support::{SharedKey, run_on_real_backends},
};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Victim {
    BreaksRule,
    Real,
}

/// Asserts that `attack` returns the private key exactly if the victim breaks the rule.
fn assert_extracts_key(attack: impl Fn(&mut Signers, Victim) -> Option<Scalar>) {
    assert_needs_rule(|signers, victim| {
        attack(signers, victim).is_some_and(|key| signers.is_private_key(key))
    });
}

/// Asserts that `attack` returns true exactly if the victim breaks the rule.
fn assert_needs_rule(attack: impl Fn(&mut Signers, Victim) -> bool) {
    run_on_real_backends(|rng| {
        assert!(
            attack(&mut Signers::new(rng), Victim::BreaksRule),
            "the attack fails without the rule"
        );
        assert!(!attack(&mut Signers::new(rng), Victim::Real), "the attack succeeds");
    });
}

struct Signers {
    rng: ChaCha8Rng,
    key: SharedKey,
    request: SigningRequest,
    /// The `Δ` of the victim and of signer 2 in their setup. Only a victim's code reads the first.
    deltas: [Seed; 2],
    victim_setup: Arc<PairSetup>,
    attacker_setup: Arc<PairSetup>,
}

/// What the corrupt signers know after one signature.
struct View {
    r: Scalar,
    /// `Σw / Σu`, which can be high.
    s: Scalar,
    digest: Scalar,
    /// `Σu`: the nonce times the joint mask.
    denominator: Scalar,
    /// The victim's `δ`, `ψ` and gadget seed for signer 2.
    input_offsets: [Scalar; 2],
    mask_offset: Scalar,
    gadget_seed: [u8; 32],
    /// The sums of the corrupt signers' nonce shares and key shares, and of their masks.
    corrupt_inputs: [Scalar; 2],
    corrupt_mask: Scalar,
}

/// The VOLE between the victim and signer 2 that an attack supplies to a signature.
enum PreparedVole {
    VictimSends(ReceiverVole, SenderVole),
    VictimReceives(ReceiverVole, SenderVole),
}

impl Signers {
    fn new(rng: &mut ChaCha8Rng) -> Self {
        let ((key, request), deltas) =
            (create_request(rng), [sample_bytes(rng), sample_bytes(rng)]);
        let DealtPair([victim_setup, attacker_setup]) =
            DealtPair::from_deltas(VoleKind::Base16, deltas);
        Self { rng: ChaCha8Rng::from_rng(rng), key, request, deltas, victim_setup, attacker_setup }
    }

    fn is_private_key(&self, candidate: Scalar) -> bool {
        compute_points([candidate]) == [self.request.target.get_point()]
    }

    /// Signs a random digest with the real rounds. All nine checks pass.
    fn sign_digest(&mut self, prepared: PreparedVole) -> View {
        let rng = &mut self.rng;
        let request = SigningRequest { digest: sample_bytes(rng), ..self.request };
        let [[mut end_12, mut end_21], [end_13, end_31], [end_23, end_32]] =
            [(); 3].map(|()| DealtPair::new(VoleKind::Base16, rng).create_voles(rng));
        match prepared {
            PreparedVole::VictimSends(receiver, sender) => {
                (end_21.0, end_12.1) = (receiver, sender)
            }
            PreparedVole::VictimReceives(receiver, sender) => {
                (end_12.0, end_21.1) = (receiver, sender)
            }
        }
        let (mut round1, mut round2) = (Vec::new(), Vec::new());
        let states = [(0, end_12, end_13), (1, end_21, end_23), (2, end_31, end_32)].map(
            |(offset, first, second)| {
                let (state, messages) =
                    start_signing(&request, &self.key.shares[offset], [first.0, second.0], rng)
                        .unwrap();
                round1.push(messages);
                (offset, state, [first.1, second.1])
            },
        );
        let states = states.map(|(offset, state, voles)| {
            let (state, messages) =
                state.run_round2(select_incoming(&round1, offset), voles).unwrap();
            round2.push(messages);
            (offset, state)
        });
        let [second, third] = [1, 2].map(|offset| &states[offset].1.signer.secrets);
        let corrupt_inputs = [0, 1].map(|input| second.inputs[input] + third.inputs[input]);
        let corrupt_mask = second.mask + third.mask;
        let fragments = states
            .map(|(offset, state)| state.run_round3(select_incoming(&round2, offset)).unwrap());
        let signature = aggregate(&request, &fragments).unwrap();
        let numerator: Scalar =
            fragments.iter().map(|fragment| reduce_bytes(&fragment.numerator)).sum();
        let denominator =
            fragments.iter().map(|fragment| reduce_bytes(&fragment.denominator)).sum();
        View {
            r: reduce_bytes(&signature.bytes.as_chunks().0[0]),
            s: divide_scalars(numerator, denominator),
            digest: reduce_bytes(&request.digest),
            denominator,
            input_offsets: round2[0][0].input_offsets.each_ref().map(reduce_bytes),
            mask_offset: reduce_bytes(&round2[0][0].mask_offset),
            gadget_seed: round1[0][0].gadget_seed,
            corrupt_inputs,
            corrupt_mask,
        }
    }
}

impl View {
    /// Returns `[constant, slope]` such that the victim's first random input `a'_1` equals
    /// `constant + slope·x` for the private key `x`. This follows from `s·k = h + r·x`.
    fn get_input_equation(&self) -> [Scalar; 2] {
        let known_part = self.corrupt_inputs[0] + self.input_offsets[0];
        [divide_scalars(self.digest, self.s) - known_part, divide_scalars(self.r, self.s)]
    }

    /// Returns the private key, given the victim's `a'_1`.
    fn solve_with_input(&self, random_input: Scalar) -> Scalar {
        let [constant, slope] = self.get_input_equation();
        divide_scalars(random_input - constant, slope)
    }

    /// Returns the private key, given the victim's `χ`.
    fn solve_with_factor(&self, factor: Scalar) -> Scalar {
        let nonce = divide_scalars(self.denominator, factor + self.mask_offset + self.corrupt_mask);
        divide_scalars(self.s * nonce - self.digest, self.r)
    }
}

fn select_incoming<T>(sent: &[[T; 2]], recipient: usize) -> [&T; 2] {
    [[1, 2], [0, 2], [0, 1]][recipient]
        .map(|sender| &sent[sender][recipient - usize::from(sender < recipient)])
}

fn divide_scalars(dividend: Scalar, divisor: Scalar) -> Scalar {
    dividend * divisor.invert().unwrap()
}

fn read_scalar<const N: usize>(column: &ScalarColumn<N>, row: usize) -> Scalar {
    reduce_bytes(&array::from_fn(|offset| column[7 - offset / 4][row][3 - offset % 4]))
}

fn add_scalar<const N: usize>(column: &mut ScalarColumn<N>, row: usize, addend: Scalar) {
    for (offset, byte) in (read_scalar(column, row) + addend).to_bytes().into_iter().enumerate() {
        column[7 - offset / 4][row][3 - offset % 4] = byte;
    }
}
