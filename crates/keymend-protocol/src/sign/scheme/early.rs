//! Messages of a session that arrive before its proposal.

use std::collections::VecDeque;

use crate::Instant;
use crate::sign::SessionId;
use crate::sign::interface::SIGNING_TIMEOUT;

/// One peer's latest `CAPACITY` messages that overtook their coordinator's proposal, oldest first.
pub(super) struct EarlyMessages<T, const CAPACITY: usize>(VecDeque<(SessionId, Instant, T)>);

impl<T, const CAPACITY: usize> Default for EarlyMessages<T, CAPACITY> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T, const CAPACITY: usize> EarlyMessages<T, CAPACITY> {
    pub(super) fn expire_messages(&mut self, now: Instant) {
        self.0.retain(|(_, received_at, _)| now - *received_at < SIGNING_TIMEOUT);
    }

    pub(super) fn push_message(&mut self, now: Instant, session_id: SessionId, message: T) {
        if self.0.len() >= CAPACITY {
            self.0.pop_front();
        }
        self.0.push_back((session_id, now, message));
    }

    pub(super) fn take_message(&mut self, session_id: SessionId) -> Option<T> {
        let offset = self.0.iter().position(|(id, ..)| *id == session_id)?;
        self.0.remove(offset).map(|(.., message)| message)
    }
}
