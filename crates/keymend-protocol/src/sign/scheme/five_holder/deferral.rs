//! Lets the coordinator's copy of a holder's nonce point travel with the fragment, which saves 4 of the
//! 24 messages of a signature.

use std::collections::BTreeMap;
use std::time::Duration;

use keymend_crypto::ecdsa::five_holder::NonceMessage;

use super::FiveHolderMessage;
use crate::message::Message;
use crate::schedule::TimerId;
use crate::sign::scheme::Schemes;
use crate::sign::{SessionId, SignMessage, SigningTimer};
use crate::{Action, Context, NodeId};

/// After this time the point goes alone, because the coordinator must know who has responded (S5).
const MAX_POINT_DELAY: Duration = Duration::from_millis(5);

/// The points that their coordinators lack, by context.
pub(super) type DeferredPoints = BTreeMap<[u8; 32], (SessionId, NonceMessage, TimerId)>;

impl Schemes {
    /// Sends `nonce` to `peers`. The coordinator's copy waits, unless the fragment would be too late.
    pub(super) fn broadcast_point(
        &mut self,
        context: &mut Context,
        session_id: SessionId,
        peers: &[NodeId],
        nonce: NonceMessage,
    ) {
        let is_deferred = context.audit_delay.get_delay(context.get_now()) < MAX_POINT_DELAY
            && peers
                .iter()
                .all(|peer| context.get_health(*peer).get_round_trip() < MAX_POINT_DELAY);
        for &peer in peers {
            if is_deferred && peer == session_id.coordinator {
                let timer = context
                    .start_timer(MAX_POINT_DELAY, SigningTimer::DeferredPoint(nonce.context));
                self.five_holder.deferred_points.insert(nonce.context, (session_id, nonce, timer));
            } else {
                context.send_message(
                    peer,
                    FiveHolderMessage::Point { session_id, nonce: Box::new(nonce) },
                );
            }
        }
    }

    pub(crate) fn send_deferred_point(
        &mut self,
        context: &mut Context,
        signing_context: &[u8; 32],
    ) {
        if let Some((session_id, nonce, _)) =
            self.five_holder.deferred_points.remove(signing_context)
        {
            let message = FiveHolderMessage::Point { session_id, nonce: Box::new(nonce) };
            context.send_message(session_id.coordinator, message);
        }
    }

    /// Notes that `output` leaves the node. A fragment may have waited for the audit log until now.
    #[inline]
    pub(crate) fn observe_output(&mut self, context: &mut Context, output: &Action) {
        if let Action::Send { frame, .. } = output
            && let Message::Sign(SignMessage::FiveHolder(message)) = &frame.message
            && let FiveHolderMessage::Fragment { nonce: Some(nonce), .. } = message
            && let Some((.., timer)) = self.five_holder.deferred_points.remove(&nonce.context)
        {
            context.cancel_timer(timer);
        }
    }
}
