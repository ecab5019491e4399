//! Comb tables with affine entries, for both curves.

use std::hint::black_box;
use std::ops::{Add, Neg};

use subtle::{Choice, ConditionallySelectable};

use super::limbs::{Limbs, prefetch_value};
use crate::group::comb::Comb;

/// Reads 52 times 16 entries per multiplication, and has 13 or 20 KiB.
pub(super) const SECRET_COMB: Comb = Comb { tooth_count: 5, block_count: 13, spacing: 4 };

/// A projective point with complete, constant-time formulas. Its affine form has `N` coordinates.
pub(super) trait CombPoint<const N: usize>:
    ConditionallySelectable + Add<Output = Self> + Neg<Output = Self>
{
    const IDENTITY: Self;

    /// Converts public points. On secp256k1, none may be the identity.
    fn prepare_addends_vartime(points: &[Self]) -> Vec<[Limbs; N]>;

    fn negate_addend(addend: &[Limbs; N]) -> [Limbs; N];

    fn add_affine(&self, addend: &[Limbs; N]) -> Self;

    fn double_point(&self) -> Self;
}

/// The precomputed multiples of one point.
pub(super) struct Table<P, const N: usize> {
    point: P,
    entries: Vec<[Limbs; N]>,
}

impl<P: CombPoint<N>, const N: usize> Table<P, N> {
    pub(super) fn new(comb: Comb, point: P) -> Self {
        let entries = P::prepare_addends_vartime(&comb.build_entries(point, P::double_point));
        Self { point, entries }
    }

    /// Multiplies by the little-endian `scalar` in constant time. The table has [`SECRET_COMB`].
    pub(super) fn multiply_secret(&self, scalar: &[u8; 32]) -> P {
        let mut sum = P::IDENTITY;
        for offset in (0..SECRET_COMB.spacing).rev() {
            for (block, entries) in self.entries.chunks(SECRET_COMB.count_entries()).enumerate() {
                let (index, is_negated) = SECRET_COMB.find_entry(scalar, block, offset);
                let mut addend = [[0; 4]; N];
                for (candidate, entry) in entries.iter().enumerate() {
                    let is_equal = ((candidate ^ index).wrapping_sub(1) >> 63) as u64;
                    assign_masked(&mut addend, entry, is_equal);
                }
                let negated = P::negate_addend(&addend);
                assign_masked(&mut addend, &negated, is_negated.into());
                sum = sum.add_affine(&addend);
            }
            if offset > 0 {
                sum = sum.double_point();
            }
        }
        P::conditional_select(&(sum + -self.point), &sum, Choice::from(scalar[0] & 1))
    }
}

/// Copies `source` to `target` if `bit` is 1.
#[inline(always)]
fn assign_masked<const N: usize>(target: &mut [Limbs; N], source: &[Limbs; N], bit: u64) {
    // `black_box` keeps the compiler from turning the selection into a branch.
    let mask = black_box(bit.wrapping_neg());
    for (limb, source) in target.as_flattened_mut().iter_mut().zip(source.as_flattened()) {
        *limb ^= (*limb ^ source) & mask;
    }
}

/// One entry of each block, and whether it is negated.
type Column<'a, const N: usize> = [(&'a [Limbs; N], bool); Comb::PUBLIC.block_count];

/// The table entries of a sum of products with public scalars. The tables have [`Comb::PUBLIC`].
pub(super) struct FixedTerms<'a, P, const N: usize, const TERM_COUNT: usize> {
    terms: [(&'a [u8; 32], &'a Table<P, N>); TERM_COUNT],
    /// By offset and term.
    columns: [[Column<'a, N>; TERM_COUNT]; Comb::PUBLIC.spacing],
}

impl<'a, P: CombPoint<N>, const N: usize, const TERM_COUNT: usize>
    FixedTerms<'a, P, N, TERM_COUNT>
{
    /// A table is rarely in the cache, so this starts to load all entries at once.
    pub(super) fn new(terms: [(&'a [u8; 32], &'a Table<P, N>); TERM_COUNT]) -> Self {
        let columns = std::array::from_fn(|offset| {
            terms.map(|(scalar, table)| {
                std::array::from_fn(|block| {
                    let (index, is_negated) = Comb::PUBLIC.find_entry(scalar, block, offset);
                    let entry = &table.entries[block * Comb::PUBLIC.count_entries() + index];
                    prefetch_value(entry);
                    (entry, is_negated)
                })
            })
        });
        Self { terms, columns }
    }

    /// Adds the entries that `offset` doublings will follow.
    pub(super) fn add_column_vartime(&self, mut sum: P, offset: usize) -> P {
        for &(entry, is_negated) in self.columns.get(offset).into_iter().flatten().flatten() {
            sum = match is_negated {
                true => sum.add_affine(&P::negate_addend(entry)),
                false => sum.add_affine(entry),
            };
        }
        let even_terms = self.terms.iter().filter(|(scalar, _)| offset == 0 && scalar[0] & 1 == 0);
        even_terms.fold(sum, |sum, (_, table)| sum + -table.point)
    }
}
