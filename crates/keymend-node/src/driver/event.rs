//! The inputs of the event loop.

use std::path::PathBuf;

use keymend_protocol::{AuditCheckpoint, Completion, KeyId, LinkId, NodeId, Priority, WriteId};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};

use crate::handle::Command;
use crate::peer::Connection;

/// Something that another task or thread reports to the event loop.
pub(crate) enum Event {
    Command(Command),
    /// The link's socket is readable, or writable again.
    LinkReady(LinkId),
    /// A handshake finished. For an outgoing connection, names the dialed node.
    Connected(Box<Connection>, Option<NodeId>),
    DialFailed(NodeId),
    JobsFinished(Priority, Vec<Completion>),
    WritesFinished {
        /// Whether each write is durable, in the order of submission.
        outcomes: Vec<(WriteId, bool)>,
        /// False if a write of the cluster state failed.
        is_cluster_stored: bool,
    },
    /// The store retains records of `key_ids`, and asks which of them it may erase (D1).
    DamageRetained {
        key_ids: Vec<KeyId>,
        reply: std::sync::mpsc::Sender<Vec<KeyId>>,
    },
    /// Whether the store is free of retained damage has become known, or has changed.
    DamageExamined {
        is_intact: bool,
    },
    /// Another process removed, replaced or modified this file (D2).
    FileChanged(PathBuf),
    /// Further audit events that outputs wait for are durable.
    ReleasesLogged,
    /// A checkpoint that covers new releases is durable.
    AuditCheckpointSynced(Box<AuditCheckpoint>),
    /// The set of accounts that have used their part of the audit volume has changed (S6).
    AuditRefusalsChanged,
    Stop,
}

/// Sends events. The channel needs no bound, because each source limits its outstanding events.
#[derive(Clone, Debug)]
pub(crate) struct EventSender(UnboundedSender<Event>);

impl EventSender {
    pub fn create_channel() -> (Self, UnboundedReceiver<Event>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self(sender), receiver)
    }

    /// Drops `event` if the event loop has stopped.
    pub fn send_event(&self, event: Event) {
        let _ = self.0.send(event);
    }
}
