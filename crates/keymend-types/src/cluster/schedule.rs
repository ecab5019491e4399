//! T7: the schedules of destructions, and since when a node has known of each.
//!
//! A schedule's period is the time from its expiry as a proposal to its `not_before_ms`. It can reach a
//! node at any later time, so the node counts that period again from its own receipt.
//!
//! P10: a destruction is *late* at a node whose process started after its submission, as after a restore.
//! A cancellation can then be lost too, so the node also counts the period from its receipt of the destruction.
//! The first start with an erasure that is due counts as such a receipt.

use serde::{Deserialize, Serialize};

use super::shared_map::MutableMap;
use super::{ChangeError, ClusterState, KeyStatus, LayoutId, SignedChange};
use crate::encoding::decode_json_strictly;
use crate::{ChangeDigest, KeyId};

const RECORD_PREFIX: &str = r#"{"schedule_receipt":"#;
/// C4: the first release that reads a [`ScheduleReceipt`].
const RECEIPT_VERSION: &str = "0.2.0-alpha.5";
/// The count for a late destruction whose schedule has a shorter period.
const MIN_LATE_PERIOD_MS: u64 = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Schedule {
    pub(super) not_before_ms: u64,
    /// The change that first had the schedule, even if a later one has adopted it.
    pub(super) change: ChangeDigest,
    /// The expiry of that change, if it is adopted.
    pub(super) adopted_expiry_ms: Option<u64>,
}

/// When a node first saw the schedules or the late destructions of a change, or 0 for other destructions.
/// It is stored with the cluster state, and never sent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ScheduleReceipt {
    change: ChangeDigest,
    unix_ms: u64,
}

#[derive(Serialize, Deserialize)]
struct RecordBody {
    schedule_receipt: ScheduleReceipt,
}

impl ScheduleReceipt {
    /// Encodes this receipt as an element of [`ClusterState::list_stored_changes`].
    pub fn encode_record(self) -> SignedChange {
        let body = serde_json::to_string(&RecordBody { schedule_receipt: self });
        SignedChange::from_body(body.expect("a receipt has no map").into())
    }
}

impl SignedChange {
    /// Returns whether this element of [`ClusterState::list_stored_changes`] is the node's own record.
    pub fn is_local_record(&self) -> bool {
        self.is_vote_record()
            || self.body.starts_with(RECORD_PREFIX)
            || self.body.starts_with(super::cancellation::RECORD_PREFIX)
    }
}

impl ClusterState {
    /// Returns the highest sequence number of a destruction of `key_id`, even if a cancellation outranks it.
    pub fn find_destruction_sequence(&self, key_id: &KeyId) -> Option<u64> {
        Some(self.records.destructions.get(key_id)?.0)
    }

    /// Returns the newest layout that the log orders before the destruction of `key_id` with `sequence`.
    /// Every holder that votes for that destruction knows this layout.
    pub fn find_layout_before_destruction(
        &self,
        key_id: &KeyId,
        sequence: u64,
    ) -> Option<LayoutId> {
        let (_, change) =
            self.records.destructions.get(key_id).filter(|(own, _)| *own == sequence)?;
        let position = self.log.get_position(change)?;
        let is_earlier = |digest| self.log.get_position(digest).is_some_and(|own| own < position);
        let mut layouts = self.records.layout_changes.iter();
        layouts
            .rfind(|(_, digests)| digests.iter().any(is_earlier))
            .map(|(layout_id, _)| *layout_id)
    }

    /// Notes that this node has the present schedule of `key_id` at `unix_ms`. Returns the receipt if it is new.
    pub fn record_schedule_receipt(
        &mut self,
        key_id: &KeyId,
        unix_ms: u64,
    ) -> Option<ScheduleReceipt> {
        let schedule = self.find_schedule(key_id)?;
        let change = schedule.change;
        if self.schedule_receipts.contains_key(&change) || self.get_period_ms(schedule) == 0 {
            return None;
        }
        self.schedule_receipts.insert_value(change, unix_ms);
        Some(ScheduleReceipt { change, unix_ms })
    }

    /// Notes that this node, whose process started at `started_at_ms`, has the winning destruction of
    /// `key_id` at `unix_ms`. Returns the receipt if it is new.
    ///
    /// A receipt that a crash loses makes the destruction late, so it needs no atomic write.
    pub fn record_destruction_receipt(
        &mut self,
        key_id: &KeyId,
        started_at_ms: u64,
        unix_ms: u64,
    ) -> Option<ScheduleReceipt> {
        let change = self.find_destruction_change(key_id)?;
        if self.schedule_receipts.contains_key(&change) {
            return None;
        }
        let signed = self.changes.get(&change).or_else(|| self.omitted.get(&change));
        let submission = signed.and_then(|signed| signed.submission);
        let is_late = submission.is_none_or(|signature| signature.submitted_at_ms < started_at_ms);
        let unix_ms = if is_late { unix_ms } else { 0 };
        self.schedule_receipts.insert_value(change, unix_ms);
        Some(ScheduleReceipt { change, unix_ms })
    }

    /// P10: makes the winning destruction of `key_id` late at `unix_ms`, unless it already is or has no
    /// receipt. Returns the new receipt.
    pub fn renew_destruction_receipt(
        &mut self,
        key_id: &KeyId,
        unix_ms: u64,
    ) -> Option<ScheduleReceipt> {
        let change = self.find_destruction_change(key_id)?;
        (self.schedule_receipts.get(&change) == Some(&0)).then(|| {
            self.schedule_receipts.insert_value(change, unix_ms);
            ScheduleReceipt { change, unix_ms }
        })
    }

    /// Returns whether this node has known of the present schedule of `key_id` for its whole period,
    /// and also of its destruction if that is late.
    pub fn has_counted_waiting_period(&self, key_id: &KeyId, unix_ms: u64) -> bool {
        let get_age_ms = |change: &ChangeDigest| {
            unix_ms.saturating_sub(*self.schedule_receipts.get(change).unwrap_or(&u64::MAX))
        };
        self.find_schedule(key_id).is_some_and(|schedule| {
            let period_ms = self.get_period_ms(schedule);
            get_age_ms(&schedule.change) >= period_ms
                && (self.find_destruction_change(key_id))
                    .is_none_or(|change| get_age_ms(&change) >= period_ms.max(MIN_LATE_PERIOD_MS))
        })
    }

    /// Returns the change of the destruction that is the status of `key_id`.
    fn find_destruction_change(&self, key_id: &KeyId) -> Option<ChangeDigest> {
        let record = self.records.key_statuses.values.get(key_id)?;
        let (_, change) = self.records.destructions.get(key_id)?;
        (record.status == KeyStatus::Destroyed).then_some(*change)
    }

    /// C4: returns whether every release that may run in this cluster reads a stored receipt or cancelled destruction.
    pub fn can_store_schedule_receipts(&self) -> bool {
        self.get_cluster_version() >= RECEIPT_VERSION.parse().expect("the constant is a version")
    }

    /// Takes the local records among `changes`, which are from the node's own disk.
    pub fn restore_local_records(&mut self, changes: &[SignedChange]) -> Result<(), ChangeError> {
        for signed in changes.iter().filter(|signed| signed.body.starts_with(RECORD_PREFIX)) {
            let body: RecordBody = decode_json_strictly(signed.body.as_bytes())?;
            let ScheduleReceipt { change, unix_ms } = body.schedule_receipt;
            self.schedule_receipts.insert_value(change, unix_ms);
        }
        self.restore_cancelled_destructions(changes)?;
        self.restore_vote_record(changes)
    }

    pub(super) fn encode_schedule_receipts(&self) -> impl Iterator<Item = SignedChange> {
        (self.schedule_receipts.iter())
            .map(|(&change, &unix_ms)| ScheduleReceipt { change, unix_ms }.encode_record())
    }

    /// Returns the schedule that is the status of `key_id`, or that its destruction completes.
    pub(super) fn find_schedule(&self, key_id: &KeyId) -> Option<&Schedule> {
        let record = self.records.key_statuses.values.get(key_id)?;
        let sequence = match record.status {
            KeyStatus::PendingDestruction { .. } => record.sequence,
            KeyStatus::Destroyed => record.sequence.checked_sub(1)?,
            KeyStatus::Enabled | KeyStatus::Disabled => return None,
        };
        self.records.schedules.get(&(*key_id, sequence))
    }

    /// A change of release 0.1.0 has no expiry, so its period is unknown, and counts as 0.
    fn get_period_ms(&self, schedule: &Schedule) -> u64 {
        let find_expiry =
            || Some(self.changes.get(&schedule.change)?.parse_header().ok()??.expires_at_ms);
        let expires_at_ms = schedule.adopted_expiry_ms.or_else(find_expiry);
        schedule.not_before_ms.saturating_sub(expires_at_ms.unwrap_or(u64::MAX))
    }
}
