//! Bounds the three-holder ECDSA sessions that a coordinator opens for repeated requests (S6).
//!
//! A request stays valid for minutes, and each session costs a VOLE between the other two signers.

use std::collections::{BTreeMap, BTreeSet};

use crate::api::Request;
use crate::{Context, NodeId};

/// A signer is in 3 of the pairs that a correct coordinator can try.
const REPEATS_PER_REQUEST: usize = 2;
const REPEATS_PER_TICK: usize = 50;

#[derive(Default)]
pub(super) struct RepeatBudget {
    /// The expiry and a prefix of the item hash of each proposed request.
    requests: BTreeSet<(u64, [u8; 8])>,
    /// The repeats that each coordinator has not yet earned back.
    used_counts: BTreeMap<NodeId, usize>,
}

impl RepeatBudget {
    /// Returns whether `coordinator` may open a session for `request`, and if so accounts for it.
    pub(super) fn admit_request(
        &mut self,
        context: &Context,
        coordinator: NodeId,
        request: &Request,
    ) -> bool {
        let hash = request.item.compute_hash();
        let used_count = self.used_counts.entry(coordinator).or_default();
        if self.requests.insert((request.authorization.expires_at_ms, hash.as_chunks().0[0])) {
            *used_count = used_count.saturating_sub(REPEATS_PER_REQUEST);
        } else if *used_count < context.limits.ecdsa_repeats_per_peer {
            *used_count += 1;
        } else {
            return false;
        }
        true
    }

    pub(super) fn handle_tick(&mut self, context: &Context) {
        self.requests = self.requests.split_off(&(context.time.unix_ms, [0; 8]));
        for used_count in self.used_counts.values_mut() {
            *used_count = used_count.saturating_sub(REPEATS_PER_TICK);
        }
    }
}
