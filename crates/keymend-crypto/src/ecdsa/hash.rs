//! Domain-separated hashing, scalar conversions and sampling.

use k256::{FieldBytes, Scalar, elliptic_curve::ops::Reduce};
use rand_core::CryptoRng;
use zeroize::Zeroizing;

use super::{kernel::SecretArray, parameters::PROTOCOL_VERSION};

/// A 256-bit hash value.
pub(super) type Digest = [u8; 32];

/// The BLAKE3 key that separates this protocol, in this version, from every other use of BLAKE3.
const DOMAIN_KEY: [u8; 32] = {
    let mut key = *b"keymend ecdsa dkls23 version:  ?";
    key[31] = PROTOCOL_VERSION;
    key
};

/// The size of the longest input of [`hash_parts`], rounded up.
const MAX_INPUT_SIZE: usize = 256;

/// The size of 4 BLAKE3 chunks.
const GROUP_SIZE: usize = 4096;

/// The size of the longest buffer that [`hash_buffer`] pads, with its padding.
const MAX_PADDED_SIZE: usize = 16 * 1024;

/// Hashes `label` and a few fixed-size `parts`, each prefixed with its length.
///
/// Creating and zeroizing a `blake3::Hasher` would cost more than hashing so short an input.
pub(super) fn hash_parts(label: &str, parts: &[&[u8]]) -> Digest {
    hash_sequence(label, parts.iter().copied())
}

fn hash_sequence<'a>(label: &'a str, parts: impl Iterator<Item = &'a [u8]>) -> Digest {
    let (mut input, mut length) = (SecretArray::<[u8; MAX_INPUT_SIZE]>::ZERO, 0);
    for part in [label.as_bytes()].into_iter().chain(parts) {
        input[length] = part.len() as u8;
        input[length + 1..][..part.len()].copy_from_slice(part);
        length += 1 + part.len();
    }
    blake3::keyed_hash(&DOMAIN_KEY, &input[..length]).into()
}

/// Hashes `label` and `parts` to a 128-bit seed.
pub(super) fn hash_to_seed(label: &str, parts: &[&[u8]]) -> [u8; 16] {
    Zeroizing::new(hash_parts(label, parts)).as_chunks().0[0]
}

/// Hashes a large `buffer` under a key derived from `label`, `parts` and its length.
///
/// A prefix would misalign the buffer with BLAKE3's chunks. Those are hashed in parallel only in
/// groups of 4 or more, so zeros that complete the last group save time.
pub(super) fn hash_buffer(label: &str, parts: &[&[u8]], buffer: &[u8]) -> Digest {
    let length = (buffer.len() as u32).to_le_bytes();
    let key = hash_sequence(label, parts.iter().copied().chain([&length[..]]));
    match buffer.len().next_multiple_of(GROUP_SIZE) {
        padded_length if padded_length == buffer.len() => blake3::keyed_hash(&key, buffer).into(),
        GROUP_SIZE => hash_padded::<GROUP_SIZE>(&key, buffer),
        _ => hash_padded::<MAX_PADDED_SIZE>(&key, buffer),
    }
}

/// It is never inlined, so that a short `buffer` does not cost the stack probes of a long one.
#[inline(never)]
fn hash_padded<const CAPACITY: usize>(key: &Digest, buffer: &[u8]) -> Digest {
    let mut padded = SecretArray::<[u8; CAPACITY]>::ZERO;
    padded[..buffer.len()].copy_from_slice(buffer);
    blake3::keyed_hash(key, &padded[..buffer.len().next_multiple_of(GROUP_SIZE)]).into()
}

/// Hashes `label` and `parts` to a scalar.
pub(super) fn hash_to_scalar(label: &str, parts: &[&[u8]]) -> Scalar {
    reduce_bytes(&Zeroizing::new(hash_parts(label, parts)))
}

/// Reduces a big-endian integer modulo the group order. The bias is below 2^-127.
pub(super) fn reduce_bytes(bytes: &[u8; 32]) -> Scalar {
    Scalar::reduce(&FieldBytes::from(*bytes))
}

/// Decodes a big-endian scalar. Returns `None` if it is not less than the group order.
pub(super) fn decode_scalar(bytes: &[u8; 32]) -> Option<Scalar> {
    crate::group::Scalar::decode_bytes(bytes).ok()
}

/// Samples `N` uniform bytes.
pub(super) fn sample_bytes<const N: usize>(rng: &mut impl CryptoRng) -> [u8; N] {
    let mut bytes = [0; N];
    rng.fill_bytes(&mut bytes);
    bytes
}

/// Samples a scalar.
pub(super) fn sample_scalar(rng: &mut impl CryptoRng) -> Scalar {
    reduce_bytes(&Zeroizing::new(sample_bytes(rng)))
}
