//! The long-term state that two nodes share.

use std::{
    fmt,
    sync::{
        Arc, Mutex, PoisonError,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use bytes::Bytes;
use k256::Scalar;
use rand_core::CryptoRng;
use serde::{Deserialize, Serialize};

use super::{
    VoleKind,
    block_extension::{ReceiverLeaves, SenderLeaves},
    error::Rejection,
    extension::{ReceiverOutput, ReceiverSeeds, SenderOutput, SenderSeeds},
    hash::{Digest, hash_to_scalar},
    kernel::{SecretBuffer, Word},
};
use crate::SecretScalar;

/// The OT seeds for both directions and the zero-sharing seed of one pair of nodes.
///
/// It serves every key and any number of concurrent attempts.
///
/// S1: it cannot be cloned or serialized, so a restart cannot restore a destroyed setup.
pub struct PairSetup {
    id: SetupId,
    kind: VoleKind,
    /// The number of the next VOLE in which this node is the sender.
    next_vole_number: AtomicU64,
    /// `None` once the setup is destroyed. No computation holds this lock, so that no round waits for a
    /// refill on a thread of low priority.
    secrets: Mutex<Option<Arc<PairSecrets>>>,
    /// S3: serializes check 1.
    check_lock: Mutex<()>,
    /// Lets [`Self::is_destroyed`] answer without a lock.
    is_destroyed: AtomicBool,
}

/// The hash of a setup's transcript. It is equal on both nodes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SetupId(#[serde(with = "serde_bytes")] pub [u8; 32]);

pub(super) struct PairSecrets {
    pub seeds: ExtensionSeeds,
    pub zero_seed: SecretBuffer<[u8; 32]>,
}

/// This node's seeds as the sender and as the receiver of an OT extension.
pub(super) enum ExtensionSeeds {
    Binary(SenderSeeds, ReceiverSeeds),
    Base16(SenderLeaves, ReceiverLeaves),
}

impl ExtensionSeeds {
    pub(super) const fn get_kind(&self) -> VoleKind {
        match self {
            Self::Binary(..) => VoleKind::Binary,
            Self::Base16(..) => VoleKind::Base16,
        }
    }
}

impl PairSetup {
    pub(super) fn new(id: SetupId, secrets: PairSecrets) -> Self {
        Self {
            id,
            kind: secrets.seeds.get_kind(),
            next_vole_number: AtomicU64::new(0),
            secrets: Mutex::new(Some(Arc::new(secrets))),
            check_lock: Mutex::new(()),
            is_destroyed: AtomicBool::new(false),
        }
    }

    /// Returns the identifier, which the signers compare in round 1.
    pub const fn get_id(&self) -> SetupId {
        self.id
    }

    /// Returns the construction on which the two nodes agreed.
    pub const fn get_kind(&self) -> VoleKind {
        self.kind
    }

    /// Returns whether a failed check or [`Self::destroy`] has erased the secrets.
    pub fn is_destroyed(&self) -> bool {
        self.is_destroyed.load(Ordering::SeqCst)
    }

    /// Erases the secrets, once the running computations end. Every later step that uses this setup fails, in running attempts too.
    pub fn destroy(&self) {
        self.is_destroyed.store(true, Ordering::SeqCst);
        *self.secrets.lock().unwrap_or_else(PoisonError::into_inner) = None;
    }

    /// Returns copies of the zero-sharing seed and of the first 32 bytes of the receiver's OT seeds,
    /// as they are in memory, for the leak checks.
    pub fn expose_seeds(&self) -> Vec<SecretScalar> {
        let Some(secrets) = self.find_secrets() else { return Vec::new() };
        let words: &[Word] = match &secrets.seeds {
            ExtensionSeeds::Binary(_, seeds) => &seeds.0[0][0],
            ExtensionSeeds::Base16(_, leaves) => &leaves.seeds[0],
        };
        let seeds = words.as_flattened().first_chunk().into_iter().chain([&**secrets.zero_seed]);
        seeds.map(SecretScalar::copy_from).collect()
    }

    /// Starts an extension as the receiver. Returns `None` if the setup is destroyed.
    pub(super) fn create_request(
        &self,
        rng: &mut impl CryptoRng,
    ) -> Option<(ReceiverOutput, Bytes)> {
        Some(match &self.find_secrets()?.seeds {
            ExtensionSeeds::Binary(_, seeds) => seeds.create_request(&self.id.0, rng),
            ExtensionSeeds::Base16(_, leaves) => leaves.create_request(&self.id.0, rng),
        })
    }

    /// Runs check 1 as the extension sender. Returns `None` if the setup is destroyed.
    pub(super) fn accept_request(&self, request: &[u8]) -> Option<Result<SenderOutput, Rejection>> {
        // S3: each outcome of check 1 can reveal bits of Δ. The lock covers the check and the
        // destruction, so no request is examined after the first failure, or after a panic.
        let _guard = self.check_lock.lock().inspect_err(|_| self.destroy()).ok()?;
        let result = match &self.find_secrets()?.seeds {
            ExtensionSeeds::Binary(seeds, _) => seeds.accept_request(&self.id.0, request),
            ExtensionSeeds::Base16(leaves, _) => leaves.accept_request(&self.id.0, request),
        };
        if matches!(result, Err(Rejection::Inconsistent)) {
            self.destroy();
        }
        Some(result)
    }

    pub(super) fn allocate_vole_number(&self) -> u64 {
        self.next_vole_number.fetch_add(1, Ordering::SeqCst)
    }

    /// Returns the pair's term of the zero sharing, or `None` if the setup is destroyed.
    pub(super) fn derive_zero_term(&self, session: &Digest) -> Option<Scalar> {
        Some(hash_to_scalar("zero", &[&**self.find_secrets()?.zero_seed, session]))
    }

    fn find_secrets(&self) -> Option<Arc<PairSecrets>> {
        self.secrets.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }
}

impl fmt::Debug for PairSetup {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("PairSetup")
            .field("id", &self.id)
            .field("is_destroyed", &self.is_destroyed())
            .finish_non_exhaustive()
    }
}

impl fmt::Debug for SetupId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SetupId({})", const_hex::encode(self.0))
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    /// S3: the failure itself destroys the setup. If the caller did, another thread could have a
    /// request examined in between.
    #[test]
    fn failed_check_1_erases_the_secrets_before_it_returns() {
        // The sender's seeds are unrelated to the receiver's, so every request is inconsistent.
        let secrets = PairSecrets {
            seeds: ExtensionSeeds::Binary(
                SenderSeeds::from_fn(&[1; 16], |_| [2; 16]),
                ReceiverSeeds::from_fn(|_, choice| [choice; 16]),
            ),
            zero_seed: SecretBuffer::default(),
        };
        let setup = PairSetup::new(SetupId([0; 32]), secrets);
        let (_, request) =
            setup.create_request(&mut rand_chacha::ChaCha20Rng::seed_from_u64(1)).unwrap();
        assert!(matches!(setup.accept_request(&request), Some(Err(Rejection::Inconsistent))));
        assert!(setup.is_destroyed() && setup.find_secrets().is_none());
        assert!(setup.accept_request(&request).is_none());
    }

    /// R9: the thread that runs check 1 can have a low priority, and wait for a core.
    #[test]
    fn running_check_1_blocks_no_other_use_of_the_setup() {
        let rng = &mut rand_chacha::ChaCha20Rng::seed_from_u64(1);
        let [setup, _] = crate::ecdsa::test_support::DealtPair::new(VoleKind::Base16, rng).0;
        let _guard = setup.check_lock.lock().unwrap();
        assert!(setup.create_request(rng).is_some() && setup.derive_zero_term(&[0; 32]).is_some());
        setup.destroy();
        assert!(setup.create_request(rng).is_none());
    }
}
