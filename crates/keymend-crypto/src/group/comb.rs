//! The signed-digit comb of Hamburg (2012), for multiplications of a fixed point.
//!
//! An odd `k < 2^n` is the sum of `±2^i` over `i < n`, where the sign of term `i` is bit `i` of
//! `(k >> 1) + 2^(n - 1)`. This holds over the integers, so the result is also exact for a point
//! outside the prime-order subgroup. An even `k` is multiplied as `k + 1`, and the point subtracted.

use std::ops::{Add, Neg};

/// The shape of a table. `n` is the product of the fields, and at least 256.
#[derive(Clone, Copy)]
pub(super) struct Comb {
    /// The number of terms in one entry.
    pub tooth_count: usize,
    pub block_count: usize,
    /// The distance in bits between those terms. A multiplication has one doubling less.
    pub spacing: usize,
}

impl Comb {
    /// For public scalars: 256 entries, of which a multiplication adds 32.
    pub const PUBLIC: Self = Self { tooth_count: 8, block_count: 2, spacing: 16 };

    /// Returns the entries per block. Those whose highest term is positive are negations of these.
    pub const fn count_entries(self) -> usize {
        1 << (self.tooth_count - 1)
    }

    /// Returns the entries of all blocks. Bit `t` of an entry's index is set if term `t` is positive.
    pub fn build_entries<P: Copy + Add<Output = P> + Neg<Output = P>>(
        self,
        point: P,
        double_point: impl Fn(&P) -> P,
    ) -> Vec<P> {
        let powers = std::iter::successors(Some(point), |power| Some(double_point(power)));
        let block_length = self.tooth_count * self.spacing;
        let powers = Vec::from_iter(powers.take(self.block_count * block_length));
        let mut entries = Vec::with_capacity(self.block_count * self.count_entries());
        for block in powers.chunks(block_length) {
            let start = entries.len();
            let terms = block.iter().step_by(self.spacing).copied();
            entries.extend(terms.reduce(Add::add).map(Neg::neg));
            // Changing the sign of a term from negative to positive adds twice its power.
            for doubled_power in block[1..].iter().step_by(self.spacing).take(self.tooth_count - 1)
            {
                for index in start..entries.len() {
                    entries.push(entries[index] + *doubled_power);
                }
            }
        }
        entries
    }

    /// Returns the index of the entry of `block` that `offset` doublings follow, and whether it is
    /// negated. No branch depends on the little-endian `scalar`.
    #[inline(always)]
    pub fn find_entry(self, scalar: &[u8; 32], block: usize, offset: usize) -> (usize, bool) {
        let term_count = self.tooth_count * self.block_count * self.spacing;
        let signs = (0..self.tooth_count).fold(0, |signs, tooth| {
            let bit = (block * self.tooth_count + tooth) * self.spacing + offset + 1;
            let sign = scalar
                .get(bit / 8)
                .map_or((bit == term_count).into(), |byte| byte >> (bit % 8) & 1);
            signs | usize::from(sign) << tooth
        });
        let highest_sign = signs >> (self.tooth_count - 1);
        ((signs ^ highest_sign.wrapping_neg()) % self.count_entries(), highest_sign == 1)
    }
}
