//! How long this node's signing jobs wait, which its peers and its own window need (S6).

use std::collections::VecDeque;
use std::time::Duration;

use crate::Instant;

/// Derives the age of the oldest unfinished job from the estimated costs, as if jobs ended in order.
#[derive(Default)]
pub(super) struct JobDelay {
    finished_cost: Duration,
    /// When unfinished jobs started, with the cost of all jobs up to them. Oldest first.
    starts: VecDeque<(Instant, Duration)>,
}

impl JobDelay {
    /// Notes the cost of the unfinished jobs at the end of an input.
    pub(super) fn record_backlog(&mut self, now: Instant, backlog: Duration) {
        let started_cost = self.finished_cost + backlog;
        if started_cost > self.starts.back().map_or(self.finished_cost, |start| start.1) {
            self.starts.push_back((now, started_cost));
        }
    }

    pub(super) fn finish_job(&mut self, cost: Duration) {
        self.finished_cost += cost;
        while self.starts.pop_front_if(|start| start.1 <= self.finished_cost).is_some() {}
    }

    pub(super) fn get_delay(&self, now: Instant) -> Duration {
        self.starts.front().map_or(Duration::ZERO, |start| now - start.0)
    }
}
