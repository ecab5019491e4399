//! T9: one operator stops signing, and only the quorum resumes it.

use std::collections::{BTreeMap, BTreeSet};

use keymend_crypto::identity::PublicKey;
use serde::{Deserialize, Serialize};

use super::{Change, ClusterState, Record, SignedChange};
use crate::encoding::hex_array;
use crate::{ChangeDigest, KeyId, Namespace};

/// A node refuses the submission of a freeze whose operator has this many in force. So a stolen key
/// adds at most this many through each honest node, and no merge takes more than that in total.
pub const MAX_FREEZES_PER_OPERATOR: usize = 256;
/// The longest body that one operator can authorize.
const MAX_FREEZE_BYTES: usize = 2048;

/// Stops `target` until a [`Record::Lift`] names its change. It replaces no record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Freeze {
    /// What stops.
    pub target: FreezeTarget,
    /// The operator whose approval suffices.
    #[serde(with = "hex_array")]
    pub operator: PublicKey,
    /// The operator's clock, which also distinguishes this freeze from a lifted one.
    pub frozen_at_ms: u64,
    /// Text for the other operators.
    pub reason: String,
}

/// What a freeze stops. Repair, refresh and moves continue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FreezeTarget {
    /// Signing with any key.
    Cluster,
    /// Signing with the present and future keys of a namespace.
    Namespace(Namespace),
    /// Signing with one key.
    Key(KeyId),
    /// Every request of one client key.
    Client(#[serde(with = "hex_array")] PublicKey),
    /// Exports to any recovery set. A frozen key is not exported either.
    Backup,
}

/// The freezes in force, those of omitted changes included (T6).
#[derive(Clone, Debug, Default)]
pub(super) struct FreezeTable {
    active: BTreeMap<FreezeTarget, BTreeMap<ChangeDigest, Freeze>>,
    lifted_changes: BTreeSet<ChangeDigest>,
    /// The changes that adopt each change with a freeze, directly or through another adoption.
    adoptions: BTreeMap<ChangeDigest, Vec<ChangeDigest>>,
    /// The changes that an adopted lift names. It precedes their adoptions, and so ends those too.
    lifted_before_adoption: BTreeSet<ChangeDigest>,
}

impl FreezeTable {
    /// Adds the `freeze` of the change `digest`, which adopts the changes `adopted`.
    pub(super) fn insert_freeze(
        &mut self,
        digest: ChangeDigest,
        adopted: &[ChangeDigest],
        freeze: Freeze,
    ) {
        adopted.iter().for_each(|source| self.adoptions.entry(*source).or_default().push(digest));
        if !self.lifted_changes.contains(&digest)
            && !adopted.iter().any(|source| self.lifted_before_adoption.contains(source))
        {
            self.active.entry(freeze.target).or_default().insert(digest, freeze);
        }
    }

    /// Ends the adoptions of the change `digest` with these `records`, which may arrive later.
    pub(super) fn lift_adoptions(&mut self, digest: ChangeDigest, records: &[Record]) {
        self.lifted_before_adoption.insert(digest);
        for adoption in self.adoptions.get(&digest).cloned().unwrap_or_default() {
            self.lift_change(adoption, records);
        }
    }

    /// Ends the freezes among the `records` of the change `digest`, which may arrive later.
    pub(super) fn lift_change(&mut self, digest: ChangeDigest, records: &[Record]) {
        self.lifted_changes.insert(digest);
        for record in records {
            if let Record::Freeze(freeze) = record
                && let Some(freezes) = self.active.get_mut(&freeze.target)
            {
                freezes.remove(&digest);
            }
        }
    }

    /// Returns whether the change `digest` would give `operator` more freezes in force than
    /// `node_count` nodes accept as submissions.
    pub(super) fn exceeds_limit(
        &self,
        digest: ChangeDigest,
        operator: PublicKey,
        node_count: usize,
    ) -> bool {
        let freezes = self.active.values().flat_map(BTreeMap::values);
        !self.lifted_changes.contains(&digest)
            && freezes.filter(|freeze| freeze.operator == operator).count()
                >= MAX_FREEZES_PER_OPERATOR * node_count
    }
}

impl SignedChange {
    /// Returns the only record of this change, if it is a freeze that one operator can authorize.
    ///
    /// The body must be exactly that of [`ClusterState::create_freeze`]. A higher version in its
    /// header would stop every node or client for good (C1, C3), and other parsers can fail on
    /// another encoding that serde accepts.
    pub fn parse_freeze(&self) -> Option<Freeze> {
        if self.body.len() > MAX_FREEZE_BYTES {
            return None;
        }
        let header = self.parse_header().ok()?.filter(|header| header.expires_at_ms == 0)?;
        let change = self.parse_body().ok()?;
        let Change::Records { records, .. } = &change else { return None };
        let [Record::Freeze(freeze)] = records.as_slice() else { return None };
        let is_canonical = Self::encode_change(Some(&header), &change).body == self.body;
        (is_canonical && header.min_versions == change.get_min_versions()).then(|| freeze.clone())
    }
}

impl ClusterState {
    /// Encodes `freeze` as a change that needs only its operator's approval, and does not expire.
    pub fn create_freeze(&self, freeze: Freeze) -> SignedChange {
        self.create_proposal(&self.propose_records(vec![Record::Freeze(freeze)]), 0)
    }

    /// Returns each freeze in force, with the digest of its change.
    pub fn list_freezes(&self) -> impl Iterator<Item = (&ChangeDigest, &Freeze)> {
        self.records.freezes.active.values().flatten()
    }

    /// Returns a change that freezes exactly `target`.
    pub fn find_freeze(&self, target: FreezeTarget) -> Option<ChangeDigest> {
        self.records.freezes.active.get(&target)?.keys().next().copied()
    }

    /// Returns a change that freezes `key_id`, its `namespace` or the cluster.
    pub fn find_key_freeze(&self, key_id: &KeyId, namespace: Namespace) -> Option<ChangeDigest> {
        [FreezeTarget::Cluster, FreezeTarget::Namespace(namespace), FreezeTarget::Key(*key_id)]
            .into_iter()
            .find_map(|target| self.find_freeze(target))
    }
}
