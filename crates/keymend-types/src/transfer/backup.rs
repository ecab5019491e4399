//! A backup is a resharing to 5 offline recovery keys (X1, X2).

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;

use keymend_crypto::encryption::{DecryptionKey, EncryptionKey};
use keymend_crypto::identity::{PublicKey, Signature, SigningKey};
use keymend_crypto::transfer::EncryptedDealing;
use keymend_crypto::{HOLDER_COUNT, ShareIndex, VerifiedShare};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{TransferError, is_signed_by_current_incarnation, verify_endorsement};
use crate::cluster::ClusterState;
use crate::encoding::{hash_parts, hex_array, parse_hex_array};
use crate::key::{Endorsement, KeyRecord};
use crate::{ClusterId, IncarnationDigest, Namespace, NodeId, ParseError, RecoverySetId};

/// A custodian's private keys, which both derive from one key file.
pub struct RecoveryKey {
    signing_key: SigningKey,
    decryption_key: DecryptionKey,
}

impl RecoveryKey {
    /// Derives the decryption key from the seed of `signing_key`.
    pub fn new(signing_key: SigningKey) -> Self {
        let seed =
            Zeroizing::new(hash_parts("keymend/4/recovery-seed", &[signing_key.expose_seed()]));
        Self { decryption_key: DecryptionKey::from_seed(&seed), signing_key }
    }

    /// Returns the key that signs receipts and the dealings of a restore.
    pub fn get_signing_key(&self) -> &SigningKey {
        &self.signing_key
    }

    /// Returns both public keys.
    pub fn get_public_key(&self) -> RecoveryPublicKey {
        let encryption_key = self.decryption_key.get_public_key();
        let signature = self.signing_key.sign_message(&build_key_message(encryption_key));
        RecoveryPublicKey {
            signing_key: self.signing_key.get_public_key(),
            encryption_key,
            signature,
        }
    }
}

fn build_key_message(encryption_key: EncryptionKey) -> Vec<u8> {
    [b"keymend/4/recovery-key\0".as_slice(), &encryption_key.0].concat()
}

/// A custodian's public keys. As text, they are the hex digits of the 3 fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecoveryPublicKey {
    /// The Ed25519 key.
    #[serde(with = "hex_array")]
    pub signing_key: PublicKey,
    /// The X25519 key.
    #[serde(with = "hex_array")]
    pub encryption_key: EncryptionKey,
    /// Shows that the owner of the key file has computed both, and that neither is mistyped.
    #[serde(with = "hex_array")]
    pub signature: Signature,
}

impl RecoveryPublicKey {
    /// Returns whether `signature` verifies.
    pub fn is_valid(&self) -> bool {
        let message = build_key_message(self.encryption_key);
        self.signing_key.verify_signature(&message, &self.signature).is_ok()
    }
}

impl fmt::Display for RecoveryPublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parts = [self.signing_key.0.as_slice(), &self.encryption_key.0, &self.signature.0];
        formatter.write_str(&const_hex::encode(parts.concat()))
    }
}

impl FromStr for RecoveryPublicKey {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let bytes: [u8; 128] = parse_hex_array(text)?;
        let key = Self {
            signing_key: PublicKey(bytes.as_chunks().0[0]),
            encryption_key: EncryptionKey(bytes.as_chunks().0[1]),
            signature: Signature(bytes.as_chunks().0[1]),
        };
        let expected = "a public key that `keymend backup keygen` has printed";
        key.is_valid().then_some(key).ok_or_else(|| ParseError::new(text, expected.into()))
    }
}

/// The custodians to which keys may be exported. The highest `sequence` wins; a tie ends exports.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecoverySet {
    /// Orders the records.
    pub sequence: u64,
    /// The 5 custodians by index. Empty to turn backup off.
    pub custodians: Vec<RecoveryPublicKey>,
    /// The namespaces whose keys may be exported; `None` for all.
    pub namespaces: Option<BTreeSet<Namespace>>,
    /// How long a node must have had this record before it exports.
    pub waiting_period_ms: u64,
}

impl RecoverySet {
    /// Hashes the record. Archives depend on this encoding.
    pub fn compute_id(&self) -> RecoverySetId {
        let integers = [self.sequence, self.waiting_period_ms, self.custodians.len() as u64]
            .map(u64::to_be_bytes);
        let has_namespaces = [self.namespaces.is_some().into()];
        let mut parts = vec![integers.as_flattened(), &has_namespaces];
        for custodian in &self.custodians {
            parts.extend([custodian.signing_key.0.as_slice(), &custodian.encryption_key.0]);
        }
        parts
            .extend(self.namespaces.iter().flatten().map(|name| name.as_padded_bytes().as_slice()));
        RecoverySetId(hash_parts("keymend/4/recovery-set", &parts))
    }

    /// Returns whether the keys of `namespace` may be exported.
    pub fn covers_namespace(&self, namespace: Namespace) -> bool {
        self.namespaces.as_ref().is_none_or(|namespaces| namespaces.contains(&namespace))
    }

    /// Returns the custodians' encryption keys, if they are 5 distinct ones.
    pub fn get_recipients(&self) -> Result<[EncryptionKey; HOLDER_COUNT], TransferError> {
        let keys: Vec<_> = self.custodians.iter().map(|key| key.encryption_key).collect();
        let are_distinct = BTreeSet::from_iter(&keys).len() == keys.len();
        keys.try_into().ok().filter(|_| are_distinct).ok_or(TransferError::InvalidRecoverySet)
    }

    /// Returns the index of `custodian`.
    pub fn find_index(&self, custodian: &RecoveryPublicKey) -> Option<ShareIndex> {
        // The set's ID does not cover `signature`, so nothing detects its damage in an archive.
        let get_keys = |key: &RecoveryPublicKey| (key.signing_key, key.encryption_key);
        let mut members = ShareIndex::ALL.into_iter().zip(&self.custodians);
        members.find(|(_, member)| get_keys(member) == get_keys(custodian)).map(|(index, _)| index)
    }
}

/// A node's statement that its waiting period for a recovery set began at `started_at_ms`.
///
/// The archive keeps these, so that a node stores nothing and a restart does not repeat the wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryTimestamp {
    /// The node.
    pub node_id: NodeId,
    /// [`Self::REFERENCE_MS`] less the time that the node had waited. 0.2.0-alpha.2 signed a Unix time.
    pub started_at_ms: u64,
    /// Covers [`Self::build_message`].
    pub endorsement: Endorsement,
}

impl RecoveryTimestamp {
    /// Stands for the moment of signing, so that no clock affects what a timestamp proves. It precedes
    /// the Unix times in earlier archives.
    pub const REFERENCE_MS: u64 = 1_000_000_000_000;

    /// Returns the waiting time that this proves at `unix_ms`.
    pub fn compute_elapsed_ms(&self, unix_ms: u64) -> u64 {
        (Self::REFERENCE_MS.checked_sub(self.started_at_ms))
            .unwrap_or(unix_ms.saturating_sub(self.started_at_ms))
    }

    /// Returns the bytes that the node signs.
    pub fn build_message(cluster_id: ClusterId, set_id: RecoverySetId, time_ms: u64) -> Vec<u8> {
        let label = b"keymend/4/recovery-timestamp\0".as_slice();
        [label, &cluster_id.0, &set_id.0, &time_ms.to_be_bytes()].concat()
    }

    /// Returns whether the node's current incarnation has signed this for `set_id`.
    pub fn is_valid(&self, cluster: &ClusterState, set_id: RecoverySetId) -> bool {
        let message = Self::build_message(cluster.get_cluster_id(), set_id, self.started_at_ms);
        is_signed_by_current_incarnation(cluster, self.node_id, &self.endorsement, &message)
    }

    /// X1: returns the longest waiting time that `own_id` itself, or a majority of its cell, has signed.
    ///
    /// `cell` has the key of each member's current incarnation.
    pub fn find_proven_wait_ms(
        timestamps: &[Self],
        (cluster_id, set_id): (ClusterId, RecoverySetId),
        own_id: NodeId,
        cell: &BTreeMap<NodeId, Option<PublicKey>>,
        unix_ms: u64,
    ) -> Option<u64> {
        let find_wait = |(node_id, key): (&NodeId, &Option<PublicKey>)| {
            let signed = timestamps.iter().find(|signed| signed.node_id == *node_id)?;
            let message = Self::build_message(cluster_id, set_id, signed.started_at_ms);
            key.as_ref()?.verify_signature(&message, &signed.endorsement.signature).ok()?;
            Some((signed.compute_elapsed_ms(unix_ms), *node_id))
        };
        let waits: BTreeSet<_> = cell.iter().filter_map(find_wait).collect();
        let mut ranked = waits.into_iter().rev().enumerate();
        ranked.find_map(|(rank, (elapsed_ms, node_id))| {
            (node_id == own_id || rank >= cell.len() / 2).then_some(elapsed_ms)
        })
    }
}

/// X2: one holder's dealing of its share to the 5 custodians.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupDealing {
    /// The dealing.
    #[serde(with = "hex_array")]
    pub dealing: EncryptedDealing,
    /// Covers the version, the recovery set, the holder's index and `dealing`.
    pub endorsement: Endorsement,
}

impl BackupDealing {
    /// Deals `share`, which belongs to `record`, and signs the result as `holder`.
    pub fn deal_share(
        record: &KeyRecord,
        share: &VerifiedShare,
        set: &RecoverySet,
        (incarnation, holder): (IncarnationDigest, &SigningKey),
        rng: &mut impl CryptoRng,
    ) -> Result<Self, TransferError> {
        let context = compute_context(record, set.compute_id(), share.get_index());
        let (curve, recipients) = (share.get_curve(), set.get_recipients()?);
        let dealing = EncryptedDealing::deal_secret(
            curve,
            share.expose_secret(),
            &recipients,
            &context,
            rng,
        )?;
        let signature = holder.sign_message(&build_holder_message(&context, &dealing));
        Ok(Self { dealing, endorsement: Endorsement { incarnation, signature } })
    }

    /// Checks that the holder with the index `dealer` has signed a dealing of its share of `record`.
    pub fn verify_dealing(
        &self,
        cluster: &ClusterState,
        record: &KeyRecord,
        set_id: RecoverySetId,
        dealer: ShareIndex,
    ) -> Result<(), TransferError> {
        let message = build_holder_message(&compute_context(record, set_id, dealer), &self.dealing);
        verify_endorsement(cluster, record.get_holder(dealer), &self.endorsement, &message)?;
        let curve = record.descriptor.scheme.get_curve();
        Ok(self.dealing.verify_constant_term(curve, &record.commitments, dealer)?)
    }

    /// Returns the sub-share of `custodian`, if it is one of the share of `dealer` in `record`.
    pub fn decrypt_sub_share(
        &self,
        record: &KeyRecord,
        set_id: RecoverySetId,
        dealer: ShareIndex,
        (custodian, key): (ShareIndex, &RecoveryKey),
    ) -> Result<VerifiedShare, TransferError> {
        let (curve, context) =
            (record.descriptor.scheme.get_curve(), compute_context(record, set_id, dealer));
        self.dealing.verify_constant_term(curve, &record.commitments, dealer)?;
        let sub_share = self.dealing.decrypt_sub_share(custodian, &key.decryption_key, &context)?;
        Ok(self.dealing.verify_sub_share(curve, custodian, sub_share)?)
    }
}

/// The record digest covers the key ID, which covers the cluster ID.
fn compute_context(record: &KeyRecord, set_id: RecoverySetId, dealer: ShareIndex) -> [u8; 32] {
    let digest = record.compute_version_id().digest;
    hash_parts("keymend/4/backup-context", &[&digest.0, &set_id.0, &[dealer.get()]])
}

fn build_holder_message(context: &[u8; 32], dealing: &EncryptedDealing) -> Vec<u8> {
    [b"keymend/4/backup-dealing\0".as_slice(), context, &dealing.0].concat()
}
