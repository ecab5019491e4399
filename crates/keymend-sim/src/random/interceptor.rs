//! The frame hook of a random run: filters, triggers and the lies of Byzantine nodes.

use std::collections::BTreeMap;
use std::time::Duration;

use keymend_protocol::NodeId;
use keymend_protocol::deal::DealMessage;
use keymend_protocol::key::Stage;
use keymend_protocol::message::{Frame, Message};
use keymend_protocol::reconcile::ReconcileMessage;
use keymend_protocol::settle::Step;

use super::byzantine::ByzantineNodes;
use crate::node_set::NodeSet;
use crate::{RushingDealer, Verdict};

/// The classes of frames that a fault can select.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FrameKind {
    Link,
    Client,
    Dealing,
    Prepared,
    Commit,
    Confirm,
    Settle,
    Vote,
    Inventory,
    View,
    Repair,
}

impl FrameKind {
    pub(super) const ALL: &[Self] = &[
        Self::Link,
        Self::Client,
        Self::Dealing,
        Self::Prepared,
        Self::Commit,
        Self::Confirm,
        Self::Settle,
        Self::Vote,
        Self::Inventory,
        Self::View,
        Self::Repair,
    ];

    fn classify_message(message: &Message) -> Self {
        match message {
            Message::Link(_) | Message::AuditCheckpoint(_) => Self::Link,
            Message::Sign(_) | Message::Route(_) | Message::List(_) => Self::Client,
            Message::Deal(DealMessage::Prepared { .. }) => Self::Prepared,
            Message::Deal(_) => Self::Dealing,
            Message::Settle(message) => match &message.step {
                Step::Store(certificate) if certificate.get_stage() == Stage::Settled => {
                    Self::Settle
                }
                Step::Store(_) => Self::Commit,
                Step::Confirm(_) => Self::Confirm,
                _ => Self::Vote,
            },
            Message::Reconcile(ReconcileMessage::View(_)) => Self::View,
            Message::Reconcile(_) | Message::Erasure(_) | Message::Catalog(_) => Self::Inventory,
            Message::Repair(_) => Self::Repair,
        }
    }
}

/// Drops or delays some frames between some nodes.
#[derive(Clone, Debug)]
pub(super) struct Filter {
    pub(super) senders: NodeSet,
    pub(super) recipients: NodeSet,
    pub(super) kinds: Vec<FrameKind>,
    pub(super) verdict: Verdict,
}

/// Waits for the first frame of a kind, and then delays that kind from its sender.
#[derive(Clone, Debug)]
pub(super) struct Trigger {
    pub(super) kind: FrameKind,
    /// The recipients that get the frame on time.
    pub(super) exempt: NodeSet,
    pub(super) delay: Duration,
}

pub(super) struct Interceptor {
    pub(super) filters: BTreeMap<u64, Filter>,
    pub(super) trigger: Option<Trigger>,
    /// The sender of the frame that `trigger` has matched.
    pub(super) triggered_by: Option<NodeId>,
    pub(super) byzantine_nodes: ByzantineNodes,
    pub(super) rushing_dealer: Option<RushingDealer>,
}

impl Interceptor {
    pub(super) fn intercept_frame(
        &mut self,
        sender: NodeId,
        recipient: NodeId,
        frame: &mut Frame,
    ) -> Verdict {
        if !self.byzantine_nodes.falsify_frame(sender, recipient, frame) {
            return Verdict::Drop;
        }
        if let Some(dealer) = &mut self.rushing_dealer
            && dealer.intercept_message(sender, recipient, &frame.message) == Verdict::Drop
        {
            return Verdict::Drop;
        }
        let kind = FrameKind::classify_message(&frame.message);
        if let Some(trigger) = self.trigger.as_ref().filter(|trigger| trigger.kind == kind) {
            self.triggered_by = Some(sender);
            if !trigger.exempt.contains(recipient) {
                return Verdict::Delay(trigger.delay);
            }
        }
        let is_match = |filter: &&Filter| {
            filter.senders.contains(sender)
                && filter.recipients.contains(recipient)
                && filter.kinds.contains(&kind)
        };
        self.filters.values().find(is_match).map_or(Verdict::Deliver, |filter| filter.verdict)
    }
}
