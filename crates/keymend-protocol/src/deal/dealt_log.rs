//! Which dealings of its shares a node has written to the audit log.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Plan;
use crate::api::MAX_EXPIRY_MS;
use crate::cluster::LayoutId;
use crate::{Instant, KeyId, Seed};

/// A peer can repeat a plan without end, so each authorization (T4) is logged once per layout.
#[derive(Default)]
pub(super) struct DealtLog {
    /// The layout of the recipients.
    layout: Option<LayoutId>,
    /// The keys that were dealt without a client's request.
    unrequested: BTreeSet<KeyId>,
    /// The origins of refreshes, until their requests have expired.
    requested: BTreeMap<(KeyId, Seed), Instant>,
}

impl DealtLog {
    /// Notes that this node deals `key_id` for `plan`. Returns false if that is already logged.
    pub(super) fn insert_dealing(&mut self, key_id: KeyId, plan: &Plan, now: Instant) -> bool {
        if self.layout != Some(plan.layout) {
            *self = Self { layout: Some(plan.layout), ..Self::default() };
        }
        let origin = plan.get_origin();
        if origin == key_id.get_seed() {
            return self.unrequested.insert(key_id);
        }
        let expires_at = now + Duration::from_millis(MAX_EXPIRY_MS);
        self.requested.insert((key_id, origin), expires_at).is_none()
    }

    pub(super) fn remove_expired(&mut self, now: Instant) {
        self.requested.retain(|_, expires_at| *expires_at > now);
    }
}
