//! The secrets of a run, the sources that may contain each, and the canaries that prove the scan.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use keymend_crypto::Curve;
use keymend_protocol::cluster::Holders;
use keymend_protocol::key::{StoredEntry, VersionId};
use keymend_protocol::{KeyId, NodeId};
use rayon::prelude::*;

use super::patterns::{PatternSet, reverse_bytes};
use super::sources::{CanaryTarget, Link, Owner, Source, SourceKind};
use crate::algebra::{ScalarBytes, get_algebra};
use crate::image::list_shares;

/// A value that the scan searches for.
pub struct Secret {
    pub identity: Identity,
    /// `None` if the frame that carried the value does not name the curve.
    pub curve: Option<Curve>,
    /// 0 unless the value is a share.
    pub index: u8,
    pub value: ScalarBytes,
}

/// What a [`Secret`] is.
#[derive(Clone, Copy)]
pub enum Identity {
    Key(KeyId),
    Share {
        key_id: KeyId,
        number: u64,
        holder: NodeId,
    },
    LinkSecret {
        kind: LinkSecretKind,
        link: Link,
    },
    /// Its owner is the first member.
    TripleSeed([NodeId; 3]),
    /// A scalar of this node's half of a VOLE.
    VoleSecret(NodeId),
    /// Seeds of an ECDSA setup of this node. The tap does not name the peer, which can have them too.
    SetupSeed(NodeId),
}

/// The secrets that travel on one link. Three of one kind yield a share (R4).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LinkSecretKind {
    Contribution,
    RangeContribution,
    SubShare,
}

/// The values that were planted, each in one kind of source.
#[derive(Default)]
pub struct Canaries {
    /// Shares of a key that does not exist.
    pub shares: Vec<Secret>,
    /// These become secrets only through the decoder of the tapped frames.
    pub link_values: Vec<(LinkSecretKind, ScalarBytes)>,
    pub targets: HashMap<ScalarBytes, CanaryTarget>,
}

impl Identity {
    /// P3, R4, S8 and S10: returns whether `source` may contain this secret.
    pub fn is_allowed_in(self, source: &Source) -> bool {
        match (self, source.owner) {
            (Self::Share { holder, .. }, Some(Owner::Node(node))) => holder == node,
            (Self::LinkSecret { link, .. }, Some(Owner::Link(other))) => link == other,
            (Self::LinkSecret { link, .. }, Some(Owner::Node(node))) => {
                source.kind == SourceKind::Memory && link.contains(&node)
            }
            (Self::TripleSeed([owner, members @ ..]), Some(Owner::Link([first, second]))) => {
                first == owner && members.contains(&second)
            }
            (Self::TripleSeed(members), Some(Owner::Node(node))) => {
                source.kind == SourceKind::Memory && members.contains(&node)
            }
            (Self::VoleSecret(owner), Some(Owner::Node(node))) => {
                source.kind == SourceKind::Memory && owner == node
            }
            (Self::SetupSeed(_), _) => source.kind == SourceKind::Memory,
            _ => false,
        }
    }
}

/// The shares that the nodes have written to their stores, erased ones included.
#[derive(Default)]
pub struct WrittenShares(BTreeMap<(KeyId, VersionId), WrittenVersion>);

struct WrittenVersion {
    curve: Curve,
    holders: Holders,
    shares: BTreeMap<u8, ScalarBytes>,
}

impl WrittenShares {
    /// Adds the shares in `entry`.
    pub fn add_entry(&mut self, entry: &StoredEntry) {
        for (version, share) in entry.versions.iter().zip(list_shares(entry)) {
            let new_version = || WrittenVersion {
                curve: share.curve,
                holders: version.record.holders,
                shares: BTreeMap::new(),
            };
            self.0
                .entry((share.key_id, share.version))
                .or_insert_with(new_version)
                .shares
                .insert(share.index, share.value);
        }
    }

    /// Returns whether all shares of the version, and the key, can be computed.
    pub fn knows_version(&self, key_id: KeyId, version: VersionId) -> bool {
        self.0.get(&(key_id, version)).is_some_and(|version| version.shares.len() >= 3)
    }

    /// Returns every key and share. Shares that no node stored are interpolated.
    pub fn list_secrets(&self) -> Vec<Secret> {
        let mut secrets = Vec::new();
        let mut listed_keys = HashSet::new();
        for ((key_id, version), WrittenVersion { curve, holders, shares }) in &self.0 {
            let mut values: Vec<(u8, ScalarBytes)> =
                shares.iter().map(|(index, value)| (*index, *value)).collect();
            if let Some(points) = values.first_chunk() {
                values = (0..).zip(get_algebra(*curve).interpolate_sharing(*points)).collect();
            }
            for (index, value) in values {
                let identity = match usize::from(index).checked_sub(1) {
                    Some(offset) => Identity::Share {
                        key_id: *key_id,
                        number: version.number,
                        holder: holders[offset],
                    },
                    None if listed_keys.insert(value) => Identity::Key(*key_id),
                    None => continue,
                };
                secrets.push(Secret { identity, curve: Some(*curve), index, value });
            }
        }
        secrets
    }
}

/// Maps every multiple of each secret to the secret's offset in `secrets`.
pub fn build_patterns(secrets: &[Secret]) -> PatternSet<u32> {
    let list_patterns = |(offset, secret): (usize, &Secret)| {
        let curves = Curve::ALL.into_iter();
        (curves.filter(|curve| secret.curve.is_none_or(|known| known == *curve)))
            .flat_map(|curve| get_algebra(curve).list_multiples(secret.index, &secret.value))
            .map(|multiple| (multiple, offset as u32))
            .collect::<Vec<_>>()
    };
    PatternSet::new(secrets.par_iter().enumerate().flat_map_iter(list_patterns).collect::<Vec<_>>())
}

impl Canaries {
    /// Adds random canaries for a source of `kind`, and returns the bytes to plant.
    ///
    /// They cover every kind of secret, both curves, both byte orders, plain, negated and weighted
    /// values, and every form.
    pub fn generate_canaries(&mut self, kind: SourceKind) -> Vec<Vec<u8>> {
        let encoders: [fn(ScalarBytes) -> Vec<u8>; 4] = [
            |bytes| const_hex::encode(bytes).into(),
            |bytes| STANDARD.encode(bytes).into(),
            |bytes| format!("{bytes:?}").into(),
            |bytes| bytes.into(),
        ];
        // A JSON response cannot carry raw bytes.
        let encoders = &encoders[..if kind.is_text() { 3 } else { 4 }];
        let mut planted = Vec::new();
        for number in 0..3 * encoders.len() {
            let (curve, index) = (Curve::ALL[number % 2], (number % 5 + 1) as u8);
            let multiples = get_algebra(curve).list_multiples(index, &rand::random());
            let multiple = multiples[[0, 1, multiples.len() - 1][number / encoders.len()]];
            planted.push(encoders[number % encoders.len()](if number % 4 < 2 {
                multiple
            } else {
                reverse_bytes(multiple)
            }));
            self.add_share(curve, index, multiples[0], kind.into());
        }
        for (secret_kind, encode) in [
            LinkSecretKind::Contribution,
            LinkSecretKind::SubShare,
            LinkSecretKind::RangeContribution,
        ]
        .into_iter()
        .zip(encoders)
        {
            let value = get_algebra(Curve::Secp256k1).list_multiples(0, &rand::random())[0];
            planted.push(encode(value));
            self.link_values.push((secret_kind, value));
            self.targets.insert(value, kind.into());
        }
        planted
    }

    /// Adds a canary for `target`, and returns its bytes: 32 letters, which are valid as a namespace.
    pub fn generate_letters(&mut self, target: CanaryTarget) -> String {
        let value = [(); 32].map(|()| rand::random_range(b'a'..=b'z'));
        self.add_share(Curve::Secp256k1, 1, value, target);
        value.map(char::from).iter().collect()
    }

    fn add_share(&mut self, curve: Curve, index: u8, value: ScalarBytes, target: CanaryTarget) {
        let identity = Identity::Share { key_id: KeyId([0; 40]), number: 0, holder: NodeId(0) };
        self.shares.push(Secret { identity, curve: Some(curve), index, value });
        self.targets.insert(value, target);
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Key(key_id) => write!(formatter, "the full key {key_id}"),
            Self::TripleSeed(members) => write!(formatter, "the seed of the triple {members:?}"),
            Self::VoleSecret(owner) => write!(formatter, "a VOLE secret of node {owner}"),
            Self::SetupSeed(owner) => write!(formatter, "a seed of a setup of node {owner}"),
            Self::Share { key_id, number, holder } => {
                write!(formatter, "the share of node {holder} in version {number} of key {key_id}")
            }
            Self::LinkSecret { kind, link: [first, second] } => {
                write!(formatter, "a {kind:?} of the link between nodes {first} and {second}")
            }
        }
    }
}
