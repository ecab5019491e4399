//! The work that a coordinator has in progress with each pair of other signers (S6).

use std::collections::BTreeMap;

use super::attempt::{Attempt, sort_pair};
use crate::NodeId;
use crate::sign::Method;

/// The slots of the open attempts that have 3 signers.
///
/// A request whose signers seem unreachable releases its slots in the window. They may only be slow,
/// so its attempts count here until they end.
#[derive(Default, PartialEq)]
pub(super) struct QuorumLoads {
    slot_counts: BTreeMap<(Method, [NodeId; 2]), usize>,
}

impl QuorumLoads {
    pub(super) fn get_slot_count(&self, method: Method, pair: [NodeId; 2]) -> usize {
        self.slot_counts.get(&(method, sort_pair(pair))).copied().unwrap_or_default()
    }

    pub(super) fn add_attempt(&mut self, attempt: &Attempt) {
        if let Ok(pair) = attempt.peers[..].try_into() {
            *self.slot_counts.entry((attempt.method, sort_pair(pair))).or_default() +=
                attempt.slot_count;
        }
    }

    pub(super) fn remove_attempt(&mut self, attempt: &Attempt) {
        let Ok(pair) = attempt.peers[..].try_into() else { return };
        let key = (attempt.method, sort_pair(pair));
        let slot_count = self.slot_counts.get_mut(&key).expect("an open attempt was added");
        *slot_count -= attempt.slot_count;
        if *slot_count == 0 {
            self.slot_counts.remove(&key);
        }
    }
}
