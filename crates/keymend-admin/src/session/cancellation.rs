//! T7: the cancellation of a destruction that the holders may already have carried out.

use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use keymend_types::api::KeyPresence;
use keymend_types::cluster::{Change, KeyStatus, KeyStatusRecord, Record};
use keymend_types::{KeyId, NodeId};

use super::Session;
use crate::text::format_list;
use crate::{Error, Refusal, Result, get_unix_time_ms};

const CONCURRENT_QUERY_COUNT: usize = 256;
/// Bounds the wait for holders that are writing the entry of a key.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);
const QUERY_INTERVAL: Duration = Duration::from_millis(200);

impl Session {
    /// Refuses a `change` that cancels destructions offline, or only of keys whose shares are erased.
    ///
    /// Silent holders do not prevent a cancellation, because their return would start the erasure.
    /// Neither does an erased key beside one that the change can still keep.
    pub(super) async fn check_cancellations(&self, change: &Change) -> Result<()> {
        let (state, now_ms) = (self.get_state(), get_unix_time_ms());
        let key_ids = list_statuses(change).map(|record| record.key_id);
        let key_ids =
            Vec::from_iter(key_ids.filter(|key_id| state.is_key_destroyed(key_id, now_ms)));
        if let (None, Some(&key_id)) = (&self.cluster_status, key_ids.first()) {
            return Err(Refusal::OfflineCancellation { key_id }.into());
        }
        let presences = self.fetch_presences(key_ids, |_| true).await;
        let are_all_erased = presences.iter().all(|(_, presence)| *presence == KeyPresence::Absent);
        let erased = presences.first().filter(|_| are_all_erased);
        erased.map_or(Ok(()), |&(key_id, _)| Err(Refusal::DestroyedKey { key_id }.into()))
    }

    /// Fails unless 3 holders keep their share of each key whose destruction `change` cancels, or that
    /// it enables after one. Only the `informed` nodes, which have stored `change`, erase nothing more.
    pub(super) async fn confirm_cancellations(
        &self,
        change: &Change,
        informed: &[NodeId],
    ) -> Result<()> {
        let (state, deadline) = (self.get_state(), Instant::now() + CONFIRMATION_TIMEOUT);
        let needs_shares = |record: &&KeyStatusRecord| {
            state.find_destruction_sequence(&record.key_id).is_some_and(|sequence| {
                match record.status {
                    KeyStatus::Enabled => true,
                    KeyStatus::Disabled => record.sequence <= sequence.saturating_add(1),
                    KeyStatus::PendingDestruction { .. } | KeyStatus::Destroyed => false,
                }
            })
        };
        let key_ids = list_statuses(change).filter(needs_shares).map(|record| record.key_id);
        let mut key_ids = Vec::from_iter(key_ids.filter(|_| self.cluster_status.is_some()));
        let has_informed_holder = |key_id: &&KeyId| {
            (state.get_active_layouts())
                .flat_map(|layout| layout.select_holders(key_id.get_seed()))
                .any(|holder| informed.contains(&holder))
        };
        let unprotected_ids =
            Vec::from_iter(key_ids.iter().filter(|key_id| !has_informed_holder(key_id)));
        ensure!(
            unprotected_ids.is_empty(),
            Error::Incomplete(format!(
                "no holder of the keys {} has stored the cancellation, so they can be ERASED as soon as all their \
                 holders run; keep one holder of each stopped until another has stored a `keymend key disable`, \
                 which needs no quorum",
                format_list(unprotected_ids)
            ))
        );
        loop {
            let mut presences =
                self.fetch_presences(key_ids, |node_id| informed.contains(node_id)).await;
            presences.retain(|(_, presence)| *presence != KeyPresence::Present);
            key_ids = presences.into_iter().map(|(key_id, _)| key_id).collect();
            if key_ids.is_empty() {
                return Ok(());
            }
            ensure!(
                Instant::now() < deadline,
                Error::Incomplete(format!(
                    "fewer than 3 holders that have the cancellation confirm their shares of the keys {}, \
                     which may be erased; any other key of the change is kept; repeat `keymend key enable` \
                     once all holders run",
                    format_list(key_ids)
                ))
            );
            tokio::time::sleep(QUERY_INTERVAL).await;
        }
    }

    async fn fetch_presences(
        &self,
        key_ids: Vec<KeyId>,
        is_asked: impl Fn(&NodeId) -> bool + Copy,
    ) -> Vec<(KeyId, KeyPresence)> {
        let queries = Vec::from_iter(key_ids.into_iter().map(|key_id| async move {
            (key_id, self.client.get_key_presence_among(key_id, is_asked).await)
        }));
        stream::iter(queries).buffered(CONCURRENT_QUERY_COUNT).collect().await
    }
}

fn list_statuses(change: &Change) -> impl Iterator<Item = &KeyStatusRecord> {
    change.get_records().iter().filter_map(|record| match record {
        Record::KeyStatus(record) => Some(record),
        _ => None,
    })
}
