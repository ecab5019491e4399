//! Dealing: the one protocol that creates, refreshes and moves keys.
//!
//! A coordinator sends a [`Plan`] to the dealers and recipients. Each dealer sends its sub-shares
//! directly to the 5 recipients, in a creation only after a commitment round (V6). Each recipient
//! verifies and stores its share, and signs the record digest. The [`crate::settle`] rounds then make the version usable.

mod admission;
mod check;
mod commitment;
mod coordinator;
mod import;
mod participant;
mod plan;
mod release;
mod renewal;
mod seed;
mod time;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::SecretScalar;
use keymend_crypto::dealing::PublicDealing;
use serde::{Deserialize, Serialize};

pub use commitment::{DealingHash, compute_dealing_hash};
pub(crate) use participant::{Assignment, CombinedShare};
pub use plan::{Plan, Purpose, Reason, Resharing};
pub(crate) use release::has_competing_creation;
pub(crate) use seed::{get_key_range, has_settled_successor, is_layout_outdated, is_stranded};

use self::participant::Participation;
use self::seed::SeedIndex;
use crate::api::{Request, RequestError, WaitList, WaitReason};
use crate::cluster::LayoutId;
use crate::fair_queue::RequestQueue;
use crate::flow::FlowWindow;
use crate::invariant::{InvariantResult, require_at_most, require_equal};
use crate::key::{Endorsement, HeldVersion, KeyEntry, KeyRecord, Stage, VersionId};
use crate::lifecycle::Lifecycle;
use crate::reconcile::Reconciler;
use crate::route::Requester;
use crate::schedule::AdaptiveTimeout;
use crate::{Context, DealingId, Instant, KeyId, Limits, NodeId, Seed};

/// A message of a dealing.
#[derive(Debug, Serialize, Deserialize)]
pub enum DealMessage {
    /// From the coordinator to every participant.
    Start(Arc<Plan>),
    /// From a dealer of a creation to the other 4, before it reveals its dealing (V6).
    Commitment(DealingId, DealingHash),
    /// From a dealer to one recipient, on their direct link.
    SubShare {
        /// The dealing.
        dealing_id: DealingId,
        /// The dealer's commitments.
        public: Box<PublicDealing>,
        /// The dealer's polynomial at the recipient's index.
        sub_share: SecretScalar,
    },
    /// From a recipient that has stored its share durably.
    Prepared {
        /// The dealing.
        dealing_id: DealingId,
        /// The version that the recipient computed.
        record: Arc<KeyRecord>,
        /// Its signature of the prepare claim.
        endorsement: Endorsement,
    },
    /// From a dealer of a creation in the given layout to the seed's holders in older ones (L2).
    /// An import adds its key ID.
    CheckSeed(DealingId, LayoutId, Seed, Option<KeyId>),
    /// Answers `CheckSeed`, with `Ok` if the holder has no key with that seed.
    SeedChecked(DealingId, Result<(), RequestError>),
    /// From a participant that will not continue.
    Refused(DealingId, RequestError),
}

/// Every node of a cell can move keys to the same slow node.
const MIN_WINDOW: usize = 2;
/// Client requests can always use this window, so that a few silent recipients stop no others.
const MIN_REQUEST_WINDOW: usize = 16;
/// The time from a plan to its settlement at which the window stops growing. Each of the rounds then
/// ends before it would be repeated, and a signing request behind them before it is refused.
const SETTLEMENT_TARGET: Duration = Duration::from_millis(1200);

/// The batching interval per cell peer, so that a node sends at most 2,000 small packets per second.
const BATCHING_INTERVAL_PER_PEER: Duration = Duration::from_micros(500);
/// The coordinated dealings, besides the first, from which the whole interval applies. A lower count
/// would sustain itself at ordinary rates, because each dealing stays open for about 10 intervals.
const BATCHED_DEALING_COUNT: usize = 24;

pub(crate) struct Dealings {
    coordinated: BTreeMap<DealingId, coordinator::DealingCoordination>,
    /// Client requests that wait for a slot in the window.
    pub(crate) waiting: RequestQueue,
    /// Refreshes that wait for this node's dealing or settlement of the same key.
    deferred: BTreeMap<KeyId, Vec<(Requester, Request)>>,
    participations: BTreeMap<DealingId, Participation>,
    held: Vec<renewal::HeldDealing>,
    /// The participations that have the plan of a creation.
    started_creations: SeedIndex,
    /// The creations whose sub-shares a job is combining.
    combining_creations: SeedIndex,
    /// The participations that each peer has opened, oldest first.
    opened: BTreeMap<NodeId, BTreeSet<(Instant, DealingId)>>,
    /// T4: the origins of the refreshes that settled here, until their requests have expired.
    settled_origins: BTreeMap<(KeyId, Seed), Instant>,
    /// V7: how this process obtained each version that it holds unsettled.
    lineages: BTreeMap<(KeyId, VersionId), admission::Lineage>,
    pub(crate) timeout: AdaptiveTimeout,
    /// R11: how many moves and client requests may be between their plan and their settlement.
    pub(crate) window: FlowWindow,
}

impl Default for Dealings {
    fn default() -> Self {
        Self {
            coordinated: BTreeMap::new(),
            waiting: RequestQueue::default(),
            deferred: BTreeMap::new(),
            participations: BTreeMap::new(),
            held: Vec::new(),
            started_creations: SeedIndex::default(),
            combining_creations: SeedIndex::default(),
            opened: BTreeMap::new(),
            settled_origins: BTreeMap::new(),
            lineages: BTreeMap::new(),
            timeout: AdaptiveTimeout::new(Duration::from_secs(3), Duration::from_secs(20)),
            window: FlowWindow::new(MIN_WINDOW, SETTLEMENT_TARGET),
        }
    }
}

impl Dealings {
    pub(crate) fn count_sessions(&self) -> usize {
        let deferred_count: usize = self.deferred.values().map(Vec::len).sum();
        self.coordinated.len()
            + self.waiting.count_requests()
            + deferred_count
            + self.participations.len()
            + self.held.len()
    }

    pub(crate) fn check_invariants(&self, limits: &Limits, has_jobs: bool) -> InvariantResult {
        if !has_jobs {
            require_equal(
                "the creations being combined",
                self.combining_creations.count_creations(),
                0,
            )?;
        }
        let seeds = self.participations.values().filter_map(Participation::get_creation_seed);
        require_equal(
            "the started creations",
            self.started_creations.count_creations(),
            seeds.count(),
        )?;
        let counts = || self.opened.values().map(BTreeSet::len);
        require_equal("the peers' participation count", counts().sum(), self.participations.len())?;
        let max_count = counts().max().unwrap_or_default();
        require_at_most("a peer's participation count", max_count, limits.participations_per_peer)?;
        require_at_most("the coordinated dealings", self.coordinated.len(), limits.dealing_window)
    }

    /// V7: returns the versions in `entry` that could undo `held`, if that is an unsettled refresh:
    /// they are higher, and may have been dealt before it.
    pub(crate) fn list_rivals<'a>(
        &'a self,
        entry: &'a KeyEntry,
        held: &'a HeldVersion,
    ) -> impl Iterator<Item = &'a HeldVersion> {
        let is_at_risk = held.record.is_refresh() && held.get_stage() != Stage::Settled;
        entry.versions.iter().filter(move |other| {
            let lineage = self.lineages.get(&(held.record.key_id, other.id));
            is_at_risk
                && other.id > held.id
                && !lineage.is_some_and(|lineage| lineage.is_after(held.id))
        })
    }

    /// V7: returns whether `version` may have been dealt before a resharing below it.
    ///
    /// Restored backups can bring back a rival that this node has dropped.
    pub(crate) fn may_predate_floor(
        &self,
        context: &Context,
        key_id: KeyId,
        version: VersionId,
    ) -> bool {
        (context.keys.get_latest(&key_id))
            .is_some_and(|entry| entry.has_repaired_rival && Some(version) > entry.get_floor())
            && !self.lineages.contains_key(&(key_id, version))
    }

    /// Notes that this node drops `versions`, which it has admitted.
    pub(crate) fn forget_lineages(&mut self, key_id: KeyId, versions: &[VersionId]) {
        for version in versions {
            self.lineages.remove(&(key_id, *version));
        }
    }

    pub(crate) fn collect_waits(&self, waits: &mut WaitList) {
        waits.add_waiters(WaitReason::DealingSlot, self.waiting.count_requests(), []);
        waits.add_waiters(
            WaitReason::EarlierDealing,
            self.deferred.values().map(Vec::len).sum(),
            [],
        );
        self.coordinated.values().for_each(|coordination| coordination.collect_wait(waits));
        self.participations.values().for_each(|participation| participation.collect_wait(waits));
    }
}

impl Lifecycle {
    pub(crate) fn handle_deal_message(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        sender: NodeId,
        message: DealMessage,
    ) {
        match message {
            DealMessage::Start(plan) => self.join_dealing(context, reconciler, sender, plan),
            DealMessage::Commitment(dealing_id, hash) => {
                self.receive_commitment(context, sender, dealing_id, hash)
            }
            DealMessage::SubShare { dealing_id, public, sub_share } => {
                self.receive_sub_share(context, sender, dealing_id, *public, sub_share)
            }
            DealMessage::Prepared { dealing_id, record, endorsement } => self.count_dealing_vote(
                context,
                reconciler,
                sender,
                dealing_id,
                record,
                endorsement,
            ),
            DealMessage::CheckSeed(dealing_id, layout_id, seed, imported) => self
                .answer_seed_check(
                    context,
                    reconciler,
                    sender,
                    dealing_id,
                    layout_id,
                    (seed, imported),
                ),
            DealMessage::SeedChecked(dealing_id, result) => {
                self.count_seed_vote(context, sender, dealing_id, result)
            }
            DealMessage::Refused(dealing_id, error) => {
                self.handle_dealing_refusal(context, reconciler, sender, dealing_id, error)
            }
        }
    }

    /// Returns how long the frames of dealings should wait for others to the same peer.
    ///
    /// A dealing has 72 frames on 20 links. In a large cell each would have a packet of its own, which
    /// costs more than its arithmetic. With many open dealings, only the throughput matters.
    pub(crate) fn get_batching_interval(&self, context: &Context) -> Duration {
        let open_count = self.dealings.coordinated.len() + self.settlements.count_sessions();
        let max_interval = BATCHING_INTERVAL_PER_PEER * context.links.get_cell_peers().len() as u32;
        let further_count = open_count.saturating_sub(1).min(BATCHED_DEALING_COUNT);
        max_interval * further_count as u32 / BATCHED_DEALING_COUNT as u32
    }

    /// P6: ends the sessions that cannot finish.
    pub(crate) fn expire_dealings(&mut self, context: &mut Context) {
        let now = context.get_now();
        self.dealings.settled_origins.retain(|_, expires_at| *expires_at > now);
        self.dealings.lineages.retain(|(key_id, id), _| {
            let held =
                context.keys.get_latest(key_id).and_then(|entry| entry.find_version(&id.digest));
            held.is_some_and(|held| held.get_stage() != Stage::Settled)
        });
        self.expire_coordinations(context);
        self.expire_participations(context);
    }

    /// Remembers that the refresh `record` has settled, so that its request is not executed again.
    pub(crate) fn record_settled_refresh(&mut self, context: &mut Context, record: &KeyRecord) {
        if record.is_refresh() {
            self.dealings.settled_origins.insert(
                (record.key_id, record.origin),
                context.get_now() + Duration::from_millis(crate::api::MAX_EXPIRY_MS),
            );
        }
    }

    /// T4: returns whether the refresh with `origin` has already produced a settled version.
    fn has_refreshed(&self, settled: Option<&KeyRecord>, origin: Seed) -> bool {
        settled.is_some_and(|record| {
            (record.number > 1 && record.origin == origin)
                || self.dealings.settled_origins.contains_key(&(record.key_id, origin))
        })
    }
}
