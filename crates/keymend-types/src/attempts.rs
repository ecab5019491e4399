//! The latency target of a call, and the causes of its attempts (S5).

use std::time::Duration;

/// The default time within which a signature should reach its caller.
pub const DEFAULT_LATENCY_TARGET: Duration = Duration::from_millis(300);

/// Why an attempt starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// The call has just arrived.
    First,
    /// An attempt has failed.
    Failure,
    /// Each open attempt waits for a node that answers probes late or never.
    Silence,
    /// The open attempts are overdue, although their nodes answer probes.
    Slowness,
    /// A node has refused the only attempt as `overloaded`.
    Overload,
}
