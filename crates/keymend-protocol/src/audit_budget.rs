//! Bounds the audit events that need no new authorization by a client or the operators (S6).
//!
//! An event whose [`Cause`] is new is always logged. Any other event that an anonymous client or
//! a peer can provoke spends the budget of its [`Source`], and beyond it is counted in a summary.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::{Discriminant, discriminant};
use std::time::Duration;

use crate::api::{ErrorCode, Request};
use crate::key::KeyRecord;
use crate::{Alarm, AuditEvent, IncarnationDigest, Instant, KeyId, NodeId, RecordDigest, Time};

/// A source can log this many events at once, and then one per [`REFILL_INTERVAL`].
const BURST_EVENT_COUNT: u32 = 100;
const REFILL_INTERVAL: Duration = Duration::from_secs(10);
/// The time from the first counted event to its summary.
const SUMMARY_DELAY: Duration = Duration::from_secs(60);
const DAY_MS: u64 = 86_400_000;

/// The authorization of an event. It entitles to one line until it expires.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Cause {
    expires_at_ms: u64,
    digest: [u8; 16],
}

impl Cause {
    /// Identifies an item that a client has signed. `item_hash` is the hash of `request.item`.
    /// A line without the request's evidence must not suppress a later one with it.
    pub(crate) fn from_request(
        request: &Request,
        item_hash: &[u8; 32],
        has_evidence: bool,
    ) -> Self {
        let authorization = &request.authorization;
        let mut cause =
            Self::new(authorization.expires_at_ms, [&authorization.client.0, item_hash]);
        cause.digest[0] ^= u8::from(has_evidence);
        cause
    }

    /// Identifies the help for one incarnation's repairs of one key on the day of `unix_ms`. No
    /// cause of a repair names the version, because a corrupt node can produce any number of them.
    pub(crate) fn from_repair(requester: IncarnationDigest, key_id: KeyId, unix_ms: u64) -> Self {
        Self::new(compute_day_end(unix_ms), [&requester.0, &key_id.0])
    }

    /// Identifies this node's repairs of one key, or its dealings of one key to one set of
    /// recipients, on the day of `unix_ms`. A holder can provoke both again and again.
    pub(crate) fn from_event(event: &AuditEvent, unix_ms: u64) -> Option<Self> {
        let expires_at_ms = compute_day_end(unix_ms);
        match event {
            AuditEvent::Repaired { key_id, .. } => Some(Self::new(expires_at_ms, [&key_id.0, &[]])),
            AuditEvent::Dealt { key_id, recipients, .. } => {
                let recipients = recipients.map(|node_id| node_id.0.to_le_bytes());
                Some(Self::new(expires_at_ms, [&key_id.0, recipients.as_flattened()]))
            }
            _ => None,
        }
    }

    /// Identifies the settlement of the version `record`, which happens once.
    pub(crate) fn from_settlement(record: RecordDigest) -> Self {
        Self::new(0, [&record.0, &[]])
    }

    /// Identifies the request of `refresh` on the day of `unix_ms`. Until that request settles, a
    /// peer can replay it beside each supersession.
    pub(crate) fn from_superseded_refresh(refresh: &KeyRecord, unix_ms: u64) -> Self {
        Self::new(compute_day_end(unix_ms), [&refresh.key_id.0, &refresh.origin.0])
    }

    /// Returns the least cause that has not expired at `unix_ms`.
    pub(crate) fn get_first_valid(unix_ms: u64) -> Self {
        Self { expires_at_ms: unix_ms, digest: [0; 16] }
    }

    fn new(expires_at_ms: u64, [first, second]: [&[u8]; 2]) -> Self {
        let mut digest = [0; 16];
        blake3::Hasher::new().update(first).update(second).finalize_xof().fill(&mut digest);
        Self { expires_at_ms, digest }
    }
}

fn compute_day_end(unix_ms: u64) -> u64 {
    (unix_ms / DAY_MS + 1) * DAY_MS
}

/// The events that share a budget. Nobody can choose among many sources.
#[derive(PartialEq, Eq)]
enum Source {
    Refusal(ErrorCode),
    Signature,
    Dealing,
    Supersession,
    Repair,
    Contribution(NodeId),
    Checkpoint(NodeId),
    Alarm(Discriminant<Alarm>, Option<NodeId>),
}

impl Source {
    /// Returns `None` for an event that has its own bound, or that only a durable change causes.
    fn from_event(event: &AuditEvent) -> Option<Self> {
        match event {
            AuditEvent::Refused { code, .. } => Some(Self::Refusal(*code)),
            AuditEvent::Signed { .. } => Some(Self::Signature),
            AuditEvent::Dealt { .. }
            | AuditEvent::DealtCreation { .. }
            | AuditEvent::Exported { .. } => Some(Self::Dealing),
            AuditEvent::VersionSettled { .. } => Some(Self::Supersession),
            AuditEvent::Repaired { .. } => Some(Self::Repair),
            AuditEvent::Contributed { requester, .. }
            | AuditEvent::ContributedRange { requester, .. } => {
                Some(Self::Contribution(*requester))
            }
            AuditEvent::PeerCheckpoint { node_id, .. } => Some(Self::Checkpoint(*node_id)),
            AuditEvent::Alarm { alarm } => {
                let peer = match alarm {
                    Alarm::PeerMisbehaved { node_id, .. }
                    | Alarm::DuplicateIncarnation { node_id } => Some(*node_id),
                    _ => None,
                };
                Some(Self::Alarm(discriminant(alarm), peer))
            }
            AuditEvent::Authorized { .. }
            | AuditEvent::ChangeAccepted { .. }
            | AuditEvent::RepairedRange { .. }
            | AuditEvent::Erased { .. }
            | AuditEvent::Summary { .. } => None,
        }
    }
}

struct Account {
    source: Source,
    /// When the whole burst is available again.
    refilled_at: Instant,
    excess: Option<Excess>,
}

/// The events of one source that await their summary.
struct Excess {
    due_at: Instant,
    count: u64,
    last_event: AuditEvent,
}

/// Decides which events become lines of the audit log.
#[derive(Default)]
pub(crate) struct AuditBudget {
    logged_causes: BTreeSet<Cause>,
    /// The keys that range events have named, by the end of the day and the requester.
    logged_range_keys: BTreeMap<(u64, IncarnationDigest), BTreeSet<[u64; 2]>>,
    accounts: Vec<Account>,
}

impl AuditBudget {
    /// Returns `event` if it is to be logged, and otherwise counts it.
    pub(crate) fn admit_event(
        &mut self,
        event: AuditEvent,
        cause: Option<Cause>,
        now: Instant,
    ) -> Option<AuditEvent> {
        if cause.is_some_and(|cause| self.logged_causes.insert(cause)) {
            return Some(event);
        }
        let Some(source) = Source::from_event(&event) else { return Some(event) };
        let account = match self.accounts.iter().position(|account| account.source == source) {
            Some(index) => &mut self.accounts[index],
            None => self.accounts.push_mut(Account { source, refilled_at: now, excess: None }),
        };
        let refilled_at = account.refilled_at.max(now) + REFILL_INTERVAL;
        if refilled_at <= now + BURST_EVENT_COUNT * REFILL_INTERVAL {
            account.refilled_at = refilled_at;
            return Some(event);
        }
        let excess = account.excess.take();
        let (due_at, count) =
            excess.map_or((now + SUMMARY_DELAY, 0), |old| (old.due_at, old.count));
        account.excess = Some(Excess { due_at, count: count + 1, last_event: event });
        None
    }

    /// Like [`Self::admit_event`], for the contributions to the `key_ids` of one range.
    ///
    /// The requester chooses the bounds of a range, so only a key that is new to it is a cause.
    pub(crate) fn admit_range_help(
        &mut self,
        (requester, incarnation): (NodeId, IncarnationDigest),
        mut key_ids: Vec<KeyId>,
        time: Time,
    ) -> Option<AuditEvent> {
        let key_count = Some(key_ids.len()).filter(|count| *count > 0)?;
        let logged =
            self.logged_range_keys.entry((compute_day_end(time.unix_ms), incarnation)).or_default();
        // The first word is part of the seed, and the last is part of the fingerprint.
        key_ids.retain(|key_id| {
            logged.insert([0, 4].map(|index| u64::from_be_bytes(key_id.0.as_chunks().0[index])))
        });
        let is_new = !key_ids.is_empty();
        let event = AuditEvent::ContributedRange { requester, key_count, key_ids };
        if is_new { Some(event) } else { self.admit_event(event, None, time.monotonic) }
    }

    /// Returns the summaries that are due at `now`, or all of them for `None`.
    pub(crate) fn take_summaries(&mut self, now: Option<Instant>) -> Vec<AuditEvent> {
        let is_due = |excess: &mut Excess| now.is_none_or(|now| excess.due_at <= now);
        (self.accounts.iter_mut())
            .filter_map(|account| account.excess.take_if(is_due))
            .map(|excess| AuditEvent::Summary {
                count: excess.count,
                last_event: Box::new(excess.last_event),
            })
            .collect()
    }

    /// Frees the causes that no valid message can repeat at `unix_ms`.
    pub(crate) fn remove_expired_causes(&mut self, unix_ms: u64) {
        self.logged_causes = self.logged_causes.split_off(&Cause::get_first_valid(unix_ms));
        self.logged_range_keys.retain(|(expires_at_ms, _), _| *expires_at_ms >= unix_ms);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repairs_of_further_versions_spend_the_budget() {
        let mut budget = AuditBudget::default();
        let is_logged = |version: &u64| {
            let (key_id, record) = (KeyId([*version as u8; 40]), RecordDigest([0; 32]));
            let event = AuditEvent::Repaired { key_id, version: *version, record };
            let cause = Cause::from_event(&event, 0);
            budget.admit_event(event, cause, Instant(0)).is_some()
        };
        assert_eq!((0..1000).filter(is_logged).count(), 256 + 100);
    }

    #[test]
    fn repeated_dealings_spend_the_budget_and_each_key_is_logged_daily() {
        let mut budget = AuditBudget::default();
        let mut count_logged = |unix_ms: u64, key_count: u64| {
            budget.remove_expired_causes(unix_ms);
            let is_logged = |version: &u64| {
                let event = AuditEvent::Dealt {
                    key_id: KeyId([(version % key_count) as u8; 40]),
                    version: *version,
                    layout: 1,
                    recipients: [1, 2, 3, 4, 5].map(NodeId),
                };
                let cause = Cause::from_event(&event, unix_ms);
                budget.admit_event(event, cause, Instant(unix_ms * 1000)).is_some()
            };
            (0..1000).filter(is_logged).count()
        };
        assert_eq!(count_logged(0, 200), 200 + 100);
        assert_eq!(count_logged(30_000, 201), 1 + 3);
        assert_eq!(count_logged(DAY_MS + 1, 50), 50 + 100);
        assert_eq!(budget.logged_causes.len(), 50);
        let summaries = budget.take_summaries(None);
        assert!(
            matches!(summaries[..], [AuditEvent::Summary { count: 2546, .. }]),
            "{summaries:?}"
        );
    }
}
