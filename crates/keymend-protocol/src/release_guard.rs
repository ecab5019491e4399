//! T9: an output that has waited in the [`crate::releases::ReleaseQueue`] is authorized again before it
//! leaves the node.

use std::sync::Arc;

use keymend_crypto::identity::PublicKey;

use crate::api::{ErrorCode, Request, RequestError};
use crate::message::Message;
use crate::route::{Answer, RouteMessage};
use crate::sign::{Refusal, SignMessage};
use crate::{
    AUDIT_WAIT_TIMEOUT, Action, Context, Instant, KeyId, Namespace, RecoverySetId, StateDigest,
};

/// What an output serves.
pub(crate) enum ReleasePurpose {
    Signature { request: Arc<Request>, key_id: KeyId, namespace: Namespace },
    Export { client: PublicKey, key_id: KeyId, namespace: Namespace, set_id: RecoverySetId },
}

/// The last authorization of an output.
pub(crate) struct ReleaseGuard {
    /// Without it, any change of the cluster state refuses the output with a retryable error.
    pub(crate) purpose: Option<ReleasePurpose>,
    pub(crate) state_digest: StateDigest,
    pub(crate) authorized_at: Instant,
}

impl Context {
    /// Returns the guard of an output that this node has just authorized for `purpose`.
    pub(crate) fn create_release_guard(&self, purpose: ReleasePurpose) -> ReleaseGuard {
        let (state_digest, authorized_at) = (self.cluster.get_digest(), self.get_now());
        ReleaseGuard { purpose: Some(purpose), state_digest, authorized_at }
    }

    /// Replaces the content of `output` with a refusal, unless `guard` still permits it.
    #[inline]
    pub(crate) fn enforce_release_guard(&mut self, guard: &ReleaseGuard, output: &mut Action) {
        let has_changed = guard.state_digest != self.cluster.get_digest();
        // A client expires without a change of the state.
        if !has_changed && self.get_now() - guard.authorized_at < AUDIT_WAIT_TIMEOUT {
            return;
        }
        let result = match &guard.purpose {
            Some(ReleasePurpose::Signature { request, key_id, namespace }) => self
                .check_signing_permission(request, *key_id, *namespace)
                .inspect_err(|error| self.record_refusal(request, error)),
            Some(ReleasePurpose::Export { client, key_id, namespace, set_id }) => {
                self.check_export_permission(client, *key_id, *namespace, *set_id)
            }
            None if has_changed => Err(RequestError::new(
                ErrorCode::Unavailable,
                format!("the cluster state changed while node_id {} synced its audit log", self.id),
            )),
            None => Ok(()),
        };
        if let Err(error) = result {
            refuse_output(output, error);
        }
    }
}

fn refuse_output(output: &mut Action, error: RequestError) {
    match output {
        Action::Respond { result, .. } => *result = Err(error),
        Action::Send { frame, .. } => match &mut frame.message {
            Message::Route(RouteMessage::Answer { answer, .. }) => {
                *answer = Answer::Served(Err(error));
            }
            Message::Sign(message) => {
                let attempt_id = message.find_released_attempt().expect("the output is a part");
                *message = SignMessage::Refusal { attempt_id, reason: Refusal::Rejected(error) };
            }
            _ => unreachable!("a guarded message is a part or an answer"),
        },
        _ => unreachable!("a guarded output is a response or a message"),
    }
}
