//! The consistency of a node's counters and indexes with the state that they summarize.

use std::fmt::Debug;

use crate::report::NodeView;

/// A counter or an index differs from the value that its state implies. That is a bug.
#[derive(Debug, thiserror::Error)]
#[error("{name} is {actual}, expected {expected}")]
pub struct InvariantError {
    name: &'static str,
    actual: String,
    expected: String,
}

pub(crate) type InvariantResult = Result<(), InvariantError>;

pub(crate) fn require_equal<T: Debug + PartialEq>(
    name: &'static str,
    actual: T,
    expected: T,
) -> InvariantResult {
    if actual == expected {
        return Ok(());
    }
    Err(InvariantError { name, actual: format!("{actual:?}"), expected: format!("{expected:?}") })
}

pub(crate) fn require_at_most(name: &'static str, actual: usize, limit: usize) -> InvariantResult {
    if actual <= limit {
        return Ok(());
    }
    Err(InvariantError { name, actual: actual.to_string(), expected: format!("at most {limit}") })
}

impl NodeView<'_> {
    pub(crate) fn check_invariants(&self, has_jobs: bool) -> InvariantResult {
        if !has_jobs {
            require_equal(
                "the peers' job count",
                self.context.peer_job_counts.values().sum(),
                0usize,
            )?;
        }
        require_equal("the released messages", self.context.links.count_released_messages(), 0)?;
        self.signing.check_invariants(self.context, has_jobs)?;
        self.routes.check_invariants(&self.context.limits, has_jobs)?;
        self.lifecycle.dealings.check_invariants(&self.context.limits, has_jobs)?;
        self.health.check_holder_counts(self.context)?;
        self.sweep.backlog.check_invariants(self.context.keys.get_entries())?;
        self.reconciler.check_invariants(&self.context.limits)
    }
}
