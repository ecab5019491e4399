//! The back end for x86-64 processors that have ADX and BMI2, but no AVX-512 IFMA.
//!
//! Field elements have four 64-bit limbs, tables hold affine points, and public values are inverted by
//! division steps. Scalar arithmetic stays with the libraries, and the tests compare every operation
//! with the library back end. See journal/adx-arithmetic.md.

mod comb;
mod edwards;
mod field;
mod koblitz;
mod limbs;
#[cfg(test)]
mod tests;

use smallvec::SmallVec;

use self::field::{Element, invert_batch};
pub(crate) use self::{edwards::Ed25519, koblitz::Secp256k1, limbs::is_supported};
use crate::PointBytes;

/// Passes `X / Z` and `Y / Z` of each of the projective `points` to `convert`. They share one inversion.
fn convert_affine<const WRAP: u64, T>(
    points: impl Iterator<Item = [Element<WRAP>; 3]> + Clone,
    invert: fn(Element<WRAP>) -> Element<WRAP>,
    convert: fn(Element<WRAP>, Element<WRAP>) -> T,
) -> Vec<T> {
    let mut inverses: SmallVec<[_; 8]> = points.clone().map(|[_, _, z]| z).collect();
    invert_batch(&mut inverses, invert);
    (points.zip(&inverses))
        .map(|([x, y, _], inverse)| convert(x.multiply_by(inverse), y.multiply_by(inverse)))
        .collect()
}

/// Two square roots at once take little more time than one.
fn decode_in_pairs<P>(
    encodings: &[PointBytes],
    decode_pair: fn(&[PointBytes; 2]) -> Option<[P; 2]>,
    decode_single: fn(&[PointBytes; 1]) -> Option<[P; 1]>,
) -> Option<Vec<P>> {
    let (mut points, (pairs, rest)) = (Vec::with_capacity(encodings.len()), encodings.as_chunks());
    for pair in pairs {
        points.extend(decode_pair(pair)?);
    }
    for encoding in rest {
        points.extend(decode_single(&[*encoding])?);
    }
    Some(points)
}
