//! The signatures that a node has recently verified or made.

use keymend_crypto::identity::{PublicKey, Signature};
use parking_lot::Mutex;

use crate::encoding::hash_parts;

/// Exceeds the interleaved batches, and the endorsements that wait for their certificate.
const SLOT_COUNT: usize = 2048;

/// A direct-mapped cache of valid signatures. A miss costs only a verification.
#[derive(Debug)]
pub(crate) struct SignatureCache(Mutex<Vec<[u8; 32]>>);

/// A signature, with everything on which its validity depends.
#[derive(Clone, Copy)]
pub(crate) struct SignedMessage<'a>(
    pub(crate) PublicKey,
    pub(crate) &'a [u8],
    pub(crate) Signature,
);

impl Default for SignatureCache {
    fn default() -> Self {
        Self(vec![[0; 32]; SLOT_COUNT].into())
    }
}

impl SignatureCache {
    pub(crate) fn has_signature(&self, signed: SignedMessage) -> bool {
        let (slot, digest) = signed.compute_entry();
        self.0.lock()[slot] == digest
    }

    /// The caller must know that `signed` is valid.
    pub(crate) fn insert_signature(&self, signed: SignedMessage) {
        let (slot, digest) = signed.compute_entry();
        self.0.lock()[slot] = digest;
    }

    /// Returns whether `signed` is valid. It calls `verify` unless the signature is cached.
    ///
    /// A signature that other requests do not share, by `is_shared`, bypasses the cache.
    pub(crate) fn check_signature(
        &self,
        signed: SignedMessage,
        is_shared: bool,
        verify: impl FnOnce() -> keymend_crypto::Result<()>,
    ) -> bool {
        if !is_shared {
            return verify().is_ok();
        }
        self.has_signature(signed) || verify().inspect(|()| self.insert_signature(signed)).is_ok()
    }
}

impl SignedMessage<'_> {
    fn compute_entry(self) -> (usize, [u8; 32]) {
        let Self(public_key, message, signature) = self;
        let digest: [u8; 32] =
            hash_parts("keymend/4/signature-cache", &[&public_key.0, &signature.0, message]);
        (usize::from(u16::from_be_bytes([digest[0], digest[1]])) % SLOT_COUNT, digest)
    }
}

#[cfg(test)]
mod tests {
    use keymend_crypto::Error::InvalidSignature;

    use super::*;

    /// T4
    #[test]
    fn accepts_only_the_same_key_message_and_signature_after_a_verification() {
        let (cache, key, signature) =
            (SignatureCache::default(), PublicKey([1; 32]), Signature([2; 64]));
        let is_cached = |signed| cache.check_signature(signed, true, || Err(InvalidSignature));
        let valid = SignedMessage(key, b"message", signature);
        assert!(!is_cached(valid) && !cache.has_signature(valid));
        assert!(cache.check_signature(valid, true, || Ok(())) && is_cached(valid));
        assert!(!is_cached(SignedMessage(PublicKey([3; 32]), b"message", signature)));
        assert!(!is_cached(SignedMessage(key, b"other", signature)));
        assert!(!is_cached(SignedMessage(key, b"message", Signature([3; 64]))));
    }
}
