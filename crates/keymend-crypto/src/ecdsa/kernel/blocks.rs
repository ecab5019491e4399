//! Vectors of AES blocks, in which each block has its own key.
//!
//! The `aes` crate encrypts under one key per call, and took 4 times as long for the small trees of a
//! VOLE. It remains the back end of other processors, and the tests compare all back ends.

use aes::{
    Aes128Enc,
    cipher::{Array, BlockCipherEncrypt, KeyInit},
};

/// A little-endian 128-bit value.
pub(super) type Block = [u8; 16];

/// Every operation acts on each block alone, in constant time.
pub(super) trait Blocks: Copy {
    const COUNT: usize;
    type Cipher;

    /// Reads the first [`Self::COUNT`] of `blocks`.
    fn load_blocks(blocks: &[Block]) -> Self;
    fn store_blocks(self, blocks: &mut [Block]);
    fn xor_bits(self, other: Self) -> Self;
    fn and_bits(self, other: Self) -> Self;
    /// Adds each 64-bit half, modulo `2^64`.
    fn add_halves(self, other: Self) -> Self;
    /// Shifts each 64-bit half right by 32 bits.
    fn shift_halves(self) -> Self;
    fn swap_halves(self) -> Self;
    /// Uses each block as an AES-128 key.
    fn create_cipher(self) -> Self::Cipher;
    fn encrypt_blocks<const N: usize>(cipher: &Self::Cipher, blocks: &mut [Self; N]);

    #[inline(always)]
    fn repeat_value(value: u128) -> Self {
        Self::load_blocks(&[value.to_le_bytes(); 4])
    }
}

/// A computation on any vector width. `run` and all that it calls must be `#[inline(always)]`.
pub(super) trait BlockKernel {
    fn run<B: Blocks>(self);
}

#[cfg(test)]
thread_local! {
    /// Lets a test skip this many of the back ends, from the widest on.
    pub(super) static SKIPPED_COUNT: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

/// Runs `kernel` on the widest vectors of this processor.
pub(super) fn run_kernel(kernel: impl BlockKernel) {
    #[cfg(target_arch = "x86_64")]
    let Err(kernel) = x86::run_kernel(kernel) else { return };
    kernel.run::<u128>();
}

impl Blocks for u128 {
    const COUNT: usize = 1;
    type Cipher = Aes128Enc;

    fn load_blocks(blocks: &[Block]) -> Self {
        Self::from_le_bytes(blocks[0])
    }

    fn store_blocks(self, blocks: &mut [Block]) {
        blocks[0] = self.to_le_bytes();
    }

    fn xor_bits(self, other: Self) -> Self {
        self ^ other
    }

    fn and_bits(self, other: Self) -> Self {
        self & other
    }

    fn add_halves(self, other: Self) -> Self {
        (self >> 64).wrapping_add(other >> 64) << 64 | Self::from(self.wrapping_add(other) as u64)
    }

    fn shift_halves(self) -> Self {
        self >> 32 & 0xffff_ffff_0000_0000_ffff_ffff
    }

    fn swap_halves(self) -> Self {
        self.rotate_left(64)
    }

    fn create_cipher(self) -> Aes128Enc {
        Aes128Enc::new(&self.to_le_bytes().into())
    }

    fn encrypt_blocks<const N: usize>(cipher: &Aes128Enc, blocks: &mut [Self; N]) {
        let mut bytes = blocks.map(Self::to_le_bytes);
        cipher.encrypt_blocks(Array::cast_slice_from_core_mut(&mut bytes));
        *blocks = bytes.map(Self::from_le_bytes);
    }
}

#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code)]
mod x86 {
    use std::arch::x86_64::*;

    use super::{Block, BlockKernel, Blocks};

    /// Returns `kernel` if the processor has no AES instructions.
    pub(super) fn run_kernel<K: BlockKernel>(kernel: K) -> Result<(), K> {
        let is_supported = [
            is_x86_feature_detected!("vaes") && is_x86_feature_detected!("avx512bw"),
            is_x86_feature_detected!("vaes") && is_x86_feature_detected!("avx2"),
            is_x86_feature_detected!("aes") && is_x86_feature_detected!("ssse3"),
        ];
        #[cfg(test)]
        let is_supported: [_; 3] =
            std::array::from_fn(|index| is_supported[index] && index >= super::SKIPPED_COUNT.get());
        // SAFETY: the processor has the features of the function that is called.
        unsafe {
            match is_supported {
                [true, ..] => run_512(kernel),
                [_, true, _] => run_256(kernel),
                [.., true] => run_128(kernel),
                _ => return Err(kernel),
            }
        }
        Ok(())
    }

    /// `$name` is private, and only `$run` passes it on. So its functions run only with `$features`.
    macro_rules! define_blocks {
        (
            $name:ident($vector:ty), $run:ident, $features:literal, $xor:ident, $and:ident, $add:ident,
            $shift_right:ident, $shift_bytes:ident, $shuffle:ident, $round:ident, $last_round:ident
        ) => {
            #[derive(Clone, Copy)]
            struct $name($vector);

            #[target_feature(enable = $features)]
            fn $run(kernel: impl BlockKernel) {
                kernel.run::<$name>();
            }

            #[allow(clippy::undocumented_unsafe_blocks, reason = "the macro's comment covers them")]
            impl Blocks for $name {
                const COUNT: usize = size_of::<$vector>() / size_of::<Block>();
                type Cipher = [$vector; 11];

                #[inline(always)]
                fn load_blocks(blocks: &[Block]) -> Self {
                    // SAFETY: the slice has the size of a vector, for which any bytes are valid.
                    Self(unsafe { blocks[..Self::COUNT].as_ptr().cast::<$vector>().read_unaligned() })
                }

                #[inline(always)]
                fn store_blocks(self, blocks: &mut [Block]) {
                    let pointer = blocks[..Self::COUNT].as_mut_ptr().cast::<$vector>();
                    // SAFETY: the slice has the size of a vector.
                    unsafe { pointer.write_unaligned(self.0) }
                }

                #[inline(always)]
                fn xor_bits(self, other: Self) -> Self {
                    Self(unsafe { $xor(self.0, other.0) })
                }

                #[inline(always)]
                fn and_bits(self, other: Self) -> Self {
                    Self(unsafe { $and(self.0, other.0) })
                }

                #[inline(always)]
                fn add_halves(self, other: Self) -> Self {
                    Self(unsafe { $add(self.0, other.0) })
                }

                #[inline(always)]
                fn shift_halves(self) -> Self {
                    Self(unsafe { $shift_right::<32>(self.0) })
                }

                #[inline(always)]
                fn swap_halves(self) -> Self {
                    let indexes = Self::repeat_value(0x0706_0504_0302_0100_0f0e_0d0c_0b0a_0908);
                    Self(unsafe { $shuffle(self.0, indexes.0) })
                }

                /// A last round of 4 equal words only substitutes their bytes and adds the round key.
                #[inline(always)]
                fn create_cipher(self) -> Self::Cipher {
                    const EACH_WORD: u128 = 1 << 96 | 1 << 64 | 1 << 32 | 1;
                    let rotation = Self::repeat_value(0x0c0f_0e0d * EACH_WORD).0;
                    let mut keys = [self.0; 11];
                    unroll!(round in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] {
                        let constant = [1, 2, 4, 8, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36][round];
                        let (key, constant) = (keys[round], Self::repeat_value(constant * EACH_WORD));
                        keys[round + 1] = unsafe {
                            let word = $last_round($shuffle(key, rotation), constant.0);
                            let sums = $xor(key, $shift_bytes::<4>(key));
                            $xor($xor(sums, $shift_bytes::<8>(sums)), word)
                        };
                    });
                    keys
                }

                #[inline(always)]
                fn encrypt_blocks<const N: usize>(keys: &Self::Cipher, blocks: &mut [Self; N]) {
                    unroll!(round in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10] {
                        for Self(block) in blocks.iter_mut() {
                            *block = unsafe {
                                match round {
                                    0 => $xor(*block, keys[round]),
                                    10 => $last_round(*block, keys[round]),
                                    _ => $round(*block, keys[round]),
                                }
                            };
                        }
                    });
                }
            }
        };
    }

    define_blocks! {
        Blocks128(__m128i), run_128, "aes,ssse3", _mm_xor_si128, _mm_and_si128, _mm_add_epi64,
        _mm_srli_epi64, _mm_bslli_si128, _mm_shuffle_epi8, _mm_aesenc_si128, _mm_aesenclast_si128
    }
    define_blocks! {
        Blocks256(__m256i), run_256, "vaes,avx2", _mm256_xor_si256, _mm256_and_si256, _mm256_add_epi64,
        _mm256_srli_epi64, _mm256_bslli_epi128, _mm256_shuffle_epi8, _mm256_aesenc_epi128,
        _mm256_aesenclast_epi128
    }
    define_blocks! {
        Blocks512(__m512i), run_512, "vaes,avx512bw", _mm512_xor_si512, _mm512_and_si512, _mm512_add_epi64,
        _mm512_srli_epi64, _mm512_bslli_epi128, _mm512_shuffle_epi8, _mm512_aesenc_epi128,
        _mm512_aesenclast_epi128
    }
}
