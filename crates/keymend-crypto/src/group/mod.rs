//! The group abstraction over which the protocols are written, and the choice of back end.

#[cfg(target_arch = "x86_64")]
pub(crate) mod adx;
mod comb;
#[cfg(test)]
#[cfg(target_arch = "x86_64")]
mod comparison;
#[cfg(target_arch = "x86_64")]
mod constants;
#[cfg(target_arch = "x86_64")]
mod division_steps;
mod hash_to_group;
pub(crate) mod library;
mod scalar;
mod stand_in;
#[cfg(target_arch = "x86_64")]
pub(crate) mod vector;

use std::{
    ops::{Add, Neg},
    sync::atomic::{AtomicBool, Ordering},
};

pub(crate) use hash_to_group::{HashToGroup, dispatch_hashed};
pub(crate) use scalar::Scalar;
pub(crate) use stand_in::StandIn;

use crate::{PointBytes, Result, USES_STAND_IN_ARITHMETIC};

/// The function `(a, b) -> a·G + b·P` for a fixed point `P`. It runs in variable time.
pub(crate) type Combination<G> =
    Box<dyn Fn(&<G as Group>::Scalar, &<G as Group>::Scalar) -> <G as Group>::Point + Send + Sync>;

/// The points of a curve, with generator `G`.
///
/// Encoding and decoding take slices, because a batch costs little more than one point.
pub(crate) trait Group: Sized + 'static {
    type Scalar: Scalar;
    type Point: Copy + Send + Sync + Add<Output = Self::Point> + Neg<Output = Self::Point>;

    /// Decodes canonical encodings of curve points, without a subgroup check.
    fn decode_points(encodings: &[PointBytes]) -> Result<Vec<Self::Point>>;

    /// Encodes points. The identity of secp256k1 becomes 33 zero bytes, which do not decode.
    fn encode_points(points: &[Self::Point]) -> Vec<PointBytes>;

    /// Like [`Self::encode_points`], for points that were computed from public values only. The
    /// projective coordinates of a secret multiple would leak through the running time.
    fn encode_points_vartime(points: &[Self::Point]) -> Vec<PointBytes> {
        Self::encode_points(points)
    }

    fn is_identity(point: &Self::Point) -> bool;

    /// Returns `scalar·G` in constant time.
    fn multiply_generator(scalar: &Self::Scalar) -> Self::Point;

    /// Returns `scalar·G` for each of `scalars`, in constant time.
    fn multiply_generator_batch(scalars: &[Self::Scalar]) -> Vec<Self::Point> {
        scalars.iter().map(Self::multiply_generator).collect()
    }

    /// Returns the encoding of `scalar·G` for each of `scalars`, in constant time.
    fn encode_generator_multiples(scalars: &[Self::Scalar]) -> Vec<PointBytes> {
        Self::encode_points(&Self::multiply_generator_batch(scalars))
    }

    /// Returns `scalar·point` for each of `terms`, in a time that is independent of the scalars.
    /// The points must be public.
    fn multiply_points(terms: &[(Self::Scalar, Self::Point)]) -> Vec<Self::Point>;

    /// Returns the sum of `scalar·point` over `terms`.
    fn combine_vartime(terms: &[(Self::Scalar, Self::Point)]) -> Self::Point;

    /// Returns `generator_scalar·G + scalar·point`.
    fn combine_with_generator_vartime(
        generator_scalar: &Self::Scalar,
        scalar: &Self::Scalar,
        point: &Self::Point,
    ) -> Self::Point;

    /// Prepares `point` for many calls of [`Self::combine_with_generator_vartime`].
    fn prepare_combination(point: Self::Point) -> Combination<Self> {
        Box::new(move |generator_scalar, scalar| {
            Self::combine_with_generator_vartime(generator_scalar, scalar, &point)
        })
    }

    fn decode_point(encoding: &PointBytes) -> Result<Self::Point> {
        Ok(Self::decode_points(&[*encoding])?[0])
    }

    fn encode_point(point: &Self::Point) -> PointBytes {
        Self::encode_points(&[*point])[0]
    }

    fn encode_point_vartime(point: &Self::Point) -> PointBytes {
        Self::encode_points_vartime(&[*point])[0]
    }

    fn are_equal(left: &Self::Point, right: &Self::Point) -> bool {
        Self::is_identity(&(*left + -*right))
    }

    /// Returns `factor·point` for a public, nonzero `factor`.
    fn multiply_small(point: Self::Point, factor: u8) -> Self::Point {
        (0..factor.ilog2()).rev().fold(point, |sum, bit| {
            let doubled = sum + sum;
            if factor >> bit & 1 == 1 { doubled + point } else { doubled }
        })
    }

    /// Maps any curve point into the prime-order subgroup.
    fn clear_cofactor(point: Self::Point) -> Self::Point {
        Self::multiply_small(point, Self::Scalar::COFACTOR)
    }

    /// Returns `(scalar / cofactor)·G`, the form in which a peer receives `scalar·G`.
    ///
    /// The receiver applies [`Self::clear_cofactor`], which costs 3 doublings where a subgroup
    /// check costs a whole multiplication.
    fn commit_scalar(scalar: &Self::Scalar) -> Self::Point {
        let inverse = Self::Scalar::from_fraction(1, Self::Scalar::COFACTOR.into());
        Self::multiply_generator(&zeroize::Zeroizing::new(*scalar * inverse))
    }

    /// Clears the cofactor of points made by [`Self::commit_scalar`]. Returns `None` if any result
    /// is the identity.
    fn open_commitments<const N: usize>(points: &[Self::Point]) -> Option<[Self::Point; N]> {
        let opened = std::array::from_fn(|offset| Self::clear_cofactor(points[offset]));
        (!opened.iter().any(Self::is_identity)).then_some(opened)
    }

    /// Decodes the encodings of several senders in one batch. On failure, returns the position
    /// of the first sender with an invalid encoding.
    fn decode_by_sender(
        encodings: &[PointBytes],
        count_per_sender: usize,
    ) -> Result<Vec<Self::Point>, usize> {
        Self::decode_points(encodings).map_err(|_| {
            let senders = encodings.chunks(count_per_sender);
            senders.take_while(|encodings| Self::decode_points(encodings).is_ok()).count()
        })
    }
}

/// A secp256k1 whose square root is slow enough that peers send y-coordinates as hints.
pub(crate) trait HintedGroup: Group<Scalar = k256::Scalar> {
    /// Returns the encoding of `scalar·G` and its y-coordinate, in constant time.
    fn encode_generator_multiple_with_y(scalar: &k256::Scalar) -> (PointBytes, [u8; 32]);

    /// Decodes `encoding` without a square root. Returns `None` unless `y` is its y-coordinate.
    fn decode_point_with_y(encoding: &PointBytes, y: &[u8; 32]) -> Option<Self::Point>;
}

/// An implementation of both curves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Backend {
    /// `curve25519-dalek`, libsecp256k1 and `k256`.
    Library,
    /// 64-bit limbs with ADX and BMI2.
    #[cfg(target_arch = "x86_64")]
    Adx,
    /// AVX-512 IFMA.
    #[cfg(target_arch = "x86_64")]
    Vector,
    /// The insecure group of the simulator.
    StandIn,
}

static REQUIRES_LIBRARY: AtomicBool = AtomicBool::new(cfg!(feature = "library-arithmetic"));

static EXCLUDES_VECTOR: AtomicBool = AtomicBool::new(false);

/// Makes this process select its later curve arithmetic as on a processor without AVX-512 IFMA.
pub fn exclude_vector_arithmetic() {
    EXCLUDES_VECTOR.store(true, Ordering::Relaxed);
}

/// Makes this process use the libraries for all later curve arithmetic, on any processor.
///
/// A key that was prepared earlier keeps its back end.
pub fn select_library_arithmetic() {
    REQUIRES_LIBRARY.store(true, Ordering::Relaxed);
}

/// Returns the back end that this process uses: `library`, `adx`, `vector` or `stand-in`.
pub fn get_arithmetic_name() -> &'static str {
    match Backend::select_current() {
        Backend::Library => "library",
        #[cfg(target_arch = "x86_64")]
        Backend::Adx => "adx",
        #[cfg(target_arch = "x86_64")]
        Backend::Vector => "vector",
        Backend::StandIn => "stand-in",
    }
}

#[cfg(test)]
thread_local! {
    /// Lets a test run the public interface on each back end.
    pub(crate) static BACKEND_OVERRIDE: std::cell::Cell<Option<Backend>> =
        const { std::cell::Cell::new(None) };
}

impl Backend {
    /// Returns the back end for this build and processor.
    #[inline]
    pub(crate) fn select_current() -> Self {
        #[cfg(test)]
        if let Some(backend) = BACKEND_OVERRIDE.get() {
            return backend;
        }
        if USES_STAND_IN_ARITHMETIC { Self::StandIn } else { Self::select_fastest() }
    }

    /// Returns the fastest back end for the real curves that this process may use.
    #[inline]
    pub(crate) fn select_fastest() -> Self {
        #[cfg(target_arch = "x86_64")]
        if !REQUIRES_LIBRARY.load(Ordering::Relaxed) {
            if !EXCLUDES_VECTOR.load(Ordering::Relaxed) && vector::is_supported() {
                return Self::Vector;
            }
            if adx::is_supported() {
                return Self::Adx;
            }
        }
        Self::Library
    }

    /// Returns whether libsecp256k1 multiplies the variable points of secp256k1, one at a time.
    pub(crate) fn uses_libsecp256k1(self) -> bool {
        #[cfg(target_arch = "x86_64")]
        if self == Self::Adx {
            return true;
        }
        self == Self::Library
    }
}

/// Evaluates `$body` with the type `$group` bound to the current back end's group for a curve.
macro_rules! dispatch {
    (const $curve:ident, $group:ident => $body:expr) => {
        match $crate::group::Backend::select_current() {
            $crate::group::Backend::Library => {
                type $group = $crate::group::library::$curve;
                $body
            }
            #[cfg(target_arch = "x86_64")]
            $crate::group::Backend::Adx => {
                type $group = $crate::group::adx::$curve;
                $body
            }
            #[cfg(target_arch = "x86_64")]
            $crate::group::Backend::Vector => {
                type $group = $crate::group::vector::$curve;
                $body
            }
            $crate::group::Backend::StandIn => {
                type $group = $crate::group::StandIn<$crate::group::library::$curve>;
                $body
            }
        }
    };
    ($curve:expr, $group:ident => $body:expr) => {
        match $curve {
            $crate::Curve::Ed25519 => $crate::group::dispatch!(const Ed25519, $group => $body),
            $crate::Curve::Secp256k1 => $crate::group::dispatch!(const Secp256k1, $group => $body),
        }
    };
}
pub(crate) use dispatch;

/// Evaluates `$body` with the type `$group` bound to the fastest [`HintedGroup`] that may be used.
macro_rules! dispatch_hinted {
    ($group:ident => $body:expr) => {
        match $crate::group::Backend::select_current() {
            #[cfg(target_arch = "x86_64")]
            $crate::group::Backend::Adx => {
                type $group = $crate::group::adx::Secp256k1;
                $body
            }
            _ => {
                type $group = $crate::group::library::Secp256k1;
                $body
            }
        }
    };
}
pub(crate) use dispatch_hinted;
