//! Symbolic lanes: the operations of the real [`Lanes`](super::super::lanes::Lanes), on all inputs
//! at once.
//!
//! A lane is an integer of unbounded size, and the register holds it modulo `2^64`. Addition,
//! multiplication and left shifts preserve that relation. Every operation that reads bits asserts
//! that the integer is in `[0, 2^64)`, so that it equals the register.

use std::{
    array,
    cell::Cell,
    ops::{Add, BitAnd, BitOr, Mul, Shl, Shr, Sub},
};

use k256::elliptic_curve::bigint::{NonZero, U256};

/// The parameters of one symbolic run.
#[derive(Clone, Copy)]
pub(super) struct Run {
    pub prime: NonZero<U256>,
    /// Selects the values of the unknown carries.
    pub carry_seed: u8,
    /// In lane `l`, the outcome of comparison `k` is bit `k` of `first_outcome + l`.
    pub first_outcome: u32,
    pub comparison_count: u32,
}

thread_local! {
    pub(super) static RUN: Cell<Option<Run>> = const { Cell::new(None) };
}

pub(super) fn get_run() -> Run {
    RUN.get().expect("a run has started")
}

pub(super) fn run_vectorized<T>(body: impl FnOnce() -> T) -> T {
    body()
}

/// An integer in `minimum..=maximum`.
#[derive(Clone, Copy)]
pub(super) struct Lane {
    pub minimum: i128,
    pub maximum: i128,
    /// The integer as a polynomial in the input limbs and the carries, evaluated modulo the prime at
    /// a random point. It is `None` for a constant.
    residue: Option<U256>,
}

impl Lane {
    const fn from_constant(value: i128) -> Self {
        Self { minimum: value, maximum: value, residue: None }
    }

    /// Returns a new variable. Equal `names` give the same one.
    pub(super) fn create_variable(minimum: i128, maximum: i128, names: &[&[u8]]) -> Self {
        if minimum == maximum {
            return Self::from_constant(minimum);
        }
        let value = U256::from_le_slice(blake3::hash(&names.concat()).as_bytes());
        Self { minimum, maximum, residue: Some(value.shr_vartime(2)) }
    }

    pub(super) fn get_residue(self) -> U256 {
        self.residue.unwrap_or_else(|| {
            let magnitude = U256::from_u128(self.minimum.unsigned_abs());
            if self.minimum < 0 { magnitude.neg_mod(&get_run().prime) } else { magnitude }
        })
    }

    fn add_lane(self, other: Self) -> Self {
        Self {
            minimum: self.minimum.strict_add(other.minimum),
            maximum: self.maximum.strict_add(other.maximum),
            residue: Some(self.get_residue().add_mod(&other.get_residue(), &get_run().prime)),
        }
    }

    fn multiply_lane(self, other: Self) -> Self {
        let mut products = [self.minimum, self.maximum]
            .map(|left| [other.minimum, other.maximum].map(|right| left.strict_mul(right)));
        products.as_flattened_mut().sort_unstable();
        let residue = self.get_residue().mul_mod_vartime(&other.get_residue(), &get_run().prime);
        Self { minimum: products[0][0], maximum: products[1][1], residue: Some(residue) }
    }

    fn scale_lane(self, factor: i128) -> Self {
        self.multiply_lane(Self::from_constant(factor))
    }

    fn require_register(self) -> Self {
        let Self { minimum, maximum, .. } = self;
        assert!(minimum >= 0 && maximum < 1 << 64, "lane overflow: {minimum}..={maximum}");
        self
    }

    /// Returns the bits from `bit_count` upward: a constant if the interval determines them, and
    /// otherwise a variable, the carry.
    fn get_high_bits(self, bit_count: u32) -> Self {
        let names: [&[u8]; 2] =
            [&self.get_residue().to_le_bytes(), &[bit_count as u8, get_run().carry_seed]];
        Self::create_variable(self.minimum >> bit_count, self.maximum >> bit_count, &names)
    }

    fn get_low_bits(self, bit_count: u32) -> Self {
        let low = self.add_lane(self.get_high_bits(bit_count).scale_lane(-1 << bit_count));
        Self { minimum: low.minimum.max(0), maximum: low.maximum.min((1 << bit_count) - 1), ..low }
    }

    fn multiply_low_bits(self, other: Self) -> Self {
        let [left, right] = [self, other].map(|lane| lane.require_register().get_low_bits(52));
        left.multiply_lane(right)
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Lanes(pub(super) [Lane; 8]);

impl Lanes {
    /// Reads `values` as signed integers, because the formulas scale by negative factors.
    #[inline(never)]
    pub(super) const fn from_array(values: [u64; 8]) -> Self {
        let (mut lanes, mut index) = ([Lane::from_constant(0); 8], 0);
        while index < 8 {
            lanes[index] = Lane::from_constant(values[index] as i64 as i128);
            index += 1;
        }
        Self(lanes)
    }

    pub(super) const fn splat(value: u64) -> Self {
        Self::from_array([value; 8])
    }

    /// Returns the lanes of a constant.
    pub(super) fn to_array(self) -> [u64; 8] {
        self.0.map(|lane| {
            assert_eq!(lane.minimum, lane.maximum, "the lanes are not constant");
            lane.minimum as u64
        })
    }

    #[inline(never)]
    fn combine_lanes(&self, other: &Self, operation: &dyn Fn(Lane, Lane) -> Lane) -> Self {
        Self(array::from_fn(|index| operation(self.0[index], other.0[index])))
    }

    #[inline(never)]
    pub(super) fn add_low_product(self, left: Self, right: Self) -> Self {
        self + left.combine_lanes(&right, &|a, b| a.multiply_low_bits(b).get_low_bits(52))
    }

    #[inline(never)]
    pub(super) fn add_high_product(self, left: Self, right: Self) -> Self {
        self + left.combine_lanes(&right, &|a, b| a.multiply_low_bits(b).get_high_bits(52))
    }

    #[inline(never)]
    pub(super) fn permute_with(self, other: Self, indexes: Self) -> Self {
        let lanes = [self.0, other.0];
        Self(indexes.to_array().map(|index| lanes.as_flattened()[index as usize]))
    }

    #[inline(never)]
    pub(super) fn blend_with(self, other: Self, mask: u8) -> Self {
        Self(array::from_fn(|index| [&self, &other][usize::from(mask >> index & 1)].0[index]))
    }

    /// Returns the outcome that the run prescribes.
    #[inline(never)]
    pub(super) fn compare_equal(self, other: Self) -> u8 {
        self.0.iter().chain(&other.0).for_each(|lane| _ = lane.require_register());
        let run = get_run();
        RUN.set(Some(Run { comparison_count: run.comparison_count + 1, ..run }));
        let get_outcome = |lane: u32| (run.first_outcome + lane) >> run.comparison_count & 1;
        (0..8).map(|lane| (get_outcome(lane) as u8) << lane).sum()
    }

    pub(super) fn prefetch_line(&self) {}
}

macro_rules! implement_operator {
    ($operator:ident, $method:ident, $operation:expr) => {
        impl $operator for Lanes {
            type Output = Self;

            #[inline(never)]
            fn $method(self, other: Self) -> Self {
                self.combine_lanes(&other, &$operation)
            }
        }
    };
}

implement_operator!(Add, add, Lane::add_lane);
implement_operator!(Sub, sub, |left, right| left.add_lane(right.scale_lane(-1)));
implement_operator!(Mul, mul, Lane::multiply_lane);
implement_operator!(BitAnd, bitand, |value, mask| {
    let bit_count = mask.maximum.trailing_ones();
    assert_eq!([mask.minimum, mask.maximum], [(1 << bit_count) - 1; 2], "not a mask of low bits");
    value.require_register().get_low_bits(bit_count)
});
// The result is unrelated to the operands, so it fails the proof if it reaches an output.
implement_operator!(BitOr, bitor, |left, right| {
    let [left, right] = [left, right].map(|lane| lane.require_register().get_residue());
    let names: [&[u8]; 3] = [&left.to_le_bytes(), &right.to_le_bytes(), &[get_run().carry_seed]];
    Lane::create_variable(0, u64::MAX.into(), &names)
});

impl Shl<u32> for Lanes {
    type Output = Self;

    #[inline(never)]
    fn shl(self, bit_count: u32) -> Self {
        Self(self.0.map(|lane| lane.scale_lane(1 << bit_count)))
    }
}

impl Shr<u32> for Lanes {
    type Output = Self;

    #[inline(never)]
    fn shr(self, bit_count: u32) -> Self {
        Self(self.0.map(|lane| lane.require_register().get_high_bits(bit_count)))
    }
}
