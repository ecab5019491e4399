//! Four constant-time multiplications on secp256k1 at once, with one point per lane.
//!
//! The endomorphism splits each scalar in two, so four terms fill the 8 lanes. The formulas are
//! those of [`super::koblitz`], but no lane is idle and no coordinate moves between lanes. See
//! journal/ecdsa-speed.md.

use std::{array, hint::black_box};

use k256::Scalar;

use super::{
    LANE_COUNT,
    curve::{PointPair, VectorCurve},
    field::{Reduced, map_limbs},
    koblitz::Koblitz,
    lanes::{Lanes, run_vectorized},
    multiply::{Digits, MAX_DIGIT, WINDOW_BITS},
};

/// The number of terms that fill the lanes.
pub(super) const TERM_COUNT: usize = LANE_COUNT / 2;

/// The coordinates `X`, `Y` and `Z` of 8 points.
#[derive(Clone, Copy)]
pub(super) struct Points(pub(super) [Reduced<Koblitz>; 3]);

/// Returns `scalar·point` for each of at most [`TERM_COUNT`] terms.
pub(super) fn multiply_terms(terms: &[(Scalar, PointPair<Koblitz>)]) -> Vec<PointPair<Koblitz>> {
    run_vectorized(
        #[inline(always)]
        || {
            // Term `t` occupies the lanes `2t` and `2t + 1`.
            let pairs = Koblitz::recode_terms(terms);
            let mut bases = Points::IDENTITY;
            for (term, (_, pair)) in pairs.iter().enumerate() {
                let pair = pair.reduce_limbs();
                for (source, coordinate) in (0..).zip(&mut bases.0) {
                    let indexes = array::from_fn(|lane| source + 4 * (lane as u64 % 2));
                    *coordinate = coordinate
                        .blend_with(pair.permute_lanes(pair, indexes), 0b11 << (2 * term));
                }
            }
            let digits: Vec<&Digits> = pairs.iter().flat_map(|(digits, _)| digits).collect();
            let mut sums = multiply_lanes(&bases, &digits);
            let mut neighbors = sums;
            for coordinate in &mut neighbors.0 {
                *coordinate = coordinate.shuffle_lanes([1, 0, 3, 2]);
            }
            sums.add_points(&neighbors);
            let [x, y, z] = sums.0;
            let mut products = Vec::with_capacity(terms.len());
            for lane in (0..2 * terms.len() as u64).step_by(2) {
                let indexes = array::from_fn(|target| lane + 8 * (target as u64 % 2));
                let point =
                    x.permute_lanes(y, indexes).blend_with(z.permute_lanes(z, indexes), 0xcc);
                products.push(point.to_unreduced());
            }
            products
        },
    )
}

/// Multiplies the point in each lane by the digits at the same index.
#[inline(always)]
fn multiply_lanes(bases: &Points, digits: &[&Digits]) -> Points {
    let mut multiples = [*bases; MAX_DIGIT];
    for offset in 1..MAX_DIGIT {
        let previous = multiples[offset - 1];
        multiples[offset].add_points(&previous);
    }
    let mut sums = Points::IDENTITY;
    for window in (0..Koblitz::WINDOW_COUNT).rev() {
        let mut window_digits = [0; LANE_COUNT];
        for (digit, digits) in window_digits.iter_mut().zip(digits) {
            *digit = i64::from(digits.0[window]) as u64;
        }
        sums.add_points(&select_multiples(&multiples, Lanes::from_array(window_digits)));
        for _ in 0..WINDOW_BITS * window.min(1) {
            sums.double_points();
        }
    }
    sums
}

/// Reads every entry, so that neither an address nor a branch depends on the signed `digits`.
#[inline(always)]
fn select_multiples(multiples: &[Points; MAX_DIGIT], digits: Lanes) -> Points {
    let (zero, ones) = (Lanes::splat(0), Lanes::splat(u64::MAX));
    let sign_mask = black_box((digits >> 63).compare_equal(Lanes::splat(1)));
    let magnitudes = digits.blend_with(zero - digits, sign_mask);
    let mut coordinates = [[zero; 5]; 3];
    for (magnitude, entry) in (0..).zip([&Points::IDENTITY].into_iter().chain(multiples)) {
        // `black_box` keeps the compiler from turning the selection into a masked load.
        let mask =
            black_box(zero.blend_with(ones, magnitudes.compare_equal(Lanes::splat(magnitude))));
        for (limbs, coordinate) in coordinates.iter_mut().zip(&entry.0) {
            *limbs = map_limbs!(limb => limbs[limb] | (coordinate.0[limb] & mask));
        }
    }
    let [x, y, z] = coordinates;
    Points([
        Reduced::from_limbs(x),
        Reduced::from_limbs(y).negate_lanes(sign_mask),
        Reduced::from_limbs(z),
    ])
}

impl Points {
    const IDENTITY: Self = {
        let zero = Reduced::from_limbs([Lanes::splat(0); 5]);
        Self([zero, Reduced::ONE, zero])
    };

    pub(super) fn add_points(&mut self, other: &Self) {
        run_vectorized(
            #[inline(always)]
            || {
                let ([x1, y1, z1], [x2, y2, z2]) = (self.0, other.0);
                let (xx, yy, zz) = (x1 * x2, y1 * y2, z1 * z2);
                // `xy` is X_1·Y_2 + X_2·Y_1. `zx` and `zz` are scaled by 3b, and `xx` by 3.
                let xy =
                    ((x1 + y1).reduce_limbs() * (x2 + y2).reduce_limbs() - xx - yy).reduce_limbs();
                let yz =
                    ((y1 + z1).reduce_limbs() * (y2 + z2).reduce_limbs() - yy - zz).reduce_limbs();
                let zx = (z1 + x1).reduce_limbs() * (z2 + x2).reduce_limbs() - zz - xx;
                let (zx, zz) = (zx.scale_lanes([21; 4]).reduce_limbs(), zz.scale_lanes([21; 4]));
                let xx = xx.scale_lanes([3; 4]).reduce_limbs();
                let (sum, difference) = ((yy + zz).reduce_limbs(), (yy - zz).reduce_limbs());
                self.0 = [
                    (xy * difference - yz * zx).reduce_limbs(),
                    (sum * difference + xx * zx).reduce_limbs(),
                    (yz * sum + xx * xy).reduce_limbs(),
                ];
            },
        );
    }

    #[inline(always)]
    pub(super) fn double_points(&mut self) {
        let [x, y, z] = self.0;
        // `zz` is scaled by 3b.
        let (yy, zz) = (y.square_lanes(), z.square_lanes().scale_lanes([21; 4]));
        let difference = (yy - zz.scale_lanes([3; 4])).reduce_limbs();
        let scaled_yy = yy.scale_lanes([8; 4]).reduce_limbs();
        self.0 = [
            (x * y).scale_lanes([2; 4]).reduce_limbs().multiply_reduced(difference),
            (difference * (yy + zz).reduce_limbs() + scaled_yy * zz.reduce_limbs()).reduce_limbs(),
            y.multiply_reduced(z).multiply_reduced(scaled_yy),
        ];
    }
}
