//! Variable-time multiplication of fixed points with a [`Comb`].

use curve25519_dalek::{EdwardsPoint, Scalar, traits::Identity};

use crate::group::comb::Comb;

/// The precomputed multiples of one point: 40 KiB.
pub(super) struct CombTable {
    point: EdwardsPoint,
    entries: Vec<EdwardsPoint>,
}

impl CombTable {
    pub(super) fn new(point: EdwardsPoint) -> Self {
        Self { point, entries: Comb::PUBLIC.build_entries(point, |power| power + power) }
    }

    /// Adds to `sum` the entries that `offset` doublings will follow.
    fn add_column(&self, sum: &mut EdwardsPoint, scalar: &Scalar, offset: usize) {
        for (block, entries) in self.entries.chunks(Comb::PUBLIC.count_entries()).enumerate() {
            match Comb::PUBLIC.find_entry(scalar.as_bytes(), block, offset) {
                (index, false) => *sum += &entries[index],
                (index, true) => *sum -= &entries[index],
            }
        }
    }
}

/// Returns the sum of `scalar·point` over `terms`, which share the doublings.
pub(super) fn combine_tables_vartime(terms: &[(&Scalar, &CombTable)]) -> EdwardsPoint {
    let mut sum = EdwardsPoint::identity();
    for offset in (0..Comb::PUBLIC.spacing).rev() {
        terms.iter().for_each(|(scalar, table)| table.add_column(&mut sum, scalar, offset));
        if offset > 0 {
            sum = sum + sum;
        }
    }
    let even_terms = terms.iter().filter(|(scalar, _)| scalar.as_bytes()[0] & 1 == 0);
    even_terms.fold(sum, |sum, (_, table)| sum - table.point)
}
