//! V2, S7: the status in a read or a listing is what 3 holders answer during the request.
//!
//! A settle certificate shows that a key has existed. It shows neither that 3 holders have stored it
//! nor that the shares remain. So the entry node polls the holders, and passes their answers to
//! [`decide_verdict`]. An undetermined key fails a read, and has that status in a page.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keymend_crypto::THRESHOLD;
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::ListMessage;
use crate::api::{ErrorCode, KeyPage, Request, RequestError, Response, WaitList, WaitReason};
use crate::cluster::{ClusterState, Holders};
use crate::event::Event;
use crate::key::{CertifiedRecord, EffectiveStatus, KeyDetails, KeyEntry, VersionId};
use crate::reconcile::{ReconcileMessage, Reconciler};
use crate::route::Requester;
use crate::schedule::{Timer, TimerId};
use crate::settle::{SettleMessage, Step};
use crate::verdict::{Denial, HolderEvidence, KeyEvidence, Verdict, decide_verdict};
use crate::{Context, Instant, KeyId, NodeId};

const POLL_TIMEOUT: Duration = Duration::from_secs(2);
/// The time between two requests to one holder. It can store a certificate meanwhile.
const REPEAT_INTERVAL: Duration = Duration::from_millis(100);

/// What one holder has of a key, durably.
#[derive(Debug, Serialize, Deserialize)]
pub struct Holding {
    /// The key.
    pub key_id: KeyId,
    /// The versions with which the holder can sign.
    pub versions: Vec<VersionId>,
    /// The highest version whose settle certificate it has, also in a forwarding record.
    pub floor: Option<VersionId>,
    /// Whether it has found the key unrecoverable (R6).
    pub is_unrecoverable: bool,
}

impl Holding {
    pub(super) fn new(context: &Context, reconciler: &Reconciler, key_id: KeyId) -> Self {
        let entry = context.keys.get_entry(&key_id);
        let signable = entry.filter(|entry| entry.find_signable().is_some());
        let versions = signable.into_iter().flat_map(KeyEntry::get_committed);
        Self {
            key_id,
            versions: versions.map(|held| held.id).collect(),
            floor: entry.and_then(KeyEntry::get_floor),
            is_unrecoverable: reconciler.is_unrecoverable(&key_id),
        }
    }
}

/// A key whose status is undecided.
struct PolledKey {
    certified: CertifiedRecord,
    version: VersionId,
    /// The holders of `version`, and those in every active layout.
    holders: BTreeSet<NodeId>,
    /// The latest answer of each of them.
    evidence: KeyEvidence,
}

impl PolledKey {
    fn new(cluster: &ClusterState, certified: CertifiedRecord) -> Self {
        let record = &certified.record;
        let seed = record.key_id.get_seed();
        let evidence = KeyEvidence::new(
            cluster.get_active_layouts().map(|layout| layout.select_holders(seed)),
        );
        Self {
            version: record.compute_version_id(),
            holders: evidence.placements.iter().flatten().chain(&record.holders).copied().collect(),
            evidence,
            certified,
        }
    }

    fn select_holders(&self, cluster: &ClusterState, version: VersionId) -> Option<Holders> {
        let record = &self.certified.record;
        if version.layout == record.layout {
            return Some(record.holders);
        }
        Some(cluster.get_layout(version.layout)?.select_holders(record.key_id.get_seed()))
    }

    fn add_holding(&mut self, context: &Context, sender: NodeId, holding: Holding) {
        let is_held = |version: &VersionId| {
            (self.select_holders(&context.cluster, *version))
                .is_some_and(|holders| holders.contains(&sender))
        };
        // S6: a correct holder has its settled version, and at most this many above it.
        let versions = holding.versions.iter().take(context.limits.committed_versions_per_key + 1);
        let answer = HolderEvidence {
            versions: versions.copied().filter(is_held).collect(),
            floor: holding.floor,
            denial: holding.is_unrecoverable.then_some(Denial::Lost),
        };
        self.evidence.holders.insert(sender, answer);
    }

    /// Returns whether only a higher version has 3 shares, and a holder says that such a one has settled.
    fn may_be_outdated(&self) -> bool {
        self.evidence.holders.values().any(|holder| holder.floor > Some(self.version))
            && matches!(decide_verdict(&self.evidence), Verdict::Present { version, .. } if version > self.version)
    }

    /// A removed holder cannot answer, and has lost its share. The placements are the present ones.
    fn is_lost(&self, cluster: &ClusterState) -> bool {
        let seed = self.certified.record.key_id.get_seed();
        let placements = cluster.get_active_layouts().map(|layout| layout.select_holders(seed));
        let mut evidence =
            KeyEvidence { placements: placements.collect(), ..self.evidence.clone() };
        let removed = evidence.placements.iter().flatten().filter(|id| cluster.is_removed(**id));
        evidence.holders.extend(removed.map(|holder| (*holder, Denial::Lost.into())));
        decide_verdict(&evidence) == Verdict::Lost
    }

    /// Tells `holder` of the highest settled version, if it should have that and does not.
    ///
    /// It then stores the certificate, or repairs the version, or finds the key unrecoverable.
    fn notify_holder(&self, context: &mut Context, holder: NodeId) {
        let floors = self.evidence.holders.values().filter_map(|held| held.floor);
        let (key_id, highest) = (self.certified.record.key_id, floors.fold(self.version, Ord::max));
        let lacks_version = |version: VersionId| {
            self.evidence.holders.get(&holder).is_some_and(|held| held.floor < Some(version))
                && (self.select_holders(&context.cluster, version))
                    .is_some_and(|holders| holders.contains(&holder))
        };
        if lacks_version(self.version) {
            let step = Step::Store(self.certified.certificate.clone());
            context.send_message(holder, SettleMessage { key_id, version: self.version, step });
        } else if lacks_version(highest) {
            context.send_message(holder, ReconcileMessage::Changed(key_id));
        }
    }
}

/// A response that waits for the statuses of its keys.
struct Poll {
    requester: Requester,
    response: Response,
    /// The request of a read, which is forwarded if its version is outdated.
    read: Option<Box<Request>>,
    undecided: BTreeMap<KeyId, PolledKey>,
    /// The holders that owe an answer.
    awaited: BTreeSet<NodeId>,
    /// The holders that have been told of the versions that they lack.
    notified: BTreeSet<NodeId>,
    deadline: Instant,
    timer: TimerId,
}

impl Poll {
    /// Asks each reachable holder of an undecided key, unless it owes an answer.
    fn send_requests(&mut self, context: &mut Context, poll_id: u64) {
        self.awaited.retain(|holder| context.is_reachable(*holder));
        let mut requests = BTreeMap::<_, Vec<_>>::new();
        for (key_id, key) in &self.undecided {
            for holder in key.holders.difference(&self.awaited) {
                requests.entry(*holder).or_default().push(*key_id);
            }
        }
        requests.retain(|holder, _| context.is_reachable(*holder));
        for (holder, key_ids) in requests {
            let keys = key_ids.iter().map(|key_id| &self.undecided[key_id]);
            if keys.clone().any(|key| key.evidence.holders.contains_key(&holder))
                && self.notified.insert(holder)
            {
                keys.for_each(|key| key.notify_holder(context, holder));
            }
            self.awaited.insert(holder);
            context.send_message(holder, ListMessage::HoldingRequest { poll_id, key_ids });
        }
    }

    /// Returns whether further answers could change the result.
    fn is_open(&self, context: &Context) -> bool {
        let mut keys = self.undecided.values().filter(|key| !key.is_lost(&context.cluster));
        // Holders in another layout can still confirm a key that one layout has lost.
        !self.undecided.is_empty()
            && context.get_now() < self.deadline
            && (!self.awaited.is_empty() || keys.any(|key| key.evidence.holders.len() >= THRESHOLD))
    }

    fn into_result(mut self, context: &Context) -> Result<Response, RequestError> {
        let cluster = &context.cluster;
        for key in get_keys(&mut self.response) {
            let polled = self.undecided.get(&key.record.key_id);
            if polled.is_some_and(|polled| !polled.is_lost(cluster)) {
                key.status = EffectiveStatus::Undetermined;
            } else if polled.is_some() || key.is_unrecoverable() || key.is_undetermined() {
                *key = KeyDetails::new(key.certified.clone(), cluster, polled.is_some());
            }
        }
        if matches!(&self.response, Response::Key(key) if key.is_undetermined()) {
            // V2: the message names no key, because the key may be unconfirmed.
            let message = format!(
                "node_id {} found fewer than {THRESHOLD} holders that have the shares of the key, and fewer than {THRESHOLD} that have lost them",
                context.id
            );
            return Err(RequestError::new(ErrorCode::Unavailable, message));
        }
        Ok(self.response)
    }
}

fn get_keys(response: &mut Response) -> &mut [KeyDetails] {
    match response {
        Response::Key(key) => std::slice::from_mut(key),
        Response::KeyPage(page) => &mut page.keys,
        _ => &mut [],
    }
}

#[derive(Default)]
pub(crate) struct Polls(BTreeMap<u64, Poll>);

impl Polls {
    /// Answers a read of the verified `key`.
    pub(crate) fn confirm_key(
        &mut self,
        context: &mut Context,
        requester: Requester,
        request: Box<Request>,
        key: KeyDetails,
    ) {
        // S6
        if self.0.len() >= context.limits.forwarded_requests {
            let message = format!("node_id {} has {} open reads", context.id, self.0.len());
            let error = RequestError::new(ErrorCode::Overloaded, message);
            return context.send_response(requester, Err(error));
        }
        self.start_poll(context, requester, Response::Key(key), Some(request), &BTreeSet::new());
    }

    /// Sends `page` once the holders have decided the status of each key outside `confirmed`.
    pub(super) fn confirm_page(
        &mut self,
        context: &mut Context,
        requester: Requester,
        page: KeyPage,
        confirmed: &BTreeSet<KeyId>,
    ) {
        self.start_poll(context, requester, Response::KeyPage(page), None, confirmed);
    }

    fn start_poll(
        &mut self,
        context: &mut Context,
        requester: Requester,
        mut response: Response,
        read: Option<Box<Request>>,
        confirmed: &BTreeSet<KeyId>,
    ) {
        let undecided = (get_keys(&mut response).iter())
            .filter(|key| !confirmed.contains(&key.record.key_id))
            .map(|key| (key.record.key_id, PolledKey::new(&context.cluster, key.certified.clone())))
            .collect();
        // Random, so that an answer to an earlier process of this node matches nothing.
        let poll_id = context.rng.random();
        let mut poll = Poll {
            requester,
            response,
            read,
            undecided,
            awaited: BTreeSet::new(),
            notified: BTreeSet::new(),
            deadline: requester.call.get_deadline().min(context.get_now() + POLL_TIMEOUT),
            timer: context.start_timer(REPEAT_INTERVAL, Timer::Poll(poll_id)),
        };
        poll.send_requests(context, poll_id);
        self.0.insert(poll_id, poll);
        self.finish_if_decided(context, poll_id);
    }

    pub(super) fn merge_holdings(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        poll_id: u64,
        holdings: Vec<Holding>,
    ) {
        let Some(poll) = self.0.get_mut(&poll_id) else { return };
        if !poll.awaited.remove(&sender) {
            return;
        }
        for holding in holdings {
            let key_id = holding.key_id;
            let key = poll.undecided.get_mut(&key_id).filter(|key| key.holders.contains(&sender));
            let Some(key) = key else { continue };
            key.add_holding(context, sender, holding);
            if matches!(decide_verdict(&key.evidence), Verdict::Present { is_confirmed: true, .. })
                && !(poll.read.is_some() && key.may_be_outdated())
            {
                poll.undecided.remove(&key_id);
            }
        }
        let is_decided = |key: &PolledKey| key.evidence.is_superseded(key.version);
        if poll.awaited.is_empty() || poll.undecided.values().all(is_decided) {
            self.forward_outdated_read(context, poll_id);
        }
        self.finish_if_decided(context, poll_id);
    }

    /// The caller has waited for 3 higher certificates, all answers or [`REPEAT_INTERVAL`]. So 2 corrupt
    /// holders cannot outvote the 3 that show the version of the read.
    fn forward_outdated_read(&mut self, context: &mut Context, poll_id: u64) {
        if let Some(poll) = self.0.get_mut(&poll_id)
            && let Some(key) = poll.undecided.values().next()
            && let Some(request) = poll.read.take_if(|_| key.may_be_outdated())
        {
            let (requester, version) = (poll.requester, key.version);
            context.cancel_timer(poll.timer);
            self.0.remove(&poll_id);
            context.emit_event(Event::KeyOutdated { requester, request, version });
        }
    }

    pub(crate) fn repeat_requests(&mut self, context: &mut Context, poll_id: u64) {
        self.forward_outdated_read(context, poll_id);
        self.finish_if_decided(context, poll_id);
        if let Some(poll) = self.0.get_mut(&poll_id) {
            poll.timer = context.start_timer(REPEAT_INTERVAL, Timer::Poll(poll_id));
            poll.send_requests(context, poll_id);
        }
    }

    fn finish_if_decided(&mut self, context: &mut Context, poll_id: u64) {
        if self.0.get(&poll_id).is_some_and(|poll| !poll.is_open(context))
            && let Some(poll) = self.0.remove(&poll_id)
        {
            context.cancel_timer(poll.timer);
            context.send_response(poll.requester, poll.into_result(context));
        }
    }

    pub(super) fn count_pages(&self) -> usize {
        self.0.values().filter(|poll| matches!(poll.response, Response::KeyPage(_))).count()
    }

    pub(super) fn collect_waits(&self, waits: &mut WaitList) {
        let holders = self.0.values().flat_map(|poll| poll.awaited.iter().copied());
        waits.add_waiters(WaitReason::HolderVersions, self.0.len(), holders);
    }
}
