//! Key popularity.

use rand::seq::SliceRandom;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;

/// Draws indexes into a list of keys.
#[derive(Clone, Debug)]
pub struct KeySampler(Distribution);

#[derive(Clone, Debug)]
enum Distribution {
    Uniform { key_count: usize },
    Zipf { ranks: Zipf<f64>, indexes_by_rank: Vec<u32> },
}

impl KeySampler {
    /// Draws each of `key_count` keys with the same probability. `key_count` must be positive.
    pub fn uniform(key_count: usize) -> Self {
        Self(Distribution::Uniform { key_count })
    }

    /// Draws the key of rank `r` in proportion to `r^-exponent`. `seed` assigns the ranks.
    ///
    /// # Panics
    ///
    /// If `key_count` is 0 or `exponent` is negative.
    pub fn zipf(key_count: usize, exponent: f64, seed: u64) -> Self {
        let ranks = Zipf::new(key_count as f64, exponent)
            .expect("key_count is positive and exponent is not negative");
        let mut indexes_by_rank: Vec<u32> = (0..).take(key_count).collect();
        indexes_by_rank.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
        Self(Distribution::Zipf { ranks, indexes_by_rank })
    }

    /// Gives rank 1 of a Zipf distribution to `index`.
    pub fn set_hottest_index(&mut self, index: usize) {
        if let Distribution::Zipf { indexes_by_rank, .. } = &mut self.0
            && let Some(rank) = indexes_by_rank.iter().position(|other| *other as usize == index)
        {
            indexes_by_rank.swap(0, rank);
        }
    }

    /// Draws an index below the key count.
    pub fn sample_index(&self, rng: &mut impl Rng) -> usize {
        match &self.0 {
            Distribution::Uniform { key_count } => rng.random_range(0..*key_count),
            Distribution::Zipf { ranks, indexes_by_rank } => {
                let rank = (rng.sample(ranks) as usize).min(indexes_by_rank.len());
                indexes_by_rank[rank - 1] as usize
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn draws_zipf_ranks_in_harmonic_proportion() {
        let (sampler, mut rng) = (KeySampler::zipf(100, 1.0, 3), ChaCha8Rng::seed_from_u64(4));
        let mut counts = [0; 100];
        (0..100_000).for_each(|_| counts[sampler.sample_index(&mut rng)] += 1);
        assert!(counts[0] < 10_000, "ranks are assigned at random");
        counts.sort_unstable();
        // The 100th harmonic number is 5.187, so rank 1 receives 19.3% and rank 2 half of that.
        assert!((18_800..19_800).contains(&counts[99]) && (9_300..10_000).contains(&counts[98]));
        assert!(counts[0] > 100);
    }
}
