//! The division steps of Bernstein and Yang (2019), for variable-time field inversion.
//!
//! An exponentiation is a chain of 265 dependent multiplications. This takes about 9 rounds of
//! 60 division steps on single words, and serves public values only.

use k256::elliptic_curve::bigint::U256;

use super::constants::extract_bits;

const LIMB_COUNT: usize = 5;
const STEP_COUNT: u32 = 60;
const LIMB_MASK: i64 = (1 << STEP_COUNT) - 1;

/// An integer in radix `2^60`. Only the top limb has a sign.
type Integer = [i64; LIMB_COUNT];

/// The rows that map `(f, g)` to `2^60` times their values after 60 division steps.
type Transition = [[i64; 2]; 2];

/// The computation of the greatest common divisor of `f` and `g`.
pub(super) struct DivisionSteps {
    f: Integer,
    g: Integer,
    delta: i32,
}

impl DivisionSteps {
    /// `f` starts as `prime`, and `g` as the nonzero `value` below it.
    #[inline(always)]
    pub(super) fn new(prime: &U256, value: &U256) -> Self {
        Self { f: split_integer(prime), g: split_integer(value), delta: 1 }
    }

    /// Returns `None` once `f` is the divisor, 1 or -1.
    #[inline(always)]
    pub(super) fn run_round(&mut self) -> Option<Transition> {
        if self.g == [0; LIMB_COUNT] {
            return None;
        }
        let transition = run_division_steps(&mut self.delta, self.f[0], self.g[0]);
        [self.f, self.g] = transition.map(|row| apply_row(row, &self.f, &self.g));
        Some(transition)
    }

    pub(super) fn is_divisor_negative(&self) -> bool {
        self.f[LIMB_COUNT - 1] < 0
    }
}

/// Returns `2^-60` modulo `prime`.
pub(super) const fn compute_round_factor(prime: U256) -> U256 {
    let half = prime.shr_vartime(1).wrapping_add(&U256::ONE);
    let (mut factor, mut step) = (U256::ONE, 0);
    while step < STEP_COUNT {
        let addend = if factor.bit_vartime(0) { half } else { U256::ZERO };
        factor = factor.shr_vartime(1).wrapping_add(&addend);
        step += 1;
    }
    factor
}

fn split_integer(value: &U256) -> Integer {
    std::array::from_fn(|limb| extract_bits(value, limb, STEP_COUNT) as i64)
}

/// Runs 60 division steps, which depend only on `delta` and the low 60 bits of the odd `f` and of `g`.
#[inline(always)]
fn run_division_steps(delta: &mut i32, mut f: i64, mut g: i64) -> Transition {
    let [mut f_row, mut g_row] = [[1, 0], [0, 1]];
    let mut remaining = STEP_COUNT;
    loop {
        let zero_count = (g | 1 << remaining).trailing_zeros();
        g >>= zero_count;
        f_row = [f_row[0] << zero_count, f_row[1] << zero_count];
        *delta += zero_count as i32;
        remaining -= zero_count;
        if remaining == 0 {
            return [f_row, g_row];
        }
        if *delta > 0 {
            (*delta, f, g) = (-*delta, g, f.wrapping_neg());
            (f_row, g_row) = (g_row, [-f_row[0], -f_row[1]]);
        }
        // No swap occurs in the next `1 - delta` steps, so they merge into one multiple of `f` that
        // clears that many bits of `g`. `f·(f² - 2)` is `-1 / f` modulo 2^6.
        let bit_count = (delta.unsigned_abs() + 1).min(remaining).min(6);
        let multiple = f.wrapping_mul(g).wrapping_mul(f.wrapping_mul(f).wrapping_sub(2))
            & ((1 << bit_count) - 1);
        g = g.wrapping_add(f.wrapping_mul(multiple));
        g_row = [g_row[0] + f_row[0] * multiple, g_row[1] + f_row[1] * multiple];
    }
}

/// Returns `(row[0]·f + row[1]·g) / 2^60`. The division is exact.
#[inline(always)]
fn apply_row(row: [i64; 2], f: &Integer, g: &Integer) -> Integer {
    let (mut result, mut sum) = ([0; LIMB_COUNT], 0);
    for limb in 0..LIMB_COUNT {
        sum += i128::from(row[0]) * i128::from(f[limb]) + i128::from(row[1]) * i128::from(g[limb]);
        result[limb.saturating_sub(1)] = sum as i64 & LIMB_MASK;
        sum >>= STEP_COUNT;
    }
    result[LIMB_COUNT - 1] = sum as i64;
    result
}
