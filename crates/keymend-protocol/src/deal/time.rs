//! V7: the time of a plan, which becomes the new version's number. So a restore reuses no number.

use keymend_crypto::THRESHOLD;

use super::Plan;
use crate::api::{ErrorCode, RequestError};
use crate::cluster::Holders;
use crate::{Context, NodeId};

/// How far a coordinator can date a version from the time of its dealing.
const MAX_PLAN_OFFSET_MS: u64 = 30_000;

/// Refuses `plan` unless this node's clock, or the clocks of 3 other `recipients`, confirm its time.
///
/// One of any 3 recipients is correct, and 2 wrong clocks block no dealing.
pub(super) fn check_plan_time(
    context: &Context,
    plan: &Plan,
    recipients: &Holders,
) -> Result<(), RequestError> {
    let is_near = |clock_ms: u64| clock_ms.abs_diff(plan.time_ms) <= MAX_PLAN_OFFSET_MS;
    let has_near_clock =
        |peer: &&NodeId| context.estimate_peer_time_ms(**peer).is_some_and(is_near);
    if !plan.has_ordered_number()
        || is_near(context.time.unix_ms)
        || recipients.iter().filter(has_near_clock).count() >= THRESHOLD
    {
        return Ok(());
    }
    let message = format!(
        "the clock of node_id {} differs by {} ms from the time of the dealing",
        context.id,
        context.time.unix_ms.abs_diff(plan.time_ms)
    );
    Err(RequestError::new(ErrorCode::Unavailable, message))
}
