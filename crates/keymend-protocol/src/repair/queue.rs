//! The requests that wait for a helper's budget.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use super::{RangeRequest, RepairTarget};
use crate::invariant::{InvariantResult, require_at_most, require_equal};
use crate::{Instant, NodeId};

pub(super) struct QueuedRequest {
    pub(super) requester: NodeId,
    pub(super) work: Work,
}

pub(super) enum Work {
    Key {
        target: RepairTarget,
        needs_record: bool,
    },
    /// A request, and when it arrived.
    Range(Arc<RangeRequest>, Instant),
}

/// R9: serves requesters in round-robin order, so that none can take another's part of the budget.
#[derive(Default)]
pub(super) struct RequestQueue {
    /// Contains no empty queue.
    by_requester: BTreeMap<NodeId, VecDeque<QueuedRequest>>,
    request_count: usize,
    last_served: Option<NodeId>,
}

impl RequestQueue {
    pub(super) fn count_requests(&self) -> usize {
        self.request_count
    }

    pub(super) fn check_invariants(&self, capacity: usize) -> InvariantResult {
        let expected = self.by_requester.values().map(VecDeque::len).sum();
        require_equal("the helper's request_count", self.request_count, expected)?;
        require_at_most("the helper's request_count", self.request_count, capacity)
    }

    /// Adds `request`. Beyond `capacity`, evicts the newest request of the requester that has the most.
    pub(super) fn push_request(
        &mut self,
        request: QueuedRequest,
        capacity: usize,
    ) -> Option<QueuedRequest> {
        self.by_requester.entry(request.requester).or_default().push_back(request);
        self.request_count += 1;
        if self.request_count <= capacity {
            return None;
        }
        let (&requester, _) = self.by_requester.iter().max_by_key(|(_, queue)| queue.len())?;
        self.remove_request(requester, VecDeque::pop_back)
    }

    /// Removes the oldest request of the next requester.
    pub(super) fn pop_request(&mut self) -> Option<QueuedRequest> {
        let later =
            self.by_requester.range((self.last_served.map_or(Unbounded, Excluded), Unbounded));
        let (&requester, _) = later.chain(&self.by_requester).next()?;
        self.last_served = Some(requester);
        self.remove_request(requester, VecDeque::pop_front)
    }

    fn remove_request(
        &mut self,
        requester: NodeId,
        pop: fn(&mut VecDeque<QueuedRequest>) -> Option<QueuedRequest>,
    ) -> Option<QueuedRequest> {
        let queue = self.by_requester.get_mut(&requester)?;
        let request = pop(queue)?;
        if queue.is_empty() {
            self.by_requester.remove(&requester);
        }
        self.request_count -= 1;
        Some(request)
    }
}
