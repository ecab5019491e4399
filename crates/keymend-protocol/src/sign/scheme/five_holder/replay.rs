//! The contexts that this holder has used (S8), as an anti-replay window per coordinator process.

use std::collections::BTreeMap;

use keymend_crypto::ecdsa::five_holder::{SequenceError, SequenceWindow};

use crate::{BootId, Instant, NodeId};

/// S6: the processes of one node that can coordinate within the lifetime of a seed.
const MAX_PROCESS_COUNT: usize = 16;

/// A window outlives its process's link and seeds. Otherwise a corrupt coordinator could return to
/// an earlier boot ID, deliver its own seeds again, and repeat a context.
#[derive(Default)]
pub(super) struct UsedContexts(BTreeMap<NodeId, BTreeMap<BootId, (SequenceWindow, Instant)>>);

impl UsedContexts {
    /// Records the attempt `sequence` of the process `boot_id` of `coordinator`.
    ///
    /// No seed that this node now holds may be usable at `retained_until`.
    pub(super) fn record_attempt(
        &mut self,
        (coordinator, boot_id): (NodeId, BootId),
        sequence: u64,
        retained_until: Instant,
    ) -> Result<(), SequenceError> {
        let processes = self.0.entry(coordinator).or_default();
        if processes.len() >= MAX_PROCESS_COUNT && !processes.contains_key(&boot_id) {
            return Err(SequenceError::BelowWindow);
        }
        let (window, expires_at) = processes.entry(boot_id).or_default();
        *expires_at = retained_until;
        window.accept_sequence(sequence)
    }

    /// The caller must have erased the seeds that have expired at `now`.
    pub(super) fn remove_expired_windows(&mut self, now: Instant) {
        for processes in self.0.values_mut() {
            processes.retain(|_, (_, expires_at)| now < *expires_at);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// S6, S8
    #[test]
    fn further_process_is_refused_until_a_window_expires() {
        let mut contexts = UsedContexts::default();
        let record_attempt = |contexts: &mut UsedContexts, number: usize| {
            let process = (NodeId(1), BootId([number as u8; 16]));
            contexts.record_attempt(process, 7, Instant(number as u64))
        };
        for number in 1..=MAX_PROCESS_COUNT {
            assert_eq!(record_attempt(&mut contexts, number), Ok(()));
        }
        assert_eq!(record_attempt(&mut contexts, 100), Err(SequenceError::BelowWindow));
        contexts.remove_expired_windows(Instant(1));
        assert_eq!(record_attempt(&mut contexts, 100), Ok(()));
        for number in 2..=MAX_PROCESS_COUNT {
            assert_eq!(record_attempt(&mut contexts, number), Err(SequenceError::Repeated));
        }
    }
}
