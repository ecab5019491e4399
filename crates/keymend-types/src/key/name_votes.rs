//! I4: when a reader accepts a key as the one of a name.

use std::collections::BTreeSet;

use keymend_crypto::THRESHOLD;

use super::KeyDetails;
use crate::cluster::ClusterState;
use crate::{KeyId, NodeId};

/// The current incarnations that have vouched for each key with one name.
///
/// A key ID proves its name, but a name does not prove a key ID: fenced or retired nodes can certify
/// a key of their own for any name whose seed they would once have held.
///
/// A holder that knows a key only as lost has its record from a single peer. So a vote for an
/// unrecoverable key does not count for the same key with another status.
#[derive(Debug, Default)]
pub struct NameVotes(BTreeSet<(KeyId, bool, NodeId)>);

impl NameVotes {
    /// Counts the current signers of the verified `key`, and `sender`, whose current incarnation has
    /// returned it. Returns whether 3 of the key's holders in one active layout have now vouched.
    pub fn admit_key(
        &mut self,
        cluster: &ClusterState,
        key: &KeyDetails,
        sender: Option<NodeId>,
    ) -> bool {
        let (key_id, is_lost) = (key.record.key_id, key.is_unrecoverable());
        let signers = key.certificate.list_current_signers(&key.record.holders, cluster);
        self.0.extend(signers.chain(sender).map(|node_id| (key_id, is_lost, node_id)));
        cluster.get_active_layouts().any(|placement| {
            let holders = placement.select_holders(key_id.get_seed()).into_iter();
            holders.filter(|holder| self.0.contains(&(key_id, is_lost, *holder))).count()
                >= THRESHOLD
        })
    }
}
