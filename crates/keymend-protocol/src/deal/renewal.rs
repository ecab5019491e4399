//! S9: a participant of a refresh neither deals nor prepares until its links to the holders are young.

use std::time::Duration;

use keymend_crypto::dealing::Dealing;

use super::{Assignment, Purpose, Reason, Resharing};
use crate::api::{ErrorCode, RequestError};
use crate::event::Event;
use crate::lifecycle::Lifecycle;
use crate::schedule::Timer;
use crate::{Context, DealingId, Instant, NodeId};

const CHECK_INTERVAL: Duration = Duration::from_millis(20);

/// A verified refresh that waits for the renewal of a link.
pub(super) struct HeldDealing {
    pub(super) held_at: Instant,
    dealing_id: DealingId,
    assignment: Assignment,
    dealing: Option<Dealing>,
}

/// Has the links to the recipients end early, and returns a recipient whose link is too old already.
fn renew_links(context: &mut Context, assignment: &Assignment) -> Option<NodeId> {
    assignment.recipients.into_iter().for_each(|peer| context.shorten_link_lifetime(peer));
    assignment.recipients.into_iter().find(|peer| context.is_link_stale(*peer))
}

impl Lifecycle {
    /// Continues with a verified plan. A refresh first renews the secrets that could disclose its shares.
    pub(crate) fn accept_plan(
        &mut self,
        context: &mut Context,
        dealing_id: DealingId,
        assignment: Assignment,
        dealing: Option<Dealing>,
    ) {
        let Purpose::Reshare(Resharing { parent, reason: Reason::Refresh(_), .. }) =
            &assignment.plan.purpose
        else {
            return self.distribute_dealing(context, dealing_id, assignment, dealing);
        };
        context.renew_all_links();
        context.emit_event(Event::RefreshStarted(parent.record.clone()));
        if renew_links(context, &assignment).is_none() {
            return self.distribute_dealing(context, dealing_id, assignment, dealing);
        }
        let held = &mut self.dealings.held;
        if held.is_empty() {
            context.start_timer(CHECK_INTERVAL, Timer::HeldDealings);
        }
        // S6: the coordinator of a dropped dealing times out.
        if held.len() < context.limits.participations_per_peer {
            held.push(HeldDealing { held_at: context.get_now(), dealing_id, assignment, dealing });
        }
    }

    /// Continues the refreshes whose links have been renewed, and refuses those that cannot wait longer.
    pub(crate) fn release_held_dealings(&mut self, context: &mut Context) {
        let timeout = self.dealings.timeout.get() * 3 / 4;
        for held in std::mem::take(&mut self.dealings.held) {
            let HeldDealing { held_at, dealing_id, .. } = held;
            match renew_links(context, &held.assignment) {
                None => self.distribute_dealing(context, dealing_id, held.assignment, held.dealing),
                Some(_) if context.get_now() - held_at < timeout => self.dealings.held.push(held),
                Some(peer) => {
                    let message = format!(
                        "a refresh needs a new TLS session, and node_id {} got no new connection with node_id {peer}",
                        context.id
                    );
                    let error = RequestError::new(ErrorCode::Unavailable, message);
                    self.refuse_dealing(context, held.assignment.coordinator, dealing_id, error);
                }
            }
        }
        if !self.dealings.held.is_empty() {
            context.start_timer(CHECK_INTERVAL, Timer::HeldDealings);
        }
    }
}
