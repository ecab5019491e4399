//! The requester's job for one range: it decodes the responses and verifies each share (R11).

use std::ops::RangeInclusive;

use keymend_crypto::THRESHOLD;
use parking_lot::Mutex;

use super::RangeBody;
use super::verify::{Answers, verify_shares};
use crate::api::BlockReason;
use crate::authorize::Verifiers;
use crate::backlog::is_misplaced;
use crate::cluster::ClusterState;
use crate::key::{KeyEntry, PackedEntry, Stage};
use crate::{Context, KeyId, NodeId};

/// What the jobs of all ranges share.
pub(crate) struct RangeChecker {
    own_id: NodeId,
    cluster: ClusterState,
    verifiers: Mutex<Verifiers>,
}

/// The keys of a range that 3 helpers have answered for.
#[derive(Default)]
pub(crate) struct CheckedRange {
    /// Entries with one settled version, in strictly ascending order of key ID.
    pub(crate) entries: Vec<(KeyId, PackedEntry)>,
    /// R5: the keys that failed a check, with their helpers.
    pub(crate) failures: Vec<(KeyId, [NodeId; THRESHOLD])>,
}

impl RangeChecker {
    pub(crate) fn new(context: &Context) -> Self {
        Self { own_id: context.id, cluster: context.cluster.clone(), verifiers: Mutex::default() }
    }

    pub(crate) fn is_current(&self, context: &Context) -> bool {
        self.cluster.get_digest() == context.cluster.get_digest()
            && self.cluster.may_lack_peer_changes() == context.cluster.may_lack_peer_changes()
    }

    /// `responses` has at most one body of each helper. Items outside `key_ids` are ignored.
    pub(crate) fn check_range(
        &self,
        key_ids: RangeInclusive<KeyId>,
        responses: Vec<(NodeId, RangeBody)>,
    ) -> CheckedRange {
        let (mut checked, mut shares, mut origins) =
            (CheckedRange::default(), Vec::new(), Vec::new());
        let is_requested = |answers: &Answers| key_ids.contains(&answers.target.key_id);
        for answers in group_answers(responses).into_iter().filter(is_requested) {
            let origin = (answers.target.key_id, answers.senders);
            let prepare_key = |key: &_| self.verifiers.lock().prepare_key(key);
            match answers.authenticate_record((&self.cluster, self.own_id), None, prepare_key) {
                Ok(share) => {
                    shares.push(share);
                    origins.push(origin);
                }
                Err(BlockReason::CommitmentCheckFailed) => checked.failures.push(origin),
                Err(_) => {}
            }
        }
        for (version, origin) in verify_shares(shares).into_iter().zip(origins) {
            match version {
                // R6: any other version needs the holders' views.
                Some(version) if version.get_stage() != Stage::Settled => {}
                // I4: only a task can tell whether anything but retired nodes attests this key.
                Some(version)
                    if (self.cluster.get_active_layouts())
                        .all(|layout| is_misplaced(&version.record, layout)) => {}
                Some(version) => {
                    let entry = KeyEntry { versions: vec![version], ..KeyEntry::default() };
                    checked.entries.push((origin.0, entry.into()))
                }
                None => checked.failures.push(origin),
            }
        }
        checked.entries.dedup_by_key(|(key_id, _)| *key_id);
        checked
    }
}

/// Returns the targets for which there are exactly 3 items. Contributions of different versions or
/// helper sets are never combined.
fn group_answers(responses: Vec<(NodeId, RangeBody)>) -> Vec<Answers> {
    let mut items = Vec::new();
    for (sender, body) in responses {
        let decoded = body.decode_items().into_iter();
        items.extend(decoded.map(|(target, contribution)| ((target, sender), Some(contribution))));
    }
    let mut sorted: Vec<_> = items.iter_mut().collect();
    sorted.sort_by(|(left, _), (right, _)| Ord::cmp(left, right));
    let groups = sorted.chunk_by_mut(|left, right| left.0.0 == right.0.0);
    groups
        .filter_map(|group| {
            let [first, second, third] = group else { return None };
            Some(Answers {
                target: first.0.0,
                senders: [first.0.1, second.0.1, third.0.1],
                contributions: [first.1.take()?, second.1.take()?, third.1.take()?],
            })
        })
        .collect()
}
