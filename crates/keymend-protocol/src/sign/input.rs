//! The timers and job results of signing.

use std::time::Duration;

use super::planner::VerifiedRequest;
use super::scheme::SchemeResult;
use crate::schedule::{JobResult, Timer};

pub(crate) enum SigningTimer {
    /// The request with this signing ID may need another attempt.
    Coordination(u64),
    /// The coordinator of the five-holder session with this context needs the nonce point now.
    DeferredPoint([u8; 32]),
    /// Updates of triple seeds may be due.
    Seeds,
    /// Queued requests may have expired.
    Queue,
    /// The next paced job of an ECDSA setup or pool may start.
    PairJobs(super::scheme::PairJobKind),
}

#[allow(clippy::large_enum_variant, reason = "a job's result is boxed as a whole")]
pub(crate) enum SigningResult {
    Verified(VerifiedRequest),
    Scheme(SchemeResult),
}

impl From<SigningTimer> for Timer {
    fn from(timer: SigningTimer) -> Self {
        Self::Signing(timer)
    }
}

impl From<SchemeResult> for SigningResult {
    fn from(result: SchemeResult) -> Self {
        Self::Scheme(result)
    }
}

/// For a job that is not part of the signing backlog.
impl From<SchemeResult> for JobResult {
    fn from(result: SchemeResult) -> Self {
        Self::Signing(Duration::ZERO, result.into())
    }
}
