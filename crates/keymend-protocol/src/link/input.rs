//! The timers of the links.

use std::time::Duration;

use super::startup::StartCheck;
use super::{HEARTBEAT_INTERVAL, connection, dial, gossip};
use crate::schedule::Timer;
use crate::{Context, LinkId, NodeId};

pub(crate) enum LinkTimer {
    Heartbeat,
    Dial(NodeId),
    /// A replaced link has delivered its last frames.
    Close(LinkId),
    /// The changes of the other end have been awaited for this interval.
    RepeatSync(LinkId, Duration),
    /// A write of the cluster state has failed.
    RepeatWrite,
    /// The node has its majority, and has delayed its start for other peers.
    RetryStart,
}

impl From<LinkTimer> for Timer {
    fn from(timer: LinkTimer) -> Self {
        Self::Link(timer)
    }
}

/// Applies the stored cluster state, and dials the node's peers.
pub(crate) fn start_links(context: &mut Context) {
    context.gossip.start_check = StartCheck::new(context);
    gossip::apply_cluster_state(context);
    context.start_timer(HEARTBEAT_INTERVAL, LinkTimer::Heartbeat);
}

pub(crate) fn handle_timer(context: &mut Context, timer: LinkTimer) {
    match timer {
        LinkTimer::Heartbeat => connection::maintain_links(context),
        LinkTimer::Dial(node_id) => dial::start_scheduled_dial(context, node_id),
        LinkTimer::Close(link_id) => connection::close_link(context, link_id),
        LinkTimer::RepeatSync(link_id, interval) => {
            gossip::repeat_sync_request(context, link_id, interval)
        }
        LinkTimer::RetryStart => gossip::retry_start(context),
        LinkTimer::RepeatWrite => gossip::persist_cluster_state(context),
    }
}
