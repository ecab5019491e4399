//! The security parameters. A change to any of them needs a new [`PROTOCOL_VERSION`].

/// The version of the parameters. Every hash of the protocol binds it.
pub const PROTOCOL_VERSION: u8 = 1;

/// The number of oblivious transfers (OTs) in one binary VOLE, `ξ`.
///
/// DKLs23 uses 416. Doerner and Roy require 454 for 80 bits of statistical security.
pub const OT_COUNT: usize = 512;

/// The number of base OTs per direction, which is the computational security level in bits.
pub(super) const BASE_OT_COUNT: usize = 128;

/// The number of VOLE inputs: the nonce share and the key share.
pub(super) const INPUT_COUNT: usize = 2;

/// The number of scalars per OT: the inputs and one mask.
pub(super) const PAD_WIDTH: usize = INPUT_COUNT + 1;

/// The number of bits in a digit of the base-16 VOLE, and in a block of its `Δ`.
pub(super) const DIGIT_BITS: usize = 4;

/// The number of values of a digit or block, and so of the leaves of its tree.
pub(super) const LEAF_COUNT: usize = 1 << DIGIT_BITS;

/// The number of digits in one base-16 VOLE. Their 448 bits give a statistical distance of `2^-97`.
pub(super) const DIGIT_COUNT: usize = 112;

/// The number of blocks of `Δ`.
pub(super) const BLOCK_COUNT: usize = BASE_OT_COUNT / DIGIT_BITS;
