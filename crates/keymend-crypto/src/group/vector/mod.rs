//! The AVX-512 IFMA back end, selected at run time.
//!
//! Point operations spread the coordinates of two points over the 8 lanes. Encoding and decoding
//! give each of 8 points one lane. Scalar arithmetic stays with the libraries, and the tests compare
//! every operation with the library back end. See journal/curve-arithmetic.md.

// The proof takes 25 s to compile and is the same in every build, so only the default one has it.
#[cfg(all(test, debug_assertions, not(feature = "library-arithmetic")))]
mod bounds;
mod curve;
mod edwards;
mod field;
mod invert;
mod koblitz;
mod koblitz_batch;
mod lanes;
mod multiply;
#[cfg(test)]
mod tests;
#[cfg(all(test, target_os = "linux"))]
mod trace_tests;

use std::{
    marker::PhantomData,
    ops::{Add, Neg},
};

use k256::elliptic_curve::bigint::U256;
pub(crate) use lanes::is_supported;
use smallvec::SmallVec;
use zeroize::Zeroize;

use self::{
    curve::{PointPair, VectorCurve},
    field::Reduced,
    invert::invert_lanes_vartime,
    lanes::run_vectorized,
    multiply::{Table, sum_products},
};
use super::{Combination, Group};
use crate::{Error, PointBytes, Result};

const LANE_COUNT: usize = 8;

pub(crate) type Ed25519 = Vectorized<edwards::Edwards>;
pub(crate) type Secp256k1 = Vectorized<koblitz::Koblitz>;

/// The group of the curve `C`.
pub(crate) struct Vectorized<C>(PhantomData<C>);

/// A pair that holds the same point twice.
///
/// It has the alignment of `malloc`, because glibc has no fast path for a stricter one.
#[derive(Clone, Copy)]
#[repr(Rust, packed(16))]
pub(crate) struct Point<C>(PointPair<C>);

impl<C: VectorCurve> Group for Vectorized<C> {
    type Scalar = C::Scalar;
    type Point = Point<C>;

    fn decode_points(encodings: &[PointBytes]) -> Result<Vec<Point<C>>> {
        let mut points = Vec::with_capacity(encodings.len());
        for batch in encodings.chunks(LANE_COUNT) {
            decode_batch(batch, &mut points).ok_or(Error::InvalidPoint)?;
        }
        Ok(points)
    }

    fn encode_points(points: &[Point<C>]) -> Vec<PointBytes> {
        points.chunks(LANE_COUNT).flat_map(encode_batch::<C, true>).collect()
    }

    fn encode_points_vartime(points: &[Point<C>]) -> Vec<PointBytes> {
        points.chunks(LANE_COUNT).flat_map(encode_batch::<C, false>).collect()
    }

    fn encode_point_vartime(point: &Point<C>) -> PointBytes {
        encode_batch::<C, false>(&[*point]).next().expect("a point has an encoding")
    }

    fn is_identity(point: &Point<C>) -> bool {
        run_vectorized(
            #[inline(always)]
            || C::is_identity(point.0),
        )
    }

    fn multiply_generator(scalar: &C::Scalar) -> Point<C> {
        Point(sum_products::<C, true, _>([(scalar, C::get_generator_table())], &[]))
    }

    fn multiply_points(terms: &[(C::Scalar, Point<C>)]) -> Vec<Point<C>> {
        let pairs = terms.iter().map(|(scalar, point)| (*scalar, point.0));
        let mut terms: SmallVec<[_; 4]> = pairs.collect();
        let products = C::multiply_terms(&terms);
        terms.iter_mut().for_each(|(scalar, _)| scalar.zeroize());
        products.into_iter().map(Point).collect()
    }

    fn combine_vartime(terms: &[(C::Scalar, Point<C>)]) -> Point<C> {
        let terms: SmallVec<[_; 4]> =
            terms.iter().map(|(scalar, point)| (*scalar, point.0)).collect();
        Point(sum_products::<C, false, _>([], &terms))
    }

    fn combine_with_generator_vartime(
        generator_scalar: &C::Scalar,
        scalar: &C::Scalar,
        point: &Point<C>,
    ) -> Point<C> {
        let fixed = [(generator_scalar, C::get_generator_table())];
        Point(sum_products::<C, false, _>(fixed, &[(*scalar, point.0)]))
    }

    fn prepare_combination(point: Point<C>) -> Combination<Self> {
        let table = Table::new(point.0);
        Box::new(move |generator_scalar, scalar| {
            let fixed = [(generator_scalar, C::get_generator_table()), (scalar, &table)];
            Point(sum_products::<C, false, _>(fixed, &[]))
        })
    }
}

impl<C: VectorCurve> Add for Point<C> {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        run_vectorized(
            #[inline(always)]
            || Self(C::add_pair(self.0, C::prepare_addends(other.0))),
        )
    }
}

impl<C: VectorCurve> Neg for Point<C> {
    type Output = Self;

    fn neg(self) -> Self {
        run_vectorized(
            #[inline(always)]
            || Self(C::negate_pair(self.0)),
        )
    }
}

fn build_generator_table<C: VectorCurve>(generator: &PointBytes) -> Table<C> {
    Table::new(Vectorized::decode_point(generator).expect("the generator is on the curve").0)
}

/// Decodes at most 8 points and appends them to `points`.
fn decode_batch<C: VectorCurve>(
    encodings: &[PointBytes],
    points: &mut Vec<Point<C>>,
) -> Option<()> {
    let (mut coordinates, mut odd_mask) = ([U256::ZERO; LANE_COUNT], 0);
    for (lane, encoding) in encodings.iter().enumerate() {
        let (coordinate, is_odd) =
            C::parse_encoding(encoding).filter(|(value, _)| *value < C::PRIME)?;
        coordinates[lane] = coordinate;
        odd_mask |= u8::from(is_odd) << lane;
    }
    run_vectorized(
        #[inline(always)]
        || {
            let ([x, y, z, t], valid_mask) =
                C::decompress_lanes(Reduced::from_integers(&coordinates), odd_mask);
            for lane in 0..encodings.len() as u64 {
                let indexes = [lane, lane + 8, lane, lane + 8, lane, lane + 8, lane, lane + 8];
                let point =
                    x.permute_lanes(y, indexes).blend_with(z.permute_lanes(t, indexes), 0xcc);
                points.push(Point(point.to_unreduced()));
            }
            (valid_mask.trailing_ones() as usize >= encodings.len()).then_some(())
        },
    )
}

/// Encodes at most 8 points, in constant time if `IS_SECRET`.
fn encode_batch<C: VectorCurve, const IS_SECRET: bool>(
    points: &[Point<C>],
) -> impl Iterator<Item = PointBytes> {
    let [x, y] = run_vectorized(
        #[inline(always)]
        || {
            let mut coordinates = [Reduced::<C>::ONE.to_unreduced(); 3];
            for (lane, &Point(point)) in points.iter().enumerate() {
                for (source, target) in (0..).zip(&mut coordinates) {
                    *target = target.blend_with(point.permute_lanes(point, [source; 8]), 1 << lane);
                }
            }
            let [x, y, z] = coordinates;
            let z = z.reduce_limbs();
            let inverse = if IS_SECRET { C::invert_lanes(z) } else { invert_lanes_vartime(z) };
            [
                x.reduce_limbs().multiply_reduced(inverse).to_integers(),
                y.reduce_limbs().multiply_reduced(inverse).to_integers(),
            ]
        },
    );
    (0..points.len()).map(move |lane| C::format_encoding(&x[lane], &y[lane]))
}
