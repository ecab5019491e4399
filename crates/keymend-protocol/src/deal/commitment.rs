//! V6: the commitment round of a creation.
//!
//! A dealer that sees the other dealings before it selects its own can make the key one for which
//! it already has an ECDSA signature. So each dealer first sends a hash of its dealing.
//!
//! In an import, each recipient sends a fresh nonce instead, on which the new version then depends.
//! Without it, replayed outside dealings would give a dropped version again, and break L2.

use std::collections::BTreeMap;

use keymend_crypto::dealing::{Dealing, PublicDealing};
use keymend_crypto::{HOLDER_COUNT, ShareIndex};

use crate::cluster::Holders;
use crate::encoding::hash_value;
use crate::{DealingId, NodeId};

/// A dealer's commitment to its [`PublicDealing`].
pub type DealingHash = [u8; 32];

/// Messages can precede the plan that names the dealers, so their senders need a limit.
pub(super) const MAX_SENDER_COUNT: usize = 4 * HOLDER_COUNT;

/// Hashes the dealing of `dealer`. Its random commitments make the hash hiding.
pub fn compute_dealing_hash(
    dealing_id: DealingId,
    dealer: ShareIndex,
    public: &PublicDealing,
) -> DealingHash {
    hash_value("keymend/2/dealing-hash", &(dealing_id, dealer, public))
}

/// One holder's state in the round.
///
/// The hashes and the unrevealed dealing are dropped together. A repeated plan therefore yields a
/// new dealing, and never pairs a revealed one with other hashes.
#[derive(Default)]
pub(super) struct CommitmentRound {
    hashes: BTreeMap<NodeId, DealingHash>,
    unrevealed: Option<Dealing>,
}

impl CommitmentRound {
    /// Keeps the first hash of `dealer`.
    pub(super) fn insert_hash(&mut self, dealer: NodeId, hash: DealingHash) {
        if self.hashes.len() < MAX_SENDER_COUNT {
            self.hashes.entry(dealer).or_insert(hash);
        }
    }

    pub(super) fn has_hash(&self, dealer: NodeId) -> bool {
        self.hashes.contains_key(&dealer)
    }

    /// Stores the dealing of this node, `own_id`, whose hash is `hash`. An import has no dealing.
    pub(super) fn set_own_dealing(
        &mut self,
        own_id: NodeId,
        hash: DealingHash,
        dealing: Option<Dealing>,
    ) {
        self.hashes.insert(own_id, hash);
        self.unrevealed = dealing;
    }

    /// Returns the hash of `dealing_id` and the nonces of an import, once all `recipients` have one.
    pub(super) fn compute_salt(
        &self,
        dealing_id: DealingId,
        recipients: &Holders,
    ) -> Option<[u8; 32]> {
        let nonces: Option<Vec<_>> =
            recipients.iter().map(|node_id| self.hashes.get(node_id)).collect();
        Some(hash_value("keymend/4/import-salt", &(dealing_id, nonces?)))
    }

    /// Returns this node's dealing, once, when the hashes of all `dealers` are fixed.
    pub(super) fn take_revealable_dealing(&mut self, dealers: &Holders) -> Option<Dealing> {
        self.unrevealed.take_if(|_| dealers.iter().all(|dealer| self.hashes.contains_key(dealer)))
    }

    /// Returns a dealer whose dealing differs from its hash. `dealings` are in index order.
    pub(super) fn find_mismatch<'a>(
        &self,
        dealing_id: DealingId,
        dealers: &Holders,
        dealings: impl IntoIterator<Item = &'a PublicDealing>,
    ) -> Option<NodeId> {
        let mut revealed = dealers.iter().zip(ShareIndex::ALL).zip(dealings);
        revealed.find_map(|((dealer, index), public)| {
            let hash = compute_dealing_hash(dealing_id, index, public);
            (self.hashes.get(dealer) != Some(&hash)).then_some(*dealer)
        })
    }
}
