//! T4: logs the signed audit checkpoints of cell peers, so that a query notices a restored log.

use std::collections::BTreeMap;
use std::time::Duration;

use keymend_crypto::identity::{PublicKey, Signature};
use serde::{Deserialize, Serialize};

use crate::encoding::hex_array;
use crate::message::Message;
use crate::{AuditEvent, Context, Instant, NodeId};

/// S6: a peer causes at most one event in this time.
const LOG_INTERVAL: Duration = Duration::from_secs(60);

/// A node's signature over the lines of its audit log. Only `audit query` verifies it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditCheckpoint {
    /// The sequence number of the checkpoint's line.
    pub sequence: u64,
    /// The hash of the line before it.
    #[serde(with = "hex_array")]
    pub previous_hash: [u8; 32],
    /// The signer's Unix time in milliseconds.
    pub time_ms: u64,
    /// The signer's incarnation key.
    #[serde(with = "hex_array")]
    pub public_key: PublicKey,
    /// Covers the other fields.
    #[serde(with = "hex_array")]
    pub signature: Signature,
}

#[derive(Default)]
pub(crate) struct AuditWitness {
    peers: BTreeMap<NodeId, PeerCheckpoints>,
}

#[derive(Default)]
struct PeerCheckpoints {
    unlogged: Option<Box<AuditCheckpoint>>,
    next_log_at: Instant,
}

/// Sends this node's `checkpoint` to the responsive cell peers.
pub(crate) fn announce_checkpoint(context: &mut Context, checkpoint: &AuditCheckpoint) {
    for peer in context.links.get_cell_peers().clone() {
        if context.is_responsive(peer) {
            context.send_message(peer, Message::AuditCheckpoint(checkpoint.clone().into()));
        }
    }
}

impl AuditWitness {
    /// Keeps the latest checkpoint of `sender` for [`Self::log_checkpoints`].
    pub(crate) fn receive_checkpoint(
        &mut self,
        context: &Context,
        sender: NodeId,
        checkpoint: Box<AuditCheckpoint>,
    ) {
        if context.links.get_cell_peers().contains(&sender) {
            self.peers.entry(sender).or_default().unlogged = Some(checkpoint);
        }
    }

    /// Logs the checkpoints that are due at `now`, or all for `None`.
    pub(crate) fn log_checkpoints(&mut self, context: &mut Context, now: Option<Instant>) {
        for (&node_id, peer) in &mut self.peers {
            let is_due = now.is_none_or(|now| now >= peer.next_log_at);
            if let Some(checkpoint) = peer.unlogged.take_if(|_| is_due) {
                peer.next_log_at = context.get_now() + LOG_INTERVAL;
                context.record_event(AuditEvent::PeerCheckpoint { node_id, checkpoint });
            }
        }
    }
}
