//! S8: each attack succeeds against holders that omit one rule, and fails against the product.
//!
//! Holders 1 and 2 are corrupt, and holder 1 coordinates. They have the lowest node IDs, so they own
//! every seed but that of the honest triple. They are rushing: they receive the honest messages of
//! a round before they send their own.

use k256::{ProjectivePoint, Scalar, elliptic_curve::scalar::IsHigh};

use super::*;
use crate::{
    PointBytes,
    ecdsa::{
        five_holder::signer::{convert_integer, evaluate_basis},
        hash::reduce_bytes,
    },
    group::{Group, library::Secp256k1},
    polynomial::compute_lagrange_coefficient,
    signature::join_halves,
};

/// The offset of the triple (1, 4, 5), whose seed holder 1 owns and holder 3 lacks.
const CORRUPT_TRIPLE: usize = 5;

/// A rule that a weakened holder omits.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Rule {
    DigestInContext,
    TweakInContext,
    SeedIdsInContext,
    ComputedSeedIds,
    SingleUse,
    FivePoints,
    AuthenticatedPoints,
    ZeroShares,
}

/// The holders under attack.
struct Victims {
    holders: Holders,
    omitted_rule: Option<Rule>,
    windows: [SequenceWindow; 5],
    /// A memory fault that is added to the share of holder 3.
    share_error: Scalar,
}

/// What the corrupt holders know after an attempt.
struct View {
    r: Scalar,
    denominators: [Scalar; 5],
    numerators: [Scalar; 5],
    /// `φ_1` and `φ_2`.
    corrupt_masks: [Scalar; 2],
}

impl View {
    /// Returns `1/s`, before the normalization to a low `s`.
    fn compute_s_inverse(&self) -> Option<Scalar> {
        divide_scalars(self.denominators.iter().sum(), self.numerators.iter().sum())
    }

    /// Solves `Σw = φ·(h + r·x)` for `x`, given the mask share `φ_3`.
    fn solve_with_mask(&self, digest: &[u8; 32], honest_mask: Scalar) -> Option<Scalar> {
        let [first, second] = self.corrupt_masks;
        let mask = convert_integer(3) * (first - second) + honest_mask;
        let product = divide_scalars(self.numerators.iter().sum(), mask)?;
        divide_scalars(product - reduce_bytes(digest), self.r)
    }
}

impl Victims {
    /// Models the restoration of a memory snapshot from before the first attempt.
    fn restore_snapshot(&mut self) {
        self.windows = Default::default();
    }

    fn start_holder(&mut self, index: ShareIndex) -> Option<AwaitingPoints> {
        let request = self.holders.request;
        if self.omitted_rule != Some(Rule::SingleUse) {
            self.windows[index.to_offset()].accept_sequence(request.sequence).ok()?;
        }
        let error = if index.get() == 3 { self.share_error } else { Scalar::ZERO };
        let mut hashed = request;
        match self.omitted_rule {
            Some(Rule::DigestInContext) => hashed.digest = [0; 32],
            Some(Rule::TweakInContext) => hashed.target = derive_child(&self.holders.key, &[]),
            Some(Rule::SeedIdsInContext) => hashed.seed_ids.fill(SeedId([0; 32])),
            Some(Rule::ComputedSeedIds) => {}
            _ if error != Scalar::ZERO => {}
            _ => return self.holders.start_holder(index).ok(),
        }
        let (share, seeds) = (self.get_share(index) + error, self.holders.list_seeds(index));
        Some(AwaitingPoints::new(&request, hashed.compute_context(), index, &share, seeds))
    }

    fn get_share(&self, index: ShareIndex) -> Scalar {
        reduce_bytes(self.holders.key.get_share(index).expose_secret().expose_bytes())
    }

    /// Runs round 1 at every holder, and then `finish_holder` on each with all 5 messages.
    fn run_attempt_with(
        &mut self,
        mut finish_holder: impl FnMut(ShareIndex, AwaitingPoints, [NonceMessage; 5]) -> Option<Fragment>,
    ) -> Option<View> {
        let signers = collect_values(ShareIndex::ALL.map(|index| self.start_holder(index)))?;
        let messages = signers.each_ref().map(AwaitingPoints::get_message);
        let corrupt_masks = [0, 1].map(|offset| signers[offset].shares.mask);
        let mut signers = signers.into_iter();
        let fragments = collect_values(
            ShareIndex::ALL.map(|index| finish_holder(index, signers.next()?, messages)),
        )?;
        Some(View {
            r: compute_r(&fragments[4].nonce_point),
            denominators: fragments.each_ref().map(|fragment| reduce_bytes(&fragment.denominator)),
            numerators: fragments.each_ref().map(|fragment| reduce_bytes(&fragment.numerator)),
            corrupt_masks,
        })
    }

    fn run_attempt(&mut self) -> Option<View> {
        self.run_attempt_with(|index, signer, messages| {
            signer.compute_fragment(&select_peer_values(&messages, index)).ok()
        })
    }

    fn is_key(&self, candidate: &Scalar) -> bool {
        Secp256k1::encode_point(&Secp256k1::multiply_generator(candidate))
            == self.holders.key.commitments.get_public_key()
    }

    /// Signs, restores the snapshot, applies `change_inputs` and signs again. `change_inputs` takes
    /// the first context, and returns the difference of the nonces that the attacker expects.
    fn extract_from_related_nonces(
        &mut self,
        change_inputs: impl FnOnce(&mut Holders, &[u8; 32]) -> Scalar,
    ) -> Option<bool> {
        let context = self.start_holder(build_index(1))?.get_message().context;
        // Each signature gives `k = constant + factor·x`.
        let obtain_equation = |victims: &mut Self| {
            victims.restore_snapshot();
            let (view, request) = (victims.run_attempt()?, victims.holders.request);
            let tweak = reduce_bytes(&request.target.get_additive_tweak());
            let terms = [reduce_bytes(&request.digest) + view.r * tweak, view.r];
            view.compute_s_inverse().map(|s_inverse| terms.map(|term| term * s_inverse))
        };
        let first = obtain_equation(self)?;
        let difference = change_inputs(&mut self.holders, &context);
        let second = obtain_equation(self)?;
        let key = divide_scalars(first[0] + difference - second[0], second[1] - first[1])?;
        Some(self.is_key(&key))
    }
}

fn collect_values<T>(values: [Option<T>; 5]) -> Option<[T; 5]> {
    values.into_iter().collect::<Option<Vec<_>>>()?.try_into().ok()
}

fn divide_scalars(numerator: Scalar, denominator: Scalar) -> Option<Scalar> {
    denominator.invert().into_option().map(|inverse| numerator * inverse)
}

fn compute_r(point: &PointBytes) -> Scalar {
    reduce_bytes(&point.get_coordinate(Curve::Secp256k1))
}

/// Evaluates at `argument` the polynomial of degree 2 through the 3 `points`, given with arguments.
fn interpolate_points(points: [(u8, PointBytes); 3], argument: u8) -> PointBytes {
    let subtract = |left: u8, right: u8| convert_integer(i64::from(left) - i64::from(right));
    let terms = points.map(|(own, point)| {
        let others = points.iter().map(|(other, _)| *other).filter(|other| *other != own);
        let factors = others
            .map(|other| divide_scalars(subtract(argument, other), subtract(own, other)).unwrap());
        Secp256k1::decode_point(&point).unwrap() * factors.product::<Scalar>()
    });
    Secp256k1::encode_point(&terms.into_iter().sum::<ProjectivePoint>())
}

/// Returns `R`, from the messages of holders 1 to 3.
fn predict_nonce_point(messages: &[NonceMessage]) -> PointBytes {
    interpolate_points([1, 2, 3].map(|index| (index, messages[usize::from(index) - 1].point)), 0)
}

/// Asserts that `attack` succeeds if the holders omit `rule`, and fails otherwise. It returns `None`
/// if a holder refuses.
fn assert_rule_prevents(
    rule: Rule,
    attack: impl Fn(&mut Victims, &mut ChaCha8Rng) -> Option<bool>,
) {
    run_on_real_backends(|rng| {
        for omitted_rule in [Some(rule), None] {
            let (holders, windows) = (Holders::create_random(rng), Default::default());
            let mut victims = Victims { holders, omitted_rule, windows, share_error: Scalar::ZERO };
            assert_eq!(attack(&mut victims, rng) == Some(true), omitted_rule.is_some());
        }
    });
}

#[test]
fn context_without_the_digest_reveals_the_key() {
    assert_rule_prevents(Rule::DigestInContext, |victims, rng| {
        victims.extract_from_related_nonces(|holders, _| {
            holders.request.digest = generate_bytes(rng);
            Scalar::ZERO
        })
    });
}

#[test]
fn context_without_the_tweak_reveals_the_key() {
    assert_rule_prevents(Rule::TweakInContext, |victims, _| {
        victims.extract_from_related_nonces(|holders, _| {
            holders.request.target = derive_child(&holders.key, &[7]);
            Scalar::ZERO
        })
    });
}

/// Replaces the seed of [`CORRUPT_TRIPLE`], and returns how that changes the nonce of `context`.
fn replace_seed(holders: &mut Holders, context: &[u8; 32], rng: &mut ChaCha8Rng) -> Scalar {
    let triple = Quorum::ALL[CORRUPT_TRIPLE];
    let seed = &mut holders.seeds[CORRUPT_TRIPLE];
    let old_term = seed.derive_scalars(context, triple)[0];
    *seed = TripleSeed::generate(rng);
    evaluate_basis(triple, 0) * (seed.derive_scalars(context, triple)[0] - old_term)
}

#[test]
fn trusting_an_announced_seed_id_reveals_the_key() {
    assert_rule_prevents(Rule::ComputedSeedIds, |victims, rng| {
        victims.extract_from_related_nonces(|holders, context| replace_seed(holders, context, rng))
    });
}

#[test]
fn context_without_the_seed_ids_reveals_the_key() {
    assert_rule_prevents(Rule::SeedIdsInContext, |victims, rng| {
        victims.extract_from_related_nonces(|holders, context| {
            let difference = replace_seed(holders, context, rng);
            holders.update_seed_ids();
            difference
        })
    });
}

/// No context is repeated here. The owner learns `R` from holder 3, and then searches for a seed
/// with which the first byte of `r` is zero, before holders 4 and 5 start.
#[test]
fn context_without_the_seed_ids_lets_an_owner_bias_the_nonce() {
    assert_rule_prevents(Rule::SeedIdsInContext, |victims, rng| {
        let signers = [1, 2, 3].map(|index| victims.start_holder(build_index(index)).unwrap());
        let early = signers.each_ref().map(AwaitingPoints::get_message);
        let mut point = Secp256k1::decode_point(&predict_nonce_point(&early)).unwrap();
        loop {
            let difference = replace_seed(&mut victims.holders, &early[2].context, rng);
            point += Secp256k1::multiply_generator(&difference);
            if Secp256k1::encode_point(&point).0[1] == 0 {
                break;
            }
        }
        victims.holders.update_seed_ids();
        victims.windows[..2].fill_with(SequenceWindow::default);
        let late = [1, 2, 4, 5].map(|index| victims.start_holder(build_index(index)).unwrap());
        let [.., third] = signers;
        let fragment = third.compute_fragment(&late.map(|signer| signer.get_message())).ok()?;
        Some(fragment.nonce_point == Secp256k1::encode_point(&point))
    });
}

/// One unknown bit of an honest share flips between two runs of one context.
#[test]
fn second_fragment_for_one_context_reveals_the_key() {
    assert_rule_prevents(Rule::SingleUse, |victims, rng| {
        let powers = std::iter::successors(Some(Scalar::ONE), |power| Some(power + power));
        let errors: Vec<_> = powers.take(256).flat_map(|power| [power, -power]).collect();
        let first = victims.run_attempt().unwrap();
        victims.share_error = errors[rng.random_range(..errors.len())];
        let second = victims.run_attempt()?;
        // The difference is `λ_3·φ_3·r` times the error.
        let difference = second.numerators[2] - first.numerators[2];
        let mut candidates = errors.into_iter().filter_map(|error| {
            let mask = divide_scalars(difference, convert_integer(10) * first.r * error)?;
            first.solve_with_mask(&victims.holders.request.digest, mask)
        });
        Some(candidates.any(|candidate| victims.is_key(&candidate)))
    });
}

/// Without zero shares, the `w_i/λ_i` are the values of the polynomial `φ(X)·y(X)`, where
/// `y = h + r·x`. The attacker knows both factors up to a multiple of `f(X) = (1 − X)·(2 − X)`.
#[test]
fn fragments_without_zero_shares_reveal_the_key() {
    assert_rule_prevents(Rule::ZeroShares, |victims, _| {
        let omits_zero_shares = victims.omitted_rule.is_some();
        let view = victims.run_attempt_with(|index, mut signer, messages| {
            if omits_zero_shares {
                signer.shares.numerator_zero = Scalar::ZERO;
            }
            signer.compute_fragment(&select_peer_values(&messages, index)).ok()
        })?;
        let digest = victims.holders.request.digest;
        let corrupt = [1, 2].map(build_index);
        let factors =
            corrupt.map(|index| reduce_bytes(&digest) + view.r * victims.get_share(index));
        // With the lines `p` and `q` through the corrupt values, `φ = p + α·f` and `y = q + β·f`, so
        // `(φ·y − p·q)/f = α·q + β·p + α·β·f`. Each row holds `q`, `p`, `f` and that quotient.
        let rows = [(3, 10), (4, -5), (5, 1)].map(|(index, coefficient)| {
            let [first, second]: [Scalar; 2] =
                corrupt.map(|own| compute_lagrange_coefficient(&corrupt, own, index));
            let [q, p] = [factors, view.corrupt_masks].map(|[a, b]| a * first + b * second);
            let f = evaluate_basis(build_quorum([3, 4, 5]), index);
            let numerator = view.numerators[usize::from(index) - 1];
            let product = divide_scalars(numerator, convert_integer(coefficient)).unwrap();
            [q, p, f, divide_scalars(product - p * q, f).unwrap()]
        });
        // The second difference eliminates both lines, and that of `f` is 2.
        let difference = rows[0][3] - rows[1][3] - rows[1][3] + rows[2][3];
        let alpha_beta = divide_scalars(difference, convert_integer(2))?;
        let [[q3, p3, c3], [q4, p4, c4], _] = rows.map(|[q, p, f, c]| [q, p, c - alpha_beta * f]);
        let alpha = divide_scalars(c3 * p4 - c4 * p3, q3 * p4 - q4 * p3)?;
        Some(victims.is_key(&view.solve_with_mask(&digest, p3 + alpha * rows[0][2])?))
    });
}

/// Makes every holder use a point whose `r'` is `r·h/h'`, for a digest `h'` that no client has
/// authorized. Then `s·h'/h` is a signature of `h'`. `impose_point` returns one holder's fragment.
fn forge_with_chosen_point(
    victims: &mut Victims,
    impose_point: impl Fn(ShareIndex, AwaitingPoints, [NonceMessage; 5], PointBytes) -> Option<Fragment>,
) -> Option<bool> {
    let digest = reduce_bytes(&victims.holders.request.digest);
    let mut forgery = None;
    let view = victims.run_attempt_with(|index, signer, messages| {
        let r = compute_r(&predict_nonce_point(&messages));
        let (forged_digest, point) = (1..=u8::MAX).find_map(|byte| {
            let chosen_r = divide_scalars(r * digest, reduce_bytes(&[byte; 32]))?;
            let point = PointBytes::from_x_coordinate(&chosen_r.to_bytes().into(), false);
            Secp256k1::decode_point(&point).is_ok().then_some(([byte; 32], point))
        })?;
        forgery = Some((r, forged_digest));
        match index.get() {
            1 | 2 => signer.multiply_shares(point).ok(),
            _ => impose_point(index, signer, messages, point),
        }
    })?;
    let (r, forged_digest) = forgery?;
    let s = divide_scalars(reduce_bytes(&forged_digest), digest * view.compute_s_inverse()?)?;
    let low_s = if s.is_high().into() { -s } else { s };
    let signature = join_halves(&r.to_bytes().into(), &low_s.to_bytes().into());
    Some(is_valid_signature(&victims.holders.request.target, forged_digest, &signature))
}

/// Moves the points of `senders` onto the polynomial through `nonce_point` and the points of `kept`.
fn move_points(
    mut messages: [NonceMessage; 5],
    nonce_point: PointBytes,
    kept: [u8; 2],
    senders: &[u8],
) -> [NonceMessage; 5] {
    let [first, second] = kept.map(|index| (index, messages[usize::from(index) - 1].point));
    for sender in senders {
        messages[usize::from(*sender) - 1].point =
            interpolate_points([(0, nonce_point), first, second], *sender);
    }
    messages
}

/// The network withholds one honest point from each honest holder. A holder that continues with 4
/// points of degree 2 acts as if the fifth were on their polynomial.
#[test]
fn four_nonce_points_allow_a_forgery() {
    assert_rule_prevents(Rule::FivePoints, |victims, _| {
        let accepts_four_points = victims.omitted_rule.is_some();
        forge_with_chosen_point(victims, |index, signer, messages, point| {
            let [delivered, withheld] = [1, 2].map(|distance| 3 + (index.get() + distance) % 3);
            let senders = if accepts_four_points { &[1, 2, withheld][..] } else { &[1, 2] };
            let messages = move_points(messages, point, [index.get(), delivered], senders);
            signer.compute_fragment(&select_peer_values(&messages, index)).ok()
        })
    });
}

/// Without authentication, the attacker also writes the messages of the other honest holders.
#[test]
fn unauthenticated_nonce_points_allow_a_forgery() {
    assert_rule_prevents(Rule::AuthenticatedPoints, |victims, _| {
        let senders = if victims.omitted_rule.is_some() { &[2, 3, 4, 5][..] } else { &[2] };
        forge_with_chosen_point(victims, |index, signer, messages, point| {
            let messages = move_points(messages, point, [index.get(), 1], senders);
            signer.compute_fragment(&select_peer_values(&messages, index)).ok()
        })
    });
}
