//! Arithmetic on four 64-bit limbs modulo `2^256 - wrap`. This is the only `unsafe` code of the back end.
//!
//! Every operand and result is any integer below `2^256`, so no caller tracks a bound. Each function
//! replaces a carry out of the top limb with `wrap`, which must be below `2^34`. None has a branch.
//!
//! The instructions need the features that [`is_supported`] tests, and raise `SIGILL` without them.

#![allow(unsafe_code)]

use std::arch::asm;
use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};

/// Least significant first.
pub(super) type Limbs = [u64; 4];

/// Returns whether the processor can run this back end.
#[inline]
pub(crate) fn is_supported() -> bool {
    is_x86_feature_detected!("adx") && is_x86_feature_detected!("bmi2")
}

/// Adds `rdx` times the 4 limbs at `{left}` to `$a` to `$d`, and sets `$e` to the excess.
macro_rules! add_row {
    ($a:literal $b:literal $c:literal $d:literal $e:literal) => {
        concat!(
            concat!("xor {", $e, ":e}, {", $e, ":e}\n"),
            "mulx {high}, {low}, [{left}]\n",
            concat!("adox {", $a, "}, {low}\n", "adcx {", $b, "}, {high}\n"),
            "mulx {high}, {low}, [{left} + 8]\n",
            concat!("adox {", $b, "}, {low}\n", "adcx {", $c, "}, {high}\n"),
            "mulx {high}, {low}, [{left} + 16]\n",
            concat!("adox {", $c, "}, {low}\n", "adcx {", $d, "}, {high}\n"),
            "mulx {high}, {low}, [{left} + 24]\n",
            concat!("adox {", $d, "}, {low}\n", "adcx {high}, {", $e, "}\n"),
            concat!("adox {", $e, "}, {high}\n"),
        )
    };
}

/// Sets `r0` to `r4` to `rdx` times the 4 limbs at `{left}`.
macro_rules! set_row {
    () => {
        concat!(
            "mulx {r1}, {r0}, [{left}]\n",
            "mulx {r2}, {low}, [{left} + 8]\n add {r1}, {low}\n",
            "mulx {r3}, {low}, [{left} + 16]\n adc {r2}, {low}\n",
            "mulx {r4}, {low}, [{left} + 24]\n adc {r3}, {low}\n",
            "adc {r4}, 0\n",
        )
    };
}

/// Adds `wrap` times `r4` to `r7` to `r0` to `r3`. The excess in `r4` is at most `wrap`.
macro_rules! fold_upper_half {
    () => {
        concat!(
            "mov rdx, {wrap}\n xor {left:e}, {left:e}\n",
            "mulx {high}, {low}, {r4}\n adox {r0}, {low}\n adcx {r1}, {high}\n",
            "mulx {high}, {low}, {r5}\n adox {r1}, {low}\n adcx {r2}, {high}\n",
            "mulx {high}, {low}, {r6}\n adox {r2}, {low}\n adcx {r3}, {high}\n",
            "mulx {r4}, {low}, {r7}\n adox {r3}, {low}\n adcx {r4}, {left}\n",
            "adox {r4}, {left}\n",
        )
    };
}

/// Adds `r4` times `rdx`, which is `wrap`. That product is below `2^98`, and so is the sum after a
/// carry. The second `wrap` therefore changes only the 2 low limbs.
macro_rules! fold_excess {
    () => {
        concat!(
            "mulx {high}, {low}, {r4}\n",
            "add {r0}, {low}\n adc {r1}, {high}\n adc {r2}, 0\n adc {r3}, 0\n",
            "sbb {low}, {low}\n and {low}, rdx\n add {r0}, {low}\n adc {r1}, 0\n",
        )
    };
}

#[inline(always)]
pub(super) fn multiply_limbs<const WRAP: u64>(left: &Limbs, right: &Limbs) -> Limbs {
    let (r0, r1, r2, r3);
    // SAFETY: the code reads 32 bytes at each reference, and changes only the declared registers.
    unsafe {
        asm!(
            "mov rdx, [{right}]", set_row!(),
            "mov rdx, [{right} + 8]", add_row!("r1" "r2" "r3" "r4" "r5"),
            "mov rdx, [{right} + 16]", add_row!("r2" "r3" "r4" "r5" "r6"),
            "mov rdx, [{right} + 24]", add_row!("r3" "r4" "r5" "r6" "r7"),
            fold_upper_half!(),
            fold_excess!(),
            wrap = const WRAP, left = inout(reg) left => _, right = in(reg) right,
            r0 = out(reg) r0, r1 = out(reg) r1, r2 = out(reg) r2, r3 = out(reg) r3,
            r4 = out(reg) _, r5 = out(reg) _, r6 = out(reg) _, r7 = out(reg) _,
            low = out(reg) _, high = out(reg) _, out("rdx") _,
            options(pure, readonly, nostack),
        );
    }
    [r0, r1, r2, r3]
}

#[inline(always)]
pub(super) fn square_limbs<const WRAP: u64>(value: &Limbs) -> Limbs {
    let (r0, r1, r2, r3);
    // SAFETY: the code reads 32 bytes at the reference, and changes only the declared registers.
    unsafe {
        asm!(
            // `r1` to `r6` become the sum of the 6 products of different limbs.
            "mov rdx, [{left}]",
            "mulx {r2}, {r1}, [{left} + 8]",
            "mulx {r3}, {low}, [{left} + 16]", "add {r2}, {low}",
            "mulx {r4}, {low}, [{left} + 24]", "adc {r3}, {low}",
            "mov rdx, [{left} + 24]",
            "mulx {r5}, {low}, [{left} + 8]", "adc {r4}, {low}",
            "mulx {r6}, {low}, [{left} + 16]", "adc {r5}, {low}", "adc {r6}, 0",
            "mov rdx, [{left} + 8]",
            "mulx {high}, {low}, [{left} + 16]",
            "add {r3}, {low}", "adc {r4}, {high}", "adc {r5}, 0", "adc {r6}, 0",
            // One carry chain doubles that sum, and the other adds the squares of the limbs.
            "xor {r7:e}, {r7:e}",
            "mov rdx, [{left}]", "mulx {high}, {r0}, rdx",
            "adcx {r1}, {r1}", "adox {r1}, {high}",
            "mov rdx, [{left} + 8]", "mulx {high}, {low}, rdx",
            "adcx {r2}, {r2}", "adox {r2}, {low}", "adcx {r3}, {r3}", "adox {r3}, {high}",
            "mov rdx, [{left} + 16]", "mulx {high}, {low}, rdx",
            "adcx {r4}, {r4}", "adox {r4}, {low}", "adcx {r5}, {r5}", "adox {r5}, {high}",
            "mov rdx, [{left} + 24]", "mulx {high}, {low}, rdx",
            "adcx {r6}, {r6}", "adox {r6}, {low}", "adcx {r7}, {r7}", "adox {r7}, {high}",
            fold_upper_half!(),
            fold_excess!(),
            wrap = const WRAP, left = inout(reg) value => _,
            r0 = out(reg) r0, r1 = out(reg) r1, r2 = out(reg) r2, r3 = out(reg) r3,
            r4 = out(reg) _, r5 = out(reg) _, r6 = out(reg) _, r7 = out(reg) _,
            low = out(reg) _, high = out(reg) _, out("rdx") _,
            options(pure, readonly, nostack),
        );
    }
    [r0, r1, r2, r3]
}

#[inline(always)]
pub(super) fn scale_limbs<const WRAP: u64>(value: &Limbs, factor: u64) -> Limbs {
    let (r0, r1, r2, r3);
    // SAFETY: the code reads 32 bytes at the reference, and changes only the declared registers.
    unsafe {
        asm!(
            set_row!(),
            "mov rdx, {wrap}",
            fold_excess!(),
            wrap = const WRAP, left = in(reg) value,
            r0 = out(reg) r0, r1 = out(reg) r1, r2 = out(reg) r2, r3 = out(reg) r3,
            r4 = out(reg) _, low = out(reg) _, high = out(reg) _, inout("rdx") factor => _,
            options(pure, readonly, nostack),
        );
    }
    [r0, r1, r2, r3]
}

/// Defines an addition or a subtraction. After a second carry the value is within `wrap` of the end
/// of the range that it has wrapped to, so the last step cannot carry.
macro_rules! define_sum {
    ($name:ident, $first:literal, $next:literal) => {
        #[inline(always)]
        pub(super) fn $name<const WRAP: u64>(left: &Limbs, right: &Limbs) -> Limbs {
            let [mut r0, mut r1, mut r2, mut r3] = *left;
            // SAFETY: the code accesses only the declared registers.
            unsafe {
                asm!(
                    concat!($first, " {r0}, {s0}"), concat!($next, " {r1}, {s1}"),
                    concat!($next, " {r2}, {s2}"), concat!($next, " {r3}, {s3}"),
                    "sbb {s0}, {s0}", "and {s0}, {wrap}",
                    concat!($first, " {r0}, {s0}"), concat!($next, " {r1}, 0"),
                    concat!($next, " {r2}, 0"), concat!($next, " {r3}, 0"),
                    "sbb {s0}, {s0}", "and {s0}, {wrap}",
                    concat!($first, " {r0}, {s0}"),
                    r0 = inout(reg) r0, r1 = inout(reg) r1, r2 = inout(reg) r2, r3 = inout(reg) r3,
                    s0 = inout(reg) right[0] => _, s1 = in(reg) right[1], s2 = in(reg) right[2],
                    s3 = in(reg) right[3], wrap = in(reg) WRAP,
                    options(pure, nomem, nostack),
                );
            }
            [r0, r1, r2, r3]
        }
    };
}

define_sum!(add_limbs, "add", "adc");
define_sum!(subtract_limbs, "sub", "sbb");

/// Starts to load `value` into the cache.
#[inline(always)]
pub(super) fn prefetch_value<T>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    for offset in (0..size_of::<T>()).step_by(64).chain([size_of::<T>() - 1]) {
        // SAFETY: a prefetch cannot fault.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(start.wrapping_add(offset)) }
    }
}
