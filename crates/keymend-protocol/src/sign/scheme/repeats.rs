//! Bounds the three-holder ECDSA sessions that a coordinator opens for repeated requests (S6).
//!
//! A request stays valid for minutes, and each session costs a VOLE between the other two signers.

use std::collections::BTreeMap;

use crate::api::{ErrorCode, Request, RequestError};
use crate::sign::{Refusal, SessionId};
use crate::{Context, NodeId};

/// A signer is in 3 of the pairs that a correct coordinator can try.
const SESSIONS_PER_REQUEST: u8 = 3;
const REPEATS_PER_TICK: usize = 50;

#[derive(Default)]
pub(super) struct RepeatBudget {
    /// By the request's expiry, a prefix of its item hash, and its coordinator.
    session_counts: BTreeMap<(u64, [u8; 8], NodeId), u8>,
    /// The sessions beyond [`SESSIONS_PER_REQUEST`] that each coordinator has not yet earned back.
    used_counts: BTreeMap<NodeId, usize>,
}

impl RepeatBudget {
    /// Accounts for a session for `request`, or refuses it.
    ///
    /// A coordinator ends repeated requests at half of its signers' budget. Otherwise they would wait
    /// for that budget in its window, and block all other requests.
    pub(super) fn admit_request(
        &mut self,
        context: &Context,
        SessionId { coordinator, attempt_id }: SessionId,
        request: &Request,
    ) -> Result<(), Refusal> {
        let is_coordinator = coordinator == context.id;
        if is_coordinator && attempt_id.number > 0 {
            return Ok(());
        }
        let max_count = context.limits.ecdsa_repeats_per_peer / (1 + usize::from(is_coordinator));
        let hash = request.item.compute_hash();
        let used_count = self.used_counts.entry(coordinator).or_default();
        let key = (request.authorization.expires_at_ms, hash.as_chunks().0[0], coordinator);
        let session_count = self.session_counts.entry(key).or_default();
        if *session_count < SESSIONS_PER_REQUEST {
            *session_count += 1;
        } else if *used_count < max_count {
            *used_count += 1;
        } else if is_coordinator {
            let message =
                format!("node_id {coordinator} has had too many repeats of signed requests");
            return Err(Refusal::Rejected(RequestError::new(ErrorCode::Overloaded, message)));
        } else {
            return Err(Refusal::Busy);
        }
        Ok(())
    }

    pub(super) fn handle_tick(&mut self, context: &Context) {
        self.session_counts =
            self.session_counts.split_off(&(context.time.unix_ms, [0; 8], NodeId(0)));
        for used_count in self.used_counts.values_mut() {
            *used_count = used_count.saturating_sub(REPEATS_PER_TICK);
        }
    }
}
