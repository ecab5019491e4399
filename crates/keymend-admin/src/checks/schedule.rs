//! The waiting period of a destruction, all of which must follow the delivery of its schedule.
//!
//! A schedule names the end of that period, and is delivered only before its proposal expires. So
//! the period begins at that expiry.

use std::time::Duration;

use keymend_types::KeyId;
use keymend_types::cluster::{
    Change, ClusterState, DEFAULT_PROPOSAL_LIFETIME, KeyStatus, KeyStatusRecord, Record,
    SignedChange,
};

use super::rotation::is_adoption;
use crate::Refusal;

/// The default lifetime of a schedule that the same command delivers. It covers the prompts.
const DIRECT_LIFETIME: Duration = Duration::from_mins(5);
/// A status query with silent nodes needs this lifetime. If the same command delivers a schedule
/// with a shorter period, which only tests use, that period begins when the change is built.
const MIN_LIFETIME: Duration = Duration::from_secs(10);

/// Returns the expiry of a schedule that is proposed at `now_ms`, and the end of its `waiting_period`.
///
/// `is_direct` says that the proposer submits it at once. `lifetime` overrides that of the proposal.
pub fn compute_schedule_times(
    waiting_period: Duration,
    lifetime: Option<Duration>,
    is_direct: bool,
    now_ms: u64,
) -> (u64, u64) {
    let starts_now = is_direct && waiting_period < MIN_LIFETIME && lifetime.is_none();
    let default = if is_direct { DIRECT_LIFETIME } else { DEFAULT_PROPOSAL_LIFETIME };
    let lifetime = lifetime.unwrap_or(default.min(waiting_period).max(MIN_LIFETIME));
    let expires_at_ms = now_ms + lifetime.as_millis() as u64;
    let start_ms = if starts_now { now_ms } else { expires_at_ms };
    (expires_at_ms, start_ms + waiting_period.as_millis() as u64)
}

/// Refuses a schedule whose period could end before its delivery. Earlier releases proposed those.
pub(super) fn check_schedules(signed: &SignedChange, now_ms: u64) -> Result<(), Refusal> {
    let change = signed.parse_body()?;
    let expires_at_ms = signed.parse_header()?.map(|header| header.expires_at_ms);
    let delivered_at_ms = expires_at_ms.unwrap_or(now_ms);
    for (key_id, not_before_ms) in list_schedules(&change).filter(|_| !is_adoption(&change)) {
        ensure!(
            not_before_ms.saturating_add(MIN_LIFETIME.as_millis() as u64) >= delivered_at_ms,
            Refusal::EarlySchedule { key_id, not_before_ms }
        );
    }
    Ok(())
}

/// Refuses a schedule that has expired by the clocks of most nodes. A slow clock of its proposer or
/// submitter would otherwise shorten the waiting period.
pub(super) fn check_node_clocks(
    signed: &SignedChange,
    node_time_ms: Option<u64>,
) -> Result<(), Refusal> {
    let Some(header) = signed.parse_header()? else { return Ok(()) };
    if list_schedules(&signed.parse_body()?).next().is_none() {
        return Ok(());
    }
    let node_time_ms = node_time_ms.ok_or(Refusal::UnknownNodeTime)?;
    ensure!(
        node_time_ms < header.expires_at_ms,
        Refusal::ExpiredSchedule { expires_at_ms: header.expires_at_ms, node_time_ms }
    );
    Ok(())
}

/// Refuses to adopt a schedule that the nodes do not report as omitted, since its key signs meanwhile.
pub(super) fn check_unreported_adoption(change: &Change) -> Result<(), Refusal> {
    if let Some((key_id, _)) = list_schedules(change).find(|_| is_adoption(change)) {
        return Err(Refusal::UnreportedSchedule { key_id });
    }
    Ok(())
}

/// T7: returns `change` without its cancellations that a destruction has passed, and that outrank it.
pub(super) fn exclude_late_cancellations(change: &Change, state: &ClusterState) -> Change {
    let is_late_cancellation = |record: &Record| {
        let Record::KeyStatus(key) = record else { return false };
        let is_outranked = |current: KeyStatusRecord| {
            current.status == KeyStatus::Destroyed && current.sequence <= key.sequence
        };
        key.status <= KeyStatus::Disabled
            && state.find_status_record(&key.key_id).is_some_and(is_outranked)
    };
    let mut others = change.clone();
    if let Change::Records { records, .. } = &mut others
        && !is_adoption(change)
    {
        records.retain(|record| !is_late_cancellation(record));
    }
    others
}

/// T7: returns `change` without the destructions that a disabling in `state` has cancelled.
pub(crate) fn exclude_cancelled_destructions(change: &Change, state: &ClusterState) -> Change {
    let is_cancelled = |record: &Record| {
        let Record::KeyStatus(key) = record else { return false };
        let is_cancellation = |current: KeyStatusRecord| {
            current.status == KeyStatus::Disabled && current.sequence >= key.sequence
        };
        key.status == KeyStatus::Destroyed
            && state.find_status_record(&key.key_id).is_some_and(is_cancellation)
    };
    let mut others = change.clone();
    if let Change::Records { records, .. } = &mut others
        && !is_adoption(change)
    {
        records.retain(|record| !is_cancelled(record));
    }
    others
}

/// Returns each key whose destruction `change` schedules, with the end of its waiting period.
pub(crate) fn list_schedules(change: &Change) -> impl Iterator<Item = (KeyId, u64)> {
    let records = change.get_records();
    records.iter().filter_map(|record| match record {
        Record::KeyStatus(KeyStatusRecord {
            key_id,
            status: KeyStatus::PendingDestruction { not_before_ms },
            ..
        }) => Some((*key_id, *not_before_ms)),
        _ => None,
    })
}
