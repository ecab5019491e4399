//! T4: logs the signed audit checkpoints of cell peers, so that a query notices a restored log.

use std::collections::BTreeMap;
use std::time::Duration;

use keymend_crypto::identity::{PublicKey, Signature};
use serde::{Deserialize, Serialize};

use crate::encoding::hex_array;
use crate::message::Message;
use crate::{AuditEvent, BootId, Context, Instant, NodeId};

/// S6: one process of a peer causes one event in this time, and one when it has ended.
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
    /// This node's latest checkpoint, and the peers to which it has yet to be sent.
    unannounced: Option<(AuditCheckpoint, Vec<NodeId>)>,
}

#[derive(Default)]
struct PeerCheckpoints {
    unlogged: Option<Box<AuditCheckpoint>>,
    boot_id: Option<BootId>,
    next_log_at: Instant,
}

impl AuditWitness {
    /// Sends this node's `checkpoint` to the cell peers. One that is not responsive gets it later.
    pub(crate) fn announce_checkpoint(
        &mut self,
        context: &mut Context,
        checkpoint: &AuditCheckpoint,
    ) {
        self.unannounced =
            Some((checkpoint.clone(), context.links.get_cell_peers().iter().copied().collect()));
        self.send_checkpoint(context);
    }

    fn send_checkpoint(&mut self, context: &mut Context) {
        let Some((checkpoint, peers)) = &mut self.unannounced else { return };
        peers.retain(|peer| {
            let is_responsive = context.is_responsive(*peer);
            if is_responsive {
                context.send_message(*peer, Message::AuditCheckpoint(checkpoint.clone().into()));
            }
            !is_responsive
        });
    }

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

    /// Logs the latest checkpoint of `node_id` if `boot_id` is that of a new process. The log may have
    /// been restored since, so no later checkpoint stands for it.
    pub(crate) fn handle_peer_connected(
        &mut self,
        context: &mut Context,
        node_id: NodeId,
        boot_id: BootId,
    ) {
        let peer = self.peers.entry(node_id).or_default();
        if peer.boot_id.replace(boot_id) != Some(boot_id) {
            peer.log_checkpoint(context, node_id);
        }
    }

    /// Logs the checkpoints that are due at `now`, or all for `None`. Also sends the delayed own one.
    pub(crate) fn log_checkpoints(&mut self, context: &mut Context, now: Option<Instant>) {
        self.send_checkpoint(context);
        for (&node_id, peer) in &mut self.peers {
            if now.is_none_or(|now| now >= peer.next_log_at) {
                peer.log_checkpoint(context, node_id);
            }
        }
    }
}

impl PeerCheckpoints {
    fn log_checkpoint(&mut self, context: &mut Context, node_id: NodeId) {
        if let Some(checkpoint) = self.unlogged.take() {
            self.next_log_at = context.get_now() + LOG_INTERVAL;
            context.record_event(AuditEvent::PeerCheckpoint { node_id, checkpoint });
        }
    }
}
