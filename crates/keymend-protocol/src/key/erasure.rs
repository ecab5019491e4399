//! T7: the proof that a correct holder has found the destruction of a key final.

use keymend_crypto::THRESHOLD;
use serde::{Deserialize, Serialize};

use super::Endorsement;
use crate::cluster::{ClusterState, LayoutId};
use crate::{KeyId, NodeId};

/// One approved destruction of a key. A cancellation and a new schedule give the next one another `sequence`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Destruction {
    /// The key.
    pub key_id: KeyId,
    /// The sequence number of the status record.
    pub sequence: u64,
}

impl Destruction {
    /// Returns the destruction of `key_id` that wins in `cluster`, whatever the time.
    pub fn find_winner(cluster: &ClusterState, key_id: &KeyId) -> Option<Self> {
        let sequence = cluster.get_key_statuses().get(key_id)?.sequence;
        cluster.is_key_destroyed(key_id, u64::MAX).then_some(Self { key_id: *key_id, sequence })
    }

    /// Returns whether this destruction wins in `cluster`.
    pub fn is_winner(&self, cluster: &ClusterState) -> bool {
        Self::find_winner(cluster, &self.key_id) == Some(*self)
    }

    /// Returns the bytes that a holder signs. The key ID covers the cluster ID.
    pub fn get_signed_message(&self) -> Vec<u8> {
        [b"keymend/7/erase\0".as_slice(), &self.key_id.0, &self.sequence.to_be_bytes()].concat()
    }
}

/// The votes of 3 holders for a destruction. It replaces a key's shares in the store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErasureCertificate {
    /// What the holders have signed.
    pub destruction: Destruction,
    /// A layout that places the key on all signers.
    pub layout: LayoutId,
    /// In ascending order of node ID.
    pub votes: [(NodeId, Endorsement); THRESHOLD],
}

impl ErasureCertificate {
    /// Returns whether the signers are distinct holders of the key in `layout`.
    pub fn has_valid_signers(&self, cluster: &ClusterState) -> bool {
        cluster.get_layout(self.layout).is_some_and(|placement| {
            let holders = placement.select_holders(self.destruction.key_id.get_seed());
            self.votes.is_sorted_by(|left, right| left.0 < right.0)
                && self.votes.iter().all(|(signer, _)| holders.contains(signer))
        })
    }
}
