//! What a node reports about itself: its status, and its state per key.

use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;

use crate::api::{
    ErrorCode, InspectFilter, InspectionPage, KeyCounts, KeyPresence, KeyReport, KeyState,
    NodeState, NodeStatus, Operation, PeerStatus, RecoveryStatus, Request, RequestError,
    Requirement, VersionReport, Wait, WaitList,
};
use crate::cluster::{Permission, Placement};
use crate::encoding::hash_parts;
use crate::erasure::Erasures;
use crate::key::{PackedEntry, Stage};
use crate::lifecycle::Lifecycle;
use crate::list::Listings;
use crate::policy::compute_client_remaining_ms;
use crate::reconcile::Reconciler;
use crate::recovery_report::MAX_PART_KEY_COUNT;
use crate::route::Routes;
use crate::sign::Planner;
use crate::sweep::Sweep;
use crate::{Context, KeyId, NodeId, RecordDigest, health, link};

/// Shared references to the subsystems of a node.
pub(crate) struct NodeView<'a> {
    pub(crate) context: &'a Context,
    pub(crate) signing: &'a Planner,
    pub(crate) listings: &'a Listings,
    pub(crate) routes: &'a Routes,
    pub(crate) lifecycle: &'a Lifecycle,
    pub(crate) reconciler: &'a Reconciler,
    pub(crate) catalog: &'a crate::catalog::Catalog,
    pub(crate) sweep: &'a Sweep,
    pub(crate) scrub: &'a crate::scrub::Scrub,
    pub(crate) erasures: &'a Erasures,
    pub(crate) health: &'a health::Health,
}

impl NodeView<'_> {
    /// Returns the node's status. The cost does not depend on the number of keys.
    pub(crate) fn get_status(&self) -> NodeStatus {
        let recovery = self.get_recovery_status();
        let peers: Vec<_> = self
            .context
            .links
            .get_cell_peers()
            .iter()
            .map(|peer| self.get_peer_status(*peer))
            .collect();
        let is_unsettled = |key_id: &&KeyId| {
            self.context.keys.get_entry(key_id).is_some_and(|entry| {
                entry.get_committed().any(|version| version.get_stage() == Stage::Committed)
            })
        };
        let store = self.reconciler.report_store(self.context);
        NodeStatus {
            cluster_id: self.context.cluster.get_cluster_id(),
            version: Some(crate::VERSION.clone()),
            required_version: self.context.cluster.get_min_versions().find_node_upgrade().cloned(),
            node_id: self.context.id,
            incarnation: self
                .context
                .incarnation
                .and_then(|digest| self.context.cluster.get_incarnations().get(&digest))
                .map(|incarnation| incarnation.number),
            state: self.context.state,
            is_ready: self.health.is_ready(self.context, self.reconciler, self.signing),
            is_stopping: self.health.is_stopping,
            is_stop_planned: false,
            is_dealing_quota_exhausted: self
                .context
                .exhausted_audit_accounts
                .contains(&crate::AuditAccount::Dealings),
            exhausted_quota_count: self.context.exhausted_audit_accounts.len(),
            faults: self.health.list_faults(self.context),
            clock_offset_ms: self.context.clock_offset_ms,
            startup: link::get_startup_status(self.context),
            log_heads: self.context.cluster.get_log_heads().iter().copied().collect(),
            locked_entry: (self.context.cluster.get_open_lock())
                .map(|lock| lock.certificate.compute_digest()),
            stored_state_digest: self.context.gossip.get_stored_digest(),
            keys: KeyCounts {
                held: self.context.keys.count_held(),
                unsettled: self.reconciler.list_unsettled_keys().filter(is_unsettled).count(),
                by_holder_count: self.health.get_holder_counts(),
                awaiting_move: self.count_awaiting_move(),
                deciding_holders: self.sweep.list_deciding_holders(self.context, self.reconciler),
            },
            recovery,
            peers,
            open_session_count: self.signing.count_sessions()
                + self.lifecycle.count_sessions()
                + self.catalog.count_sessions()
                + self.reconciler.repairs.count_sessions()
                + self.routes.count_sessions(),
            waits: self.list_waits(),
            alarm_count: self.context.alarm_count,
            // Only the driver knows the volume.
            audit_remaining_days: None,
            retained_damage: 0,
            has_complete_inventory: store.has_complete_inventory,
            has_lost_store: store.has_lost_store,
            alarm_age_ms: (self.context.last_alarm.as_ref())
                .map(|(time, _)| (self.context.get_now() - *time).as_millis() as u64),
            alarm_kind: (self.context.last_alarm.as_ref())
                .and_then(|(_, alarm)| Some(serde_json::json!(alarm)["kind"].as_str()?.into())),
            freeze_count: self.context.cluster.list_freezes().count(),
            client_remaining_ms: compute_client_remaining_ms(
                &self.context.cluster,
                self.context.time.unix_ms,
            ),
            omitted_changes: self
                .context
                .cluster
                .list_omitted_changes()
                .map(|(digest, _)| digest)
                .collect(),
        }
    }

    /// L4, T7: counts the keys for which a retirement must wait.
    fn count_awaiting_move(&self) -> Option<usize> {
        let share_count = self.sweep.count_awaiting_move(self.context, self.reconciler);
        let count = self.catalog.add_handover_count(self.context, share_count);
        match self.context.count_protected_former_keys() {
            0 => count,
            protected_count => Some(protected_count.max(count.unwrap_or(0))),
        }
    }

    /// Returns whether `key_id` exists. This discloses nothing else, so it needs no permission.
    pub(crate) fn get_key_presence(&self, key_id: &KeyId) -> KeyPresence {
        let Context { cluster, id, .. } = self.context;
        let is_holder_in =
            |placement: &Arc<Placement>| placement.select_holders(key_id.get_seed()).contains(id);
        let is_holder =
            cluster.get_active_layouts().chain(cluster.get_retired_layouts()).any(is_holder_in);
        let entry = self.context.keys.find_durable(key_id);
        let is_present =
            entry.is_some_and(|entry| match cluster.find_destruction_sequence(key_id).is_some() {
                // T7: a cancellation needs shares, and a write in flight can be their erasure.
                true => entry.get_settled().is_some() && !self.context.keys.is_writing(key_id),
                false => entry.get_floor().is_some(),
            });
        let is_absent = || {
            entry.is_none()
                && (self.context.is_key_erased(key_id)
                    || health::is_certainly_absent(self.context, self.reconciler, key_id))
        };
        if self.context.state != NodeState::Serving {
            KeyPresence::Unknown
        } else if is_present {
            KeyPresence::Present
        } else if is_holder && is_absent() {
            match cluster.get_active_layouts().all(is_holder_in) {
                true => KeyPresence::Absent,
                false => KeyPresence::NotHeld,
            }
        } else {
            KeyPresence::Unknown
        }
    }

    /// D1: returns whether `key_id` is recovered here, destroyed or moved away, so that the store
    /// may erase its damaged records.
    pub(crate) fn can_erase_damage(&self, key_id: &KeyId) -> bool {
        if self.context.is_key_destroyed(key_id) {
            return self.context.can_erase_suspended_key(key_id)
                || (self.context.can_erase_key(key_id)
                    && self.context.has_counted_waiting_period(key_id));
        }
        if self.reconciler.has_damaged_key_moved(self.context, key_id) {
            return true;
        }
        // A key that no peer lists has no task either, so the state alone proves nothing.
        let state = self.reconciler.get_key_state(self.context, key_id);
        matches!(state, KeyState::Recovered | KeyState::Moved)
            && self.reconciler.has_damaged_key_quorum(self.context, key_id)
    }

    fn list_waits(&self) -> Vec<Wait> {
        let mut waits = WaitList::default();
        self.signing.collect_waits(self.context, &mut waits);
        self.routes.collect_waits(&mut waits);
        self.listings.collect_waits(&mut waits);
        self.lifecycle.dealings.collect_waits(&mut waits);
        self.lifecycle.settlements.collect_waits(None, &mut waits);
        self.reconciler.collect_waits(&mut waits);
        self.erasures.collect_waits(&mut waits);
        waits.0
    }

    pub(crate) fn get_recovery_status(&self) -> RecoveryStatus {
        let count_milliseconds =
            |time: crate::Instant| (time - self.context.started_at).as_millis() as u64;
        let mut status = RecoveryStatus {
            is_complete: self.reconciler.is_recovery_complete(self.context)
                && !self.reconciler.is_awaiting_catalog(self.context)
                && self.scrub.has_verified_loaded_shares(),
            is_catalog_unchecked: self.context.may_have_undiscovered_rows(),
            // T7: the guards read this, and a destruction can still be cancelled.
            has_settled_shares: health::has_settled_shares(self.context, self.reconciler)
                && self.scrub.has_verified_loaded_shares()
                && self.reconciler.list_missing_shares(self.context).next().is_none(),
            repaired: self.reconciler.repaired_keys.len(),
            pending: self.reconciler.count_pending_range_keys(self.context),
            unheard_peers: self.reconciler.list_unsynchronized_peers(self.context).collect(),
            last_repair_ms: self.reconciler.last_repair_at.map(count_milliseconds),
            approval_ms: self.context.gossip.approved_at.map(count_milliseconds),
            uptime_ms: count_milliseconds(self.context.get_now()),
            ..RecoveryStatus::default()
        };
        for (state, _, count) in self.reconciler.get_task_counts() {
            match state {
                KeyState::Pending => status.pending += count,
                KeyState::Blocked(reason) => {
                    status.blocked += count;
                    match status.block_reasons.last_mut() {
                        Some((last, total)) if *last == reason => *total += count,
                        _ => status.block_reasons.push((reason, count)),
                    }
                }
                KeyState::Abandoned => status.abandoned += count,
                KeyState::Unrecoverable => status.unrecoverable += count,
                KeyState::Recovered
                | KeyState::Moved
                | KeyState::Uncompared
                | KeyState::Unknown => {}
            }
        }
        status
    }

    fn get_peer_status(&self, node_id: NodeId) -> PeerStatus {
        let is_responsive = self.context.is_responsive(node_id);
        let get_zone =
            |node_id| self.context.cluster.get_nodes().get(&node_id).map(|node| &node.zone);
        PeerStatus {
            node_id,
            other_zone: get_zone(node_id)
                .filter(|zone| Some(*zone) != get_zone(self.context.id))
                .cloned(),
            is_responsive,
            silence_ms: self
                .context
                .links
                .get_last_received(node_id)
                .map(|time| (self.context.get_now() - time).as_millis() as u64),
            round_trip_us: self
                .context
                .links
                .get_round_trip(node_id)
                .map(|round_trip| round_trip.as_micros() as u64),
            is_renewal_overdue: self.context.links.get_overdue_peers().contains(&node_id),
            peer_format: self.context.links.get_format(node_id),
            can_sign: is_responsive && self.signing.can_sign_with(self.context, node_id),
        }
    }

    /// Returns one page of the node's state per key. The request is already authorized.
    pub(crate) fn inspect_keys(&self, request: &Request) -> Result<InspectionPage, RequestError> {
        let Operation::InspectKeys { filter, cursor, limit, salt } = &request.item.operation else {
            let message = "the operation is no inspection";
            return Err(RequestError::new(ErrorCode::InvalidRequest, message));
        };
        // T8, R7: a guard counts each share that these filters show.
        if matches!(filter, InspectFilter::All | InspectFilter::FewSharesWithout(_))
            && !self.scrub.has_verified_loaded_shares()
        {
            let message = format!("node_id {} is still verifying its shares", self.context.id);
            return Err(RequestError::new(ErrorCode::Unavailable, message));
        }
        let max_limit =
            if *filter == InspectFilter::Report { MAX_PART_KEY_COUNT } else { u32::MAX };
        let (cursor, limit, salt) = (&cursor[..], max_limit.min(*limit) as usize, *salt);
        let invalid_cursor = |_| {
            RequestError::new(
                ErrorCode::InvalidRequest,
                format!(
                    "cursor {} does not belong to this filter",
                    const_hex::encode(&cursor[..cursor.len().min(64)])
                ),
            )
        };
        // T5: a record has the public key and the chain code.
        let client = self.context.cluster.get_clients().get(&request.authorization.client);
        let includes_records = matches!(filter, InspectFilter::FewSharesWithout(_))
            && client.is_some_and(|client| client.has_permission(Permission::Read, None));
        let report_key = |key_id: &KeyId| {
            let settled =
                includes_records.then(|| self.context.find_settled(key_id)?.to_certified());
            KeyReport { settled_record: settled.flatten(), ..self.report_key(*key_id, salt) }
        };
        if *filter == InspectFilter::Repaired {
            let offset = if cursor.is_empty() {
                0
            } else {
                u64::from_be_bytes(cursor.try_into().map_err(invalid_cursor)?) as usize
            };
            let repaired_keys = &self.reconciler.repaired_keys;
            let keys: Vec<_> =
                repaired_keys.list_keys(offset).take(limit).map(report_key).collect();
            let next_cursor = Bytes::copy_from_slice(&((offset + keys.len()) as u64).to_be_bytes());
            return Ok(InspectionPage {
                report_part: None,
                is_last: offset + keys.len() >= repaired_keys.len(),
                keys,
                next_cursor,
            });
        }
        if let InspectFilter::Key(key_id) = filter {
            let is_known =
                self.context.keys.get_entry(key_id).is_some() || self.reconciler.has_task(key_id);
            return Ok(InspectionPage {
                report_part: None,
                keys: is_known.then(|| report_key(key_id)).into_iter().collect(),
                next_cursor: Bytes::new(),
                is_last: true,
            });
        }
        let start = if cursor.is_empty() {
            KeyId::MIN
        } else {
            KeyId(cursor.try_into().map_err(invalid_cursor)?)
        };
        let mut keys = Vec::new();
        let key_ids = self.reconciler.list_known_keys(self.context, Bound::Included(start));
        for (scanned_count, key_id) in key_ids.enumerate() {
            if keys.len() >= limit || scanned_count >= self.context.limits.inspection_scanned_keys {
                return Ok(InspectionPage {
                    report_part: None,
                    keys,
                    next_cursor: Bytes::copy_from_slice(&key_id.0),
                    is_last: false,
                });
            }
            keys.extend(self.matches_filter(filter, &key_id).then(|| report_key(&key_id)));
        }
        Ok(InspectionPage { report_part: None, keys, next_cursor: Bytes::new(), is_last: true })
    }

    fn matches_filter(&self, filter: &InspectFilter, key_id: &KeyId) -> bool {
        match filter {
            InspectFilter::Unrecovered => !matches!(
                self.reconciler.get_key_state(self.context, key_id),
                KeyState::Recovered | KeyState::Moved
            ),
            InspectFilter::AtRiskWithout(node_ids) => health::is_key_at_risk(
                self.context,
                self.reconciler,
                key_id,
                node_ids,
                Requirement::Signing,
            ),
            InspectFilter::FewSharesWithout(node_ids) => health::is_key_at_risk(
                self.context,
                self.reconciler,
                key_id,
                node_ids,
                Requirement::Share,
            ),
            InspectFilter::All
            | InspectFilter::Key(_)
            | InspectFilter::Repaired
            | InspectFilter::Report => true,
        }
    }

    /// Returns this node's state for `key_id`, with salted hashes of its shares if `salt` is given.
    pub(crate) fn report_key(&self, key_id: KeyId, salt: Option<[u8; 16]>) -> KeyReport {
        let entry = self.context.keys.get_entries().get(&key_id);
        let list_versions = || entry.into_iter().flat_map(PackedEntry::list_versions);
        let hash_share = |digest| {
            let salt = salt?;
            let held = self.context.keys.get_entry(&key_id)?.find_version(&digest)?;
            let share = held.share.expose_secret().expose_bytes();
            Some(RecordDigest(hash_parts("keymend/1/share-hash", &[&salt, share])))
        };
        let versions = list_versions().map(|version| VersionReport {
            id: version.id,
            stage: version.stage,
            holders: version.record.holders,
            share_hash: hash_share(version.id.digest),
        });
        let mut waits = WaitList::default();
        self.reconciler.collect_key_wait(key_id, &mut waits);
        if list_versions().any(|version| version.stage != Stage::Settled) {
            self.lifecycle.collect_key_waits(key_id, &mut waits);
        }
        KeyReport {
            key_id,
            waits: waits.0,
            scheme: list_versions().next().map(|version| version.record.descriptor.scheme),
            state: self.reconciler.get_key_state(self.context, &key_id),
            versions: versions.collect(),
            settled_record: None,
        }
    }
}
