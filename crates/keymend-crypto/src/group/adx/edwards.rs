//! edwards25519 in extended coordinates, with the complete formulas of RFC 8032, section 5.1.4.

use std::ops::{Add, Neg};
use std::sync::LazyLock;

use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};
use k256::elliptic_curve::bigint::U256;
use smallvec::SmallVec;
use subtle::{Choice, ConditionallySelectable};

use super::comb::{CombPoint, FixedTerms, SECRET_COMB, Table};
use super::field::Powers;
use super::limbs::Limbs;
use crate::group::comb::Comb;
use crate::group::constants::{EDWARDS_D, SQRT_MINUS_ONE, TWICE_EDWARDS_D, raise_to_edwards_root};
use crate::group::{Combination, Group};
use crate::{Error, PointBytes, Result};

pub(super) const WRAP: u64 = 38;
type Element = super::field::Element<WRAP>;

/// The digits of a variable point are odd and below `2^(WINDOW_BITS - 1)` in magnitude.
const WINDOW_BITS: usize = 5;
const MULTIPLE_COUNT: usize = 1 << (WINDOW_BITS - 2);

static PUBLIC_TABLE: LazyLock<Table<Point, 3>> =
    LazyLock::new(|| Table::new(Comb::PUBLIC, decode_generator()));
static SECRET_TABLE: LazyLock<Table<Point, 3>> =
    LazyLock::new(|| Table::new(SECRET_COMB, decode_generator()));

/// The curve edwards25519.
pub(crate) struct Ed25519;

#[derive(Clone, Copy)]
pub(crate) struct Point {
    x: Element,
    y: Element,
    z: Element,
    t: Element,
}

/// `(Y - X, Y + X, 2dT)` and `2Z`: the form of an addition's second operand.
#[derive(Clone, Copy)]
struct Addend([Limbs; 3], Element);

impl Group for Ed25519 {
    type Scalar = Scalar;
    type Point = Point;

    fn decode_points(encodings: &[PointBytes]) -> Result<Vec<Point>> {
        super::decode_in_pairs(encodings, decode_batch, decode_batch).ok_or(Error::InvalidPoint)
    }

    fn encode_points(points: &[Point]) -> Vec<PointBytes> {
        // `p - 2 = 8·(p - 5) / 8 + 3`.
        let invert = |value| {
            let base = Powers([value]);
            let power = raise_to_edwards_root(base, Powers::square_and_multiply);
            power.square_and_multiply(3, base.square_and_multiply(1, base)).0[0]
        };
        convert_affine(points, invert, format_encoding)
    }

    fn encode_points_vartime(points: &[Point]) -> Vec<PointBytes> {
        convert_affine(points, Element::invert_vartime, format_encoding)
    }

    /// `Y = Z` implies `X = 0` on the curve.
    fn is_identity(point: &Point) -> bool {
        (point.y - point.z).is_zero().into()
    }

    fn multiply_generator(scalar: &Scalar) -> Point {
        SECRET_TABLE.multiply_secret(scalar.as_bytes())
    }

    /// Only the base OT needs this, and it uses the library back end.
    fn multiply_points(terms: &[(Scalar, Point)]) -> Vec<Point> {
        let multiply = |(scalar, point): &(Scalar, _)| {
            Table::new(SECRET_COMB, *point).multiply_secret(scalar.as_bytes())
        };
        terms.iter().map(multiply).collect()
    }

    fn combine_vartime(terms: &[(Scalar, Point)]) -> Point {
        sum_products_vartime(&FixedTerms::new([]), terms)
    }

    fn combine_with_generator_vartime(
        generator_scalar: &Scalar,
        scalar: &Scalar,
        point: &Point,
    ) -> Point {
        let fixed = FixedTerms::new([(generator_scalar.as_bytes(), &*PUBLIC_TABLE)]);
        sum_products_vartime(&fixed, &[(*scalar, *point)])
    }

    fn prepare_combination(point: Point) -> Combination<Self> {
        let table = Table::new(Comb::PUBLIC, point);
        Box::new(move |generator_scalar, scalar| {
            let terms =
                [(generator_scalar.as_bytes(), &*PUBLIC_TABLE), (scalar.as_bytes(), &table)];
            sum_products_vartime(&FixedTerms::new(terms), &[])
        })
    }

    fn clear_cofactor(point: Point) -> Point {
        point.double_partially(false).double_partially(false).double_point()
    }
}

impl Point {
    fn prepare_addend(&self) -> Addend {
        let scaled_t = self.t.multiply_by(&Element::from_integer(TWICE_EDWARDS_D));
        Addend([(self.y - self.x).0, (self.y + self.x).0, scaled_t.0], self.z + self.z)
    }

    fn add_prepared(&self, Addend(coordinates, doubled_z): &Addend) -> Self {
        self.add_with_product(coordinates, &self.z.multiply_by(doubled_z))
    }

    /// `d` is `Z` times the addend's `2Z`.
    #[inline(never)]
    fn add_with_product(&self, addend: &[Limbs; 3], d: &Element) -> Self {
        let [difference, sum, scaled_t] = addend.map(super::field::Element);
        let (a, b) = ((self.y - self.x) * &difference, (self.y + self.x) * &sum);
        let c = self.t * &scaled_t;
        let (e, f, g, h) = (b - a, *d - c, *d + c, b + a);
        Self { x: e * &f, y: g * &h, z: f * &g, t: e * &h }
    }

    /// Without `needs_t`, the result is valid only as the operand of another doubling.
    #[inline(never)]
    fn double_partially(&self, needs_t: bool) -> Self {
        let (a, b, c) = (self.x.square_value(), self.y.square_value(), self.z.square_value());
        let (g, h) = (a - b, a + b);
        let (e, f) = (h - (self.x + self.y).square_value(), c + c + g);
        let (x, y, z) = (e * &f, g * &h, f * &g);
        Self { x, y, z, t: if needs_t { e.multiply_by(&h) } else { Element::ZERO } }
    }
}

impl CombPoint<3> for Point {
    const IDENTITY: Self =
        Self { x: Element::ZERO, y: Element::ONE, z: Element::ONE, t: Element::ZERO };

    fn prepare_addends_vartime(points: &[Self]) -> Vec<[Limbs; 3]> {
        convert_affine(points, Element::invert_vartime, |x, y| {
            Self { x, y, z: Element::ONE, t: x.multiply_by(&y) }.prepare_addend().0
        })
    }

    #[inline(always)]
    fn negate_addend(&[difference, sum, scaled_t]: &[Limbs; 3]) -> [Limbs; 3] {
        [sum, difference, (-super::field::Element::<WRAP>(scaled_t)).0]
    }

    #[inline(always)]
    fn add_affine(&self, addend: &[Limbs; 3]) -> Self {
        self.add_with_product(addend, &(self.z + self.z))
    }

    fn double_point(&self) -> Self {
        self.double_partially(true)
    }
}

impl Add for Point {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.add_prepared(&other.prepare_addend())
    }
}

impl Neg for Point {
    type Output = Self;

    fn neg(self) -> Self {
        Self { x: -self.x, t: -self.t, ..self }
    }
}

impl ConditionallySelectable for Point {
    fn conditional_select(first: &Self, second: &Self, choice: Choice) -> Self {
        let select = |first, second| Element::conditional_select(first, second, choice);
        let (x, y) = (select(&first.x, &second.x), select(&first.y, &second.y));
        Self { x, y, z: select(&first.z, &second.z), t: select(&first.t, &second.t) }
    }
}

/// Straus's method. The entries of the `fixed` terms join its last doublings.
fn sum_products_vartime<const N: usize>(
    fixed: &FixedTerms<Point, 3, N>,
    variable: &[(Scalar, Point)],
) -> Point {
    let mut terms = SmallVec::<[_; 3]>::with_capacity(variable.len());
    let mut offset_count = if N > 0 { Comb::PUBLIC.spacing } else { 0 };
    for (scalar, point) in variable {
        let digits = recode_scalar_vartime(scalar);
        let Some(last_offset) = digits.iter().rposition(|digit| *digit != 0) else { continue };
        offset_count = offset_count.max(last_offset + 1);
        let (doubled, mut multiple) = (point.double_point().prepare_addend(), *point);
        let mut multiples = [point.prepare_addend(); MULTIPLE_COUNT];
        for addend in &mut multiples[1..] {
            multiple = multiple.add_prepared(&doubled);
            *addend = multiple.prepare_addend();
        }
        terms.push((digits, multiples));
    }
    let mut sum = Point::IDENTITY;
    for offset in (0..offset_count).rev() {
        let has_column = offset == 0 || (N > 0 && offset < Comb::PUBLIC.spacing);
        if offset + 1 < offset_count {
            let needs_t = has_column || terms.iter().any(|(digits, _)| digits[offset] != 0);
            sum = sum.double_partially(needs_t);
        }
        for (digits, multiples) in terms.iter().filter(|(digits, _)| digits[offset] != 0) {
            let addend = &multiples[usize::from(digits[offset].unsigned_abs() / 2)];
            sum = match digits[offset] > 0 {
                true => sum.add_prepared(addend),
                false => sum.add_prepared(&Addend(Point::negate_addend(&addend.0), addend.1)),
            };
        }
        if has_column {
            sum = fixed.add_column_vartime(sum, offset);
        }
    }
    sum
}

/// Returns the non-adjacent form of `scalar`, which is below `2^255`, least significant digit first.
fn recode_scalar_vartime(scalar: &Scalar) -> [i8; 256] {
    let mut bytes = [0; 33];
    bytes[..32].copy_from_slice(scalar.as_bytes());
    let (mut digits, mut offset, mut carry) = ([0; 256], 0, 0);
    while offset < 256 {
        let bits = u16::from_le_bytes([bytes[offset / 8], bytes[offset / 8 + 1]]) >> (offset % 8);
        let window = (bits % (1 << WINDOW_BITS)) as i8 + carry;
        if window % 2 == 0 {
            offset += 1;
            continue;
        }
        carry = window >> (WINDOW_BITS - 1);
        digits[offset] = window - (carry << WINDOW_BITS);
        offset += WINDOW_BITS;
    }
    digits
}

/// Passes the affine `x` and `y` of each of `points` to `convert`.
fn convert_affine<T>(
    points: &[Point],
    invert: fn(Element) -> Element,
    convert: fn(Element, Element) -> T,
) -> Vec<T> {
    super::convert_affine(points.iter().map(|point| [point.x, point.y, point.z]), invert, convert)
}

fn format_encoding(x: Element, y: Element) -> PointBytes {
    let mut bytes: [u8; 32] = y.to_integer().to_le_bytes().into();
    bytes[31] |= u8::from(x.is_odd()) << 7;
    PointBytes::from_ed25519(&bytes)
}

fn decode_generator() -> Point {
    Ed25519::decode_point(&PointBytes::from_ed25519(&ED25519_BASEPOINT_COMPRESSED.0))
        .expect("the generator is on the curve")
}

/// RFC 8032, section 5.1.3, with the candidate root `u·(u·v)^((p - 5) / 8)` of `u / v`.
fn decode_batch<const N: usize>(encodings: &[PointBytes; N]) -> Option<[Point; N]> {
    let (mut points, mut fractions) = ([Point::IDENTITY; N], [[Element::ZERO; 2]; N]);
    for index in 0..N {
        let [mut bytes @ .., 0] = encodings[index].0 else { return None };
        bytes[31] &= 0x7f;
        let y = Element::from_canonical_vartime(U256::from_le_slice(&bytes))?;
        let y_squared = y.multiply_by(&y);
        let v = y_squared.multiply_by(&Element::from_integer(EDWARDS_D)) + Element::ONE;
        (points[index].y, fractions[index]) = (y, [y_squared - Element::ONE, v]);
    }
    let products = Powers(fractions.map(|[u, v]| u.multiply_by(&v)));
    let powers = raise_to_edwards_root(products, Powers::square_and_multiply);
    for (index, point) in points.iter_mut().enumerate() {
        let ([u, v], is_odd) = (fractions[index], encodings[index].0[31] >> 7 == 1);
        let mut x = u.multiply_by(&powers.0[index]);
        let product = x.multiply_by(&x).multiply_by(&v);
        if !bool::from((product - u).is_zero()) {
            bool::from((product + u).is_zero()).then_some(())?;
            x = x.multiply_by(&Element::from_integer(SQRT_MINUS_ONE));
        }
        point.x = if x.is_odd() == is_odd { x } else { -x };
        // The parity still differs for x = 0 with the sign bit set.
        (point.x.is_odd() == is_odd).then_some(())?;
        point.t = point.x.multiply_by(&point.y);
    }
    Some(points)
}
