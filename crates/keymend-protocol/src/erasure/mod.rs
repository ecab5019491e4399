//! T7: a holder erases a destroyed key only by replacing its entry with an erasure certificate.
//!
//! Each holder votes once it has counted the waiting period itself, and [`Context::can_erase_key`]
//! holds. Three votes in each active layout yield a certificate. A holder that lacks it asks the others.
//! `journal/erasure-certificates.md` has the argument.

mod keyring;
mod signers;
mod verify;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::THRESHOLD;
use serde::{Deserialize, Serialize};

pub(crate) use self::keyring::ErasedKeys;
use crate::api::{WaitList, WaitReason};
use crate::cluster::{ScheduleReceipt, has_quorum};
use crate::key::{Destruction, Endorsement, ErasureCertificate};
use crate::reconcile::Reconciler;
use crate::schedule::JobResult;
use crate::{Context, Instant, KeyId, NodeId};

/// R9: how many key statuses, and how many open erasures, one tick examines.
const KEYS_PER_TICK: usize = 1024;
/// Bounds the duration of a job.
const MAX_MESSAGE_KEYS: usize = 128;
const MIN_REQUEST_INTERVAL: Duration = Duration::from_millis(500);
const MAX_REQUEST_INTERVAL: Duration = Duration::from_secs(16);

/// A holder's signature of a destruction.
pub type Vote = (Destruction, Endorsement);

/// The messages by which holders obtain erasure certificates.
#[derive(Debug, Serialize, Deserialize)]
pub enum ErasureMessage {
    /// Asks for the certificates of these keys, or else for the receiver's votes.
    Request(Vec<KeyId>),
    /// The sender's own votes.
    Votes(Vec<Vote>),
    /// Answers a request, or a query about an erased key.
    Certificates(Vec<Arc<ErasureCertificate>>),
}

pub(crate) enum ErasureResult {
    /// The valid votes of a holder, which can be this node.
    Votes(NodeId, Vec<Vote>),
    /// This node's votes for a holder whose request a certificate alone may not satisfy.
    Answer(NodeId, Vec<Vote>),
    Certificates(Vec<Arc<ErasureCertificate>>),
    InvalidSignature(NodeId),
}

impl From<ErasureResult> for JobResult {
    fn from(result: ErasureResult) -> Self {
        Self::Erasure(result)
    }
}

/// A destroyed key of which this node still has an entry, or lacks a durable certificate.
struct OpenErasure {
    destruction: Destruction,
    has_voted: bool,
    votes: BTreeMap<NodeId, Endorsement>,
    /// The holders that have sent a certificate.
    certified_nodes: BTreeSet<NodeId>,
    next_request_at: Instant,
    request_interval: Duration,
    /// The peers that this node waited for when it last examined the key, if it has an entry to erase.
    blockers: Option<BTreeSet<NodeId>>,
}

#[derive(Default)]
pub(crate) struct Erasures {
    open: BTreeMap<KeyId, OpenErasure>,
    /// The next tick continues after this open key.
    last_examined_key: Option<KeyId>,
    /// Where the running scan of the key statuses continues.
    scan_cursor: Option<KeyId>,
    /// Whether a scan has begun since the cluster state last changed.
    is_scan_current: bool,
    /// Whether this process has finished a scan, and so has renewed the receipts that it has loaded.
    has_finished_scan: bool,
    /// The time of the first tick.
    started_at: Option<Instant>,
    /// C4: these are stored once the cluster version allows it.
    unstored_receipts: Vec<ScheduleReceipt>,
    /// The value of [`Self::count_waits`] at the latest tick.
    waits: (usize, BTreeSet<NodeId>),
}

impl Erasures {
    pub(crate) fn handle_cluster_change(&mut self, context: &mut Context) {
        context.update_erasure_certificates();
        self.open.retain(|_, open| open.destruction.is_winner(&context.cluster));
        // A retirement can make the received votes sufficient, and only a vote assembles a certificate.
        for open in self.open.values_mut().filter(|open| open.votes.len() >= THRESHOLD) {
            open.has_voted &= open.assemble_certificate(context).is_none();
        }
        self.is_scan_current = false;
    }

    /// Opens the erasure of `key_id` if the key is destroyed, and the node has a part in that.
    pub(crate) fn open_erasure(&mut self, context: &Context, key_id: KeyId) {
        if let Some(destruction) = Destruction::find_winner(&context.cluster, &key_id)
            && !self.open.contains_key(&key_id)
            && is_unfinished(context, &key_id)
        {
            let open = OpenErasure {
                destruction,
                has_voted: false,
                votes: BTreeMap::new(),
                certified_nodes: BTreeSet::new(),
                next_request_at: context.get_now(),
                request_interval: MIN_REQUEST_INTERVAL,
                blockers: None,
            };
            self.open.insert(key_id, open);
        }
    }

    pub(crate) fn handle_tick(&mut self, context: &mut Context, reconciler: &Reconciler) {
        self.scan_key_statuses(context);
        if !self.unstored_receipts.is_empty() && context.cluster.can_store_schedule_receipts() {
            context.store_schedule_receipts(std::mem::take(&mut self.unstored_receipts));
        }
        context.store_cancelled_destructions();
        let last = self.last_examined_key.unwrap_or(KeyId::MIN);
        let keys = self.open.range((Excluded(last), Unbounded)).chain(self.open.range(..=last));
        let key_ids: Vec<_> = keys.map(|(key_id, _)| *key_id).take(KEYS_PER_TICK).collect();
        self.last_examined_key = key_ids.last().copied();
        self.advance_erasures(context, reconciler, key_ids);
        self.waits = self.count_waits();
    }

    fn scan_key_statuses(&mut self, context: &mut Context) {
        let (now, unix_ms) = (context.get_now(), context.time.unix_ms);
        // The monotonic clock keeps this right after a correction of the wall clock.
        let uptime = now - *self.started_at.get_or_insert(now);
        let started_at_ms = unix_ms.saturating_sub(uptime.as_millis() as u64);
        if self.scan_cursor.is_none() && !std::mem::replace(&mut self.is_scan_current, true) {
            self.scan_cursor = Some(KeyId::MIN);
        }
        let Some(start) = self.scan_cursor else { return };
        let mut key_ids =
            context.cluster.get_key_statuses().range(start..).map(|(key_id, _)| *key_id);
        let slice = Vec::from_iter(key_ids.by_ref().take(KEYS_PER_TICK));
        self.scan_cursor = key_ids.next();
        drop(key_ids);
        for key_id in slice {
            // P10: the disk can be a restored one, which has lost the cancellation of a pending erasure.
            // A move can make any node a holder, and only a certificate shows that none is pending.
            if !self.has_finished_scan
                && (has_entry(context, &key_id) || !context.is_key_erased(&key_id))
                && context.has_counted_waiting_period(&key_id)
            {
                self.unstored_receipts
                    .extend(context.cluster.renew_destruction_receipt(&key_id, unix_ms));
            }
            let receipts = [
                context.cluster.record_schedule_receipt(&key_id, unix_ms),
                context.cluster.record_destruction_receipt(&key_id, started_at_ms, unix_ms),
            ];
            self.unstored_receipts.extend(receipts.into_iter().flatten());
            context.cluster.prune_cancelled_destruction(&key_id);
            self.open_erasure(context, key_id);
        }
        self.has_finished_scan |= self.scan_cursor.is_none();
    }

    fn advance_erasures(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        key_ids: Vec<KeyId>,
    ) {
        let (mut destructions, mut requests, mut peers) = (Vec::new(), Vec::new(), BTreeSet::new());
        for key_id in key_ids {
            if !is_unfinished(context, &key_id) {
                self.open.remove(&key_id);
            }
            let Some(open) = self.open.get_mut(&key_id) else { continue };
            let is_final = context.can_erase_key(&key_id);
            let has_counted = self.has_finished_scan && context.has_counted_waiting_period(&key_id);
            let is_counting = context.awaits_own_count(&key_id)
                || (!context.is_key_erased(&key_id) && !has_counted);
            if context.is_key_destroyed(&key_id) {
                let mut blockers = context.list_erasure_blockers(&key_id);
                peers.extend(&blockers);
                blockers.extend(is_counting.then_some(context.id));
                open.blockers = has_entry(context, &key_id).then_some(blockers);
            }
            if context.is_key_erased(&key_id) {
                // D1: a new record would supersede a damaged one, which can be a share.
                let can_store =
                    !context.keys.erased.is_durable(&key_id) && !reconciler.may_have_damage;
                if (context.can_erase_suspended_key(&key_id) || can_store)
                    && !context.keys.is_writing(&key_id)
                {
                    context.rewrite_key(key_id);
                }
            } else if is_final && !is_counting && !std::mem::replace(&mut open.has_voted, true) {
                destructions.push(open.destruction);
                open.request_interval = MIN_REQUEST_INTERVAL;
                open.next_request_at = context.get_now() + open.request_interval;
            } else if context.get_now() >= open.next_request_at {
                open.next_request_at = context.get_now() + open.request_interval;
                open.request_interval = (2 * open.request_interval).min(MAX_REQUEST_INTERVAL);
                requests.push((key_id, key_id));
            }
        }
        context.request_erasure_answers(&peers);
        for destructions in destructions.chunks(MAX_MESSAGE_KEYS) {
            verify::sign_votes(context, destructions.to_vec(), None);
        }
        send_to_holders(context, requests, ErasureMessage::Request);
    }

    pub(crate) fn handle_message(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        message: ErasureMessage,
    ) {
        match message {
            ErasureMessage::Request(key_ids) => self.answer_request(context, sender, &key_ids),
            ErasureMessage::Votes(mut votes) => {
                votes.truncate(MAX_MESSAGE_KEYS);
                votes.retain(|(destruction, _)| {
                    (self.find_uncertified(context, destruction))
                        .is_some_and(|open| !open.votes.contains_key(&sender))
                        && list_holders(context, &destruction.key_id).contains(&sender)
                });
                verify::verify_votes(context, sender, votes);
            }
            ErasureMessage::Certificates(mut certificates) => {
                certificates.truncate(MAX_MESSAGE_KEYS);
                certificates.retain(|certificate| {
                    let destruction = &certificate.destruction;
                    let Some(open) = self.find_uncertified(context, destruction) else {
                        return may_inherit_certificate(context, destruction);
                    };
                    let holders = list_holders(context, &destruction.key_id);
                    open.certified_nodes.extend(holders.get(&sender));
                    true
                });
                verify::verify_certificates(context, sender, certificates);
            }
        }
    }

    /// Returns the open erasure of `destruction`, unless that has a certificate or does not win.
    fn find_uncertified(
        &mut self,
        context: &Context,
        destruction: &Destruction,
    ) -> Option<&mut OpenErasure> {
        self.open_erasure(context, destruction.key_id);
        (self.open.get_mut(&destruction.key_id)).filter(|open| {
            open.destruction == *destruction && !context.is_key_erased(&destruction.key_id)
        })
    }

    fn answer_request(&mut self, context: &mut Context, sender: NodeId, key_ids: &[KeyId]) {
        let (mut certificates, mut votes) = (Vec::new(), Vec::new());
        for key_id in key_ids.iter().take(MAX_MESSAGE_KEYS) {
            self.open_erasure(context, *key_id);
            match context.keys.erased.find_in_force(key_id) {
                Some(certificate) => certificates.push(certificate.clone()),
                None => votes.extend(
                    (self.open.get(key_id))
                        .and_then(|open| Some((open.destruction, *open.votes.get(&context.id)?))),
                ),
            }
        }
        send_further_votes(context, sender, &certificates);
        if !certificates.is_empty() {
            context.send_message(sender, ErasureMessage::Certificates(certificates));
        }
        if !votes.is_empty() {
            context.send_message(sender, ErasureMessage::Votes(votes));
        }
    }

    pub(crate) fn handle_result(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        result: ErasureResult,
    ) {
        let certificates = match result {
            ErasureResult::Votes(signer, votes) => self.count_votes(context, signer, votes),
            ErasureResult::Answer(requester, mut votes) => {
                votes.retain(|(destruction, _)| destruction.is_winner(&context.cluster));
                return context.send_message(requester, ErasureMessage::Votes(votes));
            }
            ErasureResult::Certificates(certificates) => certificates,
            ErasureResult::InvalidSignature(sender) => {
                return context
                    .report_misbehavior(sender, "its erasure vote or certificate is invalid");
            }
        };
        let mut key_ids = Vec::new();
        for certificate in certificates {
            let destruction @ Destruction { key_id, .. } = certificate.destruction;
            if let Some(open) = self.find_uncertified(context, &destruction) {
                let is_counted = signers::is_waiting_period_counted(
                    context,
                    reconciler,
                    &certificate,
                    &open.votes,
                );
                if signers::is_certificate_trusted(context, reconciler, &certificate, open)
                    && (is_counted || signers::can_suspend_uncounted(context, &key_id))
                {
                    key_ids.push(key_id);
                    context.insert_erasure_certificate(certificate);
                    if is_counted {
                        context.keys.erased.mark_counted(&key_id);
                    }
                }
            } else if may_inherit_certificate(context, &destruction)
                && reconciler.is_unrecoverable(&key_id)
                && !reconciler.may_have_damage
                && signers::has_known_signers(context, reconciler, &certificate)
            {
                context.insert_erasure_certificate(certificate);
                context.rewrite_key(key_id);
            }
        }
        self.advance_erasures(context, reconciler, key_ids);
    }

    /// Returns the certificates that the `votes` of `signer` complete. The other holders get those, and
    /// this node's own votes.
    fn count_votes(
        &mut self,
        context: &mut Context,
        signer: NodeId,
        votes: Vec<Vote>,
    ) -> Vec<Arc<ErasureCertificate>> {
        let (mut own_votes, mut certificates) = (Vec::new(), Vec::new());
        for vote @ (destruction, endorsement) in votes {
            let Some(open) = self.find_uncertified(context, &destruction) else { continue };
            open.votes.insert(signer, endorsement);
            certificates.extend(open.assemble_certificate(context));
            own_votes.extend((signer == context.id).then_some((destruction.key_id, vote)));
        }
        send_to_holders(context, own_votes, ErasureMessage::Votes);
        let keyed =
            certificates.iter().map(|complete| (complete.destruction.key_id, complete.clone()));
        send_to_holders(context, keyed.collect(), ErasureMessage::Certificates);
        certificates
    }

    /// Counts the keys whose entries await their erasure, and returns the peers that delay it.
    fn count_waits(&self) -> (usize, BTreeSet<NodeId>) {
        let blockers = || self.open.values().filter_map(|open| open.blockers.as_ref());
        (blockers().count(), blockers().flatten().copied().collect())
    }

    pub(crate) fn collect_waits(&self, waits: &mut WaitList) {
        waits.add_waiters(WaitReason::Erasure, self.waits.0, self.waits.1.iter().copied());
    }
}

impl OpenErasure {
    /// Any active layout can have the shares, so each needs 3 holders that have voted or are removed.
    /// K4: the certificate names the newest one, which no row of the key exceeds.
    fn assemble_certificate(&self, context: &Context) -> Option<Arc<ErasureCertificate>> {
        let is_counted = |holder: &NodeId| {
            self.votes.contains_key(holder) || context.cluster.is_removed(*holder)
        };
        let seed = self.destruction.key_id.get_seed();
        if !(context.cluster.get_active_layouts())
            .all(|placement| has_quorum(&placement.select_holders(seed), is_counted))
        {
            return None;
        }
        context.cluster.get_active_layouts().find_map(|placement| {
            let holders = placement.select_holders(seed);
            let votes = self.votes.iter().filter(|(signer, _)| holders.contains(signer));
            let votes =
                Vec::from_iter(votes.map(|(signer, vote)| (*signer, *vote)).take(THRESHOLD));
            let (destruction, layout) = (self.destruction, placement.get_id());
            Some(Arc::new(ErasureCertificate {
                destruction,
                layout,
                votes: votes.try_into().ok()?,
            }))
        })
    }
}

/// Votes for each of `certificates` that has a signer outside a holder set of this node and `requester`.
///
/// Without its own count of the waiting period, `requester` needs the votes of 3 holders of its version.
/// Each vote has the same conditions as one that precedes the certificate.
fn send_further_votes(
    context: &mut Context,
    requester: NodeId,
    certificates: &[Arc<ErasureCertificate>],
) {
    let (mut destructions, mut blockers) = (Vec::new(), BTreeSet::new());
    for certificate in certificates {
        let key_id = &certificate.destruction.key_id;
        let has_other_signer = context.cluster.get_active_layouts().any(|placement| {
            let holders = placement.select_holders(key_id.get_seed());
            holders.contains(&context.id)
                && holders.contains(&requester)
                && certificate.votes.iter().any(|(signer, _)| !holders.contains(signer))
        });
        if has_other_signer && context.has_counted_waiting_period(key_id) {
            blockers.extend(context.list_erasure_blockers(key_id));
            destructions.extend(context.can_erase_key(key_id).then_some(certificate.destruction));
        }
    }
    context.request_erasure_answers(&blockers);
    if !destructions.is_empty() {
        verify::sign_votes(context, destructions, Some(requester));
    }
}

/// K4: returns whether `destruction` was cancelled, and this node has nothing of its key. If the key is
/// unrecoverable, the certificate then shows that it was erased before the cancellation arrived.
fn may_inherit_certificate(context: &Context, destruction: &Destruction) -> bool {
    let key_id = &destruction.key_id;
    context.cluster.find_destruction_sequence(key_id).is_some()
        && !destruction.is_winner(&context.cluster)
        && !has_entry(context, key_id)
        && context.keys.erased.find_latest(key_id).is_none()
}

/// Returns whether the store has more of `key_id` than a certificate.
fn has_entry(context: &Context, key_id: &KeyId) -> bool {
    context.keys.find_durable(key_id).is_some() || context.keys.released.contains_key(key_id)
}

/// Returns whether `key_id` is destroyed, and this node has neither an entry nor a part in its erasure.
/// It then takes no certificate, which is all that the holders answer.
pub(crate) fn is_foreign_destroyed_key(context: &Context, key_id: &KeyId) -> bool {
    context.is_key_destroyed(key_id) && !is_unfinished(context, key_id)
}

/// A holder without an entry takes part too. Otherwise a lost key would get no certificate.
fn is_unfinished(context: &Context, key_id: &KeyId) -> bool {
    has_entry(context, key_id)
        || match context.is_key_erased(key_id) {
            true => !context.keys.erased.is_durable(key_id),
            false => context.is_placed_here(key_id),
        }
}

/// Returns the holders of `key_id` in the active layouts.
fn list_holders(context: &Context, key_id: &KeyId) -> BTreeSet<NodeId> {
    let layouts = context.cluster.get_active_layouts();
    layouts.flat_map(|placement| placement.select_holders(key_id.get_seed())).collect()
}

/// Sends each of `items` to the other reachable holders of its key, in few messages.
fn send_to_holders<T: Clone>(
    context: &mut Context,
    items: Vec<(KeyId, T)>,
    create_message: fn(Vec<T>) -> ErasureMessage,
) {
    let mut batches = BTreeMap::<NodeId, Vec<T>>::new();
    for (key_id, item) in items {
        for holder in list_holders(context, &key_id) {
            batches.entry(holder).or_default().push(item.clone());
        }
    }
    batches.retain(|holder, _| *holder != context.id && context.is_reachable(*holder));
    for (holder, batch) in batches {
        for chunk in batch.chunks(MAX_MESSAGE_KEYS) {
            context.send_message(holder, create_message(chunk.to_vec()));
        }
    }
}
