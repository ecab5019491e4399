//! T7: the votes and certificates that precede an erasure.

use keymend_protocol::erasure::ErasureMessage;
use keymend_protocol::key::KeyEntry;
use keymend_protocol::message::{Frame, Message};
use keymend_protocol::{KeyId, NodeId};

use super::{CheckResult, Checker, require};

impl Checker {
    /// An honest vote and 2 corrupt ones are a certificate, so the vote ends the key's protection.
    pub(super) fn check_erasure_votes(&mut self, sender: NodeId, frame: &Frame) -> CheckResult {
        let Message::Erasure(ErasureMessage::Votes(votes)) = &frame.message else { return Ok(()) };
        for key_id in votes.iter().map(|(destruction, _)| destruction.key_id) {
            require!(
                self.accept_destruction(sender, key_id),
                "T7",
                "node_id {sender} voted to erase key_id {key_id} although a holder had the cancellation"
            );
        }
        Ok(())
    }

    /// Returns whether a write that leaves the `new` entry is a permitted erasure.
    pub(super) fn accept_erasure(
        &mut self,
        node_id: NodeId,
        key_id: KeyId,
        new: &KeyEntry,
    ) -> bool {
        new.is_empty()
            && new.erasure_certificate.is_some()
            && self.accept_destruction(node_id, key_id)
    }
}
