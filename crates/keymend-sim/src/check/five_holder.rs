//! S8: where triple seeds travel, and how often a holder uses a context.

use std::collections::{BTreeMap, BTreeSet};

use keymend_protocol::NodeId;
use keymend_protocol::message::{Frame, Message};
use keymend_protocol::sign::SignMessage;
use keymend_protocol::sign::five_holder::{DeliveredSeed, FiveHolderMessage};

use super::{CheckResult, Checker, require};
use crate::{MachineId, RareState};

/// What the honest nodes have sent.
#[derive(Default)]
pub(super) struct FiveHolderHistory {
    /// Each seed, with the machine of each member that it was sent to.
    pub(super) seeds: BTreeMap<[u8; 32], BTreeMap<NodeId, MachineId>>,
    /// The context of each nonce point, with its sender and its recipient.
    contexts: BTreeSet<([u8; 32], NodeId, NodeId, bool)>,
}

impl Checker {
    /// Checks a frame of an honest `sender`.
    pub(super) fn check_five_holder_frame(
        &mut self,
        sender: NodeId,
        (recipient, machine_id): (NodeId, MachineId),
        frame: &Frame,
    ) -> CheckResult {
        let history = &mut self.five_holder;
        for DeliveredSeed { members, seed, .. } in list_triple_seeds(frame) {
            let machines = history.seeds.entry(*seed.expose_bytes()).or_default();
            let is_same_machine = *machines.entry(recipient).or_insert(machine_id) == machine_id;
            require!(
                is_same_machine && machines.keys().all(|member| members.contains(member)),
                "S8",
                "node_id {sender} sent the seed of members {members:?} to {machine_id:?} of node_id {recipient}"
            );
        }
        let Message::Sign(SignMessage::FiveHolder(message)) = &frame.message else { return Ok(()) };
        let is_fragment = matches!(message, FiveHolderMessage::Fragment { .. });
        self.coverage.mark_if(RareState::FiveHolderFragmentSent, is_fragment);
        let is_abort = matches!(message, FiveHolderMessage::Abort { .. });
        self.coverage.mark_if(RareState::FiveHolderAttemptAborted, is_abort);
        let context = match message {
            FiveHolderMessage::Fragment { nonce: Some(nonce), .. } => nonce.context,
            FiveHolderMessage::Start(start) => start.nonce.context,
            FiveHolderMessage::Point { nonce, .. } => nonce.context,
            _ => return Ok(()),
        };
        require!(
            history.contexts.insert((context, sender, recipient, is_fragment)),
            "S8",
            "node_id {sender} used a context twice"
        );
        Ok(())
    }
}

/// Returns the seeds that `frame` delivers.
pub(crate) fn list_triple_seeds(frame: &Frame) -> &[DeliveredSeed] {
    match &frame.message {
        Message::Sign(SignMessage::FiveHolder(FiveHolderMessage::SeedUpdate(update))) => {
            &update.seeds
        }
        _ => &[],
    }
}
