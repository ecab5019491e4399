//! What the vector back end needs from a curve.

use k256::elliptic_curve::bigint::U256;
use smallvec::SmallVec;

use super::{
    field::{Modulus, Reduced, Unreduced},
    multiply::{Digits, Table, sum_products},
};
use crate::{PointBytes, group::Scalar};

/// The mask of the second half of the lanes.
pub(super) const SECOND_HALF: u8 = 0xf0;

/// Two projective points. Each takes one half of the lanes, with `X`, `Y` and `Z` in the first 3.
///
/// The products of one point operation then run in parallel, which is what shortens a chain of
/// doublings.
pub(crate) type PointPair<C> = Unreduced<C>;

/// Two points in the form that the second operand of an addition takes.
pub(crate) type AddendPair<C> = Reduced<C>;

/// Pairs of points with their digits. Those of a signature need no allocation.
pub(crate) type RecodedTerms<C> = SmallVec<[([Digits; 2], PointPair<C>); 4]>;

/// A curve over the field of its [`Modulus`]. The point formulas are complete and constant time.
pub(crate) trait VectorCurve: Modulus {
    type Scalar: Scalar;

    const PRIME: U256;
    const IDENTITY: PointPair<Self>;
    const IDENTITY_ADDEND: AddendPair<Self>;

    /// The number of digits that [`Self::recode_terms`] can make nonzero.
    const WINDOW_COUNT: usize;

    fn get_generator_table() -> &'static Table<Self>;

    fn double_pair(points: PointPair<Self>) -> PointPair<Self>;

    fn add_pair(points: PointPair<Self>, addends: AddendPair<Self>) -> PointPair<Self>;

    fn prepare_addends(points: PointPair<Self>) -> AddendPair<Self>;

    fn negate_addends(addends: AddendPair<Self>) -> AddendPair<Self>;

    fn negate_pair(points: PointPair<Self>) -> PointPair<Self>;

    /// Tests the first point of the pair.
    fn is_identity(points: PointPair<Self>) -> bool;

    /// Recodes a scalar in constant time.
    fn recode_scalar(scalar: &Self::Scalar) -> Digits;

    /// Rewrites a sum of products as one over pairs. Each input pair holds one point twice.
    fn recode_terms(terms: &[(Self::Scalar, PointPair<Self>)]) -> RecodedTerms<Self>;

    /// Returns `scalar·point` for each of `terms`, in a time that is independent of the scalars.
    fn multiply_terms(terms: &[(Self::Scalar, PointPair<Self>)]) -> Vec<PointPair<Self>> {
        terms.chunks(1).map(|term| sum_products::<Self, true, 0>([], term)).collect()
    }

    /// Splits an encoding into its coordinate and the parity of the other coordinate.
    fn parse_encoding(encoding: &PointBytes) -> Option<(U256, bool)>;

    /// Builds the encoding of an affine point. The identity of secp256k1 is `(0, 0)`.
    fn format_encoding(x: &U256, y: &U256) -> PointBytes;

    /// Solves the curve equation for 8 points. Returns the 4 projective coordinates, and the mask
    /// of the lanes that have a solution with the parity in `odd_mask`.
    fn decompress_lanes(coordinates: Reduced<Self>, odd_mask: u8) -> ([Reduced<Self>; 4], u8);

    /// Inverts 8 elements. Zero maps to zero.
    fn invert_lanes(values: Reduced<Self>) -> Reduced<Self>;
}
