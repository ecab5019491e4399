//! The waiting period of a destruction, all of which must follow the delivery of its schedule.
//!
//! A schedule names the end of that period, and is delivered only before its proposal expires. So
//! the period begins at that expiry.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use keymend_client::Client;
use keymend_protocol::KeyId;
use keymend_protocol::cluster::{
    Change, DEFAULT_PROPOSAL_LIFETIME, KeyStatus, KeyStatusRecord, Record, SignedChange,
};

use super::rotation::is_adoption;
use super::{ApprovalArguments, format_timestamp, get_unix_time_ms};
use crate::cluster_status::ClusterStatus;
use crate::failure::Failure;

/// The default lifetime of a schedule that the same command delivers. It covers the prompts.
const DIRECT_LIFETIME: Duration = Duration::from_mins(5);
/// A status query with silent nodes needs this lifetime. If the same command delivers a schedule
/// with a shorter period, which only tests use, that period begins when the change is built.
const MIN_LIFETIME: Duration = Duration::from_secs(10);

impl ApprovalArguments {
    /// Sets the expiry of a schedule, and returns the end of its `waiting_period`.
    pub fn plan_schedule(&mut self, waiting_period: Duration) -> u64 {
        let is_direct = self.propose.is_none() && !self.offline;
        let default = if is_direct { DIRECT_LIFETIME } else { DEFAULT_PROPOSAL_LIFETIME };
        let lifetime = self.expires_in.unwrap_or(default.min(waiting_period).max(MIN_LIFETIME));
        let now_ms = get_unix_time_ms();
        let expires_at_ms = *self.expires_at_ms.insert(now_ms + lifetime.as_millis() as u64);
        let starts_now = is_direct && waiting_period < MIN_LIFETIME && self.expires_in.is_none();
        (if starts_now { now_ms } else { expires_at_ms }) + waiting_period.as_millis() as u64
    }
}

/// Refuses a schedule whose period could end before its delivery. Earlier releases proposed those.
pub(super) fn check_schedules(signed: &SignedChange) -> Result<()> {
    let change = signed.parse_body()?;
    let expires_at_ms = signed.parse_header()?.map(|header| header.expires_at_ms);
    let delivered_at_ms = expires_at_ms.unwrap_or_else(get_unix_time_ms);
    for (key_id, not_before_ms) in list_schedules(&change).filter(|_| !is_adoption(&change)) {
        ensure!(
            not_before_ms.saturating_add(MIN_LIFETIME.as_millis() as u64) >= delivered_at_ms,
            Failure::Refused(format!(
                "the waiting period of key {key_id} ends at {}, while its schedule can still be a \
                 proposal; run `keymend key schedule-destruction` again",
                format_timestamp(not_before_ms)
            ))
        );
    }
    Ok(())
}

/// Refuses a schedule that has expired by the clocks of most nodes. A slow clock of its proposer or
/// submitter would otherwise shorten the waiting period.
pub(super) async fn check_node_clocks(
    signed: &SignedChange,
    client: &Client,
    cluster_status: &ClusterStatus,
) -> Result<()> {
    let Some(header) = signed.parse_header()? else { return Ok(()) };
    if list_schedules(&signed.parse_body()?).next().is_none() {
        return Ok(());
    }
    let queries = cluster_status.statuses.keys().map(|node_id| client.get_node_time(*node_id));
    let mut times: Vec<_> = join_all(queries).await.into_iter().flatten().collect();
    times.sort_unstable();
    let median = times.get(times.len() / 2).ok_or_else(|| {
        Failure::Unavailable("no node reports its clock, which a schedule needs".into())
    })?;
    let node_time_ms = median.duration_since(UNIX_EPOCH)?.as_millis() as u64;
    ensure!(
        node_time_ms < header.expires_at_ms,
        Failure::Refused(format!(
            "the schedule expired at {}, and the nodes' clocks show {}; check the clock of its \
             proposer and of this machine",
            format_timestamp(header.expires_at_ms),
            format_timestamp(node_time_ms)
        ))
    );
    Ok(())
}

/// Refuses to adopt a schedule that the nodes do not report as omitted, since its key signs meanwhile.
pub(super) fn check_unreported_adoption(change: &Change) -> Result<()> {
    if let Some((key_id, _)) = list_schedules(change).find(|_| is_adoption(change)) {
        bail!(Failure::Refused(format!(
            "fewer than 3 nodes report this schedule of key {key_id} as omitted, so its waiting \
             period may not have run; lift it, and run `keymend key schedule-destruction` again"
        )));
    }
    Ok(())
}

/// Returns each key whose destruction `change` schedules, with the end of its waiting period.
fn list_schedules(change: &Change) -> impl Iterator<Item = (KeyId, u64)> {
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
