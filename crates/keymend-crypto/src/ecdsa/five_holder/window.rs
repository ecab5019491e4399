//! The anti-replay window with which a holder accepts each context at most once (S8).

use std::collections::VecDeque;

/// The number of later attempts of one coordinator that may arrive before an earlier one.
pub(super) const WINDOW_SIZE: usize = 511;

/// The sequence numbers that a holder has accepted from one coordinator process.
///
/// A context contains that process and its sequence number, so a repeated context has a repeated
/// number. Unlike a set of contexts, the window has a constant size at any signing rate.
#[derive(Debug, Default)]
pub struct SequenceWindow {
    /// The highest accepted numbers, in ascending order.
    accepted: VecDeque<u64>,
    /// The highest number that has left `accepted`. It and all lower numbers are refused.
    highest_evicted: Option<u64>,
}

/// Why a sequence number is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SequenceError {
    /// The number was accepted before.
    #[error("the sequence number was accepted before")]
    Repeated,
    /// The number may have been accepted before.
    #[error("the sequence number is below the window")]
    BelowWindow,
}

impl SequenceWindow {
    /// Succeeds at most once for each value of `sequence`.
    pub fn accept_sequence(&mut self, sequence: u64) -> Result<(), SequenceError> {
        if Some(sequence) <= self.highest_evicted {
            return Err(SequenceError::BelowWindow);
        }
        let offset = self.accepted.binary_search(&sequence).err().ok_or(SequenceError::Repeated)?;
        self.accepted.insert(offset, sequence);
        if self.accepted.len() > WINDOW_SIZE {
            self.highest_evicted = self.accepted.pop_front();
        }
        Ok(())
    }
}
