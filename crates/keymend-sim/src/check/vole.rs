//! S10: how often a signer uses a VOLE.

use std::collections::BTreeSet;

use keymend_crypto::PointBytes;
use keymend_crypto::ecdsa::SetupId;
use keymend_protocol::NodeId;
use keymend_protocol::message::{Frame, Message};
use keymend_protocol::sign::SignMessage;

use super::{CheckResult, require};

/// The VOLEs that the honest nodes have used.
#[derive(Default)]
pub(super) struct VoleHistory {
    /// The receiver, the setup and the number of each VOLE that a round 1 named.
    receiver_halves: BTreeSet<(NodeId, SetupId, u64)>,
    /// The first output of each sender's half, times the generator.
    sender_halves: BTreeSet<PointBytes>,
}

impl VoleHistory {
    /// Checks a frame of an honest `sender`.
    pub(super) fn check_frame(&mut self, sender: NodeId, frame: &Frame) -> CheckResult {
        let is_new = match &frame.message {
            Message::Sign(
                SignMessage::EcdsaStart { round1: Some(message), .. }
                | SignMessage::EcdsaRound1 { message, .. },
            ) => self.receiver_halves.insert((sender, message.setup_id, message.vole_number)),
            Message::Sign(SignMessage::EcdsaRound2 { message, .. }) => {
                self.sender_halves.insert(message.output_points[0])
            }
            _ => true,
        };
        require!(is_new, "S10", "node_id {sender} used its half of a VOLE twice");
        Ok(())
    }
}
