//! secp256k1 in projective coordinates, with the complete formulas of Renes, Costello and Batina (2016).
//!
//! libsecp256k1 multiplies the variable points, because its endomorphism code is as fast.

use std::ops::{Add, Neg};
use std::sync::LazyLock;

use k256::elliptic_curve::{bigint::U256, group::GroupEncoding};
use k256::{AffinePoint, Scalar};
use secp256k1::PublicKey;
use smallvec::SmallVec;
use subtle::{Choice, ConditionallySelectable};
use zeroize::Zeroizing;

use super::comb::{CombPoint, SECRET_COMB, Table};
use super::field::Powers;
use super::limbs::Limbs;
use crate::group::constants::raise_to_koblitz_root;
use crate::group::library::secp256k1::{
    combine_by_recovery, multiply_key_secret, multiply_key_vartime,
};
use crate::group::{Group, HintedGroup};
use crate::{Error, PointBytes, Result};

pub(super) const WRAP: u64 = (1 << 32) + 977;
type Element = super::field::Element<WRAP>;

/// The constant of the curve equation.
const B: u64 = 7;

static SECRET_TABLE: LazyLock<Table<Point, 2>> = LazyLock::new(|| {
    let generator = Secp256k1::decode_point(&PointBytes(AffinePoint::GENERATOR.to_bytes().into()));
    Table::new(SECRET_COMB, generator.expect("the generator is on the curve"))
});

/// The curve secp256k1.
pub(crate) struct Secp256k1;

#[derive(Clone, Copy)]
pub(crate) struct Point {
    x: Element,
    y: Element,
    z: Element,
}

impl Group for Secp256k1 {
    type Scalar = Scalar;
    type Point = Point;

    fn decode_points(encodings: &[PointBytes]) -> Result<Vec<Point>> {
        super::decode_in_pairs(encodings, decode_batch, decode_batch).ok_or(Error::InvalidPoint)
    }

    fn encode_points(points: &[Point]) -> Vec<PointBytes> {
        convert_affine(points, invert_element, format_encoding)
    }

    fn encode_points_vartime(points: &[Point]) -> Vec<PointBytes> {
        convert_affine(points, Element::invert_vartime, format_encoding)
    }

    fn is_identity(point: &Point) -> bool {
        point.z.is_zero().into()
    }

    fn multiply_generator(scalar: &Scalar) -> Point {
        SECRET_TABLE.multiply_secret(&Zeroizing::new(U256::from(scalar).to_le_bytes().into()))
    }

    fn multiply_points(terms: &[(Scalar, Point)]) -> Vec<Point> {
        let multiply = |((scalar, _), key): (&(Scalar, _), Option<PublicKey>)| {
            key.map_or(Point::IDENTITY, |key| {
                multiply_key_secret(scalar, &key, Point::IDENTITY, import_coordinates)
            })
        };
        terms.iter().zip(export_terms_vartime(terms)).map(multiply).collect()
    }

    fn combine_vartime(terms: &[(Scalar, Point)]) -> Point {
        (terms.iter().zip(export_terms_vartime(terms)))
            .filter_map(|((scalar, _), key)| multiply_key_vartime(scalar, key?).map(import_key))
            .reduce(Add::add)
            .unwrap_or(Point::IDENTITY)
    }

    fn combine_with_generator_vartime(
        generator_scalar: &Scalar,
        scalar: &Scalar,
        point: &Point,
    ) -> Point {
        match combine_by_recovery(generator_scalar, scalar, &Self::encode_point_vartime(point)) {
            Some(key) => import_key(key),
            None => {
                Self::multiply_generator(generator_scalar)
                    + Self::combine_vartime(&[(*scalar, *point)])
            }
        }
    }
}

impl HintedGroup for Secp256k1 {
    fn encode_generator_multiple_with_y(scalar: &Scalar) -> (PointBytes, [u8; 32]) {
        let encode = |x, y: Element| (format_encoding(x, y), y.to_integer().to_be_bytes().into());
        convert_affine(&[Self::multiply_generator(scalar)], invert_element, encode)[0]
    }

    fn decode_point_with_y(encoding: &PointBytes, y: &[u8; 32]) -> Option<Point> {
        let (x, is_odd) = parse_encoding(encoding)?;
        let y = Element::from_canonical_vartime(U256::from_be_slice(y))?;
        let is_on_curve = bool::from((y.multiply_by(&y) - evaluate_curve(x)).is_zero());
        (is_on_curve && y.is_odd() == is_odd).then_some(Point { x, y, z: Element::ONE })
    }
}

impl Point {
    /// Finishes an addition, given the products `[xx, yy, zz]` of equal coordinates of the two points
    /// and the sums `[xy, yz, xz]` of their 2 cross products each.
    #[inline(never)]
    fn from_products([xx, yy, zz]: &[Element; 3], [xy, yz, xz]: &[Element; 3]) -> Self {
        let (xx, zz, xz) = (xx.scale_value(3), zz.scale_value(3 * B), xz.scale_value(3 * B));
        let (sum, difference) = (*yy + zz, *yy - zz);
        let (x, y) = (*xy * &difference - *yz * &xz, sum * &difference + xx * &xz);
        Self { x, y, z: *yz * &sum + xx * xy }
    }
}

impl CombPoint<2> for Point {
    const IDENTITY: Self = Self { x: Element::ZERO, y: Element::ONE, z: Element::ZERO };

    fn prepare_addends_vartime(points: &[Self]) -> Vec<[Limbs; 2]> {
        convert_affine(points, Element::invert_vartime, |x, y| [x.0, y.0])
    }

    #[inline(always)]
    fn negate_addend(&[x, y]: &[Limbs; 2]) -> [Limbs; 2] {
        [x, (-super::field::Element::<WRAP>(y)).0]
    }

    #[inline(never)]
    fn add_affine(&self, addend: &[Limbs; 2]) -> Self {
        let [x, y] = addend.map(super::field::Element);
        let (xx, yy) = (self.x * &x, self.y * &y);
        let xy = (self.x + self.y) * &(x + y) - xx - yy;
        Self::from_products(&[xx, yy, self.z], &[xy, y * &self.z + self.y, x * &self.z + self.x])
    }

    fn double_point(&self) -> Self {
        *self + *self
    }
}

impl Add for Point {
    type Output = Self;

    #[inline(never)]
    fn add(self, other: Self) -> Self {
        let (left, right) = ([self.x, self.y, self.z], [other.x, other.y, other.z]);
        let products = [0, 1, 2].map(|index| left[index].multiply_by(&right[index]));
        let cross_sums = [(0, 1), (1, 2), (0, 2)].map(|(first, second)| {
            (left[first] + left[second]).multiply_by(&(right[first] + right[second]))
                - products[first]
                - products[second]
        });
        Self::from_products(&products, &cross_sums)
    }
}

impl Neg for Point {
    type Output = Self;

    fn neg(self) -> Self {
        Self { y: -self.y, ..self }
    }
}

impl ConditionallySelectable for Point {
    fn conditional_select(first: &Self, second: &Self, choice: Choice) -> Self {
        let select = |first, second| Element::conditional_select(first, second, choice);
        let (x, y) = (select(&first.x, &second.x), select(&first.y, &second.y));
        Self { x, y, z: select(&first.z, &second.z) }
    }
}

/// Passes the affine `x` and `y` of each of `points` to `convert`. The identity is `(0, 0)`.
fn convert_affine<T>(
    points: &[Point],
    invert: fn(Element) -> Element,
    convert: fn(Element, Element) -> T,
) -> Vec<T> {
    super::convert_affine(points.iter().map(|point| [point.x, point.y, point.z]), invert, convert)
}

/// `p - 2 = 4·(p - 3) / 4 + 1`.
fn invert_element(value: Element) -> Element {
    let base = Powers([value]);
    raise_to_koblitz_root(base, Powers::square_and_multiply).square_and_multiply(2, base).0[0]
}

/// No point has `y = 0`, which stands for the identity.
fn format_encoding(x: Element, y: Element) -> PointBytes {
    let mut encoding = [0; 33];
    encoding[0] = u8::conditional_select(&(2 | u8::from(y.is_odd())), &0, y.is_zero());
    encoding[1..].copy_from_slice(&x.to_integer().to_be_bytes());
    PointBytes(encoding)
}

/// Returns `x`, and whether `y` is odd.
fn parse_encoding(encoding: &PointBytes) -> Option<(Element, bool)> {
    let [prefix @ (2 | 3), x @ ..] = encoding.0 else { return None };
    Some((Element::from_canonical_vartime(U256::from_be_slice(&x))?, prefix == 3))
}

/// Returns the square of `y`.
fn evaluate_curve(x: Element) -> Element {
    x.multiply_by(&x).multiply_by(&x) + Element::from_integer(U256::from_u64(B))
}

fn decode_batch<const N: usize>(encodings: &[PointBytes; N]) -> Option<[Point; N]> {
    let mut parsed = [(Element::ZERO, false); N];
    for (slot, encoding) in parsed.iter_mut().zip(encodings) {
        *slot = parse_encoding(encoding)?;
    }
    let squares = Powers(parsed.map(|(x, _)| evaluate_curve(x)));
    let powers = raise_to_koblitz_root(squares, Powers::square_and_multiply);
    let roots = powers.square_and_multiply(0, squares).0;
    let is_root = |(y, square): (&Element, _)| bool::from((y.multiply_by(y) - square).is_zero());
    roots.iter().zip(squares.0).all(is_root).then(|| {
        std::array::from_fn(|index| {
            let ((x, is_odd), y) = (parsed[index], roots[index]);
            Point { x, y: if y.is_odd() == is_odd { y } else { -y }, z: Element::ONE }
        })
    })
}

/// Returns `None` for the identity.
fn export_terms_vartime(terms: &[(Scalar, Point)]) -> Vec<Option<PublicKey>> {
    let points: SmallVec<[_; 4]> = terms.iter().map(|(_, point)| *point).collect();
    convert_affine(&points, Element::invert_vartime, |x, y| {
        let mut bytes = [4; 65];
        bytes[1..33].copy_from_slice(&x.to_integer().to_be_bytes());
        bytes[33..].copy_from_slice(&y.to_integer().to_be_bytes());
        PublicKey::from_byte_array_uncompressed(bytes).ok()
    })
}

fn import_key(key: PublicKey) -> Point {
    import_coordinates(&key.serialize_uncompressed()[1..])
}

/// `coordinates` holds `x` and `y` of a point from libsecp256k1, as 32 big-endian bytes each.
fn import_coordinates(coordinates: &[u8]) -> Point {
    let parse = |bytes| Element::from_integer(U256::from_be_slice(bytes));
    Point { x: parse(&coordinates[..32]), y: parse(&coordinates[32..]), z: Element::ONE }
}
