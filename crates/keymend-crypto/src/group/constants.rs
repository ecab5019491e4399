//! The field constants and addition chains of the back ends that have their own field arithmetic.
//!
//! A chain's `step(a, n, b)` is `a^(2^n)·b`.

use k256::elliptic_curve::bigint::U256;

/// The constant of edwards25519, `-121665 / 121666`.
pub(super) const EDWARDS_D: U256 =
    U256::from_be_hex("52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4dca135978a3");
pub(super) const TWICE_EDWARDS_D: U256 =
    U256::from_be_hex("2406d9dc56dffce7198e80f2eef3d13000e0149a8283b156ebd69b9426b2f159");
pub(super) const SQRT_MINUS_ONE: U256 =
    U256::from_be_hex("2b8324804fc1df0b2b4d00993dfbd7a72f431806ad2fe478c4ee1b274a0ea0b0");
pub(super) const LAMBDA: U256 =
    U256::from_be_hex("5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72");

/// Raises to `(p - 5) / 8 = 2^252 - 3`. The exponent of `ones_n` is `2^n - 1`.
#[inline(always)]
pub(super) fn raise_to_edwards_root<T: Copy>(base: T, step: impl Fn(T, u32, T) -> T) -> T {
    let ones_2 = step(base, 1, base);
    let ones_5 = step(step(ones_2, 2, ones_2), 1, base);
    let ones_10 = step(ones_5, 5, ones_5);
    let ones_20 = step(ones_10, 10, ones_10);
    let ones_50 = step(step(ones_20, 20, ones_20), 10, ones_10);
    let ones_100 = step(ones_50, 50, ones_50);
    let ones_250 = step(step(ones_100, 100, ones_100), 50, ones_50);
    step(ones_250, 2, base)
}

/// Raises to `(p - 3) / 4`, whose bits are 223 ones, a zero, 22 ones and `00001011`. The exponent of
/// `ones_n` is `2^n - 1`.
#[inline(always)]
pub(super) fn raise_to_koblitz_root<T: Copy>(base: T, step: impl Fn(T, u32, T) -> T) -> T {
    let ones_2 = step(base, 1, base);
    let ones_3 = step(ones_2, 1, base);
    let ones_9 = step(step(ones_3, 3, ones_3), 3, ones_3);
    let ones_11 = step(ones_9, 2, ones_2);
    let ones_22 = step(ones_11, 11, ones_11);
    let ones_44 = step(ones_22, 22, ones_22);
    let ones_88 = step(ones_44, 44, ones_44);
    let ones_220 = step(step(ones_88, 88, ones_88), 44, ones_44);
    let prefix = step(step(ones_220, 3, ones_3), 23, ones_22);
    step(step(prefix, 5, base), 3, ones_2)
}

/// Returns the digit of `value` at `position` in radix `2^bit_count`.
#[inline(always)]
pub(super) const fn extract_bits(value: &U256, position: usize, bit_count: u32) -> u64 {
    let (start, words) = (position * bit_count as usize, value.as_words());
    let next_word = if start < 192 { words[start / 64 + 1] } else { 0 };
    let window = (next_word as u128) << 64 | words[start / 64] as u128;
    (window >> (start % 64)) as u64 & ((1 << bit_count) - 1)
}
