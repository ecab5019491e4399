//! Changes that arrive in several pages (T3).
//!
//! Each page is verified when it arrives, so that only changes of the operators occupy memory. The
//! node applies them after the last page, so that it stores its state once, and never acts on a
//! destruction or a removal whose cancellation is on a later page.
//!
//! Anyone can send pages, so transfers share only storage. Each is verified under its own operator
//! chain, and applies only its own changes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use keymend_crypto::identity::PublicKey;
use rand::RngExt;

use crate::api::{ErrorCode, RequestError};
use crate::cluster::{
    ChangeError, ClusterState, MAX_FREEZES_PER_OPERATOR, MergeOutcome, OperatorChain, SignedChange,
};
use crate::{ChangeDigest, Context, Instant, NodeId};

/// The pages are dropped when no other follows for this long.
const STAGING_TIMEOUT: Duration = Duration::from_secs(60);
/// S6: a further upload replaces the one with the fewest bytes.
const MAX_UPLOAD_COUNT: usize = 64;
/// The `upload_id` of an upload that has no new change yet, and so needs no memory.
const EMPTY_UPLOAD_ID: u64 = 0;
/// T9: what a source may stage beyond the freezes that can be in force, since lifts can follow.
const MAX_LIFTED_FREEZE_COUNT: usize = 16 * MAX_FREEZES_PER_OPERATOR;
/// S6: the entries and omitted changes that an approved peer may stage, and all other senders
/// together, since retired keys can sign them.
const MAX_UNCERTIFIED_BYTES: usize = 64 << 20;

/// The pages of all unfinished transfers.
#[derive(Default)]
pub(super) struct Staging {
    /// By the last element of their operator chain.
    pools: BTreeMap<ChangeDigest, Pool>,
    /// The transfers over HTTP, each with the time of its latest page. A link owns its transfer.
    uploads: BTreeMap<u64, (StagedPages, Instant)>,
    /// The bytes of entries and omitted changes that each source has staged.
    uncertified_totals: BTreeMap<Option<NodeId>, Arc<AtomicUsize>>,
    /// When a page last contained a valid change that was not staged yet.
    pub(super) progressed_at: Instant,
}

/// The staged changes that are valid under one operator chain.
struct Pool {
    /// Contains only the genesis and the rotations.
    chain: ClusterState,
    changes: BTreeMap<ChangeDigest, SignedChange>,
    /// The freezes among them that no rotation lists, by their operator and their source.
    freezes: BTreeMap<(PublicKey, Option<NodeId>), Vec<ChangeDigest>>,
    used_at: Instant,
}

/// What one transfer has staged.
pub(super) struct StagedPages {
    operator_link: ChangeDigest,
    digests: BTreeSet<ChangeDigest>,
    byte_count: usize,
    /// The entries and omitted changes. No transfers share them, since a sender can strip certificates.
    uncertified: BTreeMap<ChangeDigest, SignedChange>,
    /// Their length, which the senders of one source share.
    uncertified_bytes: ByteCharge,
}

/// Counts toward a shared total until it is dropped.
#[derive(Default)]
struct ByteCharge {
    total: Arc<AtomicUsize>,
    byte_count: usize,
}

impl Drop for ByteCharge {
    fn drop(&mut self) {
        self.total.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

/// Verifies a page on any thread.
pub struct PageChecker {
    cluster: ClusterState,
    /// The genesis and the rotations of the node and of the earlier pages.
    chain: ClusterState,
}

/// The changes of a page that the node lacks.
pub struct CheckedPage {
    /// The end of the operator chain before the page.
    operator_link: ChangeDigest,
    /// The genesis and the rotations after the page.
    chain: ClusterState,
    /// The valid changes, each with its operator if it is a freeze that no rotation lists.
    valid: Vec<(ChangeDigest, SignedChange, Option<PublicKey>)>,
    /// The entries and omitted changes, each with its error in case that they exceed their limit.
    uncertified: Vec<(ChangeDigest, SignedChange, ChangeError)>,
    refused: Vec<(ChangeDigest, ChangeError)>,
    /// Whether the page had anything but entries.
    pub(super) has_changes: bool,
}

impl PageChecker {
    /// Returns the checker of a first page.
    pub fn new(cluster: &ClusterState) -> Self {
        Self { cluster: cluster.clone(), chain: cluster.copy_operator_changes() }
    }

    /// Returns the node's state.
    pub fn get_cluster_state(&self) -> &ClusterState {
        &self.cluster
    }

    /// Returns the operator chain under which the page must be valid.
    pub fn clone_chain(&self) -> OperatorChain {
        self.chain.clone_chain()
    }

    /// Verifies those of `changes` that the node lacks.
    pub fn check_page(self, mut changes: Vec<SignedChange>) -> CheckedPage {
        let Self { cluster, chain: mut state } = self;
        let (operator_link, has_changes) =
            (state.get_operator_link(), changes.iter().any(|change| !change.is_entry()));
        changes.retain(|change| cluster.get_portable_change(&change.compute_digest()).is_none());
        let entries: Vec<_> = changes.extract_if(.., |change| change.is_entry()).collect();
        let MergeOutcome { accepted, refused } = state.merge_changes(&changes);
        let (chain, mut errors) = (state.clone_chain(), BTreeMap::from_iter(refused));
        let invalid_entry =
            ChangeError::InvalidEntry("no operator has signed it, or it exceeds the limit");
        errors.extend(entries.iter().map(|entry| (entry.compute_digest(), invalid_entry.clone())));
        let (mut uncertified, mut refused) = (Vec::new(), Vec::new());
        for change in changes.into_iter().chain(entries) {
            let digest = change.compute_digest();
            match errors.remove(&digest) {
                Some(error) if chain.may_be_committed(&change) => {
                    uncertified.push((digest, change, error))
                }
                Some(error) => refused.push((digest, error)),
                None => {}
            }
        }
        let describe_change = |change: SignedChange| {
            let digest = change.compute_digest();
            let freeze = change.parse_freeze().filter(|_| !state.is_carried(&digest));
            (digest, change, freeze.map(|freeze| freeze.operator))
        };
        let valid = accepted.into_iter().map(describe_change).collect();
        let chain = state.copy_operator_changes();
        CheckedPage { operator_link, chain, valid, uncertified, refused, has_changes }
    }
}

impl CheckedPage {
    /// Returns the valid changes.
    pub fn list_valid_changes(&self) -> impl Iterator<Item = &SignedChange> {
        self.valid.iter().map(|(_, change, _)| change)
    }
}

impl StagedPages {
    pub(super) fn new(first_page: &CheckedPage) -> Self {
        let (digests, byte_count, uncertified, uncertified_bytes) = Default::default();
        let operator_link = first_page.operator_link;
        Self { operator_link, digests, byte_count, uncertified, uncertified_bytes }
    }
}

impl Staging {
    /// Adds `page` to `pages`. Returns `None` if those have expired, or precede a rotation of the node.
    ///
    /// `source` is the approved peer that sent it. All other senders count as one source.
    pub(super) fn add_page(
        &mut self,
        cluster: &ClusterState,
        now: Instant,
        pages: &mut StagedPages,
        source: Option<NodeId>,
        page: CheckedPage,
    ) -> Option<MergeOutcome> {
        let CheckedPage { operator_link, chain, valid, uncertified, refused, .. } = page;
        self.expire_pages(cluster, now);
        if operator_link != pages.operator_link
            || !chain.get_operator_chain().starts_with(cluster.get_operator_chain())
        {
            return None;
        }
        pages.operator_link = chain.get_operator_link();
        let (changes, freezes) = Default::default();
        let pool = Pool { chain, changes, freezes, used_at: now };
        let pool = self.pools.entry(pages.operator_link).or_insert(pool);
        pool.used_at = now;
        let mut outcome = MergeOutcome { accepted: Vec::new(), refused };
        for (digest, change, error) in uncertified {
            let ByteCharge { total, byte_count } = &mut pages.uncertified_bytes;
            if *byte_count == 0 {
                total.clone_from(self.uncertified_totals.entry(source).or_default());
            }
            if total.load(Ordering::Relaxed) < MAX_UNCERTIFIED_BYTES {
                let length = postcard::serialized_size(&change).unwrap_or(MAX_UNCERTIFIED_BYTES);
                *byte_count += length;
                total.fetch_add(length, Ordering::Relaxed);
                pages.uncertified.insert(digest, change);
            } else {
                outcome.refused.push((digest, error));
            }
        }
        for digests in pool.freezes.values_mut() {
            digests.retain(|digest| !cluster.get_changes().contains_key(digest));
        }
        let max_freeze_count =
            MAX_FREEZES_PER_OPERATOR * cluster.get_nodes().len() + MAX_LIFTED_FREEZE_COUNT;
        for (digest, change, freezing_operator) in valid {
            if let Some(operator) = freezing_operator
                && !pool.changes.contains_key(&digest)
            {
                let digests = pool.freezes.entry((operator, source)).or_default();
                if digests.len() >= max_freeze_count {
                    outcome.refused.push((digest, ChangeError::TooManyFreezes));
                    continue;
                }
                digests.push(digest);
            }
            if pages.digests.insert(digest) {
                pages.byte_count += change.body.len();
            }
            if pool.changes.insert(digest, change.clone()).is_none() {
                outcome.accepted.push(change);
            }
        }
        if !outcome.accepted.is_empty() {
            self.progressed_at = now;
        }
        Some(outcome)
    }

    /// Returns the changes of `pages`, unless they have expired or precede a rotation among them.
    pub(super) fn list_changes(&self, pages: &StagedPages) -> Option<Vec<SignedChange>> {
        let Pool { chain, changes, .. } = self.pools.get(&pages.operator_link)?;
        let find_change = |digest| changes.get(digest).or(chain.get_changes().get(digest)).cloned();
        pages
            .digests
            .iter()
            .map(find_change)
            .chain(pages.uncertified.values().cloned().map(Some))
            .collect()
    }

    /// Returns the checker of the page after `pages`, unless they have expired.
    pub(super) fn create_checker(
        &self,
        cluster: &ClusterState,
        pages: &StagedPages,
    ) -> Option<PageChecker> {
        let pool = self.pools.get(&pages.operator_link)?;
        Some(PageChecker { cluster: cluster.clone(), chain: pool.chain.clone() })
    }

    /// A rotation that the node has applied meanwhile decides which changes are valid.
    pub(super) fn expire_pages(&mut self, cluster: &ClusterState, now: Instant) {
        self.uploads.retain(|_, (_, used_at)| now - *used_at < STAGING_TIMEOUT);
        self.pools.retain(|_, pool| {
            now - pool.used_at < STAGING_TIMEOUT
                && pool.chain.get_operator_chain().starts_with(cluster.get_operator_chain())
        });
    }
}

pub(crate) fn stage_page(
    context: &mut Context,
    upload_id: Option<u64>,
    page: CheckedPage,
) -> Result<(u64, MergeOutcome), RequestError> {
    let (now, staging) = (context.get_now(), &mut context.gossip.staging);
    let (upload_id, mut pages) = match upload_id {
        None | Some(EMPTY_UPLOAD_ID) => {
            (context.rng.random_range(1..=u32::MAX).into(), StagedPages::new(&page))
        }
        Some(id) => (id, staging.uploads.remove(&id).ok_or_else(|| reject_upload(id))?.0),
    };
    let outcome = (staging.add_page(&context.cluster, now, &mut pages, None, page))
        .ok_or_else(|| reject_upload(upload_id))?;
    if pages.digests.is_empty() && pages.uncertified.is_empty() {
        return Ok((EMPTY_UPLOAD_ID, outcome));
    }
    let smallest = staging.uploads.iter().min_by_key(|(_, (pages, _))| pages.byte_count);
    if let Some((&id, _)) = smallest.filter(|_| staging.uploads.len() == MAX_UPLOAD_COUNT) {
        staging.uploads.remove(&id);
    }
    staging.uploads.insert(upload_id, (pages, now));
    Ok((upload_id, outcome))
}

pub(crate) fn create_upload_checker(
    context: &Context,
    upload_id: Option<u64>,
) -> Result<PageChecker, RequestError> {
    let Some(id) = upload_id.filter(|id| *id != EMPTY_UPLOAD_ID) else {
        return Ok(PageChecker::new(&context.cluster));
    };
    let staging = &context.gossip.staging;
    (staging
        .uploads
        .get(&id)
        .and_then(|(pages, _)| staging.create_checker(&context.cluster, pages)))
    .ok_or_else(|| reject_upload(id))
}

pub(crate) fn list_staged_changes(
    context: &Context,
    upload_id: u64,
) -> Result<Vec<SignedChange>, RequestError> {
    if upload_id == EMPTY_UPLOAD_ID {
        return Ok(Vec::new());
    }
    let staging = &context.gossip.staging;
    (staging.uploads.get(&upload_id).and_then(|(pages, _)| staging.list_changes(pages)))
        .ok_or_else(|| reject_upload(upload_id))
}

fn reject_upload(upload_id: u64) -> RequestError {
    let message =
        format!("the pages of upload_id {upload_id} expired; send all again, rotations first");
    RequestError::new(ErrorCode::Unavailable, message)
}
